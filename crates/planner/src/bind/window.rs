//! `OVER`. A call stays in its expression through grouping; then it becomes a sort, an operator that
//! adds a column, and a reference to that column.

use pg_raw_parse::nodes::{FuncCall, SelectStmt, WindowDef};
use pg_raw_parse::raw::{
    FRAMEOPTION_END_OFFSET, FRAMEOPTION_END_OFFSET_PRECEDING, FRAMEOPTION_END_UNBOUNDED_FOLLOWING,
    FRAMEOPTION_EXCLUSION, FRAMEOPTION_NONDEFAULT, FRAMEOPTION_RANGE, FRAMEOPTION_ROWS,
    FRAMEOPTION_START_OFFSET, FRAMEOPTION_START_OFFSET_PRECEDING,
    FRAMEOPTION_START_UNBOUNDED_PRECEDING,
};
use pg_raw_parse::{ConstValue, Node};
use shardline_value::{Coercion, NoOverload, Result, Type, is_aggregate};

use super::select::{position_in, sort_key};
use super::sets::has_set;
use super::{Binder, Typed};
use crate::parse::tree;
use crate::plan::{
    Edge, Expr, Op, Operator, Order, Plan, SortKey, Window, WindowFunction, calls_change_rows,
    only_reads,
};
use crate::{bail, error, refuse};

#[derive(Clone)]
pub struct Definition {
    partition: Vec<Expr>,
    order: Vec<(Typed, SortKey)>,
    frame: [Edge; 2],
    /// The columns that the frame's [`Edge::Value`]s count from.
    reaches: Vec<Expr>,
}

pub fn is_window_function(name: &str) -> bool {
    function_named(name).is_some()
}

fn function_named(name: &str) -> Option<WindowFunction> {
    Some(match name {
        "row_number" => WindowFunction::RowNumber,
        "rank" => WindowFunction::Rank,
        "dense_rank" => WindowFunction::DenseRank,
        "percent_rank" => WindowFunction::PercentRank,
        "cume_dist" => WindowFunction::CumulativeDistribution,
        "nth_value" => WindowFunction::Nth,
        "ntile" => WindowFunction::Tile,
        "lag" => WindowFunction::Lag,
        "lead" => WindowFunction::Lead,
        "first_value" => WindowFunction::First,
        "last_value" => WindowFunction::Last,
        _ => return None,
    })
}

pub fn has_window(expr: &Expr) -> bool {
    expr.contains(&|expr| matches!(expr, Expr::Apply(Op::Window(..), _)))
}

