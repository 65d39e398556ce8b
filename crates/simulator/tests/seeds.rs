//! The simulator's share of every test run. A failure names a seed, which `shardline-simulator
//! trace SEED` replays.

use std::num::NonZero;

use shardline_simulator::{
    ARCHIVED_SEEDS, COLD_SEEDS, Campaign, FIRST_CATALOG_SEED, FIRST_CROWDED_SEED, FIRST_CUT_SEED,
    FIRST_FEED_SEED, FIRST_GROUP_SEED, FIRST_HOT_SEED, FIRST_LAST_AGENT_SEED, FIRST_RACE_SEED,
    FIRST_SHARE_SEED, FIRST_SPLIT_SEED, FIRST_STAMP_SEED, FIRST_THIRD_AWAY_SEED, FIRST_TURN_SEED,
    FIRST_TWO_DISKS_SEED, FIRST_ZONE_SEED, PIPELINED_SEEDS, RAISED_SEEDS, SHARDED_SEEDS,
    crowd_at_a_stranded_primary, report_orphaned, reports_during_moves, scale,
    slow_machine_among_starved,
};

const LEAST_SEEDS: u64 = 2000;
const SEEDS_PER_CORE: u64 = 100;

/// Paths that only faults reach. A run that missed one has proved nothing about it.
const RARE_PATHS: &[&str] = &[
    "abort_by_cancel",
    "abort_by_deadlock",
    "abort_by_divergence",
    "abort_by_lost_locks",
    "abort_by_misprediction",
    "abort_by_stale_catalog",
    "aggregator_abandoned",
    "borrowed_rows_forgotten",
    "borrower_followed",
    "catalog_downloaded",
    "bulky_branch_prepared_last",
    "catalog_fetched",
    "catalog_repaired",
    "caught_up_from_log",
    "checkpoint",
    "claim_refused",
    "closed_for_move",
    "commit_by_last_agent",
    "coordinator crashed in mid-commit during a move",
    "cut_spoilt",
    "decision_inherited",
    "degraded_holder_preempted",
    "directed test completed",
    "disk emptied",
    "disk replaced by an old copy",
    "doubt_ended_in_abort",
    "doubt_ended_in_commit",
    "every copy lost",
    "failover",
    "failover_from_degraded_node",
    "handed_back",
    "halves_paired",
    "loan_shared",
    "locks_everywhere_given_back",
    "locks_lost",
    "log_truncated",
    "long_speculation_ended",
    "message_aggregated",
    "message_relayed",
    "no_good_replica",
    "node added",
    "node lost for good",
    "node removed",
    "orphan_aborted",
    "outcome_overtaken",
    "outcome_repeated",
    "outcome_unknown",
    "partition_emptied_by_operator",
    "pause_timed_out",
    "pin_broken",
    "prepare_with_last_call",
    "prepared_locks_restored",
    "proposal_refused",
    "recovery",
    "recovery_fetched_snapshot",
    "recovery_refused",
    "recovery_took_log",
    "registration_erased",
    "registration_lost",
    "replica_readmitted",
    "replica_retired",
    "replies_forgotten",
    "reply_found_for_resent_request",
    "request_not_sent_to_third_primary",
    "request_waited_for_writer",
    "slice_applied",
    "slice_swept",
    "slow_path_bypassed",
    "snapshot",
    "snapshot_installed",
    "snapshot_read_after_move",
    "step_run_again",
    "stream_repaired",
    "switchover_postponed",
    "switchover_to_arbiter",
    "switchover_to_backup",
    "switchover_to_learner",
    "vote_withdrawn",
    "read_set_fetched",
    "writer_undecided_at_cut",
];

