//! Jobs that compute for long take turns at their thread.
//!
//! Long jobs share a thread by slices, so they cause no queueing delay, and a gateway takes them for
//! blocked. Hundreds at once would each hold their locks hundreds of times as long, and most would end
//! after their clients had left. So only a few run. The rest wait here, oldest first, and are refused
//! if that takes too long.
//!
//! - A job's first few slices follow each other in the shard's next turns. So a crowd of brief jobs makes
//!   those turns long, as a crowd of cheap ones does, and the gateways hold it back.
//! - Nothing tells a job's cost beforehand. A whole transaction or a block's first step that runs on
//!   beside a crowd is aborted, and waits with no lock. Once that is usual for its kind, it does so at once.
//! - A later step, or a piece at a participant, cannot start again. It waits where it is, in a queue of
//!   its own. Since it keeps its locks, many more of those may run, until their queue has to refuse.
//! - Only the jobs that wait for a slice count as a crowd. One that waits for a lock or a message
//!   leaves the thread to the next, so no deadlock can pass through these queues.
//! - A job that has had very many slices no longer counts, or a few of those would shut its queue.

use std::cell::Cell;
use std::ops::Bound;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::Time;

use super::waiters::{Place, Waiters};
use crate::ids::{Age, AttemptId};
use crate::participant::branch::Branch;
use crate::state::{Shared, State};
use crate::timeouts::{GIVE_UP, POLL};
use crate::{Abort, JobClass, Txn};

const CROWD: usize = 4;
/// A slice takes about 100 microseconds.
const SHORT_SLICES: u32 = 4;
const COUNTED_SLICES: u32 = 1000;
/// How many may have their turn and have yet to compute. Each counts for a `POLL` at most.
const MOST_STARTING: usize = 16;
/// A queue of so few refuses nobody, so a batch of patient clients is served however long it takes.
const PATIENT: usize = 64;
/// While it is refusing, the longest wait is divided by this, as a gateway's is.
const OVERLOAD_WAIT_DIVISOR: u32 = 4;
/// A kind gains a point for each long run, up to twice this, and loses one for each short run.
const COSTLY_SCORE: u8 = 4;
const MOST_KINDS: usize = 256;
/// An attempt with more participants is a crowd by itself. Its pieces only share the thread.
const MOST_PIECES: usize = 16;

#[derive(Clone, Copy)]
enum Stage {
    /// It can start again, and so waits with no lock.
    New,
    Begun,
}

/// One shard's.
pub(crate) struct LongTurns {
    /// For a request that names none.
    pub max_wait: Duration,
    /// For each `Stage`.
    lanes: [Lane; 2],
    scores: FxHashMap<u64, u8>,
}

#[derive(Default)]
struct Lane {
    /// Each has the time at which it came.
    waiters: Waiters<(Time, Option<Waker>)>,
    starting: Vec<(u64, Time)>,
    /// Each job that counts has a copy while it waits for a slice.
    runnable: Rc<()>,
    /// How many of those there may be: now, and while it is not refusing.
    crowd: usize,
    usual_crowd: usize,
    refused_at: Option<Time>,
}

/// A job's part. Each of a block's steps is a job.
#[derive(Default)]
pub(crate) struct JobSlices {
    count: Cell<u32>,
    /// Whether it may go on where it is, once that is settled.
    may_go_on: Cell<Option<bool>>,
    /// Only of a step that began beside a crowd.
    kind: Cell<Option<u64>>,
    has_low_priority: Cell<bool>,
}

/// An attempt's part.
#[derive(Default)]
pub(crate) struct Slices {
    standing: Standing,
    /// Set while a block runs the step that gives its client a first result.
    pub is_first_step: bool,
}

#[derive(Default)]
enum Standing {
    #[default]
    Unproven,
    SentToQueue,
    /// With the number of its place, if it has waited.
    Admitted(u64),
    Exempt,
}

/// A request's place in the queue and then its turn, until it is dropped.
pub(crate) struct LongTurn<'a> {
    shared: &'a Shared,
    stage: Stage,
    /// A job of no known kind counts as a usual one.
    kind: Option<u64>,
    has_low_priority: bool,
    age: Age,
    place: Cell<Option<Place>>,
}

impl Default for LongTurns {
    fn default() -> LongTurns {
        let lanes =
            [CROWD, PATIENT].map(|crowd| Lane { crowd, usual_crowd: crowd, ..Lane::default() });
        LongTurns { max_wait: Duration::from_secs(1), lanes, scores: FxHashMap::default() }
    }
}

