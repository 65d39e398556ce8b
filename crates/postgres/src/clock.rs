//! The time, read once each time that a connection wakes or reads.
//!
//! A statement needs it about ten times, for `now()`, admission, metrics and `pg_stat_activity`.

use std::cell::Cell;
use std::time::{Instant, SystemTime};

use shardline_value::Context;

thread_local! {
    static INSTANT: Cell<Option<Instant>> = const { Cell::new(None) };
    static UNIX_MICROS: Cell<Option<i64>> = const { Cell::new(None) };
}

/// Must follow every wait and every read, so that no statement starts before its client has sent it.
#[inline]
pub fn expire() {
    INSTANT.set(None);
    UNIX_MICROS.set(None);
}

#[inline(always)]
pub fn instant() -> Instant {
    let now = INSTANT.get().unwrap_or_else(|| tokio::time::Instant::now().into_std());
    INSTANT.set(Some(now));
    now
}

#[inline]
pub fn unix_micros() -> i64 {
    let read = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
    let now = UNIX_MICROS.get().unwrap_or_else(read);
    UNIX_MICROS.set(Some(now));
    now
}

/// As in a `timestamptz`.
#[inline]
pub fn timestamp() -> i64 {
    Context::new(unix_micros(), 0).now
}
