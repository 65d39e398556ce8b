//! Creating a workload's tables and filling them, with many `COPY`s at once.
//!
//! A row depends only on its number, so any connection of any copy of the benchmark can make any
//! batch, and can make it again after a fault. A `COPY` is one transaction, which prepares in every
//! partition that it touches, so each batch is given the rows of as few partitions as possible.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use indexmap::IndexMap;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use rand::{SeedableRng, rngs::SmallRng};
use shardline_client::{Cluster, RetryingConnection};
use tokio::task::JoinSet;

use crate::Part;
use crate::expression::{Constants, Expression, Scope, split_word};
use crate::placement::partition_of;
use crate::workload::Workload;

/// Just few enough to be committed as one record.
const BATCH_ROWS: usize = 4_000;
const SMALL_TABLE_ROWS: i64 = 20_000;

/// A table's first rows, numbered `:n` from 1.
pub struct Table {
    pub copy: String,
    pub rows: i64,
    /// A line of `COPY` text: each value with the text before it, and then the rest of the line.
    values: Vec<(String, Expression)>,
    line_end: String,
    /// The distribution column, if it is a number.
    key: Option<Expression>,
}

impl Table {
    /// Each column is text in which `{expression}` stands for its value.
    pub fn new(
        name: &str,
        rows: i64,
        columns: &IndexMap<String, String>,
        constants: &Constants,
        distribute: &[String],
    ) -> Result<Self> {
        let scope = Scope::new(constants, &["n"]);
        let key = distribution_column(name, distribute).and_then(|column| {
            let template = columns.get(column)?.strip_prefix('{')?.strip_suffix('}')?;
            Expression::parse(template, &scope).ok()
        });
        let (names, templates): (Vec<_>, Vec<_>) = columns.clone().into_iter().unzip();
        let line = templates.join("\t") + "\n";
        let mut values = Vec::new();
        let mut rest = line.as_str();
        while let Some((text, after)) = rest.split_once('{') {
            let (expression, after) = after.split_once('}').context("a \"{\" is not closed")?;
            values.push((text.to_owned(), Expression::parse(expression, &scope)?));
            rest = after;
        }
        let copy = format!("COPY {name} ({}) FROM STDIN", names.join(", "));
        Ok(Self { copy, rows, values, line_end: rest.to_owned(), key })
    }

    pub fn is_small(&self) -> bool {
        self.rows <= SMALL_TABLE_ROWS
    }

    /// The numbers of one part's rows, in batches. Consecutive batches go to different partitions,
    /// so that loaders keep all the nodes busy, and each partition gets its rows in order.
    pub fn batches(&self, partitions: Option<usize>, part: Part) -> Result<Vec<Vec<i64>>> {
        let mut rng = SmallRng::seed_from_u64(0);
        let mut groups = BTreeMap::<usize, Vec<i64>>::new();
        for n in 1..=self.rows {
            let (group, lot) = match self.key.as_ref().zip(partitions) {
                Some((key, partitions)) => {
                    let key = key.evaluate(&[n], &mut rng)?;
                    (partition_of(key, partitions), partition_of(key, lots(partitions, part)))
                }
                None => (n as usize / BATCH_ROWS, n as usize / BATCH_ROWS),
            };
            if lot % part.count == part.index {
                groups.entry(group).or_default().push(n);
            }
        }
        let pieces = groups.values().flat_map(|rows| rows.chunks(BATCH_ROWS).enumerate());
        let mut pieces: Vec<_> = pieces.collect();
        pieces.sort_by_key(|&(rank, _)| rank);
        let mut batches = Vec::<Vec<i64>>::new();
        for (_, piece) in pieces {
            match batches.last_mut().filter(|last| last.len() + piece.len() <= BATCH_ROWS) {
                Some(last) => last.extend(piece),
                None => batches.push(piece.to_vec()),
            }
        }
        Ok(batches)
    }

    pub fn text(&self, numbers: impl IntoIterator<Item = i64>) -> Result<Bytes> {
        let mut text = String::new();
        for n in numbers {
            let mut rng = SmallRng::seed_from_u64(n as u64);
            for (before, value) in &self.values {
                write!(text, "{before}{}", value.evaluate(&[n], &mut rng)?)?;
            }
            text.push_str(&self.line_end);
        }
        Ok(text.into())
    }
}

/// Into how many lots rows are hashed, to be dealt out to the parts. A large cluster's partitions
/// each fall in one lot. The parts must agree on it, so it stays the same when the partitions double.
fn lots(partitions: usize, part: Part) -> usize {
    let odd = partitions >> partitions.trailing_zeros();
    odd * (4 * part.count).div_ceil(odd).next_power_of_two()
}

/// Finds it in a statement like `SELECT create_distributed_table('table', 'column')`.
fn distribution_column<'a>(table: &str, distribute: &'a [String]) -> Option<&'a str> {
    distribute.iter().find_map(|statement| {
        let mut quoted = statement.split('\'').skip(1).step_by(2);
        quoted.next().filter(|&name| name == table).and(quoted.next())
    })
}

/// As it will be when the present splits are over. None if the server is PostgreSQL.
async fn partition_count(cluster: &Cluster) -> Result<Option<usize>> {
    let mut server = RetryingConnection::connect(cluster, 0).await?;
    if !server.query("SELECT version()").await?.concat().concat().contains("Shardline") {
        return Ok(None);
    }
    let count = server.query("SELECT max(modulus) FROM shardline_partitions").await?;
    Ok(Some(count.concat().concat().parse()?))
}

