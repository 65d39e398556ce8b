//! `forget --accept-data-loss`, in earnest and in a rehearsal on snapshots of whole disks.

use std::time::Duration;

use shardline_replication::{CopyState, Incarnation, MemberState};

use super::Cluster;
use super::rehearsals::{PARTITION, RELEASE, SPACE};

/// Ten seconds.
const STEPS: u32 = 2000;

impl Cluster {
    fn others(&self, ranks: &[usize]) -> Vec<usize> {
        (0..self.processes.len()).filter(|rank| !ranks.contains(rank)).collect()
    }

    fn give_up(&mut self, lost: &[usize], told: &[usize]) {
        self.forget(lost, told, MemberState::LostWithData);
    }

    fn forget(&mut self, lost: &[usize], told: &[usize], state: MemberState) {
        for (&lost, &told) in lost.iter().flat_map(|lost| told.iter().map(move |it| (lost, it))) {
            let id = self.processes[lost].node.me().node;
            self.processes[told].node.set_member_state(id, state).unwrap();
        }
    }

    fn value_at(&self, rank: usize) -> Option<&[u8]> {
        self.processes[rank].node.rows(PARTITION)?.get(SPACE, b"key")
    }

    fn is_served_by(&self, ranks: &[usize]) -> bool {
        let mut copies = ranks.iter().flat_map(|&rank| self.processes[rank].node.status().copies);
        copies.any(|copy| copy.partition == PARTITION && copy.state == CopyState::Primary)
    }

    fn assert_cured_by_emptying(&mut self, stray: usize) {
        self.processes[stray].log.clear();
        self.start_from(self.logs());
        self.start(stray, RELEASE).unwrap();
        self.settle();
        for rank in self.primary_and_backup() {
            assert_eq!(self.value_at(rank), Some(&b"real"[..]), "the stray was {stray}");
        }
    }
}

/// The rehearsal is stopped after the order, at each step of its recoveries, or after them.
#[test]
fn a_rehearsed_loss_empties_nothing_in_an_outage() {
    for (nodes, stray) in [3, 5].into_iter().flat_map(|it| (0..it).map(move |rank| (it, rank))) {
        for steps in [1, 30, 60, 120, 140, 150, 160, 180, STEPS] {
            let mut cluster = Cluster::of(&vec![RELEASE; nodes]);
            let mut logs = cluster.begin_rehearsal();
            let lost = [(stray + 1) % nodes, (stray + 2) % nodes];
            cluster.give_up(&lost, &cluster.others(&lost));
            cluster.run_without_all(&lost, steps);
            logs[stray] = cluster.logs().swap_remove(stray);

            cluster.start_from(logs);
            cluster.run_without_all(&lost, if nodes > 3 { STEPS } else { 0 });
            cluster.run(Duration::from_secs(5));
            cluster.assert_cured_by_emptying(stray);
        }
    }
}

#[test]
fn a_rehearsal_that_serves_empties_no_node_that_serves() {
    for stray in 0..3 {
        let mut cluster = Cluster::of(&[RELEASE; 3]);
        let logs = cluster.begin_rehearsal();
        let others = cluster.others(&[stray]);
        cluster.give_up(&others, &[stray]);
        cluster.run_without_all(&others, STEPS);
        let rehearsed = cluster.logs().swap_remove(stray);

        cluster.start_from(logs);
        cluster.settle();
        cluster.processes[stray].log = rehearsed;
        cluster.start_alone(stray, RELEASE);
        cluster.run_without(stray, STEPS);
        assert!(cluster.is_served_by(&[stray]));
        cluster.run(Duration::from_secs(60));
        cluster.assert_cured_by_emptying(stray);
    }
}

#[test]
fn a_node_that_was_given_up_stops_and_keeps_its_rows() {
    for has_restarted in [true, false] {
        let mut cluster = Cluster::of(&[RELEASE; 5]);
        cluster.write(b"real", 1);
        let lost = cluster.primary_and_backup();
        cluster.give_up(&lost, &cluster.others(&lost));
        cluster.run_without_all(&lost, STEPS);
        assert!(cluster.is_served_by(&cluster.others(&lost)));

        if has_restarted {
            cluster.start(lost[0], RELEASE).unwrap();
        }
        cluster.run_without(lost[1], 6 * STEPS);
        assert_eq!(cluster.outvoted(), [lost[0]]);
        assert!(cluster.processes[lost[0]].node.is_left_behind());
        assert_eq!(cluster.value_at(lost[0]), Some(&b"real"[..]));

        for rank in lost {
            cluster.processes[rank].log.clear();
            cluster.start(rank, RELEASE).unwrap();
        }
        cluster.settle();
    }
}

