//! The consumers of PostgreSQL's logical replication, reading the change feed while nodes fail.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use shardline_oracle::Reference;

use super::java;
use crate::harness::{Cluster, Payments, eventually, succeed};

const BOOKS: &str = "SELECT (SELECT (count(*), sum(id))::text FROM ledger)
    || (SELECT array_agg(balance ORDER BY id)::text FROM accounts)";
const ROLE: &str = "CREATE USER reader REPLICATION PASSWORD 'secret';
    GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader";

fn ask(client: &mut postgres::Client, sql: &str) -> String {
    client.query_one(sql, &[]).unwrap().get::<_, Option<String>>(0).unwrap_or_default()
}

/// A connection string that tries these nodes in turn.
fn publisher(cluster: &Cluster, nodes: &[u16]) -> String {
    let ports = Vec::from_iter(nodes.iter().map(|&node| cluster.sql_port(node).to_string()));
    let (hosts, ports) = (vec!["127.0.0.1"; nodes.len()].join(","), ports.join(","));
    format!("host={hosts} port={ports} user=reader password=secret dbname=shardline")
}

#[test]
#[ignore = "run by make test-applications"]
fn postgresql_subscribes() {
    const TABLES: &str = "
        CREATE TYPE mood AS ENUM ('calm', 'cross');
        CREATE TABLE things (id int PRIMARY KEY, name text UNIQUE, price numeric(8, 2), tags text[],
            extra jsonb, mood mood, at timestamptz, twice int GENERATED ALWAYS AS (2 * id) STORED);
        CREATE TABLE fares (id int PRIMARY KEY, fare int);
        CREATE TABLE shared (id int PRIMARY KEY, n int);
        CREATE TABLE heap (n int); ALTER TABLE heap REPLICA IDENTITY FULL;";
    const CONTENTS: &str = "SELECT concat((SELECT array_agg(t ORDER BY id) FROM things t),
        (SELECT array_agg((id, fare) ORDER BY id) FROM fares), (SELECT array_agg(n ORDER BY n) FROM heap),
        (SELECT array_agg(s ORDER BY id) FROM shared s), (SELECT array_agg(d ORDER BY id) FROM days d))";
    let postgres = Reference::start().unwrap().expect("PostgreSQL is not installed");
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    let (ours, theirs) = (&mut cluster.connect(0), &mut postgres.connect().unwrap());
    Payments::create_tables(&cluster);
    ours.batch_execute(TABLES).unwrap();
    ours.batch_execute(
        "SELECT create_reference_table('fares'); ALTER TABLE fares ADD unlisted int;
         CREATE TABLE days (id int PRIMARY KEY) PARTITION BY RANGE (id);
         CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (10);
         CREATE TABLE late PARTITION OF days DEFAULT;
         INSERT INTO things SELECT n, 'thing ' || n, n / 4.0, ARRAY['a', n::text], '{\"a\": 1}', 'calm', '2026-01-01'
             FROM generate_series(1, 50) n;
         INSERT INTO fares VALUES (1, 150); INSERT INTO days VALUES (1), (11);
         INSERT INTO shared SELECT n, 0 FROM generate_series(1, 50) n;
         CREATE PUBLICATION whole FOR TABLE accounts, ledger, things, fares (id, fare), heap, days
             WITH (publish_via_partition_root);
         CREATE PUBLICATION half_0 FOR TABLE shared WHERE (shardline_share(id, 2) = 0);
         CREATE PUBLICATION half_1 FOR TABLE shared WHERE (shardline_share(id, 2) = 1)",
    )
    .unwrap();
    ours.batch_execute(ROLE).unwrap();
    theirs.batch_execute(TABLES).unwrap();
    theirs
        .batch_execute(
            "CREATE TABLE days (id int PRIMARY KEY); CREATE TABLE ledger (id bigint PRIMARY KEY);
             CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)",
        )
        .unwrap();
    for tuning in
        ["ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'", "SELECT pg_reload_conf()"]
    {
        theirs.batch_execute(tuning).unwrap();
    }

    let payments = Payments::start(&cluster, &[0, 1]);
    let source = publisher(&cluster, &[3, 2]);
    for (name, binary) in [("whole", false), ("half_0", true), ("half_1", false)] {
        let subscribe = format!(
            "CREATE SUBSCRIPTION {name} CONNECTION '{source}' PUBLICATION {name} WITH (binary = {binary})"
        );
        theirs.batch_execute(&subscribe).unwrap();
        let copying = "SELECT count(*)::text FROM pg_subscription_rel WHERE srsubstate <> 'r'";
        eventually("the tables are copied", || ask(theirs, copying) == "0");
    }
    let sum = "SELECT sum(balance)::text FROM accounts";
    assert_eq!(ask(theirs, sum), "0");
    cluster.kill(3);
    payments.await_more();
    cluster.restart(3);
    payments.finish().check(&cluster, 0);

    theirs.batch_execute("ALTER TABLE things ADD note text").unwrap();
    for change in [
        "UPDATE things SET id = id + 1",
        "UPDATE things SET name = 'spare' WHERE id = 2; UPDATE things SET name = 'thing 1' WHERE id = 3;
         UPDATE things SET name = 'thing 2' WHERE id = 2",
        "ALTER TABLE things ADD note text; UPDATE things SET note = 'new', mood = 'cross' WHERE id < 9",
        "ALTER TABLE things ALTER name TYPE varchar(20); DELETE FROM things WHERE id > 40",
        "INSERT INTO fares VALUES (2, 300); UPDATE fares SET fare = fare + 1",
        "INSERT INTO heap VALUES (1); TRUNCATE heap; INSERT INTO heap VALUES (2), (2), (3); DELETE FROM heap WHERE n = 3",
        "UPDATE days SET id = 12 WHERE id = 1; INSERT INTO days VALUES (2)",
        "UPDATE shared SET n = n + id; UPDATE shared SET id = id + 100 WHERE id < 20",
    ] {
        ours.batch_execute(change).unwrap();
    }
    for query in [BOOKS, CONTENTS] {
        let expected = ask(ours, query);
        eventually("the subscriber has caught up", || ask(theirs, query) == expected);
    }
    // A table that leaves the publication and comes back is copied again, with no row twice.
    let refresh = "ALTER SUBSCRIPTION whole REFRESH PUBLICATION";
    ours.batch_execute("ALTER PUBLICATION whole DROP TABLE heap").unwrap();
    for sql in [refresh, "DELETE FROM heap"] {
        theirs.batch_execute(sql).unwrap();
    }
    ours.batch_execute(
        "ALTER PUBLICATION whole ADD TABLE heap; INSERT INTO heap VALUES (4), (5);
         INSERT INTO fares VALUES (3, 0)",
    )
    .unwrap();
    eventually("the rows have come by", || ask(theirs, "SELECT max(id)::text FROM fares") == "3");
    assert_eq!(ask(theirs, "SELECT count(*)::text FROM heap"), "0");
    theirs.batch_execute(refresh).unwrap();
    let expected = ask(ours, CONTENTS);
    eventually("the table is copied again", || ask(theirs, CONTENTS) == expected);
    for name in ["whole", "half_0", "half_1"] {
        theirs.batch_execute(&format!("DROP SUBSCRIPTION {name}")).unwrap();
    }
    assert_eq!(ask(ours, "SELECT count(*)::text FROM pg_replication_slots"), "0");
}

