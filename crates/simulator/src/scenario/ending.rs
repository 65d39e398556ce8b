//! After the trouble: the cluster must recover by itself, keep the promises and tidy up.

use futures::channel::oneshot;
use shardline_transaction::PartitionId;
use shardline_transaction::replication::{CopyStatus, MemberState};

use super::faults::Fault;
use super::{PATIENCE, Scenario};
use crate::Violation::{self, Stuck, Wrong};
use crate::check::{self, AUDIT, EntryId, Outcome};
use crate::rng::{millis, seconds};
use crate::workload::Workload;
use crate::workload::program::{Report, Step, Write};
use crate::world::{Contents, HostId, World};

/// What a partition without tables may hold, and a disk besides two rounds of checkpoints.
const MAX_IDLE_PARTITION_BYTES: u64 = 4000;
const MAX_IDLE_LOG_BYTES: usize = 200_000;
/// A live gateway may leave one reply in each of its slots, so many gateways can pass that limit.
/// Then there may be next to nothing else, and no more slots than a host has requests at once.
const MAX_BYTES_BESIDE_REPLIES: u64 = 500;
const MAX_SLOTS: u32 = 16;

impl Scenario {
    /// With every fault over, demands a whole cluster that serves, and then checks the history.
    pub(super) async fn heal(&self) -> Result<(), Violation> {
        tracing::info!("the trouble is over");
        self.repeat_declarations().await?;
        self.until_whole(PATIENCE).await?;
        self.workload.closed.set(true);
        self.rush();
        self.wait_out(PATIENCE, unfinished_business).await?;
        let gateways = self.world().present();
        for gateway in gateways {
            self.write_everywhere(gateway).await?;
        }
        let audit = self.audit().await?;
        if self.workload.repertoire.feed { self.audit_feed(audit).await } else { Ok(()) }
    }

    async fn audit_feed(&self, mut audit: EntryId) -> Result<(), Violation> {
        let Workload { history, consumer, .. } = &*self.workload;
        self.read_whole_feed().await?;
        // A dead gateway's request may commit after the audit. Another audit must then find it.
        if check::feed_has_late_commit(
            &history.borrow(),
            &self.report_of(audit),
            &consumer.borrow(),
        ) {
            audit = self.audit().await?;
            self.read_whole_feed().await?;
        }
        check::check_feed(&history.borrow(), audit, &consumer.borrow()).map_err(Wrong)
    }

    fn report_of(&self, entry: EntryId) -> Report {
        match &self.workload.history.borrow().get(entry).outcome {
            Outcome::Committed(report) => report.clone(),
            other => unreachable!("it had to commit, but gave {other:?}"),
        }
    }

    async fn read_whole_feed(&self) -> Result<(), Violation> {
        // The second round also trims all that the first has read.
        for _ in 0..2 {
            let snapshot = self.must_commit(self.any_host(), vec![Step::Timestamp]).await?;
            let now = self.report_of(snapshot).timestamp.expect("it had done nothing else");
            let (reply, replied) = oneshot::channel();
            let workload = self.workload.clone();
            let host = self.any_host();
            self.world().spawn(host, move |mut session| {
                Box::pin(async move {
                    let behind = || workload.consumer.borrow().behind(now);
                    while let Some(partition) = behind() {
                        session.read_feed(partition).await;
                    }
                    let _ = reply.send(());
                })
            });
            self.within(PATIENCE, replied).await.ok_or(Stuck("the feed has stalled".into()))?;
        }
        Ok(())
    }

    /// Between faults, demands that no request or lock is left stuck. The next restart would hide it.
    pub(super) async fn recover(&self) -> Result<(), Violation> {
        self.repeat_declarations().await?;
        self.until_whole(PATIENCE).await?;
        let whole_at = self.now();
        let left_over = |world: &World| {
            let history = world.workload.history.borrow();
            let entry = history.awaited().find(|entry| entry.began.0 < whole_at)?;
            Some(format!("a client still awaits {entry}"))
        };
        self.wait_out(PATIENCE, left_over).await?;
        self.must_commit(self.any_host(), vec![self.everywhere(&AUDIT)]).await.map(drop)
    }

    /// Nodes that have since lost their disks or their last writes must hear them again.
    async fn repeat_declarations(&self) -> Result<(), Violation> {
        let declared = self.declared.borrow().clone();
        for (host, state) in declared {
            self.declare(host, state).await?;
        }
        Ok(())
    }

    pub(super) async fn audit(&self) -> Result<EntryId, Violation> {
        let audit = self.must_commit(self.any_host(), vec![self.everywhere(&AUDIT)]).await?;
        check::check(&self.workload.history.borrow(), audit).map_err(Wrong)?;
        Ok(audit)
    }

    /// An audit reads only the primaries. Most endings go on to prove the other copies too.
    pub(super) async fn epilogue(&self) -> Result<(), Violation> {
        self.until_whole(PATIENCE).await?;
        let ending = self.rng.below(10);
        match ending {
            0..=3 => {
                let fault = self.rng.pick(&[Fault::EmptyDisk, Fault::OldDisk]);
                let victim = self.any_host();
                let victims = self.world().machine_of(victim);
                self.spoil_disks(&victims, fault);
                self.blackout(millis(500)).await;
                self.heal().await
            }
            4 if self.world().machines_without(&[]) >= 3 => self.lose_both_copies().await,
            5 => self.check_tidiness().await,
            6 if self.world().machines_without(&[]) >= 3 => self.lose_files().await,
            _ => Ok(()),
        }
    }

