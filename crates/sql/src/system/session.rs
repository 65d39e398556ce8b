//! The views and functions of sessions, which reach every node of the cluster.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures_util::future::try_join;
use rustc_hash::FxHashSet;
use shardline_transaction::{FinalOutcome, Mode};
use shardline_value::{Result, Type, Value};

use super::table::{Record, record};
use super::{LockMode, SessionFunction as Function, waits};
use crate::access::{Access, SUPERUSER_ID, no_such_role};
use crate::catalog::Oid;
use crate::ddl::BackfillKind;
use crate::execute::{Flow, Run};
use crate::session::{Activity, KeyKind, Lock, LockKey, State};
use crate::settings::parameters;
use crate::{Severity, bail, error, refuse};

pub async fn call(function: Function, run: &Run, arguments: &[Value]) -> Flow<Value> {
    let int = |position: usize| arguments.get(position).and_then(Value::as_int);
    let text = |position: usize| arguments[position].as_str().unwrap_or_default();
    let (database, first) = (run.settings().database, int(0).unwrap_or_default());
    let key = match int(1) {
        Some(second) => {
            LockKey { database, number: first << 32 | second & 0xFFFF_FFFF, kind: KeyKind::Pair }
        }
        None => LockKey { database, number: first, kind: KeyKind::Number },
    };
    match function {
        Function::Pid => return Ok(Value::Int(run.session.pid().into())),
        Function::Signal { terminates } => {
            return Ok(signal(run, first, terminates, int(1).unwrap_or(0)).await?.into());
        }
        Function::Lock { mode, is_for_transaction, may_wait } => {
            let (backend, lock) = (run.backend()?, Lock { key, mode });
            let has_it = backend
                .lock(Some(&run.txn), lock, is_for_transaction, may_wait, &run.settings())
                .await?;
            if !may_wait {
                return Ok(has_it.into());
            }
        }
        // A snapshot could keep no writer out.
        Function::LockTable { mode, .. } if mode >= LockMode::SHARE && run.modes.read_only => {
            refuse!("LOCK TABLE in SHARE mode or stronger in a read-only transaction");
        }
        // It asks only to keep the schema of every table as it is, which its snapshot does.
        Function::LockTable { mode: LockMode::ACCESS_SHARE, .. }
            if run.modes.read_only && super::is_pg_dump(run) =>
        {
            return Ok(true.into());
        }
        Function::LockTable { mode, may_wait } => {
            if mode >= LockMode::SHARE {
                run.txn.keep_locks()?;
                run.check_not_snapshot_table(
                    run.database().schema.table(Oid(first as u32))?.space,
                )?;
            }
            let lock = Lock { key: LockKey { kind: KeyKind::Relation, ..key }, mode };
            if !run.backend()?.lock(Some(&run.txn), lock, true, may_wait, &run.settings()).await? {
                let database = run.database();
                let (_, name) = database.schema.kind_and_name(Oid(first as u32));
                bail!(LOCK_NOT_AVAILABLE, "could not obtain lock on relation \"{name}\"");
            }
            // Left to its scan, it would hold some partitions against those that it waits for.
            let table = run.database().schema.table(Oid(first as u32))?.clone();
            if may_wait && mode >= LockMode::SHARE && !table.is_reference() {
                let mode = if mode == LockMode::SHARE { Mode::Shared } else { Mode::Exclusive };
                run.txn.lock_before_scans(&[(table.space, Vec::new(), None)], mode).await?;
            }
            return Ok(true.into());
        }
        Function::Unlock { mode } => {
            let lock = Lock { key, mode };
            let had_it = run.backend()?.unlock(lock);
            if !had_it {
                warn(run, format!("you don't own a lock of type {}", lock.mode.name()))?;
            }
            return Ok(had_it.into());
        }
        Function::UnlockAll => run.backend()?.unlock_advisory(),
        Function::Notify => run.backend()?.notify(text(0), text(1))?,
        Function::Channels => {
            return Ok(Value::Array(
                run.backend()?.channels().into_iter().map(Value::from).collect(),
            ));
        }
        Function::Address { is_client } => return Ok(inet(address(run, is_client)?)),
        Function::Port { is_client } => {
            return Ok(Value::Int(address(run, is_client)?.port().into()));
        }
        Function::StartTime => {
            return Ok(Value::TimestampTz(run.backend().and(run.sessions())?.roster.started_at));
        }
        Function::BlockingPids => return waits::blocking_pids(run, first as u32).await,
        Function::Outcome => return final_outcome(run, text(0)).await,
        Function::ExportSnapshot => {
            let backend = run.backend()?;
            let Some(snapshot) = run.txn.export_snapshot().await? else {
                refuse!("exporting a snapshot after the first query, unless READ ONLY DEFERRABLE,");
            };
            return Ok(backend.export_for_transaction(snapshot).into());
        }
        Function::ResetStatistics => {
            run.confirm_rights(|access| access.is_superuser(run.current_role())).await?;
            run.require_superuser("reset the statistics")?;
            warn_of_silence(run, "statistics", run.sessions()?.reset_statistics().await)?;
        }
        Function::UnlockRole => return Ok(unlock_role(run, text(0)).await?.into()),
        Function::ClearSnapshot => {}
    }
    Ok("".into())
}

