//! A validated lock-free read of a row that others are adding to, for a transaction that does
//! nothing else.
//!
//! A shared lock would wait for every pending addition, and all later ones would wait for it. So
//! each read would stop the row for as long as the cluster's slowest payment takes. This read takes
//! no lock. It waits for the additions that are prepared when it arrives, adds up those that commit,
//! and comes before all later ones in the serial order.
//!
//! That is not always a true order. An addition `a` that is prepared here may still be waiting for a
//! lock elsewhere. A later one, `b`, can commit meanwhile, and `a` can then see what `b` wrote, or
//! what somebody wrote who had heard of `b`. The read would show `a` without `b`.
//!
//! It cannot happen if `a` might as well have taken all its other locks before it was sent here:
//! if nobody has let go of any of them since. We call it *punctual*. Each partition notes when it
//! last freed each key, and says so in its vote. The coordinator compares that with the latest packet
//! that it had from there when it sent its first prepare, and puts the verdict in the outcome. All
//! this goes by each node's logical time, and by no clock.
//!
//! A read that meets any other commit starts again, and after a few tries it takes the lock. It
//! counts as freeing its key, so such reads of two rows agree.

use std::time::Duration;

use rustc_hash::FxHashSet;
use shardline_replication::PartitionId;

use super::branch::Branch;
use super::primary::Primary;
use super::writes::Change;
use crate::ids::{AttemptId, Key, Row};
use crate::locks::LockMode;
use crate::timeouts::TIDY;
use crate::{Abort, Engine, Txn};

const TRIES: u32 = 8;
/// After a report or a failover no addition looks punctual until each coordinator has heard from
/// each node again. So a reader pauses between tries, the longer the more its lock would hold up.
const PAUSE_AN_ADDITION: Duration = Duration::from_micros(50);
/// Each costs a little for every pending addition. Beyond this, readers share a lock instead.
const MOST_AT_ONCE: usize = 32;

pub(crate) struct PendingRead {
    reader: AttemptId,
    key: Key,
    awaited: FxHashSet<AttemptId>,
    /// With the additions that have committed so far. None once one of them was not punctual.
    row: Option<Row>,
}

/// How far an attempt is with the one read that its job has said it will make.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum LoneRead {
    Unexpected,
    Expected,
    Made,
}

/// Which of an attempt's partitions gave it a lock that was freed after its first prepare was sent.
#[derive(Clone, Copy, Default)]
pub(crate) enum LateLocks {
    None,
    One(PartitionId),
    #[default]
    Unknown,
}

impl LateLocks {
    /// A partition's own locks were all taken before it prepared, so they do not count against it.
    pub fn is_punctual_for(self, partition: PartitionId) -> bool {
        matches!(self, LateLocks::None) || matches!(self, LateLocks::One(only) if only == partition)
    }
}

impl Primary {
    /// Lets the reads that wait for a branch know of its commit.
    pub fn show_commit(&mut self, attempt: AttemptId, engine: &dyn Engine) {
        let waiting = self.lone_reads.iter_mut().filter(|read| read.awaited.contains(&attempt));
        for PendingRead { key, row, .. } in waiting {
            let Branch { writes, is_punctual, .. } = &self.branches[&attempt];
            *row = row.take().filter(|_| *is_punctual).and_then(|row| match writes.get(key) {
                None => Some(row),
                Some(change @ Change::Add(_)) => change.applied_to(Some(&row), engine),
                Some(Change::Put(_) | Change::Delete) => None,
            });
        }
    }

    pub fn show_end(&mut self, attempt: AttemptId) {
        self.lone_reads.retain(|read| read.reader != attempt);
        for PendingRead { reader, awaited, row, .. } in &mut self.lone_reads {
            if awaited.remove(&attempt) && (awaited.is_empty() || row.is_none()) {
                self.branches.entry(*reader).and_modify(Branch::wake);
            }
        }
    }
}

impl Txn {
    /// Says that this whole transaction will read one row and do nothing else, so that a hot row
    /// need not be locked for it. If that proves untrue it is run again.
    pub fn expect_lone_read(&self) {
        if self.may_defer() {
            let _ = self.with_branch(|branch| {
                branch.lone_read = branch.lone_read.max(LoneRead::Expected);
            });
        }
    }

