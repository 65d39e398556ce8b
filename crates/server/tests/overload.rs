//! More clients than a node can serve at once.

use std::fs;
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
    // A signal takes effect some time after it was sent.
    let pid = fs::read_to_string(cluster.node_dir(0).join("pid")).unwrap();
    eventually("every thread has stopped", || {
        let mut threads = fs::read_dir(format!("/proc/{}/task", pid.trim())).unwrap().flatten();
        threads.all(|it| {
            fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") T "))
        })
    });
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

/// A pool sends these after its caller's work has committed, and raises their errors as that work's.
#[test]
fn a_message_that_only_tidies_its_session_is_never_refused() {
    const TIDYING: [&str; 4] = [
        "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL",
        "RESET ALL; CLOSE ALL; UNLISTEN *; SELECT pg_advisory_unlock_all(); DISCARD TEMP",
        "SELECT pg_advisory_unlock(7)",
        "SELECT set_config('app.tenant', '', false)",
    ];
    let tidying = |number: usize| TIDYING.get(number % 20);
    eventually("others are refused", || {
        let cluster = Cluster::start_with(1, &["--", "--cores", "1", "--max-queue-wait", "0s"]);
        cluster.connect(0).batch_execute("CREATE TABLE t (id serial)").unwrap();
        let mut crowd = Vec::from_iter((0..400).map(|_| Wire::log_in(cluster.sql_port(0))));
        while_paused(&cluster, || {
            for (number, wire) in crowd.iter_mut().enumerate() {
                let sql = tidying(number).unwrap_or(&"INSERT INTO t DEFAULT VALUES");
                wire.send(&encode(&format!("Query {sql}")));
            }
        });
        let mut is_any_refused = false;
        for (number, wire) in crowd.iter_mut().enumerate() {
            let is_refused = wire.receive_until_ready().concat().contains("40001");
            assert!(!is_refused || tidying(number).is_none(), "{:?}", tidying(number));
            is_any_refused |= is_refused;
        }
        is_any_refused
    });
}

#[test]
fn a_role_of_low_priority_waits_behind_others_and_cannot_raise_it() {
    let cluster = Cluster::start_with(1, &["--", "--cores", "1", "--max-queue-wait", "60s"]);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE t (id serial, who text DEFAULT current_user);
        CREATE ROLE batch LOGIN PASSWORD 'secret';
        GRANT ALL ON t, t_id_seq TO batch; ALTER ROLE batch SET shardline.priority = low";
    client.batch_execute(setup).unwrap();
    assert!(client.batch_execute("SET shardline.priority = urgent").is_err());
    let address = format!("host=127.0.0.1 port={} dbname=shardline", cluster.sql_port(0));
    let login = format!("{address} user=batch password=secret");
    let mut batch = postgres::Client::connect(&login, postgres::NoTls).unwrap();
    for raise in [
        "SET shardline.priority = normal",
        r#"ALTER ROLE batch SET "Shardline.Priority" = normal"#,
        "ALTER ROLE batch RESET shardline.priority",
    ] {
        assert_eq!(batch.batch_execute(raise).unwrap_err().code().unwrap().code(), "42501");
    }
    batch.batch_execute("DISCARD ALL").unwrap();
    assert_eq!(ask(&mut batch, "SHOW shardline.priority"), "low");
    let mut low = Vec::from_iter((0..400).map(|_| Wire::log_in(cluster.sql_port(0))));
    for wire in &mut low {
        wire.send(&encode("Query SET shardline.priority = low; SET ROLE batch"));
        wire.receive_until_ready();
    }
    let mut normal = Vec::from_iter((0..20).map(|_| Wire::log_in(cluster.sql_port(0))));
    let passed =
        "SELECT count(*) > 100 FROM t WHERE id > (SELECT max(id) FROM t WHERE who <> 'batch')";
    eventually("the later ones have gone first", || {
        let insert = encode("Query INSERT INTO t DEFAULT VALUES");
        while_paused(&cluster, || {
            low.iter_mut().chain(&mut normal).for_each(|it| it.send(&insert))
        });
        for wire in low.iter_mut().chain(&mut normal) {
            assert!(wire.receive_until_ready().concat().contains("INSERT 0 1"));
        }
        ask(&mut client, passed) == "t"
    });
}

#[test]
fn a_crowd_of_costly_payments_is_served_in_part_and_the_rest_leave_no_trace() {
    let cluster = Cluster::start_with(1, &["--", "--cores", "1", "--max-queue-wait", "100ms"]);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int);
        INSERT INTO t SELECT generate_series(0, 299), 0;
        CREATE FUNCTION pay(payer int) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE work text := '';
        BEGIN
            UPDATE t SET n = n + 1 WHERE id = payer;
            FOR round IN 1..20000 LOOP work := md5(work); END LOOP;
        END $$";
    client.batch_execute(setup).unwrap();
    let mut crowd = Vec::from_iter((0..300).map(|_| Wire::log_in(cluster.sql_port(0))));
    let mut served = 0;
    eventually("a coordinator refuses some", || {
        for (id, wire) in crowd.iter_mut().enumerate() {
            wire.send(&encode(&format!("Query SELECT pay({id})")));
        }
        let answers = crowd.iter_mut().map(|it| it.receive_until_ready().concat());
        served += answers.filter(|it| !it.contains("40001")).count();
        cluster.metrics(0).contains("refused_for_long_turn")
    });
    assert!(served > 0);
    assert_eq!(ask(&mut client, "SELECT sum(n) FROM t"), served.to_string());
}

