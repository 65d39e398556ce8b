//! Taking a backup, of each database in one snapshot that holds no locks.
//!
//! `BEGIN READ ONLY DEFERRABLE` pins every table at one instant, while payments go on. Several sessions
//! [share](crate::snapshot) that, and [read the rows](crate::tables). The pins are only in memory, on both
//! replicas. So the backup starts again if a partition loses both, or if a node has no room to keep them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use anyhow::{Context, Result, bail};
use shardline_client::{Cluster, Connection, Failure};
use shardline_keys::Keyring;
use shardline_value::quote_identifier;

use crate::archive::{Draft, Manifest, Table, database_dir};
use crate::snapshot::{BEGIN, Snapshot, as_failure};
use crate::statement::split_at_database;
use crate::{FIRST_DATABASE, PAUSE, TRIES, tables};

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
        let first = (attempt - 1, connection);
        let saving = try_to_save(cluster, first, (dir, keys), draft, only.clone(), is_strict);
        let failure = match saving.await {
            Ok(manifest) => return Ok(manifest),
            Err(error) if error.is::<Gone>() => {
                // Only once, since some role may make and drop databases all the time.
                may_start_again = false;
                Ok(Failure::Transient(error.to_string()))
            }
            Err(error) => as_failure(error),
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

/// A database as of its snapshot, but for its rows.
struct Described {
    manifest: Manifest,
    /// How many each table has. None for a reference table.
    partitions: Vec<Option<i32>>,
    roles: BTreeSet<String>,
    /// The databases' names, by OID.
    listed: BTreeMap<i64, String>,
}

async fn describe(
    cluster: &Cluster,
    connection: &Connection,
    only: Option<String>,
) -> Result<Described> {
    connection.batch_execute(BEGIN).await?;
    let taken_at = connection.query_one("SELECT now()::text", &[]).await?.try_get(0)?;
    let mut manifest = Manifest::new(taken_at);
    let roles = BTreeSet::from_iter(role_names(connection).await?);
    if cluster.database() != FIRST_DATABASE {
        manifest.roles = Vec::from_iter(roles.clone());
    }
    manifest.only = only;
    let listed = databases(connection).await?;
    let own = "SELECT oid::int8 FROM pg_database WHERE datname = current_database()";
    manifest.source = connection.query_opt(own, &[]).await?.map(|row| row.get(0));
    let mut partitions = Vec::new();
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
                partitions.push(row.try_get::<_, Option<i32>>("partitions")?);
            }
        }
    }
    Ok(Described { manifest, partitions, roles, listed })
}

/// Asks one node after another, so that a late failure does not waste the rows that have been saved.
async fn ask<T>(cluster: &Cluster, request: impl AsyncFn(&Connection) -> Result<T>) -> Result<T> {
    let mut node = 0;
    loop {
        let connection = cluster.connect(node).await?;
        let failure = match cluster.while_alive(connection.address(), request(&connection)).await {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(error)) => as_failure(error)?,
            Err(lost) => lost,
        };
        node += 1;
        if failure.is_final() || node == TRIES {
            bail!(failure);
        }
        tokio::time::sleep(PAUSE).await;
    }
}

