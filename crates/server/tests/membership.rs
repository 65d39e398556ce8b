//! Growing, shrinking and restarting a cluster while it takes payments, none of which may fail.

use std::time::Duration;

use postgres::error::SqlState;
use rustix::process::Signal;

use crate::harness::{self, Cluster, Payments, eventually, fail};

/// How many partitions each running node is the primary of.
fn primaries(cluster: &Cluster) -> Vec<usize> {
    let report = cluster.run(&["status", "--json"]);
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    let count = |node: &serde_json::Value| {
        node["copies"].as_array().unwrap().iter().filter(|copy| copy["state"] == "primary").count()
    };
    report["answers"].as_array().unwrap().iter().map(count).collect()
}

#[test]
fn a_cluster_grows_from_one_node_and_shrinks_again() {
    let cluster = Cluster::start_with(1, &["--partitions", "32"]);
    assert!(fail(&mut cluster.command(&["remove", "--node", "0"])).contains("without a node"));
    Payments::create_tables(&cluster);

    let payments = Payments::start(&cluster, &[0]);
    cluster.run(&["add"]);
    cluster.run(&["add", "--count", "2"]);
    cluster.wait();
    payments.finish().check_none_failed(&cluster, 3);
    let shares = primaries(&cluster);
    assert!(shares.len() == 4 && !shares.contains(&0), "{shares:?}");

    let payments = Payments::start(&cluster, &[1, 3]);
    cluster.run(&["remove", "--node", "0"]);
    cluster.run(&["remove", "--node", "2"]);
    cluster.run(&["remove", "--node", "2"]);
    cluster.wait();
    let record = payments.finish();
    record.check_none_failed(&cluster, 1);

    cluster.run(&["stop"]);
    cluster.run(&["start"]);
    assert_eq!(primaries(&cluster).len(), 2);
    record.check(&cluster, 3);
}

#[test]
fn a_rolling_restart_fails_no_payment_on_the_other_nodes() {
    let cluster = Cluster::start_with(4, &["--partitions", "32"]);
    Payments::create_tables(&cluster);
    for node in 0..4 {
        let others: Vec<u16> = (0..4).filter(|&other| other != node).collect();
        let payments = Payments::start(&cluster, &others);
        cluster.run(&["drain", "--node", &node.to_string()]);
        assert_eq!(primaries(&cluster)[usize::from(node)], 0);
        cluster.kill(node);
        payments.await_more();
        cluster.restart(node);
        cluster.wait();
        payments.finish().check_none_failed(&cluster, node);
    }
}

#[test]
fn a_node_rejoins_through_a_member_that_its_disk_lists_as_removed() {
    let cluster = Cluster::start_with(3, &["--partitions", "8"]);
    cluster.connect(0).batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    cluster.run(&["remove", "--node", "1"]);
    cluster.kill(0);
    cluster.run(&["forget", "--node", "0"]);
    cluster.restart(1);
    cluster.wait();
    cluster.run(&["remove", "--node", "2"]);
    cluster.connect(1).batch_execute("INSERT INTO t VALUES (1)").unwrap();
    cluster.restart(0);
    cluster.wait();
    assert_eq!(harness::ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "1");
}

#[test]
fn no_command_ends_another_nodes_drain_in_silence() {
    let cluster = Cluster::start_with(3, &["--partitions", "4"]);
    cluster.run(&["drain", "--node", "0"]);
    let refusal = harness::fail(&mut cluster.command(&["remove", "--node", "1"]));
    assert!(refusal.contains("node-0 is drained"), "{refusal}");
    let mut client = cluster.connect(2);
    let held = "SELECT primaries + backups FROM shardline_nodes WHERE name = 'node-0'";
    assert_eq!(harness::ask(&mut client, held), "0");

    cluster.kill(1);
    let warning = cluster.run(&["forget", "--node", "1"]);
    assert!(warning.contains("node-0 is no longer drained"), "{warning}");
}

