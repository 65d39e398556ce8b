//! Blocks that add to a hot row share its lock, though they also assign to it.

use shardline_transaction::Interactive;

use crate::catalog_changes::{A_WHILE, ask, open, value};
use crate::clients::submit;
use crate::node::TestNode;

/// Every clerk's is the same statement, with another constant.
fn credit_by(clerk: &str) -> String {
    format!("UPDATE tills SET takings = takings + 1, clerk = '{clerk}' WHERE id = 1")
}

/// The statement has been seen in so many blocks that did nothing after it, and its row is hot.
fn busy_till(schema: &str, statement: &str) -> TestNode {
    let node = TestNode::with_peers(8, 2);
    ask(&node, "CREATE TABLE tills (id int PRIMARY KEY, takings int, clerk text, note text)");
    ask(
        &node,
        "INSERT INTO tills VALUES (1, -16, NULL, 'kept'); CREATE TABLE sales (till int REFERENCES tills)",
    );
    ask(&node, schema);
    (0..16).for_each(|_| node.wait(open(&node, statement).commit()).unwrap());
    heat(&node);
    node
}

fn heat(node: &TestNode) {
    let rewrite = "UPDATE tills SET takings = takings * 1 WHERE id = 1";
    let holder = open(node, rewrite);
    let waiters = Vec::from_iter((0..100).map(|_| submit(node, rewrite)));
    node.idle(std::time::Duration::from_millis(10));
    drop(holder);
    waiters.into_iter().for_each(|it| drop(node.wait(it).unwrap()));
}

/// None if it has to wait.
fn try_open(node: &TestNode, text: &str) -> Option<Interactive> {
    let mut block = node.node.client().begin(None);
    let reply = node.wait_at_most(A_WHILE, node.step(&mut block, text))?;
    assert_eq!(reply.error, None, "{text}");
    Some(block)
}

#[test]
fn the_last_to_commit_leaves_its_values() {
    let node = busy_till("SELECT", &credit_by("nobody"));
    let sale = |clerk| format!("{}; INSERT INTO sales VALUES (1)", credit_by(clerk));
    let [ann, bob, cy] =
        ["ann", "bob", "cy"].map(|it| try_open(&node, &sale(it)).expect("it waits"));
    node.wait(bob.commit()).unwrap();
    node.wait(ann.commit()).unwrap();
    drop(cy);
    assert_eq!(ask(&node, "SELECT takings || clerk || note FROM tills"), "2annkept");
}

#[test]
fn a_reader_of_an_assigned_column_waits_and_its_own_block_sees_the_value() {
    let node = busy_till("SELECT", &credit_by("nobody"));
    let mut block = open(&node, &credit_by("ann"));
    assert_eq!(node.count("row_amended"), 1);
    let guarded = "UPDATE tills SET takings = takings + 1 WHERE id = 1 AND clerk = 'nobody'";
    assert!(try_open(&node, guarded).is_none());
    let own = "SELECT takings + length(clerk) FROM tills WHERE id = 1";
    assert_eq!(value(&node, &mut block, own), 4);
}

#[test]
fn a_statement_whose_blocks_go_on_to_read_takes_an_exclusive_lock() {
    let node = busy_till("SELECT", &credit_by("nobody"));
    let read = format!("{}; SELECT count(*) FROM sales", credit_by("ann"));
    node.wait(open(&node, &read).commit()).unwrap();
    heat(&node);
    let _holder = open(&node, &credit_by("bob"));
    assert!(try_open(&node, &credit_by("cy")).is_none());
}

#[test]
fn a_column_that_anything_depends_on_is_assigned_under_an_exclusive_lock() {
    let statement = credit_by("ann");
    for (schema, statement) in [
        ("ALTER TABLE tills ADD CHECK (clerk <> note)", statement.clone()),
        ("CREATE INDEX ON tills (clerk)", statement.clone()),
        ("CREATE PUBLICATION everything FOR TABLE tills", statement.clone()),
        ("SELECT", format!("{statement} AND clerk IS DISTINCT FROM 'bob'")),
        ("SELECT", format!("{statement} RETURNING clerk")),
    ] {
        let node = busy_till(schema, &statement);
        let _holder = open(&node, &statement);
        assert!(try_open(&node, &statement).is_none(), "{schema}; {statement}");
    }
}
