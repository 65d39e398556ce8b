//! Transactions that take an advisory lock after they have locked rows, which its holder then needs.

use std::thread::{scope, spawn};

use crate::harness::{Cluster, eventually};
use crate::sessions::{ask, wait_in};

const ADD: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
const LOCK: &str = "SELECT pg_advisory_xact_lock(7)";
const SUM: &str = "SELECT sum(balance) FROM accounts";

fn start() -> Cluster {
    let cluster = Cluster::start_with(2, &["--partitions", "4"]);
    let setup = "CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO accounts VALUES (1, 0)";
    cluster.connect(0).batch_execute(setup).unwrap();
    cluster
}

#[test]
fn messages_that_are_in_their_locks_holders_way_wait_for_it_without_their_rows() {
    let cluster = start();
    let [mut holder, mut observer] = [0, 1].map(|node| cluster.connect(node));
    for (write, lock, total) in [
        (ADD, LOCK, "8"),
        ("INSERT INTO accounts VALUES (pg_backend_pid(), 1)", LOCK, "16"),
        (ADD, "DO 'BEGIN LOCK TABLE accounts IN SHARE ROW EXCLUSIVE MODE; END'", "24"),
    ] {
        assert_eq!(ask(&mut holder, &format!("BEGIN; SET statement_timeout = '30s'; {lock}")), "");
        scope(|scope| {
            let waiters = Vec::from_iter((0..8).map(|it| {
                let mut client = cluster.connect(it % 2);
                ask(&mut client, "SET deadlock_timeout = '1h'; SET statement_timeout = '60s'");
                scope.spawn(move || client.batch_execute(&format!("{write}; {lock}; {SUM}")))
            }));
            let queued = "SELECT count(*) FROM pg_locks WHERE NOT granted";
            eventually("all wait", || ask(&mut observer, queued) == "8");
            holder.batch_execute(&format!("{SUM}; {ADD}; ROLLBACK")).unwrap();
            waiters.into_iter().for_each(|it| it.join().unwrap().unwrap());
        });
        assert_eq!(ask(&mut observer, SUM), total);
    }
}

#[test]
fn a_message_that_has_given_up_its_rows_does_not_lock_them_again_until_its_turn() {
    let cluster = start();
    let [mut holder, waiter, mut observer] = [0, 1, 1].map(|node| cluster.connect(node));
    let setup = "CREATE TABLE seen (id int PRIMARY KEY)";
    holder.batch_execute(setup).unwrap();
    holder.batch_execute("SELECT pg_advisory_lock(7)").unwrap();
    let sql = "INSERT INTO seen VALUES (1); SELECT pg_advisory_xact_lock(7)";
    let waiter = wait_in(waiter, sql, "advisory", &mut observer);
    holder.batch_execute("BEGIN; INSERT INTO seen VALUES (1); ROLLBACK").unwrap();
    let queued = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
    eventually("it waits again", || ask(&mut observer, queued) == "1");
    let insert = "BEGIN; SET LOCAL lock_timeout = '5s'; INSERT INTO seen VALUES (1)";
    assert_eq!(ask(&mut observer, insert), "");
    observer.batch_execute("ROLLBACK").unwrap();
    holder.batch_execute("SELECT pg_advisory_unlock(7)").unwrap();
    let (_session, answer) = waiter();
    assert_eq!(answer, "");
    assert_eq!(ask(&mut observer, "SELECT count(*) FROM seen"), "1");
    assert_eq!(ask(&mut observer, "SELECT count(*) FROM pg_locks"), "0");
}

#[test]
fn blocks_that_deadlock_over_a_row_that_both_have_added_to_then_queue_for_it() {
    let cluster = start();
    let [mut holder, mut victim, mut observer] = [0, 1, 1].map(|node| cluster.connect(node));
    for client in [&mut holder, &mut victim] {
        client.batch_execute(&format!("BEGIN; {ADD}")).unwrap();
    }
    holder.batch_execute(LOCK).unwrap();
    let victim = wait_in(victim, LOCK, "advisory", &mut observer);
    assert_eq!(ask(&mut holder, SUM), "1");
    let (mut victim, answer) = victim();
    assert_eq!(answer, "40P01");
    holder.batch_execute(&format!("COMMIT; BEGIN; {ADD}")).unwrap();
    victim.batch_execute("ROLLBACK; SET lock_timeout = 100").unwrap();
    assert_eq!(ask(&mut victim, ADD), "55P03");
}

#[test]
fn limits_and_a_cancel_end_a_wait_whose_holder_keeps_writing_the_waiters_row() {
    const WRITE: &str = "UPDATE accounts SET balance = 5 WHERE id = 1";
    let cluster = start();
    let [mut holder, mut waiter, mut observer] = [0, 1, 1].map(|node| cluster.connect(node));
    let setup = "CREATE FUNCTION try_thrice() RETURNS void SET lock_timeout = '500ms' AS 'BEGIN
        FOR i IN 1..3 LOOP BEGIN PERFORM pg_advisory_xact_lock(7);
        EXCEPTION WHEN lock_not_available THEN NULL; END; END LOOP; END' LANGUAGE plpgsql";
    holder.batch_execute(setup).unwrap();
    holder.batch_execute("SELECT pg_advisory_lock(7)").unwrap();
    for (limit, lock, expected) in [
        ("SET lock_timeout = '500ms'", LOCK, "55P03"),
        ("RESET lock_timeout", "SELECT try_thrice()", ""),
        ("SET statement_timeout = '500ms'", LOCK, "57014"),
    ] {
        waiter.batch_execute(limit).unwrap();
        let sql = format!("{WRITE}; {lock}");
        let thread = spawn(move || (ask(&mut waiter, &sql), waiter));
        eventually("the limit ends the wait", || {
            holder.batch_execute(WRITE).unwrap();
            thread.is_finished()
        });
        let answer;
        (answer, waiter) = thread.join().unwrap();
        assert_eq!(answer, expected, "{limit}: {lock}");
    }

    // The limits that earlier messages have used up do not shorten this one's.
    waiter.batch_execute("RESET statement_timeout").unwrap();
    let pid = ask(&mut waiter, "SET lock_timeout = '1h'; SELECT pg_backend_pid()");
    let sql = "UPDATE accounts SET balance = 6 WHERE id = 1; SELECT pg_advisory_xact_lock(7)";
    let waiter = wait_in(waiter, sql, "advisory", &mut observer);
    holder.batch_execute(WRITE).unwrap();
    let queued = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
    eventually("it waits again", || ask(&mut observer, queued) == "1");
    ask(&mut observer, &format!("SELECT pg_cancel_backend({pid})"));
    let (mut waiter, answer) = waiter();
    assert_eq!(answer, "57014");
    assert_eq!(ask(&mut waiter, &format!("SELECT pg_try_advisory_lock(7), ({SUM})")), "f|5");
}
