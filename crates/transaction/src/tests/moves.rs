//! A planned move fails nobody's transaction.

use shardline_replication::{CopyState, MemberState, Release};

use super::cluster::{Cluster, Job, NODES, PARTITIONS, millis, put};
use crate::ids::{COUNTERS, Key};
use crate::locks::Target;
use crate::{Abort, Failure, Interactive, Mode, PartitionId};

pub(super) const DRAINED: usize = 3;

pub(super) fn drain(cluster: &Cluster) {
    let leader = &cluster.nodes[cluster.primary_of(PartitionId::SYSTEM)];
    leader.set_member_state(cluster.client(DRAINED).node(), MemberState::Draining).unwrap();
}

/// The same job, after which no move can carry its branch.
fn uncarried(cluster: &Cluster, partition: PartitionId, job: Job) -> Job {
    cluster.job(async move |txn| {
        txn.lock(Target::Key(Key::new(COUNTERS, b"uncarried")), Mode::Shared, None).await?;
        txn.call(partition, job.clone()).await
    })
}

fn begin_uncarried(cluster: &mut Cluster, partition: PartitionId, job: Job) -> Interactive {
    cluster.begin(partition, uncarried(cluster, partition, job))
}

#[test]
fn a_move_gets_its_turn_among_blocks_that_always_overlap_and_ends_none() {
    for idle in [10, 100, 3000, 7000].map(millis) {
        let cluster = &mut Cluster::start();
        let moving = cluster.partition_on(DRAINED);
        let clients = [(b"a", 0), (b"b", 1), (b"c", 2)].map(|(key, rank)| {
            let job = uncarried(cluster, moving, cluster.putter(key, b""));
            let (client, job) = (cluster.client(0), cluster.calls(&[(moving, job)]));
            cluster.spawn::<Result<(), Failure>>(async move {
                client.rest(idle * rank / 3).await;
                loop {
                    let mut block = client.begin(None);
                    block.step(job.clone()).await?;
                    client.rest(idle).await;
                    block.commit().await?;
                }
            })
        });
        cluster.run(idle);
        drain(cluster);
        // It waits for the blocks that are there, and for those that outlast each of three closures.
        cluster.until(millis(5000) + 4 * idle, |it| it.primary_of(moving) != DRAINED);
        cluster.run(2 * idle);
        assert!(!clients.iter().any(|it| it.is_done()), "a block that idles for {idle:?} failed");
    }
}

#[test]
fn a_block_that_idles_for_good_holds_up_neither_a_move_nor_other_blocks() {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    let older = begin_uncarried(cluster, moving, cluster.putter(b"a", b""));
    drain(cluster);
    cluster.until(millis(20_000), |it| it.count("switchover_postponed_for_transaction") > 0);
    let idle = begin_uncarried(cluster, moving, cluster.putter(b"b", b""));
    cluster.commit(older).unwrap();
    cluster.run(millis(100));
    let step = cluster.send_step(None, moving, cluster.putter(b"c", b""));
    assert_eq!(cluster.wait(millis(300), step).1, Ok(Vec::new()));
    cluster.run(millis(5000));
    assert_eq!(cluster.primary_of(moving), DRAINED);
    cluster.until(millis(10_000), |it| it.primary_of(moving) != DRAINED);
    assert_eq!(cluster.commit(idle), Err(Failure::Aborted(Abort::Lost(moving))));
}

#[test]
fn nor_does_it_hold_up_a_move_by_way_of_those_that_wait_for_it() {
    let cluster = &mut Cluster::start();
    let [moving, near, far] = [DRAINED, 1, 2].map(|rank| cluster.partition_on(rank));
    let [a, b, c] = [b"a", b"b", b"c"].map(|key| cluster.putter(key, b""));
    let bystander = cluster.begin(far, c);
    let idle = cluster.begin(far, a.clone());
    let whole = cluster.calls(&[(near, b.clone()), (far, a.clone())]);
    let whole = cluster.submit(near, whole);
    let block = begin_uncarried(cluster, moving, a);
    let step = cluster.send_step(Some(block), near, b);
    drain(cluster);
    cluster.run(millis(9000));
    assert!(!whole.is_done() && !step.is_done());

    let (block, reply) = cluster.wait(millis(3000), step);
    assert_eq!((reply, cluster.commit(block)), (Ok(Vec::new()), Ok(())));
    assert_eq!(cluster.wait(millis(1), whole), Ok(Vec::new()));
    assert_eq!(cluster.commit(idle), Err(Failure::Aborted(Abort::Lost(far))));
    assert_eq!(cluster.commit(bystander), Ok(()));
    cluster.until(millis(5000), |it| it.primary_of(moving) != DRAINED);
}

