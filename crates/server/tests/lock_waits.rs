//! Whoever is on call can see who blocks whom, from any node, and end the holder.

use crate::harness::{Cluster, eventually};
use crate::sessions::{ask, log_in, wait_in};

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
