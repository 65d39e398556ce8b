//! A standby keeps a copy until all nodes have the next, and is promoted from the latest that is whole.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use shardline_archive::Moment;

use super::bucket::{Bucket, Fault};
use super::crossings::{at_a_gap, make_gap};
use super::stragglers::{crossed_without, has_crossed, start};
use super::{CARDS, COUNT, run};
use crate::harness::{Cluster, ask, eventually, succeed};

fn kept_copies(standby: &Cluster, node: u16) -> usize {
    let names = fs::read_dir(standby.node_dir(node)).unwrap().map(|it| it.unwrap().file_name());
    names.filter(|it| it.to_str().unwrap().starts_with("standby-")).count()
}

/// By node. It is null for one that does not answer.
fn reports(standby: &Cluster) -> [Value; 3] {
    let status = standby.command(&["status", "--json"]).output().unwrap().stdout;
    let status: Value = serde_json::from_slice(&status).unwrap_or_default();
    [0, 1, 2].map(|node| status["standby"][format!("node-{node}")]["standby"].clone())
}

fn lose(stores: &[&Bucket]) {
    stores.iter().for_each(|it| it.set_faults(|_, _, _| Some(Fault::Refuse(503))));
}

#[test]
fn the_old_copy_is_promoted_if_the_store_and_a_node_that_has_crossed_are_lost() {
    let (bucket, mirror, standby) = crossed_without(2, Fault::Trickle);
    lose(&[&bucket, &mirror]);
    (0..2).for_each(|node| standby.kill(node));
    start(&bucket, &standby, 0);
    let said = standby.run(&["promote", "--without", "1"]);
    assert!(said.contains("may have later commits"), "{said}");
    assert_eq!(ask(&mut standby.connect(0), COUNT), "500");
    // It has commits that the cluster lacks.
    assert_eq!(kept_copies(&standby, 0), 1);
}

#[test]
fn the_old_copy_is_deleted_once_the_last_node_has_the_next() {
    let (bucket, mirror, standby) = crossed_without(2, Fault::Refuse(503));
    sleep(Duration::from_secs(3));
    assert_eq!([0, 1].map(|node| kept_copies(&standby, node)), [1, 1]);
    mirror.mirror(&bucket, "bases", None);
    eventually("it has crossed too", || has_crossed(&standby, 2));
    eventually("they are deleted", || (0..3).all(|node| kept_copies(&standby, node) == 0));
    assert_eq!(standby.messages(0).matches("starting again, on the copy").count(), 1);
}

#[test]
fn an_old_copy_gives_way_if_the_disk_is_needed() {
    let (source, standby) = super::promotions::crossed_without_the_first_node();
    standby.kill(1);
    assert_eq!(kept_copies(&standby, 1), 1);
    fs::write(standby.dir().join("size"), "1000000").unwrap();
    succeed(&mut crate::limits::bad_disks(&standby)(standby.command(&["restart", "--node", "1"])));
    run(&source, "DELETE FROM cards WHERE id > 300");
    eventually("it is deleted", || kept_copies(&standby, 1) == 0);
    assert_eq!(kept_copies(&standby, 2), 1);
}

