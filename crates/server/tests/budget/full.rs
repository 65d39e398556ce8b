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

#[test]
fn deleting_scattered_rows_takes_no_node_past_its_limit() {
    let (cluster, mut client) = full_node();
    for first in (0..number(&mut client, "SELECT max(id)::int8 FROM t")).step_by(4000) {
        let delete =
            format!("DELETE FROM t WHERE id >= {first} AND id < {first} + 4000 AND random() < 0.6");
        eventually("it is taken", || code_of(&mut client, &delete) == "ok");
    }
    let peak = memory(&cluster, 0, "VmHWM");
    assert!(peak <= MEMORY_LIMIT_MIB, "{peak} MiB");
}

#[test]
fn the_survivors_of_a_crash_stay_within_their_limits_and_take_rows_once_it_is_over() {
    let limit = format!("{MEMORY_LIMIT_MIB}MiB");
    let flags = ["--partitions", "24", "--", "--cores", "1", "--memory-limit", &limit];
    let cluster = Cluster::start_with(3, &flags);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id serial PRIMARY KEY, v text)").unwrap();
    let load = "INSERT INTO t (v) SELECT repeat('x', 1000) FROM generate_series(1, 500)";
    while (0..3).all(|node| memory(&cluster, node, "VmRSS") < MEMORY_LIMIT_MIB / 6 * 5) {
        assert!(["ok", "53200"].contains(&&*code_of(&mut client, load)));
    }
    let rows = number(&mut client, "SELECT count(*) FROM t");

    cluster.kill(2);
    eventually("a rebuild waits", || {
        let status = cluster.command(&["status"]).output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains("has no room to rebuild")
    });
    // Until the grace has ended, and whatever fits has been copied.
    std::thread::sleep(Duration::from_secs(6));
    assert!(!cluster.metrics(0).contains("\"waits_for_room\"} 0"));
    let change = "UPDATE t SET v = repeat('y', 1000) WHERE id % 1000 < 20 AND id < 20000";
    eventually("the log has no more room", || {
        let refusal = client.batch_execute(change).err();
        refusal
            .as_ref()
            .and_then(|it| it.as_db_error()?.detail())
            .is_some_and(|it| it.contains("rebuild"))
    });
    assert_eq!(number(&mut client, "SELECT count(*) FROM t"), rows);

    cluster.restart(2);
    cluster.wait();
    eventually("rows are taken", || code_of(&mut client, load) == "ok");
    assert_eq!(number(&mut client, "SELECT count(*) FROM t WHERE id < 1000 AND v LIKE 'y%'"), 19);
    for node in 0..3 {
        let peak = memory(&cluster, node, "VmHWM");
        assert!(peak <= MEMORY_LIMIT_MIB, "node {node} took {peak} MiB");
    }
}

/// The old versions lie between live rows, so the memory that they free stays resident.
#[test]
fn reports_that_have_ended_leave_room_for_inserts() {
    const LIMIT_MIB: u64 = 400;
    let cluster = super::small_cluster(1, LIMIT_MIB);
    let (client, mut rows) = (&mut cluster.connect(0), 0);
    client.batch_execute("CREATE TABLE docs (id int PRIMARY KEY, body text)").unwrap();
    while cluster.memory_mib(0, "VmRSS") < LIMIT_MIB * 88 / 100 {
        let insert = format!(
            "INSERT INTO docs SELECT {rows} + n, repeat('x', 1000) FROM generate_series(1, 500) n"
        );
        crate::harness::eventually("it fits", || super::code_of(client, &insert) == "ok");
        rows += 500;
    }
    for report in 0..6 {
        let reader = &mut cluster.connect(0);
        super::code_of(reader, "BEGIN READ ONLY; SELECT count(*) FROM docs");
        for batch in 0..60 {
            let ids =
                (0..100).map(|n| ((report * 6000 + batch * 100 + n) * 7919 % rows).to_string());
            let ids = Vec::from_iter(ids).join(", ");
            super::code_of(
                client,
                &format!("UPDATE docs SET body = reverse(body) || '' WHERE id IN ({ids})"),
            );
        }
    }
    let pay = "INSERT INTO payments DEFAULT VALUES";
    crate::harness::eventually("there is room", || {
        (0..100).all(|_| super::code_of(client, pay) == "ok")
    });
}

#[test]
fn a_resend_is_a_duplicate_on_a_full_node_too() {
    let (_cluster, mut client) = full_node();
    let table = "CREATE TABLE paid (id serial PRIMARY KEY, request int UNIQUE, note text)";
    client.batch_execute(table).unwrap();
    let pay =
        |request| format!("INSERT INTO paid (request, note) VALUES ({request}, repeat('x', 4000))");
    eventually("it is taken", || code_of(&mut client, "DELETE FROM t WHERE id <= 20000") == "ok");
    eventually("there is room", || code_of(&mut client, &pay(0)) == "ok");
    let mut refusals = 0;
    for request in 1.. {
        refusals += usize::from(code_of(&mut client, &pay(request)) == "53200");
        assert_eq!(code_of(&mut client, &pay(0)), "23505");
        if refusals == 20 {
            break;
        }
    }
}

