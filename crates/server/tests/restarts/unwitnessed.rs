//! Nodes that stop while no third machine knows how far their logs have got.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;

use crate::harness::{Cluster, ask, eventually, fail, succeed};
use crate::limits::bad_disks;

fn mark(cluster: &Cluster, node: u16) -> PathBuf {
    cluster.node_dir(node).join("log/unwitnessed")
}

/// Two nodes that have gone on without the third, and have marked all their partitions.
fn without_third(is_drained: bool) -> Cluster {
    let cluster = Cluster::start_with(3, &["--partitions", "4"]);
    cluster.connect(0).batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    if is_drained {
        cluster.run(&["drain", "--node", "2"]);
    }
    cluster.kill(2);
    cluster.connect(0).batch_execute("INSERT INTO t SELECT generate_series(1, 100)").unwrap();
    let is_marked = |node| fs::read(mark(&cluster, node)).is_ok_and(|it| it == b"[0,1,2,3]");
    eventually("both disks are marked", || is_marked(0) && is_marked(1));
    cluster
}

fn assert_starting_is_enough(cluster: &Cluster) {
    cluster.run(&["start"]);
    cluster.wait();
    assert_eq!(ask(&mut cluster.connect(2), "SELECT count(*) FROM t"), "100");
}

#[test]
fn two_nodes_that_crash_together_while_the_third_is_away_wait_until_one_is_vouched_for() {
    for is_drained in [false, true] {
        let cluster = without_third(is_drained);
        (0..2).for_each(|node| cluster.signal(node, Signal::STOP));
        (0..2).for_each(|node| cluster.kill(node));
        fail(&mut cluster.command(&["start", "--timeout", "5"]));
        eventually("the partitions are refused", || {
            fail(&mut cluster.command(&["wait", "--timeout", "1"]))
                .contains("4 partitions have found no good replica")
        });

        fs::remove_file(mark(&cluster, 0)).unwrap();
        cluster.wait();
        assert!(!mark(&cluster, 1).exists());
        assert_eq!(ask(&mut cluster.connect(2), "SELECT count(*) FROM t"), "100");
    }
}

#[test]
fn nodes_that_are_killed_in_turn_need_only_be_started() {
    let cluster = without_third(false);
    cluster.kill(1);
    eventually("the last has sealed its disk", || !mark(&cluster, 0).exists());
    cluster.kill(0);
    assert_starting_is_enough(&cluster);
}

#[test]
fn nodes_that_are_stopped_together_while_the_third_is_away_need_only_be_started() {
    let cluster = without_third(false);
    cluster.run(&["stop"]);
    assert_starting_is_enough(&cluster);
}

#[test]
fn nodes_that_are_stopped_beside_a_drained_machine_wait_for_it_and_no_operator() {
    let cluster = without_third(true);
    cluster.run(&["stop"]);
    (0..2).for_each(|node| cluster.restart(node));
    eventually("they ask for the third", || {
        fail(&mut cluster.command(&["wait", "--timeout", "1"])).contains("wait for node-2")
    });
    assert_starting_is_enough(&cluster);
}

#[test]
fn a_disk_without_a_free_block_is_sealed_all_the_same() {
    let cluster = without_third(true);
    cluster.kill(1);
    succeed(&mut bad_disks(&cluster)(cluster.command(&["restart", "--node", "1"])));
    eventually("it serves again", || {
        ask(&mut cluster.connect(0), "SELECT count(*) FROM t") == "100"
    });
    fs::write(cluster.dir().join("no-drafts"), "").unwrap();
    cluster.run(&["stop"]);
    assert!(cluster.node_dir(1).join("log/awaiting-third-machine").exists());
    assert_starting_is_enough(&cluster);
}

#[test]
fn a_node_that_is_stopped_just_after_its_partners_end_is_sealed() {
    let cluster = without_third(true);
    cluster.signal(0, Signal::STOP);
    cluster.kill(1);
    cluster.signal(0, Signal::TERM);
    cluster.signal(0, Signal::CONT);
    eventually("the last has sealed its disk", || !mark(&cluster, 0).exists());
    cluster.run(&["stop"]);
    assert_starting_is_enough(&cluster);
}
