//! Commit timestamps as PostgreSQL's log sequence numbers.
//!
//! Consumers expect each row of a transaction to have an LSN of its own, below that of the commit:
//! Debezium resumes in the middle of a transaction by them. So each microsecond has two blocks of
//! LSNs, the first for rows and the second for commits. A transaction with more rows than fit in a
//! block also has the microseconds before its own, as many as its [`Width`] says. So LSNs only rise.
//!
//! That is for the oracle's own stamps. Those of shards may tie, so their commits are [`Numbering`]ed
//! one after another, from the first LSN of their generation.

use shardline_transaction::feed::{Span, Timestamp, Width};
use shardline_value::{Context, Lsn};

/// A timestamp is microseconds since [`EPOCH`], above this many bits that break ties.
const TIE_BITS: u32 = 12;
const BLOCK: u64 = 1 << TIE_BITS;
/// The start of 2025, as in a `timestamptz`. It keeps LSNs positive for Java's consumers for 30 years.
const EPOCH: i64 = 789_004_800_000_000;

/// The time of day as timestamps count it. They never go back, so a clock that is beyond the range
/// of LSNs is ignored.
pub fn feed_clock() -> u64 {
    let micros = u64::try_from(Context::default().clock() - EPOCH).ok();
    micros.filter(|&it| it < i64::MAX as u64 / (2 * BLOCK) / 8 * 7).unwrap_or(0)
}

fn of_commit(Timestamp(timestamp): Timestamp) -> Lsn {
    Lsn((timestamp / BLOCK * 2 + 1) * BLOCK + timestamp % BLOCK)
}

/// Rows count from 1, and 0 is the start of the transaction.
fn of_row(commit: Timestamp, number: u64) -> Lsn {
    let width = Width::of(commit);
    if width != Width::default() {
        let first = (commit.0 / BLOCK + 1).saturating_sub(width.micros());
        return Lsn(first * 2 * BLOCK + 1 + number.min(width.most_events()));
    }
    // Only a commit from before cluster version 4 overflows its block. Its rows keep the LSNs that
    // they had, in earlier blocks, since a consumer may have stored one to resume from.
    let block = (of_commit(commit).0 / BLOCK - 1).saturating_sub(number / (BLOCK - 1) * 2);
    Lsn(block * BLOCK + 1 + number % (BLOCK - 1))
}

/// Where a commit's messages are.
#[derive(Clone, Copy)]
pub struct Place {
    timestamp: Timestamp,
    /// That of its start, if it has a span.
    first: Option<u64>,
    pub commit: Lsn,
    /// Whether its generation had run out of LSNs, so that others have the same.
    is_crowded: bool,
}

impl Place {
    /// Rows count from 1, and 0 is the start of the transaction.
    pub fn row(&self, number: u64) -> Lsn {
        let within = |first: u64| Lsn((first + number).min(self.commit.0 - 1));
        self.first.map_or_else(|| of_row(self.timestamp, number), within)
    }

    pub fn end(&self) -> Lsn {
        Lsn(self.commit.0 + 1)
    }

    /// Whether a consumer at this position certainly has it.
    pub fn is_before(&self, position: Lsn) -> bool {
        self.commit < position && !self.is_crowded
    }
}

/// Must be given every commit, in order, from the start of a generation.
#[derive(Default)]
pub struct Numbering {
    next: u64,
}

impl Numbering {
    pub fn place(&mut self, timestamp: Timestamp) -> Place {
        let mut place =
            Place { timestamp, first: None, commit: of_commit(timestamp), is_crowded: false };
        if let Some(span) = Span::of(timestamp) {
            let wanted = self.next.max(2 * timestamp.start_of_generation().0 + 1);
            let first = wanted.min(position_after(timestamp).0 - span.numbers());
            let commit = Lsn(first + span.most_events() + 1);
            place = Place { timestamp, first: Some(first), commit, is_crowded: first < wanted };
        }
        self.next = place.end().0 + 1;
        place
    }
}

