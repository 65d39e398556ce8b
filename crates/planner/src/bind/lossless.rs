//! Conversions where PostgreSQL allows no cast at all. Functions that were written for earlier
//! releases may rely on one, so it fails only if it would change the value.

use shardline_value::{Cast, Coercion, Column, Kind, Layout, Result, RowType, SqlError, Type};

use super::{Binder, Typed};
use crate::error;
use crate::plan::{DomainConstraint, Expr, Op};

/// Makes the error from the type that was given and the one that is wanted.
type Violation = fn(Type, Type) -> SqlError;

pub fn result_mismatch(given: Type, wanted: Type) -> SqlError {
    error!(DATATYPE_MISMATCH, "structure of query does not match function result type")
        .with_detail(format!("Returned type {given} does not match expected type {wanted}."))
}

/// PostgreSQL's error for a `CALL` whose variable needs a cast.
pub fn unwritable_argument(given: Type, wanted: Type) -> SqlError {
    error!(SYNTAX_ERROR, "a procedure's output parameter needs a variable of its own type")
        .with_detail(format!(
            "The value of type {given} would change in a variable of type {wanted}."
        ))
}

fn scalar(ty: Type) -> Type {
    ty.element().unwrap_or(ty)
}

/// The scalar type, or its array if the model is an array.
fn shaped_like(model: Type, scalar: Type) -> Type {
    if model.element().is_some() { scalar.array() } else { scalar }
}

fn may_cut_text(ty: Type) -> bool {
    scalar(ty).is_string() || scalar(ty) == Type::CHAR
}

/// A type that keeps what a conversion to this one would round.
fn most_exact(ty: Type) -> Type {
    match ty.base() {
        Type::DATE => Type::TIMESTAMP,
        Type::INT2 | Type::INT4 | Type::INT8 => Type::NUMERIC,
        // Its length only pads, or is an error.
        base if scalar(base) == Type::BPCHAR => ty.without_domain(),
        base if may_cut_text(base) => shaped_like(base, Type::TEXT),
        base => base,
    }
}

/// The same for every field of a row, or of an array's rows.
fn most_exact_layout(layout: &Layout) -> Layout {
    match layout {
        Layout::Row(fields, layouts) => {
            Layout::Row(most_exact_fields(fields), layouts.iter().map(most_exact_layout).collect())
        }
        Layout::Array(element) => Layout::Array(Box::new(most_exact_layout(element))),
        Layout::Builtin(_) | Layout::Enum(..) => layout.clone(),
    }
}

fn most_exact_fields(fields: &RowType) -> RowType {
    fields.iter().map(|it| Column { ty: most_exact(it.ty), name: it.name.clone() }).collect()
}

/// The type in which a value of the type `from` is compared with what becomes of it.
fn compared_as(from: Type, to: Type) -> Type {
    let is_text = |ty: Type| ty.is_string() || ty == Type::UNKNOWN;
    match is_text(from) {
        // Text has many spellings of one value, so it is read first, as exactly as it can be.
        true if to.is_integer() => to,
        true if scalar(to) == Type::JSONB => shaped_like(to, Type::JSON),
        true if !to.is_string() => most_exact(to),
        _ => from,
    }
}

