//! The timestamp oracle, which is the primary of the system partition.
//!
//! What it gives counts only once its ceiling is durable, and its backup has confirmed that it has no
//! successor. So it keeps a new generation out of its own clock, which every packet would spread.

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
                opened: Timestamp(above.max(before).end_of_generation().0 + 1),
                next_at: state.feed.oracle.next_at.max(state.now()) + GENERATION,
            };
        }
        state.feed.oracle.opened
    }
}

impl State {
    /// A stamp with so many microseconds to itself, which end a generation that is never opened.
    pub fn oracle_stamp(&self, width: Width) -> Stamp {
        self.clock.observe(self.physical_time());
        let mut first = self.clock.get().plus(Duration::from_micros(1));
        if self.replication.version() >= ClusterVersion::RELEASE_0_4 {
            let used = self.clock.get().max(self.feed.oracle.opened).end_of_generation();
            let unused = Timestamp::GENERATION_MICROS.saturating_sub(width.micros());
            first = used.plus(Duration::from_micros(unused + 1));
        }
        self.stamp_at(width.end_from(first))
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
