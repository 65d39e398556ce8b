//! A transaction's way through admission, on Tokio's timers. The rules are in `shardline-admission`.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, ready};
use std::time::Duration;

use shardline_admission::{Admission, Verdict};
use tokio::time::{Instant, sleep};

use crate::clock;

/// Holds the transaction's slots, or its place in a queue, until it is dropped.
pub struct Pass<'a> {
    admission: &'a RefCell<Admission>,
    pass: shardline_admission::Pass,
}

impl<'a> Pass<'a> {
    #[inline(always)]
    pub fn new(
        admission: &'a RefCell<Admission>,
        network_delay: Duration,
        row: Option<u64>,
        needs_node_slot: bool,
    ) -> Pass<'a> {
        let mut queues = admission.borrow_mut();
        queues.set_network_delay(network_delay);
        Pass { admission, pass: queues.arrive(row, needs_node_slot, clock::instant()) }
    }

    /// Takes the slots that are free, in order, and says whether those are all.
    #[inline(always)]
    pub fn try_enter(&mut self) -> bool {
        self.admission.borrow_mut().try_enter(&mut self.pass, clock::instant())
    }

    /// Waits for the others. Returns false if the transaction is refused.
    pub async fn enter(&mut self) -> bool {
        let mut timer = pin!(sleep(Duration::ZERO));
        poll_fn(|cx| {
            loop {
                let now = Instant::now().into_std();
                let verdict = self.admission.borrow_mut().poll(&mut self.pass, now, cx.waker());
                match verdict {
                    Verdict::Admitted => return Poll::Ready(true),
                    Verdict::Refused => return Poll::Ready(false),
                    Verdict::WaitUntil(at) => timer.as_mut().reset(at.into()),
                }
                ready!(timer.as_mut().poll(cx));
            }
        })
        .await
    }

    pub fn leave_row(&mut self) {
        self.admission.borrow_mut().leave_row(&mut self.pass, clock::instant());
    }
}

impl Drop for Pass<'_> {
    #[inline]
    fn drop(&mut self) {
        self.admission.borrow_mut().leave(&mut self.pass, clock::instant());
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use shardline_admission::{PERIOD_MAX, PERIOD_MIN, ROW_SLOTS};
    use tokio::sync::Mutex;
    use tokio::time::timeout;

    use super::*;

    const STUCK: Duration = Duration::from_secs(60);

    fn with_slots(slots: usize) -> RefCell<Admission> {
        RefCell::new(Admission::with_slots(slots, Instant::now().into_std()))
    }

    fn arrive(admission: &RefCell<Admission>, delay: Duration, row: Option<u64>) -> Pass<'_> {
        clock::expire();
        Pass::new(admission, delay, row, true)
    }

    /// Sends transactions of one length all at once, and returns when each was admitted.
    async fn rush_with<'a>(
        arrive: impl Fn() -> Pass<'a>,
        count: usize,
        length: Duration,
    ) -> Vec<Option<Duration>> {
        let start = Instant::now();
        join_all((0..count).map(|_| async {
            let mut pass = arrive();
            (pass.try_enter() || pass.enter().await).then_some(())?;
            let waited = start.elapsed();
            sleep(length).await;
            clock::expire();
            Some(waited)
        }))
        .await
    }

    async fn rush(
        admission: &RefCell<Admission>,
        count: usize,
        length: Duration,
    ) -> Vec<Option<Duration>> {
        rush_with(|| arrive(admission, Duration::ZERO, None), count, length).await
    }

    #[tokio::test(start_paused = true)]
    async fn transactions_take_turns_in_arrival_order() {
        let waits = rush(&with_slots(2), 5, Duration::from_millis(10)).await;
        assert_eq!(waits, [0, 0, 10, 10, 20].map(|wait| Some(Duration::from_millis(wait))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_network_lets_more_in_at_once() {
        for (delay, expected) in [(PERIOD_MAX, 2), (3 * PERIOD_MAX, 6)] {
            let admission = with_slots(2);
            let waits = rush_with(|| arrive(&admission, delay, None), 10, delay).await;
            assert_eq!(
                waits.iter().filter(|&&wait| wait == Some(Duration::ZERO)).count(),
                expected
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_transactions_do_not_keep_others_out() {
        let waits = rush(&with_slots(2), 3, STUCK).await;
        assert_eq!(waits[2], Some(2 * PERIOD_MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn where_transactions_are_quick_stuck_ones_are_passed_soon() {
        let admission = with_slots(2);
        rush(&admission, 1000, Duration::from_millis(1)).await;
        let waits = rush(&admission, 3, STUCK).await;
        assert!(waits[2].is_some_and(|wait| wait <= 2 * PERIOD_MIN));
    }

    #[tokio::test(start_paused = true)]
    async fn a_row_lets_no_more_in_while_its_queue_moves() {
        let admission = with_slots(1000);
        let at_row = || arrive(&admission, Duration::ZERO, Some(0));
        // With this many users, the row has a queue for all that follow.
        let _users = Vec::from_iter((0..4).map(|_| at_row()));
        let (row, running) = (Mutex::new(()), Cell::new(0));
        let inside = join_all((0..200).map(|_| async {
            let mut pass = at_row();
            assert!(pass.enter().await);
            running.update(|count| count + 1);
            let _lock = row.lock().await;
            sleep(Duration::from_millis(10)).await;
            running.replace(running.get() - 1)
        }));
        assert_eq!(inside.await.into_iter().max(), Some(ROW_SLOTS));

        let waits = rush_with(at_row, ROW_SLOTS + 1, STUCK).await;
        assert!(waits[ROW_SLOTS].is_some_and(|wait| wait <= 3 * PERIOD_MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn a_hopeless_wait_is_refused_and_leaves_nothing_behind() {
        let admission = with_slots(1);
        let waits = rush(&admission, 50, Duration::from_millis(30)).await;
        assert_eq!(waits.iter().flatten().count(), 34);
        assert_eq!((admission.borrow().running(), admission.borrow().waiting()), (0, 0));
        assert_eq!(rush(&admission, 1, Duration::ZERO).await, [Some(Duration::ZERO)]);
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_stops_waiting_gives_its_place_to_the_next() {
        let (admission, [short, long]) = (with_slots(1), [5, 10].map(Duration::from_millis));
        let (_, canceled, next) = tokio::join!(
            biased;
            rush(&admission, 1, long),
            timeout(short, rush(&admission, 1, long)),
            rush(&admission, 1, long),
        );
        assert!(canceled.is_err());
        assert_eq!(next, [Some(long)]);
    }
}
