//! Taking locks in every partition, as a long read or a change of the catalog does.
//!
//! The whole cluster queues behind the locks that it has, while it waits for the rest. So it waits
//! only when that is likely to be short. A transaction that has run for long will probably go on
//! for long, and is waited for outside the queues, with nothing held. Each later try begins in the
//! one partition where the last gave way, so the others are not disturbed until the way is clear.

use std::time::Duration;

use shardline_replication::{PartitionId, Time};

use crate::ids::AttemptId;
use crate::message::{Finish, Op};
use crate::participant::primary::Primary;
use crate::{Abort, Txn};

/// The time allowed grows with the cluster, and doubles with each try that ran out of it.
const PATIENCE_A_PARTITION: Duration = Duration::from_micros(30);
const PATIENCE_A_TRY: Duration = Duration::from_millis(40);
/// What counts as long grows with the wait, or transactions that always overlap would starve it.
const LONG: Duration = Duration::from_millis(250);
const LONG_GROWS_SLOWER_BY: u32 = 16;
const LONGEST: Duration = Duration::from_secs(2);

/// What a transaction's earlier attempts have run into.
#[derive(Clone, Copy, Default)]
pub(crate) struct Setbacks {
    /// How many ran out of time for their locks in every partition.
    timeouts: u32,
    pub gave_way_in: Option<PartitionId>,
}

impl Primary {
    /// The longest-running transaction ahead of a waiter that holds up everybody, if it is long.
    pub fn long_runner_ahead_of(
        &self,
        waiter: AttemptId,
        now: Time,
        age_clock: u64,
    ) -> Option<AttemptId> {
        // On a first try, whatever is long is older too. A block has no second try to wait for.
        let branch = Some(&self.branches[&waiter]).filter(|it| it.holds_up_all && it.retried)?;
        let long = LONGEST.min(LONG + branch.age.elapsed(age_clock) / LONG_GROWS_SLOWER_BY);
        let ahead = self.locks.all_ahead_of(waiter).map(|id| (self.branches[&id].began_at, id));
        ahead.min().filter(|&(began_at, _)| now - began_at > long).map(|(_, id)| id)
    }
}

impl Txn {
    /// Does an op that takes locks in every partition, and lets go of all if they do not come soon.
    pub(crate) async fn lock_everywhere(&self, op: Op, patience: Duration) -> Result<(), Abort> {
        let Setbacks { timeouts, gave_way_in } = self.with_attempt(|it, _| it.setbacks)?;
        let extension = LONGEST.min(PATIENCE_A_TRY * (2u32.saturating_pow(timeouts) - 1));
        let limit = patience + PATIENCE_A_PARTITION * self.partition_count() + extension;
        let others =
            (0..self.partition_count()).map(PartitionId).filter(|&it| Some(it) != gave_way_in);
        let locking = async {
            if let Some(first) = gave_way_in {
                let asking = self.do_in([first].into_iter(), op.clone(), Finish::Nothing);
                if let Err(why) = self.shared.timeout(limit, asking).await? {
                    return Some(Err(why));
                }
            }
            self.shared.timeout(limit, self.do_in(others, op, Finish::Nothing)).await
        };
        if let Some(result) = locking.await {
            return result;
        }
        self.shared.state().replication.count("locks everywhere given up");
        // It has given way to nobody, so nobody will wake it.
        let failing = self.with_attempt(|attempt, replication| {
            (attempt.setbacks.timeouts, attempt.woken) = (timeouts + 1, true);
            attempt.faltering_participant(replication)
        })?;
        // A partition that is failing over says when it is back, and a long rest could outlast that.
        let (why, rest) = match failing {
            Some(partition) => (Abort::Lost(partition), PATIENCE_A_TRY),
            None => (Abort::Conflict, PATIENCE_A_TRY + extension / 2),
        };
        self.shared.state().abort(self.attempt, why);
        self.shared.sleep(rest).await;
        Err(why)
    }

    /// Does an op in many partitions at once.
    pub(crate) async fn do_in(
        &self,
        partitions: impl Iterator<Item = PartitionId>,
        op: Op,
        finish: Finish,
    ) -> Result<(), Abort> {
        self.with_attempt(|attempt, replication| {
            // Locking what can be reached, only to wait for the rest, would stall everybody.
            let mut all = (0..replication.partition_count()).map(PartitionId);
            if let Some(away) = all.find(|&it| replication.is_primary_unreachable(it)) {
                return Err(Abort::Lost(away));
            }
            partitions.for_each(|partition| attempt.queue(partition, op.clone()));
            attempt.send_to(replication, finish, |_, participant| !participant.unsent.is_empty());
            Ok(())
        })??;
        if self.here().is_some() {
            self.catch_up().await?;
            self.finish(finish).await?;
        }
        self.all_answered().await
    }
}
