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

/// Some kill the gateway of one of the script's own clients.
#[test]
fn a_race_of_carried_blocks_ends_though_a_gateway_is_down() {
    let seeds = (FIRST_RACE_SEED + Race::CarriedBlocks as u64..).step_by(Race::VARIANTS.len());
    let dropped = |it: &Campaign| it.counts.get("block sent to a gateway that is down");
    let campaign = Campaign::run(seeds.take(100), 1, |it| it.seeds >= 12 && dropped(it) > 0);
    assert_eq!(campaign.failures, []);
    assert!(dropped(&campaign) > 0);
}
