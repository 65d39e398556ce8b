//! A change that waits for an idle transaction holds up no other rows.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use shardline_transaction::{Abort, Failure, Request};

use crate::catalog_changes::{A_WHILE, ask, open, shop};
use crate::clients::submit;
use crate::node::{ROUND_TRIP, TestNode, reply};

fn payments_pass(node: &TestNode, idle: i64) -> bool {
    let pay = |id| submit(node, &format!("UPDATE a SET n = n + 1 WHERE id = {id}"));
    let payments: Vec<Request> = (1..=40).filter(|&id| id != idle).map(pay).collect();
    payments.into_iter().all(|it| node.wait_at_most(Duration::from_secs(1), it).is_some())
}

#[test]
fn a_scan_that_waits_for_an_idle_row_holds_up_no_other() {
    for follower in [
        "ALTER TABLE a ADD CHECK (n >= 0)",
        "ALTER TABLE a ALTER n TYPE numeric",
        "CREATE INDEX ON a (n)",
        "CREATE TABLE daily AS SELECT sum(n) FROM a",
        "REFRESH MATERIALIZED VIEW total",
        "INSERT INTO b SELECT 2, sum(n) FROM a",
        "INSERT INTO b SELECT 2, sum(n) FROM a WHERE id BETWEEN 1 AND 100000",
        "UPDATE a SET n = 0 WHERE n < 0",
    ] {
        let node = shop();
        ask(&node, "INSERT INTO a SELECT generate_series(3, 40), 0");
        ask(&node, "CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM a");
        let idle = open(&node, "UPDATE a SET n = 5 WHERE id = 40");
        let mut waiting = submit(&node, follower);
        assert!(node.wait_at_most(4 * A_WHILE, &mut waiting).is_none(), "{follower}");
        assert!(payments_pass(&node, 40), "{follower}");
        drop(idle);
        assert_eq!(reply(node.wait(waiting)).error, None);
    }
}

#[test]
fn a_scan_of_an_index_that_waits_for_an_idle_row_holds_up_no_other() {
    for follower in [
        "INSERT INTO b SELECT 2, sum(n) FROM a WHERE k = 1",
        "UPDATE a SET n = 0 WHERE k = 1",
        "SELECT FROM a WHERE k = 1 FOR UPDATE",
    ] {
        let node = shop();
        ask(&node, "ALTER TABLE a ADD k int DEFAULT 1; CREATE INDEX ON a (k)");
        ask(&node, "INSERT INTO a SELECT generate_series(3, 40), 0");
        let idle = open(&node, "UPDATE a SET n = 5 WHERE id = 40");
        let mut waiting = submit(&node, follower);
        assert!(node.wait_at_most(4 * A_WHILE, &mut waiting).is_none(), "{follower}");
        assert!(payments_pass(&node, 40), "{follower}");
        drop(idle);
        assert_eq!(reply(node.wait(waiting)).error, None);
    }
}

/// Six sessions write rows of their own, in blocks that overlap without a gap.
#[test]
fn blocks_that_share_no_row_are_no_victims_of_a_change_and_do_not_starve_it() {
    for change in [
        "DROP INDEX i",
        "CREATE INDEX ON a (n)",
        "ALTER TABLE a ADD note text",
        "ALTER TABLE a ADD CHECK (n >= 0)",
        "ALTER TABLE a ALTER n TYPE numeric",
        "INSERT INTO b SELECT 2, sum(n) FROM a",
    ] {
        let node = &shop();
        ask(node, "INSERT INTO a SELECT generate_series(3, 70), 0; CREATE INDEX i ON a (n)");
        let is_done = &Cell::new(false);
        let session = async |number: u32| {
            while !is_done.get() {
                let mut block = node.node.client().begin(None);
                for id in (0..3 + number).map(|it| 10 * number + it) {
                    if !change.starts_with("INSERT") {
                        let read = format!("SELECT FROM a WHERE id = {id} FOR SHARE");
                        assert_eq!(node.step(&mut block, &read).await.error, None, "{change}");
                    }
                    let write = format!("UPDATE a SET n = n + 1 WHERE id = {id}");
                    assert_eq!(node.step(&mut block, &write).await.error, None, "{change}");
                }
                block.commit().await.unwrap();
            }
        };
        let mut sessions = pin!(join_all((1..=6).map(session)));
        assert!(node.wait_at_most(20 * ROUND_TRIP, &mut sessions).is_none());
        let changed =
            node.wait_at_most(Duration::from_secs(2), select(submit(node, change), sessions));
        let Some(Either::Left((changed, sessions))) = changed else { panic!("{change} starves") };
        assert_eq!(reply(changed).error, None, "{change}");
        is_done.set(true);
        node.wait(sessions);
    }
}

