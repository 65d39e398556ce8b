//! For a job that would rather do without a row than queue for it.
//!
//! A client hears of its commit or rollback while the news is still on its way to the participants.
//! Locks that linger so must not count as held, so they are given a commit's time to go.

use std::time::Duration;

use shardline_store::Space;

use crate::ids::{AttemptId, Key, Row};
use crate::locks::{Owner, Target};
use crate::message::HotRows;
use crate::participant::branch::BranchState;
use crate::participant::primary::Primary;
use crate::timeouts::{TICK, commit_time};
use crate::{Abort, Mode, Txn};

impl Primary {
    fn would_queue(&self, attempt: AttemptId, target: &Target, mode: Mode) -> bool {
        let owner = Owner { age: self.branches[&attempt].age, attempt };
        self.locks.would_queue(owner, target, mode.into())
    }

    /// A bulky commit takes longer than a commit's time to apply, but it waits for no lock.
    fn is_applying(&self, attempt: AttemptId) -> bool {
        self.branches.get(&attempt).is_some_and(|it| matches!(it.state, BranchState::Applying(_)))
    }

    fn waits_for_applying(&self, attempt: AttemptId, target: &Target, mode: Mode) -> bool {
        let owner = Owner { age: self.branches[&attempt].age, attempt };
        self.locks.has_conflict_with(owner, target, mode.into(), |it| self.is_applying(it))
    }
}

impl Txn {
    /// Whether `get` would have to wait.
    pub fn is_locked(&self, space: Space, key: &[u8], mode: Mode) -> Result<bool, Abort> {
        if self.is_shadow() {
            return Err(Abort::Diverged);
        } else if self.with_branch(|branch| branch.pin().is_some())? {
            return Err(Abort::Mispredicted);
        }
        // A lock that it went without would have to be waited for at the commit.
        let is_speculative = self.with_branch(|branch| {
            branch.policy.hot_rows = HotRows::Lock;
            branch.is_speculative()
        })?;
        if is_speculative {
            return Err(Abort::Diverged);
        }
        let target = Target::Key(Key::new(space, key));
        self.with_primary(|primary, _| primary.would_queue(self.attempt, &target, mode))
    }

    /// Reads a row without a lock, unless `get` would have to wait for it.
    pub fn get_if_free(&self, space: Space, key: &[u8], mode: Mode) -> Result<Option<Row>, Abort> {
        if self.is_locked(space, key, mode)? {
            return Ok(None);
        }
        let key = Key::new(space, key);
        self.with_primary(|primary, _| primary.note_read(self.attempt, &key, false).map(drop))??;
        self.with_rows(|writes, rows, engine| writes.read(rows, &key, engine))
    }

    /// With a lock timeout of zero a job joins no queue, and so is in no deadlock.
    pub(crate) async fn require_free(&self, target: &Target, mode: Mode) -> Result<(), Abort> {
        let is_free = |it: &Primary| !it.would_queue(self.attempt, target, mode);
        let is_applying = |it: &Primary| it.waits_for_applying(self.attempt, target, mode);
        self.outwait_commits(is_free, is_applying).await?.then_some(()).ok_or(Abort::LockTimeout)
    }

    /// Waits for the outcomes of those that have prepared with locks in a space.
    pub async fn await_outcomes(&self, space: Space) -> Result<(), Abort> {
        let prepared = self.with_primary(|Primary { branches, locks, .. }, _| {
            let others =
                branches.iter().filter(|&(&id, it)| id != self.attempt && it.is_prepared());
            let uses_space = |id| locks.targets_of(id).iter().any(|it| it.start().space() == space);
            Vec::from_iter(others.map(|(&id, _)| id).filter(|&id| uses_space(id)))
        })?;
        let have_ended = |it: &Primary| !prepared.iter().any(|id| it.branches.contains_key(id));
        let is_applying = |it: &Primary| prepared.iter().any(|&id| it.is_applying(id));
        self.outwait_commits(have_ended, is_applying).await.map(drop)
    }

    /// Gives a condition a commit's time to hold, and more while a bulky commit is in its way.
    async fn outwait_commits(
        &self,
        holds: impl Fn(&Primary) -> bool,
        is_applying: impl Fn(&Primary) -> bool,
    ) -> Result<bool, Abort> {
        while !self.poll_briefly(&holds).await? {
            if !self.with_primary(|primary, _| is_applying(primary))? {
                return Ok(false);
            }
        }
        Ok(true)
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
