//! Two processes or two directories for one node: copies, replacements and moves.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Child, Command};

use rustix::process::Signal;

use crate::harness::{self, Cluster, ask, eventually, fail, shardline, succeed};

/// Beyond the nodes of these clusters.
const SPARE: u16 = 10;

/// A node that is started by hand, on the spare port.
struct Stray(Child);

impl Stray {
    fn start(cluster: &Cluster, directory: &Path, node: u16, join: &[u16]) -> Stray {
        let mut command = shardline();
        command.args(["node", "--name", &format!("node-{node}"), "--dir"]).arg(directory);
        command.args(["--machine", "spare", "--port", &cluster.sql_port(SPARE).to_string()]);
        for &seed in join {
            command.args(["--join", &format!("127.0.0.1:{}", cluster.sql_port(seed) + 2000)]);
        }
        let log = File::create(cluster.dir().join(format!("logs/node-{SPARE}.log"))).unwrap();
        Stray(command.stderr(log).spawn().unwrap())
    }
}

impl Drop for Stray {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn copy(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-r").arg(from).arg(to));
}

fn cluster_with_table(nodes: u16) -> Cluster {
    let cluster = Cluster::start_with(nodes, &["--partitions", "8"]);
    cluster.connect(0).batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    cluster
}

/// The member as node 0 lists it.
fn listing(cluster: &Cluster, node: u16) -> serde_json::Value {
    let url = format!("http://127.0.0.1:{}/admin/status", cluster.http_port(0));
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let status = agent.get(url).call().unwrap().body_mut().read_to_string().unwrap();
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    let mut members = status["members"].as_array().unwrap().iter();
    members.find(|it| it["profile"]["name"] == format!("node-{node}")).unwrap().clone()
}

fn wait_for_stray(cluster: &Cluster, node: u16) {
    eventually("it is listed", || listing(cluster, node)["profile"]["machine"] == "spare");
    let address = format!("127.0.0.1:{}", cluster.http_port(0));
    succeed(shardline().args(["cluster", "wait", "--timeout", "120", "--address", &address]));
}

#[test]
fn a_copy_of_a_whole_cluster_becomes_another_cluster() {
    let cluster = cluster_with_table(3);
    cluster.run(&["stop"]);
    let rehearsal = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let dir = rehearsal.path().join("copy");
    copy(cluster.dir(), &dir);
    for verb in ["start", "wait", "stop"].repeat(3) {
        succeed(shardline().args(["cluster", verb, "--timeout", "120", "--dir"]).arg(&dir));
    }

    cluster.run(&["start"]);
    let mut client = cluster.connect(0);
    client.batch_execute("INSERT INTO t SELECT generate_series(1, 100)").unwrap();
    cluster.kill(2);
    let stray = Stray::start(&cluster, &dir.join("node-2"), 2, &[0, 1]);
    eventually("it is refused", || cluster.messages(SPARE).contains("another cluster"));
    drop(stray);
    cluster.restart(2);
    cluster.wait();
    assert_eq!(ask(&mut client, "SELECT count(*) FROM t"), "100");
}

/// Within the same directory, and opened once, so that the node cannot tell.
fn put_back_snapshot(snapshot: &Path, log: &Path) {
    fs::read_dir(log).unwrap().for_each(|it| fs::remove_file(it.unwrap().path()).unwrap());
    copy(&snapshot.join("."), log);
    shardline_wal::Log::open(log, shardline_wal::Route::PageCache, |_| {}).unwrap();
}

#[test]
fn a_disk_from_before_the_cluster_grew_waits_though_it_is_started_without_join() {
    let cluster = cluster_with_table(1);
    let (log, snapshot) = (cluster.node_dir(0).join("log"), cluster.dir().join("snapshot"));
    cluster.run(&["stop"]);
    copy(&log, &snapshot);
    cluster.run(&["start"]);
    cluster.run(&["add"]);
    cluster.connect(0).batch_execute("INSERT INTO t VALUES (1)").unwrap();
    cluster.run(&["stop"]);

    put_back_snapshot(&snapshot, &log);
    let mut command = shardline();
    command
        .args(["node", "--name", "node-0", "--machine", "machine-0", "--dir"])
        .arg(cluster.node_dir(0));
    let messages = File::create(cluster.dir().join(format!("logs/node-{SPARE}.log"))).unwrap();
    command.args(["--port", &cluster.sql_port(0).to_string()]).stderr(messages);
    let _first = Stray(command.spawn().unwrap());
    eventually("it listens", || cluster.messages(SPARE).contains("listening"));
    eventually("it waits", || cluster.messages(SPARE).contains("may be an old copy"));
    cluster.restart(1);
    cluster.wait();
    assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "1");
}

