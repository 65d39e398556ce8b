//! Loading a checked backup into an empty cluster.
//!
//! It is many transactions, since one would have to hold every row's lock. So the cluster is not
//! fit for use until it ends, and it ends by counting the rows of every table.
//! Each of them commits exactly once, though its reply may be lost.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use shardline_client::{Cluster, Failure, RetryingConnection};
use shardline_planner::catalog::scratch_namespace;
use shardline_value::quote_identifier;

use crate::archive::{Archive, Manifest, Table};
use crate::guards::{Closed, Families};
use crate::order::is_refresh;
use crate::statement::items;
use crate::{FIRST_DATABASE, flaw, loading, validation};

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
    if !is_whole {
        check_grantees(cluster, &archive.manifest).await?;
    }
    let mut flaws = Vec::new();
    restore_database(cluster, archive, !is_whole, &mut flaws).await?;
    Ok(flaws)
}

/// One database comes without its roles, and its privileges would fail only after all its rows.
async fn check_grantees(cluster: &Cluster, manifest: &Manifest) -> Result<()> {
    let roles = "SELECT quote_ident(rolname) FROM pg_roles UNION ALL SELECT 'PUBLIC'";
    let roles = RetryingConnection::connect(cluster, 0).await?.query(roles).await?.concat();
    let on_relations = manifest.ending.grants.iter().flat_map(|it| &it.roles).map(String::as_str);
    let on_database = manifest.about.iter().filter_map(|(_, tail)| {
        ["OWNER TO ", "TO ", "FROM "].into_iter().find_map(|words| tail.strip_prefix(words))
    });
    let grantees = BTreeSet::from_iter(on_relations.chain(on_database.flat_map(items)));
    let missing = grantees.into_iter().filter(|it| roles.iter().all(|role| role != it));
    let missing = Vec::from_iter(missing).join(", ");
    ensure!(missing.is_empty(), "the cluster lacks the role(s) {missing}, so nothing was changed");
    Ok(())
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
    let own_role = format!("CREATE ROLE {} ", quote_identifier(cluster.user()));
    let is_in_the_way = |sql: &&str| {
        sql.starts_with("CREATE ") && !sql.starts_with(&own_role) && (is_whole || !is_shared(sql))
            // They would add to the privileges of all that is restored.
            || sql.starts_with("ALTER DEFAULT PRIVILEGES ")
    };
    if let Some(sql) = steps("before").find(is_in_the_way) {
        bail!("{}", flaw(database, sql, "the cluster is not empty, so nothing was changed"));
    }
    for other in steps("database").filter(|_| is_whole) {
        Box::pin(check_empty(&cluster.with_database(other), is_whole)).await?;
    }
    Ok(())
}

/// If it `is_alone`, no other database's statements give it its owner, privileges and settings.
async fn restore_database(
    cluster: &Cluster,
    archive: &Archive,
    is_alone: bool,
    flaws: &mut Vec<String>,
) -> Result<()> {
    let mut server = RetryingConnection::connect(cluster, 0).await?;
    let steps = Steps::create(&mut server).await?;
    // The backup may have the role that restores it. That is altered last, with its password.
    // One that the backup gives fewer rights still clashes, or its code would run with more.
    let own_role = format!("CREATE ROLE {} SUPERUSER LOGIN", quote_identifier(cluster.user()));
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
    let mut restoring = Restoring { cluster, archive, server, steps, flaws };
    let filled = restoring.fill(is_alone, &own_role).await;
    filled.context("the restore stopped part of the way; begin again with an empty cluster")
}

/// What the cluster refuses for good does not stop the rest, which may be other roles'.
pub fn forgive(result: Result<()>, note: impl FnOnce(Failure)) -> Result<()> {
    match result.map_err(anyhow::Error::downcast::<Failure>) {
        Ok(()) => {}
        Err(Ok(failure)) if failure.is_final() => note(failure),
        Err(error) => return Err(error.map_or_else(|it| it, Into::into)),
    }
    Ok(())
}

/// A database that has its schema.
struct Restoring<'a> {
    cluster: &'a Cluster,
    archive: &'a Archive,
    server: RetryingConnection,
    steps: Steps,
    flaws: &'a mut Vec<String>,
}

