//! What only reads does not hold up or abort a payment.

use postgres::Client;

use crate::harness::{Cluster, eventually};
use crate::sessions::{ask, log_in, wait_in};

const SCHEMA: &str = "CREATE TABLE wallets (id int PRIMARY KEY, city int, balance int);
    CREATE INDEX ON wallets (city);
    INSERT INTO wallets SELECT i, i % 2, 100 FROM generate_series(1, 20) i;
    CREATE TABLE agencies (id int PRIMARY KEY, balance int); INSERT INTO agencies VALUES (1, 0);
    CREATE TABLE closing (id int PRIMARY KEY REFERENCES wallets, balance int)";
const PAY: &str = "UPDATE wallets SET balance = balance - 1 WHERE id = 7";
const FROM_SNAPSHOT: &str = "BEGIN; SET LOCAL shardline.snapshot_tables = 'wallets'";

fn start() -> (Cluster, [Client; 3]) {
    let cluster = Cluster::start_with(3, &["--partitions", "8"]);
    let mut clients = [0, 1, 2].map(|node| cluster.connect(node));
    assert_eq!(ask(&mut clients[0], SCHEMA), "");
    clients.iter_mut().for_each(|it| _ = ask(it, "SET lock_timeout = '30s'"));
    (cluster, clients)
}

#[test]
fn a_reader_in_a_deadlock_goes_on_from_a_snapshot() {
    let (cluster, [mut report, mut payment, mut observer]) = start();
    for (round, query) in
        ["SELECT sum(balance) FROM wallets", "SELECT balance + 1900 FROM wallets WHERE id = 7"]
            .into_iter()
            .enumerate()
    {
        let first = ask(&mut report, "BEGIN; SELECT sum(balance) FROM agencies");
        assert_eq!(ask(&mut payment, &format!("BEGIN; {PAY}")), "");
        let second = wait_in(report, query, "tuple", &mut observer);
        assert_eq!(ask(&mut payment, "UPDATE agencies SET balance = balance + 1; COMMIT"), "");
        let wallets;
        (report, wallets) = second();
        assert_eq!([first, wallets], [round, 2000 - round].map(|it| it.to_string()));
        assert_eq!(ask(&mut report, "DELETE FROM closing"), "40001");
        // This connection's next block would keep its locks.
        report = cluster.connect(0);
    }
}

#[test]
fn a_running_report_gives_way_however_it_is_sent() {
    let (cluster, [mut gate, mut payment, mut observer]) = start();
    let function = "CREATE FUNCTION dynamic() RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
        EXECUTE 'SELECT balance FROM wallets WHERE id = 7' INTO n;
        PERFORM pg_sleep(0.1) FROM generate_series(1, 600) WHERE (SELECT balance FROM agencies WHERE id = 1) = 0;
        RETURN n; END $$";
    assert_eq!(ask(&mut gate, function), "");
    let sleep = "SELECT balance, pg_sleep(60) FROM wallets WHERE id = 7";
    let reports = [
        ("", sleep),
        ("", "SELECT sum(balance), pg_sleep(60) FROM wallets WHERE city = 1"),
        ("", "SELECT dynamic()"),
        (
            "",
            "SELECT set_config('app.x', '1', true), balance, pg_sleep(60) FROM wallets WHERE id = 7",
        ),
        ("BEGIN; SELECT balance FROM wallets WHERE id = 7", "SELECT pg_sleep(60)"),
        ("BEGIN; SELECT balance FROM wallets WHERE id = 8", "SELECT dynamic()"),
    ];
    for (before, query) in reports {
        let mut report = cluster.connect(0);
        let pid = ask(&mut report, "SELECT pg_backend_pid()");
        ask(&mut report, before);
        let report = std::thread::spawn(move || ask(&mut report, query));
        let state = format!(
            "SELECT now() - query_start > '0.2s' AND state = 'active' FROM pg_stat_activity WHERE pid = {pid}"
        );
        eventually("it runs", || ask(&mut observer, &state) == "t");
        assert_eq!(ask(&mut payment, PAY), "", "{query}");
        assert_eq!(ask(&mut observer, &format!("SELECT pg_cancel_backend({pid})")), "t");
        assert_eq!(report.join().unwrap(), "57014", "{query}");
    }
}

