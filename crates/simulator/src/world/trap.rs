//! Aims faults. A protocol step lasts microseconds and a run lasts seconds, so a fault at a random
//! time would hardly ever hit one. A trap wakes the story in the very turn in which a step is taken.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use shardline_transaction::PartitionId;
use shardline_transaction::replication::CopyState;

use super::{HostId, World};

#[derive(Clone, Copy, Debug)]
pub enum Bait {
    /// A node counts something. The less often that has happened, the likelier the trap springs.
    RareStep,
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
        let counts = |host| Some((host, self.node(host)?.counts()));
        self.traps.last_counts = self.running().into_iter().filter_map(counts).collect();
        let (spring, sprung) = oneshot::channel();
        self.traps.set.push((bait, spring));
        sprung
    }

    pub(super) fn check_traps(&mut self, host: HostId, wrote: bool) {
        for (bait, spring) in std::mem::take(&mut self.traps.set) {
            let caught = match bait {
                _ if spring.is_canceled() => continue,
                Bait::RareStep => self.took_rare_step(host).then_some(host),
                Bait::Write => (wrote && self.dice.chance(0.15)).then_some(host),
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

    fn took_rare_step(&mut self, host: HostId) -> bool {
        let counts = self.process_mut(host).node.counts();
        let before = self.traps.last_counts.entry(host).or_default();
        let mut rare = false;
        for (&name, &count) in &counts {
            if count > before.get(name).copied().unwrap_or(0) {
                let sightings = self.traps.sightings.entry(name).or_default();
                *sightings += 1;
                // Falls so fast that everyday steps soon stop springing traps at all.
                rare |= self.dice.chance(4.0 / f64::from(*sightings + 4).powi(2));
            }
        }
        *before = counts;
        rare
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
            for activity in self.node(host).into_iter().flat_map(|node| node.activity()) {
                primaries.insert(activity.partition, host);
                in_doubt.extend(activity.in_doubt.iter().map(|it| (activity.partition, it.home)));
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
