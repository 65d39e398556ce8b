//! Logs and tails stay within bounds while rows are slow to arrive, and a log can be thinned.

use std::collections::VecDeque;
use std::time::Duration;

use shardline_replication::{Barrier, PartitionId, Sieve};
use shardline_store::{Batch, Rows, Space};

use super::Cluster;

impl Cluster {
    fn log_bytes(&self, rank: usize) -> usize {
        self.processes[rank].log.iter().map(Vec::len).sum()
    }

    /// Each partition has a client, which waits for each of its updates. One node receives only so many
    /// bytes of large packets in a step. Returns how much was written, and the longest that a log got.
    fn update_beside_narrow_link(
        &mut self,
        rank: usize,
        [bytes, update_bytes]: [usize; 2],
        steps: u32,
    ) -> (usize, usize) {
        let (narrow, mut queue, mut credit) =
            (self.processes[rank].node.me().node, VecDeque::new(), 0);
        let mut waits: [Option<(usize, Barrier)>; 4] = [None; 4];
        let (mut batch, mut written, mut longest) = (Batch::new(), [0; 4], 0);
        batch.put(Space(100), &[0], &vec![1; update_bytes]);
        for _ in 0..steps {
            for (wait, partition) in waits.iter_mut().zip((0..).map(PartitionId)) {
                let leads = |rank: &usize| self.processes[*rank].node.term(partition).is_some();
                let Some(rank) = (0..self.processes.len()).find(leads) else { continue };
                let node = &mut self.processes[rank].node;
                if wait.is_none_or(|(at, end)| at != rank || node.has_passed(partition, end)) {
                    *wait = Some((rank, node.append(partition, batch.clone())));
                    written[partition.index()] += update_bytes;
                }
            }
            for (from, packet) in self.take_turns() {
                match packet.to == narrow && packet.bytes.len() > 2000 {
                    true => queue.push_back((from, packet)),
                    false => self.deliver(from, &packet),
                }
            }
            credit = if queue.is_empty() { 0 } else { credit + bytes };
            while let Some((from, packet)) = queue.pop_front_if(|it| it.1.bytes.len() <= credit) {
                credit -= packet.bytes.len();
                self.deliver(from, &packet);
            }
            longest =
                (0..self.processes.len()).map(|it| self.log_bytes(it)).fold(longest, usize::max);
        }
        (written.into_iter().min().unwrap(), longest)
    }
}

#[test]
fn other_partitions_wait_while_a_rebuild_pins_a_full_log() {
    const ROOM: usize = 64 << 20;
    let mut cluster = Cluster::with_rows(3);
    cluster.processes[1].log.clear();
    cluster.start(1, 4).unwrap();
    let shards = cluster.processes.iter_mut().flat_map(|it| &mut it.node.shards);
    shards.for_each(|it| it.replication.set_log_room(ROOM as u64));
    let (_, longest) = cluster.update_beside_narrow_link(1, [30_000, 100_000], 3000);
    assert!(longest < ROOM, "a log grew to {longest} bytes");
    cluster.settle();
}

#[test]
fn a_rebuild_under_bulk_updates_stays_within_the_disk() {
    const ROOM: usize = 96 << 20;
    for link_bytes in [30_000, 1 << 20] {
        let mut cluster = Cluster::with_rows(3);
        cluster.processes[1].log.clear();
        cluster.start(1, 4).unwrap();
        let shards = cluster.processes.iter_mut().flat_map(|it| &mut it.node.shards);
        shards.for_each(|it| it.replication.set_log_room(ROOM as u64));
        let (_, longest) = cluster.update_beside_narrow_link(1, [link_bytes, 2 << 20], 1000);
        assert!(longest < ROOM, "a log grew to {longest} bytes");
        cluster.settle();
    }
}

#[test]
fn writers_wait_for_a_learner_on_a_narrow_link() {
    let mut cluster = Cluster::with_rows(3);
    cluster.start(3, 4).unwrap();
    let (least_written, _) = cluster.update_beside_narrow_link(3, [5000, 100_000], 3000);
    assert!(cluster.count("rows_copied_to_learner") > 0);
    assert!(least_written < 100 << 20, "each partition took {least_written} bytes");
    cluster.settle();
}