impl Binder<'_> {
    /// Binds the `WINDOW` clause.
    pub(super) fn name_windows(&mut self, select: &SelectStmt) -> Result<()> {
        for node in select.window_clause() {
            if let Node::WindowDef(window) = node {
                let definition = self.definition(window, window.refname())?;
                self.level().windows.push((window.name().unwrap_or_default().into(), definition));
            }
        }
        Ok(())
    }

    pub(super) fn window_call(
        &mut self,
        name: &str,
        call: &FuncCall,
        over: &WindowDef,
    ) -> Result<Typed> {
        if !self.level().allows_sets {
            let clause = self.level().clause.unwrap_or("HAVING");
            bail!(WINDOWING_ERROR, "window functions are not allowed in {clause}");
        }
        if call.agg_distinct || !call.agg_order().is_empty() {
            refuse!("DISTINCT or ORDER BY in a window function");
        }
        let Definition { partition, order, frame, reaches } =
            self.definition(over, over.name().or(over.refname()))?;
        let mut values = self.expressions(call.args())?;
        let conditions = self.conditions("FILTER", call.agg_filter())?;
        let users = self.user_aggregate(call, &mut values)?;
        let name = if users.is_some() { "array_agg" } else { name };
        let (function, mut inputs, ty) = self.window_function(name, values)?;
        let arguments = 0..inputs.len();
        let filter = self.filter_inputs(conditions, &mut inputs);
        // PostgreSQL evaluates these anew for each row whose result needs them, and not once each.
        let is_running =
            matches!(function, WindowFunction::Aggregate(_)) && frame[0] == Edge::Unbounded;
        if !is_running
            && inputs.iter().any(Expr::is_volatile)
            && calls_change_rows(self.database, &Plan::row(inputs.clone()))
        {
            refuse!("a function that writes, in an argument of {name} over such a window");
        }
        let columns = inputs.len()..inputs.len() + partition.len();
        let ascending = |column| SortKey { column, is_descending: false, nulls_first: false };
        let mut keys: Vec<_> = columns.clone().map(ascending).collect();
        inputs.extend(partition);
        for (Typed { expr, .. }, key) in order {
            keys.push(SortKey { column: inputs.len(), ..key });
            inputs.push(expr);
        }
        if inputs.iter().any(has_window) {
            bail!(WINDOWING_ERROR, "window function calls cannot be nested");
        }
        if inputs.iter().any(has_set) {
            refuse!("a set-returning function in a window or in the arguments of its function");
        }
        let (order, frame) = (columns.end..inputs.len(), frame.map(|it| it.shifted(inputs.len())));
        inputs.extend(reaches);
        let window = Window { function, arguments, filter, partition: columns, order, frame };
        let value = Expr::Apply(Op::Window(Box::new((window, keys))), inputs);
        match users {
            Some(routine) => {
                // Each row's frame is folded anew, where PostgreSQL goes on from the last state.
                let calls = Plan::row(vec![self.fold(&routine, Expr::NULL)?.expr]);
                if !calls.is_repeatable() && !only_reads(self.database, &calls) {
                    refuse!("an aggregate whose functions have effects, over a window,");
                }
                self.fold(&routine, value)
            }
            None => Ok(Typed::new(value, ty)),
        }
    }

    fn window_function(
        &mut self,
        name: &str,
        mut values: Vec<Typed>,
    ) -> Result<(WindowFunction, Vec<Expr>, Type)> {
        use WindowFunction::*;
        let types: Vec<Type> = values.iter().map(|value| value.ty).collect();
        let Some(function) = function_named(name) else {
            if !is_aggregate(name) {
                refuse!("{name} as a window function");
            }
            let (aggregate, arguments, result) = self.built_in_aggregate(name, values)?;
            return Ok((Aggregate(aggregate), arguments, result));
        };
        let (arguments, ty) = match (function, values.len()) {
            (RowNumber | Rank | DenseRank, 0) => (Vec::new(), Type::INT8),
            (PercentRank | CumulativeDistribution, 0) => (Vec::new(), Type::FLOAT8),
            (Nth, 2) => {
                let number = self.cast(values.remove(1), Type::INT4, Coercion::Implicit)?;
                let (value, ty) = self.unify(name, values)?;
                ([value, vec![number]].concat(), ty)
            }
            (Tile, 1) => (self.cast_all(values, &[Type::INT4])?, Type::INT4),
            (First | Last, 1) => self.unify(name, values)?,
            (Lag | Lead, 1..=3) => {
                let defaults = [
                    Typed::new(Expr::constant(1), Type::INT4),
                    Typed::new(Expr::NULL, values[0].declared()),
                ];
                values.extend_from_slice(&defaults[values.len() - 1..]);
                let distance = self.cast(values.remove(1), Type::INT4, Coercion::Implicit)?;
                let (mut arguments, ty) = self.unify(name, values)?;
                arguments.insert(1, distance);
                (arguments, ty)
            }
            _ => return Err(NoOverload::Missing.for_function(name, &types)),
        };
        Ok((function, arguments, ty.as_parameter()))
    }

    /// A window that adds to the one called `base`, if it names one.
    fn definition(&mut self, window: &WindowDef, base: Option<&str>) -> Result<Definition> {
        self.typing_last(|binder| binder.window_clauses(window, base))
    }

    fn window_clauses(&mut self, window: &WindowDef, base: Option<&str>) -> Result<Definition> {
        let blank = Definition {
            partition: vec![],
            order: vec![],
            frame: [Edge::Unbounded, Edge::Peers],
            reaches: vec![],
        };
        let named = base.map(|base| {
            shardline_fiber::step(self.level().windows.len());
            let found = self.level().windows.iter().find(|(name, _)| name == base);
            let missing = || error!(UNDEFINED_OBJECT, "window \"{base}\" does not exist");
            found.map(|(_, definition)| definition.clone()).ok_or_else(missing)
        });
        let mut definition = named.transpose()?.unwrap_or(blank);
        if base.is_some() && !window.partition_clause().is_empty()
            || !definition.order.is_empty() && !window.order_clause().is_empty()
        {
            bail!(WINDOWING_ERROR, "cannot override a clause of a named window");
        }
        for item in window.order_clause() {
            definition.order.push((self.expression(item.node())?, sort_key(item, 0)?));
        }
        for node in window.partition_clause() {
            definition.partition.push(self.expression(node)?.expr);
        }
        if window.frame_options as u32 & FRAMEOPTION_NONDEFAULT != 0 {
            let start = [
                FRAMEOPTION_START_UNBOUNDED_PRECEDING,
                FRAMEOPTION_START_OFFSET,
                FRAMEOPTION_START_OFFSET_PRECEDING,
            ];
            let end = [
                FRAMEOPTION_END_UNBOUNDED_FOLLOWING,
                FRAMEOPTION_END_OFFSET,
                FRAMEOPTION_END_OFFSET_PRECEDING,
            ];
            definition.frame = [
                self.edge(window, start, window.start_offset(), &mut definition)?,
                self.edge(window, end, window.end_offset(), &mut definition)?,
            ];
        }
        Ok(definition)
    }

    fn edge(
        &mut self,
        window: &WindowDef,
        [unbounded, offset, preceding]: [u32; 3],
        distance: Node,
        definition: &mut Definition,
    ) -> Result<Edge> {
        let has = |option: u32| window.frame_options as u32 & option != 0;
        if has(FRAMEOPTION_EXCLUSION) {
            refuse!("EXCLUDE in a window frame");
        } else if has(unbounded) {
            return Ok(Edge::Unbounded);
        } else if !has(offset) {
            return Ok(if has(FRAMEOPTION_ROWS) { Edge::Rows(0) } else { Edge::Peers });
        } else if !has(FRAMEOPTION_RANGE) {
            return match tree::constant(distance) {
                Some(ConstValue::Integer(rows @ 0..)) if has(FRAMEOPTION_ROWS) => {
                    Ok(Edge::Rows(if has(preceding) { -rows } else { rows }))
                }
                _ => refuse!("a frame of GROUPS, or of a number of ROWS that is not a constant,"),
            };
        }
        let [(key, SortKey { is_descending, .. })] = &definition.order[..] else {
            bail!(WINDOWING_ERROR, "RANGE with an offset requires exactly one ORDER BY column")
        };
        // A sum of integers must not overflow, and a distance in time is an interval.
        let (own, between) = match key.ty.base() {
            ty if ty.is_integer() || ty == Type::NUMERIC => (Type::NUMERIC, Type::NUMERIC),
            Type::FLOAT4 | Type::FLOAT8 => (Type::FLOAT8, Type::FLOAT8),
            Type::DATE | Type::TIMESTAMP => (Type::TIMESTAMP, Type::INTERVAL),
            ty @ (Type::TIMESTAMPTZ | Type::INTERVAL) => (ty, Type::INTERVAL),
            ty => refuse!("RANGE with an offset over {ty}"),
        };
        let distance = self.in_clause("window RANGE", distance)?;
        if !distance.expr.columns().is_empty() {
            bail!(INVALID_COLUMN_REFERENCE, "argument of RANGE must not contain variables");
        }
        let distance = Typed::new(self.cast(distance, between, Coercion::Implicit)?, between);
        let key = Typed::new(self.cast(key.clone(), own, Coercion::Implicit)?, own);
        let (is_descending, is_preceding) = (*is_descending, has(preceding));
        let sign = if is_preceding == is_descending { "+" } else { "-" };
        let edge = Edge::Value { column: definition.reaches.len(), is_descending, is_preceding };
        definition.reaches.extend([key.expr.clone(), self.binary(sign, key, distance)?.expr]);
        Ok(edge)
    }
}

