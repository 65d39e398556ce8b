//! `FOR UPDATE` and `FOR SHARE`: which tables they lock, and the rights that this needs.

use std::mem::{replace, take};

use pg_raw_parse::Node;
use pg_raw_parse::nodes::SelectStmt;
use pg_raw_parse::raw::{LockClauseStrength, LockWaitPolicy};
use shardline_store::Mode;
use shardline_value::Result;

use super::from::Source;
use super::recheck::{mark_of, streams_window};
use super::{Binder, Rows};
use crate::access::Privilege;
use crate::catalog::{Oid, Schema, Table, View};
use crate::plan::{
    Clause, Expr, Intent, JoinKind, LockRows, Operator, Order, Plan, Slot, Wait, Write,
};
use crate::{bail, refuse};

/// A table whose rows an item of `FROM` shows. Those of a `WITH` query are never locked.
pub struct Lockable {
    table: Oid,
    /// What the query names to reach it: the table, or a view.
    named: Oid,
    /// Whether the owners of the views in between may lock what those read.
    owners_may: Result<()>,
}

#[derive(Clone)]
pub struct LockingClause {
    /// Those after `OF`.
    items: Vec<String>,
    mode: Mode,
    wait: Wait,
}

impl Binder<'_> {
    pub(super) fn add_lockable(&mut self, table: Oid) {
        self.lockables.push(Lockable { table, named: table, owners_may: Ok(()) });
    }

    pub(super) fn add_lockable_view(&mut self, view: &View, inner: Vec<Lockable>) {
        let (schema, is_invoker, view) = (&self.database.schema, view.is_invoker, view.id);
        if is_invoker {
            let through =
                |it: &Lockable| Lockable { table: it.table, named: view, owners_may: Ok(()) };
            self.lockables.extend(inner.iter().map(through));
            return self.lockables.extend(inner);
        }
        let rights = self.database.rights(schema.access.owner_of(view));
        self.lockables.extend(inner.into_iter().map(|it| {
            let may = || rights.require(schema, &[(it.named, Privilege::Update)]);
            Lockable { named: view, owners_may: it.owners_may.and_then(|()| may()), ..it }
        }));
    }

    /// A query that the clauses of those around it do not reach.
    pub(super) fn unlocked_query(&mut self, query: Node) -> Result<Rows> {
        let (count, rows) = (self.lockables.len(), self.query(query, &[])?);
        self.lockables.truncate(count);
        Ok(rows)
    }

    /// Binds a query's `FROM` under its locking clauses. Also returns the columns that hold the marks
    /// of the rows to lock, if it skips locked ones.
    pub(super) fn locked_sources(&mut self, select: &SelectStmt) -> Result<(Source, Vec<usize>)> {
        let outer = replace(&mut self.locking, locking_clauses(select));
        let source = self.sources(None, select.from_clause());
        let (clauses, mut source) = (replace(&mut self.locking, outer), source?);
        let is_known =
            |item: &&String| source.names.iter().any(|it| it.table.as_ref() == Some(item));
        if let Some(item) = clauses.iter().flat_map(|it| &it.items).find(|it| !is_known(it)) {
            bail!(
                UNDEFINED_TABLE,
                "relation \"{item}\" in FOR UPDATE clause not found in FROM clause"
            );
        }
        self.has_locking_clause |= !clauses.is_empty();
        self.note_joined_locks(select, &source.plan);
        let width = source.plan.width;
        if clauses.iter().any(|clause| clause.wait == Wait::Skip) {
            source.plan = with_marks(&self.database.schema, source.plan, Marks::ToLock)?;
        }
        let marks = (width..source.plan.width).collect();
        Ok((source, marks))
    }

    /// Applies the clauses to one item of `FROM`, whose lockables begin at `first`.
    pub(super) fn lock_item(&mut self, first: usize, source: &mut Source) -> Result<()> {
        self.note_locking_subquery(&mut source.plan);
        let name = source.names.first().and_then(|it| it.table.as_ref());
        for LockingClause { items, mode, wait } in &self.locking.clone() {
            if !items.is_empty() && !name.is_some_and(|name| items.contains(name)) {
                continue;
            }
            for table in Vec::from_iter(self.lockables[first..].iter().map(|it| it.table)) {
                self.narrow_for_locking(&mut source.plan, table)?;
            }
            for lockable in &self.lockables[first..] {
                if !self.is_defining() {
                    lockable.owners_may.clone()?;
                }
                let access = &self.database.schema.access;
                self.needs.push(access.at_least(lockable.named, Privilege::Update));
                for table in self.database.schema.family(lockable.table) {
                    lock_scans(
                        &mut source.plan,
                        &self.database.schema.tables[&table],
                        *mode,
                        *wait,
                    );
                }
            }
            // PostgreSQL moves the clause into a subquery that sorts or limits.
            if source.plan.contains(&|it| matches!(it.operator, Operator::Order(_))) {
                self.note_locking_subquery(&mut source.plan);
            }
        }
        Ok(())
    }

    /// Has the scans that find the rows for some writes take no stronger locks than those need.
    pub(super) fn fit_write_locks<'w>(
        &self,
        input: &mut Plan,
        mut writes: impl Iterator<Item = &'w Write>,
    ) {
        let schema = &self.database.schema;
        if writes.all(|write| write.lock_mode(schema) == Mode::Update) {
            lock_for_update(schema, input);
        }
    }

    /// Sorts a plan's rows, and locks those that the limit lets through.
    pub(super) fn lock_rows(&mut self, plan: Plan, marks: Vec<usize>, order: Order) -> Plan {
        // Reading more candidates means reading them all again, and telling the new by their marks.
        let repeats_rows =
            |it: &Plan| matches!(it.operator, Operator::Join(_) | Operator::Expand(..));
        let candidates =
            (order.count != Expr::NULL && plan.is_repeatable() && !plan.contains(&repeats_rows))
                .then(|| self.slots.take());
        let count = candidates.map_or(Expr::NULL, Expr::Variable);
        let first = Order { count, offset: Expr::NULL, ..order.clone() };
        let plan = plan.then(Operator::Order(Box::new(first)));
        plan.then(Operator::LockRows(Box::new(LockRows { marks, order, candidates })))
    }
}

