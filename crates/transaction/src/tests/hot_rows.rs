//! Jobs that have read without a lock, or have lost one.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shardline_store::Batch;

use super::cluster::{Cluster, Job, NODES, SPACE, add, millis};
use crate::bookkeeping::decisions::StoredDecisions;
use crate::message::Op;
use crate::{Abort, Halt, Mode, PartitionId, SchemaLocks, SchemaPriority, Txn};

#[test]
fn an_addition_to_a_hot_row_can_be_read_whatever_becomes_of_the_row() {
    for replacement in [None, Some(255)] {
        let cluster = &mut Cluster::start();
        let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
        cluster.transact(here, cluster.putter(b"hot", &[7]));
        cluster.hot.push((here, b"hot"));
        let holder = cluster.begin(there, cluster.putter(b"gate", b""));
        let gate = cluster.getter(b"gate", Mode::Shared);
        let job = cluster.job(async move |txn| {
            add(txn, b"hot").await?;
            txn.call(there, gate.clone()).await?;
            txn.scan(SPACE, &[], None, Mode::Shared).await?;
            Ok(txn.get(SPACE, b"hot", Mode::Shared).await?.unwrap_or_default().to_vec())
        });
        let adder = cluster.submit(here, job);
        cluster.until(millis(100), |it| it.count("claim_admitted") == 1);
        let replace = cluster.job(async move |txn| {
            txn.get(SPACE, b"hot", Mode::Exclusive).await?;
            match replacement {
                Some(value) => txn.put(SPACE, b"hot", &[value]),
                None => txn.delete(SPACE, b"hot"),
            }
            Ok(Vec::new())
        });
        cluster.transact(here, replace);
        drop(holder);
        assert_eq!(cluster.wait(millis(1000), adder), Ok(Vec::from_iter(replacement)));
    }
}

/// A restored cluster has its original's loans, and its terms start again.
#[test]
fn an_agent_does_not_pass_for_that_of_another_cluster_in_the_same_term() {
    let [one, other] = [0, 1].map(|founder| {
        let cluster = Cluster::founded_by(founder, &vec![Default::default(); NODES], 1);
        let client = cluster.client(cluster.primary_of(PartitionId::SYSTEM));
        client.0.state().primaries[&PartitionId::SYSTEM].borrower()
    });
    assert_eq!(one.term, other.term);
    assert_ne!(one, other);
}

#[test]
fn only_the_first_attempt_to_meet_a_hot_row_fetches_its_read_sets() {
    let cluster = &mut Cluster::start();
    let [here, cold, hot] = [0, 1, 2].map(|rank| cluster.partition_on(rank));
    for partition in [cold, hot] {
        cluster.transact(partition, cluster.putter(b"row", &[0]));
    }
    cluster.hot.push((hot, b"row"));
    let adder = cluster.job(async |txn| add(txn, b"row").await.map(|()| Vec::new()));
    let job = cluster.job(async move |txn| {
        for partition in [cold, hot] {
            match txn.may_defer() {
                true => txn.defer(partition, adder.clone()),
                false => _ = txn.call(partition, adder.clone()).await?,
            }
        }
        Ok(Vec::new())
    });
    (0..3).for_each(|_| _ = cluster.transact(here, job.clone()));
    let counts = ["commit_by_last_agent", "read_set_fetched", "abort_by_divergence"];
    assert_eq!(counts.map(|it| cluster.count(it)), [3, 1, 0]);
    for partition in [cold, hot] {
        assert_eq!(cluster.transact(partition, cluster.getter(b"row", Mode::Shared)), [3]);
    }
}

