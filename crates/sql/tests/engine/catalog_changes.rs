//! Changes of the schema and of reference tables hold up only those who need what they change.

use std::pin::pin;
use std::time::Duration;

use futures::future::{join, select};
use shardline_transaction::{Failure, Interactive};

use crate::clients::{Clients, submit};
use crate::node::{TestNode, reply};

/// Longer than any statement here takes, in the nodes' own time, unless it waits for a lock.
pub const A_WHILE: Duration = Duration::from_millis(60);

pub fn shop() -> TestNode {
    let node = TestNode::with_peers(8, 2);
    let setup = "
        CREATE TABLE a (id int PRIMARY KEY, n int);  INSERT INTO a VALUES (1, 0), (2, 0);
        CREATE TABLE b (id int PRIMARY KEY, n int);  INSERT INTO b VALUES (1, 0);
        CREATE TABLE rates (id int PRIMARY KEY, rate int);  SELECT create_reference_table('rates');
        INSERT INTO rates VALUES (1, 10), (2, 20);
        CREATE SEQUENCE numbers;
        CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'";
    assert_eq!(node.run(setup).error, None);
    node
}

pub fn open(node: &TestNode, text: &str) -> Interactive {
    let mut transaction = node.node.client().begin(None);
    assert_eq!(node.wait(node.step(&mut transaction, text)).error, None, "{text}");
    transaction
}

pub fn value(node: &TestNode, transaction: &mut Interactive, text: &str) -> i64 {
    let reply = node.wait(node.step(transaction, text));
    assert_eq!(reply.error, None, "{text}");
    reply.outcomes[0].rows[0][0].as_int().unwrap()
}

pub fn goes_through(node: &TestNode, text: &str) -> bool {
    let result = node.wait_at_most(A_WHILE, submit(node, text));
    result.map(|result| assert_eq!(reply(result).error, None, "{text}")).is_some()
}

/// Runs statements that must succeed, and gives what they show.
pub fn ask(node: &TestNode, text: &str) -> String {
    let reply = node.run(text);
    assert_eq!(reply.error, None, "{text}");
    crate::render(&reply).trim().into()
}

#[test]
fn an_open_transaction_holds_up_only_changes_to_what_it_uses() {
    let node = shop();
    let mut idle =
        open(&node, "UPDATE a SET n = 1 WHERE id = 1; SELECT rate FROM rates WHERE id = 1");
    let changes = [
        "ALTER TABLE b ADD note text",
        "CREATE TABLE c (id int PRIMARY KEY)",
        "CREATE ROLE gate",
        "GRANT SELECT ON a TO gate",
        "UPDATE rates SET rate = 21 WHERE id = 2",
        "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 2'",
    ];
    changes.into_iter().for_each(|change| assert!(goes_through(&node, change), "{change}"));
    assert!(!goes_through(&node, "UPDATE rates SET rate = 11 WHERE id = 1"));
    assert!(!goes_through(&node, "ALTER TABLE a ADD note text"));
    // Its next statements see them all, and it keeps its writes.
    assert_eq!(value(&node, &mut idle, "SELECT f()"), 2);
    assert_eq!(value(&node, &mut idle, "SELECT count(note) FROM b"), 0);
    assert_eq!(value(&node, &mut idle, "SELECT sum(rate) FROM rates"), 31);
    node.wait(idle.commit()).unwrap();
    assert_eq!(node.run("SELECT n FROM a WHERE id = 1").outcomes[0].rows, [[1.into()]]);
}

#[test]
fn an_open_change_holds_up_no_reader_or_writer() {
    let node = shop();
    let change = open(&node, "CREATE TABLE c (id int PRIMARY KEY); ALTER TABLE a ADD note text");
    assert!(goes_through(&node, "UPDATE a SET n = n + 1 WHERE id = 1"));
    assert!(goes_through(&node, "UPDATE rates SET rate = 21 WHERE id = 2"));
    node.wait(change.commit()).unwrap();
    let all = "SELECT n + rate + (SELECT count(*) FROM c) FROM a, rates WHERE a.id = 1 AND rates.id = 2 AND note IS NULL";
    assert_eq!(node.run(all).outcomes[0].rows, [[22.into()]]);
}

