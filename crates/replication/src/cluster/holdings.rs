//! What each node tells the placement driver of its replicas and its memory, and the sums of that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::{Epoch, EpochNumber, NodeId, PartitionId, Peer, Replication};

/// Balancing fills a node to this percentage of its capacity, or further to relieve a fuller one. A node
/// above the second sheds replicas. The gap keeps a replica from going back and forth.
pub(crate) const ADMIT_PERCENT: u64 = 90;
pub(crate) const SHED_PERCENT: u64 = 95;

/// Since cluster version 4.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Holdings {
    /// How many bytes of rows would bring the node to its memory limit, if it has one.
    pub capacity: Option<u64>,
    pub replicas: Vec<Holding>,
}

/// Since cluster version 4. A primary or a backup.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Holding {
    pub partition: PartitionId,
    pub epoch: EpochNumber,
    pub bytes: u64,
    /// Whether it has its rows and files, and reaches the epoch's other nodes, as a failover needs.
    pub is_ready: bool,
}

impl Replication {
    /// The room that a partition's backup has for commits, if that is much less than this node's.
    /// Otherwise this node's own figures are the better guide, since a capacity may be a disk's.
    pub fn lesser_room_of_backup(&self, partition: PartitionId) -> Option<u64> {
        let room = |peer| self.node().reports.rooms.get(&peer).map(|it| it.1);
        let own = room(self.me())?;
        room(self.route(partition).backup?).filter(|&it| it < own / 3 * 2)
    }
}

impl Holdings {
    /// Even a full node must have its rows changed, so it never counts as having none.
    pub(super) fn room_for_commits(&self) -> Option<u64> {
        let (capacity, sizes) = (self.capacity?, self.replicas.iter().map(|it| it.bytes));
        Some(sizes.fold(capacity, u64::saturating_sub).max(capacity / 3))
    }
}

impl Control<'_> {
    pub(super) fn holdings(&self) -> Holdings {
        let cx = &self.cx;
        let replicas = self.summaries.replicas.iter().filter_map(|(&partition, summary)| {
            let epoch = Some(cx.route(partition)).filter(|it| it.has_copy_on(cx.me.node))?;
            // A peer that has just been given its role has yet to be pinged.
            let answers = |peer: Peer| {
                let listed = cx.directory.members().get(&peer.node).map(|it| it.incarnation);
                let answerer = cx.detector.live(peer.node, cx.now).map(|it| it.incarnation);
                answerer.or(listed) == Some(peer.incarnation)
                    && !cx.detector.is_suspected(peer.node, cx.now)
                    && !cx.detector.is_disk_stalled(peer.node)
            };
            let is_ready =
                summary.row_bytes.is_some() && !summary.lacks_files && epoch.peers().all(answers);
            let of_files = cx.ledger.files.weight(partition, cx.ledger.capacity, cx.now);
            let bytes = summary.row_bytes.map_or(0, |it| it.max(of_files));
            Some(Holding { partition, epoch: epoch.number, bytes, is_ready })
        });
        let (replicas, mut capacity) = (Vec::from_iter(replicas), cx.ledger.capacity);
        // A replica weighs more on a smaller disk, which the driver cannot know. So a node that has had to refuse
        // one says that it is too full to take any, though not so full that it must shed some.
        if cx.ledger.files.has_lately_refused(cx.now) {
            let held = replicas.iter().map(|it| it.bytes).fold(0, u64::saturating_add);
            capacity = capacity.map(|it| it.min(held.saturating_mul(100) / (ADMIT_PERCENT + 1)));
        }
        Holdings { capacity, replicas }
    }

    /// Whether this node has no memory to spare for replicas that are no longer needed.
    pub fn is_memory_tight(&self) -> bool {
        let ledger = &self.cx.ledger;
        ledger.has_lately_refused(self.cx.now)
            || ledger.capacity.is_some_and(|it| ledger.rows() > share(it, ADMIT_PERCENT))
    }
}

fn share(capacity: u64, percent: u64) -> u64 {
    capacity / 100 * percent
}

/// The size of each partition, and how much each node holds or is being sent after a failover.
#[derive(Clone, Default)]
pub(crate) struct Occupancy {
    sizes: Vec<u64>,
    held: BTreeMap<NodeId, u64>,
    /// The part of that which has arrived.
    stored: BTreeMap<NodeId, u64>,
    capacities: BTreeMap<NodeId, u64>,
}

