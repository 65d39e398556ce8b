//! Foreign keys, which must hold at the end of each statement.
//!
//! A row's parent is looked up, and locked, as the row is written. Only if it is missing is the check
//! made again later. What becomes of the rows that refer to a key which has gone is an ordinary
//! statement on the child table, so it is planned, cached and locked like any other.

use rustc_hash::{FxHashMap, FxHashSet};
use shardline_transaction::{Abort, Mode};
use shardline_value::{Result, SqlError, Type, Value};

use super::{Cause, Event};
use crate::cache::Relation;
use crate::catalog::{Deferral, Definer, ForeignKey, Oid, Reaction, Schema, Table, Timing};
use crate::execute::remote::access::{Answer, Spot, Verb};
use crate::execute::{Change, Flow, Row, Run};
use crate::parse::lexer::quote_name;
use crate::plan::{Operator, RowPlan};
use crate::{bail, error, refuse};

impl Run {
    /// The access that fails unless the parent has this key. A key with a NULL in it needs none.
    pub(crate) fn parent_probe(
        &self,
        parent: &Relation,
        key: &ForeignKey,
        values: impl Iterator<Item = Value>,
    ) -> Result<Option<(Spot, Verb)>> {
        let row = spread(parent, &key.parent_columns, values);
        if key.parent_columns.iter().any(|&column| row[column].is_null()) {
            return Ok(None);
        } else if !parent.leaves.is_empty()
            && let Some(spot) = self.spot_in_leaf(parent, key, &row)?
        {
            return Ok(Some((spot, Verb::Require(Mode::Exists))));
        }
        // A partitioned table's own index is empty, so a key that no leaf would hold fails there.
        let index = parent.table.indexes.iter().find(|index| index.id == key.parent_index);
        let index = index.ok_or_else(|| SqlError::internal("a foreign key has lost its index"))?;
        Ok(Some((Spot::of_entry(self, parent, index, &row), Verb::Require(Mode::Exists))))
    }

    /// A unique key includes the partition key, and so tells which leaf would hold it.
    fn spot_in_leaf(
        &self,
        root: &Relation,
        key: &ForeignKey,
        row: &[Value],
    ) -> Result<Option<Spot>> {
        let (database, frame) = (self.view.unscoped().clone(), self.frame(Vec::new()));
        for &leaf in &root.leaves {
            let leaf = database.relation(leaf)?;
            let values = key.parent_columns.iter().map(|&column| row[column].clone());
            let row = spread(&leaf, &key.parent_columns, values);
            let mut checks = leaf.table.checks.iter().zip(&leaf.checks);
            let bound = checks.rfind(|(check, _)| check.id == leaf.table.id);
            shardline_fiber::step(16);
            if frame.holds(bound.map_or(&[], |(_, bound)| std::slice::from_ref(bound)), &row)? {
                let mut unique =
                    leaf.table.indexes.iter().filter(|it| it.is_valid && it.is_unique());
                let Some(index) = unique.find(|index| index.is_on(&key.parent_columns)) else {
                    refuse!("a foreign key to a partition that lacks its parent's unique index")
                };
                return Ok(Some(Spot::of_entry(self, &leaf, index, &row)));
            }
        }
        Ok(None)
    }

    #[inline]
    pub(crate) fn check_match(
        &self,
        child: &Relation,
        key: &ForeignKey,
        row: &[Value],
    ) -> Result<()> {
        if !mixes_nulls(key, key.columns.iter().map(|&column| &row[column])) {
            return Ok(());
        }
        // The transaction may yet complete the key.
        if key.deferral != Deferral::Never {
            return self.miss_parent(child, key, row);
        }
        Err(self.orphan(child, key, row))
    }

    /// A row moves by a delete and an insert, which must not set off the action for a delete.
    pub(crate) fn check_may_move(&self, leaf: &Relation) -> Result<()> {
        let acts = |it| !matches!(it, Reaction::NoAction);
        let database = self.database();
        let mut keys = database.schema.references_to(leaf.table.id).map(|(_, key)| key);
        if keys
            .any(|key| key.parent != leaf.table.id && (acts(key.on_delete) || acts(key.on_update)))
        {
            refuse!("moving a row to another partition when a foreign key to it has an action");
        }
        Ok(())
    }

