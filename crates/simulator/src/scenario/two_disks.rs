//! Two of a partition's three nodes lose their disks at once. Every partition must then be refused
//! or right, since the old copies lack more than the last second.
//!
//! A node sets a damaged log aside and starts empty, so `Spoilt::Empty` stands for damage too.

use std::collections::BTreeSet;

use shardline_transaction::PartitionId;
use shardline_transaction::replication::{ClusterVersion, MemberState, Status};
use strum::VariantArray;

use super::directed::{Cast, WAIT};
use super::ending::unfinished_business;
use super::{PATIENCE, Scenario};
use crate::Violation::{self, Wrong};
use crate::check::{AUDIT, Outcome};
use crate::rng::{millis, seconds};
use crate::workload::program::{Step, TxnId};
use crate::world::{Bait, Contents, Death, HostId, World};

#[derive(Clone, Copy, Debug, strum::VariantArray)]
enum Spoilt {
    Empty,
    /// A copy from just before the writes that must not vanish, and so of the current epoch.
    Recent,
    /// Any copy, perhaps from before some failovers.
    Old,
}

impl Scenario {
    pub(super) async fn lose_two_disks(&self) -> Result<(), Violation> {
        for _ in 0..self.rng.pick(&[0, 0, 1, 2]) {
            self.copy_disks();
            self.bounce(self.any_host()).await;
            self.recover().await?;
        }
        self.copy_disks();
        let receipts = self.sign_everywhere().await?;
        self.outlast_window().await?;

        let (partition, _) = self.rng.pick(&receipts);
        let cast = self.cast(partition, self.any_host());
        let Some(Cast { primary, backup, arbiter, .. }) = cast else { return Ok(()) };
        let mut hosts = [primary, backup, arbiter];
        hosts.rotate_left(self.rng.pick(&[0, 0, 1, 2]));
        let [one, other, third] = hosts;
        if self.rng.chance(0.5) {
            self.cut_all_power();
        }
        for host in [one, other] {
            let (how, copies) = (self.rng.pick(Spoilt::VARIANTS), &self.old_disks.borrow()[&host]);
            tracing::info!("fault: the disk of {host} is {how:?}");
            let contents = match how {
                Spoilt::Empty => Contents::default(),
                Spoilt::Recent => copies[copies.len() - 1].clone(),
                Spoilt::Old => copies[self.rng.below(copies.len())].clone(),
            };
            self.replace_disk(host, contents);
        }

        // After a power cut the two meet first, without the one node that knows better.
        self.hosts_but(&[third]).into_iter().for_each(|host| self.world().start(host));
        self.sleep_between(millis(1), seconds(1)).await;
        self.refusals(&receipts[partition.index()..][..1]).await?;
        self.world().start(third);
        self.keep_busy(seconds(2)).await;
        if self.refusals(&receipts).await? == 0 {
            self.count("served after two lost disks");
            return self.heal().await;
        }
        self.count("refused after two lost disks");
        self.accept_loss(&[one, other]).await
    }

