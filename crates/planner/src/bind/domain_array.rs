//! Values that PostgreSQL converts to a domain because they meet an array of its values.
//!
//! No column or variable here has such a type, and a polymorphic function that declares an array is
//! compiled for the type beneath the domain. So the binder converts the literals beside such an array,
//! and whatever such a function returns.

use shardline_value::{Coercion, Result, Type};

use super::types::{passing_each, unchecked_domain_array};
use super::{Binder, Typed};
use crate::catalog::{Oid, Routine};
use crate::plan::{DomainConstraint, Expr, Op};

impl Binder<'_> {
    /// The domain of an array's elements, with its length or precision.
    pub(super) fn domain_of_elements(&self, array: Type) -> Option<Type> {
        let domain = Type::UNKNOWN.in_domain(array.domain_of_elements()?);
        let (Oid(id), domain) = self.database.schema.domains_of(domain).next()?;
        Some(domain.base.in_domain(id))
    }

    /// That domain, if the array has lost it and a new table's column is to have it again.
    pub(super) fn regained_domain(&self, array: Type) -> Option<Type> {
        self.domain_of_elements(array).filter(|_| self.describes_table && array.has_lost_domain())
    }

    /// Converts a value, or each element of one, to the domain of an array's elements. Its type stays.
    /// A NULL passes, since it may be an outer join's. It is checked if it is stored as the domain.
    pub(super) fn held_to_elements_of(&mut self, value: Typed, array: Type) -> Result<Expr> {
        let (given, is_array) = (value.ty.base(), value.ty.element().is_some());
        let is_alike = |it: &Type| given == if is_array { it.base().array() } else { it.base() };
        // `ON CONFLICT` must match an index, whose literals have been given the type beneath.
        let is_in_index =
            self.levels.last().is_some_and(|it| it.clause == Some(super::INDEX_EXPRESSION));
        let domain = self.domain_of_elements(array).filter(is_alike);
        let Some(domain) = domain.filter(|_| !is_in_index) else { return Ok(value.expr) };
        let (value, beneath) = (Typed::new(value.expr, given), domain.without_domain());
        if !is_array {
            let value = self.cast(value, beneath, Coercion::Assignment)?;
            return self.constrain_unless_null(value, domain);
        }
        let value = self.cast(value, beneath.array(), Coercion::Assignment)?;
        Ok(passing_each(value, self.constrain_unless_null(Expr::Column(1), domain)?))
    }

    /// The same for the polymorphic columns of a call that returns a set or several outputs. Those can
    /// only be checked, so a value that the domain would round is refused.
    pub(super) fn with_columns_checked(
        &mut self,
        call: Expr,
        instance: &Routine,
        array: Type,
    ) -> Result<Expr> {
        let Some(routine) = self.database.schema.routines.get(&instance.id) else {
            return Ok(call);
        };
        let (row, mut conditions) = (Expr::Column(usize::from(routine.returns_set)), Vec::new());
        for ((declared, column), at) in
            routine.columns().iter().zip(instance.columns()).zip(1_i64..)
        {
            let value = Expr::Apply(Op::Element, vec![row.clone(), Expr::constant(at)]);
            let held = self.held_to_elements_of(Typed::new(value.clone(), column.ty), array)?;
            if declared.ty.is_polymorphic() && held != value {
                // Equal numbers may differ in their scale.
                let mut shown =
                    |it| self.cast(Typed::new(it, column.ty), Type::TEXT, Coercion::Explicit);
                let both = vec![shown(held)?, shown(value)?];
                conditions.push(Expr::Apply(Op::IsDistinct, both).negated());
            }
        }
        if conditions.is_empty() {
            return Ok(call);
        }
        let mut condition = Expr::Apply(Op::And, conditions);
        if routine.returns_set {
            let each = Op::Quantified { test: Box::new(Op::Template(condition.into())), all: true };
            condition = Expr::Apply(each, vec![Expr::constant(true), Expr::Column(0)]);
        }
        let violation = unchecked_domain_array("rounding what a function makes from");
        Ok(Expr::Apply(
            Op::Constrain(Box::new(DomainConstraint { condition, violation })),
            vec![call],
        ))
    }
}
