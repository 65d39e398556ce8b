//! What a client hears when something strikes while its connection waits, and what has then happened.

use std::{io, iter};

use postgres::Client;
use postgres::error::SqlState;
use rustix::process::Signal;

use crate::harness::{Cluster, ask, eventually};
use crate::wire::{self, Wire};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Protocol {
    Simple,
    Extended,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Cancel,
    Termination,
    LostParticipant,
}

/// Where the connection waits when the fault strikes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Point {
    RowLock,
    AdvisoryLock,
    /// For a fresh catalog, while a write waits in its batch.
    Catalog,
    CopyData,
    /// In the commit, for those who use a table that it alters.
    CommitLocks,
}

const DEBIT: &str = "UPDATE payers SET balance = balance - 1";
const CREDIT: &str = "UPDATE payee SET balance = balance + 64 WHERE id = 1";

struct Session {
    wire: Wire,
    protocol: Protocol,
    pid: String,
}

impl Session {
    fn open(cluster: &Cluster, protocol: Protocol) -> Session {
        Session::open_on(cluster, 0, protocol)
    }

    fn open_on(cluster: &Cluster, node: u16, protocol: Protocol) -> Session {
        let wire = Wire::log_in(cluster.sql_port(node));
        let pid = u32::from_be_bytes(wire.key[..4].try_into().unwrap()).to_string();
        let mut session = Session { wire, protocol, pid };
        // Or a wait that should have been ended would end when its blocker is closed.
        session.must(&["SET idle_in_transaction_session_timeout = 0"]);
        session
    }

    fn replicate_on(cluster: &Cluster, node: u16) -> Session {
        let mut wire = Wire::open(cluster.sql_port(node));
        wire.send(&wire::with_length(b"\0\x03\0\0user\0shardline\0replication\0database\0\0"));
        while wire.receive().unwrap() != "Ready I" {}
        let pid = u32::from_be_bytes(wire.key[..4].try_into().unwrap()).to_string();
        Session { wire, protocol: Protocol::Simple, pid }
    }

    /// A connection that has been closed shows in what is heard.
    fn send_messages(&mut self, lines: &[&str]) {
        let bytes = Vec::from_iter(lines.iter().flat_map(|line| wire::encode(line)));
        _ = io::Write::write_all(&mut self.wire.stream, &bytes);
    }

    fn send_unsynced(&mut self, sql: &str) {
        self.send_messages(&[&format!("Parse _ : {sql}"), "Bind _ _", "Execute _"]);
    }

    fn send(&mut self, statements: &[&str]) {
        if self.protocol == Protocol::Simple {
            return self.send_messages(&[&format!("Query {}", statements.join("; "))]);
        }
        statements.iter().for_each(|sql| self.send_unsynced(sql));
        self.send_messages(&["Sync"]);
    }

    /// Up to ReadyForQuery, or to the end of the connection.
    fn hear(&mut self) -> Vec<String> {
        let next = || match self.wire.receive() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => panic!("no answer came"),
            line => line.ok().filter(|line| !line.starts_with("Ready")),
        };
        iter::from_fn(next).collect()
    }

    fn run(&mut self, statements: &[&str]) -> Vec<String> {
        self.send(statements);
        self.hear()
    }

    #[track_caller]
    fn must(&mut self, statements: &[&str]) {
        let heard = self.run(statements);
        assert_eq!(error_in(&heard), None, "{heard:?}");
    }

    fn await_query(&self, admin: &mut Client, sql: &str) {
        let query = format!("SELECT query FROM pg_stat_activity WHERE pid = {}", self.pid);
        eventually("the statement has been taken", || ask(admin, &query).contains(sql));
    }
}

fn error_in(heard: &[String]) -> Option<&str> {
    heard.iter().find_map(|line| line.strip_prefix("ERROR ").or(line.strip_prefix("FATAL ")))
}

/// The payers are in every partition, so any node that leads one is a participant of a transfer.
fn bank() -> (Cluster, Client) {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let mut admin = cluster.connect(0);
    let schema = "
        CREATE TABLE payers (id int PRIMARY KEY, balance int);
        CREATE TABLE payee (id int PRIMARY KEY, balance int);
        CREATE TABLE other (id int PRIMARY KEY, n int);
        INSERT INTO payers SELECT id, 0 FROM generate_series(1, 64) id;
        INSERT INTO payee VALUES (1, 0);
        INSERT INTO other VALUES (1, 0)";
    admin.batch_execute(schema).unwrap();
    (cluster, admin)
}

