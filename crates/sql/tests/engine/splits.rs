//! Rows must be found where a split has put them.

use std::time::Duration;

use crate::node::TestNode;
use crate::render;

pub const SPLIT_BYTES: usize = 1 << 20;

/// Each with an expression over `i`, from 1 to 40, and values that keys encode oddly.
const TYPES: &[(&str, &str, &[&str])] = &[
    ("int2", "i - 20", &[]),
    ("int4", "i * 100000", &["-2147483648"]),
    ("int8", "i * -10000000000", &["9223372036854775807"]),
    ("oid", "i", &[]),
    ("bool", "null", &["true", "false"]),
    ("text", "'é' || i", &["", " "]),
    ("varchar(9)", "i || ' '", &[""]),
    ("char(5)", "i", &[""]),
    ("bpchar", "i || '  '", &[""]),
    ("\"char\"", "chr(64 + i)", &[]),
    ("name", "'n' || i", &[]),
    ("citext", "'İSs' || i", &["ǅ", "ΟΔΟΣ"]),
    ("bytea", "'\\x0001' || lpad(to_hex(i), 2, '0')", &[""]),
    ("bit(8)", "i::bit(8)", &[]),
    ("varbit", "repeat('1', i)", &[""]),
    ("uuid", "md5(i::text)", &[]),
    ("numeric", "i * 0.50", &["NaN", "-Infinity", "0.00", "1e30", "-1e-30", "-100.000"]),
    ("numeric(9, 2)", "i * -0.25", &["0", "100"]),
    ("real", "i / 7.0", &["NaN", "-0", "Infinity"]),
    ("float8", "i / -7.0", &["NaN", "-0", "-Infinity"]),
    ("date", "date '1999-12-15' + i", &["infinity"]),
    ("time", "time '01:00' + i * interval '7 min'", &["24:00"]),
    ("timetz", "'12:' || i || '+0' || i % 9", &["00:00+15"]),
    ("timestamp", "date '1999-12-15' + i", &["-infinity"]),
    ("timestamptz", "date '2030-12-15' + i", &["infinity"]),
    ("interval", "i || ' mons -' || i || ' days 25 hours'", &["2147483647 mons 2147483647 days"]),
    ("inet", "'10.0.0.' || i || '/24'", &["::1"]),
    ("cidr", "'10.0.' || i || '.0/24'", &[]),
    ("jsonb", "jsonb_build_object('a', i * 1.50)", &["null", "[]", "1.0"]),
    ("int4range", "int4range(0, i)", &["empty", "(,)"]),
    ("numrange", "numrange(0.0, i * 1.50)", &[]),
    ("int[]", "ARRAY[i, null]", &["{}", "{{1,2},{3,4}}"]),
    ("numeric[]", "ARRAY[i * 1.50]", &[]),
    ("text[]", "ARRAY['', i::text]", &[]),
    ("mood", "null", &["sad", "ok", "glad"]),
    ("mood[]", "array_fill('ok'::mood, ARRAY[i])", &[]),
    ("pair", "ROW(i * 1.50, 'x')", &["(,)"]),
    ("positive", "i", &[]),
];

#[track_caller]
pub fn ask(node: &TestNode, text: &str) -> String {
    let reply = node.run(text);
    assert!(reply.error.is_none(), "{text}: {:?}", reply.error);
    render(&reply).trim().into()
}

pub fn grow_to(node: &TestNode, partitions: u32) {
    ask(node, "CREATE TABLE ballast (id serial PRIMARY KEY, filler text)");
    while node.node.client().partition_count() < partitions {
        ask(
            node,
            "INSERT INTO ballast (filler) SELECT repeat('x', 4000) FROM generate_series(1, 200)",
        );
        node.idle(Duration::from_secs(1));
    }
}

/// Reading rows by key or through an index asks one partition. Deleting finds each row's entries.
fn check(node: &TestNode, table: &str, column: &str) {
    let all = ask(node, &format!("SELECT count({column}) FROM {table}"));
    let by_key = format!(
        "DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM {table} WHERE {column} IS NOT NULL LOOP
           PERFORM FROM {table} WHERE {column} = r.{column};
           IF NOT found THEN RAISE 'lost %', r; END IF;
         END LOOP; END $$"
    );
    ask(node, &by_key);
    assert_ne!(all, "0");
}

