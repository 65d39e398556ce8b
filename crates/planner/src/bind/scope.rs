//! What a name means: a column of this query or of one around it, or a function's variable.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::rc::Rc;

use pg_raw_parse::Node;
use pg_raw_parse::nodes::ColumnRef;
use shardline_value::{Result, Type};

use super::system::SYSTEM_COLUMNS;
use super::{Binder, Typed};
use crate::access::{Access, ColumnUse, Need, Privilege};
use crate::catalog::{Binding, Oid, Table};
use crate::parse::{QualifiedName, tree};
use crate::plan::{Expr, Op, Plan, Slot};
use crate::system::{TABLES, find_table};
use crate::{Column, bail, codec, error, refuse};

/// One query, while it is being bound.
#[derive(Default)]
pub struct Level {
    pub names: Vec<Name>,
    /// Those of the items to the left of the join that is being bound.
    pub beyond_join: Vec<Name>,
    /// What the subquery being bound has taken from this query's row.
    pub captures: Vec<(Slot, Expr)>,
    /// Subqueries that do not depend on the row, to be run once before the query.
    pub hoisted: Vec<(Slot, Expr)>,
    /// Whether it groups or sorts, so that a subquery which is written again must be recognised.
    pub has_keys: bool,
    /// If so, those since its `WHERE`, each in its canonical form and as it was bound.
    pub subqueries: Vec<(Plan, Expr)>,
    /// Whether the subquery being bound is a whole key.
    pub is_subquery_a_key: bool,
    /// Whether its expressions may be evaluated more than once.
    pub has_rows: bool,
    /// Whether the expression being bound may never be evaluated.
    pub is_conditional: bool,
    /// The clause being bound, if it may hold no aggregates.
    pub clause: Option<&'static str>,
    /// Whether the clause being bound may hold set-returning functions.
    pub allows_sets: bool,
    /// Whether a set has been cast to another type, which may leave no trace in its expression.
    pub has_cast_set: bool,
    /// How often its columns have been named, which tells whose rows an aggregate is over.
    pub references: usize,
    /// The first of its columns that has been named. A write's own table comes first.
    pub first_named: Option<usize>,
    /// How many `WITH` queries were in view when it began.
    pub outer_common_tables: usize,
    /// Whether its `FROM` names the recursive query that it is part of.
    pub is_recursive_term: bool,
    pub windows: Vec<(String, super::window::Definition)>,
    /// The types that its windows want for parameters which had none.
    pub window_types: Vec<(usize, Type)>,
    /// The [`Name::origin`] of each of its targets.
    pub origins: Vec<Option<(Oid, usize)>>,
    /// The targets that its `GROUP BY` names.
    pub grouped_targets: std::collections::BTreeSet<usize>,
    /// In the `RETURNING` of an insert, what tells the rows that it has updated instead.
    pub xmax: Option<Expr>,
}

#[derive(Clone)]
pub struct Name {
    pub table: Option<String>,
    /// The relation that `table` names, unless that is an alias.
    pub relation: Option<Oid>,
    pub name: String,
    pub value: Typed,
    /// `USING` has merged it with another, so that it can be reached only by its table's name.
    pub is_merged: bool,
    /// If an outer join may leave out its row, a column that is NULL only then.
    pub marker: Option<Expr>,
    /// A `LATERAL` item would see it in PostgreSQL, but is not joined with it here.
    pub is_out_of_reach: bool,
    /// It is all that a function in `FROM` returns, and so what that item's alias stands for.
    pub is_whole: bool,
    /// Its table's primary key. Grouping by that is as good as grouping by this.
    pub determinants: Vec<Expr>,
    /// The relation and the position of the column that it is, if it is one.
    pub origin: Option<(Oid, usize)>,
    /// The same for the relation that the statement names, on whose column a use of it needs a privilege.
    pub granted: Option<(Oid, usize)>,
    /// In a definition, whose names are those that its relation then had: the whole row as it is now.
    pub current_row: Option<Rc<Typed>>,
}

/// What names an item of `FROM`, as the `t` of `t.c` or the `s.t` of `s.t.c`.
#[derive(Clone, Copy)]
pub struct Qualifier<'n> {
    name: &'n str,
    /// Known if a namespace was written.
    relation: Option<Oid>,
}

