//! Every wait for a lock ends, and in time.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::FutureExt;

use super::cluster::{Cluster, NODES, SPACE, millis, put};
use crate::timeouts::commit_time;
use crate::{
    Abort, CatalogVersion, FIRST_ENGINE_SPACE, Failure, Halt, Mode, PartitionId, SchemaLocks,
};

#[test]
fn a_writer_gets_its_turn_among_readers_that_always_overlap() {
    for held in [500, 2000, 5000].map(millis) {
        let cluster = &mut Cluster::start();
        let here = cluster.partition_on(1);
        for rank in 0..4 {
            let client = cluster.client(0);
            let job = cluster.calls(&[(here, cluster.getter(b"a", Mode::Shared))]);
            cluster.spawn(async move {
                client.rest(held * rank / 4).await;
                loop {
                    let mut block = client.begin(None);
                    block.step(job.clone()).await.unwrap();
                    client.rest(held).await;
                }
            });
        }
        cluster.run(millis(100));
        let writer = cluster.submit(here, cluster.putter(b"a", b""));
        cluster.wait(millis(30_000), writer).unwrap();
    }
}

#[test]
fn a_lock_timeout_covers_the_wait_for_a_lent_row() {
    let cluster = &mut Cluster::start();
    let mut both = [1, 2].map(|rank| cluster.partition_on(rank));
    both.sort();
    let [lender, agent] = both;
    cluster.hot = vec![(lender, b"hot"), (agent, b"hot")];
    let _idle = cluster.begin(agent, cluster.putter(b"cold", b""));
    let [hot, cold] = [b"hot" as &[u8], b"cold"].map(|key| cluster.putter(key, b""));
    let blocked = cluster.calls(&[(lender, hot.clone()), (agent, hot), (agent, cold)]);
    cluster.submit(lender, blocked);
    cluster.until(millis(100), |it| it.count("rerun") == 1);

    let [timed, other] = [b"hot" as &[u8], b"also hot"].map(|key| {
        cluster.job(async move |txn| {
            txn.set_lock_timeout(Some(millis(100)));
            put(txn, key, b"").await.map(|()| Vec::new())
        })
    });
    cluster.hot.push((agent, b"also hot"));
    let pending = cluster.submit(lender, cluster.calls(&[(lender, timed), (agent, other)]));
    assert_eq!(cluster.wait(millis(500), pending), Err(Failure::Aborted(Abort::LockTimeout)));
}

#[test]
fn a_row_that_was_found_free_is_not_waited_for() {
    let cluster = &mut Cluster::start();
    let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
    cluster.hot.push((here, b"hot"));
    let gate = cluster.begin(there, cluster.putter(b"gate", b""));
    let wait = cluster.getter(b"gate", Mode::Shared);
    let job = cluster.job(async move |txn| {
        put(txn, b"hot", b"").await?;
        if !txn.is_locked(SPACE, b"job", Mode::Exclusive)? {
            txn.get(SPACE, b"job", Mode::Exclusive).await?;
        }
        txn.call(there, wait.clone()).await
    });
    let worker = cluster.submit(here, job);
    cluster.run(millis(20));
    let _rival = cluster.send_step(None, here, cluster.putter(b"job", b""));
    cluster.run(millis(20));
    drop(gate);
    cluster.wait(millis(500), worker).unwrap();
}

/// Whole transactions defer their first lock, and so take it last.
#[test]
fn a_block_that_locks_in_order_is_never_the_victim_of_one_that_does_so_too() {
    let cluster = &mut Cluster::start();
    let [first, second] = [1, 2].map(|rank| cluster.partition_on(rank));
    let write = cluster.putter(b"a", b"");
    let (early, late) = (write.clone(), write.clone());
    let job = cluster.job(async move |txn| {
        match txn.may_defer() {
            true => txn.defer(first, early.clone()),
            false => _ = txn.call(first, early.clone()).await?,
        }
        txn.call(second, late.clone()).await?;
        txn.sleep(millis(20)).await.map_err(Halt::from).map(|()| Vec::new())
    });
    let whole = cluster.submit(cluster.partition_on(3), job);
    let clients = [0; 3].map(|_| {
        let steps = [first, second].map(|it| cluster.calls(&[(it, write.clone())]));
        let client = cluster.client(0);
        cluster.spawn(async move {
            for _ in 0..10 {
                let mut block = client.begin(None);
                block.step(steps[0].clone()).await?;
                client.rest(millis(10)).await;
                block.step(steps[1].clone()).await?;
                block.commit().await?;
            }
            Ok::<(), Failure>(())
        })
    });
    clients.into_iter().for_each(|it| cluster.wait(millis(5000), it).unwrap());
    cluster.wait(millis(5000), whole).unwrap();
}

