//! Partial indexes, which serve only the scans whose conditions imply their predicates.

use super::access_path::restricted;
use super::implication::{implication, implies};
use super::pushdown::prefer_order;
use super::{Expr, Op, Operator, Plan, Scan};
use crate::cache::{Database, Relation};

/// Whether every row that meets some conditions has true in the column for an index's `WHERE`.
pub fn meets_predicate(relation: &Relation, conditions: &[Expr], column: usize) -> bool {
    conditions.contains(&Expr::Column(column))
        || implies(&spelt_out(relation, conditions), &relation.predicate(column))
}

/// With the expressions that hidden columns stand for.
fn spelt_out(relation: &Relation, conditions: &[Expr]) -> Vec<Expr> {
    conditions.iter().map(|it| it.clone().with_columns(|at| relation.value_of(at))).collect()
}

/// Where the parameters decide whether an index can serve, plans both ways, each behind a guard.
/// The operators that would run beside the scan are planned twice with it.
pub fn choose_at_run_time(database: &Database, plan: &mut Plan) {
    let Some((test, indexed)) = by_partial_index(database, plan) else {
        return plan.inputs.iter_mut().for_each(|input| choose_at_run_time(database, input));
    };
    let fails = Expr::Apply(Op::IsDistinct, vec![test.clone(), Expr::constant(true)]);
    let guarded = |(plan, test): (Plan, _)| plan.then(Operator::Guard(vec![test]));
    let inputs = [(indexed, test), (plan.clone(), fails)].map(guarded).into();
    *plan = Plan { operator: Operator::Append, inputs, width: plan.width };
}

/// Whether it is the way without the index.
pub fn is_fallback(plan: &Plan) -> bool {
    matches!(&plan.operator, Operator::Guard(it) if matches!(it[..], [Expr::Apply(Op::IsDistinct, _)]))
}

fn by_partial_index(database: &Database, plan: &Plan) -> Option<(Expr, Plan)> {
    let scan = scan_below(plan)?;
    let relation = database.relation(scan.table).ok()?;
    let table = &relation.table;
    if table.is_reference() || scan.is_selective(table) {
        return None;
    }
    let choices = table.indexes.iter().enumerate().filter_map(|(position, index)| {
        let (column, mut conditions) = (table.predicate_column(index)?, scan.all_conditions(table));
        let test = implication(&spelt_out(&relation, &conditions), &relation.predicate(column));
        if matches!(test, Expr::Constant(_)) {
            return None;
        }
        conditions.push(Expr::Column(column));
        let whole = Scan { prefix: Vec::new(), conditions: Vec::new(), ..scan.clone() };
        let indexed = with_leaf(database, plan, restricted(&relation, &whole, conditions));
        let cost = scan_below(&indexed).filter(|it| it.index == Some(position))?.cost(table);
        Some((cost, (test, indexed)))
    });
    choices.min_by_key(|(cost, _)| *cost).map(|(_, choice)| choice)
}

fn scan_below(plan: &Plan) -> Option<&Scan> {
    match &plan.operator {
        Operator::Scan(scan) => Some(scan),
        Operator::Project(_)
        | Operator::Filter(_)
        | Operator::Order(_)
        | Operator::Aggregate(_)
            if plan.operator.exprs().into_iter().all(Expr::is_movable) =>
        {
            scan_below(&plan.inputs[0])
        }
        _ => None,
    }
}

fn with_leaf(database: &Database, plan: &Plan, leaf: Plan) -> Plan {
    let Some(input) = plan.inputs.first() else { return leaf };
    let mut input = with_leaf(database, input, leaf);
    if let Operator::Order(order) = &plan.operator
        && order.can_be_shared_out()
    {
        prefer_order(database, &mut input, &order.keys);
    }
    Plan { operator: plan.operator.clone(), inputs: vec![input], width: plan.width }
}
