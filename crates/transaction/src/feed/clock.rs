//! Commit timestamps, from a hybrid logical clock.
//!
//! Votes carry their nodes' clocks to whoever decides, and outcomes carry the timestamp back before
//! any lock is freed. So of two transactions that conflict, the later has the higher timestamp,
//! however wrong the physical clocks are. Those only keep timestamps near the time of day.
//!
//! A partition's *ceiling* is a reading from which its next primary starts. Since cluster version 4
//! that is the clock of its last record, and only the oracle keeps a row for it.

use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_replication::{Clock as Readings, PartitionId, Replication};
use shardline_store::{Batch, Rows};

use super::oracle::Generations;
use super::ticket::{IN_USE, Numbers};
use crate::ids::FEED;
use crate::participant::primary::Primary;
use crate::state::State;
use crate::timeouts::TICK;

/// Those below the microseconds. Before cluster version 4 they named the partition that decided. Now
/// they count. Commits with events never tie: see [`super::lane`] and [`super::width`].
pub(super) const LOGICAL_BITS: u32 = 12;
const CEILING: &[u8] = b"ceiling";

#[derive(
    Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize,
)]
pub struct Timestamp(#[serde(with = "postcard::fixint::le")] pub u64);

impl Timestamp {
    pub const GENERATION_MICROS: u64 = 1 << (Readings::GENERATION_BITS - LOGICAL_BITS);

    pub(super) fn end_of_generation(self) -> Timestamp {
        Timestamp(Readings::end_of_generation(self.0))
    }

    pub(super) fn next_generation(self) -> Timestamp {
        Timestamp(self.end_of_generation().0.saturating_add(1))
    }

    pub(super) fn start_of_generation(self) -> Timestamp {
        Timestamp(self.0 & !Readings::end_of_generation(0))
    }

    fn from_micros(micros: u64) -> Timestamp {
        Timestamp(micros.min(u64::MAX >> (LOGICAL_BITS + 1)) << LOGICAL_BITS)
    }

    pub fn micros(self) -> u64 {
        self.0 >> LOGICAL_BITS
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
pub(crate) struct Clock {
    readings: Readings,
    pub tickets: Rc<Numbers>,
}

impl Clock {
    pub fn of(replication: &Replication) -> Clock {
        Clock { readings: replication.clock().clone(), tickets: Rc::default() }
    }

    pub fn get(&self) -> Timestamp {
        Timestamp(self.readings.get())
    }

    pub fn observe(&self, seen: Timestamp) {
        self.readings.observe(seen.0);
    }

    pub fn begin_microsecond(&self) {
        self.observe(Timestamp::from_micros(self.get().micros() + 1));
    }

    /// A value that it has not had before.
    pub fn tick(&self) -> Timestamp {
        Timestamp(self.readings.tick())
    }

    /// For a timestamp that is not below the clock: whether the oracle has opened its generation.
    pub fn is_open(&self, timestamp: Timestamp) -> bool {
        timestamp.0 < self.readings.opened_through()
    }

    pub(super) fn last_opened(&self) -> Timestamp {
        Timestamp(self.readings.opened_through()).start_of_generation()
    }

    pub(super) fn observe_opened(&self, Generations(first, last): Generations) {
        self.readings.observe_opened(first.0, last.0);
    }

    /// For a stamp that the oracle has given, which opens the next generation.
    pub fn observe_given(&self, stamp: Timestamp) {
        self.observe_opened(Generations(stamp.next_generation(), stamp.next_generation()));
    }

    /// For a partition whose term begins. Returns its ceiling.
    pub fn take_up(&self, rows: &Rows) -> Timestamp {
        let ceiling = Timestamp::stored_in(rows, CEILING).unwrap_or_default();
        self.observe(ceiling);
        ceiling.max(Timestamp(rows.clock().unwrap_or(0)))
    }
}

impl State {
    pub fn physical_time(&self) -> Timestamp {
        let wall = self.feed.wall_offset.map(|offset| self.now().0.wrapping_add(offset));
        Timestamp::from_micros(wall.unwrap_or(self.age_clock()))
    }

    /// While generations are being opened, they keep the time. To pass them would outdate the tickets.
    fn follows_oracle(&self) -> bool {
        let (opened, (known, until)) = (self.clock.last_opened(), self.feed.followed.get());
        if opened > known {
            self.feed.followed.set((opened, self.now() + IN_USE));
        }
        opened > known || self.now() < until
    }

    pub fn advance_clock(&self) {
        if !self.follows_oracle() {
            self.clock.observe(self.physical_time());
        }
    }

    /// For a decision without events, which a partition logs now. An odd one could pass for ticketed.
    pub fn next_timestamp(&self) -> Timestamp {
        self.advance_clock();
        Timestamp((self.clock.get().0 | 1) + 1)
    }
}

impl Primary {
    /// For every record; returns whether it has. Slack saves most of these writes, but makes the next
    /// primary's clock jump ahead of the others'. So there is none while anybody reads the feed, except
    /// at the oracle, where commits would wait for them.
    pub fn raise_ceiling(&mut self, batch: &mut Batch) -> bool {
        let is_due = self.clock.get() > self.ceiling;
        if self.partition != PartitionId::SYSTEM {
            self.ceiling = self.clock.get();
        } else if is_due {
            self.store_ceiling(self.clock.get(), batch);
        }
        is_due
    }

    pub(super) fn store_ceiling(&mut self, least: Timestamp, batch: &mut Batch) {
        let is_exact = self.outbox.is_read && self.partition != PartitionId::SYSTEM;
        self.ceiling = least.plus(if is_exact { Duration::ZERO } else { 4 * TICK });
        self.ceiling.store(batch, CEILING);
    }

    /// Once the log is durable up to its tip, no later term goes below the present clock.
    pub fn save_clock(&mut self, replication: &mut Replication) {
        if self.clock.get() > self.ceiling {
            self.append(replication, Batch::new(), false);
        }
    }
}