/// A node hears nothing of a move but by way of other nodes, so it sends work to the old primary, and
/// learns of the new one before that work has come back.
fn work_is_sent_by_an_old_route(meanwhile: fn(&mut Cluster, usize, PartitionId)) {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    let route = cluster.nodes[0].routes()[moving.index()];
    let is_stranger = |&rank: &usize| route.nodes().all(|it| it != cluster.client(rank).node());
    let gateway = (0..NODES).find(is_stranger).unwrap();
    let holder = begin_uncarried(cluster, moving, cluster.putter(b"a", b""));
    drain(cluster);
    cluster.run(millis(5000));

    let [one, other] = [b"b", b"c"].map(|key| cluster.putter(key, b""));
    let job = cluster.job(async move |txn| {
        let calls = [txn.call(moving, one.clone()), txn.call(moving, other.clone())];
        futures_util::future::try_join_all(calls).await.map(|_| Vec::new())
    });
    let (mut block, nothing) = (cluster.client(gateway).begin(None), cluster.calls(&[]));
    let first = cluster.spawn(async move { block.step(nothing).await.map(|_| block) });
    let mut block = cluster.wait(millis(1000), first).unwrap();
    cluster.held.push((gateway, DRAINED));
    let rest = cluster.spawn(async move {
        block.step(job).await?;
        block.commit().await
    });
    cluster.commit(holder).unwrap();
    cluster.until(millis(200), |it| {
        it.nodes[gateway].routes()[moving.index()].primary != route.primary
    });
    meanwhile(cluster, gateway, moving);
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(1000), rest), Ok(()));
}

#[test]
fn work_that_was_sent_by_an_old_route_goes_on_to_the_new_primary() {
    work_is_sent_by_an_old_route(|cluster, _, _| cluster.run(millis(50)));
}

#[test]
fn so_it_does_if_the_old_primary_is_slow_and_has_given_up_its_replica() {
    work_is_sent_by_an_old_route(|cluster, gateway, moving| {
        cluster.run(millis(250));
        let (route, old) =
            (cluster.nodes[gateway].routes()[moving.index()], cluster.client(DRAINED));
        assert!(route.copies().all(|it| it.node != old.node()));
    });
}

/// The work waits for the shard that had the replica, and the question goes to the one that has it now.
#[test]
fn a_question_that_overtakes_a_blocks_work_within_a_node_does_not_end_the_block() {
    let cluster = &mut Cluster::start();
    let [first, second] = [1, 2].map(|rank| cluster.partition_on(rank));
    let block = cluster.begin(first, cluster.putter(b"a", b""));
    cluster.held.push((0, 2));
    let step = cluster.send_step(Some(block), second, cluster.putter(b"b", b""));
    cluster.run(millis(20));
    let (asker, attempt) = {
        let gateway = cluster.client(0);
        let state = gateway.0.state();
        (state.replication.address(), *state.attempts.keys().next().unwrap())
    };
    let backup = cluster.client(cluster.roles_in(second)[1]);
    backup.0.state().on_changed_shards(second);
    assert!(!backup.0.state().handovers.is_recent(second, cluster.now));
    cluster.client(2).0.state().on_changed_shards(second);
    cluster.client(2).0.state().on_is_working(asker, second, attempt, 0);
    cluster.run(millis(20));
    cluster.held.clear();
    let (block, reply) = cluster.wait(millis(100), step);
    assert_eq!((reply, cluster.commit(block)), (Ok(Vec::new()), Ok(())));
}