#[test]
fn every_promise_holds_and_every_rare_path_runs() {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let count = LEAST_SEEDS.max(SEEDS_PER_CORE * cores as u64);
    let seeds = (0..count).chain(FIRST_HOT_SEED..FIRST_HOT_SEED + count / 4);
    let seeds = seeds.chain(FIRST_CROWDED_SEED..FIRST_CROWDED_SEED + count / 20);
    let campaign = Campaign::run(seeds, cores, |campaign| campaign.failures.len() >= 5);
    for (seed, violation) in &campaign.failures {
        println!("seed {seed}: {violation}");
    }
    assert!(campaign.failures.is_empty(), "{} seeds failed", campaign.failures.len());
    let missed: Vec<_> = RARE_PATHS.iter().filter(|path| campaign.counts.get(path) == 0).collect();
    assert!(missed.is_empty(), "never ran: {missed:?}");
}

/// Runs the seeds of one directed theme, which must reach these paths.
fn run_theme(first: u64, count: u64, paths: &[&str]) {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let campaign = Campaign::run(first..first + count, cores, |it| !it.failures.is_empty());
    assert_eq!(campaign.failures, []);
    paths.iter().for_each(|path| assert!(campaign.counts.get(path) > 0, "never ran: {path}"));
}

#[test]
fn last_agent_commit_survives_a_fault_at_every_step() {
    run_theme(FIRST_LAST_AGENT_SEED, 150, &["step interrupted", "last_agent_replaced"]);
}

#[test]
fn a_group_survives_a_fault_at_every_step() {
    let paths = ["step interrupted", "group_cut_short", "late_key_refused", "postponed_at_hot_row"];
    run_theme(FIRST_GROUP_SEED, 100, &paths);
}

#[test]
fn so_does_one_whose_members_only_add() {
    run_theme(FIRST_TURN_SEED, 100, &["step interrupted", "added_in_group", "loan_shared"]);
}

#[test]
fn blocks_that_stamp_a_row_commit_in_one_order() {
    run_theme(FIRST_STAMP_SEED, 40, &["step interrupted", "lock_wait", "step_run_again"]);
}

#[test]
fn a_change_of_the_catalog_survives_a_fault_at_every_step() {
    let paths = [
        "step interrupted",
        "step_run_again",
        "definitions_held",
        "catalog_applied_before_slices",
        "held_catalog_validated",
    ];
    run_theme(FIRST_CATALOG_SEED, 100, &paths);
}

#[test]
fn a_snapshot_survives_a_fault_at_every_step() {
    let paths = ["step interrupted", "pause_timed_out", "pin_broken", "snapshot_read_after_move"];
    let ticketed = ["cut_ticketed", "commit_ticketed_for_cut"];
    run_theme(FIRST_CUT_SEED, 100, &[&paths[..], &ticketed].concat());
}

#[test]
fn the_feed_has_every_commit_once_in_a_serial_order() {
    let paths =
        ["events_swept", "slice_applied", "commit_by_last_agent", "stamps_fetched", "floor_raised"];
    run_theme(FIRST_FEED_SEED, 200, &paths);
}

#[test]
fn a_split_survives_a_fault_at_every_step() {
    run_theme(FIRST_SPLIT_SEED, 100, &["step interrupted", "partition_born", "split_finished"]);
}

#[test]
fn a_split_counter_survives_a_fault_at_every_step() {
    run_theme(FIRST_SHARE_SEED, 150, &["step interrupted", "run_in_share", "share_settled"]);
}

#[test]
fn what_a_pipelined_step_saw_is_vouched_for_by_a_later_step_or_the_commit() {
    run_theme(PIPELINED_SEEDS, 400, &["step_pipelined", "locks_lost"]);
    run_theme(PIPELINED_SEEDS + FIRST_CATALOG_SEED, 50, &["step_pipelined", "step_run_again"]);
}

#[test]
fn an_older_cluster_that_lost_power_is_raised_with_all_that_was_in_doubt() {
    for first in [0, FIRST_FEED_SEED, FIRST_SPLIT_SEED, FIRST_SHARE_SEED] {
        run_theme(RAISED_SEEDS + first, 50, &["recovery", "prepared_locks_restored"]);
    }
}

