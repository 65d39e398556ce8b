//! The rule that tells two histories of a partition apart.
//!
//! Epochs are ordered by number, which is sound only within one history. A rehearsal on snapshots of
//! whole disks begins a second, under the same cluster id. But in one history each number has one
//! epoch, and each epoch inherits every record that was durable before it. An old disk never breaks
//! that; it only knows less.

use serde::{Deserialize, Serialize};

use crate::epoch::recovery::NUMBERS_SKIPPED_FOR_A_LOSS;
use crate::{Epoch, EpochNumber, Incarnation, Lsn, RecordId};

/// Since cluster version 3. What is remembered of a fully replicated epoch.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct Ancestor {
    pub number: EpochNumber,
    primary: Incarnation,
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

impl Progress {
    pub fn new(replicated: Epoch, durable: RecordId) -> Progress {
        // Only a partition's first epoch counts as fully replicated before it has a record.
        let first = RecordId { epoch: replicated.number, lsn: Lsn(replicated.inherits.lsn.0 + 1) };
        let durable = if replicated.number > EpochNumber(1) { durable.max(first) } else { durable };
        Progress { replicated: replicated.into(), durable }
    }

    /// Whether an epoch must be of another history.
    pub fn rules_out(&self, epoch: Ancestor) -> bool {
        let Progress { replicated, durable } = *self;
        let distance = epoch.number.0.saturating_sub(durable.epoch.0);
        // An operator who accepts a loss lets an epoch inherit less. A lost disk may be further on
        // than the one from which the numbers were skipped.
        let must_inherit = (1..NUMBERS_SKIPPED_FOR_A_LOSS / 2).contains(&distance);
        epoch.number == replicated.number && epoch != replicated
            || must_inherit && (epoch.inherits < durable || epoch.inherits.lsn < durable.lsn)
    }
}