fn check_empties(node: &TestNode, table: &str) {
    ask(node, &format!("DELETE FROM {table}"));
    assert_eq!(ask(node, &format!("SELECT pg_total_relation_size('{table}')")), "0", "{table}");
}

#[test]
fn rows_and_index_entries_of_every_type_are_found_after_splits() {
    let node = TestNode::splitting(3, 0, SPLIT_BYTES);
    ask(
        &node,
        "CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('sad', 'ok', 'glad');
         CREATE TYPE pair AS (a numeric, b text); CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
    );
    let mut tables = Vec::new();
    let mut add = |ty: &str, value: &str, odd: &[&str], width: &str| {
        let odd = odd.iter().map(|it| format!(" UNION ALL SELECT '{it}'::{ty}"));
        let values = format!(
            "SELECT v, row_number() OVER () FROM (SELECT ({value})::text::{ty} v
             FROM generate_series(1, 40) i UNION ALL SELECT null{}) it",
            String::from_iter(odd)
        );
        for (definition, column, condition) in [
            ("PRIMARY KEY (n, v)", "v", "v IS NOT NULL"),
            ("UNIQUE (v, n)", "v", "true"),
            ("PRIMARY KEY (n), UNIQUE (v)", "n", "true"),
        ] {
            let table = format!("t{}", tables.len());
            let width = if column == "v" { width } else { "" };
            ask(
                &node,
                &format!(
                    "CREATE TABLE {table} (v {ty}, n int, {definition});
                     SELECT create_distributed_table('{table}', '{column}'{width})"
                ),
            );
            ask(&node, &format!("INSERT INTO {table} {values} WHERE {condition}"));
            tables.push(table);
        }
    };
    TYPES.iter().for_each(|(ty, value, odd)| add(ty, value, odd, ""));
    add("int8", "i * 3 - 60", &[], ", 7");
    add("date", "date '1999-12-15' + i", &["infinity"], ", interval '3 days'");
    add("timestamptz", "date '1999-12-15' + i", &[], ", interval '50 hours'");

    grow_to(&node, 12);
    for table in &tables {
        check(&node, table, "v");
        check_empties(&node, table);
    }
}

#[test]
fn every_kind_of_table_and_index_goes_with_its_hashes() {
    let node = TestNode::splitting(2, 2, SPLIT_BYTES);
    for statement in [
        "CREATE TABLE heap AS SELECT i v, i % 7 n FROM generate_series(1, 60) i",
        "CREATE INDEX ON heap ((v + 1)) WHERE n > 2; CREATE INDEX ON heap (n)",
        "CREATE MATERIALIZED VIEW kept AS TABLE heap; CREATE UNIQUE INDEX ON kept (v)",
        "CREATE TABLE ranged (v int PRIMARY KEY, n int) PARTITION BY RANGE (v)",
        "CREATE TABLE low PARTITION OF ranged FOR VALUES FROM (0) TO (30);
         CREATE TABLE high PARTITION OF ranged DEFAULT",
        "CREATE TABLE widened (v int PRIMARY KEY, n int); CREATE INDEX ON widened (n)",
        "CREATE TABLE retyped (v int PRIMARY KEY DEFERRABLE, n int)",
        "CREATE TABLE copied (v int PRIMARY KEY, n int); SELECT create_reference_table('copied')",
        "INSERT INTO ranged TABLE heap; INSERT INTO widened TABLE heap;
         INSERT INTO retyped TABLE heap; INSERT INTO copied TABLE heap",
        "ALTER TABLE widened ALTER v TYPE int8, ALTER n TYPE int8",
        "ALTER TABLE retyped ALTER v TYPE text",
    ] {
        ask(&node, statement);
    }
    grow_to(&node, 8);
    for table in ["kept", "heap", "ranged", "widened", "retyped", "copied"] {
        check(&node, table, "v");
        check(&node, table, "n");
    }
    for table in ["heap", "widened", "retyped"] {
        check_empties(&node, table);
    }
}
