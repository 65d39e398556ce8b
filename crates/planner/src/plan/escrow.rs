//! Recognizes updates that commute, so that many transactions may make them to one row at once.
//!
//! Such an update only adds to counters: integer or numeric columns that are in no key. Under an
//! escrow lock the counters' values are uncertain, so all that depends on one must be claimed:
//!
//! - a `CHECK` or a guard that compares one changed counter with a fixed value becomes a [`Limit`];
//! - one with several counters, or with `OR`, is a premise, whose claims depend on the row;
//! - a counter that is only read is pinned to the value that was seen.
//!
//! Any other use of a changed counter, such as returning it, needs an exclusive lock.

use serde::{Deserialize, Serialize};
use shardline_value::Type;

use super::{Comparison, Condition, Expr, Op, RowCheck, RowPlan, Violation, Write};
use crate::catalog::Table;

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Escrow {
    /// The new value of each counter that changes.
    pub additions: Vec<Sum>,
    pub limits: Vec<Limit>,
    /// Conditions on the row before the additions, which must not be false. They involve changed
    /// counters only from cluster version 4 on.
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

/// Why an update needs an exclusive lock.
#[derive(Clone, Debug, PartialEq)]
pub enum Obstacle {
    NotAnAddition(usize),
    Returned(usize),
    Guard,
    Check(String),
    NotByKey,
    Indexed,
    Trigger,
    /// An upsert that is not of one row, by the table's key, in that row's partition.
    Upsert,
    OtherStatement,
}

impl Obstacle {
    pub fn describe(&self, table: &Table) -> String {
        let name = |column: &usize| &table.columns[*column].name;
        match self {
            Obstacle::NotAnAddition(it) => format!("it does not just add to {}", name(it)),
            Obstacle::Returned(it) => format!("the new value of {} is read", name(it)),
            Obstacle::Guard => "its WHERE does more than compare sums".into(),
            Obstacle::Check(it) if it.is_empty() => "it changes the partition key".into(),
            Obstacle::Check(it) => format!("check {it} does more than compare sums"),
            Obstacle::NotByKey => "its rows are not named by key".into(),
            Obstacle::Indexed => "it changes a key, an index or a generated column".into(),
            Obstacle::Trigger => "a trigger or a function must see each row".into(),
            Obstacle::Upsert => "it concerns more than one row by its primary key".into(),
            Obstacle::OtherStatement => "its function also reads or sets the value".into(),
        }
    }
}

impl Escrow {
    /// For a self-contained update of rows that are named by key, and that must pass the `guards`.
    pub fn recognize(plan: &RowPlan, write: &Write, guards: &[Expr]) -> Result<Escrow, Obstacle> {
        let relation = &plan.relation;
        let is_fixed = |expr: &Expr| expr.is_movable() && !write.assigns_any(&expr.columns());
        // An upsert also reads the row that it would have inserted, which is nobody else's business.
        let is_counter = |column: usize| column < relation.width() && relation.is_counter(column);
        let mut escrow =
            Escrow { additions: vec![], limits: vec![], premises: vec![], pinned: vec![] };
        let (mut read, mut new_values) = (write.returned.clone(), Vec::new());
        for (column, value) in &write.assignments {
            // Casting to the column's type changes nothing, as long as the sum is within its range.
            let ty = relation.table.columns[*column].ty;
            let uncast = match value {
                Expr::Apply(Op::Cast(cast), sum) if cast.target() == ty => &sum[0],
                sum => sum,
            };
            let sum = as_sum(uncast, &is_fixed).filter(|sum| {
                let negates = sum.steps.iter().any(|(step, _)| *step == Step::SubtractFrom);
                sum.column == *column && !negates && is_counter(*column)
            });
            escrow.additions.push(sum.ok_or(Obstacle::NotAnAddition(*column))?);
            if write.returned.contains(column) {
                return Err(Obstacle::Returned(*column));
            }
            read.extend(value.columns());
            new_values.push((*column, uncast));
        }
        read.extend(guards.iter().filter(|it| is_fixed(it)).flat_map(Expr::columns));
        let new_value = |column| {
            let changed = new_values.iter().find(|it| it.0 == column);
            changed.map_or(Expr::Column(column), |it| it.1.clone())
        };
        let mut require = |condition: Expr, is_guard: bool| {
            let counters = condition.columns().into_iter().filter(|&it| is_counter(it)).count();
            let is_premise = is_claimable(&condition, &is_fixed);
            match as_limit(&condition, is_guard, &is_fixed) {
                Some(limit) if !is_fixed(&condition) && (counters == 1 || !is_premise) => {
                    read.extend(condition.columns());
                    escrow.limits.push(limit);
                }
                _ if !is_premise => return false,
                _ if is_guard => escrow.premises.push(condition),
                _ => escrow.premises.push(condition.with_columns(new_value)),
            }
            true
        };
        if !guards.iter().all(|guard| is_fixed(guard) || require(guard.clone(), true)) {
            return Err(Obstacle::Guard);
        }
        for check in plan.checks_in_place(write) {
            let Condition { expr, is_valid, violation, waits: _ } = match check {
                // Escrow is refused if the counter or the amount is NULL.
                RowCheck::NotNull(_) => continue,
                RowCheck::Condition(condition) => condition,
            };
            let still_holds = |part: &Expr| *is_valid && part.is_immutable() && is_fixed(part);
            let mut parts = expr.clone().into_conjuncts().into_iter();
            if !parts.all(|part| still_holds(&part) || require(part, false)) {
                return Err(Obstacle::Check(match *violation {
                    Violation::Check(position) => relation.table.checks[position].name.clone(),
                    Violation::MovedByUpsert => String::new(),
                    Violation::Policy(_) => "of a policy".into(),
                }));
            }
        }
        read.sort_unstable();
        read.dedup();
        read.retain(|&column| is_counter(column) && !write.assigns_any(&[column]));
        Ok(Escrow { pinned: read, ..escrow })
    }

    /// Its own copies of parts of its write's assignments and guards.
    pub(super) fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        fn amounts(sum: &mut Sum) -> impl Iterator<Item = &mut Expr> {
            sum.steps.iter_mut().map(|(_, amount)| amount)
        }
        let Escrow { additions, limits, premises, pinned: _ } = self;
        let limits = limits.iter_mut().flat_map(|it| amounts(&mut it.sum).chain([&mut it.bound]));
        additions.iter_mut().flat_map(amounts).chain(limits).chain(premises)
    }

    pub fn columns(&self) -> impl Iterator<Item = usize> {
        self.additions.iter().map(|sum| sum.column)
    }
}

