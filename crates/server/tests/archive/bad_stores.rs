//! A store that fails, throttles, is slow or is full costs time, and no instant.

use std::sync::mpsc::channel;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use axum::http::Method;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::bucket::{Bucket, Fault};
use super::clones::{put_snapshot_back, stop_and_snapshot};
use super::standby::catch_up;
use super::{CARDS, COUNT, await_success, lull, run};
use crate::harness::{Cluster, Payments, ask, eventually, fail, succeed};

pub fn archived(nodes: u16, flags: &[&str]) -> (Bucket, Cluster) {
    let bucket = Bucket::start();
    let source = bucket.cluster(nodes, flags);
    run(&source, CARDS);
    succeed(&mut bucket.tool("backup", &source, &["--continuous"]));
    (bucket, source)
}

fn check(bucket: &Bucket, source: &Cluster, time: SystemTime) -> std::process::Command {
    let time = humantime::format_rfc3339_micros(time).to_string();
    bucket.tool("restore", source, &["--check", "--as-of", &time])
}

pub fn assert_no_gap(bucket: &Bucket, source: &Cluster) {
    await_success(&mut check(bucket, source, lull()));
    // The refusal lists what the archive has.
    let has = fail(&mut check(bucket, source, std::time::UNIX_EPOCH));
    assert!(has.contains("it has the instants from") && !has.contains(", and from"), "{has}");
}

/// `STORE_SEED` gives other faults. Which request meets each depends on the timing too.
fn dice() -> StdRng {
    StdRng::seed_from_u64(std::env::var("STORE_SEED").map_or(0, |it| it.parse().unwrap()))
}

#[test]
fn objects_that_are_short_at_random_are_named_and_stop_no_standby_for_good() {
    let ((bucket, source), mut dice) = (archived(1, &[]), dice());
    let standby = bucket.cluster(2, &[]);
    succeed(&mut bucket.tool("standby", &standby, &[]));
    standby.run(&["stop"]);
    run(
        &source,
        "INSERT INTO cards (holder) SELECT md5(n::text) FROM generate_series(501, 5000) n",
    );
    assert_no_gap(&bucket, &source);
    source.run(&["stop"]);
    let whole = bucket.contents.objects.lock().clone();
    for kind in ["label", "manifests", "segments", "segments", "segments"] {
        let mut objects = whole.clone();
        for (_, bytes) in objects.iter_mut().filter(|it| it.0.starts_with(kind)) {
            bytes.truncate(dice.random_range(0..bytes.len()));
        }
        *bucket.contents.objects.lock() = objects;
        let said = fail(&mut bucket.tool("restore", &source, &["--check"]));
        assert!(said.contains(kind), "{said}");
        succeed(&mut bucket.with_access(standby.start_command()));
        eventually("both name it", || standby.run(&["status"]).matches(kind).count() >= 2);
        standby.run(&["stop"]);
    }
    *bucket.contents.objects.lock() = whole;
    succeed(&mut bucket.with_access(standby.start_command()));
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "5000");
}

#[test]
fn random_faults_of_the_store_lose_no_payment() {
    let (bucket, source) = archived(3, &[]);
    let (standby, target) = (bucket.cluster(2, &[]), bucket.cluster(1, &[]));
    Payments::create_tables(&source);
    let (payments, (delay, late)) = (Payments::start(&source, &[0]), channel());
    let (mut dice, mut full_until) = (dice(), Instant::now());
    bucket.set_faults(move |method, name, body| match dice.random_range(0..40) {
        _ if method == Method::PUT && Instant::now() < full_until => Some(Fault::Refuse(507)),
        0 => Some(Fault::Refuse(500)),
        1 | 2 => Some(Fault::Refuse(503)),
        3 => Some(Fault::LoseAnswer),
        4 => Some(Fault::Delay(Duration::from_millis(dice.random_range(0..500)))),
        5..=8 if method == Method::PUT => {
            _ = delay.send((name.to_owned(), body.clone()));
            Some(Fault::Refuse(504))
        }
        9 if method == Method::GET && !name.is_empty() => Some(Fault::BreakOff),
        10 if method == Method::PUT => {
            full_until = Instant::now() + Duration::from_millis(dice.random_range(0..3000));
            None
        }
        _ => None,
    });
    succeed(&mut bucket.tool("standby", &standby, &[]));
    source.kill(2);
    sleep(Duration::from_secs(5));
    succeed(&mut bucket.with_access(source.command(&["restart", "--node", "2"])));
    sleep(Duration::from_secs(5));
    let record = payments.finish();
    succeed(&mut bucket.tool("backup", &source, &["--continuous", "--keep", "8days"]));
    bucket.contents.objects.lock().extend(late.try_iter());

    assert_no_gap(&bucket, &source);
    succeed(&mut bucket.tool("restore", &target, &[]));
    record.check(&target, 0);
    catch_up(&standby);
    standby.run(&["promote"]);
    record.check(&standby, 0);
}

