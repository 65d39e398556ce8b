//! A transaction is run again for a change of what it has used, for no other, and not for ever.

use std::pin::pin;

use futures::future::{join, join_all, select};
use shardline_sql::Sessions;
use shardline_transaction::{Failure, Node};

use crate::catalog_changes::{A_WHILE, ask, open, shop};
use crate::clients::{Clients, submit};
use crate::node::{TestNode, reply};

const AS_CLERK: &str = "SELECT set_config('role', 'clerk', true)";

#[test]
fn a_new_row_never_meets_an_old_definition() {
    let note = |n| {
        format!(
            "CREATE FUNCTION note{n}() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN INSERT INTO seen VALUES ({n}); RETURN NEW; END';"
        )
    };
    let on =
        |what: &str, n| format!("CREATE OR REPLACE TRIGGER x {what} EXECUTE FUNCTION note{n}()");
    let on_view = |n| on("INSTEAD OF INSERT ON v FOR EACH ROW", n);
    let view = format!("CREATE VIEW v AS SELECT 1 k; {} {} {}", note(1), note(2), on_view(1));
    let see = |query: &str| format!("INSERT INTO seen SELECT {query}");
    let unless = |query: &str, error: &str| {
        format!("BEGIN {}; EXCEPTION WHEN {error} THEN {}; END", see(query), see("1"))
    };
    let keys =
        "count(*) FROM jsonb_object_keys(to_jsonb(jsonb_populate_record(NULL::t, '{\"a\": 1}')))";
    let is_full = "BEGIN ok := 1; EXCEPTION WHEN check_violation THEN ok := 2; END";
    let declared = format!("DECLARE ok d := 3; BEGIN {is_full}; {}; END", see("ok"));
    let fields = format!("DECLARE r t; BEGIN r.a := 1.4; {}; END", see("ceil(r.a)"));
    let (label, add_label) = ("CREATE TYPE e AS ENUM ('a')", "ALTER TYPE e ADD VALUE 'b'");
    let dynamic = format!(
        "BEGIN EXECUTE 'SELECT ''b''::e'; {}; EXCEPTION WHEN others THEN {}; END",
        see("2"),
        see("1")
    );
    let is_refused = |call: &str| {
        format!("BEGIN PERFORM {call}; {}; EXCEPTION WHEN others THEN {}; END", see("1"), see("2"))
    };
    let kinds = [
        (&view[..], &on_view(2)[..], "INSERT INTO v VALUES (1)".into()),
        ("CREATE SEQUENCE s", "ALTER SEQUENCE s RESTART 2", see("nextval('s')")),
        (
            "CREATE FUNCTION g(numeric) RETURNS int RETURN 1",
            "CREATE FUNCTION g(int) RETURNS int RETURN 2",
            see("g(1)"),
        ),
        ("SELECT", "CREATE FUNCTION lower(varchar) RETURNS text RETURN '2'", {
            see("lower('1'::varchar)::int")
        }),
        ("CREATE TABLE public.t AS SELECT 1 x", "CREATE TABLE t AS SELECT 2 x", see("x FROM t")),
        (
            "CREATE TABLE t AS SELECT 1 x",
            "CREATE SCHEMA absent; CREATE TABLE absent.t AS SELECT 2 x",
            see("x FROM t"),
        ),
        (
            "CREATE SCHEMA other; CREATE TABLE other.t AS SELECT 2 x; CREATE TABLE t AS SELECT 1 x",
            "ALTER SCHEMA other RENAME TO absent",
            see("x FROM t"),
        ),
        ("CREATE TABLE t (a int)", "ALTER TABLE t ADD b int", see(keys)),
        ("CREATE TABLE t (a int)", "ALTER TABLE t ALTER a TYPE numeric", fields),
        ("CREATE DOMAIN d AS int", "ALTER DOMAIN d ADD CHECK (VALUE > 1)", declared),
        ("SELECT", "CREATE VIEW v AS SELECT 2 x", unless("x FROM v", "undefined_table")),
        ("SELECT", "CREATE TABLE t ()", see("1 + (to_regclass('t') IS NOT NULL)::int")),
        (
            "CREATE ROLE clerk; CREATE VIEW public.v AS SELECT 2 x; GRANT ALL ON seen TO clerk",
            "GRANT SELECT ON v TO clerk",
            format!("SET LOCAL ROLE clerk; {}", unless("x FROM v", "insufficient_privilege")),
        ),
        (
            "CREATE FUNCTION g() RETURNS int RETURN 1; CREATE FUNCTION h() RETURNS int RETURN g();
             CREATE VIEW v AS SELECT h() x; CREATE VIEW w AS TABLE v",
            "CREATE OR REPLACE FUNCTION g() RETURNS int RETURN 2",
            see("x FROM w"),
        ),
        (
            "CREATE FUNCTION g() RETURNS int LANGUAGE sql AS 'SELECT 1';
             CREATE FUNCTION h() RETURNS int LANGUAGE sql AS 'SELECT g()'; CREATE VIEW v AS SELECT h() x",
            "CREATE OR REPLACE FUNCTION g() RETURNS int RETURN 2",
            see("x FROM v"),
        ),
        (label, add_label, unless("1 + length('b'::e::text)", "invalid_text_representation")),
        (label, add_label, dynamic),
        (label, "DROP TYPE e", see("1 + (to_regtype('e[]') IS NULL)::int")),
        ("CREATE EXTENSION pgcrypto", "DROP EXTENSION pgcrypto", is_refused("digest('a', 'md5')")),
        ("CREATE EXTENSION citext", "DROP EXTENSION citext", is_refused("'a'::citext")),
        (
            "CREATE ROLE clerk; CREATE TABLE public.t (id serial); GRANT ALL ON seen, t TO clerk",
            "REVOKE INSERT ON t FROM clerk",
            format!("SET LOCAL ROLE clerk; {}", is_refused("nextval('t_id_seq')")),
        ),
        (
            "CREATE MATERIALIZED VIEW m AS SELECT 2 x WITH NO DATA",
            "REFRESH MATERIALIZED VIEW m",
            unless("x FROM m", "others"),
        ),
        (
            "CREATE VIEW v AS SELECT max(x) x FROM seen",
            "CREATE OR REPLACE VIEW v AS TABLE seen",
            format!("BEGIN INSERT INTO v VALUES (2); EXCEPTION WHEN others THEN {}; END", see("1")),
        ),
        ("SELECT", "COMMENT ON TABLE seen IS '2'", see("obj_description('seen'::regclass)::int")),
        ("SELECT", "CREATE ROLE clerk", see("1 + count(*) FROM pg_roles WHERE rolname = 'clerk'")),
        ("SELECT", "CREATE SCHEMA absent", see("1 + (current_schema() = 'absent')::int")),
        (
            "CREATE TABLE t (x int); CREATE SEQUENCE s",
            "ALTER SEQUENCE s OWNED BY t.x",
            see("1 + (pg_get_serial_sequence('t', 'x') IS NOT NULL)::int"),
        ),
        (
            "CREATE VIEW v AS SELECT 1 x",
            "CREATE OR REPLACE VIEW v AS SELECT 2 x",
            see("1 + (pg_get_viewdef('v') LIKE '%2%')::int"),
        ),
        (
            "CREATE TABLE t (x int); CREATE INDEX i ON t (x)",
            "DROP INDEX i",
            see("1 + (to_regclass('i') IS NULL)::int"),
        ),
        (
            "CREATE TABLE t (); CREATE TABLE u (); CREATE TABLE ids AS SELECT 'u'::regclass::oid",
            "ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t",
            see("1 + (oid = 't'::regclass)::int FROM ids"),
        ),
    ];
    let path = "SELECT set_config('search_path', 'absent, front, public', true)";
    let mut mixed = Vec::new();
    for (setup, change, usage) in kinds {
        let node = shop();
        ask(&node, &format!("CREATE SCHEMA front; CREATE TABLE seen (x int); {path}; {setup}"));
        let open = open(&node, &format!("{path}; UPDATE a SET n = 2 WHERE id = 1; {change}"));
        let work =
            format!("{path}; DO $$BEGIN UPDATE a SET n = n * 10 WHERE id = 1; {usage}; END$$");
        let mut work = submit(&node, &work);
        assert!(node.wait_at_most(A_WHILE, &mut work).is_none());
        node.wait(open.commit()).unwrap();
        assert_eq!(reply(node.wait(work)).error, None, "{change}");
        mixed.extend(
            (ask(&node, "SELECT max(n), max(x) FROM a, seen") != "20 | 2").then_some(change),
        );
    }
    assert!(mixed.is_empty(), "{mixed:#?}");
}

