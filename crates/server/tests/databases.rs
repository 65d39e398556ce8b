//! Databases, which share a cluster's roles and nothing else, and sessions' temporary schemas.

use postgres::{Client, NoTls};

use crate::harness::{Cluster, eventually, shardline, succeed};

fn connect(cluster: &Cluster, user: &str, database: &str) -> Result<Client, postgres::Error> {
    Client::connect(
        &format!("postgresql://{user}:secret@{}/{database}", cluster.sql_address(1)),
        NoTls,
    )
}

fn code<T>(result: Result<T, postgres::Error>) -> String {
    result.err().and_then(|error| Some(error.code()?.code().into())).unwrap_or_default()
}

fn text(client: &mut Client, sql: &str) -> String {
    client.query_one(sql, &[]).unwrap().get(0)
}

#[test]
fn a_test_runner_makes_uses_and_drops_its_own_database() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    admin
        .batch_execute(
            "CREATE USER runner CREATEDB PASSWORD 'secret'; CREATE USER other PASSWORD 'secret';
             CREATE TABLE t (id int PRIMARY KEY, place text); INSERT INTO t VALUES (1, 'first')",
        )
        .unwrap();
    let mut runner = connect(&cluster, "runner", "postgres").unwrap();
    runner.batch_execute("CREATE DATABASE test ENCODING = 'unicode' TEMPLATE template0").unwrap();
    assert_eq!(code(runner.batch_execute("CREATE DATABASE test")), "42P04");
    runner.batch_execute("ALTER DATABASE test SET timezone = 'Asia/Tokyo'").unwrap();

    let mut test = connect(&cluster, "runner", "test").unwrap();
    assert_eq!(code(test.batch_execute("TABLE t")), "42P01");
    test.batch_execute(
        "CREATE TABLE t (id serial PRIMARY KEY, place text);
         INSERT INTO t (place) SELECT current_database() FROM generate_series(1, 50)",
    )
    .unwrap();
    assert_eq!(
        text(&mut test, "SELECT max(place) || current_setting('timezone') FROM t"),
        "testAsia/Tokyo"
    );
    assert_eq!(text(&mut admin, "SELECT max(place) FROM t"), "first");
    assert_eq!(code(admin.batch_execute("DROP ROLE runner")), "2BP01");
    assert_eq!(code(test.batch_execute("DROP DATABASE test")), "55006");
    let mut other = connect(&cluster, "other", "postgres").unwrap();
    assert_eq!(code(other.batch_execute("DROP DATABASE test")), "42501");
    runner.batch_execute("REVOKE CONNECT ON DATABASE test FROM PUBLIC").unwrap();
    assert_eq!(code(connect(&cluster, "other", "test")), "42501");

    let (dir, copy) = (cluster.dir().join("backup"), Cluster::start(2));
    succeed(shardline().args(["backup", &cluster.sql_address(0), "--to"]).arg(&dir));
    succeed(shardline().args(["restore", &copy.sql_address(0), "--from"]).arg(&dir));
    let mut restored = connect(&copy, "runner", "test").unwrap();
    restored.batch_execute("ALTER TABLE t ADD n int; CREATE TABLE u ()").unwrap();
    assert_eq!(
        text(&mut restored, "SELECT count(*) || current_setting('timezone') FROM t"),
        "50Asia/Tokyo"
    );
    assert_eq!(code(connect(&copy, "other", "test")), "42501");

    runner.batch_execute("DROP DATABASE test WITH (FORCE)").unwrap();
    assert!(test.batch_execute("TABLE t").is_err());
    assert_eq!(code(connect(&cluster, "runner", "test")), "3D000");
    admin.batch_execute("DROP ROLE runner").unwrap();
}

#[test]
fn temporary_tables_go_with_their_session_or_its_node() {
    let cluster = Cluster::start(3);
    cluster.wait();
    let mut admin = cluster.connect(0);
    let mut sessions = [1, 2].map(|node| cluster.connect(node));
    for session in &mut sessions {
        session.batch_execute("CREATE TEMP TABLE t AS SELECT 1 AS n").unwrap();
    }
    let count =
        |admin: &mut Client| text(admin, "SELECT count(*)::text FROM pg_class WHERE relname = 't'");
    assert_eq!(count(&mut admin), "2");
    let namespace =
        text(&mut admin, "SELECT min(oid::regclass::text) FROM pg_class WHERE relname = 't'");
    assert_eq!(code(admin.batch_execute(&format!("TABLE {namespace}"))), "42501");
    let dumped = "SELECT count(*)::text FROM shardline_dump WHERE sql LIKE '%temp%'";
    assert_eq!(text(&mut admin, dumped), "0");

    let [closed, _orphaned] = sessions;
    drop(closed);
    eventually("a closed session's table is dropped", || count(&mut admin) == "1");
    cluster.kill(2);
    cluster.restart(2);
    cluster.wait();
    admin.batch_execute("CREATE TEMP TABLE u ()").unwrap();
    assert_eq!(count(&mut admin), "0");
}

#[test]
fn hundreds_of_tenants_with_a_database_each_leave_room_for_rows() {
    let cluster = Cluster::start_with(1, &["--partitions", "4", "--", "--memory-limit", "300MiB"]);
    let admin = &mut cluster.connect(0);
    for first in (0..600).step_by(100) {
        let tenants = (first..first + 100)
            .map(|n| format!("CREATE ROLE t{n} LOGIN; CREATE DATABASE t{n} OWNER t{n};"));
        admin.batch_execute(&String::from_iter(tenants)).unwrap();
    }
    for n in 0..600 {
        let words =
            format!("host=127.0.0.1 port={} user=shardline dbname=t{n}", cluster.sql_port(0));
        postgres::Client::connect(&words, postgres::NoTls)
            .unwrap()
            .batch_execute("SELECT 1")
            .unwrap();
    }
    admin.batch_execute("CREATE TABLE paid AS SELECT 1 AS id").unwrap();
    let peak = cluster.memory_mib(0, "VmHWM");
    assert!(peak < 250, "{peak} MiB");
}
