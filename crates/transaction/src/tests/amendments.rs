//! Release 0.6 could log an addition together with assignments, under a lock that others shared.

use super::cluster::{Cluster, SPACE, millis};
use crate::Mode;
use crate::ids::{Key, Row};
use crate::locks::{LockMode, Target};
use crate::participant::writes::Change;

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
