//! `EXPLAIN`: a plan in words, with the shards that it visits and the locks that it takes.

use serde::{Deserialize, Serialize};
use shardline_store::Mode;

use super::{
    Action, Expr, Intent, Obstacle, Op, Operator, Plan, Reach, Route, Scan, Slot, Slots, Stage,
    Wait, Write,
};
use crate::cache::Database;
use crate::catalog::{FunctionId, Operation};
use crate::system;

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Line {
    pub text: String,
    /// Where its operator is measured, if it is.
    pub slot: Option<Slot>,
}

/// A plan that runs an optimized one and reports on it. What runs on the partitions is measured
/// as a whole, at its `Gather`.
pub fn analyzed(database: &Database, slots: &mut Slots, mut plan: Plan, is_timed: bool) -> Plan {
    fn measure(slots: &mut Slots, plan: &mut Plan) {
        let runs_inputs = match &plan.operator {
            Operator::Write(write) => write.action != Action::UpdateInPlace,
            other => !matches!(other, Operator::Gather(_)),
        };
        plan.inputs.iter_mut().filter(|_| runs_inputs).for_each(|input| measure(slots, input));
        *plan = std::mem::replace(plan, Plan::row(vec![])).then(Operator::Measure(slots.take()));
    }
    measure(slots, &mut plan);
    let lines = explain(database, &plan);
    Plan { width: 1, ..plan.then(Operator::Report { lines, is_timed }) }
}

pub fn explain(database: &Database, plan: &Plan) -> Vec<Line> {
    let mut explainer = Explainer { database, lines: Vec::new(), shown: Vec::new() };
    explainer.plan(plan, 0);
    explainer.lines
}

fn unmeasured(plan: &Plan) -> &Plan {
    if matches!(plan.operator, Operator::Measure(_)) { &plan.inputs[0] } else { plan }
}

fn is_fallback(plan: &Plan) -> bool {
    super::partial::is_fallback(unmeasured(plan))
}

struct Explainer<'a> {
    database: &'a Database,
    lines: Vec<Line>,
    /// Each function's statements are shown only at its first call.
    shown: Vec<FunctionId>,
}