#[test]
fn every_promise_holds_with_several_shards_in_a_node() {
    let paths = [
        "primary_changed_shards",
        "backup_changed_shards",
        "frame_dealt_again",
        "finalized under load",
        "message_aggregated",
        "message_relayed",
    ];
    run_theme(SHARDED_SEEDS, 500, &paths);
    let themes = (FIRST_HOT_SEED..=FIRST_RACE_SEED).step_by(FIRST_HOT_SEED as usize);
    for first in themes.chain([FIRST_THIRD_AWAY_SEED, PIPELINED_SEEDS, RAISED_SEEDS]) {
        run_theme(SHARDED_SEEDS + first, 30, &[]);
    }
}

#[test]
fn an_archive_restores_whole_transactions_with_all_that_they_read() {
    let paths = ["restored with a transaction in doubt", "archive_backlog_inherited"];
    run_theme(ARCHIVED_SEEDS, 150, &[paths[0], paths[1], "restored to a cut"]);
    for first in [
        FIRST_LAST_AGENT_SEED,
        FIRST_CATALOG_SEED,
        FIRST_FEED_SEED,
        FIRST_SPLIT_SEED,
        FIRST_SHARE_SEED,
        PIPELINED_SEEDS,
        SHARDED_SEEDS,
    ] {
        run_theme(ARCHIVED_SEEDS + first, 30, &paths);
    }
}

/// In each, a replica was checkpointed as it awaited its rows, and restarted once it had them.
#[test]
fn seeds_that_once_left_a_gap_in_the_archive_leave_none() {
    for seed in [800_055_000_922, 801_055_000_753, 808_055_000_513] {
        run_theme(seed, 1, &[]);
    }
}

#[test]
fn every_promise_holds_with_nearly_every_row_in_a_file() {
    let paths = [
        "cold_job_canceled",
        "cold_read_repeated",
        "cold_row_absent",
        "cold_row_warmed",
        "cold_rows_merged",
        "cold_scan",
        "files damaged",
        "files_given_up",
        "locked_rows_kept",
    ];
    run_theme(COLD_SEEDS, 150, &paths);
    for first in [
        FIRST_HOT_SEED,
        FIRST_LAST_AGENT_SEED,
        FIRST_CUT_SEED,
        FIRST_FEED_SEED,
        FIRST_SHARE_SEED,
        SHARDED_SEEDS,
    ] {
        run_theme(COLD_SEEDS + first, 20, &["cold_row_warmed"]);
    }
}

#[test]
fn partitions_split_with_their_cold_rows() {
    let paths = ["split_finished", "split_read_cold_rows"];
    run_theme(COLD_SEEDS + FIRST_SPLIT_SEED, 16, &paths);
    run_theme(COLD_SEEDS + ARCHIVED_SEEDS + FIRST_SPLIT_SEED, 4, &paths);
}

#[test]
fn an_archive_has_every_file_that_a_restore_needs() {
    let paths = ["archive_backlog_merged", "archive_backlog_read_back", "restored with files"];
    run_theme(COLD_SEEDS + ARCHIVED_SEEDS, 30, &paths);
    run_theme(COLD_SEEDS + ARCHIVED_SEEDS + SHARDED_SEEDS, 10, &["restored with files"]);
}

#[test]
fn after_two_lost_disks_data_is_refused_or_right() {
    let paths = ["refused after two lost disks", "served after two lost disks"];
    run_theme(FIRST_TWO_DISKS_SEED, 300, &paths);
}

#[test]
fn so_it_is_if_the_third_node_was_away_or_a_copy_of_the_cluster_has_run() {
    let paths = [
        "refused after the third was away",
        "cluster_forked",
        "rehearsed disk outvoted",
        "refused beside an idle original",
        "disk_denied",
        "foreign_loss_refused",
        "drain called off",
        "refused after a time without a witness",
        "whole after stopping in turn",
        "sealed_by_survivor",
    ];
    run_theme(FIRST_THIRD_AWAY_SEED, 300, &paths);
}

