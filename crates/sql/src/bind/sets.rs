//! Set-returning functions in a select list. Each is bound as a placeholder, and becomes a column of
//! an `Expand` once the query's grouping and windows are in place.

use shardline_value::Result;

use super::Binder;
use super::select::Targets;
use super::subquery::subquery;
use crate::plan::{Expr, Generator, Op, Plan, SubqueryKind, calls_change_rows};
use crate::refuse;

pub fn has_set(expr: &Expr) -> bool {
    expr.contains(&|expr| matches!(expr, Expr::Apply(Op::Set(_), _)))
}

impl Binder<'_> {
    /// Beside bare sets, PostgreSQL works out a select list once more after their last row.
    pub(super) fn check_calls_beside_sets(&self, targets: &Targets) -> Result<()> {
        let exprs = || targets.iter().map(|(_, value)| &value.expr);
        let is_bare = |it: &Expr| matches!(it, Expr::Apply(Op::Set(_), _));
        let writes = |it: &Expr| {
            it.is_volatile() && calls_change_rows(self.database, &Plan::row(vec![it.clone()]))
        };
        let are_bare = exprs().all(|it| is_bare(it) || !has_set(it));
        // Without a `FROM`, a subquery is not hoisted, and so would run for each of a set's rows.
        let is_once =
            |it: &Expr| matches!(it, Expr::Apply(Op::Subquery(it), _) if it.slots.is_empty());
        let differs = |it: &Expr| !has_set(it) && (are_bare || it.contains(&is_once)) && writes(it);
        if exprs().any(has_set) && exprs().any(differs) {
            refuse!("a function that writes, beside a set-returning function in a select list,");
        }
        Ok(())
    }

    /// Expands the sets in the first `count` of `exprs`, and puts columns in their place in all.
    /// As in PostgreSQL, sets advance side by side, and those in another's arguments go first.
    pub(super) fn expand_sets(
        &mut self,
        mut plan: Plan,
        exprs: &mut [&mut Expr],
        count: usize,
    ) -> Plan {
        loop {
            let mut sets: Vec<Expr> = Vec::new();
            for expr in &exprs[..count] {
                expr.visit(&mut |part| {
                    if let Expr::Apply(Op::Set(_), arguments) = part
                        && !arguments.iter().any(has_set)
                        && !sets.contains(part)
                    {
                        sets.push(part.clone());
                    }
                });
            }
            for (set, column) in sets.iter().zip(plan.width..) {
                exprs.iter_mut().for_each(|expr| expr.replace(set, column));
            }
            let calls = sets.into_iter().filter_map(|set| match set {
                Expr::Apply(Op::Set(generator), arguments) => Some((generator, arguments)),
                _ => None,
            });
            plan = match <[_; 1]>::try_from(calls.collect::<Vec<_>>()) {
                Ok([(generator, arguments)]) => plan.expand(generator, arguments, 1),
                Err(calls) if calls.is_empty() => return plan,
                Err(calls) => {
                    let added = calls.len();
                    let arrays = calls.into_iter().map(|(it, with)| self.set_as_array(it, with));
                    plan.expand(Generator::Elements, arrays.collect(), added)
                }
            };
        }
    }

    fn set_as_array(&mut self, generator: Generator, mut arguments: Vec<Expr>) -> Expr {
        if generator == Generator::Elements {
            return arguments.remove(0);
        }
        let captures: Vec<_> = arguments.into_iter().map(|it| (self.slots.take(), it)).collect();
        let variables = captures.iter().map(|(slot, _)| Expr::Variable(*slot)).collect();
        subquery(SubqueryKind::Array, Plan::row(vec![]).expand(generator, variables, 1), captures)
    }
}
