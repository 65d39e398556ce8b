//! Cold rows: a log-structured merge tree's files, without its log, its manifest or its I/O.
//!
//! A space's rows are [`Layers`]: runs of immutable sorted files, below trees in memory. A newer layer
//! hides an older one's row, with a row or a tombstone. The partition's own log says which runs exist.
//!
//! All that touches a file is a [`Work`], which blocks on a [`Disk`] and so runs off the shards'
//! threads. A shard asks only [`Cache::may_be_in`], which needs no I/O.
//!
//! **A file that is missing or damaged gives [`FileError::Unreadable`], and never an absent row.**
//!
//! # The format, since cluster version 6
//!
//! ```text
//! file    = section(block)+ section(index) section(filter)
//! section = AES-256-GCM(Zstandard frame), whose nonce is its offset in the file
//! block   = entry+, in key order
//! entry   = the length shared with the previous key, the rest of the key behind its length, and
//!           0 for a tombstone or 1 + the value's length and the value
//! index   = a block, with an entry for each block: a lower bound of its keys, and its offset
//! filter  = 64-byte lines of a Bloom filter
//! ```
//!
//! Numbers are LEB128. A file has no header: its key and its offsets are in its
//! [`File`](shardline_store::File), in the log. GCM's tag is the checksum. Each file has its own key and
//! each section its own nonce, so sound bytes in the wrong place fail it too.

mod block;
mod build;
mod cache;
mod cursor;
mod disk;
mod filter;
mod index;
mod mend;
mod merge;
mod policy;
mod section;
mod work;
mod writer;

pub use cache::Cache;
pub use disk::{Disk, FileError, MemoryDisk};
pub use mend::{is_intact, mend};
pub use merge::{Layers, Memory};
pub use policy::{Sizes, next_merge};
pub use work::{Done, Piece, Work};