#[test]
fn a_log_that_is_thinned_up_to_any_write_gives_the_same_rows() {
    let mut cluster = Cluster::with_rows(3);
    cluster.longest_log_under_updates(10, 30, 2);
    cluster.start(3, 4).unwrap();
    for key in 0..100 {
        cluster.put_everywhere(100 + key, 10);
        cluster.longest_log_under_updates(10, 1, 10);
    }
    let mut freed = 0;
    for rank in 0..4 {
        let (log, mut sieve) = (cluster.processes[rank].log.clone(), Sieve::default());
        let rows = |cluster: &mut Cluster| {
            cluster.start_alone(rank, 4);
            [0, 1, 2, 3].map(|it| cluster.processes[rank].node.rows(PartitionId(it)).cloned())
        };
        let before = rows(&mut cluster);
        log.iter().for_each(|write| sieve.survey(write));
        for (index, write) in log.iter().enumerate() {
            cluster.processes[rank].log[index] = sieve.thin(write);
            freed += write.len() - cluster.processes[rank].log[index].len();
            if (log.len() - 1 - index).is_multiple_of(log.len() / 10) {
                assert!(rows(&mut cluster) == before, "node {rank}, write {index}");
            }
        }
    }
    assert!(freed > 1 << 20, "only {freed} bytes were freed");
}

fn thinned(log: &[Vec<u8>], unwritten: &[Vec<u8>]) -> [Vec<Vec<u8>>; 2] {
    let mut sieve = Sieve::default();
    let mut unwritten = unwritten.to_vec();
    unwritten.iter_mut().rev().for_each(|write| *write = sieve.foresee(write));
    log.iter().for_each(|write| sieve.survey(write));
    [log.iter().map(|write| sieve.thin(write)).collect(), unwritten]
}

impl Cluster {
    fn rows_in(&mut self, rank: usize, log: Vec<Vec<u8>>) -> [Option<Rows>; 4] {
        self.processes[rank].log = log;
        self.start_alone(rank, 4);
        [0, 1, 2, 3].map(|it| self.processes[rank].node.rows(PartitionId(it)).cloned())
    }
}

#[test]
fn thinning_takes_out_the_rows_of_copies_that_were_cut_short() {
    let mut cluster = Cluster::with_rows(2);
    let rows = cluster.processes[0].node.status().copies.iter().map(|it| it.bytes).sum::<u64>();
    cluster.processes[1].log.clear();
    while cluster.log_bytes(1) < rows as usize {
        let before = cluster.log_bytes(1);
        cluster.start(1, 4).unwrap();
        while cluster.log_bytes(1) < before + (2 << 20) {
            cluster.step();
        }
    }
    cluster.settle();
    let log = cluster.processes[1].log.clone();
    let [kept, _] = thinned(&log, &[]);
    assert!(cluster.rows_in(1, log) == cluster.rows_in(1, kept));
    assert!(
        cluster.log_bytes(1) < rows as usize * 9 / 8,
        "{} bytes are left",
        cluster.log_bytes(1)
    );
}

/// Or every later replay would hold those rows, beside all that have come since.
#[test]
fn the_log_says_when_a_copy_has_been_given_up() {
    let mut cluster = Cluster::with_rows(2);
    cluster.processes[1].log.clear();
    cluster.start(1, 4).unwrap();
    while cluster.log_bytes(1) < 2 << 20 {
        cluster.step();
    }
    cluster.start(1, 4).unwrap();
    cluster.run_without(0, 5);
    let [kept, _] = thinned(&cluster.processes[1].log, &[]);
    assert!(kept.concat().len() < 100_000, "{} bytes are needed", kept.concat().len());
}

#[test]
fn a_log_that_takes_no_more_writes_gives_up_the_replicas_that_have_moved() {
    let mut cluster = Cluster::with_rows(3);
    let log = cluster.processes[1].log.clone();
    cluster.processes[1].node.is_disk_full = true;
    cluster.put_everywhere(200, 10);
    cluster.run(Duration::from_secs(50));
    let all = cluster.processes[1].log.clone();
    let [kept, unwritten] = thinned(&log, &all[log.len()..]);
    assert!(
        kept.concat().len() < log.concat().len() / 20,
        "{} bytes are left",
        kept.concat().len()
    );
    assert!(cluster.rows_in(1, all) == cluster.rows_in(1, [kept.clone(), unwritten].concat()));

    // It crashes before it has written any more.
    cluster.rows_in(1, kept);
    cluster.settle();
    let copies = cluster.processes[1].node.status().copies;
    assert!(!copies.is_empty() && copies.iter().all(|it| it.bytes > 4_000_000));
}
