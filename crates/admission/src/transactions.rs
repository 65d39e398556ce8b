//! Admission control: when a transaction may start at its gateway.
//!
//! Past a point, more concurrency only adds lock conflicts and latency. So transactions first wait
//! for a *slot* in a FIFO queue, holding no locks, and are shed if they wait too long.
//!
//! The node's slots expire, so the waiters for one hot row would all get in, and thousands of them
//! have less throughput than a hundred. So transactions that begin with the same row have a queue of
//! their own, ahead of the node's. It holds up no other row's.

use std::task::Waker;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::queue::{Place, Queue};

/// How many of its clients' transactions a shard works on at once. The rest wait their turn.
const RUNNING_MAX: usize = 256;
const ROW_BUCKETS: usize = 512;
/// How many may use a row before it has a queue.
const UNQUEUED: u32 = 3;

/// The queues of one shard.
pub struct Admission {
    node: Queue,
    /// How many transactions use the rows of each bucket. It spares most rows a queue.
    users: [u32; ROW_BUCKETS],
    /// The rows that several transactions are using, by a hash of each.
    rows: FxHashMap<u64, RowQueue>,
}

struct RowQueue {
    queue: Queue,
    /// The last of these takes the queue away.
    passes: u32,
}

/// One transaction's way through the queues. It must end in [`Admission::leave`].
#[must_use]
pub struct Pass {
    row: Option<u64>,
    /// None for a queue that it need not pass.
    at_row: Option<Place>,
    at_node: Option<Place>,
}

pub enum Verdict {
    Admitted,
    /// It has waited too long, and has cost nothing.
    Refused,
    /// Poll again then, or sooner if the waker is woken.
    WaitUntil(Instant),
}

impl Admission {
    pub fn new(now: Instant) -> Admission {
        Admission::with_slots(RUNNING_MAX, now)
    }

    pub fn with_slots(slots: usize, now: Instant) -> Admission {
        let (node, rows) = (Queue::for_node(slots, now), FxHashMap::default());
        Admission { node, users: [0; ROW_BUCKETS], rows }
    }

    /// How long the network alone makes a transaction take.
    #[inline]
    pub fn set_network_delay(&mut self, delay: Duration) {
        self.node.set_network_delay(delay);
    }

    pub fn running(&self) -> u64 {
        self.node.running()
    }

    pub fn waiting(&self) -> u64 {
        self.node.waiting()
    }

    /// `row` is a hash of the transaction's first row. A block that holds locks must not wait for a
    /// slot of the node's, since others may be waiting for it.
    #[inline]
    pub fn arrive(&mut self, row: Option<u64>, needs_node_slot: bool, now: Instant) -> Pass {
        let mut pass =
            Pass { row, at_row: None, at_node: needs_node_slot.then_some(Place::Outside) };
        if let Some(row) = row {
            let users = &mut self.users[row as usize % ROW_BUCKETS];
            *users += 1;
            if *users > UNQUEUED {
                let new = || RowQueue { queue: Queue::for_row(now), passes: 0 };
                self.rows.entry(row).or_insert_with(new).passes += 1;
                pass.at_row = Some(Place::Outside);
            }
        }
        pass
    }

    /// Takes the slots that are free, in order, and says whether those are all. It spares most
    /// transactions the waker and the timer that [`Admission::poll`] needs.
    #[inline]
    pub fn try_enter(&mut self, pass: &mut Pass, now: Instant) -> bool {
        self.at_row(pass).is_none_or(|(row, place)| row.queue.try_enter(place, now))
            && pass.at_node.as_mut().is_none_or(|place| self.node.try_enter(place, now))
    }

    pub fn poll(&mut self, pass: &mut Pass, now: Instant, waker: &Waker) -> Verdict {
        let at_row = self.at_row(pass).map(|(row, place)| row.queue.poll(place, now, waker));
        match (at_row.unwrap_or(Verdict::Admitted), &mut pass.at_node) {
            (Verdict::Admitted, Some(place)) => self.node.poll(place, now, waker),
            (verdict, _) => verdict,
        }
    }

    /// Frees the row's slot early, for a transaction that turns out to run at its gateway.
    #[inline]
    pub fn leave_row(&mut self, pass: &mut Pass, now: Instant) {
        if let Some((row, place)) = self.at_row(pass) {
            row.queue.leave(std::mem::replace(place, Place::Outside), now);
        }
    }

    /// The transaction has ended, was refused, or waits no longer.
    #[inline]
    pub fn leave(&mut self, pass: &mut Pass, now: Instant) {
        if let Some(place) = pass.at_node.take() {
            self.node.leave(place, now);
        }
        let Some(key) = pass.row.take() else { return };
        self.users[key as usize % ROW_BUCKETS] -= 1;
        if let Some(place) = pass.at_row.take() {
            let row = self.rows.get_mut(&key).expect("a queue outlasts its passes");
            row.queue.leave(place, now);
            row.passes -= 1;
            if row.passes == 0 {
                self.rows.remove(&key);
            }
        }
    }

    #[inline]
    fn at_row<'a>(&'a mut self, pass: &'a mut Pass) -> Option<(&'a mut RowQueue, &'a mut Place)> {
        let place = pass.at_row.as_mut()?;
        Some((self.rows.get_mut(&pass.row?).expect("a queue outlasts its passes"), place))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_has_a_queue_only_while_several_use_it() {
        let now = Instant::now();
        let mut admission = Admission::new(now);
        let mut passes =
            Vec::from_iter((0..UNQUEUED).map(|_| admission.arrive(Some(0), true, now)));
        assert!(admission.rows.is_empty());
        passes.push(admission.arrive(Some(0), true, now));
        assert_eq!(admission.rows.len(), 1);
        for pass in &mut passes {
            assert!(admission.try_enter(pass, now));
        }
        passes.iter_mut().for_each(|pass| admission.leave(pass, now));
        assert!(admission.rows.is_empty());
        assert_eq!((admission.users[0], admission.running()), (0, 0));
    }
}
