//! Admission control: when a transaction may start at its gateway.
//!
//! Past a point, more concurrency only adds lock conflicts and latency. So a transaction first waits
//! for a *slot*, holding no locks, and is refused if it waits too long.
//!
//! - **How many slots.** As many as the shard has lately finished transactions in a target latency.
//!   By Little's law, those that are admitted then take about that long, whatever each costs. An overloaded
//!   shard has fewer, if they would only queue for its thread; see `surplus`.
//! - **How long one lasts.** A transaction that is blocked must not keep others out, so its slot
//!   expires. That happens soon unless the cluster is congested (see `congestion`) and the
//!   transactions that do finish are slow too.
//! - **Who is next.** The one that has waited longest, of the highest priority.
//! - **When a refusal is answered.** Late, if there are many; see `refusals`.
//! - **What a refusal further on leads to.** Its client's next try is paced; see `resends`.

use std::collections::BTreeMap;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::congestion::{Congestion, SHORTEST_LEASE};
use crate::refusals::Refusals;
use crate::resends::{Resends, Waste};
use crate::slots::{LONGEST_LEASE, Slot, Slots};
use crate::surplus::Surplus;

pub const DEFAULT_MAX_WAIT: Duration = Duration::from_secs(1);
/// How long an admitted transaction should take, beyond what a small one loses in queues.
const TARGET_LATENCY: Duration = Duration::from_millis(100);
/// The round trips of a small transaction. A congested network delays each, however few run at once.
const ROUND_TRIPS: u32 = 5;
const LONGEST_TARGET: Duration = Duration::from_millis(400);
/// Each transaction that finishes adds a slot, so after a lull these double with every round trip.
const FEWEST_SLOTS: usize = 32;
/// More than this many quick transactions at once gain no throughput.
const MOST_SLOTS: usize = 256;
/// A transaction counts as blocked once it has taken this many times as long as the mean.
const OUTLIER: u32 = 4;
/// While a shard is refusing transactions, the longest wait is divided by this. A queue absorbs a burst,
/// but under lasting overload it only delays every answer.
const OVERLOAD_WAIT_DIVISOR: u32 = 4;
/// Low priority gets one slot in this many while both wait, so that it does not starve.
const LOW_PRIORITY_SHARE: u64 = 32;

#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Priority {
    Normal,
    Low,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Verdict {
    Admitted,
    /// It has waited too long, and has taken no lock.
    Refused,
}

/// One transaction's slot, or its place in the queue. It must end in [`Admission::leave`].
#[must_use]
pub struct Pass(Place);

enum Place {
    Waiting {
        priority: Priority,
        number: u64,
    },
    Running {
        slot: Slot,
        since: Instant,
    },
    /// Its client may not be due to hear so yet.
    Refused {
        number: u64,
    },
    Left,
}

struct Waiter {
    since: Instant,
    waker: Option<Waker>,
}

/// The slots and the queue of one shard.
///
/// While [`Admission::next_tick`] gives a time, the caller must call [`Admission::tick`] then.
pub struct Admission {
    max_wait: Duration,
    slots: Slots,
    congestion: Congestion,
    finished: Finished,
    surplus: Surplus,
    /// The part of the slots that `finished` has earned which are given, in 256ths.
    given: usize,
    refusals: Refusals,
    resends: Resends<(Priority, Waiter)>,
    /// For each priority, by number of arrival. A connection has at most one entry, which bounds them.
    queues: [BTreeMap<u64, Waiter>; 2],
    /// The waiters that have been admitted or refused, and have yet to hear of it.
    decided: FxHashMap<u64, Place>,
    arrivals: u64,
    dequeued: u64,
    running: u64,
    refused_at: Option<Instant>,
}

impl Admission {
    pub fn new(max_wait: Duration, now: Instant) -> Admission {
        Admission {
            max_wait,
            slots: Slots::default(),
            congestion: Congestion::new(now),
            finished: Finished {
                count: 0,
                window: TARGET_LATENCY,
                decayed_at: now,
                last_at: now,
                mean_nanos: 0,
            },
            surplus: Surplus::new(now),
            given: 256,
            refusals: Refusals::new(max_wait, now),
            resends: Resends::new(now),
            queues: Default::default(),
            decided: FxHashMap::default(),
            arrivals: 0,
            dequeued: 0,
            running: 0,
            refused_at: None,
        }
    }

