//! When records that wait for the archive are dropped.

use std::time::Duration;

use shardline_replication::{Config, PartitionId};
use shardline_store::{Batch, Space};

use super::{Cluster, STEP};

const LIMIT: u64 = 1 << 20;

/// The shipper has just begun a round.
fn with_long_backlog() -> Cluster {
    let mut cluster = Cluster::of(&[4]);
    // The calls below go to the first shard.
    cluster.shards = Some(1);
    cluster.start_with(0, 4, |config| Config { backlog_bytes: LIMIT, ..config });
    cluster.settle();
    cluster.processes[0].node.begin_archiving(PartitionId(1));
    for _ in 0..100 {
        let mut batch = Batch::new();
        batch.put(Space(100), &[0], &[0; 40_000]);
        cluster.processes[0].node.append(PartitionId(1), batch);
        cluster.run(4 * STEP);
    }
    cluster.processes[0].node.take_unarchived(|_| Default::default(), 1);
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
