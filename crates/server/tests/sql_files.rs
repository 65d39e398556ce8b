//! Each file in `sql/` gets the same answers on PostgreSQL, on one node and on three, with no write
//! compiled or deferred, and with nearly every row in a file.
//!
//! To add a case, write it into a file there and let PostgreSQL fill in the result:
//! `cargo run -p shardline-oracle -- record crates/server/tests/sql/FILE.slt`.
//! `cargo test --test sql_files FILE::` runs one file.

mod harness;

use std::path::Path;

use harness::Cluster;
use libtest_mimic::{Arguments, Trial};
use shardline_oracle::{Reference, logic_test};

/// Runs a file, and returns its failures.
type Check = fn(&Path) -> Vec<String>;

const CHECKS: [(&str, Check); 5] = [
    ("on_postgresql", on_postgresql),
    ("on_one_node", on_one_node),
    ("on_three_nodes", on_three_nodes),
    ("with_general_writes", with_general_writes),
    ("with_cold_rows", with_cold_rows),
];

fn on_postgresql(file: &Path) -> Vec<String> {
    let Some(postgres) = Reference::start().unwrap() else { return Vec::new() };
    postgres.reset().unwrap();
    logic_test::run(file, || postgres.connect().unwrap()).unwrap()
}

/// What the file leaves behind must also survive a backup.
fn on_one_node(file: &Path) -> Vec<String> {
    let cluster = Cluster::start(1);
    let mut failures = logic_test::run(file, || cluster.connect(0)).unwrap();
    failures.extend(cluster.back_up_and_restore().err());
    failures
}

/// Each of the file's connections goes to another node.
fn on_three_nodes(file: &Path) -> Vec<String> {
    let (cluster, mut nodes) = (Cluster::start(3), (0..3).cycle());
    logic_test::run(file, || cluster.connect(nodes.next().unwrap())).unwrap()
}

fn with_general_writes(file: &Path) -> Vec<String> {
    let cluster = Cluster::with_general_writes(1, 3);
    logic_test::run(file, || cluster.connect(0)).unwrap()
}

fn with_cold_rows(file: &Path) -> Vec<String> {
    let cluster = Cluster::start_with(1, &["--partitions", "3", "--", "--cold-rows", "tiny"]);
    logic_test::run(file, || cluster.connect(0)).unwrap()
}

fn main() {
    let mut trials = Vec::new();
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sql")).unwrap() {
        let file = entry.unwrap().path();
        for (place, check) in CHECKS {
            let name = format!("{}::{place}", file.file_stem().unwrap().display());
            let file = file.clone();
            trials.push(Trial::test(name, move || {
                let failures = check(&file);
                if failures.is_empty() { Ok(()) } else { Err(failures.join("\n").into()) }
            }));
        }
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit()
}
