//! The transaction that a connection is in, from its first statement to its end.
//!
//! There is always one. Outside BEGIN and COMMIT it is implicit, and ends with the message or the
//! pipeline. It costs nothing until its statements run.

use std::mem::take;
use std::rc::Rc;
use std::time::{Instant, SystemTime};

use shardline_sql::{Control, Scopes, Statement, TransactionModes};
use shardline_transaction::{Age, Catalog, Client, Interactive};
use shardline_value::{Context, Result, SqlError, SqlState};

use crate::Frontend;
use crate::batch::Then;
use crate::connection::{Connection, Handled};
use crate::extended::check_room;
use crate::refusal;
use crate::retained::Charge;
use crate::wire::Status;

#[derive(Default)]
pub struct Transaction {
    pub status: Status,
    /// None for the session's defaults.
    pub modes: Option<TransactionModes>,
    pub has_statements: bool,
    /// Whether it is a message of several statements.
    pub has_several: bool,
    /// Whether any of its statements has been run, rather than only gathered.
    pub has_run: bool,
    /// Whether any step has left constraints to be checked at the commit.
    pub has_deferred_events: bool,
    /// An error now ends the block, rather than leaving it for the client to roll back.
    pub committing: bool,
    /// Present from the first step until the locks are given up.
    pub block: Option<Box<Interactive>>,
    /// Why the block was given up, if the transaction has outlived it.
    loss: Option<SqlError>,
    /// Whether it may have committed. A function can raise 08007, so the code does not tell.
    pub is_outcome_unknown: bool,
    /// Whether its latest commit was aborted for lost locks. Nor does 40001 tell that.
    pub has_commit_lost_locks: bool,
    /// What to go back to on a rollback, if it has changed any setting.
    pub settings_before: Option<Scopes>,
    savepoints: Vec<Savepoint>,
    /// When it began, for the metrics and for `now()`.
    start: Option<(Instant, i64)>,
    /// The same, while that is by a clock that has been compared with no other.
    pub unchecked_start: Option<(Instant, i64)>,
}

/// About what one takes, with its marks and the slack of the lists that hold them.
const SAVEPOINT_BYTES: usize = 512;

struct Savepoint {
    name: String,
    writes: shardline_transaction::Savepoint,
    effects: usize,
    settings: Scopes,
    cursors: usize,
    portals: usize,
    modes: TransactionModes,
    _charge: Rc<Charge>,
}

impl Transaction {
    pub fn is_open(&self) -> bool {
        self.status != Status::Idle || self.block.is_some()
    }

    /// As of its latest step, with its own changes.
    pub fn catalog(&self) -> Option<Rc<Catalog>> {
        self.block.as_ref()?.catalog()
    }

    /// Whether it has nothing yet to lose, and so may be sent whole, or begun again.
    pub fn is_unstarted(&self) -> bool {
        !self.has_run && self.savepoints.is_empty()
    }

    /// Gives up the block, with its writes and locks. Returns its age.
    pub fn lose(&mut self, why: &SqlError) -> Option<Age> {
        self.loss = Some(why.clone());
        self.block.take().map(|block| block.age())
    }

    /// One that has started and has no block stays lost: another block would commit only its rest.
    pub fn check_not_lost(&self) -> Result<()> {
        if self.block.is_some() || self.is_unstarted() {
            return Ok(());
        }
        Err(self.loss.clone().unwrap_or_else(refusal::transaction_lost))
    }

    pub fn open_block(
        &mut self,
        client: &Client,
        age: &mut Option<Age>,
    ) -> Result<&mut Interactive> {
        self.check_not_lost()?;
        Ok(self.block.get_or_insert_with(|| Box::new(client.begin(age.take()))))
    }

    /// The portals whose numbers are below this outlast a rollback to the latest savepoint.
    pub fn portals_at_savepoint(&self) -> usize {
        self.savepoints.last().map_or(0, |savepoint| savepoint.portals)
    }

    /// A failed block takes only the statements that lead out of it.
    pub fn allow(&self, statement: &Statement) -> Result<()> {
        use Control::{Commit, Rollback, RollbackTo};
        if self.status != Status::Failed
            || matches!(
                statement,
                Statement::Control(Commit { .. } | Rollback { .. } | RollbackTo(_))
            )
        {
            return Ok(());
        }
        Err(SqlError::new(
            SqlState::IN_FAILED_SQL_TRANSACTION,
            "current transaction is aborted, commands ignored until end of transaction block",
        ))
    }

    /// A lock that ends with its own statement would protect nothing.
    pub fn allow_lock(&self, statement: &Statement) -> Result<()> {
        match statement {
            Statement::Query(query) if query.is_lock() && !self.has_several => {
                self.require_block("LOCK TABLE")
            }
            _ => Ok(()),
        }
    }

    pub fn require_block(&self, command: &str) -> Result<()> {
        if self.status != Status::Idle {
            return Ok(());
        }
        let message = format!("{command} can only be used in transaction blocks");
        Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message))
    }

    pub fn has_savepoints(&self) -> bool {
        !self.savepoints.is_empty()
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(|| {
            let message = format!("savepoint \"{name}\" does not exist");
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, message)
        })
    }
}