/// They ask to add beside each other, but must have the row to themselves once it has the index.
#[test]
fn blocks_that_queue_for_one_row_behind_a_new_index_do_not_deadlock() {
    for delay in 0..24 {
        let node = &shop();
        let is_done = &Cell::new(false);
        let session = async |_| {
            while !is_done.get() {
                let mut block = node.node.client().begin(None);
                for text in ["SELECT", "UPDATE a SET n = n + 1 WHERE id = 1"] {
                    assert_eq!(node.step(&mut block, text).await.error, None);
                }
                block.commit().await.unwrap();
            }
        };
        let mut sessions = pin!(join_all((0..4).map(session)));
        assert!(node.wait_at_most(ROUND_TRIP * (20 + delay) / 2, &mut sessions).is_none());
        let change = submit(node, "CREATE INDEX ON a (n)");
        let Either::Left((changed, sessions)) = node.wait(select(change, sessions)) else {
            unreachable!()
        };
        assert_eq!(reply(changed).error, None);
        is_done.set(true);
        node.wait(sessions);
    }
}

#[test]
fn a_scan_of_several_tables_holds_none_while_it_waits_for_an_idle_row() {
    for follower in [
        "ALTER TABLE a ADD CHECK (n >= 0)",
        "CREATE TABLE daily AS SELECT sum(n) FROM a",
        "INSERT INTO b SELECT 2, sum(n) FROM a",
        "INSERT INTO b SELECT 2, (SELECT sum(n) FROM low) + (SELECT sum(n) FROM high)",
    ] {
        let node = shop();
        let setup = "DROP TABLE a; CREATE TABLE a (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF a FOR VALUES FROM (0) TO (20); CREATE TABLE high PARTITION OF a DEFAULT;
            INSERT INTO a SELECT generate_series(1, 40), 0";
        ask(&node, setup);
        let idle = open(&node, "UPDATE a SET n = 5 WHERE id = 40");
        let mut waiting = submit(&node, follower);
        assert!(node.wait_at_most(4 * A_WHILE, &mut waiting).is_none(), "{follower}");
        assert!(payments_pass(&node, 40), "{follower}");
        drop(idle);
        assert_eq!(reply(node.wait(waiting)).error, None);
    }
}

#[test]
fn a_commit_that_waits_for_an_idle_row_in_a_new_partition_holds_up_no_other() {
    let node = TestNode::splitting(2, 2, 20_000);
    let setup =
        "CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE filler (id int, pad text);
        INSERT INTO a SELECT generate_series(1, 40), 0";
    ask(&node, setup);
    let change = open(&node, "ALTER TABLE a ADD note text");
    ask(&node, "INSERT INTO filler SELECT generate_series(1, 60), repeat('x', 1000)");
    while ask(&node, "SELECT count(*) FROM shardline_partitions") != "4" {
        node.idle(Duration::from_secs(1));
    }
    let row = ask(&node, "SELECT min(id) FROM a WHERE shardline_share(id, 4) = 3");
    let idle = open(&node, &format!("UPDATE a SET n = 5 WHERE id = {row}"));
    let mut commit = pin!(change.commit());
    assert!(node.wait_at_most(Duration::from_secs(3), &mut commit).is_none());
    assert!(payments_pass(&node, row.parse().unwrap()));
    drop(idle);
    node.wait(commit).unwrap();
}

#[test]
fn a_change_that_waits_for_an_idle_reader_or_parent_holds_up_no_other_row() {
    for (idle, change) in [
        ("SELECT FROM a WHERE id = 40 FOR SHARE", "ALTER TABLE a ALTER n SET NOT NULL"),
        ("SELECT FROM a WHERE id = 40 FOR SHARE", "CREATE INDEX ON a (n)"),
        ("DELETE FROM b WHERE id = 0", "ALTER TABLE a ADD FOREIGN KEY (m) REFERENCES b"),
    ] {
        let node = shop();
        ask(&node, "ALTER TABLE a ADD m int DEFAULT 0; INSERT INTO b VALUES (0, 0)");
        ask(&node, "INSERT INTO a SELECT generate_series(3, 40), 0");
        let idle = open(&node, idle);
        let mut waiting = submit(&node, change);
        assert!(node.wait_at_most(4 * A_WHILE, &mut waiting).is_none());
        assert!(payments_pass(&node, 40), "{change}");
        drop(idle);
        assert_eq!(reply(node.wait(waiting)).error, None);
    }
}

