//! The rows of a reference table are locked as those of any other are.

use crate::catalog_changes::{ask, goes_through, open, shop};

#[test]
fn a_duplicate_that_a_deferrable_key_reports_stays_locked() {
    let node = shop();
    ask(&node, "ALTER TABLE rates ADD UNIQUE (rate) DEFERRABLE");
    let insert =
        "DO $$BEGIN INSERT INTO rates VALUES (3, 10); EXCEPTION WHEN unique_violation THEN END$$";
    let _inserter = open(&node, insert);
    assert!(goes_through(&node, "DELETE FROM rates WHERE id = 2"));
    assert!(!goes_through(&node, "DELETE FROM rates WHERE id = 1"));
}

#[test]
fn an_open_write_holds_up_no_reader_and_only_the_writers_of_its_rows() {
    for rows in ["id BETWEEN 1 AND 2", "id < 100", "id IN (SELECT generate_series(1, 99))"] {
        let node = shop();
        ask(&node, "INSERT INTO rates SELECT generate_series(3, 500), 1");
        ask(&node, "INSERT INTO a SELECT generate_series(3, 40), 0");
        let _writer = open(&node, &format!("UPDATE rates SET rate = 0 WHERE {rows}"));
        for (wallet, rate) in (1..=40).flat_map(|wallet| [(wallet, 1), (wallet, 500)]) {
            let pay = format!(
                "UPDATE a SET n = n + (SELECT rate FROM rates WHERE id = {rate}) WHERE id = {wallet}"
            );
            assert!(goes_through(&node, &pay), "{rows}: {pay}");
        }
        assert!(goes_through(&node, "UPDATE rates SET rate = 2 WHERE id >= 400"), "{rows}");
        assert!(!goes_through(&node, "UPDATE rates SET rate = 2 WHERE id = 2"), "{rows}");
    }
}

#[test]
fn a_read_of_a_range_holds_up_only_the_writers_of_that_range() {
    let node = shop();
    let _reader = open(&node, "SELECT sum(rate) FROM rates WHERE id BETWEEN 2 AND 200");
    assert!(goes_through(&node, "UPDATE rates SET rate = 0 WHERE id = 1"));
    assert!(goes_through(&node, "INSERT INTO rates SELECT generate_series(201, 400), 0"));
    assert!(!goes_through(&node, "INSERT INTO rates VALUES (7, 0)"));
}

#[test]
fn a_read_of_listed_keys_holds_up_only_the_writers_of_those() {
    let node = shop();
    ask(&node, "INSERT INTO rates SELECT generate_series(3, 250), 1");
    let even = Vec::from_iter((2..=300).step_by(2).map(|id| id.to_string())).join(", ");
    let _reader = open(&node, &format!("SELECT sum(rate) FROM rates WHERE id IN ({even})"));
    assert!(goes_through(&node, "UPDATE rates SET rate = 0 WHERE id IN (3, 129, 201)"));
    assert!(!goes_through(&node, "INSERT INTO rates VALUES (300, 0)"));
}

#[test]
fn a_block_reads_listed_keys_in_order_and_with_its_own_writes() {
    let node = shop();
    ask(&node, "INSERT INTO rates VALUES (3, 30), (4, 40)");
    let mut block = open(&node, "DELETE FROM rates WHERE id = 2; INSERT INTO rates VALUES (5, 50)");
    for (order, expected) in [("", &[10, 40, 50][..]), ("DESC LIMIT 2", &[50, 40])] {
        let read =
            format!("SELECT rate FROM rates WHERE id IN (5, 1, 9, 2, 4) ORDER BY id {order}");
        let reply = node.wait(node.step(&mut block, &read));
        let rates = reply.outcomes[0].rows.iter().map(|row| row[0].as_int().unwrap());
        assert_eq!(Vec::from_iter(rates), expected);
    }
}

#[test]
fn an_explicit_lock_excludes_others_wherever_they_run() {
    let joined = |id, how| {
        format!("SELECT FROM a JOIN rates r ON r.id = a.n WHERE a.id = {id} FOR {how} OF r NOWAIT")
    };
    for (holder, how, is_refused) in [
        (joined(1, "UPDATE"), "UPDATE", true),
        (joined(1, "UPDATE"), "SHARE", true),
        (joined(1, "SHARE"), "UPDATE", true),
        (joined(1, "SHARE"), "SHARE", false),
        ("UPDATE rates SET rate = 0 WHERE id = 1".into(), "UPDATE", true),
        ("SELECT hold(1)".into(), "UPDATE", true),
    ] {
        let node = shop();
        let setup = "DELETE FROM a; INSERT INTO a SELECT generate_series(1, 16), 1;
            CREATE FUNCTION hold(own int) RETURNS void LANGUAGE plpgsql AS $$BEGIN
                PERFORM FROM a WHERE id = own; PERFORM FROM rates WHERE id = 1 FOR UPDATE;
            END$$";
        ask(&node, setup);
        let _holder = open(&node, &holder);
        for id in 2..=16 {
            let error = node.run(&joined(id, how)).error;
            let code = error.as_ref().map(|error| error.code.as_str());
            assert_eq!(code, is_refused.then_some("55P03"), "{how} of {id} after {holder}");
        }
    }
}

#[test]
fn a_new_rows_parent_is_checked_and_stays_locked() {
    for index in ["", "CREATE INDEX ON priced (rate)"] {
        let node = shop();
        let setup = "CREATE TABLE priced (id int PRIMARY KEY, rate int REFERENCES rates)";
        ask(&node, &format!("{setup}; {index}"));
        for id in 1..=16 {
            ask(&node, &format!("INSERT INTO priced VALUES ({id}, 1)"));
            ask(&node, &format!("INSERT INTO priced VALUES (-{id}, NULL)"));
            let error = node.run(&format!("INSERT INTO priced VALUES (100 + {id}, 99)")).error;
            assert_eq!(error.unwrap().code.as_str(), "23503");
        }
        ask(&node, "DELETE FROM priced");
        let _inserter = open(&node, "INSERT INTO priced VALUES (1, 1)");
        assert!(goes_through(&node, "UPDATE rates SET rate = 0 WHERE id = 2"));
        assert!(!goes_through(&node, "UPDATE rates SET id = 77 WHERE id = 1"));
    }
}
