//! What can be read from the disks: `--key-file`, and `CHECKPOINT` after a delete.

use std::fs;
use std::path::{Path, PathBuf};

use postgres::error::SqlState;

use crate::harness::{Cluster, Payments, ask, eventually, fail, shardline, succeed};

mod erasure;

const CARD: &str = "4111111111111111";
const NO_FILES: [PathBuf; 0] = [];
const OLD_KEY: &str = "11111111111111111111111111111111111111111111111111111111111111aa";
const NEW_KEY: &str = "22222222222222222222222222222222222222222222222222222222222222bb";

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|it| files_under(&it.path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

fn files_with(directory: &Path, text: &str) -> Vec<PathBuf> {
    let has = |bytes: Vec<u8>| bytes.windows(text.len()).any(|it| it == text.as_bytes());
    files_under(directory).into_iter().filter(|it| fs::read(it).is_ok_and(has)).collect()
}

fn in_logs(cluster: &Cluster, text: &str) -> Vec<PathBuf> {
    (0..3).flat_map(|node| files_with(&cluster.node_dir(node), text)).collect()
}

fn store_card(cluster: &Cluster) {
    let insert = format!("INSERT INTO cards VALUES (1, '{CARD}')");
    let sql = format!("CREATE TABLE cards (id int PRIMARY KEY, number text); {insert}");
    cluster.connect(0).batch_execute(&sql).unwrap();
}

fn key_file(text: &str) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    file
}

fn start_with_key(nodes: u16, file: &Path) -> Cluster {
    Cluster::start_with(nodes, &["--partitions", "3", "--", "--key-file", file.to_str().unwrap()])
}

#[test]
fn a_log_is_unreadable_without_its_key_and_the_key_can_be_replaced_under_load() {
    let keys = key_file(OLD_KEY);
    let cluster = start_with_key(3, keys.path());
    store_card(&cluster);
    assert_eq!(in_logs(&cluster, CARD), NO_FILES);

    // Without its key a node must not take its log for a damaged one, and start empty.
    fs::write(&keys, NEW_KEY).unwrap();
    let error = cluster.connect(0).batch_execute("CHECKPOINT").unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("no longer lists the key"), "{error}");
    cluster.kill(2);
    fail(&mut cluster.start_command());
    assert!(cluster.messages(2).contains("which --key-file does not list"));
    assert!(!cluster.node_dir(2).join("log/set-aside-1").exists());

    fs::write(&keys, format!("{NEW_KEY}\n{OLD_KEY}\n")).unwrap();
    cluster.restart(2);
    cluster.wait();
    Payments::create_tables(&cluster);
    let payments = Payments::start(&cluster, &[0, 1, 2]);
    cluster.connect(1).batch_execute("CHECKPOINT").unwrap();
    payments.await_more();
    let record = payments.finish();

    fs::write(&keys, NEW_KEY).unwrap();
    (0..3).for_each(|node| cluster.kill(node));
    succeed(&mut cluster.start_command());
    record.check_none_failed(&cluster, 2);
    assert_eq!(ask(&mut cluster.connect(2), "SELECT number FROM cards"), CARD);
}

#[test]
fn a_backup_is_unreadable_without_its_key() {
    let (source, target) = (Cluster::start(1), Cluster::start(1));
    store_card(&source);
    source.connect(0).batch_execute("CREATE DATABASE second").unwrap();
    let (backup, keys) = (source.dir().join("backup"), key_file(OLD_KEY));
    let mut save = shardline();
    save.args(["backup", &source.sql_address(0), "--to"]).arg(&backup);
    succeed(save.arg("--key-file").arg(keys.path()));
    for text in [CARD, "cards", "second", "CREATE"] {
        assert_eq!(files_with(&backup, text), NO_FILES, "{text}");
    }

    let restore = || {
        let mut restore = shardline();
        restore.args(["restore", &target.sql_address(0), "--from"]).arg(&backup);
        restore
    };
    assert!(fail(&mut restore()).contains("give its --key-file"));
    fs::write(&keys, NEW_KEY).unwrap();
    assert!(fail(restore().arg("--key-file").arg(keys.path())).contains("does not list"));
    fs::write(&keys, format!("{NEW_KEY}\n{OLD_KEY}")).unwrap();
    succeed(restore().arg("--key-file").arg(keys.path()));
    assert_eq!(ask(&mut target.connect(0), "SELECT number FROM cards"), CARD);
}

