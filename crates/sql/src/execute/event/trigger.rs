//! Firing triggers. `BEFORE` triggers run as their rows come, and `AFTER` triggers are queued as events.

use std::ops::Range;
use std::rc::Rc;

use shardline_value::{Result, SqlError, Value};

use super::{Cause, Event};
use crate::cache::Relation;
use crate::catalog::{Oid, Operation, Timing};
use crate::execute::{Change, Flow, Frame, Row, Run, Sink, breathe};
use crate::plan::{Plan, SettingGuards, StatementTriggers, Write};
use crate::plpgsql::Firing;

/// Triggers fire in the order of their names, and in PostgreSQL a foreign key's begin with this.
const FOREIGN_KEY_TRIGGERS: &str = "RI_ConstraintTrigger_";

/// The transition tables that were last made, and from which of the queue's events.
pub(super) type TransitionTables = Option<((Oid, Operation, Range<usize>), [Value; 2])>;

impl Change<'_> {
    fn operation(&self) -> Operation {
        match (self.old, self.new) {
            (None, _) => Operation::Insert,
            (_, None) => Operation::Delete,
            _ => Operation::Update,
        }
    }
}

impl Run {
    pub(super) fn trigger(&self, id: Oid) -> Result<Rc<Firing>> {
        self.database()
            .function(id)?
            .firing
            .clone()
            .ok_or_else(|| SqlError::internal("not a trigger"))
    }

    /// Counts one more level of triggers for as long as the result lives.
    pub(crate) fn enter_trigger(&self) -> impl Drop {
        self.events.trigger_depth.update(|depth| depth + 1);
        scopeguard::guard((), |()| self.events.trigger_depth.update(|depth| depth - 1))
    }

    async fn is_wanted(&self, firing: &Firing, width: usize, change: Change<'_>) -> Flow<bool> {
        let Some(condition) = &firing.condition else { return Ok(true) };
        if condition.waits() {
            self.check_trusts_condition(&firing.trigger)?;
        }
        let _current = condition.waits().then(|| self.txn.suspend_inputs());
        let side = |row: Option<&[Value]>| {
            row.map_or(vec![Value::Null; width], |row| row[..width].to_vec())
        };
        let both = [side(change.old), side(change.new)].concat();
        Ok(self.evaluate(&self.frame(Vec::new()), condition, &both).await?.as_bool() == Some(true))
    }

    async fn fire(
        &self,
        firing: &Firing,
        operation: Operation,
        change: Change<'_>,
        tables: [Value; 2],
        is_result_needed: bool,
    ) -> Flow<Value> {
        self.check_trusts_arguments(&firing.trigger)?;
        let rows = firing.records(change.new, change.old)?;
        let arguments = rows.into_iter().chain(firing.variables(operation, tables)).collect();
        Box::pin(self.call(firing.trigger.id.into(), arguments, is_result_needed)).await
    }

    /// Fails if triggers change a setting that their statement has read, or may have.
    pub(crate) async fn with_fixed<T>(
        &self,
        frame: &Frame<'_>,
        SettingGuards { fixed: settings, watch }: &SettingGuards,
        triggers: impl Future<Output = Flow<T>>,
    ) -> Flow<T> {
        let mut values = Vec::new();
        for setting in settings {
            values.push(Box::pin(self.evaluate(frame, &setting.read, &[])).await?);
        }
        let result = match watch {
            Some(watch) => Box::pin(self.watch(frame, *watch, triggers)).await?,
            None => triggers.await?,
        };
        for (setting, value) in settings.iter().zip(values) {
            if Box::pin(self.evaluate(frame, &setting.read, &[])).await? != value {
                return Err(setting.violation.clone().into());
            }
        }
        Ok(result)
    }

