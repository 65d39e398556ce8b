//! How hard a sweep works.
//!
//! After each transaction it rests for a multiple of the time that the transaction took, so it slows
//! down when the node is busy. The multiple shrinks as a sweep gets older, so that a big one still
//! ends in time. But the writers make a node busy, and would then outrun it.
//!
//! So a sweep has a schedule: to delete as many rows as the last one found, at an even rate, within
//! its period. The later it is, the more it *hurries*: it rests less, takes more partitions at once,
//! and gets more of its thread.
//!
//! A backlog that no writer adds to is never hurried, and nor is a scan that finds little.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// From the start of one sweep to that of the next, unless it takes longer or the work changes.
pub const PERIOD: Duration = Duration::from_secs(15);
/// Shorter, since a sweep hurries only once it is late.
const SCHEDULE: Duration = Duration::from_secs(12);

/// How many partitions are swept at once.
const USUAL_LANES: u32 = 4;
pub const MOST_LANES: u32 = 64;
const FIRST_REST: f64 = 16.0;
/// So much age halves the rests, and so does so much lateness.
const AGE_HALF_LIFE: Duration = Duration::from_secs(3);
const LATENESS_HALF_LIFE: Duration = Duration::from_millis(500);
/// For how long after a partition has last been behind the others may be started early.
const HURRY_LASTS: Duration = Duration::from_secs(1);

pub struct Pace {
    began: Instant,
    /// How many rows its schedule has.
    expected: usize,
    /// How many it has tried to delete.
    done: Cell<usize>,
    found: Cell<usize>,
    behind_at: Cell<Option<Instant>>,
}

impl Pace {
    pub fn new(began: Instant, expected: usize) -> Pace {
        let (done, found, behind_at) = Default::default();
        Pace { began, expected, done, found, behind_at }
    }

    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn note_found(&self, rows: usize) {
        self.found.update(|found| found + rows);
    }

    pub fn note_done(&self, rows: usize) {
        self.done.update(|done| done + rows);
    }

    /// What the next sweep expects.
    pub fn found(&self) -> usize {
        self.found.get()
    }

    fn multiple(&self, now: Instant, is_behind: bool) -> f64 {
        let age = now - self.began;
        let usual = (FIRST_REST / age.div_duration_f64(AGE_HALF_LIFE).exp2()).max(1.0);
        let left = self.expected.saturating_sub(self.done.get());
        let due = SCHEDULE.mul_f64(1.0 - left as f64 / self.expected.max(1) as f64);
        let lateness = if is_behind { age.saturating_sub(due) } else { Duration::ZERO };
        usual / lateness.div_duration_f64(LATENESS_HALF_LIFE).exp2()
    }

    /// After a transaction that was sent at the first instant.
    pub fn rest(&self, sent: Instant, now: Instant, is_behind: bool) -> Duration {
        if is_behind {
            self.behind_at.set(Some(now));
        }
        (now - sent).mul_f64(self.multiple(now, is_behind))
    }

    /// For while payments queue. A sweep that is behind its writers must not wait for them, or memory would fill.
    pub fn longest_rest(took: Duration) -> Duration {
        took.mul_f64(FIRST_REST)
    }

    pub fn lanes(&self, now: Instant) -> u32 {
        let is_behind = self.behind_at.get().is_some_and(|at| now - at < HURRY_LASTS);
        let lanes = f64::from(USUAL_LANES) / self.multiple(now, is_behind);
        (lanes as u32).clamp(USUAL_LANES, MOST_LANES)
    }

    /// Without a time slice for each, more lanes would only divide the same share of the thread.
    pub fn extra_slices(&self, now: Instant) -> u32 {
        self.lanes(now) - USUAL_LANES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rest in ms after a transaction of 64, the lanes, and the extra slices.
    fn pace_at(seconds: u64, done: usize, expected: usize, is_behind: bool) -> (u128, u32, u32) {
        let pace = Pace::new(Instant::now(), expected);
        let now = pace.began + Duration::from_secs(seconds);
        pace.note_done(done);
        let rest = pace.rest(now - Duration::from_millis(64), now, is_behind);
        (rest.as_millis(), pace.lanes(now), pace.extra_slices(now))
    }

    #[test]
    fn only_a_late_sweep_that_is_behind_its_writers_hurries() {
        assert_eq!(pace_at(3, 300, 1200, true), (512, 4, 0));
        assert_eq!(pace_at(6, 300, 1200, true), (4, 64, 60));
        assert_eq!(pace_at(6, 300, 1200, false), (256, 4, 0));
        assert_eq!(pace_at(6000, 300, 1200, false), (64, 4, 0));
        assert_eq!(pace_at(6000, 300, 1200, true), (0, 64, 60));
    }

    #[test]
    fn a_sweep_with_more_rows_than_it_expected_is_late_once_its_schedule_has_ended() {
        for expected in [0, 100] {
            assert_eq!(pace_at(12, 5000, expected, true), (64, 4, 0));
            assert_eq!(pace_at(13, 5000, expected, true), (16, 16, 12));
        }
    }

    #[test]
    fn sweeps_of_very_different_sizes_end_within_the_period_at_an_even_rate() {
        let took = Duration::from_millis(50);
        for batches in [500, 2000, 8000] {
            let pace = Pace::new(Instant::now(), batches * 256);
            let (mut now, mut most) = (pace.began, 0);
            while pace.done.get() < pace.expected {
                now += took;
                let busy = took.div_duration_f64(took + pace.rest(now - took, now, true));
                let rows = (256.0 * busy * f64::from(pace.lanes(now))) as usize;
                pace.note_done(rows);
                most = most.max(rows);
            }
            let mean = pace.expected as f64 * took.div_duration_f64(PERIOD);
            assert!(now - pace.began < PERIOD && (most as f64) < 1.7 * mean, "{batches}");
        }
    }
}
