//! `CREATE TRIGGER`, and what changes one.

use std::collections::BTreeSet;

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterTableCmd, CreateTrigStmt};
use pg_raw_parse::raw::AlterTableType as Change;
use shardline_value::Result;

use super::Editor;
use crate::access::{Privilege, SUPERUSER_ID};
use crate::bind::{self, Binder};
use crate::catalog::{
    Binding, Deferral, Definition, KeyEnd, Object, Oid, Operation, Returns, Table, Timing, Trigger,
    TriggerState,
};
use crate::execute::{Flow, Run};
use crate::parse::lexer::Lexer;
use crate::parse::tree;
use crate::{bail, refuse};

/// Notes who made a trigger that a restore has made again. That role may be gone.
pub async fn restore_author(run: &Run, relation: Oid, trigger: &str, author: &str) -> Flow<()> {
    run.require_superuser("set a trigger's author")?;
    let mut editor = Editor::new(run, "");
    let trigger = editor.schema.trigger_named(relation, trigger)?.id;
    // No role has a trigger's OID.
    let author = editor.schema.access.roles.get(author).map_or(trigger, |role| role.id);
    run.audit_change_of(relation)?;
    editor.set_author(trigger, author);
    editor.finish().await
}

/// Enables one foreign key of a table whose others are disabled, which no statement can.
pub async fn restore_key(
    run: &Run,
    table: Oid,
    (child, name): (Oid, &str),
    end: fn(Oid) -> KeyEnd,
) -> Flow<()> {
    run.require_superuser("enable or disable the triggers of foreign keys")?;
    let mut editor = Editor::new(run, "");
    let key = editor.schema.table(child)?.constraint_named(name)?;
    editor.schema.table(table)?;
    run.audit_change_of(table)?;
    editor.switch_keys(table, &[end(key)].into(), true);
    editor.finish().await
}

