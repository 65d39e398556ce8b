//! The cluster's members, and for each partition the latest epoch known to be *fully replicated*:
//! started, with two complete replicas.
//!
//! Every entry is monotonic, so the directory is a state-based CRDT: copies merge in any order and
//! need no owner. Each node keeps all of it on disk. That makes it the tombstone of every partition
//! that the node ever served, and one that an empty or stale disk relearns by gossip.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::{Ancestor, ClusterId, Epoch, EpochNumber, Member, MemberState, NodeId, PartitionId};

const CHANGES_REMEMBERED: usize = 2000;
/// Of all partitions together. A restart of the whole cluster adds one or two for each.
const ANCESTORS_REMEMBERED: usize = 1 << 16;

/// Empty until the node belongs to a cluster.
#[derive(Default)]
pub(crate) struct Directory {
    cluster: Option<ClusterId>,
    founding: Founding,
    members: BTreeMap<NodeId, Member>,
    /// The members' ids, for sampling without iterating the map.
    ids: Vec<NodeId>,
    replicated: Vec<Epoch>,
    /// The epochs that those have replaced here, oldest first. `old_disks::missed_epochs` adds those of peers.
    pub ancestors: VecDeque<(PartitionId, Ancestor)>,
    /// The epochs with which it was first filled.
    first: Vec<EpochNumber>,
    digest: u64,
    /// The latest changes, each with the digest before it. Only a node that is reported to has any.
    recent: Option<VecDeque<(u64, Change)>>,
}

/// What a cluster began with.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Founding {
    pub partitions: u32,
    pub nodes: u32,
}

/// Part of a directory, or the whole.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Delta {
    /// The whole also names the cluster, and lists the partitions in order.
    pub cluster: Option<ClusterId>,
    pub founding: Founding,
    pub members: Vec<Member>,
    #[serde(with = "crate::epoch::compact")]
    pub replicated: Vec<(PartitionId, Epoch)>,
}

impl Delta {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && self.replicated.is_empty()
    }

    fn brief(&self) -> Change {
        Change {
            members: self.members.iter().map(|member| member.profile.id()).collect(),
            partitions: self.replicated.iter().map(|&(id, epoch)| (id, epoch.number)).collect(),
        }
    }
}

/// The entries that a delta touched.
struct Change {
    members: Vec<NodeId>,
    partitions: Vec<(PartitionId, EpochNumber)>,
}

/// For each partition in which a delta skips epochs, the least number that one of them may have.
pub(crate) type Gaps = BTreeMap<PartitionId, EpochNumber>;

/// A version vector: enough for another node to compute the delta.
#[derive(Debug, Default, Deserialize, Serialize)]
pub(crate) struct Summary {
    members: BTreeMap<NodeId, (u64, u32)>,
    replicated: Vec<EpochNumber>,
}

impl Summary {
    pub fn gaps_before(&self, delta: &Delta) -> Gaps {
        let gaps = delta.replicated.iter().filter_map(|&(partition, epoch)| {
            let known = self.replicated.get(partition.index());
            let first = known.map_or(EpochNumber(0), |it| it.next());
            (first < epoch.number).then_some((partition, first))
        });
        gaps.collect()
    }
}

fn fingerprint(item: impl std::hash::Hash) -> u64 {
    // Digests are sums, so the hash must not be linear in its input.
    fastrand::Rng::with_seed(FxBuildHasher.hash_one(item)).u64(..)
}

fn member_fingerprint(member: &Member) -> u64 {
    fingerprint((member.profile.id(), member.version, member.state, member.incarnation))
}

impl Directory {
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    /// An id that only these incarnations of these members can arrive at. Its lower half names this
    /// cluster.
    pub fn fork_id(&self) -> ClusterId {
        let starts = self.present().map(|node| self.members[&node].incarnation);
        let own = fingerprint((self.cluster, Vec::from_iter(starts))) << u32::BITS;
        ClusterId((own | u64::from(fingerprint(self.cluster) as u32)).max(1))
    }

    /// Whether a cluster is a fork of this one.
    pub fn is_parent_of(&self, cluster: ClusterId) -> bool {
        self.cluster.is_some() && cluster.0 as u32 == fingerprint(self.cluster) as u32
    }

