//! What a long read has pinned, and how such reads and moves share the cluster.
//!
//! Once a partition has confirmed a long read's instant, the trees that it pinned are right for
//! good, whoever leads it later. So the branch leaves its primary and becomes a *view*, which is read
//! on the node that pinned it. Only the loss of that node ends it. Otherwise any one move would
//! restart the read, and in a large cluster some partition is always moving.
//!
//! A move still ends a read whose instant is not yet fixed, or whose home it takes away, and a node
//! that is being drained is about to be stopped. There the elder goes first: a move waits for the
//! transactions that began before it was first tried. A read that is restarted keeps its age, so
//! neither can starve the other.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{PartitionId, Time};
use shardline_store::{Space, Tree};

use crate::ids::{Age, AttemptId};
use crate::message::{Message, ToRunner};
use crate::participant::{ASK_RUNNER_AT_LEAST, UNHURRIED};
use crate::primary::Branch;
use crate::state::State;
use crate::{Abort, Mode, Txn};

/// A read that has run for this long may never end, and is not waited for.
const ENDLESS: Duration = Duration::from_secs(3600);
/// A move that has not been tried for this long is no longer wanted.
const MOVE_FORGOTTEN: Duration = Duration::from_secs(10);

pub(crate) type Views = FxHashMap<(PartitionId, AttemptId), Branch>;

/// The trees of a long read's branch.
#[derive(Default)]
pub(crate) struct Pinned {
    trees: Vec<(Space, Tree)>,
    /// Whether it has let go of its locks, and reads only these.
    pub is_frozen: bool,
}

/// A move that has been tried.
#[derive(Clone, Copy)]
pub(crate) struct WaitingMove {
    age: Age,
    tried_at: Time,
}

impl Branch {
    pub fn is_frozen(&self) -> bool {
        self.pinned.as_ref().is_some_and(|pinned| pinned.is_frozen)
    }

    /// What a frozen branch has of a space. It can neither write nor look beyond what it pinned.
    pub fn frozen_tree(&self, space: Space, mode: Mode) -> Result<Option<Tree>, Abort> {
        let Some(pinned) = self.pinned.as_ref().filter(|pinned| pinned.is_frozen) else {
            return Ok(None);
        };
        let found = pinned.trees.iter().find(|(it, _)| *it == space && mode == Mode::Shared);
        found.map(|(_, tree)| Some(tree.clone())).ok_or(Abort::Canceled)
    }
}

impl Txn {
    /// Locks whole spaces and pins their rows.
    pub(crate) async fn pin(&self, spaces: Vec<Space>) -> Result<(), Abort> {
        self.with_branch(|branch| _ = branch.pinned.get_or_insert_default())?;
        for space in spaces {
            let tree = self.scan(space, &[], None, Mode::Shared).await?;
            self.with_branch(|b| b.pinned.get_or_insert_default().trees.push((space, tree)))?;
        }
        Ok(())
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
    pub fn chase_views(&mut self) {
        let (now, replication) = (self.now(), &mut self.replication);
        self.views.retain(|&(partition, attempt), view| {
            let Some(runner) = view.runner else { return false };
            if now < view.ask_at + ASK_RUNNER_AT_LEAST + UNHURRIED * view.leeway {
                // The watch that the last question began may be over before the next.
                return !replication.is_seen_gone(runner, view.since);
            }
            view.ask_at = now;
            replication.send(runner.node, &Message::About(attempt, partition, ToRunner::IsRunning));
            !replication.is_gone(runner, view.since)
        });
    }

    /// Whether a partition's move should wait for long reads. Their runners are told if so.
    pub fn long_reads_hold_up(&mut self, partition: PartitionId) -> bool {
        let (me, now, age) = (self.replication.me(), self.now(), self.new_age());
        let Some(primary) = self.primaries.get_mut(&partition) else { return false };
        let earlier = primary.waiting_move.filter(|it| now - it.tried_at < MOVE_FORGOTTEN);
        let age = earlier.map_or(age, |it| it.age);
        primary.waiting_move = Some(WaitingMove { age, tried_at: now });

        let is_leaving = self.replication.is_leaving();
        let views = self.views.iter().filter(|((of, _), _)| is_leaving && *of == partition);
        let branches = primary.branches.iter().chain(views.map(|((_, id), view)| (id, view)));
        let elders = branches.filter(|(_, branch)| {
            branch.pinned.is_some() && branch.age < age && now - branch.waiting_since < ENDLESS
        });
        let mut is_held_up = false;
        for (&attempt, branch) in elders {
            let notice = Message::About(attempt, partition, ToRunner::HoldsUpMove);
            self.replication.send(branch.runner.unwrap_or(me).node, &notice);
            is_held_up = true;
        }
        is_held_up
    }
}