    /// Fails at once if nothing that follows could supply the parent.
    pub(crate) fn miss_parent(
        &self,
        child: &Relation,
        key: &ForeignKey,
        row: &[Value],
    ) -> Result<()> {
        if !self.has_snapshot() {
            return Err(self.orphan(child, key, row));
        }
        let values = key.columns.iter().map(|&column| row[column].clone()).collect();
        self.queue(child.table.id, Cause::MissingParent { foreign_key: key.id, key: values });
        Ok(())
    }

    /// A later part of the statement may remove a parent that was there. The new row is then an
    /// error, and not one for the key's action to delete.
    pub(crate) fn queue_parent_checks(&self, child: &RowPlan, changes: &[Change]) {
        let table = &child.relation.table;
        if self.settings().is_replica || !self.has_snapshot() {
            return;
        }
        for key in child.enforced_keys().filter(|key| key.acts()) {
            for new in changes.iter().filter(|it| it.alters(&key.columns)).filter_map(|it| it.new) {
                let values = key.columns.iter().map(|&column| new[column].clone()).collect();
                self.queue(table.id, Cause::MissingParent { foreign_key: key.id, key: values });
            }
        }
    }

    pub(crate) fn queue_lost_parents(
        &self,
        parent: Oid,
        key: &ForeignKey,
        changes: &[Change],
    ) -> Result<()> {
        let key_of =
            |row: &[Value]| Row::from_iter(key.parent_columns.iter().map(|&c| row[c].clone()));
        let keys =
            changes.iter().filter_map(|change| Some((key_of(change.old?), change.new.map(key_of))));
        // The children follow even a change that leaves the key equal, as from 1.0 to 1.00.
        let is_kept = |old: &Row, new: &Row| old.iter().zip(new).all(|(a, b)| a.is_identical(b));
        let keys = Vec::from_iter(
            keys.filter(|(old, new)| !new.as_ref().is_some_and(|new| is_kept(old, new))),
        );
        let moved = keys.iter().filter_map(|(old, new)| new.as_ref().filter(|new| *new != old));
        let arrived: FxHashSet<Row> = moved.cloned().collect();
        for (old, new) in keys.into_iter().filter(|(old, _)| !old.iter().any(Value::is_null)) {
            match key.on_update {
                _ if !arrived.contains(&old) => {}
                Reaction::NoAction => continue,
                Reaction::Restrict => {}
                _ => refuse!("a cascade from keys that take each other's places"),
            }
            self.queue(parent, Cause::LostParent { foreign_key: key.id, key: old, new });
        }
        Ok(())
    }

    /// These must be handled row by row, since an action may mend a row's reference to an old key.
    pub(crate) fn has_actions_and_checks(&self, first: usize) -> bool {
        let events = &self.events.queue.borrow()[first..];
        events.iter().any(|it| matches!(it.cause, Cause::LostParent { .. }))
            && events.iter().any(|it| matches!(it.cause, Cause::MissingParent { .. }))
    }

    /// Takes the foreign keys' events from `first` on out of the queue, by the change that caused each.
    pub(super) fn take_key_events(
        &self,
        changes: &[Change],
        first: usize,
    ) -> FxHashMap<usize, Vec<Event>> {
        let (database, mut taken) = (self.database(), FxHashMap::<_, Vec<_>>::default());
        let mut numbers = FxHashMap::default();
        let mut events = self.events.queue.borrow_mut().split_off(first);
        // A row's actions come before its checks.
        events.sort_by_key(|event| matches!(event.cause, Cause::MissingParent { .. }));
        for event in events {
            let (id, values, is_lost) = match &event.cause {
                Cause::LostParent { foreign_key, key, .. } => (*foreign_key, key, true),
                Cause::MissingParent { foreign_key, key } => (*foreign_key, key, false),
                _ => {
                    self.events.queue.borrow_mut().push(event);
                    continue;
                }
            };
            let numbers = numbers.entry((id, is_lost)).or_insert_with(|| {
                let (_, key) = database.schema.foreign_key(id)?;
                let columns = if is_lost { &key.parent_columns } else { &key.columns };
                let keys = changes.iter().enumerate().rev().filter_map(|(number, change)| {
                    let row = if is_lost { change.old } else { change.new }?;
                    Some((Row::from_iter(columns.iter().map(|&at| row[at].clone())), number))
                });
                Some(keys.collect::<FxHashMap<_, _>>())
            });
            let number = numbers.as_ref().and_then(|numbers| numbers.get(values));
            taken.entry(number.copied().unwrap_or(0)).or_default().push(event);
        }
        taken
    }

