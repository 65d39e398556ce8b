//! A wave of splits leaves each row in one partition, for snapshots too.

use std::rc::Rc;

use shardline_replication::Placement;
use shardline_store::{Batch, Rows};
use xxhash_rust::xxh3::xxh3_64;

use super::cluster::{Cluster, PARTITIONS, SPACE, millis, put};
use crate::message::Bytes;
use crate::snapshot::members::Members;
use crate::snapshot::pin::Pin;
use crate::split::copy::Import;
use crate::{Abort, Mode, PartitionId};

fn keys_in(rows: &Rows) -> Vec<Vec<u8>> {
    rows.tree(SPACE).range(&[], None).map(|(key, _)| key.to_vec()).collect()
}

/// Returns how many rows it has put.
fn fill(cluster: &mut Cluster, partition: PartitionId) -> usize {
    let (map, keys) = (cluster.client(0).0.state().map(), (0..1000u16).map(u16::to_be_bytes));
    let keys = Vec::from_iter(keys.filter(|key| map.partition_of(xxh3_64(key)) == partition));
    let count = keys.len();
    let job = cluster.job(async move |txn| {
        for key in &keys {
            put(txn, key, b"row").await?;
        }
        Ok(Vec::new())
    });
    cluster.transact(partition, job);
    count
}

/// Adds the empty children, which the cluster then fills.
pub(super) fn double(cluster: &Cluster) {
    double_with(cluster, |_| ());
}

/// Each child begins on its parent's nodes, unless that is changed.
fn double_with(cluster: &Cluster, change: impl FnOnce(&mut [Placement])) {
    let system = cluster.client(cluster.primary_of(PartitionId::SYSTEM));
    let node = &mut system.0.state().replication;
    let (placements, founders) = (node.placements_for_doubling(), node.founders_for_doubling());
    let mut placements = placements.unwrap();
    change(&mut placements);
    node.add_partitions(PartitionId(PARTITIONS), &placements, Some(founders));
}

pub(super) fn begin_splits(cluster: &mut Cluster) {
    double(cluster);
    cluster.until(millis(60_000), |it| it.count("split_begun") > 0);
}

/// Splits a parent of 400 chunks, whose link to its backup takes 40 ms. Returns the milliseconds that this took.
fn split_beside_slow_link(cluster: &mut Cluster, mut disturb: impl FnMut(&mut Cluster)) -> u64 {
    let map = cluster.client(0).0.state().map();
    let (parent, child, _) = map.next_split();
    let keys = (0..=u16::MAX).map(u16::to_be_bytes);
    let keys = Vec::from_iter(keys.filter(|it| map.partition_of(xxh3_64(it)) == parent).take(2000));
    let written = keys.clone();
    let job = cluster.job(async move |txn| {
        for key in &written {
            put(txn, key, &[0; 200]).await?;
        }
        Ok(Vec::new())
    });
    cluster.transact(parent, job);
    let [primary, backup, _] = cluster.roles_in(parent);
    double_with(cluster, |placements| placements.rotate_left(2));
    cluster.until(millis(60_000), |it| it.count("split_begun") > 0);

    let began = cluster.now;
    cluster.delayed = Some((primary, backup, millis(40)));
    while !cluster.client(primary).0.state().map().contains(child) {
        assert!(cluster.now - began < millis(60_000));
        disturb(cluster);
        cluster.step();
    }
    let took = (cluster.now - began).as_millis() as u64;
    cluster.run(millis(500));
    let keys_of = |it| {
        let node = cluster.client(cluster.primary_of(it));
        keys_in(node.0.state().replication.rows(it).unwrap())
    };
    let mut found = [parent, child].map(keys_of).concat();
    found.sort();
    assert!(found.iter().eq(&keys));
    took
}

/// One chunk for each round trip would take 16 s, and all at once would hold up commits.
#[test]
fn a_splits_pace_does_not_depend_on_the_round_trip() {
    let cluster = &mut Cluster::start();
    let took = split_beside_slow_link(cluster, |_| ());
    assert!((400..1600).contains(&took), "it took {took} ms");
}

#[test]
fn a_split_goes_on_when_its_steps_overtake_one_that_was_lost() {
    let (cluster, mut steps) = (&mut Cluster::start(), 0);
    split_beside_slow_link(cluster, |cluster| {
        steps += 1;
        if (100..104).contains(&steps) {
            let (parent, child) = (PartitionId(0), PartitionId(PARTITIONS));
            cluster.lose_packets_between(cluster.primary_of(parent), cluster.primary_of(child));
        }
    });
    assert!(cluster.count("split_step_sent_again") > 0);
    assert!(cluster.count("split_begun") <= cluster.count("split_finished") + 2);
}

/// Once it has rows, only its mark makes a move or a checkpoint carry its first records.
#[test]
fn a_child_that_waits_for_its_flushes_takes_its_steps_in_order() {
    let cluster = &mut Cluster::cold();
    let (parent, child, after) = cluster.client(0).0.state().map().next_split();
    let keys = (0..=u16::MAX).map(u16::to_be_bytes);
    let keys =
        Vec::from_iter(keys.filter(|it| after.partition_of(xxh3_64(it)) == child).take(3000));
    let job = cluster.job(async move |txn| {
        for key in &keys {
            put(txn, key, &[0; 1000]).await?;
        }
        Ok(Vec::new())
    });
    cluster.holds_builds = true;
    cluster.transact(parent, job);
    begin_splits(cluster);
    let node = cluster.client(cluster.primary_of(parent));
    let bytes_of_child = || node.0.state().replication.rows(child).map_or(0, Rows::bytes);
    cluster.until(millis(60_000), |_| bytes_of_child() > 1200 << 10);
    cluster.holds_builds = false;
    cluster.until(millis(60_000), |_| node.0.state().map().contains(child));
    assert_eq!(cluster.count("split_step_sent_again"), 0);
}

