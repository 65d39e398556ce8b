//! A queue of records with their undo data, packed into segments that are reused.
//!
//! A record costs no allocation, and a run is a slice of one segment. One buffer for all would have
//! to be moved as it grew, and a tail can reach gigabytes while a new backup fetches its rows.

use std::collections::VecDeque;
use std::ops::Range;

use shardline_store::{Rows, Undo, varint};

use crate::EpochNumber;

/// Small, since a busy partition cycles through two, and they should stay in the cache.
const SEGMENT_BYTES: usize = 8 << 10;

#[derive(Clone, Default)]
pub(super) struct Tail {
    records: VecDeque<Record>,
    segments: VecDeque<Segment>,
    /// The number of the first of them.
    first_segment: usize,
    spare: Segment,
    /// The size of all the batches.
    bytes: usize,
}

#[derive(Clone)]
struct Record {
    epoch: EpochNumber,
    segment: usize,
    batch: Range<usize>,
    undo: Range<usize>,
}

#[derive(Clone, Default)]
struct Segment {
    bytes: Vec<u8>,
    undo: Undo,
}

impl Record {
    fn start(&self) -> usize {
        self.batch.start - varint::size(self.batch.len())
    }
}

impl Tail {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn epoch(&self, index: usize) -> EpochNumber {
        self.records[index].epoch
    }

    pub fn set_epochs(&mut self, from: usize, epoch: EpochNumber) {
        (from..self.len()).for_each(|index| self.records[index].epoch = epoch);
    }

    /// How many records are of this epoch or an earlier one.
    pub fn count_through(&self, epoch: EpochNumber) -> usize {
        self.records.partition_point(|record| record.epoch <= epoch)
    }

    #[inline]
    pub fn batch(&self, index: usize) -> &[u8] {
        let record = &self.records[index];
        &self.segments[record.segment - self.first_segment].bytes[record.batch.clone()]
    }

    /// The first of these records, and those of its epoch that lie behind it within `room` bytes.
    /// Returns their count and their encoding.
    pub fn run(&self, indexes: Range<usize>, room: usize) -> (usize, &[u8]) {
        let first = &self.records[indexes.start];
        let (start, mut end, mut count) = (first.start(), first.batch.end, 1);
        let last = &self.records[indexes.end - 1];
        if (last.segment, last.epoch) == (first.segment, first.epoch) && last.batch.end <= room {
            (end, count) = (last.batch.end, indexes.len());
        }
        while count < indexes.len()
            && let next = &self.records[indexes.start + count]
            && (next.segment, next.epoch) == (first.segment, first.epoch)
            && end - start <= room
        {
            (end, count) = (next.batch.end, count + 1);
        }
        (count, &self.segments[first.segment - self.first_segment].bytes[start..end])
    }

    #[inline]
    pub fn push(&mut self, epoch: EpochNumber, parts: &[&[u8]]) {
        let length = parts.iter().map(|part| part.len()).sum();
        let size = varint::size(length) + length;
        let is_full = |it: &Segment| !it.bytes.is_empty() && it.bytes.len() + size > SEGMENT_BYTES;
        if self.segments.back().is_none_or(is_full) {
            self.segments.push_back(std::mem::take(&mut self.spare));
        }
        let segment = self.first_segment + self.segments.len() - 1;
        let bytes = &mut self.segments.back_mut().expect("one was just added").bytes;
        varint::push(bytes, length);
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        self.bytes += length;
        let batch = bytes.len() - length..bytes.len();
        self.records.push_back(Record { epoch, segment, batch, undo: 0..0 });
    }

    pub fn apply_with_undo(&mut self, index: usize, rows: &mut Rows) {
        let record = &mut self.records[index];
        let Segment { bytes, undo } = &mut self.segments[record.segment - self.first_segment];
        record.undo = rows.apply_with_undo(&bytes[record.batch.clone()], undo);
    }

    pub fn undo(&self, index: usize, rows: &mut Rows) {
        let record = &self.records[index];
        rows.undo(&self.segments[record.segment - self.first_segment].undo, record.undo.clone());
    }

    /// Frees the undo data of these records. That of earlier ones has been freed.
    pub fn forget_undo(&mut self, indexes: Range<usize>) {
        let (first, last) = (&self.records[indexes.start], &self.records[indexes.end - 1]);
        for number in first.segment..=last.segment {
            // A tail that is retained must not keep a buffer for each segment.
            let kept = if number == self.first_segment { 2 * SEGMENT_BYTES } else { 0 };
            let Segment { bytes, undo } = &mut self.segments[number - self.first_segment];
            match number < last.segment || last.batch.end == bytes.len() {
                true => undo.clear(kept),
                false => undo.forget_trees_before(last.undo.end),
            }
        }
    }

    pub fn truncate(&mut self, count: usize) {
        let Some(first) = self.records.get(count) else { return };
        let index = first.segment - self.first_segment;
        self.segments[index].bytes.truncate(first.start());
        self.segments.truncate(index + usize::from(first.start() > 0));
        self.bytes -= self.records.drain(count..).map(|record| record.batch.len()).sum::<usize>();
    }

    pub fn drop_front(&mut self, count: usize) {
        for _ in 0..count {
            self.bytes -= self.records.pop_front().expect("it has as many").batch.len();
        }
        let all = self.first_segment + self.segments.len();
        while self.first_segment < self.records.front().map_or(all, |record| record.segment) {
            let mut segment = self.segments.pop_front().expect("it is before the last");
            self.first_segment += 1;
            if segment.bytes.capacity() <= 2 * SEGMENT_BYTES {
                segment.bytes.clear();
                segment.undo.clear(2 * SEGMENT_BYTES);
                self.spare = segment;
            }
        }
    }

    pub fn shrink(&mut self) {
        self.spare = Segment::default();
        self.records.shrink_to(2 * self.len());
        self.segments.shrink_to(2 * self.segments.len());
    }
}
