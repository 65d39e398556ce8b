//! Starts each operator, and holds the ones that are too small for a file of their own.
//!
//! Each returns whether its sink still wants rows.

pub(super) mod aggregate;
mod join;
pub(super) mod lazy;
mod measure;
mod order;
pub(super) mod page;
mod window;

use std::cell::{Cell, OnceCell};

use rustc_hash::{FxHashMap, FxHashSet};
use shardline_transaction::Mode;
use shardline_value::{Function, Interval, Result, SqlError, Value};

use super::{Boxed, Buffer, Bulk, Flow, Frame, Row, Run, Sink, Stop, breathe};
use crate::plan::{
    Action, DomainConstraint, Expr, Generator, Op, Operator, Plan, Slot, Wait, only_reads,
    only_scan,
};
use crate::{bail, system};

/// About how many rows a job handles between pauses.
const ROWS_BETWEEN_PAUSES: usize = 1024;

/// When a job's operators must give way: to other jobs, or to the reader of their rows.
#[derive(Default)]
pub struct Pacing {
    /// The rows handled since the last pause.
    work: Cell<usize>,
    demand: Cell<lazy::Demand>,
    turn: OnceCell<super::turns::Turn>,
}

/// How many rows of a set are made before those who pull them have a turn.
const PULLED_ROWS: usize = 1024;

