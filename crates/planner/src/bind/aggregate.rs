//! Calls of aggregates.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::FuncCall;
use shardline_value::{Result, Type, is_function};

use super::scope::Level;
use super::select::sort_key;
use super::{Binder, Typed};
use crate::plan::{AggregateCall, Expr, Op};
use crate::{bail, refuse};

pub const INSIDE: &str = "the arguments of an aggregate";

impl Binder<'_> {
    /// An aggregate is over the rows of the innermost query whose columns it names. That is known
    /// only once it is bound, so one that belongs to an outer query is bound again there.
    pub(super) fn aggregate(&mut self, name: &str, call: &FuncCall) -> Result<Typed> {
        let mark = |level: &Level| {
            (level.references, level.captures.len(), level.hoisted.len(), level.subqueries.len())
        };
        let before: Vec<_> = self.levels.iter().map(mark).collect();
        let bound = self.aggregate_here(name, call)?;
        let mut levels = self.levels.iter().zip(&before);
        let owner = levels.rposition(|(level, before)| level.references > before.0);
        let Some(depth) = owner.filter(|depth| depth + 1 < self.levels.len()) else {
            return match self.level().clause {
                None => Ok(bound),
                Some(INSIDE) => bail!(GROUPING_ERROR, "aggregate function calls cannot be nested"),
                Some(clause) => {
                    bail!(GROUPING_ERROR, "aggregate functions are not allowed in {clause}")
                }
            };
        };
        for (level, (_, captures, hoisted, subqueries)) in self.levels.iter_mut().zip(before) {
            level.captures.truncate(captures);
            level.hoisted.truncate(hoisted);
            level.subqueries.truncate(subqueries);
        }
        let inner_levels = self.levels.split_off(depth + 1);
        let inner_tables = self.common_tables.split_off(inner_levels[0].outer_common_tables);
        let bound = self.aggregate(name, call);
        self.levels.extend(inner_levels);
        self.common_tables.extend(inner_tables);
        Ok(self.taken_from(depth, bound?))
    }

    fn aggregate_here(&mut self, name: &str, call: &FuncCall) -> Result<Typed> {
        let nodes: Vec<Node> = match call.agg_within_group {
            true => call.agg_order().iter().map(|item| item.node()).collect(),
            false => call.args().iter().collect(),
        };
        let values = nodes.into_iter().map(|node| self.in_clause(INSIDE, node));
        let mut values = values.collect::<Result<Vec<_>>>()?;
        let conditions = self.conditions("FILTER", call.agg_filter())?;
        let users = self.user_aggregate(call, &mut values)?;
        if users.is_none() && matches!(name, "min" | "max") {
            // The call's own place has its name's binding, so this goes by its bracket.
            self.record_comparison(self.bracket_after(call.location), &values);
        }
        let name = if users.is_some() { "array_agg" } else { name };
        if call.agg_within_group && values[0].ty.element().is_some() {
            refuse!("an ordered-set aggregate of arrays");
        }
        if values.is_empty() && !call.agg_star {
            bail!(
                WRONG_OBJECT_TYPE,
                "{name}(*) must be used to call a parameterless aggregate function"
            );
        }
        let (aggregate, mut inputs, result) = self.built_in_aggregate(name, values)?;
        let arguments = 0..inputs.len();
        let mut order = Vec::new();
        for item in call.agg_order() {
            let key = self.in_clause(INSIDE, item.node())?.expr;
            // A key that repeats a volatile argument is that argument, and not a second call.
            let known = inputs.iter().position(|it| *it == key && key.is_volatile());
            order.push(sort_key(item, known.unwrap_or(inputs.len()))?);
            inputs.extend(known.is_none().then_some(key));
        }
        let filter = self.filter_inputs(conditions, &mut inputs);
        let is_distinct = call.agg_distinct;
        let call = AggregateCall { aggregate, arguments, filter, is_distinct, order };
        let value = Expr::Apply(Op::Aggregate(Box::new(call)), inputs);
        match users {
            Some(routine) => self.fold(&routine, value),
            None => Ok(Typed::new(value, result)),
        }
    }

    /// `mode` or a percentile, which is a function of the array of its values in their order.
    pub(super) fn ordered_set(&mut self, name: &str, call: &FuncCall) -> Result<Typed> {
        let function = format!("[{name}]");
        if !is_function(&function) || call.agg_order().len() != 1 || call.over().is_some() {
            refuse!("this use of {name} as an ordered-set aggregate");
        }
        let fractions = self.expressions(call.args())?;
        let mut values = vec![self.aggregate("array_agg", call)?];
        for fraction in fractions {
            // A parameter or a literal without a type is one fraction, unless it spells an array.
            let is_array = matches!(&fraction.expr, Expr::Constant(it) if it.as_str().is_some_and(|it| it.contains('{')));
            values.push(match fraction.ty == Type::UNKNOWN && !is_array {
                true => Typed::new(self.require(fraction, Type::FLOAT8, name)?, Type::FLOAT8),
                false => fraction,
            });
        }
        self.scalar_function(&function, values)
    }

    /// Adds a call's `FILTER` to its inputs, and gives its position.
    pub(super) fn filter_inputs(
        &mut self,
        conditions: Vec<Expr>,
        inputs: &mut Vec<Expr>,
    ) -> Option<usize> {
        (!conditions.is_empty()).then(|| {
            // The arguments of a row that is left out are not evaluated, so they raise no errors.
            let mut condition = super::expression::all_of(conditions);
            for input in inputs.iter_mut().filter(|input| matches!(input, Expr::Apply(..))) {
                let test = match condition.is_volatile() {
                    true => {
                        let slot = self.slots.take();
                        let first = std::mem::replace(&mut condition, Expr::Variable(slot));
                        Expr::Apply(Op::Assign(slot), vec![first])
                    }
                    false => condition.clone(),
                };
                *input = Expr::Apply(Op::Case, vec![test, input.clone(), Expr::NULL]);
            }
            inputs.push(condition);
            inputs.len() - 1
        })
    }
}
