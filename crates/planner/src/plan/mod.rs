//! Plans: trees of operators, each of which turns the rows of its inputs into rows of its own.
//!
//! The binder makes a plan that reads whole tables and knows nothing of partitions. [`optimize`]
//! has `command`, `simplify` and `conditions` settle what is evaluated when, and then rewrites it
//! in three passes:
//!
//! 1. `pushdown` moves conditions to the scans, which choose their keys, and `join_order` plans the joins;
//! 2. `prune` finds the columns that nobody reads;
//! 3. `distribute` decides what runs where the rows are, and puts a `Gather` above it.
//!
//! There are no statistics. A plan is judged only by how much of each key it names.

mod access_path;
mod barrier;
mod command;
mod conditions;
mod distribute;
mod effects;
mod escrow;
mod eval;
mod explain;
mod expr;
mod extremes;
mod field;
mod footprint;
mod gather;
mod implication;
mod join_order;
mod ledger;
mod locking;
mod many_matches;
mod naming;
mod page;
mod partial;
mod partitions;
mod prune;
mod pushdown;
mod range;
mod repartition;
mod repeats;
mod scan;
mod search;
mod setting_order;
mod simplify;
mod slots;
mod tag;
mod trigger;
mod window;
mod write;

use std::cmp::Ordering;

pub use command::{
    calls_change_rows, calls_watch_writes, may_run_early, only_draws, only_reads,
    stable_calls_may_read, tables_changed, tables_used,
};
pub use effects::*;
pub use escrow::{Escrow, Limit, Obstacle, Step, Sum, summands};
pub use eval::{Evaluator, Lazy};
pub use explain::{Line, analyzed, explain};
pub use expr::*;
pub use footprint::{Footprint, Reach, Routing, SessionUse, Stake, reads_zone};
pub use gather::{Credit, Gather, Parcel, Piece, Route};
pub use implication::implies;
pub use locking::fit_locks;
pub use naming::{Naming, PieceDigest};
pub use page::{Top, Walk};
pub use partitions::only_scan;
pub use range::{Bound, Span, ValueRange, few_between};
pub use repartition::{Hashing, Repartition, samples_for, source_of};
use repeats::Kept;
pub use repeats::{canonical, has_volatile_call};
pub use scan::{Clause, Intent, KeyPart, Pace, Scan, Wait};
use serde::{Deserialize, Serialize};
pub use setting_order::{FixedSetting, PolicyFacts, SettingGuards, Watch, changed_under_statement};
use shardline_value::{Function, Result, Value};
pub use simplify::may_fail;
pub use slots::Slots;
pub use tag::Tag;
pub use trigger::{RowTriggers, StatementTriggers};
pub use window::{Edge, Window, WindowFunction};
pub use write::*;

use crate::cache::Database;
use crate::system::Builtin;

pub type Row = Vec<Value>;

/// A row that is not kept, and so is not worth an allocation.
pub type ShortRow = smallvec::SmallVec<[Value; 8]>;

