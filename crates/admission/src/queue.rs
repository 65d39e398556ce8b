//! A number of slots, and the transactions that wait for one in order of arrival.
//!
//! A slot expires after one or two periods, though its transaction goes on. A period is a few times
//! the recent latency. Whatever runs that long is waiting for something other than this node, such
//! as a dead partition or a lock, and must not keep out transactions that could finish.
//!
//! A row's slots expire only while nothing finishes there.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::{Duration, Instant};

use crate::Verdict;

pub const PERIOD_MIN: Duration = Duration::from_millis(10);
pub const PERIOD_MAX: Duration = Duration::from_millis(100);
/// The queue needs no other bound, since a connection has at most one transaction in it.
pub const WAIT_MAX: Duration = Duration::from_secs(1);

/// A hot row serves few, however idle the node, so its queue is given longer.
const ROW_WAIT_MAX: Duration = Duration::from_secs(4);
pub const ROW_SLOTS: usize = 48;

/// What the slots limit.
#[derive(Clone, Copy, Eq, PartialEq)]
enum Scope {
    Node,
    Row,
}

pub struct Queue {
    scope: Scope,
    slots: usize,
    /// A slow network holds transactions that cost the node nothing meanwhile.
    extra_slots: usize,
    period: Period,
    /// The moving average of how long a slot is held, in nanoseconds.
    mean_hold: u64,
    /// By their number of arrival. Only the first watches for a free slot.
    waiters: BTreeMap<u64, Waker>,
    arrivals: u64,
    running: u64,
}

struct Period {
    number: u64,
    end: Instant,
    /// Slots still held that were taken in this period, and in the one before.
    held: [usize; 2],
    has_any_finished: bool,
}

/// Where one transaction stands with one queue.
#[derive(Clone, Copy)]
pub enum Place {
    Outside,
    Waiting { number: u64, refused_at: Instant },
    Running { period: u64, since: Instant },
}

impl Queue {
    pub fn for_node(slots: usize, now: Instant) -> Queue {
        Queue {
            scope: Scope::Node,
            slots,
            extra_slots: 0,
            period: Period { number: 0, end: now, held: [0, 0], has_any_finished: false },
            mean_hold: PERIOD_MAX.as_nanos() as u64,
            waiters: BTreeMap::new(),
            arrivals: 0,
            running: 0,
        }
    }

    pub fn for_row(now: Instant) -> Queue {
        Queue { scope: Scope::Row, ..Queue::for_node(ROW_SLOTS, now) }
    }

    /// Where the network alone makes a transaction outlast a period, the slots grow in proportion, as
    /// a window does with the bandwidth-delay product.
    #[inline]
    pub fn set_network_delay(&mut self, delay: Duration) {
        self.extra_slots = 0;
        if delay > PERIOD_MAX {
            let excess = (delay - PERIOD_MAX).div_duration_f32(PERIOD_MAX);
            self.extra_slots = (self.slots as f32 * excess) as usize;
        }
    }

    pub fn running(&self) -> u64 {
        self.running
    }

    pub fn waiting(&self) -> u64 {
        self.waiters.len() as u64
    }

    /// Takes a slot if one is free and nobody waits for it. Returns whether the place now has one.
    #[inline]
    pub fn try_enter(&mut self, place: &mut Place, now: Instant) -> bool {
        if matches!(place, Place::Outside) && self.waiters.is_empty() {
            *place = self.take_slot(now).unwrap_or(Place::Outside);
        }
        matches!(place, Place::Running { .. })
    }

    pub fn poll(&mut self, place: &mut Place, now: Instant, waker: &Waker) -> Verdict {
        if self.try_enter(place, now) {
            return Verdict::Admitted;
        }
        let (number, refused_at) = match *place {
            Place::Waiting { number, refused_at } => (number, refused_at),
            _ => {
                self.arrivals += 1;
                (
                    self.arrivals,
                    now + if self.scope == Scope::Row { ROW_WAIT_MAX } else { WAIT_MAX },
                )
            }
        };
        *place = Place::Waiting { number, refused_at };
        self.waiters.insert(number, waker.clone());
        let is_first = self.waiters.keys().next() == Some(&number);
        if is_first && let Some(slot) = self.take_slot(now) {
            self.leave(std::mem::replace(place, slot), now);
            return Verdict::Admitted;
        }
        if now >= refused_at {
            self.leave(std::mem::replace(place, Place::Outside), now);
            return Verdict::Refused;
        }
        // The end of the period may free slots.
        Verdict::WaitUntil(if is_first { refused_at.min(self.period.end) } else { refused_at })
    }

    #[inline]
    pub fn leave(&mut self, place: Place, now: Instant) {
        match place {
            Place::Outside => {}
            Place::Waiting { number, .. } => self.stop_waiting(number),
            Place::Running { period, since } => self.free_slot(period, since, now),
        }
    }

    fn stop_waiting(&mut self, number: u64) {
        self.waiters.remove(&number);
        if self.waiters.keys().next().is_some_and(|&first| first > number) {
            self.wake_first();
        }
    }

    fn take_slot(&mut self, now: Instant) -> Option<Place> {
        let period = &mut self.period;
        if now >= period.end {
            if !(self.scope == Scope::Row && period.has_any_finished) {
                (period.number, period.held) = (period.number + 1, [0, period.held[0]]);
            }
            let length = match self.scope {
                Scope::Node => {
                    Duration::from_nanos(4 * self.mean_hold).clamp(PERIOD_MIN, PERIOD_MAX)
                }
                Scope::Row => PERIOD_MAX,
            };
            (period.end, period.has_any_finished) = (now + length, false);
        }
        let is_free = period.held[0] + period.held[1] < self.slots + self.extra_slots;
        period.held[0] += usize::from(is_free);
        self.running += u64::from(is_free);
        is_free.then_some(Place::Running { period: period.number, since: now })
    }

    fn free_slot(&mut self, period: u64, since: Instant, now: Instant) {
        self.running -= 1;
        if self.scope == Scope::Node {
            let hold = (now - since).min(PERIOD_MAX).as_nanos() as u64;
            self.mean_hold = (self.mean_hold * 63 + hold) / 64;
        }
        self.period.has_any_finished = true;
        if let Some(held) = self.period.held.get_mut((self.period.number - period) as usize) {
            *held -= 1;
            self.wake_first();
        }
    }

    fn wake_first(&self) {
        if let Some((_, waker)) = self.waiters.first_key_value() {
            waker.wake_by_ref();
        }
    }
}
