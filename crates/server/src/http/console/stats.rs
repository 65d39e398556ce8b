//! What one node tells the console. Its size does not grow with the cluster's.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardline_replication::{CopyStatus, Resilience};

use crate::node::Server;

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
}

#[derive(Clone, Deserialize, Serialize)]
pub struct HotRow {
    pub table: String,
    pub key: String,
    pub node: String,
    pub rate: u32,
}

impl NodeStats {
    pub fn take(server: &Server) -> NodeStats {
        let (node, sql) = (server.shard.node(), server.shard.frontend.metrics());
        let status = node.status();
        let mut hot: Vec<_> = node.activity().into_iter().flat_map(|seen| seen.hot_rows).collect();
        hot.sort_by_key(|row| Reverse(row.meetings_per_second));
        let catalog = node.client().catalog();
        let hot_rows = hot.iter().filter_map(|row| {
            let (table, key) = server.shard.engine.describe_key(&catalog, row.space, &row.key)?;
            Some(HotRow {
                table,
                key,
                node: status.profile.name.clone(),
                rate: row.meetings_per_second,
            })
        });
        let waits = sql.latency.buckets().filter(|(_, count)| *count > 0);
        NodeStats {
            incarnation: node.hello().incarnation.0,
            millis: server.shard.driver.uptime().as_millis() as u64,
            commits: sql.committed,
            refusals: sql.refused,
            failovers: node.counts().get("failover").copied().unwrap_or(0),
            waits: waits.map(|(bound, count)| (bound.as_micros() as u64, count)).collect(),
            hot_rows: hot_rows.take(HOT_ROWS_SHOWN).collect(),
            copies: status.copies,
            resilience: node.resilience(),
        }
    }
}
