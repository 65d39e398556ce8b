//! The audit log says who has given each order, by tokens that come and go while the cluster runs.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use tempfile::TempDir;

use super::audit::lines;
use crate::harness::{Cluster, eventually, fail, shardline, succeed};

fn certs(dir: &Path, flags: &[&str]) {
    succeed(shardline().args(["certs", "--dir"]).arg(dir).args(flags));
}

fn reload(cluster: &Cluster, nodes: u16, words: &str) {
    for node in 0..nodes {
        let count = || cluster.messages(node).matches(words).count();
        let before = count();
        cluster.signal(node, Signal::HUP);
        eventually(words, || count() > before);
    }
}

/// Returns the status of the answer.
fn call(url: &str, flags: &[&str]) -> String {
    let mut curl = Command::new("curl");
    curl.args(["-sS", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", url]);
    succeed(curl.args(["-H", "Content-Type: application/json"]).args(flags))
}

/// Each as its event, its operator, its path and its status or order.
fn orders(cluster: &Cluster) -> Vec<String> {
    let lines = lines(cluster);
    let orders = lines.iter().filter(|it| it["event"].as_str().unwrap().starts_with("order"));
    let describe = |line: &serde_json::Value| {
        assert!(line["client"].as_str().unwrap().starts_with("127.0.0.1:"));
        let [event, operator, path] =
            ["event", "operator", "path"].map(|it| line[it].as_str().unwrap_or("-"));
        let last = line["order"].as_str().map_or(line["status"].to_string(), String::from);
        format!("{event} {operator} {path} {last}")
    };
    orders.map(describe).collect()
}

#[test]
fn an_order_is_logged_with_the_name_of_its_token_and_never_the_token() {
    let folder = TempDir::new().unwrap();
    let dir = folder.path();
    certs(dir, &[]);
    let cluster = Cluster::start_with(4, &["--certs", dir.to_str().unwrap(), "--", "--audit-log"]);
    assert!(
        orders(&cluster).iter().any(|it| it.contains("admin.token") && it.contains("bootstrap"))
    );

    certs(dir, &["--add-token", "ada", "--right", "admin"]);
    certs(dir, &["--add-token", "grafana", "--right", "monitor"]);
    let secret = |file: &str| fs::read_to_string(dir.join(file)).unwrap().trim().to_owned();
    let secrets =
        ["holders/ada/admin.token", "holders/grafana/monitor.token", "admin.token"].map(secret);
    let [ada, grafana, shared] = &secrets;
    let (address, authority) = (format!("127.0.0.1:{}", cluster.http_port(0)), dir.join("ca.pem"));
    let ask = |token: &str, path: &str, order: &[&str]| {
        let flags = ["--cacert", authority.to_str().unwrap(), "--oauth2-bearer", token];
        let before = orders(&cluster).len();
        let status = call(&format!("https://{address}{path}"), &[&flags, order].concat());
        [vec![status], orders(&cluster).split_off(before)].concat()
    };
    let finalize = ["-d", r#"{"order":"finalize"}"#];
    assert_eq!(ask(ada, "/admin/order", &finalize), ["401", "order_denied - /admin/order 401"]);

    reload(&cluster, 4, "reloaded");
    assert_eq!(ask(grafana, "/metrics", &[]), ["200"]);
    assert_eq!(
        ask(grafana, "/admin/order", &finalize),
        ["403", "order_denied grafana /admin/order 403"]
    );
    assert_eq!(ask("wrong", &format!("/{ada}"), &["-d", ada]), ["401", "order_denied - - 401"]);
    let pasted = format!(r#"{{"order":"set_state","node":"{grafana}","state":"draining"}}"#);
    assert_eq!(
        ask(ada, "/admin/order", &["-d", &pasted]),
        ["400", "order_denied ada /admin/order 400"]
    );
    assert_eq!(
        ask(ada, "/admin/order", &["-d", r#"{"order":"bootstrap","partitions":3}"#]),
        [
            "409",
            r#"order ada /admin/order {"order":"bootstrap","partitions":3}"#,
            "order_answered ada /admin/order 409"
        ]
    );
    let remove = ["cluster", "remove", "--node", "node-3", "--address", &address, "--certs"];
    succeed(shardline().args(remove).arg(dir.join("holders/ada")));
    let logged = orders(&cluster);
    assert!(
        logged.iter().any(|it| it.starts_with("order ada") && it.contains("node-3")),
        "{logged:?}"
    );
    assert!(logged.contains(&"order_answered ada /admin/order 200".into()));

    let good = fs::read_to_string(dir.join("tokens.txt")).unwrap();
    fs::write(dir.join("tokens.txt"), format!("eve admin {shared}")).unwrap();
    reload(&cluster, 1, "line 1 of");
    assert_eq!(ask(ada, "/metrics", &[]), ["200"]);
    fs::write(dir.join("tokens.txt"), good).unwrap();
    certs(dir, &["--withdraw-token", "ada"]);
    reload(&cluster, 1, "reloaded");
    assert_eq!(ask(ada, "/metrics", &[]), ["401", "order_denied - /metrics 401"]);
    assert_eq!([ask(grafana, "/metrics", &[]), ask(shared, "/metrics", &[])], [["200"]; 2]);

    let written = String::from_iter((0..4).map(|it| cluster.messages(it)));
    let written = format!("{written}{:?}", lines(&cluster));
    assert!(!secrets.iter().any(|it| written.contains(it)));
}

#[test]
fn an_order_that_cannot_be_logged_is_refused() {
    let cluster = Cluster::start_with(4, &["--", "--audit-log"]);
    let folder = cluster.node_dir(3).join("audit");
    fs::remove_dir_all(&folder).unwrap();
    fs::write(&folder, "not a folder").unwrap();
    let refusal = fail(&mut cluster.command(&["drain", "--node", "3"]));
    assert!(refusal.contains("could not write the audit log"), "{refusal}");
    assert!(!cluster.messages(3).contains("SetState"));

    fs::remove_file(&folder).unwrap();
    eventually("the order is taken", || {
        cluster.command(&["drain", "--node", "3"]).output().unwrap().status.success()
    });
    assert!(orders(&cluster).iter().any(|it| it.starts_with("order - ") && it.contains("node-3")));
}
