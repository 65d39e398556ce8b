//! The machine's loop.

use shardline_planner::code::{Code, Expected, Instruction, Operand, Register};
use shardline_value::{Cast, Result, Value};

use super::registers::copy;
use super::{Body, End, Machine};
use crate::bail;
use crate::execute::{Flow, ShortRow};
use crate::plan::{Expr, Op, Slot};

/// Why one call's loop has stopped.
pub(super) enum Break {
    Wait,
    /// Another call is now the one that is running.
    Switch,
    End(End),
}

impl Machine<'_> {
    /// Runs to the end, or up to an instruction that must wait. After an error it is at its cause.
    pub(super) fn advance(&mut self) -> Flow<Option<End>> {
        loop {
            match self.advance_in(&self.call.body.clone())? {
                Break::Wait => return Ok(None),
                Break::Switch => {}
                Break::End(end) => return Ok(Some(end)),
            }
        }
    }

    #[inline(always)]
    fn advance_in(&mut self, body: &Body) -> Flow<Break> {
        let (code, mut next) = (body.code(), self.call.position);
        let instructions = &code.instructions[..];
        macro_rules! jump_if {
            ($condition:expr, $label:expr) => {
                if $condition {
                    next = $label.position();
                }
            };
        }
        loop {
            let instruction = &instructions[next];
            self.call.position = next;
            next += 1;
            match *instruction {
                Instruction::Move { from, to } => match self.get(from, code) {
                    &Value::Int(integer) => self.set_integer(to, integer),
                    other => {
                        let value = other.clone();
                        self.set(to, value);
                    }
                },
                Instruction::Integer { operator, function, of, to } => {
                    if let [&Value::Int(left), &Value::Int(right)] = self.pair(of, code)
                        && let Some(result) = operator.apply(left, right)
                    {
                        self.set_integer(to, result);
                        continue;
                    }
                    self.apply(&Op::Function(function), &of[..operator.arity()], to, code)?;
                }
                Instruction::Now { to } => {
                    let now = self.run.context().now;
                    self.set(to, Value::TimestampTz(now))
                }
                Instruction::Field { ref expr, to } => self.field(expr, to)?,
                Instruction::Cast { ref cast, of, to } => self.cast(cast, of, to, code)?,
                Instruction::Apply { ref op, ref of, to } => self.apply(op, of, to, code)?,
                Instruction::Logic { decisive, of, to, decided } => {
                    let truth = self.get(of, code).as_bool();
                    if truth != Some(!decisive) {
                        self.set(to, truth.into());
                        jump_if!(truth.is_some(), decided);
                    }
                }
                Instruction::Call(ref call) => return Ok(self.enter_call(call, code)?),

                Instruction::Jump(to) => next = to.position(),
                Instruction::Branch { on, truth, is, to } => {
                    jump_if!((self.get(on, code).as_bool() == Some(truth)) == is, to)
                }
                Instruction::BranchIfKnown { on, to } => {
                    jump_if!(!self.get(on, code).is_null(), to)
                }
                Instruction::Compare { of, when, to } => {
                    let ordering = match self.pair(of, code) {
                        [Value::Int(left), Value::Int(right)]
                        | [Value::TimestampTz(left), Value::TimestampTz(right)] => {
                            Some(left.cmp(right))
                        }
                        [Value::Null, _] | [_, Value::Null] => None,
                        [left, right] => Some(left.cmp(right)),
                    };
                    jump_if!(when.contains(ordering), to);
                }
                Instruction::BranchIfNoRow(to) => jump_if!(self.count == 0, to),
                Instruction::Fail(ref error) => return Err((**error).clone().into()),

                Instruction::Begin { fragment, work, needs, is_tallied } => {
                    if self.run.is_tired(work as usize) || !self.call.settled.includes(needs) {
                        return Ok(Break::Wait);
                    }
                    self.begin_tally(fragment, is_tallied);
                }
                Instruction::Enter { route, locks, otherwise } => {
                    self.count = 0;
                    self.bytes.clear();
                    // Only the general write can refuse.
                    let is_refused = locks && self.run.modes.read_only;
                    jump_if!(
                        is_refused || route.is_some_and(|it| !self.is_here(it, code)),
                        otherwise
                    )
                }
                Instruction::Key { part, absent } => jump_if!(!self.extend_key(part, code), absent),
                Instruction::Lock { space, mode } if self.try_lock(space, mode)? => {}
                Instruction::Read(ref lookup) if self.try_read(lookup)? => {}
                Instruction::Lock { .. } | Instruction::Read(_) => {
                    return Ok(Break::Wait);
                }
                Instruction::Decode { ref lookup, absent } => {
                    jump_if!(!self.decode(lookup), absent)
                }
                Instruction::KeepLocks(space) => self.run.begin_locking_clause(space)?,
                Instruction::DeclareRowLock { space, mode } => {
                    self.run.txn.declare_row_lock(space, &self.bytes, mode)
                }
                Instruction::Add { ref lookup, ref addition, done } => {
                    jump_if!(self.add(lookup, addition)?, done)
                }
                Instruction::Checked => self.is_checked = true,
                Instruction::Patch(ref patch) => self.patch(patch, code)?,
                Instruction::Check { ref row, ref not_null } => self.check(row, not_null, code)?,
                Instruction::Propose { ref row, otherwise } => {
                    jump_if!(!self.propose(row, code), otherwise)
                }
                Instruction::BranchIfFree(to) => jump_if!(!self.is_present, to),
                Instruction::Insert(ref insert) if self.try_to_insert(insert, code)? => {}
                Instruction::EnterDeferred { fragment, otherwise } => {
                    jump_if!(!self.may_defer_insert(body.plan(fragment)), otherwise)
                }
                Instruction::Defer { ref insert, fragment, otherwise } => {
                    jump_if!(!self.defer_insert(insert, body.plan(fragment), code)?, otherwise)
                }
                Instruction::Found(end) => (self.count, next) = (1, end.position()),
                Instruction::Perform { fragment, is_count_needed } => {
                    if !self.run.try_to_defer(&self.frame, body.plan(fragment), is_count_needed)? {
                        return Ok(Break::Wait);
                    }
                    self.count = 1;
                }
                Instruction::Expect(_) if self.count == 1 => {}
                Instruction::Expect(expected) => check_count(self.count, expected)?,
                Instruction::NullIfNoRow(row) => {
                    if self.count == 0 {
                        self.frame.registers_mut()[row.range()].fill(Value::Null);
                    }
                }
                Instruction::Count { found, row_count } => {
                    self.set(found, Value::Bool(self.count > 0));
                    self.set_integer(row_count, self.count as i64);
                }
                Instruction::Finish(row) => return Ok(Break::End(End::Finished(row))),

                Instruction::NotNull { value, variable } => {
                    if self.get(value, code).is_null() {
                        self.check_nullable(Slot(variable.index()))?;
                    }
                }
                Instruction::Return(value) => return Ok(self.leave_call(value, code)),
                Instruction::ReturnNext(ref row) => {
                    let row = self.copies(row, code);
                    self.rare().results.push(row);
                }
                Instruction::Loop { sets_found } => self.open_plain_loop(sets_found),
                Instruction::Bound { which, value, is_reversed } => {
                    let value = self.get(value, code).as_int();
                    self.set_bound(which.into(), value, is_reversed)?;
                }
                Instruction::Round { counter, end } => {
                    if self.run.is_tired(super::loops::ROWS_A_ROUND) {
                        return Ok(Break::Wait);
                    }
                    jump_if!(!self.start_round(counter), end);
                }
                Instruction::Try(_) => self.open_try(),
                Instruction::Leave { depth } => self.leave(depth as usize),
                Instruction::Suspend { commits } => {
                    return Ok(Break::End(End::Suspended { commits }));
                }

                Instruction::Evaluate { .. }
                | Instruction::Insert(_)
                | Instruction::Query { .. }
                | Instruction::StoreMissing { .. }
                | Instruction::NextRow { .. }
                | Instruction::Other(_) => return Ok(Break::Wait),
            }
        }
    }

    #[inline(never)]
    fn field(&mut self, expr: &Expr, to: Register) -> Result<()> {
        let value = self.frame.eval(expr, &[])?;
        self.set(to, value);
        Ok(())
    }

    #[inline(never)]
    fn cast(&mut self, cast: &Cast, of: Operand, to: Register, code: &Code) -> Result<()> {
        let result = match cast.short_cut(self.get(of, code)) {
            Some(result) => result,
            None => cast.apply(copy(self.get(of, code)), &self.run.context())?,
        };
        self.set(to, result);
        Ok(())
    }

    #[inline(never)]
    fn apply(&mut self, op: &Op, of: &[Operand], to: Register, code: &Code) -> Result<()> {
        let result = match *of {
            [left, right]
                if let Op::Function(function) = op
                    && let [left, right] = self.pair([left, right], code)
                    && let Some(result) = function.short_cut(left, right) =>
            {
                Ok(result)
            }
            [only] => {
                let values = [copy(self.get(only, code))];
                self.frame.apply(op, &values)
            }
            [left, right] => {
                let values = self.pair([left, right], code).map(copy);
                self.frame.apply(op, &values)
            }
            _ => {
                let values: ShortRow = self.copies(of, code);
                self.frame.apply(op, &values)
            }
        };
        self.set(to, result?);
        Ok(())
    }
}

pub(super) fn check_count(rows: u64, expected: Expected) -> Result<()> {
    match (rows, expected) {
        (0, Expected::Strict) => bail!(NO_DATA_FOUND, "query returned no rows"),
        (0 | 1, _) => Ok(()),
        (_, Expected::Value) => bail!(CARDINALITY_VIOLATION, "query returned more than one row"),
        _ => bail!(TOO_MANY_ROWS, "query returned more than one row"),
    }
}
