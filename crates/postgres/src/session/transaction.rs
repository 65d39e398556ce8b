//! The transaction that a connection is in, from its first statement to its end.
//!
//! There is always one. Outside BEGIN and COMMIT it is implicit, and ends with the message or the
//! pipeline. It costs nothing until its statements run.

use std::rc::Rc;
use std::time::Instant;

use shardline_sql::{Control, Effort, Scopes, Statement, TransactionModes};
use shardline_transaction::{Abort, Age, Catalog, Client, Failure, Interactive};
use shardline_value::{Result, SqlError, SqlState};

use crate::refusal;
use crate::retained::Charge;
use crate::wire::Status;

#[derive(Default)]
pub struct Transaction {
    pub status: Status,
    /// None for the session's defaults.
    pub modes: Option<TransactionModes>,
    pub has_statements: bool,
    /// Its latest error. That counts once it is rolled back, since a savepoint may revive it.
    pub error: Option<shardline_value::SqlState>,
    /// Whether it is a message of several statements.
    pub has_several: bool,
    /// Whether any of its statements has been run, rather than only gathered.
    pub has_run: bool,
    /// Whether any step has left constraints to be checked at the commit.
    pub has_deferred_events: bool,
    pub commit: CommitState,
    pub effort: Effort,
    pub timing: crate::timing::Timing,
    pub earlier: Option<Box<crate::slow_log::Earlier>>,
    /// Present while the audit log is owed its outcome.
    pub audit: Option<Box<shardline_sql::AuditTrail>>,
    /// Present from the first step until the locks are given up.
    pub block: Option<Box<Interactive>>,
    pub beginning: crate::late_writers::Beginning,
    /// Why the block was given up, if the transaction has outlived it.
    loss: Option<SqlError>,
    /// What to go back to on a rollback, if it has changed any setting.
    pub settings_before: Option<Scopes>,
    pub savepoints: Vec<Savepoint>,
    /// When it began, for the metrics and for `now()`.
    pub start: Option<(Instant, i64)>,
    /// The same, while that is by a clock that has been compared with no other.
    pub unchecked_start: Option<(Instant, i64)>,
}

/// Once a commit is requested, an error ends the block instead of leaving it for the client to roll
/// back. The error's code cannot stand in for this state, since a function can raise any code.
#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub enum CommitState {
    #[default]
    NotRequested,
    Requested,
    /// The latest attempt was aborted because a participant had lost its locks.
    LostLocks,
    /// It may have committed.
    Unknown,
}

impl CommitState {
    pub fn after(failure: &Failure) -> CommitState {
        match failure {
            Failure::Unknown { .. } => CommitState::Unknown,
            Failure::Aborted(Abort::Lost(_)) => CommitState::LostLocks,
            _ => CommitState::Requested,
        }
    }
}

/// About what one takes, with its marks and the slack of the lists that hold them.
pub const SAVEPOINT_BYTES: usize = 512;

pub struct Savepoint {
    pub name: String,
    pub writes: shardline_transaction::Savepoint,
    pub effects: usize,
    pub audited: usize,
    pub settings: Scopes,
    pub cursors: usize,
    pub portals: usize,
    pub modes: TransactionModes,
    pub _charge: Rc<Charge>,
}

impl Transaction {
    #[inline]
    pub fn is_open(&self) -> bool {
        self.status != Status::Idle || self.block.is_some()
    }

    pub fn is_outcome_unknown(&self) -> bool {
        self.commit == CommitState::Unknown
    }

    /// As of its latest step, with its own changes.
    pub fn catalog(&self) -> Option<Rc<Catalog>> {
        self.block.as_ref()?.catalog()
    }

    /// Whether it has nothing yet to lose, and so may be sent whole, or begun again.
    #[inline]
    pub fn is_unstarted(&self) -> bool {
        !self.has_run && self.savepoints.is_empty()
    }

    /// Gives up the block, with its writes and locks. Returns its age.
    pub fn lose(&mut self, why: &SqlError) -> Option<Age> {
        self.loss = Some(why.clone());
        self.block.take().map(|block| block.age())
    }

    /// One that has started and has no block stays lost: another block would commit only its rest.
    #[inline]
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
    #[inline]
    pub fn portals_at_savepoint(&self) -> usize {
        self.savepoints.last().map_or(0, |savepoint| savepoint.portals)
    }

    /// A failed block takes only the statements that lead out of it.
    #[inline]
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
        Err(in_failed_block())
    }

    /// A lock that ends with its own statement would protect nothing.
    #[inline]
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

    pub fn find_savepoint(&self, name: &str) -> Result<usize> {
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(|| {
            let message = format!("savepoint \"{name}\" does not exist");
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, message)
        })
    }
}

#[cold]
fn in_failed_block() -> SqlError {
    SqlError::new(
        SqlState::IN_FAILED_SQL_TRANSACTION,
        "current transaction is aborted, commands ignored until end of transaction block",
    )
}
