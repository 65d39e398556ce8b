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

/// Puts chunks together again.
#[derive(Default)]
pub(crate) struct Assembly {
    image: u64,
    next: u64,
    rows: Rows,
}

impl Assembly {
    pub fn is_under_way(&self) -> bool {
        self.next > 0
    }

    pub fn bytes(&self) -> u64 {
        self.rows.bytes() as u64
    }

    pub fn has(&self, chunk: &Chunk) -> bool {
        chunk.image == self.image && chunk.index < self.next
    }

    /// Takes the next chunk, or the first of another image. The last one completes the copy.
    pub fn take(&mut self, chunk: &Chunk, history: &mut History) -> bool {
        if history.is_complete() || !history.contains(chunk.stamp) {
            return false;
        }
        if chunk.index == 0 {
            *self = Assembly { image: chunk.image, ..Assembly::default() };
        }
        if (chunk.image, chunk.index) != (self.image, self.next) {
            return false;
        }
        self.rows.apply(&chunk.rows);
        self.next += 1;
        if chunk.last {
            history.install(chunk.stamp, std::mem::take(self).rows);
        }
        true
    }
}
