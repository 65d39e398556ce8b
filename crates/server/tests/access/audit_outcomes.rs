//! The audit log says how each event has ended, and calls nothing committed that was not.

use std::collections::BTreeSet;
use std::process::Command;
use std::thread::scope;

use postgres::Client;
use rustix::process::Signal;
use serde_json::Value;

use super::audit::lines;
use crate::harness::{Cluster, ask, eventually, fail, succeed};

fn audited_cluster() -> (Cluster, Client) {
    let cluster = Cluster::start_with(3, &["--", "--audit-log"]);
    let mut admin = cluster.connect(0);
    let setup = "CREATE ROLE shardline_audit;  CREATE ROLE guest;
        CREATE TABLE stops (id int PRIMARY KEY, taps bigint);  INSERT INTO stops VALUES (1, 0);
        CREATE TABLE cards (id int PRIMARY KEY, ends timestamptz);
        GRANT INSERT, DELETE ON cards TO shardline_audit";
    admin.batch_execute(setup).unwrap();
    (cluster, admin)
}

/// An event's SQLSTATE and outcome, by the rule that the manual gives.
fn outcome(lines: &[Value], event: &Value) -> String {
    let show =
        |it: &Value| Some(format!("{} {}", it["sqlstate"].as_str()?, it["outcome"].as_str()?));
    let ends = || lines.iter().filter(|it| it["event"] == "outcome");
    let mut listed = ends().flat_map(|it| it["events"].as_array().unwrap());
    if let Some(own) = listed.find(|it| it["id"] == event["id"]) {
        return show(own).unwrap();
    }
    let is_same =
        |it: &&Value| ["pid", "transaction_start"].iter().all(|&key| it[key] == event[key]);
    match ends().filter(is_same).find_map(show) {
        Some(whole) if whole.ends_with(" committed") => "given up".into(),
        whole => whole.unwrap_or("unknown".into()),
    }
}

/// Those of the events since the last call, but for tries that were made again.
fn outcomes(cluster: &Cluster, seen: &mut usize) -> String {
    let lines = lines(cluster);
    let events = Vec::from_iter(lines.iter().filter(|it| it["statement_start"].is_string()));
    let new = &events[std::mem::replace(seen, events.len())..];
    let is_listed = |event: &Value| {
        let mut listed = lines.iter().filter_map(|it| it["events"].as_array()).flatten();
        listed.any(|it| it["id"] == event["id"])
    };
    let has_listed = new.iter().any(|it| is_listed(it));
    let shown = if has_listed { new } else { &new[new.len().saturating_sub(1)..] };
    let shown = shown.iter().filter(|it| !has_listed || is_listed(it));
    let describe =
        |it: &&Value| format!("{} {}", it["event"].as_str().unwrap(), outcome(&lines, it));
    Vec::from_iter(shown.map(describe)).join(", ")
}

