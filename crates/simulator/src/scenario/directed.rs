//! Directed tests: chains of faults, each aimed at one step, too exact for a storm to come upon.
//!
//! Each stays within the promises: the cluster is whole beforehand, and one disk at most is lost.
//! Each was written against a rule whose removal no storm exposed, and names that rule's mutant.

use std::time::Duration;

use futures::future::{join_all, join3};
use shardline_transaction::PartitionId;
use shardline_transaction::replication::{CopyState, NodeId};
use strum::VariantArray;

use super::faults::Fault;
use super::{PATIENCE, Scenario};
use crate::Violation;
use crate::check::EntryId;
use crate::rng::{millis, seconds};
use crate::workload::program::{Slot, Step, Table, Write};
use crate::world::{Bait, Death, Effect, HostId};

/// How long a directed test waits for a step, before it gives up.
pub(super) const WAIT: Duration = seconds(2);
/// For faults that last until the directed test ends them.
pub(super) const FOREVER: Duration = Duration::MAX;

#[derive(Clone, Copy, Debug, strum::VariantArray)]
enum DirectedTest {
    /// A move goes through while the disks of those who consent to it stall: `consent-synced`.
    ForgetfulWitnesses,
    /// The same while the proposer's own disk stalls: `note-first`.
    ForgetfulProposer,
    /// The only witness of a move is asked to consent to the next epoch too: `keep-notes`.
    DistractedWitness,
    /// A primary loses the backup to which it has just offered its role: `propose-once`.
    SecondThoughts,
    /// A decision is on one disk when its primary dies, and then on none: `inherited-decision-saved`.
    OrphanedDecision,
    /// Two new backups in turn lack their rows when the primary's disk is lost: `keep-rows`.
    UnfinishedCopies,
    /// A takeover slips in between a reunion's answers and its acceptance: `unchanged`.
    OvertakenReunion,
    /// A proposal outlives its proposer's disk, and arrives during the reunion: `unanimous`.
    LateProposal,
    /// A primary with a long unsaved tail proposes in vain, and its backup goes on with a short one:
    /// `rank-by-epoch` and `stamp-late`.
    LongerLoser,
    /// A request arrives after its primary has lost the role and got it back: `own-epochs`.
    LateRequest,
}

/// Who has which role in a partition.
#[derive(Clone, Copy)]
pub(super) struct Cast {
    pub partition: PartitionId,
    pub primary: HostId,
    pub backup: HostId,
    pub arbiter: HostId,
}

impl Scenario {
    pub(super) async fn directed_tests(&self, count: u32) -> Result<(), Violation> {
        for _ in 0..count {
            self.recover().await?;
            self.copy_disks();
            let test = self.rng.pick(DirectedTest::VARIANTS);
            tracing::info!("fault: {test:?}");
            if self.directed_test(test).await.is_some() {
                self.count("directed test completed");
            }
            self.world().obstacles.clear();
            self.stall_all_but(&self.hosts_but(&[]));
            self.hosts_but(&[]).into_iter().for_each(|host| self.world().start(host));
        }
        Ok(())
    }

    /// A lone founder's first disk comes back in an outage, and a new node joins through it:
    /// `doubt-solitude` and `no-newcomers`.
    pub(super) async fn mislead_newcomer(&self) -> Result<(), Violation> {
        self.recover().await?;
        let founder = HostId(0);
        let first = self.old_disks.borrow().get(&founder).and_then(|all| all.first().cloned());
        let is_present = !self.world().hosts[founder.0].gone;
        if let Some(first) = first.filter(|_| is_present && self.redundant.replace(false)) {
            tracing::info!("fault: {founder} gets its first disk back, alone");
            self.cut_all_power();
            self.replace_disk(founder, first);
            self.world().start(founder);
            self.add_node();
            self.keep_busy(seconds(2)).await;
            self.hosts_but(&[]).into_iter().for_each(|host| self.world().start(host));
        }
        Ok(())
    }

