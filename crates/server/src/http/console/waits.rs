//! The rows that transactions have long been waiting for, and who holds them.

use std::rc::Rc;
use std::time::Duration;

use serde::Serialize;
use shardline_transaction::Blocked;

use crate::node::Shard;

/// Any shorter is the usual wait for another's commit.
pub const LONG_WAIT: Duration = Duration::from_millis(250);
const MOST_SURVEYED: usize = 500;
const QUEUES_SHOWN: usize = 4;

#[derive(Serialize)]
pub struct Queue {
    table: String,
    key: String,
    waiters: usize,
    longest_ms: u64,
    /// The one that has waited longest.
    waiter: Party,
    holder: Option<Party>,
}

#[derive(Serialize)]
struct Party {
    pid: Option<u32>,
    statement: Option<String>,
}

pub async fn survey(shard: Rc<Shard>) -> Vec<Queue> {
    let waits = shard.frontend.sessions.survey_waits(MOST_SURVEYED).await;
    let catalog = shard.node().client().catalog();
    let party = |attempt: &str| Party {
        pid: waits.pid_of(attempt),
        statement: waits.statement_of(attempt),
    };
    let mut rest = Vec::from_iter(&waits.all);
    let next_queue = || {
        let is_long = |it: &&&Blocked| Duration::from_micros(it.wait.waited_micros) >= LONG_WAIT;
        let Blocked { wait: first, blockers, .. } = *rest.first().filter(is_long)?;
        let row = shard.engine.describe_key(&catalog, first.space, &first.key);
        let (table, key) = row.unwrap_or_else(|| ("the catalog".into(), String::new()));
        Some(Queue {
            table,
            key,
            waiters: rest
                .extract_if(.., |it| (it.wait.space, &it.wait.key) == (first.space, &first.key))
                .count(),
            longest_ms: first.waited_micros / 1000,
            waiter: party(&first.attempt),
            holder: blockers.first().map(|it| party(&it.attempt)),
        })
    };
    std::iter::from_fn(next_queue).take(QUEUES_SHOWN).collect()
}
