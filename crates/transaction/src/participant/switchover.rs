//! How a move and the transactions in its partition take turns.
//!
//! Locks that are not prepared do not survive a change of primary. Most transactions finish in the
//! moment for which the partition turns new ones away. But one that is long and touches many
//! partitions would meet some move at every try. So the elder goes first: a move waits for the
//! transactions that began before it was first tried. One that is restarted keeps its age, so neither
//! can starve the other.

use std::time::Duration;

use shardline_replication::{PartitionId, Time};

use crate::ids::Age;
use crate::message::{Message, ToCoordinator};
use crate::state::State;

/// A transaction that has run for this long may never end, and is not waited for.
const ENDLESS: Duration = Duration::from_secs(3600);
/// A move that has not been tried for this long is no longer wanted.
const FORGOTTEN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) struct WaitingMove {
    age: Age,
    tried_at: Time,
}

impl State {
    /// Lets each partition that is about to move go as soon as only prepared branches are left.
    pub fn end_closings(&mut self) {
        let mut closing = std::mem::take(&mut self.closing);
        closing.retain(|&partition| {
            if self.elders_hold_up(partition) {
                self.replication.postpone_switchover(partition);
                return false;
            }
            let Some(primary) = self.primaries.get(&partition) else { return false };
            let quiet = primary.branches.values().all(|b| b.prepared.is_some() && b.task.is_none());
            if quiet {
                self.replication.end_quiescing(partition);
            }
            !quiet
        });
        self.closing = closing;
    }

    /// Whether a move should wait. If so, the runners of those that it waits for are told.
    fn elders_hold_up(&mut self, partition: PartitionId) -> bool {
        let (me, now, age) = (self.replication.me(), self.now(), self.new_age());
        let Some(primary) = self.primaries.get_mut(&partition) else { return false };
        let earlier = primary.waiting_move.filter(|it| now - it.tried_at < FORGOTTEN);
        let age = earlier.map_or(age, |it| it.age);
        primary.waiting_move = Some(WaitingMove { age, tried_at: now });

        // A view outlives the move, but not its node, which is about to be stopped if it is drained.
        let is_leaving = self.replication.is_leaving();
        let views = self.views.iter().filter(|((of, _), _)| is_leaving && *of == partition);
        let branches = primary.branches.iter().chain(views.map(|((_, id), view)| (id, view)));
        let elders = branches.filter(|(_, branch)| {
            branch.prepared.is_none() && branch.age < age && now - branch.waiting_since < ENDLESS
        });
        let mut is_held_up = false;
        for (&attempt, branch) in elders {
            let notice = Message::About(attempt, partition, ToCoordinator::HoldsUpMove);
            self.replication.send(branch.runner.unwrap_or(me).node, &notice);
            is_held_up = true;
        }
        is_held_up
    }
}
