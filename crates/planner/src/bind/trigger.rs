//! Finds the triggers that a write fires, and what they mean for its plan.

use shardline_value::{Result, Type, Value};

use super::row::record;
use super::scope::Name;
use super::target::Target;
use super::{Binder, Rows, Shape, Typed};
use crate::cache::Database;
use crate::catalog::{Definition, Oid, Operation, Table, Timing, Trigger, trace};
use crate::plan::{Action, Expr, Op, Operator, Plan, RowTriggers, StatementTriggers, Write};
use crate::plpgsql::Firing;

pub const TRIGGER_CONDITION: &str = "trigger WHEN conditions";

pub fn trigger_condition(
    database: &Database,
    table: &Table,
    condition: &Definition,
) -> Result<Expr> {
    let mut binder = Binder::new(database, Vec::new());
    let value = binder.stored(condition, Some(table), TRIGGER_CONDITION)?;
    binder.as_condition(value)
}

impl<'a> Binder<'a> {
    pub fn as_condition(&mut self, value: Typed) -> Result<Expr> {
        self.require(value, Type::BOOL, "WHEN")
    }

    pub(super) fn transition_table(&self, name: &str) -> Option<Rows> {
        self.variables.iter().find_map(|variable| match &variable.shape {
            Shape::Table(columns) if variable.name == name => Some(Rows {
                plan: Plan::unpack(Expr::Variable(variable.slot), columns.len()),
                columns: columns.to_vec(),
            }),
            _ => None,
        })
    }

