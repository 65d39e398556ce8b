//! Nobody gets in who should not, and those who do can touch only what they were granted.

mod audit;
mod audit_outcomes;
mod columns;
mod escalation;
mod hidden_locks;
mod leaks;
mod orders;
mod policies;
mod sessions;
mod snapshot_tables;
mod snapshots;
mod woken;

use std::process::Command;

use postgres::{Client, Error, NoTls};

use crate::harness::{self, Cluster, fail, shardline, succeed};

const PASSWORD: &str = "cörrect horse";

fn log_in(cluster: &Cluster, role: &str, password: &str) -> Result<Client, Error> {
    let mut config = postgres::Config::new();
    config.host("127.0.0.1").port(cluster.sql_port(1)).dbname("shardline");
    config.user(role).password(password).connect(NoTls)
}

#[track_caller]
fn code<T>(result: Result<T, Error>) -> String {
    let error = result.err().expect("it was allowed");
    error.code().unwrap_or_else(|| panic!("{error:?}")).code().to_owned()
}

/// A cluster, its superuser, and a role that has been granted nothing.
fn with_gate() -> (Cluster, Client, Client) {
    let cluster = Cluster::start_with(3, &["--partitions", "16", "--", "--log-level", "trace"]);
    let mut admin = cluster.connect(0);
    admin.batch_execute(include_str!("../../../examples/clients/schema.sql")).unwrap();
    admin.batch_execute(&format!("CREATE USER gate PASSWORD '{PASSWORD}'")).unwrap();
    let gate = log_in(&cluster, "gate", PASSWORD).unwrap();
    (cluster, admin, gate)
}

#[test]
fn a_role_and_a_database_keep_to_their_connection_limits() {
    let (cluster, mut admin, gate) = with_gate();
    let again = || log_in(&cluster, "gate", PASSWORD);
    admin.batch_execute("ALTER ROLE gate CONNECTION LIMIT 2").unwrap();
    let _second = again().unwrap();
    assert_eq!(code(again()), "53300");
    drop(gate);
    harness::eventually("a closed session makes room", || again().is_ok());

    let limits =
        "ALTER ROLE gate CONNECTION LIMIT -1;  ALTER DATABASE shardline CONNECTION LIMIT 1";
    admin.batch_execute(limits).unwrap();
    assert_eq!(code(again()), "53300");
    let shown = "SELECT concat(rolconnlimit, datconnlimit) FROM pg_roles, pg_database
        WHERE rolname = 'gate' AND datname = 'shardline'";
    assert_eq!(harness::ask(&mut cluster.connect(1), shown), "-11");
    assert_eq!(harness::ask(&mut admin, "ALTER ROLE gate CONNECTION LIMIT -2"), "22023");
}

#[test]
fn a_login_needs_the_current_password() {
    let (cluster, mut admin, mut gate) = with_gate();
    assert_eq!(code(log_in(&cluster, "gate", "a guess")), "28P01");
    assert_eq!(code(log_in(&cluster, "nobody", PASSWORD)), "28P01");

    gate.batch_execute("ALTER ROLE gate PASSWORD 'battery staple'").unwrap();
    assert_eq!(code(log_in(&cluster, "gate", PASSWORD)), "28P01");
    log_in(&cluster, "gate", "battery staple").unwrap();
    admin.batch_execute("ALTER ROLE gate VALID UNTIL '2020-01-01'").unwrap();
    assert_eq!(code(log_in(&cluster, "gate", "battery staple")), "28P01");
    admin.batch_execute("ALTER ROLE gate VALID UNTIL 'infinity'").unwrap();
    log_in(&cluster, "gate", "battery staple").unwrap();
    admin.batch_execute("ALTER ROLE gate NOLOGIN").unwrap();
    assert_eq!(code(log_in(&cluster, "gate", "battery staple")), "28P01");

    assert_eq!(code(admin.batch_execute("CREATE USER gate PASSWORD 'battery staple'")), "42710");
    for node in 0..3 {
        let messages = cluster.messages(node);
        for secret in ["horse", "staple"] {
            let as_bytes = format!("{:?}", secret.as_bytes()).replace(['[', ']'], "");
            assert!(
                !messages.contains(secret) && !messages.contains(&as_bytes),
                "{secret} is logged"
            );
        }
    }
}

