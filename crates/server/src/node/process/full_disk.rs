//! A disk that is full to its last block. The log frees what it can, and the node waits for the rest.
//!
//! To the cluster, waiting is a stalled disk: nothing is acknowledged, and the partitions fail over.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use shardline_replication::Sieve;
use shardline_wal::{Error, Log, Route, SEGMENT_BYTES, Thinning};
use tracing::{error, info, warn};

use super::disk_space::DiskWatch;

/// For the next segment, and the manifest.
const LEAST_FREE_BYTES: u64 = SEGMENT_BYTES + (1 << 20);
const RETRY: Duration = Duration::from_millis(200);

fn has_room(log: &Path, bytes: u64) -> bool {
    let free = DiskWatch::new(log).ok().and_then(|it| it.free_bytes());
    free.is_none_or(|it| it >= LEAST_FREE_BYTES + bytes)
}

/// If the log is damaged or the disk is failing, opening the log will say so.
fn thin(log: &Path) {
    let (began, mut sieve) = (Instant::now(), Sieve::default());
    let read = Thinning::read(log, |write| sieve.survey(write)).transpose();
    match read.map(|it| it?.rewrite(|write| sieve.thin(write))) {
        Some(Ok(())) => info!(seconds = began.elapsed().as_secs_f32(), "compacted the log"),
        Some(Err(error)) => warn!(%error, "could not compact all of the log"),
        None => {}
    }
}

/// Comes before a starting node's first write.
pub fn make_room_to_start(log: &Path) {
    if !has_room(log, 0) {
        thin(log);
    }
}

/// Appends a group once there is room for it, and returns the log, which it has opened again.
/// The first try has failed with `cause`.
pub fn append_when_there_is_room(
    failed: Log,
    (directory, route): (&Path, Route),
    (batches, is_sealed): (&[&[u8]], bool),
    (position, cause): (shardline_wal::Position, Error),
) -> Result<Log, Error> {
    error!(%cause, "the log has no room, so this node stores nothing until space is freed");
    drop(failed);
    let bytes = batches.iter().map(|batch| batch.len() as u64).sum();
    let try_again = || {
        let mut log = Log::open(directory, route, |_| {})?;
        log.resume(position, batches, is_sealed).map(|()| log)
    };
    thin(directory);
    loop {
        let began = Instant::now();
        if has_room(directory, bytes) {
            match try_again() {
                Err(Error::DiskFull { .. }) => {}
                result => return result.inspect(|_| info!("the log has room again")),
            }
        }
        // A quota need not show in the free space, and each try reads the whole log.
        thread::sleep(RETRY + 4 * began.elapsed());
    }
}
