//! What is done before `cluster finalize` does no harm, then or afterwards.

use std::path::Path;

use crate::harness::{Cluster, PROGRAM, ask, eventually};
use crate::{previous_release, restart};

#[test]
#[ignore = "run by make test-upgrade"]
fn the_views_of_waits_work_beside_the_previous_release() {
    let cluster = Cluster::start_by(&previous_release(), 3, &["--partitions", "6"]);
    cluster.kill(1);
    restart(&cluster, 1, Path::new(PROGRAM));
    cluster.wait();
    let client = &mut cluster.connect(1);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    for id in 0..24 {
        for sql in [
            "SELECT FROM pg_stat_statements, t",
            "SELECT holder_pid FROM shardline_lock_waits, t",
            "DO 'BEGIN PERFORM pg_blocking_pids(1); END'; SELECT FROM t",
        ] {
            assert_eq!(ask(client, &format!("{sql} WHERE id = {id}")), "", "{sql}");
        }
    }
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_node_of_the_previous_release_shows_the_lock_waits_of_this_one() {
    let cluster = Cluster::start_by(&previous_release(), 3, &["--partitions", "6"]);
    cluster.kill(1);
    restart(&cluster, 1, Path::new(PROGRAM));
    cluster.wait();
    let [holder, old] = &mut [1, 0].map(|node| cluster.connect(node));
    let uneven = "SELECT count(*) FROM shardline_nodes WHERE primaries <> 2";
    eventually("both releases lead partitions", || ask(old, uneven) == "0");
    holder.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    holder.batch_execute("BEGIN; INSERT INTO t SELECT generate_series(1, 24)").unwrap();
    let waiters = Vec::from_iter((1..=24).map(|id| {
        let mut waiter = cluster.connect(0);
        std::thread::spawn(move || ask(&mut waiter, &format!("INSERT INTO t VALUES ({id})")))
    }));
    let waits = "SELECT count(DISTINCT key) FROM (TABLE shardline_lock_waits OFFSET 0) w
        JOIN pg_class ON relname = table_name WHERE relname = 't'";
    eventually("all are shown", || old.query_one(waits, &[]).unwrap().get::<_, i64>(0) == 24);
    holder.batch_execute("ROLLBACK").unwrap();
    waiters.into_iter().for_each(|it| drop(it.join().unwrap()));
}

#[test]
#[ignore = "run by make test-upgrade"]
fn row_security_hides_rows_beside_the_previous_release_and_gets_no_policy() {
    let cluster = Cluster::start_by(&previous_release(), 3, &["--partitions", "6"]);
    cluster.kill(1);
    restart(&cluster, 1, Path::new(PROGRAM));
    cluster.wait();
    let client = &mut cluster.connect(1);
    let setup = "CREATE ROLE keeper; CREATE ROLE tenant; CREATE TABLE t (id int PRIMARY KEY);
        INSERT INTO t SELECT generate_series(1, 24); GRANT ALL ON t TO tenant;
        ALTER TABLE t OWNER TO keeper, ENABLE ROW LEVEL SECURITY";
    client.batch_execute(setup).unwrap();
    for sql in [
        "CREATE POLICY own ON t USING (true)",
        "ALTER TABLE t FORCE ROW LEVEL SECURITY",
        "ALTER ROLE tenant BYPASSRLS",
        "ALTER ROLE tenant CONNECTION LIMIT 1",
        "GRANT SELECT (id) ON t TO tenant",
        "CREATE VIEW v WITH (security_barrier) AS TABLE t",
    ] {
        assert_eq!(ask(client, sql), "0A000", "{sql}");
    }
    assert_eq!(ask(client, "SET ROLE keeper; SELECT count(*) FROM t"), "24");
    client.batch_execute("SET ROLE tenant").unwrap();
    for id in 1..=24 {
        let seen = ask(client, &format!("SELECT id FROM t WHERE id = {id}"));
        assert!(["", "42501"].contains(&&*seen), "{seen}");
        assert_eq!(ask(client, &format!("BEGIN; INSERT INTO t VALUES (-{id})")), "42501");
        client.batch_execute("ROLLBACK").unwrap();
    }
}

/// The previous release stores any setting with a dot in its name, and could not count a password.
#[test]
#[ignore = "run by make test-upgrade"]
fn a_lockout_that_the_previous_release_has_stored_begins_with_finalizing() {
    let cluster = Cluster::start_by(&previous_release(), 3, &["--partitions", "6"]);
    let setup =
        "CREATE USER ann PASSWORD 'x'; ALTER ROLE ann SET shardline.failed_login_attempts = 1";
    cluster.connect(0).batch_execute(setup).unwrap();
    let is_let_in = |node, password: &str| {
        let mut config = postgres::Config::new();
        config.host("127.0.0.1").port(cluster.sql_port(node)).dbname("shardline");
        config.user("ann").password(password).connect(postgres::NoTls).is_ok()
    };
    for node in [1, 2, 0] {
        cluster.kill(node);
        restart(&cluster, node, Path::new(PROGRAM));
        cluster.wait();
        assert_eq!(["guess", "x"].map(|it| is_let_in(node, it)), [false, true]);
    }
    cluster.run(&["finalize"]);
    assert_eq!(["x", "guess", "x"].map(|it| is_let_in(1, it)), [true, false, false]);
}