#[test]
fn a_change_that_waits_for_long_transactions_lets_others_by() {
    let node = shop();
    let older = open(&node, "UPDATE a SET n = n + 1 WHERE id = 1");
    let mut change = submit(&node, "ALTER TABLE a ADD note text");
    node.idle(4 * A_WHILE);
    let younger = open(&node, "UPDATE a SET n = n + 1 WHERE id = 1");
    node.idle(4 * A_WHILE);
    drop(older);
    for id in 10..200 {
        let insert = submit(&node, &format!("INSERT INTO a VALUES ({id}, 0)"));
        assert!(node.wait_at_most(2 * A_WHILE, insert).is_some(), "{id}");
        let elsewhere = submit(&node, "UPDATE b SET n = n + 1 WHERE id = 1");
        assert!(node.wait_at_most(A_WHILE / 6, elsewhere).is_some(), "{id}");
        assert!(node.wait_at_most(A_WHILE / 10, &mut change).is_none());
    }
    drop(younger);
    assert_eq!(reply(node.wait(change)).error, None);
}

#[test]
fn a_writer_that_was_planned_earlier_obeys_a_new_index() {
    let node = shop();
    let mut writer = open(&node, "SELECT n FROM b WHERE id = 1");
    assert!(goes_through(&node, "UPDATE a SET n = id"));
    let index = open(&node, "CREATE UNIQUE INDEX ON a (n)");
    let mut insert = Box::pin(node.step(&mut writer, "INSERT INTO a VALUES (3, 1)"));
    assert!(node.wait_at_most(A_WHILE, &mut insert).is_none());
    let (commit, insert) = node.wait(join(index.commit(), insert));
    commit.unwrap();
    assert_eq!(insert.error.unwrap().code.as_str(), "23505");
}

#[test]
fn taking_rights_away_does_not_wait_for_an_open_change() {
    let node = shop();
    assert_eq!(node.run("CREATE USER gate").error, None);
    assert_eq!(node.run("GRANT SELECT ON a TO gate").error, None);
    let cases = [
        ("CREATE TABLE c (id int PRIMARY KEY)", "ALTER ROLE gate NOLOGIN", false),
        ("ALTER ROLE gate SET work_mem = '1MB'", "ALTER ROLE gate LOGIN", true),
        ("ALTER TABLE a ADD note text", "REVOKE SELECT ON a FROM gate", true),
        ("CREATE DATABASE d OWNER gate", "DROP ROLE gate", true),
    ];
    for (text, revocation, is_aborted) in cases {
        let change = open(&node, text);
        let revocation = node.wait_at_most(Duration::from_secs(1), submit(&node, revocation));
        assert_eq!(reply(revocation.unwrap()).error, None);
        assert_eq!(
            matches!(node.wait(change.commit()), Err(Failure::Aborted(_))),
            is_aborted,
            "{text}"
        );
    }
}

#[test]
fn a_sequence_that_is_being_altered_gives_no_number_twice() {
    let node = shop();
    let next = || submit(&node, "SELECT nextval('numbers')");
    assert_eq!(reply(node.wait(next())).outcomes[0].rows, [[1.into()]]);
    let change = open(&node, "ALTER SEQUENCE numbers INCREMENT 10");
    let mut waiting = next();
    assert!(node.wait_at_most(A_WHILE, &mut waiting).is_none());
    node.wait(change.commit()).unwrap();
    assert_eq!(reply(node.wait(waiting)).outcomes[0].rows, [[11.into()]]);
}

