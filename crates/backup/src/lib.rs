//! `shardline backup` and `shardline restore`.
//!
//! A backup is the schema as SQL and the rows as `COPY` text, all as of one instant. It says
//! nothing of nodes or partitions, so it fits a cluster of any size. Both commands are ordinary
//! clients: they need a superuser's password, and the server has no separate path to get wrong.

mod archive;
mod restore;
mod save;

use std::path::PathBuf;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use shardline_client::{Cluster, Target};

use crate::archive::Archive;

#[derive(Debug, clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    target: Target,
    /// The directory to write, which must not exist yet
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
}

#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    target: Target,
    /// The directory that `shardline backup` wrote
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// Only check that the backup is whole; connect to nothing
    #[arg(long)]
    check: bool,
}

pub fn backup(args: BackupArgs) -> Result<()> {
    let manifest = block_on(save::save(&Cluster::new(&args.target)?, &args.to))?;
    println!("Saved {manifest} in {}.", args.to.display());
    Ok(())
}

pub fn restore(args: RestoreArgs) -> Result<()> {
    let archive = Archive::open(&args.from)?;
    if args.check {
        println!("The backup is whole: {}.", archive.manifest);
    } else {
        block_on(restore::restore(&Cluster::new(&args.target)?, &archive))?;
        println!("Restored {}.", archive.manifest);
    }
    Ok(())
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

/// Shown only on a terminal, and cleared when dropped.
fn progress(doing: &'static str, steps: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {msg} {wide_bar} {percent}%, {eta} left");
    ProgressBar::new(steps).with_prefix(doing).with_style(style.expect("the template is valid"))
}