#[test]
fn the_order_lasts_as_long_as_some_node_that_has_it_runs() {
    let mut cluster = Cluster::of(&[RELEASE; 5]);
    cluster.write(b"real", 1);
    let lost = cluster.primary_and_backup();
    let kept = cluster.others(&lost);
    cluster.give_up(&lost, &kept);
    cluster.run_without_all(&lost, 1);
    cluster.start_from(cluster.logs());
    cluster.run_without_all(&lost, STEPS);
    assert!(!cluster.is_served_by(&kept));

    let logs = cluster.logs();
    for &told in &kept {
        cluster.start_from(logs.clone());
        cluster.give_up(&lost, &[told]);
        cluster.run_without_all(&lost, STEPS);
        assert!(cluster.is_served_by(&kept), "{told} was told");
        assert_eq!(cluster.outvoted(), []);
    }
}

/// Its last epochs are chosen, but not yet fully replicated.
#[test]
fn a_rehearsal_that_ends_within_a_recovery_overwrites_nothing() {
    for state in [MemberState::Lost, MemberState::LostWithData] {
        for (stray, steps) in (0..3).flat_map(|rank| (35..75).map(move |steps| (rank, steps))) {
            let mut cluster = Cluster::of(&[RELEASE; 3]);
            let mut logs = cluster.begin_rehearsal();
            let lost = [(stray + 1) % 3];
            cluster.forget(&lost, &cluster.others(&lost), state);
            cluster.run_without_all(&lost, steps);
            logs[stray] = cluster.logs().swap_remove(stray);

            cluster.start_from(logs);
            cluster.run(Duration::from_secs(5));
            assert!(
                !cluster.outvoted().contains(&((stray + 2) % 3)),
                "{state:?}, {stray}, {steps}"
            );
            if state == MemberState::Lost {
                cluster.assert_cured_by_emptying(stray);
            }
        }
    }
}

#[test]
fn running_nodes_that_return_as_their_loss_is_carried_out_keep_their_rows() {
    for steps in (0..200).step_by(5) {
        let mut cluster = Cluster::of(&[RELEASE; 5]);
        cluster.write(b"real", 1);
        let lost = cluster.primary_and_backup();
        cluster.give_up(&lost, &cluster.others(&lost));
        cluster.run_without_all(&lost, steps);
        for _ in 0..4 * STEPS {
            cluster.run_without_all(&cluster.outvoted(), 1);
        }
        assert!((0..5).any(|rank| cluster.value_at(rank) == Some(b"real")), "after {steps} steps");
        assert!(cluster.outvoted().iter().all(|rank| lost.contains(rank)), "after {steps} steps");
    }
}

#[test]
fn an_emptied_node_that_misses_the_order_keeps_running() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    let [primary, emptied] = cluster.primary_and_backup();
    let lost = [emptied, 3 - primary - emptied];
    // The primary goes on telling the others of a record that its arbiter has not witnessed.
    cluster.processes[primary].node.append(PARTITION, shardline_store::Batch::new());
    cluster.run_without(lost[1], 5);
    cluster.processes[emptied].log.clear();
    cluster.start(emptied, RELEASE).unwrap();
    cluster.run_without(lost[1], 400);
    cluster.give_up(&lost, &[primary]);
    cluster.run_without_all(&lost, STEPS);
    cluster.run_without(lost[1], STEPS);
    assert_eq!(cluster.outvoted(), []);
    assert!(cluster.is_served_by(&[primary]));
}

#[test]
fn emptied_nodes_that_return_right_after_the_order_do_not_undo_it() {
    for steps in [0, 5, 20] {
        let mut cluster = Cluster::of(&[RELEASE; 3]);
        let lost = cluster.primary_and_backup();
        cluster.run_without_all(&lost, 400);
        cluster.give_up(&lost, &cluster.others(&lost));
        cluster.run_without_all(&lost, steps);
        for rank in lost {
            cluster.processes[rank].log.clear();
            cluster.starts += 1 << Incarnation::START_BITS;
            cluster.start(rank, RELEASE).unwrap();
        }
        cluster.settle();
        assert_eq!(cluster.outvoted(), []);
    }
}

