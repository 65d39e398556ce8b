//! Split counters: a row that takes more additions than one thread can serve is *shared* out.
//!
//! 1. The row's *owner* notices, and *offers* some number of shares with its votes. A coordinator that
//!    has the offer sends a deferred job for that row to one of a few other partitions ([`offer`]).
//! 2. Such a partition holds a *share*: an ordinary prepared escrow claim at the owner, for a part of
//!    the room within the counter's bounds. It runs the jobs on a copy of the row, and admits their
//!    claims out of that room. Each commit leaves its additions there, with its stamp ([`holder`]).
//! 3. A share lasts about as long as a commit, and is then replaced by the next. Once its transactions
//!    have ended, its partition decides it, and the outcome carries all their additions ([`settle`]).
//!
//! A share also vouches for its row to foreign keys, and takes new index entries that begin with the
//! row's key ([`entries`]).
//!
//! So the owner sees one transaction for hundreds, and nothing else need know. Bounds stay exact,
//! locks and snapshots wait for a share as for any prepared writer, and the feed gets each commit.
//! There is nothing to merge: when the load falls, the offers stop.

pub mod entries;
pub mod holder;
pub mod offer;
pub mod settle;
