//! What a long read has pinned.
//!
//! Once a partition has confirmed a long read's instant, the trees that it pinned are right for
//! good, whoever leads it later. So the branch leaves its primary and becomes a *view*, which is read
//! on the node that pinned it. Only the loss of that node ends it. Otherwise any one move would
//! restart the read, and in a large cluster some partition is always moving.

use rustc_hash::FxHashMap;
use shardline_replication::PartitionId;
use shardline_store::{Space, Tree};

use crate::ids::AttemptId;
use crate::message::{Message, ToCoordinator};
use crate::participant::primary::Branch;
use crate::participant::work::{ASK_RUNNER_AT_LEAST, UNHURRIED};
use crate::state::State;
use crate::{Abort, Mode};

pub(crate) type Views = FxHashMap<(PartitionId, AttemptId), Branch>;

impl Branch {
    /// What a frozen branch has of a space. It can neither write nor look beyond what it pinned.
    pub fn frozen_tree(&self, space: Space, mode: Mode) -> Result<Option<Tree>, Abort> {
        if !self.frozen {
            return Ok(None);
        }
        let found = self.pinned.iter().find(|(it, _)| *it == space && mode == Mode::Shared);
        found.map(|(_, tree)| Some(tree.clone())).ok_or(Abort::Canceled)
    }
}

impl State {
    /// Makes a view of a participant's branch, which is frozen and confirmed.
    pub fn detach(&mut self, partition: PartitionId, attempt: AttemptId) {
        let primary = self.primaries.get_mut(&partition);
        let branch = primary.and_then(|primary| primary.branches.remove(&attempt));
        self.views.extend(branch.map(|branch| ((partition, attempt), branch)));
    }

    /// Asks whether idle views are still wanted, and drops those whose runners are gone.
    pub fn poll_views(&mut self) {
        let (now, replication) = (self.now(), &mut self.replication);
        self.views.retain(|&(partition, attempt), view| {
            let Some(runner) = view.runner else { return false };
            if now < view.ask_at + ASK_RUNNER_AT_LEAST + UNHURRIED * view.leeway {
                // The watch that the last question began may be over before the next.
                return !replication.is_known_failed(runner, view.since);
            }
            view.ask_at = now;
            replication
                .send(runner.node, &Message::About(attempt, partition, ToCoordinator::IsRunning));
            !replication.is_failed(runner, view.since)
        });
    }
}
