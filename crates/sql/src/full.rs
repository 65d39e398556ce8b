//! Whether open transactions fit on the disk, and what a client is told by a node that is full.

use shardline_fiber::Tally;
use shardline_transaction::Txn;
use shardline_value::{SqlError, SqlState};

use crate::error;

shardline_fiber::tally! {
    /// What big transactions have yet to commit.
    static UNCOMMITTED_BYTES;
}

/// Each shard must say so regularly, since nothing else lowers its count.
pub fn set_uncommitted_bytes(bytes: usize) {
    UNCOMMITTED_BYTES.with(|it| it.change(it.own(), bytes));
}

/// Whether this shard's transactions may hold so much, beside those of the others.
pub(crate) fn fits_on_disk(bytes: usize, txn: &Txn) -> bool {
    set_uncommitted_bytes(bytes.max(UNCOMMITTED_BYTES.with(Tally::own)));
    bytes + UNCOMMITTED_BYTES.with(Tally::of_others) <= txn.disk_room()
}

pub(crate) const PAUSED_EXPIRY_HINT: &str = "A table's expiry is paused, and shardline_expiry says why. \
    Once its consumers have every row, run SELECT shardline_resume_expiry('TABLE'). Or add nodes, or delete rows.";

#[cold]
pub(crate) fn no_room_for(what: &str, txn: &Txn) -> SqlError {
    if txn.disk_is_short() {
        error!(DISK_FULL, "not enough disk space")
            .with_detail(format!("The node that would hold {what} has a disk that is nearly full."))
            .with_hint("Enlarge the disk, add nodes, or delete rows.")
    } else {
        error!(OUT_OF_MEMORY, "out of memory")
            .with_detail(format!("The node that would hold {what} is at its memory limit."))
            .with_hint("Add nodes, or delete rows.")
    }
}

pub(crate) fn is_about_room(error: &SqlError) -> bool {
    [SqlState::DISK_FULL, SqlState::OUT_OF_MEMORY].contains(&error.code)
}
