//! Draws are ordered, share their trips, and leave few gaps unless something fails.

use shardline_replication::MemberState;

use super::cluster::{Cluster, Job, millis};
use crate::{Drawer, Halt, Mode, PartitionId, Txn};

const OWNER: usize = 3;

/// A counter that lives on the node `OWNER`, and its partition.
fn counter(cluster: &Cluster) -> (u64, PartitionId) {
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
        assert_eq!(cluster.count("speculation_ended_by_draw"), u64::from(way == "hot"));
    }
}
