//! Exclusive locks in place of escrow locks, for a ledger that draws an entry's id and then reads.
//!
//! Transactions that add to one account hold its lock together, so one may draw, and then read the
//! entry of another that drew later. In PostgreSQL the `UPDATE` keeps them apart. So such a job
//! upgrades its escrow locks before it draws. Two that both upgrade are a deadlock, so for a while
//! afterwards an addition to the same row takes an exclusive lock at once.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{ClusterVersion, PartitionId, Time};

use crate::ids::{AttemptId, Key};
use crate::locks::{LockMode, Target};
use crate::message::Op;
use crate::{Abort, FIRST_ENGINE_SPACE, Mode, Txn};

const REMEMBERED_FOR: Duration = Duration::from_secs(10);
const MOST_REMEMBERED: usize = 1024;

/// A partition's rows whose escrow locks have lately been upgraded, and when each was last needed so.
#[derive(Default)]
pub(crate) struct UpgradedKeys(FxHashMap<Key, Time>);

impl UpgradedKeys {
    pub fn contains(&self, key: &Key, now: Time) -> bool {
        self.0.get(key).is_some_and(|&at| now - at < REMEMBERED_FOR)
    }

    fn note(&mut self, key: &Key, mode: LockMode, now: Time) {
        if let Some(at) = self.0.get_mut(key) {
            *at = now;
        } else if mode == LockMode::Escrow {
            if self.0.len() >= MOST_REMEMBERED {
                let mut times = Vec::from_iter(self.0.values().copied());
                let median = *times.select_nth_unstable(MOST_REMEMBERED / 2).1;
                self.0.retain(|_, at| *at > median);
            }
            self.0.insert(key.clone(), now);
        }
    }
}

/// A job's part.
#[derive(Default)]
pub(super) struct Exclusion {
    is_wanted: Cell<bool>,
    /// How many ops each participant had been given by its last upgrade.
    done: RefCell<FxHashMap<PartitionId, (AttemptId, u32)>>,
}

impl Txn {
    /// Says that the job may draw a number, and then read the rows that others have numbered.
    pub fn expect_reads_after_draws(&self) {
        // Any spare numbers were taken without an upgrade.
        if !self.progress.exclusion.is_wanted.replace(true) {
            self.note_observation();
        }
    }

    pub(super) async fn upgrade_escrow_locks(&self) -> Result<(), Abort> {
        let Exclusion { is_wanted, done } = &self.progress.exclusion;
        if !is_wanted.get() || self.cluster_version() < ClusterVersion::RELEASE_0_4 {
            return Ok(());
        }
        let due = self.with_attempt(|attempt, _| {
            let all = attempt.participants.iter().map(|(&partition, it)| (partition, it.ops));
            Vec::from_iter(
                all.filter(|&(it, ops)| done.borrow().get(&it) != Some(&(self.attempt, ops))),
            )
        })?;
        let partitions = self.here().into_iter().chain(due.iter().map(|it| it.0));
        let upgrade = |partition| self.do_op(partition, Op::UpgradeEscrow(self.lock_timeout()));
        let mut result = Ok(());
        // All are awaited, since the job may catch a timeout and go on.
        for call in Vec::from_iter(partitions.map(upgrade)) {
            result = result.and(call.done().await);
        }
        result?;
        done.borrow_mut().extend(due.into_iter().map(|(it, ops)| (it, (self.attempt, ops + 1))));
        Ok(())
    }

    pub(crate) async fn upgrade_escrow_here(&self, timeout: Option<Duration>) -> Result<(), Abort> {
        let schema = self.shared.state().engine.schema_space();
        let shared_keys = self.with_primary(|primary, replication| {
            let mut shared_keys = Vec::new();
            for (target, mode) in primary.locks.held_by(self.attempt) {
                if let (Target::Key(key), LockMode::Escrow | LockMode::Exclusive) = (target, mode)
                    && key.space() >= FIRST_ENGINE_SPACE
                    && Some(key.space()) != schema
                {
                    primary.counters.upgraded.note(key, mode, replication.now());
                    shared_keys.extend((mode == LockMode::Escrow).then(|| target.clone()));
                }
            }
            shared_keys
        })?;
        for key in shared_keys {
            self.lock(key, Mode::Exclusive, timeout).await?;
        }
        Ok(())
    }
}
