//! Partition pruning. Nearly every value is a parameter, so it is decided when the statement runs:
//! each leaf's branch of an `Append` gets a guard, which fails if its bound rules out the scan's conditions.

use shardline_value::{Result, Value};

use super::scan::{find_bounds, find_equal, find_list};
use super::{Bound, Comparison, Expr, Op, Operator, Plan, Scan};
use crate::cache::Database;
use crate::catalog::{PartitionBound, PartitionLevel, RangeEnd};

pub fn guard_partitions(database: &Database, plan: &mut Plan) -> Result<()> {
    for input in &mut plan.inputs {
        guard_partitions(database, input)?;
        if plan.operator == Operator::Append
            && let Some(scan) = only_scan(input)
        {
            let relation = database.relation(scan.table)?;
            let conditions = scan.all_conditions(&relation.table);
            let tests = relation.partition_levels.iter().flat_map(|it| tests(it, &conditions));
            let tests = Vec::from_iter(tests.filter(|test| *test != Expr::constant(true)));
            if !tests.is_empty() {
                *input = std::mem::replace(input, Plan::row(vec![])).then(Operator::Guard(tests));
            }
        }
    }
    Ok(())
}

/// The scan without whose rows a plan has none.
pub fn only_scan(plan: &Plan) -> Option<&Scan> {
    match &plan.operator {
        Operator::Scan(scan) => Some(scan),
        Operator::Gather(_) | Operator::Project(_) | Operator::Filter(_) | Operator::Order(_) => {
            only_scan(&plan.inputs[0])
        }
        _ => None,
    }
}

/// What must hold of the values in some conditions, for a row that meets them to be within a bound.
fn tests(level: &PartitionLevel, conditions: &[Expr]) -> Vec<Expr> {
    let (first, admits) = (&level.key[0], level.admits.clone());
    let values = Vec::from_iter(level.key.iter().map_while(|part| find_equal(conditions, part)));
    if values.len() == level.key.len() {
        return vec![Expr::apply(Op::Template(Box::new(admits)), values)];
    } else if let (1, Some(list)) = (level.key.len(), find_list(conditions, first)) {
        let test = Box::new(Op::Template(Box::new(admits.shifted(1))));
        return vec![Expr::apply(Op::Quantified { test, all: false }, vec![Expr::NULL, list])];
    }
    let (low, high) = match values.into_iter().next() {
        Some(value) => (Some((value.clone(), true)), Some((value, true))),
        None => find_bounds(conditions, first),
    };
    let at = |value: &Value, is_inclusive| Some((Expr::Constant(value.clone()), is_inclusive));
    let overlap = |from: Option<Bound>, to: Option<Bound>| {
        let pairs = [(low.clone(), to), (from, high.clone())];
        Vec::from_iter(pairs.into_iter().filter_map(|(low, high)| Some(in_order(low?, high?))))
    };
    match &level.bound {
        PartitionBound::Range(from, to) => {
            let end = |end: &RangeEnd, is_inclusive| match end {
                RangeEnd::At(value) => at(value, is_inclusive),
                RangeEnd::Least | RangeEnd::Greatest => None,
            };
            overlap(end(&from[0], true), end(&to[0], to.len() > 1))
        }
        PartitionBound::List(values) if low.is_some() || high.is_some() => {
            let is_within = |it| Expr::apply(Op::And, overlap(at(it, true), at(it, true)));
            vec![Expr::apply(Op::Or, values.iter().map(is_within).collect())]
        }
        PartitionBound::List(_) | PartitionBound::Hash { .. } | PartitionBound::Default => vec![],
    }
}

/// Whether there may be a value between two bounds.
fn in_order(low: Bound, high: Bound) -> Expr {
    let comparison = if low.1 && high.1 { Comparison::LessOrEqual } else { Comparison::Less };
    Expr::apply(Op::Compare(comparison), vec![low.0, high.0])
}
