//! Which partition is the last agent, what it waits for, and with which locks held.

use std::cell::Cell;
use std::rc::Rc;

use shardline_replication::MachineClass;

use super::cluster::{Cluster, Job, NODES, SPACE, millis, put};
use super::feed::publisher;
use crate::ids::Key;
use crate::{Mode, PartitionId};

/// A hot row whose commits publish, in a partition that has no replica with the oracle's primary.
/// Also returns the link on which its node asks for tickets.
fn published_hot_row() -> (Cluster, PartitionId, (usize, usize)) {
    let mut cluster = Cluster::start();
    let oracle = cluster.primary_of(PartitionId::SYSTEM);
    let mut partitions = (1..8).map(PartitionId);
    let agent = partitions.find(|&it| !cluster.roles_in(it)[..2].contains(&oracle)).unwrap();
    for rank in 0..NODES {
        cluster.transact(cluster.partition_on(rank), publisher(&cluster, b"first"));
    }
    cluster.run(millis(500));
    cluster.hot.push((agent, b"hot"));
    cluster.transact(agent, publisher(&cluster, b"hot"));
    let own = cluster.primary_of(agent);
    // However long the test takes, the time of day does not outdate a ticket.
    let client = cluster.client(own);
    let ahead = client.0.state().clock.get().plus(millis(60_000));
    client.0.state().replication.clock().observe_opened(ahead.0, ahead.plus(millis(2)).0);
    (cluster, agent, (own, oracle))
}

fn writer_of_hot_row_once(cluster: &Cluster, may_go_on: Rc<Cell<bool>>) -> Job {
    cluster.job(async move |txn| {
        while !may_go_on.get() {
            txn.sleep(millis(1)).await?;
        }
        put(txn, b"hot", b"late").await?;
        txn.publish(b"hot");
        Ok(Vec::new())
    })
}

fn is_locked(cluster: &Cluster, partition: PartitionId) -> bool {
    let client = cluster.client(cluster.primary_of(partition));
    let state = client.0.state();
    state.primaries[&partition].locks.is_in_use(&Key::new(SPACE, b"hot"))
}

#[test]
fn a_writer_of_a_hot_row_waits_for_its_ticket_before_it_locks() {
    let (mut cluster, agent, to_oracle) = published_hot_row();
    cluster.held.push(to_oracle);
    let writer =
        cluster.spawn(cluster.client(to_oracle.0).submit(agent, publisher(&cluster, b"hot")));
    cluster.run(millis(20));
    assert!(!writer.is_done() && !is_locked(&cluster, agent));
    cluster.held.clear();
    cluster.wait(millis(100), writer).unwrap();
}

#[test]
fn a_writer_that_has_its_ticket_needs_another_if_the_row_is_marked_while_it_queues() {
    let (mut cluster, agent, to_oracle) = published_hot_row();
    let reader = cluster.begin(agent, cluster.sharer(b"hot"));
    let writer = cluster.submit(agent, publisher(&cluster, b"hot"));
    cluster.until(millis(100), |it| it.count("lock_wait") == 1);
    cluster.run(millis(5));
    cluster.held.push(to_oracle);
    drop(reader);
    cluster.until(millis(20), |it| it.client(to_oracle.0).longest_lock_wait().is_zero());
    let stamped = cluster.count("commit_ticketed");
    cluster.run(millis(20));
    assert!(!writer.is_done() && cluster.count("commit_ticketed") == stamped);
    cluster.held.clear();
    cluster.wait(millis(100), writer).unwrap();
    assert_eq!(cluster.count("commit_ticketed"), stamped + 1);
}

/// A writer has its ticket, and then a reader of the hot row begins and ends. Returns whether the writer
/// needs another, which it must await with the row free.
fn reader_outdates_ticket(reader_reaches_oracle: bool) -> bool {
    let (mut cluster, agent, to_oracle) = published_hot_row();
    let (client, may_go_on) = (cluster.client(to_oracle.0), Rc::new(Cell::new(false)));
    let writer =
        cluster.spawn(client.submit(agent, writer_of_hot_row_once(&cluster, may_go_on.clone())));
    cluster.run(millis(1));
    cluster.transact(agent, publisher(&cluster, b"other"));

    cluster.held.extend((!reader_reaches_oracle).then_some(to_oracle));
    let reader = cluster.spawn(client.submit(agent, cluster.getter(b"hot", Mode::Shared)));
    assert_eq!(cluster.wait(millis(300), reader).unwrap(), b"new");
    cluster.held = vec![to_oracle];
    may_go_on.set(true);
    cluster.run(millis(10));
    let is_outdated = !writer.is_done();
    assert!(!is_locked(&cluster, agent));
    cluster.held.clear();
    cluster.wait(millis(1000), writer).unwrap();
    is_outdated
}

#[test]
fn a_reader_of_a_hot_row_takes_a_ticket_and_so_leaves_no_marks() {
    assert!(!reader_outdates_ticket(true));
}

