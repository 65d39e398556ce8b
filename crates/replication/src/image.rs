//! A partition's rows as a series of chunks: for another node, or for the log as a checkpoint.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use shardline_store::{Image, Rows};

use crate::Stamp;
use crate::history::History;

#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Chunk<'a> {
    /// Random, since two images of the same rows may be cut differently.
    pub image: u64,
    pub stamp: Stamp,
    pub index: u64,
    pub last: bool,
    #[serde(borrow, with = "serde_bytes")]
    pub rows: Cow<'a, [u8]>,
}

/// Rows may be secret, so a trace leaves them out.
impl std::fmt::Debug for Chunk<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Chunk { image, stamp, index, last, .. } = self;
        write!(f, "Chunk {{ image: {image}, stamp: {stamp:?}, index: {index}, last: {last} }}")
    }
}

impl Chunk<'_> {
    pub fn borrowed(&self) -> Chunk<'_> {
        Chunk { rows: Cow::Borrowed(&self.rows), ..*self }
    }
}

/// Cuts pinned rows into chunks.
pub(crate) struct Cutter {
    image: u64,
    stamp: Stamp,
    index: u64,
    rest: Option<Image>,
}

impl Cutter {
    pub fn new(image: u64, (stamp, rows): (Stamp, Rows)) -> Cutter {
        Cutter { image, stamp, index: 0, rest: Some(Image::new(rows)) }
    }

    pub fn next(&mut self, bytes: usize) -> Option<Chunk<'static>> {
        let rows = Cow::Owned(self.rest.as_mut()?.next_chunk(bytes));
        let last = self.rest.take_if(|rest| rest.is_finished()).is_some();
        self.index += 1;
        Some(Chunk { image: self.image, stamp: self.stamp, index: self.index - 1, last, rows })
    }
}

/// Puts chunks together again, and then applies the records that have come since they were cut.
#[derive(Default)]
pub(crate) struct Assembly {
    image: u64,
    next: u64,
    rows: (Stamp, Rows),
    /// The last chunk, once it has come, and how long the tail was at the last slice.
    last: Option<(Chunk<'static>, u64)>,
}

impl Assembly {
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
        chunk.image == self.image && chunk.index < self.next
    }

    /// Takes the next chunk, or the first of another image.
    pub fn take(&mut self, chunk: &Chunk, history: &History) -> bool {
        if history.is_complete() || !history.contains(chunk.stamp) {
            return false;
        }
        if chunk.index == 0 {
            let rows = (chunk.stamp, Rows::default());
            *self = Assembly { image: chunk.image, rows, ..Assembly::default() };
        }
        if (chunk.image, chunk.index) != (self.image, self.next) || self.is_catching_up() {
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

    /// Gains about so many bytes on the tail. If that completes the copy, it returns the last chunk,
    /// which belongs in the log only now: a log that has it is of a complete copy.
    pub fn catch_up(&mut self, history: &mut History, bytes: usize) -> Option<Chunk<'static>> {
        let (last, tail_bytes) = self.last.as_mut()?;
        let before = std::mem::replace(tail_bytes, history.tail_bytes());
        let bytes = bytes.saturating_add(tail_bytes.saturating_sub(before) as usize);
        match history.catch_up(last.stamp, &mut self.rows, bytes) {
            Some(false) => None,
            outcome => std::mem::take(self).last.zip(outcome).map(|((last, _), _)| last),
        }
    }
}
