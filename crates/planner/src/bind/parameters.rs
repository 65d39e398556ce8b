//! The types of parameters that a client has not declared.
//!
//! As in PostgreSQL, the first use that wants a type gives it, and later uses convert from that type.
//! So clauses must be bound in PostgreSQL's order, which is not the order in which they run.

use std::collections::{BTreeMap, BTreeSet};

use shardline_value::{Coercion, Result, SqlError, Type};

use super::{Binder, Rows, Typed};
use crate::plan::{Expr, Slot};
use crate::{Column, error};

#[derive(Default)]
pub struct Inference {
    /// Where each parameter was first named.
    places: BTreeMap<usize, i32>,
    /// Those that are named in several places, and so cannot be lifted literals.
    repeated: BTreeSet<usize>,
    /// An error, unless the parameters turn out to be lifted literals, which are read anew for each use.
    pub ambiguity: Option<SqlError>,
    /// The types that an earlier attempt found for parameters which it had mistyped in a window.
    pub foreseen: BTreeMap<usize, Type>,
    /// While a window is being defined, the parameters that had no type when it named them.
    untyped_in_window: Option<BTreeSet<usize>>,
    /// Whether the next query is a side of a set operation.
    pub is_operand: bool,
    /// The columns of such a query that are parameters with no type yet.
    pub open_columns: Vec<(usize, Slot)>,
}

impl Binder<'_> {
    pub(super) fn name_parameter(&mut self, parameter: usize, location: i32) {
        let (inference, Some(ty)) = (&mut self.inference, self.parameters.get_mut(parameter))
        else {
            return;
        };
        if *inference.places.entry(parameter).or_insert(location) != location {
            inference.repeated.insert(parameter);
        }
        if let (Some(untyped), Type::UNKNOWN) = (&mut inference.untyped_in_window, *ty) {
            untyped.insert(parameter);
            *ty = inference.foreseen.get(&parameter).copied().unwrap_or(Type::UNKNOWN);
        }
    }

    /// Binds a window's definition. PostgreSQL does that after all else in its query, so the types
    /// that it gives are kept back for [`Self::settle_windows`].
    pub(super) fn typing_last<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer = self.inference.untyped_in_window.replace(BTreeSet::new());
        let bound = bind(self);
        let untyped = std::mem::replace(&mut self.inference.untyped_in_window, outer);
        let bound = bound?;
        for parameter in untyped.into_iter().flatten() {
            if let Some(outer) = &mut self.inference.untyped_in_window {
                outer.insert(parameter);
            }
            let ty = std::mem::replace(&mut self.parameters[parameter], Type::UNKNOWN);
            self.level().window_types.extend((ty != Type::UNKNOWN).then_some((parameter, ty)));
        }
        Ok(bound)
    }

    /// Gives the types that the query's windows wanted. If a parameter has got another, this fails,
    /// and the statement can be bound again with what is then [`Inference::foreseen`].
    pub(super) fn settle_windows(&mut self) -> Result<()> {
        let mut outcome = Ok(());
        for (parameter, wanted) in std::mem::take(&mut self.level().window_types) {
            let ty = &mut self.parameters[parameter];
            if *ty == Type::UNKNOWN {
                *ty = wanted;
            } else if *ty != wanted {
                self.inference.foreseen.insert(parameter, *ty);
                outcome = Err(inconsistent(parameter + 1, *ty, wanted));
            }
        }
        outcome
    }

    /// The same value. If it is a repeated parameter that has got a type since it was named, it has that.
    pub(super) fn with_deduced_type(&mut self, value: Typed) -> Result<Typed> {
        match self.typed_since(&value) {
            Some((_, ty)) if self.is_repeated(&value) => self.read_input(value.expr, ty),
            _ => Ok(value),
        }
    }

    pub(super) fn is_repeated(&self, value: &Typed) -> bool {
        matches!(value.expr, Expr::Variable(slot) if self.inference.repeated.contains(&slot.0))
    }

    /// Gives a parameter the type that it is wanted as, before the expressions after it are bound.
    /// The value has still to be cast.
    pub(super) fn deduce(&mut self, value: &Typed, wanted: Type) {
        if let Some(slot) = self.untyped_parameter(value) {
            self.read_parameter(slot, wanted.base());
        }
    }

    /// Gives a parameter the type that `other` has got since it was named. If they are lifted
    /// literals, this has no effect on how they are read.
    pub(super) fn deduce_alike(&mut self, value: &Typed, other: &Typed) {
        if let (Some(slot), Some((_, ty))) =
            (self.untyped_parameter(value), self.typed_since(other))
        {
            self.parameters[slot.0] = ty;
        }
    }

    pub(super) fn untyped_parameter(&self, value: &Typed) -> Option<Slot> {
        let (&Expr::Variable(slot), Type::UNKNOWN) = (&value.expr, value.ty) else { return None };
        (self.parameters.get(slot.0) == Some(&Type::UNKNOWN)).then_some(slot)
    }

    /// Gives the [`Inference::open_columns`] of a side of a set operation the types of its result.
    pub(super) fn settle_operand(
        &mut self,
        side: &mut Rows,
        open: Vec<(usize, Slot)>,
        result: &[Column],
    ) -> Result<()> {
        for (at, slot) in open {
            let value = Typed::new(Expr::Variable(slot), Type::UNKNOWN);
            self.check_deduced(&value, result[at].ty)?;
            self.deduce(&value, result[at].ty);
            side.columns[at].ty = self.parameters[slot.0];
        }
        Ok(())
    }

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
            || [Type::TEXT, Type::VARCHAR, Type::CITEXT].contains(&from)
            || (from.is_integer() || from == Type::NUMERIC) && is_number
        {
            return Ok(());
        }
        Err(inconsistent(number, deduced, wanted))
    }

    /// Gives each target of unknown type the one that is `expected` of its column. Failing that, a
    /// parameter has the type that another clause has given it, or else is text. In an operand of a
    /// set operation it stays open instead, and is returned with its column.
    pub(super) fn settle_targets(
        &mut self,
        targets: &mut [(String, Typed)],
        expected: &[Type],
        is_operand: bool,
    ) -> Result<Vec<(usize, Slot)>> {
        let mut open = Vec::new();
        for (at, (_, value)) in targets.iter_mut().enumerate() {
            let expected = expected.get(at).copied().filter(|&ty| ty != Type::UNKNOWN);
            if let (true, None, Some(slot)) = (is_operand, expected, self.untyped_parameter(value))
            {
                open.push((at, slot));
                continue;
            }
            let own = self.typed_since(value).map_or(Type::TEXT, |(_, ty)| ty);
            let own = matches!(value.expr, Expr::Variable(_)).then_some(own);
            if let Some(ty) = expected.or(own)
                && value.ty == Type::UNKNOWN
            {
                self.check_deduced(value, ty)?;
                *value =
                    Typed::new(self.cast(value.clone(), ty.base(), Coercion::Implicit)?, ty.base());
            }
        }
        Ok(open)
    }
}

fn inconsistent(number: usize, deduced: Type, wanted: Type) -> SqlError {
    error!(AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter ${number}")
        .with_detail(format!("{} versus {}", deduced.base(), wanted.base()))
}
