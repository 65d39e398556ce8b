//! The commit of a transaction that has run on this node.
//!
//! Nothing can have committed until the transaction is handed to its coordinator, so every wait up
//! to then can be interrupted. From then on the client is told the outcome, whatever it asks for.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, ready};
use std::time::Duration;

use shardline_sql::Script;
use shardline_transaction::{Abort, Failure, Interactive, PartitionId, Phases, Request};
use shardline_value::Result;

use crate::refusal;
use crate::session::Session;
use crate::session::transaction::CommitState;
use crate::watch::{Peer, Watch};

/// Added to `lock_timeout` for a wait that also has round trips, which that must not count.
pub const ROUND_TRIPS: Duration = Duration::from_millis(500);

pub async fn finish_block(
    session: &mut Session<'_>,
    peer: &mut dyn Peer,
    mut block: Interactive,
) -> Result<()> {
    let draft = block.catalog().filter(|_| session.transaction.has_deferred_events);
    let validation = draft.map(|it| (it.version, Script::new(session.for_job())));
    let (backend, settings) = (&*session.backend, &session.settings.current);
    let mut watch = Watch::new(peer, backend, settings.statement_timeout);
    let lock_timeout = settings.lock_timeout;
    let longer = lock_timeout.map(|limit| limit + ROUND_TRIPS);
    let transaction = &mut session.transaction;
    transaction.commit = CommitState::Requested;
    let (commit, phases) = (&mut transaction.commit, &mut transaction.timing.phases);
    let mut failed = |failure: Failure| {
        *commit = CommitState::after(&failure);
        refusal::failed(failure)
    };

    // It subscribes in another transaction, which must not have to wait for the commit's locks.
    let mut work = None;
    if backend.has_commit_work() {
        work = Some(wait(&mut watch, longer, backend.begin_commit()).await??);
    }
    wait(&mut watch, None, block.save_for_commit()).await?.map_err(&mut failed)?;
    wait(&mut watch, lock_timeout, block.lock_for_commit()).await?.map_err(&mut failed)?;
    let is_read_only = work.as_ref().is_some_and(|it| it.is_read_only() || block.reads_snapshot());
    if let Some(work) = work.as_mut().filter(|_| !is_read_only)
        && let Some(job) = work.last_job()
    {
        let reply = wait(&mut watch, longer, block.step(job)).await?;
        work.finished(&reply.map_err(&mut failed)?)?;
    }
    if let Some((_, script)) = &validation {
        let held = wait(&mut watch, longer, block.hold_catalog(script.encode())).await?;
        held.map_err(&mut failed)?;
    }
    // Two changes of the schema could each have read that the other's object is absent.
    if let Some((draft, script)) = validation
        && wait(&mut watch, longer, block.lock_out_changes(draft)).await?.map_err(&mut failed)?
    {
        wait(&mut watch, longer, block.step(script.encode())).await?.map_err(&mut failed)?;
    }
    wait(&mut watch, longer, block.publish_changes()).await?.map_err(&mut failed)?;

    block.commit_timed(phases).await.map_err(&mut failed)?;
    let Some(mut work) = work else { return Ok(()) };
    // With no writes, its notifications are all that it commits. So they go last, and only once.
    if is_read_only && let Some(job) = work.last_job() {
        let request = session.frontend.client.submit(PartitionId::SYSTEM, job);
        let reply = outcome_of(request, watch.limit(longer), phases).await?;
        work.finished(&reply.map_err(failed)?)?;
    }
    // This waits only for the session's own notifications, and cannot undo the commit.
    _ = wait(&mut watch, longer, work.committed()).await;
    Ok(())
}

async fn wait<F: Future>(
    watch: &mut Watch<'_>,
    lock_timeout: Option<Duration>,
    future: F,
) -> Result<F::Output> {
    watch.limit(lock_timeout).over(pin!(future)).await.map_err(refusal::interrupted)
}

/// Awaits a whole transaction. An interruption is an error only if it has kept that from committing.
#[inline(always)]
pub fn outcome_of(
    mut request: Request,
    watch: &mut Watch<'_>,
    phases: &mut Phases,
) -> impl Future<Output = Result<Result<Vec<u8>, Failure>>> {
    let (mut interruption, mut is_slow) = (None, false);
    poll_fn(move |cx| match (request.poll_timed(cx, phases), interruption) {
        (Poll::Ready(Err(Failure::Aborted(Abort::Canceled))), Some(interruption)) => {
            Poll::Ready(Err(refusal::interrupted(interruption)))
        }
        (Poll::Ready(Err(Failure::CanceledAt(number))), Some(interruption)) => {
            watch.backend.statement.set(Some(number as usize));
            Poll::Ready(Err(refusal::interrupted(interruption)))
        }
        (Poll::Pending, None) => {
            // A request that is slow wakes its task, and only then is the socket worth watching.
            interruption = Some(ready!(match std::mem::replace(&mut is_slow, true) {
                true => watch.poll_interruption(cx),
                false => watch.poll_all_but_hang_up(cx),
            }));
            request.cancel();
            Poll::Pending
        }
        (poll, _) => poll.map(Ok),
    })
}
