//! Finds the statements in which the order of reads and writes shows.
//!
//! Most statements read all that they need and then write one table, and are left as they are. Any
//! other runs as a `Command`, which gives it a snapshot (see `execute::snapshot`) and a queue of
//! events. Where a function could tell, its rows are also written one by one, and the queries of its
//! `WITH` run only when they are read.

use std::rc::Rc;

use super::{Expr, Op, Operator, Plan, Slot, Subquery, SubqueryKind};
use crate::catalog::{Database, Oid};
use crate::plpgsql::Function;

/// What a plan does, in its subqueries and functions too.
#[derive(Default)]
struct Effects {
    /// A table for each of its writes.
    written: Vec<Oid>,
    /// Whether it, or a stable function, reads any table under the statement's snapshot.
    reads: bool,
    /// Whether it has subqueries, calls or a `WITH`, any of which may run after a write.
    has_parts: bool,
    queues_events: bool,
    /// The tables that its volatile functions use.
    used_by_calls: Vec<Oid>,
    calls_change_rows: bool,
    /// Whether a call may have any effect at all, such as drawing from a sequence.
    calls_have_effects: bool,
    common_tables: Vec<Slot>,
}

impl Effects {
    fn of(database: &Database, plan: &Plan) -> Effects {
        let mut effects = Effects::default();
        plan.visit_plans(&mut |plan| effects.add_operator(database, &plan.operator));
        plan.visit_exprs(&mut |expr| {
            if let Expr::Apply(op, _) = expr {
                effects.add_op(database, op);
            }
        });
        effects
    }

    fn add_operator(&mut self, database: &Database, operator: &Operator) {
        match operator {
            Operator::Scan(_) => self.reads = true,
            Operator::With(_) => self.has_parts = true,
            Operator::CommonTable(slot) => self.common_tables.push(*slot),
            Operator::Write(whole) => {
                // Its leaves are written in turn, and must know the rows that it has changed.
                self.has_parts |= whole.leaves.is_some();
                for write in whole.parts() {
                    self.written.push(write.table);
                    for check in write.calling_checks(database) {
                        check.visit(&mut |expr| {
                            if let Expr::Apply(op, _) = expr {
                                self.add_op(database, op)
                            }
                        });
                    }
                    self.queues_events |= write.queues_events(&database.schema);
                    write
                        .triggers
                        .before
                        .iter()
                        .for_each(|&(_, it)| self.add_trigger(database, it));
                }
            }
            Operator::Triggers(triggers) => {
                self.written.extend(triggers.is_on_view.then_some(triggers.relation));
                self.queues_events = true;
                triggers.before.iter().for_each(|&(_, it)| self.add_trigger(database, it));
            }
            _ => {}
        }
    }

    /// One that only looks at its row cannot tell when it runs.
    fn add_trigger(&mut self, database: &Database, trigger: Oid) {
        let is_pure = |it: Rc<Function>| it.footprint.tables.is_empty() && !it.footprint.writes;
        if !database.function(trigger).is_ok_and(is_pure) {
            self.add_op(database, &Op::Routine(trigger.into()));
        }
    }

    fn add_op(&mut self, database: &Database, op: &Op) {
        self.has_parts |= matches!(op, Op::Subquery(_) | Op::Routine(_) | Op::CheckOption(_));
        match op {
            Op::Builtin(builtin) => self.calls_have_effects |= builtin.writes(),
            Op::Routine(routine) => match database.function(*routine) {
                Ok(function) => {
                    let footprint = &function.footprint;
                    self.calls_change_rows |= footprint.changes_rows;
                    self.calls_have_effects |= footprint.writes;
                    match function.routine.is_stable {
                        true => self.reads |= footprint.writes || !footprint.tables.is_empty(),
                        false => self.used_by_calls.extend(&footprint.tables),
                    }
                }
                Err(_) => {
                    (self.reads, self.calls_change_rows, self.calls_have_effects) =
                        (true, true, true)
                }
            },
            _ => {}
        }
    }