impl Occupancy {
    pub fn new(routes: &[Epoch], holdings: &BTreeMap<NodeId, &Holdings>) -> Occupancy {
        let replicas =
            || holdings.iter().flat_map(|(&node, it)| it.replicas.iter().map(move |it| (node, it)));
        let mut sizes = vec![0; routes.len()];
        for (_, replica) in replicas() {
            if let Some(size) = sizes.get_mut(replica.partition.index()) {
                *size = replica.bytes.max(*size);
            }
        }
        let capacities = holdings.iter().filter_map(|(&node, it)| Some((node, it.capacity?)));
        let bytes =
            |it: &Holdings| it.replicas.iter().map(|it| it.bytes).fold(0, u64::saturating_add);
        let stored = holdings.iter().map(|(&node, it)| (node, bytes(it)));
        let (stored, capacities) = (stored.collect(), capacities.collect());
        let mut occupancy = Occupancy { sizes, held: BTreeMap::new(), stored, capacities };
        for (partition, route) in (0..).map(PartitionId).zip(routes) {
            route.copies().for_each(|peer| occupancy.add(peer.node, partition));
        }
        // The driver hears of a failover's epoch only once its new backup has filled.
        for (node, &Holding { partition, epoch, .. }) in replicas() {
            let route = routes.get(partition.index());
            if route.is_some_and(|it| it.number < epoch && !it.has_copy_on(node)) {
                occupancy.add(node, partition);
            }
        }
        occupancy
    }

    pub fn size(&self, partition: PartitionId) -> u64 {
        self.sizes.get(partition.index()).copied().unwrap_or(0)
    }

    pub fn add(&mut self, node: NodeId, partition: PartitionId) {
        self.held.insert(node, self.held(node).saturating_add(self.size(partition)));
    }

    pub fn remove(&mut self, node: NodeId, partition: PartitionId) {
        self.held.insert(node, self.held(node).saturating_sub(self.size(partition)));
    }

    fn held(&self, node: NodeId) -> u64 {
        self.held.get(&node).copied().unwrap_or(0)
    }

    /// How far a node is below a percentage of its capacity. Negative if it is above.
    pub fn room(&self, node: NodeId, percent: u64) -> i128 {
        let capacity = self.capacities.get(&node).copied().unwrap_or(u64::MAX);
        i128::from(share(capacity, percent)) - i128::from(self.held(node))
    }

    pub fn fits(&self, node: NodeId, partition: PartitionId, percent: u64) -> bool {
        self.room(node, percent) >= self.size(partition).into()
    }

    /// Whether a replica may move: its taker stays well below its capacity, or ends with more room than the
    /// leaver has now. The gain must be more than the error of an estimate, or the replica could come back.
    pub fn admits(&self, partition: PartitionId, leaver: Option<NodeId>, taker: NodeId) -> bool {
        let size = self.size(partition);
        let relieves = |leaver| {
            let margin = (size / 4).max(self.held(leaver) / 100);
            // Rebuilds that wait take no memory, and are no reason to fill another node.
            let awaited =
                self.held(leaver).saturating_sub(self.stored.get(&leaver).copied().unwrap_or(0));
            self.room(taker, 100) - self.room(leaver, 100) - i128::from(awaited)
                > i128::from(size) + i128::from(margin)
        };
        self.fits(taker, partition, ADMIT_PERCENT)
            || self.fits(taker, partition, 100) && leaver.is_some_and(relieves)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nearly_full_node_relieves_another_only_of_rows_that_have_arrived() {
        let [leaver, taker] = [NodeId(1), NodeId(2)];
        for (stored, is_admitted) in [(1200, true), (850, false)] {
            let occupancy = Occupancy {
                sizes: vec![50],
                held: [(leaver, 1200), (taker, 900)].into(),
                stored: [(leaver, stored), (taker, 900)].into(),
                capacities: [(leaver, 1000), (taker, 1000)].into(),
            };
            assert_eq!(occupancy.admits(PartitionId(0), Some(leaver), taker), is_admitted);
        }
    }
}
