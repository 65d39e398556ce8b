//! Finds the statements in which the order of reads and writes shows.
//!
//! Most statements read all that they need and then write one table, and are left as they are. Any
//! other runs as a `Command`, which gives it a snapshot (see `execute::snapshot`) and a queue of
//! events. Where a function could tell, its rows are also written one by one, and the queries of its
//! `WITH` run only when they are read.

use std::rc::Rc;

use super::conditions::{is_indexed, is_tested_once};
use super::{Comparison, Expr, Footprint, Op, Operator, Plan, Slot, Subquery, SubqueryKind};
use crate::cache::Database;
use crate::catalog::{Oid, Schema};
use crate::plpgsql::Function;
use crate::system::Builtin;

/// What a plan does, in its subqueries and functions too.
#[derive(Default)]
pub(super) struct Effects {
    /// A table for each of its writes.
    written: Vec<Oid>,
    /// Whether it, or a stable function, reads any table under the statement's snapshot.
    reads: bool,
    /// Whether it has subqueries, calls or a `WITH`, any of which may run after a write.
    has_parts: bool,
    queues_events: bool,
    /// The foreign keys whose actions it may set off.
    acting_keys: Vec<Oid>,
    /// The tables that its stable functions use, and whether those may use any other too.
    used_by_stable_calls: (Vec<Oid>, bool),
    /// The tables that its volatile functions use.
    used_by_calls: Vec<Oid>,
    pub calls_change_rows: bool,
    /// Whether a call may have any effect at all, such as drawing from a sequence.
    pub calls_have_effects: bool,
    /// Whether it asks what a sequence last gave, and whether it draws from one.
    reads_sequences: bool,
    draws: bool,
    pub common_tables: Vec<Slot>,
}

impl Effects {
    pub fn of(database: &Database, plan: &Plan) -> Effects {
        let mut effects = Effects::default();
        plan.visit_plans(&mut |plan| effects.add_operator(database, &plan.operator));
        plan.visit_exprs(&mut |expr| {
            if let Expr::Apply(op, _) = expr {
                effects.add_op(database, op);
            }
        });
        effects
    }

    pub fn of_expr(database: &Database, expr: &Expr) -> Effects {
        match expr.waits() {
            true => Effects::of(database, &Plan::row(vec![expr.clone()])),
            false => Effects::default(),
        }
    }

    fn add_expr(&mut self, database: &Database, expr: &Expr) {
        expr.visit(&mut |expr| {
            if let Expr::Apply(op, _) = expr {
                self.add_op(database, op)
            }
        });
    }

