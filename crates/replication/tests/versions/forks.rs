//! Clusters whose data directories have all been copied or moved.

use std::time::Duration;

use shardline_replication::{ClusterId, Config, Incarnation, MemberState, PartitionId, Status};

use super::{Cluster, USUAL};

impl Cluster {
    fn start_copy(&mut self, rank: usize) {
        self.start_with(rank, USUAL, |config| Config { is_copy: true, ..config });
    }

    fn put_back(&mut self, rank: usize) {
        self.start_with(rank, USUAL, |config| Config {
            is_copy: true,
            is_put_back: true,
            ..config
        });
    }

    fn start_empty(&mut self, rank: usize) {
        self.processes[rank].log.clear();
        self.start_with(rank, USUAL, |config| Config {
            incarnation: Incarnation(u64::MAX),
            ..config
        });
    }

    fn ids(&self) -> Vec<Option<ClusterId>> {
        self.processes.iter().map(|it| it.node.hello().cluster).collect()
    }

    /// Only the hellos that nodes exchange as they dial each other.
    fn greet(&mut self) {
        for hello in Vec::from_iter(self.processes.iter().map(|it| it.node.hello())) {
            self.processes.iter_mut().for_each(|it| _ = it.node.on_hello(hello.clone()));
        }
    }

    /// Runs until some node has a new id, and returns that.
    fn first_fork(&mut self, old: Option<ClusterId>) -> Option<ClusterId> {
        let forked = (0..4000).find_map(|_| {
            self.step();
            self.ids().into_iter().find(|&id| id.is_some() && id != old)
        });
        forked.expect("the copies go on under the original's id")
    }
}

#[test]
fn copies_that_crash_as_one_of_them_takes_the_new_id_all_follow_it() {
    let mut cluster = Cluster::of(&[USUAL, USUAL, USUAL]);
    let old = cluster.ids()[0];
    // Two start later, so that they do not all decide at once.
    (0..3).for_each(|rank| cluster.start_copy(rank));
    cluster.run_without(2, 400);
    (1..3).for_each(|rank| cluster.start_copy(rank));
    let new = cluster.first_fork(old);
    let first = cluster.ids().iter().position(|&id| id == new).unwrap();
    let others = Vec::from_iter((0..3).filter(|&rank| rank != first));
    for _ in 0..2 {
        others.iter().for_each(|&rank| cluster.start_copy(rank));
        cluster.run_without(first, 400);
    }
    assert!(others.iter().all(|&rank| cluster.ids()[rank] == old));

    cluster.greet();
    assert_eq!(cluster.ids(), [new; 3]);
    cluster.settle();
}

#[test]
fn an_empty_node_among_copies_is_no_original() {
    let mut cluster = Cluster::of(&[USUAL, USUAL, USUAL]);
    let old = cluster.ids()[0];
    (0..2).for_each(|rank| cluster.start_copy(rank));
    cluster.start_empty(2);
    let new = cluster.first_fork(old);
    cluster.greet();
    assert_eq!(cluster.ids(), [new; 3]);
    cluster.settle();
}

#[test]
fn a_copy_and_an_empty_node_stay_with_an_original() {
    let mut cluster = Cluster::of(&[USUAL, USUAL, USUAL]);
    let old = cluster.ids();
    cluster.start_copy(1);
    cluster.start_empty(2);
    cluster.run_without(0, 1000);
    cluster.settle();
    assert_eq!(cluster.ids(), old);
}

#[test]
fn a_disk_from_before_a_move_follows_unless_it_is_the_original() {
    let mut cluster = Cluster::of(&[USUAL, USUAL, USUAL]);
    let (old, disk) = (cluster.ids()[0], cluster.processes[2].log.clone());
    (0..3).for_each(|rank| cluster.start_copy(rank));
    let new = cluster.first_fork(old);
    cluster.greet();
    cluster.settle();

    cluster.processes[2].log = disk;
    cluster.start_alone(2, USUAL);
    cluster.greet();
    assert_eq!(cluster.ids(), [new, new, old]);
    cluster.start_copy(2);
    cluster.greet();
    assert_eq!(cluster.ids(), [new; 3]);
    cluster.settle();
}

#[test]
fn two_logs_that_are_put_back_to_when_the_third_node_left_are_refused() {
    let mut cluster = Cluster::of(&[USUAL, USUAL, USUAL]);
    let disks = [0, 1].map(|rank| cluster.processes[rank].log.clone());
    cluster.run_without(2, 600);
    for (rank, disk) in disks.into_iter().enumerate() {
        cluster.processes[rank].log = disk;
        cluster.put_back(rank);
    }
    cluster.start_alone(2, USUAL);
    cluster.run(Duration::from_secs(10));
    for process in &cluster.processes {
        assert!((0..4).all(|partition| process.node.term(PartitionId(partition)).is_none()));
    }
    assert!(cluster.processes[0].node.is_put_back());
}

