//! Partitions split under load, as nodes are added or rows grow.

use std::process::{Child, Command, Stdio};

use postgres::Client;
use postgres::fallible_iterator::FallibleIterator;

use crate::harness::{Cluster, eventually, shardline, succeed};

#[track_caller]
fn number(client: &mut Client, query: &str) -> i64 {
    client.query_one(&format!("SELECT ({query})::int8"), &[]).unwrap().get(0)
}

fn partitions(client: &mut Client) -> i64 {
    number(client, "SELECT count(*) FROM shardline_partitions")
}

fn add(cluster: &Cluster, count: &str) -> Child {
    cluster.command(&["add", "--count", count]).stdout(Stdio::null()).spawn().unwrap()
}

fn is_running(child: &mut Child) -> bool {
    child.try_wait().unwrap().inspect(|status| assert!(status.success())).is_none()
}

fn kestrel(cluster: &Cluster, words: &str) -> Command {
    let mut command = shardline();
    command.arg("bench").args(words.split_whitespace()).args(["--riders", "20000"]);
    command.arg(format!("{}-{}", cluster.sql_address(0), cluster.sql_port(2)));
    command
}

#[test]
fn four_partitions_on_three_nodes_grow_to_an_even_share_and_fail_no_payment() {
    let cluster = Cluster::start_with(3, &["--partitions", "4"]);
    succeed(&mut kestrel(&cluster, "--seconds 0"));
    let mut admin = cluster.connect(0);
    let load = "--skip-load --seconds 8 --clients 16 --rate 1000 --direct --audit";
    let load = kestrel(&cluster, load).stdout(Stdio::piped()).spawn().unwrap();
    eventually("payments flow", || number(&mut admin, "SELECT count(*) FROM wallet_entries") > 0);
    cluster.run(&["add", "--count", "3"]);

    let output = String::from_utf8(load.wait_with_output().unwrap().stdout).unwrap();
    let result: serde_json::Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert!(result["books"] == "right" && result["failed"] == 0, "{output}");
    cluster.wait();
    assert_eq!(
        number(&mut admin, "SELECT count(*) FROM shardline_partitions WHERE modulus = 32"),
        32
    );
    // 64 replicas over 6 nodes. The balancer goes by load as well as by number.
    let uneven =
        "SELECT count(*) FROM shardline_nodes WHERE primaries + backups NOT BETWEEN 6 AND 16";
    assert_eq!(number(&mut admin, uneven), 0);
}

#[test]
fn indexes_and_backups_that_are_made_beside_splits_are_whole() {
    let cluster = Cluster::start_with(1, &["--partitions", "1"]);
    let mut admin = cluster.connect(0);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int);
                 INSERT INTO t SELECT i, -i FROM generate_series(1, 50000) i;
                 CREATE INDEX whole ON t (n)";
    admin.batch_execute(setup).unwrap();
    let whole = number(&mut admin, "pg_relation_size('whole')");
    let mut adding = add(&cluster, "2");
    let (dir, mut saver) = (cluster.dir().join("backup"), shardline());
    saver.args(["backup", &cluster.sql_address(0), "--to"]).arg(&dir);
    while is_running(&mut adding) {
        admin.batch_execute("CREATE INDEX CONCURRENTLY built ON t (n)").unwrap();
        // A size does not wait for the commits that are on their way.
        eventually("it has every entry", || {
            number(&mut admin, "pg_relation_size('built')") == whole
        });
        admin.batch_execute("DROP INDEX built").unwrap();
        let saved = succeed(&mut saver);
        assert!(saved.contains("50,000 rows"), "{saved}");
        std::fs::remove_dir_all(&dir).unwrap();
    }
    cluster.wait();
    assert_eq!(partitions(&mut admin), 16);
}

#[test]
fn sessions_and_other_databases_keep_what_they_have_when_rows_outgrow_the_partitions() {
    let cluster = Cluster::start_with(3, &["--partitions", "2", "--", "--split-size", "1MB"]);
    let (mut session, mut other) = (cluster.connect(0), cluster.connect(1));
    session.batch_execute("CREATE DATABASE second").unwrap();
    let config =
        format!("host=127.0.0.1 port={} user=shardline dbname=second", cluster.sql_port(2));
    let mut second = Client::connect(&config, postgres::NoTls).unwrap();
    for (client, kind) in [(&mut session, "TEMPORARY"), (&mut second, "")] {
        let setup = format!(
            "CREATE {kind} TABLE t (id serial PRIMARY KEY, tag text UNIQUE);
             INSERT INTO t (tag) SELECT i FROM generate_series(1, 50) i"
        );
        client.batch_execute(&setup).unwrap();
    }
    let by_key = session.prepare("SELECT FROM t WHERE id = $1").unwrap();
    session
        .batch_execute("LISTEN news; SELECT pg_advisory_lock(i) FROM generate_series(1, 20) i")
        .unwrap();

    let ballast =
        "CREATE TABLE ballast AS SELECT i, repeat('x', 1000) FROM generate_series(1, 6000) i";
    other.batch_execute(ballast).unwrap();
    eventually("the partitions have doubled twice", || partitions(&mut other) == 8);

    assert!((1..=50).all(|id| session.query(&by_key, &[&id]).unwrap().len() == 1));
    for client in [&mut session, &mut second] {
        let again = "INSERT INTO t (tag) SELECT i FROM generate_series(1, 60) i ON CONFLICT (tag) DO NOTHING";
        assert_eq!(client.execute(again, &[]).unwrap(), 10);
    }
    let taken = "SELECT count(*) FROM generate_series(1, 21) i WHERE pg_try_advisory_lock(i)";
    assert_eq!(number(&mut other, taken), 1);
    other.batch_execute("NOTIFY news").unwrap();
    assert!(session.notifications().blocking_iter().next().unwrap().is_some());

    cluster.run(&["stop"]);
    cluster.run(&["start"]);
    let mut client = cluster.connect(2);
    assert_eq!(partitions(&mut client), 8);
    assert_eq!(number(&mut client, "SELECT count(*) FROM ballast"), 6000);
}

#[test]
fn splits_can_be_turned_off() {
    let cluster = Cluster::start_with(1, &["--partitions", "2", "--", "--no-splits"]);
    cluster.run(&["add"]);
    assert_eq!(partitions(&mut cluster.connect(1)), 2);
}
