//! The loops, blocks and handlers that are open in a call, and the way of an error through them.

use shardline_planner::code::Instruction;
use shardline_value::{Result, SqlError};

use super::calls::Atomic;
use super::loops::Loop;
use super::raise::{catches, error_items};
use super::{Body, Machine};
use crate::catalog::Language;
use crate::error;
use crate::execute::Attempt;
use crate::plan::Slot;

pub(super) enum Control<'a> {
    Loop(Loop<'a>),
    /// The body of a block that has handlers.
    Try {
        mark: usize,
        attempt: Box<Attempt<'a>>,
        _atomic: Atomic<'a>,
    },
    Handler(SqlError),
}

impl Machine<'_> {
    /// That of the instruction at hand.
    pub(super) fn mark(&self) -> usize {
        self.call.body.code().mark_at(self.call.position)
    }

    pub(super) fn open_try(&mut self) {
        let (mark, attempt) = (self.mark(), Box::new(self.run.attempt()));
        let _atomic = self.run.calls.atomic();
        self.rare().controls.push(Control::Try { mark, attempt, _atomic });
    }

    pub(super) fn leave(&mut self, depth: usize) {
        while self.rare().controls.len() > depth {
            if let Some(Control::Loop(Loop { progress, .. })) = self.rare().controls.pop()
                && let Some((found, _)) = self.function().program.counters
                && progress.sets_found
            {
                self.frame.set(found, (progress.rounds > 0).into());
            }
        }
    }

    #[inline]
    pub(super) fn close_all(&mut self) {
        if let Some(rare) = &mut self.call.rare {
            while rare.controls.pop().is_some() {}
        }
    }

    /// Goes to the handler of an error, in this call or in one that waits for it, if there is any.
    #[cold]
    pub(super) fn catch(&mut self, mut error: SqlError) -> Result<()> {
        if let Some(write) = self.call.body.code().after_checks(self.call.position) {
            self.call.position = write;
            return Ok(());
        }
        loop {
            while let Some(control) = self.call.rare.as_mut().and_then(|it| it.controls.pop()) {
                if let Control::Try { mark, attempt, .. } = control {
                    let Err(uncaught) = self.handle(error, mark, *attempt) else { return Ok(()) };
                    error = uncaught;
                }
            }
            error = self.locate(error);
            if self.return_to_caller().is_none() {
                return Err(error);
            }
        }
    }

    /// If a block catches an error, undoes its body and starts the handler.
    fn handle(&mut self, error: SqlError, mark: usize, attempt: Attempt) -> Result<()> {
        let code = &self.function().clone().code;
        let Instruction::Try(block) = &code.instructions[code.marks[mark]] else {
            unreachable!("all versions have the same blocks")
        };
        let Some((_, start)) = block.handlers.iter().find(|it| catches(&it.0, &error)) else {
            return Err(error);
        };
        self.run.rely_on_caught_error(&error);
        attempt.undo(Some(&error))?;
        let (slots, located) = ((block.first_error_item.0..).map(Slot), self.locate(error.clone()));
        slots.zip(error_items(&located)).for_each(|(slot, item)| self.frame.set(slot, item));
        self.rare().controls.push(Control::Handler(error));
        self.call.position = start.position();
        self.follow_basis();
        Ok(())
    }

    /// What a bare `RAISE` raises.
    pub(super) fn error_in_hand(&mut self) -> SqlError {
        let handled = self.rare().controls.iter().rev().find_map(|control| match control {
            Control::Handler(error) => Some(error.clone()),
            Control::Loop(_) | Control::Try { .. } => None,
        });
        handled.unwrap_or_else(|| {
            let message = "RAISE without parameters cannot be used outside an exception handler";
            error!(STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER, "{message}")
        })
    }

    /// Adds this call to an error's account of where it happened. The end of a body is on no line.
    pub(super) fn locate(&self, mut error: SqlError) -> SqlError {
        let Body::Function(function) = &self.call.body else { return error };
        let Some(line) = function.code.line_at(self.call.position) else { return error };
        let routine = &function.routine;
        let here = match routine.language {
            Language::Sql => format!("SQL function \"{}\"", routine.name),
            // A trigger's variables are passed to it as parameters.
            Language::PlPgSql if function.firing.is_some() => {
                format!("PL/pgSQL function {}() line {line}", routine.name)
            }
            Language::PlPgSql => format!("PL/pgSQL function {} line {line}", routine.describe()),
        };
        error.context =
            Some(error.context.take().map_or(here.clone(), |inner| format!("{inner}\n{here}")));
        error.position = None;
        error
    }
}
