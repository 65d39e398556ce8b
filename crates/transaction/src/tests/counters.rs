//! Draws are ordered, share their trips, and leave few gaps unless something fails.

use shardline_replication::MemberState;

use super::cluster::{Cluster, Job, NODES, Pending, millis};
use crate::{Abort, Drawer, Halt, Mode, PartitionId, Txn};

pub const OWNER: usize = 3;

/// A counter that lives on the node `OWNER`, and its partition.
pub fn counter(cluster: &Cluster) -> (u64, PartitionId) {
    let map = cluster.client(0).0.state().map();
    let mut all = (0..).map(|counter| (counter, map.permanent_partition_of(counter)));
    all.find(|it| cluster.primary_of(it.1) == OWNER).unwrap()
}

async fn draw(txn: &Txn, counter: u64, drawer: &mut Drawer, count: u64) -> Result<Vec<u8>, Halt> {
    let mut last = 0;
    for _ in 0..count {
        last = txn.draw(counter, drawer, 0).await?;
    }
    Ok(last.to_be_bytes().into())
}

/// A job that replies with the last of its numbers.
fn drawing(cluster: &Cluster, counter: u64, count: u64) -> Job {
    cluster.job(async move |txn| {
        let drawer = &mut Drawer::default();
        let last = draw(txn, counter, drawer, count).await;
        txn.give_back(counter, drawer).await;
        last
    })
}

#[test]
fn draws_that_wait_together_share_a_trip_and_most_trips_log_nothing() {
    let cluster = &mut Cluster::start();
    let (here, job) = (cluster.partition_on(1), drawing(cluster, counter(cluster).0, 1));
    for round in 0..100_u64 {
        let pending = Vec::from_iter((0..20).map(|_| cluster.submit(here, job.clone())));
        let mut drawn =
            Vec::from_iter(pending.into_iter().map(|it| cluster.wait(millis(100), it).unwrap()));
        drawn.sort();
        assert_eq!(drawn, Vec::from_iter((20 * round..).take(20).map(u64::to_be_bytes)));
    }
    assert!(cluster.count("counter_asked") <= 200);
    assert!(cluster.count("counter_ceiling_raised") <= 30);
}

/// A request that is in flight at a change of epoch is sent again, which skips its one number.
#[test]
fn neither_a_move_nor_the_failure_of_an_idle_counter_skips_to_the_ceiling() {
    for fails in [false, true] {
        let cluster = &mut Cluster::start();
        let ((counter, partition), here) = (counter(cluster), cluster.partition_on(1));
        let [many, one] = [50, 1].map(|count| drawing(cluster, counter, count));
        (0..20).for_each(|_| drop(cluster.transact(here, many.clone())));
        let mut last = 999;
        let mut draw_more = |cluster: &mut Cluster| {
            let next = u64::from_be_bytes(cluster.transact(here, one.clone()).try_into().unwrap());
            assert!((last + 1..=last + 2).contains(&next), "{next} after {last}");
            last = next;
        };
        if fails {
            cluster.run(millis(300));
            cluster.paused = Some(OWNER);
            cluster.until(millis(5000), |it| it.primary_of(partition) != OWNER);
        } else {
            let leader = &cluster.nodes[cluster.primary_of(PartitionId::SYSTEM)];
            leader.set_member_state(cluster.client(OWNER).node(), MemberState::Draining).unwrap();
        }
        while cluster.primary_of(partition) == OWNER {
            draw_more(cluster);
        }
        draw_more(cluster);
    }
}

/// The whole transaction asks for a row that a block holds, and the block then draws.
#[test]
fn a_draw_after_a_lock_comes_after_those_of_the_last_holder() {
    for way in ["deferred", "hot", "with spare numbers"] {
        let cluster = &mut Cluster::start();
        let (counter, [here, there]) =
            (counter(cluster).0, [1, 2].map(|it| cluster.partition_on(it)));
        let lock = cluster.getter(b"account", Mode::Exclusive);
        let mut holder = cluster.begin(there, lock.clone());
        cluster.hot.extend((way == "hot").then_some((there, b"account" as &[u8])));
        let job = cluster.job(async move |txn| {
            let drawer = &mut Drawer::default();
            draw(txn, counter, drawer, if way == "with spare numbers" { 9 } else { 0 }).await?;
            match way {
                "deferred" => txn.defer(there, lock.clone()),
                _ => drop(txn.call(there, lock.clone()).await?),
            }
            draw(txn, counter, drawer, 1).await
        });
        let waiter = cluster.submit(here, job);
        cluster.run(millis(100));
        let job = drawing(cluster, counter, 1);
        let step = cluster.spawn(async move { (holder.step(job).await, holder) });
        let (earlier, holder) = cluster.wait(millis(100), step);
        cluster.commit(holder).unwrap();
        assert!(cluster.wait(millis(1000), waiter).unwrap() > earlier.unwrap(), "{way}");
        assert_eq!(cluster.count("commit_in_group"), u64::from(way == "hot"));
    }
}

/// A node that is neither of a partition's replicas, and so asks both.
fn bystander(cluster: &Cluster, partition: PartitionId) -> usize {
    (0..cluster.nodes.len()).find(|it| !cluster.roles_in(partition).contains(it)).unwrap()
}

/// One trip, with no transaction around it.
fn trip(cluster: &mut Cluster, rank: usize, from: (u64, PartitionId), count: u64) -> Pending<u64> {
    let shared = cluster.client(rank).0;
    cluster.spawn(async move {
        shared.take_by_next_trip(from.1, from.0.into(), count).await.unwrap().first
    })
}

