//! Users' types in expressions: naming them, reading values of them, and enforcing domains.

use std::sync::Arc;

use pg_raw_parse::nodes::TypeName;
use shardline_value::{Coercion, Context, Kind, NoOverload, Result, SqlError, Type, Value};

use super::definition::as_check;
use super::{Binder, Precedence, Shape, Typed, Variable};
use crate::access::Privilege;
use crate::catalog::{Binding, Definition, LABEL_FUNCTIONS, LABELS, Object, Oid, named_by, trace};
use crate::error;
use crate::parse::tree;
use crate::plan::{DomainConstraint, Evaluator, Expr, Op, Slot};

/// Picks among the constraints of domains, by the domain and the name of a check, or `None` for `NOT NULL`.
type IsWanted<'a> = &'a dyn Fn(Oid, Option<&str>) -> bool;

/// Where a domain's check finds `VALUE`, until that is made its row's one column.
const DOMAIN_VALUE: Slot = Slot(usize::MAX);

/// Refuses what would let an array take values that its elements' domain forbids.
pub fn unchecked_domain_array(what: &str) -> SqlError {
    SqlError::unsupported(format!("{what} an array of a domain's values"))
        .with_hint("Cast the array to one of the domain's underlying type.")
}

/// A value, once a condition over it has raised no error of its own.
fn passing(value: Expr, condition: Expr) -> Expr {
    let violation = error!(CHECK_VIOLATION, "a field violates its domain");
    Expr::apply(Op::Constrain(DomainConstraint { condition, violation }.into()), vec![value])
}

/// An array, once each element has been `checked`. That finds it in its second column.
pub(super) fn passing_each(array: Expr, checked: Expr) -> Expr {
    if checked == Expr::Column(1) {
        return array;
    }
    let is_made = Expr::Apply(Op::IsNull, vec![Expr::Apply(Op::Array, vec![checked])]).negated();
    let each = Op::Quantified { test: Box::new(Op::Template(is_made.into())), all: true };
    let elements = Expr::Apply(Op::Flatten, vec![Expr::Column(0)]);
    passing(array, Expr::Apply(each, vec![Expr::constant(true), elements]))
}

