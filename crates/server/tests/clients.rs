//! Real clients, unchanged: each runs its example from `examples/clients`, then a longer tour.
//! `examples/clients/install` installs them.

use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Cluster, ask, succeed};

const REQUEST: &str = "c0ffee00-0000-4000-8000-000000000001";
const JDBC: &str = "/usr/share/java/postgresql.jar";

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn example(path: &str) -> PathBuf {
    root().join("examples/clients").join(path)
}

fn tour(name: &str) -> PathBuf {
    root().join("crates/server/tests/clients").join(name)
}

/// A cluster with the examples' schema.
fn bank() -> Cluster {
    let cluster = Cluster::start(3);
    let schema = include_str!("../../../examples/clients/schema.sql");
    cluster.connect(0).batch_execute(schema).unwrap();
    cluster
}

/// Nothing listens at the first, so the client must move on.
fn hosts(cluster: &Cluster) -> String {
    [3, 1, 2].map(|node| cluster.sql_address(node)).join(",")
}

fn pays_exactly_once(cluster: &Cluster, example: &mut Command) {
    example.args([&hosts(cluster), REQUEST]);
    assert_eq!(succeed(example).trim(), "paid");
    assert_eq!(succeed(example).trim(), "already paid");
    let balance =
        cluster.connect(0).query_one("SELECT balance::text FROM purses WHERE id = 2", &[]);
    assert_eq!(balance.unwrap().get::<_, &str>(0), "2.50");
}

fn pays_and_tours(interpreter: fn() -> Command, example_path: &str, tour_name: &str) {
    let cluster = bank();
    pays_exactly_once(&cluster, interpreter().arg(example(example_path)));
    succeed(interpreter().arg(tour(tour_name)).arg(cluster.sql_address(1)));
}

fn command(program: impl AsRef<Path>, arguments: &[&str]) -> Command {
    let mut command = Command::new(program.as_ref());
    command.args(arguments);
    command
}

fn python() -> Command {
    command(root().join("target/clients/python/bin/python"), &[])
}

fn java() -> Command {
    command("java", &["-ea", "-cp", JDBC])
}

fn node() -> Command {
    let mut node = command("node", &[]);
    node.env("NODE_PATH", root().join("target/clients/node_modules"));
    node
}

fn libpq(program: &str, cluster: &Cluster) -> Command {
    let mut command = Command::new(program);
    command.env("PGHOST", "127.0.0.1").env("PGPORT", cluster.sql_port(1).to_string());
    command.env("PGUSER", "shardline").env("PGDATABASE", "shardline");
    command
}

#[test]
fn psycopg() {
    pays_and_tours(python, "python/with_psycopg.py", "psycopg_tour.py");
}

#[test]
fn sqlalchemy() {
    pays_and_tours(python, "python/with_sqlalchemy.py", "sqlalchemy_tour.py");
}

#[test]
fn a_client_that_routes_pays_exactly_once_and_does_not_wait_for_a_paused_node() {
    let cluster = bank();
    pays_exactly_once(&cluster, python().arg(example("python/routing.py")));
    cluster.signal(2, Signal::STOP);
    let requests = (0..20).map(|number| format!("c0ffee00-0000-4000-8000-1{number:011}"));
    let mut routing = python();
    routing.arg(example("python/routing.py")).arg(hosts(&cluster)).args(requests);
    let answers = succeed(&mut routing);
    cluster.signal(2, Signal::CONT);
    assert_eq!(answers.lines().filter(|it| it.ends_with("paid")).count(), 20);
    assert_eq!(
        ask(&mut cluster.connect(0), "SELECT balance::text FROM purses WHERE id = 2"),
        "52.50"
    );
}

/// An earlier try with the same id may still be on its way, and arrive after a top-up.
#[test]
fn a_payment_that_the_examples_refuse_is_never_paid() {
    let cluster = bank();
    let mut admin = cluster.connect(0);
    for balance in [0, 10] {
        admin
            .batch_execute(&format!("UPDATE purses SET balance = {balance} WHERE id = 1"))
            .unwrap();
        let mut routing = python();
        routing.arg(example("python/routing.py")).args([&hosts(&cluster), REQUEST]);
        assert_eq!(succeed(&mut routing).trim(), "refused");
    }
    assert_eq!(ask(&mut admin, "SELECT count(*) FROM payments"), "0");
}

