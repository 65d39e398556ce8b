//! Changes of the schema and of rights have one serial order with all other transactions.

use std::pin::pin;

use shardline_sql::Reply;
use shardline_transaction::Interactive;

use crate::catalog_changes::{A_WHILE, ask, open, shop};
use crate::clients::submit;
use crate::concurrent_ddl::dump;
use crate::node::{TestNode, reply};

const SCHEMA: &str = "
    CREATE ROLE al; CREATE ROLE bo; CREATE ROLE cy; CREATE ROLE boss SUPERUSER;
    CREATE ROLE maker CREATEDB CREATEROLE; GRANT bo TO al;
    CREATE SCHEMA front; CREATE SCHEMA s; GRANT ALL ON SCHEMA front, s TO al, bo;
    CREATE SCHEMA open; GRANT USAGE ON SCHEMA open TO PUBLIC;
    CREATE DOMAIN d AS int; CREATE DOMAIN dd AS d; CREATE EXTENSION pgcrypto;
    CREATE TABLE t (id int PRIMARY KEY, x numeric(5, 1)); INSERT INTO t VALUES (1, 0), (2, 0);
    CREATE INDEX t_x ON t (x); CREATE VIEW v AS TABLE t;
    CREATE TABLE s.u (id int); CREATE TABLE open.u (id int);
    CREATE TABLE own (id int); ALTER TABLE own OWNER TO bo;
    CREATE TABLE r (id int) PARTITION BY LIST (id);
    CREATE TABLE r1 PARTITION OF r FOR VALUES IN (1); CREATE TABLE r2 PARTITION OF r DEFAULT;
    GRANT ALL ON b, t, v, s.u, open.u TO PUBLIC; GRANT SELECT ON a TO cy;
    CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.x := 1::d; RETURN NEW; END';
    CREATE FUNCTION who() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user';
    CREATE FUNCTION rounded() RETURNS numeric LANGUAGE plpgsql
        AS 'DECLARE it t.x%TYPE := 1.26; BEGIN RETURN it; END'";
const STAMPED: &str = "CREATE TRIGGER x BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION stamp()";
const SECURED: &str = "ALTER TABLE t ENABLE ROW LEVEL SECURITY;
    CREATE POLICY few ON t USING (id = 1); CREATE POLICY more ON t TO bo USING (true)";
const PATH: &str = "SELECT set_config('search_path', 'absent, front, public', true)";
/// Fixes the order of two transactions.
const TURN: &str = "UPDATE b SET n = n + 1";

fn node_with(setup: &str) -> TestNode {
    let node = shop();
    ask(&node, &format!("{SCHEMA}; {setup}"));
    node
}

fn acting(role: &str, text: &str) -> String {
    format!("SELECT set_config('role', '{role}', true); {text}")
}

fn code(reply: &Reply) -> &str {
    reply.error.as_ref().map_or("", |error| error.code.as_str())
}

/// With the last step that a connection sends if the one before has asked for it.
fn commits(node: &TestNode, mut block: Interactive, needs_step: bool) -> bool {
    let mut last = node.new_script();
    last.commits = true;
    (!needs_step || reply(node.wait(block.step(last.encode()))).error.is_none())
        && node.wait(block.commit()).is_ok()
}

/// Whether a block that has run `first` commits after a change: at once, and after another step.
fn outlasts(setup: &str, first: &str, change: &str) -> [bool; 2] {
    [false, true].map(|has_step| {
        let node = node_with(setup);
        let mut block = open(&node, TURN);
        let savepoint = block.savepoint();
        let text = first.trim_end_matches("; ROLLBACK TO");
        let mut last = node.wait(node.step(&mut block, text));
        assert_eq!(last.error, None, "{first}");
        if text != first {
            block.roll_back(&savepoint);
            last = node.wait(node.step(&mut block, TURN));
        }
        let changed = node.wait_at_most(10 * A_WHILE, submit(&node, change));
        assert_eq!(reply(changed.unwrap_or_else(|| panic!("{change} waits"))).error, None);
        if has_step {
            last = node.wait(node.step(&mut block, TURN));
            assert!(["", "40001"].contains(&code(&last)), "{first}; {change}: {:?}", last.error);
        }
        last.error.is_none() && commits(&node, block, last.has_deferred_events)
    })
}

