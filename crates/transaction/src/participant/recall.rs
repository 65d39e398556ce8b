//! A move *recalls* the steps of blocks that wait for a lock, since a row's queue may never be empty.
//!
//! Such a step is undone and returned to its sender, like one that has come a moment later. Its branch is then
//! between two steps, and is [carried](super::carry). It keeps the locks that the step has got. After a first step
//! there is nothing to carry.
//!
//! That takes a copy of the work, which is made only while a move is waiting. So a move still waits for the
//! steps that began before it.

use std::task::Waker;

use futures_util::future::{Either, select};
use shardline_replication::{Address, PartitionId};

use super::branch::BranchState;
use crate::ids::AttemptId;
use crate::message::{Finish, HotRows, Message, Op, ToCoordinator, Work};
use crate::state::State;
use crate::{Halt, Txn};

/// A branch's part, while it runs a step that can be recalled.
#[derive(Default)]
pub(crate) struct Recall {
    is_asked: bool,
    waker: Option<Waker>,
}

impl State {
    /// Whether a step that is about to run should keep a copy of its work.
    #[inline]
    pub(super) fn may_have_to_recall(&self, partition: PartitionId, work: &Work) -> bool {
        let is_repeatable = |op: &Op| matches!(op, Op::Job(_) | Op::RollBack(_) | Op::TakeTurns);
        work.policy.hot_rows == HotRows::Lock
            && work.cut.is_none()
            && self.primaries.get(&partition).is_some_and(|it| it.awaits_move(self.now()))
            && matches!(work.finish, Finish::Nothing | Finish::Confirm | Finish::Attest)
            && work.ops.iter().all(is_repeatable)
    }

    pub(super) fn can_recall(&self, partition: PartitionId, attempt: AttemptId) -> bool {
        let Some(primary) = self.primaries.get(&partition) else { return false };
        let Some(branch) = primary.branches.get(&attempt) else { return false };
        let is_first = branch.inbox.steps() == 1 && matches!(branch.state, BranchState::Active);
        branch.rare().is_some_and(|it| it.recall.is_some())
            && (branch.wait.is_some() || self.row_turns.has_branch((attempt, partition)))
            && branch.inbox.running_step() + 1 == branch.inbox.steps()
            && (is_first || primary.is_portable(&self.replication, attempt))
    }

    /// Returns whether there were any. Their tasks do the rest.
    pub(super) fn recall_steps(&mut self, partition: PartitionId) -> bool {
        let all = self.primaries[&partition].branches.keys().copied();
        let waiters = Vec::from_iter(all.filter(|&it| self.can_recall(partition, it)));
        for &attempt in &waiters {
            let branch = self.branch(partition, attempt).expect("it was just seen");
            let recall = branch.make_rare().recall.as_mut().expect("it was just seen");
            recall.is_asked = true;
            recall.waker.take().into_iter().for_each(Waker::wake);
        }
        !waiters.is_empty()
    }

    /// Its branch had done so many ops before.
    fn return_step(&mut self, partition: PartitionId, sender: Address, work: Work, ops: usize) {
        let attempt = work.attempt;
        self.replication.count("step_recalled");
        let primary = self.primaries.get_mut(&partition).expect("it was just seen");
        if work.step == 0 {
            primary.abort(&mut self.replication, attempt);
        } else {
            let branch = primary.branch(attempt);
            if let Some(mark) = branch.inbox.take_back_step(ops) {
                branch.writes.roll_back(mark);
            }
            branch.task = None;
            // Even if the move is put off, the step must find what it would at the next primary.
            let rare = branch.make_rare();
            (rare.recall, rare.new_locks, rare.tentative) = Default::default();
            primary.carry(&mut self.replication, attempt);
        }
        // The second says that its long silence was no failure.
        for answer in [ToCoordinator::Bounced(work), ToCoordinator::Working] {
            self.answer_work(sender, HotRows::Lock, &Message::About(attempt, partition, answer));
        }
    }
}

impl Txn {
    /// As [`Txn::run_ops`]. None if the step has been recalled, and so is not to be answered.
    pub(super) async fn run_ops_unless_recalled(
        &mut self,
        work: &mut Work,
        sender: &Address,
        is_settled: bool,
    ) -> Option<Result<Vec<u8>, Halt>> {
        let (txn, copy, partition) = (self.clone(), work.clone(), self.partition());
        let ops_before = txn.with_branch(|branch| {
            branch.make_rare().recall = Some(Recall::default());
            branch.inbox.ops()
        });
        let recalled = txn.shared.until(|state, waker| {
            let branch = state.branch(partition, txn.attempt).filter(|it| it.task == txn.task)?;
            let recall = branch.make_rare().recall.as_mut()?;
            recall.waker = Some(waker.clone());
            let is_asked = std::mem::take(&mut recall.is_asked);
            (is_asked && state.can_recall(partition, txn.attempt)).then_some(())
        });
        let run = self.run_ops(work, sender, is_settled);
        // The run is dropped here, so its guards end its wait.
        let result = match select(Box::pin(recalled), Box::pin(run)).await {
            Either::Left(_) => None,
            Either::Right((result, _)) => Some(result),
        };
        match result {
            Some(_) => _ = txn.with_branch(|branch| branch.make_rare().recall = None),
            None => txn.shared.state().return_step(partition, *sender, copy, ops_before.ok()?),
        }
        result
    }
}
