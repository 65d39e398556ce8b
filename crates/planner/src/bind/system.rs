//! The system's relations, and what is peculiar to the types of their columns.

use pg_raw_parse::Node;
use shardline_value::{Aggregate, Cast, Coercion, Result, Type, resolve_aggregate};

use super::row::record;
use super::scope::{Name, Qualifier};
use super::{Binder, Rows, Typed};
use crate::catalog::{Definition, Oid};
use crate::plan::{Expr, Op, Operator, Plan};
use crate::system::{Builtin, SystemTable, TABLES, layout_as_names};
use crate::{Column, bail};

/// The columns that every table has in PostgreSQL.
pub const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"];

impl Binder<'_> {
    pub(super) fn system_rows(&mut self, position: usize) -> Result<Rows> {
        let table = &TABLES[position];
        let columns = table.columns.iter().map(|&(name, ty)| Column { name: name.into(), ty });
        let columns: Vec<_> = columns.collect();
        let Some(query) = table.query() else {
            return Ok(Rows {
                plan: Plan::leaf(Operator::System(position), columns.len()),
                columns,
            });
        };
        let definition = Definition { source: query.into(), ..Definition::default() };
        let rows = self.apart(&definition, |binder, root| binder.query(root, &[]))?;
        if columns.is_empty() {
            return Ok(rows);
        }
        let values = columns.iter().map(|column| {
            let given =
                rows.columns.iter().zip(rows.outputs()).find(|(it, _)| it.name == column.name);
            match given.map(|(_, value)| value) {
                None => Ok(Expr::NULL),
                // The standard has words for true and false.
                Some(value) if value.ty == Type::BOOL && column.ty != Type::BOOL => {
                    let choices = [true.into(), "YES".into(), false.into(), "NO".into()];
                    let choices = choices.map(Expr::Constant).into_iter().chain([Expr::NULL]);
                    Ok(Expr::Apply(Op::Switch, [value.expr].into_iter().chain(choices).collect()))
                }
                Some(value) => self.cast(value, column.ty, Coercion::Explicit),
            }
        });
        let values = values.collect::<Result<_>>()?;
        Ok(Rows { plan: rows.plan.project(values), columns })
    }

    /// A system column of an item of the query at `depth`, or of its only one.
    pub(super) fn system_column(
        &mut self,
        depth: usize,
        qualifier: Option<Qualifier>,
        column: &str,
    ) -> Result<Option<Typed>> {
        let (level, schema) = (&self.levels[depth], &self.database.schema);
        let mut names = level.names.iter().filter(|it| it.is_in(qualifier) && it.origin.is_some());
        let Some(first @ Name { origin: Some((id, position)), value, table, relation, .. }) =
            names.next()
        else {
            return Ok(None);
        };
        // `ctid` shows the key.
        self.needs.extend(first.need_of_row(&schema.access));
        let oid = Typed::new(Expr::constant(*id), Type::OID);
        if column == "tableoid" && id.is_built_in() {
            return Ok(Some(unless_missing(value.expr.clone(), oid)));
        } else if names.any(|other| other.table != *table || other.relation != *relation) {
            bail!(AMBIGUOUS_COLUMN, "column reference \"{column}\" is ambiguous");
        } else if column == "xmax"
            && let Some(xmax) = &level.xmax
        {
            let xmax = Typed::new(xmax.clone(), Type::OID);
            // It counts as a read of the target, though it is made of none of its columns.
            self.levels[depth].first_named = Some(0);
            return Ok(Some(xmax));
        }
        let table =
            schema.tables.get(id).filter(|it| it.partitioning.is_none() && first.is_stored());
        let (Some(table), Some(at), "tableoid" | "ctid", false) =
            (table, value.expr.as_column(), column, self.is_defining())
        else {
            // It must not be taken for the column of an outer query.
            crate::refuse!("the system column {column}")
        };
        let key = table.key.iter().map(|&column| {
            let value = Expr::Column(at - position + column);
            (String::new(), Typed::new(value, table.columns[column].ty))
        });
        let key = Vec::from_iter(key);
        let present = key[key.len() - 1].1.expr.clone();
        // A row has no address but its key.
        let value = match column {
            "ctid" => {
                Typed::new(self.cast(record(key), Type::TEXT, Coercion::Explicit)?, Type::TEXT)
            }
            _ => oid,
        };
        Ok(Some(unless_missing(present, value)))
    }

    /// A sequence reads as a table of one row.
    pub(super) fn sequence_rows(&mut self, id: Oid) -> Rows {
        let state = Expr::Apply(Op::Builtin(Builtin::SequenceState), vec![Expr::constant(id)]);
        let columns =
            SystemTable::SEQUENCE_COLUMNS.map(|(name, ty)| Column { name: name.into(), ty });
        Rows {
            plan: Plan::unpack(Expr::Apply(Op::Array, vec![state]), columns.len()),
            columns: columns.into(),
        }
    }

    /// `name[n]`, which counts from 0.
    pub(super) fn letter_of(&mut self, name: Typed, position: Node) -> Result<Typed> {
        let position = self.expression(position)?;
        let parts = vec![name, self.plus(position, 1)?, Typed::new(Expr::constant(1), Type::INT4)];
        let letter = self.scalar_function("substr", parts)?;
        Ok(Typed::new(self.cast(letter, Type::CHAR, Coercion::Explicit)?, Type::CHAR))
    }

    pub(super) fn plus(&mut self, value: Typed, amount: i32) -> Result<Typed> {
        self.binary("+", value, Typed::new(Expr::constant(amount), Type::INT4))
    }

    /// The same value, or its text if that cannot be written without the schema.
    pub(super) fn as_shown(&mut self, value: Typed) -> Result<Typed> {
        match shown_type(value.ty) {
            ty if ty == value.ty => Ok(self.with_names_within(value)),
            ty => Ok(Typed::new(self.cast(value, ty, Coercion::Explicit)?, ty)),
        }
    }

    /// The same for the arguments of a function that may print them into its `result`.
    pub(super) fn as_printed(&mut self, values: Vec<Typed>, result: Type) -> Result<Vec<Typed>> {
        let printed = |value: Typed| {
            if !is_printed_as_text(value.ty, result) {
                return Ok(value);
            }
            let text = if value.ty.element().is_some() { Type::TEXT.array() } else { Type::TEXT };
            Ok(Typed::new(self.cast(value, text, Coercion::Explicit)?, text))
        };
        values.into_iter().map(printed).collect()
    }

    /// Chooses a built-in aggregate, and gives its arguments and its type.
    pub(super) fn built_in_aggregate(
        &mut self,
        name: &str,
        values: Vec<Typed>,
    ) -> Result<(Aggregate, Vec<Expr>, Type)> {
        let resolve = |values: &[Typed]| {
            resolve_aggregate(name, &Vec::from_iter(values.iter().map(|value| value.ty)))
        };
        let mut result = resolve(&values)?.result;
        if let ("array_agg", [value]) = (name, &values[..]) {
            result = self.with_domain_of(result, value.declared());
        }
        let values = self.as_printed(self.rows_as_printed(values, result), result)?;
        let resolved = resolve(&values)?;
        Ok((resolved.routine, self.cast_all(values, &resolved.arguments)?, result))
    }

    /// Whether a row, or an array's row, may have a field such as a `regclass` at any depth.
    fn has_names_within(&self, ty: Type) -> bool {
        shardline_fiber::step(1);
        let (ty, has) =
            (ty.element().unwrap_or(ty), |it: &Column| names_for(it.ty.base()).is_some());
        match self.row_type(ty) {
            Ok(Some(fields)) => fields.iter().any(|it| has(it) || self.has_names_within(it.ty)),
            // It could be any of the statement's rows.
            _ => ty.is_row() && self.row_types.values().any(|fields| fields.iter().any(has)),
        }
    }

    /// Puts names in those fields. The value is then fit only to be printed.
    pub(super) fn with_names_within(&self, value: Typed) -> Typed {
        if !self.has_names_within(value.ty) {
            return value;
        }
        Typed::new(Expr::Apply(Op::Builtin(Builtin::ShowNames), vec![value.expr]), value.ty)
    }

    /// Whether a value may have a `timestamptz` at any depth.
    fn has_moments(&self, ty: Type) -> bool {
        shardline_fiber::step(1);
        let ty = ty.without_domain().element().unwrap_or(ty.without_domain());
        match self.row_type(ty) {
            Ok(Some(fields)) => fields.iter().any(|it| self.has_moments(it.ty)),
            // Not by the rows that have been bound so far: equal expressions must bind alike.
            _ => ty.is_row() || ty.base().subtype().unwrap_or(ty.base()) == Type::TIMESTAMPTZ,
        }
    }

    /// Takes a value that is about to be printed. A plan has no types, so a cast that does nothing
    /// tells its footprint that the time zone will show.
    pub(super) fn with_moments_marked(&self, value: Typed) -> Typed {
        let ty = Type::TIMESTAMPTZ.array();
        match Cast::find(ty, ty, Coercion::Implicit).filter(|_| self.has_moments(value.ty)) {
            Some(mark) => Typed { expr: Expr::Apply(Op::Cast(mark), vec![value.expr]), ..value },
            None => value,
        }
    }

    /// Both, for the arguments of a function that may print them into its `result`.
    pub(super) fn rows_as_printed(&self, values: Vec<Typed>, result: Type) -> Vec<Typed> {
        match result.is_string() || [Type::JSON, Type::JSONB].contains(&result) {
            true => values
                .into_iter()
                .map(|it| self.with_moments_marked(self.with_names_within(it)))
                .collect(),
            false => values,
        }
    }

    /// [`Self::read_input`] for text, in which a row has such names.
    pub(super) fn read_written(&mut self, text: Expr, ty: Type) -> Result<Typed> {
        if ty.user_oid().is_none() || !self.has_names_within(ty) {
            return self.read_input(text, ty);
        }
        let layout = layout_as_names(&self.database.schema.layout(ty)?);
        let names = Expr::Apply(Op::Read(layout.into()), vec![text]);
        self.read_input(Expr::Apply(Op::Builtin(Builtin::FindNames(ty)), vec![names]), ty)
    }

    /// [`Self::as_shown`] for rows that are about to be written out, to a client or in a message.
    pub fn rows_as_shown(&mut self, mut rows: Rows) -> Result<Rows> {
        if rows.columns.iter().all(|it| shown_type(it.ty) == it.ty && !self.has_names_within(it.ty))
        {
            return Ok(rows);
        }
        let values = rows.outputs().map(|value| Ok(self.as_shown(value)?.expr));
        let values = values.collect::<Result<_>>()?;
        rows.columns.iter_mut().for_each(|column| column.ty = shown_type(column.ty));
        Ok(Rows { plan: rows.plan.project(values), ..rows })
    }

    /// A cast that needs the schema, as between text and `regclass`, or one from a vector to text.
    pub(super) fn system_cast(&mut self, value: &Typed, to: Type) -> Result<Option<Expr>> {
        let ([from_one, to_one], from) =
            ([value.ty, to].map(|it| it.element().unwrap_or(it)), value.ty);
        if from.is_vector() && to.is_string() {
            let parts = vec![value.clone(), Typed::new(Expr::constant(" "), Type::TEXT)];
            return Ok(Some(self.scalar_function("array_to_string", parts)?.expr));
        }
        let (name, taken) = if has_names(to_one) && (from_one.is_string() || from == Type::UNKNOWN)
        {
            (format!("{}in", to_one.name()), Type::TEXT)
        } else if has_names(from_one) && to_one.is_string() {
            (format!("{}out", from_one.name()), from_one)
        } else {
            return Ok(None);
        };
        let Some(function) = Builtin::named(&name).pop() else {
            crate::refuse!("reading the type {to_one} from text")
        };
        // Such a function is applied to each element of an array.
        let is_array = if taken == Type::TEXT { to } else { from }.element().is_some();
        let shaped = |ty: Type| if is_array { ty.array() } else { ty };
        let argument = self.cast(value.clone(), shaped(taken), Coercion::Explicit)?;
        let call = Expr::Apply(Op::Builtin(function.builtin), vec![argument]);
        self.cast(Typed::new(call, shaped(function.result)), to, Coercion::Explicit).map(Some)
    }
}