#[test]
fn a_view_that_is_replaced_during_a_later_statement_allows_no_write_skew() {
    let node = shop();
    ask(&node, "CREATE ROLE app; CREATE VIEW rate AS SELECT 1 r; ALTER VIEW rate OWNER TO app");
    let mut reader = open(&node, "TABLE rate");
    let replacer =
        "SELECT n FROM a WHERE id = 1 FOR SHARE; CREATE OR REPLACE VIEW rate AS SELECT 2 r";
    let replacer = open(&node, replacer);
    let mut write = pin!(node.step(&mut reader, "UPDATE a SET n = 1 WHERE id = 1"));
    assert!(node.wait_at_most(A_WHILE, &mut write).is_none());
    let (commit, write) = node.wait(join(replacer.commit(), write));
    commit.unwrap();
    assert_eq!(write.error.unwrap().code.as_str(), "40001");
}

fn shop_with_clerk() -> TestNode {
    let node = shop();
    let tables = String::from_iter((0..70).map(|n| format!("CREATE TABLE own.t{n} (id int);")));
    let setup = "CREATE ROLE clerk; CREATE ROLE staff; CREATE ROLE guest; CREATE SCHEMA own;
        GRANT ALL ON a, b TO clerk; CREATE FUNCTION unused() RETURNS int RETURN 0;";
    ask(&node, &format!("{setup} {tables}"));
    node
}

/// Runs a payment that outlasts many changes. Gives how often transactions were run again.
fn restarts_beside(change: &dyn Fn(u64) -> String) -> Option<u64> {
    let node = shop_with_clerk();
    let mut clients = Clients::new(&node, 1, change);
    clients.until(A_WHILE, std::future::pending::<()>());
    let before = node.count("abort_by_stale_catalog");
    let pay =
        "UPDATE a SET n = f() WHERE id = 1; SELECT pg_sleep(0.1); UPDATE b SET n = 1 WHERE id = 1";
    let paid = clients.until(10 * A_WHILE, submit(&node, &format!("{AS_CLERK}; {pay}")))?;
    assert_eq!(reply(paid).error, None);
    assert!(clients.commits > 5 && clients.failures == 0, "{}", change(0));
    Some(node.count("abort_by_stale_catalog") - before)
}

#[test]
fn a_change_of_what_a_transaction_has_not_used_does_not_restart_it() {
    let in_turn = |one: &'static str, other: &'static str| {
        move |n: u64| [one, other][n as usize % 2].to_owned()
    };
    let changes: [&dyn Fn(u64) -> String; 8] = [
        &|n| format!("CREATE OR REPLACE FUNCTION unused() RETURNS int RETURN {n}"),
        &|n| {
            String::from_iter(
                (0..70).map(|it| format!("ALTER TABLE own.t{it} ALTER id SET DEFAULT {n};")),
            )
        },
        &in_turn("GRANT SELECT ON rates TO clerk", "REVOKE SELECT ON rates FROM clerk"),
        &in_turn("GRANT SELECT ON a TO guest", "REVOKE SELECT ON a FROM guest"),
        &in_turn("GRANT staff TO guest", "REVOKE staff FROM guest"),
        &in_turn("GRANT staff TO clerk", "REVOKE staff FROM clerk"),
        &in_turn("CREATE ROLE passing", "DROP ROLE passing"),
        &in_turn("CREATE TABLE own.a (id int); CREATE FUNCTION own.f() RETURNS int RETURN 1", {
            "DROP TABLE own.a; DROP FUNCTION own.f"
        }),
    ];
    for change in changes {
        assert_eq!(restarts_beside(change), Some(0), "{}", change(0));
    }
}

