//! For a job that would rather do without a row than queue for it. It still waits for plain
//! readers; see `participant::row_locks`.
//!
//! A client hears of its commit or rollback while the news is still on its way to the participants.
//! Locks that linger so must not count as held, so they are given a commit's time to go.

use std::cell::Cell;
use std::time::Duration;

use rustc_hash::FxHashSet;
use shardline_store::Space;

use super::source::RowSource;
use crate::ids::{AttemptId, Key, Row};
use crate::locks::{Grant, IfBlocked, Owner, Target};
use crate::message::{Body, HotRows, ToPrimary};
use crate::participant::branch::{Branch, BranchState};
use crate::participant::primary::Primary;
use crate::participant::row_locks::RowLocks;
use crate::state::tell;
use crate::timeouts::{FAILOVER, TICK, commit_time};
use crate::{Abort, Mode, Txn};

/// A branch that has been prepared for longer waits for more than a failover, and its locks count.
const LONGEST_DOUBT: Duration = FAILOVER.saturating_mul(3);

#[derive(Clone, Default)]
pub(crate) struct LockTimeout {
    pub limit: Cell<Option<Duration>>,
    is_nowait: Cell<bool>,
}

impl LockTimeout {
    /// The limit of any wait but one for plain readers.
    pub fn get(&self) -> Option<Duration> {
        if self.is_nowait.get() { Some(Duration::ZERO) } else { self.limit.get() }
    }
}

impl Branch {
    /// Whether its step has asked if a row is locked. A row that it has found free is to be its own at once.
    pub fn skips_locked_rows(&self) -> bool {
        self.rare().is_some_and(|it| it.asking.skips_in_step_of == Some(self.since))
    }
}

impl Primary {
    fn is_taken(
        &self,
        asker: AttemptId,
        target: &Target,
        mode: Mode,
        awaits_readers: bool,
    ) -> bool {
        self.would_queue(asker, target, mode)
            && (!awaits_readers
                || self.is_row_lock_held(asker, target, mode.into())
                || self.is_row_lock_wanted(asker, target))
    }

    fn would_queue(&self, attempt: AttemptId, target: &Target, mode: Mode) -> bool {
        let owner = Owner { age: self.branches[&attempt].age, attempt };
        self.locks.would_queue(owner, target, mode.into())
    }

    /// A bulky commit takes longer than a commit's time to apply, but it waits for no lock.
    fn is_applying(&self, attempt: AttemptId) -> bool {
        self.branches.get(&attempt).is_some_and(|it| matches!(it.state, BranchState::Applying(_)))
    }

    fn holders_of(&self, attempt: AttemptId, target: &Target, mode: Mode) -> Vec<AttemptId> {
        let owner = Owner { age: self.branches[&attempt].age, attempt };
        self.locks.holders_against(owner, target, mode.into())
    }
}

impl Txn {
    /// Whether `get` would have to wait.
    pub fn is_locked(&self, space: Space, key: &[u8], mode: Mode) -> Result<bool, Abort> {
        match self.source(space, mode)? {
            RowSource::Primary => {}
            RowSource::Snapshot(_) => return Err(Abort::Mispredicted),
            RowSource::Copy => return Err(Abort::Diverged),
        }
        // A lock that it went without would have to be waited for at the commit.
        let is_speculative = self.with_branch(|branch| {
            if !branch.policy.hot_rows.are_locked() {
                branch.policy.hot_rows = HotRows::LockForWhole;
            }
            branch.make_rare().asking.skips_in_step_of = Some(branch.since);
            branch.is_speculative()
        })?;
        if is_speculative {
            return Err(Abort::Diverged);
        }
        let target = Target::Key(Key::new(space, key));
        self.with_primary(|primary, _| primary.would_queue(self.attempt, &target, mode))
    }

    /// Whether PostgreSQL too would have to wait, since another has a row lock.
    pub fn is_taken(&self, space: Space, key: &[u8], mode: Mode) -> Result<bool, Abort> {
        Ok(self.is_locked(space, key, mode)?
            && self.with_primary(|primary, _| {
                let target = Target::Key(Key::new(space, key));
                primary.is_taken(self.attempt, &target, mode, true)
            })?)
    }

    /// Declares that PostgreSQL too would hold this lock, which the job has on the key or a range over it.
    pub fn declare_row_lock(&self, space: Space, key: &[u8], mode: Mode) {
        self.with_row_locks(|locks| {
            locks.get_or_insert_default().declare(Key::new(space, key), mode.into())
        });
    }

    /// [`Txn::keep_locks`], for a job in any partition.
    pub fn note_locking_clause(&self) -> Result<(), crate::Abort> {
        if self.leads {
            return self.keep_locks();
        }
        self.with_row_locks(|locks| locks.get_or_insert_default().has_clause = true);
        Ok(())
    }

