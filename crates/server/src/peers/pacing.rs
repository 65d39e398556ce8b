//! The node's [`Pacer`], as all its threads share it.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardline_pacing::{Pacer, Path, Stamp};

/// Aligned, so that a write to the pacer does not evict the gap that every flush reads.
#[repr(align(128))]
struct Locked(Mutex<Pacer>);

pub struct Pacing {
    origin: Instant,
    /// A copy of the pacer's.
    gap_micros: AtomicU64,
    pacer: Locked,
}

impl Pacing {
    pub fn new() -> Pacing {
        Pacing { origin: Instant::now(), gap_micros: 0.into(), pacer: Locked(Mutex::default()) }
    }

    pub fn time(&self, instant: Instant) -> Duration {
        instant - self.origin
    }

    pub fn instant(&self, time: Duration) -> Instant {
        self.origin + time
    }

    pub fn gap(&self) -> Duration {
        Duration::from_micros(self.gap_micros.load(Relaxed))
    }

    pub fn standing_queue(&self) -> Duration {
        self.pacer.0.lock().standing_queue()
    }

    pub fn on_stamp(&self, path: &mut Path, stamp: Stamp, arrival: Range<Instant>) {
        let arrival = self.time(arrival.start)..self.time(arrival.end);
        self.update(|pacer| pacer.on_stamp(path, stamp, arrival));
    }

    pub fn maintain(&self, peers: usize, now: Instant) {
        self.update(|pacer| pacer.maintain(peers, self.time(now)));
    }

    fn update(&self, change: impl FnOnce(&mut Pacer)) {
        let mut pacer = self.pacer.0.lock();
        let before = pacer.gap();
        change(&mut pacer);
        if pacer.gap() != before {
            self.gap_micros.store(pacer.gap().as_micros() as u64, Relaxed);
        }
    }
}