#[test]
fn a_restored_log_is_encrypted_and_an_archive_opens_with_a_key_that_is_no_longer_first() {
    let keys = key_file(OLD_KEY);
    let (source, target) = (Cluster::start(1), start_with_key(3, keys.path()));
    store_card(&source);
    let run = |verb: &str, cluster: &Cluster, flags: &[&str]| {
        let mut command = shardline();
        command.args([verb, &cluster.sql_address(0), "--key-file"]).arg(keys.path());
        succeed(command.args(flags).arg(source.dir().join("archive")));
    };
    run("backup", &source, &["--continuous", "--to"]);
    fs::write(&keys, format!("{NEW_KEY}\n{OLD_KEY}")).unwrap();
    run("restore", &target, &["--from"]);
    assert_eq!(ask(&mut target.connect(0), "SELECT number FROM cards"), CARD);
    assert_eq!(in_logs(&target, CARD), NO_FILES);
}

/// The name is in a row, an index, an old value and a saved reply, and its delete spans partitions.
fn erase_a_name(cluster: &Cluster) {
    let (name, client) = ("name of an erased rider", &mut cluster.connect(0));
    let table =
        "CREATE TABLE riders (id int PRIMARY KEY, name text); CREATE INDEX ON riders (name)";
    client.batch_execute(table).unwrap();
    let rows = format!("SELECT i, '{name}' FROM generate_series(1, 20) i");
    for sql in [
        format!("INSERT INTO riders {rows} RETURNING name"),
        "UPDATE riders SET id = id WHERE id = 3 RETURNING name".into(),
        "UPDATE riders SET name = 'another rider' WHERE id = 1".into(),
    ] {
        cluster.connect(1).batch_execute(&sql).unwrap();
    }
    client.batch_execute("DELETE FROM riders WHERE id > 1").unwrap();
    assert!(!in_logs(cluster, name).is_empty());
    client.batch_execute("CHECKPOINT").unwrap();
    assert_eq!(in_logs(cluster, name), NO_FILES);

    (0..3).for_each(|node| cluster.kill(node));
    succeed(&mut cluster.start_command());
    assert_eq!(ask(&mut cluster.connect(2), "SELECT name FROM riders"), "another rider");
}

#[test]
fn a_checkpoint_takes_an_erased_name_off_the_disks() {
    erase_a_name(&Cluster::start_with(3, &["--partitions", "6", "--", "--cores", "2"]));
}

/// Statements in one message are one transaction, so the row is still live at the `CHECKPOINT`.
#[test]
fn a_checkpoint_does_not_succeed_ahead_of_its_own_transactions_delete() {
    let cluster = Cluster::start(1);
    store_card(&cluster);
    let client = &mut cluster.connect(0);
    for sql in [
        "DELETE FROM cards WHERE id = 1; CHECKPOINT",
        "UPDATE cards SET number = ''; CHECKPOINT",
        "DROP TABLE cards; CHECKPOINT",
        "DO $$ BEGIN DELETE FROM cards WHERE id = 1; EXECUTE 'CHECKPOINT'; END $$",
    ] {
        assert_eq!(ask(client, sql), "25001", "{sql}");
    }
    let apart = "BEGIN; DELETE FROM cards; COMMIT; BEGIN; SELECT FROM cards; CHECKPOINT; COMMIT";
    client.batch_execute(apart).unwrap();
    assert_eq!(files_with(&cluster.node_dir(0), CARD), NO_FILES);
}

