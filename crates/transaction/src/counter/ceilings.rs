//! The archive lists how far each counter has got, so that a restore to an earlier instant goes on from there.

use serde::{Deserialize, Serialize};
use shardline_replication::PartitionId;
use shardline_store::{Batch, Change, Rows, changes};

use super::owner::Stored;
use crate::ids::COUNTERS;

/// A counter had given no more than so many numbers. Since cluster version 7.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Ceiling {
    pub partition: PartitionId,
    pub counter: u64,
    pub ceiling: u64,
}

impl Ceiling {
    pub fn all_in(partition: PartitionId, record: &[u8]) -> impl Iterator<Item = Ceiling> {
        changes(record).filter_map(move |change| {
            let Change::Put(COUNTERS, key, row) = change else { return None };
            let counter = u64::from_be_bytes(key.try_into().ok()?);
            Some(Ceiling { partition, counter, ceiling: u64::from_le_bytes(*row.first_chunk()?) })
        })
    }

    /// Adds to a restored cluster's first change of its partition.
    pub fn raise(&self, rows: &Rows, change: &mut Batch) {
        let stored = Stored::read(rows, self.counter);
        if stored.ceiling < self.ceiling {
            let row = Stored { ceiling: self.ceiling, ..stored }.to_row();
            change.put(COUNTERS, Stored::key(self.counter).bytes(), &row);
        }
    }
}
