//! Taking a backup, in one transaction that holds no locks.
//!
//! `BEGIN READ ONLY DEFERRABLE` pins every table at one instant, while payments go on. Each table is
//! then read a partition at a time, so no node ever holds more than a partition's rows as a result.
//! The pinned views live only in the primaries' memory: a failover or a move ends the transaction,
//! and the backup starts again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use anyhow::{Context, Result, bail};
use futures_util::TryStreamExt;
use shardline_client::{Cluster, Connection, Failure};
use shardline_keys::Keyring;
use tokio_postgres::error::SqlState;

use crate::archive::{Draft, Manifest, Output, Table, database_dir};

/// A node that is full of rows still has a few times this much for its statements.
const PAGE_BYTES: u64 = 2 << 20;
/// About what a row takes in a result, beyond its text.
const ROW_OVERHEAD: u64 = 200;
const FIRST_PAGE_ROWS: u64 = 1024;
const KEY: &str = "shardline_key.first";
/// Under this alias a table also has the hidden columns that its dump lists.
const ALIAS: &str = "shardline_stored";
const TRIES: usize = 5;
const PAUSE: std::time::Duration = std::time::Duration::from_secs(1);

/// A database that the backup lists, and that went before its turn came.
#[derive(Debug)]
struct Gone(String);

impl std::fmt::Display for Gone {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the database {} has been dropped or renamed", self.0)
    }
}

/// A new directory, and the keys that encrypt its files.
type Destination<'a> = (&'a Path, Option<&'a Keyring>);

pub async fn save(
    cluster: &Cluster,
    (dir, keys): Destination<'_>,
    only: Option<String>,
) -> Result<Manifest> {
    let (mut attempt, mut may_start_again) = (0, true);
    loop {
        attempt += 1;
        let connection = cluster.connect(attempt - 1).await?;
        let (draft, is_strict) = (Draft::create(dir, keys)?, may_start_again && attempt < TRIES);
        let saving = try_to_save(cluster, &connection, (dir, keys), draft, only.clone(), is_strict);
        let failure = match cluster.while_alive(connection.address(), saving).await {
            Ok(Ok(manifest)) => return Ok(manifest),
            Ok(Err(error)) if error.is::<Gone>() => {
                // Only once, since some role may make and drop databases all the time.
                may_start_again = false;
                Ok(Failure::Transient(error.to_string()))
            }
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
    (dir, keys): Destination<'_>,
    mut draft: Draft,
    only: Option<String>,
    is_strict: bool,
) -> Result<Manifest> {
    // It holds no locks, and may have to wait for a slow disk.
    connection.batch_execute("SET idle_in_transaction_session_timeout = 0").await?;
    connection.batch_execute("BEGIN READ ONLY DEFERRABLE").await?;
    let taken_at = connection.query_one("SELECT now()::text", &[]).await?.try_get(0)?;
    let mut manifest = Manifest::new(taken_at);
    let mut roles = BTreeSet::from_iter(role_names(connection).await?);
    if cluster.database() != crate::FIRST_DATABASE {
        manifest.roles = Vec::from_iter(roles.clone());
    }
    manifest.only = only;
    let listed = databases(connection).await?;
    let own = "SELECT oid::int8 FROM pg_database WHERE datname = current_database()";
    manifest.source = connection.query_opt(own, &[]).await?.map(|row| row.get(0));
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
                let columns = row.try_get("columns")?;
                manifest.tables.push(Table { name: sql, columns, ..Table::default() });
                sources.push(row.try_get::<_, Option<i32>>("partitions")?);
            }
        }
    }

    connection.batch_execute("SAVEPOINT readable").await?;
    let steps = sources.iter().map(|count| count.unwrap_or(1) as u64).sum();
    let progress = crate::progress("saving", steps);
    for (index, (table, partitions)) in manifest.tables.iter_mut().zip(sources).enumerate() {
        progress.set_message(table.name.clone());
        let mut output = draft.open_rows(index)?;
        for partition in 0..partitions.unwrap_or(1) {
            let mut reader =
                Reader { connection, table, output: &mut output, page_rows: FIRST_PAGE_ROWS };
            if let Some(error) = reader.read(partitions.map(|_| partition)).await? {
                manifest.unread.push(crate::flaw(
                    cluster.database(),
                    &table.name,
                    Failure::from(error),
                ));
            }
            progress.inc(1);
        }
        draft.close(output)?;
    }
    // What was read is final only once the transaction has committed.
    connection.batch_execute("COMMIT").await?;
    // No transaction spans two databases, so each may be saved as of its own instant.
    let mut turns = VecDeque::from_iter(manifest.databases.drain(..).map(|name| (name, true)));
    while let Some((name, is_first_turn)) = turns.pop_front() {
        let id = listed.iter().find(|it| *it.1 == name).map(|it| *it.0);
        let dir = database_dir(dir, manifest.databases.len());
        let Some(mut saved) =
            save_other(cluster, connection, (&dir, keys), id, &name, is_strict).await?
        else {
            let now = databases(connection).await?;
            match id.is_some_and(|id| now.contains_key(&id)) {
                true => manifest.unread.push(format!("The database {name} kept being renamed.")),
                // It may be made again while the others are saved.
                false if is_first_turn && turns.iter().any(|it| it.1) => {
                    turns.push_back((name, false));
                    continue;
                }
                false => eprintln!("The database {name} has been dropped, and is left out."),
            }
            // Earlier statements name it, and the last must stay the superuser's.
            let drop = format!("DROP DATABASE \"{}\"", name.replace('"', "\"\""));
            manifest.after.insert(manifest.after.len() - 1, drop);
            continue;
        };
        if saved.source != id {
            let roles = describe_successor(connection, &mut manifest, &name, saved.source).await?;
            saved.roles.extend(roles);
        }
        manifest.databases.push(name);
        manifest.count_other(&saved);
        // A role that is newer than the first instant may own something at this one.
        for role in saved.roles.into_iter().filter(|role| roles.insert(role.clone())) {
            eprintln!("The role {role} is newer than the backup, which has only its name.");
            // After the settings, and before anything that may name it.
            let at = manifest.before.iter().take_while(|it| it.starts_with("SET LOCAL ")).count();
            manifest.before.insert(at, format!("CREATE ROLE {role}"));
        }
    }
    draft.finish(&manifest).context("could not finish the backup")?;
    Ok(manifest)
}

