//! Working out rows that nobody has fetched yet, and keeping their effects from showing early.

use std::rc::Rc;

use shardline_value::{Result, Value};

use crate::execute::{Flow, Frame, Run, Sink};
use crate::plan::{Plan, tables_changed, tables_used};
use crate::session::ReadsAhead;
use crate::{Cursor, DrawnAhead, refuse};

impl Run {
    /// Runs all of a query of which only `asked` rows are wanted so far, as for a cursor. The others
    /// may never be fetched, so a function that would write for them is refused.
    async fn read_ahead(
        &self,
        frame: &Frame<'_>,
        plan: &Plan,
        mut asked: usize,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let outer = self.cursors.is_ahead();
        scopeguard::defer!(self.cursors.state().is_ahead.set(outer));
        self.cursors.state().is_ahead.set(outer || asked == 0);
        let mut count = |row: &[Value]| {
            asked = asked.saturating_sub(1);
            self.cursors.state().is_ahead.set(outer || asked == 0);
            sink(row)
        };
        self.stream(frame, plan, &mut count).await
    }

    /// The same, but `currval` does not show the numbers that it draws for the other rows.
    pub async fn draw_ahead(
        &self,
        frame: &Frame<'_>,
        plan: &Plan,
        asked: usize,
        sink: Sink<'_>,
    ) -> Flow<DrawnAhead> {
        // PostgreSQL too runs a write to its end.
        if plan.writes_anywhere() {
            return self.stream(frame, plan, sink).await.map(|_| DrawnAhead::default());
        }
        let before = self.draws.last_numbers().clone();
        let (mut known, mut count, mut drawn) = (before.clone(), 0, DrawnAhead::default());
        let mut note = |row: &[Value]| {
            count += 1;
            self.note_drawn(&mut known, count, &mut drawn);
            sink(row)
        };
        let earlier = self.cursors.state().tables_read_ahead.take();
        let outcome = self.read_ahead(frame, plan, asked, &mut note).await;
        let tables = self.cursors.state().tables_read_ahead.replace(earlier);
        outcome?;
        if self.cursors.is_ahead() {
            self.cursors.state().tables_read_ahead.borrow_mut().extend(tables);
        } else if !tables.is_empty() {
            let reads = Rc::new(ReadsAhead { tables, is_outdated: false.into() });
            let mut watched = self.backend()?.reads_ahead.borrow_mut();
            watched.retain(|it| it.strong_count() > 0);
            watched.push(Rc::downgrade(&reads));
            drawn.reads = Some(reads);
        }
        self.note_drawn(&mut known, count + 1, &mut drawn);
        drawn.has_effects = !drawn.numbers.is_empty();
        self.forget_drawn_since(before);
        drawn.catch_up(asked, &mut self.draws.last_numbers());
        Ok(drawn)
    }

    /// After a cursor has moved.
    pub fn catch_up_with(&self, cursor: &mut Cursor) {
        cursor.catch_up(&mut self.draws.last_numbers());
    }

    /// Comes before a function's statement. Without a plan it has some other effect.
    #[inline]
    pub fn check_asked_for(&self, plan: Option<&Plan>, is_stable: bool) -> Result<()> {
        if !self.cursors.is_ahead() {
            self.outdate_reads_ahead(plan);
            return Ok(());
        }
        let Some(plan) = plan.filter(|plan| !plan.writes_anywhere()) else {
            refuse!("a function that writes, for rows that have not been fetched yet,");
        };
        if !is_stable {
            self.cursors
                .state()
                .tables_read_ahead
                .borrow_mut()
                .extend(tables_used(&self.database(), plan));
        }
        Ok(())
    }

    /// If so, every statement must begin here, where its writes can be noted.
    pub(crate) fn has_reads_ahead(&self) -> bool {
        self.session.backend().is_some_and(|backend| !backend.reads_ahead.borrow().is_empty())
            || self.has_unchecked_locks()
    }

    /// Comes before any statement. One without a plan may change any table.
    pub(crate) fn outdate_reads_ahead(&self, plan: Option<&Plan>) {
        plan.inspect(|plan| self.outdate_unchecked_locks(plan));
        let Some(backend) = self.session.backend() else { return };
        let mut watched = backend.reads_ahead.borrow_mut();
        if watched.is_empty() {
            return;
        }
        let changed = plan.map(|plan| tables_changed(&self.database(), plan));
        watched.retain(|reads| {
            let Some(reads) = reads.upgrade() else { return false };
            let is_hit = |changed: &Vec<_>| changed.iter().any(|it| reads.tables.contains(it));
            reads.is_outdated.set(changed.as_ref().is_none_or(is_hit));
            !reads.is_outdated.get()
        });
    }
}
