//! A payment that is run again at its hot row must come to the same keys.

use crate::harness::{Cluster, ask};

fn events(cluster: &Cluster, name: &str) -> u64 {
    let prefix = format!("shardline_events_total{{event=\"{name}\"}} ");
    let count =
        |node| cluster.metrics(node).lines().find_map(|it| it.strip_prefix(&prefix)?.parse().ok());
    (0..3).map(|node| count(node).unwrap_or(0u64)).sum()
}

#[test]
fn both_runs_of_a_payment_draw_the_same_ids() {
    let cluster = Cluster::start_with(3, &["--partitions", "8"]);
    let schema = "
        CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, updated_at timestamptz);
        INSERT INTO accounts SELECT generate_series(0, 5000), 0;
        CREATE TABLE entries (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), account int);
        CREATE TABLE audit (account int);
        CREATE FUNCTION pay(k int) RETURNS void LANGUAGE plpgsql AS 'BEGIN
            UPDATE accounts SET balance = balance - 1, updated_at = now() WHERE id = k;
            UPDATE accounts SET balance = balance + 1, updated_at = now() WHERE id = 0;
            INSERT INTO entries VALUES (DEFAULT, k); INSERT INTO entries VALUES (DEFAULT, 0);
            INSERT INTO audit VALUES (k);
        END'";
    cluster.connect(0).batch_execute(schema).unwrap();
    std::thread::scope(|scope| {
        for number in 0..24 {
            let mut client = cluster.connect(number % 3);
            scope.spawn(move || {
                for k in (1..=60).map(|it| i32::from(number) * 60 + it) {
                    client.execute("SELECT pay($1)", &[&k]).unwrap();
                }
            });
        }
    });
    let [agreed, diverged] =
        ["commit_by_last_agent", "abort_by_divergence"].map(|it| events(&cluster, it));
    assert!(agreed > 10 * diverged, "{agreed} second runs agreed, and {diverged} did not");
}

#[test]
fn a_deadlock_between_a_turn_and_an_advisory_lock_makes_additions_queue() {
    const ADD: &str = "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1";
    const DRAW: &str = "SELECT nextval('ids') > 0";
    const LOCK: &str = "SELECT pg_advisory_xact_lock(1)";
    let cluster = Cluster::start(1);
    let [mut one, mut other] = [0, 0].map(|node| cluster.connect(node));
    let setup = "CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO accounts VALUES (1, 0); CREATE SEQUENCE ids";
    one.batch_execute(setup).unwrap();
    for (client, first) in [(&mut one, DRAW), (&mut other, LOCK)] {
        [ADD, first].into_iter().for_each(|sql| client.batch_execute(sql).unwrap());
    }
    let answers = std::thread::scope(|scope| {
        [(&mut one, LOCK), (&mut other, DRAW)]
            .map(|(client, sql)| scope.spawn(|| [ask(client, sql), ask(client, "ROLLBACK")]))
            .map(|it| it.join().unwrap().concat())
    });
    assert!(answers.contains(&"40P01".into()), "{answers:?}");
    one.batch_execute(ADD).unwrap();
    other.batch_execute("SET lock_timeout = 100").unwrap();
    assert_eq!(ask(&mut other, ADD), "55P03");
}
