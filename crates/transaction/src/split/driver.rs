//! Deciding on splits, at the system partition's primary.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, Peer, Placement};
use shardline_store::{Batch, Rows};

use super::copy::is_engines;
use super::map::PartitionMap;
use crate::ids::DOUBLING;
use crate::message::{Body, ToPrimary, encode};
use crate::state::{Shared, State, tell};
use crate::timeouts::{FAILOVER, GIVE_UP, TICK};

/// The latest partitions to be added. It is logged before any node hears of them, so that a later
/// primary cannot give them other first nodes.
#[derive(Deserialize, Serialize)]
struct Doubling {
    first: PartitionId,
    placements: Vec<Placement>,
}

/// A wave holds up its parents' transactions while it commits, so it has at most one partition in so many.
const PARTITIONS_PER_PARENT: u32 = 16;

/// So many bytes in files count as one in memory, so by default a partition splits at 16 GiB of files.
const FILE_BYTES_A_BYTE: u64 = 8;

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

    /// Those that an operator should wait for. An open transaction can hold them up for good.
    pub fn splits_awaited(&self) -> u32 {
        if self.now() < self.splits_wait_until { 0 } else { self.splits_wanted() }
    }

    /// At the parents.
    pub fn report_waiting_splits(&mut self) {
        let now = self.now();
        let mut waits = self
            .primaries
            .values()
            .filter_map(|it| it.branches.get(&it.splitter()?)?.wait.as_ref());
        if waits.any(|wait| now - wait.since > GIVE_UP) {
            tell(&mut self.replication, PartitionId::SYSTEM, ToPrimary::SplitWaits);
        }
    }

    pub fn on_split_waiting(&mut self) {
        if self.splits_wait_until <= self.now() {
            tracing::warn!("the splits wait for an open transaction: see pg_stat_activity");
        }
        self.splits_wait_until = self.now() + 2 * FAILOVER;
    }

    /// With those of a doubling that the system partition has only logged, if that is on this shard.
    pub fn partitions_logged(&self) -> u32 {
        let logged = self.unfinished_doubling().map(|it| 2 * it.first.0);
        logged.unwrap_or(self.replication.partition_count())
    }

    /// Size goes by this node's median, since no split would help a partition that one key has filled.
    fn wants_more_partitions(&self) -> bool {
        let size = |rows: &Rows| {
            let views = rows.views().filter(|it| is_engines(it.0));
            views.map(|(_, it)| it.bytes() + (it.file_bytes() / FILE_BYTES_A_BYTE) as usize).sum()
        };
        let mut sizes: Vec<usize> =
            self.mapped_primaries().map(|it| size(it.rows(&self.replication))).collect();
        sizes.sort_unstable();
        let median = sizes.get(sizes.len().saturating_sub(1) / 2);
        self.replication.wants_more_partitions(median.copied().unwrap_or(0))
    }

    /// How many of the next splits can be made together. No node is to copy two at once.
    fn wave_size(&self, map: PartitionMap, most: u32) -> u32 {
        let replication = &self.replication;
        let most = most.min((map.count() / PARTITIONS_PER_PARENT).max(2));
        let mut busy = FxHashSet::default();
        let ready = map.next_splits().take(most as usize).take_while(|&(parent, child)| {
            // Rows are best copied once, to where the child will stay.
            child.0 < replication.partition_count()
                && replication.is_at_rest(parent)
                && replication.is_at_rest(child)
                && busy.insert(replication.route(parent).primary.node)
        });
        ready.count() as u32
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
        let mut most = u32::MAX;
        while self.split_next(&mut most).await.is_some() {
            self.sleep(TICK).await;
        }
        self.state().is_driving_splits = false;
    }

    /// A fault in any of its partitions aborts a wave, so the next is then smaller.
    async fn split_next(&self, most: &mut u32) -> Option<()> {
        let ((parent, child, _), count) = {
            let state = self.state();
            let map = state.primaries.get(&PartitionId::SYSTEM)?.map(&state.replication);
            (map.next_split(), state.wave_size(map, *most))
        };
        if child.0 >= self.state().replication.partition_count() {
            return self.double(child).await;
        }
        let body = match count {
            0 => return None,
            1 => Body::Split(child),
            _ => Body::SplitWave(child, count),
        };
        if self.request(parent, body).await.is_ok() {
            *most = most.saturating_mul(2);
        } else {
            *most = count.div_ceil(4);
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