#[test]
fn a_node_is_given_up_within_a_second() {
    let cluster = &mut Cluster::start();
    let (client, node) = (cluster.client(0), cluster.client(1).node());
    let gone = cluster.spawn(async move { client.until_gone(node).await });
    cluster.run(millis(3000));
    assert!(!gone.is_done());
    cluster.paused = Some(1);
    cluster.wait(millis(800), gone);
}

#[test]
fn a_change_of_the_schema_gets_its_turn_among_others_that_always_overlap() {
    let cluster = &mut Cluster::start();
    let [shared, exclusive] = [Mode::Shared, Mode::Exclusive].map(|mode| {
        cluster.job(async move |txn| {
            let locks =
                SchemaLocks { parts: vec![(b"part".into(), mode)], ..SchemaLocks::default() };
            txn.lock_schema(locks).await.map(|_| Vec::new()).map_err(Halt::from)
        })
    });
    for rank in 0..4 {
        let (client, job) = (cluster.client(0), shared.clone());
        cluster.spawn(async move {
            client.rest(millis(500) * rank).await;
            loop {
                let mut block = client.begin(None);
                block.step(job.clone()).await.unwrap();
                client.rest(millis(2000)).await;
            }
        });
    }
    cluster.run(millis(100));
    let change = cluster.submit(cluster.partition_on(1), exclusive);
    cluster.wait(millis(30_000), change).unwrap();
}

/// The writer waits for a reader, which waits for a block that is queued behind the writer.
#[test]
fn a_waiter_that_has_long_had_its_way_yields_in_a_cycle() {
    let cluster = &mut Cluster::start();
    let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
    let (read, write) = (cluster.sharer(b"a"), cluster.putter(b"a", b""));
    let first = cluster.begin(here, read.clone());
    cluster.submit(here, write.clone());
    cluster.run(millis(1500));
    let reader = cluster.begin(here, read.clone());
    let block = cluster.begin(there, write.clone());
    drop(first);
    cluster.run(millis(100));
    let queued = cluster.send_step(Some(block), here, read);
    cluster.run(millis(100));
    assert!(!queued.is_done());
    let _waiting = cluster.send_step(Some(reader), there, write);
    assert_eq!(cluster.wait(millis(100), queued).1, Ok(Vec::new()));
}

/// Each of two readers is queued behind a writer that waits for the other.
#[test]
fn a_cycle_through_two_queues_is_found() {
    let cluster = &mut Cluster::start();
    let places = [1, 2].map(|rank| cluster.partition_on(rank));
    let (read, write) = (cluster.sharer(b"a"), cluster.putter(b"a", b""));
    let first = places.map(|it| cluster.begin(it, read.clone()));
    let _writers = places.map(|it| cluster.submit(it, write.clone()));
    cluster.run(millis(1500));
    let [one, other] = places.map(|it| cluster.begin(it, read.clone()));
    drop(first);
    cluster.run(millis(100));
    let one = cluster.send_step(Some(one), places[1], read.clone());
    cluster.run(millis(100));
    assert!(!one.is_done());
    let other = cluster.send_step(Some(other), places[0], read);
    cluster.until(millis(150), |_| one.is_done() || other.is_done());
}

/// The first cycle, while the writer is in its first span.
#[test]
fn beside_slow_links_a_new_waiter_yields_in_a_cycle() {
    let cluster = &mut Cluster::start();
    let here = cluster.partition_on(1);
    cluster.slow = vec![(1, 2), (2, 1), (1, 3), (3, 1)];
    cluster.run(millis(500));
    assert!(commit_time(&cluster.client(1).0.state().replication) > millis(170));
    let (read, write) = (cluster.getter(b"a", Mode::Shared), cluster.putter(b"b", b""));
    let reader = cluster.begin(here, read.clone());
    cluster.submit(here, cluster.putter(b"a", b""));
    cluster.run(millis(5));
    let block = cluster.begin(here, write.clone());
    let queued = cluster.send_step(Some(block), here, read);
    cluster.run(millis(5));
    let _waiting = cluster.send_step(Some(reader), here, write);
    assert_eq!(cluster.wait(millis(100), queued).1, Ok(Vec::new()));
}

