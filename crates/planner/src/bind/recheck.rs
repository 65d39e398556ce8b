//! `FOR UPDATE` and `FOR SHARE` in a query whose rows are fetched between other statements.
//!
//! PostgreSQL locks each row as it is fetched, and leaves out one that the transaction has changed by
//! then. Here all are locked at the start. So each result carries the stored rows that it was made
//! from, and a last filter reads those again. That filter counts as a call with effects, which makes
//! it wait for the fetch.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::SelectStmt;
use shardline_store::Mode;

use super::Binder;
use super::locking::{Marks, with_marks};
use crate::catalog::Schema;
use crate::plan::{
    Clause, Edge, Expr, Intent, Op, Operator, Pace, Plan, Slot, Window, WindowFunction,
};
use crate::system::Builtin;

/// One that writes in its `WITH` is run to its end at once.
pub(super) fn may_be_suspended(select: &SelectStmt) -> bool {
    let mut queries = select.with_clause().into_iter().flat_map(|with| with.ctes());
    queries.all(|it| matches!(it.ctequery(), Node::SelectStmt(_)))
}

/// A scan's mark is an array: its table's id, whether a subquery locks it, whether only its key is
/// locked, and its row. A query of `WITH` has an array of such marks.
pub(super) fn mark_of(schema: &Schema, plan: &Plan, queries: &[Slot]) -> Option<Expr> {
    let scan = match &plan.operator {
        Operator::CommonTable(slot) if queries.contains(slot) => {
            return Some(Expr::Column(plan.width - 1));
        }
        Operator::Scan(scan) if scan.clause.is_some() || scan.locks_explicitly() => scan,
        _ => return None,
    };
    let table = &schema.tables[&scan.table];
    // To read the other columns would hold up additions to them.
    let is_key = scan.mode == Mode::Shared && scan.intent != Intent::Share && !table.is_reference();
    let column =
        |at| if is_key && !table.key.contains(&at) { Expr::NULL } else { Expr::Column(at) };
    let head = [
        Expr::constant(i64::from(scan.table.0)),
        Expr::constant(scan.clause == Some(Clause::Subquery)),
        Expr::constant(is_key),
    ];
    let row = (0..table.columns.len()).map(column);
    Some(Expr::Apply(Op::Array, head.into_iter().chain(row).collect()))
}

/// Whether it is a window that PostgreSQL works out without taking all its input first.
pub fn streams_window(operator: &Operator) -> bool {
    matches!(operator, Operator::Window(it) if it.partition.is_empty() && it.order.is_empty() && !is_whole(it))
}

fn is_whole(window: &Window) -> bool {
    matches!(window.function, WindowFunction::Aggregate(_))
        && !matches!(window.frame[1], Edge::Rows(_))
}

/// Returns whether it has a clause.
fn make_clauses_a_subquerys(plan: &mut Plan) -> bool {
    let mut found = false;
    if let Operator::Scan(scan) = &mut plan.operator
        && let Some(clause) = &mut scan.clause
    {
        (*clause, found) = (Clause::Subquery, true);
    }
    plan.inputs.iter_mut().for_each(|input| found |= make_clauses_a_subquerys(input));
    found
}

