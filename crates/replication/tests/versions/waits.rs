//! What nodes say of partitions that are not whole.

use std::time::Duration;

use shardline_replication::CopyState;

use super::Cluster;
use super::rehearsals::RELEASE;

impl Cluster {
    /// Every stall that a node reports in ten seconds, with the node's rank.
    fn watch_stalls(&mut self) -> Vec<(usize, CopyState)> {
        let mut stalls = Vec::new();
        for _ in 0..2000 {
            self.step();
            for (rank, status) in self.statuses().into_iter().enumerate() {
                let states = status.copies.into_iter().map(|it| (rank, it.state));
                stalls.extend(states.filter(|it| matches!(it.1, CopyState::Stalled { .. })));
            }
        }
        stalls.dedup();
        stalls
    }
}

#[test]
fn no_partition_is_reported_as_lost_while_nodes_restart() {
    for restarted in [&[0][..], &[0, 1, 2, 3]] {
        let mut cluster = Cluster::filled_by(RELEASE, 4);
        cluster.processes[0].node.plan_restart(Duration::from_secs(300)).unwrap();
        cluster.run(Duration::from_secs(2));
        restarted.iter().for_each(|&rank| cluster.start(rank, RELEASE).unwrap());
        let mut stalls = cluster.watch_stalls();
        stalls.retain(|it| it.1 == CopyState::Stalled { missing: Vec::new() });
        assert_eq!(stalls, []);
    }
}

#[test]
fn no_partition_is_reported_as_stalled_while_it_moves() {
    let mut cluster = Cluster::filled_by(RELEASE, 3);
    // A promise then waits for its fsync over a tick or two.
    cluster.start(3, RELEASE).unwrap();
    (0..4).for_each(|rank| cluster.stall_disk(rank));
    assert_eq!(cluster.watch_stalls(), []);
    assert!(cluster.count("switchover_to_learner") > 0);
}

#[test]
fn a_cluster_would_survive_the_loss_of_a_machine_throughout_a_move() {
    let mut cluster = Cluster::filled_by(RELEASE, 3);
    cluster.start(3, RELEASE).unwrap();
    for step in 0..2000 {
        cluster.step();
        let exposed = cluster.resilience().map_or(0, |it| it.machine.exposed);
        assert_eq!(exposed, 0, "at step {step}");
    }
    assert!(cluster.count("switchover_to_learner") > 0 && cluster.resilience().is_some());
}
