//! A node that runs out of memory or of disk.

mod harness;

use harness::{Cluster, eventually};
use postgres::error::SqlState;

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
    std::fs::rename(&log, &elsewhere).unwrap();
    let (rows, _) = fill(&mut client, 0);
    assert!(cluster.messages(0).contains("the log cannot be written"));

    std::fs::rename(&elsewhere, &log).unwrap();
    cluster.run(&["start"]);
    let count = cluster.connect(0).query_one("SELECT count(*) FROM t", &[]).unwrap();
    assert!([rows, rows + 1000].contains(&count.get(0)));
}
