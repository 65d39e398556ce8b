//! A snapshot of a partition's rows as a series of chunks, for another node or for a checkpoint.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use shardline_store::{Image, Rows};

use crate::RecordId;
use crate::log::history::History;

#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Chunk<'a> {
    /// Random, since two snapshots of the same rows may be chunked differently.
    pub snapshot: u64,
    pub record_id: RecordId,
    pub index: u64,
    pub last: bool,
    #[serde(borrow, with = "serde_bytes")]
    pub rows: Cow<'a, [u8]>,
}

/// Rows may be secret, so a trace leaves them out.
impl std::fmt::Debug for Chunk<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Chunk { snapshot, record_id, index, last, .. } = self;
        write!(
            f,
            "Chunk {{ snapshot: {snapshot}, record_id: {record_id:?}, index: {index}, last: {last} }}"
        )
    }
}

impl Chunk<'_> {
    pub fn borrowed(&self) -> Chunk<'_> {
        Chunk { rows: Cow::Borrowed(&self.rows), ..*self }
    }
}

/// Reads a snapshot out as chunks.
pub(crate) struct SnapshotReader {
    snapshot: u64,
    record_id: RecordId,
    index: u64,
    rest: Option<Image>,
}

impl SnapshotReader {
    pub fn new(snapshot: u64, (record_id, rows): (RecordId, Rows)) -> SnapshotReader {
        SnapshotReader { snapshot, record_id, index: 0, rest: Some(Image::new(rows)) }
    }

    pub fn next(&mut self, bytes: usize) -> Option<Chunk<'static>> {
        let rows = Cow::Owned(self.rest.as_mut()?.next_chunk(bytes));
        let last = self.rest.take_if(|rest| rest.is_finished()).is_some();
        self.index += 1;
        Some(Chunk {
            snapshot: self.snapshot,
            record_id: self.record_id,
            index: self.index - 1,
            last,
            rows,
        })
    }
}

/// Reassembles a snapshot, and then replays the records that arrived since it was taken.
#[derive(Default)]
pub(crate) struct SnapshotReceiver {
    snapshot: u64,
    next: u64,
    rows: (RecordId, Rows),
    /// The last chunk, once it has come, and how long the tail was at the last slice.
    last: Option<(Chunk<'static>, u64)>,
}

impl SnapshotReceiver {
    pub fn is_under_way(&self) -> bool {
        self.next > 0
    }

    pub fn is_catching_up(&self) -> bool {
        self.last.is_some()
    }

    pub fn bytes(&self) -> u64 {
        self.rows.1.bytes() as u64
    }

    pub fn has(&self, chunk: &Chunk) -> bool {
        chunk.snapshot == self.snapshot && chunk.index < self.next
    }

    /// Takes the next chunk, or the first of another snapshot.
    pub fn take(&mut self, chunk: &Chunk, history: &History) -> bool {
        if history.is_complete() || !history.contains(chunk.record_id) {
            return false;
        }
        if chunk.index == 0 {
            let rows = (chunk.record_id, Rows::default());
            *self =
                SnapshotReceiver { snapshot: chunk.snapshot, rows, ..SnapshotReceiver::default() };
        }
        if (chunk.snapshot, chunk.index) != (self.snapshot, self.next) || self.is_catching_up() {
            return false;
        }
        self.rows.1.apply(&chunk.rows);
        self.next += 1;
        if chunk.last {
            let chunk = Chunk { rows: Cow::Owned(chunk.rows.to_vec()), ..*chunk };
            self.last = Some((chunk, history.tail_bytes()));
        }
        true
    }

    /// Replays about `bytes` more than the tail has grown. If that completes the replica, it
    /// returns the last chunk, which is logged only now: its presence in the log marks the replica
    /// as complete.
    pub fn catch_up(&mut self, history: &mut History, bytes: usize) -> Option<Chunk<'static>> {
        let (last, tail_bytes) = self.last.as_mut()?;
        let before = std::mem::replace(tail_bytes, history.tail_bytes());
        let bytes = bytes.saturating_add(tail_bytes.saturating_sub(before) as usize);
        match history.catch_up(last.record_id, &mut self.rows, bytes) {
            Some(false) => None,
            outcome => std::mem::take(self).last.zip(outcome).map(|((last, _), _)| last),
        }
    }
}
