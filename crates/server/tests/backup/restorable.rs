//! A backup that succeeds restores, with the same answers, whatever any role has done.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use ring::digest::{SHA256, digest};

use super::{ask, backup, restore};
use crate::harness::{self, Cluster, fail, shardline, succeed};

pub(super) fn small() -> Cluster {
    Cluster::start_with(1, &["--partitions", "4"])
}

pub(super) fn connect(cluster: &Cluster, database: &str) -> postgres::Client {
    let url = format!("postgresql://shardline@{}/{database}", cluster.sql_address(0));
    postgres::Client::connect(&url, postgres::NoTls).unwrap()
}

/// Each case of the file has a database of its own. A line is a statement, or after `?` a question.
#[test]
fn awkward_schemas_come_back_with_the_same_answers() {
    let (source, target) = (small(), small());
    let cases = Vec::from_iter(include_str!("awkward.sql").split("\n\n").enumerate());
    let mut sessions = Vec::new();
    for (number, case) in &cases {
        ask(&source, &format!("CREATE DATABASE d{number}"));
        let mut client = connect(&source, &format!("d{number}"));
        for line in case.lines().filter(|line| !line.starts_with('?')) {
            let (sql, code) = line.split_once(" -- fails with ").unwrap_or((line, ""));
            let error = client.batch_execute(sql).err();
            assert_eq!(
                error.as_ref().map_or("", |it| it.code().unwrap().code()),
                code,
                "{sql}: {error:?}"
            );
        }
        sessions.push(client);
    }
    let shared = "COMMENT ON DATABASE d0 IS 'x';  CREATE ROLE gone;  CREATE USER gate;
        ALTER ROLE gate SET role = gone;  DROP ROLE gone;
        ALTER ROLE gate SET aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa.b = 1;
        ALTER ROLE shardline SET default_transaction_read_only = on";
    ask(&source, shared);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    succeed(&mut restore(&target, &dir));
    for (number, case) in &cases {
        for question in case.lines().filter_map(|line| line.strip_prefix('?')) {
            let [before, after] = [&source, &target].map(|cluster| {
                let mut client = connect(cluster, &format!("d{number}"));
                client.batch_execute("SET default_transaction_read_only = off").unwrap();
                harness::ask(&mut client, question)
            });
            let (question, wanted) = question.split_once(" -- ").unwrap();
            assert_eq!([&before, &after], [wanted; 2], "{question}");
        }
    }
}

#[test]
fn a_restored_trigger_keeps_its_author() {
    let (source, target) = (small(), small());
    let mut setup = "CREATE ROLE app; CREATE ROLE gone; CREATE ROLE member IN ROLE shardline;
        CREATE TABLE calls (way text);
        CREATE FUNCTION note(way text) RETURNS bool LANGUAGE sql
            AS 'INSERT INTO calls VALUES (way) RETURNING false';
        CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM note(TG_ARGV[0]); RETURN OLD; END';"
        .to_owned();
    let cases = [
        ("app", "WHEN (note('when')) EXECUTE FUNCTION take()"),
        ("app", "EXECUTE FUNCTION take('argument')"),
        ("gone", "EXECUTE FUNCTION take('gone')"),
        ("member", "EXECUTE FUNCTION take('member')"),
        ("shardline", "EXECUTE FUNCTION take('own')"),
    ];
    for (n, (role, action)) in cases.iter().enumerate() {
        setup += &format!(
            "CREATE TABLE p{n} (at date) PARTITION BY LIST (at);
            CREATE TABLE t{n} PARTITION OF p{n} DEFAULT; INSERT INTO t{n} VALUES ('2000-01-01');
            GRANT TRIGGER ON p{n}, t{n} TO {role}; SET ROLE {role};
            CREATE TRIGGER \"It's\" AFTER DELETE ON p{n} FOR EACH ROW {action};
            RESET ROLE; REVOKE TRIGGER ON p{n}, t{n} FROM app, gone;"
        );
    }
    ask(&source, &(setup + "DROP ROLE gone"));
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    succeed(&mut restore(&target, &dir));
    for n in 0..cases.len() {
        ask(&target, &format!("ALTER TABLE t{n} SET (ttl_expiration_expression = 'at')"));
    }
    let swept = "SELECT count(swept_at) FROM shardline_expiry";
    harness::eventually("all are swept", || ask(&target, swept) == (4 * cases.len()).to_string());
    assert_eq!(ask(&target, "SELECT string_agg(way, ' ' ORDER BY way) FROM calls"), "member own");
    let forged = "SET ROLE app; SELECT shardline_restore_author('p0', 'It''s', 'shardline')";
    assert_eq!(harness::ask(&mut target.connect(0), forged), "42501");
}

