//! Sessions see, stop, exclude and signal each other across nodes, and through failures.

use std::process::Command;
use std::thread::{scope, spawn};
use std::time::Duration;

use postgres::fallible_iterator::FallibleIterator;
use postgres::{Client, Error, NoTls, SimpleQueryMessage};
use rustix::process::Signal;

use crate::harness::{Clock, Cluster, eventually, fail};

fn start(nodes: u16) -> Cluster {
    Cluster::start_with(nodes, &["--partitions", "8"])
}

pub fn log_in(cluster: &Cluster, role: &str) -> Client {
    let config = format!("host=127.0.0.1 port={} user={role} password=pw", cluster.sql_port(1));
    Client::connect(&config, NoTls).unwrap()
}

fn code(error: Error) -> String {
    // Shown if the test fails.
    println!("{error:?}");
    error.code().map_or("closed".into(), |code| code.code().into())
}

/// The rows as psql would print them, or the SQLSTATE.
pub fn ask(client: &mut Client, sql: &str) -> String {
    let row = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some(Vec::from_iter((0..row.len()).map(|it| row.get(it).unwrap_or_default())).join("|"))
        }
        _ => None,
    };
    let rows = |all: Vec<_>| Vec::from_iter(all.into_iter().filter_map(row)).join("\n");
    client.simple_query(sql).map_or_else(code, rows)
}

/// Runs a statement on another thread, and returns once the cluster shows it waiting for `event`.
pub fn wait_in(
    mut client: Client,
    sql: &'static str,
    event: &str,
    observer: &mut Client,
) -> impl FnOnce() -> (Client, String) + use<> {
    let pid = ask(&mut client, "SELECT pg_backend_pid()");
    let thread = spawn(move || {
        let answer = ask(&mut client, sql);
        (client, answer)
    });
    let queued = format!("SELECT count(*) FROM pg_locks WHERE pid = {pid} AND NOT granted");
    let state = format!("SELECT wait_event FROM pg_stat_activity WHERE pid = {pid}");
    eventually("it waits", || {
        ask(observer, &state) == event && (event != "advisory" || ask(observer, &queued) == "1")
    });
    || thread.join().unwrap()
}

fn received(client: &mut Client, count: usize) -> Vec<String> {
    let mut notifications = client.notifications();
    let some = notifications.timeout_iter(Duration::from_secs(60)).take(count);
    some.map(|it| Ok(format!("{}:{}", it.channel(), it.payload()))).collect().unwrap()
}

#[test]
fn sessions_are_seen_and_stopped_from_other_nodes_by_those_who_may() {
    let cluster = start(3);
    let mut admin = cluster.connect(0);
    ask(
        &mut admin,
        "CREATE USER a PASSWORD 'pw'; CREATE USER b PASSWORD 'pw'; CREATE TABLE t (k int)",
    );
    let (mut a, mut b) = (log_in(&cluster, "a"), log_in(&cluster, "b"));
    let pid = ask(&mut a, "SET application_name = 'till'; BEGIN; SELECT pg_backend_pid()");
    let row = format!(
        "SELECT usename, application_name, state, left(query, 13) FROM pg_stat_activity WHERE pid = {pid}"
    );
    assert_eq!(ask(&mut admin, &row), "a|till|idle in transaction|SET applicati");
    assert_eq!(ask(&mut b, &row), "a|till||<insufficient");
    assert_eq!(ask(&mut b, &format!("SELECT pg_cancel_backend({pid})")), "42501");
    let server =
        "SELECT inet_server_addr(), inet_server_port(), pg_postmaster_start_time() < now()";
    assert_eq!(ask(&mut b, server), format!("127.0.0.1|{}|t", cluster.sql_port(1)));
    let own = ask(&mut admin, "SELECT pg_backend_pid()");
    assert_eq!(ask(&mut b, &format!("SELECT pg_terminate_backend({own})")), "42501");
    assert_eq!(ask(&mut b, "SELECT pg_terminate_backend(7)"), "f");

    let sleeper = wait_in(a, "SELECT pg_sleep(600)", "PgSleep", &mut admin);
    assert_eq!(ask(&mut log_in(&cluster, "a"), &format!("SELECT pg_cancel_backend({pid})")), "t");
    let (mut a, answer) = sleeper();
    assert_eq!(answer, "57014");

    ask(&mut a, "ROLLBACK; BEGIN; ALTER ROLE a PASSWORD 'other'");
    assert_eq!(ask(&mut admin, &format!("SELECT pg_terminate_backend({pid}, 60000)")), "t");
    assert_eq!(ask(&mut admin, &format!("ALTER ROLE a NOLOGIN; {row}")), "");
    assert!(a.simple_query("COMMIT").is_err() && a.is_closed());

    // This driver may report the closing and not the message before it. psql reports both.
    let mut psql = Command::new("psql");
    psql.args([
        "-X",
        "-vVERBOSITY=sqlstate",
        &format!("postgresql://shardline@{}", cluster.sql_address(1)),
    ]);
    psql.args(["-c", "SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(600)"]);
    assert!(fail(&mut psql).starts_with("FATAL:  57P01"));
}