/// The part of a statement's budget that planning may take. A plan is freed without a pause.
pub const LARGEST_PLAN_BYTES: usize = 512 << 20;

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Plan {
    pub operator: Operator,
    pub inputs: Vec<Plan>,
    /// How many columns its rows have.
    pub width: usize,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Operator {
    Values(#[serde(with = "shardline_value::one_by_one")] Vec<Vec<Expr>>),
    Scan(Box<Scan>),
    /// The rows of one of [`crate::system::TABLES`].
    System(usize),
    /// Each input row, followed by each row that is generated from it.
    Expand(Generator, Vec<Expr>),
    Filter(Vec<Expr>),
    /// Runs its input only if these conditions, which need no row, hold.
    Guard(Vec<Expr>),
    Project(Vec<Expr>),
    Join(Box<Join>),
    Aggregate(Aggregation),
    Window(Box<Window>),
    Order(Box<Order>),
    LockRows(Box<LockRows>),
    /// The first row for each value of these columns.
    Distinct(Vec<usize>),
    Append,
    Intersect {
        all: bool,
    },
    Except {
        all: bool,
    },
    /// Sets variables, then runs its input.
    Let(Vec<(Slot, Expr)>),
    /// Runs its first input, then its second for as long as the last run, kept in `slot`, gave rows.
    Recurse {
        slot: Slot,
        all: bool,
    },
    Gather(Box<Gather>),
    Write(Box<Write>),
    /// Fires statement triggers before and after its input.
    Triggers(Box<StatementTriggers>),
    /// Runs a whole statement under a snapshot, then handles the events that its writes have queued.
    Command,
    /// Runs its second input, and its first as far as the `CommonTable`s with this slot read it.
    With(Slot),
    CommonTable(Slot),
    /// Passes its input's rows on, and keeps their count and their time in the slot.
    Measure(Slot),
    /// Drops its input's rows, and yields the lines of `EXPLAIN ANALYZE`.
    Report {
        lines: Vec<Line>,
        is_timed: bool,
    },
    /// Since cluster version 4.
    Repartition(Box<Repartition>),
    /// Its input hides rows, from conditions too. It is gone once those are placed; see `barrier`.
    /// Since cluster version 6.
    Barrier(#[serde(skip)] Option<crate::bind::Policed>),
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Generator {
    /// From a start to a stop by a step, with this function for adding.
    Series(Function),
    /// A column for each array, side by side, for as long as any lasts.
    Elements,
    /// The rows in an array of rows.
    Rows,
}

/// Its inputs are the left side, the right side, and perhaps a narrowed right side. A fourth yields the
/// same rows as that, by scans; see `many_matches`.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Join {
    pub kind: JoinKind,
    /// Pairs that must be equal, each over its own side's row.
    pub keys: Vec<(Expr, Expr)>,
    /// Over the two rows end to end.
    pub conditions: Vec<Expr>,
    /// What the right side takes from the left row, for which it must be run again each time.
    pub lateral: Vec<(Slot, Expr)>,
    /// Where the narrowed side finds the left side's values of each key, so as to look up only those.
    pub narrowing: Vec<Slot>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// The left rows that have a match.
    Semi,
    /// The left rows that have none.
    Anti,
}

/// Groups by the first `groups` columns, and yields those followed by the aggregates.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Aggregation {
    pub groups: usize,
    pub calls: Vec<AggregateCall>,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Stage {
    Whole,
    /// Yields the aggregates' states.
    Partial,
    /// Merges the states that `Partial` yields.
    Final,
}

/// `ORDER BY`, `LIMIT` and `OFFSET`. Any of them may be missing.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Order {
    pub keys: Vec<SortKey>,
    pub count: Expr,
    pub offset: Expr,
    /// Yields the rows before the offset too, since it sees only a share of the input.
    pub is_partial: bool,
}

/// Locks the first rows of its sorted input that it can, and yields those. See `execute::skip_locked`.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct LockRows {
    /// The columns that name the stored rows which a row was made from.
    pub marks: Vec<usize>,
    pub order: Order,
    /// The variable that limits its input, if that can be run again for more.
    pub candidates: Option<Slot>,
}

impl LockRows {
    pub fn marks_in<'a>(&'a self, row: &'a [Value]) -> impl Iterator<Item = &'a Value> {
        self.marks.iter().map(|&column| &row[column]).filter(|mark| !mark.is_null())
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SortKey {
    pub column: usize,
    pub is_descending: bool,
    pub nulls_first: bool,
}

impl SortKey {
    pub fn compare(keys: &[SortKey], left: &[Value], right: &[Value]) -> Ordering {
        let mut orderings = keys.iter().map(|key| {
            let (left, right) = (&left[key.column], &right[key.column]);
            let has_null = left.is_null() || right.is_null();
            let is_reversed = if has_null { key.nulls_first } else { key.is_descending };
            if is_reversed { right.cmp(left) } else { left.cmp(right) }
        });
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }
}

impl Order {
    /// Whether it has a limit that each part of its input can apply for itself.
    fn can_be_shared_out(&self) -> bool {
        self.count != Expr::NULL && self.count.is_steady() && self.offset.is_steady()
    }

    pub fn is_limited(&self) -> bool {
        self.count != Expr::NULL || self.offset != Expr::NULL
    }
}

impl Join {
    pub fn new(kind: JoinKind, conditions: Vec<Expr>) -> Join {
        Join { kind, keys: vec![], conditions, lateral: vec![], narrowing: vec![] }
    }
}

impl Plan {
    pub fn leaf(operator: Operator, width: usize) -> Plan {
        Plan { operator, inputs: Vec::new(), width }
    }

    /// One row of these values.
    pub fn row(values: Vec<Expr>) -> Plan {
        let width = values.len();
        Plan::leaf(Operator::Values(vec![values]), width)
    }

    /// The rows that a value holds as an array of arrays.
    pub fn unpack(rows: Expr, width: usize) -> Plan {
        Plan::row(vec![]).expand(Generator::Rows, vec![rows], width)
    }

    /// Puts an operator that keeps the width on top.
    pub fn then(self, operator: Operator) -> Plan {
        Plan { operator, width: self.width, inputs: vec![self] }
    }

    pub fn expand(self, generator: Generator, arguments: Vec<Expr>, added: usize) -> Plan {
        Plan { width: self.width + added, ..self.then(Operator::Expand(generator, arguments)) }
    }

    pub fn window(self, window: Window) -> Plan {
        Plan { width: self.width + 1, ..self.then(Operator::Window(Box::new(window))) }
    }

    pub fn filter(self, conditions: Vec<Expr>) -> Plan {
        if conditions.is_empty() { self } else { self.then(Operator::Filter(conditions)) }
    }

    pub fn project(mut self, exprs: Vec<Expr>) -> Plan {
        let is_identity = exprs.iter().map(Expr::as_column).eq((0..self.width).map(Some));
        let is_selection = exprs.iter().all(|expr| expr.as_column().is_some());
        match &mut self.operator {
            _ if is_identity => self,
            Operator::Values(rows) if self.width == 0 && rows.len() == 1 => Plan::row(exprs),
            Operator::Project(inner) if is_selection && inner.iter().all(Expr::is_movable) => {
                let merged = exprs.into_iter().map(|expr| expr.with_columns(|c| inner[c].clone()));
                let merged = merged.collect();
                self.inputs.remove(0).project(merged)
            }
            _ => Plan { width: exprs.len(), ..self.then(Operator::Project(exprs)) },
        }
    }

    pub fn join(self, join: Join, right: Plan) -> Plan {
        let is_filter = matches!(join.kind, JoinKind::Semi | JoinKind::Anti);
        let width = self.width + if is_filter { 0 } else { right.width };
        Plan { operator: Operator::Join(Box::new(join)), inputs: vec![self, right], width }
    }

    pub fn with_variables(self, variables: Vec<(Slot, Expr)>) -> Plan {
        if variables.is_empty() { self } else { self.then(Operator::Let(variables)) }
    }

    /// Keeps `FOR UPDATE` from reaching into it. The planner takes the fence away.
    pub fn fenced(self) -> Plan {
        self.then(Operator::Let(Vec::new()))
    }

    pub fn is_fence(&self) -> bool {
        matches!(&self.operator, Operator::Let(variables) if variables.is_empty())
    }

    /// The expressions of a plan that is nothing but one row of them.
    pub fn as_row(&self) -> Option<&[Expr]> {
        match &self.operator {
            Operator::Values(rows) if rows.len() == 1 => Some(&rows[0]),
            _ => None,
        }
    }

    /// Whether `test` holds for this or any plan below it, outside subqueries.
    pub fn contains(&self, test: &impl Fn(&Plan) -> bool) -> bool {
        test(self) || self.inputs.iter().any(|input| input.contains(test))
    }

    /// Visits every expression, in subqueries too.
    pub fn visit_exprs(&self, visitor: &mut dyn FnMut(&Expr)) {
        self.inputs.iter().for_each(|input| input.visit_exprs(visitor));
        for expr in self.operator.exprs() {
            expr.visit(&mut |expr| {
                if let Expr::Apply(Op::Subquery(subquery), _) = expr {
                    subquery.plan.visit_exprs(visitor);
                }
                visitor(expr);
            });
        }
    }

    pub fn writes(&self) -> bool {
        self.contains(&|plan| plan.operator.writes())
    }

    /// Visits it and every plan within it, in subqueries too.
    pub fn visit_plans(&self, visitor: &mut dyn FnMut(&Plan)) {
        visitor(self);
        self.inputs.iter().for_each(|input| input.visit_plans(visitor));
        for expr in self.operator.exprs() {
            expr.visit(&mut |expr| {
                if let Expr::Apply(Op::Subquery(subquery), _) = expr {
                    subquery.plan.visit_plans(visitor);
                }
            });
        }
    }

    /// The same, but not the parts that may never run: the side of a join that can be narrowed to a
    /// few keys, and the subqueries that depend on a row.
    pub fn visit_certain_plans(&self, visitor: &mut dyn FnMut(&Plan)) {
        visitor(self);
        let is_narrowed = matches!(&self.operator, Operator::Join(join)
            if self.inputs.len() > 2 || !join.lateral.is_empty());
        let inputs = if is_narrowed { &self.inputs[..1] } else { &self.inputs };
        inputs.iter().for_each(|input| input.visit_certain_plans(visitor));
        for expr in self.operator.exprs() {
            expr.visit(&mut |expr| match expr {
                Expr::Apply(Op::Subquery(subquery), _) if subquery.slots.is_empty() => {
                    subquery.plan.visit_certain_plans(visitor);
                }
                _ => {}
            });
        }
    }

    pub fn visit_plans_mut(&mut self, visitor: &mut dyn FnMut(&mut Plan)) {
        visitor(self);
        self.inputs.iter_mut().for_each(|input| input.visit_plans_mut(visitor));
        self.plan_for_many_rows().into_iter().for_each(|it| it.visit_plans_mut(visitor));
        for expr in self.operator.exprs_mut() {
            expr.visit_mut(&mut |expr| {
                if let Expr::Apply(Op::Subquery(subquery), _) = expr {
                    subquery.plan.visit_plans_mut(visitor);
                }
            });
        }
    }

    /// Whether any part of it writes or locks rows for writing, apart from the functions that it calls.
    pub fn writes_or_locks(&self) -> bool {
        let mut found = false;
        self.visit_plans(&mut |plan| match &plan.operator {
            operator if operator.writes() => found = true,
            Operator::Scan(scan) => found |= scan.locks_explicitly(),
            _ => {}
        });
        found
    }

    /// The same for writes alone.
    pub fn writes_anywhere(&self) -> bool {
        let mut found = false;
        self.visit_plans(&mut |plan| found |= plan.operator.writes());
        found
    }

    /// Whether it may read a table, other than in a volatile function, which takes its own look.
    pub fn reads_tables(&self, database: &Database) -> bool {
        let mut reads = false;
        self.visit_plans(&mut |plan| reads |= matches!(plan.operator, Operator::Scan(_)));
        self.visit_exprs(&mut |expr| {
            reads = reads
                || match expr {
                    Expr::Apply(Op::Routine(id), _) => database.function(*id).is_ok_and(|it| {
                        // One that reads only reference tables is self-contained.
                        let reads =
                            !it.footprint.is_self_contained() || !it.footprint.tables.is_empty();
                        it.routine.is_stable && reads
                    }),
                    _ => false,
                }
        });
        reads
    }

    /// Whether it leaves out the rows that have changed since they were locked.
    pub fn rechecks(&self) -> bool {
        let is_test =
            |it: &Expr| matches!(it, Expr::Apply(Op::Builtin(Builtin::AreUnchanged { .. }), _));
        self.contains(&|plan| plan.operator.exprs().into_iter().any(is_test))
    }

    /// Whether it may call a function for its later rows, after it has given the first.
    pub fn calls_for_each_row(&self) -> bool {
        let (mut calls, mut is_one_call) = (false, true);
        self.visit_exprs(&mut |expr| {
            calls |= matches!(expr, Expr::Apply(op, _) if op.waits() && op.is_volatile())
        });
        let mut plan = self;
        loop {
            let calls_here = plan.operator.exprs().into_iter().any(Expr::waits);
            match (&plan.operator, &plan.inputs[..]) {
                (Operator::Values(rows), _) => return calls && !(is_one_call && rows.len() == 1),
                (Operator::Expand(..), [input]) if input.as_row().is_some() => plan = input,
                (Operator::Command | Operator::Let(_), [input]) => plan = input,
                (_, [input]) => (is_one_call, plan) = (is_one_call && !calls_here, input),
                _ => return calls,
            }
        }
    }

    /// Whether it takes only the elements of the array in a variable, and never their subscripts.
    pub fn ignores_bounds_of(&self, slot: Slot) -> bool {
        const BLIND: [&str; 9] = [
            "@>",
            "<@",
            "&&",
            "cardinality",
            "array_length",
            "array_to_string",
            "array_to_json",
            "to_json",
            "to_jsonb",
        ];
        let (mut uses, mut blind_uses) = (0, 0);
        self.visit_exprs(&mut |expr| {
            uses += usize::from(*expr == Expr::Variable(slot));
            let arguments = match expr {
                Expr::Apply(Op::Flatten | Op::IsNull, arguments) => &arguments[..],
                Expr::Apply(Op::Function(it), arguments) if BLIND.contains(&it.name()) => arguments,
                _ => &[],
            };
            blind_uses += arguments.iter().filter(|it| is_array(it, slot)).count();
        });
        uses == blind_uses
    }

    /// Whether running it twice is as good as running it once.
    pub fn is_repeatable(&self) -> bool {
        let is_volatile = |plan: &Plan| {
            matches!(plan.operator, Operator::LockRows(_))
                || plan.operator.exprs().into_iter().any(Expr::is_volatile)
        };
        !self.writes() && !self.contains(&is_volatile)
    }

    pub fn size(&self) -> usize {
        1 + self.inputs.iter().map(Plan::size).sum::<usize>()
    }
}

/// Defines a method that lists an operator's own expressions, once to read and once to change them.
macro_rules! list_exprs {
    ($name:ident, $iter:ident $(, $mut:tt)?) => {
        pub fn $name(&$($mut)? self) -> Vec<&$($mut)? Expr> {
            match self {
                Operator::Values(rows) => rows.$iter().flatten().collect(),
                Operator::Expand(_, exprs)
                | Operator::Filter(exprs)
                | Operator::Guard(exprs)
                | Operator::Project(exprs) => {
                    exprs.$iter().collect()
                }
                Operator::Scan(scan) => {
                    let parts = scan.prefix.$iter().map(|(KeyPart::Is(e) | KeyPart::In(e))| e);
                    let bounds = scan.low.$iter().chain(&$($mut)? scan.high).map(|(e, _)| e);
                    parts.chain(bounds).chain(&$($mut)? scan.partition).chain(&$($mut)? scan.limit).chain(&$($mut)? scan.conditions).collect()
                }
                Operator::Join(join) => {
                    let keys = join.keys.$iter().flat_map(|(left, right)| [left, right]);
                    let lateral = join.lateral.$iter().map(|(_, expr)| expr);
                    keys.chain(lateral).chain(&$($mut)? join.conditions).collect()
                }
                Operator::Order(order) => vec![&$($mut)? order.count, &$($mut)? order.offset],
                Operator::LockRows(lock) => vec![&$($mut)? lock.order.count, &$($mut)? lock.order.offset],
                Operator::Let(variables) => variables.$iter().map(|(_, expr)| expr).collect(),
                Operator::Gather(gather) => {
                    let Gather { route, top, .. } = &$($mut)? **gather;
                    let mut exprs = match route {
                        Route::One(expr) | Route::Several(expr, _) | Route::Numbered(expr) => vec![expr],
                        Route::Range(range) => vec![&$($mut)? range.low.0, &$($mut)? range.high.0],
                        Route::Walk(walk) => {
                            walk.end.$iter().chain([&$($mut)? walk.start]).map(|(e, _)| e).collect()
                        }
                        Route::All => vec![],
                    };
                    if let Some(top) = top {
                        exprs.extend([&$($mut)? top.order.count, &$($mut)? top.order.offset]);
                    }
                    exprs
                }
                Operator::Write(write) => {
                    let assigned = write.assignments.$iter().map(|(_, expr)| expr);
                    assigned.chain(&$($mut)? write.conditions).collect()
                }
                Operator::Repartition(role) => match &$($mut)? **role {
                    Repartition::Pack(hashing) | Repartition::Keep { hashing, .. } => hashing.keys.$iter().collect(),
                    _ => vec![],
                },
                Operator::System(_)
                | Operator::Barrier(_)
                | Operator::Aggregate(_)
                | Operator::Window(_)
                | Operator::Distinct(_)
                | Operator::Append
                | Operator::Triggers(_)
                | Operator::Command
                | Operator::With(_)
                | Operator::CommonTable(_)
                | Operator::Measure(_)
                | Operator::Report { .. }
                | Operator::Intersect { .. }
                | Operator::Except { .. }
                | Operator::Recurse { .. } => vec![],
            }
        }
    };
}

impl Operator {
    fn writes(&self) -> bool {
        matches!(self, Operator::Write(_) | Operator::Triggers(_))
    }

    list_exprs!(exprs, iter);
    list_exprs!(exprs_mut, iter_mut, mut);
}

/// Takes the plan of a whole statement.
pub fn optimize(
    database: &Database,
    slots: &mut Slots,
    mut plan: Plan,
    policies: &PolicyFacts,
) -> Result<Plan> {
    // What it reports on has been optimized already.
    if matches!(plan.operator, Operator::Report { .. }) {
        return Ok(plan);
    }
    trigger::check_updates_agree(&database.schema, &plan)?;
    repeats::keep_once(database, slots, &mut plan, Kept::CallsInFrom);
    setting_order::guard_settings(database, slots, &mut plan, policies);
    simplify::remove_fences(&mut plan);
    simplify::fold_constants(&mut plan);
    simplify::guard_joins(database, &mut plan);
    let needs_command = command::order_effects(database, &mut plan);
    simplify::order_conditions(database, &mut plan);
    conditions::test_before_effects(database, slots, &mut plan)?;
    repeats::keep_once(database, slots, &mut plan, Kept::Subqueries);
    repeats::keep_reads(database, slots, &mut plan);
    let mut plan = optimize_query(database, slots, plan)?;
    footprint::wait_for_clocks(database, &mut plan);
    Ok(if needs_command { plan.then(Operator::Command) } else { plan })
}

fn optimize_query(database: &Database, slots: &mut Slots, plan: Plan) -> Result<Plan> {
    let mut plan = pushdown::push_down(database, slots, plan);
    barrier::remove_barriers(&mut plan);
    access_path::find_key_first(database, slots, &mut plan)?;
    many_matches::add_scans(database, &mut plan);
    partial::choose_at_run_time(database, &mut plan);
    optimize_subqueries(database, slots, &mut plan)?;
    let everything = vec![true; plan.width];
    prune::prune(&mut plan, everything);
    let mut plan = distribute::distribute(database, slots, plan)?;
    page::find_pages(&database.schema, slots, &mut plan);
    partitions::guard_partitions(database, &mut plan)?;
    Ok(plan)
}

fn is_array(expr: &Expr, slot: Slot) -> bool {
    match expr {
        Expr::Apply(Op::Cast(cast), inner) if cast.target().element().is_some() => {
            is_array(&inner[0], slot)
        }
        _ => *expr == Expr::Variable(slot),
    }
}

fn optimize_subqueries(database: &Database, slots: &mut Slots, plan: &mut Plan) -> Result<()> {
    for input in &mut plan.inputs {
        optimize_subqueries(database, slots, input)?;
    }
    plan.operator.exprs_mut().into_iter().try_for_each(|expr| optimize_expr(database, slots, expr))
}

fn optimize_expr(database: &Database, slots: &mut Slots, expr: &mut Expr) -> Result<()> {
    let Expr::Apply(op, arguments) = expr else { return Ok(()) };
    if let Op::Subquery(subquery) = op {
        let plan = std::mem::replace(&mut subquery.plan, Plan::row(vec![]));
        subquery.plan = optimize_query(database, slots, plan)?;
    }
    arguments.iter_mut().try_for_each(|argument| optimize_expr(database, slots, argument))
}
