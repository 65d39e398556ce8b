//! Nothing that the audit log should have happens without its line.

use std::fs;
use std::path::PathBuf;

use super::{PASSWORD, code};
use crate::harness::{Cluster, ask, eventually, shardline, succeed};
use crate::wire::{Wire, encode, with_length};

fn audited_cluster() -> (Cluster, postgres::Client) {
    let cluster = Cluster::start_with(1, &["--", "--audit-log"]);
    let mut admin = cluster.connect(0);
    let setup = "CREATE ROLE shardline_audit;  CREATE TABLE stops ();
        CREATE TABLE cards (id int PRIMARY KEY, ends timestamptz);  INSERT INTO cards VALUES (1, now());
        GRANT SELECT, DELETE ON cards TO shardline_audit";
    admin.batch_execute(setup).unwrap();
    (cluster, admin)
}

fn folder(cluster: &Cluster) -> PathBuf {
    cluster.node_dir(0).join("audit")
}

/// Those of all its nodes, in order of time.
pub(super) fn lines(cluster: &Cluster) -> Vec<serde_json::Value> {
    let folders = (0..).map_while(|node| cluster.node_dir(node).join("audit").read_dir().ok());
    let files = folders.flatten().map(|it| fs::read_to_string(it.unwrap().path()).unwrap());
    let log = String::from_iter(files);
    let mut lines: Vec<serde_json::Value> =
        log.lines().filter_map(|it| serde_json::from_str(it).ok()).collect();
    lines.sort_by(|one, other| one["timestamp"].as_str().cmp(&other["timestamp"].as_str()));
    lines
}

/// Whether one line has all these texts.
fn has_line(cluster: &Cluster, parts: &[&str]) -> bool {
    let files = folder(cluster).read_dir().unwrap();
    let log = String::from_iter(files.map(|it| fs::read_to_string(it.unwrap().path()).unwrap()));
    log.lines().any(|line| parts.iter().all(|part| line.contains(part)))
}

#[test]
fn what_cannot_be_logged_is_refused() {
    let (cluster, mut admin) = audited_cluster();
    fs::remove_dir_all(folder(&cluster)).unwrap();
    fs::write(folder(&cluster), "not a folder").unwrap();
    let catches = "DO 'BEGIN
        BEGIN PERFORM FROM cards; EXCEPTION WHEN OTHERS THEN NULL; END; PERFORM FROM cards; END'";
    let user = format!("CREATE USER clerk PASSWORD '{PASSWORD}'");
    for sql in ["TABLE cards", "DELETE FROM cards", "TRUNCATE cards", &user, catches] {
        assert_eq!(ask(&mut admin, sql), "58030", "{sql}");
    }
    assert_eq!(ask(&mut admin, "SELECT count(*) FROM stops"), "0");
    let config = format!("host=127.0.0.1 port={} user=shardline", cluster.sql_port(0));
    assert_eq!(code(postgres::Client::connect(&config, postgres::NoTls)), "58030");
    assert!(cluster.messages(0).contains("could not write the audit log"));

    fs::remove_file(folder(&cluster)).unwrap();
    assert_eq!(ask(&mut admin, "TABLE cards"), "1");
    assert!(has_line(&cluster, &["select", "public.cards"]));
}

#[test]
fn what_is_logged_but_cannot_be_synced_is_refused() {
    let (cluster, mut admin) = audited_cluster();
    eventually("the day's file takes writes and no syncs", || {
        for file in folder(&cluster).read_dir().unwrap().map(|it| it.unwrap().path()) {
            fs::remove_file(&file).unwrap();
            std::os::unix::fs::symlink("/dev/null", file).unwrap();
        }
        ask(&mut admin, "TABLE cards") == "58030"
    });
}

#[test]
fn a_refusal_is_told_from_a_success() {
    let (cluster, mut admin) = audited_cluster();
    admin
        .batch_execute(
            "CREATE ROLE clerk;  CREATE ROLE guest;  GRANT SELECT (id) ON cards TO clerk",
        )
        .unwrap();
    for (role, answer, is_denied) in [("clerk", "1", false), ("guest", "42501", true)] {
        admin.batch_execute(&format!("SET ROLE {role}")).unwrap();
        assert_eq!(ask(&mut admin, "SELECT id FROM cards"), answer);
        assert!(has_line(&cluster, &["select", role, "public.cards"]));
        assert_eq!(has_line(&cluster, &["denied", role]), is_denied);
    }
}