#[test]
fn a_move_waits_for_a_report_that_awaits_a_writer() {
    let cluster = &mut Cluster::start();
    let [moving, coordinator, slow] = [DRAINED, 1, 2].map(|rank| cluster.partition_on(rank));
    cluster.transact(moving, cluster.putter(b"a", b"old"));
    let writes = [(moving, cluster.putter(b"a", b"new")), (slow, cluster.putter(b"gate", b""))];
    let gate = cluster.begin(slow, cluster.putter(b"gate", b""));
    let older = begin_uncarried(cluster, moving, cluster.putter(b"b", b""));
    drain(cluster);
    cluster.run(millis(5000));
    let job = cluster.job(async move |txn| {
        writes.iter().for_each(|(partition, job)| txn.defer(*partition, job.clone()));
        Ok(Vec::new())
    });
    let writer = cluster.submit(coordinator, job);
    cluster.run(millis(20));

    let (mut report, freeze) = (
        cluster.client(0).begin(None),
        cluster.job(async |txn| {
            txn.require_snapshot()?;
            Ok(Vec::new())
        }),
    );
    let frozen = cluster.spawn(async move { report.step(freeze).await.map(|_| report) });
    let report = cluster.wait(millis(1000), frozen).unwrap();
    // The writer's coordinator is slow to say that it is after the cut.
    cluster.held.push((1, DRAINED));
    cluster.commit(older).unwrap();
    cluster.run(millis(150));
    cluster.held.clear();
    drop(gate);
    cluster.wait(millis(2000), writer).unwrap();
    cluster.until(millis(5000), |it| it.primary_of(moving) != DRAINED);

    assert!(cluster.nodes[DRAINED].status().moves_wanted > Some(0), "it may not be stopped yet");
    let read = cluster.send_step(Some(report), moving, cluster.getter(b"a", Mode::Shared));
    assert_eq!(cluster.wait(millis(1000), read).1, Ok(b"old".into()));
}

#[test]
fn a_report_takes_in_a_late_commit_of_a_node_that_has_given_up_its_last_partition() {
    let cluster = &mut Cluster::start();
    let partitions = || (0..PARTITIONS).map(PartitionId);
    // Node 0 leads the cuts, so it must reach all the others.
    let (next, rank) = (2, 1);
    let routes = cluster.nodes[0].routes();
    let [last, written] = [[DRAINED, next], [rank, 0]].map(|pair| {
        let pair = pair.map(|it| cluster.client(it).node());
        partitions().find(|it| routes[it.index()].copies().map(|it| it.node).eq(pair)).unwrap()
    });
    let older = begin_uncarried(cluster, last, cluster.putter(b"b", b""));
    drain(cluster);
    cluster.run(millis(5000));
    assert!(partitions().all(|it| (cluster.primary_of(it) == DRAINED) == (it == last)));

    // The outcome is held up, and so is the next primary's repetition of it.
    let write = cluster.putter(b"a", b"new");
    let job = cluster.job(async move |txn| {
        txn.defer(written, write.clone());
        put(txn, b"c", b"").await.map(|()| Vec::new())
    });
    let writer = cluster.spawn(cluster.client(DRAINED).submit(last, job));
    let is_prepared = |it: &Cluster| {
        it.client(rank).0.state().primaries[&written].branches.values().any(|it| it.is_prepared())
    };
    cluster.until(millis(100), is_prepared);
    cluster.held = vec![(DRAINED, rank), (next, rank)];
    cluster.wait(millis(100), writer).unwrap();
    cluster.commit(older).unwrap();
    cluster.until(millis(200), |it| it.primary_of(last) != DRAINED);

    let freeze = cluster.job(async |txn| {
        txn.require_snapshot()?;
        Ok(Vec::new())
    });
    let mut report = cluster.client(0).begin(None);
    let frozen = cluster.spawn(async move { report.step(freeze).await.map(|_| report) });
    let mut report = cluster.wait(millis(100), frozen).unwrap();
    assert!(is_prepared(cluster));
    cluster.held.clear();
    let read = cluster.calls(&[(written, cluster.getter(b"a", Mode::Shared))]);
    let read = cluster.spawn(async move { report.step(read).await });
    assert_eq!(cluster.wait(millis(1000), read), Ok(b"new".into()));
}

