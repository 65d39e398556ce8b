//! `shardline backup` and `shardline restore`.
//!
//! A backup is the schema as SQL and the rows as `COPY` text, all as of one instant. It says
//! nothing of nodes or partitions, so it fits a cluster of any size. Both commands are ordinary
//! clients: they need a superuser's password, and the server has no separate path to get wrong.
//!
//! Both first make the schema in a node of their own (`rehearsal`). What cannot be made there is
//! named and left out, and the command fails, but only once it has done all the rest.
//!
//! A continuous archive is written and restored by the nodes themselves. Here it is only checked
//! (`instant`), or one table is taken from it (`rescue`).

mod archive;
mod encryption;
mod first_release;
mod guards;
mod instant;
mod loading;
mod order;
mod rehearsal;
mod rescue;
mod restore;
mod save;
mod snapshot;
mod statement;
mod strays;
mod tables;
mod validation;
mod writer;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use indicatif::{ProgressBar, ProgressStyle};
use shardline_client::{Cluster, RetryingConnection, Target};
use shardline_keys::Keyring;
use shardline_planner::access::SUPERUSER;

use crate::archive::Archive;
pub use crate::instant::Instant;
use crate::rehearsal::Extent;
pub use crate::rescue::rescue;

/// The database that every cluster has, and whose backup holds all the others.
const FIRST_DATABASE: &str = "shardline";

const TRIES: usize = 5;
const PAUSE: std::time::Duration = std::time::Duration::from_secs(1);

/// Any database's owner can store settings for it, and could so have a tool run its functions.
const SETTINGS: &[(&str, &str)] = &[
    ("role", "none"),
    ("session_replication_role", "origin"),
    ("default_transaction_read_only", "off"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("idle_session_timeout", "0"),
    ("idle_in_transaction_session_timeout", "1min"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    (RESTORING, "on"),
];
/// Lets a superuser make again what only a history of changes could, such as a row over the limit.
const RESTORING: &str = "shardline.restoring";
/// What the statements of an earlier release need.
const OLD_PATH: &str = "SET LOCAL search_path = public;";

#[derive(Debug, clap::Args)]
#[command(mut_arg("database", only_if_asked))]
pub struct BackupArgs {
    #[command(flatten)]
    pub target: Target,
    /// The directory to write, which must not exist yet. With --continuous: one that all nodes
    /// share, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    pub to: PathBuf,
}

#[derive(Debug, clap::Args)]
#[command(mut_arg("database", only_if_asked))]
pub struct RestoreArgs {
    #[command(flatten)]
    pub target: Target,
    /// Where `shardline backup` wrote
    #[arg(long, value_name = "PLACE")]
    pub from: PathBuf,
    /// Only check that the backup is whole; connect to nothing
    #[arg(long)]
    pub check: bool,
}

/// A `PGDATABASE` that was set for psql must not narrow a backup.
fn only_if_asked(database: clap::Arg) -> clap::Arg {
    database.env(None).help("Any but shardline stands for that database alone, without roles")
}

pub fn backup(args: BackupArgs, keys: Option<&Keyring>) -> Result<()> {
    let cluster = connect(&args.target)?;
    let only = only_database(&args.target).map(String::from);
    let manifest = block_on(save::save(&cluster, (&args.to, keys), only))?;
    println!("Saved {manifest} in {}.", args.to.display());
    let flaws =
        rehearsal::rehearse(&mut Archive::open_unchecked(&args.to, keys)?, Extent::SchemaAndRows)?;
    report(&flaws, "the backup has been kept, but will restore only the rest")
}

pub fn restore(args: RestoreArgs, keys: Option<&Keyring>) -> Result<()> {
    let mut archive = Archive::open(&args.from, keys, only_database(&args.target))?;
    let extent = if args.check { Extent::SchemaAndRows } else { Extent::Schema };
    let mut flaws = rehearsal::rehearse(&mut archive, extent)?;
    if args.check {
        report(&flaws, "the backup will restore only the rest")?;
        println!("The backup is whole: {}.", archive.manifest);
    } else {
        // A dump names no owner for what the built-in superuser had.
        let cluster =
            acting_as(Cluster::new(&args.target)?, SUPERUSER, archive.manifest.search_path());
        flaws.extend(block_on(restore::restore(&cluster, &archive))?);
        report(&flaws, "only the rest has been restored")?;
        println!("Restored {}.", archive.manifest);
    }
    Ok(())
}

fn only_database(target: &Target) -> Option<&str> {
    Some(target.database()).filter(|it| *it != FIRST_DATABASE)
}

/// Where the cluster's members take an operator's orders.
pub fn http_addresses(target: &Target) -> Result<Vec<String>> {
    let cluster = connect(target)?;
    ensure!(cluster.database() == FIRST_DATABASE, "an archive is of all a cluster's databases");
    block_on(async {
        let mut server = RetryingConnection::connect(&cluster, 0).await?;
        let present = "SELECT http_address FROM shardline_nodes WHERE primaries + backups > 0";
        Ok(server.query(present).await?.concat())
    })
}

/// Fails unless the whole cluster is as a new one.
pub fn require_empty(target: &Target) -> Result<()> {
    let cluster = connect(target)?;
    block_on(restore::check_empty(&cluster.with_database(FIRST_DATABASE), true))
}

fn connect(target: &Target) -> Result<Cluster> {
    let cluster = Cluster::new(target)?;
    let user = cluster.user().to_owned();
    Ok(acting_as(cluster, &user, ""))
}

fn acting_as(cluster: Cluster, role: &str, search_path: &str) -> Cluster {
    let own = [("session_authorization", role), ("search_path", search_path)];
    cluster.with_settings(&[&own, SETTINGS].concat())
}

fn report(flaws: &[String], consequence: &str) -> Result<()> {
    flaws.iter().for_each(|flaw| eprintln!("{flaw}"));
    ensure!(flaws.is_empty(), "{} part(s) cannot be restored; {consequence}", flaws.len());
    Ok(())
}

/// Names a statement that has failed. A role's may hold its password verifier.
fn flaw(database: &str, statement: &str, error: impl std::fmt::Display) -> String {
    let statement = statement.split(" PASSWORD ").next().unwrap_or_default();
    format!("In the database {database}: {statement:.200}: {error}")
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

/// Runs them all at once. Unlike `try_join_all` of many, it stops as soon as any has failed.
async fn until_failure(work: impl Iterator<Item: Future<Output = Result<()>>>) -> Result<()> {
    FuturesUnordered::from_iter(work).try_collect().await
}

/// Shown only on a terminal, and cleared when dropped.
pub fn progress(doing: &'static str, steps: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {msg} {wide_bar} {percent}%, {eta} left");
    ProgressBar::new(steps).with_prefix(doing).with_style(style.expect("the template is valid"))
}