fn lock_for_update(schema: &Schema, plan: &mut Plan) {
    if let Operator::Scan(scan) = &mut plan.operator
        && scan.mode == Mode::Exclusive
        && scan.clause.is_none()
        && !schema.tables[&scan.table].is_reference()
    {
        scan.mode = Mode::Update;
    }
    plan.inputs.iter_mut().for_each(|input| lock_for_update(schema, input));
}

fn locking_clauses(select: &SelectStmt) -> Vec<LockingClause> {
    let clauses = select.locking_clause().iter().map(|clause| {
        let items = clause.locked_rels().iter().filter_map(|item| match item {
            Node::RangeVar(item) => item.relname().map(String::from),
            _ => None,
        });
        LockingClause {
            items: items.collect(),
            mode: match clause.strength {
                LockClauseStrength::LCS_FORKEYSHARE => Mode::Exists,
                LockClauseStrength::LCS_FORSHARE => Mode::Shared,
                LockClauseStrength::LCS_FORNOKEYUPDATE => Mode::Update,
                _ => Mode::Exclusive,
            },
            wait: match clause.wait_policy {
                LockWaitPolicy::LockWaitSkip => Wait::Skip,
                LockWaitPolicy::LockWaitError => Wait::Fail,
                _ => Wait::Block,
            },
        }
    });
    clauses.collect()
}

/// Every read already takes the lock that `FOR KEY SHARE` asks for.
fn lock_scans(plan: &mut Plan, table: &Table, mode: Mode, wait: Wait) {
    if let Operator::Scan(scan) = &mut plan.operator
        && scan.table == table.id
    {
        (scan.wait, scan.clause) = (scan.wait.max(wait), Some(Clause::Own));
        match mode {
            Mode::Exists if scan.intent == Intent::Read => scan.intent = Intent::KeyShare,
            Mode::Exists | Mode::KeyShare => {}
            Mode::Shared => scan.intent = Intent::Share,
            Mode::Update if scan.mode != Mode::Exclusive && !table.is_reference() => {
                (scan.mode, scan.intent) = (Mode::Update, Intent::Write)
            }
            Mode::Escrow | Mode::Update | Mode::Exclusive => {
                (scan.mode, scan.intent) = (Mode::Exclusive, Intent::Write)
            }
        }
    }
    let skipped = unlocked_inputs(plan);
    plan.inputs.iter_mut().skip(skipped).for_each(|input| lock_scans(input, table, mode, wait));
}

