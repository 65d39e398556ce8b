//! Terms that all the arms of an `OR` have in common.
//!
//! PostgreSQL tests `(a AND b) OR (a AND c)` as `a AND (b OR c)`. That shows only if `a` is volatile,
//! so any other condition is left as it was written.

use super::Binder;
use crate::plan::{Expr, Op, canonical};

impl Binder<'_> {
    /// For a condition that decides which rows are kept.
    pub(super) fn factored(&self, mut condition: Expr) -> Expr {
        if condition.is_volatile() {
            self.factor(&mut condition, &Op::Or, &Op::And);
        }
        condition
    }

    /// Under a `NOT`, `or` and `and` change places.
    fn factor(&self, expr: &mut Expr, or: &Op, and: &Op) {
        match expr {
            Expr::Apply(Op::Not, operand) => return self.factor(&mut operand[0], and, or),
            Expr::Apply(Op::And | Op::Or, parts) => {
                parts.iter_mut().for_each(|part| self.factor(part, or, and))
            }
            _ => return,
        }
        let is_never = |arm: &Expr| *arm == Expr::constant(*or == Op::And);
        let arms = operands(expr, or).into_iter().filter(|arm| !is_never(arm));
        let arms = Vec::from_iter(arms.map(|arm| operands(arm, and)));
        let [first, _, ..] = &arms[..] else { return };
        let mut common = Vec::new();
        for &term in first.iter().filter(|it| it.is_volatile()) {
            if arms[1..].iter().all(|arm| has(arm, term))
                && !has(&common, term)
                && !self.has_only_stable_calls(term)
            {
                common.push(term);
            }
        }
        if common.is_empty() {
            return;
        }
        let mut terms = Vec::from_iter(common.iter().copied().cloned());
        let rest = arms.iter().map(|arm| {
            let own = arm.iter().copied().filter(|term| !has(&common, term));
            Some(Vec::from_iter(own.cloned())).filter(|own| !own.is_empty())
        });
        // An arm that has nothing else makes the others needless.
        if let Some(rest) = rest.map(|own| Some(joined(and, own?))).collect::<Option<_>>() {
            // What was written before a call may be its guard.
            let place = if has(&common, first[0]) { terms.len() } else { 0 };
            terms.insert(place, joined(or, rest));
        }
        *expr = joined(and, terms);
    }
}

fn operands<'a>(expr: &'a Expr, of: &Op) -> Vec<&'a Expr> {
    match expr {
        Expr::Apply(op, parts) if op == of => {
            parts.iter().flat_map(|it| operands(it, of)).collect()
        }
        _ => vec![expr],
    }
}

fn joined(op: &Op, mut parts: Vec<Expr>) -> Expr {
    if parts.len() == 1 { parts.remove(0) } else { Expr::Apply(op.clone(), parts) }
}

fn has(terms: &[&Expr], term: &Expr) -> bool {
    terms.iter().any(|it| are_twins(it, term))
}

/// Whether they are equal, but for the variables that each of their subqueries has of its own.
pub fn are_twins(one: &Expr, other: &Expr) -> bool {
    match (one, other) {
        (Expr::Apply(Op::Subquery(_), _), Expr::Apply(Op::Subquery(_), _)) => {
            canonical(one) == canonical(other)
        }
        (Expr::Apply(a, of_a), Expr::Apply(b, of_b)) => {
            a == b
                && of_a.len() == of_b.len()
                && of_a.iter().zip(of_b).all(|(a, b)| are_twins(a, b))
        }
        _ => one == other,
    }
}
