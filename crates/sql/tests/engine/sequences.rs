//! A sequence repeats no number unless it is set back, and one session's numbers ascend.

use std::collections::BTreeSet;

use shardline_sql::Sequences;
use shardline_transaction::{Abort, Failure, PartitionId};

use crate::catalog_changes::{A_WHILE, ask, open, shop, value};
use crate::clients::submit;
use crate::node::{TestNode, reply};

/// A session whose statements run where they are told to.
struct Drawer<'a>(&'a TestNode, Sequences);

impl Drawer<'_> {
    fn numbers(&mut self, partition: u32, text: &str) -> Vec<i64> {
        let mut script = self.0.script(text).unwrap();
        script.session.sequences = self.1.clone();
        let request = self.0.node.client().submit(PartitionId(partition), script.encode());
        let reply = reply(self.0.wait(request));
        assert_eq!(reply.error, None, "{text}");
        self.1 = reply.sequences.unwrap_or_else(|| self.1.clone());
        Vec::from_iter(reply.outcomes[0].rows.iter().map(|row| row[0].as_int().unwrap()))
    }

    fn draw(&mut self, partition: u32, count: u32) -> Vec<i64> {
        let text = format!("SELECT nextval('numbers') FROM generate_series(1, {count})");
        self.numbers(partition, &text)
    }
}

#[test]
fn one_sessions_numbers_ascend_wherever_its_statements_run() {
    for (options, sign) in
        [("INCREMENT 1", 1), ("CACHE 50", 1), ("INCREMENT -1 MINVALUE -9999", -1)]
    {
        let node = shop();
        ask(&node, &format!("ALTER SEQUENCE numbers {options}"));
        let mut session = Drawer(&node, Sequences::default());
        let turns = (0..300).flat_map(|turn| session.draw(turn % 8, 1 + turn % 7));
        let numbers = Vec::from_iter(turns.map(|number| sign * number));
        assert!(numbers.is_sorted_by(|one, next| one < next), "{options}");
        assert!(numbers[numbers.len() - 1] < 2 * numbers.len() as i64, "{options} wastes numbers");
    }
}

#[test]
fn skipping_ahead_of_nextval_never_sets_a_sequence_back() {
    let node = shop();
    let mut given = BTreeSet::new();
    for turn in 0..8 {
        for partition in (0..8).map(|it| (it + turn) % 8) {
            let numbers = Drawer(&node, Sequences::default()).draw(partition, 333);
            assert!(numbers.into_iter().all(|number| given.insert(number)));
        }
        let skip = "SELECT setval('numbers', nextval('numbers') + 10)";
        let last = Drawer(&node, Sequences::default()).numbers(turn, skip)[0];
        assert!((last - 10..=last).all(|number| given.insert(number)));
    }
}

#[test]
fn nobody_draws_from_a_counter_that_is_being_replaced() {
    for change in [
        "SELECT setval('c_id_seq', 99)",
        "ALTER SEQUENCE c_id_seq RESTART 100",
        "ALTER TABLE c ALTER id RESTART 100",
        "ALTER SEQUENCE c_id_seq START 100; TRUNCATE c RESTART IDENTITY",
    ] {
        let node = shop();
        ask(&node, "CREATE TABLE c (id int GENERATED ALWAYS AS IDENTITY)");
        let open = open(&node, change);
        let mut draw = submit(&node, "SELECT nextval('c_id_seq')");
        assert!(node.wait_at_most(A_WHILE, &mut draw).is_none(), "{change}");
        node.wait(open.commit()).unwrap();
        assert_eq!(reply(node.wait(draw)).outcomes[0].rows, [[100.into()]], "{change}");
    }
}

