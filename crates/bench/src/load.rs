//! Creating a workload's tables and filling them, with many `COPY`s at once.
//!
//! A row depends only on its number, so any connection of any copy of the benchmark can make any
//! batch, and can make it again after a fault.

use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use indexmap::IndexMap;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use rand::{SeedableRng, rngs::SmallRng};
use shardline_client::{Cluster, Patient};
use tokio::task::JoinSet;

use crate::Part;
use crate::expression::{Constants, Expression, Scope, split_word};
use crate::workload::Workload;

const BATCH_ROWS: i64 = 20_000;

/// A table's first rows, numbered `:n` from 1.
pub struct Table {
    copy: String,
    rows: i64,
    /// A line of `COPY` text: each value with the text before it, and then the rest of the line.
    values: Vec<(String, Expression)>,
    line_end: String,
}

impl Table {
    /// Each column is text in which `{expression}` stands for its value.
    pub fn new(
        name: &str,
        rows: i64,
        columns: &IndexMap<String, String>,
        constants: &Constants,
    ) -> Result<Self> {
        let scope = Scope::new(constants, &["n"]);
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
        Ok(Self { copy, rows, values, line_end: rest.to_owned() })
    }

    fn is_small(&self) -> bool {
        self.rows <= BATCH_ROWS
    }

    fn text(&self, batch: &Batch) -> Result<Bytes> {
        let mut rng = SmallRng::seed_from_u64(batch.first as u64);
        let mut text = String::new();
        for n in batch.first..batch.first + batch.rows {
            for (before, value) in &self.values {
                write!(text, "{before}{}", value.evaluate(&[n], &mut rng)?)?;
            }
            text.push_str(&self.line_end);
        }
        Ok(text.into())
    }
}

struct Batch {
    table: usize,
    first: i64,
    rows: i64,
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
    let mut server = Patient::connect(cluster, 0).await?;
    if creation.reset {
        for statement in workload.schema.iter().chain(&workload.functions).rev() {
            let Some(rest) = statement.strip_prefix("CREATE ") else { continue };
            if let (kind @ ("TABLE" | "FUNCTION" | "PROCEDURE"), rest) = split_word(rest) {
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
    for (index, table) in workload.tables.iter().enumerate().filter(|(_, table)| table.is_small()) {
        let batch = Batch { table: index, first: 1, rows: table.rows };
        server.copy_in(&table.copy, table.text(&batch)?).await?;
    }
    Ok(())
}

/// Loads this copy's part of the other tables.
pub async fn fill(cluster: &Cluster, workload: &Arc<Workload>, part: Part) -> Result<()> {
    let batches = workload.tables.iter().enumerate().filter(|(_, table)| !table.is_small());
    let batches = batches.flat_map(|(table, Table { rows, .. })| {
        let firsts = (1..=*rows).step_by(BATCH_ROWS as usize);
        firsts.map(move |first| Batch { table, first, rows: BATCH_ROWS.min(rows + 1 - first) })
    });
    let batches: Arc<[Batch]> = batches.skip(part.index).step_by(part.count).collect();
    let rows = batches.iter().map(|batch| batch.rows as u64).sum();
    let style = ProgressStyle::with_template("loading {wide_bar} {human_pos} rows, {eta} left")?;
    let progress = ProgressBar::new(rows).with_style(style);

    let began = Instant::now();
    let next = Arc::new(AtomicUsize::new(0));
    // Each batch reaches every node, so many parts need few loaders each.
    let fewest = (64 / part.count).clamp(1, 4);
    let loader_count = (2 * cluster.node_count() / part.count).clamp(fewest, 32).min(batches.len());
    let mut loaders = JoinSet::new();
    for loader in 0..loader_count {
        let mut server = Patient::connect(cluster, part.index * loader_count + loader).await?;
        let (workload, batches) = (workload.clone(), batches.clone());
        let (next, progress) = (next.clone(), progress.clone());
        loaders.spawn(async move {
            while let Some(batch) = batches.get(next.fetch_add(1, Ordering::Relaxed)) {
                let table = &workload.tables[batch.table];
                server.copy_in(&table.copy, table.text(batch)?).await?;
                progress.inc(batch.rows as u64);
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