/// The longest that a payment takes beside a bulk write.
fn longest_payment_beside(node: &TestNode, bulk: &str) -> Duration {
    let (mut write, mut longest) = (submit(node, bulk), Duration::ZERO);
    let mut pay = |id| {
        let began = node.now.get();
        ask(node, &format!("UPDATE a SET n = n + 1 WHERE id = {}", 1 + id % 2));
        longest = longest.max(node.now.get() - began);
    };
    let mut turns = 0..;
    while node.wait_at_most(ROUND_TRIP / 10, &mut write).is_none() {
        pay(turns.next().unwrap());
    }
    turns.take(100).for_each(pay);
    longest
}

#[test]
fn a_bulk_write_that_comes_with_a_change_of_schema_holds_up_no_payment() {
    let node = TestNode::with_peers(2, 2);
    ask(&node, "CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 0), (2, 0)");
    let bulk = "CREATE TABLE c AS SELECT id, repeat('x', 4000) FROM generate_series(1, 8000) id";
    let longest = longest_payment_beside(&node, bulk);
    assert!(longest < 12 * ROUND_TRIP, "{longest:?}");
    assert_eq!(ask(&node, "SELECT count(*) FROM c"), "8000");
}

#[test]
fn a_bulk_write_does_not_hold_the_table_that_it_has_altered_while_it_commits() {
    let node = TestNode::with_peers(2, 2);
    ask(&node, "CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 0), (2, 0)");
    let bulk = "ALTER TABLE a ADD note text;
        CREATE TABLE c AS SELECT id, repeat('x', 4000) FROM generate_series(1, 8000) id";
    let longest = longest_payment_beside(&node, bulk);
    assert!(longest < 16 * ROUND_TRIP, "{longest:?}");
    assert_eq!(ask(&node, "SELECT count(*) FROM c"), "8000");
}

/// Each change is in doubt for a round trip or two, and a block's step is run once more for it.
#[test]
fn frequent_changes_of_other_objects_cost_a_payment_only_a_few_round_trips() {
    let node = &TestNode::with_peers(16, 4);
    ask(node, "CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE other (id int)");
    ask(node, "INSERT INTO a SELECT generate_series(0, 7), 0; CREATE ROLE clerk");
    let longest = &Cell::new(Duration::ZERO);
    let payer = async |number: u32| loop {
        let began = node.now.get();
        let pay = |id| format!("UPDATE a SET n = n + 1 WHERE id = {id}");
        let writes = [pay(2 * number), pay(2 * number + 1)];
        if number < 2 {
            assert_eq!(reply(submit(node, &writes.join(";")).await).error, None);
        } else {
            let mut block = node.node.client().begin(None);
            for write in writes {
                assert_eq!(node.step(&mut block, &write).await.error, None);
            }
            block.commit().await.unwrap();
        }
        longest.update(|it| it.max(node.now.get() - began));
    };
    let mut payers = pin!(join_all((0..4).map(payer)));
    node.wait_at_most(100 * ROUND_TRIP, &mut payers);
    let alone = longest.take();
    for change in [
        "CREATE TABLE new (id int PRIMARY KEY)",
        "ALTER TABLE other ADD extra int",
        "CREATE OR REPLACE FUNCTION unused() RETURNS int RETURN 1",
        "GRANT SELECT ON other TO clerk",
        "REVOKE SELECT ON other FROM clerk",
        "ALTER TABLE other DROP extra",
        "DROP TABLE new",
    ]
    .repeat(3)
    {
        let Either::Left((changed, _)) = node.wait(select(submit(node, change), &mut payers))
        else {
            unreachable!()
        };
        assert_eq!(reply(changed).error, None);
        node.wait_at_most(10 * ROUND_TRIP, &mut payers);
    }
    assert!(longest.get() < alone + 7 * ROUND_TRIP, "{:?}, and {alone:?} alone", longest.get());
}

/// A client hears of its commit before the slices have been applied.
#[test]
fn reads_that_lock_no_row_see_a_bulk_write_that_has_committed() {
    for read in [
        "SELECT pg_relation_size('c')",
        "SELECT max(id) FROM (SELECT id FROM c ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED) c",
    ] {
        let node = TestNode::with_peers(2, 2);
        let bulk = "CREATE TABLE c (id int PRIMARY KEY, pad text);
            INSERT INTO c SELECT id, repeat('x', 4000) FROM generate_series(1, 8000) id";
        ask(&node, bulk);
        let at_once = ask(&node, read);
        assert_eq!(ask(&node, "SELECT count(*) FROM c"), "8000");
        assert_eq!(at_once, ask(&node, read), "{read}");
    }
}

