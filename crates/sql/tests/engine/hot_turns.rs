//! Payments that add to a hot row and then take a serial id, beside others who only add to it.

use std::time::Duration;

use crate::catalog_changes::{ask, open};
use crate::clients::Clients;
use crate::node::TestNode;

const SPAN: Duration = Duration::from_millis(200);
const ENTER: &str = "INSERT INTO entries DEFAULT VALUES";

fn add(id: &str, amount: i32) -> String {
    format!("UPDATE accounts SET balance = balance + {amount} WHERE id = {id}")
}

/// The function `pay` has this body, in which `me` is a quiet account.
fn ledger(body: &str) -> TestNode {
    let node = TestNode::with_peers(32, 3);
    ask(
        &node,
        &format!(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0), currency int);
             CREATE TABLE entries (id bigserial PRIMARY KEY);
             CREATE TABLE lines (account int REFERENCES accounts, id bigserial, PRIMARY KEY (account, id));
             INSERT INTO accounts SELECT generate_series(1, 1100), 1000000, 1;
             CREATE FUNCTION pay(n bigint) RETURNS void LANGUAGE plpgsql AS $$
             DECLARE me int := 100 + n % 1000; BEGIN {body}; END $$"
        ),
    );
    node
}

/// Commits a round trip: by themselves, and then beside a block that has added to the first two accounts.
fn rates(body: &str) -> (f64, f64) {
    let node = ledger(body);
    let mut clients = Clients::new(&node, 128, &|number| format!("SELECT pay({number})"));
    let alone = clients.commits_a_round_trip(SPAN);
    let mut block = node.node.client().begin(None);
    for id in ["1", "2"] {
        let added = clients.until(10 * SPAN, node.step(&mut block, &add(id, 1)));
        assert_eq!(added.expect("the block starved").error, None);
    }
    let beside = clients.commits_a_round_trip(SPAN);
    assert_eq!(clients.failures, 0, "{body}");
    (alone, beside)
}

#[test]
fn an_open_block_that_has_only_added_slows_no_payment() {
    let (credit, debit) = (add("1", 1), add("me", -1));
    let [from, to] = [add("(1 + n % 2)::int", -1), add("(2 - n % 2)::int", 1)];
    for body in [
        format!("{credit}; {ENTER}"),
        format!("{debit}; {credit}; {ENTER}"),
        format!("{credit}; {ENTER}; {debit}"),
        format!("{credit}; INSERT INTO lines VALUES (1)"),
        format!("PERFORM currency FROM accounts WHERE id = 1; {credit}; {ENTER}"),
        format!("{credit}; IF n % 2 = 0 THEN {ENTER}; END IF"),
        format!("{from}; {to}; {ENTER}; {ENTER}"),
        format!("{}; {ENTER}; {}; {ENTER}", add("1", -1), add("2", 1)),
        format!("{from}; {ENTER}; {to}; {ENTER}"),
    ] {
        let (alone, beside) = rates(&body);
        assert!(alone > 3.0 && beside > 0.7 * alone, "{alone}, then {beside} for {body}");
    }
}

/// They have to wait for such a block, as in PostgreSQL.
#[test]
fn payments_that_go_on_to_read_their_account_commit_in_groups() {
    let credit = add("1", 1);
    for then in [
        "PERFORM balance FROM accounts WHERE id = 1",
        "PERFORM max(id) FROM lines WHERE account = 1",
    ] {
        let body = format!("{credit}; INSERT INTO lines VALUES (1); {then}");
        let (alone, _) = rates(&body);
        assert!(alone > 3.0, "{alone} for {body}");
    }
}

#[test]
fn a_group_draws_for_both_sides_of_its_postings_in_one_trip() {
    let node = ledger(&format!("{}; {}; {ENTER}; {ENTER}", add("me", -1), add("1", 1)));
    let mut clients = Clients::new(&node, 128, &|number| format!("SELECT pay({number})"));
    let rate = clients.commits_a_round_trip(SPAN);
    let [groups, trips] = ["group", "drawn_for_group"].map(|it| node.count(it));
    assert!(groups > 10 && 2 * trips < 3 * groups, "{trips} trips for {groups} groups, at {rate}");
}

/// It could roll back, so none may count on what it has added; or commit, so none may spend what it has taken.
#[test]
fn a_group_keeps_within_the_bounds_that_an_open_block_leaves() {
    for (amount, commits) in [(-999_000, true), (5000, false)] {
        let node = ledger(&format!("{}; {ENTER}", add("1", if commits { -1 } else { -1000 })));
        let block = open(&node, &add("1", amount));
        let mut clients = Clients::new(&node, 128, &|number| format!("SELECT pay({number})"));
        clients.until(5 * SPAN, std::future::pending::<()>());
        assert!(clients.commits > 800 && clients.commits <= 1000, "{}", clients.commits);
        assert!(clients.failures == 0 && node.count("commit_in_group") > 500);
        match commits {
            true => clients.until(SPAN, block.commit()).unwrap().unwrap(),
            false => drop(block),
        }
        clients.until(10 * SPAN, std::future::pending::<()>());
        assert!(clients.commits == 1000 && clients.failures > 0, "{}", clients.commits);
    }
}
