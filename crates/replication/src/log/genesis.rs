//! Makes up the logs of a cluster that has never run, but has rows: one that is being restored.
//!
//! They are what a power failure would have left of it, so ordinary cold-start recovery does the rest.
//! Until every node has started on its log, the partitions that need that node serve nobody.

use std::collections::BTreeMap;

use shardline_store::{Rows, Tree};

use super::Entry;
use super::backlog::MARK;
use super::snapshot::SnapshotReader;
use crate::cluster::directory::{Delta, Founding};
use crate::net::packet::encode;
use crate::{
    ClusterId, ClusterVersion, Epoch, EpochNumber, EpochState, Lsn, Member, NodeId, PartitionId,
    Peer, RecordId, first_placements,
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

    pub fn replicas_on(&self, node: NodeId) -> Vec<PartitionId> {
        let own = self.0.replicated.iter().filter(|(_, epoch)| epoch.has_copy_on(node));
        own.map(|&(partition, _)| partition).collect()
    }

    /// The first write of each node's log.
    pub fn directory(&self) -> Vec<u8> {
        write_of(&Entry::Directory(self.0.clone()))
    }

    /// The writes that give a node a replica. Both of a partition's must be given the same rows.
    pub fn replica(
        &self,
        partition: PartitionId,
        mut rows: Rows,
    ) -> impl Iterator<Item = Vec<u8>> + use<> {
        rows.set_tree(MARK, Tree::new());
        let state = Box::new(EpochState::new(self.0.replicated[partition.index()].1));
        let opening = [Entry::EpochState(partition, state), Entry::Open(partition, START)];
        let mut reader = SnapshotReader::new(0, (START, rows));
        let chunks = std::iter::from_fn(move || reader.next(CHUNK_BYTES));
        let chunks = chunks.map(move |chunk| Entry::Chunk(partition, chunk));
        opening.into_iter().chain(chunks).map(|entry| write_of(&entry))
    }
}

fn write_of(entry: &Entry) -> Vec<u8> {
    let mut write = ClusterVersion::RELEASE_0_4.0.to_le_bytes().to_vec();
    encode(entry, &mut write);
    write
}
