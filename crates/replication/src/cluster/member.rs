//! A node as the rest of the cluster knows it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, ClusterVersion, Incarnation, NodeId, Peer, Release};

/// What a node is told on its command line, and the program that it runs.
///
/// Since cluster version 4 this is its layout only in JSON; see `StoredProfile`.
#[derive(Clone, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
#[serde(remote = "Self")]
pub struct Profile {
    /// Unique in the cluster, and kept for life.
    pub name: String,
    /// Nodes with one label fail together, so they never share a partition.
    pub machine: String,
    /// Machines in one zone may fail together, so they share a partition only if they must.
    pub zone: Option<String>,
    pub peer_address: String,
    pub sql_address: String,
    pub http_address: String,
    pub release: Release,
}

impl Profile {
    pub fn id(&self) -> NodeId {
        NodeId::named(&self.name)
    }
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    Active,
    /// Gives up its partitions. It becomes active again when it is restarted, or if partitions
    /// would otherwise be left without a backup.
    Draining,
    /// Drained and no longer counted. It becomes active again when it is restarted.
    Removed,
    /// An operator says that it is gone for good, so recoveries no longer wait for it.
    Lost,
    /// As `Lost`, and the operator accepts stale or empty rows where it held the last good replica.
    LostWithData,
    /// Since cluster version 3. As `Draining`, but for good, even if that leaves only one machine.
    Removing,
}

impl MemberState {
    /// Whether the cluster expects the node to be running.
    pub fn is_present(self) -> bool {
        matches!(self, MemberState::Active | MemberState::Draining | MemberState::Removing)
    }

    pub fn is_lost(self) -> bool {
        matches!(self, MemberState::Lost | MemberState::LostWithData)
    }
}

/// Any node may update a member. The greater of two versions wins, so all nodes converge.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct Member {
    pub version: u64,
    pub state: MemberState,
    /// The last to announce itself. Each new incarnation does, and so becomes active again.
    pub incarnation: Incarnation,
    pub profile: Profile,
}

impl Member {
    pub fn is_present(&self) -> bool {
        self.state.is_present()
    }

    pub fn is_active(&self) -> bool {
        self.state == MemberState::Active
    }
}

/// How many machines have a node that is active.
pub fn active_machines<'a>(members: impl IntoIterator<Item = &'a Member>) -> usize {
    let active = members.into_iter().filter(|member| member.is_active());
    active.map(|member| &member.profile.machine).collect::<BTreeSet<_>>().len()
}

/// How many nodes each partition must have. Only a removal, never a drain, gives up the backup.
pub fn roles_needed<'a>(members: impl Iterator<Item = &'a Member> + Clone) -> usize {
    let is_kept = |member: &&Member| member.is_active() || member.state == MemberState::Draining;
    let kept: BTreeSet<_> = members.clone().filter(is_kept).map(|it| &it.profile.machine).collect();
    active_machines(members).min(3).max(kept.len().min(2))
}

/// The member whose drain or removal is to be called off, since too few machines would be left.
pub fn needed_leaver<'a>(members: impl Iterator<Item = &'a Member> + Clone) -> Option<&'a Member> {
    let is_short = active_machines(members.clone()) < roles_needed(members.clone()).max(1);
    let leaving = members.filter(|member| is_short && member.is_present() && !member.is_active());
    leaving.min_by_key(|member| member.state)
}

/// What each end of a new connection says first.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Hello {
    pub profile: Profile,
    pub incarnation: Incarnation,
    /// None until the node has bootstrapped or joined a cluster.
    pub cluster: Option<ClusterId>,
    /// That cluster's, as far as the node knows.
    pub version: ClusterVersion,
}

impl Hello {
    pub fn peer(&self) -> Peer {
        Peer { node: self.profile.id(), incarnation: self.incarnation }
    }
}
