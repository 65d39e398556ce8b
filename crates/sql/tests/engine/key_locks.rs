//! A foreign key's check and `FOR KEY SHARE` lock only the key, as in PostgreSQL.

use shardline_transaction::Interactive;

use crate::node::{ROUND_TRIP, TestNode};
use crate::render;

const CHECKS: [&str; 8] = [
    "INSERT INTO entries VALUES (1, 1)",
    "INSERT INTO entries VALUES (1, 1), (2, 1)",
    "INSERT INTO days VALUES (1, 1)",
    "SELECT open_day(1)",
    "UPDATE entries SET wallet = 1 WHERE id = 0",
    "SELECT id FROM wallets WHERE id = 1 FOR KEY SHARE",
    "SELECT 1 FROM wallets WHERE id IN (1, 2) FOR KEY SHARE NOWAIT",
    "SELECT 1 FROM wallets WHERE phone = 'a' FOR KEY SHARE",
];

const UPDATES: [&str; 13] = [
    "UPDATE wallets SET balance = balance + 5 WHERE id = 1",
    "UPDATE wallets SET balance = balance + 5, at = now() WHERE id = 1",
    "UPDATE wallets SET city = 8 WHERE id = 1",
    "UPDATE wallets SET at = now() WHERE phone = 'a'",
    "UPDATE wallets SET at = now() WHERE city = 7",
    "UPDATE wallets SET at = now()",
    "UPDATE wallets SET at = now() FROM (VALUES (1)) v (n) WHERE id = n",
    "INSERT INTO wallets VALUES (1) ON CONFLICT (id) DO UPDATE SET at = now()",
    "INSERT INTO wallets VALUES (1) ON CONFLICT (id) DO NOTHING",
    "MERGE INTO wallets USING (VALUES (1)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET at = now()",
    "SELECT * FROM wallets WHERE id = 1 FOR NO KEY UPDATE",
    "SELECT * FROM wallets WHERE id = 1; UPDATE wallets SET balance = balance + 5 WHERE id = 1",
    "SELECT double(1)",
];

const REMOVALS: [&str; 5] = [
    "DELETE FROM wallets WHERE id = 1",
    "DELETE FROM wallets",
    "UPDATE wallets SET id = 9 WHERE id = 1",
    "UPDATE wallets SET at = now() WHERE id = 1; DELETE FROM wallets WHERE id = 1",
    "SELECT FROM wallets WHERE id = 1 FOR UPDATE",
];

fn wallets() -> TestNode {
    let node = TestNode::start(8);
    let setup = "
        CREATE TABLE wallets (id int PRIMARY KEY, balance int, at timestamptz, city int, phone text UNIQUE);
        CREATE INDEX ON wallets (city);
        CREATE TABLE entries (id int PRIMARY KEY, wallet int REFERENCES wallets);
        CREATE TABLE days (wallet int REFERENCES wallets, day int, PRIMARY KEY (wallet, day));
        CREATE TABLE calls (id int PRIMARY KEY, phone text REFERENCES wallets (phone));
        INSERT INTO wallets VALUES (1, 100, NULL, 7, 'a');
        INSERT INTO entries VALUES (0, NULL);
        CREATE FUNCTION open_day(w int) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO days VALUES (w, 2); END $$;
        CREATE FUNCTION double(w int) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE v int;
        BEGIN
            SELECT balance INTO v FROM wallets WHERE id = w;
            UPDATE wallets SET balance = 2 * v WHERE id = w;
        END $$";
    assert_eq!(node.run(setup).error, None);
    node
}

fn open(node: &TestNode, text: &str) -> Interactive {
    let mut block = node.node.client().begin(None);
    assert_eq!(node.wait(node.step(&mut block, text)).error, None, "{text}");
    block
}

/// Whether `second` waits, or would have to, for an open transaction that has run `first`.
fn conflicts(node: &TestNode, first: &str, second: &str) -> bool {
    node.idle(10 * ROUND_TRIP);
    let (_holder, mut other) = (open(node, first), node.node.client().begin(None));
    node.wait_at_most(10 * ROUND_TRIP, node.step(&mut other, second))
        .is_none_or(|it| it.error.inspect(|it| assert_eq!(it.code.as_str(), "55P03")).is_some())
}

#[test]
fn a_check_conflicts_with_what_removes_its_key_and_with_no_other_write() {
    for check in CHECKS {
        let node = &wallets();
        for (writes, expected) in [(&UPDATES[..], false), (&REMOVALS, true)] {
            for write in writes {
                assert_eq!(conflicts(node, check, write), expected, "{check}, then {write}");
                assert_eq!(conflicts(node, write, check), expected, "{write}, then {check}");
            }
        }
    }
}

#[test]
fn whole_transactions_pass_an_open_check_or_an_open_update() {
    let passes = |node: &TestNode, text| {
        let request = node.submit(&node.script(text).unwrap());
        assert!(matches!(node.wait_at_most(10 * ROUND_TRIP, request), Some(Ok(_))), "{text}");
    };
    let node = &wallets();
    let _child = open(node, CHECKS[0]);
    UPDATES.into_iter().for_each(|update| passes(node, update));
    for check in CHECKS {
        let node = &wallets();
        let _updater = open(node, UPDATES[1]);
        passes(node, check);
    }
}

#[test]
fn a_unique_key_that_is_referred_to_is_a_key_too() {
    let (node, change) = (&wallets(), "UPDATE wallets SET phone = 'b' WHERE id = 1");
    for check in ["INSERT INTO calls VALUES (1, 'a')", CHECKS[5]] {
        assert!(conflicts(node, check, change) && conflicts(node, change, check), "{check}");
        assert!(!conflicts(node, check, UPDATES[1]), "{check}");
    }
}

/// Or the read would not be serializable.
#[test]
fn for_key_share_keeps_the_values_that_it_has_read() {
    let node = &wallets();
    for read in
        ["SELECT at FROM wallets WHERE id = 1", "SELECT FROM wallets WHERE id = 1 AND at IS NULL"]
    {
        let read = &format!("{read} FOR KEY SHARE");
        assert!(conflicts(node, read, UPDATES[1]) && conflicts(node, UPDATES[1], read), "{read}");
    }
}

/// Often enough for a check to learn an exclusive lock, if it took an update for an upgrade.
#[test]
fn two_that_insert_an_entry_and_then_update_its_wallet_do_not_deadlock() {
    let node = &wallets();
    for round in 1..=10 {
        let insert = |id: i32| open(node, &format!("INSERT INTO entries VALUES ({id}, 1)"));
        let finish = async |mut block| {
            assert_eq!(node.step(&mut block, UPDATES[1]).await.error, None);
            block.commit().await.unwrap();
        };
        node.wait(futures::future::join(finish(insert(round)), finish(insert(100 + round))));
    }
    assert_eq!(render(&node.run("SELECT balance FROM wallets")), "200\n");
}
