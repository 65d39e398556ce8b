//! A partition that has lost its rows does not pass its old catalog off as the current one.

use shardline_replication::{MemberState, Release};
use shardline_store::Batch;

use super::cluster::{Cluster, SPACE, millis};
use crate::{Abort, Mode, PartitionId};

const NODES: usize = 6;
const PARTITIONS: u32 = 12;

fn lose_rows_while_no_repair_can_end(fails_over: bool) {
    let releases = vec![Release::default(); NODES];
    let cluster = &mut Cluster::of_releases(&releases, PARTITIONS);
    let define = cluster.job(async |txn| {
        txn.lock_reference_rows(SPACE, &[b"table"], Mode::Exclusive).await?;
        let mut changes = Batch::new();
        changes.put(SPACE, b"table", b"exists");
        txn.change_reference_rows(changes)?;
        Ok(Vec::new())
    });
    cluster.transact(PartitionId::SYSTEM, define);
    cluster.run(millis(500));

    // The clients are on node 1, and one of them holds a lock that the repair needs.
    let hold = cluster.job(async |txn| {
        let name = crate::locks::Target::Key(crate::ids::Key::catalog_name());
        txn.lock(name, Mode::Shared, None).await?;
        super::cluster::put(txn, b"a", b"0").await.map(|()| Vec::new())
    });
    let held = cluster.partition_on(1);
    let holding = cluster.send_step(Some(cluster.client(1).begin(None)), held, hold);
    let (holder, spared) = (cluster.wait(millis(100), holding).0, cluster.roles_in(held));
    let is_apart = |it: &PartitionId| {
        cluster.roles_in(*it)[..2].iter().all(|rank| !spared[..2].contains(rank))
    };
    let damaged = (1..PARTITIONS).map(PartitionId).find(is_apart).unwrap();
    let cut_off = |cluster: &mut Cluster, rank| {
        cluster.held.extend((0..NODES).flat_map(|other| [(rank, other), (other, rank)]));
    };
    let lost = &cluster.roles_in(damaged)[..2];
    for &rank in lost {
        cut_off(cluster, rank);
        for told in (0..NODES).filter(|it| !lost.contains(it)) {
            let node = cluster.client(rank).node();
            cluster.nodes[told].set_member_state(node, MemberState::LostWithData).unwrap();
        }
    }
    cluster.until(millis(5000), |it| !lost.contains(&it.primary_of(damaged)));
    if fails_over {
        cluster.run(millis(300));
        let first = cluster.primary_of(damaged);
        assert_ne!(first, 1, "the lock stays");
        cut_off(cluster, first);
        cluster.until(millis(5000), |it| it.primary_of(damaged) != first);
        cluster.held.retain(|(one, other)| lost.contains(one) || lost.contains(other));
    }

    let lookups = [false, true].map(|needs_snapshot| {
        let look_up = cluster.job(async move |txn| match txn.catalog().rows.get(SPACE, b"table") {
            _ if needs_snapshot && !txn.reads_snapshot() => Err(Abort::NeedsSnapshot.into()),
            found => Ok(found.unwrap_or(b"no such table").to_vec()),
        });
        cluster.spawn(cluster.client(1).submit(damaged, look_up))
    });
    cluster.run(millis(500));
    assert_eq!(cluster.count("catalog_repaired"), 0);
    cluster.commit(holder).unwrap();
    for lookup in lookups {
        assert_eq!(cluster.wait(millis(20_000), lookup).unwrap(), b"exists");
    }
}

#[test]
fn an_emptied_partition_waits_for_the_repair_of_its_catalog() {
    lose_rows_while_no_repair_can_end(false);
}

#[test]
fn so_does_the_next_primary_of_an_emptied_partition() {
    lose_rows_while_no_repair_can_end(true);
}
