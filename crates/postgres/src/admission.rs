//! Who may start a transaction on this node, and when.
//!
//! Past a point, more transactions at once only fight over locks and finish later. So they wait
//! here first, in arrival order and holding nothing, and are refused if the wait grows hopeless.
//!
//! A place lapses after one or two periods, though its transaction goes on. A period is a few times
//! what transactions have lately taken. Whatever runs that long is waiting for something other than
//! this node, such as a dead partition or a lock, and must not keep out those that could finish.
//!
//! But those who wait for one hot row would then all get in, and thousands of them serve fewer than a
//! hundred do. So each home has a door of its own, in front. Its places lapse only while nothing
//! finishes there: a queue that moves is best left outside, and one that does not must be passed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_transaction::PartitionId;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout, timeout_at};

const PERIOD_MIN: Duration = Duration::from_millis(10);
const PERIOD_MAX: Duration = Duration::from_millis(100);
/// The queue needs no other bound, since a connection has at most one transaction in it.
pub const WAIT_MAX: Duration = Duration::from_secs(1);

/// A hot row serves few, however idle the node, so its queue is given longer.
const HOME_WAIT_MAX: Duration = Duration::from_secs(4);
const HOME_PLACES: usize = 48;

/// What the places are for.
#[derive(Clone, Copy, Eq, PartialEq)]
enum Door {
    Node,
    Home,
}

/// The doors of the homes that this node's clients have used.
#[derive(Default)]
pub struct Homes(RefCell<FxHashMap<PartitionId, Rc<Admission>>>);

impl Homes {
    pub fn door(&self, home: PartitionId) -> Rc<Admission> {
        let new = || Rc::new(Admission { door: Door::Home, ..Admission::new(HOME_PLACES) });
        self.0.borrow_mut().entry(home).or_insert_with(new).clone()
    }
}

pub struct Admission {
    door: Door,
    places: usize,
    period: Cell<Period>,
    /// How long places have lately been held.
    usual_stay: Cell<Duration>,
    /// Fair, so it is the queue. Only its holder watches for a free place.
    head: Mutex<()>,
    freed: Notify,
    running: Cell<u64>,
    waiting: Cell<u64>,
}

#[derive(Clone, Copy)]
struct Period {
    number: u64,
    end: Instant,
    /// Places still held that were taken in this period, and in the one before.
    held: [usize; 2],
    has_any_finished: bool,
}

/// The right to run, until it is dropped.
pub struct Place<'a> {
    admission: &'a Admission,
    period: u64,
    taken_at: Instant,
    _running: Counted<'a>,
}

impl Admission {
    pub fn new(places: usize) -> Admission {
        Admission {
            door: Door::Node,
            places,
            period: Cell::new(Period {
                number: 0,
                end: Instant::now(),
                held: [0, 0],
                has_any_finished: false,
            }),
            usual_stay: Cell::new(PERIOD_MAX),
            head: Mutex::new(()),
            freed: Notify::new(),
            running: Cell::new(0),
            waiting: Cell::new(0),
        }
    }

    pub fn running(&self) -> u64 {
        self.running.get()
    }

    pub fn waiting(&self) -> u64 {
        self.waiting.get()
    }

    /// Waits for a place, and gives up if that is hopeless.
    pub async fn enter(&self) -> Option<Place<'_>> {
        if self.waiting() == 0
            && let Some(place) = self.take_place()
        {
            return Some(place);
        }
        let _waiting = Counted::new(&self.waiting);
        timeout(if self.door == Door::Home { HOME_WAIT_MAX } else { WAIT_MAX }, self.queue())
            .await
            .ok()
    }

    async fn queue(&self) -> Place<'_> {
        let _head = self.head.lock().await;
        loop {
            if let Some(place) = self.take_place() {
                return place;
            }
            // Either outcome may have freed a place.
            let _ = timeout_at(self.period.get().end, self.freed.notified()).await;
        }
    }

    fn take_place(&self) -> Option<Place<'_>> {
        let mut period = self.period.get();
        let now = Instant::now();
        if now >= period.end {
            if !(self.door == Door::Home && period.has_any_finished) {
                (period.number, period.held) = (period.number + 1, [0, period.held[0]]);
            }
            let length = match self.door {
                Door::Node => (4 * self.usual_stay.get()).clamp(PERIOD_MIN, PERIOD_MAX),
                Door::Home => PERIOD_MAX,
            };
            (period.end, period.has_any_finished) = (now + length, false);
        }
        let free = period.held[0] + period.held[1] < self.places;
        period.held[0] += usize::from(free);
        self.period.set(period);
        free.then(|| Place {
            admission: self,
            period: period.number,
            taken_at: now,
            _running: Counted::new(&self.running),
        })
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let stay = self.taken_at.elapsed().min(PERIOD_MAX);
        self.admission.usual_stay.update(|usual| (usual * 63 + stay) / 64);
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
    async fn rush(admission: &Admission, count: usize, length: Duration) -> Vec<Option<Duration>> {
        let start = Instant::now();
        join_all((0..count).map(|_| async move {
            let _place = admission.enter().await?;
            let waited = start.elapsed();
            sleep(length).await;
            Some(waited)
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn transactions_take_turns_in_arrival_order() {
        let waits = rush(&Admission::new(2), 5, Duration::from_millis(10)).await;
        assert_eq!(waits, [0, 0, 10, 10, 20].map(|wait| Some(Duration::from_millis(wait))));
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_transactions_do_not_keep_others_out() {
        let waits = rush(&Admission::new(2), 3, Duration::from_secs(60)).await;
        assert_eq!(waits[2], Some(2 * PERIOD_MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn where_transactions_are_quick_stuck_ones_are_passed_soon() {
        let admission = Admission::new(2);
        rush(&admission, 1000, Duration::from_millis(1)).await;
        let waits = rush(&admission, 3, Duration::from_secs(60)).await;
        assert!(waits[2].is_some_and(|wait| wait <= 2 * PERIOD_MIN));
    }

    #[tokio::test(start_paused = true)]
    async fn a_home_lets_no_more_in_while_its_queue_moves() {
        let (door, row) = (Homes::default().door(PartitionId(0)), Mutex::new(()));
        let inside = join_all((0..200).map(|_| async {
            let _place = door.enter().await;
            let _lock = row.lock().await;
            sleep(Duration::from_millis(10)).await;
            door.running()
        }));
        assert_eq!(inside.await.into_iter().max(), Some(HOME_PLACES as u64));

        let waits = rush(&door, HOME_PLACES + 1, Duration::from_secs(60)).await;
        assert!(waits[HOME_PLACES].is_some_and(|wait| wait <= 3 * PERIOD_MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn a_hopeless_wait_is_refused_and_leaves_nothing_behind() {
        let admission = Admission::new(1);
        let waits = rush(&admission, 50, Duration::from_millis(30)).await;
        assert_eq!(waits.iter().flatten().count(), 34);
        assert_eq!((admission.running(), admission.waiting()), (0, 0));
        assert_eq!(rush(&admission, 1, Duration::ZERO).await, [Some(Duration::ZERO)]);
    }
}
