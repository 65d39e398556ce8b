//! Real clients, unchanged: each runs its example from `examples/clients`, then a longer tour.
//! `examples/clients/install` installs them.

use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::{Cluster, succeed};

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
fn jdbc() {
    pays_and_tours(|| command("java", &["-ea", "-cp", JDBC]), "jdbc/Pay.java", "JdbcTour.java");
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
    let node = || {
        let mut node = command("node", &[]);
        node.env("NODE_PATH", root().join("target/clients/node_modules"));
        node
    };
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