    /// No fault, but a race: a payment prepares at a hot row, comes back for another row, and sees
    /// there what a later payment did, while a glimpse waits for the first alone: `glimpse-twice`.
    pub(super) async fn prepare_twice(&self) {
        let (hot, home) = (PartitionId(0), PartitionId(1));
        let at_hot = |steps: &[Step]| Step::Visit(vec![(hot, steps.to_vec())]);
        let soon = async |home, steps| {
            self.sleep_between(self.moment() / 16, self.moment()).await;
            self.transact(self.any_host(), home, steps, WAIT).await
        };
        for _ in 0..if self.workload.repertoire.slots > 1 { 40 } else { 0 } {
            // Whether a call prepares goes by its length.
            let padded = [vec![Step::Claim(0, 1)], vec![Step::Pause; self.rng.below(4)]].concat();
            let first = vec![
                Step::Visit(vec![(home, vec![Step::Claim(0, -1)])]),
                at_hot(&padded),
                at_hot(&[Step::Read(Table::Accounts, 1)]),
                Step::Sign(home),
            ];
            let later = vec![at_hot(&[Step::Claim(0, -2), Step::Claim(1, 2)]), Step::Sign(hot)];
            let glimpse = vec![at_hot(&[Step::Read(Table::Accounts, 0)])];
            join3(soon(home, first), soon(hot, glimpse), soon(hot, later)).await;
        }
    }

    /// Two accounts that are changed together turn hot. Jobs add to one and read it again, or compare the
    /// two, while others change or delete them.
    pub(super) async fn pull_hot_rows_away(&self) -> Result<(), Violation> {
        const SLOT: Slot = 200;
        let pair @ [first, second] = [PartitionId(0), PartitionId(1)];
        let at = |partition, step| Step::Visit(vec![(partition, vec![step])]);
        let both = |write| pair.map(|it| at(it, Step::Write(SLOT, write))).to_vec();
        let add_and_read = vec![
            at(first, Step::Claim(SLOT, 0)),
            at(second, Step::Claim(SLOT, 0)),
            at(first, Step::Read(Table::Accounts, SLOT)),
        ];
        let compare = vec![Step::Compare(SLOT, pair)];
        let programs =
            [both(Write::Add(0)), both(Write::Add(0)), both(Write::Close), add_and_read, compare];
        let client = async |mut steps: Vec<Step>| {
            steps.push(Step::Sign(first));
            for _ in 0..8 {
                let home = self.rng.pick(&pair);
                self.transact(self.any_host(), home, steps.clone(), PATIENCE).await?;
            }
            Some(())
        };
        let ended = join_all(programs.map(client)).await.into_iter().collect::<Option<()>>();
        ended.ok_or(Violation::Stuck("a job on hot rows never ended".into()))
    }

    /// None if a step that it waits for never comes.
    async fn directed_test(&self, test: DirectedTest) -> Option<()> {
        let partitions = self.workload.repertoire.partitions;
        let partition = PartitionId(self.rng.within(0..=partitions - 1));
        let cast = self.cast(partition, self.any_host())?;
        self.rush();
        match test {
            DirectedTest::ForgetfulWitnesses => {
                let (Cast { primary, .. }, learner) = self.provoke_move(cast).await?;
                self.forget_all_but(primary, learner).await;
            }
            DirectedTest::ForgetfulProposer => {
                let (Cast { backup, .. }, learner) = self.provoke_move(cast).await?;
                self.forget_all_but(backup, learner).await;
            }
            DirectedTest::DistractedWitness => self.distract_witness(cast).await?,
            DirectedTest::SecondThoughts => self.second_thoughts(cast).await?,
            DirectedTest::OrphanedDecision => self.orphan_decision(partition).await?,
            DirectedTest::UnfinishedCopies => self.interrupt_copies(cast).await?,
            DirectedTest::OvertakenReunion => self.overtake_reunion(cast).await?,
            DirectedTest::LateProposal => self.delay_proposal(cast).await?,
            DirectedTest::LateRequest => self.delay_request(cast).await,
            DirectedTest::LongerLoser => self.outgrow_winner(cast).await?,
        }
        Some(())
    }

