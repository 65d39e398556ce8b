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

use crate::archive::{Draft, Manifest, Table, database_dir};

const TRIES: usize = 5;
const PAUSE: std::time::Duration = std::time::Duration::from_secs(1);

pub async fn save(cluster: &Cluster, dir: &Path) -> Result<Manifest> {
    let mut attempt = 0;
    loop {
        attempt += 1;
        let connection = cluster.connect(attempt - 1).await?;
        let saving = try_to_save(cluster, &connection, dir, Draft::create(dir)?);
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
) -> Result<Manifest> {
    connection.batch_execute("BEGIN READ ONLY DEFERRABLE").await?;
    let taken_at = connection.query_one("SELECT now()::text", &[]).await?.try_get(0)?;
    let mut manifest = Manifest::new(taken_at);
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

    let steps = sources.iter().map(|(_, count)| count.unwrap_or(1) as u64).sum();
    let progress = crate::progress("saving", steps);
    for (index, (table, (columns, partitions))) in
        manifest.tables.iter_mut().zip(sources).enumerate()
    {
        progress.set_message(table.name.clone());
        let mut output = draft.open_rows(index)?;
        let select = format!("SELECT {columns} FROM {}", table.name);
        let statements = (0..partitions.unwrap_or(1)).map(|partition| match partitions {
            Some(_) => format!("COPY ({select} TABLESAMPLE partition({partition})) TO STDOUT"),
            None => format!("COPY ({select}) TO STDOUT"),
        });
        for statement in statements {
            let mut rows = std::pin::pin!(connection.copy_out(&statement).await?);
            while let Some(row) = rows.try_next().await? {
                output.write(&row)?;
                table.rows += 1;
                table.bytes += row.len() as u64;
            }
            progress.inc(1);
        }
        draft.close(output)?;
    }
    // What was read is final only once the transaction has committed.
    connection.batch_execute("COMMIT").await?;
    // No transaction spans two databases, so each may be saved as of its own instant.
    for (index, name) in manifest.databases.iter().enumerate() {
        Box::pin(save(&cluster.with_database(name), &database_dir(dir, index))).await?;
    }
    draft.finish(&manifest).context("could not finish the backup")?;
    Ok(manifest)
}
