//! What a client is told of its commits is true. After 08007, any node gives a final answer.

use std::collections::BTreeSet;
use std::iter::repeat_with;
use std::sync::{Barrier, OnceLock};
use std::thread::{scope, sleep};
use std::time::Duration;

use rustix::process::Signal;
use shardline_value::Value;
use shardline_value::key::distribution_hash;

use crate::harness::{Cluster, eventually};
use crate::sessions::ask;
use crate::wire::{Wire, encode};

#[test]
fn the_outcome_that_is_told_after_08007_is_what_the_table_shows() {
    let cluster = Cluster::start(3);
    ask(&mut cluster.connect(0), "CREATE TABLE payments (id int PRIMARY KEY)");
    let payers = Vec::from_iter((0..24).map(|_| cluster.connect(0)));
    let signal_others = |signal| (1..3).for_each(|node| cluster.signal(node, signal));
    signal_others(Signal::STOP);
    let ids = scope(|scope| {
        let pay = |(mut payer, key): (postgres::Client, i32)| {
            scope.spawn(move || {
                let error = payer
                    .batch_execute(&format!("INSERT INTO payments VALUES ({key})"))
                    .unwrap_err();
                let error = error.as_db_error().filter(|it| it.code().code() == "08007")?;
                Some((key, error.hint().unwrap().split('\'').nth(1).unwrap().to_owned()))
            })
        };
        let threads = Vec::from_iter(payers.into_iter().zip(0..).map(pay));
        Vec::from_iter(threads.into_iter().filter_map(|it| it.join().unwrap()))
    });
    signal_others(Signal::CONT);
    assert!(!ids.is_empty());

    let mut client = cluster.connect(2);
    let mut insist = |sql: String| {
        let mut answer = String::new();
        eventually("it is answered", || {
            answer = ask(&mut client, &sql);
            answer != "40001"
        });
        answer
    };
    let told = Vec::from_iter(
        ids.iter().map(|(_, id)| insist(format!("SELECT shardline_outcome('{id}')"))),
    );
    cluster.wait();
    for ((key, _), told) in ids.iter().zip(told) {
        let count = insist(format!("SELECT count(*) FROM payments WHERE id = {key}"));
        assert_eq!(told, if count == "1" { "committed" } else { "aborted" });
    }
    assert_eq!(insist(format!("SELECT shardline_outcome('{}')", &ids[0].1[2..])), "22023");
}

/// Only the first of the statement's transactions is in doubt, and that builds nothing.
#[test]
fn an_index_whose_build_never_began_has_failed_for_certain() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "1"]);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE users (id int PRIMARY KEY, email text, notes text);
        INSERT INTO users SELECT i, i, repeat('x', 1000) FROM generate_series(1, 2000) i";
    client.batch_execute(setup).unwrap();
    let signal_others = |signal| (1..3).for_each(|node| cluster.signal(node, signal));
    let create = "CREATE UNIQUE INDEX one_email ON users (email)";
    signal_others(Signal::STOP);
    let answer = ask(&mut client, create);
    signal_others(Signal::CONT);
    assert_eq!(answer, "40001");
    eventually("it can be run again", || client.batch_execute(create).is_ok());
    cluster.wait();
    assert_eq!(ask(&mut client, "INSERT INTO users VALUES (0, '1')"), "23505");
}

const CLIENTS_A_KIND: usize = 64;

/// A client that has got 08007.
struct InDoubt {
    key: usize,
    client: postgres::Client,
    hint: String,
    has_committed: bool,
    outcome: String,
}

