//! Loading a checked backup into an empty cluster, with many `COPY`s at once.
//!
//! It is many transactions, since one would have to hold every row's lock. So the cluster is not
//! fit for use until it ends, and it ends by counting the rows of every table.
//! Each of them commits exactly once, though its reply may be lost.

use std::cell::{Cell, RefCell};
use std::io::BufRead;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use shardline_client::{Cluster, Failure, RetryingConnection};
use shardline_planner::catalog::scratch_namespace;

use crate::archive::{Archive, Table};
use crate::strays::Strays;
use crate::{FIRST_DATABASE, flaw};

pub const BATCH_BYTES: usize = 512 << 10;
/// How many of a table's rows may be refused one by one, before whole batches are given up.
const MOST_REFUSALS: usize = 100;
/// A role's check may run for this long, and for ten times as long as all the rows took to load.
const LEAST_PATIENCE: Duration = Duration::from_secs(10);

/// A table in which each transaction of a restore leaves its number, so that none commits twice.
pub struct Steps {
    pub namespace: String,
    count: Cell<u64>,
}

impl Steps {
    pub async fn create(server: &mut RetryingConnection) -> Result<Steps> {
        let namespace = scratch_namespace(std::time::UNIX_EPOCH.elapsed()?.as_nanos());
        let create = format!(
            "CREATE SCHEMA IF NOT EXISTS {namespace};
             CREATE TABLE IF NOT EXISTS {namespace}.steps (number bigint PRIMARY KEY)"
        );
        server.query(&create).await?;
        Ok(Steps { namespace, count: Cell::new(0) })
    }

    pub fn next_marker(&self) -> String {
        self.count.update(|count| count + 1);
        format!("INSERT INTO {}.steps VALUES ({})", self.namespace, self.count.get())
    }

    pub fn removal(&self) -> String {
        format!("DROP SCHEMA IF EXISTS {} CASCADE", self.namespace)
    }
}

/// Returns what the cluster has refused.
pub async fn restore(cluster: &Cluster, archive: &Archive) -> Result<Vec<String>> {
    let is_whole = archive.manifest.is_of_cluster();
    let cluster =
        &cluster.with_database(if is_whole { FIRST_DATABASE } else { cluster.database() });
    check_empty(cluster, is_whole).await?;
    let mut flaws = Vec::new();
    restore_database(cluster, archive, &mut flaws).await?;
    Ok(flaws)
}

/// A new cluster has nothing that a dump would create, but perhaps a role for the operator.
pub async fn check_empty(cluster: &Cluster, is_whole: bool) -> Result<()> {
    let mut server = RetryingConnection::connect(cluster, 0).await?;
    let dump = server.query("SELECT step, sql FROM shardline_dump").await?;
    let steps =
        |step: &'static str| dump.iter().filter(move |row| row[0] == step).map(|row| &*row[1]);
    let (tables, database) = (Vec::from_iter(steps("rows")).join(", "), cluster.database());
    ensure!(
        tables.is_empty(),
        "the cluster already has tables ({tables} in {database}), so nothing was changed"
    );
    let is_shared =
        |sql: &str| sql.starts_with("CREATE ROLE ") || sql.starts_with("CREATE DATABASE ");
    let own_role =
        server.query("SELECT 'CREATE ROLE ' || quote_ident(current_user) || ' '").await?;
    let is_in_the_way = |sql: &&str| {
        sql.starts_with("CREATE ")
            && !sql.starts_with(&own_role[0][0])
            && (is_whole || !is_shared(sql))
    };
    if let Some(sql) = steps("before").find(is_in_the_way) {
        bail!("{}", flaw(database, sql, "the cluster is not empty, so nothing was changed"));
    }
    for other in steps("database").filter(|_| is_whole) {
        Box::pin(check_empty(&cluster.with_database(other), is_whole)).await?;
    }
    Ok(())
}

async fn restore_database(
    cluster: &Cluster,
    archive: &Archive,
    flaws: &mut Vec<String>,
) -> Result<()> {
    let mut server = RetryingConnection::connect(cluster, 0).await?;
    let steps = Steps::create(&mut server).await?;
    // The backup may have the role that restores it. That is altered last, with its password.
    // One that the backup gives fewer rights still clashes, or its code would run with more.
    let own_role = "SELECT 'CREATE ROLE ' || quote_ident(current_user) || ' SUPERUSER LOGIN'";
    let own_role = server.query(own_role).await?.concat().concat();
    let (own, schema): (Vec<_>, Vec<_>) = archive
        .manifest
        .before
        .iter()
        .map(String::as_str)
        .partition(|it| it.starts_with(&own_role));
    let own_role = own.concat().replacen("CREATE", "ALTER", 1);
    // It is one transaction, so a clash of names changes nothing either.
    let schema = schema.join("\n;");
    if let Err(error) = server.commit_once(&steps.next_marker(), &schema, None).await {
        _ = server.query(&steps.removal()).await;
        return Err(error.context("could not create the schema"));
    }
    let filled = fill(cluster, archive, &mut server, &steps, &own_role, flaws).await;
    filled.context("the restore stopped part of the way; begin again with an empty cluster")
}

/// What the cluster refuses for good does not stop the rest, which may be other roles'.
fn forgive(result: Result<()>, note: impl FnOnce(&Failure)) -> Result<()> {
    match result.as_ref().err().and_then(|error| error.downcast_ref::<Failure>()) {
        Some(failure) if failure.is_final() => note(failure),
        _ => return result,
    }
    Ok(())
}

