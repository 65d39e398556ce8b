//! Rehearsals on snapshots of whole disks, which cannot tell that they are copies.

use std::time::Duration;

use shardline_replication::{ClusterVersion, Config, MemberState, PartitionId, Stance, upholds};
use shardline_store::{Batch, Space};

use super::{Cluster, GOSSIP};

pub const RELEASE: u16 = ClusterVersion::LATEST.0;
pub const PARTITION: PartitionId = PartitionId(0);
pub const SPACE: Space = Space(100);

pub type Log = Vec<Vec<u8>>;

impl Cluster {
    pub fn logs(&self) -> Vec<Log> {
        self.processes.iter().map(|it| it.log.clone()).collect()
    }

    /// With so small a log that checkpoints go on all the time.
    pub fn start_from(&mut self, logs: Vec<Log>) {
        for (rank, log) in logs.into_iter().enumerate() {
            self.processes[rank].log = log;
            self.start_with(rank, RELEASE, |config| Config { checkpoint_bytes: 5000, ..config });
        }
    }

    fn restart_all(&mut self, times: usize) {
        for _ in 0..times {
            self.start_from(self.logs());
            self.settle();
        }
    }

    pub fn write(&mut self, value: &[u8], times: usize) {
        for _ in 0..times {
            let (mut batch, primary) = (Batch::new(), self.primary_and_backup()[0]);
            batch.put(SPACE, b"key", value);
            self.processes[primary].node.append(PARTITION, batch);
        }
        self.run(Duration::from_secs(1));
    }

    pub fn outvoted(&self) -> Vec<usize> {
        let ranks = 0..self.processes.len();
        ranks.filter(|&rank| self.processes[rank].node.is_from_another_history()).collect()
    }
}

/// The rehearsal has higher, equal or lower epochs than the original, and always more records.
#[test]
fn a_disk_from_a_rehearsal_overwrites_nothing_in_an_outage() {
    for (nodes, real_starts, rehearsed_starts) in
        [(2, 1, 3), (3, 0, 1), (3, 1, 1), (3, 1, 4), (3, 4, 1), (6, 0, 2), (6, 1, 2)]
    {
        for stray in 0..nodes {
            let mut cluster = Cluster::of(&vec![RELEASE; nodes]);
            let snapshots = cluster.logs();
            cluster.restart_all(real_starts);
            cluster.write(b"real", 1);
            let mut logs = cluster.logs();

            cluster.start_from(snapshots);
            cluster.settle();
            cluster.write(b"rehearsed", 20);
            cluster.restart_all(rehearsed_starts - 1);
            logs[stray] = cluster.logs().swap_remove(stray);

            cluster.start_from(logs);
            cluster.run(Duration::from_secs(5));
            // Too few nodes may know better.
            let may_wait = nodes == 2 || nodes > 3 && real_starts == 0;
            let outvoted = cluster.outvoted();
            assert!(outvoted == [stray] || outvoted.is_empty() && may_wait, "{stray} of {nodes}");

            cluster.processes[stray].log.clear();
            cluster.start(stray, RELEASE).unwrap();
            cluster.settle();
            for rank in cluster.primary_and_backup() {
                let rows = cluster.processes[rank].node.rows(PARTITION).unwrap();
                assert_eq!(rows.get(SPACE, b"key"), Some(&b"real"[..]), "{stray} of {nodes}");
            }
        }
    }
}

#[test]
fn an_empty_node_does_not_pass_a_rehearsal_on() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    let snapshots = cluster.logs();
    cluster.write(b"real", 1);
    let ([real, stray], mut logs) = (cluster.primary_and_backup(), cluster.logs());
    cluster.start_from(snapshots);
    cluster.settle();
    cluster.restart_all(2);
    logs[stray] = cluster.logs().swap_remove(stray);
    logs[3 - real - stray].clear();

    cluster.start_from(logs);
    cluster.run_without(real, 600);
    cluster.run(Duration::from_secs(5));
    assert!(!cluster.outvoted().contains(&real));
    let rows = cluster.processes.iter().filter_map(|it| it.node.rows(PARTITION));
    assert!(rows.into_iter().any(|rows| rows.get(SPACE, b"key").is_some()));
    assert_eq!(cluster.processes[3 - real - stray].node.hello().cluster, None);
}

