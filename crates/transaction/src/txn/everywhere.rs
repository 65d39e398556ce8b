//! Taking locks in every partition, as a change of the catalog does.
//!
//! The whole cluster queues behind the locks that it has, while it waits for the rest. So if those
//! do not come soon, it gives back what it has, waits for the stragglers with nothing held, and tries
//! again. Each try may take twice as long, or transactions that always overlap would starve it.

use std::time::Duration;

use crate::message::{Finish, HotRows, Op};
use crate::timeouts::{FAILOVER, POLL, commit_time, fan_out};
use crate::{Abort, Txn};

impl Txn {
    /// Does an op that `Op::Unlock` undoes.
    pub(crate) async fn lock_everywhere(&self, op: Op) -> Result<(), Abort> {
        self.all_answered().await?;
        let mut limit = self.with_attempt(|attempt, replication| {
            (attempt.policy.is_cheap_to_retry, attempt.policy.hot_rows) = (false, HotRows::Lock);
            POLL + commit_time(replication) + fan_out(replication.partition_count() as usize) / 2
        })?;
        loop {
            self.check_all_reachable()?;
            if self.here().is_some() {
                self.with_branch(|branch| branch.policy.is_cheap_to_retry = false)?;
                self.do_op(self.partition(), op.clone()).done().await?;
            }
            self.send_everywhere(&op, Finish::Nothing)?;
            let is_complete =
                self.shared.timeout(limit, self.all_answered()).await.transpose()?.is_some();
            if is_complete && self.with_attempt(|attempt, _| attempt.stale_catalog.is_none())? {
                return Ok(());
            }
            self.unlock_everywhere().await?;
            if self.with_attempt(|attempt, _| attempt.stale_catalog.is_some())? {
                return Err(Abort::StaleCatalog);
            }
            self.shared.state().replication.count("locks_everywhere_given_back");
            // So that those who have queued meanwhile get through.
            self.sleep(limit / 2).await?;
            limit = Duration::min(2 * limit, 2 * FAILOVER);
        }
    }

    /// Locking what can be reached, only to wait for the rest, would stall everybody.
    pub(crate) fn check_all_reachable(&self) -> Result<(), Abort> {
        let mut all = self.partition_map().partitions();
        let lost = self.with_attempt(|_, node| all.find(|&it| node.is_primary_unreachable(it)))?;
        lost.map_or(Ok(()), |it| Err(Abort::Lost(it)))
    }

    /// Each partition's unlocking is queued behind its locking, and so follows it at once.
    async fn unlock_everywhere(&self) -> Result<(), Abort> {
        if self.here().is_some() {
            self.do_op(self.partition(), Op::Unlock).done().await?;
        }
        self.send_everywhere(&Op::Unlock, Finish::Nothing)?;
        self.all_answered().await
    }

    fn send_everywhere(&self, op: &Op, finish: Finish) -> Result<(), Abort> {
        let all = self.partition_map().partitions();
        self.with_attempt(|attempt, replication| {
            all.filter(|&it| Some(it) != self.here()).for_each(|it| attempt.queue(it, op.clone()));
            attempt.send_to(replication, finish, |_, _| true);
        })
    }
}
