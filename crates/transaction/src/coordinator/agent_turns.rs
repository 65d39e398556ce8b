//! Requests that abort each other on their way to one last agent take turns at their coordinators.
//!
//! A crowd whose hot rows come after its first waits for loans and groups, with the rows that it has prepared.
//! The more do so, the more of them lose deadlocks, until hardly any commits. But a hot row on a slow network
//! needs many at once, so no limit on their number or their latency will do. Only the deadlocks tell.
//!
//! - An agent has turns only once a request has lost a deadlock there, and until a second has passed without
//!   one or a queue. Each lost deadlock takes a turn away, and four successes add one.
//! - A request learns of its agent only by running. If no turn is free it is aborted, and so is a victim. They
//!   wait with no attempt or lock, oldest first, and are refused if that takes too long.
//! - An agent at which nothing ends is blocked, as a row can be; see `row_turns`.

use std::cell::Cell;
use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{PartitionId, Time};

use super::waiters::{Place, Waiters};
use crate::Abort;
use crate::ids::Age;
use crate::state::{Shared, State};
use crate::timeouts::{FAILOVER, POLL};

const FIRST_TURNS: f32 = 32.0;
const FEWEST_TURNS: f32 = 4.0;
/// With a whole one, a thousand could wait at an agent whose groups each commit one or two.
const TURNS_FOR_A_SUCCESS: f32 = 0.25;
/// While an agent is refusing, the longest wait is divided by this, so that those it serves end in time.
const OVERLOAD_WAIT_DIVISOR: u32 = 4;

/// One shard's.
#[derive(Default)]
pub(crate) struct AgentTurns(FxHashMap<PartitionId, Queue>);

struct Queue {
    turns: f32,
    running: u32,
    /// Those that run, also without a turn, and those that wait.
    users: u32,
    /// All up to this place's number were let in while the agent was blocked, and have no turn.
    blocked_through: u64,
    last_number: u64,
    waiting: Waiters<Option<Waker>>,
    lost_at: Time,
    succeeded_at: Time,
    refused_at: Option<Time>,
}

/// A request's part, through all its attempts.
pub(crate) struct AgentTurn<'a> {
    shared: &'a Shared,
    age: Age,
    /// Its latest attempt's, until it has a place.
    agent: Cell<Option<PartitionId>>,
    place: Cell<Option<Place>>,
}

impl Queue {
    /// Turns that nobody uses show nothing of what the agent can serve.
    fn most_turns(&self) -> f32 {
        FIRST_TURNS + 2.0 * self.running as f32
    }

    fn admit_waiters(&mut self, now: Time) {
        let is_blocked = now - self.lost_at.max(self.succeeded_at) > FAILOVER;
        while (is_blocked || self.running < self.turns as u32)
            && let Some((_, waker)) = self.waiting.next_queue().and_then(|it| it.pop_first())
        {
            self.running += 1;
            waker.into_iter().for_each(Waker::wake);
        }
        if is_blocked {
            (self.running, self.blocked_through) = (0, self.last_number);
        }
    }

    fn join(&mut self, place: Place, now: Time) {
        (self.users, self.last_number) = (self.users + 1, place.1);
        self.waiting.insert(place, false, None);
        self.admit_waiters(now);
    }

    fn leave(&mut self, place: Place) {
        self.users -= 1;
        if self.waiting.remove(&place).is_none() && place.1 > self.blocked_through {
            self.running -= 1;
        }
    }
}

