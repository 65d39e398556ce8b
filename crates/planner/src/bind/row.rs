//! Rows: `(a, b)`, a record variable, a table's alias, a call that returns one, a composite value.
//!
//! A row that is written out is taken apart where that will do, so that its fields can name keys.
//! The type of a row with no composite type is `record`, with a digest of its fields as its
//! modifier. The binder remembers the fields of each such type that it has made.

use std::sync::Arc;

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{ColumnDef, FuncCall};
use shardline_value::{Coercion, Kind, Layout, NoOverload, Result, RowType, SqlError, Type};

use super::lossless::result_mismatch;
use super::scope::Name;
use super::select::Targets;
use super::shared::Shared;
use super::{Binder, Rows, Shape, Typed, shape_digest, without_domains};
use crate::catalog::{Language, Oid, Routine};
use crate::parse::tree;
use crate::plan::{Expr, Generator, Op, Operator, Plan};
use crate::{Column, bail, error, refuse};

impl Binder<'_> {
    /// The fields of a row that is written out, or else the one value that the node is.
    pub(super) fn fields(&mut self, node: Node) -> Result<Vec<Typed>> {
        match node {
            Node::RowExpr(_) => Ok(values(self.written_row(node)?.unwrap_or_default())),
            _ => Ok(vec![self.expression(node)?]),
        }
    }

    /// The fields of a row that is written out or named, if the node is one.
    pub(super) fn written_row(&mut self, node: Node) -> Result<Option<Targets>> {
        match node {
            Node::RowExpr(row) => {
                let mut fields = Vec::new();
                for item in row.args() {
                    match self.star(item)? {
                        Some(all) => fields.extend(values(all)),
                        None => fields.push(self.expression(item)?),
                    }
                }
                Ok(Some((1..).map(|number| format!("f{number}")).zip(fields).collect()))
            }
            Node::ColumnRef(reference) => self.named_row(reference),
            _ => Ok(None),
        }
    }

    /// A relation's row as one value.
    pub(super) fn whole_row(&mut self, names: &[Name], mut fields: Targets) -> Typed {
        // As in PostgreSQL, a relation's row has its own names, whatever aliases its columns have.
        let relation = names.first().and_then(|name| name.origin).and_then(|(id, _)| {
            let own =
                self.database.schema.fields_of(id).ok().filter(|it| it.len() == names.len())?;
            let is_whole = names.iter().all(|it| it.origin.is_some_and(|it| it.0 == id))
                && names.is_sorted_by(|a, b| a.origin < b.origin);
            is_whole.then_some((id, own))
        });
        if let Some((_, own)) = &relation {
            fields.iter_mut().zip(own.iter()).for_each(|(field, own)| field.0 = own.name.clone());
        }
        let row = record(fields);
        self.remember_fields(&row);
        let ty = relation.map_or(row.ty, |(id, _)| Type::composite(id.0));
        Typed::new(row.expr, ty)
    }

    pub(super) fn remember_fields(&mut self, value: &Typed) {
        if let (Expr::Apply(Op::Record(fields), _), Kind::Record) = (&value.expr, value.ty.kind()) {
            self.row_types.insert(value.ty, fields.clone());
        }
    }

    /// The fields of a row, if they are known.
    pub(super) fn row_type(&self, ty: Type) -> Result<Option<RowType>> {
        match (ty.kind(), ty.user_oid()) {
            (Kind::Composite, Some(id)) => self.database.schema.fields_of(Oid(id)).map(Some),
            _ => Ok(self.row_types.get(&ty).cloned()),
        }
    }

    /// Whether it is the row type of a table or a view.
    pub fn is_relation_row(&self, ty: Type) -> bool {
        ty.user_oid().is_some_and(|id| !self.database.schema.types.contains_key(&Oid(id)))
    }

    /// A row as an array, and its fields.
    fn opened(&mut self, value: Typed) -> Result<(Expr, RowType)> {
        self.remember_fields(&value);
        match (self.row_type(value.ty)?, value.expr) {
            (_, Expr::Apply(Op::Record(fields), mut array)) => Ok((array.remove(0), fields)),
            (Some(fields), row) => Ok((Expr::Apply(Op::Fields(fields.clone()), vec![row]), fields)),
            (None, _) if value.ty.is_row() => {
                refuse!("taking apart a record whose fields are not known")
            }
            (None, _) => bail!(WRONG_OBJECT_TYPE, "type {} is not composite", value.ty.base()),
        }
    }

    /// As in PostgreSQL, a call is made again for each field that is used.
    pub(super) fn fields_of(&mut self, value: Typed) -> Result<Targets> {
        let relation =
            value.ty.user_oid().map(Oid).filter(|id| !self.database.schema.types.contains_key(id));
        let (row, fields) = self.opened(value)?;
        let field = |(position, column): (usize, &Column)| {
            let expr = match &row {
                Expr::Apply(Op::Array, exprs) => exprs[position].clone(),
                _ => {
                    Expr::Apply(Op::Element, vec![row.clone(), Expr::constant(position as i64 + 1)])
                }
            };
            shardline_fiber::step(64);
            Name::new(None, &column.name, Typed::new(expr, column.ty))
        };
        let mut names: Vec<Name> = fields.iter().enumerate().map(field).collect();
        if let Some(relation) = relation {
            names = self.as_defined(relation, names);
        }
        names.iter().for_each(|name| self.use_column(name.origin, -1));
        Ok(names.into_iter().map(|name| (name.name, name.value)).collect())
    }

    /// `(row).name`.
    pub(super) fn field_of(&mut self, row: Typed, name: &str) -> Result<Typed> {
        let (mut fields, position) = self.find_field(row, name)?;
        Ok(fields.swap_remove(position).1)
    }

    /// A row's fields, and the position of the one that a name means.
    fn find_field(&mut self, row: Typed, name: &str) -> Result<(Targets, usize)> {
        let (schema, ty) = (&self.database.schema, row.ty.base());
        // A definition that an earlier release accepted must still open.
        let must_be_unique =
            !row.is_column_or_variable && !self.is_replaying() && !schema.is_restoring;
        let fields = self.fields_of(row)?;
        let Some(position) = fields.iter().position(|(field, _)| field == name) else {
            self.refuse_call_as_field(name)?;
            return Err(super::field_probe::missing_field(schema, name, ty));
        };
        if must_be_unique && fields[position + 1..].iter().any(|(field, _)| field == name) {
            bail!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous");
        }
        Ok((fields, position))
    }

    /// To PostgreSQL, `row.name` is `name(row)` if there is no such field but such a function.
    pub(super) fn refuse_call_as_field(&self, name: &str) -> Result<()> {
        let takes_row = |routine: &&Routine| matches!(Vec::from_iter(routine.arguments())[..], [only] if only.ty.is_row());
        if ["to_json", "to_jsonb", "row_to_json", "json_agg", "jsonb_agg"].contains(&name)
            || self.database.schema.routines_named(name).iter().any(takes_row)
        {
            refuse!("calling {name} as if it were a field");
        }
        Ok(())
    }

    /// The same row, with another value in one field.
    pub fn with_field(
        &mut self,
        row: Typed,
        name: &str,
        change: impl FnOnce(&mut Self, Typed) -> Result<Typed>,
    ) -> Result<Typed> {
        let ty = row.ty;
        let (mut fields, position) =
            self.find_field(Typed { is_column_or_variable: true, ..row }, name)?;
        let mut new = change(self, fields[position].1.clone())?;
        if let Some(declared) = self.row_type(ty.base())? {
            new.expr = self.constrain(new.expr, declared[position].ty)?;
        }
        fields[position].1 = new;
        Ok(Typed::new(record(fields).expr, ty))
    }

    /// A composite value from its fields, which are given their types by `convert`.
    pub fn composite(
        &mut self,
        values: Vec<Typed>,
        ty: Type,
        convert: impl Fn(&mut Self, Typed, Type) -> Result<Expr>,
    ) -> Result<Expr> {
        let fields = self.row_type(ty.base())?.unwrap_or_default();
        if fields.len() != values.len() {
            let amount = if values.len() < fields.len() { "few" } else { "many" };
            return Err(error!(CANNOT_COERCE, "cannot cast type record to {ty}")
                .with_detail(format!("Input has too {amount} columns.")));
        }
        // A field that has its domain already may be an outer join's NULL.
        // A relation's row is never stored as one value, so it needs no check at all.
        let is_relation = self.is_relation_row(ty);
        let exprs = values.into_iter().zip(fields.iter()).map(|(it, to)| {
            if it.declared() != to.ty {
                return convert(self, it, to.ty);
            }
            let value = convert(self, it, to.ty.without_domain())?;
            if is_relation { Ok(value) } else { self.constrain_unless_null(value, to.ty) }
        });
        let array = Expr::Apply(Op::Array, exprs.collect::<Result<_>>()?);
        Ok(Expr::Apply(Op::Record(fields), vec![array]))
    }

    /// For what would bind otherwise after a `DETACH`, and so must not be stored. Only the copies of
    /// a parent's triggers leave the table then.
    pub fn rely_on_attachment(&self) -> Result<()> {
        if self.is_defining() && !self.database.schema.is_restoring {
            self.relies_on_attachment.set(true);
            if self.levels.last().and_then(|it| it.clause) != Some(super::TRIGGER_CONDITION) {
                refuse!(
                    "taking a partition's row for its parent's in a view or another definition"
                );
            }
        }
        Ok(())
    }

    /// The type that some values are brought to. A partition's row gives way to its parent's.
    pub(super) fn common_type(&self, construct: &str, types: &[Type]) -> Result<Type> {
        let (common, schema) =
            (shardline_value::common_type(construct, types)?, &self.database.schema);
        if common != Type::RECORD {
            return Ok(common);
        }
        let mut known = types.iter().copied().filter(|&it| it != Type::UNKNOWN);
        let higher = |a, b| if schema.is_row_of_partition(a, b) { b } else { a };
        let top = known.clone().reduce(higher).unwrap_or(common);
        Ok(if known.all(|it| it == top || schema.is_row_of_partition(it, top)) {
            top
        } else {
            common
        })
    }

    /// As PL/pgSQL fills a composite variable: fields that are lacking are NULL, and others are dropped.
    pub fn filled(&mut self, mut values: Vec<Typed>, ty: Type) -> Result<Expr> {
        let width = self.row_type(ty.base())?.map_or(0, |it| it.len());
        values.resize(width, Typed::new(Expr::NULL, Type::UNKNOWN));
        self.composite(values, ty, Binder::convert)
    }

    /// Whether a composite type's first field is a row of this type.
    pub fn is_first_field(&mut self, row: Type, of: Type) -> Result<bool> {
        let fields = self.row_type(of.base())?.unwrap_or_default();
        Ok(row.is_row() && fields.first().is_some_and(|it| it.ty == row))
    }

    /// Converts a value for a variable, or for a field of one.
    pub fn convert_to_store(&mut self, value: Typed, to: Type) -> Result<Expr> {
        match (self.row_type(value.ty)?, self.row_type(to.base())?) {
            (Some(own), Some(wanted))
                if to.kind() == Kind::Composite && own.len() != wanted.len() =>
            {
                let fields = values(self.fields_of(value.clone())?);
                let row = unless_null(value.expr, self.filled(fields, to)?);
                self.constrain(row, to)
            }
            _ => self.convert(value, to),
        }
    }

    /// A partition's row as its parent's. Their columns may be in different orders.
    pub(super) fn as_parent_row(&mut self, row: Typed, parent: Type) -> Result<Expr> {
        let mut shared = Shared::default();
        let row = shared.single(&mut self.slots, row);
        let own = self.row_type(row.ty)?.unwrap_or_default();
        let wanted = self.row_type(parent)?.unwrap_or_default();
        if !own.iter().map(|it| &it.name).eq(wanted.iter().map(|it| &it.name)) {
            self.rely_on_attachment()?;
        }
        let (array, _) = self.opened(row.clone())?;
        let field = |wanted: &Column| match own.iter().position(|it| it.name == wanted.name) {
            Some(at) => {
                Expr::Apply(Op::Element, vec![array.clone(), Expr::constant(at as i64 + 1)])
            }
            None => Expr::NULL,
        };
        let fields = Expr::Apply(Op::Array, wanted.iter().map(field).collect());
        Ok(shared.finish(unless_null(row.expr, Expr::Apply(Op::Record(wanted), vec![fields]))))
    }

    /// The same for a query, if its one column is such a row.
    pub fn as_parents_rows(&mut self, rows: Rows, parent: Type) -> Result<Rows> {
        match &rows.columns[..] {
            [only] if self.database.schema.is_row_of_partition(only.ty, parent) => {
                let columns = vec![Column { name: only.name.clone(), ty: parent }];
                Ok(Rows { plan: self.retyped(rows, &columns)?, columns })
            }
            _ => Ok(rows),
        }
    }

    /// Casts a row that is written out field by field. `None` for any other value.
    pub(super) fn cast_row(
        &mut self,
        value: &Typed,
        to: Type,
        coercion: Coercion,
    ) -> Result<Option<Expr>> {
        let Expr::Apply(Op::Record(own), row) = &value.expr else { return Ok(None) };
        if let (Kind::Composite, [Expr::Apply(Op::Case, choices)]) = (to.kind(), &row[..])
            && let [Expr::Apply(Op::IsNull, marker), Expr::Constant(_), fields] = &choices[..]
        {
            let row = Expr::Apply(Op::Record(own.clone()), vec![fields.clone()]);
            let cast = self.cast_row(&Typed::new(row, value.ty), to, coercion)?;
            return Ok(cast.map(|row| unless_null(marker[0].clone(), row)));
        }
        let (Kind::Composite, [Expr::Apply(Op::Array, exprs)]) = (to.kind(), &row[..]) else {
            return Ok(None);
        };
        // A definition's names may not cover the columns that a relation has been given since.
        let mut fields: Vec<Typed> = match value.ty == to {
            true => {
                let declared = self.row_type(to)?.filter(|it| it.len() == own.len());
                let fields = exprs.iter().zip(declared.as_ref().unwrap_or(own).iter());
                fields.map(|(it, of)| Typed::new(it.clone(), of.ty)).collect()
            }
            false => values(self.fields_of(value.clone())?),
        };
        // A backup has a cast on each string that was settled. An earlier release's may not be fit for it.
        let locations = value.field_locations.iter().filter(|_| !self.database.schema.is_restoring);
        for (field, at) in fields.iter_mut().zip(locations) {
            (field.location, field.field_locations, field.declared) = (at.0, at.1.clone(), at.2);
        }
        // Nor may its `ROW(...)`. As in PostgreSQL, they are NULL.
        if value.ty.base() == Type::RECORD
            && (self.is_replaying() || self.database.schema.is_restoring)
        {
            let width = self.row_type(to.base())?.map_or(0, |it| it.len()).max(fields.len());
            fields.resize(width, Typed::new(Expr::NULL, Type::UNKNOWN));
        }
        let coercion = coercion.max(Coercion::Assignment);
        self.composite(fields, to, |binder, field, ty| binder.cast(field, ty, coercion)).map(Some)
    }

    /// Rows are compared by their values alone, so their fields must be of the same types.
    pub(super) fn align_rows(&mut self, sides: &mut [Typed]) -> Result<()> {
        sides.iter().for_each(|side| self.remember_fields(side));
        let known = sides.iter().map(|side| Ok(self.row_type(side.ty)?.map(|it| (side.ty, it))));
        let known: Vec<_> = known.filter_map(Result::transpose).collect::<Result<_>>()?;
        let unknowns = |fields: &RowType| fields.iter().filter(|it| it.ty == Type::UNKNOWN).count();
        let Some((ty, model)) = known.iter().min_by_key(|(_, fields)| unknowns(fields)) else {
            return Ok(());
        };
        for side in sides {
            let Some(fields) = self.row_type(side.ty)? else {
                if side.ty == Type::UNKNOWN && ty.kind() == Kind::Composite {
                    *side = Typed::new(self.cast(side.clone(), *ty, Coercion::Implicit)?, *ty);
                }
                continue;
            };
            let is_alike =
                |(a, b): (&Column, &Column)| a.ty == Type::UNKNOWN || a.ty.base() == b.ty.base();
            if fields.len() != model.len() || !fields.iter().zip(model.iter()).all(is_alike) {
                return Err(dissimilar());
            } else if unknowns(&fields) > unknowns(model) {
                let bare = |it: &Column| Column { name: it.name.clone(), ty: it.ty.base() };
                let layout = self.database.schema.row_layout(model.iter().map(bare).collect())?;
                side.expr = Expr::Apply(Op::Read(Arc::new(layout)), vec![side.expr.clone()]);
            }
        }
        Ok(())
    }

    /// The same test for rows that cannot be converted, as when one is an array's element.
    pub(super) fn check_alike(&mut self, a: Type, b: Type) -> Result<()> {
        let (Some(a), Some(b)) = (self.row_type(a)?, self.row_type(b)?) else { return Ok(()) };
        let types = |fields: &RowType| {
            let settled = |ty: Type| if ty == Type::UNKNOWN { Type::TEXT } else { ty.base() };
            fields.iter().map(|field| settled(field.ty)).collect::<Vec<_>>()
        };
        if types(&a) == types(&b) { Ok(()) } else { Err(dissimilar()) }
    }

    /// Gives each column of a function in `FROM` that is a row a column for each of its fields.
    pub fn spread_columns(&mut self, rows: Rows) -> Result<Rows> {
        if !rows.columns.iter().any(|column| column.ty.is_row()) {
            return Ok(rows);
        }
        let mut fields = Vec::new();
        for (column, value) in rows.columns.iter().zip(rows.outputs()) {
            match self.row_type(value.ty)? {
                Some(_) => fields.extend(self.fields_of(value)?),
                None => fields.push((column.name.clone(), value)),
            }
        }
        let (exprs, columns) = split(fields);
        Ok(Rows { plan: rows.plan.project(exprs), columns })
    }

    /// `json_populate_record` and its kin, if that is what is called. A set is given as an array.
    pub(super) fn populate(&mut self, name: &str, values: &[Typed]) -> Result<Option<Typed>> {
        let Some((json, is_set)) = json_function(name, "populate") else { return Ok(None) };
        let ([base, document], Some(fields)) =
            (values, self.row_type(values.first().map_or(json, |it| it.ty))?)
        else {
            let types: Vec<Type> = values.iter().map(|value| value.ty).collect();
            return Err(NoOverload::Missing.for_function(name, &types));
        };
        let rows = self.populated(base.expr.clone(), document.clone(), (json, is_set), fields)?;
        let ty = if is_set { base.ty.array() } else { base.ty };
        Ok(Some(Typed::new(self.constrain_fields(rows, ty)?, ty)))
    }

    fn populated(
        &mut self,
        base: Expr,
        document: Typed,
        (json, is_set): (Type, bool),
        fields: RowType,
    ) -> Result<Expr> {
        let (from, layout) = (document.ty.base(), self.database.schema.row_layout(fields)?);
        let document = self.try_cast(document, json, Coercion::Implicit)?;
        let document = document
            .ok_or_else(|| error!(UNDEFINED_FUNCTION, "rows are made from {json}, not {from}"))?;
        let layout = if is_set { Layout::Array(Box::new(layout)) } else { layout };
        Ok(Expr::Apply(Op::Populate(Arc::new(layout)), vec![base, document]))
    }

    /// `f(…) AS (a int, …)`, for `json_to_record` and its kin, or a function that returns `record`.
    pub(super) fn defined_rows<'n>(
        &mut self,
        call: &FuncCall,
        definitions: impl IntoIterator<Item = &'n ColumnDef>,
    ) -> Result<Rows> {
        let name = tree::qualified(call.funcname())?.name;
        let columns = definitions.into_iter().map(|it| {
            Ok(Column {
                name: it.colname().unwrap_or_default().into(),
                ty: self.resolve_type(it.type_name())?,
            })
        });
        let fields: RowType = columns.collect::<Result<_>>()?;
        let plan = match (json_function(name, "to"), call.args().first(), call.args().len()) {
            (Some(kind @ (_, is_set)), Some(document), 1) => {
                let document = self.in_clause("functions in FROM", document)?;
                let rows = self.populated(Expr::NULL, document, kind, fields.clone())?;
                match is_set {
                    true => Plan::row(vec![]).expand(Generator::Elements, vec![rows], 1),
                    false => Plan::row(vec![rows]),
                }
            }
            _ => {
                let (rows, ..) = self.call_in_from(Node::FuncCall(call))?;
                if !matches!(&rows.columns[..], [only] if only.ty == Type::RECORD) {
                    refuse!("a list of column definitions for the function {name}");
                }
                let layout = Arc::new(self.database.schema.row_layout(fields.clone())?);
                let (mut row, routines) = (Expr::Column(0), self.routines_for(call)?);
                // Only a function in SQL has its result converted.
                if routines.iter().all(|it| it.language == Language::PlPgSql) {
                    let mut checked = Expr::Apply(Op::Fields(fields.clone()), vec![row]);
                    for (field, number) in fields.iter().zip(1_i64..) {
                        let at = vec![Expr::Column(0), Expr::constant(number)];
                        let given = Typed::new(Expr::Apply(Op::Element, at), field.ty.base());
                        if !routines.is_empty()
                            && let Some(check) =
                                self.loss_check(given, field.ty, result_mismatch)?
                        {
                            checked = Expr::Apply(check, vec![checked]);
                        }
                    }
                    row = Expr::Apply(Op::Record(fields.clone()), vec![checked]);
                }
                rows.plan.project(vec![Expr::Apply(Op::Read(layout), vec![row])])
            }
        };
        let row = Expr::Apply(Op::Fields(fields.clone()), vec![Expr::Column(0)]);
        let exprs = fields.iter().zip(1..).map(|(field, number): (_, i64)| {
            let mut value = Expr::Apply(Op::Element, vec![row.clone(), Expr::constant(number)]);
            if json_function(name, "to").is_some() {
                value = self.constrain_fields(value, field.ty)?;
            }
            self.constrain(value, field.ty)
        });
        Ok(Rows { plan: plan.project(exprs.collect::<Result<_>>()?), columns: fields.to_vec() })
    }

    /// A plan for one row with a column for each field, as a record is assigned or returned. It
    /// gives no row for NULL.
    pub fn spread(&mut self, node: Node) -> Result<Rows> {
        let spread = self.in_level(|binder| {
            if let Some(fields) = binder.written_row(node)? {
                let (exprs, columns) = split(fields);
                return Ok(Rows { plan: Plan::row(exprs), columns });
            }
            match binder.expression(node)? {
                value if value.expr == Expr::NULL => {
                    Ok(Rows { plan: Plan::leaf(Operator::Values(vec![]), 0), columns: vec![] })
                }
                value if value.ty.is_row() => {
                    let (row, fields) = binder.opened(value)?;
                    let is_set = Expr::Apply(Op::IsNull, vec![Expr::Column(0)]).negated();
                    let field =
                        |n| Expr::Apply(Op::Element, vec![Expr::Column(0), Expr::constant(n)]);
                    let plan = Plan::row(vec![row]).filter(vec![is_set]);
                    let plan = plan.project((1..=fields.len() as i64).map(field).collect());
                    let columns = binder.fields_of_variable(node).unwrap_or(fields.to_vec());
                    Ok(Rows { plan, columns })
                }
                value => refuse!("making a record from a value of type {}", value.ty),
            }
        });
        Ok(spread?.0.settled())
    }

    /// If the node names a record, its fields with their domains, which its value does not tell.
    fn fields_of_variable(&self, node: Node) -> Option<Vec<Column>> {
        let Node::ColumnRef(reference) = node else { return None };
        let [name] = tree::names(reference.fields())[..] else { return None };
        match &self.find_variable(None, name)?.shape {
            Shape::Record(fields) => fields.as_deref().map(<[_]>::to_vec),
            Shape::Scalar(_) | Shape::Table(_) => None,
        }
    }
}

