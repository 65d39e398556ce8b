//! An update under an escrow lock does just what it would do under an exclusive one.
//!
//! Twin tables get the same random updates. Those of one return the row, which rules escrow out.

use crate::node::TestNode;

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
