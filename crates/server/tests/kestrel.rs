//! Kestrel's own runner, which drives psql and pgbench, against real clusters.

use std::process::Command;

use crate::harness::{Cluster, succeed};

fn run_kestrel(nodes: u16) {
    let cluster = Cluster::start(nodes);
    let output = succeed(
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/kestrel/run"))
            .args((0..nodes).map(|node| cluster.sql_address(node)))
            .args(["--riders", "20000", "--seconds", "3", "--clients", "16", "--audit"]),
    );
    let result: serde_json::Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert_eq!((&result["books"], &result["failed"]), (&"right".into(), &0.into()), "{output}");
    assert_ne!(result["tps"], 0);
}

#[test]
fn the_books_are_right_on_one_node() {
    run_kestrel(1);
}

#[test]
fn the_books_are_right_on_four_nodes() {
    run_kestrel(4);
}
