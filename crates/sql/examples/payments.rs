//! Times Kestrel's payments on one node without I/O: the gateway, the engine, locks and the log's
//! records, but no sockets, disk or backup. `cargo run --release -p shardline-sql --example payments`

#[path = "../tests/engine/node.rs"]
#[allow(dead_code)]
mod node;

use std::time::Instant;

use node::{TestNode, reply};
use shardline_value::Value;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RIDERS: i64 = 100_000;
const ROUNDS: i64 = 200_000;
/// As many as are in flight at once, so that they share the node's turns as they do under load.
const BATCH: i64 = 32;

fn main() {
    let node = TestNode::start(16);
    let setup = [
        include_str!("../../../examples/kestrel/schema.sql"),
        include_str!("../../../examples/kestrel/distribute.sql"),
        include_str!("../../../examples/kestrel/functions.sql"),
        "INSERT INTO fares VALUES (1, 1, 150)",
        &format!(
            "INSERT INTO wallets (rider_id, city, balance) SELECT n, 1, 1e9 FROM generate_series(0, {RIDERS}) n"
        ),
        "INSERT INTO accounts VALUES (0, 'agency', 0)",
    ];
    for text in setup {
        assert_eq!(node.run(text).error, None);
    }
    let statements = [
        "SELECT $1::bigint, $2::bigint",
        "SELECT balance, $2::bigint FROM wallets WHERE rider_id = $1",
        "SELECT tap($1, $2, 1, 1)",
        "SELECT top_up($1, $2, 5)",
        "SELECT pay($1, $2, 0, 5)",
        "SELECT transfer($1, $2, $1 + 1, 5)",
    ];
    let wanted = std::env::args().nth(1).unwrap_or_default();
    for (kind, text) in (0..).zip(statements).filter(|(_, text)| text.contains(&wanted)) {
        let each = time(&node, text, kind * ROUNDS);
        println!("{each:6.2} µs  {text}");
    }
    // The first differs from its like only in a literal. The second is new each time.
    for text in [
        "SELECT balance FROM wallets WHERE rider_id = #",
        "SELECT balance AS b# FROM wallets WHERE rider_id = #",
    ] {
        let start = Instant::now();
        (0..RIDERS).for_each(|rider| {
            assert_eq!(node.run(&text.replace('#', &rider.to_string())).error, None)
        });
        println!("{:6.2} µs  {text}", start.elapsed().as_secs_f64() * 1e6 / RIDERS as f64);
    }
    for text in [
        "SELECT sum(balance) FROM wallets",
        "SELECT rider_id FROM wallets ORDER BY balance LIMIT 5",
    ] {
        let start = Instant::now();
        assert_eq!(node.run(text).error, None);
        println!("{:6.1} ns a row  {text}", start.elapsed().as_nanos() as f64 / RIDERS as f64);
    }
}

/// Microseconds for each run of a statement that takes a rider and a request.
fn time(node: &TestNode, text: &str, first_request: i64) -> f64 {
    let query = &node.queries(text).unwrap()[0];
    let prepared = node
        .engine
        .prepare(&node.node.client().catalog(), &Default::default(), query, &[])
        .unwrap();
    let start = Instant::now();
    for batch in 0..ROUNDS / BATCH {
        let requests = (batch * BATCH..(batch + 1) * BATCH).map(|round| {
            let mut script = node.new_script();
            script.push_prepared(
                &prepared,
                vec![Value::Int(round * 7919 % RIDERS), Value::Int(first_request + round)],
            );
            node.submit(&script)
        });
        for request in requests.collect::<Vec<_>>() {
            assert_eq!(reply(node.wait(request)).error, None);
        }
    }
    start.elapsed().as_secs_f64() * 1e6 / ROUNDS as f64
}
