//! The databases of a backup belong together, and each can be restored alone.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::restorable::{connect, forge, small};
use super::{ask, backup, restore};
use crate::harness::{self, Cluster, fail, succeed};

fn cities() -> Cluster {
    let cluster = small();
    for city in ["lyon", "paris"] {
        ask(&cluster, &format!("CREATE DATABASE {city}"));
        harness::ask(
            &mut connect(&cluster, city),
            &format!("CREATE TABLE riders AS SELECT '{city}'"),
        );
    }
    cluster
}

fn back_up(cluster: &Cluster, name: &str) -> PathBuf {
    let dir = cluster.dir().join(name);
    succeed(&mut backup(cluster, &dir));
    dir
}

fn swap_in(from: &Path, to: &Path, database: &str) {
    fs::remove_dir_all(to.join(database)).unwrap();
    fs::rename(from.join(database), to.join(database)).unwrap();
}

#[test]
fn a_database_from_another_backup_is_noticed() {
    let (source, target) = (cities(), small());
    let [monday, tuesday, wednesday] =
        ["monday", "tuesday", "wednesday"].map(|it| back_up(&source, it));
    swap_in(&wednesday, &tuesday, "database-1");
    assert!(fail(restore(&target, &tuesday).arg("--check")).contains("another backup"));
    assert!(fail(&mut restore(&target, &tuesday)).contains("nothing was changed"));

    // Release 0.6 wrote no digests.
    let thursday = back_up(&source, "thursday");
    swap_in(&monday, &thursday, "database-0");
    forge(&thursday, "manifest.json", "database_sums", "ignored");
    assert!(fail(&mut restore(&target, &thursday)).contains("lyon is left empty"));
    assert_eq!(harness::ask(&mut connect(&target, "lyon"), "TABLE riders"), "42P01");
    assert_eq!(harness::ask(&mut connect(&target, "paris"), "TABLE riders"), "paris");
}

#[test]
fn sha256sum_checks_every_database() {
    let source = cities();
    let (dir, mut check) = (back_up(&source, "monday"), Command::new("sha256sum"));
    succeed(check.args(["--check", "SHA256SUMS"]).current_dir(&dir));
    fs::write(dir.join("database-1/table-0.copy"), "").unwrap();
    assert!(!check.output().unwrap().status.success());
}

#[test]
fn one_database_comes_back_alone_and_with_its_limits() {
    let source = cities();
    let limits = "CREATE USER gate;  ALTER DATABASE lyon SET shardline.max_size = '2MB';
        ALTER DATABASE lyon CONNECTION LIMIT 9;  REVOKE CONNECT ON DATABASE lyon FROM PUBLIC";
    ask(&source, limits);
    let (all, one) = (back_up(&source, "all"), source.dir().join("one"));
    succeed(backup(&source, &one).args(["--database", "lyon"]));
    let about =
        "SELECT setconfig, datconnlimit, has_database_privilege('public', 'lyon', 'CONNECT')
        FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase WHERE datname = 'lyon'";
    for dir in [&all, &one] {
        let target = small();
        ask(&target, "CREATE DATABASE lyon");
        succeed(restore(&target, dir).args(["--database", "lyon"]));
        assert_eq!(harness::ask(&mut connect(&target, "lyon"), "TABLE riders"), "lyon");
        let others = "SELECT datname FROM pg_database WHERE datname = 'paris'
            UNION ALL SELECT rolname FROM pg_roles WHERE rolname = 'gate'";
        assert_eq!(ask(&target, others), "");
        assert_eq!(ask(&target, about), ask(&source, about));
    }
    let check = fail(restore(&source, &all).args(["--check", "--database", "nice"]));
    assert!(check.contains("no database nice"), "{check}");
}

#[test]
fn one_database_is_refused_where_it_would_get_other_privileges() {
    let (source, target) = (cities(), small());
    harness::ask(&mut connect(&source, "lyon"), "CREATE ROLE gate; GRANT SELECT ON riders TO gate");
    let dir = source.dir().join("one");
    succeed(backup(&source, &dir).args(["--database", "lyon"]));
    ask(&target, "CREATE DATABASE lyon");
    let mut command = restore(&target, &dir);
    assert!(fail(command.args(["--database", "lyon"])).contains("gate, so nothing was changed"));
    let defaults = "CREATE ROLE gate; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO gate";
    harness::ask(&mut connect(&target, "lyon"), defaults);
    assert!(fail(&mut command).contains("not empty"));
}

#[test]
fn one_database_is_refused_without_its_owner_and_those_who_may_connect() {
    let (source, target) = (cities(), small());
    let setup = "CREATE ROLE boss;  CREATE ROLE \"Gate\";  ALTER DATABASE lyon OWNER TO boss;
        GRANT CONNECT ON DATABASE lyon TO \"Gate\"";
    ask(&source, setup);
    let dir = back_up(&source, "all");
    ask(&target, "CREATE DATABASE lyon");
    let mut command = restore(&target, &dir);
    let report = fail(command.args(["--database", "lyon"]));
    assert!(report.contains("\"Gate\", boss, so nothing was changed"), "{report}");
    ask(&target, "CREATE ROLE boss;  CREATE ROLE \"Gate\"");
    succeed(&mut command);
}
