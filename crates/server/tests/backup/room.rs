//! Backups and restores where memory or disk space is short.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use super::restorable::small;
use super::{ask, backup};
use crate::harness::{self, Cluster, fail, shardline, succeed};

/// Carries messages to a node, each as `change` leaves it. It gets a message's type and its body.
fn proxy(server: String, change: impl Fn(u8, &mut Vec<u8>) + Send + Sync + 'static) -> String {
    let (listener, change) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(change));
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            let (mut server, change) = (TcpStream::connect(&server).unwrap(), change.clone());
            [&client, &server].iter().for_each(|it| it.set_nodelay(true).unwrap());
            let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || {
                (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))
            });
            std::thread::spawn(move || {
                // The first message has no type.
                let mut head = vec![0; 4];
                while client.read_exact(&mut head).is_ok() {
                    let (kind, length) = head.split_last_chunk().unwrap();
                    let mut body = vec![0; u32::from_be_bytes(*length) as usize - 4];
                    _ = client.read_exact(&mut body);
                    kind.iter().for_each(|&kind| change(kind, &mut body));
                    _ = server
                        .write_all(&[kind, &(body.len() as u32 + 4).to_be_bytes(), &body].concat());
                    head = vec![0; 5];
                }
                _ = server.shutdown(Shutdown::Both);
            });
        }
    });
    address
}

/// Stands for a node that has no room for the first so many statements with a cue.
fn short_of_room(server: String, cue: &'static str, failing: &'static str, times: u32) -> String {
    let seen = AtomicU32::new(0);
    proxy(server, move |kind, body| {
        let text = String::from_utf8_lossy(body).into_owned();
        if b"QP".contains(&kind) && text.contains(cue) && seen.fetch_add(1, SeqCst) < times {
            *body = text.replacen(cue, failing, 1).into();
        }
    })
}

#[test]
fn a_backup_waits_for_a_node_that_has_no_room() {
    let source = Cluster::start_with(1, &["--partitions", "1"]);
    let setup =
        "CREATE TABLE t AS SELECT 7 n;  CREATE FUNCTION no_room() RETURNS int LANGUAGE plpgsql
        AS 'BEGIN RAISE out_of_memory; END'";
    ask(&source, setup);
    let proxy = short_of_room(
        source.sql_address(0),
        "COPY (SELECT ",
        "COPY (SELECT public.no_room(), ",
        20,
    );
    let saved =
        succeed(shardline().args(["backup", &proxy, "--to"]).arg(source.dir().join("backup")));
    assert!(saved.contains("Saved 1 rows"), "{saved}");
}

#[test]
fn a_restore_waits_for_a_node_that_has_no_room() {
    let source = small();
    ask(&source, "CREATE TABLE t AS SELECT generate_series(1, 300) n");
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    for condition in ["out_of_memory", "disk_full"] {
        let (target, seen) = (small(), AtomicU32::new(0));
        // The first transaction makes the schema.
        let proxy = proxy(target.sql_address(0), move |kind, body| {
            if kind == b'Q'
                && body.starts_with(b"BEGIN")
                && (1..20).contains(&seen.fetch_add(1, SeqCst))
            {
                *body = format!("DO 'BEGIN RAISE {condition}; END'\0").into();
            }
        });
        succeed(shardline().args(["restore", &proxy, "--from"]).arg(&dir));
        assert_eq!(ask(&target, "SELECT count(*), count(DISTINCT n) FROM t"), "300|300");
    }
}

#[test]
fn constraints_are_validated_in_small_transactions() {
    let (source, target) = (small(), small());
    let setup = "CREATE TABLE wallets (id int PRIMARY KEY);  INSERT INTO wallets VALUES (1);
        CREATE TABLE entries (id int PRIMARY KEY, wallet int REFERENCES wallets, note text,
            at timestamptz CHECK (at <= now())) PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF entries DEFAULT;
        INSERT INTO entries SELECT n, 1, repeat('x', 200) FROM generate_series(1, 12000) n";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    let sent = Arc::new(std::sync::Mutex::new(Vec::new()));
    let log = sent.clone();
    let proxy = proxy(target.sql_address(0), move |_, body| {
        let text = String::from_utf8_lossy(body);
        log.lock().unwrap().extend(text.contains("VALIDATE").then(|| text.into_owned()));
    });
    succeed(shardline().args(["restore", &proxy, "--from"]).arg(&dir));
    assert_eq!(ask(&target, "SELECT conname FROM pg_constraint WHERE NOT convalidated"), "");
    // Each is alone, and a partition's comes before its parent's.
    let sent = sent.lock().unwrap();
    let starts = Vec::from_iter(sent.iter().map(|it| it.split(" VALIDATE").next().unwrap()));
    let [leaf, parent] = ["ALTER TABLE public.leaf", "ALTER TABLE public.entries"];
    assert_eq!(starts, [leaf, leaf, parent, parent]);
}

#[test]
fn a_domain_is_validated_over_more_rows_than_a_statement_can_hold() {
    let cluster = Cluster::start_with(1, &["--partitions", "4", "--", "--memory-limit", "160MiB"]);
    // The rows that are read have the default, but it is stored only once.
    let setup =
        "CREATE DOMAIN small AS int;  CREATE TABLE t AS SELECT generate_series(1, 2000)::small n;
        ALTER TABLE t ADD note text DEFAULT repeat('x', 200000);
        ALTER DOMAIN small ADD CONSTRAINT low CHECK (VALUE < 2000) NOT VALID;
        ALTER DOMAIN small ADD CONSTRAINT high CHECK (VALUE > 0) NOT VALID";
    ask(&cluster, setup);
    let validate = |name| {
        harness::ask(
            &mut cluster.connect(0),
            &format!("ALTER DOMAIN small VALIDATE CONSTRAINT {name}"),
        )
    };
    assert_eq!([validate("high"), validate("low")], ["", "23514"]);
}

#[test]
fn a_backup_through_many_sessions_says_why_it_cannot_write() {
    let source = Cluster::start_with(1, &["--partitions", "64"]);
    ask(&source, "CREATE TABLE t AS SELECT n, repeat('x', 2000) FROM generate_series(1, 10000) n");
    let (dir, mut limited) = (source.dir().join("backup"), Command::new("sh"));
    limited
        .args(["-c", "trap '' XFSZ; ulimit -f 100; exec \"$@\"", "sh"])
        .arg(shardline().get_program());
    limited.arg("backup").args(vec![source.sql_address(0); 16]).arg("--to").arg(&dir);
    for _ in 0..3 {
        let report = fail(&mut limited);
        assert!(report.contains("could not write") && !dir.exists(), "{report}");
    }
}
