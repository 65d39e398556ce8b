//! Rows in files are read, locked and added to as those in memory are.

use std::cell::Cell;
use std::rc::Rc;

use shardline_store::View;

use super::cluster::{Cluster, Job, SPACE, add, millis, put};
use crate::snapshot::pin::Pin;
use crate::{Abort, Failure, Halt, Mode, PartitionId, RowCursor, Txn};

fn view(cluster: &Cluster, partition: PartitionId) -> View {
    let client = cluster.client(cluster.primary_of(partition));
    client.0.state().replication.rows(partition).unwrap().view(SPACE).clone()
}

fn until_cold(cluster: &mut Cluster, partition: PartitionId) {
    cluster.until(millis(5000), |it| view(it, partition).bytes() == 0);
}

fn flush(cluster: &mut Cluster) {
    let flushes = cluster.count("cold_rows_flushed");
    cluster.until(millis(5000), |it| it.count("cold_rows_flushed") > flushes);
}

/// A partition whose keys and rows are the single bytes below `count`, in memory or frozen.
fn filled(count: u8) -> (Cluster, PartitionId) {
    let mut cluster = Cluster::cold();
    let here = cluster.partition_on(1);
    let fill = cluster.job(async move |txn| {
        for key in 0..count {
            put(txn, &[key], &[key]).await?;
        }
        Ok(Vec::new())
    });
    cluster.holds_builds = true;
    cluster.transact(here, fill);
    (cluster, here)
}

fn cooled(count: u8) -> (Cluster, PartitionId) {
    let (mut cluster, here) = filled(count);
    cluster.holds_builds = false;
    until_cold(&mut cluster, here);
    (cluster, here)
}

async fn rows_of(cursor: RowCursor) -> Result<Vec<u8>, Halt> {
    Ok(cursor.collect(usize::MAX).await?.into_iter().flat_map(|(_, row)| row).collect())
}

async fn scan_all(txn: &Txn) -> Result<Vec<u8>, Halt> {
    rows_of(txn.scan(SPACE, &[], None, Mode::Shared).await?).await
}

fn adder(cluster: &Cluster, key: u8) -> Job {
    cluster.job(async move |txn| add(txn, &[key]).await.map(|()| Vec::new()))
}

fn deleter(cluster: &Cluster, key: u8) -> Job {
    cluster.job(async move |txn| {
        txn.get(SPACE, &[key], Mode::Exclusive).await?;
        txn.delete(SPACE, &[key]);
        Ok(Vec::new())
    })
}

#[test]
fn a_scan_merges_every_layer_with_its_own_writes_in_either_direction() {
    let (cluster, here) = &mut cooled(200);
    cluster.holds_builds = true;
    cluster.transact(*here, cluster.putter(&[20], &[220]));
    cluster.until(millis(200), |it| view(it, *here).frozen().is_some());
    cluster.transact(*here, deleter(cluster, 30));
    cluster.transact(*here, cluster.putter(&[40], &[240]));
    for is_backward in [false, true] {
        let scan = cluster.job(async move |txn| {
            txn.scan(SPACE, &[], None, Mode::Update).await?;
            txn.put(SPACE, &[50], &[250]);
            txn.get(SPACE, &[60], Mode::Exclusive).await?;
            txn.delete(SPACE, &[60]);
            let cursor = txn.scan(SPACE, &[10], Some(&[190]), Mode::Shared).await?;
            for (key, row) in
                [(11, Some(11)), (20, Some(220)), (30, None), (50, Some(250)), (60, None)]
            {
                assert_eq!(cursor.look_up(&[key]).await?.map(|it| it[0]), row);
            }
            Err(Halt::Error(rows_of(cursor.backward_if(is_backward)).await?))
        });
        let kept = (10..190).filter(|it| ![30, 60].contains(it));
        let mut rows =
            Vec::from_iter(kept.map(|it| if [20, 40, 50].contains(&it) { it + 200 } else { it }));
        if is_backward {
            rows.reverse();
        }
        let scan = cluster.submit(*here, scan);
        assert_eq!(cluster.wait(millis(1000), scan), Err(Failure::Error(rows)));
    }
    assert!(cluster.count("cold_scan") > 1 && cluster.count("cold_scan_backward") > 1);
}

