//! Deletes damaged logs once no partition can need them, if they take a good part of the disk's room
//! or a `CHECKPOINT` comes.

use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shardline_replication::timeouts::FAILOVER;
use tokio::task::spawn_blocking;
use tracing::{info, warn};

use super::Server;

/// An earlier one may be all that is left of another cluster, so only an operator deletes it.
pub static BY_THIS_START: OnceLock<PathBuf> = OnceLock::new();
/// Whether every partition has gone on from that one.
static IS_OUTLIVED: AtomicBool = AtomicBool::new(false);

/// Takes each log with its size, and watches them until all have gone. An operator may move any away.
pub async fn free_when_needless(server: Rc<Server>, mut logs: Vec<(PathBuf, u64)>) {
    let is_in_the_way =
        |bytes| server.common.memory.room().is_some_and(|it| bytes > it.disk.for_log / 8);
    let (disk, mut own) = (&server.disk_space, BY_THIS_START.get());
    loop {
        disk.has_large_damaged_log.set(is_in_the_way(logs.iter().map(|(_, bytes)| bytes).sum()));
        let large = logs.iter().find(|(path, bytes)| Some(path) == own && is_in_the_way(*bytes));
        disk.reclaimable.set(large.map_or(0, |(_, bytes)| *bytes));
        if logs.is_empty() {
            return;
        }
        let is_outlived = own.is_some() && server.shard.node().has_outlived_earlier_logs();
        IS_OUTLIVED.store(is_outlived, Relaxed);
        let is_needless = large.is_some() && is_outlived;
        let needless = own.take_if(|_| is_needless);
        if is_needless {
            disk.reclaimable.set(0);
        }
        let review = move || {
            needless.into_iter().for_each(|path| delete(path));
            logs.retain(|(path, _)| path.exists());
            logs
        };
        logs = spawn_blocking(review).await.expect("a panic aborts");
        tokio::time::sleep(FAILOVER).await;
    }
}

pub fn delete_needless() {
    let needless = BY_THIS_START.get().filter(|it| IS_OUTLIVED.load(Relaxed) && it.exists());
    needless.into_iter().for_each(|path| delete(path));
}

fn delete(path: &Path) {
    match fs::remove_dir_all(path) {
        Ok(()) => info!(?path, "deleted a damaged log, whose partitions have been rebuilt"),
        Err(error) => warn!(?path, %error, "could not delete a damaged log"),
    }
}
