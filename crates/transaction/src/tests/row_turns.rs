//! Requests that begin with the same row take turns at its home.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shardline_replication::MemberState;

use super::cluster::{Cluster, Job, Pending, Reply, SPACE, millis, put};
use crate::{Abort, Failure, Mode, PartitionId, Request};

const HOME: usize = 3;
const ROW: u64 = 7;
const PATIENT: Duration = Duration::from_secs(60);

fn request(cluster: &Cluster, gateway: usize, job: &Job, max_wait: Duration) -> Request {
    cluster.client(gateway % HOME).submit_in_turn(
        cluster.partition_on(HOME),
        job.clone(),
        ROW,
        max_wait,
    )
}

/// Sends so many at once, from every node but their home.
fn rush(cluster: &mut Cluster, count: usize, job: &Job, max_wait: Duration) -> Vec<Pending<Reply>> {
    Vec::from_iter((0..count).map(|it| cluster.spawn(request(cluster, it, job, max_wait))))
}

fn replies(cluster: &mut Cluster, all: Vec<Pending<Reply>>) -> Vec<Reply> {
    Vec::from_iter(all.into_iter().map(|it| cluster.wait(PATIENT, it)))
}

/// Adds 1 to a counter, and holds its lock for 20 ms. Also gives the most that have run at once.
fn slow_count(cluster: &Cluster) -> (Job, Rc<Cell<u32>>) {
    let (inside, most) = (Rc::new(()), Rc::new(Cell::new(0)));
    let noted = most.clone();
    let job = cluster.job(async move |txn| {
        let inside = inside.clone();
        noted.set(noted.get().max(Rc::strong_count(&inside) as u32 - 1));
        // A range keeps the row from being found hot.
        txn.lock(crate::locks::Target::space(SPACE), Mode::Exclusive, None).await?;
        let old = txn.get(SPACE, b"count", Mode::Exclusive).await?;
        let new = [old.map_or(1, |row| row[0] + 1)];
        txn.shared.sleep(millis(20)).await;
        put(txn, b"count", &new).await?;
        Ok(new.into())
    });
    (job, most)
}

fn count(cluster: &mut Cluster, home: PartitionId) -> usize {
    cluster.transact(home, cluster.getter(b"count", Mode::Shared))[0].into()
}

#[test]
fn a_crowd_from_all_gateways_runs_a_few_at_a_time() {
    let cluster = &mut Cluster::start();
    let (job, most) = slow_count(cluster);
    let all = rush(cluster, 200, &job, PATIENT);
    assert!(replies(cluster, all).iter().all(Result::is_ok));
    assert!((8..30).contains(&most.get()), "{} ran at once", most.get());
}

#[test]
fn one_whose_turn_does_not_come_in_time_is_refused_and_has_no_effect() {
    let cluster = &mut Cluster::start();
    let (home, (job, _)) = (cluster.partition_on(HOME), slow_count(cluster));
    let all = rush(cluster, 200, &job, millis(300));
    cluster.run(millis(400));
    let done = all.iter().filter(|it| it.is_done()).count();
    let (served, refused): (Vec<_>, Vec<_>) =
        replies(cluster, all).into_iter().partition(Result::is_ok);
    assert!(refused.iter().all(|it| *it == Err(Failure::Aborted(Abort::Overloaded(home)))));
    assert!((100..=done).contains(&refused.len()));
    assert_eq!(count(cluster, home), served.len());
}

#[test]
fn a_cancel_ends_the_wait_for_a_turn() {
    let cluster = &mut Cluster::start();
    let (job, _) = slow_count(cluster);
    let _crowd = rush(cluster, 200, &job, PATIENT);
    cluster.run(millis(50));
    let last = request(cluster, 0, &job, PATIENT);
    cluster.run(millis(50));
    last.cancel();
    let last = cluster.spawn(last);
    assert_eq!(cluster.wait(millis(100), last), Err(Failure::Aborted(Abort::Canceled)));
}

#[test]
fn through_a_move_or_a_failover_each_waiter_commits_once() {
    for is_failover in [false, true] {
        let cluster = &mut Cluster::start();
        let (home, (job, _)) = (cluster.partition_on(HOME), slow_count(cluster));
        let all = rush(cluster, 250, &job, PATIENT);
        cluster.run(millis(100));
        let leader = &cluster.nodes[cluster.primary_of(PartitionId::SYSTEM)];
        match is_failover {
            true => cluster.paused = Some(HOME),
            false => {
                leader.set_member_state(cluster.client(HOME).node(), MemberState::Draining).unwrap()
            }
        }
        cluster.run(millis(2000));
        cluster.paused = None;
        cluster.until(millis(20_000), |it| it.primary_of(home) != HOME);
        let mut counts = Vec::from_iter(replies(cluster, all).into_iter().map(|it| it.unwrap()[0]));
        counts.sort_unstable();
        assert!(counts.into_iter().eq(1..=250));
    }
}

