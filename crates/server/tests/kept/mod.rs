//! What each release has stored opens whole in this one. The files are in `tests/kept`, with the
//! SQL that made them and the answers that they must give.

mod conflicts;
mod flaws;
mod outages;
mod refusals;
mod releases;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use postgres::SimpleQueryMessage;
use shardline_replication::ClusterVersion;

use crate::harness::{Cluster, eventually, shardline, succeed};

/// The first cluster version that has encrypted logs and backups, and files beside the log.
const FIRST_WITH_FILES: u16 = 6;

fn kept(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/kept").join(name)
}

/// That of the last release. Raising the cluster version makes this ask for the one before.
fn last_version() -> u16 {
    let releases = fs::read_to_string(kept("releases")).unwrap();
    let versions = releases.lines().map(|it| it.split_once(' ').unwrap().0.parse().unwrap());
    versions.fold(ClusterVersion::LATEST.0 - 1, u16::max)
}

fn tar(archive: &str) -> Command {
    let mut tar = Command::new("tar");
    tar.arg("-xJf").arg(kept(&format!("archives/{archive}.tar.xz")));
    tar
}

/// Puts the contents of one of an archive's directories into another.
fn unpack(archive: &str, member: &str, dir: &Path) {
    fs::create_dir_all(dir).unwrap();
    succeed(tar(archive).arg("--strip-components=1").arg("-C").arg(dir).arg(member));
}

fn write_key(cluster: &Cluster, archive: &str, member: &str) -> PathBuf {
    let file = cluster.dir().join("key");
    fs::write(&file, succeed(tar(archive).args(["--to-stdout", member]))).unwrap();
    file
}

fn restore(cluster: &Cluster, backup: &Path) {
    succeed(shardline().args(["restore", &cluster.sql_address(0), "--from"]).arg(backup));
}

/// The first value of each row, or else the error's code.
fn answer(cluster: &Cluster, sql: &str) -> String {
    let first = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
        _ => None,
    };
    let mut answer = String::new();
    // A block loses its locks if a partition moves, as some do after a start.
    eventually("the transaction ends", || {
        answer = match cluster.connect(0).simple_query(sql) {
            Ok(messages) => Vec::from_iter(messages.iter().filter_map(first)).join(" "),
            Err(error) => error.code().unwrap().code().into(),
        };
        answer != "40001"
    });
    answer
}
