//! Drives the transactions that finish an online change of schema; see [`Backfill`].

use futures_util::{StreamExt, TryStreamExt, stream};
use shardline_sql::{Backend, Backfill, BackfillStep, Reply, Script};
use shardline_transaction::{Client, Failure, PartitionId};
use shardline_value::Result;

use super::script::{Dispatch, Then};
use crate::refusal;
use crate::watch::Watch;

/// A batch is harmless to repeat, so it outlasts a partition that is away for a few minutes.
const TRIES_MAX: u32 = 20;

/// Each holds a batch's rows locked, and takes its share of the nodes' time from the traffic. The upper
/// bound is for an index with a very common first value, whose partition takes part in every batch.
fn partitions_at_once(nodes: usize) -> usize {
    (nodes / 4).clamp(4, 64)
}

pub async fn backfill(dispatch: &mut Dispatch<'_, '_>, backfill: Backfill) -> Result<()> {
    // For as long as it is shown, nobody takes the index for abandoned.
    let backend = dispatch.session.backend.shared();
    let _shown =
        backend.show_backfill(backfill, dispatch.session.frontend.client.partition_count());
    let mut outcome = run_batches(dispatch, backfill).await;
    if outcome.is_ok() {
        outcome = run_step(dispatch, backfill, BackfillStep::Finish).await;
    }
    if outcome.is_err() && backfill.needs_undo() {
        backfill.undo(&dispatch.session.frontend.client, &dispatch.session.for_job()).await;
    }
    outcome
}

async fn run_batches(dispatch: &mut Dispatch<'_, '_>, backfill: Backfill) -> Result<()> {
    let (session, client) = (dispatch.session.for_job(), &dispatch.session.frontend.client);
    let (backend, mut known) = (&*dispatch.session.backend, client.partition_count());
    let all = async {
        let mut done = 0;
        while done < known {
            let partitions = stream::iter(std::mem::replace(&mut done, known)..known);
            let each = partitions
                .map(|it| go_through(client, backend, &session, backfill, PartitionId(it)));
            let mut counts = each.buffer_unordered(partitions_at_once(client.nodes().len()));
            while let Some(count) = counts.try_next().await? {
                known = known.max(count);
            }
        }
        Ok(())
    };
    let limit = dispatch.session.settings.current.statement_timeout;
    Watch::new(dispatch.peer, backend, limit)
        .over(Box::pin(all))
        .await
        .map_err(refusal::interrupted)?
}

async fn run_step(
    dispatch: &mut Dispatch<'_, '_>,
    backfill: Backfill,
    step: BackfillStep,
) -> Result<()> {
    let script = Script::backfill(dispatch.session.for_job(), backfill, step);
    dispatch.session.transaction.has_run = false;
    let mut reply = Reply::default();
    dispatch.run_transaction(&script, Then::Commit, &mut reply).await;
    dispatch.session.transaction.block = None;
    reply.error.map_or(Ok(()), Err)
}

/// Returns how many partitions there were at the end.
async fn go_through(
    client: &Client,
    backend: &Backend,
    session: &shardline_sql::Session,
    backfill: Backfill,
    partition: PartitionId,
) -> Result<u32> {
    let (mut from, mut tries) = (Vec::new(), 0);
    loop {
        let script = Script::backfill(session.clone(), backfill, BackfillStep::Batch(from.clone()));
        match backend.wait_for(client.submit(partition, script.encode())).await {
            Ok(reply) => {
                let done = Backfill::batch_done(&Reply::decode(&reply));
                backend.count_backfilled(&done);
                let Some(next) = done.next else { return Ok(done.partitions) };
                (from, tries) = (next, 0);
            }
            Err(Failure::Unknown { .. }) if tries == TRIES_MAX => {
                return Err(refusal::left_unfinished());
            }
            Err(failure) if matches!(failure, Failure::Error(_)) || tries == TRIES_MAX => {
                return Err(refusal::failed(failure));
            }
            Err(_) => tries += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::partitions_at_once;

    #[test]
    fn a_backfill_widens_with_a_large_cluster_up_to_a_bound() {
        assert_eq!([0, 1, 4, 19].map(partitions_at_once), [4; 4]);
        assert_eq!([20, 200, 1000].map(partitions_at_once), [5, 50, 64]);
    }
}