#[test]
fn advisory_locks_exclude_across_nodes() {
    let cluster = start(3);
    let [mut a, mut b, mut c] = [0, 1, 2].map(|node| cluster.connect(node));
    ask(
        &mut a,
        "BEGIN; SELECT pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_xact_lock(0, 1)",
    );
    let tries = "SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock_shared(0, 1)";
    assert_eq!(ask(&mut b, tries), "f|f");
    let locks = "SELECT classid, objid, objsubid, mode, granted FROM pg_locks ORDER BY objsubid";
    assert_eq!(ask(&mut c, locks), "0|1|1|ExclusiveLock|t\n0|1|2|ExclusiveLock|t");
    assert_eq!(ask(&mut a, "ROLLBACK; SELECT pg_advisory_unlock(1), pg_advisory_unlock(2)"), "t|f");
    assert_eq!(ask(&mut b, tries), "f|t");
    assert_eq!(ask(&mut b, "SET LOCAL lock_timeout = 20; SELECT pg_advisory_lock(1)"), "55P03");

    let waiter = wait_in(b, "SELECT pg_advisory_lock_shared(1)", "advisory", &mut c);
    ask(&mut a, "DISCARD ALL");
    let (mut b, _) = waiter();
    assert_eq!(
        ask(&mut c, "SELECT pg_try_advisory_lock(1), pg_try_advisory_lock_shared(1)"),
        "f|t"
    );

    ask(&mut a, "BEGIN; SAVEPOINT s; SELECT pg_advisory_xact_lock(5); ROLLBACK TO s");
    assert_eq!(ask(&mut b, "SELECT pg_try_advisory_lock(5)"), "t");
    ask(&mut a, "COMMIT; SELECT pg_advisory_lock(6); SET deadlock_timeout = 10");
    ask(&mut b, "SET deadlock_timeout = 10");
    let cycle = |mut client: Client, key| {
        let answer = ask(&mut client, &format!("SELECT pg_advisory_lock({key})"));
        drop(client);
        answer
    };
    let mut answers =
        [spawn(move || cycle(a, 5)), spawn(move || cycle(b, 6))].map(|it| it.join().unwrap());
    answers.sort();
    assert_eq!(answers, ["", "40P01"]);
}

#[test]
fn a_call_that_times_out_after_it_has_run_keeps_no_advisory_lock() {
    let cluster = start(4);
    let primary = "SELECT right(primary_node, 1) FROM shardline_partitions WHERE partition = 0";
    let primary: u16 = ask(&mut cluster.connect(0), primary).parse().unwrap();
    let own = (primary + 1) % 4;
    let signal = |signal| (0..4).filter(|&it| it != own).for_each(|it| cluster.signal(it, signal));
    let mut client = cluster.connect(own);
    ask(&mut client, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)");
    ask(&mut client, "SET statement_timeout = 100");
    // A lock that it has is granted again at once. Only the answer waits for the other nodes.
    signal(Signal::STOP);
    let again = ask(&mut client, "SELECT pg_advisory_lock(1)");
    signal(Signal::CONT);
    assert_eq!(again, "57014");
    // As in PostgreSQL, a statement that is stopped halfway keeps what it has taken.
    assert_eq!(ask(&mut client, "SELECT pg_advisory_lock(2), pg_sleep(60)"), "57014");
    ask(&mut client, "SET statement_timeout = 0");
    let unlock = "SELECT pg_advisory_unlock(1), pg_advisory_unlock(2)";
    assert_eq!([0; 3].map(|_| ask(&mut client, unlock)), ["t|t", "f|t", "f|f"]);
}

#[test]
fn a_lock_that_is_taken_for_anothers_key_outlasts_an_error() {
    let cluster = start(1);
    let mut client = cluster.connect(0);
    let body = "BEGIN PERFORM pg_advisory_lock(1); RAISE 'no key'; END";
    ask(&mut client, &format!("CREATE FUNCTION key() RETURNS int LANGUAGE plpgsql AS $${body}$$"));
    assert_eq!(ask(&mut client, "SELECT pg_advisory_lock(key())"), "P0001");
    assert_eq!(ask(&mut client, "SELECT pg_advisory_unlock(1)"), "t");
}

#[test]
fn a_call_that_may_have_committed_keeps_its_advisory_lock() {
    const CLIENTS: usize = 32;
    let cluster = start(3);
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE TABLE jobs (id int PRIMARY KEY, claims int);
         INSERT INTO jobs SELECT id, 0 FROM generate_series(1, {CLIENTS}) id;
         CREATE FUNCTION claim(job int) RETURNS void LANGUAGE plpgsql AS $$BEGIN
             PERFORM pg_advisory_lock(job); UPDATE jobs SET claims = claims + 1 WHERE id = job;
         END$$"
    );
    admin.batch_execute(&setup).unwrap();
    let workers = Vec::from_iter((1..=CLIENTS).map(|job| {
        let mut client = cluster.connect(0);
        spawn(move || {
            while client.batch_execute(&format!("SELECT claim({job})")).is_ok() {}
            (job, client)
        })
    }));
    eventually("claims", || ask(&mut admin, "SELECT sum(claims) > 200 FROM jobs") == "t");
    // Commits that are under way get 08007, and some of them then take effect.
    [1, 2].into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let clients = Vec::from_iter(workers.into_iter().map(|it| it.join().unwrap()));
    [1, 2].into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
    cluster.wait();
    for (job, mut client) in clients {
        let mut claims = String::new();
        eventually("the count", || {
            claims = ask(&mut admin, &format!("SELECT claims FROM jobs WHERE id = {job}"));
            claims != "40001"
        });
        let unlock =
            format!("SELECT bool_and(pg_advisory_unlock({job})) FROM generate_series(1, {claims})");
        assert_ne!(ask(&mut client, &unlock), "f", "job {job} has lost a lock");
    }
}

