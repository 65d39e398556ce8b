//! A primary is failed over and is not told. It lives on, and hears from one peer only, so that it
//! acts on messages that were true only for as long as it led.

use std::collections::BTreeMap;

use shardline_transaction::PartitionId;

use super::{Cast, DROPS, LOOK, Scenario, TOUCH, WAIT, at};
use crate::check::AUDIT;
use crate::rng::{millis, seconds};
use crate::workload::program::Step;
use crate::world::{Effect, HostId};

/// How many decisions a race lets pass, in search of one whose nodes are far enough apart.
const MOST_DECISIONS: u32 = 60;
/// Where the workload's sequence lives.
pub(super) const COUNTER_PARTITION: PartitionId = PartitionId(1);

/// A partition with a prepared branch, whose decider has just made a decision.
#[derive(Clone)]
struct Doubt {
    waiter: Cast,
    decider: Cast,
    /// Primaries that are in doubt for the waiter in turn, and that neither partition needs.
    dependents: Vec<HostId>,
}

impl Scenario {
    /// The deposed primary has participants of its own, to which it may pass on a presumed abort:
    /// `refusal-confirmed`.
    pub(super) async fn depose_coordinator(&self) -> Option<()> {
        // Only a crowd makes rows hot.
        let rush = || self.world().rush(20);
        let doubt = self.await_doubt(rush, "commit_by_last_agent", |it| !it.dependents.is_empty());
        self.depose_in_doubt(doubt.await?).await
    }

    /// The deposed primary holds a snapshot that awaits the outcome: `pin-reconfirmed`.
    pub(super) async fn depose_participant(&self) -> Option<()> {
        // One at a time: a snapshot that also awaits other deciders' writers ends with the term.
        let write = || {
            if let Some([home, other]) = self.casts_apart() {
                let [debit, credit] = [home, other].map(|cast| at(cast.partition, TOUCH));
                let steps = vec![debit, credit, Step::Sign(home.partition)];
                _ = self.submit(home.primary, home.partition, steps);
            }
        };
        let leader_of_cuts = self.cast(PartitionId::SYSTEM, self.any_host())?.primary;
        let suits = |doubt: &Doubt| doubt.decider.primary != leader_of_cuts;
        let doubt = self.await_doubt(write, "commit_across_partitions", suits).await?;
        let decider = doubt.decider;
        let read = self.workload.repertoire.everywhere(&AUDIT);
        let report = vec![Step::Freeze, Step::Sleep(seconds(1)), read];
        _ = self.submit(decider.primary, decider.partition, report);
        self.await_step_on(decider.primary, "snapshot").await?;
        self.sleep(self.moment()).await;
        self.depose_in_doubt(doubt).await
    }

    /// The backup's answer to an old ReadIndex arrives after it has taken over, committed a write,
    /// and a new read has begun at the old primary: `confirm-afresh`.
    pub(super) async fn confirm_late(&self) -> Option<()> {
        let [cast @ Cast { partition, primary, backup, .. }] = self.casts_apart()?;
        let read =
            || self.transact(primary, partition, vec![at(partition, LOOK)], 2 * self.moment());
        self.block(&[backup], &[primary], Effect::Parks);
        read().await;
        self.block(&self.hosts_but(&[primary]), &[primary], DROPS);
        self.fail_over(cast).await?;
        let write = vec![at(partition, TOUCH), Step::Sign(partition)];
        self.transact(backup, partition, write, WAIT).await?;
        read().await;
        self.unblock(&[backup], &[primary]);
        self.sleep(self.moment()).await;
        Some(())
    }

    /// A job draws from a deposed primary that still has numbers below its ceiling,
    /// and commits in a partition that has not failed over: `draw-confirmed`.
    pub(super) async fn depose_counter(&self) -> Option<()> {
        let cast @ Cast { partition, primary, backup, .. } =
            self.cast(COUNTER_PARTITION, self.any_host())?;
        let draw = async |host, count| {
            self.transact(host, partition, vec![Step::Reserve(count)], WAIT).await
        };
        let home = self.cast_outside_failover(cast)?;
        draw(primary, 100).await?;
        self.fail_over_unheard_by(cast, home).await?;
        draw(backup, 1).await?;
        let late = vec![Step::Reserve(1)];
        self.transact(home.primary, home.partition, late, 8 * self.moment()).await;
        Some(())
    }

