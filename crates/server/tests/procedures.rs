//! Procedures that commit as they go, and so meet changes of the schema half way.

use crate::harness::{Cluster, ask, eventually};

const SCHEMA: &str = "DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE t (id int PRIMARY KEY, legacy int, fare int, code varchar(9));
    INSERT INTO t VALUES (1, 7, 250, 'abc'), (2, 7, 300, 'd');
    CREATE TYPE pair AS (a int, b int, c int);
    CREATE TABLE steps (step int); CREATE TABLE seen (n serial, what text)";

/// Each has a body, the change that comes at its `PAUSE`, and what it must `SEE`, or its error.
const CASES: &[(&str, &str, &str)] = &[
    ("SELECT * INTO v FROM t WHERE id = 1; PAUSE; SEE(v.fare)", SHIFT, "250"),
    ("SELECT * INTO w FROM t WHERE id = 1; PAUSE; SEE(w)", SHIFT, "(1,250,abc,)"),
    ("SELECT * INTO r FROM t WHERE id = 1; PAUSE; SEE(r)", SHIFT, "(1,7,250,abc)"),
    ("SELECT t INTO r FROM t WHERE id = 1; PAUSE; SEE((r.t).fare)", SHIFT, "250"),
    ("vs := ARRAY(SELECT t FROM t ORDER BY id); PAUSE; SEE((vs[2]).fare)", SHIFT, "300"),
    (
        "FOR r IN SELECT t FROM t ORDER BY id LOOP PAUSE; SEE((r.t).fare); END LOOP",
        SHIFT,
        "250 300",
    ),
    ("FOR r IN SELECT * FROM t ORDER BY id LOOP PAUSE; SEE(r.fare); END LOOP", SHIFT, "250 300"),
    (
        "FOR r IN SELECT * FROM t ORDER BY id LOOP PAUSE; SEE(r.fare); END LOOP",
        "ALTER TABLE t RENAME TO u",
        "250 300",
    ),
    ("FOR v IN SELECT * FROM t ORDER BY id LOOP PAUSE; SEE(v.fare); END LOOP", ADD, "250 300"),
    ("FOR w IN SELECT * FROM t ORDER BY id LOOP PAUSE; SEE(w.fare); END LOOP", ADD, "250 300"),
    ("FOR w IN SELECT * FROM t ORDER BY id LOOP PAUSE; SEE(w.fare); END LOOP", SHIFT, "55006"),
    (
        "FOR i IN 1..2 LOOP FOR r IN SELECT * FROM t WHERE id = 2 LOOP PAUSE; SEE(r); END LOOP; END LOOP",
        ADD,
        "(2,7,300,d) (2,7,300,d,9)",
    ),
    (
        "FOR i IN 1..2 LOOP SELECT * INTO r FROM t WHERE id = 2; PAUSE; SEE(r); END LOOP",
        ADD,
        "(2,7,300,d) (2,7,300,d,9)",
    ),
    ("v.code := 'abc'; PAUSE; INSERT INTO t (id, code) VALUES (3, v.code)", NARROW, "42804"),
    ("w.code := 'abc'; PAUSE; SEE(w)", NARROW, "0A000"),
    ("v.code := 'abc'; w := v; PAUSE; SEE(v)", NARROW, "(,,,abc)"),
    ("v.fare := 5; w := v; PAUSE; SEE(1)", "ALTER TABLE t ALTER fare TYPE text", "1"),
    ("w.fare := 5; PAUSE; ALTER TABLE t DROP fare; PERFORM 1; ROLLBACK; SEE(w.fare)", ADD, "5"),
    ("v.fare := 5; PAUSE; ALTER TABLE t DROP fare; PERFORM 1; ROLLBACK; SEE(v)", ADD, "(,,5,,)"),
    (
        "v.fare := 5; vs := ARRAY[v]; PAUSE; ALTER TABLE t DROP fare; ROLLBACK; SEE(vs[1])",
        ADD,
        "(,,5,,)",
    ),
    ("v.fare := 5; PAUSE; ALTER TABLE t DROP fare; v.id := 1; ROLLBACK; SEE(v)", ADD, "0A000"),
    ("PAUSE; ALTER TABLE t ADD cap int; v.fare := 5; ROLLBACK; SEE(v)", ADD, "(,,5,,)"),
    ("PAUSE; ALTER TABLE t RENAME fare TO f; v.f := 5; ROLLBACK; SEE(v.fare)", ADD, "5"),
    (
        "ALTER TABLE t ALTER fare TYPE numeric(9, 2); v.fare := 1.25; PAUSE;
         EXECUTE 'SEE($1)' USING v",
        "ALTER TABLE t ALTER fare TYPE numeric(9, 1)",
        "42804",
    ),
    ("v.fare := 5; PAUSE; EXECUTE 'SEE($1)' USING v", SHIFT, "(,5,,)"),
    ("PAUSE; ALTER TYPE pair DROP ATTRIBUTE c; PERFORM 1; ROLLBACK; SEE(p.c)", ADD, "3"),
    (
        "v.fare := 5; PAUSE; SEE(v.fare)",
        "ALTER TABLE t DROP legacy, DROP code, ADD zone int, ADD note varchar(9)",
        "5",
    ),
    ("w.code := 'ab'; PAUSE; SEE(w.code)", NARROW, "ab"),
    ("w.fare := 5; PAUSE; SEE(w.fare)", "ALTER TABLE t ALTER fare TYPE bigint", "5"),
    ("v.code := 'a'; PAUSE; SEE(v)", "ALTER TABLE t DROP code, ADD zone varchar(9)", "(,,,)"),
    ("v.fare := 5; PAUSE; SEE(v.price)", "ALTER TABLE t RENAME fare TO price", "5"),
    ("PAUSE; SEE(p)", "ALTER TYPE pair DROP ATTRIBUTE a, ADD ATTRIBUTE d int", "(2,3,)"),
    ("PAUSE; SEE(p.d)", "ALTER TYPE pair RENAME ATTRIBUTE b TO d", "2"),
    ("PAUSE; SEE(p.d)", "ALTER TYPE pair DROP ATTRIBUTE c, ADD ATTRIBUTE d int", "42804"),
    (
        "v.fare := 5; w := v; PAUSE; BEGIN ALTER TABLE t DROP fare; PERFORM 1 / 0;
      EXCEPTION WHEN division_by_zero THEN SEE(v.fare + w.fare); END",
        ADD,
        "10",
    ),
    (
        "PAUSE; CREATE FUNCTION f() RETURNS t LANGUAGE plpgsql AS 'BEGIN
      ALTER TABLE t DROP zone, ADD cap int; RETURN (SELECT t FROM t LIMIT 1); END'; v := f()",
        ADD,
        "0A000",
    ),
    ("FOR v IN EXECUTE 'TABLE t' LOOP PAUSE; SEE(v.fare); END LOOP", SHIFT, "55006"),
    ("FOR w IN VALUES (1, 7, 250), (2, 7, 300) LOOP PAUSE; SEE(w.fare); END LOOP", SHIFT, "55006"),
    ("FOR v IN EXECUTE 'TABLE t ORDER BY id' LOOP PAUSE; SEE(v.fare); END LOOP", ADD, "250 300"),
    ("PAUSE; SEE(1)", "DROP PROCEDURE work", "1"),
];
const SHIFT: &str = "ALTER TABLE t DROP legacy, ADD zone int";
const ADD: &str = "ALTER TABLE t ADD zone int DEFAULT 9";
const NARROW: &str = "UPDATE t SET code = NULL; ALTER TABLE t ALTER code TYPE varchar(2)";