#[test]
fn each_way_for_a_statement_to_end_is_told_apart() {
    let (cluster, mut admin) = audited_cluster();
    let setup = "CREATE PROCEDURE in_parts() LANGUAGE plpgsql AS 'BEGIN
            INSERT INTO cards VALUES (20); COMMIT; DELETE FROM cards; ROLLBACK; INSERT INTO cards VALUES (20);
        END';
        CREATE TABLE fares (stop int REFERENCES stops DEFERRABLE INITIALLY DEFERRED)";
    admin.batch_execute(setup).unwrap();
    let seen = &mut 0;
    outcomes(&cluster, seen);
    let caught =
        "DO 'BEGIN BEGIN DELETE FROM cards; PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN END; END'";
    let retried = "DO 'BEGIN FOR i IN 0..1 LOOP
        BEGIN INSERT INTO cards VALUES (10); PERFORM 1 / i; EXCEPTION WHEN OTHERS THEN END; END LOOP; END'";
    for (messages, expected) in [
        ("INSERT INTO cards VALUES (1)", "insert 00000 committed"),
        ("INSERT INTO cards VALUES (1)", "insert 23505 rolled_back"),
        ("INSERT INTO cards VALUES (2); SELECT nothing", "insert 00000 rolled_back"),
        ("BEGIN | INSERT INTO cards VALUES (2) | COMMIT", "insert 00000 committed"),
        ("BEGIN | DELETE FROM cards | ROLLBACK", "delete 00000 rolled_back"),
        ("BEGIN | DELETE FROM cards | not sql | COMMIT", "delete 00000 rolled_back"),
        ("BEGIN | DELETE FROM cards | INSERT INTO fares VALUES (9) | COMMIT", "delete 00000 rolled_back"),
        (
            "BEGIN | INSERT INTO cards VALUES (3) | SAVEPOINT a | DELETE FROM cards | INSERT INTO cards VALUES (NULL)
                | ROLLBACK TO a | INSERT INTO cards VALUES (4) | COMMIT",
            "insert 00000 committed, delete 00000 rolled_back, insert 23502 rolled_back, insert 00000 committed",
        ),
        (caught, "delete 22012 rolled_back"),
        (retried, "insert 00000 committed"),
        ("CALL in_parts()", "insert 00000 committed, delete 00000 rolled_back, insert 23505 rolled_back"),
        ("SET ROLE guest | DELETE FROM cards | RESET ROLE", "delete 42501 rolled_back"),
        ("GRANT INSERT ON cards TO guest", "ddl 00000 committed"),
        ("CREATE TABLE cards ()", "ddl 42P07 rolled_back"),
        ("BEGIN | DROP TABLE fares | ROLLBACK", "ddl 00000 rolled_back"),
        (
            "SET statement_timeout = 1000 | DELETE FROM cards WHERE id = 1 AND pg_sleep(60) IS NULL | RESET ALL",
            "delete 57014 rolled_back",
        ),
    ] {
        messages.split('|').for_each(|sql| _ = admin.batch_execute(sql));
        assert_eq!(outcomes(&cluster, seen), expected, "{messages}");
    }
    assert_eq!(
        ask(&mut admin, "SELECT array_agg(id ORDER BY id)::text FROM cards"),
        "{1,2,3,4,10,20}"
    );

    // The first of this statement's transactions commits, and a later one fails.
    let load =
        "CREATE TABLE notes AS SELECT 1 AS kind, repeat('x', 1000) FROM generate_series(1, 2000)";
    admin.batch_execute(load).unwrap();
    outcomes(&cluster, seen);
    assert_eq!(ask(&mut admin, "CREATE UNIQUE INDEX ON notes (kind)"), "23505");
    assert_eq!(outcomes(&cluster, seen), "ddl 00000 rolled_back");

    admin.batch_execute("BEGIN; DELETE FROM cards").unwrap();
    drop(admin);
    eventually("the hang-up is logged", || {
        lines(&cluster).iter().any(|it| it["sqlstate"] == "08006")
    });
    assert_eq!(outcomes(&cluster, seen), "delete 00000 rolled_back");
}

#[test]
fn a_failed_login_has_its_sqlstate() {
    let (cluster, mut admin) = audited_cluster();
    admin.batch_execute("CREATE USER clerk PASSWORD 'x' CONNECTION LIMIT 0").unwrap();
    let codes = ["wrong", "x"].map(|it| super::code(super::log_in(&cluster, "clerk", it)));
    assert_eq!(codes, ["28P01", "53300"]);
    let failures = lines(&cluster).into_iter().filter(|it| it["event"] == "login_failed");
    assert_eq!(Vec::from_iter(failures.map(|it| it["sqlstate"].clone())), codes);
}

#[test]
fn expiry_and_slots_have_outcomes_and_other_work_has_no_line() {
    let (cluster, mut admin) = audited_cluster();
    let before = lines(&cluster).len();
    assert_eq!(ask(&mut admin, "INSERT INTO stops VALUES (1)"), "23505");
    admin.batch_execute("BEGIN; UPDATE stops SET taps = 1; COMMIT; TABLE cards").unwrap();
    assert_eq!(lines(&cluster).len(), before);

    let of = |name: &str| {
        let lines = lines(&cluster);
        Vec::from_iter(lines.iter().filter(|it| it["event"] == name).map(|it| outcome(&lines, it)))
    };
    let create = "SELECT pg_create_logical_replication_slot('lake', 'pgoutput')";
    admin.batch_execute(&format!("BEGIN; {create}; ROLLBACK")).unwrap();
    let target =
        format!("host=127.0.0.1 port={} user=shardline replication=database", cluster.sql_port(0));
    let mut command = Command::new("psql");
    command.args([&target, "-Xc", "CREATE_REPLICATION_SLOT lake LOGICAL pgoutput"]);
    succeed(&mut command);
    fail(&mut command);
    assert_eq!(of("create_slot"), ["00000 rolled_back", "00000 committed", "42710 rolled_back"]);

    admin.batch_execute("INSERT INTO cards VALUES (1, now())").unwrap();
    admin.batch_execute("ALTER TABLE cards SET (ttl_expiration_expression = 'ends')").unwrap();
    eventually("the row expires", || of("delete").contains(&"00000 committed".into()));
}