/// Its node's lease and the listener are both younger than its snapshot.
#[test]
fn a_block_that_has_given_way_commits_with_the_latest_leases_and_listeners() {
    let cluster = start(1);
    let [mut reader, mut other] = [0, 0].map(|node| cluster.connect(node));
    ask(&mut other, "CREATE TABLE t (k int PRIMARY KEY)");
    assert_eq!(ask(&mut reader, "BEGIN; SELECT count(*) FROM t"), "0");
    assert_eq!(ask(&mut other, "INSERT INTO t VALUES (1)"), "");
    assert_eq!(ask(&mut other, "LISTEN news"), "");
    assert_eq!(ask(&mut reader, "SELECT pg_advisory_xact_lock(1), pg_notify('news', '')"), "|");
    assert_eq!(ask(&mut reader, "COMMIT"), "");
    assert_eq!(received(&mut other, 1).len(), 1);
}

#[test]
fn lock_table_follows_postgresqls_modes() {
    let cluster = start(3);
    let [mut a, mut b, mut c] = [0, 1, 2].map(|node| cluster.connect(node));
    ask(
        &mut a,
        "CREATE TABLE t (k int); CREATE TABLE r (k int); SELECT create_reference_table('r')",
    );
    assert_eq!(ask(&mut a, "BEGIN READ ONLY; LOCK t IN SHARE MODE"), "0A000");
    ask(&mut a, "ROLLBACK");
    ask(&mut a, "BEGIN; LOCK t, r IN SHARE UPDATE EXCLUSIVE MODE");
    assert_eq!(ask(&mut b, "LOCK r IN ROW EXCLUSIVE MODE NOWAIT; INSERT INTO t VALUES (1)"), "");
    assert_eq!(ask(&mut b, "SELECT; LOCK r IN SHARE UPDATE EXCLUSIVE MODE NOWAIT"), "55P03");
    let waiter = wait_in(b, "BEGIN; LOCK r, t", "relation", &mut c);
    ask(&mut a, "COMMIT");
    let (_b, answer) = waiter();
    assert_eq!(answer, "");
    let locks = "SELECT relation::regclass::text, mode FROM pg_locks ORDER BY 1";
    assert_eq!(ask(&mut c, locks), "r|AccessExclusiveLock\nt|AccessExclusiveLock");
    assert_eq!(ask(&mut c, "SET statement_timeout = 100; INSERT INTO t VALUES (2)"), "57014");
}

#[test]
fn an_advisory_lock_serializes_work_that_no_transaction_covers() {
    let cluster = start(3);
    ask(
        &mut cluster.connect(0),
        "CREATE TABLE n (k int PRIMARY KEY, v int); INSERT INTO n VALUES (1, 0)",
    );
    scope(|threads| {
        for mut client in (0..6).map(|it| cluster.connect(it % 3)) {
            threads.spawn(move || {
                for _ in 0..20 {
                    let old = ask(&mut client, "SELECT pg_advisory_lock(9); SELECT v FROM n");
                    assert_eq!(ask(&mut client, &format!("UPDATE n SET v = {old} + 1")), "");
                    assert_eq!(ask(&mut client, "SELECT pg_advisory_unlock(9)"), "t");
                }
            });
        }
    });
    assert_eq!(ask(&mut cluster.connect(0), "SELECT v FROM n"), "120");
}

#[test]
fn a_wait_for_an_advisory_lock_gives_way_to_a_holder_that_needs_its_rows() {
    let cluster = start(1);
    let [mut a, mut b, mut c] = [0; 3].map(|node| cluster.connect(node));
    ask(&mut a, "CREATE TABLE n (k int PRIMARY KEY, v int); INSERT INTO n VALUES (1, 0)");
    ask(&mut a, "BEGIN; SELECT pg_advisory_xact_lock(1)");
    ask(&mut b, "BEGIN; SET deadlock_timeout = 100; SELECT v FROM n WHERE k = 1");
    let waiter = wait_in(b, "SELECT pg_advisory_xact_lock(1)", "advisory", &mut c);
    let answers = [ask(&mut a, "UPDATE n SET v = 1 WHERE k = 1"), waiter().1];
    assert!(answers.contains(&"".into()) && answers.contains(&"40P01".into()), "{answers:?}");
}

#[test]
fn a_deadlock_between_an_advisory_lock_and_the_catalog_ends() {
    let cluster = start(3);
    let mut observer = cluster.connect(2);
    ask(&mut observer, "CREATE TABLE fares (k int PRIMARY KEY, v int); CREATE SEQUENCE tickets");
    ask(&mut observer, "INSERT INTO fares VALUES (1, 0); SELECT create_reference_table('fares')");
    ask(&mut observer, "CREATE TABLE n (k int PRIMARY KEY, v int); INSERT INTO n VALUES (1, 0)");
    let write = "UPDATE fares SET v = 1 WHERE k = 1";
    for (held, wanted) in [
        (write, write),
        ("SELECT v FROM fares WHERE k = 1", write),
        ("ALTER TABLE fares ADD a int", "ALTER TABLE fares ADD b int"),
        ("ALTER SEQUENCE tickets RESTART 5", "ALTER SEQUENCE tickets RESTART 9"),
        ("UPDATE n SET v = 1 WHERE k = 1", "CREATE INDEX CONCURRENTLY ON n (v)"),
    ] {
        let [mut holder, mut other] = [0, 1].map(|node| cluster.connect(node));
        ask(&mut holder, "SET statement_timeout = '60s'; SELECT pg_advisory_lock(1)");
        ask(&mut other, &format!("BEGIN; SET deadlock_timeout = 100; {held}"));
        let waiter = wait_in(other, "SELECT pg_advisory_xact_lock(1)", "advisory", &mut observer);
        assert_eq!(ask(&mut holder, wanted), "", "{wanted}");
        drop(holder);
        assert_eq!(waiter().1, "40P01", "{held}");
    }
}

