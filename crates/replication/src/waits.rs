//! Why partitions are not whole, or not where they should be, in words for the operator who waits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{CopyState, NodeId, Status};

/// Since cluster version 7. What a partition waits for, beyond what the states of its replicas show.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// No rows are copied, since this former replica is expected back.
    Return(NodeId),
    /// Its move needs this node, which the placement driver does not count as up.
    Host(NodeId),
    /// Its move would leave it fewer roles than the cluster has machines for.
    Machines,
    Room,
    Transaction,
}

impl Status {
    /// A line for each reason that some partitions wait.
    pub fn delays(statuses: &[Status]) -> Vec<String> {
        let mut counts = BTreeMap::<Wait, usize>::new();
        for (_, wait) in statuses.iter().flat_map(|status| &status.waits) {
            *counts.entry(*wait).or_default() += 1;
        }
        let name = |node: NodeId| {
            let mut members = statuses.iter().flat_map(|status| &status.members);
            let member = members.find(|it| it.profile.id() == node);
            member.map_or_else(|| node.to_string(), |it| it.profile.name.clone())
        };
        let describe = |(wait, count)| match wait {
            Wait::Return(node) => format!(
                "{count} partitions have one complete replica, and are not copied while {} is expected back",
                name(node)
            ),
            Wait::Host(node) => format!(
                "{count} partitions wait to move until {} is up, healthy and not about to restart",
                name(node)
            ),
            Wait::Machines => {
                format!("{count} partitions wait to move until another machine is up")
            }
            Wait::Room => {
                format!("{count} partitions have no room to move: add a node, or delete rows")
            }
            Wait::Transaction => {
                format!("{count} partitions wait to move until open transactions end")
            }
        };
        let own =
            statuses.iter().flat_map(|it| it.lack_of_room().into_iter().chain(it.lost_files()));
        own.chain(counts.into_iter().map(describe)).collect()
    }

    fn lack_of_room(&self) -> Option<String> {
        let sizes = Vec::from_iter(self.copies.iter().filter_map(|copy| match copy.state {
            CopyState::WaitsForRoom { bytes } => Some(bytes),
            _ => None,
        }));
        let (count, mib) = (sizes.len(), sizes.iter().sum::<u64>().div_ceil(1 << 20));
        (count > 0).then(|| {
            format!(
                "{} has no room to rebuild {count} partitions ({mib} MiB): \
                 start the node that is down, or add one",
                self.profile.name
            )
        })
    }

    fn lost_files(&self) -> impl Iterator<Item = String> {
        self.copies.iter().filter_map(|copy| match copy.state {
            CopyState::FilesLost { files } => Some(format!(
                "no node can supply {files} files of partition {}: \
                 bring back a node that had them, restore a backup, or accept the loss",
                copy.partition
            )),
            _ => None,
        })
    }
}
