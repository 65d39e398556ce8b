//! Which of a partition's locks PostgreSQL would hold too.
//!
//! There, only writes, locking clauses and foreign keys lock rows. Here plain reads take locks as
//! well, and a scan locks the rows that it rejects. `SKIP LOCKED` and `NOWAIT` must wait for those,
//! and skip or fail only on a *row lock*:
//!
//! - a lock on one key in a mode that writes, unless a read took it in anticipation;
//! - a write, under whatever lock;
//! - whatever else the engine has declared to be one.
//!
//! Where a branch's row locks cannot all be listed, `SKIP LOCKED` waits and `NOWAIT` fails, so that
//! neither silently leaves out a row.
//!
//! This decides only between waiting and skipping, never what may be read, so a prepare does not log it.

use std::collections::{BTreeMap, BTreeSet};

use shardline_store::Space;

use super::branch::Branch;
use super::primary::Primary;
use crate::FIRST_ENGINE_SPACE;
use crate::ids::{AttemptId, Key};
use crate::locks::{LockMode, Target};

/// Bounds the memory, since one range lock may stand for any number of rows.
const MOST_DECLARED: usize = 4096;

/// Since cluster version 6 a move carries them.
#[derive(Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct RowLocks {
    /// Whether a locking clause has looked for rows here, even in vain.
    pub has_clause: bool,
    /// Most branches declare only the parent of one new row.
    first: Option<(Key, LockMode)>,
    declared: BTreeMap<Key, LockMode>,
    overflowed: BTreeSet<Space>,
    /// Each has its own entry in the lock table, so these need no bound.
    pub anticipated: BTreeSet<Key>,
    /// The readers that this branch was waiting for when it gave way in a deadlock. All their locks
    /// count as row locks to it, or it would find that deadlock again at each row.
    pub gave_way_to: BTreeSet<AttemptId>,
    /// See `Txn::reserve_first`.
    pub reserved: BTreeSet<Key>,
}

impl RowLocks {
    pub fn declare(&mut self, key: Key, mode: LockMode) {
        if mode.is_exclusive() && self.anticipated.remove(&key) {
            return;
        }
        if self.first.is_none() {
            self.first = Some((key, mode));
        } else if self.declared.len() < MOST_DECLARED {
            self.declared.entry(key).and_modify(|held| *held = held.join(mode)).or_insert(mode);
        } else {
            self.overflowed.insert(key.space());
        }
    }

    fn conflict_with(&self, target: &Target, mode: LockMode) -> bool {
        let following = self.declared.range(target.start()..);
        let mut within = following.take_while(|(key, _)| target.contains(key));
        self.first
            .as_ref()
            .is_some_and(|(key, held)| target.contains(key) && held.conflicts_with(mode))
            || within.any(|(_, held)| held.conflicts_with(mode))
    }
}

