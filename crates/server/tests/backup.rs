//! `shardline backup` and `shardline restore`, between real clusters.

mod faulty_definitions;
mod printed_definitions;
mod restorable;
mod room;
mod several_databases;

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use postgres::SimpleQueryMessage;
use postgres::error::SqlState;
use rustix::process::Signal;

use crate::harness::{Cluster, eventually, fail, shardline, succeed};

fn backup(cluster: &Cluster, dir: &Path) -> Command {
    let mut command = shardline();
    command.args(["backup", &cluster.sql_address(0), "--to"]).arg(dir);
    command
}

fn restore(cluster: &Cluster, dir: &Path) -> Command {
    let mut command = shardline();
    command.args(["restore", &cluster.sql_address(0), "--from"]).arg(dir);
    command
}

/// The rows as psql would print them.
fn ask(cluster: &Cluster, sql: &str) -> String {
    let mut lines = Vec::new();
    for message in cluster.connect(0).simple_query(sql).unwrap() {
        if let SimpleQueryMessage::Row(row) = message {
            lines.push(
                Vec::from_iter((0..row.len()).map(|i| row.get(i).unwrap_or("NULL"))).join("|"),
            );
        }
    }
    lines.join("\n")
}

#[test]
fn a_backup_under_load_restores_into_another_size_with_the_books_right() {
    let source = Cluster::start(3);
    let kestrel = |cluster: &Cluster, words: &[&str]| {
        let mut command = shardline();
        command.arg("bench").args(words).args([&cluster.sql_address(0), "--riders", "20000"]);
        command
    };
    let entries =
        |cluster| ask(cluster, "SELECT count(*) FROM wallet_entries").parse::<u64>().unwrap();
    succeed(&mut kestrel(&source, &["--seconds", "0"]));
    let mut load = kestrel(&source, &["--skip-load", "--seconds", "300", "--clients", "16"]);
    let mut load = load.stderr(Stdio::null()).spawn().unwrap();
    eventually("payments flow", || entries(&source) > 1000);

    let dir = source.dir().join("backup");
    let before = entries(&source);
    let saved = backup(&source, &dir).output().unwrap();
    let after = entries(&source);
    load.kill().unwrap();
    load.wait().unwrap();
    assert!(saved.status.success(), "{saved:?}");

    let target = Cluster::start_with(2, &["--partitions", "7"]);
    succeed(&mut restore(&target, &dir));
    assert!(before < after && (before..=after).contains(&entries(&target)));
    succeed(&mut kestrel(&target, &["check"]));
    let run = succeed(&mut kestrel(&target, &["--skip-load", "--seconds", "1", "--clients", "4"]));
    assert!(run.contains(r#""failed":0,"books":"right""#), "{run}");
}

#[test]
fn every_kind_of_object_and_value_comes_back() {
    let source = Cluster::start(1);
    source.connect(0).batch_execute(include_str!("backup/everything.sql")).unwrap();
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    let target = Cluster::start_with(1, &["--partitions", "5"]);
    succeed(&mut restore(&target, &dir));

    let again = target.dir().join("backup");
    succeed(&mut backup(&target, &again));
    let schema = |dir: &Path| {
        let mut manifest: serde_json::Value =
            serde_json::from_slice(&fs::read(dir.join("manifest.json")).unwrap()).unwrap();
        [manifest["before"].take(), manifest["tables"].take(), manifest["after"].take()]
    };
    assert_eq!(schema(&dir), schema(&again));
    for line in include_str!("backup/probes.sql").lines().filter(|line| !line.starts_with("--")) {
        match line.strip_prefix("/* fails */") {
            None => assert_eq!(ask(&source, line), ask(&target, line), "{line}"),
            Some(sql) => {
                let code = |cluster: &Cluster| {
                    cluster.connect(0).batch_execute(sql).unwrap_err().code().cloned()
                };
                assert_eq!(code(&source), code(&target), "{sql}");
            }
        }
    }
}

#[test]
fn a_backup_whose_node_freezes_goes_on_through_another() {
    let cluster = Cluster::start(3);
    cluster.wait();
    ask(&cluster, "CREATE TABLE t (n int PRIMARY KEY)");
    // This keeps the backup from ending before the node is frozen.
    let mut writer = cluster.connect(1);
    writer.batch_execute("BEGIN; INSERT INTO t VALUES (1)").unwrap();
    let dir = cluster.dir().join("backup");
    let mut saving = backup(&cluster, &dir).arg(cluster.sql_address(1)).spawn().unwrap();
    eventually("the backup has begun", || dir.exists());
    cluster.signal(0, Signal::STOP);
    drop(writer);

    eventually("the backup ends", || saving.try_wait().unwrap().is_some());
    assert!(saving.wait().unwrap().success());
    cluster.signal(0, Signal::CONT);
    succeed(restore(&cluster, &dir).arg("--check"));
}

#[test]
fn passwords_and_grants_come_back_though_the_new_cluster_has_another_password() {
    let source = Cluster::start(1);
    ask(
        &source,
        "CREATE TABLE vault (n int PRIMARY KEY); INSERT INTO vault VALUES (7);
         CREATE FUNCTION peek() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT n FROM vault';
         CREATE FUNCTION closed() RETURNS int LANGUAGE sql AS 'SELECT 1';
         REVOKE ALL ON FUNCTION peek, closed FROM PUBLIC;
         CREATE ROLE gates; GRANT EXECUTE ON FUNCTION peek TO gates;
         CREATE ROLE gate LOGIN PASSWORD 'turnstile'; GRANT gates TO gate;
         ALTER ROLE shardline PASSWORD 'old'",
    );
    let dir = source.dir().join("backup");
    succeed(backup(&source, &dir).env("PGPASSWORD", "old"));
    let target = Cluster::start(1);
    ask(&target, "ALTER ROLE shardline PASSWORD 'new'");
    succeed(restore(&target, &dir).env("PGPASSWORD", "new"));

    let log_in = |login: &str| {
        let config = format!("host=127.0.0.1 port={} dbname=shardline {login}", target.sql_port(0));
        postgres::Client::connect(&config, postgres::NoTls)
    };
    assert!(log_in("user=shardline password=old").is_ok());
    assert!(log_in("user=gate password=wrong").is_err());
    let mut gate = log_in("user=gate password=turnstile").unwrap();
    assert_eq!(gate.query_one("SELECT peek()", &[]).unwrap().get::<_, i32>(0), 7);
    for sql in ["SELECT * FROM vault", "SELECT closed()", "SELECT * FROM shardline_dump"] {
        let error = gate.batch_execute(sql).unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE), "{sql}");
    }
}