    /// The third node's disk is intact, and knows nothing of what the two did without it.
    pub(super) async fn lose_two_disks_unseen(&self) -> Result<(), Violation> {
        match self.rng.below(5) {
            0 if self.rng.chance(0.5) => return self.rehearse_on_snapshots().await,
            0 => return self.rehearse_on_copies().await,
            1 => return self.drain_all_but_one().await,
            2 if self.rng.chance(0.7) => return self.snapshot_without_witness().await,
            3 if self.has_version_6() && self.rng.chance(0.3) => {
                return self.rehearse_beside_idle().await;
            }
            _ => {}
        }
        self.sign_everywhere().await?;
        self.copy_disks();
        let cast = self.cast(PartitionId::SYSTEM, self.any_host());
        let Some(Cast { primary, backup, arbiter, .. }) = cast else { return Ok(()) };
        let mut hosts = [primary, backup, arbiter];
        hosts.rotate_left(self.rng.below(3));
        let [one, other, third] = hosts;
        // Without a fourth machine, snapshots of whole disks cannot be told from an earlier power cut.
        let has_witness = self.world().machines_without(&hosts) > 0
            && hosts.iter().all(|&host| self.world().machine_of(host).len() == 1);
        let others = self.hosts_but(&hosts);
        let returns_late = self.rng.pick_any(&others);
        let is_only_witness = has_witness && others.len() > 1 && self.rng.chance(0.3);
        if is_only_witness {
            // Other partitions will stall, and could leave locks in doubt in this one.
            self.workload.closed.set(true);
            self.wait_out(PATIENCE, unfinished_business).await?;
            // An outcome is logged lazily, and reaches the backup no later than the next commit.
            self.sign(PartitionId::SYSTEM).await?;
            // The onlookers may all be among those that are away.
            for host in self.hosts_but(&[one, other, returns_late.expect("there are others")]) {
                self.world().stop(host, Death::PowerLoss);
            }
            self.keep_busy(seconds(2)).await;
        } else if third == arbiter && has_witness && self.rng.chance(0.5) {
            // Not quite slow enough to be replaced at once.
            self.world().hosts[third.0].disk.throttled = (self.now() + seconds(2), millis(550));
            self.sleep_between(millis(1), millis(600)).await;
            self.copy_disks();
        } else {
            self.world().stop(third, Death::PowerLoss);
            self.keep_busy(seconds(2)).await;
        }
        let receipts = match is_only_witness {
            true => vec![self.sign(PartitionId::SYSTEM).await?],
            false => self.sign_everywhere().await?,
        };
        self.keep_busy(seconds(1)).await;

        self.cut_all_power();
        for host in [one, other] {
            let mut old = self.old_disks.borrow()[&host].last().cloned();
            if let Some(old) = old.as_mut().filter(|_| !has_witness) {
                (old.is_copy, old.is_put_back) = (true, true);
            }
            let old = old.filter(|_| self.rng.chance(0.7));
            self.replace_disk(host, old.unwrap_or_default());
        }
        for group in [hosts.to_vec(), self.hosts_but(returns_late.as_slice()), self.hosts_but(&[])]
        {
            group.into_iter().for_each(|host| self.world().start(host));
            self.keep_busy(seconds(1)).await;
            if self.refusals(&receipts).await? > 0 {
                self.count("refused after the third was away");
            }
        }
        Ok(())
    }

    /// Copies of all the disks run by themselves, and then one of them replaces its original.
    async fn rehearse_on_copies(&self) -> Result<(), Violation> {
        let (hosts, stray) = (self.hosts_but(&[]), self.any_host());
        self.workload.closed.set(true);
        self.wait_out(PATIENCE, unfinished_business).await?;
        self.cut_all_power();
        self.copy_disks();
        let ledger = self.world().ledger.take();
        hosts.iter().for_each(|host| self.world().hosts[host.0].disk.contents.is_copy = true);
        let emptied = self.rng.pick(&self.hosts_but(&[stray]));
        if self.rng.chance(0.3) {
            self.replace_disk(emptied, Contents::default());
        }
        if self.rng.chance(0.5) {
            hosts.iter().for_each(|&host| self.world().start(host));
            let first = self.lie_in_wait(Bait::Step("cluster_forked"), PATIENCE).await;
            for host in self.hosts_but(first.as_slice()) {
                self.world().stop(host, Death::PowerLoss);
            }
        }
        self.rehearse(3).await?;
        for host in self.hosts_but(&[stray]) {
            let original = self.old_disks.borrow()[&host].last().cloned();
            self.replace_disk(host, original.expect("all were copied"));
        }
        self.world().hosts[stray.0].disk.contents.is_copy = true;
        self.world().ledger = ledger;
        hosts.iter().for_each(|&host| self.world().start(host));
        self.sleep(seconds(2)).await;
        let original = self.old_disks.borrow()[&stray].last().cloned();
        let clusters = BTreeSet::from_iter(self.world().statuses().iter().map(|it| it.cluster));
        if clusters.len() == 1 {
            return Err(Wrong("a copy of the cluster was taken for the original".into()));
        }
        self.replace_disk(stray, original.expect("all were copied"));
        self.world().start(stray);
        self.heal().await
    }