/// Only one of those who want a version asks in each period, and it may always be a newcomer.
#[test]
fn a_catalog_is_fetched_though_each_who_asks_begins_with_a_wrong_hint() {
    let cluster = &mut Cluster::start();
    let source = cluster.primary_of(PartitionId::SYSTEM);
    let (empty, mut version) = (CatalogVersion::default(), CatalogVersion::default());
    version.splits = 1;
    cluster.client(source).0.state().catalogs.learn(version, (empty, &[]), None);
    let [client, other] = [1, 2].map(|it| cluster.client((source + it) % NODES));
    let fetched = cluster.spawn(async move {
        let other = other.0.state().replication.address();
        while client.0.catalog_within(1, version, Some(other.into())).await.is_err() {}
    });
    cluster.wait(millis(200), fetched);
}

#[test]
fn a_leader_that_stood_still_in_a_cut_does_not_rest_for_as_long_again() {
    let cluster = &mut Cluster::start();
    let freeze = cluster.job(async |txn| {
        txn.require_snapshot()?;
        Ok(Vec::new())
    });
    let leader = cluster.primary_of(PartitionId::SYSTEM);
    let report = |cluster: &mut Cluster| {
        let (mut block, freeze) = (cluster.client(leader).begin(None), freeze.clone());
        cluster.spawn(async move { block.step(freeze).await })
    };
    let first = report(cluster);
    cluster.until(millis(100), |it| it.count("cut_begun") == 1);
    cluster.paused = Some(leader);
    cluster.run(millis(400));
    cluster.paused = None;
    cluster.wait(millis(100), first).unwrap();
    let second = report(cluster);
    cluster.wait(millis(100), second).unwrap();
}

/// The outcome is lost with the coordinator's primary, or with the participant's.
#[test]
fn a_commit_whose_outcome_a_failover_delays_holds_no_row_against_those_who_will_not_wait() {
    let cases = [(0, false), (0, true), (1, false), (1, true)];
    let rows = cases.map(|(failed, scans)| {
        let cluster = &mut Cluster::start();
        let decider = cluster.partition_on(1);
        let backup = cluster.client(1).0.state().replication.route(decider).copies().last();
        let ranks = [1, if backup.unwrap().node == cluster.client(2).node() { 3 } else { 2 }];
        let there = cluster.partition_on(ranks[1]);
        let write = cluster.putter(b"a", b"new");
        let commit =
            cluster.submit(decider, cluster.calls(&[(decider, write.clone()), (there, write)]));
        let is_prepared = |cluster: &Cluster| {
            let client = cluster.client(ranks[1]);
            let state = client.0.state();
            state.primaries[&there].branches.values().any(|it| it.is_prepared())
        };
        cluster.until(millis(100), is_prepared);
        cluster.run(millis(2));
        cluster.held.push(ranks.into());
        cluster.wait(millis(500), commit).unwrap();
        assert!(is_prepared(cluster));
        cluster.paused = Some(ranks[failed]);
        let read = cluster.job(async move |txn| {
            txn.set_lock_timeout(Some(millis(0)));
            let row = match scans {
                true => {
                    txn.scan_unlocked(SPACE, b"", None).await?.look_up(b"a").await?.map(Vec::from)
                }
                false => txn.get(SPACE, b"a", Mode::Exclusive).await?.map(|it| it.to_vec()),
            };
            Ok(row.unwrap_or_default())
        });
        let read = cluster.submit(there, read);
        cluster.wait(millis(2000), read)
    });
    assert_eq!(rows, cases.map(|_| Ok(b"new".into())));
}