#[test]
fn a_rehearsals_rows_are_not_served_though_the_original_has_not_run_since() {
    let cluster = cluster_with_table(3);
    let log = |node| cluster.node_dir(node).join("log");
    let snapshot = |node| cluster.dir().join(format!("real-{node}"));
    cluster.connect(0).batch_execute("INSERT INTO t SELECT generate_series(1, 100)").unwrap();
    cluster.wait();
    cluster.run(&["stop"]);
    (0..3).for_each(|node| copy(&log(node), &snapshot(node)));
    cluster.run(&["start"]);
    cluster.connect(0).batch_execute("DELETE FROM t").unwrap();
    cluster.wait();
    cluster.run(&["stop"]);

    (0..2).for_each(|node| put_back_snapshot(&snapshot(node), &log(node)));
    [2, 0, 1].into_iter().for_each(|node| cluster.restart(node));
    eventually("it stays apart", || cluster.messages(2).contains("know nothing of its epochs"));
    cluster.run(&["stop", "--node", "2"]);
    fs::remove_dir_all(log(2)).unwrap();
    cluster.restart(2);
    cluster.wait();
    assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "100");
}

#[test]
fn a_disk_snapshot_from_a_rehearsal_is_refused() {
    let cluster = cluster_with_table(3);
    let log = |node| cluster.node_dir(node).join("log");
    let snapshot = |name: &str, node| cluster.dir().join(format!("{name}-{node}"));
    let put_back = |name, node| put_back_snapshot(&snapshot(name, node), &log(node));
    cluster.run(&["stop"]);
    (0..3).for_each(|node| copy(&log(node), &snapshot("before", node)));
    for verb in ["start", "wait", "stop"].repeat(10) {
        cluster.run(&[verb]);
    }
    copy(&log(2), &snapshot("rehearsal", 2));
    (0..3).for_each(|node| put_back("before", node));
    cluster.run(&["start"]);
    let mut client = cluster.connect(0);
    client.batch_execute("INSERT INTO t SELECT generate_series(1, 100)").unwrap();
    cluster.wait();

    cluster.kill(2);
    assert_eq!(ask(&mut client, "SELECT count(*) FROM t"), "100");
    put_back("rehearsal", 2);
    let refusal = fail(&mut cluster.command(&["restart", "--node", "2"]));
    assert!(refusal.contains("has run by itself"), "{refusal}");
    assert_eq!(ask(&mut client, "SELECT count(*) FROM t"), "100");

    let marks = [0, 1].map(|node| log(node).join("unwitnessed"));
    eventually("the others know that they have no witness", || marks.iter().all(|it| it.exists()));

    // In an outage there is nobody to ask at first.
    cluster.run(&["stop"]);
    [2, 0, 1].into_iter().for_each(|node| cluster.restart(node));
    eventually("it stops", || cluster.messages(2).contains("members have another history"));
    cluster.run(&["stop", "--node", "2"]);
    fs::remove_dir_all(log(2)).unwrap();
    cluster.restart(2);
    cluster.wait();
    assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "100");
}

#[test]
fn a_node_whose_data_was_given_up_stops_and_keeps_it() {
    let cluster = cluster_with_table(3);
    cluster.connect(0).batch_execute("INSERT INTO t SELECT generate_series(1, 100)").unwrap();
    cluster.wait();
    cluster.run(&["stop"]);
    cluster.restart(2);
    let address = format!("127.0.0.1:{}", cluster.http_port(2));
    let order = |words: &[&str]| {
        succeed(shardline().arg("cluster").args(words).args(["--address", &address]))
    };
    for node in ["node-0", "node-1"] {
        order(&["forget", "--node", node, "--accept-data-loss"]);
    }
    order(&["wait"]);
    for node in 0..2 {
        let _stops_at_some_point =
            cluster.command(&["restart", "--node", &node.to_string()]).output();
        eventually("it stops", || {
            cluster.messages(node).contains("gone on without this one's data")
        });
    }

    cluster.run(&["stop"]);
    fs::remove_dir_all(cluster.node_dir(2).join("log")).unwrap();
    cluster.run(&["start"]);
    assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "100");
}

