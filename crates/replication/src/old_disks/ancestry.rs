//! The rule that tells two histories of a partition apart.
//!
//! Epochs are ordered by number, which is sound only within one history. A rehearsal on snapshots of
//! whole disks begins a second, under the same cluster id. But in one history each number has one
//! epoch, and each epoch inherits every record that was durable before it. An old disk never breaks
//! that; it only knows less.

use serde::{Deserialize, Serialize};

use crate::epoch::recovery::{spans_a_loss, spans_a_lost_node};
use crate::{Epoch, EpochNumber, Incarnation, Lsn, RecordId};

/// Since cluster version 3. What is remembered of a fully replicated epoch.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct Ancestor {
    pub number: EpochNumber,
    pub(crate) primary: Incarnation,
    inherits: RecordId,
}

/// Since cluster version 3. How far a node knows a partition's history to have got.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Progress {
    pub replicated: Ancestor,
    durable: RecordId,
}

impl From<Epoch> for Ancestor {
    fn from(Epoch { number, primary, inherits, .. }: Epoch) -> Ancestor {
        Ancestor { number, primary: primary.incarnation, inherits }
    }
}

impl Ancestor {
    /// Whether two chosen epochs of a partition must be of different histories.
    pub fn contradicts(self, other: Ancestor) -> bool {
        self.number == other.number && self != other
    }

    /// Whether it is the first to go on without a lost node, and with all of that one's records.
    pub(crate) fn is_parting(&self) -> bool {
        let before = self.inherits.epoch;
        spans_a_lost_node(before, self.number) && !spans_a_loss(before, self.number)
    }
}

impl Progress {
    pub fn new(replicated: Epoch, durable: RecordId) -> Progress {
        // Only a partition's first epoch counts as fully replicated before it has a record.
        let first = RecordId { epoch: replicated.number, lsn: Lsn(replicated.inherits.lsn.0 + 1) };
        let durable = if replicated.number > EpochNumber(1) { durable.max(first) } else { durable };
        Progress { replicated: replicated.into(), durable }
    }

    pub(crate) fn latest_epoch(&self) -> EpochNumber {
        self.replicated.number.max(self.durable.epoch)
    }

    /// Whether a log that ends with this record can hold all that is known to be durable.
    pub fn is_within(&self, tip: RecordId) -> bool {
        self.durable <= tip && self.durable.lsn <= tip.lsn
    }

    /// Whether an epoch must be of another history. One that follows an accepted loss may inherit
    /// less, and is judged by [`crate::old_disks::accepted_loss`].
    pub fn rules_out(&self, epoch: Ancestor) -> bool {
        let Progress { replicated, durable } = *self;
        let must_inherit =
            epoch.number > durable.epoch && !spans_a_loss(durable.epoch, epoch.number);
        epoch.contradicts(replicated) || must_inherit && !self.is_within(epoch.inherits)
    }
}
