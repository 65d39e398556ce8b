//! Snapshot reads, at a participant. `txn::everywhere` has the coordinator's side.
//!
//! Once a partition has confirmed a snapshot's instant, the trees that it pinned are right for good,
//! whoever leads it later. So the branch leaves its primary, and is read on the node that pinned it.
//! Only the loss of that node ends it. Otherwise any one move would restart the read, and in a large
//! cluster some partition is always moving.

use rustc_hash::FxHashMap;
use shardline_replication::PartitionId;
use shardline_store::{Space, Tree};

use super::branch::{Branch, BranchState};
use crate::ids::{AttemptId, Key};
use crate::locks::Target;
use crate::message::{Message, ToCoordinator};
use crate::state::State;
use crate::timeouts::FAILOVER;
use crate::{Abort, Mode, Txn};

pub(crate) type Snapshots = FxHashMap<(PartitionId, AttemptId), Branch>;

impl Branch {
    /// What its snapshot has of a space, if it has one. That can be neither written nor extended.
    pub fn snapshot_of(&self, space: Space, mode: Mode) -> Result<Option<Tree>, Abort> {
        let BranchState::Snapshot(trees) = &self.state else { return Ok(None) };
        let found = trees.iter().find(|(it, _)| *it == space && mode.is_read());
        found.map(|(_, tree)| Some(tree.clone())).ok_or(Abort::Canceled)
    }
}

impl Txn {
    /// A snapshot includes the catalog. If no change of that has even prepared here, none has
    /// committed, and so nothing in these spaces depends on one.
    pub(crate) async fn lock_for_snapshot(&self, spaces: Vec<Space>) -> Result<(), Abort> {
        self.lock_all(spaces.into_iter().map(Target::space).collect(), Mode::Shared, None).await?;
        self.wait_for_writer(Key::catalog_name()).await?;
        self.with_primary(|primary, _| {
            let sequence = primary.branch(self.attempt).catalog_sequence;
            (primary.catalog.version.sequence() == sequence).then_some(())
        })?
        .ok_or(Abort::StaleCatalog)
    }

    pub(crate) fn take_snapshot(&self, spaces: Vec<Space>) -> Result<(), Abort> {
        self.with_primary(|primary, replication| {
            let (rows, tip) = (primary.rows(replication), primary.tip);
            let branch = primary.branch(self.attempt);
            if !matches!(branch.state, BranchState::Active) {
                return Err(Abort::Diverged);
            }
            let trees = spaces.into_iter().map(|space| (space, rows.tree(space).clone()));
            (branch.state, branch.seen) = (BranchState::Snapshot(trees.collect()), tip);
            primary.unlock(replication, self.attempt);
            Ok(())
        })?
    }
}

impl State {
    /// Takes a participant's branch from its primary, if it has become a snapshot.
    pub fn detach_snapshot(&mut self, partition: PartitionId, attempt: AttemptId) {
        let is_snapshot = |branch: &Branch| matches!(branch.state, BranchState::Snapshot(_));
        if let Some(primary) = self.primaries.get_mut(&partition)
            && primary.branches.get(&attempt).is_some_and(is_snapshot)
        {
            let branch = primary.branches.remove(&attempt);
            self.snapshots.extend(branch.map(|branch| ((partition, attempt), branch)));
        }
    }

    /// Asks whether idle snapshots are still wanted, and drops those whose readers have failed.
    pub fn poll_snapshots(&mut self) {
        let (now, replication) = (self.now(), &mut self.replication);
        self.snapshots.retain(|&(partition, attempt), branch| {
            let Some(sender) = branch.sender else { return false };
            if now < branch.poll_at + FAILOVER + branch.poll_delay(false) {
                // The watch that the last question began may be over before the next.
                return !replication.is_known_failed(sender, branch.since);
            }
            branch.poll_at = now;
            let question = Message::About(attempt, partition, ToCoordinator::IsRunning);
            replication.send(sender.node, &question);
            !replication.is_failed(sender, branch.since)
        });
    }
}
