//! No row of a later cluster version reaches a release, or a cluster, that does not know it.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use shardline_archive::Moment;
use shardline_client::feed::{Consumer, Event};
use shardline_replication::{ClusterVersion, Release};

use crate::harness::{Cluster, PROGRAM, ask, eventually, fail, succeed};
use crate::{older_release, previous_release, restart};

const SUM: &str = "SELECT sum(n) FROM t";
const FLAGS: &[&str] = &["--partitions", "6"];

fn tool(program: &Path, verb: &str, cluster: &Cluster, source: &Cluster) -> Command {
    let (mut command, flag) =
        (Command::new(program), if verb == "backup" { "--to" } else { "--from" });
    command.args([verb, &cluster.sql_address(0), "--timeout", "120", flag]);
    command.arg(source.dir().join("archive"));
    command
}

/// A cluster and its standby, both of the previous release.
fn followed() -> (Cluster, Cluster) {
    let old = &previous_release();
    let (source, standby) = (Cluster::start_by(old, 2, FLAGS), Cluster::start_by(old, 3, FLAGS));
    source.connect(0).batch_execute("CREATE TABLE t AS SELECT 1 n").unwrap();
    succeed(tool(old, "backup", &source, &source).arg("--continuous"));
    succeed(&mut tool(old, "standby", &standby, &source));
    (source, standby)
}

fn switch(cluster: &Cluster, nodes: &[u16], program: &Path) {
    for &node in nodes {
        cluster.kill(node);
        restart(cluster, node, program);
    }
}

fn upgrade(source: &Cluster) {
    source.run(&["stop"]);
    source.run(&["start"]);
}

fn status(cluster: &Cluster) -> Value {
    serde_json::from_str(&cluster.run(&["status", "--json"])).unwrap()
}

fn assert_at(cluster: &Cluster, version: ClusterVersion, sum: &str) {
    cluster.wait();
    for (answer, node) in status(cluster)["answers"].as_array().unwrap().iter().zip(0..) {
        assert_eq!(answer["version"], version.0);
        assert_eq!(ask(&mut cluster.connect(node), SUM), sum);
    }
}

/// Returns an instant after it, which these nodes have fetched.
fn insert(source: &Cluster, n: u32, standby: &Cluster, nodes: &[u16]) -> String {
    source.connect(0).batch_execute(&format!("INSERT INTO t VALUES ({n})")).unwrap();
    let time = Moment::now().plus(Duration::from_millis(300));
    for node in nodes {
        eventually("it has fetched that", || {
            let report = &status(standby)["standby"][format!("node-{node}")]["standby"];
            let fetched = serde_json::from_value::<Moment>(report["fetched"]["time"].clone());
            // An instant in the last round before a finalizing counts as after it.
            fetched.is_ok_and(|it| it > time.plus(Duration::from_secs(2)))
        });
    }
    time.to_string()
}

