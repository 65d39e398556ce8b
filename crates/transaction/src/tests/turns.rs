//! Work that needs all the rows of a table or a partition takes turns with blocks, and lets payments by.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use super::cluster::{Cluster, Job, PARTITIONS, Pending, SPACE, millis, put};
use super::splits::double;
use crate::{Abort, Failure, Mode, PartitionId};

/// Keys that are in every partition, now and after a doubling.
fn keys_of(client: u8) -> impl Iterator<Item = [u8; 2]> {
    (0..2 * u64::from(PARTITIONS)).map(move |rest| {
        let mut keys = (0..=255).map(|it| [client, it]);
        keys.find(|key| xxh3_64(key) % (2 * u64::from(PARTITIONS)) == rest).unwrap()
    })
}

/// Uses each key wherever it is by then.
fn user_of(cluster: &Cluster, keys: impl Iterator<Item = [u8; 2]>, mode: Mode) -> Job {
    let pieces = Vec::from_iter(keys.map(|key| {
        let piece = cluster.job(async move |txn| {
            match mode {
                Mode::Shared => drop(txn.get(SPACE, &key, mode).await?),
                _ => put(txn, &key, b"row").await?,
            }
            Ok(Vec::new())
        });
        (xxh3_64(&key), piece)
    }));
    cluster.job(async move |txn| {
        let map = txn.partition_map();
        let calls = pieces.iter().map(|(hash, it)| txn.call(map.partition_of(*hash), it.clone()));
        futures_util::future::try_join_all(Vec::from_iter(calls)).await.map(|_| Vec::new())
    })
}

/// Four clients whose blocks always overlap, in every partition. One ends only if it fails.
fn start_blocks(cluster: &mut Cluster, length: Duration) -> [Pending<Result<(), Failure>>; 4] {
    [0, 1, 2, 3].map(|rank| {
        let (client, job) = (cluster.client(0), user_of(cluster, keys_of(rank), Mode::Exclusive));
        cluster.spawn(async move {
            client.rest(length * u32::from(rank) / 4).await;
            loop {
                let mut block = client.begin(None);
                block.step(job.clone()).await?;
                client.rest(length).await;
                block.commit().await?;
            }
        })
    })
}

/// Whole transactions on rows of their own, in every partition. Returns the longest wait so far.
fn start_payments(cluster: &mut Cluster) -> Rc<Cell<Duration>> {
    let longest = Rc::new(Cell::new(Duration::ZERO));
    for key in keys_of(9).take(PARTITIONS as usize) {
        let job = user_of(cluster, [key].into_iter(), Mode::Exclusive);
        let (client, longest) = (cluster.client(1), longest.clone());
        cluster.spawn(async move {
            loop {
                let began = client.0.state().now();
                client.submit(PartitionId(1), job.clone()).await.unwrap();
                longest.set(longest.get().max(client.0.state().now() - began));
                client.rest(millis(50)).await;
            }
        });
    }
    longest
}

fn mapped(cluster: &Cluster) -> u32 {
    cluster.client(0).0.state().map().count()
}

fn lock_the_table(cluster: &mut Cluster, within: Duration) {
    let job = cluster.job(async |txn| {
        txn.lock_before_scans(&[(SPACE, Vec::new(), None)], Mode::Exclusive).await?;
        Ok(Vec::new())
    });
    let update = cluster.submit(PartitionId(2), job);
    cluster.wait(within, update).unwrap();
}

#[test]
fn a_split_waits_for_a_block_that_has_only_read_and_copies_its_rows_once() {
    let cluster = &mut Cluster::start();
    let [read, write] = [Mode::Shared, Mode::Exclusive].map(|it| user_of(cluster, keys_of(0), it));
    let client = cluster.client(0);
    let block = cluster.spawn(async move {
        let mut block = client.begin(None);
        block.step(read).await?;
        client.rest(millis(45_000)).await;
        block.step(write).await?;
        block.commit().await
    });
    cluster.run(millis(100));
    double(cluster);
    cluster.until(millis(10_000), |it| it.count("split_begun") > 0);
    cluster.run(millis(1000));
    let begun = cluster.count("split_begun");
    assert_eq!(cluster.wait(millis(45_000), block), Ok(()));
    assert_eq!(cluster.count("split_begun"), begun);
    cluster.until(millis(10_000), |it| mapped(it) == 2 * PARTITIONS);
}