#[test]
fn an_idle_reader_does_not_hold_up_a_drain() {
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    let mut reader = cluster.connect(0);
    let sql = "CREATE TABLE t (id int PRIMARY KEY); SET idle_in_transaction_session_timeout = 0";
    reader.batch_execute(sql).unwrap();
    reader.batch_execute("BEGIN READ ONLY DEFERRABLE; SELECT count(*) FROM t").unwrap();
    // Long enough to be worth waiting for.
    std::thread::sleep(Duration::from_secs(1));

    cluster.run(&["drain", "--node", "1"]);
    let error = reader.batch_execute("SELECT count(*) FROM t").unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE), "{error:?}");
}

#[test]
fn a_drain_carries_an_open_transaction_and_does_not_wait_for_it() {
    use crate::sessions::ask;
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    let [mut block, mut other] = [0, 2].map(|node| cluster.connect(node));
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0), tag text UNIQUE);
        INSERT INTO t SELECT i, 5, i FROM generate_series(1, 200) i; CREATE PUBLICATION p FOR TABLE t";
    assert_eq!(ask(&mut block, schema), "");
    let ids = |first: i32| Vec::from_iter((first..first + 40).map(|it| it.to_string())).join(",");
    let work = format!(
        "BEGIN; UPDATE t SET n = n - 5 WHERE id IN ({}); SELECT FROM t WHERE id IN ({}) FOR UPDATE;
        INSERT INTO t SELECT i, 1, i FROM generate_series(201, 240) i; SAVEPOINT s; DELETE FROM t WHERE id IN ({})",
        ids(1), ids(41), ids(81)
    );
    ask(&mut block, &work);
    let contents = "SELECT count(*), sum(n), count(DISTINCT tag) FROM t";

    cluster.run(&["drain", "--node", "1"]);
    let free = format!("SELECT id FROM t WHERE id IN ({}, 200) FOR UPDATE SKIP LOCKED", ids(41));
    assert_eq!(ask(&mut other, &free), "200");
    ask(&mut other, "SET lock_timeout = '50ms'");
    for id in 1..=12 {
        assert_eq!(ask(&mut other, &format!("UPDATE t SET n = n - 1 WHERE id = {id}")), "55P03");
    }
    assert_eq!(ask(&mut block, contents), "200|640|200");
    assert_eq!(ask(&mut block, "ROLLBACK TO s; COMMIT"), "");
    assert_eq!(ask(&mut cluster.connect(3), contents), "240|840|240");
}

#[test]
fn a_cluster_is_not_whole_while_its_only_third_machine_is_drained() {
    let cluster = Cluster::start_with(3, &["--partitions", "4"]);
    cluster.run(&["drain", "--node", "2"]);
    let refusal = fail(&mut cluster.command(&["wait", "--timeout", "3"]));
    assert!(refusal.contains("node-2 is drained, so no partition has an arbiter"), "{refusal}");
    cluster.run(&["add"]);
    cluster.wait();
}

#[test]
fn a_drain_waits_for_a_client_that_fetches_from_a_cursor() {
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    let sql = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)";
    cluster.connect(0).batch_execute(sql).unwrap();
    let mut readers = ["BEGIN", "BEGIN READ ONLY DEFERRABLE"].map(|begin| {
        let mut reader = cluster.connect(0);
        let declare = "DECLARE c CURSOR FOR SELECT * FROM t; FETCH c";
        reader.batch_execute(&format!("{begin}; {declare}")).unwrap();
        reader
    });
    std::thread::sleep(Duration::from_secs(1));

    // For longer than a block may be idle.
    let mut drain = cluster.command(&["drain", "--node", "1"]).spawn().unwrap();
    for _ in 0..26 {
        std::thread::sleep(Duration::from_millis(500));
        readers.iter_mut().for_each(|it| it.batch_execute("FETCH c").unwrap());
    }
    readers.iter_mut().for_each(|it| it.batch_execute("SELECT count(*) FROM t; COMMIT").unwrap());
    assert!(drain.wait().unwrap().success());
}

