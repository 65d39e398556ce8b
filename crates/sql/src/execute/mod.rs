//! Running plans.
//!
//! Rows are pushed: an operator hands each of its rows to a sink, which cannot wait. So a scan, its
//! filter, a projection and an aggregate make one loop, and only an operator that needs all its
//! input, or must itself wait, keeps rows.
//!
//! A job shares its thread with the whole node, so every loop that can be long counts its work and
//! pauses now and then. Between those pauses it may still be set aside, in the middle of any call
//! that counts its steps, so no borrow of a cache is held across one. Those calls also unwind a job
//! that is canceled or over its budget, so nothing here checks sizes or depths.

mod cursor;
mod event;
mod frame;
mod ledger;
mod machine;
mod memory;
mod operators;
mod read;
mod remote;
mod script;
mod sequence;
mod serve;
mod session;
mod setting_watch;
mod statement;
mod turns;
mod validate;
mod wait;
mod write;

use std::pin::Pin;
use std::rc::Rc;

pub(crate) use cursor::pages::portal_has_pages;
pub use cursor::suspend::{Suspended, Unfetched};
pub use frame::Frame;
pub use machine::{Pool, Procedure};
pub use memory::{Buffer, Bulk};
pub use read::local_index::TermCounts;
pub use read::scan::AFTER_ALL;
pub use read::snapshot_tables::{check_snapshot_tables, wrote_snapshot_table};
pub use read::upgrades::Upgrades;
pub use remote::access::{Access, Place, Verb};
pub(crate) use remote::edits::Edits;
pub use remote::gather::stop;
pub use sequence::SequenceBlocks;
pub use serve::run_job;
pub use shardline_fiber::ITEM_STEPS;
use shardline_transaction::{Abort, PartitionId, PartitionMap, Savepoint, Txn};
use shardline_value::{Result, SqlError, Value, key};
pub use turns::Turns;
pub use validate::objects::UsedObjects;
pub use write::{Change, WriteMode};

use crate::cache::Database;
use crate::catalog::BucketWidth;
pub use crate::plan::{Row, ShortRow};
use crate::{Assigned, SqlEngine, TransactionModes, bail};

fn nulls(width: usize) -> ShortRow {
    let mut row = ShortRow::from_buf([const { Value::Null }; 8]);
    row.resize_with(width, || Value::Null);
    row
}

/// Why work stopped early.
#[derive(Debug)]
pub enum Stop {
    Error(SqlError),
    /// The attempt is over. Nothing may catch this.
    Abort(Abort),
}

pub type Flow<T> = Result<T, Stop>;
pub type Boxed<'a, T> = Pin<Box<dyn Future<Output = Flow<T>> + 'a>>;

/// Makes a future in its box. `Box::pin` would copy all of it, though a new one is mostly empty.
#[inline(always)]
pub fn boxed<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    Box::into_pin(Box::write(Box::new_uninit(), make()))
}

/// Takes a row, and says whether it wants more.
pub type Sink<'a> = &'a mut dyn FnMut(&[Value]) -> Result<bool>;

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Stop {
        Stop::Error(error)
    }
}

impl From<Abort> for Stop {
    fn from(abort: Abort) -> Stop {
        match abort {
            Abort::LockTimeout => {
                crate::error!(LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout").into()
            }
            Abort::WroteInput => wrote_snapshot_table().into(),
            abort => Stop::Abort(abort),
        }
    }
}

/// One job, while it runs. Each feature keeps its state in a type of its own, whose fields only that
/// feature's module can reach.
pub struct Run {
    pub txn: Txn,
    pub modes: TransactionModes,
    pub engine: SqlEngine,
    here: Option<PartitionId>,
    /// That of the catalog which the job was planned for.
    pub map: PartitionMap,
    /// Whether it may call other partitions.
    pub(crate) is_coordinator: bool,
    pub(crate) audit: std::cell::OnceCell<Box<crate::audit::AuditState>>,

    pub session: session::SessionState,
    pub script: script::ScriptState,
    view: validate::SchemaView,
    pacing: operators::Pacing,
    reads: read::ReadState,
    pub(crate) writes: write::WriteState,
    remote: remote::RemoteState,
    pub events: event::Events,
    pub calls: machine::Calls,
    pub cursors: cursor::CursorState,
    draws: sequence::Draws,
}

/// The start of work whose errors will be caught. Nothing is deferred while it lives, since a
/// deferred error would come too late.
pub struct Attempt<'a> {
    run: &'a Run,
    savepoint: Savepoint,
    reference_changes: Vec<usize>,
    deferred: Option<Rc<event::deferred::Deferred>>,
    assigned: Assigned,
    cursors: usize,
    effects: usize,
    audited: usize,
    deferrals_left: u32,
}

impl Attempt<'_> {
    /// `error` is the one that has been caught, if any.
    pub fn undo(self, error: Option<&SqlError>) -> Result<()> {
        self.run.undo_audited(self.audited, error.map(|it| it.code));
        self.run.txn.roll_back(&self.savepoint);
        self.run.cursors.roll_back_to(self.cursors);
        self.run.roll_back_deferred(self.deferred.clone());
        self.run.forget_reference_changes(&self.reference_changes);
        self.run.session.backend().iter().for_each(|backend| backend.undo_effects(self.effects));
        self.run.replace_settings(self.assigned.clone());
        self.run.reload_schema()
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.run.remote.resume_deferring(self.deferrals_left);
    }
}

impl Run {
    pub fn check_writable(&self, action: &str) -> Result<()> {
        if self.modes.read_only && !self.events.is_finishing() {
            bail!(READ_ONLY_SQL_TRANSACTION, "cannot execute {action} in a read-only transaction");
        }
        Ok(())
    }

    /// Whether it is in a block that reads a snapshot though it is not `READ ONLY`, and so can lock nothing.
    #[inline]
    fn has_unasked_snapshot(&self) -> bool {
        self.is_in_block() && !self.modes.read_only && self.is_on_snapshot()
    }

    fn is_on_snapshot(&self) -> bool {
        self.txn.serves_snapshot() || self.txn.reads_snapshot()
    }

    /// A snapshot's partitions refuse a lock for writing, but would take a shared one for a read.
    #[inline]
    fn check_can_lock(&self) -> Result<(), Abort> {
        if self.has_unasked_snapshot() { Err(Abort::Mispredicted) } else { Ok(()) }
    }

    pub fn partition_of(&self, value: &Value) -> PartitionId {
        self.map.partition_of(key::distribution_hash(value))
    }

    /// The same for a value of a column that may be in buckets.
    #[inline]
    pub fn partition_in(&self, width: BucketWidth, value: &Value) -> PartitionId {
        self.map.partition_of(width.hash(value))
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        self.map.partitions()
    }

    pub fn attempt(&self) -> Attempt<'_> {
        Attempt {
            run: self,
            savepoint: self.txn.savepoint(),
            cursors: self.cursors.savepoint(),
            deferred: self.events.deferred(),
            reference_changes: self.count_reference_changes(),
            assigned: self.session.assigned().clone(),
            effects: self.session.backend().map_or(0, |backend| backend.savepoint()),
            audited: self.audit_savepoint(),
            deferrals_left: self.remote.stop_deferring(),
        }
    }
}

/// Counts work, and pauses if it is time to.
macro_rules! breathe {
    ($run:expr) => {
        $crate::execute::breathe!($run, 1)
    };
    ($run:expr, $rows:expr) => {
        if $run.is_tired($rows) {
            $run.pause().await?;
        }
    };
}

pub(crate) use breathe;
