//! Compiles expressions. A row is a list of operands, so a projection costs nothing by itself.

use std::rc::Rc;

use super::builder::Builder;
use super::{Call, Instruction, Label, Operand, Orderings, Register};
use crate::access::Privilege;
use crate::catalog::FunctionId;
use crate::plan::{Comparison, Expr, Op};

impl Builder<'_> {
    pub fn value(&mut self, expr: &Expr, row: &[Operand]) -> Operand {
        match expr {
            Expr::Constant(value) => self.constant(value.clone()),
            Expr::Column(column) => row[*column],
            Expr::Variable(slot) if !self.assigned.contains(slot) => Register::from(*slot).into(),
            Expr::Variable(_) | Expr::Apply(..) => {
                let to = self.temporary();
                self.assign(expr, row, to);
                to.into()
            }
        }
    }

    pub fn values(&mut self, exprs: &[Expr], row: &[Operand]) -> Vec<Operand> {
        exprs.iter().map(|expr| self.value(expr, row)).collect()
    }

    /// The register is written last, so the expression may read it, and an error leaves it as it was.
    pub fn assign(&mut self, expr: &Expr, row: &[Operand], to: Register) {
        let from = match expr {
            _ if expr.is_field() => {
                return self.emit(Instruction::Field { expr: Box::new(expr.clone()), to });
            }
            Expr::Apply(op, arguments) => {
                return self.scoped(|it| it.apply(op, arguments, row, to));
            }
            Expr::Variable(slot) => Register::from(*slot).into(),
            Expr::Constant(_) | Expr::Column(_) => self.value(expr, row),
        };
        self.emit(Instruction::Move { from, to });
    }

    fn apply(&mut self, op: &Op, arguments: &[Expr], row: &[Operand], to: Register) {
        let instruction = match (op, arguments) {
            (Op::Routine(function), _) => return self.call(*function, arguments, row, Some(to)),
            _ if op.waits() => {
                let expr = Expr::Apply(op.clone(), arguments.to_vec());
                let expr = Box::new(expr.with_columns(|column| self.as_expr(row[column])));
                Instruction::Evaluate { expr, to }
            }
            (Op::And | Op::Or, _) => {
                Instruction::Move { from: self.logic(*op == Op::Or, arguments, row), to }
            }
            (Op::Coalesce, _) => Instruction::Move { from: self.coalesce(arguments, row), to },
            (Op::Case, _) => return self.choose(None, arguments, row, to),
            (Op::Switch, [subject, rest @ ..]) => {
                let subject = self.value(subject, row);
                return self.choose(Some(subject), rest, row, to);
            }
            (Op::Template(body) | Op::Inlined(body), _) if body.is_movable() => {
                let row = self.values(arguments, row);
                return self.assign(body, &row, to);
            }
            (Op::Function(function), []) if function.name() == "now" => Instruction::Now { to },
            (&Op::Function(function), [_] | [_, _])
                if let Some(operator) = function.integer_operator() =>
            {
                let of = self.values(arguments, row);
                Instruction::Integer { operator, function, of: [of[0], of[of.len() - 1]], to }
            }
            (Op::Cast(cast), [value]) => {
                Instruction::Cast { cast: Box::new(*cast), of: self.value(value, row), to }
            }
            _ => {
                if let Op::Assign(slot) = op {
                    self.assigned.push(*slot);
                }
                let of = self.values(arguments, row).into();
                Instruction::Apply { op: Box::new(op.clone()), of, to }
            }
        };
        self.emit(instruction);
    }

    /// Without a register, its result is not needed.
    pub fn call(
        &mut self,
        function: FunctionId,
        arguments: &[Expr],
        row: &[Operand],
        to: Option<Register>,
    ) {
        let arguments = self.values(arguments, row).into();
        // A function that is being compiled cannot be had, so every cycle has an indirect call.
        let is_covered = self.needs.contains(&(function.id, Privilege::Execute));
        let callee = is_covered.then(|| self.database.function(function).ok()).flatten();
        let callee = callee.filter(|it| it.is_plain);
        let is_included = callee.as_ref().is_some_and(|it| {
            self.add_certain_needs(&it.code.certain_needs) && it.declared_by.is_empty()
        });
        let (is_result_needed, is_direct) = (to.is_some(), callee.is_some());
        let to = to.unwrap_or_else(|| self.temporary());
        let callee = callee.as_ref().map(Rc::downgrade).unwrap_or_default();
        let call =
            Call { function, callee, arguments, to, is_result_needed, is_direct, is_included };
        self.emit(Instruction::Call(Box::new(call)));
    }

    fn logic(&mut self, decisive: bool, arguments: &[Expr], row: &[Operand]) -> Operand {
        let (to, decided) = (self.temporary(), self.label());
        self.assign(&Expr::constant(!decisive), row, to);
        for argument in arguments {
            self.scoped(|it| {
                let of = it.value(argument, row);
                it.emit(Instruction::Logic { decisive, of, to, decided });
            });
        }
        self.place(decided);
        to.into()
    }

    fn coalesce(&mut self, choices: &[Expr], row: &[Operand]) -> Operand {
        let (chosen, end) = (self.temporary(), self.label());
        for choice in choices {
            self.assign(choice, row, chosen);
            self.emit(Instruction::BranchIfKnown { on: chosen.into(), to: end });
        }
        self.place(end);
        chosen.into()
    }

    fn choose(&mut self, subject: Option<Operand>, arms: &[Expr], row: &[Operand], to: Register) {
        let ((arms, otherwise), end) = (arms.as_chunks(), self.label());
        for [test, result] in arms {
            let next = self.label();
            self.scoped(|it| match subject {
                Some(subject) => {
                    let of = [subject, it.value(test, row)];
                    let when = Orderings::of(Comparison::Equal, |truth| truth != Some(true));
                    it.emit(Instruction::Compare { of, when, to: next });
                }
                None => it.unless_true(test, row, next),
            });
            self.assign(result, row, to);
            self.emit(Instruction::Jump(end));
            self.place(next);
        }
        self.assign(otherwise.first().unwrap_or(&Expr::NULL), row, to);
        self.place(end);
    }

    pub fn unless_true(&mut self, condition: &Expr, row: &[Operand], to: Label) {
        self.scoped(|it| it.branch(condition, row, (true, false), to));
    }

    pub fn if_false(&mut self, condition: &Expr, row: &[Operand], to: Label) {
        self.scoped(|it| it.branch(condition, row, (false, true), to));
    }

    /// See [`Instruction::Branch`].
    fn branch(&mut self, condition: &Expr, row: &[Operand], (truth, is): (bool, bool), to: Label) {
        let instruction = match condition {
            Expr::Apply(Op::Not, inner) => return self.branch(&inner[0], row, (!truth, is), to),
            // It is false unless its first operand is true.
            Expr::Apply(Op::Coalesce, choices) if choices[1..] == [Expr::constant(false)] => {
                return self.branch(&choices[0], row, (true, is == truth), to);
            }
            Expr::Apply(Op::Compare(comparison), sides) => {
                let of = [self.value(&sides[0], row), self.value(&sides[1], row)];
                let when = Orderings::of(*comparison, |it| (it == Some(truth)) == is);
                Instruction::Compare { of, when, to }
            }
            _ => Instruction::Branch { on: self.value(condition, row), truth, is, to },
        };
        self.emit(instruction);
    }
}
