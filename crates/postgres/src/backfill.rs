//! Drives the transactions that finish an online change of schema; see [`Backfill`].

use futures_util::{StreamExt, TryStreamExt, stream};
use shardline_sql::{Backend, Backfill, BackfillStep, Reply, Script, Session};
use shardline_transaction::{Client, Failure, PartitionId};
use shardline_value::Result;

use crate::batch::Then;
use crate::connection::Connection;
use crate::link::Watch;
use crate::refusal;

/// Each holds a batch's rows locked, and takes its share of the nodes' time from the traffic.
const PARTITIONS_AT_ONCE: usize = 4;
/// A batch is harmless to repeat, so it outlasts a partition that is away for a few minutes.
const TRIES_MAX: u32 = 20;

impl Connection<'_> {
    pub async fn backfill(&mut self, backfill: Backfill) -> Result<()> {
        // For as long as it is shown, nobody takes the index for abandoned.
        let backend = self.backend.shared();
        let _shown = backend.show_backfill(backfill, self.frontend.client.partition_count());
        let mut outcome = self.run_batches(backfill).await;
        if outcome.is_ok() {
            outcome = self.run_step(backfill, BackfillStep::Finish).await;
        }
        if outcome.is_err() && backfill.needs_undo() {
            backfill.undo(&self.frontend.client, &self.session()).await;
        }
        outcome
    }

    async fn run_batches(&mut self, backfill: Backfill) -> Result<()> {
        let (session, client) = (self.session(), &self.frontend.client);
        let (backend, mut known) = (&*self.backend, client.partition_count());
        let all = async {
            let mut done = 0;
            while done < known {
                let partitions = stream::iter(std::mem::replace(&mut done, known)..known);
                let each = partitions
                    .map(|it| go_through(client, backend, &session, backfill, PartitionId(it)));
                let mut counts = each.buffer_unordered(PARTITIONS_AT_ONCE);
                while let Some(count) = counts.try_next().await? {
                    known = known.max(count);
                }
            }
            Ok(())
        };
        let limit = self.settings.current.statement_timeout;
        Watch::new(self.link, backend, limit)
            .over(Box::pin(all))
            .await
            .map_err(refusal::interrupted)?
    }

    async fn run_step(&mut self, backfill: Backfill, step: BackfillStep) -> Result<()> {
        let script = Script::backfill(self.session(), backfill, step);
        self.transaction.has_run = false;
        let reply = self.run_transaction(&script, Then::Commit).await;
        self.transaction.block = None;
        reply.error.map_or(Ok(()), Err)
    }
}

/// Returns how many partitions there were at the end.
async fn go_through(
    client: &Client,
    backend: &Backend,
    session: &Session,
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
            Err(failure) if matches!(failure, Failure::Error(_)) || tries == TRIES_MAX => {
                return Err(refusal::failed(failure));
            }
            Err(_) => tries += 1,
        }
    }
}
