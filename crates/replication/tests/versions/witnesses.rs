//! A third machine must learn how far a log has got, and a recovery must then go by what it knows.

use std::time::Duration;

use shardline_replication::Config;

use super::Cluster;
use super::rehearsals::{Log, PARTITION, RELEASE};

impl Cluster {
    fn of_one_partition(nodes: usize, onlookers: usize) -> Cluster {
        let mut cluster = Cluster::default();
        for rank in 0..nodes {
            cluster.start(rank, RELEASE).unwrap();
        }
        cluster.processes[0].node.bootstrap(1).unwrap();
        cluster.run(Duration::from_secs(2));
        cluster.restart_with(onlookers);
        cluster.write(b"old", 1);
        cluster.run(Duration::from_secs(3));
        cluster
    }

    fn restart_with(&mut self, onlookers: usize) {
        for rank in 0..self.processes.len() {
            self.start_with(rank, RELEASE, |config| Config { onlookers, ..config });
        }
        self.run(Duration::from_secs(5));
    }

    fn is_served_from(&mut self, old_disks: [(usize, Log); 2], onlookers: usize) -> bool {
        old_disks.into_iter().for_each(|(rank, log)| self.processes[rank].log = log);
        self.restart_with(onlookers);
        self.processes.iter().any(|it| it.node.term(PARTITION).is_some())
    }

    fn commit_at(&mut self, primary: usize) {
        self.processes[primary].node.append(PARTITION, shardline_store::Batch::new());
    }
}

/// The simulator's seed 5573161798 came upon this. The primary has no partner but its backup left.
#[test]
fn any_one_member_that_is_left_replaces_a_lost_arbiter_in_time() {
    const NODES: usize = 16;
    for spare in 0..NODES {
        let mut cluster = Cluster::of_one_partition(NODES, 6);
        let (pair, epoch) =
            (cluster.primary_and_backup(), cluster.processes[0].node.route(PARTITION));
        if epoch.nodes().any(|it| it == cluster.id(spare)) {
            continue;
        }
        let old_disks = pair.map(|it| (it, cluster.processes[it].log.clone()));
        let away = Vec::from_iter((0..NODES).filter(|it| *it != spare && !pair.contains(it)));
        cluster.run_without_all(&away, 100);
        cluster.commit_at(pair[0]);
        cluster.run_without_all(&away, 200);
        assert!(!cluster.is_served_from(old_disks, 6), "{spare} could have been the witness");
    }
}

/// The arbiter answers pings, so the epoch stays. Only a member that is no onlooker takes the reports.
#[test]
fn the_roll_call_heeds_a_later_position_in_the_same_epoch() {
    const NODES: usize = 8;
    for witness in 0..NODES {
        let mut cluster = Cluster::of_one_partition(NODES, 1);
        let [primary, former] = cluster.primary_and_backup();
        cluster.processes[former].node.plan_restart(Duration::from_secs(300)).unwrap();
        cluster.run(Duration::from_secs(2));
        let epoch = cluster.processes[primary].node.route(PARTITION);
        if witness == former || epoch.nodes().any(|it| it == cluster.id(witness)) {
            continue;
        }
        let pair = [primary, cluster.rank_of(epoch.backup.unwrap().node)];
        let old_disks = pair.map(|it| (it, cluster.processes[it].log.clone()));
        cluster.commit_at(primary);
        let witness_id = cluster.id(witness);
        // A message about partition 0, whose topic is a report.
        cluster.run_losing(1000, |_, packet| {
            packet.to != witness_id && packet.bytes.windows(3).any(|it| it == [6, 0, 7])
        });
        assert_eq!(cluster.processes[primary].node.route(PARTITION), epoch);
        assert!(!cluster.is_served_from(old_disks, 1), "{witness} knew better");
    }
}
