//! Conversations in `protocol/`, message by message, with the answers that PostgreSQL 15 gave.
//!
//! Each paragraph is some messages (see `wire::encode`), `---`, and the answers. One that starts with
//! `Elsewhere` is sent on a second connection, to another node. To record the answers anew, set
//! `RECORD_FROM_PORT` to the port of a PostgreSQL that has the user and database `shardline`.

mod faults;

use std::path::Path;
use std::time::Duration;
use std::{env, fs, iter};

use crate::harness::Cluster;
use crate::wire::{self, Wire};

/// Sends each paragraph's messages, and returns the script with the answers that `listen` hears.
fn converse(script: &str, ports: [u16; 2], listen: fn(&mut Wire, &str) -> Vec<String>) -> String {
    let mut wires = ports.map(Wire::log_in);
    let paragraphs = script.trim().split("\n\n").map(|paragraph| {
        let (sent, expected) = paragraph.split_once("\n---").unwrap_or((paragraph, ""));
        let mut lines = sent.lines().filter(|line| !line.starts_with('#')).peekable();
        let wire = &mut wires[usize::from(lines.next_if_eq(&"Elsewhere").is_some())];
        wire.send(&lines.flat_map(wire::encode).collect::<Vec<u8>>());
        format!("{sent}\n---\n{}\n", listen(wire, expected.trim()).join("\n"))
    });
    paragraphs.collect::<Vec<_>>().join("\n")
}

fn record(wire: &mut Wire, _: &str) -> Vec<String> {
    wire.stream.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    iter::from_fn(|| wire.receive().ok()).collect()
}

fn check(wire: &mut Wire, expected: &str) -> Vec<String> {
    let mut heard = Vec::new();
    for line in expected.lines() {
        heard.push(wire.receive().unwrap_or_else(|error| error.to_string()));
        assert_eq!(heard.last().unwrap(), line, "heard {heard:#?}, but expected:\n{expected}");
    }
    heard
}

fn run(name: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/protocol/{name}.txt"));
    let script = fs::read_to_string(&path).unwrap();
    if let Ok(port) = env::var("RECORD_FROM_PORT") {
        return fs::write(path, converse(&script, [port.parse().unwrap(); 2], record)).unwrap();
    }
    let cluster = Cluster::start(3);
    assert_eq!(converse(&script, [cluster.sql_port(0), cluster.sql_port(1)], check), script);
}

#[test]
fn simple() {
    run("simple");
}

#[test]
fn extended() {
    run("extended");
}

#[test]
fn blocks() {
    run("blocks");
}

#[test]
fn settings() {
    run("settings");
}

#[test]
fn copy() {
    run("copy");
}

#[test]
fn cursors() {
    run("cursors");
}

#[test]
fn savepoints() {
    run("savepoints");
}

#[test]
fn portals() {
    run("portals");
}

#[test]
fn suspended() {
    run("suspended");
}

#[test]
fn leftovers() {
    run("leftovers");
}

#[test]
fn prepared_times() {
    run("prepared_times");
}

#[test]
fn unread_portals() {
    run("unread_portals");
}

#[test]
fn renames_with_events() {
    run("renames_with_events");
}

#[test]
fn timeout_by_function() {
    run("timeout_by_function");
}

#[test]
fn discard_temp() {
    run("discard_temp");
}

#[test]
fn raised_errors() {
    run("raised_errors");
}

#[test]
fn parameters() {
    run("parameters");
}

#[test]
fn declared_types() {
    run("declared_types");
}

#[test]
fn columns() {
    run("columns");
}

#[test]
fn copy_fields() {
    run("copy_fields");
}

#[test]
fn temporary_tables() {
    run("temporary_tables");
}

#[test]
fn prepared_statements_that_differ_only_late_in_their_text_are_not_shared() {
    let cluster = Cluster::start(1);
    let (mut client, padding) = (cluster.connect(0), "x".repeat(1100));
    let statements = [1, 2, 3].map(|n| {
        let text =
            format!("SELECT length('{padding}') FROM generate_series(1, 9) n WHERE n <= {n}");
        client.prepare(&text).unwrap()
    });
    assert_eq!(statements.map(|it| client.query(&it, &[]).unwrap().len()), [1, 2, 3]);
}