#[test]
fn a_child_whose_node_knows_of_no_archive_is_marked_before_it_has_rows() {
    let cluster = &mut Cluster::start();
    let (client, map) = (cluster.client(0), cluster.client(0).0.state().map());
    for (parent, _) in map.next_splits() {
        fill(cluster, parent);
    }
    let unaware = client.0.state().catalogs.latest.clone();
    let set = cluster.spawn(async move { client.set_archive(Some(Vec::new())).await });
    cluster.wait(millis(1000), set).unwrap();
    let nodes = Vec::from_iter(cluster.nodes.iter().map(|it| it.client()));
    for node in nodes.clone() {
        let round = cluster.spawn(async move { node.next_shipment(&Default::default(), 1).await });
        cluster.wait(millis(1000), round);
    }
    nodes.iter().for_each(|node| node.0.state().catalogs.latest = unaware.clone());

    double(cluster);
    cluster.until(millis(60_000), |cluster| {
        let has_rows = |&(_, child): &(_, PartitionId)| {
            let node = &nodes[cluster.primary_of(child)].0.state().replication;
            let has_rows = node.rows(child).is_some_and(|rows| !keys_in(rows).is_empty());
            assert!(!has_rows || node.is_archived(child), "partition {child} has no mark");
            has_rows
        };
        map.next_splits().filter(has_rows).count() == PARTITIONS as usize
    });
}

/// That try has a branch again, as after a repeat of its first step.
#[test]
fn a_child_takes_no_rows_from_an_earlier_try() {
    let cluster = &mut Cluster::start();
    begin_splits(cluster);
    let child = PartitionId(PARTITIONS);
    let node = cluster.client(cluster.primary_of(child));
    let state = &mut *node.0.state();
    let (attempt, age, now) = (state.new_attempt_id(), state.new_age(), state.now());
    let primary = state.primaries.get_mut(&child).unwrap();
    primary.open(attempt, age, now);
    let mut rows = Batch::new();
    rows.put(SPACE, b"since deleted", b"row");
    let late = Import { attempt, number: 0, batch: Bytes(rows.into_bytes()) };
    assert_eq!(primary.on_import(&mut state.replication, late).err(), Some(Abort::Lost(child)));
    assert!(keys_in(primary.rows(&state.replication)).is_empty());
}

/// The second parent's node pauses before it copies, and the coordinator's only after its commit.
#[test]
fn a_pin_that_is_paused_through_a_split_has_the_rows_that_its_parent_keeps() {
    let cluster = &mut Cluster::start();
    let map = cluster.client(0).0.state().map();
    let (parent, _) = map.next_splits().nth(1).unwrap();
    let count = fill(cluster, parent);
    begin_splits(cluster);

    let node = cluster.client(cluster.primary_of(parent));
    let pin = {
        let state = &mut *node.0.state();
        let cut = state.new_cut_id();
        let primary = state.primaries.get_mut(&parent).unwrap();
        let pin = Pin::of(cut, primary.rows(&state.replication).without_slots());
        primary.pins.push(Rc::downgrade(&pin));
        pin
    };
    cluster.until(millis(60_000), |_| {
        let state = node.0.state();
        state.replication.rows(parent).is_some_and(|rows| keys_in(rows).len() < count)
    });

    let stamp = |rank| {
        let client = cluster.client(rank);
        let state = client.0.state();
        state.stamp_at(state.clock.tick())
    };
    let members = Members::of((0..cluster.nodes.len()).map(stamp).collect());
    let (state, pin) = (node.0.state(), &mut *pin.borrow_mut());
    pin.resume(members.into(), Vec::new(), Default::default());
    let kept = keys_in(state.replication.rows(parent).unwrap());
    assert!((1..count).contains(&kept.len()));
    assert_eq!(keys_in(pin.rows(&*state.engine)), kept);
}

/// A key is found absent from the parent's files and then put, while the parent's own flushes are stuck.
#[test]
fn a_split_leaves_nothing_that_goes_by_the_parents_old_layers() {
    let cluster = &mut Cluster::cold();
    let map = cluster.client(0).0.state().map();
    let ((parent, child), after) =
        (map.next_splits().next().unwrap(), map.up_to(PartitionId(PARTITIONS)));
    let keys = (0..=255)
        .map(|last| [1, 128, last])
        .filter(|key| after.partition_of(xxh3_64(key)) == parent);
    let keys: &'static [[u8; 3]] = Vec::from_iter(keys).leak();
    fill(cluster, parent);
    cluster.run(millis(500));
    let rank = cluster.primary_of(parent);
    for (limit, key) in [(Some(0), &keys[0]), (None, &keys[1])] {
        cluster.files.get_mut(&rank).unwrap().limit = limit;
        cluster.transact(parent, cluster.putter(key, b"new"));
        cluster.run(millis(100));
    }
    assert_eq!(cluster.count("cold_row_absent"), 2);
    let delays_the_split = cluster.begin(parent, cluster.getter(&keys[2], Mode::Shared));
    begin_splits(cluster);
    cluster.run(millis(500));
    let node = cluster.client(rank);
    let pin = {
        let state = &mut *node.0.state();
        let pin = Pin::of(state.new_cut_id(), state.replication.rows(parent).unwrap().clone());
        state.primaries.get_mut(&parent).unwrap().pins.push(Rc::downgrade(&pin));
        pin
    };
    cluster.commit(delays_the_split).unwrap();
    cluster.until(millis(5000), |_| node.0.state().map().contains(child));
    assert_eq!(cluster.transact(parent, cluster.getter(&keys[1], Mode::Shared)), b"new");
    assert!(pin.borrow().is_broken());
}
