//! The transactions that a failure has held up, and the pace at which they go on.
//!
//! A failover frees more than half a second's work at once, on the few nodes that took over. Let in
//! together it would all finish last, the oldest too, and everybody else would queue behind it. So
//! it waits here, holding no locks, and a little joins each turn, oldest first. Work that was never
//! held up does not pass through here at all.
//!
//! However large the backlog, nobody is kept much longer than the failure itself kept the oldest.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use shardline_replication::Time;

use crate::ids::Age;
use crate::state::Shared;
use crate::timeouts::URGENT;

/// A busy node has long turns, and so takes fewer a second.
const A_TURN: usize = 3;
/// An idle node's turns are too short to go by, since much of the work lands on others.
const BETWEEN_TURNS: Duration = Duration::from_micros(500);

impl Age {
    pub(crate) fn elapsed(self, age_clock: u64) -> Duration {
        Duration::from_micros(age_clock.saturating_sub(self.micros))
    }
}

#[derive(Default)]
pub(crate) struct RetryQueue {
    waiting: BTreeMap<(Age, u64), Waker>,
    release_at: Time,
    /// Those who are older than this wait no longer.
    limit: Duration,
}

impl RetryQueue {
    fn join(&mut self, place: (Age, u64), waker: &Waker, age_clock: u64) {
        let earlier = if self.waiting.is_empty() { Duration::ZERO } else { self.limit };
        self.limit = (place.0.elapsed(age_clock) * 5 / 4).max(earlier).min(URGENT);
        self.waiting.insert(place, waker.clone());
    }

    /// Lets some go on.
    pub fn release(&mut self, age_clock: u64, now: Time) {
        if now < self.release_at {
            return;
        }
        let mut released = 0;
        while let Some(next) = self.waiting.first_entry()
            && (released < A_TURN || next.key().0.elapsed(age_clock) > self.limit)
        {
            next.remove().wake();
            released += 1;
            self.release_at = now + BETWEEN_TURNS;
        }
    }

    pub fn next_release(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.release_at }
    }
}

impl Shared {
    /// Returns when it is the turn of a transaction of this age.
    pub async fn wait_in_retry_queue(&self, age: Age) {
        let mut place = None;
        let released = self.until(|state, waker| {
            let place = *place.get_or_insert_with(|| {
                let place = (age, state.next_number());
                state.replication.count("waited_in_retry_queue");
                state.retry_queue.join(place, waker, state.age_clock());
                place
            });
            (!state.retry_queue.waiting.contains_key(&place)).then_some(())
        });
        released.await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The longest wait in ms, if so many are held up evenly over an outage, and turns take 1 ms.
    fn longest_wait(count: u64, outage_ms: u64) -> u64 {
        let (mut backlog, end) = (RetryQueue::default(), outage_ms * 1000);
        for number in 0..count {
            backlog.join(
                (Age { micros: number * end / count, tie: 0 }, number),
                Waker::noop(),
                end,
            );
        }
        let (mut now, mut longest) = (end, Duration::ZERO);
        while let Some(((oldest, _), _)) = backlog.waiting.first_key_value() {
            longest = longest.max(oldest.elapsed(now));
            backlog.release(now, Time(now));
            now += 1000;
        }
        longest.as_millis() as u64
    }

    #[test]
    fn nobody_waits_much_longer_than_the_outage() {
        assert_eq!(longest_wait(1000, 600), 600);
        assert!((750..=751).contains(&longest_wait(100_000, 600)));
        assert!((50..=51).contains(&longest_wait(100_000, 40)));
    }
}
