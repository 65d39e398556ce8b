//! Work that a job sends to other partitions: accesses by key, and pieces of its plan.

pub(super) mod access;
pub mod edits;
pub(super) mod gather;
mod repartition;

use std::cell::Cell;
use std::rc::Rc;

use shardline_transaction::ReportSlot;

use crate::plan::{Credit, has_only_general_writes};

/// A loop that waits for a write to find nothing would never end if all its writes were assumed to
/// find something. After this many, work is waited for again.
const MOST_DEFERRALS: u32 = 64;

/// What decides whether a job waits for the work that it sends.
pub struct RemoteState {
    /// How much more work may be deferred. It is 0 wherever an error could be caught.
    deferrals_left: Cell<u32>,
    /// The finality of the write that was last waited for, until more work is sent.
    latest_write: Cell<Option<Rc<Credit>>>,
    /// How many jobs it has sent that were not deferred.
    calls: Cell<u64>,
    /// The size of the replies that it has lately gathered.
    gathered_bytes: Cell<usize>,
    /// Held from its first read of every partition's snapshot, until it ends or sleeps.
    report_slot: Cell<Option<Box<ReportSlot>>>,
}

impl RemoteState {
    pub(super) fn new(is_coordinator: bool) -> RemoteState {
        let deferrals_left = Cell::new(if is_coordinator && !has_only_general_writes() {
            MOST_DEFERRALS
        } else {
            0
        });
        let (latest_write, calls, gathered_bytes, report_slot) = Default::default();
        RemoteState { deferrals_left, latest_write, calls, gathered_bytes, report_slot }
    }

    pub(super) fn leave_report_slot(&self) {
        self.report_slot.take();
    }

    /// Returns what to give [`RemoteState::resume_deferring`].
    pub(super) fn stop_deferring(&self) -> u32 {
        self.deferrals_left.take()
    }

    pub(super) fn resume_deferring(&self, deferrals_left: u32) {
        self.deferrals_left.set(deferrals_left);
    }
}
