//! `shardline bench` against real clusters: every workload's answers are right, and the benchmark
//! itself survives faults, merges its parts and notices wrong books.

use std::process::{Command, Stdio};
use std::time::SystemTime;

use serde_json::Value;

use crate::harness::{Cluster, eventually, shardline, succeed};

const NODES: u16 = 4;

/// `words` come before the addresses, so they may begin with a subcommand.
fn bench(cluster: &Cluster, words: &str) -> Command {
    let mut command = shardline();
    command.current_dir(cluster.dir()).arg("bench").args(words.split_whitespace());
    command.arg(format!("{}-{}", cluster.sql_address(0), cluster.sql_port(NODES - 1)));
    command
}

#[track_caller]
fn right(output: &str) -> Value {
    let result: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert!(result["books"] == "right" && result["failed"] == 0 && result["tps"] != 0, "{output}");
    result
}

#[test]
fn every_workload_gets_right_answers() {
    let cluster = Cluster::start(NODES);
    for line in
        succeed(shardline().args(["bench", "list"])).lines().filter(|it| !it.starts_with(' '))
    {
        let name = line.split_whitespace().next().unwrap();
        let size = match name {
            _ if name.starts_with("kestrel") => "--riders 20000",
            "wholesale" => "-D warehouses=4 -D items=1000",
            _ => "",
        };
        let words = format!("-w {name} {size} --reset --seconds 1 --clients 16 --audit");
        right(&succeed(&mut bench(&cluster, &words)));
    }
}

#[test]
fn every_variant_gets_right_answers() {
    let cluster = Cluster::start(NODES);
    let list = succeed(shardline().args(["bench", "list"]));
    let variants = list.lines().find_map(|line| line.trim().strip_prefix("--variant ")).unwrap();
    for name in variants.split(" | ") {
        let words = format!("--variant {name} --riders 5000 --reset --seconds 1 --clients 16");
        assert_eq!(right(&succeed(&mut bench(&cluster, &words)))["variant"], name);
    }
}

#[test]
fn clients_of_a_killed_node_settle_their_payments_elsewhere() {
    kill_a_node_under("");
}

#[test]
fn so_do_clients_that_go_straight_to_the_home() {
    kill_a_node_under("--direct");
}

fn kill_a_node_under(flags: &str) {
    let cluster = Cluster::start(NODES);
    succeed(&mut bench(&cluster, "--riders 20000 --seconds 0"));
    let mut run = bench(&cluster, "--riders 20000 --skip-load --seconds 5 --clients 32");
    run.args(flags.split_whitespace()).args(["--apart-from", &cluster.sql_address(2)]);
    let run = run.stdout(Stdio::piped()).spawn().unwrap();
    let mut observer = cluster.connect(0);
    eventually("payments flow", || {
        !observer.query("SELECT 1 FROM wallet_entries LIMIT 1", &[]).unwrap().is_empty()
    });
    cluster.kill(2);
    let result = right(&String::from_utf8(run.wait_with_output().unwrap().stdout).unwrap());
    assert_ne!(result["reconnects"], 0);
    assert!(result["apart_ms"].is_object(), "{result}");
}

/// Applications are told this rule in `docs/using/clients.md`, so it must not change.
#[test]
fn a_client_can_work_out_a_keys_partition() {
    let cluster = Cluster::start(1);
    let (mut holder, mut waiter) = (cluster.connect(0), cluster.connect(0));
    holder.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    // The elder waits, where the younger would give way.
    waiter.batch_execute("BEGIN; INSERT INTO t VALUES (1)").unwrap();
    holder.batch_execute("BEGIN; INSERT INTO t VALUES (42)").unwrap();
    let waiting = std::thread::spawn(move || waiter.batch_execute("INSERT INTO t VALUES (42)"));

    let partition = xxhash_rust::xxh3::xxh3_64(&42_i64.to_le_bytes()) % 256;
    let waits = format!("SELECT FROM shardline_lock_waits WHERE partition = {partition}");
    let mut observer = cluster.connect(0);
    eventually("the wait is seen there", || !observer.query(&waits, &[]).unwrap().is_empty());
    holder.batch_execute("ROLLBACK").unwrap();
    waiting.join().unwrap().unwrap();
}

#[test]
fn parts_merge_into_one_result_and_a_stray_payment_is_noticed() {
    let cluster = Cluster::start(NODES);
    succeed(&mut bench(&cluster, "create --riders 50000"));
    for part in 0..2 {
        succeed(&mut bench(&cluster, &format!("load --riders 50000 --part {part}/2")));
    }
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 6;
    let parts = [0, 1].map(|part| {
        let words = format!("--riders 50000 --part {part}/2 --save {part}.json --start-at {start}");
        bench(&cluster, &words)
            .args(["--seconds", "1", "--clients", "4", "--rate", "400"])
            .spawn()
            .unwrap()
    });
    assert_eq!(parts.map(|mut part| part.wait().unwrap().success()), [true; 2]);
    let merge =
        |parts: &[&str]| bench(&cluster, "merge").arg("--parts").args(parts).output().unwrap();
    right(&String::from_utf8(merge(&["1.json", "0.json"]).stdout).unwrap());
    assert!(!merge(&["0.json"]).status.success());

    cluster.connect(0).batch_execute("SELECT top_up(1, 1, 100)").unwrap();
    cluster
        .connect(0)
        .batch_execute("UPDATE accounts SET balance = 0 WHERE account_id = 0")
        .unwrap();
    let wrong = merge(&["0.json", "1.json"]);
    let output = String::from_utf8(wrong.stdout).unwrap();
    assert!(!wrong.status.success(), "{output}");
    assert!(
        output.contains("WRONG top_up") && output.contains("WRONG an account differs"),
        "{output}"
    );
}
