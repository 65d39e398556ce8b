//! Runs a session's scripts as jobs of the transaction layer: routing, admission, retries and commit.
//!
//! It reads no messages and writes none. All that it knows of the client is whether it has hung up.

mod backfill;
mod columns;
mod commit;
mod pass;
mod procedure;
mod script;

pub use commit::{ROUND_TRIPS, outcome_of};
pub use pass::Pass;
pub use script::{Dispatch, Then};

use std::mem::{swap, take};

use shardline_sql::{LocalRequest, Query, Reply, Script};

use self::procedure::finish_procedure;
use crate::refusal;
use crate::session::Session;
use crate::session::transaction::{CommitState, Transaction};
use crate::wire::Status;

impl Dispatch<'_, '_> {
    /// Comes before [`Dispatch::run_transaction`]. The first `implicit` statements came outside a block.
    #[inline(always)]
    pub fn begin(
        &mut self,
        script: &mut Script,
        request: &mut LocalRequest,
        then: Then,
        implicit: usize,
    ) {
        let Session { backend, transaction, cursors, .. } = &mut *self.session;
        let mut lent = backend.request.borrow_mut();
        swap(&mut lent.cursors, cursors);
        if !request.rows_asked.is_empty() || request.resumed.is_some() {
            (lent.rows_asked, lent.resumed) =
                (take(&mut request.rows_asked), request.resumed.take());
            lent.paged_since = request.paged_since.take();
            if let Some(time) = lent.paged_since {
                script.session.context.statement_start = time;
            }
        }
        script.commits = then == Then::Commit;
        script.may_leave_backfill = script.commits && transaction.is_unstarted();
        let Transaction { status, has_several, .. } = *transaction;
        let is_alone = script.may_leave_backfill
            && script.len() == 1
            && !has_several
            && status == Status::Idle;
        backend.procedure.is_alone.set(is_alone);
        backend.procedure.top_level.set(if has_several { 0 } else { implicit });
        // It reads nothing, and changes nothing that another session sees.
        if script.session.modes.read_only
            && is_alone
            && script.queries(0).any(Query::is_discard_temp)
        {
            script.session.modes.read_only = false;
        }
    }

    /// Runs the further transactions that a statement needs.
    pub async fn follow_up(&mut self, script: &mut Script, reply: &mut Reply) {
        if self.session.backend.procedure.has_more() {
            finish_procedure(self, script, reply).await;
        }
        let Some(backfill) = reply.backfill else { return };
        if reply.error.is_none() {
            if backfill.outlasts_failure() {
                self.session.adopt_audited_events(reply);
                self.session.audit_commit();
            }
            reply.error = backfill::backfill(self, backfill).await.err();
        } else if self.session.transaction.is_outcome_unknown() {
            // If the index has been declared, it is dropped as abandoned.
            self.session.transaction.commit = CommitState::Requested;
            reply.error = Some(refusal::left_unfinished());
        }
    }

    /// The next statement would otherwise be run in vain by the old schema, and skip serial numbers.
    pub async fn learn_own_change(&self) {
        _ = tokio::time::timeout(ROUND_TRIPS, self.session.frontend.client.fresh_catalog()).await;
    }

    /// Brings the session up to date after a script of so many statements.
    #[inline(always)]
    pub fn end(&mut self, statements: usize, reply: &mut Reply) {
        let Session { backend, transaction, cursors, .. } = &mut *self.session;
        let mut lent = backend.request.borrow_mut();
        swap(&mut lent.cursors, cursors);
        lent.rows_asked.clear();
        lent.paged_since = None;
        lent.resumed = None;
        drop(lent);
        // A lone statement answers for its commit too.
        let is_lone = statements == 1 && transaction.status == Status::Idle;
        // What may have committed keeps its locks: its client may find that it has, and go on.
        let has_failed = reply.error.is_some() && !transaction.is_outcome_unknown();
        if has_failed && (reply.outcomes.is_empty() || is_lone) {
            backend.lose_answer();
        }
        backend.end_step();
        transaction.has_deferred_events |= reply.has_deferred_events;
        self.session.adopt_session(reply);
    }
}
