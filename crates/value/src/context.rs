//! Everything besides its arguments that a function may depend on.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::TimeZone;
use crate::time::UNIX_EPOCH;

/// Times are microseconds since 2000 in UTC, as in [`crate::Value::TimestampTz`].
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Context {
    /// When the transaction began.
    pub now: i64,
    pub statement_start: i64,
    /// The latest reading of the clock.
    pub clock: i64,
    pub time_zone: TimeZone,
    random: Random,
}

impl Context {
    /// Equal seeds give equal UUIDs, so each context that may draw one needs a seed of its own.
    pub fn new(unix_micros: i64, random_seed: u64) -> Self {
        let now = unix_micros.saturating_add(UNIX_EPOCH);
        let random = Random { seed: random_seed, draws: AtomicU64::new(0) };
        Self { now, statement_start: now, clock: now, time_zone: TimeZone::default(), random }
    }

    /// A copy that draws other random numbers, for work that is sent elsewhere.
    pub fn fork(&self) -> Self {
        Self { random: Random { seed: self.random(), draws: AtomicU64::new(0) }, ..self.clone() }
    }

    /// The start time is mixed in, so two transactions collide only if their seeds do and they
    /// began in the same microsecond.
    pub fn random(&self) -> u64 {
        let draw = self.random.draws.fetch_add(1, Ordering::Relaxed);
        let input = [draw.to_le_bytes(), self.now.to_le_bytes(), self.random.seed.to_le_bytes()];
        xxh3_64_with_seed(input.as_flattened(), self.random.seed)
    }
}

#[derive(Debug, Default, Deserialize, Serialize)]
struct Random {
    seed: u64,
    draws: AtomicU64,
}

impl Clone for Random {
    fn clone(&self) -> Self {
        Self { seed: self.seed, draws: AtomicU64::new(self.draws.load(Ordering::Relaxed)) }
    }
}