/// How many of its first inputs a locking clause does not reach. A query of `WITH` is never locked.
pub(super) fn unlocked_inputs(plan: &Plan) -> usize {
    usize::from(plan.is_fence() || matches!(plan.operator, Operator::With(_)))
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Marks<'a> {
    /// For each scan that skips locked rows, and is under no `LockRows` yet.
    ToLock,
    /// For each scan that locks, and each reader of these queries of `WITH`.
    ToRecheck(&'a [Slot]),
}

/// Whether [`with_marks`] can take marks through it.
fn passes_rows_on(operator: &Operator) -> bool {
    use Operator::{Append, Barrier, Expand, Filter, Join, Let, LockRows, Order, Project, With};
    streams_window(operator)
        || matches!(
            operator,
            Filter(_)
                | Barrier(_)
                | Order(_)
                | Let(_)
                | LockRows(_)
                | With(_)
                | Project(_)
                | Append
                | Join(_)
                | Expand(..)
        )
}

/// Adds a column at the end for each of some scans.
pub(super) fn with_marks(schema: &Schema, mut plan: Plan, marks: Marks) -> Result<Plan> {
    let width = plan.width;
    if let Marks::ToRecheck(queries) = marks {
        if let Some(mark) = mark_of(schema, &plan, queries) {
            return Ok(plan.project((0..width).map(Expr::Column).chain([mark]).collect()));
        } else if !passes_rows_on(&plan.operator) {
            return Ok(plan);
        } else if let Operator::With(_) = plan.operator {
            plan.inputs[1] = with_marks(schema, plan.inputs[1].clone(), marks)?;
            return Ok(Plan { width: plan.inputs[1].width, ..plan });
        }
    }
    match &mut plan.operator {
        Operator::LockRows(_) if marks == Marks::ToLock => return Ok(plan),
        Operator::Scan(scan) if scan.wait == Wait::Skip => {
            if schema.tables[&scan.table].is_reference() {
                refuse!("SKIP LOCKED on a reference table");
            }
            scan.wanted.push(true);
            return Ok(Plan { width: width + 1, ..plan });
        }
        _ => {}
    }
    let before = Vec::from_iter(plan.inputs.iter().map(|input| input.width));
    let inputs = take(&mut plan.inputs).into_iter().map(|input| with_marks(schema, input, marks));
    plan.inputs = inputs.collect::<Result<_>>()?;
    let added = Vec::from_iter(plan.inputs.iter().zip(&before).map(|(it, was)| it.width - was));
    if added.iter().all(|&count| count == 0) {
        return Ok(plan);
    }
    plan.width += added.iter().sum::<usize>();
    let first_marks = before[0]..before[0] + added[0];
    match &mut plan.operator {
        Operator::Barrier(_)
        | Operator::Filter(_)
        | Operator::Order(_)
        | Operator::Let(_)
        | Operator::LockRows(_) => {}
        Operator::With(_) if added[0] == 0 => {}
        Operator::Project(exprs) => exprs.extend(first_marks.map(Expr::Column)),
        Operator::Append => {
            plan.width = width + added[0].max(added[1]);
            let padded = |input: Plan| {
                let columns =
                    (0..input.width).map(Expr::Column).chain(std::iter::repeat(Expr::NULL));
                input.project(columns.take(plan.width).collect())
            };
            plan.inputs = take(&mut plan.inputs).into_iter().map(padded).collect();
        }
        Operator::Join(join)
            if marks == Marks::ToLock
                && (join.kind == JoinKind::Full || join.kind == JoinKind::Left && added[1] > 0) =>
        {
            refuse!("SKIP LOCKED on the nullable side of an outer join")
        }
        Operator::Window(_) if marks == Marks::ToLock => {
            refuse!("SKIP LOCKED over rows that are grouped or combined")
        }
        // These put more columns behind those of their first input.
        Operator::Join(_) | Operator::Expand(..) | Operator::Window(_) => {
            let moved = |it| Expr::Column(if it < before[0] { it } else { it + added[0] });
            if let Operator::Join(join) = &mut plan.operator {
                join.conditions = take(&mut join.conditions)
                    .into_iter()
                    .map(|it| it.with_columns(moved))
                    .collect();
            }
            let marks = first_marks.chain(width + added[0]..plan.width).map(Expr::Column);
            let columns = (0..width).map(moved).chain(marks).collect();
            return Ok(plan.project(columns));
        }
        _ => refuse!("SKIP LOCKED over rows that are grouped or combined"),
    }
    Ok(plan)
}