#[test]
fn a_cluster_is_whole_while_its_splits_wait_for_an_idle_block() {
    let cluster = &mut Cluster::start();
    let (read, mut block) =
        (user_of(cluster, keys_of(0), Mode::Shared), cluster.client(0).begin(None));
    let block = cluster.spawn(async move { block.step(read).await.map(|_| block) });
    let block = cluster.wait(millis(1000), block).unwrap();
    double(cluster);
    cluster.until(millis(10_000), |it| it.count("split_begun") > 0);
    assert!(!cluster.is_whole());
    cluster.until(millis(12_000), Cluster::is_whole);
    cluster.commit(block).unwrap();
    cluster.until(millis(10_000), |it| mapped(it) == 2 * PARTITIONS);
}

#[test]
fn nowait_gets_a_free_row_while_a_split_waits_for_other_blocks() {
    let cluster = &mut Cluster::start();
    let _blocks = start_blocks(cluster, millis(2000));
    let lock = cluster.job(async |txn| {
        txn.set_nowait(true);
        Ok(txn.get(SPACE, b"own", Mode::Exclusive).await.map(|_| Vec::new())?)
    });
    let (client, job) = (cluster.client(1), cluster.calls(&[(PartitionId(0), lock)]));
    let locker = cluster.spawn::<Result<(), Failure>>(async move {
        loop {
            let mut block = client.begin(None);
            block.step(job.clone()).await?;
            block.commit().await?;
            client.rest(millis(20)).await;
        }
    });
    double(cluster);
    cluster.until(millis(30_000), |it| mapped(it) > PARTITIONS);
    assert!(!locker.is_done());
}

#[test]
fn partitions_split_among_blocks_that_always_overlap() {
    for length in [300, 6000].map(millis) {
        let cluster = &mut Cluster::start();
        let (blocks, longest) = (start_blocks(cluster, length), start_payments(cluster));
        cluster.run(length);
        double(cluster);
        cluster.until(millis(10_000), |it| it.count("split_begun") > 0);
        while let before = mapped(cluster)
            && before < 2 * PARTITIONS
        {
            cluster.until(millis(2000) + 4 * length, |it| mapped(it) > before);
        }
        assert!(!blocks.iter().any(|it| it.is_done()), "a block of {length:?} failed");
        assert!(longest.get() < millis(250), "a payment waited {:?}", longest.get());
    }
}

#[test]
fn readers_give_way_to_a_block_that_a_split_has_long_kept_from_writing() {
    let (cluster, length) = (&mut Cluster::start(), millis(8000));
    for rank in 0..4 {
        let (client, job) = (cluster.client(0), user_of(cluster, keys_of(rank), Mode::Shared));
        cluster.spawn(async move {
            client.rest(length * u32::from(rank) / 4).await;
            loop {
                let mut block = client.begin(None);
                block.step(job.clone()).await.unwrap();
                client.rest(length).await;
                block.commit().await.unwrap();
            }
        });
    }
    cluster.run(length);
    double(cluster);
    let (pay, end) = (user_of(cluster, keys_of(9), Mode::Exclusive), cluster.now + 20 * length);
    while mapped(cluster) < 2 * PARTITIONS {
        let (mut block, pay) = (cluster.client(1).begin(None), pay.clone());
        let payment = cluster.spawn(async move {
            block.step(pay).await?;
            block.commit().await
        });
        assert_eq!(cluster.wait(millis(1500), payment), Ok(()));
        assert!(cluster.now < end);
        cluster.run(millis(50));
    }
}

#[test]
fn a_lock_on_a_table_holds_up_no_payment_while_it_waits_for_blocks() {
    for (length, turns) in [(300, 3), (2000, 4), (30_000, 8)] {
        let (cluster, length) = (&mut Cluster::start(), millis(length));
        let (blocks, longest) = (start_blocks(cluster, length), start_payments(cluster));
        cluster.run(length);
        lock_the_table(cluster, millis(200) + turns * length);
        assert!(!blocks.iter().any(|it| it.is_done()), "a block of {length:?} failed");
        assert!(longest.get() < millis(250), "a payment waited {:?}", longest.get());
    }
}

