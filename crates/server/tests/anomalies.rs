//! The classic isolation anomalies cannot happen, whichever nodes the sessions use.
//!
//! Each case is run in many interleavings, and must be explained by a serial order. To show that
//! the cases have teeth, each must also be caught on PostgreSQL at READ COMMITTED, unless even that
//! level prevents it.

use postgres::Client;
use shardline_oracle::{Anomaly, Reference};

use crate::harness::{self, Cluster};

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0), tag text UNIQUE, kind int);
    CREATE INDEX ON t (kind);
    CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t);
    CREATE TABLE setting (id int PRIMARY KEY, n int);
    CREATE TABLE entry (owner int, id int, PRIMARY KEY (owner, id));
    INSERT INTO setting VALUES (1, 0);";

/// The state of the cluster as each interleaving begins.
struct Start {
    node_flags: &'static [&'static str],
    reset: &'static str,
    settles: bool,
}

/// Statements are quick, so the sessions keep to their schedule.
const CALM: Start = Start {
    node_flags: &["--partitions", "13"],
    reset: "
        DELETE FROM child; DELETE FROM t; DELETE FROM entry;
        INSERT INTO t VALUES (1, 10, 'a', 1), (2, 20, 'b', 1);
        UPDATE setting SET n = 0 WHERE n <> 0;",
    settles: true,
};

/// Hundreds of partitions are still hearing of the reset, and of a new reference table.
const STIRRED: Start = Start {
    node_flags: &[],
    reset: "
        DELETE FROM child; DELETE FROM t; DELETE FROM setting; DELETE FROM entry;
        INSERT INTO t VALUES (1, 10, 'a', 1), (2, 20, 'b', 1);
        INSERT INTO setting VALUES (1, 0);",
    settles: false,
};

const CONTENTS: &str = "
    SELECT concat_ws(' ', id, n, tag) FROM t UNION ALL SELECT 'child' || id FROM child
    UNION ALL SELECT 'setting' || n FROM setting UNION ALL SELECT 'entry' || id FROM entry";

const READ_1: &str = "SELECT n FROM t WHERE id = 1";
const READ_2: &str = "SELECT n FROM t WHERE id = 2";
const SET_1: &str = "UPDATE t SET n = 11 WHERE id = 1";
const SET_2: &str = "UPDATE t SET n = 21 WHERE id = 2";
const CLEAR_1: &str = "UPDATE t SET n = 0 WHERE id = 1";
const CLEAR_2: &str = "UPDATE t SET n = 0 WHERE id = 2";
const CREDIT_1: &str = "UPDATE t SET n = n + 5 WHERE id = 1";
const DEBIT_1: &str = "UPDATE t SET n = n - 7 WHERE id = 1";
const DEBIT_2: &str = "UPDATE t SET n = n - 5 WHERE id = 2";
const GUARDED_DEBIT_1: &str = "UPDATE t SET n = n - 12 WHERE id = 1 AND n >= 12";
const INSERT_3: &str = "INSERT INTO t VALUES (3, 30, 'c', 2)";
const INSERT_4: &str = "INSERT INTO t VALUES (4, 40, 'd', 2)";
const SUM: &str = "SELECT sum(n) FROM t";
const BY_INDEX: &str = "SELECT id FROM t WHERE kind = 2";
const RANGE: &str = "SELECT id FROM entry WHERE owner = 1 AND id BETWEEN 1 AND 9";
const COMMIT: &str = "COMMIT";

