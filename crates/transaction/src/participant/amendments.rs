//! Updates that add to a hot row and also assign values that do not depend on it, such as `updated_at`.
//!
//! Blocks that *amend* the same columns share the row's lock, as those that only add do. None of them has
//! read those columns, so only the order of their commits matters, and the last one's values stay.
//!
//! That order is kept by a second, exclusive lock: the row's *turn*, which a branch takes only as it
//! commits. The row's partition is chosen to coordinate, so it takes the turn after the votes and frees it
//! as it logs the decision. Any other partition must hold it from its prepare to the outcome.
//!
//! Since cluster version 6.

use shardline_replication::{ClusterVersion, PartitionId};
use shardline_store::Space;

use super::branch::BranchState;
use super::writes::Change;
use crate::coordinator::attempt::Attempt;
use crate::ids::{Key, LOANS, Row};
use crate::locks::{LockMode, Target};
use crate::message::Op;
use crate::{Abort, Claim, Mode, RowHandle, Txn};

/// An attempt's part.
#[derive(Default)]
pub(crate) struct Amended {
    /// Where it may have amended a row.
    partitions: Vec<PartitionId>,
}

/// A branch's part.
#[derive(Default)]
pub(crate) struct Amending {
    /// How many locks it had before it last locked a row to amend.
    lock_mark: usize,
    pub has_amended: bool,
}

/// It is beside the names of borrowed rows, which begin with a partition's number.
fn turn_of(key: &Key) -> Target {
    Target::Key(Key::new(LOANS, &[&u32::MAX.to_be_bytes(), key.packed()].concat()))
}

impl Attempt {
    pub fn may_have_amended(&self, partition: PartitionId) -> bool {
        self.rare().is_some_and(|it| it.amended.partitions.contains(&partition))
    }

    /// As a block is handed to its coordinator.
    pub fn queue_turns(&mut self, coordinator: PartitionId) {
        let amended = self.rare_mut().map(|it| std::mem::take(&mut it.amended.partitions));
        for partition in amended.into_iter().flatten().filter(|&it| it != coordinator) {
            self.queue(partition, Op::TakeTurns);
        }
    }
}

impl Txn {
    /// At a block's gateway, before it sends a job that may call [`Txn::lock_row_to_amend`]. On false the
    /// job must not. Like an escrow lock, that lock keeps no order among draws or readings of the clock.
    pub fn allow_amendment(&self, partition: PartitionId) -> bool {
        let allow = |attempt: &mut Attempt| {
            if !attempt.may_have_amended(partition) {
                attempt.make_rare().amended.partitions.push(partition);
            }
        };
        self.here().is_none()
            && self.cluster_version() >= ClusterVersion::RELEASE_0_6
            && self.with_attempt(|attempt, _| allow(attempt)).is_ok()
    }

    /// Whether [`Txn::lock_row_to_amend`] could succeed in this partition.
    pub fn has_hot_rows(&self) -> bool {
        self.with_primary(|primary, _| primary.hot_keys.has_any()) == Ok(true)
    }

    /// Locks a row together with all who amend just these columns, which are the engine's own bits. The job
    /// must not go by their values, nor by a counter's except through a claim.
    /// None, with nothing locked, unless the row is hot and new to the transaction.
    pub async fn lock_row_to_amend(
        &self,
        space: Space,
        key: &[u8],
        columns: u64,
    ) -> Result<Option<RowHandle>, Abort> {
        let key = Key::new(space, key);
        let is_worthwhile = self.with_primary(|primary, node| {
            matches!(primary.branch(self.attempt).state, BranchState::Active)
                && matches!(
                    primary.locks.mode_of(self.attempt, &key),
                    None | Some(LockMode::Exists)
                )
                && !primary.counters.upgraded.contains(&key, node.now())
                && primary.hot_keys.visit(&key, Mode::Update, node).is_some()
        });
        if is_worthwhile != Ok(true) {
            return Ok(None);
        }
        self.with_primary(|primary, _| {
            let held = primary.locks.targets_of(self.attempt).len();
            primary.branch(self.attempt).make_rare().amending.lock_mark = held;
        })?;
        let target = Target::Key(key.clone());
        let lock = async |left| self.lock(target.clone(), LockMode::Amend(columns), left).await;
        self.within_limit(&target, self.lock_timeout(), lock).await?;
        self.warm(&key).await?;
        self.with_primary(|it, _| it.note_read(self.attempt, &key, false).map(drop))??;
        Ok(Some(RowHandle::under_escrow(key)))
    }

    /// Makes the claims, and has [`crate::Engine::amend`] apply the patch at the commit. On false, give
    /// up the amendment. No event can be published for this.
    pub fn amend_row(&self, row: &RowHandle, claims: &[Claim], patch: &[u8]) -> bool {
        let (key, command) = (row.key(), self.command());
        self.claim_row(row, claims)
            && self.with_primary(|primary, node| {
                node.count("row_amended");
                let branch = primary.branch(self.attempt);
                let deltas = branch.writes.deltas(key).expect("it has only added");
                let change = Change::Amend(Box::new((deltas, Row::from_slice(patch))));
                branch.writes.set_by(command, key.clone(), change);
                branch.make_rare().amending.has_amended = true;
            }) == Ok(())
    }

    /// Unlocks the row that it has just locked to amend, and whose values it will not use. It must then lock
    /// that exclusively, and two that both upgraded would deadlock.
    pub fn give_up_amendment(&self, _row: RowHandle) {
        _ = self.with_primary(|primary, _| {
            let mark = primary.branch(self.attempt).make_rare().amending.lock_mark;
            primary.unlock_after(self.attempt, mark);
        });
    }

    /// Before a branch prepares or decides.
    pub(crate) async fn take_turns(&self) -> Result<(), Abort> {
        let mut keys = self.with_branch(|branch| {
            let amended = branch.writes.changes().filter(|it| matches!(it.1, Change::Amend(_)));
            Vec::from_iter(amended.map(|(key, _)| key.clone()))
        })?;
        keys.sort_unstable();
        for key in keys {
            self.lock(turn_of(&key), Mode::Exclusive, None).await?;
            self.shared.state().replication.count("turn_taken");
        }
        Ok(())
    }
}
