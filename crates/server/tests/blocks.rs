//! What a client sees of conflicts between transactions.

use postgres::Client;
use postgres::error::SqlState;

use crate::harness::{Cluster, eventually};

fn counters(cluster: &Cluster) -> Client {
    let mut client = cluster.connect(0);
    let sql = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)";
    client.batch_execute(sql).unwrap();
    client
}

#[track_caller]
fn assert_loses(client: &mut Client, sql: &str, code: SqlState) {
    let error = client.batch_execute(sql).unwrap_err();
    assert_eq!(error.code(), Some(&code), "{error:?}");
}

/// Each holds one row and asks for the other's. The younger is the victim.
fn duel(older: &mut Client, younger: &mut Client) {
    std::thread::scope(|scope| {
        scope.spawn(|| {
            assert_loses(younger, "DELETE FROM t WHERE id = 1", SqlState::T_R_DEADLOCK_DETECTED)
        });
        older.batch_execute("DELETE FROM t WHERE id = 2; ROLLBACK").unwrap();
    });
}

#[test]
fn a_block_that_lost_a_conflict_keeps_its_age() {
    let cluster = Cluster::start(1);
    let (mut first, mut second, mut third) =
        (counters(&cluster), cluster.connect(0), cluster.connect(0));
    first.batch_execute("BEGIN; DELETE FROM t WHERE id = 1").unwrap();
    second.batch_execute("BEGIN; SAVEPOINT s; DELETE FROM t WHERE id = 2").unwrap();
    duel(&mut first, &mut second);
    assert_loses(&mut second, "ROLLBACK TO s", SqlState::T_R_SERIALIZATION_FAILURE);

    // The retry begins after the third, and yet is the older of the two.
    third.batch_execute("BEGIN; DELETE FROM t WHERE id = 2").unwrap();
    second.batch_execute("ROLLBACK; BEGIN; DELETE FROM t WHERE id = 1").unwrap();
    duel(&mut second, &mut third);
}

#[test]
fn a_failed_block_unlocks_without_waiting_for_its_rollback() {
    let cluster = Cluster::start(1);
    let mut failed = counters(&cluster);
    failed.batch_execute("SET idle_in_transaction_session_timeout = 0").unwrap();
    failed.batch_execute("BEGIN; DELETE FROM t; SELECT 1 / 0").unwrap_err();
    let mut other = cluster.connect(0);
    other.batch_execute("SET statement_timeout = '1min'").unwrap();
    assert_eq!(other.execute("DELETE FROM t", &[]).unwrap(), 2);
}

#[test]
fn a_block_that_arrives_whole_never_sees_a_conflict() {
    let cluster = Cluster::start(3);
    let mut reader = counters(&cluster);
    std::thread::scope(|scope| {
        for number in 0..6 {
            let mut client = cluster.connect(number % 3);
            client
                .batch_execute("PREPARE bump AS UPDATE t SET n = n * 1 + 1 WHERE id = $1")
                .unwrap();
            let bump = |id| format!("EXECUTE bump ({id})");
            let sql = format!("BEGIN; {}; {}; COMMIT", bump(1 + number % 2), bump(2 - number % 2));
            scope.spawn(move || (0..25).for_each(|_| client.batch_execute(&sql).unwrap()));
        }
    });
    assert_eq!(reader.query_one("SELECT sum(n) FROM t", &[]).unwrap().get::<_, i64>(0), 300);
}

#[test]
fn a_block_that_begins_by_setting_its_timeout_still_arrives_whole() {
    let cluster = Cluster::start(1);
    let (mut older, mut whole, mut watcher) =
        (counters(&cluster), cluster.connect(0), cluster.connect(0));
    older.batch_execute("BEGIN; DELETE FROM t WHERE id = 2").unwrap();
    let sql = "BEGIN; SELECT set_config('app.user', 'ann', true);
        SELECT set_config('search_path', 'public', true), set_config('statement_timeout', '1min', true);
        DO 'BEGIN UPDATE t SET n = n * 1 WHERE id = 1; END'; DELETE FROM t WHERE id = 2; COMMIT";
    std::thread::scope(|scope| {
        scope.spawn(|| whole.batch_execute(sql).unwrap());
        eventually("it waits", || {
            !watcher.query("SELECT FROM shardline_lock_waits", &[]).unwrap().is_empty()
        });
        older.batch_execute("DELETE FROM t WHERE id = 1; ROLLBACK").unwrap();
    });
}

const SET_TIMEOUT: &str = "CREATE FUNCTION set_timeout(span text) RETURNS void LANGUAGE plpgsql AS
    $$BEGIN EXECUTE format('SET LOCAL statement_timeout = %L', span); END$$";

