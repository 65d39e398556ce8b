//! Primaries that have been failed over, and do not know it yet.

use super::cluster::{Cluster, NODES, millis};
use crate::Mode;

/// A snapshot awaits a prepared writer. The participant's successor acknowledges the commit, so the
/// coordinator forgets it. The old primary, which has the snapshot, then asks and is told "abort".
#[test]
fn a_snapshot_at_a_deposed_primary_does_not_miss_a_forgotten_commit() {
    let cluster = &mut Cluster::start();
    let (old, participant) = (1, cluster.partition_on(1));
    let backup = cluster.nodes[old].routes()[participant.0 as usize].backup;
    let new = cluster.nodes.iter().position(|it| Some(it.hello().peer()) == backup).unwrap();
    let decider = (1..NODES).find(|rank| ![old, new].contains(rank)).unwrap();
    let coordinator = cluster.partition_on(decider);
    let rows = [(coordinator, b"debit" as &[u8]), (participant, b"credit")];
    let write = |cluster: &Cluster, row| {
        cluster.calls(&rows.map(|(partition, key)| (partition, cluster.putter(key, row))))
    };
    cluster.transact(coordinator, write(cluster, b"old"));
    cluster.run(millis(500));
    let is_decided = |cluster: &Cluster| cluster.has_decision(coordinator);
    let paying = cluster.submit(coordinator, write(cluster, b"new"));
    cluster.until(millis(100), is_decided);
    cluster.held.push((decider, old));
    cluster.wait(millis(100), paying).unwrap();

    let [debit, credit] = rows.map(|(_, key)| cluster.getter(key, Mode::Shared));
    let first = cluster.job(async move |txn| {
        txn.require_snapshot()?;
        txn.call(coordinator, debit.clone()).await
    });
    let mut report = cluster.client(0).begin(None);
    let reading = cluster.spawn(async move { (report.step(first).await, report) });
    let (debit, report) = cluster.wait(millis(100), reading);
    assert_eq!(debit.unwrap(), b"new");
    cluster.run(millis(10));

    cluster.paused = Some(old);
    cluster.until(millis(5000), |it| !is_decided(it));
    cluster.lose_packets_to(old);
    cluster.held = Vec::from_iter((0..NODES).filter(|&it| it != decider).map(|it| (it, old)));
    cluster.paused = None;
    cluster.until(millis(1000), |it| it.count("doubt_ended_in_abort") > 0);
    cluster.run(millis(5));
    cluster.held.clear();
    cluster.run(millis(500));

    let reading = cluster.send_step(Some(report), participant, credit);
    let (_, credit) = cluster.wait(millis(5000), reading);
    assert_ne!(credit, Ok(b"old".to_vec()));
}
