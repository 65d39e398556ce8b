//! Index entries that go with a split counter, such as a ledger's entries for its busiest account.
//!
//! They are stored at the counter's owner, and would take every payment there. But an entry that
//! allows duplicates is present just when its row is, so its insert need not look. A share therefore
//! holds their range as [`LockMode::Entries`], and its outcome carries the new ones. Readers wait for
//! the share as for any writer.
//!
//! Other writers must not wait for every share, so they lock their keys as [`LockMode::Entry`], which
//! goes with those ranges. The row's lock orders an entry's writes, but they reach the owner in any
//! order. Two rules put that right:
//!
//! - A delete passes the shares only if its entry is there. Otherwise a share may have yet to bring it.
//! - A share's outcome waits while one of its entries is still there, under a prepared delete.

use std::cell::RefCell;

use shardline_replication::{Replication, Time};
use shardline_store::Probe;

use crate::ids::{AttemptId, Key};
use crate::locks::{LockMode, Owner, Target};
use crate::participant::primary::Primary;
use crate::participant::writes::{Change, Writes};
use crate::timeouts::GIVE_UP;
use crate::{Abort, Catalog, Engine, FIRST_ENGINE_SPACE, Txn};

/// For one counter, and at one owner.
const MOST_RANGES: usize = 16;
/// A range that no job has used for so many renewals is no longer asked for.
const IDLE_RENEWALS: u8 = 64;

/// At a holder: the ranges that its jobs insert into, each with the renewals that it has left.
#[derive(Default)]
pub(crate) struct WantedRanges(RefCell<Vec<(Target, u8)>>);

fn range_of(key: &Key, (engine, catalog): (&dyn Engine, &Catalog)) -> Option<Target> {
    let (space, (from, to)) = (key.space(), engine.entry_range(catalog, key.space(), key.bytes())?);
    Some(Target::range(Key::new(space, &from), Key::new(space, &to)))
}

impl WantedRanges {
    pub fn note(&self, key: &Key, schema: (&dyn Engine, &Catalog)) {
        let wanted = &mut *self.0.borrow_mut();
        if let Some((_, left)) = wanted.iter_mut().find(|(range, _)| range.contains(key)) {
            *left = IDLE_RENEWALS;
        } else if wanted.len() < MOST_RANGES {
            wanted.extend(range_of(key, schema).map(|range| (range, IDLE_RENEWALS)));
        }
    }

    /// Leaves out the indexes that this catalog no longer has. The owner refuses an older catalog.
    pub fn for_renewal(&self, (engine, catalog): (&dyn Engine, &Catalog)) -> Vec<Target> {
        let wanted = &mut *self.0.borrow_mut();
        wanted.retain_mut(|(range, left)| {
            *left -= 1;
            *left > 0 && engine.distribution(catalog, range.start().space()).is_some()
        });
        wanted.iter().map(|(range, _)| range.clone()).collect()
    }

    pub fn count(&self) -> usize {
        self.0.borrow().len()
    }

    pub fn clear(&self) {
        self.0.borrow_mut().clear();
    }
}

/// At an owner: the ranges that shares have lately asked for, each with when that lapses. They may
/// hold none yet, and get their turn only once the other writers have begun to let them by.
#[derive(Default)]
pub(crate) struct SharedRanges(Vec<(Target, Time)>);

impl SharedRanges {
    pub fn note(&mut self, range: &Target, now: Time) {
        self.0.retain(|(known, until)| known != range && now < *until);
        self.0.truncate(MOST_RANGES - 1);
        self.0.insert(0, (range.clone(), now + GIVE_UP));
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|(_, until)| now < *until);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Primary {
    /// Whether an exclusive lock may pass the shares that hold its key's range.
    #[inline(never)]
    pub fn passes_shares(
        &self,
        node: &Replication,
        attempt: AttemptId,
        target: &Target,
        inserts: bool,
    ) -> bool {
        let Target::Key(key) = target else { return false };
        let owner = Owner { age: self.branches[&attempt].age, attempt };
        // Whoever it would wait for may delete the entry.
        let stays_present =
            || self.has_row(node, key) && !self.locks.would_queue(owner, target, LockMode::Entry);
        self.shares.ranges.0.iter().any(|(range, _)| range.contains(key))
            && (inserts || stays_present())
    }

    /// Such a waiter holds up the next shares, and so every payment to their counter.
    pub fn waits_for_shared_range(&self, attempt: AttemptId) -> bool {
        !self.shares.ranges.is_empty()
            && self.locks.wanted_by(attempt).is_some_and(|(target, mode)| {
                self.locks.held_against(attempt, target, mode).any(|it| it.2 == LockMode::Entries)
            })
    }

    /// Whether a transaction of a share's has inserted an entry after a delete that has yet to arrive.
    pub(super) fn awaits_delete(&self, node: &Replication, writes: &Writes) -> bool {
        entries_of(writes).any(|(key, _)| {
            self.locks.writer_of(key).is_some_and(|it| self.branches[&it].is_prepared())
                && self.has_row(node, key)
        })
    }

    /// A locked row is in memory.
    fn has_row(&self, node: &Replication, key: &Key) -> bool {
        matches!(self.rows(node).view(key.space()).probe(key.bytes()), Probe::Row(_))
    }
}

impl Txn {
    /// For a scan that takes no lock: waits for the shares that may have committed entries for its range.
    /// A share outlasts its commits, by as long as its slowest transaction takes.
    pub(crate) async fn await_shared_entries(&self, range: &Target) -> Result<(), Abort> {
        let shares = self.with_primary(|Primary { locks, .. }, _| {
            // The ranges come first, and the keys need not be gone through.
            let held = locks.held_against(self.attempt, range, LockMode::Shared);
            let ranges = held.take_while(|(_, key, _)| key.is_none());
            Vec::from_iter(ranges.filter(|it| it.2 == LockMode::Entries).map(|it| it.0))
        })?;
        let have_ended = |it: &Primary| !shares.iter().any(|id| it.branches.contains_key(id));
        match self.poll_for(GIVE_UP, have_ended).await? {
            true => Ok(()),
            false => Err(Abort::Lost(self.partition())),
        }
    }
}

/// Among the writes of a transaction in a share.
pub(super) fn entries_of(writes: &Writes) -> impl Iterator<Item = (&Key, &Change)> {
    let is_entry = |(key, change): &(&Key, &Change)| {
        key.space() >= FIRST_ENGINE_SPACE && matches!(change, Change::Put(_))
    };
    writes.changes().filter(is_entry)
}
