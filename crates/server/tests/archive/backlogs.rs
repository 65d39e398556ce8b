//! Records that wait for the archive are not dropped within its limits.

use super::{archive, await_success, check, files, gauge, lull, place, restore, run, start};
use crate::harness::{Cluster, ask, eventually, succeed};

fn archived(nodes: u16, partitions: &str, memory: &str) -> Cluster {
    let flags = ["--memory-limit", memory, "--checkpoint-bytes", "64KiB", "--no-splits"];
    let source =
        Cluster::start_with(nodes, &[&["--partitions", partitions, "--"], &flags[..]].concat());
    run(&source, "CREATE TABLE t (n int PRIMARY KEY, padding text)");
    run(&source, "INSERT INTO t SELECT generate_series(1, 1000)");
    succeed(&mut archive(&source));
    source
}

fn assert_no_gap(source: &Cluster) {
    await_success(&mut check(source, lull()));
    // The refusal lists what the archive has.
    let has = crate::harness::fail(&mut check(source, std::time::UNIX_EPOCH));
    assert!(has.contains("it has the instants from") && !has.contains(", and from"), "{has}");
}

#[test]
fn one_large_update_leaves_no_gap() {
    let source = archived(1, "4", "1200MB");
    // Over a sixteenth of the memory, and then over a shard's share of that. Only an empty node has room for the first.
    for width in [78_000, 40_000] {
        run(&source, &format!("UPDATE t SET padding = repeat('x', {width})"));
    }
    assert_no_gap(&source);
}

#[test]
fn a_long_backlog_outlives_moves_and_a_power_cut() {
    let source = archived(3, "1", "600MB");
    let away = source.dir().join("away");
    std::fs::rename(place(&source), &away).unwrap();
    eventually("it fails", || (0..3).any(|node| gauge(&source, node, "failing") == Some(1)));
    for round in 0..8 {
        run(&source, &format!("UPDATE t SET padding = repeat('{round}', 1000)"));
    }
    for node in ["0", "1", "2"] {
        for verb in ["drain", "stop", "restart"] {
            source.run(&[verb, "--node", node]);
        }
        source.wait();
    }
    source.run(&["stop"]);
    super::faults::put_back(&away, &source);
    succeed(&mut source.start_command());
    assert_no_gap(&source);
}