/// Saves a listed database. If it has gone from its name, a strict try fails, and any other follows
/// it, or the one that has replaced it. `None` if it has been dropped, or cannot be caught.
async fn save_other(
    cluster: &Cluster,
    connection: &Connection,
    (dir, keys): Destination<'_>,
    mut id: Option<i64>,
    listed_as: &str,
    is_strict: bool,
) -> Result<Option<Manifest>> {
    let mut name = listed_as.to_owned();
    for _ in 0..TRIES {
        let saved = Box::pin(save(&cluster.with_database(&name), (dir, keys), None)).await;
        let all = databases(connection).await?;
        let now = id.and_then(|id| all.get(&id));
        // Another database may have had the name, if only for a moment. That will do as a successor.
        let is_settled = match now {
            Some(now) => *now == name && saved.as_ref().ok().is_none_or(|it| it.source == id),
            None => saved.as_ref().is_ok_and(|it| it.source == id || name == listed_as),
        };
        if is_settled {
            if saved.is_ok() && name != listed_as {
                eprintln!(
                    "The database {listed_as} is now {name}, but keeps its name in the backup."
                );
            }
            return saved.map(Some);
        } else if is_strict {
            bail!(Gone(name));
        } else if dir.exists() {
            std::fs::remove_dir_all(dir)?;
        }
        if now.is_none() {
            id = all.iter().find(|it| it.1 == listed_as).map(|it| *it.0);
        }
        let Some(now) = id.and_then(|id| all.get(&id)) else { break };
        name = now.clone();
    }
    Ok(None)
}

/// Gives a database that has replaced a listed one its own owner, privileges and settings. One that
/// has been dropped in its turn is left to the superuser. Returns the roles that these may name.
async fn describe_successor(
    connection: &Connection,
    manifest: &mut Manifest,
    listed_as: &str,
    id: Option<i64>,
) -> Result<Vec<String>> {
    connection.batch_execute("BEGIN READ ONLY DEFERRABLE").await?;
    let roles = role_names(connection).await?;
    let names = "SELECT quote_ident($1::text),
        (SELECT quote_ident(datname) FROM pg_database WHERE oid::int8 = $2::int8)";
    let names = connection.query_one(names, &[&listed_as, &id]).await?;
    let (listed, now): (&str, Option<&str>) = (names.try_get(0)?, names.try_get(1)?);
    let dump = "SELECT step, sql FROM shardline_dump WHERE step IN ('before', 'after')";
    let dump = connection.query(dump, &[]).await?;
    connection.batch_execute("COMMIT").await?;

    let Manifest { before, after, .. } = manifest;
    before.retain(|sql| split_at_database(sql, listed).is_none());
    after.retain(|sql| split_at_database(sql, listed).is_none());
    if now.is_none() {
        before.push(format!("REVOKE ALL ON DATABASE {listed} FROM PUBLIC"));
    }
    for row in &dump {
        let Some((head, tail)) = now.and_then(|now| split_at_database(row.get(1), now)) else {
            continue;
        };
        let sql = format!("{head} DATABASE {listed} {tail}");
        match row.get(0) {
            "before" => before.push(sql),
            _ => after.insert(after.len() - 1, sql),
        }
    }
    Ok(roles)
}