#[test]
fn a_damaged_backup_or_a_cluster_in_use_is_refused_before_anything_changes() {
    let cluster = Cluster::start(1);
    ask(&cluster, "CREATE TABLE a (n int PRIMARY KEY); CREATE TABLE b (n int PRIMARY KEY)");
    ask(&cluster, "INSERT INTO a VALUES (1); INSERT INTO b VALUES (2)");
    let dir = cluster.dir().join("backup");
    succeed(&mut backup(&cluster, &dir));
    assert!(fail(&mut restore(&cluster, &dir)).contains("already has tables"));

    ask(&cluster, "DROP TABLE a, b");
    fs::write(dir.join("table-1.copy"), "3\n").unwrap();
    assert!(
        fail(&mut restore(&cluster, &dir)).contains("table-1.copy does not match its checksum")
    );
    assert!(cluster.connect(0).batch_execute("SELECT * FROM a").is_err());

    fs::write(dir.join("table-1.copy"), "2\n").unwrap();
    succeed(&mut restore(&cluster, &dir));
    assert_eq!(ask(&cluster, "SELECT a.n, b.n FROM a, b"), "1|2");
}

#[test]
fn a_partitions_own_keys_stay_enabled_beside_its_parents_disabled_ones() {
    let source = Cluster::start(1);
    let setup = "
        CREATE TABLE zones (id int PRIMARY KEY);
        CREATE TABLE taps (zone int REFERENCES zones, exit int, id int) PARTITION BY LIST (zone);
        CREATE TABLE mid PARTITION OF taps (exit REFERENCES zones) DEFAULT PARTITION BY LIST (zone);
        CREATE TABLE leaf PARTITION OF mid (UNIQUE (id)) DEFAULT;
        CREATE TABLE refunds (tap int REFERENCES leaf (id));
        ALTER TABLE taps DISABLE TRIGGER ALL";
    source.connect(0).batch_execute(setup).unwrap();
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    let target = Cluster::start(1);
    succeed(&mut restore(&target, &dir));
    let mut client = target.connect(0);
    client
        .batch_execute("INSERT INTO taps VALUES (1, NULL, 1); INSERT INTO refunds VALUES (1)")
        .unwrap();
    for write in ["INSERT INTO taps VALUES (1, 1, 2)", "DELETE FROM taps"] {
        let error = client.batch_execute(write).expect_err(write);
        assert_eq!(error.code().unwrap().code(), "23503", "{write}");
    }
}

