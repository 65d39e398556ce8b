//! A cancel, a hang-up and the idle timeouts concern a whole request, however many transactions it has.

use std::io::{Read, Write};
use std::thread::sleep;
use std::time::Duration;

use socket2::{SockFilter, SockRef};

use crate::harness::{Cluster, ask, eventually};
use crate::wire::{Wire, encode, with_length};

fn run(wire: &mut Wire, sql: &str) -> Vec<String> {
    wire.send(&encode(&format!("Query {sql}")));
    wire.receive_until_ready()
}

/// The same 3,000 transactions as one message, as one pipeline and as one procedure.
fn requests_of_many_transactions() -> [Vec<u8>; 3] {
    let each = |id| ["BEGIN".into(), format!("INSERT INTO t VALUES ({id})"), "COMMIT".into()];
    let statements = Vec::from_iter((0..3000).flat_map(each));
    let extended = |sql| [&format!("Parse _ : {sql}"), "Bind _ _", "Execute _"].map(encode);
    let procedure = "Query DO $$ BEGIN
        FOR id IN 1..3000 LOOP INSERT INTO t VALUES (id); COMMIT; END LOOP; END $$";
    [
        encode(&format!("Query {}", statements.join(";"))),
        statements.iter().flat_map(extended).flatten().chain(encode("Sync")).collect(),
        encode(procedure),
    ]
}

#[test]
fn a_cancel_stops_the_rest_of_a_request() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(1);
    ask(&mut admin, "CREATE TABLE t (id int PRIMARY KEY)");
    let mut wire = Wire::log_in(cluster.sql_port(0));
    let pid = u32::from_be_bytes(*wire.key.first_chunk().unwrap());
    for request in requests_of_many_transactions().iter().cycle().take(12) {
        assert_eq!(ask(&mut admin, "DELETE FROM t"), "");
        let mut sender = Wire { stream: wire.stream.try_clone().unwrap(), key: Vec::new() };
        std::thread::scope(|scope| {
            scope.spawn(|| sender.send(request));
            eventually("it has begun", || ask(&mut admin, "SELECT count(*) > 0 FROM t") == "t");
            assert_eq!(ask(&mut admin, &format!("SELECT pg_cancel_backend({pid})")), "t");
            let count = "SELECT count(*) FROM t";
            let at_cancel: u32 = ask(&mut admin, count).parse().unwrap();
            let answers = wire.receive_until_ready();
            let at_end: u32 = ask(&mut admin, count).parse().unwrap();
            assert!(at_end <= at_cancel + 1, "{at_cancel} rows at the cancel, then {at_end}");
            assert!(at_end == 3000 || answers.contains(&"ERROR 57014".into()));
        });
        run(&mut wire, "ROLLBACK");
        assert_eq!(run(&mut wire, "DO 'BEGIN COMMIT; END'"), ["DO", "Ready I"]);
    }
}

#[test]
fn a_hang_up_stops_a_request_of_short_transactions() {
    let cluster = Cluster::start(1);
    let mut admin = cluster.connect(0);
    let procedure = "DO $$ BEGIN LOOP PERFORM pg_sleep(0.05); COMMIT; END LOOP; END $$";
    let restless = "DO $$ BEGIN LOOP COMMIT; END LOOP; END $$";
    let script = "BEGIN; SELECT pg_sleep(0.5); COMMIT;".repeat(400);
    for (key, request) in [procedure, restless, &script].into_iter().enumerate() {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        run(&mut wire, &format!("SELECT pg_advisory_lock({key})"));
        wire.send(&encode(&format!("Query {request}")));
        drop(wire);
        let take = format!("SELECT pg_try_advisory_lock({key})");
        eventually("its session has ended", || ask(&mut admin, &take) == "t");
    }
}

