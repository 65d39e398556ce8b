//! Rows that expire.
//!
//! Each node sweeps the partitions that it leads (`sweeper`), with two kinds of small transaction.
//! One reads some rows without locks and names those that have expired. The other locks the named
//! rows, checks them again, and deletes them as any `DELETE` would. So constraints, cascades,
//! triggers, failovers and moves need nothing special, and it is harmless if two nodes sweep at once.
//!
//! If slots read a table, its expired rows are held from one sweep to a later one. They are deleted
//! once those slots have passed the time at which they were found, unless they have changed since.
//! The rows that cascades and triggers delete are looked up in the outboxes (`execute::delivery`).
//! A published table expires nothing without its owner's permission (`permission`), and a restored
//! one nothing until it is resumed (`pause`).

mod arrival;
mod clock;
mod pace;
mod pause;
mod permission;
mod sweeper;

use std::cell::RefCell;

pub(crate) use arrival::{before_dumped_insert, check_arrivals, loads_dump};
pub use clock::compare_clocks_for_ever;
pub(crate) use clock::neighbourhood;
pub(crate) use pause::{Pause, PauseCause, PauseEdit, end_permits};
pub use permission::check_as_expiry;
pub(crate) use permission::{
    Permissions, Permit, SlotChange, held_tables, paused_tables, set_paused, tidy_permissions,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use shardline_transaction::Mode;
use shardline_transaction::feed::Timestamp;
use shardline_value::{
    Context, DateOrder, Lsn, Result, SqlError, TimeZone, Type, Value, Volatility,
};
pub(crate) use sweeper::Progress;
pub use sweeper::{ExpiryMetrics, Sweeps, sweep_for_ever};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cache::Relation;
use crate::catalog::{Oid, Schema, Table};
use crate::execute::{Flow, Frame, Run, breathe};
use crate::feed::{Written, position_after};
use crate::plan::{Expr, Op};
use crate::session::Slots;
use crate::{Outcome, Reply, bail, bind, error, job};

/// The most rows that one transaction reads, and that one deletes.
const SCANNED_ROWS: usize = 16_384;
const DELETED_ROWS: usize = 256;
const DELETED_BYTES: usize = 256 << 10;

/// Work on one table's rows in its coordinator's partition.
#[derive(Clone, Deserialize, Serialize)]
pub struct ExpiryStep {
    table: Oid,
    work: Work,
}

#[derive(Clone, Deserialize, Serialize)]
enum Work {
    /// From this key on. Answered by [`Found`].
    Find(ByteBuf),
    /// Answered by how many rows it has deleted.
    Delete { rows: Vec<Candidate>, must_be_unchanged: bool },
    /// Also spares the rows that have been written after a time, though they may be as they were.
    /// Answered by the count and [`Written`]. Since cluster version 3.
    DeleteHeld { rows: Vec<Candidate>, after: Timestamp },
}

/// A row that has been found to have expired.
#[derive(Clone, Deserialize, Serialize)]
struct Candidate {
    key: ByteBuf,
    digest: u64,
}

#[derive(Default, Deserialize, Serialize)]
struct Found {
    expired: Vec<Candidate>,
    /// A position of the change feed that is after their latest changes.
    written_before: Lsn,
    /// `None` at the end of the partition.
    next: Option<ByteBuf>,
    /// How many rows made the expression fail, and the first one's error.
    failed: Option<(u64, SqlError)>,
}

/// Tells a table's expired rows from the rest.
struct Test<'a> {
    relation: &'a Relation,
    expression: Expr,
    is_wanted: Vec<bool>,
    /// For each of the [`date_orders`], one for each of the [`time_zones`].
    frames: Vec<Vec<Frame<'a>>>,
    /// By the owner's stored `DateStyle`.
    is_day_first: bool,
    now: i64,
    values: Vec<Value>,
}

