//! No copy takes a node past its capacity, and one that waits for room goes on when there is some.

use std::time::Duration;

use shardline_replication::{CopyState, PartitionId, Status};
use shardline_store::{Batch, Space};

use super::zones::PARTITION_BYTES;
use super::{Cluster, STEP};

const RELEASE: u16 = 6;

impl Cluster {
    /// Twelve partitions on three nodes, of which each has room for `capacity` of them.
    fn of_three_with_room_for(capacity: f64) -> Cluster {
        let mut cluster = Cluster::filled_by(RELEASE, 3);
        (0..3).for_each(|rank| cluster.set_capacity(rank, capacity));
        cluster.settle();
        cluster
    }

    fn waiting_for_room(&self) -> Vec<PartitionId> {
        let copies = self.processes[..2].iter().flat_map(|it| it.node.status().copies);
        let waiting = copies.filter(|it| matches!(it.state, CopyState::WaitsForRoom { .. }));
        waiting.map(|it| it.partition).collect()
    }

    /// Returns the most partitions that a survivor held.
    fn lose_last_of_three(&mut self) -> u64 {
        let held_after_a_while = |_| {
            self.run_without(2, 20);
            self.held(0).max(self.held(1))
        };
        (0..200).map(held_after_a_while).max().unwrap()
    }
}

#[test]
fn survivors_rebuild_what_fits_beside_some_slack_and_say_what_waits() {
    let mut cluster = Cluster::of_three_with_room_for(10.5);
    assert_eq!(cluster.lose_last_of_three(), 9);
    assert_eq!(cluster.waiting_for_room().len(), 6);
    let statuses = Vec::from_iter(cluster.processes[..2].iter().map(|it| it.node.status()));
    let is_about_room = |it: &String| it.starts_with("0 has no room to rebuild 3 partitions");
    assert!(Status::problems(&statuses).iter().any(is_about_room));

    (0..2).for_each(|rank| cluster.set_capacity(rank, 14.0));
    assert_eq!(cluster.lose_last_of_three(), 12);
    assert_eq!(cluster.waiting_for_room(), []);
}

#[test]
fn a_node_that_returns_to_a_full_cluster_takes_its_share_with_or_without_its_disk() {
    for has_disk in [true, false] {
        let mut cluster = Cluster::of_three_with_room_for(8.3);
        assert_eq!(cluster.lose_last_of_three(), 8);
        if !has_disk {
            cluster.processes[2].log.clear();
        }
        cluster.start(2, RELEASE).unwrap();
        cluster.set_capacity(2, 8.3);
        cluster.run(Duration::from_secs(5));
        cluster.settle();
        assert_eq!([0, 1, 2].map(|rank| cluster.held(rank)), [8; 3]);
    }
}

#[test]
fn survivors_give_up_their_slack_for_what_a_returned_node_cannot_take() {
    let mut cluster = Cluster::of_three_with_room_for(8.8);
    assert_eq!(cluster.lose_last_of_three(), 8);
    cluster.processes[2].log.clear();
    cluster.start(2, RELEASE).unwrap();
    cluster.set_capacity(2, 7.1);
    cluster.run(Duration::from_secs(15));
    cluster.settle();
    assert_eq!([cluster.held(0) + cluster.held(1), cluster.held(2)], [17, 7]);
}

#[test]
fn a_partition_that_waits_commits_until_its_log_has_no_room() {
    let mut cluster = Cluster::of_three_with_room_for(8.3);
    cluster.lose_last_of_three();
    let partition = cluster.waiting_for_room()[0];
    let primary = (0..2).find(|&it| cluster.processes[it].node.term(partition).is_some()).unwrap();
    let takes_writes = |cluster: &Cluster| {
        let node = &cluster.processes[primary].node;
        node.shards[node.owner(partition)].replication.takes_writes(partition)
    };
    for (rank, is_exhausted) in [(0, true), (0, false), (1, true), (1, false)] {
        cluster.processes[rank].node.set_memory_exhausted(is_exhausted);
        cluster.run_without(2, 100);
        assert_eq!(takes_writes(&cluster), !is_exhausted);
    }
    let mut batch = Batch::new();
    batch.put(Space(100), b"key", &[1; PARTITION_BYTES as usize]);
    let barrier = cluster.processes[primary].node.append(partition, batch);
    cluster.run_without(2, 100);
    assert!(cluster.processes[primary].node.has_passed(partition, barrier));
    assert!(!takes_writes(&cluster));
}

#[test]
fn a_replica_moves_to_a_nearly_full_node_if_that_lowers_a_fuller_one() {
    let mut cluster = Cluster::filled_by(RELEASE, 3);
    for (rank, capacity) in [7.2, 9.5, 8.2].into_iter().enumerate() {
        cluster.set_capacity(rank, capacity);
    }
    cluster.run(Duration::from_secs(5));
    cluster.settle();
    assert_eq!([0, 1, 2].map(|rank| cluster.held(rank)), [7, 9, 8]);
    let placements = cluster.processes[0].node.placements();
    cluster.run(2000 * STEP);
    assert_eq!(cluster.processes[0].node.placements(), placements);
}

#[test]
fn a_backup_that_waits_for_room_takes_no_rows_to_lead_a_recovery() {
    let mut cluster = Cluster::of_three_with_room_for(8.3);
    cluster.lose_last_of_three();
    let led = cluster.waiting_for_room().into_iter();
    let led = Vec::from_iter(led.filter(|&it| cluster.processes[0].node.term(it).is_some()));
    let mut batch = Batch::new();
    batch.put(Space(100), b"since", b"the failover");
    let append = |&it| cluster.processes[0].node.append(it, batch.clone());
    let barriers = Vec::from_iter(led.iter().map(append));
    cluster.run_without(2, 100);
    assert!(led.iter().zip(barriers).all(|(&it, at)| cluster.processes[0].node.has_passed(it, at)));

    cluster.processes[0].log.clear();
    for rank in [0, 2] {
        cluster.start(rank, RELEASE).unwrap();
        cluster.set_capacity(rank, 8.3);
    }
    for _ in 0..2000 {
        cluster.step();
        assert!(cluster.held(1) <= 8);
    }
    cluster.settle();
    for partition in led {
        let primary = cluster.processes.iter().find(|it| it.node.term(partition).is_some());
        let rows = primary.unwrap().node.rows(partition).unwrap();
        assert_eq!(rows.get(Space(100), b"since"), Some(&b"the failover"[..]));
    }
}
