//! What a node's transactions are doing, for operators.

use serde::{Deserialize, Serialize};
use shardline_replication::PartitionId;
use shardline_store::Space;

/// One partition, as its primary sees it.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Activity {
    pub partition: PartitionId,
    pub lock_waits: Vec<LockWait>,
    pub in_doubt: Vec<InDoubt>,
    /// The rows that transactions most often met each other on, lately.
    pub hot_rows: Vec<HotRow>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LockWait {
    pub attempt: String,
    pub space: Space,
    /// The key, or the start of the range.
    pub key: Vec<u8>,
    pub mode: crate::Mode,
    pub waited_micros: u64,
}

/// A prepared attempt whose outcome has not arrived.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct InDoubt {
    pub attempt: String,
    pub home: PartitionId,
    pub waited_micros: u64,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct HotRow {
    pub space: Space,
    pub key: Vec<u8>,
    pub meetings_per_second: u32,
}
