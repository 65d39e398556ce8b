//! What the connections of one shard have done, for `/metrics` and the console.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
pub use shardline_sql::Histogram;
use shardline_value::SqlState;

const SLOW: Duration = Duration::from_secs(1);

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
    /// When a login was last refused for `max_connections`.
    pub turned_away_at: Option<Instant>,
    /// The present one first. They are not merged.
    pub(crate) periods: [Period; 3],
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Period {
    committed_before: u64,
    slow_before: u64,
    errors: FxHashMap<SqlState, u64>,
}

/// How the latest transactions have ended.
#[derive(Default)]
pub struct Outcomes {
    pub committed: u64,
    /// Those of them that took over a second.
    pub slow: u64,
    errors: FxHashMap<SqlState, u64>,
}

impl Outcomes {
    pub fn failed(&self) -> u64 {
        self.errors.values().sum()
    }

    pub fn commonest_error(&self) -> Option<SqlState> {
        self.errors.iter().max_by_key(|(_, count)| **count).map(|(code, _)| *code)
    }

    pub fn merge(mut self, other: Outcomes) -> Outcomes {
        self.committed += other.committed;
        self.slow += other.slow;
        self.add_errors(&other.errors);
        self
    }

    fn add_errors(&mut self, errors: &FxHashMap<SqlState, u64>) {
        errors.iter().for_each(|(code, count)| *self.errors.entry(*code).or_default() += count);
    }
}

impl Metrics {
    /// For the error that has ended a transaction.
    pub(crate) fn note_error(&mut self, code: SqlState) {
        *self.periods[0].errors.entry(code).or_default() += 1;
    }

    pub fn begin_period(&mut self) {
        self.periods.rotate_right(1);
        let (committed_before, slow_before) = (self.committed, self.slow_commits());
        self.periods[0] = Period { committed_before, slow_before, ..Period::default() };
    }

    /// Those of the present period, and of the two before it.
    pub fn outcomes(&self) -> Outcomes {
        let [.., oldest] = &self.periods;
        let mut outcomes = Outcomes {
            committed: self.committed - oldest.committed_before,
            slow: self.slow_commits() - oldest.slow_before,
            ..Outcomes::default()
        };
        self.periods.iter().for_each(|it| outcomes.add_errors(&it.errors));
        outcomes
    }

    fn slow_commits(&self) -> u64 {
        // A bucket that is partly under the mark is left out.
        self.latency.buckets().skip_while(|it| it.0 < SLOW).skip(1).map(|it| it.1).sum()
    }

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
        self.turned_away_at = self.turned_away_at.max(other.turned_away_at);
        self.phases.add(&other.phases);
        self
    }
}