/// Three nodes with three partitions, which have refused even single rows.
fn filled_cluster(setup: &str) -> (Cluster, postgres::Client) {
    let limit = format!("{MEMORY_LIMIT_MIB}MiB");
    let flags = ["--partitions", "3", "--", "--cores", "1", "--memory-limit", &limit];
    let cluster = Cluster::start_with(3, &flags);
    let mut client = cluster.connect(0);
    let table = "CREATE TABLE t (id serial PRIMARY KEY, v text)";
    client.batch_execute(&format!("{table}; {setup}")).unwrap();
    for rows in [200, 1] {
        let load =
            format!("INSERT INTO t (v) SELECT repeat('x', 2000) FROM generate_series(1, {rows})");
        for _ in 0..20 {
            while code_of(&mut client, &load) == "ok" {}
            std::thread::sleep(Duration::from_millis(50));
        }
    }
    (cluster, client)
}

#[test]
fn a_full_node_reports_the_duplicates_that_exist_and_no_others() {
    let (_cluster, mut client) = filled_cluster(
        "CREATE TABLE docs (owner int, id int, v text, PRIMARY KEY (owner, id));
        INSERT INTO docs SELECT o, i, '' FROM generate_series(1, 6) o, generate_series(1, 55) i;
        CREATE TABLE paid (id int PRIMARY KEY DEFERRABLE); INSERT INTO paid SELECT generate_series(1, 6)",
    );
    let mut refusals = 0;
    for owner in (1..=6).cycle().take(90) {
        // The old keys go in one job, and the last of the new ones in the next.
        let renumber = format!(
            "BEGIN; UPDATE docs SET owner = abs(owner), id = id - 1, v = repeat('y', 20000) WHERE owner = {owner}"
        );
        let code = code_of(&mut client, &renumber);
        assert!(["ok", "53200"].contains(&&*code), "{code}");
        refusals += usize::from(code == "53200");
        client.batch_execute("ROLLBACK").unwrap();
        assert_eq!(code_of(&mut client, &format!("INSERT INTO paid VALUES ({owner})")), "23505");
    }
    assert!(refusals > 0);
}

#[test]
fn wrong_passwords_count_while_the_system_partition_takes_no_writes() {
    let (cluster, _) = filled_cluster(
        "CREATE USER ann PASSWORD 'right'; ALTER ROLE ann SET shardline.failed_login_attempts = 3",
    );
    let status: serde_json::Value =
        serde_json::from_str(&cluster.run(&["status", "--json"])).unwrap();
    let is_in_state = |node: &serde_json::Value, state: &str| {
        let copies = node["copies"].as_array().unwrap();
        copies.iter().any(|copy| copy["partition"] == 0 && copy["state"] == state)
    };
    let [primary, backup] = ["primary", "backup"].map(|state| {
        let node =
            status["answers"].as_array().unwrap().iter().find(|it| is_in_state(it, state)).unwrap();
        node["profile"]["name"].as_str().unwrap().trim_start_matches("node-").parse().unwrap()
    });
    let log_in = |password| {
        let port = cluster.sql_port(primary);
        let config =
            format!("host=127.0.0.1 port={port} dbname=shardline user=ann password={password}");
        postgres::Client::connect(&config, postgres::NoTls).map_err(|it| it.code().cloned())
    };
    let refusal = log_in("guess").err();
    cluster.kill(backup);
    let mut client = cluster.connect(primary);
    eventually("its log has no more room", || {
        for id in 1..30 {
            let change =
                format!("UPDATE t SET v = repeat(md5(random()::text), 62) WHERE id = {id}");
            code_of(&mut client, &change);
        }
        // A subscription is a row of the system partition.
        let refusal = client.batch_execute(&format!("LISTEN news_{}", rand::random::<u32>())).err();
        refusal
            .as_ref()
            .and_then(|it| it.as_db_error()?.detail())
            .is_some_and(|it| it.contains("rebuild"))
    });
    assert_eq!(log_in("guess").err(), refusal);
    assert!(log_in("right").is_ok());
    assert_eq!(log_in("guess").err(), refusal);
    assert_eq!(log_in("right").err(), refusal);
}

#[test]
fn clearing_a_dropped_column_does_not_fill_a_nearly_full_node() {
    let flags = ["--partitions", "64", "--", "--cores", "1", "--memory-limit", "300MiB"];
    let cluster = Cluster::start_with(1, &flags);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id serial PRIMARY KEY, phone text, v text)").unwrap();
    let load =
        "INSERT INTO t (phone, v) SELECT '5550100', repeat('x', 1000) FROM generate_series(1, 200)";
    while memory(&cluster, 0, "VmRSS") < 264 {
        client.batch_execute(load).unwrap();
    }
    client.batch_execute("ALTER TABLE t DROP phone").unwrap();
    client.batch_execute("CHECKPOINT").unwrap();
    assert!(!cluster.messages(0).contains("at the memory limit"));
}
