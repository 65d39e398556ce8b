//! Admission control: when a transaction may start on this node.
//!
//! Past a point, more concurrency only adds lock conflicts and latency. So transactions first wait
//! for a *slot* in a FIFO queue, holding no locks, and are shed if they wait too long.
//!
//! A slot expires after one or two periods, though its transaction goes on. A period is a few times
//! the recent latency. Whatever runs that long is waiting for something other than this node, such
//! as a dead partition or a lock, and must not keep out transactions that could finish.
//!
//! But the waiters for one hot row would then all get in, and thousands of them have less throughput
//! than a hundred. So transactions that begin with the same row have a queue of their own, ahead of the
//! node's. Its slots expire only while nothing finishes there, and it holds up no other row's.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout, timeout_at};

use crate::clock;

const PERIOD_MIN: Duration = Duration::from_millis(10);
const PERIOD_MAX: Duration = Duration::from_millis(100);
/// The queue needs no other bound, since a connection has at most one transaction in it.
pub const WAIT_MAX: Duration = Duration::from_secs(1);

/// A hot row serves few, however idle the node, so its queue is given longer.
const ROW_WAIT_MAX: Duration = Duration::from_secs(4);
const ROW_SLOTS: usize = 48;
const ROW_BUCKETS: usize = 512;
/// How many may use a row before it has a queue.
const UNQUEUED: u32 = 3;

/// What the slots limit.
#[derive(Clone, Copy, Eq, PartialEq)]
enum Scope {
    Node,
    Row,
}

/// The admission queues of the rows that several of this node's clients are using, by a hash of each.
pub struct RowQueues {
    /// How many transactions use the rows of each bucket. It spares most rows a queue.
    users: [Cell<u32>; ROW_BUCKETS],
    by_row: RefCell<FxHashMap<u64, Rc<Admission>>>,
}

/// The last of these for a row takes its queue away.
pub struct RowUse<'a> {
    queues: &'a RowQueues,
    row: u64,
    queue: Option<Rc<Admission>>,
}

impl RowUse<'_> {
    pub fn queue(&self) -> Option<&Rc<Admission>> {
        self.queue.as_ref()
    }
}

impl Drop for RowUse<'_> {
    fn drop(&mut self) {
        self.queues.users_near(self.row).update(|users| users - 1);
        if self.queue.as_ref().is_some_and(|queue| Rc::strong_count(queue) == 2) {
            self.queues.by_row.borrow_mut().remove(&self.row);
        }
    }
}

impl Default for RowQueues {
    fn default() -> RowQueues {
        RowQueues { users: [const { Cell::new(0) }; ROW_BUCKETS], by_row: RefCell::default() }
    }
}

impl RowQueues {
    fn users_near(&self, row: u64) -> &Cell<u32> {
        &self.users[row as usize % ROW_BUCKETS]
    }

    #[inline]
    pub fn begin_use(&self, row: u64) -> RowUse<'_> {
        let users = self.users_near(row);
        let new = || Rc::new(Admission { scope: Scope::Row, ..Admission::new(ROW_SLOTS) });
        let queue = (users.replace(users.get() + 1) >= UNQUEUED)
            .then(|| self.by_row.borrow_mut().entry(row).or_insert_with(new).clone());
        RowUse { queues: self, row, queue }
    }
}

pub struct Admission {
    scope: Scope,
    slots: usize,
    /// A slow network holds transactions that cost the node nothing meanwhile.
    extra_slots: Cell<usize>,
    period: Cell<Period>,
    /// The moving average of how long a slot is held, in nanoseconds.
    mean_hold: Cell<u64>,
    /// Fair, so it is the queue. Only its holder watches for a free slot.
    head: Mutex<()>,
    freed: Notify,
    running: Cell<u64>,
    waiting: Cell<u64>,
}

#[derive(Clone, Copy)]
struct Period {
    number: u64,
    end: Instant,
    /// Slots still held that were taken in this period, and in the one before.
    held: [usize; 2],
    has_any_finished: bool,
}

/// The right to run, until it is dropped.
pub struct Slot {
    admission: Rc<Admission>,
    period: u64,
    taken_at: Instant,
}

impl Admission {
    pub fn new(slots: usize) -> Admission {
        Admission {
            scope: Scope::Node,
            slots,
            extra_slots: Cell::new(0),
            period: Cell::new(Period {
                number: 0,
                end: Instant::now(),
                held: [0, 0],
                has_any_finished: false,
            }),
            mean_hold: Cell::new(PERIOD_MAX.as_nanos() as u64),
            head: Mutex::new(()),
            freed: Notify::new(),
            running: Cell::new(0),
            waiting: Cell::new(0),
        }
    }

    /// Where the network alone makes a transaction outlast a period, the slots grow in proportion, as
    /// a window does with the bandwidth-delay product.
    #[inline]
    pub fn set_network_delay(&self, delay: Duration) {
        if delay <= PERIOD_MAX {
            return self.extra_slots.set(0);
        }
        let excess = delay.saturating_sub(PERIOD_MAX).div_duration_f32(PERIOD_MAX);
        self.extra_slots.set((self.slots as f32 * excess) as usize);
    }

    pub fn running(&self) -> u64 {
        self.running.get()
    }

    pub fn waiting(&self) -> u64 {
        self.waiting.get()
    }

    #[inline]
    pub fn try_enter(self: &Rc<Self>, now: Instant) -> Option<Slot> {
        if self.waiting() == 0 { self.take_slot(now) } else { None }
    }

