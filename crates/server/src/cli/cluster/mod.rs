//! `shardline cluster`: the operator's commands.
//!
//! None of them does the work. A command states a wish to the nodes and watches until it has come
//! true, so it can be interrupted and repeated, and the cluster never depends on it.

mod archiving;
mod crossing;
mod deposition;
mod fitting;
mod lifecycle;
mod local;
mod membership;
mod progress;
mod promotion;
mod report;
mod resilience;
mod restart;
mod restoring;
mod standby;
mod survey;
mod target;
mod upgrade;

use anyhow::Result;

pub use archiving::{Backup, backup};
pub use restoring::{Restore, restore};
pub use standby::{Standby, standby};
use target::{Selection, Target, TargetArgs};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Starts a cluster of processes on this machine, or starts it again, and waits until it serves.
    Start(lifecycle::StartArgs),
    /// Bootstraps a cluster of running nodes: the one at --address, and those that --join it.
    Init {
        #[command(flatten)]
        target: TargetArgs,
        /// Waits until this many nodes have gathered.
        #[arg(long, default_value_t = 1)]
        nodes: usize,
        #[command(flatten)]
        partitions: lifecycle::Partitions,
    },
    /// Stops every node, or just one. Nothing that was acknowledged is lost.
    Stop {
        #[command(flatten)]
        target: TargetArgs,
        /// The index or name of the one node to stop.
        #[arg(long)]
        node: Option<String>,
    },
    /// Shows the nodes, and what keeps the cluster from being whole.
    Status {
        #[command(flatten)]
        target: TargetArgs,
        /// Prints all that the nodes report, as JSON.
        #[arg(long)]
        json: bool,
    },
    /// Restarts a node or a zone without moving rows or cutting transactions. On this machine it also
    /// starts a dead or drained node, from whatever its directory holds.
    Restart {
        #[command(flatten)]
        target: TargetArgs,
        #[command(flatten)]
        args: restart::Args,
    },
    /// Waits until every node is up, every partition has all its replicas, and nothing is moving.
    Wait(TargetArgs),
    /// Adds nodes, and waits until they have their share of the partitions.
    Add {
        #[command(flatten)]
        target: TargetArgs,
        /// How many nodes to start on this machine.
        #[arg(long, default_value_t = 1, conflicts_with = "address")]
        count: u16,
        /// In place of --count: the HTTP addresses of nodes that are running, in no cluster.
        #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with = "count")]
        node: Vec<String>,
    },
    /// Moves every partition off a node or a zone, so that it can stay down for long.
    Drain {
        #[command(flatten)]
        target: TargetArgs,
        #[command(flatten)]
        nodes: Selection,
    },
    /// Drains a node, takes it out of the cluster and stops it.
    Remove(NodeArgs),
    /// Ends an upgrade: has the cluster use the new release's formats. No node can go back after this.
    Finalize(TargetArgs),
    /// Has a standby serve, and says up to when it has the commits. The original stops serving if it
    /// can reach its archive. Fence it too.
    Promote {
        #[command(flatten)]
        target: TargetArgs,
        /// Goes on without these nodes, by index or name. They join empty if they return.
        #[arg(long, value_name = "NODE", value_delimiter = ',')]
        without: Vec<String>,
        /// Does not wait for the commits beyond a gap in the archive
        #[arg(long)]
        before_gap: bool,
        /// Lets the original go on serving. Send no real client to the promoted cluster
        #[arg(long)]
        rehearsal: bool,
    },
    /// Has a cluster serve again although its standby has been promoted. It ends its archiving. Stop
    /// the promoted cluster first.
    Reinstate(TargetArgs),
    /// Declares a dead node or zone gone for good, so that partitions stop waiting for it.
    Forget {
        #[command(flatten)]
        target: TargetArgs,
        #[command(flatten)]
        nodes: Selection,
        /// Serves stale or empty rows where such a node held the last good replica.
        #[arg(long)]
        accept_data_loss: bool,
    },
}

#[derive(clap::Args)]
pub struct NodeArgs {
    #[command(flatten)]
    target: TargetArgs,
    /// The node's index or name.
    #[arg(long)]
    node: String,
}

pub fn run(command: Command) -> Result<()> {
    let open = Target::open;
    match command {
        Command::Start(args) => lifecycle::start(args),
        Command::Init { target, nodes, partitions } => {
            lifecycle::init(&open(target)?, nodes, &partitions)
        }
        Command::Stop { target, node } => lifecycle::stop(&open(target)?, node.as_deref()),
        Command::Status { target, json } => report::status(&open(target)?, json),
        Command::Restart { target, args } => restart::restart(open(target)?, &args),
        Command::Wait(target) => lifecycle::wait(open(target)?),
        Command::Add { target, count, node } if node.is_empty() => {
            membership::add_local(open(target)?, count)
        }
        Command::Add { target, node, .. } => membership::add_running(&open(target)?, &node),
        Command::Drain { target, nodes } => membership::drain(&open(target)?, &nodes),
        Command::Remove(NodeArgs { target, node }) => membership::remove(open(target)?, &node),
        Command::Finalize(target) => upgrade::finalize(&open(target)?),
        Command::Promote { target, without, before_gap, rehearsal } => {
            promotion::promote(&open(target)?, &without, before_gap, rehearsal)
        }
        Command::Reinstate(target) => deposition::reinstate(&open(target)?),
        Command::Forget { target, nodes, accept_data_loss } => {
            membership::forget(open(target)?, &nodes, accept_data_loss)
        }
    }
}
