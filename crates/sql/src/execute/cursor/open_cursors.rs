//! What a session's open cursors forbid, or must learn of, while other statements run.

use std::cell::RefCell;
use std::rc::Rc;

use shardline_value::Result;

use super::unchecked::{UncheckedLocks, is_within};
use crate::bail;
use crate::cache::Database;
use crate::catalog::Oid;
use crate::execute::{Run, Unfetched};
use crate::plan::{Action, Expr, Op, Operator, Plan, tables_changed};

/// The tables under a cursor.
#[derive(Debug, Default)]
pub struct CursorTables {
    /// Those that its own query reads. Not partitions, since a plan has those that PostgreSQL prunes.
    scanned: Vec<Oid>,
    unchecked: UncheckedLocks,
    is_outdated: bool,
}

/// Comes before a cursor or a loop is opened. PostgreSQL runs a correlated subquery of the select
/// list at each fetch, and its locking clause then leaves out what the transaction has changed since.
pub(crate) fn refuse_locks_at_each_fetch(plan: &Plan) -> Result<()> {
    let locks = |expr: &Expr| {
        let mut found = false;
        if let Expr::Apply(Op::Subquery(subquery), _) = expr
            && !subquery.slots.is_empty()
        {
            subquery.plan.visit_plans(&mut |it| {
                found |= matches!(&it.operator, Operator::Scan(scan) if scan.clause.is_some());
            });
        }
        found
    };
    let selects_locks = |it: &Plan| {
        matches!(it.operator, Operator::Project(_) | Operator::Values(_) | Operator::Expand(..))
            && it.operator.exprs().into_iter().any(|expr| expr.contains(&locks))
    };
    if plan.contains(&selects_locks) && !plan.writes_anywhere() {
        crate::refuse!(
            "a cursor or a loop that selects a correlated subquery with a locking clause"
        );
    }
    Ok(())
}

impl CursorTables {
    pub(crate) fn of(database: &Database, plan: &Plan) -> CursorTables {
        let mut tables = CursorTables::default();
        // PostgreSQL too runs a write to its end.
        if plan.writes_anywhere() {
            return tables;
        }
        tables.unchecked = UncheckedLocks::of(&database.schema, plan);
        plan.visit_plans(&mut |part| {
            let Operator::Scan(scan) = &part.operator else { return };
            let table = &database.schema.tables[&scan.table];
            tables.scanned.extend(table.partition_of.is_none().then_some(scan.table));
        });
        tables
    }

    /// Comes before each fetch.
    pub(crate) fn start(&mut self) -> Result<()> {
        if self.is_outdated {
            crate::refuse!("a fetch after a write to a table in which its subquery locks rows");
        }
        self.unchecked.at_first_fetch.clear();
        Ok(())
    }

    /// Comes at the commit of a held cursor, which then needs no table.
    pub(crate) fn release(&mut self) {
        *self = CursorTables { is_outdated: self.is_outdated, ..Default::default() };
    }
}

impl Run {
    /// For a loop that is being opened. Writes are noted in the result, if it has any to fear.
    pub(crate) fn watch_loop(&self, plan: &Plan) -> Option<Rc<RefCell<CursorTables>>> {
        let locks =
            |it: &Plan| matches!(&it.operator, Operator::Scan(scan) if scan.clause.is_some());
        let has_locks = is_within(plan, locks);
        let mut unchecked = has_locks.then(|| UncheckedLocks::of(&self.database().schema, plan))?;
        // Its first fetch follows at once.
        unchecked.at_first_fetch.clear();
        (!unchecked.is_empty()).then(|| {
            let tables = Rc::new(RefCell::new(CursorTables { unchecked, ..Default::default() }));
            let mut loops = self.cursors.state().loops.borrow_mut();
            loops.retain(|it| it.strong_count() > 0);
            loops.push(Rc::downgrade(&tables));
            tables
        })
    }

    fn visit_open_cursors(&self, mut visit: impl FnMut(&mut CursorTables)) {
        if let Some(state) = self.cursors.0.get() {
            let loops = state.loops.borrow();
            loops.iter().filter_map(|it| it.upgrade()).for_each(|it| visit(&mut it.borrow_mut()));
        }
        let mut visit = |it: &mut Unfetched| visit(&mut it.tables);
        if let Some(state) = self.cursors.0.get() {
            state.open.borrow_mut().unfetched().for_each(&mut visit);
        }
        if let Some(backend) = self.session.backend() {
            backend.request.borrow_mut().cursors.unfetched().for_each(&mut visit);
            backend.reply.borrow_mut().unfetched.values_mut().for_each(visit);
        }
    }

    pub(crate) fn has_unchecked_locks(&self) -> bool {
        let mut found = false;
        self.visit_open_cursors(|it| found |= !it.unchecked.is_empty());
        found
    }

    /// Comes before any statement that has a plan.
    pub(crate) fn outdate_unchecked_locks(&self, plan: &Plan) {
        if !self.has_unchecked_locks() {
            return;
        }
        let mut only_inserts = true;
        plan.visit_plans(&mut |it| {
            if let Operator::Write(write) = &it.operator {
                only_inserts &= matches!(write.action, Action::Insert | Action::InsertOrSkip(_));
            }
        });
        if !only_inserts {
            let changed = tables_changed(&self.database(), plan);
            self.visit_open_cursors(|it| {
                it.is_outdated |= it.unchecked.tables().any(|table| changed.contains(table));
            });
        }
    }

    /// PostgreSQL would go on to read the table. `command` completes "cannot".
    pub fn check_no_cursor_over(&self, table: Oid, command: &str) -> Result<()> {
        let mut is_used = false;
        self.visit_open_cursors(|it| is_used |= it.scanned.contains(&table));
        if is_used && let Some(table) = self.database().schema.tables.get(&table) {
            let name = &table.name;
            bail!(
                OBJECT_IN_USE,
                "cannot {command} \"{name}\" because it is being used by active queries in this session"
            );
        }
        Ok(())
    }
}
