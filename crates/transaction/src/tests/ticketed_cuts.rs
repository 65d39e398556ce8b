//! In a large cluster the reader waits for the slowest node, and the writers do not.

use super::cluster::{Cluster, Job, Pending, Reply, SPACE, millis, put};
use crate::{Mode, PartitionId};

const NODES: usize = 21;
const PARTITIONS: u32 = 32;

/// Two partitions that share no node with each other or with the oracle. Each has a row.
struct Stage {
    cluster: Cluster,
    quick: PartitionId,
    slow: PartitionId,
    laggard: usize,
}

impl Stage {
    fn new() -> Stage {
        let mut cluster = Cluster::of_size(NODES, PARTITIONS);
        let routes = cluster.nodes[0].routes();
        let mut taken = Vec::from_iter(routes[0].copies().map(|it| it.node));
        let [slow, quick] = [(); 2].map(|()| {
            let nodes = |it: &PartitionId| routes[it.index()].copies().map(|it| it.node);
            let is_apart = |it: &PartitionId| nodes(it).all(|node| !taken.contains(&node));
            let partition = (0..PARTITIONS).rev().map(PartitionId).find(is_apart).unwrap();
            taken.extend(nodes(&partition));
            partition
        });
        for partition in [quick, slow] {
            cluster.transact(partition, cluster.putter(b"a", b"0"));
        }
        Stage { laggard: cluster.primary_of(slow), cluster, quick, slow }
    }

    fn writer(&self, row: &'static [u8], publishes: bool) -> Job {
        self.cluster.job(async move |txn| {
            put(txn, b"a", row).await?;
            if publishes {
                txn.publish(b"event");
            }
            Ok(Vec::new())
        })
    }

    /// From a client of the partition's own node.
    fn submit(&mut self, partition: PartitionId, job: Job) -> Pending<Reply> {
        let client = self.cluster.client(self.cluster.primary_of(partition));
        self.cluster.spawn(client.submit(partition, job))
    }

    fn write(&mut self, partition: PartitionId, row: &'static [u8], publishes: bool) {
        let pending = self.submit(partition, self.writer(row, publishes));
        assert_eq!(self.cluster.wait(millis(100), pending), Ok(Vec::new()));
    }

    /// Of both rows. Returns as the leader has begun its cut.
    fn begin_report(&mut self) -> Pending<Reply> {
        let (slow, read) = (self.slow, self.cluster.getter(b"a", Mode::Shared));
        let report = self.cluster.job(async move |txn| {
            txn.require_snapshot()?;
            let here = txn.get(SPACE, b"a", Mode::Shared).await?.unwrap().to_vec();
            Ok([here, txn.call(slow, read.clone()).await?].concat())
        });
        let (cuts, report) = (self.cluster.count("cut_begun"), self.submit(self.quick, report));
        self.cluster.until(millis(100), |it| it.count("cut_begun") > cuts);
        report
    }

    fn deafen_laggard(&mut self) {
        self.cluster.held.extend((0..NODES).map(|from| (from, self.laggard)));
    }

    fn finish(mut self, report: Pending<Reply>) -> Vec<u8> {
        self.cluster.held.clear();
        let rows = self.cluster.wait(millis(100), report).unwrap();
        let counts = ["cut_ticketed", "cut_spoilt", "commit_paused"];
        assert_eq!(counts.map(|it| self.cluster.count(it)), [1, 0, 0]);
        rows
    }
}

/// The slow partition is pinned with a write that began after the other was acknowledged.
#[test]
fn commits_go_on_while_a_node_is_awaited_and_are_in_the_snapshot() {
    for publishes in [false, true] {
        let mut stage = Stage::new();
        let report = stage.begin_report();
        stage.deafen_laggard();
        stage.cluster.run(millis(3));
        stage.write(stage.quick, b"1", publishes);
        stage.submit(stage.slow, stage.writer(b"2", false));
        stage.cluster.run(millis(3));
        assert!(!report.is_done());
        assert_eq!(stage.finish(report), b"12");
    }
}

/// The laggard has paused, and hears nothing while the others resume. One of them acknowledges a commit,
/// and then the laggard is sent another.
fn write_behind_the_cut() -> (Stage, Pending<Reply>) {
    let mut stage = Stage::new();
    // Its clock then follows the oracle, and not the time of day.
    stage.write(stage.slow, b"0", true);
    let report = stage.begin_report();
    stage.cluster.step();
    stage.deafen_laggard();
    stage.cluster.until(millis(100), |it| it.count("pins_kept") > 2);
    stage.cluster.run(millis(2));
    stage.write(stage.quick, b"1", false);
    stage.submit(stage.slow, stage.writer(b"2", false));
    (stage, report)
}

#[test]
fn a_commit_on_a_node_that_has_yet_to_resume_follows_those_acknowledged_before_it() {
    let (mut stage, report) = write_behind_the_cut();
    stage.cluster.run(millis(3));
    assert_eq!(stage.finish(report), b"00");
}

#[test]
fn a_commit_that_gets_no_ticket_goes_on_and_spoils_the_cut() {
    let (mut stage, report) = write_behind_the_cut();
    stage.cluster.until(millis(400), |it| it.count("pause_timed_out") > 0);
    stage.cluster.held.clear();
    let rows = stage.cluster.wait(millis(1000), report).unwrap();
    assert_eq!((rows, stage.cluster.count("cut_spoilt")), (b"12".into(), 1));
}
