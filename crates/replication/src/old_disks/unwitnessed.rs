//! Guards against two old disks from a time when no third machine saw how far their logs had got.
//!
//! A node that goes on without an arbiter has its disk *marked*, until it has one again. Any snapshot from
//! that time has the mark too. A node that starts with it answers recoveries as one whose log has been put
//! back, so two such nodes of one epoch are refused until an operator vouches for either.

use crate::context::{Context, LocalRef};
use crate::{PartitionId, Replication, Time, active_machines};

pub(crate) struct Unwitnessed {
    /// Whether the node started with the mark, and nobody has vouched for its disk.
    pub is_in_doubt: bool,
    pub is_marked: bool,
}

impl Replication {
    /// Whether it goes on without the witness that its cluster has the machines for.
    pub fn is_unwitnessed(&self) -> bool {
        self.lacks_witness()
            && self.inspect(|cx| active_machines(cx.directory.members().values()) > 2)
    }

    /// Whether it started with the mark, and some epoch has yet to recover from that.
    pub fn was_unwitnessed(&self) -> bool {
        self.inspect(|cx| cx.stale_disk.unwitnessed.is_in_doubt && cx.is_named_as_earlier_start())
    }

    /// Says whether the disk has the mark. An operator vouches for the disk by removing it.
    pub fn set_marked_unwitnessed(&mut self, is_marked: bool) {
        let unwitnessed = &mut self.node().common.stale_disk.unwitnessed;
        unwitnessed.is_marked = is_marked;
        unwitnessed.is_in_doubt &= is_marked;
    }
}

impl<L: LocalRef> Context<'_, L> {
    /// Whether recoveries must allow for this node having forgotten what it did before it started.
    /// The mark does not count beside a replica that has run all along, and so is its witness.
    pub fn may_have_old_log(&self, partition: PartitionId) -> bool {
        let epoch = self.route(partition);
        let mut replicas = [epoch.primary].into_iter().chain(epoch.backup);
        let is_unwitnessed = self.stale_disk.unwitnessed.is_in_doubt
            && !replicas
                .any(|it| self.detector.answered_since(it.node, Time::default()) == Some(it));
        self.stale_disk.is_put_back || is_unwitnessed
    }
}
