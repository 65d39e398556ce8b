//! A node's write-ahead log: replay at startup, and the group-commit thread.
//!
//! The thread fsyncs whatever any shard has queued during the last fsync, so groups grow with the
//! load, and nothing waits on a timer.

use std::collections::VecDeque;
use std::io::{
    self,
    ErrorKind::{QuotaExceeded, StorageFull},
};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::thread::CpuSet;
use shardline_replication::{Config, Histogram, LogQueue, Replay, WriteNumber};
use shardline_sql::SqlEngine;
use shardline_transaction::{Node, ShardSeed};
use shardline_wal::Error;

use super::full_disk::{Stalled, Stalls};
use super::renewal::Renewer;
use super::replay::{self, Opened};
use super::{Log, ReplayProgress, Storage};
use crate::tuning::affinity;

/// The exit status for a disk that is failing, or too full to start on, `EX_IOERR`. Starting again would not help: the
/// node would take back its partitions, only to make them fail over once more.
pub const DISK_FAILED: u8 = 74;

/// Whether the disk is to blame for a node that could not start.
pub fn is_disk_failure(error: &anyhow::Error) -> bool {
    let is_full = |cause: &io::Error| matches!(cause.kind(), StorageFull | QuotaExceeded);
    matches!(error.downcast_ref(), Some(Error::DiskFull { .. } | Error::Io { .. }))
        || error.downcast_ref().is_some_and(is_full)
}

/// Rebuilds the node from its log. `finish` may add to a log that is sound, as a standby does, and
/// `start` makes the shards of the replayed state.
///
/// What lies before damage is not known to be the latest state, so none of it is used. The node
/// starts empty and takes its data from the other replicas, provided that there can be any.
pub fn recover(
    directory: &Path,
    storage: &Storage,
    config: &Config,
    (sharers, memory_limit, progress): (u32, u64, &ReplayProgress),
    finish: impl FnOnce((Replay, Log)) -> Result<(Replay, Log)>,
    start: impl Fn(Replay) -> Vec<ShardSeed>,
) -> Result<(Vec<ShardSeed>, Log)> {
    let Opened { log, replayed, version } =
        replay::open(directory, storage, sharers, config, (memory_limit, progress))?;
    let damage = match log {
        Ok(log) => {
            // An older log is raised.
            if let Some(version) = version.filter(|&it| it > config.profile.release.latest) {
                let supported = config.profile.release.check(version);
                supported
                    .with_context(|| format!("cannot use the log in {}", directory.display()))?;
            }
            // Its checksums hold, so this is no accident of the disk, and it must not be set aside.
            let replayed = replayed.with_context(|| {
                format!("{} was written by another version of Shardline", directory.display())
            })?;
            let (replayed, log) = finish((replayed, log))?;
            return Ok((start(replayed), log));
        }
        Err(damage @ Error::Damaged { .. }) => damage,
        Err(error) => return Err(error.into()),
    };

    let first = |read| Node::from_seed(start(read).remove(0), Rc::new(SqlEngine::new()));
    let members = replayed.map(|read| first(read).status().members).unwrap_or_default();
    let has_peers = members.iter().any(|m| m.is_present() && m.profile.id() != config.profile.id());
    if !has_peers && config.seeds.is_empty() {
        bail!(
            "{damage}. This node knows of no other to catch up from, so it has changed nothing. If \
             it belongs to a cluster, start it with --join; otherwise restore a backup"
        );
    }
    let kept_in = shardline_wal::set_aside(directory)?;
    _ = super::set_aside::BY_THIS_START.set(kept_in.clone());
    tracing::error!(
        %damage, kept_in = %kept_in.display(),
        "the log is damaged; starting empty, to catch up from the other replicas"
    );
    Ok((start(Replay::default()), storage.open(directory)?))
}

/// The node's end of the disk thread. The queue has no limit of its own: a transaction waits for its
/// write, and checkpoints and copies pace themselves by what has been synced.
pub struct Disk {
    queue: Arc<LogQueue>,
    thread: Thread,
    progress: Arc<Progress>,
}

#[derive(Default)]
pub struct Progress {
    synced: AtomicU64,
    is_stamp_due: AtomicBool,
    allocated_bytes: AtomicU64,
    stalls: Stalls,
    pub syncs: AtomicU64,
    pub sync_micros: AtomicU64,
    /// From the start of a group's write to the end of its fsync.
    pub sync_times: Mutex<Histogram>,
    pub bytes_written: AtomicU64,
    pub log_bytes: AtomicU64,
}

