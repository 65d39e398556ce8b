//! A deterministic simulator for whole clusters.
//!
//! It runs the very [`Node`](shardline_transaction::Node) that the server runs, but on simulated
//! networks, disks and clocks, all on one thread. A seed decides the cluster, the workload and the
//! faults, so a failure can be replayed exactly, with as much tracing as it takes.
//!
//! - `world`: machines, connections, disks and clocks.
//! - `workload`: clients, and a small engine in the place of SQL.
//! - `scenario`: what fails when, and what is demanded afterwards.
//! - `check`: the clients' history against the promises.
//! - `epochs`: no seeds, but every order of events, for the rules of failover alone.
//!
//! It does not cover SQL, sockets or files; `shardline-checker` does, on real processes.

mod campaign;
mod check;
pub mod epochs;
mod rng;
mod scenario;
mod waits;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

pub use campaign::{Campaign, Run, is_timed, run};
pub use scenario::{
    ARCHIVED_SEEDS, COLD_SEEDS, FIRST_CATALOG_SEED, FIRST_CROWDED_SEED, FIRST_CUT_SEED,
    FIRST_FEED_SEED, FIRST_GROUP_SEED, FIRST_HOT_SEED, FIRST_LAST_AGENT_SEED, FIRST_RACE_SEED,
    FIRST_SHARE_SEED, FIRST_SPLIT_SEED, FIRST_STAMP_SEED, FIRST_THIRD_AWAY_SEED, FIRST_TURN_SEED,
    FIRST_TWO_DISKS_SEED, FIRST_ZONE_SEED, PIPELINED_SEEDS, RAISED_SEEDS, Race, SHARDED_SEEDS,
    SPREAD_RANKS, ScaleReport, Spread, crowd_at_a_stranded_primary, report_orphaned,
    reports_during_moves, scale, slow_machine_among_starved,
};
pub use waits::Waits;

/// Says, for a person, which promise was broken and how.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd, thiserror::Error)]
pub enum Violation {
    /// A client was told something untrue, or data was lost.
    #[error("wrong: {0}")]
    Wrong(String),
    #[error("{0}")]
    Panic(String),
    /// The cluster was too slow, or never recovered.
    #[error("stuck: {0}")]
    Stuck(String),
}

/// How often each notable thing has happened.
#[derive(Clone, Debug, Default)]
pub struct Counts(pub BTreeMap<&'static str, u64>);

impl Counts {
    pub fn get(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    fn add(&mut self, what: &'static str) {
        self.add_all([(what, 1)]);
    }

    fn add_all(&mut self, counts: impl IntoIterator<Item = (&'static str, u64)>) {
        for (what, count) in counts {
            *self.0.entry(what).or_default() += count;
        }
    }
}

/// The time in the run that this thread is simulating.
pub fn simulated_time() -> Duration {
    world::TRACE_TIME.get()
}