impl Test<'_> {
    /// A rewrite, which can give a row the key of an equal one, changes all digests.
    fn digest(&self, row: &[u8]) -> u64 {
        xxh3_64_with_seed(row, self.relation.table.space.0.into())
    }

    fn has_expired(&mut self, key: &[u8], row: &[u8]) -> Result<bool> {
        self.relation.decode(key, row, |column| self.is_wanted[column], &mut self.values);
        // An order in which the row cannot be read is not the one that was meant. But `31-01-15` may
        // begin with its year, so a reading with the day first counts alone only where that is the style.
        let mut verdict: Option<Result<bool>> = None;
        for frames in &self.frames {
            match self.is_due_in(frames) {
                Ok(false) => return Ok(false),
                latest if self.is_day_first => {
                    verdict = verdict.filter(Result::is_ok).or(Some(latest))
                }
                latest => verdict = Some(latest),
            }
        }
        verdict.unwrap_or(Ok(false))
    }

    fn is_due_in(&self, frames: &[Frame]) -> Result<bool> {
        for frame in frames {
            let time = frame.eval(&self.expression, &self.values)?;
            if !matches!(time, Value::TimestampTz(time) if time <= self.now) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// A text such as `01/12/2020` does not say whether its writer put the day first.
fn date_orders(table: &Table, expression: &Expr) -> &'static [DateOrder] {
    let times = [Type::DATE, Type::TIMESTAMP, Type::TIMESTAMPTZ, Type::INTERVAL];
    let has_only_times =
        expression.columns().iter().all(|&at| times.contains(&table.columns[at].ty));
    match has_only_times || expression.is_immutable() {
        true => &[DateOrder::Mdy],
        false => &[DateOrder::Dmy, DateOrder::Mdy],
    }
}

/// A row does not say in which zone its writer meant a `timestamp`, a date or a month. So it must
/// have expired in all of these: each offset that is in use, and those that sessions start with.
fn time_zones(schema: &Schema, expression: &Expr) -> Vec<TimeZone> {
    const MOST_HOURS: i32 = 14;
    const BETWEEN_HOURS: &str = "-9.5 -3.5 -2.5 3.5 4.5 5.5 5.75 6.5 8.75 9.5 10.5 12.75 13.75";
    let mut names = vec!["UTC".to_owned()];
    if !expression.is_immutable() {
        let access = &schema.access;
        let of_roles = access.roles.values().map(|role| &role.settings);
        let stored = of_roles.chain(access.database_settings.get(&schema.database)).flatten();
        let stored = stored.filter(|(name, _)| name.eq_ignore_ascii_case("timezone"));
        names.extend(stored.map(|(_, zone)| zone.clone()));
        if expression.contains(&depends_on_offset) {
            names.extend((-MOST_HOURS..=MOST_HOURS).map(|hours| hours.to_string()));
            names.extend(BETWEEN_HOURS.split(' ').map(String::from));
        }
        names.sort_unstable();
        names.dedup();
    }
    names.iter().filter_map(|name| TimeZone::parse(name).ok()).collect()
}

/// A day that is added to a `timestamptz` is as long in one fixed offset as in another.
fn depends_on_offset(expression: &Expr) -> bool {
    let Expr::Apply(op, arguments) = expression else { return false };
    let adds_days = matches!(op, Op::Function(it) if it.name() == "+")
        && matches!(&arguments[..], [_, Expr::Constant(Value::Interval(by))] if by.months == 0);
    op.volatility() != Volatility::Immutable && !adds_days
}

impl ExpiryStep {
    pub(crate) async fn run(self, run: &Run) -> Flow<Outcome> {
        let database = run.database();
        let relation = &*database.relation(self.table)?;
        let table = &relation.table;
        let is_owner = database.schema.owner_of(table.id) == run.current_role();
        let Some(expiry) = table.expiry.as_ref().filter(|_| is_owner) else {
            bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "the table has changed since its sweep began");
        };
        let expression = bind::expiry(&database, table, expiry)?;
        let used = expression.columns();
        let reading = |date_order, time_zone: &TimeZone| {
            let mut context: Context = run.context().clone();
            (context.time_zone, context.statement_start) = (time_zone.clone(), context.now);
            context.date_order = date_order;
            RefCell::new(context)
        };
        let zones = time_zones(&database.schema, &expression);
        let in_order = |&order| Vec::from_iter(zones.iter().map(|zone| reading(order, zone)));
        let contexts = Vec::from_iter(date_orders(table, &expression).iter().map(in_order));
        let frame = |context| Frame::new(context, Vec::new());
        let test = Test {
            relation,
            expression,
            is_wanted: (0..relation.width()).map(|column| used.contains(&column)).collect(),
            frames: contexts.iter().map(|all| all.iter().map(frame).collect()).collect(),
            is_day_first: matches!(run.context().date_order, DateOrder::Dmy),
            now: run.context().now,
            values: vec![Value::Null; relation.width()],
        };
        // The time to judge by may be long past, and triggers must not write that.
        run.set_now_to_statement_start();
        let deletes = !matches!(self.work, Work::Find(_));
        let answer = match self.work {
            Work::Find(from) => job::encode(&find(run, test, &from).await?),
            Work::Delete { rows, must_be_unchanged } => {
                let rows = lock(run, test, &rows, must_be_unchanged).await?;
                job::encode(&delete(run, relation, rows).await?)
            }
            Work::DeleteHeld { rows, after } => {
                let mut rows = lock(run, test, &rows, true).await?;
                let written = Written::after(&run.txn, table.id, after).await?;
                rows.retain(|(key, _)| !written.may_have(key));
                job::encode(&(delete(run, relation, rows).await?, written))
            }
        };
        if deletes {
            Box::pin(check_no_new_pause(run)).await?;
        }
        let rows = vec![vec![Value::Bytes(answer.into())]];
        Ok(Outcome { tag: "".into(), columns: None, rows, notices: Vec::new() })
    }

    fn answer_in<T: for<'a> Deserialize<'a>>(reply: &Reply) -> Result<T> {
        let row = reply.outcomes.first().and_then(|it| it.rows.first());
        match (&reply.error, row.map(Vec::as_slice)) {
            (Some(error), _) => Err(error.clone()),
            (None, Some([Value::Bytes(answer)])) => job::decode(answer),
            (None, _) => Err(SqlError::unsupported("a trigger that needs a session, in expiry")),
        }
    }
}

