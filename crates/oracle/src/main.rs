//! Long comparisons with PostgreSQL, and the recording of sqllogictest files.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use postgres::{Client, NoTls};
use shardline_oracle::{
    Generator, Reference, compare, count_pairs, logic_test, pairs, policies, records, routes,
};

#[derive(Parser)]
enum Command {
    /// Send random statements to a running cluster and to PostgreSQL, and report each difference
    Compare {
        /// The SQL addresses of some of the cluster's nodes, as HOST:PORT
        #[arg(required = true)]
        addresses: Vec<String>,
        /// The first scenario
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// How many scenarios to run, of about 250 statements each
        #[arg(long, default_value_t = 400)]
        scenarios: u64,
        /// Compare random functions, each called in several ways, and not single statements
        #[arg(long)]
        programs: bool,
        /// Compare random functions over records whose columns vary, and not single statements
        #[arg(long = "records", conflicts_with = "programs")]
        has_records: bool,
        /// Compare each feature of a table through each form of write, and not random statements
        #[arg(long = "pairs", conflicts_with_all = ["programs", "has_records"])]
        has_pairs: bool,
        /// Compare random policies of row security, and not random statements
        #[arg(long = "policies", conflicts_with_all = ["programs", "has_records", "has_pairs"])]
        has_policies: bool,
        /// Print each statement
        #[arg(long)]
        verbose: bool,
    },
    /// Replace the expected results in sqllogictest files with PostgreSQL's answers
    Record { files: Vec<PathBuf> },
}

fn main() -> Result<ExitCode> {
    let command = Command::parse();
    let reference = Reference::start()?.context("PostgreSQL 15 is needed")?;
    match command {
        Command::Compare {
            addresses,
            seed,
            scenarios,
            programs,
            has_records,
            has_pairs,
            has_policies,
            verbose,
        } => {
            let connect = |address| {
                Client::connect(&format!("postgresql://shardline@{address}/shardline"), NoTls)
            };
            let mut nodes = addresses.iter().map(connect).collect::<Result<Vec<_>, _>>()?;
            let scenario = match (programs, has_records) {
                (true, _) => routes,
                (_, true) => records,
                _ if has_pairs => pairs,
                _ if has_policies => policies,
                _ => Generator::scenario,
            };
            let end = (seed + scenarios).min(if has_pairs { count_pairs() } else { u64::MAX });
            let report = compare(&mut nodes, &reference, scenario, seed..end, |statement| {
                if verbose {
                    println!("{statement}");
                }
            })?;
            println!("{report}");
            Ok(if report.differences.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
        }
        Command::Record { files } => {
            for file in files {
                reference.reset()?;
                logic_test::record(&file, || reference.connect().expect("PostgreSQL is running"))?;
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}
