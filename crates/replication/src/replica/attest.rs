//! Confirming a read from a third node, which asks both replicas at once.
//!
//! A ReadIndex goes from the primary to its backup and back. A reader that asks the two itself saves
//! that round trip. Each later epoch needs a promise from one of them, so if both are still in one
//! epoch when they are asked, it was current when the reader asked.

use serde::{Deserialize, Serialize};

use super::Barrier;
use crate::{EpochNumber, Lsn, NodeId, PartitionId, Replication};

/// Since cluster version 4. Where a primary is in its log, as it answers.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct LogPosition {
    pub epoch: EpochNumber,
    /// What the reader has seen was written no later than this.
    pub seen: Lsn,
    pub durable: Lsn,
}

/// One connection to the primary of one epoch.
///
/// A machine that is put back to a snapshot, memory and all, still believes in its epoch, and so does
/// its backup. But it has to connect again, and then passes no ReadIndex. So a reader may ask both
/// replicas only on a connection over which it has had a read confirmed in the ordinary way.
#[derive(Clone, Copy, Eq, PartialEq)]
pub struct PrimaryLink {
    pub epoch: EpochNumber,
    pub backup: NodeId,
    connection: u64,
}

impl Replication {
    /// None if asking both replicas would save nothing, or is likely to fail.
    pub fn link_to_primary(&self, partition: PartitionId) -> Option<PrimaryLink> {
        let route = self.route(partition);
        let (primary, backup) = (route.primary.node, route.backup?.node);
        let is_usable = primary != self.me().node
            && !self.local.relays.contains_key(&primary)
            && !self.is_suspect(backup);
        let connection = self.routing.connections.get(&primary).copied().unwrap_or(0);
        is_usable.then_some(PrimaryLink { epoch: route.number, backup, connection })
    }

    /// For a read that its reader will confirm with the backup. The record may have been appended lazily.
    pub fn make_durable(&mut self, partition: PartitionId, seen: Lsn) -> Barrier {
        if let Some(leader) = self.replicas.get_mut(&partition).and_then(|it| it.leader.as_mut()) {
            leader.load.note_use();
        }
        let barrier = Barrier::for_write(seen);
        if !self.has_passed(partition, barrier) {
            self.dirty.push(partition);
        }
        barrier
    }

    /// None unless this is the primary, has promised no later epoch, and has made its first record durable.
    pub fn log_position(&self, partition: PartitionId, seen: Lsn) -> Option<LogPosition> {
        let replica = self.replicas.get(&partition)?;
        let leader = replica.leader.as_ref().filter(|it| it.has_begun())?;
        let (epoch, durable) = (leader.epoch.number, leader.durable.lsn);
        // The layer above does not know when the rows that it has inherited were written.
        let seen = seen.max(leader.epoch.inherits.lsn);
        replica.epoch_state.permits(epoch).then_some(LogPosition { epoch, seen, durable })
    }

    /// Whether this replica would acknowledge a ReadIndex of this epoch.
    pub fn is_backup_in(&self, partition: PartitionId, number: EpochNumber) -> bool {
        let Some(replica) = self.replicas.get(&partition) else { return false };
        let route = self.route(partition);
        route.backup == Some(self.me()) && replica.stream(route.primary, number).is_some()
    }
}