impl Lane {
    #[inline]
    fn waiting(&self) -> usize {
        self.waiters.len()
    }

    #[inline]
    fn is_thread_full(&self) -> bool {
        Rc::strong_count(&self.runnable) > self.crowd
    }

    #[inline]
    fn is_crowded(&self) -> bool {
        self.is_thread_full() || self.waiting() > 0
    }

    #[inline]
    fn may_admit(&self) -> bool {
        self.waiting() > 0 && !self.is_thread_full() && self.starting.len() < MOST_STARTING
    }

    fn is_refusing(&self, max_wait: Duration, now: Time) -> bool {
        self.refused_at.is_some_and(|at| now - at < max_wait)
    }

    fn admit_one(&mut self, max_wait: Duration, now: Time) {
        self.starting.retain(|&(_, since)| now - since < POLL);
        self.crowd = if self.is_refusing(max_wait, now) { CROWD } else { self.usual_crowd };
        if !self.may_admit() {
            return;
        }
        let takes_newest = !self.waiters.given.is_multiple_of(2);
        let queue = self.waiters.next_queue().expect("somebody waits");
        // In a short queue of long waits, the oldest's client may be about to leave.
        let is_standing = queue.values().next().is_some_and(|it| now - it.0 > max_wait);
        let next = match is_standing && takes_newest {
            true => queue.pop_last(),
            false => queue.pop_first(),
        };
        let ((_, number), (_, waker)) = next.expect("somebody waits");
        self.starting.push((number, now));
        waker.into_iter().for_each(Waker::wake);
    }

    /// The pieces of one transaction count once.
    fn is_long(&self) -> bool {
        let ages = self.waiters.queues.iter().flat_map(|queue| {
            let after = |&(age, _): &Place| (Bound::Excluded((age, u64::MAX)), Bound::Unbounded);
            let first = queue.keys().next();
            std::iter::successors(first, move |it| Some(queue.range(after(it)).next()?.0))
        });
        self.waiting() > PATIENT * MOST_PIECES || ages.take(PATIENT + 1).count() > PATIENT
    }

    fn refuses(&mut self, waited: Duration, max_wait: Duration, now: Time) -> bool {
        let divisor = if self.is_refusing(max_wait, now) { OVERLOAD_WAIT_DIVISOR } else { 1 };
        let refuses = waited >= max_wait / divisor && self.is_long();
        if refuses {
            self.refused_at = Some(now);
        }
        refuses
    }
}

impl LongTurns {
    #[inline]
    fn lane(&mut self, stage: Stage) -> &mut Lane {
        &mut self.lanes[stage as usize]
    }

    #[inline]
    pub fn waiting(&self) -> usize {
        self.lanes.iter().map(Lane::waiting).sum()
    }

    /// For a job that has yet to begin.
    #[inline]
    pub fn is_crowded(&self) -> bool {
        self.lanes[Stage::New as usize].is_crowded()
    }

    #[inline]
    pub fn may_admit(&self) -> bool {
        self.lanes.iter().any(Lane::may_admit)
    }

    /// One of each queue in each of the shard's turns, so that it sees what the last one does.
    #[inline(never)]
    pub fn admit_one(&mut self, now: Time) {
        self.lanes.iter_mut().for_each(|it| it.admit_one(self.max_wait, now));
    }

    fn note_cost(&mut self, kind: u64, is_long: bool) {
        if self.scores.len() >= MOST_KINDS {
            self.scores.retain(|_, score| *score >= COSTLY_SCORE);
            if self.scores.len() >= MOST_KINDS {
                self.scores.clear();
            }
        }
        if is_long {
            let score = self.scores.entry(kind).or_default();
            *score = (*score + 1).min(2 * COSTLY_SCORE);
        } else if let Some(score) = self.scores.get_mut(&kind) {
            *score = score.saturating_sub(1);
        }
    }
}

