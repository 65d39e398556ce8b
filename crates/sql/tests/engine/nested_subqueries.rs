//! A subquery that takes nothing from the rows runs once, even within one that runs for each.

use crate::node::{TestNode, reply};
use crate::render;

const LEAST: &str = "(SELECT min(price) FROM fares)";

#[test]
fn a_subquery_that_needs_no_outer_row_costs_no_round_trip_for_each() {
    let node = TestNode::with_peers(8, 2);
    let setup = "
        CREATE TABLE cards (id int PRIMARY KEY);
        CREATE TABLE wallets (id int PRIMARY KEY, balance int);
        CREATE TABLE fares (id int PRIMARY KEY, price int);
        INSERT INTO cards SELECT generate_series(1, 1000);
        INSERT INTO wallets SELECT id, id FROM cards;
        INSERT INTO fares SELECT i, i + 4 FROM generate_series(1, 30) i";
    assert_eq!(node.run(setup).error, None);
    let (cards, wallet) =
        ("SELECT count(*) FROM cards c", "SELECT FROM wallets w WHERE w.id = c.id");
    let queries = [
        (format!("{cards} WHERE NOT EXISTS ({wallet} AND balance > {LEAST})"), "5"),
        (format!("{cards} WHERE EXISTS ({wallet} AND balance IN (SELECT price FROM fares))"), "30"),
        (
            format!(
                "{cards} WHERE EXISTS ({wallet} AND EXISTS (SELECT FROM fares WHERE price > {LEAST}))"
            ),
            "1000",
        ),
        (format!("SELECT ({cards} WHERE EXISTS ({wallet} AND balance < {LEAST}))"), "4"),
        (format!("{cards} WHERE (SELECT c.id - {LEAST}) < 0"), "4"),
        (format!("{cards} WHERE (SELECT CASE WHEN c.id > 1 THEN c.id - {LEAST} END) < 0"), "3"),
        (
            format!(
                "{cards}, LATERAL (SELECT FROM generate_series(1, 2) i WHERE c.id < {LEAST} LIMIT 1) l"
            ),
            "4",
        ),
        (
            format!(
                "WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + {LEAST} FROM r WHERE n < 5000) SELECT max(n) FROM r"
            ),
            "5000",
        ),
        (
            format!(
                "WITH f AS MATERIALIZED (SELECT 9 n) {cards} WHERE (SELECT c.id - (SELECT min(price + n) FROM fares, f)) < 0"
            ),
            "13",
        ),
        // Planning must not take twice as long for each level.
        (
            (0..40).fold("SELECT 1".into(), |inner: String, _| {
                format!("SELECT (SELECT f.id * ({inner})) FROM fares f WHERE id = 1")
            }),
            "1",
        ),
        // No row needs these, so they do not fail.
        (
            format!(
                "{cards} WHERE id < 0 AND EXISTS (SELECT FROM wallets WHERE balance = c.id AND balance < (SELECT 1 / count(*) FROM fares WHERE id < 0))"
            ),
            "0",
        ),
        (
            format!(
                "{cards} WHERE id < 0 AND EXISTS ({wallet} AND balance > (SELECT price FROM fares))"
            ),
            "0",
        ),
        (
            format!(
                "{cards} WHERE (SELECT CASE WHEN c.id < 0 THEN (SELECT price FROM fares) END) = 1"
            ),
            "0",
        ),
        (
            format!(
                "WITH gone AS (DELETE FROM cards c WHERE EXISTS ({wallet} AND balance < {LEAST}) RETURNING id) SELECT count(*) FROM gone"
            ),
            "4",
        ),
    ];
    let wrong = queries.iter().filter_map(|(text, expected)| {
        let request = node.submit(&node.script(text).unwrap());
        let answer = node.wait_at_most(200 * node.round_trip, request).map(|it| render(&reply(it)));
        (answer.as_deref().map(str::trim) != Some(expected)).then_some((text, answer))
    });
    assert_eq!(Vec::from_iter(wrong), []);
}
