//! The timestamp oracle, which is the primary of the system partition.
//!
//! What it gives counts only once its ceiling is durable, and its backup has confirmed that it has no
//! successor. So it keeps that out of its own clock, which every packet would spread. Those who
//! heard of it would find themselves in a generation that is not open, and their tickets outdated.

use std::time::Duration;

use shardline_replication::{Barrier, ClusterVersion, Replication, Time};
use shardline_store::Batch;

use super::{Timestamp, Width};
use crate::participant::primary::Primary;
use crate::snapshot::Stamp;
use crate::state::{Shared, State};
use crate::timeouts::TICK;

/// Opening generations faster than they pass would take the clock away from the time of day.
const GENERATION: Duration = Duration::from_micros(Timestamp::GENERATION_MICROS);
const MICROSECOND: Duration = Duration::from_micros(1);
const BURST: Duration = Duration::from_millis(2);
/// The first generation after a lull is this far ahead, so that it has reached the other shards before
/// their physical clocks have passed it.
const LEAD: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Oracle {
    /// The start of the last generation that it has opened.
    opened: Timestamp,
    /// The last stamp that it has given.
    stamped: Timestamp,
    /// The end of its generation, until the shard pauses for a cut.
    shared_through: Timestamp,
    next_at: Time,
}

impl Oracle {
    /// Requests that have waited together share a generation.
    fn stamp(&mut self, above: Timestamp, width: Width, now: Time) -> Timestamp {
        let mut stamp = place_after(above.max(self.stamped), width);
        if stamp > self.shared_through {
            stamp = place_after(above.max(self.opened).end_of_generation(), width);
            (self.shared_through, self.opened) =
                (stamp.end_of_generation(), stamp.next_generation());
            self.next_at = self.next_at.max(now) + 2 * GENERATION;
        }
        self.stamped = stamp;
        stamp
    }
}

/// In the second half of a generation, and within that if it fits. Commits without tickets have the first.
fn place_after(last: Timestamp, width: Width) -> Timestamp {
    let (half, first) = (GENERATION / 2, last.plus(MICROSECOND));
    let stamp = width.end_from(first.max(first.start_of_generation().plus(half)));
    match stamp <= first.end_of_generation() {
        true => stamp,
        false => width.end_from(first.next_generation().plus(half)),
    }
}

impl Shared {
    /// Waits until another generation is due, and returns the last that was open at the call.
    pub(crate) async fn await_generation(&self) -> Timestamp {
        let (before, wait) = {
            let state = self.state();
            (state.feed.oracle.opened, state.feed.oracle.next_at - (state.now() + BURST))
        };
        if !wait.is_zero() {
            self.sleep(wait).await;
        }
        before
    }

    /// Returns the start of a generation that was opened after the call.
    pub(crate) async fn open_generation(&self) -> Timestamp {
        let before = self.await_generation().await;
        let state = &mut *self.state();
        if state.feed.oracle.opened == before {
            let latest = state.clock.get().max(state.physical_time());
            let above = if latest > before.plus(TICK) { latest.plus(LEAD) } else { latest };
            state.feed.oracle = Oracle {
                opened: above.max(before).next_generation(),
                next_at: state.feed.oracle.next_at.max(state.now()) + GENERATION,
                ..state.feed.oracle
            };
        }
        state.feed.oracle.opened
    }
}

impl State {
    /// Stamps with so many microseconds to themselves, in generations that are never opened. They are
    /// above the one that was open when they were asked for. Also returns the start of the next, which
    /// is opened.
    pub fn oracle_stamps(
        &mut self,
        was_open: Timestamp,
        widths: impl Iterator<Item = Width>,
    ) -> (Vec<Stamp>, Timestamp) {
        let has_generations = self.replication.version() >= ClusterVersion::RELEASE_0_4;
        let (mut last, now) = (self.clock.get().max(self.physical_time()), self.now());
        let stamps = Vec::from_iter(widths.map(|width| {
            last = match has_generations {
                true => self.feed.oracle.stamp(last.max(was_open), width, now),
                false => width.end_from(last.plus(MICROSECOND)),
            };
            self.stamp_ahead(last)
        }));
        if !has_generations {
            self.clock.observe(last);
        }
        (stamps, last.max(self.feed.oracle.opened))
    }

    /// Before the clock is taken as a bound on all the stamps that bear this shard's name.
    pub fn cover_oracle_stamps(&mut self) {
        self.clock.observe(self.feed.oracle.stamped);
        // Later stamps follow the snapshot, and so the commits of the open generation too.
        self.feed.oracle.shared_through = Timestamp::default();
    }
}

impl Primary {
    /// Once the barrier has passed, no later oracle starts below this timestamp, and none has yet.
    pub fn vouch_for(&mut self, replication: &mut Replication, given: Timestamp) -> Barrier {
        if given > self.ceiling {
            let mut batch = Batch::new();
            self.store_ceiling(given, &mut batch);
            self.ceiling_record = self.append(replication, batch, false).lsn();
        }
        replication.read_index(self.partition, self.ceiling_record)
    }
}

#[cfg(test)]
mod tests {
    use shardline_replication::PartitionId;

    use super::*;
    use crate::feed::Lane;

    #[test]
    fn no_commit_without_a_ticket_falls_within_a_stamp_of_the_oracle() {
        let (mut oracle, start) = (Oracle::default(), Timestamp(1 << 40));
        let lane = Lane::new(PartitionId(0), 1).unwrap();
        for events in [1, 500_000, 500_000, 1_000_000].into_iter().chain([5000; 300]) {
            let (width, previous) = (Width::for_events(events), oracle.stamped);
            let stamp = oracle.stamp(start, width, Time(0));
            let first = Timestamp((stamp.micros() + 1 - width.micros()) << 12);
            assert!(previous < first && stamp < oracle.opened);
            assert!(stamp < lane.timestamp_after(first, false), "{events}");
        }
    }
}
