//! A node's counts over the last minutes, so that a console which is opened after trouble shows it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::stats::NodeStats;
use super::unix_millis;
use crate::node::Handle;

const STEP_MS: u64 = 5000;
pub const KEPT_MS: u64 = 300_000;

/// By Unix time. All nodes count at the same moments, as far as their clocks agree.
pub type Past = BTreeMap<u64, NodeStats>;

pub async fn keep(node: Handle, past: Arc<Mutex<Past>>) {
    loop {
        let now = unix_millis();
        let next = (now + 1).next_multiple_of(STEP_MS);
        tokio::time::sleep(Duration::from_millis(next - now)).await;
        let counts = node.gather(NodeStats::counts, NodeStats::merge).await;
        let mut past = past.lock();
        past.retain(|&at, _| at < next && next - at < KEPT_MS);
        past.insert(next, counts);
    }
}