    pub(super) async fn check_parent(&self, foreign_key: Oid, values: &[Value]) -> Flow<()> {
        let database = self.database();
        let Some((child, key)) = database.schema.foreign_key(foreign_key) else { return Ok(()) };
        let (parent, child) = (database.relation(key.parent)?, database.relation(child.id)?);
        // The row itself may have gone by now. Only the coordinator can search for it.
        if !mixes_nulls(key, values.iter()) && self.has_parent(&parent, key, values).await?
            || self.is_coordinator
                && !self
                    .act_on_children(&parent, &child.table, key, Action::Find, values.to_vec())
                    .await?
        {
            return Ok(());
        }
        Err(self.orphan(&child, key, &spread(&child, &key.columns, values.iter().cloned())).into())
    }

    pub(super) async fn lose_parent(
        &self,
        foreign_key: Oid,
        old: &Row,
        new: Option<&[Value]>,
    ) -> Flow<()> {
        let database = self.database();
        let Some((child, key)) = database.schema.foreign_key(foreign_key) else { return Ok(()) };
        let (parent, reaction) = (database.relation(key.parent)?, key.reaction(new.is_none()));
        let act =
            async |action, values| self.act_on_children(&parent, child, key, action, values).await;
        let only = if new.is_none() { &key.set_on_delete[..] } else { &[] };
        let action = match (reaction, new) {
            (Reaction::NoAction | Reaction::Restrict, _) => None,
            (Reaction::SetNull, _) => Some((Action::Set("NULL", only), old.clone())),
            (Reaction::SetDefault, _) => Some((Action::Set("DEFAULT", only), old.clone())),
            (Reaction::Cascade, None) => Some((Action::Delete, old.clone())),
            (Reaction::Cascade, Some(new)) => Some((Action::Follow, [&old[..], new].concat())),
        };
        // The statement that adds the key may yet fail, and an action could not be taken back.
        if action.is_some() && database.schema.builders.contains_key(&key.id) {
            // That statement may need this one's locks, so it waits without them, between attempts.
            if !self.is_in_block() && self.txn.lock_timeout().is_none() {
                return Err(Abort::Deadlock.into());
            } else if act(Action::Find, old.clone()).await? {
                let name = &key.name;
                bail!(
                    SERIALIZATION_FAILURE,
                    "constraint \"{name}\" is being added by another session"
                );
            }
            return Ok(());
        }
        if let Some((action, values)) = action {
            let is_update = !matches!(action, Action::Delete);
            if is_update {
                self.before_cascaded_update(child.id);
            }
            act(action, values).await?;
            if is_update {
                self.pass_over(child.id, Timing::Before);
            }
        }
        if matches!(reaction, Reaction::Cascade | Reaction::SetNull)
            || !act(Action::Find, old.clone()).await?
            || reaction != Reaction::Restrict && self.has_parent(&parent, key, old).await?
        {
            return Ok(());
        }
        let row = spread(&parent, &key.parent_columns, old.iter().cloned());
        let (name, described) = (&key.name, self.describe_key(&parent, &row, &key.parent_columns));
        let error = error!(
            FOREIGN_KEY_VIOLATION,
            "update or delete on table \"{}\" violates foreign key constraint \"{name}\" on table \"{}\"",
            parent.table.name,
            child.name
        );
        let detail = format!("{described} is still referenced from table \"{}\".", child.name);
        Err(self.about_table(child, error.with_detail(detail)).with_constraint(name).into())
    }

    async fn has_parent(
        &self,
        parent: &Relation,
        key: &ForeignKey,
        values: &[Value],
    ) -> Flow<bool> {
        let _current = self.txn.suspend_inputs();
        let probe = self.parent_probe(parent, key, values.iter().cloned())?;
        if let Some((spot, _)) = &probe
            && !parent.outdated.is_empty()
            && Box::pin(self.is_left_behind(parent, spot)).await?
        {
            return Ok(false);
        }
        let answers =
            self.exchange(Vec::from_iter(probe.map(|(spot, verb)| spot.access(verb)))).await?;
        Ok(!answers.contains(&Answer::Failed))
    }