fn await_acknowledgement(ours: &mut postgres::Client) {
    let now = ask(ours, "SELECT pg_current_wal_lsn()::text");
    let passed =
        format!("SELECT bool_and(confirmed_flush_lsn > '{now}')::text FROM pg_replication_slots");
    eventually("the main slot has acknowledged the rows", || ask(ours, &passed) == "true");
}

/// The statements of one numbered step of the recipe in the manual.
fn recipe_step(number: u32) -> &'static str {
    let manual = include_str!("../../../../docs/using/change-feed.md");
    let (_, recipe) = manual.split_once("### Catching up an archive").unwrap();
    let (_, step) = recipe.split_once(&format!("-- {number}. ")).unwrap();
    let (_, statements) = step.split_once('\n').unwrap();
    statements.split("\n\n").next().unwrap().trim_end_matches('`')
}

#[test]
#[ignore = "run by make test-applications"]
fn the_documented_recipe_catches_up_an_archive_whose_slot_was_lost() {
    const TABLE: &str = "CREATE TABLE fare_ledger (id int PRIMARY KEY, memo text, at date)";
    let postgres = Reference::start().unwrap().expect("PostgreSQL is not installed");
    let cluster =
        Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "200KiB"]);
    let (ours, theirs) = (&mut cluster.connect(0), &mut postgres.connect().unwrap());
    ours.batch_execute(&format!(
        "{TABLE} WITH (ttl_expiration_expression = 'at'); {ROLE};
        CREATE PUBLICATION archive FOR TABLE fare_ledger WITH (publish_expiry = false)"
    ))
    .unwrap();
    theirs.batch_execute(TABLE).unwrap();
    let subscribe = recipe_step(3).replace('…', &publisher(&cluster, &[0]));
    let catch_up = |theirs: &mut postgres::Client| {
        theirs.batch_execute(&subscribe).unwrap();
        eventually("the table is copied", || theirs.query(recipe_step(4), &[]).unwrap().is_empty());
    };
    catch_up(theirs);
    ours.batch_execute(recipe_step(6)).unwrap();
    let count = "SELECT count(*)::text FROM fare_ledger";
    let first = "INSERT INTO fare_ledger VALUES (1, 'expired', '2020-01-01'), (2, 'old', NULL)";
    ours.batch_execute(first).unwrap();
    eventually("one row is only in the archive", || ask(ours, count) == "1");

    theirs.batch_execute("ALTER SUBSCRIPTION archive DISABLE").unwrap();
    let mut rows = 2;
    eventually("the slot is lost", || {
        rows += 1;
        let insert = "INSERT INTO fare_ledger VALUES ($1, repeat('x', 5000), '2020-01-01')";
        ours.execute(insert, &[&rows]).unwrap();
        ask(ours, "SELECT wal_status FROM pg_replication_slots") == "lost"
    });
    ours.batch_execute("UPDATE fare_ledger SET memo = 'new' WHERE id = 2").unwrap();

    theirs.batch_execute(recipe_step(1)).unwrap();
    // Setting the expression starts a sweep, which would delete what the slot has missed.
    let sweep = "ALTER TABLE fare_ledger SET (ttl_expiration_expression = 'at'); COMMIT; SELECT pg_sleep(3)";
    ours.batch_execute(sweep).unwrap();
    theirs.batch_execute(recipe_step(2)).unwrap();
    catch_up(theirs);
    assert_eq!(ask(theirs, count), rows.to_string());
    theirs.batch_execute(recipe_step(5)).unwrap();
    ours.batch_execute(recipe_step(6)).unwrap();
    eventually("expiry goes on", || ask(ours, count) == "1");
    assert_eq!(ask(theirs, count), rows.to_string());
    assert_eq!(ask(theirs, "SELECT memo FROM fare_ledger WHERE id = 2"), "new");
}

