//! Adding empty partitions, into which the layer above can split the others.
//!
//! A new partition starts as those of a new cluster do, in an epoch whose incarnations open empty
//! replicas. So it fails over like any other. All must agree on that epoch, and it is for the layer
//! above to see to that.
//!
//! A doubling that was logged before cluster version 3 has no founders. Its partitions start in epoch 0,
//! which names three nodes but no incarnation, and need all three for their first recovery.

use std::collections::BTreeMap;

use crate::cluster::directory::Delta;
use crate::{
    Epoch, EpochNumber, Incarnation, MemberState, PartitionId, Peer, Placement, RecordId,
    Replication,
};

/// So that a node with one partition more than another has little more to do.
const PARTITIONS_PER_NODE: usize = 4;
const MOST_PARTITIONS: usize = 1 << 16;

impl Epoch {
    pub(crate) fn unborn(at: Placement) -> Epoch {
        let peer = |node| Peer { node, incarnation: Incarnation::default() };
        Epoch {
            number: EpochNumber::default(),
            primary: peer(at.primary),
            backup: at.backup.map(peer),
            arbiter: at.arbiter.map(peer),
            inherits: RecordId::default(),
        }
    }

    /// Whether it is the one that an added partition starts in. Its nodes may never have opened it.
    pub(crate) fn is_birth(&self) -> bool {
        self.number <= EpochNumber(1) && self.inherits == RecordId::default()
    }
}

impl Replication {
    /// How many partitions the cluster began with.
    pub fn founding_partitions(&self) -> u32 {
        self.local.cache.founding_partitions
    }

    /// Whether the partitions are too few for the nodes that have been added, or too large.
    pub fn wants_more_partitions(&self, usual_bytes: usize) -> bool {
        let Some(most_bytes) = self.local.config.split_bytes else { return false };
        let directory = &self.node().common.directory;
        let nodes = directory.members().values().filter(|member| member.is_active()).count();
        let are_few = nodes > directory.founding().nodes as usize
            && self.local.routes.len() < PARTITIONS_PER_NODE * nodes;
        (are_few || usual_bytes > most_bytes) && 2 * self.local.routes.len() <= MOST_PARTITIONS
    }

    /// Where as many partitions again could start: each beside one that there is. None while any of
    /// those nodes is leaving.
    pub fn placements_for_doubling(&self) -> Option<Vec<Placement>> {
        let directory = &self.node().common.directory;
        let mut nodes = self.local.routes.iter().flat_map(Epoch::nodes);
        nodes.all(|node| directory.state_of(node) == MemberState::Active).then(|| self.placements())
    }

    /// The incarnations that are to start those partitions.
    pub fn founders_for_doubling(&self) -> Vec<Peer> {
        let directory = &self.node().common.directory;
        let present = directory.members().iter().filter(|(_, member)| member.is_present());
        let peers = present.map(|(&node, member)| Peer { node, incarnation: member.incarnation });
        peers.collect()
    }

    /// It may be repeated, on any node, but only ever with the same arguments for the same numbers.
    pub fn add_partitions(
        &mut self,
        first: PartitionId,
        placements: &[Placement],
        founders: Option<Vec<Peer>>,
    ) {
        let number = EpochNumber(founders.is_some().into());
        let founders = BTreeMap::from_iter(founders.into_iter().flatten().map(|it| (it.node, it)));
        let named = |peer: Peer| founders.get(&peer.node).copied().unwrap_or(peer);
        let epochs = placements.iter().copied().map(Epoch::unborn).map(|unborn| Epoch {
            number,
            primary: named(unborn.primary),
            backup: unborn.backup.map(named),
            arbiter: unborn.arbiter.map(named),
            ..unborn
        });
        let replicated = (first.0..).map(PartitionId).zip(epochs).collect();
        self.control(|node| node.on_delta(Delta { replicated, ..Delta::default() }));
    }

    /// On the placement driver's node: whether a partition is whole, and where it is wanted.
    pub fn is_at_rest(&self, partition: PartitionId) -> bool {
        let node = &mut *self.node();
        let cx = &node.common.with(&self.local);
        cx.replicated(partition).number > EpochNumber::default()
            && node.driver.as_ref().is_some_and(|driver| driver.is_settled(cx, partition))
    }
}
