//! Recognizes updates that commute, so that many transactions may make them to one row at once.
//!
//! Such an update only adds to counters: integer or numeric columns that are in no key. Under an
//! escrow lock the counters' values are uncertain, so all that depends on one must be claimed:
//!
//! - a `CHECK` or a guard that compares a changed counter with something else becomes a [`Limit`];
//! - a counter that is only read is pinned to the value that was seen.
//!
//! Any other use of a changed counter, such as returning it, needs an exclusive lock.

use serde::{Deserialize, Serialize};

use super::{Comparison, Expr, Op, Write};
use crate::cache::Relation;

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Escrow {
    /// The new value of each counter that changes.
    pub additions: Vec<Sum>,
    pub limits: Vec<Limit>,
    /// Checks of other columns that the row may not pass, since they have not been validated.
    pub premises: Vec<Expr>,

    pub pinned: Vec<usize>,
}

/// A changed counter, put through steps whose amounts involve no changed counter.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Sum {
    pub column: usize,
    pub steps: Vec<(Step, Expr)>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Step {
    Add,
    Subtract,
    /// Subtracts the sum so far from the amount.
    SubtractFrom,
}

/// `sum` compares so with `bound`.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Limit {
    pub sum: Sum,
    pub comparison: Comparison,
    pub bound: Expr,
    /// It is about the value before the addition. A `CHECK` is about the value after.
    pub is_guard: bool,
}

impl Escrow {
    /// For a self-contained update of rows that are named by key, and that must pass the `guards`.
    pub fn recognize(relation: &Relation, write: &Write, guards: &[Expr]) -> Option<Escrow> {
        let is_fixed = |expr: &Expr| expr.is_movable() && !write.assigns_any(&expr.columns());
        let mut escrow =
            Escrow { additions: vec![], limits: vec![], premises: vec![], pinned: vec![] };
        let mut read = write.returned.clone();
        if write.assigns_any(&read) {
            return None;
        }
        for (column, value) in &write.assignments {
            // Casting to the column's type changes nothing, as long as the sum is within its range.
            let ty = relation.table.columns[*column].ty;
            let uncast = match value {
                Expr::Apply(Op::Cast(cast), sum) if cast.target() == ty => &sum[0],
                sum => sum,
            };
            let sum = as_sum(uncast, &is_fixed)?;
            let negates = sum.steps.iter().any(|(step, _)| *step == Step::SubtractFrom);
            if sum.column != *column || negates || !relation.is_counter(*column) {
                return None;
            }
            read.extend(value.columns());
            escrow.additions.push(sum);
        }
        let guards = guards.iter().map(|guard| (guard.clone(), true));
        let checks = relation.checks.iter().cloned().flat_map(Expr::into_conjuncts);
        for (condition, is_guard) in guards.chain(checks.map(|check| (check, false))) {
            if !is_fixed(&condition) {
                escrow.limits.push(as_limit(&condition, is_guard, &is_fixed)?);
            } else if !is_guard {
                continue;
            }
            read.extend(condition.columns());
        }
        for (condition, check) in relation.checks.iter().zip(&relation.table.checks) {
            let parts = condition.clone().into_conjuncts().into_iter();
            let may_be_broken = |part: &Expr| !check.is_valid || !part.is_immutable();
            escrow.premises.extend(parts.filter(|part| may_be_broken(part) && is_fixed(part)));
        }
        read.extend(escrow.premises.iter().flat_map(Expr::columns));
        read.sort_unstable();
        read.dedup();
        // An upsert also reads the row that it would have inserted, which is nobody else's business.
        read.retain(|&c| {
            c < relation.width() && relation.is_counter(c) && !write.assigns_any(&[c])
        });
        let is_changed = |limit: &Limit| write.assigns_any(&[limit.sum.column]);
        escrow.limits.iter().all(is_changed).then_some(Escrow { pinned: read, ..escrow })
    }

    pub fn columns(&self) -> impl Iterator<Item = usize> {
        self.additions.iter().map(|sum| sum.column)
    }
}

fn as_limit(condition: &Expr, is_guard: bool, is_fixed: &impl Fn(&Expr) -> bool) -> Option<Limit> {
    let (side, comparison, bound) = condition.readings().find(|(.., bound)| is_fixed(bound))?;
    let limit = Limit { sum: as_sum(side, is_fixed)?, comparison, bound: bound.clone(), is_guard };
    (comparison != Comparison::NotEqual).then_some(limit)
}

fn as_sum(expr: &Expr, is_fixed: &impl Fn(&Expr) -> bool) -> Option<Sum> {
    let (function, sides) = match expr {
        Expr::Column(column) => return Some(Sum { column: *column, steps: Vec::new() }),
        // A counter that is NULL gets no escrow lock, so the other choices never count.
        Expr::Apply(Op::Coalesce, choices) if choices[0].as_column().is_some() => {
            return as_sum(&choices[0], is_fixed);
        }
        Expr::Apply(Op::Function(function), sides) => (function.name(), sides.as_slice()),
        _ => return None,
    };
    let (inner, step, amount) = match (function, sides) {
        ("+", [inner, amount] | [amount, inner]) if is_fixed(amount) => (inner, Step::Add, amount),
        ("-", [inner, amount]) if is_fixed(amount) => (inner, Step::Subtract, amount),
        ("-", [amount, inner]) if is_fixed(amount) => (inner, Step::SubtractFrom, amount),
        _ => return None,
    };
    let mut sum = as_sum(inner, is_fixed)?;
    sum.steps.push((step, amount.clone()));
    Some(sum)
}