/// Whether it is a type such as `regclass`, whose values are OIDs and whose text is names.
pub fn has_names(ty: Type) -> bool {
    ty.is_oid() && ty != Type::OID
}

/// For such a type or an array of it, the text in which a client gives a value.
pub fn names_for(ty: Type) -> Option<Type> {
    match ty.element() {
        Some(element) => has_names(element).then(|| Type::TEXT.array()),
        None => has_names(ty).then_some(Type::TEXT),
    }
}

/// Whether a function that takes any type, as `format` does, would print a number in place of a string.
pub fn prints_names(parameters: &[Type], result: Type) -> bool {
    parameters.iter().any(|&ty| is_printed_as_text(ty, result))
}

/// In JSON even a plain OID is a string.
fn is_printed_as_text(ty: Type, result: Type) -> bool {
    let ty = ty.element().unwrap_or(ty);
    has_names(ty) && result.is_string()
        || ty.is_oid() && [Type::JSON, Type::JSONB].contains(&result)
}

fn shown_type(ty: Type) -> Type {
    match ty.element() {
        _ if has_names(ty) || ty.is_vector() => Type::TEXT,
        Some(element) if has_names(element) => Type::TEXT.array(),
        _ => ty,
    }
}

/// A value, or NULL where an outer join has left out the row that `present` is from.
fn unless_missing(present: Expr, value: Typed) -> Typed {
    let is_missing = Expr::Apply(Op::IsNull, vec![present]);
    Typed::new(Expr::Apply(Op::Case, vec![is_missing, Expr::NULL, value.expr]), value.ty)
}
