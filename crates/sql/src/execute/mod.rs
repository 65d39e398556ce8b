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
mod memory;
mod operators;
mod read;
mod remote;
mod sequence;
mod serve;
mod session;
mod validate;
mod wait;
mod write;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::Rc;

pub use cursor::suspend::{Suspended, Unfetched};
pub use frame::Frame;
pub use memory::{Buffer, Bulk};
pub use read::scan::AFTER_ALL;
pub use read::upgrades::Upgrades;
pub use remote::access::Access;
pub use remote::gather::stop;
pub use sequence::SequenceBlocks;
pub use serve::run_job;
pub use shardline_fiber::ITEM_STEPS;
use shardline_store::Space;
use shardline_transaction::{Abort, PartitionId, PartitionMap, Savepoint, Txn};
use shardline_value::{Context, Result, SqlError, Value, key};
pub use write::Change;

use crate::catalog::{BucketWidth, Database, Oid, Relation, Scope};
use crate::feed::Order;
use crate::plan::{Credit, Operator, Plan};
pub use crate::plan::{Row, ShortRow};
use crate::{
    Assigned, Backend, Backfill, Cursors, Notice, Sequences, Severity, SqlEngine, TransactionModes,
    bail, error,
};

/// About how many rows a job handles between pauses.
const ROWS_BETWEEN_PAUSES: usize = 1024;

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
            abort => Stop::Abort(abort),
        }
    }
}

/// One job, while it runs.
pub struct Run {
    pub txn: Txn,
    pub modes: TransactionModes,
    pub cursors: RefCell<Cursors>,
    pub pid: u32,
    /// Whether its statement is alone in its transaction, and its sender would do a `backfill`.
    pub may_leave_backfill: Cell<bool>,
    pub backfill: Cell<Option<Backfill>>,
    /// Whether a procedure that starts now is the one that the client's statement calls.
    pub awaits_procedure: Cell<bool>,
    /// How many calls and blocks it is in, within which PostgreSQL lets no procedure commit.
    pub atomic_depth: Cell<u32>,
    /// Present in a script that runs on its session's node.
    backend: Option<Rc<Backend>>,
    needs_gateway: Cell<bool>,
    /// Whether a timeout that is set now would be for later statements, and is not
    /// [foreseen](SqlEngine::foresee) by the connection.
    times_rest: Cell<bool>,
    /// See `Run::account_for`.
    accounted_error: RefCell<Option<SqlError>>,
    /// Whether it is carrying out `ON COMMIT` clauses, which `READ ONLY` does not forbid.
    is_finishing: Cell<bool>,
    /// Whether it is a whole transaction that is expected to write nothing.
    only_reads: Cell<bool>,
    /// Set while a sort reads rows that it has locked beforehand.
    has_locked_in_order: Cell<bool>,
    /// See [`crate::job::Header::open_statement`].
    open_statement: Cell<Option<u32>>,
    /// That of its latest event for the change feed.
    order: Cell<Order>,
    context: RefCell<Context>,
    assigned: RefCell<Assigned>,
    pub engine: SqlEngine,
    here: Option<PartitionId>,
    /// That of the catalog which the job was planned for.
    pub map: PartitionMap,
    /// Whether it may call other partitions.
    is_coordinator: bool,
    /// The role whose rights it has, while that is not the session's.
    acting: Cell<Option<Oid>>,
    /// See [`Run::restrict_to`].
    is_restricted: Cell<bool>,
    /// Not for looking up names: see [`Run::database`].
    database: RefCell<Rc<Database>>,
    /// A later schema, whose rights hold. See [`Run::follow_rights`].
    latest: RefCell<Option<Rc<Database>>>,
    schema_changes: Cell<u32>,
    /// What [`Run::rely_on`] has told the transaction of.
    relied_on: RefCell<smallvec::SmallVec<[u32; 16]>>,
    /// The last of those changes to alter each table. `None` stands for any type or routine.
    altered_at: RefCell<BTreeMap<Option<Oid>, u32>>,
    /// The space that [`Run::lock_bounds`] has last locked.
    locked_bounds: Cell<Option<Space>>,
    notices: RefCell<Vec<Notice>>,
    sequences: RefCell<Sequences>,
    draws: sequence::Draws,
    /// One for each snapshot that is open.
    references: RefCell<Vec<read::snapshot::References>>,
    /// Those of the statements that are running, the innermost's last.
    events: RefCell<Vec<event::Event>>,
    /// Where the innermost statement's events start.
    first_event: Cell<usize>,
    /// How many triggers are running.
    pub trigger_depth: Cell<u32>,
    deferred: RefCell<Option<event::deferred::Deferred>>,
    /// So many of the first events are due, whatever their constraints say, since it is committing.
    due_events: Cell<usize>,
    demand: Cell<operators::lazy::Demand>,
    /// Whether it is working out rows that nobody has asked for yet. See [`Run::draw_ahead`].
    is_ahead: Cell<bool>,
    /// What volatile functions have read meanwhile.
    tables_read_ahead: RefCell<std::collections::BTreeSet<crate::catalog::Oid>>,
    /// Whether no row can have changed since the query at hand read it.
    has_fresh_rows: Cell<bool>,
    /// Present while a function opens a cursor. See [`Run::watch_opening`].
    opening: RefCell<Option<cursor::presumed::Opening>>,
    /// Present while a function's `SET` clauses are in force: those outside the outermost.
    callers_settings: RefCell<Option<Rc<crate::settings::Settings>>>,
    /// That of the query whose rows are being worked out.
    recheck: RefCell<Option<Rc<cursor::recheck::Recheck>>>,
    /// Lent to each statement for its key and its row.
    scratch: Cell<Vec<u8>>,
    work: Cell<usize>,
    /// How much more work may be deferred. It is 0 wherever an error could be caught.
    deferrals_left: Cell<u32>,
    /// The finality of the write that was last waited for, until more work is sent.
    latest_write: Cell<Option<Rc<Credit>>>,
}