/// The position of a consumer that has all the commits up to the end of a timestamp's generation.
pub fn position_after(timestamp: Timestamp) -> Lsn {
    Lsn(of_commit(timestamp.end_of_generation()).0 + 1)
}

/// The same for a snapshot. Its timestamp ends a generation, unless release 0.3 has chosen it.
pub fn position_of_snapshot(timestamp: Timestamp) -> Lsn {
    Lsn(of_commit(timestamp).0 + 1)
}

/// The end of the last generation whose commits are all before a position.
pub fn timestamp_before(position: Lsn) -> Timestamp {
    stamp_before(position).whole_generations()
}

/// The last of the oracle's stamps that is before a position.
fn stamp_before(Lsn(position): Lsn) -> Timestamp {
    let ties = (position % (2 * BLOCK)).saturating_sub(BLOCK);
    Timestamp((position / (2 * BLOCK) * BLOCK + ties).saturating_sub(1))
}

/// Below the LSN of any row that is yet to be sent from a position, as consumers expect of `restart_lsn`.
pub fn restart_position(Lsn(position): Lsn) -> Lsn {
    Lsn(position.saturating_sub(Width::MOST.micros() * 2 * BLOCK))
}

/// As in a `timestamptz`.
pub fn time_of(Lsn(position): Lsn) -> i64 {
    (position / (2 * BLOCK)) as i64 + EPOCH
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_that_tie_have_lsns_of_their_own_until_their_generation_has_no_more() {
        let start = Timestamp(1 << 40);
        let tied = Span::for_events(1000).unwrap().timestamp_after(start, true);
        let (mut numbering, before) = (Numbering::default(), Timestamp(start.0 - 1));
        let mut position = position_after(before);
        for _ in 0..1023 {
            let place = numbering.place(tied);
            assert!(position < place.row(0) && place.row(1000) < place.commit);
            assert!(place.is_before(place.end()) && !place.is_before(place.commit));
            position = place.end();
            assert_eq!(timestamp_before(position), before);
        }
        let crowded = numbering.place(tied);
        assert!(!crowded.is_before(crowded.end()));
        assert_eq!(timestamp_before(crowded.end()), before);
    }

    #[test]
    fn rows_are_numbered_between_the_previous_commit_and_their_own() {
        let mut previous = Timestamp(1000 * BLOCK + BLOCK - 1);
        for rows in [1, 4094, 4095, 4095, 12_286, 12_287, 1, 1_000_000_000, 1] {
            let commit = Width::for_events(rows).end_from(Timestamp(previous.0 + BLOCK));
            let (begin, last) = (of_row(commit, 0), of_row(commit, rows.into()));
            assert!(position_of_snapshot(previous) < begin && last < of_commit(commit), "{rows}");
            assert_eq!(last.0 - begin.0, u64::from(rows));
            assert!(previous <= stamp_before(begin) && stamp_before(last) < commit);
            assert!(restart_position(of_commit(commit)) < begin);
            previous = commit;
        }
    }

    #[test]
    fn a_transaction_is_sent_again_from_any_of_its_rows_but_not_from_its_end() {
        // The highest ties are widths, and the least of those has room for two numbers fewer.
        let ties = [0, 1, BLOCK - 18, BLOCK - 17, BLOCK - 2].map(|tie| (tie, 3 * BLOCK));
        for (tie, last) in ties.into_iter().chain([(BLOCK - 1, 3 * BLOCK - 2)]) {
            let commit = Timestamp(1000 * BLOCK + tie);
            assert_eq!(stamp_before(position_of_snapshot(commit)), commit);
            let rows = Vec::from_iter((0..=last).map(|number| of_row(commit, number)));
            assert!(rows.iter().chain([&of_commit(commit)]).all(|&it| stamp_before(it) < commit));
            assert_eq!(std::collections::BTreeSet::from_iter(&rows).len(), rows.len());
        }
    }
}
