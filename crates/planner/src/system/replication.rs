//! Declares the views and functions of replication slots.

use serde::{Deserialize, Serialize};
use shardline_value::Type;

use super::Builtin;
use super::builtin::Signature;
use super::table::{Live, SystemTable};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Function {
    CreateSlot,
    DropSlot,
    AdvanceSlot,
    CurrentPosition,
    TimeOfPosition,
    /// Since cluster version 4.
    EmitMessage,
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
        "pg_logical_emit_message" => (
            Function::EmitMessage,
            &[&[Type::BOOL, Type::TEXT, Type::TEXT], &[Type::BOOL, Type::TEXT, Type::BYTEA]],
            Type::PG_LSN,
        ),
        "shardline_lsn_time" => (Function::TimeOfPosition, &[&[Type::PG_LSN]], Type::TIMESTAMPTZ),
        _ => (Function::DropSlot, &[], Type::VOID),
    };
    let builtin = Builtin::Replication(function);
    overloads.iter().map(move |arguments| Signature { name: "", builtin, arguments, result })
}

pub fn tables() -> Vec<SystemTable> {
    vec![SystemTable::new(
        "pg_replication_slots",
        "slot_name name, plugin name, slot_type text logical, datoid oid, database name,
         temporary bool, active bool, active_pid int4 null, xmin oid null, catalog_xmin oid null,
         restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, wal_status text, safe_wal_size int8 null,
         two_phase bool",
        Live::Slots,
    )]
}