#[test]
fn a_deadlock_through_two_advisory_locks_and_two_rows_has_one_victim() {
    let cluster = start(3);
    let [mut a, mut b, mut c, mut d, mut observer] = [0, 1, 2, 0, 1].map(|it| cluster.connect(it));
    ask(&mut a, "CREATE TABLE n (k int PRIMARY KEY, v int); INSERT INTO n VALUES (1, 0), (2, 0)");
    ask(&mut a, "BEGIN; SET deadlock_timeout = 100; UPDATE n SET v = 1 WHERE k = 1");
    ask(&mut c, "BEGIN; SET deadlock_timeout = 100; UPDATE n SET v = 1 WHERE k = 2");
    ask(&mut b, "SELECT pg_advisory_lock(1)");
    ask(&mut d, "SELECT pg_advisory_lock(2)");
    let a = wait_in(a, "SELECT pg_advisory_xact_lock(1); COMMIT", "advisory", &mut observer);
    let c = wait_in(c, "SELECT pg_advisory_xact_lock(2); COMMIT", "advisory", &mut observer);
    let b = spawn(move || ask(&mut b, "UPDATE n SET v = 2 WHERE k = 2"));
    let d = spawn(move || ask(&mut d, "UPDATE n SET v = 2 WHERE k = 1"));
    assert_eq!([b, d].map(|it| it.join().unwrap()), ["", ""]);
    assert_eq!(a().1 + &c().1, "40P01");
}

#[test]
fn a_busy_holder_of_an_advisory_lock_is_no_deadlock() {
    let cluster = start(3);
    let [mut holder, mut other, mut idle, mut bystander] =
        [0, 1, 2, 0].map(|it| cluster.connect(it));
    ask(
        &mut idle,
        "CREATE TABLE n (k int PRIMARY KEY, v int); INSERT INTO n VALUES (1, 0), (2, 0)",
    );
    ask(&mut idle, "BEGIN; UPDATE n SET v = 1 WHERE k = 2");
    ask(&mut holder, "SELECT pg_advisory_lock(1)");
    ask(&mut other, "BEGIN; SET deadlock_timeout = 50; UPDATE n SET v = 1 WHERE k = 1");
    let waiter =
        wait_in(other, "SELECT pg_advisory_xact_lock(1); COMMIT", "advisory", &mut bystander);
    let holder = spawn(move || ask(&mut holder, "UPDATE n SET v = 2 WHERE k = 2"));
    let bystander = spawn(move || ask(&mut bystander, "UPDATE n SET v = 2 WHERE k = 1"));
    ask(&mut idle, "SELECT pg_sleep(2); COMMIT");
    assert_eq!([waiter().1, holder.join().unwrap(), bystander.join().unwrap()], ["", "", ""]);
}

#[test]
fn a_holder_of_an_advisory_lock_whose_backfill_is_slow_is_no_deadlock() {
    let cluster = start(3);
    let [mut holder, mut other, mut idle, mut bystander] =
        [0, 1, 2, 0].map(|it| cluster.connect(it));
    ask(&mut idle, "CREATE TABLE n (k int PRIMARY KEY, v int); INSERT INTO n VALUES (1, 0)");
    // Its backfill is slow, but waits for no lock.
    let slow = "CREATE FUNCTION slow(v int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS $$ DECLARE t timestamptz := clock_timestamp() + '2 s';
        BEGIN WHILE v = 1 AND clock_timestamp() < t LOOP END LOOP; RETURN v; END $$";
    ask(&mut idle, slow);
    // A small table would be checked by the statement's own transaction.
    ask(&mut idle, "CREATE TABLE big (k int PRIMARY KEY, pad text)");
    ask(&mut idle, "INSERT INTO big SELECT k, repeat('x', 1000) FROM generate_series(1, 3000) k");
    ask(&mut idle, "ALTER TABLE big ADD CONSTRAINT positive CHECK (slow(k) > 0) NOT VALID");
    ask(&mut holder, "SELECT pg_advisory_lock(1)");
    ask(&mut other, "BEGIN; SET deadlock_timeout = 50; UPDATE n SET v = 1 WHERE k = 1");
    let waiter = wait_in(other, "SELECT pg_advisory_xact_lock(1); COMMIT", "advisory", &mut idle);
    let bystander = spawn(move || {
        ask(&mut bystander, "BEGIN; UPDATE n SET v = 0 WHERE k = 9");
        ask(&mut bystander, "UPDATE n SET v = 2 WHERE k = 1; COMMIT")
    });
    assert_eq!(ask(&mut holder, "ALTER TABLE big VALIDATE CONSTRAINT positive"), "");
    drop(holder);
    assert_eq!([waiter().1, bystander.join().unwrap()], ["", ""]);
}