#[test]
fn a_bulk_write_that_has_committed_holds_no_row_against_those_who_will_not_wait() {
    let node = TestNode::with_peers(2, 2);
    let bulk = "CREATE TABLE c (id int PRIMARY KEY, due int, pad text); CREATE INDEX ON c (due);
        INSERT INTO c SELECT id, id FROM generate_series(1, 4000) id";
    ask(&node, bulk);
    let answers = [
        "SELECT id FROM c WHERE id = 4000 FOR UPDATE NOWAIT",
        "SELECT id FROM c WHERE due = 4000 FOR UPDATE SKIP LOCKED",
    ]
    .map(|read| {
        ask(&node, "UPDATE c SET pad = repeat('x', 8000)");
        ask(&node, read)
    });
    assert_eq!(answers, ["4000", "4000"]);
}

/// How long a statement takes beside eight clients, each of which keeps a row of `table` for 0.1 to
/// 0.4 s, again and again. Only a change of the schema may abort one, and only one that began after it.
fn time_among_blocks(node: &TestNode, table: &str, statement: &str) -> Duration {
    let (is_done, has_begun) = (&Cell::new(false), &Cell::new(false));
    let is_change =
        ["ALTER", "TRUNCATE", "CREATE INDEX"].iter().any(|it| statement.starts_with(it));
    let session = async |id: u64| {
        let mut dice = fastrand::Rng::with_seed(id);
        while !is_done.get() {
            let mut block = node.node.client().begin(None);
            let may_be_evicted = is_change && has_begun.get();
            let write = format!("UPDATE {table} SET n = n * 1 + 1 WHERE id = {id} RETURNING n");
            assert_eq!(node.step(&mut block, &write).await.error, None, "{statement}");
            let until = node.now.get() + Duration::from_millis(dice.u64(100..400));
            poll_fn(|_| if node.now.get() < until { Poll::Pending } else { Poll::Ready(()) }).await;
            match block.commit().await {
                Err(Failure::Aborted(Abort::StaleCatalog)) if may_be_evicted => {}
                ended => assert_eq!(ended, Ok(()), "{statement}"),
            }
        }
    };
    let mut sessions = pin!(join_all((1..=8).map(session)));
    assert!(node.wait_at_most(Duration::from_millis(500), &mut sessions).is_none());
    has_begun.set(true);
    let began = node.now.get();
    let ended =
        node.wait_at_most(Duration::from_secs(30), select(submit(node, statement), sessions));
    let Some(Either::Left((answer, sessions))) = ended else { panic!("{statement} starves") };
    let took = node.now.get() - began;
    assert_eq!(reply(answer).error, None, "{statement}");
    is_done.set(true);
    node.wait(sessions);
    took
}

#[test]
fn a_statement_that_needs_a_whole_table_waits_for_only_a_few_blocks_in_turn() {
    let setup = "CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (id int PRIMARY KEY, n int);
        INSERT INTO a SELECT generate_series(1, 8), 0;
        CREATE TABLE p (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (1) TO (3); CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (3) TO (5);
        CREATE TABLE p3 PARTITION OF p FOR VALUES FROM (5) TO (7); CREATE TABLE p4 PARTITION OF p DEFAULT;
        INSERT INTO p SELECT generate_series(1, 8), 0";
    let slow = [
        ("a", "UPDATE a SET n = n * 1 + 1", 4),
        ("a", "INSERT INTO b SELECT 2, sum(n) FROM a", 4),
        ("a", "TRUNCATE a", 4),
        ("a", "ALTER TABLE a ADD note text", 4),
        ("a", "CREATE INDEX ON a (n)", 5),
        ("p", "UPDATE p SET n = n * 1 + 1", 4),
        ("p", "INSERT INTO b SELECT 2, sum(n) FROM p", 4),
    ]
    .into_iter()
    .filter_map(|(table, statement, seconds)| {
        let node = TestNode::with_peers_at(3 * ROUND_TRIP, 8, 2);
        ask(&node, setup);
        let took = time_among_blocks(&node, table, statement);
        (took > Duration::from_secs(seconds)).then_some((statement, took))
    });
    assert_eq!(Vec::from_iter(slow), []);
}
