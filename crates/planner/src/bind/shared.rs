//! Operands that their operator needs several times, as `x BETWEEN a AND b` needs `x`.
//!
//! A small one is copied, so that the planner sees plain comparisons. Copies within copies would
//! grow exponentially, so a big one is evaluated once, as an argument of a template.

use super::Typed;
use crate::plan::{Expr, Op, Slot, Slots};

/// The big operands, each with the variable that stands in for it meanwhile.
#[derive(Default)]
pub struct Shared(Vec<(Slot, Expr)>);

impl Shared {
    /// Gives something that may be copied in place of the operand.
    pub fn operand(&mut self, slots: &mut Slots, operand: Typed) -> Typed {
        if operand.expr.may_be_copied() { operand } else { self.stand_in(slots, operand) }
    }

    /// The same for one that PostgreSQL evaluates only once.
    pub fn single(&mut self, slots: &mut Slots, operand: Typed) -> Typed {
        match operand.expr.is_volatile() {
            true => self.stand_in(slots, operand),
            false => self.operand(slots, operand),
        }
    }

    fn stand_in(&mut self, slots: &mut Slots, operand: Typed) -> Typed {
        let slot = slots.take();
        self.0.push((slot, operand.expr));
        Typed::new(Expr::Variable(slot), operand.ty)
    }

    pub fn operands(&mut self, slots: &mut Slots, operands: Vec<Typed>) -> Vec<Typed> {
        operands.into_iter().map(|operand| self.operand(slots, operand)).collect()
    }

    /// Puts the operands back, into the expression that has been made of their stand-ins.
    pub fn finish(self, mut expr: Expr) -> Expr {
        if self.0.is_empty() {
            return expr;
        }
        let (slots, mut arguments): (Vec<_>, _) = self.0.into_iter().unzip();
        make_template(&mut expr, &slots, &mut arguments);
        Expr::Apply(Op::Template(Box::new(expr)), arguments)
    }
}

/// Passes over plans do not look into a template, so all its other inputs become arguments too.
fn make_template(expr: &mut Expr, slots: &[Slot], arguments: &mut Vec<Expr>) {
    let position = |expr: &Expr| match expr {
        Expr::Variable(slot) => slots.binary_search(slot).ok(),
        _ => None,
    };
    if let Some(position) = position(expr) {
        *expr = Expr::Column(position);
    } else if expr.contains(&|part| position(part).is_some())
        && let Expr::Apply(_, parts) = expr
    {
        parts.iter_mut().for_each(|part| make_template(part, slots, arguments));
    } else if !matches!(expr, Expr::Constant(_)) {
        arguments.push(std::mem::replace(expr, Expr::Column(arguments.len())));
    }
}
