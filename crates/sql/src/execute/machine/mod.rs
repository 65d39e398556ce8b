//! Runs [compiled code](shardline_planner::code): functions, and statements on one row.
//!
//! [`Machine::advance`] is a plain loop, which stops at an instruction that must wait. One small future
//! does the waiting. A call of a plain function stays in that loop, so a payment boxes nothing.

mod advance;
mod ahead;
mod calls;
mod commit;
mod control;
mod dynamic;
mod fragments;
mod insert;
mod loops;
mod migration;
mod raise;
mod registers;
mod rows;

use std::mem::take;
use std::rc::Rc;

pub use calls::Calls;
pub use commit::Procedure;
pub use registers::Pool;
use shardline_planner::code::{Code, Instruction, Other, Registers, Settled};
use shardline_transaction::{Mode, RowHandle};
use shardline_value::{Result, Value};
use smallvec::SmallVec;

use self::ahead::Ahead;
use self::calls::Caller;
use self::control::Control;
use self::registers::put_copy;
use self::rows::Patched;
use super::validate::Basis;
use super::{Boxed, Buffer, Flow, Frame, Run, Sink, Stop, boxed};
use crate::access::Need;
use crate::plan::{Gather, Operator, Plan};
use crate::plpgsql::Function;

pub(super) struct Machine<'a> {
    run: &'a Run,
    /// Its variables are the registers of the call that is running.
    frame: Frame<'a>,
    call: Activation<'a>,
    /// The outermost first.
    callers: SmallVec<[Caller<'a>; 2]>,
    /// A key, and then perhaps its new row.
    bytes: Vec<u8>,
    /// The row under that key, if it `is_present`.
    stored: Vec<u8>,
    is_present: bool,
    lock: Option<RowHandle>,
    patched: Patched,
    /// The mode of a lock that was not free.
    awaited: Option<Mode>,
    /// How many rows the last statement had.
    count: u64,
    /// See [`Instruction::Checked`].
    is_checked: bool,
    /// The integer that was last found to hash to this partition.
    local: Option<i64>,
    /// These three are about the outermost call.
    ahead: Ahead,
    /// Whether it is the call that a client's `CALL` or `DO` makes.
    is_outermost: bool,
    /// Whether its kind, or that of a caller, keeps it from committing.
    is_atomic: bool,
}

#[derive(Clone)]
enum Body<'a> {
    Statement(&'a Code, &'a Plan),
    /// Compiled again if the call changes the schema, or gives a record other fields.
    Function(Rc<Function>),
}

/// One run of some code.
struct Activation<'a> {
    body: Body<'a>,
    position: usize,
    /// Holds for as long as the job has this `basis`.
    settled: Settled,
    basis: Basis,
    rare: Option<Box<Rare<'a>>>,
    /// For the fragment at hand, if that is being timed.
    stopwatch: Option<Box<crate::statistics::Stopwatch>>,
}

#[derive(Default)]
struct Rare<'a> {
    /// The innermost last.
    controls: Vec<Control<'a>>,
    /// The rows of a function that returns a set.
    results: Buffer,
    origins: migration::Origins,
}

/// Why the outermost code has stopped.
pub(super) enum End {
    Finished(Registers),
    Returned(Value),
    /// Out of the transaction.
    Suspended {
        commits: bool,
    },
}

impl Body<'_> {
    #[inline]
    fn code(&self) -> &Code {
        match self {
            Body::Statement(code, _) => code,
            Body::Function(function) => &function.code,
        }
    }

    fn plan(&self, fragment: u32) -> &Plan {
        match self {
            Body::Statement(_, plan) => plan,
            Body::Function(function) => {
                let unit = function.units[fragment as usize].as_ref().ok();
                unit.and_then(|it| it.plan.as_ref()).expect("its code was made from its plan")
            }
        }
    }
}

impl Run {
    /// Checks the rights of a statement that may have code.
    #[inline(always)]
    pub(super) fn admit(&self, code: Option<&Code>, needs: &[Need]) -> Result<Settled> {
        match code {
            Some(code) if self.settle(code) => Ok(code.certain),
            _ if self.is_coordinator => self.require(needs).map(|()| Settled::CURRENT),
            // Its coordinator has told the audit log.
            _ => self.check_rights(self.current_role(), needs).map(|()| Settled::CURRENT),
        }
    }