impl Binder<'_> {
    /// The same value, which fails if converting it to a type would change it.
    pub fn lossless(&mut self, mut value: Typed, to: Type, violation: Violation) -> Result<Typed> {
        // A row that is written out must stay so, to be converted a field at a time.
        if let Expr::Apply(Op::Record(own), row) = &mut value.expr
            && let Some(Expr::Apply(Op::Array, exprs)) = match &mut row[..] {
                // A record variable, which may be NULL.
                [Expr::Apply(Op::Case, choices)] => choices.last_mut(),
                row => row.first_mut(),
            }
        {
            let wanted = self.row_type(to.base())?.unwrap_or_default();
            for ((expr, own), wanted) in exprs.iter_mut().zip(own.iter()).zip(wanted.iter()) {
                let field = Typed::new(expr.clone(), own.ty);
                *expr = self.nested(|binder| binder.lossless(field, wanted.ty, violation))?.expr;
            }
            return Ok(value);
        }
        Ok(match self.loss_check(Typed::new(Expr::Column(0), value.ty), to, violation)? {
            Some(check) => Typed::new(Expr::Apply(check, vec![value.expr]), value.ty),
            None => value,
        })
    }

    /// What fails if converting `given` would change it. `None` if it cannot.
    pub(super) fn loss_check(
        &mut self,
        given: Typed,
        to: Type,
        violation: Violation,
    ) -> Result<Option<Op>> {
        let (from, to) = (given.ty, to.without_domain());
        Ok(self.is_kept_by(given, to)?.map(|condition| {
            Op::Constrain(Box::new(DomainConstraint { condition, violation: violation(from, to) }))
        }))
    }

    /// A condition that is false if converting `given` would change it.
    fn is_kept_by(&mut self, given: Typed, to: Type) -> Result<Option<Expr>> {
        if scalar(to).kind() == Kind::Composite && !given.ty.is_row() && to != given.ty {
            return self.are_rows_kept_by(given, to);
        }
        let from = compared_as(given.ty, to);
        if to == from || to == from.base() || to == given.ty {
            return Ok(None);
        } else if from.is_row() && to.kind() == Kind::Composite {
            return self.are_fields_kept_by(given, to);
        }
        if scalar(from) == Type::JSON && scalar(to) == Type::JSONB {
            let given = Typed::new(self.convert(given, from)?, from);
            return self.are_keys_kept_by(given, to).map(Some);
        } else if scalar(to).is_string()
            && scalar(to) != Type::NAME
            && (scalar(from.base()) == Type::BPCHAR || scalar(from).is_string() && to != to.base())
        {
            let given = Typed::new(self.convert(given, from)?, from);
            return self.are_spaces_kept_by(given, to);
        }
        // A string that is too long for its type is an error already, unless that is `name`.
        let holds_anything = |ty: Type| {
            ty.is_string() && ty != Type::NAME || matches!(ty.kind(), Kind::Json | Kind::Jsonb)
        };
        if holds_anything(scalar(to)) || scalar(to).is_row() || scalar(from).is_row() {
            return Ok(None);
        }
        let given = Typed::new(self.convert(given, from)?, from);
        let converted = Typed::new(self.convert(given.clone(), to)?, to);
        let can_return = !to.is_string()
            && scalar(from).kind() != Kind::Json
            && Cast::find(to, from.base(), Coercion::Explicit).is_some();
        let common = if can_return { from.base() } else { Type::TEXT };
        let before = Typed::new(self.cast(given, common, Coercion::Explicit)?, common);
        let after = Typed::new(self.cast(converted, common, Coercion::Explicit)?, common);
        // Only the casts of `regclass` and its like need the catalog, and those lose nothing.
        Ok(Some(self.binary("=", before, after)?.expr).filter(|it| !it.waits()))
    }

    /// `jsonb` keeps only the last of a repeated key, and so has fewer strings than its source.
    fn are_keys_kept_by(&mut self, given: Typed, to: Type) -> Result<Expr> {
        let converted = Typed::new(self.convert(given.clone(), to)?, to);
        let [before, after] = [given, converted].map(|value| {
            let json = self.scalar_function("to_json", vec![value])?;
            let text = self.cast(json, Type::TEXT, Coercion::Explicit)?;
            let arguments = [text, Expr::constant(r#""(?:\\.|[^"\\])*""#)];
            self.scalar_function(
                "regexp_count",
                arguments.map(|it| Typed::new(it, Type::TEXT)).into(),
            )
        });
        Ok(self.binary("=", before?, after?)?.expr)
    }

    /// A string may gain padding, but not lose its trailing spaces.
    fn are_spaces_kept_by(&mut self, mut given: Typed, mut to: Type) -> Result<Option<Expr>> {
        if given.ty.element().is_some() != to.element().is_some() {
            return Ok(None);
        }
        if to.base() == Type::BPCHAR.array() {
            // Padding would fall inside the array's text. `varchar(n)` cuts alike, and adds none.
            to = Type::VARCHAR.array().with_modifier(to.modifier());
            // By way of its text, so that the source keeps any padding of its own.
            for ty in [Type::TEXT, Type::TEXT.array()] {
                given = Typed::new(self.cast(given, ty, Coercion::Explicit)?, ty);
            }
        }
        let converted = Typed::new(self.convert(given.clone(), to)?, to);
        let [after, before] = [converted, given].map(|it| self.scalar_function("concat", vec![it]));
        Ok(Some(self.scalar_function("starts_with", vec![after?, before?])?.expr))
    }

    /// For an array of rows, or a row's text, whose fields cannot be named one by one.
    fn are_rows_kept_by(&mut self, given: Typed, to: Type) -> Result<Option<Expr>> {
        let read = Op::Read(most_exact_layout(&self.database.schema.layout(to)?).into());
        let texts = if to.element().is_some() { Type::TEXT.array() } else { Type::TEXT };
        let converted = Typed::new(self.convert(given.clone(), to)?, to);
        // As `jsonb`, 2.5 equals 2.50, and a field's type needs no equality of its own.
        let [before, after] = [given, converted].map(|value| {
            let text = Typed::new(self.cast(value, Type::TEXT, Coercion::Explicit)?, Type::TEXT);
            let rows = Expr::Apply(read.clone(), vec![self.cast(text, texts, Coercion::Explicit)?]);
            self.scalar_function("to_jsonb", vec![Typed::new(rows, to)])
        });
        Ok(Some(self.binary("=", before?, after?)?.expr).filter(|it| !it.waits()))
    }

    fn are_fields_kept_by(&mut self, mut row: Typed, to: Type) -> Result<Option<Expr>> {
        let wanted = self.row_type(to)?.unwrap_or_default();
        let own = match self.row_type(row.ty)? {
            Some(own) => own,
            // A function's `record` has its types only as it runs.
            None => {
                let own = most_exact_fields(&wanted);
                let layout = self.database.schema.row_layout(own.clone())?;
                row.expr = Expr::Apply(Op::Read(layout.into()), vec![row.expr]);
                own
            }
        };
        let (opened, mut kept) =
            (Expr::Apply(Op::Fields(own.clone()), vec![row.expr.clone()]), Vec::new());
        for ((own, wanted), number) in own.iter().zip(wanted.iter()).zip(1_i64..) {
            let field = Expr::Apply(Op::Element, vec![opened.clone(), Expr::constant(number)]);
            let (field, to) = (Typed::new(field, own.ty), wanted.ty.without_domain());
            kept.extend(self.nested(|binder| binder.is_kept_by(field, to))?);
        }
        let is_null = Expr::Apply(Op::IsNull, vec![row.expr]);
        Ok((!kept.is_empty())
            .then(|| Expr::Apply(Op::Or, vec![is_null, Expr::Apply(Op::And, kept)])))
    }
}
