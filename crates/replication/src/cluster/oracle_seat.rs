//! Keeps the system partition on quiet machines.
//!
//! Its primary is the timestamp oracle, and every ticket waits for both replicas. So once the ranking shows a
//! better place, the placement driver gives the partition a *seat*, and takes it out of the balancer's hands.
//! The arbiter is a quiet machine too, since a failover makes it the backup.
//!
//! The driver moves with the partition, so the seat is published with the ranking. A successor finds it
//! there, and completes the move.

use std::collections::BTreeSet;
use std::time::Duration;

use super::directory::Directory;
use super::ranker::Ranker;
use super::ranking::{MachineClass, Ranking};
use super::zones::Site;
use crate::{NodeId, Placement, Time};

/// A move copies the partition and holds up every ticket for a moment. So they are a minute apart on average.
/// Two may be closer, since a load that begins shows machines to be slow that were quick without it.
const BETWEEN_TWO: Duration = Duration::from_secs(15);
const BETWEEN_THREE: Duration = Duration::from_secs(120);
/// How many times quicker a node must be to come before the primary, the backup and the arbiter.
const WORTH_A_MOVE: [f32; 3] = [1.4, 1.3, 1.1];

/// When a node last heard of a new seat, and when before that. Each keeps its own, as any may be the next driver.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reseatings([Option<Time>; 2]);

impl Reseatings {
    pub fn note(&mut self, now: Time) {
        self.0 = [Some(now), self.0[0]];
    }

    pub fn allow_another(self, now: Time) -> bool {
        let mut gaps = self.0.into_iter().zip([BETWEEN_TWO, BETWEEN_THREE]);
        gaps.all(|(at, gap)| at.is_none_or(|at| now - at >= gap))
    }
}

pub(super) struct Chooser<'a> {
    pub directory: &'a Directory,
    pub ranking: &'a Ranking,
    pub ranker: &'a Ranker,
    /// Where the partition is.
    pub at: Placement,
    /// The nodes that may keep their roles, and those of them that are up and have room for it.
    pub hosts: &'a BTreeSet<NodeId>,
    pub takers: Vec<NodeId>,
}

impl Chooser<'_> {
    /// The seat from now on. `is_rested` is whether it may move for speed alone.
    pub fn seat(&self, old: Option<Placement>, is_rested: bool) -> Option<Placement> {
        let best = self.best();
        let Some(old) = old else {
            return best.filter(|&it| is_rested && self.is_quieter(it, self.at));
        };
        let is_lost = old.nodes().any(|node| !self.hosts.contains(&node));
        let Some(best) = best else { return Some(old).filter(|_| !is_lost) };
        // After a failover. If it is well where it is, it waits for the lost node as other partitions do.
        let is_away = old.replicas().any(|node| !self.takers.contains(&node));
        let is_better = match is_away {
            true => self.is_slow(self.at) && self.is_quieter(best, self.at),
            false => is_rested && self.is_quieter(best, old),
        };
        let must_go = is_lost || self.exposure(best) < self.exposure(old);
        Some(if must_go || is_better { best } else { old })
    }

    fn is_slow(&self, placement: Placement) -> bool {
        placement.replicas().any(|node| self.ranking.class_of(node) >= MachineClass::Slow)
    }

    /// A ticket waits for the slower replica.
    fn is_quieter(&self, one: Placement, other: Placement) -> bool {
        let worst = |it: Placement| it.replicas().map(|node| self.ranking.class_of(node)).max();
        worst(one) < worst(other)
    }

    /// What its nodes share, which counts for more than their speed. The least is best.
    fn exposure(&self, placement: Placement) -> (bool, bool, Option<Site>) {
        let (nodes, directory) = (Vec::from_iter(placement.nodes()), self.directory);
        let pairs = || (0..nodes.len()).flat_map(|one| (0..one).map(move |other| (one, other)));
        (
            pairs().any(|(one, other)| !directory.are_apart(nodes[one], nodes[other])),
            placement.backup.is_some_and(|it| !directory.are_zones_apart(placement.primary, it)),
            placement.arbiter.map(|it| directory.site_of(it, &nodes[..nodes.len() - 1])),
        )
    }

    /// Classes change late, so within one it goes by the latest figures.
    fn best(&self) -> Option<Placement> {
        let (mut takers, directory) = (self.takers.clone(), self.directory);
        takers.sort_by_cached_key(|&node| {
            let role = self.at.nodes().position(|it| it == node);
            let delay = self.ranker.delay_of(node).unwrap_or(f32::MAX);
            (self.ranking.class_of(node), (delay / role.map_or(1.0, |it| WORTH_A_MOVE[it])) as u32)
        });
        let first = *takers.first()?;
        takers.retain(|&it| directory.are_apart(it, first));
        let second = *takers.iter().min_by_key(|&&it| !directory.are_zones_apart(it, first))?;
        takers.retain(|&it| directory.are_apart(it, second));
        let arbiter = *takers.iter().min_by_key(|&&it| directory.site_of(it, &[first, second]))?;
        let [primary, backup] =
            if second == self.at.primary { [second, first] } else { [first, second] };
        Some(Placement { primary, backup: Some(backup), arbiter: Some(arbiter) })
    }
}
