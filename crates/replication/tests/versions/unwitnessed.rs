//! Disks from a time when no third machine knew how far their logs had got.

use std::time::Duration;

use shardline_replication::{Config, CopyState, Marks, MemberState, PartitionId};
use shardline_store::Batch;

use super::{Cluster, USUAL};

const PARTITION: PartitionId = PartitionId(0);

impl Cluster {
    /// Three nodes, of which the last has been away for 15 s.
    fn without_third(state: MemberState) -> Cluster {
        let mut cluster = Cluster::of(&[USUAL; 3]);
        let third = cluster.processes[2].node.me().node;
        cluster.processes[2].node.set_member_state(third, state).unwrap();
        cluster.settle();
        cluster.run_without(2, 3000);
        cluster
    }

    fn marks(&self, rank: usize) -> Marks {
        self.processes[rank].node.marks()
    }

    /// Starts the first so many nodes again.
    fn start_marked(&mut self, marks: &[Marks]) {
        for (rank, marks) in marks.iter().enumerate() {
            self.start_with(rank, USUAL, |config| Config { marks: marks.clone(), ..config });
        }
    }

    /// The first node sees the second's process end, while the third is away.
    fn see_second_end(&mut self) {
        let second = self.processes[1].node.me().node;
        self.run_without_all(&[1, 2], 4);
        self.processes[0].node.on_vacant_address(second);
        (0..2).for_each(|_| self.processes[0].node.link_broken(second));
        self.run_without_all(&[1, 2], 60);
    }

    fn served_partitions(&self) -> usize {
        let copies = self.processes.iter().flat_map(|it| it.node.status().copies);
        copies.filter(|copy| copy.state == CopyState::Primary).count()
    }

    fn served_soon(&mut self) -> usize {
        self.run(Duration::from_secs(10));
        self.served_partitions()
    }
}

#[test]
fn two_disks_from_a_time_without_a_witness_are_refused_until_one_is_vouched_for() {
    for state in [MemberState::Active, MemberState::Draining] {
        let mut cluster = Cluster::without_third(state);
        cluster.start_marked(&[cluster.marks(0), cluster.marks(1), Marks::default()]);
        assert_eq!(cluster.served_soon(), 0, "{state:?}");
        cluster.processes[0].node.vouch_for_disk();
        assert_eq!(cluster.served_soon(), 4);
        assert_eq!(cluster.marks(1), Marks::default());
        assert_eq!(cluster.processes[1].node.status().directory_digest, None);
        cluster.processes[1].node.on_marks_written(Marks::default());
        cluster.settle();
    }
}

/// The cut may end just before the mark is due, and the node hear of that only afterwards.
#[test]
fn a_node_that_is_about_to_mark_its_disk_does_not_count_as_whole() {
    let mut cluster = Cluster::of(&[USUAL; 3]);
    let [primary, backup] = cluster.primary_and_backup();
    let mut was_whole = true;
    while cluster.marks(backup) == Marks::default() {
        was_whole = cluster.processes[backup].node.status().directory_digest.is_some();
        cluster.run_without(3 - primary - backup, 20);
    }
    assert!(!was_whole);
    cluster.settle();
}

#[test]
fn a_restart_beside_a_drained_machine_leaves_no_gap_in_the_marks() {
    let mut cluster = Cluster::without_third(MemberState::Draining);
    cluster.start_marked(&[cluster.processes[0].node.last_marks()]);
    for _ in 0..1000 {
        cluster.run_without(2, 1);
        assert_eq!([0, 1].map(|rank| cluster.marks(rank).unwitnessed.len()), [4, 4]);
    }
    assert_eq!(cluster.served_partitions(), 4);
}

#[test]
fn both_replicas_are_marked_if_the_arbiter_answers_pings_but_takes_no_reports() {
    let mut cluster = Cluster::of(&[USUAL; 3]);
    let [primary, backup] = cluster.primary_and_backup();
    let arbiter = cluster.processes[3 - primary - backup].node.me().node;
    cluster.processes[primary].node.append(PARTITION, Batch::new());
    for _ in 0..400 {
        for (from, packet) in cluster.take_turns() {
            // A message about partition 0, whose topic is a report.
            if packet.to != arbiter || !packet.bytes.windows(3).any(|it| it == [6, 0, 7]) {
                cluster.deliver(from, &packet);
            }
        }
    }
    for rank in [primary, backup] {
        assert_eq!(cluster.marks(rank).unwitnessed, [PARTITION].into());
    }
    cluster.settle();
    assert!((0..3).all(|rank| cluster.marks(rank) == Marks::default()));
}

