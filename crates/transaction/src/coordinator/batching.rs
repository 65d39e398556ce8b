//! Letting the transactions that queue for a row share one commit.
//!
//! A row that is locked across a prepare serves one transaction in two round trips. If more than
//! that want it, its queue grows without end. So before an attempt prepares, it takes those who wait
//! for its rows at its coordinator as *passengers*: it ends their attempts, runs their jobs after its own,
//! and records their replies with its decision. The longer the queue, the more each commit carries.
//!
//! Locking and committing know nothing of this. They see one transaction, whose jobs ran in series
//! while all their clients were waiting, so each job's place in the serial order is right. Only a
//! commit is ever shared. After an error, or any trouble but a short conflict, passengers are put
//! down, so each hears only what it would have heard anyway.
//!
//! Often nobody can tell who caused the trouble. To send them all on alone would bring the queue
//! back, and to let them gather as before could starve them. So each setback shrinks the parties
//! that they will join, until the culprit is alone.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use crate::coordinator::commit::Decided;
use crate::coordinator::request::{Ending, RequestContext};
use crate::ids::{Age, AttemptId};
use crate::{Abort, Halt, Txn};

const SEATS: usize = 128;
const SHRINKS_BY: usize = 4;
/// One that has started again this often for a passenger picks up no more, or it could starve.
const RESTARTS: u32 = 3;
/// A job that takes this long is put down, since the others could have committed meanwhile.
const LONGEST_JOB: Duration = Duration::from_millis(20);
/// One attempt that takes this long may be waiting for a lock that only one of its party needs. Many
/// short ones are no such sign: to break up a party because it is slow would make it slower.
const LONGEST_ATTEMPT: Duration = Duration::from_secs(1);

/// A whole transaction at its coordinator.
pub(crate) struct Trip {
    pub context: RequestContext,
    /// None to mend the catalog.
    pub job: Option<Vec<u8>>,
    passengers: RefCell<Vec<Rc<Trip>>>,
    seat: RefCell<Seat>,
    /// The largest party that it, and its passengers, will be in.
    seats: Cell<usize>,
    restarts: Cell<u32>,
}

#[derive(Default)]
enum Seat {
    #[default]
    Own,
    /// It must not answer or try, since its carrier may commit it.
    Carried(Option<Waker>),
    Arrived(Ending),
}

impl Trip {
    pub fn new(context: RequestContext, job: Option<Vec<u8>>) -> Rc<Trip> {
        let (passengers, seat, restarts) = Default::default();
        let seats = Cell::new(if job.is_some() { SEATS } else { 1 });
        Rc::new(Trip { context, job, passengers, seat, seats, restarts })
    }

    /// A party is as old as its eldest, or being carried could starve one.
    pub fn age(&self) -> Age {
        self.passengers.borrow().iter().map(|it| it.context.age).fold(self.context.age, Age::min)
    }

    pub fn carries(&self) -> bool {
        !self.passengers.borrow().is_empty()
    }

    fn size(&self) -> usize {
        1 + self.passengers.borrow().len()
    }

    /// Begins a new attempt with the passengers of the last.
    pub fn keep_passengers(&self, txn: &Txn) {
        self.passengers.take().into_iter().for_each(|it| self.board(it, txn));
    }

    /// Ties the attempt to a passenger's request too, so that to cancel that aborts it.
    fn board(&self, passenger: Rc<Trip>, txn: &Txn) {
        match passenger.context.adopt(txn.attempt) {
            Some(false) => {
                [&self.context, &passenger.context].into_iter().for_each(RequestContext::share);
                self.passengers.borrow_mut().push(passenger);
            }
            Some(true) | None => passenger.put_down(1),
        }
    }

    /// Runs the jobs of its passengers, and of any that it can pick up. Returns their replies.
    pub async fn run_passengers(&self, txn: &Txn) -> Result<Vec<(Rc<Trip>, Vec<u8>)>, Abort> {
        let began = txn.shared.state().now();
        let engine = txn.shared.state().engine.clone();
        let mut replies = Vec::new();
        loop {
            // Jobs that wait for other partitions gain little by going together.
            if replies.len() == self.passengers.borrow().len() && txn.shared.state().now() == began
            {
                self.pick_up(txn)?;
            }
            let next = self.passengers.borrow().get(replies.len()).cloned();
            let Some(passenger) = next else { return Ok(replies) };
            txn.catch_up().await?;
            let savepoint = txn.savepoint();
            let mut job = engine.run(txn.clone(), passenger.job.clone().unwrap_or_default());
            let result = txn.shared.timeout(LONGEST_JOB, &mut job).await;
            // The next job would be given a catalog or a view that it did not ask for.
            let is_plain = txn.with_attempt(|it, _| !it.owns_catalog && !it.frozen);
            let is_running = match result {
                Some(Err(Halt::Abort(why))) => return Err(why),
                Some(Ok(reply)) if is_plain? => {
                    replies.push((passenger, reply));
                    continue;
                }
                // It has told nobody else, so it can be undone here, and the rest keep their lock.
                Some(Err(Halt::Error(_))) if is_plain? && txn.is_only_here_since(&savepoint)? => {
                    txn.roll_back(&savepoint);
                    self.passengers.borrow_mut().remove(replies.len()).put_down(1);
                    continue;
                }
                result => result.is_none(),
            };
            if is_plain.is_ok() {
                txn.shared.state().abort(txn.attempt, Abort::Regrouped);
                self.passengers.borrow_mut().remove(replies.len()).put_down(1);
                self.restarts.update(|count| count + 1);
            }
            // Dropped in the middle of a costly call, it would finish that without a pause.
            if is_running {
                _ = job.await;
            }
            return Err(is_plain.err().unwrap_or(Abort::Regrouped));
        }
    }