/// Three blocks lock rows in order. A probe passes the second, which then ends, and comes late.
#[test]
fn a_probe_from_a_wait_that_has_ended_finds_no_deadlock() {
    let cluster = &mut Cluster::start();
    let [one, two, three] = [1, 2, 3].map(|rank| cluster.partition_on(rank));
    let write = cluster.putter(b"a", b"");
    let first = cluster.begin(one, cluster.putter(b"own", b""));
    let mut second = cluster.begin(one, write.clone());
    // It runs on the node of the last row.
    let mut third = cluster.client(3).begin(None);
    let job = cluster.calls(&[(two, write.clone())]);
    let third = cluster.spawn(async move { third.step(job).await.map(|_| third) });
    let third = cluster.wait(millis(100), third).unwrap();

    let (client, job) = (cluster.client(0), cluster.calls(&[(two, write.clone())]));
    cluster.spawn(async move { client.0.timeout(millis(12), second.step(job)).await });
    cluster.run(millis(3));
    cluster.held.push((2, 3));
    let first = cluster.send_step(Some(first), one, write.clone());
    let (first, _) = cluster.wait(millis(100), first);
    let first = cluster.send_step(Some(first), three, write.clone());
    let (first, _) = cluster.wait(millis(100), first);
    let third = cluster.send_step(Some(third), three, write);
    cluster.run(millis(3));
    cluster.held.clear();
    cluster.run(millis(10));
    cluster.commit(first).unwrap();
    assert_eq!(cluster.wait(millis(100), third).1, Ok(Vec::new()));
}

/// It waits for a younger one, which waits for an idle block.
#[test]
fn an_overdue_waiter_passes_a_waiting_whole_transaction_but_ends_no_block() {
    for is_whole in [true, false] {
        let cluster = &mut Cluster::start();
        let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
        let old = cluster.begin(here, cluster.putter(b"old", b""));
        let idle = cluster.begin(there, cluster.putter(b"a", b""));
        let write = cluster.putter(b"a", b"young");
        let young = match is_whole {
            true => cluster
                .submit(here, cluster.calls(&[(here, write.clone()), (there, write.clone())])),
            false => {
                let mut block = cluster.begin(here, write.clone());
                let job = cluster.calls(&[(there, write)]);
                cluster.spawn(async move {
                    block.step(job).await?;
                    block.commit().await.map(|()| Vec::new())
                })
            }
        };
        cluster.run(millis(20));
        let step = cluster.send_step(Some(old), here, cluster.putter(b"a", b"old"));
        cluster.run(millis(60));
        assert!(!step.is_done(), "it is not overdue yet");
        cluster.run(millis(240));
        assert_eq!(step.is_done(), is_whole);

        drop(idle);
        let (old, reply) = cluster.wait(millis(100), step);
        assert_eq!(reply.and(cluster.commit(old)), Ok(()));
        assert_eq!(cluster.wait(millis(100), young), Ok(Vec::new()));
        let last: &[u8] = if is_whole { b"young" } else { b"old" };
        assert_eq!(cluster.transact(here, cluster.getter(b"a", Mode::Shared)), last);
    }
}

/// The old one waits for an idle reader too, so it gains nothing, and the young one reads the row again.
#[test]
fn a_waiter_that_is_stuck_does_not_have_a_whole_transaction_run_again_for_ever() {
    let cluster = &mut Cluster::start();
    let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
    let read = cluster.sharer(b"a");
    let old = cluster.begin(here, cluster.putter(b"old", b""));
    let _reader = cluster.begin(here, read.clone());
    let writer = cluster.begin(there, cluster.putter(b"b", b""));
    let step = cluster.send_step(Some(old), here, cluster.putter(b"a", b"old"));
    cluster.run(millis(500));

    let runs = Rc::new(Cell::new(0));
    let count = cluster.job({
        let runs = runs.clone();
        async move |_| {
            runs.set(runs.get() + 1);
            Ok(Vec::new())
        }
    });
    let calls = [(here, count), (here, read), (there, cluster.putter(b"b", b"young"))];
    let young = cluster.submit(here, cluster.calls(&calls));
    cluster.run(millis(2000));
    let so_far = runs.get();
    cluster.run(millis(2000));
    assert_eq!(runs.get(), so_far);
    drop(writer);
    assert_eq!(cluster.wait(millis(100), young), Ok(Vec::new()));
    assert!(!step.is_done());
}

