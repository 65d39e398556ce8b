//! What a node tells operators about itself.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, ClusterVersion, EpochNumber, Member, NodeId, PartitionId, Placement, Profile,
    RecordId, Wait, roles_needed,
};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Status {
    pub profile: Profile,
    pub cluster: Option<ClusterId>,
    pub version: ClusterVersion,
    pub partition_count: u32,
    /// Before a cluster is bootstrapped, this node and those that have contacted it.
    pub members: Vec<Member>,
    /// Equal on nodes that have fsynced the same directory; None while this one has not fsynced it,
    /// or has yet to record that files which were put back are its own, or that it has a witness again.
    pub directory_digest: Option<u64>,
    /// The partitions of which this node holds a replica.
    pub copies: Vec<CopyStatus>,
    /// On the node that runs the balancer: how many partitions are not where it wants them. On one that is
    /// leaving: how many are still being read there.
    pub moves_wanted: Option<u32>,
    /// The HTTP interface sends these beside the rest, where earlier releases ignore them.
    #[serde(skip)]
    pub waits: Vec<(PartitionId, Wait)>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct CopyStatus {
    pub partition: PartitionId,
    pub epoch: EpochNumber,
    pub placement: Placement,
    pub state: CopyState,
    pub bytes: u64,
    pub load: u32,
    /// On the primary: how far the log may be durable, and how far the arbiter knows it to be. The
    /// first is the log's end, since a client can hear from the backup before the primary does.
    pub durable: Option<RecordId>,
    pub witnessed: Option<RecordId>,
}

#[derive(Clone, Debug, Eq, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyState {
    /// Serving, with a complete backup and a live arbiter if the epoch names them.
    Primary,
    /// Serving, and sending its rows to a new backup or a learner.
    Copying {
        to: NodeId,
        sent_bytes: u64,
    },
    /// Between epochs, or the primary on its way to another placement.
    Changing,
    Backup,
    /// Receiving the rows.
    Learning,
    /// No longer needed, and kept a short while in case the partition comes back.
    Retired,
    /// Not serving, and waiting to hear from these nodes. Empty only if a recovery has found no good replica. The
    /// node itself is among them while it doubts its own disk.
    Stalled {
        missing: Vec<NodeId>,
    },
    /// Since cluster version 6. A new backup that has the log, and no room for so many bytes of rows.
    WaitsForRoom {
        bytes: u64,
    },
    /// Since cluster version 6. A primary that serves, but for the cold rows of files that no node can supply.
    FilesLost {
        files: u64,
    },
}

impl Status {
    /// Adds the status of another of the node's shards.
    pub fn merge(mut self, other: Status) -> Status {
        self.directory_digest.take_if(|digest| Some(*digest) != other.directory_digest);
        self.moves_wanted = self.moves_wanted.max(other.moves_wanted);
        self.waits.extend(other.waits);
        self.copies.extend(other.copies);
        self.copies.sort_by_key(|copy| copy.partition);
        self
    }

    /// Whether the arbiters have by `now` witnessed all that was durable `earlier`. Then the loss of
    /// two disks cannot take any of that away unnoticed.
    pub fn is_witnessed(earlier: &[Status], now: &[Status]) -> bool {
        let latest = |statuses: &[Status], position: fn(&CopyStatus) -> Option<RecordId>| {
            let copies = statuses.iter().flat_map(|status| &status.copies);
            let positions = copies.filter_map(|copy| Some((copy.partition, position(copy)?)));
            BTreeMap::from_iter(BTreeSet::from_iter(positions))
        };
        let durable = latest(earlier, |copy| copy.durable);
        let witnessed = latest(now, |copy| match copy.placement.arbiter {
            Some(_) => copy.witnessed,
            None => copy.durable,
        });
        // A partition whose primary is missing from either has shown nothing.
        let partitions = earlier.iter().map(|status| status.partition_count as usize).max();
        partitions == Some(durable.len())
            && durable.iter().all(|(partition, record)| witnessed.get(partition) >= Some(record))
    }

    /// Says what keeps a cluster from being whole, given the status of every node that answered.
    /// When nothing does, the cluster can again lose any one disk.
    pub fn problems(statuses: &[Status]) -> Vec<String> {
        let Some(first) = statuses.iter().find(|status| status.cluster.is_some()) else {
            return Vec::from_iter(Status::exposure(statuses));
        };
        let mut problems = Vec::new();
        let by_id: BTreeMap<_, _> = statuses.iter().map(|s| (s.profile.id(), s)).collect();
        let member = |id| first.members.iter().find(|member| member.profile.id() == id);
        let expected = first.members.iter().filter(|member| member.is_present());
        for Member { profile, .. } in expected.filter(|m| !by_id.contains_key(&m.profile.id())) {
            problems.push(format!("{} does not answer", profile.name));
        }
        for (&id, status) in &by_id {
            let behind = status.directory_digest.is_none()
                || status.directory_digest != first.directory_digest;
            // One that has left, but does not know it, has started again or is a cluster of its own.
            let own = status.members.iter().find(|member| member.profile.id() == id);
            let is_expected = |listed: &Member| {
                listed.is_present() || own.is_some_and(|it| it.incarnation != listed.incarnation)
            };
            if behind && member(id).is_none_or(is_expected) {
                problems
                    .push(format!("{} has not caught up with the directory", status.profile.name));
            }
        }

        problems.extend(Status::exposure(statuses));
        match statuses.iter().filter_map(|status| status.moves_wanted).max() {
            None => problems.push("the balancer has no plan yet".into()),
            Some(0) => {}
            Some(moves) => problems.push(format!("{moves} partitions have yet to move")),
        }
        if !problems.is_empty() {
            problems.extend(Status::delays(statuses));
        }
        problems
    }

    /// The one test of whether a cluster is safe: every partition serves, and has two complete replicas and an
    /// arbiter on different machines, as far as it has active ones. None if so.
    pub fn exposure(statuses: &[Status]) -> Option<String> {
        let Some(first) = statuses.iter().find(|status| status.cluster.is_some()) else {
            return Some("no node that answered belongs to a cluster".into());
        };
        let roles = roles_needed(first.members.iter());
        let copies = || statuses.iter().flat_map(|status| &status.copies);
        let labels = first.members.iter().map(|it| (it.profile.id(), &it.profile.machine));
        let labels = BTreeMap::from_iter(labels);
        let machines = |nodes: &mut dyn Iterator<Item = NodeId>| {
            BTreeSet::from_iter(nodes.map(|node| labels.get(&node))).len()
        };
        let backed: BTreeSet<_> = copies()
            .filter(|copy| copy.state == CopyState::Backup)
            .map(|copy| (copy.partition, copy.epoch))
            .collect();
        // Nodes that were cut off may not know that they have been replaced.
        let epochs = BTreeSet::from_iter(copies().map(|copy| (copy.partition, copy.epoch)));
        let latest = BTreeMap::from_iter(epochs);
        let whole: BTreeSet<_> = copies()
            .filter(|copy| {
                copy.state == CopyState::Primary && latest[&copy.partition] == copy.epoch
            })
            .filter(|copy| roles < 2 || backed.contains(&(copy.partition, copy.epoch)))
            .filter(|copy| machines(&mut copy.placement.replicas()) >= roles.min(2))
            .filter(|copy| machines(&mut copy.placement.nodes()) >= roles)
            .map(|copy| copy.partition)
            .collect();
        let lacking = (first.partition_count as usize).saturating_sub(whole.len());
        (lacking > 0)
            .then(|| format!("{lacking} partitions are changing or lack a copy or an arbiter"))
    }
}