#[test]
fn a_drain_waits_for_a_few_seconds_of_work_on_catalogs_and_temporary_tables() {
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    cluster.connect(0).batch_execute("CREATE ROLE nobody").unwrap();
    let temporary = "BEGIN; CREATE TEMP TABLE x (id int PRIMARY KEY);
        INSERT INTO x SELECT generate_series(1, 100)";
    let began = std::time::Instant::now();
    let mut clients = ["BEGIN READ ONLY DEFERRABLE; SELECT 1", temporary].map(|sql| {
        let mut client = cluster.connect(0);
        client.batch_execute("SET SESSION AUTHORIZATION nobody").unwrap();
        client.batch_execute(sql).unwrap();
        client
    });
    let mut drain = cluster.command(&["drain", "--node", "1"]).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(3));
    for client in &mut clients {
        let ended = client.batch_execute("SELECT count(*) FROM pg_class; COMMIT");
        assert!(ended.is_ok() || began.elapsed() > Duration::from_secs(6), "{ended:?}");
    }
    assert!(drain.wait().unwrap().success());
}

#[test]
fn a_role_without_rights_does_not_hold_up_a_drain() {
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    let sql = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100);
        CREATE ROLE nobody; CREATE ROLE reader; GRANT SELECT ON t TO reader";
    cluster.connect(0).batch_execute(sql).unwrap();
    let begin = |role: &str, sql: &str| {
        let mut client = cluster.connect(0);
        client.batch_execute(&format!("SET SESSION AUTHORIZATION {role}")).unwrap();
        client.batch_execute(sql).unwrap();
        client
    };
    let report = "BEGIN READ ONLY DEFERRABLE; SELECT 1";
    let temporary = "BEGIN; CREATE TEMP TABLE x (id int PRIMARY KEY);
        INSERT INTO x SELECT generate_series(1, 100)";
    let mut reader = begin("reader", report);
    let mut others = [begin("nobody", report), begin("nobody", temporary)];
    let mut sleeper = begin("nobody", report);
    std::thread::spawn(move || sleeper.batch_execute("SELECT pg_sleep(600)"));
    std::thread::sleep(Duration::from_secs(1));

    let mut drain = cluster.command(&["drain", "--node", "1", "--timeout", "60"]).spawn().unwrap();
    let mut chat = || {
        std::thread::sleep(Duration::from_millis(500));
        others.iter_mut().for_each(|it| _ = it.batch_execute("SELECT 1"));
    };
    for _ in 0..26 {
        chat();
        reader.batch_execute("SELECT 1").unwrap();
    }
    reader.batch_execute("SELECT count(*) FROM t; COMMIT").unwrap();
    while drain.try_wait().unwrap().is_none() {
        chat();
    }
    assert!(drain.wait().unwrap().success());
}

#[test]
fn adding_and_removing_survive_interruptions_and_crashes() {
    let cluster = Cluster::start(3);
    Payments::create_tables(&cluster);
    let payments = Payments::start(&cluster, &[0, 2]);

    // The new node is frozen so that the command cannot finish, and then both are killed.
    let mut add = cluster.command(&["add"]).spawn().unwrap();
    eventually("the new node runs", || cluster.messages(3).contains("listening"));
    cluster.signal(3, Signal::STOP);
    add.kill().unwrap();
    let finished = add.wait().unwrap().success();
    cluster.kill(3);
    if finished {
        cluster.restart(3);
    } else {
        assert!(cluster.run(&["add"]).contains("Added node-3"));
    }
    cluster.wait();
    assert_eq!(primaries(&cluster).len(), 4);

    // Whichever command comes last decides whether the node stays. Either way all is whole.
    let mut remove = cluster.command(&["remove", "--node", "1"]).spawn().unwrap();
    eventually("the drain begins", || cluster.messages(1).contains("Removing"));
    cluster.run(&["stop", "--node", "1"]);
    let _ = cluster.command(&["restart", "--node", "1"]).output();
    assert!(remove.wait().unwrap().success());
    cluster.wait();
    let record = payments.finish();
    record.check_none_failed(&cluster, 3);

    cluster.run(&["stop"]);
    cluster.run(&["start"]);
    cluster.wait();
    record.check(&cluster, 0);
}
