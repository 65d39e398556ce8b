//! A node's part in `CHECKPOINT`, which takes deleted rows and old values off every disk.
//!
//! Once the primaries have logged all that the order needs, two steps remain. Each must have ended on
//! all shards before the next begins.
//!
//! 1. *Shed:* a shard waits until nothing that it could log again is older than the order.
//! 2. *Renew:* the log goes on in new files. All that it had is checkpointed there, and the old files are deleted.
//!
//! Each step is polled until it is done. All this state is soft, so after a restart the order begins again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_store::FileId;

use crate::control::Control;
use crate::ids::Time;
use crate::log::RedoPoint;
use crate::log::queue::Queue;
use crate::timeouts::FAILOVER;
use crate::{CopyState, LogQueue, Lsn, MARK, PartitionId, Replication, WriteNumber};

/// An order that has not been polled for so long has ended. If it has not, its step begins again.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

/// Since cluster version 6.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum ErasureStep {
    Done,
    Working,
    /// It waits for this, which may never end.
    Blocked(String),
    Failed(String),
}

/// The work for each order, and when that was last polled. None sets another back, so each ends
/// however many follow it.
pub struct Orders<T>(BTreeMap<u64, (Time, T)>);

#[derive(Default)]
pub(crate) struct Erasure {
    shedding: Orders<Shedding>,
    /// Which of the node's renewals is awaited.
    renewal: Orders<u64>,
    /// When this shard was last asked to shed.
    polled_at: Option<Time>,
    /// How far the node's disk had got when this shard last saw it get further, and when that was.
    progress: (u64, Time),
}

impl Erasure {
    /// Whether an order waits for this shard. A retired replica has old rows, so it must go early.
    pub fn is_shedding(&self, now: Time) -> bool {
        self.polled_at.is_some_and(|at| now - at < FAILOVER)
    }

    /// For a step that waits for checkpoints to be written, or for old files to be freed.
    fn await_disk(&mut self, queue: &Queue, now: Time) -> ErasureStep {
        let bytes = queue.checkpoint_bytes + queue.renewals.freed_bytes;
        if bytes != self.progress.0 {
            self.progress = (bytes, now);
        }
        if queue.unsynced.front().is_some_and(|&issued| issued + FAILOVER < now) {
            ErasureStep::Blocked("its disk takes no writes, and may be full".into())
        } else if now - self.progress.1 > FAILOVER {
            ErasureStep::Blocked("its log is not being rewritten".into())
        } else {
            ErasureStep::Working
        }
    }
}

#[derive(Default)]
struct Shedding {
    /// Where each replica's log ended when it was first asked.
    ends: BTreeMap<PartitionId, Lsn>,
    /// The files that each partition had when nothing but those was left to wait for.
    files: Option<BTreeMap<PartitionId, BTreeSet<FileId>>>,
    /// Where the node's log ended then. A checkpoint that began earlier may have old rows.
    shed_at: RedoPoint,
}

/// What the shards and the disk's thread tell each other of renewals, which are numbered from 1.
#[derive(Default)]
pub(super) struct Renewals {
    wanted: u64,
    /// The last write before that wish. It must stay out of the new files.
    after: WriteNumber,
    ended: u64,
    failure: Option<String>,
    /// Whether anyone does them. A log in memory has no files.
    is_offered: bool,
    /// What has an older redo point is in the old files.
    pub began_at: RedoPoint,
    key: Option<String>,
    /// By all renewals so far.
    freed_bytes: u64,
    kept_files: Vec<String>,
}

impl<T> Default for Orders<T> {
    fn default() -> Self {
        Orders(BTreeMap::new())
    }
}

impl<T> Orders<T> {
    pub fn work_for(&mut self, order: u64, now: Time, begin: impl FnOnce() -> T) -> &mut T {
        self.are_over(now);
        let (polled_at, work) = self.0.entry(order).or_insert_with(|| (now, begin()));
        *polled_at = now;
        work
    }

    /// Forgets those that have ended, and says whether that was all.
    pub fn are_over(&mut self, now: Time) -> bool {
        self.0.retain(|_, (polled_at, _)| now - *polled_at < ABANDONED_AFTER);
        self.0.is_empty()
    }
}

/// For the disk's thread.
impl LogQueue {
    pub fn offer_renewals(&self) {
        self.lock().renewals.is_offered = true;
    }

    /// The renewal to begin, now that this write is fsynced.
    pub fn renewal_wanted(&self, synced: WriteNumber) -> Option<u64> {
        let renewals = &self.lock().renewals;
        (renewals.wanted > renewals.ended && synced >= renewals.after).then_some(renewals.wanted)
    }