impl Run {
    pub fn stream<'a>(
        &'a self,
        frame: &'a Frame,
        plan: &'a Plan,
        sink: Sink<'a>,
    ) -> Boxed<'a, bool> {
        let inputs = &plan.inputs;
        match &plan.operator {
            _ if self.is_catalog_read(frame, plan) => self.read_catalogs(frame, plan, sink),
            Operator::Values(rows) => Box::pin(self.values(frame, rows, sink)),
            Operator::Scan(scan) => match scan.wait {
                Wait::Block => self.scan(frame, scan, sink),
                Wait::Fail => Box::pin(self.scan_at_once(frame, scan, sink)),
                Wait::Skip => Box::pin(self.scan_skipping(frame, scan, sink)),
            },
            Operator::System(table) => Box::pin(async {
                self.emit(&crate::system::rows(&system::TABLES[*table], self).await?, sink).await
            }),
            Operator::Expand(generator, arguments) => {
                Box::pin(self.expand(frame, plan, (*generator, arguments), false, sink))
            }
            Operator::Filter(conditions) => {
                Box::pin(self.filter(frame, &inputs[0], conditions, sink))
            }
            Operator::Project(exprs) if exprs.iter().any(Expr::waits) => {
                Box::pin(self.project_waiting(frame, &inputs[0], exprs, sink))
            }
            Operator::Project(exprs) => Box::pin(self.project(frame, &inputs[0], exprs, sink)),
            Operator::Join(join) => Box::pin(self.join(frame, join, inputs, sink)),
            Operator::Aggregate(aggregation) => {
                Box::pin(self.aggregate(frame, aggregation, &inputs[0], sink))
            }
            Operator::Window(window) => {
                Box::pin(self.window_function(frame, window, &inputs[0], sink))
            }
            Operator::Order(order) => Box::pin(self.order(frame, order, &inputs[0], sink)),
            Operator::LockRows(lock) => Box::pin(self.lock_rows(frame, lock, &inputs[0], sink)),
            Operator::Distinct(columns) => {
                Box::pin(self.distinct(frame, &inputs[0], columns, sink))
            }
            Operator::Barrier(_) => unreachable!("the planner removes it"),
            Operator::Guard(conditions) => Box::pin(async move {
                if frame.holds(conditions, &[])? {
                    return self.stream(frame, &inputs[0], sink).await;
                } else if let Some(pruned) = only_scan(&inputs[0]) {
                    self.lock_bounds(pruned.table).await?;
                }
                Ok(true)
            }),
            Operator::Append => Box::pin(async move {
                Ok(self.stream(frame, &inputs[0], sink).await?
                    && self.stream(frame, &inputs[1], sink).await?)
            }),
            Operator::Intersect { all } => {
                Box::pin(self.compare_sets(frame, inputs, true, *all, sink))
            }
            Operator::Except { all } => {
                Box::pin(self.compare_sets(frame, inputs, false, *all, sink))
            }
            Operator::Let(variables) => Box::pin(async move {
                let changed = self.set_variables(frame, variables, &inputs[0]).await?;
                self.stream(frame, changed.as_ref().unwrap_or(&inputs[0]), sink).await
            }),
            Operator::Recurse { slot, all } => {
                Box::pin(self.recurse(frame, inputs, *slot, *all, sink))
            }
            Operator::Command => Box::pin(self.command(frame, &inputs[0], sink)),
            Operator::Triggers(triggers) => {
                Box::pin(self.between_triggers(frame, triggers, &inputs[0], sink))
            }
            Operator::With(slot) => Box::pin(self.with(frame, *slot, inputs, sink)),
            Operator::CommonTable(slot) => Box::pin(self.read_common_table(frame, *slot, sink)),
            Operator::Measure(slot) => Box::pin(self.measure(frame, *slot, &inputs[0], sink)),
            Operator::Report { lines, is_timed } => {
                Box::pin(self.report(frame, lines, *is_timed, &inputs[0], sink))
            }
            Operator::Repartition(role) => self.repartition(frame, role, plan, sink),
            Operator::Gather(gather) => self.gather(frame, gather, &inputs[0], sink),
            Operator::Write(write) => match (&write.action, &inputs[0].operator) {
                (Action::UpdateInPlace, Operator::Scan(scan)) => {
                    Box::pin(self.update_in_place(frame, write, scan, sink))
                }
                _ => Box::pin(self.write(frame, write, &inputs[0], sink)),
            },
        }
    }

    /// If a subquery fails, gives a plan to run in place of `body`. PostgreSQL would run that
    /// subquery only for a row that needs it, so that is where the new plan raises its error.
    pub(super) async fn set_variables(
        &self,
        frame: &Frame<'_>,
        variables: &[(Slot, Expr)],
        body: &Plan,
    ) -> Flow<Option<Plan>> {
        for (at, (slot, value)) in variables.iter().enumerate() {
            if *value == Expr::NULL {
                frame.renew_once(*slot);
            }
            match self.evaluate(frame, value, &[]).await {
                Ok(value) => frame.set(*slot, value),
                Err(Stop::Error(error)) if self.may_wait(value, &error) => {
                    let rest = body.clone().with_variables(variables[at + 1..].to_vec());
                    return Ok(Some(failing_at(*slot, error, rest)));
                }
                Err(stop) => return Err(stop),
            }
        }
        Ok(None)
    }

    /// Whether an error is about the data of a subquery that has left nothing half done.
    fn may_wait(&self, value: &Expr, error: &SqlError) -> bool {
        if let Expr::Apply(Op::Once(_), kept) = value {
            return self.may_wait(&kept[0], error);
        }
        matches!(&error.code.as_str()[..2], "21" | "22" | "P0")
            && matches!(value, Expr::Apply(Op::Subquery(it), _) if only_reads(&self.database(), &it.plan))
    }

    pub async fn collect(&self, frame: &Frame<'_>, plan: &Plan) -> Flow<Buffer> {
        let mut rows = Buffer::default();
        self.stream(frame, plan, &mut |row| rows.keep(row)).await?;
        Ok(rows)
    }

    pub(super) async fn emit(&self, rows: &[Row], sink: Sink<'_>) -> Flow<bool> {
        for row in rows {
            if !sink(row)? {
                return Ok(false);
            }
            breathe!(self);
        }
        Ok(true)
    }

    async fn values(&self, frame: &Frame<'_>, rows: &[Vec<Expr>], sink: Sink<'_>) -> Flow<bool> {
        for exprs in self.draws.batch(rows.len(), rows.iter()) {
            if !sink(&self.evaluate_all(frame, exprs, &[]).await?)? {
                return Ok(false);
            }
            breathe!(self);
        }
        Ok(true)
    }

    async fn filter(
        &self,
        frame: &Frame<'_>,
        input: &Plan,
        conditions: &[Expr],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        if !conditions.iter().any(Expr::waits) {
            let mut pass = |row: &[Value]| Ok(!frame.holds(conditions, row)? || sink(row)?);
            return self.stream(frame, input, &mut pass).await;
        }
        let test = async |row: Row| Ok(self.holds(frame, conditions, &row).await?.then_some(row));
        self.map_rows(frame, input, sink, test).await
    }

    async fn project(
        &self,
        frame: &Frame<'_>,
        input: &Plan,
        exprs: &[Expr],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let mut values = Vec::new();
        let mut pass = |row: &[Value]| match exprs {
            [] => sink(&[]),
            [only] => sink(&[frame.eval(only, row)?]),
            _ => frame.eval_all(exprs, row, &mut values).and_then(|()| sink(&values)),
        };
        self.stream(frame, input, &mut pass).await
    }

    async fn project_waiting(
        &self,
        frame: &Frame<'_>,
        input: &Plan,
        exprs: &[Expr],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let project = async |row: Row| self.evaluate_all(frame, exprs, &row).await.map(Some);
        self.map_rows(frame, input, sink, project).await
    }

    /// If its rows are pulled, it makes only a batch at a time, since a series may be of any length.
    pub(super) async fn expand(
        &self,
        frame: &Frame<'_>,
        plan: &Plan,
        call: (Generator, &[Expr]),
        is_pulled: bool,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let input = &plan.inputs[0];
        if input.is_repeatable() || input.writes() {
            let rows = self.collect(frame, input).await?;
            return self.expand_rows(frame, plan, call, is_pulled, rows, sink).await;
        }
        let mut input = self.lazy_rows(frame, input);
        while let Some(rows) = input.next().await? {
            if !self.expand_rows(frame, plan, call, is_pulled, rows, sink).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn expand_rows(
        &self,
        frame: &Frame<'_>,
        plan: &Plan,
        (generator, arguments): (Generator, &[Expr]),
        is_pulled: bool,
        mut input: Buffer,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        for row in &mut input.rows {
            let arguments = self.evaluate_all(frame, arguments, row).await?;
            let own = row.len();
            let items: Box<dyn Iterator<Item = Value>> = match generator {
                Generator::Series(add) => Box::new(self.series(add, &arguments)?),
                Generator::Rows => {
                    Box::new(arguments[0].as_array().unwrap_or_default().iter().cloned())
                }
                Generator::Elements => Box::new(side_by_side(&arguments)),
            };
            for (item, count) in items.zip(1_usize..) {
                row.truncate(own);
                match generator {
                    Generator::Rows | Generator::Elements => {
                        row.extend_from_slice(item.as_array().unwrap_or_default())
                    }
                    Generator::Series(_) => row.push(item),
                }
                row.resize(plan.width, Value::Null);
                if !sink(row)? {
                    return Ok(false);
                } else if is_pulled && count.is_multiple_of(PULLED_ROWS) {
                    self.await_demand().await;
                }
                breathe!(self);
            }
        }
        Ok(true)
    }

    fn series<'a>(
        &'a self,
        add: Function,
        arguments: &'a [Value],
    ) -> Result<impl Iterator<Item = Value>> {
        let (start, stop, step) = (&arguments[0], &arguments[1], &arguments[2]);
        let is_defined = !arguments.iter().any(Value::is_null);
        for (value, role) in [(start, "start value"), (stop, "stop value"), (step, "step size")] {
            if let (Value::Numeric(number), true) = (value, is_defined)
                && !number.is_finite()
            {
                let what = if number.is_nan() { "NaN" } else { "infinity" };
                bail!(INVALID_PARAMETER_VALUE, "{role} cannot be {what}");
            }
        }
        let direction = step.cmp(&match step {
            Value::Numeric(_) => Value::Numeric(0.into()),
            Value::Interval(_) => Value::Interval(Interval::default()),
            _ => Value::Int(0),
        });
        if is_defined && direction.is_eq() {
            bail!(INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
        for (value, name) in arguments.iter().zip(["start value", "stop value", "step size"]) {
            if is_defined && matches!(value, Value::Numeric(number) if !number.is_finite()) {
                bail!(INVALID_PARAMETER_VALUE, "{name} cannot be NaN or infinity");
            }
        }
        // A step beyond the type's range is beyond the stop too.
        let next =
            move |last: &Value| add.call(&[last.clone(), step.clone()], &self.context()).ok();
        let values = std::iter::successors(is_defined.then(|| start.clone()), next);
        Ok(values.take_while(move |value| value.cmp(stop) != direction))
    }

    async fn distinct(
        &self,
        frame: &Frame<'_>,
        input: &Plan,
        columns: &[usize],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let mut seen = Seen::default();
        let mut key = Vec::new();
        let mut pass = |row: &[Value]| {
            key.clear();
            key.extend(columns.iter().map(|&column| row[column].clone()));
            Ok(!seen.is_new(&key) || sink(row)?)
        };
        self.stream(frame, input, &mut pass).await
    }

    /// Yields the rows of the first input that the second has, or those that it lacks.
    async fn compare_sets(
        &self,
        frame: &Frame<'_>,
        inputs: &[Plan],
        wants_shared: bool,
        all: bool,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let mut counts = Bulk(FxHashMap::<Row, usize>::default());
        let mut count = |row: &[Value]| {
            *counts.entry(row.to_vec()).or_default() += 1;
            Ok(true)
        };
        self.stream(frame, &inputs[1], &mut count).await?;
        let mut seen = Seen::default();
        let mut pass = |row: &[Value]| {
            let is_shared =
                counts.get_mut(row).filter(|left| **left > 0).map(|left| *left -= 1).is_some();
            Ok(!(all || seen.is_new(row)) || is_shared != wants_shared || sink(row)?)
        };
        self.stream(frame, &inputs[0], &mut pass).await
    }

    async fn recurse(
        &self,
        frame: &Frame<'_>,
        inputs: &[Plan],
        slot: Slot,
        all: bool,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let mut seen = Seen::default();
        let mut input = &inputs[0];
        loop {
            let mut fresh = Buffer::default();
            let mut keep = |row: &[Value]| {
                if all || seen.is_new(row) {
                    fresh.push(row.to_vec());
                }
                Ok(true)
            };
            self.stream(frame, input, &mut keep).await?;
            if fresh.is_empty() || !self.emit(&fresh, sink).await? {
                return Ok(fresh.is_empty());
            }
            frame.set(slot, fresh.into_value());
            input = &inputs[1];
        }
    }

    /// Counts the work of some rows, and says whether it is time to [`Run::pause`].
    #[inline]
    pub fn is_tired(&self, rows: usize) -> bool {
        // Whatever the rows have allocated has been counted, and may have made a checkpoint due.
        shardline_fiber::step(rows);
        self.pacing.work.update(|work| work + rows);
        self.pacing.work.get() >= ROWS_BETWEEN_PAUSES
    }

    pub fn pause(&self) -> Boxed<'_, ()> {
        self.pacing.work.set(0);
        Box::pin(async {
            self.txn.verify_assumptions().await?;
            if self.pacing.turn.get().is_none() && self.txn.serves_snapshot() {
                _ = self.pacing.turn.set(self.engine.turns().take(self.txn.id()).await);
            }
            Ok(self.txn.pause().await?)
        })
    }
}

/// A plan that raises an error where it would use a variable.
fn failing_at(slot: Slot, violation: SqlError, mut plan: Plan) -> Plan {
    let failure = DomainConstraint { condition: Expr::constant(false), violation };
    let failure = Expr::Apply(Op::Constrain(failure.into()), vec![Expr::NULL]);
    plan.visit_plans_mut(&mut |plan| {
        match &mut plan.operator {
            Operator::Gather(gather) => **gather = gather.unpacked(),
            // An escrow has its own copies of the expressions.
            Operator::Write(write) => write.escrow = None,
            Operator::Scan(scan) if scan.mode == Mode::Escrow => scan.mode = Mode::Exclusive,
            _ => {}
        }
        for expr in plan.operator.exprs_mut() {
            expr.visit_mut(&mut |part| {
                if *part == Expr::Variable(slot) {
                    *part = failure.clone();
                }
            });
        }
    });
    plan
}

/// The first element of each array, then the second of each, and so on. Short ones give NULLs.
fn side_by_side(arrays: &[Value]) -> impl Iterator<Item = Value> {
    let arrays = arrays.iter().map(|array| array.as_array().unwrap_or_default());
    let longest = arrays.clone().map(<[Value]>::len).max().unwrap_or(0);
    (0..longest)
        .map(move |i| Value::Array(arrays.clone().map(|a| a.get(i).cloned().into()).collect()))
}

/// The rows that have been seen so far.
#[derive(Default)]
pub(super) struct Seen(Bulk<FxHashSet<Row>>);

impl Seen {
    pub fn is_new(&mut self, row: &[Value]) -> bool {
        !self.0.contains(row) && self.0.insert(row.to_vec())
    }
}
