//! What is done before `cluster finalize` does no harm, then or afterwards.

use std::path::Path;

use shardline_client::feed::Consumer;

use crate::harness::{Cluster, PROGRAM, ask, eventually};
use crate::{older_release, previous_release, restart};

/// Its table `t` expires, and is in the publication `p`. A subscription's worker has read the slot `s`
/// on the old release. Its one node now runs this release.
fn subscribed(old: &Path) -> (Cluster, postgres::Client) {
    let cluster = Cluster::start_by(old, 1, &["--partitions", "2"]);
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE t (at date PRIMARY KEY);
        CREATE PUBLICATION p FOR TABLE t; INSERT INTO t VALUES ('2020-01-01')";
    client.batch_execute(schema).unwrap();
    client.batch_execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')").unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let address = cluster.sql_address(0);
        let mut worker = Consumer::connect(&address, "shardline", "shardline").await.unwrap();
        worker.start("s", "\"p\"", 0).await.unwrap();
    });
    drop(runtime);
    cluster.run(&["stop"]);
    cluster.run(&["start"]);
    let mut client = cluster.connect(0);
    client.batch_execute("ALTER TABLE t SET (ttl_expiration_expression = 'at')").unwrap();
    (cluster, client)
}

fn assert_paused(client: &mut postgres::Client, table: &str, why: &str) {
    let error = format!("SELECT max(error) FROM shardline_expiry WHERE table_name = '{table}'");
    eventually("it is paused", || ask(client, &error).contains(why));
    assert_eq!(ask(client, &format!("SELECT count(*) FROM {table}")), "1");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_subscription_is_not_taken_to_have_copied_any_table() {
    [older_release(), previous_release()].iter().for_each(|it| check_nothing_counts_as_copied(it));
}

fn check_nothing_counts_as_copied(old: &Path) {
    let (cluster, mut client) = subscribed(old);
    assert_paused(&mut client, "t", "slot \"s\" has not copied it");
    cluster.run(&["finalize"]);
    let add = "CREATE TABLE later (at date PRIMARY KEY) WITH (ttl_expiration_expression = 'at');
        ALTER PUBLICATION p ADD TABLE later; INSERT INTO later TABLE t";
    client.batch_execute(add).unwrap();
    for table in ["t", "later"] {
        assert_paused(&mut client, table, "slot \"s\" has not copied it");
    }
    client.batch_execute("SELECT shardline_resume_expiry('t')").unwrap();
    eventually("the one that was resumed expires", || {
        let sweep = "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn());
            SELECT shardline_resume_expiry('t'); COMMIT;
            ALTER TABLE later SET (ttl_expiration_expression = 'at'); COMMIT; SELECT pg_sleep(1)";
        client.batch_execute(sweep).is_ok() && ask(&mut client, "SELECT count(*) FROM t") == "0"
    });
    assert_paused(&mut client, "later", "has not copied it");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_pause_outlasts_finalizing() {
    let (cluster, mut client) = subscribed(&previous_release());
    let drop = "SELECT pg_drop_replication_slot('s')";
    let acts = ["ALTER PUBLICATION p DROP TABLE t", "DROP PUBLICATION p", drop];
    acts.into_iter().for_each(|act| client.batch_execute(act).unwrap());
    cluster.run(&["finalize"]);
    client.batch_execute("ALTER TABLE t SET (ttl_expiration_expression = 'at')").unwrap();
    assert_paused(&mut client, "t", "call shardline_resume_expiry");
}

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

/// Its slot `s` is from when the publication of `t` was named `p`.
fn renamed_by_previous_release() -> Cluster {
    let cluster = Cluster::start_by(&previous_release(), 1, &["--partitions", "2"]);
    for step in [
        "CREATE TABLE t (at date PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t",
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
        "ALTER PUBLICATION p RENAME TO q; INSERT INTO t VALUES ('2020-01-01')",
    ] {
        cluster.connect(0).batch_execute(step).unwrap();
    }
    ["stop", "start", "finalize"].into_iter().for_each(|verb| drop(cluster.run(&[verb])));
    cluster
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_refresh_after_an_old_rename_pauses_expiry() {
    let cluster = renamed_by_previous_release();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (address, mut client) = (cluster.sql_address(0), cluster.connect(0));
    let [mut worker, mut refresher] = [(); 2]
        .map(|()| runtime.block_on(Consumer::connect(&address, "shardline", "shardline")).unwrap());
    runtime.block_on(worker.start("s", "\"p\"", 0)).unwrap();
    client.batch_execute("SELECT shardline_resume_expiry('t')").unwrap();
    let list =
        "SELECT t.tablename FROM pg_catalog.pg_publication_tables t WHERE t.pubname IN ('p')";
    runtime.block_on(refresher.query(list)).unwrap();
    client.batch_execute("ALTER TABLE t SET (ttl_expiration_expression = 'at')").unwrap();
    assert_paused(&mut client, "t", "has not copied it");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_publication_that_takes_a_name_from_before_an_old_rename_pauses_expiry() {
    let cluster = renamed_by_previous_release();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (address, mut client) = (cluster.sql_address(0), cluster.connect(0));
    let mut reader =
        runtime.block_on(Consumer::connect(&address, "shardline", "shardline")).unwrap();
    runtime.block_on(reader.start("s", "p", 0)).unwrap();
    for step in [
        "SELECT shardline_resume_expiry('t')",
        "CREATE PUBLICATION p; DROP PUBLICATION p",
        "ALTER TABLE t SET (ttl_expiration_expression = 'at')",
    ] {
        client.batch_execute(step).unwrap();
    }
    assert_paused(&mut client, "t", "publication \"p\" was dropped, or lost it");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_table_that_was_published_before_finalizing_waits_for_a_resume() {
    const WHY: &str = "published before the upgrade";
    let fill = |client: &mut postgres::Client, table: &str| {
        let expire = format!("ALTER TABLE {table} SET (ttl_expiration_expression = 'at')");
        let insert = format!("INSERT INTO {table} VALUES ('2020-01-01') ON CONFLICT DO NOTHING");
        [insert, expire].iter().for_each(|step| client.batch_execute(step).unwrap());
    };
    let await_expiry = |client: &mut postgres::Client, table: &str| {
        eventually("its row has expired", || ask(client, &format!("TABLE {table}")).is_empty());
    };
    let cluster = Cluster::start_by(&previous_release(), 1, &["--partitions", "2"]);
    let schema = "CREATE TABLE t (at date PRIMARY KEY); CREATE TABLE gone (LIKE t INCLUDING ALL);
        CREATE TABLE later (LIKE t INCLUDING ALL); CREATE PUBLICATION p FOR TABLE t, gone";
    for step in [schema, "ALTER PUBLICATION p DROP TABLE gone"] {
        cluster.connect(0).batch_execute(step).unwrap();
    }
    // The previous release may come back after the first resume, so that one does not last.
    for verbs in [&["stop", "start"][..], &["finalize", "stop", "start"]] {
        verbs.iter().for_each(|verb| drop(cluster.run(&[verb])));
        let client = &mut cluster.connect(0);
        for table in ["t", "gone"] {
            fill(client, table);
            assert_paused(client, table, WHY);
        }
        client.batch_execute("SELECT shardline_resume_expiry('t')").unwrap();
        fill(client, "t");
        await_expiry(client, "t");
    }
    let report =
        String::from_utf8(cluster.command(&["finalize"]).output().unwrap().stderr).unwrap();
    assert!(report.contains("public.gone") && !report.contains("public.t "), "{report}");
    let client = &mut cluster.connect(0);
    client.batch_execute("ALTER PUBLICATION p ADD TABLE gone, later").unwrap();
    fill(client, "later");
    await_expiry(client, "later");
    assert_paused(client, "gone", WHY);
}