impl Restoring<'_> {
    async fn fill(&mut self, is_alone: bool, own_role: &str) -> Result<()> {
        let (cluster, archive) = (self.cluster, self.archive);
        let (manifest, ending) = (&archive.manifest, &archive.manifest.ending);
        for (name, other) in manifest.databases.iter().zip(&archive.others) {
            let cluster = cluster.with_database(name);
            let restored = Box::pin(restore_database(&cluster, other, false, self.flaws)).await;
            restored.with_context(|| format!("could not restore the database {name}"))?;
        }
        let began = Instant::now();
        loading::load_all(cluster, archive, &self.steps, self.flaws).await?;
        let limit_ms = (LEAST_PATIENCE + 10 * began.elapsed()).as_millis().min(i32::MAX as u128);
        self.count_rows().await?;

        let mut failed = Vec::from_iter(manifest.left_out.iter().map(String::as_str));
        for statement in &manifest.after {
            if !self.run(statement).await? {
                failed.push(statement);
            }
        }
        let families = Families::read(&mut self.server).await?;
        let closed = Closed::new(&failed, &families);
        closed.report(cluster.database(), &ending.grants);
        self.run_together(&closed.allowed(&ending.grants)).await?;

        let (constraints, zone) = ((&ending.validations[..], &families), manifest.time_zone());
        validation::validate_all(cluster, constraints, (limit_ms, zone), self.flaws).await?;
        for statement in &ending.rest {
            if is_refresh(statement) {
                // What this leaves undone is named below.
                let limit = format!("SET LOCAL statement_timeout = {limit_ms}");
                let marker = format!("{}; {limit}", self.steps.next_marker());
                forgive(self.server.commit_once(&marker, statement, None).await, drop)?;
            } else {
                self.run(statement).await?;
            }
        }
        for (head, tail) in manifest.about.iter().filter(|_| is_alone) {
            self.run(&format!("{head} DATABASE {} {tail}", quote_identifier(cluster.database())))
                .await?;
        }
        self.report_differences().await?;

        // This may be sent twice. If the old password then fails, the first try has committed.
        let password = ending.password.as_deref().unwrap_or_default();
        match self.server.query(&format!("{}; {own_role}; {password}", self.steps.removal())).await
        {
            Err(error) if !error.to_string().ends_with("(SQLSTATE 28P01)") => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns whether it has committed. If not, it has been named.
    async fn run(&mut self, statement: &str) -> Result<bool> {
        let before = self.flaws.len();
        let outcome = self.server.commit_once(&self.steps.next_marker(), statement, None).await;
        forgive(outcome, |it| self.flaws.push(flaw(self.cluster.database(), statement, it)))?;
        Ok(self.flaws.len() == before)
    }

    /// In one transaction, which is quicker, or else one by one.
    async fn run_together(&mut self, statements: &[String]) -> Result<()> {
        let (all, mut is_refused) = (statements.join("\n;"), false);
        let outcome = self.server.commit_once(&self.steps.next_marker(), &all, None).await;
        forgive(outcome, |_| is_refused = true)?;
        for statement in statements.iter().filter(|_| is_refused) {
            self.run(statement).await?;
        }
        Ok(())
    }

    async fn count_rows(&mut self) -> Result<()> {
        for Table { name, rows, .. } in
            self.archive.manifest.tables.iter().filter(|it| !it.is_left_out)
        {
            let count = self.server.query(&format!("SELECT count(*) FROM {name}")).await?;
            let count = count.concat().concat();
            if count != rows.to_string() {
                let shortfall = format!("it has {count} rows, but the backup has {rows}");
                self.flaws.push(flaw(self.cluster.database(), name, shortfall));
            }
        }
        Ok(())
    }

    async fn report_differences(&mut self) -> Result<()> {
        let empty = "SELECT schemaname, matviewname FROM pg_matviews WHERE NOT ispopulated";
        for row in self.server.query(empty).await? {
            eprintln!("The materialized view {} is not populated.", row.join("."));
        }
        let strays =
            "SELECT oid::regclass FROM pg_class WHERE relname ~ '^shardline_strays_[0-9]+$'";
        for row in self.server.query(strays).await? {
            eprintln!("The partition {} has rows that, with their new OIDs, fit no other.", row[0]);
        }
        Ok(())
    }
}
