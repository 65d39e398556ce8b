//! Reading tables: which keys, under which locks, and which of the transaction's own writes show.

pub(super) mod index_merge;
mod lock_order;
pub(super) mod scan;
pub(super) mod size;
mod skip_locked;
pub(super) mod snapshot;
pub(super) mod upgrades;
