//! An encrypted node that each release was running when it was killed, with a backlog in files for its archive.

use std::fs;
use std::os::unix::fs::MetadataExt;

use shardline_wal::{Log, Route};

use super::{FIRST_WITH_FILES, answer, last_version, tar, unpack, write_key};
use crate::harness::{Cluster, ask, eventually, shardline, succeed};

/// A copy would go on as a new cluster, with no archive. So this records that the log was last used here.
fn pass_for_the_original(cluster: &Cluster) {
    let log = cluster.node_dir(0).join("log").canonicalize().unwrap();
    Log::open(&log, Route::PageCache, |_| {}).unwrap();
    let (inode, port) = (log.metadata().unwrap().ino(), cluster.sql_port(0) + 2000);
    let place = format!("{log:?} {inode} 0\n\"\"\n127.0.0.1:{port}\n");
    fs::write(cluster.node_dir(0).join("place"), place).unwrap();
}

#[test]
fn each_releases_backlog_reaches_its_archive() {
    for version in FIRST_WITH_FILES..=last_version() {
        let (name, source) = (format!("outage-{version}"), Cluster::unstarted());
        let archive = source.dir().join("archive");
        unpack(&name, "cluster", source.dir());
        unpack(&name, "archive", &archive);
        let record = succeed(tar(&name).args(["--to-stdout", "instant"]));
        let [round, lsn, time] = Vec::from_iter(record.trim().split('|'))[..] else {
            panic!("{record}")
        };
        let restore = |target: &Cluster| {
            let mut restore = shardline();
            restore.args(["restore", &target.sql_address(0), "--as-of", time, "--from"]);
            restore.arg(&archive);
            restore
        };
        let target = Cluster::start_with(1, &["--partitions", "3"]);
        let has_instant = || restore(&target).arg("--check").output().unwrap().status.success();
        assert!(!has_instant(), "the archive lacks nothing");

        pass_for_the_original(&source);
        // The node looks for its archive in its working directory.
        let key = write_key(&source, &name, "key");
        succeed(
            source.start_command().args(["--", "--key-file"]).arg(key).current_dir(source.dir()),
        );
        eventually("the archive has caught up", has_instant);
        succeed(&mut restore(&target));
        assert_eq!(answer(&target, "SELECT round FROM rounds"), round);

        // The node had been restored itself, so its LSNs have a jump.
        assert_eq!(answer(&source, &format!("SELECT shardline_lsn_time('{lsn}') = '{time}'")), "t");

        // It is still the same cluster, so its permission to expire holds.
        let config =
            format!("host=127.0.0.1 port={} user=shardline dbname=yard", source.sql_port(0));
        let yard = &mut postgres::Client::connect(&config, postgres::NoTls).unwrap();
        assert_eq!(ask(yard, "INSERT INTO allowed VALUES ('2000-01-01')"), "");
        eventually("the row expires", || ask(yard, "SELECT count(*) FROM allowed") == "0");
    }
}