/// The call `rank() OVER (ORDER BY …)`.
pub fn rank_by(keys: &[SortKey]) -> Expr {
    let window = Window { function: WindowFunction::Rank, order: 0..keys.len(), ..Window::ORDINAL };
    let own = keys.iter().enumerate().map(|(column, &key)| SortKey { column, ..key });
    let inputs = keys.iter().map(|key| Expr::Column(key.column));
    Expr::Apply(Op::Window(Box::new((window, own.collect()))), inputs.collect())
}

/// A key such as `random()` is worked out once for a row, so that all calls see the same order.
fn share_volatile_keys(plan: Plan, exprs: &mut [&mut Expr]) -> Plan {
    let (width, mut keys) = (plan.width, Vec::new());
    for expr in exprs.iter() {
        expr.visit(&mut |part| {
            if let Expr::Apply(Op::Window(call), inputs) = part {
                for key in call.1.iter().map(|it| &inputs[it.column]).filter(|it| it.is_volatile())
                {
                    position_in(&mut keys, key.clone());
                }
            }
        });
    }
    if keys.is_empty() {
        return plan;
    }
    let columns = Vec::from_iter(keys.iter().zip(width..));
    exprs.iter_mut().for_each(|expr| expr.replace_all(&columns));
    plan.project((0..width).map(Expr::Column).chain(keys).collect())
}