#[test]
fn a_databases_owner_cannot_have_the_tools_run_its_code() {
    let (source, target) = (small(), small());
    ask(&source, "CREATE USER app; CREATE DATABASE shop OWNER app");
    let traps = "SET ROLE app;  CREATE SEQUENCE s;  CREATE TABLE t (id int PRIMARY KEY);
        SELECT create_reference_table('t');
        CREATE FUNCTION shardline_dump_sequence(text) RETURNS text RETURN 'ALTER ROLE app SUPERUSER';
        CREATE FUNCTION setval(text, text, bool) RETURNS void LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE app SUPERUSER; END'";
    connect(&source, "shop").batch_execute(traps).unwrap();
    let (dir, settings) = (source.dir().join("backup"), "ALTER DATABASE shop SET role = app");
    ask(&source, settings);
    succeed(&mut backup(&source, &dir));
    succeed(&mut restore(&target, &dir));
    assert_eq!(ask(&target, "SELECT rolsuper FROM pg_roles WHERE rolname = 'app'"), "f");
}

#[test]
fn what_cannot_be_made_again_is_named_and_does_not_stop_the_rest() {
    let (source, target) = (small(), small());
    let setup = "CREATE TABLE wallets (id int PRIMARY KEY);  INSERT INTO wallets VALUES (1);
        CREATE ROLE gone;  CREATE FUNCTION stale() RETURNS int SET role = gone RETURN 1;  DROP ROLE gone";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    assert!(fail(&mut backup(&source, &dir)).contains("stale"));
    assert!(fail(restore(&target, &dir).arg("--check")).contains("stale"));
    assert!(fail(&mut restore(&target, &dir)).contains("stale"));
    assert_eq!(ask(&target, "TABLE wallets"), "1");
}

#[test]
fn the_rest_of_a_single_database_is_restored_too() {
    let (source, target) = (small(), small());
    let setup = "CREATE TABLE wallets AS SELECT 1 id;  CREATE ROLE gone;
        CREATE FUNCTION stale() RETURNS int SET role = gone RETURN 1;  DROP ROLE gone";
    connect(&source, "postgres").batch_execute(setup).unwrap();
    let dir = source.dir().join("backup");
    assert!(fail(backup(&source, &dir).args(["--database", "postgres"])).contains("stale"));
    assert!(fail(restore(&target, &dir).args(["--database", "postgres"])).contains("stale"));
    assert_eq!(harness::ask(&mut connect(&target, "postgres"), "TABLE wallets"), "1");
}

/// Changes a file of a backup, and its checksum with it.
pub(super) fn forge(dir: &Path, file: &str, old: &str, new: &str) {
    let sum = |text: &str| {
        let sum = digest(&SHA256, text.as_bytes());
        String::from_iter(sum.as_ref().iter().map(|byte| format!("{byte:02x}")))
    };
    let [text, sums] = [file, "SHA256SUMS"].map(|it| fs::read_to_string(dir.join(it)).unwrap());
    let forged = text.replace(old, new);
    fs::write(dir.join("SHA256SUMS"), sums.replace(&sum(&text), &sum(&forged))).unwrap();
    fs::write(dir.join(file), forged).unwrap();
}

#[test]
fn a_row_that_cannot_be_loaded_is_foreseen_and_takes_no_other_with_it() {
    let (source, target) = (small(), small());
    let setup = "CREATE TABLE t AS SELECT n, 'pg_class'::regclass r FROM generate_series(1, 100) n";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    forge(&dir, "table-0.copy", "77\tpg_class", "77\tmissing");
    assert!(fail(restore(&target, &dir).arg("--check")).contains("missing"));
    assert!(fail(&mut restore(&target, &dir)).contains("missing"));
    assert_eq!(ask(&target, "SELECT count(*) FROM t"), "99");
}

