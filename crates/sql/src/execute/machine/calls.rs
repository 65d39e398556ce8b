//! Entering and leaving functions.

use std::cell::Cell;
use std::mem::{replace, swap};
use std::rc::Rc;

use shardline_fiber::{Failure, Interrupt};
use shardline_planner::code::{Call, Code, Operand, Register, Settled};
use shardline_value::{Result, Value};

use super::advance::Break;
use super::commit::Suspended;
use super::registers::{copy, extend, put_copy};
use super::{Activation, Body, End, Machine};
use crate::catalog::{Definer, Language, Returns};
use crate::execute::read::snapshot::Latest;
use crate::execute::{Flow, ITEM_STEPS, Run, Stop};
use crate::plan::{Expr, Reach};
use crate::plpgsql::compile::{Function, is_plain_procedure};

/// Whenever the innermost call waits, all are polled again, so a runaway recursion takes quadratic
/// time. The stack would not stop it soon enough.
const DEEPEST: u32 = 1500;

/// What decides whether a procedure that a job calls may commit.
pub struct Calls {
    /// Whether a procedure that starts now is the one that the client's statement calls.
    awaits_procedure: Cell<bool>,
    /// How many calls and blocks it is in, within which PostgreSQL lets no procedure commit.
    atomic_depth: Cell<u32>,
    /// How many functions are running in machines of their own.
    depth: Cell<u32>,
}

/// While it lives, what is called counts as unable to commit.
pub(super) struct Atomic<'a>(&'a Calls);

impl Calls {
    pub fn new(is_coordinator: bool) -> Calls {
        let atomic_depth = Cell::new(u32::from(!is_coordinator));
        Calls { awaits_procedure: Cell::default(), atomic_depth, depth: Cell::default() }
    }

    pub fn begin_statement(&self, may_call: bool) {
        self.awaits_procedure.set(may_call);
    }

    pub fn awaits_procedure(&self) -> bool {
        self.awaits_procedure.get()
    }

    pub fn is_in_routine(&self) -> bool {
        self.depth.get() > 0 || self.atomic_depth.get() > 0
    }

    pub(super) fn atomic(&self) -> Atomic<'_> {
        self.atomic_depth.update(|depth| depth + 1);
        Atomic(self)
    }
}

impl Drop for Atomic<'_> {
    fn drop(&mut self) {
        self.0.atomic_depth.update(|depth| depth - 1);
    }
}

/// Code that waits for a plain function, with all that is restored when that returns.
pub(super) struct Caller<'a> {
    call: Activation<'a>,
    registers: Vec<Value>,
    result: Register,
    /// That of the statement which made the call, whose filter may yet reject its row.
    count: u64,
    schema_changes: u32,
    awaits_procedure: bool,
    _atomic: Atomic<'a>,
    _latest: Option<Latest<'a>>,
}

impl Run {
    /// Runs a function here, in a machine of its own.
    pub fn invoke(
        &self,
        function: Rc<Function>,
        arguments: Vec<Value>,
    ) -> impl Future<Output = Flow<Value>> {
        self.run_function(function, arguments, None)
    }

    pub(super) async fn run_function(
        &self,
        function: Rc<Function>,
        mut registers: Vec<Value>,
        suspended: Option<&Suspended>,
    ) -> Flow<Value> {
        let depth = self.calls.depth.replace(self.calls.depth.get() + 1);
        scopeguard::defer!(self.calls.depth.update(|depth| depth - 1));
        if depth >= DEEPEST {
            shardline_fiber::raise(Failure::Interrupted(Interrupt::StackTooDeep));
        }
        let given = registers.len();
        extend(&mut registers, function.code.registers);
        initialize(&mut registers, &function.code, given);
        let settled = self.begin_call(&function);
        let settled = if self.is_watched() { Settled::NOTHING } else { settled };
        let is_outermost = self.calls.awaits_procedure.take();
        // A function among the procedure's arguments comes before it.
        scopeguard::defer!(self.calls.awaits_procedure.set(is_outermost));
        let _atomic = (!is_plain_procedure(&function.routine)).then(|| self.calls.atomic());
        let start =
            (is_outermost && function.program.has_rollback).then(|| Box::new(self.attempt()));
        let mut machine = Machine::new(self, Body::Function(function.clone()), registers, settled);
        machine.is_outermost = is_outermost;
        machine.is_atomic = self.calls.atomic_depth.get() > 0;
        match suspended {
            None => machine.ahead.send(self, &machine.frame, &function)?,
            Some(suspended) => machine.resume(suspended).map_err(|it| machine.locate(it))?,
        }
        let end = machine.finish().await;
        if !machine.ahead.is_empty() && !matches!(end, Err(Stop::Abort(_))) {
            Box::pin(machine.ahead.abandon(self)).await?;
        }
        match end? {
            End::Returned(result) => Ok(result),
            End::Suspended { commits } => {
                start.filter(|_| !commits).map_or(Ok(()), |start| start.undo(None))?;
                Ok(machine.suspend(commits).map(|()| Value::Null)?)
            }
            End::Finished(_) => unreachable!("a function's code returns"),
        }
    }

    fn begin_call(&self, function: &Function) -> Settled {
        shardline_fiber::step(ITEM_STEPS);
        self.plan_draws(&function.footprint);
        if !function.declared_by.is_empty() {
            self.rely_on(function.declared_by.iter().map(|&id| Definer::Object(id)));
        }
        if self.settle(&function.code) { function.code.certain } else { Settled::CURRENT }
    }
}