#[test]
fn a_closed_partition_lets_in_a_block_that_others_wait_for() {
    let cluster = &mut Cluster::start();
    let [moving, other] = [DRAINED, 1].map(|rank| cluster.partition_on(rank));
    let older = begin_uncarried(cluster, moving, cluster.putter(b"a", b""));
    drain(cluster);
    cluster.run(millis(5000));
    let inside = begin_uncarried(cluster, moving, cluster.putter(b"b", b""));
    cluster.commit(older).unwrap();
    cluster.until(millis(100), |it| it.count("closed_for_move") == 1);
    // The nodes agree on ages only roughly.
    cluster.run(millis(100));
    let outside = cluster.begin(other, cluster.putter(b"c", b""));
    let step = cluster.send_step(Some(outside), moving, cluster.putter(b"d", b""));
    cluster.run(millis(50));
    assert!(!step.is_done());
    let _waiter = cluster.send_step(Some(inside), other, cluster.putter(b"c", b""));
    assert_eq!(cluster.wait(millis(50), step).1, Ok(Vec::new()));
}

#[test]
fn a_move_gets_its_turn_among_statements_of_any_length() {
    let cluster = &mut Cluster::start();
    let (moving, length) = (cluster.partition_on(DRAINED), millis(40_000));
    let read = cluster.getter(b"a", Mode::Shared);
    let job = cluster.job(async move |txn| {
        txn.call(moving, read.clone()).await?;
        txn.sleep(length).await?;
        Ok(Vec::new())
    });
    let clients = [0, 1, 2, 3].map(|rank| {
        let (client, job) = (cluster.client(0), job.clone());
        cluster.spawn::<Result<(), Failure>>(async move {
            client.rest(length * rank / 4).await;
            loop {
                client.begin(None).step(job.clone()).await?;
            }
        })
    });
    drain(cluster);
    cluster.until(20 * length, |it| it.primary_of(moving) != DRAINED);
    assert_eq!(cluster.count("abort_by_lost_locks"), 0);
    assert!(!clients.iter().any(|it| it.is_done()));
}

/// Gives every partition rows, and empties one node.
fn cluster_with_an_empty_node() -> Cluster {
    let mut cluster = Cluster::start();
    for partition in (0..PARTITIONS).map(PartitionId) {
        for first in (0..200_u8).step_by(20) {
            let fill = cluster.job(async move |txn| {
                for key in first..first + 20 {
                    put(txn, &[key], &[0; 1000]).await?;
                }
                Ok(Vec::new())
            });
            cluster.transact(partition, fill);
        }
    }
    drain(&cluster);
    cluster.until(millis(120_000), |it| bytes_on(it, DRAINED) == 0);
    cluster
}

fn bytes_on(cluster: &Cluster, rank: usize) -> u64 {
    cluster.nodes[rank].status().copies.iter().map(|copy| copy.bytes).sum()
}

fn activate(cluster: &Cluster) {
    let leader = &cluster.nodes[cluster.primary_of(PartitionId::SYSTEM)];
    leader.set_member_state(cluster.client(DRAINED).node(), MemberState::Active).unwrap();
}

#[test]
fn rows_stop_moving_to_a_node_once_it_is_at_its_memory_limit_and_go_on_when_it_has_room() {
    let cluster = &mut cluster_with_an_empty_node();
    activate(cluster);
    cluster.until(millis(20_000), |it| {
        it.nodes.iter().flat_map(|node| node.status().copies).any(
            |copy| matches!(copy.state, CopyState::Copying { sent_bytes, .. } if sent_bytes > 0),
        )
    });
    cluster.nodes[DRAINED].set_row_capacity(0);
    cluster.run(millis(20_000));
    assert!(bytes_on(cluster, DRAINED) < 100_000, "{} bytes", bytes_on(cluster, DRAINED));
    assert!(cluster.is_whole(), "nobody need wait for those moves");

    cluster.nodes[DRAINED].set_row_capacity(1 << 30);
    cluster.until(millis(60_000), |it| bytes_on(it, DRAINED) > 400_000 && it.is_whole());
}

#[test]
fn a_drain_waits_for_room_and_a_full_node_takes_only_the_log_for_one_that_has_failed() {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    cluster.transact(moving, cluster.putter(b"a", b"row"));
    cluster.nodes[..DRAINED].iter().for_each(|node| node.set_row_capacity(0));
    cluster.run(millis(1000));
    drain(cluster);
    cluster.run(millis(10_000));
    assert!(!cluster.is_whole() && bytes_on(cluster, DRAINED) > 0);

    cluster.paused = Some(DRAINED);
    cluster.until(millis(10_000), |it| it.count("copy_waits_for_room") > 0);
    for partition in (0..PARTITIONS).map(PartitionId) {
        cluster.transact(partition, cluster.putter(b"b", b"row"));
    }
    assert_eq!(cluster.transact(moving, cluster.getter(b"a", Mode::Shared)), b"row");
    let mut copies = cluster.nodes[..DRAINED].iter().flat_map(|node| node.status().copies);
    assert!(copies.any(|copy| {
        copy.partition == moving && matches!(copy.state, CopyState::WaitsForRoom { .. })
    }));

    cluster.nodes[..DRAINED].iter().for_each(|node| node.set_row_capacity(1 << 30));
    cluster.until(millis(10_000), |it| {
        let copies = it.nodes[..DRAINED].iter().flat_map(|node| node.status().copies);
        copies.filter(|copy| copy.state == CopyState::Backup).count() == PARTITIONS as usize
    });
}

