//! A consumer of the change feed, which keeps hanging up and going back to what it has acknowledged.
//!
//! The tables are read whole before the load and after it, each time in a transaction that also
//! writes a **milestone**. Between the two, the feed must turn the first contents into the second.

use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shardline_client::feed::{self, Consumer, Event, ServerError, Tuple};
use tokio::time::{Instant, timeout_at};

use crate::client;
use crate::history::{Act, History, Outcome};
use crate::wire::Connection;

pub const MILESTONES: &str = "milestones";
const HEIRS_MILESTONE: i64 = -1;
const HEIRS_PATIENCE: Duration = Duration::from_secs(30);
/// Those of them that the load has are published.
const TABLES: &str = "lists counters purses payments notices jars jar_entries ledger_accounts \
    ledger_entries ledger_lines parents children pets leaves bound_leaves crews berths tallies \
    passes stubs lapsed deliveries drafts figures jobs batches held_accounts";

pub(crate) const BATCHES: [&str; 2] = [
    "CREATE TABLE batches (id bigint PRIMARY KEY, n bigint NOT NULL)",
    "INSERT INTO batches SELECT generate_series(1, 13000), 0",
];

/// One timestamp has LSNs for 4,094 rows, and two have them for 12,286.
pub(crate) fn batch_sql() -> String {
    let rows = if fastrand::bool() { 4094 } else { 12_286 } + fastrand::i64(0..4);
    format!("UPDATE batches SET n = n + 1 WHERE id <= {rows}")
}

/// Its other columns are empty, and so many that no statement has the memory to read them all.
const WIDE: (&str, &str) = ("deliveries", "id, n");

/// The rows of each table, with commas between the columns.
pub type Contents = BTreeMap<String, Vec<String>>;

/// A table, an old row and a new one. A `TRUNCATE` has neither.
pub type Change = (String, Option<String>, Option<String>);

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Commit {
    pub end: u64,
    pub changes: Vec<Change>,
    /// Those of its rows. A `TRUNCATE` is left out, since its tables share one.
    pub lsns: Vec<u64>,
}

/// What one connection got. It is the answer to a visit, as JSON.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Visit {
    pub from: u64,
    pub commits: Vec<Commit>,
    /// The SQLSTATE that ended it, if any.
    pub error: Option<String>,
}

#[derive(Default)]
pub(crate) struct Subscriber {
    tables: Mutex<Vec<String>>,
    /// What follows the name in `CREATE PUBLICATION`.
    definition: OnceLock<String>,
    /// It tells the publication that it reads from the earlier ones.
    suffix: Mutex<String>,
    /// The position that it has acknowledged, and the last milestone that it has received.
    progress: Mutex<(u64, i64)>,
}

impl Subscriber {
    pub fn set_up(
        &self,
        connection: &mut Connection,
        address: &str,
        ticketless: bool,
    ) -> Result<()> {
        connection.query(&format!("CREATE TABLE {MILESTONES} (id bigint PRIMARY KEY)"))?;
        let mut tables = Vec::from_iter(TABLES.split_whitespace().map(String::from));
        tables.retain(|table| connection.query(&format!("SELECT FROM {table} LIMIT 0")).is_ok());
        for table in tables.iter().filter(|&table| table != WIDE.0) {
            connection.query(&format!("ALTER TABLE {table} REPLICA IDENTITY FULL"))?;
        }
        let names = tables.join(", ").replace(WIDE.0, &format!("{} ({})", WIDE.0, WIDE.1));
        let options = if ticketless { "WITH (real_time_order = false)" } else { "" };
        let definition =
            self.definition.get_or_init(|| format!("FOR TABLE {MILESTONES}, {names} {options}"));
        connection.query(&format!("CREATE PUBLICATION checked {definition}"))?;
        *self.tables.lock().unwrap() = tables;
        block_on(async {
            let mut consumer = connect(address).await?;
            consumer.query("CREATE_REPLICATION_SLOT checked LOGICAL pgoutput").await.map(drop)
        })
    }

    /// Answers with the [`Contents`], as JSON.
    pub fn milestone(&self, connection: &mut Connection, id: i64) -> Result<String, Outcome> {
        let tables = self.tables.lock().unwrap().clone();
        let columns = |table| if table == WIDE.0 { WIDE.1 } else { "*" };
        let reads: String = tables
            .iter()
            .map(|table| format!("SELECT {} FROM {table}; ", columns(table)))
            .collect();
        let sql = format!("{reads} INSERT INTO {MILESTONES} VALUES ({id})");
        let answers = connection.query(&sql).map_err(client::at_commit)?;
        let contents: Contents = tables.into_iter().zip(answers).collect();
        Ok(serde_json::to_string(&contents).expect("rows are plain data"))
    }