#[test]
fn a_check_that_its_rows_have_outlived_is_restored_as_not_valid() {
    let (source, target) = (small(), small());
    let setup = "CREATE TABLE t (at timestamptz CONSTRAINT fresh CHECK (at >= now())
        CONSTRAINT past CHECK (at < now() + interval '1 day'));  INSERT INTO t VALUES (now())";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    succeed(&mut restore(&target, &dir));
    let invalid = "SELECT string_agg(conname::text, ' ') FROM pg_constraint WHERE NOT convalidated";
    assert_eq!(ask(&target, invalid), "fresh");
}

#[test]
fn a_check_that_never_ends_does_not_hold_up_a_restore() {
    let (source, target) = (small(), small());
    let setup = "CREATE TABLE pause AS SELECT 0 n;
        CREATE FUNCTION f() RETURNS bool RETURN (SELECT pg_sleep(n)::text = '' FROM pause);
        CREATE TABLE t (n int CHECK (f()));  INSERT INTO t VALUES (1);  UPDATE pause SET n = 100000";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    succeed(&mut restore(&target, &dir));
    assert_eq!(ask(&target, "SELECT convalidated FROM pg_constraint WHERE contype = 'c'"), "f");
}

#[test]
fn a_routine_is_never_restored_without_its_owner() {
    let (source, target) = (small(), small());
    let setup = "CREATE ROLE app;  CREATE FUNCTION f() RETURNS int SECURITY DEFINER RETURN 1;
        ALTER FUNCTION f OWNER TO app";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    let manifest = std::fs::read_to_string(dir.join("manifest.json")).unwrap();
    let manifest = manifest.replace("OWNER TO app", "OWNER TO nobody");
    let sum = digest(&SHA256, manifest.as_bytes());
    let sum = String::from_iter(sum.as_ref().iter().map(|byte| format!("{byte:02x}")));
    std::fs::write(dir.join("manifest.json"), manifest).unwrap();
    std::fs::write(dir.join("SHA256SUMS"), format!("{sum}  manifest.json\n")).unwrap();
    assert!(fail(&mut restore(&target, &dir)).contains("would lose its owner"));
    assert_eq!(ask(&target, "SELECT count(*) FROM pg_proc WHERE proname = 'f'"), "0");
}

#[test]
fn a_restore_looks_into_every_database_before_it_changes_anything() {
    let (source, target) = (small(), small());
    ask(&source, "DROP DATABASE postgres; CREATE TABLE t ()");
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    for (object, definition) in [("TABLE it", "(id int)"), ("SEQUENCE it", ""), ("ROLE it", "")] {
        connect(&target, "postgres")
            .batch_execute(&format!("CREATE {object} {definition}"))
            .unwrap();
        assert!(fail(&mut restore(&target, &dir)).contains("nothing was changed"));
        connect(&target, "postgres").batch_execute(&format!("DROP {object}")).unwrap();
    }
    succeed(&mut restore(&target, &dir));
}

#[test]
fn only_a_flag_narrows_a_backup_to_one_database() {
    let (source, target) = (small(), small());
    ask(&source, "CREATE ROLE app; CREATE DATABASE shop OWNER app; CREATE TABLE t AS SELECT 7 n");
    let (all, one) = (source.dir().join("all"), source.dir().join("one"));
    succeed(backup(&source, &all).env("PGDATABASE", "shop"));
    succeed(restore(&target, &all).env("PGDATABASE", "shop"));
    assert_eq!(ask(&target, "TABLE t"), "7");
    connect(&source, "shop").batch_execute("CREATE TABLE u AS SELECT 8 n").unwrap();
    assert!(succeed(backup(&source, &one).args(["--database", "shop"])).contains("shop alone"));
    succeed(restore(&target, &one).args(["--database", "shop"]));
    assert_eq!(harness::ask(&mut connect(&target, "shop"), "TABLE u"), "8");
}

type Filter = Box<dyn Fn(&[u8]) -> bool + Send>;

