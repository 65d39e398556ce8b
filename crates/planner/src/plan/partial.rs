//! Indexes that serve a scan only for some values of its parameters: a partial one if those imply its
//! predicate, and any for `LIKE` if the pattern does not begin with a wildcard.

use super::access_path::restricted;
use super::implication::{implication, implies};
use super::pushdown::prefer_order;
use super::search::start_of_pattern;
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
    let Some((test, indexed)) = by_index(database, plan) else {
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

fn by_index(database: &Database, plan: &Plan) -> Option<(Expr, Plan)> {
    let scan = scan_below(plan)?;
    let relation = database.relation(scan.table).ok()?;
    let table = &relation.table;
    if table.is_reference() || scan.is_selective(table) {
        return None;
    }
    let conditions = scan.all_conditions(table);
    let by_predicate = table.indexes.iter().enumerate().filter_map(|(position, index)| {
        let column = table.predicate_column(index)?;
        let test = implication(&spelt_out(&relation, &conditions), &relation.predicate(column));
        (!matches!(test, Expr::Constant(_))).then_some((test, Expr::Column(column), Some(position)))
    });
    let by_pattern =
        conditions.iter().filter(|_| scan.text_start(table).is_none()).filter_map(|it| {
            let (start, implied) = start_of_pattern(table, it, *it.columns().first()?)?;
            Some((Expr::equal(start, Expr::constant("")).negated(), implied, None))
        });
    let choices = by_predicate.chain(by_pattern).filter_map(|(test, implied, index)| {
        let conditions = conditions.iter().cloned().chain([implied]).collect();
        let whole = Scan { prefix: Vec::new(), conditions: Vec::new(), ..scan.clone() };
        let indexed = with_leaf(database, plan, restricted(&relation, &whole, conditions));
        let uses_it = |it: &&Scan| match index {
            Some(_) => it.index == index,
            None => it.text_start(table).is_some(),
        };
        let cost = scan_below(&indexed).filter(uses_it)?.cost(table);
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
