//! What a last agent waits for, and with which locks held.

use std::cell::Cell;
use std::rc::Rc;

use super::cluster::{Cluster, Job, NODES, millis, put};
use super::feed::publisher;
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
    state.primaries[&partition]
        .locks
        .is_in_use(&crate::ids::Key::new(super::cluster::SPACE, b"hot"))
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