    /// The columns of `OLD` and then of `NEW`, given the names that a condition knows them by.
    pub(super) fn old_and_new(table: &Table, names: Vec<Name>) -> Vec<Name> {
        let side = |alias: &'static str| {
            names.iter().map(move |name| Name {
                table: Some(alias.into()),
                relation: None,
                ..name.clone()
            })
        };
        side("old").chain(side("new").map(|name| name.shifted(table.columns.len()))).collect()
    }

    fn triggers_of(&self, write: &Write) -> Vec<(Operation, &'a Trigger)> {
        let schema = &self.database.schema;
        let triggers = write.operations().iter().flat_map(|&operation| {
            // As in PostgreSQL, a generated column may change if a `BEFORE` trigger may change its sources.
            let may_change = |column: usize| {
                let is_before = |it: &Trigger| {
                    it.timing == Timing::Before
                        && it.is_for_each_row
                        && it.operations.contains(&operation)
                };
                schema.tables.get(&write.table).is_some_and(|it| it.columns[column].is_generated())
                    && schema.triggers_on(write.table).any(is_before)
            };
            let is_assigned = |column| write.assigns_any(&[column]) || may_change(column);
            let triggers = schema.triggers_for(write.table, operation, is_assigned);
            triggers.into_iter().map(move |trigger| (operation, trigger))
        });
        triggers.collect()
    }

    /// Writes the rows of `input`, which start with the target's columns, and yields them as written.
    /// The statement triggers that this calls for are added to `around`.
    pub(super) fn written(
        &mut self,
        target: &Target,
        mut input: Plan,
        mut write: Write,
        around: &mut StatementTriggers,
    ) -> Result<Plan> {
        let mut instead = Vec::new();
        self.list_derived(target, &mut write)?;
        for (operation, trigger) in self.triggers_of(&write) {
            trigger.condition.iter().for_each(|it| self.need_extensions(it));
            write.triggers.has_transition_tables |= trigger.has_transition_tables();
            let list = match (trigger.timing, trigger.is_for_each_row) {
                (Timing::Before, true) => &mut write.triggers.before,
                (Timing::After, true) => &mut write.triggers.after,
                (Timing::Before, false) => &mut around.before,
                (Timing::After, false) => &mut around.after,
                (Timing::InsteadOf, _) => &mut instead,
            };
            list.push((operation, trigger.id));
        }
        if target.is_view {
            around.is_on_view = true;
            return self.instead_of(target, input, &write, &instead);
        }
        for &operation in write.operations() {
            self.database.schema.check_publishable_write(target, operation)?;
        }
        if target.partitioning.is_some() {
            self.route(target, &mut write)?;
        } else if !write.triggers.before.is_empty() {
            self.inline_triggers(target, &mut write);
        }
        write.triggers.need_coordinator |= !write.calling_checks(self.database).is_empty();
        self.allow_for_triggers(target, &mut write);
        self.list_derived(target, &mut write)?;
        self.police(target, &mut input, &mut write)?;
        let width = input.width + usize::from(write.tells_updates);
        Ok(Plan { width, ..input.then(Operator::Write(Box::new(write))) })
    }

    /// Some columns are worked out from the new row. They are listed so that it is known that they change.
    fn list_derived(&self, target: &Target, write: &mut Write) -> Result<()> {
        if !target.is_view {
            for (column, expr) in &self.database.relation(target.id)?.derived {
                if write.assigns_any(&expr.columns()) && !write.assigns_any(&[*column]) {
                    write.assignments.push((*column, Expr::NULL));
                }
            }
        }
        Ok(())
    }

    /// An update whose triggers only set columns is planned as if it set them itself.
    fn inline_triggers(&self, table: &Table, write: &mut Write) -> Option<()> {
        let mut new = Vec::from_iter((0..table.columns.len()).map(Expr::Column));
        write.assignments.iter().for_each(|(column, value)| new[*column] = value.clone());
        let has_generated = table.columns.iter().any(|column| column.is_generated());
        (write.action == Action::Update && !has_generated).then_some(())?;
        let mut used = Vec::new();
        for &(_, trigger) in &write.triggers.before {
            let function = self.database.function(trigger).ok()?;
            function.inline(function.firing.as_ref()?, &mut new)?;
            used.extend(function.needs().map(|(id, _)| id).chain([function.routine.id]));
        }
        // It is never called, so the statement must rely on it, and on what it has looked up.
        used.into_iter().for_each(|id| _ = trace::found(id));
        let changed =
            new.into_iter().enumerate().filter(|(column, value)| *value != Expr::Column(*column));
        (write.assignments, write.triggers.before) = (changed.collect(), Vec::new());
        Some(())
    }

    /// Tells the planner which columns the row triggers use, and whether they can run beside the row.
    fn allow_for_triggers(&self, table: &Table, write: &mut Write) {
        let everything = || Vec::from_iter(table.visible_columns().map(|(position, _)| position));
        let RowTriggers { before, after, has_transition_tables, .. } = write.triggers.clone();
        if has_transition_tables {
            write.triggers.columns_read = everything();
        }
        for &(operation, trigger) in before.iter().chain(&after) {
            // A trigger that fires itself cannot be looked into.
            let function = self.database.function(trigger).ok();
            let known = function.as_ref().and_then(|it| Some((it, it.firing.as_ref()?)));
            let condition = self.database.schema.triggers[&trigger].condition.as_ref();
            let condition = condition.map(|it| trigger_condition(self.database, table, it));
            write.triggers.need_coordinator |=
                condition.is_some_and(|it| !it.is_ok_and(|it| !it.waits()));
            if after.contains(&(operation, trigger)) {
                let read = known
                    .map(|(function, firing)| function.columns_read(firing, table.columns.len()));
                write.triggers.columns_read.extend(read.unwrap_or_else(everything));
                continue;
            }
            let set =
                known.map_or_else(everything, |(function, firing)| function.columns_set(firing));
            let moves_row = operation == Operation::Insert
                && table.distribution_column().is_some_and(|it| set.contains(&it));
            write.triggers.need_coordinator |=
                moves_row || !function.is_some_and(|it| it.footprint.is_self_contained());
            for column in set.into_iter().filter(|_| operation == Operation::Update) {
                if !write.assigns_any(&[column]) {
                    write.assignments.push((column, Expr::Column(column)));
                }
            }
        }
    }

    /// Passes each row through a view's `INSTEAD OF` triggers.
    fn instead_of(
        &mut self,
        view: &Target,
        mut plan: Plan,
        write: &Write,
        triggers: &[(Operation, Oid)],
    ) -> Result<Plan> {
        let (width, others) = (view.columns.len(), plan.width);
        let row = |value: &dyn Fn(usize) -> Expr| {
            let fields = view.columns.iter().enumerate();
            record(fields.map(|(at, it)| (it.name.clone(), Typed::new(value(at), it.ty))).collect())
                .expr
        };
        let assigned = |column| write.assignments.iter().find(|(own, _)| *own == column);
        let given = row(&|column| {
            assigned(column).map_or(Expr::Column(column), |(_, value)| value.clone())
        });
        let old = if write.inserts() { Expr::NULL } else { row(&Expr::Column) };
        let with_last = |last| Vec::from_iter((0..others).map(Expr::Column).chain([last]));
        plan = plan.project(with_last(given));
        for &(operation, trigger) in triggers {
            let new =
                if operation == Operation::Delete { Expr::NULL } else { Expr::Column(others) };
            let variables = Firing::new(self.database, &self.database.schema.triggers[&trigger])?;
            let variables =
                variables.variables(operation, [Value::Null, Value::Null]).map(Expr::Constant);
            let call = Expr::Apply(
                Op::Routine(trigger.into()),
                [new, old.clone()].into_iter().chain(variables).collect(),
            );
            let is_skipped = Expr::Apply(Op::IsNull, vec![Expr::Column(others)]);
            plan = plan.project(with_last(call)).filter(vec![is_skipped.negated()]);
        }
        let mut columns = Vec::from_iter((0..others).map(Expr::Column));
        if write.action != Action::Delete {
            let returned =
                self.fields_of(Typed::new(Expr::Column(others), Type::composite(view.id.0)))?;
            columns.splice(..width, returned.into_iter().map(|(_, value)| value.expr));
        }
        Ok(plan.project(columns))
    }
}
