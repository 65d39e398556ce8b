//! A node's problems show alike in `/readyz`, the metrics, `cluster status` and the console.

use std::fs;

use crate::console::view;
use crate::harness::{Cluster, ask, eventually, shardline, succeed};

fn is_ready(cluster: &Cluster, node: u16) -> bool {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    agent.get(format!("http://127.0.0.1:{}/readyz", cluster.http_port(node))).call().is_ok()
}

/// Waits until all three say so of a node, or none does.
fn await_problem(cluster: &Cluster, node: u16, (name, words): (&str, &str), has_it: bool) {
    let series = format!("shardline_problem{{name=\"{name}\"}} {}", u8::from(has_it));
    eventually(&series, || {
        cluster.metrics(node).contains(&series)
            && cluster.run(&["status"]).contains(words) == has_it
            && view(cluster, 0)["findings"].to_string().contains(words) == has_it
    });
}

#[test]
fn a_node_that_cannot_audit_is_not_ready_until_it_can_again() {
    let cluster = Cluster::start_with(3, &["--", "--audit-log"]);
    cluster.wait();
    let folder = cluster.node_dir(1).join("audit");
    fs::remove_dir_all(&folder).unwrap();
    fs::write(&folder, "").unwrap();
    let config = format!("host=127.0.0.1 port={} user=shardline", cluster.sql_port(1));
    assert!(postgres::Client::connect(&config, postgres::NoTls).is_err());
    let problem = ("audit_log_failing", "logins are refused (node-1)");
    await_problem(&cluster, 1, problem, true);
    assert!(!is_ready(&cluster, 1) && is_ready(&cluster, 0));

    // No login is needed for it to notice.
    fs::remove_file(&folder).unwrap();
    await_problem(&cluster, 1, problem, false);
    assert!(is_ready(&cluster, 1));
}

#[test]
fn an_archive_that_is_missing_or_failing_shows() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let (place, aside) = (cluster.dir().join("archive"), cluster.dir().join("aside"));
    let backup = |verb| {
        succeed(shardline().args(["backup", &cluster.sql_address(0), verb, "--to"]).arg(&place))
    };
    let (missing, failing) =
        (("no_archive", "has no archive"), ("archive_failing", "cannot be used"));
    await_problem(&cluster, 0, missing, true);
    backup("--continuous");
    await_problem(&cluster, 0, missing, false);
    assert!(cluster.metrics(0).contains("shardline_archive_enabled 1"));

    fs::rename(&place, &aside).unwrap();
    // A node may make the directory again at any moment.
    eventually("a file is in its place", || {
        _ = fs::remove_dir_all(&place);
        fs::write(&place, "").is_ok()
    });
    ask(&mut cluster.connect(0), "CREATE TABLE t AS SELECT generate_series(1, 100) AS n");
    await_problem(&cluster, 0, failing, true);
    assert!(is_ready(&cluster, 0));
    backup("--stop");
    await_problem(&cluster, 0, missing, true);
    assert!(cluster.metrics(0).contains("shardline_archive_enabled 0"));
}

#[test]
fn a_node_that_refuses_rows_for_its_memory_says_so() {
    let cluster = Cluster::start_with(1, &["--partitions", "4", "--", "--memory-limit", "256MiB"]);
    let mut client = cluster.connect(0);
    ask(&mut client, "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), filler text)");
    let insert = "INSERT INTO t (filler) SELECT repeat('x', 2000) FROM generate_series(1, 200)";
    // It may have a little room again for a moment.
    eventually("it is full", || {
        while ask(&mut client, insert).is_empty() {}
        cluster.metrics(0).contains(r#"shardline_problem{name="memory_full"} 1"#)
            && cluster.run(&["status"]).contains("URGENT: Memory is at its limit")
            && view(&cluster, 0)["findings"][0]["name"] == "memory_full"
    });
    let vitals = &view(&cluster, 0)["nodes"][0]["vitals"];
    assert_eq!(vitals["memory_limit"], 256 << 20);
    assert!(vitals["disk_free_bytes"].is_u64());

    // At the edge a node has room for moments, which must not pass for health.
    eventually("it is emptied", || ask(&mut client, "TRUNCATE t").is_empty());
    eventually("it has room", || cluster.metrics(0).contains("shardline_memory_limit_reached 0"));
    assert!(cluster.metrics(0).contains(r#"shardline_problem{name="memory_full"} 1"#));
}

#[test]
fn what_clients_get_shows_and_leaves_the_node_ready() {
    let cluster = Cluster::start_with(1, &["--partitions", "4", "--", "--max-connections", "40"]);
    let mut client = cluster.connect(0);
    ask(&mut client, "CREATE TABLE t (n int CHECK (n > 0))");
    let shows = |name: &str, words: &str| {
        cluster.metrics(0).contains(&format!("shardline_problem{{name=\"{name}\"}} 1"))
            && cluster.run(&["status"]).contains(words)
            && view(&cluster, 0)["findings"].to_string().contains(words)
    };
    for _ in 0..3 {
        assert_eq!(ask(&mut client, "INSERT INTO t VALUES (0)"), "23514");
    }
    assert!(cluster.metrics(0).contains(r#"shardline_problem{name="transactions_failing"} 0"#));

    let config = format!("host=127.0.0.1 port={} user=shardline", cluster.sql_port(0));
    let log_in = || postgres::Client::connect(&config, postgres::NoTls).ok();
    let mut crowd = Vec::from_iter(std::iter::from_fn(log_in));
    eventually("logins are refused", || {
        log_in().is_none() && shows("connections_full", "too many")
    });
    eventually("they are slow", || {
        std::thread::scope(|scope| {
            for client in &mut crowd {
                scope.spawn(|| ask(client, "SELECT pg_sleep(1.3)"));
            }
        });
        shows("transactions_slow", "take more than a second")
    });
    eventually("they fail", || {
        (0..100).for_each(|_| drop(ask(&mut client, "INSERT INTO t VALUES (0)")));
        shows("transactions_failing", "% on node-0, most often with 23514, check_violation")
    });
    assert!(is_ready(&cluster, 0));
    eventually("commits outweigh them", || {
        (0..500).for_each(|_| drop(ask(&mut client, "SELECT 1")));
        !shows("transactions_failing", "") && !shows("transactions_slow", "")
    });
}

#[test]
fn errors_that_a_savepoint_handles_are_no_failures() {
    let cluster = Cluster::start_with(1, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    ask(client, "CREATE TABLE t (n int CHECK (n > 0))");
    let mut status = String::new();
    eventually("they fail", || {
        for _ in 0..50 {
            ask(client, "BEGIN; SAVEPOINT s");
            for _ in 0..2 {
                assert_eq!(ask(client, "SELECT 1 / 0"), "22012");
                ask(client, "ROLLBACK TO s");
            }
            assert_eq!(ask(client, "INSERT INTO t VALUES (0)"), "23514");
            ask(client, "ROLLBACK");
        }
        status = cluster.run(&["status"]);
        status.contains("most often with")
    });
    assert!(status.contains("most often with 23514"), "{status}");
}

#[test]
fn a_block_that_rolls_back_to_its_savepoint_and_then_whole_has_failed() {
    let cluster = Cluster::start_with(1, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    eventually("they fail", || {
        for _ in 0..50 {
            ask(client, "BEGIN; SAVEPOINT s");
            assert_eq!(ask(client, "SELECT 1 / 0"), "22012");
            ask(client, "ROLLBACK TO s");
            ask(client, "ROLLBACK");
        }
        cluster.run(&["status"]).contains("most often with 22012")
    });
}