/// What has been debited, and what credited.
fn moved(admin: &mut Client) -> [i64; 2] {
    let sql = "SELECT (SELECT -sum(balance) FROM payers), (SELECT sum(balance) FROM payee)";
    loop {
        match admin.query_one(sql, &[]) {
            Ok(row) => return [row.get(0), row.get(1)],
            Err(error) => assert_eq!(error.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE)),
        }
    }
}

/// Brings a transfer to a point at which it waits.
fn reach(point: Point, client: &mut Session, blocker: &mut Session, admin: &mut Client) {
    let touch = "UPDATE other SET n = n * 2 WHERE id = 1";
    let mut await_wait = |view: &str| {
        let count = format!("SELECT count(*) > 0 FROM {view}");
        eventually("it waits", || ask(admin, &count) == "t");
    };
    match point {
        Point::RowLock => {
            blocker.must(&["BEGIN", touch]);
            client.send(&[CREDIT, touch]);
            await_wait("shardline_lock_waits");
        }
        Point::AdvisoryLock => {
            blocker.must(&["BEGIN", "SELECT pg_advisory_xact_lock(1)"]);
            client.send(&[CREDIT, "SELECT pg_advisory_xact_lock(1)"]);
            await_wait("pg_locks WHERE NOT granted");
        }
        // Its client holds the message up just before the write, by not reading a long row.
        Point::Catalog if client.protocol == Protocol::Simple => {
            let long = "SELECT repeat('x', 32 << 20)";
            client.send(&[long, "SHOW TimeZone", CREDIT, "EXECUTE echo ((SELECT 1))"]);
            assert_eq!(client.wire.receive().unwrap(), "Columns repeat:25");
        }
        Point::Catalog => {
            client.send_unsynced(CREDIT);
            client.await_query(admin, CREDIT);
        }
        Point::CopyData => {
            client.send(&[CREDIT, "COPY other FROM STDIN"]);
            while client.wire.receive().unwrap() != "CopyIn" {}
        }
        Point::CommitLocks => {
            blocker.must(&["BEGIN", touch]);
            client.must(&[CREDIT, "LISTEN news"]);
            client.must(&[&format!("ALTER TABLE other ADD added_{} int", client.pid)]);
            client.send(&["COMMIT"]);
            await_wait("shardline_lock_waits");
        }
    }
}

/// Sends what the connection still needs from its client.
fn go_on(point: Point, client: &mut Session) {
    match (point, client.protocol) {
        (Point::Catalog, Protocol::Simple) => _ = client.wire.receive(),
        (Point::Catalog, Protocol::Extended) => {
            client.send_messages(&["Parse _ : TABLE payee", "Describe S _", "Sync"])
        }
        (Point::CopyData, Protocol::Simple) => client.send_messages(&["CopyDone"]),
        (Point::CopyData, Protocol::Extended) => client.send_messages(&["CopyDone", "Sync"]),
        _ => {}
    }
}

fn strike(cluster: &Cluster, admin: &mut Client, point: Point, fault: Fault, protocol: Protocol) {
    let [before, _] = moved(admin);
    let mut client = Session::open(cluster, protocol);
    let mut blocker = Session::open(cluster, Protocol::Simple);
    client.must(&["PREPARE echo (int) AS SELECT $1", "SET deadlock_timeout = '10min'"]);
    client.must(&["BEGIN", DEBIT, "SAVEPOINT attempt"]);
    reach(point, &mut client, &mut blocker, admin);

    let mut victim = None;
    match fault {
        Fault::Cancel => _ = ask(admin, &format!("SELECT pg_cancel_backend({})", client.pid)),
        Fault::Termination => {
            _ = ask(admin, &format!("SELECT pg_terminate_backend({})", client.pid))
        }
        Fault::LostParticipant => {
            let sql = "SELECT max(primary_node) FROM shardline_partitions";
            let node = ask(admin, sql).strip_prefix("node-").unwrap().parse().unwrap();
            assert_ne!(node, 0, "the client's node leads every partition");
            cluster.kill(node);
            victim = Some(node);
            blocker.run(&["ROLLBACK"]);
        }
    }
    go_on(point, &mut client);
    // A cancel or a termination must be answered while the blocker still holds its locks.
    let mut heard = client.hear();
    let case = format!("{fault:?} at {point:?}, {protocol:?}");
    match fault {
        Fault::Cancel => assert_eq!(error_in(&heard), Some("57014"), "{case}: {heard:?}"),
        Fault::Termination => assert!(!heard.contains(&"COMMIT".into()), "{case}: {heard:?}"),
        Fault::LostParticipant => assert_ne!(error_in(&heard), Some("57014"), "{case}: {heard:?}"),
    }
    blocker.run(&["ROLLBACK"]);

    // As a careful application would, it tries once more from its savepoint.
    if point != Point::CommitLocks {
        if error_in(&heard).is_some() {
            heard.extend(client.run(&["ROLLBACK TO attempt", CREDIT]));
        }
        heard.extend(client.run(&["COMMIT"]));
    }
    drop(client);
    let [debited, credited] = moved(admin).map(|total| total - before);
    assert_eq!(debited, credited, "{case}: {heard:?}");
    if !heard.contains(&"ERROR 08007".into()) {
        assert_eq!(debited == 64, heard.contains(&"COMMIT".into()), "{case}: {heard:?}");
    }
    if let Some(node) = victim {
        cluster.restart(node);
        cluster.wait();
    }
}