/// Many clients each run a first text, and then a second until it fails, as the other nodes are paused.
/// `KEY` stands for a client's number. Each 08007 is checked, and all that is repeated until `check`
/// has said for each pair of texts that it saw what it was looking for.
fn put_in_doubt(setup: &str, texts: &[(&str, &str)], check: impl Fn(usize, InDoubt) -> bool) {
    let mut unseen = BTreeSet::from_iter(0..texts.len());
    let has_seen_all = (0..20).any(|_| {
        let cluster = Cluster::start_with(3, &["--partitions", "3", "--", "--cores", "1"]);
        let mut admin = cluster.connect(0);
        admin.batch_execute("CREATE TABLE paid (id int, n serial, PRIMARY KEY (id, n))").unwrap();
        admin.batch_execute(setup).unwrap();
        let count = CLIENTS_A_KIND * texts.len();
        let (ready, paused) = (Barrier::new(count + 1), OnceLock::new());
        let run = |key: usize| {
            let (first, second) = texts[key % texts.len()];
            let mut client = cluster.connect(0);
            let mut send = |sql: &str| client.batch_execute(&sql.replace("KEY", &key.to_string()));
            let begun = send(first);
            ready.wait();
            begun.unwrap();
            if second == "COMMIT" {
                paused.wait();
            }
            let error = repeat_with(|| send(second)).find_map(Result::err)?;
            let error = error.as_db_error().filter(|it| it.code().code() == "08007")?;
            Some((key, client, error.hint().unwrap().to_owned()))
        };
        let in_doubt = scope(|scope| {
            let threads = Vec::from_iter((0..count).map(|key| scope.spawn(move || run(key))));
            ready.wait();
            // Those that do not wait for the pause get out of step with each other.
            sleep(Duration::from_millis(300));
            paused.get_or_init(|| (1..3).for_each(|node| cluster.signal(node, Signal::STOP)));
            Vec::from_iter(threads.into_iter().filter_map(|it| it.join().unwrap()))
        });
        (1..3).for_each(|node| cluster.signal(node, Signal::CONT));
        cluster.wait();
        for (key, client, hint) in in_doubt {
            let id = hint.split('\'').nth(1).expect(&hint);
            let mut outcome = String::new();
            eventually("it is answered", || {
                outcome = ask(&mut admin, &format!("SELECT shardline_outcome('{id}')"));
                outcome != "40001"
            });
            let (kind, has_committed) = (key % texts.len(), outcome != "aborted");
            if check(kind, InDoubt { key, client, hint, has_committed, outcome }) {
                unseen.remove(&kind);
            }
        }
        unseen.is_empty()
    });
    assert!(has_seen_all, "no pause met a commit of {unseen:?}");
}

#[test]
fn a_session_whose_state_is_in_doubt_is_closed() {
    let blocks = [
        "SET LOCAL TimeZone = 'Asia/Tokyo'",
        "SET TimeZone = 'Asia/Tokyo'",
        "SET ROLE clerk",
        "UNLISTEN *",
        "DECLARE c CURSOR WITH HOLD FOR SELECT 1",
    ]
    .map(|sql| format!("BEGIN; INSERT INTO paid VALUES (KEY); {sql}"));
    let texts = blocks.each_ref().map(|it| (&**it, "COMMIT"));
    put_in_doubt("CREATE ROLE clerk", &texts, |kind, mut doubt| {
        assert_eq!(doubt.client.simple_query("").is_ok(), kind == 0, "{}", blocks[kind]);
        true
    });
}

/// One that is in doubt on its way to a coordinator, which would have sent it back to run at its
/// gateway, has aborted, and needs no warning.
#[test]
fn doubt_about_a_call_says_if_it_is_unfinished_or_has_changed_its_session() {
    let procedure = "CREATE PROCEDURE pay(id int, commits bool) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO paid VALUES (id);
        IF commits THEN COMMIT; ELSE PERFORM set_config('app.at', now()::text, false); END IF;
    END $$";
    let calls = ["CALL pay(KEY, true)", "CALL pay(KEY, false)"].map(|call| (call, call));
    let warnings = ["transaction 1 of the procedure. The rest was not run", "will be closed"];
    put_in_doubt(procedure, &calls, |kind, InDoubt { hint, has_committed, outcome, .. }| {
        assert!(
            !has_committed || outcome == ["incomplete after 1", "committed"][kind],
            "{outcome}"
        );
        let is_warned = hint.contains(warnings[kind]);
        assert!(is_warned || !has_committed, "{hint}");
        is_warned
    });
}

#[test]
fn doubt_about_a_later_part_of_a_procedure_has_an_id_that_tells_where_to_resume() {
    let pay =
        "DO 'BEGIN FOR n IN 1..1e9 LOOP INSERT INTO paid VALUES (KEY, n); COMMIT; END LOOP; END'";
    put_in_doubt("", &[("", pay)], |_, InDoubt { key, mut client, hint, outcome, .. }| {
        let number: u32 = hint.split(' ').find_map(|word| word.parse().ok()).unwrap_or(1);
        let count = ask(&mut client, &format!("SELECT count(*) FROM paid WHERE id = {key}"));
        assert_eq!(
            outcome.replace("aborted", "incomplete after 0"),
            format!("incomplete after {count}")
        );
        assert!([number - 1, number].contains(&count.parse().unwrap()));
        number > 1
    });
}

