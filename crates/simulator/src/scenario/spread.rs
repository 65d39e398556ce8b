//! A sample of the seeds of every range and combination.

use clap::ValueEnum;

use super::plan::*;
use crate::rng::Rng;

/// The length of the shortest range.
pub const SPREAD_RANKS: u64 = FIRST_CUT_SEED - FIRST_ZONE_SEED;

#[derive(Clone, Copy, ValueEnum)]
pub enum Spread {
    /// Every range and combination is common.
    Even,
    /// Mostly the cheap ranges, which have the most faults of disks and epochs.
    Quick,
}

/// Each range, and its weight in either spread.
const RANGES: [(u64, [usize; 2]); 17] = [
    (0, [6, 24]),
    (FIRST_HOT_SEED, [2, 14]),
    (FIRST_CROWDED_SEED, [1, 1]),
    (FIRST_LAST_AGENT_SEED, [1, 1]),
    (FIRST_GROUP_SEED, [1, 1]),
    (FIRST_TURN_SEED, [1, 1]),
    (FIRST_STAMP_SEED, [1, 1]),
    (FIRST_CATALOG_SEED, [1, 1]),
    (FIRST_TWO_DISKS_SEED, [2, 18]),
    (FIRST_THIRD_AWAY_SEED, [2, 22]),
    (FIRST_DIRECTED_SEED, [1, 7]),
    (FIRST_ZONE_SEED, [1, 1]),
    (FIRST_CUT_SEED, [3, 3]),
    (FIRST_FEED_SEED, [2, 2]),
    (FIRST_SPLIT_SEED, [2, 1]),
    (FIRST_SHARE_SEED, [1, 1]),
    (FIRST_RACE_SEED, [2, 2]),
];

/// What may be added to any of them, and how often.
const ADDITIONS: [(u64, [f64; 2]); 5] = [
    (PIPELINED_SEEDS, [0.2, 0.1]),
    (RAISED_SEEDS, [0.05, 0.05]),
    (SHARDED_SEEDS, [0.3, 0.1]),
    (ARCHIVED_SEEDS, [0.25, 0.1]),
    (COLD_SEEDS, [0.15, 0.03]),
];

impl Spread {
    /// The seed of this rank in a range that the rank draws. No two ranks give the same seed.
    pub fn seed(self, rank: u64) -> u64 {
        assert!(rank < SPREAD_RANKS, "the seed would be in another range");
        let (rng, column) = (Rng::new(!rank), self as usize);
        let firsts = RANGES.iter().flat_map(|it| std::iter::repeat_n(it.0, it.1[column]));
        let first = rng.pick(&Vec::from_iter(firsts));
        let additions = ADDITIONS.iter().filter(|it| rng.chance(it.1[column]));
        first + additions.map(|it| it.0).sum::<u64>() + rank
    }
}
