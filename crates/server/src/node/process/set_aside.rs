//! Deletes damaged logs once no partition can need them, if they take a good part of the disk's room.

use std::fs;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::OnceLock;

use shardline_replication::timeouts::FAILOVER;
use tokio::task::spawn_blocking;
use tracing::{info, warn};

use super::Server;

/// An earlier one may be all that is left of another cluster, so only an operator deletes it.
pub static BY_THIS_START: OnceLock<PathBuf> = OnceLock::new();

/// Takes each log with its size.
pub async fn free_when_needless(server: Rc<Server>, mut logs: Vec<(PathBuf, u64)>) {
    logs.retain(|(path, _)| Some(path) == BY_THIS_START.get());
    let bytes: u64 = logs.iter().map(|(_, bytes)| bytes).sum();
    let is_in_the_way =
        || server.common.memory.room().is_some_and(|it| bytes > it.disk.for_log / 8);
    while bytes > 0 && !(is_in_the_way() && server.shard.node().has_outlived_earlier_logs()) {
        server.disk_space.reclaimable.set(if is_in_the_way() { bytes } else { 0 });
        tokio::time::sleep(FAILOVER).await;
    }
    server.disk_space.reclaimable.set(0);
    for (path, _) in logs {
        spawn_blocking(move || match fs::remove_dir_all(&path) {
            Ok(()) => info!(?path, "deleted a damaged log, whose partitions have been rebuilt"),
            Err(error) => warn!(?path, %error, "could not delete a damaged log"),
        });
    }
}