/// Whether bounds on the changed counters can keep a condition as it is.
fn is_claimable(condition: &Expr, is_fixed: &impl Fn(&Expr) -> bool) -> bool {
    match condition {
        _ if is_fixed(condition) => true,
        Expr::Apply(Op::And | Op::Or | Op::Not | Op::Case, parts) => {
            parts.iter().all(|part| is_claimable(part, is_fixed))
        }
        Expr::Apply(Op::Compare(_), sides) => sides.iter().all(|side| is_linear(side, is_fixed)),
        Expr::Apply(Op::IsNull, tested) => tested[0].as_column().is_some(),
        _ => false,
    }
}

fn is_linear(expr: &Expr, is_fixed: &impl Fn(&Expr) -> bool) -> bool {
    match expr {
        Expr::Apply(..) if is_fixed(expr) => true,
        Expr::Apply(..) => {
            summands(expr).is_some_and(|mut all| all.all(|it| is_linear(it.0, is_fixed)))
        }
        _ => true,
    }
}

/// What an operation adds up, if that is all it does: each operand, and whether it is subtracted.
pub fn summands(expr: &Expr) -> Option<impl Iterator<Item = (&Expr, bool)>> {
    let Expr::Apply(op, operands) = expr else { return None };
    let signs: &[bool] = match (op, &operands[..]) {
        (Op::Function(it), [_, _]) if it.name() == "+" => &[false, false],
        (Op::Function(it), [_, _]) if it.name() == "-" => &[false, true],
        (Op::Function(it), [_]) if it.name() == "-" => &[true],
        (Op::Cast(it), _)
            if it.source().is_integer() && [Type::INT8, Type::NUMERIC].contains(&it.target()) =>
        {
            &[false]
        }
        // No claim changes whether a counter is NULL.
        (Op::Coalesce, [Expr::Column(_), others @ ..]) if others.iter().all(Expr::is_steady) => {
            &[false]
        }
        _ => return None,
    };
    Some(operands.iter().zip(signs.iter().copied()))
}

fn as_limit(condition: &Expr, is_guard: bool, is_fixed: &impl Fn(&Expr) -> bool) -> Option<Limit> {
    let (side, comparison, bound) = condition.readings().find(|(.., bound)| is_fixed(bound))?;
    let limit = Limit { sum: as_sum(side, is_fixed)?, comparison, bound: bound.clone(), is_guard };
    (comparison != Comparison::NotEqual).then_some(limit)
}

fn as_sum(expr: &Expr, is_fixed: &impl Fn(&Expr) -> bool) -> Option<Sum> {
    let (function, sides) = match expr {
        Expr::Column(column) if !is_fixed(expr) => {
            return Some(Sum { column: *column, steps: Vec::new() });
        }
        // A changed counter that is NULL gets no escrow lock, so the other choices never count.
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
