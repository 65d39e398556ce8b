//! What one node tells the console. Its size does not grow with the cluster's.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_replication::{CopyStatus, NodeId, Resilience};
use shardline_sql::{Histogram, Running};

use super::{LONG_WAIT, statements};
use crate::health::Health;
use crate::http::add_counts;
use crate::node::Shard;

pub const HOT_ROWS_SHOWN: usize = 6;
pub const RUNNING_SHOWN: usize = 20;

/// Counts are since the node started, so that any number of consoles can take differences.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct NodeStats {
    pub incarnation: u64,
    /// When it was taken, on a clock of the node's own.
    pub millis: u64,
    pub commits: u64,
    pub refusals: u64,
    pub failovers: u64,
    /// How many transactions, committed or not, took just under each number of microseconds.
    pub waits: BTreeMap<u64, u64>,
    /// The same for the statements that have yet to end.
    #[serde(default)]
    pub current_waits: BTreeMap<u64, u64>,
    pub copies: Vec<CopyStatus>,
    pub hot_rows: Vec<HotRow>,
    pub resilience: Option<Resilience>,
    #[serde(default)]
    pub longest_lock_wait: Duration,
    #[serde(default)]
    pub statement_rates: statements::Rates,
    #[serde(default)]
    pub running: Vec<Running>,
    /// Whether a session has long waited for a lock that is on no row.
    #[serde(default)]
    pub awaits_other_lock: bool,
    pub moves_wanted: Option<u32>,
    #[serde(default)]
    pub health: Health,
    /// The members that it knows to be in a planned restart.
    #[serde(default)]
    pub restarting: Vec<NodeId>,
}

#[derive(Clone, Deserialize, Serialize)]
pub struct HotRow {
    pub table: String,
    pub key: String,
    pub node: String,
    pub rate: u32,
}

impl NodeStats {
    pub fn take(shard: &Shard) -> NodeStats {
        let node = shard.node();
        let status = node.status();
        let mut hot: Vec<_> = node.activity().into_iter().flat_map(|seen| seen.hot_rows).collect();
        hot.sort_by_key(|row| Reverse(row.meetings_per_second));
        let catalog = node.client().catalog();
        let hot_rows = hot.iter().filter_map(|row| {
            let (table, key) = shard.engine.describe_key_in_full(&catalog, row.space, &row.key)?;
            Some(HotRow {
                table,
                key,
                node: status.profile.name.clone(),
                rate: row.meetings_per_second,
            })
        });
        let running = shard.frontend.sessions.longest_running(LONG_WAIT, RUNNING_SHOWN);
        NodeStats {
            awaits_other_lock: running.iter().any(|it| it.awaits_lock),
            running,
            moves_wanted: status.moves_wanted,
            failovers: node.counts().get("failover").copied().unwrap_or(0),
            hot_rows: hot_rows.take(HOT_ROWS_SHOWN).collect(),
            copies: status.copies,
            resilience: node.resilience(),
            longest_lock_wait: node.client().longest_lock_wait(),
            statement_rates: statements::rates_of(shard),
            restarting: node.client().restarting_members(),
            ..NodeStats::counts(shard)
        }
    }

    /// Ages a shard's recent figures, which its health goes by too, and returns its counts.
    pub fn step(shard: &Shard) -> NodeStats {
        shard.frontend.metrics.borrow_mut().begin_period();
        shard.engine.statistics().fade(shard.driver.uptime());
        NodeStats::counts(shard)
    }

    /// Only what the plots need.
    fn counts(shard: &Shard) -> NodeStats {
        let (sql, mut current) = (shard.frontend.metrics.borrow(), Histogram::default());
        shard.frontend.sessions.current_waits().into_iter().for_each(|it| current.record(it));
        NodeStats {
            incarnation: shard.node().hello().incarnation.0,
            millis: shard.driver.uptime().as_millis() as u64,
            commits: sql.committed,
            refusals: sql.refused + sql.unknown,
            waits: add_counts(buckets(&sql.latency), buckets(&sql.failure_latency)),
            current_waits: buckets(&current),
            ..NodeStats::default()
        }
    }

    /// Adds those of another shard.
    pub fn merge(mut self, other: NodeStats) -> NodeStats {
        self.commits += other.commits;
        self.refusals += other.refusals;
        self.failovers += other.failovers;
        self.waits = add_counts(self.waits, other.waits);
        self.current_waits = add_counts(self.current_waits, other.current_waits);
        self.awaits_other_lock |= other.awaits_other_lock;
        self.moves_wanted = self.moves_wanted.max(other.moves_wanted);
        self.running.extend(other.running);
        self.running.sort_by_key(|it| Reverse(it.millis));
        self.running.truncate(RUNNING_SHOWN);
        self.longest_lock_wait = self.longest_lock_wait.max(other.longest_lock_wait);
        self.statement_rates = statements::add(self.statement_rates, other.statement_rates);
        self.copies.extend(other.copies);
        self.copies.sort_by_key(|copy| copy.partition);
        self.hot_rows.extend(other.hot_rows);
        self.hot_rows.sort_by_key(|row| Reverse(row.rate));
        self.hot_rows.truncate(HOT_ROWS_SHOWN);
        self
    }
}

fn buckets(histogram: &Histogram) -> BTreeMap<u64, u64> {
    let used = histogram.buckets().filter(|(_, count)| *count > 0);
    used.map(|(bound, count)| (bound.as_micros() as u64, count)).collect()
}
