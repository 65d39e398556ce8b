//! A shard coordinates only a few reports at once, and the others wait here.
//!
//! Hundreds that shared the CPU would all finish late, after their clients had given up, and would all
//! need their memory together. Reports hold no locks, so nobody waits for one that is in this queue.
//!
//! - Slow reports must not keep others out. So one more may begin whenever none has for a while,
//!   and that while doubles with each that is running.
//! - A queue that stands is served from its two ends in turn. The newest still has a client that
//!   wants its answer, and the oldest does not starve.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use shardline_replication::Time;

use crate::timeouts::POLL;
use crate::{Abort, Txn};

const ALWAYS_ADMITTED: u32 = 3;
const FIRST_PATIENCE: Duration = Duration::from_millis(50);
const LONGEST_PATIENCE: Duration = Duration::from_millis(800);
/// A queue stands if its oldest has waited so long.
const STANDING: Duration = Duration::from_millis(250);
/// Beyond so many, those that have waited for `LONG_WAIT` are refused.
const MOST_WAITING: usize = 256;
const LONG_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ReportQueue {
    running: u32,
    /// By a number that grows, with when each came.
    waiting: BTreeMap<u64, (Time, Waker)>,
    admitted_at: Time,
    took_newest: bool,
}

impl ReportQueue {
    fn admit_if_due(&mut self, now: Time) {
        let patience = |excess: u32| (FIRST_PATIENCE * (1 << excess.min(16))).min(LONGEST_PATIENCE);
        let excess = self.running.checked_sub(ALWAYS_ADMITTED);
        if excess.is_none_or(|it| now - self.admitted_at >= patience(it)) {
            self.admit_next(now);
        }
    }

    fn admit_next(&mut self, now: Time) {
        let stands = self.waiting.values().next().is_some_and(|&(came, _)| came + STANDING <= now);
        self.took_newest = stands && !self.took_newest;
        let next =
            if self.took_newest { self.waiting.pop_last() } else { self.waiting.pop_first() };
        if let Some((_, (_, waker))) = next {
            (self.running, self.admitted_at) = (self.running + 1, now);
            waker.wake();
        }
    }

    fn leave(&mut self, number: u64, now: Time) {
        if self.waiting.remove(&number).is_none() {
            // If nobody waits, the next to come has its place.
            (self.running, self.admitted_at) = (self.running - 1, Time::default());
            self.admit_next(now);
        }
    }
}

/// The right to run a report, until it is dropped.
pub struct ReportSlot(Txn, u64);

impl Drop for ReportSlot {
    fn drop(&mut self) {
        let state = &mut *self.0.shared.state();
        let now = state.now();
        state.cuts.reports.leave(self.1, now);
        state.nudge();
    }
}

impl Txn {
    /// For a job that reads a snapshot, and is about to call every partition.
    pub async fn admit_report(&self) -> Result<ReportSlot, Abort> {
        let enqueue = self.shared.until(|state, waker| {
            let (number, now) = (state.next_number(), state.now());
            state.cuts.reports.waiting.insert(number, (now, waker.clone()));
            Some((number, now))
        });
        let (number, came) = enqueue.await;
        let slot = ReportSlot(self.clone(), number);
        loop {
            let admitted = self.shared.within(POLL, |state, _| {
                let (now, queue) = (state.now(), &mut state.cuts.reports);
                queue.admit_if_due(now);
                (!queue.waiting.contains_key(&number)).then_some(())
            });
            let is_admitted = admitted.await.is_some();
            self.with_attempt(|_, _| ())?;
            if is_admitted {
                return Ok(slot);
            }
            let state = &mut *self.shared.state();
            if state.cuts.reports.waiting.len() > MOST_WAITING && state.now() - came >= LONG_WAIT {
                let attempt = state.attempts.get_mut(&self.attempt).expect("it was just seen");
                attempt.snapshot.is_refused = true;
                return Err(Abort::Overloaded(self.here().unwrap_or_else(|| state.nearby())));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::default() + Duration::from_millis(millis)
    }

    fn queue_of(count: u64) -> ReportQueue {
        let mut queue = ReportQueue::default();
        for number in 0..count {
            queue.waiting.insert(number, (at(0), Waker::noop().clone()));
            queue.admit_if_due(at(0));
        }
        queue
    }

    #[test]
    fn reports_that_never_end_let_others_in_ever_more_slowly() {
        let mut queue = queue_of(10);
        let admissions = (1..2400).filter(|&now| {
            queue.admit_if_due(at(now));
            queue.admitted_at == at(now)
        });
        assert_eq!(Vec::from_iter(admissions), [50, 150, 350, 750, 1550, 2350]);
    }

    #[test]
    fn quick_reads_share_one_place_beside_slow_reports() {
        let mut queue = ReportQueue { running: 8, ..ReportQueue::default() };
        for now in 1000..1010 {
            queue.waiting.insert(now, (at(now), Waker::noop().clone()));
            queue.admit_if_due(at(now));
            assert!(queue.waiting.is_empty());
            queue.leave(now, at(now));
        }
    }

    #[test]
    fn a_queue_that_stands_is_served_from_both_ends() {
        let mut queue = queue_of(10);
        queue.leave(0, at(10));
        assert!(queue.waiting.keys().copied().eq(4..10));
        (1..4).for_each(|number| queue.leave(number, at(500)));
        assert!(queue.waiting.keys().copied().eq(5..8));
        queue.leave(6, at(500));
        assert_eq!((queue.running, queue.waiting.len()), (ALWAYS_ADMITTED, 2));
    }
}