impl Connection<'_> {
    /// The time, zone and randomness for statements that start now.
    pub fn context(&mut self) -> Context {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let mut context = Context::new(since_epoch.as_micros() as i64, rand::random());
        let Frontend { engine, client, .. } = self.frontend;
        engine.correct_slow_clock(client, &self.settings.current, &mut context);
        if self.transaction.start.is_none()
            && engine.is_clock_unchecked(client, &self.settings.current)
        {
            self.transaction.unchecked_start = Some((Instant::now(), context.now));
        }
        context.now = self.transaction.start.get_or_insert_with(|| (Instant::now(), context.now)).1;
        self.settings.current.configure(&mut context);
        context
    }

    /// All that writing a value needs, and cheaper than reading the clock.
    pub fn display_context(&self) -> Context {
        let mut context = Context::default();
        self.settings.current.configure(&mut context);
        context
    }

    pub fn modes(&self) -> TransactionModes {
        self.transaction.modes.unwrap_or(self.settings.current.default_modes)
    }

    pub async fn commit(&mut self) -> Handled {
        self.transaction.committing = true;
        if self.cursors.held_and_suspended().is_some() {
            Box::pin(self.finish_held_cursors()).await?;
        }
        self.run_batch(Then::Commit).await?;
        let transaction = self.end();
        self.cursors.commit(&mut self.sequences);
        if let (true, Some((start, _))) = (transaction.has_run, transaction.start) {
            let mut metrics = self.frontend.metrics.borrow_mut();
            metrics.committed += 1;
            metrics.latency.record(start.elapsed());
        }
        self.settings.leave_transaction();
        Ok(())
    }

    pub fn roll_back(&mut self) {
        self.cursors.roll_back();
        if let Some(settings) = self.end().settings_before {
            self.settings.roll_back(&settings);
        }
    }

    /// Follows a commit in the middle of a statement, which keeps its portal.
    pub fn begin_next(&mut self) {
        self.backend.end_step();
        self.backend.end_transaction();
        self.settings.leave_transaction();
        self.transaction = Transaction { committing: true, ..Transaction::default() };
    }

    fn end(&mut self) -> Transaction {
        self.portals.clear();
        self.statements.end_transaction();
        self.backend.end_transaction();
        take(&mut self.transaction)
    }

    /// Follows every error that the client is told.
    pub fn fail(&mut self) {
        let transaction = &mut self.transaction;
        let mut metrics = self.frontend.metrics.borrow_mut();
        if transaction.is_outcome_unknown {
            metrics.unknown += 1;
        } else if transaction.status != Status::Failed {
            metrics.refused += 1;
        }
        // A ROLLBACK must not seem to settle what may have committed.
        if transaction.status == Status::Idle
            || transaction.committing
            || transaction.is_outcome_unknown
        {
            return self.roll_back();
        }
        transaction.status = Status::Failed;
        if transaction.savepoints.is_empty() {
            // Nothing can revive it, so others need not wait for the client's ROLLBACK.
            transaction.block = None;
        }
        match transaction.savepoints.last().filter(|_| transaction.block.is_some()) {
            Some(latest) => self.backend.roll_back(latest.effects),
            None => self.backend.end_transaction(),
        }
    }

    pub fn savepoint(&mut self, name: &str) -> Result<()> {
        let (modes, transaction) = (self.modes(), &mut self.transaction);
        transaction.require_block("SAVEPOINT")?;
        check_room(transaction.savepoints.len(), "savepoints")?;
        self.retained.check_room()?;
        let settings = &self.settings.current;
        let last = transaction.savepoints.last();
        let is_shared = last.is_some_and(|it| Rc::ptr_eq(&it.settings.current, settings));
        let settings_bytes = if is_shared { 0 } else { 3 * settings.bytes().len() };
        let block = transaction.open_block(&self.frontend.client, &mut self.inherited_age)?;
        let savepoint = Savepoint {
            name: name.to_owned(),
            writes: block.savepoint(),
            cursors: self.cursors.savepoint(),
            portals: self.portals.savepoint(),
            effects: self.backend.savepoint(),
            settings: self.settings.clone(),
            modes,
            _charge: self.retained.charge(SAVEPOINT_BYTES + name.len() + settings_bytes),
        };
        transaction.savepoints.push(savepoint);
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        let transaction = &mut self.transaction;
        transaction.require_block("RELEASE SAVEPOINT")?;
        let number = transaction.find_savepoint(name)?;
        // As in PostgreSQL, READ ONLY ends with the savepoint under which it was set.
        transaction.modes = Some(transaction.savepoints[number].modes);
        transaction.savepoints.truncate(number);
        Ok(())
    }

    pub fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let transaction = &mut self.transaction;
        transaction.require_block("ROLLBACK TO SAVEPOINT")?;
        let number = transaction.find_savepoint(name)?;
        let block = transaction.block.as_mut().ok_or_else(|| refusal::savepoint_lost(name))?;
        transaction.savepoints.truncate(number + 1);
        let savepoint = &transaction.savepoints[number];
        block.roll_back(&savepoint.writes);
        self.cursors.roll_back_to(savepoint.cursors);
        self.portals.roll_back_to(savepoint.portals);
        self.backend.roll_back(savepoint.effects);
        self.settings.roll_back(&savepoint.settings);
        transaction.modes = Some(savepoint.modes);
        transaction.status = Status::InBlock;
        Ok(())
    }
}
