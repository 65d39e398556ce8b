//! Whoever is on call can see who blocks whom, from any node, and end the holder.

use crate::harness::{Cluster, eventually};
use crate::sessions::{ask, log_in, wait_in};

#[test]
fn a_monitor_sees_no_key_of_a_table_whose_policies_bind_it() {
    let cluster = Cluster::start(2);
    let setup = "CREATE TABLE cards (id int PRIMARY KEY); INSERT INTO cards VALUES (7);
        ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE USER on_call PASSWORD 'pw' IN ROLE pg_monitor";
    let mut admin = cluster.connect(0);
    assert_eq!(ask(&mut admin, setup), "");
    let mut on_call = log_in(&cluster, "on_call");
    assert_eq!(ask(&mut admin, "BEGIN; DELETE FROM cards WHERE id = 7"), "");
    let delete = "DELETE FROM cards WHERE id = 7";
    let waiter = wait_in(cluster.connect(1), delete, "tuple", &mut on_call);
    let waits = "SELECT table_name, key FROM shardline_lock_waits";
    assert_eq!([ask(&mut on_call, waits), ask(&mut admin, waits)], ["cards|", "cards|id = 7"]);
    ask(&mut admin, "ROLLBACK");
    waiter();
}

#[test]
fn a_role_that_is_no_superuser_finds_a_rows_holder_and_ends_it() {
    let cluster = Cluster::start(3);
    let setup = "CREATE TABLE cards (id int PRIMARY KEY, owner text); INSERT INTO cards VALUES (7, 'a');
        CREATE USER gate PASSWORD 'pw'; GRANT ALL ON cards TO gate; CREATE USER hr CREATEROLE PASSWORD 'pw';
        CREATE USER on_call PASSWORD 'pw'; GRANT pg_monitor, pg_signal_backend TO on_call";
    assert_eq!(ask(&mut cluster.connect(0), setup), "");
    let [mut gate, mut hr, mut on_call] = ["gate", "hr", "on_call"].map(|it| log_in(&cluster, it));
    let holder = ask(&mut gate, "BEGIN; SELECT pg_backend_pid()");
    ask(&mut gate, "UPDATE cards SET owner = 'secret' WHERE id = 7");
    let mut waiter = cluster.connect(2);
    let pid = ask(&mut waiter, "SELECT pg_backend_pid()");
    let waiter = wait_in(waiter, "DELETE FROM cards WHERE id = 7", "tuple", &mut on_call);

    assert_eq!(
        ask(&mut hr, &format!("SELECT pg_blocking_pids({pid}), pg_blocking_pids({holder})")),
        format!("{{{holder}}}|{{}}")
    );
    let waits = "SELECT table_name, key, pid, left(query, 6), holder_pid, holder_mode, holder_state, left(holder_query, 6)
        FROM shardline_lock_waits";
    assert_eq!(
        ask(&mut on_call, waits),
        format!("cards|id = 7|{pid}|DELETE|{holder}|exclusive|idle in transaction|UPDATE")
    );
    let pairs = "SELECT a.relation::regclass, a.pid, b.pid FROM pg_locks a JOIN pg_locks b USING (relation, page, tuple)
        WHERE NOT a.granted AND b.granted";
    assert_eq!(ask(&mut hr, pairs), format!("cards|{pid}|{holder}"));
    for sql in [
        waits,
        "GRANT pg_monitor TO hr",
        "GRANT on_call TO hr",
        "ALTER ROLE on_call PASSWORD 'mine'",
    ] {
        assert_eq!(ask(&mut hr, sql), "42501", "{sql}");
    }

    let oldest = |node| {
        let metrics = cluster.metrics(node);
        metrics.lines().find_map(|it| {
            it.strip_prefix("shardline_oldest_lock_wait_seconds ")?.parse::<f64>().ok()
        })
    };
    eventually("a metric has the wait", || (0..3).any(|node| oldest(node) > Some(0.5)));
    let url = format!("http://127.0.0.1:{}/console/view", cluster.http_port(0));
    let mut queue = serde_json::Value::Null;
    eventually("the console has it", || {
        let view: serde_json::Value =
            serde_json::from_reader(ureq::get(&url).call().unwrap().body_mut().as_reader())
                .unwrap();
        queue = view["queues"][0].clone();
        !queue.is_null()
    });
    assert_eq!(queue["key"], "id = 7");
    assert_eq!(queue["holder"]["statement"], "UPDATE cards SET owner = $1 WHERE id = $2");

    assert_eq!(ask(&mut on_call, &format!("SELECT pg_terminate_backend({pid})")), "42501");
    assert_eq!(ask(&mut on_call, &format!("SELECT pg_terminate_backend({holder})")), "t");
    assert_eq!(waiter().1, "");
    assert_eq!(ask(&mut on_call, waits), "");
    let sizes = "SELECT count(*) = (SELECT count(*) FROM shardline_partitions), max(bytes) > 0 FROM shardline_partition_sizes";
    assert_eq!(ask(&mut on_call, sizes), "t|t");
    cluster.back_up_and_restore().unwrap();
}

