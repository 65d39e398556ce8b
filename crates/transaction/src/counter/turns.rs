//! Makes the holders of an escrow lock commit in the order of the numbers that they draw under it.
//!
//! In PostgreSQL an update keeps others out until its commit. So an account's entries appear in the order
//! of their ids, and a reader that asks for those above the last that it has seen misses none.
//!
//! Here one that has added to a row takes the row's *turn* before it draws. That is a second, exclusive
//! lock, which it keeps to its end. So those that draw queue, and those that only add still share the row.
//! To make the escrow lock itself exclusive would deadlock any two of its holders.
//!
//! Whole transactions that queue for a turn make it hot, as they would a row. They then commit in groups, which
//! share the turn, or lend it to an agent; see `last_agent::group`. The row itself stays in escrow.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{PartitionId, Replication, Time};
use shardline_store::Space;

use super::adders::Upgrade;
use super::new_locks::Review;
use super::owner::Counters;
use crate::ids::{AttemptId, Key, LOANS};
use crate::locks::{Grant, IfBlocked, LockMode, Target};
use crate::message::{HotRows, Op};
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

/// The row that a key is the turn of, if any.
pub(crate) fn row_of_turn(key: &Key) -> Option<Key> {
    let (space, row) =
        key.bytes().get(PREFIX.len()..).filter(|_| is_turn(key))?.split_first_chunk()?;
    Some(Key::new(Space(u32::from_be_bytes(*space)), row))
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

    /// For a branch that is about to draw. An addition does not keep its row hot, unless a turn will not do.
    fn keep_needed_rows_hot(&mut self, node: &Replication, attempt: AttemptId) {
        let Counters { upgraded, needed_alone, .. } = &self.counters;
        let is_needed =
            |row: &Key| [upgraded, needed_alone].iter().any(|it| it.contains(row, node.now()));
        if self.branches[&attempt].speculative_reads().any(|it| is_needed(it.start())) {
            self.keep_added_rows_hot(node, attempt);
        }
    }

    /// For a wait that is part of a cycle through an advisory lock. If it is for a turn, the same cycle would
    /// form again and again, and each takes a second to break.
    pub fn note_cycle_through_advisory_lock(&mut self, waiter: AttemptId, now: Time) {
        let turn = self.locks.wanted_by(waiter).map(|it| it.0).filter(|it| is_turn(it.start()));
        let Some(turn) = turn else { return };
        let mut held = self.locks.targets_of(waiter).map(Target::start);
        if let Some(row) = held.find(|row| turn_of(row) == *turn) {
            self.counters.upgraded.note(row, true, now);
        }
    }

    /// The same, if the waiter needs a row that both have added to. In PostgreSQL only one could have.
    pub fn note_adders_in_cycle(&mut self, [waiter, holder]: [AttemptId; 2], now: Time) {
        let Some((wanted, _)) = self.locks.wanted_by(waiter) else { return };
        let added = self.locks.held_by(holder).filter(|it| it.1 == LockMode::Escrow);
        for row in added.map(|it| it.0.start()).filter(|row| wanted.contains(row)) {
            if self.locks.mode_of(waiter, row) == Some(LockMode::Escrow) {
                self.counters.upgraded.note(row, true, now);
            }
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
            let due = Vec::from_iter(due.map(|(&id, it)| (id, it.may_write())));
            let hot_rows = attempt.policy.hot_rows;
            let takes_escrow =
                hot_rows != HotRows::SpeculateWithoutEscrow && !attempt.is_snapshot();
            (due, takes_escrow, hot_rows.are_locked())
        })?;
        if !takes_escrow {
            return Ok(());
        }
        // A block cannot be run again after a deadlock. A partition that it has only read seldom has a turn.
        let (in_order, at_once): (Vec<_>, Vec<_>) = (due.into_iter())
            .chain(self.here().map(|it| (it, true)))
            .partition(|&(_, writes)| writes && keeps_order);
        let take = |(id, _)| self.do_op(id, Upgrade::Turns.op(self.lock_timeout()));
        let calls = Vec::from_iter(at_once.into_iter().map(take));
        let mut result =
            self.take_turns_in_order(in_order.into_iter().map(|it| it.0).collect()).await;
        // All are awaited, since the job may catch a timeout and go on.
        for call in calls {
            result = result.and(call.done().await);
        }
        result?;
        self.with_attempt(|attempt, _| {
            let all = attempt.participants.iter().map(|(&id, it)| (id, (self.attempt, it.ops)));
            done.borrow_mut().extend(all);
        })?;
        are_due.set(job_adds.get());
        Ok(())
    }

    /// All go by the partitions' numbers. But another may have drawn between two additions, and so have its
    /// turns in their order. In a deadlock, this gives back those that it has just taken, and waits without them.
    async fn take_turns_in_order(&self, mut partitions: Vec<PartitionId>) -> Result<(), Abort> {
        partitions.sort_unstable();
        let mut next = 0;
        while let Some(&partition) = partitions.get(next) {
            let kind = if next == 0 { Upgrade::Turns } else { Upgrade::MoreTurns };
            match self.do_op(partition, kind.op(self.lock_timeout())).done().await {
                Ok(()) => next += 1,
                Err(Abort::LockTimeout) if next > 0 => {
                    self.shared.state().replication.count("turns_given_back");
                    for &earlier in &partitions[..next] {
                        self.do_op(earlier, Op::Unlock).done().await?;
                    }
                    partitions.rotate_left(std::mem::take(&mut next));
                }
                Err(why) => return Err(why),
            }
        }
        Ok(())
    }

    /// With `gives_way` it times out rather than be in a deadlock. `Op::Unlock` can undo it.
    pub(super) async fn take_turns_here(
        &self,
        timeout: Option<Duration>,
        gives_way: bool,
    ) -> Result<(), Abort> {
        let schema = self.shared.state().engine.schema_space();
        let (mut rows, hot_rows) = self.with_primary(|primary, node| {
            primary.keep_needed_rows_hot(node, self.attempt);
            let hot_rows = primary.branch(self.attempt).policy.hot_rows;
            (primary.rows_to_review(self.attempt, Review::Turns, schema), hot_rows)
        })?;
        rows.retain(|(_, mode)| *mode == LockMode::Escrow);
        rows.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        let turns = Vec::from_iter(rows.iter().map(|(row, _)| turn_of(row)));
        let awaited = self.with_primary(|primary, node| {
            let is_taken =
                |turn: &Target| primary.locks.writers_of(turn).any(|it| it != self.attempt);
            let mut pairs = rows.into_iter().zip(&turns);
            let ((row, _), _) = pairs.find(|(_, turn)| is_taken(turn))?;
            node.count("turn_to_draw_awaited");
            Some(row)
        })?;
        let locked = match hot_rows.are_locked() {
            true => self.lock_all(turns, Mode::Exclusive, timeout, gives_way).await,
            false => self.take_or_skip_turns(turns, timeout).await,
        };
        self.with_primary(|primary, node| match (locked, awaited) {
            (Ok(()), _) => primary.end_review(self.attempt, Review::Turns),
            // One that speculates soon leaves the turn to an agent. Exclusive locks would wait for an idle block.
            (Err(Abort::Deadlock), Some(row))
                if hot_rows.are_locked() && !primary.has_idle_adder(node, &row) =>
            {
                primary.counters.upgraded.note(&row, true, node.now())
            }
            (Err(_), _) => {}
        })?;
        locked
    }

    /// For a whole transaction. It leaves a hot turn, and any after that, to its last agent.
    async fn take_or_skip_turns(
        &self,
        turns: Vec<Target>,
        timeout: Option<Duration>,
    ) -> Result<(), Abort> {
        for turn in &turns {
            let skips = |primary: &mut Primary, node: &mut Replication| {
                match primary.speculates(node, self.attempt, turn, Mode::Exclusive, timeout) {
                    // The draw sees to that.
                    Err(Abort::Postponed) => Ok(true),
                    skips => skips,
                }
            };
            while !self.with_primary(skips)??
                && self.request_lock(turn, LockMode::Exclusive, IfBlocked::Queue)? == Grant::Queued
            {
                self.with_primary(|it, node| it.hot_keys.count_conflict(turn.start(), node))?;
                let wait =
                    async |left| self.wait_for_lock(left, Primary::had_better_speculate).await;
                if Box::pin(self.within_limit(turn, timeout, wait)).await? {
                    break;
                }
            }
        }
        Ok(())
    }
}
