//! `ALTER TABLE`. Its commands are carried out one after another, each to the end.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterTableCmd, AlterTableStmt, ColumnDef, RenameStmt};
use pg_raw_parse::raw::{AlterTableType as Command, DropBehavior, ObjectType};
use shardline_value::{Coercion, Result};

use super::Editor;
use super::constraint::{Consequence, make_equal_keys};
use crate::bind::{Binder, Typed};
use crate::catalog::{Database, Distribution, Oid, Table, no_such_relation};
use crate::execute::Flow;
use crate::parse::lexer::{Lexer, Token, quote_name};
use crate::parse::tree;
use crate::plan::Expr;
use crate::{bail, error, refuse};

impl Editor<'_> {
    pub(super) async fn alter_table(&mut self, alter: &AlterTableStmt) -> Flow<()> {
        if alter.objtype != ObjectType::OBJECT_TABLE {
            refuse!("{}", tree::leading_words(self.text));
        }
        self.run.check_writable("ALTER TABLE")?;
        let name = tree::relation_name(alter.relation())?;
        if self.schema.find_relation(name).is_none() {
            return Ok(self.object(no_such_relation(name), alter.missing_ok)?);
        }
        let id = self.schema.table_named(name)?.id;
        // The tree does not say where each command starts, but the commas between them do.
        let mut depth = 0;
        let commas = Lexer::new(self.text).filter(|token| {
            depth += token.nesting();
            depth == 0 && token.is(",")
        });
        let starts: Vec<i32> =
            [0].into_iter().chain(commas.map(|comma| comma.end() as i32)).collect();
        for (command, start) in alter.cmds().iter().zip(starts) {
            if let Node::AlterTableCmd(command) = command {
                self.alter(id, command, start).await?;
                self.install().await?;
            }
        }
        Ok(())
    }

    async fn alter(&mut self, id: Oid, command: &AlterTableCmd, start: i32) -> Flow<()> {
        let name = command.name().unwrap_or_default();
        let column = self.schema.tables[&id].column_named(name);
        let cascades = command.behavior == DropBehavior::DROP_CASCADE;
        match (command.subtype, command.def()) {
            (Command::AT_AddColumn, Node::ColumnDef(definition)) => {
                self.append_column(id, definition, command.missing_ok).await
            }
            (Command::AT_DropColumn, _) => match column {
                Ok(column) => self.drop_column(id, column, cascades).await,
                Err(error) => Ok(self.object(error, command.missing_ok)?),
            },
            (Command::AT_AddConstraint, Node::Constraint(constraint)) => {
                let consequence = self.add_constraint(id, (constraint, None))?;
                self.enforce(id, consequence).await
            }
            (Command::AT_DropConstraint, _) => {
                self.drop_constraint(id, name, cascades, command.missing_ok).await
            }
            (Command::AT_ColumnDefault, default) => {
                let column = column?;
                if self.table(id).columns[column].identity.is_some() {
                    bail!(SYNTAX_ERROR, "column \"{name}\" is an identity column");
                }
                let default = tree::present(default)
                    .map(|_| self.expression_after("default", start, usize::MAX));
                Ok(self.set_default(id, column, default)?)
            }
            (Command::AT_SetNotNull, _) => {
                self.table(id).columns[column?].not_null = true;
                self.enforce(id, Consequence::CheckRows).await
            }
            (Command::AT_DropNotNull, _) => {
                let (column, table) = (column?, self.table(id));
                if table.primary_key().is_some_and(|key| key.columns.contains(&column)) {
                    bail!(INVALID_TABLE_DEFINITION, "column \"{name}\" is in a primary key");
                }
                table.columns[column].not_null = false;
                Ok(())
            }
            (Command::AT_AddIdentity, Node::Constraint(constraint)) => {
                let column = column?;
                let definition = &self.table(id).columns[column];
                if !definition.not_null || definition.default.is_some() {
                    bail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "column \"{name}\" must be NOT NULL and have no default"
                    );
                }
                Ok(self.make_identity(id, column, constraint)?)
            }
            (Command::AT_AlterColumnType, Node::ColumnDef(definition)) => {
                self.retype(id, column?, definition, start).await
            }
            _ => refuse!("this form of ALTER TABLE"),
        }
    }

    async fn append_column(
        &mut self,
        id: Oid,
        definition: &ColumnDef,
        is_excused: bool,
    ) -> Flow<()> {
        let (table, name) = (self.table(id), definition.colname().unwrap_or_default());
        if table.find_column(name).is_some() {
            let error = error!(
                DUPLICATE_COLUMN,
                "column \"{name}\" of relation \"{}\" already exists", table.name
            );
            return Ok(self.object(error, is_excused)?);
        }
        let position = table.columns.len();
        let constraints = self.add_column(id, definition)?;
        let (run, database) = (self.run, Database::draft(&self.schema));
        let column = &mut self.table(id).columns[position];
        let default = Binder::new(&database, Vec::new()).default_of(column)?;
        if default.is_movable() {
            // Every row gets the same value, so none needs to be touched.
            column.missing = run.frame(Vec::new()).eval(&default, &[])?;
            if column.not_null && column.missing.is_null() {
                self.enforce(id, Consequence::CheckRows).await?;
            }
        } else {
            self.enforce(id, Consequence::Rewrite).await?;
        }
        for placed in constraints {
            self.install().await?;
            let consequence = self.add_constraint(id, placed)?;
            self.enforce(id, consequence).await?;
        }
        Ok(())
    }

    async fn drop_column(&mut self, id: Oid, column: usize, cascades: bool) -> Flow<()> {
        let doomed = [self.derived_from(id, column)?, vec![column]].concat();
        let indexes = self
            .table(id)
            .indexes
            .iter()
            .filter(|index| index.columns.iter().any(|c| doomed.contains(c)));
        let indexes: Vec<Oid> = indexes.map(|index| index.id).collect();
        self.table(id).foreign_keys.retain(|key| !key.columns.contains(&column));
        indexes.into_iter().try_for_each(|index| self.drop_index(id, index, cascades))?;
        self.schema.sequences.retain(|_, sequence| sequence.owner != Some((id, column)));
        let table = self.table(id);
        table.checks.retain(|check| !check.columns.contains(&column));
        table.columns[column].retire();
        if table.distribution == Distribution::By(column) {
            table.distribution = Distribution::Default;
        }
        if table.key.contains(&column) {
            self.enforce(id, Consequence::Rewrite).await
        } else {
            Ok(())
        }
    }

    async fn drop_constraint(
        &mut self,
        id: Oid,
        name: &str,
        cascades: bool,
        is_excused: bool,
    ) -> Flow<()> {
        let table = self.table(id);
        if !table.has_constraint(name) {
            let error = error!(
                UNDEFINED_OBJECT,
                "constraint \"{name}\" of relation \"{}\" does not exist", table.name
            );
            return Ok(self.object(error, is_excused)?);
        }
        table.checks.retain(|check| check.name != name);
        table.foreign_keys.retain(|key| key.name != name);
        let is_primary = table.primary_key().is_some_and(|key| key.name == name);
        if let Some(index) =
            table.indexes.iter().find(|index| index.is_constraint() && index.name == name)
        {
            let index = index.id;
            self.drop_index(id, index, cascades)?;
        }
        if is_primary { self.enforce(id, Consequence::Rewrite).await } else { Ok(()) }
    }

    async fn retype(
        &mut self,
        id: Oid,
        column: usize,
        definition: &ColumnDef,
        start: i32,
    ) -> Flow<()> {
        let (database, ty) = (self.run.database(), tree::resolve_type(definition.type_name())?);
        let table = &database.schema.tables[&id];
        let old = &table.columns[column];
        let is_linked = table.foreign_keys.iter().any(|key| key.columns.contains(&column))
            || self.schema.references_to(id).any(|(_, key)| key.parent_columns.contains(&column));
        let using = tree::present(definition.raw_default())
            .map(|_| self.expression_after("using", start, usize::MAX));
        // The keys are not checked again, so they must come through unchanged.
        if is_linked
            && (using.is_some() || !make_equal_keys(old.ty, ty) || ty.numeric_limits().is_some())
        {
            refuse!("this change to the type of a column in a foreign key");
        }
        if !self.derived_from(id, column)?.is_empty() {
            refuse!("changing the type of a column in an index's expression");
        }
        let mut binder = Binder::new(&database, Vec::new());
        let value = match using {
            Some(using) => binder.stored(&using, Some(table), "transform expressions")?,
            None => Typed::new(Expr::Column(column), old.ty),
        };
        let value = binder.cast(value, ty, Coercion::Assignment).map_err(|_| {
            error!(
                DATATYPE_MISMATCH,
                "column \"{}\" cannot be cast automatically to type {ty}", old.name
            )
        })?;
        self.table(id).columns[column].ty = ty;
        self.set_default(id, column, old.default.clone())?;
        self.rewrite(id, Some((column, value))).await
    }

    pub(super) fn rename(&mut self, rename: &RenameStmt) -> Result<&'static str> {
        use ObjectType::*;
        if !matches!(
            rename.rename_type,
            OBJECT_TABLE | OBJECT_COLUMN | OBJECT_INDEX | OBJECT_TABCONSTRAINT
        ) {
            refuse!("this form of RENAME");
        }
        let (name, new_name) =
            (tree::relation_name(rename.relation())?, rename.newname().unwrap_or_default());
        let tag = if rename.rename_type == OBJECT_INDEX { "ALTER INDEX" } else { "ALTER TABLE" };
        if self.schema.find_relation(name).is_none() {
            return self.object(no_such_relation(name), rename.missing_ok).map(|()| tag);
        }
        if let Some(part) = rename.subname() {
            let id = self.schema.table_named(name)?.id;
            match rename.rename_type {
                OBJECT_COLUMN => self.rename_column(id, part, new_name)?,
                _ => self.rename_constraint(id, part, new_name)?,
            }
            return Ok(tag);
        }
        self.is_free(new_name, false)?;
        let indexes = self.schema.tables.values_mut().flat_map(|table| &mut table.indexes);
        match indexes.into_iter().find(|index| index.name == name) {
            Some(index) => index.name = new_name.into(),
            None => {
                let table = self.table(self.schema.table_named(name)?.id);
                table.name = new_name.into();
                rename_in_expressions(table, name, new_name, |next| next.is("."));
            }
        }
        Ok(tag)
    }

    fn rename_constraint(&mut self, id: Oid, name: &str, new_name: &str) -> Result<()> {
        let table = &self.schema.tables[&id];
        if !table.has_constraint(name) {
            bail!(
                UNDEFINED_OBJECT,
                "constraint \"{name}\" for table \"{}\" does not exist",
                table.name
            );
        } else if table.has_constraint(new_name) {
            bail!(
                DUPLICATE_OBJECT,
                "constraint \"{new_name}\" for relation \"{}\" already exists",
                table.name
            );
        } else if self.schema.find_index(name).is_some() {
            self.is_free(new_name, false)?;
        }
        let Table { indexes, checks, foreign_keys, .. } = self.table(id);
        let names =
            (indexes.iter_mut().filter(|index| index.is_constraint()).map(|index| &mut index.name))
                .chain(checks.iter_mut().map(|check| &mut check.name))
                .chain(foreign_keys.iter_mut().map(|key| &mut key.name));
        names.filter(|own| *own == name).for_each(|own| *own = new_name.into());
        checks.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(())
    }

    fn rename_column(&mut self, id: Oid, name: &str, new_name: &str) -> Result<()> {
        let table = self.table(id);
        let column = table.column_named(name)?;
        if table.find_column(new_name).is_some() {
            bail!(
                DUPLICATE_COLUMN,
                "column \"{new_name}\" of relation \"{}\" already exists",
                table.name
            );
        }
        table.columns[column].name = new_name.into();
        rename_in_expressions(table, name, new_name, |next| !next.is_any(&[".", "("]));
        // If the name was also a type's, a check has just been spoilt.
        Database::draft(&self.schema).relation(id).map(drop)
    }
}

/// Changes a name in a table's checks and indexes, wherever the token after it shows it to be meant.
fn rename_in_expressions(
    table: &mut Table,
    name: &str,
    new_name: &str,
    is_meant: fn(&Token) -> bool,
) {
    let derived = table.columns.iter_mut().filter(|column| column.is_derived());
    let checks = table.checks.iter_mut().map(|check| &mut check.condition);
    for text in checks.chain(derived.map(|column| &mut column.name)) {
        let ended = format!("{text} ;");
        let tokens: Vec<Token> = Lexer::new(&ended).collect();
        for pair in tokens.windows(2).rev() {
            if pair[0].name().as_deref() == Some(name) && is_meant(&pair[1]) {
                text.replace_range(pair[0].start..pair[0].end(), &quote_name(new_name));
            }
        }
    }
}
