//! A join or a grouping of many rows gives what it does at the coordinator.

use crate::node::TestNode;
use crate::splits::ask;
use crate::{in_block, render};

/// A tenth of the trips have no rider, and over half have the same one. Their notes take several passes.
const TABLES: &str = "CREATE TABLE trips (id int PRIMARY KEY, rider bigint, stop int, note text);
    CREATE TABLE riders (rider int PRIMARY KEY, city int);
    CREATE TABLE cards (rider int PRIMARY KEY, kind int);
    CREATE TABLE stops (id int PRIMARY KEY, stop int);
    SELECT create_distributed_table('cards', 'rider', 100);
    INSERT INTO trips SELECT n, CASE WHEN n % 10 > 3 THEN 7 WHEN n % 10 > 0 THEN n % 9000 END, n % 700, n::text
        FROM generate_series(1, 70000) n;
    INSERT INTO riders SELECT n, n % 14 FROM generate_series(5, 10000) n;
    INSERT INTO cards SELECT n, n % 3 FROM generate_series(1, 12000, 2) n;
    INSERT INTO stops SELECT n, n % 800 FROM generate_series(1, 1000) n";

const QUERIES: [&str; 11] = [
    "SELECT city, sum(id) FROM TRIPS JOIN riders USING (rider) GROUP BY 1 ORDER BY 1",
    "SELECT count(*), count(id), count(city), max(wide) FROM WIDE FULL JOIN riders USING (rider)",
    "SELECT count(*), count(id), max(wide) FROM cards LEFT JOIN WIDE USING (rider)",
    "SELECT count(*), count(id), max(wide) FROM riders r LEFT JOIN (WIDE JOIN riders USING (rider)) USING (rider)",
    "SELECT count(*), sum(id) FROM TRIPS WHERE NOT EXISTS (SELECT FROM riders r WHERE r.rider = t.rider)",
    "SELECT sum(s.id * city), count(kind) FROM TRIPS JOIN stops s USING (stop) JOIN riders USING (rider) LEFT JOIN cards USING (rider)",
    "SELECT note, stop, avg(rider) FROM TRIPS GROUP BY 1, 2 ORDER BY 3, 1 LIMIT 3 OFFSET 2",
    "SELECT count(DISTINCT note), count(*), max(DISTINCT note) FROM TRIPS",
    "SELECT stop, count(DISTINCT note) FROM TRIPS GROUP BY 1 ORDER BY 1 LIMIT 3",
    "SELECT stop, md5(string_agg(DISTINCT note, ',')), count(DISTINCT rider) FROM TRIPS GROUP BY 1 ORDER BY 1 LIMIT 3",
    "SELECT count(*) FROM (SELECT DISTINCT id / 2 + stop, note FROM TRIPS) d",
];

#[test]
fn repartitioning_changes_no_answer() {
    let node = TestNode::start(4);
    ask(&node, TABLES);
    for query in QUERIES {
        let text = |filter: &str| {
            let wide = format!("(SELECT *, rpad(note, 220) wide FROM trips {filter}) t");
            query
                .replace("WIDE", &wide)
                .replace("TRIPS", &format!("(SELECT * FROM trips {filter}) t"))
        };
        // A volatile plan cannot be sampled, so it keeps to the coordinator.
        let usual = ask(&node, &text("WHERE random() < 2"));
        // It measures only the usual plan.
        assert!(
            ask(&node, &format!("EXPLAIN ANALYZE {}", text(""))).contains("never executed"),
            "{query}"
        );
        assert_eq!(ask(&node, &text("")), usual, "{query}");
        assert_eq!(render(&in_block(&node, &text(""))).trim_end(), usual, "{query}");
    }
}

#[test]
fn a_side_with_listed_keys_keeps_its_rows() {
    let node = TestNode::start(4);
    ask(&node, TABLES);
    let join = "SELECT count(few.id) FROM (SELECT * FROM trips WHERE id IN (1, 2, 3, 4, 5)) few
        FULL JOIN trips USING (note)";
    assert_eq!(ask(&node, join), ask(&node, "SELECT 5::bigint AS count"));
}

#[test]
fn a_join_ignores_what_earlier_statements_left_in_its_variables() {
    let node = TestNode::start(4);
    let lists =
        [0, 1, 2, 3].map(|n| format!("id = ANY (ARRAY(SELECT id FROM few WHERE id > {n}))"));
    for statement in [
        "CREATE TABLE few (id int PRIMARY KEY); INSERT INTO few VALUES (5), (9)",
        "CREATE TABLE orders (tenant int, id int, ref int, PRIMARY KEY (tenant, id))",
        "CREATE TABLE payments (tenant int, id int, ref int UNIQUE, PRIMARY KEY (tenant, id))",
        "INSERT INTO orders SELECT i % 20000, i, i FROM generate_series(1, 70000) i",
        "INSERT INTO payments SELECT * FROM orders",
        &format!(
            "CREATE FUNCTION paid() RETURNS bigint LANGUAGE plpgsql AS 'DECLARE n bigint; BEGIN
                SELECT count(*) INTO n FROM few WHERE {};
                SELECT count(*) INTO n FROM orders JOIN payments USING (tenant, ref); RETURN n; END'",
            lists.join(" AND ")
        ),
    ] {
        ask(&node, statement);
    }
    assert_eq!(ask(&node, "SELECT paid()"), ask(&node, "SELECT 70000::bigint AS paid"));
}
