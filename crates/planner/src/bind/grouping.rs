//! `GROUP BY`: expressions that were bound over a query's rows are rewritten to be over its groups.

use shardline_value::{Result, Type};

use super::factor::are_twins;
use super::scope::Name;
use super::select::position_in;
use super::{Binder, Typed};
use crate::bail;
use crate::catalog::{Object, Table};
use crate::plan::{AggregateCall, Aggregation, Expr, Op, Operator, Plan, Stage};

pub fn has_aggregate(expr: &Expr) -> bool {
    expr.contains(&|expr| matches!(expr, Expr::Apply(Op::Aggregate(_) | Op::Grouping, _)))
}

impl Binder<'_> {
    /// Adds to the keys the columns that are used and that a primary key among them determines.
    pub(super) fn add_determined(&mut self, keys: &mut Vec<Expr>, exprs: &[&mut Expr]) {
        for name in self.level().names.clone().iter().filter(|it| !it.determinants.is_empty()) {
            let others =
                name.current_row.iter().flat_map(|row| row.expr.columns()).map(Expr::Column);
            for value in others.chain([name.value.expr.clone()]) {
                let is_used = exprs.iter().any(|expr| is_ungrouped(expr, &value, keys));
                if is_used && name.determinants.iter().all(|column| keys.contains(column)) {
                    keys.push(value);
                    let table =
                        name.origin.and_then(|(id, _)| self.database.schema.tables.get(&id));
                    if let Some(key) = table.and_then(Table::primary_key) {
                        self.depend_on(Object::Whole(key.id));
                    }
                }
            }
        }
    }

    /// A volatile subquery that is written like a key is not that key. As in PostgreSQL, it runs
    /// again, for the first row of each group.
    pub(super) fn give_twins_a_row(&mut self, expr: &mut Expr, keys: &[Expr]) -> Result<()> {
        if !expr.is_volatile() || keys.contains(expr) {
            return Ok(());
        }
        if keys.iter().any(|key| are_twins(key, expr)) {
            // Values of any type are gathered alike.
            let any = vec![Typed::new(Expr::NULL, Type::TEXT)];
            let (aggregate, ..) = self.built_in_aggregate("array_agg", any)?;
            let (arguments, order) = (0..1, Vec::new());
            let call =
                AggregateCall { aggregate, arguments, filter: None, is_distinct: false, order };
            expr.visit_mut(&mut |part| {
                if part.as_column().is_some() && !keys.contains(part) {
                    let all =
                        Expr::Apply(Op::Aggregate(Box::new(call.clone())), vec![part.clone()]);
                    *part = Expr::Apply(Op::Element, vec![all, Expr::constant(1)]);
                }
            });
        } else if let Expr::Apply(op, arguments) = expr
            && !matches!(op, Op::Aggregate(_) | Op::Grouping)
        {
            arguments.iter_mut().try_for_each(|it| self.give_twins_a_row(it, keys))?;
        }
        Ok(())
    }
}

fn is_ungrouped(expr: &Expr, column: &Expr, keys: &[Expr]) -> bool {
    match expr {
        _ if keys.contains(expr) => false,
        Expr::Apply(Op::Aggregate(_), _) => false,
        Expr::Apply(_, arguments) => arguments.iter().any(|it| is_ungrouped(it, column, keys)),
        _ => expr == column,
    }
}

pub fn group(
    mut input: Plan,
    keys: Vec<Expr>,
    exprs: Vec<&mut Expr>,
    names: &[Name],
) -> Result<Plan> {
    // Calls are made in the order of the select list, not that of the keys.
    let mut calling = Vec::new();
    for expr in exprs.iter().map(|it| &**it).chain(&keys) {
        if expr.is_volatile() && keys.contains(expr) {
            position_in(&mut calling, expr.clone());
        }
    }
    let are_in_order = keys.iter().filter(|it| it.is_volatile()).eq(&calling);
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
    // As in PostgreSQL, a volatile key is not worked out again within an aggregate.
    let is_subquery = |it: &Expr| matches!(it, Expr::Apply(Op::Subquery(_), _));
    let is_shared = |key: &Expr| {
        !key.contains(&is_subquery)
            && inputs[groups..].iter().any(|it| it.contains(&|part| part == key))
    };
    let shared = Vec::from_iter(calling.into_iter().filter(|it| !are_in_order || is_shared(it)));
    let columns = Vec::from_iter(shared.iter().zip(input.width..));
    inputs.iter_mut().for_each(|it| it.replace_all(&columns));
    let row = (0..input.width).map(Expr::Column).chain(shared).collect();
    input = input.project(row);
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
            // Equal aggregates share their work, unless that would spare a call.
            let known = aggregates.iter().position(|it| it == expr && !it.is_volatile());
            let column = Expr::Column(keys.len() + known.unwrap_or(aggregates.len()));
            let aggregate = std::mem::replace(expr, column);
            aggregates.extend(known.is_none().then_some(aggregate));
        }
        (None, Expr::Apply(Op::Grouping, _)) => bail!(
            GROUPING_ERROR,
            "arguments to GROUPING must be grouping expressions of the associated query level"
        ),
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
