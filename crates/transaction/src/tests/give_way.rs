//! A block that has only read gives way to a writer, and goes on from a snapshot.

use super::cluster::{Cluster, Job, NODES, Pending, Reply, millis};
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
fn one_that_then_publishes_a_shared_event_fails_as_a_writer() {
    let cluster = &mut Cluster::start();
    let partition = cluster.partition_on(1);
    let block = cluster.begin(partition, cluster.getter(b"k", Mode::Shared));
    cluster.transact(partition, cluster.putter(b"k", b"new"));
    let publish = cluster.job(async |txn| Ok(vec![txn.publish_shared(b"event")?.into()]));
    let (_, reply) = cluster.next_step(block, PartitionId::SYSTEM, publish);
    assert_eq!(reply, Err(Failure::Aborted(Abort::WroteOnSnapshot)));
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

/// A step that is not known to write, and runs these jobs.
fn send_report(
    cluster: &mut Cluster,
    mut block: Interactive,
    calls: &[(PartitionId, Job)],
) -> Pending<(Interactive, Reply)> {
    let calls = calls.to_vec();
    let job = cluster.job(async move |txn| {
        txn.note_reading();
        let mut replies = Vec::new();
        for (partition, job) in &calls {
            replies.extend(txn.call(*partition, job.clone()).await?);
        }
        Ok(replies)
    });
    cluster.spawn(async move {
        let reply = block.step(job).await;
        (block, reply)
    })
}

#[test]
fn a_running_step_is_run_again_on_the_snapshot() {
    let cluster = &mut Cluster::start();
    let [read, slow] = [1, 2].map(|rank| cluster.partition_on(rank));
    cluster.transact(read, cluster.putter(b"k", b"old"));
    let get = cluster.getter(b"k", Mode::Shared);
    let sleep = cluster.job(async |txn| Ok(txn.sleep(millis(2000)).await.map(|()| Vec::new())?));
    let block = cluster.begin(read, get.clone());
    let report = send_report(cluster, block, &[(slow, sleep), (read, get)]);
    let writing = cluster.submit(read, cluster.putter(b"k", b"new"));
    cluster.wait(millis(360), writing).unwrap();
    assert_eq!(cluster.wait(millis(3000), report).1.unwrap(), b"old");
}

#[test]
fn a_deadlock_with_a_reader_has_no_victim_whoever_is_older_or_closes_it() {
    for (is_reader_older, reader_closes) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let cluster = &mut Cluster::start();
        let [read, written] = [1, 2].map(|rank| cluster.partition_on(rank));
        let (get, put) = (cluster.getter(b"k", Mode::Shared), cluster.putter(b"k", b"new"));
        let early = is_reader_older.then(|| cluster.begin(read, get.clone()));
        let writer = cluster.begin(written, put.clone());
        let reader = early.unwrap_or_else(|| cluster.begin(read, get.clone()));
        let (report, writing);
        if reader_closes {
            writing = cluster.send_step(Some(writer), read, put);
            cluster.run(millis(20));
            report = send_report(cluster, reader, &[(written, get)]);
        } else {
            report = send_report(cluster, reader, &[(written, get)]);
            cluster.run(millis(20));
            writing = cluster.send_step(Some(writer), read, put);
        }
        let (writer, reply) = cluster.wait(millis(50), writing);
        assert_eq!((reply, cluster.commit(writer)), (Ok(Vec::new()), Ok(())));
        assert_eq!(cluster.wait(millis(100), report).1, Ok(Vec::new()));
    }
}

#[test]
fn the_time_in_a_queue_does_not_count_against_a_reader() {
    let cluster = &mut Cluster::start();
    let (partition, put) = (cluster.partition_on(1), cluster.putter(b"k", b"new"));
    let holder = cluster.begin(partition, put.clone());
    let reading = cluster.send_step(None, partition, cluster.getter(b"k", Mode::Shared));
    cluster.run(millis(500));
    cluster.commit(holder).unwrap();
    let (reader, _) = cluster.wait(millis(100), reading);
    let _writing = cluster.submit(partition, put.clone());
    cluster.run(millis(100));
    let (reader, _) = cluster.next_step(reader, partition, put);
    assert_eq!(cluster.commit(reader), Ok(()));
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