#[test]
fn a_job_stores_what_it_reads_from_snapshot_tables_beside_payments() {
    let (_cluster, [mut job, mut payment, _]) = start();
    let copy = format!("{FROM_SNAPSHOT}; CREATE TABLE copy AS SELECT * FROM wallets");
    assert_eq!(ask(&mut job, &copy), "");
    let changes = format!(
        "{PAY}; INSERT INTO wallets VALUES (21, 1, 5); UPDATE wallets SET city = 0 WHERE id = 3"
    );
    assert_eq!(ask(&mut payment, &changes), "");
    assert_eq!(
        ask(&mut job, "INSERT INTO closing SELECT id, balance FROM wallets WHERE city = 1"),
        ""
    );
    assert_eq!(ask(&mut payment, PAY), "");
    let joined =
        "UPDATE closing c SET balance = c.balance + w.balance FROM wallets w WHERE w.id = c.id";
    assert_eq!(ask(&mut job, joined), "");
    assert_eq!(ask(&mut job, "SELECT balance FROM wallets WHERE id = 7"), "100");
    assert_eq!(ask(&mut payment, PAY), "");
    assert_eq!(ask(&mut job, "COMMIT"), "");
    let sums = "SELECT (SELECT sum(balance) FROM copy), (SELECT sum(balance) FROM closing), sum(balance) FROM wallets";
    assert_eq!(ask(&mut job, sums), "2000|2000|2002");

    let block = "DO $$ BEGIN SET LOCAL shardline.snapshot_tables = 'public.wallets';
        UPDATE agencies SET balance = (SELECT sum(balance) FROM wallets); END $$";
    assert_eq!(ask(&mut payment, &format!("BEGIN; {PAY}")), "");
    assert_eq!(ask(&mut job, block), "");
    assert_eq!(ask(&mut job, "SELECT balance FROM agencies"), "2002");
}

#[test]
fn snapshot_tables_cannot_be_written_locked_or_misnamed() {
    let (cluster, [mut job, ..]) = start();
    for sql in [
        PAY,
        "UPDATE wallets SET city = 2",
        "INSERT INTO wallets VALUES (30, 0, 0)",
        "DELETE FROM wallets WHERE city = 1",
        "SELECT * FROM wallets WHERE id = 7 FOR SHARE",
        "SELECT * FROM wallets WHERE city = 1 FOR KEY SHARE",
        "SELECT * FROM wallets FOR SHARE SKIP LOCKED",
        "SELECT * FROM wallets WHERE id = 7 FOR UPDATE",
        "LOCK TABLE wallets IN SHARE MODE",
        "TRUNCATE wallets CASCADE",
        "CREATE INDEX ON wallets (balance)",
        "SELECT 1; SET LOCAL shardline.snapshot_tables = ''; UPDATE wallets SET balance = 0 WHERE id = 7",
    ] {
        assert_eq!(ask(&mut job, &format!("{FROM_SNAPSHOT}; {sql}")), "25006", "{sql}");
        ask(&mut job, "ROLLBACK");
    }
    let written =
        format!("BEGIN; {PAY}; SET LOCAL shardline.snapshot_tables = wallets; TABLE wallets");
    assert_eq!(ask(&mut job, &written), "25006");
    let others = "ROLLBACK; CREATE VIEW v AS TABLE wallets; CREATE USER clerk PASSWORD 'pw';
        CREATE TABLE fares (id int PRIMARY KEY); SELECT create_reference_table('fares')";
    assert_eq!(ask(&mut job, others), "");
    for (names, code) in
        [("wallets, nothing", "42P01"), ("v", "42809"), ("fares", "0A000"), ("wallets,", "42602")]
    {
        let sql = format!("BEGIN; SET LOCAL shardline.snapshot_tables = '{names}'; SELECT 1");
        assert_eq!(ask(&mut job, &sql), code, "{names}");
        ask(&mut job, "ROLLBACK");
    }
    for lasting in ["", "ALTER ROLE clerk"] {
        assert_eq!(
            ask(&mut job, &format!("{lasting} SET shardline.snapshot_tables = 'wallets'")),
            "22023"
        );
    }
    assert_eq!(ask(&mut log_in(&cluster, "clerk"), &format!("{FROM_SNAPSHOT}; SELECT 1")), "42501");
}

