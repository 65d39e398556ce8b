//! `DROP` and `TRUNCATE`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{DropStmt, TruncateStmt};
use pg_raw_parse::raw::{DropBehavior, ObjectType};
use shardline_value::{Result, SqlError, SqlState};

use super::Editor;
use crate::catalog::{ForeignKey, IndexKind, Oid};
use crate::parse::lexer::quote_if_needed;
use crate::parse::tree;
use crate::{Severity, bail, error, refuse};

impl Editor<'_> {
    pub(super) fn drop(&mut self, statement: &DropStmt) -> Result<&'static str> {
        use ObjectType::*;
        let (kind, tag) = match statement.remove_type {
            OBJECT_TABLE => ("table", "DROP TABLE"),
            OBJECT_VIEW => ("view", "DROP VIEW"),
            OBJECT_INDEX => ("index", "DROP INDEX"),
            OBJECT_SEQUENCE => ("sequence", "DROP SEQUENCE"),
            OBJECT_FUNCTION => ("function", "DROP FUNCTION"),
            OBJECT_PROCEDURE => ("procedure", "DROP PROCEDURE"),
            OBJECT_ROUTINE => ("routine", "DROP ROUTINE"),
            _ => refuse!("{}", tree::leading_words(self.text)),
        };
        let mut doomed = Vec::new();
        for object in statement.objects() {
            let found = match object {
                Node::ObjectWithArgs(routine) => self.find_routine(kind, routine),
                name => self.find_relation(
                    kind,
                    tree::members(name).into_iter().filter_map(Node::as_str).collect(),
                ),
            };
            match found {
                Ok(id) => doomed.push(id),
                Err(error) => {
                    let is_missing = error.message.ends_with("does not exist");
                    self.object(error, statement.missing_ok && is_missing)?;
                }
            }
        }
        self.drop_all(doomed, statement.behavior == DropBehavior::DROP_CASCADE)?;
        Ok(tag)
    }

    fn find_relation(&self, kind: &str, parts: Vec<&str>) -> Result<Oid> {
        let (name, schema) = (tree::unqualified(&parts)?, &self.schema);
        let Some(id) = schema.find_relation(name) else {
            let code = if kind == "index" {
                SqlState::UNDEFINED_OBJECT
            } else {
                SqlState::UNDEFINED_TABLE
            };
            return Err(SqlError::new(code, format!("{kind} \"{name}\" does not exist")));
        };
        let is_of_kind = match kind {
            "table" => schema.tables.contains_key(&id),
            "view" => schema.views.contains_key(&id),
            "sequence" => schema.sequences.contains_key(&id),
            _ => schema.find_index(name).is_some(),
        };
        if !is_of_kind {
            bail!(
                WRONG_OBJECT_TYPE,
                "\"{name}\" is not {} {kind}",
                if kind == "index" { "an" } else { "a" }
            );
        }
        match schema.find_index(name) {
            Some((table, index)) if index.is_constraint() => bail!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop index {name} because constraint {name} on table {} requires it",
                table.name
            ),
            _ => Ok(id),
        }
    }

    fn drop_all(&mut self, mut doomed: Vec<Oid>, cascades: bool) -> Result<()> {
        while let Some(view) = self.schema.views.values().find(|view| {
            !doomed.contains(&view.id) && view.reads.iter().any(|read| doomed.contains(read))
        }) {
            self.depends(&format!("view {}", view.name), cascades)?;
            doomed.push(view.id);
        }
        for id in &doomed {
            self.schema.views.remove(id);
            self.schema.routines.remove(id);
            self.schema
                .sequences
                .retain(|_, sequence| sequence.owner.is_none_or(|(table, _)| table != *id));
            self.dropped
                .extend(self.schema.tables.remove(id).iter().flat_map(|table| table.spaces()));
            let indexed =
                self.schema.indexes().find(|(_, index)| index.id == *id).map(|(t, _)| t.id);
            if let Some(table) = indexed {
                self.drop_index(table, *id, cascades)?;
            }
            if let Some(sequence) = self.schema.sequences.remove(id) {
                self.drop_defaults(&sequence.name, cascades)?;
            }
        }
        self.drop_foreign_keys(|key| doomed.contains(&key.parent), cascades)
    }

    pub(super) fn drop_index(&mut self, table: Oid, id: Oid, cascades: bool) -> Result<()> {
        self.drop_foreign_keys(|key| key.parent_index == id, cascades)?;
        let removed: Vec<_> =
            self.table(table).indexes.extract_if(.., |index| index.id == id).collect();
        for &column in removed.iter().flat_map(|index| &index.columns) {
            let column = &mut self.table(table).columns[column];
            if column.is_derived() {
                column.retire();
            }
        }
        // If it is the primary key, its space goes when the table is rewritten.
        let others = removed.iter().filter(|index| index.kind != IndexKind::PrimaryKey);
        self.dropped.extend(others.filter_map(|index| index.space));
        Ok(())
    }

    fn drop_foreign_keys(
        &mut self,
        is_doomed: impl Fn(&ForeignKey) -> bool,
        cascades: bool,
    ) -> Result<()> {
        let mut gone = Vec::new();
        for table in self.schema.tables.values_mut() {
            let keys = table.foreign_keys.extract_if(.., |key| is_doomed(key));
            gone.extend(keys.map(|key| format!("constraint {} on table {}", key.name, table.name)));
        }
        gone.iter().try_for_each(|key| self.depends(key, cascades))
    }

    fn drop_defaults(&mut self, sequence: &str, cascades: bool) -> Result<()> {
        let call = format!("nextval('{}'", quote_if_needed(sequence));
        let mut gone = Vec::new();
        for column in self.schema.tables.values_mut().flat_map(|table| &mut table.columns) {
            if column.default.take_if(|default| default.contains(&call)).is_some() {
                gone.push(format!("default value for column {}", column.name));
            }
        }
        gone.iter().try_for_each(|default| self.depends(default, cascades))
    }

    /// Lets something go with what it depends on, or objects.
    fn depends(&self, dependent: &str, cascades: bool) -> Result<()> {
        if cascades {
            return self.run.notify(
                Severity::Notice,
                error!(SUCCESSFUL_COMPLETION, "drop cascades to {dependent}"),
            );
        }
        Err(error!(
            DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop it because other objects depend on it"
        )
        .with_detail(format!("The {dependent} depends on it."))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too."))
    }

    /// A table is emptied by giving it new spaces.
    pub(super) fn truncate(&mut self, statement: &TruncateStmt) -> Result<()> {
        let mut tables = Vec::new();
        for relation in statement.relations() {
            if let Node::RangeVar(relation) = relation {
                tables.push(self.schema.table_named(tree::relation_name(Some(relation))?)?.id);
            }
        }
        while let Some((child, _)) = tables
            .iter()
            .flat_map(|&table| self.schema.references_to(table))
            .find(|(child, _)| !tables.contains(&child.id))
        {
            if statement.behavior != DropBehavior::DROP_CASCADE {
                return Err(error!(
                    FEATURE_NOT_SUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint"
                )
                .with_hint(format!(
                    "Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                    child.name
                )));
            }
            tables.push(child.id);
        }
        for table in tables {
            self.dropped.extend(self.schema.tables[&table].spaces());
            self.lay_out(table);
            let owned = self
                .schema
                .sequences
                .values_mut()
                .filter(|s| s.owner.is_some_and(|(own, _)| own == table));
            owned
                .filter(|_| statement.restart_seqs)
                .for_each(|sequence| sequence.restart(self.run, sequence.start.into()));
        }
        Ok(())
    }
}
