//! The scale simulator's share of every test run. `shardline-scale-simulator replay SEED` shows a
//! seed that fails.

use std::thread;

use shardline_scale_simulator::{Experiment, FIRST_SHARDED_SEED, Report, run_fault_seed};

/// Enough for every variant and every size of cluster.
const SEEDS: u64 = 7;

#[test]
fn payments_survive_faults_on_small_and_large_clusters() {
    let run = |seed| run_fault_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    let threads = Vec::from_iter((0..SEEDS).map(|seed| thread::spawn(move || run(seed))));
    let reports: Vec<Report> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
    for event in ["failover", "checkpoint", "message_aggregated"] {
        assert!(reports.iter().any(|it| it.events().contains_key(event)), "no seed had a {event}");
    }
}

#[test]
fn payments_survive_faults_on_nodes_with_several_shards() {
    let run = |seed| run_fault_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    let seeds = FIRST_SHARDED_SEED + 1..FIRST_SHARDED_SEED + 5;
    let threads = Vec::from_iter(seeds.map(|seed| thread::spawn(move || run(seed))));
    let reports: Vec<Report> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
    for event in ["failover", "backup_changed_shards"] {
        assert!(reports.iter().any(|it| it.events().contains_key(event)), "no seed had a {event}");
    }
}

fn small_experiment() -> Experiment {
    let mut experiment =
        Experiment { rate: Some(500), seconds: 2, warmup: 0, ..Experiment::default() };
    experiment.choice.riders = Some(2000);
    experiment
}

#[test]
fn a_run_is_the_same_on_any_number_of_threads() {
    let faults = vec!["kill@0.5-1".parse().unwrap()];
    let run = |threads| Experiment { threads, faults: faults.clone(), ..small_experiment() }.run();
    assert_eq!(run(1).unwrap().to_string(), run(2).unwrap().to_string());
}

#[test]
fn an_archived_cluster_ships_its_payments_through_a_failover() {
    let faults = vec!["kill@0.5-1".parse().unwrap()];
    let report =
        Experiment { nodes: 3, archive: true, faults, ..small_experiment() }.run().unwrap();
    assert_eq!(report.violations, [""; 0]);
    assert!(report.events()["bytes_archived"] > 500 * 50);
}

#[test]
fn a_check_that_finds_rows_is_a_violation() {
    let checks = vec!["SELECT 'paid' FROM fare_ledger WHERE request_id > 0 LIMIT 1".into()];
    let report = Experiment { nodes: 3, checks, ..small_experiment() }.run().unwrap();
    assert_eq!(report.violations, ["paid"]);
}

#[test]
fn a_counter_that_a_foreign_key_refers_to_stays_in_shares_through_its_owners_loss() {
    assert_stays_in_shares("foreign-keys");
}

#[test]
fn a_counter_that_an_index_begins_with_stays_in_shares_through_its_owners_loss() {
    assert_stays_in_shares("production");
}

fn assert_stays_in_shares(variant: &str) {
    let words = "run --nodes 6 --riders 20000 --rate 4000 --seconds 4 --share-threshold 100 \
                 --fault power-loss@2-3 --threads 1 --variant";
    let experiment: Experiment =
        clap::Parser::parse_from(words.split_whitespace().chain([variant]));
    let report = experiment.run().unwrap();
    assert_eq!(report.violations, [""; 0]);
    assert_eq!(report.failed(), 0);
    let fares = report.latencies("agency_fare", report.measured()).count() as u64;
    assert!(2 * report.events().get("run_in_share").unwrap_or(&0) > fares, "{report}");
    let reads = report.latencies("settlement_read", report.measured());
    assert!(reads.count() > 0 && reads.quantile_ms(0.5) < 200.0, "{report}");
}
