//! Clusters whose data directories have all been copied or moved.

use shardline_replication::{ClusterId, Config, Incarnation};

use super::Cluster;

impl Cluster {
    fn start_copy(&mut self, rank: usize) {
        self.start_with(rank, 3, |config| Config { is_copy: true, ..config });
    }

    fn start_empty(&mut self, rank: usize) {
        self.processes[rank].log.clear();
        self.start_with(rank, 3, |config| Config { incarnation: Incarnation(u64::MAX), ..config });
    }

    fn ids(&self) -> Vec<Option<ClusterId>> {
        self.processes.iter().map(|it| it.node.hello().cluster).collect()
    }

    /// Only the hellos that nodes exchange as they dial each other.
    fn greet(&mut self) {
        for hello in Vec::from_iter(self.processes.iter().map(|it| it.node.hello())) {
            self.processes.iter_mut().for_each(|it| _ = it.node.on_hello(hello.clone()));
        }
    }

    /// Runs until some node has a new id, and returns that.
    fn first_fork(&mut self, old: Option<ClusterId>) -> Option<ClusterId> {
        let forked = (0..4000).find_map(|_| {
            self.step();
            self.ids().into_iter().find(|&id| id.is_some() && id != old)
        });
        forked.expect("the copies go on under the original's id")
    }
}

#[test]
fn copies_that_crash_as_one_of_them_takes_the_new_id_all_follow_it() {
    let mut cluster = Cluster::of(&[3, 3, 3]);
    let old = cluster.ids()[0];
    // Two start later, so that they do not all decide at once.
    (0..3).for_each(|rank| cluster.start_copy(rank));
    cluster.run_without(2, 400);
    (1..3).for_each(|rank| cluster.start_copy(rank));
    let new = cluster.first_fork(old);
    let first = cluster.ids().iter().position(|&id| id == new).unwrap();
    let others = Vec::from_iter((0..3).filter(|&rank| rank != first));
    for _ in 0..2 {
        others.iter().for_each(|&rank| cluster.start_copy(rank));
        cluster.run_without(first, 400);
    }
    assert!(others.iter().all(|&rank| cluster.ids()[rank] == old));

    cluster.greet();
    assert_eq!(cluster.ids(), [new; 3]);
    cluster.settle();
}

#[test]
fn an_empty_node_among_copies_is_no_original() {
    let mut cluster = Cluster::of(&[3, 3, 3]);
    let old = cluster.ids()[0];
    (0..2).for_each(|rank| cluster.start_copy(rank));
    cluster.start_empty(2);
    let new = cluster.first_fork(old);
    cluster.greet();
    assert_eq!(cluster.ids(), [new; 3]);
    cluster.settle();
}

#[test]
fn a_copy_and_an_empty_node_stay_with_an_original() {
    let mut cluster = Cluster::of(&[3, 3, 3]);
    let old = cluster.ids();
    cluster.start_copy(1);
    cluster.start_empty(2);
    cluster.run_without(0, 1000);
    cluster.settle();
    assert_eq!(cluster.ids(), old);
}