#[test]
fn a_read_without_a_lock_is_checked_though_its_step_has_timed_out() {
    let cluster = &mut Cluster::start();
    let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
    cluster.transact(there, cluster.putter(b"hot", &[0]));
    let _holder = cluster.begin(there, cluster.putter(b"held", b""));
    cluster.hot.push((there, b"hot"));
    let read = cluster.job(async |txn| {
        txn.get(SPACE, b"hot", Mode::Exclusive).await?;
        txn.set_nowait(true);
        txn.get(SPACE, b"held", Mode::Exclusive).await?;
        Ok(Vec::new())
    });
    let job = cluster.job(async move |txn| match txn.call(there, read.clone()).await {
        Err(Halt::Abort(Abort::LockTimeout)) => Ok(b"taken".to_vec()),
        other => other,
    });
    assert_eq!(cluster.transact(here, job), b"taken");
    assert!(cluster.count("speculation") > 0);
    assert!(cluster.count("rerun") > 0);
}

/// Ends only if the partition's row is as given.
async fn loop_unless(txn: &Txn, expected: &[u8]) -> Result<Vec<u8>, Halt> {
    while txn.get(SPACE, b"second", Mode::Shared).await?.as_deref() != Some(expected) {
        txn.pause().await?;
    }
    Ok(expected.into())
}

/// Two rows are always equal. The job reads one, waits, and then loops unless the other is the same: at
/// its coordinator, or in a job that it sends on.
fn reader(cluster: &mut Cluster, [first, gate, second]: [PartitionId; 3]) -> (Job, Job) {
    let write = |cluster: &Cluster, row: &'static [u8]| {
        let [one, other] = [b"first" as &[u8], b"second"].map(|key| cluster.putter(key, row));
        cluster.calls(&[(first, one), (second, other)])
    };
    cluster.transact(first, write(cluster, &[0]));
    let [read, wait] = [b"first" as &[u8], b"gate"].map(|key| cluster.getter(key, Mode::Exclusive));
    let checks = [0, 1].map(|value| cluster.job(async move |txn| loop_unless(txn, &[value]).await));
    let job = cluster.job(async move |txn| {
        let value = txn.call(first, read.clone()).await?[0];
        txn.call(gate, wait.clone()).await?;
        txn.call(second, checks[usize::from(value)].clone()).await
    });
    (job, write(cluster, &[1]))
}

fn ends_after_a_torn_read(limit: Duration, is_hot: bool, ranks: [usize; 2]) {
    let cluster = &mut Cluster::start();
    let [first, gate] = [1, 0].map(|rank| cluster.partition_on(rank));
    let [coordinator, second] = ranks.map(|rank| cluster.partition_on(rank));
    let (read, write) = reader(cluster, [first, gate, second]);
    cluster.hot.extend(is_hot.then_some((first, b"first" as &[u8])));
    let holder = cluster.begin(gate, cluster.putter(b"gate", b""));
    let reading = cluster.submit(coordinator, read);
    cluster.run(millis(20));
    cluster.paused = (!is_hot).then_some(1);
    cluster.transact(second, write);
    drop(holder);
    assert_eq!(cluster.wait(limit, reading), Ok(vec![1]));
}

#[test]
fn a_job_that_has_seen_a_hot_row_beside_later_ones_does_not_loop_for_ever() {
    for ranks in [[1, 1], [1, 2], [2, 1], [2, 2], [2, 3]] {
        ends_after_a_torn_read(millis(500), true, ranks);
    }
}

#[test]
fn a_job_that_has_lost_a_lock_in_a_failover_does_not_loop_for_ever() {
    for ranks in [[2, 2], [2, 3]] {
        ends_after_a_torn_read(millis(2000), false, ranks);
    }
}

