//! The spaces in which this crate keeps its own state.

pub use shardline_locks::{Age, AttemptId};
pub(crate) use shardline_locks::{CATALOG_NAME, Key, as_bytes};
use shardline_store::Space;
use smallvec::SmallVec;

pub type Row = SmallVec<[u8; 64]>;

/// In the system partition only: the catalog itself.
pub(crate) const CATALOG: Space = Space(1);
/// Prepared branches, with their writes and locks, by attempt. This and the next two are written only
/// before cluster version 4; see `bookkeeping`.
pub(crate) const PREPARED: Space = Space(2);
/// Commit decisions that some participant has yet to acknowledge, by attempt.
pub(crate) const DECISIONS: Space = Space(3);
/// The last committed request of each gateway's slot, with its reply.
pub(crate) const REPLIES: Space = Space(4);
pub(crate) const COUNTERS: Space = Space(5);
/// The rows that bulky branches will write, by attempt and number; see `bulk`.
pub(crate) const SLICES: Space = Space(6);
/// The state of each hot row that is lent to a last agent; see `last_agent::loans`.
pub(crate) const LOANS: Space = Space(7);
/// For each gateway whose replies were deleted, the highest request number among them.
pub(crate) const FORGOTTEN_REPLIES: Space = Space(8);
/// The partition's clock, and how far its feed has been trimmed.
pub(crate) const FEED: Space = Space(9);
/// The commits that have published events, by timestamp; see `feed::outbox`.
pub(crate) const COMMITS: Space = Space(10);
/// Events, by attempt and index.
pub(crate) const EVENTS: Space = Space(11);
/// In the system partition only; see `split::driver`.
pub(crate) const DOUBLING: Space = Space(12);
/// The shares of counters that a partition holds, each followed by what has committed in it.
pub(crate) const SHARES: Space = Space(13);
/// In the catalog, the archive's setting. In a partition, the layer below has its mark here.
/// Since cluster version 4.
pub(crate) const ARCHIVE: Space = Space(14);