#[test]
fn numbers_that_follow_a_setval_are_not_given_again_when_it_is_rolled_back() {
    let node = shop();
    let mut block = open(&node, "SELECT setval('numbers', 2)");
    assert_eq!(value(&node, &mut block, "SELECT nextval('numbers')"), 3);
    let savepoint = block.savepoint();
    value(&node, &mut block, "SELECT setval('numbers', 10)");
    assert_eq!(value(&node, &mut block, "SELECT nextval('numbers')"), 11);
    block.roll_back(&savepoint);
    assert_eq!(value(&node, &mut block, "SELECT nextval('numbers')"), 12);
    drop(block);
    assert_eq!(ask(&node, "SELECT nextval('numbers')"), "13");

    let fail = "PERFORM setval('numbers', nextval('numbers') + 5), nextval('numbers'); RAISE 'no';";
    assert!(node.run(&format!("DO $$BEGIN {fail} END$$")).error.is_some());
    assert_eq!(ask(&node, "SELECT nextval('numbers')"), "21");
    let caught = format!("DO $$BEGIN {fail} EXCEPTION WHEN raise_exception THEN END$$");
    assert_eq!(ask(&node, &format!("{caught}; SELECT nextval('numbers')")), "29");
    ask(&node, &caught);
    assert_eq!(ask(&node, "SELECT nextval('numbers')"), "37");
}

#[test]
fn a_setval_that_skips_ahead_does_not_go_back_into_a_cached_block() {
    let node = shop();
    ask(&node, "CREATE SEQUENCE cached CACHE 20");
    let open = open(&node, "SELECT setval('cached', nextval('cached') + 3)");
    let mut draw = submit(&node, "SELECT max(nextval('cached')) FROM generate_series(1, 8)");
    assert!(node.wait_at_most(A_WHILE, &mut draw).is_none());
    node.wait(open.commit()).unwrap();
    assert_eq!(reply(node.wait(draw)).outcomes[0].rows, [[12.into()]]);
    assert_eq!(ask(&node, "SELECT nextval('cached')"), "13");
}

#[test]
fn a_setval_skips_only_what_others_have_drawn_from_a_cached_block() {
    let node = shop();
    ask(&node, "CREATE SEQUENCE cached CACHE 20 MAXVALUE 15");
    let mut block = open(&node, "SELECT 1");
    value(&node, &mut block, "SELECT setval('cached', nextval('cached'), false)");
    node.wait(block.commit()).unwrap();
    assert_eq!(ask(&node, "SELECT nextval('cached')"), "1");

    let mut block = open(&node, "SELECT 1");
    let skip = "SELECT setval('cached', n + 3)
        FROM (SELECT nextval('cached') AS n, pg_sleep(30) OFFSET 0) AS slow";
    let mut step = Box::pin(node.step(&mut block, skip));
    assert!(node.wait_at_most(A_WHILE, &mut step).is_none());
    assert_eq!(ask(&node, "SELECT max(nextval('cached')) FROM generate_series(1, 8)"), "10");
    assert_eq!(node.wait(step).error, None);
    node.wait(block.commit()).unwrap();
    assert_eq!(ask(&node, "SELECT nextval('cached')"), "11");
}

#[test]
fn a_setval_in_dynamic_sql_gives_up_a_cached_block_too() {
    let node = shop();
    ask(&node, "CREATE SEQUENCE cached CACHE 20");
    let skip = "DO $$BEGIN EXECUTE $q$SELECT setval('cached', nextval('cached') + 3)$q$; END$$";
    let open = open(&node, skip);
    let mut draw = submit(&node, "SELECT nextval('cached')");
    assert!(node.wait_at_most(A_WHILE, &mut draw).is_none());
    node.wait(open.commit()).unwrap();
    assert_eq!(reply(node.wait(draw)).outcomes[0].rows, [[5.into()]]);
}

#[test]
fn a_later_statement_gets_later_numbers_whichever_session_and_node_it_has() {
    for (options, sign) in [("CACHE 1", 1), ("INCREMENT -1 MINVALUE -99999", -1)] {
        let node = shop();
        ask(&node, "ALTER SEQUENCE numbers CACHE 50");
        (0..8).for_each(|it| drop(Drawer(&node, Sequences::default()).draw(it, 1)));
        ask(&node, &format!("ALTER SEQUENCE numbers CACHE 1; ALTER SEQUENCE numbers {options}"));
        let draw = |turn: u32| Drawer(&node, Sequences::default()).draw(turn % 8, 1 + turn % 40);
        let numbers = Vec::from_iter((0..200).flat_map(draw));
        assert!(numbers.is_sorted_by(|one, next| one + sign == *next), "{options}");
    }
}