#[test]
fn rows_that_would_not_pass_their_constraints_again_come_back() {
    let source = Cluster::start(1);
    let setup = "
        CREATE TABLE chain (id int PRIMARY KEY, source regclass, sources regclass[]);
        CREATE FUNCTION is_next(int) RETURNS boolean LANGUAGE sql
            AS 'SELECT $1 = 1 + (SELECT count(*) FROM chain)';
        ALTER TABLE chain ADD CHECK (is_next(id));
        INSERT INTO chain SELECT i, 'chain', '{chain}' FROM generate_series(1, 20) i;
        CREATE TABLE past (at timestamptz CHECK (at <= now()), id int REFERENCES chain);
        INSERT INTO past VALUES (now(), 1);
        CREATE TABLE orphans (id int REFERENCES chain);
        ALTER TABLE orphans DISABLE TRIGGER ALL;
        INSERT INTO orphans VALUES (99);
        ALTER TABLE orphans ENABLE TRIGGER ALL;
        CREATE DOMAIN recent AS timestamptz CHECK (VALUE >= now());  CREATE DOMAIN small AS int;
        CREATE TABLE stale (at recent, n small);  INSERT INTO stale VALUES (now(), 0);
        CREATE MATERIALIZED VIEW inverses AS SELECT 1 / n FROM stale WHERE n > 5 OR at IS NULL;
        INSERT INTO stale VALUES (NULL, 0), (NULL, 9);
        ALTER DOMAIN small ADD CHECK (VALUE < 5) NOT VALID";
    source.connect(0).batch_execute(setup).unwrap();
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    let target = Cluster::start(1);
    let restored = restore(&target, &dir).output().unwrap();
    assert!(restored.status.success(), "{restored:?}");
    for name in ["orphans_id_fkey", "recent_check on recent"] {
        assert!(String::from_utf8_lossy(&restored.stderr).contains(name), "{restored:?}");
    }

    assert_eq!(ask(&target, "SELECT count(*) FROM inverses"), "0");
    let rows = "SELECT count(*), source, sources FROM chain GROUP BY 2, 3";
    assert_eq!(ask(&target, rows), "20|chain|{chain}");
    let invalid = "SELECT conname FROM pg_constraint WHERE NOT convalidated ORDER BY 1";
    assert_eq!(ask(&target, invalid), "chain_id_check\norphans_id_fkey\nrecent_check\nsmall_check");
}