    fn add_operator(&mut self, database: &Database, operator: &Operator) {
        match operator {
            Operator::Scan(_) => self.reads = true,
            Operator::With(_) => self.has_parts = true,
            Operator::CommonTable(slot) => self.common_tables.push(*slot),
            Operator::Write(whole) => {
                // Its leaves are written in turn, and must know the rows that it has changed.
                self.has_parts |= whole.leaves.is_some() || whole.is_row_by_row;
                for write in whole.parts() {
                    self.written.push(write.table);
                    let keys = database.schema.references_to(write.table).map(|(_, key)| key);
                    let keys = keys.filter(|key| key.acts() && write.removes(&key.parent_columns));
                    self.acting_keys.extend(keys.map(|key| key.id));
                    write
                        .calling_checks(database)
                        .iter()
                        .for_each(|it| self.add_expr(database, it));
                    for &(_, trigger) in write.triggers.before.iter().chain(&write.triggers.after) {
                        let function = database.function(trigger).ok();
                        let firing = function.as_ref().and_then(|it| it.firing.as_ref());
                        if let Some(condition) = firing.and_then(|it| it.condition.as_ref()) {
                            self.add_expr(database, condition);
                        }
                    }
                    let plan = database.row_plan(write.table);
                    self.queues_events |= plan.map_or(true, |it| it.queues_events(write));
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
            Op::Builtin(builtin) => {
                self.calls_have_effects |= builtin.writes();
                self.reads_sequences |= builtin.reads_sequences();
                self.draws |= *builtin == Builtin::NextValue;
            }
            Op::Routine(routine) => match database.function(*routine) {
                Ok(function) => {
                    let footprint = &function.footprint;
                    self.calls_change_rows |= footprint.changes_rows;
                    self.calls_have_effects |= footprint.writes;
                    self.reads_sequences |= footprint.reads_sequences;
                    self.draws |= footprint.writes;
                    match function.routine.is_stable {
                        true => {
                            self.reads |= footprint.writes || !footprint.tables.is_empty();
                            self.used_by_stable_calls.0.extend(&footprint.tables);
                            self.used_by_stable_calls.1 |= footprint.writes;
                        }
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

    /// Whether a call reads rows as they are when it is made.
    pub fn calls_see_latest(&self) -> bool {
        !self.used_by_calls.is_empty()
    }

    /// Whether it matters when this part of a statement runs.
    fn depends_on_time(&self, statement: &Effects) -> bool {
        let may_change = |table| statement.calls_change_rows || statement.written.contains(table);
        self.calls_have_effects || self.used_by_calls.iter().any(may_change)
    }

    fn calls_can_see(&self, table: Oid) -> bool {
        self.calls_change_rows || self.used_by_calls.contains(&table)
    }

    /// Whether anything but one write may change the table or watch it being changed.
    fn is_shared(&self, table: Oid) -> bool {
        self.calls_can_see(table) || self.written.iter().filter(|&&it| it == table).count() > 1
    }

    /// Whether one of its writes may set off an action on the rows of a table that another writes.
    fn cascades_to(&self, database: &Database, table: Oid) -> bool {
        let keys = database.schema.tables.get(&table).into_iter().flat_map(|it| &it.foreign_keys);
        let is_written_twice = self.written.iter().filter(|&&it| it == table).count() > 1;
        keys.filter(|key| key.parent != table || is_written_twice)
            .any(|key| self.acting_keys.contains(&key.id))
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
    let is_shared = |table| statement.is_shared(table) || statement.cascades_to(database, table);
    let are_writes_ordered = statement.written.iter().any(|&table| is_shared(table));
    let mut needs_command = statement.needs_command();
    plan.visit_plans_mut(&mut |plan| {
        if let Operator::Write(write) = &mut plan.operator {
            let is_watched = write.parts().any(|it| statement.calls_can_see(it.table));
            write.is_row_by_row |= is_watched
                || statement.cascades_to(database, write.table)
                || statement.reads_sequences && statement.draws;
            // Its own earlier rows may have got to one that a join meets again.
            write.is_shared = is_shared(write.table) || write.is_row_by_row;
            needs_command |= write.is_row_by_row;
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
                true => query.depends_on_time(&statement),
                false => are_writes_ordered,
            };
            if is_lazy || !query.common_tables.is_empty() {
                break;
            }
            run_first(plan, slot);
        }
        if let (Operator::Let(variables), [body]) = (&mut plan.operator, &mut plan.inputs[..]) {
            for (slot, value) in variables {
                let own = Effects::of_expr(database, value);
                let is_timed = own.depends_on_time(&statement) || !own.common_tables.is_empty();
                // A stable call is hoisted so that it can name a key.
                let is_subquery = matches!(value, Expr::Apply(Op::Subquery(_), _));
                if is_subquery && own.written.is_empty() && is_timed {
                    put_off(&database.schema, *slot, value, body);
                }
            }
        }
    });
    needs_command
}

pub fn stable_calls_may_read(database: &Database, plan: &Plan, table: Oid) -> bool {
    let (tables, may_use_any) = Effects::of(database, plan).used_by_stable_calls;
    may_use_any || tables.contains(&table)
}

/// Whether a plan's calls could tell in which order its rows are written.
pub fn calls_watch_writes(database: &Database, plan: &Plan) -> bool {
    let effects = Effects::of(database, plan);
    effects.written.iter().any(|&table| effects.calls_can_see(table))
}

pub fn only_reads(database: &Database, plan: &Plan) -> bool {
    let effects = Effects::of(database, plan);
    effects.written.is_empty() && !effects.calls_have_effects && effects.common_tables.is_empty()
}

/// Whether a query may draw from a sequence, but changes no rows.
pub fn only_draws(database: &Database, plan: &Plan) -> bool {
    let effects = Effects::of(database, plan);
    effects.draws && effects.written.is_empty() && !effects.calls_change_rows
}

/// Whether it only reads, and would see no later write.
pub fn may_run_early(database: &Database, plan: &Plan) -> bool {
    only_reads(database, plan) && !Effects::of(database, plan).calls_see_latest()
}

/// Whether a query's own calls may insert, update or delete.
pub fn calls_change_rows(database: &Database, plan: &Plan) -> bool {
    Effects::of(database, plan).calls_change_rows
}

/// The tables that a plan is known to read or write, in functions and triggers too.
pub fn tables_used(database: &Database, plan: &Plan) -> Vec<Oid> {
    let mut footprint = Footprint::default();
    footprint.add_plan(database, plan);
    footprint.tables
}

/// Those that it writes itself.
pub fn tables_changed(database: &Database, plan: &Plan) -> Vec<Oid> {
    Effects::of(database, plan).written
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

/// Has a subquery run only when a row needs it, unless it is what names the rows. PostgreSQL too runs
/// that one before it looks into the index.
fn put_off(schema: &Schema, slot: Slot, value: &mut Expr, body: &mut Plan) {
    let (variable, mut names_rows) = (Expr::Variable(slot), false);
    if let Expr::Apply(Op::Subquery(subquery), _) = value
        && let Some(constant) = steady_output(&subquery.plan, 0)
    {
        test_constant_first(&variable, &constant, body);
    }
    body.visit_plans(&mut |plan| {
        let Operator::Filter(conditions) = &plan.operator else { return };
        let is_key = |key: &Expr, value: &Expr| {
            key.as_column().is_some_and(|column| is_indexed(schema, &plan.inputs[0], column))
                && value.is_steady()
                && value.contains(&|part| *part == variable)
        };
        let is_lookup = |condition: &Expr| match condition {
            // `IN` is a join, which starts from the table if the key is known without it.
            Expr::Apply(Op::InSorted, sides) => {
                let fixes = |(key, test, value): (&Expr, Comparison, &Expr)| {
                    *key == sides[0] && test == Comparison::Equal && value.is_steady()
                };
                let is_known = conditions.iter().flat_map(Expr::readings).any(fixes);
                is_key(&sides[0], &sides[1]) && !is_known
            }
            _ => condition.readings().any(|(key, _, value)| is_key(key, value)),
        };
        names_rows |= conditions.iter().any(is_lookup) && !conditions.iter().any(is_tested_once);
    });
    if names_rows {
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

/// The value that a column has in all the rows of a plan, if that needs no row to be worked out.
fn steady_output(plan: &Plan, column: usize) -> Option<Expr> {
    let output = match (&plan.operator, &plan.inputs[..]) {
        (Operator::Project(exprs), [input]) => {
            let below = |column| steady_output(input, column).unwrap_or(Expr::Column(column));
            exprs.get(column).filter(|it| it.is_movable())?.clone().with_columns(below)
        }
        (Operator::Filter(_), [input]) => steady_output(input, column)?,
        _ => plan.as_row()?.get(column)?.clone(),
    };
    Some(output).filter(Expr::is_steady)
}

/// `key IN (SELECT constant …)` can hold only for the rows that have that constant.
fn test_constant_first(variable: &Expr, constant: &Expr, body: &mut Plan) {
    body.visit_plans_mut(&mut |plan| {
        let Operator::Filter(conditions) = &mut plan.operator else { return };
        let key = conditions.iter().find_map(|condition| match condition {
            Expr::Apply(Op::InSorted, sides) if sides[1] == *variable => sides[0].as_column(),
            _ => None,
        });
        if let Some(key) = key {
            let sides = vec![Expr::Column(key), constant.clone()];
            conditions.insert(0, Expr::Apply(Op::Compare(Comparison::Equal), sides));
        }
    });
}