/// Its locks are gone by then, and it has left no record by which the next primary could answer.
#[test]
fn a_move_waits_for_a_commit_without_writes_to_be_confirmed() {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    let backup = cluster.nodes[0].routes()[moving.index()].backup.unwrap().node;
    let backup = (0..NODES).find(|&rank| cluster.client(rank).node() == backup).unwrap();
    let gateway = (0..NODES).find(|&rank| rank != backup && rank != DRAINED).unwrap();
    let mut block = cluster.client(gateway).begin(None);
    let write = uncarried(cluster, moving, cluster.putter(b"a", b""));
    let [nothing, write] = [&[][..], &[(moving, write)]].map(|it| cluster.calls(it));
    let undone = cluster.spawn(async move {
        block.step(nothing).await?;
        let savepoint = block.savepoint();
        block.step(write).await?;
        block.roll_back(&savepoint);
        Ok::<_, Failure>(block)
    });
    let block = cluster.wait(millis(1000), undone).unwrap();
    drain(cluster);
    cluster.until(millis(20_000), |it| it.count("switchover_postponed_for_transaction") > 0);

    // The move is tried again within that time.
    cluster.held.push((backup, DRAINED));
    let commit = cluster.spawn(block.commit());
    cluster.run(millis(40));
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(1000), commit), Ok(()));
    cluster.until(millis(10_000), |it| it.primary_of(moving) != DRAINED);
}

#[test]
fn a_snapshot_is_read_at_a_new_node_that_the_gateway_has_not_heard_of() {
    let cluster = &mut Cluster::start();
    let partitions = || (0..PARTITIONS).map(PartitionId);
    for partition in partitions() {
        cluster.transact(partition, cluster.putter(b"a", b"1"));
    }
    let leader = cluster.primary_of(PartitionId::SYSTEM);
    let gateway = (leader + 1) % NODES;
    cluster.paused = Some(gateway);
    cluster.add_node();
    cluster.until(millis(60_000), |it| partitions().any(|id| it.primary_of(id) == NODES));
    cluster.run(millis(2000));

    let freeze = cluster.job(async |txn| {
        txn.require_snapshot()?;
        Ok(Vec::new())
    });
    let mut exporter = cluster.client(leader).begin(None);
    let exporter = cluster.spawn(async move { exporter.step(freeze).await.map(|_| exporter) });
    let exporter = cluster.wait(millis(1000), exporter).unwrap();
    let snapshot = exporter.export_snapshot().unwrap();

    (cluster.paused, cluster.held) = (None, (0..=NODES).map(|it| (it, gateway)).collect());
    let read = cluster.getter(b"a", Mode::Shared);
    let job = cluster.calls(&Vec::from_iter(partitions().map(|it| (it, read.clone()))));
    let mut block = cluster.client(gateway).begin(None);
    let report = cluster.spawn(async move {
        block.import_snapshot(&snapshot).await?;
        block.step(job).await
    });
    cluster.run(millis(20));
    assert_eq!(cluster.nodes[gateway].address_of(cluster.client(NODES).node()), None);
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(1000), report), Ok(b"11111111".into()));
}

#[test]
fn a_drain_does_not_end_a_report_whose_steps_call_no_partition() {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    let freeze = cluster.job(async |txn| {
        txn.require_snapshot()?;
        Ok(Vec::new())
    });
    let mut block = cluster.client(0).begin(None);
    let frozen = cluster.spawn(async move { block.step(freeze).await.map(|_| block) });
    let mut block = cluster.wait(millis(100), frozen).unwrap();
    drain(cluster);
    let (client, job) = (cluster.client(0), cluster.calls(&[]));
    let busy = cluster.spawn(async move {
        for _ in 0..15 {
            client.rest(millis(1000)).await;
            block.step(job.clone()).await?;
        }
        block.commit().await
    });
    assert_eq!(cluster.wait(millis(16_000), busy), Ok(()));
    cluster.until(millis(5000), |it| it.primary_of(moving) != DRAINED);
}