#[test]
fn behind_an_idle_block_all_wait_for_the_lock_and_none_is_refused() {
    let cluster = &mut Cluster::start();
    let (home, job) = (cluster.partition_on(HOME), cluster.putter(b"row", b""));
    let idle = cluster.begin(home, job.clone());
    let all = rush(cluster, 100, &job, millis(500));
    cluster.run(millis(2000));
    assert!(cluster.count("waited_for_row_turn") > 0);
    cluster.commit(idle).unwrap();
    assert!(replies(cluster, all).iter().all(Result::is_ok));
}

#[test]
fn waiters_that_give_up_do_not_make_a_blocked_row_look_overloaded() {
    let cluster = &mut Cluster::start();
    let (home, job) = (cluster.partition_on(HOME), cluster.putter(b"row", b""));
    let idle = cluster.begin(home, job.clone());
    let impatient = Vec::from_iter((0..12).map(|_| request(cluster, 0, &job, PATIENT)));
    cluster.run(millis(10));
    let all = rush(cluster, 100, &job, millis(500));
    for request in impatient {
        cluster.run(millis(60));
        request.cancel();
    }
    cluster.commit(idle).unwrap();
    assert!(replies(cluster, all).iter().all(Result::is_ok));
}

#[test]
fn those_that_wait_for_another_row_leave_their_turns_to_the_rest() {
    let cluster = &mut Cluster::start();
    let (home, locked) = (cluster.partition_on(HOME), cluster.putter(b"locked", b""));
    let _idle = cluster.begin(home, locked.clone());
    let _waiters = rush(cluster, 40, &locked, PATIENT);
    cluster.run(millis(1000));
    let (waits, free) = (cluster.count("waited_for_row_turn"), cluster.putter(b"free", b""));
    for _ in 0..5 {
        let one = rush(cluster, 1, &free, PATIENT);
        assert!(replies(cluster, one)[0].is_ok());
    }
    assert_eq!(cluster.count("waited_for_row_turn"), waits);
}

#[test]
fn a_row_that_serves_many_at_once_is_not_held_back() {
    let cluster = &mut Cluster::start();
    let home = cluster.partition_on(HOME);
    cluster.transact(home, cluster.putter(b"sum", &[0]));
    let job = cluster.job(async move |txn| {
        txn.get(SPACE, b"sum", Mode::Escrow).await?;
        txn.shared.sleep(millis(40)).await;
        Ok(Vec::new())
    });
    for gateway in 0..500 {
        let (client, job) = (cluster.client(gateway % HOME), job.clone());
        cluster.spawn(async move {
            while client.submit_in_turn(home, job.clone(), ROW, PATIENT).await.is_ok() {}
        });
    }
    cluster.run(millis(500));
    let waits = cluster.count("waited_for_row_turn");
    cluster.run(millis(500));
    assert_eq!(cluster.count("waited_for_row_turn"), waits);
}

/// How many of so many blocks commit, which each lock the row and think for 20 ms, and the most that
/// queue for its lock at once.
fn rush_of_blocks(count: usize) -> (usize, usize) {
    let cluster = &mut Cluster::start();
    let home = cluster.partition_on(HOME);
    let job = cluster.calls(&[(home, cluster.putter(b"row", b""))]);
    let all = Vec::from_iter((0..count).map(|it| {
        let (client, job) = (cluster.client(it % HOME), job.clone());
        cluster.spawn(async move {
            let mut block = client.begin(None);
            block.step(job).await?;
            client.sleep(millis(20)).await;
            block.commit().await.map(|()| Vec::new())
        })
    }));
    let (most, row) = (Cell::new(0), crate::locks::Target::space(SPACE));
    cluster.until(PATIENT, |cluster| {
        let queued =
            cluster.client(HOME).0.state().primaries[&home].locks.key_waiters(&row).count();
        most.set(most.get().max(queued));
        all.iter().all(Pending::is_done)
    });
    let replies = replies(cluster, all);
    assert!(
        replies
            .iter()
            .flat_map(|it| it.as_ref().err())
            .all(|it| *it == Failure::Aborted(Abort::Overloaded(home)))
    );
    (replies.iter().flatten().count(), most.get())
}