fn change_the_table(cluster: &mut Cluster) -> Pending<super::cluster::Reply> {
    let change = cluster.job(async |txn| {
        let mut changes = shardline_store::Batch::new();
        changes.put(shardline_store::Space(SPACE.0 + 1), b"definition", b"new");
        txn.change_schema(changes, &[])?;
        txn.alter_spaces([SPACE])?;
        Ok(Vec::new())
    });
    cluster.submit(PartitionId(2), change)
}

#[test]
fn a_change_of_the_schema_evicts_later_blocks_and_holds_up_no_short_one() {
    for length in [500, 3000].map(millis) {
        let cluster = &mut Cluster::start();
        let (blocks, longest) = (start_blocks(cluster, length), start_payments(cluster));
        cluster.run(length);
        let (change, end) = (change_the_table(cluster), cluster.now + millis(1000) + 3 * length);
        let pay = user_of(cluster, keys_of(8), Mode::Exclusive);
        while !change.is_done() {
            let (mut block, pay) = (cluster.client(1).begin(None), pay.clone());
            let payment = cluster.spawn(async move {
                block.step(pay).await?;
                block.commit().await
            });
            assert_eq!(cluster.wait(millis(250), payment), Ok(()));
            assert!(cluster.now < end);
        }
        assert!(longest.get() < millis(250), "a payment waited {:?}", longest.get());
        cluster.run(length);
        assert!(blocks.iter().any(|it| it.is_done()));
    }
}

#[test]
fn a_change_of_the_schema_evicts_neither_an_earlier_block_nor_one_that_overlaps_that() {
    let cluster = &mut Cluster::start();
    let partition = cluster.partition_on(1);
    let earlier = cluster.begin(partition, cluster.putter(b"a", b""));
    let change = change_the_table(cluster);
    cluster.run(millis(5000));
    let later = cluster.begin(partition, cluster.putter(b"b", b""));
    for block in [earlier, later] {
        cluster.run(millis(5000));
        assert!(!change.is_done());
        assert_eq!(cluster.commit(block), Ok(()));
    }
    cluster.wait(millis(1000), change).unwrap();
}

/// Each is still open when the one before has ended, and the change has tried again.
#[test]
fn a_change_of_the_schema_evicts_a_later_block_only_after_two_rounds() {
    let cluster = &mut Cluster::start();
    let partition = cluster.partition_on(1);
    let mut open = cluster.begin(partition, cluster.putter(b"a", b""));
    let change = change_the_table(cluster);
    for key in [b"b", b"c"] {
        cluster.run(millis(3000));
        let next = cluster.begin(partition, cluster.putter(key, b"row"));
        assert_eq!(cluster.commit(std::mem::replace(&mut open, next)), Ok(()));
    }
    cluster.wait(millis(3000), change).unwrap();
    assert_eq!(cluster.commit(open), Err(Failure::Aborted(Abort::StaleCatalog)));
    assert_eq!(cluster.transact(partition, cluster.getter(b"c", Mode::Shared)), b"");
}

#[test]
fn a_lock_on_a_table_gets_its_turn_among_long_whole_transactions() {
    let (cluster, length) = (&mut Cluster::start(), millis(2000));
    for rank in 0..4_u8 {
        let write = cluster.putter([b"a", b"b", b"c", b"d"][usize::from(rank)], b"");
        let job = cluster.job(async move |txn| {
            for partition in (0..PARTITIONS).map(PartitionId) {
                txn.call(partition, write.clone()).await?;
            }
            txn.sleep(length).await?;
            Ok(Vec::new())
        });
        let client = cluster.client(0);
        cluster.spawn(async move {
            client.rest(length * u32::from(rank) / 4).await;
            loop {
                client.submit(PartitionId(1), job.clone()).await.unwrap();
            }
        });
    }
    cluster.run(length);
    lock_the_table(cluster, 10 * length);
}