/// The node leaves most of these bytes unread. The client's FIN does not even arrive, if they fill the window.
#[test]
fn a_hang_up_is_seen_behind_a_big_request() {
    let cluster = Cluster::start(1);
    let (mut holder, mut admin) = (cluster.connect(0), cluster.connect(0));
    ask(&mut holder, "CREATE TABLE t (id int PRIMARY KEY, note text)");
    ask(
        &mut holder,
        "SET idle_in_transaction_session_timeout = 0; BEGIN; INSERT INTO t VALUES (0)",
    );
    let note = "x".repeat(230);
    let insert = |id| {
        [&format!("Parse _ : INSERT INTO t VALUES ({id}, '{note}')"), "Bind _ _", "Execute _"]
            .map(encode)
    };
    let row = |id| [&b"d"[..], &with_length(format!("{id}\t{note}\n").as_bytes())].concat();
    let (start, rows) = (encode("Query COPY t FROM STDIN"), (0..50_000).flat_map(row));
    let copy = Vec::from_iter(start.into_iter().chain(rows).chain(encode("CopyDone")));
    let pipeline = Vec::from_iter((0..50_000).flat_map(insert).flatten().chain(encode("Sync")));
    for request in [copy, pipeline] {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        let pid = u32::from_be_bytes(*wire.key.first_chunk().unwrap());
        wire.stream.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        _ = wire.stream.write_all(&request);
        // With anything unread, closing would send a reset at once.
        wire.stream.set_nonblocking(true).unwrap();
        _ = wire.stream.read_to_end(&mut Vec::new());
        drop(wire);
        let is_there = format!("SELECT count(*) FROM pg_stat_activity WHERE pid = {pid}");
        eventually("its session has ended", || ask(&mut admin, &is_there) == "0");
    }
}

/// One has stopped sending a `COPY`, and the other reads none of its 40 MB.
fn stalled_clients(cluster: &Cluster, timeout: &str) -> [Wire; 2] {
    ask(&mut cluster.connect(0), "CREATE TABLE t (id int PRIMARY KEY)");
    ["COPY t FROM STDIN", "SELECT repeat('x', 10000) FROM generate_series(1, 4000)"].map(|sql| {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        let messages = [format!("Query SET {timeout} = 500"), format!("Query {sql}")];
        wire.send(&messages.map(|it| encode(&it)).concat());
        wire.receive_until_ready();
        wire.receive().unwrap();
        wire
    })
}

#[test]
fn a_session_is_not_idle_while_its_statement_runs() {
    let cluster = Cluster::start(1);
    let [mut loader, mut reader] = stalled_clients(&cluster, "idle_session_timeout");
    sleep(Duration::from_secs(2));
    loader.send(&encode("CopyDone"));
    assert_eq!(loader.receive_until_ready(), ["COPY 0", "Ready I"]);
    assert_eq!(reader.receive_until_ready().len(), 4002);
    assert_eq!(loader.receive().unwrap(), "FATAL 57P05");
}

#[test]
fn a_client_that_stalls_in_a_statement_is_idle_in_its_transaction() {
    let cluster = Cluster::start(1);
    let [mut loader, _reader] = stalled_clients(&cluster, "idle_in_transaction_session_timeout");
    assert_eq!(loader.receive().unwrap(), "FATAL 25P03");
    let mut admin = cluster.connect(0);
    eventually("both are gone", || ask(&mut admin, "SELECT count(*) FROM pg_stat_activity") == "1");
}

#[test]
fn a_client_that_vanishes_while_it_is_owed_an_answer_is_ended_but_not_a_slow_one() {
    let cluster = Cluster::start(1);
    let [mut slow, mut gone] = [1, 2].map(|key| {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        let settings =
            ["idle", "interval", "count"].map(|it| format!("SET tcp_keepalives_{it} = 1;"));
        run(&mut wire, &format!("{} SELECT pg_advisory_lock({key})", settings.concat()));
        wire
    });
    slow.send(&encode("Query SELECT repeat('x', 10000) FROM generate_series(1, 4000)"));
    let drop_every_packet = [SockFilter::new(6, 0, 0, 0)];
    SockRef::from(&gone.stream).attach_filter(&drop_every_packet).unwrap();
    gone.send(&encode("Query SELECT 1"));
    let mut admin = cluster.connect(0);
    eventually("its lock is free", || ask(&mut admin, "SELECT pg_try_advisory_lock(2)") == "t");
    sleep(Duration::from_secs(6));
    assert_eq!(slow.receive_until_ready().len(), 4003);
}