#[test]
fn a_copy_stops_while_its_original_runs_and_is_a_move_once_it_does_not() {
    let cluster = cluster_with_table(3);
    cluster.connect(0).batch_execute("INSERT INTO t VALUES (1)").unwrap();
    cluster.run(&["stop", "--node", "2"]);
    let moved = cluster.dir().join("moved");
    copy(&cluster.node_dir(2), &moved);
    cluster.restart(2);
    cluster.wait();

    let original = listing(&cluster, 2);
    for directory in [&moved, &cluster.dir().join("empty")] {
        let mut stray = Stray::start(&cluster, directory, 2, &[0, 1]);
        eventually("it stops", || stray.0.try_wait().unwrap().is_some());
        assert!(cluster.messages(SPARE).contains("node-2 is already running"));
        assert_eq!(listing(&cluster, 2), original);
    }

    // In an outage, so that the recovery needs it.
    cluster.run(&["stop"]);
    let _stray = Stray::start(&cluster, &moved, 2, &[0, 1]);
    (0..2).for_each(|node| cluster.restart(node));
    wait_for_stray(&cluster, 2);
    let mut client = harness::connect(cluster.sql_port(SPARE));
    assert_eq!(ask(&mut client, "SELECT count(*) FROM t"), "1");
}

#[test]
fn a_replaced_node_that_wakes_commits_nothing_under_its_locks_and_stops() {
    let cluster = cluster_with_table(4);
    let (mut deposed, mut heir) = (cluster.connect(2), cluster.connect(0));
    deposed.batch_execute("SELECT pg_advisory_lock(1)").unwrap();
    cluster.signal(2, Signal::STOP);
    let _stray = Stray::start(&cluster, &cluster.dir().join("replacement"), 2, &[0, 1]);
    wait_for_stray(&cluster, 2);
    heir.batch_execute("SELECT pg_advisory_lock(1)").unwrap();

    let replacement = listing(&cluster, 2);
    let write = std::thread::spawn(move || deposed.batch_execute("INSERT INTO t VALUES (1)"));
    cluster.signal(2, Signal::CONT);
    assert!(write.join().unwrap().is_err());
    eventually("it stops", || cluster.messages(2).contains("node-2 is already running"));
    assert_eq!(listing(&cluster, 2), replacement);
    assert_eq!(ask(&mut heir, "SELECT count(*) FROM t"), "0");
}

#[test]
fn directories_that_are_all_put_back_in_place_serve_again() {
    for nodes in [1, 3] {
        let cluster = cluster_with_table(nodes);
        cluster.run(&["stop"]);
        for directory in (0..nodes).map(|node| cluster.node_dir(node)) {
            let old = directory.with_extension("old");
            fs::rename(&directory, &old).unwrap();
            copy(&old, &directory);
        }
        cluster.run(&["start"]);
        assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "0");
    }
}

#[test]
fn two_directories_that_are_put_back_are_refused_until_the_operator_vouches_for_one() {
    let cluster = cluster_with_table(3);
    cluster.run(&["stop"]);
    for directory in (0..2).map(|node| cluster.node_dir(node)) {
        let old = directory.with_extension("old");
        fs::rename(&directory, &old).unwrap();
        copy(&old, &directory);
    }
    for _ in 0..2 {
        (0..3).for_each(|node| cluster.restart(node));
        fail(&mut cluster.command(&["wait", "--timeout", "3"]));
        cluster.run(&["stop"]);
    }
    fs::remove_file(cluster.node_dir(0).join("place")).unwrap();
    cluster.run(&["start"]);
    assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "0");
}

#[test]
fn two_copies_at_new_paths_are_refused_but_the_very_files_are_a_move() {
    let cluster = cluster_with_table(3);
    cluster.run(&["stop"]);
    let elsewhere = |name: &str, node| cluster.dir().join(format!("{name}-{node}"));
    let start_from = |name| {
        for node in 0..2 {
            _ = fs::remove_file(cluster.node_dir(node));
            symlink(elsewhere(name, node), cluster.node_dir(node)).unwrap();
        }
        (0..3).for_each(|node| cluster.restart(node));
    };
    for node in 0..2 {
        copy(&cluster.node_dir(node), &elsewhere("copied", node));
        fs::rename(cluster.node_dir(node), elsewhere("renamed", node)).unwrap();
    }
    start_from("copied");
    fail(&mut cluster.command(&["wait", "--timeout", "3"]));
    cluster.run(&["stop"]);

    start_from("renamed");
    cluster.wait();
    assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "0");
}

/// As after a reboot, on a file system that does not keep them.
#[test]
fn new_inode_numbers_alone_make_no_copy() {
    let cluster = cluster_with_table(3);
    if fs::metadata(cluster.dir()).unwrap().created().is_err() {
        return;
    }
    cluster.run(&["stop"]);
    for place in (0..2).map(|node| cluster.node_dir(node).join("place")) {
        let text = fs::read_to_string(&place).unwrap();
        fs::write(place, text.replacen("/log\" ", "/log\" 1", 1)).unwrap();
    }
    cluster.run(&["start"]);
    assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "0");
}

