//! A promotion at a gap gets the commits beyond it if it can, and does not wait long if it cannot.

use std::sync::mpsc::channel;
use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};

use super::bucket::{Bucket, Fault};
use super::promotions::post;
use super::standby::with_cards;
use super::{CARDS, COUNT, gauge, run};
use crate::harness::{Cluster, ask, eventually, succeed};

/// The standby has 500 cards, and 400 are left beyond the gap.
pub fn at_a_gap() -> (Bucket, Cluster) {
    let bucket = Bucket::start();
    let (source, standby) = (bucket.cluster(1, &[]), bucket.cluster(3, &[]));
    run(&source, CARDS);
    succeed(&mut bucket.tool("backup", &source, &["--continuous"]));
    succeed(&mut bucket.tool("standby", &standby, &[]));
    standby.run(&["stop"]);
    make_gap(&bucket, &source, 400);
    source.run(&["stop"]);
    (bucket, standby)
}

/// So many cards are left beyond it.
pub fn make_gap(bucket: &Bucket, source: &Cluster, cards: usize) {
    succeed(&mut bucket.tool("backup", source, &["--stop"]));
    eventually("it no longer ships", || gauge(source, 0, "failing").is_none());
    run(source, &format!("DELETE FROM cards WHERE id > {cards}"));
    sleep(Duration::from_secs(2));
    succeed(&mut bucket.tool("backup", source, &["--continuous"]));
}

fn start(bucket: &Bucket, standby: &Cluster) {
    succeed(&mut bucket.with_access(standby.start_command()));
    eventually("the gap shows", || {
        (0..3).all(|node| standby.metrics(node).contains("shardline_standby_failing 1"))
    });
}

#[test]
fn a_promotion_outlasts_a_load_that_is_cut_short() {
    let (bucket, standby) = at_a_gap();
    bucket.set_faults(|_, name, _| {
        name.starts_with("bases").then_some(Fault::Delay(Duration::from_millis(700)))
    });
    start(&bucket, &standby);
    std::thread::scope(|scope| {
        scope.spawn(|| standby.run(&["promote"]));
        eventually("it loads", || standby.messages(2).matches("loading a restore").count() > 1);
        assert!(post(&standby, 2, "restore", json!("discard")));
    });
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

#[test]
fn a_promotion_at_a_gap_gives_up_on_a_store_that_fails() {
    for is_silent in [false, true] {
        let (bucket, standby) = at_a_gap();
        let (fail, has_failed) = channel::<()>();
        // Until then the bases are slow, so that no crossing can end.
        bucket.set_faults(move |_, name, _| {
            let has_failed =
                has_failed.try_recv() == Err(std::sync::mpsc::TryRecvError::Disconnected);
            match (has_failed, name.starts_with("bases")) {
                (true, _) if is_silent => Some(Fault::Delay(Duration::from_secs(500))),
                (true, true) => Some(Fault::Refuse(503)),
                (false, true) => Some(Fault::Delay(Duration::from_secs(2))),
                (_, false) => None,
            }
        });
        start(&bucket, &standby);
        drop(fail);
        let said = standby.run(&["promote", "--timeout", "90"]);
        assert!(said.contains("may have later commits"), "{said}");
        assert_eq!(ask(&mut standby.connect(0), COUNT), "500");
    }
}

/// The nodes have yet to see the gap as the command begins.
#[test]
fn a_gap_that_comes_to_light_during_a_promotion_is_crossed() {
    let (bucket, standby) = at_a_gap();
    bucket.set_faults(|_, _, _| Some(Fault::Refuse(403)));
    start(&bucket, &standby);
    bucket.set_faults(|_, name, _| {
        name.starts_with("bases").then_some(Fault::Delay(Duration::from_secs(1)))
    });
    let said = standby.run(&["promote"]);
    assert!(!said.contains("may have later commits"), "{said}");
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

#[test]
fn a_slow_store_is_not_taken_for_a_silent_one() {
    let (bucket, standby) = at_a_gap();
    bucket.set_faults(|_, _, _| Some(Fault::Delay(Duration::from_millis(1500))));
    start(&bucket, &standby);
    let knows = || {
        let status: Value = serde_json::from_str(&standby.run(&["status", "--json"])).unwrap();
        status["standby"]["node-0"]["standby"]["beyond_gap"].is_object()
    };
    eventually("it knows of the later commits", knows);
    // So that no crossing can begin.
    (1..3).for_each(|node| standby.kill(node));
    for _ in 0..20 {
        sleep(Duration::from_millis(700));
        assert!(knows());
    }
}

/// One step takes at least five requests in turn.
#[test]
fn a_promotion_waits_for_a_store_that_is_slow_but_sending() {
    let bucket = Bucket::start();
    let (source, standby) = (bucket.cluster(1, &[]), bucket.cluster(1, &[]));
    run(&source, CARDS);
    succeed(&mut bucket.tool("backup", &source, &["--continuous"]));
    succeed(&mut bucket.tool("standby", &standby, &[]));
    standby.run(&["stop"]);
    run(&source, "DELETE FROM cards WHERE id > 400");
    super::bad_stores::assert_no_gap(&bucket, &source);
    source.run(&["stop"]);
    bucket.set_faults(|_, name, _| {
        (!name.is_empty()).then_some(Fault::Delay(Duration::from_secs(2)))
    });
    succeed(&mut bucket.with_access(standby.start_command()));
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

/// The first node is given an empty bucket.
#[test]
fn a_node_that_cannot_read_the_archive_does_not_keep_the_others_at_a_gap() {
    let ((bucket, standby), other) = (at_a_gap(), Bucket::start());
    succeed(&mut other.with_access(standby.command(&["restart", "--node", "0"])));
    start(&bucket, &standby);
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(1), COUNT), "400");
}

#[test]
fn a_node_that_fetches_too_slowly_does_not_stop_the_others() {
    let (bucket, mirror) = (Bucket::start(), Bucket::start());
    let source = bucket.cluster(1, &[]);
    let standby = bucket.cluster(3, &["--", "--memory-limit", "256MiB"]);
    run(&source, "CREATE TABLE t AS SELECT generate_series(1, 1000) n, '' AS padding");
    succeed(&mut bucket.tool("backup", &source, &["--continuous"]));
    succeed(&mut bucket.tool("standby", &standby, &[]));
    // That node has a slow way to the same objects, and meets no error.
    mirror.mirror(&bucket, "segments", Some(Fault::Delay(Duration::from_secs(25))));
    standby.kill(2);
    succeed(&mut mirror.with_access(standby.command(&["restart", "--node", "2"])));
    for round in 10..40 {
        run(&source, &format!("UPDATE t SET padding = repeat('{round}', 1500)"));
    }
    let written = json!(shardline_archive::Moment::now()).as_i64();
    eventually("the others have it all", || {
        let status: Value = serde_json::from_str(&standby.run(&["status", "--json"])).unwrap();
        let fetched = |node| status["standby"][node]["standby"]["fetched"]["time"].as_i64();
        fetched("node-0").min(fetched("node-1")) > written
    });
}

/// As if another command had reached it a moment sooner.
#[test]
fn no_node_is_given_a_decision_that_the_first_does_not_take() {
    let (_source, standby) = with_cards(3);
    std::fs::create_dir_all(standby.node_dir(0).join("promotion/in-the-way")).unwrap();
    crate::harness::fail(&mut standby.command(&["promote", "--timeout", "30"]));
    let status: Value = serde_json::from_str(&standby.run(&["status", "--json"])).unwrap();
    for node in ["node-1", "node-2"] {
        assert!(status["standby"][node]["standby"].is_object(), "{status}");
    }
    std::fs::remove_dir_all(standby.node_dir(0).join("promotion")).unwrap();
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "500");
}