#[test]
fn a_timeout_that_a_function_sets_holds_for_the_rest_of_its_batch() {
    let cluster = Cluster::start(3);
    let mut client = counters(&cluster);
    client.batch_execute(SET_TIMEOUT).unwrap();
    for begin in ["", "BEGIN"] {
        client.batch_execute(begin).unwrap();
        let sql = "SELECT set_timeout('200'); DELETE FROM t WHERE id = 1; SELECT pg_sleep(20)";
        assert_eq!(client.batch_execute(sql).unwrap_err().code().unwrap().code(), "57014");
        client.batch_execute("ROLLBACK").unwrap();
    }
    assert_eq!(client.execute("SELECT FROM t WHERE id = 1", &[]).unwrap(), 1);
    client.batch_execute("SET statement_timeout = 2000").unwrap();
    client.batch_execute("SELECT set_timeout('0'); SELECT pg_sleep(4.2)").unwrap();
}

#[test]
fn a_function_that_begins_by_setting_its_timeout_draws_its_numbers_once() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE receipts (id serial PRIMARY KEY);
        CREATE FUNCTION pay() RETURNS void LANGUAGE plpgsql AS
        $$BEGIN SET LOCAL statement_timeout = '1min'; INSERT INTO receipts DEFAULT VALUES; END$$";
    client.batch_execute(setup).unwrap();
    (0..3).for_each(|_| client.batch_execute("SELECT pay(); SELECT 1").unwrap());
    let ids = client.query_one("SELECT array_agg(id ORDER BY id) FROM receipts", &[]).unwrap();
    assert_eq!(ids.get::<_, Vec<i32>>(0), [1, 2, 3]);
}

#[test]
fn a_block_whose_function_sets_its_timeout_is_still_retried() {
    let cluster = Cluster::start(1);
    let (mut older, mut whole, mut watcher) =
        (counters(&cluster), cluster.connect(0), cluster.connect(0));
    older.batch_execute(SET_TIMEOUT).unwrap();
    older.batch_execute("BEGIN; DELETE FROM t WHERE id = 2").unwrap();
    let sql = "BEGIN; SELECT set_timeout('1min');
        DO 'BEGIN UPDATE t SET n = n * 1 WHERE id = 1; END'; DELETE FROM t WHERE id = 2; COMMIT";
    std::thread::scope(|scope| {
        scope.spawn(|| whole.batch_execute(sql).unwrap());
        eventually("it waits", || {
            !watcher.query("SELECT FROM shardline_lock_waits", &[]).unwrap().is_empty()
        });
        older.batch_execute("DELETE FROM t WHERE id = 1; ROLLBACK").unwrap();
    });
}

#[test]
fn a_wait_for_a_lock_shows_in_its_view() {
    let cluster = Cluster::start(3);
    let (mut watcher, mut older, mut younger) =
        (counters(&cluster), cluster.connect(1), cluster.connect(1));
    older.batch_execute("BEGIN; DELETE FROM t WHERE id = 1").unwrap();
    younger.batch_execute("BEGIN; DELETE FROM t WHERE id = 2").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| older.batch_execute("DELETE FROM t WHERE id = 2").unwrap());
        let waits = "SELECT FROM shardline_lock_waits JOIN shardline_partitions USING (partition)
                     JOIN shardline_nodes ON name = primary_node
                     WHERE table_name = 't' AND key = 'id = 2' AND mode = 'exclusive'";
        eventually("it shows", || watcher.query(waits, &[]).unwrap().len() == 1);
        younger.batch_execute("ROLLBACK").unwrap();
    });
}

#[test]
fn a_copy_in_pieces_is_one_statement() {
    const ROWS: usize = 40_000;
    let cluster = Cluster::start_with(2, &["--partitions", "4"]);
    let mut client = cluster.connect(0);
    let schema = "
        CREATE TABLE chain (id int PRIMARY KEY, next int REFERENCES chain, padding text);
        CREATE TABLE fired (id serial, what text, seen bigint);
        CREATE FUNCTION before() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN INSERT INTO fired (what, seen) SELECT tg_when, count(*) FROM chain; RETURN NULL; END$$;
        CREATE FUNCTION after() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN INSERT INTO fired (what, seen) SELECT tg_when, count(*) FROM added; RETURN NULL; END$$;
        CREATE TRIGGER b BEFORE INSERT ON chain EXECUTE FUNCTION before();
        CREATE TRIGGER a AFTER INSERT ON chain REFERENCING NEW TABLE AS added EXECUTE FUNCTION after()";
    client.batch_execute(schema).unwrap();
    let rows = (0..ROWS).map(|id| format!("{id}\t{}\t{id:080}\n", (id + 1) % ROWS));
    let rows = String::from_iter(rows);
    let copy = |client: &mut postgres::Client, last: &str| {
        let mut writer = client.copy_in("COPY chain FROM STDIN").unwrap();
        for part in [&rows, last] {
            std::io::Write::write_all(&mut writer, part.as_bytes()).unwrap();
        }
        writer.finish()
    };
    // One that fails leaves no events for the next.
    client.batch_execute("BEGIN; SAVEPOINT s").unwrap();
    copy(&mut client, "bad\n").unwrap_err();
    client.batch_execute("ROLLBACK TO s").unwrap();
    assert_eq!(copy(&mut client, "").unwrap(), ROWS as u64);
    client.batch_execute("COMMIT").unwrap();
    let fired = "SELECT string_agg(what || ' ' || seen, ', ' ORDER BY id) FROM fired";
    let fired: String = client.query_one(fired, &[]).unwrap().get(0);
    assert_eq!(fired, format!("BEFORE 0, AFTER {ROWS}"));
}