impl Disk {
    /// Each shard's waker is woken after a sync that had a write of its own.
    pub fn start(
        log: Log,
        (directory, storage): (PathBuf, Storage),
        queue: Arc<LogQueue>,
        cpus: Option<CpuSet>,
        wakers: Vec<Waker>,
    ) -> Result<Disk> {
        let allocated_bytes = log.files.allocated_bytes().into();
        let progress = Arc::new(Progress { allocated_bytes, ..Progress::default() });
        queue.offer_renewals();
        let (queued, reported) = (queue.clone(), progress.clone());
        let thread = thread::Builder::new().name("disk".into()).spawn(move || {
            affinity::pin_to(cpus);
            affinity::ask_for_short_slices();
            // After a failed sync the kernel may have dropped the pages, so trying again proves nothing.
            if let Err(error) =
                write_groups(log, (&directory, &storage), &queued, &reported, &wakers)
            {
                tracing::error!(%error, "the log cannot be written, so this node stops");
                std::process::exit(DISK_FAILED.into());
            }
        })?;
        Ok(Disk { queue, thread: thread.thread().clone(), progress })
    }

    pub fn wake(&self) {
        if !self.queue.is_empty() {
            self.thread.unpark();
        }
    }

    /// See [`shardline_wal::Log::stamp`].
    pub fn stamp_anew(&self) {
        self.progress.is_stamp_due.store(true, Ordering::Relaxed);
        self.thread.unpark();
    }

    pub fn synced(&self) -> WriteNumber {
        WriteNumber(self.progress.synced.load(Ordering::Acquire))
    }

    /// See [`shardline_wal::Log::allocated_bytes`].
    pub fn allocated_bytes(&self) -> u64 {
        self.progress.allocated_bytes.load(Ordering::Relaxed)
    }

    /// Whether a write has found no room, whatever the file system says is free.
    pub fn was_lately_full(&self) -> bool {
        self.progress.stalls.are_recent()
    }

    pub fn progress(&self) -> &Progress {
        &self.progress
    }
}

/// A few nodes on a disk wait alike. Of hundreds that lengthen their logs at once, some wait for
/// seconds while their neighbours do not, and failing those over would only lengthen the queue.
pub fn longest_queue(sharers: u32) -> Duration {
    Duration::from_millis(5) * sharers.saturating_sub(32)
}

fn write_groups(
    mut log: Log,
    (directory, storage): (&Path, &Storage),
    queue: &LogQueue,
    progress: &Progress,
    wakers: &[Waker],
) -> Result<(), Error> {
    progress.log_bytes.store(log.files.bytes(), Ordering::Relaxed);
    let (mut is_stamped, mut left_over, mut renewer) = (false, VecDeque::new(), Renewer::default());
    loop {
        let mut group = if left_over.is_empty() { queue.take_all() } else { left_over };
        let size = log.group_size(group.iter().map(|write| write.bytes.len()));
        left_over = group.split_off(size.min(group.len()));
        if progress.is_stamp_due.swap(false, Ordering::Relaxed) && is_stamped {
            log.files.stamp();
        }
        let Some(last) = group.back().map(|write| write.number) else {
            thread::park();
            continue;
        };
        let batches: Vec<&[u8]> = group.iter().map(|write| &write.bytes[..]).collect();
        if !is_stamped {
            log.files.begin_stamping();
            is_stamped = true;
        }
        let began = Instant::now();
        let is_sealed = group.iter().any(|write| write.is_only_copy);
        let position = log.files.next_position();
        match if is_sealed { log.append_sealed(&batches) } else { log.append(&batches) } {
            Err(cause @ Error::DiskFull { .. }) => {
                tracing::error!(%cause, "the log has no room, so this node stores nothing until space is freed");
                drop(log);
                let (group, later) = (&mut group, &mut left_over);
                let stalled = Stalled { group, position, is_sealed, later, queue };
                log = progress
                    .stalls
                    .wait_out(|| stalled.append_when_there_is_room(directory, storage))?;
                log.files.begin_stamping();
            }
            result => _ = result?,
        }
        progress.synced.store(last.0, Ordering::Release);
        group.iter().for_each(|write| wakers[write.shard.index()].wake_by_ref());
        progress.sync_times.lock().expect("its users do not panic").record(began.elapsed());

        let mut latest_first = group.iter().rev().zip(0..);
        if let Some(keep) = latest_first.find_map(|(write, later)| Some(write.keep? + later)) {
            log.files.trim(keep);
        }
        renewer.advance(&mut log, directory, queue, last);
        let bytes = group.iter().map(|write| write.bytes.len() as u64).sum();
        progress.syncs.fetch_add(1, Ordering::Relaxed);
        progress.sync_micros.fetch_add(began.elapsed().as_micros() as u64, Ordering::Relaxed);
        progress.bytes_written.fetch_add(bytes, Ordering::Relaxed);
        progress.allocated_bytes.store(log.files.allocated_bytes(), Ordering::Relaxed);
        progress.log_bytes.store(log.files.bytes(), Ordering::Relaxed);
    }
}