/// Such an answer would still be on its way from the primary that is killed, and is too big to be saved.
#[test]
fn the_rows_of_a_big_committed_write_outlast_its_coordinator() {
    let cluster = Cluster::start_with(4, &["--", "--cores", "1"]);
    let (mut drainer, mut watcher) = (cluster.connect(0), cluster.connect(1));
    let led = "SELECT partition::int8, modulus::int8 FROM shardline_partitions
        WHERE primary_node = 'node-1' AND backup_node <> 'node-0'";
    let led = &watcher.query(led, &[]).unwrap()[0];
    let [partition, modulus] = [0, 1].map(|column| led.get::<_, i64>(column) as u64);
    let batch =
        (0..).find(|&it| distribution_hash(&Value::Int(it)) % modulus == partition).unwrap();
    let setup = format!(
        "CREATE TABLE outbox (batch int, id int, PRIMARY KEY (batch, id));
         INSERT INTO outbox SELECT {batch}, generate_series(1, 1000)"
    );
    watcher.batch_execute(&setup).unwrap();
    let drain =
        format!("DELETE FROM outbox WHERE batch = {batch} RETURNING repeat('x', 28000 + id)");
    let left = format!("SELECT count(*) FROM outbox WHERE batch = {batch} AND id = 1");
    scope(|scope| {
        scope.spawn(|| assert_eq!(drainer.query(&drain, &[]).unwrap().len(), 1000));
        while ask(&mut watcher, &left) != "0" {}
        cluster.kill(1);
    });
}

#[test]
fn a_query_that_has_committed_a_part_does_not_say_that_nothing_was_written() {
    let cluster = Cluster::start(1);
    let [mut client, mut other] = [(); 2].map(|()| cluster.connect(0));
    let setup =
        "CREATE TABLE t (n int); CREATE VIEW v AS SELECT 1 AS n; SELECT pg_advisory_lock(1)";
    other.batch_execute(setup).unwrap();
    let query = "BEGIN; INSERT INTO t VALUES (1); COMMIT;
        BEGIN; INSERT INTO t TABLE v; SAVEPOINT s; SELECT pg_advisory_xact_lock(1); COMMIT";
    let sent = std::thread::spawn(move || client.batch_execute(query).unwrap_err());
    eventually("it waits", || {
        ask(&mut other, "SELECT count(*) FROM pg_locks WHERE NOT granted") == "1"
    });
    other.batch_execute("DROP VIEW v").unwrap();
    other.batch_execute("SELECT pg_advisory_unlock(1)").unwrap();
    let error = sent.join().unwrap();
    let hint = error.as_db_error().unwrap().hint().unwrap();
    assert!(hint.starts_with("What the query committed earlier stays"), "{error:?}");
    assert_eq!(ask(&mut other, "SELECT count(*) FROM t"), "1");
}

#[test]
fn doubt_about_one_commit_of_a_message_has_an_id_that_answers_for_all_of_it() {
    const PARTS: usize = 200;
    let message = String::from_iter((1..=PARTS).map(|n| {
        format!("BEGIN; INSERT INTO paid VALUES (KEY, {n}); SELECT pg_sleep(0.01); COMMIT;")
    }));
    put_in_doubt("", &[("", &message)], |_, InDoubt { key, mut client, outcome, .. }| {
        let count = ask(&mut client, &format!("SELECT count(*) FROM paid WHERE id = {key}"));
        let expected = match count.parse().unwrap() {
            0 => "aborted".into(),
            PARTS => "committed".into(),
            count => format!("incomplete after {count}"),
        };
        assert_eq!(outcome, expected);
        outcome.starts_with("incomplete")
    });
}

/// JDBC sends `COMMIT` so, and takes any error before ReadyForQuery for its answer.
#[test]
fn a_session_that_is_ended_as_it_commits_hears_no_error_for_that_commit() {
    let cluster = Cluster::start(1);
    let mut admin = cluster.connect(0);
    admin.batch_execute("CREATE TABLE paid (id int PRIMARY KEY)").unwrap();
    let commit = ["Parse _ : COMMIT", "Bind _ _", "Execute _"];
    let sleep = ["Parse _ : SELECT pg_sleep(600)", "Bind _ _", "Execute _"];
    for (id, more) in [&[][..], &sleep].into_iter().enumerate() {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        wire.send(&encode(&format!("Query BEGIN; INSERT INTO paid VALUES ({id})")));
        wire.receive_until_ready();
        let messages = commit.iter().chain(more).chain(more.first().map(|_| &"Sync"));
        wire.send(&Vec::from_iter(messages.flat_map(|it| encode(it))));
        let stored = format!("SELECT count(*) FROM paid WHERE id = {id}");
        eventually("it has committed", || ask(&mut admin, &stored) == "1");
        let others = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE pid <> pg_backend_pid() AND backend_type = 'client backend'";
        admin.batch_execute(others).unwrap();
        let answers = Vec::from_iter(repeat_with(|| wire.receive()).map_while(Result::ok));
        assert!(!answers.concat().contains("57P01"), "{answers:?}");
    }
}

