//! What a client is told by a node that is full.

use shardline_transaction::Txn;
use shardline_value::SqlError;

use crate::error;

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
