//! Makes the holders of an escrow lock commit in the order of the numbers that they draw under it.
//!
//! In PostgreSQL an update keeps others out until its commit. So an account's entries appear in the order
//! of their ids, and a reader that asks for those above the last that it has seen misses none.
//!
//! Here one that has added to a row takes the row's *turn* before it draws. That is a second, exclusive
//! lock, which it keeps to its end. So those that draw queue, and those that only add still share the row.
//! To make the escrow lock itself exclusive would deadlock any two of its holders.
//!
//! Whole transactions that queue for a turn make its row hot. They then commit in groups, which hold the
//! row alone; see `last_agent::group`.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{PartitionId, Time};

use super::adders::Upgrade;
use super::new_locks::Review;
use crate::ids::{AttemptId, Key, LOANS};
use crate::locks::{Grant, IfBlocked, LockMode, Target};
use crate::message::HotRows;
use crate::participant::primary::Primary;
use crate::{Abort, Mode, Txn};

/// Turns are beside the names of borrowed rows, which begin with a partition's number.
const PREFIX: [u8; 4] = u32::MAX.to_be_bytes();

pub(crate) fn turn_of(row: &Key) -> Target {
    Target::Key(Key::new(LOANS, &[&PREFIX, row.packed()].concat()))
}

pub(crate) fn is_turn(key: &Key) -> bool {
    key.space() == LOANS && key.bytes().starts_with(&PREFIX)
}

/// An attempt's part.
#[derive(Default)]
pub(super) struct Turns {
    /// Whether it may have escrow locks without their turns.
    are_due: Cell<bool>,
    /// Whether the running job may yet take more.
    job_adds: Cell<bool>,
    /// How many ops each participant had been given when it last took its turns.
    done: RefCell<FxHashMap<PartitionId, (AttemptId, u32)>>,
}

impl Turns {
    pub fn expect_additions(&self) {
        self.are_due.set(true);
        self.job_adds.set(true);
    }

    pub fn end_job(&self) {
        self.job_adds.set(false);
    }
}

impl Primary {
    /// Before a request for a row that the branch may have added to. One that has the turn and then needs
    /// the exact value waits for the other holders, who may be waiting for the turn. So additions to such a
    /// row take an exclusive lock at once, for as long as that goes on.
    pub fn note_use_after_turn(&mut self, attempt: AttemptId, row: &Key, mode: Mode, now: Time) {
        if (mode == Mode::Shared || mode.is_exclusive())
            && let Some(held) = self.locks.mode_of(attempt, row)
        {
            let has_turn = || self.locks.mode_of(attempt, turn_of(row).start()).is_some();
            self.counters.upgraded.note(row, held == LockMode::Escrow && has_turn(), now);
        }
    }
}

impl Txn {
    /// Before a draw.
    pub(super) async fn take_turns(&self) -> Result<(), Abort> {
        let Turns { are_due, job_adds, done } = &self.progress.exclusion.turns;
        // One that is about to upgrade its locks needs no turns.
        if !are_due.get() || self.upgrades_before_draws() {
            return Ok(());
        }
        let (due, takes_escrow, keeps_order) = self.with_attempt(|attempt, _| {
            let is_done = |id, ops| done.borrow().get(&id) == Some(&(self.attempt, ops));
            let due = attempt.participants.iter().filter(|&(&id, it)| !is_done(id, it.ops));
            let due = Vec::from_iter(due.map(|(&id, it)| (id, it.ops, it.may_write())));
            let hot_rows = attempt.policy.hot_rows;
            let takes_escrow =
                hot_rows != HotRows::SpeculateWithoutEscrow && !attempt.is_snapshot();
            (due, takes_escrow, hot_rows.are_locked())
        })?;
        if !takes_escrow {
            return Ok(());
        }
        let mut partitions = Vec::from_iter(due.iter().map(|&(id, _, writes)| (writes, id)));
        partitions.extend(self.here().map(|it| (true, it)));
        partitions.sort_unstable();
        // A block cannot be run again after a deadlock, so it takes its turns in one order, as all others do.
        let (mut calls, mut result) = (Vec::new(), Ok(()));
        for (writes, partition) in partitions {
            let call = self.do_op(partition, Upgrade::Turns.op(self.lock_timeout()));
            if !(writes && keeps_order) {
                calls.push(call);
            } else if let Err(why) = call.done().await {
                result = Err(why);
                break;
            }
        }
        // All are awaited, since the job may catch a timeout and go on.
        for call in calls {
            result = result.and(call.done().await);
        }
        result?;
        done.borrow_mut().extend(due.into_iter().map(|(id, ops, _)| (id, (self.attempt, ops + 1))));
        are_due.set(job_adds.get());
        Ok(())
    }

    pub(super) async fn take_turns_here(&self, timeout: Option<Duration>) -> Result<(), Abort> {
        let schema = self.shared.state().engine.schema_space();
        let mut rows = self.with_primary(|primary, node| {
            primary.keep_added_rows_hot(node, self.attempt);
            primary.rows_to_review(self.attempt, Review::Turns, schema)
        })?;
        rows.retain(|(_, mode)| *mode == LockMode::Escrow);
        rows.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        for (row, _) in rows {
            let turn = turn_of(&row);
            if self.request_lock(&turn, LockMode::Exclusive, IfBlocked::Refuse)? == Grant::Refused {
                self.with_primary(|primary, node| {
                    node.count("turn_to_draw_awaited");
                    if !primary.branch(self.attempt).policy.hot_rows.are_locked() {
                        primary.hot_keys.count_conflict(&row, node);
                    }
                })?;
                let locked = self.lock(turn, Mode::Exclusive, timeout).await;
                if locked == Err(Abort::Deadlock) {
                    self.with_primary(|it, node| {
                        it.counters.upgraded.note(&row, true, node.now())
                    })?;
                }
                locked?;
            }
        }
        self.with_primary(|primary, _| primary.end_review(self.attempt, Review::Turns))
    }
}
