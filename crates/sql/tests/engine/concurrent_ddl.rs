//! Open transactions change the schema side by side, and the result is that of some serial order.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use shardline_sql::Reply;
use shardline_transaction::{Failure, Interactive};

use crate::clients::{Clients, submit};
use crate::node::{TestNode, reply};

const A_WHILE: Duration = Duration::from_millis(80);

fn shop() -> TestNode {
    let node = TestNode::with_peers(4, 2);
    let setup = "
        CREATE ROLE r;  CREATE SCHEMA s;  CREATE DOMAIN d AS int;  CREATE TYPE e AS ENUM ('x');
        CREATE TYPE pair AS (x e, y int);
        CREATE TABLE a (id int PRIMARY KEY, n int);  INSERT INTO a VALUES (1, 0);
        CREATE TABLE b (id int PRIMARY KEY, n int);  CREATE INDEX b_n ON b (n);
        CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'";
    assert_eq!(node.run(setup).error, None);
    node
}

fn open(node: &TestNode, text: &str) -> Interactive {
    let mut transaction = node.node.client().begin(None);
    assert_eq!(node.wait(node.step(&mut transaction, text)).error, None, "{text}");
    transaction
}

fn code(reply: &Reply) -> &str {
    reply.error.as_ref().map_or("", |error| error.code.as_str())
}

#[test]
fn unrelated_changes_are_open_together_and_all_commit() {
    let node = shop();
    let changes = [
        "CREATE TABLE c (id serial PRIMARY KEY, n d); INSERT INTO c (n) VALUES (3)",
        "CREATE TABLE g (id serial PRIMARY KEY, n d); INSERT INTO g (n) VALUES (40)",
        "ALTER TABLE a ALTER n TYPE numeric; UPDATE a SET n = 500",
        "DROP TABLE b",
        "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 6000'",
        "CREATE ROLE other",
        "GRANT CREATE ON SCHEMA public TO r",
        "CREATE DATABASE second",
        "CREATE SCHEMA t; CREATE VIEW t.v AS SELECT 70000 AS n",
    ];
    let transactions = changes.map(|text| open(&node, text));
    transactions.into_iter().rev().for_each(|it| node.wait(it.commit()).unwrap());
    let sum = node.run("SELECT (c.n + g.n + a.n + f() + v.n)::int FROM c, g, a, t.v");
    assert_eq!(sum.outcomes[0].rows[0][0].as_int(), Some(76_543));
}

#[test]
fn an_open_transaction_never_sees_two_definitions_of_a_view() {
    let cases = [
        ("CREATE OR REPLACE VIEW beneath AS SELECT id + 1 AS id FROM a", "40001"),
        ("DROP VIEW above", "40001"),
        ("CREATE VIEW beside AS TABLE beneath", ""),
    ];
    for (change, expected) in cases {
        let node = shop();
        let views = "CREATE VIEW beneath AS SELECT id FROM a; CREATE VIEW above AS TABLE beneath";
        assert_eq!(node.run(views).error, None);
        let mut reader = open(&node, "TABLE above");
        assert_eq!(node.run(change).error, None);
        assert_eq!(code(&node.wait(node.step(&mut reader, "TABLE above"))), expected, "{change}");
    }
    let node = shop();
    let mut owner = open(&node, "CREATE VIEW v AS TABLE a; TABLE v");
    for text in ["CREATE OR REPLACE VIEW v AS TABLE b", "TABLE v", "DROP VIEW v", "TABLE a"] {
        assert_eq!(node.wait(node.step(&mut owner, text)).error, None, "{text}");
    }
}

#[test]
fn a_change_waits_for_one_that_concerns_it_and_then_sees_it() {
    let cases = [
        ("CREATE TABLE c ()", "CREATE VIEW c AS SELECT", "42P07"),
        ("CREATE VIEW v AS TABLE a", "DROP TABLE a", "2BP01"),
        ("DROP TABLE a", "CREATE VIEW v AS TABLE a", "42P01"),
        ("CREATE TABLE s.c ()", "DROP SCHEMA s", "2BP01"),
        ("GRANT SELECT ON a TO r", "DROP ROLE r", "2BP01"),
        ("DROP INDEX b_n", "COMMENT ON INDEX b_n IS 'gone'", "42704"),
        ("ALTER TABLE a ADD m int", "ALTER TABLE a ADD m int", "42701"),
        ("CREATE TABLE c (n int REFERENCES a)", "TRUNCATE a", "0A000"),
        (
            "CREATE TABLE c (n d); INSERT INTO c VALUES (0)",
            "ALTER DOMAIN d ADD CHECK (VALUE > 0)",
            "23514",
        ),
        ("CREATE TABLE c (p pair)", "ALTER TYPE e ADD VALUE 'y'", ""),
        (
            "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'",
            "DROP FUNCTION f",
            "",
        ),
    ];
    for (first, second, expected) in cases {
        let after_another = &format!("CREATE TABLE unrelated (); {second}")[..];
        for (is_whole, second) in [(true, second), (true, after_another), (false, after_another)] {
            let node = shop();
            let (holder, mut block) = (open(&node, first), open(&node, "SELECT"));
            let mut waiter = pin!(async {
                match is_whole {
                    true => reply(submit(&node, second).await),
                    false => node.step(&mut block, second).await,
                }
            });
            assert!(node.wait_at_most(A_WHILE, &mut waiter).is_none(), "{first}; {second}");
            node.wait(holder.commit()).unwrap();
            assert_eq!(code(&node.wait(waiter)), expected, "{first}; {second}");
        }
    }
}

