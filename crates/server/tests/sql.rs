//! Our SQL gives PostgreSQL's answers, on one node and on several.
//!
//! To add a case, write it into a file in `sql/` and let PostgreSQL fill in the result:
//! `cargo run -p shardline-oracle -- record crates/server/tests/sql/FILE.slt`.

mod harness;

use std::path::PathBuf;

use harness::Cluster;
use shardline_oracle::{Reference, compare, logic_test};

fn files() -> impl Iterator<Item = PathBuf> {
    std::fs::read_dir("tests/sql").unwrap().map(|entry| entry.unwrap().path())
}

#[track_caller]
fn assert_none(failures: Vec<String>) {
    assert!(failures.is_empty(), "{} failed:\n\n{}", failures.len(), failures.join("\n"));
}

/// Each of a file's connections goes to another node.
fn run_files(size: u16) {
    let run = |file: PathBuf| {
        let (cluster, mut nodes) = (Cluster::start(size), (0..size).cycle());
        logic_test::run(&file, || cluster.connect(nodes.next().unwrap())).unwrap()
    };
    assert_none(files().flat_map(run).collect());
}

#[test]
fn files_pass_on_one_node() {
    run_files(1);
}

#[test]
fn files_pass_on_three_nodes() {
    run_files(3);
}

#[test]
fn files_pass_on_postgresql() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let run = |file: PathBuf| {
        postgres.reset().unwrap();
        logic_test::run(&file, || postgres.connect().unwrap()).unwrap()
    };
    assert_none(files().flat_map(run).collect());
}

/// `shardline-oracle compare` runs more seeds.
#[test]
fn random_statements_get_postgresqls_answers() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    // With few partitions, rows both share them and lie apart.
    let cluster = Cluster::start_with(3, &["--partitions", "7"]);
    let mut nodes = [0, 1, 2].map(|node| cluster.connect(node));
    let report = compare(&mut nodes, &postgres, 0..12, |_| {}).unwrap();
    assert!(report.differences.is_empty(), "{report}");
    assert!(report.with_rows > report.statements / 3, "too little was compared: {report}");
}

#[test]
fn what_postgresql_has_and_we_lack_is_refused_by_name() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    for (expression, name) in [
        ("to_tsvector('a')", "to_tsvector"),
        ("length('a'::bytea, 'UTF8')", "length(bytea, unknown)"),
        ("'a'::text @@ 'b'::text", "text @@ text"),
        ("'a'::text ~<~ 'b'", "~<~"),
        ("NULL::int4multirange", "int4multirange"),
        ("ARRAY[]::tsquery[]", "tsquery"),
    ] {
        let error = client.simple_query(&format!("SELECT {expression}")).unwrap_err();
        let error = error.as_db_error().unwrap();
        assert!(error.code().code() == "0A000" && error.message().contains(name), "{error}");
    }
}

#[test]
fn changes_of_schema_that_would_lose_data_are_refused() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect(0);
    let setup = "
        CREATE TYPE size AS ENUM ('s');  CREATE TYPE parcel AS (size size, weight int);
        CREATE TYPE code AS ENUM ('a');  CREATE DOMAIN coded AS text CHECK (VALUE::code = 'a');
        CREATE TABLE t (id int PRIMARY KEY, v int, p parcel, c coded);  INSERT INTO t VALUES (1, 5);
        CREATE FUNCTION v_of(int) RETURNS int LANGUAGE sql AS 'SELECT v FROM t WHERE id = $1';
        CREATE TYPE pair AS (a int, b int);  CREATE FUNCTION two() RETURNS int RETURN ('(1,2)'::pair).b";
    client.batch_execute(setup).unwrap();
    for change in [
        "ALTER TABLE t ALTER v TYPE bigint USING v_of(id)",
        "ALTER TABLE t ADD w int DEFAULT v_of(1)",
        "DROP TYPE size CASCADE",
        "DROP TYPE code CASCADE",
        "ALTER TYPE pair DROP ATTRIBUTE a",
    ] {
        let error = client.batch_execute(change).unwrap_err();
        assert_eq!(error.code().unwrap().code(), "0A000", "{change}");
    }
    client.batch_execute("DROP SCHEMA public CASCADE").unwrap();
}

#[test]
fn nothing_passes_for_valid_that_has_not_been_checked() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect(0);
    let setup = "
        CREATE TABLE t (id int PRIMARY KEY, u int, padding text);
        INSERT INTO t SELECT i, i % 1000, repeat('x', 1000) FROM generate_series(1, 2000) i;
        CREATE FUNCTION is_lucky(int) RETURNS boolean LANGUAGE sql AS 'SELECT $1 <> 13';
        ALTER TABLE t ADD CONSTRAINT lucky CHECK (is_lucky(id)) NOT VALID";
    client.batch_execute(setup).unwrap();
    for (change, code) in [
        ("ALTER TABLE t VALIDATE CONSTRAINT lucky", "23514"),
        ("CREATE UNIQUE INDEX CONCURRENTLY once ON t (u)", "23505"),
        ("REINDEX INDEX once", "0A000"),
    ] {
        let error = client.batch_execute(change).unwrap_err();
        assert_eq!(error.code().unwrap().code(), code, "{change}");
    }
}
