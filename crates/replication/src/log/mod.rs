//! The node's write-ahead log, shared by all its replicas. It is the only file: checkpoints go into
//! it too. A write is the cluster version, in two bytes, and then entries.

pub(crate) mod checkpoint;
pub(crate) mod history;
pub(crate) mod replay;
pub(crate) mod snapshot;

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::cluster::directory::Delta;
use crate::log::snapshot::Chunk;
use crate::{
    Ancestor, ClusterId, ClusterVersion, EpochNumber, EpochState, LogWrite, Lsn, PartitionId,
    RecordId, Time, WriteNumber,
};

/// Each group commit is padded to a whole block of the disk, which wastes about this much.
const PADDING_BYTES: u64 = 2048;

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

/// Consecutive records of one partition, as they go to the log and to a follower.
#[derive(Deserialize, Serialize)]
pub(crate) struct RecordBatch<'a> {
    pub after: RecordId,
    pub commit_point: Lsn,
    #[serde(borrow)]
    pub records: Vec<(EpochNumber, &'a Bytes)>,
}

/// Records may be secret, so a trace only counts them.
impl std::fmt::Debug for RecordBatch<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let RecordBatch { after, commit_point, records } = self;
        write!(
            f,
            "RecordBatch {{ after: {after:?}, commit_point: {commit_point:?}, records: {} }}",
            records.len()
        )
    }
}

impl<'a> RecordBatch<'a> {
    pub fn new(
        after: RecordId,
        commit_point: Lsn,
        records: impl Iterator<Item = (EpochNumber, &'a [u8])>,
    ) -> RecordBatch<'a> {
        let records = records.map(|(epoch, batch)| (epoch, Bytes::new(batch))).collect();
        RecordBatch { after, commit_point, records }
    }

    pub fn iter(&self) -> impl Iterator<Item = (EpochNumber, &[u8])> + Clone {
        self.records.iter().map(|(epoch, batch)| (*epoch, &batch[..]))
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
}

/// Gathers each turn's entries into one write, and knows which writes are fsynced.
pub(crate) struct Log {
    version: ClusterVersion,
    /// The next write, or nothing if none is wanted yet.
    buffer: Vec<u8>,
    /// Whether the buffer has records that go to no other disk.
    pub is_only_copy: bool,
    /// Where the buffer will go.
    end: RedoPoint,
    /// Where the log is needed from, and where the disk was last told that it is.
    needed: RedoPoint,
    kept: RedoPoint,
    /// Whether the next fsync may be for a checkpoint's sake alone.
    padding_is_exempt: bool,
    /// Whether an empty write is wanted, to probe the disk.
    probe_wanted: bool,
    /// Since when another node on this machine has waited for the disk. Cleared by the next fsync.
    suspected_at: Option<Time>,
    issued: WriteNumber,
    /// When each write that is not yet fsynced was issued, oldest first.
    unsynced: VecDeque<Time>,
}

impl Log {
    pub fn continuing(end: RedoPoint, version: ClusterVersion) -> Log {
        Log {
            version,
            buffer: Vec::new(),
            is_only_copy: false,
            end,
            needed: RedoPoint::default(),
            kept: RedoPoint::default(),
            padding_is_exempt: false,
            probe_wanted: false,
            suspected_at: None,
            issued: WriteNumber::default(),
            unsynced: VecDeque::new(),
        }
    }

    pub fn version(&self) -> ClusterVersion {
        self.version
    }

    /// Puts it at the head of the next write, which is made even if it has no entries.
    pub fn set_version(&mut self, version: ClusterVersion) {
        self.version = version;
        self.begin_write();
        self.buffer[..2].copy_from_slice(&version.0.to_le_bytes());
    }

    fn begin_write(&mut self) {
        if self.buffer.is_empty() {
            self.buffer.extend(self.version.0.to_le_bytes());
        }
    }

    pub fn append(&mut self, entry: &Entry) {
        self.begin_write();
        postcard::to_io(entry, &mut self.buffer).expect("writing to memory cannot fail");
    }

    /// All that has been written, with an estimate of its padding.
    pub fn bytes(&self) -> u64 {
        self.end.bytes + self.buffer.len() as u64
    }

    /// The place of the next entry.
    pub fn redo_point(&self) -> RedoPoint {
        RedoPoint { bytes: self.bytes(), ..self.end }
    }

    /// What lies before may be dropped once all that has been appended so far is fsynced.
    pub fn keep_from(&mut self, needed: RedoPoint) {
        self.needed = needed;
    }

    /// Does not count the next fsync's padding, or a checkpoint's own padding would keep it going
    /// for ever.
    pub fn exempt_padding(&mut self) {
        self.padding_is_exempt = true;
    }

    /// The write that must be fsynced for everything appended so far to be on the disk.
    pub fn horizon(&self) -> WriteNumber {
        WriteNumber(self.issued.0 + u64::from(!self.buffer.is_empty()))
    }

    pub fn synced(&self) -> WriteNumber {
        WriteNumber(self.issued.0 - self.unsynced.len() as u64)
    }

    pub fn set_synced(&mut self, write: WriteNumber) {
        assert!(write <= self.issued, "the disk synced a write that was never issued");
        self.suspected_at = None;
        if !std::mem::take(&mut self.padding_is_exempt) {
            self.end.bytes += PADDING_BYTES;
        }
        self.unsynced.drain(..write.0.saturating_sub(self.synced().0) as usize);
    }

    /// How long the oldest write has waited for the disk.
    pub fn wait(&self, now: Time) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |&issued| now - issued)
    }

    /// How long the disk seems to have done nothing.
    pub fn stall(&self, now: Time) -> Duration {
        self.wait(now).max(self.suspected_at.map_or(Duration::ZERO, |since| now - since))
    }

    /// Makes sure that a write is under way.
    pub fn probe_disk(&mut self) {
        self.probe_wanted = self.unsynced.is_empty();
    }

    /// Counts the disk as stalled since an earlier time, until an fsync shows otherwise.
    pub fn suspect_disk(&mut self, since: Time) {
        self.suspected_at.get_or_insert(since);
        self.probe_disk();
    }

    pub fn poll_write(&mut self, now: Time) -> Option<LogWrite> {
        let trims = self.needed.writes > self.kept.writes;
        if self.buffer.is_empty() && !trims && !self.probe_wanted {
            return None;
        }
        self.begin_write();
        self.issued.0 += 1;
        self.probe_wanted = false;
        self.unsynced.push_back(now);
        let next = Vec::with_capacity((2 * self.buffer.len()).clamp(1000, 64 << 10));
        let bytes = std::mem::replace(&mut self.buffer, next);
        (self.end, self.kept) = (self.end.after(&bytes), self.needed);
        let keep = trims.then(|| self.end.writes - self.needed.writes);
        let is_only_copy = std::mem::take(&mut self.is_only_copy);
        Some(LogWrite { number: self.issued, bytes, keep, is_only_copy })
    }
}
