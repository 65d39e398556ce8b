//! A move carries open blocks, and so neither waits for them nor holds up others.

use std::time::Duration;

use shardline_replication::NodeId;

use super::cluster::{Cluster, SPACE, add, millis};
use super::moves::{DRAINED, drain};
use crate::ids::CATALOG_NAME;
use crate::{Abort, Drawer, Failure, Mode, PartitionId};

impl Cluster {
    /// Logs its blocks as a move does, though none follows.
    fn carry_in_place(&self, partition: PartitionId) {
        let client = self.client(self.primary_of(partition));
        let state = &mut *client.0.state();
        state.primaries.get_mut(&partition).unwrap().carry_blocks(&mut state.replication);
    }

    fn logged_blocks(&self, partition: PartitionId) -> usize {
        let client = self.client(self.primary_of(partition));
        let state = client.0.state();
        let rows = state.replication.rows(partition).unwrap().tree(CATALOG_NAME);
        rows.range(b"carried", Some(b"carriee")).count()
    }
}

#[test]
fn an_idle_block_keeps_its_locks_writes_and_savepoints_through_a_drain() {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    let mut block = cluster.begin(moving, cluster.putter(b"a", b"kept"));
    let savepoint = block.savepoint();
    let step = cluster.send_step(Some(block), moving, cluster.putter(b"a", b"undone"));
    let (block, _) = cluster.wait(millis(100), step);
    let step = cluster.send_step(Some(block), moving, cluster.sharer(b"b"));
    let (mut block, _) = cluster.wait(millis(100), step);
    drain(cluster);
    cluster.until(millis(5000), |it| it.primary_of(moving) != DRAINED);
    cluster.until(millis(20_000), Cluster::is_whole);

    let writers =
        [b"a", b"b"].map(|key| cluster.submit(moving, cluster.getter(key, Mode::Exclusive)));
    cluster.run(millis(2000));
    assert!(!writers.iter().any(|it| it.is_done()));
    block.roll_back(&savepoint);
    let step = cluster.send_step(Some(block), moving, cluster.getter(b"a", Mode::Shared));
    let (block, reply) = cluster.wait(millis(100), step);
    assert_eq!((reply.unwrap(), cluster.commit(block)), (b"kept".to_vec(), Ok(())));
    assert_eq!(writers.map(|it| cluster.wait(millis(100), it).unwrap()), [&b"kept"[..], b""]);
    assert_eq!(cluster.logged_blocks(moving), 0);
}

/// The block has added and drawn, and searches only after the move.
#[test]
fn a_carried_block_knows_whether_it_has_shared_an_escrow_lock() {
    for is_shared in [false, true] {
        let cluster = &mut Cluster::start();
        let moving = cluster.partition_on(DRAINED);
        cluster.transact(moving, cluster.putter(b"account", &[0]));
        let credit = cluster.job(async |txn| add(txn, b"account").await.map(|()| Vec::new()));
        let mut block = cluster.begin(moving, credit.clone());
        if is_shared {
            cluster.transact(moving, credit);
        }
        drain(cluster);
        cluster.until(millis(5000), |it| it.primary_of(moving) != DRAINED);
        cluster.until(millis(20_000), Cluster::is_whole);
        assert!(cluster.count("branch_carried") > 0);
        let search = cluster.job(async |txn| {
            txn.expect_additions();
            txn.note_draw(1);
            txn.note_search(1, |_| true);
            Ok(txn.validate_searches().await.map(|()| Vec::new())?)
        });
        let step = cluster.spawn(async move { block.step(search).await.err() });
        let expected = is_shared.then_some(Failure::Aborted(Abort::Diverged));
        assert_eq!(cluster.wait(millis(1000), step), expected);
    }
}

#[test]
fn a_carried_block_keeps_its_turn_to_draw() {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    cluster.transact(moving, cluster.putter(b"account", &[0]));
    let credit = cluster.job(async |txn| add(txn, b"account").await.map(|()| Vec::new()));
    let post = cluster.job(async move |txn| {
        txn.expect_additions();
        txn.call(moving, credit.clone()).await?;
        Ok(vec![txn.draw(0, &mut Drawer::default(), 0).await? as u8])
    });
    let (mut block, first) = (cluster.client(0).begin(None), post.clone());
    let step = cluster.spawn(async move { (block.step(first).await, block) });
    let (_, block) = cluster.wait(millis(1000), step);
    drain(cluster);
    cluster.until(millis(5000), |it| it.primary_of(moving) != DRAINED);
    let next = cluster.submit(moving, post);
    cluster.run(millis(1000));
    assert!(!next.is_done());
    assert_eq!(cluster.commit(block), Ok(()));
    assert!(cluster.wait(millis(1000), next).unwrap()[0] > 0);
}

