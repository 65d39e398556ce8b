//! Keeps a node's [`Marks`] in two files beside its log, each a list of partitions that exists only if there
//! are any. An operator vouches for the disk by deleting `log/unwitnessed`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use shardline_replication::timeouts::{EXPIRY, FAILOVER, HEARTBEAT, LATE, TICK};
use shardline_replication::{Marks, PartitionId};
use shardline_transaction::Node;
use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;
use signal_hook::low_level::exit;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::directory::write_durably;
use super::disk::DISK_FAILED;
use super::{Handle, Server};
use crate::http::admin::MAX_PARTITIONS;

pub const UNWITNESSED: &str = "unwitnessed";
/// How long open transactions are waited for. It leaves time to seal the log before the process must end.
const LAST_TRANSACTIONS: Duration = Duration::from_secs(3);
const AWAITING_THIRD: &str = "awaiting-third-machine";

pub fn read_marks(log: &Path) -> Result<Marks> {
    let (unwitnessed, awaiting_third) = (log.join(UNWITNESSED), log.join(AWAITING_THIRD));
    Ok(Marks { unwitnessed: read_list(&unwitnessed)?, awaiting_third: read_list(&awaiting_third)? })
}

/// A file that is no such list stands for every partition.
fn read_list(path: &Path) -> Result<BTreeSet<PartitionId>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == NotFound => return Ok(BTreeSet::new()),
        read => read.with_context(|| format!("could not read {}", path.display()))?,
    };
    let all = |_| (0..MAX_PARTITIONS).map(PartitionId).collect();
    Ok(serde_json::from_slice(&bytes).unwrap_or_else(all))
}

fn write_list(path: &Path, partitions: &BTreeSet<PartitionId>) -> Result<()> {
    if !partitions.is_empty() {
        // An empty file needs no free block, and says no less.
        return write_durably(path, &serde_json::to_vec(partitions)?)
            .or_else(|_| write_durably(path, &[]));
    }
    match fs::remove_file(path) {
        Err(error) if error.kind() == NotFound => Ok(()),
        removed => Ok(removed.and_then(|()| File::open(path.with_file_name("."))?.sync_all())?),
    }
}

/// Returns whether it could. A partition that changes files is in both, rather than neither, after a crash.
fn write_marks(log: &Path, marks: &Marks) -> bool {
    write_list(&log.join(AWAITING_THIRD), &marks.awaiting_third)
        .and_then(|()| write_list(&log.join(UNWITNESSED), &marks.unwitnessed))
        .inspect_err(|error| warn!(%error, "cannot record whether the log has a witness"))
        .is_ok()
}

/// Also lets a node with marks write its last ones, when SIGTERM comes. A node that is drained or about to
/// restart first lets its clients finish their transactions.
pub async fn keep_mark(server: Rc<Server>, handle: Handle, log: PathBuf) {
    let node = server.shard.node();
    let is_marked = || !node.marks_on_disk().unwitnessed.is_empty();
    if is_marked() {
        warn!(
            file = %log.join(UNWITNESSED).display(),
            "this node stopped while it had no witness, so its disk does not show that it is current. \
             If partitions are refused, and this disk has not been put back to a snapshot, delete that file"
        );
    }
    let is_prompt = Arc::new(AtomicBool::new(true));
    let mut terminated = delay_termination(is_prompt.clone()).expect("SIGTERM can be handled");
    while timeout(HEARTBEAT, &mut terminated).await.is_err() {
        if is_marked() && is_deleted(log.join(UNWITNESSED)).await {
            node.vouch_for_disk();
        }
        let wanted = node.marks();
        let is_unmarked = wanted.unwitnessed.is_empty() && !is_marked();
        is_prompt.store(is_unmarked && !node.is_leaving(), Ordering::SeqCst);
        if wanted != node.marks_on_disk() {
            let log = log.clone();
            let written = spawn_blocking(move || write_marks(&log, &wanted).then_some(wanted));
            if let Some(marks) = written.await.expect("a panic aborts") {
                node.on_marks_written(marks);
            }
        }
    }
    if node.is_leaving() {
        handle.close_sessions_for(2 * LAST_TRANSACTIONS);
        let began = Instant::now();
        while handle.sessions().await > 0 && began.elapsed() < LAST_TRANSACTIONS {
            sleep(TICK).await;
        }
    }
    seal_and_exit(node, &log).await
}

async fn is_deleted(path: PathBuf) -> bool {
    matches!(spawn_blocking(move || path.try_exists()).await, Ok(Ok(false)))
}

/// Unless the flag is set, SIGTERM is only reported, and ends the process after a while.
fn delay_termination(is_prompt: Arc<AtomicBool>) -> Result<oneshot::Receiver<()>> {
    signal_hook::flag::register_conditional_shutdown(SIGTERM, 0, is_prompt)?;
    let (mut signals, (report, reported)) = (Signals::new([SIGTERM])?, oneshot::channel());
    thread::Builder::new().name("termination".into()).spawn(move || {
        signals.forever().next();
        _ = report.send(());
        thread::sleep(FAILOVER + 2 * EXPIRY);
        exit(0)
    })?;
    Ok(reported)
}

async fn seal_and_exit(node: &Node, log: &Path) {
    let began = Instant::now();
    // The end of a partner's connection may be yet to be read.
    sleep(LATE).await;
    while node.should_end_last() && began.elapsed() < FAILOVER {
        // Not at once, or two that are stopped together would each wait for the other.
        if began.elapsed() >= FAILOVER / 3 {
            node.announce_end();
        }
        sleep(TICK).await;
    }
    exit(if write_marks(log, &node.last_marks()) { 0 } else { DISK_FAILED.into() })
}
