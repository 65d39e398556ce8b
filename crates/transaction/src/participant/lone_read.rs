//! Reading a hot row without holding up those who add to it.
//!
//! A shared lock would wait for every pending addition, and all later ones would wait for it. So
//! each read would stop the row for as long as the cluster's slowest payment takes. A *glimpse* takes
//! no lock. It waits for the additions that are prepared when it arrives, adds up those that commit,
//! and comes before all later ones in the order of transactions.
//!
//! That is not always a true order. An addition `a` that is prepared here may still be waiting for a
//! lock elsewhere. A later one, `b`, can commit meanwhile, and `a` can then see what `b` wrote, or
//! what somebody wrote who had heard of `b`. The glimpse would show `a` without `b`.
//!
//! It cannot happen if `a` might as well have taken all its other locks before it was sent here:
//! if nobody has let go of any of them since. We call it *punctual*. Each partition notes when it
//! last freed each key, and says so in its vote. The coordinator compares that with the latest packet that
//! it had from there when it sent its first prepare, and puts the verdict in the outcome. All this
//! goes by each node's own count of moments, and by no clock.
//!
//! A glimpse that meets any other commit starts again, and after a few tries it takes the lock. It
//! counts as freeing its key, so glimpses of two rows agree. Only a transaction that does nothing
//! else may use one, since nothing keeps the row as it was.
//!
//! No glimpse can be had while the row is stopped, or soon after. So the readers who come then wait
//! until it has caught up. If each took the lock in turn, it never would. And one that does get the
//! lock shows the row to all who were already waiting, who might as well have shared that lock.

use std::time::Duration;

use rustc_hash::FxHashSet;
use shardline_replication::{PartitionId, Replication, Time};

use crate::ids::{AttemptId, Key, Row};
use crate::participant::primary::{Branch, Primary};
use crate::participant::writes::Change;
use crate::{Abort, Engine, Txn};

const TRIES: u32 = 8;
/// After a report or a failover no addition looks punctual until each coordinator has heard from each
/// node again, which takes longer in a bigger cluster. The lock costs more there too. So a reader
/// pauses between tries, for longer the more additions it would hold up, unless its second is
/// nearly over.
const PAUSE_AN_ADDITION: Duration = Duration::from_micros(50);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// To stop a row with more than this pending aborts thousands, whose retries spoil the next glimpses.
/// So for each one more, a reader goes on trying for a while longer, whatever its age.
const MANY_PENDING: usize = 500;
const PERSISTENCE_AN_ADDITION: Duration = Duration::from_millis(5);
const LONGEST_PERSISTENCE: Duration = Duration::from_secs(2);
/// The time that a row gets to catch up, for each transaction that a reader's lock has held up.
const REST_AN_ADDITION: Duration = Duration::from_micros(200);
const LONGEST_REST: Duration = Duration::from_secs(1);
const LOOK_AGAIN: Duration = Duration::from_millis(5);
/// Each costs a little for every pending addition. Beyond this, readers share a lock instead.
const MOST_AT_ONCE: usize = 32;

pub(crate) struct Glimpse {
    reader: AttemptId,
    key: Key,
    awaited: FxHashSet<AttemptId>,
    /// With the additions that have committed so far. None once one of them was not punctual.
    row: Option<Row>,
}

/// The latest lone read in a partition to have stopped a hot row.
#[derive(Default)]
pub(crate) struct Stop {
    /// Until it ends.
    reader: Option<AttemptId>,
    key: Option<Key>,
    began_at: Time,
    rest_until: Time,
}

/// The rows that such reads have found: how many so far, and the latest.
#[derive(Default)]
pub(crate) struct Shown {
    count: u64,
    latest: Option<(Key, Row)>,
}

/// How far an attempt is with the one read that its job has said it will make.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum LoneRead {
    Unexpected,
    Expected,
    Glimpsed,
}

/// Which of an attempt's partitions gave it a lock that was freed after its first prepare was sent.
#[derive(Clone, Copy, Default)]
pub(crate) enum Laggards {
    None,
    One(PartitionId),
    #[default]
    Unknown,
}

impl Laggards {
    /// A partition's own locks were all taken before it prepared, so they do not count against it.
    pub fn is_punctual_for(self, partition: PartitionId) -> bool {
        matches!(self, Laggards::None) || matches!(self, Laggards::One(only) if only == partition)
    }
}