#[test]
fn the_examples_payment_neither_makes_nor_destroys_money() {
    let cluster = bank();
    let mut admin = cluster.connect(0);
    for (arguments, answer) in [
        ("1, 77, 10", "refused"),
        ("77, 2, 10", "refused"),
        ("1, 2, 'NaN'", "refused"),
        ("1, 2, 0.005", "paid"),
    ] {
        let pay = format!("SELECT pay_once(gen_random_uuid(), {arguments})");
        assert_eq!(ask(&mut admin, &pay), answer, "{arguments}");
        assert_eq!(ask(&mut admin, "SELECT sum(balance) FROM purses"), "1000.00", "{arguments}");
    }
}

#[test]
fn the_examples_go_on_to_another_node_in_a_planned_restart() {
    let cluster = bank();
    cluster.run(&["restart", "--node", "1", "--prepare", "--notice", "0"]);
    let hosts = [1, 2].map(|node| cluster.sql_address(node)).join(",");
    let mut go = command("go", &["run"]);
    go.current_dir(example("pgx"));
    let examples = [
        (python(), "python/with_psycopg.py"),
        (python(), "python/with_sqlalchemy.py"),
        (python(), "python/routing.py"),
        (java(), "jdbc/Pay.java"),
        (node(), "node-postgres/pay.js"),
        (go, "pgx/pay.go"),
        (command("sh", &[]), "psql/pay.sh"),
    ];
    for (number, (mut interpreter, path)) in examples.into_iter().enumerate() {
        let request = format!("c0ffee00-0000-4000-8000-1{number:011}");
        let answer = succeed(interpreter.arg(example(path)).args([&hosts, &request]));
        assert_eq!(answer.trim(), "paid", "{path}");
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    assert_eq!(runtime.block_on(with_tokio_postgres::pay(&hosts, REQUEST)).unwrap(), "paid");
}

#[test]
fn jdbc() {
    pays_and_tours(java, "jdbc/Pay.java", "JdbcTour.java");
}

#[test]
fn drivers_prepare_their_cached_statements_again_after_a_new_column() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    for (mut driver, program) in [
        (java(), "JdbcNewColumn.java"),
        (python(), "asyncpg_new_column.py"),
        (node(), "postgres_js_new_column.js"),
    ] {
        let setup =
            "DROP TABLE IF EXISTS wallets; CREATE TABLE wallets (id int PRIMARY KEY, paid int);
            INSERT INTO wallets VALUES (1, 0)";
        admin.batch_execute(setup).unwrap();
        succeed(driver.arg(tour(program)).arg(cluster.sql_address(1)));
        assert_eq!(ask(&mut admin, "SELECT paid FROM wallets"), "30", "{program}");
    }
}