impl Editor<'_> {
    pub(super) fn create_trigger(&mut self, create: &CreateTrigStmt) -> Result<()> {
        let relation = self.schema.relation_named(tree::relation_name(create.relation())?)?;
        self.schema.row_type(relation)?;
        // Each partition gets a copy of a row trigger.
        let reached = if create.row { self.schema.family(relation) } else { vec![relation] };
        reached.into_iter().try_for_each(|id| self.require_privilege(id, Privilege::Trigger))?;
        if create.constrrel().is_some() {
            refuse!("FROM in a constraint trigger");
        }
        let columns =
            tree::names(create.columns()).into_iter().map(|name| self.column_of(relation, name));
        let mut trigger = Trigger {
            columns: columns.collect::<Result<_>>()?,
            id: self.schema.new_oid(),
            name: create.trigname().unwrap_or_default().into(),
            relation,
            routine: self.trigger_function(create)?,
            arguments: create
                .args()
                .iter()
                .map(|it| it.sval().unwrap_or_default().into())
                .collect(),
            timing: Timing::ALL
                .into_iter()
                .find(|it| it.bit() == create.timing)
                .unwrap_or(Timing::After),
            operations: Operation::ALL
                .into_iter()
                .filter(|it| it.bit() & create.events != 0)
                .collect(),
            is_for_each_row: create.row,
            condition: None,
            deferral: create
                .isconstraint
                .then(|| Deferral::new(create.deferrable, create.initdeferred)),
            transition_tables: [None, None],
            state: TriggerState::Enabled,
        };
        for node in create.transition_rels() {
            let Node::TriggerTransition(table) = node else { continue };
            let name = &mut trigger.transition_tables[usize::from(table.is_new)];
            if !table.is_table {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "ROW variable naming in the REFERENCING clause is not supported"
                );
            } else if name.replace(table.name().unwrap_or_default().into()).is_some() {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "a transition table cannot be specified multiple times"
                );
            }
        }
        self.check_trigger(&trigger, !tree::is_absent(create.when_clause()))?;
        if !tree::is_absent(create.when_clause()) {
            trigger.condition = Some(self.trigger_condition(&trigger)?);
        }
        let name = &trigger.name;
        match self.schema.trigger_named(relation, name) {
            _ if create.replace && create.isconstraint => {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "CREATE OR REPLACE CONSTRAINT TRIGGER is not supported"
                )
            }
            Ok(old) if create.replace && old.deferral.is_none() && !self.is_fixed_copy(old.id) => {
                trigger.id = old.id
            }
            Ok(_) => {
                let relation = self.schema.relation_name(relation).unwrap_or_default();
                bail!(
                    DUPLICATE_OBJECT,
                    "trigger \"{name}\" for relation \"{relation}\" already exists"
                )
            }
            Err(_) => {}
        }
        let id = trigger.id;
        self.schema.triggers.insert(id, trigger);
        // A backup names the author next, if it is known.
        if self.run.is_restoring() {
            self.schema.authors.remove(&id);
        } else {
            self.set_author(id, self.caller);
        }
        Ok(())
    }

    /// A partition's copy of a trigger changes only with its original. An earlier release let it differ.
    pub(super) fn is_fixed_copy(&self, trigger: Oid) -> bool {
        let original =
            self.schema.inherited.get(&trigger).and_then(|id| self.schema.triggers.get(id));
        original.is_some_and(|it| it.is_for_each_row) && !self.run.is_restoring()
    }

    fn set_author(&mut self, trigger: Oid, author: Oid) {
        let is_superuser = self.schema.access.role(author).is_some_and(|(_, it)| it.superuser);
        if is_superuser && !self.schema.triggers[&trigger].has_choices() {
            self.schema.authors.remove(&trigger);
        } else {
            self.schema.authors.insert(trigger, if is_superuser { SUPERUSER_ID } else { author });
        }
    }

    fn trigger_function(&self, create: &CreateTrigStmt) -> Result<Oid> {
        let name = tree::qualified(create.funcname())?;
        self.schema.check_usage(name)?;
        let routines = self.schema.routines_named(name);
        let Some(routine) = routines.into_iter().find(|it| it.signature().is_empty()) else {
            if shardline_value::PostgresRoutine::named(name.name).is_some() {
                refuse!("the trigger function {name}");
            }
            bail!(UNDEFINED_FUNCTION, "function {name}() does not exist")
        };
        self.schema.check_unsteered(name, routine.id)?;
        if routine.returns != Returns::Trigger {
            bail!(INVALID_OBJECT_DEFINITION, "function {name} must return type trigger");
        }
        self.require_privilege(routine.id, Privilege::Execute).map(|()| routine.id)
    }

    fn check_trigger(&self, trigger: &Trigger, has_condition: bool) -> Result<()> {
        let has = |operation| trigger.operations.contains(&operation);
        let (is_instead, [old, new]) =
            (trigger.timing == Timing::InsteadOf, &trigger.transition_tables);
        let name = self.schema.relation_name(trigger.relation).unwrap_or_default();
        if self.schema.views.contains_key(&trigger.relation) {
            if trigger.is_for_each_row && !is_instead
                || has(Operation::Truncate)
                || trigger.has_transition_tables()
            {
                bail!(WRONG_OBJECT_TYPE, "\"{name}\" is a view");
            }
        } else if is_instead {
            bail!(WRONG_OBJECT_TYPE, "\"{name}\" is a table");
        }
        if trigger.is_for_each_row && has(Operation::Truncate) {
            bail!(FEATURE_NOT_SUPPORTED, "TRUNCATE FOR EACH ROW triggers are not supported");
        } else if is_instead
            && (!trigger.is_for_each_row || has_condition || !trigger.columns.is_empty())
        {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "INSTEAD OF triggers must be FOR EACH ROW, without WHEN or a list of columns"
            );
        } else if !trigger.has_transition_tables() {
            return Ok(());
        } else if trigger.timing != Timing::After {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "transition table name can only be specified for an AFTER trigger"
            );
        } else if trigger.operations.len() > 1
            || has(Operation::Truncate)
            || !trigger.columns.is_empty()
        {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "transition tables need one of INSERT, UPDATE and DELETE, without a list of columns"
            );
        } else if old == new
            || old.is_some() && has(Operation::Insert)
            || new.is_some() && has(Operation::Delete)
        {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "these transition tables cannot be specified for this trigger"
            );
        }
        Ok(())
    }

    fn trigger_condition(&self, trigger: &Trigger) -> Result<Definition> {
        let Some(table) = self.schema.tables.get(&trigger.relation) else {
            refuse!("WHEN in a trigger on a view")
        };
        let word = Lexer::new(self.text).find(|token| token.is("when"));
        let text = self.expression_after("(", word.map_or(0, |word| word.start as i32), usize::MAX);
        let coerce = |binder: &mut Binder, value| {
            if binder.relies_on_attachment.get() {
                refuse!("taking a partition's row for its parent's in its own trigger's WHEN");
            }
            binder.as_condition(value)
        };
        let (mut definition, condition) =
            self.define(&text, Some(table), bind::TRIGGER_CONDITION, coerce)?;
        for column in condition.columns() {
            let (row, lacking) = match column < table.columns.len() {
                true => ("OLD", Operation::Insert),
                false => ("NEW", Operation::Delete),
            };
            if !trigger.is_for_each_row || trigger.operations.contains(&lacking) {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "this trigger's WHEN condition cannot reference {row} values"
                );
            } else if row == "NEW"
                && trigger.timing == Timing::Before
                && table.columns[column - table.columns.len()].is_generated()
            {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "BEFORE trigger's WHEN condition cannot reference NEW generated columns"
                );
            }
        }
        // `OLD.*` is the whole row, whichever columns that has later.
        let Definition { bindings, dependencies, .. } = &mut definition;
        bindings.retain(|_, binding| !matches!(binding, Binding::Star(_)));
        dependencies.retain(|object| match *object {
            Object::Column(table, column) => {
                bindings.values().any(|it| *it == Binding::Column(table, column))
            }
            _ => true,
        });
        Ok(definition)
    }

    /// `ENABLE TRIGGER` and `DISABLE TRIGGER`. In PostgreSQL, `ALL` includes those of foreign keys.
    /// Of a partition of `top`, only those that it has from there.
    pub(super) fn switch_triggers(
        &mut self,
        table: Oid,
        top: Oid,
        command: &AlterTableCmd,
    ) -> Result<()> {
        let state = match command.subtype {
            Change::AT_EnableAlwaysTrig => TriggerState::Always,
            Change::AT_EnableReplicaTrig => TriggerState::Replica,
            Change::AT_DisableTrig | Change::AT_DisableTrigAll | Change::AT_DisableTrigUser => {
                TriggerState::Disabled
            }
            _ => TriggerState::Enabled,
        };
        let schema = &self.schema;
        let originals = match command.name() {
            Some(name) => vec![schema.trigger_named(top, name)?.id],
            None => schema.triggers_on(top).map(|it| it.id).collect(),
        };
        let is_meant = |&own: &Oid| originals.iter().any(|&it| schema.is_copy_of(own, it));
        let meant = Vec::from_iter(schema.triggers_on(table).map(|it| it.id).filter(is_meant));
        let has_keys = !schema.tables[&table].foreign_keys.is_empty()
            || schema.references_to(table).next().is_some();
        for id in meant {
            self.schema.triggers.entry(id).and_modify(|it| it.state = state);
        }
        let is_for_keys =
            matches!(command.subtype, Change::AT_EnableTrigAll | Change::AT_DisableTrigAll);
        if is_for_keys && table != top {
            // Only a superuser gets here with a `top` that has keys.
            let originals = self.schema.key_ends(&self.schema.tables[&top]);
            self.switch_keys(table, &originals, state != TriggerState::Disabled);
        } else if is_for_keys {
            if has_keys {
                self.run.require_superuser("enable or disable the triggers of foreign keys")?;
            }
            self.table(table).ignores_foreign_keys = state == TriggerState::Disabled;
            self.schema.enabled_keys.remove(&table);
        }
        Ok(())
    }

    /// Enables or disables those of a table's foreign keys that are, or are copies of, the `originals`.
    fn switch_keys(&mut self, id: Oid, originals: &BTreeSet<KeyEnd>, is_on: bool) {
        let (schema, table) = (&self.schema, &self.schema.tables[&id]);
        let mut enabled = schema.key_ends(table);
        enabled.retain(|&end| match originals.iter().any(|&it| schema.is_end_from(end, it)) {
            true => is_on,
            false => schema.enforces(table, end),
        });
        self.enable_only(id, enabled);
    }

    /// For ends whose triggers PostgreSQL makes anew, and so enables.
    pub(super) fn renew_key_ends(&mut self, ends: BTreeSet<KeyEnd>) {
        if ends.is_empty() {
            return;
        }
        let schema = &self.schema;
        let has_one = |table: &&Table| {
            table.ignores_foreign_keys && !schema.key_ends(table).is_disjoint(&ends)
        };
        for id in Vec::from_iter(schema.tables.values().filter(has_one).map(|it| it.id)) {
            self.switch_keys(id, &ends, true);
        }
    }

    pub(super) fn enable_only(&mut self, id: Oid, enabled: BTreeSet<KeyEnd>) {
        let ignores_some = enabled != self.schema.key_ends(&self.schema.tables[&id]);
        self.table(id).ignores_foreign_keys = ignores_some;
        match ignores_some && !enabled.is_empty() {
            true => self.schema.enabled_keys.insert(id, enabled),
            false => self.schema.enabled_keys.remove(&id),
        };
    }

    pub(super) fn rename_trigger(
        &mut self,
        relation: Oid,
        name: &str,
        new_name: &str,
    ) -> Result<()> {
        let id = self.schema.trigger_named(relation, name)?.id;
        if self.is_fixed_copy(id) {
            bail!(INVALID_TABLE_DEFINITION, "cannot rename inherited trigger \"{name}\"");
        } else if self.schema.trigger_named(relation, new_name).is_ok() {
            bail!(DUPLICATE_OBJECT, "trigger \"{new_name}\" already exists");
        }
        self.schema.triggers.entry(id).and_modify(|trigger| trigger.name = new_name.into());
        Ok(())
    }
}