fn await_refusals(standby: &Cluster, count: usize) {
    eventually("the old nodes say why they have stopped", || {
        let status = standby.run(&["status"]);
        status.lines().filter(|it| it.contains("was written by a later release")).count() == count
    });
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_restored_or_promoted_cluster_has_the_version_of_its_instant() {
    let (old, new, own) = (&previous_release(), Path::new(PROGRAM), Release::default());
    let (source, standby) = followed();
    upgrade(&source);
    let before = insert(&source, 10, &standby, &[0, 1, 2]);
    succeed(tool(old, "restore", &source, &source).arg("--check"));
    switch(&standby, &[0], new);
    source.run(&["finalize"]);
    let after = insert(&source, 100, &standby, &[0]);
    await_refusals(&standby, 2);
    let refusal = fail(tool(old, "restore", &source, &source).arg("--check"));
    assert!(refusal.contains("was written by a later release"), "{refusal}");
    let refusal = fail(&mut tool(new, "restore", &Cluster::start_by(old, 1, FLAGS), &source));
    assert!(refusal.contains("was written by a later release"), "{refusal}");

    for (time, version, sum) in [(before, own.oldest, "11"), (after, own.latest, "111")] {
        let target = Cluster::start_with(2, FLAGS);
        let said = succeed(tool(new, "restore", &target, &source).args(["--as-of", &time]));
        assert_eq!(said.contains("cluster finalize"), version < own.latest, "{said}");
        assert_at(&target, version, sum);
    }

    standby.kill(0);
    let refusal = fail(&mut standby.command_by(old, &["restart", "--node", "0"]));
    assert!(refusal.contains("too old"), "{refusal}");
    restart(&standby, 0, new);
    switch(&standby, &[1, 2], new);
    insert(&source, 1000, &standby, &[0, 1, 2]);
    let refusal = fail(&mut standby.command(&["finalize"]));
    assert!(refusal.contains("a standby is not finalized"), "{refusal}");
    // That command knows of no versions.
    succeed(&mut standby.command_by(old, &["promote"]));
    assert_at(&standby, own.latest, "1111");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_standby_that_needs_its_old_nodes_is_promoted_as_of_before_the_finalizing() {
    let (source, standby) = followed();
    upgrade(&source);
    switch(&standby, &[2], Path::new(PROGRAM));
    insert(&source, 10, &standby, &[0, 1, 2]);
    source.run(&["finalize"]);
    insert(&source, 100, &standby, &[2]);
    await_refusals(&standby, 2);
    let said = standby.run(&["promote"]);
    assert!(said.contains("may have later commits"), "{said}");
    assert_at(&standby, Release::default().oldest, "11");
    switch(&standby, &[2], &previous_release());
    assert_at(&standby, Release::default().oldest, "11");
}

/// Its nodes run the previous release, but for the `upgraded`.
fn at_a_gap(upgraded: &[u16]) -> (Cluster, Cluster) {
    let (old, (source, standby)) = (&previous_release(), followed());
    standby.run(&["stop"]);
    succeed(tool(old, "backup", &source, &source).arg("--stop"));
    eventually("no node ships", || {
        (0..2).all(|it| !source.metrics(it).contains("\nshardline_archive_failing"))
    });
    source.connect(0).batch_execute("INSERT INTO t VALUES (10)").unwrap();
    // Or the records might still be in memory.
    std::thread::sleep(Duration::from_secs(2));
    succeed(tool(old, "backup", &source, &source).arg("--continuous"));
    for node in 0..3 {
        restart(&standby, node, if upgraded.contains(&node) { Path::new(PROGRAM) } else { old });
    }
    (source, standby)
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_standby_of_both_releases_crosses_a_gap() {
    for upgraded in [&[2][..], &[1, 2], &[0, 1]] {
        let (_source, standby) = at_a_gap(upgraded);
        standby.run(&["promote"]);
        assert_eq!(ask(&mut standby.connect(1), SUM), "11");
    }
}

#[test]
#[ignore = "run by make test-upgrade"]
fn an_unfinalized_heirs_slot_skips_nothing_for_a_position_of_its_original() {
    for old in &[older_release(), previous_release()] {
        let source = Cluster::start_by(old, 1, FLAGS);
        let slot = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')";
        for sql in ["CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t", slot] {
            source.connect(0).batch_execute(sql).unwrap();
        }
        succeed(tool(old, "backup", &source, &source).arg("--continuous"));
        let heir = Cluster::start_with(1, FLAGS);
        succeed(&mut tool(PROGRAM.as_ref(), "restore", &heir, &source));
        for cluster in [&source, &heir].repeat(3) {
            cluster.connect(0).batch_execute("INSERT INTO t VALUES (1)").unwrap();
        }
        let foreign = next_end(&source, 0, false).unwrap();
        let first = next_end(&heir, foreign, false).unwrap();
        for from in [0, foreign] {
            assert_eq!(next_end(&heir, from, false).unwrap(), first);
        }
        assert_eq!(next_end(&heir, 0, true).unwrap(), first);
        let second = next_end(&heir, first, false).unwrap();
        assert!(next_end(&heir, second, false).unwrap() > second);
    }
}

/// Of the slot's first transaction after a position.
fn next_end(cluster: &Cluster, position: u64, acknowledges: bool) -> anyhow::Result<u64> {
    let free = "SELECT active FROM pg_replication_slots";
    eventually("the slot is free", || ask(&mut cluster.connect(0), free) == "f");
    shardline_archive::block_on(async {
        let address = cluster.sql_address(0);
        let mut consumer = Consumer::connect(&address, "shardline", "shardline").await?;
        consumer.start("s", "p", position).await?;
        loop {
            if let Event::Transaction(it) = consumer.next().await? {
                consumer.acknowledge(if acknowledges { it.end } else { 0 }).await?;
                return Ok(it.end);
            }
        }
    })
}
