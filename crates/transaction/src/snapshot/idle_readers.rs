//! An interactive transaction that has only read *gives way* to writers: it trades its locks for a snapshot.
//!
//! It first gets a cut, and then has each participant confirm and release its locks. Those were
//! therefore held at the cut, so all that it has read is in the snapshot, unchanged. The cut becomes its
//! place in the serial order. That is an instant of the transaction, so the order still fits real time.
//!
//! A write would need a later place, so it fails. The retry keeps its locks, or it could starve.
//!
//! A first step that only reads, and takes long, is instead run again on a snapshot.

use std::collections::VecDeque;
use std::mem::take;
use std::task::Waker;
use std::time::Duration;

use shardline_replication::{Replication, Time};

use super::Scope;
use crate::coordinator::attempt::{Attempt, Phase};
use crate::gateway::interactive::Guard;
use crate::ids::{Age, AttemptId};
use crate::message::{Finish, Message, Op, ToCoordinator, encode};
use crate::participant::primary::Primary;
use crate::state::{Shared, State};
use crate::timeouts::{FAILOVER, IDLE_READER, POLL};
use crate::{Abort, Halt, Txn};

/// A client that keeps sending small queries is never idle for long, so its pauses add up too.
const IDLE_IN_ALL: Duration = IDLE_READER.saturating_mul(4);
const MOST_LATE_WRITERS: usize = 1024;

/// An attempt's part.
#[derive(Default)]
pub(crate) struct GivingWay {
    stage: Stage,
    /// None during a step.
    idle_since: Option<Time>,
    idle_before: Duration,
    /// When the running step began, if it is the first and only reads.
    reading_since: Option<Time>,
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

/// A branch's part.
#[derive(Default)]
pub(crate) struct Asking {
    /// When its attempt may next be asked to give way.
    next_at: Time,
    /// Whether it waits on behalf of a change of the catalog.
    pub is_for_catalog: bool,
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
    pub fn note_idle(&mut self, now: Time) {
        let own = &mut self.make_rare().giving_way;
        (own.idle_since, own.reading_since) = (Some(now), None);
        self.snapshot.is_fresh = false;
    }

    fn may_give_way(&self) -> bool {
        self.rare().is_some_and(|it| matches!(it.giving_way.stage, Stage::Willing))
            && self.coordinator.is_none()
            && !self.is_snapshot()
            && !self.catalog.is_changed()
            && !self.participants.values().any(|it| it.wrote)
    }
}

impl Primary {
    /// Tells the readers that a writer waits for them. As in PostgreSQL, a change of a table's
    /// definition just waits. So does a split, which changes no row, until a writer has long waited behind it.
    pub fn ask_readers_to_give_way(&mut self, node: &mut Replication, waiter: AttemptId) {
        let Some((target, mode)) = self.locks.wanted_by(waiter) else { return };
        let just_waits = self.branches[&waiter].rare().is_some_and(|it| {
            it.split.has_shadows || it.asking.is_for_catalog && target.is_whole_spaces()
        });
        if mode.access().is_read() || just_waits {
            return;
        }
        let now = node.now();
        let is_long =
            self.branches[&waiter].wait.as_ref().is_some_and(|it| now - it.since > FAILOVER);
        let split = self.splitter().filter(|&it| is_long && self.locks.is_barred_by(waiter, it));
        for holder in
            split.into_iter().chain([waiter]).flat_map(|it| self.locks.holders_blocking(it))
        {
            if let Some(branch) = self.branches.get_mut(&holder)
                && let Some(gateway) = branch.sender
                && (branch.task.is_none() || now - branch.began_at >= IDLE_IN_ALL)
                && branch.writes.is_empty()
                && !branch.is_prepared()
                && branch.make_rare().asking.next_at <= now
            {
                branch.make_rare().asking.next_at = now + POLL / 2;
                let request = ToCoordinator::HoldsUpWriter;
                node.send(gateway, &Message::About(holder, self.partition, request));
            }
        }
    }
}

impl State {
    /// Returns whether [`Shared::give_way`] must be started.
    pub fn on_holding_up_writer(&mut self, id: AttemptId) -> bool {
        let now = self.now();
        let reader =
            self.attempts.get(&id).filter(|it| it.phase == Phase::Running && it.may_give_way());
        let reading_since = reader.and_then(|it| it.rare()?.giving_way.reading_since);
        if reading_since.is_some_and(|since| now - since >= IDLE_IN_ALL) {
            self.abort(id, Abort::NeedsSnapshot);
        }
        let attempt = self.attempts.get_mut(&id);
        let Some(attempt) = attempt.filter(|it| it.phase == Phase::Idle && it.may_give_way())
        else {
            return false;
        };
        let own = &mut attempt.make_rare().giving_way;
        let idle = own.idle_since.map(|since| now - since);
        let is_due =
            idle.is_some_and(|it| it >= IDLE_READER || own.idle_before + it >= IDLE_IN_ALL);
        if is_due {
            own.stage = Stage::UnderWay(None);
        }
        is_due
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

    /// Whether this is a step that could be run again on a snapshot, unseen.
    pub fn may_restart_on_snapshot(&self) -> bool {
        self.with_attempt(|it, _| it.policy.is_cheap_to_retry && it.may_give_way()) == Ok(true)
    }

    /// Says that such a step only reads.
    pub fn note_reading(&self) -> Result<(), Abort> {
        self.with_attempt(|it, node| it.make_rare().giving_way.reading_since = Some(node.now()))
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
    fn open_helper(&self) -> Result<Txn, Abort> {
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
        if !self.has_only_read(Finish::Nothing).await? {
            return Ok(false);
        }
        self.shared.state().replication.count("reader_asks_for_cut");
        helper.begin_snapshot(&Scope::All).await?;
        let were_held = self.has_only_read(Finish::Release).await?;
        if were_held { Ok(true) } else { Err(Abort::Canceled) }
    }

    /// Asks every participant. One that has lost the locks aborts the attempt.
    async fn has_only_read(&self, finish: Finish) -> Result<bool, Abort> {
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
    pub(crate) fn end_idling(&self) -> Result<bool, Abort> {
        self.with_attempt(|attempt, node| {
            let own = &mut attempt.make_rare().giving_way;
            own.idle_before += own.idle_since.take().map_or(Duration::ZERO, |it| node.now() - it);
            matches!(own.stage, Stage::UnderWay(_) | Stage::Done)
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
