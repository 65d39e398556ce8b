//! What an attempt and its branches keep for a last agent's commit.

use crate::Halt;
use crate::coordinator::attempt::{Attempt, Phase};
use crate::ids::AttemptId;
use crate::ids::Key;
use crate::locks::Owner;
use crate::participant::branch::Branch;
use crate::state::State;

/// How a delegated attempt has ended.
pub(crate) enum Verdict {
    Committed(Vec<u8>),
    Declined(Halt),
    Unknown,
}

/// An attempt's part.
#[derive(Default)]
pub(crate) struct Handover {
    has_speculated: bool,
    has_held_up_older: bool,
    is_postponed: bool,
    /// The counter at whose draw its first run has stopped.
    pub(super) stopped_at: Option<u64>,
    /// See `Txn::remember`.
    pub(super) memo: Vec<(u64, i64)>,
    pub(super) verdict: Option<Verdict>,
}

impl Attempt {
    /// Whether any participant has said that it speculates, or it has begun a last-agent commit.
    pub fn has_speculated(&self) -> bool {
        self.rare().is_some_and(|it| it.last_agent.has_speculated)
    }

    /// Returns whether this participant is the first.
    pub fn note_speculation(&mut self) -> bool {
        !std::mem::replace(&mut self.make_rare().last_agent.has_speculated, true)
    }

    /// Whether any of its first run has been left to the agent, so that only the second can count.
    pub fn is_postponed(&self) -> bool {
        self.rare().is_some_and(|it| it.last_agent.is_postponed)
    }

    pub fn note_postponement(&mut self) {
        self.make_rare().last_agent.is_postponed = true;
    }

    /// Whether an older transaction's deadlock probe has reached it.
    pub fn has_held_up_older(&self) -> bool {
        self.rare().is_some_and(|it| it.last_agent.has_held_up_older)
    }

    pub fn note_waiter(&mut self, waiter: Owner) {
        if waiter.age < self.age {
            self.make_rare().last_agent.has_held_up_older = true;
        }
    }

    pub fn conclude(&mut self, verdict: Verdict) {
        if matches!(self.phase, Phase::Delegated(_)) {
            self.make_rare().last_agent.verdict.get_or_insert(verdict);
            self.wake();
        }
    }
}

impl State {
    /// Whether any of an attempt's branches has, the one at its coordinator included.
    pub fn has_speculated(&self, id: AttemptId) -> bool {
        self.attempts.get(&id).is_some_and(|attempt| {
            let own = || self.primaries.get(&attempt.coordinator?)?.branches.get(&id);
            attempt.has_speculated() || own().is_some_and(|it| it.is_speculative())
        })
    }
}

/// A branch's part.
#[derive(Default)]
pub(crate) struct AgentRole {
    pub(super) lent: Vec<Key>,
    pub(super) is_deciding: bool,
    pub(super) is_of_group: bool,
}

impl Branch {
    /// The keys that it has prepared to lend.
    pub fn lent(&self) -> &[Key] {
        self.rare().map_or(&[], |it| &it.last_agent.lent)
    }

    /// Whether it holds a group's late keys.
    pub(super) fn is_of_group(&self) -> bool {
        self.rare().is_some_and(|it| it.last_agent.is_of_group)
    }

    /// For a new primary.
    pub fn restore_loan(&mut self, key: Key) {
        self.make_rare().last_agent.lent.push(key);
    }

    /// Whether it is at a last agent that has been handed the decision.
    pub fn is_deciding(&self) -> bool {
        self.rare().is_some_and(|it| it.last_agent.is_deciding)
    }
}
