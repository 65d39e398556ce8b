//! Whatever a branch has logged can be taken up and applied, or its partition would stay down for good.

use super::cluster::{Cluster, SPACE, millis, put};
use crate::Mode;
use crate::ids::{Key, Row};
use crate::locks::{LockMode, Target};
use crate::participant::writes::Change;

/// Release 0.6 could log an addition together with assignments, under a lock that others shared.
#[test]
fn an_amendment_that_was_logged_is_applied_after_a_failover() {
    let cluster = &mut Cluster::start();
    let (participant, coordinator) = cluster.participant_and_coordinator_at_its_arbiter();
    cluster.transact(participant, cluster.putter(b"till", b"\x01old"));
    let amend = cluster.job(async |txn| {
        let key = Key::new(SPACE, b"till");
        txn.lock(Target::Key(key.clone()), LockMode::Amend(1), None).await?;
        let change = Change::Amend(Box::new(([(0, 2)].into(), Row::from_slice(b"new"))));
        txn.with_writes(|writes| writes.set(key, change))?;
        Ok(Vec::new())
    });
    let old = cluster.primary_of(participant);
    let before = cluster.count("commit_across_partitions");
    let payment = cluster.submit(coordinator, cluster.calls(&[(participant, amend)]));
    cluster.until(millis(100), |it| it.count("commit_across_partitions") > before);
    cluster.paused = Some(old);
    cluster.until(millis(10_000), |it| it.primary_of(participant) != old);
    let reader = cluster.client(cluster.primary_of(participant));
    let read = cluster.spawn(reader.submit(participant, cluster.getter(b"till", Mode::Shared)));
    assert_eq!(cluster.wait(millis(10_000), read).unwrap(), b"\x03new");
    drop(payment);
}

/// As after logged locks that conflict, of which one was for a delete.
#[test]
fn a_prepared_addition_to_a_row_that_has_gone_does_nothing() {
    let cluster = &mut Cluster::start();
    let [participant, coordinator] = [1, 2].map(|it| cluster.partition_on(it));
    let add = cluster.job(async |txn| {
        txn.get(SPACE, b"gone", Mode::Escrow).await?;
        txn.with_writes(|it| it.set(Key::new(SPACE, b"gone"), Change::Add([(0, 2)].into())))?;
        put(txn, b"kept", b"row").await.map(|()| Vec::new())
    });
    cluster.transact(coordinator, cluster.calls(&[(participant, add)]));
    let both = [b"gone", b"kept"].map(|key| (participant, cluster.getter(key, Mode::Shared)));
    assert_eq!(cluster.transact(participant, cluster.calls(&both)), b"row");
}
