//! Rules for logins, lockouts, size limits, the audit log and named tokens, beside nodes that lack them.

use std::fs;
use std::path::Path;
use std::process::Command;

use postgres::{Client, NoTls};
use serde_json::Value;

use crate::harness::{Cluster, PROGRAM, ask, eventually, fail, shardline, succeed};
use crate::{previous_release, restart};

const FLAGS: &[&str] = &["--partitions", "6", "--", "--audit-log"];
const BULK: &str = "INSERT INTO bulk SELECT repeat('x', 1000) FROM generate_series(1, 500)";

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

#[test]
#[ignore = "run by make test-upgrade"]
fn rules_bind_a_node_at_once_and_lockouts_and_limits_wait_for_finalizing() {
    let cluster = Cluster::start_by(&previous_release(), 3, FLAGS);
    let setup = "CREATE USER ann PASSWORD 'secret'; CREATE USER bob PASSWORD 'secret';
        CREATE ROLE barred ROLE bob; CREATE TABLE bulk (words text)";
    cluster.connect(0).batch_execute(setup).unwrap();
    let rules = cluster.dir().join("hba.conf");
    let text =
        "host all shardline all trust\nhost all +barred all reject\nhost all all all scram-sha-256";
    fs::write(&rules, text).unwrap();
    cluster.kill(1);
    succeed(cluster.command(&["restart", "--node", "1"]).env("SHARDLINE_HBA_FILE", &rules));
    cluster.wait();
    assert!(log_in(&cluster, 0, "bob", "secret").is_ok());
    assert_eq!(log_in(&cluster, 1, "bob", "secret").err().unwrap(), "28000");

    let admin = &mut cluster.connect(1);
    let settings = [
        "ALTER ROLE ann SET shardline.failed_login_attempts = 3",
        "ALTER ROLE ann SET shardline.password_lock_time = '1h'",
        "ALTER DATABASE shardline SET shardline.max_size = '1MB'",
    ];
    let guess_everywhere = || {
        for node in 0..3 {
            assert_eq!(log_in(&cluster, node, "ann", "guess").err().unwrap(), "28P01");
        }
    };
    let check_nothing_binds = |admin: &mut Client| {
        assert_eq!(answer(admin, "SELECT shardline_unlock_role('ann')"), "0A000");
        guess_everywhere();
        assert!((0..3).all(|node| log_in(&cluster, node, "ann", "secret").is_ok()));
        (0..3).for_each(|_| assert_eq!(answer(admin, BULK), ""));
    };
    // Whichever node leads the system partition runs these, and an old one takes them for the user's own.
    for sql in settings {
        assert!(["", "0A000"].contains(&&*answer(admin, sql)), "{sql}");
    }
    check_nothing_binds(admin);
    switch(&cluster, &[1], &previous_release());
    let admin = &mut cluster.connect(0);
    settings.into_iter().for_each(|sql| assert_eq!(answer(admin, sql), "", "{sql}"));
    switch(&cluster, &[1], Path::new(PROGRAM));
    check_nothing_binds(&mut cluster.connect(1));

    switch(&cluster, &[0, 2], Path::new(PROGRAM));
    let admin = &mut cluster.connect(1);
    settings.into_iter().for_each(|sql| assert_eq!(answer(admin, sql), "0A000", "{sql}"));
    check_nothing_binds(admin);

    cluster.run(&["finalize"]);
    guess_everywhere();
    assert_eq!(log_in(&cluster, 0, "ann", "secret").err().unwrap(), "28P01");
    eventually("the database is full", || ask(admin, BULK) == "53400");
}

/// That release took any name with a dot for a setting of the user's own.
#[test]
#[ignore = "run by make test-upgrade"]
fn settings_that_the_previous_release_stored_keep_nobody_out_and_can_be_reset() {
    let cluster = Cluster::start_by(&previous_release(), 3, FLAGS);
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
    switch(&cluster, &[1], Path::new(PROGRAM));
    check();
    switch(&cluster, &[0, 2], Path::new(PROGRAM));
    cluster.run(&["finalize"]);
    check();
    let refusal = cluster.back_up_and_restore().unwrap_err();
    assert!(refusal.contains("ALTER ROLE ann SET shardline.priority"), "{refusal}");
    for_each_setting(&mut cluster.connect(0), "RESET", "");
    cluster.back_up_and_restore().unwrap();
}

#[test]
#[ignore = "run by make test-upgrade"]
fn each_use_is_audited_by_either_release_and_has_an_outcome_once_finalized() {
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
    assert_eq!(committed(), 0);
    switch(&cluster, &[0, 2], Path::new(PROGRAM));
    cluster.run(&["finalize"]);
    let before = committed();
    use_cards();
    assert_eq!(committed() - before, 2 * 12 * 3);
}

#[test]
#[ignore = "run by make test-upgrade"]
fn old_certificates_admit_both_releases_and_a_named_token_works_where_it_is_known() {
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
    let status = succeed(&mut as_ada("status", 1));
    assert!(status.contains("needs a newer release on node-0, node-2"), "{status}");
    let refusal = fail(&mut as_ada("status", 2));
    assert!(refusal.contains("token"), "{refusal}");

    switch(&cluster, &[0, 2], Path::new(PROGRAM));
    succeed(&mut as_ada("finalize", 0));
    assert!(audit_lines(&cluster).iter().any(|it| it["operator"] == "ada"));
}
