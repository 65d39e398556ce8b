//! The scale simulator's command line.

use anyhow::{Result, ensure};
use clap::Parser;
use shardline_scale_simulator::Experiment;

/// Runs SQL workloads on simulated clusters
#[derive(Parser)]
enum Command {
    /// Runs one workload at one size, and prints its figures
    Run(Experiment),
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(experiment) => {
            let report = experiment.run()?;
            print!("{report}");
            ensure!(report.violations.is_empty(), "an invariant was broken");
        }
    }
    Ok(())
}
