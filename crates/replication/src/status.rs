//! What a node tells operators about itself.

use serde::{Deserialize, Serialize};

use crate::{ClusterId, EpochNumber, Member, NodeId, PartitionId, Placement, Profile};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Status {
    pub profile: Profile,
    pub cluster: Option<ClusterId>,
    pub partition_count: u32,
    /// Before a cluster is founded, this node and those that have greeted it.
    pub members: Vec<Member>,
    /// Equal on nodes that have synced the same directory; None while this one has not synced it.
    pub directory_digest: Option<u64>,
    /// The partitions of which this node holds a copy.
    pub copies: Vec<CopyStatus>,
    /// Only on the node that runs the balancer: how many partitions are not where it wants them.
    pub moves_wanted: Option<u32>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct CopyStatus {
    pub partition: PartitionId,
    pub epoch: EpochNumber,
    pub placement: Placement,
    pub state: CopyState,
    pub bytes: u64,
    pub load: u32,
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
    /// The primary, between epochs or on its way to another placement.
    Changing,
    Backup,
    /// Receiving the rows.
    Learning,
    /// No longer needed, and kept a short while in case the partition comes back.
    Retired,
    /// Not serving, and waiting to hear from these nodes. Empty if no good copy is left.
    Stalled {
        missing: Vec<NodeId>,
    },
}

impl Status {
    /// Says what keeps a cluster from being whole, given the status of every node that answered.
    /// When nothing does, the cluster can again lose any one disk.
    pub fn shortcomings(statuses: &[Status]) -> Vec<String> {
        let _ = statuses;
        todo!()
    }
}
