//! A snapshot has all of a commit or none of it.

use std::cell::Cell;
use std::rc::Rc;

use super::cluster::{Cluster, Job, NODES, PARTITIONS, Pending, Reply, SPACE, millis};
use crate::{Abort, Drawer, Mode, PartitionId};

/// A writer of both partitions that are to be read has its coordinator in a third. It gets its votes
/// when only one of the two is pinned. If it committed then, the other's pin alone would have it.
#[test]
fn a_narrow_pause_holds_a_commit_whose_coordinator_is_outside_it() {
    commit_between_two_pins(0);
}

/// The same for a writer with so many events that the oracle stamps it, and so must hold it.
#[test]
fn a_paused_oracle_gives_no_stamp() {
    commit_between_two_pins(crate::feed::Span::MOST_EVENTS + 1);
}

fn commit_between_two_pins(events: u32) {
    let cluster = &mut Cluster::start();
    let leader = cluster.primary_of(PartitionId::SYSTEM);
    // It must be able to commit while it hears nothing from the leader.
    let (routes, leader_id) = (cluster.nodes[0].routes(), cluster.client(leader).node());
    let is_apart = |it: &PartitionId| routes[it.index()].copies().all(|it| it.node != leader_id);
    let late = (0..PARTITIONS).map(PartitionId).find(is_apart).unwrap();
    let laggard = cluster.primary_of(late);
    let mut others = (0..NODES).filter(|&it| it != leader && it != laggard);
    let [early, outside] = [(); 2].map(|()| cluster.partition_on(others.next().unwrap()));
    for partition in [early, late] {
        cluster.transact(partition, cluster.putter(b"a", b"0"));
    }

    let read = cluster.getter(b"a", Mode::Shared);
    let report = cluster.job(async move |txn| {
        txn.expect_read_only();
        let here = txn.get(SPACE, b"a", Mode::Shared).await?.unwrap().to_vec();
        let there = txn.call(late, read.clone()).await?;
        // As if it had met a writer: it is run again on a cut of the partitions that it has visited.
        if txn.reads_snapshot() {
            Ok([here, there].concat())
        } else {
            Err(Abort::NeedsSnapshot.into())
        }
    });
    let cuts = cluster.count("cut_begun");
    let during = cluster.submit(early, report.clone());
    cluster.until(millis(100), |it| it.count("cut_begun") > cuts);
    cluster.held.push((leader, laggard));

    // The pause does not hold one that writes neither, so it is narrow.
    let gateway = cluster.client(cluster.primary_of(outside));
    let write = cluster.putter(b"a", b"1");
    let publish = cluster.job(async move |txn| {
        (0..events).for_each(|_| txn.publish(b"event"));
        Ok(Vec::new())
    });
    let publish = (events > 0).then_some((outside, publish));
    let calls = publish.into_iter().chain([early, late].map(|it| (it, write.clone())));
    let both = cluster.calls(&Vec::from_iter(calls));
    let [bystander, writer] = [write, both].map(|job| cluster.spawn(gateway.submit(outside, job)));
    let is_written = |it: &Cluster| {
        let client = it.client(laggard);
        let state = client.0.state();
        state.replication.rows(late).unwrap().get(SPACE, b"a").is_some_and(|row| row[0] == b'1')
    };
    cluster.until(millis(100), |it| it.count("commit_paused") > 0 || is_written(it));
    assert!(bystander.is_done());
    cluster.held.clear();

    assert_eq!(cluster.wait(millis(100), during), Ok(b"00".into()));
    assert_eq!((cluster.count("cut_begun"), cluster.count("cut_spoilt")), (cuts + 1, 0));
    assert_eq!(cluster.wait(millis(100), writer), Ok(Vec::new()));
    assert_eq!(cluster.transact(early, report), b"11");
}

/// Three partitions that share no node with each other, or with the leader of cuts. The first two have a row.
fn partitions_apart() -> (Cluster, [PartitionId; 3]) {
    let mut cluster = Cluster::of_size(10, 32);
    let mut taken = vec![cluster.primary_of(PartitionId::SYSTEM)];
    let apart = [(); 3].map(|()| {
        let is_apart = |it: &_| cluster.roles_in(*it)[..2].iter().all(|it| !taken.contains(it));
        let partition = (0..32).map(PartitionId).find(is_apart).unwrap();
        taken.extend(&cluster.roles_in(partition)[..2]);
        partition
    });
    for &partition in &apart[..2] {
        cluster.transact(partition, cluster.putter(b"a", b"0"));
    }
    (cluster, apart)
}