#[test]
fn a_node_that_ends_in_good_order_needs_no_operator() {
    let mut cluster = Cluster::without_third(MemberState::Active);
    cluster.start_marked(&[cluster.processes[0].node.last_marks(), cluster.marks(1)]);
    cluster.run_without(2, 2000);
    assert_eq!(cluster.served_partitions(), 0);
    assert_eq!(cluster.served_soon(), 4);
}

#[test]
fn nor_does_one_that_has_seen_its_partner_end() {
    let mut cluster = Cluster::without_third(MemberState::Active);
    let killed = cluster.marks(1);
    cluster.see_second_end();
    cluster.start_marked(&[cluster.marks(0), killed, Marks::default()]);
    assert_eq!(cluster.served_soon(), 4);
}

#[test]
fn a_node_that_was_wrong_about_its_partners_end_commits_only_with_a_witness() {
    let mut cluster = Cluster::without_third(MemberState::Active);
    cluster.see_second_end();
    let writes = [0, 1, 2, 3].map(PartitionId).map(|partition| {
        let rank = (0..2).find(|&it| cluster.processes[it].node.term(partition).is_some()).unwrap();
        (partition, rank, cluster.processes[rank].node.append(partition, Batch::new()))
    });
    assert!((0..2).all(|rank| writes.iter().any(|it| it.1 == rank)), "it has both roles");
    cluster.run_without(2, 1000);
    for (partition, rank, write) in writes {
        assert!(!cluster.processes[rank].node.has_passed(partition, write));
    }
    cluster.settle();
}

#[test]
fn a_partner_that_was_only_silent_goes_on_and_is_marked_throughout() {
    let mut cluster = Cluster::without_third(MemberState::Active);
    cluster.run_without_all(&[1, 2], 1000);
    assert_eq!([0, 1].map(|rank| cluster.marks(rank).unwitnessed.len()), [4, 4]);
    let [primary, _] = cluster.primary_and_backup();
    let write = cluster.processes[primary].node.append(PARTITION, Batch::new());
    cluster.run_without(2, 200);
    assert!(cluster.processes[primary].node.has_passed(PARTITION, write));
}

#[test]
fn the_last_to_end_beside_a_drained_machine_goes_on_only_with_that_one() {
    for is_forgotten in [false, true] {
        let mut cluster = Cluster::without_third(MemberState::Draining);
        let third = cluster.processes[2].node.me().node;
        let first_to_end = cluster.processes[1].node.last_marks();
        cluster.see_second_end();
        cluster.start_marked(&[cluster.processes[0].node.last_marks(), first_to_end]);
        cluster.run_without(2, 2000);
        assert_eq!(cluster.served_partitions(), 0);
        let state = cluster.processes[0].node.status().copies.remove(0).state;
        assert!(matches!(state, CopyState::Stalled { missing } if missing.contains(&third)));
        if is_forgotten {
            cluster.processes[0].node.set_member_state(third, MemberState::Lost).unwrap();
            cluster.processes[1].node.set_member_state(third, MemberState::Lost).unwrap();
            cluster.run_without(2, 2000);
            assert_eq!(cluster.served_partitions(), 4);
        } else {
            cluster.start(2, USUAL).unwrap();
            assert_eq!(cluster.served_soon(), 4);
        }
    }
}

#[test]
fn nodes_that_were_all_cut_off_before_a_power_cut_need_no_operator() {
    let mut cluster = Cluster::of(&[USUAL; 3]);
    cluster.run_without_all(&[0, 1, 2], 1000);
    cluster.start_marked(&[0, 1, 2].map(|rank| cluster.marks(rank)));
    assert_eq!(cluster.served_soon(), 4);
}

#[test]
fn marks_lapse_once_an_earlier_release_has_recovered_their_partitions() {
    for has_recovered in [true, false] {
        let mut cluster = Cluster::of(&[4; 3]);
        (0..3).for_each(|rank| cluster.start_alone(rank, 5));
        cluster.settle();
        cluster.run_without(2, 3000);
        let marks = [0, 1, 2].map(|rank| cluster.marks(rank));
        (0..3).for_each(|rank| cluster.start_alone(rank, 4));
        cluster.run_without_all(if has_recovered { &[] } else { &[2] }, 2000);
        for (rank, marks) in marks.iter().enumerate() {
            cluster.start_with(rank, 5, |config| Config { marks: marks.clone(), ..config });
        }
        assert_eq!(cluster.served_soon(), if has_recovered { 4 } else { 0 });
    }
}

