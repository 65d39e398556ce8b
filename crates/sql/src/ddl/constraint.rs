//! Constraints and indexes: defining them, and holding the existing rows to them.

use std::collections::BTreeSet;

use pg_raw_parse::nodes::Constraint;
use pg_raw_parse::raw::ConstrType;
use shardline_value::{Cast, Coercion, Result, Type};

use super::Editor;
use super::rename::check_no_constraint;
use super::table::Placed;
use crate::access::Privilege;
use crate::catalog::{
    Binding, Check, Deferral, Definition, ElementOptions, ForeignKey, Index, IndexKind, Object,
    Oid, Reaction, Schema, Table,
};
use crate::plan::{Expr, Op};

use crate::parse::tree;
use crate::{bail, bind, error, refuse};

/// What a table's rows must be put through, now that it has a new constraint.
#[derive(Clone, Copy, PartialEq)]
pub enum Consequence {
    Rewrite,
    Fill(Oid),
    CheckRows,
    CheckParents(Oid),
    /// That no row has, by this foreign key, a parent in this table.
    CheckDetached(Oid, Oid),
    /// Of all the table's exclusion constraints.
    CheckExclusions,
    Nothing,
}

impl Editor<'_> {
    pub(super) fn add_constraint(
        &mut self,
        id: Oid,
        (constraint, column, deferral): Placed,
    ) -> Result<Consequence> {
        use ConstrType::*;
        super::count_item();
        let table = &self.schema.tables[&id];
        if let Some(index) = constraint.indexname() {
            return self.promote_index(id, index, constraint, deferral);
        } else if constraint.without_overlaps
            || constraint.fk_with_period
            || constraint.pk_with_period
        {
            refuse!("a key with WITHOUT OVERLAPS or PERIOD");
        } else if constraint.nulls_not_distinct && deferral != Deferral::Never {
            refuse!("a deferrable key with NULLS NOT DISTINCT");
        }
        // A new table has no rows that could break it.
        let is_valid =
            !constraint.skip_validation || !self.run.database().schema.tables.contains_key(&id);
        constraint.conname().map_or(Ok(()), |name| check_no_constraint(table, name))?;
        super::maintenance::storage_options(tree::options(constraint.options()))?;
        let included = columns_named(table, tree::names(constraint.including()))?;
        let listed = if constraint.contype == CONSTR_FOREIGN {
            constraint.fk_attrs()
        } else {
            constraint.keys()
        };
        let columns = column
            .map_or_else(|| columns_named(table, tree::names(listed)), |column| Ok(vec![column]))?;
        match constraint.contype {
            CONSTR_PRIMARY => {
                let kind = (IndexKind::PrimaryKey, deferral);
                self.add_index(id, constraint.conname(), kind, columns, included)?;
                Ok(Consequence::Rewrite)
            }
            CONSTR_UNIQUE => {
                let kind = (IndexKind::UniqueConstraint, deferral);
                let clashing_nulls = if constraint.nulls_not_distinct { columns.len() } else { 0 };
                let index = self.add_index(id, constraint.conname(), kind, columns, included)?;
                self.table(id).indexes.last_mut().expect("it was just added").clashing_nulls =
                    clashing_nulls;
                Ok(Consequence::Fill(index))
            }
            CONSTR_CHECK if constraint.is_no_inherit && self.table(id).partitioning.is_some() => {
                Err(super::table::must_be_inherited())
            }
            CONSTR_CHECK => {
                let text = self.expression_after("(", constraint.location, usize::MAX);
                let check = self.add_check(id, constraint.conname(), &text)?;
                Ok(self.set_validity(id, check, is_valid))
            }
            CONSTR_FOREIGN => {
                let key = self.add_foreign_key(id, constraint, columns, deferral)?;
                Ok(self.set_validity(id, key, is_valid))
            }
            CONSTR_EXCLUSION => self.add_exclusion(id, constraint, deferral, included),
            CONSTR_GENERATED => {
                self.generate(id, columns[0], constraint).map(|()| Consequence::Rewrite)
            }
            _ => refuse!("this kind of constraint"),
        }
    }

    /// Gives what it takes to be sure of a check or a foreign key, if it is to be valid.
    pub(super) fn set_validity(&mut self, table: Oid, id: Oid, is_valid: bool) -> Consequence {
        let Table { checks, foreign_keys, indexes, .. } = self.table(table);
        let index = indexes
            .iter_mut()
            .find(|it| it.id == id)
            .map(|it| (&mut it.is_valid, Consequence::Fill(id)));
        let check = checks
            .iter_mut()
            .find(|it| it.id == id)
            .map(|it| (&mut it.is_valid, Consequence::CheckRows));
        let key = foreign_keys
            .iter_mut()
            .find(|it| it.id == id)
            .map(|it| (&mut it.is_valid, Consequence::CheckParents(id)));
        let Some((validity, consequence)) = check.or(key).or(index) else {
            return Consequence::Nothing;
        };
        *validity = is_valid;
        if is_valid { consequence } else { Consequence::Nothing }
    }

    pub(super) fn validate_constraint(&mut self, id: Oid, name: &str) -> Result<()> {
        let table = &self.schema.tables[&id];
        let constraint = table.constraint_named(name)?;
        if self.schema.index(constraint).is_some() {
            bail!(
                WRONG_OBJECT_TYPE,
                "constraint \"{name}\" is not a foreign key or check constraint"
            );
        }
        for (table, own) in self.with_copies(id, constraint) {
            if !self.schema.tables[&table].is_valid(own) {
                let consequence = self.set_validity(table, own, true);
                self.require(table, consequence);
            }
        }
        Ok(())
    }

    /// `DISABLE TRIGGER ALL` is for the foreign keys that a table had then, but is mostly kept for all at once.
    pub(super) fn enable_new_keys(&mut self) -> Result<()> {
        let before = self.run.database();
        let keys = |schema: &Schema, table: &Table| {
            let others = schema.references_to(table.id).map(|(_, key)| key);
            BTreeSet::from_iter(table.foreign_keys.iter().chain(others).map(|key| key.id))
        };
        for old in before.schema.tables.values().filter(|it| it.ignores_foreign_keys) {
            let new = self.schema.tables.get(&old.id).filter(|it| it.ignores_foreign_keys);
            let Some(new) = new else { continue };
            if self.schema.enabled_keys.contains_key(&new.id) {
                // It has a state for each key already.
                let (schema, had) = (&self.schema, before.schema.key_ends(old));
                let mut enabled = schema.key_ends(new);
                enabled.retain(|&end| {
                    let known = had.get(&end);
                    let known =
                        known.or_else(|| had.iter().find(|&&it| schema.is_end_from(end, it)));
                    known.is_none_or(|&it| schema.enforces(new, it))
                });
                self.enable_only(old.id, enabled);
                continue;
            }
            let (had, has) = (keys(&before.schema, old), keys(&self.schema, new));
            // A partition's new copy of a key that refers to this table adds nothing to what it checks.
            let is_old = |key: &Oid| {
                had.contains(key)
                    || new.foreign_keys.iter().all(|own| own.id != *key)
                        && had.iter().any(|&it| self.schema.is_copy_of(*key, it))
            };
            if has.iter().all(is_old) {
                continue;
            } else if !has.is_disjoint(&had) {
                refuse!("a new foreign key of table {}, whose others are disabled,", new.name);
            }
            self.table(old.id).ignores_foreign_keys = false;
        }
        Ok(())
    }

    /// `USING INDEX`, which makes a constraint of a unique index.
    fn promote_index(
        &mut self,
        id: Oid,
        name: &str,
        constraint: &Constraint,
        deferral: Deferral,
    ) -> Result<Consequence> {
        let table = &self.schema.tables[&id];
        let Some(position) = table.indexes.iter().position(|index| index.name == name) else {
            bail!(UNDEFINED_OBJECT, "index \"{name}\" does not exist")
        };
        let (index, new_name) =
            (table.indexes[position].clone(), constraint.conname().unwrap_or(name));
        let is_plain = index.columns.iter().all(|&column| !table.columns[column].is_derived())
            && index.options.iter().all(|options| *options == ElementOptions::default());
        if table.partitioning.is_some() {
            refuse!("USING INDEX on a partitioned table");
        } else if index.is_constraint() {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "index \"{name}\" is already associated with a constraint"
            );
        } else if !index.is_valid {
            bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "index \"{name}\" is not valid");
        } else if index.kind != IndexKind::Unique || !is_plain {
            bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a plain unique index");
        } else if deferral != Deferral::Never {
            refuse!("a deferrable constraint with USING INDEX");
        } else if new_name != name {
            self.is_free_of_relations(table.namespace, new_name, false)?;
        }
        check_no_constraint(table, new_name)?;
        let (kind, consequence) = match constraint.contype {
            ConstrType::CONSTR_PRIMARY => {
                self.prepare_primary_key(id, &index.columns)?;
                (IndexKind::PrimaryKey, Consequence::Rewrite)
            }
            _ => (IndexKind::UniqueConstraint, Consequence::Nothing),
        };
        self.table(id).indexes[position] = Index { name: new_name.into(), kind, ..index };
        Ok(consequence)
    }

    fn prepare_primary_key(&mut self, id: Oid, columns: &[usize]) -> Result<()> {
        for child in self.schema.family(id).split_off(1).into_iter().filter(|_| self.is_only) {
            let own = self.columns_like(&self.schema.tables[&id], columns, child)?;
            if own.iter().any(|&at| !self.schema.tables[&child].columns[at].not_null) {
                bail!(INVALID_TABLE_DEFINITION, "constraint must be added to child tables too");
            }
        }
        let table = self.table(id);
        if table.primary_key().is_some() {
            bail!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed",
                table.name
            );
        }
        columns.iter().for_each(|&column| table.columns[column].not_null = true);
        Ok(())
    }

    pub(super) fn add_index(
        &mut self,
        table: Oid,
        name: Option<&str>,
        (kind, deferral): (IndexKind, Deferral),
        columns: Vec<usize>,
        included: Vec<usize>,
    ) -> Result<Oid> {
        if kind == IndexKind::PrimaryKey {
            self.prepare_primary_key(table, &columns)?;
        }
        let name = name.map(String::from).unwrap_or_else(|| {
            let (table, columns) =
                (&self.schema.tables[&table], [&columns[..], &included].concat());
            match kind {
                IndexKind::PrimaryKey => self.name_for(table, &[], "pkey"),
                IndexKind::UniqueConstraint => self.name_for(table, &columns, "key"),
                IndexKind::Unique
                | IndexKind::Plain
                | IndexKind::Placed(_)
                | IndexKind::Inverted => self.name_for(table, &columns, "idx"),
            }
        });
        self.is_free_of_relations(self.schema.tables[&table].namespace, &name, false)?;
        let (id, space) = (self.schema.new_oid(), Some(self.schema.new_space()));
        let (options, method) = (Vec::new(), "btree".into());
        self.table(table).indexes.push(Index {
            id,
            name,
            kind,
            deferral,
            columns,
            space,
            options,
            included,
            method,
            is_valid: true,
            clashing_nulls: 0,
            exclusion: Vec::new(),
        });
        Ok(id)
    }

    pub(super) fn add_check(&mut self, table: Oid, name: Option<&str>, text: &str) -> Result<Oid> {
        let definition = &self.schema.tables[&table];
        let (mut condition, mut bound) =
            self.define(text, Some(definition), "check constraints", bind::as_table_check)?;
        // A whole row has whichever columns are left, so the check does not go when one is dropped.
        bound.visit_mut(&mut |part| {
            if matches!(part, Expr::Apply(Op::Record(_), _)) {
                *part = Expr::NULL;
            }
        });
        let (fields, Definition { bindings, dependencies, .. }) = (bound.columns(), &mut condition);
        dependencies.retain(|object| match *object {
            Object::Column(its, column) if its == table && !fields.contains(&column) => bindings
                .values()
                .any(|it| matches!(it, Binding::Star(_)) || *it == Binding::Column(table, column)),
            _ => true,
        });
        let columns: Vec<usize> = condition.columns_of(table).collect();
        let named_for = if columns.len() == 1 { &columns[..] } else { &[] };
        let name = name.map_or_else(|| self.name_for(definition, named_for, "check"), Into::into);
        let id = self.schema.new_oid();
        let checks = &mut self.table(table).checks;
        checks.push(Check { id, name, condition, is_valid: true, columns });
        // PostgreSQL tests them in the order of their names.
        checks.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(id)
    }

    fn add_foreign_key(
        &mut self,
        table: Oid,
        constraint: &Constraint,
        columns: Vec<usize>,
        deferral: Deferral,
    ) -> Result<Oid> {
        let child = &self.schema.tables[&table];
        let set = columns_named(child, tree::names(constraint.fk_del_set_cols()))?;
        let set = set.iter().map(|set| columns.iter().position(|column| column == set));
        let Some(set_on_delete) = set.collect() else {
            bail!(INVALID_COLUMN_REFERENCE, "a column in ON DELETE SET must be part of foreign key")
        };
        let parent = self.schema.table_named(tree::relation_name(constraint.pktable())?)?;
        self.require_privilege(parent.id, Privilege::References)?;
        let name =
            constraint.conname().map_or_else(|| self.name_for(child, &columns, "fkey"), Into::into);
        let parent_columns = match (
            columns_named(parent, tree::names(constraint.pk_attrs()))?,
            parent.primary_key(),
        ) {
            (listed, _) if !listed.is_empty() => listed,
            (_, Some(key)) => key.columns.clone(),
            (_, None) => bail!(
                UNDEFINED_OBJECT,
                "there is no primary key for referenced table \"{}\"",
                parent.name
            ),
        };
        let Some(index) = parent
            .indexes
            .iter()
            .find(|index| index.is_valid && index.is_unique() && index.is_on(&parent_columns))
        else {
            if parent.indexes.iter().any(|it| it.is_deferrable() && it.is_on(&parent_columns)) {
                let name = &parent.name;
                bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot use a deferrable key for referenced table \"{name}\""
                );
            }
            bail!(
                INVALID_FOREIGN_KEY,
                "there is no unique constraint matching given keys for referenced table \"{}\"",
                parent.name
            )
        };
        // One that this statement has made is yet to be handed down.
        let before = self.run.database();
        let is_old = parent.partitioning.is_some() && before.schema.index(index.id).is_some();
        let lacks_key = |leaf: &Table| {
            let mut unique = leaf.indexes.iter().filter(|it| it.is_unique());
            let names = parent_columns.iter().map(|&it| &parent.columns[it].name);
            let columns = Vec::from_iter(names.filter_map(|name| leaf.find_column(name)));
            !unique.any(|it| it.is_on(&columns))
        };
        if is_old
            && !self.run.is_restoring()
            && before.schema.leaves(parent.id).into_iter().any(lacks_key)
        {
            let name = &parent.name;
            bail!(
                INVALID_FOREIGN_KEY,
                "a partition of referenced table \"{name}\" lacks its unique index"
            );
        }
        if columns.len() != parent_columns.len() {
            bail!(
                INVALID_FOREIGN_KEY,
                "number of referencing and referenced columns for foreign key disagree"
            );
        }
        let (parent, parent_index, id) = (parent.id, index.id, self.new_key_id());
        let (on_delete, on_update) =
            (reaction(constraint.fk_del_action as u8), reaction(constraint.fk_upd_action as u8));
        let sets = |it| matches!(it, Reaction::SetNull | Reaction::SetDefault);
        if (sets(on_delete) || sets(on_update) || on_update == Reaction::Cascade)
            && columns.iter().any(|&it| self.schema.tables[&table].columns[it].is_generated())
        {
            bail!(SYNTAX_ERROR, "invalid action for foreign key containing generated column");
        }
        let key = ForeignKey {
            id,
            name,
            columns,
            parent,
            parent_columns,
            parent_index,
            on_delete,
            on_update,
            is_valid: true,
            deferral,
            matches_full: constraint.fk_matchtype as u8 == b'f',
            set_on_delete,
        };
        check_key_types(&self.schema.tables[&table], &self.schema.tables[&parent], &key)?;
        self.table(table).foreign_keys.push(key);
        Ok(id)
    }

    pub(super) fn new_key_id(&mut self) -> Oid {
        let id = self.schema.new_oid();
        self.schema.make_youngest(id);
        id
    }
}