async fn try_to_save(
    cluster: &Cluster,
    (node, connection): (usize, Connection),
    (dir, keys): Destination<'_>,
    mut draft: Draft,
    only: Option<String>,
    is_strict: bool,
) -> Result<Manifest> {
    let described = describe(cluster, &connection, only);
    let Described { mut manifest, partitions, mut roles, listed } =
        cluster.while_alive(connection.address(), described).await??;
    let snapshot = Snapshot::new(cluster, node);
    let first = snapshot.first_session(connection).await?;
    manifest.unread =
        tables::save(cluster, first, &mut draft, (&mut manifest.tables, partitions)).await?;

    // No transaction spans two databases, so each may be saved as of its own instant.
    let mut turns = VecDeque::from_iter(manifest.databases.drain(..).map(|name| (name, true)));
    while let Some((name, is_first_turn)) = turns.pop_front() {
        let id = listed.iter().find(|it| *it.1 == name).map(|it| *it.0);
        let dir = database_dir(dir, manifest.databases.len());
        let Some(mut saved) = save_other(cluster, (&dir, keys), id, &name, is_strict).await? else {
            let now = ask(cluster, databases).await?;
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
            let roles = describe_successor(cluster, &mut manifest, &name, saved.source).await?;
            saved.roles.extend(roles);
        }
        draft.add_database(&mut manifest, name)?;
        manifest.count_other(&saved);
        // A role that is newer than the first instant may own something at this one.
        for role in saved.roles.into_iter().filter(|role| roles.insert(role.clone())) {
            eprintln!("The role {role} is newer than the backup, which has only its name.");
            // After the settings, and before anything that may name it.
            let at = manifest.before.iter().take_while(|it| it.starts_with("SET LOCAL ")).count();
            manifest.before.insert(at, format!("CREATE ROLE {role}"));
        }
    }
    if let Some(name) = &manifest.only {
        match about_database(&cluster.with_database(FIRST_DATABASE), manifest.source).await {
            Ok((_, about)) => {
                manifest.about = about.into_iter().flatten().map(|it| (it.head, it.tail)).collect()
            }
            Err(error) => manifest.unread.push(format!(
                "The owner, privileges and settings of the database {name} could not be read: {error}"
            )),
        }
    }
    draft.finish(&manifest).context("could not finish the backup")?;
    Ok(manifest)
}

/// Saves a listed database. If it has gone from its name, a strict try fails, and any other follows
/// it, or the one that has replaced it. `None` if it has been dropped, or cannot be caught.
async fn save_other(
    cluster: &Cluster,
    (dir, keys): Destination<'_>,
    mut id: Option<i64>,
    listed_as: &str,
    is_strict: bool,
) -> Result<Option<Manifest>> {
    let mut name = listed_as.to_owned();
    for _ in 0..TRIES {
        let saved = Box::pin(save(&cluster.with_database(&name), (dir, keys), None)).await;
        let all = ask(cluster, databases).await?;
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

/// A statement of the first database's dump, as what stands around `DATABASE name`.
struct About {
    is_before: bool,
    head: String,
    tail: String,
}

/// The roles as they are now, and a database's owner, privileges and settings unless it has been dropped.
async fn about_database(
    first: &Cluster,
    id: Option<i64>,
) -> Result<(Vec<String>, Option<Vec<About>>)> {
    let read = async |connection: &Connection| {
        connection.batch_execute(BEGIN).await?;
        let roles = role_names(connection).await?;
        let name = "SELECT quote_ident(datname) FROM pg_database WHERE oid::int8 = $1::int8";
        let name = connection.query_opt(name, &[&id]).await?;
        let dump = "SELECT step, sql FROM shardline_dump
            WHERE step IN ('before', 'after') AND sql LIKE '% DATABASE %'";
        let dump = connection.query(dump, &[]).await?;
        connection.batch_execute("COMMIT").await?;
        Ok((roles, name, dump))
    };
    let (roles, name, dump) = ask(first, read).await?;
    let Some(name) = name else { return Ok((roles, None)) };
    let about = dump.iter().filter_map(|row| {
        let (head, tail) = split_at_database(row.get(1), name.get(0))?;
        Some(About {
            is_before: row.get::<_, &str>(0) == "before",
            head: head.into(),
            tail: tail.into(),
        })
    });
    Ok((roles, Some(about.collect())))
}

/// Gives a database that has replaced a listed one its own owner, privileges and settings. One that
/// has been dropped in its turn is left to the superuser. Returns the roles that these may name.
async fn describe_successor(
    cluster: &Cluster,
    manifest: &mut Manifest,
    listed_as: &str,
    id: Option<i64>,
) -> Result<Vec<String>> {
    let (roles, about) = about_database(cluster, id).await?;
    let (Manifest { before, after, .. }, listed) = (manifest, &*quote_identifier(listed_as));
    before.retain(|sql| split_at_database(sql, listed).is_none());
    after.retain(|sql| split_at_database(sql, listed).is_none());
    if about.is_none() {
        before.push(format!("REVOKE ALL ON DATABASE {listed} FROM PUBLIC"));
    }
    for About { is_before, head, tail } in about.into_iter().flatten() {
        let sql = format!("{head} DATABASE {listed} {tail}");
        match is_before {
            true => before.push(sql),
            false => after.insert(after.len() - 1, sql),
        }
    }
    Ok(roles)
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
