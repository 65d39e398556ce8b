//! Has conditions rule rows out before a function with effects is called for them.
//!
//! `pushdown` moves only the conditions that can be evaluated anywhere. Here, in the few plans that
//! have calls with effects, the others are moved below those calls too, as in PostgreSQL.

use std::mem::{replace, take};

use shardline_value::Result;

use super::command::Effects;
use super::{Expr, Join, JoinKind, Op, Operator, Order, Plan, Slot, Slots};
use crate::cache::Database;
use crate::catalog::Schema;
use crate::refuse;

pub fn test_before_effects(database: &Database, slots: &mut Slots, plan: &mut Plan) -> Result<()> {
    if Effects::of(database, plan).calls_have_effects {
        let mut reads_ahead = false;
        plan.visit_plans(&mut |plan| reads_ahead |= limits_a_window_over_writes(database, plan));
        if reads_ahead {
            refuse!("LIMIT over a window function whose rows come from a function that writes");
        }
        let mut is_tested = false;
        plan.visit_plans(&mut |plan| is_tested |= tests_writes_beside_a_window(database, plan));
        if is_tested {
            refuse!("a condition on a subquery that has a window and a function that writes");
        }
        if repeats_a_subquery(database, plan, &[]) {
            refuse!(
                "a subquery with effects that takes nothing from the rows, within one that does,"
            );
        }
        Sinker { database, slots }.visit(plan);
    }
    Ok(())
}

/// For some conditions and some windows PostgreSQL stops early, and for others it makes every call.
/// Such a subquery's outputs have been pinned by the binder.
fn tests_writes_beside_a_window(database: &Database, plan: &Plan) -> bool {
    let has_conditions = match &plan.operator {
        Operator::Filter(_) => true,
        Operator::Join(join) => !join.conditions.is_empty(),
        _ => false,
    };
    let is_pinned = |expr: &Expr| matches!(expr, Expr::Apply(Op::Assign(_), _));
    let is_such = |plan: &Plan| {
        matches!(&plan.operator, Operator::Project(exprs) if exprs.iter().any(is_pinned))
            && plan.contains(&|it| matches!(it.operator, Operator::Window(_)))
            && Effects::of(database, plan).calls_change_rows
    };
    has_conditions && plan.contains(&is_such)
}

/// A query that is run for each outer row runs its subqueries anew, where PostgreSQL keeps the
/// results of those that use none of the variables which are `varying` from run to run.
fn repeats_a_subquery(database: &Database, plan: &Plan, varying: &[Slot]) -> bool {
    let repeats = |query: &Plan, varying: &[Slot]| {
        let mut is_steady = !varying.is_empty() && !query.is_repeatable();
        query.visit_exprs(&mut |it| {
            is_steady &= !matches!(it, Expr::Variable(it) if varying.contains(it))
        });
        is_steady && Effects::of(database, query).calls_have_effects
    };
    let mut found = matches!(plan.operator, Operator::With(_)) && repeats(&plan.inputs[0], varying);
    for expr in plan.operator.exprs() {
        expr.visit(&mut |expr| {
            if let Expr::Apply(Op::Subquery(it), _) = expr {
                found |= it.slots.is_empty() && repeats(&it.plan, varying)
                    || repeats_a_subquery(database, &it.plan, &[varying, &it.slots].concat());
            }
        });
    }
    let mut inner = varying.to_vec();
    let first_to_vary = match &plan.operator {
        Operator::Join(join) => {
            inner.extend(join.lateral.iter().map(|it| it.0));
            1
        }
        Operator::Recurse { slot, .. } => {
            inner.push(*slot);
            1
        }
        Operator::Let(variables) if !varying.is_empty() => {
            inner.extend(variables.iter().map(|it| it.0));
            0
        }
        _ => 0,
    };
    found
        || plan.inputs.iter().enumerate().any(|(at, input)| {
            repeats_a_subquery(database, input, if at < first_to_vary { varying } else { &inner })
        })
}