    /// The original has not run since the snapshots, and one or two of its disks are replaced by the
    /// rehearsal's. Two good ones are left.
    async fn rehearse_beside_idle(&self) -> Result<(), Violation> {
        self.world().has_own_disks = true;
        let hosts = self.hosts_but(&[]);
        let mut strays = vec![self.any_host()];
        if hosts.len() > 3 && self.rng.chance(0.5) {
            strays.push(self.rng.pick(&self.hosts_but(&strays)));
        }
        self.workload.closed.set(true);
        self.wait_out(PATIENCE, unfinished_business).await?;
        self.cut_all_power();
        self.copy_disks();
        let put_back = |host| {
            let original = self.old_disks.borrow()[&host].last().cloned();
            self.replace_disk(host, original.expect("all were copied"));
        };
        let ledger = self.world().ledger.take();
        self.rehearse(1 + self.rng.below(3)).await?;
        let drained = self.rng.chance(0.5).then(|| self.rng.pick(&self.hosts_but(&strays)));
        if let Some(host) = drained {
            self.rehearse_drain(host).await?;
        }
        self.hosts_but(&strays).into_iter().for_each(put_back);
        strays.iter().for_each(|host| self.world().hosts[host.0].disk.contents.is_rehearsed = true);
        // Nobody waits long for a drained node. Its restarts make its entry replace the rehearsal's.
        for _ in 0..if drained.is_some() { 8 } else { 1 } {
            self.cut_all_power();
            let first = drained.into_iter().chain(hosts.iter().map(|_| self.rng.pick(&hosts)));
            for host in first.chain(hosts.clone()) {
                self.world().start(host);
                self.sleep_between(millis(1), seconds(1)).await;
            }
        }
        self.sleep(seconds(2)).await;
        let mut copies = self.world().statuses().into_iter().flat_map(|status| status.copies);
        if let Some(copy) = copies.find(|copy| copy.durable.is_some()) {
            return Err(Wrong(format!("a rehearsal's disk was let in: {copy:?}")));
        }
        self.count("refused beside an idle original");
        strays.iter().copied().for_each(put_back);
        self.world().ledger = ledger;
        strays.iter().for_each(|&host| self.world().start(host));
        self.heal().await
    }

    /// Snapshots of whole disks cannot tell that they are copies. The original goes on after they are
    /// taken, and in a later outage one of its disks is replaced by the rehearsal's.
    async fn rehearse_on_snapshots(&self) -> Result<(), Violation> {
        let (hosts, stray) = (self.hosts_but(&[]), self.any_host());
        let disks = || Vec::from_iter(self.world().hosts.iter().map(|it| it.disk.contents.clone()));
        let put_back = |disks: &[Contents], hosts: &[HostId]| {
            hosts.iter().for_each(|&host| self.replace_disk(host, disks[host.0].clone()));
        };
        self.workload.closed.set(true);
        self.wait_out(PATIENCE, unfinished_business).await?;
        let snapshots = disks();
        if self.rng.chance(0.5) {
            self.cut_all_power();
            self.rehearse(self.rng.below(3)).await?;
            hosts.iter().for_each(|&host| self.world().start(host));
            self.until_whole(PATIENCE).await?;
        }
        // Most nodes may know nothing of it.
        let partition = PartitionId(self.rng.within(0..=self.workload.repertoire.partitions - 1));
        let receipt = [self.sign(partition).await?];
        self.outlast_window().await?;
        self.cut_all_power();
        let (originals, ledger) = (disks(), self.world().ledger.take());

        put_back(&snapshots, &hosts);
        if self.rng.chance(0.5) {
            self.rehearse(1 + self.rng.below(3)).await?;
        } else {
            self.rehearse_loss(stray).await;
        }
        put_back(&originals, &self.hosts_but(&[stray]));
        self.world().hosts[stray.0].disk.contents.is_rehearsed = true;
        for host in hosts.iter().map(|_| self.rng.pick(&hosts)).chain(hosts.clone()) {
            self.world().start(host);
            self.sleep_between(millis(1), seconds(1)).await;
        }
        self.sleep(seconds(2)).await;
        self.refusals(&receipt).await?;
        if self.world().node(stray).is_some_and(|node| node.is_from_another_history()) {
            self.count("rehearsed disk outvoted");
        }
        self.replace_disk(stray, Contents::default());
        self.world().ledger = ledger;
        self.world().start(stray);
        self.heal().await
    }

    /// Starts every node and stops it again, so many times.
    async fn rehearse(&self, times: usize) -> Result<(), Violation> {
        for _ in 0..times {
            self.hosts_but(&[]).into_iter().for_each(|host| self.world().start(host));
            self.until_whole(PATIENCE).await?;
            self.cut_all_power();
        }
        Ok(())
    }