fn dissimilar() -> SqlError {
    error!(DATATYPE_MISMATCH, "cannot compare rows whose columns differ in number or type")
}

/// The argument type of a function such as `jsonb_to_recordset`, and whether it returns a set.
fn json_function(name: &str, verb: &str) -> Option<(Type, bool)> {
    let [json @ ("json" | "jsonb"), own, noun @ ("record" | "recordset")] =
        name.split('_').collect::<Vec<_>>()[..]
    else {
        return None;
    };
    (own == verb)
        .then_some((if json == "json" { Type::JSON } else { Type::JSONB }, noun == "recordset"))
}

pub fn values(fields: Targets) -> Vec<Typed> {
    fields.into_iter().map(|(_, value)| value).collect()
}

fn split(fields: Targets) -> (Vec<Expr>, Vec<Column>) {
    let column = |name, value: &Typed| Column { name, ty: value.declared() };
    let (columns, exprs) =
        fields.into_iter().map(|(name, it)| (column(name, &it), it.expr)).unzip();
    (exprs, columns)
}

/// A row as one value.
pub fn record(fields: Targets) -> Typed {
    let (exprs, columns) = split(fields);
    packed(Expr::Apply(Op::Array, exprs), without_domains(&columns))
}

/// The same, from an array of its fields.
pub fn packed(row: Expr, columns: Vec<Column>) -> Typed {
    let ty = Type::RECORD.with_modifier(shape_digest(&columns) as i32 & i32::MAX);
    Typed::new(Expr::Apply(Op::Record(columns.into()), vec![row]), ty)
}

/// A row, or NULL where `marker` is.
pub fn unless_null(marker: Expr, row: Expr) -> Expr {
    match row {
        // Its fields stay in sight.
        Expr::Apply(op @ Op::Record(_), mut array) => {
            Expr::Apply(op, vec![unless_null(marker, array.remove(0))])
        }
        row => Expr::Apply(Op::Case, vec![Expr::Apply(Op::IsNull, vec![marker]), Expr::NULL, row]),
    }
}

pub fn unpack_row(row: Expr, columns: Vec<Column>) -> Rows {
    Rows { plan: Plan::unpack(Expr::Apply(Op::Array, vec![row]), columns.len()), columns }
}
