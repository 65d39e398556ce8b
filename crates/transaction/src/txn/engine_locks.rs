//! Deadlocks that pass through locks which the engine keeps itself, as it does advisory locks.
//!
//! An interactive transaction that waits for one says which transactions it is thereby waiting for. A
//! *trace* then follows those edges and the lock tables' own, and one that comes back has found a cycle.
//! The victim is always such a waiter. To abort another would free nothing, since the engine's locks
//! outlive transactions.
//!
//! A waiter whose client would not see a retry looks for a cycle as soon as another's probe reaches it. The
//! engine then has that retry wait for its lock first, with no rows. Any other waits for `deadlock_timeout`,
//! and its client's retry could close the same cycle. So the one that needs its rows stops yielding.

use std::task::Waker;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shardline_replication::{Destination, NodeId, PartitionId, Replication, ShardId};

use crate::coordinator::attempt::{Attempt, Phase};
use crate::ids::AttemptId;
use crate::locks::Owner;
use crate::message::{Message, RequestId, ToCoordinator, ToPrimary, Trace};
use crate::participant::deadlock::FAN_OUT;
use crate::participant::deadlock::MOST_PROBES_REMEMBERED;
use crate::shards::owner_of;
use crate::state::{State, tell};
use crate::{Abort, Client, Txn};

/// The edges are a moment old, so one trace that comes back may have met some that are gone.
const TRACES_FOR_DEADLOCK: u32 = 2;
/// Set in the number of a trace whose initiator's client would hear of a deadlock. Only those that know it heed it.
const OF_SEEN_WAITER: u64 = 1 << 63;

/// Names a transaction to other nodes. Since cluster version 3.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct TxnName(pub(crate) Named);

/// Since cluster version 3.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) enum Named {
    Interactive(NodeId, AttemptId),
    /// Only its coordinator knows which attempt that is by now.
    Whole(PartitionId, RequestId),
}

impl TxnName {
    /// An interactive transaction's name in an [`crate::Activity`].
    pub fn attempt(self) -> Option<String> {
        let Named::Interactive(_, attempt) = self.0 else { return None };
        Some(format!("{attempt:?}"))
    }

    fn send_trace(self, replication: &mut Replication, trace: Trace) {
        match self.0 {
            Named::Interactive(node, attempt) => {
                let trace = ToCoordinator::Trace(trace);
                replication.send(
                    Destination::shard_of(node, ShardId::FIRST),
                    &Message::About(attempt, PartitionId::SYSTEM, trace),
                );
            }
            Named::Whole(coordinator, request) => {
                tell(replication, coordinator, ToPrimary::TraceRequest(request, trace));
            }
        }
    }
}

/// An attempt's part.
#[derive(Default)]
pub(crate) struct EngineLocks {
    wait: Option<Box<EngineWait>>,
    has_given_way: bool,
    /// Whether its step would be run again, with no client the wiser.
    pub is_retried_unseen: bool,
}

impl Attempt {
    /// Another waits for one of its rows.
    pub fn nudge_engine_wait(&mut self) {
        if let Some(wait) = self.rare_mut().and_then(|it| it.engine_locks.wait.as_mut()) {
            wait.is_awaited = true;
            wait.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Whether its transaction is to go to the back of the queues when it is tried again.
    pub fn forfeits_age(&self) -> bool {
        self.rare().is_some_and(|it| it.engine_locks.has_given_way)
    }
}

#[derive(Default)]
struct EngineWait {
    holders: Vec<TxnName>,
    /// The traces that it has passed on since it sent its own.
    passed: FxHashSet<(AttemptId, u64)>,
    returned: u32,
    last_returned: u64,
    /// Whether a probe has reached it since it last looked for a cycle.
    is_awaited: bool,
    waker: Option<Waker>,
}

/// A wait for a lock of the engine's, until it is dropped.
pub struct EngineWaiter<'a>(&'a Txn);

impl Txn {
    pub fn name(&self) -> TxnName {
        TxnName(Named::Interactive(self.shared.state().replication.me().node, self.attempt))
    }

    pub fn wait_for_engine_lock(&self) -> EngineWaiter<'_> {
        let _ = self.with_attempt(|it, _| it.make_rare().engine_locks.wait = Some(Box::default()));
        EngineWaiter(self)
    }
}

impl Client {
    /// Whether an interactive transaction of this node's is in a step.
    pub fn is_running(&self, name: TxnName) -> bool {
        let Named::Interactive(_, id) = name.0 else { return false };
        self.0.state().attempts.get(&id).is_some_and(|it| it.phase == Phase::Running)
    }
}

