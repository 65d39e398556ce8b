//! An addition keeps its account's entries in the order of their ids, as its lock does in PostgreSQL.

use futures::future::join;
use shardline_transaction::{Abort, Failure};

use crate::catalog_changes::{A_WHILE, ask, open, shop, value};
use crate::clients::{Clients, submit};
use crate::node::{TestNode, reply};

const ADD: &str = "UPDATE a SET n = n + 1 WHERE id = 1";
const ENTER: &str = "INSERT INTO entries (account) VALUES (1)";
const DRAW: &str = "SELECT nextval('entries_id_seq')";
const LAST: &str = "SELECT max(id) FROM entries WHERE account = 1";

fn ledger() -> TestNode {
    let node = shop();
    ask(&node, "CREATE TABLE entries (account int, id serial, PRIMARY KEY (account, id))");
    node
}

/// Whether a block may look for the last entry, though it has drawn under a lock that it has shared.
fn searches_after_sharing(node: &TestNode, before: &[&str]) -> bool {
    let mut block = open(node, "SELECT");
    for step in before.iter().chain([&DRAW]) {
        assert_eq!(node.wait(node.step(&mut block, step)).error, None, "{step}");
    }
    ask(node, ADD);
    match node.wait(block.step(node.script(LAST).unwrap().encode())) {
        Ok(_) => true,
        Err(Failure::Aborted(Abort::Diverged)) => false,
        Err(failure) => panic!("{failure:?}"),
    }
}

#[test]
fn a_block_with_many_locks_knows_of_one_that_has_become_an_escrow_lock() {
    for weaker in ["SELECT", "SELECT FROM a WHERE id = 1 FOR KEY SHARE"] {
        let node = ledger();
        ask(
            &node,
            "CREATE TABLE lines (account int REFERENCES a, n int, PRIMARY KEY (account, n))",
        );
        let lines = "INSERT INTO lines SELECT 1, generate_series(1, 40)";
        let other = "UPDATE a SET n = n + 1 WHERE id = 2";
        assert!(!searches_after_sharing(&node, &[lines, weaker, other, DRAW, LAST, ADD]));
    }
}

#[test]
fn an_addition_counts_in_whatever_statement_it_is_made() {
    let paid = format!("WITH paid AS ({ADD} RETURNING id) SELECT id");
    for addition in [
        format!("CREATE TABLE kept AS {paid} FROM paid"),
        format!("{paid} INTO kept FROM paid"),
        format!("DO $$BEGIN CREATE TABLE kept AS {paid} FROM paid; END$$"),
        format!("EXPLAIN ANALYZE {ADD}"),
        "CREATE TABLE kept AS SELECT credit()".into(),
        "CREATE MATERIALIZED VIEW kept AS SELECT credit()".into(),
        "ALTER TABLE b ADD m int DEFAULT credit()".into(),
    ] {
        let node = ledger();
        ask(
            &node,
            &format!("CREATE FUNCTION credit() RETURNS int LANGUAGE sql AS '{ADD} RETURNING 1'"),
        );
        assert!(!searches_after_sharing(&node, &[&addition]), "{addition}");
    }
}

#[test]
fn no_entry_commits_before_one_of_its_account_with_a_lower_id() {
    let dynamic = format!("DO $$BEGIN EXECUTE '{ADD}'; EXECUTE '{ENTER}'; END$$");
    let locks_only = format!("UPDATE a SET n = n WHERE id = 1; {ENTER}");
    let payments = [format!("{ADD}; {ENTER}"), "CALL pay()".into(), dynamic, locks_only];
    for (first, second) in
        payments.iter().flat_map(|it| payments.iter().map(move |other| (it, other)))
    {
        let node = ledger();
        ask(
            &node,
            &format!("CREATE PROCEDURE pay() LANGUAGE plpgsql AS 'BEGIN {ADD}; {ENTER}; END'"),
        );
        let (earlier, mut whole) = (open(&node, first), submit(&node, second));
        assert!(node.wait_at_most(5 * A_WHILE, &mut whole).is_none(), "{first}, then {second}");
        node.wait(earlier.commit()).unwrap();
        assert_eq!(reply(node.wait(whole)).error, None);
        assert_eq!(ask(&node, "SELECT string_agg(id::text, ' ' ORDER BY id) FROM entries"), "1 2");
    }
}

