//! The feed's order, against what readers have seen.

use std::cell::Cell;
use std::rc::Rc;

use super::cluster::{Cluster, Job, NODES, SPACE, add, millis, put};
use crate::feed::{Position, Timestamp};
use crate::{Mode, PartitionId, Txn};

pub(super) fn publisher(cluster: &Cluster, key: &'static [u8]) -> Job {
    cluster.job(async move |txn| {
        put(txn, key, b"new").await?;
        txn.publish(key);
        Ok(Vec::new())
    })
}

/// That of a partition's only event.
fn fed_at(cluster: &mut Cluster, partition: PartitionId) -> Timestamp {
    let read = cluster.job(async |txn| {
        let found = txn.events(Position::default(), 1000)?.unwrap();
        Ok(found.events[0].position.timestamp.0.to_le_bytes().into())
    });
    Timestamp(u64::from_le_bytes(cluster.transact(partition, read).try_into().unwrap()))
}

/// The writer of `late` begins first, and waits for a reader that goes on to see `early`, whose
/// node has a fast clock.
#[test]
fn commits_are_fed_in_the_order_that_a_reader_saw() {
    for is_hot in [false, true] {
        let cluster = &mut Cluster::start();
        let system = cluster.primary_of(PartitionId::SYSTEM);
        let ranks = Vec::from_iter((1..4).filter(|&it| it != system));
        let [slow, fast] = [0, 1].map(|at| cluster.partition_on(ranks[at]));
        cluster.transact(slow, cluster.putter(b"late", b"old"));
        let reader = cluster.begin(slow, cluster.getter(b"late", Mode::Shared));
        cluster.hot.extend(is_hot.then_some((slow, b"late" as &[u8])));
        let neighbour = (1..8).map(PartitionId).rfind(|&it| cluster.primary_of(it) == ranks[0]);
        let neighbour = neighbour.filter(|&it| it != slow).unwrap();
        let late = cluster.submit(neighbour, cluster.calls(&[(slow, publisher(cluster, b"late"))]));
        cluster.run(millis(20));
        // So that node has heard from the system partition since the writer began.
        cluster.transact(neighbour, publisher(cluster, b"other"));

        cluster.client(ranks[1]).0.state().clock.observe(Timestamp(1 << 60));
        cluster.transact(fast, publisher(cluster, b"early"));
        let step = cluster.send_step(Some(reader), fast, cluster.getter(b"early", Mode::Shared));
        let (reader, seen) = cluster.wait(millis(1000), step);
        assert_eq!(seen.unwrap(), b"new");
        cluster.commit(reader).unwrap();
        cluster.wait(millis(1000), late).unwrap();
        assert_eq!(cluster.count("commit_by_last_agent") > 0, is_hot);
        assert!(fed_at(cluster, fast) < fed_at(cluster, slow));
    }
}

fn definition(txn: &Txn) -> Vec<u8> {
    txn.catalog().rows.get(SPACE, b"definition").unwrap_or(b"old").to_vec()
}

/// Two partitions on different nodes, neither of which has a replica of the oracle.
fn away_from_oracle(cluster: &Cluster) -> [PartitionId; 2] {
    let oracle = cluster.nodes[0].routes()[PartitionId::SYSTEM.index()];
    let mut ranks = (0..NODES).filter(|&it| !oracle.has_copy_on(cluster.client(it).node()));
    [(); 2].map(|()| cluster.partition_on(ranks.next().unwrap()))
}

/// The oracle stamps a redefinition, but its coordinator does not hear, and so has not prepared.
/// A write in the other partition then commits with a later stamp.
fn overtake_redefinition(cluster: &mut Cluster, [here, there]: [PartitionId; 2]) {
    let change = cluster.job(async |txn| {
        let mut changes = shardline_store::Batch::new();
        changes.put(SPACE, b"definition", b"new");
        txn.change_schema(changes, &[])?;
        txn.redefine([1])?;
        put(txn, b"log", b"redefined").await?;
        txn.publish(b"log");
        Ok(Vec::new())
    });
    let writer = cluster.begin(there, publisher(cluster, b"row"));
    cluster.submit(here, change);
    cluster.until(millis(1000), |it| it.count("stamps_fetched") > 0);
    cluster.held.push((cluster.primary_of(PartitionId::SYSTEM), cluster.primary_of(here)));
    cluster.commit(writer).unwrap();
}

#[test]
fn a_payment_does_not_commit_by_a_definition_whose_change_may_have_its_stamp() {
    let cluster = &mut Cluster::start();
    let partitions @ [here, there] = away_from_oracle(cluster);
    let read = cluster.getter(b"row", Mode::Shared);
    let may_go_on = Rc::new(Cell::new(false));
    let gate = may_go_on.clone();
    let pay = cluster.job(async move |txn| {
        txn.rely_on(&[1]);
        while !gate.get() {
            txn.sleep(millis(1)).await?;
        }
        put(txn, b"wallet", b"debited").await?;
        Ok([definition(txn), txn.call(there, read.clone()).await?].concat())
    });
    let paying = cluster.submit(here, pay);
    overtake_redefinition(cluster, partitions);
    may_go_on.set(true);
    cluster.run(millis(20));
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(1000), paying).unwrap(), b"newnew");
}

/// Other partitions ask the change's coordinator, which must give its own transactions the same answer.
#[test]
fn nothing_starts_at_the_coordinator_of_a_change_that_may_have_its_stamp() {
    let cluster = &mut Cluster::start();
    let partitions @ [here, _] = away_from_oracle(cluster);
    overtake_redefinition(cluster, partitions);
    let rank = cluster.primary_of(here);
    cluster.held.extend((0..NODES).map(|relay| (relay, rank)));
    let look = cluster.job(async |txn| Ok(definition(txn)));
    let seen = cluster.spawn(cluster.client(rank).submit(here, look));
    cluster.run(millis(200));
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(1000), seen).unwrap(), b"new");
}

