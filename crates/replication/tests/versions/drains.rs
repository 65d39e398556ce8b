//! A node that is to leave waits only for its own partitions.

use std::time::Duration;

use shardline_replication::{MemberState, PartitionId};

use super::{Cluster, USUAL};

const PARTITIONS: u32 = 32;

#[test]
fn the_placement_driver_leaves_though_the_balancing_of_other_nodes_is_held_up() {
    let mut cluster = Cluster::default();
    (0..6).for_each(|rank| cluster.start(rank, USUAL).unwrap());
    cluster.processes[0].node.bootstrap(PARTITIONS).unwrap();
    cluster.settle();
    let leaver = cluster.processes[0].node.route(PartitionId::SYSTEM).primary.node;
    let partitions = || (0..PARTITIONS).map(PartitionId);
    let uses_leaver = |cluster: &Cluster, partition| {
        cluster.processes[0].node.route(partition).placement().nodes().any(|it| it == leaver)
    };
    cluster.busy = partitions().filter(|&it| !uses_leaver(&cluster, it)).collect();

    (6..10).for_each(|rank| cluster.start(rank, USUAL).unwrap());
    cluster.processes[0].node.set_member_state(leaver, MemberState::Removing).unwrap();
    cluster.run(Duration::from_secs(30));
    assert!(cluster.count("switchover_postponed_for_transaction") > 0);
    assert_eq!(Vec::from_iter(partitions().filter(|&it| uses_leaver(&cluster, it))), []);

    cluster.busy.clear();
    cluster.settle();
}