#[test]
fn waiters_for_an_advisory_lock_cannot_take_turns_at_the_row_that_its_holder_needs() {
    let cluster = start(3);
    let mut holder = cluster.connect(0);
    ask(&mut holder, "CREATE TABLE n (k int PRIMARY KEY, v int); INSERT INTO n VALUES (1, 0)");
    ask(&mut holder, "SET statement_timeout = '60s'; SELECT pg_advisory_lock(1)");
    let waiters = [0, 1, 2].map(|node| {
        let mut waiter = cluster.connect(node);
        let sql = "SELECT FROM n WHERE k = 1 FOR UPDATE; SELECT pg_advisory_xact_lock(1)";
        spawn(move || ask(&mut waiter, sql))
    });
    let mut observer = cluster.connect(1);
    let queued = "SELECT count(*) FROM shardline_lock_waits";
    eventually("two queue for the row", || ask(&mut observer, queued) == "2");
    assert_eq!(ask(&mut holder, "UPDATE n SET v = 1 WHERE k = 1"), "");
    drop(holder);
    assert_eq!(waiters.map(|it| it.join().unwrap()), ["\n"; 3]);
}

#[test]
fn locks_and_channels_outlive_a_failover_and_not_their_own_node() {
    let cluster = start(4);
    let primary = "SELECT right(primary_node, 1) FROM shardline_partitions WHERE partition = 0";
    let victim: u16 = ask(&mut cluster.connect(0), primary).parse().unwrap();
    let [mut doomed, mut holder, mut other] =
        [0, 1, 2].map(|it| cluster.connect((victim + it) % 4));
    ask(&mut doomed, "LISTEN news; SELECT pg_advisory_lock(0)");
    ask(
        &mut holder,
        "LISTEN news; BEGIN; SELECT pg_advisory_xact_lock(k) FROM generate_series(1, 20) k; COMMIT",
    );
    ask(&mut holder, "SELECT pg_advisory_lock(k) FROM generate_series(1, 20) k");
    cluster.kill(victim);
    let free = "SELECT k FROM generate_series(0, 20) k WHERE pg_try_advisory_lock(k)";
    assert_eq!(ask(&mut other, free), "0");
    assert_eq!(ask(&mut other, "NOTIFY news, 'after'"), "");
    assert_eq!(received(&mut holder, 1), ["news:after"]);
}

#[test]
fn a_transaction_that_has_unlocked_cannot_commit_once_its_node_has_lost_its_locks() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "1"]);
    let [mut other, mut worker, mut neighbour, mut finished] =
        [0, 1, 1, 1].map(|it| cluster.connect(it));
    other.batch_execute("CREATE TABLE paid (job int)").unwrap();
    for client in [&mut finished, &mut worker] {
        client.batch_execute("SELECT pg_advisory_lock(1)").unwrap();
        client.batch_execute("BEGIN; SELECT pg_advisory_unlock(1)").unwrap();
    }
    finished.batch_execute("INSERT INTO paid VALUES (1); COMMIT").unwrap();
    neighbour.batch_execute("SELECT pg_advisory_lock(2)").unwrap();
    cluster.signal(1, Signal::STOP);
    eventually("the lock is taken", || ask(&mut other, "SELECT pg_try_advisory_lock(2)") == "t");
    cluster.signal(1, Signal::CONT);
    cluster.wait();
    assert!(worker.batch_execute("INSERT INTO paid VALUES (1); COMMIT").is_err());
    eventually("its session is closed", || worker.batch_execute("ROLLBACK").is_err());
    assert_eq!(ask(&mut finished, "SELECT count(*) FROM paid"), "1");
}

#[test]
fn a_session_whose_lock_was_taken_while_its_node_was_paused_cannot_commit() {
    let cluster = start(4);
    let (mut old, mut new) = (cluster.connect(3), cluster.connect(0));
    ask(&mut old, "CREATE TABLE log (who text); SELECT pg_advisory_lock(1)");
    cluster.signal(3, Signal::STOP);
    assert_eq!(ask(&mut new, "SELECT pg_advisory_lock(1); INSERT INTO log VALUES ('new')"), "");
    let late = spawn(move || ask(&mut old, "INSERT INTO log VALUES ('old')"));
    cluster.signal(3, Signal::CONT);
    assert_ne!(late.join().unwrap(), "");
    assert_eq!(ask(&mut new, "SELECT who FROM log"), "new");
}

#[test]
fn a_step_that_is_run_again_under_a_new_schema_keeps_what_came_before() {
    let cluster = start(3);
    let [mut a, mut b, mut c] = [0, 1, 2].map(|node| cluster.connect(node));
    ask(&mut b, "CREATE TABLE t (k int); SELECT pg_advisory_lock(2)");
    ask(&mut c, "LISTEN n");
    ask(&mut a, "BEGIN; SELECT pg_advisory_xact_lock(1); NOTIFY n, 'before'");
    let waiter = wait_in(a, "SELECT pg_advisory_lock(2); SELECT * FROM t", "advisory", &mut c);
    ask(&mut b, "ALTER TABLE t ADD v int DEFAULT 7; INSERT INTO t VALUES (1)");
    ask(&mut b, "SELECT pg_advisory_unlock(2)");
    let (mut a, answer) = waiter();
    assert_eq!((&*answer, &*ask(&mut b, "SELECT pg_try_advisory_lock(1)")), ("\n1|7", "f"));
    assert_eq!(ask(&mut a, "COMMIT; SELECT pg_advisory_unlock(2), pg_advisory_unlock(2)"), "t|f");
    assert_eq!(received(&mut c, 1), ["n:before"]);
}