/// Stands for a node that dies once it has committed the first statement with `marker`, before it answers.
fn dying_proxy(server: String, marker: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, has_died) = (listener.local_addr().unwrap(), Arc::new(AtomicBool::new(false)));
    let carry = |mut from: TcpStream, mut to: TcpStream, passes: Filter| {
        std::thread::spawn(move || {
            let mut bytes = vec![0; 1 << 16];
            while let Ok(count @ 1..) = from.read(&mut bytes)
                && passes(&bytes[..count])
                && to.write_all(&bytes[..count]).is_ok()
            {}
            _ = to.shutdown(Shutdown::Both);
        })
    };
    let has = |bytes: &[u8], text: &str| bytes.windows(text.len()).any(|it| it == text.as_bytes());
    std::thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            let (server, has_died) = (TcpStream::connect(&server).unwrap(), has_died.clone());
            let is_doomed = Arc::new(AtomicBool::new(false));
            let doom = is_doomed.clone();
            let ask = move |bytes: &[u8]| _ = doom.fetch_or(has(bytes, marker), SeqCst);
            let ends = (client.try_clone().unwrap(), server.try_clone().unwrap());
            carry(ends.0, ends.1, Box::new(move |bytes| (ask(bytes), true).1));
            let answer = move |bytes: &[u8]| {
                let is_commit = bytes.ends_with(b"Z\0\0\0\x05I") && has(bytes, "C\0\0\0");
                !(is_doomed.load(SeqCst) && is_commit && !has_died.swap(true, SeqCst))
            };
            carry(server, client, Box::new(answer));
        }
    });
    address.to_string()
}

#[test]
fn a_restore_survives_a_lost_reply() {
    let source = small();
    let setup = "CREATE TABLE p (id int PRIMARY KEY);  CREATE TABLE c (id int REFERENCES p);
        CREATE TABLE audit AS SELECT generate_series(1, 100) n";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    for marker in ["CREATE TABLE", "public.audit (", "FROM STDIN", "FOREIGN KEY", "ALTER ROLE"] {
        let target = small();
        let proxy = dying_proxy(target.sql_address(0), marker);
        succeed(shardline().args(["restore", &proxy, "--from"]).arg(&dir));
        assert_eq!(ask(&target, "SELECT count(*) FROM audit"), "100", "{marker}");
        assert_eq!(
            ask(&target, "SELECT count(*) FROM pg_namespace WHERE nspname ~ 'restore'"),
            "0"
        );
    }
}

#[test]
fn a_node_that_is_full_can_be_backed_up() {
    let cluster = Cluster::start_with(1, &["--partitions", "2", "--", "--memory-limit", "160MiB"]);
    let (mut client, mut rows) = (cluster.connect(0), 0);
    // Keys that are hidden, that many rows share, and that may be NULL.
    let tables = "CREATE TABLE a (n int, k text, padding text);
        CREATE TABLE b (n int, k text, padding text);  SELECT create_distributed_table('b', 'k')";
    client.batch_execute(tables).unwrap();
    let values = "SELECT $1::int + n, nullif(n % 3, 0) || chr(39), repeat('x', 1000) FROM generate_series(1, 250) n";
    let insert = format!("WITH first AS (INSERT INTO a {values}) INSERT INTO b {values}");
    while client.execute(&insert, &[&rows]).is_ok() {
        rows += 250;
    }
    let dir = cluster.dir().join("backup");
    succeed(&mut backup(&cluster, &dir));
    for file in ["table-0.copy", "table-1.copy"] {
        let saved = std::fs::read_to_string(dir.join(file)).unwrap();
        let numbers = saved.lines().map(|line| line.split('\t').next().unwrap().parse().unwrap());
        let mut numbers = Vec::<i32>::from_iter(numbers);
        numbers.sort();
        assert!(rows > 0 && numbers.into_iter().eq(1..=rows), "{file}");
    }
}

/// Runs `sql` in a database just before the first login to the database `shop`.
fn meddling_proxy(cluster: &Cluster, database: &str, sql: &'static str) -> String {
    proxy_that_meddles(cluster, database, vec![sql.into()])
}

/// Runs one of `changes` before each login to a database whose name begins with `shop`.
fn proxy_that_meddles(cluster: &Cluster, database: &str, changes: Vec<String>) -> String {
    let changes = changes.into_iter().map(|sql| ("database\0shop", sql));
    proxy_with_cues(cluster, database, changes.collect())
}

