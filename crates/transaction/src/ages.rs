//! Giving transactions their ages.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use shardline_replication::{Address, Time};

use crate::ids::Age;
use crate::message::Message;
use crate::state::State;
use crate::timeouts::{TICK, TIDY};

/// Ages run on this node's clock, moved up to the latest age that it has seen. So all nodes
/// stay close without trusting a wall clock, and a jump cannot starve anyone.
#[derive(Default)]
pub(crate) struct Ages {
    offset: Option<u64>,
    last: u64,
    may_correct_at: Time,
    /// The latest that any of the node's shards has given to an interactive transaction.
    pub last_of_blocks: Arc<AtomicU64>,
}

impl State {
    /// The time by which ages go.
    pub fn age_clock(&self) -> u64 {
        self.now().0.saturating_add(self.ages.offset.unwrap_or(0))
    }

    pub fn new_age(&mut self) -> Age {
        let tie = self.shard_name().0 as u32;
        if self.ages.offset.is_none() && self.primaries.is_empty() {
            return Age { micros: Age::UNDATED + self.next_number(), tie };
        }
        self.ages.last = self.age_clock().max(self.ages.last + 1);
        Age { micros: self.ages.last, tie }
    }

    /// A client sees which of two blocks is a deadlock's victim, so a node's are in the order they began.
    pub fn new_block_age(&mut self) -> Age {
        self.ages.last = self.ages.last.max(self.ages.last_of_blocks.load(Relaxed));
        let age = self.new_age();
        self.ages.last_of_blocks.fetch_max(self.ages.last, Relaxed);
        age
    }

    /// For a transaction that holds no locks.
    pub fn date(&mut self, age: Age) -> Age {
        if age.is_dated() { age } else { self.new_age() }
    }

    /// A gateway that leads no partition sees no ages but its own. If its clock lags, its
    /// transactions would win every conflict, so it is told.
    pub fn compare_ages(&mut self, from: Address, age: Age) {
        self.observe(age);
        let lag = self.age_clock().saturating_sub(age.micros);
        let lags = lag > TIDY.as_micros() as u64 && self.now() >= self.ages.may_correct_at;
        if (!age.is_dated() || lags) && from != self.replication.address() {
            // To a node that is swamped, all seem to lag.
            self.ages.may_correct_at = self.now() + TICK;
            self.send(from, &Message::LatestAge(Age { micros: self.age_clock(), ..age }));
        }
    }

    pub fn observe(&mut self, age: Age) {
        if age.is_dated() {
            self.ages.offset = self.ages.offset.max(Some(age.micros.saturating_sub(self.now().0)));
        }
    }
}
