//! In a large cluster, being late must not make more work.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use super::cluster::{Cluster, Job, millis};
use crate::coordinator::poller::Poller;
use crate::ids::Age;
use crate::timeouts::{FAILOVER, POLL, TIDY};
use crate::{Abort, Failure, PartitionId};

const NODES: usize = 36;
const HOME: PartitionId = PartitionId(1);
const HOT: PartitionId = PartitionId(2);
const OTHER: PartitionId = PartitionId(3);

fn start() -> Cluster {
    let mut cluster = Cluster::of_size(NODES, NODES as u32);
    cluster.run(FAILOVER);
    cluster
}

/// Has a partition's node take a reply from another that had queued for a second.
pub(super) fn reply_late(cluster: &Cluster, from: PartitionId, to: PartitionId) {
    let (client, nobody) = (cluster.client(cluster.primary_of(to)), Age { micros: 0, tie: 0 });
    let flow_control = client.0.state().flow_control.clone();
    flow_control.borrow_mut().on_reply(from, nobody, Some(FAILOVER), cluster.now);
}

/// Fills the window from [`HOME`] to [`HOT`] with work that is never answered.
fn fill_window(cluster: &Cluster) {
    let flow_control = cluster.client(cluster.primary_of(HOME)).0.state().flow_control.clone();
    let (mut flow_control, age) = (flow_control.borrow_mut(), Age { micros: 1, tie: 0 });
    flow_control.start_slowly(HOT, NODES, cluster.now);
    while flow_control.admits(HOT, NODES, age, cluster.now) {}
}

fn payment(cluster: &Cluster) -> Job {
    let putter = cluster.putter(b"row", b"");
    cluster.job(async move |txn| {
        txn.defer(HOT, putter.clone());
        txn.defer(OTHER, putter.clone());
        Ok(Vec::new())
    })
}

#[test]
fn a_payment_that_must_wait_for_one_partition_costs_the_others_nothing() {
    let mut cluster = start();
    let [home, other] = [HOME, OTHER].map(|it| cluster.client(cluster.primary_of(it)));
    let has_heard = || other.0.state().replication.is_audible(home.node());
    fill_window(&cluster);
    let pending = cluster.submit(HOME, payment(&cluster));
    cluster.until(POLL, |it| it.count("abort_by_overload") == 1);
    cluster.run(millis(2));
    assert!(!has_heard());
    cluster.wait(FAILOVER, pending).unwrap();
    assert!(has_heard());
}

#[test]
fn a_window_does_not_leak_while_its_partition_has_a_queue() {
    let mut cluster = start();
    let (job, began) = (payment(&cluster), cluster.now);
    fill_window(&cluster);
    let pending = cluster.submit(HOME, job);
    cluster.until(2 * FAILOVER, |it| {
        reply_late(it, HOT, HOME);
        pending.is_done()
    });
    assert_eq!(cluster.wait(POLL, pending), Err(Failure::Aborted(Abort::Overloaded(HOT))));
    assert!(cluster.now - began > FAILOVER + TIDY, "a refusal is paced");
    cluster.transact(HOME, payment(&cluster));
}

#[test]
fn a_node_that_is_heard_from_is_asked_ever_less_often() {
    let (mut cluster, mut poller) = (start(), Poller::default());
    let mut asks = || {
        cluster.submit(HOT, cluster.putter(b"row", b""));
        cluster.run(POLL);
        poller.should_ask_seldom(&mut cluster.client(0).0.state().replication, HOT)
    };
    let each_second = [(); 4].map(|()| (0..25).filter(|_| asks()).count());
    assert_eq!(each_second, [2, 1, 1, 1]);
}

/// If all had equal turns, none would end before its client had given up and sent it again.
#[test]
fn of_a_crowd_of_long_jobs_some_end_early() {
    const JOBS: usize = 200;
    const SLICES: usize = 20;
    let mut cluster = Cluster::start();
    let (slices, ends) = (Rc::new(Cell::new(0)), Rc::new(RefCell::new(Vec::new())));
    let ended = ends.clone();
    let job = cluster.job(async move |txn| {
        for _ in 0..SLICES {
            txn.pause().await?;
            slices.update(|it| it + 1);
        }
        ended.borrow_mut().push(slices.get());
        Ok(Vec::new())
    });
    let pending = Vec::from_iter((0..JOBS).map(|_| cluster.submit(HOME, job.clone())));
    cluster.until(60 * FAILOVER, |_| pending.iter().all(|it| it.is_done()));
    let early = ends.borrow().iter().filter(|&&at| at < JOBS * SLICES / 4).count();
    assert!(early >= JOBS / 10, "{early} ended in the first quarter of the work");
}
