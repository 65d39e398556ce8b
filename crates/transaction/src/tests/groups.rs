//! A group's numbers are drawn before its members run, and must still follow what those lock.

use std::cell::Cell;

use shardline_store::Batch;

use super::cluster::{Cluster, INDEX, SPACE, add, millis, put};
use super::counters::{OWNER, counter};
use crate::{Claim, Drawer, Mode, PartitionId, Txn};

async fn draw(txn: &Txn, counter: u64) -> Result<Vec<u8>, crate::Halt> {
    Ok(txn.draw(counter, &mut Drawer::default(), 0).await?.to_be_bytes().into())
}

/// Two partitions that commit without the counter's node.
fn away_from_counter(cluster: &Cluster) -> [PartitionId; 2] {
    let all = (1..super::cluster::PARTITIONS).map(PartitionId);
    let mut away = all.filter(|&it| !cluster.roles_in(it)[..2].contains(&OWNER));
    let agent = away.next().unwrap();
    [agent, away.find(|&it| cluster.primary_of(it) != cluster.primary_of(agent)).unwrap()]
}

/// While the group's numbers are on their way, another transaction locks a row, draws, and commits.
#[test]
fn a_member_draws_after_the_last_holder_of_a_row_that_it_locks_late() {
    for (is_at_agent, is_deleted) in [(true, false), (true, true), (false, false), (false, true)] {
        let cluster = &mut Cluster::start();
        let (counter, [agent, other]) = (counter(cluster).0, away_from_counter(cluster));
        let home = if is_at_agent { agent } else { other };
        cluster.transact(home, cluster.putter(b"row", &[0]));
        cluster.hot.push((agent, b"hot"));
        let lock = cluster.getter(b"row", Mode::Exclusive);
        let member = cluster.job(async move |txn| {
            put(txn, b"hot", &[0]).await?;
            draw(txn, counter).await?;
            txn.call(home, lock.clone()).await?;
            draw(txn, counter).await
        });
        let change = cluster.job(async move |txn| {
            put(txn, b"row", &[1]).await?;
            is_deleted.then(|| txn.delete(SPACE, b"row"));
            Ok(Vec::new())
        });
        let holder = cluster.job(async move |txn| {
            txn.call(home, change.clone()).await?;
            draw(txn, counter).await
        });
        cluster.delayed = Some((OWNER, cluster.primary_of(agent), millis(30)));
        let members = [(); 4].map(|()| cluster.submit(agent, member.clone()));
        cluster.until(millis(100), |it| it.count("drawn_for_group") == 1);
        cluster.run(millis(5));
        let earlier = cluster.transact(other, holder);
        assert_eq!(cluster.count("commit_in_group"), 0);
        for member in members {
            let number = cluster.wait(millis(2000), member).unwrap();
            assert!(number > earlier, "at the agent: {is_at_agent}, deleted: {is_deleted}");
        }
        assert_eq!(cluster.count("commit_in_group"), 4);
    }
}

/// Its client may have learnt a number after the group's were drawn.
#[test]
fn one_that_comes_during_a_draw_waits_for_the_next_group() {
    let cluster = &mut Cluster::start();
    let (counter, [agent, other]) = (counter(cluster).0, away_from_counter(cluster));
    cluster.hot.push((agent, b"hot"));
    let member = |draws| {
        cluster.job(async move |txn| {
            put(txn, b"hot", &[0]).await?;
            if draws { draw(txn, counter).await } else { Ok(Vec::new()) }
        })
    };
    let (drawing, other_member) = (member(true), member(false));
    cluster.delayed = Some((OWNER, cluster.primary_of(agent), millis(30)));
    // The second leaves a number over.
    let _members = [drawing.clone(), other_member].map(|job| cluster.submit(agent, job));
    cluster.until(millis(100), |it| it.count("drawn_for_group") == 1);
    cluster.run(millis(5));
    let earlier = cluster.transact(other, cluster.job(async move |txn| draw(txn, counter).await));
    let latecomer = cluster.submit(agent, drawing);
    assert!(cluster.wait(millis(2000), latecomer).unwrap() > earlier);
}

