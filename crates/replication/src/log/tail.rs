//! A queue of records with their undo data, packed into segments that are reused.
//!
//! A record costs no allocation, and a run is a slice of one segment. One buffer for all would have
//! to be moved as it grew, and a tail can reach gigabytes while a new backup fetches its rows.

use std::collections::VecDeque;
use std::ops::Range;

use shardline_store::{Rows, Undo, clock_header, varint};

use crate::EpochNumber;

/// Small, since a busy partition cycles through two, and they should stay in the cache.
const SEGMENT_BYTES: usize = 8 << 10;
/// In a short tail.
const MOST_DROPPED: usize = 16;

#[derive(Clone, Default)]
pub(super) struct Tail {
    /// The first `dropped` of them are gone. They are cleared away once they outnumber the others.
    all: Vec<Record>,
    dropped: usize,
    segments: VecDeque<Segment>,
    /// The number of the first of them.
    first_segment: usize,
    spare: Segment,
    /// The size of all the batches.
    bytes: usize,
    /// Whether it has freed the undo data of a record that is large, or that replaces much.
    pub has_settled_much: bool,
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
    #[inline(always)]
    fn record(&self, index: usize) -> &Record {
        &self.all[self.dropped + index]
    }

    pub fn len(&self) -> usize {
        self.all.len() - self.dropped
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn epoch(&self, index: usize) -> EpochNumber {
        self.record(index).epoch
    }

    #[inline]
    pub fn set_epochs(&mut self, from: usize, epoch: EpochNumber) {
        self.all[self.dropped + from..].iter_mut().for_each(|record| record.epoch = epoch);
    }

    /// How many records are of this epoch or an earlier one.
    pub fn count_through(&self, epoch: EpochNumber) -> usize {
        self.all[self.dropped..].partition_point(|record| record.epoch <= epoch)
    }

    #[inline]
    pub fn batch(&self, index: usize) -> &[u8] {
        let record = self.record(index);
        &self.segments[record.segment - self.first_segment].bytes[record.batch.clone()]
    }

    /// The first of these records, and those of its epoch that lie behind it within `room` bytes.
    /// Returns their count and their encoding.
    #[inline(always)]
    pub fn run(&self, indexes: Range<usize>, room: usize) -> (usize, &[u8]) {
        let records = &self.all[self.dropped + indexes.start..self.dropped + indexes.end];
        let (first, last) = (&records[0], &records[records.len() - 1]);
        let goes_with_first = |it: &Record| (it.segment, it.epoch) == (first.segment, first.epoch);
        let count = match goes_with_first(last) && last.batch.end <= room {
            true => records.len(),
            false => records
                .partition_point(|it| goes_with_first(it) && it.start() - first.start() <= room),
        };
        let bytes = &self.segments[first.segment - self.first_segment].bytes;
        (count, &bytes[first.start()..records[count - 1].batch.end])
    }

    /// Also applies the record, with undo data, if it is given rows.
    #[inline(always)]
    pub fn push(
        &mut self,
        epoch: EpochNumber,
        clock: Option<u64>,
        changes: &[u8],
        rows: Option<&mut Rows>,
    ) {
        let header = clock.map(clock_header);
        let length = header.map_or(0, |it| it.len()) + changes.len();
        let size = varint::size(length) + length;
        let mut count = self.segments.len();
        let Segment { bytes, undo } = match self.segments.back_mut() {
            Some(last) if last.bytes.len() + size <= SEGMENT_BYTES || last.bytes.is_empty() => last,
            _ => {
                count += 1;
                self.segments.push_back(std::mem::take(&mut self.spare));
                self.segments.back_mut().expect("one was just added")
            }
        };
        varint::push(bytes, length);
        header.iter().for_each(|header| bytes.extend_from_slice(header));
        bytes.extend_from_slice(changes);
        self.bytes += length;
        let batch = bytes.len() - length..bytes.len();
        let undo = rows.map_or(0..0, |rows| rows.apply_with_undo(&bytes[batch.clone()], undo));
        self.all.push(Record { epoch, segment: self.first_segment + count - 1, batch, undo });
    }

    pub fn apply_with_undo(&mut self, index: usize, rows: &mut Rows) {
        let record = &mut self.all[self.dropped + index];
        let Segment { bytes, undo } = &mut self.segments[record.segment - self.first_segment];
        record.undo = rows.apply_with_undo(&bytes[record.batch.clone()], undo);
    }

    pub fn undo(&self, index: usize, rows: &mut Rows) {
        let record = self.record(index);
        rows.undo(&self.segments[record.segment - self.first_segment].undo, record.undo.clone());
    }

    /// Frees the undo data of these records. That of earlier ones has been freed.
    #[inline]
    pub fn forget_undo(&mut self, indexes: Range<usize>) {
        let records = &self.all[self.dropped..];
        let (first, last) = (&records[indexes.start], &records[indexes.end - 1]);
        for number in first.segment..last.segment + 1 {
            // A tail that is retained must not keep a buffer for each segment.
            let kept = if number == self.first_segment { 2 * SEGMENT_BYTES } else { 0 };
            let Segment { bytes, undo } = &mut self.segments[number - self.first_segment];
            if bytes.len() > 2 * SEGMENT_BYTES || undo.exceeds(2 * SEGMENT_BYTES) {
                self.has_settled_much = true;
            }
            match number < last.segment || last.batch.end == bytes.len() {
                true => undo.clear(kept),
                false => undo.forget_trees_before(last.undo.end),
            }
        }
    }

    pub fn truncate(&mut self, count: usize) {
        let Some(first) = self.all.get(self.dropped + count) else { return };
        let index = first.segment - self.first_segment;
        self.segments[index].bytes.truncate(first.start());
        self.segments.truncate(index + usize::from(first.start() > 0));
        self.bytes -=
            self.all.drain(self.dropped + count..).map(|record| record.batch.len()).sum::<usize>();
    }

    #[inline]
    pub fn drop_front(&mut self, count: usize) {
        for record in &self.all[self.dropped..][..count] {
            self.bytes -= record.batch.end - record.batch.start;
        }
        self.dropped += count;
        if self.len() == 0 {
            self.all.clear();
            self.dropped = 0;
        } else if self.dropped > self.len().max(MOST_DROPPED) {
            self.all.drain(..std::mem::take(&mut self.dropped));
        }
        let all = self.first_segment + self.segments.len();
        while self.first_segment < self.all.get(self.dropped).map_or(all, |record| record.segment) {
            self.free_segment();
        }
    }

    fn free_segment(&mut self) {
        let mut segment = self.segments.pop_front().expect("it is before the last");
        self.first_segment += 1;
        if segment.bytes.capacity() <= 2 * SEGMENT_BYTES {
            segment.bytes.clear();
            segment.undo.clear(2 * SEGMENT_BYTES);
            self.spare = segment;
        }
    }

    pub fn shrink(&mut self) {
        self.spare = Segment::default();
        self.all.drain(..std::mem::take(&mut self.dropped));
        self.all.shrink_to(2 * self.len());
        self.segments.shrink_to(2 * self.segments.len());
    }
}