/// A window function reads all its input. PostgreSQL stops at the limit, unless a sort needs it all.
fn limits_a_window_over_writes(database: &Database, mut plan: &Plan) -> bool {
    if !matches!(&plan.operator, Operator::Order(it) if it.count != Expr::NULL && it.keys.is_empty())
    {
        return false;
    }
    let mut is_under_window = false;
    while let [input] = &plan.inputs[..] {
        plan = input;
        match &plan.operator {
            Operator::Window(_) => is_under_window = true,
            Operator::Project(_) | Operator::Filter(_) | Operator::Let(_) => {
                let mut exprs = plan.operator.exprs().into_iter();
                if is_under_window
                    && exprs.any(|it| Effects::of_expr(database, it).calls_change_rows)
                {
                    return true;
                }
            }
            Operator::Join(_) | Operator::Append => break,
            _ => return false,
        }
    }
    is_under_window && Effects::of(database, plan).calls_change_rows
}

/// Takes out the conditions that must come after the others: those with effects, and those which
/// were written after one and could see what it does.
pub fn take_last(database: &Database, conditions: &mut Vec<Expr>) -> Vec<Expr> {
    let mut follows_effect = false;
    let is_last = |condition: &mut Expr| {
        let effects = Effects::of_expr(database, condition);
        follows_effect |= effects.calls_have_effects;
        effects.calls_have_effects || follows_effect && effects.calls_see_latest()
    };
    conditions.extract_if(.., is_last).collect()
}

/// Whether a column of the plan's rows is in a key or an index of its table.
pub fn is_indexed(schema: &Schema, plan: &Plan, column: usize) -> bool {
    match (&plan.operator, &plan.inputs[..]) {
        (Operator::Scan(scan), _) => {
            let mut indexes = schema.tables[&scan.table].indexes.iter();
            indexes.any(|index| index.columns.contains(&column))
        }
        (Operator::Project(exprs), [input]) => {
            exprs[column].as_column().is_some_and(|it| is_indexed(schema, input, it))
        }
        (Operator::Join(_), [left, right, ..]) if column >= left.width => {
            is_indexed(schema, right, column - left.width)
        }
        (Operator::Filter(_) | Operator::Append | Operator::Join(_), [input, ..]) => {
            is_indexed(schema, input, column)
        }
        _ => false,
    }
}

struct Sinker<'a> {
    database: &'a Database,
    slots: &'a mut Slots,
}

