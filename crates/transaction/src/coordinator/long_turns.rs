//! Whole transactions that compute for long take turns at their coordinator's thread, and a block's
//! first step at its gateway's. A later step holds locks and cannot start again, so it has no part.
//!
//! Long jobs share a thread by slices, so they cause no queueing delay, and a gateway takes them for
//! blocked. Hundreds at once would each hold their locks hundreds of times as long, and most would end
//! after their clients had left. So only a few run. The rest wait here with no lock, oldest first, and
//! are refused if that takes too long.
//!
//! - Nothing tells a job's cost beforehand. One that is still running after a few slices, beside a
//!   crowd, is aborted and sent to the queue. Once that is usual for its kind, it goes there at once.
//! - Only the jobs that wait for a slice count as a crowd. One that waits for a lock or a message
//!   leaves the thread to the next, so no deadlock can pass through this queue.
//! - A job that has had very many slices no longer counts, or a few of those would shut the queue.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::Time;

use crate::ids::{Age, AttemptId};
use crate::state::Shared;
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
/// Low priority gets one turn in this many while both wait.
const LOW_PRIORITY_SHARE: u64 = 31;
/// A kind gains a point for each long run, up to twice this, and loses one for each short run.
const COSTLY_SCORE: u8 = 4;
const MOST_KINDS: usize = 256;

type Place = (Age, u64);

/// One shard's.
pub(crate) struct LongTurns {
    /// For a request that names none.
    pub max_wait: Duration,
    /// Normal priority, and then low. Each waiter has the time at which it came.
    queues: [BTreeMap<Place, (Time, Option<Waker>)>; 2],
    starting: Vec<(u64, Time)>,
    /// Each job that counts has a copy while it waits for a slice.
    runnable: Rc<()>,
    scores: FxHashMap<u64, u8>,
    given: u64,
    refused_at: Option<Time>,
}

/// An attempt's part.
#[derive(Default)]
pub(crate) struct Slices {
    count: u32,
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
    class: JobClass,
    age: Age,
    place: Cell<Option<Place>>,
}

impl Default for LongTurns {
    fn default() -> LongTurns {
        let (queues, starting, runnable, scores, given, refused_at) = Default::default();
        let max_wait = Duration::from_secs(1);
        LongTurns { max_wait, queues, starting, runnable, scores, given, refused_at }
    }
}

impl LongTurns {
    #[inline]
    pub fn waiting(&self) -> usize {
        self.queues[0].len() + self.queues[1].len()
    }

    #[inline]
    fn is_thread_full(&self) -> bool {
        Rc::strong_count(&self.runnable) > CROWD
    }

    #[inline]
    pub fn is_crowded(&self) -> bool {
        self.is_thread_full() || self.waiting() > 0
    }

    #[inline]
    pub fn may_admit(&self) -> bool {
        self.waiting() > 0 && !self.is_thread_full() && self.starting.len() < MOST_STARTING
    }