    /// Says whether there were any. Its own events wait behind those that are queued already.
    async fn act_on_children(
        &self,
        parent: &Relation,
        child: &Table,
        key: &ForeignKey,
        action: Action<'_>,
        values: Row,
    ) -> Flow<bool> {
        let types = key.parent_columns.iter().map(|&column| parent.table.columns[column].ty.base());
        let types: Vec<Type> = types.cycle().take(values.len()).collect();
        self.rely_on([Definer::Object(child.id)]);
        let owner = self.database().schema.access.owner_of(child.id);
        let clauses = self.path_for_cascade(owner, child.namespace);
        let _path = if clauses.is_empty() { None } else { self.override_with(&clauses)? };
        let (_owner, _current) = (self.act_as(owner), self.txn.suspend_inputs());
        let database = self.database();
        let statement = action.statement(&database.schema, child, key, &values);
        let planned = database.plan_for_key(child.id, &statement, &types)?;
        let Some(plan) = &planned.plan else { return Ok(false) };
        let plan = if plan.operator == Operator::Command { &plan.inputs[0] } else { plan };
        if crate::audit::is_on() && !matches!(action, Action::Find) {
            self.audit_uses(&planned.needs)?;
        }
        self.outdate_reads_ahead(Some(plan));
        if !matches!(action, Action::Find) {
            self.plan_statements_draws(&planned.footprint);
        }
        let _snapshot = self.take_snapshot()?;
        let is_count_needed = matches!(action, Action::Find);
        Ok(self.perform(&self.frame(values), plan, is_count_needed).await? > 0)
    }

    fn orphan(&self, child: &Relation, key: &ForeignKey, row: &[Value]) -> SqlError {
        let (name, table) = (&key.name, &child.table.name);
        let parent = &self.database().schema.tables[&key.parent].name.clone();
        let described = self.describe_key(child, row, &key.columns);
        let detail = match mixes_nulls(key, key.columns.iter().map(|&column| &row[column])) {
            true => "MATCH FULL does not allow mixing of null and nonnull key values.".into(),
            false => format!("{described} is not present in table \"{parent}\"."),
        };
        let error = error!(
            FOREIGN_KEY_VIOLATION,
            "insert or update on table \"{table}\" violates foreign key constraint \"{name}\""
        )
        .with_detail(detail);
        self.about_table(&child.table, error).with_constraint(name)
    }
}

/// Whether a key is partly NULL, and `MATCH FULL` forbids that.
fn mixes_nulls<'a>(key: &ForeignKey, values: impl Iterator<Item = &'a Value>) -> bool {
    key.matches_full && (1..key.columns.len()).contains(&values.filter(|it| it.is_null()).count())
}

/// A row that has these values in these columns, and is NULL elsewhere.
pub(super) fn spread(
    relation: &Relation,
    columns: &[usize],
    values: impl Iterator<Item = Value>,
) -> Row {
    let mut row = vec![Value::Null; relation.width()];
    columns.iter().zip(values).for_each(|(&column, value)| row[column] = value);
    row
}

/// What is done to the rows that refer to an old key.
enum Action<'a> {
    Find,
    Delete,
    /// Sets these of the key's columns, or all if none is listed.
    Set(&'static str, &'a [usize]),
    /// Gives them the new key.
    Follow,
}

impl Action<'_> {
    /// Its parameters are the old key, then the new one.
    fn statement(
        &self,
        schema: &Schema,
        child: &Table,
        key: &ForeignKey,
        values: &[Value],
    ) -> String {
        let columns = child.column_names(&key.columns);
        let pairs = |value: &dyn Fn(usize) -> String, separator| {
            let pairs = columns
                .iter()
                .zip(1..)
                .map(|(name, n)| format!("{} = {}", quote_name(name), value(n)));
            pairs.collect::<Vec<_>>().join(separator)
        };
        let tests = columns.iter().zip(values).zip(1..).map(|((name, value), n)| {
            let operator = if value.is_null() { "IS NOT DISTINCT FROM" } else { "=" };
            format!("{} {operator} ${n}", quote_name(name))
        });
        let (table, matches) =
            (schema.qualify(child.namespace, &child.name), Vec::from_iter(tests).join(" AND "));
        let assignments = match self {
            Action::Find => return format!("SELECT FROM {table} WHERE {matches} LIMIT 1"),
            Action::Delete => return format!("DELETE FROM {table} WHERE {matches}"),
            Action::Set(value, []) => pairs(&|_| value.to_string(), ", "),
            Action::Set(value, only) => {
                let set = only.iter().map(|&at| format!("{} = {value}", quote_name(columns[at])));
                set.collect::<Vec<_>>().join(", ")
            }
            Action::Follow => pairs(&|n| format!("${}", columns.len() + n), ", "),
        };
        format!("UPDATE {table} SET {assignments} WHERE {matches}")
    }
}
