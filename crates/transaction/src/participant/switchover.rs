//! How a move and the transactions in its partition take turns.
//!
//! Locks that are not prepared do not survive a change of primary. Most transactions finish in the
//! moment for which the partition turns new ones away. But one that is long and touches many
//! partitions would meet some move at every try. So the older goes first: a move waits for the
//! transactions that began before it was first tried. One that is restarted keeps its age, so neither
//! can starve the other.

use std::time::Duration;

use shardline_replication::{PartitionId, Time};

use crate::ids::Age;
use crate::message::{Message, ToCoordinator};
use crate::state::State;
use crate::timeouts::GIVE_UP;

/// A transaction that has run for this long may never end, and is not waited for.
const ENDLESS: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
pub(crate) struct WaitingMove {
    age: Age,
    tried_at: Time,
}

impl State {
    /// Lets each partition that is about to move go as soon as only prepared branches are left.
    pub fn end_quiescing(&mut self) {
        let mut quiescing = std::mem::take(&mut self.quiescing);
        quiescing.retain(|&partition| {
            if self.waits_for_older(partition) {
                self.replication.postpone_switchover(partition);
                return false;
            }
            self.ask_for_pins(partition);
            let Some(primary) = self.primaries.get_mut(&partition) else { return false };
            primary.forget_settled_pins();
            let quiet = primary.branches.values().all(|b| b.is_prepared() && b.task.is_none())
                && primary.pins.is_empty();
            if quiet {
                self.replication.end_quiescing(partition);
            }
            !quiet
        });
        self.quiescing = quiescing;
    }

    /// Whether a move should wait. If so, the coordinators of those that it waits for are told.
    fn waits_for_older(&mut self, partition: PartitionId) -> bool {
        let (me, now, age) = (self.replication.me(), self.now(), self.new_age());
        let Some(primary) = self.primaries.get_mut(&partition) else { return false };
        let earlier = primary.waiting_move.filter(|it| now - it.tried_at < GIVE_UP);
        let age = earlier.map_or(age, |it| it.age);
        primary.waiting_move = Some(WaitingMove { age, tried_at: now });

        // A snapshot outlives the move, but not its node, which is about to be stopped if it is drained.
        let mut pins = self.cuts.member.pinned_since(partition, age);
        let mut is_held_up = now < self.cuts.member.moves_held_until
            || self.replication.is_leaving() && pins.any(|since| now - since < ENDLESS);
        let older = primary.branches.iter().filter(|(_, branch)| {
            !branch.is_prepared() && branch.age < age && now - branch.began_at < ENDLESS
        });
        for (&attempt, branch) in older {
            let notice = Message::About(attempt, partition, ToCoordinator::HoldsUpMove);
            self.replication.send(branch.sender.unwrap_or(me).node, &notice);
            is_held_up = true;
        }
        is_held_up
    }
}
