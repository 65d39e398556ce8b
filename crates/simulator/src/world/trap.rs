//! Aims faults. A protocol step lasts microseconds and a run lasts seconds, so a fault at a random
//! time would hardly ever hit one. A trap wakes the scenario in the very turn in which a step is taken.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use shardline_transaction::PartitionId;
use shardline_transaction::replication::CopyState;

use super::{HostId, World};

const EPOCH_STEPS: [&str; 5] =
    ["failover", "switchover_to", "proposal_accepted", "recovery", "epoch_started"];

#[derive(Clone, Copy, Debug)]
pub enum Bait {
    /// A node counts something. The less often that has happened, the likelier the trap springs.
    RareStep,
    /// A node proposes an epoch, consents to one or begins one.
    EpochStep,
    /// A node counts just this.
    Step(&'static str),
    /// This node counts just this.
    StepOn(HostId, &'static str),
    /// This node takes a turn.
    Turn(HostId),
    /// This primary has saved a record with a backup that still lacks the rows.
    Copy(HostId, PartitionId),
    /// A node has handed its disk a write that is not yet synced.
    Write,
    /// A partition is on its way to another node.
    Move,
    /// A transaction is prepared while its partition, or its home, moves. Catches the coordinator.
    CommitDuringMove,
}

#[derive(Default)]
pub(super) struct Traps {
    set: Vec<(Bait, oneshot::Sender<HostId>)>,
    last_counts: BTreeMap<HostId, BTreeMap<&'static str, u64>>,
    sightings: BTreeMap<&'static str, u32>,
}

impl World {
    /// Yields the host that takes the bait. Dropping the result takes the trap away.
    pub fn set_trap(&mut self, bait: Bait) -> oneshot::Receiver<HostId> {
        let counts = |host| (host, self.counts_of(host).0);
        self.traps.last_counts = self.running().into_iter().map(counts).collect();
        let (spring, sprung) = oneshot::channel();
        self.traps.set.push((bait, spring));
        sprung
    }

    pub(super) fn check_traps(&mut self, host: HostId, wrote: bool) {
        if self.traps.set.is_empty() {
            return;
        }
        let steps = self.steps_taken(host);
        for (bait, spring) in std::mem::take(&mut self.traps.set) {
            let caught = match bait {
                _ if spring.is_canceled() => continue,
                Bait::RareStep => steps.iter().any(|step| self.is_rare(step)).then_some(host),
                Bait::EpochStep => {
                    let changes_epoch =
                        |step: &&str| EPOCH_STEPS.iter().any(|it| step.starts_with(it));
                    (steps.iter().any(changes_epoch) && self.rng.chance(0.4)).then_some(host)
                }
                Bait::Step(step) => steps.contains(&step).then_some(host),
                Bait::StepOn(on, step) => (on == host && steps.contains(&step)).then_some(host),
                Bait::Turn(of) => (of == host).then_some(host),
                Bait::Copy(primary, partition) => Some(host).filter(|&host| {
                    host == primary
                        && matches!(
                            self.copy_state(host, partition),
                            Some(CopyState::Copying { .. })
                        )
                }),
                Bait::Write => (wrote && self.rng.chance(0.15)).then_some(host),
                Bait::Move => (wrote && !self.moving().is_empty()).then_some(host),
                Bait::CommitDuringMove if wrote => self.moving_coordinators().first().copied(),
                Bait::CommitDuringMove => None,
            };
            match caught {
                Some(host) => drop(spring.send(host)),
                None => self.traps.set.push((bait, spring)),
            }
        }
    }

    /// What a node has counted since its last turn.
    fn steps_taken(&mut self, host: HostId) -> Vec<&'static str> {
        let counts = self.counts_of(host).0;
        let before = self.traps.last_counts.entry(host).or_default();
        let grown = counts.iter().filter(|&(step, count)| Some(count) > before.get(step));
        let steps = grown.map(|(&step, _)| step).collect();
        *before = counts;
        steps
    }

    fn is_rare(&mut self, step: &'static str) -> bool {
        let sightings = self.traps.sightings.entry(step).or_default();
        *sightings += 1;
        // Falls so fast that everyday steps soon stop springing traps at all.
        self.rng.chance(4.0 / f64::from(*sightings + 4).powi(2))
    }

    fn moving(&self) -> Vec<PartitionId> {
        let copies = self.statuses().into_iter().flat_map(|status| status.copies);
        copies
            .filter(|copy| matches!(copy.state, CopyState::Copying { .. } | CopyState::Changing))
            .map(|copy| copy.partition)
            .collect()
    }

    fn moving_coordinators(&self) -> Vec<HostId> {
        let mut in_doubt = Vec::new();
        let mut primaries = BTreeMap::new();
        for host in self.running() {
            for activity in self.shards(host).flat_map(|node| node.activity()) {
                primaries.insert(activity.partition, host);
                in_doubt.extend(
                    activity.in_doubt.iter().map(|it| (activity.partition, it.coordinator)),
                );
            }
        }
        let moving = if in_doubt.is_empty() { Vec::new() } else { self.moving() };
        in_doubt
            .into_iter()
            .filter(|(participant, home)| moving.contains(participant) || moving.contains(home))
            .filter_map(|(_, home)| primaries.get(&home).copied())
            .collect()
    }

    pub(super) fn note_if_moving_coordinator(&mut self, dying: HostId) {
        if self.moving_coordinators().contains(&dying) {
            self.counts.add("coordinator crashed in mid-commit during a move");
        }
    }
}
