//! The views and functions of replication slots. Unlike in PostgreSQL, the functions are transactional.

use shardline_transaction::Client;
use shardline_value::{Lsn, Value};

use super::ReplicationFunction as Function;
use super::table::{Record, record};
use crate::execute::{Flow, Run};
use crate::feed::{self, Event, FeedSignature, Operation};
use crate::session::{PLUGIN, Slot, Slots};
use crate::{bail, refuse};

const LONGEST_MESSAGE: usize = 1 << 20;

pub async fn call(function: Function, run: &Run, arguments: &[Value]) -> Flow<Value> {
    let text = |position: usize| arguments[position].as_str().unwrap_or_default();
    let flag = |position: usize| arguments.get(position).and_then(Value::as_bool) == Some(true);
    let (backend, settings) = (run.backend()?, run.settings());
    let now = async || Operation::now(&run.txn.client()).await.map(feed::position_after);
    let hold = async || {
        run.check_writable("a change of a replication slot")?;
        run.database().schema.access.require_replication(run.current_role())?;
        backend.hold_slot_in(Some(&run.txn), text(0), false, &settings).await
    };
    let timeline = Box::pin(backend.timeline()).await?;
    let shown = |position: Lsn| Value::from(timeline.outward(position));
    let row = |it: Lsn| Value::Array([Value::Array([text(0).into(), shown(it)].into())].into());
    Ok(match function {
        Function::CurrentPosition => {
            let position = Box::pin(backend.current_position(&run.txn.client())).await?;
            backend.known_position.set(position);
            shown(position)
        }
        Function::TimeOfPosition => {
            Value::TimestampTz(feed::time_of(timeline.inward(text(0).parse()?)))
        }
        Function::EmitMessage => {
            let content =
                if let Value::Bytes(bytes) = &arguments[2] { bytes } else { text(2).as_bytes() };
            emit_message(run, text(1), content).await?;
            shown(Box::pin(signed_position(&run.txn.client())).await?)
        }
        Function::CreateSlot if flag(3) => refuse!("a slot for two-phase transactions"),
        Function::CreateSlot => {
            let slot = hold().await?;
            slot.create(text(1), flag(2), &settings).await?;
            let position = now().await?;
            slot.advance(position).await.map(|()| row(position))?
        }
        Function::DropSlot => hold().await?.remove().await.map(|()| "".into())?,
        Function::AdvanceSlot => {
            let (slot, wanted) = (hold().await?, timeline.inward(text(1).parse()?));
            let is_own = wanted > Lsn::default() && wanted == backend.known_position.get();
            if !is_own {
                Box::pin(slot.check_start(wanted, None, &settings)).await?;
            }
            let saved = slot.claim(None).await?.position.unwrap_or_default();
            if is_own {
                slot.note_use().await?;
            }
            let position = saved.max(wanted.min(now().await?));
            slot.skip_to(position).await.map(|()| row(position))?
        }
    })
}

/// A consumer of an inherited slot may start from it. To sign it passes no commit.
async fn signed_position(client: &Client) -> Flow<Lsn> {
    let position = feed::position_after(Operation::now(client).await?);
    Ok(FeedSignature::of(client).round_down(position))
}

async fn emit_message(run: &Run, prefix: &str, content: &[u8]) -> Flow<()> {
    run.check_writable("pg_logical_emit_message()")?;
    let (database, role) = (run.database(), run.current_role());
    // Enough messages would cost the slots their changes.
    if !database.schema.access.may_replicate(role) && !database.may_write(role) {
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied to emit messages");
    } else if prefix.len() + content.len() > LONGEST_MESSAGE {
        bail!(PROGRAM_LIMIT_EXCEEDED, "a message cannot exceed {LONGEST_MESSAGE} bytes");
    } else if database.schema.feed.publications.is_empty() {
        return Ok(());
    }
    run.publish(&Event::Message {
        database: database.schema.database,
        prefix,
        content: content.into(),
    })
    .await
}

pub async fn slots(run: &Run) -> Flow<Vec<Record>> {
    // At the gateway, and outside the transaction, unless that has changes of its own to show.
    let (sessions, database) = (run.backend().and(run.sessions())?, run.database());
    let txn = run.backend()?.is_changing_slots().then_some(&run.txn);
    let all = Slots::new(&sessions, txn).list().await?;
    let timeline = Box::pin(run.backend()?.timeline()).await?;
    let shown = |position: Option<Lsn>| Value::from(position.map(|it| timeline.outward(it)));
    let (active, silent) =
        if all.is_empty() { Default::default() } else { sessions.list(None).await };
    let rows = all.iter().filter_map(|slot| {
        let held = (Slot::lock(&slot.name), true);
        let pid = active.iter().find(|(_, it)| it.locks.contains(&held)).map(|(_, it)| it.pid);
        let (name, _) =
            database.schema.access.databases.iter().find(|it| *it.1 == slot.database)?;
        let restart = slot.position.filter(|_| !slot.is_lost).map(feed::restart_position);
        (pid.is_some() || silent > 0 || !slot.is_transient()).then(|| {
            record! {
                slot_name: slot.name, plugin: PLUGIN, datoid: slot.database, database: name,
                temporary: slot.is_temporary, active: pid.is_some(), active_pid: pid,
                restart_lsn: shown(restart), confirmed_flush_lsn: shown(slot.position),
                wal_status: if slot.is_lost { "lost" } else { "reserved" },
            }
        })
    });
    Ok(rows.collect())
}