/// As one does that has first waited, elsewhere, for a writer whom that node was to decide.
#[test]
fn a_report_that_comes_late_to_a_failed_node_does_not_wait_for_it_anew() {
    let cluster = &mut Cluster::start();
    let (there, read) = (cluster.partition_on(3), cluster.getter(b"a", Mode::Shared));
    let delay = Cell::new(millis(700));
    let job = cluster.job(async move |txn| {
        txn.require_snapshot()?;
        txn.sleep(delay.take()).await?;
        txn.call(there, read.clone()).await
    });
    let mut block = cluster.client(0).begin(None);
    let report = cluster.spawn(async move { block.step(job).await });
    cluster.run(millis(20));
    cluster.paused = Some(3);
    assert_eq!(cluster.wait(millis(980), report), Ok(Vec::new()));
}

/// The same from a node that shares no partition with the failed one, and so does not watch it.
#[test]
fn a_report_in_a_large_cluster_waits_once_for_one_failure() {
    let mut longest = millis(0);
    for gateway in NODES..12 {
        let cluster = &mut Cluster::start();
        (NODES..12).for_each(|_| cluster.add_node());
        cluster.run(millis(10_000));
        cluster.until(millis(60_000), Cluster::is_whole);
        let (there, read) = (PartitionId(1), cluster.getter(b"a", Mode::Shared));
        let (failed, delay) = (cluster.primary_of(there), Cell::new(millis(700)));
        if failed == gateway {
            continue;
        }
        let job = cluster.job(async move |txn| {
            txn.require_snapshot()?;
            txn.sleep(delay.take()).await?;
            txn.call(there, read.clone()).await
        });
        let mut block = cluster.client(gateway).begin(None);
        let report = cluster.spawn(async move { block.step(job).await });
        cluster.run(millis(20));
        let failed_at = cluster.now;
        cluster.paused = Some(failed);
        assert_eq!(cluster.wait(millis(5000), report), Ok(Vec::new()));
        longest = longest.max(cluster.now - failed_at);
    }
    assert!(longest <= millis(1000), "a report waited {longest:?}");
}

#[test]
fn a_report_does_not_wait_at_a_primary_that_has_been_deposed_unawares() {
    let cluster = &mut Cluster::start();
    // Any other would hear of it from the placement driver.
    let (there, read) = (PartitionId::SYSTEM, cluster.getter(b"a", Mode::Shared));
    let route = cluster.nodes[0].routes()[there.index()];
    let is_apart = |&rank: &usize| route.nodes().all(|it| it != cluster.client(rank).node());
    let (cut_off, gateway) = (cluster.primary_of(there), (0..NODES).find(is_apart).unwrap());
    let job = cluster.job(async move |txn| {
        txn.require_snapshot()?;
        txn.call(there, read.clone()).await
    });
    let partners = (0..NODES).filter(|&it| it != cut_off && it != gateway);
    cluster.held = partners.flat_map(|it| [(it, cut_off), (cut_off, it)]).collect();
    let report = cluster.spawn(cluster.client(gateway).submit(cluster.partition_on(gateway), job));
    assert_eq!(cluster.wait(millis(1000), report), Ok(Vec::new()));
}

/// A change waits in two partitions, with nothing held. Its probe comes with the end of one wait.
#[test]
fn a_lock_that_is_only_waited_for_closes_no_cycle() {
    let cluster = &mut Cluster::start();
    let [one, two] = [1, 2].map(|rank| cluster.partition_on(rank));
    let write = cluster.putter(b"a", b"");
    let mut change = cluster.begin(one, cluster.calls(&[]));
    let first = cluster.begin(one, write.clone());
    let ahead = cluster.send_step(None, one, write.clone());
    let second = cluster.begin(two, write.clone());
    let wait = cluster.job(async |txn| {
        txn.wait_for_users(&[(SPACE, Vec::new(), None)], Mode::Exclusive).await?;
        Ok(Vec::new())
    });
    let change = cluster.spawn(async move { change.step(wait).await });
    let second = cluster.send_step(Some(second), one, write);
    cluster.run(millis(10));
    cluster.held.push((0, 1));
    drop(first);
    cluster.run(millis(25));
    cluster.held.clear();
    cluster.run(millis(20));
    drop(cluster.wait(millis(100), ahead));
    let (second, reply) = cluster.wait(millis(100), second);
    assert_eq!(reply.and(cluster.commit(second)), Ok(()));
    cluster.wait(millis(100), change).unwrap();
}

fn degrade_holders(cluster: &Cluster, partition: PartitionId) {
    let client = cluster.client(cluster.primary_of(partition));
    let state = &mut *client.0.state();
    let branches = state.primaries.get_mut(&partition).unwrap().branches.values_mut();
    branches.for_each(|it| it.policy.is_degraded = true);
}

