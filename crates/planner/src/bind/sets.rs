//! Set-returning functions in a select list. Each is bound as a placeholder, and becomes a column of
//! an `Expand` once the query's grouping and windows are in place.

use shardline_value::{Function, Interval, Result, Type, Value, resolve_operator};

use super::Binder;
use super::select::Targets;
use super::subquery::subquery;
use crate::plan::{Expr, Generator, Op, Plan, SubqueryKind, calls_change_rows, only_draws};
use crate::refuse;

pub fn has_set(expr: &Expr) -> bool {
    expr.contains(&|expr| matches!(expr, Expr::Apply(Op::Set(_), _)))
}

/// Whether it is a call that returns a set, with no other set within it and nothing around it.
pub fn is_bare_set(expr: &Expr) -> bool {
    match expr {
        Expr::Apply(Op::Set(_), arguments) => !arguments.iter().any(has_set),
        Expr::Apply(Op::Record(_), row) => row.iter().all(is_bare_set),
        _ => false,
    }
}

/// The set itself, if it is one of rows.
fn within_row(expr: &mut Expr) -> &mut Expr {
    match expr {
        Expr::Apply(Op::Record(_), row) => &mut row[0],
        other => other,
    }
}

/// The start, stop and step that give one row, for a series that adds with this function.
fn series_of_one(add: Function) -> Option<[Value; 3]> {
    let (one, tick) = (Value::Numeric(1.into()), Interval { months: 0, days: 0, micros: 1 });
    let kinds = [
        (Type::INT4, Value::Int(1), Type::INT4, Value::Int(1)),
        (Type::INT8, Value::Int(1), Type::INT8, Value::Int(1)),
        (Type::NUMERIC, one.clone(), Type::NUMERIC, one),
        (Type::TIMESTAMP, Value::Timestamp(0), Type::INTERVAL, Value::Interval(tick)),
        (Type::TIMESTAMPTZ, Value::TimestampTz(0), Type::INTERVAL, Value::Interval(tick)),
    ];
    let (_, start, _, step) = kinds.into_iter().find(|&(ty, _, by, _)| {
        resolve_operator("+", Some(ty), by).is_ok_and(|it| it.routine == add)
    })?;
    Some([start.clone(), start, step])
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

    /// Without a `FROM` a subquery has not been hoisted, but must still run once for all of a set's rows.
    pub(super) fn hoist_beside_sets(&mut self, targets: &mut Targets, keys: &mut [Expr]) {
        if self.level().has_rows || !targets.iter().any(|(_, value)| has_set(&value.expr)) {
            return;
        }
        for (_, value) in targets {
            let written = value.expr.clone();
            value.expr.visit_mut(&mut |part| {
                if matches!(part, Expr::Apply(Op::Subquery(it), _) if it.slots.is_empty())
                    && part.is_volatile()
                {
                    let slot = self.slots.take();
                    self.level().hoisted.push((slot, Expr::NULL));
                    *part = Expr::Apply(Op::Once(slot), vec![std::mem::replace(part, Expr::NULL)]);
                }
            });
            keys.iter_mut()
                .filter(|key| **key == written)
                .for_each(|key| *key = value.expr.clone());
        }
    }

    /// Expands the sets of a select list. If they are bare, PostgreSQL draws the list's numbers once
    /// more after their last row. So each input row gets a further row, which is dropped once it has drawn.
    pub(super) fn expand_targets(
        &mut self,
        mut plan: Plan,
        exprs: &mut [&mut Expr],
        is_limited: bool,
    ) -> Plan {
        let (database, count) = (self.database, exprs.len());
        let draws = |it: &Expr| {
            it.is_volatile() && !has_set(it) && only_draws(database, &Plan::row(vec![it.clone()]))
        };
        let is_bare = |it: &Expr| matches!(it, Expr::Apply(Op::Set(_), _)) || is_bare_set(it);
        let sets = Vec::from_iter(exprs.iter().filter(|it| has_set(it)));
        let is_lone = sets.iter().all(|it| *it == sets[0]);
        // The draws would come between a limit and its table, all of which would then be read.
        let is_series =
            |it: &&&mut Expr| matches!(it, Expr::Apply(Op::Set(Generator::Series(_)), _));
        if sets.is_empty()
            || is_limited && sets.iter().any(is_series) && plan.reads_tables(database)
            || !sets.iter().all(|it| is_bare_set(it) || is_lone && is_bare(it))
            || !exprs.iter().any(|it| draws(it))
        {
            return self.expand_sets(plan, exprs, count);
        }
        // The sets within a set's arguments are expanded first, with no draws.
        let mut arguments = Vec::new();
        for expr in exprs.iter_mut() {
            if let Expr::Apply(Op::Set(_), own) = expr {
                arguments.extend(own);
            }
        }
        let inner = arguments.len();
        plan = self.expand_sets(plan, &mut arguments, inner);
        let array = |items: &[Value]| Expr::Constant(Value::Array(items.into()));
        let is_last = Expr::Column(plan.width);
        plan = plan.expand(Generator::Elements, vec![array(&[false.into(), true.into()])], 1);
        for expr in exprs.iter_mut() {
            let expr = within_row(expr);
            // A lone series is not made whole, since it may be of any length.
            if let Expr::Apply(Op::Set(Generator::Series(add)), arguments) = expr
                && let Some(last) = series_of_one(*add).filter(|_| is_lone)
            {
                for (argument, last) in arguments.iter_mut().zip(last) {
                    let choices = vec![is_last.clone(), Expr::Constant(last), argument.clone()];
                    *argument = Expr::Apply(Op::Case, choices);
                }
            } else if let Expr::Apply(Op::Set(generator), arguments) = expr {
                let items = self.set_as_array(*generator, std::mem::take(arguments));
                let items =
                    Expr::Apply(Op::Case, vec![is_last.clone(), array(&[Value::Null]), items]);
                *expr = Expr::Apply(Op::Set(Generator::Elements), vec![items]);
            }
        }
        plan = self.expand_sets(plan, exprs, count);
        let mut row = Vec::from_iter((0..plan.width).map(Expr::Column));
        for expr in exprs.iter_mut().filter(|it| it.is_volatile()) {
            row.push(std::mem::replace(*expr, Expr::Column(row.len())));
        }
        let is_wanted = Expr::Column(row.len());
        row.push(self.pinned(is_last.negated()));
        plan.project(row).filter(vec![is_wanted])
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