pub fn check_key_types(child: &Table, parent: &Table, key: &ForeignKey) -> Result<()> {
    for (&own, &its) in key.columns.iter().zip(&key.parent_columns) {
        let (own, its) = (child.columns[own].ty, parent.columns[its].ty);
        if !make_equal_keys(own, its) {
            if Cast::find(own, its, Coercion::Implicit).is_some() {
                refuse!("a foreign key from {own} to {its}");
            }
            return Err(error!(
                DATATYPE_MISMATCH,
                "foreign key constraint \"{}\" cannot be implemented", key.name
            )
            .with_detail(format!("Its columns are of incompatible types: {own} and {its}.")));
        }
    }
    Ok(())
}

pub fn column_named(table: &Table, name: &str) -> Result<usize> {
    table
        .find_column(name)
        .ok_or_else(|| error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"))
}

fn columns_named(table: &Table, names: Vec<&str>) -> Result<Vec<usize>> {
    if let Some((_, name)) =
        names.iter().enumerate().find(|(position, name)| names[..*position].contains(name))
    {
        bail!(DUPLICATE_COLUMN, "column \"{name}\" appears twice in a constraint");
    }
    names.into_iter().map(|name| column_named(table, name)).collect()
}

/// Whether equal values of two types are stored under the same key.
pub fn make_equal_keys(one: Type, other: Type) -> bool {
    let is_text = |ty: Type| [Type::TEXT, Type::VARCHAR].contains(&ty.base());
    one.base() == other.base()
        || (one.is_integer() && other.is_integer())
        || (is_text(one) && is_text(other))
}

fn reaction(code: u8) -> Reaction {
    match code {
        b'r' => Reaction::Restrict,
        b'c' => Reaction::Cascade,
        b'n' => Reaction::SetNull,
        b'd' => Reaction::SetDefault,
        _ => Reaction::NoAction,
    }
}