    /// One in each of the shard's turns, so that it sees what the last one does.
    #[inline(never)]
    pub fn admit_one(&mut self, now: Time) {
        self.starting.retain(|&(_, since)| now - since < POLL);
        if !self.may_admit() {
            return;
        }
        self.given += 1;
        let [normal, low] = &mut self.queues;
        let is_lows = self.given.is_multiple_of(LOW_PRIORITY_SHARE) && !low.is_empty();
        let queue = if is_lows || normal.is_empty() { low } else { normal };
        // In a short queue of long waits, the oldest's client may be about to leave.
        let is_standing = queue.values().next().is_some_and(|it| now - it.0 > self.max_wait);
        let next = match is_standing && self.given.is_multiple_of(2) {
            true => queue.pop_last(),
            false => queue.pop_first(),
        };
        let ((_, number), (_, waker)) = next.expect("somebody waits");
        self.starting.push((number, now));
        waker.into_iter().for_each(Waker::wake);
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

    fn refuses(&mut self, waited: Duration, max_wait: Duration, now: Time) -> bool {
        let is_refusing = self.refused_at.is_some_and(|at| now - at < max_wait);
        let limit = max_wait / if is_refusing { OVERLOAD_WAIT_DIVISOR } else { 1 };
        let refuses = waited >= limit && self.waiting() > PATIENT;
        if refuses {
            self.refused_at = Some(now);
        }
        refuses
    }
}

impl<'a> LongTurn<'a> {
    pub fn new(shared: &'a Shared, job: &[u8], age: Age) -> Box<LongTurn<'a>> {
        let engine = shared.state().engine.clone();
        Box::new(LongTurn { shared, class: engine.class_of(job), age, place: Cell::new(None) })
    }

    pub fn is_known_costly(&self) -> bool {
        self.shared.state().long_turns.scores.get(&self.class.kind) >= Some(&COSTLY_SCORE)
    }

    /// Returns whether the turn has come. It gives up once it is refused, or no longer wanted.
    pub async fn wait(&self, max_wait: Option<Duration>, is_wanted: impl Fn() -> bool) -> bool {
        let (queue, since) = (usize::from(self.class.has_low_priority), self.shared.state().now());
        let place = (self.age, self.shared.state().next_number());
        self.place.set(Some(place));
        self.shared.state().long_turns.queues[queue].insert(place, (since, None));
        self.shared.state().replication.count("waited_for_long_turn");
        loop {
            let has_come = self.shared.within(POLL, |state, waker| {
                let waiter = state.long_turns.queues[queue].get_mut(&place);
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
                && state.long_turns.refuses(now - since, max_wait, now)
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
        turns.note_cost(self.class.kind, is_long);
        turns.starting.retain(|&(number, _)| self.place.get().is_none_or(|it| it.1 != number));
    }
}

impl Drop for LongTurn<'_> {
    fn drop(&mut self) {
        if let Some(place) = self.place.get() {
            let turns = &mut self.shared.state().long_turns;
            turns.queues[usize::from(self.class.has_low_priority)].remove(&place);
            turns.starting.retain(|&(number, _)| number != place.1);
        }
    }
}

impl Shared {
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

    pub(crate) fn has_run_long(&self) -> bool {
        self.with_attempt(|it, _| it.rare().is_some_and(|it| it.slices.count >= SHORT_SLICES))
            == Ok(true)
    }

    /// From here on, a block cannot start again.
    pub(crate) fn end_first_step(&self) {
        _ = self.with_attempt(|it, _| it.make_rare().slices.is_first_step = false);
    }

    /// At the end of a slice. A job that counts must keep the result until its next slice.
    pub(crate) fn end_slice(&self) -> Result<Option<Rc<()>>, Abort> {
        let state = &mut *self.shared.state();
        let attempt = state.attempts.get_mut(&self.attempt).filter(|it| {
            let may_start_again =
                it.tries.is_some() || it.rare().is_some_and(|it| it.slices.is_first_step);
            // Reports on snapshots have a queue of their own.
            self.task.is_none() && self.rerun.is_none() && may_start_again && !it.is_snapshot()
        });
        let Some(attempt) = attempt else { return Ok(None) };
        let (Slices { count, standing, .. }, turns) =
            (&mut attempt.make_rare().slices, &mut state.long_turns);
        *count = count.saturating_add(1);
        match *standing {
            Standing::Admitted(own) => turns.starting.retain(|&(number, _)| number != own),
            Standing::Exempt => return Ok(None),
            Standing::Unproven if *count < SHORT_SLICES => return Ok(None),
            Standing::Unproven if !turns.is_crowded() => *standing = Standing::Admitted(0),
            Standing::Unproven | Standing::SentToQueue => {
                *standing = Standing::SentToQueue;
                return Err(Abort::Overloaded(self.here().unwrap_or_else(|| state.nearby())));
            }
        }
        Ok((*count <= COUNTED_SLICES).then(|| turns.runnable.clone()))
    }
}