#[test]
fn a_zones_loss_is_survived_and_so_is_a_second_fault() {
    let paths = [
        "zones given by a rolling restart",
        "served beside a cut between the last two zones",
        "zone returned",
        "zone forgotten",
    ];
    run_theme(FIRST_ZONE_SEED, 100, &paths);
}

#[test]
fn reports_go_on_while_partitions_move() {
    for seed in 0..3 {
        reports_during_moves(12, seed).unwrap();
    }
}

#[test]
fn a_report_whose_runner_is_lost_does_not_hold_up_a_drain() {
    for seed in 0..3 {
        report_orphaned(12, seed).unwrap();
    }
}

#[test]
fn clients_of_a_partition_that_can_save_nothing_all_get_an_error() {
    for seed in 0..3 {
        crowd_at_a_stranded_primary(seed).unwrap();
    }
}

#[test]
fn a_slow_machine_is_done_without_though_all_are_short_of_cpu() {
    let failures = (0..20).filter_map(|it| Some((it, slow_machine_among_starved(it).err()?)));
    assert_eq!(Vec::from_iter(failures), []);
}

#[test]
fn a_node_in_a_larger_cluster_has_no_more_to_do() {
    let [small, large] = [20, 80].map(|nodes| scale(nodes, 0).unwrap());
    println!("{small}\n{large}");
    for name in ["idle", "transfers"] {
        let [small, large] = [&small, &large]
            .map(|report| report.phases.iter().find(|phase| phase.name == name).unwrap());
        assert!(large.median.packets < small.median.packets * 3 / 2, "{name}");
    }
}

/// See `journal/bugs/known-11-the-second-is-missed.md`.
#[test]
fn the_seeds_that_once_missed_the_second_keep_it() {
    let shares = [
        13857, 14024, 15051, 16229, 22004, 23333, 31586, 32635, 32961, 33221, 34488, 36169, 40878,
        41052, 41465, 42022, 42589, 43130, 51059, 52023, 53763, 54006, 54124, 55482, 55611,
    ];
    let seeds = shares.map(|it| 9_810_000_000 + it).into_iter();
    let seeds = seeds.chain([9_600_006_394, 1_810_011_559, 810_503_049, 100_880_000_671]);
    assert_eq!(Campaign::run(seeds, 2, |_| false).failures, []);
}

/// Each is told of in `journal/bugs/`.
#[test]
fn a_paused_leader_of_cuts_costs_no_second_and_a_move_no_block() {
    let seeds =
        [9_840_003_572, 9_840_003_920, 9_841_004_381, 109_841_003_732, 59_752, 100_000_058_403]
            .into_iter();
    assert_eq!(Campaign::run(seeds, 2, |_| false).failures, []);
}

/// See `journal/bugs/a-move-keeps-a-node-in-one-turn.md`.
#[test]
fn a_move_does_not_keep_a_node_in_one_turn() {
    assert_eq!(Campaign::run(8_770_001_423..8_770_001_424, 1, |_| false).failures, []);
}

/// See `journal/bugs/a-scenario-cuts-the-power-before-an-outcome-is-durable.md`.
#[test]
fn the_only_witness_is_not_left_with_a_branch_in_doubt() {
    assert_eq!(Campaign::run(5_580_008_219..5_580_008_220, 1, |_| false).failures, []);
}

/// See `journal/bugs/a-good-node-waits-beside-an-old-disk.md`.
#[test]
fn no_good_node_waits_beside_an_old_disk() {
    let seeds = [
        8_055_000_424,
        808_055_000_450,
        808_055_000_587,
        8_055_000_765,
        800_055_000_870,
        56_045_153,
        56_046_505,
        1_056_023_570,
        1_056_034_605,
        2_056_026_501,
    ];
    assert_eq!(Campaign::run(seeds.into_iter(), 2, |_| false).failures, []);
}

/// See `journal/bugs/a-rehearsal-cut-short-stops-a-good-node.md`.
#[test]
fn a_rehearsal_that_was_cut_short_stops_no_good_node() {
    assert_eq!(Campaign::run(5_500_015_056..5_500_015_057, 1, |_| false).failures, []);
}
