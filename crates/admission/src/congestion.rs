//! Tells work that is slow because the cluster is busy from work that is blocked.
//!
//! Work that waits for a lock, a dead partition or its own client uses nothing, so it must not keep
//! other work out. Work that waits in run queues must, since more would only lengthen them. The
//! difference shows in the queueing delay: how late this thread's timers are, and how late its peers'
//! pongs. So a slot's *lease* is a multiple of that delay, and is short in a cluster with time to spare.

use std::time::{Duration, Instant};

use crate::slots::LONGEST_LEASE;

/// How often a queue is looked at while anything waits in it.
const TICK: Duration = Duration::from_millis(2);
/// An idle thread's timers are about this late.
const NOISE: Duration = Duration::from_millis(2);
/// Work that is not blocked passes through at most about this many queues.
const QUEUES_PASSED: u32 = 32;
/// The lease where nothing queues.
pub const SHORTEST_LEASE: Duration = Duration::from_millis(2);
/// After this long without a tick, the last ticks' lateness says nothing about the present.
const MEMORY: Duration = Duration::from_millis(100);

pub struct Congestion {
    /// The moving average of how late the ticks are.
    lateness: Duration,
    last_tick: Instant,
    next_tick: Option<Instant>,
}

impl Congestion {
    pub fn new(now: Instant) -> Congestion {
        Congestion { lateness: Duration::ZERO, last_tick: now, next_tick: None }
    }

    /// Returns how long a slot lasts now. `peers_delay` is the queueing delay at other nodes.
    pub fn tick(&mut self, now: Instant, peers_delay: Duration) -> Duration {
        match self.next_tick.take() {
            Some(due) => self.lateness = (self.lateness * 3 + (now - due)) / 4,
            None if now - self.last_tick > MEMORY => self.lateness = Duration::ZERO,
            None => {}
        }
        self.last_tick = now;
        let delay = self.lateness.max(peers_delay).saturating_sub(NOISE);
        (delay * QUEUES_PASSED).clamp(SHORTEST_LEASE, LONGEST_LEASE)
    }

    /// How late the tick at hand is, if it was asked for.
    pub fn lateness_at(&self, now: Instant) -> Option<Duration> {
        self.next_tick.map(|due| now - due)
    }

    /// Asks for another tick, since something still waits.
    pub fn schedule(&mut self) {
        self.next_tick = Some(self.last_tick + TICK);
    }

    pub fn next_tick(&self) -> Option<Instant> {
        self.next_tick
    }
}