#[test]
fn a_new_trigger_waits_for_those_who_wrote_without_it() {
    let node = shop();
    let function =
        "CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'";
    assert_eq!(node.run(function).error, None);
    let _writer = open(&node, "INSERT INTO a VALUES (3, 0)");
    let trigger = |table| format!("CREATE TRIGGER t AFTER INSERT ON {table} EXECUTE FUNCTION t()");
    assert!(goes_through(&node, &trigger("b")));
    assert!(!goes_through(&node, &trigger("a")));
}

#[test]
fn tables_that_come_and_go_do_not_starve_a_long_statement() {
    let node = shop();
    let churn = |number: u64| {
        let name = format!("c{}", number % 4);
        format!(
            "DROP TABLE IF EXISTS {name}; CREATE TABLE {name} (id int PRIMARY KEY, n int UNIQUE)"
        )
    };
    let mut clients = Clients::new(&node, 1, &churn);
    clients.until(A_WHILE, std::future::pending::<()>());
    let index = clients.until(A_WHILE, submit(&node, "CREATE INDEX ON b (n)"));
    assert_eq!(reply(index.expect("it starved")).error, None);
    let long = submit(&node, "SELECT pg_sleep(0.7); UPDATE b SET n = 1 WHERE id = 1");
    assert_eq!(reply(clients.until(Duration::from_secs(1), long).expect("it starved")).error, None);
    assert!(clients.commits > 100);
}

#[test]
fn what_any_role_may_change_does_not_starve_a_long_statement() {
    let node = shop();
    assert_eq!(node.run("CREATE USER gate").error, None);
    let churn = |number| format!("ALTER ROLE gate SET application_name = 'gate {number}'");
    let mut clients = Clients::new(&node, 1, &churn);
    let long = submit(&node, "SELECT pg_sleep(0.1); UPDATE b SET n = 1 WHERE id = 1");
    assert_eq!(reply(clients.until(3 * A_WHILE, long).expect("it starved")).error, None);
    assert!(clients.commits > 5);
}

/// With objects of a role that is no superuser, and others that reach them in roundabout ways.
fn shop_with_tenant() -> TestNode {
    let node = shop();
    let setup = "
        CREATE USER tenant;  CREATE USER guest;  CREATE SCHEMA own AUTHORIZATION tenant;
        GRANT ALL ON b TO guest;  SELECT set_config('role', 'tenant', true);  GRANT USAGE ON SCHEMA own TO guest;
        CREATE FUNCTION own.f() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE VIEW own.v AS SELECT 1 AS n;  CREATE DOMAIN own.d AS int;
        CREATE FUNCTION own.t() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.n := 1; RETURN new; END';
        CREATE TABLE own.k AS SELECT 1 AS n;  GRANT SELECT ON own.k TO guest;  SELECT set_config('role', 'none', true);
        CREATE VIEW above AS TABLE own.v;  CREATE FUNCTION g() RETURNS int LANGUAGE sql AS 'SELECT own.f()';
        CREATE TABLE c (id int PRIMARY KEY, n int);  INSERT INTO c VALUES (1, 0);
        CREATE TRIGGER t BEFORE UPDATE ON c FOR EACH ROW EXECUTE FUNCTION own.t()";
    assert_eq!(node.run(setup).error, None);
    node
}

#[test]
fn an_owners_redefinitions_do_not_starve_those_who_use_nothing_of_its_own() {
    let changes: [fn(u64) -> String; 3] = [
        |n| format!("CREATE OR REPLACE FUNCTION own.f() RETURNS int RETURN {n}"),
        |n| format!("CREATE OR REPLACE VIEW own.v AS SELECT {n} AS n"),
        |n| {
            ["REVOKE ALL ON own.k FROM guest", "GRANT ALL ON own.k TO guest"][n as usize % 2].into()
        },
    ];
    for churn in changes {
        let node = shop_with_tenant();
        let mut clients = Clients::new(&node, 1, &churn);
        let long = submit(&node, "SELECT pg_sleep(0.1); UPDATE b SET n = f() WHERE id = 1");
        assert_eq!(reply(clients.until(3 * A_WHILE, long).expect("it starved")).error, None);
        assert!(clients.commits > 5);
    }
}

