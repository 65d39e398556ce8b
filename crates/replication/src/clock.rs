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

/// In a packet, beside the reading: its generation has been opened. The reading's lowest bits then say
/// how many of the following ones have too.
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
    /// How many a packet can tell of.
    pub const MOST_OPEN_GENERATIONS: u64 = 16;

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

    /// For two readings whose generations, and all between, are below all that the oracle will give from now on.
    #[inline]
    pub fn observe_opened(&self, seen: u64, last: u64) {
        self.observe(seen);
        let end = Clock::end_of_generation(last);
        self.0.opened_through.store(self.opened_through().max(end), Relaxed);
    }

    pub(crate) fn for_packet(&self) -> LogicalTime {
        let now = self.tick();
        let rounded = now.next_multiple_of(Clock::MOST_OPEN_GENERATIONS);
        let Some(room) = self.opened_through().checked_sub(rounded) else {
            return LogicalTime(now);
        };
        let following = (room >> Clock::GENERATION_BITS).min(Clock::MOST_OPEN_GENERATIONS - 1);
        self.observe(rounded + following);
        LogicalTime(self.get() | IS_OPENED)
    }

    #[inline]
    pub(crate) fn on_packet(&self, LogicalTime(sent): LogicalTime) {
        if sent & IS_OPENED == 0 {
            return self.observe(sent);
        }
        let (seen, following) = (sent & !IS_OPENED, sent % Clock::MOST_OPEN_GENERATIONS);
        self.observe_opened(seen, seen + (following << Clock::GENERATION_BITS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_tells_of_the_open_generations_and_of_no_other() {
        let [first, last] = [100, 107].map(|it| it << Clock::GENERATION_BITS);
        let ends = [first, last].map(Clock::end_of_generation);
        for reading in ends.into_iter().flat_map(|end| end - 40..end + 3) {
            let [sender, receiver] = [(); 2].map(|()| Clock::default());
            sender.observe_opened(first, last);
            sender.observe(reading);
            receiver.on_packet(sender.for_packet());
            assert!(receiver.get() > reading && receiver.get() == sender.get());
            let expected = if reading + 16 <= ends[1] { ends[1] } else { 0 };
            assert_eq!(receiver.opened_through(), expected, "{reading:x}");
        }
    }
}
