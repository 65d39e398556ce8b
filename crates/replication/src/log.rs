//! What a node writes to its disk. The log is its only file: checkpoints go into it too.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::directory::News;
use crate::image::Chunk;
use crate::{EpochNumber, LogWrite, PartitionId, Position, Stamp, Standing, Time, WriteNumber};

/// Each group commit is padded to a whole block of the disk, which wastes about this much.
const PADDING_BYTES: u64 = 2048;

/// A place in the log: how much lies before it, from the first write that the node found there.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct Bookmark {
    writes: u64,
    pub bytes: u64,
}

impl Bookmark {
    pub fn after(self, write: &[u8]) -> Bookmark {
        Bookmark { writes: self.writes + 1, bytes: self.bytes + write.len() as u64 }
    }
}

/// Consecutive records of one partition, as they go to the log and to a follower.
#[derive(Deserialize, Serialize)]
pub(crate) struct Run<'a> {
    pub after: Stamp,
    pub floor: Position,
    #[serde(borrow)]
    pub records: Vec<(EpochNumber, &'a Bytes)>,
}

/// Records may be secret, so a trace only counts them.
impl std::fmt::Debug for Run<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Run { after, floor, records } = self;
        write!(f, "Run {{ after: {after:?}, floor: {floor:?}, records: {} }}", records.len())
    }
}

impl<'a> Run<'a> {
    pub fn new(
        after: Stamp,
        floor: Position,
        records: impl Iterator<Item = (EpochNumber, &'a [u8])>,
    ) -> Run<'a> {
        let records = records.map(|(epoch, batch)| (epoch, Bytes::new(batch))).collect();
        Run { after, floor, records }
    }

    pub fn iter(&self) -> impl Iterator<Item = (EpochNumber, &[u8])> {
        self.records.iter().map(|(epoch, batch)| (*epoch, &batch[..]))
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum Entry<'a> {
    Directory(News),
    Standing(PartitionId, Box<Standing>),
    /// Replaces any copy by one without rows, which starts after this stamp.
    Open(PartitionId, Stamp),
    /// A checkpoint's `Open`. It counts only if what came before has been trimmed away.
    Reopen(PartitionId, Stamp),
    Records(PartitionId, #[serde(borrow)] Run<'a>),
    Chunk(PartitionId, #[serde(borrow)] Chunk<'a>),
    Drop(PartitionId),
}

/// Gathers each turn's entries into one write, and knows which writes are synced.
#[derive(Default)]
pub(crate) struct Log {
    buffer: Vec<u8>,
    /// Where the buffer will go.
    end: Bookmark,
    /// Where the log is needed from, and where the disk was last told that it is.
    needed: Bookmark,
    kept: Bookmark,
    /// Whether the next sync may be for a checkpoint's sake alone.
    padding_is_excused: bool,
    /// Whether a write is wanted only to try the disk.
    trial: bool,
    /// Since when another node of the machine has waited for it, if no sync has ended since that news.
    suspected_at: Option<Time>,
    issued: WriteNumber,
    /// When each write that is not yet synced was issued, oldest first.
    unsynced: VecDeque<Time>,
}

impl Log {
    pub fn continuing(end: Bookmark) -> Log {
        Log { end, ..Log::default() }
    }

    pub fn append(&mut self, entry: &Entry) {
        postcard::to_io(entry, &mut self.buffer).expect("writing to memory cannot fail");
    }

    /// All that has been written, with an estimate of its padding.
    pub fn bytes(&self) -> u64 {
        self.end.bytes + self.buffer.len() as u64
    }

    /// The place of the next entry.
    pub fn bookmark(&self) -> Bookmark {
        Bookmark { bytes: self.bytes(), ..self.end }
    }

    /// What lies before may be dropped once all that has been appended so far is synced.
    pub fn keep_from(&mut self, needed: Bookmark) {
        self.needed = needed;
    }

    /// Or the padding of its own syncs would keep a checkpoint going for ever.
    pub fn excuse_padding(&mut self) {
        self.padding_is_excused = true;
    }

    /// The write that must be synced for everything appended so far to be on the disk.
    pub fn horizon(&self) -> WriteNumber {
        WriteNumber(self.issued.0 + u64::from(!self.buffer.is_empty()))
    }

    pub fn synced(&self) -> WriteNumber {
        WriteNumber(self.issued.0 - self.unsynced.len() as u64)
    }

    pub fn set_synced(&mut self, write: WriteNumber) {
        assert!(write <= self.issued, "the disk synced a write that was never issued");
        self.suspected_at = None;
        if !std::mem::take(&mut self.padding_is_excused) {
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
    pub fn try_disk(&mut self) {
        self.trial = self.unsynced.is_empty();
    }

    /// Counts the disk as stalled since an earlier time, until a sync shows otherwise.
    pub fn suspect_disk(&mut self, since: Time) {
        self.suspected_at.get_or_insert(since);
        self.try_disk();
    }

    pub fn poll_write(&mut self, now: Time) -> Option<LogWrite> {
        let trims = self.needed.writes > self.kept.writes;
        if self.buffer.is_empty() && !trims && !self.trial {
            return None;
        }
        self.issued.0 += 1;
        self.trial = false;
        self.unsynced.push_back(now);
        let bytes = std::mem::replace(&mut self.buffer, Vec::with_capacity(1000));
        (self.end, self.kept) = (self.end.after(&bytes), self.needed);
        let keep = trims.then(|| self.end.writes - self.needed.writes);
        Some(LogWrite { number: self.issued, bytes, keep })
    }
}