#[test]
fn a_reader_of_a_hot_row_that_gets_no_ticket_goes_on_and_leaves_its_marks() {
    assert!(reader_outdates_ticket(false));
}

#[test]
fn a_hot_row_that_publishes_nothing_needs_no_oracle() {
    let (mut cluster, agent, to_oracle) = published_hot_row();
    cluster.run(millis(1500));
    cluster.held.push(to_oracle);
    let writer =
        cluster.spawn(cluster.client(to_oracle.0).submit(agent, cluster.putter(b"hot", b"")));
    cluster.wait(millis(10), writer).unwrap();
}

/// Three partitions on different nodes with a hot row each, by number.
fn household() -> (Cluster, [PartitionId; 3]) {
    let mut cluster = Cluster::start();
    let mut partitions = [1, 2, 3].map(|rank| cluster.partition_on(rank));
    partitions.sort();
    for partition in partitions {
        cluster.transact(partition, cluster.putter(b"hot", &[0]));
        cluster.hot.push((partition, b"hot"));
    }
    (cluster, partitions)
}

/// Counts up the hot row of each.
fn payment(cluster: &Cluster, partitions: &[PartitionId]) -> Job {
    let count = cluster.job(async |txn| {
        let old = txn.get(SPACE, b"hot", Mode::Exclusive).await?.unwrap()[0];
        txn.put(SPACE, b"hot", &[old + 1]);
        Ok(Vec::new())
    });
    cluster.calls(&Vec::from_iter(partitions.iter().map(|&it| (it, count.clone()))))
}

/// On one node, a partition's primary becomes the only quiet machine.
fn rank_first(cluster: &Cluster, on: usize, partition: PartitionId) {
    let quiet = cluster.client(cluster.primary_of(partition)).node();
    cluster.client(on).0.state().replication.set_ranking([(quiet, MachineClass::Quiet)]);
}

fn agent_of(cluster: &mut Cluster, all: [PartitionId; 3], used: &[PartitionId]) -> PartitionId {
    let decided = |cluster: &Cluster| {
        all.map(|it| {
            cluster.nodes[cluster.primary_of(it)].counts().get("commit_by_last_agent").copied()
        })
    };
    let before = decided(cluster);
    cluster.transact(used[0], payment(cluster, used));
    all[(0..3).find(|&it| decided(cluster)[it] != before[it]).unwrap()]
}

#[test]
fn of_equally_hot_rows_that_on_the_quietest_machine_decides() {
    let (mut cluster, all) = household();
    assert_eq!(agent_of(&mut cluster, all, &all), all[2]);
    for quiet in all {
        (0..NODES).for_each(|on| rank_first(&cluster, on, quiet));
        cluster.run(millis(2));
        assert_eq!(agent_of(&mut cluster, all, &all), quiet);
    }
}

#[test]
fn a_usual_agent_is_left_as_soon_as_its_machine_is_ranked_lower() {
    let (mut cluster, all @ [first, second, third]) = household();
    (0..NODES).for_each(|on| rank_first(&cluster, on, third));
    for _ in 0..4 {
        agent_of(&mut cluster, all, &all);
    }
    assert_eq!(agent_of(&mut cluster, all, &[first, second]), third);
    (0..NODES).for_each(|on| rank_first(&cluster, on, first));
    cluster.run(millis(2));
    assert_eq!(agent_of(&mut cluster, all, &[first, second]), first);
}

/// Each node has a ranking of its own, and in the second half of the rounds gets another at a different
/// step of the payments.
#[test]
fn nodes_that_rank_machines_differently_cost_a_brief_retry_at_most() {
    let mut dice = fastrand::Rng::with_seed(0);
    for round in 0..40 {
        let (mut cluster, all) = household();
        let mut rank_anew = |cluster: &Cluster| {
            (0..NODES).for_each(|on| rank_first(cluster, on, all[dice.usize(..3)]));
        };
        rank_anew(&cluster);
        cluster.run(millis(2));
        let orders =
            [&[0, 1][..], &[1, 2], &[2, 0], &[1, 0], &[2, 1], &[0, 2], &[0, 1, 2], &[2, 1, 0]];
        let mut payments = Vec::new();
        for (step, order) in orders.iter().cycle().take(24).enumerate() {
            let used = Vec::from_iter(order.iter().map(|&it| all[it]));
            payments.push(cluster.submit(used[0], payment(&cluster, &used)));
            cluster.run(millis(2));
            if round == 20 + step {
                rank_anew(&cluster);
            }
        }
        cluster.until(millis(500), |_| payments.iter().all(|it| it.is_done()));
        assert_eq!(cluster.count("victim_given_priority"), 0);
        for partition in all {
            assert_eq!(cluster.transact(partition, cluster.getter(b"hot", Mode::Shared)), [18]);
        }
    }
}