impl<'a> AgentTurn<'a> {
    #[inline]
    pub fn new(shared: &'a Shared, age: Age) -> AgentTurn<'a> {
        AgentTurn { shared, age, agent: Cell::new(None), place: Cell::new(None) }
    }

    /// For an attempt that has chosen its agent. If it fails, the request is to [`wait`](Self::wait).
    pub fn take(&self, agent: PartitionId) -> Result<(), Abort> {
        if self.place.get().is_some() {
            return Ok(());
        }
        self.agent.set(Some(agent));
        let state = &mut *self.shared.state();
        let now = state.now();
        let Some(queue) = state.agent_turns.0.get(&agent) else { return Ok(()) };
        if queue.waiting.is_empty() && now - queue.lost_at > FAILOVER {
            if queue.users == 0 {
                state.agent_turns.0.remove(&agent);
            }
            return Ok(());
        }
        self.join(state, agent).then_some(()).ok_or(Abort::Overloaded(agent))
    }

    /// Returns whether it has a turn.
    fn join(&self, state: &mut State, agent: PartitionId) -> bool {
        let (now, place) = (state.now(), (self.age, state.next_number()));
        let queue = state.agent_turns.0.get_mut(&agent).expect("it was just seen");
        self.place.set(Some(place));
        queue.join(place, now);
        queue.waiting.get_mut(&place).is_none()
    }

    /// It gives up its turn, and asks for another.
    pub fn note_deadlock(&self) {
        let Some(agent) = self.agent.get() else { return };
        let state = &mut *self.shared.state();
        let now = state.now();
        let queue = state.agent_turns.0.entry(agent).or_insert_with(|| Queue {
            turns: FIRST_TURNS,
            running: 0,
            users: 0,
            blocked_through: 0,
            last_number: 0,
            waiting: Waiters::default(),
            lost_at: now,
            succeeded_at: now,
            refused_at: None,
        });
        queue.turns = (queue.turns.min(queue.most_turns()) - 1.0).max(FEWEST_TURNS);
        queue.lost_at = now;
        self.place.take().into_iter().for_each(|place| queue.leave(place));
        self.join(state, agent);
    }

    #[inline]
    pub fn note_success(&self) {
        if self.agent.get().is_some() {
            self.with_queue(|queue, now| {
                if queue.turns < queue.most_turns() {
                    queue.turns += TURNS_FOR_A_SUCCESS;
                }
                queue.succeeded_at = now;
            });
        }
    }

    fn with_queue<T>(&self, act: impl FnOnce(&mut Queue, Time) -> T) -> Option<T> {
        let state = &mut *self.shared.state();
        let now = state.now();
        state.agent_turns.0.get_mut(&self.agent.get()?).map(|queue| act(queue, now))
    }

    pub fn is_waiting(&self) -> bool {
        let Some(place) = self.place.get() else { return false };
        self.with_queue(|queue, _| queue.waiting.get_mut(&place).is_some()) == Some(true)
    }

    /// Fails with the reason that the request is to end without its turn.
    pub async fn wait(
        &self,
        max_wait: Duration,
        has_low_priority: bool,
        is_wanted: impl Fn() -> bool,
    ) -> Result<(), Abort> {
        let (Some(agent), Some(place)) = (self.agent.get(), self.place.get()) else {
            return Ok(());
        };
        self.shared.state().replication.count("waited_for_agent_turn");
        self.with_queue(|queue, _| {
            queue.waiting.remove(&place).map(|it| queue.waiting.insert(place, has_low_priority, it))
        });
        let (since, mut has_met_standstill) = (self.shared.state().now(), false);
        let standstill = self.shared.state().standstill();
        loop {
            let has_come = self.shared.within(POLL, |state, waker| {
                let now = state.now();
                let queue = state.agent_turns.0.get_mut(&agent).expect("it outlasts its users");
                queue.admit_waiters(now);
                let waiting = queue.waiting.get_mut(&place).map(|it| *it = Some(waker.clone()));
                waiting.is_none().then_some(())
            });
            if has_come.await.is_some() {
                return Ok(());
            } else if !is_wanted() {
                return Err(Abort::Canceled);
            }
            let is_refused = self.with_queue(|queue, now| {
                has_met_standstill |= now - queue.succeeded_at > standstill;
                let is_refusing = queue.refused_at.is_some_and(|at| now - at < max_wait);
                let limit = max_wait / if is_refusing { OVERLOAD_WAIT_DIVISOR } else { 1 };
                let is_refused = !has_met_standstill && now - since >= limit;
                queue.refused_at = is_refused.then_some(now).or(queue.refused_at);
                is_refused
            });
            if is_refused == Some(true) {
                self.shared.state().replication.count("refused_for_agent_turn");
                return Err(Abort::Overloaded(agent));
            }
        }
    }
}

impl Drop for AgentTurn<'_> {
    #[inline]
    fn drop(&mut self) {
        if let Some(place) = self.place.get() {
            self.with_queue(|queue, now| {
                queue.leave(place);
                queue.admit_waiters(now);
            });
        }
    }
}