#[test]
fn a_role_without_rights_has_one_grace_for_all_the_moves() {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    let write = cluster.putter(b"a", b"");
    let job = cluster.job(async move |txn| {
        txn.note_rights(7, false);
        txn.call(moving, write.clone()).await
    });
    let client = cluster.client(0);
    cluster.spawn(async move {
        loop {
            let mut block = client.begin(None);
            while block.step(job.clone()).await.is_ok() {
                client.rest(millis(100)).await;
            }
        }
    });
    for within in [7500, 3000] {
        cluster.run(millis(200));
        let (from, leader) = (cluster.primary_of(moving), cluster.primary_of(PartitionId::SYSTEM));
        let node = cluster.client(from).node();
        cluster.nodes[leader].set_member_state(node, MemberState::Draining).unwrap();
        cluster.until(millis(within), |it| it.primary_of(moving) != from);
        let leader = cluster.primary_of(PartitionId::SYSTEM);
        cluster.nodes[leader].set_member_state(node, MemberState::Active).unwrap();
    }
}

/// A node that was drained and has come back sleeps through a cut. It then commits a writer that is
/// prepared in two of the pins, of which the report has read one.
#[test]
fn a_last_stamp_covers_no_later_commit_of_its_node() {
    let cluster = &mut Cluster::start();
    drain(cluster);
    cluster.until(millis(5000), |it| it.client(DRAINED).0.state().primaries.is_empty());
    let leader = &cluster.nodes[cluster.primary_of(PartitionId::SYSTEM)];
    leader.set_member_state(cluster.client(DRAINED).node(), MemberState::Active).unwrap();
    cluster.run(millis(5000));

    let (routes, sleeper) = (cluster.nodes[0].routes(), cluster.client(DRAINED).node());
    let is_apart = |it: &PartitionId| routes[it.index()].copies().all(|it| it.node != sleeper);
    let mut apart = (0..PARTITIONS).map(PartitionId).filter(is_apart);
    let one = apart.next().unwrap();
    let other = apart.find(|&it| cluster.primary_of(it) != cluster.primary_of(one)).unwrap();
    let (write, read) = (cluster.putter(b"a", b"new"), cluster.getter(b"a", Mode::Shared));
    let job =
        cluster.calls(&[cluster.partition_on(DRAINED), one, other].map(|it| (it, write.clone())));
    let mut block = cluster.client(DRAINED).begin(None);
    let writer = cluster.spawn(async move {
        block.step(job).await?;
        block.commit().await
    });
    let is_prepared = |it: &Cluster, partition| {
        let client = it.client(it.primary_of(partition));
        client.0.state().primaries[&partition].branches.values().any(|it| it.is_prepared())
    };
    cluster.until(millis(100), |it| is_prepared(it, one) && is_prepared(it, other));
    (cluster.paused, cluster.held) = (Some(DRAINED), vec![(cluster.primary_of(other), DRAINED)]);

    let freeze = cluster.job(async |txn| {
        txn.require_snapshot()?;
        Ok(Vec::new())
    });
    let mut report = cluster.client(0).begin(None);
    let frozen = cluster.spawn(async move { report.step(freeze).await.map(|_| report) });
    cluster.until(millis(550), |it| it.count("snapshot") > 0);
    cluster.paused = None;
    let report = cluster.wait(millis(100), frozen).unwrap();
    let step = cluster.send_step(Some(report), one, read.clone());
    let (report, reply) = cluster.wait(millis(100), step);
    assert_eq!((reply, writer.is_done()), (Ok(Vec::new()), false));

    cluster.held.clear();
    cluster.wait(millis(100), writer).unwrap();
    let step = cluster.send_step(Some(report), other, read);
    assert_eq!(cluster.wait(millis(100), step).1, Err(Failure::Aborted(Abort::Lost(other))));
}