#[test]
fn a_late_manifest_and_an_ignored_condition_cost_no_instant() {
    store_a_manifest_late(504);
}

/// A proxy answers so also if its connection breaks after the request has gone.
#[test]
fn a_manifest_that_got_503_may_still_be_stored() {
    store_a_manifest_late(503);
}

fn store_a_manifest_late(status: u16) {
    let ((bucket, source), (delay, late)) = (archived(1, &[]), channel());
    let mut delay = Some(delay);
    bucket.set_faults(move |method, name, body| {
        let delay = delay.take_if(|_| method == Method::PUT && name.starts_with("manifests"))?;
        _ = delay.send((name.to_owned(), body.clone()));
        Some(Fault::Refuse(status))
    });
    let late = late.recv().unwrap();
    // The next volume repeats the last rounds, so more than those must be at stake.
    sleep(Duration::from_secs(4));
    let time = lull();
    await_success(&mut check(&bucket, &source, time));
    let manifests = bucket.names("manifests");
    succeed(&mut bucket.tool("backup", &source, &["--continuous", "--keep", "8days"]));
    eventually("the volume has ended", || bucket.names("manifests") != manifests);
    bucket.contents.objects.lock().extend([late]);
    succeed(&mut check(&bucket, &source, time));
    assert_no_gap(&bucket, &source);
}

#[test]
fn a_volume_outlasts_any_number_of_refusals() {
    let (bucket, source) = archived(1, &[]);
    let manifests = bucket.names("manifests");
    for fault in [Fault::Refuse(429), Fault::SlowDown, Fault::Refuse(403)] {
        bucket.set_faults(move |method, name, _| {
            (method == Method::PUT && name.starts_with("manifests")).then_some(fault)
        });
        eventually("it fails", || source.run(&["status"]).contains("could not write"));
        bucket.heal();
        assert_no_gap(&bucket, &source);
    }
    assert_eq!(bucket.names("manifests"), manifests);
}

/// No listing of the bases gets to its end without a page that fails.
#[test]
fn a_listing_goes_on_from_the_page_that_failed() {
    let (bucket, source) = archived(1, &[]);
    let (early, mut pages) = (bucket.names("bases"), 0);
    *bucket.contents.page_size.lock() = Some(2);
    bucket.set_faults(move |method, name, _| {
        let is_page = method == Method::GET && name.is_empty();
        pages += u32::from(is_page);
        (is_page && pages % 3 == 0).then_some(Fault::SlowDown)
    });
    succeed(&mut bucket.tool("backup", &source, &["--continuous", "--keep", "10s"]));
    eventually("they are pruned", || bucket.names("bases").iter().all(|it| !early.contains(it)));
}

#[test]
fn a_label_whose_write_meets_a_conflict_is_written_again() {
    let (bucket, mut conflict) = (Bucket::start(), Some(Fault::Refuse(409)));
    bucket.set_faults(move |method, _, _| conflict.take_if(|_| method == Method::PUT));
    succeed(&mut bucket.tool("backup", &bucket.cluster(1, &[]), &["--continuous"]));
}