#[test]
fn blocks_take_turns_at_their_first_row_and_only_a_long_queue_refuses() {
    let (committed, queued) = rush_of_blocks(100);
    assert!(committed == 100 && queued < 30, "{committed}, {queued}");
    let (committed, queued) = rush_of_blocks(600);
    assert!((128..300).contains(&committed) && queued < 30, "{committed}, {queued}");
}

/// The most that run at once of 100 requests a second, for 4 s. Each runs `work` with the number of its run.
fn most_at_once(work: impl AsyncFn(&crate::Txn, u64) -> Result<(), Abort> + 'static) -> usize {
    let cluster = &mut Cluster::start();
    let (inside, runs, most) = (Rc::new(()), Cell::new(0), Rc::new(Cell::new(0)));
    let noted = most.clone();
    let job = cluster.job(async move |txn| {
        let inside = inside.clone();
        noted.set(noted.get().max(Rc::strong_count(&inside) - 1));
        work(txn, runs.replace(runs.get() + 1)).await?;
        Ok(Vec::new())
    });
    for _ in 0..40 {
        let _pending = rush(cluster, 10, &job, millis(1000));
        cluster.run(millis(100));
    }
    most.get()
}

#[test]
fn a_row_whose_requests_only_lose_deadlocks_is_not_taken_for_blocked() {
    let most = most_at_once(async |txn, _| {
        txn.shared.sleep(millis(50)).await;
        Err(Abort::Deadlock)
    });
    assert!(most <= 12, "{most}");
}

#[test]
fn nor_is_a_row_that_grows_slow() {
    let most = most_at_once(async |txn, run| {
        txn.shared.sleep(millis(if run < 40 { 140 } else { 400 })).await;
        Ok(())
    });
    assert!(most <= 30, "{most}");
}

/// Locks a row of its own elsewhere, and then the busy one for 20 ms.
fn pieces_to_second_row(cluster: &Cluster, own: usize) -> [(PartitionId, Job); 2] {
    let first =
        cluster.job(async move |txn| put(txn, &own.to_be_bytes(), b"").await.map(|()| Vec::new()));
    let second = cluster.job(async |txn| {
        put(txn, b"row", b"").await?;
        txn.shared.sleep(millis(20)).await;
        Ok(Vec::new())
    });
    [(cluster.partition_on(0), first), (cluster.partition_on(HOME), second)]
}

fn at_second_row(cluster: &Cluster, own: usize) -> [Job; 2] {
    pieces_to_second_row(cluster, own).map(|it| cluster.calls(&[it]))
}

fn send_steps(cluster: &mut Cluster, steps: Vec<Job>) -> Pending<Reply> {
    let mut block = cluster.client(1).begin(None);
    cluster.spawn(async move {
        for step in steps {
            block.step(step).await?;
        }
        block.commit().await.map(|()| Vec::new())
    })
}

fn rush_to_second_row(cluster: &mut Cluster, count: usize) -> Vec<Pending<Reply>> {
    let send = |own| {
        let steps = at_second_row(cluster, own);
        send_steps(cluster, steps.into())
    };
    Vec::from_iter((0..count).map(send))
}

#[test]
fn patient_blocks_take_turns_at_their_second_row_and_none_is_refused() {
    let cluster = &mut Cluster::start();
    let (home, row) = (cluster.partition_on(HOME), crate::locks::Target::space(SPACE));
    let all = rush_to_second_row(cluster, 300);
    cluster.until(PATIENT, |cluster| {
        let queued =
            cluster.client(HOME).0.state().primaries[&home].locks.key_waiters(&row).count();
        assert!(queued < 50, "{queued}");
        all.iter().all(Pending::is_done)
    });
    assert!(replies(cluster, all).iter().all(Result::is_ok));
}

#[test]
fn blocks_are_refused_at_a_second_row_once_many_have_given_up() {
    let cluster = &mut Cluster::start();
    let patient = rush_to_second_row(cluster, 400);
    for own in 400..450 {
        let (client, [first, second]) = (cluster.client(1), at_second_row(cluster, own));
        cluster.spawn(async move {
            let mut block = client.begin(None);
            block.step(first).await.unwrap();
            client.0.timeout(millis(500), block.step(second)).await
        });
    }
    let served = replies(cluster, patient).iter().flatten().count();
    assert!((128..300).contains(&served), "{served}");
}

