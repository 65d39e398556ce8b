//! The command line: its subcommands, and those of them that are the operator's tools.

mod certs;
mod cluster;

use std::process::ExitCode;

use clap::Parser;

use crate::node;
use crate::tuning::affinity::{self, Affinity};

/// A sharded in-memory SQL database that speaks the PostgreSQL protocol.
#[derive(Parser)]
#[command(name = "shardline", version)]
enum Command {
    /// Runs one node in the foreground.
    Node(Box<node::Args>),
    /// Starts, inspects and changes a cluster, on this machine or by address.
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Makes the certificates and the administrator's token for a cluster.
    Certs(certs::Args),
    /// Drives a cluster with Kestrel's payments or another workload, and checks the results.
    Bench(Box<shardline_bench::Args>),
    /// Writes one consistent copy of a cluster while it serves, or has it keep a continuous archive.
    Backup(cluster::Backup),
    /// Loads a backup, or any instant of an archive, into an empty cluster of any size.
    Restore(cluster::Restore),
    /// Has an empty cluster follow another's archive, until `cluster promote`.
    Standby(cluster::Standby),
}

pub fn run() -> anyhow::Result<ExitCode> {
    match Command::parse() {
        Command::Node(args) => Ok(node::run(*args)),
        Command::Cluster(command) => cluster::run(command).map(|()| ExitCode::SUCCESS),
        Command::Certs(args) => certs::run(args).map(|()| ExitCode::SUCCESS),
        Command::Bench(args) => {
            // The nodes may be on this machine, and probably on this disk.
            affinity::pin_to(Affinity::choose(".".as_ref(), 1).node);
            shardline_bench::run(*args)
        }
        Command::Backup(args) => cluster::backup(args).map(|()| ExitCode::SUCCESS),
        Command::Standby(args) => cluster::standby(args).map(|()| ExitCode::SUCCESS),
        Command::Restore(args) => cluster::restore(args).map(|()| ExitCode::SUCCESS),
    }
}
