//! A snapshot has all of a commit or none of it.

use super::cluster::{Cluster, NODES, PARTITIONS, SPACE, millis};
use crate::{Abort, Mode, PartitionId};

/// A writer of both partitions that are to be read has its coordinator in a third. It gets its votes
/// when only one of the two is pinned. If it committed then, the other's pin alone would have it.
#[test]
fn a_narrow_pause_holds_a_commit_whose_coordinator_is_outside_it() {
    commit_between_two_pins(0);
}

/// The same for a writer with so many events that the oracle stamps it, and so must hold it.
#[test]
fn a_paused_oracle_gives_no_stamp() {
    commit_between_two_pins(crate::feed::Span::MOST_EVENTS + 1);
}

fn commit_between_two_pins(events: u32) {
    let cluster = &mut Cluster::start();
    let leader = cluster.primary_of(PartitionId::SYSTEM);
    // It must be able to commit while it hears nothing from the leader.
    let (routes, leader_id) = (cluster.nodes[0].routes(), cluster.client(leader).node());
    let is_apart = |it: &PartitionId| routes[it.index()].copies().all(|it| it.node != leader_id);
    let late = (0..PARTITIONS).map(PartitionId).find(is_apart).unwrap();
    let laggard = cluster.primary_of(late);
    let mut others = (0..NODES).filter(|&it| it != leader && it != laggard);
    let [early, outside] = [(); 2].map(|()| cluster.partition_on(others.next().unwrap()));
    for partition in [early, late] {
        cluster.transact(partition, cluster.putter(b"a", b"0"));
    }

    let read = cluster.getter(b"a", Mode::Shared);
    let report = cluster.job(async move |txn| {
        txn.expect_read_only();
        let here = txn.get(SPACE, b"a", Mode::Shared).await?.unwrap().to_vec();
        let there = txn.call(late, read.clone()).await?;
        // As if it had met a writer: it is run again on a cut of the partitions that it has visited.
        if txn.reads_snapshot() {
            Ok([here, there].concat())
        } else {
            Err(Abort::NeedsSnapshot.into())
        }
    });
    let cuts = cluster.count("cut_begun");
    let during = cluster.submit(early, report.clone());
    cluster.until(millis(100), |it| it.count("cut_begun") > cuts);
    cluster.held.push((leader, laggard));

    // The pause does not hold one that writes neither, so it is narrow.
    let gateway = cluster.client(cluster.primary_of(outside));
    let write = cluster.putter(b"a", b"1");
    let publish = cluster.job(async move |txn| {
        (0..events).for_each(|_| txn.publish(b"event"));
        Ok(Vec::new())
    });
    let publish = (events > 0).then_some((outside, publish));
    let calls = publish.into_iter().chain([early, late].map(|it| (it, write.clone())));
    let both = cluster.calls(&Vec::from_iter(calls));
    let [bystander, writer] = [write, both].map(|job| cluster.spawn(gateway.submit(outside, job)));
    let is_written = |it: &Cluster| {
        let client = it.client(laggard);
        let state = client.0.state();
        state.replication.rows(late).unwrap().get(SPACE, b"a").is_some_and(|row| row[0] == b'1')
    };
    cluster.until(millis(100), |it| it.count("commit_paused") > 0 || is_written(it));
    assert!(bystander.is_done());
    cluster.held.clear();

    assert_eq!(cluster.wait(millis(100), during), Ok(b"00".into()));
    assert_eq!((cluster.count("cut_begun"), cluster.count("cut_spoilt")), (cuts + 1, 0));
    assert_eq!(cluster.wait(millis(100), writer), Ok(Vec::new()));
    assert_eq!(cluster.transact(early, report), b"11");
}