#[test]
fn foreign_keys_act_in_the_same_order_after_a_restore() {
    let source = Cluster::start(1);
    let setup = "CREATE TABLE rider (id int PRIMARY KEY); CREATE TABLE card (rider int);
        CREATE TABLE trip (rider int) PARTITION BY LIST (rider); CREATE TABLE kept PARTITION OF trip DEFAULT;
        CREATE TABLE debt (rider int);
        ALTER TABLE debt ADD FOREIGN KEY (rider) REFERENCES rider ON DELETE CASCADE;
        ALTER TABLE trip ADD FOREIGN KEY (rider) REFERENCES rider ON DELETE CASCADE;
        ALTER TABLE kept ADD CONSTRAINT late FOREIGN KEY (rider) REFERENCES rider ON DELETE RESTRICT;
        ALTER TABLE card ADD FOREIGN KEY (rider) REFERENCES rider ON DELETE CASCADE;
        CREATE TABLE log (cards bigint);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO log SELECT count(*) FROM card; RETURN OLD; END';
        CREATE TRIGGER note BEFORE DELETE ON debt FOR EACH ROW EXECUTE FUNCTION note();
        INSERT INTO rider VALUES (1); INSERT INTO card VALUES (1);
        INSERT INTO trip VALUES (1); INSERT INTO debt VALUES (1)";
    source.connect(0).batch_execute(setup).unwrap();
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    let target = Cluster::start(1);
    succeed(&mut restore(&target, &dir));
    for cluster in [&source, &target] {
        assert_eq!(ask(cluster, "DELETE FROM rider; TABLE log"), "1");
    }
}

/// Keys that repeat, and nulls, in partitions that are read by ranges.
const LARGE_TABLES: &str = "
    CREATE TABLE taps (id int PRIMARY KEY, fare int);
    INSERT INTO taps SELECT g, 1 FROM generate_series(1, 30000) g;
    CREATE TABLE trips (gate text, id int, fare int, PRIMARY KEY (gate, id));
    INSERT INTO trips SELECT 'gate ''' || g % 3, g, 1 FROM generate_series(1, 12000) g;
    CREATE TABLE notes (gate int, fare int);
    SELECT create_distributed_table('notes', 'gate');
    INSERT INTO notes SELECT nullif(g % 50, 0), 1 FROM generate_series(1, 12000) g";

#[test]
fn a_backup_goes_on_with_its_snapshot_after_a_node_is_lost() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    cluster.wait();
    ask(&cluster, LARGE_TABLES);
    let dir = cluster.dir().join("backup");
    let mut saving = backup(&cluster, &dir);
    let saving = saving.args([1, 2].map(|it| cluster.sql_address(it))).stderr(Stdio::piped());
    let saving = saving.spawn().unwrap();
    eventually("it reads rows", || dir.join("table-0.copy").exists());
    cluster.kill(0);
    let change = "UPDATE taps SET fare = 2 WHERE id < 100";
    eventually("the others go on", || cluster.connect(1).batch_execute(change).is_ok());

    let saved = saving.wait_with_output().unwrap();
    let complaints = String::from_utf8_lossy(&saved.stderr);
    assert!(saved.status.success() && !complaints.contains("Starting again"), "{complaints}");
    let target = Cluster::start(1);
    succeed(&mut restore(&target, &dir));
    let sums = "SELECT sum(fare), count(DISTINCT id) FROM taps;
        SELECT sum(fare), count(DISTINCT id) FROM trips; SELECT sum(fare), count(gate) FROM notes";
    assert_eq!(ask(&target, sums), "30000|30000\n12000|12000\n12000|11760");
}

#[test]
fn an_exported_snapshot_lasts_until_its_transaction_ends() {
    let cluster = Cluster::start(2);
    ask(&cluster, "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1)");
    let (mut exporter, mut importer) = (cluster.connect(0), cluster.connect(1));
    let export = |client: &mut postgres::Client| {
        client.query_one("SELECT pg_export_snapshot()", &[]).map(|it| it.get::<_, String>(0))
    };
    exporter.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").unwrap();
    let name = export(&mut exporter).unwrap();
    assert_eq!(export(&mut exporter).unwrap(), name);
    ask(&cluster, "INSERT INTO t VALUES (2)");

    let import = format!("BEGIN; SET TRANSACTION SNAPSHOT '{name}'");
    importer.batch_execute(&import).unwrap();
    exporter.batch_execute("COMMIT").unwrap();
    assert_eq!(importer.query("TABLE t", &[]).unwrap().len(), 1);
    let late = cluster.connect(0).batch_execute(&import).unwrap_err();
    assert_eq!(late.code(), Some(&SqlState::INVALID_PARAMETER_VALUE));

    exporter.batch_execute("BEGIN; INSERT INTO t VALUES (3)").unwrap();
    assert_eq!(export(&mut exporter).unwrap_err().code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
}
