//! Jobs that compute for long take turns at their thread.

use std::cell::Cell;
use std::rc::Rc;

use super::cluster::{Cluster, Job, Pending, Reply, millis, put};
use crate::{Abort, Failure};

const HOME: usize = 3;

/// A job of so many slices, and the most of its runs that have been past their tenth at once.
fn costly(cluster: &Cluster, slices: u32) -> (Job, Rc<Cell<usize>>) {
    let (inside, most) = (Rc::new(()), Rc::new(Cell::new(0)));
    let noted = most.clone();
    let job = cluster.job(async move |txn| {
        let mut place = None;
        for slice in 0..slices {
            txn.pause().await?;
            if slice == 10 {
                place = Some(inside.clone());
                noted.set(noted.get().max(Rc::strong_count(&inside) - 1));
            }
        }
        Ok(place.map(|_| vec![1]).unwrap_or_default())
    });
    (job, most)
}

fn rush(cluster: &mut Cluster, count: usize, job: &Job) -> Vec<Pending<Reply>> {
    let home = cluster.partition_on(HOME);
    Vec::from_iter((0..count).map(|_| cluster.submit(home, job.clone())))
}

fn replies(cluster: &mut Cluster, all: Vec<Pending<Reply>>) -> Vec<Reply> {
    Vec::from_iter(all.into_iter().map(|it| cluster.wait(millis(60_000), it)))
}

#[test]
fn a_patient_batch_runs_a_few_at_a_time_and_none_is_refused() {
    let cluster = &mut Cluster::start();
    let (job, most) = costly(cluster, 50);
    let all = rush(cluster, 60, &job);
    assert!(replies(cluster, all).iter().all(|it| *it == Ok(vec![1])));
    assert!(most.get() <= 5, "{most:?}");
}

#[test]
fn a_crowd_is_refused_without_running_once_its_kind_is_known_and_short_jobs_pass_it() {
    let cluster = &mut Cluster::start();
    let (job, _) = costly(cluster, 50);
    let mut all = rush(cluster, 100, &job);
    cluster.run(millis(600));
    let aborted = cluster.count("abort_for_long_turn");
    all.extend(rush(cluster, 300, &job));
    let short = rush(cluster, 1, &cluster.putter(b"short", b"")).remove(0);
    cluster.wait(millis(50), short).unwrap();
    let refused = Err(Failure::Aborted(Abort::Overloaded(cluster.partition_on(HOME))));
    let replies = replies(cluster, all);
    assert!(replies.iter().all(|it| *it == refused || *it == Ok(vec![1])));
    assert!((200..340).contains(&replies.iter().filter(|it| **it == refused).count()));
    assert_eq!(cluster.count("abort_for_long_turn"), aborted);
}

#[test]
fn a_rare_job_outlasts_a_crowd_that_is_refused() {
    let cluster = &mut Cluster::start();
    let (job, _) = costly(cluster, 50);
    let _earlier = rush(cluster, 300, &job);
    cluster.run(millis(100));
    let rare = rush(cluster, 1, &costly(cluster, 50).0);
    for _ in 0..20 {
        let _later = rush(cluster, 100, &job);
        cluster.run(millis(100));
    }
    assert_eq!(replies(cluster, rare), [Ok(vec![1])]);
}

#[test]
fn long_jobs_that_are_blocked_or_endless_keep_nobody_out() {
    let cluster = &mut Cluster::start();
    let _keeper = cluster.begin(cluster.partition_on(HOME), cluster.putter(b"gate", b""));
    let blocked = cluster.job(async |txn| {
        for _ in 0..20 {
            txn.pause().await?;
        }
        put(txn, b"gate", b"").await.map(|()| Vec::new())
    });
    let _blocked = rush(cluster, 30, &blocked);
    let _endless = rush(cluster, 4, &costly(cluster, u32::MAX).0);
    cluster.run(millis(1000));
    let all = rush(cluster, 3, &costly(cluster, 20).0);
    assert!(replies(cluster, all).iter().all(Result::is_ok));
}

fn rush_blocks(cluster: &mut Cluster, count: usize, job: &Job) -> Vec<Pending<Reply>> {
    let begin = |_| {
        let (mut block, job) = (cluster.client(HOME).begin(None), job.clone());
        cluster.spawn(async move { block.step(job).await })
    };
    Vec::from_iter((0..count).map(begin))
}