#[test]
fn a_statement_sees_the_cold_rows_that_it_has_itself_overwritten() {
    let (cluster, here) = &mut cooled(4);
    let job = cluster.job(async |txn| {
        txn.scan(SPACE, &[], None, Mode::Exclusive).await?;
        txn.delete(SPACE, &[0]);
        txn.set_command(txn.new_command()?);
        (0..2).for_each(|key| txn.put(SPACE, &[key], &[9]));
        txn.delete(SPACE, &[2]);
        txn.put(SPACE, &[7], &[9]);
        let mut cursor = txn.scan(SPACE, &[], None, Mode::Shared).await?;
        txn.rewind(&mut cursor);
        rows_of(cursor).await
    });
    assert_eq!(cluster.transact(*here, job), [1, 2, 3]);
}

#[test]
fn a_file_that_no_node_has_is_an_error_and_not_an_absent_row() {
    let (cluster, here) = &mut cooled(4);
    cluster.run(millis(500));
    cluster.files.clear();
    let peek = cluster.job(async |txn| {
        Ok(txn.get_if_free(SPACE, &[1], Mode::Exclusive).await?.unwrap_or_default().to_vec())
    });
    let on_snapshot = cluster.job(async |txn| {
        txn.require_snapshot()?;
        Ok(txn.get(SPACE, &[1], Mode::Shared).await?.unwrap_or_default().to_vec())
    });
    let jobs = [cluster.putter(&[1], b"again"), cluster.job(scan_all), peek, on_snapshot];
    for job in jobs {
        let pending = cluster.submit(*here, job);
        assert_eq!(
            cluster.wait(millis(60_000), pending),
            Err(Failure::Aborted(Abort::Unreadable(*here)))
        );
    }
}

/// The primary's node has lost its files, and the backup's is paused.
fn without_files_at_hand() -> (Cluster, PartitionId) {
    let (mut cluster, here) = cooled(4);
    cluster.run(millis(500));
    let [primary, backup, _] = cluster.roles_in(here);
    cluster.files.remove(&primary);
    cluster.paused = Some(backup);
    (cluster, here)
}

#[test]
fn a_transaction_waits_for_a_file_whose_holder_is_away() {
    let (cluster, here) = &mut without_files_at_hand();
    let read = cluster.submit(*here, cluster.getter(&[1], Mode::Shared));
    cluster.run(millis(8000));
    cluster.paused = None;
    assert_eq!(cluster.wait(millis(5000), read), Ok(vec![1]));
}

#[test]
fn a_holder_that_stays_away_gives_an_error_that_can_be_retried() {
    let (cluster, here) = &mut without_files_at_hand();
    let read = cluster.submit(*here, cluster.getter(&[1], Mode::Shared));
    assert_eq!(cluster.wait(millis(20_000), read), Err(Failure::Aborted(Abort::FileAway(*here))));
}

/// A node holds files of many partitions, and any of them may be the first to fail a scan.
#[test]
fn the_wait_for_files_ends_though_each_try_misses_another_partitions() {
    let cluster = &mut Cluster::cold();
    let (partitions, tries) = ([0, 1].map(|rank| cluster.partition_on(rank)), Cell::new(0));
    let scan = cluster.job(async move |_| {
        Err(Abort::FileAway(partitions[tries.replace(tries.get() + 1) % 2]).into())
    });
    let scan = cluster.submit(partitions[0], scan);
    let outcome = cluster.wait(millis(20_000), scan);
    assert!(matches!(outcome, Err(Failure::Aborted(Abort::FileAway(_)))), "{outcome:?}");
}

/// More rows than one turn keeps. The one that is read has no lock but the range's.
#[test]
fn a_flush_keeps_the_rows_under_a_range() {
    let (cluster, here) = &mut filled(250);
    cluster.until(millis(200), |it| view(it, *here).frozen().is_some());
    let job = cluster.job(async |txn| {
        txn.scan(SPACE, &[10], Some(&[240]), Mode::Exclusive).await?;
        let row = txn.try_lock_row(SPACE, &[239], Mode::Shared)?.unwrap();
        txn.sleep(millis(500)).await?;
        Ok(txn.read_row(&row, |row| row.unwrap_or_default().to_vec())?)
    });
    let pending = cluster.submit(*here, job);
    cluster.run(millis(20));
    cluster.holds_builds = false;
    flush(cluster);
    assert!(!pending.is_done() && cluster.count("locked_rows_kept_in_part") > 0);
    assert_eq!(view(cluster, *here).newest().len(), 230);
    assert_eq!(cluster.wait(millis(1000), pending), Ok(vec![239]));
}

