//! A new primary is lost just after a needless failover, while the former one still runs.

use shardline_replication::PartitionId;
use shardline_store::{Batch, Space};

use super::{Cluster, USUAL};

const PARTITION: PartitionId = PartitionId(0);
const SPACE: Space = Space(100);
const ROW_BYTES: usize = 4000;
const LEAST_CHUNK_BYTES: usize = 512;

impl Cluster {
    /// Returns once it has committed. The nodes that are `away` are cut off meanwhile.
    fn commit_key(&mut self, primary: usize, key: u8, away: &[usize]) {
        let mut batch = Batch::new();
        batch.put(SPACE, &[key], &[key; ROW_BYTES]);
        let barrier = self.processes[primary].node.append(PARTITION, batch);
        let has_committed = (0..100).any(|_| {
            self.run_without_all(away, 1);
            self.processes[primary].node.has_passed(PARTITION, barrier)
        });
        assert!(has_committed);
    }

    /// Cuts one replica off until the other has begun a new epoch, of which it has sent no record.
    fn fail_over_from(&mut self, left: usize, survivor: usize) {
        let before = self.processes[survivor].node.term(PARTITION);
        while self.processes[survivor].node.term(PARTITION) == before {
            self.run_without(left, 1);
        }
    }

    fn leader_besides(&self, lost: usize) -> Option<usize> {
        let leads = |rank: usize| self.processes[rank].node.term(PARTITION).is_some();
        (0..self.processes.len()).find(|&rank| rank != lost && leads(rank))
    }

    fn has_key(&self, rank: usize, key: u8) -> bool {
        self.processes[rank].node.rows(PARTITION).unwrap().get(SPACE, &[key]).is_some()
    }
}

#[test]
fn a_needless_failover_and_one_failure_leave_a_partition_serving() {
    for (nodes, left) in [(3, 0), (3, 1), (4, 0), (4, 1)] {
        let mut cluster = Cluster::of(&vec![USUAL; nodes]);
        let replicas = cluster.primary_and_backup();
        let (former, lost) = (replicas[left], replicas[1 - left]);
        cluster.commit_key(replicas[0], 1, &[]);
        cluster.fail_over_from(former, lost);
        cluster.run_without(lost, 200);
        assert_eq!(cluster.leader_besides(lost), Some(former), "it has waited for a second");
        cluster.commit_key(former, 2, &[lost]);
        assert!(cluster.has_key(former, 1));

        cluster.settle();
        let [primary, _] = cluster.primary_and_backup();
        assert!(cluster.has_key(primary, 1) && cluster.has_key(primary, 2));
    }
}

/// The backup is sent no rows, and the third node has yet to hear of the commit.
#[test]
fn a_backup_that_has_a_commit_of_the_lost_primary_keeps_it() {
    let mut cluster = Cluster::of(&[USUAL; 3]);
    let [former, lost] = cluster.primary_and_backup();
    cluster.commit_key(former, 1, &[]);
    cluster.fail_over_from(former, lost);
    cluster.commit_key(lost, 2, &[former]);
    // The former primary's answers get through before its rows do.
    let away = cluster.processes[lost].node.me().node;
    for _ in 0..400 {
        for (from, packet) in cluster.take_turns() {
            if ![from.node, packet.to].contains(&away) && packet.bytes.len() < LEAST_CHUNK_BYTES {
                cluster.deliver(from, &packet);
            }
        }
    }
    cluster.run_without(lost, 1000);
    let leader = cluster.leader_besides(lost).expect("the former primary has the rows");
    assert!(cluster.has_key(leader, 1) && cluster.has_key(leader, 2));
}
