//! A cluster that only has placements, and the measures by which a plan is judged.

use std::collections::{BTreeMap, BTreeSet};

use shardline_replication::{Host, NodeId, Placement, Shard, first_placements, plan};

#[derive(Clone)]
pub struct Cluster {
    pub machines: BTreeMap<NodeId, String>,
    pub shards: Vec<Shard>,
    pub has_zones: bool,
    started: usize,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Cost {
    pub copies: usize,
    /// Partitions whose placement changed in any way.
    pub changes: usize,
}

impl Cluster {
    /// One node for each of `machines`.
    pub fn new(machines: impl IntoIterator<Item = usize>, partitions: u32) -> Cluster {
        Cluster::zoned_if(false, machines, partitions)
    }

    pub fn zoned_if(
        has_zones: bool,
        machines: impl IntoIterator<Item = usize>,
        partitions: u32,
    ) -> Cluster {
        let mut cluster =
            Cluster { machines: BTreeMap::new(), shards: Vec::new(), has_zones, started: 0 };
        machines.into_iter().for_each(|machine| cluster.add(machine));
        let placements = first_placements(&cluster.hosts(), partitions);
        cluster.shards =
            placements.into_iter().map(|placement| Shard { placement, load: 0 }).collect();
        cluster
    }

    pub fn add(&mut self, machine: usize) {
        self.machines.insert(NodeId::named(&format!("node-{}", self.started)), machine.to_string());
        self.started += 1;
    }

    /// Adds or drains nodes, each on a machine of its own.
    pub fn resize(&mut self, nodes: usize) {
        (self.machines.len()..nodes).for_each(|_| self.add(self.started));
        (nodes..self.machines.len()).for_each(|rank| _ = self.drain(rank * 7919));
    }

    pub fn drain(&mut self, rank: usize) -> NodeId {
        let id = self.hosts()[rank % self.machines.len()].id;
        self.machines.remove(&id);
        id
    }

    /// Does what a takeover does, with some node or other as the new arbiter.
    pub fn kill(&mut self, rank: usize) {
        let dead = self.drain(rank);
        let any = self.machines.keys().next().copied();
        for Shard { placement, .. } in &mut self.shards {
            if let Placement { primary, backup: Some(backup), arbiter } = *placement
                && [primary, backup].contains(&dead)
            {
                let primary = if primary == dead { backup } else { primary };
                *placement = Placement { primary, backup: arbiter, arbiter: any };
            }
        }
    }

    pub fn hosts(&self) -> Vec<Host<'_>> {
        // A machine is in the zone of its last digit.
        let zone = |id| self.has_zones.then(|| &self.machines[id][self.machines[id].len() - 1..]);
        self.machines
            .iter()
            .map(|(id, machine)| Host { id: *id, machine, zone: zone(id) })
            .collect()
    }

    pub fn balance(&mut self) -> Cost {
        self.balance_some(usize::MAX)
    }

    /// Plans, and carries out only the first few changes.
    pub fn balance_some(&mut self, changes: usize) -> Cost {
        let planned = plan(&self.hosts(), &self.shards);
        let mut cost = Cost::default();
        let changed =
            self.shards.iter_mut().zip(planned).filter(|(shard, new)| shard.placement != *new);
        for (shard, new) in changed.take(changes) {
            let old = std::mem::replace(&mut shard.placement, new);
            cost.copies += holders(new).filter(|&node| holders(old).all(|old| old != node)).count();
            cost.changes += 1;
        }
        cost
    }

    pub fn primaries(&self) -> BTreeMap<NodeId, usize> {
        self.count(self.shards.iter().map(|shard| shard.placement.primary))
    }

    pub fn copies(&self) -> BTreeMap<NodeId, usize> {
        self.count(self.shards.iter().flat_map(|shard| holders(shard.placement)))
    }

    /// How many nodes each one holds copies with; or exchanges heartbeats with, if arbiters count.
    pub fn neighbours(&self, with_arbiters: bool) -> BTreeMap<NodeId, usize> {
        let mut links = BTreeSet::new();
        for Shard { placement, .. } in &self.shards {
            let nodes = || holders(*placement).chain(placement.arbiter.filter(|_| with_arbiters));
            links.extend(nodes().flat_map(|one| nodes().map(move |other| (one, other))));
        }
        self.count(links.into_iter().filter(|(one, other)| one != other).map(|(one, _)| one))
    }

    fn count(&self, nodes: impl Iterator<Item = NodeId>) -> BTreeMap<NodeId, usize> {
        let mut counts: BTreeMap<_, _> = self.machines.keys().map(|&id| (id, 0)).collect();
        nodes.for_each(|node| *counts.get_mut(&node).expect("only hosts are named") += 1);
        counts
    }
}

fn holders(placement: Placement) -> impl Iterator<Item = NodeId> {
    [placement.primary].into_iter().chain(placement.backup)
}