#[test]
fn a_slow_nodes_block_loses_the_engines_own_rows_only_when_it_is_silent() {
    let cases = [(SPACE, 100), (FIRST_ENGINE_SPACE, 100), (FIRST_ENGINE_SPACE, 600)];
    let commits = cases.map(|(space, silence)| {
        let cluster = &mut Cluster::start();
        let here = cluster.partition_on(1);
        let write = cluster.job(async move |txn| {
            txn.get(space, b"a", Mode::Exclusive).await?;
            txn.put(space, b"a", b"");
            Ok(Vec::new())
        });
        let block = cluster.begin(here, write.clone());
        degrade_holders(cluster, here);
        cluster.submit(here, write);
        cluster.run(millis(silence));
        cluster.commit(block).is_ok()
    });
    assert_eq!(commits, [false, true, false]);
}

#[test]
fn a_scan_of_what_has_committed_waits_for_an_outcome() {
    let cluster = &mut Cluster::start();
    let [decider, there] = [1, 2].map(|rank| cluster.partition_on(rank));
    let write = cluster.putter(b"a", b"new");
    let commit =
        cluster.submit(decider, cluster.calls(&[(decider, write.clone()), (there, write)]));
    let is_prepared = |cluster: &Cluster| {
        cluster.client(2).0.state().primaries[&there].branches.values().any(|it| it.is_prepared())
    };
    cluster.until(millis(100), is_prepared);
    cluster.until(millis(100), |it| it.count("commit_across_partitions") > 0);
    cluster.held.push((1, 2));
    degrade_holders(cluster, there);
    let scan = cluster.job(async |txn| {
        let rows = txn.scan_committed(SPACE, b"a", b"z").await?.collect(usize::MAX).await?;
        Ok(rows.into_iter().flat_map(|(_, row)| row).collect())
    });
    let scan = cluster.submit(there, scan);
    cluster.run(millis(20));
    assert!(is_prepared(cluster));
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(100), scan), Ok(b"new".into()));
    cluster.wait(millis(100), commit).unwrap();
}

/// Were it to pass over the block, a reader that came later would find the rows in another order.
#[test]
fn a_scan_of_what_has_committed_waits_for_a_slow_block_and_holds_up_no_writer() {
    let cluster = &mut Cluster::start();
    let here = cluster.partition_on(1);
    let put = |cluster: &Cluster, key: &'static [u8]| {
        cluster.job(async move |txn| {
            txn.get(FIRST_ENGINE_SPACE, key, Mode::Exclusive).await?;
            txn.put(FIRST_ENGINE_SPACE, key, key);
            Ok(Vec::new())
        })
    };
    let block = cluster.begin(here, put(cluster, b"a"));
    degrade_holders(cluster, here);
    let second = cluster.submit(here, put(cluster, b"b"));
    cluster.wait(millis(100), second).unwrap();
    let scan = cluster.job(async |txn| {
        let rows =
            txn.scan_committed(FIRST_ENGINE_SPACE, b"a", b"z").await?.collect(usize::MAX).await?;
        Ok(rows.into_iter().flat_map(|(_, row)| row).collect())
    });
    let scan = cluster.submit(here, scan);
    cluster.run(millis(100));
    let third = cluster.submit(here, put(cluster, b"c"));
    cluster.wait(millis(100), third).unwrap();
    cluster.commit(block).unwrap();
    assert_eq!(cluster.wait(millis(100), scan), Ok(b"ab".into()));
}

