//! Runs a session's scripts as jobs of the transaction layer: routing, admission, retries and commit.
//!
//! It reads no messages and writes none. All that it knows of the client is whether it has hung up.

mod backfill;
mod commit;
mod procedure;
mod script;

pub use commit::{ROUND_TRIPS, outcome_of};
pub use script::{Dispatch, Then};

use std::mem::take;

use shardline_sql::{Query, Reply, Script};
use shardline_value::SqlState;

use self::procedure::finish_procedure;
use crate::batch::SETTERS_MAX;
use crate::session::transaction::Transaction;
use crate::wire::Status;

/// Runs a script and whatever it leaves to be done, and brings the session up to date. Its first
/// `implicit` statements came outside a block. The reply is filled in place, since each future that
/// returned it would copy it twice.
pub async fn run_to_end(
    dispatch: &mut Dispatch<'_, '_>,
    script: &mut Script,
    then: Then,
    implicit: usize,
    reply: &mut Reply,
) {
    dispatch.session.backend.request.borrow_mut().cursors = take(&mut dispatch.session.cursors);
    script.commits = then == Then::Commit;
    script.may_leave_backfill = script.commits && dispatch.session.transaction.is_unstarted();
    let Transaction { status, has_several, .. } = dispatch.session.transaction;
    let is_alone = script.may_leave_backfill && script.len() == 1 && !has_several;
    dispatch.session.backend.procedure.is_alone.set(is_alone && status == Status::Idle);
    dispatch.session.backend.procedure.top_level.set(if has_several { 0 } else { implicit });
    // It reads nothing, and changes nothing that another session sees.
    if script.session.modes.read_only
        && dispatch.session.backend.procedure.is_alone.get()
        && script.queries(0).any(Query::is_discard_temp)
    {
        script.session.modes.read_only = false;
    }
    dispatch.run_transaction(script, then, reply).await;
    // A job that is stopped gives no outcomes, but those of its first `set_config`s are known.
    if script.timeout.is_some()
        && reply.outcomes.is_empty()
        && reply.error.as_ref().is_some_and(|it| it.code == SqlState::QUERY_CANCELED)
    {
        reply.outcomes = dispatch.session.foresee(script, SETTERS_MAX.min(script.len() - 1)).1;
    }
    if dispatch.session.backend.procedure.goes_on(reply.error.is_none()) {
        Box::pin(finish_procedure(dispatch, script, reply)).await;
    }
    if let Some(backfill) = reply.backfill.filter(|_| reply.error.is_none()) {
        reply.error = Box::pin(backfill::backfill(dispatch, backfill)).await.err();
    }
    dispatch.session.cursors = dispatch.session.backend.request.take().cursors;
    // A lone statement answers for its commit too.
    let is_lone = script.len() == 1 && dispatch.session.transaction.status == Status::Idle;
    // What may have committed keeps its locks: its client may find that it has, and go on.
    let has_failed = reply.error.is_some() && !dispatch.session.transaction.is_outcome_unknown();
    if has_failed && (reply.outcomes.is_empty() || is_lone) {
        dispatch.session.backend.lose_answer();
    }
    dispatch.session.backend.end_step();
    dispatch.session.transaction.has_deferred_events |= reply.has_deferred_events;
    dispatch.session.adopt_session(reply);
}