async fn fill(
    cluster: &Cluster,
    archive: &Archive,
    server: &mut RetryingConnection,
    steps: &Steps,
    own_role: &str,
    flaws: &mut Vec<String>,
) -> Result<()> {
    let (manifest, database) = (&archive.manifest, cluster.database());
    for (name, other) in manifest.databases.iter().zip(&archive.others) {
        let restored = Box::pin(restore_database(&cluster.with_database(name), other, flaws)).await;
        restored.with_context(|| format!("could not restore the database {name}"))?;
    }
    let progress = crate::progress("restoring", manifest.bytes());
    let loader_count = (2 * cluster.node_count()).clamp(8, 64);
    let connecting = (0..loader_count).map(|node| RetryingConnection::connect(cluster, node));
    let mut loaders = try_join_all(connecting).await?;

    let tables = || manifest.tables.iter().enumerate().filter(|(_, table)| !table.is_left_out);
    let began = Instant::now();
    for (index, table) in tables() {
        progress.set_message(table.name.clone());
        let statement = table.copy_statement();
        let (file, refusals) = (RefCell::new(archive.rows(index)?), RefCell::new(Vec::new()));
        let strays = Strays::new(steps, index, table);
        let next = || next_batch(&mut *file.borrow_mut());
        let load = async |loader: &mut RetryingConnection| {
            while let Some(batch) = next()? {
                let unfit = load_batch(loader, steps, &statement, &batch, &refusals).await?;
                forgive(strays.add(loader, &unfit).await, |failure| {
                    refusals.borrow_mut().push(failure.to_string())
                })?;
                progress.inc(batch.len() as u64);
            }
            anyhow::Ok(())
        };
        try_join_all(loaders.iter_mut().map(load)).await?;
        flaws.extend(refusals.take().first().map(|failure| flaw(database, &statement, failure)));
        flaws.extend(strays.keep(server).await?.map(|it| flaw(database, &table.name, it)));
    }
    let patience = (LEAST_PATIENCE + 10 * began.elapsed()).as_millis().min(i32::MAX as u128);

    for (_, Table { name, rows, .. }) in tables() {
        let count = server.query(&format!("SELECT count(*) FROM {name}")).await?.concat().concat();
        if count != rows.to_string() {
            flaws.push(flaw(
                database,
                name,
                format!("it has {count} rows, but the backup has {rows}"),
            ));
        }
    }
    let (after, password) =
        manifest.after.split_at(manifest.after.len() - usize::from(manifest.is_of_cluster()));
    for statement in after {
        // These run a role's code, which need not end. What they leave undone is named below.
        let is_optional = crate::is_attempt(statement) && statement.ends_with("OTHERS THEN END'");
        let limit = if is_optional { patience } else { 0 };
        let marker = format!("{}; SET LOCAL statement_timeout = {limit}", steps.next_marker());
        forgive(server.commit_once(&marker, statement, None).await, |failure| {
            flaws.extend((!is_optional).then(|| flaw(database, statement, failure)))
        })?;
    }
    let invalid =
        "SELECT conname, coalesce(nullif(conrelid, 0)::regclass::text, contypid::regtype::text)
        FROM pg_constraint WHERE NOT convalidated";
    for row in server.query(invalid).await? {
        let row = Vec::from_iter(row.iter().map(|name| name.trim_start_matches("public.")));
        eprintln!("The constraint {} is NOT VALID: old rows may break it.", row.join(" on "));
    }
    let empty = "SELECT schemaname, matviewname FROM pg_matviews WHERE NOT ispopulated";
    for row in server.query(empty).await? {
        eprintln!("The materialized view {} is not populated.", row.join("."));
    }
    let strays = "SELECT oid::regclass FROM pg_class WHERE relname ~ '^shardline_strays_[0-9]+$'";
    for row in server.query(strays).await? {
        eprintln!("The partition {} has rows that, with their new OIDs, fit no other.", row[0]);
    }
    // This may be sent twice. If the old password then fails, the first try has committed.
    match server.query(&format!("{}; {own_role}; {}", steps.removal(), password.concat())).await {
        Err(error) if !error.to_string().ends_with("(SQLSTATE 28P01)") => Err(error),
        _ => Ok(()),
    }
}

/// A row that the cluster refuses does not take the rest of its batch with it. Returns the lines
/// that fit no partition.
async fn load_batch<'a>(
    loader: &mut RetryingConnection,
    steps: &Steps,
    statement: &str,
    batch: &'a [u8],
    refusals: &RefCell<Vec<String>>,
) -> Result<Vec<&'a [u8]>> {
    let lines = Vec::from_iter(batch.split_inclusive(|&byte| byte == b'\n'));
    let (mut parts, mut unfit) = (vec![&lines[..]], Vec::new());
    while let Some(part) = parts.pop() {
        let rows = Some(part.concat().into());
        forgive(loader.commit_once(&steps.next_marker(), statement, rows).await, |failure| {
            let has_strays = Strays::are_cause_of(failure);
            if part.len() > 1 && (has_strays || refusals.borrow().len() < MOST_REFUSALS) {
                parts.extend(part.chunks(part.len().div_ceil(2)));
            } else if has_strays {
                unfit.extend(part);
            } else {
                refusals.borrow_mut().push(failure.to_string());
            }
        })?;
    }
    Ok(unfit)
}

/// Whole lines. `COPY` text escapes the line breaks inside values.
pub fn next_batch(file: &mut impl BufRead) -> Result<Option<Vec<u8>>> {
    let mut batch = Vec::new();
    while batch.len() < BATCH_BYTES && file.read_until(b'\n', &mut batch)? > 0 {}
    Ok(Some(batch).filter(|batch| !batch.is_empty()))
}
