//! Makes up the logs of a cluster that has never run, but has rows: one that is being restored.
//!
//! They are what a power failure would have left of it, so ordinary cold-start recovery does the rest.
//! Until every node has started on its log, the partitions that need that node serve nobody.

use std::collections::{BTreeMap, BTreeSet};

use shardline_store::{Rows, Tree};

use super::Entry;
use super::backlog::MARK;
use super::snapshot::SnapshotReader;
use crate::cluster::directory::{Delta, Founding};
use crate::files::archived::drop_held_files;
use crate::net::packet::encode;
use crate::{
    ClusterId, ClusterVersion, Epoch, EpochNumber, EpochState, Lsn, Member, MemberState, NodeId,
    PartitionId, Peer, Placement, RecordId, first_placements,
};

const CHUNK_BYTES: usize = 1 << 20;
/// Not of the first epoch, whose replicas may be taken to be empty.
const START: RecordId = RecordId { epoch: EpochNumber(2), lsn: Lsn(1) };

/// Places a new cluster's partitions, each in an epoch of this number. There is at least one member.
pub(crate) fn founding_epochs(
    members: &[Member],
    partitions: u32,
    number: EpochNumber,
) -> Vec<(PartitionId, Epoch)> {
    let by_id = BTreeMap::from_iter(members.iter().map(|member| (member.profile.id(), member)));
    let hosts = Vec::from_iter(by_id.values().map(|member| member.profile.host()));
    let peer = |node| Peer { node, incarnation: by_id[&node].incarnation };
    let epochs = first_placements(&hosts, partitions).into_iter().map(|at| Epoch {
        number,
        primary: peer(at.primary),
        backup: at.backup.map(peer),
        arbiter: at.arbiter.map(peer),
        inherits: RecordId { epoch: EpochNumber(1), lsn: Lsn(0) },
    });
    (0..).map(PartitionId).zip(epochs).collect()
}

/// Every node arrives at the same one from the same arguments.
pub struct Genesis(Delta);

impl Genesis {
    /// The rows were divided among `partitions`, by doublings of `founded_with`.
    pub fn new(
        cluster: ClusterId,
        members: Vec<Member>,
        founded_with: u32,
        partitions: u32,
    ) -> Genesis {
        let replicated = founding_epochs(&members, partitions, START.epoch);
        // Nobody has chosen this number of partitions for these nodes, so they split if they are too few.
        let founding = Founding { partitions: founded_with, nodes: 1 };
        Genesis(Delta { cluster: Some(cluster), founding, members, replicated })
    }

    pub fn placements(&self) -> Vec<Placement> {
        Vec::from_iter(self.0.replicated.iter().map(|(_, it)| it.placement()))
    }

    /// Places the partitions otherwise, on its members. One that a later doubling has added stays with its source.
    pub fn placed(mut self, placements: &[Placement]) -> Genesis {
        let members = self.0.members.iter();
        let incarnations = BTreeMap::from_iter(members.map(|it| (it.profile.id(), it.incarnation)));
        let peer = |node| Peer { node, incarnation: incarnations[&node] };
        for ((_, epoch), at) in self.0.replicated.iter_mut().zip(placements.iter().cycle()) {
            (epoch.primary, epoch.backup) = (peer(at.primary), at.backup.map(peer));
            epoch.arbiter = at.arbiter.map(peer);
        }
        self
    }

    /// That of a standby which began as this one, has since doubled, and goes on without some nodes.
    pub fn promoted(self, cluster: ClusterId, partitions: u32, lost: &BTreeSet<NodeId>) -> Genesis {
        let replicated = (0..partitions).map(PartitionId).map(|it| (it, self.epoch(it))).collect();
        let mut delta = Delta { cluster: Some(cluster), replicated, ..self.0 };
        let lost = delta.members.iter_mut().filter(|it| lost.contains(&it.profile.id()));
        lost.for_each(|member| member.state = MemberState::Lost);
        Genesis(delta)
    }

    /// A partition that a later doubling adds stays with the one that its rows come from.
    fn epoch(&self, partition: PartitionId) -> Epoch {
        self.0.replicated[partition.index() % self.0.replicated.len()].1
    }

    /// If so, its partition has yet to recover, and has served nobody.
    pub fn has_made(epoch: &Epoch) -> bool {
        epoch.number == START.epoch
    }

    pub fn has_copy_on(&self, partition: PartitionId, node: NodeId) -> bool {
        self.epoch(partition).has_copy_on(node)
    }

    pub fn replicas_on(&self, node: NodeId) -> Vec<PartitionId> {
        self.0.replicated.iter().map(|it| it.0).filter(|&it| self.has_copy_on(it, node)).collect()
    }

    /// Whether every partition has a replica on some other node.
    pub fn is_whole_without(&self, absent: &BTreeSet<NodeId>) -> bool {
        self.0.replicated.iter().all(|(_, it)| it.copies().any(|it| !absent.contains(&it.node)))
    }

    /// The writes that follow a node's replicas, and make it a member of a cluster at that version.
    pub fn founding(&self, node: NodeId, version: ClusterVersion) -> Vec<Vec<u8>> {
        let state = |it| Entry::EpochState(it, Box::new(EpochState::new(self.epoch(it))));
        let states = self.replicas_on(node).into_iter().map(state);
        [Entry::Directory(self.0.clone())]
            .into_iter()
            .chain(states)
            .map(|it| write_of(&it, version))
            .collect()
    }

    /// The writes that give a node a replica. Both of a partition's must be given the same rows.
    pub fn replica(
        partition: PartitionId,
        mut rows: Rows,
        version: ClusterVersion,
    ) -> impl Iterator<Item = Vec<u8>> {
        rows.set_tree(MARK, Tree::new());
        drop_held_files(&mut rows);
        [write_of(&Entry::Open(partition, START), version)].into_iter().chain(chunks(
            partition,
            (START, rows),
            version,
        ))
    }
}

pub(super) fn chunks(
    partition: PartitionId,
    rows: (RecordId, Rows),
    version: ClusterVersion,
) -> impl Iterator<Item = Vec<u8>> {
    let mut reader = SnapshotReader::new(0, rows);
    std::iter::from_fn(move || {
        Some(write_of(&Entry::Chunk(partition, reader.next(CHUNK_BYTES)?), version))
    })
}

pub(super) fn write_of(entry: &Entry, version: ClusterVersion) -> Vec<u8> {
    let mut write = version.0.to_le_bytes().to_vec();
    encode(entry, &mut write);
    write
}