/// Returns whether every node has answered.
async fn unlock_role(run: &Run, name: &str) -> Flow<bool> {
    let id_in = |access: &Access| access.roles.get(name).map(|it| it.id);
    run.confirm_rights(|access| (access.is_superuser(run.current_role()), id_in(access))).await?;
    run.require_superuser("unlock a role")?;
    let id = id_in(&run.database().schema.access).ok_or_else(|| no_such_role(name))?;
    let (settings, pid) = (run.settings(), run.backend()?.pid);
    let action = crate::AuditedAction::begin(("role_unlocked", name), None, &settings, pid)?;
    let silent = run.sessions()?.lift_lockout(id).await?;
    if silent == 0 {
        action.end(None);
    }
    if silent > 0 {
        warn(run, format!("{silent} node(s) did not answer, and may still have the lock"))?;
    }
    Ok(silent == 0)
}

fn address(run: &Run, is_client: bool) -> Result<SocketAddr> {
    let activity = run.backend()?.activity();
    Ok(if is_client { activity.client } else { activity.server })
}

fn inet(address: SocketAddr) -> Value {
    let text = address.ip().to_canonical().to_string();
    Value::from_text(&text, Type::INET, &Default::default()).unwrap_or(Value::Null)
}

fn warn(run: &Run, message: String) -> Result<()> {
    run.notify(Severity::Warning, error!(WARNING, "{message}"))
}

/// With a timeout in milliseconds, it waits for the session to end.
async fn signal(run: &Run, pid: i64, terminates: bool, timeout: i64) -> Flow<bool> {
    // Only its session's node can tell a later run of the job that the signal has gone.
    let backend = run.backend()?;
    let Ok(timeout) = u64::try_from(timeout).map(Duration::from_millis) else {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "\"timeout\" must not be negative")
    };
    let (sessions, start) = (run.sessions()?, Instant::now());
    if !backend.reach_signal(pid as u32, terminates) && !send_signal(run, pid, terminates).await? {
        return Ok(false);
    }
    while !timeout.is_zero()
        && !matches!(sessions.list(Some(pid as u32)).await, (all, 0) if all.is_empty())
    {
        if start.elapsed() >= timeout {
            let millis = timeout.as_millis();
            let message =
                format!("backend with PID {pid} did not terminate within {millis} milliseconds");
            return Ok(warn(run, message).map(|()| false)?);
        }
        run.sleep(Duration::from_millis(10)).await?;
    }
    Ok(true)
}