impl Binder<'_> {
    pub(super) fn resolve_type(&mut self, written: Option<&TypeName>) -> Result<Type> {
        let (schema, location) = (&self.database.schema, written.map_or(-1, |it| it.location));
        let ty = match (self.recall(location), written) {
            (Some(Some(Binding::Type(id))), Some(written)) => schema.written_type(*id, written)?,
            (Some(None), Some(written)) if let Ok(ty) = tree::built_in_type(written) => ty,
            _ => schema.resolve_type(written)?,
        };
        self.use_type(ty);
        if let Some(id) = named_by(ty) {
            self.depend_on(Object::Whole(id));
            // The name may be that of the type's array, as in `_mood`.
            let is_array_name =
                ty.domain().is_none() && written.is_some_and(|it| it.array_bounds().is_empty());
            self.record(location, Binding::Type(if is_array_name { Oid(ty.oid()) } else { id }));
        } else if let Some(extension) = schema.extension_of(ty) {
            self.depend_on(Object::Whole(extension));
            self.record(location, Binding::Type(Oid(ty.element().unwrap_or(ty).oid())));
        }
        Ok(ty)
    }

    fn use_type(&mut self, ty: Type) {
        let need = named_by(ty)
            .or(self.database.schema.extension_of(ty))
            .map(|id| (id, Privilege::Nothing));
        self.needs
            .extend(need.filter(|need| !self.needs.iter().rev().take(8).any(|it| it == need)));
    }

    /// A variable may have got its value before a label was renamed.
    pub(super) fn relabeled(&mut self, value: Typed) -> Typed {
        self.use_type(value.ty);
        match self.database.schema.relabeling(value.ty) {
            Some(read) => Typed { expr: Expr::Apply(read, vec![value.expr]), ..value },
            None => value,
        }
    }

    /// Finishes reading what a client sent, which for a user's type takes the schema.
    pub(super) fn read_input(&mut self, expr: Expr, ty: Type) -> Result<Typed> {
        if ty.user_oid().is_none() {
            return Ok(Typed::new(expr, ty));
        }
        self.use_type(ty);
        let layout = self.database.schema.layout(ty)?;
        let read = match expr {
            // A bad label is an error even if no row needs it.
            Expr::Constant(literal) if layout.is_immutable() => {
                Expr::Constant(layout.read(&literal, &Default::default())?)
            }
            expr => Expr::Apply(Op::Read(Arc::new(layout)), vec![expr]),
        };
        Ok(Typed::new(self.constrain_fields(read, ty)?, ty))
    }

    /// Checks the domains among the fields of a row, or of an array's rows, that was read whole.
    pub fn constrain_fields(&mut self, value: Expr, ty: Type) -> Result<Expr> {
        self.constrain_fields_by(value, ty, &|_, _| true)
    }

    /// Checks a stored value and its fields against some constraints of their domains. Whatever those
    /// constraints convert to a domain is checked in full.
    pub fn constrain_again(&mut self, value: Expr, ty: Type, is_wanted: IsWanted) -> Result<Expr> {
        let value = self.constrain_fields_by(value, ty, is_wanted)?;
        self.constrain_by(value, ty, is_wanted)
    }

    fn constrain_fields_by(&mut self, value: Expr, ty: Type, is_wanted: IsWanted) -> Result<Expr> {
        let Some(Ok(fields)) = ty.user_oid().map(|id| self.database.schema.fields_of(Oid(id)))
        else {
            return Ok(value);
        };
        let row = Expr::Column(usize::from(ty.element().is_some()));
        let (opened, mut checks) =
            (Expr::Apply(Op::Fields(fields.clone()), vec![row.clone()]), vec![]);
        for (field, number) in fields.iter().zip(1_i64..) {
            let plain = Expr::Apply(Op::Element, vec![opened.clone(), Expr::constant(number)]);
            let checked =
                self.nested(|it| it.constrain_fields_by(plain.clone(), field.ty, is_wanted))?;
            let checked = self.constrain_by(checked, field.ty, is_wanted)?;
            checks.extend(Some(checked).filter(|it| *it != plain));
        }
        if checks.is_empty() {
            return Ok(value);
        }
        // It is never false. The fields' own constraints raise the errors.
        let is_null = |expr| Expr::Apply(Op::IsNull, vec![expr]);
        let all = is_null(Expr::Apply(Op::Array, checks)).negated();
        let mut condition = Expr::Apply(Op::Or, vec![is_null(row), all]);
        if ty.element().is_some() {
            let each = Op::Quantified { test: Box::new(Op::Template(condition.into())), all: true };
            condition = Expr::Apply(each, vec![Expr::constant(true), Expr::Column(0)]);
        }
        Ok(passing(value, condition))
    }

    /// Checks a value against the constraints of `ty`, from those of the lowest domain up.
    pub fn constrain(&mut self, value: Expr, ty: Type) -> Result<Expr> {
        self.constrain_by(value, ty, &|_, _| true)
    }

    fn constrain_by(&mut self, mut value: Expr, ty: Type, is_wanted: IsWanted) -> Result<Expr> {
        if let Some(element) = ty.element_with_domain() {
            let checked = self.constrain_by(Expr::Column(1), element, is_wanted)?;
            return Ok(passing_each(value, checked));
        }
        let schema = &self.database.schema;
        let name = schema.type_name(ty);
        self.use_type(ty);
        let domains: Vec<_> = schema.domains_of(ty).collect();
        self.check_depth(domains.iter().map(|(_, domain)| domain.checks.len()).sum())?;
        let mut require = |condition, violation| {
            let constraint = Box::new(DomainConstraint { condition, violation });
            value = Expr::apply(
                Op::Constrain(constraint),
                vec![std::mem::replace(&mut value, Expr::NULL)],
            );
        };
        if domains.iter().any(|&(id, domain)| domain.not_null && is_wanted(id, None)) {
            let is_known = Expr::Apply(Op::IsNull, vec![Expr::Column(0)]).negated();
            require(
                is_known,
                error!(NOT_NULL_VIOLATION, "domain {name} does not allow null values"),
            );
        }
        let checks = domains.iter().rev().flat_map(|&(id, domain)| {
            domain.checks.iter().filter(move |it| is_wanted(id, Some(&it.name)))
        });
        for check in checks {
            let violation = error!(
                CHECK_VIOLATION,
                "value for domain {name} violates check constraint \"{}\"", check.name
            );
            require(
                self.domain_check(&check.condition, ty)?,
                violation.with_constraint(&check.name),
            );
        }
        Ok(value)
    }

    /// The same, but NULL passes whatever the constraints are.
    pub(super) fn constrain_unless_null(&mut self, value: Expr, ty: Type) -> Result<Expr> {
        let checked = self.constrain(Expr::Column(0), ty)?;
        if checked == Expr::Column(0) {
            return Ok(value);
        }
        let is_null = |expr| Expr::Apply(Op::IsNull, vec![expr]);
        let condition = vec![is_null(Expr::Column(0)), is_null(checked).negated()];
        Ok(passing(value, Expr::Apply(Op::Or, condition)))
    }

    pub fn forbids_null(&self, ty: Type) -> bool {
        let check = || {
            let checked = Binder::new(self.database, Vec::new()).constrain(Expr::NULL, ty)?;
            Evaluator::new(&Context::for_planning().into(), vec![]).eval(&checked, &[])
        };
        ty.domain().is_some() && check().is_err()
    }

    /// The type of an array's element, with its domain if the array can keep that. A length or a
    /// precision would change the types of results and of stored views. And a NULL that came into
    /// the array would pass for an outer join's, which any column of the domain takes.
    pub(super) fn as_element(&self, ty: Type) -> Type {
        let has_modifier = ty.without_domain() != ty.base();
        if has_modifier || self.forbids_null(ty) { ty.without_domain() } else { ty }
    }

    /// A function's result, which is made of values of the type `given`, with the domain that those have.
    pub(super) fn with_domain_of(&self, result: Type, given: Type) -> Type {
        let declared = given.element_with_domain().unwrap_or(given);
        let element = self.as_element(declared);
        let is_lost =
            given.has_lost_domain() || element != declared && declared.element().is_none();
        if is_lost && result.base() == declared.base().array() {
            return result.array_with_lost_domain(declared);
        }
        match element.domain().filter(|_| element.element().is_none()) {
            Some(_) if result.base() == element.base() => element,
            Some(_) if result.base() == element.base().array() => element.array_with_domain(),
            _ => result,
        }
    }

    /// The same for several, unless they differ or have none. Literals have no say.
    pub(super) fn shared_domain(&self, result: Type, given: &[Type]) -> Option<Type> {
        let known = given.iter().filter(|&&it| it != Type::UNKNOWN);
        let mut results = known.map(|&it| self.with_domain_of(result, it));
        results.next().filter(|&first| first != result && results.all(|it| it == first))
    }

    /// Holds a function's result to a domain.
    pub(super) fn result_in_domain(&mut self, result: Typed, ty: Type) -> Result<Typed> {
        let result = self.cast(result, ty.without_domain(), Coercion::Assignment)?;
        Ok(Typed::new(self.constrain(result, ty)?, ty))
    }

    /// An array that a built-in makes of the `given` arrays and elements keeps a domain that they share.
    pub(super) fn combined(&mut self, array: Typed, given: &[Type]) -> Result<Typed> {
        // `ON CONFLICT` must match an index, whose literals have been given the type beneath.
        if self.levels.last().is_some_and(|it| it.clause == Some(super::INDEX_EXPRESSION)) {
            return Ok(array);
        }
        match self.shared_domain(array.ty, given).filter(|it| it.is_domain_array()) {
            Some(ty) if given.contains(&Type::UNKNOWN) && !ty.has_lost_domain() => {
                self.result_in_domain(array, ty)
            }
            Some(ty) if given.contains(&Type::UNKNOWN) => {
                Ok(Typed::new(self.held_to_elements_of(array, ty)?, ty))
            }
            Some(ty) => Ok(Typed::new(array.expr, ty)),
            None => Ok(array),
        }
    }

    pub fn domain_check(&mut self, condition: &Definition, ty: Type) -> Result<Expr> {
        let mut condition = self.apart(condition, |binder, root| {
            binder.see_domain_value(ty);
            let value = binder.lone_expression(root, None, "check constraints")?;
            as_check(binder, value)
        })?;
        condition.visit_mut(&mut |expr| {
            if *expr == Expr::Variable(DOMAIN_VALUE) {
                *expr = Expr::Column(0);
            }
        });
        Ok(condition)
    }

    pub fn see_domain_value(&mut self, ty: Type) {
        let shape = Shape::Scalar(ty);
        self.variables = vec![Variable {
            name: "value".into(),
            label: None,
            slot: DOMAIN_VALUE,
            shape,
            row_type: None,
            is_unchecked: false,
        }];
        self.precedence = Precedence::Variable;
    }

    /// `enum_first`, `enum_last` and `enum_range`, if that is what is called.
    pub(super) fn enum_function(&mut self, name: &str, values: &[Typed]) -> Result<Option<Typed>> {
        if !LABEL_FUNCTIONS.contains(&name) {
            return Ok(None);
        }
        let types: Vec<Type> = values.iter().map(|value| value.ty).collect();
        let ty = types.iter().find(|ty| ty.kind() == Kind::Enum);
        let missing = || NoOverload::Missing.for_function(name, &types);
        let ty = *ty.ok_or_else(missing)?;
        self.needs.push((trace::found(LABELS), Privilege::Nothing));
        let labels = self.database.schema.labels(ty).unwrap_or_default();
        let labels: Vec<Value> = labels.iter().cloned().map(Value::Enum).collect();
        let empty = || error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "enum {ty} contains no values");
        let end = |label: Option<&Value>| label.cloned().map(Expr::Constant).ok_or_else(empty);
        let all = Typed::new(Expr::constant(labels.clone()), ty.array());
        Ok(Some(match (name, values) {
            ("enum_first", [_]) => Typed::new(end(labels.first())?, ty),
            ("enum_last", [_]) => Typed::new(end(labels.last())?, ty),
            ("enum_range", [_]) => all,
            ("enum_range", [from, to]) => {
                let mut arguments = vec![all.clone()];
                for (bound, open) in [(from, 1), (to, i32::MAX)] {
                    let bound = Typed::new(self.cast(bound.clone(), ty, Coercion::Implicit)?, ty);
                    let position =
                        self.scalar_function("array_position", vec![all.clone(), bound])?;
                    let position =
                        Expr::apply(Op::Coalesce, vec![position.expr, Expr::constant(open)]);
                    arguments.push(Typed::new(position, Type::INT4));
                }
                self.scalar_function("[:]", arguments)?
            }
            _ => return Err(missing()),
        }))
    }
}
