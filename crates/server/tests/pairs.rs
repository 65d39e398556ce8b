//! Each feature of a table gives PostgreSQL's answers and rows, through each form of write.

use shardline_oracle::{Reference, compare, count_pairs, pairs};

use crate::harness::Cluster;

/// The scenarios are dealt out to so many tests, which can run side by side.
const PARTS: u64 = 4;

/// How the messages begin with which a statement may be refused with `0A000`.
const REFUSALS: &[&str] = &[
    // PostgreSQL refuses these too.
    "invalid ON UPDATE specification",
    "unique constraint on partitioned table must include",
    "exclusion constraints are not supported on partitioned tables",
    // Only Shardline does.
    "moving a row to another partition when a foreign key to it has an action",
    "ON CONFLICT for an exclusion constraint",
];

fn assert_same_as_postgres(cluster: &Cluster, nodes: u16, part: u64) {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let mut nodes = Vec::from_iter((0..nodes).map(|node| cluster.connect(node)));
    let is_known = |message: &String| REFUSALS.iter().any(|it| message.starts_with(it));
    for scenario in (part..count_pairs()).step_by(PARTS as usize) {
        let report = compare(&mut nodes, &postgres, pairs, scenario..scenario + 1, |_| {}).unwrap();
        assert!(
            report.differences.is_empty() && report.unsupported.keys().all(is_known),
            "{report}"
        );
        assert!(report.with_rows > report.statements / 4, "{scenario} compared little: {report}");
    }
}

macro_rules! in_parts {
    ($name:ident, $cluster:expr, $nodes:expr) => {
        mod $name {
            in_parts!($cluster, $nodes; first 0, second 1, third 2, fourth 3);
        }
    };
    ($cluster:expr, $nodes:expr; $($name:ident $part:expr),*) => {
        use super::*;
        $(
            #[test]
            fn $name() {
                assert_same_as_postgres(&$cluster, $nodes, $part);
            }
        )*
    };
}

in_parts!(in_one_partition, Cluster::start_with(1, &["--partitions", "1"]), 1);
in_parts!(on_other_nodes, Cluster::start_with(3, &["--partitions", "7"]), 3);
in_parts!(with_general_writes, Cluster::with_general_writes(1, 3), 1);
