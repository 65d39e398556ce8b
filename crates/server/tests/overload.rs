//! More clients than a node can serve at once.

use std::net::Shutdown;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::harness::{Cluster, ask, eventually};
use crate::wire::{Wire, encode, with_length};

const STARTUP: &[u8] = b"\0\x03\0\0user\0shardline\0\0";

fn metric(cluster: &Cluster, name: &str) -> u64 {
    let metrics = cluster.metrics(0);
    let value = metrics.lines().find_map(|it| it.strip_prefix(&format!("shardline_{name} ")));
    value.unwrap().parse().unwrap()
}

/// Has the node find all that `arrive` sends at once.
fn while_paused<T>(cluster: &Cluster, arrive: impl FnOnce() -> T) -> T {
    cluster.signal(0, Signal::STOP);
    let arrived = arrive();
    cluster.signal(0, Signal::CONT);
    arrived
}

#[test]
fn clients_that_have_hung_up_are_not_logged_in() {
    let cluster = Cluster::start(1);
    let accepted = metric(&cluster, "connections_accepted_total");
    while_paused(&cluster, || {
        for _ in 0..300 {
            Wire::open(cluster.sql_port(0)).send(&with_length(STARTUP));
        }
    });
    cluster.connect(0).batch_execute("SELECT 1").unwrap();
    assert_eq!(metric(&cluster, "connections_accepted_total"), accepted + 1);
}

#[test]
fn a_client_may_send_a_statement_or_a_cancel_and_hang_up_before_its_turn() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int)").unwrap();
    let mut sleeper = Wire::log_in(cluster.sql_port(0));
    sleeper.send(&encode("Query SELECT pg_sleep(600)"));
    eventually("it sleeps", || metric(&cluster, "transactions_running") == 1);
    let insert = [with_length(STARTUP), encode("Query INSERT INTO t VALUES (1)")].concat();
    let cancel = with_length(&[b"\x04\xD2\x16\x2E", &sleeper.key[..]].concat());
    let _wires = while_paused(&cluster, || {
        [insert, cancel].map(|bytes| {
            let mut wire = Wire::open(cluster.sql_port(0));
            wire.send(&bytes);
            wire.stream.shutdown(Shutdown::Write).unwrap();
            wire
        })
    });
    assert!(sleeper.receive_until_ready().concat().contains("57014"));
    eventually("the row is there", || ask(&mut client, "SELECT count(*) FROM t") == "1");
}

#[test]
fn waiters_for_one_row_leave_slots_for_others_and_are_not_refused() {
    let cluster = Cluster::start_with(1, &["--", "--cores", "1", "--max-queue-wait", "10s"]);
    let [mut holder, mut other] = [(); 2].map(|()| cluster.connect(0));
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)";
    holder.batch_execute(table).unwrap();
    holder.batch_execute("BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE").unwrap();
    let mut waiters = Vec::from_iter((0..400).map(|_| Wire::log_in(cluster.sql_port(0))));
    waiters.iter_mut().for_each(|it| it.send(&encode("Query UPDATE t SET n = n + 1 WHERE id = 1")));
    eventually("all have begun", || metric(&cluster, "transactions_running") == 400);
    other.batch_execute("UPDATE t SET n = n + 1 WHERE id = 2").unwrap();
    holder.batch_execute("COMMIT").unwrap();
    waiters.iter_mut().for_each(|it| _ = it.receive_until_ready());
    assert_eq!(ask(&mut other, "SELECT sum(n) FROM t"), "401");
}

#[test]
fn a_refusal_has_no_effect_and_leaves_the_session_as_any_other_error_does() {
    let cluster = Cluster::start_with(1, &["--", "--cores", "1", "--max-queue-wait", "0s"]);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id serial)").unwrap();
    let mut crowd = Vec::from_iter((0..400).map(|_| Wire::log_in(cluster.sql_port(0))));
    let (deadline, mut served, mut refused) = (Instant::now() + Duration::from_secs(30), 0, [0; 2]);
    while refused.contains(&0) {
        assert!(Instant::now() < deadline, "{refused:?} were refused");
        while_paused(&cluster, || {
            for (number, wire) in crowd.iter_mut().enumerate() {
                let begin = ["", "BEGIN;"][number % 2];
                wire.send(&encode(&format!("Query {begin} INSERT INTO t DEFAULT VALUES")));
            }
        });
        for (number, wire) in crowd.iter_mut().enumerate() {
            let answers = wire.receive_until_ready();
            if answers.concat().contains("40001") {
                refused[number % 2] += 1;
                assert_eq!(answers.last().unwrap(), ["Ready I", "Ready E"][number % 2]);
            } else {
                served += 1;
            }
        }
        for wire in &mut crowd {
            wire.send(&encode("Query COMMIT"));
            wire.receive_until_ready();
        }
    }
    assert_eq!(ask(&mut client, "SELECT count(*) FROM t"), served.to_string());
}
