//! Room among the timestamps for a commit's events.
//!
//! Readers give each event a number of its own, between those of the previous commit and of its own.
//! So the oracle sets aside several microseconds for a commit with many events. The timestamp says how
//! many, so that a reader can number the first event without having seen the last. A commit that is
//! stamped by its own partition has a [`super::Span`] instead.

use serde::{Deserialize, Serialize};

use super::Timestamp;
use super::clock::LOGICAL_BITS;

const LOW_BITS: u64 = (1 << LOGICAL_BITS) - 1;
/// A participant that has published no more than this does not say how many, and counts for this.
pub(crate) const FEW_EVENTS: u32 = 4;

/// The binary logarithm of how many microseconds a commit has to itself. Since cluster version 4.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Width(u8);

impl Width {
    /// Enough for a billion events.
    pub const MOST: Width = Width(17);

    /// The least that has room for them.
    pub fn for_events(events: u32) -> Width {
        let mut all = (0..Width::MOST.0).map(Width);
        all.find(|it| it.most_events() >= events.into()).unwrap_or(Width::MOST)
    }

    /// The low bits count down, away from the partitions' numbers that older timestamps have there.
    pub fn of(commit: Timestamp) -> Width {
        let stored = u8::try_from(commit.0.wrapping_neg() & LOW_BITS).ok();
        Width(stored.filter(|&it| it <= Width::MOST.0).unwrap_or(0))
    }

    pub fn micros(self) -> u64 {
        1 << self.0.min(Width::MOST.0)
    }

    /// Each microsecond has 8,192 numbers. Half of the last one's are for commits, and two mark the
    /// end of the previous transaction and the start of this one.
    pub fn most_events(self) -> u64 {
        self.micros() * 8192 - 4096 - 2
    }

    /// The timestamp of a commit whose microseconds begin with that of `first`.
    pub fn end_from(self, first: Timestamp) -> Timestamp {
        let last = first.micros() + self.micros() - 1;
        Timestamp(last << LOGICAL_BITS | u64::from(self.0).wrapping_neg() & LOW_BITS)
    }
}