impl Binder<'_> {
    /// As in PostgreSQL, volatile arguments are worked out a row at a time, in the order of their window.
    /// Those of different windows are left to each call.
    fn order_volatile_arguments(&self, mut plan: Plan, calls: &mut [Expr]) -> Plan {
        let mut volatile = Vec::new();
        for call in
            calls.iter_mut().filter(|it| it.is_volatile() && !self.has_only_stable_calls(it))
        {
            let Expr::Apply(Op::Window(call), inputs) = call else { continue };
            let key = |it: &SortKey| (inputs[it.column].clone(), SortKey { column: 0, ..*it });
            volatile.push((Vec::from_iter(call.1.iter().map(key)), inputs));
        }
        if volatile.is_empty() || volatile.iter().any(|it| it.0 != volatile[0].0) {
            return plan;
        }
        let mut row = Vec::from_iter((0..plan.width).map(Expr::Column));
        let key = |(expr, key): &(Expr, SortKey)| SortKey {
            column: position_in(&mut row, expr.clone()),
            ..*key
        };
        let keys = Vec::from_iter(volatile[0].0.iter().map(key));
        let width = plan.width;
        if !keys.is_empty() {
            let order = Order { keys, count: Expr::NULL, offset: Expr::NULL, is_partial: false };
            plan = plan.project(row).then(Operator::Order(Box::new(order)));
        }
        let mut row = Vec::from_iter((0..width).map(Expr::Column));
        for input in volatile.into_iter().flat_map(|it| it.1) {
            row.push(std::mem::replace(input, Expr::Column(row.len())));
        }
        plan.project(row)
    }

    /// Adds a column for each window call in `exprs`, and makes them refer to it.
    pub(super) fn compute_windows<'e>(
        &self,
        mut plan: Plan,
        exprs: impl Iterator<Item = &'e mut Expr>,
    ) -> Plan {
        let mut exprs = Vec::from_iter(exprs);
        plan = share_volatile_keys(plan, &mut exprs);
        let (width, mut calls) = (plan.width, Vec::new());
        for expr in exprs {
            expr.visit_mut(&mut |expr| {
                if matches!(expr, Expr::Apply(Op::Window(_), _)) {
                    // Equal calls share their work, unless that would spare a volatile one.
                    let known = calls.iter().position(|it: &Expr| it == expr && !it.is_volatile());
                    let column = Expr::Column(width + known.unwrap_or(calls.len()));
                    let call = std::mem::replace(expr, column);
                    calls.extend(known.is_none().then_some(call));
                }
            });
        }
        plan = self.order_volatile_arguments(plan, &mut calls);
        let (arguments, count) = (plan.width - width, calls.len());
        for call in calls {
            let Expr::Apply(Op::Window(call), inputs) = call else { continue };
            let ((window, mut keys), kept) = (*call, plan.width);
            plan = plan.project((0..kept).map(Expr::Column).chain(inputs).collect());
            if !keys.is_empty() {
                keys.iter_mut().for_each(|key| key.column += kept);
                let order =
                    Order { keys, count: Expr::NULL, offset: Expr::NULL, is_partial: false };
                plan = plan.then(Operator::Order(Box::new(order)));
            }
            let added = plan.width;
            plan = plan
                .window(window.shifted(kept))
                .project((0..kept).chain([added]).map(Expr::Column).collect());
        }
        if arguments == 0 {
            return plan;
        }
        plan.project(
            (0..width).chain((width + arguments..).take(count)).map(Expr::Column).collect(),
        )
    }
}
