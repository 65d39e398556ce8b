//! Finds how many of an overloaded shard's slots only lengthen the queue for its own thread.
//!
//! Those finish no more, and make each transaction cost more, in lock waits and in cache misses. A slow
//! network or a stolen CPU makes some ticks late. Only a thread that always has work waiting makes all of
//! them late. So the *least* lateness decides, as in CoDel, and a cluster that mostly waits loses no slot.

use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(100);
/// A timer's own granularity.
const STANDING: Duration = Duration::from_millis(1);
/// The part that is given back after each interval with no standing queue.
const GROWTH: f32 = 1.0 / 32.0;

pub struct Surplus {
    /// The part of the target latency that slots are given for.
    kept: f32,
    least_lateness: Duration,
    since: Instant,
}

impl Surplus {
    pub fn new(now: Instant) -> Surplus {
        Surplus { kept: 1.0, least_lateness: Duration::MAX, since: now }
    }

    /// Returns the part of the target latency that earns no slots. There is no `lateness` unless the shard
    /// is overloaded.
    pub fn tick(&mut self, lateness: Option<Duration>, now: Instant) -> f32 {
        let Some(lateness) = lateness else {
            *self = Surplus::new(now);
            return 0.0;
        };
        self.least_lateness = self.least_lateness.min(lateness);
        // One stall of the machine is no standing queue.
        if now - self.since >= INTERVAL + lateness {
            let stands = self.least_lateness > STANDING;
            let kept = if stands { self.kept / 2.0 } else { 1f32.min(self.kept + GROWTH) };
            *self = Surplus { kept, ..Surplus::new(now) };
        }
        1.0 - self.kept
    }
}
