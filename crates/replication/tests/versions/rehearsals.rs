//! Rehearsals on snapshots of whole disks, which cannot tell that they are copies.

use std::time::Duration;

use shardline_replication::{ClusterVersion, Config, PartitionId};
use shardline_store::{Batch, Space};

use super::Cluster;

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