/// How to create a workload's tables.
#[derive(Debug, clap::Args)]
pub struct Creation {
    /// The server is PostgreSQL: skip distribute.sql
    #[arg(long)]
    plain_postgres: bool,
    /// First drop the workload's tables and functions, with all their data
    #[arg(long)]
    reset: bool,
}

/// Creates the tables and functions, and fills the small tables.
pub async fn create(cluster: &Cluster, workload: &Workload, creation: &Creation) -> Result<()> {
    let mut server = RetryingConnection::connect(cluster, 0).await?;
    if creation.reset {
        let statements = workload.schema.iter().chain(&workload.functions).chain(&workload.setup);
        for statement in statements.rev() {
            let Some(rest) = statement.strip_prefix("CREATE ") else { continue };
            let (kind, rest) = split_word(rest);
            if matches!(kind, "TYPE" | "TABLE" | "FUNCTION" | "PROCEDURE" | "PUBLICATION") {
                let name = split_word(rest.trim_start()).0;
                server.query(&format!("DROP {kind} IF EXISTS {name}")).await?;
            }
        }
    }
    let distribute = workload.distribute.iter().filter(|_| !creation.plain_postgres);
    for statement in workload.schema.iter().chain(distribute).chain(&workload.functions) {
        server.query(statement).await.context(
            "could not create the workload (if it is there already, use --skip-load or --reset)",
        )?;
    }
    // A small table may be a reference table, whose load would wait for and abort all the others.
    for table in workload.tables.iter().filter(|table| table.is_small()) {
        server.copy_in(&table.copy, table.text(1..=table.rows)?).await?;
    }
    Ok(())
}

/// Loads this copy's part of the other tables.
pub async fn fill(cluster: &Cluster, workload: &Arc<Workload>, part: Part) -> Result<()> {
    let (began, partitions) = (Instant::now(), partition_count(cluster).await?);
    let mut batches = Vec::new();
    for (index, table) in workload.tables.iter().enumerate().filter(|(_, table)| !table.is_small())
    {
        batches.extend(table.batches(partitions, part)?.into_iter().map(|rows| (index, rows)));
    }
    let batches = Arc::new(batches);
    let rows = batches.iter().map(|(_, rows)| rows.len() as u64).sum();
    let style = ProgressStyle::with_template("loading {wide_bar} {human_pos} rows, {eta} left")?;
    let progress = ProgressBar::new(rows).with_style(style);

    let next = Arc::new(AtomicUsize::new(0));
    let loader_count = (4 * cluster.node_count() / part.count).clamp(4, 64).min(batches.len());
    let mut loaders = JoinSet::new();
    for loader in 0..loader_count {
        let mut server =
            RetryingConnection::connect(cluster, part.index * loader_count + loader).await?;
        let (workload, batches) = (workload.clone(), batches.clone());
        let (next, progress) = (next.clone(), progress.clone());
        loaders.spawn(async move {
            while let Some((table, rows)) = batches.get(next.fetch_add(1, Ordering::Relaxed)) {
                let table = &workload.tables[*table];
                server.copy_in(&table.copy, table.text(rows.iter().copied())?).await?;
                progress.inc(rows.len() as u64);
            }
            anyhow::Ok(())
        });
    }
    while let Some(finished) = loaders.join_next().await {
        finished??;
    }
    progress.finish_and_clear();
    let seconds = began.elapsed().as_secs_f64();
    let rate = HumanCount((rows as f64 / seconds) as u64);
    eprintln!("loaded {} rows in {seconds:.1} s ({rate} a second)", HumanCount(rows));
    Ok(())
}

/// Runs `seed.sql`, and makes the variant's changes.
pub async fn set_up(cluster: &Cluster, workload: &Workload) -> Result<()> {
    let mut server = RetryingConnection::connect(cluster, 0).await?;
    for statement in &workload.setup {
        server.query(statement).await.context("could not set up the workload")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_load_each_row_once_in_batches_of_one_partition() {
        let columns = IndexMap::from([("id".to_owned(), "{-:n}".to_owned())]);
        let distribute = ["SELECT create_distributed_table('t', 'id')".to_owned()];
        let table = Table::new("t", 50_000, &columns, &Constants::new(), &distribute).unwrap();
        for partitions in [None, Some(7)] {
            let part = |index| table.batches(partitions, Part { index, count: 3 }).unwrap();
            let batches: Vec<_> = (0..3).flat_map(part).collect();
            let mut rows = batches.concat();
            rows.sort_unstable();
            assert!(rows.into_iter().eq(1..=50_000));
            let partition = |n: i64| partitions.map(|count| partition_of(-n, count));
            assert!(batches.iter().all(|b| b.iter().all(|&n| partition(n) == partition(b[0]))));
        }
    }

    #[test]
    fn parts_that_start_before_and_after_splits_load_each_row_once() {
        let columns = IndexMap::from([("id".to_owned(), "{:n}".to_owned())]);
        let distribute = ["SELECT create_distributed_table('t', 'id')".to_owned()];
        let table = Table::new("t", 5000, &columns, &Constants::new(), &distribute).unwrap();
        let part =
            |index: usize| table.batches(Some(6 << index), Part { index, count: 5 }).unwrap();
        let mut rows = Vec::from_iter((0..5usize).flat_map(part).flatten());
        rows.sort_unstable();
        assert!(rows.into_iter().eq(1..=5000));
    }
}
