//! Commit timestamps, from a hybrid logical clock.
//!
//! Votes carry their nodes' clocks to whoever decides, and outcomes carry the timestamp back before
//! any lock is freed. So of two transactions that conflict, the later has the higher timestamp,
//! however wrong the physical clocks are. Those only keep timestamps near the time of day.
//!
//! A partition's *ceiling* is a reading from which its next primary starts. Since cluster version 4
//! that is the clock of its last record, and only the oracle keeps a row for it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_replication::{ClusterVersion, PartitionId, Replication};
use shardline_store::{Batch, Rows};

use super::Width;
use crate::ids::FEED;
use crate::participant::primary::Primary;
use crate::state::State;
use crate::timeouts::TICK;

/// The low bits name the partition that decided, so that timestamps are unique. The oracle's have a
/// microsecond each, and hold their [`Width`] there instead.
pub(super) const PARTITION_BITS: u32 = 12;
const CEILING: &[u8] = b"ceiling";

#[derive(
    Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize,
)]
pub struct Timestamp(#[serde(with = "postcard::fixint::le")] pub u64);

impl Timestamp {
    fn from_micros(micros: u64) -> Timestamp {
        Timestamp(micros.min(u64::MAX >> (PARTITION_BITS + 1)) << PARTITION_BITS)
    }

    pub fn micros(self) -> u64 {
        self.0 >> PARTITION_BITS
    }

    pub(crate) fn plus(self, span: Duration) -> Timestamp {
        Timestamp(self.0.saturating_add(Timestamp::from_micros(span.as_micros() as u64).0))
    }

    pub(crate) fn stored_in(rows: &Rows, key: &[u8]) -> Option<Timestamp> {
        let row = rows.get(FEED, key)?.try_into().expect("a timestamp is as it was written");
        Some(Timestamp(u64::from_le_bytes(row)))
    }

    pub(crate) fn store(self, batch: &mut Batch, key: &[u8]) {
        batch.put(FEED, key, &self.0.to_le_bytes());
    }
}

/// One for each shard, which its primaries share.
#[derive(Clone)]
pub(crate) struct Clock(pub(super) shardline_replication::Clock);

impl Clock {
    pub fn of(replication: &Replication) -> Clock {
        Clock(replication.clock().clone())
    }

    pub fn get(&self) -> Timestamp {
        Timestamp(self.0.get())
    }

    pub fn observe(&self, seen: Timestamp) {
        self.0.observe(seen.0);
    }

    /// A value that it has not had before.
    pub fn tick(&self) -> Timestamp {
        Timestamp(self.0.tick())
    }

    /// For a partition whose term begins. Returns its ceiling.
    pub fn take_up(&self, rows: &Rows) -> Timestamp {
        let ceiling = Timestamp::stored_in(rows, CEILING).unwrap_or_default();
        self.observe(ceiling);
        ceiling.max(Timestamp(rows.clock().unwrap_or(0)))
    }
}

impl State {
    fn physical_clock(&self) -> u64 {
        self.feed.wall_offset.map_or(self.age_clock(), |offset| self.now().0.wrapping_add(offset))
    }

    pub fn advance_clock(&self) {
        self.clock.observe(Timestamp::from_micros(self.physical_clock()));
    }

    /// For a decision that a partition logs now.
    pub fn next_timestamp(&self, decider: PartitionId) -> Timestamp {
        let next = Timestamp::from_micros(self.physical_clock().max(self.clock.get().micros() + 1));
        self.clock.observe(Timestamp(next.0 | (u64::from(decider.0) % (1 << PARTITION_BITS))));
        self.clock.get()
    }

    /// For the oracle: the last of so many microseconds, none of which the clock had reached.
    pub fn next_wide_timestamp(&self, width: Width) -> Timestamp {
        self.clock.observe(width.end_from(self.next_timestamp(PartitionId::SYSTEM)));
        self.clock.get()
    }
}

impl Primary {
    /// For every record; returns whether it has. Slack saves most of these writes, but makes the next
    /// primary's clock jump ahead of the others'. So there is none while anybody reads the feed, except
    /// at the oracle, where commits would wait for them with their locks held.
    pub fn raise_ceiling(&mut self, version: ClusterVersion, batch: &mut Batch) -> bool {
        let is_due = self.clock.get() > self.ceiling;
        if version >= ClusterVersion::RELEASE_0_4 && self.partition != PartitionId::SYSTEM {
            self.ceiling = self.clock.get();
        } else if is_due {
            let is_exact = self.outbox.is_read && self.partition != PartitionId::SYSTEM;
            let slack = if is_exact { Duration::ZERO } else { 4 * TICK };
            self.ceiling = self.clock.get().plus(slack);
            self.ceiling.store(batch, CEILING);
        }
        is_due
    }

    /// Once the log is durable up to its tip, no later term goes below the present clock.
    pub fn save_clock(&mut self, replication: &mut Replication) {
        if self.clock.get() > self.ceiling {
            self.append(replication, Batch::new(), false);
        }
    }
}
