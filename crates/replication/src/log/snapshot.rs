//! A snapshot of a partition's rows as a series of chunks, for another node or for a checkpoint.
//!
//! A chunk is a batch of whole rows. Since cluster version 3, it may instead be a piece of one row.

use std::borrow::Cow;
use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use shardline_store::{Image, Rows, clock_header, clock_of, is_valid};

use crate::RecordId;
use crate::log::backlog::SharedRun;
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
    /// That of an empty partition may still have a clock.
    pub fn has_rows(&self) -> bool {
        self.rows.len() > clock_of(&self.rows).map_or(0, |clock| clock_header(clock).len())
    }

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
    /// What is left of a row that is going in pieces.
    row: VecDeque<u8>,
    /// Earlier records that the archive lacks. They must arrive before the last chunk.
    pub backlog: VecDeque<SharedRun>,
}

impl SnapshotReader {
    pub fn new(snapshot: u64, (record_id, rows): (RecordId, Rows)) -> SnapshotReader {
        let (rest, row) = (Some(Image::new(rows)), VecDeque::new());
        SnapshotReader { snapshot, record_id, index: 0, rest, row, backlog: VecDeque::new() }
    }

    /// At least one whole row, however large.
    pub fn next(&mut self, bytes: usize) -> Option<Chunk<'static>> {
        let rows = self.rest.as_mut()?.next_chunk(bytes);
        self.chunk_of(rows)
    }

    /// Until the backlog has gone, chunks are empty, and each is to follow some of that.
    pub fn next_with_backlog(&mut self, bytes: usize) -> Option<(Vec<SharedRun>, Chunk<'static>)> {
        let (mut runs, mut taken) = (Vec::new(), 0);
        while taken < bytes
            && let Some(run) = self.backlog.pop_front()
        {
            taken += run.bytes();
            runs.push(run);
        }
        let chunk = match self.backlog.is_empty() {
            true => self.next_at_most(bytes),
            false => self.chunk_of(Vec::new()),
        };
        Some((runs, chunk?))
    }

    pub fn next_at_most(&mut self, bytes: usize) -> Option<Chunk<'static>> {
        if self.row.is_empty() {
            let rows = self.rest.as_mut()?.next_chunk(bytes);
            if rows.len() <= bytes {
                return self.chunk_of(rows);
            }
            self.row = rows.into();
        }
        let piece = self.row.drain(..bytes.min(self.row.len())).collect();
        self.chunk_of(piece)
    }

    fn chunk_of(&mut self, rows: Vec<u8>) -> Option<Chunk<'static>> {
        let rows = Cow::Owned(rows);
        let last = self.rest.take_if(|rest| rest.is_finished() && self.row.is_empty()).is_some();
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
    /// The pieces of a row so far.
    row: Vec<u8>,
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
        if self.row.is_empty() && is_valid(&chunk.rows) {
            self.rows.1.append(&chunk.rows);
        } else {
            self.row.extend_from_slice(&chunk.rows);
            if is_valid(&self.row) {
                self.rows.1.apply(&std::mem::take(&mut self.row));
            }
        }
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