#[test]
fn a_clone_that_cannot_read_one_manifest_does_not_take_the_archive_over() {
    let (bucket, source) = archived(3, &[]);
    let start = || succeed(&mut bucket.with_access(source.start_command()));
    stop_and_snapshot(&source, "snapshot");
    let earlier = bucket.names("manifests");
    start();
    run(&source, "DELETE FROM cards WHERE id > 400");
    await_success(&mut check(&bucket, &source, lull()));
    source.run(&["stop"]);
    let manifests = bucket.names("manifests");
    // If it is lost, nothing contradicts one node. Its volumes alone do not count.
    for (status, error, nodes) in [(503, "could not read", 3), (404, "has another history", 2)] {
        let lost = manifests.iter().find(|it| !earlier.contains(it)).unwrap().clone();
        bucket.set_faults(move |_, name, _| (name == lost).then_some(Fault::Refuse(status)));
        put_snapshot_back(&source, "snapshot");
        // The samples that the last round has spooled would be stored as a volume of their own.
        (0..3)
            .for_each(|it| _ = std::fs::remove_dir_all(source.node_dir(it).join("archive-spool")));
        start();
        eventually("they refuse", || source.run(&["status"]).matches(error).count() >= nodes);
        assert!(nodes < 3 || bucket.names("manifests") == manifests);
        assert!(bucket.names("manifests").len() <= manifests.len() + 3 - nodes);
        source.run(&["stop"]);
    }
    bucket.heal();
    let target = bucket.cluster(1, &[]);
    // Both have started from the same disks, so the operator must say which is real.
    let refusal = crate::harness::fail(&mut bucket.tool("restore", &target, &[]));
    assert!(refusal.contains("may have a test cluster's commits"), "{refusal}");
    bucket.contents.objects.lock().retain(|name, _| !name.starts_with("rivals/"));
    succeed(&mut bucket.tool("restore", &target, &[]));
    assert_eq!(ask(&mut target.connect(0), COUNT), "400");
}

#[test]
fn a_restore_outlasts_throttling() {
    let (bucket, source) = archived(1, &[]);
    let (target, mut began) = (bucket.cluster(1, &[]), None);
    source.run(&["stop"]);
    bucket.set_faults(move |_, name, _| {
        let is_busy = name.starts_with("bases")
            && began.get_or_insert_with(Instant::now).elapsed() < Duration::from_secs(12);
        is_busy.then_some(Fault::Refuse(503))
    });
    succeed(&mut bucket.tool("restore", &target, &[]));
    assert_eq!(ask(&mut target.connect(0), COUNT), "500");
}

#[test]
fn a_large_segment_has_the_time_that_a_slow_link_needs() {
    let (bucket, source) = archived(1, &[]);
    bucket.set_faults(|_, _, body| {
        (body.len() > 500_000).then_some(Fault::Delay(Duration::from_secs(32)))
    });
    run(&source, "CREATE TABLE photos (bytes bytea)");
    let photo = Vec::<u8>::from_iter(rand::random_iter().take(900_000));
    source.connect(0).execute("INSERT INTO photos VALUES ($1)", &[&photo]).unwrap();
    assert_no_gap(&bucket, &source);
}

#[test]
fn bulk_writers_wait_for_a_store_that_they_outrun() {
    let (bucket, source) = archived(1, &["--", "--memory-limit", "400MB", "--no-splits"]);
    run(&source, "CREATE TABLE t AS SELECT generate_series(1, 1000) n, '' AS padding");
    bucket.set_faults(|method, name, _| {
        let is_segment = method == Method::PUT && name.starts_with("segments");
        is_segment.then_some(Fault::Delay(Duration::from_secs(15)))
    });
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for round in 100..220 {
                run(&source, &format!("UPDATE t SET padding = repeat('{round}', 700)"));
            }
        });
        eventually("it waits or ends", || {
            writer.is_finished() || source.metrics(0).contains("waited_for_archive")
        });
        run(&source, "SET lock_timeout = 3000; UPDATE t SET padding = '' WHERE n = 7");
        assert!(!writer.is_finished());
        bucket.heal();
    });
    assert_no_gap(&bucket, &source);
}