#[test]
fn a_gate_can_call_one_function_and_nothing_else() {
    let (_cluster, mut admin, mut gate) = with_gate();
    let pay = "SELECT pay_once(gen_random_uuid(), 1, 2, 1)";
    admin
        .batch_execute(&format!(
            "CREATE VIEW balances AS SELECT balance FROM purses;
             CREATE SEQUENCE tickets;
             CREATE FUNCTION tap() RETURNS text SECURITY DEFINER LANGUAGE sql AS '{pay}';
             CREATE FUNCTION empty(int) RETURNS void SECURITY DEFINER LANGUAGE sql
                 AS 'UPDATE purses SET balance = 0';
             CREATE FUNCTION peek(n bigint) RETURNS numeric LANGUAGE plpgsql
                 AS 'BEGIN RETURN (SELECT balance FROM purses WHERE id = n); END';
             REVOKE EXECUTE ON FUNCTION tap(), empty FROM PUBLIC;
             GRANT EXECUTE ON FUNCTION tap TO gate"
        ))
        .unwrap();
    assert_eq!(gate.query_one("SELECT tap()", &[]).unwrap().get::<_, &str>(0), "paid");
    for sql in [
        pay,
        "SELECT empty(1)",
        "SELECT * FROM empty(1)",
        "SELECT peek(1)",
        "SELECT peek(2)",
        "SELECT tap(), (SELECT count(*) FROM purses)",
        "SELECT * FROM balances",
        "SELECT nextval('tickets')",
        "SELECT setval('tickets', 5)",
        "WITH gone AS (DELETE FROM purses RETURNING id) SELECT 1",
        "INSERT INTO purses VALUES (3, 100)",
        "UPDATE purses SET balance = balance + 1 WHERE id = 1",
        "COPY purses TO STDOUT",
        "EXPLAIN SELECT * FROM purses",
        "DO 'BEGIN PERFORM tap(); DELETE FROM purses; END'",
        "DO 'BEGIN DROP TABLE purses CASCADE; END'",
        "TRUNCATE purses",
        "CREATE TABLE mine (id int)",
        "CREATE OR REPLACE FUNCTION tap() RETURNS text LANGUAGE sql AS 'SELECT 1'",
        "SELECT create_reference_table('purses')",
        "GRANT ALL ON purses TO gate",
        "ALTER ROLE gate SUPERUSER",
        "ALTER ROLE shardline PASSWORD 'mine now'",
    ] {
        assert_eq!(code(gate.batch_execute(sql)), "42501", "{sql}");
    }
}

#[test]
fn grants_take_effect_at_once_on_every_node() {
    let (_cluster, mut admin, mut gate) = with_gate();
    let read = gate.prepare("SELECT count(*) FROM purses").unwrap();
    admin.batch_execute("CREATE ROLE auditors; GRANT auditors TO gate").unwrap();
    admin.batch_execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO auditors").unwrap();
    gate.query_one(&read, &[]).unwrap();
    assert_eq!(code(gate.batch_execute("SELECT * FROM purses FOR UPDATE")), "42501");
    admin.batch_execute("REVOKE auditors FROM gate").unwrap();
    assert_eq!(code(gate.query_one(&read, &[])), "42501");

    // A write that reads rows needs the right to read them.
    admin.batch_execute("GRANT INSERT, UPDATE ON purses TO gate").unwrap();
    gate.batch_execute("INSERT INTO purses VALUES (3, 0); UPDATE purses SET balance = 1").unwrap();
    assert_eq!(code(gate.batch_execute("UPDATE purses SET balance = 1 WHERE id = 1")), "42501");
    assert_eq!(code(gate.batch_execute("INSERT INTO purses VALUES (4, 0) RETURNING id")), "42501");

    // A connection outlives its role, but not its rights.
    admin.batch_execute("REVOKE ALL ON purses FROM gate; DROP ROLE gate").unwrap();
    assert_eq!(code(gate.batch_execute("INSERT INTO purses VALUES (5, 0)")), "42501");
}

