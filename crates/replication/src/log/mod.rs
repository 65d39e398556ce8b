//! The node's write-ahead log, shared by all its replicas. It is the only file: checkpoints go into
//! it too. A write is the cluster version, in two bytes, and then entries.

pub(crate) mod backlog;
mod budget;
pub(crate) mod checkpoint;
pub(crate) mod draft;
pub(crate) mod erasure;
pub(crate) mod genesis;
pub(crate) mod history;
pub(crate) mod queue;
pub(crate) mod replay;
pub(crate) mod run;
pub(crate) mod sieve;
pub(crate) mod snapshot;
mod tail;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_store::varint;

use crate::cluster::directory::Delta;
use crate::log::history::History;
use crate::log::run::{RecordBatch, RecordRun};
use crate::log::snapshot::Chunk;
use crate::net::packet::encode;
use crate::old_disks::starts::Listings;
use crate::{
    Ancestor, ClusterId, ClusterVersion, EpochState, Incarnation, LogQueue, Malformed, PartitionId,
    RecordId, ShardId, Time, WriteNumber,
};

/// An offset in the log, counted from the first write that the node found there.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct RedoPoint {
    writes: u64,
    pub bytes: u64,
}

impl RedoPoint {
    pub fn after(self, write: &[u8]) -> RedoPoint {
        RedoPoint { writes: self.writes + 1, bytes: self.bytes + write.len() as u64 }
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum Entry<'a> {
    Directory(Delta),
    EpochState(PartitionId, Box<EpochState>),
    /// Replaces any replica by one without rows, which starts after this record id.
    Open(PartitionId, RecordId),
    /// A checkpoint's `Open`. It counts only if what came before has been trimmed away.
    Reopen(PartitionId, RecordId),
    Records(PartitionId, #[serde(borrow)] RecordBatch<'a>),
    Chunk(PartitionId, #[serde(borrow)] Chunk<'a>),
    Drop(PartitionId),
    /// Since cluster version 3. This copy of a cluster goes on under a new id.
    Fork(ClusterId),
    /// Since cluster version 3. Follows a checkpoint's directory.
    Ancestors(VecDeque<(PartitionId, Ancestor)>),
    /// Since cluster version 4, in place of `Records`.
    Run(PartitionId, #[serde(borrow)] RecordRun<'a>),
    /// Since cluster version 4. Follows a `Reopen`: earlier records, up to this one, that the archive lacks.
    Backlog(PartitionId, #[serde(borrow)] RecordRun<'a>, RecordId),
    /// Since cluster version 4. See [`draft::Draft::note`].
    Note(u64, #[serde(borrow)] &'a serde_bytes::Bytes),
    /// Since cluster version 6. The node's latest starts on this log, oldest first.
    Starts(Vec<Incarnation>),
    /// Since cluster version 6. Empty once the node has been cleared.
    Listings(Listings),
}

impl Entry<'_> {
    /// Its position among the variants.
    const RUN: u8 = 9;

    /// Those of a write, each with its bytes. Nothing follows an error.
    pub fn all_in(write: &[u8]) -> impl Iterator<Item = Result<(Entry<'_>, &[u8]), Malformed>> {
        let mut rest = write.get(size_of::<ClusterVersion>()..);
        std::iter::from_fn(move || {
            let bytes = rest.take().filter(|it| !it.is_empty())?;
            Some(postcard::take_from_bytes(bytes).map_err(|_| Malformed).map(|(entry, after)| {
                rest = Some(after);
                (entry, &bytes[..bytes.len() - after.len()])
            }))
        })
    }

    /// The partition whose rows or records it is about.
    pub fn history_of(&self) -> Option<PartitionId> {
        match *self {
            Entry::Open(partition, _)
            | Entry::Reopen(partition, _)
            | Entry::Records(partition, _)
            | Entry::Run(partition, _)
            | Entry::Backlog(partition, ..)
            | Entry::Chunk(partition, _)
            | Entry::Drop(partition) => Some(partition),
            Entry::Directory(_)
            | Entry::EpochState(..)
            | Entry::Fork(_)
            | Entry::Ancestors(_)
            | Entry::Starts(_)
            | Entry::Listings(_)
            | Entry::Note(..) => None,
        }
    }

    /// Gives the bytes that postcard would for an [`Entry::Run`].
    #[inline(always)]
    pub fn encode_run(partition: PartitionId, run: RecordRun, to: &mut Vec<u8>) {
        varint::append::<8>(to, |head| head.bytes([Entry::RUN]).number(partition.0));
        run.encode(to);
    }
}

/// Gathers the entries of a shard's turn into one write, and knows which of its writes are fsynced.
///
/// It numbers them by itself, since a write's place in the node's log is not known until it is queued.
pub(crate) struct Log {
    pub queue: Arc<LogQueue>,
    shard: ShardId,
    version: ClusterVersion,
    /// The next write, or nothing if none is wanted yet.
    buffer: Vec<u8>,
    /// How much of it is a checkpoint's.
    background_bytes: u64,
    /// Whether the buffer has records that go to no other disk.
    pub is_only_copy: bool,
    submitted_bytes: u64,
    /// Where this shard needs the log from.
    needed: RedoPoint,
    /// Whether an empty write is wanted, to probe the disk.
    probe_wanted: bool,
    issued: WriteNumber,
    /// The queue's number for each write that is not yet fsynced, oldest first.
    unsynced: VecDeque<WriteNumber>,
}

impl Log {
    pub fn new(queue: Arc<LogQueue>, shard: ShardId, version: ClusterVersion) -> Log {
        Log {
            queue,
            shard,
            version,
            buffer: Vec::new(),
            background_bytes: 0,
            is_only_copy: false,
            submitted_bytes: 0,
            needed: RedoPoint::default(),
            probe_wanted: false,
            issued: WriteNumber::default(),
            unsynced: VecDeque::new(),
        }
    }

    /// For the head of the next write.
    pub fn set_version(&mut self, version: ClusterVersion) {
        self.version = version;
    }

    pub fn version(&self) -> ClusterVersion {
        self.version
    }

    /// Makes sure that there is a next write, even if it has no entries.
    #[inline]
    pub fn begin_write(&mut self) {
        if self.buffer.is_empty() {
            self.buffer.extend(self.version.0.to_le_bytes());
        }
    }

    pub fn append(&mut self, entry: &Entry) {
        self.begin_write();
        encode(entry, &mut self.buffer);
    }

    #[inline]
    pub fn append_run(&mut self, partition: PartitionId, run: RecordRun) {
        self.begin_write();
        Entry::encode_run(partition, run, &mut self.buffer);
    }

    /// Appends a replica's commit point, and all its records after one.
    pub fn append_tail(&mut self, partition: PartitionId, history: &History, mut after: RecordId) {
        loop {
            let run;
            (run, after) = history.run_after(after, usize::MAX);
            self.append_run(partition, run);
            if after == history.tip() {
                return;
            }
        }
    }

    /// What lies before may be dropped once all that has been appended so far is fsynced.
    pub fn keep_from(&mut self, needed: RedoPoint) {
        self.needed = needed;
    }

    pub fn keep_also_from(&mut self, needed: RedoPoint) {
        self.needed = self.needed.min(needed);
    }

    /// Where the log is needed from, by this shard or by any other.
    pub fn needed_by_node(&self) -> RedoPoint {
        let queue = self.queue.lock();
        let others = queue.needed.iter().enumerate().filter(|it| it.0 != self.shard.index());
        others.map(|it| *it.1).fold(self.needed, Ord::min)
    }

    /// What has an older redo point must be checkpointed, for an [erasure](erasure).
    pub fn renewed_at(&self) -> RedoPoint {
        self.queue.lock().renewals.began_at
    }

    /// The write that must be fsynced for everything appended so far to be on the disk.
    pub fn horizon(&self) -> WriteNumber {
        WriteNumber(self.issued.0 + u64::from(!self.buffer.is_empty()))
    }

    pub fn synced(&self) -> WriteNumber {
        WriteNumber(self.issued.0 - self.unsynced.len() as u64)
    }

    /// All that this shard has appended.
    pub fn own_bytes(&self) -> u64 {
        self.submitted_bytes + self.buffer.len() as u64
    }

    /// All that the node has written but its checkpoints, with an estimate of the padding.
    pub fn foreground_bytes(&self) -> u64 {
        let queue = self.queue.lock();
        (queue.end.bytes + self.buffer.len() as u64).saturating_sub(queue.checkpoint_bytes)
    }

    /// The earliest place that the next entry can have. Other shards may yet queue writes before it.
    pub fn redo_point(&self) -> RedoPoint {
        let end = self.queue.lock().end;
        RedoPoint { bytes: end.bytes + self.buffer.len() as u64, ..end }
    }

    fn buffered_foreground_bytes(&self) -> u64 {
        (self.buffer.len() as u64)
            .saturating_sub(self.background_bytes + size_of::<ClusterVersion>() as u64)
    }

    /// Whether the node has lately logged nothing but checkpoints.
    pub fn is_quiet(&self, now: Time) -> bool {
        self.buffered_foreground_bytes() == 0 && self.queue.lock().budget.is_quiet(now)
    }

    /// How many of these bytes a checkpoint may append now. It must then [count](Log::count_as_checkpoint) them.
    pub fn reserve_background(&mut self, wanted: u64, now: Time) -> u64 {
        self.queue.lock().budget.reserve(wanted, self.buffered_foreground_bytes(), now)
    }

    /// Counts what was just appended as a checkpoint's. The next fsync's padding is not counted at all,
    /// or a checkpoint's own padding would keep it going for ever.
    pub fn count_as_checkpoint(&mut self, reserved: u64, bytes: u64) {
        // Logging the directory may have queued a part of them already.
        let buffered = bytes.min(self.buffer.len() as u64 - self.background_bytes);
        self.background_bytes += buffered;
        let mut queue = self.queue.lock();
        queue.budget.settle(reserved, buffered);
        queue.checkpoint_bytes += bytes;
        queue.padding_is_exempt = true;
    }

    /// `horizon` by the queue's numbers, provided that no other shard submits before this one.
    pub fn queue_horizon(&self) -> WriteNumber {
        WriteNumber(self.queue.lock().issued.0 + u64::from(!self.buffer.is_empty()))
    }

    /// Takes one of the queue's numbers.
    pub fn set_synced(&mut self, write: WriteNumber, now: Time) {
        while self.unsynced.pop_front_if(|number| *number <= write).is_some() {}
        self.queue.lock().set_synced(write, now);
    }

    pub fn report_syncs(&self, mut report: impl FnMut(Duration, Time)) {
        self.queue.lock().samples.drain(..).for_each(|(waited, at)| report(waited, at));
    }

    /// How long the node's oldest write has waited for the disk.
    pub fn wait(&self, now: Time) -> Duration {
        self.queue.lock().wait(now)
    }

    /// How long the disk seems to have done nothing.
    pub fn stall(&self, now: Time) -> Duration {
        let queue = self.queue.lock();
        queue.wait(now).max(queue.suspected_at.map_or(Duration::ZERO, |since| now - since))
    }

    /// Makes sure that a write is under way.
    pub fn probe_disk(&mut self) {
        self.probe_wanted = self.queue.lock().unsynced.is_empty();
    }

    /// Counts the disk as stalled since an earlier time, until an fsync shows otherwise.
    pub fn suspect_disk(&mut self, since: Time) {
        self.queue.lock().suspected_at.get_or_insert(since);
        self.probe_disk();
    }

    /// Queues the next write, if one is wanted.
    pub fn submit(&mut self, now: Time) {
        let mut queue = self.queue.lock();
        // In one step with the write, which may hold the checkpoint that has moved it.
        queue.needed[self.shard.index()] = self.needed;
        if self.buffer.is_empty() {
            if !queue.can_trim() && !self.probe_wanted {
                return;
            }
            self.buffer.extend(self.version.0.to_le_bytes());
        }
        self.issued.0 += 1;
        self.probe_wanted = false;
        let foreground = self.buffered_foreground_bytes();
        let background = std::mem::take(&mut self.background_bytes);
        queue.budget.on_queued(budget::Bytes { foreground, background }, now);
        self.submitted_bytes += self.buffer.len() as u64;
        let next = Vec::with_capacity((2 * self.buffer.len()).clamp(1000, 64 << 10));
        let bytes = std::mem::replace(&mut self.buffer, next);
        let is_only_copy = std::mem::take(&mut self.is_only_copy);
        self.unsynced.push_back(queue.push(self.shard, self.version, bytes, is_only_copy, now));
    }
}
