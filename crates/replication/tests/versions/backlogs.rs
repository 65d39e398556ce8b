//! When records that wait for the archive are dropped.

use std::time::Duration;

use shardline_replication::{Config, Congestion, PartitionId};
use shardline_store::{Batch, Space};

use super::{Cluster, STEP};

const LIMIT: u64 = 1 << 20;

fn with_long_backlog() -> Cluster {
    with_long_backlog_on(&[4])
}

/// The shipper has just begun a round.
fn with_long_backlog_on(releases: &[u16]) -> Cluster {
    with_backlog(releases, 100)
}

/// Each record has 40 kB.
fn with_backlog(releases: &[u16], records: u32) -> Cluster {
    let mut cluster = Cluster::of(releases);
    // The calls below go to the first shard.
    cluster.shards = Some(1);
    for (node, &release) in releases.iter().enumerate() {
        cluster.start_with(node, release, |config| Config { backlog_bytes: LIMIT, ..config });
    }
    cluster.settle();
    let leads = |it: &super::Process| it.node.pin_durable(PartitionId(1)).is_some();
    let primary = cluster.processes.iter().position(leads).unwrap();
    cluster.processes[primary].node.begin_archiving(PartitionId(1));
    for _ in 0..records {
        let mut batch = Batch::new();
        batch.put(Space(100), &[0], &[0; 40_000]);
        cluster.processes[primary].node.append(PartitionId(1), batch);
        cluster.run(4 * STEP);
    }
    cluster.processes[primary].node.take_unarchived(|_| Default::default(), 1);
    cluster
}

#[test]
fn a_store_that_is_as_slow_as_before_is_not_late() {
    let mut cluster = with_long_backlog();
    cluster.run(Duration::from_secs(5));
    cluster.processes[0].node.take_unarchived(|_| Default::default(), 1);
    for (seconds, dropped) in [(6, 0), (8, 1)] {
        cluster.run(Duration::from_secs(seconds));
        cluster.processes[0].node.set_archive_outage(false, LIMIT / 2);
        cluster.run(20 * STEP);
        assert_eq!(cluster.count("archive_backlog_dropped"), dropped);
    }
}

#[test]
fn a_late_store_costs_records_only_if_memory_is_tight() {
    let mut cluster = with_long_backlog();
    for (seconds, memory_room, dropped) in
        [(1, LIMIT / 2, 0), (5, 8 * LIMIT, 0), (0, LIMIT, 0), (0, LIMIT / 2, 1)]
    {
        cluster.run(Duration::from_secs(seconds));
        cluster.processes[0].node.set_archive_outage(false, memory_room);
        cluster.run(20 * STEP);
        assert_eq!(cluster.count("archive_backlog_dropped"), dropped);
    }
}

#[test]
fn a_store_is_not_late_while_it_answers() {
    let mut cluster = with_long_backlog();
    for (answers, dropped) in [(true, 0), (false, 1)] {
        for _ in 0..10 {
            if answers {
                cluster.processes[0].node.note_store_answers();
            }
            cluster.processes[0].node.set_archive_outage(false, LIMIT / 2);
            cluster.run(Duration::from_secs(1));
        }
        assert_eq!(cluster.count("archive_backlog_dropped"), dropped);
    }
}

#[test]
fn an_outage_costs_records_only_once_they_have_no_room() {
    let mut cluster = with_long_backlog();
    for (memory_room, dropped) in [(100 * LIMIT, 0), (3 * LIMIT, 0), (2 * LIMIT, 1)] {
        cluster.processes[0].node.set_archive_outage(true, memory_room);
        cluster.run(Duration::from_secs(70));
        assert_eq!(cluster.count("archive_backlog_dropped"), dropped);
    }
}

#[test]
fn an_outage_leaves_memory_for_shipping_and_for_writes() {
    let mut cluster = with_backlog(&[4], 40);
    for (memory_room, dropped) in [(2 * LIMIT, 0), (3 * LIMIT / 2, 1)] {
        cluster.processes[0].node.set_archive_outage(true, memory_room);
        cluster.run(Duration::from_secs(1));
        assert_eq!(cluster.count("archive_backlog_dropped"), dropped);
    }
}

#[test]
fn memory_that_is_short_for_a_moment_costs_no_records_while_they_can_be_spilled() {
    let mut cluster = with_long_backlog_on(&[7]);
    for (memory_room, seconds, dropped) in [(100 * LIMIT, 1, 0), (0, 3, 0), (0, 10, 1)] {
        cluster.processes[0].node.set_archive_outage(true, memory_room);
        cluster.processes[0].node.set_memory_short(memory_room == 0);
        cluster.processes[0].node.set_memory_exhausted(memory_room == 0);
        cluster.run(Duration::from_secs(seconds));
        assert_eq!(cluster.count("archive_backlog_dropped"), dropped);
    }
}

#[test]
fn a_disk_that_other_files_fill_costs_no_records_that_the_store_is_taking() {
    for (records, dropped_at_last) in [(10, 0), (500, 1)] {
        let mut cluster = with_backlog(&[7], records);
        cluster.processes[0].node.set_log_room(0);
        for (seconds, dropped) in [(5, 0), (15, dropped_at_last)] {
            cluster.run(Duration::from_secs(seconds));
            assert_eq!(cluster.count("archive_backlog_dropped"), dropped);
        }
    }
}

#[test]
fn what_an_outage_has_left_slows_no_writer() {
    let mut cluster = with_long_backlog();
    for (is_away, congestion) in
        [(false, Some(Congestion::Severe)), (true, None), (false, Some(Congestion::None))]
    {
        cluster.processes[0].node.set_archive_outage(is_away, 3 * LIMIT);
        cluster.run(Duration::from_secs(1));
        assert_eq!(cluster.processes[0].node.archive_congestion(), congestion);
    }
}

#[test]
fn a_backup_that_is_short_of_memory_keeps_the_records_for_a_slow_store() {
    let mut cluster = with_long_backlog_on(&[4, 4]);
    cluster.processes.iter_mut().for_each(|it| it.node.set_memory_short(true));
    cluster.run(Duration::from_secs(30));
    assert_eq!(cluster.count("archive_backlog_dropped"), 0);
}