    /// Beyond one backup: the partition must be refused until an operator accepts the loss.
    async fn lose_both_copies(&self) -> Result<(), Violation> {
        let statuses = self.world().statuses();
        let copies: Vec<_> = statuses.iter().flat_map(|status| &status.copies).collect();
        let partition = self.rng.pick(&copies).partition;
        let holders: Vec<HostId> = (statuses.iter())
            .filter(|status| status.copies.iter().any(|copy| copy.partition == partition))
            .map(|status| self.world().host_of(status.profile.id()))
            .collect();
        if self.world().machines_without(&holders) == 0 {
            return Ok(());
        }
        tracing::info!("fault: {holders:?} lose every copy of partition {partition}");
        self.count("every copy lost");
        if self.rng.chance(0.5) {
            holders.iter().for_each(|&host| self.replace_disk(host, Contents::default()));
            holders.iter().for_each(|&host| self.world().start(host));
        } else {
            self.lose(&holders);
            for &host in &holders {
                self.declare(host, MemberState::Lost).await?;
            }
        }
        self.sleep_between(millis(10), seconds(3)).await;
        let read = vec![Step::Visit(vec![(partition, AUDIT.to_vec())])];
        if let Some(entry) = self.transact(self.any_host(), partition, read, seconds(3)).await {
            let entry = self.workload.history.borrow().get(entry).clone();
            if !matches!(entry.outcome, Outcome::Refused(_) | Outcome::Unknown) {
                return Err(Wrong(format!("a partition with no copy left was served: {entry}")));
            }
        }
        self.accept_loss(&holders).await
    }

    /// Beyond one backup too: no disk has some files. The rest must be served once an operator accepts that.
    async fn lose_files(&self) -> Result<(), Violation> {
        if !self.world().delete_files_everywhere() {
            return Ok(());
        }
        self.blackout(millis(500)).await;
        self.sleep_between(millis(10), seconds(10)).await;
        self.accept_loss(&[self.any_host()]).await
    }

    /// An operator gives these hosts up with their data. The cluster must then serve again.
    pub(super) async fn accept_loss(&self, hosts: &[HostId]) -> Result<(), Violation> {
        self.world().ledger = None;
        self.lose(hosts);
        for &host in hosts {
            self.declare(host, MemberState::LostWithData).await?;
        }
        self.until_whole(PATIENCE).await?;
        self.write_everywhere(self.any_host()).await
    }

    /// With the tables dropped, next to nothing may be left: no decisions, replies or old log.
    async fn check_tidiness(&self) -> Result<(), Violation> {
        self.must_commit(self.any_host(), vec![Step::DropTables]).await?;
        let leftovers = |world: &World| {
            let replies = |copy: &CopyStatus| {
                let slots = world.nodes().flat_map(|node| node.kept_replies(copy.partition));
                slots.filter(|&(slot, _)| slot < MAX_SLOTS).map(|(_, bytes)| bytes).sum::<u64>()
            };
            let mut copies = world.statuses().into_iter().flat_map(|status| status.copies);
            let copy = copies.find(|copy| {
                copy.bytes > MAX_IDLE_PARTITION_BYTES.max(replies(copy) + MAX_BYTES_BESIDE_REPLIES)
            })?;
            Some(format!("with no tables left there is still {copy:?}"))
        };
        self.wait_out(PATIENCE, leftovers).await?;
        // A retired replica is kept for half a minute.
        self.wait_out(PATIENCE + seconds(30), World::stray_file).await?;
        let world = self.world();
        let limit = MAX_IDLE_LOG_BYTES + 2 * world.parameters.checkpoint_bytes as usize;
        let log_bytes = |host: HostId| world.hosts[host.0].disk.contents.needed_bytes();
        match world.present().into_iter().find(|&host| log_bytes(host) > limit) {
            Some(host) => Err(Stuck(format!("{host} keeps {} bytes of log", log_bytes(host)))),
            None => Ok(()),
        }
    }

    pub(super) async fn write_everywhere(&self, gateway: HostId) -> Result<(), Violation> {
        let append = self.everywhere(&[Step::Write(0, Write::Append)]);
        self.must_commit(gateway, vec![append, Step::Sign(PartitionId::SYSTEM)]).await.map(drop)
    }

    fn everywhere(&self, steps: &[Step]) -> Step {
        self.workload.repertoire.everywhere(steps)
    }

    pub(super) async fn must_commit(
        &self,
        gateway: HostId,
        steps: Vec<Step>,
    ) -> Result<EntryId, Violation> {
        let entry = self.transact(gateway, PartitionId::SYSTEM, steps, PATIENCE).await;
        let world = self.world();
        let Some(entry) = entry else {
            return Err(Stuck(format!(
                "a whole cluster is stuck: {:?}",
                unfinished_business(&world)
            )));
        };
        match world.workload.history.borrow().get(entry) {
            done if matches!(done.outcome, Outcome::Committed(_)) => Ok(entry),
            failed => Err(Stuck(format!("a whole cluster failed a transaction: {failed}"))),
        }
    }
}

pub(super) fn unfinished_business(world: &World) -> Option<String> {
    let mut activities = world.nodes().flat_map(|node| node.activity());
    let busy = activities.find(|it| !it.lock_waits.is_empty() || !it.in_doubt.is_empty());
    match (world.workload.history.borrow().awaited().next(), busy) {
        (None, None) => None,
        (None, Some(busy)) => Some(format!("there is still {busy:?}")),
        (Some(entry), busy) => Some(format!("a client still awaits {entry}\n    {busy:?}")),
    }
}
