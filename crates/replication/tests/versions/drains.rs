//! A node that is to leave waits only for its own partitions, and no fault leaves those with one replica.

use std::time::Duration;

use shardline_replication::{CopyState, MemberState, PartitionId};

use super::rehearsals::RELEASE;
use super::{Cluster, USUAL, without};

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

impl Cluster {
    fn drain(&mut self, rank: usize) {
        let id = self.id(rank);
        self.processes[rank].node.set_member_state(id, MemberState::Draining).unwrap();
    }

    fn complete_backups(&self) -> usize {
        let copies = self.statuses().into_iter().flat_map(|it| it.copies);
        copies.filter(|it| it.state == CopyState::Backup).count()
    }
}

#[test]
fn a_draining_node_is_taken_back_after_a_stall_if_no_other_has_room() {
    let mut cluster = Cluster::filled_by(RELEASE, 4);
    (0..4).for_each(|rank| cluster.set_capacity(rank, 6.8));
    cluster.settle();
    cluster.drain(3);
    cluster.run(Duration::from_secs(5));
    cluster.run_without(3, 200);
    assert!(cluster.count("failover") > 0);
    cluster.run(Duration::from_secs(5));
    assert_eq!(cluster.complete_backups(), 12);

    (0..3).for_each(|rank| cluster.set_capacity(rank, 10.0));
    cluster.settle();
}

#[test]
fn a_node_that_stalls_beside_a_drain_of_the_third_machine_is_taken_back() {
    for stalled in 0..2 {
        let mut cluster = Cluster::filled_by(RELEASE, 3);
        cluster.drain(2);
        cluster.run_without(stalled, 200);
        assert!(cluster.count("failover") > 0);
        cluster.run(Duration::from_secs(2));
        assert_eq!(cluster.complete_backups(), 12);
        cluster.settle();
    }
}

/// A driver moves itself just after the other partitions, so its successor may have yet to hear of those. In
/// the simulator's seed 1905 two drivers undid each other's moves for ever.
#[test]
fn a_new_placement_driver_undoes_no_move_that_it_hears_of_late() {
    /// `Message::Delta`.
    const NEWS: &[u8] = &[11];
    let mut cluster = Cluster::filled_by(RELEASE, 8);
    let [driver, successor] = cluster.primary_and_backup();
    let system = cluster.processes[driver].node.route(PartitionId::SYSTEM);
    let shares_with_successor = |rank: &usize| {
        let placements = cluster.processes[driver].node.placements();
        let pair = [*rank, successor].map(|it| cluster.id(it));
        placements.iter().any(|at| pair.iter().all(|it| at.nodes().any(|node| node == *it)))
    };
    let away = (0..8).find(|it| !shares_with_successor(it)).unwrap();
    let deaf = cluster.id(successor);
    let run_without_news = |cluster: &mut Cluster, steps| {
        for _ in 0..steps {
            for (from, mut packet) in cluster.take_turns() {
                if packet.to == deaf {
                    packet.bytes = without(&packet.bytes, NEWS);
                }
                cluster.deliver(from, &packet);
            }
        }
    };
    // The cluster ends as even as it was, with other placements.
    cluster.drain(away);
    run_without_news(&mut cluster, 1000);
    cluster.start(away, RELEASE).unwrap();
    run_without_news(&mut cluster, 2000);
    let placements = |cluster: &Cluster, rank: usize| cluster.processes[rank].node.placements();
    assert_ne!(placements(&cluster, driver), placements(&cluster, successor));
    assert_eq!(cluster.processes[driver].node.route(PartitionId::SYSTEM).primary, system.primary);

    let moved = cluster.count("switchover_to_learner");
    cluster.processes[driver].node.plan_restart(Duration::from_secs(60)).unwrap();
    while cluster.processes[successor].node.status().moves_wanted.is_none() {
        run_without_news(&mut cluster, 1);
    }
    cluster.processes[driver].node.plan_restart(Duration::ZERO).unwrap();
    cluster.settle();
    assert_eq!(cluster.count("switchover_to_learner") - cluster.count("replica_readmitted"), moved);
}
