//! What one node tells the console. Its size does not grow with the cluster's.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_replication::{CopyStatus, Resilience};

use super::statements;
use crate::http::add_counts;
use crate::node::Shard;

pub const HOT_ROWS_SHOWN: usize = 6;

/// Counts are since the node started, so that any number of consoles can take differences.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct NodeStats {
    pub incarnation: u64,
    /// When it was taken, on a clock of the node's own.
    pub millis: u64,
    pub commits: u64,
    pub refusals: u64,
    pub failovers: u64,
    /// How many commits took just under each number of microseconds.
    pub waits: BTreeMap<u64, u64>,
    pub copies: Vec<CopyStatus>,
    pub hot_rows: Vec<HotRow>,
    pub resilience: Option<Resilience>,
    #[serde(default)]
    pub longest_lock_wait: Duration,
    #[serde(default)]
    pub statements: statements::Counts,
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
            let (table, key) = shard.engine.describe_key(&catalog, row.space, &row.key)?;
            Some(HotRow {
                table,
                key,
                node: status.profile.name.clone(),
                rate: row.meetings_per_second,
            })
        });
        NodeStats {
            failovers: node.counts().get("failover").copied().unwrap_or(0),
            hot_rows: hot_rows.take(HOT_ROWS_SHOWN).collect(),
            copies: status.copies,
            resilience: node.resilience(),
            longest_lock_wait: node.client().longest_lock_wait(),
            statements: statements::counts_of(shard),
            ..NodeStats::counts(shard)
        }
    }

    /// Only what the plots need.
    pub fn counts(shard: &Shard) -> NodeStats {
        let sql = shard.frontend.metrics();
        let waits = sql.latency.buckets().filter(|(_, count)| *count > 0);
        NodeStats {
            incarnation: shard.node().hello().incarnation.0,
            millis: shard.driver.uptime().as_millis() as u64,
            commits: sql.committed,
            refusals: sql.refused,
            waits: waits.map(|(bound, count)| (bound.as_micros() as u64, count)).collect(),
            ..NodeStats::default()
        }
    }

    /// Adds those of another shard.
    pub fn merge(mut self, other: NodeStats) -> NodeStats {
        self.commits += other.commits;
        self.refusals += other.refusals;
        self.failovers += other.failovers;
        self.waits = add_counts(self.waits, other.waits);
        self.longest_lock_wait = self.longest_lock_wait.max(other.longest_lock_wait);
        self.statements = statements::add(self.statements, other.statements);
        self.copies.extend(other.copies);
        self.copies.sort_by_key(|copy| copy.partition);
        self.hot_rows.extend(other.hot_rows);
        self.hot_rows.sort_by_key(|row| Reverse(row.rate));
        self.hot_rows.truncate(HOT_ROWS_SHOWN);
        self
    }
}
