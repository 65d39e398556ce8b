//! `shardline standby` and `cluster promote`.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::{
    CARDS, COUNT, archive, await_success, check, lull, place, run, start, stop_archiving, tool,
};
use crate::harness::{Cluster, Payments, Record, ask, eventually, fail, shardline, succeed};

/// The hybrid clock may be this far ahead of the time of day.
const LEAD: Duration = Duration::from_millis(100);

pub fn follow(source: &Cluster, target: &Cluster) -> Command {
    tool("standby", target, "--from", &place(source))
}

pub fn reload(source: &Cluster, target: &Cluster) -> Command {
    let (mut command, address) = (shardline(), format!("127.0.0.1:{}", target.http_port(0)));
    command
        .args(["standby", "--timeout", "120", "--reload", &address, "--from"])
        .arg(place(source));
    command
}

fn time_in(report: &str) -> SystemTime {
    let time = report.split_once("has the commits up to ").and_then(|it| it.1.split_once("+00"));
    humantime::parse_rfc3339_weak(time.expect(report).0).unwrap()
}

pub fn catch_up(standby: &Cluster) {
    let time = SystemTime::now() + LEAD;
    eventually("the standby has caught up", || time_in(&standby.run(&["status"])) > time);
}

/// Of node 0's log, by its manifest. The files do not tell, since a trimmed segment may stay as a spare.
fn first_segment(cluster: &Cluster) -> u64 {
    let manifest = fs::read(cluster.node_dir(0).join("log/manifest")).unwrap();
    let body = &manifest.strip_prefix(b"Shardline log\n").unwrap()[size_of::<u32>()..];
    let (_identity, first): (u64, u64) = postcard::from_bytes(body).unwrap();
    first
}

pub fn with_cards(nodes: u16) -> (Cluster, Cluster) {
    let (source, standby) = (start(1), start(nodes));
    run(&source, CARDS);
    succeed(&mut archive(&source));
    succeed(&mut follow(&source, &standby));
    (source, standby)
}

#[test]
fn a_standby_outlives_its_region_the_archive_and_a_power_cut() {
    let source = start(3);
    let standby =
        Cluster::start_with(4, &["--partitions", "5", "--", "--checkpoint-bytes", "64KiB"]);
    Payments::create_tables(&source);
    run(&source, "CREATE TABLE tickets (id bigserial PRIMARY KEY)");
    succeed(&mut archive(&source));
    const DRAW: &str = "INSERT INTO tickets DEFAULT VALUES RETURNING id";
    let (payments, mut client) = (Payments::start(&source, &[0]), source.connect(0));
    let drawer = std::thread::spawn(move || {
        let mut tickets = Vec::new();
        while !client.is_closed() {
            let (asked, id) = (SystemTime::now(), client.query_one(DRAW, &[]));
            tickets.extend(id.map(|row| (asked, row.get::<_, i64>(0), SystemTime::now())));
        }
        tickets
    });

    succeed(&mut follow(&source, &standby));
    assert!(std::net::TcpStream::connect(standby.sql_address(0)).is_err());
    for (cluster, node) in [(&source, 2), (&standby, 1), (&standby, 3)] {
        cluster.kill(node);
        sleep(Duration::from_secs(1));
        cluster.restart(node);
        catch_up(&standby);
    }
    // The nodes end at different points.
    standby.signal(2, Signal::STOP);
    sleep(Duration::from_secs(3));
    source.run(&["stop"]);
    fs::remove_dir_all(place(&source)).unwrap();
    (0..4).for_each(|node| standby.kill(node));
    assert!(succeed(&mut standby.start_command()).contains("is a standby of "));

    let report = standby.run(&["promote"]);
    assert!(report.contains("could not be read to its end"), "{report}");
    Record { refused: payments.finish().refused, ..Record::default() }.check(&standby, 0);
    let (time, client) = (time_in(&report), &mut standby.connect(1));
    let held = client.query("SELECT id FROM tickets ORDER BY id", &[]).unwrap();
    let held = Vec::<i64>::from_iter(held.iter().map(|row| row.get(0)));
    for (asked, id, answered) in drawer.join().unwrap() {
        match held.binary_search(&id) {
            Ok(_) => assert!(asked < time + LEAD, "{id} is from after the instant"),
            Err(_) => assert!(answered > time - LEAD, "{id} is lost"),
        }
    }
    assert!(ask(client, DRAW).parse::<i64>().unwrap() > *held.last().unwrap());
    assert_eq!(time_in(&standby.run(&["promote"])), time);

    let record = Payments::start(&standby, &[0]).finish();
    standby.run(&["stop"]);
    succeed(&mut standby.start_command());
    standby.wait();
    standby.kill(3);
    record.check(&standby, 0);
}