/// Clients whose whole transactions lock their rows, as after a draw from a sequence, and always overlap.
fn start_lockers(cluster: &mut Cluster, partition: PartitionId, length: std::time::Duration) {
    for (key, rank) in [b"x", b"y", b"z"].into_iter().zip(0..) {
        let (write, coordinator) = (cluster.putter(key, b""), cluster.partition_on(1));
        let job = cluster.job(async move |txn| {
            txn.with_attempt(|it, _| it.policy.hot_rows = crate::message::HotRows::Lock)?;
            txn.call(partition, write.clone()).await?;
            txn.sleep(length).await?;
            Ok(Vec::new())
        });
        let client = cluster.client(0);
        cluster.spawn(async move {
            client.rest(length * rank / 3).await;
            loop {
                client.submit(coordinator, job.clone()).await.unwrap();
            }
        });
    }
}

#[test]
fn a_move_does_not_take_whole_transactions_that_lock_for_blocks() {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    start_lockers(cluster, moving, millis(3000));
    cluster.run(millis(3000));
    drain(cluster);
    cluster.until(millis(6000), |it| it.primary_of(moving) != DRAINED);
    assert_eq!(cluster.count("closed_for_move"), 0);
}

#[test]
fn a_move_that_has_yielded_to_a_block_waits_for_no_more_whole_transactions() {
    let cluster = &mut Cluster::start();
    let moving = cluster.partition_on(DRAINED);
    let older = begin_uncarried(cluster, moving, cluster.putter(b"a", b""));
    drain(cluster);
    cluster.run(millis(5000));
    let inside = begin_uncarried(cluster, moving, cluster.putter(b"b", b""));
    start_lockers(cluster, moving, millis(5000));
    cluster.commit(older).unwrap();
    cluster.run(millis(1000));
    cluster.commit(inside).unwrap();
    cluster.until(millis(300), |it| it.primary_of(moving) != DRAINED);
}

#[test]
fn a_partition_opens_again_if_an_old_whole_transaction_comes_while_it_is_closed() {
    let cluster = &mut Cluster::start();
    let [moving, other] = [DRAINED, 1].map(|rank| cluster.partition_on(rank));
    let gate = cluster.begin(other, cluster.putter(b"gate", b""));
    let sleep = cluster.job(async |txn| Ok(txn.sleep(millis(5000)).await.map(|()| Vec::new())?));
    let steps = [
        (other, cluster.putter(b"gate", b"")),
        (moving, cluster.putter(b"w", b"")),
        (other, sleep),
    ];
    let whole = cluster.submit(other, cluster.calls(&steps));
    let older = begin_uncarried(cluster, moving, cluster.putter(b"a", b""));
    drain(cluster);
    cluster.run(millis(5000));
    let inside = begin_uncarried(cluster, moving, cluster.putter(b"b", b""));
    let closures = cluster.count("closed_for_move");
    cluster.commit(older).unwrap();
    cluster.until(millis(100), |it| it.count("closed_for_move") > closures);
    cluster.commit(gate).unwrap();
    cluster.commit(inside).unwrap();

    cluster.run(millis(100));
    let step = cluster.send_step(None, moving, cluster.putter(b"c", b""));
    assert_eq!(cluster.wait(millis(400), step).1, Ok(Vec::new()));
    assert_eq!(cluster.wait(millis(6000), whole), Ok(Vec::new()));
}

#[test]
fn moves_wait_together_for_blocks_that_use_every_partition() {
    // All of them take no longer than one may among such blocks.
    let most_blocks = 4;
    let (count, length) = (64, millis(3000));
    let cluster = &mut Cluster::of_releases(&vec![Release::default(); NODES], count);
    let (partitions, write) = (move || (0..count).map(PartitionId), cluster.putter(b"a", b""));
    let job = cluster.job(async move |txn| {
        let calls = Vec::from_iter(partitions().map(|it| txn.call(it, write.clone())));
        for call in calls {
            call.await?;
        }
        Ok(Vec::new())
    });
    let client = cluster.client(0);
    let loader = cluster.spawn::<Result<(), Failure>>(async move {
        loop {
            let mut block = client.begin(None);
            block.step(job.clone()).await?;
            client.rest(length).await;
            block.commit().await?;
        }
    });
    cluster.run(millis(500));
    drain(cluster);
    cluster.until(millis(5000) + most_blocks * length, |it| {
        partitions().all(|id| it.primary_of(id) != DRAINED)
    });
    assert!(!loader.is_done());
}