#[test]
fn a_bulk_statement_makes_few_trips_and_leaves_no_gap() {
    let node = shop();
    let setup = "
        CREATE TABLE plain (id bigint PRIMARY KEY DEFAULT nextval('numbers'), n bigint);
        CREATE TABLE stamped (id bigint PRIMARY KEY, n int);
        CREATE FUNCTION next_id() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('numbers')$$;
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql
            AS $$BEGIN NEW.id := nextval('numbers'); RETURN NEW; END$$;
        CREATE TRIGGER stamp BEFORE INSERT ON stamped FOR EACH ROW EXECUTE FUNCTION stamp()";
    ask(&node, setup);
    for statement in [
        "INSERT INTO plain (n) SELECT generate_series(1, 3000)",
        "UPDATE plain SET n = nextval('numbers')",
        "INSERT INTO plain (n) SELECT n FROM plain",
        &format!("INSERT INTO plain (n) VALUES {}", ["(0)"; 3000].join(", ")),
        "INSERT INTO plain SELECT next_id() FROM generate_series(1, 3000)",
        "INSERT INTO stamped (n) SELECT generate_series(1, 3000)",
        "SELECT nextval('numbers') FROM generate_series(1, 9000) LIMIT 3000",
        "DO $$BEGIN FOR i IN 1..3000 LOOP PERFORM nextval('numbers'); END LOOP; END$$",
    ] {
        let next = || ask(&node, "SELECT nextval('numbers')").parse::<i64>().unwrap();
        let (before, asked) = (next(), node.count("counter_asked"));
        ask(&node, statement);
        let trips = node.count("counter_asked") - asked;
        assert!((1..50).contains(&trips), "{trips} trips for {statement:.70}");
        assert_eq!(next(), before + 3001, "{statement:.70}");
    }
}

#[test]
fn a_statement_that_has_waited_uses_no_number_from_before() {
    for wait in ["PERFORM FROM a WHERE id = 1 FOR UPDATE", "PERFORM pg_sleep(1)"] {
        let node = shop();
        let mut holder = open(&node, "SELECT FROM a WHERE id = 1 FOR UPDATE");
        let mut waiter = submit(
            &node,
            &format!(
                "DO $$BEGIN FOR i IN 1..9 LOOP PERFORM nextval('numbers'); END LOOP; {wait};
                 INSERT INTO b VALUES (2, nextval('numbers')); END$$"
            ),
        );
        assert!(node.wait_at_most(5 * A_WHILE, &mut waiter).is_none());
        let earlier = value(&node, &mut holder, "SELECT nextval('numbers')");
        node.wait(holder.commit()).unwrap();
        assert_eq!(reply(node.wait(waiter)).error, None);
        assert_eq!(ask(&node, "SELECT n FROM b WHERE id = 2"), (earlier + 1).to_string(), "{wait}");
    }
}

const PLACE: &str = "(SELECT place + 1 FROM entries WHERE account = 1 ORDER BY id DESC LIMIT 1)";
const ADD: &str = "UPDATE a SET n = n + 1 WHERE id = 1";
/// Gives an entry the next place, after a sleep for its `delay`.
const TRIGGER: &str =
    "CREATE TRIGGER t BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION place()";

fn shop_with_ledger() -> TestNode {
    let node = shop();
    let setup = format!(
        "CREATE TABLE entries (account int, id serial, delay int, place int, PRIMARY KEY (account, id));
         INSERT INTO entries (account, place) VALUES (1, 0);
         CREATE FUNCTION place() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(NEW.delay); NEW.place := {PLACE}; RETURN NEW; END'"
    );
    ask(&node, &setup);
    node
}

#[test]
fn an_addition_keeps_others_out_of_a_ledger_that_draws_and_then_reads() {
    let by_trigger = "INSERT INTO entries (account, delay) VALUES (1, DELAY)";
    let by_variable = format!(
        "DO $$DECLARE own int := nextval('entries_id_seq'); BEGIN
         PERFORM pg_sleep(DELAY); INSERT INTO entries VALUES (1, own, 0, {PLACE}); END$$"
    );
    let upsert = "INSERT INTO a VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET n = a.n + 1";
    for add in [ADD, "UPDATE a SET n = n WHERE id = 2", upsert] {
        for enter in [by_trigger, &by_variable] {
            let node = shop_with_ledger();
            if enter == by_trigger {
                ask(&node, TRIGGER);
            }
            let payment = |delay| format!("{add}; {}", enter.replace("DELAY", delay));
            let mut first = submit(&node, &payment("1"));
            assert!(node.wait_at_most(5 * A_WHILE, &mut first).is_none());
            node.wait(open(&node, &payment("0")).commit()).unwrap();
            assert_eq!(reply(node.wait(first)).error, None);
            let places = "SELECT string_agg(place::text, ' ' ORDER BY id) FROM entries";
            assert_eq!(ask(&node, places), "0 1 2", "{add}; {enter}");
        }
    }
}

