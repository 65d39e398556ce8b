//! A job's handle on its transaction.

pub mod account;
pub mod calls;
pub mod commands;
pub mod cursor;
pub mod deferred;
pub mod engine_locks;
pub mod everywhere;
pub mod handle;
pub mod long_runs;
pub mod nowait;
pub mod rows;
pub mod savepoint;
pub mod source;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shardline_replication::{ClusterVersion, PartitionId, Placement, Replication, Status};

use crate::catalog::Catalog;
use crate::coordinator::attempt::Attempt;
use crate::counter::draw::Progress;
use crate::ids::AttemptId;
use crate::last_agent::rerun::Rerun;
use crate::participant::branch::Branch;
use crate::participant::primary::{Primaries, Primary};
use crate::state::{Shared, State};
use crate::timeouts::POLL;
use crate::{Abort, Activity, CommandId, Engine, Halt, PartitionMap, Task};

const ANY_TASK: u64 = u64::MAX;

/// A job's handle on its transaction. Cheap to clone.
#[derive(Clone)]
pub struct Txn {
    pub(crate) shared: Shared,
    pub(crate) attempt: AttemptId,
    here: Option<PartitionId>,
    /// The partition of its real branch: in a last agent's run, the agent's. A block has none.
    branch_at: PartitionId,
    /// Whether this is the attempt's own job, rather than a piece that was sent on.
    pub(crate) leads: bool,
    pub(crate) catalog: Rc<Catalog>,
    /// For work that was sent on, the task's own number; see `Branch::task`.
    pub(crate) task: Option<u64>,
    /// In a last agent's run.
    pub(crate) rerun: Option<Rc<Rerun>>,
    pub(crate) command: Cell<CommandId>,
    pub(crate) lock_timeout: nowait::LockTimeout,
    pub(crate) progress: Rc<Progress>,
}

impl Txn {
    #[inline]
    pub(crate) fn new(
        shared: &Shared,
        attempt: AttemptId,
        here: Option<PartitionId>,
        leads: bool,
    ) -> Txn {
        let (catalog, shared) = (shared.state().catalogs.latest.clone(), shared.clone());
        let (task, rerun, command, lock_timeout, progress) = Default::default();
        let branch_at = here.unwrap_or(PartitionId(u32::MAX));
        Txn {
            shared,
            attempt,
            here,
            branch_at,
            leads,
            catalog,
            task,
            rerun,
            command,
            lock_timeout,
            progress,
        }
    }

    /// Tells apart the attempts that a node's jobs belong to.
    pub fn id(&self) -> u128 {
        u128::from_be_bytes(self.attempt.key())
    }

    /// The partition whose rows this job can reach directly. None in an interactive transaction.
    #[inline]
    pub fn here(&self) -> Option<PartitionId> {
        self.here
    }

    #[inline]
    pub(crate) fn partition(&self) -> PartitionId {
        self.here.expect("an interactive transaction reaches rows only by calls")
    }

    /// That of the catalog which this job was planned for.
    pub fn partition_map(&self) -> PartitionMap {
        let version = self.catalog().version;
        PartitionMap::of(&self.shared.state().replication, version)
    }

    /// Which formats may be sent or stored.
    #[inline]
    pub fn cluster_version(&self) -> ClusterVersion {
        self.shared.state().replication.version()
    }

    pub fn partition_count(&self) -> u32 {
        self.partition_map().count()
    }

    /// Limits each of this job's later waits for a lock, and returns the limit so far. A job that it
    /// sends on starts with none. With zero it joins no queue, and so is in no deadlock.
    pub fn set_lock_timeout(&self, timeout: Option<Duration>) -> Option<Duration> {
        self.lock_timeout.limit.replace(timeout)
    }

    /// Zero under `NOWAIT`.
    pub fn lock_timeout(&self) -> Option<Duration> {
        self.lock_timeout.get()
    }

    /// A handle that can reach only this partition.
    #[inline]
    pub(crate) fn piece(&self) -> Txn {
        let mut piece = self.clone();
        (piece.leads, piece.command, piece.lock_timeout) = Default::default();
        if self.leads || self.rerun.is_some() {
            piece.catalog = self.catalog();
        }
        piece
    }

    /// For work at a participant that goes on beside its later steps. It must take no lock.
    pub(crate) fn beside_steps(&self) -> Txn {
        Txn { task: Some(ANY_TASK), ..self.clone() }
    }

    #[inline(always)]
    fn may_use(&self, branch: &Branch) -> bool {
        branch.task == self.task || self.task == Some(ANY_TASK)
    }

    /// For a last agent: the same handle, in another partition.
    pub(crate) fn at(&self, partition: PartitionId) -> Txn {
        Txn { here: Some(partition), ..self.clone() }
    }

    /// For a piece that runs at its attempt's coordinator: a handle on the whole attempt.
    pub(crate) fn as_lead(&self) -> Txn {
        Txn { leads: true, ..self.clone() }
    }

    #[inline]
    pub(crate) fn run_piece(&self, job: Vec<u8>) -> Task<Result<Vec<u8>, Halt>> {
        let engine = self.shared.state().engine.clone();
        engine.run(self.piece(), job)
    }

    /// Runs `act` if the attempt is still under way.
    #[inline(always)]
    pub(crate) fn with_attempt<T>(
        &self,
        act: impl FnOnce(&mut Attempt, &mut Replication) -> T,
    ) -> Result<T, Abort> {
        if !self.leads {
            return Err(Abort::Canceled);
        }
        let state = &mut *self.shared.state();
        if let Some(rerun) = &self.rerun {
            return Ok(act(&mut rerun.attempt.borrow_mut(), &mut state.replication));
        }
        let attempt = state.attempts.get_mut(&self.attempt).ok_or(Abort::Canceled)?;
        attempt.check_alive()?;
        Ok(act(attempt, &mut state.replication))
    }