/// The log has far more records than the node kept, since no checkpoint has trimmed it.
#[test]
fn a_nearly_full_node_restarts_within_its_memory_during_an_outage() {
    let flags = ["--memory-limit", "400MiB", "--checkpoint-bytes", "4GiB", "--no-splits"];
    let source = Cluster::start_with(1, &[&["--partitions", "4", "--"], &flags[..]].concat());
    run(&source, "CREATE TABLE t (n serial PRIMARY KEY, padding text)");
    while source.memory_mib(0, "VmRSS") < 330 {
        run(
            &source,
            "INSERT INTO t (padding) SELECT repeat('x', 2000) FROM generate_series(1, 500)",
        );
    }
    succeed(&mut archive(&source));
    std::fs::rename(place(&source), source.dir().join("away")).unwrap();
    eventually("it is away", || gauge(&source, 0, "lag_seconds") > Some(3));
    for round in 100..220 {
        run(&source, &format!("UPDATE t SET padding = repeat('{round}', 666) WHERE n <= 500"));
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    source.kill(0);
    source.restart(0);
    source.wait();
    let peak = source.memory_mib(0, "VmHWM");
    assert!(peak <= 400, "{peak} MiB");
}

/// It writes a fifth of the memory.
#[test]
fn an_outage_leaves_no_gap_while_the_records_have_room() {
    let source = archived(1, "4", "400MB");
    let away = source.dir().join("away");
    std::fs::rename(place(&source), &away).unwrap();
    eventually("it is away", || gauge(&source, 0, "lag_seconds") > Some(3));
    for round in 10..50 {
        run(&source, &format!("UPDATE t SET padding = repeat('{round}', 1000)"));
    }
    lull();
    super::faults::put_back(&away, &source);
    assert_no_gap(&source);
}

/// It writes more than a node may keep in memory.
#[test]
fn a_long_outage_with_a_lost_disk_and_a_power_cut_leaves_no_gap() {
    let (source, target) = (archived(3, "3", "300MB"), start(1));
    let away = source.dir().join("away");
    std::fs::rename(place(&source), &away).unwrap();
    let write = |rounds: std::ops::Range<u32>| {
        for round in rounds {
            run(&source, &format!("UPDATE t SET padding = repeat('{round}', 1500)"));
        }
    };
    write(100..140);
    let during = lull();
    source.kill(2);
    std::fs::remove_dir_all(source.node_dir(2)).unwrap();
    source.restart(2);
    source.wait();
    write(140..160);
    (0..3).for_each(|node| source.kill(node));
    succeed(&mut source.start_command());
    write(160..180);
    assert!(gauge(&source, 0, "backlog_disk_bytes") > Some(0));
    super::faults::put_back(&away, &source);
    run(&source, "CHECKPOINT");
    assert!((0..3).all(|node| files(&source.node_dir(node).join("log/cold")).is_empty()));
    assert_no_gap(&source);
    succeed(&mut restore(&source, &target, during));
    assert_eq!(ask(&mut target.connect(0), "SELECT DISTINCT left(padding, 3) FROM t"), "139");
}

#[test]
fn a_disk_that_fills_in_an_outage_gives_up_its_backlog_and_the_gap_shows() {
    let (source, on_disk) =
        (archived(1, "2", "300MB"), |it: &_| gauge(it, 0, "backlog_disk_bytes"));
    source.kill(0);
    succeed(&mut crate::limits::bad_disks(&source)(source.command(&["start"])));
    let (away, size) = (source.dir().join("away"), source.dir().join("size"));
    std::fs::rename(place(&source), &away).unwrap();
    run(&source, "UPDATE t SET padding = repeat('x', 3000)");
    eventually("it has spilled", || on_disk(&source) > Some(0));
    std::fs::write(&size, (20 << 20).to_string()).unwrap();
    eventually("it has dropped that", || on_disk(&source) == Some(0));
    std::fs::remove_file(size).unwrap();
    super::faults::put_back(&away, &source);
    eventually("the gap shows", || gauge(&source, 0, "gaps") == Some(1));
    await_success(&mut check(&source, lull()));
}

fn take_store_away(source: &Cluster, nodes: u16) -> std::path::PathBuf {
    let away = source.dir().join("away");
    std::fs::rename(place(source), &away).unwrap();
    eventually("it is away", || (0..nodes).all(|it| gauge(source, it, "lag_seconds") > Some(3)));
    away
}

fn log_bytes(source: &Cluster) -> u64 {
    let all = files(&source.node_dir(0).join("log"));
    all.iter().filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum()
}

/// The memory has room for all the records, and the disk for under half of them.
#[test]
fn an_outage_does_not_fill_a_disk_that_is_smaller_than_the_memory() {
    const SIZE: u64 = 160 << 20;
    let flags = ["--memory-limit", "4GiB", "--max-archive-backlog", "1MiB"];
    let source = Cluster::start_with(1, &[&["--partitions", "8", "--"], &flags[..]].concat());
    source.kill(0);
    std::fs::write(source.dir().join("size"), SIZE.to_string()).unwrap();
    succeed(&mut crate::limits::bad_disks(&source)(source.command(&["start"])));
    run(&source, "CREATE TABLE t AS SELECT generate_series(1, 100) AS n, '' AS padding");
    succeed(&mut archive(&source));
    let (away, client) = (take_store_away(&source, 1), &mut source.connect(0));
    for round in 100..260 {
        assert_eq!(ask(client, &format!("UPDATE t SET padding = repeat('{round}', 7000)")), "");
        assert!(log_bytes(&source) < SIZE, "the disk is full after round {round}");
    }
    super::faults::put_back(&away, &source);
    eventually("it can be restored again", || {
        check(&source, lull()).output().unwrap().status.success()
    });
}

/// The disk has four and a half times the rows.
#[test]
fn a_short_outage_leaves_no_gap_on_a_tight_disk() {
    let source = Cluster::start_with(1, &["--partitions", "8", "--", "--memory-limit", "4GiB"]);
    source.kill(0);
    std::fs::write(source.dir().join("size"), (400 << 20).to_string()).unwrap();
    succeed(&mut crate::limits::bad_disks(&source)(source.command(&["start"])));
    run(&source, "CREATE TABLE t (n int PRIMARY KEY, padding text)");
    for n in 0..8 {
        run(
            &source,
            &format!(
                "INSERT INTO t SELECT {n}000 + n, repeat('x', 10000) FROM generate_series(0, 999) n"
            ),
        );
    }
    succeed(&mut archive(&source));
    let (away, client) = (take_store_away(&source, 1), &mut source.connect(0));
    for round in 0..300 {
        let update = format!("UPDATE t SET padding = repeat('{}', 10000) WHERE n < 10", round % 10);
        assert_eq!(ask(client, &update), "");
    }
    super::faults::put_back(&away, &source);
    assert_no_gap(&source);
}

/// Stores and deletes rows of 3 MB, one at a time.
fn pass_large_rows(source: &Cluster, count: u32) {
    let client = &mut source.connect(0);
    for n in 2000..2000 + count {
        let insert = format!("INSERT INTO t VALUES ({n}, repeat('x', 3000000))");
        eventually("it fits", || ask(client, &insert).is_empty());
        eventually("it goes", || ask(client, &format!("DELETE FROM t WHERE n = {n}")).is_empty());
    }
}

#[test]
fn large_rows_from_an_outage_are_shipped_within_the_memory_limit() {
    let source = archived(1, "128", "400MiB");
    let away = take_store_away(&source, 1);
    pass_large_rows(&source, 150);
    super::faults::put_back(&away, &source);
    assert_no_gap(&source);
    let peak = source.memory_mib(0, "VmHWM");
    assert!(peak <= 400, "{peak} MiB");
}

#[test]
fn the_backup_replicas_of_quiet_partitions_free_what_has_been_spilled() {
    let source = archived(2, "256", "400MiB");
    let away = take_store_away(&source, 2);
    pass_large_rows(&source, 200);
    for node in 0..2 {
        assert!(!source.messages(node).contains("dropping some"), "{}", source.messages(node));
    }
    super::faults::put_back(&away, &source);
    assert_no_gap(&source);
}
