//! A standby is there on the day that it is needed, with all the commits that it could have.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};

use super::standby::{catch_up, follow, reload, with_cards};
use super::{CARDS, COUNT, archive, files, place, run, start, stop_archiving, tool};
use crate::harness::{Clock, Cluster, ask, eventually, fail, succeed};

fn copy(from: &std::path::Path, to: &std::path::Path) {
    succeed(Command::new("cp").arg("-a").args([from, to]));
}

pub fn post(standby: &Cluster, node: u16, path: &str, order: Value) -> bool {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = format!("http://127.0.0.1:{}/admin/{path}", standby.http_port(node));
    agent.post(url).content_type("application/json").send(order.to_string()).is_ok()
}

/// Has nodes 1 and 2 cross a gap, beyond which 400 cards are left.
pub fn crossed_without_the_first_node() -> (Cluster, Cluster) {
    let (source, standby) = with_cards(3);
    standby.kill(0);
    stop_archiving(&source, 1);
    run(&source, "DELETE FROM cards WHERE id > 400");
    sleep(Duration::from_secs(2));
    succeed(&mut archive(&source));
    eventually("both have switched", || {
        (1..3).all(|node| standby.messages(node).matches("standing by").count() == 2)
    });
    (source, standby)
}

#[test]
fn a_standby_crosses_a_gap_without_a_node_and_takes_it_back() {
    let (_source, standby) = crossed_without_the_first_node();
    standby.restart(0);
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

#[test]
fn a_node_that_has_missed_a_crossing_and_the_promotion_joins_empty() {
    let (_source, standby) = crossed_without_the_first_node();
    standby.run(&["promote", "--without", "0"]);
    standby.restart(0);
    eventually("it has joined", || {
        let active = "SELECT count(*) FROM shardline_nodes WHERE primaries + backups > 0";
        ask(&mut standby.connect(1), active) == "3"
    });
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

#[test]
fn a_promotion_outlasts_a_reload_that_was_cut_short() {
    let (source, standby) = with_cards(3);
    let status: Value = serde_json::from_str(&standby.run(&["status", "--json"])).unwrap();
    let load = json!({"load": [7, status["standby"]["node-0"]["standby"]["fetched"]]});
    for node in 0..3 {
        assert!(post(&standby, node, "standby", load.clone()));
        eventually("it has loaded", || {
            files(&standby.node_dir(node))
                .iter()
                .any(|it| it.to_str().unwrap().contains("log-restored-"))
        });
    }
    source.run(&["stop"]);
    fs::remove_dir_all(place(&source)).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| standby.run(&["promote"]));
        // It waits for the lost archive for twice as long.
        sleep(Duration::from_secs(2));
        assert!(post(&standby, 0, "restore", json!({"install": 7})));
    });
    assert_eq!(ask(&mut standby.connect(0), COUNT), "500");
}

#[test]
fn a_reload_from_another_clusters_archive_is_refused() {
    let ((source, standby), stranger) = (with_cards(1), start(1));
    source.run(&["stop"]);
    fs::remove_dir_all(place(&source)).unwrap();
    standby.kill(0);
    standby.restart(0);
    succeed(&mut archive(&stranger));
    assert!(fail(&mut reload(&stranger, &standby)).contains("the archive of another cluster"));
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "500");
}

#[test]
fn a_standby_crosses_one_gap_after_another_by_itself() {
    let (source, standby) = with_cards(3);
    for last in [400, 300] {
        stop_archiving(&source, 1);
        run(&source, &format!("DELETE FROM cards WHERE id > {last}"));
        // Or the records might still be in memory.
        sleep(Duration::from_secs(2));
        standby.kill(2);
        succeed(&mut archive(&source));
        eventually("the gap shows", || standby.metrics(0).contains("shardline_standby_failing 1"));
        standby.restart(2);
        let starts = |node| standby.messages(node).matches("standing by").count();
        let before = [0, 1, 2].map(starts);
        eventually("all have switched", || (0..3).all(|it| starts(it) > before[usize::from(it)]));
    }
    assert!(files(standby.dir()).iter().all(|it| !it.to_str().unwrap().contains("restore-2")));
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(1), COUNT), "300");
}