#[test]
fn a_crowd_of_costly_blocks_is_served_in_part_and_the_rest_leave_no_trace() {
    let cluster = Cluster::start_with(1, &["--", "--cores", "1", "--max-queue-wait", "100ms"]);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    let costly = "SELECT count(*) FROM generate_series(1, 100000) g WHERE g % 7 = 0";
    let mut crowd = Vec::from_iter((0..300).map(|_| Wire::log_in(cluster.sql_port(0))));
    let (mut holder, mut id, mut served) = (cluster.connect(0), 0, 0);
    eventually("the queue for turns refuses some", || {
        holder.batch_execute("SELECT pg_advisory_lock(1)").unwrap();
        for wire in &mut crowd {
            id += 1;
            wire.send(&encode(&format!("Query BEGIN; INSERT INTO t VALUES ({id}); {costly}")));
        }
        // It could not start again once it has unlocked.
        let unlock = format!("SELECT pg_advisory_unlock(1); {costly}");
        while let Err(error) = holder.batch_execute(&unlock) {
            assert!(
                error.as_db_error().unwrap().message().contains("node is overloaded"),
                "{error:?}"
            );
        }
        for wire in &mut crowd {
            let answers = wire.receive_until_ready();
            let is_served = answers.last().unwrap() == "Ready T";
            assert!(answers.concat().contains(if is_served { "14285" } else { "40001" }));
            served += usize::from(is_served);
            wire.send(&encode("Query COMMIT"));
            wire.receive_until_ready();
        }
        cluster.metrics(0).contains("refused_for_long_turn")
    });
    assert!(served > 0);
    assert_eq!(ask(&mut client, "SELECT count(*) FROM t"), served.to_string());
}

#[test]
fn the_log_names_the_table_whose_row_refuses_transactions() {
    let cluster = Cluster::start_with(1, &["--", "--cores", "1", "--max-queue-wait", "100ms"]);
    let table =
        "CREATE TABLE wallets (id int PRIMARY KEY, n int); INSERT INTO wallets VALUES (1, 0)";
    cluster.connect(0).batch_execute(table).unwrap();
    let slow = encode("Query UPDATE wallets SET n = length(pg_sleep(0.005)::text) WHERE id = 1");
    let mut crowd = Vec::from_iter((0..60).map(|_| Wire::log_in(cluster.sql_port(0))));
    eventually("the log names the table", || {
        crowd.iter_mut().for_each(|it| it.send(&slow));
        crowd.iter_mut().for_each(|it| _ = it.receive_until_ready());
        let names_it =
            |it: &str| it.contains("refusing") && it.contains("shardline.public.wallets");
        cluster.messages(0).lines().any(names_it)
    });
}

/// One node with a row that takes 10 ms to update, and so many sessions that have each sent that.
fn crowd_at_a_row(max_wait: &str, setup: &str, count: usize) -> (Cluster, Vec<Wire>) {
    let cluster = Cluster::start_with(1, &["--", "--cores", "1", "--max-queue-wait", max_wait]);
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
        CREATE FUNCTION hurried() RETURNS void LANGUAGE sql SET lock_timeout = '1ms'
        AS 'UPDATE t SET n = n * 1 WHERE id = 1'";
    cluster.connect(0).batch_execute(schema).unwrap();
    let mut crowd = Vec::from_iter((0..count).map(|_| Wire::log_in(cluster.sql_port(0))));
    for wire in &mut crowd {
        wire.send(&encode(&format!("Query {setup}")));
        wire.receive_until_ready();
    }
    crowd.iter_mut().for_each(|it| it.send(&encode(SLOW_UPDATE)));
    (cluster, crowd)
}

const SLOW_UPDATE: &str =
    "Query UPDATE t SET n = n * 1 + 1 + length(pg_sleep(0.01)::text) WHERE id = 1 RETURNING n";

#[test]
fn a_statement_that_limits_its_wait_for_a_lock_takes_no_turn_at_a_crowded_row() {
    let (cluster, _crowd) = crowd_at_a_row("60s", "SELECT", 900);
    let mut client = cluster.connect(0);
    eventually("the crowd queues", || metric(&cluster, "transactions_running") > 500);
    for text in [
        "SELECT FROM t WHERE id = 1 FOR UPDATE NOWAIT",
        "SELECT FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED",
        "SELECT set_config('lock_timeout', '1ms', true); UPDATE t SET n = n * 1 WHERE id = 1",
        "SELECT hurried()",
    ] {
        _ = client.batch_execute(text);
    }
    assert!(metric(&cluster, "transactions_running") > 50, "one has waited for the whole crowd");
}

#[test]
fn low_priority_waits_behind_others_at_a_crowded_row() {
    let (cluster, _low) = crowd_at_a_row("60s", "SET shardline.priority = low", 900);
    let mut normal = Wire::log_in(cluster.sql_port(0));
    eventually("all have begun", || metric(&cluster, "transactions_running") > 500);
    normal.send(&encode(SLOW_UPDATE));
    normal.receive_until_ready();
    assert!(metric(&cluster, "transactions_running") > 100);
}