fn procedure(body: &str, pause: &str) -> String {
    let body = body.replace("PAUSE", pause).replace("SEE", "INSERT INTO seen (what) VALUES ");
    format!(
        "CREATE PROCEDURE work() LANGUAGE plpgsql AS $$
         DECLARE v t; w t%ROWTYPE; r record; vs t[]; p pair := ROW(1, 2, 3); BEGIN {body}; END $$"
    )
}

fn outcome(client: &mut postgres::Client) -> String {
    match ask(client, "CALL work()") {
        error if !error.is_empty() => error,
        _ => ask(client, "SELECT string_agg(what, ' ' ORDER BY n) FROM seen"),
    }
}

#[test]
fn a_procedures_rows_keep_their_meaning_over_a_change_of_the_schema() {
    let cluster = Cluster::start(1);
    let (mut client, mut admin, mut wrong) = (cluster.connect(0), cluster.connect(0), Vec::new());
    for (body, change, expected) in CASES {
        let wait = "INSERT INTO steps VALUES (1); COMMIT;
            WHILE NOT EXISTS (SELECT FROM steps WHERE step = 2) LOOP COMMIT; END LOOP; COMMIT";
        admin.batch_execute(&format!("{SCHEMA}; {}", procedure(body, wait))).unwrap();
        let beside = std::thread::scope(|scope| {
            let call = scope.spawn(|| outcome(&mut client));
            eventually("it pauses", || ask(&mut admin, "SELECT max(step) FROM steps") == "1");
            let changed = change.split("; ").try_for_each(|it| admin.batch_execute(it));
            admin.batch_execute("INSERT INTO steps VALUES (2)").and(changed).unwrap();
            call.join().unwrap()
        });
        let own = format!(
            "COMMIT; IF NOT EXISTS (TABLE steps) THEN {change}; INSERT INTO steps VALUES (1); END IF; COMMIT"
        );
        client.batch_execute(&format!("{SCHEMA}; {}", procedure(body, &own))).unwrap();
        let both = [beside, outcome(&mut client)];
        wrong.extend((both != [*expected; 2]).then(|| format!("{body}; {change}: {both:?}")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_procedure_stays_one_statement_over_its_commits() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let body = "DECLARE began timestamptz := statement_timestamp(); BEGIN
        SET search_path = pg_catalog; PERFORM pg_sleep(0.01); COMMIT; RESET search_path;
        SEE(statement_timestamp() = began); SEE(now() > began); END";
    client.batch_execute(&format!("{SCHEMA}; {}", procedure(body, ""))).unwrap();
    assert_eq!(outcome(&mut client), "true true");
}