#[test]
fn a_standby_follows_splits_and_trims_its_log() {
    let source = Cluster::start_with(3, &["--partitions", "2", "--", "--split-size", "1MB"]);
    let standby =
        Cluster::start_with(3, &["--partitions", "5", "--", "--checkpoint-bytes", "64KiB"]);
    Payments::create_tables(&source);
    run(&source, "CREATE TABLE filler (n int PRIMARY KEY, padding text)");
    succeed(&mut archive(&source));
    succeed(&mut follow(&source, &standby));
    let (payments, client) = (Payments::start(&source, &[0]), &mut source.connect(0));
    run(&source, "INSERT INTO filler SELECT n, repeat('x', 1000) FROM generate_series(1, 5000) n");
    eventually("the partitions have split", || {
        ask(client, "SELECT count(*) >= 8 FROM shardline_partitions") == "t"
    });
    // This one has more than a stride to catch up on.
    standby.kill(2);
    let first = first_segment(&standby);
    for round in 10..30 {
        run(&source, &format!("UPDATE filler SET padding = repeat('{round}', 500)"));
        sleep(Duration::from_secs(1));
    }
    standby.restart(2);
    let record = payments.finish();
    catch_up(&standby);
    eventually("the log is trimmed", || first_segment(&standby) > first);
    standby.run(&["stop"]);
    succeed(&mut standby.start_command());

    standby.run(&["promote"]);
    record.check(&standby, 1);
    let latest = "SELECT count(*) FROM filler WHERE padding = repeat('29', 500)";
    assert_eq!(ask(&mut standby.connect(2), latest), "5000");
}

#[test]
fn a_standbys_log_takes_a_bounded_part_of_its_disk() {
    /// Five segments: one partly trimmed, one partly filled, the next, and two spares. And the rows, twice.
    const MOST_BYTES: u64 = 96 << 20;
    let source = start(1);
    let standby =
        Cluster::start_with(1, &["--partitions", "2", "--", "--checkpoint-bytes", "64KiB"]);
    run(&source, "CREATE TABLE t AS SELECT generate_series(1, 1000) n, '' AS padding");
    succeed(&mut archive(&source));
    succeed(&mut follow(&source, &standby));
    // It logs 6 MB for each, and more for checkpoints.
    for round in 10..34 {
        run(&source, &format!("UPDATE t SET padding = repeat('{round}', 1500)"));
        if round % 2 == 1 {
            catch_up(&standby);
        }
    }
    eventually("the log is within its bound", || {
        let files = super::files(&standby.node_dir(0).join("log"));
        files.iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>() < MOST_BYTES
    });
}

#[test]
fn a_planned_switch_and_the_way_back_lose_nothing() {
    let (source, standby) = with_cards(2);
    assert!(fail(&mut source.command(&["promote"])).contains("not a standby"));
    assert!(fail(&mut follow(&source, &source)).contains("already has tables"));
    assert!(fail(&mut reload(&source, &source)).contains("not a standby"));
    let switch = |from: &Cluster, to: &Cluster| {
        run(from, "INSERT INTO cards DEFAULT VALUES");
        await_success(&mut check(from, lull()));
        from.run(&["stop"]);
        assert!(to.run(&["promote"]).starts_with("Promoted."));
    };
    switch(&source, &standby);
    assert!(fail(&mut reload(&source, &standby)).contains("not a standby"));
    let intruder = fail(tool("backup", &standby, "--to", &place(&source)).arg("--continuous"));
    assert!(intruder.contains("the archive of another cluster"), "{intruder}");

    let home = start(1);
    succeed(&mut archive(&standby));
    succeed(&mut follow(&standby, &home));
    switch(&standby, &home);
    assert_eq!(ask(&mut home.connect(0), COUNT), "502");
}

#[test]
fn a_dead_node_is_left_out_by_name_and_joins_when_it_returns() {
    let (source, standby) = with_cards(3);
    standby.kill(2);
    run(&source, "DELETE FROM cards WHERE id > 400");
    catch_up(&standby);
    assert!(fail(&mut standby.command(&["promote"])).contains("node-2 does not answer"));
    let too_many = fail(&mut standby.command(&["promote", "--without", "1,2"]));
    assert!(too_many.contains("only on the nodes that would be left out"), "{too_many}");

    standby.run(&["promote", "--without", "2"]);
    run(&standby, "INSERT INTO cards DEFAULT VALUES");
    standby.restart(2);
    eventually("it has joined", || {
        let active = "SELECT count(*) FROM shardline_nodes WHERE primaries + backups > 0";
        ask(&mut standby.connect(0), active) == "3"
    });
    standby.wait();
    assert_eq!(ask(&mut standby.connect(2), COUNT), "401");
}

