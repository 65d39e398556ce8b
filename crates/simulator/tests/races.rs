//! See `scenario/races`. `mutants/run races` shows that each still catches what it is for.

use std::num::NonZero;

use shardline_simulator::{ARCHIVED_SEEDS, Campaign, FIRST_RACE_SEED, Race};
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

/// Runs the seeds of that race until they have reached a path.
fn carry_blocks_until(addition: u64, path: &str) {
    let first = addition + FIRST_RACE_SEED + Race::CarriedBlocks as u64;
    let seeds = (first..).step_by(Race::VARIANTS.len()).take(200);
    let campaign = Campaign::run(seeds, 1, |it| it.seeds >= 12 && it.counts.get(path) > 0);
    assert_eq!(campaign.failures, []);
    assert!(campaign.counts.get(path) > 0, "never ran: {path}");
}

#[test]
fn a_race_of_carried_blocks_ends_though_a_gateway_is_down() {
    carry_blocks_until(0, "block sent to a gateway that is down");
}

#[test]
fn a_cluster_is_restored_to_an_instant_at_which_blocks_were_carried() {
    carry_blocks_until(ARCHIVED_SEEDS, "restored with a carried block");
}
