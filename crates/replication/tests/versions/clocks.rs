//! The hybrid logical clock in the log.

use shardline_replication::PartitionId;
use shardline_store::Batch;

use super::Cluster;

#[test]
fn no_record_falls_below_a_closed_clock_after_every_node_has_restarted() {
    let (mut cluster, partition) = (Cluster::of(&[4, 4, 4]), PartitionId(1));
    let primary = |cluster: &Cluster| {
        cluster.processes.iter().position(|it| it.node.term(partition).is_some()).unwrap()
    };
    let rank = primary(&cluster);
    let node = &mut cluster.processes[rank].node;
    let owner = node.owner(partition);
    let shard = &mut node.shards[owner].replication;
    shard.clock().observe(1 << 50);
    shard.append(partition, Batch::new());
    let (closed, barrier) = shard.close_clock(partition);
    assert_eq!(closed, 1 << 50);
    assert!(shard.rows(partition).unwrap().clock() > Some(closed));
    assert!(!shard.has_passed(partition, barrier));
    (0..4).for_each(|_| cluster.step());
    assert!(cluster.processes[rank].node.has_passed(partition, barrier));

    (0..3).for_each(|rank| cluster.start_alone(rank, 4));
    cluster.settle();
    let rank = primary(&cluster);
    let node = &mut cluster.processes[rank].node;
    assert!(node.shards[node.owner(partition)].replication.clock().get() > closed);
}
