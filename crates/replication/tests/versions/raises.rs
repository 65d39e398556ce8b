//! Stopped clusters that are opened by a release which cannot run at their version.

use shardline_replication::{Config, Incarnation, MemberState, PartitionId};
use shardline_store::{Batch, Space};

use super::Cluster;

const PARTITION: PartitionId = PartitionId(0);
const SPACE: Space = Space(100);

impl Cluster {
    fn with_a_row(releases: &[u16]) -> Cluster {
        let (mut cluster, mut batch) = (Cluster::of(releases), Batch::new());
        batch.put(SPACE, b"key", b"row");
        let primary = cluster.processes.iter_mut().find(|it| it.node.term(PARTITION).is_some());
        primary.unwrap().node.append(PARTITION, batch);
        cluster.settle();
        cluster
    }

    fn disks(&self) -> Vec<Vec<Vec<u8>>> {
        self.processes.iter().map(|it| it.log.clone()).collect()
    }

    /// Starts a node, which greets all but those that are `down`.
    fn start_without(&mut self, rank: usize, release: u16, down: &[usize]) {
        self.start_alone(rank, release);
        for other in (0..self.processes.len()).filter(|it| *it != rank && !down.contains(it)) {
            let [own, theirs] = [rank, other].map(|it| self.processes[it].node.hello());
            self.processes[rank].node.on_hello(theirs).unwrap();
            self.processes[other].node.on_hello(own).unwrap();
        }
    }

    /// Stops all, and starts them in some order, with so many steps after each.
    fn start_in_turn(&mut self, order: &[usize], release: u16, steps: u32) {
        for (at, &rank) in order.iter().enumerate() {
            self.start_without(rank, release, &order[at + 1..]);
            self.run_without_all(&order[at + 1..], steps);
        }
    }

    fn copies_of_the_row(&self) -> usize {
        let placement = self.processes[0].node.placements()[PARTITION.index()];
        let is_replica = |node| placement.primary == node || placement.backup == Some(node);
        let replicas = self.processes.iter().filter(|it| is_replica(it.node.me().node));
        let rows = replicas.filter_map(|it| it.node.rows(PARTITION));
        rows.filter(|rows| rows.get(SPACE, b"key").is_some()).count()
    }

    fn check_whole_at(&mut self, version: u16) {
        self.settle();
        assert_eq!(self.versions(), vec![version; self.processes.len()]);
        assert_eq!(self.copies_of_the_row(), self.processes.len().min(2));
    }
}

#[test]
fn a_stopped_cluster_of_any_version_is_raised_to_the_oldest_that_a_release_runs_at() {
    for (old, new) in [(1, 3), (1, 4), (2, 4), (3, 4), (1, 9), (4, 9)] {
        for order in [&[0][..], &[1, 0], &[0, 1, 2], &[2, 0, 1], &[4, 2, 0, 3, 1]] {
            let mut cluster = Cluster::with_a_row(&vec![old; order.len()]);
            cluster.start_in_turn(order, new, 300);
            cluster.check_whole_at(new - 1);
            cluster.finalize(0).unwrap();
            cluster.check_whole_at(new);
        }
    }
}

#[test]
fn nothing_is_written_until_the_last_member_has_the_new_release() {
    let mut cluster = Cluster::with_a_row(&[2; 4]);
    let before = cluster.disks();
    for rank in 0..3 {
        cluster.start_without(rank, 4, &[1, 2, 3][rank..]);
    }
    cluster.run_without(3, 2000);
    assert!(cluster.disks()[..3] == before[..3]);
    assert_eq!(cluster.processes[0].node.awaited_for_raise(), ["3"]);
    cluster.finalize(0).unwrap_err();

    cluster.start_in_turn(&[0, 1, 2, 3], 2, 0);
    cluster.check_whole_at(2);
}

#[test]
fn a_raise_goes_on_after_a_crash_at_any_step() {
    for steps in 0..12 {
        for order in [[0, 1, 2], [2, 1, 0]] {
            let mut cluster = Cluster::with_a_row(&[1; 3]);
            let unsynced = cluster.processes[0].log.clone();
            cluster.start_in_turn(&[0, 1, 2], 4, 0);
            cluster.run_without(0, steps);
            cluster.processes[0].log = unsynced;
            cluster.start_in_turn(&order, 4, steps);
            cluster.start_in_turn(&order, 4, 100);
            cluster.check_whole_at(3);
        }
    }
}

#[test]
fn a_node_follows_a_member_that_has_been_greeted_by_all() {
    let mut cluster = Cluster::with_a_row(&[2; 3]);
    cluster.start_alone(0, 4);
    cluster.start_alone(1, 4);
    cluster.start(2, 4).unwrap();
    cluster.check_whole_at(3);
}

#[test]
fn a_rolling_upgrade_across_releases_is_refused_and_changes_nothing() {
    // The others may have a release that could run at version 3, but has not been finalized.
    for others in [2, 3] {
        let mut cluster = Cluster::with_a_row(&[2; 3]);
        cluster.start_in_turn(&[0, 1, 2], others, 0);
        cluster.settle();
        let before = cluster.disks();
        cluster.start(0, 4).unwrap_err();
        assert_eq!(cluster.processes[0].node.running_predecessor().unwrap().name, "1");
        cluster.run_without_all(&[], 2000);
        assert!(cluster.disks()[0] == before[0]);

        cluster.start(0, others).unwrap();
        cluster.check_whole_at(2);
    }
}