#[test]
fn no_change_of_a_snapshot_table_is_saved() {
    let (_cluster, [mut job, ..]) = start();
    let setup = "CREATE SCHEMA old; CREATE ROLE clerk;
        CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'";
    assert_eq!(ask(&mut job, setup), "");
    for sql in [
        "SELECT create_distributed_table('wallets', 'city')",
        "SELECT create_reference_table('wallets')",
        "ALTER TABLE wallets RENAME TO former",
        "ALTER TABLE wallets SET SCHEMA old",
        "ALTER SCHEMA public RENAME TO former",
        "ALTER TABLE wallets ADD CHECK (balance >= 0)",
        "ALTER TABLE wallets ALTER city SET NOT NULL",
        "ALTER TABLE wallets ENABLE ROW LEVEL SECURITY",
        "ALTER TABLE wallets OWNER TO clerk",
        "CREATE POLICY own ON wallets USING (true)",
        "CREATE TRIGGER a BEFORE INSERT ON wallets EXECUTE FUNCTION nothing()",
        "DROP TABLE wallets CASCADE",
    ] {
        assert_eq!(ask(&mut job, &format!("{FROM_SNAPSHOT}; {sql}; COMMIT")), "25006", "{sql}");
        ask(&mut job, "ROLLBACK");
    }
    let renamed_first = "BEGIN; ALTER TABLE wallets RENAME TO former;
        SET LOCAL shardline.snapshot_tables = former; CREATE TABLE wallets AS TABLE former";
    assert_eq!(ask(&mut job, renamed_first), "25006");
}

#[test]
fn a_new_column_is_filled_from_the_snapshot() {
    let (_cluster, [mut job, mut payment, _]) = start();
    let total =
        "CREATE FUNCTION total() RETURNS int LANGUAGE sql AS 'SELECT sum(balance) FROM wallets'";
    assert_eq!(ask(&mut job, total), "");
    assert_eq!(ask(&mut job, &format!("{FROM_SNAPSHOT}; SELECT total()")), "2000");
    assert_eq!(ask(&mut payment, PAY), "");
    let fill = "ALTER TABLE agencies ADD total int DEFAULT total();
        ALTER TABLE agencies ALTER balance TYPE bigint USING total(); TABLE agencies";
    assert_eq!(ask(&mut job, fill), "1|2000|2000");
    assert_eq!(ask(&mut job, "ALTER TABLE agencies ADD CHECK (total = total())"), "23514");
}

#[test]
fn constraints_go_by_the_current_rows_of_snapshot_tables() {
    let (_cluster, [mut job, mut other, _]) = start();
    let cases = [
        (
            "wallets",
            "DELETE FROM wallets WHERE id = 1",
            "INSERT INTO closing SELECT id FROM wallets WHERE id = 1",
        ),
        ("closing", "INSERT INTO closing VALUES (2, 0)", "DELETE FROM wallets WHERE id = 2"),
        (
            "wallets",
            "DELETE FROM wallets WHERE id = 3",
            "CREATE TABLE copy AS TABLE wallets; ALTER TABLE copy ADD FOREIGN KEY (id) REFERENCES wallets",
        ),
    ];
    for (table, change, sql) in cases {
        assert_eq!(
            ask(
                &mut job,
                &format!("BEGIN; SET LOCAL shardline.snapshot_tables = {table}; SELECT 1")
            ),
            "1"
        );
        assert_eq!(ask(&mut other, change), "");
        assert_eq!(ask(&mut job, sql), "23503", "{sql}");
        ask(&mut job, "ROLLBACK");
    }
    // The snapshot lacks the new index.
    assert_eq!(ask(&mut job, &format!("{FROM_SNAPSHOT}; SELECT count(*) FROM wallets")), "18");
    assert_eq!(ask(&mut other, "CREATE INDEX ON wallets (balance)"), "");
    assert_eq!(ask(&mut job, "SELECT count(*) FROM wallets WHERE balance = 100"), "40001");
}

#[test]
fn cascades_and_their_triggers_cannot_write_snapshot_tables() {
    let (_cluster, [mut job, ..]) = start();
    let schema = "CREATE TABLE routes (id int PRIMARY KEY, agency int REFERENCES agencies ON DELETE CASCADE);
        INSERT INTO routes VALUES (1, 1);
        CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE TG_ARGV[0]; RETURN OLD; END $$;
        CREATE TRIGGER a BEFORE DELETE ON routes FOR EACH ROW
            EXECUTE FUNCTION run('UPDATE wallets SET balance = 100 WHERE id = 7');
        CREATE TRIGGER b AFTER TRUNCATE ON routes
            EXECUTE FUNCTION run('UPDATE wallets SET balance = balance + 1 WHERE id = 7')";
    assert_eq!(ask(&mut job, schema), "");
    for (table, sql) in [
        ("wallets", "DELETE FROM agencies"),
        ("wallets", "TRUNCATE routes"),
        ("routes", "DELETE FROM agencies"),
    ] {
        let block = format!("BEGIN; SET LOCAL shardline.snapshot_tables = {table}; {sql}");
        assert_eq!(ask(&mut job, &block), "25006", "{table}: {sql}");
        ask(&mut job, "ROLLBACK");
    }
}

