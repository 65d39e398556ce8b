//! See `scenario/races`. `mutants/run races` shows that each still catches what it is for.

use std::num::NonZero;

use shardline_simulator::{Campaign, FIRST_RACE_SEED, Race};
use strum::VariantArray;

#[test]
fn every_race_runs_to_its_end_and_keeps_the_promises() {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let seeds = FIRST_RACE_SEED..FIRST_RACE_SEED + 300;
    let campaign = Campaign::run(seeds, cores, |it| !it.failures.is_empty());
    assert_eq!(campaign.failures, []);
    for race in Race::VARIANTS {
        assert!(campaign.counts.get(race.into()) > 0, "{race:?} never reached its last step");
    }
}

/// Each kills the gateway of one of the script's own clients.
#[test]
fn a_race_of_carried_blocks_ends_though_a_gateway_is_down() {
    let seeds = [309, 31_061, 31_154].map(|rank| FIRST_RACE_SEED + rank);
    assert_eq!(Campaign::run(seeds.into_iter(), 1, |_| false).failures, []);
}