#[test]
fn nobody_is_refused_at_a_second_row_behind_an_idle_block() {
    let cluster = &mut Cluster::start();
    let idle = cluster.begin(cluster.partition_on(HOME), cluster.putter(b"row", b""));
    let all = rush_to_second_row(cluster, 300);
    cluster.run(millis(3000));
    cluster.commit(idle).unwrap();
    assert!(replies(cluster, all).iter().all(Result::is_ok));
}

#[test]
fn one_that_waits_for_a_turn_holds_up_nobody_with_its_earlier_lock() {
    let cluster = &mut Cluster::start();
    let all = rush_to_second_row(cluster, 120);
    cluster.run(millis(100));
    let (home, queue) = (cluster.partition_on(HOME), crate::locks::Target::space(SPACE));
    let queued = |cluster: &Cluster| {
        cluster.client(HOME).0.state().primaries[&home].locks.key_waiters(&queue).count()
    };
    let before = queued(cluster);
    for own in 100..120 {
        let [first, _] = at_second_row(cluster, own);
        send_steps(cluster, vec![first]);
    }
    cluster.run(millis(50));
    assert!(queued(cluster) > before + 15, "{before}, and then {}", queued(cluster));
    assert!(replies(cluster, all).iter().all(Result::is_ok));
}

#[test]
fn blocks_of_low_priority_take_their_turns_last() {
    let cluster = &mut Cluster::start();
    let [low, normal] = [true, false].map(|is_low| {
        let job = cluster.job(async move |txn| {
            txn.set_low_priority(is_low);
            put(txn, b"row", b"").await?;
            txn.shared.sleep(millis(20)).await;
            Ok(Vec::new())
        });
        let step = cluster.calls(&[(cluster.partition_on(HOME), job)]);
        Vec::from_iter((0..60).map(|_| send_steps(cluster, vec![step.clone()])))
    });
    cluster.until(PATIENT, |_| normal.iter().filter(|it| it.is_done()).count() >= 20);
    assert!(low.iter().filter(|it| it.is_done()).count() < 40);
}

#[test]
fn nobody_is_refused_behind_an_idle_block_at_a_row_whose_turns_were_slow() {
    for are_blocks in [false, true] {
        let cluster = &mut Cluster::start();
        let (home, put_row) = (cluster.partition_on(HOME), cluster.putter(b"row", b""));
        let slow = cluster.job(async |txn| {
            put(txn, b"row", b"").await?;
            txn.shared.sleep(millis(120)).await;
            Ok(Vec::new())
        });
        let step = cluster.calls(&[(home, slow.clone())]);
        let _clerks = match are_blocks {
            true => Vec::from_iter((0..20).map(|_| send_steps(cluster, vec![step.clone()]))),
            false => rush(cluster, 20, &slow, PATIENT),
        };
        cluster.run(millis(2000));
        let idle = cluster.begin(home, put_row.clone());
        let all = match are_blocks {
            true => Vec::from_iter((0..250).map(|own| {
                let step = cluster.calls(&pieces_to_second_row(cluster, own));
                send_steps(cluster, vec![step])
            })),
            false => rush(cluster, 250, &put_row, millis(1000)),
        };
        cluster.run(millis(2500));
        cluster.commit(idle).unwrap();
        assert!(replies(cluster, all).iter().all(Result::is_ok), "{are_blocks}");
    }
}

#[test]
fn a_last_agent_refuses_its_crowd_only_while_others_succeed_there() {
    use crate::coordinator::agent_turns::AgentTurn;
    for (holds_for, refuses) in [(millis(400), true), (millis(2500), false)] {
        let cluster = &mut Cluster::start();
        let agent = cluster.partition_on(HOME);
        let all = Vec::from_iter((0..300).map(|number| {
            let shared = cluster.client(0).0.clone();
            cluster.spawn(async move {
                let age = shared.state().new_age();
                let turn = AgentTurn::new(&shared, age);
                if turn.take(agent).is_ok() && number == 0 {
                    turn.note_deadlock();
                }
                turn.wait(millis(1000), false, || true).await.map_err(Failure::Aborted)?;
                shared.sleep(holds_for).await;
                turn.note_success();
                Ok(Vec::new())
            })
        }));
        assert_eq!(replies(cluster, all).iter().any(Result::is_err), refuses);
    }
}
