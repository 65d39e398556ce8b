//! A long scan gives what its rows would one at a time.

use crate::harness::{Cluster, ask};

/// Integers of every length and sign, NULLs, and a column that the older rows lack.
const SOURCE: &str = "
    CREATE VIEW source AS SELECT n % 7 AS city, n AS id, (n * 7919 % 1000 - 500)::bigint << (n % 54) AS wide,
        nullif(n % 300, 17) AS small, (n % 1000 / 8.0)::numeric(9, 3) AS price, 'kind ' || n % 5 AS kind,
        timestamptz '2030-01-01 00:00Z' + n * interval '1 min' AS at, CASE WHEN n > 30000 THEN n ELSE 9 END AS late
    FROM generate_series(1, 40000) n;
    CREATE TABLE stored (city int, id int, wide bigint, small int, price numeric(9, 3), kind text, at timestamptz,
        PRIMARY KEY (city, id));
    INSERT INTO stored SELECT city, id, wide, small, price, kind, at FROM source WHERE id <= 30000;
    ALTER TABLE stored ADD late int DEFAULT 9;
    INSERT INTO stored SELECT * FROM source WHERE id > 30000";

const QUERIES: [&str; 11] = [
    "SELECT count(*), count(small), sum(wide - small), sum(late), avg(price), stddev(small) FROM rows",
    "SELECT min(wide), max(wide), min(kind), max(at), min(price), bit_xor(wide), sum(id) FROM rows",
    "SELECT kind, small % 3, count(*), sum(price) FILTER (WHERE id > 99) FROM rows GROUP BY 1, 2",
    "SELECT late / 31000, count(*) FROM (SELECT small, kind, late FROM rows GROUP BY 1, 2, 3) g GROUP BY 1",
    "SELECT price, count(*), max(kind) FROM rows GROUP BY 1 UNION ALL SELECT city, 0, min(kind) FROM rows GROUP BY 1",
    "SELECT id / 2, sum(wide) FROM rows GROUP BY 1",
    "SELECT sum(wide), count(*) FROM rows WHERE at < timestamptz '2030-01-20 00:00Z' + (now() - now()) AND small <> 3",
    "SELECT sum(small), md5(string_agg(id::text, ',')) FROM rows WHERE city = 3 AND id > 50",
    "SELECT count(DISTINCT small), sum(id) FROM rows WHERE kind LIKE '%3' AND late % 11 = 0",
    "SELECT id, wide, kind, late FROM rows WHERE small = 250 OR price = 0",
    "SELECT sum(CASE WHEN id < 0 THEN 1 / (length(current_user) * 0) ELSE id END) FROM rows",
];

fn start() -> (Cluster, postgres::Client) {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let mut client = cluster.connect(0);
    SOURCE.split(';').for_each(|statement| client.batch_execute(statement).unwrap());
    (cluster, client)
}

#[test]
fn answers_are_the_same_under_locks_and_on_a_snapshot() {
    let (_cluster, mut client) = start();
    let mut digest = |begin: &str, query: &str, rows: &str| {
        client.batch_execute(begin).unwrap();
        let query = query.replace("rows", rows);
        let sql = format!("SELECT md5(string_agg(q::text, ' ' ORDER BY q::text)) FROM ({query}) q");
        let answer = ask(&mut client, &sql);
        client.batch_execute("ROLLBACK").unwrap();
        answer
    };
    let expected = QUERIES.map(|query| digest("BEGIN", query, "source"));
    let after_a_write = "BEGIN; UPDATE stored SET small = small WHERE (city, id) = (1, 1)";
    assert_eq!(QUERIES.map(|query| digest(after_a_write, query, "stored")), expected);
    assert_eq!(QUERIES.map(|query| digest("BEGIN READ ONLY", query, "stored")), expected);
}

#[test]
fn an_error_in_a_late_row_is_raised_only_if_that_row_is_needed() {
    let (_cluster, mut client) = start();
    client.batch_execute("SET default_transaction_read_only = on").unwrap();
    let fails_last = "FROM stored WHERE 1 / (id - 39997) + id = 39990";
    for query in ["SELECT sum(1 / (id - 39997)) FROM stored", &format!("SELECT id {fails_last}")] {
        let error = client.batch_execute(query).unwrap_err();
        assert_eq!(error.code().unwrap().code(), "22012", "{query}");
    }
    let fails_last = "FROM stored WHERE city = 6 AND 1 / (id - 39997) + id = 39990";
    assert_eq!(ask(&mut client, &format!("SELECT EXISTS (SELECT {fails_last})")), "t");
}
