//! Which participants have yet to confirm an interactive transaction's current step.

use shardline_replication::PartitionId;

use crate::message::Finish;

#[derive(Clone, Copy, Default)]
pub(crate) struct Confirmations {
    /// The partition that got the latest work, if that asked it to confirm and no other was at work.
    last: Option<PartitionId>,
    /// Whether every participant has confirmed this step, and none has had work since.
    are_complete: bool,
    /// See `Txn::set_pipelined`.
    is_pipelined: bool,
    /// Whether the step has sent work that did not ask for a confirmation.
    has_unconfirmed_work: bool,
}

impl Confirmations {
    pub fn note_sent(&mut self, partition: PartitionId, finish: Finish, is_alone: bool) {
        self.last = (finish == Finish::Confirm && is_alone).then_some(partition);
        self.are_complete = false;
        self.has_unconfirmed_work |= finish != Finish::Confirm;
    }

    /// The step has come to rely on something that those so far did not cover.
    pub fn outdate(&mut self) {
        (self.last, self.are_complete) = (None, false);
    }

    pub(super) fn note_complete(&mut self) {
        self.are_complete = true;
    }

    pub(super) fn note_refusal(&mut self) {
        (self.last, self.has_unconfirmed_work) = (None, true);
    }

    pub(super) fn are_complete(&self) -> bool {
        self.are_complete
    }

    pub(super) fn is_needed_from(&self, partition: PartitionId) -> bool {
        self.last != Some(partition)
    }

    pub(super) fn cover_all_work(&self) -> bool {
        !self.has_unconfirmed_work
    }

    pub fn is_pipelined(&self) -> bool {
        self.is_pipelined
    }

    pub(super) fn set_pipelined(&mut self, is_pipelined: bool) {
        self.is_pipelined = is_pipelined;
    }
}