/// Each step sends two jobs at once, and every millisecond of the move meets some block's step or commit.
#[test]
fn no_block_fails_or_waits_long_beside_a_drain_among_long_blocks() {
    let cluster = &mut Cluster::start();
    let (moving, other) = (cluster.partition_on(DRAINED), cluster.partition_on(1));
    let clients = Vec::from_iter((0..60_u8).map(|rank| {
        let add = cluster.job(async move |txn| {
            let row = txn.get(SPACE, &[rank], Mode::Exclusive).await?.unwrap_or_default();
            txn.put(SPACE, &[rank], &[&row[..], b"+"].concat());
            Ok(row.to_vec())
        });
        let job = cluster.job(async move |txn| {
            let partitions = [moving, moving, other].into_iter().take(2 + usize::from(rank % 2));
            let calls = Vec::from_iter(partitions.map(|it| txn.call(it, add.clone())));
            Ok(futures_util::future::try_join_all(calls).await?.swap_remove(0))
        });
        let (client, idle) = (
            cluster.client(usize::from(rank % 3)),
            match rank {
                0..3 => millis(3000 + 500 * u64::from(rank)),
                3..6 => Duration::ZERO,
                _ => millis(40 + 7 * u64::from(rank)),
            },
        );
        cluster.spawn::<Result<(), Failure>>(async move {
            let now = || client.0.state().now();
            for round in 0.. {
                let (mut block, began) = (client.begin(None), now());
                for step in 0..2 {
                    assert_eq!(block.step(job.clone()).await?.len(), 4 * round + 2 * step);
                    client.rest(idle).await;
                }
                block.commit().await?;
                let waited = (now() - began).saturating_sub(2 * idle);
                assert!(waited < millis(300), "a block waited {waited:?}");
            }
            Ok(())
        })
    }));
    cluster.run(millis(500));
    drain(cluster);
    cluster.until(millis(5000), |it| it.primary_of(moving) != DRAINED);
    cluster.run(millis(8000));
    assert!(!clients.iter().any(|it| it.is_done()) && cluster.count("branch_carried") > 0);
}

#[test]
fn a_carried_block_that_is_aborted_is_no_longer_logged() {
    let cluster = &mut Cluster::start();
    let partition = cluster.partition_on(1);
    let _block = cluster.begin(partition, cluster.putter(b"a", b""));
    cluster.run(millis(100));
    cluster.carry_in_place(partition);
    assert_eq!(cluster.logged_blocks(partition), 1);
    cluster.lose_locks(partition);
    assert_eq!(cluster.logged_blocks(partition), 0);
}

#[test]
fn a_logged_block_takes_no_work_and_goes_on_if_the_move_is_put_off() {
    let cluster = &mut Cluster::start();
    let partition = cluster.partition_on(1);
    let client = cluster.client(1);
    let job = cluster.job(async move |_| {
        let state = client.0.state();
        let rows = state.replication.rows(partition).unwrap().tree(CATALOG_NAME);
        Ok(vec![rows.range(b"carried", Some(b"carriee")).count() as u8])
    });
    let mut block = cluster.begin(partition, cluster.putter(b"a", b""));
    for delay in 100..110 {
        cluster.run(millis(delay));
        let step = cluster.send_step(Some(block), partition, job.clone());
        cluster.step();
        cluster.carry_in_place(partition);
        let reply;
        (block, reply) = cluster.wait(millis(100), step);
        assert_eq!(reply, Ok(vec![0]));
    }
    assert_eq!((cluster.commit(block), cluster.count("branch_carried")), (Ok(()), 10));
}

/// As in a cluster that has been restored to an instant of a move.
#[test]
fn a_carried_block_whose_gateway_is_no_member_is_aborted_as_the_term_begins() {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    let _block = cluster.begin(moving, cluster.putter(b"a", b"never"));
    let client = cluster.client(DRAINED);
    for branch in client.0.state().primaries.get_mut(&moving).unwrap().branches.values_mut() {
        branch.sender.as_mut().unwrap().peer.node = NodeId(1);
    }
    drain(cluster);
    let is_led_elsewhere = |it: &Cluster| {
        let leader = it.primary_of(moving);
        leader != DRAINED && it.client(leader).0.state().primaries.contains_key(&moving)
    };
    cluster.until(millis(5000), is_led_elsewhere);
    assert_eq!(cluster.count("branch_carried"), 1);
    assert!(
        cluster.client(cluster.primary_of(moving)).0.state().primaries[&moving].branches.is_empty()
    );
    assert_eq!(cluster.transact(moving, cluster.getter(b"a", Mode::Exclusive)), b"");
    assert_eq!(cluster.logged_blocks(moving), 0);
}

/// The queue is 4 s long, and never empty. A later step waits there after it has written, and must write only once.
#[test]
fn a_move_beside_blocks_that_queue_for_a_row_holds_up_no_other_block() {
    for earlier_steps in [0, 1] {
        let cluster = &mut Cluster::start();
        let moving = cluster.partition_on(DRAINED);
        let clients = Vec::from_iter((0..41_u8).map(|rank| {
            let count = |keys: Vec<u8>| {
                let job = cluster.job(async move |txn| {
                    for &key in &keys {
                        let row = txn.get(SPACE, &[key], Mode::Exclusive).await?;
                        txn.put(SPACE, &[key], &[&row.unwrap_or_default()[..], b"+"].concat());
                    }
                    Ok(txn.get(SPACE, &[rank], Mode::Shared).await?.unwrap_or_default().to_vec())
                });
                cluster.calls(&[(moving, job)])
            };
            let mut jobs = vec![count(vec![rank]); earlier_steps];
            jobs.push(count(if rank == 0 { vec![rank] } else { vec![rank, u8::MAX] }));
            let client = cluster.client(usize::from(rank % 3));
            cluster.spawn::<Result<(), Failure>>(async move {
                let (now, mut writes) = (|| client.0.state().now(), 0);
                loop {
                    let (mut block, began) = (client.begin(None), now());
                    for job in &jobs {
                        writes += 1;
                        assert_eq!(block.step(job.clone()).await?.len(), writes);
                    }
                    client.rest(millis(if rank == 0 { 0 } else { 100 })).await;
                    block.commit().await?;
                    let took = now() - began;
                    assert!(rank > 0 || took < millis(300), "another row's block took {took:?}");
                    client.rest(millis(5)).await;
                }
            })
        }));
        cluster.run(millis(5000));
        drain(cluster);
        cluster.until(millis(30_000), |it| it.primary_of(moving) != DRAINED);
        cluster.run(millis(10_000));
        assert!(!clients.iter().any(|it| it.is_done()) && cluster.count("step_recalled") > 30);
    }
}
