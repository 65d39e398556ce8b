//! Keeps back the memory that open transactions will need to commit, since a vote cannot be refused.

use std::cell::Cell;
use std::time::Duration;

use shardline_fiber::{Tally, has_long_jobs, memory_limit, shard_share};
use shardline_transaction::Txn;
use shardline_value::Result;

use crate::backup_room::{self, Pool};
use crate::error;

/// By up to so many times its size, a committed row makes a node grow: it is logged when it is prepared and
/// when it is applied, sent, and stored, and the node is the backup of as many rows again.
pub(crate) const COMMIT_FACTOR: usize = 10;
/// This part of the limit may always be written, so that the rows of a full node can be changed.
const ALWAYS_ALLOWED: usize = 32;
/// This part is for smaller transactions, if bigger ones have taken all the room.
const RESERVE: usize = 128;
/// One that has written no more on a shard is never refused.
const SMALL_BYTES: usize = 8 << 10;
/// Those that have written more in a partition are counted one by one, and wait for earlier commits.
const LARGE_BYTES: usize = 64 << 10;
const POLL: Duration = Duration::from_millis(5);

shardline_fiber::tally! {
    /// The rows that open transactions have written.
    static WRITTEN_BYTES;
}

thread_local! {
    static ROOM: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// Says how far the node is below its limit, and what this shard's transactions have written.
pub fn set_room_for_commits(room: usize, written_bytes: usize) {
    ROOM.set((room / COMMIT_FACTOR).max(memory_limit() / ALWAYS_ALLOWED));
    note_written(written_bytes);
}

/// Returns the node's total.
#[inline]
fn note_written(bytes: usize) -> usize {
    WRITTEN_BYTES.with(|it| it.change(it.own(), bytes));
    WRITTEN_BYTES.with(Tally::total)
}

/// Whether a job that has just ended needs [`check`].
#[inline]
pub(crate) fn is_in_question(txn: &Txn) -> bool {
    if has_long_jobs() && txn.written_here() > LARGE_BYTES {
        return true;
    }
    let bytes = note_written(txn.written_bytes());
    bytes > backup_room::SPARE_BYTES && (bytes > ROOM.get() || txn.written_here() > SMALL_BYTES)
        || txn.has_written_without_room()
}

/// How many bytes this node has room to commit.
pub(crate) fn own() -> usize {
    ROOM.get()
}

/// The same for smaller transactions, besides.
pub(crate) fn for_smaller() -> usize {
    memory_limit() / RESERVE
}

/// The same for this partition's backup replica, if its reports show that to be much less.
pub(crate) fn of_backup(txn: &Txn) -> usize {
    txn.lesser_room_of_backup().map_or(usize::MAX, |it| it / COMMIT_FACTOR)
}

pub(crate) async fn check(txn: &Txn) -> Result<()> {
    if txn.has_written_without_room() {
        return Err(error!(OUT_OF_MEMORY, "out of memory")
            .with_detail("No node has room to rebuild the partition's backup replica, or to keep more changes for it.")
            .with_hint("Start the node that is down, or add a node."));
    }
    if txn.written_here() > LARGE_BYTES {
        // A commit gives up its locks and its room before it is durable, so the next could pile up behind it.
        while txn.bytes_in_flight() > shard_share(own()) / 2 && txn.rest(POLL).await.is_ok() {}
        txn.forget_written_bytes();
    }
    let (bytes, room) = (note_written(txn.written_bytes()), own().min(of_backup(txn)));
    let (own_bytes, among_equals) = txn.written_among_equals();
    if own_bytes <= SMALL_BYTES {
        return Ok(());
    }
    let is_smaller = among_equals <= shard_share(for_smaller());
    let fits_here = is_smaller || bytes <= own();
    let fits = match own() < usize::MAX {
        true => {
            is_smaller && backup_room::reserve(txn, Pool::Smaller, among_equals).await
                || fits_here && backup_room::reserve(txn, Pool::Any, usize::MAX).await
        }
        false => is_smaller || bytes <= room,
    };
    if fits {
        return Ok(());
    }
    let who = if fits_here { "whose backup replica" } else { "which" };
    Err(error!(OUT_OF_MEMORY, "out of memory")
        .with_detail(format!(
            "Open transactions have written over {} MiB on one node, {who} has no room to commit that.",
            bytes >> 20
        ))
        .with_hint("Work in smaller transactions, or in fewer at once."))
}