async fn send_signal(run: &Run, pid: i64, terminates: bool) -> Flow<bool> {
    let sessions = run.sessions()?;
    let refused = |message| Ok(warn(run, message).map(|()| false)?);
    let (found, silent) = sessions.list(Some(pid as u32)).await;
    let (node, target) = match &found[..] {
        [only] => only,
        [] if silent == 0 => {
            return refused(format!("PID {pid} is not a PostgreSQL backend process"));
        }
        [] => return refused(format!("the node of PID {pid} did not answer")),
        _ => return refused(format!("sessions on several nodes have PID {pid}")),
    };
    let (verb, done) =
        if terminates { ("terminate", "terminated") } else { ("cancel", "canceled") };
    let what = if terminates { "process" } else { "query" };
    let is_above =
        |it: &Access| it.is_superuser(target.role) && !it.is_superuser(run.current_role());
    // The built-in superuser and the session's own role cannot lose the right, and so have it in an
    // outage too. A definer's rights are only borrowed.
    let role = run.session_role();
    if role != run.current_role() || ![SUPERUSER_ID, target.role].contains(&role) {
        run.confirm_rights(|it| (is_above(it), it.may_signal(run.current_role(), target.role)))
            .await?;
    }
    let access = &run.database().schema.access;
    if is_above(access) {
        bail!(INSUFFICIENT_PRIVILEGE, "must be a superuser to {verb} superuser {what}");
    } else if !access.may_signal(run.current_role(), target.role) {
        bail!(
            INSUFFICIENT_PRIVILEGE,
            "must be a member of the role whose {what} is being {done} or member of pg_signal_backend"
        );
    }
    if !sessions.signal(*node, target.pid, terminates).await {
        return refused(format!("the node of PID {pid} did not answer"));
    }
    run.backend()?.note_signal(*node, target.clone(), terminates);
    Ok(true)
}

async fn final_outcome(run: &Run, id: &str) -> Flow<Value> {
    let invalid = || {
        error!(INVALID_PARAMETER_VALUE, "\"{id}\" is not the id of a transaction of this cluster")
    };
    let (part, id) = crate::RequestPart::split(id).ok_or_else(invalid)?;
    let outcome = run.txn.client().final_outcome(id.parse().map_err(|()| invalid())?).await;
    Ok(match outcome.ok_or_else(invalid)? {
        Ok(FinalOutcome::Committed) => part.outcome(true).as_str().into(),
        Ok(FinalOutcome::Aborted) => part.outcome(false).as_str().into(),
        Ok(FinalOutcome::Forgotten) => Value::Null,
        Err(_) => Err(error!(SERIALIZATION_FAILURE, "the outcome is not known yet")
            .with_hint("The partition that decides it did not answer. Ask again."))?,
    })
}

pub async fn all_activity(run: &Run) -> Flow<Vec<Record>> {
    let (sessions, survey) = try_join(list(run), waits::survey(run)).await?;
    let waiters = survey.rows.all.iter().filter_map(|it| survey.rows.pid_of(&it.wait.attempt));
    let waiters = FxHashSet::from_iter(waiters);
    Ok(sessions.iter().map(|it| activity(run, it, waiters.contains(&it.pid))).collect())
}

pub async fn all_locks(run: &Run) -> Flow<Vec<Record>> {
    let survey = waits::complete_survey(run).await?;
    Ok(survey.lockers.iter().flat_map(locks).chain(waits::row_locks(run, &survey.rows)).collect())
}

pub async fn all_index_progress(run: &Run) -> Flow<Vec<Record>> {
    Ok(list(run).await?.iter().filter_map(|it| index_progress(run, it)).collect())
}

async fn list(run: &Run) -> Flow<Vec<Activity>> {
    let (mut all, silent) = run.sessions()?.list(None).await;
    run.session.backend().inspect(|it| it.hide_signals_ahead(&mut all));
    warn_of_silence(run, "sessions", silent)?;
    run.follow_rights().await.map(|()| all.into_iter().map(|(_, activity)| activity).collect())
}

pub(super) fn warn_of_silence(run: &Run, what: &str, silent: usize) -> Result<()> {
    if silent > 0 {
        warn(run, format!("the {what} of {silent} node(s) that did not answer are left out"))?;
    }
    Ok(())
}

fn may_see(run: &Run, session: &Activity) -> bool {
    let (access, viewer) = (&run.database().schema.access, run.viewer());
    access.has_rights_of(viewer, session.role) || access.may_monitor(viewer)
}

