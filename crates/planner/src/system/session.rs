//! Declares the views and functions of sessions.

use serde::{Deserialize, Serialize};
use shardline_value::Type;

use super::builtin::Signature;
use super::table::{Live, SystemTable};
use super::{Builtin, LockMode};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Function {
    Pid,
    Signal {
        terminates: bool,
    },
    Lock {
        mode: LockMode,
        is_for_transaction: bool,
        may_wait: bool,
    },
    Unlock {
        mode: LockMode,
    },
    UnlockAll,
    /// Takes a relation's id, and gives true.
    LockTable {
        mode: LockMode,
        may_wait: bool,
    },
    Notify,
    /// The session's, as an array.
    Channels,
    ClearSnapshot,
    Address {
        is_client: bool,
    },
    Port {
        is_client: bool,
    },
    StartTime,
    /// Since cluster version 4. These need no gate, since they run at the coordinator.
    BlockingPids,
    /// Since cluster version 4.
    Outcome,
    /// Since cluster version 4.
    ResetStatistics,
    /// Since cluster version 6.
    ExportSnapshot,
    /// Since cluster version 6.
    UnlockRole,
}

pub fn signatures(name: &str) -> impl Iterator<Item = Signature> {
    const NONE: &[&[Type]] = &[&[]];
    const KEY: &[&[Type]] = &[&[Type::INT8], &[Type::INT4, Type::INT4]];
    let mode = if name.ends_with("_shared") { LockMode::SHARE } else { LockMode::EXCLUSIVE };
    let lock = |is_for_transaction, may_wait| {
        let result = if may_wait { Type::VOID } else { Type::BOOL };
        (Function::Lock { mode, is_for_transaction, may_wait }, KEY, result)
    };
    let (function, overloads, result): (_, &[&[Type]], _) = match name {
        "pg_backend_pid" => (Function::Pid, NONE, Type::INT4),
        "pg_cancel_backend" => {
            (Function::Signal { terminates: false }, &[&[Type::INT4]], Type::BOOL)
        }
        "pg_terminate_backend" => (
            Function::Signal { terminates: true },
            &[&[Type::INT4], &[Type::INT4, Type::INT8]],
            Type::BOOL,
        ),
        "pg_advisory_lock" | "pg_advisory_lock_shared" => lock(false, true),
        "pg_try_advisory_lock" | "pg_try_advisory_lock_shared" => lock(false, false),
        "pg_advisory_xact_lock" | "pg_advisory_xact_lock_shared" => lock(true, true),
        "pg_try_advisory_xact_lock" | "pg_try_advisory_xact_lock_shared" => lock(true, false),
        "pg_advisory_unlock" | "pg_advisory_unlock_shared" => {
            (Function::Unlock { mode }, KEY, Type::BOOL)
        }
        "pg_advisory_unlock_all" => (Function::UnlockAll, NONE, Type::VOID),
        "pg_notify" => (Function::Notify, &[&[Type::TEXT, Type::TEXT]], Type::VOID),
        "inet_client_addr" => (Function::Address { is_client: true }, NONE, Type::INET),
        "inet_server_addr" => (Function::Address { is_client: false }, NONE, Type::INET),
        "inet_client_port" => (Function::Port { is_client: true }, NONE, Type::INT4),
        "inet_server_port" => (Function::Port { is_client: false }, NONE, Type::INT4),
        "pg_postmaster_start_time" => (Function::StartTime, NONE, Type::TIMESTAMPTZ),
        "pg_blocking_pids" => (Function::BlockingPids, &[&[Type::INT4]], Type::INT4.array()),
        "pg_stat_statements_reset" => (Function::ResetStatistics, NONE, Type::VOID),
        "pg_export_snapshot" => (Function::ExportSnapshot, NONE, Type::TEXT),
        "shardline_unlock_role" => (Function::UnlockRole, &[&[Type::TEXT]], Type::BOOL),
        "shardline_outcome" => (Function::Outcome, &[&[Type::TEXT]], Type::TEXT),
        "pg_stat_clear_snapshot" => (Function::ClearSnapshot, NONE, Type::VOID),
        _ => (Function::Pid, &[], Type::VOID),
    };
    let builtin = Builtin::Session(function);
    overloads.iter().map(move |arguments| Signature { name: "", builtin, arguments, result })
}

impl Function {
    pub fn is_stable(self) -> bool {
        use Function::*;
        matches!(self, Pid | Address { .. } | Port { .. } | StartTime)
    }
}

pub fn tables() -> Vec<SystemTable> {
    vec![
        SystemTable::new(
            "pg_settings",
            "name text, setting text, unit text, category text, short_desc text, extra_desc text,
             context text, vartype text, source text, min_val text, max_val text, enumvals _text,
             boot_val text, reset_val text, sourcefile text, sourceline int4 null,
             pending_restart bool",
            Live::Settings,
        ),
        SystemTable::new(
            "pg_stat_activity",
            "datid oid, datname name, pid int4, leader_pid int4 null, usesysid oid, usename name,
             application_name text, client_addr inet, client_hostname text, client_port int4 null,
             backend_start timestamptz, xact_start timestamptz, query_start timestamptz,
             state_change timestamptz, wait_event_type text, wait_event text, state text,
             backend_xid oid null, backend_xmin oid null, query_id int8 null, query text,
             backend_type text",
            Live::Activity,
        ),
        SystemTable::new(
            "pg_locks",
            "locktype text, database oid, relation oid null, page int4 null,
             tuple int2 null, virtualxid text, transactionid oid null, classid oid null,
             objid oid null, objsubid int2 null, virtualtransaction text, pid int4,
             mode text, granted bool, fastpath bool, waitstart timestamptz",
            Live::Locks,
        ),
        SystemTable::new(
            "pg_stat_progress_create_index",
            "pid int4, datid oid, datname name, relid oid, index_relid oid, command text, phase text,
             lockers_total int8, lockers_done int8, current_locker_pid int8, blocks_total int8,
             blocks_done int8, tuples_total int8, tuples_done int8, partitions_total int8,
             partitions_done int8",
            Live::IndexProgress,
        ),
    ]
}