    /// A deposed oracle is asked for a ticket after its successor has served a commit: `ticket-confirmed`.
    pub(super) async fn depose_oracle(&self) -> Option<()> {
        let oracle = self.cast(PartitionId::SYSTEM, self.any_host())?;
        let home = self.cast_outside_failover(oracle)?;
        self.fail_over_unheard_by(oracle, home).await?;
        let [first, second] = [oracle, home].map(|it| vec![Step::Sign(it.partition)]);
        self.transact(oracle.backup, oracle.partition, first, WAIT).await?;
        self.transact(home.primary, home.partition, second, 8 * self.moment()).await;
        Some(())
    }

    /// A transaction only reads, at a deposed primary that is not its coordinator: `readers-confirm`.
    /// Or it reads a snapshot there: `pin-confirmed`.
    pub(super) async fn depose_read_partition(&self) -> Option<()> {
        let [read] = self.casts_apart()?;
        let home = self.cast_outside_failover(read)?;
        self.fail_over_unheard_by(read, home).await?;
        let write = vec![at(read.partition, TOUCH), Step::Sign(read.partition)];
        self.transact(read.backup, read.partition, write, WAIT).await?;
        let (mut late, mut patience) = (vec![at(read.partition, LOOK)], 8 * self.moment());
        if self.rng.chance(0.5) {
            // The cut is made only after several tries without the nodes that know better.
            (late, patience) = ([vec![Step::Freeze], late].concat(), WAIT);
        }
        self.transact(home.primary, home.partition, late, patience).await;
        Some(())
    }

    /// Another partition, whose replicas would take no part in this one's failover.
    fn cast_outside_failover(&self, cast: Cast) -> Option<Cast> {
        let all = (0..self.workload.repertoire.partitions).map(PartitionId);
        let others = [cast.backup, cast.arbiter];
        all.filter_map(|it| self.cast(it, cast.primary)).find(|it| {
            it.partition != cast.partition
                && !others.contains(&it.primary)
                && !others.contains(&it.backup)
        })
    }

    async fn fail_over_unheard_by(&self, cast: Cast, other: Cast) -> Option<()> {
        let unaware = [cast.primary, other.primary, other.backup];
        self.block(&self.hosts_but(&unaware), &unaware, DROPS);
        self.fail_over(cast).await
    }

    /// Returns in the turn of a decision, having cut the link by which a waiter would hear of it.
    async fn await_doubt(
        &self,
        provoke: impl Fn(),
        decision: &'static str,
        suits: impl Fn(&Doubt) -> bool,
    ) -> Option<Doubt> {
        for _ in 0..MOST_DECISIONS {
            provoke();
            let host = self.await_step(decision).await?;
            let mut doubts = self.doubts_decided_on(host);
            doubts.retain(&suits);
            if let Some(doubt) = self.rng.pick_any(&doubts) {
                self.block(&[host], &[doubt.waiter.primary], DROPS);
                return Some(doubt);
            }
        }
        None
    }

    /// Leaves out those whose decider needs the waiter's node, or takes part in its failover.
    fn doubts_decided_on(&self, host: HostId) -> Vec<Doubt> {
        let mut waiters = BTreeMap::<PartitionId, Vec<Cast>>::new();
        let activities = Vec::from_iter(self.world().nodes().flat_map(|node| node.activity()));
        for activity in activities {
            for branch in activity.in_doubt {
                let waiter = self.cast(activity.partition, host);
                waiters.entry(branch.coordinator).or_default().extend(waiter);
            }
        }
        let waiters_for = |cast: Cast| waiters.get(&cast.partition).into_iter().flatten().copied();
        let deciders = waiters.keys().filter_map(|&partition| self.cast(partition, host));
        let mut doubts = Vec::new();
        for decider in deciders.filter(|it| it.primary == host) {
            for waiter in waiters_for(decider) {
                let own = [waiter.primary, waiter.backup, waiter.arbiter];
                let mut dependents = Vec::from_iter(waiters_for(waiter).map(|it| it.primary));
                dependents.retain(|it| !own.contains(it) && ![host, decider.backup].contains(it));
                if !own.contains(&host) && decider.backup != waiter.primary {
                    doubts.push(Doubt { waiter, decider, dependents });
                }
            }
        }
        doubts
    }

    /// The waiter's successor acknowledges the outcome, so the decider forgets it. Only then does the
    /// old primary get an answer. Its dependents hear nobody else, but not for so long that they are
    /// failed over too.
    async fn depose_in_doubt(&self, Doubt { waiter, decider, dependents }: Doubt) -> Option<()> {
        let (old, others) = ([waiter.primary], self.hosts_but(&[waiter.primary]));
        self.block(&others, &old, DROPS);
        self.fail_over(waiter).await?;
        self.block(&others, &dependents, DROPS);
        self.sleep_between(millis(100), millis(300)).await;
        self.unblock(&[decider.primary], &old);
        self.sleep(millis(200)).await;
        Some(())
    }
}
