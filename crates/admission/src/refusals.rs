//! Gives refusals a fixed share of a shard's time.
//!
//! Most clients resend at once, so a crowd costs as many refusals a second as it is given. A refused
//! transaction that is not yet answered costs nothing. So answers leave at a limited rate, though none
//! later than the longest wait after its transaction came.
//!
//! A crowd that shrinks is not being renewed, and ends when its clients have used up their tries. It is
//! answered sooner, so that the shard recovers sooner.

use std::collections::BTreeMap;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

/// About fifteen times what it takes to read a request and refuse it.
const SPACING: Duration = Duration::from_micros(450);
const SPACING_WHILE_SHRINKING: Duration = Duration::from_micros(100);
/// For so long an unused share is kept. It covers the time between a busy thread's ticks.
pub const BURST: Duration = Duration::from_millis(20);
/// A crowd shrinks if its mean over an interval is below this part of that over the one before.
const SHRUNK: f32 = 0.96;
const INTERVAL: Duration = Duration::from_millis(200);

pub struct Refusals {
    max_wait: Duration,
    /// By number of arrival, with when each came.
    held: BTreeMap<u64, (Instant, Option<Waker>)>,
    spacing: Duration,
    /// When those so far have had their share.
    paid_at: Instant,
    /// The crowd's size, summed over the ticks since an interval began.
    census: (usize, usize, Instant),
    last_mean: f32,
}

impl Refusals {
    pub fn new(max_wait: Duration, now: Instant) -> Refusals {
        let (held, census) = (BTreeMap::new(), (0, 0, now));
        Refusals { max_wait, held, spacing: SPACING, paid_at: now, census, last_mean: 0.0 }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn hold(&mut self, number: u64, came: Instant, waker: Option<Waker>) {
        self.held.insert(number, (came, waker));
    }

    pub fn charge(&mut self, requests: u32) {
        self.paid_at += self.spacing * requests;
    }

    fn count_crowd(&mut self, crowd: usize, now: Instant) {
        let (sum, ticks, since) = &mut self.census;
        (*sum, *ticks) = (*sum + crowd, *ticks + 1);
        if now - *since >= INTERVAL {
            let mean = *sum as f32 / *ticks as f32;
            let shrinks = mean < SHRUNK * self.last_mean;
            self.spacing = if shrinks { SPACING_WHILE_SHRINKING } else { SPACING };
            (self.census, self.last_mean) = ((0, 0, now), mean);
        }
    }

    /// Answers those that are due. So many `others` wait or run.
    pub fn release(&mut self, others: usize, now: Instant) {
        self.count_crowd(others + self.held.len(), now);
        // Those that could not be held any longer leave little debt.
        self.paid_at = self.paid_at.clamp(now, now + 4 * BURST);
        while let Some(oldest) = self.held.first_entry()
            && (self.paid_at < now + BURST || now - oldest.get().0 >= self.max_wait)
        {
            self.paid_at += self.spacing;
            oldest.remove().1.into_iter().for_each(Waker::wake);
        }
    }

    pub fn poll(&mut self, number: u64, waker: &Waker) -> Poll<()> {
        let Some((_, held)) = self.held.get_mut(&number) else { return Poll::Ready(()) };
        *held = Some(waker.clone());
        Poll::Pending
    }

    pub fn forget(&mut self, number: u64) {
        self.held.remove(&number);
    }
}