/// Sends a job, and once that is acknowledged writes the late partition.
fn write_in_turn(cluster: &mut Cluster, home: PartitionId, job: Job, late: PartitionId) {
    let [first, second] = [home, late].map(|it| cluster.client(cluster.primary_of(it)));
    let write = cluster.putter(b"a", b"2");
    cluster.spawn(async move {
        first.submit(home, job).await.unwrap();
        second.submit(late, write).await.unwrap();
    });
}

/// Returns when the early partition has paused, and its clock has jumped ahead. The late one has not heard.
fn report_with_one_paused(cluster: &mut Cluster, both: [PartitionId; 2]) -> Pending<Reply> {
    let read = cluster.getter(b"a", Mode::Shared);
    let report = cluster.job(async move |txn| {
        txn.require_snapshot()?;
        Ok([txn.call(both[0], read.clone()).await?, txn.call(both[1], read.clone()).await?]
            .concat())
    });
    let report = cluster.submit(PartitionId::SYSTEM, report);
    cluster.until(millis(100), |it| it.count("cut_begun") > 0);
    let [early, late] = both.map(|it| cluster.primary_of(it));
    cluster.held.push((cluster.primary_of(PartitionId::SYSTEM), late));
    cluster.until(millis(100), |it| it.client(early).0.state().cuts.member.is_paused());
    let clock = cluster.client(early).0.state().clock.clone();
    clock.observe(clock.get().plus(millis(60_000)));
    report
}

/// The leader stands still, so it does not notice that it has waited for too long.
#[test]
fn a_node_that_has_resumed_by_itself_spoils_the_cut() {
    let (mut cluster, [early, late, _]) = partitions_apart();
    let report = report_with_one_paused(&mut cluster, [early, late]);
    cluster.paused = Some(cluster.primary_of(PartitionId::SYSTEM));
    let write = cluster.putter(b"a", b"1");
    write_in_turn(&mut cluster, early, write, late);
    cluster.run(millis(100));
    cluster.held.clear();
    cluster.run(millis(2));
    cluster.paused = None;
    assert_eq!(cluster.wait(millis(1000), report), Ok(b"12".into()));
    assert_eq!(cluster.count("pause_timed_out"), 1);
}

#[test]
fn a_last_agent_that_is_paused_during_its_run_does_not_decide() {
    assert_eq!(pause_a_second_run(false).count("commit_in_group"), 0);
}

#[test]
fn nor_does_it_decide_a_group() {
    assert_eq!(pause_a_second_run(true).count("commit_in_group"), 1);
}

/// A job that draws a number after it has used a hot row is run in a group.
fn pause_a_second_run(draws: bool) -> Cluster {
    let (mut cluster, [early, late, home]) = partitions_apart();
    cluster.hot.push((early, b"a"));
    let (runs, may_end) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
    let (write, counted, gate) = (cluster.putter(b"a", b"1"), runs.clone(), may_end.clone());
    let job = cluster.job(async move |txn| {
        txn.call(early, write.clone()).await?;
        if draws {
            txn.draw(0, &mut Drawer::default(), 0).await?;
        }
        counted.set(counted.get() + usize::from(txn.rerun.is_some()));
        while txn.rerun.is_some() && !gate.get() {
            txn.sleep(millis(1)).await?;
        }
        Ok(Vec::new())
    });
    write_in_turn(&mut cluster, home, job, late);
    cluster.until(millis(100), |_| runs.get() > 0);
    let report = report_with_one_paused(&mut cluster, [early, late]);
    may_end.set(true);
    cluster.run(millis(12));
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(1000), report), Ok(b"00".into()));
    cluster.run(millis(100));
    assert_eq!(
        (runs.get(), cluster.transact(late, cluster.getter(b"a", Mode::Shared))),
        (1, b"2".into())
    );
    cluster
}
