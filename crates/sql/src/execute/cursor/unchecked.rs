//! The locking clauses of a cursor's query whose rows no [recheck](super::recheck) answers for.
//!
//! PostgreSQL locks a row only when a fetch needs it, and leaves it out if the transaction has changed
//! it by then. Where no result carries the locked rows, we cannot tell which those are. So a write to
//! their table has each fetch refused that might still have locked one.

use shardline_value::Value;

use crate::catalog::{Oid, Schema};
use crate::plan::{Clause, Expr, Generator, JoinKind, Op, Operator, Plan, Slot, SubqueryKind};

/// The tables of those clauses, by when PostgreSQL takes their rows.
#[derive(Debug, Default)]
pub(super) struct UncheckedLocks {
    pub at_first_fetch: Vec<Oid>,
    at_each_fetch: Vec<Oid>,
}

/// What stands above a part of the plan.
#[derive(Clone, Copy, Default, PartialEq)]
struct Above {
    /// Something that no mark of a locked row passes.
    drops_marks: bool,
    /// Something that runs it again for each row, and is not itself run to its end at once.
    repeats: bool,
    /// Something that takes all its rows before it gives the first, and is not repeated.
    takes_all: bool,
    /// The same, even if it is repeated. That is enough for a query of `WITH`, which runs only once.
    drains: bool,
    sorts: bool,
}

impl Above {
    fn taking_all(self) -> Above {
        Above { takes_all: self.takes_all || !self.repeats, drains: true, ..self }
    }

    /// For a subquery, or the side of a join that only decides which rows pass.
    fn consulting(self, kind: SubqueryKind, is_correlated: bool) -> Above {
        let above = Above { drops_marks: true, repeats: self.repeats || is_correlated, ..self };
        if kind == SubqueryKind::Exists && is_correlated { above } else { above.taking_all() }
    }
}

impl UncheckedLocks {
    pub fn of(schema: &Schema, plan: &Plan) -> UncheckedLocks {
        let mut marked = Vec::new();
        if plan.rechecks() {
            plan.visit_exprs(&mut |expr| marked.extend(table_of_mark(expr)));
        }
        let (queries, read) = (Vec::new(), Vec::new());
        let mut search = Search { schema, marked, queries, read, found: UncheckedLocks::default() };
        search.visit(plan, Above::default());
        search.found
    }

    pub fn is_empty(&self) -> bool {
        self.tables().next().is_none()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Oid> {
        self.at_first_fetch.iter().chain(&self.at_each_fetch)
    }
}

struct Search<'a> {
    schema: &'a Schema,
    /// The tables whose rows some result carries.
    marked: Vec<Oid>,
    /// Those of `WITH`. Each is judged by what stands above its readers.
    queries: Vec<(Slot, &'a Plan)>,
    read: Vec<(Slot, Above)>,
    found: UncheckedLocks,
}

impl<'a> Search<'a> {
    fn visit_expr(&mut self, expr: &'a Expr, above: Above) {
        let Expr::Apply(op, arguments) = expr else { return };
        if let Op::Subquery(subquery) = op {
            self.visit(&subquery.plan, above.consulting(subquery.kind, !subquery.slots.is_empty()));
        }
        arguments.iter().for_each(|it| self.visit_expr(it, above));
    }

    fn visit(&mut self, plan: &'a Plan, above: Above) {
        match &plan.operator {
            Operator::With(slot) => {
                self.queries.push((*slot, &plan.inputs[0]));
                return self.visit(&plan.inputs[1], above);
            }
            Operator::Let(variables) => {
                for (slot, value) in variables {
                    let is_read = |it: &Plan| query_read_by(it) == Some(*slot);
                    match value {
                        Expr::Apply(Op::Subquery(query), _) if is_within(plan, is_read) => {
                            self.queries.push((*slot, &query.plan));
                        }
                        _ => self.visit_expr(value, above),
                    }
                }
            }
            other => other.exprs().into_iter().for_each(|it| self.visit_expr(it, above)),
        }
        if let Some(&(slot, query)) =
            self.queries.iter().rfind(|it| query_read_by(plan) == Some(it.0))
            && !self.read.contains(&(slot, above))
        {
            self.read.push((slot, above));
            self.visit(query, Above { takes_all: above.drains, ..above });
        }
        if let Operator::Scan(scan) = &plan.operator
            && let Some(clause) = scan.clause
        {
            let is_checked = !above.drops_marks && self.marked.contains(&scan.table);
            // A reference table does not tell whether a change came before the first fetch.
            let is_undated = above.sorts
                && clause == Clause::Subquery
                && self.schema.tables[&scan.table].is_reference();
            if !is_checked && !above.takes_all {
                self.found.at_each_fetch.push(scan.table);
            } else if !is_checked || is_undated {
                self.found.at_first_fetch.push(scan.table);
            }
        }
        for (number, input) in plan.inputs.iter().enumerate() {
            let above = match &plan.operator {
                Operator::Aggregate(_)
                | Operator::Distinct(_)
                | Operator::Intersect { .. }
                | Operator::Except { .. } => Above { drops_marks: true, ..above.taking_all() },
                Operator::Recurse { .. } => Above { drops_marks: true, ..above },
                Operator::Order(order) if order.keys.is_empty() => Above { sorts: true, ..above },
                Operator::Order(_) => Above { sorts: true, ..above.taking_all() },
                window @ Operator::Window(_) if !crate::bind::streams_window(window) => {
                    above.taking_all()
                }
                Operator::Join(join) if number > 0 => match join.kind {
                    // It was written as a correlated `EXISTS`, which PostgreSQL runs as such if it locks.
                    JoinKind::Semi | JoinKind::Anti => above.consulting(SubqueryKind::Exists, true),
                    _ => Above { repeats: above.repeats || !join.lateral.is_empty(), ..above },
                },
                _ => above,
            };
            self.visit(input, above);
        }
    }
}

/// A query of `WITH` may have been run first, into a variable.
fn query_read_by(plan: &Plan) -> Option<Slot> {
    match &plan.operator {
        Operator::CommonTable(slot) => Some(*slot),
        Operator::Expand(Generator::Rows, rows) if let [Expr::Variable(slot)] = rows[..] => {
            Some(slot)
        }
        _ => None,
    }
}

/// Unlike [`Plan::contains`], it looks into subqueries too.
pub(super) fn is_within(plan: &Plan, test: impl Fn(&Plan) -> bool) -> bool {
    let mut found = false;
    plan.visit_plans(&mut |it| found |= test(it));
    found
}

/// See `bind::recheck::mark_of`.
fn table_of_mark(expr: &Expr) -> Option<Oid> {
    use Expr::Constant;
    let Expr::Apply(Op::Array, parts) = expr else { return None };
    let [Constant(Value::Int(table)), Constant(Value::Bool(_)), Constant(Value::Bool(_)), ..] =
        parts[..]
    else {
        return None;
    };
    Some(Oid(table as u32))
}