/// The start of work whose errors will be caught. Nothing is deferred while it lives, since a
/// deferred error would come too late.
pub struct Attempt<'a> {
    run: &'a Run,
    savepoint: Savepoint,
    reference_changes: Vec<usize>,
    deferred: Option<event::deferred::Deferred>,
    assigned: Assigned,
    cursors: usize,
    effects: usize,
    deferrals_left: u32,
}

impl Attempt<'_> {
    pub fn undo(self) -> Result<()> {
        self.run.txn.roll_back(&self.savepoint);
        self.run.cursors.borrow_mut().roll_back_to(self.cursors);
        // What it has read stays read.
        let undone = self.run.deferred.replace(self.deferred.clone());
        if let Some(uses) = undone.and_then(|it| it.uses) {
            self.run.with_deferred(|deferred| deferred.uses = Some(uses));
        }
        self.run.forget_reference_changes(&self.reference_changes);
        self.run.backend.iter().for_each(|backend| backend.undo_effects(self.effects));
        self.run.replace_settings(self.assigned.clone());
        self.run.reload_schema()
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.run.deferrals_left.set(self.deferrals_left);
    }
}

impl Run {
    /// As the current role sees it, by the current search path.
    #[inline]
    pub fn database(&self) -> Rc<Database> {
        self.database.borrow().seen_by(self.acting.get(), &self.assigned.borrow().current)
    }

    #[inline]
    pub fn scope(&self) -> Scope {
        Scope::new(self.acting.get(), &self.assigned.borrow().current)
    }