    /// Includes the transactions whose slots have expired.
    pub fn running(&self) -> u64 {
        self.running
    }

    #[inline]
    pub fn waiting(&self) -> u64 {
        (self.queues[0].len() + self.queues[1].len()) as u64
    }

    /// Takes a slot if one is free and nobody waits for it.
    #[inline]
    pub fn try_enter(&mut self, now: Instant) -> Option<Pass> {
        (self.waiting() == 0 && self.has_free_slot()).then(|| Pass(self.start(now)))
    }

    /// Joins the queue. The caller must then tick, unless a tick is due anyway.
    pub fn enqueue(&mut self, priority: Priority, now: Instant) -> Pass {
        self.arrivals += 1;
        self.queues[priority as usize].insert(self.arrivals, Waiter { since: now, waker: None });
        Pass(Place::Waiting { priority, number: self.arrivals })
    }

    /// A refusal here has cost so many more requests, such as a block's `BEGIN` and `ROLLBACK`.
    pub fn charge_requests(&mut self, count: u32) {
        self.refusals.charge(count);
    }

    /// A transaction that was admitted has been refused further on.
    pub fn note_refusal(&mut self, waste: Waste, now: Instant) {
        self.resends.note_refusal(waste, now + self.max_wait);
    }

    /// Whether the next try of such a transaction's client must [wait](Admission::enqueue_resend).
    pub fn paces_resends(&self, now: Instant) -> bool {
        self.resends.are_paced(now)
    }

    /// As [`Admission::enqueue`].
    pub fn enqueue_resend(&mut self, priority: Priority, now: Instant) -> Pass {
        self.arrivals += 1;
        self.resends.waiting.insert(self.arrivals, (priority, Waiter { since: now, waker: None }));
        Pass(Place::Waiting { priority, number: self.arrivals })
    }

    pub fn poll(&mut self, pass: &mut Pass, waker: &Waker) -> Poll<Verdict> {
        if let Place::Waiting { priority, number } = pass.0 {
            let queued = self.queues[priority as usize].get_mut(&number);
            let paced = self.resends.waiting.get_mut(&number).map(|it| &mut it.1);
            if let Some(waiter) = queued.or(paced) {
                waiter.waker = Some(waker.clone());
                return Poll::Pending;
            }
            pass.0 = self.decided.remove(&number).expect("it left the queue with a verdict");
        }
        match pass.0 {
            Place::Refused { number } => {
                self.refusals.poll(number, waker).map(|()| Verdict::Refused)
            }
            Place::Left => Poll::Ready(Verdict::Refused),
            Place::Running { .. } | Place::Waiting { .. } => Poll::Ready(Verdict::Admitted),
        }
    }

    /// The transaction has ended, was refused, or waits no longer. One that was cut short, as by a
    /// timeout, has not finished, and so earns no slot.
    #[inline]
    pub fn leave(&mut self, pass: &mut Pass, has_finished: bool, now: Instant) {
        let mut place = std::mem::replace(&mut pass.0, Place::Left);
        if let Place::Waiting { priority, number } = place {
            self.queues[priority as usize].remove(&number);
            self.resends.waiting.remove(&number);
            place = self.decided.remove(&number).unwrap_or(Place::Left);
        }
        let (slot, since) = match place {
            Place::Running { slot, since } => (slot, since),
            Place::Refused { number } => return self.refusals.forget(number),
            Place::Waiting { .. } | Place::Left => return,
        };
        self.running -= 1;
        self.slots.free(slot);
        if has_finished {
            self.finished.record(since, now);
        }
        if self.waiting() > 0 {
            self.admit_waiters(now);
        }
    }

    pub fn next_tick(&self) -> Option<Instant> {
        self.congestion.next_tick()
    }

    /// Expires slots, and admits or refuses waiters. `peers_delay` is the queueing delay at other nodes.
    pub fn tick(&mut self, now: Instant, peers_delay: Duration) {
        let lateness = self.congestion.lateness_at(now).filter(|_| self.is_overloaded(now));
        let surplus = TARGET_LATENCY.mul_f32(self.surplus.tick(lateness, now));
        let lease = self.congestion.tick(now, peers_delay);
        let usual = Duration::from_nanos(self.finished.mean_nanos).max(now - self.finished.last_at);
        self.slots.expire(now, lease.min(usual * OUTLIER).max(SHORTEST_LEASE));
        self.finished.window = (TARGET_LATENCY + peers_delay * ROUND_TRIPS).min(LONGEST_TARGET);
        self.finished.decay(now);
        self.given = (256.0 * (1.0 - surplus.div_duration_f32(self.finished.window))) as usize;
        while let Some((number, (priority, waiter))) = self.resends.take_due(now) {
            self.queues[priority as usize].insert(number, waiter);
        }
        self.admit_waiters(now);
        self.refuse_waiters(now);
        let waiting = self.waiting() as usize + self.resends.waiting.len();
        self.refusals.release(waiting + self.running as usize, now);
        if waiting > 0 || !self.refusals.is_empty() {
            self.congestion.schedule();
        }
    }

