//! The console of a real cluster, as its page sees it.

use serde_json::Value;

use crate::harness::{Cluster, eventually};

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
