//! Subqueries that are run again, or written again.

use super::slots::visit_slots;
use super::{Expr, Op, Operator, Plan, Slot, Slots, Subquery, SubqueryKind, only_reads};
use crate::cache::Database;

/// What runs once although its query is run for each outer row, if it takes nothing from those rows.
#[derive(Clone, Copy, PartialEq)]
pub enum Kept {
    /// Volatile ones. One with effects has been refused.
    Subqueries,
    /// Volatile ones, which the binder has fenced.
    CallsInFrom,
    /// Other subqueries, if they read tables.
    Reads,
}

pub fn keep_once(database: &Database, slots: &mut Slots, plan: &mut Plan, what: Kept) {
    // Naming any outer row is the usual way to have such a subquery run again.
    let mut of_rows = Vec::new();
    plan.visit_plans_mut(&mut |plan| {
        let mut is_wanted = false;
        of_rows.extend(slots_for_rows(&plan.operator));
        for_each_repeated(plan, &mut |query| is_wanted |= has_volatile_call(database, query));
        if !is_wanted {
            return;
        }
        let varying = [slots_set_in(plan), of_rows.clone()].concat();
        let mut keeper = Keeper { database, slots, what, varying, kept: Vec::new() };
        for_each_repeated(plan, &mut |query| keeper.visit(query));
        *plan = std::mem::replace(plan, Plan::row(Vec::new())).with_variables(keeper.kept);
    });
}

/// Keeps the values of [`Kept::Reads`], each as far out as the variables that it needs allow.
pub fn keep_reads(database: &Database, slots: &mut Slots, plan: &mut Plan) {
    let mut is_wanted = false;
    plan.visit_plans_mut(&mut |plan| {
        for_each_repeated(plan, &mut |query| {
            if !is_wanted {
                query.visit_exprs(&mut |it| {
                    is_wanted |=
                        matches!(it, Expr::Apply(Op::Subquery(it), _) if it.slots.is_empty())
                })
            }
        })
    });
    if !is_wanted || !plan.reads_tables(database) {
        return;
    }
    let (what, varying) = (Kept::Reads, slots_set_in(plan));
    let mut keeper = Keeper { database, slots, what, varying, kept: Vec::new() };
    keeper.lift_from_exists(plan);
    keeper.visit_repeated(plan);
    let mut kept = keeper.kept;
    keep_reads_within(database, slots, plan);
    kept.iter_mut().for_each(|(_, value)| keep_reads_of(database, slots, value));
    *plan = std::mem::replace(plan, Plan::row(Vec::new())).with_variables(kept);
}

/// Looks again wherever more variables have been set.
fn keep_reads_within(database: &Database, slots: &mut Slots, plan: &mut Plan) {
    plan.operator.exprs_mut().into_iter().for_each(|it| keep_reads_of(database, slots, it));
    let sets_variables = match &plan.operator {
        Operator::Join(join) => !join.lateral.is_empty(),
        other => matches!(other, Operator::Let(_) | Operator::With(_) | Operator::Recurse { .. }),
    };
    for input in &mut plan.inputs {
        match sets_variables {
            true => keep_reads(database, slots, input),
            false => keep_reads_within(database, slots, input),
        }
    }
}

fn keep_reads_of(database: &Database, slots: &mut Slots, expr: &mut Expr) {
    expr.visit_mut(&mut |part| {
        if let Expr::Apply(Op::Subquery(subquery), _) = part {
            keep_reads(database, slots, &mut subquery.plan);
        }
    });
}

fn has_no_rows_to_spare(subquery: &Subquery) -> bool {
    let mut top = &subquery.plan;
    while let Operator::Project(_) = top.operator {
        top = &top.inputs[0];
    }
    subquery.kind != SubqueryKind::Scalar
        || matches!(&top.operator, Operator::Aggregate(it) if it.groups == 0)
}