#[test]
fn a_restarted_node_whose_only_partner_is_forgotten_waits_until_it_is_vouched_for() {
    for has_restarted in [false, true] {
        let mut cluster = Cluster::of(&[USUAL; 2]);
        if has_restarted {
            cluster.start_alone(0, USUAL);
        }
        let partner = cluster.processes[1].node.me().node;
        cluster.processes[0].node.set_member_state(partner, MemberState::Lost).unwrap();
        let serves_soon = |cluster: &mut Cluster| {
            cluster.run_without(1, 2000);
            cluster.processes[0]
                .node
                .status()
                .copies
                .iter()
                .any(|it| it.state == CopyState::Primary)
        };
        assert_eq!(serves_soon(&mut cluster), !has_restarted);
        assert_eq!(cluster.marks(0).unwitnessed.is_empty(), !has_restarted);
        cluster.processes[0].node.vouch_for_disk();
        assert!(serves_soon(&mut cluster));
        assert_eq!(cluster.marks(0), Marks::default());
    }
}

#[test]
fn no_disk_needs_vouching_for_once_the_forgotten_are_back() {
    let mut cluster = Cluster::of(&[USUAL; 2]);
    for rank in 0..2 {
        let partner = cluster.processes[1 - rank].node.me().node;
        cluster.start_alone(rank, USUAL);
        for state in [MemberState::Lost, MemberState::Active] {
            cluster.processes[rank].node.set_member_state(partner, state).unwrap();
            cluster.run_without(1, 100);
        }
    }
    assert_eq!(cluster.served_soon(), 4);
    assert!((0..2).all(|rank| cluster.marks(rank) == Marks::default()));
}

#[test]
fn either_replica_waits_to_learn_whether_a_broken_connection_was_its_partners_end() {
    for (last, first) in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::without_third(MemberState::Draining);
        let partner = cluster.processes[first].node.me().node;
        cluster.run_without_all(&[first, 2], 1);
        cluster.processes[last].node.link_broken(partner);
        cluster.run_without_all(&[first, 2], 2);
        let node = &cluster.processes[last].node;
        assert!(node.should_end_last());
        assert_eq!(node.last_marks().unwitnessed.len(), 4);
    }
}

#[test]
fn either_replica_waits_for_a_partner_that_has_announced_its_end() {
    for (last, first) in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::without_third(MemberState::Draining);
        cluster.processes[first].node.announce_end();
        cluster.run_without(2, 50);
        let node = &cluster.processes[last].node;
        assert!(node.should_end_last());
        assert_eq!(node.last_marks().unwitnessed.len(), 4);
    }
}

/// The simulator's seed 805973152508 came upon this.
#[test]
fn a_time_in_which_nothing_could_commit_does_not_count_towards_a_mark() {
    let mut cluster = Cluster::of(&[USUAL; 3]);
    cluster.run_without_all(&[0, 1, 2], 400);
    cluster.run_without(2, 60);
    assert_eq!([0, 1].map(|rank| cluster.marks(rank)), [Marks::default(), Marks::default()]);
    cluster.run_without(2, 140);
    assert!([0, 1].into_iter().all(|rank| !cluster.marks(rank).unwitnessed.is_empty()));
}

/// This is why the absent node stays the arbiter, though a crash then waits for its return.
#[test]
fn nodes_that_crash_in_turn_during_a_planned_restart_need_no_operator() {
    let mut cluster = Cluster::filled_by(6, 3);
    cluster.processes[2].node.plan_restart(Duration::from_secs(300)).unwrap();
    cluster.run(Duration::from_secs(2));
    cluster.run_without(2, 600);
    let crashed = cluster.marks(1);
    cluster.see_second_end();
    for (rank, marks) in [cluster.marks(0), crashed, Marks::default()].into_iter().enumerate() {
        cluster.start_with(rank, 6, |config| Config { marks: marks.clone(), ..config });
    }
    assert_eq!(cluster.served_soon(), 12);
}
