//! A cluster that runs from snapshots of whole disks has its original's id and setting.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use shardline_wal::{Log, Route};

use super::{
    CARDS, COUNT, archive, await_success, check, files, gauge, lull, place, restore, run, start,
    stop_archiving, tool,
};
use crate::harness::{Cluster, ask, eventually, fail, succeed};

const NODES: u16 = 3;

fn copy_files(from: &Path, to: &Path) {
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}

pub fn stop_and_snapshot(cluster: &Cluster, name: &str) {
    cluster.run(&["stop"]);
    snapshot(cluster, name);
}

fn snapshot(cluster: &Cluster, name: &str) {
    let directories = (0..NODES).map(|node| cluster.node_dir(node));
    directories.for_each(|it| copy_files(&it.join("log"), &it.join(name)));
}

/// Each log's directory keeps its inode, and opening it makes the files originals. So no node can tell.
pub fn put_snapshot_back(cluster: &Cluster, name: &str) {
    for log in (0..NODES).map(|node| cluster.node_dir(node).join("log")) {
        files(&log).iter().for_each(|file| fs::remove_file(file).unwrap());
        copy_files(&log.with_file_name(name), &log);
        Log::open(&log, Route::PageCache, |_| {}).unwrap();
    }
}

fn start_from(cluster: &Cluster, name: &str) {
    put_snapshot_back(cluster, name);
    succeed(&mut cluster.start_command());
}

#[test]
fn a_clone_stores_nothing_in_its_originals_archive() {
    let source = start(NODES);
    run(&source, CARDS);
    succeed(&mut archive(&source));
    let shared = lull();
    await_success(&mut check(&source, lull()));
    stop_and_snapshot(&source, "snapshot");
    succeed(&mut source.start_command());
    run(&source, "DELETE FROM cards WHERE id > 400");
    await_success(&mut check(&source, lull()));
    stop_and_snapshot(&source, "original");
    let archived = files(&place(&source));

    start_from(&source, "snapshot");
    run(&source, "DELETE FROM cards WHERE id <= 50");
    let rivals = place(&source).join("rivals");
    eventually("every node refuses", || {
        let stored = files(&place(&source)).into_iter().filter(|it| !it.starts_with(&rivals));
        assert_eq!(Vec::from_iter(stored), archived);
        (0..NODES).all(|node| gauge(&source, node, "failing") == Some(1))
    });
    assert!(source.run(&["status"]).contains("has another history of this cluster"));
    stop_archiving(&source, NODES);
    succeed(tool("backup", &source, "--to", &source.dir().join("own")).arg("--continuous"));
    source.run(&["stop"]);

    // Both have started from the same disks, so only the operator knows which is real.
    let refusal = fail(tool("restore", &source, "--from", &place(&source)).arg("--check"));
    assert!(refusal.contains("may have a test cluster's commits"), "{refusal}");
    succeed(&mut check(&source, shared));
    fs::remove_dir_all(rivals).unwrap();
    start_from(&source, "original");
    run(&source, "DELETE FROM cards WHERE id > 300");
    let (time, target) = (lull(), start(1));
    await_success(&mut check(&source, time));
    succeed(&mut restore(&source, &target, time));
    assert_eq!(ask(&mut target.connect(0), COUNT), "300");
}

/// The original has run on through the snapshot, so it is surely the real one.
#[test]
fn a_clone_of_a_running_cluster_casts_no_doubt_on_its_archive() {
    let source = start(NODES);
    run(&source, CARDS);
    succeed(&mut archive(&source));
    await_success(&mut check(&source, lull()));
    (0..NODES).for_each(|node| source.signal(node, Signal::STOP));
    snapshot(&source, "snapshot");
    (0..NODES).for_each(|node| source.signal(node, Signal::CONT));
    eventually("it serves", || source.connect(0).batch_execute("DELETE FROM cards").is_ok());
    await_success(&mut check(&source, lull()));
    source.run(&["stop"]);
    start_from(&source, "snapshot");
    eventually("it is shut out", || source.run(&["status"]).contains("has another history"));
    succeed(tool("restore", &source, "--from", &place(&source)).arg("--check"));
}

/// As if both had started at the same moment, so that neither found the other's records.
#[test]
fn an_archive_with_two_histories_is_restored_only_to_before_they_part() {
    let (source, target) = (start(NODES), start(1));
    run(&source, CARDS);
    succeed(&mut archive(&source));
    let before = lull();
    await_success(&mut check(&source, lull()));
    stop_and_snapshot(&source, "snapshot");
    let [shared, both] = ["shared", "both"].map(|name| source.dir().join(name));
    fs::rename(place(&source), &shared).unwrap();

    let times = ["id > 400", "id <= 50"].map(|rows| {
        copy_files(&shared, &place(&source));
        start_from(&source, "snapshot");
        run(&source, &format!("DELETE FROM cards WHERE {rows}"));
        let time = lull();
        await_success(&mut check(&source, time));
        source.run(&["stop"]);
        copy_files(&place(&source), &both);
        fs::remove_dir_all(place(&source)).unwrap();
        time
    });
    fs::rename(both, place(&source)).unwrap();
    let latest = tool("restore", &target, "--from", &place(&source));
    for mut command in times.map(|time| restore(&source, &target, time)).into_iter().chain([latest])
    {
        let error = fail(&mut command);
        assert!(error.contains("has two histories after "), "{error}");
    }
    succeed(&mut restore(&source, &target, before));
    assert_eq!(ask(&mut target.connect(0), COUNT), "500");
}
