//! A node gets out of a full disk by itself, and starts again from what is left of its log.

use std::fs;

use crate::harness::{Cluster, ask, eventually, succeed};
use crate::limits::bad_disks;

#[test]
fn a_node_on_a_full_disk_frees_the_room_of_the_partitions_that_have_left_it() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let log_bytes = || -> u64 {
        let files = fs::read_dir(cluster.node_dir(2).join("log")).unwrap();
        files.filter_map(|it| Some(it.ok()?.metadata().ok()?.len())).sum()
    };
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, filler text)").unwrap();
    let rows = "INSERT INTO t SELECT generate_series(1, 30000), repeat('x', 1000)";
    client.batch_execute(rows).unwrap();
    cluster.kill(2);
    succeed(&mut bad_disks(&cluster)(cluster.command(&["restart", "--node", "2"])));
    cluster.wait();
    assert!(log_bytes() > 15_000_000);
    fs::write(cluster.dir().join("only-thinning"), "").unwrap();
    eventually("its log has shrunk", || {
        _ = client.batch_execute("UPDATE t SET filler = repeat('y', 1000) WHERE id < 20");
        log_bytes() < 10_000_000
    });
    fs::remove_file(cluster.dir().join("only-thinning")).unwrap();
    cluster.wait();
    cluster.run(&["stop"]);
    cluster.run(&["start"]);
    assert_eq!(ask(&mut cluster.connect(2), "SELECT sum(length(filler)) FROM t"), "30000000");
}

#[test]
fn a_disk_shows_as_full_though_it_says_that_it_has_free_blocks() {
    let cluster = Cluster::start(1);
    cluster.kill(0);
    succeed(&mut bad_disks(&cluster)(cluster.start_command()));
    let is_full = || cluster.metrics(0).lines().any(|it| it == "shardline_disk_nearly_full 1");
    fs::write(cluster.dir().join("no-inodes"), "").unwrap();
    eventually("it lacks inodes", is_full);
    fs::remove_file(cluster.dir().join("no-inodes")).unwrap();
    eventually("it has room", || !is_full());

    let mut client = cluster.connect(0);
    fs::write(cluster.dir().join("full"), "").unwrap();
    let writer = std::thread::spawn(move || client.batch_execute("CREATE TABLE t (id int)"));
    eventually("a write has found no room", is_full);
    fs::remove_file(cluster.dir().join("full")).unwrap();
    _ = writer.join().unwrap();
}

#[test]
fn a_node_is_alive_and_not_ready_while_it_replays_its_log() {
    let cluster = Cluster::start(1);
    cluster.kill(0);
    fs::write(cluster.dir().join("stalled"), "").unwrap();
    let mut start = bad_disks(&cluster)(cluster.start_command()).spawn().unwrap();
    let get = |path: &str| {
        let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
        let url = format!("http://127.0.0.1:{}{path}", cluster.http_port(0));
        let mut response = agent.new_agent().get(url).call().ok()?;
        Some((response.status().as_u16(), response.body_mut().read_to_string().ok()?))
    };
    eventually("it is alive", || get("/healthz") == Some((200, "ok\n".into())));
    let (status, why) = get("/readyz").unwrap();
    assert!(status == 503 && why.starts_with("replaying the log: 0 B of at most"), "{why}");
    assert!(cluster.metrics(0).contains("shardline_replay_log_bytes"));
    assert!(crate::harness::fail(&mut cluster.command(&["status"])).contains("replaying the log"));

    fs::remove_file(cluster.dir().join("stalled")).unwrap();
    assert!(start.wait().unwrap().success());
    assert_eq!(ask(&mut cluster.connect(0), "SELECT 1"), "1");
}
