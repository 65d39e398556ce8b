//! Which answers count as a ticket, and what makes a writer need another. The simulator's model of
//! tickets shows what would go wrong otherwise.

use std::cell::Cell;
use std::rc::Rc;

use shardline_replication::Incarnation;

use super::cluster::{Cluster, NODES, millis};
use super::feed::publisher;
use crate::feed::Timestamp;
use crate::feed::exchange::{Answer, TicketMessage};
use crate::feed::oracle::Generations;
use crate::{Mode, PartitionId};

/// The oracle's primary, its backup, and the other two nodes. Each has had a ticket.
fn start() -> (Cluster, [usize; 4]) {
    let mut cluster = Cluster::start();
    for rank in 0..NODES {
        cluster.transact(cluster.partition_on(rank), publisher(&cluster, b"first"));
    }
    cluster.run(millis(500));
    let [primary, backup, arbiter] = cluster.roles_in(PartitionId::SYSTEM);
    let last = (0..NODES).find(|it| ![primary, backup, arbiter].contains(it)).unwrap();
    (cluster, [primary, backup, arbiter, last])
}

/// Whether a commit that begins on a node now gets its timestamp within so many milliseconds.
fn is_stamped(cluster: &mut Cluster, rank: usize, within: u64) -> bool {
    let (before, job) = (cluster.count("commit_ticketed"), publisher(cluster, b"row"));
    cluster.spawn(cluster.client(rank).submit(cluster.partition_on(rank), job));
    cluster.run(millis(within));
    cluster.count("commit_ticketed") > before
}

#[test]
fn a_ticket_takes_one_round_trip_and_no_record_even_after_a_lull() {
    let (mut cluster, [primary, backup, asker, _]) = start();
    cluster.held.push((primary, backup));
    assert!(is_stamped(&mut cluster, asker, 3));
}

#[test]
fn no_generation_is_given_above_the_durable_ceiling() {
    let (mut cluster, [primary, backup, asker, _]) = start();
    cluster.held.push((primary, backup));
    cluster.client(asker).0.state().clock.observe(Timestamp(1 << 60));
    assert!(!is_stamped(&mut cluster, asker, 20));
}

#[test]
fn an_oracle_that_has_connected_again_must_hear_from_its_backup() {
    let (mut cluster, [primary, backup, asker, _]) = start();
    cluster.held.push((primary, backup));
    cluster.nodes[asker].on_hello(cluster.nodes[primary].hello()).unwrap();
    assert!(!is_stamped(&mut cluster, asker, 20));
}

#[test]
fn a_ticket_needs_the_word_of_the_oracles_backup_by_either_path() {
    for reaches_primary in [true, false] {
        let (mut cluster, [primary, backup, asker, _]) = start();
        cluster.held.push((backup, asker));
        cluster.held.extend((!reaches_primary).then_some((backup, primary)));
        assert_eq!(is_stamped(&mut cluster, asker, 60), reaches_primary);
    }
}

#[test]
fn an_answer_to_an_earlier_incarnation_is_no_ticket() {
    for is_own in [true, false] {
        let (mut cluster, [primary, _, asker, relay]) = start();
        cluster.held.push((asker, primary));
        assert!(is_stamped(&mut cluster, relay, 5) && !is_stamped(&mut cluster, asker, 3));
        let (before, from) = (cluster.count("commit_ticketed"), cluster.client(relay));
        let to = if is_own { cluster.nodes[asker].me().incarnation } else { Incarnation(99) };
        let (from, opened) = {
            let state = from.0.state();
            (state.replication.address(), state.clock.get())
        };
        let answer = Answer::Relayed(Generations(opened, opened));
        let client = cluster.client(asker);
        let ticket = client.0.state().clock.tickets.next() - 1;
        client.0.state().on_ticket_message(from, ticket, TicketMessage::Answer(to, answer));
        cluster.run(millis(2));
        assert_eq!(cluster.count("commit_ticketed") > before, is_own);
    }
}