#[test]
fn a_promotion_just_after_a_gap_has_the_commits_beyond_it() {
    let (source, standby) = with_cards(3);
    stop_archiving(&source, 1);
    run(&source, "DELETE FROM cards WHERE id > 400");
    sleep(Duration::from_secs(2));
    succeed(&mut archive(&source));
    source.run(&["stop"]);
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(1), COUNT), "400");
}

#[test]
fn a_standby_whose_disk_is_nearly_full_stops_following_and_can_be_promoted() {
    let (_source, standby) = with_cards(1);
    standby.kill(0);
    fs::write(standby.dir().join("size"), "1000000").unwrap();
    succeed(&mut crate::limits::bad_disks(&standby)(standby.start_command()));
    eventually("it says so", || standby.run(&["status"]).contains("its disk is nearly full"));
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "500");
}

/// Its disk is nearly full. The first node would lead the others.
#[test]
fn a_node_that_cannot_fetch_does_not_stop_the_others() {
    let source = start(1);
    run(&source, "CREATE TABLE t AS SELECT generate_series(1, 1000) n, '' AS padding");
    succeed(&mut archive(&source));
    let standbys = [0, 2].map(|node| {
        let flags = ["--partitions", "6", "--", "--memory-limit", "256MiB"];
        let standby = Cluster::start_with(3, &flags);
        succeed(&mut follow(&source, &standby));
        standby.kill(node);
        fs::write(standby.dir().join("size"), "1000000").unwrap();
        succeed(&mut crate::limits::bad_disks(&standby)(standby.start_command()));
        standby
    });
    sleep(Duration::from_secs(3));
    for round in 10..40 {
        run(&source, &format!("UPDATE t SET padding = repeat('{round}', 1500)"));
    }
    super::await_success(&mut super::check(&source, super::lull()));
    for (standby, words) in standbys.iter().zip([&["promote", "--without", "0"][..], &["promote"]])
    {
        assert!(standby.run(&["status"]).contains("its disk is nearly full"));
        standby.run(words);
        assert_eq!(ask(&mut standby.connect(1), "SELECT min(left(padding, 2)) FROM t"), "39");
    }
}

#[test]
fn a_standby_crosses_no_gap_while_its_certificates_would_not_load() {
    let source = start(1);
    let (dir, key) = (source.dir().join("certs"), source.dir().join("certs/node.key"));
    succeed(crate::harness::shardline().args(["certs", "--dir"]).arg(&dir));
    let flags = ["--certs", dir.to_str().unwrap()];
    let standby = Cluster::start_with(1, &flags);
    succeed(&mut archive(&source));
    succeed(follow(&source, &standby).args(flags));
    let whole = fs::read(&key).unwrap();
    fs::write(&key, "").unwrap();
    stop_archiving(&source, 1);
    run(&source, CARDS);
    sleep(Duration::from_secs(2));
    succeed(&mut archive(&source));
    eventually("it says why", || standby.run(&["status"]).contains("could not start again"));
    fs::write(&key, whole).unwrap();
    eventually("it has crossed", || standby.messages(0).matches("standing by").count() == 2);
}

/// These nodes die just before the first is given the decision.
fn promote_first_node(standby: &Cluster, dying: &[u16]) {
    let order = |node, order| assert!(post(standby, node, "standby", order));
    (0..3).for_each(|node| order(node, json!({"hold": {"without": []}})));
    let status: Value = serde_json::from_str(&standby.run(&["status", "--json"])).unwrap();
    let reports = status["standby"].as_object().unwrap().values().map(|role| &role["standby"]);
    let slowest = reports.min_by_key(|it| it["fetched"]["clock"].as_u64()).unwrap();
    let (id, point) = (&slowest["standby"], &slowest["fetched"]);
    dying.iter().for_each(|&node| standby.kill(node));
    order(0, json!({"promote": {"standby": id, "cluster": 7, "point": point, "without": []}}));
}