fn check_blocks(is_fine: bool, cases: &[(&str, &str, &str)]) {
    let wrong = cases.iter().map(|it| (it, outlasts(it.0, it.1, it.2)));
    let wrong = Vec::from_iter(wrong.filter(|it| it.1 != [is_fine; 2]).map(|it| format!("{it:?}")));
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_block_fails_for_a_change_of_a_definition_that_it_has_not_locked() {
    let (update, check) =
        ("UPDATE t SET id = id WHERE id = 1", "ALTER DOMAIN d ADD CHECK (VALUE > 5)");
    let restamp = "CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.x := 2; RETURN NEW; END'";
    let (widen, add) =
        ("DROP VIEW v; ALTER TABLE t ALTER x TYPE numeric", "ALTER TABLE t ADD y int");
    let reader = "CREATE FUNCTION g() RETURNS numeric LANGUAGE sql AS 'SELECT x FROM t'";
    check_blocks(
        false,
        &[
            (STAMPED, update, restamp),
            (STAMPED, update, check),
            ("", "SELECT rounded()", widen),
            ("", "SELECT json_populate_record(NULL::t, '{}')", add),
            ("", "DELETE FROM t WHERE id = ANY ('{}')", add),
            ("", "SELECT 1::dd", check),
            ("", "SELECT digest('a', 'md5')", "DROP EXTENSION pgcrypto"),
            ("", "SELECT who()", "ALTER FUNCTION who OWNER TO cy"),
            ("", "SELECT FROM v WHERE id = 1", "ALTER VIEW v OWNER TO cy"),
            ("", "CREATE TABLE n (LIKE t)", widen),
            ("", reader, widen),
        ],
    );
}

#[test]
fn a_block_fails_for_a_change_of_what_its_own_change_has_looked_up() {
    let on_path = |text| format!("{PATH}; {text}");
    let (hide, all) = ("CREATE TABLE front.t ()", "REVOKE ALL ON ALL TABLES IN SCHEMA s FROM cy");
    check_blocks(
        false,
        &[
            ("", &on_path("ALTER TABLE t ADD CHECK (x >= 0)"), hide),
            ("", &on_path("GRANT SELECT ON t TO cy"), hide),
            ("", &on_path("CREATE VIEW public.n AS TABLE t"), hide),
            ("", &on_path("DROP TABLE t CASCADE"), hide),
            ("", &on_path("ALTER TABLE t RENAME TO n"), hide),
            ("", &on_path("DROP INDEX t_x"), "CREATE TABLE front.t_x ()"),
            ("", &on_path("CREATE TABLE n ()"), "CREATE SCHEMA absent"),
            ("", "CREATE TABLE n (LIKE own); ROLLBACK TO", "DROP TABLE own"),
            ("", all, "CREATE TABLE s.n (); GRANT SELECT ON s.n TO al"),
            ("", "CREATE TABLE s.n ()", "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO cy"),
        ],
    );
}

#[test]
fn a_block_fails_once_it_has_lost_any_kind_of_right_that_it_has_used() {
    let (demote, drop) = ("ALTER ROLE boss NOSUPERUSER", "DROP TABLE own");
    check_blocks(
        false,
        &[
            ("", &acting("al", drop), "REVOKE bo FROM al"),
            ("", &acting("al", "CREATE POLICY p ON own USING (true)"), "ALTER ROLE al NOINHERIT"),
            ("", &acting("boss", drop), demote),
            ("", &acting("boss", "CREATE DATABASE n"), demote),
            ("", &acting("boss", "SELECT create_reference_table('own')"), demote),
            (
                "",
                &acting("boss", &format!("{drop}; {}", acting("none", "SELECT"))),
                "DROP ROLE boss",
            ),
            ("", &acting("maker", "CREATE DATABASE n; ROLLBACK TO"), "ALTER ROLE maker NOCREATEDB"),
            (
                "",
                &acting("al", "INSERT INTO s.u VALUES (1)"),
                "REVOKE USAGE ON SCHEMA s FROM al, bo",
            ),
            ("", &acting("al", "TABLE open.u"), "REVOKE USAGE ON SCHEMA open FROM PUBLIC"),
            ("", &acting("cy", "GRANT SELECT ON a TO al"), "ALTER ROLE cy SUPERUSER"),
        ],
    );
}

#[test]
fn a_block_fails_once_other_policies_apply_to_it() {
    let read = "SELECT FROM t WHERE id = 2";
    let bypassing = &format!("{SECURED}; ALTER ROLE cy BYPASSRLS");
    let owning = &format!("{SECURED}; ALTER TABLE t OWNER TO cy");
    let beneath = &format!(
        "{SECURED}; ALTER TABLE s.u ENABLE ROW LEVEL SECURITY; INSERT INTO s.u VALUES (2);
         CREATE POLICY p ON s.u USING (id IN (SELECT id FROM t));
         CREATE VIEW w AS TABLE s.u; ALTER VIEW w OWNER TO al"
    );
    let closed = "ALTER TABLE t ENABLE ROW LEVEL SECURITY";
    check_blocks(
        false,
        &[
            (SECURED, &acting("al", read), "REVOKE bo FROM al"),
            (SECURED, &acting("cy", read), "GRANT bo TO cy"),
            (bypassing, &acting("cy", read), "ALTER ROLE cy NOBYPASSRLS"),
            (owning, &acting("cy", read), "ALTER TABLE t OWNER TO bo"),
            (beneath, "TABLE w", "REVOKE bo FROM al"),
            ("", &acting("cy", read), closed),
            (closed, &acting("cy", read), "CREATE POLICY p ON t USING (true)"),
        ],
    );
}

#[test]
fn a_block_outlasts_changes_that_make_no_difference_to_it() {
    let (update, make) = ("UPDATE t SET x = 1 WHERE id = 1", "CREATE TABLE s.n (x d)");
    let in_front = "ALTER DEFAULT PRIVILEGES IN SCHEMA front GRANT SELECT ON TABLES TO cy";
    let caught = "DO $$BEGIN ALTER TABLE t ADD x int; EXCEPTION WHEN duplicate_column THEN END$$";
    let stored = "CREATE MATERIALIZED VIEW m AS TABLE t";
    check_blocks(
        true,
        &[
            ("", update, "REVOKE ALL ON t FROM PUBLIC; COMMENT ON TABLE t IS 'a'"),
            ("", update, "CREATE VIEW n AS TABLE t; ALTER SCHEMA public OWNER TO al"),
            ("", "INSERT INTO r VALUES (1)", "TRUNCATE r2; CREATE INDEX ON r2 (id)"),
            ("", "SELECT nextval('numbers')", "SELECT setval('numbers', 99)"),
            (stored, "TABLE m", "CREATE INDEX ON t (id, x)"),
            (SECURED, &acting("al", update), "GRANT bo TO cy; ALTER ROLE al PASSWORD 'p'"),
            ("", "GRANT SELECT ON t TO al", "GRANT SELECT ON t TO bo; COMMENT ON TABLE t IS 'a'"),
            ("", caught, "CREATE TABLE n (x int)"),
            ("", "ALTER TABLE t ADD IF NOT EXISTS x int", "CREATE TABLE n (x int)"),
            ("", "GRANT SELECT ON t TO al", "ALTER ROLE al LOGIN; CREATE TABLE n ()"),
            ("", "GRANT SELECT ON ALL TABLES IN SCHEMA s TO cy", "CREATE SEQUENCE s.n"),
            ("", make, &format!("{in_front}; CREATE TABLE s.o (x d); ALTER TABLE t ADD y int")),
            ("", &acting("al", "DROP TABLE own"), "GRANT bo TO cy; ALTER TABLE t ADD y int"),
        ],
    );
}

/// Whether `later` has the outcome that it has alone after `earlier`, if it begins before that commits.
/// Only a block may fail instead.
fn comes_after(setup: &str, earlier: &str, later: &str, is_whole: bool) -> bool {
    let [earlier, later] = [earlier, later].map(|it| format!("{it}; {TURN}"));
    let (serial, node) = (node_with(setup), node_with(setup));
    ask(&serial, &earlier);
    let expected = serial.run(&later);
    let (holder, mut block) = (open(&node, &earlier), open(&node, "SELECT"));
    let got = {
        let mut waiter = pin!(async {
            match is_whole {
                true => reply(submit(&node, &later).await),
                false => node.step(&mut block, &later).await,
            }
        });
        assert!(node.wait_at_most(A_WHILE, &mut waiter).is_none(), "{later}");
        node.wait(holder.commit()).unwrap();
        node.wait(waiter)
    };
    if !is_whole && got.error.is_none() && !commits(&node, block, got.has_deferred_events) {
        return true;
    }
    !is_whole && code(&got) == "40001"
        || code(&got) == code(&expected) && dump(&node) == dump(&serial)
}

#[test]
fn a_change_that_would_have_done_nothing_misses_no_other_that_it_comes_after() {
    let defaults = |verb, to| format!("ALTER DEFAULT PRIVILEGES {verb} SELECT ON TABLES {to} cy");
    let (grant, revoke) = ("GRANT SELECT ON own TO cy", "REVOKE SELECT ON own FROM cy");
    let policy = |id| format!("ALTER POLICY few ON t USING (id = {id})");
    let cases: [(&str, &str, &str); _] = [
        ("", grant, revoke),
        (grant, revoke, grant),
        ("", "GRANT SELECT (id) ON own TO cy", revoke),
        ("", grant, "DROP OWNED BY cy"),
        ("", "ALTER TABLE t OWNER TO cy", "REASSIGN OWNED BY cy TO al"),
        ("", "GRANT bo TO cy", "REVOKE bo FROM cy"),
        ("", "ALTER ROLE cy LOGIN", "ALTER ROLE cy NOLOGIN"),
        ("", "ALTER ROLE cy BYPASSRLS", "ALTER ROLE cy NOBYPASSRLS"),
        ("", "ALTER ROLE cy CONNECTION LIMIT 1", "ALTER ROLE cy CONNECTION LIMIT -1"),
        ("", "ALTER ROLE cy SET work_mem = '1MB'", "ALTER ROLE cy RESET ALL"),
        ("", "ALTER DATABASE shardline SET work_mem = '1MB'", "ALTER DATABASE shardline RESET ALL"),
        ("", "COMMENT ON TABLE t IS 'a'", "COMMENT ON TABLE t IS NULL"),
        ("", &defaults("GRANT", "TO"), &defaults("REVOKE", "FROM")),
        ("", &defaults("GRANT", "TO"), "CREATE TABLE n ()"),
        (SECURED, &policy(2), &policy(1)),
        (
            "",
            "CREATE TABLE s.n (); GRANT SELECT ON s.n TO cy",
            "REVOKE ALL ON ALL TABLES IN SCHEMA s FROM cy",
        ),
        ("", "CREATE TABLE n ()", "DROP TABLE IF EXISTS n"),
        ("", "CREATE ROLE n", "DROP ROLE IF EXISTS n"),
        ("", "DROP TABLE own", "CREATE TABLE IF NOT EXISTS own ()"),
        ("", "DROP SCHEMA front", "CREATE SCHEMA IF NOT EXISTS front"),
        ("", "ALTER TABLE own ADD y int", "CREATE TABLE n (LIKE own)"),
        ("", "DROP ROLE maker; CREATE ROLE maker", "ALTER TABLE own OWNER TO maker"),
        ("", "DROP ROLE maker; CREATE ROLE maker", "CREATE POLICY p ON t TO maker USING (true)"),
        ("", "REVOKE bo FROM al", &acting("al", "DROP TABLE own")),
    ];
    let all = cases.iter().flat_map(|it| [(it, true), (it, false)]);
    let wrong =
        Vec::from_iter(all.filter(|(it, is_whole)| !comes_after(it.0, it.1, it.2, *is_whole)));
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_new_label_fails_the_blocks_that_have_seen_its_absence() {
    let setup = "CREATE TYPE e AS ENUM ('a', 'z');
        CREATE TABLE cards (id int PRIMARY KEY, n int, kind e DEFAULT 'a'); INSERT INTO cards VALUES (1, 0);
        CREATE TABLE counted (kind e CHECK (kind < enum_last(kind)));
        CREATE TABLE names (name text CHECK (name <> ALL (enum_range(NULL::e)::text[])));
        CREATE VIEW lasts AS SELECT enum_last(kind) FROM cards";
    let add = "ALTER TYPE e ADD VALUE 'b' BEFORE 'z'";
    let pay = "UPDATE cards SET n = n + 1 WHERE id = 1";
    let caught = |sql| format!("DO $$BEGIN {sql}; EXCEPTION WHEN others THEN END$$");
    check_blocks(
        false,
        &[
            (setup, "SELECT enum_range(kind) FROM cards", add),
            (setup, "TABLE lasts", add),
            (setup, "INSERT INTO counted VALUES ('a')", add),
            (setup, "INSERT INTO names VALUES ('b')", add),
            (setup, &caught("UPDATE cards SET kind = 'b'"), add),
            (
                setup,
                &caught("PERFORM json_populate_record(cards, '{\"kind\": \"b\"}') FROM cards"),
                add,
            ),
            (setup, pay, "ALTER TYPE e RENAME TO f"),
        ],
    );
}

#[test]
fn a_new_label_fails_only_the_blocks_that_have_seen_its_absence() {
    let setup = "CREATE TYPE e AS ENUM ('a', 'z');
        CREATE TABLE cards (id int PRIMARY KEY, n int, kind e DEFAULT 'a'); INSERT INTO cards VALUES (1, 0);
        CREATE FUNCTION pay(k e) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            UPDATE cards SET n = n + 1 WHERE id = 1 AND kind IN (k, 'z'); END $$;
        CREATE FUNCTION size() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT cardinality(enum_range(NULL::e))';
        CREATE FUNCTION inner_size(e) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN cardinality(enum_range($1)); END';
        CREATE FUNCTION outer_size(e) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN inner_size($1); END';
        CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE FUNCTION parsed(text) RETURNS e LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE DOMAIN few AS e CHECK (cardinality(enum_range(VALUE)) = 2);
        CREATE TABLE checked (kind e CHECK (cardinality(ENUM_RANGE(kind)) = 2));
        CREATE TABLE inlined (n int CHECK (n = size()));
        CREATE TABLE called (kind e CHECK (outer_size(kind) = 2));
        CREATE TABLE defaulted (n int, kind e DEFAULT enum_last(NULL::e));
        CREATE TABLE typed (kind few);
        CREATE TABLE fired (kind e);
        CREATE TRIGGER t BEFORE INSERT ON fired FOR EACH ROW WHEN (NEW.kind = enum_last(NEW.kind)) EXECUTE FUNCTION pass();
        CREATE VIEW lasts AS SELECT enum_last(kind) FROM cards";
    let add = "ALTER TYPE e ADD VALUE 'b'";
    let pay = "UPDATE cards SET n = n + 1 WHERE id = 1";
    let spared = [
        pay,
        "UPDATE cards SET kind = 'z' WHERE id = 1 AND kind = 'a'",
        "INSERT INTO cards VALUES (2, 0)",
        "SELECT pay('a')",
    ];
    check_blocks(true, &spared.map(|it| (setup, it, add)));
    let caught = |sql| format!("DO $$BEGIN {sql}; EXCEPTION WHEN others THEN END$$");
    let failed = [
        "SELECT enum_range(kind) FROM cards",
        "TABLE lasts",
        "SELECT outer_size(kind) FROM cards",
        "INSERT INTO checked VALUES ('a')",
        "INSERT INTO inlined VALUES (2)",
        "INSERT INTO called VALUES ('a')",
        "INSERT INTO defaulted VALUES (1)",
        "INSERT INTO typed VALUES ('a')",
        "INSERT INTO fired VALUES ('z')",
        &caught("PERFORM parsed('b')"),
        "DO $$BEGIN EXECUTE 'SELECT enum' || '_last(NULL::e)'; END$$",
        &caught("UPDATE cards SET kind = 'b'"),
        &caught("PERFORM chr(98)::e"),
        "DO $$DECLARE k e; BEGIN k := chr(98); EXCEPTION WHEN others THEN END$$",
        &caught("PERFORM json_populate_record(cards, '{\"kind\": \"b\"}') FROM cards"),
    ];
    check_blocks(false, &failed.map(|it| (setup, it, add)));
    check_blocks(false, &[(setup, pay, "ALTER TYPE e RENAME TO f")]);
}
