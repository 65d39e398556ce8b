//! Cold rows: those that have left memory for files. The `store` crate has a space's layers, and the
//! `runs` crate the files. This module decides when rows move between them.
//!
//! **Invariant: a row that a branch has read under a lock is in memory until that lock goes.** The same
//! holds for a row that it has read speculatively. So writes, escrow, loans, the feed and commits read
//! memory alone, and never wait for a disk. Two rules keep it so:
//!
//! - A job that locks a key whose row is in a file *warms* it: it logs a put of the same value (`warm`).
//! - Before a flush ends, it warms the frozen rows that are under any lock (`keep`).
//!
//! A warm is logged so that a new primary has the rows that its prepared branches will add to.
//! Scans and snapshots warm nothing, since their cursors read the files (`txn::cursor`).

mod jobs;
mod keep;
mod policy;
mod purge;
pub mod reads;
mod spilled;
mod warm;

use rustc_hash::FxHashSet;
use shardline_store::JobId;

use crate::ids::Key;

/// What a primary keeps once any of its spaces has had cold layers.
#[derive(Default)]
pub(crate) struct ColdRows {
    /// Keys that a filter has let through, but that no run has a row for. Forgetting one costs a read.
    absent: FxHashSet<Key>,
    /// The flushes and merges that tasks of this term are running.
    jobs: FxHashSet<JobId>,
    purges: purge::Purges,
}
