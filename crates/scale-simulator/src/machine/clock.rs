//! Simulated time, for code that takes an `Instant`. Only differences matter, so runs still repeat.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn instant(now: Duration) -> Instant {
    *START + now
}

pub fn since_start(instant: Instant) -> Duration {
    instant - *START
}
