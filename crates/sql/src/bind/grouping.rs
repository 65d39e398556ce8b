//! `GROUP BY`: expressions that were bound over a query's rows are rewritten to be over its groups.

use shardline_value::Result;

use super::scope::Name;
use super::select::position_in;
use crate::bail;
use crate::plan::{Aggregation, Expr, Op, Operator, Plan, Stage};

pub fn has_aggregate(expr: &Expr) -> bool {
    expr.contains(&|expr| matches!(expr, Expr::Apply(Op::Aggregate(_), _)))
}

pub fn group(
    input: Plan,
    mut keys: Vec<Expr>,
    exprs: Vec<&mut Expr>,
    names: &[Name],
) -> Result<Plan> {
    for name in names.iter().filter(|name| !name.determinants.is_empty()) {
        let is_used = exprs.iter().any(|expr| expr.contains(&|part| *part == name.value.expr));
        if is_used && name.determinants.iter().all(|column| keys.contains(column)) {
            position_in(&mut keys, name.value.expr.clone());
        }
    }
    let mut aggregates = Vec::new();
    exprs.into_iter().try_for_each(|expr| regroup(expr, &keys, &mut aggregates, names))?;

    let groups = keys.len();
    let (mut inputs, mut calls) = (keys, Vec::new());
    for aggregate in aggregates {
        let Expr::Apply(Op::Aggregate(mut call), own) = aggregate else { continue };
        let start = inputs.len();
        inputs.extend(own);
        call.arguments = start..start + call.arguments.len();
        call.filter = call.filter.map(|position| start + position);
        call.order.iter_mut().for_each(|key| key.column += start);
        calls.push(*call);
    }
    let width = groups + calls.len();
    let operator = Operator::Aggregate(Aggregation { groups, calls, stage: Stage::Whole });
    Ok(Plan { width, ..input.project(inputs).then(operator) })
}

fn regroup(
    expr: &mut Expr,
    keys: &[Expr],
    aggregates: &mut Vec<Expr>,
    names: &[Name],
) -> Result<()> {
    match (keys.iter().position(|key| key == expr), &mut *expr) {
        (_, Expr::Constant(_) | Expr::Variable(_)) => {}
        (Some(key), _) => *expr = Expr::Column(key),
        (None, Expr::Apply(Op::Aggregate(_), _)) => {
            *expr = Expr::Column(keys.len() + position_in(aggregates, expr.clone()));
        }
        (None, Expr::Apply(_, arguments)) => {
            arguments
                .iter_mut()
                .try_for_each(|argument| regroup(argument, keys, aggregates, names))?;
        }
        (None, Expr::Column(_)) => {
            let name = names.iter().rfind(|name| name.value.expr == *expr);
            let parts = name.into_iter().flat_map(|name| name.table.iter().chain([&name.name]));
            bail!(
                GROUPING_ERROR,
                "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                parts.cloned().collect::<Vec<_>>().join(".")
            )
        }
    }
    Ok(())
}
