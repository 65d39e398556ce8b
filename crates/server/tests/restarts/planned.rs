//! Nodes that are known to be coming back, so that no rows move and no transaction is cut.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

use postgres::error::SqlState;
use postgres::fallible_iterator::FallibleIterator;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Cluster, PROGRAM, Payments, ask, eventually, fail, shardline, succeed};
use crate::wire::{Wire, encode};

/// Longer than the grace of a node that has ended without a word.
const AWAY: Duration = Duration::from_secs(5);

fn start(nodes: u16, flags: &[&str]) -> Cluster {
    let cluster = Cluster::start_with(nodes, flags);
    Payments::create_tables(&cluster);
    cluster
}

fn get(cluster: &Cluster, node: u16, path: &str) -> Result<String, ureq::Error> {
    let url = format!("http://127.0.0.1:{}{path}", cluster.http_port(node));
    ureq::get(url).call()?.into_body().read_to_string()
}

/// A line for each node, and each event of this kind that it has counted.
fn events(cluster: &Cluster, nodes: &[u16], kind: &str) -> Vec<String> {
    let lines = nodes.iter().flat_map(|&node| {
        let json = get(cluster, node, "/admin/counts").unwrap();
        let counts = serde_json::from_str::<BTreeMap<String, u64>>(&json).unwrap().into_iter();
        let counts = counts.filter(|(event, count)| event.starts_with(kind) && *count > 0);
        counts.map(move |(event, count)| format!("node-{node}: {event} = {count}"))
    });
    lines.collect()
}

fn rows_copied(cluster: &Cluster, nodes: &[u16]) -> Vec<String> {
    events(cluster, nodes, "rows_copied")
}

#[track_caller]
fn assert_no_rows_copied(cluster: &Cluster, nodes: &[u16]) {
    let copies = rows_copied(cluster, nodes);
    assert!(copies.is_empty(), "{copies:#?} after {:#?}", events(cluster, nodes, "failover"));
}

fn assert_dismissed(client: &mut postgres::Client) {
    let error = client.notifications().blocking_iter().next().unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::ADMIN_SHUTDOWN), "{error:?}");
}

#[test]
fn a_session_that_has_only_prepared_is_closed_and_libpq_goes_on_to_its_next_host() {
    let cluster = Cluster::start(3);
    let mut wire = Wire::log_in(cluster.sql_port(1));
    wire.send(&["Parse s : SELECT 1", "Describe S s", "Flush"].map(encode).concat());
    wire.receive().unwrap();
    let words = ["restart", "--node", "1", "--prepare", "--notice", "0", "--timeout", "60"];
    succeed(&mut cluster.command(&words));
    let answers = Vec::from_iter(std::iter::repeat_with(|| wire.receive()).map_while(Result::ok));
    assert!(answers.concat().contains("57P01"), "{answers:?}");

    let hosts = [1, 2].map(|node| cluster.sql_address(node)).join(",");
    let url = format!("postgresql://shardline@{hosts}/shardline");
    let port = succeed(Command::new("psql").args(["-XAtc", "SELECT inet_server_port()", &url]));
    assert_eq!(port.trim(), cluster.sql_port(2).to_string());
}

#[test]
fn what_a_driver_sends_after_a_commit_is_served_before_its_session_is_closed() {
    let cluster = Cluster::start(3);
    let reset = "Query SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;";
    let level =
        "Parse _ : SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED";
    let extended = [level, "Bind _ _", "Describe P _", "Execute _", "Sync"];
    let follow_ups = [&["Close S s", "Sync"][..], &["Query DEALLOCATE ALL"], &[reset], &extended];
    let mut sessions = follow_ups.map(|follow_up| {
        let mut wire = Wire::log_in(cluster.sql_port(1));
        wire.send(&encode("Query BEGIN; SELECT 1"));
        wire.receive_until_ready();
        (wire, follow_up)
    });
    let mut idle = cluster.connect(1);
    let words = ["restart", "--node", "1", "--prepare", "--notice", "0"];
    let mut prepare = cluster.command(&words).spawn().unwrap();
    assert_dismissed(&mut idle);
    for (wire, follow_up) in &mut sessions {
        wire.send(&encode("Query COMMIT"));
        wire.receive_until_ready();
        wire.send(&follow_up.iter().flat_map(|it| encode(it)).collect::<Vec<_>>());
        let answer = wire.receive().unwrap();
        assert!(!answer.contains("57P01"), "{follow_up:?} got {answer}");
        wire.receive_until_ready();
        wire.send(&["Close S s", "Parse _ : SELECT 1", "Sync"].map(encode).concat());
        assert_eq!(wire.receive().unwrap(), "FATAL 57P01");
    }
    assert!(prepare.wait().unwrap().success());
}

