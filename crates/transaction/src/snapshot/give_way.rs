//! A transaction that has only read *gives way* to writers: it trades its locks for a snapshot.
//!
//! It first gets a cut, and then has each participant confirm and release its locks. Those were
//! therefore held at the cut, so all that it has read is in the snapshot, unchanged. The cut becomes its
//! place in the serial order. That is an instant of the transaction, so the order still fits real time.
//!
//! A write would need a later place, so it fails. The retry keeps its locks, or it could starve.
//!
//! A step that is running is *interrupted* first, and run again afterwards. Nothing of its first run is
//! shown, so only the earlier steps' locks matter. If there are none, as in a whole transaction, it is
//! simply aborted and begun again on a snapshot.
//!
//! `participant::readers` says when a reader is asked to, and `participant::deadlock` asks one in a cycle.

use std::collections::VecDeque;
use std::mem::take;
use std::task::Waker;

use shardline_replication::ClusterVersion;

use super::Scope;
use crate::coordinator::attempt::{Attempt, Phase};
use crate::gateway::interactive::Guard;
use crate::ids::{Age, AttemptId};
use crate::message::{Finish, Op, ToPrimary, encode};
use crate::state::{Shared, State, tell};
use crate::timeouts::{FAILOVER, READER_GRACE};
use crate::{Abort, Halt, Savepoint, Txn};

const MOST_LATE_WRITERS: usize = 1024;

/// An attempt's part.
#[derive(Default)]
pub(crate) struct GivingWay {
    stage: Stage,
    /// Whether a job is running that is not known to write.
    is_reading: bool,
    /// Whether that has been told to stop. Its result is then not used, whatever it is.
    is_interrupted: bool,
}

#[derive(Default)]
enum Stage {
    #[default]
    Willing,
    KeepsLocks,
    /// With the step that waits for that, if one does.
    UnderWay(Option<Waker>),
    /// It has its snapshot, and has yet to read it.
    Done,
    OnSnapshot,
}

/// The ages of the transactions that have lately failed for writing on a snapshot.
#[derive(Default)]
pub(crate) struct LateWriters(VecDeque<Age>);

impl LateWriters {
    pub fn add(&mut self, age: Age) {
        self.0.push_front(age);
        self.0.truncate(MOST_LATE_WRITERS);
    }

    pub fn contains(&self, age: Age) -> bool {
        self.0.contains(&age)
    }
}

impl Attempt {
    fn has_only_read(&self) -> bool {
        self.rare().is_none_or(|it| matches!(it.giving_way.stage, Stage::Willing))
            && !self.is_snapshot()
            && !self.catalog.is_changed()
            && !self.participants.values().any(|it| it.wrote)
    }

    fn may_give_way(&self) -> bool {
        self.coordinator.is_none() && self.has_only_read()
    }

    /// Whether it would stop its job for a writer.
    pub fn is_running_reader(&self) -> bool {
        (self.policy.is_read_only || self.rare().is_some_and(|it| it.giving_way.is_reading))
            && self.phase == Phase::Running
            && self.has_only_read()
            && (self.coordinator.is_none() || self.snapshot.is_allowed)
            && !self.deferred.has_assumed()
            && !self.participants.are_ending()
    }

    pub fn is_interrupted(&self) -> bool {
        self.rare().is_some_and(|it| it.giving_way.is_interrupted)
    }
}

impl State {
    /// Unless that `is_urgent`, the reader is probably about to write, and is given more time. Returns
    /// whether [`Shared::give_way`] must be started.
    pub fn on_holding_up_writer(&mut self, id: AttemptId, is_urgent: bool) -> bool {
        let now = self.now();
        let Some(attempt) = self.attempts.get_mut(&id) else { return false };
        let is_due = is_urgent || now - attempt.started_at >= FAILOVER;
        if attempt.phase != Phase::Idle {
            if is_due {
                self.interrupt_reader(id);
            }
            return false;
        }
        let is_due = is_due || attempt.standing.idle_for(now) >= READER_GRACE;
        let gives_way = is_due && attempt.may_give_way();
        if gives_way {
            attempt.make_rare().giving_way.stage = Stage::UnderWay(None);
        }
        gives_way
    }

    /// As `on_holding_up_writer`, but one that cannot give way is aborted.
    pub fn on_holding_up_change(&mut self, id: AttemptId) -> bool {
        self.evict(id, Abort::StaleCatalog, "evicted_for_change")
    }

