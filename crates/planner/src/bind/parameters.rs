//! The types of parameters that a client has not declared.
//!
//! As in PostgreSQL, the first use that wants a type gives it, and later uses convert from that type.
//! So clauses must be bound in PostgreSQL's order, which is not the order in which they run.

use shardline_value::{Coercion, Result, Type};

use super::{Binder, Typed};
use crate::error;
use crate::plan::Expr;

impl Binder<'_> {
    /// Binds a clause that runs before those which were bound since its query had hoisted `count` subqueries.
    pub(super) fn running_earlier<T>(
        &mut self,
        count: usize,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let later = self.level().hoisted.split_off(count);
        let has_keys = std::mem::take(&mut self.level().has_keys);
        let bound = bind(self)?;
        self.level().has_keys = has_keys;
        self.level().hoisted.extend(later);
        Ok(bound)
    }

    /// The number and type of a parameter that had no type when it was named here, and has one now.
    fn typed_since(&self, value: &Typed) -> Option<(usize, Type)> {
        let (Expr::Variable(slot), Type::UNKNOWN) = (&value.expr, value.ty) else { return None };
        Some((slot.0 + 1, *self.parameters.get(slot.0).filter(|&&ty| ty != Type::UNKNOWN)?))
    }

    /// Fails if a parameter that is to be stored as one type has meanwhile got another. PostgreSQL
    /// always does. Earlier releases did not, so those types pass which can drop no part of a value.
    pub(super) fn check_deduced(&self, value: &Typed, wanted: Type) -> Result<()> {
        let Some((number, deduced)) = self.typed_since(value) else { return Ok(()) };
        let [from, to] = [deduced, wanted].map(|it| it.element().unwrap_or(it).base());
        let is_number =
            to.is_integer() || [Type::NUMERIC, Type::FLOAT4, Type::FLOAT8].contains(&to);
        if from == to
            || from.is_string()
            || (from.is_integer() || from == Type::NUMERIC) && is_number
        {
            return Ok(());
        }
        Err(error!(AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter ${number}")
            .with_detail(format!("{} versus {}", deduced.base(), wanted.base())))
    }

    /// Gives each target of unknown type the one that is `expected` of its column. Failing that, a
    /// parameter has the type that another clause has given it, or else is text.
    pub(super) fn settle_targets(
        &mut self,
        targets: &mut [(String, Typed)],
        expected: &[Type],
    ) -> Result<()> {
        for (at, (_, value)) in targets.iter_mut().enumerate() {
            let own = self.typed_since(value).map_or(Type::TEXT, |(_, ty)| ty);
            let own = matches!(value.expr, Expr::Variable(_)).then_some(own);
            if let Some(ty) = expected.get(at).copied().filter(|&ty| ty != Type::UNKNOWN).or(own)
                && value.ty == Type::UNKNOWN
            {
                self.check_deduced(value, ty)?;
                *value =
                    Typed::new(self.cast(value.clone(), ty.base(), Coercion::Implicit)?, ty.base());
            }
        }
        Ok(())
    }
}
