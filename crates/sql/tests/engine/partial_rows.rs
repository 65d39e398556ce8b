//! Additions that fire a deferred trigger run side by side, and it never reads a column that it lacks.

use shardline_transaction::Interactive;

use crate::catalog_changes::{ask, goes_through, open, shop};
use crate::node::TestNode;

const ADD: &str = "UPDATE purses SET balance = balance + 1 WHERE id = 1";
const WHOLE: &str = "OLD::text || NEW::text";
const FIRE: &str = "SET CONSTRAINTS ALL IMMEDIATE";

fn logging(entry: &str) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION log_purse() RETURNS trigger LANGUAGE plpgsql
         AS $$ BEGIN INSERT INTO log VALUES ({entry}); RETURN NULL; END $$"
    )
}

fn purses(partitioning: &str) -> TestNode {
    let node = shop();
    let setup = format!(
        "CREATE TABLE purses (id int PRIMARY KEY, holder text, note text, balance int) {partitioning};
         INSERT INTO purses VALUES (1, 'ann', NULL, 100); CREATE TABLE log (entry text); {};
         CREATE CONSTRAINT TRIGGER logged AFTER UPDATE ON purses INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION log_purse();
         CREATE FUNCTION pay(k int) RETURNS void LANGUAGE plpgsql
             AS 'BEGIN UPDATE purses SET balance = balance + 1 WHERE id = k; END'",
        logging("NEW.id")
    );
    ask(&node, &setup);
    node
}

/// The error's code, or else what has been logged.
fn finish(node: &TestNode, mut block: Interactive, text: &str) -> String {
    if let Some(error) = node.wait(node.step(&mut block, &format!("{text}; {FIRE}"))).error {
        return error.code.as_str().into();
    }
    node.wait(block.commit()).unwrap();
    ask(node, "SELECT string_agg(entry, ' ') FROM log")
}

#[test]
fn additions_that_fire_a_deferred_trigger_do_not_queue() {
    let node = purses("");
    let block = open(&node, ADD);
    assert!(goes_through(&node, ADD));
    assert_eq!(finish(&node, block, "SELECT"), "1 1");
    assert_eq!(ask(&node, "SELECT balance FROM purses"), "102");
}

#[test]
fn a_replaced_function_gets_true_rows_or_is_refused() {
    for (write, entry, logged) in [
        (ADD, WHOLE, None),
        (ADD, "NEW.balance", None),
        (ADD, "OLD.holder", None),
        ("SELECT pay(1)", WHOLE, None),
        ("UPDATE purses SET balance = balance + 1 WHERE id IN (1, 2)", WHOLE, None),
        (ADD, "-NEW.id", Some("-1")),
        ("UPDATE purses SET balance = 5 WHERE id = 1", WHOLE, Some("(1,ann,,100)(1,ann,,5)")),
        ("UPDATE purses SET balance = balance + 1", WHOLE, Some("(1,ann,,100)(1,ann,,101)")),
        ("UPDATE purses SET note = note", WHOLE, Some("(1,ann,,100)(1,ann,,100)")),
    ] {
        let node = purses("");
        let own = finish(&node, open(&node, write), &logging(entry));
        assert_eq!(own, logged.unwrap_or("55006"), "{write}: {entry}");

        let node = purses("");
        let block = open(&node, write);
        ask(&node, &logging(entry));
        assert_eq!(finish(&node, block, "SELECT"), logged.unwrap_or("40001"), "{write}: {entry}");

        let node = purses("");
        let error = node.run(&format!("{write}; {}", logging(entry))).error;
        assert_eq!(error.as_ref().map(|it| it.code.as_str()), logged.is_none().then_some("55006"));
        assert_eq!(ask(&node, "SELECT count(*) FROM log"), if error.is_some() { "0" } else { "1" });
    }
}

#[test]
fn a_partitions_trigger_gets_true_rows_or_is_refused() {
    for table in ["purses", "part"] {
        let node = purses("PARTITION BY LIST (id); CREATE TABLE part PARTITION OF purses DEFAULT");
        let block = open(&node, &ADD.replace("purses", table));
        let result = finish(&node, block, &logging(WHOLE));
        assert!(["55006", "(1,ann,,100)(1,ann,,101)"].contains(&&*result), "{result}");
    }
}

#[test]
fn only_the_function_at_the_firing_counts() {
    let node = purses("");
    let mut block = open(&node, ADD);
    let savepoint = block.savepoint();
    assert_eq!(node.wait(node.step(&mut block, &logging(WHOLE))).error, None);
    block.roll_back(&savepoint);
    let text = format!("{FIRE}; SET CONSTRAINTS ALL DEFERRED; {}; {ADD}", logging(WHOLE));
    assert!(finish(&node, block, &text).contains("(1,ann,,101)(1,ann,,102)"));
}

#[test]
fn a_function_that_can_no_longer_be_planned_has_not_been_replaced() {
    let node = purses("");
    ask(
        &node,
        &logging("NEW.id").replace(
            "log VALUES (NEW.id);",
            "public.log VALUES (NEW.id); IF NEW.id = 0 THEN DELETE FROM b; END IF;",
        ),
    );
    assert_eq!(finish(&node, open(&node, ADD), "DROP TABLE b"), "1");
}
