//! Blocks that lock busy rows in no fixed order.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use super::cluster::{Cluster, Job, NODES, PARTITIONS, Pending, Reply, SPACE, millis, put};
use crate::{Abort, Failure, Interactive, Mode, PartitionId};

type Step = Pending<(Interactive, Reply)>;

/// Has a block, or a new one, ask for the row of a partition, and waits until it has queued.
fn ask(cluster: &mut Cluster, block: Option<Interactive>, at: PartitionId) -> Step {
    let step = cluster.send_step(block, at, cluster.putter(b"row", b""));
    cluster.run(millis(10));
    step
}

fn hold(cluster: &mut Cluster, at: PartitionId) -> Interactive {
    cluster.begin(at, cluster.putter(b"row", b""))
}

fn granted(cluster: &mut Cluster, step: Step) -> Interactive {
    let (block, reply) = cluster.wait(millis(15), step);
    reply.unwrap();
    block
}

/// Whether a block that has waited for one row gets a second before a newcomer that is so much older,
/// and has so many more behind it.
fn goes_first(lead: Duration, more: usize) -> bool {
    let cluster = &mut Cluster::start();
    let [one, other] = [1, 2].map(|rank| cluster.partition_on(rank));
    let [at_one, at_other] = [one, other].map(|at| hold(cluster, at));
    let newcomer = ask(cluster, None, other);
    let _more = Vec::from_iter((0..more).map(|_| ask(cluster, None, other)));
    cluster.run(lead);
    let holder = ask(cluster, None, one);
    drop(at_one);
    let holder = granted(cluster, holder);
    let holder = ask(cluster, Some(holder), other);
    drop(at_other);
    cluster.run(millis(20));
    assert_ne!(holder.is_done(), newcomer.is_done());
    holder.is_done()
}

#[test]
fn a_holder_of_a_busy_row_passes_a_newcomer_that_has_not_waited_long() {
    assert!(goes_first(millis(100), 2));
    assert!(!goes_first(millis(600), 2));
}

#[test]
fn a_short_queue_stays_in_order_of_age() {
    assert!(!goes_first(millis(100), 0));
}

#[test]
fn a_waiter_moves_up_once_another_waits_for_it() {
    let cluster = &mut Cluster::start();
    let [one, other] = [1, 2].map(|rank| cluster.partition_on(rank));
    let at_other = hold(cluster, other);
    let newcomer = ask(cluster, None, other);
    let _more = ask(cluster, None, other);
    let holder = hold(cluster, one);
    let holder = ask(cluster, Some(holder), other);
    let _behind = ask(cluster, None, one);
    drop(at_other);
    let _holder = granted(cluster, holder);
    assert!(!newcomer.is_done());
}

/// Leaves a row free, and a newcomer waiting for it, just after a deadlock whose victim held it.
fn resting_row(cluster: &mut Cluster, [one, other]: [PartitionId; 2]) -> Step {
    let winner = cluster.begin(one, cluster.putter(b"winner's", b""));
    let victim = hold(cluster, other);
    let newcomer = ask(cluster, None, other);
    let winner = ask(cluster, Some(winner), other);
    cluster.run(millis(100));
    let victim = cluster.send_step(Some(victim), one, cluster.putter(b"winner's", b""));
    assert_eq!(cluster.wait(millis(50), victim).1, Err(Failure::Aborted(Abort::Deadlock)));
    drop(granted(cluster, winner));
    newcomer
}

#[test]
fn a_victims_row_rests_from_newcomers_for_a_short_while() {
    for ranks in [[1, 2], [2, 2]] {
        let cluster = &mut Cluster::start();
        let partitions = ranks.map(|rank| cluster.partition_on(rank));
        let newcomer = resting_row(cluster, partitions);
        cluster.run(millis(200));
        assert!(!newcomer.is_done());
        cluster.run(millis(45));
        granted(cluster, newcomer);
    }
}

#[test]
fn a_resting_row_holds_up_no_whole_transaction_and_no_wait_with_a_limit() {
    let cluster = &mut Cluster::start();
    let partitions @ [_, at] = [1, 2].map(|rank| cluster.partition_on(rank));
    let newcomer = resting_row(cluster, partitions);
    let whole = cluster.submit(at, cluster.putter(b"row", b""));
    cluster.wait(millis(30), whole).unwrap();
    for limit in [Duration::ZERO, millis(1)] {
        let job = cluster.job(async move |txn| {
            txn.set_lock_timeout(Some(limit));
            txn.get(SPACE, b"row", Mode::Exclusive).await?;
            Ok(Vec::new())
        });
        let limited = cluster.send_step(None, at, job);
        drop(granted(cluster, limited));
        cluster.run(millis(5));
    }
    assert!(!newcomer.is_done());
}