    /// Runs a piece of a bigger plan in this partition, by the same code as another would.
    pub(super) fn gather_here<'a>(
        &'a self,
        frame: &'a Frame,
        gather: &'a Gather,
        input: &'a Plan,
        sink: Sink<'a>,
    ) -> Boxed<'a, bool> {
        let database = self.view.unscoped().clone();
        let code = self.is_planned_for(frame).then(|| gather.code(&database, input)).flatten();
        let Some(code) = code else { return self.stream(frame, input, sink) };
        Box::pin(async move {
            let (mut registers, mut wants_more) = (self.engine.pool().registers_for(code), true);
            for (register, value) in registers[..code.variables].iter_mut().zip(&*frame.registers())
            {
                put_copy(register, value);
            }
            let mut pass = |row: &[Value]| sink(row).inspect(|&wants| wants_more = wants);
            self.run_code((code, input), Settled::NOTHING, registers, &mut pass).await?;
            Ok(wants_more)
        })
    }

    /// Runs a statement that has been admitted, and returns its count.
    pub(super) async fn run_code(
        &self,
        (code, plan): (&Code, &Plan),
        settled: Settled,
        registers: Vec<Value>,
        sink: Sink<'_>,
    ) -> Flow<u64> {
        let mut machine = Machine::for_statement(self, (code, plan), settled, registers);
        let end = machine.finish().await?;
        machine.row(end).map(sink).transpose()?;
        Ok(machine.count)
    }
}

impl<'a> Machine<'a> {
    /// For one that has been admitted. The variables become its first registers.
    #[inline(always)]
    pub(super) fn for_statement(
        run: &'a Run,
        (code, plan): (&'a Code, &'a Plan),
        settled: Settled,
        variables: Vec<Value>,
    ) -> Self {
        let settled = if run.is_watched() { Settled::NOTHING } else { settled };
        Machine::new(run, Body::Statement(code, plan), variables, settled)
    }

    /// That of a statement that has finished, if it has one.
    #[inline(always)]
    pub(super) fn row(&mut self, end: End) -> Option<&[Value]> {
        let End::Finished(row) = end else { return None };
        (self.count > 0).then(|| &self.frame.registers_mut()[row.range()])
    }

    #[inline]
    pub(super) fn count(&self) -> u64 {
        self.count
    }

    #[inline(always)]
    fn new(run: &'a Run, body: Body<'a>, mut variables: Vec<Value>, settled: Settled) -> Self {
        if variables.len() < body.code().registers {
            registers::extend(&mut variables, body.code().registers);
        }
        // Nothing may unwind once it is being filled in, or it would be built elsewhere and copied.
        let (bytes, stored, basis) =
            (run.engine.pool().bytes(), run.engine.pool().bytes(), run.basis());
        Machine {
            run,
            frame: run.frame(variables),
            call: Activation { body, position: 0, settled, basis, rare: None, stopwatch: None },
            callers: SmallVec::new(),
            bytes,
            stored,
            is_present: false,
            lock: None,
            patched: Patched::default(),
            awaited: None,
            count: 0,
            is_checked: false,
            local: None,
            ahead: Ahead::default(),
            is_outermost: false,
            is_atomic: true,
        }
    }

    fn function(&self) -> &Rc<Function> {
        match &self.call.body {
            Body::Function(function) => function,
            Body::Statement(..) => unreachable!("only a function has this instruction"),
        }
    }