#[test]
fn a_member_with_an_empty_disk_is_as_good_as_any() {
    for empty in 0..3 {
        let mut cluster = Cluster::with_a_row(&[2; 3]);
        cluster.processes[empty].log.clear();
        cluster.start_in_turn(&[empty, (empty + 1) % 3, (empty + 2) % 3], 4, 300);
        cluster.check_whole_at(3);
    }
}

#[test]
fn a_raise_waits_for_neither_a_drained_member_nor_a_forgotten_one() {
    let mut cluster = Cluster::with_a_row(&[2; 5]);
    let [dead, drained] = [3, 4].map(|rank| cluster.processes[rank].node.me().node);
    cluster.processes[4].node.set_member_state(drained, MemberState::Draining).unwrap();
    cluster.settle();
    for rank in 0..3 {
        cluster.start_without(rank, 4, &[1, 2, 3, 4][rank..]);
    }
    cluster.run_without_all(&[3, 4], 300);
    for process in &mut cluster.processes[..3] {
        assert_eq!(process.node.awaited_for_raise(), ["3"]);
        process.node.set_member_state(dead, MemberState::Lost).unwrap();
    }
    cluster.run_without_all(&[3, 4], 2000);
    cluster.processes.truncate(3);
    assert_eq!((cluster.versions(), cluster.copies_of_the_row()), (vec![3; 3], 2));
}

/// Releases before 0.3 drew all of an incarnation anew, which now shows that a disk was emptied.
fn restarted_by_an_old_release() -> Cluster {
    let mut cluster = Cluster::with_a_row(&[2; 3]);
    for rank in 0..3 {
        let start = Incarnation(0xab_cdef_1230 + rank as u64);
        cluster.start_with(rank, 2, |config| Config { incarnation: start, ..config });
    }
    cluster.take_turns();
    for process in &mut cluster.processes {
        let linked = process.node.me().incarnation;
        let [linked, fresh] =
            [linked, Incarnation(linked.0 | 1 << 60)].map(|it| postcard::to_stdvec(&it).unwrap());
        let write = process.log.iter_mut().rfind(|write| write.len() > 2).unwrap();
        let at = write.windows(linked.len()).position(|it| it == linked).unwrap();
        write.splice(at..at + linked.len(), fresh);
    }

    // They raise the version with a checkpoint due.
    for rank in 0..3 {
        cluster.start_with(rank, 4, |config| Config { checkpoint_bytes: 1, ..config });
    }
    for hello in Vec::from_iter(cluster.processes.iter().map(|it| it.node.hello())) {
        cluster.processes.iter_mut().for_each(|it| it.node.on_hello(hello.clone()).unwrap());
    }
    cluster
}

#[test]
fn a_crash_after_only_some_partitions_have_recovered_leaves_none_refused() {
    let mut cluster = restarted_by_an_old_release();
    for step in 0..1000 {
        for (from, packet) in cluster.take_turns() {
            // A message about partition 3, whose topic is a recovery's query.
            if !packet.bytes.windows(3).any(|it| it == [6, 3, 17]) {
                cluster.deliver(from, &packet);
            }
        }
        for (rank, partition) in (0..9).map(|it| (it / 3, PartitionId(it as u32 % 3))) {
            let (node, mut batch) = (&mut cluster.processes[rank].node, Batch::new());
            if step == 500 && node.term(partition).is_some() {
                // Enough to make a checkpoint overdue.
                (0..500).for_each(|_| batch.put(SPACE, b"filler", &[0; 10_000]));
                node.append(partition, batch);
            }
        }
    }
    assert!(cluster.processes.iter().all(|it| it.node.term(PartitionId(3)).is_none()));
    cluster.start_in_turn(&[0, 1, 2], 4, 0);
    cluster.check_whole_at(3);
}

#[test]
fn nodes_that_an_old_release_had_restarted_do_not_pass_for_emptied() {
    let mut cluster = restarted_by_an_old_release();
    // They crash before any recovery.
    cluster.run_without_all(&[0, 1, 2], 300);
    assert_eq!(cluster.versions(), [3; 3]);

    cluster.start_in_turn(&[0, 1, 2], 4, 0);
    cluster.check_whole_at(3);
}

#[test]
fn a_node_that_has_missed_a_new_member_waits_for_it_too() {
    for is_forgotten in [false, true] {
        let mut cluster = Cluster::with_a_row(&[5; 3]);
        cluster.start_without(3, 5, &[2]);
        cluster.run_without(2, 4000);
        let before = cluster.disks();
        for rank in 0..3 {
            cluster.start_without(rank, 7, &[1, 2, 3][rank..]);
        }
        cluster.run_without(3, 2000);
        assert!(cluster.disks()[..3] == before[..3], "a node has raised the version");
        assert_eq!(cluster.processes[2].node.awaited_for_raise(), ["3"]);

        if is_forgotten {
            let lost = cluster.id(3);
            for rank in 0..2 {
                cluster.processes[rank].node.set_member_state(lost, MemberState::Lost).unwrap();
            }
            cluster.run_without(3, 200);
            assert_eq!(cluster.versions()[..3], [6; 3]);
        } else {
            cluster.start(3, 7).unwrap();
            cluster.check_whole_at(6);
        }
    }
}