impl<'a> LongTurn<'a> {
    pub fn new(shared: &'a Shared, job: &[u8], age: Age) -> Box<LongTurn<'a>> {
        let engine = shared.state().engine.clone();
        let (JobClass { kind, has_low_priority }, place) = (engine.class_of(job), Cell::new(None));
        let (stage, kind) = (Stage::New, Some(kind));
        Box::new(LongTurn { shared, stage, kind, has_low_priority, age, place })
    }

    pub fn is_known_costly(&self) -> bool {
        let scores = &self.shared.state().long_turns.scores;
        self.kind.is_none_or(|kind| scores.get(&kind) >= Some(&COSTLY_SCORE))
    }

    /// Returns whether the turn has come. It gives up once it is refused, or no longer wanted.
    pub async fn wait(&self, max_wait: Option<Duration>, is_wanted: impl Fn() -> bool) -> bool {
        let (is_low, since) = (self.has_low_priority, self.shared.state().now());
        let place = (self.age, self.shared.state().next_number());
        self.place.set(Some(place));
        self.shared.state().long_turns.lane(self.stage).waiters.insert(
            place,
            is_low,
            (since, None),
        );
        self.shared.state().replication.count("waited_for_long_turn");
        loop {
            let has_come = self.shared.within(POLL, |state, waker| {
                let waiter = state.long_turns.lane(self.stage).waiters.get_mut(&place);
                waiter.map(|it| it.1 = Some(waker.clone())).is_none().then_some(())
            });
            if has_come.await.is_some() {
                return true;
            } else if !is_wanted() {
                return false;
            }
            let (is_usual, state) = (self.is_known_costly(), &mut *self.shared.state());
            let (now, max_wait) = (state.now(), max_wait.unwrap_or(state.long_turns.max_wait));
            // A rare one, such as a change of the schema, is no part of the crowd, and may not be resent.
            if (is_usual || now - since > GIVE_UP)
                && state.long_turns.lane(self.stage).refuses(now - since, max_wait, now)
            {
                state.replication.count("refused_for_long_turn");
                return false;
            }
        }
    }

    /// For each of the request's attempts.
    pub fn pass_on(&self, to: &Txn) {
        if let Some((_, number)) = self.place.get() {
            _ = to
                .with_attempt(|it, _| it.make_rare().slices.standing = Standing::Admitted(number));
        }
    }

    /// When a run of its job has ended.
    pub fn note_cost(&self, is_long: bool) {
        let turns = &mut self.shared.state().long_turns;
        self.kind.into_iter().for_each(|kind| turns.note_cost(kind, is_long));
        let is_another = |number| self.place.get().is_none_or(|it| it.1 != number);
        turns.lane(self.stage).starting.retain(|&(number, _)| is_another(number));
    }
}

impl Drop for LongTurn<'_> {
    fn drop(&mut self) {
        if let Some(place) = self.place.get() {
            let state = &mut *self.shared.state();
            let lane = state.long_turns.lane(self.stage);
            lane.waiters.remove(&place);
            lane.starting.retain(|&(number, _)| number != place.1);
        }
    }
}

impl Shared {
    /// Unlike a free turn, the next is for all who ask.
    async fn next_turn(&self) {
        let mut has_asked = false;
        let has_come = self.until(|state, waker| {
            if std::mem::replace(&mut has_asked, true) {
                return Some(());
            }
            state.scheduler.set_alarm(state.now(), waker);
            None
        });
        has_come.await;
    }

    /// Forgets an attempt, if it has stopped so that its request may queue.
    pub fn has_sent_to_queue(&self, id: AttemptId) -> bool {
        let state = &mut *self.state();
        let rare = state.attempts.get(&id).and_then(|it| it.rare());
        let is_sent = rare.is_some_and(|it| matches!(it.slices.standing, Standing::SentToQueue));
        if is_sent {
            state.replication.count("abort_for_long_turn");
            state.discard(id);
        }
        is_sent
    }
}

impl Txn {
    /// For the node's own upkeep, which paces itself.
    pub fn take_no_long_turn(&self) {
        _ = self.with_attempt(|it, _| it.make_rare().slices.standing = Standing::Exempt);
    }

    /// For a block's first turn at a row, which its partition gives.
    #[inline]
    pub fn set_low_priority(&self, is_low: bool) {
        self.progress.slices.has_low_priority.set(is_low);
    }

    pub(crate) fn has_low_priority(&self) -> bool {
        self.progress.slices.has_low_priority.get()
    }

    pub(crate) fn has_run_long(&self) -> bool {
        self.progress.slices.count.get() >= SHORT_SLICES
    }

    /// From here on, a block cannot start again.
    pub(crate) fn end_first_step(&self) {
        _ = self.with_attempt(|it, _| it.make_rare().slices.is_first_step = false);
    }

