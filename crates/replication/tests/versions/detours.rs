//! Detours that events have overtaken.

use std::time::Duration;

use shardline_replication::{Config, PartitionId, Profile};

use super::{Cluster, USUAL};

impl Cluster {
    fn start_on_first_machine(&mut self, rank: usize) {
        self.start_with(rank, USUAL, |config| Config {
            profile: Profile { machine: "0".into(), ..config.profile },
            ..config
        });
    }

    fn greet_first(&mut self, rank: usize) {
        for (to, from) in [(0, rank), (rank, 0)] {
            let hello = self.processes[from].node.hello();
            self.processes[to].node.on_hello(hello).unwrap();
        }
    }
}

/// Halfway through a move within a machine, both replicas are there. A detour to an arbiter keeps that
/// pair, which no switchover leads back to once a recovery has parted it.
#[test]
fn a_detour_ends_when_it_would_bring_replicas_back_to_one_machine() {
    for steps in 0..30 {
        let mut cluster = Cluster::default();
        cluster.start(0, USUAL).unwrap();
        cluster.processes[0].node.bootstrap(8).unwrap();
        cluster.run(Duration::from_secs(2));
        cluster.busy = Vec::from_iter((0..8).map(PartitionId));
        cluster.start_on_first_machine(1);
        cluster.greet_first(1);
        cluster.run(Duration::from_secs(3));
        assert!(cluster.processes[0].node.placements().iter().any(|it| it.backup.is_some()));

        cluster.start(2, USUAL).unwrap();
        cluster.start(3, USUAL).unwrap();
        (0..steps).for_each(|_| cluster.step());
        cluster.start_on_first_machine(1);
        cluster.busy.clear();
        cluster.settle();
    }
}
