//! Keeps the empty file `log/unwitnessed` for as long as no third machine knows how far the log has got.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Instant;

use shardline_replication::timeouts::{FAILOVER, HEARTBEAT, REFRESH};
use tokio::task::spawn_blocking;
use tracing::warn;

use super::Server;

const MARK: &str = "unwitnessed";

pub fn is_marked(log: &Path) -> io::Result<bool> {
    log.join(MARK).try_exists()
}

pub async fn keep_mark(server: Rc<Server>, log: PathBuf) {
    let node = server.shard.node();
    if node.was_unwitnessed() {
        warn!(
            file = %log.join(MARK).display(),
            "this node stopped while an arbiter was away, so nothing shows that its disk is current. \
             If partitions are refused, and this disk has not been put back to a snapshot, delete that file"
        );
    }
    let (mut lacked, mut since, mut has_mark) = (false, Instant::now(), true);
    loop {
        tokio::time::sleep(HEARTBEAT).await;
        let (lacks, is_in_doubt) = (node.is_unwitnessed(), node.was_unwitnessed());
        if std::mem::replace(&mut lacked, lacks || is_in_doubt) != lacked {
            since = Instant::now();
        }
        let wanted = match lacks {
            // The machines of a cluster that is being stopped do not all end at once.
            true if since.elapsed() > FAILOVER - REFRESH => Some(true),
            // By then an arbiter that has returned has had a report.
            false if !is_in_doubt && since.elapsed() > 2 * REFRESH => Some(false),
            _ => None,
        };
        if has_mark || wanted == Some(true) {
            let log = log.clone();
            match spawn_blocking(move || set_mark(&log, wanted)).await.expect("a panic aborts") {
                Ok(exists) => has_mark = exists,
                Err(error) => warn!(%error, "cannot record whether the log has a witness"),
            }
            node.set_marked_unwitnessed(has_mark);
        }
    }
}

/// Returns whether the mark is there now.
fn set_mark(log: &Path, wanted: Option<bool>) -> io::Result<bool> {
    let exists = is_marked(log)?;
    match wanted {
        Some(true) if !exists => File::create(log.join(MARK))?.sync_all()?,
        Some(false) if exists => fs::remove_file(log.join(MARK))?,
        _ => return Ok(exists),
    }
    File::open(log)?.sync_all()?;
    Ok(!exists)
}
