//! `FOR UPDATE` and `FOR SHARE` in a query whose rows are fetched between other statements.
//!
//! PostgreSQL locks each row as it is fetched, and leaves out one that the transaction has changed by
//! then. Here all are locked at the start. So each result carries the stored rows that it was made
//! from, and a last filter reads those again. That filter counts as a call with effects, which makes
//! it wait for the fetch.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::SelectStmt;

use super::Binder;
use super::locking::{Marks, with_marks};
use crate::plan::{Expr, Op, Operator, Plan};
use crate::system::Builtin;

/// One that writes in its `WITH` is run to its end at once.
pub(super) fn may_be_suspended(select: &SelectStmt) -> bool {
    let mut queries = select.with_clause().into_iter().flat_map(|with| with.ctes());
    queries.all(|it| matches!(it.ctequery(), Node::SelectStmt(_)))
}

impl Binder<'_> {
    /// Has the rows of a query's `FROM` carry their marks. Returns an array of those, if there are any.
    pub(super) fn mark_for_recheck(&self, select: &SelectStmt, plan: &mut Plan) -> Option<Expr> {
        // If a subquery locks, a sort or a join above it takes its rows at a pace of its own.
        let repeats = |it: &Plan| matches!(it.operator, Operator::Join(_) | Operator::Expand(..));
        let is_paced = !select.sort_clause().is_empty() || plan.contains(&repeats);
        if !plan.writes_or_locks() || self.has_locking_item && is_paced {
            return None;
        }
        let marked = with_marks(&self.database.schema, plan.clone(), Marks::ToRecheck).ok()?;
        let marks = Vec::from_iter((plan.width..marked.width).map(Expr::Column));
        *plan = marked;
        (!marks.is_empty()).then_some(Expr::Apply(Op::Array, marks))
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