impl Sinker<'_> {
    /// Inner ones first, so that the conditions of an outer query follow theirs.
    fn visit(&mut self, plan: &mut Plan) {
        plan.inputs.iter_mut().for_each(|input| self.visit(input));
        for expr in plan.operator.exprs_mut() {
            expr.visit_mut(&mut |expr| {
                if let Expr::Apply(Op::Subquery(subquery), _) = expr {
                    self.visit(&mut subquery.plan);
                }
            });
        }
        if !self.has_effects(plan) || plan.writes() {
            return;
        }
        let whole = replace(plan, Plan::row(Vec::new()));
        *plan = match &whole.operator {
            Operator::Filter(_) if !whole.rechecks() => self.filter(whole),
            Operator::Join(join) if join.kind == JoinKind::Inner => self.inner_join(whole),
            Operator::Order(order) if order.count != Expr::NULL => self.sorted_first(whole),
            _ => whole,
        };
    }

    fn has_effects(&self, plan: &Plan) -> bool {
        // A query of `WITH` that is still read lazily may be what has them.
        let effects = Effects::of(self.database, plan);
        effects.calls_have_effects || !effects.common_tables.is_empty()
    }

    fn filter(&mut self, mut plan: Plan) -> Plan {
        let Operator::Filter(mut conditions) = plan.operator else { return plan };
        let once = conditions.extract_if(.., |it| is_tested_once(it)).collect();
        let input = plan.inputs.remove(0);
        let plan = conditions.into_iter().fold(input, |plan, it| self.sink(plan, it));
        self.gated(plan, once)
    }

    fn inner_join(&mut self, mut plan: Plan) -> Plan {
        let Operator::Join(join) = &mut plan.operator else { return plan };
        take(&mut join.conditions).into_iter().fold(plan, |plan, it| self.sink(plan, it))
    }

    /// The rows of `plan` for which the condition holds.
    fn sink(&mut self, mut plan: Plan, condition: Expr) -> Plan {
        let below = Vec::from_iter(plan.inputs.iter().map(|input| self.has_effects(input)));
        let width = plan.inputs.first().map_or(0, |input| input.width);
        // One that needs no row is still evaluated for each.
        let has_row = !condition.uses_only(|_| false);
        let is_left = has_row && condition.uses_only(|column| column < width);
        let is_right = has_row && condition.uses_only(|column| column >= width);
        let has_effects = self.has_effects(&plan);
        let (input, condition) = match &mut plan.operator {
            Operator::Filter(_) if below[0] && has_row => (0, condition),
            Operator::Filter(own) => {
                self.add(own, condition);
                return plan;
            }
            Operator::Join(join)
                if join.kind != JoinKind::Full && is_left && below.contains(&true) =>
            {
                (0, condition)
            }
            Operator::Join(join) if join.kind == JoinKind::Left && is_left && has_effects => {
                (0, condition)
            }
            Operator::Join(join) if join.kind == JoinKind::Inner && is_right && below[1] => {
                (1, condition.with_columns(|column| Expr::Column(column - width)))
            }
            Operator::Join(join) if join.kind == JoinKind::Inner && has_effects => {
                self.add(&mut join.conditions, condition);
                return plan;
            }
            Operator::Join(join) if join.kind == JoinKind::Inner && condition.is_movable() => {
                join.conditions.push(condition);
                return plan;
            }
            _ if !has_effects || !has_row => return plan.filter(vec![condition]),
            Operator::Project(exprs)
                if condition.may_be_copied()
                    && condition.uses_only(|it| exprs[it].is_movable()) =>
            {
                (0, condition.with_columns(|column| exprs[column].clone()))
            }
            Operator::Append | Operator::Intersect { .. } if condition.may_be_copied() => {
                let inputs = take(&mut plan.inputs).into_iter();
                plan.inputs = inputs.map(|input| self.sink(input, condition.clone())).collect();
                return plan;
            }
            Operator::Expand(..) if is_left => (0, condition),
            Operator::Order(order) if !order.is_limited() => (0, condition),
            Operator::Let(_) => (0, condition),
            _ => return plan.filter(vec![condition]),
        };
        let inner = plan.inputs.remove(input);
        plan.inputs.insert(input, self.sink(inner, condition));
        plan
    }

    fn add(&self, conditions: &mut Vec<Expr>, condition: Expr) {
        conditions.push(condition);
        let last = take_last(self.database, conditions);
        conditions.extend(last);
    }

    /// Runs the plan only if conditions that need no row hold. It is the lateral side of a join with
    /// their answer.
    fn gated(&mut self, plan: Plan, conditions: Vec<Expr>) -> Plan {
        if conditions.is_empty() {
            return plan;
        }
        let cases = conditions.into_iter().flat_map(|condition| {
            let fails = Expr::Apply(Op::IsDistinct, vec![condition, Expr::constant(true)]);
            [fails, Expr::constant(false)]
        });
        let answer = Expr::Apply(Op::Case, cases.chain([Expr::constant(true)]).collect());
        let gate = Plan::row(vec![answer]).filter(vec![Expr::Column(0)]);
        let lateral = vec![(self.slots.take(), Expr::Column(0))];
        let columns = (1..=plan.width).map(Expr::Column).collect();
        gate.join(Join { lateral, ..Join::new(JoinKind::Inner, Vec::new()) }, plan).project(columns)
    }

    /// In `WHERE claim(id) ORDER BY id LIMIT 1`, PostgreSQL follows the index and stops at the first
    /// row that passes. So the calls come between the sort and the limit.
    fn sorted_first(&mut self, mut plan: Plan) -> Plan {
        let (Operator::Order(order), [input]) = (&mut plan.operator, &mut plan.inputs[..]) else {
            return plan;
        };
        if let (Operator::Filter(conditions), [rows]) = (&mut input.operator, &mut input.inputs[..])
            && order
                .keys
                .first()
                .is_some_and(|it| is_indexed(&self.database.schema, rows, it.column))
        {
            let last = take_last(self.database, conditions);
            if !last.is_empty() {
                let (keys, count, offset) = (take(&mut order.keys), Expr::NULL, Expr::NULL);
                let sort = Operator::Order(Box::new(Order { keys, count, offset, ..**order }));
                *input = replace(input, Plan::row(Vec::new())).then(sort).filter(last);
            }
        }
        plan
    }
}

/// Whether a condition has the same answer for every row.
pub fn is_tested_once(condition: &Expr) -> bool {
    match condition {
        Expr::Column(_) => false,
        Expr::Constant(_) | Expr::Variable(_) | Expr::Apply(Op::Once(_), _) => true,
        Expr::Apply(op, arguments) => !op.is_volatile() && arguments.iter().all(is_tested_once),
    }
}
