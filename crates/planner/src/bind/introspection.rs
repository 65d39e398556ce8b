//! The set-returning functions that clients use to walk the arrays in PostgreSQL's catalog.

use shardline_value::{NoOverload, Result, Type};

use super::call::Set;
use super::subquery::subquery;
use super::{Binder, Typed};
use crate::Column;
use crate::plan::{Expr, Generator, Op, Plan, SubqueryKind, Window};
use crate::system::{Builtin, SessionFunction};

impl Binder<'_> {
    /// `None` if it is no such function.
    pub(super) fn introspection(&mut self, name: &str, values: &[Typed]) -> Result<Option<Set>> {
        let column = |name: &str, ty| Column { name: name.into(), ty };
        let elements = |array, ty| Set {
            generator: Generator::Elements,
            arguments: vec![array],
            columns: vec![column(name, ty)],
        };
        Ok(Some(match (name, values) {
            ("generate_subscripts", [array, dimension]) => {
                elements(self.subscripts(array.clone(), dimension.clone())?, Type::INT4)
            }
            ("_pg_expandarray", [array]) if let Some(ty) = array.ty.element() => {
                let slot = self.slots.take();
                let pairs =
                    Plan::row(vec![]).expand(Generator::Elements, vec![Expr::Variable(slot)], 1);
                let pairs = pairs.window(Window::ORDINAL);
                Set {
                    generator: Generator::Rows,
                    arguments: vec![subquery(
                        SubqueryKind::Rows,
                        pairs,
                        vec![(slot, array.expr.clone())],
                    )],
                    columns: vec![column("x", ty), column("n", Type::INT4)],
                }
            }
            ("pg_listening_channels", []) => {
                let channels = Op::Builtin(Builtin::Session(SessionFunction::Channels));
                elements(Expr::Apply(channels, Vec::new()), Type::TEXT)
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