#[test]
fn only_the_cluster_that_knew_a_nodes_earlier_log_can_outlive_it() {
    let mut cluster = Cluster::of(&[RELEASE; 2]);
    cluster.start(2, RELEASE).unwrap();
    cluster.settle();
    cluster.processes[1].log.clear();
    cluster.starts += 1 << Incarnation::START_BITS;
    cluster.start(1, RELEASE).unwrap();
    cluster.settle();
    let outlived = [0, 1, 2].map(|it| cluster.processes[it].node.has_outlived_earlier_logs());
    assert_eq!(outlived, [false, true, false]);
}

/// Checkpoints have trimmed away the sign that they began empty.
#[test]
fn emptied_nodes_follow_an_order_however_often_they_have_restarted() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    let lost = cluster.primary_and_backup();
    for rank in lost {
        cluster.processes[rank].log.clear();
        cluster.starts += 1 << Incarnation::START_BITS;
        cluster.start(rank, RELEASE).unwrap();
    }
    for _ in 0..10 {
        cluster.run(Duration::from_secs(2));
        cluster.start_from(cluster.logs());
    }
    cluster.give_up(&lost, &cluster.others(&lost));
    cluster.run(Duration::from_secs(10));
    assert!(cluster.is_served_by(&[0, 1, 2]));
    assert_eq!(cluster.outvoted(), []);
}

impl Cluster {
    /// One replica is away for a restart, and the other commits beside a new backup and then loses its disk.
    /// Returns the ranks of those two. So the rows are on the first, and the commit is on the new backup.
    fn with_rows_and_log_apart() -> (Cluster, [usize; 2]) {
        let mut cluster = Cluster::of(&[RELEASE; 4]);
        cluster.write(&[0; 4000], 1);
        let [emptied, away] = cluster.primary_and_backup();
        cluster.processes[away].node.plan_restart(Duration::from_secs(300)).unwrap();
        cluster.run(Duration::from_secs(2));
        cluster.write(b"real", 1);
        cluster.processes[emptied].log.clear();
        cluster.starts += 1 << Incarnation::START_BITS;
        cluster.start(emptied, RELEASE).unwrap();
        cluster.run_without(away, STEPS);
        (cluster, [away, emptied])
    }

    /// For each node that reports the partition as stalled, whom it waits for.
    fn awaited_by(&self, ranks: &[usize]) -> Vec<Vec<usize>> {
        let copies = ranks.iter().flat_map(|&rank| self.processes[rank].node.status().copies);
        let awaited =
            copies.filter(|it| it.partition == PARTITION).filter_map(|it| match it.state {
                CopyState::Stalled { missing } => Some(missing),
                _ => None,
            });
        awaited.map(|it| it.into_iter().map(|node| self.rank_of(node)).collect()).collect()
    }
}

#[test]
fn a_log_that_waits_for_its_rows_names_the_node_that_has_them() {
    let (mut cluster, [away, _]) = Cluster::with_rows_and_log_apart();
    let mut named = 0;
    for _ in 0..STEPS {
        let awaited = cluster.awaited_by(&cluster.others(&[away]));
        assert!(awaited.iter().all(|it| !it.is_empty()), "no good replica is left: {awaited:?}");
        named += u32::from(awaited.contains(&vec![away]));
        cluster.run_without(away, 1);
    }
    // Each attempt begins by asking the others again.
    assert!(named > STEPS * 9 / 10, "{named}");
}

#[test]
fn an_accepted_loss_keeps_a_log_however_long_its_rows_take() {
    let (mut cluster, [away, emptied]) = Cluster::with_rows_and_log_apart();
    cluster.give_up(&[emptied], &cluster.others(&[away]));
    cluster.start(away, RELEASE).unwrap();
    let sender = cluster.id(away);
    cluster.run_losing(STEPS, |from, packet| from == sender && packet.bytes.len() > 512);
    cluster.run(Duration::from_secs(20));
    let primary = (0..4).find(|&rank| cluster.is_served_by(&[rank])).unwrap();
    assert_eq!(cluster.value_at(primary), Some(&b"real"[..]));
}

#[test]
fn a_log_whose_rows_are_all_gone_is_reported_and_can_be_given_up() {
    let (mut cluster, [away, emptied]) = Cluster::with_rows_and_log_apart();
    cluster.processes[away].log.clear();
    cluster.starts += 1 << Incarnation::START_BITS;
    cluster.start(away, RELEASE).unwrap();
    cluster.run(Duration::from_secs(10));
    assert!(cluster.awaited_by(&[0, 1, 2, 3]).contains(&vec![]));
    cluster.give_up(&[emptied, away], &cluster.others(&[emptied, away]));
    cluster.run_without_all(&[emptied, away], STEPS);
    assert!(cluster.is_served_by(&cluster.others(&[emptied, away])));
}
