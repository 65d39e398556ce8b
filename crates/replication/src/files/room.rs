//! The room that a node's disk has for its tables' files. A new replica reserves it, as it does memory.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::timeouts::LONG_HOLD_DOWN;
use crate::{PartitionId, Replication, Time};

const LEASE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct FileRoom {
    /// How many bytes of files would make the node refuse new rows.
    capacity: Option<u64>,
    /// What each replica's files take once it has them all, and when that lapses.
    claims: BTreeMap<PartitionId, (u64, Time)>,
    refused_until: Time,
}

impl FileRoom {
    pub fn bytes_of(&self, partition: PartitionId, now: Time) -> u64 {
        self.claims.get(&partition).filter(|it| now < it.1).map_or(0, |it| it.0)
    }

    /// For a replica that has its rows, or takes them whatever the room.
    pub fn hold(&mut self, partition: PartitionId, bytes: u64, now: Time) {
        match bytes {
            0 => self.claims.remove(&partition),
            _ => self.claims.insert(partition, (bytes, now + LEASE)),
        };
    }

    pub fn fits(&mut self, partition: PartitionId, bytes: u64, now: Time) -> bool {
        let others = self.claims.keys().filter(|&&it| it != partition);
        let taken = others.map(|&it| self.bytes_of(it, now)).fold(0, u64::saturating_add);
        let fits = bytes <= self.capacity.unwrap_or(u64::MAX).saturating_sub(taken);
        if !fits {
            self.refused_until = now + LONG_HOLD_DOWN;
        }
        fits
    }

    pub fn has_lately_refused(&self, now: Time) -> bool {
        now < self.refused_until
    }

    /// The bytes of rows that would take the same share of the node's memory as a replica's files do of its disk.
    /// The balancer goes by the larger of a replica's two shares.
    pub fn weight(&self, partition: PartitionId, row_capacity: Option<u64>, now: Time) -> u64 {
        let (Some(rows), Some(files)) = (row_capacity, self.capacity) else { return 0 };
        let bytes = self.bytes_of(partition, now).min(files);
        (u128::from(bytes) * u128::from(rows) / u128::from(files.max(1))) as u64
    }
}

impl Replication {
    /// How many bytes of files would make the whole node refuse new rows.
    pub fn set_file_capacity(&mut self, bytes: Option<u64>) {
        self.node().common.ledger.files.capacity = bytes;
    }

    /// Indexes and filters may grow into half of the shard's free memory. They give way to rows, since a
    /// node that refuses new rows has little use for filters.
    pub fn fit_file_cache(&mut self, free_bytes: usize, is_short: bool) {
        let share = self.local.config.file_cache_bytes / usize::from(self.local.shard_count);
        let (cache, bytes) = (&self.local.files.cache, self.file_cache_bytes());
        cache.set_limit(share.min(if is_short {
            bytes / 2
        } else {
            bytes.saturating_add(free_bytes / 2)
        }));
    }
}