/// Else a stalled slot would be kept, and writers refused, for as long as somebody waits for a lock.
#[test]
fn a_waiter_is_no_delay_of_a_feed_that_nobody_has_read() {
    let cluster = &mut Cluster::start();
    let [here, prepared, awaited] = [1, 2, 3].map(|rank| cluster.partition_on(rank));
    let _idle = cluster.begin(awaited, cluster.putter(b"row", b""));
    let write = cluster.putter(b"row", b"new");
    let job = cluster.job(async move |txn| {
        [prepared, awaited].into_iter().for_each(|it| txn.defer(it, write.clone()));
        Ok(Vec::new())
    });
    let waiter = cluster.submit(here, job);
    let is_late = cluster.job(async |txn| Ok(vec![(txn.feed_delay()? > millis(1000)).into()]));
    for _ in 0..8 {
        cluster.run(millis(500));
        assert_eq!(cluster.transact(prepared, is_late.clone()), [0]);
    }
    assert!(!waiter.is_done() && cluster.count("floor_raised") > 0);
}

/// Its slot has a claim without an addition, a floor that was raised, and a name that sweeps must keep.
#[test]
fn a_prepared_addition_holds_the_feed_and_commits_once_through_a_failover() {
    for (rolls_back, publishes) in [(false, false), (true, false), (true, true)] {
        let cluster = &mut Cluster::start();
        let [here, there, awaited] = [0, 1, 2].map(|rank| cluster.partition_on(rank));
        cluster.transact(here, cluster.calls(&[(there, cluster.putter(b"till", &[0]))]));
        let idle = cluster.begin(awaited, cluster.putter(b"row", b""));
        let credit = cluster.job(async move |txn| {
            add(txn, b"till").await?;
            let savepoint = txn.savepoint();
            if rolls_back {
                add(txn, b"till").await?;
                txn.roll_back(&savepoint);
            }
            if publishes {
                txn.publish(b"credit");
            }
            Ok(Vec::new())
        });
        let jobs = [(there, credit), (awaited, cluster.putter(b"row", b"new"))];
        let payment = cluster.job(async move |txn| {
            jobs.iter().for_each(|(partition, job)| txn.defer(*partition, job.clone()));
            Ok(Vec::new())
        });
        let resolved = |cluster: &mut Cluster| {
            let read = cluster.job(async |txn| {
                let found = txn.events(Position::default(), 1000)?.unwrap();
                Ok(found.through.timestamp.0.to_le_bytes().into())
            });
            Timestamp(u64::from_le_bytes(cluster.transact(there, read).try_into().unwrap()))
        };
        let sweep = |cluster: &Cluster| {
            let client = cluster.client(cluster.primary_of(there));
            let state = &mut *client.0.state();
            state.primaries.get_mut(&there).unwrap().sweep(&mut state.replication);
        };
        sweep(cluster);
        let (paying, first) = (cluster.submit(here, payment), resolved(cluster));
        cluster.until(millis(2000), |it| it.count("floor_raised") > 1);
        sweep(cluster);
        let raised = resolved(cluster);
        cluster.paused = Some(1);
        cluster.until(millis(10_000), |it| it.primary_of(there) != 1);
        let inherited = resolved(cluster);
        assert!(first < raised && raised <= inherited && !paying.is_done());
        drop(idle);
        cluster.wait(millis(20_000), paying).unwrap();
        assert_eq!(cluster.transact(there, cluster.getter(b"till", Mode::Shared)), [1]);
        assert!(!publishes || fed_at(cluster, there) > inherited);
    }
}

/// Expiry goes on searching from there, perhaps at the next primary.
#[test]
fn nothing_is_filed_below_a_search_of_the_outbox_after_a_failover() {
    let cluster = &mut Cluster::start();
    let system = cluster.primary_of(PartitionId::SYSTEM);
    let fast = (1..4).find(|&it| it != system).unwrap();
    let partition = cluster.partition_on(fast);
    cluster.client(fast).0.state().clock.observe(Timestamp(1 << 60));
    let search = cluster.job(async |txn| Ok(txn.filed_events()?.through().0.to_le_bytes().into()));
    let through = u64::from_le_bytes(cluster.transact(partition, search).try_into().unwrap());
    cluster.paused = Some(fast);
    cluster.until(millis(10_000), |it| it.primary_of(partition) != fast);
    cluster.run(millis(2000));
    cluster.transact(partition, publisher(cluster, b"row"));
    assert!(fed_at(cluster, partition) > Timestamp(through));
}

#[test]
fn a_node_with_little_memory_has_room_for_events_only_after_a_trim() {
    let cluster = &mut Cluster::start();
    let partition = cluster.partition_on(1);
    let has_room = |cluster: &Cluster| cluster.client(1).has_room_for_events(partition);
    cluster.nodes[1].set_event_limit(8000);
    cluster.transact(partition, publisher(cluster, &[0; 1000]));
    assert!(has_room(cluster));
    cluster.nodes[1].set_memory_room(2000);
    assert!(!has_room(cluster));
    let trim = cluster.job(async |txn| {
        txn.trim_events(txn.tick())?;
        Ok(Vec::new())
    });
    cluster.transact(partition, trim);
    cluster.run(millis(3000));
    assert!(has_room(cluster));
}