#[test]
fn one_node_leads_and_the_next_stands_in_for_it() {
    let (source, standby) = with_cards(3);
    let await_leader = |name: &str| {
        eventually("it alone leads", || {
            let status = standby.command(&["status", "--json"]).output().unwrap().stdout;
            let status: Value = serde_json::from_slice(&status).unwrap();
            let roles = status["standby"].as_object().unwrap().iter();
            roles.filter(|(_, role)| role["standby"]["leads"] == true).map(|it| it.0).eq([name])
        });
    };
    await_leader("node-0");
    standby.signal(0, Signal::STOP);
    run(&source, "DELETE FROM cards WHERE id > 400");
    await_leader("node-1");
    catch_up(&standby);
    standby.signal(0, Signal::CONT);
    await_leader("node-0");
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

#[test]
fn a_promotion_that_reached_only_the_leader_reaches_all() {
    promote_through(0);
}

#[test]
fn a_promotion_that_reached_one_other_node_reaches_all() {
    promote_through(1);
}

fn promote_through(first: u16) {
    let (_source, standby) = with_cards(3);
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let order = |node, order: Value| {
        let url = format!("http://127.0.0.1:{}/admin/standby", standby.http_port(node));
        agent.post(url).content_type("application/json").send(order.to_string()).is_ok()
    };
    assert!((0..3).all(|node| order(node, json!({"hold": {"without": []}}))));
    assert!(standby.run(&["status"]).contains("a promotion has begun"));
    let status: Value = serde_json::from_str(&standby.run(&["status", "--json"])).unwrap();
    let reports = status["standby"].as_object().unwrap().values().map(|role| &role["standby"]);
    let slowest = reports.min_by_key(|it| it["fetched"]["clock"].as_u64()).unwrap();
    let (id, point) = (&slowest["standby"], &slowest["fetched"]);
    let decision = json!({"promote": {"standby": id, "cluster": 7, "point": point, "without": []}});
    let mut too_late = decision.clone();
    too_late["promote"]["point"]["clock"] = u64::MAX.into();
    assert!(!order(0, too_late));

    // Its hold must outlast a restart, or it would go past the instant.
    standby.kill(2);
    standby.restart(2);
    (0..2).for_each(|_| catch_up(&standby));
    assert!(order(first, decision));
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(2), COUNT), "500");
}

#[test]
fn a_gap_or_an_emptied_node_is_reported_and_mended_by_a_reload() {
    let (source, standby) = with_cards(3);
    stop_archiving(&source, 1);
    let before = lull();
    run(&source, "DELETE FROM cards WHERE id > 400");
    // Or the records might still be in memory.
    sleep(Duration::from_secs(2));
    succeed(&mut archive(&source));
    eventually("the gap shows", || standby.run(&["status"]).contains("the archive has a gap"));
    eventually("it alerts", || standby.metrics(0).contains("shardline_standby_failing 1"));
    assert!(time_in(&standby.run(&["status"])) < before);

    standby.kill(1);
    fs::remove_dir_all(standby.node_dir(1)).unwrap();
    standby.restart(1);
    assert!(standby.run(&["status"]).contains("node-1 has none of the standby's rows"));
    succeed(&mut reload(&source, &standby));
    run(&source, "DELETE FROM cards WHERE id > 300");
    catch_up(&standby);
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(1), COUNT), "300");
}

#[test]
fn the_alert_rules_name_metrics_that_a_cluster_or_its_standby_has() {
    let (source, standby) = with_cards(3);
    run(&source, "CREATE PUBLICATION everything FOR ALL TABLES");
    run(&source, "SELECT pg_create_logical_replication_slot('unread', 'pgoutput')");
    let rules = include_str!("../../../../packaging/alerts.yml");
    let words = (rules.lines().filter(|line| line.contains("expr:")))
        .flat_map(|line| line.split(|it: char| it != '_' && !it.is_alphanumeric()));
    // These nodes have no certificates.
    let names = words.filter(|it| {
        it.starts_with("shardline_") && *it != "shardline_certificate_expiry_timestamp_seconds"
    });
    let names = Vec::from_iter(names);
    for needed in ["problem", "standby_lag_seconds"] {
        assert!(names.iter().any(|it| it.ends_with(needed)), "no rule for {needed}");
    }
    for name in names {
        eventually(name, || {
            let metrics = source.metrics(0) + &standby.metrics(0);
            metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name))
        });
    }
}

#[test]
fn a_promoted_cluster_repeats_no_number_that_was_drawn_in_the_lost_seconds() {
    let (source, standby) = with_cards(2);
    let sequences = "CREATE TABLE receipts (id bigserial); CREATE SEQUENCE plain;
        CREATE SEQUENCE small AS smallint; CREATE SEQUENCE down INCREMENT -3 CACHE 10;
        CREATE SEQUENCE round MAXVALUE 100000 CYCLE";
    run(&source, sequences);
    catch_up(&standby);
    stop_archiving(&source, 1);
    let draw = |cluster: &Cluster, name: &str, count: u32| -> i64 {
        let sql = format!("SELECT max(abs(nextval('{name}'))) FROM generate_series(1, {count})");
        cluster.connect(0).query_one(&sql, &[]).unwrap().get(0)
    };
    let names = ["cards_id_seq", "receipts_id_seq", "plain", "small", "down"];
    let given = names.map(|name| draw(&source, name, 200));
    source.run(&["stop"]);
    standby.run(&["promote"]);
    for (name, given) in names.into_iter().zip(given) {
        assert!(draw(&standby, name, 1) > given, "{name}");
    }
    assert!(draw(&standby, "small", 1) < 1000 && draw(&standby, "plain", 1) < 1 << 30);
    assert_eq!(draw(&standby, "round", 1), 1);
}
