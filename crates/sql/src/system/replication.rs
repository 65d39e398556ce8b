//! The views and functions of replication slots. Unlike in PostgreSQL, the functions are transactional.

use serde::{Deserialize, Serialize};
use shardline_value::{Lsn, Type, Value};

use super::Builtin;
use super::builtin::Signature;
use super::table::{Record, SystemTable, record};
use crate::execute::{Flow, Run};
use crate::feed::{self, Operation};
use crate::refuse;
use crate::session::{PLUGIN, Slot, Slots};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Function {
    CreateSlot,
    DropSlot,
    AdvanceSlot,
    CurrentPosition,
    TimeOfPosition,
}

pub fn signatures(name: &str) -> impl Iterator<Item = Signature> {
    const ROWS: Type = Type::VOID.array();
    const NAME: Type = Type::NAME;
    let (function, overloads, result): (_, &[&[Type]], _) = match name {
        "pg_create_logical_replication_slot" => (
            Function::CreateSlot,
            &[&[NAME, NAME], &[NAME, NAME, Type::BOOL], &[NAME, NAME, Type::BOOL, Type::BOOL]],
            ROWS,
        ),
        "pg_drop_replication_slot" => (Function::DropSlot, &[&[NAME]], Type::VOID),
        "pg_replication_slot_advance" => (Function::AdvanceSlot, &[&[NAME, Type::PG_LSN]], ROWS),
        "pg_current_wal_lsn" | "pg_current_wal_flush_lsn" | "pg_current_wal_insert_lsn" => {
            (Function::CurrentPosition, &[&[]], Type::PG_LSN)
        }
        "shardline_lsn_time" => (Function::TimeOfPosition, &[&[Type::PG_LSN]], Type::TIMESTAMPTZ),
        _ => (Function::DropSlot, &[], Type::VOID),
    };
    let builtin = Builtin::Replication(function);
    overloads.iter().map(move |arguments| Signature { name: "", builtin, arguments, result })
}

impl Function {
    pub async fn call(self, run: &Run, arguments: &[Value]) -> Flow<Value> {
        let text = |position: usize| arguments[position].as_str().unwrap_or_default();
        let flag = |position: usize| arguments.get(position).and_then(Value::as_bool) == Some(true);
        let (backend, settings) = (run.backend()?, run.settings());
        let now = async || Operation::now(&run.txn.client()).await.map(feed::position_after);
        let hold = async || {
            run.check_writable("a change of a replication slot")?;
            run.database().schema.access.require_replication(run.current_role())?;
            backend.hold_slot_in(Some(&run.txn), text(0), false, &settings).await
        };
        let row =
            |lsn: Lsn| Value::Array([Value::Array([text(0).into(), lsn.into()].into())].into());
        Ok(match self {
            Function::CurrentPosition => now().await?.into(),
            Function::TimeOfPosition => Value::TimestampTz(feed::time_of(text(0).parse()?)),
            Function::CreateSlot if flag(3) => refuse!("a slot for two-phase transactions"),
            Function::CreateSlot => {
                let slot = hold().await?;
                slot.create(text(1), flag(2), &settings).await?;
                let position = now().await?;
                slot.advance(position).await.map(|()| row(position))?
            }
            Function::DropSlot => hold().await?.remove().await.map(|()| "".into())?,
            Function::AdvanceSlot => {
                let (slot, wanted) = (hold().await?, text(1).parse::<Lsn>()?);
                let position = slot.claim(None).await?.max(wanted.min(now().await?));
                slot.advance(position).await.map(|()| row(position))?
            }
        })
    }
}

pub fn tables() -> Vec<SystemTable> {
    vec![SystemTable::remote(
        "pg_replication_slots",
        "slot_name name, plugin name, slot_type text logical, datoid oid, database name,
         temporary bool, active bool, active_pid int4 null, xmin oid null, catalog_xmin oid null,
         restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, wal_status text, safe_wal_size int8 null,
         two_phase bool",
        |run| Box::pin(slots(run)),
    )]
}

async fn slots(run: &Run) -> Flow<Vec<Record>> {
    // At the gateway, and outside the transaction, unless that has changes of its own to show.
    let (sessions, database) = (run.backend().and(run.sessions())?, run.database());
    let txn = run.backend()?.is_changing_slots().then_some(&run.txn);
    let all = Slots::new(&sessions, txn).list().await?;
    let (active, silent) =
        if all.is_empty() { Default::default() } else { sessions.list(None).await };
    let rows =
        all.iter().filter_map(|slot| {
            let held = (Slot::lock(&slot.name), true);
            let pid = active.iter().find(|(_, it)| it.locks.contains(&held)).map(|(_, it)| it.pid);
            let (name, _) =
                database.schema.access.databases.iter().find(|it| *it.1 == slot.database)?;
            let restart = slot.position.filter(|_| !slot.is_lost).map(feed::restart_position);
            (pid.is_some() || silent > 0 || !slot.is_transient()).then(|| record! {
            slot_name: slot.name, plugin: PLUGIN, datoid: slot.database, database: name,
            temporary: slot.is_temporary, active: pid.is_some(), active_pid: pid,
            restart_lsn: Value::from(restart), confirmed_flush_lsn: Value::from(slot.position),
            wal_status: if slot.is_lost { "lost" } else { "reserved" },
        })
        });
    Ok(rows.collect())
}