#[test]
fn a_flush_keeps_a_row_that_has_been_read_speculatively() {
    let (cluster, here) = &mut filled(2);
    cluster.hot.push((*here, &[1]));
    let job = cluster.job(async |txn| {
        let row = txn.lock_row(SPACE, &[1], Mode::Exclusive).await?;
        txn.sleep(millis(30)).await?;
        assert!(txn.read_row(&row, |row| row.is_some())?);
        Ok(Vec::new())
    });
    cluster.run(millis(200));
    let pending = cluster.submit(*here, job);
    cluster.until(millis(100), |it| it.count("speculation") > 0);
    cluster.holds_builds = false;
    flush(cluster);
    assert_eq!(cluster.wait(millis(1000), pending), Ok(Vec::new()));
}

#[test]
fn a_late_read_does_not_undo_an_addition() {
    let (cluster, here) = &mut cooled(2);
    cluster.reads_to_hold = 1;
    let late = cluster.submit(*here, adder(cluster, 1));
    cluster.until(millis(100), |it| it.reads_to_hold == 0);
    cluster.holds_builds = true;
    cluster.transact(*here, adder(cluster, 1));
    cluster.release_reads();
    cluster.wait(millis(100), late).unwrap();
    assert_eq!(cluster.transact(*here, cluster.getter(&[1], Mode::Shared)), [3]);
}

/// It has no lock, so nothing keeps the later row in memory.
#[test]
fn a_late_read_does_not_undo_a_write_that_has_been_flushed() {
    let (cluster, here) = &mut cooled(2);
    let peek = cluster.job(async |txn| {
        Ok(txn.get_if_free(SPACE, &[1], Mode::Exclusive).await?.unwrap_or_default().to_vec())
    });
    cluster.reads_to_hold = 1;
    let late = cluster.submit(*here, peek);
    cluster.until(millis(100), |it| it.reads_to_hold == 0);
    cluster.transact(*here, adder(cluster, 1));
    until_cold(cluster, *here);
    cluster.release_reads();
    assert_eq!(cluster.wait(millis(100), late), Ok(vec![2]));
    assert_eq!(cluster.transact(*here, cluster.getter(&[1], Mode::Shared)), [2]);
}

#[test]
fn a_key_that_was_found_absent_is_found_once_it_is_flushed() {
    let (cluster, here) = &mut cooled(2);
    cluster.transact(*here, cluster.putter(&[0, 5], b"new"));
    assert_eq!(cluster.count("cold_row_absent"), 1);
    until_cold(cluster, *here);
    assert_eq!(cluster.transact(*here, cluster.getter(&[0, 5], Mode::Shared)), b"new");
}

#[test]
fn a_paused_pin_is_not_warmed_with_a_later_row() {
    let (cluster, here) = &mut cooled(2);
    let pin = {
        let client = cluster.client(cluster.primary_of(*here));
        let state = &mut *client.0.state();
        let pin = Pin::of(
            postcard::from_bytes(&[1; 16]).unwrap(),
            state.replication.rows(*here).unwrap().clone(),
        );
        state.primaries.get_mut(here).unwrap().pins.push(Rc::downgrade(&pin));
        pin
    };
    let overwrite_unwarmed = cluster.job(async |txn| {
        txn.scan(SPACE, &[], None, Mode::Exclusive).await?;
        txn.put(SPACE, &[1], &[9]);
        Ok(Vec::new())
    });
    cluster.transact(*here, overwrite_unwarmed);
    cluster.run(millis(1000));
    assert_eq!(cluster.transact(*here, cluster.getter(&[1], Mode::Shared)), [9]);
    assert_eq!(cluster.transact(*here, cluster.getter(&[0], Mode::Shared)), [0]);
    let pin = pin.borrow();
    assert_eq!([0, 1].map(|key| pin.kept().get(SPACE, &[key])), [Some(&[0][..]), None]);
}

#[test]
fn a_full_node_warms_only_a_few_rows_for_each_transaction() {
    let (cluster, here) = &mut cooled(1);
    for key in 0..40 {
        let fill =
            cluster.job(async move |txn| put(txn, &[key], &[key; 10_000]).await.map(|()| vec![]));
        cluster.transact(*here, fill);
    }
    until_cold(cluster, *here);
    cluster.nodes[cluster.primary_of(*here)].set_memory_room(0);
    for (keys, outcome) in
        [(0..30, Err(Failure::Aborted(Abort::TooManyColdRows))), (30..40, Ok(vec![]))]
    {
        let read = cluster.job(async move |txn| {
            for key in keys.clone() {
                txn.get(SPACE, &[key], Mode::Shared).await?;
            }
            Ok(Vec::new())
        });
        let read = cluster.submit(*here, read);
        assert_eq!(cluster.wait(millis(1000), read), outcome);
    }
}
