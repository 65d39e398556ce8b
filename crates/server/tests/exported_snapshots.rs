//! An importer reads what its exporter reads, whatever has happened to the cluster.

use std::thread::scope;

use crate::harness::{Cluster, ask, eventually};

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
const SUM: &str = "SELECT sum(balance) FROM wallets";

fn start(partitions: &str) -> Cluster {
    let cluster = Cluster::start_with(3, &["--partitions", partitions, "--", "--cores", "1"]);
    let setup = "CREATE TABLE wallets (id int PRIMARY KEY, balance int);
        INSERT INTO wallets SELECT generate_series(1, 100), 1";
    cluster.connect(0).batch_execute(setup).unwrap();
    cluster
}

fn imported_sum(cluster: &Cluster, node: u16, name: &str) -> String {
    ask(&mut cluster.connect(node), &format!("{BEGIN}; SET TRANSACTION SNAPSHOT '{name}'; {SUM}"))
}

#[test]
fn an_export_that_is_run_again_names_its_new_snapshot() {
    let cluster = start("8");
    let [mut exporter, mut other] = [0, 1].map(|node| cluster.connect(node));
    exporter.batch_execute(BEGIN).unwrap();
    let export = format!("SELECT pg_export_snapshot() || ' ' || pg_sleep(3)::text || ({SUM})");
    let answer = scope(|scope| {
        let answer = scope.spawn(|| ask(&mut exporter, &export));
        let sleeps = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT pg_export%'";
        eventually("it has begun", || ask(&mut other, sleeps) == "1");
        other.batch_execute("UPDATE wallets SET balance = 2").unwrap();
        cluster.kill(2);
        answer.join().unwrap()
    });
    let (name, sum) = answer.split_once(' ').expect(&answer);
    assert_eq!(imported_sum(&cluster, 1, name), sum);
}

#[test]
fn a_snapshot_is_imported_after_the_partitions_have_split() {
    let cluster = start("12");
    let mut exporter = cluster.connect(0);
    let name = ask(&mut exporter, &format!("{BEGIN}; SELECT pg_export_snapshot()"));
    cluster.run(&["add"]);
    let count = "SELECT count(*) FROM shardline_partitions";
    assert_eq!(ask(&mut cluster.connect(1), count), "24");
    cluster.connect(1).batch_execute("UPDATE wallets SET balance = 2").unwrap();
    for node in (0..4).cycle().take(24) {
        assert_eq!(imported_sum(&cluster, node, &name), "100");
    }
}
