//! A database keeps to its `shardline.max_size`, and one that is full can still be read, paid from and emptied.

use std::process::Command;

use postgres::Client;

use crate::harness::{Cluster, ask, eventually, shardline, succeed};

const LIMIT: i64 = 4 << 20;
const FULL: &str = "53400";

fn log_in(cluster: &Cluster, node: u16, user: &str) -> Client {
    let mut config = postgres::Config::new();
    config.host("127.0.0.1").port(cluster.sql_port(node)).dbname("lyon");
    config.user(user).password("x").connect(postgres::NoTls).unwrap()
}

/// With a session of the superuser in another database, and one of the owner of the limited one.
fn limited_cluster() -> (Cluster, Client, Client) {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    let setup =
        "CREATE USER lyon CREATEROLE CREATEDB PASSWORD 'x';  CREATE DATABASE lyon OWNER lyon;
        ALTER DATABASE lyon SET shardline.max_size = '4MB';  CREATE TABLE others (note text)";
    admin.batch_execute(setup).unwrap();
    let mut owner = log_in(&cluster, 1, "lyon");
    let tables = "CREATE TABLE cards (id int PRIMARY KEY, balance bigint, note text);
        CREATE TABLE taps (id int PRIMARY KEY, card int REFERENCES cards ON DELETE SET NULL, note text);
        CREATE INDEX ON taps (card);
        CREATE TABLE stops (id int PRIMARY KEY, note text);  SELECT create_reference_table('stops');
        INSERT INTO cards SELECT i, 0 FROM generate_series(1, 100) i;  INSERT INTO stops VALUES (1);
        INSERT INTO taps SELECT i, i FROM generate_series(1, 100) i";
    owner.batch_execute(tables).unwrap();
    (cluster, admin, owner)
}

fn size(owner: &mut Client) -> i64 {
    ask(owner, "SELECT pg_database_size(current_database())").parse().unwrap()
}

fn insert(ids: &str) -> String {
    format!("INSERT INTO taps SELECT i, 1, repeat('x', 1000) FROM generate_series({ids}) i")
}

/// Each shard finds out for itself, so one refusal is no proof that all refuse.
fn await_refusals(cluster: &Cluster) {
    let mut owners = Vec::from_iter((0..3).map(|node| log_in(cluster, node, "lyon")));
    eventually("all shards refuse", || {
        (0..300).all(|id| {
            let sql = format!("INSERT INTO cards VALUES (-1 - {id}); SELECT 1 / 0");
            ask(&mut owners[id % 3], &sql) == FULL
        })
    });
}

#[test]
fn a_full_database_takes_no_new_data_but_can_be_used_and_emptied() {
    let (cluster, mut admin, mut owner) = limited_cluster();
    assert_eq!(ask(&mut owner, &insert("1001, 9000")), FULL);
    eventually("what was refused counts no more", || {
        ask(&mut owner, &insert("1001, 4000")).is_empty()
    });
    assert!(size(&mut owner) < LIMIT);
    admin.batch_execute("ALTER DATABASE lyon SET shardline.max_size = '1MB'").unwrap();
    await_refusals(&cluster);

    for growth in [
        "INSERT INTO taps VALUES (0, 1)",
        "BEGIN; INSERT INTO taps VALUES (0, 1)",
        "INSERT INTO cards VALUES (0) ON CONFLICT DO NOTHING",
        "MERGE INTO cards USING (SELECT 0 AS id) new ON cards.id = new.id WHEN NOT MATCHED THEN INSERT VALUES (0)",
        "INSERT INTO stops VALUES (2)",
        "UPDATE cards SET note = repeat('x', 100) WHERE id = 1",
        "UPDATE cards SET note = repeat('x', 100)",
        "UPDATE stops SET note = repeat('x', 100)",
        "UPDATE taps SET id = -id, note = repeat('x', 10000)",
        "CREATE TABLE copy AS TABLE cards",
        "CREATE TEMPORARY TABLE copy AS TABLE cards",
        "CREATE MATERIALIZED VIEW copy AS TABLE cards",
        "CREATE INDEX ON taps (note)",
        "SET shardline.restoring = on; INSERT INTO taps VALUES (0, 1)",
    ] {
        assert_eq!(ask(&mut owner, growth), FULL, "{growth}");
        owner.batch_execute("ROLLBACK").unwrap();
    }
    let mut copy = owner.copy_in("COPY cards (id) FROM STDIN").unwrap();
    std::io::Write::write_all(&mut copy, b"0\n").unwrap();
    assert_eq!(copy.finish().unwrap_err().code().unwrap().code(), FULL);

    admin
        .batch_execute("INSERT INTO others SELECT repeat('x', 1000) FROM generate_series(1, 9000)")
        .unwrap();
    eventually("refused growth counts no more", || {
        ask(&mut owner, "UPDATE cards SET balance = balance + 1e15::bigint WHERE id = 1").is_empty()
    });
    for allowed in [
        "UPDATE cards SET balance = 1e15::bigint",
        "UPDATE taps SET card = 2 WHERE id > 1000",
        "DELETE FROM cards WHERE id < 50",
        "DELETE FROM stops",
        "DROP TABLE stops",
        "DELETE FROM taps WHERE id > 2000",
        "TRUNCATE taps",
    ] {
        owner.batch_execute(allowed).expect(allowed);
    }
    eventually("there is room again", || {
        ask(&mut owner, "INSERT INTO taps VALUES (0, 50)").is_empty()
    });
}

