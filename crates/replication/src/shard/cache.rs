//! A shard's copy of as much of the node's state as each request asks about.
//!
//! Of peers and health it records only that all is well. Any other answer needs the lock.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::cluster::directory::{Delta, Directory};
use crate::context::Common;
use crate::net::health::Health;
use crate::{EpochNumber, Incarnation, NodeId, Time};

#[derive(Default)]
pub(crate) struct NodeCache {
    /// Each member, with its incarnation unless it has left.
    pub members: FxHashMap<NodeId, Option<Incarnation>>,
    /// How many have not.
    pub present: usize,
    /// For each partition, the latest epoch that is fully replicated.
    pub replicated: Vec<EpochNumber>,
    pub founding_partitions: u32,
    /// A quarantine only ever ends, so a stale copy errs on the safe side.
    pub is_quarantined: bool,
    pub is_healthy: bool,
    pub median_rtt: Duration,
    pub queueing_delay: Duration,
    pub next_inquiry: Time,
    untroubled_until: FxHashMap<NodeId, Time>,
    detector_revision: u64,
}

impl NodeCache {
    pub fn new(directory: &Directory) -> NodeCache {
        let mut cache = NodeCache { is_quarantined: true, ..NodeCache::default() };
        cache.merge(&directory.whole());
        cache
    }

    /// Takes what was new to the directory.
    pub fn merge(&mut self, new: &Delta) {
        if new.cluster.is_some() {
            self.founding_partitions = new.founding.partitions;
        }
        for member in &new.members {
            let incarnation = member.is_present().then_some(member.incarnation);
            let before = self.members.insert(member.profile.id(), incarnation).flatten();
            self.present += usize::from(incarnation.is_some());
            self.present -= usize::from(before.is_some());
        }
        for (partition, epoch) in &new.replicated {
            match self.replicated.get_mut(partition.index()) {
                Some(number) => *number = epoch.number,
                None => self.replicated.push(epoch.number),
            }
        }
    }

    pub fn refresh(&mut self, Common { detector, monitor, quarantine, .. }: &Common) {
        self.is_quarantined = quarantine.is_some();
        self.is_healthy = monitor.health() == Health::Healthy;
        if self.detector_revision != detector.revision() {
            self.detector_revision = detector.revision();
            self.median_rtt = detector.median_rtt();
            self.queueing_delay = detector.queueing_delay;
            self.next_inquiry = detector.next_inquiry();
            self.untroubled_until.clear();
            self.untroubled_until.extend(detector.untroubled_until());
        }
    }

    /// If not, the node is neither suspected nor overdue, its disk works, and its path is not congested.
    #[inline]
    pub fn may_be_in_trouble(&self, node: NodeId, now: Time) -> bool {
        self.untroubled_until.get(&node).is_some_and(|&until| until <= now)
    }
}
