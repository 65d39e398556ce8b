//! A transaction that has begun, and finds a crowd at a row's lock, waits for that row's turn where it is.
//!
//! Each waiter in a lock's queue probes for deadlocks again and again, through the others, so thousands of them
//! take all of their nodes' time. One that waits for a turn sends nothing, and is refused if that takes too long.
//!
//! - It keeps its earlier locks. If another waits for one of those, that one's probe lets it into the lock's
//!   queue at once. So it holds nobody up, and no deadlock is hidden.
//! - A block names no row beforehand, so its first statement takes its turn here as soon as the row is in demand.
//! - A block that has shown results is refused only once many such blocks have given up their waits. Until
//!   then a refusal would throw away work that its client is content to wait for.
//! - A turn ends with the grant, since a block's client may think for long.

use std::time::Duration;

use scopeguard::{ScopeGuard, defer, guard};

use super::row_turns::Turn;
use crate::ids::Key;
use crate::locks::{Owner, Target};
use crate::participant::primary::Primary;
use crate::timeouts::POLL;
use crate::{Abort, FIRST_ENGINE_SPACE, Mode, Txn};

/// So many that wait for one lock are a crowd.
const LONG_LOCK_QUEUE: usize = 32;
/// Only a longer queue refuses. Each holds its row for round trips, so a few may wait long.
const PATIENT: usize = 128;
/// So many that give up show that a queue is longer than its clients' patience.
const MANY_GIVEN_UP: u32 = 32;

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Newcomer {
    /// A block's first statement, with no lock here.
    Block,
    Other,
}

fn hash_of(row: &Key) -> u32 {
    std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, row) as u32
}

impl Primary {
    /// Whether a block's first statement has no lock here, and would queue for this one.
    fn is_new_block_in_crowd(&self, txn: &Txn, target: &Target, mode: Mode) -> bool {
        let (attempt, branch) = (txn.attempt, &self.branches[&txn.attempt]);
        branch.is_block()
            && branch.policy.is_cheap_to_retry
            && self.locks.holds_nothing(attempt)
            && self.locks.would_queue(Owner { age: branch.age, attempt }, target, mode.into())
    }
}

impl Txn {
    /// Whether it is to take a turn before it asks for this lock, and as what.
    #[inline]
    pub(crate) fn needs_turn_at(&self, target: &Target, mode: Mode) -> Option<Newcomer> {
        let is_row = mode.is_exclusive() && matches!(target, Target::Key(_));
        let has_waiters = is_row && self.with_primary(|it, _| it.locks.has_waiters()) == Ok(true);
        has_waiters.then(|| self.needs_turn_among_waiters(target, mode))?
    }

    #[inline(never)]
    fn needs_turn_among_waiters(&self, target: &Target, mode: Mode) -> Option<Newcomer> {
        let (row, timeout) = (target.start(), self.lock_timeout.get());
        if self.with_branch(|it| it.skips_locked_rows()).ok()? {
            return None;
        }
        let is_new = |it: &Primary| it.is_new_block_in_crowd(self, target, mode);
        if timeout.is_none() && self.with_primary(|it, _| is_new(it)).ok()? {
            return Some(Newcomer::Block);
        }
        // A short timeout bounds the crowd by itself. A last agent's run has others' rows with it,
        // and a block that holds a busy row has a crowd behind it.
        if timeout.is_some_and(|it| it <= 2 * self.max_wait())
            || self.rerun.is_some()
            || self.with_branch(|it| it.policy.holds_busy_row).ok()?
            || row.space() < FIRST_ENGINE_SPACE
        {
            return None;
        }
        let least = match self.shared.state().row_turns.has_queue(hash_of(row)) {
            true => 1,
            false => LONG_LOCK_QUEUE,
        };
        let is_crowded = self.with_primary(|it, _| {
            it.locks.key_waiters(target).nth(least - 1).is_some()
                && it.locks.mode_of(self.attempt, row).is_none()
        });
        is_crowded.ok()?.then_some(Newcomer::Other)
    }

    fn max_wait(&self) -> Duration {
        self.shared.state().long_turns.max_wait.max(POLL)
    }

    /// What it waits comes off the lock's `timeout`. It may go on without a turn.
    pub(crate) async fn take_turn_at(
        &self,
        (row, newcomer): (&Key, Newcomer),
        timeout: &mut Option<Duration>,
    ) -> Result<Option<Turn<'_>>, Abort> {
        let turn = Turn::new(&self.shared, hash_of(row), self.with_branch(|it| it.age)?);
        let (branch, since) = ((self.attempt, self.partition()), self.shared.state().now());
        turn.let_in_if_awaited(branch);
        defer! { self.shared.state().row_turns.forget_branch(branch) }
        let may_wait = || self.with_branch(|it| !it.is_interrupted());
        // One that has begun may hold what others need.
        let is_low = || newcomer == Newcomer::Block && self.has_low_priority();
        let has_shown = self.with_branch(|it| it.is_block() && !it.policy.is_cheap_to_retry)?;
        let gives_up = guard((), |()| _ = has_shown.then(|| turn.note_giving_up()));
        let has_come = loop {
            if turn.wait(self.max_wait(), is_low, || may_wait() == Ok(true)).await {
                break true;
            } else if !may_wait()? {
                break false;
            } else if turn.others_waiting() > PATIENT
                && !turn.has_met_standstill()
                && (!has_shown || turn.given_up() >= MANY_GIVEN_UP)
            {
                turn.note_refusal();
                let state = &mut *self.shared.state();
                state
                    .attempts
                    .get_mut(&self.attempt)
                    .into_iter()
                    .for_each(|it| it.snapshot.is_refused = true);
                return Err(Abort::Overloaded(self.partition()));
            } else if timeout.is_some() {
                break false;
            }
        };
        ScopeGuard::into_inner(gives_up);
        let waited = self.shared.state().now() - since;
        *timeout = timeout.map(|it| it.saturating_sub(waited).max(POLL));
        Ok(has_come.then_some(turn))
    }

    /// A wait for this row's lock has ended in a grant or a deadlock, with a turn or without.
    pub(crate) fn note_movement_at(&self, row: &Key) {
        let state = &mut *self.shared.state();
        let now = state.now();
        state.row_turns.note_movement(hash_of(row), now);
    }
}
