//! A ledger that triggers keep, with one hot account and many clients.

use std::time::Duration;

use crate::clients::{Clients, submit};
use crate::node::{TestNode, reply};

const SPAN: Duration = Duration::from_millis(200);
/// Commits in a round trip. A row that is locked through two-phase commit allows half of one.
const LEAST_RATE: f64 = 5.0;

const LEDGER: &str = "
    CREATE TABLE pots (id int PRIMARY KEY, balance bigint, version bigint, at timestamptz);
    CREATE TABLE entries (id bigint PRIMARY KEY);
    CREATE TABLE legs (entry bigint REFERENCES entries INITIALLY DEFERRED, pot int, amount bigint, PRIMARY KEY (entry, pot));
    CREATE TABLE history (pot int, version bigint, change bigint, PRIMARY KEY (pot, version));
    INSERT INTO pots SELECT generate_series(0, 500), 0, 0;
    CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE pots SET balance = balance + NEW.amount WHERE id = NEW.pot; RETURN NULL; END $$;
    CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF (SELECT sum(amount) FROM legs WHERE entry = NEW.entry) <> 0 THEN RAISE 'unbalanced'; END IF;
        RETURN NULL; END $$;
    CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        NEW.version := OLD.version + 1; RETURN NEW; END $$;
    CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO history VALUES (NEW.id, NEW.version, NEW.balance - OLD.balance); RETURN NULL; END $$;
    CREATE TRIGGER post AFTER INSERT ON legs FOR EACH ROW EXECUTE FUNCTION post();
    CREATE TRIGGER touch BEFORE UPDATE ON pots FOR EACH ROW EXECUTE FUNCTION touch();
    CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON legs INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION balanced();";

const BOOKS: &str = "
    SELECT count(*) FROM (
        SELECT FROM pots p LEFT JOIN (SELECT pot, sum(amount), count(*) FROM legs GROUP BY pot) l ON pot = id
         WHERE balance <> coalesce(sum, 0) OR version <> coalesce(count, 0)
        UNION ALL SELECT FROM legs GROUP BY entry HAVING sum(amount) <> 0
        UNION ALL SELECT FROM legs WHERE entry NOT IN (TABLE entries)
        UNION ALL SELECT FROM (SELECT pot, sum(change) FROM history GROUP BY pot) h JOIN pots ON id = pot
         WHERE sum <> balance
    ) wrong";

/// One in twenty does not balance, and another names an entry that it never makes.
fn posting(n: u64) -> String {
    let (pot, credit) = (1 + n % 500, if n.is_multiple_of(20) { 4 } else { 5 });
    let entry = if n % 20 == 1 { format!("-{n}") } else { n.to_string() };
    format!(
        "INSERT INTO legs VALUES ({n}, {pot}, -5), ({n}, 0, {credit}); INSERT INTO entries VALUES ({entry})"
    )
}

fn commits_a_round_trip(more: &str) -> f64 {
    let node = TestNode::with_peers(32, 3);
    assert_eq!(node.run(&format!("{LEDGER} {more}")).error, None);
    let mut clients = Clients::new(&node, 128, &posting);
    let rate = clients.commits_a_round_trip(SPAN);
    assert!(clients.failures > 0);
    let books = clients.until(100 * SPAN, submit(&node, BOOKS)).expect("the report starved");
    assert_eq!(reply(books).outcomes[0].rows, [[0.into()]]);
    rate
}

#[test]
fn triggers_that_only_add_to_a_hot_row_do_not_queue_for_it() {
    let rate = commits_a_round_trip("");
    assert!(rate > LEAST_RATE, "{rate}");
}

#[test]
fn a_trigger_that_reads_a_hot_row_sees_each_of_its_values() {
    let rate = commits_a_round_trip(
        "CREATE TRIGGER record AFTER UPDATE ON pots FOR EACH ROW EXECUTE FUNCTION record()",
    );
    assert!(rate > LEAST_RATE, "{rate}");
}
