//! Last-agent commit, by which a hot row is never locked across the network.
//!
//! A lock that is held through two-phase commit serves one transaction in two round trips, however
//! fast the nodes are. So a whole transaction that meets a hot row goes on without locking it:
//!
//! 1. Its branch there becomes *speculative*: it reads without locks, and its writes only predict
//!    which other rows the transaction needs ([`hot_keys`], [`speculation`]).
//! 2. All other branches prepare, and their votes carry the rows that they have locked. The
//!    coordinator prepares too, and hands the decision to the partition of the hottest row, the
//!    *last agent* ([`delegation`]).
//! 3. The agent runs the job again, with real locks on its own rows and the voted copies of all
//!    others ([`rerun`]). Only this run counts, errors included. It logs the decision with the final
//!    writes, unlocks at once, and the outcomes carry those writes.
//!
//! Nobody reads undecided data, so no abort cascades. If the second run needs a key that the first
//! did not lock, or draws a number, it is made in a [`group`]. If it needs more than that, the attempt
//! has *diverged* and is retried. Hot rows in other partitions are lent to
//! the agent, so that they are no queue either ([`loans`]).
//!
//! With a change feed, the agent waits for its [ticket](crate::feed::ticket) before it locks anything. A run
//! without events then takes one too, so that it leaves no marks for the next to wait for.
//!
//! The speculative branch is the attempt's registration: the agent decides only while that exists,
//! and erases it before it answers "abort". A failover erases it too.
//!
//! The agent forgets a commit once the coordinator's partition has acknowledged it, and from then on
//! presumes abort. So a coordinator acts on a "no" only when it has since confirmed that it still leads.

mod candidate;
pub mod delegation;
pub mod forecast;
pub mod group;
pub mod handover;
pub mod hot_keys;
pub mod loans;
pub mod rerun;
pub mod speculation;

/// The most that a job, a read set, a partition's final writes or a reply may weigh. A transaction
/// with more gains little, since it is slow anyway.
pub const MOST_BYTES: usize = 64 << 10;
/// The same, for the locks of one branch and for the number of branches.
pub const MOST_LOCKS: usize = 64;