    pub fn evict(&mut self, id: AttemptId, why: Abort, event: &'static str) -> bool {
        let Some(attempt) = self.attempts.get(&id) else { return false };
        let stage = attempt.rare().map(|it| &it.giving_way.stage);
        let is_going = matches!(stage, Some(Stage::UnderWay(_) | Stage::Done))
            || attempt.participants.are_ending();
        if is_going || self.interrupt_reader(id) {
            return false;
        } else if self.on_holding_up_writer(id, true) {
            return true;
        }
        self.replication.count(event);
        self.abort(id, why);
        false
    }

    /// Stops its job, if that only reads. Returns whether it is stopping.
    pub fn interrupt_reader(&mut self, id: AttemptId) -> bool {
        let reader = self.attempts.get_mut(&id);
        let Some(attempt) = reader.filter(|it| it.is_interrupted() || it.is_running_reader())
        else {
            return false;
        };
        if attempt.snapshot.is_allowed {
            self.replication.count("reader_begun_again");
            self.abort(id, Abort::NeedsSnapshot);
            return true;
        } else if self.replication.version() < ClusterVersion::RELEASE_0_6 {
            return false;
        }
        if !std::mem::replace(&mut attempt.make_rare().giving_way.is_interrupted, true) {
            self.replication.count("reader_interrupted");
            attempt.tell_of_lost_deadlock(&mut self.replication);
        }
        for (&partition, it) in attempt.participants.iter().filter(|(_, it)| it.is_awaited()) {
            let interrupt = ToPrimary::Interrupt { attempt: id, steps: it.steps };
            tell(&mut self.replication, partition, interrupt);
        }
        true
    }
}

impl Shared {
    pub async fn give_way(self, id: AttemptId) {
        if let Err(why) = Txn::new(&self, id, None, true).give_way().await {
            self.state().abort(id, why);
        }
    }
}

impl Txn {
    /// For a lock that the client has asked for, and that no partition can tell from a read's.
    pub fn keep_locks(&self) -> Result<(), Abort> {
        self.with_attempt(|attempt, _| {
            if attempt.is_snapshot() {
                return Err(Abort::Mispredicted);
            }
            attempt.make_rare().giving_way.stage = Stage::KeepsLocks;
            Ok(())
        })?
    }

    /// For a step that has done nothing yet, of a transaction that is unlikely to write: has it run
    /// again on a snapshot, unless the transaction needs its locks.
    pub fn prefer_snapshot(&self) -> Result<(), Abort> {
        let is_possible = self.with_attempt(|attempt, _| attempt.may_give_way())?;
        if is_possible { Err(Abort::NeedsSnapshot) } else { Ok(()) }
    }

    /// Whether [`Txn::note_reading`] would make a difference.
    #[inline]
    pub fn has_only_read(&self) -> bool {
        self.with_attempt(|it, _| it.has_only_read()) == Ok(true)
    }

    /// Says that this job is not known to write or lock rows. It may then be stopped for a writer, and
    /// run again on a snapshot.
    pub fn note_reading(&self) {
        _ = self.with_attempt(|it, _| it.make_rare().giving_way.is_reading = true);
    }

    /// For a job of an interactive transaction, at a point where it can stop.
    pub(crate) fn check_not_interrupted(&self) -> Result<(), Abort> {
        let is_interrupted = self.with_attempt(|it, _| it.is_interrupted())?;
        if is_interrupted { Err(Abort::NeedsSnapshot) } else { Ok(()) }
    }

    /// Comes after each run of a step. Returns whether `undo_interrupted` must too.
    pub(crate) fn end_reading(&self) -> Result<bool, Abort> {
        self.with_attempt(|attempt, _| {
            attempt.policy.is_read_only = false;
            attempt.make_rare().giving_way.is_reading = false;
            attempt.is_interrupted()
        })
    }

    /// Fails with [`Abort::NeedsSnapshot`], unless the step has turned out to need its locks.
    pub(crate) async fn undo_interrupted(&self, savepoint: &Savepoint) -> Result<(), Abort> {
        self.all_answered().await?;
        let verdict = self.prefer_snapshot();
        self.roll_back(savepoint);
        self.with_attempt(|attempt, _| {
            attempt.schema.clear_stale();
            attempt.schema.set_unchecked(true);
            attempt.make_rare().giving_way.is_interrupted = false;
        })?;
        verdict.and_then(|()| self.keep_locks())
    }