    /// Says that the exclusive lock that it is about to ask for is so far only for a read.
    pub fn anticipate(&self, space: Space, key: &[u8]) {
        if !self.is_exclusive(space, key) {
            self.with_row_locks(|locks| {
                locks.get_or_insert_default().anticipated.insert(Key::new(space, key));
            });
        }
    }

    /// Says that its exclusive lock on the key is a row lock after all.
    pub fn end_anticipation(&self, space: Space, key: &[u8]) {
        self.with_row_locks(|locks| {
            if let Some(locks) = locks {
                locks.anticipated.remove(&Key::new(space, key));
            }
        });
    }

    /// Reserves the first so many of these names that no other branch here has, for as long as this one
    /// lasts. They stand for rows that it is about to lock, anywhere. Only this function heeds them.
    pub fn reserve_first<'a>(
        &self,
        space: Space,
        names: impl Iterator<Item = &'a [u8]>,
        count: usize,
    ) -> Result<Vec<&'a [u8]>, Abort> {
        if self.with_branch(|branch| branch.pin().is_some())? {
            return Ok(names.take(count).collect());
        }
        self.with_primary(|primary, _| {
            let others = primary
                .branches
                .iter()
                .filter(|&(&id, _)| !primary.are_of_one_transaction(id, self.attempt));
            let taken = others.flat_map(|(_, it)| &it.row_locks).flat_map(|it| &it.reserved);
            let taken =
                FxHashSet::from_iter(taken.filter(|it| it.space() == space).map(Key::bytes));
            let names = Vec::from_iter(names.filter(|it| !taken.contains(it)).take(count));
            let own = primary.branch(self.attempt).row_locks.get_or_insert_default();
            own.reserved.extend(names.iter().map(|it| Key::new(space, it)));
            names
        })
    }

    pub fn withdraw_reservation(&self, space: Space, name: &[u8]) {
        self.with_row_locks(|locks| {
            if let Some(locks) = locks {
                locks.reserved.remove(&Key::new(space, name));
            }
        });
    }

    fn with_row_locks(&self, change: impl FnOnce(&mut Option<Box<RowLocks>>)) {
        // If the branch is gone, the job hears of it at its next read or at its commit.
        if !self.is_shadow() {
            _ = self.with_branch(|branch| change(&mut branch.row_locks));
        }
    }

    /// Has this job's later reads fail on a row lock. Returns whether they did so far.
    pub fn set_nowait(&self, is_nowait: bool) -> bool {
        self.lock_timeout.is_nowait.replace(is_nowait)
    }

    /// Takes a row lock and reads the row, unless another has taken it. A transaction that is not
    /// whole cannot be retried unseen, so in a deadlock it does without the row.
    pub async fn get_unless_taken(
        &self,
        space: Space,
        key: &[u8],
        mode: Mode,
        is_whole: bool,
    ) -> Result<Option<Row>, Abort> {
        self.run_deferred_here().await?;
        let target = Target::Key(Key::new(space, key));
        if self.is_taken(space, key, mode)?
            || !self.outwait_readers(&target, mode, !is_whole).await?
        {
            return Ok(None);
        }
        let row = self.get(space, key, mode).await?;
        self.declare_row_lock(space, key, mode);
        Ok(row)
    }

    /// Waits for a lock that no row lock is in the way of. Returns false if one comes to be, or if
    /// it gives way in a deadlock.
    async fn outwait_readers(
        &self,
        target: &Target,
        mode: Mode,
        may_give_way: bool,
    ) -> Result<bool, Abort> {
        let would_queue = |it: &mut Primary| {
            // A barrier may be only for blocks.
            if it.locks.has_barriers() && it.branches[&self.attempt].is_block() {
                it.locks.note_block(self.attempt);
            }
            it.would_queue(self.attempt, target, mode)
        };
        let is_queued = self.with_primary(|it, _| would_queue(it))?
            && self.request_lock(target, mode.into(), IfBlocked::Queue)? == Grant::Queued;
        if !is_queued {
            return Ok(true);
        }
        let (gives_way, readers) = self.with_primary(|primary, _| {
            let gives_way = may_give_way && !primary.branch(self.attempt).policy.is_cheap_to_retry;
            (gives_way, Vec::from_iter(primary.locks.holders_blocking(self.attempt)))
        })?;
        let timeout = self.lock_timeout.limit.get();
        let wait = self.wait_for_lock(timeout, Primary::waits_for_row_lock);
        let waited = Box::pin(self.giving_way(gives_way, wait)).await;
        self.with_branch(|branch| match (gives_way, waited) {
            (true, Err(Abort::Deadlock)) => {
                branch.row_locks.get_or_insert_default().gave_way_to.extend(readers);
                Ok(false)
            }
            (_, waited) => waited,
        })?
    }

    /// Reads a row without a lock, unless it [is taken](Txn::is_taken).
    pub async fn get_if_free(
        &self,
        space: Space,
        key: &[u8],
        mode: Mode,
    ) -> Result<Option<Row>, Abort> {
        let (bytes, key) = (key, Key::new(space, key));
        let is_taken = || self.is_taken(space, bytes, mode);
        if is_taken()? || self.warm(&key).await? && is_taken()? {
            return Ok(None);
        }
        self.with_primary(|primary, _| primary.note_read(self.attempt, &key, false).map(drop))??;
        self.with_rows(|writes, rows, engine| writes.read(rows, &key, engine))
    }

    /// Comes before a lock is requested under `NOWAIT`, or with a lock timeout of zero.
    pub(crate) async fn require_free(&self, target: &Target, mode: Mode) -> Result<(), Abort> {
        let awaits_readers = self.lock_timeout.is_nowait.get();
        let is_free = |it: &Primary| {
            !it.is_taken(self.attempt, target, mode, awaits_readers)
                && !it.may_hide_row_lock(self.attempt, target, mode.into())
        };
        let holders = |it: &Primary| it.holders_of(self.attempt, target, mode);
        let is_free = self.outwait_commits(is_free, holders).await?
            && self.outwait_readers(target, mode, true).await?;
        is_free.then_some(()).ok_or(Abort::LockTimeout)
    }

    /// Waits for the outcomes of those that have prepared with locks in a space.
    pub async fn await_outcomes(&self, space: Space) -> Result<(), Abort> {
        let prepared = self.with_primary(|Primary { branches, locks, .. }, _| {
            let others =
                branches.iter().filter(|&(&id, it)| id != self.attempt && it.is_prepared());
            let uses_space =
                |id| locks.targets_of(id).flat_map(Target::spaces).any(|it| it == space);
            Vec::from_iter(others.map(|(&id, _)| id).filter(|&id| uses_space(id)))
        })?;
        let have_ended = |it: &Primary| !prepared.iter().any(|id| it.branches.contains_key(id));
        self.outwait_commits(have_ended, |_| prepared.clone()).await.map(drop)
    }

    /// Gives a condition a commit's time to hold, and more while a bulky commit is in its way, or one
    /// whose outcome a failover may have delayed.
    async fn outwait_commits(
        &self,
        holds: impl Fn(&Primary) -> bool,
        in_the_way: impl Fn(&Primary) -> Vec<AttemptId>,
    ) -> Result<bool, Abort> {
        let mut has_reached_deciders = false;
        while !self.poll_briefly(&holds).await? {
            let holders = self.with_primary(|primary, _| in_the_way(primary))?;
            if self.with_primary(|primary, _| holders.iter().any(|&it| primary.is_applying(it)))? {
                continue;
            }
            if has_reached_deciders || !Box::pin(self.reach_deciders(&holders)).await? {
                return Ok(false);
            }
            has_reached_deciders = true;
        }
        Ok(true)
    }

    /// Waits until the partitions that decide these branches are in service, and so tell what they have
    /// decided. To wait for the outcomes could deadlock, since a branch can prepare early. Returns
    /// whether there was any such partition.
    async fn reach_deciders(&self, attempts: &[AttemptId]) -> Result<bool, Abort> {
        let (participant, now) = (self.partition(), self.shared.state().now());
        let mut in_doubt = self.with_primary(|primary, _| {
            let doubt = |&attempt: &AttemptId| {
                let branch = primary.branches.get(&attempt)?;
                let until = Some(branch.since + LONGEST_DOUBT).filter(|&until| now < until)?;
                Some((branch.prepared_for()?, until, attempt, branch.sender.is_none()))
            };
            Vec::from_iter(attempts.iter().filter_map(doubt))
        })?;
        in_doubt.sort_unstable_by_key(|&(decider, until, ..)| (decider, until));
        for of_one in in_doubt.chunk_by(|a, b| a.0 == b.0) {
            let (decider, until, ..) = of_one[of_one.len() - 1];
            let left = until - self.shared.state().now();
            self.shared.timeout(left, self.shared.request(decider, Body::Ready)).await;
            let state = &mut *self.shared.state();
            for &(.., attempt, has_no_sender) in of_one {
                // Its outcome may have gone to this partition's former primary.
                if has_no_sender && !state.attempts.contains_key(&attempt) {
                    tell(&mut state.replication, decider, ToPrimary::Ask { attempt, participant });
                }
            }
        }
        Ok(!in_doubt.is_empty())
    }

    async fn poll_briefly(&self, holds: impl Fn(&Primary) -> bool) -> Result<bool, Abort> {
        self.poll_for(self.with_primary(|_, node| commit_time(node))?, holds).await
    }

    /// Returns whether a condition has come to hold in time.
    pub(crate) async fn poll_for(
        &self,
        limit: Duration,
        holds: impl Fn(&Primary) -> bool,
    ) -> Result<bool, Abort> {
        let deadline = self.shared.state().now() + limit;
        loop {
            match self.with_primary(|primary, node| (holds(primary), node.now() < deadline))? {
                (false, true) => self.take_turn(TICK / 10).await?,
                (holds, _) => return Ok(holds),
            }
        }
    }
}
