//! A disk that joined a rehearsal late, and so has none of the epochs at which that left the real history.

use std::time::Duration;

use shardline_replication::{Incarnation, Marks, PartitionId};

use super::{Cluster, MISSED_EPOCHS};

impl Cluster {
    fn of_release_4(partitions: u32) -> Cluster {
        let mut cluster = Cluster { lost: MISSED_EPOCHS, ..Cluster::default() };
        (0..4).for_each(|rank| cluster.start(rank, 4).unwrap());
        cluster.processes[0].node.bootstrap(partitions).unwrap();
        cluster.settle();
        cluster
    }

    /// It runs release 6, at version 5.
    fn upgraded(partitions: u32) -> Cluster {
        let mut cluster = Cluster::of_release_4(partitions);
        (0..4).for_each(|rank| cluster.start(rank, 5).unwrap());
        cluster.settle();
        cluster.finalize(0).unwrap();
        cluster.lost = &[];
        cluster.settle();
        (0..4).for_each(|rank| cluster.start(rank, 6).unwrap());
        cluster.settle();
        cluster
    }

    fn rehearsal_joined_late_by(&self, stray: usize) -> Cluster {
        let mut rehearsal = Cluster::of_release_4(self.processes[0].node.partition_count());
        rehearsal.starts += 100;
        for _ in 0..20 {
            (0..4).for_each(|rank| rehearsal.start_alone(rank, 4));
            rehearsal.settle();
        }
        rehearsal.processes[stray].log.clear();
        rehearsal.starts += 1 << Incarnation::START_BITS;
        rehearsal.start(stray, 4).unwrap();
        rehearsal.settle();
        rehearsal
    }

    fn put_in_disk_of(&mut self, mut rehearsal: Cluster, stray: usize) {
        (self.processes[stray].log, self.starts) =
            (rehearsal.processes.remove(stray).log, rehearsal.starts);
    }

    fn put_in_latecomers_disk(&mut self, stray: usize) {
        self.put_in_disk_of(self.rehearsal_joined_late_by(stray), stray);
    }

    fn outlast_in_an_outage(&mut self, stray: usize) {
        (0..4).for_each(|rank| self.start_alone(rank, 6));
        (0..4).for_each(|rank| self.start(rank, 6).unwrap());
        self.run(Duration::from_secs(10));
        let mut good = (0..4).filter(|&rank| rank != stray);
        assert!(good.all(|rank| self.processes[rank].node.route(PartitionId(0)).number.0 < 20));
        self.empty_and_start(stray);
        self.settle();
    }

    fn empty_and_start(&mut self, rank: usize) {
        self.processes[rank].log.clear();
        self.starts += 1 << Incarnation::START_BITS;
        self.start(rank, 6).unwrap();
    }
}

#[test]
fn a_latecomer_leads_no_primary_that_has_tried_to_replace_its_arbiter() {
    let mut cluster = Cluster::upgraded(1);
    let [_, backup] = cluster.primary_and_backup();
    let arbiter = cluster.processes[backup].node.route(PartitionId(0)).arbiter;
    let stray = cluster.processes.iter().position(|it| Some(it.node.me()) == arbiter).unwrap();
    cluster.run_without(stray, 60);
    cluster.run_without_all(&[stray, backup], 1000);
    cluster.start(backup, 6).unwrap();
    cluster.run_without(stray, 140);
    cluster.put_in_latecomers_disk(stray);
    cluster.start(stray, 6).unwrap();
    cluster.run(Duration::from_secs(10));

    cluster.empty_and_start(stray);
    cluster.settle();
}

#[test]
fn a_latecomer_leaves_no_partition_without_a_witness() {
    let mut cluster = Cluster::upgraded(4);
    cluster.run_without(3, 400);
    cluster.put_in_latecomers_disk(3);
    cluster.start(3, 6).unwrap();
    cluster.run(Duration::from_secs(40));
    assert!(!cluster.processes[3].node.is_from_another_history(), "it would have stopped");
    assert!((0..3).all(|rank| cluster.processes[rank].node.marks() == Marks::default()));
    (0..3).for_each(|rank| cluster.start_alone(rank, 6));
    cluster.empty_and_start(3);
    cluster.settle();
}

#[test]
fn a_latecomer_leads_nobody_in_an_outage() {
    let mut cluster = Cluster::upgraded(4);
    cluster.put_in_latecomers_disk(3);
    cluster.outlast_in_an_outage(3);
}

/// The rehearsal went on to release 5, so nothing on the disk shows that it joined under release 4.
#[test]
fn nor_does_one_whose_rehearsal_was_upgraded() {
    let mut cluster = Cluster::upgraded(4);
    let mut rehearsal = cluster.rehearsal_joined_late_by(3);
    (0..4).for_each(|rank| rehearsal.start(rank, 5).unwrap());
    rehearsal.settle();
    cluster.put_in_disk_of(rehearsal, 3);
    cluster.outlast_in_an_outage(3);
}