/// A node hesitates as a change of the schema prepares, for less than a failover takes.
#[test]
fn a_change_of_schema_that_waits_for_a_vote_holds_up_nobody_else() {
    const SLOW: usize = 3;
    let cluster = &mut Cluster::start();
    let here = cluster.partition_on(1);
    let write = cluster.putter(b"migrated", b"");
    let change = cluster.job(async move |txn| {
        let mut changes = shardline_store::Batch::new();
        changes.put(SPACE, b"definition", b"new");
        txn.change_schema(changes, &[])?;
        txn.redefine([1])?;
        txn.call(here, write.clone()).await
    });
    let mut block = cluster.client(0).begin(None);
    let published = cluster.spawn(async move {
        block.step(change).await.unwrap();
        block.publish_changes().await.unwrap();
        block
    });
    let block = cluster.wait(millis(1000), published);
    cluster.paused = Some(SLOW);
    let changed = cluster.spawn(block.commit());
    cluster.run(millis(10));

    let needs_it = |partition| {
        let route = cluster.client(0).0.state().replication.route(partition);
        route.copies().any(|copy| copy == cluster.client(SLOW).0.state().replication.me())
    };
    let others = (0..cluster.client(0).partition_count()).map(PartitionId);
    let others = Vec::from_iter(others.filter(|&it| !needs_it(it)));
    assert!(others.len() > 1);
    let mut payments = Vec::new();
    for &partition in &others {
        let whole = cluster.submit(partition, cluster.putter(b"whole", b""));
        payments.push((whole, cluster.send_step(None, partition, cluster.putter(b"step", b""))));
    }
    let user = cluster.job(async |txn| {
        txn.rely_on(&[1]);
        Ok(txn.catalog().rows.get(SPACE, b"definition").unwrap_or_default().to_vec())
    });
    let user = cluster.submit(others[0], user);
    cluster.run(millis(100));
    assert!(!changed.is_done());
    assert!(payments.iter().all(|(whole, step)| whole.is_done() && step.is_done()));
    cluster.paused = None;
    assert_eq!(cluster.wait(millis(1000), changed), Ok(()));
    cluster.wait(millis(1000), user).unwrap();
    for (whole, step) in payments {
        cluster.wait(millis(10), whole).unwrap();
        let (block, reply) = cluster.wait(millis(10), step);
        reply.unwrap();
        cluster.commit(block).unwrap();
    }
}

/// Or it would show the old definition with a row that a snapshot of the new one has not seen.
#[test]
fn a_step_does_not_end_while_a_redefinition_that_it_relies_on_is_in_doubt() {
    let cluster = &mut Cluster::start();
    let backup = |it| cluster.client(0).backup_of(it);
    let mut pairs = (1..8).flat_map(|one| (1..8).map(move |other| [one, other].map(PartitionId)));
    let is_apart = |one, other| {
        let rank = cluster.primary_of(other);
        rank != 0
            && rank != cluster.primary_of(one)
            && backup(one) != Some(cluster.client(rank).node())
    };
    let [here, there] = pairs.find(|&[a, b]| is_apart(a, b) && is_apart(b, a)).unwrap();
    let link = (cluster.primary_of(here), cluster.primary_of(there));
    let definition =
        |txn: &crate::Txn| txn.catalog().rows.get(SPACE, b"definition").unwrap_or(b"old").to_vec();
    cluster.transact(there, cluster.putter(b"row", b"old"));
    let writer = cluster.begin(there, cluster.putter(b"row", b"new"));
    let read = cluster.getter(b"row", Mode::Shared);
    let reader = |is_snapshot| {
        let read = read.clone();
        cluster.job(async move |txn| {
            if is_snapshot {
                txn.require_snapshot()?;
            }
            txn.rely_on(&[1]);
            Ok([definition(txn), txn.call(there, read.clone()).await?].concat())
        })
    };
    let (step, snapshot) = (reader(false), reader(true));
    let mut block = cluster.client(0).begin(None);
    let step = cluster.spawn(async move { block.step(step).await });
    cluster.run(millis(10));

    let change = cluster.job(async |txn| {
        let mut changes = shardline_store::Batch::new();
        changes.put(SPACE, b"definition", b"new");
        txn.change_schema(changes, &[])?;
        txn.redefine([1])?;
        Ok(Vec::new())
    });
    let (before, changed) =
        (cluster.count("commit_across_partitions"), cluster.submit(here, change));
    cluster.until(millis(1000), |it| it.count("commit_across_partitions") > before);
    cluster.held.push(link);
    cluster.wait(millis(50), changed).unwrap();
    let snapshot = cluster.submit(PartitionId::SYSTEM, snapshot);
    assert_eq!(cluster.wait(millis(50), snapshot).unwrap(), b"newold");
    let written = cluster.spawn(writer.commit());
    cluster.run(millis(30));
    cluster.held.clear();
    cluster.wait(millis(1000), written).unwrap();
    assert_eq!(cluster.wait(millis(1000), step).unwrap(), b"newnew");
}