    /// Whether it has a round trip ahead that others could share, and somebody is waiting.
    pub fn may_pick_up(&self, txn: &Txn) -> Result<bool, Abort> {
        Ok(self.next_in_line(txn)?.is_some())
    }

    fn next_in_line(&self, txn: &Txn) -> Result<Option<(AttemptId, Rc<Trip>)>, Abort> {
        let will_prepare = txn.with_attempt(|attempt, _| {
            let is_unprepared = attempt.participants.values().any(|it| !it.is_ready);
            is_unprepared && attempt.may_defer && !attempt.owns_catalog && !attempt.frozen
        })?;
        let has_room = self.size() < self.seats.get() && self.restarts.get() < RESTARTS;
        let state = txn.shared.state();
        let primary = state.primaries.get(&txn.partition());
        let Some(primary) = primary.filter(|_| will_prepare && has_room) else {
            return Ok(None);
        };
        Ok(primary.locks.newcomers_behind(txn.attempt).take(SEATS).find_map(|id| {
            let attempt =
                state.attempts.get(&id).filter(|it| it.may_defer && it.aborted.is_none())?;
            let trip = attempt.trip.upgrade().filter(|_| attempt.is_only_at(primary.partition))?;
            let fits = self.size() + trip.size() <= self.seats.get().min(trip.seats.get());
            fits.then_some((id, trip))
        }))
    }

    fn pick_up(&self, txn: &Txn) -> Result<(), Abort> {
        let Some((waiter, trip)) = self.next_in_line(txn)? else { return Ok(()) };
        txn.shared.state().abort(waiter, Abort::Regrouped);
        // To start again elsewhere for a crowded row would suit only one of them.
        txn.with_attempt(|attempt, _| attempt.movable = false)?;
        trip.seat.replace(Seat::Carried(None));
        self.seats.update(|seats| seats.min(trip.seats.get()));
        let theirs = trip.passengers.take();
        [trip].into_iter().chain(theirs).for_each(|it| self.board(it, txn));
        Ok(())
    }

    /// Hands the passengers their endings.
    pub fn arrive(&self, replies: Vec<(Rc<Trip>, Vec<u8>)>, decided: Decided) {
        self.passengers.take();
        for (passenger, reply) in replies {
            passenger.context.shared.state().replication.count("passenger carried");
            passenger.leave(Seat::Arrived((Ok(reply), decided)));
        }
    }

    /// Sends all on their own ways. Its last attempt must be unable to commit.
    pub fn disband(&self) {
        if self.carries() {
            self.seats.set(self.size().div_ceil(SHRINKS_BY));
            self.passengers.take().into_iter().for_each(|it| it.put_down(self.seats.get()));
        }
    }

    fn put_down(&self, seats: usize) {
        self.context.shared.state().replication.count("passenger put down");
        self.context.untie();
        self.seats.set(seats);
        self.leave(Seat::Own);
    }

    fn leave(&self, seat: Seat) {
        if let Seat::Carried(Some(waker)) = self.seat.replace(seat) {
            waker.wake();
        }
    }

    /// Waits for as long as it is carried. Returns its ending, unless it must go on by itself.
    pub async fn ride(&self) -> Option<Ending> {
        loop {
            let attempt = self.context.tied_to();
            if let Some(ending) = self.context.shared.timeout(LONGEST_ATTEMPT, self.alight()).await
            {
                return ending;
            }
            if let Some(stuck) = attempt.filter(|_| attempt == self.context.tied_to()) {
                self.context.shared.state().abort(stuck, Abort::Canceled);
            }
        }
    }

    async fn alight(&self) -> Option<Ending> {
        poll_fn(|cx| match self.seat.take() {
            Seat::Own => Poll::Ready(None),
            Seat::Arrived(ending) => Poll::Ready(Some(ending)),
            Seat::Carried(_) => {
                self.seat.replace(Seat::Carried(Some(cx.waker().clone())));
                Poll::Pending
            }
        })
        .await
    }
}
