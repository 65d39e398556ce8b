//! Keeps a condition from raising an error that another condition was written to prevent.
//!
//! Later passes take conditions out of their order: they work out keys before reading any row, and
//! send whatever they can to the rows ahead of calls of users' functions.

use shardline_value::{Cast, Coercion, Value};

use super::command::calls_change_rows;
use super::conditions::take_last;
use super::{Expr, JoinKind, Op, Operator, Plan};
use crate::cache::Database;

pub fn remove_fences(plan: &mut Plan) {
    plan.visit_plans_mut(&mut |plan| {
        loop {
            *plan = match &mut plan.operator {
                Operator::Project(exprs) if plan.inputs[0].is_fence() => {
                    plan.inputs[0].inputs.remove(0).project(std::mem::take(exprs))
                }
                Operator::Let(variables) if variables.is_empty() => plan.inputs.remove(0),
                _ => return,
            };
        }
    });
}

pub fn fold_constants(plan: &mut Plan) {
    plan.visit_plans_mut(&mut |plan| {
        plan.operator.exprs_mut().into_iter().for_each(|expr| expr.visit_mut(&mut fold));
    });
}

/// PostgreSQL runs neither side of a join if constants alone leave one without rows. Here the left
/// side runs first, so if its functions write, it takes such conditions over from the right.
pub fn guard_joins(database: &Database, plan: &mut Plan) {
    plan.visit_plans_mut(&mut |plan| {
        if !needs_both_sides(plan) {
            return;
        }
        let guards = constant_conditions(&plan.inputs[1]);
        let left = &mut plan.inputs[0];
        if !guards.is_empty() && !left.writes_anywhere() && calls_change_rows(database, left) {
            *left = std::mem::replace(left, Plan::row(Vec::new())).filter(guards);
        }
    });
}

/// Whether it is a join that has no rows if either side has none, and whose sides are independent.
fn needs_both_sides(plan: &Plan) -> bool {
    matches!(&plan.operator, Operator::Join(join)
        if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) && join.lateral.is_empty())
}

/// The conditions on constants and parameters without which a plan has no rows.
fn constant_conditions(plan: &Plan) -> Vec<Expr> {
    let own = match &plan.operator {
        Operator::Filter(conditions) => &conditions[..],
        Operator::Project(_) => &[],
        Operator::Join(join) if needs_both_sides(plan) => &join.conditions,
        _ => return Vec::new(),
    };
    let own = own.iter().filter(|it| it.is_steady() && it.is_immutable() && !may_fail(it));
    own.cloned().chain(plan.inputs.iter().flat_map(constant_conditions)).collect()
}

pub fn order_conditions(database: &Database, plan: &mut Plan) {
    plan.visit_plans_mut(&mut |plan| {
        let conditions = match &mut plan.operator {
            Operator::Filter(conditions) => conditions,
            Operator::Join(join) => &mut join.conditions,
            // PostgreSQL keeps an upsert's in their order, but for constants.
            Operator::Write(write) => {
                return write.conditions.sort_by_key(|it| !matches!(it, Expr::Constant(_)));
            }
            _ => return,
        };
        guard_values(conditions);
        let last = take_last(database, conditions);
        keep_behind_calls(conditions);
        conditions.extend(last);
    });
}

/// Drops the arguments that cannot affect a result, and their errors with them, as PostgreSQL does.
fn fold(expr: &mut Expr) {
    let Expr::Apply(op, arguments) = expr else { return };
    let decisive = match op {
        Op::Compare(_) | Op::Not => Value::Null,
        Op::Function(function) if function.is_strict() => Value::Null,
        Op::And => false.into(),
        Op::Or => true.into(),
        _ => return,
    };
    if arguments.iter().any(|argument| matches!(argument, Expr::Constant(it) if *it == decisive)) {
        *expr = Expr::Constant(decisive);
    }
}

/// Tests the conditions that need no row first. In `x <> 0 AND id = 4 / x`, the key is NULL unless
/// they hold.
fn guard_values(conditions: &mut Vec<Expr>) {
    fn guard(expr: &mut Expr, test: &Expr) {
        if expr.is_steady() && may_fail(expr) {
            *expr = Expr::Apply(Op::Case, vec![test.clone(), expr.clone(), Expr::NULL]);
        } else if let Expr::Apply(_, arguments) = expr {
            arguments.iter_mut().for_each(|argument| guard(argument, test));
        }
    }
    let guards: Vec<Expr> = conditions.extract_if(.., |condition| condition.is_steady()).collect();
    if !guards.is_empty() {
        let test = Expr::Apply(Op::And, guards.clone());
        conditions.iter_mut().for_each(|condition| guard(condition, &test));
        conditions.splice(0..0, guards);
    }
}

/// In `is_number(v) AND v::int > 1`, makes the cast part of the condition with the call.
fn keep_behind_calls(conditions: &mut Vec<Expr>) {
    let is_test = |expr: &Expr| matches!(expr, Expr::Apply(Op::Routine(_), _));
    let Some(first) = conditions.iter().position(|condition| condition.contains(&is_test)) else {
        return;
    };
    let fails_on_rows = |expr: &Expr| can_raise(expr) && !expr.uses_only(|_| false);
    let is_held =
        |condition: &mut Expr| condition.contains(&is_test) || condition.contains(&fails_on_rows);
    let held: Vec<Expr> = conditions.extract_if(first.., is_held).collect();
    conditions.push(Expr::Apply(Op::And, held));
}

pub fn may_fail(expr: &Expr) -> bool {
    expr.contains(&can_raise)
}

/// Whether its outermost operation can fail. The functions that are listed often name keys.
fn can_raise(expr: &Expr) -> bool {
    match expr {
        Expr::Apply(Op::Cast(cast), _) => {
            Cast::find(cast.source(), cast.target(), Coercion::Implicit).is_none()
        }
        Expr::Apply(Op::Function(function), _) => {
            !["lower", "upper", "now", "~~"].contains(&function.name())
        }
        _ => false,
    }
}
