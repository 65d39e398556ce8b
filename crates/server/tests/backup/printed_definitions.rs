//! A definition is printed so that it means the same, whatever has been renamed or added since.

use std::process::Command;

use super::restorable::{connect, small};
use super::{ask, backup, restore};
use crate::harness::{self, Cluster, succeed};

const SCHEMA: &str =
    "CREATE TABLE cards (id int, city text);  CREATE TABLE visits (card int, city text);
    CREATE SCHEMA other;  CREATE TABLE other.cards (number int);
    INSERT INTO cards VALUES (1, 'lyon'), (2, 'nice'), (3, 'paris');
    INSERT INTO visits VALUES (1, 'lyon'), (2, 'paris');  INSERT INTO other.cards VALUES (2), (3);
    CREATE FUNCTION is_first(cards) RETURNS bool RETURN ($1).id = 1;
    CREATE FUNCTION may_be_first(item jsonb) RETURNS bool
        RETURN coalesce(item ->> 'id', item ->> 'card', '1') = '1';
    GRANT USAGE ON SCHEMA other TO app;  GRANT SELECT ON cards, visits, other.cards TO app;
    ALTER TABLE cards ENABLE ROW LEVEL SECURITY";

/// Each lets only the first card through.
const POLICIES: &[&str] = &[
    "may_be_first(to_jsonb(cards))",
    "is_first(cards)",
    "is_first(cards.*)",
    "(cards).id = 1 AND cards IS DISTINCT FROM NULL",
    "ROW(cards.*)::text = '(1,lyon)'",
    "ROW(cards)::text LIKE '(\"(1,%'",
    "(SELECT is_first(cards) FROM (SELECT cards) own)",
    "EXISTS (SELECT FROM visits m WHERE m.card = id AND may_be_first(to_jsonb(m)))",
    "EXISTS (SELECT FROM visits m WHERE m.card = cards.id AND m.city = cards.city)",
    "EXISTS (SELECT FROM visits m WHERE is_first(cards))",
    "'lyon' IN (SELECT city FROM (SELECT cards.city UNION SELECT v.city FROM visits v WHERE card = id) places)",
    "(SELECT to_jsonb(places) ->> 'city' = 'lyon' FROM (SELECT city::text) places)",
    "EXISTS (SELECT FROM (SELECT id AS card, city) own NATURAL JOIN visits)",
    "(SELECT city = 'lyon' FROM (SELECT cards.*) own)",
    "(SELECT city = 'lyon' FROM (SELECT (cards).city) own)",
    "(SELECT own.city = 'lyon' FROM (SELECT (cards).*) own)",
    "NOT EXISTS (SELECT FROM other.cards WHERE number = id)",
    "EXISTS (WITH m AS (SELECT 1 AS n) SELECT FROM m, generate_series(1, 1) cards WHERE n = id)",
];

const MIGRATIONS: &[&str] = &[
    "SELECT",
    "ALTER TABLE cards ADD cards text DEFAULT '', ADD m text DEFAULT '', ADD own text",
    "ALTER TABLE cards RENAME city TO home;  ALTER TABLE cards ADD city text DEFAULT 'lyon'",
    "ALTER TABLE cards RENAME city TO cards",
    "ALTER TABLE cards RENAME id TO number",
    "ALTER TABLE cards RENAME TO m",
    "ALTER TABLE cards RENAME TO city",
    "ALTER TABLE cards RENAME id TO card;  ALTER TABLE cards RENAME TO m",
];

/// Each policy is for a role of its own.
fn assert_only_the_first_card_is_seen(cluster: &Cluster, database: &str, migration: &str) {
    let mut client = connect(cluster, database);
    let table = harness::ask(&mut client, "SELECT polrelid::regclass FROM pg_policy");
    let policies = POLICIES.iter().enumerate();
    // A row's JSON has its columns' present names.
    for (number, policy) in policies.filter(|it| it.0 > 0 || !migration.contains("RENAME id")) {
        let count = format!("SET ROLE r{number}; SELECT count(*) FROM {table}");
        assert_eq!(
            harness::ask(&mut client, &count),
            "1",
            "{database}: {policy} after {migration}"
        );
    }
}

#[test]
fn a_policy_shows_the_same_rows_after_a_restore() {
    let [source, first, second] = [small(), small(), small()];
    ask(&source, "CREATE ROLE app");
    (0..POLICIES.len()).for_each(|it| _ = ask(&source, &format!("CREATE ROLE r{it} IN ROLE app")));
    for (number, migration) in MIGRATIONS.iter().enumerate() {
        ask(&source, &format!("CREATE DATABASE d{number}"));
        let mut client = connect(&source, &format!("d{number}"));
        client.batch_execute(SCHEMA).unwrap();
        for (number, policy) in POLICIES.iter().enumerate() {
            let create = format!("CREATE POLICY p{number} ON cards TO r{number} USING ({policy})");
            client.batch_execute(&create).expect(policy);
        }
        client.batch_execute(migration).unwrap();
    }
    // What has been printed must bear printing again.
    for (from, to) in [(&source, &first), (&first, &second)] {
        succeed(&mut backup(from, &from.dir().join("backup")));
        succeed(&mut restore(to, &from.dir().join("backup")));
    }
    for (number, migration) in MIGRATIONS.iter().enumerate() {
        let (own, copy) = (format!("d{number}"), format!("copy{number}"));
        let file = source.dir().join(&copy);
        ask(&source, &format!("CREATE DATABASE {copy}"));
        let url = |name| format!("postgresql://shardline@{}/{name}", source.sql_address(0));
        succeed(Command::new("pg_dump").arg(url(&own)).arg("-f").arg(&file));
        succeed(
            Command::new("psql")
                .args(["-X", "-v", "ON_ERROR_STOP=1", &url(&copy), "-f"])
                .arg(&file),
        );
        for (cluster, database) in
            [(&source, &own), (&first, &own), (&second, &own), (&source, &copy)]
        {
            assert_only_the_first_card_is_seen(cluster, database, migration);
        }
    }
    let texts = "SELECT string_agg(qual, ' ' ORDER BY policyname) FROM pg_policies";
    let [before, after] = ["d0", "copy0"].map(|it| harness::ask(&mut connect(&source, it), texts));
    assert_eq!(before, after);
}