impl Primary {
    /// Lets the glimpses that wait for a branch know of its commit.
    pub fn show_commit(&mut self, attempt: AttemptId, engine: &dyn Engine) {
        for Glimpse { key, row, .. } in
            self.glimpses.iter_mut().filter(|glimpse| glimpse.awaited.contains(&attempt))
        {
            let Branch { writes, is_punctual, .. } = &self.branches[&attempt];
            *row = row.take().filter(|_| *is_punctual).and_then(|row| match writes.get(key) {
                None => Some(row),
                Some(change @ Change::Add(_)) => change.applied_to(Some(&row), engine),
                Some(Change::Put(_) | Change::Delete) => None,
            });
        }
    }

    /// A reader still shares the catalog's lock, and whoever wants that may be whom it waits for.
    pub fn spoil_glimpses(&mut self) {
        for Glimpse { reader, row, .. } in &mut self.glimpses {
            *row = None;
            self.branches.entry(*reader).and_modify(Branch::wake);
        }
    }

    /// A branch has been granted a shared lock, with which it may have stopped a hot row.
    pub fn show_row(&mut self, attempt: AttemptId, key: &Key, replication: &Replication) {
        if self.stop.reader == Some(attempt) && self.stop.key.as_ref() == Some(key) {
            let row = self.rows(replication).get(key.space(), key.bytes());
            let latest = row.map(|row| (key.clone(), Row::from_slice(row)));
            self.shown = Shown { count: self.shown.count + 1, latest };
        }
    }

    /// The row as another reader has locked it since so many had been shown.
    fn shown_since(&self, count: u64, key: &Key) -> Option<&Row> {
        let (of, row) = self.shown.latest.as_ref()?;
        (self.shown.count > count && of == key).then_some(row)
    }

    /// How long a lone read of this key should wait before it tries again, if at all.
    fn rest_left(&self, key: &Key, now: Time) -> Option<Duration> {
        let Stop { reader, began_at, rest_until, .. } = self.stop;
        // Those who have waited go on in one turn, and share one stop.
        let left = if reader.is_some() && began_at < now { LOOK_AGAIN } else { rest_until - now };
        // Whoever wants the catalog's lock waits for the reader.
        let applies = self.stop.key.as_ref() == Some(key) && !self.locks.is_catalog_wanted();
        Some(left).filter(|left| applies && !left.is_zero())
    }

