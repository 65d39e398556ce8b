//! Commit timestamps as PostgreSQL's log sequence numbers.
//!
//! Consumers expect each row of a transaction to have an LSN of its own, below that of the commit:
//! Debezium resumes in the middle of a transaction by them. So each microsecond has two blocks of
//! LSNs, the first for rows and the second for commits. A transaction with more rows than fit in a
//! block also has the microseconds before its own, as many as its [`Width`] says. So LSNs only rise.
//!
//! A commit that its own partition has stamped shares its microsecond with others. Its rows have the
//! LSNs just before its own, within its [`Span`]. Either way they follow from the timestamp alone, so a
//! position means the same to every reader.

use std::time::Duration;

use shardline_transaction::Client;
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

pub fn of_commit(Timestamp(timestamp): Timestamp) -> Lsn {
    Lsn((timestamp / BLOCK * 2 + 1) * BLOCK + timestamp % BLOCK)
}

/// Rows count from 1, and 0 is the start of the transaction.
pub fn of_row(commit: Timestamp, number: u64) -> Lsn {
    let width = Width::of(commit);
    if let Some(span) = Span::of(commit).filter(|_| number <= Span::MOST_EVENTS.into()) {
        return Lsn(of_commit(span.start()).0 + 1 + number);
    } else if width != Width::default() {
        let first = (commit.0 / BLOCK + 1).saturating_sub(width.micros());
        return Lsn(first * 2 * BLOCK + 1 + number.min(width.most_events()));
    }
    // Only a commit from before cluster version 4 overflows its block. Its rows keep the LSNs that
    // they had, in earlier blocks, since a consumer may have stored one to resume from.
    let block = (of_commit(commit).0 / BLOCK - 1).saturating_sub(number / (BLOCK - 1) * 2);
    Lsn(block * BLOCK + 1 + number % (BLOCK - 1))
}

/// The position of a consumer that has all the commits up to a timestamp.
pub fn position_after(timestamp: Timestamp) -> Lsn {
    Lsn(of_commit(timestamp).0 + 1)
}

/// The last timestamp whose commits are before a position.
pub fn timestamp_before(Lsn(position): Lsn) -> Timestamp {
    let ties = (position % (2 * BLOCK)).saturating_sub(BLOCK);
    Timestamp((position / (2 * BLOCK) * BLOCK + ties).saturating_sub(1))
}

/// Below the LSN of any row that is yet to be sent from a position, as consumers expect of `restart_lsn`.
pub fn restart_position(Lsn(position): Lsn) -> Lsn {
    Lsn(position.saturating_sub(Width::MOST.micros() * 2 * BLOCK))
}

/// How many LSNs a span of time has.
pub fn count_in(span: Duration) -> u64 {
    span.as_micros() as u64 * 2 * BLOCK
}

/// A place in each microsecond's block of rows, which only a transaction of thousands reaches. By it a
/// cluster knows the positions that it has given from those of another.
#[derive(Clone, Copy)]
pub struct FeedSignature(u64);

impl FeedSignature {
    pub(crate) fn of(client: &Client) -> FeedSignature {
        FeedSignature(BLOCK / 2 + client.cluster_id() % (BLOCK / 2))
    }

    pub(crate) fn is_on(self, Lsn(position): Lsn) -> bool {
        position % (2 * BLOCK) == self.0
    }

    /// The last position up to this one that has it.
    pub fn round_down(self, Lsn(position): Lsn) -> Lsn {
        Lsn(position.saturating_sub(position.wrapping_sub(self.0) % (2 * BLOCK)))
    }
}

/// As in a `timestamptz`.
pub fn time_of(Lsn(position): Lsn) -> i64 {
    (position / (2 * BLOCK)) as i64 + EPOCH
}

#[cfg(test)]
mod tests {
    use shardline_transaction::PartitionId;
    use shardline_transaction::feed::Lane;

    use super::*;

    #[test]
    fn lsns_rise_however_many_partitions_commit_at_one_reading_of_their_clocks() {
        let mut commits = Vec::new();
        for partition in 0..300 {
            let (lane, mut clock) =
                (Lane::new(PartitionId(partition), 300).unwrap(), Timestamp(1 << 40));
            for count in 0..1000 {
                clock = lane.timestamp_after(clock, count % 500 < 400);
                commits.push(clock);
            }
        }
        commits.sort_unstable();
        for pair in commits.windows(2) {
            let (previous, commit, rows) = (pair[0], pair[1], Span::MOST_EVENTS.into());
            let (begin, last) = (of_row(commit, 0), of_row(commit, rows));
            assert!(position_after(previous) < begin && last < of_commit(commit));
            assert_eq!(last.0 - begin.0, rows);
            assert!(previous <= timestamp_before(begin) && timestamp_before(last) < commit);
        }
    }

    #[test]
    fn rows_are_numbered_between_the_previous_commit_and_their_own() {
        let mut previous = Timestamp(1000 * BLOCK + BLOCK - 1);
        for rows in [1, 4094, 4095, 4095, 12_286, 12_287, 1, 1_000_000_000, 1] {
            let commit = Width::for_events(rows).end_from(Timestamp(previous.0 + BLOCK));
            let (begin, last) = (of_row(commit, 0), of_row(commit, rows.into()));
            assert!(position_after(previous) < begin && last < of_commit(commit), "{rows}");
            assert_eq!(last.0 - begin.0, u64::from(rows));
            assert!(previous <= timestamp_before(begin) && timestamp_before(last) < commit);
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
            assert_eq!(timestamp_before(position_after(commit)), commit);
            let rows = Vec::from_iter((0..=last).map(|number| of_row(commit, number)));
            assert!(
                rows.iter().chain([&of_commit(commit)]).all(|&it| timestamp_before(it) < commit)
            );
            assert_eq!(std::collections::BTreeSet::from_iter(&rows).len(), rows.len());
        }
    }
}
