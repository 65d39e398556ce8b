//! An exported snapshot outlives the node that made a pin.

use super::cluster::{Cluster, NODES, PARTITIONS, Reply, SPACE, millis, put};
use crate::{Interactive, Mode, PartitionId};

impl Cluster {
    fn step_on(&mut self, mut block: Interactive, job: Vec<u8>) -> (Interactive, Vec<u8>) {
        let step = self.spawn(async move { block.step(job).await.map(|it| (block, it)) });
        self.wait(millis(5000), step).unwrap()
    }

    fn freeze_on(&mut self, rank: usize) -> Interactive {
        let freeze = self.job(async |txn| Ok(txn.require_snapshot().map(|()| Vec::new())?));
        self.step_on(self.client(rank).begin(None), freeze).0
    }

    fn export(&mut self, block: Interactive) -> (Interactive, Vec<u8>) {
        self.step_on(block, self.job(async |txn| Ok(txn.export_snapshot().await?.unwrap())))
    }

    /// The rows a, b and c.
    fn read_exported(&mut self, rank: usize, snapshot: Vec<u8>, partition: PartitionId) -> Reply {
        let reads = [b"a", b"b", b"c"].map(|key| (partition, self.getter(key, Mode::Shared)));
        let (mut block, job) = (self.client(rank).begin(None), self.calls(&reads));
        let read = self.spawn(async move {
            block.import_snapshot(&snapshot).await?;
            block.step(job).await
        });
        self.wait(millis(20_000), read)
    }
}

#[test]
fn a_spare_has_the_rows_of_the_cut_whatever_was_written_before_it_was_made() {
    for restarts in [false, true] {
        let cluster = &mut Cluster::start();
        let partition = cluster.partition_on(1);
        cluster.transact(partition, cluster.putter(b"a", b"1"));
        cluster.transact(partition, cluster.putter(b"b", b"2"));
        let exporter = cluster.freeze_on(0);
        let change = cluster.job(async |txn| {
            put(txn, b"a", b"changed").await?;
            txn.get(SPACE, b"b", Mode::Exclusive).await?;
            txn.delete(SPACE, b"b");
            put(txn, b"c", b"new").await.map(|()| Vec::new())
        });
        cluster.transact(partition, change);
        let (_exporter, snapshot) = cluster.export(exporter);
        cluster.transact(partition, cluster.putter(b"a", b"later"));

        match restarts {
            true => cluster.nodes[1] = cluster.empty_node(1),
            false => cluster.paused = Some(1),
        }
        cluster.run(millis(2000));
        assert_eq!(cluster.read_exported(2, snapshot, partition), Ok(b"12".into()));
    }
}

/// The writer has been decided, and the pin's node has yet to hear of that.
#[test]
fn a_spare_has_the_commits_that_were_on_their_way_at_the_cut() {
    let cluster = &mut Cluster::start();
    let (partition, coordinator) = cluster.participant_and_coordinator_at_its_arbiter();
    let ([holder, ..], decider) = (cluster.roles_in(partition), cluster.primary_of(coordinator));
    let reader = (0..NODES).find(|it| ![holder, decider].contains(it)).unwrap();
    let writes = [partition, coordinator].map(|it| (it, cluster.putter(b"a", b"1")));
    let write = cluster.submit(coordinator, cluster.calls(&writes));
    cluster.until(millis(100), |it| {
        let node = it.client(holder);
        node.0.state().primaries[&partition].branches.values().any(|it| it.is_prepared())
    });
    cluster.delayed = Some((decider, holder, millis(25)));
    cluster.wait(millis(100), write).unwrap();

    let exporter = cluster.freeze_on(reader);
    let (_exporter, snapshot) = cluster.export(exporter);
    (cluster.paused, cluster.delayed) = (Some(holder), None);
    cluster.run(millis(2000));
    assert_eq!(cluster.read_exported(reader, snapshot, partition), Ok(b"1".into()));
}

#[test]
fn spares_go_with_the_last_reader() {
    let cluster = &mut Cluster::start();
    let exporter = cluster.freeze_on(0);
    let (exporter, _) = cluster.export(exporter);
    assert_eq!(cluster.count("spare_pin_kept"), 8);
    drop(exporter);
    cluster.run(millis(20));
    let pinned = |rank| cluster.client(rank).0.state().cuts.member.pinned_partitions();
    assert_eq!((0..NODES).map(pinned).sum::<u32>(), 0);
}

/// An open block holds up the splits, so the cut has pins of children that its map lacks.
#[test]
fn a_snapshot_from_amid_splits_is_imported_then_and_afterwards() {
    let cluster = &mut Cluster::start();
    let (parent, _, _) = cluster.client(0).0.state().map().next_split();
    cluster.transact(parent, cluster.putter(b"a", b"1"));
    let block = cluster.begin(parent, cluster.putter(b"b", b"2"));
    super::splits::begin_splits(cluster);
    let exporter = cluster.freeze_on(0);
    let (_exporter, snapshot) = cluster.export(exporter);
    assert_eq!(cluster.read_exported(1, snapshot.clone(), parent), Ok(b"1".into()));

    cluster.commit(block).unwrap();
    cluster.until(millis(60_000), |it| it.client(0).partition_count() == 2 * PARTITIONS);
    for rank in (0..NODES).cycle().take(8 * NODES) {
        assert_eq!(cluster.read_exported(rank, snapshot.clone(), parent), Ok(b"1".into()));
    }
}
