//! Command ids, as in PostgreSQL: a statement need not see what its transaction has written since
//! the statement began.
//!
//! Locks keep other transactions out, so the only versions to tell apart are the transaction's own.
//! Each buffered write carries the id of the command that made it, and links to the write that it
//! replaced. Nothing of this is replicated.

use std::any::Any;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_store::Space;

use crate::ids::{Key, Row};
use crate::{Abort, RowCursor, Txn};

/// The coordinator's ids are this far apart, which leaves room for those that participants make.
const COORDINATOR_STRIDE: u64 = 1 << 32;

/// Orders the writes of one transaction. An odd id belongs to a command with a snapshot, which sees
/// only the writes with lower ids. Under an even one, every write is seen.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct CommandId(u64);

/// As a job carries it.
impl From<u64> for CommandId {
    #[inline]
    fn from(bits: u64) -> CommandId {
        CommandId(bits)
    }
}

impl From<CommandId> for u64 {
    #[inline]
    fn from(command: CommandId) -> u64 {
        command.0
    }
}

impl CommandId {
    pub fn has_snapshot(self) -> bool {
        self.0 % 2 == 1
    }

    /// For work that this command calls, which sees its writes and makes later ones.
    pub fn without_snapshot(self) -> CommandId {
        CommandId(self.0.next_multiple_of(2))
    }
}

/// How many ids an attempt has given out. Each commit that publishes draws one.
#[derive(Default)]
pub(crate) struct Commands(u32);

/// What the engine carries from one command to the next.
#[derive(Clone, Default)]
pub(crate) struct EngineState {
    state: Option<Rc<dyn Any>>,
    /// What it has read of the schema. Like its locks, that outlasts a client's savepoint.
    reads: Option<Rc<dyn Any>>,
}

/// A row that has changed since a snapshot.
pub struct Overwritten {
    /// The first command to change it.
    pub by: CommandId,
    /// What the snapshot sees.
    pub row: Option<Row>,
}

impl Txn {
    /// The id that this job's writes carry.
    pub fn command(&self) -> CommandId {
        self.command.get()
    }

    pub fn set_command(&self, command: CommandId) {
        self.command.set(command);
    }

    /// An id with a snapshot, above that of every write so far.
    pub fn new_command(&self) -> Result<CommandId, Abort> {
        if self.leads {
            return self.with_attempt(|attempt, _| {
                attempt.commands.0 += 1;
                CommandId(u64::from(attempt.commands.0) * COORDINATOR_STRIDE + 1)
            });
        }
        let latest = self.with_writes(|writes| writes.latest_command())?;
        Ok(CommandId(latest.max(self.command()).without_snapshot().0 + 1))
    }

    /// For a key that has just been read: `None` unless the current command's snapshot differs.
    pub fn overwritten(&self, space: Space, key: &[u8]) -> Option<Overwritten> {
        let command = Some(self.command()).filter(|command| command.has_snapshot())?;
        let key = Key::new(space, key);
        self.with_rows(|writes, rows, engine| writes.before(command, rows, &key, engine)).ok()?
    }

    /// Takes a cursor that has just been opened back to the current command's snapshot.
    pub fn rewind(&self, cursor: &mut RowCursor) {
        let ends = self.command().has_snapshot().then(|| cursor.ends());
        let Some((from, to)) = ends.flatten() else { return };
        let keys = self.with_writes(|writes| writes.keys_in(&from, &to).cloned().collect());
        let keys: Vec<Key> = keys.unwrap_or_default();
        for key in keys {
            let wrote_before = || self.with_writes(|it| it.wrote_before(self.command(), &key));
            match self.overwritten(key.space(), key.bytes()).map(|overwritten| overwritten.row) {
                // A row that a scan has led it to write may be in a file.
                Some(None) if wrote_before() == Ok(false) => cursor.unset(key.bytes()),
                Some(row) => cursor.set(key.bytes(), row.as_deref()),
                None => {}
            }
        }
    }

    /// What the engine keeps from one step of a transaction to the next. Savepoints restore it.
    pub fn engine_state(&self) -> Option<Rc<dyn Any>> {
        self.with_attempt(|it, _| it.rare()?.engine.state.clone()).ok()?
    }

    /// The same, but it is kept when a client goes back to a savepoint.
    pub fn engine_reads(&self) -> Option<Rc<dyn Any>> {
        self.with_attempt(|it, _| it.rare()?.engine.reads.clone()).ok()?
    }

    pub fn set_engine_reads(&self, reads: Option<Rc<dyn Any>>) {
        let _ = self.with_attempt(|it, _| it.make_rare().engine.reads = reads);
    }

    pub fn set_engine_state(&self, state: Rc<dyn Any>) {
        let _ = self.with_attempt(|it, _| it.make_rare().engine.state = Some(state));
    }
}