/// One transaction changes a definition, and the row that the definition expects.
#[test]
fn a_job_that_goes_by_an_old_definition_does_not_loop_for_ever() {
    for rank in [1, 2] {
        let cluster = &mut Cluster::start();
        let [here, there] = [1, rank].map(|rank| cluster.partition_on(rank));
        cluster.transact(there, cluster.putter(b"second", &[0]));
        let old = cluster.job(async |txn| Ok(txn.catalog().version.sequence.to_le_bytes().into()));
        let old = cluster.transact(here, old);
        let checks =
            [0, 1].map(|value| cluster.job(async move |txn| loop_unless(txn, &[value]).await));
        let read = cluster.job(async move |txn| {
            txn.rely_on(&[1]);
            let is_new = txn.catalog().version.sequence.to_le_bytes() != *old;
            txn.sleep(millis(100)).await?;
            txn.call(there, checks[usize::from(is_new)].clone()).await
        });
        let reading = cluster.submit(here, read);
        cluster.run(millis(10));
        let write = cluster.putter(b"second", &[1]);
        let change = cluster.job(async move |txn| {
            let parts = vec![(b"definition".to_vec(), Mode::Exclusive)];
            txn.lock_schema(SchemaLocks { parts, priority: SchemaPriority::Normal }).await?;
            let mut changes = Batch::new();
            changes.put(SPACE, b"definition", b"new");
            txn.change_schema(changes, &[])?;
            txn.redefine([1])?;
            txn.call(there, write.clone()).await
        });
        cluster.transact(here, change);
        assert_eq!(cluster.wait(millis(2000), reading), Ok(vec![1]));
    }
}

/// The lent row is rewritten after the reader's vote, and is so big that the agent forgets it.
#[test]
fn a_last_agent_does_not_run_a_job_on_a_lent_row_that_it_has_forgotten() {
    let cluster = &mut Cluster::start();
    let mut both = [1, 2].map(|rank| cluster.partition_on(rank));
    both.sort();
    let ([lender, agent], coordinator) = (both, cluster.partition_on(0));
    let (read, _) = reader(cluster, [lender, coordinator, agent]);
    cluster.hot = vec![(lender, b"first"), (agent, b"second")];
    let reading = cluster.submit(coordinator, read);
    cluster.until(millis(100), |it| it.count("loan_begun") == 1);
    cluster.held.push((0, cluster.primary_of(agent)));

    let [big, small] = [cluster.putter(b"first", &[1; 20_000]), cluster.putter(b"second", &[1])];
    let write = cluster.calls(&[(lender, big), (agent, small)]);
    let writing = cluster.spawn(cluster.client(cluster.primary_of(lender)).submit(lender, write));
    cluster.until(millis(100), |it| it.count("commit_by_last_agent") == 1);
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(500), reading), Ok(vec![1]));
    assert!(cluster.count("borrowed_rows_forgotten") > 0);
    cluster.wait(millis(500), writing).unwrap();
}

/// The agent's run has read the lent row and waits at a gate. A writer of both rows then comes, after
/// `meanwhile`. Each run of the reader must see the two rows equal.
fn waits_with_a_loan(meanwhile: fn(&mut Cluster, [PartitionId; 3])) {
    let cluster = &mut Cluster::start();
    let mut both = [1, 2].map(|rank| cluster.partition_on(rank));
    both.sort();
    let ([lender, agent], coordinator) = (both, cluster.partition_on(3));
    let (read, write) = reader(cluster, [lender, agent, agent]);
    cluster.hot = vec![(lender, b"first"), (agent, b"second")];
    // So that the first run passes the gate without its lock.
    let hot = cluster.getter(b"second", Mode::Shared);
    let read = cluster.job(async move |txn| {
        let early = txn.call(agent, hot.clone()).await?;
        let engine = txn.shared.state().engine.clone();
        Ok([early, engine.run(txn.clone(), read.clone()).await?].concat())
    });
    let holder = cluster.begin(agent, cluster.putter(b"gate", b""));
    let reading = cluster.submit(coordinator, read);
    cluster.until(millis(100), |it| it.count("rerun") == 1);
    cluster.run(millis(5));
    assert!(cluster.count("loan_begun") == 1 && !reading.is_done());

    meanwhile(cluster, [lender, agent, coordinator]);
    let writing = cluster.submit(agent, write);
    cluster.run(millis(50));
    drop(holder);
    let seen = cluster.wait(millis(5000), reading).unwrap();
    assert_eq!(seen[0], seen[1]);
    cluster.wait(millis(5000), writing).unwrap();
}

