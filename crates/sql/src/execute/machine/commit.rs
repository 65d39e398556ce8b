//! `COMMIT` and `ROLLBACK` in a procedure.
//!
//! A job belongs to one transaction, and may be run again. So the call is suspended: it leaves its
//! variables and its position with the session, and ends as if it had returned. The connection
//! commits, and sends the statement again, which then resumes from there.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use shardline_value::{Result, SqlError, Value};

use super::Machine;
use super::control::Control;
use super::loops::{Loop, Progress, loop_at, query_of_loop};
use super::migration::Origins;
use crate::bind::Planned;
use crate::cache::Database;
use crate::execute::{Flow, Run};
use crate::plpgsql::compile::{Function, is_plain_procedure};
use crate::{bail, refuse};

/// A session's call that is between two of its transactions.
#[derive(Default)]
pub struct Procedure {
    /// Whether the statement that is running is a whole transaction, which no `BEGIN` opened.
    pub is_alone: Cell<bool>,
    /// How many of the script's first statements PostgreSQL would let commit, as it does in a pipeline.
    pub top_level: Cell<usize>,
    /// Whether the one that is running is among them.
    pub(crate) is_top_level: Cell<bool>,
    /// Where the present attempt has stopped.
    reached: RefCell<Option<Rc<Suspended>>>,
    /// Where each attempt at the present transaction starts.
    start: RefCell<Option<Rc<Suspended>>>,
    /// The latest statement that may have called one. Its names may since mean something else.
    pub(crate) statement: RefCell<Option<Rc<Planned>>>,
}

pub(super) struct Suspended {
    function: Rc<Function>,
    /// What its values were made under.
    database: Rc<Database>,
    variables: Vec<Value>,
    /// Only after a `ROLLBACK`, which may have undone a change of their types.
    origins: Option<Origins>,
    mark: usize,
    /// The outermost first.
    open: Vec<Open>,
}

/// A [`Control`] that can outlast its transaction.
enum Open {
    Loop(Progress),
    Handler(SqlError),
}

impl Procedure {
    /// Whether the latest attempt stopped at a `COMMIT` or `ROLLBACK`, short of the call's end.
    #[inline]
    pub fn has_more(&self) -> bool {
        self.reached.borrow().is_some()
    }

    /// After a statement. Says whether it must be sent again, in a new transaction.
    #[inline]
    pub fn goes_on(&self, has_committed: bool) -> bool {
        self.start.replace(self.reached.take().filter(|_| has_committed));
        if !self.is_suspended() {
            self.statement.take();
        }
        self.is_suspended()
    }

    #[inline]
    pub fn is_suspended(&self) -> bool {
        self.start.borrow().is_some()
    }

    #[inline]
    pub(crate) fn suspended_statement(&self) -> Option<Rc<Planned>> {
        self.is_suspended().then(|| self.statement.borrow().clone())?
    }

    pub(crate) fn begin_statement(&self, number: usize) {
        self.is_top_level.set(number < self.top_level.get());
    }

    /// Forgets how far an attempt had got that has failed.
    #[inline]
    pub fn begin_attempt(&self) {
        self.reached.take();
    }

    /// If a call was suspended, goes on with it and gives its result.
    pub(crate) async fn resume(&self, run: &Run) -> Flow<Option<Value>> {
        self.begin_attempt();
        let Some(suspended) = self.start.borrow().clone() else { return Ok(None) };
        let Suspended { function, database, open, origins, .. } = &*suspended;
        let loops = open.iter().filter_map(|open| {
            let Open::Loop(Progress { held: Some(held), .. }) = open else { return None };
            Some((query_of_loop(function, held.mark)?, held.columns.clone()))
        });
        let mut variables = suspended.variables.clone();
        let function = run.migrate(
            function,
            database,
            &mut variables,
            loops.collect(),
            &mut origins.clone().unwrap_or_default(),
        )?;
        if origins.is_some() && !Rc::ptr_eq(database, &run.database()) {
            run.check_rows_complete(&function, &variables)?;
        }
        Box::pin(run.run_function(function, variables, Some(&suspended))).await.map(Some)
    }
}

impl Machine<'_> {
    pub(super) async fn prepare_to_suspend(&mut self) -> Flow<()> {
        let is_plain = is_plain_procedure(&self.function().routine);
        let Procedure { is_alone, is_top_level, .. } = &self.run.backend()?.procedure;
        if !is_plain || !(is_alone.get() || is_top_level.get() && self.is_outermost) {
            bail!(INVALID_TRANSACTION_TERMINATION, "invalid transaction termination");
        } else if self.rare().controls.iter().any(|it| matches!(it, Control::Try { .. })) {
            bail!(
                INVALID_TRANSACTION_TERMINATION,
                "cannot commit while a subtransaction is active"
            );
        } else if !self.is_outermost {
            refuse!("ending the transaction in a procedure that another has called");
        } else if !is_alone.get() {
            refuse!("ending the transaction in a procedure that is called in a pipeline");
        }
        self.hold_rows().await
    }

    pub(super) fn suspend(&mut self, commits: bool) -> Result<()> {
        let (function, mark) = (self.function().clone(), self.mark());
        let variables = self.frame.registers_mut()[..function.variables.len()].to_vec();
        let open = self.rare().controls.drain(..).map(|control| match control {
            Control::Loop(open) => Open::Loop(open.progress),
            Control::Handler(error) => Open::Handler(error),
            Control::Try { .. } => unreachable!("it may not commit there"),
        });
        let (open, database) = (open.collect(), self.call.basis.database.clone());
        let origins = (!commits).then(|| std::mem::take(&mut self.rare().origins));
        let suspended = Suspended { function, database, variables, origins, mark, open };
        self.run.backend()?.procedure.reached.replace(Some(Rc::new(suspended)));
        Ok(())
    }

    /// Goes to where a call has left its last transaction. The schema may have changed since.
    pub(super) fn resume(&mut self, suspended: &Suspended) -> Result<()> {
        for open in &suspended.open {
            let control = match open {
                Open::Handler(error) => Control::Handler(error.clone()),
                Open::Loop(progress @ Progress { held: Some(held), .. }) => {
                    let function = self.function().clone();
                    self.call.position = function.code.marks[held.mark];
                    let rows = self.targets(loop_at(&function, held.mark), held.columns.clone())?;
                    Control::Loop(Loop { progress: progress.clone(), rows: Some(rows) })
                }
                Open::Loop(progress) => {
                    Control::Loop(Loop { progress: progress.clone(), rows: None })
                }
            };
            self.rare().controls.push(control);
        }
        self.call.position = self.function().code.marks[suspended.mark] + 1;
        Ok(())
    }
}
