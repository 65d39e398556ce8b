//! `COMMIT` and `ROLLBACK` in a procedure.
//!
//! A job belongs to one transaction, and may be run again. So the call is suspended: it leaves its
//! variables and its position with the session, and ends as if it had returned. The connection
//! commits, and sends the statement again, which then resumes from there.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use shardline_value::{SqlError, Value};

use super::compile::{Function, is_plain_procedure};
use super::interpreter::{Interpreter, interpret};
use crate::execute::{Flow, Row, Run};
use crate::plan::Slot;
use crate::{Column, bail, refuse};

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
}

pub(super) struct Suspended {
    function: Rc<Function>,
    variables: Vec<Value>,
    /// The innermost first.
    pub path: Vec<Place>,
    pub handling: Vec<SqlError>,
}

/// One step of the way from a body down to a statement in it.
#[derive(Clone)]
pub(super) enum Place {
    Statement(usize),
    /// Of an `IF`, or a block's handler. `None` for `ELSE`, or the block's body.
    Branch(Option<usize>),
    Loop(Progress),
}

#[derive(Clone, Default)]
pub(super) struct Progress {
    pub rounds: i64,
    /// The first value of a counter, its last, and its step.
    pub range: (i64, i64, i64),
    pub held: Option<HeldRows>,
}

/// Rows that a loop has read ahead.
#[derive(Clone)]
pub(super) struct HeldRows {
    pub columns: Rc<[Column]>,
    pub rows: Rc<[Row]>,
    pub next: usize,
}

impl Procedure {
    /// After a statement. Says whether it must be sent again, in a new transaction.
    pub fn goes_on(&self, has_committed: bool) -> bool {
        self.start.replace(self.reached.take().filter(|_| has_committed));
        self.is_suspended()
    }

    pub fn is_suspended(&self) -> bool {
        self.start.borrow().is_some()
    }

    pub(crate) fn begin_statement(&self, number: usize) {
        self.is_top_level.set(number < self.top_level.get());
    }

    /// Forgets how far an attempt had got that has failed.
    pub fn begin_attempt(&self) {
        self.reached.take();
    }

    /// If a call was suspended, goes on with it and gives its result.
    pub(crate) async fn resume(&self, run: &Run) -> Flow<Option<Value>> {
        self.begin_attempt();
        let Some(suspended) = self.start.borrow().clone() else { return Ok(None) };
        let function = Rc::new(suspended.function.compiled_again(&run.database())?);
        let frame = run.frame(suspended.variables.clone());
        Box::pin(interpret(run, function, &frame, Some(&suspended))).await.map(Some)
    }
}

impl Run {
    /// Until the result is dropped, what is called counts as unable to commit, if `is_atomic`.
    pub(super) fn enter(&self, is_atomic: bool) -> impl Drop {
        let step = u32::from(is_atomic);
        self.calls.atomic_depth.update(|depth| depth + step);
        scopeguard::guard((), move |()| self.calls.atomic_depth.update(|depth| depth - step))
    }
}

impl Interpreter<'_> {
    pub(super) fn check_may_end_transaction(&self) -> Flow<()> {
        let is_plain = is_plain_procedure(&self.function.borrow().routine);
        let Procedure { is_alone, is_top_level, .. } = &self.run.backend()?.procedure;
        if !is_plain || !(is_alone.get() || is_top_level.get() && self.is_outermost) {
            bail!(INVALID_TRANSACTION_TERMINATION, "invalid transaction termination");
        } else if self.subtransactions.get() > 0 {
            bail!(
                INVALID_TRANSACTION_TERMINATION,
                "cannot commit while a subtransaction is active"
            );
        } else if !self.is_outermost {
            refuse!("ending the transaction in a procedure that another has called");
        } else if !is_alone.get() {
            refuse!("ending the transaction in a procedure that is called in a pipeline");
        }
        Ok(())
    }

    pub(super) fn suspend(&self) -> Flow<()> {
        let function = self.function.borrow().clone();
        let variables = (0..function.variables.len()).map(|at| self.frame.get(Slot(at))).collect();
        let (path, handling) = (self.path.take(), self.handling.take());
        let suspended = Suspended { function, variables, path, handling };
        self.run.backend()?.procedure.reached.replace(Some(Rc::new(suspended)));
        Ok(())
    }
}