    /// Returns, with the learner, in the turn in which the balancer's move back is proposed.
    async fn provoke_move(&self, cast: Cast) -> Option<(Cast, HostId)> {
        self.bounce(self.rng.pick(&[cast.primary, cast.backup])).await;
        let proposer = self.await_step("switchover_to_learner").await?;
        let cast = self.cast(cast.partition, proposer).filter(|cast| cast.primary == proposer)?;
        let learns = |&host: &HostId| {
            self.world().copy_state(host, cast.partition) == Some(CopyState::Learning)
        };
        Some((cast, self.hosts_but(&[cast.backup]).into_iter().find(learns)?))
    }

    /// Only two disks go on working. Then one is lost, and the other's machine is the last to return.
    async fn forget_all_but(&self, spoilt: HostId, late: HostId) {
        self.stall_all_but(&[spoilt, late]);
        self.rush();
        self.sleep_between(self.moment(), millis(250)).await;
        self.spoil_in_blackout(spoilt, late).await;
    }

    async fn distract_witness(&self, cast: Cast) -> Option<()> {
        let (Cast { primary, backup: witness, .. }, learner) = self.provoke_move(cast).await?;
        self.stall_all_but(&[primary, witness, learner]);
        self.await_step("proposal_accepted").await?;
        self.obstruct(&self.hosts_but(&[witness]), &[witness], Effect::Loses(1.0), FOREVER);
        self.rush();
        self.sleep_between(self.moment(), millis(150)).await;
        self.world().stop(learner, Death::Kill);
        self.world().obstacles.clear();
        self.await_step("failover").await?;
        self.await_step("proposal_accepted").await?;
        self.world().stop(primary, Death::PowerLoss);
        self.sleep(self.moment()).await;
        self.spoil_in_blackout(primary, learner).await;
        Some(())
    }

    async fn second_thoughts(&self, cast: Cast) -> Option<()> {
        self.bounce(cast.primary).await;
        let proposer = self.await_step("switchover_to_backup").await?;
        let Cast { backup, arbiter, .. } = self.cast(cast.partition, proposer)?;
        self.obstruct(&[backup], &self.hosts_but(&[backup]), Effect::Loses(1.0), FOREVER);
        self.obstruct(&[proposer], &[arbiter], Effect::Loses(1.0), self.now() + self.moment());
        self.refuse(proposer, backup);
        self.sleep(millis(300)).await;
        Some(())
    }

    async fn orphan_decision(&self, partition: PartitionId) -> Option<()> {
        let home = self.await_step("commit_across_partitions").await?;
        let cast = self.cast(partition, home).filter(|cast| cast.primary == home)?;
        self.world().stall_disk(home, true);
        self.sleep(self.moment()).await;
        self.world().stop(home, Death::Kill);
        let heir = self.await_step("decision_inherited").await?;
        self.stall_all_but(&self.hosts_but(&[cast.arbiter]));
        self.sleep(millis(250)).await;
        self.spoil_in_blackout(heir, home).await;
        Some(())
    }

    async fn interrupt_copies(&self, cast: Cast) -> Option<()> {
        let mut victim = cast.primary;
        for _ in 0..2 {
            self.world().stop(victim, Death::Kill);
            self.await_step("epoch_started").await?;
            self.lie_in_wait(Bait::Copy(cast.backup, cast.partition), WAIT).await?;
            victim = self.cast(cast.partition, cast.backup)?.backup;
        }
        self.spoil_in_blackout(cast.backup, victim).await;
        Some(())
    }

    async fn overtake_reunion(&self, Cast { primary, backup, arbiter, .. }: Cast) -> Option<()> {
        self.obstruct_both_ways(&[backup], &[arbiter], Effect::Loses(1.0), FOREVER);
        self.refuse(backup, arbiter);
        self.bounce(primary).await;
        let leader = self.await_step("recovery").await?;
        let (others, until) = (self.hosts_but(&[leader]), self.now() + millis(600));
        self.world().obstacles.clear();
        self.obstruct(&[leader], &others, Effect::Holds, until);
        self.obstruct(&others, &[leader], Effect::Loses(1.0), until);
        self.keep_busy(seconds(1)).await;
        Some(())
    }