    /// Waits for a slot, and gives up if that is hopeless.
    pub async fn enter(self: &Rc<Self>) -> Option<Slot> {
        if let Some(slot) = self.try_enter(Instant::now()) {
            return Some(slot);
        }
        let _waiting = Counted::new(&self.waiting);
        let limit = if self.scope == Scope::Row { ROW_WAIT_MAX } else { WAIT_MAX };
        Box::pin(timeout(limit, self.wait_in_line())).await.ok()
    }

    async fn wait_in_line(self: &Rc<Self>) -> Slot {
        let _head = self.head.lock().await;
        loop {
            if let Some(slot) = self.take_slot(Instant::now()) {
                return slot;
            }
            // Either outcome may have freed a slot.
            let _ = timeout_at(self.period.get().end, self.freed.notified()).await;
        }
    }

    fn take_slot(self: &Rc<Self>, now: Instant) -> Option<Slot> {
        let mut period = self.period.get();
        if now >= period.end {
            if !(self.scope == Scope::Row && period.has_any_finished) {
                (period.number, period.held) = (period.number + 1, [0, period.held[0]]);
            }
            let length = match self.scope {
                Scope::Node => {
                    Duration::from_nanos(4 * self.mean_hold.get()).clamp(PERIOD_MIN, PERIOD_MAX)
                }
                Scope::Row => PERIOD_MAX,
            };
            (period.end, period.has_any_finished) = (now + length, false);
        }
        let free = period.held[0] + period.held[1] < self.slots + self.extra_slots.get();
        period.held[0] += usize::from(free);
        self.period.set(period);
        self.running.update(|running| running + u64::from(free));
        free.then(|| Slot { admission: self.clone(), period: period.number, taken_at: now })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.admission.running.update(|running| running - 1);
        if self.admission.scope == Scope::Node {
            let hold =
                (clock::instant() - self.taken_at.into_std()).min(PERIOD_MAX).as_nanos() as u64;
            self.admission.mean_hold.update(|usual| (usual * 63 + hold) / 64);
        }
        let mut period = self.admission.period.get();
        period.has_any_finished = true;
        self.admission.period.set(period);
        if let Some(held) = period.held.get_mut((period.number - self.period) as usize) {
            *held -= 1;
            self.admission.period.set(period);
            if self.admission.waiting() > 0 {
                self.admission.freed.notify_one();
            }
        }
    }
}

/// Adds one to a gauge for as long as it lives.
struct Counted<'a>(&'a Cell<u64>);

impl<'a> Counted<'a> {
    fn new(gauge: &'a Cell<u64>) -> Counted<'a> {
        gauge.update(|count| count + 1);
        Counted(gauge)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.update(|count| count - 1);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Sends transactions of one length all at once, and returns when each was admitted.
    async fn rush(
        admission: &Rc<Admission>,
        count: usize,
        length: Duration,
    ) -> Vec<Option<Duration>> {
        let start = Instant::now();
        join_all((0..count).map(|_| async move {
            let _slot = admission.enter().await?;
            let waited = start.elapsed();
            sleep(length).await;
            clock::expire();
            Some(waited)
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn transactions_take_turns_in_arrival_order() {
        let waits = rush(&Rc::new(Admission::new(2)), 5, Duration::from_millis(10)).await;
        assert_eq!(waits, [0, 0, 10, 10, 20].map(|wait| Some(Duration::from_millis(wait))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_network_lets_more_in_at_once() {
        for (delay, expected) in [(PERIOD_MAX, 2), (3 * PERIOD_MAX, 6)] {
            let admission = Rc::new(Admission::new(2));
            admission.set_network_delay(delay);
            let waits = rush(&admission, 10, delay).await;
            assert_eq!(
                waits.iter().filter(|&&wait| wait == Some(Duration::ZERO)).count(),
                expected
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_transactions_do_not_keep_others_out() {
        let waits = rush(&Rc::new(Admission::new(2)), 3, Duration::from_secs(60)).await;
        assert_eq!(waits[2], Some(2 * PERIOD_MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn where_transactions_are_quick_stuck_ones_are_passed_soon() {
        let admission = Rc::new(Admission::new(2));
        rush(&admission, 1000, Duration::from_millis(1)).await;
        let waits = rush(&admission, 3, Duration::from_secs(60)).await;
        assert!(waits[2].is_some_and(|wait| wait <= 2 * PERIOD_MIN));
    }

    #[tokio::test(start_paused = true)]
    async fn a_row_lets_no_more_in_while_its_queue_moves() {
        let queues = RowQueues::default();
        let uses = Vec::from_iter((0..=UNQUEUED).map(|_| queues.begin_use(0)));
        assert!(uses[0].queue().is_none());
        let (queue, row) = (uses.last().unwrap().queue().unwrap(), Mutex::new(()));
        let inside = join_all((0..200).map(|_| async {
            let _slot = queue.enter().await;
            let _lock = row.lock().await;
            sleep(Duration::from_millis(10)).await;
            queue.running()
        }));
        assert_eq!(inside.await.into_iter().max(), Some(ROW_SLOTS as u64));

        let waits = rush(queue, ROW_SLOTS + 1, Duration::from_secs(60)).await;
        assert!(waits[ROW_SLOTS].is_some_and(|wait| wait <= 3 * PERIOD_MAX));
        drop(uses);
        assert!(queues.by_row.borrow().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_hopeless_wait_is_refused_and_leaves_nothing_behind() {
        let admission = Rc::new(Admission::new(1));
        let waits = rush(&admission, 50, Duration::from_millis(30)).await;
        assert_eq!(waits.iter().flatten().count(), 34);
        assert_eq!((admission.running(), admission.waiting()), (0, 0));
        assert_eq!(rush(&admission, 1, Duration::ZERO).await, [Some(Duration::ZERO)]);
    }
}
