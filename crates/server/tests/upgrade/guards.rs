//! Stored settings, the audit log and named tokens, across an upgrade.

use std::fs;
use std::path::Path;
use std::process::Command;

use postgres::{Client, NoTls};
use serde_json::Value;

use crate::harness::{Cluster, PROGRAM, ask, eventually, shardline, succeed};
use crate::{older_release, previous_release, restart};

const FLAGS: &[&str] = &["--partitions", "6", "--", "--audit-log"];

fn switch(cluster: &Cluster, nodes: &[u16], program: &Path) {
    for &node in nodes {
        cluster.kill(node);
        restart(cluster, node, program);
        cluster.wait();
    }
}

fn log_in(cluster: &Cluster, node: u16, user: &str, password: &str) -> Result<Client, String> {
    let port = cluster.sql_port(node);
    let config =
        format!("host=127.0.0.1 port={port} dbname=shardline user={user} password={password}");
    Client::connect(&config, NoTls).map_err(|error| error.code().unwrap().code().into())
}

/// Runs a statement again if a partition has moved under it.
fn answer(client: &mut Client, sql: &str) -> String {
    let mut answer = String::new();
    eventually("the transaction ends", || {
        answer = ask(client, sql);
        answer != "40001"
    });
    answer
}

fn audit_lines(cluster: &Cluster) -> Vec<Value> {
    let files = (0..3).flat_map(|node| cluster.node_dir(node).join("audit").read_dir().unwrap());
    let log = String::from_iter(files.map(|it| fs::read_to_string(it.unwrap().path()).unwrap()));
    log.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Release 0.5 took any name with a dot for a setting of the user's own.
#[test]
#[ignore = "run by make test-upgrade"]
fn settings_that_an_older_release_stored_keep_nobody_out_and_can_be_reset() {
    let cluster = Cluster::start_by(&older_release(), 3, FLAGS);
    let admin = &mut cluster.connect(0);
    admin.batch_execute("CREATE USER ann PASSWORD 'secret'").unwrap();
    let for_each_setting = |admin: &mut Client, verb: &str, value: &str| {
        for name in
            ["priority", "failed_login_attempts", "password_lock_time", "max_size", "colour"]
        {
            for keeper in ["ROLE ann", "DATABASE shardline"] {
                let sql = format!("ALTER {keeper} {verb} shardline.{name} {value}");
                assert_eq!(answer(admin, &sql), "", "{sql}");
            }
        }
    };
    for_each_setting(admin, "SET", "= 'blue'");
    let check = || {
        for node in 0..3 {
            let ann = &mut log_in(&cluster, node, "ann", "secret").unwrap();
            assert_eq!(answer(ann, "CREATE TEMPORARY TABLE t AS SELECT 1 n; TABLE t"), "1");
        }
    };
    ["stop", "start", "wait"].into_iter().for_each(|verb| drop(cluster.run(&[verb])));
    check();
    cluster.run(&["finalize"]);
    check();
    let refusal = cluster.back_up_and_restore().unwrap_err();
    assert!(refusal.contains("ALTER ROLE ann SET shardline.priority"), "{refusal}");
    for_each_setting(&mut cluster.connect(0), "RESET", "");
    cluster.back_up_and_restore().unwrap();
}

#[test]
#[ignore = "run by make test-upgrade"]
fn each_use_is_audited_by_either_release_and_has_an_outcome() {
    let cluster = Cluster::start_by(&previous_release(), 3, FLAGS);
    let setup = "CREATE ROLE shardline_audit; CREATE TABLE cards (id int PRIMARY KEY, n int CHECK (n >= 0));
        INSERT INTO cards SELECT generate_series(1, 12), 0; GRANT UPDATE ON cards TO shardline_audit;
        CREATE FUNCTION add(card int, more int) RETURNS int LANGUAGE sql
            AS 'UPDATE cards SET n = n + more WHERE id = card RETURNING id'";
    cluster.connect(0).batch_execute(setup).unwrap();
    // Of each card's uses through each node, two commit and one fails.
    let use_cards = || {
        let count = || audit_lines(&cluster).iter().filter(|it| it["event"] == "update").count();
        for client in &mut [0, 1, 2].map(|node| cluster.connect(node)) {
            for id in 1..=12 {
                for (sql, expected) in [
                    (format!("UPDATE cards SET n = 1 WHERE id = {id} RETURNING id"), id),
                    (format!("SELECT add({id}, 1)"), id),
                    (format!("SELECT add({id}, -9)"), 23514),
                ] {
                    let before = count();
                    assert_eq!(answer(client, &sql), expected.to_string());
                    assert!(count() > before, "{sql}");
                }
            }
        }
    };
    let committed = || {
        let lines = audit_lines(&cluster);
        let events = lines.iter().filter_map(|it| it["events"].as_array()).flatten();
        events.filter(|it| it["outcome"] == "committed").count()
    };
    for (nodes, program) in [([1, 2], Path::new(PROGRAM)), ([2, 0], &previous_release())] {
        switch(&cluster, &nodes, program);
        use_cards();
    }
    assert!(committed() >= 2 * 2 * 12 * 3);
    switch(&cluster, &[0, 2], Path::new(PROGRAM));
    cluster.run(&["finalize"]);
    let before = committed();
    use_cards();
    assert_eq!(committed() - before, 2 * 12 * 3);
}

#[test]
#[ignore = "run by make test-upgrade"]
fn old_certificates_admit_both_releases_and_a_named_token_works_on_either() {
    let (old, folder) = (&previous_release(), tempfile::tempdir().unwrap());
    let certs = folder.path().to_str().unwrap();
    succeed(Command::new(old).args(["certs", "--dir", certs]));
    let cluster = Cluster::start_by(old, 3, &[&["--certs", certs], FLAGS].concat());
    succeed(shardline().args(["certs", "--dir", certs, "--add-token", "ada", "--right", "admin"]));
    let as_ada = |verb: &str, node: u16| {
        let mut command = shardline();
        let address = format!("127.0.0.1:{}", cluster.http_port(node));
        command.args(["cluster", verb, "--timeout", "120", "--address", &address, "--certs"]);
        command.arg(folder.path().join("holders/ada"));
        command
    };
    switch(&cluster, &[1], Path::new(PROGRAM));
    switch(&cluster, &[2], old);
    for node in [1, 2] {
        let status = succeed(&mut as_ada("status", node));
        assert!(status.contains("needs a newer release on node-0, node-2"), "{status}");
    }

    switch(&cluster, &[0, 2], Path::new(PROGRAM));
    succeed(&mut as_ada("finalize", 0));
    assert!(audit_lines(&cluster).iter().any(|it| it["operator"] == "ada"));
}