#[test]
fn changes_of_one_object_that_follow_each_other_starve_nobody() {
    let node = shop();
    let churn = |number| format!("COMMENT ON TABLE a IS '{number}'; TRUNCATE a");
    let mut clients = Clients::new(&node, 4, &churn);
    clients.until(A_WHILE, std::future::pending::<()>());
    assert!(clients.until(5 * A_WHILE, submit(&node, "ALTER TABLE a ADD m int")).is_some());
}

/// `#` stands for a digit, and `@` for a number that is used once.
const STATEMENTS: &[&str] = &[
    "CREATE TABLE t# (id serial PRIMARY KEY, n int)",
    "CREATE TABLE t# (id int PRIMARY KEY, n d#)",
    "CREATE TABLE s#.t# (id int PRIMARY KEY, n int CONSTRAINT c@ REFERENCES t#)",
    "CREATE OR REPLACE VIEW v# AS SELECT id FROM t#",
    "CREATE OR REPLACE VIEW v# AS SELECT f#() AS id",
    "CREATE OR REPLACE FUNCTION f#() RETURNS int LANGUAGE sql AS 'SELECT @'",
    "CREATE INDEX i# ON t# (n)",
    "CREATE DOMAIN d# AS int",
    "CREATE SCHEMA s#",
    "CREATE ROLE r#",
    "ALTER TABLE t# ADD m# d# DEFAULT f#()",
    "ALTER TABLE t# ADD CONSTRAINT c@ FOREIGN KEY (n) REFERENCES t#",
    "ALTER TABLE t# ALTER n TYPE numeric",
    "ALTER TABLE t# DROP n CASCADE",
    "ALTER TABLE t# RENAME TO t#",
    "ALTER TABLE t# SET SCHEMA s#",
    "ALTER TABLE t# OWNER TO r#",
    "ALTER SCHEMA s# RENAME TO s#",
    "COMMENT ON INDEX i# IS '@'",
    "COMMENT ON COLUMN t#.n IS '@'",
    "GRANT SELECT ON t# TO r#",
    "DROP TABLE t#",
    "DROP TABLE t# CASCADE",
    "DROP INDEX i#",
    "DROP VIEW v#",
    "DROP FUNCTION f#",
    "DROP DOMAIN d# CASCADE",
    "DROP SCHEMA s# CASCADE",
    "DROP ROLE r#",
];

fn statement(rng: &mut Rng) -> String {
    String::from_iter(rng.choice(STATEMENTS).unwrap().chars().map(|it| match it {
        '#' => rng.u8(0..3).to_string(),
        '@' => rng.u32(..1 << 30).to_string(),
        other => other.to_string(),
    }))
}

/// Commits some random transactions, and adds their statements to the history.
async fn session(node: &TestNode, mut rng: Rng, history: &RefCell<Vec<String>>) {
    'transactions: for _ in 0..80 {
        let texts = Vec::from_iter((0..rng.usize(1..4)).map(|_| statement(&mut rng)));
        if rng.bool() {
            if submit(node, &texts.join(";")).await.is_ok() {
                history.borrow_mut().extend(texts);
            }
            continue;
        }
        let (mut transaction, mut done) = (node.node.client().begin(None), Vec::new());
        for text in texts {
            let savepoint = transaction.savepoint();
            match transaction.step(node.script(&text).unwrap().encode()).await {
                Ok(_) => done.push(text),
                Err(Failure::Error(error)) => {
                    assert_ne!(code(&Reply::decode(&error)), "XX000", "{text}");
                    transaction.roll_back(&savepoint);
                }
                Err(_) => continue 'transactions,
            }
        }
        if transaction.commit().await.is_ok() {
            history.borrow_mut().extend(done);
        }
    }
}

pub fn dump(node: &TestNode) -> BTreeSet<String> {
    let reply = node.run("SELECT sql FROM shardline_dump");
    assert_eq!(reply.error, None);
    reply.outcomes[0].rows.iter().map(|row| row[0].as_str().unwrap().into()).collect()
}

#[test]
fn random_changes_give_the_schema_that_their_order_of_commits_does() {
    for seed in 0..std::env::var("SEEDS").map_or(4, |count| count.parse().unwrap()) {
        let (node, history) = (TestNode::with_peers(2, 2), Default::default());
        node.wait(join_all(
            (0..6).map(|it| session(&node, Rng::with_seed(6 * seed + it), &history)),
        ));
        let (serial, history) = (TestNode::start(2), history.take());
        for (count, text) in history.iter().enumerate() {
            assert_eq!(serial.run(text).error, None, "seed {seed}: {:#?}", &history[..=count]);
        }
        let (concurrent, serial) = (dump(&node), dump(&serial));
        let differences = Vec::from_iter(concurrent.symmetric_difference(&serial));
        assert!(differences.is_empty(), "seed {seed}: {differences:#?} after {history:#?}");
    }
}