#[test]
fn what_an_open_transaction_has_written_counts() {
    let (cluster, mut admin, mut owner) = limited_cluster();
    owner.batch_execute(&format!("BEGIN; {}", insert("1001, 4000"))).unwrap();
    admin.batch_execute("ALTER DATABASE lyon SET shardline.max_size = '2MB'").unwrap();
    await_refusals(&cluster);
    owner.batch_execute("ROLLBACK").unwrap();
    eventually("there is room again", || ask(&mut owner, &insert("1001, 1001")).is_empty());
}

#[test]
fn only_a_superuser_sets_the_limit_and_only_for_a_database() {
    let (_cluster, mut admin, mut owner) = limited_cluster();
    for (sql, answer) in [
        ("ALTER DATABASE lyon SET shardline.max_size = '1TB'", "42501"),
        ("ALTER DATABASE lyon SET \"Shardline\".\"MAX_SIZE\" = '1TB'", "42501"),
        ("ALTER DATABASE lyon SET shardline.max_size TO DEFAULT", "42501"),
        ("ALTER DATABASE lyon RESET shardline.max_size", "42501"),
        ("ALTER DATABASE lyon RESET ALL", ""),
        ("ALTER ROLE lyon SET shardline.max_size = '1TB'", "42501"),
        ("SET shardline.max_size = '1TB'", "55P02"),
        ("SELECT set_config('shardline.max_size', '1TB', false)", "55P02"),
        (&insert("1001, 9000"), FULL),
    ] {
        assert_eq!(ask(&mut owner, sql), answer, "{sql}");
    }
    assert_eq!(ask(&mut admin, "ALTER ROLE lyon SET shardline.max_size = '1TB'"), "55P02");
    for size in ["'lots'", "10", "'0MB'", "'-1GB'", "'1e30TB'", "''"] {
        let sql = format!("ALTER DATABASE lyon SET shardline.max_size = {size}");
        assert_eq!(ask(&mut admin, &sql), "22023", "{size}");
    }
    admin.batch_execute("ALTER DATABASE lyon RESET shardline.max_size").unwrap();
    owner.batch_execute(&insert("1001, 9000")).unwrap();
}

#[test]
fn the_limit_outlasts_a_failover_and_goes_with_dumps_and_backups() {
    let (cluster, mut admin, mut owner) = limited_cluster();
    owner.batch_execute(&insert("1001, 4000")).unwrap();
    admin.batch_execute("ALTER DATABASE lyon SET shardline.max_size = '1MB'").unwrap();
    let url = format!("postgresql://shardline@{}/lyon", cluster.sql_address(0));
    let dump = succeed(Command::new("pg_dump").args(["--create", "--schema-only", &url]));
    assert!(dump.contains("ALTER DATABASE lyon SET \"shardline.max_size\" TO '1MB'"), "{dump}");

    for node in 0..3 {
        cluster.kill(node);
        cluster.restart(node);
        cluster.wait();
    }
    await_refusals(&cluster);

    let (file, restored) = (cluster.dir().join("backup"), Cluster::start(3));
    succeed(shardline().args(["backup", &cluster.sql_address(0), "--to"]).arg(&file));
    succeed(shardline().args(["restore", &restored.sql_address(0), "--from"]).arg(&file));
    assert_eq!(ask(&mut log_in(&restored, 0, "lyon"), "SELECT count(*) FROM taps"), "3100");
    await_refusals(&restored);
}

