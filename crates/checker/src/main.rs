//! The checker's command line.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, ensure};
use clap::Parser;
use shardline_checker::check::check;
use shardline_checker::history::History;
use shardline_checker::record::{Load, Recorder};
use shardline_checker::reread::reread;
use shardline_checker::restores::{Archive, Restores};
use shardline_checker::trial::Trial;
use shardline_checker::two_disks::TwoDisks;
use shardline_checker::waits::{self, Event};

/// Checks Shardline's promises from the outside.
#[derive(Parser)]
enum Command {
    /// Start a cluster on this machine, break it in every way under load, and check the record.
    Local(Trial),
    /// Lose two disks at once in small clusters, and demand that rows are refused or current.
    TwoDisks(TwoDisks),
    /// Load an empty database and record a history. Cause the faults meanwhile, and heal them.
    Record {
        history: PathBuf,
        /// Each node's SQL address, as host:port.
        #[arg(required = true)]
        nodes: Vec<String>,
        /// After `--seconds`, go on until the standard input is closed.
        #[arg(long)]
        until_eof: bool,
        #[command(flatten)]
        load: Load,
    },
    /// Check a recorded history.
    Check {
        history: PathBuf,
        /// The faults, one a line: seconds since 1970, nodes (as 0,3 or -), and a description.
        #[arg(long)]
        events: Option<PathBuf>,
    },
    /// Restore the archive of a recorded run, and hold each result against its history.
    Restore {
        history: PathBuf,
        archive: PathBuf,
        /// The `shardline` program.
        #[arg(long, default_value = "target/release/shardline")]
        binary: PathBuf,
        /// Where to make the clusters.
        #[arg(long)]
        dir: PathBuf,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        #[command(flatten)]
        restores: Restores,
    },
    /// Demand that nodes either refuse or answer as they did at the close of a history.
    Reread {
        history: PathBuf,
        #[arg(required = true)]
        nodes: Vec<String>,
        #[arg(long, default_value_t = 10)]
        seconds: u64,
    },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Local(trial) => trial.run(),
        Command::TwoDisks(trial) => trial.run(),
        Command::Record { history, nodes, until_eof, load } => {
            let duration = Duration::from_secs(load.seconds);
            let recorder = Recorder::set_up(nodes, load, &history)?;
            println!("The tables are stocked, and the load is running.");
            recorder.run(|| {
                std::thread::sleep(duration);
                if until_eof { io::copy(&mut io::stdin(), &mut io::sink()) } else { Ok(0) }
            })??;
            recorder.close()
        }
        Command::Check { history, events } => {
            let events = events.map(fs::read_to_string).transpose()?.unwrap_or_default();
            let events: Vec<Event> = events.lines().map(str::parse).collect::<Result<_>>()?;
            let history = History::read(&history)?;
            let verdict = check(&history);
            println!("{}\n{verdict}", waits::report(&history, &events));
            ensure!(verdict.passed(), "promises were broken");
            Ok(())
        }
        Command::Restore { history, archive, binary, dir, seed, restores } => {
            let archive = Archive { binary: &binary, place: archive };
            restores.check(&archive, &History::read(&history)?, &dir, seed)
        }
        Command::Reread { history, nodes, seconds } => {
            let closing = History::read(&history)?.closing;
            println!("{}", reread(&nodes, &closing, Duration::from_secs(seconds))?);
            Ok(())
        }
    }
}
