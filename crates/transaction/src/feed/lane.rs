//! Timestamps that partitions give by themselves, and that still never tie.
//!
//! A generation is divided into *spans*, each with room for one small commit and its events. They are
//! dealt out to the partitions in turn, as hashes are, so a split divides only its parent's.

use shardline_replication::{PartitionId, Replication};

use super::Timestamp;
use super::clock::LOGICAL_BITS;
use crate::participant::primary::Primary;

/// Not the first of a microsecond nor the last, where the oracle's stamps are.
const SPANS_A_MICRO: u64 = (1 << LOGICAL_BITS) / Span::LENGTH - 2;
pub(super) const SPANS_A_GENERATION: u64 = SPANS_A_MICRO * Timestamp::GENERATION_MICROS;

/// A run of timestamps that one commit has to itself. It takes the last if it has a ticket, or else
/// the one before.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Span(Timestamp);

impl Span {
    const LENGTH: u64 = 32;
    /// The first two mark the end of the previous transaction and the start of this one.
    pub const MOST_EVENTS: u32 = Span::LENGTH as u32 - 4;

    pub fn of(commit: Timestamp) -> Option<Span> {
        let (logical, offset) = (commit.0 % (1 << LOGICAL_BITS), commit.0 % Span::LENGTH);
        (offset >= Span::LENGTH - 2 && (1..=SPANS_A_MICRO).contains(&(logical / Span::LENGTH)))
            .then_some(Span(Timestamp(commit.0 - offset)))
    }

    pub fn start(self) -> Timestamp {
        self.0
    }
}

impl Timestamp {
    pub(crate) fn is_ticketed(self) -> bool {
        self.0 % 2 == 1 && Span::of(self).is_some()
    }
}

/// A partition's spans in each generation: those that leave its number when divided by a modulus.
#[derive(Clone, Copy)]
pub struct Lane {
    number: u64,
    modulus: u64,
}

impl Lane {
    /// None if a generation has too few spans to reach it.
    pub fn new(partition: PartitionId, modulus: u32) -> Option<Lane> {
        let lane = Lane { number: partition.0.into(), modulus: modulus.into() };
        (lane.number < SPANS_A_GENERATION / 2).then_some(lane)
    }

    /// That of its first span above a clock. Commits without tickets may be in any generation, so they
    /// leave the second half of each to the oracle.
    pub fn timestamp_after(self, clock: Timestamp, is_ticketed: bool) -> Timestamp {
        let mut start = clock.start_of_generation();
        let passed = (clock.micros() - start.micros()) * SPANS_A_MICRO
            + (clock.0 % (1 << LOGICAL_BITS) / Span::LENGTH).min(SPANS_A_MICRO);
        let mut span =
            self.number + passed.saturating_sub(self.number).next_multiple_of(self.modulus);
        if span >= SPANS_A_GENERATION / if is_ticketed { 1 } else { 2 } {
            (start, span) = (clock.next_generation(), self.number);
        }
        let micro = start.0 + ((span / SPANS_A_MICRO) << LOGICAL_BITS);
        let end = micro + (span % SPANS_A_MICRO + 2) * Span::LENGTH;
        Timestamp(end - 2 + u64::from(is_ticketed))
    }
}

impl Primary {
    pub(super) fn lane(&self, replication: &Replication) -> Option<Lane> {
        // A change of the catalog may be a split, whose child can hear the outcome first.
        let parts = if self.locks.catalog_changer().is_some() { 2 } else { 1 };
        Lane::new(self.partition, parts * self.map(replication).modulus_of(self.partition))
    }
}
