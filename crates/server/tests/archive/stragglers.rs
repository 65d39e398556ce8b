//! One node that is slow, full or dead costs a standby none of the archive's commits.

use std::time::Duration;

use super::bucket::{Bucket, Fault};
use super::crossings::at_a_gap;
use super::{CARDS, COUNT, run};
use crate::harness::{Cluster, ask, eventually, fail, succeed};

pub fn start(bucket: &Bucket, standby: &Cluster, node: u16) {
    succeed(&mut bucket.with_access(standby.command(&["restart", "--node", &node.to_string()])));
}

pub fn has_crossed(standby: &Cluster, node: u16) -> bool {
    standby.messages(node).matches("standing by").count() >= 3
}

/// Returns the bucket, the odd node's way to it, and a standby whose other nodes have crossed a gap.
pub fn crossed_without(odd: u16, fault: Fault) -> (Bucket, Bucket, Cluster) {
    let ((bucket, standby), mirror) = (at_a_gap(), Bucket::start());
    mirror.mirror(&bucket, "bases", Some(fault));
    (0..3).for_each(|node| start(if node == odd { &mirror } else { &bucket }, &standby, node));
    eventually("the others have crossed", || {
        (0..3).all(|it| it == odd || has_crossed(&standby, it))
    });
    (bucket, mirror, standby)
}

#[test]
fn a_slow_node_keeps_no_other_at_a_gap() {
    let (_bucket, _mirror, standby) = crossed_without(2, Fault::Trickle);
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(1), COUNT), "400");
}

#[test]
fn a_slow_leader_follows_the_others_across_a_gap() {
    let (bucket, mirror, standby) = crossed_without(0, Fault::Refuse(503));
    mirror.mirror(&bucket, "bases", None);
    eventually("it has crossed too", || has_crossed(&standby, 0));
    standby.kill(2);
    standby.run(&["promote", "--without", "2"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

#[test]
fn a_node_that_restarts_as_it_loads_crosses_with_the_others() {
    let ((bucket, standby), mirror) = (at_a_gap(), Bucket::start());
    mirror.mirror(&bucket, "bases", Some(Fault::Refuse(503)));
    (1..3).for_each(|node| start(&mirror, &standby, node));
    start(&bucket, &standby, 0);
    eventually("it loads", || standby.messages(2).matches("loading a restore").count() > 1);
    standby.kill(2);
    start(&bucket, &standby, 2);
    mirror.mirror(&bucket, "bases", None);
    let switches = |node| standby.messages(node).matches("starting again, on the copy").count();
    eventually("all have crossed", || (0..3).all(|node| switches(node) > 0));
    assert_eq!(switches(0), 1);
}

/// As it does if the rows beyond the gap do not fit in its memory.
#[test]
fn a_node_whose_load_fails_keeps_no_other_at_a_gap() {
    for odd in [0, 2] {
        let (_bucket, _mirror, standby) = crossed_without(odd, Fault::Refuse(404));
        standby.run(&["promote"]);
        assert_eq!(ask(&mut standby.connect(1), COUNT), "400");
    }
}

#[test]
fn a_promotion_without_a_node_gives_up_no_commit_unless_it_is_told_to() {
    for (flags, cards) in [(&[][..], "400"), (&["--before-gap"], "500")] {
        let (bucket, standby) = at_a_gap();
        if !flags.is_empty() {
            bucket.set_faults(|_, name, _| name.starts_with("bases").then_some(Fault::Trickle));
        }
        (0..2).for_each(|node| start(&bucket, &standby, node));
        standby.run(&[&["promote", "--without", "2"], flags].concat());
        assert_eq!(ask(&mut standby.connect(0), COUNT), cards);
    }
}

#[test]
fn a_promotion_waits_for_a_slow_node_only_if_it_cannot_be_spared() {
    let (bucket, mirror) = (Bucket::start(), Bucket::start());
    let (source, standby) = (bucket.cluster(1, &[]), bucket.cluster(3, &[]));
    run(&source, CARDS);
    succeed(&mut bucket.tool("backup", &source, &["--continuous"]));
    succeed(&mut bucket.tool("standby", &standby, &[]));
    standby.kill(1);
    run(&source, "UPDATE cards SET holder = md5(id::text); DELETE FROM cards WHERE id > 400");
    super::bad_stores::assert_no_gap(&bucket, &source);
    source.run(&["stop"]);
    mirror.mirror(&bucket, "segments", Some(Fault::Trickle));
    start(&mirror, &standby, 1);
    let said = fail(&mut standby.command(&["promote", "--without", "2", "--timeout", "25"]));
    assert!(said.contains("ran out of time"), "{said}");
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

/// The others have no room for all that they may not apply yet.
#[test]
fn a_promotion_waits_for_nodes_that_a_silent_one_holds_back() {
    let (bucket, mirror) = (Bucket::start(), Bucket::start());
    let source = bucket.cluster(1, &[]);
    let standby = bucket.cluster(3, &["--", "--memory-limit", "256MiB"]);
    run(&source, "CREATE TABLE t AS SELECT generate_series(1, 1000) n, '' AS padding");
    succeed(&mut bucket.tool("backup", &source, &["--continuous"]));
    succeed(&mut bucket.tool("standby", &standby, &[]));
    standby.run(&["stop"]);
    for round in 10..40 {
        run(&source, &format!("UPDATE t SET padding = repeat('{round}', 1500)"));
    }
    super::bad_stores::assert_no_gap(&bucket, &source);
    source.run(&["stop"]);
    mirror.mirror(&bucket, "segments", Some(Fault::Delay(Duration::from_hours(1))));
    start(&mirror, &standby, 2);
    (0..2).for_each(|node| start(&bucket, &standby, node));
    standby.run(&["promote", "--timeout", "600"]);
    assert_eq!(ask(&mut standby.connect(0), "SELECT min(left(padding, 2)) FROM t"), "39");
}
