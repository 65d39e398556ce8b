//! How hard a sweep works.
//!
//! After each transaction it rests for a multiple of the time that the transaction took, so it slows
//! down when the node is busy. The multiple shrinks as a sweep gets older, so that a big one still
//! ends in time. But the writers make a node busy, and would then outrun it. So an old sweep that is
//! deleting less than they write *hurries*: it rests less still, and takes more partitions at once.
//! A backlog that no writer adds to is never hurried, and nor is a scan that finds little.
//!
//! Sweeps that overrun their period make the next start as if it were that much older.
//!
//! Before it hurries, it deletes more rows in each transaction. One whose table has a global index
//! commits in nearly every partition whatever its size, so that costs the writers far less for each row.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// How many partitions are swept at once.
const USUAL_LANES: u32 = 4;
pub const MOST_LANES: u32 = 64;
const FIRST_REST: f64 = 16.0;
const REST_HALF_LIFE: Duration = Duration::from_secs(3);
/// For how long after a partition has last been behind the others may be started early.
const HURRY_LASTS: Duration = Duration::from_secs(1);

/// At this age a sweep has all its lanes, and hardly rests.
const LONGEST_HEAD_START: Duration = Duration::from_secs(24);

/// A sweep that rests for less than this multiple may join its batches, up to so many.
const JOINING_REST: f64 = 4.0;
const MOST_JOINED: usize = 8;
/// It joins no more than take about this long to delete, since their rows are locked meanwhile.
const LONGEST_JOINED: Duration = Duration::from_millis(800);

/// How many batches a transaction can take, given how long one with so many has taken.
pub fn affordable_batches(batches: usize, took: Duration) -> usize {
    let fitting = LONGEST_JOINED.div_duration_f64(took) * batches as f64;
    (fitting as usize).clamp(1, MOST_JOINED)
}

pub struct Pace {
    began: Instant,
    head_start: Duration,
    behind_at: Cell<Option<Instant>>,
}

impl Pace {
    pub fn new(began: Instant, head_start: Duration) -> Pace {
        Pace { began, head_start, behind_at: Cell::new(None) }
    }

    /// At the end of its sweep.
    pub fn next_head_start(&self, now: Instant, period: Duration) -> Duration {
        let overrun = (self.head_start + (now - self.began)).saturating_sub(period);
        self.behind_at.get().map_or(Duration::ZERO, |_| overrun.min(LONGEST_HEAD_START))
    }

    fn multiple(&self, now: Instant) -> f64 {
        FIRST_REST / (self.head_start + (now - self.began)).div_duration_f64(REST_HALF_LIFE).exp2()
    }

    /// After a transaction that was sent at the first instant.
    pub fn rest(&self, sent: Instant, now: Instant, is_behind: bool) -> Duration {
        if is_behind {
            self.behind_at.set(Some(now));
        }
        (now - sent).mul_f64(self.multiple(now).max(if is_behind { 0.0 } else { 1.0 }))
    }

    pub fn may_join_batches(&self, now: Instant) -> bool {
        self.multiple(now) < JOINING_REST
    }

    pub fn lanes(&self, now: Instant) -> u32 {
        match self.behind_at.get().is_some_and(|at| now - at < HURRY_LASTS) {
            true => ((f64::from(USUAL_LANES) / self.multiple(now)) as u32)
                .clamp(USUAL_LANES, MOST_LANES),
            false => USUAL_LANES,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_old_sweep_that_is_behind_its_writers_hurries() {
        let (began, took) = (Instant::now(), Duration::from_millis(64));
        let pace_at = |seconds, is_behind| {
            let (pace, now) =
                (Pace::new(began, Duration::ZERO), began + Duration::from_secs(seconds));
            (pace.rest(now - took, now, is_behind).as_millis(), pace.lanes(now))
        };
        assert_eq!(pace_at(3, true), (512, 4));
        assert_eq!(pace_at(24, false), (64, 4));
        assert_eq!(pace_at(18, true), (16, 16));
        assert_eq!(pace_at(600, true), (0, 64));
    }

    #[test]
    fn batches_are_joined_only_in_an_old_sweep_and_while_they_are_quick() {
        let (began, millis) = (Instant::now(), Duration::from_millis);
        let may_join = |age| Pace::new(began, Duration::ZERO).may_join_batches(began + millis(age));
        assert_eq!([5000, 7000].map(may_join), [false, true]);
        let after = |(batches, took)| affordable_batches(batches, millis(took));
        assert_eq!([(1, 0), (1, 300), (8, 1500), (1, 4000)].map(after), [8, 2, 4, 1]);
    }

    #[test]
    fn a_sweep_that_its_writers_kept_late_has_the_next_hurry_from_its_start() {
        let (began, seconds) = (Instant::now(), Duration::from_secs);
        let next_after = |head_start, took, is_behind| {
            let pace = Pace::new(began, seconds(head_start));
            pace.rest(began, began, is_behind);
            (pace.lanes(began), pace.next_head_start(began + seconds(took), seconds(15)).as_secs())
        };
        assert_eq!(next_after(0, 60, true), (4, 24));
        assert_eq!(next_after(0, 60, false), (4, 0));
        assert_eq!(next_after(24, 9, true), (64, 18));
    }
}