#[test]
fn only_such_a_ledger_makes_later_additions_queue() {
    let plain = "INSERT INTO entries (account) VALUES (1)";
    let reads_first = format!(
        "DO $$DECLARE p int; BEGIN p := {PLACE}; INSERT INTO entries (account, place) VALUES (1, p); END$$"
    );
    for (enter, has_trigger) in [(plain, true), (plain, false), (&reads_first, false)] {
        let node = shop_with_ledger();
        if has_trigger {
            ask(&node, TRIGGER);
        }
        node.wait(open(&node, &format!("{ADD}; {enter}")).commit()).unwrap();
        let _holder = open(&node, ADD);
        let mut next = submit(&node, ADD);
        assert_eq!(node.wait_at_most(5 * A_WHILE, &mut next).is_none(), has_trigger, "{enter}");
    }
}

const PLACES: &str = "SELECT string_agg(place::text, ' ' ORDER BY id) FROM entries";
const DRAW: &str = "SELECT nextval('entries_id_seq')";

/// Whether a block gets through a step, after another has added to its row.
fn survives_overlap(node: &TestNode, before: &str, step: &str) -> bool {
    let mut block = open(node, before);
    ask(node, ADD);
    match node.wait(block.step(node.script(step).unwrap().encode())) {
        Ok(_) => node.wait(block.commit()).is_ok(),
        Err(Failure::Aborted(Abort::Diverged)) => false,
        Err(failure) => panic!("{step}: {failure:?}"),
    }
}

#[test]
fn a_block_that_has_drawn_beside_another_addition_cannot_search_but_its_retry_can() {
    let search = format!("SELECT {PLACE}");
    let unowned = "SELECT nextval('numbers')";
    for (draw, step) in [
        (DRAW, &search[..]),
        (DRAW, "SELECT max(id) FROM entries"),
        (DRAW, "SELECT max(id) FROM entries WHERE account IN (1, 2, 3)"),
        (DRAW, "SELECT latest(1)"),
        (DRAW, "SELECT 1 / (max(id) - max(id)) FROM entries"),
        (DRAW, "SELECT n FROM a WHERE id = 1 FOR UPDATE; SELECT max(id) FROM entries"),
        (unowned, "SELECT max(id) FROM tickets"),
        (unowned, "SELECT max(n) FROM b; UPDATE b SET n = 1 WHERE id = 1"),
        ("INSERT INTO b VALUES (nextval('numbers') + 1)", "SELECT max(id) FROM b"),
    ] {
        let node = shop_with_ledger();
        ask(
            &node,
            "CREATE TABLE tickets (id int DEFAULT nextval('numbers')) PARTITION BY RANGE (id);
             CREATE TABLE all_tickets PARTITION OF tickets DEFAULT;
             CREATE FUNCTION latest(wanted int) RETURNS int LANGUAGE plpgsql
                AS 'BEGIN RETURN (SELECT max(id) FROM entries WHERE account = wanted); END'",
        );
        let before = format!("{ADD}; {draw}");
        assert!(!survives_overlap(&node, &before, step), "{step}");
        let mut retry = open(&node, &before);
        let mut other = submit(&node, ADD);
        assert!(node.wait_at_most(5 * A_WHILE, &mut other).is_none(), "{step}");
        let answer = node.wait(node.step(&mut retry, step));
        assert_eq!(answer.error.is_some(), step.contains('/'), "{step}");
    }
}

