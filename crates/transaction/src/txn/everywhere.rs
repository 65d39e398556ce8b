//! Taking locks in every partition, as a change of the catalog does, or a scan of a whole table.
//!
//! The whole cluster queues behind the locks that it has, while it waits for the rest. So if those
//! do not come soon, it gives back what it has, waits for the stragglers with nothing held, and tries
//! again. Each try may take twice as long, or transactions that always overlap would starve it.

use shardline_replication::PartitionId;
use shardline_store::Space;

use super::calls::Call;
use crate::catalog::CatalogVersion;
use crate::ids::Key;
use crate::locks::Target;
use crate::message::{Finish, Op};
use crate::timeouts::{FAILOVER, POLL, commit_time, fan_out};
use crate::{Abort, Halt, Mode, Txn};

/// Of a space: from a key up to another, or to its end.
pub type Stretch = (Space, Vec<u8>, Option<Vec<u8>>);

impl Txn {
    /// For a job that is about to scan these in every partition. Left to itself, each scan would keep
    /// its lock while another waited for an idle transaction.
    pub async fn lock_before_scans(&self, stretches: &[Stretch], mode: Mode) -> Result<(), Abort> {
        match self.lock_for(stretches, mode) {
            Some(op) => self.lock_everywhere(op).await.map(drop),
            None => Ok(()),
        }
    }

    /// Waits, with no lock, for those that a lock on these would have to wait for.
    pub async fn wait_for_users(&self, stretches: &[Stretch], mode: Mode) -> Result<(), Abort> {
        let Some(op) = self.lock_for(stretches, mode) else { return Ok(()) };
        if self.here().is_some() {
            self.do_op(self.partition(), op.clone()).done().await?;
        }
        let calls = self.send_everywhere(&op);
        self.unlock_everywhere().await?;
        latest_of(calls).await.map(drop)
    }

    /// `None` if the job takes no locks of its own there.
    fn lock_for(&self, stretches: &[Stretch], mode: Mode) -> Option<Op> {
        let targets = stretches.iter().map(|(space, from, to)| {
            Target::range(Key::new(*space, from), Key::end(*space, to.as_deref()))
        });
        let locks = self.leads && self.rerun.is_none() && !self.reads_snapshot();
        (locks && !stretches.is_empty() && self.partition_count() > 1)
            .then(|| Op::Lock(targets.collect(), mode, self.lock_timeout.get()))
    }

    /// Does an op that `Op::Unlock` undoes. Returns the latest catalog that a partition has told of.
    pub(crate) async fn lock_everywhere(
        &self,
        op: Op,
    ) -> Result<(CatalogVersion, PartitionId), Abort> {
        self.all_answered().await?;
        let mut limit = self.with_attempt(|_, replication| {
            POLL + commit_time(replication) + fan_out(replication.partition_count() as usize) / 2
        })?;
        loop {
            if matches!(op, Op::Exclude(_)) {
                self.check_all_reachable()?;
            }
            let own = self.here().map(|here| (here, self.do_op(here, op.clone())));
            let own = latest_of(Vec::from_iter(own)).await?;
            let calls = self.send_everywhere(&op);
            let is_complete =
                self.shared.timeout(limit, self.all_answered()).await.transpose()?.is_some();
            if is_complete {
                let latest = latest_of(calls).await;
                if latest.is_err() {
                    self.unlock_everywhere().await?;
                }
                return Ok(latest?.max(own));
            }
            self.unlock_everywhere().await?;
            latest_of(calls).await?;
            self.shared.state().replication.count("locks_everywhere_given_back");
            // So that those who have queued meanwhile get through.
            self.sleep(FAILOVER.min(limit / 2)).await?;
            limit *= 2;
        }
    }

    /// Locking what can be reached, only to wait for the rest, would stall everybody.
    pub(crate) fn check_all_reachable(&self) -> Result<(), Abort> {
        let mut all = self.partition_map().partitions();
        let lost = self.with_attempt(|_, node| all.find(|&it| node.is_primary_unreachable(it)))?;
        lost.map_or(Ok(()), |it| Err(Abort::Lost(it)))
    }

    /// Each partition's unlocking is queued behind its locking, and so follows it at once.
    pub(crate) async fn unlock_everywhere(&self) -> Result<(), Abort> {
        if self.here().is_some() {
            self.do_op(self.partition(), Op::Unlock).done().await?;
        }
        // The work that was refused is all that a stale catalog concerns.
        for (_, call) in self.send_everywhere(&Op::Unlock) {
            _ = call.await;
        }
        self.all_answered().await
    }

    /// Leaves out this partition.
    fn send_everywhere(&self, op: &Op) -> Vec<(PartitionId, Call)> {
        let others = self.partition_map().partitions().filter(|&it| Some(it) != self.here());
        others.map(|it| (it, self.send_op(it, op.clone(), Some(Finish::Nothing)))).collect()
    }
}

/// Awaits all the calls, even after one has failed. The previous release replies with no version.
async fn latest_of(
    calls: Vec<(PartitionId, Call)>,
) -> Result<(CatalogVersion, PartitionId), Abort> {
    let (mut latest, mut failure) = ((CatalogVersion::default(), PartitionId::SYSTEM), None);
    for (partition, call) in calls {
        match call.await {
            Ok(reply) => {
                latest = latest.max((postcard::from_bytes(&reply).unwrap_or_default(), partition))
            }
            Err(Halt::Abort(abort)) => failure = failure.or(Some(abort)),
            Err(Halt::Error(_)) => {}
        }
    }
    failure.map_or(Ok(latest), Err)
}
