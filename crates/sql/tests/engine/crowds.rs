//! Hot rows whose updates do not commute, under many clients and with delays between the nodes.

use std::time::Duration;

use crate::crowd::Crowd;
use crate::node::TestNode;

const CLIENTS: usize = 64;
const SPAN: Duration = Duration::from_millis(300);

/// How many transactions commit for each round trip, once the nodes have seen the crowd.
fn commits_a_round_trip(node: &TestNode, statement: impl Fn(u64) -> String) -> f64 {
    let mut crowd = Crowd::new(node, CLIENTS, &statement);
    let commits = crowd.commits_a_round_trip(SPAN);
    assert_eq!(crowd.failures, 0);
    commits
}

fn counters() -> TestNode {
    let node = TestNode::with_peers(32, 3);
    let setup = [
        include_str!("../../../../examples/counter/schema.sql"),
        include_str!("../../../../examples/counter/functions.sql"),
        "INSERT INTO counters VALUES (1, 0); INSERT INTO customers SELECT generate_series(0, 999), 0",
    ];
    setup.into_iter().for_each(|text| assert_eq!(node.run(text).error, None));
    node
}

#[test]
fn a_crowded_row_is_not_locked_across_the_network() {
    let invoice = |number| format!("SELECT invoice({}, {number}, 1)", number % 1000);
    // A lock that is held for a prepare would allow one commit in two round trips.
    assert!(commits_a_round_trip(&counters(), invoice) > 8.0);
}

#[test]
fn those_who_queue_for_the_same_rows_share_commits() {
    let node = crate::round_trips::cluster();
    let transfer = |number: u64| {
        let (from, step) = (number % 4, 1 + number / 4 % 3);
        format!("SELECT transfer({}, {number}, {}, 1)", 1 + from, 1 + (from + step) % 4)
    };
    // One at a time, four wallets would allow less than one commit in a round trip.
    assert!(commits_a_round_trip(&node, transfer) > 1.5);
    assert!(node.count("passenger carried") > 0);
}
