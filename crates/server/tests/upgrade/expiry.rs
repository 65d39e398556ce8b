//! No published row expires after an upgrade unless its owner has allowed that.

use std::path::Path;

use postgres::Client;
use shardline_client::feed::{Consumer, Event};

use crate::harness::{Cluster, PROGRAM, ask, eventually};
use crate::{older_release, oldest_release, previous_release, restart};

const EXPIRY: &str = "(ttl_expiration_expression = 'at')";
const RESUME: &str = "SELECT shardline_resume_expiry('t')";

fn run(client: &mut Client, steps: &[&str]) {
    steps.iter().for_each(|step| client.batch_execute(step).expect(step));
}

/// How many of 50 due rows are left after whole sweeps on every node.
fn kept(client: &mut Client, table: &str) -> String {
    let fill = |table| {
        format!(
            "INSERT INTO {table} SELECT generate_series(1, 50), '2020-01-01' ON CONFLICT DO NOTHING"
        )
    };
    run(client, &[&fill(table)]);
    for _ in 0..3 {
        run(client, &[&fill("canary"), &format!("ALTER TABLE canary SET {EXPIRY}")]);
        eventually("a sweep has run", || ask(client, "SELECT count(*) FROM canary") == "0");
    }
    ask(client, &format!("SELECT count(*) FROM {table}"))
}

fn start(release: &Path, nodes: u16, tables: &[&str]) -> Cluster {
    let cluster = Cluster::start_by(release, nodes, &["--partitions", "6"]);
    for table in tables.iter().chain(&["canary"]) {
        let create =
            format!("CREATE TABLE {table} (id int PRIMARY KEY, at date, tax int) WITH {EXPIRY}");
        run(&mut cluster.connect(0), &[&create]);
    }
    cluster
}

fn read_slot(cluster: &Cluster, node: u16, publication: &str) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let address = cluster.sql_address(node);
    let mut reader =
        runtime.block_on(Consumer::connect(&address, "shardline", "shardline")).unwrap();
    runtime.block_on(reader.start("s", publication, 0)).unwrap();
}

fn drop_slot(client: &mut Client) {
    eventually("the slot is free", || {
        ask(client, "SELECT pg_drop_replication_slot('s')").is_empty()
    });
}

