//! An update under an escrow lock does just what it would do under an exclusive one.
//!
//! Twin tables get the same random updates. Those of one return the row, which rules escrow out.

use std::time::Duration;

use crate::clients::submit;
use crate::node::{TestNode, reply};
use crate::splits::ask;

const COLUMNS: [&str; 5] = ["small", "big", "held", "money", "loose"];
const DEFINITION: &str = "(
    id int PRIMARY KEY,
    name text UNIQUE,
    small smallint CHECK (small > -20000),
    big bigint,
    held int CHECK (100 - held >= 0),
    money numeric(5, 2) CHECK (money + 500 > 0),
    loose numeric,
    CHECK (big - held >= 0))";
const AMOUNTS: [&str; 12] =
    ["0", "1", "1", "2", "3", "50", "400", "15000", "0.5", "0.25", "0.125", "NULL::int"];

#[test]
fn escrow_gives_the_answers_of_an_exclusive_lock() {
    let (node, mut random) = (TestNode::start(1), fastrand::Rng::with_seed(1));
    let both = |statement: &str, suffix: &str| {
        let replies = [("shared", ""), ("alone", suffix)].map(|(table, suffix)| {
            let reply = node.run(&format!("{}{suffix}", statement.replace("{}", table)));
            let tags: Vec<_> = reply.outcomes.into_iter().map(|outcome| outcome.tag).collect();
            let rows = node.run(&format!("SELECT * FROM {table}")).outcomes.remove(0).rows;
            // Equal numbers may differ in scale.
            (tags, reply.error.map(|error| error.code), format!("{rows:?}"))
        });
        assert_eq!(replies[0], replies[1], "{statement}");
    };
    both(&format!("CREATE TABLE {{}} {DEFINITION}"), "");
    for round in 0..8000 {
        if round % 40 == 0 {
            both("DELETE FROM {}; INSERT INTO {} VALUES (1, 'one', 1, 2, 1, 1, 1.0)", "");
        }
        // An upsert can commute only if it has no distant index to look after.
        if round == 4000 {
            both("ALTER TABLE {} DROP CONSTRAINT {}_name_key", "");
        }
        let mut pick = |choices: &[&'static str]| random.choice(choices).copied().unwrap();
        let (column, other) = (pick(&COLUMNS), pick(&COLUMNS));
        let (sign, amount, bound) = (pick(&["+", "-"]), pick(&AMOUNTS), pick(&AMOUNTS));
        let comparison = pick(&["<", "<=", "=", ">=", ">", "<>"]);
        let guard = match pick(&["none", "plain", "offset", "negated", "other"]) {
            "plain" => format!("t.{column} {comparison} {bound}"),
            "offset" => {
                format!("{bound} {comparison} t.{column} {} {}", pick(&["+", "-"]), pick(&AMOUNTS))
            }
            "negated" => format!("{} - t.{column} {comparison} {bound}", pick(&AMOUNTS)),
            "other" => format!("t.{column} {comparison} t.{other}"),
            _ => "true".into(),
        };
        let value = match pick(&["plain", "plain", "twice", "first", "coalesce"]) {
            "twice" => format!("t.{column} {sign} {amount} - {}", pick(&AMOUNTS)),
            "first" => format!("{amount} {sign} t.{column}"),
            "coalesce" => format!("coalesce(t.{column}, 7) {sign} {amount}"),
            _ => format!("t.{column} {sign} {amount}"),
        };
        let update = match pick(&["id = 1", "id IN (1, 2)", "name = 'one'", "upsert"]) {
            "upsert" => format!(
                "INSERT INTO {{}} AS t (id, {other}) VALUES (1, 2) ON CONFLICT (id) \
                 DO UPDATE SET {column} = {value} + excluded.{other} WHERE {guard}"
            ),
            key => format!("UPDATE {{}} t SET {column} = {value} WHERE {key} AND {guard}"),
        };
        both(&update, " RETURNING *");
    }
    assert!(node.count("claim_admitted") > 500);
}

/// A block keeps an addition open while another comes. Whichever way the block ends, the other must
/// have had the answer that the final row explains.
#[test]
fn checks_over_several_counters_hold_however_a_pending_addition_ends() {
    type Holds = fn(i64, i64) -> bool;
    let checks: [(&str, &str, Holds); 5] = [
        ("bigint", "kind <> 'wallet' OR a - b >= 0", |a, b| a >= b),
        ("numeric(9, 2)", "NOT (b > a) OR kind IS NULL", |a, b| a >= b),
        ("int", "a >= 18 OR b <= 2", |a, b| a >= 18 || b <= 2),
        ("int", "a + b <> 24", |a, b| a + b != 24),
        ("int", "CASE WHEN kind = 'wallet' THEN a + b BETWEEN 10 AND 30 END", |a, b| {
            (10..=30).contains(&(a + b))
        }),
    ];
    let mut random = fastrand::Rng::with_seed(1);
    for (ty, check, holds) in checks {
        let (node, mut side_by_side) = (TestNode::start(1), 0);
        ask(
            &node,
            &format!(
                "CREATE TABLE t (id int PRIMARY KEY, kind text, a {ty}, b int, CHECK ({check}))"
            ),
        );
        for id in 0..300 {
            ask(&node, &format!("INSERT INTO t VALUES ({id}, 'wallet', 20, 0)"));
            let [first, second] = [(); 2].map(|()| (random.i64(-9..=5), random.i64(-3..=9)));
            let update = |(a, b)| match id % 2 == 0 && b % 2 == 0 {
                true => (format!("UPDATE t SET a = a + {a} WHERE id = {id}"), (a, 0)),
                false => (format!("UPDATE t SET a = a + {a}, b = b + {b} WHERE id = {id}"), (a, b)),
            };
            let [(pending, first), (other, second)] = [first, second].map(update);
            let mut block = node.node.client().begin(None);
            let is_open = node.wait(node.step(&mut block, &pending)).error.is_none();
            assert_eq!(is_open, holds(20 + first.0, first.1), "{check}: {pending}");
            let mut request = submit(&node, &other);
            let early = node.wait_at_most(Duration::from_millis(20), &mut request);
            side_by_side += u32::from(is_open && early.is_some());
            let (a, b) = if is_open && random.bool() {
                node.wait(block.commit()).unwrap();
                (20 + first.0, first.1)
            } else {
                drop(block);
                (20, 0)
            };
            let error = reply(early.unwrap_or_else(|| node.wait(request))).error;
            assert_eq!(
                error.is_none(),
                holds(a + second.0, b + second.1),
                "{check}: {pending}; {other}"
            );
        }
        assert!(side_by_side >= 10, "{check}: only {side_by_side} did not wait");
    }
}

#[test]
fn two_additions_do_not_overflow_a_checks_sum_together() {
    for check in ["a + b + 2000000000 > 0", "id = 0 OR -2000000000 - (a + b) < 0"] {
        let node = TestNode::start(1);
        ask(&node, &format!("CREATE TABLE t (id int PRIMARY KEY, a int, b int, CHECK ({check}))"));
        ask(&node, "INSERT INTO t VALUES (1, 0, 0)");
        let mut block = node.node.client().begin(None);
        node.wait(node.step(&mut block, "UPDATE t SET a = a + 100000000 WHERE id = 1"));
        let mut other = submit(&node, "UPDATE t SET b = b + 100000000 WHERE id = 1");
        let early = node.wait_at_most(Duration::from_millis(20), &mut other);
        node.wait(block.commit()).unwrap();
        let error = reply(early.unwrap_or_else(|| node.wait(other))).error;
        assert!(error.is_some_and(|it| it.code.as_str() == "22003"), "{check}");
    }
}