#[test]
fn a_last_agent_may_forget_while_its_run_waits() {
    waits_with_a_loan(|cluster, [lender, agent, _]| {
        cluster.hot.extend([(lender, b"big" as &[u8]), (agent, b"small")]);
        let [big, small] = [cluster.putter(b"big", &[1; 20_000]), cluster.putter(b"small", &[1])];
        for _ in 0..2 {
            cluster
                .transact(lender, cluster.calls(&[(lender, big.clone()), (agent, small.clone())]));
        }
        assert!(cluster.count("borrowed_rows_forgotten") > 0);
    });
}

#[test]
fn any_partition_may_fail_over_while_a_last_agents_run_waits() {
    fn fail<const WHICH: usize>(cluster: &mut Cluster, partitions: [PartitionId; 3]) {
        let old = cluster.primary_of(partitions[WHICH]);
        cluster.paused = Some(old);
        cluster.until(millis(5000), |it| it.primary_of(partitions[WHICH]) != old);
        cluster.run(millis(100));
        cluster.paused = None;
    }
    [fail::<0>, fail::<1>, fail::<2>].into_iter().for_each(waits_with_a_loan);
}

/// The agent commits, and forgets that once the coordinator's successor has acknowledged it. The old
/// primary then asks, and is told "abort", while a participant has yet to hear from the successor.
#[test]
fn a_deposed_coordinator_does_not_abort_what_its_last_agent_has_committed() {
    let cluster = &mut Cluster::start();
    let (old, coordinator) = (1, cluster.partition_on(1));
    let backup = cluster.nodes[old].routes()[coordinator.0 as usize].backup;
    let new = cluster.nodes.iter().position(|it| Some(it.hello().peer()) == backup).unwrap();
    let others = Vec::from_iter((0..NODES).filter(|rank| ![old, new].contains(rank)));
    let (at_agent, at_participant) = (others[0], others[1]);
    let [agent, participant] = [at_agent, at_participant].map(|rank| cluster.partition_on(rank));
    let rows = [(coordinator, b"debit" as &[u8]), (agent, b"hot"), (participant, b"payment")];
    let pay = cluster.calls(&rows.map(|(partition, key)| (partition, cluster.putter(key, &[1]))));
    cluster.hot.push((agent, b"hot"));
    let paying = cluster.spawn(cluster.client(new).submit(coordinator, pay));
    cluster.until(millis(100), |it| it.count("decision_delegated") == 1);
    cluster.hot.clear();

    cluster.paused = Some(old);
    cluster.until(millis(5000), |it| it.primary_of(coordinator) == new);
    cluster.held.push((new, at_participant));
    let is_decision_kept = |cluster: &Cluster| {
        let client = cluster.client(at_agent);
        let state = client.0.state();
        !StoredDecisions::all(state.primaries[&agent].rows(&state.replication)).is_empty()
    };
    assert!(is_decision_kept(cluster));
    cluster.until(millis(1000), |it| !is_decision_kept(it));

    cluster.lose_packets_to(old);
    cluster.held.extend([(new, old), (at_participant, old)]);
    // Its question arrives only now, and the answer is the first thing that it hears.
    let attempt = *cluster.client(old).0.state().attempts.keys().next().unwrap();
    let asker = cluster.client(old).0.state().replication.address();
    cluster.client(at_agent).0.state().on_ask(asker, agent, attempt, coordinator);
    assert_eq!(cluster.count("doubt_ended_in_abort"), 1);
    cluster.run(millis(5));
    cluster.paused = None;
    cluster.run(millis(20));
    cluster.held.clear();

    assert_eq!(cluster.wait(millis(5000), paying), Ok(Vec::new()));
    for (partition, key) in rows {
        let row = cluster.transact(partition, cluster.getter(key, Mode::Shared));
        assert_eq!(row, [1], "{}", key.escape_ascii());
    }
}

#[test]
fn a_slow_speculation_does_not_go_on_losing_deadlocks() {
    assert_eq!(deadlocks_lost(millis(100), millis(100)), Some(3));
}

#[test]
fn nor_does_one_that_was_overdue_before_its_first() {
    assert_eq!(deadlocks_lost(millis(200), millis(10)), Some(3));
}