#[test]
fn a_session_takes_on_only_roles_that_it_belongs_to() {
    let (cluster, mut admin, mut gate) = with_gate();
    assert_eq!(code(gate.batch_execute("SET ROLE shardline")), "42501");
    let url = format!("postgresql://gate@{}/shardline", cluster.sql_address(0));
    let mut sly: postgres::Config = url.parse().unwrap();
    assert_eq!(code(sly.password(PASSWORD).options("-c role=shardline").connect(NoTls)), "42501");

    admin.batch_execute("SET ROLE gate; RESET ALL").unwrap();
    let names = admin.query_one("SELECT current_user || ' ' || session_user", &[]).unwrap();
    assert_eq!(names.get::<_, &str>(0), "gate shardline");
    assert_eq!(code(admin.batch_execute("TABLE purses")), "42501");
    assert_eq!(code(admin.batch_execute("TABLE shardline_dump")), "42501");
    admin.batch_execute("RESET ROLE; TABLE purses").unwrap();
}

#[test]
fn psql_logs_in_over_tls_and_checks_the_certificate() {
    let certs = tempfile::TempDir::new().unwrap();
    succeed(shardline().args(["certs", "--dir"]).arg(certs.path()));
    let cluster = Cluster::start_with(1, &["--certs", certs.path().to_str().unwrap()]);
    cluster.connect(0).batch_execute(&format!("CREATE USER gate PASSWORD '{PASSWORD}'")).unwrap();
    let psql = |password: &str| {
        let url =
            format!("postgresql://gate@{}/shardline?sslmode=verify-full", cluster.sql_address(0));
        let mut psql = Command::new("psql");
        psql.env("PGSSLROOTCERT", certs.path().join("ca.pem")).env("PGPASSWORD", password);
        psql.args(["-XAt", &url, "-c", "SELECT current_user, length(repeat('x', 100000))"]);
        psql
    };
    assert_eq!(succeed(&mut psql(PASSWORD)), "gate|100000\n");
    assert!(fail(&mut psql("a guess")).contains("password authentication failed"));
}

#[test]
fn with_certificates_even_a_local_superuser_needs_its_password_once_it_has_one() {
    let certs = tempfile::TempDir::new().unwrap();
    succeed(shardline().args(["certs", "--dir"]).arg(certs.path()));
    let cluster = Cluster::start_with(2, &["--certs", certs.path().to_str().unwrap()]);
    let set_password = format!("ALTER ROLE shardline PASSWORD '{PASSWORD}'");
    cluster.connect(0).batch_execute(&set_password).unwrap();
    assert_eq!(code(log_in(&cluster, "shardline", "a guess")), "28P01");
    log_in(&cluster, "shardline", PASSWORD).unwrap();
}

#[test]
fn a_roles_settings_are_where_its_sessions_start() {
    let (cluster, mut admin, mut gate) = with_gate();
    gate.batch_execute("ALTER ROLE gate SET lock_timeout = 2000").unwrap();
    assert_eq!(code(gate.batch_execute("ALTER ROLE shardline SET lock_timeout = 1")), "42501");
    assert_eq!(code(gate.batch_execute("SET SESSION AUTHORIZATION shardline")), "42501");
    for way in ["SET", "ALTER ROLE gate SET"] {
        assert_eq!(
            code(gate.batch_execute(&format!("{way} session_replication_role = replica"))),
            "42501"
        );
    }
    assert_eq!(code(admin.batch_execute("GRANT pg_read_all_data TO gate")), "0A000");
    let mut gate = log_in(&cluster, "gate", PASSWORD).unwrap();
    gate.batch_execute("SET lock_timeout = 0; RESET lock_timeout").unwrap();
    assert_eq!(gate.query_one("SHOW lock_timeout", &[]).unwrap().get::<_, &str>(0), "2s");

    let mut psql = Command::new("psql");
    psql.args(["-X", &format!("postgresql://shardline@{}", cluster.sql_address(0))]);
    psql.args(["-c", "CREATE ROLE r; GRANT r TO gate; REVOKE r FROM gate"]);
    assert_eq!(succeed(&mut psql), "CREATE ROLE\nGRANT ROLE\nREVOKE ROLE\n");
}

