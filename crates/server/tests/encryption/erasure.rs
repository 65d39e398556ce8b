//! The places where a value can outlast its row, and what can hold `CHECKPOINT` up.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Barrier, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use super::{CARD, NO_FILES, files_under, files_with, in_logs, store_card};
use crate::harness::{Cluster, ask, connect, eventually};

fn run_each(client: &mut postgres::Client, statements: &[&str]) {
    for sql in statements {
        client
            .batch_execute(&sql.replace("CARD", CARD))
            .unwrap_or_else(|it| panic!("{sql}: {it:?}"));
    }
}

/// Returns its notices and warnings.
fn checkpoint(cluster: &Cluster) -> String {
    let notices = Arc::new(Mutex::new(String::new()));
    let (mut config, noted) = (postgres::Config::new(), notices.clone());
    config.host("127.0.0.1").port(cluster.sql_port(0)).user("shardline");
    config.notice_callback(move |it| *noted.lock().unwrap() += &format!("{it}\n"));
    config.connect(postgres::NoTls).unwrap().batch_execute("CHECKPOINT").unwrap();
    notices.lock().unwrap().clone()
}

#[test]
fn dropped_columns_are_cleared_whether_or_not_they_were_hidden() {
    let cluster = Cluster::start_with(3, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    run_each(
        client,
        &[
            "CREATE TABLE riders (id int PRIMARY KEY, email text)",
            "INSERT INTO riders VALUES (7, 'CARD')",
            "CREATE UNIQUE INDEX by_email ON riders (lower(email))",
            "DROP INDEX by_email",
            "UPDATE riders SET email = 'erased' WHERE id = 7",
            "CREATE TABLE many (id int PRIMARY KEY, card text, trips int) PARTITION BY RANGE (id)",
            "CREATE TABLE all_of_many PARTITION OF many DEFAULT",
            "INSERT INTO many SELECT i, 'CARD', i FROM generate_series(1, 9000) i",
            "ALTER TABLE many DROP card, ADD city int DEFAULT 3",
            "CREATE TABLE fares (id int PRIMARY KEY, card text, fare int)",
            "SELECT create_reference_table('fares')",
            "INSERT INTO fares VALUES (1, 'CARD', 5), (2, NULL, 6)",
            "ALTER TABLE fares DROP card",
            "CREATE TEMPORARY TABLE draft AS SELECT 1 AS id, 'CARD' AS card",
            "ALTER TABLE draft DROP card",
            "CREATE DATABASE other",
        ],
    );
    let address =
        format!("host=127.0.0.1 port={} user=shardline dbname=other", cluster.sql_port(1));
    run_each(
        &mut postgres::Client::connect(&address, postgres::NoTls).unwrap(),
        &[
            "CREATE TABLE keyless AS SELECT 1 AS id, 'CARD' AS card",
            "ALTER TABLE keyless DROP card",
        ],
    );
    client.batch_execute("CHECKPOINT").unwrap();
    assert_eq!(in_logs(&cluster, CARD), NO_FILES);
    assert_eq!(ask(client, "SELECT email FROM riders"), "erased");
    assert_eq!(ask(client, "SELECT count(*) FROM many WHERE trips = id AND city = 3"), "9000");
    assert_eq!(ask(client, "SELECT sum(fare) FROM fares"), "11");
}

#[test]
fn clearing_a_column_loses_no_update_and_aborts_no_writer() {
    let cluster = Cluster::start_with(3, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    run_each(
        client,
        &[
            "CREATE TABLE wallets (id int PRIMARY KEY, card text, trips int)",
            "INSERT INTO wallets SELECT i, 'CARD', 0 FROM generate_series(1, 50) i",
            "ALTER TABLE wallets DROP card",
        ],
    );
    let writer = &mut cluster.connect(1);
    writer.batch_execute("BEGIN; UPDATE wallets SET trips = trips + 1 WHERE id = 50").unwrap();
    thread::scope(|scope| {
        let erasure = scope.spawn(|| checkpoint(&cluster));
        // Against the order of the keys, in which the rows are cleared.
        for id in (1..50).rev() {
            run_each(writer, &[&format!("UPDATE wallets SET trips = trips + 1 WHERE id = {id}")]);
            thread::sleep(Duration::from_millis(10));
        }
        writer.batch_execute("COMMIT").unwrap();
        erasure.join().unwrap();
    });
    assert_eq!(ask(client, "SELECT count(*) FROM wallets WHERE trips = 1"), "50");
    assert_eq!(in_logs(&cluster, CARD), NO_FILES);
}

#[test]
fn a_row_is_cleared_though_blocks_that_add_to_it_always_overlap() {
    let cluster = Cluster::start_with(1, &["--partitions", "1"]);
    run_each(
        &mut cluster.connect(0),
        &[
            "CREATE TABLE wallets (id int PRIMARY KEY, card text, trips int)",
            "INSERT INTO wallets VALUES (1, 'CARD', 0)",
            "ALTER TABLE wallets DROP card",
        ],
    );
    let (cluster, has_begun) = (&cluster, &Barrier::new(5));
    let has_ended = &AtomicBool::new(false);
    let result = thread::scope(|scope| {
        for index in 0..4 {
            scope.spawn(move || {
                let writer = &mut cluster.connect(0);
                let add = "BEGIN; UPDATE wallets SET trips = trips + 1 WHERE id = 1";
                writer.batch_execute(add).unwrap();
                has_begun.wait();
                thread::sleep(Duration::from_millis(50 * index));
                while !has_ended.load(Relaxed) {
                    thread::sleep(Duration::from_millis(200));
                    run_each(writer, &["COMMIT", add]);
                }
                writer.batch_execute("COMMIT").unwrap();
            });
        }
        has_begun.wait();
        let result = cluster.connect(0).batch_execute("CHECKPOINT");
        has_ended.store(true, Relaxed);
        result
    });
    result.unwrap();
    assert_eq!(in_logs(cluster, CARD), NO_FILES);
}

#[test]
fn a_dropped_index_takes_no_columns_number_or_place() {
    let cluster = Cluster::start_with(1, &["--partitions", "1"]);
    let client = &mut cluster.connect(0);
    let columns = Vec::from_iter((1..1599).map(|it| format!("c{it} int"))).join(", ");
    run_each(
        client,
        &[
            &format!("CREATE TABLE wide ({columns})"),
            "CREATE INDEX some_rows ON wide ((c1 + 1)) WHERE c2 > 0",
            "ALTER TABLE wide ADD city int",
            "DROP INDEX some_rows",
            "ALTER TABLE wide ADD PRIMARY KEY (c1)",
            "ALTER TABLE wide ADD zone int",
        ],
    );
    let number = "SELECT attnum FROM pg_attribute WHERE attname = 'city'";
    assert_eq!(ask(client, number), "1599");
    assert_eq!(ask(client, "ALTER TABLE wide ADD excess int"), "54011");
}

#[test]
fn the_feed_keeps_nothing_that_every_slot_has_acknowledged() {
    let cluster = Cluster::start_with(3, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    run_each(
        client,
        &[
            "CREATE TABLE cards (id int PRIMARY KEY, number text)",
            "CREATE PUBLICATION everything FOR TABLE cards",
            "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')",
            "INSERT INTO cards SELECT i, 'CARD' FROM generate_series(1, 5000) i",
            "DELETE FROM cards",
        ],
    );
    // The slot stops short of these, which follow at once.
    let position = ask(client, "SELECT pg_current_wal_lsn()");
    run_each(
        client,
        &[
            "INSERT INTO cards SELECT i, 'unread card' FROM generate_series(1, 9) i",
            "UPDATE cards SET number = ''",
        ],
    );
    let notices = checkpoint(&cluster);
    assert!(!in_logs(&cluster, CARD).is_empty());

    run_each(client, &[&format!("SELECT pg_replication_slot_advance('warehouse', '{position}')")]);
    checkpoint(&cluster);
    assert_eq!(in_logs(&cluster, CARD), NO_FILES);
    assert!(notices.contains("slot \"warehouse\""), "{notices}");
    assert!(!in_logs(&cluster, "unread card").is_empty());

    run_each(
        client,
        &[
            "SELECT pg_drop_replication_slot('warehouse')",
            "UPDATE cards SET number = 'CARD'",
            "DELETE FROM cards",
            "CHECKPOINT",
        ],
    );
    assert_eq!(in_logs(&cluster, CARD), NO_FILES);
}

#[test]
fn what_a_crash_has_left_is_deleted_and_what_only_an_operator_may_delete_is_named() {
    let cluster = Cluster::start_with(3, &["--partitions", "3"]);
    store_card(&cluster);
    cluster.kill(2);
    let directory = cluster.node_dir(2);
    for draft in ["log/thinned", "log-restoring/segment-1", "log/cold/0/1.unfinished"] {
        fs::create_dir_all(directory.join(draft).parent().unwrap()).unwrap();
        fs::write(directory.join(draft), CARD).unwrap();
    }
    let kept = ["log/set-aside-1", "log-before-restore-1", "standby-copy-7"];
    kept.iter().for_each(|it| fs::create_dir(directory.join(it)).unwrap());
    cluster.restart(2);
    cluster.wait();
    run_each(&mut cluster.connect(0), &["DELETE FROM cards"]);
    let notices = checkpoint(&cluster);
    assert_eq!(in_logs(&cluster, CARD), NO_FILES);
    assert!(kept.iter().all(|it| notices.contains(it) && directory.join(it).exists()), "{notices}");
}

#[test]
fn a_damaged_log_goes_once_its_partitions_are_rebuilt() {
    let cluster = Cluster::start_with(3, &["--partitions", "3"]);
    let client = &mut cluster.connect(0);
    store_card(&cluster);
    run_each(client, &["INSERT INTO cards SELECT i, 'CARD' FROM generate_series(2, 50) i"]);
    cluster.kill(2);
    fs::write(cluster.node_dir(2).join("log/manifest"), "damage").unwrap();
    cluster.restart(2);
    cluster.wait();
    assert!(!files_with(&cluster.node_dir(2).join("log/set-aside-1"), CARD).is_empty());
    run_each(client, &["DELETE FROM cards"]);
    eventually("it is no longer needed", || !checkpoint(&cluster).contains("set-aside"));
    assert_eq!(in_logs(&cluster, CARD), NO_FILES);
}

#[test]
fn the_temporary_tables_of_a_dead_nodes_session_are_dropped() {
    let cluster = Cluster::start_with(3, &["--partitions", "3"]);
    let client = &mut cluster.connect(2);
    run_each(client, &["CREATE TEMPORARY TABLE draft AS SELECT 'CARD' AS card"]);
    cluster.kill(2);
    cluster.restart(2);
    cluster.wait();
    checkpoint(&cluster);
    assert_eq!(in_logs(&cluster, CARD), NO_FILES);
}

#[test]
fn a_checkpoint_ends_while_others_keep_beginning() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    store_card(&cluster);
    let (port, has_ended) = (cluster.sql_port(0), AtomicBool::new(false));
    let give_up = Instant::now() + Duration::from_secs(40);
    thread::scope(|scope| {
        while !has_ended.load(Relaxed) && Instant::now() < give_up {
            scope.spawn(|| {
                run_each(
                    &mut connect(port),
                    &["UPDATE cards SET id = id RETURNING id", "CHECKPOINT"],
                );
                has_ended.store(true, Relaxed);
            });
            thread::sleep(Duration::from_millis(700));
        }
        assert!(has_ended.load(Relaxed));
    });
}

#[test]
fn a_checkpoint_says_so_if_it_cannot_write_cold_rows() {
    let cluster = Cluster::start_with(1, &["--partitions", "1", "--", "--cold-rows", "tiny"]);
    store_card(&cluster);
    let (client, files) = (&mut cluster.connect(0), cluster.node_dir(0).join("log/cold/0"));
    eventually("the row is in a file", || files_under(&files).iter().any(|it| it.is_file()));
    client.batch_execute("CHECKPOINT; SET statement_timeout = '70s'").unwrap();
    fs::rename(&files, cluster.dir().join("elsewhere")).unwrap();
    fs::write(&files, "no file can be made below this").unwrap();
    run_each(client, &["INSERT INTO cards VALUES (2, '')"]);
    let error = client.batch_execute("CHECKPOINT").unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("cold rows"), "{error:?}");
}