#[test]
fn many_shards_together_hardly_pass_the_limit() {
    for write in
        ["INSERT INTO cards VALUES (-ID, 0, TEXT)", "UPDATE cards SET note = TEXT WHERE id = ID"]
    {
        let (cluster, _admin, mut owner) = limited_cluster();
        // Two rounds, after which every shard has heard of the limit.
        std::thread::sleep(std::time::Duration::from_secs(4));
        let writers = Vec::from_iter((0..9).map(|it| (it, log_in(&cluster, it % 3, "lyon"))));
        std::thread::scope(|scope| {
            for (number, mut writer) in writers {
                scope.spawn(move || {
                    for id in (1..100).skip(number.into()).step_by(9) {
                        let sql = write.replace("ID", &id.to_string());
                        ask(&mut writer, &sql.replace("TEXT", "repeat('x', 200000)"));
                    }
                });
            }
        });
        let size = size(&mut owner);
        assert!((LIMIT / 4..LIMIT / 4 * 5).contains(&size), "{write}: {size}");
    }
}

#[test]
fn a_resend_is_a_duplicate_in_a_full_database_too() {
    let (cluster, mut admin, mut owner) = limited_cluster();
    let setup = "CREATE TABLE paid (id serial PRIMARY KEY, request int UNIQUE);
        CREATE FUNCTION pay(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO paid (request) VALUES ($1);  RETURN 'paid';
        EXCEPTION WHEN unique_violation THEN RETURN 'paid before'; END $$;
        SELECT pay(i) FROM generate_series(1, 9) i";
    owner.batch_execute(&format!("{setup}; {}", insert("1001, 3000"))).unwrap();
    admin.batch_execute("ALTER DATABASE lyon SET shardline.max_size = '1MB'").unwrap();
    await_refusals(&cluster);
    for id in 1..10 {
        assert_eq!(ask(&mut owner, &format!("SELECT pay({id})")), "paid before");
        assert_eq!(ask(&mut owner, &format!("INSERT INTO cards VALUES ({id})")), "23505");
        assert_eq!(ask(&mut owner, &format!("SELECT pay(-{id})")), FULL);
    }
    assert_eq!(ask(&mut owner, "INSERT INTO stops VALUES (1)"), "23505");
    assert_eq!(ask(&mut owner, "SELECT count(*) FROM paid"), "9");
}

#[test]
fn a_resend_is_a_duplicate_even_if_its_key_is_deferrable() {
    let (cluster, mut admin, mut owner) = limited_cluster();
    let setup =
        "CREATE TABLE paid (id int PRIMARY KEY DEFERRABLE, request int UNIQUE INITIALLY DEFERRED);
        INSERT INTO paid VALUES (1, 1)";
    owner.batch_execute(&format!("{setup}; {}", insert("1001, 3000"))).unwrap();
    admin.batch_execute("ALTER DATABASE lyon SET shardline.max_size = '1MB'").unwrap();
    await_refusals(&cluster);
    for (row, answer) in [("1, 2", "23505"), ("2, 1", "23505"), ("2, 2", FULL), ("2, NULL", FULL)] {
        assert_eq!(ask(&mut owner, &format!("INSERT INTO paid VALUES ({row})")), answer, "{row}");
    }
    assert_eq!(ask(&mut owner, "SELECT count(*) FROM paid"), "1");
}

#[test]
fn a_new_limit_holds_from_its_commit() {
    let cluster = Cluster::start(1);
    let mut admin = cluster.connect(0);
    assert_eq!(ask(&mut admin, "CREATE TABLE taps (id int PRIMARY KEY, card int, note text)"), "");
    assert_eq!(ask(&mut admin, &insert("1, 3000")), "");
    assert_eq!(ask(&mut admin, "ALTER DATABASE shardline SET shardline.max_size = '4MB'"), "");
    assert_eq!(ask(&mut admin, &insert("3001, 6000")), FULL);
}
