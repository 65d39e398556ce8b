//! The built-in functions that need more than their arguments. They run only at the coordinator.

use serde::{Deserialize, Serialize};
use shardline_value::Type;

use super::lookup::{self, Lookup};
use super::{replication, session};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Builtin {
    /// By its position among them all.
    Lookup(usize),
    Session(session::Function),
    CurrentUser,
    SessionUser,
    /// Only the planner gives a third argument. If that is true, this is a digest of all the settings.
    CurrentSetting,
    SetConfig,
    /// In a column's default it has a second argument, which is true.
    NextValue,
    CurrentValue,
    LastValue,
    SetValue,
    SerialSequence,
    /// The row that a sequence reads as.
    SequenceState,
    SequenceLastValue,
    Size(Extent),
    Sleep,
    TriggerDepth,
    CreateDistributedTable,
    CreateReferenceTable,
    DumpSequence,
    TransactionId,
    Replication(replication::Function),
    /// Between the OIDs and the names in a row's fields, such as a `regclass`.
    ///
    /// Since cluster version 3. These three need no gate: a builtin runs at its coordinator, and so
    /// is in no piece that another node receives.
    ShowNames,
    /// Since cluster version 3.
    FindNames(Type),
    /// Whether locked rows are still as they were read. See `Run::are_unchanged`.
    /// Since cluster version 3.
    AreUnchanged {
        is_limited: bool,
    },
    /// Since cluster version 3.
    RestoreAuthor,
    /// Since cluster version 3.
    RestoreKey,
    /// Or resumes it. Since cluster version 4.
    PauseExpiry(bool),
    /// Its argument, which is a call. Since cluster version 7.
    Watch(crate::plan::Watch),
}

/// What a size counts of a table.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Extent {
    Rows,
    Indexes,
    Total,
    /// Every table of the database.
    Database,
}

#[derive(Clone, Copy)]
pub struct Signature {
    pub name: &'static str,
    pub builtin: Builtin,
    pub arguments: &'static [Type],
    pub result: Type,
}

macro_rules! signatures {
    ($($name:ident($($argument:ident),*) -> $result:ident = $builtin:ident$(($detail:expr))?;)*) => {&[$(Signature {
        name: stringify!($name),
        builtin: Builtin::$builtin$(($detail))?,
        arguments: &[$(Type::$argument),*],
        result: Type::$result,
    }),*]};
}

static SIGNATURES: &[Signature] = signatures! {
    current_user() -> NAME = CurrentUser;
    current_setting(TEXT) -> TEXT = CurrentSetting;
    current_setting(TEXT, BOOL) -> TEXT = CurrentSetting;
    set_config(TEXT, TEXT, BOOL) -> TEXT = SetConfig;
    nextval(REGCLASS) -> INT8 = NextValue;
    currval(REGCLASS) -> INT8 = CurrentValue;
    lastval() -> INT8 = LastValue;
    setval(REGCLASS, INT8) -> INT8 = SetValue;
    setval(REGCLASS, INT8, BOOL) -> INT8 = SetValue;
    pg_get_serial_sequence(TEXT, TEXT) -> TEXT = SerialSequence;
    pg_sequence_last_value(REGCLASS) -> INT8 = SequenceLastValue;
    pg_relation_size(REGCLASS) -> INT8 = Size(Extent::Rows);
    pg_table_size(REGCLASS) -> INT8 = Size(Extent::Rows);
    pg_indexes_size(REGCLASS) -> INT8 = Size(Extent::Indexes);
    pg_total_relation_size(REGCLASS) -> INT8 = Size(Extent::Total);
    pg_database_size(OID) -> INT8 = Size(Extent::Database);
    pg_database_size(NAME) -> INT8 = Size(Extent::Database);
    txid_current() -> INT8 = TransactionId;
    pg_current_xact_id() -> XID8 = TransactionId;
    pg_trigger_depth() -> INT4 = TriggerDepth;
    pg_sleep(FLOAT8) -> VOID = Sleep;
    create_distributed_table(REGCLASS, TEXT) -> VOID = CreateDistributedTable;
    create_distributed_table(REGCLASS, TEXT, INT8) -> VOID = CreateDistributedTable;
    create_distributed_table(REGCLASS, TEXT, INTERVAL) -> VOID = CreateDistributedTable;
    create_reference_table(REGCLASS) -> VOID = CreateReferenceTable;
    shardline_dump_sequence(REGCLASS) -> TEXT = DumpSequence;
    shardline_restore_author(REGCLASS, TEXT, TEXT) -> VOID = RestoreAuthor;
    shardline_restore_key(REGCLASS, REGCLASS, TEXT, BOOL) -> VOID = RestoreKey;
    shardline_pause_expiry(REGCLASS) -> VOID = PauseExpiry(true);
    shardline_resume_expiry(REGCLASS) -> VOID = PauseExpiry(false);
};