/// Each run takes so long, and then closes a cycle with another block that is younger.
fn deadlocks_lost(first: Duration, later: Duration) -> Option<usize> {
    const GATES: [&[u8]; 7] = [b"0", b"1", b"2", b"3", b"4", b"5", b"6"];
    let cluster = &mut Cluster::start();
    let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
    cluster.transact(there, cluster.putter(b"hot", &[0]));
    cluster.hot.push((there, b"hot"));
    let (hot, runs) = (cluster.putter(b"hot", &[1]), Rc::new(Cell::new(0)));
    let counted = runs.clone();
    let job = cluster.job(async move |txn| {
        txn.call(there, hot.clone()).await?;
        txn.get(SPACE, b"own", Mode::Exclusive).await?;
        let run = counted.replace(counted.get() + 1);
        txn.rest(if run == 0 { first } else { later }).await?;
        txn.get(SPACE, GATES[run], Mode::Exclusive).await?;
        Ok(Vec::new())
    });
    let whole = cluster.submit(here, job);
    let lost = (0..GATES.len()).position(|run| {
        cluster.until(millis(1000), |_| runs.get() > run);
        let block = cluster.begin(here, cluster.putter(GATES[run], b""));
        let step = cluster.send_step(Some(block), here, cluster.putter(b"own", b""));
        cluster.wait(millis(1000), step).1.is_err()
    });
    cluster.wait(millis(1000), whole).unwrap();
    lost
}

/// The participant's question overtakes the delegation.
#[test]
fn a_last_agent_that_has_said_abort_does_not_commit_that_attempt() {
    let cluster = &mut Cluster::start();
    let [coordinator, agent, participant] = [1, 2, 3].map(|rank| cluster.partition_on(rank));
    let rows = [(coordinator, b"debit" as &[u8]), (agent, b"hot"), (participant, b"payment")];
    let pay = cluster.calls(&rows.map(|(partition, key)| (partition, cluster.putter(key, &[1]))));
    cluster.hot.push((agent, b"hot"));
    let paying = cluster.submit(coordinator, pay);
    cluster.until(millis(100), |it| it.count("decision_delegated") == 1);
    cluster.held.push((1, 2));
    let attempt = *cluster.client(1).0.state().attempts.keys().next().unwrap();
    let asker = cluster.client(3).0.state().replication.address();
    cluster.client(2).0.state().on_ask(asker, agent, attempt, participant);
    cluster.run(millis(10));
    cluster.held.clear();

    assert_eq!(cluster.wait(millis(5000), paying), Ok(Vec::new()));
    assert!(cluster.count("doubt_ended_in_abort") > 0);
    for (partition, key) in rows {
        let row = cluster.transact(partition, cluster.getter(key, Mode::Shared));
        assert_eq!(row, [1], "{}", key.escape_ascii());
    }
}

/// Or after a failover it would be prepared again, and it and its coordinator would wait for each other.
#[test]
fn a_prepared_participant_becomes_the_agent_only_once_its_backup_has_the_withdrawal() {
    let cluster = &mut Cluster::start();
    let (there, here) = cluster.participant_and_coordinator_at_its_arbiter();
    let (write, stage) = (cluster.putter(b"row", b""), Rc::new(Cell::new("running")));
    let seen = stage.clone();
    let job = cluster.job(async move |txn| {
        txn.call_last(there, write.clone()).await?;
        // The agent runs it again.
        if seen.get() == "running" {
            seen.set("prepared");
        }
        txn.sleep(millis(10)).await?;
        txn.do_op(there, Op::Register).await?;
        seen.set("registered");
        Ok(Vec::new())
    });
    cluster.submit(here, job);
    cluster.until(millis(100), |_| stage.get() == "prepared");
    cluster.run(millis(5));
    let [primary, backup, _] = cluster.roles_in(there);
    cluster.held.push((primary, backup));
    cluster.run(millis(20));
    assert_eq!((cluster.count("vote_withdrawn"), stage.get()), (1, "prepared"));
    cluster.held.clear();
    cluster.until(millis(100), |_| stage.get() == "registered");
}