/// The row changes while the member waits. Its range at the agent covers the row's key, but was locked later.
#[test]
fn a_member_reads_a_reference_row_as_of_its_lock_at_the_agent() {
    let cluster = &mut Cluster::start();
    let (counter, [agent, other]) = (counter(cluster).0, away_from_counter(cluster));
    let set_fare = |fare: &'static [u8]| {
        cluster.job(async move |txn| {
            txn.lock_reference_rows(SPACE, &[b"fare"], Mode::Exclusive).await?;
            let mut changes = Batch::new();
            changes.put(SPACE, b"fare", fare);
            txn.change_reference_rows(changes)?;
            Ok(Vec::new())
        })
    };
    let [old, new] = [b"old", b"new"].map(|fare| set_fare(fare));
    cluster.transact(other, old);
    cluster.hot.push((agent, b"hot"));
    let member = cluster.job(async move |txn| {
        put(txn, b"hot", &[0]).await?;
        draw(txn, counter).await?;
        txn.scan(SPACE, b"a", Some(b"g"), Mode::Shared).await?;
        let catalog = txn.lock_reference_rows(SPACE, &[b"fare"], Mode::Shared).await?;
        Ok(catalog.rows.get(SPACE, b"fare").unwrap_or_default().to_vec())
    });
    let holder = cluster.begin(agent, cluster.putter(b"hot", &[1]));
    let member = cluster.submit(agent, member);
    cluster.run(millis(20));
    cluster.transact(other, new);
    cluster.commit(holder).unwrap();
    assert_eq!(cluster.wait(millis(2000), member).unwrap(), b"new");
    assert_eq!(cluster.count("commit_in_group"), 1);
}

/// The first group finds the row, so the second locks it ahead, but only for an update.
#[test]
fn a_member_may_add_to_a_late_row_and_then_lock_it_exclusively() {
    for first in [Mode::Exists, Mode::KeyShare, Mode::Escrow] {
        let cluster = &mut Cluster::start();
        let (counter, [agent, other]) = (counter(cluster).0, away_from_counter(cluster));
        cluster.transact(other, cluster.putter(b"voucher", &[7]));
        cluster.hot.push((agent, b"hot"));
        let use_up = cluster.job(async move |txn| {
            if txn.get(SPACE, b"voucher", first).await?.is_none() {
                return Ok(Vec::new());
            }
            txn.get(SPACE, b"voucher", Mode::Escrow).await?;
            txn.claim(SPACE, b"voucher", &[Claim { column: 0, delta: 1, min: 0, max: 9 }]);
            let row = txn.get(SPACE, b"voucher", Mode::Exclusive).await?;
            txn.delete(SPACE, b"voucher");
            Ok(row.expect("a run never loses a row that it has seen").to_vec())
        });
        let member = cluster.job(async move |txn| {
            put(txn, b"hot", &[0]).await?;
            draw(txn, counter).await?;
            txn.call(other, use_up.clone()).await
        });
        let members = [(); 4].map(|()| cluster.submit(agent, member.clone()));
        assert_eq!(members.map(|it| cluster.wait(millis(2000), it).unwrap()).concat(), [8]);
        assert!(cluster.count("commit_in_group") > 0);
    }
}