/// They have added to two accounts in opposite orders, and shared both locks.
#[test]
fn blocks_that_have_added_together_draw_one_at_a_time_and_do_not_deadlock() {
    let (node, other) = (ledger(), "UPDATE a SET n = n + 1 WHERE id = 2");
    let [mut first, mut second] =
        [format!("{ADD}; {other}"), format!("{other}; {ADD}")].map(|it| open(&node, &it));
    assert_eq!(value(&node, &mut first, DRAW), 1);
    let mut drawing = Box::pin(node.step(&mut second, DRAW));
    assert!(node.wait_at_most(5 * A_WHILE, &mut drawing).is_none());
    // One that draws nothing still shares the row.
    ask(&node, ADD);
    node.wait(first.commit()).unwrap();
    assert_eq!(node.wait(drawing).outcomes[0].rows, [[2.into()]]);
    node.wait(second.commit()).unwrap();
}

#[test]
fn numbers_that_keep_no_order_in_postgresql_make_no_queue() {
    for payment in [
        format!("{ENTER}; {ADD}"),
        format!("{ADD}; SELECT nextval('cached')"),
        format!("{ADD}; SELECT txid_current()"),
    ] {
        let node = ledger();
        ask(&node, "CREATE SEQUENCE cached CACHE 20");
        let _open = open(&node, &payment);
        assert!(node.wait_at_most(5 * A_WHILE, submit(&node, &payment)).is_some(), "{payment}");
    }
}

/// If they shared it, the first to draw would wait for the others to read it, and they for its turn.
#[test]
fn additions_queue_for_a_row_that_is_read_after_a_draw() {
    let (node, payment) = (ledger(), format!("{ADD}; {ENTER}; SELECT n FROM a WHERE id = 1"));
    for _ in 0..3 {
        node.wait(open(&node, &payment).commit()).unwrap();
        node.idle(100 * A_WHILE);
        let _holder = open(&node, ADD);
        assert!(node.wait_at_most(5 * A_WHILE, submit(&node, ADD)).is_none());
    }
}

#[test]
fn a_reader_that_follows_a_busy_ledger_by_id_misses_no_entry() {
    let node = ledger();
    ask(&node, "CREATE TABLE spread (id serial PRIMARY KEY)");
    let enter = "INSERT INTO spread DEFAULT VALUES";
    ask(&node, &format!("CREATE PROCEDURE pay() LANGUAGE plpgsql AS 'BEGIN {ADD}; {enter}; END'"));
    let payments = ["CALL pay()".to_string(), format!("{ADD}; {enter}")];
    let payment = |number: u64| payments[number as usize % 2].clone();
    let (mut clients, mut seen) = (Clients::new(&node, 32, &payment), Vec::new());
    for _ in 0..40 {
        let last = seen.last().copied().unwrap_or(0);
        let page = submit(&node, &format!("SELECT id FROM spread WHERE id > {last} ORDER BY id"));
        let page = reply(clients.until(100 * A_WHILE, page).expect("the reader starved"));
        seen.extend(page.outcomes[0].rows.iter().map(|row| row[0].as_int().unwrap()));
    }
    let last = seen.last().unwrap();
    let stored = ask(&node, &format!("SELECT count(*) FROM spread WHERE id <= {last}"));
    assert_eq!(stored, seen.len().to_string());
    assert!(node.count("turn_to_draw_awaited") > 0 && node.count("commit_in_group") > 0);
}

/// Both add to the accounts in one order. One draws after each addition, and the other only after both.
#[test]
fn blocks_that_add_in_one_order_do_not_deadlock_wherever_they_draw() {
    let node = ledger();
    ask(&node, "INSERT INTO a SELECT generate_series(3, 20), 0");
    let add = |id| format!("UPDATE a SET n = n + 1 WHERE id = {id}");
    for (one, other) in (2..=20).flat_map(|id| [(1, id), (id, 1)]) {
        let mut early = open(&node, &format!("{}; {DRAW}", add(one)));
        let mut late = open(&node, &format!("{}; {}", add(one), add(other)));
        let mut drawing = Box::pin(node.step(&mut late, DRAW));
        assert!(node.wait_at_most(A_WHILE / 10, &mut drawing).is_none());
        let rest = async {
            let reply = node.step(&mut early, &format!("{}; {DRAW}", add(other))).await;
            assert_eq!((reply.error, early.commit().await), (None, Ok(())));
        };
        assert_eq!(node.wait(join(rest, drawing)).1.error, None);
        node.wait(late.commit()).unwrap();
    }
    assert!(node.count("turns_given_back") > 0);
}