#[test]
fn notifications_arrive_once_in_order_and_only_on_commit() {
    let cluster = start(3);
    let [mut listener, mut sender, mut both] = [0, 1, 2].map(|node| cluster.connect(node));
    ask(
        &mut listener,
        "LISTEN a; LISTEN b; UNLISTEN b; BEGIN; LISTEN c; COMMIT; BEGIN; LISTEN d; ROLLBACK",
    );
    assert_eq!(ask(&mut listener, "SELECT * FROM pg_listening_channels()"), "a\nc");
    for sql in [
        "NOTIFY a, 'failed'; SELECT 1 / 0",
        "BEGIN; NOTIFY a, 'rolled back'; ROLLBACK",
        "DO $$ BEGIN NOTIFY a, 'caught'; RAISE 'no'; EXCEPTION WHEN OTHERS THEN NOTIFY a, '1'; END $$",
        "BEGIN; NOTIFY c, '2'; NOTIFY b; NOTIFY d; SAVEPOINT s; NOTIFY a, 'undone'; ROLLBACK TO s",
        "SELECT pg_notify('a', '3'); NOTIFY c, '2'; COMMIT",
        "BEGIN READ ONLY DEFERRABLE; SELECT pg_notify('a', NULL); COMMIT",
    ] {
        ask(&mut sender, sql);
    }
    assert_eq!(received(&mut listener, 4), ["a:1", "c:2", "a:3", "a:"]);

    let send = "RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY c; RETURN NULL; END'";
    ask(&mut sender, &format!("CREATE TABLE job (id serial); CREATE FUNCTION send() {send}"));
    ask(&mut sender, "CREATE TRIGGER t AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION send()");
    assert_eq!(ask(&mut sender, "INSERT INTO job DEFAULT VALUES RETURNING id"), "1");
    assert_eq!(received(&mut listener, 1), ["c:"]);

    ask(&mut both, "LISTEN a; NOTIFY a, 'own'");
    assert_eq!(both.notifications().len(), 1);
    (0..100).for_each(|number| _ = ask(&mut sender, &format!("NOTIFY a, '{number}'")));
    let all =
        Vec::from_iter(["a:own".into()].into_iter().chain((0..100).map(|it| format!("a:{it}"))));
    assert_eq!((received(&mut listener, 101), received(&mut both, 101)), (all.clone(), all));
}

/// Each number is sent with the write that sets it. A lock granted twice would repeat a number.
#[test]
fn a_node_that_dies_under_load_costs_no_exclusion_and_no_notification() {
    let cluster = start(4);
    let primary = "SELECT right(primary_node, 1) FROM shardline_partitions WHERE partition = 0";
    let victim: u16 = ask(&mut cluster.connect(0), primary).parse().unwrap();
    let mut listener = cluster.connect((victim + 1) % 4);
    ask(&mut listener, "CREATE TABLE n (k int PRIMARY KEY, v int); INSERT INTO n VALUES (1, 0)");
    ask(&mut listener, "LISTEN n");
    let mut numbers = Vec::new();
    scope(|threads| {
        for mut client in (0..8).map(|it| cluster.connect(it % 4)) {
            threads.spawn(move || {
                while let Ok(old @ ..300) =
                    ask(&mut client, "SELECT pg_advisory_lock(9); SELECT v FROM n WHERE k = 1")
                        .trim()
                        .parse::<u32>()
                {
                    let new = old + 1;
                    ask(
                        &mut client,
                        &format!("UPDATE n SET v = {new} WHERE k = 1; NOTIFY n, '{new}'"),
                    );
                    ask(&mut client, "SELECT pg_advisory_unlock_all()");
                }
            });
        }
        numbers = received(&mut listener, 100);
        cluster.kill(victim);
    });
    let last: usize = ask(&mut listener, "SELECT v FROM n; NOTIFY n, 'end'").parse().unwrap();
    numbers.extend(received(&mut listener, last + 1 - 100));
    let all = (1..=last).map(|it| format!("n:{it}")).chain(["n:end".into()]);
    assert_eq!((last, numbers), (300, all.collect()));
}

#[test]
fn no_clock_reorders_or_loses_a_notification() {
    let cluster = Cluster::start_with(4, &["--partitions", "1"]);
    let replicas = "SELECT primary_node || backup_node FROM shardline_partitions";
    let clock = Clock::of(&cluster, 3, 0);
    let replicas = ask(&mut cluster.connect(0), replicas);
    let listening = (0..3).find(|node| !replicas.contains(&format!("node-{node}"))).unwrap();
    let [mut sender, mut listener] = [3, listening].map(|node| cluster.connect(node));
    ask(&mut listener, "LISTEN a");
    // Its node then fetches them all at once. The last two are sent before the year 2000.
    cluster.signal(listening, Signal::STOP);
    for (number, seconds) in [0, -60, -1_500_000_000, -1_500_000_000].into_iter().enumerate() {
        clock.set(seconds);
        assert_eq!(ask(&mut sender, &format!("NOTIFY a, '{number}'")), "");
    }
    cluster.signal(listening, Signal::CONT);
    clock.set(0);
    ask(&mut sender, "NOTIFY a, 'end'");
    assert_eq!(received(&mut listener, 4), ["a:0", "a:1", "a:2", "a:3"]);
}