    async fn rehearse_drain(&self, host: HostId) -> Result<(), Violation> {
        self.hosts_but(&[]).into_iter().for_each(|host| self.world().start(host));
        self.until_whole(PATIENCE).await?;
        let id = self.world().hosts[host.0].id;
        self.world().command(host, |node| node.set_member_state(id, MemberState::Draining));
        self.sleep(seconds(2)).await;
        self.until_whole(PATIENCE).await?;
        self.cut_all_power();
        Ok(())
    }

    /// Starts only some nodes, tells them that the others' data is lost, and stops them at any step.
    async fn rehearse_loss(&self, stray: HostId) {
        let mut lost = self.hosts_but(&[stray]);
        let share = self.rng.pick(&[0.6, 1.0]);
        lost.retain(|_| self.rng.chance(share));
        for host in self.hosts_but(&lost) {
            self.world().start(host);
            for other in &lost {
                let (id, state) = (self.world().hosts[other.0].id, MemberState::LostWithData);
                self.world().command(host, |node| node.set_member_state(id, state));
            }
        }
        self.sleep_between(millis(100), seconds(10)).await;
        self.cut_all_power();
    }

    /// Each node is told to drain itself, before it can hear of the others.
    async fn drain_all_but_one(&self) -> Result<(), Violation> {
        let drained = self.hosts_but(&[self.any_host()]);
        for &host in &drained {
            let id = self.world().hosts[host.0].id;
            self.world().command(host, |node| node.set_member_state(id, MemberState::Draining));
        }
        self.sleep(seconds(2)).await;
        self.until_whole(PATIENCE).await?;
        let mut copies = self.world().statuses().into_iter().flat_map(|status| status.copies);
        if let Some(copy) = copies.find(|copy| copy.placement.backup.is_none()) {
            return Err(Wrong(format!("drains have left one disk: {copy:?}")));
        }
        self.count("drain called off");
        self.heal().await
    }

    fn has_version_6(&self) -> bool {
        self.world().statuses().iter().all(|it| it.version >= ClusterVersion::RELEASE_0_6)
    }

    async fn sign_everywhere(&self) -> Result<Vec<(PartitionId, TxnId)>, Violation> {
        let mut receipts = Vec::new();
        for partition in (0..self.workload.repertoire.partitions).map(PartitionId) {
            receipts.push(self.sign(partition).await?);
        }
        Ok(receipts)
    }

    pub(super) async fn sign(
        &self,
        partition: PartitionId,
    ) -> Result<(PartitionId, TxnId), Violation> {
        let gateway = self.rng.pick(&self.world().running());
        let entry = self.must_commit(gateway, vec![Step::Sign(partition)]).await?;
        Ok((partition, self.workload.history.borrow().get(entry).job.id))
    }

    /// Waits for a second, or as `shardline cluster wait` does.
    async fn outlast_window(&self) -> Result<(), Violation> {
        if self.rng.chance(0.5) {
            self.keep_busy(seconds(1)).await;
            return Ok(());
        }
        let earlier = self.world().statuses();
        let lag = |world: &World| {
            (!Status::is_witnessed(&earlier, &world.statuses())).then(|| "not witnessed".into())
        };
        self.wait_out(PATIENCE, lag).await?;
        self.until_whole(PATIENCE).await
    }

    /// Counts the partitions that do not answer. Each of the others must have its receipt.
    pub(super) async fn refusals(
        &self,
        receipts: &[(PartitionId, TxnId)],
    ) -> Result<usize, Violation> {
        let mut refusals = 0;
        for &(partition, id) in receipts {
            let gateway = self.rng.pick(&self.world().running());
            let read = vec![Step::Visit(vec![(partition, AUDIT.to_vec())])];
            let entry = self.transact(gateway, partition, read, WAIT).await;
            let history = self.workload.history.borrow();
            match entry.map(|entry| &history.get(entry).outcome) {
                Some(Outcome::Committed(found)) if found.receipts.iter().any(|it| it.0 == id) => {}
                Some(Outcome::Committed(_)) => {
                    return Err(Wrong(format!("old rows were served: {partition} lacks {id:?}")));
                }
                _ => refusals += 1,
            }
        }
        Ok(refusals)
    }
}