fn strike_everywhere(fault: Fault) {
    use Point::*;
    let (cluster, mut admin) = bank();
    for point in [Catalog, RowLock, AdvisoryLock, CopyData, CommitLocks] {
        for protocol in [Protocol::Simple, Protocol::Extended] {
            strike(&cluster, &mut admin, point, fault, protocol);
        }
    }
}

#[test]
fn the_outcome_fits_what_was_heard_after_a_cancel() {
    strike_everywhere(Fault::Cancel);
}

#[test]
fn the_outcome_fits_what_was_heard_after_a_termination() {
    strike_everywhere(Fault::Termination);
}

#[test]
fn the_outcome_fits_what_was_heard_after_a_lost_participant() {
    strike_everywhere(Fault::LostParticipant);
}

#[test]
fn a_commit_that_notifies_many_channels_does_not_wait_for_an_idle_transaction() {
    let (cluster, _) = bank();
    let [mut blocker, mut client, mut listener] =
        [(); 3].map(|()| Session::open(&cluster, Protocol::Simple));
    listener.must(&["LISTEN c70"]);
    blocker.must(&["BEGIN", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"]);
    let ranges = "SELECT (SELECT count(*) FROM trips WHERE n BETWEEN 9 * i AND 9 * i + 1) \
                  FROM generate_series(1, 70) i";
    client.must(&["CREATE TABLE trips (id int PRIMARY KEY, n int)", "CREATE INDEX ON trips (n)"]);
    for read in ["SELECT", ranges] {
        let notify = "SELECT pg_notify('c' || i, '') FROM generate_series(1, 70) i";
        client.must(&["BEGIN", CREDIT, read, notify]);
        client.must(&["SET lock_timeout = '10s'", "COMMIT"]);
        assert_eq!(listener.wire.receive().unwrap(), "Message A");
    }
}

/// The commits wait to post their notifications, since the system partition does not answer.
#[test]
fn the_last_wait_of_a_commit_can_be_ended_and_the_outcome_fits() {
    let (cluster, mut admin) = bank();
    let sql = "SELECT right(primary_node, 1) FROM shardline_partitions WHERE partition = 0";
    let system: u16 = ask(&mut admin, sql).parse().unwrap();
    let (gateway, third) = ((system + 1) % 3, (system + 2) % 3);
    // Each client writes on many partitions, so that half a commit would show.
    let ids = |client: usize| format!("1000 * (1 + {client}) + generate_series(1, 64)");
    let mut clients = Vec::new();
    for protocol in [Protocol::Simple, Protocol::Extended] {
        for end in ["statement_timeout", "lock_timeout", "cancel", "termination", "kill"] {
            let mut client = Session::open_on(&cluster, gateway, protocol);
            let insert = format!("INSERT INTO other SELECT {}, 1", ids(clients.len()));
            client.must(&["BEGIN", &insert, "NOTIFY news"]);
            if end.ends_with("timeout") {
                client.must(&[&format!("SET {end} = '200ms'")]);
            }
            clients.push((client, end));
        }
    }
    // Each is in a block already, and so needs no other node to send its signal.
    let mut terminators = Vec::from_iter((0..2).map(|_| {
        let mut terminator = Session::open_on(&cluster, gateway, Protocol::Simple);
        terminator.must(&["BEGIN", "SELECT"]);
        terminator
    }));
    [system, third].into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    clients.iter_mut().for_each(|(client, _)| client.send(&["COMMIT"]));
    for (client, end) in clients.iter_mut().filter(|it| it.1 != "kill") {
        if *end == "cancel" {
            // The timeouts of earlier clients have passed, so its COMMIT has been read.
            let request = [&80877102u32.to_be_bytes()[..], &client.wire.key].concat();
            Wire::open(cluster.sql_port(gateway)).send(&wire::with_length(&request));
        } else if *end == "termination" {
            terminators[0].send(&[&format!("SELECT pg_terminate_backend({})", client.pid)]);
            terminators.rotate_left(1);
        }
        let code = match *end {
            "lock_timeout" => "55P03",
            "termination" => "57P01",
            _ => "57014",
        };
        assert_eq!(error_in(&client.hear()), Some(code), "{end}");
    }
    cluster.kill(system);
    cluster.signal(third, Signal::CONT);
    let mut admin = cluster.connect(gateway);
    for (number, (client, end)) in clients.iter_mut().enumerate() {
        let heard = if *end == "kill" { client.hear() } else { Vec::new() };
        let count = format!("SELECT FROM other WHERE id IN (SELECT {})", ids(number));
        let mut found = None;
        eventually("the rows can be read", || {
            found = admin.execute(&count, &[]).ok();
            found.is_some()
        });
        assert!(matches!(found, Some(0 | 64)), "{end}: {found:?}");
        if error_in(&heard) != Some("08007") {
            assert_eq!(found == Some(64), heard == ["COMMIT"], "{end}: {heard:?}");
        }
    }
}

#[test]
fn a_migration_can_listen_and_does_not_hold_up_advisory_locks() {
    let (cluster, mut admin) = bank();
    let [mut client, mut blocker] = [(); 2].map(|()| Session::open(&cluster, Protocol::Simple));
    blocker.must(&["BEGIN", CREDIT]);
    client.must(&["BEGIN", "LISTEN news", "ALTER TABLE payee ADD note text"]);
    (0..40).for_each(|n| client.must(&[&format!("CREATE TABLE t{n} (id serial PRIMARY KEY)")]));
    client.send(&["COMMIT"]);
    let waits = "SELECT count(*) > 0 FROM shardline_lock_waits";
    eventually("the migration waits", || ask(&mut admin, waits) == "t");
    blocker.must(&["SELECT pg_advisory_xact_lock(n) FROM generate_series(1, 20) n", "ROLLBACK"]);
    assert_eq!(client.hear(), ["COMMIT"]);
}

#[test]
fn a_bulk_write_can_make_a_slot_and_listen() {
    let cluster = Cluster::start_with(1, &["--partitions", "1"]);
    let mut client = Session::open(&cluster, Protocol::Simple);
    client.must(&["CREATE TABLE t (id int PRIMARY KEY)"]);
    client.must(&["BEGIN", "INSERT INTO t SELECT generate_series(1, 140000)"]);
    client.must(&["SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "LISTEN news"]);
    client.must(&["SELECT pg_advisory_xact_lock(1)", "COMMIT"]);
}

#[test]
fn a_sync_that_comes_while_a_flushed_statement_runs_is_answered() {
    let (cluster, mut admin) = bank();
    let [mut client, mut blocker] = [(); 2].map(|()| Session::open(&cluster, Protocol::Extended));
    blocker.must(&["BEGIN", CREDIT, "SELECT * FROM payee FOR UPDATE"]);
    client.send_unsynced("DELETE FROM payee");
    client.send_messages(&["Flush"]);
    let waits = "SELECT count(*) > 0 FROM shardline_lock_waits";
    eventually("it waits", || ask(&mut admin, waits) == "t");
    client.send_messages(&["Sync"]);
    // A round trip through the same node, by whose end that has read the Sync.
    assert_eq!(ask(&mut admin, waits), "t");
    blocker.must(&["ROLLBACK"]);
    assert_eq!(client.hear(), ["ParseComplete", "BindComplete", "DELETE 1"]);
}

#[test]
fn a_flush_is_answered_before_a_later_statement_waits() {
    let (cluster, _) = bank();
    let [mut client, mut blocker] = [(); 2].map(|()| Session::open(&cluster, Protocol::Extended));
    blocker.must(&["BEGIN", "DELETE FROM other"]);
    let (credit, blocked) = (format!("Parse _ : {CREDIT}"), "Parse _ : DELETE FROM other");
    let run = ["Bind _ _", "Execute _", "Flush"];
    client.send_messages(&[&[&*credit], &run[..], &[blocked], &run].concat());
    while client.wire.receive().unwrap() != "UPDATE 1" {}
}

#[test]
fn a_copy_that_waits_for_its_data_can_be_stopped() {
    let (cluster, mut admin) = bank();
    let mut client = Session::open(&cluster, Protocol::Simple);
    client.send(&["COPY other FROM STDIN"]);
    assert_eq!(client.wire.receive().unwrap(), "CopyIn");
    ask(&mut admin, &format!("SELECT pg_cancel_backend({})", client.pid));
    assert_eq!(client.hear(), ["ERROR 57014"]);
    let heard = client.run(&["SET statement_timeout = '200ms'", "COPY other FROM STDIN"]);
    assert_eq!(error_in(&heard), Some("57014"));
}

#[test]
fn a_terminated_session_hears_of_its_commit() {
    let (cluster, mut admin) = bank();
    let mut client = Session::open(&cluster, Protocol::Extended);
    let messages = ["BEGIN", CREDIT, "COMMIT", DEBIT].map(|sql| format!("Parse _ : {sql}"));
    messages.iter().for_each(|parse| client.send_messages(&[parse, "Bind _ _", "Execute _"]));
    client.await_query(&mut admin, DEBIT);
    ask(&mut admin, &format!("SELECT pg_terminate_backend({})", client.pid));
    let heard = client.hear();
    assert!(heard.contains(&"COMMIT".into()) && error_in(&heard) == Some("08007"), "{heard:?}");
    assert_eq!(moved(&mut admin), [0, 64]);
}

#[test]
fn a_termination_does_not_answer_what_a_driver_sends_after_a_commit() {
    let cluster = Cluster::start_with(3, &["--partitions", "1"]);
    let mut admin = cluster.connect(0);
    admin.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    let sql = "SELECT right(primary_node, 1) FROM shardline_partitions WHERE partition = 0";
    let primary: u16 = ask(&mut admin, sql).parse().unwrap();
    let others = [1, 2].map(|it| (primary + it) % 3);
    let [mut client, mut terminator] =
        [(); 2].map(|()| Session::open_on(&cluster, primary, Protocol::Simple));
    client.must(&["INSERT INTO t VALUES (0)"]);
    terminator.must(&["BEGIN", "SELECT"]);

    // The insert is logged, and can no longer be called off, as it waits for its backup replica.
    others.into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    client.send(&["INSERT INTO t VALUES (1)"]);
    terminator
        .send(&["SELECT pg_sleep(0.3)", &format!("SELECT pg_terminate_backend({})", client.pid)]);
    std::thread::sleep(std::time::Duration::from_millis(600));
    others.into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
    let mut heard = client.hear();
    terminator.hear();
    heard.extend(client.run(&["DEALLOCATE ALL"]));
    let mut rows = None;
    eventually("the rows can be read", || {
        rows = admin.execute("SELECT FROM t WHERE id = 1", &[]).ok();
        rows.is_some()
    });
    assert!(rows == Some(0) || matches!(error_in(&heard), None | Some("08007")), "{heard:?}");
}

#[test]
fn a_change_of_schema_cannot_come_between_a_value_and_its_column() {
    let (cluster, mut admin) = bank();
    let mut client = Session::open(&cluster, Protocol::Simple);
    client.must(&["CREATE TABLE entries (debit int, credit int, amount real)"]);
    client.send_messages(&[
        "Query BEGIN",
        "Parse add : INSERT INTO entries VALUES (0, 0, $1)",
        "Sync",
    ]);
    (0..2).for_each(|_| _ = client.hear());
    admin.batch_execute("ALTER TABLE entries ALTER amount TYPE numeric").unwrap();
    client.send_messages(&["Bind _ add 1234567.89", "Execute _"]);
    client.must(&["COMMIT"]);
    assert_eq!(ask(&mut admin, "DELETE FROM entries RETURNING amount"), "1234567.89");

    admin.batch_execute("ALTER TABLE entries DROP amount").unwrap();
    client.must(&["PREPARE list AS TABLE entries"]);
    client.send(&["COPY entries FROM STDIN"]);
    assert_eq!(client.wire.receive().unwrap(), "CopyIn");
    admin.batch_execute("ALTER TABLE entries DROP debit, ADD fee int").unwrap();
    client.send_messages(&["CopyData 500\\t0\\n", "CopyDone"]);
    assert_eq!(client.hear(), ["ERROR 40001"]);
    assert_eq!(error_in(&client.run(&["EXECUTE list"])), Some("0A000"));
}

#[test]
fn a_parameter_has_the_users_type_that_parse_declares() {
    let (cluster, mut admin) = bank();
    admin.batch_execute("CREATE DOMAIN cents AS bigint CHECK (VALUE > 0)").unwrap();
    let cents = ask(&mut admin, "SELECT 'cents'::regtype::oid");
    let mut client = Session::open(&cluster, Protocol::Extended);
    let parse = format!("Parse _ {cents} : SELECT $1 / 100.0 > 12, $1 / 100");
    client.send_messages(&[&parse, "Describe S _", "Bind _ _ 1250", "Execute _", "Sync"]);
    let heard = client.hear();
    assert_eq!([&heard[1], &heard[4]], [&format!("Parameters {cents}"), "Row t 12"]);
    client.send_messages(&["Bind _ _ -1", "Execute _", "Sync"]);
    assert_eq!(error_in(&client.hear()), Some("23514"));
}

#[test]
fn a_portal_with_a_parameter_writes_for_no_rows_beyond_its_limit() {
    let (cluster, _) = bank();
    let mut client = Session::open(&cluster, Protocol::Simple);
    let pay = "pay(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO other VALUES (n) RETURNING id'";
    client.must(&[&format!("CREATE FUNCTION {pay}")]);
    let parse = "Parse _ : SELECT pay(n) FROM generate_series(2, $1) n";
    client.send_messages(&[parse, "Bind _ _ 4", "Execute _ 1", "Sync"]);
    assert_eq!(client.hear()[2..], ["Row 2", "PortalSuspended"]);
    assert_eq!(client.run(&["SELECT max(id) FROM other"])[1], "Row 2");
}

#[test]
fn reset_role_goes_back_to_the_role_of_the_login() {
    let (cluster, mut admin) = bank();
    admin.batch_execute("CREATE ROLE clerk; ALTER ROLE shardline SET role = clerk").unwrap();
    let sql = "SET ROLE NONE; RESET ROLE; SELECT current_user";
    assert_eq!(ask(&mut cluster.connect(1), sql), "clerk");
    for reset in ["RESET ROLE", "PERFORM set_config('role', NULL, false)"] {
        let sql = format!("SET ROLE NONE; DO $$BEGIN {reset}; END$$; SELECT current_user");
        assert_eq!(ask(&mut cluster.connect(1), &sql), "clerk");
    }
}

#[test]
fn timeouts_end_the_wait_of_discard_all() {
    let (cluster, mut admin) = bank();
    admin.batch_execute("CREATE TYPE kind AS ENUM ('tap')").unwrap();
    for (setting, code) in [("statement_timeout", "57014"), ("lock_timeout", "55P03")] {
        let [mut client, mut blocker] = [(); 2].map(|()| Session::open(&cluster, Protocol::Simple));
        client.must(&["CREATE TEMP TABLE staged (k kind)", "INSERT INTO staged VALUES ('tap')"]);
        blocker.must(&["BEGIN", "ALTER TYPE kind RENAME VALUE 'tap' TO 'ride'"]);
        client.must(&[&format!("SET {setting} = 100")]);
        assert_eq!(error_in(&client.run(&["DISCARD ALL"])), Some(code));
        blocker.must(&["ROLLBACK"]);
        client.must(&["RESET ALL"]);
        client.must(&["DISCARD ALL"]);
    }
}

#[test]
fn temporary_tables_end_with_their_session_whatever_it_has_set() {
    let (cluster, mut admin) = bank();
    for last in ["SET lock_timeout = '1min'", "BEGIN; DISCARD TEMP"] {
        let mut client = Session::open(&cluster, Protocol::Simple);
        client.must(&["CREATE TYPE kind AS ENUM ('tap')", "CREATE TEMP TABLE staged (k kind)"]);
        client.must(&[last]);
        drop(client);
        eventually("the table is gone", || admin.batch_execute("DROP TYPE kind").is_ok());
    }
}

#[test]
fn a_node_that_is_cut_off_does_not_deny_a_database() {
    let (cluster, mut admin) = bank();
    cluster.signal(2, Signal::STOP);
    eventually("it is made", || admin.batch_execute("CREATE DATABASE shop").is_ok());
    (0..2).for_each(|node| cluster.kill(node));
    cluster.signal(2, Signal::CONT);
    let mut wire = Wire::open(cluster.sql_port(2));
    wire.send(&wire::with_length(b"\0\x03\0\0user\0shardline\0database\0shop\0\0"));
    // It may yet find the change among the messages that were on their way.
    let heard = wire.receive().unwrap();
    assert!(["FATAL 57P03", "Message R"].contains(&&*heard), "{heard}");
}

#[test]
fn a_cancel_or_a_timeout_ends_a_command_of_replication() {
    let (cluster, mut admin) = bank();
    admin.batch_execute("CREATE PUBLICATION everything FOR ALL TABLES").unwrap();
    let [mut reader, mut other] = [(); 2].map(|()| Session::replicate_on(&cluster, 0));
    reader.must(&["CREATE_REPLICATION_SLOT s LOGICAL pgoutput NOEXPORT_SNAPSHOT"]);
    reader.must(&["SET wal_sender_timeout = '50s'"]);
    reader.send(&["START_REPLICATION SLOT s LOGICAL 0/0 \
                   (proto_version '1', publication_names 'everything')"]);
    assert_eq!(reader.wire.receive().unwrap(), "Message W");

    other.must(&["SET statement_timeout = 300"]);
    assert_eq!(error_in(&other.run(&["DROP_REPLICATION_SLOT s WAIT"])), Some("57014"));
    ask(&mut admin, &format!("SELECT pg_cancel_backend({})", reader.pid));
    assert_eq!(error_in(&reader.hear()), Some("57014"));

    (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
    for command in ["IDENTIFY_SYSTEM", "CREATE_REPLICATION_SLOT t LOGICAL pgoutput"] {
        assert_eq!(error_in(&other.run(&[command])), Some("57014"), "{command}");
    }
    (1..3).for_each(|node| cluster.signal(node, Signal::CONT));
}

/// Older releases of pgjdbc start every binary array at 0, and PostgreSQL would keep that.
#[test]
fn an_array_from_jdbc_that_starts_at_zero_is_refused_wherever_its_bounds_could_show() {
    let cluster = Cluster::start(1);
    let setup = "CREATE TABLE t (zones int[]);
        CREATE FUNCTION copies(a int[]) RETURNS int LANGUAGE plpgsql
        AS 'DECLARE b int[] := a; BEGIN RETURN b[1]; END'";
    cluster.connect(0).batch_execute(setup).unwrap();
    for (first, statement, answer) in [
        (0, "INSERT INTO t VALUES ($1) RETURNING zones[1]", "ERROR 0A000"),
        (0, "SELECT copies($1)", "ERROR 0A000"),
        (0, "SELECT ($1)[1]", "ERROR 0A000"),
        (0, "SELECT ($1::bigint[])[1:1]", "ERROR 0A000"),
        (0, "SELECT array_upper($1, 1)", "ERROR 0A000"),
        (0, "SELECT array_position($1, 7)", "ERROR 0A000"),
        (0, "SELECT array_length($1, 1)", "Row 2"),
        (0, "SELECT sum(n) FROM unnest($1) n WHERE n = ANY ($1)", "Row 15"),
        (1, "INSERT INTO t VALUES ($1) RETURNING zones[1]", "Row 7"),
        (1, "SELECT copies($1)", "Row 7"),
    ] {
        let mut wire = Wire::open(cluster.sql_port(0));
        let startup = "\0\x03\0\0user\0shardline\0application_name\0PostgreSQL JDBC Driver\0\0";
        wire.send(&wire::with_length(startup.as_bytes()));
        while wire.receive().unwrap() != "Ready I" {}
        wire.send(&wire::encode(&format!("Parse _ 1007 : {statement}")));
        let array = [36, 1, 0, 23, 2, first, 4, 7, 4, 8].map(i32::to_be_bytes).concat();
        let bind = [&[0, 0, 0, 1, 0, 1, 0, 1], &array[..], &[0, 0]].concat();
        wire.send(&[&b"B"[..], &wire::with_length(&bind)].concat());
        wire.send(&[wire::encode("Execute _"), wire::encode("Sync")].concat());
        let heard = Session { wire, protocol: Protocol::Extended, pid: String::new() }.hear();
        assert!(heard.contains(&answer.into()), "{statement}: {heard:?}");
    }
}

/// There are so many clients that some are in the last transaction of a command when the nodes stop.
#[test]
fn a_command_of_replication_that_is_refused_has_changed_no_slot() {
    let (cluster, mut admin) = bank();
    let sql = "SELECT right(primary_node, 1) FROM shardline_partitions WHERE partition = 0";
    let system: u16 = ask(&mut admin, sql).parse().unwrap();
    let stopped = [1, 2].map(|step| (system + step) % 3);
    let (answered, answers) = std::sync::mpsc::channel();
    let clients = Vec::from_iter((0..48).map(|number| {
        let (mut client, answered) = (Session::replicate_on(&cluster, system), answered.clone());
        std::thread::spawn(move || {
            let create =
                format!("CREATE_REPLICATION_SLOT s{number} LOGICAL pgoutput NOEXPORT_SNAPSHOT");
            let drop = format!("DROP_REPLICATION_SLOT s{number}");
            let mut exists = false;
            loop {
                let heard = client.run(&[if exists { &drop } else { &create }]);
                if error_in(&heard).is_some() {
                    return (client, exists, heard);
                }
                exists = !exists;
                _ = answered.send(());
            }
        })
    }));
    drop(answered);
    answers.iter().take(500).for_each(drop);
    stopped.into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let ends = Vec::from_iter(clients.into_iter().map(|client| client.join().unwrap()));
    stopped.into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
    cluster.wait();
    for (number, (_, exists, heard)) in ends.iter().enumerate() {
        let sql = format!(
            "SELECT FROM pg_replication_slots
             WHERE slot_name = 's{number}' AND confirmed_flush_lsn IS NOT NULL"
        );
        let mut found = None;
        eventually("the slots can be read", || {
            found = admin.execute(&sql, &[]).ok();
            found.is_some()
        });
        if error_in(heard) != Some("08007") {
            assert_eq!(found == Some(1), *exists, "s{number}: {heard:?}");
        }
    }
}

/// PostgreSQL runs each of these, with other effects than a cursor here could have.
#[test]
fn what_a_cursor_or_a_pipeline_cannot_do_as_in_postgresql_is_refused() {
    let cluster = Cluster::start(1);
    let schema = "
        CREATE TABLE owed AS SELECT generate_series(1, 5) AS n;
        CREATE TABLE paid (n int);
        CREATE SEQUENCE numbers;
        CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO paid VALUES ($1) RETURNING n';
        CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN sum(n) FROM paid; END';
        CREATE PROCEDURE settle() LANGUAGE plpgsql AS 'BEGIN PERFORM pay(1); COMMIT; END'";
    cluster.connect(0).batch_execute(schema).unwrap();
    let cursor = |rest| vec![format!("Query BEGIN; DECLARE c SCROLL CURSOR FOR SELECT {rest}")];
    let portal = |query, rest: &[&str]| {
        let start = ["Query BEGIN".into(), format!("Parse _ : {query}"), "Bind p _".into()];
        Vec::from_iter(start.into_iter().chain(rest.iter().map(|it| it.to_string())))
    };
    let call = ["Parse _ : CALL settle()", "Bind _ _", "Execute _"];
    let mut served = Vec::new();
    for lines in [
        cursor("n, (SELECT pay(9)), pay(n) FROM owed; FETCH c; FETCH c"),
        cursor("pay(n) FROM owed WHERE n NOT IN (SELECT pay(generate_series(1, 2))); FETCH c"),
        cursor("sum(pay(n)) OVER (ORDER BY n) FROM owed; FETCH c"),
        cursor("nextval('numbers'), total() FROM owed OFFSET 1; FETCH c; SELECT pay(1); FETCH c"),
        cursor("pay(n) FROM owed; FETCH 2 c; FETCH PRIOR c"),
        cursor("nextval('numbers') FROM owed UNION ALL TABLE owed; FETCH c; FETCH FIRST c"),
        portal("SELECT sum(pay(n)) OVER (ORDER BY n) FROM owed", &["Execute p 1"]),
        portal("SELECT total() FROM owed", &["Query SELECT pay(1)", "Execute p"]),
        portal("TABLE owed", &["Query FETCH p"]),
        Vec::from_iter(call.iter().chain(&call).map(|it| it.to_string())),
    ] {
        let mut client = Session::open(&cluster, Protocol::Simple);
        let mut heard = Vec::new();
        for line in lines.iter().map(String::as_str).chain(["Sync"]) {
            client.send_messages(&[line]);
            if line.starts_with("Query") || line == "Sync" {
                heard.extend(client.hear());
            }
        }
        if error_in(&heard) != Some("0A000") {
            served.push((lines, heard));
        }
        client.run(&["ROLLBACK"]);
    }
    assert!(served.is_empty(), "{served:#?}");
    assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM paid"), "0");
}

#[test]
fn a_procedure_that_has_committed_is_not_said_to_have_written_nothing() {
    let (cluster, mut admin) = bank();
    let mut client = cluster.connect(0);
    let debits = format!("DO 'BEGIN LOOP {DEBIT}; COMMIT; END LOOP; END'");
    let call = std::thread::spawn(move || client.batch_execute(&debits).unwrap_err());
    eventually("a part has committed", || moved(&mut admin)[0] > 64);
    cluster.kill(1);
    cluster.kill(2);
    let error = call.join().unwrap();
    let hint = error.as_db_error().and_then(|error| error.hint()).unwrap_or_default();
    assert!(hint.starts_with("What the procedure committed earlier stays"), "{error:?}");
}
