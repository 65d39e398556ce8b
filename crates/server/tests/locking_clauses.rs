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
fn nowait_fails_on_a_row_lock_though_other_partitions_are_only_read() {
    let cluster = Cluster::start_with(3, &["--partitions", "8"]);
    let [holder, other] = &mut [0, 1].map(|node| cluster.connect(node));
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX ON t (n);
        INSERT INTO t VALUES (1, 0), (2, 0)";
    holder.batch_execute(table).unwrap();
    ask(other, "SET statement_timeout = '10s'");
    for lock in ["SELECT FROM t FOR UPDATE", "UPDATE t SET n = n * 2", "SELECT FROM t FOR SHARE"] {
        holder.batch_execute(&format!("BEGIN; {lock}")).unwrap();
        for condition in ["true", "id IN (1, 11, 12, 13, 14, 15, 16)", "n = 0"] {
            let query = format!("SELECT FROM t WHERE {condition} FOR UPDATE NOWAIT");
            assert_eq!(ask(other, &query), "55P03", "{lock}; {query}");
            other.batch_execute("BEGIN; SELECT 1; SAVEPOINT s").unwrap();
            assert_eq!(ask(other, &query), "55P03", "{lock}; BEGIN; {query}");
            other.batch_execute("ROLLBACK TO s; COMMIT").unwrap();
        }
        holder.batch_execute("ROLLBACK").unwrap();
    }
}
