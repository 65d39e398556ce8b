//! A node that reaches no other sends its clients away. To it, a pause of the others is the same as a cut.

use std::io::Read;
use std::thread::sleep;
use std::time::Duration;

use postgres::error::SqlState;
use postgres::{Client, NoTls};
use rustix::process::Signal;

use crate::harness::{Cluster, ask, eventually};
use crate::wire::{Wire, encode, with_length};

const SENT_AWAY: &str = "cannot reach the cluster";

fn session(cluster: &Cluster, sql: &str) -> Wire {
    let mut wire = Wire::log_in(cluster.sql_port(0));
    wire.send(&encode(&format!("Query {sql}")));
    wire.receive_until_ready();
    wire
}

fn consumer(cluster: &Cluster) -> Wire {
    let mut wire = Wire::open(cluster.sql_port(0));
    wire.send(&with_length(b"\0\x03\0\0user\0shardline\0replication\0database\0\0"));
    wire.receive_until_ready();
    wire
}

fn stream(mut consumer: Wire) -> Wire {
    let start = "START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')";
    consumer.send(&encode(&format!("Query {start}")));
    consumer
}

#[test]
fn a_consumer_is_sent_away_as_its_stream_starts() {
    let cluster = Cluster::start(3);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE PUBLICATION p").unwrap();
    ask(&mut client, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    let consumer = consumer(&cluster);

    (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
    let _resume =
        scopeguard::guard((), |()| (1..3).for_each(|it| cluster.signal(it, Signal::CONT)));
    assert_eq!(stream(consumer).receive().unwrap(), "FATAL 57P01");
}

#[test]
fn a_cut_off_node_sends_its_clients_away_but_lets_the_superuser_look() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "2"]);
    let mut idle = cluster.connect(0);
    idle.batch_execute("CREATE USER app PASSWORD 'pw'; CREATE PUBLICATION p").unwrap();
    ask(&mut idle, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    let [listener, holder, mut payer] =
        ["LISTEN jobs", "SELECT pg_advisory_lock(7)", "SELECT"].map(|it| session(&cluster, it));
    let mut consumer = stream(consumer(&cluster));
    let is_read = "SELECT active FROM pg_replication_slots";
    eventually("the slot is read", || ask(&mut idle, is_read) == "t");
    let config = format!("host=127.0.0.1 port={} user=app password=pw", cluster.sql_port(0));
    let log_in = || Client::connect(&config, NoTls).err().map(|it| it.code().cloned());

    (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
    let resume = scopeguard::guard((), |()| (1..3).for_each(|it| cluster.signal(it, Signal::CONT)));
    assert_eq!(log_in(), Some(Some(SqlState::CANNOT_CONNECT_NOW)));
    for mut wire in [listener, holder] {
        assert_eq!(wire.receive().unwrap(), "FATAL 57P01");
    }
    eventually("the stream ends", || {
        consumer.stream.read(&mut [0; 1 << 16]).is_ok_and(|length| length == 0)
    });
    eventually("the session is closed", || {
        payer.send(&encode("Query SHOW timezone"));
        let is_closed = payer.receive().unwrap() == "FATAL 57P01";
        is_closed || payer.receive_until_ready().is_empty()
    });
    assert_eq!(ask(&mut cluster.connect(0), "SHOW client_encoding"), "UTF8");

    drop(resume);
    cluster.wait();
    assert_eq!(ask(&mut idle, "SELECT 1"), "1");
    assert_eq!(log_in(), None);
}

#[test]
fn a_node_keeps_its_clients_while_one_peer_is_away_or_all_only_stutter() {
    let cluster = Cluster::start(3);
    let mut holder = cluster.connect(0);
    ask(&mut holder, "LISTEN jobs; SELECT pg_advisory_lock(7)");
    cluster.signal(2, Signal::STOP);
    for _ in 0..5 {
        cluster.signal(1, Signal::STOP);
        sleep(Duration::from_secs(2));
        cluster.signal(1, Signal::CONT);
        eventually("it serves", || ask(&mut holder, "SELECT 1") != "40001");
    }
    cluster.signal(2, Signal::CONT);
    assert_eq!(ask(&mut holder, "SELECT pg_advisory_unlock(7)"), "t");
    assert!(!cluster.messages(0).contains(SENT_AWAY));
}