    /// Lets the `BEFORE` triggers change a new row. Says whether the change is to be made at all.
    pub(crate) async fn before_row(
        &self,
        write: &Write,
        width: usize,
        old: Option<&[Value]>,
        mut new: Option<&mut Row>,
    ) -> Flow<bool> {
        for &(operation, trigger) in &write.triggers.before {
            let (change, firing) =
                (Change { old, new: new.as_deref().map(|it| &it[..]) }, self.trigger(trigger)?);
            if operation != change.operation() || !self.is_wanted(&firing, width, change).await? {
                continue;
            }
            let Value::Record(record) =
                self.fire(&firing, operation, change, NO_TABLES, true).await?
            else {
                return Ok(false);
            };
            let Some(row) = &mut new else { continue };
            let were_null =
                Vec::from_iter(firing.domain_checks.iter().map(|it| row[it.0].is_null()));
            firing.unpack(&record, row)?;
            for ((column, check), was_null) in firing.domain_checks.iter().zip(were_null) {
                // A NULL that it was given has been let through already, as an outer join's is.
                if !(was_null && row[*column].is_null()) {
                    self.evaluate(&self.frame(Vec::new()), check, row).await?;
                }
            }
        }
        Ok(true)
    }

    /// Queues each row's `AFTER` triggers around its foreign keys' events, which are those from `first` on.
    pub(crate) async fn after_rows(
        &self,
        write: &Write,
        relation: &Relation,
        changes: &[Change<'_>],
        first: usize,
    ) -> Flow<()> {
        let mut of_keys = self.take_key_events(changes, first);
        for (number, &change) in changes.iter().enumerate() {
            let mut own = of_keys.remove(&number).unwrap_or_default();
            let [old, new] =
                [change.old, change.new].map(|row| row.map(|it| Rc::from(&it[..relation.width()])));
            let operation = change.operation();
            if write.triggers.has_transition_tables {
                self.queue(
                    write.table,
                    Cause::Transition { operation, old: old.clone(), new: new.clone() },
                );
            }
            for &(_, trigger) in write.triggers.after.iter().filter(|(its, _)| *its == operation) {
                let firing = self.trigger(trigger)?;
                if *firing.trigger.name > *FOREIGN_KEY_TRIGGERS {
                    self.events.queue.borrow_mut().append(&mut own);
                }
                if self.is_wanted(&firing, relation.width(), change).await? {
                    self.queue(
                        write.table,
                        Cause::Trigger { trigger, operation, old: old.clone(), new: new.clone() },
                    );
                }
            }
            self.events.queue.borrow_mut().append(&mut own);
            breathe!(self, 4);
        }
        Ok(())
    }

    /// Runs a write between its statement triggers.
    pub(crate) async fn between_triggers(
        &self,
        frame: &Frame<'_>,
        triggers: &StatementTriggers,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        self.check_writable("a write")?;
        self.with_fixed(frame, &triggers.fixed_settings, self.before_statement(triggers)).await?;
        let wants_more = self.stream(frame, input, sink).await?;
        self.after_statement(triggers).await?;
        Ok(wants_more)
    }

    /// All the cascades of one statement fire a trigger once.
    pub async fn before_statement(&self, triggers: &StatementTriggers) -> Flow<()> {
        for &(operation, trigger) in &triggers.before {
            let fired = Cause::Fired { trigger, operation };
            let end = self.events.count();
            if self.has_event_in(self.events_around(end, triggers.relation, operation), &fired) {
                continue;
            }
            self.queue(triggers.relation, fired);
            if let Some(firing) = self.wanted_for_statement(trigger).await? {
                self.fire(&firing, operation, NO_ROWS, NO_TABLES, true).await?;
            }
        }
        Ok(())
    }

    pub async fn after_statement(&self, triggers: &StatementTriggers) -> Flow<()> {
        for &(operation, trigger) in &triggers.after {
            if self.wanted_for_statement(trigger).await?.is_some() {
                self.queue(
                    triggers.relation,
                    Cause::Trigger { trigger, operation, old: None, new: None },
                );
            }
        }
        Ok(())
    }

    /// A statement and its cascades count as one update of a table. As in PostgreSQL, the columns of
    /// the first decide on its `BEFORE` triggers with `UPDATE OF`, and those of the last on the `AFTER` ones.
    pub(super) fn before_cascaded_update(&self, table: Oid) {
        if self.column_triggers(table).is_empty() {
            return;
        }
        let around = self.events_around(self.events.count(), table, Operation::Update);
        let is_update = |it: &Event| {
            it.table == table && matches!(it.cause, Cause::LostParent { new: Some(_), .. })
        };
        if self.events.queue.borrow()[around].iter().any(is_update) {
            self.pass_over(table, Timing::Before);
        }
        self.pass_over(table, Timing::After);
    }

    /// Lets those triggers count as fired.
    pub(super) fn pass_over(&self, table: Oid, timing: Timing) {
        for (trigger, _) in self.column_triggers(table).into_iter().filter(|it| it.1 == timing) {
            self.queue(table, Cause::Fired { trigger, operation: Operation::Update });
        }
    }

    /// The statement triggers with `UPDATE OF`.
    fn column_triggers(&self, table: Oid) -> Vec<(Oid, Timing)> {
        let database = self.database();
        let triggers = database.schema.triggers_on(table);
        let triggers = triggers.filter(|it| !it.is_for_each_row && !it.columns.is_empty());
        triggers.map(|it| (it.id, it.timing)).collect()
    }

    async fn wanted_for_statement(&self, trigger: Oid) -> Flow<Option<Rc<Firing>>> {
        let firing = self.trigger(trigger)?;
        Ok(self.is_wanted(&firing, 0, NO_ROWS).await?.then_some(firing))
    }

    /// Fires an `AFTER` trigger, for the event at `position` in the queue.
    pub(super) async fn fire_queued(
        &self,
        event: &Event,
        position: usize,
        known: &mut TransitionTables,
    ) -> Flow<()> {
        let Cause::Trigger { trigger, operation, old, new } = &event.cause else { return Ok(()) };
        if !self.view.unscoped().schema.triggers.contains_key(trigger) {
            return Ok(());
        }
        self.check_has_columns(&event.cause)?;
        let firing = self.trigger(*trigger)?;
        let around = || self.events_around(position, event.table, *operation);
        // If cascades have queued a statement trigger again, it waits for the last of them.
        // Or the last has passed it over.
        let fired = Cause::Fired { trigger: *trigger, operation: *operation };
        if !firing.trigger.is_for_each_row
            && [&event.cause, &fired]
                .iter()
                .any(|it| self.has_event_in(position + 1..around().end, it))
        {
            return Ok(());
        }
        let mut tables = NO_TABLES;
        if firing.trigger.has_transition_tables() {
            known.take_if(|((table, its, range), _)| {
                (*table, *its) != (event.table, *operation) || !range.contains(&position)
            });
            let (_, made) = known.get_or_insert_with(|| {
                let range = around();
                if range.end == self.events.count() {
                    self.queue(event.table, Cause::Closed { operation: *operation });
                }
                (
                    (event.table, *operation, range.clone()),
                    self.transition_tables(&firing, *operation, range),
                )
            });
            tables = made.clone();
        }
        let change = Change { old: old.as_deref(), new: new.as_deref() };
        self.fire(&firing, *operation, change, tables, false).await.map(drop)
    }

    /// The part of the queue that counts as one statement for this operation on a table.
    fn events_around(&self, position: usize, table: Oid, operation: Operation) -> Range<usize> {
        let (events, first) = (self.events.queue.borrow(), self.events.first.get());
        let closes = |it: &Event| it.table == table && it.cause == Cause::Closed { operation };
        let start = events[first..position].iter().rposition(closes).map_or(first, |at| first + at);
        start..events[position..].iter().position(closes).map_or(events.len(), |at| position + at)
    }

    fn transition_tables(
        &self,
        firing: &Firing,
        wanted: Operation,
        range: Range<usize>,
    ) -> [Value; 2] {
        let events = self.events.queue.borrow();
        let events = events[range].iter().filter(|it| it.table == firing.trigger.relation);
        [0, 1].map(|side| {
            let rows = events.clone().filter_map(|event| match &event.cause {
                Cause::Transition { operation, old, new } if *operation == wanted => {
                    [old, new][side].as_ref()
                }
                _ => None,
            });
            Value::Array(rows.map(|row| Value::Array(firing.fields(row))).collect())
        })
    }
}

const NO_TABLES: [Value; 2] = [Value::Null, Value::Null];
const NO_ROWS: Change = Change { old: None, new: None };