#[test]
fn a_planned_restart_lets_open_transactions_finish_and_moves_no_rows() {
    let (cluster, others) = (start(4, &[]), [0, 2, 3]);
    let payments = Payments::start(&cluster, &others);
    let (mut open, mut idle) = (cluster.connect(1), cluster.connect(1));
    open.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    open.batch_execute("BEGIN; INSERT INTO t SELECT generate_series(1, 100)").unwrap();

    let words = ["restart", "--node", "1", "--prepare", "--notice", "0"];
    let mut prepare = cluster.command(&words).spawn().unwrap();
    assert_dismissed(&mut idle);
    assert!(get(&cluster, 1, "/readyz").is_err());
    open.batch_execute("COMMIT").unwrap();
    assert_dismissed(&mut open);
    assert!(prepare.wait().unwrap().success());

    cluster.kill(1);
    std::thread::sleep(AWAY);
    payments.await_more();
    let refusal = fail(&mut cluster.command(&["restart", "--node", "2", "--timeout", "1"]));
    assert!(refusal.contains("not whole"), "{refusal}");
    cluster.restart(1);
    cluster.wait();
    payments.finish().check_none_failed(&cluster, 1);
    assert_eq!(ask(&mut cluster.connect(1), "SELECT count(*) FROM t"), "100");
    assert_no_rows_copied(&cluster, &others);
}

#[test]
fn a_zone_restarts_by_address_and_moves_no_rows() {
    let (cluster, others) = (start(6, &["--zones", "a,b,c"]), [1, 2, 4, 5]);
    let payments = Payments::start(&cluster, &others);
    assert!(cluster.run(&["restart", "--list"]).contains("--zone a  (node-0, node-3)"));
    let address = format!("127.0.0.1:{}", cluster.http_port(0));
    let words = ["cluster", "restart", "--zone", "a", "--notice", "0", "--address", &address];
    succeed(shardline().args(words));
    payments.finish().check_none_failed(&cluster, 3);
    assert_no_rows_copied(&cluster, &others);
    assert_eq!(cluster.messages(3).matches("listening").count(), 2);
}

/// A log that takes this long to replay is too large for a test, so a socket answers in the node's place.
#[test]
fn no_rows_are_copied_until_a_node_stops_saying_that_it_replays() {
    let (cluster, others) = (start(4, &[]), [0, 2, 3]);
    let payments = Payments::start(&cluster, &others);
    cluster.kill(1);
    let socket = UdpSocket::bind(("127.0.0.1", cluster.sql_port(1) + 2000)).unwrap();
    socket.set_read_timeout(Some(AWAY)).unwrap();
    let (began, mut datagram) = (Instant::now(), [0; 32]);
    while began.elapsed() < AWAY {
        let (_, from) = socket.recv_from(&mut datagram).unwrap();
        datagram[..8].copy_from_slice(b"SL soon!");
        socket.send_to(&datagram, from).unwrap();
    }
    assert_no_rows_copied(&cluster, &others);
    eventually("the rebuild begins", || !rows_copied(&cluster, &others).is_empty());
    payments.finish().check_none_failed(&cluster, 0);
}

#[test]
fn a_drained_node_lets_open_transactions_finish_when_it_is_terminated() {
    let cluster = start(4, &[]);
    let (mut open, mut idle) = (cluster.connect(1), cluster.connect(1));
    cluster.run(&["drain", "--node", "1"]);
    open.batch_execute("BEGIN; INSERT INTO ledger VALUES (-1)").unwrap();
    cluster.signal(1, Signal::TERM);
    assert_dismissed(&mut idle);
    open.batch_execute("COMMIT").unwrap();
    assert_eq!(ask(&mut cluster.connect(0), "SELECT id FROM ledger"), "-1");
}

