//! However writers outrun a store that is well, no record is dropped.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::Method;

use super::bad_stores::{archived, assert_no_gap};
use super::bucket::{Bucket, Fault};
use super::run;
use crate::harness::{Cluster, ask, eventually, succeed};

fn with_rows(nodes: u16) -> (Bucket, Cluster) {
    let (bucket, source) = archived(nodes, &["--", "--memory-limit", "400MB", "--no-splits"]);
    run(
        &source,
        "CREATE TABLE t (tenant int, n int, padding text, PRIMARY KEY (tenant, n));
        INSERT INTO t SELECT 7, generate_series(0, 999)",
    );
    bucket.set_faults(|method, name, _| {
        let is_segment = method == Method::PUT && name.starts_with("segments");
        is_segment.then_some(Fault::Delay(Duration::from_secs(15)))
    });
    (bucket, source)
}

fn has_counted(source: &Cluster, nodes: u16, event: &str) -> bool {
    (0..nodes).any(|node| source.metrics(node).contains(event))
}

/// The card makes another node the coordinator.
#[test]
fn a_bulk_writer_waits_for_its_answer_wherever_it_begins() {
    let (bucket, source) = with_rows(3);
    let client = &mut source.connect(0);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for round in 100..220 {
                let note = format!("UPDATE cards SET holder = '{round}' WHERE id = 1");
                let bulk =
                    format!("UPDATE t SET padding = repeat('{round}', 700) WHERE tenant = 7");
                client.batch_execute(&format!("{note}; {bulk}")).unwrap();
            }
        });
        let written = || ask(&mut source.connect(1), "SELECT max(left(padding, 3)) FROM t");
        eventually("it stands still", || {
            let before = written();
            std::thread::sleep(Duration::from_secs(2));
            written() == before && has_counted(&source, 3, "waited_for_archive")
        });
        run(
            &source,
            "SET lock_timeout = 3000; UPDATE t SET padding = '' WHERE (tenant, n) = (7, 7)",
        );
        let has_ended = writer.is_finished();
        bucket.heal();
        assert!(!has_ended);
    });
    assert!(!has_counted(&source, 3, "held_for_archive"));
    assert!(!has_counted(&source, 3, "archive_backlog_dropped"));
    assert_no_gap(&bucket, &source);
}

/// Clients that give up on their answers, as countless patient ones would, until writes are held.
fn fill_backlogs(source: &Cluster, nodes: u16, meanwhile: impl FnOnce()) {
    let is_over = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        for n in 0..8 {
            let mut client = source.connect(n % nodes);
            scope.spawn(move || {
                client.batch_execute("SET statement_timeout = 100").unwrap();
                for round in (1000..2000).take_while(|_| !is_over.load(Relaxed)) {
                    _ = client.batch_execute(&format!(
                        "UPDATE cards SET holder = '{n} {round}' WHERE id = {n} + 1;
                        UPDATE t SET padding = repeat('{round}', 25000) WHERE tenant = 7 AND n = {n}"
                    ));
                }
            });
        }
        let ends = ["held_for_archive", "archive_backlog_dropped"];
        eventually("they are full", || ends.iter().any(|it| has_counted(source, nodes, it)));
        meanwhile();
        is_over.store(true, Relaxed);
    });
    assert!(!has_counted(source, nodes, "archive_backlog_dropped"));
}

#[test]
fn writers_that_do_not_wait_for_answers_are_held_and_a_block_still_commits() {
    let (bucket, source) = with_rows(3);
    let block = &mut source.connect(1);
    block
        .batch_execute("BEGIN; UPDATE cards SET holder = id WHERE id IN (21, 22, 23, 24)")
        .unwrap();
    for n in 500..510 {
        let update =
            format!("UPDATE t SET padding = repeat('x', 40000) WHERE tenant = 7 AND n = {n}");
        block.batch_execute(&update).unwrap();
    }
    fill_backlogs(&source, 3, || bucket.heal());
    block.batch_execute("COMMIT").unwrap();
    assert_eq!(ask(block, "SELECT count(*) FROM t WHERE padding LIKE 'x%'"), "10");
    assert_no_gap(&bucket, &source);
}

#[test]
fn archiving_can_be_stopped_while_writers_are_held() {
    let (bucket, source) = with_rows(1);
    fill_backlogs(&source, 1, || drop(succeed(&mut bucket.tool("backup", &source, &["--stop"]))));
    run(&source, "SET statement_timeout = '50s'; UPDATE t SET padding = repeat('x', 2000)");
}

#[test]
fn full_backlogs_outlive_a_power_cut() {
    let (bucket, source) = with_rows(1);
    fill_backlogs(&source, 1, || ());
    source.kill(0);
    bucket.heal();
    succeed(&mut bucket.with_access(source.start_command()));
    assert_no_gap(&bucket, &source);
}

/// At this rate a whole one would take over a minute, after which the store would count as away.
#[test]
fn segments_are_no_larger_than_a_store_is_known_to_take_in_time() {
    let (bucket, source) = archived(1, &[]);
    let (sent, sizes) = std::sync::mpsc::channel();
    run(&source, "CREATE EXTENSION pgcrypto; CREATE TABLE t (n int PRIMARY KEY, noise bytea)");
    bucket.set_faults(move |_, name, body| {
        (name.starts_with("segments") && body.len() > 100_000).then_some(())?;
        _ = sent.send(body.len());
        Some(Fault::Delay(Duration::from_millis(body.len() as u64 / 200)))
    });
    run(&source, "INSERT INTO t SELECT n, gen_random_bytes(1000) FROM generate_series(1, 30000) n");
    let sizes = Vec::from_iter(sizes.iter().take(2));
    assert!(sizes.iter().all(|&it| it < 8_000_000), "{sizes:?}");
}

#[test]
fn one_long_upload_that_fails_is_no_outage() {
    let (bucket, source) = archived(1, &[]);
    let (sent, uploads) = std::sync::mpsc::channel();
    let mut fault = Some(Fault::FailAfter(Duration::from_secs(2)));
    bucket.set_faults(move |method, name, _| {
        (method == Method::PUT && name.starts_with("segments")).then_some(())?;
        _ = sent.send(());
        fault.take()
    });
    assert_eq!(uploads.iter().take(2).count(), 2);
    assert!(!source.messages(0).contains("the archive cannot be used"));
}

#[test]
fn a_store_is_found_to_be_there_during_a_long_upload() {
    let (_bucket, source) = with_rows(1);
    eventually("the shards know", || has_counted(&source, 1, "archive_store_is_only_slow"));
}

/// Each writes a few bytes, and is logged with its whole row.
#[test]
fn additions_to_a_large_row_wait_as_bulk_writes_do() {
    let (bucket, source) = with_rows(1);
    run(
        &source,
        "CREATE TABLE docs (id int PRIMARY KEY, n int, body text);
        INSERT INTO docs VALUES (1, 0, repeat('x', 1000000))",
    );
    let client = &mut source.connect(0);
    std::thread::scope(|scope| {
        let add = "UPDATE docs SET n = n + 1 WHERE id = 1";
        scope.spawn(|| (0..200).for_each(|_| client.batch_execute(add).unwrap()));
        let added = || ask(&mut source.connect(0), "SELECT n FROM docs").parse::<u32>().unwrap();
        eventually("it stands still", || {
            let before = added();
            std::thread::sleep(Duration::from_secs(1));
            added() == before && has_counted(&source, 1, "waited_for_archive")
        });
        let count = added();
        bucket.heal();
        assert!(count < 90, "{count} MB wait for the store, where bulk writers stop at 50");
    });
    assert_no_gap(&bucket, &source);
}