/// An item of `FROM`, with the depth of its query.
type Item<'n> = (usize, Qualifier<'n>);

impl<'n> From<&'n str> for Qualifier<'n> {
    fn from(name: &'n str) -> Qualifier<'n> {
        Qualifier { name, relation: None }
    }
}

#[derive(Clone, Debug)]
pub struct Variable {
    pub name: String,
    /// The name of its function or block.
    pub label: Option<String>,
    pub slot: Slot,
    pub shape: Shape,
    /// The type of a record that was declared as a relation's row.
    pub row_type: Option<Type>,
    /// It starts as a NULL that its domain forbids, so its value is read as the type beneath.
    pub is_unchecked: bool,
}

#[derive(Clone, Debug)]
pub enum Shape {
    Scalar(Type),
    /// Its fields are those of the last query above that was put into it, if there is one.
    Record(Option<Rc<[Column]>>),
    /// A trigger's transition table: an array of rows, which only `FROM` can name.
    Table(Rc<[Column]>),
}

/// Which is meant when a name is both a column and a variable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Precedence {
    Neither,
    Column,
    Variable,
}

/// Domains do not count, since the values are the same without them.
pub fn shape_digest(fields: &[Column]) -> i64 {
    let fields = codec::encode(&without_domains(fields));
    BuildHasherDefault::<DefaultHasher>::default().hash_one(fields) as i64
}

pub fn without_domains(columns: &[Column]) -> Vec<Column> {
    columns.iter().map(|it| Column { name: it.name.clone(), ty: it.ty.without_domain() }).collect()
}

impl Name {
    /// For a value that a query has worked out, and whose columns it has needed then.
    pub fn new(table: Option<&str>, name: &str, value: Typed) -> Name {
        let table = table.map(String::from);
        Name {
            table,
            relation: None,
            name: name.into(),
            value,
            is_merged: false,
            marker: None,
            is_out_of_reach: false,
            is_whole: false,
            determinants: Vec::new(),
            origin: None,
            granted: None,
            current_row: None,
        }
    }

    /// For a stored column. Nothing else makes a name of one, so none comes without its need.
    pub fn of_column(table: &Table, position: usize, alias: &str, name: &str) -> Name {
        let value = Typed::new(Expr::Column(position), table.columns[position].ty);
        Name::new(Some(alias), name, value).in_relation(table.id, position)
    }

    /// Makes it a column of a table, a view or a sequence.
    pub fn in_relation(self, relation: Oid, position: usize) -> Name {
        Name { relation: Some(relation), granted: Some((relation, position)), ..self }
    }

    /// For a policy, a check or the like, which reads its own table's row whoever runs it.
    pub fn needing_nothing(self) -> Name {
        Name { granted: None, ..self }
    }

    /// Whether it is over a relation's own row, and not over one that a function has returned.
    pub fn is_stored(&self) -> bool {
        self.granted.is_some()
    }

    /// `None` if the statement needs the privilege on all of the relation anyway.
    pub fn need(&self, access: &Access, how: ColumnUse) -> Option<Need> {
        let (relation, position) = self.granted?;
        access.on_column(relation, how, position)
    }

    /// For reading more of its row than the columns that are named.
    pub fn need_of_row(&self, access: &Access) -> Option<Need> {
        self.need(access, ColumnUse::Select).map(|(relation, _)| (relation, Privilege::Select))
    }

    pub fn shifted(mut self, count: usize) -> Name {
        self.value.expr = self.value.expr.shifted(count);
        self.marker = self.marker.map(|marker| marker.shifted(count));
        self.current_row =
            self.current_row.map(|row| Typed::new(row.expr.clone().shifted(count), row.ty).into());
        self.determinants = self.determinants.into_iter().map(|expr| expr.shifted(count)).collect();
        self
    }

    fn check_reach(&self) -> Result<()> {
        if self.is_out_of_reach {
            refuse!("a LATERAL item in a join that uses an item before that join");
        }
        Ok(())
    }

    pub(super) fn is_in(&self, table: Option<Qualifier>) -> bool {
        let Some(Qualifier { name, relation }) = table else { return !self.is_merged };
        self.table.as_deref() == Some(name) && relation.is_none_or(|id| self.relation == Some(id))
    }
}