    /// Returns None if the row is better locked.
    pub(crate) async fn read_without_lock(&self, key: &Key) -> Result<Option<Row>, Abort> {
        // Nothing breaks a deadlock that runs through this wait, so the reader must hold nothing.
        if self.has_done_more()? {
            return Ok(None);
        }
        for tries in 0..TRIES {
            let Some(pending) = self.begin_lone_read(key)? else { break };
            if let Some(row) = self.end_lone_read().await? {
                self.with_branch(|branch| branch.lone_read = LoneRead::Made)?;
                self.shared.state().replication.count("lock_free_read");
                return Ok(Some(row));
            }
            self.shared.state().replication.count("lock_free_read_invalidated");
            let age = self.with_branch(|branch| branch.age)?;
            if !age.is_urgent(self.shared.state().age_clock()) {
                self.rest(TIDY.min(PAUSE_AN_ADDITION * pending as u32 * tries)).await?;
            }
        }
        Ok(None)
    }

    /// Returns how many additions it waits for.
    fn begin_lone_read(&self, key: &Key) -> Result<Option<usize>, Abort> {
        let state = &mut *self.shared.state();
        let Some(Primary { locks, branches, lone_reads, .. }) =
            state.primaries.get(&self.partition())
        else {
            return Ok(None);
        };
        let awaited: FxHashSet<AttemptId> = locks.holders(key, LockMode::Escrow).collect();
        // Punctuality is judged by an attempt's first prepare, which must therefore be past.
        let has_prepared = |holder: &AttemptId| {
            branches[holder].is_prepared()
                || state.attempts.get(holder).is_some_and(|attempt| {
                    attempt.coordinator == self.here() && attempt.prepared_at.is_some()
                })
        };
        let possible = !awaited.is_empty()
            && lone_reads.len() < MOST_AT_ONCE
            && awaited.iter().all(has_prepared);
        self.in_state(state, |primary, replication| {
            let row = primary.rows(replication).get(key.space(), key.bytes()).filter(|_| possible);
            let (row, pending) = (Row::from_slice(row?), awaited.len());
            primary.key_times.free(key, replication.logical_time());
            let (reader, key) = (self.attempt, key.clone());
            primary.lone_reads.push(PendingRead { reader, key, awaited, row: Some(row) });
            Some(pending)
        })
    }

    async fn end_lone_read(&self) -> Result<Option<Row>, Abort> {
        let ended = self.shared.until(|state, waker| {
            let row = self.in_state(state, |primary, _| {
                primary.branch(self.attempt).waker = Some(waker.clone());
                let has_ended = |read: &PendingRead| {
                    read.reader == self.attempt && (read.awaited.is_empty() || read.row.is_none())
                };
                let at = primary.lone_reads.iter().position(has_ended)?;
                let PendingRead { key, row, .. } = primary.lone_reads.swap_remove(at);
                // Only now, since a commit that was decided here meanwhile may not be durable yet.
                Some(primary.note_read(self.attempt, &key, false).map(|_| row))
            });
            row.unwrap_or_else(|abort| Some(Err(abort)))
        });
        ended.await
    }

    /// Refuses a job that read without a lock and did anything else.
    pub(crate) fn check_lone_read(&self) -> Result<(), Abort> {
        let was_made = self.with_branch(|branch| branch.lone_read) == Ok(LoneRead::Made);
        if was_made && self.has_done_more()? { Err(Abort::Mispredicted) } else { Ok(()) }
    }

    fn has_done_more(&self) -> Result<bool, Abort> {
        let roamed = self.as_lead().with_attempt(|attempt, _| {
            let sent = !attempt.participants.is_empty() || attempt.deferred > 0;
            sent || attempt.is_snapshot || attempt.catalog.is_changed()
        })?;
        self.with_primary(|primary, _| {
            let has_locks = !primary.locks.targets_of(self.attempt).is_empty();
            roamed || has_locks || primary.branch(self.attempt).is_speculative()
        })
    }
}