#[test]
fn a_relay_does_not_pass_on_a_ticket_that_was_already_under_way() {
    let (mut cluster, [primary, _, asker, relay]) = start();
    cluster.held = vec![(asker, primary), (primary, relay)];
    assert!(!is_stamped(&mut cluster, relay, 3) && !is_stamped(&mut cluster, asker, 1));
    let (from, ticket) = {
        let client = cluster.client(asker);
        let state = client.0.state();
        (state.replication.address(), state.clock.tickets.next() - 1)
    };
    cluster.client(relay).0.state().on_ticket_message(from, ticket, TicketMessage::AskRelay);
    let before = cluster.count("commit_ticketed");
    cluster.held = vec![(asker, primary), (relay, primary)];
    cluster.run(millis(5));
    assert_eq!(cluster.count("commit_ticketed"), before + 1);
    cluster.held.pop();
    cluster.run(millis(5));
    assert_eq!(cluster.count("commit_ticketed"), before + 2);
}

#[test]
fn a_machine_that_has_been_failed_over_as_slow_relays_no_tickets() {
    let cluster = &mut Cluster::of_size(24, 48);
    let relayed_by_each = |cluster: &mut Cluster| {
        for partition in (0..48).map(PartitionId) {
            cluster.transact(partition, publisher(cluster, b"row"));
        }
        Vec::from_iter(cluster.nodes.iter().map(|it| it.counts().get("ticket_relayed").copied()))
    };
    let slow = relayed_by_each(cluster).iter().rposition(Option::is_some).unwrap();
    cluster.client(slow).0.state().replication.set_cpu_steal(0.7);
    cluster.run(millis(5000));
    let (before, after) = (relayed_by_each(cluster), relayed_by_each(cluster));
    assert_ne!(after, before);
    assert_eq!(after[slow], before[slow]);
}

/// A writer has its ticket, and locks a row of another node only after something has happened there.
fn needs_another_after(happen: impl FnOnce(&mut Cluster, PartitionId)) -> bool {
    let (mut cluster, [_, _, own, other]) = start();
    let [home, there] = [own, other].map(|it| cluster.partition_on(it));
    let (may_go_on, write) = (Rc::new(Cell::new(false)), publisher(&cluster, b"late"));
    let gate = may_go_on.clone();
    let job = cluster.job(async move |txn| {
        while !gate.get() {
            txn.sleep(millis(1)).await?;
        }
        txn.defer(there, write.clone());
        Ok(Vec::new())
    });
    let writer = cluster.spawn(cluster.client(own).submit(home, job));
    assert!(is_stamped(&mut cluster, own, 10));
    happen(&mut cluster, there);
    // However long that took, its clock is in an open generation.
    let client = cluster.client(own);
    let ahead = client.0.state().clock.get().plus(millis(60_000));
    client.0.state().replication.clock().observe_opened(ahead.0, ahead.plus(millis(2)).0);
    let fetched = |cluster: &Cluster| cluster.nodes[own].counts()["tickets_fetched"];
    let before = fetched(&cluster);
    may_go_on.set(true);
    cluster.wait(millis(1000), writer).unwrap();
    fetched(&cluster) > before
}

#[test]
fn a_writer_whose_clock_has_passed_its_ticket_makes_do_with_one_that_is_under_way() {
    let (mut cluster, [primary, _, own, _]) = start();
    let (may_go_on, client) = (Rc::new(Cell::new(false)), cluster.client(own));
    let gate = may_go_on.clone();
    let job = cluster.job(async move |txn| {
        while !gate.get() {
            txn.sleep(millis(1)).await?;
        }
        super::cluster::put(txn, b"late", b"new").await?;
        txn.publish(b"late");
        Ok(Vec::new())
    });
    cluster.spawn(client.submit(cluster.partition_on(own), job));
    assert!(is_stamped(&mut cluster, own, 10));
    cluster.run(millis(5));
    let clock = client.0.state().replication.clock().clone();
    clock.observe(clock.opened_through() + 1);
    cluster.held = vec![(primary, own)];
    assert!(!is_stamped(&mut cluster, own, 2));

    cluster.held.push((own, primary));
    may_go_on.set(true);
    let [stamped, passed] = ["commit_ticketed", "clock_passed_ticket"].map(|it| cluster.count(it));
    cluster.run(millis(2));
    assert_eq!(cluster.count("clock_passed_ticket"), passed + 1);
    cluster.held.remove(0);
    cluster.run(millis(2));
    assert_eq!(cluster.count("commit_ticketed"), stamped + 2);
}

