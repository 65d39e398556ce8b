//! Reading tables: which keys, under which locks, and which of the transaction's own writes show.

pub(super) mod fetch_limit;
pub(super) mod index_merge;
pub(super) mod local_index;
mod lock_order;
pub(super) mod long_scan;
mod queue_turns;
pub(super) mod reservations;
pub(super) mod scan;
mod screens;
mod sieve;
pub(super) mod size;
mod skip_locked;
pub(super) mod snapshot;
pub(super) mod snapshot_tables;
pub(super) mod upgrades;

use std::cell::{Cell, RefCell};

/// What a job's scans must know of the statements and operators around them.
#[derive(Default)]
pub struct ReadState {
    /// One for each snapshot that is open.
    references: RefCell<Vec<snapshot::References>>,
    /// Set while a sort reads rows that it has locked beforehand.
    has_locked_in_order: Cell<bool>,
}

impl ReadState {
    /// Returns what to give [`ReadState::leave_sort`].
    pub(super) fn enter_sort(&self, is_locked: bool) -> bool {
        self.has_locked_in_order.replace(self.has_locked_in_order.get() || is_locked)
    }

    pub(super) fn leave_sort(&self, outer: bool) {
        self.has_locked_in_order.set(outer);
    }
}
