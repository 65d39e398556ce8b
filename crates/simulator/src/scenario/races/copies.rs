//! Failovers and lost disks while a partition's rows are being copied.

use shardline_transaction::PartitionId;
use shardline_transaction::replication::CopyState;

use super::{Cast, DROPS, Race, Scenario, WAIT, at, touch_many_rows};
use crate::Violation;
use crate::check::{AUDIT, Entry, Outcome};
use crate::rng::{millis, seconds};
use crate::scenario::faults::Fault;
use crate::workload::program::{Step, TxnId, Write};
use crate::world::{Bait, Death, Effect, HostId};

/// A slice is one record, and a turn does one slice. So this many outlast the turns of two failovers.
const TAIL: u32 = 40;

impl Scenario {
    /// A learner is replaying records that the backup never got, when the backup takes over and
    /// replaces them: `catch-up-own-branch`.
    pub(super) async fn fork_under_catch_up(&self) -> Option<()> {
        let Cast { partition, primary, backup, arbiter: learner } = self.await_learner().await?;
        self.world().stall_disk(learner, true);
        self.block(&[primary], &[backup], DROPS);
        self.grow_tail(partition, primary).await;
        self.world().stall_disk(learner, false);
        self.await_step_on(learner, "catch_up_yielded").await?;
        self.freeze(learner);
        self.world().stop(primary, Death::Kill);
        self.unblock(&[primary], &[backup]);
        self.grow_tail(partition, backup).await;
        self.step_until_truncated(learner).await?;
        self.world().start(primary);
        self.promote(partition, learner).await
    }

    /// A primary is undoing such records, to send a learner its rows. It is failed over, becomes the
    /// backup in a second failover, and has them replaced: `rewind-own-branch`.
    pub(super) async fn fork_under_rewind(&self) -> Option<()> {
        let cast @ Cast { partition, primary, backup, arbiter: learner } =
            self.await_learner().await?;
        self.block(&[learner], &[primary], Effect::Parks);
        self.block(&[primary], &[backup, learner], DROPS);
        self.grow_tail(partition, primary).await;
        self.sleep(millis(100)).await;
        self.unblock(&[learner], &[primary]);
        self.step_once(primary).await?;

        self.fail_over(cast).await?;
        self.block(&[backup, learner], &[backup, learner], DROPS);
        self.refuse(backup, learner);
        self.grow_tail(partition, backup).await;
        self.unblock(&[primary], &[backup, learner]);
        self.step_until_truncated(primary).await?;
        self.unblock(&[backup, learner], &[backup, learner]);
        // A failover keeps the learner's rows, which the balancer's move might send again.
        self.bounce(primary).await;
        self.promote(partition, learner).await
    }

    /// After a failover whose new backup never gets all the rows, both replicas' disks are put back by
    /// over a second. The partition must be refused, or have the last write.
    pub(super) async fn put_disks_back_during_copy(&self) -> Result<(), Violation> {
        // Other partitions' epochs from the last second may rightly go unseen.
        self.world().ledger = None;
        if let Some(receipt) = self.write_and_put_back().await
            && self.refusals(&[receipt]).await? > 0
        {
            self.count(Race::OldDisksDuringCopy.into());
        }
        Ok(())
    }

