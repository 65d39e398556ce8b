//! Who waits for whom: statements of open transactions, interleaved by hand.

use std::time::Duration;

use shardline_transaction::{Abort, Failure, Interactive};

use crate::node::{TestNode, reply};

/// Longer than any statement here takes, in the node's own time, unless it waits for a lock.
const A_WHILE: Duration = Duration::from_millis(3);

fn pools() -> TestNode {
    let node = TestNode::start(8);
    let setup = "
        CREATE TABLE pools (id int PRIMARY KEY, balance int CHECK (balance >= floor), floor int, fee int,
                            name text UNIQUE);
        CREATE TABLE entries (id int PRIMARY KEY, pool int REFERENCES pools, amount int);
        CREATE TABLE tallies (id int PRIMARY KEY, n int);
        INSERT INTO tallies VALUES (1, 0);
        INSERT INTO pools VALUES (1, 100, 0, 3, 'main');
        CREATE FUNCTION charge_fee(entry int) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE v int;
        BEGIN
            SELECT fee INTO v FROM pools WHERE id = 1;
            INSERT INTO entries VALUES (entry, NULL, v);
        END $$;
        CREATE FUNCTION double_if_over(least_balance int) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE v int;
        BEGIN
            SELECT balance INTO v FROM pools WHERE id = 1;
            IF v > least_balance THEN UPDATE pools SET balance = 2 * v WHERE id = 1; END IF;
        END $$";
    assert_eq!(node.run(setup).error, None);
    node
}

/// Whether `second` has to wait for a transaction that has run `first` and is still open.
fn waits(first: &str, second: &str) -> bool {
    let node = pools();
    let [mut elder, mut holder]: [Interactive; 2] =
        [(); 2].map(|()| node.node.client().begin(None));
    assert_eq!(node.wait(node.step(&mut holder, first)).error, None);
    match node.wait_at_most(A_WHILE, node.step(&mut elder, second)) {
        Some(reply) => reply.error.is_some_and(|error| panic!("{second}: {error:?}")),
        None => true,
    }
}

const CREDIT: &str = "UPDATE pools SET balance = balance + 5 WHERE id = 1";
const DEBIT: &str = "UPDATE pools SET balance = balance - 60 WHERE id = 1";

#[test]
fn additions_go_side_by_side() {
    assert!(!waits(CREDIT, CREDIT));
    assert!(!waits(CREDIT, DEBIT));
    assert!(!waits(
        DEBIT,
        "UPDATE pools SET balance = balance - 40 WHERE id = 1 AND balance >= 40"
    ));
}

#[test]
fn additions_are_recognized_however_they_are_written() {
    let additions = [
        "UPDATE pools SET balance = 9 + balance - fee WHERE id = 1",
        "UPDATE pools SET balance = coalesce(balance, 0) + 1 WHERE id IN (1, 2)",
        "UPDATE pools SET balance = balance + 1 WHERE name = 'main'",
        "INSERT INTO tallies VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = tallies.n + excluded.n",
    ];
    additions.into_iter().for_each(|addition| assert!(!waits(addition, addition), "{addition}"));
}

#[test]
fn an_addition_waits_if_its_fate_depends_on_another() {
    assert!(waits(DEBIT, DEBIT));
    assert!(waits(DEBIT, "UPDATE pools SET balance = balance + 1 WHERE id = 1 AND balance > 50"));
    assert!(waits("UPDATE pools SET balance = balance + 1 WHERE id = 1 AND balance > 50", DEBIT));
    assert!(waits(DEBIT, "UPDATE pools SET floor = floor + 50 WHERE id = 1"));
}

#[test]
fn whoever_reads_a_counter_waits_for_its_additions() {
    assert!(waits(CREDIT, "SELECT balance FROM pools WHERE id = 1"));
    assert!(waits(CREDIT, &format!("{CREDIT} RETURNING balance")));
    assert!(waits(CREDIT, "UPDATE pools SET fee = fee + balance WHERE id = 1"));
    assert!(waits(
        &format!("{CREDIT} RETURNING fee"),
        "UPDATE pools SET fee = fee + 1 WHERE id = 1"
    ));
}

#[test]
fn a_function_reads_steady_columns_beside_additions() {
    assert!(!waits(CREDIT, "SELECT charge_fee(1)"));
    let reader = format!("{CREDIT}; SELECT charge_fee(1)");
    assert!(!waits(&reader, CREDIT));
    assert!(waits(&reader, "UPDATE pools SET fee = fee + 1 WHERE id = 1"));
}

