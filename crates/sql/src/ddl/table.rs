//! `CREATE TABLE`, and the definition of a column.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{ColumnDef, Constraint, CreateStmt};
use pg_raw_parse::raw::ConstrType;
use shardline_value::{Result, SqlError, Type};

use super::Editor;
use super::deferral::{deferral_of, is_attribute};
use super::maintenance::check_placement;
use crate::bind::Binder;
use crate::catalog::{Attribute, Deferral, Identity, Index, IndexKind, Oid, Table};

use crate::parse::lexer::Lexer;
use crate::parse::tree;
use crate::plan::Expr;
use crate::{bail, error, refuse};

/// PostgreSQL's limit. It counts dropped columns too.
const MOST_COLUMNS: usize = 1600;

/// A constraint, with the column that it was written beside and when it is checked.
pub type Placed<'n> = (&'n Constraint, Option<usize>, Deferral);

impl Editor<'_> {
    pub(super) fn create_table(&mut self, create: &CreateStmt) -> Result<()> {
        let name = tree::relation_name(create.relation())?;
        if !create.inh_relations().is_empty() && create.partbound().is_none()
            || create.of_typename().is_some()
        {
            refuse!("a table that inherits or is typed");
        }
        let parent = match create.inh_relations().first() {
            Some(Node::RangeVar(parent)) => {
                Some(self.schema.table_named(tree::relation_name(Some(parent))?)?.clone())
            }
            _ => None,
        };
        check_placement(create.tablespacename(), create.access_method())?;
        let namespace = self.place(name)?;
        if !self.is_free(namespace, name.name, create.if_not_exists)? {
            return Ok(());
        }
        let id = self.new_table(namespace, name.name);
        self.set_on_commit(id, create.oncommit)?;
        let (mut constraints, mut likes) = (Vec::new(), Vec::new());
        if let Some(parent) = &parent {
            self.owned(parent.id)?;
            self.inherit_columns(parent, id)?;
            self.copy_distribution(parent, id)?;
            parent.checks.iter().try_for_each(|check| self.copy_check(check, id).map(drop))?;
        }
        for element in create.table_elts() {
            match element {
                Node::ColumnDef(column) if parent.is_some() => {
                    let position =
                        self.table(id).column_named(column.colname().unwrap_or_default())?;
                    self.table(id).columns[position].default.take_if(|_| has_default(column));
                    constraints.extend(self.constrain_column(id, position, column)?)
                }
                Node::ColumnDef(column) => constraints.extend(self.add_column(id, column)?),
                Node::Constraint(constraint) => {
                    constraints.push((constraint, None, deferral_of(constraint, &[])?))
                }
                Node::TableLikeClause(like) => likes.push(self.copy_like(id, like).map(|()| like)?),
                _ => refuse!("this part of CREATE TABLE"),
            }
        }
        likes.into_iter().try_for_each(|like| self.finish_like(id, like))?;
        // A foreign key may refer to a key of this very table.
        constraints.sort_by_key(|(constraint, ..)| match constraint.contype {
            ConstrType::CONSTR_GENERATED | ConstrType::CONSTR_PRIMARY => 0,
            ConstrType::CONSTR_FOREIGN => 2,
            _ => 1,
        });
        for placed in constraints {
            if placed.0.is_no_inherit && create.partspec().is_some() {
                return Err(must_be_inherited());
            }
            let known = self.table(id).indexes.len();
            self.add_constraint(id, placed)?;
            // As in PostgreSQL, a key without a name is left out if it only repeats another.
            let indexes = &mut self.table(id).indexes;
            let outline = |it: &Index| {
                (
                    it.columns.clone(),
                    it.included.clone(),
                    it.deferral,
                    it.clashing_nulls,
                    it.exclusion.clone(),
                )
            };
            if let (earlier, [added]) = indexes.split_at(known)
                && placed.0.conname().is_none()
                && earlier.iter().any(|it| it.is_constraint() && outline(it) == outline(added))
                && added.kind != IndexKind::PrimaryKey
            {
                indexes.pop();
            }
        }
        create.partspec().into_iter().try_for_each(|spec| self.partition_by(id, spec))?;
        if let (Some(parent), Some(bound)) = (parent, create.partbound()) {
            self.attach(parent.id, id, bound)?;
        }
        self.lay_out(id);
        self.set_storage(id, tree::options(create.options()), false)
    }

    pub(super) fn new_table(&mut self, namespace: Oid, name: &str) -> Oid {
        let (id, space) = (self.schema.new_oid(), self.schema.new_space());
        self.schema.tables.insert(id, Table::new(id, namespace, name, space));
        self.adopt(id, self.caller);
        id
    }

    pub(super) fn push_column(&mut self, id: Oid, column: Attribute) -> Result<usize> {
        self.check_storable(&column.name, column.ty)?;
        let table = self.table(id);
        if table.find_column(&column.name).is_some() {
            bail!(DUPLICATE_COLUMN, "column \"{}\" specified more than once", column.name);
        }
        if table.columns.iter().filter(|it| it.is_numbered()).count() >= MOST_COLUMNS {
            bail!(TOO_MANY_COLUMNS, "tables can have at most {MOST_COLUMNS} columns");
        }
        table.columns.push(column);
        Ok(table.columns.len() - 1)
    }

    /// Returns those of its constraints that are the table's business.
    pub(super) fn add_column<'n>(
        &mut self,
        id: Oid,
        definition: &'n ColumnDef,
    ) -> Result<Vec<Placed<'n>>> {
        definition.coll_clause().into_iter().try_for_each(tree::check_collation)?;
        let serial =
            definition.type_name().and_then(|name| serial_type(&tree::type_name_parts(name)));
        if serial.is_some()
            && definition.type_name().is_some_and(|it| !it.array_bounds().is_empty())
        {
            refuse!("an array of serial");
        }
        let ty = serial.map_or_else(|| self.schema.resolve_type(definition.type_name()), Ok)?;
        let position =
            self.push_column(id, Attribute::new(definition.colname().unwrap_or_default(), ty))?;
        if serial.is_some() {
            self.give_sequence(id, position, None)?;
        }
        self.constrain_column(id, position, definition)
    }

    fn constrain_column<'n>(
        &mut self,
        id: Oid,
        position: usize,
        definition: &'n ColumnDef,
    ) -> Result<Vec<Placed<'n>>> {
        use ConstrType::*;
        let constraints = definition.constraints().iter().filter_map(|node| match node {
            Node::Constraint(constraint) => Some(constraint),
            _ => None,
        });
        let (constraints, mut others) = (Vec::from_iter(constraints), Vec::new());
        for (at, &constraint) in constraints.iter().enumerate().filter(|(_, it)| !is_attribute(it))
        {
            let following = &constraints[at + 1..];
            let deferral = deferral_of(constraint, following)?;
            let Table { name, columns, .. } = self.table(id);
            if matches!(constraint.contype, CONSTR_DEFAULT | CONSTR_IDENTITY)
                && columns[position].default.is_some()
            {
                let column = &columns[position].name;
                bail!(
                    SYNTAX_ERROR,
                    "multiple default values specified for column \"{column}\" of table \"{name}\""
                );
            }
            match constraint.contype {
                CONSTR_NULL => {}
                CONSTR_NOTNULL => columns[position].not_null = true,
                CONSTR_DEFAULT => {
                    let end = following.first().map_or(usize::MAX, |next| next.location as usize);
                    let default = self.expression_after("default", constraint.location, end);
                    self.set_default(id, position, Some(&default))?;
                }
                CONSTR_IDENTITY => self.make_identity(id, position, constraint)?,
                _ => others.push((constraint, Some(position), deferral)),
            }
        }
        Ok(others)
    }

    /// The expression that follows the first `word` from `location` on.
    pub(super) fn expression_after(&self, word: &str, location: i32, end: usize) -> String {
        let mut tokens = Lexer::from_location(self.text, location);
        tokens.find(|token| token.is(word));
        tree::expression_text(self.text, tokens, end).into()
    }

    pub(super) fn set_default(
        &mut self,
        id: Oid,
        position: usize,
        text: Option<&str>,
    ) -> Result<()> {
        let column = &self.schema.tables[&id].columns[position];
        if column.is_generated() {
            bail!(SYNTAX_ERROR, "column \"{}\" is a generated column", column.name);
        }
        let assign = |binder: &mut Binder, value| binder.assigned(value, column);
        let default = text.map(|text| self.define(text, None, "DEFAULT expressions", assign));
        // NULL is no default, unless it overrides a domain's.
        let is_domain = column.ty.domain().is_some();
        let default = default.transpose()?.filter(|(_, value)| *value != Expr::NULL || is_domain);
        self.table(id).columns[position].default = default.map(|(definition, _)| definition);
        Ok(())
    }

    pub(super) fn make_identity(
        &mut self,
        id: Oid,
        position: usize,
        constraint: &Constraint,
    ) -> Result<()> {
        let column = &mut self.table(id).columns[position];
        if !column.ty.is_integer() {
            bail!(
                INVALID_PARAMETER_VALUE,
                "identity column type must be smallint, integer, or bigint"
            );
        }
        let is_always = constraint.generated_when as u8 == b'a';
        column.identity = Some(if is_always { Identity::Always } else { Identity::ByDefault });
        self.give_sequence(id, position, Some(constraint))
    }

    pub(super) fn give_sequence(
        &mut self,
        id: Oid,
        position: usize,
        identity: Option<&Constraint>,
    ) -> Result<()> {
        let table = &self.schema.tables[&id];
        let (name, ty) = (self.name_for(table, &[position], "seq"), table.columns[position].ty);
        let options: Vec<_> =
            identity.into_iter().flat_map(|c| tree::options(c.options())).collect();
        let chosen = options.iter().find(|option| tree::option_name(option) == "sequence_name");
        let chosen = chosen.and_then(|option| tree::members(option.arg()).pop()?.as_str());
        let name = chosen.map_or(name, String::from);
        let namespace = table.namespace;
        self.is_free_of_relations(namespace, &name, false)?;
        let sequence = self.new_sequence(namespace, &name, ty, Some((id, position)), &options)?;
        self.table(id).columns[position].not_null = true;
        self.set_default(id, position, Some(&format!("nextval('{}'::regclass)", sequence.0)))
    }
}

pub(super) fn must_be_inherited() -> SqlError {
    error!(INVALID_TABLE_DEFINITION, "cannot add NO INHERIT constraint to partitioned table")
}

fn has_default(column: &ColumnDef) -> bool {
    let mut constraints = column.constraints().iter();
    constraints.any(
        |node| matches!(node, Node::Constraint(it) if it.contype == ConstrType::CONSTR_DEFAULT),
    )
}

fn serial_type(name: &[&str]) -> Option<Type> {
    match name {
        ["smallserial" | "serial2"] => Some(Type::INT2),
        ["serial" | "serial4"] => Some(Type::INT4),
        ["bigserial" | "serial8"] => Some(Type::INT8),
        _ => None,
    }
}