#[test]
fn an_old_disk_is_not_taken_for_one() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    let mut earlier = Vec::new();
    for round in 0..9 {
        cluster.write(b"real", 1);
        earlier.push(cluster.logs());
        let mut logs = cluster.logs();
        logs[round % 3] = earlier[round / 2][round % 3].clone();
        cluster.start_from(logs);
        cluster.settle();
        assert_eq!(cluster.outvoted(), []);
    }
}

impl Cluster {
    /// Writes a row after the snapshots, and returns the disks that have it. Then runs on the snapshots.
    pub fn begin_rehearsal(&mut self) -> Vec<Log> {
        let snapshots = self.logs();
        self.write(b"real", 1);
        let real = self.logs();
        self.start_from(snapshots);
        real
    }

    fn epoch_at(&self, rank: usize) -> u64 {
        self.processes[rank].node.route(PARTITION).number.0
    }

    fn assert_stops_among(&mut self, mut real: Vec<Log>, stray: usize) {
        real[stray] = self.logs().swap_remove(stray);
        self.start_from(real);
        self.run(Duration::from_secs(5));
        assert_eq!(self.outvoted(), [stray]);
    }
}

/// The rehearsal ends as its primary logs the first record.
#[test]
fn an_epoch_that_was_only_chosen_gives_its_rehearsal_away() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    let [stray, _] = cluster.primary_and_backup();
    let (before, real) = (cluster.epoch_at(stray), cluster.begin_rehearsal());
    while cluster.epoch_at(stray) == before {
        for (from, packet) in cluster.take_turns() {
            // No other partition hears a recovery's query.
            let is_other_query = |it: &[u8]| matches!(it, [6, 1..4, 17]);
            if !packet.bytes.windows(3).any(is_other_query) {
                cluster.deliver(from, &packet);
            }
        }
    }
    cluster.run_without(stray, 2);
    cluster.assert_stops_among(real, stray);
}

/// Its node hears nothing between its promise and the next epoch, and can ask nothing afterwards.
#[test]
fn an_epoch_that_was_only_promised_gives_its_rehearsal_away() {
    let mut cluster = Cluster::of(&[RELEASE; 4]);
    let epoch = cluster.processes[0].node.route(PARTITION);
    let [primary, backup] = cluster.primary_and_backup();
    let lost = cluster.rank_of(epoch.arbiter.unwrap().node);
    let (stray, real) = (6 - primary - backup - lost, cluster.begin_rehearsal());
    let [lost_id, stray_id] = [lost, stray].map(|it| cluster.processes[it].node.me().node);
    for rank in [primary, backup, stray] {
        cluster.processes[rank].node.set_member_state(lost_id, MemberState::Lost).unwrap();
    }
    while cluster.epoch_at(primary) < 1000 {
        for (from, packet) in cluster.take_turns() {
            if ![from.node, packet.to].contains(&lost_id) && cluster.epoch_at(primary) < 1000 {
                cluster.deliver(from, &packet);
            }
        }
    }
    cluster.run_without_all(&[lost, stray], 50);
    let parting = cluster.epoch_at(primary);
    let shards = &mut cluster.processes[primary].node.shards;
    shards.iter_mut().for_each(|it| it.replication.renew_epoch(PARTITION));
    for _ in 0..50 {
        for (from, packet) in cluster.take_turns() {
            let is_deaf = packet.to == stray_id && cluster.epoch_at(primary) == parting;
            if ![lost_id, stray_id].contains(&from.node) && packet.to != lost_id && !is_deaf {
                cluster.deliver(from, &packet);
            }
        }
    }
    assert!(cluster.epoch_at(stray) > parting);
    cluster.assert_stops_among(real, stray);
}

#[test]
fn checkpoints_keep_the_epoch_that_gives_a_rehearsal_away() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    let snapshots = cluster.logs();
    cluster.write(b"real", 5);
    let mut logs = cluster.logs();

    cluster.start_from(snapshots);
    cluster.settle();
    for _ in 0..3 {
        cluster.restart_all(1);
        (0..10).for_each(|_| cluster.write(&[0; 1000], 20));
    }
    let stray = cluster.primary_and_backup()[0];
    logs[stray] = cluster.logs().swap_remove(stray);

    cluster.start_from(logs);
    cluster.run(Duration::from_secs(5));
    assert_eq!(cluster.outvoted(), [stray]);
}

