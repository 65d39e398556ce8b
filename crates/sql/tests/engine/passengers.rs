//! Transactions that share a commit must not suffer much for each other's troubles.

use std::time::Duration;

use shardline_transaction::{Abort, Failure, Interactive, Request};

use crate::crowd::{Crowd, submit};
use crate::node::{ROUND_TRIP, TestNode, reply};
use crate::round_trips::{cluster, cluster_at};

const CLIENTS: usize = 256;
const SPAN: Duration = Duration::from_millis(200);
/// More than any wallet has.
const TOO_MUCH: u64 = 1_000_000_000;
/// Holds its wallet for a while, so that others can queue behind it.
const SLOW_PAYMENT: &str =
    "SELECT top_up(1, -1, 5); SELECT pg_sleep(0.01); SELECT pay(1, -2, 7, 5)";

/// From one busy wallet to any other.
fn transfer(number: u64, amount: u64) -> String {
    format!("SELECT transfer(1, {number}, {}, {amount})", 2 + number % 90)
}

#[test]
fn a_slow_transaction_is_not_starved_by_those_who_fail_behind_it() {
    let node = cluster();
    let mut crowd = Crowd::new(&node, 8, &|number| transfer(number, TOO_MUCH));
    let result = crowd.until(SPAN, submit(&node, SLOW_PAYMENT));
    assert_eq!(reply(result.expect("it starved")).error, None);
}

#[test]
fn commits_are_still_shared_after_a_change_of_the_catalog() {
    let node = cluster();
    let mut crowd = Crowd::new(&node, CLIENTS, &|number| transfer(number, 1));
    let before = crowd.commits_a_round_trip(SPAN);
    let change = crowd.until(10 * SPAN, submit(&node, "UPDATE fares SET amount = 160"));
    assert_eq!(reply(change.expect("it starved")).error, None);
    assert!(crowd.commits_a_round_trip(SPAN) > before / 2.0);
}

#[test]
fn commits_are_still_shared_when_many_fail_at_home() {
    let statement = |number: u64| transfer(number, if number % 3 == 1 { TOO_MUCH } else { 1 });
    let node = cluster();
    assert!(Crowd::new(&node, CLIENTS, &statement).commits_a_round_trip(SPAN) > 15.0);
    // Each was undone on the spot, and no party began again.
    let boarded = node.count("passenger carried") + node.count("passenger put down");
    assert!(node.count("abort to regroup") <= boarded + CLIENTS as u64);
}

#[test]
fn commits_are_still_shared_when_a_few_fail_elsewhere() {
    let statement = |number: u64| match number % 200 {
        0 => format!("SELECT transfer(1, {number}, -1, 1)"),
        _ => transfer(number, 1),
    };
    assert!(Crowd::new(&cluster(), CLIENTS, &statement).commits_a_round_trip(SPAN) > 4.0);
}

#[test]
fn a_party_is_not_broken_up_for_being_on_slow_machines() {
    let node = cluster_at(Duration::from_millis(50));
    let statement = |number: u64| {
        let (from, step) = (number % 4, 1 + number / 4 % 3);
        format!("SELECT transfer({}, {number}, {}, 1)", 1 + from, 1 + (from + step) % 4)
    };
    let mut crowd = Crowd::new(&node, CLIENTS, &statement);
    crowd.until(200 * node.round_trip, std::future::pending::<()>());
    assert!(crowd.commits > 1000);
    assert_eq!(node.count("passenger put down"), 0);
}

/// A carrier, a younger block, and a passenger that needs the block's row.
fn party_behind_a_block(node: &TestNode) -> (Request, Interactive, Request) {
    let carrier = submit(node, SLOW_PAYMENT);
    node.idle(2 * ROUND_TRIP);
    let mut block = node.node.client().begin(None);
    let lock = "UPDATE wallets SET city = 2 WHERE rider_id = 2";
    assert_eq!(node.wait(node.step(&mut block, lock)).error, None);
    (carrier, block, submit(node, "SELECT transfer(1, 1, 2, 5)"))
}

#[test]
fn nobody_waits_long_for_a_block_that_only_a_passenger_needs() {
    let node = cluster();
    let (carrier, block, passenger) = party_behind_a_block(&node);
    assert_eq!(reply(node.wait(carrier)).error, None);
    assert!(node.count("passenger put down") > 0);
    node.wait(block.commit()).unwrap();
    assert_eq!(reply(node.wait(passenger)).error, None);
}

#[test]
fn a_passenger_can_be_canceled_without_its_carrier() {
    let node = cluster();
    let (carrier, _block, passenger) = party_behind_a_block(&node);
    node.idle(SPAN);
    assert_eq!(node.count("passenger put down"), 0);
    passenger.cancel();
    assert_eq!(node.wait_at_most(SPAN, passenger), Some(Err(Failure::Aborted(Abort::Canceled))));
    assert_eq!(reply(node.wait(carrier)).error, None);
}