/// Proves the link, and gets the ceiling ahead. The next number is 101.
fn warm_up(cluster: &mut Cluster, rank: usize, counter: (u64, PartitionId)) {
    for count in [100, 1] {
        let pending = trip(cluster, rank, counter, count);
        cluster.wait(millis(100), pending);
    }
}

#[test]
fn a_trip_needs_no_word_between_the_replicas_and_loses_no_number_to_a_late_backup() {
    let cluster = &mut Cluster::start();
    let counter = counter(cluster);
    let (asker, backup) = (bystander(cluster, counter.1), cluster.roles_in(counter.1)[1]);
    warm_up(cluster, asker, counter);
    for (link, number, limit) in [((OWNER, backup), 101, 4), ((backup, asker), 102, 30)] {
        cluster.held = vec![link];
        let pending = trip(cluster, asker, counter, 1);
        assert_eq!(cluster.wait(millis(limit), pending), number);
    }
    assert_eq!(cluster.count("draw_attestation_failed"), 1);
}

/// It may have been put back to a snapshot of its memory, which only its backup can find out.
#[test]
fn a_primary_that_has_connected_again_confirms_its_next_draw() {
    let cluster = &mut Cluster::start();
    let counter = counter(cluster);
    let (asker, backup) = (bystander(cluster, counter.1), cluster.roles_in(counter.1)[1]);
    warm_up(cluster, asker, counter);
    cluster.held.push((OWNER, backup));
    cluster.nodes[asker].on_hello(cluster.nodes[OWNER].hello()).unwrap();
    let pending = trip(cluster, asker, counter, 1);
    cluster.run(millis(20));
    assert!(!pending.is_done());
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(100), pending), 101);
}

/// The old primary and the asker hear only each other. The failover ends before the ceiling is lowered.
#[test]
fn a_deposed_primarys_number_is_not_taken() {
    let cluster = &mut Cluster::start();
    let counter = counter(cluster);
    let (asker, [_, backup, arbiter]) =
        (bystander(cluster, counter.1), cluster.roles_in(counter.1));
    warm_up(cluster, asker, counter);
    let pairs =
        [OWNER, asker].map(|one| [backup, arbiter].map(|other| [(one, other), (other, one)]));
    cluster.held = pairs.concat().concat();
    cluster.paused = Some(asker);
    (0..2).for_each(|_| cluster.nodes[backup].link_broken(cluster.client(OWNER).node()));
    cluster.until(millis(50), |it| it.primary_of(counter.1) == backup);
    let pending = trip(cluster, backup, counter, 1);
    let earlier = cluster.wait(millis(1000), pending);
    cluster.paused = None;
    let pending = trip(cluster, asker, counter, 1);
    cluster.run(millis(20));
    assert_eq!(cluster.count("draw_attested") + cluster.count("draw_attestation_failed"), 2);
    cluster.held.clear();
    assert!(cluster.wait(millis(5000), pending) > earlier);
}

/// The draw is held up while a commit closes the counter, and the backup attests meanwhile. It then
/// takes over and acknowledges that commit, so the old primary is told "abort".
#[test]
fn a_deposed_primary_does_not_draw_from_a_counter_whose_closing_was_forgotten() {
    let cluster = &mut Cluster::start();
    let (owner, coordinator) = cluster.participant_and_coordinator_at_its_arbiter();
    let map = cluster.client(0).0.state().map();
    let counter = ((0..).find(|&it| map.permanent_partition_of(it) == owner).unwrap(), owner);
    let ([old, new, decider], asker) = (cluster.roles_in(owner), NODES);
    cluster.add_node();
    cluster.until(millis(500), |it| it.client(asker).partition_count() > 0);
    warm_up(cluster, asker, counter);

    let close =
        cluster.job(async move |txn| Ok(txn.close_counter(counter.0).await?.to_be_bytes().into()));
    let closing = cluster.spawn(cluster.client(decider).submit(coordinator, close));
    cluster.until(millis(100), |it| it.has_decision(coordinator));
    cluster.held = Vec::from_iter((0..=NODES).flat_map(|it| [(it, old), (old, it)]));
    assert_eq!(cluster.wait(millis(100), closing).unwrap(), 101u64.to_be_bytes());
    let shared = cluster.client(asker).0;
    let drawing = cluster.spawn(async move {
        shared.take_by_next_trip(counter.1, counter.0.into(), 1).await.map(|it| it.first)
    });
    cluster.run(millis(4));

    // So that it does not hear of the failover.
    cluster.paused = Some(asker);
    (0..2).for_each(|_| cluster.nodes[new].link_broken(cluster.client(old).node()));
    // Or its ceiling would come down, and the draw would have to log.
    let keep_in_use = |cluster: &Cluster| {
        let client = cluster.client(old);
        client.0.state().primaries.get_mut(&owner).unwrap().counters.keep_in_use(cluster.now);
    };
    cluster.until(millis(500), |it| {
        keep_in_use(it);
        !it.has_decision(coordinator)
    });
    cluster.lose_packets_between(decider, old);
    cluster.held.retain(|&(from, to)| from != decider && to != decider);
    cluster.until(millis(500), |it| {
        keep_in_use(it);
        it.count("doubt_ended_in_abort") > 0
    });
    cluster.run(millis(2));
    cluster.held.retain(|&(from, to)| from != asker && to != asker);
    cluster.held.extend((0..NODES).filter(|&it| it != old).map(|it| (it, asker)));
    cluster.run(millis(2));
    cluster.paused = None;
    cluster.run(millis(2));
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(5000), drawing), Err(Abort::StaleCatalog));
}