#[test]
fn of_restarts_that_start_together_only_one_takes_its_node_out() {
    let cluster = Cluster::start(3);
    cluster.wait();
    let order = |node| {
        let words = ["restart", "--node", node, "--prepare", "--notice", "0", "--timeout", "60"];
        cluster.command(&words).spawn().unwrap()
    };
    let prepared = ["0", "1", "2"].map(order).map(|mut it| it.wait().unwrap().success());
    assert_eq!(prepared.iter().filter(|&&it| it).count(), 1);
    for node in 0..3 {
        let was_ordered = cluster.messages(node).contains("order to restart");
        assert_eq!(was_ordered, prepared[usize::from(node)], "node-{node}");
    }
}

#[test]
fn a_prepared_node_goes_back_to_work_when_its_restart_is_canceled() {
    let cluster = start(4, &[]);
    let payments = Payments::start(&cluster, &[0, 3]);
    cluster.run(&["restart", "--node", "1", "--prepare", "--notice", "0", "--grace", "3600"]);
    cluster.run(&["restart", "--node", "1", "--cancel"]);
    get(&cluster, 1, "/readyz").unwrap();
    assert_eq!(ask(&mut cluster.connect(1), "SELECT 1"), "1");
    cluster.run(&["restart", "--node", "2", "--prepare", "--notice", "0"]);
    cluster.run(&["restart", "--node", "2", "--cancel"]);
    payments.finish().check_none_failed(&cluster, 1);
}

#[test]
fn a_command_that_was_paused_does_not_call_off_the_restart_of_another() {
    let cluster = start(4, &[]);
    let words = ["restart", "--node", "1", "--prepare", "--notice"];
    let mut paused = cluster.command(&words).arg("3600").spawn().unwrap();
    let is_ready = || get(&cluster, 1, "/readyz").is_ok();
    eventually("the handover begins", || !is_ready());
    kill_process(Pid::from_child(&paused), Signal::STOP).unwrap();
    eventually("its order runs out", is_ready);
    cluster.wait();
    let other = cluster.command(&words).arg("0").status().unwrap();
    kill_process(Pid::from_child(&paused), Signal::CONT).unwrap();
    assert!(!paused.wait().unwrap().success());
    assert!(other.success());
    assert!(!is_ready());
}

#[test]
fn a_checkpoint_gives_way_to_the_restart_of_its_sessions_node() {
    let cluster = start(4, &[]);
    let mut client = cluster.connect(1);
    // The transaction keeps the session open until the partitions have begun to move.
    client.batch_execute("BEGIN").unwrap();
    let words = ["restart", "--node", "1", "--prepare", "--notice", "0"];
    let mut prepare = cluster.command(&words).spawn().unwrap();
    eventually("the handover begins", || get(&cluster, 1, "/readyz").is_err());
    let error = client.batch_execute("CHECKPOINT").unwrap_err();
    drop(client);
    assert!(prepare.wait().unwrap().success());
    assert_eq!(error.code(), Some(&SqlState::ADMIN_SHUTDOWN), "{error:?}");
}

#[test]
fn a_node_that_is_removed_is_not_waited_for_until_its_grace_ends() {
    let cluster = start(4, &[]);
    cluster.run(&["restart", "--node", "1", "--prepare", "--notice", "0", "--grace", "3600"]);
    cluster.kill(1);
    let refusal = fail(&mut cluster.command(&["restart", "--node", "1", "--cancel"]));
    assert!(refusal.contains("cluster remove"), "{refusal}");
    cluster.run(&["remove", "--node", "1"]);
    cluster.run(&["restart", "--node", "2", "--notice", "0"]);
}