#[test]
fn changes_of_what_it_has_used_do_not_restart_it_for_ever() {
    let changes: [&dyn Fn(u64) -> String; 2] =
        [&|n| format!("CREATE OR REPLACE FUNCTION f() RETURNS int RETURN {n}"), &|n| {
            format!("ALTER TABLE b ALTER n SET DEFAULT {n}")
        }];
    for change in changes {
        assert!(restarts_beside(change).is_some(), "{}", change(0));
    }
}

/// A run is refused as it pauses, so it tells only of the functions that it has reached.
#[test]
fn a_step_comes_to_hold_each_of_many_functions_that_are_being_replaced() {
    const COUNT: u64 = 14;
    for is_first in [false, true] {
        let node = shop();
        let define = |name: u64, n: u64| {
            format!(
                "CREATE OR REPLACE FUNCTION g{name}() RETURNS int LANGUAGE plpgsql
                 AS 'BEGIN PERFORM pg_sleep(0.01); RETURN {n}; END';"
            )
        };
        let calls = String::from_iter((0..COUNT).map(|name| {
            format!("PERFORM g{name}(); UPDATE a SET n = n + 1 WHERE id = 1 RETURNING n INTO k;")
        }));
        ask(&node, &String::from_iter((0..COUNT).map(|name| define(name, 0))));
        let mut block = match is_first {
            true => node.node.client().begin(None),
            false => open(&node, "UPDATE b SET n = 1"),
        };
        let replace = async |name| {
            for n in 1.. {
                submit(&node, &define(name, n)).await.unwrap();
            }
        };
        let chain = node.script(&format!("DO $$DECLARE k int; BEGIN {calls} END$$")).unwrap();
        let work = pin!(async {
            block.step(chain.encode()).await.unwrap();
            block.commit().await.unwrap()
        });
        let replaced = pin!(join_all((0..COUNT).map(replace)));
        assert!(node.wait_at_most(100 * A_WHILE, select(work, replaced)).is_some(), "it starves");
    }
}

/// Each step repeats the block's read of the catalogs, and so is run again for any new table.
#[test]
fn a_step_that_holds_off_changes_is_not_failed_by_the_last_of_them() {
    let node = shop();
    let mut block = open(&node, "SELECT FROM pg_class WHERE relname = 'u'");
    let change = |n| format!("CREATE TABLE w{n} ()");
    let mut clients = Clients::new(&node, 2, &change);
    clients.until(A_WHILE / 10, std::future::pending::<()>());
    let pay = "SELECT pg_sleep(0.02); UPDATE a SET n = 1";
    assert_eq!(clients.until(10 * A_WHILE, node.step(&mut block, pay)).unwrap().error, None);
    assert!(node.count("definitions_held") > 0);
}

#[test]
fn a_block_holds_off_changes_of_what_it_has_not_used_only_during_its_step() {
    let node = shop();
    let mut block = open(&node, "SELECT FROM pg_class WHERE relname = 'u'");
    let change = |n| format!("CREATE TABLE w{n} ()");
    let mut clients = Clients::new(&node, 2, &change);
    clients.until(A_WHILE / 10, std::future::pending::<()>());
    let pay = "SELECT pg_sleep(0.02); UPDATE a SET n = 1";
    assert_eq!(clients.until(10 * A_WHILE, node.step(&mut block, pay)).unwrap().error, None);
    assert!(node.count("definitions_held") > 0);
    let migration = submit(&node, "ALTER TABLE b ADD m int CHECK (m > 0)");
    let migrated = clients.until(10 * A_WHILE, migration).expect("it waits for the idle block");
    assert_eq!(reply(migrated).error, None);
    let error = clients.until(10 * A_WHILE, node.step(&mut block, pay)).unwrap().error;
    assert_eq!(error, None);
}

/// The migration waits for the block's row, or for a function that the block's earlier step has held.
#[test]
fn a_step_that_holds_off_changes_is_in_no_deadlock_with_one_that_waits_for_its_block() {
    let replace = "CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2";
    for migration in ["ALTER TABLE a ADD m int", replace] {
        for (idle, is_whole) in [1, 2, 3, 5, 8].into_iter().flat_map(|n| [(n, false), (n, true)]) {
            let node = shop();
            let mut block = open(&node, "SELECT FROM pg_class WHERE relname = 'u'");
            let change = |n| format!("CREATE TABLE w{n} ()");
            let mut clients = Clients::new(&node, 2, &change);
            let pay = "SELECT pg_sleep(0.02); UPDATE a SET n = f()";
            let paid = clients.until(10 * A_WHILE, node.step(&mut block, pay));
            assert_eq!(paid.unwrap().error, None);
            let mut migrated = pin!(async {
                if is_whole {
                    return assert_eq!(reply(submit(&node, migration).await).error, None);
                }
                let mut migrator = node.node.client().begin(None);
                assert_eq!(node.step(&mut migrator, migration).await.error, None);
                migrator.commit().await.expect(migration)
            });
            assert!(clients.until(idle * A_WHILE / 2, &mut migrated).is_none());
            let rest = async {
                assert_eq!(node.step(&mut block, pay).await.error, None);
                block.commit().await.expect(migration)
            };
            clients.until(50 * A_WHILE, join(migrated, rest)).expect(migration);
        }
    }
}

