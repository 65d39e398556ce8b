//! Keeps a block that has only added to a row, and then stays open, from holding up others' additions.
//!
//! A last agent takes a hot row alone even for an addition, and so does a retry that has given up escrow. Both
//! would wait for as long as the block's client likes. So beside such a block they take escrow locks after all.

use std::time::Duration;

use shardline_replication::{Replication, Time};

use super::turns::turn_of;
use crate::ids::{AttemptId, Key};
use crate::locks::{Grant, IfBlocked, LockMode, Target};
use crate::message::HotRows;
use crate::participant::primary::Primary;
use crate::timeouts::commit_time;
use crate::{Abort, Txn};

/// Holders are in the order granted, so one that stays is soon among the first.
const HOLDERS_SEARCHED: usize = 8;

impl Primary {
    /// Whether a block has an escrow lock on a row, and its last step here is old.
    fn has_old_adder(&self, row: &Key, is_old: impl Fn(Time) -> bool) -> bool {
        let holders = self.locks.holders(row, LockMode::Escrow).take(HOLDERS_SEARCHED);
        holders.map(|it| &self.branches[&it]).any(|it| it.is_block() && is_old(it.since))
    }

    pub(super) fn has_idle_adder(&self, node: &Replication, row: &Key) -> bool {
        self.has_old_adder(row, |since| node.now() - since > commit_time(node))
    }

    /// Whether a waiter has waited behind such a block for longer than a commit takes.
    fn waits_for_idle_adder(&self, attempt: AttemptId) -> bool {
        let wait = self.branches[&attempt].wait.as_ref().filter(|_| self.locks.yields(attempt));
        matches!((wait, self.locks.wanted_by(attempt)), (Some(wait), Some((Target::Key(row), _)))
            if self.has_old_adder(row, |since| since <= wait.since))
    }

    /// For a waiter that only adds. Its next attempt takes escrow locks again.
    pub fn had_better_add_in_escrow(&self, attempt: AttemptId) -> bool {
        self.branches[&attempt].policy.hot_rows == HotRows::SpeculateWithoutEscrow
            && self.waits_for_idle_adder(attempt)
    }

    /// Before an addition, while some row or turn is hot, or by an attempt that has given up escrow. That one
    /// diverges beside such a block.
    pub fn may_speculate_on_addition(
        &mut self,
        node: &Replication,
        hot_rows: HotRows,
        row: &Key,
    ) -> Result<bool, Abort> {
        let is_held = self.has_idle_adder(node, row);
        if hot_rows == HotRows::SpeculateWithoutEscrow {
            (!is_held).then_some(()).ok_or(Abort::Diverged)?;
            if self.hot_keys.is_hot(turn_of(row).start()) {
                self.counters.needed_alone.note(row, true, node.now());
            }
        }
        Ok(!is_held)
    }
}

impl Txn {
    /// Takes a lock that a first run has gone without. If that run only `adds` to the row, it returns false
    /// rather than wait for such a block.
    pub(crate) async fn lock_skipped(
        &self,
        (target, adds): (&Target, bool),
        mode: LockMode,
        timeout: Option<Duration>,
    ) -> Result<bool, Abort> {
        let lock = async |left| {
            self.note_observation();
            if self.request_lock(target, mode, IfBlocked::Queue)? != Grant::Queued {
                return Ok(true);
            }
            let leaves = |primary: &Primary, attempt| adds && primary.waits_for_idle_adder(attempt);
            Box::pin(self.wait_for_lock(left, leaves)).await
        };
        self.within_limit(target, timeout, lock).await
    }
}