#[test]
fn errors_name_the_schema_of_their_table_or_domain() {
    let cluster = Cluster::start(3);
    let mut client = cluster.connect(1);
    let setup = "CREATE SCHEMA app; CREATE DOMAIN app.fare AS int NOT NULL CHECK (VALUE > 0);
        CREATE TABLE t (id int PRIMARY KEY);
        CREATE TABLE app.t (id int PRIMARY KEY, n int NOT NULL CHECK (n > 0), up int REFERENCES t,
            fare app.fare DEFAULT 1, days int4range, EXCLUDE USING gist (days WITH &&));
        CREATE TABLE app.parts (id int) PARTITION BY LIST (id);
        INSERT INTO t VALUES (1); INSERT INTO app.t VALUES (1, 1, 1, 1, '[1,5)')";
    client.batch_execute(setup).unwrap();
    for (statement, code, schema) in [
        ("INSERT INTO t VALUES (1)", "23505", Some("public")),
        ("INSERT INTO app.t VALUES (1, 1)", "23505", Some("app")),
        ("UPDATE app.t SET n = NULL", "23502", Some("app")),
        ("UPDATE app.t SET n = n - 1 WHERE id = 1", "23514", Some("app")),
        ("UPDATE app.t SET up = 2", "23503", Some("app")),
        ("DELETE FROM t", "23503", Some("app")),
        ("INSERT INTO app.t VALUES (2, 1, 1, 1, '[2,3)')", "23P01", Some("app")),
        ("INSERT INTO app.parts VALUES (1)", "23514", Some("app")),
        ("ALTER TABLE app.t ADD CHECK (n > 1)", "23514", Some("app")),
        ("UPDATE app.t SET fare = -n", "23514", Some("app")),
        ("UPDATE app.t SET fare = nullif(n, 1)", "23502", Some("app")),
        ("DO $$ BEGIN RAISE 'no' USING TABLE = 't'; END $$", "P0001", None),
    ] {
        for before in ["", "BEGIN; SELECT FROM t"] {
            client.batch_execute(before).unwrap();
            let error = client.batch_execute(statement).expect_err(statement);
            let error = error.as_db_error().unwrap();
            assert_eq!((error.code().code(), error.schema()), (code, schema), "{statement}");
            client.batch_execute("ROLLBACK").unwrap();
        }
    }
}

#[test]
fn pgx() {
    let go = || {
        let mut go = command("go", &["run"]);
        go.current_dir(example("pgx"));
        go
    };
    pays_and_tours(go, "pgx/pay.go", "pgx_tour.go");
}

#[test]
fn node_postgres() {
    pays_and_tours(node, "node-postgres/pay.js", "node_tour.js");
}

#[path = "../../../examples/clients/tokio-postgres/pay.rs"]
#[expect(dead_code, reason = "its `main` is for `cargo run --example`")]
mod with_tokio_postgres;

#[test]
fn tokio_postgres() {
    let cluster = bank();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let pay = || runtime.block_on(with_tokio_postgres::pay(&hosts(&cluster), REQUEST)).unwrap();
    assert_eq!([pay(), pay()], ["paid", "already paid"]);
}

/// The expected output is PostgreSQL 15's.
#[test]
fn psql() {
    let cluster = bank();
    let mut psql = libpq("psql", &cluster);
    psql.args(["-X", "--echo-all", "--set=ON_ERROR_STOP=1", "--file"]).arg(tour("psql_tour.sql"));
    let lines = |text: &str| text.lines().map(str::trim_end).collect::<Vec<_>>().join("\n");
    let (shown, expected) = (succeed(&mut psql), include_str!("clients/psql_tour.out"));
    assert!(lines(&shown) == lines(expected), "psql showed:\n{shown}");

    pays_exactly_once(&cluster, &mut command(example("psql/pay.sh"), &[]));
}

#[test]
fn pgbench() {
    let cluster = bank();
    let pgbench = |arguments: &str| succeed(libpq("pgbench", &cluster).args(arguments.split(' ')));
    let holds = |sql: &str| cluster.connect(0).query_one(sql, &[]).unwrap().get::<_, bool>(0);
    pgbench("--initialize --foreign-keys");
    for script in ["tpcb-like", "simple-update", "select-only"] {
        for mode in ["simple", "extended", "prepared"] {
            let report = pgbench(&format!("-b {script} -M {mode} -c 4 -t 25 --max-tries=10000"));
            assert!(report.contains("processed: 100/100"), "{report}");
        }
        if script == "tpcb-like" {
            assert!(holds(
                "SELECT sum(abalance) = (SELECT sum(tbalance) FROM pgbench_tellers)
                    AND sum(abalance) = (SELECT sum(bbalance) FROM pgbench_branches)
                 FROM pgbench_accounts"
            ));
        }
    }
    succeed(
        libpq("pgbench", &cluster).args(["-n", "-t", "10", "-f"]).arg(example("pgbench/pay.sql")),
    );
    assert!(holds("SELECT count(*) = 10 FROM payments"));
}