#[test]
fn two_old_snapshots_are_not_served_while_any_member_that_may_know_better_is_away() {
    for witness in 0..9 {
        let mut cluster = Cluster::of(&[USUAL; 11]);
        let pair = cluster.primary_and_backup();
        let witness = (0..11).filter(|rank| !pair.contains(rank)).nth(witness).unwrap();
        let disks = Vec::from_iter(cluster.processes.iter().map(|it| it.log.clone()));
        let before = cluster.processes[0].node.placements()[0];
        let away = Vec::from_iter((0..11).filter(|rank| !pair.contains(rank) && *rank != witness));
        cluster.run_without_all(&away, 2000);

        for (rank, disk) in disks.into_iter().enumerate().filter(|(rank, _)| *rank != witness) {
            cluster.processes[rank].log = disk;
            cluster.start_alone(rank, USUAL);
        }
        cluster.run_without(witness, 1000);
        let mut others = cluster.processes.iter().enumerate().filter(|(rank, _)| *rank != witness);
        assert!(others.all(|(_, it)| it.node.term(PartitionId(0)).is_none()));

        // Nor once it has answered, if it does know better.
        let known = cluster.processes[witness].node.placements()[0];
        cluster.start_alone(witness, USUAL);
        cluster.run(Duration::from_secs(5));
        let is_served = cluster.processes.iter().any(|it| it.node.term(PartitionId(0)).is_some());
        assert_eq!(is_served, known == before);
    }
}

#[test]
fn a_large_cluster_starts_cold() {
    let mut cluster = Cluster::of(&[USUAL; 20]);
    (0..20).for_each(|rank| cluster.start_alone(rank, USUAL));
    cluster.run_without(19, 400);
    cluster.settle();
}

#[test]
fn logs_that_are_put_back_one_at_a_time_or_all_at_once_are_served() {
    let mut cluster = Cluster::of(&[USUAL, USUAL, USUAL]);
    for rank in 0..2 {
        cluster.put_back(rank);
        cluster.start_alone(2, USUAL);
        cluster.settle();
        assert!(!cluster.processes[rank].node.is_put_back());
    }

    // Two crash before they have recorded that the copies are their own now.
    let old = cluster.ids()[0];
    (0..3).for_each(|rank| cluster.put_back(rank));
    cluster.first_fork(old);
    cluster.greet();
    cluster.step();
    (0..2).for_each(|rank| cluster.put_back(rank));
    cluster.settle();
}

/// A power cut would have it count as a lost disk again, so no other may be lost yet.
#[test]
fn a_cluster_is_not_whole_until_a_log_that_was_put_back_is_recorded_as_its_nodes_own() {
    let mut cluster = Cluster::of(&[USUAL, USUAL, USUAL]);
    cluster.defers_places = true;
    cluster.put_back(1);
    cluster.run(Duration::from_secs(20));
    let statuses = Vec::from_iter(cluster.processes.iter().map(|it| it.node.status()));
    assert_eq!(Status::problems(&statuses), ["1 has not caught up with the directory"]);
    cluster.defers_places = false;
    cluster.settle();
}

#[test]
fn a_copy_from_before_the_cluster_grew_hears_of_the_members_though_its_first_question_is_lost() {
    let mut cluster = Cluster::of(&[USUAL]);
    let (old_disk, first) = (cluster.processes[0].log.clone(), cluster.processes[0].node.me().node);
    (1..3).for_each(|rank| cluster.start(rank, USUAL).unwrap());
    cluster.settle();
    // So that the others report to each other, and not to it.
    cluster.processes[0].node.set_member_state(first, MemberState::Draining).unwrap();
    cluster.settle();
    cluster.start(0, USUAL).unwrap();
    cluster.settle();
    assert_ne!(cluster.processes[1].node.route(PartitionId(0)).primary.node, first);

    cluster.processes[0].log = old_disk;
    cluster.start_with(0, USUAL, |config| Config {
        is_copy: true,
        seeds: vec!["another".into()],
        ..config
    });
    (1..3).for_each(|rank| cluster.start_alone(rank, USUAL));
    cluster.greet();
    cluster.run_without(0, 20);
    cluster.run(Duration::from_secs(5));
    assert_eq!(cluster.processes[0].node.status().members.len(), 3);
    let seed = cluster.processes[1].node.hello().profile;
    cluster.processes[0].node.identify_seed("another", &seed);
    cluster.settle();
}
