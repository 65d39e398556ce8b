//! The same random programs give PostgreSQL's answers and rows, by every route.

use std::ops::Range;

use shardline_oracle::{Reference, compare, policies, records, routes};

use crate::harness::{Cluster, succeed};

const SEEDS: Range<u64> = 0..12;

fn assert_same_as_postgres(cluster: &Cluster, nodes: u16) {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let mut nodes = Vec::from_iter((0..nodes).map(|node| cluster.connect(node)));
    let report = compare(&mut nodes, &postgres, routes, SEEDS, |sql| eprintln!("{sql}")).unwrap();
    assert!(report.differences.is_empty() && report.unsupported.is_empty(), "{report}");
    assert!(report.errors < report.statements / 20, "too little was compared: {report}");
}

#[test]
fn with_all_rows_in_one_partition() {
    assert_same_as_postgres(&Cluster::start_with(1, &["--partitions", "1"]), 1);
}

#[test]
fn with_rows_on_other_nodes() {
    assert_same_as_postgres(&Cluster::start_with(3, &["--partitions", "7"]), 3);
}

#[test]
fn with_records_whose_columns_vary() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let cluster = Cluster::start_with(1, &["--partitions", "3"]);
    let log = |sql: &str| eprintln!("{sql}");
    let report = compare(&mut [cluster.connect(0)], &postgres, records, 0..4, log).unwrap();
    assert!(report.differences.is_empty(), "{report}");
    let is_expected = |refusal: &String| refusal.contains("depend on the path");
    assert!(report.unsupported.keys().all(is_expected), "{report}");
    assert!(report.with_rows > report.statements / 4, "too little was compared: {report}");
}

#[test]
fn under_random_policies() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let cluster = Cluster::start_with(3, &["--partitions", "7"]);
    let mut nodes = Vec::from_iter((0..3).map(|node| cluster.connect(node)));
    let report = compare(&mut nodes, &postgres, policies, SEEDS, |_| {}).unwrap();
    assert!(report.differences.is_empty() && report.unsupported.is_empty(), "{report}");
    assert!(report.with_rows > report.statements / 4, "too little was compared: {report}");
}

#[test]
fn with_no_write_compiled_or_deferred() {
    assert_same_as_postgres(&Cluster::with_general_writes(3, 7), 3);
}

#[test]
fn with_nearly_every_row_in_a_file() {
    let flags = ["--partitions", "7", "--", "--cold-rows", "tiny"];
    assert_same_as_postgres(&Cluster::start_with(3, &flags), 3);
}

#[test]
fn with_every_join_repartitioned() {
    let cluster = Cluster::unstarted();
    let flags = ["--nodes", "3", "--partitions", "7"];
    succeed(cluster.start_command().args(flags).env("SHARDLINE_REPARTITION", "1"));
    assert_same_as_postgres(&cluster, 3);
}