#[test]
#[ignore = "run by make test-upgrade"]
fn published_and_paused_tables_of_a_release_without_permits_wait_for_a_resume() {
    for old in [oldest_release(), older_release()] {
        let cluster = start(&old, 1, &["t", "gone", "held"]);
        let before = [
            "CREATE PUBLICATION p FOR TABLE t, gone",
            "ALTER PUBLICATION p DROP TABLE gone",
            "ALTER TABLE t DROP tax",
            "SELECT shardline_pause_expiry('held'), shardline_resume_expiry('t')",
            // This leaves a pause of a cause that is no longer written.
            "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
            "INSERT INTO t VALUES (1, '2020-01-01')",
            "SELECT pg_drop_replication_slot('s')",
        ];
        run(&mut cluster.connect(0), &before);
        ["stop", "start"].into_iter().for_each(|verb| drop(cluster.run(&[verb])));
        let client = &mut cluster.connect(0);
        assert_eq!(kept(client, "t"), "50");
        let report =
            String::from_utf8(cluster.command(&["finalize"]).output().unwrap().stderr).unwrap();
        for table in ["t", "gone", "held"] {
            assert!(report.contains(&format!("public.{table} in shardline: expiry")), "{report}");
            assert_eq!(kept(client, table), "50", "{table}");
            run(client, &[&format!("SELECT shardline_resume_expiry('{table}')")]);
            assert_eq!(kept(client, table), "0", "{table}");
        }
        // A consumer may still have the dropped column's values under this name.
        run(client, &["ALTER TABLE t ADD tax int DEFAULT 5"]);
        assert_eq!(kept(client, "t"), "50");
    }
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_permit_holds_on_nodes_of_both_releases() {
    let cluster = start(&previous_release(), 3, &["t"]);
    run(&mut cluster.connect(0), &["CREATE PUBLICATION p FOR TABLE t"]);
    run(&mut cluster.connect(0), &[RESUME]);
    cluster.kill(1);
    restart(&cluster, 1, Path::new(PROGRAM));
    cluster.wait();
    let [old, new] = &mut [0, 1].map(|node| cluster.connect(node));
    eventually("its rows expire", || kept(old, "t") == "0");
    run(new, &["ALTER PUBLICATION p SET (publish = 'insert')"]);
    assert_eq!(kept(old, "t"), "50");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_consumer_that_has_lost_rows_from_before_finalizing_ends_the_permit() {
    let cluster = start(&previous_release(), 1, &["t"]);
    let slot = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')";
    run(&mut cluster.connect(0), &["CREATE PUBLICATION p FOR TABLE t", slot]);
    ["stop", "start"].into_iter().for_each(|verb| drop(cluster.run(&[verb])));
    let (client, address) = (&mut cluster.connect(0), cluster.sql_address(0));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let stream = |position| {
        let connect = Consumer::connect(&address, "shardline", "shardline");
        let mut reader = runtime.block_on(connect).unwrap();
        eventually("the slot is free", || {
            runtime.block_on(reader.start("s", "p", position)).is_ok()
        });
        reader
    };
    let mut reader = stream(0);
    let ends = [101, 102].map(|id| {
        run(client, &[&format!("INSERT INTO t VALUES ({id})")]);
        loop {
            if let Event::Transaction(it) = runtime.block_on(reader.next()).unwrap() {
                break it.end;
            }
        }
    });
    runtime.block_on(reader.acknowledge(ends[1])).unwrap();
    let end = postgres::types::PgLsn::from(ends[1]);
    let is_saved = format!("SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots");
    eventually("the rows are acknowledged", || ask(client, &is_saved) == "t");
    cluster.run(&["finalize"]);
    drop(reader);
    run(client, &[RESUME]);
    drop(stream(ends[0]));
    assert_eq!(kept(client, "t"), "52");
}

/// No table expires while the new release runs, so each change must leave a pause itself.
#[test]
#[ignore = "run by make test-upgrade"]
fn a_change_through_a_new_node_leaves_a_pause_for_going_back() {
    let cluster = start(&previous_release(), 1, &[]);
    let create = "DROP TABLE IF EXISTS t; DROP PUBLICATION IF EXISTS p;
        CREATE TABLE t (id int PRIMARY KEY, at date); CREATE PUBLICATION p FOR TABLE t";
    for change in [
        "ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t",
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput'), pg_drop_replication_slot('s')",
        create,
    ] {
        run(&mut cluster.connect(0), &[create, "ALTER TABLE canary RESET (ttl)"]);
        ["stop", "start"].into_iter().for_each(|verb| drop(cluster.run(&[verb])));
        run(&mut cluster.connect(0), &[change]);
        cluster.run(&["stop"]);
        crate::harness::succeed(&mut cluster.command_by(&previous_release(), &["start"]));
        let client = &mut cluster.connect(0);
        run(client, &[&format!("ALTER TABLE t SET {EXPIRY}")]);
        assert_eq!(kept(client, "t"), "50", "{change}");
        run(client, &[RESUME]);
        assert_eq!(kept(client, "t"), "0", "{change}");
    }
}

/// Release 0.4 recorded no rename, so the slot may follow any publication until another takes its name.
#[test]
#[ignore = "run by make test-upgrade"]
fn a_slot_whose_publication_an_old_release_renamed_counts_for_every_table() {
    let cluster = start(&oldest_release(), 1, &["t"]);
    let slot = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')";
    run(&mut cluster.connect(0), &["CREATE PUBLICATION p FOR TABLE t", slot]);
    read_slot(&cluster, 0, "p");
    run(&mut cluster.connect(0), &["ALTER PUBLICATION p RENAME TO q"]);
    ["stop", "start", "finalize"].into_iter().for_each(|verb| drop(cluster.run(&[verb])));
    let client = &mut cluster.connect(0);
    let why = "SELECT max(error) FROM shardline_expiry WHERE table_name = 't'";
    for (step, reason) in
        [(RESUME, "waiting for replication slot \"s\""), ("CREATE PUBLICATION p", "have changed")]
    {
        run(client, &[step]);
        assert_eq!(kept(client, "t"), "50");
        assert!(ask(client, why).contains(reason), "{}", ask(client, why));
    }
    drop_slot(client);
    run(client, &[RESUME]);
    assert_eq!(kept(client, "t"), "0");
}
