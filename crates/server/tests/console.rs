//! The console of a real cluster, as its page sees it.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::harness::{Cluster, ask, eventually};
use crate::sessions::wait_in;

#[test]
fn the_console_shows_commits_and_then_a_failover() {
    let cluster = Cluster::start(4);
    cluster.wait();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let get = |path: &str| {
        let url = format!("http://127.0.0.1:{}/{path}", cluster.http_port(0));
        agent.get(url).call().unwrap().body_mut().read_to_string().unwrap()
    };
    let view = || serde_json::from_str::<Value>(&get("console/view")).unwrap();
    assert!(get("").contains("console/page.js") && get("console/page.js").contains("console/view"));

    let mut client = cluster.connect(1);
    client
        .batch_execute(
            "CREATE TABLE seats (n int PRIMARY KEY, sold int); INSERT INTO seats VALUES (7, 0)",
        )
        .unwrap();
    eventually("commits show on the node that took them", || {
        client.batch_execute("UPDATE seats SET sold = sold + 1 WHERE n = 7").unwrap();
        let view = view();
        view["nodes"][1]["commits"] != 0.0 && view["replicated"] == view["partition_count"]
    });

    cluster.kill(3);
    eventually("the failover shows", || {
        let view = view();
        view["nodes"][3]["state"] == "down"
            && view["serving"] == view["partition_count"]
            && view["events"].to_string().contains("failed over from node-3")
    });
}

pub fn view(cluster: &Cluster, node: u16) -> Value {
    get(cluster, node, "console/view")
}

fn get(cluster: &Cluster, node: u16, path: &str) -> Value {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = format!("http://127.0.0.1:{}/{path}", cluster.http_port(node));
    serde_json::from_reader(agent.get(url).call().unwrap().body_mut().as_reader()).unwrap()
}

#[test]
fn a_console_that_is_opened_after_a_death_has_the_dead_nodes_commits() {
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    cluster.wait();
    let mut client = cluster.connect(3);
    eventually("a neighbour has two of its counts, with commits between them", || {
        ask(&mut client, "SELECT 1");
        let kept = get(&cluster, 2, "console/past/wards");
        let counts = kept["node-3"].as_object().into_iter().flat_map(|it| it.values());
        counts.map(|it| it["commits"].as_u64()).collect::<BTreeSet<_>>().len() >= 2
    });
    cluster.kill(3);
    let view = view(&cluster, 0);
    assert!(view["history"].as_array().unwrap().iter().any(|it| it["commits"] != 0.0), "{view}");
    assert!(view["events"].to_string().contains("node-3 stopped answering"), "{view}");
    assert!(view["findings"].to_string().contains("node-3 does not answer"), "{view}");
}

#[test]
fn the_console_shows_every_queue_and_the_waits_that_have_not_ended() {
    let cluster = Cluster::start(3);
    let (mut holder, mut observer) = (cluster.connect(0), cluster.connect(2));
    ask(&mut holder, "CREATE SCHEMA pay; CREATE TABLE pay.seats AS SELECT generate_series(1, 5) n");
    ask(&mut holder, "ALTER TABLE pay.seats ADD PRIMARY KEY (n)");
    ask(&mut holder, "BEGIN; SELECT pg_advisory_xact_lock(7); SELECT FROM pay.seats FOR UPDATE");
    let statements =
        [1, 2, 3, 4, 5, 5].map(|n| (format!("DELETE FROM pay.seats WHERE n = {n}"), "tuple"));
    let statements =
        statements.into_iter().chain([("SELECT pg_advisory_lock(7)".into(), "advisory")]);
    let waiters = Vec::from_iter(
        statements
            .map(|(sql, event)| wait_in(cluster.connect(1), sql.leak(), event, &mut observer)),
    );
    let mut seen = Value::Null;
    eventually("all six queues show, and the wait is the p99", || {
        seen = view(&cluster, 2);
        let p99 = seen["history"].as_array().unwrap().last().and_then(|it| it["p99_ms"].as_f64());
        seen["queues"].as_array().unwrap().len() == 6 && p99 > Some(1000.0)
    });
    let first = &seen["queues"][0];
    assert_eq!((&first["table"], &first["key"]), (&"shardline.pay.seats".into(), &"n = 5".into()));
    assert_eq!(
        (&first["waiters"], &first["holder"]["state"]),
        (&2.into(), &"idle in transaction".into())
    );
    assert!(seen["queues"].to_string().contains("an advisory lock of shardline"), "{seen}");
    assert!(seen["running"].to_string().contains("SELECT pg_advisory_lock($1)"), "{seen}");
    ask(&mut holder, "COMMIT");
    waiters.into_iter().for_each(|waiter| drop(waiter()));

    // Two statements that differ only in their ends.
    let start = format!("SELECT {}", "n AS a_long_name, ".repeat(30));
    eventually("both are listed", || {
        for end in ["n", "-n"] {
            ask(&mut observer, &format!("{start} {end} FROM pay.seats"));
        }
        view(&cluster, 2)["statements"].to_string().matches("(queryid ").count() == 2
    });
}

#[test]
fn a_console_that_is_opened_later_lists_a_slow_statement() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    ask(&mut cluster.connect(0), "SELECT pg_sleep(0.2)");
    eventually("it is listed", || view(&cluster, 0)["statements"].to_string().contains("pg_sleep"));
}

#[test]
fn a_planned_restart_is_no_warning() {
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    cluster.wait();
    cluster.run(&["restart", "--node", "3", "--prepare", "--notice", "0"]);
    cluster.kill(3);
    eventually("it is named", || {
        view(&cluster, 0)["findings"].to_string().contains("A planned restart of node-3")
    });
}