    pub fn show_end(&mut self, attempt: AttemptId, now: Time) {
        if self.stop.reader.take_if(|reader| *reader == attempt).is_some() {
            let rest = REST_AN_ADDITION * self.branches.len() as u32;
            self.stop.rest_until = now + rest.min(LONGEST_REST);
        }
        self.glimpses.retain(|glimpse| glimpse.reader != attempt);
        for Glimpse { reader, awaited, row, .. } in &mut self.glimpses {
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

    /// Reads a row that others are adding to, or returns None if it is better locked.
    pub(crate) async fn glimpse(&self, key: &Key) -> Result<Option<Row>, Abort> {
        // Nothing breaks a deadlock that runs through a glimpse, so the reader must hold nothing.
        if self.has_done_more()? {
            return Ok(None);
        }
        let shown = self.with_primary(|primary, _| primary.shown.count)?;
        let mut row = self.try_glimpses(key, shown).await?;
        if row.is_none() && self.let_row_catch_up(key, shown).await? {
            row = self.try_glimpses(key, shown).await?;
            if row.is_none() && self.let_row_catch_up(key, shown).await? {
                row = self.take_shown(key, shown)?;
            }
        }
        self.with_primary(|primary, node| {
            if row.is_none() && primary.locks.escrow_holders(key).next().is_some() {
                let (reader, key, now) = (Some(self.attempt), Some(key.clone()), node.now());
                primary.stop = Stop { reader, key, began_at: now, rest_until: now };
            }
        })?;
        Ok(row)
    }

    /// Returns whether there was any need to wait.
    async fn let_row_catch_up(&self, key: &Key, shown: u64) -> Result<bool, Abort> {
        let mut has_waited = false;
        while let Some(rest) = self.with_primary(|primary, node| {
            primary.rest_left(key, node.now()).filter(|_| primary.shown_since(shown, key).is_none())
        })? {
            self.shared.sleep(rest.min(LONGEST_PAUSE)).await;
            has_waited = true;
        }
        Ok(has_waited)
    }

    fn take_shown(&self, key: &Key, shown: u64) -> Result<Option<Row>, Abort> {
        self.with_primary(|primary, replication| {
            let row = primary.shown_since(shown, key)?.clone();
            replication.count("hot row shown");
            primary.note_read(self.attempt, Some(key));
            self.branch(primary).lone_read = LoneRead::Glimpsed;
            Some(row)
        })
    }

    async fn try_glimpses(&self, key: &Key, shown: u64) -> Result<Option<Row>, Abort> {
        let (began, mut persistence) = (self.shared.state().now(), Duration::ZERO);
        for tries in 0.. {
            if let Some(row) = self.take_shown(key, shown)? {
                return Ok(Some(row));
            }
            let (pending, may_wait) = self.with_primary(|Primary { locks, .. }, _| {
                (locks.escrow_holders(key).count(), !locks.is_catalog_wanted())
            })?;
            let earned = PERSISTENCE_AN_ADDITION * pending.saturating_sub(MANY_PENDING) as u32;
            persistence = persistence.max(earned).min(LONGEST_PERSISTENCE);
            let persists =
                may_wait && pending > 0 && self.shared.state().now() - began < persistence;
            if (tries < TRIES || persists) && self.begin_glimpse(key)? {
                if let Some(row) = self.end_glimpse().await? {
                    self.with_branch(|branch| branch.lone_read = LoneRead::Glimpsed)?;
                    self.shared.state().replication.count("glimpse");
                    return Ok(Some(row));
                }
                self.shared.state().replication.count("glimpse spoilt");
            } else if !persists {
                break;
            }
            let pause = PAUSE_AN_ADDITION * pending as u32;
            let age = self.with_branch(|branch| branch.age)?;
            if persists {
                self.sleep(pause).await?;
            } else if !age.is_old(self.shared.state().age_clock()) {
                self.sleep((pause * tries).min(LONGEST_PAUSE)).await?;
            }
        }
        Ok(None)
    }

    fn begin_glimpse(&self, key: &Key) -> Result<bool, Abort> {
        let state = &mut *self.shared.state();
        let Some(Primary { locks, branches, glimpses, .. }) =
            state.primaries.get(&self.partition())
        else {
            return Ok(false);
        };
        let awaited: FxHashSet<AttemptId> = locks.escrow_holders(key).collect();
        // Punctuality is judged by an attempt's first prepare, which must therefore be past.
        let has_prepared = |holder: &AttemptId| {
            branches[holder].prepared.is_some()
                || state.attempts.get(holder).is_some_and(|attempt| {
                    attempt.coordinator == self.here() && attempt.prepared_at.is_some()
                })
        };
        let possible = !awaited.is_empty()
            && !locks.is_catalog_wanted()
            && glimpses.len() < MOST_AT_ONCE
            && awaited.iter().all(has_prepared);
        self.in_state(state, |primary, replication| {
            let row = primary.rows(replication).get(key.space(), key.bytes()).filter(|_| possible);
            let Some(row) = row.map(Row::from_slice) else { return false };
            primary.key_times.free(key, replication.logical_time());
            let (reader, key) = (self.attempt, key.clone());
            primary.glimpses.push(Glimpse { reader, key, awaited, row: Some(row) });
            true
        })
    }

    async fn end_glimpse(&self) -> Result<Option<Row>, Abort> {
        let ended = self.shared.until(|state, waker| {
            let row = self.in_state(state, |primary, _| {
                self.branch(primary).waker = Some(waker.clone());
                let has_ended = |glimpse: &Glimpse| {
                    glimpse.reader == self.attempt
                        && (glimpse.awaited.is_empty() || glimpse.row.is_none())
                };
                let at = primary.glimpses.iter().position(has_ended)?;
                let Glimpse { key, row, .. } = primary.glimpses.swap_remove(at);
                // Only now, since a commit that was decided here meanwhile may not be saved yet.
                primary.note_read(self.attempt, Some(&key));
                Some(row)
            });
            row.transpose()
        });
        ended.await
    }

    /// Refuses a job that took a glimpse and did anything else.
    pub(crate) fn check_lone_read(&self) -> Result<(), Abort> {
        let glimpsed = self.with_branch(|branch| branch.lone_read) == Ok(LoneRead::Glimpsed);
        if glimpsed && self.has_done_more()? { Err(Abort::Mispredicted) } else { Ok(()) }
    }

    fn has_done_more(&self) -> Result<bool, Abort> {
        let roamed = self.as_lead().with_attempt(|attempt, _| {
            let sent = !attempt.participants.is_empty() || attempt.deferred > 0;
            sent || attempt.frozen || attempt.owns_catalog
        })?;
        self.with_primary(|primary, _| {
            let locks = primary.locks.targets_of(self.attempt);
            roamed || locks.iter().any(|lock| *lock.start() != Key::catalog_name())
        })
    }
}