#[test]
fn a_checkpoint_erases_what_was_kept_for_the_archive() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let mut archive = shardline();
    archive.args(["backup", &cluster.sql_address(0), "--continuous", "--to"]);
    succeed(archive.arg(cluster.dir().join("archive")));
    erase_a_name(&cluster);
}

#[test]
fn a_checkpoint_deletes_the_files_that_had_an_erased_row() {
    let cluster =
        Cluster::start_with(3, &["--partitions", "1", "--", "--no-splits", "--cold-rows", "tiny"]);
    let client = &mut cluster.connect(0);
    let files = || {
        let all = (0..3).flat_map(|node| files_under(&cluster.node_dir(node).join("log/cold")));
        Vec::from_iter(all.filter(|it| it.is_file()))
    };
    client.batch_execute("CREATE TABLE riders (id int PRIMARY KEY)").unwrap();
    client.batch_execute("INSERT INTO riders SELECT generate_series(1, 4)").unwrap();
    eventually("both replicas have a file", || files().len() >= 2);
    let before = files();
    client.batch_execute("DELETE FROM riders WHERE id = 2").unwrap();
    client.batch_execute("CHECKPOINT").unwrap();
    assert_eq!(before.iter().filter(|it| !it.exists()).count(), 2, "{before:?} {:?}", files());
    assert_eq!(ask(client, "SELECT sum(id) FROM riders"), "8");
}

#[test]
fn a_checkpoint_gives_up_on_cold_rows_that_an_idle_transaction_has_locked() {
    let cluster = Cluster::start_with(1, &["--partitions", "1", "--", "--cold-rows", "tiny"]);
    store_card(&cluster);
    let (client, idle) = (&mut cluster.connect(0), &mut cluster.connect(0));
    let files = cluster.node_dir(0).join("log/cold");
    eventually("the row is in a file", || files_under(&files).iter().any(|it| it.is_file()));
    client.batch_execute("CHECKPOINT; SET statement_timeout = '50s'").unwrap();
    idle.batch_execute("BEGIN; DELETE FROM cards").unwrap();
    assert_eq!(ask(client, "CHECKPOINT"), "55000");
}

/// A node keeps such a replica for as long as `CHECKPOINT` will wait.
#[test]
fn a_checkpoint_does_not_wait_for_replicas_that_have_just_moved_away() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    store_card(&cluster);
    cluster.run(&["add"]);
    cluster.wait();
    let client = &mut cluster.connect(0);
    client.batch_execute("DELETE FROM cards; SET statement_timeout = '20s'").unwrap();
    client.batch_execute("CHECKPOINT").unwrap();
    assert_eq!(files_with(&cluster.node_dir(3), CARD), NO_FILES);
    assert_eq!(in_logs(&cluster, CARD), NO_FILES);
}

/// After each restart, primaries move back. A move waits for the older transactions in its partition.
#[test]
fn a_checkpoint_does_not_hold_up_the_move_that_it_waits_for() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let client = &mut cluster.connect(0);
    let setup = "SET statement_timeout = '25s'; CREATE TABLE t (id serial PRIMARY KEY)";
    client.batch_execute(setup).unwrap();
    for _ in 0..6 {
        cluster.kill(1);
        cluster.restart(1);
        client.batch_execute("INSERT INTO t SELECT FROM generate_series(1, 100)").unwrap();
        client.batch_execute("CHECKPOINT").unwrap();
    }
}

#[test]
fn a_checkpoint_does_not_succeed_while_a_node_is_down() {
    let cluster = Cluster::start_with(3, &["--partitions", "3"]);
    cluster.kill(2);
    let client = &mut cluster.connect(0);
    client.batch_execute("SET statement_timeout = '4s'").unwrap();
    let error = client.batch_execute("CHECKPOINT").unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::QUERY_CANCELED));
}
