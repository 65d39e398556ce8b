//! The views and functions that say who waits for whom.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::future::join;
use shardline_transaction::{Blocked, LockWait, Mode, PartitionId};
use shardline_value::Value;

use super::cluster::{describe, interval};
use super::table::{Record, record};
use crate::execute::{Flow, Run};
use crate::session::{Activity, Waits};

/// The longest so many are shown.
const MOST_WAITS: usize = 2000;
/// A statement calls `pg_blocking_pids` for each session, and those calls share a survey for this long.
const SURVEY_LASTS: Duration = Duration::from_millis(100);

pub struct Survey {
    pub rows: Waits,
    /// The sessions that hold or await advisory locks, or those of `LOCK TABLE`.
    pub lockers: Vec<Activity>,
    /// The session and the start of the statement that it was made for.
    statement: (u32, i64),
    made_at: Instant,
}

pub async fn survey(run: &Run) -> Flow<Rc<Survey>> {
    let (sessions, statement) =
        (run.sessions()?, (run.session.pid(), run.context().statement_start));
    let last = sessions.last_survey.borrow().clone();
    if let Some(last) =
        last.filter(|it| it.statement == statement && it.made_at.elapsed() < SURVEY_LASTS)
    {
        return Ok(last);
    }
    let (mut rows, (lockers, silent)) =
        join(sessions.survey_waits(MOST_WAITS), sessions.list_lockers()).await;
    rows.silent = rows.silent.max(silent);
    let lockers = lockers.into_iter().map(|(_, session)| session).collect();
    let survey = Rc::new(Survey { rows, lockers, statement, made_at: Instant::now() });
    sessions.last_survey.replace(Some(survey.clone()));
    Ok(survey)
}

/// The same, with a warning if it is not.
pub async fn complete_survey(run: &Run) -> Flow<Rc<Survey>> {
    let survey = survey(run).await?;
    super::session::warn_of_silence(run, "locks", survey.rows.silent)?;
    Ok(survey)
}

/// As in PostgreSQL, a transaction that has no session is 0.
pub async fn blocking_pids(run: &Run, pid: u32) -> Flow<Value> {
    let Survey { rows, lockers, .. } = &*survey(run).await?;
    let blockers = rows.of_session(pid).flat_map(|wait| &wait.blockers);
    let mut pids = BTreeSet::from_iter(blockers.map(|it| rows.pid_of(&it.attempt).unwrap_or(0)));
    let own = lockers.iter().filter(|it| it.pid == pid).flat_map(|it| &it.locks);
    for (wanted, _) in own.filter(|(_, is_granted)| !is_granted) {
        let holders = lockers.iter().filter(|other| {
            let mut held =
                other.locks.iter().filter(|(it, is_granted)| *is_granted && it.key == wanted.key);
            other.pid != pid && held.any(|(it, _)| it.mode.conflicts_with(wanted.mode))
        });
        pids.extend(holders.map(|it| it.pid));
    }
    Ok(Value::Array(pids.into_iter().map(|pid| Value::Int(pid.into())).collect()))
}

fn wait_record(run: &Run, partition: PartitionId, wait: &LockWait) -> Record {
    let (table, key) = (run.engine.database_with(&run.txn.catalog(), wait.space))
        .map(|it| describe(run, &it.schema, wait.space, &wait.key))
        .unwrap_or_default();
    record! {
        partition: partition.0, attempt: wait.attempt, table_name: table, key: key,
        mode: mode_name(wait.mode), waited: interval(wait.waited_micros),
    }
}

fn mode_name(mode: Mode) -> String {
    let shown = match mode {
        Mode::Exists => Mode::KeyShare,
        Mode::Update => Mode::Exclusive,
        other => other,
    };
    format!("{shown:?}").to_lowercase()
}

pub async fn lock_waits(run: &Run) -> Flow<Vec<Record>> {
    let waits = &complete_survey(run).await?.rows;
    let records = waits.all.iter().map(|Blocked { partition, wait, blockers }| {
        let blocker = blockers.first();
        let (waiter, holder) =
            (waits.session_of(&wait.attempt), blocker.and_then(|it| waits.session_of(&it.attempt)));
        let parties = record! {
            pid: waits.pid_of(&wait.attempt), query: waiter.map(|it| it.shown_query(run)),
            holder_attempt: blocker.map(|it| &it.attempt),
            holder_mode: blocker.and_then(|it| it.holds).map(mode_name),
            holder_pid: holder.map(|it| it.pid), holder_state: holder.map(|it| it.state.name()),
            holder_xact_start: holder.and_then(|it| it.transaction_start).map(Value::TimestampTz),
            holder_query: holder.map(|it| it.shown_query(run)),
        };
        wait_record(run, *partition, wait).into_iter().chain(parties).collect()
    });
    Ok(records.collect())
}

/// For `pg_locks`: the locks on rows that somebody waits for. They are numbered in `page`, so that the
/// usual join of that view with itself pairs each waiter with its own row's holders.
pub fn row_locks(run: &Run, waits: &Waits) -> Vec<Record> {
    let rows = BTreeSet::from_iter(
        waits.all.iter().map(|it| (&it.partition, it.wait.space, &it.wait.key)),
    );
    let (rows, mut shown) = (Vec::from_iter(rows), BTreeSet::new());
    let (schema, mut records) = (&run.database().schema, Vec::new());
    for Blocked { partition, wait: wait @ LockWait { space, key, .. }, blockers } in &waits.all {
        let page = rows.binary_search(&(partition, *space, key)).unwrap_or_default();
        let table = schema.table_with_space(*space);
        let holders = blockers.iter().filter_map(|it| Some((&it.attempt, it.holds?, true)));
        for (attempt, mode, is_granted) in holders.chain([(&wait.attempt, wait.mode, false)]) {
            records.extend(shown.insert((page, attempt, is_granted)).then(|| record! {
                locktype: "tuple", database: waits.session_of(&wait.attempt).map(|it| it.database),
                relation: table.map(|it| it.id), page: page, tuple: 1, virtualtransaction: attempt,
                pid: waits.pid_of(attempt), granted: is_granted,
                mode: if mode.is_read() { "ShareLock" } else { "ExclusiveLock" },
                waitstart: (!is_granted).then(|| Value::TimestampTz(run.context().clock() - wait.waited_micros as i64)),
            }));
        }
    }
    records
}
