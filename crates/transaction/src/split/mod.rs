//! Splitting partitions under load, by linear hashing.
//!
//! 1. When there are too few, the system partition's primary has the cluster add as many empty ones
//!    again, and then fills them in order ([`driver`]). Each takes half of one parent's hashes
//!    ([`map`]).
//! 2. A split is one long transaction at the parent. Holding no row locks, it sorts a pinned view into
//!    the child and into *shadow* spaces of its own, and then the records logged since ([`copy`]).
//! 3. When it has nearly caught up, it locks all the parent's rows, finishes, and commits a new version
//!    of the catalog, in which the map has one more partition. The parent swaps its shadows in.
//!    Many splits share that commit ([`wave`]).
//!
//! So no prepared branch is ever split: the lock waits for them. Decisions, replies, counters and
//! events stay with the parent, which is where they are asked for. An attempt that goes by the old
//! map finds its catalog stale at the parent, and is run again. A fault just aborts the split.

pub mod copy;
pub mod driver;
pub mod map;
pub mod wave;
mod window;