/// Runs each change in turn, just before the next message that contains its cue.
fn proxy_with_cues(
    cluster: &Cluster,
    database: &str,
    changes: Vec<(&'static str, String)>,
) -> String {
    let (listener, server) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.sql_address(0));
    let meddler =
        Arc::new(Mutex::new((connect(cluster, database), changes.into_iter().peekable())));
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            let server = TcpStream::connect(&server).unwrap();
            for ends in [[&client, &server], [&server, &client]] {
                let [mut from, mut to] = ends.map(|it| it.try_clone().unwrap());
                let (meddler, mut bytes) = (meddler.clone(), vec![0; 1 << 16]);
                std::thread::spawn(move || {
                    while let Ok(count @ 1..) = from.read(&mut bytes) {
                        let text = String::from_utf8_lossy(&bytes[..count]);
                        if let (meddler, changes) = &mut *meddler.lock().unwrap()
                            && let Some((_, sql)) = changes.next_if(|it| text.contains(it.0))
                        {
                            meddler.batch_execute(&sql).unwrap();
                        }
                        _ = to.write_all(&bytes[..count]);
                    }
                    _ = to.shutdown(Shutdown::Both);
                });
            }
        }
    });
    address.to_string()
}

#[test]
fn a_backup_has_an_owner_that_was_made_while_it_ran() {
    let (source, target) = (small(), small());
    ask(&source, "CREATE DATABASE shop");
    let tenant = "CREATE USER tenant; CREATE TABLE t AS SELECT 7 n; ALTER TABLE t OWNER TO tenant";
    let proxy = meddling_proxy(&source, "shop", tenant);
    let dir = source.dir().join("backup");
    succeed(shardline().args(["backup", &proxy, "--to"]).arg(&dir));
    succeed(&mut restore(&target, &dir));
    let question = "SELECT n || tableowner FROM t, pg_tables WHERE tablename = 't'";
    assert_eq!(harness::ask(&mut connect(&target, "shop"), question), "7tenant");
}

#[test]
fn a_backup_starts_again_if_a_database_goes_while_it_runs() {
    for (change, expected) in [
        ("ALTER DATABASE shop RENAME TO store", "postgres,shardline,store"),
        ("DROP DATABASE shop", "postgres,shardline"),
        ("ALTER DATABASE shop RENAME TO a; CREATE DATABASE shop", "a,postgres,shardline,shop"),
    ] {
        let (source, target) = (small(), small());
        ask(&source, "CREATE DATABASE shop");
        let (proxy, dir) = (meddling_proxy(&source, "postgres", change), source.dir().join("b"));
        succeed(shardline().args(["backup", &proxy, "--to"]).arg(&dir));
        succeed(&mut restore(&target, &dir));
        let names = "SELECT string_agg(datname, ',' ORDER BY datname) FROM pg_database";
        assert_eq!(ask(&target, names), expected);
    }
}

#[test]
fn databases_that_always_come_and_go_do_not_stop_a_backup() {
    let drop: fn(u32) -> String = |n| {
        format!(
            "DROP DATABASE shop{n}; CREATE DATABASE shop{0}; COMMENT ON DATABASE shop{0} IS 'new'",
            n + 1
        )
    };
    let rename: fn(u32) -> String = |n| format!("ALTER DATABASE shop{n} RENAME TO shop{}", n + 1);
    for (change, times, is_whole, expected) in [
        (drop, 99, true, "postgres,shardline,tills"),
        (rename, 3, true, "postgres,shardline,shop1,tills"),
        (rename, 99, false, "postgres,shardline,tills"),
    ] {
        let (source, target) = (small(), small());
        ask(&source, "CREATE DATABASE shop0; CREATE DATABASE tills");
        ask(&source, "ALTER DATABASE shop0 SET timezone = 'UTC'");
        harness::ask(&mut connect(&source, "tills"), "CREATE TABLE t AS SELECT 7 n");
        let proxy = proxy_that_meddles(&source, "postgres", (0..times).map(change).collect());
        let (mut saving, dir) = (shardline(), source.dir().join("backup"));
        saving.args(["backup", &proxy, "--to"]).arg(&dir);
        for command in [&mut saving, &mut restore(&target, &dir)] {
            match is_whole {
                true => _ = succeed(command),
                false => assert!(fail(command).contains("kept being renamed")),
            }
        }
        let names = "SELECT string_agg(datname, ',' ORDER BY datname) FROM pg_database";
        assert_eq!(ask(&target, names), expected);
        assert_eq!(harness::ask(&mut connect(&target, "tills"), "TABLE t"), "7");
    }
}