#[test]
fn small_writers_are_slowed_by_a_store_that_they_outrun() {
    let (bucket, source) = archived(1, &["--", "--memory-limit", "400MB", "--no-splits"]);
    run(
        &source,
        "CREATE TABLE t (n int PRIMARY KEY, padding text); INSERT INTO t SELECT generate_series(0, 7)",
    );
    bucket.set_faults(|method, name, _| {
        let is_segment = method == Method::PUT && name.starts_with("segments");
        is_segment.then_some(Fault::Delay(Duration::from_secs(15)))
    });
    std::thread::scope(|scope| {
        let writers = Vec::from_iter((0..8).map(|n| {
            let mut client = source.connect(0);
            scope.spawn(move || {
                for round in 100..700 {
                    let update =
                        format!("UPDATE t SET padding = repeat('{round}', 20000) WHERE n = {n}");
                    client.batch_execute(&update).unwrap();
                }
            })
        }));
        eventually("they wait or end", || {
            writers.iter().all(|it| it.is_finished())
                || source.metrics(0).contains("waited_for_archive")
        });
        bucket.heal();
    });
    assert_no_gap(&bucket, &source);
}

#[test]
fn pieces_that_arrive_after_their_volume_was_pruned_do_no_harm() {
    let (bucket, source) = archived(1, &[]);
    succeed(&mut bucket.tool("backup", &source, &["--continuous", "--keep", "10s"]));
    let early = bucket.contents.objects.lock().clone();
    let pieces = Vec::from_iter(early.iter().filter(|it| it.0.starts_with("segments")));
    let are_gone = || pieces.iter().all(|it| !bucket.contents.objects.lock().contains_key(it.0));
    eventually("they are pruned", || {
        are_gone() && bucket.names("manifests").iter().all(|it| !early.contains_key(it))
    });
    for kind in ["segments", "manifests"] {
        let late = early.clone().into_iter().filter(|it| it.0.starts_with(kind));
        bucket.contents.objects.lock().extend(late);
        succeed(&mut bucket.tool("restore", &source, &["--check"]));
        eventually("they are pruned again", are_gone);
    }
}

#[test]
fn a_full_store_is_pruned_even_after_a_restart() {
    prune_a_full_store(|_| ());
}

#[test]
fn a_full_store_is_pruned_even_after_dropped_records_and_a_restart() {
    prune_a_full_store(|source| {
        run(
            source,
            "CREATE TABLE t (n int PRIMARY KEY, padding text); SELECT create_reference_table('t')",
        );
        run(source, "INSERT INTO t VALUES (1, '')");
        // Each partition logs these, and each must have dropped some.
        for round in 100..300 {
            run(source, &format!("UPDATE t SET padding = repeat('{round}', 150000)"));
            sleep(Duration::from_millis(50));
        }
        assert!(source.metrics(0).contains("archive_backlog_dropped"));
    });
}

fn prune_a_full_store(meanwhile: impl FnOnce(&Cluster)) {
    let flags = [
        "--",
        "--memory-limit",
        "300MB",
        "--checkpoint-bytes",
        "1MB",
        "--max-archive-backlog",
        "0",
    ];
    let (bucket, source) = archived(1, &flags);
    let old = bucket.names("bases");
    succeed(&mut bucket.tool("backup", &source, &["--stop"]));
    succeed(&mut bucket.tool("backup", &source, &["--continuous"]));
    await_success(&mut check(&bucket, &source, SystemTime::now() + Duration::from_secs(12)));
    let contents = std::sync::Arc::downgrade(&bucket.contents);
    bucket.set_faults(move |method, _, _| {
        let is_full = contents.upgrade()?.objects.lock().contains_key(&old[0]);
        (is_full && method == Method::PUT).then_some(Fault::Refuse(507))
    });
    meanwhile(&source);
    source.run(&["stop"]);
    succeed(&mut bucket.with_access(source.start_command()));
    succeed(&mut bucket.tool("backup", &source, &["--continuous", "--keep", "10s"]));
    succeed(&mut bucket.tool("restore", &source, &["--check"]));
}
