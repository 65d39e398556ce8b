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
fn policies_and_lockouts_bind_on_nodes_of_both_releases() {
    let cluster = Cluster::start_by(&previous_release(), 3, &["--partitions", "6"]);
    cluster.kill(1);
    restart(&cluster, 1, Path::new(PROGRAM));
    cluster.wait();
    let setup =
        "CREATE USER ann PASSWORD 'x'; ALTER ROLE ann SET shardline.failed_login_attempts = 3;
        CREATE TABLE t AS SELECT generate_series(1, 24) id; GRANT ALL ON t TO ann;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON t USING (id <= 5)";
    cluster.connect(1).batch_execute(setup).unwrap();
    let log_in = |node, password: &str| {
        let mut config = postgres::Config::new();
        config.host("127.0.0.1").port(cluster.sql_port(node)).dbname("shardline");
        config.user("ann").password(password).connect(postgres::NoTls)
    };
    for node in 0..3 {
        let ann = &mut log_in(node, "x").unwrap();
        assert_eq!(ask(ann, "SELECT count(*) FROM t"), "5");
        assert_eq!(ask(ann, "INSERT INTO t VALUES (6)"), "42501");
    }
    assert!((0..3).all(|node| log_in(node, "guess").is_err()));
    assert!((0..3).all(|node| log_in(node, "x").is_err()));
}
