//! `RENAME` and `SET SCHEMA`. Nothing refers to an object by its name, so only the name changes.

use pg_raw_parse::nodes::{AlterObjectSchemaStmt, RenameStmt};
use pg_raw_parse::raw::ObjectType::*;
use shardline_value::Result;

use super::Editor;
use super::object::ObjectKind;
use crate::bail;
use crate::catalog::{Oid, PLPGSQL, Table};
use crate::parse::tree;

impl Editor<'_> {
    pub(super) fn rename(&mut self, rename: &RenameStmt) -> Result<&'static str> {
        let (part, new) =
            (rename.subname().unwrap_or_default(), rename.newname().unwrap_or_default());
        if rename.rename_type == OBJECT_ATTRIBUTE {
            let ty = tree::relation_name(rename.relation())?;
            return self.rename_field(ty, part, new).map(|()| "ALTER TYPE");
        }
        if rename.rename_type == OBJECT_TRIGGER {
            let relation =
                self.owned(self.schema.relation_named(tree::relation_name(rename.relation())?)?)?;
            return self.rename_trigger(relation, part, new).map(|()| "ALTER TRIGGER");
        }
        if rename.rename_type == OBJECT_POLICY {
            return self.rename_policy(rename.relation(), part, new).map(|()| "ALTER POLICY");
        }
        let kind = self.kind(match rename.rename_type {
            OBJECT_COLUMN => rename.relation_type,
            OBJECT_TABCONSTRAINT => OBJECT_TABLE,
            other => other,
        })?;
        let found = match kind.ty {
            OBJECT_DATABASE => {
                self.schema.access.database_named(part).and_then(|id| self.owned(id))
            }
            OBJECT_SCHEMA => self.schema.namespace_named(part).and_then(|id| self.owned(id)),
            _ => self.find_to_alter(kind, rename.relation(), rename.object()),
        };
        match (found, rename.rename_type) {
            (Err(error), _) => self.object(error, rename.missing_ok)?,
            (Ok(id), OBJECT_COLUMN)
                if rename.relation().is_some_and(|it| !it.inh)
                    && self.schema.partitions_of(id).next().is_some() =>
            {
                bail!(INVALID_TABLE_DEFINITION, "this change must be made to the partitions too")
            }
            (Ok(id), OBJECT_COLUMN) => self.rename_column(id, part, new)?,
            (Ok(id), OBJECT_TABCONSTRAINT) => self.rename_constraint(id, part, new)?,
            (Ok(id), OBJECT_PUBLICATION) => self.rename_publication(id, new)?,
            (Ok(id), OBJECT_SCHEMA) => self.rename_namespace(id, new)?,
            (Ok(id), OBJECT_DATABASE) => self.rename_database(id, new)?,
            (Ok(id), _) => self.relocate(id, None, Some(new))?,
        }
        Ok(kind.alter)
    }

    pub(super) fn set_schema(&mut self, alter: &AlterObjectSchemaStmt) -> Result<&'static str> {
        let kind = self.kind(alter.object_type)?;
        let id = match self.find_to_alter(kind, alter.relation(), alter.object()) {
            Ok(id) => id,
            Err(error) => return self.object(error, alter.missing_ok).map(|()| kind.alter),
        };
        let namespace = self.creatable(alter.newschema().unwrap_or_default())?;
        if self.schema.is_temporary(id) || self.schema.is_temporary(namespace) {
            bail!(FEATURE_NOT_SUPPORTED, "cannot move objects into or out of temporary schemas");
        } else if self.schema.sequences.get(&id).is_some_and(|sequence| sequence.owner.is_some()) {
            bail!(FEATURE_NOT_SUPPORTED, "cannot move an owned sequence into another schema");
        } else if self.schema.index(id).is_some() {
            bail!(WRONG_OBJECT_TYPE, "cannot change schema of an index");
        } else if self.schema.namespace_of(id) != Some(namespace) {
            // A table takes its indexes and sequences along.
            let indexes = self.schema.indexes().filter(|(table, _)| table.id == id);
            let sequences = self.schema.sequences.values();
            let sequences = sequences.filter(|it| it.owner.is_some_and(|(table, _)| table == id));
            let parts = indexes.map(|(_, index)| index.id).chain(sequences.map(|it| it.id));
            for part in parts.chain([id]).collect::<Vec<_>>() {
                self.relocate(part, Some(namespace), None)?;
            }
        }
        Ok(kind.alter)
    }

    pub(super) fn find_to_alter(
        &self,
        kind: &ObjectKind,
        relation: Option<&pg_raw_parse::nodes::RangeVar>,
        object: pg_raw_parse::Node,
    ) -> Result<Oid> {
        if relation.is_none() {
            return self.owned(self.find(kind, object)?);
        }
        let id = self.owned(self.schema.relation_named(tree::relation_name(relation)?)?)?;
        // PostgreSQL lets these two name any relation.
        if matches!(kind.ty, OBJECT_TABLE | OBJECT_INDEX) { Ok(id) } else { self.of_kind(kind, id) }
    }

    /// Gives a relation, a routine or a type another namespace or another name.
    fn relocate(&mut self, id: Oid, namespace: Option<Oid>, name: Option<&str>) -> Result<()> {
        let schema = &self.schema;
        let namespace = namespace.or(schema.namespace_of(id)).expect("it was found by its name");
        self.creatable(schema.namespace_name(namespace))?;
        if let Some(routine) = schema.routines.get(&id) {
            let name = name.unwrap_or(&routine.name).to_owned();
            if self.routine_in(namespace, &name, &routine.signature()).is_some() {
                let place = schema.namespace_name(namespace);
                bail!(DUPLICATE_FUNCTION, "function {name} already exists in schema \"{place}\"");
            }
            let routine = self.schema.routines.get_mut(&id).expect("it was just found");
            (routine.namespace, routine.name) = (namespace, name);
            return Ok(());
        }
        if id == PLPGSQL || schema.extensions.contains_key(&id) {
            crate::refuse!("moving an extension");
        } else if let Some(ty) = schema.types.get(&id) {
            let name = name.unwrap_or(&ty.name).to_owned();
            self.check_type_name(namespace, &name)?;
            let ty = self.schema.types.get_mut(&id).expect("it was just found");
            (ty.namespace, ty.name) = (namespace, name);
            return Ok(());
        }
        let name = name.or(schema.relation_name(id)).unwrap_or_default().to_owned();
        match schema.has_row_type(id) {
            true => self.is_free(namespace, &name, false)?,
            false => self.is_free_of_relations(namespace, &name, false)?,
        };
        if let Some((table, index)) = schema.index(id)
            && index.is_constraint()
            && index.name != name
        {
            check_no_constraint(table, &name)?;
        }
        let schema = &mut self.schema;
        if let Some(table) = schema.tables.get_mut(&id) {
            (table.namespace, table.name) = (namespace, name);
        } else if let Some(view) = schema.views.get_mut(&id) {
            (view.namespace, view.name) = (namespace, name);
        } else if let Some(sequence) = schema.sequences.get_mut(&id) {
            (sequence.namespace, sequence.name) = (namespace, name);
        } else {
            let indexes = schema
                .tables
                .edit_where(|table| table.all_indexes().any(|index| index.id == id))
                .flat_map(|table| table.indexes.iter_mut().chain(&mut table.unused_indexes));
            indexes.filter(|index| index.id == id).for_each(|index| index.name = name.clone());
        }
        Ok(())
    }

    fn rename_constraint(&mut self, table: Oid, name: &str, new_name: &str) -> Result<()> {
        let id = self.schema.table(table)?.constraint_named(name)?;
        if self.schema.index(id).is_some() {
            return self.relocate(id, None, Some(new_name));
        }
        let mut renamed = vec![(table, id)];
        // A partition's check is known by its name.
        if self.schema.foreign_key(id).is_none() {
            if self.schema.inherited.contains_key(&id) {
                bail!(INVALID_TABLE_DEFINITION, "cannot rename inherited constraint \"{name}\"");
            }
            renamed = self.with_copies(table, id);
        }
        for (table, id) in renamed {
            check_no_constraint(self.table(table), new_name)?;
            let Table { checks, foreign_keys, .. } = self.table(table);
            let names = (checks.iter_mut().map(|check| (check.id, &mut check.name)))
                .chain(foreign_keys.iter_mut().map(|key| (key.id, &mut key.name)));
            names.filter(|(own, _)| *own == id).for_each(|(_, own)| *own = new_name.into());
            checks.sort_by(|one, other| one.name.cmp(&other.name));
        }
        Ok(())
    }

    fn rename_column(&mut self, id: Oid, name: &str, new_name: &str) -> Result<()> {
        let column = self.column_of(id, name)?;
        if self.column_of(id, new_name).is_ok() {
            let relation = self.schema.relation_name(id).unwrap_or_default();
            bail!(
                DUPLICATE_COLUMN,
                "column \"{new_name}\" of relation \"{relation}\" already exists"
            );
        }
        match self.schema.views.get_mut(&id) {
            Some(view) => view.columns[column].name = new_name.into(),
            None if self.schema.tables[&id].partition_of.is_some() => {
                bail!(INVALID_TABLE_DEFINITION, "cannot rename inherited column \"{name}\"")
            }
            None => {
                for id in self.schema.family(id) {
                    let column = self.column_of(self.owned(id)?, name)?;
                    self.table(id).columns[column].name = new_name.into();
                }
            }
        }
        Ok(())
    }
}

pub fn check_no_constraint(table: &Table, name: &str) -> Result<()> {
    if table.has_constraint(name) {
        bail!(
            DUPLICATE_OBJECT,
            "constraint \"{name}\" for relation \"{}\" already exists",
            table.name
        );
    }
    Ok(())
}