    /// How long a transaction that has waited here for `waited` may yet wait for a turn at its row.
    #[inline]
    pub fn wait_left(&self, waited: Duration) -> Duration {
        (self.max_wait.saturating_sub(waited)).max(self.max_wait / OVERLOAD_WAIT_DIVISOR)
    }

    /// Whether a transaction of normal priority has waited for longer than one should take.
    pub fn has_backlog(&self, now: Instant) -> bool {
        let oldest = self.queues[Priority::Normal as usize].values().next();
        oldest.is_some_and(|it| now - it.since > TARGET_LATENCY.min(self.max_wait / 8))
    }

    /// Whether it has refused a transaction lately.
    fn is_overloaded(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now - at < self.max_wait)
    }

    #[inline]
    fn has_free_slot(&self) -> bool {
        self.slots.held() < MOST_SLOTS.min(FEWEST_SLOTS + self.finished.count * self.given / 256)
    }

    #[inline]
    fn start(&mut self, now: Instant) -> Place {
        self.running += 1;
        Place::Running { slot: self.slots.take(now), since: now }
    }

    fn admit_waiters(&mut self, now: Instant) {
        while self.has_free_slot() {
            let [normal, low] = &mut self.queues;
            let (first, second) = match self.dequeued.is_multiple_of(LOW_PRIORITY_SHARE) {
                true => (low, normal),
                false => (normal, low),
            };
            let Some((number, waiter)) = first.pop_first().or_else(|| second.pop_first()) else {
                return;
            };
            self.dequeued += 1;
            let place = self.start(now);
            self.decided.insert(number, place);
            waiter.waker.into_iter().for_each(Waker::wake);
        }
    }

    fn refuse_waiters(&mut self, now: Instant) {
        let limit = if self.is_overloaded(now) {
            self.max_wait / OVERLOAD_WAIT_DIVISOR
        } else {
            self.max_wait
        };
        for priority in [Priority::Low, Priority::Normal] {
            while let Some(oldest) = self.queues[priority as usize].first_entry()
                && now - oldest.get().since >= limit
            {
                let (number, waiter) = oldest.remove_entry();
                self.refuse(number, waiter);
                self.refused_at = Some(now);
            }
        }
        while let Some(oldest) = self.resends.waiting.first_entry()
            && now - oldest.get().1.since >= self.max_wait / OVERLOAD_WAIT_DIVISOR
        {
            let (number, (_, waiter)) = oldest.remove_entry();
            self.refuse(number, waiter);
        }
    }

    fn refuse(&mut self, number: u64, Waiter { since, waker }: Waiter) {
        self.refusals.hold(number, since, waker);
        self.decided.insert(number, Place::Refused { number });
    }
}

/// The transactions that have finished lately.
struct Finished {
    /// It decays with `window` as its time constant, so it is about their number in that time.
    count: usize,
    window: Duration,
    decayed_at: Instant,
    last_at: Instant,
    /// The moving average of how long they took.
    mean_nanos: u64,
}

impl Finished {
    const DECAY_STEPS: u32 = 8;

    #[inline]
    fn record(&mut self, since: Instant, now: Instant) {
        self.decay(now);
        let took = (now - since).min(LONGEST_LEASE).as_nanos() as u64;
        self.mean_nanos = (self.mean_nanos * 15 + took) / 16;
        (self.count, self.last_at) = (self.count + 1, now);
    }

    #[inline]
    fn decay(&mut self, now: Instant) {
        let elapsed = now - self.decayed_at;
        if elapsed >= self.window / Self::DECAY_STEPS {
            let kept = (-elapsed.div_duration_f32(self.window)).exp();
            (self.count, self.decayed_at) = ((self.count as f32 * kept) as usize, now);
        }
    }
}