#[test]
fn a_node_that_alone_got_a_decision_joins_those_that_were_promoted_without_it() {
    let (_source, standby) = with_cards(3);
    promote_first_node(&standby, &[1, 2]);
    standby.kill(0);
    (1..3).for_each(|node| standby.restart(node));
    standby.run(&["promote", "--without", "0"]);
    standby.restart(0);
    eventually("it has joined", || {
        let active = "SELECT count(*) FROM shardline_nodes WHERE primaries + backups > 0";
        ask(&mut standby.connect(1), active) == "3"
    });
    assert_eq!(ask(&mut standby.connect(0), COUNT), "500");
}

#[test]
fn a_repeated_promotion_does_not_leave_out_both_replicas() {
    let (_source, standby) = with_cards(3);
    standby.run(&["promote"]);
    standby.run(&["stop"]);
    standby.restart(0);
    let said = fail(&mut standby.command(&["promote", "--without", "1,2", "--timeout", "40"]));
    assert!(said.contains("only on nodes that do not answer"), "{said}");
    let status: Value = serde_json::from_str(&standby.run(&["status", "--json"])).unwrap();
    assert!(status["members"].as_object().unwrap().values().all(|it| it["state"] == "active"));
}

#[test]
fn a_promotion_leaves_out_a_node_that_has_missed_a_crossing_if_the_store_is_lost() {
    let (bucket, standby) = super::crossings::at_a_gap();
    let restart =
        |node| succeed(&mut bucket.with_access(standby.command(&["restart", "--node", node])));
    ["0", "1"].into_iter().for_each(|node| drop(restart(node)));
    eventually("both have switched", || {
        (0..2).all(|node| standby.messages(node).matches("standing by").count() == 3)
    });
    bucket.set_faults(|_, _, _| Some(super::bucket::Fault::Refuse(503)));
    restart("2");
    eventually("all fail", || {
        (0..3).all(|node| standby.metrics(node).contains("shardline_standby_failing 1"))
    });
    let said = standby.run(&["promote", "--timeout", "60"]);
    assert!(said.contains("to join again empty: node-2"), "{said}");
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

#[test]
fn a_node_that_dies_in_a_promotion_can_be_left_out() {
    let (_source, standby) = with_cards(3);
    promote_first_node(&standby, &[2]);
    eventually("the others have started", || {
        (0..2).all(|node| std::net::TcpStream::connect(standby.sql_address(node)).is_ok())
    });
    standby.run(&["promote", "--without", "2"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "500");
}

#[test]
fn a_standby_of_two_is_promoted_without_one() {
    let (_source, standby) = with_cards(2);
    standby.kill(1);
    standby.run(&["promote", "--without", "1"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "500");
}

#[test]
fn a_node_that_is_behind_or_on_an_old_disk_costs_no_commits() {
    let (source, standby) = with_cards(3);
    standby.kill(2);
    let old = standby.dir().join("old");
    copy(&standby.node_dir(2), &old);
    sleep(Duration::from_secs(3));
    run(&source, "DELETE FROM cards WHERE id > 400");
    catch_up(&standby);
    source.run(&["stop"]);
    fs::remove_dir_all(place(&source)).unwrap();
    standby.restart(2);
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
    let await_all = || {
        eventually("it has joined", || {
            let active = "SELECT count(*) FROM shardline_nodes WHERE primaries + backups > 0";
            ask(&mut standby.connect(0), active) == "3"
        });
        standby.wait();
    };
    await_all();

    standby.kill(2);
    fs::remove_dir_all(standby.node_dir(2)).unwrap();
    fs::rename(old, standby.node_dir(2)).unwrap();
    standby.restart(2);
    await_all();
    assert_eq!(ask(&mut standby.connect(2), COUNT), "400");
}

#[test]
fn a_copy_of_a_standby_does_not_lead_a_promotion_to_its_original() {
    let ((_source, standby), drill) = (with_cards(3), start(1));
    drill.kill(0);
    standby.kill(0);
    fs::remove_dir_all(drill.node_dir(0).join("log")).unwrap();
    copy(&standby.node_dir(0).join("log"), &drill.node_dir(0).join("log"));
    standby.restart(0);
    drill.restart(0);
    assert!(fail(&mut drill.command(&["promote"])).contains("node-1 does not answer"));
    catch_up(&standby);
}

#[test]
fn a_node_that_catches_up_stays_within_its_memory_limit() {
    let source = start(1);
    let standby = Cluster::start_with(1, &["--partitions", "2", "--", "--memory-limit", "384MiB"]);
    run(&source, "CREATE TABLE t AS SELECT generate_series(1, 1000) n, '' AS padding");
    succeed(&mut archive(&source));
    succeed(&mut follow(&source, &standby));
    standby.kill(0);
    for round in 10..50 {
        run(&source, &format!("UPDATE t SET padding = repeat('{round}', 2500)"));
    }
    standby.restart(0);
    catch_up(&standby);
    let pid = fs::read_to_string(standby.node_dir(0).join("pid")).unwrap();
    let status = fs::read_to_string(format!("/proc/{}/status", pid.trim())).unwrap();
    let peak = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    assert!(peak.parse::<u64>().unwrap() < 384 << 10, "{peak} kB");
}

#[test]
fn a_reload_does_not_take_a_standby_back() {
    let (source, standby) = with_cards(1);
    let mirror = source.dir().join("mirror");
    source.run(&["stop"]);
    copy(&place(&source), &mirror);
    succeed(&mut source.start_command());
    catch_up(&standby);
    source.run(&["stop"]);
    super::faults::put_back(&mirror, &source);
    assert!(fail(&mut reload(&source, &standby)).contains("and that archive only up to"));
}

#[test]
fn a_new_cluster_gives_out_no_position_that_its_original_has() {
    let (source, standby, restored) = (start(1), start(1), start(1));
    let clock = Clock::of(&source, 0, 3600);
    run(&source, CARDS);
    run(&source, "CREATE PUBLICATION everything FOR ALL TABLES");
    run(&source, "SELECT pg_create_logical_replication_slot('reader', 'pgoutput')");
    clock.set(0);
    succeed(&mut archive(&source));
    succeed(&mut follow(&source, &standby));
    stop_archiving(&source, 1);
    let client = &mut source.connect(0);
    (0..5000).for_each(|_| client.batch_execute("INSERT INTO cards DEFAULT VALUES").unwrap());
    let lost = ask(client, "SELECT pg_current_wal_lsn()");
    source.run(&["stop"]);

    standby.run(&["promote"]);
    let is_beyond = format!("SELECT pg_current_wal_lsn() > '{lost}'");
    assert_eq!(ask(&mut standby.connect(0), &is_beyond), "t");
    succeed(&mut tool("restore", &restored, "--from", &place(&source)));
    assert_eq!(ask(&mut restored.connect(0), &is_beyond), "t");
}

#[test]
fn nodes_whose_program_has_been_deleted_start_again_after_a_restore() {
    let source = start(1);
    run(&source, CARDS);
    succeed(&mut archive(&source));
    let program = source.dir().join("shardline");
    copy(env!("CARGO_BIN_EXE_shardline").as_ref(), &program);
    let target = Cluster::start_by(&program, 1, &["--partitions", "2"]);
    fs::remove_file(program).unwrap();
    succeed(&mut tool("restore", &target, "--from", &place(&source)));
    assert_eq!(ask(&mut target.connect(0), COUNT), "500");
}
