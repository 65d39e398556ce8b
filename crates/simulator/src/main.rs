//! The simulator's command line.

use std::fmt;
use std::num::NonZero;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use shardline_simulator::epochs::Bounds;
use shardline_simulator::{
    Campaign, SPREAD_RANKS, Spread, Violation, is_timed, run, scale, simulated_time,
};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

/// Runs whole clusters under simulated faults, and checks the promises.
#[derive(Parser)]
enum Command {
    /// Runs many seeds.
    Run {
        #[arg(long, default_value_t = 2000)]
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// Draw each seed's range and combination, and count `--first` from the start of that.
        #[arg(long)]
        spread: Option<Spread>,
        /// By default, one for each core.
        #[arg(long)]
        threads: Option<NonZero<usize>>,
        /// Stop after this many seeds have failed.
        #[arg(long, default_value_t = 20)]
        max_failures: usize,
        /// Stop at the first wrong answer or panic instead, however many seeds get stuck.
        #[arg(long)]
        until_wrong: bool,
        /// Skip the seeds that put no limit on waits.
        #[arg(long)]
        timed: bool,
        /// Also print how often each path ran, and how long clients waited.
        #[arg(long)]
        counts: bool,
    },
    /// Replays one seed and prints what happens.
    Trace {
        seed: u64,
        /// `info` for faults and epochs, `debug` for transactions too, `trace` for every message.
        #[arg(long, default_value = "info")]
        filter: String,
    },
    /// Checks the epoch rules in every state within some bounds.
    Epochs {
        #[command(flatten)]
        bounds: Bounds,
        /// Take random walks through this many million states instead.
        #[arg(long)]
        sample: Option<usize>,
        /// By default, one for each core.
        #[arg(long)]
        threads: Option<NonZero<usize>>,
    },
    /// Measures the traffic of the median and the busiest node in a large cluster.
    Scale {
        #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(3..))]
        nodes: u16,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// As for `trace`.
        #[arg(long, default_value = "off")]
        filter: String,
    },
}

fn main() -> ExitCode {
    let verdict = match Command::parse() {
        Command::Run {
            seeds,
            first,
            spread,
            threads,
            max_failures,
            until_wrong,
            timed,
            counts,
        } => {
            let (began, seeds) = (Instant::now(), first..first.saturating_add(seeds));
            if spread.is_some() && seeds.end > SPREAD_RANKS {
                eprintln!(
                    "With --spread, --first and --seeds may add up to {SPREAD_RANKS} at most."
                );
                return ExitCode::FAILURE;
            }
            let seeds = seeds.map(|it| spread.map_or(it, |spread| spread.seed(it)));
            let enough = |campaign: &Campaign| match until_wrong {
                true => campaign.failures.iter().any(|(_, it)| !matches!(it, Violation::Stuck(_))),
                false => campaign.failures.len() >= max_failures,
            };
            let seeds = seeds.filter(|&seed| !timed || is_timed(seed));
            let campaign = Campaign::run(seeds, cores(threads), enough);
            summarize(&campaign, counts, began)
        }
        Command::Epochs { bounds, sample, threads } => {
            let finding = match sample {
                Some(millions) => bounds.sample(cores(threads), millions * 1_000_000),
                None => bounds.check(cores(threads)),
            };
            println!("{finding}");
            finding.counterexample.map_or(Ok(()), |(property, _)| Err(property.into()))
        }
        Command::Trace { seed, filter } => {
            trace(&filter);
            run(seed).verdict.map_err(|violation| violation.to_string())
        }
        Command::Scale { nodes, seed, filter } => {
            trace(&filter);
            scale(nodes.into(), seed).map(|report| print!("{report}")).map_err(|it| it.to_string())
        }
    };
    verdict.map_or_else(
        |violation| {
            println!("FAILED: {violation}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

fn cores(wanted: Option<NonZero<usize>>) -> usize {
    wanted.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get)
}

fn trace(filter: &str) {
    let timer: fn(&mut Writer) -> fmt::Result =
        |line| write!(line, "{:10.6}", simulated_time().as_secs_f64());
    let lines = tracing_subscriber::fmt().with_timer(timer).with_target(false);
    lines.with_ansi(false).with_env_filter(EnvFilter::new(filter)).init();
}

fn summarize(campaign: &Campaign, counts: bool, began: Instant) -> Result<(), String> {
    if counts {
        campaign.counts.0.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
        print!("{}", campaign.waits);
    }
    for (seed, violation) in &campaign.failures {
        println!("seed {seed}: {}", violation.to_string().lines().next().unwrap_or_default());
    }
    println!("fingerprint {:016x}", campaign.fingerprint);
    let (hours, took) = (campaign.simulated.as_secs_f64() / 3600.0, began.elapsed());
    println!("{} seeds, {hours:.1} simulated hours, in {took:.1?}", campaign.seeds);
    match campaign.failures.len() {
        0 => Ok(()),
        failed => Err(format!("{failed} seeds; `trace SEED` replays one")),
    }
}