    /// Ends with a snapshot, or with its locks for good.
    pub(crate) async fn give_way(&self) -> Result<(), Abort> {
        let mut helper = self.open_helper()?;
        let _guard = Guard(&self.shared, helper.attempt);
        let traded = self.trade_locks(&mut helper).await;
        let state = &mut *self.shared.state();
        let fetched = state.attempts.get_mut(&helper.attempt);
        let fetched = fetched.map(|it| (take(&mut it.snapshot), take(&mut it.catalog)));
        let attempt = state.attempts.get_mut(&self.attempt).ok_or(Abort::Canceled)?;
        let stage = &mut attempt.make_rare().giving_way.stage;
        let is_in_step = !matches!(stage, Stage::UnderWay(_));
        if let Stage::UnderWay(Some(step)) = std::mem::replace(stage, Stage::KeepsLocks) {
            step.wake();
        }
        attempt.check_alive()?;
        if traded? {
            let fetched = fetched.filter(|(snapshot, _)| snapshot.cut().is_some());
            (attempt.snapshot, attempt.catalog) = fetched.ok_or(Abort::Canceled)?;
            attempt.snapshot.is_fresh = is_in_step;
            attempt.participants = Default::default();
            attempt.deferred.allow(false);
            attempt.make_rare().giving_way.stage = Stage::Done;
            state.replication.count("reader_gave_way");
        }
        attempt.phase = Phase::Idle;
        Ok(())
    }

    /// An attempt that fetches the snapshot, since one attempt cannot have two branches in a partition.
    pub(super) fn open_helper(&self) -> Result<Txn, Abort> {
        let (age, catalog) = self.with_attempt(|it, _| (it.age, it.catalog.base.clone()))?;
        let id = self.shared.state().new_attempt_id();
        let attempt = Attempt::new(id, age, None, catalog, self.shared.state().now());
        self.shared.state().attempts.insert(id, Box::new(attempt));
        Ok(Txn::new(&self.shared, id, None, true))
    }

    async fn trade_locks(&self, helper: &mut Txn) -> Result<bool, Abort> {
        self.with_attempt(|attempt, _| {
            attempt.phase = Phase::Running;
            // The next step validates the definitions that it has used, against those of the cut.
            attempt.schema.forget_definers();
            attempt.schema.set_unchecked(false);
        })?;
        if !self.all_have_only_read(Finish::Nothing).await? {
            return Ok(false);
        }
        self.shared.state().replication.count("reader_asks_for_cut");
        helper.begin_snapshot(&Scope::All).await?;
        let were_held = self.all_have_only_read(Finish::Release).await?;
        if were_held { Ok(true) } else { Err(Abort::Canceled) }
    }

    /// Asks every participant. One that has lost the locks aborts the attempt.
    async fn all_have_only_read(&self, finish: Finish) -> Result<bool, Abort> {
        let all = self.with_attempt(|it, _| Vec::from_iter(it.participants.partitions()))?;
        let calls = all.into_iter().map(|it| self.send_op(it, Op::HasOnlyRead, Some(finish)));
        let mut has_only_read = true;
        for call in Vec::from_iter(calls) {
            match call.await {
                Err(Halt::Abort(why)) => return Err(why),
                reply => has_only_read &= reply.is_ok_and(|it| it == encode(&true)),
            }
        }
        Ok(has_only_read)
    }

    /// Comes before each step. Returns whether `follow_to_snapshot` must too.
    pub(crate) fn is_giving_way(&self) -> Result<bool, Abort> {
        self.with_attempt(|attempt, _| {
            matches!(attempt.make_rare().giving_way.stage, Stage::UnderWay(_) | Stage::Done)
        })
    }

    /// Waits until it has given way, and then takes a new name. A duplicated message could open a
    /// branch with locks under the old one, which would be mistaken for the snapshot's.
    pub(crate) async fn follow_to_snapshot(&mut self) {
        let has_given_way = self.shared.until(|state, waker| {
            let attempt = state.attempts.get_mut(&self.attempt);
            match attempt.map(|it| &mut it.make_rare().giving_way.stage) {
                Some(Stage::UnderWay(step)) => {
                    *step = Some(waker.clone());
                    None
                }
                stage => Some(matches!(stage, Some(Stage::Done))),
            }
        });
        if has_given_way.await {
            let state = &mut *self.shared.state();
            let mut attempt = state.attempts.remove(&self.attempt).expect("it was just seen");
            (self.attempt, self.catalog) = (state.new_attempt_id(), attempt.catalog.base.clone());
            attempt.id = self.attempt;
            attempt.make_rare().giving_way.stage = Stage::OnSnapshot;
            state.attempts.insert(self.attempt, attempt);
        }
    }
}