    /// Why the branch is gone.
    #[cold]
    fn loss(&self, state: &State) -> Abort {
        let aborted = state.attempts.get(&self.attempt).and_then(|it| it.check_alive().err());
        aborted.unwrap_or(Abort::Lost(
            self.rerun.as_ref().map_or_else(|| self.partition(), |it| it.agent),
        ))
    }

    /// Runs `act` if this attempt still has its branch.
    #[inline(always)]
    pub(crate) fn with_primary<T>(
        &self,
        act: impl FnOnce(&mut Primary, &mut Replication) -> T,
    ) -> Result<T, Abort> {
        self.in_state(&mut self.shared.state(), act)
    }

    #[inline(always)]
    pub(crate) fn in_state<T>(
        &self,
        state: &mut State,
        act: impl FnOnce(&mut Primary, &mut Replication) -> T,
    ) -> Result<T, Abort> {
        match self.primary_among(&mut state.primaries) {
            Some(primary) => Ok(act(primary, &mut state.replication)),
            None => Err(self.loss(state)),
        }
    }

    /// At a coordinator: runs `act` on the attempt and its own branch together.
    #[inline(always)]
    pub(crate) fn with_context<T>(
        &self,
        act: impl FnOnce(&mut Attempt, &mut Branch, &Replication) -> T,
    ) -> Result<T, Abort> {
        let state = &mut *self.shared.state();
        let attempt = state.attempts.get_mut(&self.attempt).ok_or(Abort::Canceled)?;
        attempt.check_alive()?;
        let branch = state
            .primaries
            .get_mut(&self.branch_at)
            .and_then(|it| it.branches.get_mut(&self.attempt));
        let branch =
            branch.filter(|it| self.may_use(it)).ok_or_else(|| Abort::Lost(self.partition()))?;
        Ok(act(attempt, branch, &state.replication))
    }

    /// As `with_primary`.
    #[inline(always)]
    pub(crate) fn with_engine<T>(
        &self,
        act: impl FnOnce(&mut Primary, &mut Replication, &dyn Engine) -> T,
    ) -> Result<T, Abort> {
        let state = &mut *self.shared.state();
        match self.primary_among(&mut state.primaries) {
            Some(primary) => Ok(act(primary, &mut state.replication, &*state.engine)),
            None => Err(self.loss(state)),
        }
    }

    /// The one that has its branch.
    #[inline(always)]
    fn primary_among<'a>(&self, primaries: &'a mut Primaries) -> Option<&'a mut Primary> {
        let primary = primaries.get_mut(&self.branch_at)?;
        self.may_use(primary.branches.get_mut(&self.attempt)?).then_some(primary)
    }

    /// The same, for what a snapshot can do as well.
    #[inline(always)]
    pub(crate) fn with_branch<T>(&self, act: impl FnOnce(&mut Branch) -> T) -> Result<T, Abort> {
        let state = &mut *self.shared.state();
        match state.branch(self.branch_at, self.attempt).filter(|it| self.may_use(it)) {
            Some(branch) => Ok(act(branch)),
            None => Err(self.loss(state)),
        }
    }

    /// Lets the node's other work run. A long job calls it about every 100 microseconds.
    pub async fn pause(&self) -> Result<(), Abort> {
        self.rest(Duration::ZERO).await
    }

    /// The same, for at least a short while.
    pub async fn rest(&self, span: Duration) -> Result<(), Abort> {
        self.note_long_run()?;
        self.progress.note_pause();
        match span.is_zero() {
            true => self.wait_for_next_slice().await,
            false => self.take_turn(span).await,
        }
    }

    /// The same, for this crate's own waits.
    pub(crate) async fn take_turn(&self, span: Duration) -> Result<(), Abort> {
        /// About a second's. A job that has had so many ranks behind those that have not.
        const PAUSES_A_RANK: u64 = 8192;
        self.shared.sleep(span).await;
        // A lot, since the oldest's client is about to leave. All shards draw the same for an attempt.
        let lot = std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, self.attempt);
        self.shared.next_turn_for(Some((self.progress.pauses() / PAUSES_A_RANK, lot))).await;
        self.check_wanted()
    }

    pub(crate) fn check_wanted(&self) -> Result<(), Abort> {
        match self.here {
            Some(_) => self.with_branch(|_| ()),
            None => self.with_attempt(|_, _| ()),
        }
    }

    /// Waits for a while, with its locks held. It wakes often, to see whether it is still wanted.
    pub async fn sleep(&self, mut span: Duration) -> Result<(), Abort> {
        self.note_observation();
        self.spoil_numbers_of_group();
        while !span.is_zero() {
            let nap = span.min(POLL);
            self.rest(nap).await?;
            span -= nap;
        }
        Ok(())
    }

    /// For system views: this node's status, the directory, and what is going on in `here()`.
    pub fn status(&self) -> Status {
        self.shared.state().replication.status()
    }

    pub fn placements(&self) -> Vec<Placement> {
        self.shared.state().replication.placements()
    }

    pub fn activity(&self) -> Activity {
        let state = self.shared.state();
        let primary = self.here.and_then(|here| state.primaries.get(&here));
        primary.map(|primary| primary.activity(state.now())).unwrap_or_default()
    }
}
