//! A node that is full of rows can lose them, and stays within its limit meanwhile.

use std::time::Duration;

use super::{MEMORY_LIMIT_MIB, code_of, memory, number};
use crate::harness::{Cluster, eventually};

fn full_node() -> (Cluster, postgres::Client) {
    let limit = format!("{MEMORY_LIMIT_MIB}MiB");
    let flags = ["--partitions", "16", "--", "--cores", "2", "--memory-limit", &limit];
    let cluster = Cluster::start_with(1, &flags);
    let mut client = cluster.connect(0);
    let table =
        "CREATE TABLE t (id serial PRIMARY KEY, v text, at timestamptz DEFAULT '2020-01-01')";
    client.batch_execute(table).unwrap();
    while !cluster.messages(0).contains("at the memory limit") {
        // The node looks at its memory only five times a second.
        let is_near = memory(&cluster, 0, "VmRSS") > MEMORY_LIMIT_MIB / 4 * 3;
        std::thread::sleep(Duration::from_millis(if is_near { 2 } else { 0 }));
        let rows = if is_near { 50 } else { 1000 };
        let load =
            format!("INSERT INTO t (v) SELECT repeat('x', 300) FROM generate_series(1, {rows})");
        assert!(["ok", "53200"].contains(&&*code_of(&mut client, &load)));
    }
    (cluster, client)
}

#[test]
fn rows_that_wait_for_a_slot_take_no_node_past_its_limit() {
    let (cluster, mut client) = full_node();
    for step in [
        "CREATE PUBLICATION p FOR TABLE t",
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
        "SELECT shardline_resume_expiry('t')",
        "ALTER TABLE t SET (ttl_expiration_expression = 'at')",
    ] {
        client.batch_execute(step).unwrap();
    }
    eventually("rows have expired", || {
        client
            .batch_execute("SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())")
            .unwrap();
        number(&mut client, "SELECT coalesce(sum(deleted), 0)::int8 FROM shardline_expiry") > 20_000
    });
    let peak = memory(&cluster, 0, "VmHWM");
    assert!(peak <= MEMORY_LIMIT_MIB, "{peak} MiB");
}

#[test]
fn a_full_node_deletes_many_rows_at_once() {
    let (_cluster, mut client) = full_node();
    let before = number(&mut client, "SELECT count(*) FROM t");
    // What the last statement took may not have been returned yet.
    eventually("it is taken", || code_of(&mut client, "DELETE FROM t WHERE id <= 20000") == "ok");
    assert_eq!(number(&mut client, "SELECT count(*) FROM t"), before - 20_000);
}