#[test]
#[ignore = "run by make test-applications"]
fn a_new_subscription_ends_the_permission_though_it_has_no_worker_to_copy_with() {
    const TABLES: &str = r#"CREATE SCHEMA "a.b";
        CREATE TABLE "a.b"."Odd" (id int PRIMARY KEY, "from" date);
        CREATE TABLE whole (id int PRIMARY KEY, at date) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF whole DEFAULT"#;
    let postgres = Reference::start().unwrap().expect("PostgreSQL is not installed");
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let (ours, theirs) = (&mut cluster.connect(0), &mut postgres.connect().unwrap());
    let publish = r#"CREATE PUBLICATION archive FOR TABLE whole, "a.b"."Odd" WHERE (id > 0)
        WITH (publish_expiry = false); ALTER USER reader SUPERUSER"#;
    ours.batch_execute(&format!("{TABLES}; {ROLE}; {publish}")).unwrap();
    let subscribe = recipe_step(3).replace('…', &publisher(&cluster, &[0]));
    let old = r#"INSERT INTO whole VALUES (2, '2020-01-01'); INSERT INTO "a.b"."Odd" TABLE whole"#;
    for step in [old, recipe_step(6)] {
        ours.batch_execute(step).unwrap();
    }
    let no_workers = "ALTER SYSTEM SET max_sync_workers_per_subscription = 0";
    for step in [TABLES, no_workers, "SELECT pg_reload_conf()", &subscribe] {
        theirs.batch_execute(step).unwrap();
    }
    let insert = r#"INSERT INTO whole VALUES (1, '2020-01-01');
        INSERT INTO "a.b"."Odd" VALUES (1, '2020-01-01')"#;
    ours.batch_execute(insert).unwrap();
    let sweep = r#"ALTER TABLE part SET (ttl_expiration_expression = 'at');
        ALTER TABLE "a.b"."Odd" SET (ttl_expiration_expression = '"from"'); COMMIT; SELECT pg_sleep(2)"#;
    for _ in 0..3 {
        ours.batch_execute(sweep).unwrap();
        await_acknowledgement(ours);
    }
    let count = r#"SELECT count(*)::text FROM (TABLE whole UNION ALL TABLE "a.b"."Odd") rows"#;
    assert_eq!([ask(ours, count), ask(theirs, count)], ["4", "0"]);
    for step in ["ALTER SYSTEM RESET max_sync_workers_per_subscription", "SELECT pg_reload_conf()"]
    {
        theirs.batch_execute(step).unwrap();
    }
    eventually("all is copied", || theirs.query(recipe_step(4), &[]).unwrap().is_empty());
    ours.batch_execute(recipe_step(6)).unwrap();
    eventually("expiry goes on", || ask(ours, count) == "0");
    assert_eq!(ask(theirs, count), "4");
}

