//! What a shard does by itself, and what it needs the rest of its node for.

use shardline_replication::Time;
use shardline_store::Batch;

use super::rehearsals::{PARTITION, RELEASE, SPACE};
use super::{Cluster, STEP};

impl Cluster {
    /// Delivers and syncs what is under way. No time passes, so no timer fires.
    fn run_in_no_time(&mut self) {
        for _ in 0..10 {
            self.now = Time(self.now.0 - STEP.as_micros() as u64);
            self.step();
        }
    }
}

#[test]
fn commits_and_reads_among_healthy_nodes_never_take_the_nodes_lock() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    let [primary, backup] = cluster.primary_and_backup();
    let peer = cluster.processes[backup].node.me();
    // Or the world itself would ask each node about its disk in each step.
    cluster.defers_places = true;
    cluster.run_in_no_time();
    let locks = |it: &Cluster| Vec::from_iter(it.processes.iter().map(|it| it.node.lock_count()));
    let before = locks(&cluster);
    for value in 0..10 {
        let (node, mut batch) = (&mut cluster.processes[primary].node, Batch::new());
        assert!(node.accepts_work(PARTITION) && node.is_healthy() && !node.is_degraded());
        assert!(node.is_current_member(peer) && node.has_address_of(peer.node));
        assert!(!node.is_suspect(peer.node) && !node.is_unreachable(peer.node));
        assert_eq!(node.founding_partitions(), 4);
        node.send(peer.node, &value);
        batch.put(SPACE, b"key", &[value]);
        let write = node.append(PARTITION, batch);
        let read = node.read_index(PARTITION, write.lsn());
        cluster.run_in_no_time();

        let [node, other] = [primary, backup].map(|rank| &cluster.processes[rank].node);
        assert!(node.has_passed(PARTITION, write) && node.has_passed(PARTITION, read));
        assert!(!other.is_pong_overdue(PARTITION) && other.extra_delay(PARTITION).is_zero());
    }
    assert_eq!(locks(&cluster), before);
}