    async fn delay_proposal(&self, Cast { primary, backup, arbiter, .. }: Cast) -> Option<()> {
        self.world().stop(primary, Death::Kill);
        self.await_step("failover").await?;
        self.obstruct(&[backup], &[arbiter], Effect::Lags(seconds(1)), FOREVER);
        self.sleep(self.moment()).await;
        self.spoil_disks(&[backup], Fault::EmptyDisk);
        self.world().obstacles.clear();
        [primary, backup].into_iter().for_each(|host| self.world().start(host));
        self.await_step("recovery").await?;
        self.obstruct(&self.hosts_but(&[arbiter]), &[arbiter], Effect::Lags(seconds(1)), FOREVER);
        self.sleep(seconds(1)).await;
        Some(())
    }

    async fn outgrow_winner(&self, Cast { partition, primary, backup, .. }: Cast) -> Option<()> {
        self.obstruct(&[primary], &[backup], Effect::Loses(1.0), FOREVER);
        join_all((0..12).map(|_| self.append(partition, primary, self.moment()))).await;
        self.refuse(primary, backup);
        self.await_step("failover").await?;
        self.obstruct_both_ways(
            &[primary],
            &self.hosts_but(&[primary]),
            Effect::Loses(1.0),
            FOREVER,
        );
        self.append(partition, backup, WAIT).await?;
        self.cut_all_power();
        Some(())
    }

    async fn delay_request(&self, Cast { partition, primary, arbiter, .. }: Cast) {
        self.obstruct(&[arbiter], &[primary], Effect::Lags(seconds(3)), FOREVER);
        self.append(partition, arbiter, self.moment()).await;
        self.world().obstacles.clear();
        self.world().reset(arbiter, primary);
        self.world().pause(primary, millis(800));
        self.sleep(seconds(3)).await;
    }

    /// Sends a write, and waits for it this long at most.
    pub(super) async fn append(
        &self,
        to: PartitionId,
        gateway: HostId,
        wait: Duration,
    ) -> Option<EntryId> {
        let append = Step::Visit(vec![(to, vec![Step::Write(0, Write::Append)])]);
        self.transact(gateway, to, vec![append, Step::Sign(to)], wait).await
    }

    pub(super) async fn spoil_in_blackout(&self, spoilt: HostId, late: HostId) {
        self.cut_all_power();
        self.spoil_disks(&[spoilt], self.rng.pick(&[Fault::EmptyDisk, Fault::OldDisk]));
        self.stall_all_but(&self.hosts_but(&[]));
        self.hosts_but(&[late]).into_iter().for_each(|host| self.world().start(host));
        self.keep_busy(seconds(1)).await;
    }

    pub(super) fn cut_all_power(&self) {
        self.hosts_but(&[]).into_iter().for_each(|host| self.world().stop(host, Death::PowerLoss));
    }

    pub(super) async fn bounce(&self, host: HostId) {
        self.outage(&[host], Death::Kill, millis(100)).await;
    }

    pub(super) async fn await_step(&self, step: &'static str) -> Option<HostId> {
        self.lie_in_wait(Bait::Step(step), WAIT).await
    }

    /// Long enough for a node to sync and for its message to arrive.
    pub(super) fn moment(&self) -> Duration {
        let parameters = self.world().parameters;
        2 * (parameters.sync + parameters.turn) + parameters.delay
    }

    pub(super) fn stall_all_but(&self, working: &[HostId]) {
        for host in self.hosts_but(&[]) {
            self.world().stall_disk(host, !working.contains(&host));
        }
    }

    pub(super) fn hosts_but(&self, these: &[HostId]) -> Vec<HostId> {
        self.world().present().into_iter().filter(|host| !these.contains(host)).collect()
    }

    /// As one host sees it. None with fewer than three machines.
    pub(super) fn cast(&self, partition: PartitionId, observer: HostId) -> Option<Cast> {
        let world = self.world();
        let placement = *world.node(observer)?.placements().get(partition.index())?;
        let host = |node: NodeId| world.host_of(node);
        let (backup, arbiter) = (host(placement.backup?), host(placement.arbiter?));
        Some(Cast { partition, primary: host(placement.primary), backup, arbiter })
    }
}
