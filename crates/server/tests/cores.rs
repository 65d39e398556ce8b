//! A node with several cores is one node to its clients and its operator.
//!
//! Each new connection goes to the core that has the fewest, so four open ones are on four cores.

use std::collections::BTreeSet;
use std::time::Duration;

use postgres::fallible_iterator::FallibleIterator;
use postgres::{Client, NoTls};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{Cluster, ask, eventually, fail, shardline};

fn start(nodes: u16, flags: &[&str]) -> Cluster {
    Cluster::start_with(nodes, &[&["--partitions", "16", "--", "--cores", "4"], flags].concat())
}

fn one_on_each_core(cluster: &Cluster) -> [Client; 4] {
    [0; 4].map(|node| cluster.connect(node))
}

fn metric(cluster: &Cluster, name: &str) -> u64 {
    let (metrics, name) = (cluster.metrics(0), format!("shardline_{name} "));
    metrics.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
}

#[test]
fn a_lock_held_on_one_core_excludes_the_others_and_outlasts_their_own_locks() {
    let cluster = start(2, &[]);
    let mut clients = Vec::from(one_on_each_core(&cluster));
    clients.push(cluster.connect(1));
    clients[0].batch_execute("CREATE TABLE t (n int PRIMARY KEY)").unwrap();
    for (own, client) in clients.iter_mut().enumerate() {
        assert_eq!(ask(client, &format!("SELECT pg_try_advisory_lock({own})")), "t");
    }
    for (own, client) in clients.iter_mut().enumerate() {
        for other in (0..5).filter(|&other| other != own) {
            assert_eq!(ask(client, &format!("SELECT pg_try_advisory_lock({other})")), "f");
        }
        // A write checks that its session's lease still stands.
        client.batch_execute(&format!("INSERT INTO t VALUES ({own})")).unwrap();
    }

    cluster.run(&["stop"]);
    cluster.run(&["start", "--", "--cores", "2"]);
    let sql = "SELECT count(pg_advisory_lock(n)) FROM t";
    assert_eq!(ask(&mut cluster.connect(1), sql), "5", "cores that are gone hold nothing");
}

#[test]
fn listeners_on_every_core_hear_each_notification_once_and_in_order() {
    let cluster = start(1, &[]);
    let mut clients = one_on_each_core(&cluster);
    clients.iter_mut().for_each(|client| client.batch_execute("LISTEN news").unwrap());
    (0..12).for_each(|n| clients[n % 4].batch_execute(&format!("NOTIFY news, '{n}'")).unwrap());
    for client in &mut clients {
        let mut notifications = client.notifications();
        let heard = notifications.timeout_iter(Duration::from_secs(60)).take(12);
        let heard: Vec<u32> = heard.map(|it| Ok(it.payload().parse().unwrap())).collect().unwrap();
        assert_eq!(heard, Vec::from_iter(0..12));
    }
}

#[test]
fn sessions_on_every_core_are_listed_canceled_and_terminated() {
    let cluster = start(2, &[]);
    let (mut clients, mut observer) = (one_on_each_core(&cluster), cluster.connect(1));
    assert_eq!(ask(&mut observer, "SELECT count(DISTINCT pid) FROM pg_stat_activity"), "5");
    let started = clients.iter_mut().map(|it| ask(it, "SELECT pg_postmaster_start_time()"));
    assert_eq!(BTreeSet::from_iter(started).len(), 1);

    for client in &mut clients {
        let (pid, token) = (ask(client, "SELECT pg_backend_pid()"), client.cancel_token());
        std::thread::scope(|scope| {
            let sleeper = scope.spawn(|| ask(client, "SELECT pg_sleep(100)"));
            let state = format!("SELECT state FROM pg_stat_activity WHERE pid = {pid}");
            eventually("it sleeps", || ask(&mut observer, &state) == "active");
            token.cancel_query(NoTls).unwrap();
            assert_eq!(sleeper.join().unwrap(), "57014");
        });
        assert_eq!(ask(&mut observer, &format!("SELECT pg_terminate_backend({pid}, 60000)")), "t");
    }
}

