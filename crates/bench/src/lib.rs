//! `shardline bench`: loads a workload, drives it, and checks its answers.
//!
//! It is an ordinary client, so it measures PostgreSQL as well as Shardline. A workload is data
//! (`workload`): tables, pgbench scripts (`script`) and checks (`invariants`). A run (`drive`)
//! offers transactions on a `schedule` to clients (`client`) that see each one through to a
//! definite end. What they saw (`tally`) can be saved and merged across machines (`record`).

mod client;
mod drive;
pub mod expression;
mod files;
mod integer;
pub mod invariants;
mod link;
pub mod load;
pub mod placement;
mod record;
mod report;
mod router;
mod schedule;
pub mod script;
mod slot;
pub mod tally;
mod variant;
pub mod workload;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use shardline_client::{Cluster, RetryingConnection, Target};

use crate::load::Creation;
use crate::record::Record;
use crate::variant::Variant;
use crate::workload::{Choice, Workload};

/// Load a workload, drive it, and check the invariants
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    load: drive::Load,
    #[command(flatten)]
    creation: Creation,
    /// The data is there already
    #[arg(long, conflicts_with = "reset")]
    skip_load: bool,
    /// Also write the result to this file, with each kind's percentiles and the timeline
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Be part I (from 0) of a run by N processes, on data that is there already
    #[arg(long, value_name = "I/N", requires_all = ["start_at", "save"])]
    part: Option<Part>,
    /// Save the histograms to this file, for `bench merge`
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

/// The steps one at a time, for a run from several machines.
#[derive(Debug, clap::Subcommand)]
enum Step {
    /// List the built-in workloads and their variants
    List,
    /// Only create a workload's tables and functions, and fill its small tables
    Create {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        choice: Choice,
        #[command(flatten)]
        creation: Creation,
    },
    /// Only load the rest of a workload's rows, or a part of them
    Load {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        choice: Choice,
        /// Load part I (from 0) of N
        #[arg(long, value_name = "I/N", default_value = "0/1")]
        part: Part,
    },
    /// Only make a variant's changes, once all the rows are loaded
    Setup {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        choice: Choice,
    },
    /// Only check the invariants
    Check {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        choice: Choice,
    },
    /// Add up the parts of a run, and check the invariants once
    Merge {
        #[command(flatten)]
        target: Target,
        /// The files that the parts saved
        #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
        parts: Vec<PathBuf>,
        /// Also write the result to this file, with each kind's percentiles and the timeline
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
        /// Leave the cluster alone and the books unchecked
        #[arg(long)]
        skip_check: bool,
    },
}

/// One of several processes that share a load or a run.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Part {
    index: usize,
    count: usize,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}

impl std::str::FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected I/N")?;
        let part = Self { index: index.parse()?, count: count.parse()? };
        ensure!(part.index < part.count, "parts are numbered from 0 to N - 1");
        Ok(part)
    }
}

/// Blocks until the command is done. The exit code is a failure when the books are wrong.
pub fn run(args: Args) -> Result<ExitCode> {
    let runtime = tokio::runtime::Runtime::new()?;
    let ended = runtime.block_on(async move {
        match args.step {
            Some(step) => run_step(step).await,
            None => run_whole(args).await,
        }
    });
    // After an error, other threads may still be driving their clients.
    runtime.shutdown_background();
    ended
}

async fn run_whole(args: Args) -> Result<ExitCode> {
    let cluster = Cluster::new(&args.target)?;
    let workload = Arc::new(Workload::open(&args.choice)?);
    if !args.skip_load && args.part.is_none() {
        load::create(&cluster, &workload, &args.creation).await?;
        load::fill(&cluster, &workload, Part::WHOLE).await?;
        load::set_up(&cluster, &workload).await?;
    }
    if args.load.seconds == 0 {
        return Ok(ExitCode::SUCCESS);
    }
    let part = args.part.unwrap_or(Part::WHOLE);
    let follower = match workload.publication.as_ref().filter(|_| part.index == 0) {
        Some(publication) => {
            Some(slot::Follower::start(&cluster, publication, &workload.followed).await)
        }
        None => None,
    };
    let mut record = drive::drive(&cluster, &workload, &args.load, part).await?;
    if let Some(follower) = follower {
        let lag = async { follower?.lag(&cluster).await }.await;
        record.feed_lag = Some(lag.map_err(|why| format!("{why:#}")));
    }
    if let Some(path) = &args.save {
        record.save(path)?;
    }
    let checker = Some(&cluster).filter(|_| args.part.is_none());
    conclude(checker, &workload, &record, args.json.as_deref()).await
}

async fn run_step(step: Step) -> Result<ExitCode> {
    match step {
        Step::List => {
            for workload in Workload::built_in() {
                let workload = workload?;
                println!("{:20}{}", workload.choice.workload, workload.about);
                let variants = Variant::names(&workload.choice.workload);
                if !variants.is_empty() {
                    println!("{:20}--variant {}", "", variants.join(" | "));
                }
            }
        }
        Step::Create { target, choice, creation } => {
            load::create(&Cluster::new(&target)?, &Workload::open(&choice)?, &creation).await?;
        }
        Step::Load { target, choice, part } => {
            load::fill(&Cluster::new(&target)?, &Arc::new(Workload::open(&choice)?), part).await?;
        }
        Step::Setup { target, choice } => {
            load::set_up(&Cluster::new(&target)?, &Workload::open(&choice)?).await?;
        }
        Step::Check { target, choice } => {
            let mut server = RetryingConnection::connect(&Cluster::new(&target)?, 0).await?;
            let wrong = invariants::audit(&mut server, &Workload::open(&choice)?).await?;
            wrong.iter().for_each(|line| println!("WRONG {line}"));
            println!("the books are {}", if wrong.is_empty() { "right" } else { "WRONG" });
            return Ok(exit_code(&wrong));
        }
        Step::Merge { target, parts, json, skip_check } => {
            let record = Record::merge(&parts)?;
            let workload = Workload::open(&record.choice)?;
            let checker = Some(Cluster::new(&target)?).filter(|_| !skip_check);
            return conclude(checker.as_ref(), &workload, &record, json.as_deref()).await;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Checks the invariants, if given a cluster to ask, and reports.
async fn conclude(
    cluster: Option<&Cluster>,
    workload: &Workload,
    record: &Record,
    json: Option<&Path>,
) -> Result<ExitCode> {
    let (Some(cluster), Some(before)) = (cluster, &record.stored_before) else {
        report::finish(workload, record, None, json)?;
        return Ok(exit_code(&record.tally.wrong));
    };
    let checked = async {
        let mut server = RetryingConnection::connect(cluster, 0).await?;
        let after = invariants::stored(&mut server, workload).await?;
        let mut wrong = record.tally.wrong.clone();
        wrong.extend(invariants::reconcile(workload, &record.tally, before, &after));
        wrong.extend(invariants::audit(&mut server, workload).await?);
        anyhow::Ok(wrong)
    };
    // The measurements are worth having even when the check cannot be made.
    let checked = checked.await;
    report::finish(workload, record, checked.as_deref().ok(), json)?;
    Ok(exit_code(&checked?))
}

fn exit_code(wrong: &[String]) -> ExitCode {
    if wrong.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