#[test]
fn changes_to_temporary_tables_restart_nobody_else() {
    let (_cluster, mut admin, mut gate) = with_gate();
    let each =
        |template: &str| (0..70).map(|n| template.replace('#', &n.to_string())).collect::<String>();
    gate.batch_execute(&each("CREATE TEMP TABLE t# (n int); CREATE TEMP TABLE u# ();")).unwrap();
    let setup = "CREATE TABLE late (attempt bigint);  CREATE SEQUENCE attempts;
        GRANT SELECT ON attempts TO gate";
    admin.batch_execute(setup).unwrap();
    std::thread::scope(|scope| {
        let work = "SELECT nextval('attempts'), pg_sleep(1);  INSERT INTO late VALUES (lastval())";
        scope.spawn(|| admin.batch_execute(work).unwrap());
        let begun = "SELECT FROM attempts WHERE is_called";
        harness::eventually("it has begun", || gate.execute(begun, &[]).unwrap() > 0);
        gate.batch_execute(&each("ALTER TABLE t# ALTER n SET DEFAULT 1;")).unwrap();
    });
    assert_eq!(admin.query_one("TABLE late", &[]).unwrap().get::<_, i64>(0), 1);
}

#[test]
fn a_role_cannot_hold_up_changes_to_what_it_may_not_use() {
    let (_cluster, mut admin, mut gate) = with_gate();
    let setup = "CREATE TABLE vault (id int);  CREATE SCHEMA own AUTHORIZATION gate;
        SET statement_timeout = '20s'";
    admin.batch_execute(setup).unwrap();
    for definition in [
        "VIEW own.v AS TABLE vault",
        "FUNCTION own.f() RETURNS SETOF vault LANGUAGE plpgsql AS 'BEGIN END'",
    ] {
        gate.batch_execute(&format!("BEGIN; CREATE TABLE own.t (); CREATE {definition}")).unwrap();
        admin.batch_execute("ALTER TABLE vault ADD n int; ALTER TABLE vault DROP n").unwrap();
        assert_eq!(code(gate.batch_execute("COMMIT")), "40001", "{definition}");
    }
    gate.batch_execute("BEGIN; CREATE TABLE own.t (); ALTER ROLE gate SET a.b = 1").unwrap();
    admin.batch_execute("CREATE ROLE another").unwrap();
    assert_eq!(code(gate.batch_execute("COMMIT")), "40001");
}

#[test]
fn a_role_can_neither_bloat_the_schema_nor_keep_others_from_changing_it() {
    let (_cluster, mut admin, mut gate) = with_gate();
    let huge = "A".repeat(100_000);
    assert_eq!(code(gate.batch_execute(&format!("ALTER ROLE gate SET a.b = '{huge}'"))), "54000");
    let key = format!("{}=", "A".repeat(43));
    let verifier = format!("SCRAM-SHA-256$4096:{huge}${key}:{key}");
    gate.batch_execute(&format!("ALTER ROLE gate PASSWORD '{verifier}'")).unwrap();
    let stored = "SELECT length(rolpassword) < 1000 FROM pg_authid WHERE rolname = 'gate'";
    assert!(admin.query_one(stored, &[]).unwrap().get::<_, bool>(0));

    let setup = "CREATE TABLE queue (id serial);  SET statement_timeout = '20s';  CREATE ROLE app";
    admin.batch_execute(setup).unwrap();
    for change in [
        "TRUNCATE queue",
        "SELECT setval('queue_id_seq', 5)",
        "SET ROLE app; CREATE TEMP TABLE scratch (id int)",
    ] {
        gate.batch_execute(
            "BEGIN; ALTER ROLE gate RESET ALL; ALTER ROLE gate SET lock_timeout = 2",
        )
        .unwrap();
        admin.batch_execute(change).unwrap();
        gate.batch_execute("COMMIT").unwrap();
    }
    gate.batch_execute("BEGIN; ALTER ROLE gate SET lock_timeout = 1").unwrap();
    admin.batch_execute("RESET ROLE; CREATE ROLE another").unwrap();
    assert_eq!(code(gate.batch_execute("COMMIT")), "40001");
}
