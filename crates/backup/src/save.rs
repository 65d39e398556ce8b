//! Taking a backup, in one transaction that holds no locks.
//!
//! `BEGIN READ ONLY DEFERRABLE` pins every table at one instant, while payments go on. Each table is
//! then read a partition at a time, so no node ever holds more than a partition's rows as a result.
//! The pinned views live only in the primaries' memory: a failover or a move ends the transaction,
//! and the backup starts again.

use std::path::Path;

use anyhow::{Context, Result, bail};
use futures_util::TryStreamExt;
use shardline_client::{Cluster, Connection, Failure};
use tokio_postgres::error::SqlState;

use crate::archive::{Draft, Manifest, Output, Table, database_dir};

/// A node that is full of rows still has a few times this much for its statements.
const PAGE_BYTES: u64 = 2 << 20;
/// About what a row takes in a result, beyond its text.
const ROW_OVERHEAD: u64 = 200;
const FIRST_PAGE_ROWS: u64 = 1024;
const TRIES: usize = 5;
const PAUSE: std::time::Duration = std::time::Duration::from_secs(1);

pub async fn save(cluster: &Cluster, dir: &Path, only: Option<String>) -> Result<Manifest> {
    let mut attempt = 0;
    loop {
        attempt += 1;
        let connection = cluster.connect(attempt - 1).await?;
        let saving = try_to_save(cluster, &connection, dir, Draft::create(dir)?, only.clone());
        let failure = match cluster.while_alive(connection.address(), saving).await {
            Ok(Ok(manifest)) => return Ok(manifest),
            Ok(Err(error)) => error.downcast::<tokio_postgres::Error>().map(Failure::from),
            Err(lost) => Ok(lost),
        };
        std::fs::remove_dir_all(dir)?;
        match failure {
            Ok(failure) if failure.is_final() || attempt == TRIES => bail!(failure),
            Ok(failure) => eprintln!("Starting again: {failure}"),
            Err(error) => return Err(error),
        }
        tokio::time::sleep(PAUSE).await;
    }
}

async fn try_to_save(
    cluster: &Cluster,
    connection: &Connection,
    dir: &Path,
    mut draft: Draft,
    only: Option<String>,
) -> Result<Manifest> {
    // It holds no locks, and may have to wait for a slow disk.
    connection.batch_execute("SET idle_in_transaction_session_timeout = 0").await?;
    connection.batch_execute("BEGIN READ ONLY DEFERRABLE").await?;
    let taken_at = connection.query_one("SELECT now()::text", &[]).await?.try_get(0)?;
    let mut manifest = Manifest::new(taken_at);
    if only.is_some() {
        let roles = "SELECT quote_ident(rolname) FROM pg_roles WHERE rolname NOT IN ('shardline', 'pg_monitor')";
        manifest.roles = connection.query(roles, &[]).await?.iter().map(|row| row.get(0)).collect();
    }
    manifest.only = only;
    let mut sources = Vec::new();
    let dump = "SELECT step, sql, partitions, columns FROM shardline_dump";
    for row in connection.query(dump, &[]).await? {
        let sql: String = row.try_get("sql")?;
        match row.try_get("step")? {
            "before" => manifest.before.push(sql),
            "database" => manifest.databases.push(sql),
            "after" => manifest.after.push(sql),
            "ask" => manifest.after.push(connection.query_one(&sql, &[]).await?.try_get(0)?),
            _ => {
                manifest.tables.push(Table { name: sql, ..Table::default() });
                let partitions: Option<i32> = row.try_get("partitions")?;
                sources.push((row.try_get::<_, String>("columns")?, partitions));
            }
        }
    }

    connection.batch_execute("SAVEPOINT readable").await?;
    let steps = sources.iter().map(|(_, count)| count.unwrap_or(1) as u64).sum();
    let progress = crate::progress("saving", steps);
    for (index, (table, (columns, partitions))) in
        manifest.tables.iter_mut().zip(sources).enumerate()
    {
        progress.set_message(table.name.clone());
        let mut output = draft.open_rows(index)?;
        let select = format!("SELECT {columns} FROM {}", table.name);
        let queries = (0..partitions.unwrap_or(1)).map(|partition| match partitions {
            Some(_) => format!("{select} TABLESAMPLE partition({partition})"),
            None => select.clone(),
        });
        for query in queries {
            if let Some(error) = read_in_pages(connection, &query, table, &mut output).await? {
                manifest.unread.push(crate::flaw(cluster.database(), &query, Failure::from(error)));
            }
            progress.inc(1);
        }
        draft.close(output)?;
    }
    // What was read is final only once the transaction has committed.
    connection.batch_execute("COMMIT").await?;
    // No transaction spans two databases, so each may be saved as of its own instant.
    for (index, name) in manifest.databases.iter().enumerate() {
        Box::pin(save(&cluster.with_database(name), &database_dir(dir, index), None)).await?;
    }
    draft.finish(&manifest).context("could not finish the backup")?;
    Ok(manifest)
}

/// Asks for all the rows at once, and if a node has no room for that, for a page at a time. A snapshot
/// gives them in the same order each time. Returns the error, if the rows themselves cause one.
async fn read_in_pages(
    connection: &Connection,
    query: &str,
    table: &mut Table,
    output: &mut Output,
) -> Result<Option<tokio_postgres::Error>> {
    let (first, mut limit) = (table.rows, None);
    loop {
        let (rows, bytes) = (table.rows, table.bytes);
        let page = limit.map(|limit| format!(" OFFSET {} LIMIT {limit}", rows - first));
        let statement = format!("COPY ({query}{}) TO STDOUT", page.unwrap_or_default());
        let read = async {
            let mut rows = std::pin::pin!(connection.copy_out(&statement).await?);
            while let Some(row) = rows.try_next().await? {
                output.write(&row)?;
                table.rows += 1;
                table.bytes += row.len() as u64;
            }
            anyhow::Ok(())
        };
        let Err(error) = read.await else {
            let (rows, bytes) = (table.rows - rows, table.bytes - bytes);
            if limit.is_none_or(|limit| rows < limit) {
                return Ok(None);
            }
            limit = Some((rows * PAGE_BYTES / (bytes + ROW_OVERHEAD * rows)).clamp(1, 2 * rows));
            continue;
        };
        let error = error.downcast::<tokio_postgres::Error>()?;
        let code = error.code().map_or("", SqlState::code);
        let is_too_big = code == "53200" || code == "54000";
        if !is_too_big && !code.starts_with("22") {
            return Err(error.into());
        }
        connection.batch_execute("ROLLBACK TO readable").await?;
        limit = match limit {
            None if is_too_big => Some(FIRST_PAGE_ROWS),
            Some(limit @ 2..) if is_too_big => Some(limit / 2),
            _ => return Ok(Some(error)),
        };
    }
}
