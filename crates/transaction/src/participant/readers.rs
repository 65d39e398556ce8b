//! When a waiting writer has the readers in its way give way; see `snapshot::give_way`.

use std::time::Duration;

use shardline_replication::{ClusterVersion, PartitionId, Replication, Time};

use super::branch::Branch;
use super::primary::Primary;
use crate::ids::AttemptId;
use crate::message::{Message, ToCoordinator};
use crate::state::State;
use crate::timeouts::{FAILOVER, POLL, READER_GRACE, TICK};

/// A branch's part.
#[derive(Default)]
pub(crate) struct Asking {
    /// When it got its first lock, if it had to wait for that.
    pub granted_at: Time,
    /// When its attempt may next be asked to give way.
    next_at: Time,
    /// Whether it waits on behalf of a change of the catalog.
    pub is_for_catalog: bool,
    /// When it got the work of the last step that asked whether a row is locked.
    pub skips_in_step_of: Option<Time>,
    /// So many of its first steps are to stop.
    interrupted_steps: u32,
}

impl Branch {
    pub fn is_interrupted(&self) -> bool {
        self.rare().is_some_and(|it| self.inbox.running_step() < it.asking.interrupted_steps)
    }

    /// When it has been in a writer's way for long enough.
    fn gives_way_at(&self) -> Time {
        let asking = self.rare().map(|it| &it.asking);
        let since = self.began_at.max(asking.map(|it| it.granted_at).unwrap_or_default());
        (since + READER_GRACE).max(asking.map(|it| it.next_at).unwrap_or_default())
    }
}

impl Primary {
    /// Tells the readers that a writer waits for them, and returns how soon to do so again. As in
    /// PostgreSQL, a change of a table's definition just waits. So does a split, which changes no row,
    /// until a writer has long waited behind it.
    pub fn ask_readers_to_give_way(
        &mut self,
        node: &mut Replication,
        waiter: AttemptId,
    ) -> Option<Duration> {
        self.ask_about_hidden_rows(node, waiter);
        let (target, mode) = self.locks.wanted_by(waiter)?;
        let just_waits = self.branches[&waiter].rare().is_some_and(|it| {
            it.split.has_shadows || it.asking.is_for_catalog && target.is_whole_spaces()
        });
        if mode.access().is_read() || just_waits {
            return None;
        }
        let now = node.now();
        let is_long =
            self.branches[&waiter].wait.as_ref().is_some_and(|it| now - it.since > FAILOVER);
        let split = self.splitter().filter(|&it| is_long && self.locks.is_barred_by(waiter, it));
        let holders =
            split.into_iter().chain([waiter]).flat_map(|it| self.locks.holders_blocking(it));
        let in_the_way = holders
            .chain(self.locks.barrier_owners().filter(|&it| self.locks.is_barred_by(waiter, it)))
            .chain(self.long_in_the_way_of(node, waiter));
        let mut soonest = None;
        for reader in in_the_way
            .filter(|it| self.branches.get(it).is_some_and(|it| may_only_read(it)))
            .collect::<Vec<_>>()
        {
            let due = self.branches[&reader].gives_way_at();
            if due > now {
                soonest = soonest.into_iter().chain([due - now]).min();
                continue;
            }
            self.branch(reader).make_rare().asking.next_at = now + POLL / 2;
            if self.has_only_read(reader) {
                let anticipates = |it: &super::row_locks::RowLocks| !it.anticipated.is_empty();
                let is_urgent =
                    !self.branches[&reader].row_locks.as_deref().is_some_and(anticipates);
                self.ask_to_give_way(node, reader, is_urgent);
            }
        }
        soonest.map(|it| it.max(TICK))
    }

    pub fn ask_to_give_way(&self, node: &mut Replication, reader: AttemptId, is_urgent: bool) {
        let Some(branch) = self.branches.get(&reader) else { return };
        let request = match is_urgent && node.version() >= ClusterVersion::RELEASE_0_6 {
            true => ToCoordinator::MustGiveWay,
            false => ToCoordinator::HoldsUpWriter,
        };
        let to = branch.sender.unwrap_or(node.address());
        node.send(to, &Message::About(reader, self.partition, request));
    }
}

fn may_only_read(branch: &Branch) -> bool {
    branch.writes.is_empty() && !branch.is_prepared()
}

impl State {
    pub fn on_interrupt(&mut self, partition: PartitionId, attempt: AttemptId, steps: u32) {
        if let Some(branch) = self.branch(partition, attempt) {
            let own = &mut branch.make_rare().asking.interrupted_steps;
            *own = steps.max(*own);
            branch.wake();
        }
    }
}
