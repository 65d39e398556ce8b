//! What open transactions hold on a shard. Each is weighed over all its branches there, since one that is
//! spread over many partitions is small in each.

use rustc_hash::{FxHashMap, FxHashSet};
use shardline_replication::{NodeId, Time};

use crate::ids::AttemptId;
use crate::participant::primary::Primary;
use crate::state::State;
use crate::timeouts::TICK;
use crate::{Client, Txn};

/// Most of a huge branch counts by a quarter, since only so much of it is copied at a time.
const SLICED_AT_A_TIME: usize = 8 << 20;
/// A transaction that holds no more is small.
const SMALL_BYTES: usize = 64 << 10;
/// While all hold no more together, none is weighed.
const FEW_BYTES: usize = 4 << 20;

/// A count, and until when it is used.
type Recent<T> = (T, Time);

#[derive(Default)]
pub(crate) struct Footprints {
    written: Recent<usize>,
    held: Recent<usize>,
    written_by_each: Recent<FxHashMap<AttemptId, usize>>,
}

impl State {
    fn all_branches(&self) -> impl Iterator<Item = (&Primary, AttemptId)> {
        self.primaries.values().flat_map(|it| it.branches.keys().map(move |&attempt| (it, attempt)))
    }

    /// An addition is logged with its whole row.
    fn written_in(&self, primary: &Primary, attempt: AttemptId) -> usize {
        let Some(writes) = primary.branches.get(&attempt).map(|it| &it.writes) else { return 0 };
        let bytes = writes.bytes_with_slices(self.replication.config()) + writes.claimed_bytes;
        bytes.min(SLICED_AT_A_TIME) + bytes.saturating_sub(SLICED_AT_A_TIME) / 4
    }

    /// Of the locks and the writes of all open transactions. It may be a tick old.
    #[inline]
    fn held_bytes(&mut self) -> usize {
        if self.now() >= self.memory.footprints.held.1 {
            let bytes = self.all_branches().map(|(primary, it)| primary.bytes_held_by(it)).sum();
            self.memory.footprints.held = (bytes, self.now() + TICK);
        }
        self.memory.footprints.held.0
    }

    /// The same, if that is much.
    pub fn bytes_held_by_big_transactions(&mut self) -> usize {
        Some(self.held_bytes()).filter(|&it| it > FEW_BYTES).unwrap_or(0)
    }

    /// The same, for the rows that they have written.
    #[inline]
    pub fn written_bytes(&mut self) -> usize {
        if self.now() >= self.memory.footprints.written.1 {
            let bytes = self.all_branches().map(|(primary, it)| self.written_in(primary, it)).sum();
            self.memory.footprints.written = (bytes, self.now() + TICK);
        }
        self.memory.footprints.written.0
    }

    fn written_by_each(&mut self) -> &FxHashMap<AttemptId, usize> {
        if self.now() >= self.memory.footprints.written_by_each.1 {
            let mut each = FxHashMap::default();
            for (primary, attempt) in self.all_branches() {
                *each.entry(attempt).or_default() += self.written_in(primary, attempt);
            }
            self.memory.footprints.written_by_each = (each, self.now() + TICK);
        }
        &self.memory.footprints.written_by_each.0
    }
}

impl Client {
    /// Of the rows that open transactions have written on this shard, those of which a node is the backup.
    pub fn bytes_written_for(&self, backup: NodeId) -> usize {
        let state = self.0.state();
        let is_for = |it: &&Primary| {
            state.replication.route(it.partition).backup.is_some_and(|it| it.node == backup)
        };
        let written = |primary: &Primary| -> usize {
            primary.branches.keys().map(|&it| state.written_in(primary, it)).sum()
        };
        state.primaries.values().filter(is_for).map(written).sum()
    }

    /// Those that this shard runs, or has a branch of.
    pub fn open_attempts(&self) -> FxHashSet<AttemptId> {
        let state = self.0.state();
        state.all_branches().map(|it| it.1).chain(state.attempts.keys().copied()).collect()
    }

    /// This shard's part of how far the node is below its memory limit.
    pub fn memory_room(&self) -> usize {
        self.0.state().memory.room()
    }
}

impl Txn {
    #[inline]
    pub fn attempt_id(&self) -> AttemptId {
        self.attempt
    }

    /// Of the rows that it has written in this partition.
    pub fn written_here(&self) -> usize {
        let (here, state) = (self.here(), self.shared.state());
        let primary = here.and_then(|it| state.primaries.get(&it));
        primary.map_or(0, |it| state.written_in(it, self.attempt))
    }

    /// What the transactions on this shard hold until they end, if that is much and this one is big.
    #[inline]
    pub fn bytes_held_by_big_transactions(&self) -> usize {
        let state = &mut *self.shared.state();
        let all = state.bytes_held_by_big_transactions();
        let own = || state.primaries.values().map(|it| it.bytes_held_by(self.attempt));
        if all > 0 && own().sum::<usize>() > SMALL_BYTES { all } else { 0 }
    }

    /// Of the rows that all open transactions have written on this shard.
    #[inline]
    pub fn written_bytes(&self) -> usize {
        self.shared.state().written_bytes()
    }

    /// Has the next question count anew. Within one tick, many jobs may each write a large row.
    pub fn forget_written_bytes(&self) {
        let footprints = &mut self.shared.state().memory.footprints;
        (footprints.written.1, footprints.written_by_each.1) = Default::default();
    }

    /// What earlier commits on this shard have written, and is not yet on two disks.
    pub fn bytes_in_flight(&self) -> usize {
        self.shared.state().replication.bytes_in_flight()
    }

    /// What it has written on this shard, and what all would have if none had written more than that.
    pub fn written_among_equals(&self) -> (usize, usize) {
        let state = &mut *self.shared.state();
        let own = state.primaries.values().map(|it| state.written_in(it, self.attempt)).sum();
        let others = state.written_by_each().iter().filter(|it| *it.0 != self.attempt);
        (own, own + others.map(|(_, &bytes)| bytes.min(own)).sum::<usize>())
    }
}