impl Explainer<'_> {
    fn line(&mut self, depth: usize, text: &str) {
        let arrow = if depth == 0 { "" } else { "-> " };
        self.lines.push(Line { text: format!("{}{arrow}{text}", "  ".repeat(depth)), slot: None });
    }

    fn plan(&mut self, plan: &Plan, depth: usize) {
        if let Operator::Measure(slot) = plan.operator {
            let line = self.lines.len();
            self.plan(&plan.inputs[0], depth);
            self.lines[line].slot = Some(slot);
            return;
        }
        let text = self.describe(plan);
        self.line(depth, &text);
        match &plan.operator {
            Operator::Write(write) if write.action == Action::UpdateInPlace => {}
            Operator::Append if plan.inputs.last().is_some_and(is_fallback) => {
                plan.inputs.iter().for_each(|it| self.plan(&unmeasured(it).inputs[0], depth + 1))
            }
            _ => plan.inputs.iter().for_each(|input| self.plan(input, depth + 1)),
        }
        plan.operator.exprs().into_iter().for_each(|expr| self.expr(expr, depth + 1));
        plan.operator
            .triggers()
            .for_each(|trigger| self.function(FunctionId::from(trigger), depth + 1));
    }

    fn expr(&mut self, expr: &Expr, depth: usize) {
        expr.visit(&mut |expr| match expr {
            Expr::Apply(Op::Subquery(subquery), _) => {
                self.line(depth, "Subquery");
                self.plan(&subquery.plan, depth + 1);
            }
            Expr::Apply(Op::Routine(routine), _) => self.function(*routine, depth),
            _ => {}
        });
    }

    fn function(&mut self, routine: FunctionId, depth: usize) {
        let Ok(function) = self.database.function(routine) else { return };
        let shards = match function.footprint.reach() {
            Reach::Nowhere => "none",
            Reach::One(_) => "1, sent whole",
            Reach::Many => "several",
        };
        self.line(depth, &format!("Call {} (shards: {shards})", function.routine.name));
        if !self.shown.contains(&routine) {
            self.shown.push(routine);
            for plan in function.plans() {
                match plan.as_row() {
                    Some(exprs) => exprs.iter().for_each(|expr| self.expr(expr, depth + 1)),
                    None => self.plan(plan, depth + 1),
                }
            }
        }
    }

    fn describe(&self, plan: &Plan) -> String {
        let text = match &plan.operator {
            Operator::Scan(scan) => return self.scan(scan),
            Operator::Write(write) => return self.write(write),
            Operator::System(table) => return format!("Scan on {}", system::TABLES[*table].name),
            Operator::Join(join) => {
                let method = match (join.keys.is_empty(), join.narrowing.is_empty()) {
                    (true, _) => "nested loop",
                    (false, true) => "hash",
                    (false, false) if plan.inputs.len() > 3 => {
                        "the third input if the first is small, else the second; the last for many matches"
                    }
                    (false, false) => "the last input if the first is small, else the second",
                };
                return format!("{:?} Join ({method})", join.kind);
            }
            Operator::Gather(gather) => match gather.route {
                Route::One(_) | Route::Numbered(_) => "Gather (shards: 1)",
                Route::Several(..) => "Gather (shards: those of the listed keys)",
                Route::Range(_) => "Gather (shards: those of the keys if the range is short)",
                Route::Walk(_) => "Gather (shards: those of the next keys, until it has enough)",
                Route::All => "Gather (shards: all)",
            },
            Operator::Aggregate(aggregation) => match aggregation.stage {
                Stage::Whole => "Aggregate",
                Stage::Partial => "Partial Aggregate",
                Stage::Final => "Finalize Aggregate",
            },
            Operator::Order(order) => match (order.keys.is_empty(), order.is_limited()) {
                (true, true) => "Limit",
                (true, false) => "Key Order",
                (false, true) => "Top-N Sort",
                (false, false) => "Sort",
            },
            Operator::Repartition(_) => "Repartition (if many rows would be gathered)",
            Operator::LockRows(_) => "Lock Rows",
            Operator::Values(_) => "Values",
            Operator::Measure(_) | Operator::Report { .. } => "Analyze",
            Operator::Window(_) => "Window",
            Operator::Triggers(_) => "Statement Triggers",
            Operator::Command => "Snapshot",
            Operator::With(_) => "Evaluate on Demand",
            Operator::CommonTable(_) => "CTE Scan",
            Operator::Expand(..) => "Generate",
            Operator::Filter(_) => "Filter",
            Operator::Barrier(_) => "Barrier",
            Operator::Guard(_) => "Prune Partition",
            Operator::Project(_) => "Project",
            Operator::Distinct(_) => "Distinct",
            Operator::Append if plan.inputs.last().is_some_and(is_fallback) => {
                "Choose (the first input if the values imply its index's predicate)"
            }
            Operator::Append => "Append",
            Operator::Intersect { .. } => "Intersect",
            Operator::Except { .. } => "Except",
            Operator::Let(_) => "Evaluate Once",
            Operator::Recurse { .. } => "Recursive Union",
        };
        text.into()
    }

    fn scan(&self, scan: &Scan) -> String {
        let table = &self.database.schema.tables[&scan.table];
        let is_bounded =
            scan.low.is_some() || scan.high.is_some() || scan.text_start(table).is_some();
        let named = scan.prefix.len() + usize::from(is_bounded);
        let (method, extent) = match (scan.index, named) {
            (Some(index), _) => (format!("Index Scan using {}", table.indexes[index].name), "rows"),
            (None, 0) => ("Full Scan".into(), "table"),
            (None, _) if scan.prefix.len() == table.key.len() => ("Key Lookup".into(), "row"),
            (None, _) => ("Range Scan".into(), "range"),
        };
        let by = match named {
            0 => String::new(),
            _ => {
                format!(" by {}", table.column_names(&scan.key_columns(table)[..named]).join(", "))
            }
        };
        let lock = match scan.mode {
            _ if table.is_reference() => "none, a reference table".into(),
            _ if scan.wait == Wait::Skip => "none, skipping locked rows".into(),
            Mode::Exists | Mode::KeyShare | Mode::Shared => match scan.intent {
                Intent::Read | Intent::Share | Intent::KeyShare | Intent::Table => {
                    format!("shared, on the {extent}")
                }
                Intent::Write => "exclusive, for the write that follows".into(),
            },
            Mode::Escrow | Mode::Update | Mode::Exclusive => format!("exclusive, on the {extent}"),
        };
        let placement = match scan.index.map(|index| &table.indexes[index]) {
            Some(index) if !table.is_beside_rows(index) => " (index: global)",
            Some(_) if scan.is_driven_by_coordinator(table) => " (index: local, shards: all)",
            Some(_) if !table.is_reference() => " (index: local)",
            _ => "",
        };
        format!("{method} on {}{by} (lock: {lock}){placement}", table.name)
    }

    fn write(&self, write: &Write) -> String {
        let table = &self.database.schema.tables[&write.table];
        let verb = match &write.action {
            Action::Insert | Action::InsertOrSkip(_) | Action::Upsert(_) => "Insert",
            Action::Update => "Update",
            Action::UpdateInPlace => "Update by Key",
            Action::Delete => "Delete",
        };
        let lock = if write.escrow.is_some() { "escrow" } else { "exclusive" };
        let lock = if table.is_reference() { "exclusive, on all shards" } else { lock };
        let is_watched = write.operations().contains(&Operation::Update) && write.escrow.is_none();
        let obstacle = write.obstacle.clone().or(is_watched.then_some(Obstacle::Trigger));
        let reason = obstacle.filter(|_| !table.is_reference());
        let reason = reason.map(|it| format!(" (no escrow: {})", it.describe(table)));
        format!("{verb} on {} (lock: {lock}){}", table.name, reason.unwrap_or_default())
    }
}