#[test]
fn a_snapshot_table_is_not_read_with_other_partitions_than_it_had() {
    let (_cluster, [mut job, mut other, _]) = start();
    let schema = "CREATE TABLE trips (day int PRIMARY KEY) PARTITION BY LIST (day);
        CREATE TABLE first PARTITION OF trips FOR VALUES IN (1); INSERT INTO trips VALUES (1)";
    assert_eq!(ask(&mut job, schema), "");
    for change in [
        "CREATE TABLE second PARTITION OF trips FOR VALUES IN (2); UPDATE trips SET day = 2",
        "ALTER TABLE trips DETACH PARTITION second; UPDATE second SET day = 3;
            ALTER TABLE trips ATTACH PARTITION second FOR VALUES IN (3)",
        "ALTER TABLE trips DETACH PARTITION second",
    ] {
        let block = "BEGIN; SET LOCAL shardline.snapshot_tables = trips; SELECT 1";
        assert_eq!(ask(&mut job, block), "1");
        assert_eq!(ask(&mut other, change), "");
        let count = "SELECT count(*) FROM trips WHERE day < 3";
        assert_eq!(ask(&mut job, count), "40001", "{change}");
        ask(&mut job, "ROLLBACK");
    }
}

#[test]
fn the_log_of_lock_waits_names_the_cure() {
    let (cluster, [mut job, mut payment, mut observer]) = start();
    ask(&mut job, "BEGIN; INSERT INTO closing SELECT id, balance FROM wallets");
    ask(&mut payment, "SET log_lock_waits = on; SET deadlock_timeout = 100");
    let payment = wait_in(payment, PAY, "tuple", &mut observer);
    eventually("it is logged", || {
        cluster.messages(1).contains("SET LOCAL shardline.snapshot_tables")
    });
    ask(&mut job, "COMMIT; BEGIN; SELECT balance FROM agencies WHERE id = 1 FOR UPDATE");
    assert_eq!(payment().1, "");

    let queue = [0; 4].map(|node| {
        let mut client = cluster.connect(node);
        ask(&mut client, "SET log_lock_waits = on; SET deadlock_timeout = '3s'");
        wait_in(client, "SELECT id FROM agencies WHERE id = 1 FOR UPDATE", "tuple", &mut observer)
    });
    eventually("it is logged", || cluster.messages(0).contains("send the transaction whole"));
    ask(&mut job, "COMMIT");
    assert_eq!(queue.map(|it| it().1), ["1"; 4]);
}

#[test]
fn a_block_that_gave_way_commits_when_it_is_retried_on_another_connection() {
    let cluster = Cluster::start_with(1, &["--partitions", "4", "--", "--cores", "2"]);
    let [mut first, mut second, mut observer] = [0; 3].map(|node| cluster.connect(node));
    ask(
        &mut first,
        "CREATE TABLE purses (id int PRIMARY KEY, cents int); CREATE TABLE slips (n int)",
    );
    ask(&mut first, "INSERT INTO purses VALUES (1, 0)");
    let read = |client: &mut postgres::Client| {
        for statement in ["BEGIN", "SELECT 1", "SELECT cents FROM purses WHERE id = 1"] {
            client.batch_execute(statement).unwrap();
        }
    };
    let pay = "UPDATE purses SET cents = cents + 1 WHERE id = 1";
    read(&mut first);
    assert_eq!(ask(&mut observer, pay), "");
    assert_eq!(ask(&mut first, "INSERT INTO slips VALUES (1)"), "40001");
    ask(&mut first, "ROLLBACK");

    read(&mut second);
    let payment = crate::sessions::wait_in(cluster.connect(0), pay, "tuple", &mut observer);
    // Well past the time at which it would give way.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    assert_eq!(ask(&mut second, "INSERT INTO slips VALUES (1)"), "");
    assert_eq!(ask(&mut second, "COMMIT"), "");
    drop(payment());

    // The next one that begins so gives way again.
    read(&mut second);
    assert_eq!(ask(&mut observer, &format!("SET statement_timeout = '15s'; {pay}")), "");
}
