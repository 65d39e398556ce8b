//! Real nodes whose rows are in files. `sql_files` runs all its SQL on such rows too.

use postgres::error::SqlState;

use crate::harness::{Cluster, Payments, ask, eventually, succeed};

fn count(cluster: &Cluster, node: u16, event: &str) -> u64 {
    let metrics = cluster.metrics(node);
    let line = metrics.lines().find(|line| line.contains(event));
    line.map_or(0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
}

/// A load may outrun the flushes for a moment.
fn insert(client: &mut postgres::Client, sql: &str) {
    eventually("there is room", || match client.batch_execute(sql) {
        Err(error) if error.code() == Some(&SqlState::OUT_OF_MEMORY) => false,
        result => result.map(|()| true).unwrap(),
    });
}

#[test]
fn payments_on_cold_rows_survive_a_failover_and_a_restart_and_cannot_be_made_twice() {
    let cluster = Cluster::start_with(3, &["--partitions", "3", "--", "--cold-rows", "tiny"]);
    Payments::create_tables(&cluster);
    let payments = Payments::start(&cluster, &[0, 1]);
    cluster.kill(2);
    payments.await_more();
    cluster.restart(2);
    let record = payments.finish();
    cluster.wait();
    assert!((0..3).any(|node| count(&cluster, node, "cold_row_warmed") > 0));
    let status = cluster.run(&["status"]);
    assert!(status.contains("FILES  IN FILES"), "{status}");
    (0..3).for_each(|node| cluster.kill(node));
    succeed(&mut cluster.start_command());

    record.check(&cluster, 2);
    let mut client = cluster.connect(2);
    for id in record.acknowledged.iter().step_by(20) {
        let error = client.execute("INSERT INTO ledger VALUES ($1)", &[id]).unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::UNIQUE_VIOLATION));
    }
}

#[test]
fn a_table_grows_to_twice_the_memory_limit() {
    let flags = ["--partitions", "4", "--", "--cold-rows", "real", "--memory-limit", "256MiB"];
    let cluster = Cluster::start_with(1, &flags);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, n int, note text)").unwrap();
    for first in (0..256_000).step_by(2000) {
        let rows = format!("generate_series({first}, {first} + 1999) i");
        insert(
            client,
            &format!("INSERT INTO t SELECT i, -i, repeat(md5(i::text), 66) FROM {rows}"),
        );
    }
    client.batch_execute("CREATE INDEX ON t (n)").unwrap();
    assert_eq!(ask(client, "SELECT sum(length(note)) FROM t"), (256_000 * 66 * 32).to_string());
    assert_eq!(ask(client, "SELECT id FROM t WHERE n = -77"), "77");
    assert_eq!(ask(client, "SELECT max(id) FROM t WHERE id < 1000"), "999");

    // Each row that is fetched under a lock must stay in memory.
    client.batch_execute("BEGIN; UPDATE t SET note = '' WHERE id = 0").unwrap();
    let error =
        client.batch_execute("SELECT sum(length(note)) FROM t WHERE n BETWEEN -150000 AND 0");
    assert_eq!(error.unwrap_err().code(), Some(&SqlState::OUT_OF_MEMORY));
}

#[test]
fn partitions_split_under_load_once_their_files_are_large() {
    let flags = ["--cold-rows", "real", "--memory-limit", "256MiB", "--split-size", "8MiB"];
    let cluster = Cluster::start_with(2, &[&["--partitions", "1", "--"], &flags[..]].concat());
    let client = &mut cluster.connect(0);
    Payments::create_tables(&cluster);
    let payments = Payments::start(&cluster, &[0]);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE, note text)").unwrap();
    let note = "(SELECT string_agg(md5((i * 100 + k)::text), '') FROM generate_series(1, 60) k)";
    for first in (0..80_000).step_by(2000) {
        let rows = format!("generate_series({first}, {first} + 1999) i");
        insert(client, &format!("INSERT INTO t SELECT i, -i, {note} FROM {rows}"));
    }
    eventually("cold rows have been split", || {
        (0..2).any(|node| count(&cluster, node, "split_read_cold_rows") > 0)
    });
    cluster.wait();
    payments.finish().check(&cluster, 1);
    let sums = "SELECT count(DISTINCT id) || ' ' || sum(length(note)) FROM t";
    assert_eq!(ask(client, sums), format!("80000 {}", 80_000 * 60 * 32));
    for id in (0..80_000).step_by(997) {
        assert_eq!(ask(client, &format!("SELECT id FROM t WHERE n = -{id}")), id.to_string());
    }
}

#[test]
fn a_node_without_the_flag_does_not_fill_its_memory_to_split_files() {
    let cluster = Cluster::unstarted();
    let mut start = cluster.start_command();
    start.args(["--nodes", "1", "--partitions", "1", "--", "--memory-limit", "256MiB"]);
    succeed(start.args(["--split-size", "64MiB"]).env("SHARDLINE_COLD_ROWS", "real"));
    let load = |ids: std::ops::Range<u32>| {
        let client = &mut cluster.connect(0);
        for first in ids.step_by(2000) {
            let rows = format!("generate_series({first}, {first} + 1999) i");
            insert(client, &format!("INSERT INTO t SELECT i, repeat('x', 2000) FROM {rows}"));
        }
    };
    cluster.connect(0).batch_execute("CREATE TABLE t (id int PRIMARY KEY, note text)").unwrap();
    load(0..200_000);
    cluster.run(&["stop"]);
    let earlier = cluster.messages(0).len();
    succeed(cluster.start_command().env_remove("SHARDLINE_COLD_ROWS"));

    load(200_000..234_000);
    eventually("a split has been given up", || count(&cluster, 0, "split_begun") > 1);
    let messages = &cluster.messages(0)[earlier..];
    assert!(!messages.contains("at the memory limit"), "{messages}");
    assert!(messages.contains("start every node with --cold-rows"), "{messages}");
    assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "234000");
}
