//! Nodes that are killed, and that come back with their disks intact, damaged or empty.

mod full_disks;
mod planned;
mod rivals;
mod unwitnessed;

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{self, Cluster, Payments, Record, eventually, fail, succeed};

/// A cluster with some payments made, and none in flight.
fn cluster_with_payments(nodes: u16) -> (Cluster, Record) {
    let cluster = Cluster::start(nodes);
    Payments::create_tables(&cluster);
    let record = Payments::start(&cluster, &[0]).finish();
    (cluster, record)
}

/// Flips bytes near the start of each of the log's segments, well before its last write.
fn damage_log(cluster: &Cluster, node: u16) {
    for file in fs::read_dir(cluster.node_dir(node).join("log")).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(middle) = bytes.get_mut(16 << 10..32 << 10) {
            middle.iter_mut().for_each(|byte| *byte ^= 0x55);
            fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn killing_every_node_under_load_loses_no_acknowledged_payment() {
    for nodes in [1, 4] {
        // Checkpoints are frequent, so that the log is trimmed and some kills land inside one.
        let cluster = Cluster::start_with(nodes, &["--", "--checkpoint-bytes", "32KiB"]);
        Payments::create_tables(&cluster);
        let all: Vec<u16> = (0..nodes).collect();
        for _ in 0..3 {
            let payments = Payments::start(&cluster, &all);
            payments.await_more();
            all.iter().for_each(|&node| cluster.signal(node, Signal::KILL));
            let record = payments.finish();
            cluster.run(&["start"]);
            record.check(&cluster, 0);
        }
        cluster.wait();
    }
}

#[test]
fn clients_of_other_nodes_see_no_error_when_one_is_killed_or_paused() {
    let (cluster, _) = cluster_with_payments(4);
    let payments = Payments::start(&cluster, &[1, 2]);
    cluster.kill(0);
    payments.await_more();
    cluster.restart(0);
    cluster.wait();

    cluster.signal(3, Signal::STOP);
    payments.await_more();
    cluster.signal(3, Signal::CONT);
    cluster.wait();
    payments.finish().check_none_failed(&cluster, 3);
}

#[test]
fn a_cluster_starts_again_with_one_disk_emptied() {
    let (cluster, record) = cluster_with_payments(3);
    cluster.run(&["stop"]);
    fs::remove_dir_all(cluster.node_dir(0)).unwrap();
    cluster.run(&["start"]);
    record.check(&cluster, 0);
    cluster.wait();
}

#[test]
fn a_disk_from_before_the_cluster_grew_is_not_served() {
    let cluster = Cluster::start(1);
    Payments::create_tables(&cluster);
    cluster.run(&["stop"]);
    let old = cluster.dir().join("old");
    succeed(Command::new("cp").arg("-r").arg(cluster.node_dir(0)).arg(&old));
    cluster.run(&["start"]);
    cluster.run(&["add", "--count", "2"]);
    let record = Payments::start(&cluster, &[0]).finish();
    cluster.wait();
    cluster.run(&["stop"]);

    fs::remove_dir_all(cluster.node_dir(0)).unwrap();
    fs::rename(old, cluster.node_dir(0)).unwrap();
    cluster.restart(0);
    assert!(cluster.messages(0).contains("be an old copy"));
    let refusal = cluster.connect(0).simple_query("SELECT count(*) FROM accounts").unwrap_err();
    assert_eq!(refusal.code().map(|code| code.code()), Some("40001"));

    cluster.run(&["start"]);
    record.check(&cluster, 0);
}

#[test]
fn a_partition_that_an_operator_gave_up_gets_the_schema_back_by_itself() {
    let (cluster, _) = cluster_with_payments(4);
    cluster.wait();
    let copies = "SELECT primary_node, backup_node FROM shardline_partitions WHERE partition = 0";
    let copies = cluster.connect(0).query_one(copies, &[]).unwrap();
    let has_schema =
        |node: &u16| (0..2).any(|i| copies.get::<_, &str>(i) == format!("node-{node}"));
    let (kept, lost): (Vec<u16>, Vec<u16>) = (0..4).partition(has_schema);
    cluster.run(&["stop"]);
    kept.iter().for_each(|&node| cluster.restart(node));
    for node in lost {
        cluster.run(&["forget", "--node", &node.to_string(), "--accept-data-loss"]);
    }
    cluster.wait();
    // Each of these stays in one partition, so none of them can notice that the others disagree.
    let mut client = cluster.connect(kept[0]);
    for id in 0..2000 {
        let query = format!("SELECT 1 FROM accounts WHERE id = {id}");
        eventually("the table is known", || client.simple_query(&query).is_ok());
    }
}

#[test]
fn a_table_that_is_made_after_the_schema_was_lost_has_no_rows() {
    let cluster = Cluster::start_with(4, &["--partitions", "16"]);
    let create = |n| format!("CREATE TABLE t{n} (id int PRIMARY KEY)");
    let mut client = cluster.connect(0);
    for n in 0..5 {
        let fill = format!("INSERT INTO t{n} SELECT generate_series(1, 100)");
        client.batch_execute(&format!("{}; {fill}", create(n))).unwrap();
    }
    cluster.wait();
    let copies = "SELECT primary_node, backup_node FROM shardline_partitions WHERE partition = 0";
    let copies = client.query_one(copies, &[]).unwrap();
    let lost = [0, 1].map(|column| copies.get::<_, &str>(column));
    cluster.run(&["stop"]);
    let kept = (0..4).filter(|node| !lost.contains(&&format!("node-{node}")[..]));
    let kept = Vec::from_iter(kept.inspect(|&node| cluster.restart(node)));
    for node in lost {
        cluster.run(&["forget", "--node", node, "--accept-data-loss"]);
    }
    cluster.wait();
    let mut client = cluster.connect(kept[0]);
    for n in 0..5 {
        eventually("the schema is repaired", || client.batch_execute(&create(n)).is_ok());
        assert_eq!(harness::ask(&mut client, &format!("SELECT count(*) FROM t{n}")), "0");
    }
}

#[test]
fn a_node_with_a_damaged_log_catches_up() {
    let (cluster, record) = cluster_with_payments(3);
    cluster.kill(1);
    damage_log(&cluster, 1);
    cluster.restart(1);
    cluster.wait();
    assert!(cluster.messages(1).contains("the log is damaged"));
    record.check(&cluster, 1);
}

#[test]
fn a_lone_node_with_a_damaged_log_refuses_to_start() {
    let (cluster, _) = cluster_with_payments(1);
    cluster.run(&["stop"]);
    damage_log(&cluster, 0);
    for _ in 0..2 {
        assert!(fail(&mut cluster.command(&["start"])).contains("no other to catch up from"));
    }
}

#[test]
fn a_lone_node_does_not_take_a_damaged_tail_for_the_end_of_its_log() {
    let cluster = Cluster::start(1);
    let sql = "CREATE TABLE t (v text); INSERT INTO t VALUES ('the last payment')";
    cluster.connect(0).batch_execute(sql).unwrap();
    cluster.run(&["stop"]);
    let files = fs::read_dir(cluster.node_dir(0).join("log")).unwrap();
    let mut has_begun = false;
    for path in BTreeSet::from_iter(files.map(|file| file.unwrap().path())) {
        let mut bytes = fs::read(&path).unwrap();
        let found = bytes.windows(16).position(|window| window == b"the last payment");
        if let Some(start) = if has_begun { Some(0) } else { found } {
            has_begun = true;
            bytes[start..].fill(0);
            fs::write(path, bytes).unwrap();
        }
    }
    assert!(fail(&mut cluster.command(&["start"])).contains("no other to catch up from"));
}

#[test]
fn a_cluster_that_has_lost_all_its_data_is_not_bootstrapped_anew() {
    let (cluster, _) = cluster_with_payments(1);
    cluster.run(&["stop"]);
    fs::remove_dir_all(cluster.node_dir(0)).unwrap();
    assert!(fail(&mut cluster.command(&["start", "--timeout", "5"])).contains("in no cluster"));
}

#[test]
fn a_node_that_never_returns_after_a_power_cut_can_be_forgotten() {
    let (cluster, record) = cluster_with_payments(4);
    cluster.wait();
    cluster.run(&["stop"]);
    (1..4).for_each(|node| cluster.restart(node));
    fail(&mut cluster.command(&["wait", "--timeout", "1"]));
    assert!(fail(&mut cluster.command(&["forget", "--node", "1"])).contains("is running"));

    assert!(cluster.run(&["forget", "--node", "0"]).contains("The risk"));
    cluster.wait();
    record.check(&cluster, 1);
}

#[test]
fn a_stale_pid_file_neither_blocks_a_start_nor_gets_a_stranger_killed() {
    let cluster = Cluster::start(1);
    cluster.kill(0);
    fs::write(cluster.node_dir(0).join("pid"), std::process::id().to_string()).unwrap();
    assert!(cluster.run(&["stop"]).contains("0 nodes"));
    cluster.run(&["start"]);
}

#[test]
fn a_lost_machine_can_be_forgotten_though_another_has_restarted() {
    let cluster = Cluster::start_with(3, &["--partitions", "12"]);
    cluster
        .connect(0)
        .batch_execute("CREATE TABLE t AS SELECT generate_series(1, 500) id")
        .unwrap();
    cluster.kill(2);
    let serves = || harness::ask(&mut cluster.connect(0), "SELECT count(*) FROM t") == "500";
    eventually("it is marked", || cluster.node_dir(1).join("log/unwitnessed").exists());
    eventually("both have every row", || {
        let whole = "SELECT sum(primaries + backups) FROM shardline_nodes WHERE name <> 'node-2'";
        harness::ask(&mut cluster.connect(0), whole) == "24"
    });
    cluster.kill(1);
    cluster.restart(1);
    cluster.run(&["forget", "--node", "2"]);
    eventually("it serves again", serves);
}

#[test]
fn a_node_that_wakes_from_a_pause_fails_over_from_one_that_died_meanwhile() {
    let cluster = Cluster::start_with(3, &["--partitions", "12"]);
    let create = "CREATE TABLE t AS SELECT generate_series(1, 500) id";
    cluster.connect(0).batch_execute(create).unwrap();
    cluster.wait();
    cluster.signal(1, Signal::STOP);
    cluster.kill(0);
    let has_dialled = |line: &str| line.contains("could not reach") && line.contains("node-1");
    let before = cluster.messages(2).len();
    eventually("its peer dials it again", || {
        cluster.messages(2)[before..].lines().any(has_dialled)
    });
    cluster.signal(1, Signal::CONT);
    eventually("the two serve", || {
        harness::ask(&mut cluster.connect(2), "SELECT count(*) FROM t") == "500"
    });
}
