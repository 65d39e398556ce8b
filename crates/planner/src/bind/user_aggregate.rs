//! Calls of users' aggregates.
//!
//! A group's arguments are gathered by `array_agg`, which already has `DISTINCT`, `ORDER BY`, `FILTER`
//! and windows. The aggregate's own functions are then folded over that array.

use pg_raw_parse::nodes::FuncCall;
use shardline_value::{
    Coercion, Extension, NoOverload, PostgresRoutine, Result, Type, resolve_function,
};

use super::call::{Arguments, Callee};
use super::routine::choose;
use super::row::record;
use super::{Binder, Typed};
use crate::access::Privilege;
use crate::catalog::{Binding, Routine, Support};
use crate::plan::{Expr, Op};
use crate::refuse;

impl Binder<'_> {
    pub(super) fn names_aggregate(&self, call: &FuncCall) -> Result<bool> {
        let routines = self.routines_for(call)?;
        Ok(!routines.is_empty() && routines.iter().all(|routine| routine.aggregate.is_some()))
    }

    /// The user's aggregate that a call means, if any. Its arguments are then made into one row.
    pub(super) fn user_aggregate(
        &mut self,
        call: &FuncCall,
        values: &mut Vec<Typed>,
    ) -> Result<Option<Routine>> {
        let arguments = positional(values.clone());
        let chosen = self.choose_routine(call, &arguments)?;
        let Some((routine, _)) =
            chosen.filter(|(it, _)| it.aggregate.is_some() && !call.agg_within_group)
        else {
            return Ok(None);
        };
        self.record(call.location, Binding::Routine(routine.id));
        self.needs.push((routine.id, Privilege::Execute));
        let types = routine.signature();
        let fields = self.cast_all(arguments.values, &types)?.into_iter().zip(types);
        *values =
            vec![record(fields.map(|(expr, ty)| (String::new(), Typed::new(expr, ty))).collect())];
        Ok(Some(routine.into_owned()))
    }

    /// An aggregate's result, from an array of the rows of its arguments.
    pub fn fold(&mut self, routine: &Routine, rows: Expr) -> Result<Typed> {
        let aggregate = routine.aggregate.as_ref().expect("it is an aggregate");
        let (state, row, ty) = (self.slots.take(), self.slots.take(), aggregate.state);
        let columns =
            routine.signature().into_iter().map(|ty| crate::Column { name: String::new(), ty });
        let fields = Expr::Apply(Op::Fields(columns.collect()), vec![Expr::Variable(row)]);
        let arguments = routine.signature().into_iter().zip(1..).map(|(ty, number): (_, i64)| {
            Typed::new(Expr::Apply(Op::Element, vec![fields.clone(), Expr::constant(number)]), ty)
        });
        let values = [Typed::new(Expr::Variable(state), ty)].into_iter().chain(arguments);
        let (next, is_strict) = self.support(&aggregate.step, values.collect())?;
        let first = routine.signature().first().copied();
        if next.ty.base() != ty {
            crate::bail!(DATATYPE_MISMATCH, "return type of transition function is not {ty}");
        } else if is_strict && aggregate.initial.is_none() && first != Some(ty) {
            crate::bail!(
                INVALID_FUNCTION_DEFINITION,
                "must not omit initial value when transition function is strict and transition type \
                 is not compatible with input type"
            );
        }
        // It can be read only when a call has given the state a type.
        let initial = aggregate.initial.as_deref().filter(|_| !ty.is_polymorphic());
        let initial = Typed::new(Expr::constant(initial), Type::UNKNOWN);
        let initial = self.cast(initial, ty, Coercion::Explicit)?;
        let last = Expr::Apply(Op::Fold { state, row, is_strict }, vec![initial, rows, next.expr]);
        match &aggregate.finish {
            Some(finish) => Ok(self.support(finish, vec![Typed::new(last, ty)])?.0),
            None => Ok(Typed::new(last, ty)),
        }
    }

    /// A call of one of an aggregate's functions, and whether that is strict.
    fn support(&mut self, support: &Support, values: Vec<Typed>) -> Result<(Typed, bool)> {
        let arguments = positional(values);
        let routine = match support {
            Support::Routine(id) => &self.database.schema.routines[id],
            Support::BuiltIn(name) => {
                let extension = Extension::with_function(name)
                    .filter(|_| PostgresRoutine::named(name).is_none());
                if let Some(id) =
                    extension.and_then(|it| self.database.schema.find_extension(it.name))
                {
                    self.need_extension(id);
                }
                let function = resolve_function(name, &arguments.types())?.routine;
                return Ok((self.scalar_function(name, arguments.values)?, function.is_strict()));
            }
        };
        let missing = || NoOverload::Missing.for_function(&routine.name, &arguments.types());
        let (routine, positions) =
            choose(vec![routine], &routine.name, &arguments)?.ok_or_else(missing)?;
        match self.routine_call(&routine, &positions, &arguments)? {
            Callee::Scalar(value) | Callee::Inlined(value, _) => Ok((value, routine.is_strict)),
            Callee::Row(..) | Callee::Set(_) => refuse!("an aggregate whose function returns rows"),
        }
    }

    /// Of the routines of one name, the one that takes these types.
    pub fn choose_support(routines: Vec<&Routine>, name: &str, types: &[Type]) -> Result<Support> {
        let arguments = positional(types.iter().map(|&ty| Typed::new(Expr::NULL, ty)).collect());
        let chosen = choose(routines, name, &arguments)?;
        Ok(chosen.map_or_else(|| Support::BuiltIn(name.into()), |(it, _)| Support::Routine(it.id)))
    }
}

fn positional(values: Vec<Typed>) -> Arguments<'static> {
    Arguments { names: vec![None; values.len()], values, is_spread: false }
}
