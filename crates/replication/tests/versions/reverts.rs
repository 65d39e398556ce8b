//! A machine that is put back to a snapshot with its memory, and so keeps its incarnation.

use std::time::Duration;

use shardline_replication::{Lsn, NodeId, PartitionId, frames};
use shardline_store::{Batch, Space};

use super::{Cluster, USUAL};

const PARTITION: PartitionId = PartitionId(0);
const SPACE: Space = Space(100);

impl Cluster {
    pub(super) fn rank_of(&self, node: NodeId) -> usize {
        self.processes.iter().position(|it| it.node.me().node == node).unwrap()
    }

    pub(super) fn primary_and_backup(&self) -> [usize; 2] {
        let placement = self.processes[0].node.placements()[PARTITION.index()];
        [placement.primary, placement.backup.unwrap()].map(|node| self.rank_of(node))
    }

    /// Writes a row, and then puts back the primary (0) or the backup (1). The snapshot is the same
    /// node in a second cluster, which has had the same history up to then.
    fn reverted(releases: &[u16], role: usize) -> Cluster {
        let (mut cluster, mut earlier) = (Cluster::of(releases), Cluster::of(releases));
        let ranks = cluster.primary_and_backup();
        let mut batch = Batch::new();
        batch.put(SPACE, b"key", b"row");
        cluster.processes[ranks[0]].node.append(PARTITION, batch);
        cluster.run(Duration::from_millis(400));
        std::mem::swap(&mut cluster.processes[ranks[role]], &mut earlier.processes[ranks[role]]);
        cluster
    }

    fn has_the_row_twice(&self) -> bool {
        let rows = self.primary_and_backup().map(|rank| self.processes[rank].node.rows(PARTITION));
        rows.iter().all(|rows| rows.unwrap().get(SPACE, b"key").is_some())
    }
}

#[test]
fn a_reverted_primary_confirms_no_read() {
    let mut cluster = Cluster::reverted(&[USUAL, USUAL], 0);
    let [primary, backup] = cluster.primary_and_backup();
    let read = cluster.processes[primary].node.read_index(PARTITION, Lsn(0));
    let hello = cluster.processes[primary].node.hello();
    cluster.processes[backup].node.on_hello(hello).unwrap();
    for _ in 0..10 {
        cluster.step();
        assert!(!cluster.processes[primary].node.has_passed(PARTITION, read));
    }
    cluster.settle();
    assert!(cluster.has_the_row_twice());
}

#[test]
fn a_reverted_backup_does_not_take_over() {
    let mut cluster = Cluster::reverted(&[USUAL, USUAL, USUAL], 1);
    cluster.run_without(cluster.primary_and_backup()[0], 400);
    cluster.settle();
    assert!(cluster.has_the_row_twice());
}

#[test]
fn a_reverted_primary_that_has_written_as_much_again_commits_none_of_it() {
    for writes in 1..3 {
        let mut cluster = Cluster::reverted(&[USUAL, USUAL], 0);
        let [primary, backup] = cluster.primary_and_backup();
        let barriers = Vec::from_iter((0..writes).map(|_| {
            let mut batch = Batch::new();
            batch.put(SPACE, b"other", b"row");
            cluster.processes[primary].node.append(PARTITION, batch)
        }));
        let hello = cluster.processes[primary].node.hello();
        cluster.processes[backup].node.on_hello(hello).unwrap();
        for _ in 0..10 {
            cluster.step();
            assert!(!cluster.processes[primary].node.has_passed(PARTITION, barriers[0]));
        }
        cluster.settle();
        assert!(cluster.has_the_row_twice());
        assert_eq!(
            cluster.processes[backup].node.rows(PARTITION).unwrap().get(SPACE, b"other"),
            None
        );
    }
}

#[test]
fn a_reverted_primary_confirms_no_read_that_arrives_before_the_backups_next_turn() {
    let mut cluster = Cluster::reverted(&[USUAL, USUAL], 0);
    let [primary, backup] = cluster.primary_and_backup();
    let read = cluster.processes[primary].node.read_index(PARTITION, Lsn(0));
    let (packets, hello) = (cluster.take_turns(), cluster.processes[primary].node.hello());
    cluster.processes[backup].node.on_hello(hello).unwrap();
    packets.iter().for_each(|(from, packet)| cluster.deliver(*from, packet));
    for _ in 0..10 {
        for (from, packet) in cluster.take_turns() {
            if packet.to != cluster.processes[primary].node.me().node {
                cluster.deliver(from, &packet);
                continue;
            }
            // The layer above would answer its client between two frames.
            let node = &mut cluster.processes[primary].node;
            for (shard, part) in node.dealer().deal(&packet.bytes).unwrap() {
                for frame in frames(&part) {
                    node.shards[shard.index()].replication.receive(from, frame.unwrap()).unwrap();
                    assert!(!node.has_passed(PARTITION, read));
                }
            }
        }
    }
}

