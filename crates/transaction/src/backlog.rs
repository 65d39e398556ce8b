//! The transactions that a failure has held up, and the pace at which they go on.
//!
//! A failover frees more than half a second's work at once, on the few nodes that took over. Let in
//! together it would all finish last, the oldest too, and everybody else would queue behind it. So
//! it waits here, holding no locks, and a little joins each turn, oldest first. Work that was never
//! held up does not pass through here at all.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use shardline_replication::Time;

use crate::ids::Age;
use crate::state::Shared;

/// A busy node has long turns, and so takes fewer a second.
const A_TURN: usize = 3;
/// An idle node's turns are too short to go by, since much of the work lands on others.
const BETWEEN_TURNS: Duration = Duration::from_micros(500);
/// Whatever is this old goes on at once, whoever has to wait for it, to finish within its second.
const OLD: Duration = Duration::from_millis(750);

impl Age {
    pub(crate) fn is_old(self, age_clock: u64) -> bool {
        Duration::from_micros(age_clock.saturating_sub(self.micros)) > OLD
    }
}

#[derive(Default)]
pub(crate) struct Backlog {
    waiting: BTreeMap<(Age, u64), Waker>,
    release_at: Time,
}

impl Backlog {
    /// Lets some go on.
    pub fn release(&mut self, age_clock: u64, now: Time) {
        if now < self.release_at {
            return;
        }
        let mut released = 0;
        while let Some(next) = self.waiting.first_entry()
            && (released < A_TURN || next.key().0.is_old(age_clock))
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
    pub async fn wait_in_backlog(&self, age: Age) {
        let mut place = None;
        let released = self.until(|state, waker| {
            let place = *place.get_or_insert_with(|| {
                let place = (age, state.next_number());
                state.replication.count("waited in the backlog");
                state.backlog.waiting.insert(place, waker.clone());
                place
            });
            (!state.backlog.waiting.contains_key(&place)).then_some(())
        });
        released.await;
    }
}
