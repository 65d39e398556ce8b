//! Moves that the balancer's plan lacks, and that come before it.
//!
//! The balancer counts replicas, and knows nothing of bytes or of how long a copy takes. So a
//! partition makes a *detour*:
//!
//! - off a node that is nearly full;
//! - off a node that it must leave, if the planned one has no room;
//! - to another node for its first backup, if the planned one has no room;
//! - to a first or a better arbiter, which takes no copying, while it waits for its planned move.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::directory::Directory;
use crate::cluster::holdings::{ADMIT_PERCENT, Occupancy, SHED_PERCENT};
use crate::{NodeId, PartitionId, Placement};

/// A partition that is not moving.
pub(crate) struct Resting {
    pub partition: PartitionId,
    pub at: Placement,
    pub planned: Placement,
    pub waits_for_room: bool,
}

pub(crate) struct Planner<'a> {
    pub directory: &'a Directory,
    /// The nodes that may keep their roles, and those of them that are up.
    pub hosts: &'a BTreeSet<NodeId>,
    pub takers: Vec<NodeId>,
    /// As it will be after the moves under way.
    pub occupancy: Occupancy,
}

impl Planner<'_> {
    pub fn plan(mut self, mut resting: Vec<Resting>) -> BTreeMap<PartitionId, Placement> {
        // The largest first, which frees a node in the fewest moves.
        resting.sort_by_key(|it| Reverse(self.occupancy.size(it.partition)));
        self.sort_takers();
        let detour = |it: &Resting| {
            let to = self.add_backup(it).or_else(|| self.replace_replica(it));
            Some((it.partition, to.or_else(|| self.replace_arbiter(it))?))
        };
        resting.iter().filter_map(detour).collect()
    }

    fn sort_takers(&mut self) {
        self.takers.sort_by_key(|&node| Reverse(self.occupancy.room(node, ADMIT_PERCENT)));
    }

    fn add_backup(&mut self, resting: &Resting) -> Option<Placement> {
        let &Resting { partition, at: Placement { primary, backup, .. }, waits_for_room, .. } =
            resting;
        let is_apart = |node: NodeId| self.directory.are_apart(node, primary);
        if !waits_for_room || backup.is_some_and(is_apart) {
            return None;
        }
        let fits = |&node: &NodeId| is_apart(node) && self.occupancy.fits(node, partition, 100);
        let taker = self.takers.iter().copied().find(fits)?;
        backup.into_iter().for_each(|node| self.occupancy.remove(node, partition));
        self.occupancy.add(taker, partition);
        self.sort_takers();
        let arbiter = self.best_arbiter([primary, taker], self.takers.iter().copied());
        Some(Placement { primary, backup: Some(taker), arbiter })
    }

    fn replace_replica(&mut self, resting: &Resting) -> Option<Placement> {
        let &Resting { partition, at, planned, waits_for_room } = resting;
        let spans_zones = self.directory.are_zones_apart(planned.primary, planned.backup?);
        let are_apart = |one, other| match spans_zones {
            true => self.directory.are_zones_apart(one, other),
            false => self.directory.are_apart(one, other),
        };
        let must_go = |&[leaver, keeper]: &[NodeId; 2]| {
            self.occupancy.room(leaver, SHED_PERCENT) < 0 && self.occupancy.size(partition) > 0
                || waits_for_room && !(self.hosts.contains(&leaver) && are_apart(leaver, keeper))
        };
        let choices = [[at.backup?, at.primary], [at.primary, at.backup?]];
        let [leaver, keeper] = choices.into_iter().find(must_go)?;
        let fits = |node: &NodeId| self.occupancy.admits(partition, Some(leaver), *node);
        let taker = (self.takers.iter().copied().filter(fits))
            .find(|&node| node != leaver && are_apart(node, keeper))?;
        self.occupancy.remove(leaver, partition);
        self.occupancy.add(taker, partition);
        self.sort_takers();
        let near = at.arbiter.into_iter().chain([leaver]).filter(|it| self.hosts.contains(it));
        let arbiter = self.best_arbiter([keeper, taker], near.chain(self.takers.iter().copied()));
        Some(Placement { primary: keeper, backup: Some(taker), arbiter })
    }

    fn replace_arbiter(&self, resting: &Resting) -> Option<Placement> {
        let &Resting { at, planned, waits_for_room, .. } = resting;
        let pair = [at.primary, at.backup?];
        if planned.replicas().all(|node| pair.contains(&node)) {
            return None;
        }
        let old = self.best_arbiter(pair, at.arbiter.into_iter());
        let must_go = waits_for_room && old.is_none_or(|it| !self.hosts.contains(&it));
        let others = if must_go { &self.takers[..] } else { &[] };
        let new = self.best_arbiter(pair, planned.nodes().chain(others.iter().copied()))?;
        let site = |node| self.directory.site_of(node, &pair);
        let is_better = old.is_none_or(|old| site(new) < site(old));
        (must_go || is_better).then_some(Placement { arbiter: Some(new), ..at })
    }

    fn best_arbiter(
        &self,
        pair: [NodeId; 2],
        from: impl Iterator<Item = NodeId>,
    ) -> Option<NodeId> {
        let apart = from.filter(|&node| pair.iter().all(|&it| self.directory.are_apart(node, it)));
        apart.min_by_key(|&node| self.directory.site_of(node, &pair))
    }
}
