//! A block that has only read gives way to a writer, and goes on from a snapshot.

use super::cluster::{Cluster, Job, NODES, Reply, millis};
use crate::{Abort, Failure, Interactive, Mode, PartitionId};

impl Cluster {
    fn next_step(&mut self, block: Interactive, at: PartitionId, job: Job) -> (Interactive, Reply) {
        let pending = self.send_step(Some(block), at, job);
        self.wait(millis(1000), pending)
    }
}

#[test]
fn an_idle_reader_gives_way_and_fails_only_when_it_writes() {
    let cluster = &mut Cluster::start();
    let [read, other] = [1, 2].map(|rank| cluster.partition_on(rank));
    let write = |it: &Cluster, row| it.calls(&[read, other].map(|at| (at, it.putter(b"k", row))));
    let (get, put) = (cluster.getter(b"k", Mode::Shared), cluster.putter(b"own", b"row"));
    cluster.transact(read, write(cluster, b"old"));
    let mut block = cluster.begin(read, get.clone());
    let writing = cluster.submit(read, write(cluster, b"new"));
    cluster.run(millis(240));
    assert!(!writing.is_done());
    cluster.wait(millis(120), writing).unwrap();
    for partition in [other, read] {
        let reply;
        (block, reply) = cluster.next_step(block, partition, get.clone());
        assert_eq!(reply.unwrap(), b"old");
    }
    let (block, reply) = cluster.next_step(block, other, put.clone());
    assert_eq!(reply, Err(Failure::Aborted(Abort::WroteOnSnapshot)));

    let retry = cluster.client(0).begin(Some(block.age()));
    let (retry, _) = cluster.next_step(retry, read, get);
    let writing = cluster.submit(read, write(cluster, b"last"));
    cluster.run(millis(2000));
    let (retry, _) = cluster.next_step(retry, other, put);
    assert!(!writing.is_done());
    cluster.commit(retry).unwrap();
}

#[test]
fn short_pauses_add_up() {
    let cluster = &mut Cluster::start();
    let (partition, get) = (cluster.partition_on(1), cluster.getter(b"k", Mode::Shared));
    let mut block = cluster.begin(partition, get.clone());
    let writing = cluster.submit(partition, cluster.putter(b"k", b"new"));
    for _ in 0..150 {
        cluster.run(millis(10));
        let reply;
        (block, reply) = cluster.next_step(block, partition, get.clone());
        assert_eq!(reply.unwrap(), b"");
    }
    assert!(writing.is_done());
}

#[test]
fn a_block_with_a_row_lock_anywhere_keeps_all_its_locks() {
    for mode in [Mode::Shared, Mode::Exclusive] {
        let cluster = &mut Cluster::start();
        let [read, locked] = [1, 2].map(|rank| cluster.partition_on(rank));
        let block = cluster.begin(read, cluster.getter(b"k", Mode::Shared));
        let lock = if mode.is_read() { cluster.sharer(b"k") } else { cluster.getter(b"k", mode) };
        let (block, _) = cluster.next_step(block, locked, lock);
        let writing = cluster.submit(read, cluster.putter(b"k", b"new"));
        cluster.run(millis(2000));
        let (block, _) = cluster.next_step(block, locked, cluster.putter(b"k", b"own"));
        assert!(!writing.is_done());
        assert_eq!((cluster.commit(block), cluster.count("cut_begun")), (Ok(()), 0));
    }
}

#[test]
fn a_reader_that_loses_a_lock_before_its_cut_gets_no_snapshot() {
    let cluster = &mut Cluster::start();
    let leader = cluster.primary_of(PartitionId::SYSTEM);
    let gateway = (1..NODES).find(|&it| it != leader).unwrap();
    let is_apart = |it: &PartitionId| !cluster.roles_in(*it)[..2].contains(&gateway);
    let apart = Vec::from_iter((1..8).map(PartitionId).filter(is_apart));
    let (wanted, lost) = (apart[0], apart[1]);
    let block = cluster.block_after(gateway, &[wanted, lost]);
    let writing = cluster.submit(wanted, cluster.putter(b"early", b"new"));
    cluster.until(millis(500), |it| it.count("reader_asks_for_cut") > 0);
    cluster.held.push((gateway, leader));
    cluster.lose_locks(lost);
    cluster.transact(lost, cluster.putter(b"early", b"new"));
    assert_eq!(cluster.count("cut_begun"), 0);
    cluster.held.clear();
    cluster.wait(millis(500), writing).unwrap();
    let (_, reply) = cluster.next_step(block, lost, cluster.getter(b"early", Mode::Shared));
    assert_eq!(reply, Err(Failure::Aborted(Abort::Lost(lost))));
}