#[test]
fn a_user_without_rights_to_write_locks_nothing_until_that_has_cost_it_a_block() {
    let cluster = Cluster::start(1);
    let (mut gate, mut analyst) = (counters(&cluster), cluster.connect(0));
    gate.batch_execute("CREATE ROLE analyst; GRANT SELECT ON t TO analyst").unwrap();
    let mut is_locked =
        || gate.batch_execute("SET lock_timeout = 50; UPDATE t SET n = n + 1").is_err();
    analyst.batch_execute("SET SESSION AUTHORIZATION analyst").unwrap();
    for first in ["ROLLBACK; BEGIN", "ROLLBACK; BEGIN; SELECT count(*) FROM pg_class"] {
        analyst.batch_execute(first).unwrap();
        let mut sum = || analyst.query_one("SELECT sum(n) FROM t", &[]).unwrap().get::<_, i64>(0);
        let before = sum();
        assert!(!is_locked());
        assert_eq!(sum(), before);
    }
    let write = "CREATE TEMP TABLE notes AS TABLE t";
    assert_loses(&mut analyst, write, SqlState::T_R_SERIALIZATION_FAILURE);
    for sql in ["ROLLBACK", "BEGIN", "TABLE t", write, "COMMIT"] {
        analyst.batch_execute(sql).unwrap();
    }
}

#[test]
fn a_user_who_can_write_by_a_function_or_another_role_gets_no_snapshot() {
    let cluster = Cluster::start(1);
    let setup = "CREATE ROLE caller; CREATE ROLE member NOINHERIT; CREATE ROLE writer ROLE member;
        GRANT SELECT ON t TO PUBLIC; GRANT DELETE ON t TO writer;
        CREATE FUNCTION clear() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM t';
        REVOKE ALL ON FUNCTION clear FROM PUBLIC; GRANT EXECUTE ON FUNCTION clear TO caller";
    counters(&cluster).batch_execute(setup).unwrap();
    for (user, write) in
        [("caller", "SELECT clear()"), ("member", "SET ROLE writer; DELETE FROM t")]
    {
        let mut client = cluster.connect(0);
        for sql in
            [&format!("SET SESSION AUTHORIZATION {user}"), "BEGIN", "TABLE t", write, "COMMIT"]
        {
            client.batch_execute(sql).unwrap();
        }
    }
}

#[test]
fn an_idle_block_keeps_the_table_that_it_has_locked() {
    let cluster = Cluster::start(1);
    let (mut gate, mut holder) = (counters(&cluster), cluster.connect(0));
    holder.batch_execute("BEGIN; LOCK t IN SHARE MODE").unwrap();
    let write = "SET lock_timeout = 800; INSERT INTO t VALUES (3, 0)";
    assert_loses(&mut gate, write, SqlState::LOCK_NOT_AVAILABLE);
}

#[test]
fn a_block_that_has_found_no_such_role_does_not_come_after_its_maker() {
    let cluster = Cluster::start(3);
    let (mut block, mut admin) = (cluster.connect(0), cluster.connect(1));
    let ask = crate::harness::ask;
    ask(&mut admin, "CREATE TABLE turns (n int); INSERT INTO turns VALUES (0)");
    let caught = |sql| format!("DO $$BEGIN {sql}; EXCEPTION WHEN OTHERS THEN END$$");
    for look in [
        caught("SET LOCAL ROLE \"Tenant\""),
        caught("PERFORM set_config('session_authorization', 'Tenant', true)"),
        "SET ROLE \"Tenant\"".into(),
    ] {
        for (made, is_refused) in [("other", false), ("\"Tenant\"", true)] {
            ask(&mut block, "BEGIN; SAVEPOINT before");
            ask(&mut block, &look);
            ask(&mut block, "ROLLBACK TO before");
            admin.batch_execute(&format!("CREATE ROLE {made}; UPDATE turns SET n = 1")).unwrap();
            let end = ask(&mut block, "UPDATE turns SET n = 2; COMMIT");
            assert_eq!(end == "40001", is_refused, "{look}, then {made}: {end}");
            ask(&mut block, "ROLLBACK");
            admin.batch_execute(&format!("DROP ROLE {made}")).unwrap();
        }
    }
}
