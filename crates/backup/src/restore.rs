//! Loading a checked backup into an empty cluster, with many `COPY`s at once.
//!
//! It is many transactions, since one would have to hold every row's lock. So the cluster is not
//! fit for use until it ends, and it ends by counting the rows of every table.

use std::cell::RefCell;
use std::io::BufRead;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use shardline_client::{Cluster, RetryingConnection};

use crate::archive::{Archive, Table};

const BATCH_BYTES: usize = 512 << 10;

pub async fn restore(cluster: &Cluster, archive: &Archive) -> Result<()> {
    let mut server = RetryingConnection::connect(cluster, 0).await?;
    let existing = server.query("SELECT sql FROM shardline_dump WHERE step = 'rows'").await?;
    ensure!(
        existing.is_empty(),
        "the cluster already has tables ({}), so nothing was changed",
        existing.concat().join(", ")
    );
    // One message is one transaction, so a clash of names changes nothing either.
    server
        .query(&archive.manifest.before.join("\n;"))
        .await
        .context("could not create the schema")?;
    let filled = fill(cluster, archive, &mut server).await;
    filled.context("the restore stopped part of the way; begin again with an empty cluster")
}

async fn fill(cluster: &Cluster, archive: &Archive, server: &mut RetryingConnection) -> Result<()> {
    let manifest = &archive.manifest;
    for (name, other) in manifest.databases.iter().zip(&archive.others) {
        let restored = Box::pin(restore(&cluster.with_database(name), other)).await;
        restored.with_context(|| format!("could not restore the database {name}"))?;
    }
    let progress = crate::progress("restoring", manifest.bytes());
    let loader_count = (2 * cluster.node_count()).clamp(8, 64);
    let connecting = (0..loader_count).map(|node| RetryingConnection::connect(cluster, node));
    let mut loaders = try_join_all(connecting).await?;

    for (index, Table { name, .. }) in manifest.tables.iter().enumerate() {
        progress.set_message(name.clone());
        let statement = format!("COPY {name} FROM STDIN");
        let file = RefCell::new(archive.rows(index)?);
        let next = || next_batch(&mut *file.borrow_mut());
        let load = async |loader: &mut RetryingConnection| {
            while let Some(batch) = next()? {
                let bytes = batch.len() as u64;
                loader.copy_in(&statement, batch.into()).await?;
                progress.inc(bytes);
            }
            anyhow::Ok(())
        };
        try_join_all(loaders.iter_mut().map(load)).await?;
    }

    for Table { name, rows, .. } in &manifest.tables {
        let count = server.query(&format!("SELECT count(*) FROM {name}")).await?.concat().concat();
        ensure!(count == rows.to_string(), "{name} has {count} rows, but the backup has {rows}");
    }
    for statement in &manifest.after {
        server.query(statement).await?;
    }
    let invalid =
        "SELECT conname, coalesce(nullif(conrelid, 0)::regclass::text, contypid::regtype::text)
        FROM pg_constraint WHERE NOT convalidated";
    for row in server.query(invalid).await? {
        eprintln!("The constraint {} is NOT VALID: old rows may break it.", row.join(" on "));
    }
    let empty = "SELECT schemaname, matviewname FROM pg_matviews WHERE NOT ispopulated";
    for row in server.query(empty).await? {
        eprintln!("The materialized view {} is not populated.", row.join("."));
    }
    Ok(())
}

/// Whole lines. `COPY` text escapes the line breaks inside values.
fn next_batch(file: &mut impl BufRead) -> Result<Option<Vec<u8>>> {
    let mut batch = Vec::new();
    while batch.len() < BATCH_BYTES && file.read_until(b'\n', &mut batch)? > 0 {}
    Ok(Some(batch).filter(|batch| !batch.is_empty()))
}