/// What stands around `DATABASE name`, in a statement of a dump that says something about that one.
fn split_at_database<'a>(sql: &'a str, quoted: &str) -> Option<(&'a str, &'a str)> {
    let (head, tail) = sql.split_once(&format!(" DATABASE {quoted} "))?;
    // Otherwise the words are within some role's name, text or code.
    let words = Vec::from_iter(head.split(' '));
    let is_keyword = |word: &&str| word.bytes().all(|it| it.is_ascii_uppercase());
    let is_about =
        matches!(words[..], ["ALTER"] | ["COMMENT", "ON"] | ["GRANT" | "REVOKE", _, "ON"]);
    (is_about && words.iter().all(is_keyword)).then_some((head, tail))
}

/// Quoted for SQL, and without those that every cluster has.
async fn role_names(connection: &Connection) -> Result<Vec<String>> {
    let roles = "SELECT quote_ident(rolname) FROM pg_roles WHERE rolname !~ '^(shardline$|pg_)'";
    Ok(connection.query(roles, &[]).await?.iter().map(|row| row.get(0)).collect())
}

/// Their names, by OID.
async fn databases(connection: &Connection) -> Result<BTreeMap<i64, String>> {
    let rows = connection.query("SELECT oid::int8, datname::text FROM pg_database", &[]).await?;
    Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
}

/// Copies rows into a table's file. Its methods give back an error that the rows themselves have caused.
struct Reader<'a> {
    connection: &'a Connection,
    table: &'a mut Table,
    output: &'a mut Output,
    page_rows: u64,
}

type Outcome = Result<Option<tokio_postgres::Error>>;

fn is_too_big(error: &tokio_postgres::Error) -> bool {
    [Some(&SqlState::OUT_OF_MEMORY), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED)]
        .contains(&error.code())
}

impl Reader<'_> {
    /// Asks for all of a partition's rows at once, and if a node has no room for that, by ranges of keys.
    async fn read(&mut self, partition: Option<i32>) -> Outcome {
        let (name, first) = (format!("{} {ALIAS}", self.table.name), self.table.rows);
        let columns = self.table.columns.clone();
        let sample =
            partition.map(|it| format!(" TABLESAMPLE partition({it})")).unwrap_or_default();
        let whole = format!("SELECT {columns} FROM {name}{sample}");
        match self.copy(&whole).await? {
            Some(error) if is_too_big(&error) => {}
            outcome => return Ok(outcome),
        }
        let Some(partition) = partition.filter(|_| self.table.rows == first) else {
            return self.copy_in_pages(&whole, first).await;
        };
        let source = format!("FROM {name} TABLESAMPLE keyed_partition({partition}) WHERE {KEY}");
        let mut low = "IS NOT NULL".to_owned();
        loop {
            let next = format!(
                "SELECT quote_literal(first) FROM (SELECT {KEY} {source} {low} ORDER BY 1 OFFSET {} LIMIT 1) k",
                self.page_rows / 2
            );
            let high: Option<String> =
                self.connection.query_opt(&next, &[]).await?.map(|row| row.get(0));
            let rest =
                high.as_ref().map(|high| format!(" AND {KEY} <= {high}")).unwrap_or_default();
            let range = format!("SELECT {columns} {source} {low}{rest}");
            match (self.copy_in_pages(&range, self.table.rows).await?, high) {
                (Some(error), _) => return Ok(Some(error)),
                (None, Some(high)) => low = format!("> {high}"),
                (None, None) => break,
            }
        }
        self.copy_in_pages(&format!("SELECT {columns} {source} IS NULL"), self.table.rows).await
    }

    /// A snapshot gives rows in the same order each time. `first` is the file's count before these.
    async fn copy_in_pages(&mut self, query: &str, first: u64) -> Outcome {
        loop {
            let (rows, bytes, limit) = (self.table.rows, self.table.bytes, self.page_rows);
            match self.copy(&format!("{query} OFFSET {} LIMIT {limit}", rows - first)).await? {
                Some(error) if is_too_big(&error) && limit > 1 => self.page_rows /= 2,
                Some(error) => return Ok(Some(error)),
                None => {
                    let (rows, bytes) = (self.table.rows - rows, self.table.bytes - bytes);
                    let fitting = (rows * PAGE_BYTES).checked_div(bytes + ROW_OVERHEAD * rows);
                    self.page_rows = fitting.map_or(limit, |it| it.clamp(1, 2 * limit));
                    if rows < limit {
                        return Ok(None);
                    }
                }
            }
        }
    }

    async fn copy(&mut self, query: &str) -> Outcome {
        let statement = format!("COPY ({query}) TO STDOUT");
        let read = async {
            let mut rows = std::pin::pin!(self.connection.copy_out(&statement).await?);
            while let Some(row) = rows.try_next().await? {
                self.output.write(&row)?;
                self.table.rows += 1;
                self.table.bytes += row.len() as u64;
            }
            anyhow::Ok(())
        };
        let Err(error) = read.await else { return Ok(None) };
        let error = error.downcast::<tokio_postgres::Error>()?;
        if !is_too_big(&error) && !error.code().is_some_and(|it| it.code().starts_with("22")) {
            return Err(error.into());
        }
        self.connection.batch_execute("ROLLBACK TO readable").await?;
        Ok(Some(error))
    }
}
