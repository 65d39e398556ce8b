//! Keeping partitions like their parent.
//!
//! Only leaves hold rows, so each has its own copy of every column, constraint, index and row
//! trigger. [`Schema::inherited`](crate::catalog::Schema) links a copy to its original.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::AlterTableCmd;
use pg_raw_parse::raw::ConstrType::{CONSTR_CHECK, CONSTR_FOREIGN};
use pg_raw_parse::raw::{AlterTableType as Command, TableLikeOption as Including};
use shardline_value::Result;

use super::Editor;
use super::constraint::Consequence;
use crate::bind::{self, Binder};
use crate::catalog::{Attribute, Check, ForeignKey, Index, IndexKind, Oid, Schema, Table, Trigger};
use crate::parse::lexer::Lexer;
use crate::{bail, job, refuse};

impl Editor<'_> {
    /// The columns of a table that is made as a `PARTITION OF` another.
    pub(super) fn inherit_columns(&mut self, parent: &Table, id: Oid) -> Result<()> {
        let includes =
            Including::CREATE_TABLE_LIKE_DEFAULTS | Including::CREATE_TABLE_LIKE_GENERATED;
        self.copy_columns(parent, id, |option| includes & option != 0)
    }

    /// Gives a column that has just been added to a table to its descendants.
    pub(super) fn hand_down_column(&mut self, id: Oid, position: usize) -> Result<()> {
        let mut parent = self.schema.tables[&id].clone();
        let (column, computed) = (parent.columns[position].clone(), self.computed(id, position));
        let mut alone = parent.columns.clone();
        alone
            .iter_mut()
            .enumerate()
            .filter(|(at, _)| *at != position)
            .for_each(|(_, it)| Attribute::retire(it));
        parent.columns = alone;
        for child in self.schema.family(id).split_off(1) {
            let own = self.table(child).columns.len();
            self.inherit_columns(&parent, child)?;
            self.table(child).columns[own].missing = column.missing.clone();
            match &computed {
                Some(value) => self.compute(child, own, value.clone()),
                None if column.is_generated() => self.require(child, Consequence::Rewrite),
                None if column.not_null && column.missing.is_null() => {
                    self.require(child, Consequence::CheckRows)
                }
                None => {}
            }
        }
        Ok(())
    }

    /// The tables that a command on this one is for, if it may be given to this one.
    pub(super) fn reach_of(&self, id: Oid, command: &AlterTableCmd) -> Result<Vec<Oid>> {
        let Some(table) = self.schema.tables.get(&id) else { return Ok(vec![id]) };
        let (name, family) = (command.name().unwrap_or_default(), self.schema.family(id));
        let parent = self.schema.ancestry(table).nth(1);
        let is_required =
            |parent: &Table| parent.find_column(name).is_some_and(|it| parent.columns[it].not_null);
        let original =
            table.constraint_named(name).ok().and_then(|it| self.schema.inherited.get(&it));
        let is_key = family.iter().map(|id| &self.schema.tables[id]).any(|table| {
            let mut key = table.partitioning.iter().flat_map(|partitioning| &partitioning.key);
            key.any(|part| part.columns_of(table.id).any(|it| table.columns[it].name == name))
        });
        let is_for_all = match (command.subtype, command.def()) {
            (Command::AT_AddConstraint, Node::Constraint(it)) => it.contype == CONSTR_CHECK,
            (Command::AT_DropConstraint, _) => {
                self.is_only && table.checks.iter().any(|check| check.name == name)
            }
            (kind, _) => [
                Command::AT_AddColumn,
                Command::AT_DropColumn,
                Command::AT_AlterColumnType,
                Command::AT_DropNotNull,
            ]
            .contains(&kind),
        };
        if is_for_all && self.is_only && family.len() > 1 {
            bail!(INVALID_TABLE_DEFINITION, "this change must be made to the partitions too");
        } else if is_for_all {
            family.iter().try_for_each(|&table| self.owned(table).map(drop))?;
        }
        match command.subtype {
            Command::AT_AddColumn if parent.is_some() => {
                bail!(WRONG_OBJECT_TYPE, "cannot add column to a partition")
            }
            Command::AT_DropColumn | Command::AT_AlterColumnType
                if table.find_column(name).is_some() && (parent.is_some() || is_key) =>
            {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot change column \"{name}\", which is inherited or in a partition key"
                )
            }
            Command::AT_DropNotNull if parent.is_some_and(is_required) => {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "column \"{name}\" is marked NOT NULL in parent table"
                )
            }
            Command::AT_DropExpression if parent.is_some() => {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot drop generation expression from inherited column"
                )
            }
            Command::AT_DropConstraint if let Some(&original) = original => {
                if let Some((_, index)) = self.schema.index(original)
                    && !index.is_constraint()
                {
                    let whole = &index.name;
                    bail!(
                        DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop index {name} because index {whole} requires it"
                    );
                }
                bail!(INVALID_TABLE_DEFINITION, "cannot drop inherited constraint \"{name}\"")
            }
            Command::AT_SetNotNull
                if self.is_only
                    && table.find_column(name).is_some()
                    && !family[1..].iter().all(|id| is_required(&self.schema.tables[id])) =>
            {
                bail!(INVALID_TABLE_DEFINITION, "constraint must be added to child tables too")
            }
            Command::AT_ColumnDefault if self.is_only => Ok(vec![id]),
            Command::AT_AlterColumnType
            | Command::AT_ColumnDefault
            | Command::AT_SetNotNull
            | Command::AT_DropNotNull
            | Command::AT_DropExpression => family.into_iter().map(|it| self.owned(it)).collect(),
            Command::AT_AddConstraint
                if self.is_only
                    && table.partitioning.is_some()
                    && matches!(command.def(), Node::Constraint(it) if it.contype == CONSTR_FOREIGN) =>
            {
                bail!(WRONG_OBJECT_TYPE, "cannot use ONLY for foreign key on partitioned table")
            }
            Command::AT_EnableTrigAll
            | Command::AT_DisableTrigAll
            | Command::AT_EnableTrigUser
            | Command::AT_DisableTrigUser
                if !self.is_only =>
            {
                Ok(family)
            }
            Command::AT_EnableTrig
            | Command::AT_EnableAlwaysTrig
            | Command::AT_EnableReplicaTrig
            | Command::AT_DisableTrig
                if !self.is_only =>
            {
                let original = self.schema.trigger_named(id, name)?.id;
                let has_copy = |&table: &Oid| {
                    let own = self.schema.trigger_named(table, name);
                    own.is_ok_and(|own| self.schema.is_copy_of(own.id, original))
                };
                Ok(family.into_iter().filter(has_copy).collect())
            }
            _ => Ok(vec![id]),
        }
    }

    /// A table's constraint and its copies, each with its table. Their names may differ.
    pub(super) fn with_copies(&self, table: Oid, original: Oid) -> Vec<(Oid, Oid)> {
        let family = self.schema.family(table).into_iter().map(|id| &self.schema.tables[&id]);
        let all = family.flat_map(|table| table.constraints().map(|(id, _)| (table.id, id)));
        all.filter(|&(_, id)| self.schema.is_copy_of(id, original)).collect()
    }

    /// Gives partitions whatever this statement has added to their parents.
    pub(super) fn hand_down(&mut self) -> Result<()> {
        let before = self.run.database();
        let is_root = |table: &&Table| table.partitioning.is_some() && table.partition_of.is_none();
        let roots = self.schema.tables.values().filter(is_root);
        let families = roots.flat_map(|root| {
            let family = self.schema.family(root.id);
            let referrers =
                family.iter().flat_map(|&id| self.schema.references_to(id)).map(|it| it.0.id);
            let is_changed = family.iter().copied().chain(referrers).any(|id| {
                super::count_item();
                let [old, new] = [&before.schema, &self.schema].map(|it| it.tables.get(&id));
                job::encode(&old) != job::encode(&new)
            });
            family.into_iter().map(move |id| (id, is_changed))
        });
        for (id, is_changed) in families.collect::<Vec<_>>() {
            super::count_item();
            // An earlier release may have stored what would be refused now.
            if is_changed {
                self.check_partitioned(&before.schema, id)?;
            }
            let Some(parent) = self.table(id).partition_of.as_ref().map(|of| of.parent) else {
                continue;
            };
            let (now, is_only) = (self.schema.triggers.clone(), self.is_only);
            let checks: Vec<Oid> = self.table(parent).checks.iter().map(|check| check.id).collect();
            let uncovered = self.keys_left_without_copy(&before.schema, parent, id);
            self.inherit(parent, id, &|object| match now.get(&object) {
                Some(trigger) => {
                    job::encode(&Some(trigger)) != job::encode(&before.schema.triggers.get(&object))
                }
                None if uncovered.contains(&object) => true,
                None => before.schema.is_newer(object) && (!is_only || checks.contains(&object)),
            })?;
            let [parent, table] = [parent, id].map(|it| &self.schema.tables[&it]);
            let is_looser = |&(its, own): &(usize, usize)| {
                parent.columns[its].not_null && !table.columns[own].not_null
            };
            if is_only
                && before.schema.tables.contains_key(&id)
                && parent.columns_in(table).iter().any(is_looser)
            {
                bail!(INVALID_TABLE_DEFINITION, "constraint must be added to child tables too");
            }
        }
        Ok(())
    }

    /// An earlier release let equal foreign keys share a copy, which may just have gone with one.
    fn keys_left_without_copy(&self, before: &Schema, parent: Oid, id: Oid) -> Vec<Oid> {
        let [keys, own] = [parent, id].map(|it| &self.schema.tables[&it].foreign_keys);
        let had = before.tables.get(&id).into_iter().flat_map(|table| &table.foreign_keys);
        let lost = had.filter(|key| own.iter().all(|it| it.id != key.id));
        keys.iter()
            .filter(|key| lost.clone().any(|it| it.parent == key.parent))
            .filter(|key| own.iter().all(|it| self.schema.inherited.get(&it.id) != Some(&key.id)))
            .map(|key| key.id)
            .collect()
    }

    /// Gives a partition the foreign keys that an earlier release has left it without. They are not
    /// valid yet, so that old orphans cannot keep them from stopping new ones.
    pub(super) fn copy_missing_keys(&mut self, id: Oid) -> Result<()> {
        let missing = missing_keys(&self.schema, &self.schema.tables[&id]);
        let Some(of) = &self.schema.tables[&id].partition_of else { return Ok(()) };
        let parent = self.owned(of.parent)?;
        let keys = self.table(parent).foreign_keys.clone();
        self.table(parent).foreign_keys.iter_mut().for_each(|key| key.is_valid = false);
        self.inherit(parent, id, &|object| missing.contains(&object))?;
        self.table(parent).foreign_keys = keys;
        Ok(())
    }

    /// Each leaf enforces keys by itself, which is enough only if equal keys share a leaf.
    fn check_partitioned(&self, before: &Schema, id: Oid) -> Result<()> {
        let table = &self.schema.tables[&id];
        for (_, key) in self.schema.references_to(id) {
            let parent = &self.schema.tables[&key.parent];
            let is_in_place = |&at: &usize| table.find_column(&parent.columns[at].name) == Some(at);
            if parent.partitioning.is_some() && parent.partition_of.is_some() {
                refuse!("a foreign key to a partition that has partitions");
            } else if !key.parent_columns.iter().all(is_in_place) {
                refuse!("a foreign key to columns that a partition has in other positions");
            }
        }
        let Some(partitioning) = &table.partitioning else { return Ok(()) };
        // Release 0.2 let `LIKE` copy one.
        let is_new_exclusion = |index: &Index| index.excludes() && before.is_newer(index.id);
        if table.indexes.iter().any(is_new_exclusion) && !self.run.is_restoring() {
            let message = "exclusion constraints are not supported on partitioned tables";
            bail!(FEATURE_NOT_SUPPORTED, "{message}");
        }
        let database = crate::cache::Database::draft(&self.schema);
        let key = partitioning.key.iter().map(|part| {
            Binder::new(&database, Vec::new()).stored(part, Some(table), bind::PARTITION_KEY)
        });
        for part in key {
            let column = part?.expr.as_column();
            let mut unique = table.indexes.iter().filter(|index| !index.kind.allows_duplicates());
            if unique.any(|index| column.is_none_or(|column| !index.columns.contains(&column))) {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "unique constraint on partitioned table must include all partitioning columns"
                );
            }
        }
        Ok(())
    }

    /// Has a table match the objects of its parent that `is_wanted`, with its own or with copies.
    pub(super) fn inherit(
        &mut self,
        parent: Oid,
        id: Oid,
        is_wanted: &dyn Fn(Oid) -> bool,
    ) -> Result<()> {
        let (parent, child) =
            (self.schema.tables[&parent].clone(), self.schema.tables[&id].clone());
        let mut adopted = Vec::new();
        for check in parent.checks.iter().filter(|check| is_wanted(check.id)) {
            let own = child.checks.iter().find(|own| own.name == check.name);
            own.map_or(Ok(()), |own| self.check_same(&child, own, check))?;
            let copy = own.map_or_else(|| self.copy_check(check, id), |own| Ok(own.id))?;
            if own.is_none_or(|own| check.is_valid && !own.is_valid) {
                let consequence = self.set_validity(id, copy, check.is_valid);
                self.require(id, consequence);
            }
            self.schema.inherited.insert(copy, check.id);
            adopted.extend(own.map(|own| own.id));
        }
        for index in parent.all_indexes().filter(|index| is_wanted(index.id)) {
            let is_free =
                |own: &&Index| self.schema.inherited.get(&own.id).is_none_or(|it| *it == index.id);
            let fits = |own: &Index| match self.may_adopt_key(own.id) {
                true => self.can_stand_for((&parent, index), (&child, own)),
                false => self.are_alike((&parent, index), (&child, own)),
            };
            let own = child
                .all_indexes()
                .filter(is_free)
                .filter(|own| self.is_copy(own.id) || fits(own))
                .min_by_key(|own| (!self.is_copy(own.id), own.kind != index.kind));
            // A backup has each partition's own, and one made `ON ONLY` its parent may not fit its rows.
            if own.is_none() && self.run.is_restoring() {
                continue;
            }
            let copy = own.map_or_else(|| self.copy_index(&parent, index, id), |own| Ok(own.id))?;
            self.schema.inherited.insert(copy, index.id);
            adopted.extend(own.map(|own| own.id));
        }
        for key in parent.foreign_keys.iter().filter(|key| is_wanted(key.id)) {
            let columns = self.columns_like(&parent, &key.columns, id)?;
            let rules = |it: &ForeignKey| {
                let actions = (it.on_delete, it.set_on_delete.clone(), it.on_update);
                (it.parent, it.parent_columns.clone(), it.matches_full, actions)
            };
            let own = child
                .foreign_keys
                .iter()
                .filter(|own| own.columns == columns && rules(own) == rules(key))
                .filter(|own| !self.schema.builders.contains_key(&own.id))
                // A copy goes with its original, so it cannot stand for another key too.
                .filter(|own| self.schema.inherited.get(&own.id).is_none_or(|it| *it == key.id))
                // An earlier release has let a copy be deferred by itself.
                .filter(|own| own.deferral == key.deferral || self.run.is_restoring())
                .min_by_key(|own| (!self.is_copy(own.id), own.deferral != key.deferral));
            let copy = own.map_or_else(|| self.new_key_id(), |own| own.id);
            if own.is_none() {
                let is_taken = child.has_constraint(&key.name);
                let name = if is_taken {
                    self.name_for(&child, &columns, "fkey")
                } else {
                    key.name.clone()
                };
                self.table(id).foreign_keys.push(ForeignKey {
                    id: copy,
                    name,
                    columns,
                    ..key.clone()
                });
            }
            if own.is_none_or(|own| key.is_valid && !own.is_valid) {
                let consequence = self.set_validity(id, copy, key.is_valid);
                self.require(id, consequence);
            }
            self.schema.inherited.insert(copy, key.id);
            adopted.extend(own.map(|own| own.id));
        }
        // Further down, what it had may be `NOT VALID` or missing. A backup says itself what is there.
        if !adopted.is_empty() && child.partitioning.is_some() && !self.run.is_restoring() {
            for partition in Vec::from_iter(self.schema.partitions_of(id).map(|it| it.0.id)) {
                self.inherit(id, partition, &|object| adopted.contains(&object))?;
            }
        }
        let triggers =
            self.schema.triggers_on(parent.id).filter(|it| it.is_for_each_row && is_wanted(it.id));
        triggers
            .cloned()
            .collect::<Vec<_>>()
            .into_iter()
            .try_for_each(|trigger| self.copy_trigger(&parent, trigger, id))
    }

    fn is_copy(&self, object: Oid) -> bool {
        self.schema.inherited.contains_key(&object)
    }

    /// Fails unless a partition's own check is the parent's check of that name.
    fn check_same(&self, child: &Table, own: &Check, original: &Check) -> Result<()> {
        let [own_condition, wanted] = [own, original].map(|check| {
            let text = check.condition.expression(&self.schema);
            self.define(&text, Some(child), "check constraints", bind::as_table_check)
        });
        if own_condition?.1 != wanted?.1 {
            bail!(
                DATATYPE_MISMATCH,
                "child table \"{}\" has different definition for check constraint \"{}\"",
                child.name,
                own.name
            );
        }
        Ok(())
    }

    fn copy_trigger(&mut self, parent: &Table, trigger: Trigger, relation: Oid) -> Result<()> {
        let is_copy = |own: &&Trigger| self.schema.is_copy_of(own.id, trigger.id);
        let mut own = self.schema.triggers_on(relation).find(is_copy).map(|own| own.id);
        if let Ok(other) = self.schema.trigger_named(relation, &trigger.name)
            && Some(other.id) != own
        {
            // `CREATE OR REPLACE` makes a copy of a partition's own trigger.
            let replaces = Lexer::new(self.text).nth(1).is_some_and(|word| word.is("or"));
            if !replaces || own.is_some() || other.deferral.is_some() {
                let name = &trigger.name;
                bail!(DUPLICATE_OBJECT, "trigger \"{name}\" for a partition already exists");
            }
            self.schema.authors.remove(own.insert(other.id));
        }
        let condition = trigger.condition.as_ref().map(|condition| {
            let (text, table) =
                (condition.expression(&self.schema), &self.schema.tables[&relation]);
            self.define(&text, Some(table), bind::TRIGGER_CONDITION, |binder, it| {
                binder.as_condition(it)
            })
        });
        let condition = condition.transpose()?.map(|(definition, _)| definition);
        let columns = self.columns_like(parent, &trigger.columns, relation)?;
        let id = own.unwrap_or_else(|| self.schema.new_oid());
        // A copy is switched by itself, so only a new definition gives it its parent's state.
        let is_defined = Lexer::new(self.text).next().is_some_and(|word| word.is("create"));
        let kept = self.schema.triggers.get(&id).filter(|_| !is_defined);
        let state = kept.map_or(trigger.state, |own| own.state);
        self.schema.inherited.insert(id, trigger.id);
        self.schema
            .triggers
            .insert(id, Trigger { id, relation, columns, condition, state, ..trigger });
        Ok(())
    }

    fn are_alike(&self, one: (&Table, &Index), other: (&Table, &Index)) -> bool {
        let outline = |(table, index): (&Table, &Index)| {
            let columns = index.columns.iter().chain(&index.included).map(|&it| &table.columns[it]);
            let columns = columns.map(|it| {
                it.index_expression().map_or(it.name.clone(), |it| it.expression(&self.schema))
            });
            (
                columns.collect::<Vec<_>>(),
                Some(index.kind).filter(|kind| !kind.allows_duplicates()),
                index.deferral,
                index.clashing_nulls,
                index.method.clone(),
            )
        };
        one.1.is_valid && other.1.is_valid && outline(one) == outline(other)
    }

    /// Whether a partition's constraint may be taken for a unique index of its parent without being asked.
    /// Not one that is made with its partition, as in PostgreSQL. A backup says itself which are.
    fn may_adopt_key(&self, own: Oid) -> bool {
        !self.run.database().schema.is_newer(own) && !self.run.is_restoring()
    }

    /// A constraint's index can stand for a unique one.
    fn can_stand_for(&self, original: (&Table, &Index), copy: (&Table, &Index)) -> bool {
        let is_stricter = original.1.kind == IndexKind::Unique && !copy.1.kind.allows_duplicates();
        let kind = if is_stricter { IndexKind::Unique } else { copy.1.kind };
        self.are_alike(original, (copy.0, &Index { kind, ..copy.1.clone() }))
    }

    /// `ALTER INDEX ... ATTACH PARTITION`, by which a dump links indexes that it has made one by one.
    pub(super) fn attach_index(&mut self, parent: Oid, child: Oid) -> Result<()> {
        let (Some(original), Some(copy)) = (self.schema.index(parent), self.schema.index(child))
        else {
            return self.schema.is_not(
                "an index",
                if self.schema.index(parent).is_some() { child } else { parent },
            );
        };
        let is_child = copy.0.partition_of.as_ref().is_some_and(|of| of.parent == original.0.id);
        let is_taken = copy.0.all_indexes().any(|own| {
            let of = self.schema.inherited.get(&own.id);
            of.is_some_and(|&of| (own.id == child) != (of == parent))
        });
        let (name, of) = (&copy.1.name, &original.1.name);
        let message = format!("cannot attach index \"{name}\" as a partition of index \"{of}\"");
        if !is_child || !self.can_stand_for(original, copy) {
            bail!(INVALID_OBJECT_DEFINITION, "{message}");
        } else if is_taken {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "{message}: one of them is attached to another"
            );
        }
        self.schema.inherited.insert(child, parent);
        Ok(())
    }

    /// A detached table keeps its constraints and indexes, but neither it nor its partitions
    /// keep its parent's triggers.
    pub(super) fn disinherit(&mut self, id: Oid) {
        let table = self.schema.tables[&id].clone();
        for own in
            table.constraints().map(|(own, _)| own).chain(table.all_indexes().map(|it| it.id))
        {
            self.schema.inherited.remove(&own);
        }
        let own = self.schema.triggers_on(id).map(|it| it.id);
        let mut copies = Vec::from_iter(own.filter(|it| self.schema.inherited.contains_key(it)));
        while let Some(copy) = copies.pop() {
            self.schema.triggers.remove(&copy);
            self.schema.inherited.remove(&copy);
            let further = self.schema.inherited.iter().filter(|it| *it.1 == copy);
            copies.extend(further.map(|it| *it.0));
        }
    }
}

/// The foreign keys of a table's parent of which it has no copy.
pub(super) fn missing_keys(schema: &Schema, table: &Table) -> Vec<Oid> {
    let keys = schema.ancestry(table).nth(1).into_iter().flat_map(|parent| &parent.foreign_keys);
    let has_copy =
        |id| table.foreign_keys.iter().any(|it| schema.inherited.get(&it.id) == Some(id));
    keys.map(|key| &key.id).filter(|id| !has_copy(id)).copied().collect()
}