#[test]
fn an_open_transaction_reads_other_columns_beside_additions_and_beside_readers() {
    let whole = "SELECT * FROM pools WHERE id = 1";
    for read in
        ["SELECT fee, name FROM pools WHERE id = 1", "SELECT name FROM pools WHERE name = 'main'"]
    {
        for other in [CREDIT, whole, "SELECT sum(balance) FROM pools"] {
            assert!(!waits(read, other) && !waits(other, read), "{read} and {other}");
        }
        let both = format!("{CREDIT}; {read}; {CREDIT}");
        assert!(!waits(&both, &both));
        assert!(waits(read, "UPDATE pools SET name = 'other' WHERE id = 1"));
        assert!(waits(&format!("{read} FOR SHARE"), CREDIT));
    }
    assert!(waits(
        "SELECT fee FROM pools WHERE id = 1",
        "UPDATE pools SET fee = fee + 1 WHERE id = 1"
    ));
    assert!(waits(whole, CREDIT));
}

#[test]
fn a_read_locks_exclusively_for_as_long_as_a_write_usually_follows() {
    for read in ["id = 1", "name = 'main'"].map(|it| format!("SELECT fee FROM pools WHERE {it}")) {
        let node = pools();
        assert_eq!(node.run("CREATE ROLE auditor; GRANT SELECT ON pools TO auditor").error, None);
        let open = |text: &str| {
            let mut block = node.node.client().begin(None);
            assert_eq!(node.wait(node.step(&mut block, text)).error, None);
            block
        };
        let is_exclusive = |text: &str| {
            let (_first, mut second) = (open(text), node.node.client().begin(None));
            node.wait_at_most(A_WHILE, node.step(&mut second, "SELECT * FROM pools")).is_none()
        };
        assert!(!is_exclusive(&read));
        for _ in 0..10 {
            node.wait(node.step(&mut open(&read), "UPDATE pools SET fee = 4 WHERE id = 1"));
        }
        assert!(is_exclusive(&read));
        assert!(!is_exclusive(&format!("SELECT set_config('role', 'auditor', true); {read}")));
        (0..10).for_each(|_| drop(open(&read)));
        assert!(!is_exclusive(&read));
    }
}

#[test]
fn a_foreign_key_holds_up_only_the_removal_of_its_parent() {
    let child = format!("{CREDIT}; INSERT INTO entries VALUES (1, 1, 5)");
    assert!(!waits(&child, &format!("{CREDIT}; INSERT INTO entries VALUES (2, 1, 5)")));
    assert!(!waits("INSERT INTO entries VALUES (1, 1, 5)", CREDIT));
    assert!(!waits("INSERT INTO entries VALUES (1, 1, 5)", "SELECT * FROM pools"));
    assert!(waits("INSERT INTO entries VALUES (1, 1, 5)", "DELETE FROM pools WHERE id = 1"));
}

#[test]
fn a_function_locks_at_once_the_row_that_it_may_write() {
    assert!(waits("SELECT double_if_over(1000)", "SELECT balance FROM pools WHERE id = 1"));
}

#[test]
fn a_read_locks_the_keys_that_it_names_and_no_others() {
    let insert = "INSERT INTO entries VALUES (7, NULL, 0)";
    assert!(waits("SELECT FROM entries WHERE id = 7", insert));
    assert!(waits("SELECT FROM entries WHERE id BETWEEN 5 AND 7", insert));
    assert!(waits("SELECT FROM entries WHERE amount = 1", insert));
    assert!(!waits("SELECT FROM entries WHERE id IN (6, 8)", insert));
    assert!(!waits("SELECT FROM entries WHERE id > 7", insert));
}

#[test]
fn a_reader_that_waits_for_open_transactions_does_not_stop_a_hot_row() {
    let node = pools();
    let open = || {
        let mut block = node.node.client().begin(None);
        assert_eq!(node.wait(node.step(&mut block, CREDIT)).error, None);
        block
    };
    let first = open();
    let mut read =
        node.submit(&node.script("SELECT balance FROM pools WHERE id = 1 FOR SHARE").unwrap());
    node.idle(20 * A_WHILE);
    let second = open();
    node.wait(first.commit()).unwrap();
    for _ in 0..200 {
        assert!(
            node.wait_at_most(30 * A_WHILE, node.submit(&node.script(CREDIT).unwrap())).is_some()
        );
        assert!(node.wait_at_most(A_WHILE, &mut read).is_none());
    }
    drop(second);
    assert_eq!(reply(node.wait(read)).outcomes[0].rows, [[1105.into()]]);
}

#[test]
fn a_plain_read_waits_for_no_open_transaction() {
    for write in [CREDIT, "UPDATE pools SET balance = 0 WHERE id = 1", "DELETE FROM pools"] {
        let node = pools();
        let read = |sql| node.wait_at_most(100 * A_WHILE, node.submit(&node.script(sql).unwrap()));
        let reads = ["SELECT balance FROM pools WHERE id = 1", "SELECT sum(balance) FROM pools"];
        let rows = || reads.map(|sql| reply(read(sql).expect("it waited")).outcomes.remove(0).rows);
        let (before, mut block) = (rows(), node.node.client().begin(None));
        assert_eq!(node.wait(node.step(&mut block, write)).error, None);
        assert_eq!(rows(), before);
        node.wait(block.commit()).unwrap();
        assert_ne!(rows(), before);
    }
}