/// A join tests its inner rows even if there is no outer one, and would then raise a needless error.
fn cannot_fail(expr: &Expr) -> bool {
    let Expr::Apply(Op::Subquery(subquery), _) = expr else { return false };
    let mut is_safe = has_no_rows_to_spare(subquery);
    subquery.plan.visit_exprs(&mut |part| {
        if let Expr::Apply(Op::Subquery(inner), _) = part {
            is_safe &= has_no_rows_to_spare(inner);
        } else if let Expr::Apply(op, _) = part {
            is_safe &= matches!(
                op,
                Op::Compare(_)
                    | Op::And
                    | Op::Or
                    | Op::Not
                    | Op::IsNull
                    | Op::InSorted
                    | Op::Coalesce
            );
        }
    });
    is_safe
        && !subquery
            .plan
            .contains(&|it| matches!(it.operator, Operator::Order(_) | Operator::Expand(..)))
}

fn is_plain_read(database: &Database, expr: &Expr) -> bool {
    matches!(expr, Expr::Apply(Op::Subquery(it), _) if it.slots.is_empty()
        && it.plan.reads_tables(database)
        && !it.plan.writes_or_locks()
        && !has_volatile_call(database, &it.plan)
        && only_reads(database, &it.plan))
}

/// The variables by which an operator hands its rows to the queries within it.
fn slots_for_rows(operator: &Operator) -> Vec<Slot> {
    let mut slots = match operator {
        Operator::Join(join) => join.lateral.iter().map(|it| it.0).collect(),
        _ => Vec::new(),
    };
    for expr in operator.exprs() {
        expr.visit(&mut |expr| {
            if let Expr::Apply(Op::Subquery(subquery), _) = expr {
                slots.extend(&subquery.slots);
            }
        });
    }
    slots
}

/// Visits the queries that the plan's own operator may run several times.
fn for_each_repeated(plan: &mut Plan, visitor: &mut dyn FnMut(&mut Plan)) {
    match &plan.operator {
        Operator::Join(join) if !join.lateral.is_empty() => visitor(&mut plan.inputs[1]),
        Operator::Recurse { .. } => visitor(&mut plan.inputs[1]),
        _ => {}
    }
    for expr in plan.operator.exprs_mut() {
        expr.visit_mut(&mut |expr| match expr {
            Expr::Apply(Op::Subquery(it), _) if !it.slots.is_empty() => visitor(&mut it.plan),
            _ => {}
        });
    }
}

fn is_volatile_subquery(database: &Database, expr: &Expr) -> bool {
    matches!(expr, Expr::Apply(Op::Subquery(it), _) if it.slots.is_empty()
        && has_volatile_call(database, &it.plan)
        && only_reads(database, &it.plan))
}

/// Unlike [`Expr::is_volatile`], this goes by how users' functions were declared.
pub fn has_volatile_call(database: &Database, plan: &Plan) -> bool {
    let mut found = false;
    plan.visit_exprs(&mut |part| {
        found |= match part {
            Expr::Apply(Op::Routine(id), _) => {
                !database.function(*id).is_ok_and(|it| it.routine.is_stable)
            }
            Expr::Apply(Op::Subquery(_), _) => false,
            Expr::Apply(op, _) => op.is_volatile(),
            _ => false,
        }
    });
    found
}

impl Plan {
    /// Whether it is repeatable, if users' functions are as stable as they were declared.
    pub fn is_stable(&self, database: &Database) -> bool {
        self.is_repeatable()
            || !self.writes_or_locks()
                && !has_volatile_call(database, self)
                && only_reads(database, self)
    }
}

struct Keeper<'a> {
    database: &'a Database,
    slots: &'a mut Slots,
    what: Kept,
    /// The variables that may change from one run to the next.
    varying: Vec<Slot>,
    kept: Vec<(Slot, Expr)>,
}

