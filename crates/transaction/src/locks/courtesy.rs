//! Letting those who hold other locks go first.
//!
//! A transaction that waits for its second lock keeps others from its first, while one that waits
//! for its first keeps nobody from anything. Served in the order of arrival, a few rows that are
//! locked in opposite orders reach a point where each grant only makes another deadlock. So a waiter
//! that holds nothing *stands back*: it counts as having arrived after all who do not. Nobody waits
//! for it but others like it, so it is in no deadlock, and need not give way.
//!
//! For every so many who pass, the first of them steps up again, so that they do not starve.

use super::{LockTable, Owner, Queue, Request, Target};
use crate::Mode;
use crate::ids::AttemptId;

/// Added to the arrival of a waiter that stands back.
const LATER: u64 = 1 << 63;
const PASSES: u8 = 16;
/// With so many waiting who hold other locks, the row is a bottleneck, and only fairness matters.
const CROWD: usize = 6;

impl Request {
    pub(super) fn stands_back(&self) -> bool {
        self.arrival >= LATER
    }
}

impl Queue {
    fn first_back(&self) -> usize {
        self.waiters.partition_point(|waiter| !waiter.stands_back())
    }

    fn has_any_back(&self) -> bool {
        self.waiters.back().is_some_and(Request::stands_back)
    }
}

impl LockTable {
    /// Decides whether a request stands back or passes, and returns what to add to its arrival.
    /// It stands back only behind one writer: those who share a lock could keep it out for long.
    pub(super) fn make_way(
        &mut self,
        owner: Owner,
        target: &Target,
        mode: Mode,
        only_here: bool,
    ) -> u64 {
        if only_here
            && mode == Mode::Exclusive
            && self.holds_no_rows(owner.attempt)
            && !self.is_catalog_wanted()
            && matches!(target, Target::Key(key) if self.is_being_written(key))
        {
            return LATER;
        }
        self.pass(target);
        0
    }

    /// Counts a request that is about to pass those who stand back, and lets some of them step up.
    /// A range may be held for long, and passes nobody.
    fn pass(&mut self, target: &Target) {
        let mut count = usize::MAX;
        if let Target::Key(key) = target {
            let Some(queue) = self.keys.get_mut(key).filter(|q| q.has_any_back()) else { return };
            queue.passes = (queue.passes + 1) % PASSES;
            if queue.first_back() < CROWD {
                count = usize::from(queue.passes == 0);
            }
        }
        let back = self.queues(target).flat_map(|(_, q)| q.waiters.range(q.first_back()..));
        for attempt in back.take(count).map(|w| w.owner.attempt).collect::<Vec<_>>() {
            self.step_up(attempt);
        }
    }

    /// Whether anybody stands back for a key that this owner holds.
    pub fn keeps_back(&self, attempt: AttemptId) -> bool {
        let held = self.targets_of(attempt).iter();
        held.filter_map(|held| self.keys.get(held.start())).any(Queue::has_any_back)
    }

    /// Those who stand back share the catalog's lock, so whoever wants that does wait for them.
    pub(super) fn step_all_up(&mut self) {
        let back = self.keys.values().flat_map(|queue| queue.waiters.range(queue.first_back()..));
        for attempt in back.map(|waiter| waiter.owner.attempt).collect::<Vec<_>>() {
            self.step_up(attempt);
        }
    }

    fn step_up(&mut self, attempt: AttemptId) {
        let wanted = self.owners.get_mut(&attempt).and_then(|own| own.wanted.as_deref_mut());
        let (target, request) = wanted.expect("it is waiting");
        let queue = self.keys.get_mut(target.start()).expect("a waiter is in its key's queue");
        queue.waiters.remove(queue.place_of(request));
        self.arrivals += 1;
        request.arrival = self.arrivals;
        queue.enter(*request);
    }
}