async fn find(run: &Run, mut test: Test<'_>, from: &[u8]) -> Flow<Found> {
    let mut cursor = run.txn.scan_unlocked(test.relation.table.space, from, None).await?;
    let (mut found, mut count, mut bytes) = (Found::default(), 0, 0);
    found.written_before = position_after(run.txn.clock());
    while let Some(batch) = cursor.next_batch().await? {
        for (key, row) in batch.rows() {
            if count == SCANNED_ROWS
                || found.expired.len() == DELETED_ROWS
                || bytes >= DELETED_BYTES
            {
                found.next = Some(ByteBuf::from(key));
                return Ok(found);
            }
            match test.has_expired(key, row) {
                Ok(true) => {
                    found
                        .expired
                        .push(Candidate { key: ByteBuf::from(key), digest: test.digest(row) });
                    bytes += key.len() + row.len();
                }
                Ok(false) => {}
                Err(error) => found.failed.get_or_insert((0, error)).0 += 1,
            }
            count += 1;
            breathe!(run);
        }
    }
    Ok(found)
}

/// Gives the keys and values of those that are still to be deleted.
async fn lock<'a>(
    run: &Run,
    mut test: Test<'_>,
    candidates: &'a [Candidate],
    must_be_unchanged: bool,
) -> Flow<Vec<(&'a ByteBuf, Value)>> {
    let (relation, mut rows) = (test.relation, Vec::new());
    let space = relation.table.space;
    for Candidate { key, digest } in candidates {
        // A row that is in use is left for the next sweep, so that nobody queues behind this one.
        if !run.txn.is_locked(space, key, Mode::Exclusive)?
            && let Some(row) = run.txn.get(space, key, Mode::Exclusive).await?
            && (!must_be_unchanged || test.digest(&row) == *digest)
            && test.has_expired(key, &row)?
        {
            rows.push((key, Value::Array(relation.decode_whole(key, &row).into())));
        }
        breathe!(run, 16);
    }
    Ok(rows)
}

async fn delete(run: &Run, relation: &Relation, rows: Vec<(&ByteBuf, Value)>) -> Flow<u64> {
    let rows = Vec::from_iter(rows.into_iter().map(|(_, row)| row));
    if rows.is_empty() {
        return Ok(0);
    }
    run.audit_uses(&[(relation.table.id, crate::access::Privilege::Delete)])?;
    let plan = bind::delete_rows(&run.database(), &relation.table)?;
    run.perform_unannounced(&run.frame(vec![Value::Array(rows.into())]), &plan).await
}

/// Each delete is checked against the pauses that its sweep knows (`execute::write::delivery`). This looks for
/// others, once every row is locked. So it sees any pause that came before one of them was written.
async fn check_no_new_pause(run: &Run) -> Flow<()> {
    let Some(sessions) = run.engine.sessions() else { return Ok(()) };
    run.finish_deferred().await?;
    run.txn.verify_assumptions().await?;
    let pauses = Slots::new(&sessions, None).pauses().await?;
    let (database, settings) = (run.database(), run.settings());
    let permissions = Permissions { pauses, ..Permissions::default() };
    match permissions.paused_unpublished(&database.schema).all(|it| settings.was_paused(it)) {
        true => Ok(()),
        false => Err(paused_during_sweep().into()),
    }
}

/// It ends the sweep of a partition. The next one knows the pause.
fn paused_during_sweep() -> SqlError {
    error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "a table's expiry has been paused since the sweep began"
    )
}