#[test]
fn a_patient_batch_of_blocks_runs_a_few_at_a_time_and_none_is_refused() {
    let cluster = &mut Cluster::start();
    let (job, most) = costly(cluster, 50);
    let all = rush_blocks(cluster, 60, &job);
    assert!(replies(cluster, all).iter().all(|it| *it == Ok(vec![1])));
    assert!(most.get() <= 5, "{most:?}");
}

#[test]
fn a_crowd_of_blocks_is_refused_but_neither_a_short_one_nor_one_that_has_begun_waits() {
    let cluster = &mut Cluster::start();
    let (job, _) = costly(cluster, 50);
    let (mut begun, putter) = (cluster.client(HOME).begin(None), cluster.putter(b"row", b""));
    let put = cluster.calls(&[(cluster.partition_on(HOME), putter)]);
    let first = cluster.spawn(async move { begun.step(put).await.map(|_| begun) });
    let mut begun = cluster.wait(millis(1000), first).unwrap();
    let all = rush_blocks(cluster, 400, &job);
    cluster.until(millis(5000), |it| it.count("waited_for_long_turn") >= 300);
    cluster.run(millis(500));
    let waited = cluster.count("waited_for_long_turn");
    let short = rush_blocks(cluster, 1, &costly(cluster, 0).0);
    let later = cluster.spawn(async move { begun.step(job).await.and(begun.commit().await) });
    assert_eq!(replies(cluster, short), [Ok(Vec::new())]);
    assert_eq!(cluster.wait(millis(60_000), later), Ok(()));
    assert_eq!(cluster.count("waited_for_long_turn"), waited);
    let (served, refused): (Vec<_>, Vec<_>) =
        replies(cluster, all).into_iter().partition(Result::is_ok);
    assert!(refused.iter().all(|it| matches!(it, Err(Failure::Aborted(Abort::Overloaded(_))))));
    assert!(served.len() >= 64 && refused.len() >= 200, "{} were served", served.len());
}

#[test]
fn brief_jobs_do_not_queue_for_slices_where_no_gateway_would_see_it() {
    let cluster = &mut Cluster::start();
    let all = rush(cluster, 2000, &costly(cluster, 3).0);
    cluster.until(millis(100), |_| all.iter().all(Pending::is_done));
    assert_eq!(cluster.count("abort_for_long_turn"), 0);
}

fn assert_mostly_refused(replies: Vec<Reply>) {
    let (served, refused): (Vec<_>, Vec<_>) = replies.into_iter().partition(Result::is_ok);
    assert!(refused.iter().all(|it| matches!(it, Err(Failure::Aborted(Abort::Overloaded(_))))));
    assert!(served.len() >= 128 && refused.len() >= 200, "{} were served", served.len());
}

fn rush_later_steps(cluster: &mut Cluster, count: usize, job: &Job) -> Vec<Pending<Reply>> {
    let begin = |_| {
        let (mut block, first, job) =
            (cluster.client(HOME).begin(None), costly(cluster, 0).0, job.clone());
        cluster.spawn(async move {
            block.step(first).await?;
            block.step(job).await
        })
    };
    Vec::from_iter((0..count).map(begin))
}

#[test]
fn a_crowd_of_later_steps_is_refused_in_part_but_a_batch_is_not() {
    let cluster = &mut Cluster::start();
    let (job, _) = costly(cluster, 50);
    let batch = rush_later_steps(cluster, 120, &job);
    assert!(replies(cluster, batch).iter().all(Result::is_ok));
    let crowd = rush_later_steps(cluster, 500, &job);
    assert_mostly_refused(replies(cluster, crowd));
}

#[test]
fn a_crowd_that_computes_in_another_partition_is_refused_in_part_but_a_batch_is_not() {
    let cluster = &mut Cluster::start();
    let job = cluster.calls(&[(cluster.partition_on(1), costly(cluster, 50).0)]);
    let batch = rush(cluster, 120, &job);
    assert!(replies(cluster, batch).iter().all(Result::is_ok));
    let crowd = rush(cluster, 500, &job);
    assert_mostly_refused(replies(cluster, crowd));
}
