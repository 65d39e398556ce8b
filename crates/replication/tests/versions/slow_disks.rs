//! Disks that are slow, but below the limit at which one is failed over at once.

use std::time::Duration;

use shardline_replication::{ClusterVersion, PartitionId, Time, WriteNumber};
use shardline_store::{Batch, Space};

use super::{Cluster, STEP};

const NODES: usize = 4;

/// Every partition is written to all the time, and each node's syncs take so many milliseconds.
fn write_for(cluster: &mut Cluster, seconds: u64, syncs: [u64; NODES]) {
    cluster.slow_disks = (0..NODES).map(|rank| (cluster.id(rank), None)).collect();
    let mut disks: [Option<(Time, WriteNumber)>; NODES] = [None; NODES];
    for _ in 0..Duration::from_secs(seconds).div_duration_f32(STEP) as u32 {
        for ((process, sync), under_way) in cluster.processes.iter_mut().zip(syncs).zip(&mut disks)
        {
            for partition in (0..4).map(PartitionId) {
                if process.node.shards[process.node.owner(partition)]
                    .replication
                    .accepts_work(partition)
                {
                    let mut batch = Batch::new();
                    batch.put(Space(100), b"key", b"row");
                    process.node.append(partition, batch);
                }
            }
            if let Some((_, write)) = under_way.take_if(|it| it.0 <= cluster.now) {
                process.node.synced(write);
            }
            let unsynced = cluster.slow_disks.get_mut(&process.node.me().node).unwrap();
            if under_way.is_none() {
                *under_way =
                    unsynced.take().map(|it| (cluster.now + Duration::from_millis(sync), it));
            }
        }
        // The world's own slow disks sync at those instants.
        cluster.now = Time(cluster.now.0 | 1);
        cluster.step();
    }
}

#[test]
fn one_that_stays_far_behind_the_others_is_failed_over_once() {
    for sync in [50, 95] {
        let mut cluster = Cluster::of(&[ClusterVersion::LATEST.0; NODES]);
        write_for(&mut cluster, 6, [5, 5, sync, 5]);
        let (slow, failovers) = (cluster.id(2), cluster.count("failover"));
        for _ in 0..2 {
            let placements = cluster.processes[0].node.placements();
            assert!(placements.iter().all(|it| it.replicas().all(|it| it != slow)), "{sync}");
            write_for(&mut cluster, 20, [5, 5, sync, 5]);
        }
        assert_eq!(cluster.count("failover"), failovers);
    }
}

#[test]
fn a_slow_spell_or_one_that_the_others_nearly_share_is_sat_out() {
    let mut cluster = Cluster::of(&[ClusterVersion::LATEST.0; NODES]);
    for (seconds, syncs) in
        [(2, [5, 5, 95, 5]), (10, [5; 4]), (20, [30, 30, 50, 30]), (20, [95; 4]), (10, [5; 4])]
    {
        write_for(&mut cluster, seconds, syncs);
        assert_eq!(cluster.count("failover"), 0, "{syncs:?}");
    }
}