fn activity(run: &Run, it: &Activity, awaits_row: bool) -> Record {
    let access = &run.database().schema.access;
    let database = access.databases.iter().find(|(_, id)| **id == it.database);
    let mut record = record! {
        datid: it.database, datname: database.map(|(name, _)| name), pid: it.pid, usesysid: it.role,
        usename: run.role_name(it.role).ok(), application_name: it.application,
        query: "<insufficient privilege>",
    };
    let mut awaited = it.locks.iter().filter(|(_, is_granted)| !is_granted);
    let wait = match it.state {
        State::Idle | State::IdleInTransaction | State::IdleInFailedTransaction => {
            Some(("Client", "ClientRead"))
        }
        State::Active => awaits_row.then_some(("Lock", "tuple")),
        State::Sleeping => Some(("Timeout", "PgSleep")),
        State::WaitingForLock if awaited.any(|(lock, _)| lock.key.kind == KeyKind::Relation) => {
            Some(("Lock", "relation"))
        }
        State::WaitingForLock => Some(("Lock", "advisory")),
    };
    let ((wait_type, wait_event), time) = (wait.unzip(), Value::TimestampTz);
    if may_see(run, it) {
        record.extend(record! {
            client_addr: inet(it.client),
            client_port: u32::from(it.client.port()), backend_start: time(it.backend_start),
            xact_start: it.transaction_start.map(time), query_start: it.query_start.map(time),
            state_change: time(it.state_change), wait_event_type: wait_type, wait_event: wait_event,
            state: it.state.name(), query: it.shown_query(run), backend_type: "client backend",
        });
    }
    record
}

/// A partition counts as a block, so that the usual queries show a percentage.
fn index_progress(run: &Run, session: &Activity) -> Option<Record> {
    let (progress, access) = (session.progress?, &run.database().schema.access);
    let command = match progress.backfill.kind {
        BackfillKind::Index => "CREATE INDEX",
        BackfillKind::ConcurrentIndex => "CREATE INDEX CONCURRENTLY",
        BackfillKind::Constraint | BackfillKind::NewForeignKey => return None,
    };
    let database = access.databases.iter().find(|(_, id)| **id == session.database);
    Some(record! {
        pid: session.pid, datid: session.database, datname: database.map(|(name, _)| name),
        relid: progress.backfill.table, index_relid: progress.backfill.object, command: command,
        phase: "building index: scanning table", blocks_total: progress.partitions,
        blocks_done: progress.partitions_done, tuples_done: Value::Int(progress.rows_done as i64),
    })
    .filter(|_| may_see(run, session))
}

fn locks(session: &Activity) -> impl Iterator<Item = Record> {
    session.locks.iter().filter(|(lock, _)| lock.key.kind != KeyKind::Slot).map(
        |&(lock, is_granted)| {
            let LockKey { database, number, kind } = lock.key;
            let mut record = match kind {
                KeyKind::Relation => record! { locktype: "relation", relation: number },
                KeyKind::Number | KeyKind::Pair | KeyKind::Slot => record! {
                    locktype: "advisory", classid: (number >> 32) as u32, objid: number as u32,
                    objsubid: if kind == KeyKind::Pair { 2 } else { 1 },
                },
            };
            record.extend(record! {
            database: database, virtualtransaction: format!("{}/0", session.pid), pid: session.pid,
            mode: lock.mode.name(), granted: is_granted,
        });
            record
        },
    )
}

pub fn settings(run: &Run) -> Vec<Record> {
    let settings = run.settings();
    let rows = parameters().filter_map(|parameter| {
        let (_, value) = settings.show(parameter.name, run.modes).ok()?;
        let (setting, unit, vartype) = parameter.in_base_unit(value);
        let (reset, source) = settings.origin(parameter);
        Some(record! {
            name: parameter.name, setting: setting, unit: unit, vartype: vartype, source: source,
            context: if parameter.is_fixed() { "internal" } else { "user" },
            short_desc: "", boot_val: parameter.in_base_unit(parameter.default).0,
            reset_val: parameter.in_base_unit(reset).0,
        })
    });
    rows.collect()
}