    fn rare(&mut self) -> &mut Rare<'a> {
        self.call.rare.get_or_insert_default()
    }

    #[inline(always)]
    pub(super) async fn finish(&mut self) -> Flow<End> {
        loop {
            let outcome = match self.advance() {
                Ok(Some(end)) => return Ok(end),
                Ok(None) => self.start(&self.call.body.clone()).await,
                Err(stop) => Err(stop),
            };
            self.patched.forget();
            match outcome {
                Ok(()) => self.follow_basis(),
                Err(Stop::Error(error)) => self.catch(error)?,
                Err(abort) => return Err(abort),
            }
        }
    }

    /// Runs the instruction that [`Machine::advance`] has stopped at, and moves on.
    #[inline(never)]
    fn start<'s>(&'s mut self, body: &'s Body) -> Boxed<'s, ()> {
        let run = self.run;
        match &body.code().instructions[self.call.position] {
            &Instruction::Lock { space, .. } => {
                self.then_next(async move |it| it.wait_for_lock(space).await)
            }
            Instruction::Read(lookup) => self.then_next(async |it| it.wait_to_read(lookup).await),
            &Instruction::Begin { fragment, needs, is_tallied, .. } => {
                Box::pin(self.begin(fragment, needs, is_tallied))
            }
            &Instruction::NextRow { end } => Box::pin(self.next_row(end)),
            // It is run again.
            Instruction::Round { .. } => run.pause(),
            Instruction::Evaluate { expr, to } => self.then_next(async move |it| {
                let value = run.evaluate(&it.frame, expr, &[]).await?;
                it.set(*to, value);
                Ok(())
            }),
            Instruction::Call(call) => self.then_next(async move |it| {
                let arguments = it.arguments(call, body.code());
                if call.is_result_needed {
                    run.await_demand().await;
                }
                let result = run.call(call.function, arguments, call.is_result_needed).await?;
                it.set(call.to, result);
                Ok(())
            }),
            &Instruction::Query { fragment, first, looks_further } => {
                self.then_next(async move |it| {
                    let sent = it.callers.is_empty().then(|| it.ahead.take(fragment)).flatten();
                    let row = it.first_row(body.plan(fragment), sent, looks_further).await?;
                    let registers = &mut it.frame.registers_mut()[first.range()];
                    registers.iter_mut().zip(row).for_each(|(register, value)| *register = value);
                    Ok(())
                })
            }
            &Instruction::Perform { fragment, is_count_needed }
                if let plan @ Plan { operator: Operator::Gather(_), .. } = body.plan(fragment) =>
            {
                self.then_next(async move |it| {
                    it.count = run.perform_now(&it.frame, plan, is_count_needed).await?;
                    Ok(())
                })
            }
            &Instruction::Perform { fragment, is_count_needed } => {
                self.then_next(async move |it| {
                    it.count = run.perform(&it.frame, body.plan(fragment), is_count_needed).await?;
                    Ok(())
                })
            }
            Instruction::Insert(insert) => {
                self.then_next(async move |it| it.insert(insert, body.code()).await)
            }
            &Instruction::StoreMissing { fragment } => self.then_next(async move |it| {
                let function = it.function().clone();
                let unit = function.units[fragment as usize].as_ref().map_err(Clone::clone)?;
                it.store_missing(&unit.stores, body.plan(fragment).width).await
            }),
            Instruction::Other(other) => match self.follow_schema() {
                Ok(false) => self.start_other(other),
                // It starts again in the new version.
                outcome => Box::pin(async move { Ok(outcome.map(drop)?) }),
            },
            _ => unreachable!("it never waits"),
        }
    }

    fn start_other<'s>(&'s mut self, other: &'s Other) -> Boxed<'s, ()> {
        match other {
            Other::Loop(iteration) => self.then_next(async |it| it.open_loop(iteration).await),
            Other::Define(statement) => self.then_next(async |it| it.define(*statement).await),
            Other::ReturnQuery(query) => self.then_next(async |it| it.return_query(*query).await),
            Other::ReturnDynamic(rows) => self.then_next(async |it| it.return_dynamic(rows).await),
            Other::Raise(raise) => self.then_next(async |it| it.raise(raise).await),
            Other::RaiseAgain => self.then_next(async |it| Err(it.error_in_hand().into())),
            Other::Execute(execute) => self.then_next(async |it| it.execute(execute).await),
            Other::Cursor(variable, action) => {
                self.then_next(async |it| it.use_cursor(*variable, action).await)
            }
            Other::EndTransaction => self.then_next(async |it| it.prepare_to_suspend().await),
        }
    }

    fn then_next<'s>(
        &'s mut self,
        work: impl AsyncFnOnce(&mut Machine<'a>) -> Flow<()> + 's,
    ) -> Boxed<'s, ()> {
        boxed(move || async move {
            work(self).await?;
            self.call.position += 1;
            Ok(())
        })
    }
}

/// What the calls and their blocks have changed in the job is undone from the inside out.
impl Drop for Machine<'_> {
    fn drop(&mut self) {
        while !self.callers.is_empty() {
            self.return_to_caller();
        }
        self.close_all();
        self.run.engine.pool().keep_registers_of(self.call.body.code(), self.frame.registers_mut());
        self.run.engine.pool().keep_bytes(take(&mut self.bytes));
        self.run.engine.pool().keep_bytes(take(&mut self.stored));
    }
}