    pub fn last_milestone(&self) -> i64 {
        self.progress.lock().unwrap().1
    }

    /// Its backlog is then from before its publication was made, and must arrive all the same.
    pub fn switch(&self, connection: &mut Connection) {
        // A slot that has never been read has no publication to switch from.
        if self.progress.lock().unwrap().0 == 0 {
            return;
        }
        let (suffix, definition) =
            (fastrand::u64(..), self.definition.get().expect("it is set up"));
        if connection.query(&format!("CREATE PUBLICATION checked{suffix} {definition}")).is_ok() {
            *self.suffix.lock().unwrap() = suffix.to_string();
        }
    }

    /// Reads the feed through one node for a few seconds.
    pub fn visit(&self, address: &str) -> String {
        let mut visit = Visit { from: self.progress.lock().unwrap().0, ..Visit::default() };
        let deadline = Instant::now() + Duration::from_millis(fastrand::u64(200..8000));
        let ended = block_on(async { timeout_at(deadline, self.read(address, &mut visit)).await });
        if let Ok(Err(error)) = ended {
            visit.error = error.downcast_ref::<ServerError>().map(|error| error.code.clone());
        }
        serde_json::to_string(&visit).expect("a visit is plain data")
    }

    async fn read(&self, address: &str, visit: &mut Visit) -> Result<()> {
        let mut consumer = connect(address).await?;
        let publication = format!("checked{}", self.suffix.lock().unwrap());
        consumer.start("checked", &publication, visit.from).await?;
        loop {
            let (position, odds) = match consumer.next().await? {
                Event::Keepalive(position) => (position, 3),
                Event::Transaction(feed::Transaction { end, changes, .. }) => {
                    let rows = changes.iter().filter(|it| it.old.is_some() || it.new.is_some());
                    let lsns = rows.map(|it| it.lsn).collect();
                    let changes = Vec::from_iter(changes.into_iter().map(change));
                    if let Some(id) = milestone_in(&changes) {
                        self.progress.lock().unwrap().1 = id;
                    }
                    visit.commits.push(Commit { end, changes, lsns });
                    (end, 100)
                }
            };
            if position > self.progress.lock().unwrap().0 && fastrand::u32(..odds) == 0 {
                self.progress.lock().unwrap().0 = position;
                consumer.acknowledge(position).await?;
            }
        }
    }
}

/// Commits a milestone in a promoted cluster, while its original still runs.
pub(crate) fn mark_heir(connection: &mut Connection) -> Result<()> {
    connection.query(&format!("INSERT INTO {MILESTONES} VALUES ({HEIRS_MILESTONE})"))?;
    Ok(())
}

/// The consumer moves over with the last position that the original gave it, and must be sent that milestone.
pub(crate) fn check_heir(address: &str, history: &History) -> Result<()> {
    let visits = history.asides.iter().filter(|aside| matches!(aside.act, Act::Consume));
    let visits = visits.filter_map(|aside| serde_json::from_str::<Visit>(&aside.answer).ok());
    let Some(position) = visits.flat_map(|it| it.commits).map(|it| it.end).max() else {
        return Ok(());
    };
    let read = async {
        let mut consumer = connect(address).await?;
        consumer.start("checked", "checked", position).await?;
        loop {
            if let Event::Transaction(it) = consumer.next().await?
                && milestone_in(&Vec::from_iter(it.changes.into_iter().map(change)))
                    == Some(HEIRS_MILESTONE)
            {
                return Ok(());
            }
        }
    };
    let ended = block_on(async { timeout_at(Instant::now() + HEIRS_PATIENCE, read).await });
    ended.context("the original's position has skipped a commit")?
}

pub fn milestone_in(changes: &[Change]) -> Option<i64> {
    changes.iter().find(|(table, ..)| table == MILESTONES)?.2.as_ref()?.parse().ok()
}

fn change(feed::Change { relation, old, new, .. }: feed::Change) -> Change {
    let text = |tuple: Tuple| {
        Vec::from_iter(tuple.into_iter().map(|value| value.unwrap_or("NULL".into()))).join(",")
    };
    (relation.name.clone(), old.map(text), new.map(text))
}

async fn connect(address: &str) -> Result<Consumer> {
    Consumer::connect_with(address, "shardline", "shardline", crate::socket::tls_config()?).await
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.expect("a runtime needs only a few file descriptors").block_on(future)
}
