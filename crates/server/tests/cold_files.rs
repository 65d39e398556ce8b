//! The files of cold rows on real disks: lost, damaged, and deleted once they are no longer needed.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use crate::harness::{Cluster, ask, eventually, succeed};
use crate::limits::bad_disks;

const ROWS: u32 = 300;
const SUM: &str = "SELECT count(*) || ' ' || sum(n) FROM t";

/// One partition, on two of three nodes. It returns once the rows have been flushed.
fn with_cold_table() -> (Cluster, String) {
    let flags = ["--partitions", "1", "--", "--no-splits", "--cold-rows", "tiny"];
    let cluster = Cluster::start_with(3, &flags);
    let rows = format!("SELECT i, 2 * i FROM generate_series(1, {ROWS}) i");
    let sql = format!("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t {rows}");
    cluster.connect(0).batch_execute(&sql).unwrap();
    holders(&cluster);
    (cluster, format!("{ROWS} {}", ROWS * (ROWS + 1)))
}

fn directory(cluster: &Cluster, node: u16) -> PathBuf {
    cluster.node_dir(node).join("log/cold/0")
}

/// Any may be deleted as it is read.
fn files(cluster: &Cluster, node: u16) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = fs::read_dir(directory(cluster, node)).into_iter().flatten().flatten();
    entries.filter_map(|it| Some((it.file_name().into(), fs::read(it.path()).ok()?))).collect()
}

fn count(cluster: &Cluster, event: &str) -> u64 {
    (0..3).map(|node| count_on(cluster, node, event)).sum()
}

fn count_on(cluster: &Cluster, node: u16, name: &str) -> u64 {
    let metrics = cluster.metrics(node);
    let lines = metrics.lines().filter(|line| line.contains(name) && !line.starts_with('#'));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

/// Waits for a whole cluster in which two nodes have the same files.
fn holders(cluster: &Cluster) -> [u16; 2] {
    let mut pair = None;
    eventually("two nodes have the same files", || {
        let all = [0, 1, 2].map(|node| files(cluster, node));
        let agree =
            |&[a, b]: &[u16; 2]| all[a as usize].len() > 2 && all[a as usize] == all[b as usize];
        pair = [[0, 1], [0, 2], [1, 2]].into_iter().find(agree);
        pair.is_some() && count(cluster, "cold_rows_flushed") + count(cluster, "epoch_stocked") > 0
    });
    cluster.wait();
    pair.unwrap()
}

#[test]
fn rows_in_files_outlast_every_disk_and_leave_with_their_table() {
    let (cluster, sum) = with_cold_table();
    for node in 0..3 {
        cluster.kill(node);
        fs::remove_dir_all(cluster.node_dir(node).join("log")).unwrap();
        cluster.restart(node);
        cluster.wait();
    }
    assert_eq!(ask(&mut cluster.connect(0), SUM), sum);
    let pair = holders(&cluster);
    cluster.connect(0).batch_execute("DROP TABLE t").unwrap();
    eventually("the files are gone", || pair.iter().all(|&it| files(&cluster, it).is_empty()));
}

#[test]
fn damaged_files_are_repaired_and_lost_ones_give_an_error() {
    let (cluster, sum) = with_cold_table();
    let pair = holders(&cluster);
    let sound = files(&cluster, pair[0]);
    let damage = |node: u16| {
        for (rank, (name, bytes)) in sound.iter().enumerate() {
            let (path, mut bytes) = (directory(&cluster, node).join(name), bytes.clone());
            bytes[0] ^= 1;
            match rank % 3 {
                0 => fs::write(path, bytes).unwrap(),
                1 => fs::write(path, &bytes[..bytes.len() / 2]).unwrap(),
                _ => fs::remove_file(path).unwrap(),
            }
        }
    };
    let restore = |node: u16| {
        sound.iter().for_each(|(name, bytes)| {
            fs::write(directory(&cluster, node).join(name), bytes).unwrap()
        })
    };
    // Only the primary reads, and it may be either.
    for node in pair {
        damage(node);
        assert_eq!(ask(&mut cluster.connect(0), SUM), sum);
        restore(node);
    }
    assert!(count(&cluster, "file_damaged") >= sound.len() as u64);

    pair.into_iter().for_each(damage);
    for sql in [SUM, "SELECT n FROM t WHERE id = 1", "INSERT INTO t VALUES (1, 0)"] {
        let error = cluster.connect(0).batch_execute(sql).unwrap_err();
        assert_eq!(error.code().unwrap().code(), "58030", "{sql}: {error:?}");
    }
    restore(pair[1]);
    assert_eq!(ask(&mut cluster.connect(0), SUM), sum);
}

#[test]
fn files_that_are_damaged_while_their_node_is_down_are_mended_before_the_cluster_is_whole() {
    let (cluster, sum) = with_cold_table();
    let [first, second] = holders(&cluster);
    cluster.kill(first);
    for (name, mut bytes) in files(&cluster, first) {
        bytes[0] ^= 1;
        fs::write(directory(&cluster, first).join(name), bytes).unwrap();
    }
    cluster.restart(first);
    cluster.wait();
    cluster.kill(second);
    fs::remove_dir_all(cluster.node_dir(second).join("log")).unwrap();
    cluster.restart(second);
    assert_eq!(ask(&mut cluster.connect(0), SUM), sum);
}

#[test]
fn a_disk_that_files_have_filled_refuses_new_rows_and_loses_none() {
    const SIZE: u64 = 256 << 20;
    let cluster = Cluster::unstarted();
    let on_small_disk = bad_disks(&cluster);
    fs::write(cluster.dir().join("size"), SIZE.to_string()).unwrap();
    let flags = ["--nodes", "1", "--partitions", "4", "--", "--cold-rows", "real", "--no-splits"];
    succeed(on_small_disk(cluster.start_command()).args(flags));
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, noise bytea)").unwrap();
    let noise = "SELECT string_agg(sha512((id * 64 + n)::text::bytea), '' ORDER BY n) FROM generate_series(1, 64) n";
    let insert = |first: u32| {
        format!("INSERT INTO t SELECT id, ({noise}) FROM generate_series({first}, {first} + 99) id")
    };
    let (mut rows, mut refusals) = (0, 0);
    // Flushes and merges that are under way make room for a while.
    while refusals < 20 {
        match client.batch_execute(&insert(rows)) {
            Ok(()) => (rows, refusals) = (rows + 100, 0),
            Err(error) => {
                assert_eq!(error.code().unwrap().code(), "53100", "{error:?}");
                refusals += 1;
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
        }
    }
    let stored = count_on(&cluster, 0, "shardline_cold_file_bytes");
    assert!((SIZE / 4..SIZE).contains(&stored), "{stored} bytes in files");
    assert!(count_on(&cluster, 0, "shardline_row_bytes") < stored / 4, "flushes failed first");

    cluster.kill(0);
    succeed(&mut on_small_disk(cluster.command(&["start"])));
    let mut client = cluster.connect(0);
    client.batch_execute("UPDATE t SET noise = noise WHERE id < 50").unwrap();
    let sound = format!("SELECT count(*) FROM t WHERE noise = ({noise})");
    assert_eq!(ask(&mut client, &sound), rows.to_string());
    client.batch_execute("TRUNCATE t").unwrap();
    eventually("there is room", || client.batch_execute(&insert(0)).is_ok());
}
