//! Which of a partition's locks PostgreSQL would hold too.
//!
//! There, only writes, locking clauses and foreign keys lock rows. Here plain reads take locks as
//! well, and a scan locks the rows that it rejects. `SKIP LOCKED` and `NOWAIT` must wait for those,
//! and skip or fail only on a *row lock*:
//!
//! - a lock on one key in a mode that writes, unless a plain read took it in anticipation;
//! - a write, under whatever lock;
//! - whatever else the engine has declared to be one.
//!
//! This decides only between waiting and skipping, never what may be read, so it is not logged.

use std::collections::{BTreeMap, BTreeSet};

use shardline_store::Space;

use super::branch::Branch;
use super::primary::Primary;
use crate::ids::{AttemptId, Key};
use crate::locks::{LockMode, Target};

/// Beyond this many, all of a branch's locks in a space count as row locks, which bounds the memory.
const MOST_DECLARED: usize = 4096;

#[derive(Default)]
pub(crate) struct RowLocks {
    declared: BTreeMap<Key, LockMode>,
    overflowed: BTreeSet<Space>,
    anticipated: BTreeSet<Key>,
    /// The readers that this branch was waiting for when it gave way in a deadlock. All their locks
    /// count as row locks to it, or it would find that deadlock again at each row.
    pub gave_way_to: BTreeSet<AttemptId>,
}

impl RowLocks {
    pub fn declare(&mut self, key: Key, mode: LockMode) {
        if self.declared.len() < MOST_DECLARED {
            self.declared.entry(key).and_modify(|held| *held = held.join(mode)).or_insert(mode);
        } else {
            self.overflowed.insert(key.space());
        }
    }

    pub fn set_anticipated(&mut self, key: Key, is_anticipated: bool) {
        match is_anticipated && self.anticipated.len() < MOST_DECLARED {
            true => self.anticipated.insert(key),
            false => self.anticipated.remove(&key),
        };
    }

    fn conflict_with(&self, target: &Target, mode: LockMode) -> bool {
        let following = self.declared.range(target.start()..);
        let mut within = following.take_while(|(key, _)| target.contains(key));
        self.overflowed.contains(&target.start().space())
            || within.any(|(_, held)| held.conflicts_with(mode))
    }
}

impl Branch {
    /// Whether a lock that it holds or wants is a row lock, whatever it has written or declared.
    fn is_for_writing(&self, lock: Option<&Key>, mode: LockMode) -> bool {
        !mode.access().is_read()
            && match lock {
                Some(key) => self.row_locks.as_ref().is_none_or(|it| !it.anticipated.contains(key)),
                // Its writes can no longer be listed.
                None => self.is_sealed(),
            }
    }

    fn has_row_lock_against(&self, target: &Target, mode: LockMode) -> bool {
        let has_written = match target {
            Target::Key(key) => self.writes.get(key).is_some(),
            Target::Range(range) => self.writes.keys_in(&range.0, &range.1).next().is_some(),
        };
        has_written || self.row_locks.as_ref().is_some_and(|it| it.conflict_with(target, mode))
    }
}

impl Primary {
    /// Whether another branch holds a row lock that conflicts with a request.
    pub fn is_row_lock_held(&self, asker: AttemptId, target: &Target, mode: LockMode) -> bool {
        let own = self.branches[&asker].row_locks.as_ref();
        self.locks.held_against(asker, target, mode).any(|(holder, key, held)| {
            own.is_some_and(|it| it.gave_way_to.contains(&holder))
                || self.branches.get(&holder).is_none_or(|branch| {
                    branch.is_for_writing(key, held) || branch.has_row_lock_against(target, mode)
                })
        })
    }

    /// Whether another is queued for a row lock. In PostgreSQL no reader would have delayed it, so the
    /// workers of a queue each wait for a row of their own, and not behind each other.
    pub fn is_row_lock_wanted(&self, target: &Target) -> bool {
        self.locks.key_waiters(target).any(|(waiter, key, wanted)| {
            self.branches.get(&waiter).is_some_and(|it| it.is_for_writing(Some(key), wanted))
        })
    }

    pub fn waits_for_row_lock(&self, waiter: AttemptId) -> bool {
        let wanted = self.locks.wanted_by(waiter);
        wanted.is_some_and(|(target, mode)| self.is_row_lock_held(waiter, target, mode))
    }
}