#[test]
fn a_right_that_is_lost_by_way_of_a_role_restarts_those_who_have_used_it() {
    for (setup, change) in [
        ("GRANT staff TO clerk; GRANT ALL ON v TO staff", "REVOKE staff FROM clerk"),
        ("GRANT staff TO clerk; GRANT ALL ON v TO staff", "ALTER ROLE clerk NOINHERIT"),
        ("GRANT staff TO clerk; GRANT ALL ON v TO staff", "REVOKE ALL ON v FROM staff"),
        ("GRANT ALL ON v TO PUBLIC", "REVOKE ALL ON v FROM PUBLIC"),
        ("ALTER ROLE clerk SUPERUSER", "ALTER ROLE clerk NOSUPERUSER"),
        (
            "ALTER VIEW v OWNER TO guest; GRANT ALL ON v TO clerk; GRANT ALL ON rates TO guest",
            "REVOKE ALL ON rates FROM guest",
        ),
    ] {
        let node = shop_with_clerk();
        ask(&node, &format!("CREATE VIEW v AS SELECT max(rate) FROM rates; {setup}"));
        let work = format!("{AS_CLERK}; UPDATE b SET n = (TABLE v); SELECT pg_sleep(0.2)");
        let mut work = submit(&node, &work);
        assert!(node.wait_at_most(A_WHILE / 6, &mut work).is_none());
        ask(&node, change);
        assert_eq!(reply(node.wait(work)).error.expect(change).code.as_str(), "42501");
    }
}

#[test]
fn an_open_transaction_never_sees_two_definitions_of_a_function() {
    let replace = "CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2";
    for (first, change, expected) in [
        ("SELECT f()", replace, Some("40001")),
        ("SELECT f()", "DROP FUNCTION f", Some("40001")),
        ("SELECT charge(1)", replace, Some("40001")),
        ("SELECT rate(1)", "CREATE OR REPLACE VIEW v AS SELECT 2 n", Some("40001")),
        ("SELECT rate(1)", replace, None),
    ] {
        let node = shop();
        let setup = "CREATE VIEW v AS SELECT 1 n;
            CREATE FUNCTION charge(own int) RETURNS void LANGUAGE plpgsql AS $$
                DECLARE fare int := f(); BEGIN UPDATE a SET n = fare WHERE id = own; END$$;
            CREATE FUNCTION rate(own int) RETURNS int LANGUAGE plpgsql AS $$
                BEGIN RETURN (SELECT a.n + v.n FROM a, v WHERE id = own); END$$";
        ask(&node, setup);
        let mut block = open(&node, first);
        ask(&node, change);
        let error = node.wait(node.step(&mut block, "UPDATE b SET n = 1")).error;
        assert_eq!(error.as_ref().map(|it| it.code.as_str()), expected, "{first}; {change}");
    }
}

#[test]
fn a_report_does_not_show_a_new_function_without_the_work_of_an_open_transaction() {
    for (name, commits) in [("f", false), ("unused", true)] {
        let node = shop();
        let block = open(&node, "UPDATE a SET n = f() WHERE id = 1");
        ask(&node, &format!("CREATE OR REPLACE FUNCTION {name}() RETURNS int RETURN 2"));
        assert_eq!(ask(&node, &format!("SELECT {name}(), max(n) FROM a")), "2 | 0");
        assert_eq!(node.wait(block.commit()).is_ok(), commits, "{name}");
    }
}

#[test]
fn an_open_transaction_never_sees_two_definitions_of_a_type_an_overload_or_a_trigger() {
    let trigger = "CREATE TRIGGER x INSTEAD OF INSERT ON v FOR EACH ROW EXECUTE FUNCTION skip()";
    let check = "ALTER DOMAIN d ADD CHECK (VALUE > 1)";
    for (first, change, expected) in [
        ("SELECT 1::d", check, Some("40001")),
        ("SELECT g(1)", "CREATE FUNCTION g(int) RETURNS int RETURN 2", Some("40001")),
        ("TABLE v", trigger, Some("40001")),
        ("SELECT g(1)", check, None),
    ] {
        let node = shop();
        let setup = "CREATE DOMAIN d AS int; CREATE VIEW v AS SELECT 1 n;
            CREATE FUNCTION g(numeric) RETURNS int RETURN 1;
            CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'";
        ask(&node, setup);
        let mut block = open(&node, first);
        ask(&node, change);
        let error = node.wait(node.step(&mut block, "UPDATE b SET n = 1")).error;
        assert_eq!(error.as_ref().map(|it| it.code.as_str()), expected, "{first}; {change}");
    }
}

#[test]
fn an_open_transaction_cannot_commit_what_it_did_with_a_revoked_right() {
    for (change, commits) in [
        ("REVOKE ALL ON a FROM clerk", false),
        ("REVOKE ALL ON rates FROM PUBLIC", false),
        ("REVOKE ALL ON b FROM clerk", true),
        ("REVOKE ALL ON a FROM guest", true),
    ] {
        let node = shop_with_clerk();
        ask(&node, "GRANT ALL ON a TO guest; GRANT SELECT ON rates TO PUBLIC");
        let block =
            open(&node, &format!("{AS_CLERK}; UPDATE a SET n = (SELECT max(rate) FROM rates)"));
        ask(&node, change);
        assert_eq!(node.wait(block.commit()).is_ok(), commits, "{change}");
    }
}

const PATH: &str = "SELECT set_config('search_path', 'absent, front, public, back', true)";

/// Whether a block that has run `first` can go on after a change, and whether one can commit.
fn outlasts(setup: &str, first: &str, change: &str) -> [bool; 2] {
    [false, true].map(|commits| {
        let node = shop();
        ask(&node, &format!("CREATE SCHEMA front; CREATE SCHEMA back; {setup}"));
        let mut block = open(&node, &format!("{PATH}; UPDATE b SET n = 1; {first}"));
        ask(&node, change);
        if commits {
            return node.wait(block.commit()).is_ok();
        }
        let error = node.wait(node.step(&mut block, "UPDATE b SET n = 2")).error;
        error.inspect(|it| assert_eq!(it.code.as_str(), "40001", "{change}")).is_none()
    })
}

