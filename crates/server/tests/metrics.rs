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