pub fn table_names(table: &Table, alias: &str) -> Vec<Name> {
    let key = table.primary_key().filter(|key| key.is_unique()).map_or(&[][..], |key| &key.columns);
    let names = table.visible_columns().map(|(position, column)| Name {
        determinants: key.iter().copied().map(Expr::Column).collect(),
        ..Name::of_column(table, position, alias, &column.name)
    });
    names.collect()
}

impl Variable {
    pub fn fields(&self) -> Result<Vec<(String, Typed)>> {
        let Shape::Record(Some(fields)) = &self.shape else {
            bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "record \"{}\" is not assigned yet", self.name)
        };
        let shape = shape_digest(fields);
        let fields = fields.iter().enumerate().map(|(index, field)| {
            let expr = Expr::Apply(Op::Field { shape, index }, vec![Expr::Variable(self.slot)]);
            (field.name.clone(), Typed::new(expr, field.ty))
        });
        Ok(fields.collect())
    }

    /// A query's columns may share a name. As in PostgreSQL, it then means the first of them.
    pub fn position_of(&self, name: &str) -> Result<usize> {
        let missing =
            || error!(UNDEFINED_COLUMN, "record \"{}\" has no field \"{name}\"", self.name);
        self.fields()?.iter().position(|(field, _)| field == name).ok_or_else(missing)
    }

    pub fn field(&self, name: &str) -> Result<Typed> {
        Ok(self.fields()?.swap_remove(self.position_of(name)?).1)
    }

    pub(super) fn value(&self) -> Result<Typed> {
        let held = Expr::Variable(self.slot);
        let columns = match &self.shape {
            Shape::Scalar(ty) if self.is_unchecked => {
                return Ok(Typed::new(held, ty.without_domain()));
            }
            &Shape::Scalar(ty) => return Ok(Typed::new(held, ty)),
            Shape::Record(None) => {
                // No shape has this digest, so a record that has been filled after all is refused.
                let unknown = Expr::Apply(Op::Field { shape: 0, index: 0 }, vec![held.clone()]);
                let row = super::row::packed(unknown, Vec::new());
                return Ok(Typed::new(super::row::unless_null(held, row.expr), row.ty));
            }
            Shape::Record(Some(columns)) | Shape::Table(columns) => columns,
        };
        // A last field is NULL until the record is set. Reading it checks the digest, as for any other.
        let mark = Op::Field { shape: shape_digest(columns), index: columns.len() };
        let is_set = super::row::unless_null(held.clone(), Expr::Apply(mark, vec![held]));
        let row = super::row::record(self.fields()?);
        Ok(Typed::new(super::row::unless_null(is_set, row.expr), self.row_type.unwrap_or(row.ty)))
    }

    pub fn is_record(&self) -> bool {
        matches!(self.shape, Shape::Record(_))
    }
}