const RIDERS: &str = "CREATE TABLE riders (name text PRIMARY KEY, email text, trips int);
    CREATE INDEX ON riders (email);
    INSERT INTO riders VALUES ('anna', 'anna@x', 0), ('annika', 'annika@x', 0), ('bob', 'bob@x', 0)";

#[test]
fn a_wait_for_the_range_of_a_like_is_logged_and_shown() {
    let cluster = Cluster::start(1);
    let [mut holder, mut waiter, mut observer] = [0; 3].map(|node| cluster.connect(node));
    assert_eq!(ask(&mut holder, RIDERS), "");
    ask(&mut holder, "BEGIN; DELETE FROM riders WHERE name = 'anna'");
    ask(&mut waiter, "SET log_lock_waits = on; SET deadlock_timeout = 100");
    let update = "UPDATE riders SET trips = 1 WHERE name LIKE 'ann%' RETURNING name";
    let waiter = wait_in(waiter, update, "tuple", &mut observer);

    let waits = "SELECT DISTINCT table_name, key FROM shardline_lock_waits";
    assert_eq!(ask(&mut observer, waits), "riders|name >= ann");
    eventually("it is logged", || cluster.messages(0).contains("still waiting for a lock"));
    let url = format!("http://127.0.0.1:{}/console/view", cluster.http_port(0));
    eventually("the console has it", || {
        ureq::get(&url).call().unwrap().body_mut().read_to_string().unwrap().contains("name >= ann")
    });
    ask(&mut holder, "COMMIT");
    assert_eq!(waiter().1, "annika");
}

#[test]
fn the_victim_of_a_deadlock_over_the_range_of_a_like_is_told() {
    let cluster = Cluster::start(1);
    let [mut first, mut second, mut observer] = [0; 3].map(|node| cluster.connect(node));
    assert_eq!(ask(&mut first, RIDERS), "");
    ask(&mut first, "BEGIN; DELETE FROM riders WHERE name = 'anna'");
    ask(&mut second, "BEGIN; DELETE FROM riders WHERE name = 'bob'");
    let first = wait_in(first, "DELETE FROM riders WHERE name LIKE 'bo%'", "tuple", &mut observer);
    let mut answers = [ask(&mut second, "DELETE FROM riders WHERE name LIKE 'ann%'"), first().1];
    answers.sort();
    assert_eq!(answers, ["", "40P01"]);
}

#[test]
fn rows_that_an_index_finds_by_a_like_are_locked_in_a_block() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    assert_eq!(ask(&mut client, RIDERS), "");
    ask(&mut client, "BEGIN; UPDATE riders SET trips = 1 WHERE name = 'bob'");
    let query = "SELECT name FROM riders WHERE email LIKE 'ann%' ORDER BY name DESC";
    let expected = ask(&mut cluster.connect(0), query);
    assert!(expected.starts_with("annika"));
    assert_eq!(ask(&mut client, &format!("{query} FOR UPDATE")), expected);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build can be asked to panic")]
fn a_panic_in_an_operators_report_costs_only_that_request() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    ureq::get(format!("http://127.0.0.1:{}/panic", cluster.http_port(0))).call().unwrap_err();
    eventually("it is logged", || cluster.messages(0).contains("asked to panic"));
    assert!(cluster.metrics(0).contains("shardline_oldest_lock_wait_seconds"));
    assert_eq!(ask(&mut client, "SELECT 1"), "1");
}

#[test]
fn a_wait_for_a_turn_to_draw_shows_its_row() {
    let cluster = Cluster::start(2);
    let [mut holder, waiter, mut observer] = [0, 1, 1].map(|node| cluster.connect(node));
    let setup = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE SEQUENCE ids;
        INSERT INTO accounts VALUES (7, 0)";
    holder.batch_execute(setup).unwrap();
    let post =
        "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 7; SELECT nextval('ids')";
    holder.batch_execute(post).unwrap();
    let waiter = wait_in(waiter, post, "tuple", &mut observer);
    let waits = "SELECT table_name, key, holder_state FROM shardline_lock_waits";
    assert_eq!(ask(&mut observer, waits), "accounts|id = 7|idle in transaction");
    holder.batch_execute("COMMIT").unwrap();
    waiter();
}
