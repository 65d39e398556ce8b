//! The set-returning functions that clients use to walk the arrays in PostgreSQL's catalog.
//! Each is bound as `unnest` of an array, so that several can stand in one select list.

use shardline_value::{Coercion, NoOverload, Result, Type};

use super::subquery::subquery;
use super::{Binder, Typed};
use crate::plan::{Expr, Generator, Op, Plan, SubqueryKind};
use crate::system::{Builtin, SessionFunction};

/// What `_pg_expandarray` gives in place of a record: an array of these fields.
pub const EXPANDED_FIELDS: [&str; 2] = ["x", "n"];
pub const EXPANDED: Type = Type::INT2.array();

impl Binder<'_> {
    /// An array of the function's results, and the type of each. `None` if it is no such function.
    pub(super) fn introspection(&mut self, name: &str, values: &[Typed]) -> Result<Option<Typed>> {
        Ok(Some(match (name, values) {
            ("generate_subscripts", [array, dimension]) => {
                Typed::new(self.subscripts(array.clone(), dimension.clone())?, Type::INT4)
            }
            ("_pg_expandarray", [array]) => {
                let array = self.cast(array.clone(), EXPANDED, Coercion::Implicit)?;
                let first = Typed::new(Expr::constant(1), Type::INT4);
                let numbers = self.subscripts(Typed::new(array.clone(), EXPANDED), first)?;
                let captures = vec![(self.slots.take(), array), (self.slots.take(), numbers)];
                let arrays = captures.iter().map(|(slot, _)| Expr::Variable(*slot)).collect();
                let pairs = Plan::row(vec![]).expand(Generator::Elements, arrays, 2);
                Typed::new(subquery(SubqueryKind::Rows, pairs, captures), EXPANDED)
            }
            ("pg_listening_channels", []) => {
                let channels = Op::Builtin(Builtin::Session(SessionFunction::Channels));
                Typed::new(Expr::Apply(channels, Vec::new()), Type::TEXT)
            }
            ("generate_subscripts" | "_pg_expandarray", _) => {
                let types: Vec<Type> = values.iter().map(|value| value.ty).collect();
                return Err(NoOverload::Missing.for_function(name, &types));
            }
            _ => return Ok(None),
        }))
    }

    fn subscripts(&mut self, array: Typed, dimension: Typed) -> Result<Expr> {
        let first = i32::from(!array.ty.counts_from_zero());
        let length = self.scalar_function("array_length", vec![array, dimension])?;
        let last = self.plus(length, first - 1)?;
        let slot = self.slots.take();
        let bounds = [Expr::constant(first), Expr::Variable(slot)];
        let series = self.series(bounds.map(|bound| Typed::new(bound, Type::INT4)).into())?;
        let numbers = Plan::row(vec![]).expand(series.generator, series.arguments, 1);
        Ok(subquery(SubqueryKind::Array, numbers, vec![(slot, last.expr)]))
    }
}
