//! How large things are, and which runs to merge.

use std::ops::Range;

use shardline_store::Run;

use crate::Layers;

/// How many runs of one size are merged into one.
const FAN_IN: usize = 4;

/// These affect only what is written. Any file can be read whatever they were.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Sizes {
    /// Before compression. A block or a file ends with the entry that takes it past its size.
    pub block_bytes: usize,
    pub file_bytes: usize,
    /// Without them, every lookup within a file's range of keys reads a block. That is for tests.
    pub has_filters: bool,
}

impl Sizes {
    pub const REAL: Sizes = Sizes { block_bytes: 4 << 10, file_bytes: 32 << 20, has_filters: true };
    /// For tests: a few rows make several blocks, and a few blocks a file.
    pub const TINY: Sizes = Sizes { block_bytes: 48, file_bytes: 256, has_filters: true };

    /// 12 bits a key let 0.4% of absent keys through, and 20 bits 0.03%. A lookup asks every run, so
    /// the many runs that hold few of the space's keys get the wider filter.
    pub(crate) fn filter_bits(&self, layers: &Layers, older: &[Run]) -> usize {
        let in_memory = layers.trees().map(|(tree, _)| tree.len() as u64).sum::<u64>();
        match self.has_filters {
            false => 0,
            true if 8 * (keys_in(&layers.runs) + in_memory) <= keys_in(older) => 20,
            true => 12,
        }
    }
}

fn keys_in(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.rows() + run.tombstones()).sum()
}

/// Which of a space's runs to merge now, if any. They are oldest first, and the first `busy` of them are
/// left alone: those in an open merge, and all that are older.
///
/// This is size-tiered compaction. A run is merged with all the newer ones once they are three times its
/// size. So a row is rewritten about once each time that its space grows fourfold, and the number of runs
/// grows with the logarithm of its size. All are merged once tombstones hide a third of the rows.
pub fn next_merge(runs: &[Run], busy: usize) -> Option<Range<usize>> {
    let tombstones: u64 = runs.iter().map(Run::tombstones).sum();
    if busy == 0 && tombstones > 0 && 3 * tombstones >= runs.iter().map(Run::rows).sum() {
        return Some(0..runs.len());
    }
    let (mut newer, mut oldest) = (0, None);
    for (at, run) in runs.iter().enumerate().skip(busy).rev() {
        // A little under three times, since runs of one tier differ slightly.
        if runs.len() - at >= FAN_IN && 11 * run.bytes() <= 4 * newer {
            oldest = Some(at);
        }
        newer += run.bytes();
    }
    Some(oldest?..runs.len())
}
