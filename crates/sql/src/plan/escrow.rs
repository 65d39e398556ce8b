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

use super::{Comparison, Expr, Op, Scan, Write};
use crate::catalog::Relation;

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Escrow {
    /// The counters that change, each with what is added to it.
    pub additions: Vec<(usize, Term)>,
    pub limits: Vec<Limit>,
    /// The statement's conditions that involve no changed counter.
    pub conditions: Vec<Expr>,
    pub pinned: Vec<usize>,
}

/// An amount to add or subtract.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Term {
    pub amount: Expr,
    pub is_negated: bool,
}

/// `±column + offset` compares so with `bound`.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Limit {
    pub column: usize,
    pub is_negated: bool,
    pub offset: Option<Term>,
    pub comparison: Comparison,
    pub bound: Expr,
    /// It is about the value before the addition. A `CHECK` is about the value after.
    pub is_guard: bool,
}

impl Escrow {
    /// For a self-contained update of the one row that `scan` names.
    pub fn recognize(relation: &Relation, write: &Write, scan: &Scan) -> Option<Escrow> {
        let is_fixed = |expr: &Expr| expr.is_movable() && !write.assigns_any(&expr.columns());
        let mut escrow =
            Escrow { additions: vec![], limits: vec![], conditions: vec![], pinned: vec![] };
        let mut read = write.returned.clone();
        if write.assigns_any(&read) {
            return None;
        }
        for (column, value) in &write.assignments {
            // Casting to the column's type changes nothing, as long as the sum is within its range.
            let ty = relation.table.columns[*column].ty;
            let sum = match value {
                Expr::Apply(Op::Cast(cast), sum) if cast.target() == ty => &sum[0],
                sum => sum,
            };
            let (subject, false, Some(term)) = linear(sum, &is_fixed)? else { return None };
            if subject != *column || !relation.is_counter(subject) {
                return None;
            }
            read.extend(term.amount.columns());
            escrow.additions.push((subject, term));
        }
        let guards = scan.conditions.iter().map(|guard| (guard.clone(), true));
        let checks = relation.checks.iter().cloned().flat_map(Expr::into_conjuncts);
        for (condition, is_guard) in guards.chain(checks.map(|check| (check, false))) {
            if !is_fixed(&condition) {
                escrow.limits.push(limit(&condition, is_guard, &is_fixed)?);
            } else if is_guard {
                escrow.conditions.push(condition.clone());
            } else {
                continue;
            }
            read.extend(condition.columns());
        }
        read.sort_unstable();
        read.dedup();
        read.retain(|&column| relation.is_counter(column) && !write.assigns_any(&[column]));
        Some(Escrow { pinned: read, ..escrow })
    }
}

fn limit(condition: &Expr, is_guard: bool, is_fixed: &impl Fn(&Expr) -> bool) -> Option<Limit> {
    let (side, comparison, bound) = condition.readings().find(|(.., bound)| is_fixed(bound))?;
    let (column, is_negated, offset) = linear(side, is_fixed)?;
    let limit = Limit { column, is_negated, offset, comparison, bound: bound.clone(), is_guard };
    (comparison != Comparison::NotEqual).then_some(limit)
}

/// Reads an expression as a changed column, whether that is negated, and a fixed term.
fn linear(expr: &Expr, is_fixed: &impl Fn(&Expr) -> bool) -> Option<(usize, bool, Option<Term>)> {
    let (function, sides) = match expr {
        Expr::Column(column) => return Some((*column, false, None)),
        Expr::Apply(Op::Function(function), sides) if matches!(function.name(), "+" | "-") => {
            (function, sides.as_slice())
        }
        _ => return None,
    };
    let subtracts = function.name() == "-";
    let term = |amount: &Expr, is_negated| Some(Term { amount: amount.clone(), is_negated });
    match sides {
        [Expr::Column(column), amount] if is_fixed(amount) => {
            Some((*column, false, term(amount, subtracts)))
        }
        [amount, Expr::Column(column)] if is_fixed(amount) => {
            Some((*column, subtracts, term(amount, false)))
        }
        _ => None,
    }
}