/// That disk may be old.
#[test]
fn two_nodes_that_share_a_disk_deny_another_only_once() {
    let is_upheld =
        |disks: [(u8, u64); 2]| upholds(&0, &disks.map(|it| (it.0, it.1, Stance::Denies)));
    let pairs = [[(1, 7), (1, 7)], [(1, 7), (2, 7)], [(1, 7), (1, 8)]];
    assert_eq!(pairs.map(is_upheld), [true, false, false]);
}

/// The simulator's seeds 5571083032 and 805573072309 came upon this.
#[test]
fn two_good_disks_of_one_machine_keep_two_of_a_rehearsal_out() {
    let start_all = |cluster: &mut Cluster| {
        for rank in 0..4 {
            cluster.start_with(rank, RELEASE, |mut config| {
                (config.profile.machine, config.disk) = ((rank % 3).to_string(), rank as u64);
                config
            });
        }
        cluster.run(Duration::from_secs(20));
        cluster.processes.iter().any(|it| it.node.term(PARTITION).is_some())
    };
    let mut cluster = Cluster::of(&[RELEASE; 4]);
    assert!(start_all(&mut cluster));
    let real = cluster.logs();
    assert!(start_all(&mut cluster));
    cluster.write(b"rehearsed", 1);
    [0, 3].into_iter().for_each(|rank| cluster.processes[rank].log = real[rank].clone());
    assert!(!start_all(&mut cluster));
}

/// The original's logs list no starts, since they are from before cluster version 6.
#[test]
fn a_rehearsal_of_an_upgrade_overwrites_nothing() {
    // The second is an original that has the previous release, and has not been finalized.
    for (releases, stray) in
        [[5, 5], [5, 6]].into_iter().flat_map(|it| (0..3).map(move |n| (it, n)))
    {
        let mut cluster = Cluster::of(&[releases[0]; 3]);
        (0..3).for_each(|rank| cluster.start_alone(rank, releases[1]));
        cluster.settle();
        cluster.write(b"real", 1);
        let mut logs = cluster.logs();
        let upgrade = |cluster: &mut Cluster, logs| {
            cluster.start_from(logs);
            for hello in Vec::from_iter(cluster.processes.iter().map(|it| it.node.hello())) {
                cluster
                    .processes
                    .iter_mut()
                    .for_each(|it| it.node.on_hello(hello.clone()).unwrap());
            }
            cluster.run(Duration::from_secs(20));
            cluster.processes.iter().any(|it| it.node.term(PARTITION).is_some())
        };
        assert!(upgrade(&mut cluster, logs.clone()));
        cluster.write(b"rehearsed", 1);
        logs[stray] = cluster.logs().swap_remove(stray);
        assert!(!upgrade(&mut cluster, logs), "{releases:?}, {stray}");
    }
}

#[test]
fn a_node_sends_nothing_until_its_start_is_on_its_disk() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    cluster.start(0, RELEASE).unwrap();
    cluster.processes[0].node.is_disk_full = true;
    let me = cluster.processes[0].node.me();
    assert!((0..100).flat_map(|_| cluster.take_turns()).all(|(from, _)| from != me));
}

/// Two nodes miss the primary's last epoch, and then start over and over without it.
#[test]
fn nodes_that_lag_deny_no_start_that_a_checkpoint_has_trimmed_away() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    let [primary, _] = cluster.primary_and_backup();
    let before = cluster.epoch_at(primary);
    let shards = &mut cluster.processes[primary].node.shards;
    shards.iter_mut().for_each(|it| it.replication.renew_epoch(PARTITION));
    while cluster.epoch_at(primary) == before {
        cluster.step();
    }
    cluster.run_without(primary, 2);
    for _ in 0..100 {
        cluster.start_from(cluster.logs());
        cluster.run_without(primary, 100);
    }
    assert!((0..3).all(|rank| (cluster.epoch_at(rank) > before) == (rank == primary)));
    cluster.settle();
}

