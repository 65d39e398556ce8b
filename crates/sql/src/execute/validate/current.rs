//! The schema that a job goes by, which its own statements may change under its plans.

use std::rc::Rc;

use shardline_value::{Result, Value};

use crate::cache::{Database, Relation};
use crate::catalog::Oid;
use crate::error;
use crate::execute::{Frame, Run};
use crate::plan::{Operator, Plan, RowPlan, Write};

impl Run {
    /// As the current role sees it, by the current search path.
    #[inline(always)]
    pub fn database(&self) -> Rc<Database> {
        self.view
            .database
            .borrow()
            .seen_by(self.view.acting.get(), &self.session.assigned().current)
    }

    #[inline(always)]
    pub fn frame(&self, variables: Vec<Value>) -> Frame<'_> {
        let frame = self.session.frame(variables);
        frame.schema_changes.set(self.view.schema_changes.get());
        frame
    }

    /// Whether the schema has changed since this was last asked of the frame, or since it was made.
    pub fn has_outdated(&self, frame: &Frame) -> bool {
        frame.schema_changes.replace(self.view.schema_changes.get())
            != self.view.schema_changes.get()
    }

    /// Fails if the plans that were made along with the frame are for an earlier form of a table.
    #[inline]
    pub(crate) fn check_current(&self, frame: &Frame, table: Oid) -> Result<()> {
        let planned_at = frame.schema_changes.get();
        let is_altered =
            |it| self.view.altered_at.borrow().get(&it).is_some_and(|&at| at > planned_at);
        if planned_at != self.view.schema_changes.get()
            && (is_altered(Some(table)) || is_altered(None))
        {
            let message = "cannot use a table in the statement that has changed the schema";
            return Err(error!(OBJECT_IN_USE, "{message}").unlike_postgresql());
        }
        Ok(())
    }

    /// The same for every table in a plan.
    #[inline]
    pub(crate) fn check_plan_current(&self, frame: &Frame, plan: &Plan) -> Result<()> {
        let mut tables = Vec::new();
        if frame.schema_changes.get() != self.view.schema_changes.get() {
            plan.visit_plans(&mut |plan| match &plan.operator {
                Operator::Scan(scan) => tables.push(scan.table),
                Operator::Write(write) => tables.push(write.table),
                _ => {}
            });
        }
        tables.into_iter().try_for_each(|table| self.check_current(frame, table))
    }

    pub(crate) fn relation(&self, frame: &Frame, table: Oid) -> Result<Rc<Relation>> {
        self.check_current(frame, table)?;
        self.view.database.borrow().relation(table)
    }

    pub(crate) fn row_plan(&self, frame: &Frame, table: Oid) -> Result<Rc<RowPlan>> {
        self.check_current(frame, table)?;
        self.view.database.borrow().row_plan(table)
    }

    /// See [`Database::row_plan_of`].
    pub(crate) fn row_plan_of(&self, frame: &Frame, write: &Write) -> Result<Rc<RowPlan>> {
        Ok(self.row_plan(frame, write.table)?.under_policies_of(write))
    }

    /// A change of the catalog waits as it commits, and only a gateway can limit that wait.
    pub(crate) fn check_commit_can_time_out(&self) -> Result<()> {
        if self.here.is_some() && self.settings().lock_timeout.is_some() {
            self.backend()?;
        }
        Ok(())
    }

    pub(crate) fn reload_schema(&self) -> Result<()> {
        let database = self.engine.database(&self.txn.catalog(), self.settings().database)?;
        let database = self.with_latest_rights(database);
        let before = self.view.database.replace(database.clone());
        if database.stamp != before.stamp {
            self.view.schema_changes.update(|count| count + 1);
            let tables = before.schema.tables_altered_by(&database.schema).into_iter().map(Some);
            let is_kept = before.schema.has_types_and_routines_kept_by(&database.schema);
            let altered = tables.chain((!is_kept).then_some(None));
            self.view
                .altered_at
                .borrow_mut()
                .extend(altered.map(|it| (it, self.view.schema_changes.get())));
        }
        Ok(())
    }
}