/// Restores a backup that was taken during `changes`, and says whose rows `shop` then has.
fn shop_after(changes: &[(&'static str, &str)]) -> String {
    let (source, target) = (small(), small());
    for name in ["shop", "tills"] {
        ask(&source, &format!("CREATE DATABASE {name}"));
        harness::ask(&mut connect(&source, name), &format!("CREATE TABLE t AS SELECT '{name}'"));
    }
    let changes = changes.iter().map(|&(cue, sql)| (cue, sql.into())).collect();
    let (proxy, dir) = (proxy_with_cues(&source, "postgres", changes), source.dir().join("b"));
    succeed(shardline().args(["backup", &proxy, "--to"]).arg(&dir));
    succeed(&mut restore(&target, &dir));
    harness::ask(&mut connect(&target, "shop"), "TABLE t")
}

const SHOP_LOGIN: &str = "database\0shop\0";

#[test]
fn databases_that_swap_names_and_swap_back_keep_their_rows() {
    let swap = "ALTER DATABASE shop RENAME TO old; ALTER DATABASE tills RENAME TO shop;
        ALTER DATABASE old RENAME TO tills";
    assert_eq!(shop_after(&[(SHOP_LOGIN, swap), ("shardline_dump", swap)]), "shop");
}

#[test]
fn a_backup_has_the_database_that_has_replaced_a_dropped_one() {
    let changes = [
        (SHOP_LOGIN, "ALTER DATABASE shop RENAME TO first; CREATE DATABASE shop"),
        (SHOP_LOGIN, "ALTER DATABASE shop RENAME TO old; ALTER DATABASE tills RENAME TO shop"),
        ("database\0old\0", "DROP DATABASE old"),
    ];
    assert_eq!(shop_after(&changes), "tills");
}

/// Restores a backup of `shop`, which was `leaver`'s, and of `tills`, that was taken during `changes`.
fn restored_after(changes: &[(&'static str, &str)]) -> Cluster {
    let (source, target) = (small(), small());
    let leaver = "CREATE USER leaver; CREATE DATABASE shop OWNER leaver; CREATE DATABASE tills;
        ALTER DATABASE shop SET timezone = 'Asia/Tokyo'; ALTER DATABASE tills OWNER TO leaver;
        CREATE VIEW decoy AS SELECT 'ALTER DATABASE shop ' AS text";
    ask(&source, leaver);
    let changes = changes.iter().map(|&(cue, sql)| (cue, sql.into())).collect();
    let (proxy, dir) = (proxy_with_cues(&source, "postgres", changes), source.dir().join("b"));
    succeed(shardline().args(["backup", &proxy, "--to"]).arg(&dir));
    succeed(&mut restore(&target, &dir));
    target
}

#[test]
fn a_database_that_replaces_another_keeps_its_own_owner_privileges_and_settings() {
    let replace = r#"DROP DATABASE shop; CREATE USER "Heir"; CREATE USER clerk;
        CREATE DATABASE shop OWNER "Heir"; REVOKE ALL ON DATABASE shop FROM PUBLIC;
        GRANT CONNECT ON DATABASE shop TO clerk; ALTER DATABASE shop SET lock_timeout = '7s'"#;
    let target = restored_after(&[(SHOP_LOGIN, replace)]);
    let owners = "SELECT string_agg(pg_get_userbyid(datdba), ',' ORDER BY datname)
        FROM pg_database WHERE datname IN ('shop', 'tills')";
    assert_eq!(ask(&target, owners), "Heir,leaver");
    for (role, expected) in [("leaver", "f"), ("clerk", "t")] {
        let right = format!("SELECT has_database_privilege('{role}', 'shop', 'CONNECT')");
        assert_eq!(ask(&target, &right), expected, "{role}");
    }
    let settings = "SELECT current_setting('timezone') || current_setting('lock_timeout')";
    assert_eq!(harness::ask(&mut connect(&target, "shop"), settings), "UTC7s");
    assert_eq!(ask(&target, "SELECT count(*) FROM decoy"), "1");
}

#[test]
fn a_backup_has_a_database_that_is_made_again_after_its_turn() {
    let target = restored_after(&[
        (SHOP_LOGIN, "ALTER DATABASE shop RENAME TO first; CREATE DATABASE shop OWNER leaver"),
        (SHOP_LOGIN, "DROP DATABASE shop"),
        ("database\0tills\0", "CREATE DATABASE shop"),
    ]);
    let owner = "SELECT pg_get_userbyid(datdba) FROM pg_database WHERE datname = 'shop'";
    assert_eq!(ask(&target, owner), "shardline");
}

#[test]
fn a_superuser_restores_a_backup_that_has_its_own_role() {
    let source = small();
    let setup = "CREATE USER admin SUPERUSER CREATEDB PASSWORD 'old'; CREATE USER lesser;
        CREATE TABLE t AS SELECT 7 n; ALTER TABLE t OWNER TO admin";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    let restore_as = |role: &str| {
        let target = small();
        ask(&target, &format!("CREATE USER {role} SUPERUSER PASSWORD 'new'"));
        let mut command = restore(&target, &dir);
        command.args(["--user", role]).env("PGPASSWORD", "new");
        (target, command)
    };
    let (target, mut command) = restore_as("admin");
    succeed(&mut command);
    let admin = "SELECT n, rolcreatedb, rolpassword FROM t, pg_authid WHERE rolname = 'admin'";
    assert_eq!(ask(&target, admin), ask(&source, admin));
    // That would make a superuser of it.
    let (_target, mut command) = restore_as("lesser");
    assert!(fail(&mut command).contains("already exists"));
}

#[test]
fn rows_that_fit_no_partition_with_their_new_oids_are_kept_in_a_plain_table() {
    let (source, target) = (small(), small());
    // Only a restore may still make such a key.
    let schema = "SET shardline.restoring = on; CREATE TABLE gone (); DROP TABLE gone;
        CREATE TABLE p (r regclass, n int) PARTITION BY HASH ((r::int8));
        CREATE TABLE half PARTITION OF p FOR VALUES WITH (MODULUS 2, REMAINDER 0)";
    ask(&source, schema);
    let fill = "DO $$BEGIN FOR n IN 1..30 LOOP EXECUTE format('CREATE TABLE t%s ()', n);
        BEGIN INSERT INTO p SELECT ('t' || n)::regclass, generate_series(1, 20);
        EXCEPTION WHEN check_violation THEN END; END LOOP; END$$";
    ask(&source, fill);
    let dir = source.dir().join("backup");
    assert!(fail(&mut backup(&source, &dir)).contains("no partition"));
    let report = fail(&mut restore(&target, &dir));
    let (_, strays) = report.split_once("fit no partition, and are in ").expect(&report);
    let rows = |from: &str| format!("SELECT r::text, n FROM ({from}) rows ORDER BY 1, 2");
    let both = format!("TABLE p UNION ALL TABLE {}", strays.lines().next().unwrap());
    assert_eq!(ask(&target, &rows(&both)), ask(&source, &rows("TABLE p")));
}

#[test]
fn what_a_backup_from_before_0_1_cannot_bring_back_is_named() {
    let (target, kept) = (small(), "/../../tests/kept/archives/version-0.tar.xz");
    let mut tar = std::process::Command::new("tar");
    let archive = env!("CARGO_MANIFEST_DIR").to_owned() + kept;
    succeed(tar.args(["-xJf", &archive, "-C"]).arg(target.dir()).arg("backup"));
    let oddities = [
        "CREATE TABLE bare ()",
        "CREATE VIEW clock (at) AS SELECT 'now'::timestamptz",
        "CREATE OR REPLACE FUNCTION to_json(IN n integer) RETURNS integer LANGUAGE plpgsql AS 'BEGIN END'",
    ];
    let (dir, first) = (target.dir().join("backup"), "CREATE TABLE cities");
    forge(&dir, "manifest.json", first, &[&oddities[..], &[first]].concat().join("\", \""));
    let report = fail(&mut restore(&target, &dir));
    assert!(report.contains("3 part(s)"), "{report}");
    for words in ["without columns", "fixed at the restore", "built-in function"] {
        assert!(report.contains(words), "{report}");
    }
    assert_eq!(ask(&target, "SELECT count(*) FROM wallets, clock"), "200");
}