impl Binder<'_> {
    pub(super) fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("expressions are bound within a level")
    }

    pub(super) fn in_level<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Level)> {
        self.levels
            .push(Level { outer_common_tables: self.common_tables.len(), ..Level::default() });
        let bound = self.nested(bind);
        let mut level = self.levels.pop().unwrap_or_default();
        self.origins = std::mem::take(&mut level.origins);
        Ok((bound?, level))
    }

    /// Binds an inner query, and says what it takes from this one's row.
    pub(super) fn capturing<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Vec<(Slot, Expr)>)> {
        let earlier = std::mem::take(&mut self.level().captures);
        let bound = bind(self)?;
        Ok((bound, std::mem::replace(&mut self.level().captures, earlier)))
    }

    pub(super) fn seeing<T>(
        &mut self,
        names: &[Name],
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let earlier = std::mem::replace(&mut self.level().names, names.to_vec());
        let bound = bind(self)?;
        self.level().names = earlier;
        Ok(bound)
    }

    /// Binds an expression in which aggregates and sets are not allowed.
    pub(super) fn in_clause(&mut self, clause: &'static str, node: Node) -> Result<Typed> {
        let level = self.level();
        let earlier = (level.clause.replace(clause), std::mem::take(&mut level.allows_sets));
        let bound = self.expression(node)?;
        let level = self.level();
        (level.clause, level.allows_sets) = earlier;
        Ok(bound)
    }

    pub(super) fn column_reference(&mut self, reference: &ColumnRef) -> Result<Typed> {
        let parts = tree::names(reference.fields());
        let missing = |table: &[&str]| {
            error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{}\"", table.join("."))
        };
        if parts.len() < reference.fields().len() {
            return match self.item_named(&parts, reference.location)? {
                Some(item) => self.row_named(item, reference.location),
                None => self.variable(&parts).unwrap_or_else(|| Err(missing(&parts))),
            };
        }
        let Some((&name, table)) = parts.split_last() else {
            bail!(SYNTAX_ERROR, "a name is missing")
        };
        let item = match (table, self.own_table_named(table, reference.location)) {
            (&[_, name], relation @ Some(_)) => Some((0, Qualifier { name, relation })),
            _ => self.item_named(table, reference.location)?,
        };
        let variable = match self.composite_variable(&parts) {
            // A column of the name that has been blanked out would have come first.
            _ if item.is_some() && self.is_replaying() && super::field_probe::is_blank(name) => {
                None
            }
            Some(row) => Some(self.field_of(row, name)),
            None => self.variable(&parts),
        };
        let variable = variable.map(|found| found.map(|value| self.relabeled(value)));
        let column = match (&variable, self.precedence) {
            (Some(_), Precedence::Variable) => None,
            _ if item.is_none() && !table.is_empty() => None,
            _ => self.column(item, name, reference.location)?,
        };
        match (column, variable) {
            (Some(_), Some(_)) if self.precedence == Precedence::Neither => {
                let name = parts.join(".");
                Err(error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")
                    .with_detail("It could refer to either a PL/pgSQL variable or a table column."))
            }
            (Some(column), _) => Ok(Typed { is_column_or_variable: true, ..column }),
            (None, Some(variable)) => Ok(Typed { is_column_or_variable: true, ..variable? }),
            (None, None)
                if SYSTEM_COLUMNS.contains(&name)
                    && self.levels.iter().any(|it| !it.names.is_empty()) =>
            {
                refuse!("the system column {name}")
            }
            (None, None) if table.is_empty() => match self.item_named(&[name], -1)? {
                Some(item) => self.row_named(item, reference.location),
                None => bail!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"),
            },
            (None, None) => match item {
                Some((_, it)) => {
                    self.refuse_call_as_field(name)?;
                    bail!(UNDEFINED_COLUMN, "column {}.{name} does not exist", it.name)
                }
                None => Err(missing(table)),
            },
        }
    }

    fn row_named(&mut self, (depth, table): Item, location: i32) -> Result<Typed> {
        self.note_row(depth, Some(table), location);
        let names = self.levels[depth].names.iter().filter(|name| name.is_in(Some(table)));
        let names: Vec<Name> = names.cloned().collect();
        let mut fields = self.columns_at(depth, Some(table), -1);
        let mut row = match &names[..] {
            [only] if only.is_whole => return Ok(fields.remove(0).1),
            [first @ Name { current_row: Some(row), origin, .. }, ..]
                if self.are_as_defined(&names) =>
            {
                // It has the columns that were added since, too.
                self.needs.extend(first.need_of_row(&self.database.schema.access));
                let value = self.taken_from(depth, Typed::clone(row));
                Typed::new(value.expr, Type::composite(origin.unwrap_or_default().0.0))
            }
            _ => self.whole_row(&names, fields),
        };
        if let Some(marker) = names[0].marker.clone() {
            let marker = self.taken_from(depth, Typed::boolean(marker));
            row.expr = super::row::unless_null(marker.expr, row.expr);
        }
        Ok(row)
    }

    /// The variable of a composite type whose field is named by `parts`, if they name one.
    fn composite_variable(&self, parts: &[&str]) -> Option<Typed> {
        let variable = match *parts {
            [name, _] => self.find_variable(None, name),
            [label, name, _] => self.find_variable(Some(label), name),
            _ => None,
        };
        variable.filter(|it| !it.is_record())?.value().ok().filter(|value| value.ty.is_row())
    }

    /// The nearest item of `FROM` that these parts name. With a namespace they name a relation, and
    /// only an item that is that relation and has no alias.
    fn item_named<'n>(&mut self, parts: &[&'n str], location: i32) -> Result<Option<Item<'n>>> {
        let Some(&name) = parts.last() else { return Ok(None) };
        let mut table = Qualifier::from(name);
        if parts.len() > 1 && !self.is_replaying() {
            let (written, schema) = (QualifiedName::new(parts)?, &self.database.schema);
            let built_in = || Some(TABLES[find_table(written.namespace, name)?].id);
            table.relation = schema.find_relation(written).or_else(built_in);
            if table.relation.is_some() || written.database.is_some() {
                schema.check_namespace(written)?;
            }
            if table.relation.is_none() {
                return Ok(None);
            }
        }
        let Some(depth) = self.level_with(table) else { return Ok(None) };
        let names = self.levels[depth].names.iter().filter(|it| it.is_in(Some(table)));
        names.clone().try_for_each(Name::check_reach)?;
        let mut relations = names.filter_map(|it| it.relation);
        let relation = relations.next();
        if relation.is_some_and(|first| relations.any(|other| other != first)) {
            bail!(AMBIGUOUS_ALIAS, "table reference \"{name}\" is ambiguous");
        } else if let [.., namespace, _] = parts {
            self.check_replayed_qualifier([namespace, name], relation)?;
            // A namespace may be renamed, so a definition must make sense without it.
            if self.is_defining() && self.level_with(name.into()) != Some(depth) {
                refuse!("a definition that uses two relations of one name without aliases");
            }
            self.record(location, Binding::Qualified);
        }
        Ok(Some((depth, table)))
    }

    fn level_with(&self, table: Qualifier) -> Option<usize> {
        self.levels.iter().rposition(|level| level.names.iter().any(|name| name.is_in(Some(table))))
    }

    pub(super) fn has_own_column(&mut self, name: &str) -> bool {
        self.level().names.iter().any(|candidate| candidate.name == name)
    }

    fn column(&mut self, item: Option<Item>, name: &str, location: i32) -> Result<Option<Typed>> {
        let (innermost, table) = item.unzip();
        for depth in (0..self.levels.len()).rev() {
            if innermost.is_some_and(|innermost| innermost != depth) {
                continue;
            }
            let names = self.levels[depth].names.iter();
            let mut found = names.filter(|found| found.name == name && found.is_in(table));
            match (found.next(), found.next()) {
                (Some(only), None) => {
                    only.check_reach()?;
                    let value = only.value.clone();
                    self.needs.extend(only.need(&self.database.schema.access, ColumnUse::Select));
                    // A policy's subquery may read its own table, whose columns are not the row's.
                    self.use_column(only.origin, if depth == 0 { location } else { -1 });
                    self.note_column(depth, table, name, location);
                    return Ok(Some(self.taken_from(depth, value)));
                }
                (Some(_), Some(_)) => {
                    bail!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")
                }
                (None, _) if SYSTEM_COLUMNS.contains(&name) => {
                    if let Some(value) = self.system_column(depth, table, name)? {
                        return Ok(Some(self.taken_from(depth, value)));
                    }
                }
                (None, _) => {}
            }
        }
        Ok(None)
    }

    /// A value of the row at some level, as the innermost level sees it.
    pub(super) fn taken_from(&mut self, depth: usize, value: Typed) -> Typed {
        let level = &mut self.levels[depth];
        level.references += 1;
        level.first_named = level.first_named.into_iter().chain(value.expr.columns()).min();
        if depth + 1 == self.levels.len() {
            return value;
        }
        let (ty, captures) = (value.declared(), &mut self.levels[depth].captures);
        let known = captures.iter().find(|(_, expr)| *expr == value.expr).map(|(slot, _)| *slot);
        let slot = known.unwrap_or_else(|| {
            let slot = self.slots.take();
            captures.push((slot, value.expr));
            slot
        });
        Typed::new(Expr::Variable(slot), ty)
    }

    pub(super) fn find_variable(&self, label: Option<&str>, name: &str) -> Option<&Variable> {
        let mut innermost_first =
            self.variables.iter().rev().filter(|it| !matches!(it.shape, Shape::Table(_)));
        let found = innermost_first
            .find(|v| v.name == name && (label.is_none() || v.label.as_deref() == label))?;
        if found.is_record() {
            self.named_records.borrow_mut().insert(found.slot);
        }
        Some(found)
    }

    fn variable(&self, parts: &[&str]) -> Option<Result<Typed>> {
        match *parts {
            [name] => self.find_variable(None, name).map(Variable::value),
            [first, second] => match self.find_variable(None, first).filter(|v| v.is_record()) {
                Some(record) => Some(record.field(second)),
                // A definition has the name that its routine had then.
                None if self.is_replaying() => {
                    self.find_variable(None, second).map(Variable::value)
                }
                None => self.find_variable(Some(first), second).map(Variable::value),
            },
            [label, record, field] => {
                self.find_variable(Some(label), record).map(|r| r.field(field))
            }
            _ => None,
        }
    }

    /// The fields of the row that a name stands for, if it stands for one.
    pub(super) fn named_row(
        &mut self,
        reference: &ColumnRef,
    ) -> Result<Option<Vec<(String, Typed)>>> {
        let [name] = tree::names(reference.fields())[..] else { return Ok(None) };
        let mut columns = self.levels.iter().flat_map(|level| &level.names);
        // A record variable may be NULL as a whole, so it is taken as one value.
        if self.find_variable(None, name).is_some_and(Variable::is_record) {
            return Ok(None);
        } else if reference.fields().len() > 1 {
            return self.all_columns(reference, -1);
        } else if columns.any(|column| column.name == name) {
            return Ok(None);
        }
        Ok(match (self.find_variable(None, name).is_some(), self.item_named(&[name], -1)?) {
            (false, Some((depth, table))) => {
                self.note_row(depth, Some(table), reference.location);
                Some(self.columns_at(depth, Some(table), -1))
            }
            _ => None,
        })
    }

    /// `location` is that of the `*` that stands for them, or negative if they make one row.
    fn columns_at(
        &mut self,
        depth: usize,
        table: Option<Qualifier>,
        location: i32,
    ) -> Vec<(String, Typed)> {
        let names = self.levels[depth].names.iter().filter(|name| name.is_in(table));
        let names: Vec<Name> = names.cloned().collect();
        self.record_star(location, &names);
        self.note_star(depth, &names, location);
        let access = &self.database.schema.access;
        self.needs.extend(names.iter().filter_map(|name| name.need(access, ColumnUse::Select)));
        names.iter().for_each(|name| self.use_column(name.origin, -1));
        names.into_iter().map(|name| (name.name, self.taken_from(depth, name.value))).collect()
    }

    /// The fields of the record variable that a node names, if it names one.
    fn record_fields(&self, node: Node) -> Option<Result<Vec<(String, Typed)>>> {
        let Node::ColumnRef(reference) = node else { return None };
        let [name] = tree::names(reference.fields())[..] else { return None };
        self.find_variable(None, name).filter(|variable| variable.is_record()).map(Variable::fields)
    }

    /// What `*` or `name.*` stands for, if the node is that.
    pub(super) fn star(&mut self, node: Node) -> Result<Option<Vec<(String, Typed)>>> {
        match node {
            Node::ColumnRef(reference) => self.all_columns(reference, reference.location),
            Node::A_Indirection(selection) => self.all_fields_of(selection),
            _ => Ok(None),
        }
    }

    fn all_columns(
        &mut self,
        reference: &ColumnRef,
        location: i32,
    ) -> Result<Option<Vec<(String, Typed)>>> {
        let parts = tree::names(reference.fields());
        if parts.len() == reference.fields().len() {
            return Ok(None);
        }
        let (depth, table) = match self.item_named(&parts, reference.location)? {
            Some((depth, table)) => (depth, Some(table)),
            None if parts.is_empty() => (self.levels.len() - 1, None),
            None => {
                let table = parts.join(".");
                if let Some(row) = self.composite_variable(&[&parts[..], &["*"]].concat()) {
                    return self.fields_of(row).map(Some);
                }
                let missing =
                    || error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{table}\"");
                return self
                    .record_fields(Node::ColumnRef(reference))
                    .ok_or_else(missing)?
                    .map(Some);
            }
        };
        if location < 0 {
            self.note_row(depth, table, reference.location);
        }
        Ok(Some(self.columns_at(depth, table, location)))
    }
}
