//! Where PostgreSQL's answer cannot be given, a value is kept as it is or the statement fails.

use crate::harness::Cluster;
use crate::sessions::ask;

#[test]
fn return_query_casts_only_what_it_keeps_whole() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    ask(client, "SET TIME ZONE 'Europe/Berlin'");
    for (value, ty, expected) in [
        ("'ab'::char(4)", "varchar(2)", "42804"),
        ("'ab  '::text", "varchar(2)", "42804"),
        ("ARRAY['ab  ']", "varchar(2)[]", "42804"),
        ("'abcd'::char(4)", "text", "abcd"),
        ("'ab'::text", "char(4)", "ab  "),
        ("NULL::text", "varchar(2)", ""),
        ("ARRAY['ab']", "varchar(2)[]", "{ab}"),
        ("ARRAY['a', NULL, 'abc']", "char(3)[]", r#"{"a  ",NULL,abc}"#),
        ("'{{a},{b}}'::char(2)[]", "char(3)[]", r#"{{"a  "},{"b  "}}"#),
        ("NULL::text[]", "char(3)[]", ""),
        ("ARRAY['a', 'abc ']", "char(3)[]", "42804"),
        ("'{a}'::char(4)[]", "char(3)[]", "42804"),
        ("'refund'::text", r#""char""#, "42804"),
        ("ARRAY['refund']", r#""char"[]"#, "42804"),
        ("'r'::text", r#""char""#, "r"),
        (r#"'{"a": 1, "a": 2}'::json"#, "jsonb", "42804"),
        (r#"'[{"a": 1, "a": 2}]'::text"#, "jsonb", "42804"),
        (r#"ARRAY['{"a": 1, "a": 2}'::json]"#, "jsonb[]", "42804"),
        (r#"'{"b":"\u0022","a":1}'::json"#, "jsonb", r#"{"a": 1, "b": "\""}"#),
        ("timestamptz '2026-10-25 00:30+00'", "timestamp", "42804"),
        ("timestamp '2026-03-29 02:30'", "timestamptz", "42804"),
        ("timestamptz '2026-07-01 10:00+00'", "timestamp", "2026-07-01 12:00:00"),
    ] {
        let function = format!(
            "DROP TYPE IF EXISTS r CASCADE; CREATE TYPE r AS (v {ty}, n int); CREATE FUNCTION f() RETURNS SETOF r
             LANGUAGE plpgsql AS $$BEGIN RETURN QUERY SELECT {value}, 1; END$$"
        );
        client.batch_execute(&function).unwrap();
        assert_eq!(ask(client, "SELECT v FROM f()"), expected, "{value} as {ty}");
    }
}

#[test]
fn assigning_to_a_field_does_not_go_by_another_shape() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    for other in ["EXECUTE 'SELECT 1 AS n' INTO r", "SELECT 1 AS n INTO r", "SELECT 1 AS m INTO r"]
    {
        for store in ["r.n := 0", "SELECT 0 INTO r.n", "EXECUTE 'SELECT 0' INTO r.n"] {
            let function = format!(
                "CREATE OR REPLACE FUNCTION f(taken bool) RETURNS text LANGUAGE plpgsql AS $$
                 DECLARE r record;
                 BEGIN SELECT 7 AS id, 5 AS n INTO r; IF taken THEN {other}; END IF; {store}; RETURN 'stored';
                 EXCEPTION WHEN OTHERS THEN RETURN 'caught'; END$$"
            );
            client.batch_execute(&function).unwrap();
            assert_eq!(ask(client, "SELECT f(false)"), "0A000", "{other}; {store}");
        }
    }
}

#[test]
fn a_float_keeps_its_type_under_stored_arithmetic() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    for (schema, expected) in [
        ("(v float8 CHECK (v * 3 > 0.3))", "0A000"),
        ("(v float4); CREATE UNIQUE INDEX ON t ((v + 0.1))", "0A000"),
        ("(v float8 CHECK (abs(v) > 0), w int CHECK (w * 2 > 0))", ""),
    ] {
        client.batch_execute(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t {schema}")).unwrap();
        assert_eq!(ask(client, "ALTER TABLE t ALTER v TYPE numeric"), expected, "{schema}");
    }
}

#[test]
fn a_prepared_literal_is_read_anew_after_a_change_of_its_table() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let query = "SELECT extract(epoch FROM timestamptz '1970-01-02')::int / 3600 FROM t";
    assert_eq!(ask(client, "CREATE TABLE t AS SELECT 1 n; SET TIME ZONE 0"), "");
    assert_eq!(ask(client, &format!("PREPARE p AS {query}")), "");
    let parsed = client.prepare(query).unwrap();
    for (change, hours) in [
        ("SET TIME ZONE 9", 24),
        ("CREATE TABLE other ()", 24),
        ("ALTER TABLE t ADD m int", 15),
        ("SET TIME ZONE 0", 15),
        ("CREATE INDEX ON t (n)", 24),
        ("SET TIME ZONE 2", 24),
        ("SET search_path = pg_catalog, public", 22),
    ] {
        assert_eq!(ask(client, change), "");
        assert_eq!(ask(client, "EXECUTE p"), hours.to_string(), "{change}");
        assert_eq!(client.query_one(&parsed, &[]).unwrap().get::<_, i32>(0), hours, "{change}");
    }
}

#[test]
fn a_write_that_postgresql_would_hide_from_a_stable_deferred_trigger_is_refused() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let setup = "CREATE TABLE p (k int PRIMARY KEY); INSERT INTO p VALUES (1); CREATE TABLE t (k int);
        CREATE FUNCTION few() RETURNS trigger LANGUAGE plpgsql STABLE
            AS $$ BEGIN ASSERT NOT EXISTS (TABLE t); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER few AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION few();
        CREATE CONSTRAINT TRIGGER few AFTER INSERT ON p INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION few()";
    assert_eq!(ask(client, setup), "");
    for (sql, answer) in [
        ("INSERT INTO t VALUES (1)", "0A000"),
        ("INSERT INTO p VALUES (2); INSERT INTO t VALUES (1)", "0A000"),
        ("INSERT INTO p VALUES (2)", ""),
        ("INSERT INTO t VALUES (1); SELECT 1", "P0004"),
        ("BEGIN; INSERT INTO t VALUES (1); COMMIT", "P0004"),
        ("ALTER TABLE t ADD FOREIGN KEY (k) REFERENCES p", ""),
        ("INSERT INTO t VALUES (1)", "P0004"),
    ] {
        assert_eq!(ask(client, sql), answer, "{sql}");
    }
}

#[test]
fn a_call_does_not_round_its_variable_on_the_way_in() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    assert_eq!(
        ask(client, "CREATE PROCEDURE p(INOUT n float8) LANGUAGE plpgsql AS 'BEGIN END'"),
        ""
    );
    for (value, answer) in [("9007199254740993", "42601"), ("5", ""), ("NULL", "")] {
        let sql = format!("DO 'DECLARE v bigint := {value}; BEGIN CALL p(v); END'");
        assert_eq!(ask(client, &sql), answer, "{value}");
    }
}

#[test]
fn a_prepared_literal_is_taken_as_written_once_its_column_is_text() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let query = "SELECT count(*) FROM t WHERE at = '2030-01-01 00:00'";
    let setup = "SET TIME ZONE 0; CREATE TABLE t AS SELECT timestamptz '2030-01-01' AS at";
    assert_eq!(ask(client, setup), "");
    assert_eq!(ask(client, &format!("PREPARE p AS {query}")), "");
    let parsed = client.prepare(query).unwrap();
    for change in [
        "SET TIME ZONE 9",
        "ALTER TABLE t ALTER at TYPE text USING '2030-01-01 00:00'",
        "SET TIME ZONE 2",
        "ALTER TABLE t ALTER at TYPE timestamptz USING at::timestamptz",
        "SET TIME ZONE 5",
    ] {
        assert_eq!(ask(client, change), "");
        assert_eq!(ask(client, "EXECUTE p"), "1", "{change}");
        assert_eq!(client.query_one(&parsed, &[]).unwrap().get::<_, i64>(0), 1, "{change}");
    }
}

#[test]
fn a_message_may_first_drop_or_hasten_its_stable_deferred_trigger() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let setup = "CREATE TABLE t (k int);
        CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql STABLE
            AS $$ BEGIN PERFORM FROM t; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER look AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION look()";
    assert_eq!(ask(client, setup), "");
    for (first, answer) in [
        ("SET CONSTRAINTS ALL IMMEDIATE", ""),
        ("SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS look DEFERRED", "0A000"),
        ("BEGIN; SET CONSTRAINTS ALL IMMEDIATE; COMMIT", "0A000"),
        ("CREATE TABLE other ()", "0A000"),
        ("CREATE TABLE other (); DROP TRIGGER look ON t", ""),
    ] {
        assert_eq!(ask(client, &format!("{first}; INSERT INTO t VALUES (1)")), answer, "{first}");
    }
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "2");
}
