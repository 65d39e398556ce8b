//! The files of cold rows on real disks: lost, damaged, and deleted once they are no longer needed.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use crate::harness::{Cluster, ask, eventually};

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
    let metrics = String::from_iter((0..3).map(|node| cluster.metrics(node)));
    let lines = metrics.lines().filter(|line| line.contains(event));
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
