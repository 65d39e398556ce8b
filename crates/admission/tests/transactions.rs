//! One gateway in front of a model of a cluster, in steps of a millisecond.

use std::collections::VecDeque;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use shardline_admission::{Admission, DEFAULT_MAX_WAIT, Pass, Priority, Verdict, Waste};

const STEP: Duration = Duration::from_millis(1);
/// How many times a transaction passes through the run queue.
const HOPS: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    /// Takes so long on the cluster's one processor, which it shares evenly with the others.
    Compute(Duration),
    /// Takes so long, and uses nothing.
    Wait(Duration),
}

const PAYMENT: Work = Work::Compute(Duration::from_micros(50));
const BLOCKED: Work = Work::Wait(Duration::from_secs(3600));

struct Transaction {
    pass: Pass,
    work: Work,
    left: Duration,
    came: Instant,
}

struct Model {
    admission: Admission,
    now: Instant,
    waiting: VecDeque<Transaction>,
    running: Vec<Transaction>,
    /// Each with its time from arrival to answer.
    served: Vec<(Work, Duration)>,
    refused: Vec<Duration>,
    /// How late each tick is, by its number.
    lateness: fn(u32) -> Duration,
    ticks: u32,
}

impl Model {
    fn new() -> Model {
        let (now, (waiting, running, served, refused)) = (Instant::now(), Default::default());
        Model {
            admission: Admission::new(DEFAULT_MAX_WAIT, now),
            now,
            waiting,
            running,
            served,
            refused,
            lateness: |_| Duration::ZERO,
            ticks: 0,
        }
    }

    fn send(&mut self, count: usize, work: Work, priority: Priority) {
        let (Work::Compute(left) | Work::Wait(left)) = work;
        for _ in 0..count {
            let pass = self.admission.try_enter(self.now);
            let pass = pass.unwrap_or_else(|| self.admission.enqueue(priority, self.now));
            self.waiting.push_back(Transaction { pass, work, left, came: self.now });
        }
    }

    fn step(&mut self) {
        let costs = self.running.iter().filter_map(|it| match it.work {
            Work::Compute(cost) => Some(cost),
            Work::Wait(_) => None,
        });
        let (share, queue) =
            (STEP / costs.clone().count().max(1) as u32, costs.sum::<Duration>() / HOPS);
        let is_due = |due| due + (self.lateness)(self.ticks) <= self.now;
        if self.admission.next_tick().map_or(self.admission.waiting() > 0, is_due) {
            self.ticks += 1;
            self.admission.tick(self.now, queue);
        }
        for mut it in std::mem::take(&mut self.waiting) {
            match self.admission.poll(&mut it.pass, Waker::noop()) {
                Poll::Ready(Verdict::Admitted) => self.running.push(it),
                Poll::Ready(Verdict::Refused) => self.refused.push(self.now - it.came),
                Poll::Pending => self.waiting.push_back(it),
            }
        }
        self.now += STEP;
        self.running.retain_mut(|it| {
            let progress = if matches!(it.work, Work::Compute(_)) { share } else { STEP };
            it.left = it.left.saturating_sub(progress);
            if it.left.is_zero() {
                self.admission.leave(&mut it.pass, true, self.now);
                self.served.push((it.work, self.now - it.came));
            }
            !it.left.is_zero()
        });
    }

    /// Sends so many a second, and forgets the earlier answers.
    fn offer(&mut self, millis: usize, loads: &[(usize, Work, Priority)]) {
        (self.served, self.refused) = Default::default();
        for step in 0..millis {
            for &(rate, work, priority) in loads {
                self.send(rate * (step + 1) / 1000 - rate * step / 1000, work, priority);
            }
            self.step();
        }
    }

    /// Each client that is answered sends again at once, while `resends` says so of the count of refusals.
    fn loop_clients(&mut self, millis: usize, work: Work, resends: impl Fn(usize) -> bool) {
        (self.served, self.refused) = Default::default();
        for _ in 0..millis {
            let (served, refused) = (self.served.len(), self.refused.len());
            self.step();
            let again = (refused..self.refused.len()).filter(|&it| resends(it)).count();
            self.send(self.served.len() - served + again, work, Priority::Normal);
        }
    }

    fn latencies(&self, work: Work) -> Vec<Duration> {
        let mut all = Vec::from_iter(self.served.iter().filter(|it| it.0 == work).map(|it| it.1));
        all.sort_unstable();
        all
    }
}

#[test]
fn under_overload_cheap_and_costly_transactions_are_served_or_refused_in_time() {
    for cost in [1, 3, 10].map(Duration::from_millis) {
        let (mut model, work) = (Model::new(), Work::Compute(cost));
        let capacity = 1000 / cost.as_millis() as usize;
        model.offer(3000, &[(3 * capacity, work, Priority::Normal)]);
        model.offer(2000, &[(3 * capacity, work, Priority::Normal)]);
        let latencies = model.latencies(work);
        assert!(latencies.len() > 2 * capacity * 85 / 100, "{} of {cost:?}", latencies.len());
        assert!(latencies.last() < Some(&DEFAULT_MAX_WAIT.mul_f64(1.5)), "{:?}", latencies.last());
        assert!(model.refused.iter().all(|&wait| wait < DEFAULT_MAX_WAIT / 2));
    }
}