/// The termination comes while the commits wait for their backup replicas.
#[test]
fn a_commit_is_answered_in_full_before_its_session_is_ended() {
    let cluster = Cluster::start_with(3, &["--partitions", "16", "--", "--cores", "1"]);
    let mut admin = cluster.connect(0);
    admin.batch_execute("CREATE TABLE paid (id int PRIMARY KEY)").unwrap();
    let commit = ["Parse _ : COMMIT", "Bind _ _", "Execute _", "Sync"].map(encode).concat();
    let signal_others = |signal| (1..3).for_each(|node| cluster.signal(node, signal));
    let mut ids = 0..;
    eventually("a termination has met a commit", || {
        let (mut wires, mut calls) = (Vec::new(), Vec::new());
        for id in ids.by_ref().take(12) {
            let mut wire = Wire::log_in(cluster.sql_port(0));
            let insert = format!("INSERT INTO paid VALUES ({id}) RETURNING pg_backend_pid()");
            wire.send(&encode(&format!("Query BEGIN; {insert}")));
            let answers = wire.receive_until_ready();
            let pid = answers.iter().find_map(|it| it.strip_prefix("Row "));
            calls.extend(pid.map(|pid| format!("pg_terminate_backend({pid})")));
            wires.extend(pid.map(|_| (id, wire)));
        }
        signal_others(Signal::STOP);
        wires.iter_mut().for_each(|(_, wire)| wire.send(&commit));
        sleep(Duration::from_millis(30));
        scope(|scope| {
            scope.spawn(|| ask(&mut admin, &format!("SELECT {}", calls.join(", "))));
            sleep(Duration::from_millis(100));
            signal_others(Signal::CONT);
        });
        let mut is_any_stored = false;
        for (id, mut wire) in wires {
            let mut answers = repeat_with(|| wire.receive()).map_while(Result::ok);
            if answers
                .find(|it| it == "Ready I" || it.contains("57P01"))
                .is_some_and(|it| it != "Ready I")
            {
                assert_eq!(
                    ask(&mut admin, &format!("SELECT count(*) FROM paid WHERE id = {id}")),
                    "0"
                );
            } else {
                is_any_stored = true;
            }
        }
        is_any_stored
    });
}

/// A pool raises the reset's error as that of its caller's work, which has committed.
#[test]
fn a_pools_reset_needs_no_partition() {
    let cluster = Cluster::start(3);
    let mut wire = Wire::log_in(cluster.sql_port(0));
    let reset = encode("Query SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL");
    let mut answer = |message: &[u8]| {
        wire.send(message);
        wire.receive_until_ready()
    };
    answer(&encode("Query LISTEN news; SELECT pg_advisory_lock(1)"));
    let usual = answer(&reset);
    let held = "Query SELECT pg_listening_channels() UNION ALL SELECT locktype FROM pg_locks WHERE locktype = 'advisory'";
    assert!(answer(&encode(held)).contains(&"SELECT 0".into()));
    (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
    let in_outage = answer(&reset);
    (1..3).for_each(|node| cluster.signal(node, Signal::CONT));
    assert_eq!(in_outage, usual);
}

#[test]
fn a_procedure_that_is_ended_after_a_commit_is_not_told_to_run_again() {
    let cluster = Cluster::start(1);
    let (mut admin, mut wire) = (cluster.connect(0), Wire::log_in(cluster.sql_port(0)));
    admin.batch_execute("CREATE TABLE paid (pid int PRIMARY KEY)").unwrap();
    let body = "INSERT INTO paid VALUES (pg_backend_pid()); COMMIT; PERFORM nextval(''began''), pg_sleep(600)";
    admin.batch_execute("CREATE SEQUENCE began").unwrap();
    wire.send(&encode(&format!("Query DO 'BEGIN {body}; END'")));
    eventually("it has gone on", || ask(&mut admin, "SELECT is_called FROM began") == "t");
    assert_eq!(ask(&mut admin, "SELECT pg_terminate_backend(pid) FROM paid"), "t");
    assert_eq!(wire.receive().unwrap(), "FATAL 08007");
}

#[test]
fn a_pools_reset_gives_back_locks_and_channels_without_a_partition() {
    let cluster = Cluster::start(3);
    let (mut client, mut other) = (cluster.connect(0), cluster.connect(1));
    let tidy = "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL";
    let channels = "SELECT count(*) FROM pg_listening_channels()";
    ask(&mut client, "LISTEN news");
    assert_eq!(ask(&mut client, &format!("{tidy}; SELECT 1 / 0")), "22012");
    assert_eq!(ask(&mut client, channels), "1");
    ask(&mut other, "CREATE TABLE t (id int PRIMARY KEY)");
    client.batch_execute(&format!("{tidy}; INSERT INTO t VALUES (1)")).unwrap();
    assert_eq!(ask(&mut client, channels), "0");

    ask(&mut client, "LISTEN news; SELECT pg_advisory_lock(1)");
    (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
    let in_outage = client.batch_execute(tidy);
    (1..3).for_each(|node| cluster.signal(node, Signal::CONT));
    in_outage.unwrap();
    cluster.wait();
    assert_eq!(ask(&mut cluster.connect(1), "SELECT pg_try_advisory_lock(1)"), "t");
    assert_eq!(ask(&mut client, channels), "0");
}