#[test]
fn an_owners_redefinition_restarts_those_who_use_it_however_indirectly() {
    let function = "CREATE OR REPLACE FUNCTION own.f() RETURNS int LANGUAGE sql AS 'SELECT 2'";
    let trigger = "CREATE OR REPLACE FUNCTION own.t() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN new.n := 2; RETURN new; END'";
    for (work, change, expected) in [
        ("UPDATE b SET n = own.f()", function, Ok(2)),
        ("UPDATE b SET n = g()", function, Ok(2)),
        ("UPDATE b SET n = (TABLE above)", "CREATE OR REPLACE VIEW own.v AS SELECT 2 AS n", Ok(2)),
        ("UPDATE c SET n = 5", trigger, Ok(2)),
        ("UPDATE b SET n = 1::own.d", "ALTER DOMAIN own.d ADD CHECK (VALUE = 2)", Err("23514")),
        (
            "SELECT set_config('role', 'guest', true); UPDATE b SET n = (TABLE own.k)",
            "REVOKE ALL ON own.k FROM guest",
            Err("42501"),
        ),
        (
            "SELECT set_config('role', 'guest', true); UPDATE b SET n = own.f()",
            "REVOKE ALL ON SCHEMA own FROM guest",
            Err("42501"),
        ),
    ] {
        let node = shop_with_tenant();
        let mut old = submit(&node, &format!("{work}; SELECT pg_sleep(0.2)"));
        assert!(node.wait_at_most(A_WHILE / 6, &mut old).is_none());
        assert!(goes_through(&node, change));
        let error = reply(node.wait(old)).error;
        let rows = node.run("SELECT greatest(b.n, c.n) FROM b, c").outcomes.remove(0).rows;
        let outcome =
            error.as_ref().map_or(Ok(rows[0][0].as_int().unwrap()), |it| Err(it.code.as_str()));
        assert_eq!(outcome, expected, "{work}");
    }
}

#[test]
fn writers_of_a_reference_table_do_not_starve_a_report() {
    let node = shop();
    let shift = |number: u64| match number % 2 {
        0 => "UPDATE rates SET rate = rate + CASE id WHEN 1 THEN 1 ELSE -1 END".to_string(),
        _ => "UPDATE a SET n = n + 1 WHERE id = 1; UPDATE rates SET rate = rate + 1 WHERE id = 2"
            .to_string(),
    };
    let mut clients = Clients::new(&node, 4, &shift);
    // The long one outlasts many versions of the catalog.
    for sleep in [0.0, 0.0, 0.0, 0.3] {
        let report = format!(
            "SELECT pg_sleep({sleep}); SELECT (SELECT sum(rate) FROM rates) - sum(n) FROM a"
        );
        let report =
            clients.until(A_WHILE + Duration::from_secs_f64(sleep), submit(&node, &report));
        assert_eq!(reply(report.expect("it starved")).outcomes[1].rows, [[30.into()]]);
    }
    assert!(clients.commits > 20 && clients.failures == 0);
}

#[test]
fn a_report_does_not_show_a_new_function_without_the_work_of_the_old() {
    let node = shop();
    let mut old = submit(&node, "UPDATE a SET n = f() WHERE id = 1; SELECT pg_sleep(0.1)");
    assert!(node.wait_at_most(A_WHILE / 6, &mut old).is_none());
    let replace = "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 2'";
    assert!(goes_through(&node, replace));
    let report = || node.run("SELECT f(), max(n) FROM a").outcomes.remove(0).rows;
    assert_eq!(report(), [[2.into(), 0.into()]]);
    assert_eq!(reply(node.wait(old)).error, None);
    assert_eq!(report(), [[2.into(), 2.into()]]);
}

