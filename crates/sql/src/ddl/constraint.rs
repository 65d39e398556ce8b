//! Constraints and indexes: defining them, and holding the existing rows to them.

use pg_raw_parse::nodes::Constraint;
use pg_raw_parse::raw::ConstrType;
use shardline_value::{Cast, Coercion, Result, SqlState, Type};

use super::Editor;
use super::table::Placed;
use crate::catalog::{Check, Database, ForeignKey, Index, IndexKind, Oid, Reaction, Table};
use crate::execute::{Flow, Stop, breathe};
use crate::parse::tree;
use crate::{bail, bind, error, refuse};

/// What a table's rows must be put through, now that it has a new constraint.
#[derive(Clone, Copy)]
pub enum Consequence {
    Rewrite,
    Fill(Oid),
    CheckRows,
    CheckParents(Oid),
}

impl Editor<'_> {
    pub(super) fn add_constraint(
        &mut self,
        id: Oid,
        (constraint, column): Placed,
    ) -> Result<Consequence> {
        use ConstrType::*;
        let table = &self.schema.tables[&id];
        if constraint.deferrable
            || matches!(constraint.contype, CONSTR_ATTR_DEFERRABLE | CONSTR_ATTR_DEFERRED)
        {
            refuse!("a deferrable constraint");
        }
        if constraint.skip_validation
            || constraint.nulls_not_distinct
            || constraint.indexname().is_some()
        {
            refuse!("NOT VALID, NULLS NOT DISTINCT or USING INDEX");
        }
        if let Some(name) = constraint.conname().filter(|name| table.has_constraint(name)) {
            bail!(
                DUPLICATE_OBJECT,
                "constraint \"{name}\" for relation \"{}\" already exists",
                table.name
            );
        }
        let listed = if constraint.contype == CONSTR_FOREIGN {
            constraint.fk_attrs()
        } else {
            constraint.keys()
        };
        let columns = column
            .map_or_else(|| columns_named(table, tree::names(listed)), |column| Ok(vec![column]))?;
        match constraint.contype {
            CONSTR_PRIMARY if table.primary_key().is_some() => {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"{}\" are not allowed",
                    table.name
                )
            }
            CONSTR_PRIMARY => {
                columns.iter().for_each(|&column| self.table(id).columns[column].not_null = true);
                self.add_index(id, constraint.conname(), IndexKind::PrimaryKey, columns)?;
                Ok(Consequence::Rewrite)
            }
            CONSTR_UNIQUE => self
                .add_index(id, constraint.conname(), IndexKind::UniqueConstraint, columns)
                .map(Consequence::Fill),
            CONSTR_CHECK => self.add_check(id, constraint).map(|()| Consequence::CheckRows),
            CONSTR_FOREIGN => {
                self.add_foreign_key(id, constraint, columns).map(Consequence::CheckParents)
            }
            CONSTR_GENERATED => refuse!("a generated column"),
            _ => refuse!("this kind of constraint"),
        }
    }

    pub(super) fn add_index(
        &mut self,
        table: Oid,
        name: Option<&str>,
        kind: IndexKind,
        columns: Vec<usize>,
    ) -> Result<Oid> {
        let name = name.map(String::from).unwrap_or_else(|| {
            let table = &self.schema.tables[&table];
            match kind {
                IndexKind::PrimaryKey => self.name_for(table, &[], "pkey"),
                IndexKind::UniqueConstraint => self.name_for(table, &columns, "key"),
                IndexKind::Unique | IndexKind::Plain => self.name_for(table, &columns, "idx"),
            }
        });
        self.is_free(&name, false)?;
        let (id, space) = (self.schema.new_oid(), Some(self.schema.new_space()));
        self.table(table).indexes.push(Index { id, name, kind, columns, space });
        Ok(id)
    }

    fn add_check(&mut self, table: Oid, constraint: &Constraint) -> Result<()> {
        let condition = self.expression_after("(", constraint.location, usize::MAX);
        let definition = &self.schema.tables[&table];
        let columns =
            bind::check(&Database::draft(&self.schema), definition, &condition)?.columns();
        let named_for = if columns.len() == 1 { &columns[..] } else { &[] };
        let name = constraint
            .conname()
            .map_or_else(|| self.name_for(definition, named_for, "check"), Into::into);
        let id = self.schema.new_oid();
        let checks = &mut self.table(table).checks;
        checks.push(Check { id, name, condition, columns });
        // PostgreSQL tests them in the order of their names.
        checks.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(())
    }

    fn add_foreign_key(
        &mut self,
        table: Oid,
        constraint: &Constraint,
        columns: Vec<usize>,
    ) -> Result<Oid> {
        if (constraint.fk_matchtype as u8 != b's' && columns.len() > 1)
            || !constraint.fk_del_set_cols().is_empty()
        {
            refuse!("MATCH FULL, or a list of columns to set");
        }
        let child = &self.schema.tables[&table];
        let parent = self.schema.table_named(tree::relation_name(constraint.pktable())?)?;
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
        let Some(index) =
            parent.indexes.iter().find(|index| index.is_unique() && index.is_on(&parent_columns))
        else {
            bail!(
                INVALID_FOREIGN_KEY,
                "there is no unique constraint matching given keys for referenced table \"{}\"",
                parent.name
            )
        };
        if columns.len() != parent_columns.len() {
            bail!(
                INVALID_FOREIGN_KEY,
                "number of referencing and referenced columns for foreign key disagree"
            );
        }
        for (&own, &its) in columns.iter().zip(&parent_columns) {
            let (own, its) = (child.columns[own].ty, parent.columns[its].ty);
            if !make_equal_keys(own, its) {
                if Cast::find(own, its, Coercion::Implicit).is_some() {
                    refuse!("a foreign key from {own} to {its}");
                }
                return Err(error!(
                    DATATYPE_MISMATCH,
                    "foreign key constraint \"{name}\" cannot be implemented"
                )
                .with_detail(format!("Its columns are of incompatible types: {own} and {its}.")));
            }
        }
        let (parent, parent_index, id) = (parent.id, index.id, self.schema.new_oid());
        let (on_delete, on_update) =
            (reaction(constraint.fk_del_action as u8), reaction(constraint.fk_upd_action as u8));
        let key = ForeignKey {
            id,
            name,
            columns,
            parent,
            parent_columns,
            parent_index,
            on_delete,
            on_update,
        };
        self.table(table).foreign_keys.push(key);
        Ok(id)
    }

    /// Installs the schema, and brings a table's rows into line with it.
    pub(super) async fn enforce(&mut self, table: Oid, consequence: Consequence) -> Flow<()> {
        let outcome = match consequence {
            Consequence::Rewrite => self.rewrite(table, None).await,
            _ => self.review(table, consequence).await,
        };
        outcome.map_err(|stop| {
            let Stop::Error(mut error) = stop else { return stop };
            let name = |name: &Option<String>| name.clone().unwrap_or_default();
            let (table, column, constraint) = (name(&error.table), name(&error.column), name(&error.constraint));
            error.message = match error.code {
                SqlState::UNIQUE_VIOLATION => format!("could not create unique index \"{constraint}\""),
                SqlState::NOT_NULL_VIOLATION => format!("column \"{column}\" of relation \"{table}\" contains null values"),
                SqlState::CHECK_VIOLATION => {
                    format!("check constraint \"{constraint}\" of relation \"{table}\" is violated by some row")
                }
                _ => return Stop::Error(error),
            };
            Stop::Error(error)
        })
    }

    async fn review(&mut self, table: Oid, consequence: Consequence) -> Flow<()> {
        self.install().await?;
        let (run, relation) = (self.run, self.run.database().relation(table)?);
        let (frame, table) = (run.frame(Vec::new()), &relation.table);
        for share in self.shares(table) {
            let rows = self.read_share(table, &share).await?;
            match consequence {
                Consequence::Fill(id) => {
                    for index in table.indexes.iter().filter(|index| index.id == id) {
                        run.fill_index(&relation, index, &rows).await?;
                    }
                }
                Consequence::CheckParents(id) => {
                    for key in table.foreign_keys.iter().filter(|key| key.id == id) {
                        run.check_parents(&relation, key, &rows).await?;
                    }
                }
                Consequence::CheckRows | Consequence::Rewrite => {
                    for row in rows.iter() {
                        run.check_row(&frame, &relation, row)?;
                        breathe!(run);
                    }
                }
            }
        }
        Ok(())
    }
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