/// A block has the first row, and goes on to the others once a statement waits for it.
fn waits_for_a_block_without_a_deadlock(sql: &'static str) {
    let cluster = start(3);
    let [mut block, mut elder, mut observer] = [0, 1, 2].map(|node| cluster.connect(node));
    ask(&mut block, "CREATE TABLE t (k int PRIMARY KEY, v int); CREATE TABLE own (k int)");
    ask(&mut block, "INSERT INTO t SELECT generate_series(1, 8), 0");
    ask(&mut elder, "BEGIN; INSERT INTO own VALUES (1)");
    ask(&mut block, "BEGIN; UPDATE t SET v = 1 WHERE k = 1");
    let waiter = spawn(move || (ask(&mut elder, sql), ask(&mut elder, "COMMIT")));
    eventually("it waits", || {
        ask(&mut observer, "SELECT count(*) FROM shardline_lock_waits") != "0"
    });
    for key in 2..=8 {
        assert_eq!(ask(&mut block, &format!("UPDATE t SET v = 1 WHERE k = {key}")), "", "{sql}");
    }
    assert_eq!(ask(&mut block, "COMMIT"), "");
    let (answer, ending) = waiter.join().unwrap();
    assert!(answer.lines().all(|it| it == "1") && ending.is_empty(), "{sql}: {answer} {ending}");
}

#[test]
fn lock_table_makes_no_deadlock_with_a_block_that_it_waits_for() {
    waits_for_a_block_without_a_deadlock("LOCK t");
    waits_for_a_block_without_a_deadlock("LOCK t IN SHARE MODE");
}

#[test]
fn listed_rows_are_locked_in_order() {
    waits_for_a_block_without_a_deadlock(
        "SELECT v FROM t WHERE k IN (8, 1, 4, 6) ORDER BY k FOR UPDATE",
    );
    waits_for_a_block_without_a_deadlock(
        "SELECT v FROM t WHERE k = ANY ('{5,3,1}') ORDER BY k FOR SHARE",
    );
}

/// The same, where the block updates the rows in this order.
fn sorted_rows_make_no_deadlock(table: &str, query: &str, keys: &[u8]) {
    let (cluster, rows) = (start(3), keys.len());
    let [mut block, mut elder, mut observer] = [0, 1, 2].map(|node| cluster.connect(node));
    for sql in [
        "CREATE TABLE t (k int PRIMARY KEY, u int UNIQUE, owner int, v int); CREATE TABLE own (k int)",
        "CREATE INDEX ON t (owner)",
        "CREATE TABLE parted (k int PRIMARY KEY, u int, owner int, v int) PARTITION BY LIST (k);
         CREATE TABLE even PARTITION OF parted FOR VALUES IN (2, 4);
         CREATE TABLE odd PARTITION OF parted FOR VALUES IN (1, 3)",
        &format!("INSERT INTO {table} SELECT k, 10 - k, 7, 0 FROM generate_series(1, {rows}) k"),
    ] {
        assert_eq!(ask(&mut block, sql), "");
    }
    let sql = format!("SELECT v FROM {table} WHERE {query} FOR UPDATE");
    let update = |key| format!("UPDATE {table} SET v = 1 WHERE k = {key}");
    ask(&mut elder, "BEGIN; INSERT INTO own VALUES (1)");
    ask(&mut block, &format!("BEGIN; {}", update(keys[0])));
    let waiter = spawn(move || (ask(&mut elder, &sql), ask(&mut elder, "COMMIT")));
    eventually("it waits", || {
        ask(&mut observer, "SELECT count(*) FROM shardline_lock_waits") != "0"
    });
    for &key in keys {
        assert_eq!(ask(&mut block, &update(key)), "", "{query}");
    }
    assert_eq!(ask(&mut block, "COMMIT"), "");
    let (answer, ending) = waiter.join().unwrap();
    assert_eq!((Vec::from_iter(answer.lines()), &*ending), (vec!["1"; rows], ""), "{query}");
}

#[test]
fn sorted_rows_are_locked_in_their_order() {
    let (up, down) = ([1, 2, 3, 4], [4, 3, 2, 1]);
    let many = Vec::from_iter((1..100).map(|key| key.to_string())).join(",");
    for (table, query, keys) in [
        ("t", "k IN (1, 2, 3, 4) ORDER BY k DESC", down),
        ("t", "k IN (1, 2, 3, 4) ORDER BY k LIMIT 4", up),
        ("t", &format!("k IN ({many}) ORDER BY k"), up),
        ("t", "k BETWEEN 1 AND 4 ORDER BY k", up),
        ("t", "k BETWEEN 1 AND 4 ORDER BY k DESC", down),
        ("t", "u IN (6, 7, 8, 9) ORDER BY u", down),
        ("t", "u IN (6, 7, 8, 9) ORDER BY k", up),
        ("t", "owner = 7 ORDER BY k", up),
        ("parted", "k IN (1, 2, 3, 4) ORDER BY k", up),
    ] {
        sorted_rows_make_no_deadlock(table, query, &keys);
    }
}

