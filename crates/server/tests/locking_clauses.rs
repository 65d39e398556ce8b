//! What a locking clause keeps other transactions from doing.

use crate::harness::Cluster;
use crate::sessions::ask;

const STRENGTHS: [&str; 4] = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"];

#[test]
fn every_clause_keeps_a_reference_tables_row() {
    let cluster = Cluster::start_with(3, &["--partitions", "8"]);
    let [holder, other] = &mut [0, 1].map(|node| cluster.connect(node));
    for sql in [
        "CREATE TABLE fares (id int PRIMARY KEY, cents int); INSERT INTO fares VALUES (1, 250)",
        "CREATE TABLE trips (id int PRIMARY KEY, fare int); INSERT INTO trips VALUES (5, 1)",
        "SELECT create_reference_table('fares')",
    ] {
        holder.batch_execute(sql).unwrap();
    }
    ask(other, "SET lock_timeout = 400");
    for strength in STRENGTHS {
        for from in
            ["fares WHERE id = 1", "fares", "fares, trips t WHERE t.id = 5 AND fare = fares.id"]
        {
            let query = format!("BEGIN; SELECT fares.id FROM {from} FOR {strength} OF fares");
            assert_eq!(ask(holder, &query), "1", "{query}");
            for rival in ["SELECT FROM fares WHERE id = 1 FOR UPDATE NOWAIT", "DELETE FROM fares"] {
                assert_eq!(ask(other, rival), "55P03", "{query}");
            }
            assert_eq!(ask(holder, "COMMIT"), "");
        }
        let query = format!("BEGIN READ ONLY; SELECT id FROM fares FOR {strength}");
        assert_eq!(ask(holder, &query), "25006", "{query}");
        ask(holder, "ROLLBACK");
    }
}

#[test]
fn a_block_keeps_its_locks_though_its_clause_finds_nothing() {
    let cluster = Cluster::start_with(3, &["--partitions", "8"]);
    let [holder, other] = &mut [0, 1].map(|node| cluster.connect(node));
    let table = "CREATE TABLE trips (id int PRIMARY KEY, rider int); CREATE INDEX ON trips (rider)";
    holder.batch_execute(table).unwrap();
    ask(other, "SET lock_timeout = 700");
    for strength in STRENGTHS {
        for condition in ["rider = 7", "id = 1", "id + rider > 0"] {
            let query = format!("SELECT id FROM trips WHERE {condition} FOR {strength}");
            for sql in ["BEGIN", &query] {
                assert_eq!(ask(holder, sql), "");
            }
            assert_eq!(ask(other, "INSERT INTO trips VALUES (1, 7)"), "55P03", "{query}");
            assert_eq!(ask(holder, "INSERT INTO trips VALUES (2, 7); ROLLBACK"), "", "{query}");
        }
    }
}

#[test]
fn a_handled_nowait_does_not_fail_the_next() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let [taker, locker, reader] = &mut [0, 1, 2].map(|node| cluster.connect(node));
    let setup = "CREATE TABLE purses (rider int, id int, PRIMARY KEY (rider, id));
        INSERT INTO purses VALUES (1, 1), (1, 2);
        CREATE FUNCTION take() RETURNS int LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..2 LOOP
            BEGIN PERFORM FROM purses WHERE rider = 1 AND id = i FOR UPDATE NOWAIT; RETURN i;
            EXCEPTION WHEN lock_not_available THEN NULL; END;
        END LOOP; RETURN NULL; END $$";
    taker.batch_execute(setup).unwrap();
    locker
        .batch_execute("BEGIN; SELECT FROM purses WHERE rider = 1 AND id = 1 FOR UPDATE")
        .unwrap();
    reader.batch_execute("BEGIN; SELECT FROM purses WHERE rider = 1 AND id = 2").unwrap();
    assert_eq!(ask(taker, "SELECT take()"), "2");
}