    pub fn frame(&self, variables: Vec<Value>) -> Frame<'_> {
        let frame = Frame::new(&self.context, variables);
        frame.schema_changes.set(self.schema_changes.get());
        frame
    }

    /// Whether the schema has changed since this was last asked of the frame, or since it was made.
    pub fn has_outdated(&self, frame: &Frame) -> bool {
        frame.schema_changes.replace(self.schema_changes.get()) != self.schema_changes.get()
    }

    /// Fails if the plans that were made along with the frame are for an earlier form of a table.
    #[inline]
    fn check_current(&self, frame: &Frame, table: Oid) -> Result<()> {
        let planned_at = frame.schema_changes.get();
        let is_altered = |it| self.altered_at.borrow().get(&it).is_some_and(|&at| at > planned_at);
        if planned_at != self.schema_changes.get() && (is_altered(Some(table)) || is_altered(None))
        {
            let message = "cannot use a table in the statement that has changed the schema";
            return Err(error!(OBJECT_IN_USE, "{message}").unlike_postgresql());
        }
        Ok(())
    }

    /// The same for every table in a plan.
    #[inline]
    fn check_plan_current(&self, frame: &Frame, plan: &Plan) -> Result<()> {
        let mut tables = Vec::new();
        if frame.schema_changes.get() != self.schema_changes.get() {
            plan.visit_plans(&mut |plan| match &plan.operator {
                Operator::Scan(scan) => tables.push(scan.table),
                Operator::Write(write) => tables.push(write.table),
                _ => {}
            });
        }
        tables.into_iter().try_for_each(|table| self.check_current(frame, table))
    }

    fn relation(&self, frame: &Frame, table: Oid) -> Result<Rc<Relation>> {
        self.check_current(frame, table)?;
        self.database.borrow().relation(table)
    }

    /// A change of the catalog waits as it commits, and only a gateway can limit that wait.
    fn check_commit_can_time_out(&self) -> Result<()> {
        if self.here.is_some() && self.settings().lock_timeout.is_some() {
            self.backend()?;
        }
        Ok(())
    }

    fn reload_schema(&self) -> Result<()> {
        let database = self.engine.database(&self.txn.catalog(), self.settings().database)?;
        let database = self.with_latest_rights(database);
        let before = self.database.replace(database.clone());
        if database.stamp != before.stamp {
            self.schema_changes.update(|count| count + 1);
            let tables = before.schema.tables_altered_by(&database.schema).into_iter().map(Some);
            let is_kept = before.schema.has_types_and_routines_kept_by(&database.schema);
            let altered = tables.chain((!is_kept).then_some(None));
            self.altered_at.borrow_mut().extend(altered.map(|it| (it, self.schema_changes.get())));
        }
        Ok(())
    }

    fn take_scratch(&self) -> Vec<u8> {
        let mut bytes = self.scratch.take();
        bytes.clear();
        bytes.reserve(128);
        bytes
    }

    /// Whether its statement is one of an open transaction's.
    pub fn is_in_block(&self) -> bool {
        self.open_statement.get().is_some()
    }

    pub fn check_writable(&self, action: &str) -> Result<()> {
        if self.modes.read_only && !self.is_finishing.get() {
            bail!(READ_ONLY_SQL_TRANSACTION, "cannot execute {action} in a read-only transaction");
        }
        Ok(())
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

    pub fn notify(&self, severity: Severity, report: SqlError) -> Result<()> {
        self.notices.borrow_mut().push(Notice { severity, report });
        Ok(())
    }

    pub fn attempt(&self) -> Attempt<'_> {
        Attempt {
            run: self,
            savepoint: self.txn.savepoint(),
            cursors: self.cursors.borrow().savepoint(),
            deferred: self.deferred.borrow().clone(),
            reference_changes: self.count_reference_changes(),
            assigned: self.assigned.borrow().clone(),
            effects: self.backend.as_ref().map_or(0, |backend| backend.savepoint()),
            deferrals_left: self.deferrals_left.take(),
        }
    }

    /// Counts the work of some rows, and says whether it is time to [`Run::pause`].
    #[inline]
    pub fn is_tired(&self, rows: usize) -> bool {
        // Whatever the rows have allocated has been counted, and may have made a checkpoint due.
        shardline_fiber::step(rows);
        self.work.update(|work| work + rows);
        self.work.get() >= ROWS_BETWEEN_PAUSES
    }

    pub fn pause(&self) -> Boxed<'_, ()> {
        self.work.set(0);
        Box::pin(async {
            self.txn.verify_assumptions().await?;
            Ok(self.txn.pause().await?)
        })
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