    /// Before each of a block's steps.
    #[inline]
    pub(crate) fn begin_counting_slices(&self, job: Option<&[u8]>) {
        let is_crowded = self.shared.state().long_turns.lane(Stage::Begun).is_crowded();
        let JobSlices { count, may_go_on, kind, .. } = &self.progress.slices;
        let engine = || self.shared.state().engine.clone();
        count.set(0);
        may_go_on.set(None);
        kind.set(job.filter(|_| is_crowded).map(|job| engine().class_of(job).kind));
    }

    /// At the end of a slice.
    pub(crate) async fn wait_for_next_slice(&self) -> Result<(), Abort> {
        let count = &self.progress.slices.count;
        count.update(|it| it.saturating_add(1));
        let Some((stage, age)) = self.stage() else { return self.take_turn(Duration::ZERO).await };
        let has_turn = match stage {
            Stage::New => self.end_slice_of_new()?,
            Stage::Begun => self.end_slice_of_begun(age).await?,
        };
        if !has_turn {
            self.shared.next_turn().await;
            return self.check_wanted();
        }
        let runnable = || self.shared.state().long_turns.lane(stage).runnable.clone();
        let _runnable = (count.get() <= COUNTED_SLICES).then(runnable);
        self.take_turn(Duration::ZERO).await
    }

    /// None if it takes no turns. Reports on snapshots have a queue of their own.
    fn stage(&self) -> Option<(Stage, Age)> {
        if self.rerun.is_some() {
            return None;
        } else if self.task.is_some() {
            let counts = |it: &Branch| it.pin().is_none() && it.watch.breadth() <= MOST_PIECES;
            return self.with_branch(|it| counts(it).then_some((Stage::Begun, it.age))).ok()?;
        }
        let state = self.shared.state();
        let attempt = state.attempts.get(&self.attempt).filter(|it| !it.is_snapshot())?;
        match attempt.rare().map(|it| &it.slices) {
            Some(Slices { standing: Standing::Exempt, .. }) => None,
            Some(Slices { is_first_step: true, .. }) => Some((Stage::New, attempt.age)),
            _ if attempt.tries.is_some() => Some((Stage::New, attempt.age)),
            _ => Some((Stage::Begun, attempt.age)),
        }
    }

    fn overloaded(&self, state: &mut State) -> Abort {
        Abort::Overloaded(self.here().unwrap_or_else(|| state.nearby()))
    }

    /// Returns whether the job has a turn. If not, it may yet prove brief.
    fn end_slice_of_new(&self) -> Result<bool, Abort> {
        let state = &mut *self.shared.state();
        let attempt = state.attempts.get_mut(&self.attempt).expect("it was just seen");
        let (standing, lane) =
            (&mut attempt.make_rare().slices.standing, state.long_turns.lane(Stage::New));
        match *standing {
            Standing::Admitted(own) => lane.starting.retain(|&(number, _)| number != own),
            Standing::Exempt => {}
            Standing::Unproven if !self.has_run_long() => return Ok(false),
            Standing::Unproven if !lane.is_crowded() => *standing = Standing::Admitted(0),
            Standing::Unproven | Standing::SentToQueue => {
                *standing = Standing::SentToQueue;
                return Err(self.overloaded(state));
            }
        }
        Ok(true)
    }

    /// The same, for one that may have to wait for its turn first.
    async fn end_slice_of_begun(&self, age: Age) -> Result<bool, Abort> {
        let JobSlices { may_go_on, kind, .. } = &self.progress.slices;
        if !self.has_run_long() {
            return Ok(false);
        } else if may_go_on.get().is_none() {
            may_go_on.set(Some(true));
            if self.shared.state().long_turns.lane(Stage::Begun).is_crowded() {
                let (shared, stage, place) = (&self.shared, Stage::Begun, Cell::new(None));
                let turn = LongTurn {
                    shared,
                    stage,
                    kind: kind.get(),
                    has_low_priority: false,
                    age,
                    place,
                };
                turn.note_cost(true);
                let has_come = Box::pin(turn.wait(None, || self.check_wanted().is_ok())).await;
                may_go_on.set(Some(has_come));
            }
        }
        if may_go_on.get() == Some(false) {
            self.check_wanted()?;
            return Err(self.overloaded(&mut self.shared.state()));
        }
        Ok(true)
    }
}
