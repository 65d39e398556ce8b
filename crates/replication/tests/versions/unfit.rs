//! Nodes that must refuse work, as when they cannot write their audit logs.

use std::time::Duration;

use shardline_replication::{ClusterVersion, PartitionId};

use super::{Cluster, STEP};

const PARTITIONS: u32 = 12;

fn primaries_on(cluster: &Cluster, ranks: &[usize]) -> usize {
    let has_term = |id| ranks.iter().any(|&it| cluster.processes[it].node.term(id).is_some());
    (0..PARTITIONS).map(PartitionId).filter(|&it| has_term(it)).count()
}

#[test]
fn they_lose_their_primaries_at_once_and_for_good_however_many_they_are_and_however_crowded() {
    let cases: [(usize, &[usize], f32); 5] = [
        (5, &[1, 2], 0.0),
        (5, &[0, 1, 2, 3], 0.0),
        (3, &[0, 1], 0.0),
        (5, &[2], 0.15),
        (3, &[0], 0.15),
    ];
    for (nodes, unfit, steal) in cases {
        let mut cluster = Cluster::default();
        (0..nodes).for_each(|rank| cluster.start(rank, ClusterVersion::LATEST.0).unwrap());
        cluster.processes[0].node.bootstrap(PARTITIONS).unwrap();
        cluster.settle();
        cluster.processes.iter_mut().for_each(|it| it.node.set_cpu_steal(steal));
        cluster.run(Duration::from_secs(3));

        unfit.iter().for_each(|&rank| cluster.processes[rank].node.set_unfit(true));
        // With no layer above to end it, each swap waits a second for transactions.
        cluster.run(Duration::from_secs(3));
        for _ in 0..Duration::from_secs(30).div_duration_f32(STEP) as u32 {
            cluster.step();
            assert_eq!(
                primaries_on(&cluster, unfit),
                0,
                "{unfit:?} of {nodes} at {:?}",
                cluster.now
            );
        }
        assert_eq!(primaries_on(&cluster, &Vec::from_iter(0..nodes)), PARTITIONS as usize);

        unfit.iter().for_each(|&rank| cluster.processes[rank].node.set_unfit(false));
        cluster.processes.iter_mut().for_each(|it| it.node.set_cpu_steal(0.0));
        (0..2).for_each(|_| cluster.run(Duration::from_secs(20)));
        cluster.settle();
        assert!(unfit.iter().all(|&rank| primaries_on(&cluster, &[rank]) > 0));
    }
}

#[test]
fn nothing_moves_if_all_are_unfit() {
    let mut cluster = Cluster::of(&[ClusterVersion::LATEST.0; 4]);
    let epochs = cluster.count("epoch_started");
    cluster.processes.iter_mut().for_each(|it| it.node.set_unfit(true));
    cluster.run(Duration::from_secs(2));
    let settled = cluster.count("epoch_started");
    cluster.run(Duration::from_secs(30));
    assert!(settled <= epochs + 4);
    assert_eq!(cluster.count("epoch_started"), settled);
}
