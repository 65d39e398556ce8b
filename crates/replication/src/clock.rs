//! A shard's hybrid logical clock.
//!
//! Since cluster version 4 it heads every packet and every record, and whoever receives the one or
//! inherits the other takes it up. So no record has a lower clock than any that it depends on, and
//! the records up to one reading, in all partitions, are a state that a power failure could have left.
//!
//! The layer above gives the readings their meaning, and keeps them near the time of day.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::LogicalTime;

/// In a packet, beside the reading: its generation has been opened.
const IS_OPENED: u64 = 1 << 63;

/// A handle. Only one thread uses it at a time, so its steps need not be atomic as a whole.
#[derive(Clone, Default)]
pub struct Clock(Arc<Readings>);

#[derive(Default)]
#[repr(align(128))]
struct Readings {
    now: AtomicU64,
    opened_through: AtomicU64,
}

impl Clock {
    /// Readings that differ only in so many low bits are of one *generation*.
    pub const GENERATION_BITS: u32 = 20;

    pub fn end_of_generation(reading: u64) -> u64 {
        reading | ((1 << Clock::GENERATION_BITS) - 1)
    }

    #[inline]
    pub fn get(&self) -> u64 {
        self.0.now.load(Relaxed)
    }

    #[inline]
    pub fn observe(&self, seen: u64) {
        self.0.now.store(self.get().max(seen.min(!IS_OPENED)), Relaxed);
    }

    /// A reading that it has not had before.
    #[inline]
    pub fn tick(&self) -> u64 {
        self.observe(self.get() + 1);
        self.get()
    }

    /// The end of the last generation that the timestamp oracle is known to have opened.
    #[inline]
    pub fn opened_through(&self) -> u64 {
        self.0.opened_through.load(Relaxed)
    }

    /// For a reading whose whole generation is below all that the oracle will give from now on.
    pub fn observe_opened(&self, seen: u64) {
        self.observe(seen);
        let end = Clock::end_of_generation(seen);
        self.0.opened_through.store(self.opened_through().max(end), Relaxed);
    }

    pub(crate) fn for_packet(&self) -> LogicalTime {
        let now = self.tick();
        LogicalTime(if now <= self.opened_through() { now | IS_OPENED } else { now })
    }

    #[inline]
    pub(crate) fn on_packet(&self, LogicalTime(sent): LogicalTime) {
        match sent & IS_OPENED {
            0 => self.observe(sent),
            _ => self.observe_opened(sent & !IS_OPENED),
        }
    }
}
