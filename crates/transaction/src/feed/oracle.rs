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
const BURST: Duration = Duration::from_millis(1);
/// The first generation after a lull is this far ahead, so that it has reached the other shards before
/// their physical clocks have passed it.
const LEAD: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Oracle {
    /// The start of the last generation that it has opened.
    opened: Timestamp,
    /// The last stamp that it has given.
    stamped: Timestamp,
    next_at: Time,
}

impl Shared {
    /// Returns the start of a generation that was opened after the call.
    pub(crate) async fn open_generation(&self) -> Timestamp {
        let (before, wait) = {
            let state = self.state();
            (state.feed.oracle.opened, state.feed.oracle.next_at - (state.now() + BURST))
        };
        if !wait.is_zero() {
            self.sleep(wait).await;
        }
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
    /// Stamps with so many microseconds to themselves, in generations that are never opened. Also returns
    /// the start of the next, which is.
    pub fn oracle_stamps(
        &mut self,
        widths: impl Iterator<Item = Width>,
    ) -> (Vec<Stamp>, Timestamp) {
        const HALF: u64 = Timestamp::GENERATION_MICROS / 2;
        let has_generations = self.replication.version() >= ClusterVersion::RELEASE_0_4;
        let mut last = self.clock.get().max(self.physical_time());
        if has_generations {
            last = last.max(self.feed.oracle.opened).end_of_generation();
        }
        let stamps = Vec::from_iter(widths.map(|width| {
            // Commits without tickets may be in any generation, and are numbered from its start.
            let spared = HALF.saturating_sub((last.micros() + 1) % (2 * HALF));
            let gap = if has_generations { spared + 1 } else { 1 };
            last = width.end_from(last.plus(Duration::from_micros(gap)));
            self.stamp_ahead(last)
        }));
        if !has_generations {
            self.clock.observe(last);
            return (stamps, last);
        }
        (self.feed.oracle.stamped, self.feed.oracle.opened) = (last, last.next_generation());
        (stamps, self.feed.oracle.opened)
    }

    /// Before the clock is taken as a bound on all the stamps that bear this shard's name.
    pub fn cover_oracle_stamps(&self) {
        self.clock.observe(self.feed.oracle.stamped);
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