    /// Has no effect on an empty directory.
    pub fn set_cluster(&mut self, cluster: ClusterId) {
        self.cluster = self.cluster.and(Some(cluster));
    }

    pub fn founding(&self) -> Founding {
        self.founding
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn members(&self) -> &BTreeMap<NodeId, Member> {
        &self.members
    }

    /// The members that are expected to be running, in order.
    pub fn present(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.members.iter().filter(|(_, member)| member.is_present()).map(|(&node, _)| node)
    }

    /// The members that may be given roles, in order.
    pub fn active(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.members.iter().filter(|(_, member)| member.is_active()).map(|(&node, _)| node)
    }

    /// Every member once, starting at any of them.
    pub fn members_from(&self, start: usize) -> impl Iterator<Item = NodeId> {
        let (before, after) = self.ids.split_at(start % self.ids.len().max(1));
        after.iter().chain(before).copied()
    }

    pub fn state_of(&self, node: NodeId) -> MemberState {
        self.members.get(&node).map_or(MemberState::Active, |member| member.state)
    }

    /// Whether two nodes are known to be on different machines.
    pub fn are_apart(&self, one: NodeId, other: NodeId) -> bool {
        let machine = |node| self.members.get(&node).map(|member| &member.profile.machine);
        machine(one).zip(machine(other)).is_some_and(|(one, other)| one != other)
    }

    pub fn replicated(&self) -> &[Epoch] {
        &self.replicated
    }

    /// Keeps a chosen epoch that may never have been fully replicated. A rehearsal can leave the real
    /// history at such a one.
    pub fn remember(&mut self, partition: PartitionId, epoch: Epoch) {
        let ancestor = (partition, epoch.into());
        if epoch != self.replicated[partition.index()]
            && self.ancestors.iter().rev().all(|it| *it != ancestor)
        {
            self.add_ancestor(ancestor);
        }
    }

    pub fn add_ancestor(&mut self, ancestor: (PartitionId, Ancestor)) {
        if self.ancestors.len() >= ANCESTORS_REMEMBERED {
            self.ancestors.pop_front();
        }
        self.ancestors.push_back(ancestor);
    }

    /// Whether this node has seen a partition get to its fully replicated epoch from an earlier one.
    pub fn has_seen_change(&self, partition: PartitionId) -> bool {
        let latest = self.replicated[partition.index()].number;
        let seen = self.first.get(partition.index()).copied().unwrap_or_default()..latest;
        self.ancestors.iter().any(|&(id, epoch)| {
            id == partition && seen.contains(&epoch.number) && !epoch.is_parting()
        })
    }

    /// Every epoch that this directory remembers.
    pub fn ancestry(&self) -> impl Iterator<Item = (PartitionId, Ancestor)> {
        let latest = (0..).map(PartitionId).zip(self.replicated.iter().map(|&epoch| epoch.into()));
        self.ancestors.iter().copied().chain(latest)
    }

    /// Merges a delta, and returns the part that was new. Only a whole directory fills an empty
    /// one.
    pub fn merge(&mut self, mut delta: Delta) -> Delta {
        let digest_before = self.digest;
        if self.cluster.is_some() {
            delta.cluster = None;
            delta.replicated.retain(|&(partition, epoch)| self.mark_replicated(partition, epoch));
        } else if delta.cluster.is_some()
            && (1..=delta.replicated.len()).contains(&(delta.founding.partitions as usize))
            && delta.replicated.iter().enumerate().all(|(i, (partition, _))| partition.index() == i)
        {
            (self.cluster, self.founding) = (delta.cluster, delta.founding);
            self.replicated = delta.replicated.iter().map(|&(_, epoch)| epoch).collect();
            self.first = self.replicated.iter().map(|epoch| epoch.number).collect();
            let prints =
                delta.replicated.iter().map(|(id, epoch)| fingerprint((*id, epoch.number)));
            self.digest = prints.fold(0, u64::wrapping_add);
        } else {
            return Delta::default();
        }
        delta.members.retain(|member| self.update(member));
        if let Some(recent) = self.recent.as_mut().filter(|_| !delta.is_empty()) {
            recent.push_front((digest_before, delta.brief()));
            recent.truncate(CHANGES_REMEMBERED);
        }
        delta
    }

    pub fn set_remembering(&mut self, remembering: bool) {
        self.recent = remembering.then(|| self.recent.take().unwrap_or_default());
    }

    /// What has changed since this directory had that digest, if it remembers. That spares a node
    /// which is a little behind from sending its summary, whose size grows with the cluster's.
    pub fn delta_since(&self, digest: u64) -> Option<(Delta, Gaps)> {
        let recent = self.recent.as_ref()?;
        let changes = recent.range(..=recent.iter().position(|(before, _)| *before == digest)?);
        let members: BTreeSet<_> =
            changes.clone().flat_map(|(_, change)| &change.members).collect();
        // The oldest change comes last, and so stays.
        let mut gaps = Gaps::new();
        gaps.extend(changes.flat_map(|(_, change)| &change.partitions).copied());
        let delta = Delta {
            cluster: None,
            founding: self.founding,
            members: members.into_iter().map(|node| self.members[node].clone()).collect(),
            replicated: gaps.keys().map(|&id| (id, self.replicated[id.index()])).collect(),
        };
        gaps.retain(|id, first| *first < self.replicated[id.index()].number);
        Some((delta, gaps))
    }

    fn mark_replicated(&mut self, partition: PartitionId, epoch: Epoch) -> bool {
        if partition.index() == self.replicated.len() {
            self.replicated.push(epoch);
            self.digest = self.digest.wrapping_add(fingerprint((partition, epoch.number)));
            return true;
        }
        let known = self.replicated.get_mut(partition.index());
        let Some(known) = known.filter(|known| known.number < epoch.number) else { return false };
        let old = std::mem::replace(known, epoch);
        self.add_ancestor((partition, old.into()));
        self.digest = (self.digest.wrapping_sub(fingerprint((partition, old.number))))
            .wrapping_add(fingerprint((partition, epoch.number)));
        true
    }

    fn update(&mut self, member: &Member) -> bool {
        let newer = self.members.get(&member.profile.id()).is_none_or(|known| known < member);
        if newer {
            let old = self.members.insert(member.profile.id(), member.clone());
            if old.is_none() {
                self.ids.push(member.profile.id());
            }
            self.digest = (self.digest.wrapping_sub(old.as_ref().map_or(0, member_fingerprint)))
                .wrapping_add(member_fingerprint(member));
        }
        newer
    }

    pub fn summary(&self) -> Summary {
        let brief = |member: &Member| (member.version, member_fingerprint(member) as u32);
        Summary {
            members: self.members.iter().map(|(&id, member)| (id, brief(member))).collect(),
            replicated: self.replicated.iter().map(|epoch| epoch.number).collect(),
        }
    }

    /// What a directory with this summary may lack. For an empty summary, the whole.
    pub fn delta_for(&self, summary: &Summary) -> Delta {
        let members = self.members.iter().filter(|&(id, member)| {
            summary.members.get(id).is_none_or(|&(version, print)| {
                version <= member.version && print != member_fingerprint(member) as u32
            })
        });
        let replicated = (0..).map(PartitionId).zip(self.replicated.iter().copied());
        let replicated = replicated.filter(|(partition, epoch)| {
            summary.replicated.get(partition.index()).is_none_or(|&known| known < epoch.number)
        });
        Delta {
            cluster: self.cluster.filter(|_| summary.replicated.is_empty()),
            founding: self.founding,
            members: members.map(|(_, member)| member.clone()).collect(),
            replicated: replicated.collect(),
        }
    }

    /// Whether a directory with this summary has anything that this one lacks.
    pub fn is_behind(&self, summary: &Summary) -> bool {
        self.replicated.len() < summary.replicated.len()
            || self
                .replicated
                .iter()
                .zip(&summary.replicated)
                .any(|(epoch, &theirs)| epoch.number < theirs)
            || summary.members.iter().any(|(id, &(version, print))| {
                self.members.get(id).is_none_or(|member| {
                    member.version <= version && print != member_fingerprint(member) as u32
                })
            })
    }

    pub fn whole(&self) -> Delta {
        self.delta_for(&Summary::default())
    }
}