impl EngineWaiter<'_> {
    /// Whether its step is run again if it gives way.
    pub fn is_retried_unseen(&self) -> bool {
        self.0.with_attempt(|it, _| it.make_rare().engine_locks.is_retried_unseen) == Ok(true)
    }

    /// Whether it is to [`check`](Self::check) at once, since it holds up another and is cheap to run again.
    /// If not, `waker` hears when that changes.
    pub fn is_check_due(&self, waker: &Waker) -> bool {
        let is_due = self.0.with_attempt(|attempt, _| {
            let EngineLocks { wait, is_retried_unseen, .. } = &mut attempt.make_rare().engine_locks;
            let wait = wait.as_mut().filter(|_| *is_retried_unseen)?;
            wait.waker = Some(waker.clone());
            Some(wait.is_awaited || wait.returned > 0)
        });
        is_due == Ok(Some(true))
    }

    /// Says who is now in its way, and fails if they wait for it in turn. Call it again and again.
    pub fn check(&self, holders: Vec<TxnName>) -> Result<(), Abort> {
        let is_unseen = self.is_retried_unseen();
        let number = self.0.shared.state().next_number();
        let number = if is_unseen { number } else { number | OF_SEEN_WAITER };
        let is_deadlocked = self.0.with_attempt(|attempt, replication| {
            let initiator = Owner { age: attempt.age, attempt: attempt.id };
            let has_locks = !attempt.participants.is_empty();
            let wait = attempt.make_rare().engine_locks.wait.get_or_insert_default();
            // One that holds no lock is in no such cycle.
            for holder in holders.iter().filter(|_| has_locks) {
                holder.send_trace(replication, Trace { initiator, number });
            }
            wait.passed.clear();
            (wait.holders, wait.is_awaited) = (holders, false);
            wait.returned >= if is_unseen { 1 } else { TRACES_FOR_DEADLOCK }
        })?;
        self.0.shared.state().nudge();
        if is_deadlocked { Err(self.give_way()) } else { Ok(()) }
    }

    /// With its old age it would get its rows again before the holder, and such waiters could take turns.
    fn give_way(&self) -> Abort {
        let _ = self.0.with_attempt(|it, _| it.make_rare().engine_locks.has_given_way = true);
        Abort::Deadlock
    }
}

impl Drop for EngineWaiter<'_> {
    fn drop(&mut self) {
        let _ = self.0.with_attempt(|it, _| it.make_rare().engine_locks.wait = None);
    }
}

impl State {
    /// Only its own node can tell from a transaction's name which shard runs it.
    pub fn pass_trace_to_sibling(&mut self, id: AttemptId, trace: Trace) {
        let (me, shard) = (self.replication.address(), owner_of(&self.replication, id.number()));
        if me.shard == ShardId::FIRST && shard != me.shard {
            let trace = Message::About(id, PartitionId::SYSTEM, ToCoordinator::Trace(trace));
            self.send(Destination::shard_of(me.peer.node, shard), &trace);
        }
    }

    /// At a request's coordinator: passes a trace to its current attempt.
    pub fn trace_request(&mut self, here: PartitionId, request: RequestId, trace: Trace) {
        let attempt =
            self.primaries.get_mut(&here).and_then(|it| it.slots.running(request)?.attempt);
        attempt.into_iter().for_each(|attempt| self.forward_trace(attempt, trace));
    }

    /// At an attempt's node: passes a trace to wherever the attempt may be waiting.
    pub fn forward_trace(&mut self, id: AttemptId, trace: Trace) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        let Trace { initiator, number } = trace;
        let owner = Owner { age: attempt.age, attempt: id };
        if let Some(wait) = attempt.rare_mut().and_then(|it| it.engine_locks.wait.as_mut()) {
            // Until it has named a holder, that is left over from a wait in a queue.
            if initiator.attempt == id && wait.holders.is_empty() {
                return;
            } else if initiator.attempt == id {
                wait.returned += u32::from(number > wait.last_returned);
                wait.last_returned = wait.last_returned.max(number);
                wait.waker.take().into_iter().for_each(Waker::wake);
                return;
            }
            // Only the youngest of a cycle's such waiters gives way.
            if initiator > owner
                && wait.passed.len() < MOST_PROBES_REMEMBERED
                && wait.passed.insert((initiator.attempt, number))
            {
                wait.holders.iter().for_each(|it| it.send_trace(&mut self.replication, trace));
            }
        }
        let awaited = match attempt.phase {
            Phase::Running => attempt.awaited().collect(),
            Phase::Delegated(agent) => vec![agent],
            Phase::Idle | Phase::Aborted(_) => return,
        };
        for partition in awaited.into_iter().chain(attempt.coordinator) {
            tell(&mut self.replication, partition, ToPrimary::Trace(id, trace));
        }
    }

    /// Passes a trace from a branch to all the holders that it waits for.
    pub fn on_trace(&mut self, partition: PartitionId, attempt: AttemptId, trace: Trace) {
        self.row_turns.note_awaited((attempt, partition));
        let Some(primary) = self.primaries.get_mut(&partition) else { return };
        // One that waits in a queue has found a cycle through that; see `participant::deadlock`.
        if attempt == trace.initiator.attempt {
            for waiter in primary.long_in_the_way_of(&self.replication, attempt) {
                self.replication.count("waiter_yielded_in_cycle");
                primary.yield_now(waiter, self.replication.now());
            }
            return;
        }
        let wait = primary.branches.get_mut(&attempt).and_then(|branch| branch.wait.as_mut());
        if !wait.is_some_and(|wait| wait.probes.insert((trace.initiator.attempt, trace.number))) {
            return;
        }
        let holders = FxHashSet::from_iter(primary.locks.holders_blocking(attempt));
        if holders.contains(&trace.initiator.attempt) {
            let now = self.replication.now();
            primary.note_cycle_through_advisory_lock(attempt, now);
            if trace.number & OF_SEEN_WAITER != 0 {
                primary.note_adders_in_cycle([attempt, trace.initiator.attempt], now);
                primary.stop_yielding(attempt, now);
            }
        } else if holders.is_empty() {
            let ahead = Vec::from_iter(primary.locks.waiters_blocking(attempt).take(FAN_OUT));
            return ahead.into_iter().for_each(|waiter| self.on_trace(partition, waiter, trace));
        }
        for holder in holders {
            let is_here = self.attempts.contains_key(&holder);
            let node = primary.branches[&holder].attempt_node(&self.replication, is_here);
            self.replication
                .send(node, &Message::About(holder, partition, ToCoordinator::Trace(trace)));
        }
    }
}
