//! What keeps many nodes from swamping one with their questions.

use shardline_replication::timeouts::SUSPICION;

use super::cluster::{Cluster, Pending, Reply, millis, put};
use super::overload::reply_late;
use crate::PartitionId;
use crate::timeouts::{FAILOVER, POLL, TICK};

const NODES: usize = 36;

/// Three that each lock a row, and after 10 ms want the next one's.
fn start_deadlock() -> (Cluster, [Pending<Reply>; 3]) {
    let mut cluster = Cluster::of_size(NODES, NODES as u32);
    cluster.run(millis(1000));
    let all = [(1, 2), (2, 3), (3, 1)].map(|(here, there)| {
        let (here, putter) = (PartitionId(here), cluster.putter(b"row", b""));
        let job = cluster.job(async move |txn| {
            put(txn, b"row", b"").await?;
            txn.shared.sleep(millis(10)).await;
            txn.call(PartitionId(there), putter.clone()).await
        });
        cluster.spawn(cluster.client(cluster.primary_of(here)).submit(here, job))
    });
    (cluster, all)
}

#[test]
fn a_deadlock_is_found_before_any_work_is_asked_after() {
    let (mut cluster, all) = start_deadlock();
    cluster.until(POLL, |it| it.count("abort_by_deadlock") > 0);
    all.into_iter().for_each(|it| _ = cluster.wait(FAILOVER, it).unwrap());
}

#[test]
fn a_deadlock_is_found_though_all_that_its_waiters_first_sent_is_lost() {
    let (mut cluster, all) = start_deadlock();
    cluster.until(POLL, |it| it.count("deadlock_probe") >= 3);
    (0..NODES).for_each(|rank| cluster.lose_packets_to(rank));
    cluster.run(TICK);
    assert_eq!(cluster.count("abort_by_deadlock"), 0);
    cluster.until(FAILOVER / 2, |it| it.count("abort_by_deadlock") > 0);
    all.into_iter().for_each(|it| _ = cluster.wait(FAILOVER, it).unwrap());
}

#[test]
fn probes_spare_work_that_seems_to_be_queued_until_it_is_asked_after() {
    let (mut cluster, all) = start_deadlock();
    let began = cluster.now;
    cluster.until(SUSPICION + 6 * POLL, |it| {
        (1..=3).for_each(|here| reply_late(it, PartitionId(here % 3 + 1), PartitionId(here)));
        it.count("abort_by_deadlock") > 0
    });
    assert!(cluster.now - began > POLL);
    all.into_iter().for_each(|it| _ = cluster.wait(2 * FAILOVER, it).unwrap());
}

#[test]
fn callers_hear_of_a_new_primary_before_they_need_it() {
    let (mut cluster, lost) =
        (Cluster::of_size(NODES, NODES as u32), PartitionId(NODES as u32 / 2));
    let [old, heir, _] = cluster.roles_in(lost);
    let other = (0..NODES as u32).map(PartitionId).find(|&it| cluster.primary_of(it) == heir);
    for rank in 0..NODES {
        let call = cluster.client(rank).submit(other.unwrap(), cluster.putter(b"row", b""));
        let pending = cluster.spawn(call);
        cluster.wait(FAILOVER, pending).unwrap();
    }
    cluster.paused = Some(old);
    cluster.until(FAILOVER, |it| it.count("failover") > 0);
    cluster.run(millis(150));
    for rank in (0..NODES).filter(|&rank| rank != old) {
        let primary = cluster.nodes[rank].routes()[lost.index()].primary;
        assert_eq!(primary.node, cluster.client(heir).node(), "at node {rank}");
    }
}