#[test]
fn a_block_that_is_no_ledger_shares_its_row_to_the_end() {
    let payment = format!("{ADD}; INSERT INTO entries (account) VALUES (1)");
    for (before, step) in [
        (&payment, "SELECT * FROM entries WHERE account = 1 AND id = 2"),
        (&payment, "SELECT max(n) FROM b"),
        (&payment, "UPDATE b SET n = n * 2 WHERE id = 1 RETURNING n"),
        (&payment, &format!("UPDATE b SET n = n * 2 WHERE id = 1; {ENTER}")),
        (&payment, &format!("SELECT n FROM b WHERE id = 1; {ENTER}")),
        (&format!("{ADD}; {ADVANCE}"), ENTER),
        (
            &format!("DO $$DECLARE p int; BEGIN {ENTER}; {ADVANCE} INTO p; {ADD}; {ENTER}; END$$"),
            "SELECT 1",
        ),
        (&format!("{DRAW}; {ADD}"), "SELECT max(id) FROM entries"),
        (&format!("{ADD}; SELECT {PLACE}"), "INSERT INTO entries (account) VALUES (1)"),
    ] {
        assert!(survives_overlap(&shop_with_ledger(), before, step), "{before}; {step}");
    }
}

#[test]
fn a_whole_ledger_whose_search_is_not_foreseen_is_run_again() {
    let enter = format!("INSERT INTO entries VALUES (1, currval('entries_id_seq'), 0, {PLACE})");
    for payment in [
        format!("{ADD}; {DRAW}; SELECT pg_sleep(DELAY); {enter}"),
        format!(
            "DO $$DECLARE one int; BEGIN FOR one IN EXECUTE '{ADD} RETURNING 1' LOOP END LOOP;
             EXECUTE $q${DRAW}$q$; PERFORM pg_sleep(DELAY); EXECUTE $q${enter}$q$; END$$"
        ),
    ] {
        let node = shop_with_ledger();
        let mut first = submit(&node, &payment.replace("DELAY", "1"));
        assert!(node.wait_at_most(5 * A_WHILE, &mut first).is_none());
        ask(&node, &payment.replace("DELAY", "0"));
        assert_eq!(reply(node.wait(first)).error, None);
        assert_eq!(ask(&node, PLACES), "0 1 2", "{payment}");
    }
}

const ADVANCE: &str = "UPDATE b SET n = n + 1 WHERE id = 1 RETURNING n";
const ENTER: &str = "INSERT INTO entries (account) VALUES (1)";

#[test]
fn a_block_that_has_drawn_beside_another_addition_cannot_take_its_place_by_key() {
    let enter = "INSERT INTO entries VALUES (1, 100, 0, 1)";
    for step in [
        format!("{ADVANCE}; {enter}"),
        format!("WITH h AS ({ADVANCE}) INSERT INTO entries SELECT 1, 100, 0, n FROM h"),
        format!("SELECT n FROM b WHERE id = 1; {enter}; UPDATE b SET n = 1 WHERE id = 1"),
        format!("UPDATE b SET n = n + 1 WHERE id = 1; SELECT n FROM b WHERE id = 1; {enter}"),
        format!("DELETE FROM b WHERE id = 1 RETURNING n; {enter}"),
        format!(
            "INSERT INTO b VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = b.n + 1 RETURNING n; {enter}"
        ),
    ] {
        assert!(!survives_overlap(&shop_with_ledger(), &format!("{ADD}; {DRAW}"), &step), "{step}");
    }
}

#[test]
fn a_whole_ledger_that_takes_its_place_by_key_is_in_order() {
    let body = |add: &str, draw: &str, advance: &str| {
        format!(
            "$$DECLARE own int; p int; BEGIN {add}; {draw} INTO own; PERFORM pg_sleep(DELAY);
             {advance} INTO p; INSERT INTO entries VALUES (1, own, 0, p); END$$"
        )
    };
    let dynamic = |text| format!("EXECUTE $q${text}$q$");
    for payment in [
        format!("DO {}", body(ADD, DRAW, ADVANCE)),
        format!("DO {}", body(&dynamic(ADD), DRAW, ADVANCE)),
        format!("DO {}", body(ADD, &dynamic(DRAW), ADVANCE)),
        format!("DO {}", body(ADD, DRAW, &dynamic(ADVANCE))),
        "CALL post(DELAY)".into(),
        format!("{ADD}; INSERT INTO entries (account, delay) VALUES (1, DELAY)"),
    ] {
        let node = shop_with_ledger();
        let setup = format!(
            "DELETE FROM b; INSERT INTO b VALUES (1, 0);
             CREATE PROCEDURE post(delay int) LANGUAGE plpgsql AS {};
             CREATE OR REPLACE FUNCTION place() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN PERFORM pg_sleep(NEW.delay); {ADVANCE} INTO NEW.place; RETURN NEW; END'",
            body(ADD, DRAW, ADVANCE)
        );
        ask(&node, &setup);
        if payment.starts_with(ADD) {
            ask(&node, TRIGGER);
        }
        let mut first = submit(&node, &payment.replace("DELAY", "1"));
        assert!(node.wait_at_most(5 * A_WHILE, &mut first).is_none());
        ask(&node, &payment.replace("DELAY", "0"));
        assert_eq!(reply(node.wait(first)).error, None);
        assert_eq!(ask(&node, PLACES), "0 1 2", "{payment}");
    }
}

