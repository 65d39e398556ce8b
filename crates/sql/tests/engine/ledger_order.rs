//! An addition keeps its account's entries in the order of their ids, as its lock does in PostgreSQL.

use shardline_transaction::{Abort, Failure};

use crate::catalog_changes::{ask, open, shop};
use crate::node::TestNode;

const ADD: &str = "UPDATE a SET n = n + 1 WHERE id = 1";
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