#[test]
fn copies_that_are_put_into_two_existing_logs_are_refused_but_a_change_of_mode_is_no_copy() {
    let scripts = [
        "rm log/* && cp -p old/* log",
        "cp old/* log",
        // As rsync does, which leaves the files that have not changed.
        "mv old/segment-* log",
    ];
    let cluster = cluster_with_table(3);
    if fs::metadata(cluster.dir()).unwrap().created().is_err() {
        return;
    }
    let on_two = |script: &str| {
        cluster.run(&["stop"]);
        for directory in (0..2).map(|node| cluster.node_dir(node)) {
            succeed(Command::new("sh").args(["-c", script]).current_dir(directory));
        }
    };
    on_two("chmod -R go-rwx .");
    cluster.run(&["start"]);
    for script in scripts {
        on_two(&format!("rm -rf old && cp -a log old && {script}"));
        for _ in 0..2 {
            (0..3).for_each(|node| cluster.restart(node));
            fail(&mut cluster.command(&["wait", "--timeout", "3"]));
            cluster.run(&["stop"]);
        }
        on_two("rm place");
        cluster.run(&["start"]);
        assert_eq!(ask(&mut cluster.connect(0), "SELECT count(*) FROM t"), "0");
    }
}

#[test]
fn copies_are_refused_where_files_have_generations_but_no_times_of_birth() {
    let cluster = cluster_with_table(3);
    let has_generations = Command::new("lsattr").arg("-vd").arg(cluster.dir()).output();
    if !has_generations.is_ok_and(|it| it.status.success()) {
        return;
    }
    let library = cluster.dir().join("no_births.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/restarts/no_births.c");
    succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    let start = |seconds| {
        let mut command = cluster.command(&["start", "--timeout", seconds]);
        command.env("LD_PRELOAD", &library);
        command
    };
    let on_two = |script: &str| {
        cluster.run(&["stop"]);
        for directory in (0..2).map(|node| cluster.node_dir(node)) {
            succeed(Command::new("sh").args(["-c", script]).current_dir(directory));
        }
    };
    on_two("true");
    succeed(&mut start("60"));
    on_two("chmod -R go-rwx .");
    cluster.run(&["start"]);
    on_two("true");
    succeed(&mut start("60"));
    assert!(!cluster.messages(0).contains("is a copy"));

    on_two("cp -a log old && rm log/* && cp -p old/* log");
    fail(&mut start("5"));
    eventually("it says why", || cluster.messages(0).contains("copied files may be old"));
}

/// Two of three nodes go on without the third, and then `script` puts them back from `$OLD`.
fn assert_old_rows_are_refused_after(script: &str) {
    let cluster = Cluster::start_with(3, &["--partitions", "1"]);
    if fs::metadata(cluster.dir()).unwrap().created().is_err() {
        return;
    }
    let on_two = |script: &str| {
        for directory in (0..2).map(|node| cluster.node_dir(node)) {
            let mut shell = Command::new("sh");
            shell.args(["-c", script]).env("OLD", directory.with_extension("old"));
            succeed(shell.current_dir(directory));
        }
    };
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    cluster.wait();
    (0..2).for_each(|node| cluster.signal(node, Signal::STOP));
    cluster.kill(2);
    on_two("cp -a . \"$OLD\"");
    (0..2).for_each(|node| cluster.signal(node, Signal::CONT));
    eventually("the two go on", || client.batch_execute("INSERT INTO t VALUES (1)").is_ok());
    for path in (0..2).map(|node| cluster.node_dir(node).join("log/manifest")) {
        let mut last = fs::read(&path).unwrap();
        // A new segment changes the manifest too, but makes it longer.
        eventually("it has a new stamp", || {
            _ = client.batch_execute("UPDATE t SET id = id + 1");
            let before = std::mem::replace(&mut last, fs::read(&path).unwrap());
            before != last && before.len() == last.len()
        });
    }

    cluster.run(&["stop"]);
    on_two(script);
    (0..3).for_each(|node| cluster.restart(node));
    fail(&mut cluster.command(&["wait", "--timeout", "3"]));
}

#[test]
fn two_logs_that_are_overwritten_in_place_with_their_old_times_are_refused() {
    assert_old_rows_are_refused_after("cp -a \"$OLD\"/. .");
}

#[test]
fn two_logs_that_are_copied_into_empty_directories_are_refused() {
    assert_old_rows_are_refused_after("rm -r ./* && cp -a \"$OLD\"/log .");
}