/// Gives their first values to the variables that are not among so many arguments.
#[inline(always)]
fn initialize(registers: &mut [Value], code: &Code, arguments: usize) {
    for (register, value) in code.initial_values.iter().filter(|it| it.0.index() >= arguments) {
        put_copy(&mut registers[register.index()], value);
    }
}

impl Machine<'_> {
    pub(super) fn arguments(&mut self, call: &Call, code: &Code) -> Vec<Value> {
        // They become its registers.
        let (mut values, registers) = (Vec::with_capacity(32), self.frame.registers_mut());
        extend(&mut values, call.arguments.len());
        for (value, argument) in values.iter_mut().zip(&call.arguments) {
            put_copy(value, argument.read(registers, &code.constants));
        }
        values
    }

    /// Starts a plain function that is to run here. All else is left to [`Run::call`].
    #[inline(never)]
    pub(super) fn enter_call(&mut self, call: &Call, code: &Code) -> Result<Break> {
        let run = self.run;
        let is_current = self.call.settled.includes(Settled::CURRENT);
        if !(call.is_direct && is_current && run.is_in_demand()) || self.call.basis.is_sweep() {
            return Ok(Break::Wait);
        }
        // What the call says of its callee holds only for that compilation. Another may have other
        // certain needs, which nobody has checked, or call this code directly in turn.
        let function = match call.callee.upgrade() {
            Some(callee) if run.database().number == code.database => callee,
            _ => return Ok(Break::Wait),
        };
        let mut arguments = call.arguments.iter();
        if !function.is_plain
            || function.routine.is_strict && arguments.any(|&it| self.get(it, code).is_null())
            || run.is_coordinator && self.is_for_elsewhere(&function, call, code)
        {
            return Ok(Break::Wait);
        }
        let (mut registers, own) =
            (run.engine.pool().registers_for(&function.code), self.frame.registers_mut());
        for (register, argument) in registers.iter_mut().zip(&call.arguments) {
            put_copy(register, argument.read(own, &code.constants));
        }
        initialize(&mut registers, &function.code, call.arguments.len());
        let settled = match call.is_included && self.call.settled.includes(Settled::AT_START) {
            true => function.code.certain,
            false => run.begin_call(&function),
        };
        let basis = self.call.basis.clone();
        let _latest = (!function.routine.is_stable).then(|| run.see_latest());
        let body = Body::Function(function);
        let callee = Activation { body, position: 0, settled, basis, rare: None, stopwatch: None };
        self.callers.push(Caller {
            call: replace(&mut self.call, callee),
            registers: replace(self.frame.registers_mut(), registers),
            result: call.to,
            count: self.count,
            schema_changes: self.frame.schema_changes.get(),
            awaits_procedure: run.calls.awaits_procedure.take(),
            _atomic: run.calls.atomic(),
            _latest,
        });
        Ok(Break::Switch)
    }

    /// Whether another partition holds all the rows that a call needs.
    #[inline(always)]
    fn is_for_elsewhere(&mut self, function: &Function, call: &Call, code: &Code) -> bool {
        match function.footprint.reach() {
            Reach::One(Expr::Variable(slot)) => !self.is_here(call.arguments[slot.0], code),
            Reach::One(place) => self.is_elsewhere(place, call, code),
            Reach::Nowhere | Reach::Many => false,
        }
    }

    #[inline(never)]
    fn is_elsewhere(&mut self, place: &Expr, call: &Call, code: &Code) -> bool {
        let frame = self.run.frame(self.arguments(call, code));
        let partition = frame.eval(place, &[]).map(|it| self.run.partition_of(&it));
        partition.is_ok_and(|it| Some(it) != self.run.here)
    }

    #[inline(never)]
    pub(super) fn leave_call(&mut self, returned: Option<Operand>, code: &Code) -> Break {
        self.end_tally();
        let result = match returned {
            Some(value) if !self.function().routine.returns_set => copy(self.get(value, code)),
            _ => self.implied_result(),
        };
        let Some(register) = self.return_to_caller() else {
            return Break::End(End::Returned(result));
        };
        self.set(register, result);
        self.call.position += 1;
        self.follow_basis();
        Break::Switch
    }

    fn implied_result(&mut self) -> Value {
        let function = self.function().clone();
        let mut outputs = function.program.outputs.iter().map(|&slot| self.frame.get(slot));
        match function.routine.returns {
            _ if function.routine.returns_set => {
                std::mem::take(&mut self.rare().results).into_value()
            }
            Returns::Nothing if function.routine.language == Language::Sql => Value::Null,
            Returns::Nothing => "".into(),
            Returns::Row(_) => Value::Array(outputs.collect()),
            _ => outputs.next_back().unwrap_or(Value::Null),
        }
    }

    /// Ends the call that is running, unless it is the outermost. Says where its result goes.
    pub(super) fn return_to_caller(&mut self) -> Option<Register> {
        self.callers.last()?;
        self.close_all();
        self.run.engine.pool().keep_registers_of(self.call.body.code(), self.frame.registers_mut());
        let caller = self.callers.last_mut()?;
        swap(&mut self.call, &mut caller.call);
        swap(self.frame.registers_mut(), &mut caller.registers);
        self.frame.schema_changes.set(caller.schema_changes);
        self.run.calls.awaits_procedure.set(caller.awaits_procedure);
        let result;
        (self.count, result) = (caller.count, caller.result);
        self.callers.truncate(self.callers.len() - 1);
        Some(result)
    }
}
