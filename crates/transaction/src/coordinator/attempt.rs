//! An attempt as the node that runs it sees it. Each feature keeps its part in a type of its own.

use std::rc::Rc;
use std::task::Waker;

use shardline_replication::{PartitionId, Time};

use super::moves::Standing;
use super::participants::Participants;
use crate::Abort;
use crate::catalog::Catalog;
use crate::catalog::change::Draft;
use crate::catalog::reliance::SchemaUse;
use crate::gateway::confirmations::Confirmations;
use crate::ids::{Age, AttemptId};
use crate::last_agent::handover::Handover;
use crate::message::{Policy, ToPrimary};
use crate::participant::deadlock::WideProbes;
use crate::share::offer::ShareUse;
use crate::snapshot::give_way::GivingWay;
use crate::snapshot::reader::SnapshotUse;
use crate::state::{State, tell};
use crate::txn::commands::{Commands, EngineState};
use crate::txn::deferred::Deferred;
use crate::txn::engine_locks::EngineLocks;
use crate::txn::long_runs::LongRun;

/// A coordinator's state in two-phase commit. Once it has logged a decision the attempt is gone,
/// and `decision` does the rest.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Phase {
    /// Running its job or collecting votes. It may still abort.
    Running,
    /// An interactive transaction that waits for its client.
    Idle,
    /// This last agent decides, so the coordinator may not even abort.
    Delegated(PartitionId),
    /// Its participants have been told. It stays known until its task removes it.
    Aborted(Abort),
}

pub(crate) struct Attempt {
    pub id: AttemptId,
    pub phase: Phase,
    pub age: Age,
    /// See `Txn::set_label`.
    pub label: u32,
    pub account: Option<crate::Account>,
    /// Its waits for locks that no phase has yet been charged; see `phases`.
    pub lock_wait_micros: u64,
    /// See `Txn::note_position`.
    pub position: u32,
    /// None for an interactive transaction, until it commits.
    pub coordinator: Option<PartitionId>,
    pub policy: Policy,
    pub started_at: Time,
    /// How many attempts at this transaction came before. None if there can be no other.
    pub tries: Option<u32>,
    pub waker: Option<Waker>,
    pub catalog: Draft,
    pub schema: SchemaUse,
    pub participants: Participants,
    pub deferred: Deferred,
    pub commands: Commands,
    pub snapshot: SnapshotUse,
    pub standing: Standing,
    pub(super) rare: Option<Box<Rare>>,
}

/// The state of the features that a plain payment does not use.
#[derive(Default)]
pub(crate) struct Rare {
    pub last_agent: Handover,
    pub engine: EngineState,
    pub confirmations: Confirmations,
    pub shares: ShareUse,
    pub probes: WideProbes,
    pub deadlock: crate::DeadlockRows,
    pub engine_locks: EngineLocks,
    pub long_run: LongRun,
    pub slices: super::long_turns::Slices,
    pub giving_way: GivingWay,
    pub screens: crate::participant::hidden_rows::Screens,
    pub inputs: Option<crate::snapshot::inputs::Inputs>,
}

impl Attempt {
    #[inline]
    pub fn new(
        id: AttemptId,
        age: Age,
        coordinator: Option<PartitionId>,
        catalog: Rc<Catalog>,
        started_at: Time,
    ) -> Attempt {
        Attempt {
            id,
            phase: Phase::Running,
            age,
            label: 0,
            account: None,
            lock_wait_micros: 0,
            position: 0,
            coordinator,
            policy: Policy::default(),
            started_at,
            tries: None,
            waker: None,
            catalog: Draft::of(catalog),
            schema: SchemaUse::default(),
            participants: Participants::default(),
            deferred: Deferred::default(),
            commands: Commands::default(),
            snapshot: SnapshotUse::default(),
            standing: Standing::new(started_at),
            rare: None,
        }
    }

    /// None if it has used none of those features.
    pub fn rare(&self) -> Option<&Rare> {
        self.rare.as_deref()
    }

    pub fn rare_mut(&mut self) -> Option<&mut Rare> {
        self.rare.as_deref_mut()
    }

    pub fn make_rare(&mut self) -> &mut Rare {
        self.rare.get_or_insert_default()
    }

    #[inline]
    pub fn check_alive(&self) -> Result<(), Abort> {
        match self.phase {
            Phase::Aborted(why) => Err(why),
            Phase::Running | Phase::Idle | Phase::Delegated(_) => Ok(()),
        }
    }

    pub fn is_snapshot(&self) -> bool {
        self.snapshot.cut().is_some()
    }

    pub fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl State {
    #[inline]
    pub fn new_attempt_id(&mut self) -> AttemptId {
        AttemptId::new(self.replication.me().incarnation, self.next_number())
    }

    /// Ends an attempt's branches everywhere, if that is still this node's to decide.
    pub fn abort(&mut self, id: AttemptId, why: Abort) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        if why == Abort::Canceled && attempt.position > 0 && attempt.check_alive().is_ok() {
            attempt.position = attempt.unfinished_position();
        }
        match attempt.phase {
            Phase::Aborted(_) => {}
            Phase::Delegated(agent) => tell(&mut self.replication, agent, ToPrimary::Abandon(id)),
            Phase::Running | Phase::Idle => {
                tracing::debug!(?id, age = attempt.age.micros, attempt.tries, ?why, "aborted");
                attempt.phase = Phase::Aborted(why);
                attempt.wake();
                if why == Abort::Deadlock {
                    attempt.tell_of_lost_deadlock(&mut self.replication);
                }
                attempt.abandon(&mut self.replication);
                attempt.snapshot.release();
                if let Some(primary) =
                    attempt.coordinator.and_then(|it| self.primaries.get_mut(&it))
                {
                    if let Some(own) = primary.branches.get(&id) {
                        attempt.schema.rely_on(own.plan.definers());
                    }
                    primary.abort(&mut self.replication, id);
                }
            }
        }
    }

    /// Aborts an attempt if it is still under way, and forgets it.
    pub fn discard(&mut self, id: AttemptId) {
        self.abort(id, Abort::Canceled);
        self.attempts.remove(&id);
    }
}