#[test]
fn an_open_transaction_waits_until_it_is_in_a_deadlock() {
    let node = pools();
    let [mut older, mut younger] = [(); 2].map(|()| node.node.client().begin(None));
    let [pool, tally] =
        ["pools", "tallies"].map(|it| format!("SELECT FROM {it} WHERE id = 1 FOR UPDATE"));
    assert_eq!(node.wait(node.step(&mut older, &pool)).error, None);
    assert_eq!(node.wait(node.step(&mut younger, &tally)).error, None);
    let mut waiting = Box::pin(younger.step(node.script(&pool).unwrap().encode()));
    assert!(node.wait_at_most(Duration::from_secs(20), &mut waiting).is_none());
    let (victim, winner) = node.wait(futures::future::join(waiting, node.step(&mut older, &tally)));
    assert_eq!((victim, winner.error), (Err(Failure::Aborted(Abort::Deadlock)), None));
}

#[test]
fn the_probes_of_one_that_waits_everywhere_do_not_each_come_back_everywhere() {
    const PARTITIONS: u32 = 64;
    let node = TestNode::with_peers(PARTITIONS, 2);
    let setup = "CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (id int PRIMARY KEY);
        INSERT INTO a SELECT generate_series(1, 500), 0; INSERT INTO b VALUES (1)";
    assert_eq!(node.run(setup).error, None);
    let [mut older, mut younger] = [(); 2].map(|()| node.node.client().begin(None));
    let (all, one) = ("UPDATE a SET n = n + 1", "SELECT FROM b WHERE id = 1 FOR UPDATE");
    assert_eq!(node.wait(node.step(&mut older, one)).error, None);
    assert_eq!(node.wait(node.step(&mut younger, all)).error, None);
    let mut wide = Box::pin(node.step(&mut older, all));
    let mut narrow = Box::pin(younger.step(node.script(one).unwrap().encode()));
    assert!(node.wait_at_most(A_WHILE, &mut narrow).is_none());
    let (victim, winner) = node.wait(futures::future::join(narrow, &mut wide));
    assert_eq!((victim, winner.error), (Err(Failure::Aborted(Abort::Deadlock)), None));
    let returned = node.count("deadlock_probe_returned");
    assert!((1..=2 * u64::from(PARTITIONS)).contains(&returned), "{returned}");
}

#[test]
fn a_short_range_locks_its_keys_whether_they_exist_or_not() {
    let range = "SELECT sum(n) FROM tallies WHERE id BETWEEN 2 AND 5";
    assert!(waits(range, "INSERT INTO tallies VALUES (5, 0)"));
    assert!(!waits(range, "INSERT INTO tallies VALUES (6, 0)"));
    assert!(!waits("DELETE FROM tallies WHERE id = 1", range));
}

/// What becomes of a block's next statements, after a credit has had a second to get past its first.
/// `None` if the credit still waits.
fn after_idling(first: &str, next: &str) -> Option<Result<String, Failure>> {
    let node = pools();
    let mut block = node.node.client().begin(None);
    assert_eq!(node.wait(node.step(&mut block, first)).error, None);
    node.wait_at_most(Duration::from_secs(1), node.submit(&node.script(CREDIT).unwrap()))?.unwrap();
    let next = node.wait(block.step(node.script(next).unwrap().encode()));
    Some(next.map(|bytes| crate::render(&reply(Ok(bytes)))))
}

#[test]
fn an_idle_reader_goes_on_from_a_snapshot_unless_it_has_asked_for_locks() {
    const READ: &str = "SELECT balance FROM pools WHERE id = 1";
    for first in [READ, "SELECT sum(balance) FROM pools", "SELECT * FROM pools WHERE name = 'main'"]
    {
        assert_eq!(after_idling(first, READ), Some(Ok("100\n".into())), "{first}");
    }
    for next in [
        DEBIT,
        "SELECT * FROM tallies FOR UPDATE",
        "SELECT * FROM tallies FOR SHARE",
        "CREATE TABLE t ()",
    ] {
        let refused = Err(Failure::Aborted(Abort::WroteOnSnapshot));
        assert_eq!(after_idling(READ, next), Some(refused), "{next}");
    }
    for clause in ["UPDATE", "SHARE"] {
        for rows in ["id = 1", "name = 'main'", "fee = 3"] {
            let first = format!("SELECT balance FROM pools WHERE {rows} FOR {clause}");
            assert_eq!(after_idling(&first, READ), None, "{first}");
        }
    }
}