/// A node has a backlog of writers on one partition, whose tickets are held up.
/// Returns the ranks of the oracle, of that node and of another.
fn with_backlog(writers: u16) -> (Cluster, usize, [usize; 2]) {
    // A ticket then opens two generations, with 126 spans for each partition.
    let mut cluster = Cluster::of_size(NODES, 512);
    let [primary, _, own] = cluster.roles_in(PartitionId::SYSTEM);
    let other = (0..NODES).find(|it| !cluster.roles_in(PartitionId::SYSTEM).contains(it)).unwrap();
    for rank in [own, other] {
        cluster.transact(cluster.partition_on(rank), publisher(&cluster, b"first"));
    }
    cluster.held = vec![(primary, own)];
    for key in 0..writers {
        let job = publisher(&cluster, Vec::leak(key.to_be_bytes().into()));
        cluster.spawn(cluster.client(own).submit(cluster.partition_on(own), job));
    }
    cluster.run(millis(3));
    (cluster, primary, [own, other])
}

#[test]
fn a_backlog_leaves_open_spans_for_other_shards() {
    let (mut cluster, ..) = with_backlog(200);
    let before = cluster.count("commit_ticketed");
    cluster.held.clear();
    cluster.until(millis(50), |it| it.count("commit_ticketed") > before);
    assert!((40..=64).contains(&(cluster.count("commit_ticketed") - before)));
    cluster.until(millis(50), |it| it.count("commit_ticketed") == before + 200);
    assert_eq!(cluster.count("tickets_outdated"), 0);
}

#[test]
fn a_writer_that_has_its_ticket_takes_a_span_that_any_packet_tells_of() {
    let (mut cluster, primary, [own, other]) = with_backlog(200);
    let before = cluster.count("commit_ticketed");
    cluster.held.clear();
    cluster.until(millis(50), |it| it.count("commit_ticketed") > before);
    cluster.held = vec![(primary, own)];
    let stamped = cluster.count("commit_ticketed");
    let calls = [(cluster.partition_on(own), cluster.getter(b"first", Mode::Shared))];
    assert!(is_stamped(&mut cluster, other, 5));
    cluster.submit(cluster.partition_on(other), cluster.calls(&calls));
    cluster.run(millis(5));
    assert!(cluster.count("commit_ticketed") > stamped + 40);
}

#[test]
fn a_snapshot_outdates_the_tickets_of_later_writers() {
    assert!(!needs_another_after(|cluster, _| cluster.run(millis(20))));
    assert!(needs_another_after(|cluster, partition| {
        let read = cluster.getter(b"late", Mode::Shared);
        let report = cluster.job(async move |txn| {
            txn.require_snapshot()?;
            txn.call(partition, read.clone()).await
        });
        cluster.transact(PartitionId::SYSTEM, report);
    }));
}

#[test]
fn a_failover_outdates_the_tickets_of_later_writers() {
    assert!(!needs_another_after(|cluster, _| cluster.run(millis(3000))));
    assert!(needs_another_after(|cluster, partition| {
        cluster.paused = Some(cluster.primary_of(partition));
        cluster.run(millis(3000));
    }));
}

#[test]
fn a_writer_that_waits_before_it_locks_holds_up_no_reader() {
    let (mut cluster, [primary, _, asker, _]) = start();
    let (partition, client) = (cluster.partition_on(asker), cluster.client(asker));
    let job = cluster.job(async |txn| {
        txn.await_ticket_before_locks().await?;
        super::cluster::put(txn, b"row", b"new").await?;
        txn.publish(b"row");
        Ok(vec![txn.publishes_alone().into()])
    });
    assert_eq!(cluster.transact(partition, job.clone()), [1]);
    let [_, backup, _] = cluster.roles_in(partition);
    cluster.held.extend((backup != primary).then_some((primary, asker)));
    let writer = cluster.spawn(client.submit(partition, job));
    cluster.run(millis(1));
    let reader = cluster.spawn(client.submit(partition, cluster.getter(b"row", Mode::Shared)));
    cluster.wait(millis(4), reader).unwrap();
    assert!(!writer.is_done());
    cluster.held.clear();
    // The reader has marked the row, so the first ticket no longer does.
    assert_eq!(cluster.wait(millis(100), writer).unwrap(), [0]);
}
