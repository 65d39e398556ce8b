//! A payment that is run again at its hot row must come to the same keys.

use crate::harness::Cluster;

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