    /// The disks may be from before the failover, so that only a witnessed position tells of its
    /// epoch: `stale-log`. Or they are from just after, when the new arbiter fails, which cannot be
    /// replaced during the copy: `onlookers-stand-in` and `onlookers-in-full`.
    async fn write_and_put_back(&self) -> Option<(PartitionId, TxnId)> {
        let [Cast { partition, primary, backup, arbiter }] = self.casts_apart()?;
        let commit = async |step| {
            let steps = vec![step, Step::Sign(partition)];
            let entry = self.transact(backup, partition, steps, 2 * WAIT).await?;
            let history = self.workload.history.borrow();
            let Entry { outcome, job, .. } = history.get(entry);
            matches!(outcome, Outcome::Committed(_)).then_some((partition, job.id))
        };
        let disks =
            || [backup, arbiter].map(|it| (it, self.world().hosts[it.0].disk.contents.clone()));
        commit(touch_many_rows(partition)).await?;
        self.sleep(millis(200)).await;
        let mut old = disks();
        self.world().stop(primary, Death::Kill);
        self.world().hosts[arbiter.0].disk.throttled = (self.now() + 4 * WAIT, millis(250));
        if self.rng.chance(0.6) {
            commit(Step::Pause).await?;
            old = disks();
            let witness = self.cast(partition, backup)?.arbiter;
            self.world().stop(witness, Death::PowerLoss);
        }
        let receipt = commit(Step::Pause).await?;
        self.keep_busy(seconds(1)).await;
        self.cut_all_power();
        self.world().hosts[arbiter.0].disk.throttled = Default::default();
        old.into_iter().for_each(|(host, contents)| self.replace_disk(host, contents));
        self.hosts_but(&[]).into_iter().for_each(|host| self.world().start(host));
        self.keep_busy(seconds(2)).await;
        Some(receipt)
    }

    /// Empties a disk, and returns in the turn in which the balancer begins to move a partition back
    /// to it. Its node is then that partition's arbiter.
    async fn await_learner(&self) -> Option<Cast> {
        let (learner, deadline) = (self.any_host(), self.now() + 3 * WAIT);
        self.inflict(Fault::EmptyDisk, &[learner], millis(100)).await;
        while self.now() < deadline {
            self.lie_in_wait(Bait::Turn(learner), WAIT).await?;
            let copies = self.world().status(learner)?.copies;
            let learnt = copies.iter().filter(|copy| copy.state == CopyState::Learning);
            let mut casts = learnt.filter_map(|copy| self.cast(copy.partition, learner));
            if let Some(cast) = casts.find(|cast| cast.arbiter == learner) {
                return Some(cast);
            }
        }
        None
    }

    /// Sends writes all at once, each of which is appended though none may become durable.
    /// Their clients soon give up, or a successor would redo just what a failover has dropped.
    async fn grow_tail(&self, partition: PartitionId, gateway: HostId) {
        for _ in 0..TAIL {
            let write = at(partition, Step::Write(0, Write::Append));
            let steps = vec![write, Step::Sign(partition)];
            self.world().spawn(gateway, |mut session| {
                Box::pin(
                    async move { _ = session.whole(partition, steps, Some(millis(120))).await },
                )
            });
        }
        self.sleep(millis(50)).await;
    }

    /// Gives a node one turn, and leaves it frozen.
    async fn step_once(&self, host: HostId) -> Option<()> {
        self.world().resume(host);
        self.lie_in_wait(Bait::Turn(host), WAIT).await?;
        self.freeze(host);
        Some(())
    }

    /// Starves a node, so that the others answer between any two of its turns, until a new primary
    /// has replaced its tail. It then runs on with its disk stalled, which holds the commit point.
    async fn step_until_truncated(&self, host: HostId) -> Option<()> {
        let mut truncated = self.world().set_trap(Bait::StepOn(host, "log_truncated"));
        for _ in 0..TAIL {
            self.step_once(host).await?;
            self.sleep(millis(20)).await;
            if let Ok(Some(_)) = truncated.try_recv() {
                self.world().stall_disk(host, true);
                self.world().resume(host);
                self.sleep(millis(150)).await;
                self.world().stall_disk(host, false);
                return Some(());
            }
        }
        None
    }

    /// Only a primary's rows are ever read.
    async fn promote(&self, partition: PartitionId, host: HostId) -> Option<()> {
        // If the cluster is stuck, the end of the round says so.
        self.recover().await.ok()?;
        let cast = self.cast(partition, host)?;
        if cast.backup == host {
            self.bounce(cast.primary).await;
        }
        let read = Step::Visit(vec![(partition, AUDIT.to_vec())]);
        self.transact(host, partition, vec![read], WAIT).await.map(drop)
    }
}