    fn calls_can_see(&self, table: Oid) -> bool {
        self.calls_change_rows || self.used_by_calls.contains(&table)
    }

    /// Whether anything but one write may change the table or watch it being changed.
    fn is_shared(&self, table: Oid) -> bool {
        self.calls_can_see(table) || self.written.iter().filter(|&&it| it == table).count() > 1
    }

    fn needs_command(&self) -> bool {
        match self.written.is_empty() {
            true => self.reads && self.calls_change_rows || self.queues_events,
            false => self.has_parts || self.queues_events,
        }
    }
}

/// Settles when each write and each query of `WITH` runs. Says whether it all needs a `Command`.
pub fn order_effects(database: &Database, plan: &mut Plan) -> bool {
    let statement = Effects::of(database, plan);
    let are_writes_ordered = statement.written.iter().any(|&table| statement.is_shared(table));
    plan.visit_plans_mut(&mut |plan| {
        if let Operator::Write(write) = &mut plan.operator {
            write.is_shared = statement.is_shared(write.table);
            let is_watched = write.parts().any(|it| statement.calls_can_see(it.table));
            write.is_row_by_row = is_watched;
        }
        // Outer ones come first, so a query reads only those that have been left lazy.
        while let Operator::With(slot) = plan.operator {
            let query = Effects::of(database, &plan.inputs[0]);
            let mut is_read = false;
            plan.inputs[1]
                .visit_plans(&mut |it| is_read |= it.operator == Operator::CommonTable(slot));
            if !is_read && query.written.is_empty() {
                *plan = plan.inputs.remove(1);
                continue;
            }
            let is_lazy = match query.written.is_empty() {
                true => query.calls_have_effects,
                false => are_writes_ordered,
            };
            if is_lazy || !query.common_tables.is_empty() {
                break;
            }
            run_first(plan, slot);
        }
        if let (Operator::Let(variables), [body]) = (&mut plan.operator, &mut plan.inputs[..]) {
            variables.iter_mut().for_each(|(slot, value)| put_off(database, *slot, value, body));
        }
    });
    statement.needs_command()
}

/// Puts the rows of a `WITH` query in a variable, with which its readers can run on any partition.
fn run_first(plan: &mut Plan, slot: Slot) {
    let (mut body, query) = (plan.inputs.remove(1), plan.inputs.remove(0));
    body.visit_plans_mut(&mut |plan| {
        if plan.operator == Operator::CommonTable(slot) {
            *plan = Plan::unpack(Expr::Variable(slot), plan.width);
        }
    });
    let subquery = Subquery { kind: SubqueryKind::Rows, slots: Vec::new(), plan: query };
    *plan = body
        .with_variables(vec![(slot, Expr::Apply(Op::Subquery(Box::new(subquery)), Vec::new()))]);
}

/// Has a subquery with effects run only when a row needs it, unless it may be what names the rows.
fn put_off(database: &Database, slot: Slot, value: &mut Expr, body: &mut Plan) {
    let Expr::Apply(Op::Subquery(subquery), _) = value else { return };
    let effects = Effects::of(database, &subquery.plan);
    if !effects.written.is_empty()
        || !effects.calls_have_effects && effects.common_tables.is_empty()
    {
        return;
    }
    let (variable, mut is_condition) = (Expr::Variable(slot), false);
    body.visit_plans(&mut |plan| {
        let mut exprs = plan.operator.exprs().into_iter();
        is_condition |= matches!(plan.operator, Operator::Filter(_) | Operator::Join(_))
            && exprs.any(|expr| expr.contains(&|part| *part == variable));
    });
    if is_condition {
        return;
    }
    let once = Expr::Apply(Op::Once(slot), vec![std::mem::replace(value, Expr::NULL)]);
    body.visit_plans_mut(&mut |plan| {
        for expr in plan.operator.exprs_mut() {
            expr.visit_mut(&mut |part| {
                if *part == variable {
                    *part = once.clone();
                }
            });
        }
    });
}
