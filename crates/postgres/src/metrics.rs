//! What the connections of one shard have done, for `/metrics` and the console.

use std::time::Instant;

pub use shardline_sql::Histogram;

/// Counters only grow; `connections`, `running` and `waiting` are gauges.
#[derive(Clone, Debug, Default)]
pub struct Metrics {
    pub connections: u64,
    /// Transactions that have been admitted and have not ended.
    pub running: u64,
    /// Transactions that wait to be admitted.
    pub waiting: u64,

    pub connections_accepted: u64,
    pub logins_failed: u64,
    pub committed: u64,
    /// Transactions that ended in an error and did not commit, the shed ones included.
    pub refused: u64,
    /// Transactions that were refused at admission, because the node was overloaded.
    pub shed: u64,
    /// Transactions whose client heard 08007.
    pub unknown: u64,
    /// Of committed transactions, from the first statement's arrival to the outcome.
    pub latency: Histogram,
    /// The same of the others, to their error.
    pub failure_latency: Histogram,
    /// When the latest was shed, and the latest outcome unknown.
    pub shed_at: Option<Instant>,
    pub unknown_at: Option<Instant>,
    /// Where the committed ones' time went.
    pub phases: crate::PhaseTotals,
}

impl Metrics {
    /// Adds those of another shard.
    pub fn merge(mut self, other: Metrics) -> Metrics {
        self.connections += other.connections;
        self.running += other.running;
        self.waiting += other.waiting;
        self.connections_accepted += other.connections_accepted;
        self.logins_failed += other.logins_failed;
        self.committed += other.committed;
        self.refused += other.refused;
        self.shed += other.shed;
        self.unknown += other.unknown;
        self.latency.add(&other.latency);
        self.failure_latency.add(&other.failure_latency);
        self.shed_at = self.shed_at.max(other.shed_at);
        self.unknown_at = self.unknown_at.max(other.unknown_at);
        self.phases.add(&other.phases);
        self
    }
}
