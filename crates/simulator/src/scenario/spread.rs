//! A sample of the seeds of every range and combination.

use super::plan::*;
use crate::rng::Rng;

/// The length of the shortest range.
pub const SPREAD_RANKS: u64 = FIRST_CUT_SEED - FIRST_ZONE_SEED;

/// Each range, and its weight. Those in which data is most at risk have the most.
const RANGES: [(u64, usize); 15] = [
    (0, 6),
    (FIRST_HOT_SEED, 2),
    (FIRST_CROWDED_SEED, 1),
    (FIRST_LAST_AGENT_SEED, 1),
    (FIRST_GROUP_SEED, 1),
    (FIRST_AMENDMENT_SEED, 1),
    (FIRST_CATALOG_SEED, 1),
    (FIRST_TWO_DISKS_SEED, 2),
    (FIRST_THIRD_AWAY_SEED, 2),
    (FIRST_ZONE_SEED, 1),
    (FIRST_CUT_SEED, 3),
    (FIRST_FEED_SEED, 2),
    (FIRST_SPLIT_SEED, 2),
    (FIRST_SHARE_SEED, 1),
    (FIRST_RACE_SEED, 2),
];

/// What may be added to any of them, and how often.
const ADDITIONS: [(u64, f64); 5] = [
    (PIPELINED_SEEDS, 0.2),
    (RAISED_SEEDS, 0.05),
    (SHARDED_SEEDS, 0.3),
    (ARCHIVED_SEEDS, 0.25),
    (COLD_SEEDS, 0.15),
];

/// The seed of this rank in a range that the rank draws. No two ranks give the same seed.
pub fn spread(rank: u64) -> u64 {
    assert!(rank < SPREAD_RANKS, "the seed would be in another range");
    let rng = Rng::new(!rank);
    let firsts = RANGES.iter().flat_map(|&(first, weight)| std::iter::repeat_n(first, weight));
    let first = rng.pick(&Vec::from_iter(firsts));
    let additions = ADDITIONS.iter().filter(|&&(_, share)| rng.chance(share));
    first + additions.map(|(addition, _)| addition).sum::<u64>() + rank
}