impl Builtin {
    pub fn named(name: &str) -> Vec<Signature> {
        let lookups = lookup::all().enumerate().map(|(position, lookup)| {
            let Lookup { name, arguments, result, .. } = *lookup;
            Signature { name, builtin: Builtin::Lookup(position), arguments, result }
        });
        let all = SIGNATURES.iter().copied().chain(lookups);
        let named = all.filter(|signature| signature.name == name);
        named.chain(session::signatures(name)).chain(replication::signatures(name)).collect()
    }

    pub fn needs_session(self) -> bool {
        use session::Function::{ClearSnapshot, Pid};
        matches!(self, Builtin::Session(function) if function != Pid && function != ClearSnapshot)
            || matches!(self, Builtin::Replication(_))
    }

    pub fn asks_role(self) -> bool {
        match self {
            Builtin::Lookup(position) => {
                let name = lookup::get(position).name;
                name.starts_with("has_") || ["pg_has_role", "row_security_active"].contains(&name)
            }
            _ => matches!(self, Builtin::CurrentUser | Builtin::SessionUser),
        }
    }

    /// Whether a call with so many arguments is about `current_user`, and not about a role that it names.
    pub fn asks_current_role(self, arguments: usize) -> bool {
        match self {
            Builtin::Lookup(position) if self.asks_role() => match lookup::get(position).name {
                "row_security_active" => true,
                name => arguments == 2 + usize::from(name == "has_column_privilege"),
            },
            _ => self == Builtin::CurrentUser,
        }
    }

    /// Whether it asks for what a `SET` can change.
    pub fn follows_set(self) -> bool {
        self.asks_role() || self == Builtin::CurrentSetting
    }

    pub fn reads_sequences(self) -> bool {
        matches!(self, Builtin::CurrentValue | Builtin::LastValue)
    }

    /// Whether it changes anything but which number a sequence gives next.
    pub fn leaves_a_trace(self) -> bool {
        use Builtin::*;
        use session::Function::{Channels, ClearSnapshot};
        self.writes()
            && !matches!(self, NextValue | CurrentValue | LastValue | SequenceLastValue | Size(_))
            && !matches!(self, Sleep | TransactionId | Session(Channels | ClearSnapshot))
            && !matches!(self, AreUnchanged { .. })
    }

    /// Whether it changes something, or sees what the same statement has changed.
    pub fn writes(self) -> bool {
        if let Builtin::Session(function) = self {
            return !function.is_stable();
        }
        !matches!(
            self,
            Builtin::Lookup(_)
                | Builtin::CurrentUser
                | Builtin::SessionUser
                | Builtin::CurrentSetting
                | Builtin::SerialSequence
                | Builtin::SequenceState
                | Builtin::TriggerDepth
                | Builtin::DumpSequence
                | Builtin::ShowNames
                | Builtin::FindNames(_)
                | Builtin::Watch(_)
        )
    }

    /// Whether its result follows from the schema and the settings alone.
    pub fn shows_schema(self) -> bool {
        use Builtin::*;
        matches!(self, Lookup(_) | SerialSequence | CurrentUser | SessionUser | CurrentSetting)
    }
}