/// The column is added once the statements have been described, and before their client has been told.
#[test]
fn an_unnamed_statement_is_described_by_the_schema_that_it_runs_in() {
    let cluster = Cluster::start(1);
    let (mut admin, mut wire) = (cluster.connect(0), Wire::log_in(cluster.sql_port(0)));
    let pay = "Parse _ : UPDATE t SET n = n + 1 WHERE id = $1 RETURNING *";
    let pay = [pay, "Bind _ _ 1", "Describe P _", "Execute _"].map(encode).concat();
    for (before, count) in [("", 1), ("", 3), ("BEGIN", 2), ("BEGIN; SELECT 1", 1)] {
        let setup = "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, n int);
            INSERT INTO t VALUES (1, 0)";
        admin.batch_execute(setup).unwrap();
        run(&mut wire, before);
        wire.send(&pay.repeat(count));
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'UPDATE%'";
        eventually("it has been read", || ask(&mut admin, waiting) == "1");
        admin.batch_execute("ALTER TABLE t ADD new int DEFAULT 7").unwrap();
        wire.send(&encode("Sync"));
        let answer = |n| {
            format!(
                "ParseComplete, BindComplete, Columns id:23 n:23 new:23, Row 1 {n} 7, UPDATE 1, "
            )
        };
        let ready = if before.is_empty() { "Ready I" } else { "Ready T" };
        let expected = String::from_iter((1..=count).map(answer)) + ready;
        assert_eq!(wire.receive_until_ready().join(", "), expected, "{before}");
        run(&mut wire, "COMMIT");
        assert_eq!(ask(&mut admin, "SELECT n FROM t"), count.to_string());
    }
}

#[test]
fn new_columns_between_a_parse_and_its_first_run_are_a_conflict() {
    let cluster = Cluster::start(1);
    let (mut admin, mut wire) = (cluster.connect(0), Wire::log_in(cluster.sql_port(0)));
    ask(&mut admin, "CREATE TABLE t (id int)");
    let cases = [("Flush", "_", "40001"), ("Flush", "p", "40001"), ("Sync", "_", "0A000")];
    for (number, (pause, portal, code)) in cases.into_iter().enumerate() {
        wire.send(&["Parse _ : TABLE t", pause].map(encode).concat());
        match pause {
            "Sync" => drop(wire.receive_until_ready()),
            _ => drop(wire.receive().unwrap()),
        }
        ask(&mut admin, &format!("ALTER TABLE t ADD c{number} int"));
        let rest = [&*format!("Bind {portal} _"), &format!("Execute {portal}"), "Sync"];
        wire.send(&rest.map(encode).concat());
        let answer = wire.receive_until_ready().join(", ");
        assert!(answer.contains(code), "{pause} {portal}: {answer}");
    }
}

#[test]
fn the_parameters_of_a_new_function_are_not_its_statements() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    client.execute("CREATE OR REPLACE FUNCTION f(int) RETURNS int RETURN $1 + 1", &[]).unwrap();
    assert_eq!(ask(client, "SELECT f(1)"), "2");
}

#[test]
fn no_timeout_cuts_off_the_rows_of_a_committed_write() {
    let cluster = Cluster::start(1);
    let mut wire = Wire::log_in(cluster.sql_port(0));
    run(&mut wire, "CREATE TABLE t AS SELECT generate_series(1, 4000)");
    run(&mut wire, "SET idle_in_transaction_session_timeout = 500");
    wire.send(&encode("Query DELETE FROM t RETURNING repeat('x', 10000)"));
    wire.receive().unwrap();
    sleep(Duration::from_secs(2));
    assert_eq!(wire.receive_until_ready().len(), 4002);
}

#[test]
fn the_unnamed_statement_takes_no_new_type_once_it_has_run() {
    let cluster = Cluster::start(1);
    let (mut admin, mut wire) = (cluster.connect(0), Wire::log_in(cluster.sql_port(0)));
    ask(&mut admin, "CREATE TABLE t (amount bigint)");
    let first = ["Parse _ : INSERT INTO t VALUES ($1)", "Bind _ _ 5", "Execute _", "Sync"];
    wire.send(&first.map(encode).concat());
    wire.receive_until_ready();
    ask(&mut admin, "ALTER TABLE t ALTER amount TYPE float8");
    let binary_five = with_length(b"\0\0\0\x01\0\x01\0\x01\0\0\0\x08\0\0\0\0\0\0\0\x05\0\0");
    wire.send(&[b"B".to_vec(), binary_five, encode("Execute _"), encode("Sync")].concat());
    assert_eq!(wire.receive_until_ready(), ["ERROR 40001", "Ready I"]);
}

#[test]
fn a_portal_is_described_after_its_unnamed_statement_is_closed() {
    let cluster = Cluster::start(1);
    let mut wire = Wire::log_in(cluster.sql_port(0));
    let lines = ["Parse _ : SELECT 1 AS n", "Bind _ _", "Close S _", "Describe P _", "Sync"];
    wire.send(&lines.map(encode).concat());
    let answers = wire.receive_until_ready().join(", ");
    assert!(answers.ends_with("Columns n:23, Ready I"), "{answers}");
}
