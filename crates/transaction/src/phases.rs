//! Where a request's time goes at its coordinator. The answer carries this back to the gateway.
//!
//! The clock is that of the shard's turns. So work that needs no wait takes no time of its own, and
//! counts towards the wait that follows it.

use serde::{Deserialize, Serialize};
use shardline_replication::Time;

use crate::ids::AttemptId;
use crate::state::{Shared, State};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Phase {
    /// Until the coordinator starts it: its queue of tasks, and the turns at its first row.
    Turn,
    /// Attempts that were aborted, and the pauses after them.
    Retries,
    /// Waiting for locks, in any partition.
    Locks,
    /// Running statements, and waiting for other partitions' results.
    Execution,
    /// Waiting for the other partitions' votes, which they log and replicate first.
    Prepare,
    /// Waiting for a hot row's partition to decide.
    LastAgent,
    /// Waiting for the change feed's order, a snapshot's cut, or the archive.
    Held,
    /// Until the decision is on both disks, or what it read is confirmed.
    Commit,
}

impl Phase {
    pub const ALL: [Phase; 8] = {
        use Phase::*;
        [Turn, Retries, Locks, Execution, Prepare, LastAgent, Held, Commit]
    };

    pub fn name(self) -> &'static str {
        match self {
            Phase::Turn => "turn",
            Phase::Retries => "retries",
            Phase::Locks => "locks",
            Phase::Execution => "execution",
            Phase::Prepare => "prepare",
            Phase::LastAgent => "last_agent",
            Phase::Held => "held",
            Phase::Commit => "commit",
        }
    }
}

/// Since cluster version 6.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Phases {
    /// A bit for each phase that took any time.
    taken: u8,
    /// Whether the answer left before the commit was durable, and so could not time it; see `net::direct`.
    pub lacks_commit: bool,
    micros: [u32; Phase::ALL.len()],
}

impl Phases {
    #[inline]
    pub fn add(&mut self, phase: Phase, micros: u64) {
        let own = &mut self.micros[phase as usize];
        *own = own.saturating_add(micros.try_into().unwrap_or(u32::MAX));
        self.taken |= u8::from(micros > 0) << phase as u8;
    }

    /// Adds a span of which `locked` was spent waiting for locks. Partitions wait side by side, so
    /// that may be the longer of the two.
    pub fn add_with_locks(&mut self, phase: Phase, micros: u64, locked: u64) {
        self.add(Phase::Locks, locked.min(micros));
        self.add(phase, micros.saturating_sub(locked));
    }

    #[inline]
    pub fn add_all(&mut self, other: &Phases) {
        other.iter().for_each(|(phase, micros)| self.add(phase, micros.into()));
        self.lacks_commit |= other.lacks_commit;
    }

    pub fn since(&self, earlier: &Phases) -> Phases {
        let mut later = Phases { lacks_commit: self.lacks_commit, ..Phases::default() };
        for (phase, micros) in self.iter() {
            later.add(phase, micros.saturating_sub(earlier.micros[phase as usize]).into());
        }
        later
    }

    #[inline]
    pub fn has(&self, phase: Phase) -> bool {
        self.taken >> phase as u8 & 1 == 1
    }

    /// Those that took any time, each with its microseconds.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (Phase, u32)> {
        Phases::among(self.taken).map(|phase| (phase, self.micros[phase as usize]))
    }

    #[inline]
    pub(crate) fn bits(&self) -> u8 {
        self.taken
    }

    #[inline]
    pub(crate) fn among(mut bits: u8) -> impl Iterator<Item = Phase> {
        std::iter::from_fn(move || {
            let phase = *Phase::ALL.get(bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(phase)
        })
    }
}

/// Deals a request's time out to its phases, each as it ends.
#[derive(Clone, Copy)]
pub(crate) struct Stopwatch {
    pub phases: Phases,
    since: Time,
}

impl Stopwatch {
    #[inline]
    pub fn new(since: Time) -> Stopwatch {
        Stopwatch { phases: Phases::default(), since }
    }

    #[inline]
    pub fn end(&mut self, phase: Phase, now: Time) {
        if now > self.since {
            self.phases.add(phase, now.0 - self.since.0);
            self.since = now;
        }
    }

    /// Ends a phase in which an attempt may have waited for locks.
    #[inline]
    pub fn end_attempts(&mut self, phase: Phase, shared: &Shared, attempt: AttemptId) {
        let state = &mut *shared.state();
        let now = state.now();
        if now > self.since {
            self.phases.add_with_locks(phase, now.0 - self.since.0, state.take_lock_wait(attempt));
            self.since = now;
        }
    }
}

impl State {
    /// For how many microseconds an attempt has waited for locks since the last call.
    pub fn take_lock_wait(&mut self, attempt: AttemptId) -> u64 {
        self.attempts.get_mut(&attempt).map_or(0, |it| std::mem::take(&mut it.lock_wait_micros))
    }
}