type Sessions = &'static [&'static [&'static str]];

/// Makes a module of each case, with a test for each check.
macro_rules! cases {
    ($checks:tt $($name:ident: $sessions:expr,)*) => {$(
        mod $name {
            use super::*;
            cases!(@tests $checks $sessions);
        }
    )*};
    (@tests [$($check:ident),*] $sessions:expr) => {$(
        #[test]
        fn $check() {
            super::$check($sessions);
        }
    )*};
}

// Those that READ COMMITTED allows.
cases! {
    [is_prevented, is_prevented_straight_after_a_wide_write, is_caught_at_read_committed]
    unrepeatable_read: &[&[READ_1, READ_1, COMMIT], &[SET_1, COMMIT]],
    lost_update_p4: &[&[READ_1, SET_1, COMMIT], &[READ_1, CLEAR_1, COMMIT]],
    read_skew_g_single: &[&[READ_1, READ_2, COMMIT], &[SET_1, SET_2, COMMIT]],
    write_skew_g2_item: &[&[READ_2, CLEAR_1, COMMIT], &[READ_1, CLEAR_2, COMMIT]],
    circular_information_flow_g1c: &[&[SET_1, READ_2, COMMIT], &[SET_2, READ_1, COMMIT]],
    phantom_pmp: &[&[SUM, SUM, COMMIT], &[INSERT_3, COMMIT]],
    write_skew_on_a_scan_g2: &[&[SUM, INSERT_3, COMMIT], &[SUM, INSERT_4, COMMIT]],
    write_skew_on_an_index: &[&[BY_INDEX, INSERT_3, COMMIT], &[BY_INDEX, INSERT_4, COMMIT]],
    write_skew_on_a_range: &[
        &[RANGE, "INSERT INTO entry VALUES (1, 1)", COMMIT],
        &[RANGE, "INSERT INTO entry VALUES (1, 9)", COMMIT],
    ],
    write_skew_on_missing_keys: &[
        &["SELECT n FROM t WHERE id = 4", INSERT_3, COMMIT],
        &["SELECT n FROM t WHERE tag = 'c'", INSERT_4, COMMIT],
    ],
    write_skew_through_a_limit: &[
        &["SELECT id FROM entry WHERE owner = 1 ORDER BY id LIMIT 1", SET_1, COMMIT],
        &[READ_1, "INSERT INTO entry VALUES (1, 5)", COMMIT],
    ],
    write_skew_through_a_reference_table: &[
        &["SELECT n FROM setting WHERE id = 1", SET_1, COMMIT],
        &[READ_1, "UPDATE setting SET n = 1", COMMIT],
    ],
    a_write_that_misses_a_new_row: &[
        &["DELETE FROM t WHERE n > 25", SET_1, COMMIT],
        &[INSERT_3, READ_1, COMMIT],
    ],
    read_only_anomaly: &[&[SUM, CLEAR_1, COMMIT], &[SET_2, COMMIT], &[READ_1, READ_2, COMMIT]],
    a_report_across_a_transfer: &[
        &[DEBIT_2, CREDIT_1, COMMIT],
        &[READ_1, "SELECT sum(n) FROM t WHERE id > 1", COMMIT],
    ],
    a_guard_that_misses_a_credit: &[&[CREDIT_1, READ_2, COMMIT], &[GUARDED_DEBIT_1, SET_2, COMMIT]],
    a_read_that_was_rolled_back_to_a_savepoint: &[
        &["SAVEPOINT s", READ_2, "ROLLBACK TO s", CLEAR_1, COMMIT],
        &[READ_1, CLEAR_2, COMMIT],
    ],
}

// Those that any sound database prevents.
cases! {
    [is_prevented, is_prevented_straight_after_a_wide_write]
    dirty_write_g0: &[&[SET_1, SET_2, COMMIT], &[CLEAR_1, CLEAR_2, COMMIT]],
    deadlock: &[&[SET_1, SET_2, COMMIT], &[CLEAR_2, CLEAR_1, COMMIT]],
    aborted_read_g1a: &[&[SET_1, "ROLLBACK"], &[READ_1, READ_1, COMMIT]],
    intermediate_read_g1b: &[&[CLEAR_1, SET_1, COMMIT], &[READ_1, COMMIT]],
    an_observed_transaction_vanishes_otv: &[
        &[SET_1, SET_2, COMMIT], &[CLEAR_1, CLEAR_2, COMMIT], &["SELECT n FROM t", COMMIT],
    ],
    overdraft: &[&[DEBIT_1, COMMIT], &[DEBIT_1, COMMIT], &[CREDIT_1, "ROLLBACK"]],
    a_debit_beside_a_guard: &[&[CREDIT_1, COMMIT], &[GUARDED_DEBIT_1, COMMIT], &[DEBIT_1, COMMIT]],
    duplicate_key: &[&[INSERT_3, COMMIT], &["UPDATE t SET tag = 'c' WHERE id = 1", COMMIT]],
    orphan: &[
        &["INSERT INTO child VALUES (7, 2)", COMMIT], &["DELETE FROM t WHERE id = 2", COMMIT],
    ],
}

fn find(start: &Start, sessions: Sessions, clients: &mut [Client]) -> Option<String> {
    let anomaly =
        Anomaly { reset: start.reset, sessions, contents: CONTENTS, settles: start.settles };
    anomaly.find(clients).unwrap()
}

fn assert_prevented(start: &Start, sessions: Sessions) {
    let cluster = Cluster::start_with(3, start.node_flags);
    let mut clients = [0, 1, 2].map(|node| cluster.connect(node));
    clients[0].batch_execute(SCHEMA).unwrap();
    clients[0].batch_execute("SELECT create_reference_table('setting')").unwrap();
    assert_eq!(find(start, sessions, &mut clients), None);
}

fn is_prevented(sessions: Sessions) {
    assert_prevented(&CALM, sessions);
}

fn is_prevented_straight_after_a_wide_write(sessions: Sessions) {
    assert_prevented(&STIRRED, sessions);
}

fn is_caught_at_read_committed(sessions: Sessions) {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let mut clients = [(); 3].map(|()| postgres.connect().unwrap());
    clients[0].batch_execute(SCHEMA).unwrap();
    // Only a schedule that keeps to time shows an anomaly, and a busy machine may not.
    harness::eventually("it shows", || find(&CALM, sessions, &mut clients).is_some());
}