#[test]
#[ignore = "run by make test-applications"]
fn pg_recvlogical_receives() {
    let cluster = Cluster::start(3);
    let client = &mut cluster.connect(0);
    client
        .batch_execute("CREATE TABLE notes (note text); CREATE PUBLICATION notes FOR TABLE notes")
        .unwrap();
    client.batch_execute(ROLE).unwrap();
    let receive = |node, arguments: &[&str]| {
        let mut command = Command::new("/usr/lib/postgresql/15/bin/pg_recvlogical");
        command.args(["--dbname", &publisher(&cluster, &[node]), "--slot", "notes", "--no-loop"]);
        succeed(command.args(arguments))
    };
    receive(0, &["--create-slot", "--plugin", "pgoutput"]);
    for (node, note, earlier) in
        [(1, "first note", "second note"), (2, "second note", "first note")]
    {
        client.execute("INSERT INTO notes VALUES ($1)", &[&note]).unwrap();
        let end = ask(client, "SELECT pg_current_wal_lsn()::text");
        let options = ["-o", "proto_version=1", "-o", "publication_names=notes"];
        let received =
            receive(node, &[&["--start", "--file", "-", "--endpos", &end], &options[..]].concat());
        assert!(received.contains(note) && !received.contains(earlier), "{received:?}");
    }
    receive(0, &["--drop-slot"]);
}

#[test]
#[ignore = "run by make test-applications"]
fn debezium_follows() {
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    let client = &mut cluster.connect(0);
    Payments::create_tables(&cluster);
    client.batch_execute("CREATE PUBLICATION dbz_publication FOR ALL TABLES").unwrap();
    client.batch_execute(ROLE).unwrap();
    let payments = Payments::start(&cluster, &[0, 1]);
    let mut program = java("ChangeEvents");
    program.arg(cluster.sql_port(2).to_string()).arg(cluster.dir().join("offsets"));
    let mut debezium = program.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut orders = debezium.stdin.take().unwrap();
    let mut answers = BufReader::new(debezium.stdout.take().unwrap()).lines();
    let mut order = |line: &str| {
        writeln!(orders, "{line}").unwrap();
        answers.next().expect("Debezium has ended").unwrap()
    };

    order("await 500");
    cluster.kill(3);
    // The engine is to stop in the middle of this.
    client.batch_execute("CREATE TABLE big AS SELECT generate_series(1, 9000) n").unwrap();
    order("restart within big");
    cluster.restart(3);
    payments.finish().check(&cluster, 0);
    let expected = ask(client, BOOKS) + "9000";
    eventually("Debezium has caught up", || order("report") == expected);
    drop(orders);
    assert!(debezium.wait().unwrap().success());
}
