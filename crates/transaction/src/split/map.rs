//! Which partition has which hashes.

use shardline_replication::{PartitionId, Replication};

use crate::CatalogVersion;
use crate::participant::primary::Primary;

/// Part of a version of the catalog. Between doublings a hash's partition is its remainder.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct PartitionMap {
    founded_with: u32,
    count: u32,
}

impl PartitionMap {
    pub fn new(founded_with: u32, splits: u32) -> PartitionMap {
        PartitionMap { founded_with, count: founded_with.saturating_add(splits) }
    }

    pub(crate) fn of(replication: &Replication, version: CatalogVersion) -> PartitionMap {
        PartitionMap::new(replication.founding_partitions(), version.splits)
    }

    /// 0 until the node belongs to a cluster.
    pub fn count(self) -> u32 {
        self.count
    }

    pub fn partitions(self) -> impl Iterator<Item = PartitionId> + Clone {
        (0..self.count).map(PartitionId)
    }

    pub fn contains(self, partition: PartitionId) -> bool {
        partition.0 < self.count
    }

    /// The count when the last doubling was complete.
    fn level(self) -> u32 {
        let doublings = self.count.checked_div(self.founded_with).and_then(u32::checked_ilog2);
        doublings.map_or(1, |it| self.founded_with << it)
    }

    #[inline]
    pub fn partition_of(self, hash: u64) -> PartitionId {
        if self.count == self.founded_with {
            return self.permanent_partition_of(hash);
        }
        let level = u64::from(self.level());
        let fine = hash % (2 * level);
        PartitionId(if fine < u64::from(self.count) { fine } else { fine - level } as u32)
    }

    /// For what no split moves.
    #[inline]
    pub fn permanent_partition_of(self, hash: u64) -> PartitionId {
        PartitionId(hash.checked_rem(self.founded_with.into()).unwrap_or(0) as u32)
    }

    /// A partition has the hashes that leave its number when divided by this.
    pub fn modulus_of(self, partition: PartitionId) -> u32 {
        let level = self.level();
        if (self.count - level..level).contains(&partition.0) { level } else { 2 * level }
    }

    /// A partition, and those that it has been split from.
    pub fn lineage(self, partition: PartitionId) -> impl Iterator<Item = PartitionId> {
        std::iter::successors(Some(partition), move |&PartitionId(count)| {
            (count >= self.founded_with.max(1))
                .then(|| PartitionMap { count, ..self }.next_split().0)
        })
    }

    /// The parent and the child of the next split, and the map after it.
    pub(crate) fn next_split(self) -> (PartitionId, PartitionId, PartitionMap) {
        let after = PartitionMap { count: self.count.saturating_add(1), ..self };
        (PartitionId(self.count.saturating_sub(self.level())), PartitionId(self.count), after)
    }

    /// The parents and children of the splits that are left of this doubling, in order.
    pub(crate) fn next_splits(self) -> impl Iterator<Item = (PartitionId, PartitionId)> {
        let level = self.level();
        (self.count.max(level)..level.saturating_mul(2))
            .map(move |it| (PartitionId(it - level), PartitionId(it)))
    }

    /// The map in which this is the last partition.
    pub(crate) fn up_to(self, last: PartitionId) -> PartitionMap {
        PartitionMap { count: last.0.saturating_add(1), ..self }
    }
}

impl Primary {
    pub fn map(&self, replication: &Replication) -> PartitionMap {
        PartitionMap::of(replication, self.catalog.version)
    }

    /// Until a split has filled it, a partition has no catalog, and must serve nobody.
    pub fn is_mapped(&self, replication: &Replication) -> bool {
        self.map(replication).contains(self.partition)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_split_moves_hashes_only_from_its_parent_to_its_child() {
        let mut map = PartitionMap::new(3, 0);
        for _ in 0..40 {
            let (parent, child, after) = map.next_split();
            for hash in 0..200 {
                let (from, to) = (map.partition_of(hash), after.partition_of(hash));
                assert!(from == to || (from, to) == (parent, child));
                assert_eq!(hash % u64::from(after.modulus_of(to)), u64::from(to.0));
            }
            assert_eq!(after.partition_of(child.0.into()), child);
            assert!(after.lineage(child).skip(1).eq(map.lineage(parent)));
            map = after;
        }
    }
}