impl Binder<'_> {
    pub(super) fn note_locking_subquery(&mut self, plan: &mut Plan) {
        let is_locked = |it: &Plan| matches!(&it.operator, Operator::Scan(scan) if scan.clause == Some(Clause::Subquery));
        let sorts_locked_rows = |it: &Plan| {
            matches!(&it.operator, Operator::Order(order) if !order.keys.is_empty())
                && it.contains(&is_locked)
        };
        let queries = self.marked_queries.as_deref().unwrap_or_default();
        let is_marked = |it: &Plan| {
            is_locked(it)
                || matches!(&it.operator, Operator::CommonTable(slot) if queries.contains(slot))
        };
        self.has_windowed_lock |=
            plan.contains(&|it| streams_window(&it.operator) && it.contains(&is_marked));
        if self.inner_sort_pace.is_none() && plan.contains(&sorts_locked_rows) {
            self.inner_sort_pace =
                Some(if self.has_sorted_lock { Pace::ByFirstResult } else { Pace::AtFirstFetch });
        }
        self.has_sorted_lock |= make_clauses_a_subquerys(plan)
            && plan.contains(&|it| matches!(it.operator, Operator::Order(_)));
    }

    /// Takes the plan of a query's `FROM`.
    pub(super) fn note_joined_locks(&mut self, select: &SelectStmt, plan: &Plan) {
        let (Some(queries), items) = (&self.marked_queries, select.from_clause()) else { return };
        let is_joined = items.len() > 1 || matches!(items.first(), Some(Node::JoinExpr(_)));
        self.has_joined_lock |= is_joined
            && plan.contains(&|it| match &it.operator {
                Operator::Scan(scan) => scan.clause == Some(Clause::Subquery),
                Operator::CommonTable(slot) => queries.contains(slot),
                _ => false,
            });
    }

    /// Takes the plan of a query of `WITH` that has been read before.
    pub(super) fn note_reread_locks(&mut self, plan: &Plan) {
        let queries = self.marked_queries.as_deref().unwrap_or_default();
        self.has_reread_lock |= plan.contains(&|it| match &it.operator {
            Operator::Scan(scan) => scan.clause.is_some(),
            Operator::CommonTable(slot) => queries.contains(slot),
            _ => false,
        });
    }

    /// Has a plan's rows carry their marks. Returns those.
    fn add_marks(&self, plan: &mut Plan) -> Option<Vec<Expr>> {
        let marks = Marks::ToRecheck(self.marked_queries.as_ref()?);
        let marked = with_marks(&self.database.schema, plan.clone(), marks).ok()?;
        let marks = Vec::from_iter((plan.width..marked.width).map(Expr::Column));
        *plan = marked;
        (!marks.is_empty()).then_some(marks)
    }

    /// Adds a column to a query of `WITH`, if it has marks.
    pub(super) fn mark_common_table(&mut self, slot: Slot, plan: &mut Plan) {
        let row = (0..plan.width).map(Expr::Column);
        self.note_locking_subquery(plan);
        if let Some(marks) = self.add_marks(plan) {
            *plan = plan.clone().project(row.chain([Expr::Apply(Op::Array, marks)]).collect());
            self.marked_queries.iter_mut().for_each(|queries| queries.push(slot));
        }
    }

    /// Has the rows of a query's `FROM` carry their marks. Returns an array of the [`Pace`] and those,
    /// if there are any.
    pub(super) fn mark_for_recheck(
        &self,
        select: &SelectStmt,
        plan: &mut Plan,
        exprs: &[&mut Expr],
    ) -> Option<Expr> {
        let (mut has_window, mut takes_all) = (false, false);
        for expr in exprs {
            expr.visit(&mut |part| {
                if let Expr::Apply(Op::Window(call), _) = part {
                    let (window, keys) = &**call;
                    has_window = true;
                    takes_all |= is_whole(window) || !keys.is_empty();
                }
            });
        }
        let sorts_window = |it: &Plan| {
            matches!(&it.operator, Operator::Order(order) if !order.keys.is_empty())
                && it.contains(&|it| streams_window(&it.operator))
        };
        let is_left_unchecked = match select.locking_clause().is_empty() {
            // A sort above a subquery's window takes its rows at the first fetch. See `CursorTables`.
            true => {
                self.has_windowed_lock
                    && (!select.sort_clause().is_empty() || plan.contains(&sorts_window))
            }
            false => has_window,
        };
        if is_left_unchecked {
            return None;
        }
        let repeats = |it: &Plan| {
            matches!(
                it.operator,
                Operator::Join(_) | Operator::Expand(..) | Operator::CommonTable(_)
            )
        };
        let pace = match select.sort_clause().is_empty() {
            _ if takes_all => Pace::AtFirstFetch,
            // To leave a row out would change what a window gives for the others. And a query of
            // `WITH` locks a row only for the first of its readers.
            true if has_window || self.has_windowed_lock || self.has_reread_lock => {
                match self.inner_sort_pace {
                    Some(Pace::AtFirstFetch) => Pace::AtFirstFetch,
                    _ => Pace::ByFirstResult,
                }
            }
            true if !plan.contains(&repeats) => self.inner_sort_pace.unwrap_or(Pace::AtItsFetch),
            // PostgreSQL does not sort what is in order already.
            false if !self.has_sorted_lock || select.larg().is_some() => Pace::AtFirstFetch,
            true if !self.has_joined_lock => Pace::ByEachResult,
            _ => Pace::ByFirstResult,
        };
        let marks = [Expr::constant(pace as i64)].into_iter().chain(self.add_marks(plan)?);
        Some(Expr::Apply(Op::Array, marks.collect()))
    }

    /// Takes a plan whose last column holds the marks, and filters by that column in its place.
    /// As in PostgreSQL, the select list is worked out even for a row that is left out.
    pub(super) fn recheck(&self, plan: Plan) -> Plan {
        let is_limited = plan.contains(&|it| match &it.operator {
            Operator::Order(order) => order.is_limited(),
            Operator::LockRows(lock) => lock.order.is_limited(),
            _ => false,
        });
        let mut outputs = Vec::from_iter((0..plan.width).map(Expr::Column));
        let marks = Vec::from_iter(outputs.pop());
        let test = Expr::Apply(Op::Builtin(Builtin::AreUnchanged { is_limited }), marks);
        plan.filter(vec![test]).project(outputs)
    }
}
