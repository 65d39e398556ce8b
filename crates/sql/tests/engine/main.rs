//! Runs the engine on real nodes without I/O.
//!
//! Each file in `scripts` tells one story: statements, `----`, then what they give. A story is run
//! three ways that must all agree: on one partition, where nothing is ever sent; on four nodes, where work
//! is sent and deferred; and step by step in transaction blocks, where all of it is sent and none
//! deferred. Set `REWRITE=1` to write the expected output afresh, then review the diff.

mod catalog_changes;
mod clients;
mod concurrent_ddl;
mod escrow;
mod feed;
mod hot_rows;
mod hot_turns;
mod key_locks;
mod ledger_order;
mod limits;
mod local_indexes;
mod locks;
mod many_matches;
mod narrow_locks;
mod nested_subqueries;
mod node;
mod online;
mod parse_fields;
mod partial_rows;
mod partitioned;
mod queues;
mod range_locks;
mod redefinitions;
mod reference_locks;
mod repartition;
mod round_trips;
mod sequences;
mod serial_order;
mod splits;
mod timestamps;
mod triggered_ledger;
mod waiting_changes;

use std::fmt::Write;
use std::path::Path;

use mimalloc::MiMalloc;
use node::TestNode;
use shardline_fiber::Metered;
use shardline_sql::Reply;
use shardline_value::{Context, Value};

#[global_allocator]
static ALLOCATOR: Metered<MiMalloc> = Metered(MiMalloc);

fn render(reply: &Reply) -> String {
    let mut text = String::new();
    for outcome in reply.outcomes.iter().filter(|_| reply.error.is_none()) {
        for notice in &outcome.notices {
            writeln!(text, "{}: {}", notice.severity.as_str(), notice.report.message).unwrap();
        }
        for row in &outcome.rows {
            let show = |value: &Value| {
                if value.is_null() { "NULL".into() } else { value.to_text(&Context::default()) }
            };
            writeln!(text, "{}", row.iter().map(show).collect::<Vec<_>>().join(" | ").trim_end())
                .unwrap();
        }
    }
    match (&reply.error, reply.outcomes.last()) {
        (Some(error), _) => format!("ERROR {}: {}\n", error.code.as_str(), error.message),
        (None, Some(last)) if text.trim().is_empty() || last.columns.is_none() => {
            format!("{}{}\n", text.trim_start(), last.tag)
        }
        (None, _) => {
            text.lines().filter(|line| !line.is_empty()).map(|line| format!("{line}\n")).collect()
        }
    }
}

fn in_block(node: &TestNode, text: &str) -> Reply {
    let mut block = node.node.client().begin(None);
    let reply = node.wait(node.step(&mut block, text));
    if reply.error.is_none() {
        node.wait(block.commit()).unwrap();
    }
    reply
}

/// `\include` stands for the statements in one of the repository's files.
fn expand(statements: &str) -> String {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let lines = statements.lines().map(|line| match line.strip_prefix("\\include ") {
        Some(path) => std::fs::read_to_string(root.join(path)).unwrap().replace(":opening", "1000"),
        None => line.to_string(),
    });
    lines.collect::<Vec<_>>().join("\n")
}

fn tell(story: &str, node: TestNode, run: fn(&TestNode, &str) -> Reply) -> String {
    let cases = story.trim_end().split("\n\n").map(|case| {
        let statements = case.split_once("\n----").map_or(case, |(statements, _)| statements);
        format!("{statements}\n----\n{}", render(&run(&node, &expand(statements))))
    });
    cases.collect::<Vec<_>>().join("\n")
}

fn check(name: &str) {
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/engine/scripts/{name}.txt"));
    let mut story = std::fs::read_to_string(&path).unwrap();
    if std::env::var_os("REWRITE").is_some() {
        story = tell(&story, TestNode::start(16), TestNode::run);
        std::fs::write(&path, &story).unwrap();
    }
    let tellings = [
        tell(&story, TestNode::start(1), TestNode::run),
        tell(&story, TestNode::with_peers(16, 3), TestNode::run),
        tell(&story, TestNode::with_peers(16, 3), in_block),
    ];
    for (way, telling) in tellings.iter().enumerate() {
        for (expected, told) in story.split("\n\n").zip(telling.split("\n\n")) {
            assert!(
                expected == told,
                "{name}, told in way {way}, gave\n{told}\n\nand not\n{expected}"
            );
        }
    }
}

macro_rules! stories {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            check(stringify!($name));
        }
    )*};
}

stories!(compiled, deferring, indexes, joins, plans, ranges, kestrel, triggers);