#[test]
fn a_burst_that_can_be_served_within_the_longest_wait_is() {
    let mut model = Model::new();
    model.send(800, Work::Compute(STEP), Priority::Normal);
    model.offer(1000, &[]);
    assert_eq!((model.served.len(), model.admission.running()), (800, 0));
}

#[test]
fn blocked_transactions_keep_nobody_out() {
    let mut model = Model::new();
    model.send(3000, BLOCKED, Priority::Normal);
    model.offer(500, &[]);
    assert_eq!(model.admission.running(), 3000);
    model.offer(2000, &[(3000, BLOCKED, Priority::Normal), (100, PAYMENT, Priority::Normal)]);
    assert!(model.latencies(PAYMENT)[198] < Duration::from_millis(10));
}

#[test]
fn a_slow_network_lets_more_in_at_once() {
    let (mut model, trip) = (Model::new(), Work::Wait(Duration::from_millis(600)));
    model.offer(2000, &[(5000, trip, Priority::Normal)]);
    assert!(model.refused.is_empty());
    assert!(model.latencies(trip).last() < Some(&Duration::from_millis(610)));
}

#[test]
fn low_priority_gets_what_is_left_but_does_not_starve() {
    let [payment, report] = [1000, 1001].map(|it| Work::Compute(Duration::from_micros(it)));
    for (payments, reports_served) in [(700, 400..700), (2000, 30..100)] {
        let mut model = Model::new();
        let loads = [(payments, payment, Priority::Normal), (2000, report, Priority::Low)];
        model.offer(2000, &loads);
        model.offer(2000, &loads);
        assert!(model.latencies(payment).len() > 2 * payments.min(900) * 95 / 100);
        let served = model.latencies(report).len();
        assert!(reports_served.contains(&served), "{served} reports");
    }
}

#[test]
fn one_that_stops_waiting_leaves_nothing_behind() {
    let (mut admission, now) = (Admission::new(DEFAULT_MAX_WAIT, Instant::now()), Instant::now());
    let mut running = Vec::from_iter(std::iter::from_fn(|| admission.try_enter(now)));
    let [mut first, mut second, mut third] =
        [(); 3].map(|()| admission.enqueue(Priority::Normal, now));
    admission.leave(&mut first, false, now);
    admission.leave(&mut running[0], false, now);
    // It has been given that slot, and has not heard so.
    admission.leave(&mut second, false, now);
    assert_eq!(admission.poll(&mut third, Waker::noop()), Poll::Ready(Verdict::Admitted));
    assert_eq!((admission.running(), admission.waiting()), (running.len() as u64, 0));
}

const COSTLY: Work = Work::Compute(Duration::from_micros(1001));

fn crowd_of(clients: usize) -> Model {
    let mut model = Model::new();
    for _ in 0..clients / 5 {
        model.send(5, COSTLY, Priority::Normal);
        model.loop_clients(1, COSTLY, |_| true);
    }
    model.loop_clients(3000, COSTLY, |_| true);
    model
}

#[test]
fn a_crowd_that_resends_at_once_gets_few_refusals_and_none_late() {
    for (clients, most_a_second) in [(2000, 2400), (6000, 6000)] {
        let mut model = crowd_of(clients);
        model.loop_clients(2000, COSTLY, |_| true);
        assert!(model.refused.len() <= 2 * most_a_second, "{}", model.refused.len());
        assert!(model.refused.iter().all(|&wait| wait <= DEFAULT_MAX_WAIT + 3 * STEP));
        assert!(model.latencies(COSTLY).last() < Some(&DEFAULT_MAX_WAIT.mul_f32(0.6)));
    }
}

#[test]
fn a_crowd_that_is_giving_up_is_answered_sooner() {
    let mut model = crowd_of(2500);
    model.loop_clients(1200, COSTLY, |refusals| refusals % 3 > 0);
    assert!(model.waiting.len() < 900, "{}", model.waiting.len());
}

#[test]
fn an_overloaded_shard_runs_fewer_at_once_only_if_every_tick_is_late() {
    let running = |clients, lateness| {
        let mut model = crowd_of(clients);
        model.lateness = lateness;
        model.loop_clients(2000, COSTLY, |_| true);
        model.running.len()
    };
    let usual = running(3000, |_| Duration::ZERO);
    assert!(running(3000, |_| 4 * STEP) < usual / 2);
    assert!(running(3000, |tick| tick % 4 * 4 * STEP) > usual * 3 / 4);
    assert!(running(500, |_| 4 * STEP) > usual * 3 / 4, "nobody is refused");
}

#[test]
fn resends_of_what_was_refused_further_on_are_paced_while_that_goes_on_and_others_are_not() {
    let mut model = Model::new();
    model.admission.note_refusal(Waste::Request, model.now);
    for _ in 0..1000 {
        let (pass, came) = (model.admission.enqueue_resend(Priority::Normal, model.now), model.now);
        model.waiting.push_back(Transaction { pass, work: BLOCKED, left: Duration::MAX, came });
    }
    model.admission.tick(model.now, Duration::ZERO);
    model.offer(1010, &[(1000, PAYMENT, Priority::Normal)]);
    assert!(model.latencies(PAYMENT)[990] < 10 * STEP);
    assert!((850..950).contains(&model.refused.len()), "{}", model.refused.len());
    assert!(!model.admission.paces_resends(model.now));
}