#[test]
fn changes_that_follow_each_other_closely_do_not_starve_a_revocation() {
    let node = shop();
    assert_eq!(node.run("CREATE USER gate").error, None);
    let churn = async |name: &str| {
        loop {
            let mut change = node.node.client().begin(None);
            let text = format!("DROP TABLE IF EXISTS {name}; CREATE TABLE {name} ()");
            _ = change.step(node.script(&text).unwrap().encode()).await;
            _ = change.step(node.script("SELECT pg_sleep(0.01)").unwrap().encode()).await;
            _ = change.commit().await;
        }
    };
    let mut both = pin!(join(churn("c"), churn("d")));
    node.wait_at_most(A_WHILE, &mut both);
    let revocation = select(submit(&node, "ALTER ROLE gate NOLOGIN"), both);
    assert!(node.wait_at_most(Duration::from_secs(1), revocation).is_some());
    let roles = "SELECT FROM pg_roles WHERE rolname = 'gate' AND NOT rolcanlogin";
    assert_eq!(node.run(roles).outcomes[0].rows.len(), 1);
}

#[test]
fn an_earlier_plan_does_not_show_a_migrations_rows_through_the_old_view() {
    for (table, column) in [("a", "n"), ("rates", "rate")] {
        let node = shop();
        let view =
            |unit| format!("VIEW v AS SELECT {column} / {unit} AS n FROM {table} WHERE id = 1");
        let setup = format!("UPDATE {table} SET {column} = 7; CREATE {}", view(1));
        assert_eq!(node.run(&setup).error, None);
        let mut read = submit(&node, "SELECT pg_sleep(0.1); SELECT n FROM v");
        assert!(node.wait_at_most(A_WHILE / 6, &mut read).is_none());
        let to_cents =
            format!("UPDATE {table} SET {column} = 700; CREATE OR REPLACE {}", view(100));
        assert!(goes_through(&node, &to_cents));
        assert_eq!(reply(node.wait(read)).outcomes[1].rows, [[7.into()]], "{table}");
    }
}

#[test]
fn a_sequence_goes_on_after_its_change_is_undone() {
    let node = shop();
    let undone = "DO $$BEGIN
        BEGIN ALTER SEQUENCE numbers INCREMENT 2; RAISE 'x'; EXCEPTION WHEN others THEN NULL; END;
        PERFORM nextval('numbers');
    END$$";
    assert!(goes_through(&node, undone));
    assert_eq!(value(&node, &mut open(&node, undone), "SELECT nextval('numbers')"), 3);
}

#[test]
fn nextval_waits_for_an_open_change_of_its_sequence() {
    for (commits, expected) in [(true, 11), (false, 2)] {
        let node = shop();
        let mut drawer = open(&node, "SELECT nextval('numbers')");
        let change = open(&node, "ALTER SEQUENCE numbers INCREMENT 10");
        let mut draw = pin!(node.step(&mut drawer, "SELECT nextval('numbers')"));
        assert!(node.wait_at_most(Duration::from_millis(1500), &mut draw).is_none());
        if commits {
            node.wait(change.commit()).unwrap()
        } else {
            drop(change)
        }
        assert_eq!(node.wait(draw).outcomes[0].rows[0][0].as_int(), Some(expected));
    }
}

#[test]
fn a_deadlock_through_nextval_is_found() {
    let node = shop();
    let mut drawer = open(&node, "UPDATE a SET n = 1 WHERE id = 1");
    let mut change = open(&node, "ALTER SEQUENCE numbers INCREMENT 10");
    let steps = ["SELECT nextval('numbers')", "UPDATE a SET n = 2 WHERE id = 1"];
    let [draw, update] = steps.map(|text| node.script(text).unwrap().encode());
    let both = select(Box::pin(drawer.step(draw)), Box::pin(change.step(update)));
    assert!(node.wait_at_most(A_WHILE, both).is_some());
}