#[test]
fn a_temporary_table_is_not_taken_for_abandoned_by_another_core() {
    let cluster = start(1, &[]);
    let mut clients = one_on_each_core(&cluster);
    for (own, client) in clients.iter_mut().enumerate() {
        client.batch_execute(&format!("CREATE TEMP TABLE t AS SELECT {own} AS n")).unwrap();
    }
    assert_eq!(clients.each_mut().map(|it| ask(it, "SELECT n FROM t")), ["0", "1", "2", "3"]);
}

#[test]
fn the_limit_on_connections_and_the_metrics_are_the_nodes() {
    let cluster = start(1, &["--max-connections", "5"]);
    let config = format!("host=127.0.0.1 port={} user=shardline", cluster.sql_port(0));
    let mut clients: Vec<Client> = std::thread::scope(|scope| {
        let logins = [(); 24].map(|()| scope.spawn(|| Client::connect(&config, NoTls)));
        logins.into_iter().filter_map(|login| login.join().unwrap().ok()).collect()
    });
    assert_eq!(clients.len(), 5 + 3, "a superuser may have three more");
    clients.iter_mut().for_each(|client| assert_eq!(ask(client, "SELECT 1"), "1"));
    assert_eq!(metric(&cluster, "cores"), 4);
    assert_eq!(metric(&cluster, "connections"), 8);
    assert_eq!(metric(&cluster, "transactions_committed_total"), 8);
    assert_eq!(metric(&cluster, r#"replicas{state="primary"}"#), 16);
}

#[test]
fn the_number_of_cores_can_change_at_every_restart() {
    let cluster = start(3, &["--checkpoint-bytes", "64KiB"]);
    let sql = "CREATE TABLE t (id int PRIMARY KEY, n int); \
               INSERT INTO t SELECT generate_series(1, 5000), 0";
    cluster.connect(0).batch_execute(sql).unwrap();
    for (cores, round) in [1, 5, 2].into_iter().zip(1..) {
        for client in &mut one_on_each_core(&cluster) {
            client.batch_execute("UPDATE t SET n = n + 1").unwrap();
        }
        cluster.run(&["stop"]);
        cluster.run(&["start", "--", "--cores", &cores.to_string(), "--checkpoint-bytes", "64KiB"]);
        cluster.wait();
        assert_eq!(metric(&cluster, "cores"), cores);
        let sql = format!("SELECT count(*) FROM t WHERE n = 4 * {round}");
        assert_eq!(ask(&mut cluster.connect(1), &sql), "5000");
    }
}

#[test]
fn an_impossible_number_of_cores_is_refused() {
    for cores in ["0", "257", "many"] {
        assert!(fail(shardline().args(["node", "--cores", cores])).contains("--cores"));
    }
}

#[test]
fn a_removal_does_not_wait_for_primaries_to_change_cores() {
    let cluster = Cluster::start_with(3, &["--partitions", "96", "--", "--cores", "4"]);
    let mut block = cluster.connect(0);
    ask(&mut block, "CREATE TABLE t (id bigint PRIMARY KEY, note text)");
    let staying = "SELECT string_agg(partition::text, ',') FROM shardline_partitions WHERE primary_node <> 'node-2'";
    let staying = ask(&mut block, staying);
    let partition = |id: &i64| (xxh3_64(&id.to_le_bytes()) % 96).to_string();
    let ids = (0..2000).filter(|id| staying.split(',').any(|it| it == partition(id)));
    // Too much for a handover to carry.
    let hold = format!(
        "BEGIN; INSERT INTO t SELECT unnest(ARRAY{:?}), repeat('x', 20000)",
        Vec::from_iter(ids)
    );
    assert_eq!(ask(&mut block, &hold), "");
    std::thread::scope(|scope| {
        let removal = scope.spawn(|| cluster.run(&["remove", "--node", "2", "--timeout", "60"]));
        // A block that idles would be ended.
        while !removal.is_finished() {
            assert_eq!(ask(&mut block, "SELECT 1 FROM pg_sleep(0.1)"), "1");
        }
    });
    eventually("a handover waits", || {
        assert_eq!(ask(&mut block, "SELECT 1"), "1");
        (0..2).any(|node| cluster.metrics(node).contains("switchover_postponed_for_transaction"))
    });
    assert_eq!(ask(&mut block, "COMMIT"), "");
}
