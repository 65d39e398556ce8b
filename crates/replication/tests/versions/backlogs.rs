//! When records that wait for the archive are dropped.

use std::time::Duration;

use shardline_replication::{Config, PartitionId};
use shardline_store::{Batch, Space};

use super::{Cluster, STEP};

#[test]
fn a_late_store_costs_records_only_if_memory_is_tight() {
    const LIMIT: u64 = 1 << 20;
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
    for (seconds, memory_room, dropped) in
        [(1, LIMIT / 2, 0), (5, 8 * LIMIT, 0), (0, LIMIT, 0), (0, LIMIT / 2, 1)]
    {
        cluster.run(Duration::from_secs(seconds));
        cluster.processes[0].node.set_archive_outage(false, memory_room);
        cluster.run(20 * STEP);
        assert_eq!(cluster.count("archive_backlog_dropped"), dropped);
    }
}