impl Keeper<'_> {
    fn visit(&mut self, plan: &mut Plan) {
        shardline_fiber::step(shardline_fiber::ITEM_STEPS);
        if self.what == Kept::CallsInFrom && plan.is_fence() {
            self.keep_call(&mut plan.inputs[0]);
        }
        plan.inputs.iter_mut().for_each(|input| self.visit(input));
        plan.operator.exprs_mut().into_iter().for_each(|expr| self.visit_expr(expr));
    }

    /// Has what an `EXISTS` works out before its rows be worked out before the whole plan. It can then
    /// become a join.
    fn lift_from_exists(&mut self, plan: &mut Plan) {
        plan.inputs.iter_mut().for_each(|input| self.lift_from_exists(input));
        let Operator::Filter(conditions) = &mut plan.operator else { return };
        for mut condition in conditions {
            if let Expr::Apply(Op::Not, negated) = condition {
                condition = &mut negated[0];
            }
            if let Expr::Apply(Op::Subquery(exists), _) = condition
                && exists.kind == SubqueryKind::Exists
                && let query = match exists.plan.operator {
                    Operator::Project(_) => &mut exists.plan.inputs[0],
                    _ => &mut exists.plan,
                }
                && let Operator::Let(variables) = &mut query.operator
                && variables.iter().all(|(_, value)| self.may_lift(value))
            {
                self.varying.retain(|slot| variables.iter().all(|it| it.0 != *slot));
                self.kept.append(variables);
                exists.plan = query.inputs.remove(0).project(Vec::new());
            }
        }
    }

    /// Visits only the outermost of the subqueries that run for each row.
    fn visit_repeated(&mut self, plan: &mut Plan) {
        for_each_repeated(plan, &mut |query| self.visit(query));
        plan.inputs.iter_mut().for_each(|input| self.visit_repeated(input));
        for expr in plan.operator.exprs_mut() {
            expr.visit_mut(&mut |part| match part {
                Expr::Apply(Op::Subquery(it), _) if it.slots.is_empty() => {
                    self.visit_repeated(&mut it.plan)
                }
                _ => {}
            });
        }
    }

    fn may_lift(&self, value: &Expr) -> bool {
        let read = if let Expr::Apply(Op::Once(_), kept) = value { &kept[0] } else { value };
        is_plain_read(self.database, read) && cannot_fail(read) && !self.varies(value)
    }

    fn keep_call(&mut self, call: &mut Plan) {
        let is_call = match &call.operator {
            Operator::Expand(..) => call.inputs[0].as_row().is_some_and(<[_]>::is_empty),
            _ => call.as_row().is_some(),
        };
        let mut parts = call.operator.exprs_mut();
        if is_call && !parts.iter().any(|it| self.varies(it)) {
            parts.retain(|it| it.is_volatile() && !matches!(it, Expr::Apply(Op::Once(_), _)));
            parts.into_iter().for_each(|it| self.keep(it));
        }
    }

    fn keep(&mut self, expr: &mut Expr) {
        let slot = self.slots.take();
        self.kept.push((slot, Expr::NULL));
        *expr = Expr::Apply(Op::Once(slot), vec![std::mem::replace(expr, Expr::NULL)]);
    }

    fn visit_expr(&mut self, expr: &mut Expr) {
        let is_wanted = match self.what {
            Kept::Subqueries => is_volatile_subquery(self.database, expr),
            Kept::Reads => is_plain_read(self.database, expr),
            Kept::CallsInFrom => false,
        };
        if is_wanted && !self.varies(expr) {
            self.keep(expr);
        } else if let Expr::Apply(op, arguments) = expr {
            match op {
                // It is kept further out.
                Op::Once(slot) if !self.varying.contains(slot) => return,
                Op::Subquery(subquery) => self.visit(&mut subquery.plan),
                _ => {}
            }
            arguments.iter_mut().for_each(|argument| self.visit_expr(argument));
        }
    }

    fn varies(&self, expr: &Expr) -> bool {
        let (mut plan, mut varies) = (Plan::row(vec![expr.clone()]), false);
        let own = slots_set_in(&mut plan);
        visit_slots(&mut plan, &mut |it, _| {
            varies |= self.varying.contains(it) && !own.contains(it)
        });
        varies
    }
}

/// A form in which equal subqueries are equal, though each has variables of its own. It cannot be run.
pub fn canonical(subquery: &Expr) -> Plan {
    let mut plan = Plan::row(vec![subquery.clone()]);
    let own = slots_set_in(&mut plan);
    visit_slots(&mut plan, &mut |slot, _| {
        if let Some(at) = own.iter().position(|it| it == slot) {
            *slot = Slot(usize::MAX / 2 + at);
        }
    });
    plan
}

pub(super) fn slots_set_in(plan: &mut Plan) -> Vec<Slot> {
    let mut slots = Vec::new();
    visit_slots(plan, &mut |slot, is_set| slots.extend(is_set.then_some(*slot)));
    slots
}