#[test]
fn a_program_that_cannot_run_calls_the_restart_off_before_the_handover() {
    let home = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = home.path().join("shardline");
    std::fs::hard_link(PROGRAM, &program).unwrap();
    let cluster = Cluster::start_by(&program, 3, &[]);
    let address = format!("127.0.0.1:{}", cluster.http_port(0));
    let restart = ["cluster", "restart", "--address", &address, "--notice", "0"];
    let is_refused = |node: &[&str], why: &str| {
        let refusal = fail(shardline().args(restart).args(node));
        assert!(refusal.contains(why), "{refusal}");
        assert!((0..3).all(|node| !cluster.messages(node).contains("order to restart")));
    };
    std::fs::remove_file(&program).unwrap();
    is_refused(&["--node", "1"], "cannot run");
    std::fs::write(&program, "half of a download").unwrap();
    is_refused(&["--node", "1"], "cannot run");
    is_refused(&[], "--node");
}

#[test]
fn a_node_restarts_by_the_path_that_started_it_though_its_file_has_moved() {
    let home = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (program, trace) = (home.path().join("shardline"), home.path().join("trace"));
    std::fs::hard_link(PROGRAM, &program).unwrap();
    let cluster = Cluster::start_by(&program, 3, &[]);
    std::fs::rename(&program, home.path().join("shardline.old")).unwrap();
    let script = format!("#!/bin/sh\necho $1 >> {trace:?}\nexec {PROGRAM:?} \"$@\"\n");
    std::fs::write(&program, script).unwrap();
    std::fs::set_permissions(&program, std::fs::Permissions::from_mode(0o755)).unwrap();

    let address = format!("127.0.0.1:{}", cluster.http_port(0));
    let restart = ["cluster", "restart", "--address", &address, "--notice", "0", "--node", "1"];
    let said = succeed(shardline().args(restart));
    assert!(said.contains("node-1 runs release"), "{said}");
    assert!(std::fs::read_to_string(trace).unwrap().ends_with("node\n"));
}

#[test]
fn a_node_that_was_started_by_a_relative_path_restarts_from_the_folder_that_has_replaced_its_own() {
    let (cluster, home) = (start(3, &[]), tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")));
    let folder = home.as_ref().unwrap().path().join("current");
    let install = || {
        std::fs::create_dir(&folder).unwrap();
        std::fs::hard_link(PROGRAM, folder.join("shardline")).unwrap();
    };
    let pid = std::fs::read_to_string(cluster.node_dir(1).join("pid")).unwrap();
    let words = std::fs::read_to_string(format!("/proc/{}/cmdline", pid.trim())).unwrap();
    cluster.kill(1);
    install();
    let mut node = Command::new("sh");
    node.args(["-c", "exec ./shardline \"$@\"", "sh"]).args(words.split_terminator('\0').skip(1));
    let node = node.current_dir(&folder).stderr(std::process::Stdio::null()).spawn().unwrap();
    let node = scopeguard::guard(node, |mut it| _ = it.kill().and_then(|()| it.wait()));
    eventually("it answers", || get(&cluster, 1, "/readyz").is_ok());
    for old in ["older", "old"] {
        cluster.wait();
        std::fs::rename(&folder, folder.with_file_name(old)).unwrap();
        install();
        let address = format!("127.0.0.1:{}", cluster.http_port(0));
        let restart = ["cluster", "restart", "--address", &address, "--notice", "0", "--node", "1"];
        succeed(shardline().args(restart));
        let running = std::fs::read_link(format!("/proc/{}/exe", node.id())).unwrap();
        assert!(running.ends_with("current/shardline"), "{running:?}");
    }
}

/// The command is killed as soon as the node has a grace that outlasts its lease.
#[test]
fn a_node_that_has_been_given_its_full_grace_restarts_without_the_command() {
    let cluster = Cluster::start(3);
    let address = format!("127.0.0.1:{}", cluster.http_port(0));
    let restart = ["cluster", "restart", "--address", &address, "--notice", "0", "--node", "1"];
    let mut command = shardline().args(restart).spawn().unwrap();
    eventually("the full grace is given", || cluster.messages(1).contains("grace=300s"));
    command.kill().unwrap();
    command.wait().unwrap();
    eventually("it restarts", || cluster.messages(1).matches("listening").count() == 2);
    cluster.wait();
}