#[test]
fn all_load_again_for_a_node_that_has_missed_a_copy_whose_instant_is_pruned() {
    let (source, standby) = super::promotions::crossed_without_the_first_node();
    let missed = super::lull();
    succeed(super::archive(&source).args(["--keep", "10s"]));
    eventually("it is pruned", || {
        let said = super::check(&source, missed).output().unwrap().stderr;
        String::from_utf8_lossy(&said).contains("it has the instants from")
    });
    succeed(super::archive(&source).args(["--keep", "1day"]));
    standby.restart(0);
    eventually("all have one copy", || {
        has_crossed(&standby, 0) && (0..3).all(|node| kept_copies(&standby, node) == 0)
    });
    standby.kill(2);
    standby.run(&["promote", "--without", "2"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

#[test]
fn a_node_whose_loads_fail_restarts_no_other() {
    let (_bucket, _mirror, standby) = crossed_without(2, Fault::Refuse(404));
    eventually("it has failed again", || {
        super::promotions::post(&standby, 2, "standby", json!("hurry"));
        reports(&standby)[2]["failed_crossings"].as_u64() > Some(5)
    });
    for node in 0..2 {
        assert_eq!(standby.messages(node).matches("loading a restore").count(), 2);
    }
}

#[test]
fn a_node_that_dies_as_a_promotion_waits_for_a_crossing_is_left_out() {
    let (bucket, standby) = at_a_gap();
    let delay = Fault::Delay(Duration::from_millis(700));
    bucket.set_faults(move |_, name, _| name.starts_with("bases").then_some(delay));
    (0..3).for_each(|node| start(&bucket, &standby, node));
    let said = std::thread::scope(|scope| {
        let command = scope.spawn(|| standby.run(&["promote", "--timeout", "120"]));
        eventually("it loads", || standby.messages(0).matches("loading a restore").count() > 1);
        standby.kill(0);
        command.join().unwrap()
    });
    assert!(said.contains("not answering, to join again empty: node-0"), "{said}");
    assert_eq!(ask(&mut standby.connect(1), COUNT), "400");
}

#[test]
fn a_random_history_leaves_a_copy_to_promote() {
    // Seed 6 leaves nothing to promote if nodes delete their old copy as they cross.
    let first = std::env::var("STANDBY_SEED").map_or(6, |it| it.parse().unwrap());
    std::thread::scope(|scope| {
        for seed in first..first + 3 {
            std::thread::Builder::new()
                .name(format!("seed {seed}"))
                .spawn_scoped(scope, move || play(seed))
                .unwrap();
        }
    });
}

/// Gaps, kills and faults of each node's way to the store, and then a promotion with up to one node lost.
///
/// It must have the commits that the other nodes were seen to have in one copy, and all if the store is well.
/// The waits come to under a minute, after which a standby goes on without a node even if there is no gap.
fn play(seed: u64) {
    let (mut dice, bucket) = (StdRng::seed_from_u64(seed), Bucket::start());
    let (source, standby) = (bucket.cluster(1, &[]), bucket.cluster(3, &[]));
    run(&source, CARDS);
    succeed(&mut bucket.tool("backup", &source, &["--continuous"]));
    succeed(&mut bucket.tool("standby", &standby, &[]));
    standby.run(&["stop"]);
    let ways = [(); 3].map(|()| Bucket::start());
    ways.iter().for_each(|way| way.mirror(&bucket, "", None));
    let restart = |node: usize| start(&ways[node], &standby, node as u16);
    (0..3).for_each(restart);

    let lost = dice.random_bool(0.8).then(|| dice.random_range(0..3));
    let survivors = Vec::from_iter((0..3).filter(|&it| Some(it) != lost));
    // When each gap began. It deletes one card.
    let (mut gaps, mut is_down, mut least) = (Vec::new(), [false; 3], 0);
    for step in 0..4 {
        let (node, folder) = (dice.random_range(0..3), *["", "bases"].choose(&mut dice).unwrap());
        let faults = [Fault::Refuse(503), Fault::Refuse(404), Fault::Trickle];
        match dice.random_range(0..5) {
            0 | 1 => ways[node].mirror(&bucket, folder, faults.choose(&mut dice).copied()),
            2 => ways[node].mirror(&bucket, "", None),
            verb => {
                if !is_down[node] {
                    standby.kill(node as u16);
                }
                is_down[node] = verb == 3;
                (!is_down[node]).then(|| restart(node));
            }
        }
        if step == 0 || dice.random_bool(0.3) {
            make_gap(&bucket, &source, 499 - gaps.len());
            gaps.push(json!(Moment::now()).as_i64());
        }
        sleep(Duration::from_millis(dice.random_range(0..13_000)));
        let all = reports(&standby);
        if survivors.iter().all(|&it| all[it]["standby"] == all[survivors[0]]["standby"]) {
            let fetched = survivors.iter().map(|&it| all[it]["fetched"]["time"].as_i64()).min();
            least = least.max(gaps.iter().filter(|&&it| Some(it) < fetched).count());
        }
    }
    source.run(&["stop"]);
    let is_store_lost = dice.random_bool(0.7);
    for (node, way) in ways.iter().enumerate() {
        way.mirror(&bucket, "", is_store_lost.then_some(Fault::Refuse(503)));
        // A request that trickles would go on doing so.
        if !is_down[node] && (Some(node) == lost || !is_store_lost) {
            standby.kill(node as u16);
            is_down[node] = true;
        }
        (is_down[node] && Some(node) != lost).then(|| restart(node));
    }
    eventually("they answer", || {
        let all = reports(&standby);
        survivors.iter().all(|&it| all[it].is_object())
    });
    let mut command = standby.command(&["promote", "--timeout", "150"]);
    command.args(lost.iter().flat_map(|it| ["--without".into(), it.to_string()]));
    let said = succeed(&mut command);
    let included = survivors.iter().find(|it| {
        !said.contains(&format!("node-{it}.")) && !said.contains(&format!("node-{it},"))
    });
    let cards = ask(&mut standby.connect(*included.unwrap() as u16), COUNT);
    let (crossed, least) =
        (500 - cards.parse::<usize>().unwrap(), if is_store_lost { least } else { gaps.len() });
    println!(
        "seed {seed} lost {lost:?}, and has crossed {crossed} of {} gaps:\n{said}",
        gaps.len()
    );
    assert!((least..=gaps.len()).contains(&crossed), "not {least}");
}

/// The old copy follows the archive while the next is loaded. The store is lost as the nodes start on that.
#[test]
fn a_copy_is_kept_until_the_next_has_passed_it() {
    use super::promotions::post;
    for (path, order) in [("restore", json!({"install": 7})), ("standby", json!({"switch": 7}))] {
        let (source, standby) = super::standby::with_cards(3);
        let load = json!({"load": [7, reports(&standby)[0]["fetched"]]});
        // Unless it is told to, a node takes up a copy only after a peer has.
        for node in 0..3 {
            assert!(post(&standby, node, "standby", load.clone()));
            let ready = standby.node_dir(node).join("log-restored-0000000000000007");
            eventually("it has loaded", || ready.exists());
        }
        run(&source, "DELETE FROM cards WHERE id > 400");
        super::standby::catch_up(&standby);
        source.run(&["stop"]);
        fs::remove_dir_all(super::place(&source)).unwrap();
        (0..3).for_each(|node| _ = post(&standby, node, path, order.clone()));
        eventually("all use it", || reports(&standby).iter().all(|it| it["standby"] == 7));
        // They look for needless copies once a second.
        sleep(Duration::from_secs(4));
        standby.run(&["promote"]);
        assert_eq!(ask(&mut standby.connect(0), COUNT), "400", "{order}");
    }
}

#[test]
fn the_old_copy_is_promoted_after_a_reload_that_has_replaced_a_disk() {
    let standby = reloaded_as_the_store_is_lost(3, |standby| {
        fs::remove_dir_all(standby.node_dir(2)).unwrap();
        Vec::new()
    });
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

#[test]
fn the_old_copy_is_promoted_after_a_reload_that_has_removed_a_node() {
    let standby = reloaded_as_the_store_is_lost(4, |standby| {
        standby.kill(3);
        vec!["--without", "node-3"]
    });
    let mut promote = crate::harness::shardline();
    promote.args(["cluster", "promote", "--timeout", "60", "--address"]);
    let refusal = crate::harness::fail(promote.arg(format!("127.0.0.1:{}", standby.http_port(0))));
    assert!(refusal.contains("node-3 does not answer"), "{refusal}");
    succeed(promote.args(["--without", "node-3"]));
    assert_eq!(ask(&mut standby.connect(0), COUNT), "400");
}

/// The old copy has 400 cards, and the new one 500. `change` runs while node 2 is down, and gives the flags.
fn reloaded_as_the_store_is_lost(nodes: u16, change: fn(&Cluster) -> Vec<&str>) -> Cluster {
    let bucket = Bucket::start();
    let (source, standby) = (bucket.cluster(1, &[]), bucket.cluster(nodes, &[]));
    run(&source, CARDS);
    succeed(&mut bucket.tool("backup", &source, &["--continuous"]));
    succeed(&mut bucket.tool("standby", &standby, &[]));
    standby.kill(2);
    let flags = change(&standby);
    let slow = Bucket::start();
    slow.mirror(&bucket, "bases", Some(Fault::Refuse(503)));
    start(&slow, &standby, 2);
    let mut reload = bucket.with_access(crate::harness::shardline());
    let address = format!("127.0.0.1:{}", standby.http_port(0));
    reload.args(["standby", "--timeout", "15", "--reload", &address, "--from", "s3://bucket"]);
    let outcome = std::thread::scope(|scope| {
        let command = scope.spawn(|| reload.args(flags).output().unwrap());
        let is_ready = |node| {
            let mut names = fs::read_dir(standby.node_dir(node)).unwrap().flatten();
            names.any(|it| it.file_name().to_string_lossy().starts_with("log-restored-"))
        };
        eventually("the others have loaded", || (0..2).all(is_ready));
        run(&source, "DELETE FROM cards WHERE id > 400");
        super::standby::catch_up(&standby);
        lose(&[&bucket]);
        slow.mirror(&bucket, "", None);
        command.join().unwrap()
    });
    lose(&[&slow]);
    // The new copy cannot catch up.
    assert!(!outcome.status.success());
    eventually("all have started", || reports(&standby).iter().all(|it| it["kept"].is_array()));
    standby
}
