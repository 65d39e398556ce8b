//! A node that runs out of memory or of disk, or is given more than it can do in a turn.

use std::fs;
use std::net::TcpStream;
use std::process::Command;

use postgres::error::SqlState;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::harness::{Cluster, Payments, eventually, shardline, succeed};

/// Adds about a megabyte a transaction until that fails. Returns how many rows there are, and why.
fn fill(client: &mut postgres::Client, mut rows: i64) -> (i64, postgres::Error) {
    let insert = "INSERT INTO t SELECT n, repeat('x', 1000)
                  FROM generate_series($1::bigint, $1::bigint + 999) n";
    loop {
        assert!(rows < 1_000_000, "nothing stops the table from growing");
        match client.execute(insert, &[&rows]) {
            Ok(added) => rows += added as i64,
            Err(error) => return (rows, error),
        }
    }
}

fn create_table(cluster: &Cluster) -> postgres::Client {
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, filler text)").unwrap();
    client
}

#[test]
fn at_its_memory_limit_a_node_refuses_to_grow_until_rows_are_deleted() {
    let cluster = Cluster::start_with(1, &["--", "--memory-limit", "100MiB"]);
    let mut client = create_table(&cluster);
    let (rows, error) = fill(&mut client, 0);
    assert_eq!(error.code(), Some(&SqlState::OUT_OF_MEMORY), "{error:?}");

    let count: i64 = client.query_one("SELECT count(*) FROM t", &[]).unwrap().get(0);
    assert_eq!(count, rows);
    client.execute("UPDATE t SET filler = 'shorter' WHERE id = 0", &[]).unwrap();
    client.execute("DELETE FROM t WHERE id % 2 = 0", &[]).unwrap();
    eventually("there is room", || client.batch_execute("INSERT INTO t VALUES (0, 'x')").is_ok());
}

#[test]
fn a_node_that_cannot_extend_its_log_stops_and_says_why() {
    let cluster = Cluster::start(1);
    let mut client = create_table(&cluster);
    let (log, elsewhere) = (cluster.node_dir(0).join("log"), cluster.dir().join("elsewhere"));
    fs::rename(&log, &elsewhere).unwrap();
    let (rows, _) = fill(&mut client, 0);
    assert!(cluster.messages(0).contains("the log cannot be written"));

    fs::rename(&elsewhere, &log).unwrap();
    cluster.run(&["start"]);
    let count = cluster.connect(0).query_one("SELECT count(*) FROM t", &[]).unwrap();
    assert!([rows, rows + 1000].contains(&count.get(0)));
}

#[test]
fn strangers_cannot_take_the_descriptors_that_the_log_needs() {
    let cluster = Cluster::start(1);
    let mut client = create_table(&cluster);
    let pid = fs::read_to_string(cluster.node_dir(0).join("pid")).unwrap();
    let limit = Rlimit { current: Some(128), maximum: Some(128) };
    prlimit(Pid::from_raw(pid.trim().parse().unwrap()), Resource::Nofile, limit).unwrap();
    let open = |_| TcpStream::connect(("127.0.0.1", cluster.sql_port(0))).unwrap();
    let _strangers: Vec<_> = (0..200).map(open).collect();
    eventually("they fill the node", || cluster.messages(0).contains("a connection"));

    let insert = "INSERT INTO t SELECT n + $1, repeat('x', 1000) FROM generate_series(0, 999) n";
    for first in (0..20_000).step_by(1000) {
        client.execute(insert, &[&first]).unwrap();
    }
}

#[test]
fn a_reference_table_is_not_written_in_one_huge_transaction() {
    let cluster = Cluster::start(1);
    let mut client = create_table(&cluster);
    client.batch_execute("SELECT create_reference_table('t')").unwrap();
    let refused = client.batch_execute("INSERT INTO t SELECT generate_series(1, 400001)");
    assert_eq!(refused.unwrap_err().code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED));
}

#[test]
fn a_row_that_would_silence_its_node_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = create_table(&cluster);
    client.batch_execute("INSERT INTO t VALUES (1, repeat('x', 16000000))").unwrap();
    for sql in [
        "INSERT INTO t VALUES (2, repeat('x', 17000000))",
        "INSERT INTO t SELECT id + 1, filler || filler FROM t",
        "UPDATE t SET filler = filler || filler WHERE id = 1",
        "UPDATE t SET filler = filler || filler",
    ] {
        let refused = client.batch_execute(sql).unwrap_err();
        assert_eq!(refused.code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED), "{sql}");
    }
}

#[test]
fn very_many_rows_commit_in_one_partition_and_outlive_a_restart() {
    let cluster = Cluster::start(3);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE p (a int, b int, PRIMARY KEY (a, b))").unwrap();
    let insert = "INSERT INTO p SELECT 1, generate_series(1, 200000)";
    client.batch_execute(insert).unwrap();
    (0..3).for_each(|node| cluster.kill(node));
    cluster.run(&["start"]);
    let deleted = cluster.connect(1).execute("DELETE FROM p WHERE a = 1", &[]);
    assert_eq!(deleted.unwrap(), 200_000);
}

/// Under load, one node's writes or syncs begin to fail, as `limits/bad_disk.c` arranges.
fn a_disk_goes_bad(fault: &str, message: &str) {
    let cluster = Cluster::start(4);
    let (library, marker) = (cluster.dir().join("bad_disk.so"), cluster.dir().join(fault));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/limits/bad_disk.c");
    succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    let on_bad_disk = |mut command: Command| {
        command.env("LD_PRELOAD", &library).env("BAD_DISK_MARKERS", cluster.dir());
        command
    };
    cluster.kill(3);
    succeed(&mut on_bad_disk(cluster.command(&["restart", "--node", "3"])));
    cluster.wait();
    Payments::create_tables(&cluster);
    let payments = Payments::start(&cluster, &[0, 1, 2]);

    fs::write(&marker, "").unwrap();
    let port = ("127.0.0.1", cluster.sql_port(3));
    eventually("the node stops", || TcpStream::connect(port).is_err());
    assert!(cluster.messages(3).contains(message));
    payments.await_more();

    // A supervisor is told not to try again.
    let mut again = on_bad_disk(shardline());
    again.args(["node", "--port", &port.1.to_string(), "--dir"]).arg(cluster.node_dir(3));
    assert_eq!(again.output().unwrap().status.code(), Some(74));

    fs::remove_file(&marker).unwrap();
    cluster.restart(3);
    cluster.wait();
    payments.await_more();
    payments.finish().check_none_failed(&cluster, 3);
}

#[test]
fn a_full_disk_takes_its_node_out_of_service_and_costs_no_payment() {
    a_disk_goes_bad("full", "the disk is full");
}

#[test]
fn a_failed_sync_takes_its_node_out_of_service_and_costs_no_payment() {
    a_disk_goes_bad("failing", "could not sync");
}
