//! A range or a page locks what it reads, and little else.

use std::time::Duration;

use crate::node::TestNode;

/// Longer than any statement here takes, in the node's own time, unless it waits for a lock.
const A_WHILE: Duration = Duration::from_millis(3);

/// Those of `ids` that cannot be written beside an open transaction that has run `read`.
fn locked(width: i64, read: &str, ids: &[i64]) -> Vec<i64> {
    let node = TestNode::start(8);
    let setup = format!(
        "CREATE TABLE t (id int PRIMARY KEY, n int); SELECT create_distributed_table('t', 'id', {width});
         INSERT INTO t SELECT n, 0 FROM generate_series(1, 1000) n WHERE n <> 103"
    );
    assert_eq!(node.run(&setup).error, None);
    let mut reader = node.node.client().begin(None);
    assert_eq!(node.wait(node.step(&mut reader, read)).error, None);
    let waits = |id: &i64| {
        let write = format!("INSERT INTO t VALUES ({id}, 0) ON CONFLICT (id) DO UPDATE SET n = 1");
        let mut writer = node.node.client().begin(None);
        node.wait_at_most(A_WHILE, node.step(&mut writer, &write)).is_none()
    };
    ids.iter().copied().filter(waits).collect()
}

#[test]
fn a_range_locks_its_keys_and_its_gaps() {
    for width in [1, 50] {
        for last in [110, 600] {
            let read = format!("SELECT sum(n) FROM t WHERE id BETWEEN 100 AND {last}");
            assert_eq!(locked(width, &read, &[99, 100, 103, last, last + 1]), [100, 103, last]);
        }
    }
}

#[test]
fn a_page_does_not_lock_the_rest_of_the_table() {
    let ids = [50, 95, 100, 103, 106, 150, 2000];
    for width in [1, 10, 5000] {
        let next = "SELECT * FROM t WHERE id > 100 ORDER BY id LIMIT 5";
        assert_eq!(locked(width, next, &ids), [103, 106]);
        let previous = "SELECT * FROM t WHERE id < 100 ORDER BY id DESC LIMIT 5 FOR UPDATE";
        assert_eq!(locked(width, previous, &ids), [95]);
        // Any new row would have been on the last page.
        let last = "SELECT * FROM t WHERE id > 998 ORDER BY id LIMIT 5";
        assert_eq!(locked(width, last, &ids), [2000]);
    }
}

#[test]
fn a_limit_stops_the_lock_where_it_stops_the_scan() {
    let first = "SELECT * FROM t WHERE id < 900 ORDER BY id LIMIT 2 FOR UPDATE";
    assert_eq!(locked(5000, first, &[0, 2, 3, 500]), [0, 2]);
    let filtered = "SELECT * FROM t WHERE id > 0 AND id % 7 = 0 ORDER BY id LIMIT 1";
    assert_eq!(locked(5000, filtered, &[1, 7, 500]), [1, 7]);
}

#[test]
fn so_it_does_through_an_index() {
    let node = TestNode::start(8);
    let setup =
        "CREATE TABLE t (id int PRIMARY KEY, owner int, n int); CREATE INDEX ON t (owner, n);
                 INSERT INTO t SELECT n, 1, n FROM generate_series(1, 100) n";
    assert_eq!(node.run(setup).error, None);
    let (mut reader, read) =
        (node.node.client().begin(None), "SELECT * FROM t WHERE owner = 1 ORDER BY n DESC LIMIT 5");
    assert_eq!(node.wait(node.step(&mut reader, read)).error, None);
    let waits = |write| {
        node.wait_at_most(A_WHILE, node.step(&mut node.node.client().begin(None), write)).is_none()
    };
    assert!(waits("INSERT INTO t VALUES (101, 1, 101)"));
    assert!(waits("DELETE FROM t WHERE id = 96"));
    assert!(!waits("DELETE FROM t WHERE id = 95"));
}

#[test]
fn a_lone_read_takes_a_snapshot_only_if_it_needs_every_partition() {
    let node = TestNode::start(8);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX ON t (n);
                 INSERT INTO t SELECT n, n FROM generate_series(1, 100) n";
    assert_eq!(node.run(setup).error, None);
    let expected = [
        ("id BETWEEN 10 AND 40", 0),
        ("id BETWEEN 10 AND 4000", 1),
        ("n BETWEEN 10 AND 40", 0),
        ("n BETWEEN 10 AND 4000", 1),
        ("id > 10 ORDER BY id LIMIT 20", 0),
        ("id > 90 ORDER BY id LIMIT 20", 1),
    ];
    let snapshots = |rest: &str| {
        let before = node.count("snapshot");
        assert_eq!(node.run(&format!("SELECT * FROM t WHERE {rest}")).error, None);
        node.count("snapshot") - before
    };
    assert_eq!(expected.map(|(rest, _)| (rest, snapshots(rest))), expected);
}

#[test]
fn a_partition_that_is_ruled_out_is_not_read() {
    let node = TestNode::start(8);
    let setup = "CREATE TABLE t (id int, k int, city text) PARTITION BY RANGE (k);
                 CREATE TABLE low PARTITION OF t FOR VALUES FROM (MINVALUE) TO (10);
                 CREATE TABLE high PARTITION OF t FOR VALUES FROM (10) TO (20) PARTITION BY LIST (city);
                 CREATE TABLE high_ur PARTITION OF high FOR VALUES IN ('Ur');
                 CREATE TABLE high_rest PARTITION OF high DEFAULT";
    assert_eq!(node.run(setup).error, None);
    let mut writer = node.node.client().begin(None);
    assert_eq!(node.wait(node.step(&mut writer, "INSERT INTO t VALUES (1, 15, 'Ur')")).error, None);
    let expected = [
        ("k = 9", false),
        ("k = 10", true),
        ("k < 10", false),
        ("k <= 10", true),
        ("k >= 20", false),
        ("k IN (1, 25)", false),
        ("k IN (1, 12)", true),
        ("k = 15 AND city = 'Kish'", false),
        ("city > 'Ur'", false),
        ("city >= 'Ur'", true),
        ("k IN (SELECT n FROM generate_series(1, 3) n)", false),
    ];
    let waits = |condition: &str| {
        let (mut other, delete) =
            (node.node.client().begin(None), format!("DELETE FROM t WHERE {condition}"));
        node.wait_at_most(A_WHILE, node.step(&mut other, &delete)).is_none()
    };
    assert_eq!(expected.map(|(condition, _)| (condition, waits(condition))), expected);
}