/// Its first run has added to an account too, but has not come to the draw, and so lacks the account's turn.
#[test]
fn a_member_does_not_draw_under_an_escrow_lock_whose_turn_another_has() {
    let cluster = &mut Cluster::start();
    let (counter, [agent, other]) = (counter(cluster).0, away_from_counter(cluster));
    cluster.transact(other, cluster.putter(b"account", &[0]));
    let credit = cluster.job(async |txn| add(txn, b"account").await.map(|()| Vec::new()));
    let post = |is_member: bool| {
        let credit = credit.clone();
        cluster.job(async move |txn| {
            txn.expect_additions();
            txn.call(other, credit.clone()).await?;
            let is_set = async || {
                Ok::<_, crate::Halt>(txn.get(SPACE, b"hot", Mode::Update).await?.is_some())
            };
            if is_member && !is_set().await? { Ok(Vec::new()) } else { draw(txn, counter).await }
        })
    };
    let (member, earlier) = (post(true), post(false));
    let mut block = cluster.client(0).begin(None);
    let step = cluster.spawn(async move { (block.step(earlier).await, block) });
    let (_, block) = cluster.wait(millis(1000), step);
    let setter = cluster.begin(agent, cluster.putter(b"hot", &[1]));
    cluster.hot.push((agent, b"hot"));
    let member = cluster.submit(agent, member);
    cluster.run(millis(20));
    cluster.commit(setter).unwrap();
    cluster.run(millis(200));
    assert!(!member.is_done());
    cluster.commit(block).unwrap();
    assert!(!cluster.wait(millis(2000), member).unwrap().is_empty());
}

/// Its first run has stopped before the addition. The block's lock keeps it from having the row alone.
#[test]
fn a_member_that_adds_at_the_agent_as_it_runs_draws_only_in_turn() {
    let cluster = &mut Cluster::start();
    let (counter, [agent, _]) = (counter(cluster).0, away_from_counter(cluster));
    cluster.transact(agent, cluster.putter(b"account", &[0]));
    cluster.hot.push((agent, b"hot"));
    let credit = cluster.job(async |txn| add(txn, b"account").await.map(|()| Vec::new()));
    let post = |is_member: bool, draws: bool| {
        let credit = credit.clone();
        cluster.job(async move |txn| {
            txn.expect_additions();
            if is_member {
                put(txn, b"hot", &[0]).await?;
                draw(txn, counter).await?;
            }
            txn.call(agent, credit.clone()).await?;
            if draws { draw(txn, counter).await } else { Ok(Vec::new()) }
        })
    };
    let (adding, drawing, earlier) = (post(true, false), post(true, true), post(false, true));
    let mut block = cluster.client(0).begin(None);
    let step = cluster.spawn(async move { (block.step(earlier).await, block) });
    let (_, block) = cluster.wait(millis(1000), step);
    cluster.transact(agent, adding);
    assert_eq!(cluster.count("added_in_group"), 1);
    let member = cluster.submit(agent, drawing);
    cluster.run(millis(200));
    assert!(!member.is_done());
    cluster.commit(block).unwrap();
    cluster.wait(millis(2000), member).unwrap();
    assert_eq!(cluster.transact(agent, cluster.getter(b"account", Mode::Shared)), [3]);
}

/// The space is dropped between its first run's write and its prepare for the last agent.
#[test]
fn a_space_that_is_discarded_beside_a_first_run_stays_empty() {
    let cluster = &mut Cluster::start();
    let [agent, home] = [1, 2].map(|it| cluster.partition_on(it));
    cluster.hot.push((agent, b"hot"));
    let (hot, is_first) = (cluster.putter(b"hot", &[0]), Cell::new(true));
    let writer = cluster.job(async move |txn| {
        txn.get(INDEX, b"entry", Mode::Exclusive).await?;
        txn.put(INDEX, b"entry", b"");
        if is_first.take() {
            txn.sleep(millis(100)).await?;
        }
        txn.call(agent, hot.clone()).await
    });
    let writer = cluster.submit(home, writer);
    cluster.run(millis(10));
    let discard = cluster.job(async |txn| Ok(txn.discard_space(INDEX).map(|()| Vec::new())?));
    cluster.transact(PartitionId::SYSTEM, discard);
    cluster.wait(millis(1000), writer).unwrap();
    assert_eq!((cluster.count("commit_by_last_agent"), cluster.count("rerun")), (1, 1));
    let is_there = cluster
        .job(async |txn| Ok(vec![txn.get(INDEX, b"entry", Mode::Shared).await?.is_some().into()]));
    assert_eq!(cluster.transact(home, is_there), [0]);
}