/// How a machine shows that it has been put back.
#[derive(Clone, Copy, PartialEq)]
enum Sign {
    /// Its clock goes on from the snapshot, and it may even keep its connections.
    LostTime,
    /// Its clock is set forward, and it connects again.
    PauseAndConnection,
}

/// Puts back the primary (0) or the backup (1) by 20 ms and one commit, as the other fails. That takes 0.4 s.
fn assert_slight_revert_loses_nothing(role: usize, sign: Sign, is_epoch_new: bool) {
    let [mut cluster, mut earlier] = [(); 2].map(|()| {
        let mut cluster = Cluster::of(&[USUAL; 3]);
        let [primary, _] = cluster.primary_and_backup();
        // The arbiter is told of this record, and so not of the next for a while.
        match is_epoch_new {
            true => {
                let shards = &mut cluster.processes[primary].node.shards;
                shards.iter_mut().for_each(|it| it.replication.renew_epoch(PARTITION));
            }
            false => _ = cluster.processes[primary].node.append(PARTITION, Batch::new()),
        }
        cluster.run(Duration::from_millis(130));
        cluster
    });
    let ranks = cluster.primary_and_backup();
    let (reverted, failed) = (ranks[role], ranks[1 - role]);
    let mut batch = Batch::new();
    batch.put(SPACE, b"key", b"row");
    let write = cluster.processes[ranks[0]].node.append(PARTITION, batch);
    cluster.run(Duration::from_millis(20));
    assert!(cluster.processes[ranks[0]].node.has_passed(PARTITION, write));

    let shards = cluster.processes[failed].node.shards.iter_mut();
    shards.for_each(|it| it.is_stuck = true);
    cluster.run_without_all(&ranks, 80);
    std::mem::swap(&mut cluster.processes[reverted], &mut earlier.processes[reverted]);
    if sign == Sign::LostTime {
        cluster.processes[reverted].node.lost_micros = cluster.now.0 - earlier.now.0;
    } else {
        let hello = cluster.processes[3 - reverted - failed].node.hello();
        cluster.processes[reverted].node.set_time(cluster.now);
        cluster.processes[reverted].node.on_hello(hello).unwrap();
    }
    cluster.run_without(failed, 400);
    cluster.processes[failed].node.shards.iter_mut().for_each(|it| it.is_stuck = false);
    if sign == Sign::PauseAndConnection {
        for (to, of) in [(reverted, failed), (failed, reverted)] {
            let hello = cluster.processes[of].node.hello();
            cluster.processes[to].node.set_time(cluster.now);
            cluster.processes[to].node.on_hello(hello).unwrap();
        }
    }
    cluster.settle();
    assert!(cluster.has_the_row_twice(), "role {role}, new epoch: {is_epoch_new}");
}

#[test]
fn a_replica_that_is_reverted_by_less_than_its_arbiter_has_seen_does_not_take_over() {
    for (role, is_epoch_new) in [(1, false), (1, true), (0, false), (0, true)] {
        assert_slight_revert_loses_nothing(role, Sign::PauseAndConnection, is_epoch_new);
    }
}

#[test]
fn nor_does_one_that_is_reverted_with_its_clock_and_keeps_its_connections() {
    for (role, is_epoch_new) in [(1, false), (1, true), (0, false), (0, true)] {
        assert_slight_revert_loses_nothing(role, Sign::LostTime, is_epoch_new);
    }
}

#[test]
fn neither_a_new_connection_nor_a_pause_beside_a_crash_stops_the_failover() {
    for is_paused in [false, true] {
        let mut cluster = Cluster::of(&[USUAL; 3]);
        let [primary, backup] = cluster.primary_and_backup();
        if is_paused {
            cluster.processes[backup].node.shards.iter_mut().for_each(|it| it.is_stuck = true);
            cluster.run_without(primary, 200);
            cluster.processes[backup].node.shards.iter_mut().for_each(|it| it.is_stuck = false);
        } else {
            let hello = cluster.processes[3 - primary - backup].node.hello();
            cluster.processes[backup].node.on_hello(hello).unwrap();
        }
        cluster.run_without(primary, 200);
        assert!(cluster.processes[backup].node.term(PARTITION).is_some());
    }
}

#[test]
#[ignore = "the others hear the same of a machine that is put back with its clock"]
fn a_pause_that_stops_the_clock_beside_a_crash_does_not_stop_the_failover() {
    let mut cluster = Cluster::of(&[USUAL; 3]);
    let [primary, backup] = cluster.primary_and_backup();
    cluster.processes[backup].node.shards.iter_mut().for_each(|it| it.is_stuck = true);
    cluster.run_without(primary, 200);
    cluster.processes[backup].node.shards.iter_mut().for_each(|it| it.is_stuck = false);
    cluster.processes[backup].node.lost_micros = 1_000_000;
    cluster.run_without(primary, 1000);
    assert!(cluster.processes[backup].node.term(PARTITION).is_some(), "no failover");
}
