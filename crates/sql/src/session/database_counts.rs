//! What a shard has counted of each database, for `pg_stat_database` and `pg_stat_all_tables`.

use std::cell::Cell;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardline_store::Space;

use super::{Request, Sessions};
use crate::catalog::Oid;

/// Since the node started. Since cluster version 6.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct DatabaseCounts {
    pub commits: Cell<u64>,
    pub rollbacks: Cell<u64>,
    pub deadlocks: Cell<u64>,
    pub(crate) sessions: Cell<u64>,
    pub(crate) open_sessions: Cell<u64>,
}

/// In the partitions' primaries. Since cluster version 6.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub(crate) struct SpaceSize {
    pub rows: usize,
    pub bytes: usize,
}

impl DatabaseCounts {
    fn all(&self) -> [&Cell<u64>; 5] {
        [&self.commits, &self.rollbacks, &self.deadlocks, &self.sessions, &self.open_sessions]
    }
}

impl Sessions {
    /// The whole cluster's. Also counts the nodes that did not answer.
    pub(crate) async fn database_counts(&self) -> (BTreeMap<Oid, DatabaseCounts>, usize) {
        let (all, silent) =
            self.gather_all::<(Oid, DatabaseCounts)>(&Request::DatabaseCounts).await;
        let mut sums = BTreeMap::<_, DatabaseCounts>::new();
        for (_, (database, counts)) in all {
            for (sum, count) in
                sums.entry(database).or_default().all().into_iter().zip(counts.all())
            {
                sum.update(|it| it + count.get());
            }
        }
        (sums, silent)
    }

    pub(super) fn own_database_counts(&self) -> Vec<(Oid, DatabaseCounts)> {
        self.counts
            .borrow()
            .iter()
            .map(|(id, counts)| (*id, DatabaseCounts::clone(counts)))
            .collect()
    }

    /// The same for some spaces. It takes no lock, so it is of no one instant.
    pub(crate) async fn space_sizes(
        &self,
        spaces: Vec<Space>,
    ) -> (BTreeMap<Space, SpaceSize>, usize) {
        let catalog = self.client.catalog();
        let of_references = spaces.iter().map(|&space| {
            let tree = catalog.rows.tree(space);
            (space, SpaceSize { rows: tree.len(), bytes: tree.bytes() })
        });
        let mut sums = BTreeMap::from_iter(of_references);
        let (all, silent) =
            self.gather_all::<(Space, SpaceSize)>(&Request::SpaceSizes(spaces)).await;
        for (_, (space, size)) in all {
            let sum = sums.entry(space).or_default();
            (sum.rows, sum.bytes) = (sum.rows + size.rows, sum.bytes + size.bytes);
        }
        (sums, silent)
    }

    pub(super) fn own_space_sizes(&self, spaces: Vec<Space>) -> Vec<(Space, SpaceSize)> {
        let partitions = self.client.led_partitions();
        let sizes = spaces.into_iter().map(|space| {
            let parts = partitions.iter().map(|&partition| self.client.size_of(partition, space));
            let (rows, bytes) = parts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            (space, SpaceSize { rows, bytes })
        });
        sizes.filter(|(_, size)| size.rows > 0).collect()
    }
}
