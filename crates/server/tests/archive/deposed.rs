//! A cluster stops serving once its standby has been promoted.

use std::fs;

use postgres::error::SqlState;
use rustix::process::Signal;

use super::standby::{catch_up, follow, with_cards};
use super::{CARDS, COUNT, archive, place, run, start, tool};
use crate::harness::{Cluster, ask, eventually, fail, succeed};

const SPEND: &str = "DELETE FROM cards WHERE id = 1";
const READER: &str = "options='-c shardline.read_deposed=on'";

fn log_in(cluster: &Cluster, node: u16, more: &str) -> Result<postgres::Client, Option<SqlState>> {
    let words = format!("host=127.0.0.1 port={} user=shardline {more}", cluster.sql_port(node));
    postgres::Client::connect(&words, postgres::NoTls).map_err(|it| it.code().cloned())
}

fn refuses(cluster: &Cluster, node: u16) -> bool {
    log_in(cluster, node, "").err() == Some(Some(SqlState::CANNOT_CONNECT_NOW))
}

#[test]
fn a_promotion_stops_the_original() {
    let (source, standby) = (start(3), start(1));
    run(&source, CARDS);
    run(&source, "CREATE ROLE clerk LOGIN PASSWORD 'word'");
    succeed(&mut archive(&source));
    succeed(&mut follow(&source, &standby));
    let mut open = [0, 1, 2].map(|node| source.connect(node));
    open[0].batch_execute(&format!("BEGIN; {SPEND}")).unwrap();
    standby.run(&["promote"]);
    eventually("all have seen the mark", || (0..3).all(|node| refuses(&source, node)));
    assert!(open.iter_mut().all(|it| it.batch_execute("COMMIT").is_err()));
    assert!(source.run(&["status"]).contains("A standby has been promoted"));

    let reader = &mut log_in(&source, 1, READER).unwrap();
    assert_eq!([ask(reader, COUNT), ask(reader, SPEND)], ["500", "25006"]);
    let clerk = log_in(&source, 1, &format!("{READER} dbname=shardline user=clerk password=word"));
    assert_eq!(clerk.err(), Some(Some(SqlState::CANNOT_CONNECT_NOW)));

    source.run(&["reinstate"]);
    run(&source, SPEND);
    assert!(fail(&mut archive(&source)).contains("Give a new place"));
}

#[test]
fn an_original_that_was_down_serves_nobody_and_then_needs_no_store_to_remember() {
    let (source, standby) = with_cards(1);
    source.kill(0);
    standby.run(&["promote"]);
    let mut starting = source.start_command().stdout(std::process::Stdio::null()).spawn().unwrap();
    while starting.try_wait().unwrap().is_none() {
        assert!(log_in(&source, 0, "").is_err());
    }
    assert!(refuses(&source, 0));
    eventually("the catalog has it", || source.messages(0).contains("noted the promotion"));
    source.kill(0);
    fs::remove_dir_all(place(&source)).unwrap();
    succeed(&mut source.start_command());
    assert!(refuses(&source, 0));
}

#[test]
fn the_original_is_told_once_the_store_is_back() {
    let (source, standby) = with_cards(1);
    let away = source.dir().join("away");
    catch_up(&standby);
    fs::rename(place(&source), &away).unwrap();
    assert!(standby.run(&["promote"]).contains("The original could not be told"));
    standby.kill(0);
    succeed(&mut standby.start_command());
    super::faults::put_back(&away, &source);
    eventually("it has stopped", || refuses(&source, 0));
}

#[test]
fn a_rehearsal_leaves_the_original_alone() {
    let (source, standby) = with_cards(1);
    standby.run(&["promote", "--rehearsal"]);
    source.kill(0);
    succeed(&mut source.start_command());
    run(&source, SPEND);
}

#[test]
fn a_drained_node_is_deposed_and_reinstated_with_the_rest() {
    let (source, standby) = (start(4), start(1));
    source.run(&["drain", "--node", "3"]);
    succeed(&mut archive(&source));
    succeed(&mut follow(&source, &standby));
    let mut open = source.connect(3);
    standby.run(&["promote"]);
    eventually("its session has ended", || open.batch_execute("").is_err());
    assert!(refuses(&source, 3));
    source.run(&["reinstate"]);
    eventually("all serve", || (0..4).all(|node| log_in(&source, node, "").is_ok()));
}

#[test]
fn nodes_that_slept_through_a_reinstatement_serve() {
    for sleeps_through_promotion in [true, false] {
        let (source, standby) = (start(4), start(1));
        succeed(&mut archive(&source));
        succeed(&mut follow(&source, &standby));
        if sleeps_through_promotion {
            source.signal(2, Signal::STOP);
        }
        standby.run(&["promote"]);
        eventually("it is deposed", || {
            refuses(&source, if sleeps_through_promotion { 0 } else { 2 })
        });
        source.signal(2, Signal::STOP);
        source.run(&["reinstate"]);
        succeed(tool("backup", &source, "--to", &source.dir().join("next")).arg("--continuous"));
        source.signal(2, Signal::CONT);
        source.wait();
        eventually("all serve", || (0..4).all(|node| log_in(&source, node, "").is_ok()));
    }
}

#[test]
fn an_archive_that_hangs_as_it_is_opened_stops_no_login() {
    let source = start(1);
    // With a table, a login fetches the catalog, and so knows of the archive.
    run(&source, CARDS);
    let key = source.dir().join("key");
    fs::write(&key, "a1".repeat(32)).unwrap();
    succeed(archive(&source).arg("--key-file").arg(&key));
    source.kill(0);
    fs::remove_file(&key).unwrap();
    // Opening it blocks, as on a mount whose server is away.
    succeed(std::process::Command::new("mkfifo").arg(&key));
    succeed(&mut source.start_command());
    let port = source.sql_port(0);
    let login = std::thread::spawn(move || drop(crate::harness::connect(port)));
    eventually("the login is answered", || login.is_finished());
    login.join().unwrap();
}