/// Each session inserts cards through a function whose rows are elsewhere, beside a hot row, while nodes fail.
#[test]
fn what_is_called_committed_is_in_the_table_though_nodes_fail() {
    let (cluster, mut admin) = audited_cluster();
    let setup = "CREATE FUNCTION issue(card int) RETURNS void LANGUAGE plpgsql AS 'BEGIN
            INSERT INTO cards VALUES (card); IF card % 7 = 0 THEN RAISE ''unlucky''; END IF; END';
        CREATE TABLE issued (id int PRIMARY KEY, pid int, began timestamptz);
        CREATE FUNCTION sell(card int, pid int) RETURNS void LANGUAGE plpgsql AS 'BEGIN
            INSERT INTO issued VALUES (-card, pid, now()); UPDATE stops SET taps = taps + 1 WHERE id = 1;
            PERFORM issue(card); END'";
    admin.batch_execute(setup).unwrap();
    let sell = |number: i32| {
        let mut client = cluster.connect(0);
        let pid = ask(&mut client, "SELECT pg_backend_pid()");
        let sales = (number * 1000..).take(40).map(|card| {
            let call = format!("SELECT sell({card}, {pid})");
            let messages =
                if card % 3 == 0 { vec!["BEGIN", &call, "COMMIT"] } else { vec![&*call] };
            messages.iter().filter(|it| client.batch_execute(it).is_err()).count()
        });
        sales.filter(|&errors| errors == 0).count()
    };
    let acknowledged: usize = scope(|scope| {
        let sellers = Vec::from_iter((0..8).map(|number| scope.spawn(move || sell(number))));
        eventually("sales have begun", || ask(&mut admin, "SELECT taps > 20 FROM stops") == "t");
        cluster.signal(1, Signal::STOP);
        let counts = Vec::from_iter(sellers.into_iter().map(|it| it.join().unwrap()));
        cluster.signal(1, Signal::CONT);
        counts.into_iter().sum()
    });
    cluster.wait();
    let rows = admin.query("SELECT pid || ' ' || began FROM issued", &[]).unwrap();
    let saved = BTreeSet::from_iter(rows.iter().map(|it| it.get::<_, String>(0)));
    let (lines, mut committed) = (lines(&cluster), 0);
    for event in lines.iter().filter(|it| it["event"] == "insert") {
        let name = format!("{} {}", event["pid"], event["transaction_start"].as_str().unwrap());
        let outcome = outcome(&lines, event);
        assert!(event["id"].is_string() && outcome != "unknown", "{event}");
        if outcome.ends_with(" committed") {
            assert!(saved.contains(&name), "{event}");
            committed += 1;
        } else if outcome.ends_with(" rolled_back") {
            assert!(!saved.contains(&name), "{event}");
        }
    }
    assert_eq!(committed, acknowledged);
}

#[test]
fn a_commit_in_doubt_is_called_neither_committed_nor_rolled_back() {
    let (cluster, _) = audited_cluster();
    let mut clients = Vec::from_iter((0..12).map(|_| cluster.connect(0)));
    for (card, client) in clients.iter_mut().enumerate() {
        client.batch_execute(&format!("BEGIN; INSERT INTO cards VALUES ({card})")).unwrap();
    }
    (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
    let answers = scope(|scope| {
        let commits =
            Vec::from_iter(clients.iter_mut().map(|it| scope.spawn(|| ask(it, "COMMIT"))));
        Vec::from_iter(commits.into_iter().map(|it| it.join().unwrap()))
    });
    (1..3).for_each(|node| cluster.signal(node, Signal::CONT));
    let lines = lines(&cluster);
    let ends = lines.iter().filter(|it| it["outcome"] == "unknown" && it["sqlstate"] == "08007");
    let in_doubt = ends.filter(|it| it["events"][0]["outcome"] == "unknown").count();
    assert_eq!(in_doubt, answers.iter().filter(|it| *it == "08007").count());
    assert!(in_doubt > 0);
}

#[test]
fn an_index_that_outlasts_its_failed_build_is_logged_as_committed() {
    let (cluster, mut admin) = audited_cluster();
    let rows = "INSERT INTO stops SELECT i, i / 2 FROM generate_series(2, 9) i";
    admin.batch_execute(rows).unwrap();
    let seen = &mut 0;
    outcomes(&cluster, seen);
    assert_eq!(ask(&mut admin, "CREATE UNIQUE INDEX CONCURRENTLY ON stops (taps)"), "23505");
    assert_eq!(outcomes(&cluster, seen), "ddl 00000 committed");
}

#[test]
fn a_node_that_cannot_audit_gives_its_partitions_to_those_that_can() {
    let (cluster, mut admin) = audited_cluster();
    cluster.wait();
    let folder = cluster.node_dir(2).join("audit");
    std::fs::remove_dir_all(&folder).unwrap();
    std::fs::write(&folder, "").unwrap();
    let mut ids = 0..;
    eventually("no insert is refused", || {
        let insert = |id| ask(&mut admin, &format!("INSERT INTO cards VALUES ({id})"));
        ids.by_ref().take(60).map(insert).all(|it| it.is_empty())
    });
}
