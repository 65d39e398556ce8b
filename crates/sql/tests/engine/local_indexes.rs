//! A range of a local index is locked in every partition, and its entries follow their rows in a split.

use std::time::Duration;

use crate::clients::submit;
use crate::node::{TestNode, reply};
use crate::render;
use crate::splits::{SPLIT_BYTES, ask, grow_to};

const JOBS: &str = "CREATE TABLE jobs (queue text, id int, due date, is_done bool, PRIMARY KEY (queue, id));
    SELECT create_distributed_table('jobs', 'id');
    CREATE INDEX pending ON jobs (due, queue) WHERE NOT is_done;
    INSERT INTO jobs SELECT 'mail', n, date '2030-01-01' + nullif(n, 7), n > 100 FROM generate_series(1, 200) n";

#[test]
fn a_range_holds_up_only_the_rows_that_would_enter_it() {
    let node = TestNode::with_peers(16, 3);
    ask(&node, JOBS);
    let mut block = node.node.client().begin(None);
    node.wait(
        node.step(&mut block, "UPDATE jobs SET is_done = true WHERE queue = 'mail' AND id = 1"),
    );
    let count = "SELECT count(*) FROM jobs WHERE NOT is_done AND due > '2030-04-01'";
    assert_eq!(render(&node.wait(node.step(&mut block, count))), "10\n");
    ask(
        &node,
        "INSERT INTO jobs VALUES ('mail', 300, '2029-01-01', false), ('mail', 301, '2031-01-01', true)",
    );
    let mut phantoms = [
        "INSERT INTO jobs VALUES ('mail', 302, '2031-01-01', false)",
        "UPDATE jobs SET is_done = false WHERE queue = 'mail' AND id = 150",
    ]
    .map(|text| submit(&node, text));
    for phantom in &mut phantoms {
        assert!(node.wait_at_most(Duration::from_millis(100), phantom).is_none());
    }
    node.wait(block.commit()).unwrap();
    phantoms.into_iter().for_each(|it| assert!(reply(node.wait(it)).error.is_none()));
    assert_eq!(ask(&node, count), "12");
}

#[test]
fn workers_skip_each_others_rows_in_order() {
    let node = TestNode::with_peers(16, 3);
    ask(&node, JOBS);
    let take = "SELECT id FROM jobs WHERE NOT is_done ORDER BY due LIMIT 2 FOR UPDATE SKIP LOCKED";
    let mut workers = [(); 2].map(|()| node.node.client().begin(None));
    let taken = workers.each_mut().map(|block| render(&node.wait(node.step(block, take))));
    assert_eq!(taken, ["1\n2\n", "3\n4\n"]);
}

#[test]
fn entries_follow_their_rows_in_a_split() {
    let node = TestNode::splitting(2, 2, SPLIT_BYTES);
    ask(&node, JOBS);
    grow_to(&node, 8);
    assert_eq!(ask(&node, "DELETE FROM jobs WHERE NOT is_done"), "DELETE 100");
    assert_eq!(ask(&node, "SELECT pg_relation_size('pending')"), "0");
}
