//! A cluster is archived through its trouble. Then new ones are started from readings of the clock,
//! and each must have whole transactions, with all that those read.

use std::time::Duration;

use futures::channel::oneshot;
use shardline_store::Rows;
use shardline_transaction::replication::{
    ClusterId, Genesis, Incarnation, Member, MemberState, MemoryFiles,
};
use shardline_transaction::{Node, PartitionId};

use super::{PATIENCE, Scenario};
use crate::Violation::{self, Stuck, Wrong};
use crate::check::{self, AUDIT, Entry};
use crate::rng::seconds;
use crate::workload::program::Step;
use crate::workload::{Repertoire, Workload};
use crate::world::{Contents, World};

const RESTORES: usize = 6;

/// No primary need ever hear from a node that has no role, however fast its clock is.
fn clock_if_in_use(shard: &Node) -> Option<u64> {
    let (clock, me) = (shard.client().read_clock(0).clock, shard.me().node);
    shard.routes().iter().any(|epoch| epoch.nodes().any(|node| node == me)).then_some(clock)
}

impl Scenario {
    /// Returns a clock to which the cluster can be restored.
    pub(super) async fn begin_archiving(&self) -> Result<u64, Violation> {
        let ((reply, replied), host) = (oneshot::channel(), self.any_host());
        let client = self.world().node(host).expect("the cluster is whole").client();
        let set = async move { _ = reply.send(client.set_archive(Some(Vec::new())).await) };
        self.world().spawn_on_first_shard(host, Box::pin(set));
        let answer = self.within(PATIENCE, replied).await.and_then(Result::ok);
        answer.ok_or(Stuck("the archive could not be set".into()))?;
        let first = self.await_archive().await?;
        // Only cold seeds have files that are small enough for a backlog to fill.
        self.workload.archive.borrow_mut().has_outages =
            self.world().parameters.cold_rows.is_some();
        Ok(first)
    }

    /// Returns a clock that it has, from after all that has happened so far. The first may be in a gap.
    async fn await_archive(&self) -> Result<u64, Violation> {
        let began = self.now();
        while self.now() < began + PATIENCE {
            let clock = self.world().nodes().filter_map(clock_if_in_use).max();
            for _ in 0..5 {
                self.sleep(seconds(1)).await;
                if let Some(clock) =
                    clock.filter(|&it| self.workload.archive.borrow().rows_at(it).is_some())
                {
                    return Ok(clock);
                }
            }
        }
        Err(Stuck("the archive has not caught up".into()))
    }

    pub(super) async fn check_restores(&self, first: u64) -> Result<(), Violation> {
        self.workload.archive.borrow_mut().has_outages = false;
        let last = self.await_archive().await;
        let (archive, history) = (self.workload.archive.borrow(), self.workload.history.borrow());
        archive.complaint.clone().map_or_else(|| archive.check_clocks(), Err).map_err(Wrong)?;
        let last = last?;
        archive.check_gaps(first).map_err(Wrong)?;
        let clocks = [archive.busy_clocks(), archive.busy_cuts()];
        let picks =
            clocks.iter().flat_map(|it| (0..RESTORES).filter_map(|_| self.rng.pick_any(it)));
        for clock in picks.chain([last]) {
            let Some(partitions) = archive.rows_at(clock) else { continue };
            tracing::info!("restoring to {clock}");
            let files = archive.files_at(clock, &partitions).map_err(Wrong)?;
            if !files.partitions.is_empty() {
                self.count("restored with files");
            }
            let restored = self.restore(&partitions, &files);
            let audit = restored.play(restored.audit_restored())?;
            if restored.world().all_counts().get("prepared_locks_restored") > 0 {
                self.count("restored with a transaction in doubt");
            }
            if restored.world().all_counts().get("foreign_branch_aborted") > 0 {
                self.count("restored with a carried block");
            }
            check::check_restore(&history, &audit, clock == last).map_err(Wrong)?;
            if archive.cuts.contains(&clock) {
                check::check_cut(&history, &audit).map_err(Wrong)?;
                self.count("restored to a cut");
            }
            self.count("restored");
        }
        Ok(())
    }

    /// A cluster of any size, with no clients.
    fn restore(&self, partitions: &[Rows], files: &MemoryFiles) -> Scenario {
        let repertoire = Repertoire { onlookers: false, ..self.workload.repertoire.clone() };
        let founded_with = repertoire.founded_with.unwrap_or(repertoire.partitions);
        let workload = Workload::new(repertoire, 0, Duration::ZERO, Duration::ZERO);
        workload.closed.set(true);
        let mut world = World::new(self.rng.fork(), self.world().parameters, workload);
        world.parameters.split_bytes = None;
        let hosts =
            Vec::from_iter((0..self.rng.pick(&[1, 1, 1, 2, 3])).map(|it| world.add_host(it)));
        let members = world.hosts.iter().map(|host| Member {
            version: 1,
            state: MemberState::Active,
            incarnation: Incarnation(self.rng.bits()),
            profile: host.profile.clone(),
        });
        let genesis =
            Genesis::new(ClusterId(1), members.collect(), founded_with, partitions.len() as u32);
        for host in &mut world.hosts {
            let version = host.profile.release.latest;
            let replica =
                |it: PartitionId| Genesis::replica(it, partitions[it.index()].clone(), version);
            let replicas = genesis.replicas_on(host.id).into_iter().flat_map(replica);
            host.disk.contents = Contents::of(replicas.chain(genesis.founding(host.id, version)));
            host.disk.contents.files.clone_from(files);
            host.disk.contents.files.partitions.retain(|&it, _| genesis.has_copy_on(it, host.id));
        }
        hosts.into_iter().for_each(|host| world.start(host));
        Scenario::new(world)
    }

    /// Reads every row, and draws a number.
    async fn audit_restored(&self) -> Result<Entry, Violation> {
        self.until_whole(PATIENCE).await?;
        let steps = vec![self.workload.repertoire.everywhere(&AUDIT), Step::Reserve(1)];
        let audit = self.must_commit(self.any_host(), steps).await?;
        Ok(self.workload.history.borrow().get(audit).clone())
    }
}
