//! Keeps a query's conditions away from the rows that a policy or a `security_barrier` view hides.
//!
//! A condition could show such a row in an error, or pass it to a function. So it may go beneath a
//! barrier in only two ways:
//!
//! - behind the barrier's own conditions in a scan, which tests its conditions in order;
//! - anywhere, if it is *leakproof*: it cannot fail and has no effect, whatever the row.

use shardline_value::Type;

use super::pushdown::Pusher;
use super::{Comparison, Expr, Op, Operator, Plan, Slot};

impl Pusher<'_> {
    /// Takes a barrier's input, and the conditions that have come down to the barrier.
    pub(super) fn push_at_barrier(&mut self, mut input: Plan, conditions: Vec<Expr>) -> Plan {
        if only_scans(&input, true) {
            input = self.push(input, Vec::new());
            if only_scans(&input, false) {
                self.keep_first(&mut input);
                return self.push(input, conditions);
            }
        }
        let (mut passed, mut kept, mut variables) = (Vec::new(), Vec::new(), Vec::new());
        for condition in conditions {
            match self.as_leakproof(&condition, &mut variables) {
                Some(condition) => passed.push(condition),
                None => kept.push(condition),
            }
        }
        self.push(input, passed)
            .then(Operator::Barrier(None))
            .with_variables(variables)
            .filter(kept)
    }

    /// A query's `id = 1 / $1` may name a key, and later give way to a better one. It must not then come first.
    fn keep_first(&self, plan: &mut Plan) {
        if let Operator::Scan(scan) = &mut plan.operator {
            scan.guards = scan.all_conditions(&self.database.schema.tables[&scan.table]);
        }
        plan.inputs.iter_mut().for_each(|input| self.keep_first(input));
    }

    /// In `id = $1 + 1`, the sum could fail only if some row is there. So it is worked out first.
    fn as_leakproof(&mut self, condition: &Expr, early: &mut Vec<(Slot, Expr)>) -> Option<Expr> {
        let is_leakproof = |expr: &Expr| is_leakproof(expr, &self.fallible);
        if is_leakproof(condition) {
            return Some(condition.clone());
        }
        let Expr::Apply(op, operands) = condition else { return None };
        (is_comparison(op) && operands.iter().all(|it| is_leakproof(it) || it.is_steady()))
            .then_some(())?;
        let operands = operands.iter().map(|operand| match is_leakproof(operand) {
            true => operand.clone(),
            false => {
                let slot = self.slots.take();
                early.push((slot, operand.clone()));
                Expr::Variable(slot)
            }
        });
        Some(Expr::Apply(op.clone(), operands.collect()))
    }
}

/// The variables that stand for subqueries. If one of those fails, its error is raised by the first row that reads it.
pub(super) fn fallible_variables(plan: &Plan) -> Vec<Slot> {
    let mut slots = Vec::new();
    plan.visit_plans(&mut |plan| {
        if let Operator::Let(variables) = &plan.operator {
            slots.extend(variables.iter().filter(|it| it.1.waits()).map(|it| it.0));
        }
    });
    slots
}

/// Comes once no condition will move any more.
pub fn remove_barriers(plan: &mut Plan) {
    while let Operator::Barrier(_) = plan.operator {
        *plan = plan.inputs.remove(0);
    }
    plan.inputs.iter_mut().for_each(remove_barriers);
}

/// Whether only its scans reject rows. If it is `unplanned`, whether that may become so.
fn only_scans(plan: &Plan, unplanned: bool) -> bool {
    let passes = match &plan.operator {
        Operator::Scan(_) | Operator::Append | Operator::Let(_) => true,
        Operator::Project(exprs) => exprs.iter().all(Expr::is_movable),
        Operator::Filter(conditions) => unplanned && conditions.iter().all(Expr::is_movable),
        Operator::Barrier(_) => unplanned,
        _ => false,
    };
    passes && plan.inputs.iter().all(|input| only_scans(input, unplanned))
}

fn is_comparison(op: &Op) -> bool {
    match op {
        Op::Quantified { test, .. } => **test == Op::Compare(Comparison::Equal),
        _ => matches!(op, Op::Compare(_) | Op::InSorted | Op::IsDistinct),
    }
}

fn is_leakproof(expr: &Expr, fallible: &[Slot]) -> bool {
    !expr.contains(&|part| match part {
        Expr::Apply(Op::And | Op::Or | Op::Not | Op::IsNull | Op::Array, _) => false,
        Expr::Apply(Op::Cast(cast), _) => {
            let (from, to) = (cast.source(), cast.target());
            !(from.is_integer() && to == Type::INT8 || from.is_string() && to == Type::TEXT)
        }
        Expr::Apply(op, _) => !is_comparison(op),
        Expr::Variable(slot) => fallible.contains(slot),
        Expr::Constant(_) | Expr::Column(_) => false,
    })
}
