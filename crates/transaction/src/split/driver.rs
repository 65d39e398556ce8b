//! Deciding on splits, at the system partition's primary.

use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, Peer, Placement};
use shardline_store::{Batch, Rows};

use super::copy::is_engines;
use crate::ids::DOUBLING;
use crate::message::{Body, encode};
use crate::state::{Shared, State};
use crate::timeouts::{FAILOVER, TICK};

/// The latest partitions to be added. It is logged before any node hears of them, so that a later
/// primary cannot give them other first nodes.
#[derive(Deserialize, Serialize)]
struct Doubling {
    first: PartitionId,
    placements: Vec<Placement>,
}

/// The key of the row with the incarnations that start those partitions. Since cluster version 3.
const FOUNDERS: &[u8] = b"founders";

impl State {
    /// At least 1 if any are due. Only the system partition's primary knows.
    pub fn splits_wanted(&self) -> u32 {
        let Some(system) = self.primaries.get(&PartitionId::SYSTEM) else { return 0 };
        let (count, mapped) = (self.replication.partition_count(), system.map(&self.replication));
        let is_due = || self.unfinished_doubling().is_some() || self.wants_more_partitions();
        match count.saturating_sub(mapped.count()) {
            0 => is_due().into(),
            empty => empty,
        }
    }

    /// With those of a doubling that the system partition has only logged, if that is on this shard.
    pub fn partitions_logged(&self) -> u32 {
        let logged = self.unfinished_doubling().map(|it| 2 * it.first.0);
        logged.unwrap_or(self.replication.partition_count())
    }

    /// Size goes by this node's median, since no split would help a partition that one key has filled.
    fn wants_more_partitions(&self) -> bool {
        let size = |rows: &Rows| {
            rows.spaces().filter(|&it| is_engines(it)).map(|it| rows.tree(it).bytes()).sum()
        };
        let mut sizes: Vec<usize> =
            self.mapped_primaries().map(|it| size(it.rows(&self.replication))).collect();
        sizes.sort_unstable();
        let median = sizes.get(sizes.len().saturating_sub(1) / 2);
        self.replication.wants_more_partitions(median.copied().unwrap_or(0))
    }

    fn founders(&self) -> Option<Vec<Peer>> {
        let row = self.replication.rows(PartitionId::SYSTEM)?.get(DOUBLING, FOUNDERS)?;
        postcard::from_bytes(row).ok()
    }

    /// One that is logged, but not yet in this node's directory.
    fn unfinished_doubling(&self) -> Option<Doubling> {
        let row = self.replication.rows(PartitionId::SYSTEM)?.get(DOUBLING, &[])?;
        let (first, _) = postcard::take_from_bytes::<PartitionId>(row).ok()?;
        let is_added = self.replication.partition_count() >= first.0.saturating_mul(2);
        (!is_added).then(|| postcard::from_bytes(row).ok())?
    }
}

impl Shared {
    /// A task that ends when there is nothing to do for now.
    pub async fn drive_splits(self) {
        while self.split_next().await.is_some() {
            self.sleep(TICK).await;
        }
        self.state().is_driving_splits = false;
    }

    async fn split_next(&self) -> Option<()> {
        let (parent, child) = {
            let state = self.state();
            let replication = &state.replication;
            let map = state.primaries.get(&PartitionId::SYSTEM)?.map(replication);
            let (parent, child, _) = map.next_split();
            let is_added = child.0 < replication.partition_count();
            // Rows are best copied once, to where the child will stay.
            if is_added && !(replication.is_at_rest(parent) && replication.is_at_rest(child)) {
                return None;
            }
            (is_added.then_some(parent), child)
        };
        let Some(parent) = parent else { return self.double(child).await };
        if self.request(parent, Body::Split(child)).await.is_err() {
            self.sleep(5 * FAILOVER).await;
        }
        Some(())
    }

    async fn double(&self, first: PartitionId) -> Option<()> {
        let (doubling, founders, barrier) = {
            let state = &mut *self.state();
            let (logged, is_wanted) = (state.unfinished_doubling(), state.wants_more_partitions());
            let replication = &mut state.replication;
            let system = state.primaries.get_mut(&PartitionId::SYSTEM)?;
            let mut batch = Batch::new();
            let doubling = logged.or_else(|| {
                let is_due = first.0 == replication.partition_count() && is_wanted;
                let placements = is_due.then(|| replication.placements_for_doubling())??;
                batch.put(DOUBLING, FOUNDERS, &encode(&replication.founders_for_doubling()));
                Some(Doubling { first, placements })
            })?;
            batch.put(DOUBLING, &[], &encode(&doubling));
            let barrier = system.append(replication, batch, true);
            (doubling, state.founders(), barrier)
        };
        self.passed(PartitionId::SYSTEM, barrier).await.ok()?;
        let state = &mut *self.state();
        let replication = &mut state.replication;
        tracing::info!(partitions = 2 * doubling.first.0, "splitting the partitions");
        replication.count("partitions_doubled");
        replication.add_partitions(doubling.first, &doubling.placements, founders);
        // That has taken up other shards' news, which may have ended a term.
        state.take_events();
        None
    }
}