impl Branch {
    /// Whether a lock that it holds or wants is a row lock, whatever it has written or declared.
    fn is_for_writing(&self, lock: Option<&Key>, mode: LockMode) -> bool {
        let is_anticipated =
            |key| self.row_locks.as_ref().is_some_and(|it| it.anticipated.contains(key));
        !mode.access().is_read() && lock.is_some_and(|key| !is_anticipated(key))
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
    /// Whether two branches are of one transaction. An earlier attempt's locks linger after a failure,
    /// and are to be waited for, since nobody else has the rows.
    pub fn are_of_one_transaction(&self, one: AttemptId, other: AttemptId) -> bool {
        let age = |attempt| self.branches.get(&attempt).map(|it| it.age);
        age(one) == age(other)
    }

    /// Whether another branch holds a row lock that conflicts with a request.
    pub fn is_row_lock_held(&self, asker: AttemptId, target: &Target, mode: LockMode) -> bool {
        let own = self.branches[&asker].row_locks.as_ref();
        self.locks.held_against(asker, target, mode).any(|(holder, key, held)| {
            own.is_some_and(|it| it.gave_way_to.contains(&holder))
                || !self.are_of_one_transaction(asker, holder)
                    && self.branches.get(&holder).is_none_or(|branch| {
                        branch.is_for_writing(key, held)
                            || branch.has_row_lock_against(target, mode)
                    })
        })
    }

    /// Whether a conflicting lock may stand for row locks that are not listed: its branch has declared
    /// too many, or has sealed its writes.
    pub fn may_hide_row_lock(&self, asker: AttemptId, target: &Target, mode: LockMode) -> bool {
        let has_overflowed = |it: &RowLocks| it.overflowed.contains(&target.start().space());
        self.locks.held_against(asker, target, mode).any(|(holder, _, held)| {
            !self.are_of_one_transaction(asker, holder)
                && self.branches.get(&holder).is_some_and(|branch| {
                    !held.access().is_read() && branch.is_sealed()
                        || branch.row_locks.as_deref().is_some_and(has_overflowed)
                })
        })
    }

    /// Whether another is queued for a row lock. In PostgreSQL no reader would have delayed it, so the
    /// workers of a queue each wait for a row of their own, and not behind each other.
    pub fn is_row_lock_wanted(&self, asker: AttemptId, target: &Target) -> bool {
        self.locks.key_waiters(target).any(|(waiter, key, wanted)| {
            !self.are_of_one_transaction(asker, waiter)
                && self.branches.get(&waiter).is_some_and(|it| it.is_for_writing(Some(key), wanted))
        })
    }

    /// The rows that a branch has written under locks of their own, apart from its first so many.
    pub fn written_under_locks_from(&self, attempt: AttemptId, first: usize) -> Vec<Key> {
        let branch = &self.branches[&attempt];
        if branch.is_prepared() || branch.is_sealed() {
            return Vec::new();
        }
        let later = self.locks.targets_of(attempt).skip(first).take(MOST_DECLARED);
        let keys = later.filter(|it| matches!(it, Target::Key(_))).map(Target::start);
        let is_written = |key: &&Key| {
            key.space() >= FIRST_ENGINE_SPACE
                && self.locks.writer_of(key) == Some(attempt)
                && branch.writes.get(key).is_some()
        };
        keys.filter(is_written).cloned().collect()
    }

    /// Once those writes are undone, it keeps only what it needs for having read the rows. Its client
    /// may act on what it saw. `SKIP LOCKED` goes on skipping them, rather than wait.
    pub fn weaken_locks(&mut self, attempt: AttemptId, mut keys: Vec<Key>) {
        let branch = self.branch(attempt);
        keys.retain(|key| branch.writes.get(key).is_none());
        let declared = &mut branch.row_locks.get_or_insert_default().declared;
        keys.truncate(MOST_DECLARED.saturating_sub(declared.len()));
        keys.iter().for_each(|key| _ = declared.entry(key.clone()).or_insert(LockMode::Shared));
        let granted = self.locks.share_keys(attempt, &keys);
        self.wake_all(granted);
    }

    /// Whether PostgreSQL would hold none of a branch's locks.
    pub fn has_only_read(&self, attempt: AttemptId) -> bool {
        let branch = &self.branches[&attempt];
        branch.writes.is_empty()
            && branch.row_locks.as_ref().is_none_or(|it| it.first.is_none() && !it.has_clause)
            && self.locks.held_by(attempt).all(|(target, mode)| {
                let key = if let Target::Key(key) = target { Some(key) } else { None };
                target.start().space() >= FIRST_ENGINE_SPACE && !branch.is_for_writing(key, mode)
            })
    }

    pub fn waits_for_row_lock(&self, waiter: AttemptId) -> bool {
        let wanted = self.locks.wanted_by(waiter);
        wanted.is_some_and(|(target, mode)| self.is_row_lock_held(waiter, target, mode))
    }
}
