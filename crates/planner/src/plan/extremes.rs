//! `min` and `max` of an indexed column need only the row at that end of the index.

use super::pushdown::prefer_order;
use super::{Expr, Op, Operator, Order, Plan, SortKey};
use crate::cache::Database;

/// Takes a plan whose conditions have been pushed down.
pub fn read_only_ends(database: &Database, plan: &mut Plan) {
    let (Operator::Aggregate(aggregation), [input]) = (&plan.operator, &mut plan.inputs[..]) else {
        return;
    };
    let ends = aggregation.calls.iter().filter(|_| aggregation.groups == 0).map(|call| {
        let is_descending = call.aggregate.extreme().filter(|_| call.filter.is_none())?.is_gt();
        first_rows(database, input, call.arguments.start, is_descending)
    });
    // Each call sees the others' rows too, which cannot be beyond its own.
    let append = |a, b| Plan { operator: Operator::Append, inputs: vec![a, b], width: input.width };
    if let Some(ends) =
        ends.collect::<Option<Vec<_>>>().and_then(|it| it.into_iter().reduce(append))
    {
        *input = ends;
    }
}

/// Some of a plan's rows, among which is the first by a column. `None` if that would take a sort.
fn first_rows(
    database: &Database,
    plan: &Plan,
    column: usize,
    is_descending: bool,
) -> Option<Plan> {
    let column = match &plan.operator {
        Operator::Scan(scan) if !scan.locks_explicitly() => {
            let (table, mut scan) = (&database.schema.tables[&scan.table], scan.clone());
            if !scan.searches(table) {
                return None;
            } else if !table.columns[column].not_null {
                scan.conditions.push(Expr::Apply(Op::IsNull, vec![Expr::Column(column)]).negated());
            }
            let keys = vec![SortKey { column, is_descending, nulls_first: is_descending }];
            let mut rows = Plan::leaf(Operator::Scan(scan), plan.width);
            prefer_order(database, &mut rows, &keys);
            let Operator::Scan(scan) = &rows.operator else { return None };
            scan.clone().try_order(table, &keys, true).then_some(())?;
            let first =
                Order { keys, count: Expr::constant(1), offset: Expr::NULL, is_partial: false };
            return Some(rows.then(Operator::Order(Box::new(first))));
        }
        Operator::Project(exprs) if exprs.iter().all(Expr::is_movable) => {
            exprs[column].as_column()?
        }
        Operator::Append => column,
        _ => return None,
    };
    let inputs = plan.inputs.iter().map(|it| first_rows(database, it, column, is_descending));
    Some(Plan { operator: plan.operator.clone(), inputs: inputs.collect::<Option<_>>()?, ..*plan })
}