#[test]
fn an_open_transaction_never_sees_two_objects_under_one_name() {
    let setup = "CREATE TABLE t (x int); CREATE VIEW v AS SELECT 1; CREATE SEQUENCE s;
        CREATE DOMAIN d AS int; CREATE FUNCTION g(numeric) RETURNS int RETURN 1;
        CREATE TABLE front.u (); CREATE SCHEMA other; CREATE TABLE other.t ();
        CREATE FUNCTION own(k int) RETURNS bigint LANGUAGE plpgsql SET search_path = back, public
            AS 'BEGIN RETURN (SELECT count(*) FROM a WHERE id = k); END'";
    for (first, change, is_fine) in [
        ("TABLE t", "CREATE TABLE front.t ()", false),
        ("TABLE t", "CREATE SCHEMA absent; CREATE VIEW absent.t AS SELECT", false),
        ("TABLE t", "ALTER SCHEMA other RENAME TO absent", false),
        ("TABLE t", "ALTER TABLE other.t SET SCHEMA front", false),
        ("TABLE front.u", "ALTER SCHEMA front RENAME TO old", false),
        ("TABLE v", "CREATE TABLE front.v ()", false),
        ("SELECT nextval('s')", "CREATE SEQUENCE front.s", false),
        ("SELECT 1::d", "CREATE DOMAIN front.d AS text", false),
        ("SELECT g(1)", "CREATE FUNCTION back.g(int) RETURNS int RETURN 2", false),
        (
            "SELECT lower('a'::varchar)",
            "CREATE FUNCTION lower(varchar) RETURNS int RETURN 2",
            false,
        ),
        ("SELECT own(1)", "CREATE TABLE back.a ()", false),
        ("TABLE t", "CREATE TABLE back.t ()", true),
        ("TABLE t", "CREATE TABLE front.v ()", true),
        ("TABLE t", "CREATE SCHEMA tenant; CREATE TABLE tenant.t ()", true),
    ] {
        assert_eq!(outlasts(setup, first, change), [is_fine; 2], "{first}; {change}");
    }
}

#[test]
fn an_open_transaction_fails_if_and_only_if_what_it_has_read_of_the_catalogs_changes() {
    let columns = "SELECT column_name FROM information_schema.columns WHERE table_name = 't'";
    let exists = "EXISTS (SELECT FROM pg_tables WHERE tablename = 'u')";
    for (first, change) in [
        ("SELECT to_regclass('u')".into(), "CREATE TABLE u ()"),
        ("SELECT to_regclass('t')".into(), "DROP TABLE t"),
        ("SELECT obj_description('t'::regclass)".into(), "COMMENT ON TABLE t IS 'new'"),
        ("SELECT FROM pg_roles WHERE rolname = 'clerk'".into(), "CREATE ROLE clerk"),
        (columns.into(), "ALTER TABLE t ADD y int"),
        (format!("WITH c AS MATERIALIZED ({columns}) SELECT FROM c, c d"), "DROP TABLE t"),
        (format!("INSERT INTO a SELECT 9, count(*) FROM ({columns}) c"), "DROP TABLE t"),
        (format!("UPDATE a SET n = 1 WHERE {exists}"), "CREATE TABLE u ()"),
        (format!("DO $$BEGIN IF {exists} THEN END IF; END$$"), "CREATE TABLE u ()"),
        (
            format!("DO $$BEGIN PERFORM 1 / {exists}::int; EXCEPTION WHEN others THEN END$$"),
            "CREATE TABLE u ()",
        ),
    ] {
        let (setup, unrelated) = ("CREATE TABLE t (x int)", "CREATE TABLE w (id int PRIMARY KEY)");
        assert!(!outlasts(setup, &first, change)[0], "{first}");
        assert_eq!(outlasts(setup, &first, unrelated), [true; 2], "{first}");
    }
}

#[test]
fn an_open_transaction_cannot_commit_what_it_did_with_a_right_that_an_owner_has_lost() {
    for first in ["SELECT lend()", "TABLE v"] {
        let node = shop_with_clerk();
        let setup = "CREATE VIEW v AS TABLE a; ALTER VIEW v OWNER TO clerk;
            CREATE FUNCTION lend() RETURNS int LANGUAGE plpgsql SECURITY DEFINER
                AS 'BEGIN RETURN (SELECT n FROM a WHERE id = 1); END';
            ALTER FUNCTION lend OWNER TO clerk";
        ask(&node, setup);
        let mut block = open(&node, first);
        ask(&node, "REVOKE ALL ON a FROM clerk");
        let reply = node.wait(node.step(&mut block, "UPDATE b SET n = 1"));
        assert!(reply.has_deferred_events, "{first}");
    }
}

#[test]
fn what_an_open_transaction_has_read_stays_read_when_it_goes_back_to_a_savepoint() {
    for (undone, change, is_fine) in [
        ("TABLE t", "CREATE TABLE front.t ()", false),
        ("SELECT to_regclass('u')", "CREATE TABLE u ()", false),
        ("TABLE u", "CREATE TABLE u ()", false),
        ("TABLE u", "CREATE TABLE w ()", true),
        ("CREATE VIEW own AS SELECT 1; TABLE own", "CREATE TABLE u ()", true),
    ] {
        let node = shop();
        ask(&node, "CREATE SCHEMA front; CREATE TABLE t ()");
        let mut block = open(&node, "UPDATE b SET n = 1");
        let savepoint = block.savepoint();
        let error = node.wait(node.step(&mut block, &format!("{PATH}; {undone}"))).error;
        assert_eq!(error.is_some(), undone == "TABLE u");
        block.roll_back(&savepoint);
        ask(&node, change);
        let error = node.wait(node.step(&mut block, "UPDATE b SET n = 2")).error;
        assert_eq!(error.is_none(), is_fine, "{undone}");
    }
}