#[test]
fn a_ledger_is_in_order_though_its_steps_are_in_a_loop_or_deferred() {
    let draw = format!("{DRAW} INTO own; PERFORM pg_sleep(delay);");
    let enter = format!("{ADVANCE} INTO p; INSERT INTO entries VALUES (1, own, 0, p);");
    let step = format!(
        "IF i = 3 THEN own := lastval(); {enter} ELSIF i = 2 THEN {draw} ELSE {ADD}; END IF;"
    );
    for body in [
        format!("{ADD}; LOOP IF own IS NOT NULL THEN {enter} EXIT; END IF; {draw} END LOOP;"),
        format!("FOR i IN 1..3 LOOP {step} END LOOP;"),
        format!("INSERT INTO requests VALUES (delay); {ADD}; {draw}"),
        "PERFORM step(i, delay) FROM generate_series(1, 3) i;".into(),
        format!("{ADD}; {draw} DELETE FROM holds WHERE id = delay;"),
        "PERFORM steps_from(1, delay);".into(),
        "INSERT INTO legs VALUES (1, delay), (2, delay), (3, delay);".into(),
        format!(
            "{ADD}; WITH w AS (INSERT INTO legs VALUES (3, 0) RETURNING i) SELECT step(2, delay) FROM w INTO p;"
        ),
    ] {
        let node = shop_with_ledger();
        let setup = format!(
            "DELETE FROM b; INSERT INTO b VALUES (1, 0); CREATE TABLE requests (id int PRIMARY KEY);
             CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql
                AS 'DECLARE own int := lastval(); p int; BEGIN {enter} RETURN NULL; END';
             CREATE CONSTRAINT TRIGGER enter AFTER INSERT ON requests INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION enter();
             CREATE FUNCTION step(i int, delay int, OUT p int) LANGUAGE plpgsql AS $$DECLARE own int; BEGIN {step} END$$;
             CREATE FUNCTION steps_from(i int, delay int, OUT p int) LANGUAGE plpgsql
                AS $$DECLARE own int; BEGIN {step} IF i < 3 THEN PERFORM steps_from(i + 1, delay); END IF; END$$;
             CREATE TABLE holds (id int PRIMARY KEY); CREATE TABLE held (id int PRIMARY KEY REFERENCES holds ON DELETE CASCADE);
             INSERT INTO holds VALUES (0), (1); INSERT INTO held VALUES (0), (1);
             CREATE TRIGGER enter AFTER DELETE ON held FOR EACH ROW EXECUTE FUNCTION enter();
             CREATE TABLE legs (i int, delay int);
             CREATE FUNCTION leg() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM step(NEW.i, NEW.delay); RETURN NULL; END';
             CREATE TRIGGER leg AFTER INSERT ON legs FOR EACH ROW EXECUTE FUNCTION leg();
             CREATE PROCEDURE post(delay int) LANGUAGE plpgsql AS $$DECLARE own int; p int; BEGIN {body} END$$"
        );
        ask(&node, &setup);
        let mut first = submit(&node, "CALL post(1)");
        assert!(node.wait_at_most(5 * A_WHILE, &mut first).is_none());
        ask(&node, "CALL post(0)");
        assert_eq!(reply(node.wait(first)).error, None);
        assert_eq!(ask(&node, PLACES), "0 1 2", "{body}");
    }
}