/// They deny every other disk, as the originals of a rehearsal that forgot them would.
#[test]
fn forgotten_nodes_that_return_in_an_outage_are_outnumbered() {
    let (mut cluster, mut gone) = (Cluster::default(), Vec::new());
    let start = |cluster: &mut Cluster, rank| {
        cluster.start_with(rank, RELEASE, |config| Config { onlookers: 1, ..config });
    };
    (0..11).for_each(|rank| cluster.start(rank, RELEASE).unwrap());
    cluster.processes[0].node.bootstrap(11).unwrap();
    cluster.settle();
    for rank in 6..11 {
        let id = cluster.processes[rank].node.me().node;
        gone.push(rank);
        cluster.processes[0].node.set_member_state(id, MemberState::Lost).unwrap();
        cluster.run_without_all(&gone, 2000);
    }
    (0..11).for_each(|rank| start(&mut cluster, rank));
    for (from, to) in gone.iter().flat_map(|&from| (0..6).map(move |to| (from, to))) {
        let hello = cluster.processes[from].node.hello();
        cluster.processes[to].node.on_hello(hello).unwrap();
    }
    cluster.run(Duration::from_secs(20));
    cluster.settle();
}

/// The rehearsal's epochs do not name the drained node. Only its directory does, and the real node's entry soon replaces that.
#[test]
fn restarts_do_not_make_a_disk_forget_the_starts_that_give_it_away() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    cluster.write(b"real", 1);
    let mut logs = cluster.logs();
    cluster.restart_all(1);
    let drained = cluster.processes[0].node.me().node;
    cluster.processes[0].node.set_member_state(drained, MemberState::Draining).unwrap();
    cluster.settle();
    cluster.write(b"rehearsed", 1);
    logs[2] = cluster.logs().swap_remove(2);
    for _ in 0..40 {
        cluster.start_from(logs);
        cluster.run(Duration::from_secs(1));
        assert!(cluster.processes.iter().all(|it| it.node.term(PARTITION).is_none()));
        logs = cluster.logs();
    }
}

/// The good nodes run, but no connection to them is open in the first second.
#[test]
fn disks_that_have_done_without_the_good_nodes_give_them_time_to_answer() {
    for (nodes, state) in
        [(4, MemberState::Draining), (4, MemberState::Lost), (3, MemberState::Lost)]
    {
        let mut cluster = Cluster::of(&vec![RELEASE; nodes]);
        cluster.write(b"real", 1);
        let mut logs = cluster.logs();
        cluster.restart_all(1);
        for rank in 0..2 {
            let node = cluster.processes[rank].node.me().node;
            cluster.processes[2].node.set_member_state(node, state).unwrap();
            let away = if state.is_lost() { &[0, 1][..=rank] } else { &[] };
            cluster.run_without_all(away, 4000);
        }
        assert!(cluster.processes[2..].iter().any(|it| it.node.term(PARTITION).is_some()));
        logs.splice(2.., cluster.logs().split_off(2));

        cluster.start_from(logs);
        cluster.run_without_all(&[0, 1], 200);
        for (from, to) in (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to))) {
            if from != to {
                let hello = cluster.processes[from].node.hello();
                cluster.processes[to].node.on_hello(hello).unwrap();
            }
        }
        cluster.run(Duration::from_secs(10));
        let is_served = cluster.processes.iter().any(|it| it.node.term(PARTITION).is_some());
        assert!(!is_served, "{state:?} of {nodes}");
    }
}

impl Cluster {
    fn assert_waits_with(&mut self, mut real: Vec<Log>, strays: &[usize]) {
        strays.iter().for_each(|&rank| real[rank] = self.processes[rank].log.clone());
        self.start_from(real);
        self.run(Duration::from_secs(10));
        assert!(self.processes.iter().all(|it| it.node.term(PARTITION).is_none()), "{strays:?}");
    }
}

/// The epoch names them and one good node, and no gossip has told them of the fourth's start.
#[test]
fn two_disks_of_a_rehearsal_that_ended_at_once_are_denied_twice() {
    let mut cluster = Cluster::default();
    (0..4).for_each(|rank| cluster.start(rank, RELEASE).unwrap());
    cluster.processes[0].node.bootstrap(1).unwrap();
    cluster.settle();
    let (real, before) = (cluster.logs(), cluster.epoch_at(0));
    cluster.lost = GOSSIP;
    cluster.start_from(real.clone());
    cluster.run(Duration::from_secs(1));
    cluster.lost = &[];
    let [primary, backup] = cluster.primary_and_backup();
    let arbiter = cluster.processes[primary].node.route(PARTITION).arbiter.unwrap();
    let strays = [backup, cluster.rank_of(arbiter.node)];
    assert!(strays.iter().all(|&rank| cluster.epoch_at(rank) > before));
    cluster.assert_waits_with(real, &strays);
}