#[test]
fn a_checkpoint_is_logged_once() {
    let (cluster, mut admin) = audited_cluster();
    admin.batch_execute("CHECKPOINT").unwrap();
    assert_eq!(lines(&cluster).iter().filter(|it| it["statement"] == "CHECKPOINT").count(), 1);
}

#[test]
fn a_long_definition_is_logged_whole() {
    let (cluster, mut admin) = audited_cluster();
    let rights = ["SELECT"; 6000].join(", ");
    admin.batch_execute(&format!("REVOKE {rights} ON cards FROM shardline_audit")).unwrap();
    assert!(has_line(&cluster, &["ON cards FROM shardline_audit"]));
}

#[test]
fn a_superusers_snapshot_is_audited_by_the_latest_grants() {
    let (cluster, mut admin) = audited_cluster();
    admin.batch_execute("CREATE ROLE dba SUPERUSER").unwrap();
    for (role, then) in [("shardline", ""), ("dba", "DROP TABLE of_dba")] {
        admin.batch_execute(&format!("CREATE TABLE of_{role} AS SELECT 7")).unwrap();
        let mut reader = cluster.connect(0);
        reader.batch_execute(&format!("SET ROLE {role};  SET search_path = x, public")).unwrap();
        reader.batch_execute("BEGIN READ ONLY;  TABLE stops").unwrap();
        let grant = format!("GRANT SELECT ON of_{role} TO shardline_audit;  {then}");
        admin.batch_execute(&grant).unwrap();
        assert_eq!(ask(&mut reader, &format!("TABLE of_{role}")), "7");
        assert!(has_line(&cluster, &["select", &format!("public.of_{role}")]), "{role}");
    }
}

#[test]
fn expiry_and_its_pauses_are_logged() {
    let (cluster, mut admin) = audited_cluster();
    admin.batch_execute("ALTER TABLE cards SET (ttl_expiration_expression = 'ends')").unwrap();
    for function in ["shardline_pause_expiry", "shardline_resume_expiry"] {
        admin.batch_execute(&format!("SELECT {function}('cards')")).unwrap();
        assert!(has_line(&cluster, &[function, "public.cards"]));
    }
    eventually("the row expires", || ask(&mut admin, "SELECT count(*) FROM cards") == "0");
    assert!(has_line(&cluster, &["delete", "public.cards"]));
}

#[test]
fn the_start_of_a_stream_and_of_an_archive_is_logged() {
    let (cluster, mut admin) = audited_cluster();
    admin.batch_execute("CREATE PUBLICATION sales FOR TABLE cards").unwrap();
    admin.batch_execute("SELECT pg_create_logical_replication_slot('lake', 'pgoutput')").unwrap();
    let mut wire = Wire::open(cluster.sql_port(0));
    wire.send(&with_length(b"\0\x03\0\0user\0shardline\0replication\0database\0\0"));
    wire.receive_until_ready();
    wire.send(&encode(
        "Query START_REPLICATION SLOT lake LOGICAL 0/0 (proto_version '1', publication_names 'sales')",
    ));
    assert_eq!(wire.receive().unwrap(), "Message W");
    assert!(has_line(&cluster, &["\"stream\"", "lake", "sales"]));

    let words = ["backup", &cluster.sql_address(0), "--continuous", "--to"];
    succeed(shardline().args(words).arg(cluster.dir().join("vault")));
    assert!(has_line(&cluster, &["\"archive\"", "vault"]));
}

#[test]
fn what_is_done_to_a_slot_is_logged() {
    let (cluster, mut admin) = audited_cluster();
    let calls = "SELECT pg_create_logical_replication_slot('by_sql', 'pgoutput');
        SELECT pg_replication_slot_advance('by_sql', pg_current_wal_lsn());
        SELECT pg_drop_replication_slot('by_sql')";
    calls.split(';').for_each(|call| admin.batch_execute(call).unwrap());
    let target =
        format!("host=127.0.0.1 port={} user=shardline replication=database", cluster.sql_port(0));
    for command in
        ["CREATE_REPLICATION_SLOT by_command LOGICAL pgoutput", "DROP_REPLICATION_SLOT by_command"]
    {
        succeed(std::process::Command::new("psql").args([&target, "-Xc", command]));
    }
    for event in ["create_slot", "drop_slot"] {
        assert!(
            has_line(&cluster, &[event, "by_sql"]) && has_line(&cluster, &[event, "by_command"])
        );
    }
    assert!(has_line(&cluster, &["advance_slot", "by_sql"]));
}
