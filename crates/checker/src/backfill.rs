//! Indexes that are built beside the traffic, and then compared with their table.
//!
//! The table is too big to be indexed in one transaction. Clients keep inserting, moving and deleting
//! its rows, whose `serial` is unique by construction. So no build may fail on a duplicate.

use std::thread::sleep;
use std::time::Duration;

use crate::client;
use crate::history::Outcome;
use crate::wire::Connection;

const ROWS: i64 = 20_000;
const TAGS: &str = "ARRAY[serial % 7, serial % 11]";

pub const SCHEMA: [&str; 2] = [
    "CREATE TABLE crates (id bigint PRIMARY KEY, serial bigint NOT NULL, padding text)",
    "INSERT INTO crates SELECT n, n, repeat('x', 100) FROM generate_series(0, 19999) AS n",
];

pub(crate) fn churn_sql() -> String {
    let statement = |_| {
        let id = fastrand::i64(0..ROWS);
        match fastrand::u32(..4) {
            0 => format!("DELETE FROM crates WHERE id = {id}"),
            _ => format!(
                "INSERT INTO crates VALUES ({id}, {id}, repeat('x', 100)) \
                 ON CONFLICT (id) DO UPDATE SET serial = crates.serial + {ROWS}"
            ),
        }
    };
    Vec::from_iter((0..5).map(statement)).join("; ")
}

/// Answers with a digest of the rows by way of the index, and another by way of the table. They are
/// of one snapshot. The answer is empty if the query did not use the index.
pub(crate) fn build(connection: &mut Connection, number: i64) -> Result<String, Outcome> {
    let name = format!("crates_{number}");
    let others = "SELECT indexname FROM pg_indexes WHERE indexname ~ '^crates_[0-9]'";
    for other in client::message(connection, others)?.split_terminator(';') {
        client::message(connection, &format!("DROP INDEX IF EXISTS {other}"))?;
    }
    let (unique, how) =
        (["", "UNIQUE"][number as usize % 2], ["", "CONCURRENTLY"][number as usize / 2 % 2]);
    let is_inverted = number % 3 == 1;
    let definition = match is_inverted {
        true => format!("INDEX {how} {name} ON crates USING gin (({TAGS}))"),
        false => format!("{unique} INDEX {how} {name} ON crates (serial)"),
    };
    client::message(connection, &format!("CREATE {definition}"))?;
    sleep(Duration::from_millis(fastrand::u64(..300)));
    let digest = |order: &str| {
        format!(
            "SELECT count(*), sum(id), sum(serial) FROM \
             (SELECT id, serial FROM crates WHERE {order} >= 0 ORDER BY {order} LIMIT 1000000) AS found"
        )
    };
    let tagged = |tags: &str| {
        format!("SELECT count(*), sum(id), sum(serial) FROM crates WHERE ({tags}) && '{{1, 2}}'")
    };
    let (by_index, by_table) = match is_inverted {
        true => (tagged(TAGS), tagged(&format!("{TAGS} || {TAGS}"))),
        false => (digest("serial"), digest("id")),
    };
    client::transact(connection, true, |open| {
        open.query("SET TRANSACTION READ ONLY")?;
        let is_used = open.query(&format!("EXPLAIN {by_index}"))?.concat().concat().contains(&name);
        let digests = open.query(&format!("{by_index}; {by_table}"))?.concat().join(";");
        Ok(if is_used { digests } else { String::new() })
    })
}