#[test]
fn rows_that_an_index_finds_are_awaited_before_any_is_locked_for_a_sort() {
    sorted_rows_make_no_deadlock("t", "owner = 7 ORDER BY u", &[6, 5, 4, 3, 2, 1]);
}

/// The next job, for a worker that asks while a block is between two statements.
fn next_job_beside(jobs: u8, before: &str, after: &str) -> String {
    let cluster = start(3);
    let [mut block, mut worker, mut observer] = [0, 1, 2].map(|node| cluster.connect(node));
    for sql in [
        "CREATE TABLE jobs (id int PRIMARY KEY, state text, priority int); CREATE TABLE own (k int)",
        "CREATE INDEX ON jobs (state)",
        &format!("INSERT INTO jobs SELECT k, 'new', 10 - k FROM generate_series(1, {jobs}) k"),
    ] {
        assert_eq!(ask(&mut block, sql), "");
    }
    ask(&mut worker, "BEGIN; INSERT INTO own VALUES (1)");
    ask(&mut block, &format!("BEGIN; {before}"));
    let waiter = spawn(move || (ask(&mut worker, NEXT_JOB), ask(&mut worker, "COMMIT")));
    eventually("it waits", || {
        ask(&mut observer, "SELECT count(*) FROM shardline_lock_waits") != "0"
    });
    assert_eq!(ask(&mut block, after), "");
    assert_eq!(ask(&mut block, "COMMIT"), "");
    let (job, ending) = waiter.join().unwrap();
    assert_eq!(ending, "");
    job
}

const NEXT_JOB: &str =
    "SELECT id FROM jobs WHERE state = 'new' ORDER BY priority LIMIT 1 FOR UPDATE";

#[test]
fn the_workers_of_a_short_queue_take_turns() {
    for (jobs, next) in [(6, "5"), (2, "1"), (1, "")] {
        let finish = format!("UPDATE jobs SET state = 'done' WHERE id = {jobs}");
        assert_eq!(next_job_beside(jobs, NEXT_JOB, &finish), next);
    }
}

#[test]
fn a_worker_holds_no_job_while_it_waits_for_a_block_that_has_added_one() {
    let cancel = "UPDATE jobs SET state = 'cancelled' WHERE id = 2";
    assert_eq!(next_job_beside(3, "INSERT INTO jobs VALUES (9, 'new', 0)", cancel), "9");
}

#[test]
fn a_rollback_to_a_savepoint_keeps_only_a_readers_locks_on_the_rows_that_it_restores() {
    let cluster = start(3);
    let [mut block, mut other] = [0, 1].map(|node| cluster.connect(node));
    ask(&mut block, "CREATE TABLE t (k int PRIMARY KEY, v int)");
    ask(&mut block, "INSERT INTO t SELECT generate_series(1, 3), 0");
    ask(&mut other, "SET lock_timeout = '2s'");
    let undo = |keys| format!("SAVEPOINT s; UPDATE t SET v = 9 WHERE k IN ({keys}); ROLLBACK TO s");
    ask(&mut block, "BEGIN; UPDATE t SET v = 1 WHERE k = 1; SELECT FROM t WHERE k = 2 FOR UPDATE");
    ask(&mut block, &undo("1, 2, 3"));
    let shared = [1, 2, 3]
        .map(|k| ask(&mut other, &format!("SELECT v FROM t WHERE k = {k} FOR SHARE NOWAIT")));
    assert_eq!(shared, ["55P03", "55P03", "0"]);
    assert_eq!(ask(&mut other, "SELECT k FROM t FOR UPDATE SKIP LOCKED"), "");
    // The block has seen the row, and has written another.
    assert_eq!(ask(&mut other, "DELETE FROM t WHERE k = 3"), "55P03");
    assert_eq!(ask(&mut block, "UPDATE t SET v = 3 WHERE k = 3; COMMIT"), "");

    // With no write left, it gives way like any reader.
    ask(&mut block, &format!("BEGIN; {}", undo("3")));
    ask(&mut other, "SET lock_timeout = '20s'");
    assert_eq!(ask(&mut other, "UPDATE t SET v = v * 2 WHERE k = 3 RETURNING v"), "6");
    assert_eq!(ask(&mut block, "SELECT v FROM t WHERE k = 3"), "3");
}

#[test]
fn a_blocks_first_query_gives_way_to_a_writer_while_it_runs() {
    let cluster = start(3);
    let [mut reader, mut writer, mut gate] = [0, 1, 2].map(|node| cluster.connect(node));
    ask(
        &mut writer,
        "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)",
    );
    ask(&mut gate, "BEGIN; UPDATE t SET v = 7 WHERE k = 2");
    let report = spawn(move || {
        ask(&mut reader, "BEGIN");
        ask(&mut reader, "SELECT (SELECT v FROM t WHERE k = a.v + 2) FROM t a WHERE k = 1")
    });
    eventually("it waits", || ask(&mut writer, "SELECT count(*) FROM shardline_lock_waits") != "0");
    ask(&mut writer, "SET lock_timeout = '20s'");
    assert_eq!(ask(&mut writer, "UPDATE t SET v = v * 2 WHERE k = 1 RETURNING v"), "0");
    ask(&mut gate, "ROLLBACK");
    assert_eq!(report.join().unwrap(), "0");
}