#[test]
fn nor_one_that_would_skip_it_if_it_were_locked() {
    let cluster = &mut Cluster::start();
    let partitions @ [_, at] = [1, 2].map(|rank| cluster.partition_on(rank));
    let newcomer = resting_row(cluster, partitions);
    let job = cluster.job(async |txn| {
        txn.get_unless_taken(SPACE, b"row", Mode::Exclusive, false).await?;
        assert!(txn.is_exclusive(SPACE, b"row"));
        Ok(Vec::new())
    });
    let skipper = cluster.send_step(None, at, job);
    drop(granted(cluster, skipper));
    assert!(!newcomer.is_done());
}

#[test]
fn newcomers_behind_an_idle_block_seldom_probe() {
    let cluster = &mut Cluster::start();
    let at = cluster.partition_on(1);
    let _idle = hold(cluster, at);
    let _waiter = ask(cluster, None, at);
    cluster.run(millis(500));
    assert!(cluster.count("deadlock_probe") <= 4, "{}", cluster.count("deadlock_probe"));
}

/// A new block's first statement, which asks for the rows of all these partitions at once.
fn ask_at_once(cluster: &mut Cluster, all: Vec<PartitionId>) -> Step {
    let lock = cluster.putter(b"row", b"");
    let job = cluster.job(async move |txn| {
        for call in Vec::from_iter(all.iter().map(|&at| txn.call(at, lock.clone()))) {
            call.await?;
        }
        Ok(Vec::new())
    });
    let mut block = cluster.client(0).begin(None);
    let step = cluster.spawn(async move {
        let reply = block.step(job).await;
        (block, reply)
    });
    cluster.run(millis(10));
    step
}

#[test]
fn a_first_statement_goes_ahead_only_for_its_last_row() {
    let cluster = &mut Cluster::start();
    let all @ [_, second, third] = [1, 2, 3].map(|rank| cluster.partition_on(rank));
    let [at_first, at_second, at_third] = all.map(|at| hold(cluster, at));
    let older = [second; 3].map(|at| ask(cluster, None, at));
    let at_last = [third; 3].map(|at| ask(cluster, None, at));
    let statement = ask_at_once(cluster, all.into());
    drop(at_first);
    cluster.run(millis(10));
    drop(at_second);
    for newcomer in older {
        drop(granted(cluster, newcomer));
    }
    cluster.run(millis(10));
    drop(at_third);
    let _block = granted(cluster, statement);
    assert!(!at_last.iter().any(Pending::is_done));
}

#[test]
fn a_statement_that_waits_for_a_turn_hides_no_deadlock() {
    let cluster = &mut Cluster::start();
    let [busy, other] = [1, 2].map(|rank| cluster.partition_on(rank));
    let holder = hold(cluster, busy);
    let lock = cluster.putter(b"row", b"");
    let _crowd = Vec::from_iter((0..60).map(|_| cluster.send_step(None, busy, lock.clone())));
    cluster.run(millis(10));
    let _both = ask_at_once(cluster, vec![busy, other]);
    assert!(cluster.count("waited_for_row_turn") > 0);
    let holder = ask(cluster, Some(holder), other);
    granted(cluster, holder);
}

/// So many clients lock three of 24 rows, and retry deadlocks. Gives the time
/// that each commit took, and the number of deadlocks.
fn crowd(clients: usize, span: Duration) -> (Vec<Duration>, usize) {
    let cluster = &mut Cluster::start();
    let rows = Rc::<[Job]>::from_iter((0..24).map(|row| {
        let job = cluster.job(async move |txn| put(txn, &[row], b"").await.map(|()| Vec::new()));
        cluster.calls(&[(PartitionId(u32::from(row) % PARTITIONS), job)])
    }));
    let tally = Rc::new(RefCell::new((Vec::new(), 0)));
    for number in 0..clients {
        let (client, rows, tally) = (cluster.client(number % NODES), rows.clone(), tally.clone());
        let mut dice = fastrand::Rng::with_seed(number as u64);
        cluster.spawn(async move {
            loop {
                let (began, mut age) = (client.0.state().now(), None);
                let jobs = [(); 3].map(|()| dice.choice(rows.iter()).unwrap());
                'tries: loop {
                    let mut block = client.begin(age);
                    age = Some(block.age());
                    for job in jobs {
                        if let Err(failure) = block.step(job.clone()).await {
                            assert_eq!(failure, Failure::Aborted(Abort::Deadlock));
                            tally.borrow_mut().1 += 1;
                            continue 'tries;
                        }
                    }
                    break block.commit().await.unwrap();
                }
                tally.borrow_mut().0.push(client.0.state().now() - began);
            }
        });
    }
    cluster.run(span);
    tally.take()
}

#[test]
fn a_crowd_commits_no_fewer_than_a_few_clients_do() {
    let (few, _) = crowd(4, millis(6000));
    let (many, deadlocks) = crowd(100, millis(6000));
    let longest = *many.iter().max().unwrap();
    let story = format!("{} and {}, {deadlocks} deadlocks, {longest:?}", few.len(), many.len());
    println!("{story}");
    assert!(10 * many.len() > 8 * few.len() && 3 * deadlocks < many.len(), "{story}");
    assert!(longest < millis(1500), "{story}");
}
