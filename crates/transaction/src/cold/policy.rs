//! Which trees to flush: none until they take a quarter of the room for rows, and then the largest.
//!
//! History grows and balances do not, so the largest trees are soon history's. A table in use that is
//! flushed all the same comes back into memory, a row at a time.

use std::cmp::Reverse;

use shardline_replication::PartitionId;
use shardline_replication::runs::Sizes;
use shardline_store::{Space, View};

use crate::ids::Key;
use crate::locks::Target;
use crate::participant::primary::Primary;
use crate::state::State;

const LEAST_ROOM_BYTES: usize = 1 << 20;

/// One space of one partition.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub partition: PartitionId,
    pub space: Space,
    /// Of its tree and tombstones. A frozen layer is already on its way out.
    bytes: usize,
    readiness: Readiness,
}

#[derive(Clone, Copy, PartialEq)]
enum Readiness {
    Ready,
    /// It has a frozen layer whose flush was canceled.
    Interrupted,
    /// It is being flushed, or a flush would have to keep all its rows.
    Busy,
}

impl Candidate {
    pub fn is_ready(&self) -> bool {
        self.readiness == Readiness::Ready
    }
}

impl State {
    /// Whether it flushes every row at the next tick. Tests ask for that by setting tiny files.
    #[inline]
    pub fn flushes_eagerly(&self) -> bool {
        self.replication
            .config()
            .cold_rows
            .is_some_and(|it| it.file_bytes < Sizes::REAL.block_bytes)
    }

    /// Whether some spaces, with so many bytes in memory, are being filled faster than they are flushed.
    pub fn has_outrun_flushes(&self, bytes: usize) -> bool {
        self.replication.has_cold_rows() && bytes > self.hot_bytes_allowed().max(LEAST_ROOM_BYTES)
    }

    /// For this shard's primaries. Half of a node's room is for its backups, whose primaries flush for them.
    pub(super) fn hot_bytes_allowed(&self) -> usize {
        let of_shard = self.memory.row_capacity / 2 / u64::from(self.replication.shard_count());
        if self.flushes_eagerly() { 0 } else { (of_shard / 4) as usize }
    }
}

impl Primary {
    /// A partition that a split is filling has no readers, so the split's lock keeps no row in memory.
    pub(super) fn candidate(&self, space: Space, view: &View, has_readers: bool) -> Candidate {
        let whole = Target::space(space);
        let covers_all = |range: &Target| {
            let mut keys = view.newest().range(&[], None).map(|(key, _)| Key::new(space, key));
            [keys.next(), keys.next_back()].iter().flatten().all(|key| range.contains(key))
        };
        let readiness = match view.frozen() {
            Some(frozen) if frozen.job.is_none() => Readiness::Interrupted,
            None if !has_readers || !self.locks.ranges_over(&whole).any(covers_all) => {
                Readiness::Ready
            }
            Some(_) | None => Readiness::Busy,
        };
        let bytes = view.newest().bytes() + view.tombstones().bytes();
        Candidate { partition: self.partition, space, bytes, readiness }
    }
}

/// A busy tree counts as if it were flushed. Otherwise every small table would go in its place.
pub(super) fn choose_flushes(
    mut trees: Vec<Candidate>,
    allowed: usize,
) -> impl Iterator<Item = Candidate> {
    let mut excess = trees.iter().map(|it| it.bytes).sum::<usize>().saturating_sub(allowed);
    if excess > 0 {
        trees.sort_by_key(|it| Reverse(it.bytes));
    }
    trees.into_iter().filter(move |tree| {
        let is_wanted = excess > 0;
        excess = excess.saturating_sub(tree.bytes);
        match tree.readiness {
            Readiness::Ready => is_wanted,
            Readiness::Interrupted => true,
            Readiness::Busy => false,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::Readiness::*;
    use super::*;

    fn chosen(trees: &[(usize, Readiness)], allowed: usize) -> Vec<usize> {
        let (partition, space) = (PartitionId(0), Space(20));
        let trees = trees.iter().map(|&(bytes, readiness)| Candidate {
            partition,
            space,
            bytes,
            readiness,
        });
        choose_flushes(trees.collect(), allowed).map(|it| it.bytes).collect()
    }

    #[test]
    fn only_as_many_of_the_largest_are_flushed_as_leave_room() {
        let trees = [(10, Ready), (50, Ready), (30, Ready), (0, Ready)];
        assert_eq!(chosen(&trees, 90), []);
        assert_eq!(chosen(&trees, 89), [50]);
        assert_eq!(chosen(&trees, 39), [50, 30]);
        assert_eq!(chosen(&trees, 0), [50, 30, 10]);
        assert_eq!(chosen(&[(10, Ready), (50, Busy), (1, Interrupted)], 20), [1]);
    }
}