/// A named pipe stands for a mount that hangs, which reports no error.
#[test]
fn a_promotion_gives_up_on_a_silent_store_when_too_few_nodes_have_crossed() {
    let (source, standby) = with_cards(3);
    (0..2).for_each(|node| standby.kill(node));
    super::stop_archiving(&source, 1);
    run(&source, "DELETE FROM cards WHERE id > 400");
    sleep(Duration::from_secs(2));
    succeed(&mut super::archive(&source));
    eventually("one has crossed", || standby.messages(2).matches("standing by").count() == 2);
    source.run(&["stop"]);
    let [pipe, label] = ["pipe", "label"].map(|it| super::place(&source).join(it));
    succeed(std::process::Command::new("mkfifo").arg(&pipe));
    std::fs::rename(pipe, label).unwrap();
    (0..2).for_each(|node| standby.restart(node));
    let said = standby.run(&["promote", "--timeout", "90"]);
    assert!(said.contains("may have later commits"), "{said}");
    assert_eq!(ask(&mut standby.connect(0), COUNT), "500");
}

#[test]
fn a_promotion_names_a_node_that_dies_as_it_restarts_on_a_copy_that_needs_it() {
    let ((bucket, standby), mirror) = (at_a_gap(), Bucket::start());
    mirror.mirror(&bucket, "bases", Some(Fault::Refuse(503)));
    (0..2).for_each(|node| super::stragglers::start(&mirror, &standby, node));
    let began = std::time::Instant::now();
    let said = std::thread::scope(|scope| {
        let mut command = standby.command(&["promote", "--without", "2", "--timeout", "120"]);
        let command = scope.spawn(move || crate::harness::fail(&mut command));
        // It will restart into a directory that it cannot claim.
        std::fs::write(standby.node_dir(1).join("name"), other_name()).unwrap();
        mirror.mirror(&bucket, "", None);
        command.join().unwrap()
    });
    assert!(said.contains("name it with --without"), "{said}");
    assert!(began.elapsed() < Duration::from_secs(120), "it waited until its timeout");
}

fn other_name() -> String {
    format!("other\n{}\n", shardline_replication::NodeId::named("other"))
}
