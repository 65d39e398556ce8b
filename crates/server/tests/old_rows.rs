//! Rows, in tables and in definitions, that are older than a change of schema.

use std::io::Read;

use crate::harness::{Cluster, ask};

#[test]
fn a_copy_leaves_out_generated_columns_though_there_are_no_others() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let setup =
        "CREATE TABLE t (a int GENERATED ALWAYS AS (7) STORED); INSERT INTO t DEFAULT VALUES";
    client.batch_execute(setup).unwrap();
    let mut rows = String::new();
    client.copy_out("COPY t TO STDOUT").unwrap().read_to_string(&mut rows).unwrap();
    assert_eq!(rows, "\n");
    assert!(client.batch_execute("ALTER TABLE t ADD b int").is_ok());
    let error = client.copy_out("COPY t (b, b) TO STDOUT").err().unwrap();
    assert_eq!(error.code().unwrap().code(), "42701");
}

#[test]
fn a_failed_index_on_an_expression_fails_no_unrelated_change() {
    let cluster = Cluster::start(3);
    let client = &mut cluster.connect(0);
    let setup =
        "CREATE TABLE whole (id int PRIMARY KEY, s text, d int, n int) PARTITION BY LIST (id);
        CREATE TABLE t PARTITION OF whole DEFAULT;
        INSERT INTO t VALUES (1, 'a', 0, 0), (2, 'A', 0, 0), (3, 'b', 0, 0)";
    client.batch_execute(setup).unwrap();
    let steps = [
        ("CREATE UNIQUE INDEX CONCURRENTLY ON t (lower(s))", "23505"),
        ("UPDATE t SET n = n + 1, s = s", ""),
        ("CREATE INDEX CONCURRENTLY ON t ((1 / d))", "22012"),
        ("UPDATE t SET n = n + 1", ""),
        ("UPDATE whole SET n = n + 1", ""),
        ("INSERT INTO t SELECT id, s, 1 FROM t ON CONFLICT (id) DO UPDATE SET n = t.n + 1", ""),
        ("DELETE FROM whole WHERE id = 3", ""),
        ("UPDATE t SET s = 'c'", "23505"),
        ("UPDATE whole SET d = 1", ""),
        ("UPDATE whole SET d = 0", "22012"),
        ("CREATE INDEX ON t (upper(s))", ""),
        ("SELECT sum(n) FROM t WHERE upper(s) = 'A'", "8"),
        ("CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE whole ADD m mood DEFAULT 'sad'", ""),
        ("CREATE INDEX CONCURRENTLY ON t (m, coalesce(m, m), (1 / (d - 1)))", "22012"),
        ("ALTER TYPE mood RENAME VALUE 'sad' TO 'glum'", ""),
        ("UPDATE t SET d = 2 RETURNING m", "glum"),
    ];
    assert_eq!(steps.map(|(sql, _)| (sql, ask(client, sql))), steps.map(|it| (it.0, it.1.into())));
}

#[test]
fn a_row_in_a_definition_keeps_its_fields() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let text = "RETURNS text LANGUAGE sql AS 'SELECT $1::text'";
    let (table, ty) = ("TABLE m (a int, b int)", "TYPE m AS (a int, b int)");
    let default = |value| format!("FUNCTION f(m DEFAULT {value}) {text}");
    let view = |value| format!("FUNCTION f(m) {text}; CREATE VIEW v AS SELECT {value}::text");
    for (made, user, query, after_drop) in [
        (ty, default("ROW(1, 2)"), "SELECT f()", "0A000"),
        (table, default("ROW(1, 2)"), "SELECT f()", "0A000"),
        (table, default("'(1,2)'"), "SELECT f()", "0A000"),
        (table, view("(1, 2)::m"), "TABLE v", "0A000"),
        (table, view("'(1,2)'::m"), "TABLE v", "0A000"),
        (table, view("f(ROW(1, 2))"), "TABLE v", "0A000"),
        (table, view("CASE WHEN (1, 2) IN ((1, 2)) THEN '(1,2,)' ELSE f(NULL) END"), "TABLE v", ""),
        (table, "FUNCTION f(m[] = '{}') RETURNS text RETURN '(1,2,)'".into(), "SELECT f()", ""),
        (table, view("coalesce(f(NULL::m), '(1,2,)')"), "TABLE v", ""),
    ] {
        let (kind, part) = if made == ty { ("TYPE", "ATTRIBUTE") } else { ("TABLE", "COLUMN") };
        let add = format!("ALTER {kind} m ADD {part} c int");
        client.batch_execute(&format!("BEGIN; CREATE {made}; CREATE {user}; {add}")).unwrap();
        assert_eq!(ask(client, query), "(1,2,)", "{user}");
        assert_eq!(ask(client, &format!("ALTER {kind} m DROP {part} a")), after_drop, "{user}");
        client.batch_execute("ROLLBACK").unwrap();
    }
}
