//! What a node tells Prometheus, and its log.

use std::io::{ErrorKind, Write};
use std::process::{Command, Stdio};

use crate::harness::{Cluster, eventually};

#[test]
fn metrics_follow_prometheus_conventions_and_logs_name_nodes() {
    let cluster = Cluster::start(4);
    cluster.wait();
    let sql = "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)";
    cluster.connect(0).batch_execute(sql).unwrap();
    cluster.kill(3);

    let scrape = |node| cluster.metrics(node);
    let failover = r#"shardline_events_total{event="failover"}"#;
    eventually("a failover is counted", || scrape(0).contains(failover));
    let metrics = scrape(0);
    assert!(metrics.contains(r#"shardline_transaction_duration_seconds_bucket{le="+Inf"} 1"#));
    for label in metrics.split("event=\"").skip(1).filter_map(|rest| rest.split('"').next()) {
        assert!(label.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '_')), "{label}");
    }
    lint(&metrics);

    eventually("the log names the lost peer", || cluster.messages(0).contains(r#"peer="node-3""#));
}

/// The sum of the series that have all these in their names and labels.
fn sum_of(metrics: &str, parts: &[&str]) -> f64 {
    let series = metrics.lines().filter(|it| !it.starts_with('#'));
    let chosen = series.filter(|line| parts.iter().all(|part| line.contains(part)));
    chosen.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

#[test]
fn a_transactions_phases_add_up_to_its_time_and_show_its_wait_for_a_lock() {
    let cluster = Cluster::start(3);
    cluster.wait();
    let (mut holder, mut payer) = (cluster.connect(0), cluster.connect(1));
    holder
        .batch_execute(
            "CREATE TABLE t (n int PRIMARY KEY, v text);
             INSERT INTO t SELECT generate_series(1, 100), ''",
        )
        .unwrap();
    holder.batch_execute("BEGIN; UPDATE t SET v = 'held' WHERE n = 50").unwrap();
    let paying = std::thread::spawn(move || payer.batch_execute("UPDATE t SET v = 'paid'"));
    let mut watcher = cluster.connect(2);
    eventually("the payment waits", || {
        !watcher.query("SELECT 1 FROM shardline_lock_waits", &[]).unwrap().is_empty()
    });
    holder.batch_execute("SELECT pg_sleep(0.3); COMMIT").unwrap();
    paying.join().unwrap().unwrap();

    let (of_holder, of_payer) = (cluster.metrics(0), cluster.metrics(1));
    let (phase, cohort) = ("phase_seconds_sum", "cohort_seconds_total");
    let spans = r#"kind="several_partitions""#;
    assert!(sum_of(&of_payer, &[cohort, spans, r#"phase="locks""#]) >= 0.25, "{of_payer}");
    assert!(sum_of(&of_payer, &[phase, spans, r#"phase="prepare""#]) > 0.0, "{of_payer}");
    assert_eq!(sum_of(&of_payer, &["cohort_total"]), 1.0);
    assert!(sum_of(&of_holder, &[phase, r#"kind="block",phase="execution""#]) >= 0.25);
    for metrics in [&of_holder, &of_payer] {
        let whole = sum_of(metrics, &["transaction_duration_seconds_sum"]);
        for parts in [phase, cohort] {
            assert!((sum_of(metrics, &[parts]) - whole).abs() < 1e-5, "{metrics}");
        }
        assert!(sum_of(metrics, &["log_sync_duration_seconds_count"]) > 0.0);
        assert!(sum_of(metrics, &["backup_ack_duration_seconds_count"]) > 0.0);
        lint(metrics);
    }
}

fn lint(metrics: &str) {
    let mut promtool = Command::new("promtool");
    let mut promtool = match promtool.args(["check", "metrics"]).stdin(Stdio::piped()).spawn() {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return eprintln!("promtool is not installed, so the metrics are not linted");
        }
        spawned => spawned.unwrap(),
    };
    promtool.stdin.take().unwrap().write_all(metrics.as_bytes()).unwrap();
    assert!(promtool.wait().unwrap().success(), "{metrics}");
}