/// Whether a block can go on after a change, if it has gone back to before `undone`.
fn outlasts_undone(undone: &str, change: &str) -> bool {
    let node = shop_with_clerk();
    let setup = "CREATE SCHEMA front; CREATE SCHEMA tenant; CREATE TABLE t (x int);
        CREATE FUNCTION probe(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN
            UPDATE a SET n = 1 WHERE id = k;
            BEGIN PERFORM FROM u; EXCEPTION WHEN undefined_table THEN END; RETURN 1; END'";
    ask(&node, setup);
    let mut block = open(&node, &format!("{PATH}; UPDATE b SET n = 1"));
    let savepoint = block.savepoint();
    undone.split(" / ").for_each(|step| _ = node.wait(node.step(&mut block, step)));
    block.roll_back(&savepoint);
    ask(&node, change);
    let error = node.wait(node.step(&mut block, "UPDATE b SET n = 2")).error;
    error.inspect(|it| assert_eq!(it.code.as_str(), "40001", "{undone}")).is_none()
}

#[test]
fn an_open_transaction_remembers_what_a_function_or_a_change_of_schema_has_found_missing() {
    let (create, add) = ("CREATE TABLE u ()", "ALTER TABLE t ADD y int");
    for (undone, change) in [
        ("DO $$BEGIN PERFORM FROM u; END$$", create),
        ("DO $$BEGIN EXECUTE 'TABLE u'; EXCEPTION WHEN others THEN END$$", create),
        ("DO $$BEGIN PERFORM y FROM t; END$$", add),
        ("DO $$BEGIN PERFORM g(); END$$", "CREATE FUNCTION g() RETURNS int RETURN 1"),
        ("ALTER TABLE u ADD x int", create),
        ("DROP TABLE IF EXISTS u", create),
        ("DROP TABLE tenant.u", "CREATE TABLE tenant.u ()"),
        ("CREATE VIEW v AS SELECT y FROM t", add),
        ("CREATE TABLE v (x d)", "CREATE DOMAIN d AS int"),
        ("CREATE TABLE absent.v ()", "CREATE SCHEMA absent"),
        ("GRANT ALL ON t TO porter", "CREATE ROLE porter"),
        ("SELECT nextval('u' || '')", "CREATE SEQUENCE u"),
    ] {
        assert!(!outlasts_undone(undone, change), "{undone}");
        assert!(outlasts_undone(undone, "CREATE TABLE w (id int PRIMARY KEY)"), "{undone}");
    }
    assert!(outlasts_undone("DROP TABLE IF EXISTS u", "CREATE TABLE tenant.u ()"));
    assert!(!outlasts_undone("SELECT probe(1)", create));
    assert!(!outlasts_undone("SELECT probe(id) FROM a", create));
    assert!(!outlasts_undone(&format!("{AS_CLERK}; TABLE t"), "GRANT ALL ON t TO clerk"));
}

#[test]
fn a_column_that_a_table_has_or_lacks_is_a_read_of_that_table() {
    let caught = "DO $$BEGIN ALTER TABLE t ADD x int; EXCEPTION WHEN duplicate_column THEN END$$";
    for (undone, change) in [
        (caught, "ALTER TABLE t DROP x"),
        (caught, "ALTER TABLE t RENAME x TO y"),
        (caught, "ALTER TABLE t RENAME TO u"),
        (&format!("{PATH}; {caught}"), "CREATE TABLE front.t ()"),
        ("ALTER TABLE t DROP y", "ALTER TABLE t ADD y int"),
    ] {
        assert!(!outlasts_undone(undone, change), "{undone}: {change}");
    }
}

#[test]
fn a_column_of_a_table_that_was_rolled_back_is_a_read_of_where_it_came_from() {
    // The second has a namesake that is left.
    for name in ["p", "front.a"] {
        let copy = format!("CREATE TABLE {name} (LIKE t); ALTER TABLE {name}");
        assert!(!outlasts_undone(&format!("{copy} ADD x int"), "ALTER TABLE t DROP x"), "{name}");
        assert!(!outlasts_undone(&format!("{copy} DROP y"), "ALTER TABLE t ADD y int"), "{name}");
    }
}

#[test]
fn a_value_that_a_table_has_refused_is_a_read_of_that_table() {
    let setup = "CREATE TYPE e AS ENUM ('a'); CREATE DOMAIN d AS int CHECK (VALUE > 0);
        CREATE TABLE t (id int PRIMARY KEY, x int NOT NULL DEFAULT 1, v varchar(1), e e, d d,
            CONSTRAINT small CHECK (x < 9));
        CREATE VIEW w AS TABLE t;
        CREATE FUNCTION probe(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN
            UPDATE a SET n = 1 WHERE id = k;
            BEGIN INSERT INTO t (id, x) VALUES (k, NULL); EXCEPTION WHEN others THEN END;
            RETURN 1; END'";
    let (retype, allow_null) = (
        "ALTER TABLE t DROP CONSTRAINT small, ALTER x TYPE text",
        "ALTER TABLE t ALTER x DROP NOT NULL",
    );
    let caught =
        "DO $$BEGIN EXECUTE 'SELECT FROM t WHERE e = ''b'' '; EXCEPTION WHEN others THEN END$$";
    let mut missed = Vec::new();
    for (refused, change) in [
        ("SELECT FROM t WHERE x = 'x'", &format!("DROP VIEW w; {retype}")[..]),
        // A value is refused only if a row needs it.
        (
            "INSERT INTO t (id, e) VALUES (1, 'a'); SELECT FROM t WHERE e = 'b'",
            "ALTER TYPE e ADD VALUE 'b'",
        ),
        (
            "INSERT INTO w (id, e) VALUES (1, 'a'); SELECT FROM w WHERE e = 'b'",
            "ALTER TYPE e ADD VALUE 'b'",
        ),
        ("SELECT 'b'::e", "ALTER TYPE e ADD VALUE 'b'"),
        (caught, "ALTER TYPE e ADD VALUE 'b'"),
        ("INSERT INTO t (id, x) VALUES (1, NULL)", allow_null),
        ("INSERT INTO w (id, x) VALUES (1, NULL)", allow_null),
        ("SELECT probe(1)", allow_null),
        ("INSERT INTO t (id, x) VALUES (1, 9)", "ALTER TABLE t DROP CONSTRAINT small"),
        ("INSERT INTO t (id, v) VALUES (1, 'ab')", "DROP VIEW w; ALTER TABLE t ALTER v TYPE text"),
        ("INSERT INTO t (id, d) VALUES (1, 0)", "ALTER DOMAIN d DROP CONSTRAINT d_check"),
    ] {
        for (change, is_related) in [(change, true), ("ALTER TABLE rates ADD m int", false)] {
            for has_step in [false, true] {
                let node = shop();
                ask(&node, setup);
                let mut block = open(&node, "UPDATE b SET n = 1");
                let savepoint = block.savepoint();
                node.wait(node.step(&mut block, refused));
                block.roll_back(&savepoint);
                // A change that has to wait for the block comes after it.
                let Some(changed) = node.wait_at_most(A_WHILE, submit(&node, change)) else {
                    assert!(is_related);
                    continue;
                };
                assert_eq!(reply(changed).error, None, "{change}");
                let is_failed = match has_step {
                    true => node.wait(node.step(&mut block, "UPDATE b SET n = 2")).error.is_some(),
                    false => {
                        let mut last = node.new_script();
                        last.commits = true;
                        reply(node.wait(block.step(last.encode()))).error.is_some()
                    }
                };
                missed.extend((is_failed != is_related).then(|| format!("{refused} / {change}")));
            }
        }
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

#[test]
fn a_refused_right_is_a_read_of_that_right_only() {
    let caught = "DO $$BEGIN PERFORM FROM t; EXCEPTION WHEN others THEN END$$";
    for refused in ["TABLE t", caught].map(|it| format!("{AS_CLERK}; {it}")) {
        for unrelated in ["CREATE TABLE w ()", "GRANT ALL ON t TO guest"] {
            assert!(outlasts_undone(&refused, unrelated), "{refused} / {unrelated}");
        }
        for change in [
            "GRANT SELECT ON t TO PUBLIC",
            "GRANT SELECT ON t TO staff; GRANT staff TO clerk",
            "ALTER TABLE t OWNER TO clerk",
            "ALTER ROLE clerk SUPERUSER",
            "DROP TABLE t",
            "CREATE TABLE front.t (); GRANT USAGE ON SCHEMA front TO clerk",
        ] {
            assert!(!outlasts_undone(&refused, change), "{refused} / {change}");
        }
    }
}

#[test]
fn a_missing_setting_is_no_read_of_the_schema() {
    for undone in [
        "SELECT current_setting('app.clerk')",
        "DO $$BEGIN PERFORM current_setting('app.clerk'); EXCEPTION WHEN others THEN END$$",
    ] {
        assert!(outlasts_undone(undone, "CREATE TABLE w ()"), "{undone}");
    }
}

#[test]
fn a_functions_own_error_and_its_bad_dynamic_statement_are_no_reads_of_the_whole_schema() {
    let caught = |body: &str| format!("DO $$BEGIN {body}; EXCEPTION WHEN others THEN END$$");
    for undone in [
        "DO $$BEGIN RAISE insufficient_privilege; END$$".into(),
        caught("RAISE 'no' USING ERRCODE = '42501'"),
        caught("EXECUTE 'SELECT ''x''::int'"),
        caught("EXECUTE 'SELECT WHERE 1'"),
    ] {
        assert!(outlasts_undone(&undone, "CREATE TABLE w ()"), "{undone}");
    }
    let bad_literal = caught("EXECUTE 'SELECT FROM t WHERE x = ''x'''");
    assert!(!outlasts_undone(&bad_literal, "ALTER TABLE t ALTER x TYPE text"));
    // The same error again is no longer the function's own.
    let own = caught("RAISE 'permission denied for table t' USING ERRCODE = '42501'");
    let refused = format!("{own}; {AS_CLERK}; TABLE t");
    assert!(!outlasts_undone(&refused, "GRANT ALL ON t TO clerk"));
}

#[test]
fn a_failed_plan_stays_read_when_a_table_of_the_blocks_own_has_gone() {
    let dynamic = |statement| format!("DO $$BEGIN EXECUTE $s${statement}$s$; END$$");
    let after_own = |statement: &str| format!("CREATE TABLE mine (x int) / {statement}");
    let insert = "INSERT INTO mine SELECT 1 FROM u";
    for undone in [insert, &dynamic(insert)].map(after_own) {
        assert!(!outlasts_undone(&undone, "CREATE TABLE u ()"), "{undone}");
        assert!(outlasts_undone(&undone, "CREATE TABLE w ()"), "{undone}");
    }
    let bad_literal = after_own(&dynamic("SELECT FROM mine, t WHERE t.x = 'x'"));
    assert!(!outlasts_undone(&bad_literal, "ALTER TABLE t ALTER x TYPE text"));
}

#[test]
fn a_statement_that_could_not_be_planned_must_miss_the_same_table() {
    let dynamic = "DO $$BEGIN EXECUTE 'SELECT FROM u, v'; END$$";
    for undone in ["SELECT FROM u, v", dynamic] {
        assert!(!outlasts_undone(undone, "CREATE TABLE u ()"), "{undone}");
    }
}

#[test]
fn what_an_open_transaction_has_read_stays_read_when_a_savepoint_undoes_its_change_of_schema() {
    for (read, change) in [
        ("TABLE a", "CREATE TABLE front.a ()"),
        ("SELECT to_regclass('u'), to_regclass('own')", "CREATE TABLE u ()"),
        ("TABLE u", "CREATE TABLE u ()"),
    ] {
        let undone = format!("CREATE VIEW own AS SELECT 1 / TABLE own / {PATH}; {read}");
        assert!(!outlasts_undone(&undone, change), "{read}");
        assert!(outlasts_undone(&undone, "CREATE TABLE w ()"), "{read}");
    }
}

#[test]
fn a_catalog_read_holds_from_the_last_step_to_the_commit() {
    for (is_early, change, commits) in [
        (true, "CREATE TABLE w ()", true),
        (false, "SELECT", true),
        (false, "CREATE TABLE u ()", false),
    ] {
        let node = shop();
        let mut block = open(&node, "SELECT to_regclass('u'); UPDATE b SET n = 1");
        ask(&node, if is_early { change } else { "SELECT" });
        let mut last = node.new_script();
        last.commits = true;
        assert_eq!(reply(node.wait(block.step(last.encode()))).error, None);
        ask(&node, if is_early { "SELECT" } else { change });
        assert_eq!(node.wait(block.commit()).is_ok(), commits, "{change}");
    }
}

#[test]
fn a_commit_that_holds_the_catalog_fails_only_for_a_change_of_what_it_has_used() {
    for (change, commits) in [
        ("CREATE TABLE w ()", true),
        ("CREATE TABLE u ()", false),
        ("REVOKE ALL ON a FROM clerk", false),
    ] {
        let node = shop_with_clerk();
        let mut block =
            open(&node, &format!("{AS_CLERK}; SELECT to_regclass('u'); UPDATE a SET n = 1"));
        let mut last = node.new_script();
        last.commits = true;
        assert_eq!(reply(node.wait(block.step(last.encode()))).error, None);
        ask(&node, change);
        let held = node.wait(block.hold_catalog(node.new_script().encode()));
        assert_eq!(held.is_ok(), commits, "{change}");
        let mut later = pin!(node.submit(&node.script("CREATE TABLE later ()").unwrap()));
        assert!(node.wait_at_most(A_WHILE, later.as_mut()).is_none());
        assert_eq!(node.wait(block.commit()).is_ok(), commits, "{change}");
        assert_eq!(reply(node.wait(later)).error, None);
    }
}

#[test]
fn a_deposed_node_shows_a_block_no_row_that_came_with_a_table_that_it_missed() {
    let mut outlasted = 0;
    for far in 1..4 {
        let node = TestNode::with_peers(4, 7);
        let client = node.node.client();
        let _sessions = Sessions::start(&node.engine, client.clone(), Default::default(), drop);
        ask(&node, "CREATE TABLE v (id int PRIMARY KEY, n int)");
        ask(&node, "INSERT INTO v SELECT generate_series(1, 99), 0");
        let id = |end| {
            ask(&node, &format!("SELECT {end}(id) FROM v WHERE shardline_share(id, 4) = {far}"))
        };
        let (row, other) = (id("min"), id("max"));
        let leader_of = |partition: u32| {
            let leads =
                |it: &&Node| it.client().led_partitions().iter().any(|it| it.0 == partition);
            node.peers.iter().find(leads)
        };
        let own = client.led_partitions()[0].0;
        let mut block = open(&node, &format!("UPDATE v SET n = 5 WHERE id = {other}"));
        node.wait(node.step(&mut block, "SELECT FROM pg_class WHERE relname = 't'"));
        let read = format!(
            "SELECT FROM v WHERE id = {other}; SELECT pg_sleep(0.1); SELECT n FROM v WHERE id = {row}"
        );
        let mut read = pin!(block.step(node.script(&read).unwrap().encode()));
        assert!(node.wait_at_most(A_WHILE / 6, read.as_mut()).is_none());

        node.is_paused.set(true);
        while leader_of(own).is_none() {
            node.idle(A_WHILE / 6);
        }
        let mut change = leader_of(own).unwrap().client().begin(None);
        let text = format!("UPDATE v SET n = 1 WHERE id = {row}; CREATE TABLE t (x int)");
        assert_eq!(node.wait(node.step(&mut change, &text)).error, None);
        node.wait(change.commit()).unwrap();

        node.hears_only.set(Some(leader_of(far).unwrap().hello().peer()));
        node.is_paused.set(false);
        let early = node.wait_at_most(5 * A_WHILE, read.as_mut());
        node.hears_only.set(None);
        // The rows' primary may have given the block up, as it found the node silent.
        match early.unwrap_or_else(|| node.wait(read)) {
            Err(Failure::Aborted(_)) => {}
            ended => {
                assert_eq!(reply(ended).error.expect("it fails").code.as_str(), "40001");
                outlasted += 1;
            }
        }
    }
    assert!(outlasted > 0);
}

#[test]
fn a_block_that_has_read_the_catalog_needs_only_the_partitions_of_its_rows() {
    for far in 1..4 {
        let node = TestNode::with_peers(4, 7);
        let _sessions = Sessions::start(&node.engine, node.node.client(), Default::default(), drop);
        ask(&node, "CREATE TABLE v (id int PRIMARY KEY, n int)");
        ask(&node, "INSERT INTO v SELECT generate_series(1, 99), 0");
        let row =
            ask(&node, &format!("SELECT min(id) FROM v WHERE shardline_share(id, 4) = {far}"));
        let mut block = open(&node, &format!("UPDATE v SET n = 5 WHERE id = {row}"));
        node.wait(node.step(&mut block, "SELECT FROM pg_class WHERE relname = 't'"));

        let leads = |it: &&Node| it.client().led_partitions().iter().any(|it| it.0 == far);
        node.hears_only.set(Some(node.peers.iter().find(leads).unwrap().hello().peer()));
        let read = format!("SELECT n FROM v WHERE id = {row}");
        let read = node.wait_at_most(A_WHILE / 6, pin!(node.step(&mut block, &read)));
        assert_eq!(read.expect("it waits for no failover").error, None);
    }
}

#[test]
fn a_read_of_the_catalog_costs_a_block_of_several_partitions_one_round_trip() {
    let [plain, noted] = ["SELECT", "SELECT current_schema()"].map(|first| {
        let node = TestNode::with_peers(4, 7);
        let _sessions = Sessions::start(&node.engine, node.node.client(), Default::default(), drop);
        ask(&node, "CREATE TABLE v (id int PRIMARY KEY, n int)");
        let mut block = open(&node, "INSERT INTO v SELECT generate_series(1, 99), 0");
        node.wait(node.step(&mut block, first));
        let began = node.now.get();
        assert_eq!(node.wait(node.step(&mut block, "SELECT n FROM v WHERE id = 1")).error, None);
        (node.now.get() - began).div_duration_f64(node.round_trip)
    });
    assert!(plain < 1.5 && noted < 2.5, "{plain} and {noted} round trips");
}