/// Its place in the order of the feed, and of snapshots, is then fixed.
#[test]
fn nobody_passes_a_change_of_schema_that_may_have_its_stamp() {
    let cluster = &mut Cluster::start();
    let oracle = cluster.primary_of(PartitionId::SYSTEM);
    let rank = (1..NODES).find(|&it| it != oracle).unwrap();
    let here = cluster.partition_on(rank);
    let change = cluster.job(async |txn| {
        let mut changes = shardline_store::Batch::new();
        changes.put(SPACE, b"definition", b"new");
        txn.change_schema(changes, &[])?;
        txn.redefine([1])?;
        put(txn, b"row", b"new").await?;
        txn.publish(b"row");
        Ok(Vec::new())
    });
    let changed = cluster.submit(here, change);
    cluster.until(millis(1000), |it| it.count("stamps_fetched") > 0);
    cluster.held.push((oracle, rank));
    let other = (1..NODES).find(|it| ![oracle, rank].contains(it)).unwrap();
    let look = cluster.job(async |txn| {
        Ok(txn.catalog().rows.get(SPACE, b"definition").unwrap_or(b"old").to_vec())
    });
    let seen = cluster.submit(cluster.partition_on(other), look);
    cluster.run(millis(100));
    cluster.held.clear();
    cluster.wait(millis(1000), changed).unwrap();
    assert_eq!(cluster.wait(millis(1000), seen).unwrap(), b"new");
}

#[test]
fn a_retry_does_not_skip_a_row_that_its_dead_attempt_has_locked() {
    let cluster = &mut Cluster::start();
    let (participant, coordinator) = cluster.participant_and_coordinator_at_its_arbiter();
    let take = cluster.job(async |txn| {
        let row = txn.get_unless_taken(SPACE, b"job", Mode::Exclusive, true).await?;
        Ok(vec![row.is_some().into()])
    });
    cluster.transact(participant, cluster.putter(b"job", b"new"));
    let job = cluster.job(async move |txn| {
        let reply = txn.call(participant, take.clone()).await?;
        txn.sleep(millis(100)).await?;
        Ok(reply)
    });
    let client = cluster.client(cluster.primary_of(participant));
    let reply = cluster.spawn(async move { client.submit(coordinator, job).await });
    cluster.run(millis(50));
    cluster.paused = Some(cluster.primary_of(coordinator));
    assert_eq!(cluster.wait(millis(5000), reply), Ok(vec![1]));
}

/// The engine drops a job that is interrupted between two polls. Its branch lives on, and runs the step again.
#[test]
fn a_job_that_is_dropped_as_it_waits_leaves_the_queue() {
    let cluster = &mut Cluster::start();
    let here = cluster.partition_on(1);
    let [first, second] =
        [b"a" as &[u8], b"b"].map(|key| cluster.begin(here, cluster.putter(key, b"")));
    let dropped = cluster.job(async |txn| {
        assert!(txn.get(SPACE, b"a", Mode::Exclusive).now_or_never().is_none());
        Ok(Vec::new())
    });
    let block = cluster.begin(here, dropped);
    let again = cluster.send_step(Some(block), here, cluster.putter(b"b", b""));
    cluster.run(millis(100));
    cluster.commit(first).unwrap();
    let other = cluster.submit(here, cluster.putter(b"a", b""));
    cluster.wait(millis(100), other).unwrap();
    assert!(!again.is_done());
    cluster.commit(second).unwrap();
    let (block, reply) = cluster.wait(millis(100), again);
    reply.unwrap();
    cluster.commit(block).unwrap();
}

#[test]
fn a_block_that_is_waited_for_keeps_its_locks_until_its_node_has_failed() {
    for (pause, is_kept) in [(450, true), (800, false)] {
        let cluster = &mut Cluster::start();
        let (partition, write) = (cluster.partition_on(1), cluster.putter(b"a", b""));
        let block = cluster.begin(partition, write.clone());
        let waiter = cluster.spawn(cluster.client(1).submit(partition, write));
        cluster.run(millis(200));
        cluster.paused = Some(0);
        cluster.run(millis(pause));
        assert_eq!(cluster.count("orphan_aborted") == 0, is_kept);
        cluster.paused = None;
        assert_eq!(cluster.commit(block).is_ok(), is_kept);
        assert!(cluster.wait(millis(1000), waiter).is_ok());
    }
}
