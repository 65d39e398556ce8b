//! Room among the timestamps for a commit's events.
//!
//! Readers give each event a number of its own, between those of the previous commit and of its own.
//! So the oracle sets aside several microseconds for a commit with many events. The timestamp says how
//! many, so that a reader can number the first event without having seen the last. A commit that is
//! stamped by its own shard has a [`Span`] instead, and shares its generation's numbers with others.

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

/// The binary logarithm of how many of its generation's numbers a commit takes.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Span(u8);

impl Span {
    const MOST: u8 = 10;
    /// Beside the events: the start, the commit, and the position after it.
    const MARKERS: u32 = 3;
    /// The lowest bits of a timestamp hold a span, and then whether it is ticketed.
    const STEP: u64 = 32;
    /// The logical parts of such timestamps, which are clear of those that hold a [`Width`].
    const LOGICAL: std::ops::Range<u64> = 2048..4096 - Span::STEP;

    /// The least that has room for them, if any has.
    pub fn for_events(events: u32) -> Option<Span> {
        let numbers = events.checked_add(Span::MARKERS)?.checked_next_power_of_two()?;
        Some(Span(numbers.ilog2() as u8)).filter(|it| it.0 <= Span::MOST)
    }

    pub fn of(commit: Timestamp) -> Option<Span> {
        let span = (commit.0 % Span::STEP / 2) as u8;
        (Span::LOGICAL.contains(&(commit.0 & LOW_BITS)) && (2..=Span::MOST).contains(&span))
            .then_some(Span(span))
    }

    pub fn numbers(self) -> u64 {
        1 << self.0
    }

    pub fn most_events(self) -> u64 {
        self.numbers() - u64::from(Span::MARKERS)
    }

    /// One of the first timestamps with this span that are above a clock.
    pub fn timestamp_after(self, clock: Timestamp, is_ticketed: bool) -> Timestamp {
        let mut step = (clock.0 / Span::STEP + 1) * Span::STEP;
        if step & LOW_BITS >= Span::LOGICAL.end {
            step += Span::STEP;
        }
        let step = step.max(step & !LOW_BITS | Span::LOGICAL.start);
        Timestamp(step + 2 * u64::from(self.0) + u64::from(is_ticketed))
    }
}

impl Timestamp {
    pub(crate) fn is_ticketed(self) -> bool {
        self.0 % 2 == 1 && Span::of(self).is_some()
    }
}
