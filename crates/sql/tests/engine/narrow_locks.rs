//! Conditions that an index serves give the same rows as without it, and leave other rows' writers alone.

use std::time::Duration;

use crate::clients::submit;
use crate::node::{TestNode, reply};
use crate::splits::{SPLIT_BYTES, ask, grow_to};

const COLUMNS: &str =
    "(id int PRIMARY KEY, shop int, batch int, at date, name text, doc jsonb, tags int[])";
const ROWS: &str = "SELECT n, n % 3, nullif(n / 10, 7), date '2020-01-01' + n / 4, 'n' || n,
    jsonb_build_object('kind', 'payout', 'order', n, 'lines', jsonb_build_array(jsonb_build_object('sku', n % 50), n % 7)),
    ARRAY[n % 11, n % 13, NULL] FROM generate_series(1, 600) n";
const INDEXES: &str =
    "CREATE INDEX ON t (shop, id); CREATE INDEX ON t (batch); CREATE INDEX ON t (at);
    CREATE INDEX ON t (name); CREATE INDEX docs ON t USING gin (doc jsonb_path_ops, tags)";
const NEWCOMER: &str = r#"INSERT INTO t VALUES (1000, 1, 100, '2030-01-01', 'z', '{"kind": "payout", "order": 1000}', '{20}')"#;

/// Those that [`NEWCOMER`] does not meet.
const NARROW: [&str; 12] = [
    "name LIKE 'n12%'",
    "name LIKE 'n1_3'",
    r"name LIKE 'n\12'",
    "starts_with(name, 'n59')",
    "(shop, id) < (1, 100) AND shop >= 1",
    "at < '2020-05-01'",
    r#"doc @> '{"order": 5.0}'"#,
    r#"doc @> '{"kind": "payout", "order": 2000}'"#,
    r#"doc @> '{"lines": [{"sku": 3}, 3]}'"#,
    "tags @> '{3, 4}'",
    "'{3}' <@ tags",
    "tags && '{3, 4, NULL}'",
];
const WIDE: [&str; 10] = [
    "tags @> NULL",
    "name LIKE '%9'",
    "name LIKE NULL",
    "(shop, id) >= (1, 100) AND shop <= 2",
    "(shop, id) > (1, NULL) AND shop <= 2",
    "at > '2000-01-01'",
    "doc @> '{}'",
    r#"doc @> '{"lines": []}'"#,
    "tags @> '{}'",
    "tags @> '{NULL}'",
];

fn indexed(node: TestNode) -> TestNode {
    ask(&node, &format!("CREATE TABLE t {COLUMNS}; INSERT INTO t {ROWS}; {INDEXES}"));
    node
}

#[test]
fn indexes_change_no_answer() {
    let node = indexed(TestNode::with_peers(4, 2));
    ask(&node, &format!("CREATE TABLE bare {COLUMNS}; INSERT INTO bare {ROWS}"));
    let compare = |text: &str| {
        let [with, without] = ["t", "bare"].map(|it| ask(&node, &text.replace("TABLE", it)));
        assert_eq!(with, without, "{text}");
    };
    for change in [
        "UPDATE TABLE SET id = id + 1 WHERE id > 599",
        r#"UPDATE TABLE SET doc = doc || '{"order": 5}', tags = tags || 3 WHERE batch < 3"#,
        "DELETE FROM TABLE WHERE tags && '{1, 2}'",
    ] {
        compare(change);
        for condition in NARROW.iter().chain(&WIDE) {
            compare(&format!("SELECT count(*), sum(id) FROM TABLE WHERE {condition}"));
            compare(&format!("SELECT min(batch), max(batch) FROM TABLE WHERE {condition}"));
            for clause in ["", "FOR UPDATE", "FOR UPDATE SKIP LOCKED"] {
                compare(&format!(
                    "SELECT id FROM TABLE WHERE {condition} ORDER BY id DESC LIMIT 70 {clause}"
                ));
            }
        }
        compare("SELECT min(batch), max(batch), max(id), min(at) FROM TABLE");
    }
}

#[test]
fn only_the_rows_that_could_meet_the_conditions_are_held_up() {
    let node = indexed(TestNode::start(4));
    let holds_up = |statement: &str| {
        let mut block = node.node.client().begin(None);
        assert_eq!(node.wait(node.step(&mut block, statement)).error, None);
        let mut insert = submit(&node, NEWCOMER);
        let early = node.wait_at_most(Duration::from_millis(50), &mut insert);
        drop(block);
        let has_waited = early.is_none();
        assert_eq!(reply(early.unwrap_or_else(|| node.wait(insert))).error, None);
        ask(&node, "DELETE FROM t WHERE id = 1000");
        has_waited
    };
    let reads = NARROW.map(|condition| format!("SELECT * FROM t WHERE {condition}"));
    let others = [
        "DELETE FROM t WHERE batch < 5",
        "UPDATE t SET name = 'old' WHERE batch <= 5",
        "SELECT min(batch), min(id) FROM t",
        "SELECT max(id) FROM t WHERE shop = 0",
    ];
    for statement in reads.iter().map(String::as_str).chain(others) {
        assert!(!holds_up(statement), "{statement}");
    }
    for phantom in [
        "SELECT * FROM t WHERE name LIKE 'z%'",
        r#"SELECT * FROM t WHERE doc @> '{"kind": "payout", "order": 1000}'"#,
        "SELECT * FROM t WHERE tags && '{19, 20}'",
        "SELECT * FROM t WHERE at > '2000-01-01'",
        "SELECT max(batch) FROM t",
    ] {
        assert!(holds_up(phantom), "{phantom}");
    }
}

#[test]
fn inverted_entries_follow_their_rows_in_a_split() {
    let node = TestNode::splitting(2, 2, SPLIT_BYTES);
    ask(
        &node,
        "CREATE TABLE t (id int PRIMARY KEY, tags int[]); CREATE INDEX docs ON t USING gin (tags);
        INSERT INTO t SELECT n, ARRAY[0, n] FROM generate_series(1, 100) n",
    );
    grow_to(&node, 8);
    assert_eq!(ask(&node, "DELETE FROM t WHERE tags @> '{0}'"), "DELETE 100");
    assert_eq!(ask(&node, "SELECT pg_relation_size('docs')"), "0");
}