    /// All writes from now on go to the new files.
    pub fn note_new_files(&self) {
        let queue = &mut *self.lock();
        queue.renewals.began_at = queue.end;
    }

    pub fn note_freed(&self, bytes: u64) {
        self.lock().renewals.freed_bytes += bytes;
    }

    /// Those that have rows, but that the renewal which is about to end may not delete.
    pub fn note_kept_files(&self, paths: Vec<String>) {
        self.lock().renewals.kept_files = paths;
    }

    /// Takes the id of the key that now encrypts the log, or else why it could not be renewed.
    pub fn end_renewal(&self, number: u64, outcome: Result<Option<String>, String>) {
        let renewals = &mut self.lock().renewals;
        (renewals.ended, renewals.failure) = (number, outcome.clone().err());
        renewals.key = outcome.unwrap_or_default();
    }
}

impl Replication {
    pub fn shed(&mut self, order: u64) -> ErasureStep {
        let mut erasure = std::mem::take(&mut self.checkpointer.erasure);
        let now = self.local.now;
        let work = erasure.shedding.work_for(order, now, Shedding::default);
        let step = match self.consult(|node| work.advance(node)) {
            ErasureStep::Working => erasure.await_disk(&self.local.log.queue.lock(), now),
            step => step,
        };
        erasure.polled_at = Some(now);
        self.checkpointer.erasure = erasure;
        step
    }

    /// For one shard of the node. It also returns the id of the log's key.
    pub fn renew_log(&mut self, order: u64) -> (ErasureStep, Option<String>) {
        // The disk's thread looks at its work only after a write.
        self.local.log.begin_write();
        let queue = &mut *self.local.log.queue.lock();
        let (erasure, now) = (&mut self.checkpointer.erasure, self.local.now);
        let awaited = *erasure.renewal.work_for(order, now, || {
            let renewals = &mut queue.renewals;
            (renewals.wanted, renewals.after) = (renewals.wanted + 1, queue.issued);
            renewals.wanted
        });
        let renewals = &queue.renewals;
        let step = match renewals.is_offered && renewals.ended < awaited {
            true => erasure.await_disk(queue, now),
            false => renewals.failure.clone().map_or(ErasureStep::Done, ErasureStep::Failed),
        };
        (step, renewals.key.clone())
    }

    /// See [`LogQueue::note_kept_files`].
    pub fn files_kept_by_renewal(&self) -> Vec<String> {
        self.local.log.queue.lock().renewals.kept_files.clone()
    }
}

impl Shedding {
    fn advance(&mut self, node: &mut Control) -> ErasureStep {
        if let Some(obstacle) = self.old_records(node) {
            self.files = None;
            return ErasureStep::Blocked(obstacle);
        }
        let files = self.files.get_or_insert_with(|| {
            self.shed_at = node.cx.log.redo_point();
            node.own_files()
        });
        let mut holders = files.iter().filter(|&(&it, files)| node.has_unused_file(it, files));
        match holders.next() {
            Some((PartitionId(number), _)) => ErasureStep::Blocked(format!(
                "partition {number} still has old files, which a snapshot may be reading"
            )),
            None if node.checkpointer.is_writing_since(self.shed_at) => ErasureStep::Working,
            None => ErasureStep::Done,
        }
    }

    /// Why a checkpoint could still log a record from before the order, or the rows as they were before it.
    fn old_records(&mut self, node: &Control) -> Option<String> {
        let moving = |PartitionId(number)| Some(format!("partition {number} is being moved"));
        let mut obstacle = node.in_transit.iter().next().and_then(|(&it, _)| moving(it));
        for (&partition, replica) in node.replicas.iter() {
            let Some(history) = &replica.history else { continue };
            let state = replica.status(&node.cx, 0).map(|it| it.state);
            if !matches!(state, Some(CopyState::Primary | CopyState::Backup)) {
                obstacle = moving(partition);
                continue;
            }
            let end = self.ends.entry(partition).or_insert(history.tip().lsn);
            // A failover may have undone its last records.
            *end = history.tip().lsn.min(*end);
            let commit_point = history.commit_point();
            let oldest = history.unarchived_through(commit_point).next();
            let has_spilled = history.rows().is_some_and(|it| it.view(MARK).has_cold_layers());
            if commit_point.lsn < *end {
                obstacle = Some(format!("partition {} has yet to commit", partition.0));
            } else if has_spilled || oldest.is_some_and(|run| run.after.lsn < *end) {
                obstacle = Some(format!("the archive lacks records of partition {}", partition.0));
            }
        }
        obstacle
    }
}
