//! One copy of a partition: its rows, and the end of the log that led to them.
//!
//! Records take effect as soon as they are appended, before they are saved, so each keeps what it
//! takes to undo it until it falls below the *floor*. The floor is the last position known to be
//! saved *on two complete copies*. It stands still while a new backup waits for its rows. Every
//! copy therefore has an unbroken log from a point at which two other disks have the rows, and any
//! one of those can complete it.

use std::collections::VecDeque;

use shardline_store::{Rows, Undo};

use crate::{EpochNumber, Position, Stamp};

const LONG_TAIL_BYTES: u64 = 4 << 20;

#[derive(Clone)]
pub struct History {
    /// None until an image has arrived. The tail is then kept, but not applied.
    rows: Option<Rows>,
    /// The record before the first of the tail. It is at or below the floor.
    base: Stamp,
    floor: Position,
    tail: VecDeque<Record>,
    tail_bytes: usize,
    /// A primary's latest records: applied, but not yet stamped, logged or sent.
    held: Vec<Record>,
}

#[derive(Clone)]
struct Record {
    epoch: EpochNumber,
    batch: Vec<u8>,
    undo: Undo,
}

impl History {
    /// A copy that starts after a record known to be at or below the floor.
    pub fn new(base: Stamp, rows: Option<Rows>) -> History {
        let (tail, held) = Default::default();
        History { rows, base, floor: base.position, tail, tail_bytes: 0, held }
    }

    pub fn rows(&self) -> Option<&Rows> {
        self.rows.as_ref()
    }

    pub fn is_complete(&self) -> bool {
        self.rows.is_some()
    }

    pub fn bytes(&self) -> u64 {
        self.rows.as_ref().map_or(0, |rows| rows.bytes() as u64)
    }

    pub fn tail_bytes(&self) -> u64 {
        self.tail_bytes as u64
    }

    /// Whether the tail has become a burden on memory, and on whoever must go through it.
    pub fn has_long_tail(&self) -> bool {
        self.tail_bytes() > LONG_TAIL_BYTES.max(self.bytes() / 16)
    }

    pub fn base(&self) -> Stamp {
        self.base
    }

    pub fn floor(&self) -> Stamp {
        self.stamp_at(self.floor).expect("the floor is in the tail")
    }

    pub fn tip(&self) -> Stamp {
        let position = Position(self.base.position.0 + self.tail.len() as u64);
        Stamp { epoch: self.tail.back().map_or(self.base.epoch, |record| record.epoch), position }
    }

    pub fn stamp_at(&self, position: Position) -> Option<Stamp> {
        let epoch = match position.0.checked_sub(self.base.position.0)? {
            0 => self.base.epoch,
            count => self.tail.get(count as usize - 1)?.epoch,
        };
        Some(Stamp { epoch, position })
    }

    pub fn contains(&self, stamp: Stamp) -> bool {
        self.stamp_at(stamp.position) == Some(stamp)
    }

    /// Whether it has every row and record that an epoch which holds has inherited.
    pub fn covers(&self, stamp: Stamp) -> bool {
        self.is_complete() && (self.contains(stamp) || stamp < self.base)
    }

    fn count_through(&self, position: Position) -> usize {
        (position.0 - self.base.position.0) as usize
    }

    pub fn records_after(&self, position: Position) -> impl Iterator<Item = (EpochNumber, &[u8])> {
        self.tail.range(self.count_through(position)..).map(|r| (r.epoch, r.batch.as_slice()))
    }

    /// The base, then the last stamp of each epoch in the tail.
    pub fn lineage(&self) -> Vec<Stamp> {
        let (mut lineage, mut count) = (vec![self.base], 0);
        while let Some(record) = self.tail.get(count) {
            count = self.tail.partition_point(|other| other.epoch <= record.epoch);
            let position = Position(self.base.position.0 + count as u64);
            lineage.push(Stamp { epoch: record.epoch, position });
        }
        lineage
    }

    /// The last record that this copy shares with another's lineage, if it can carry on from there.
    pub fn last_shared(&self, theirs: &[Stamp]) -> Option<Stamp> {
        let start = theirs.first()?.position.max(self.floor);
        let shared = self.lineage().into_iter().rev().find_map(|mine| {
            let same_epoch = theirs.iter().rfind(|stamp| stamp.epoch == mine.epoch)?;
            Some(mine.min(*same_epoch))
        });
        shared.filter(|&stamp| stamp.position >= start && self.contains(stamp))
    }

    /// Applies a primary's new record, and returns the position that it will have.
    pub fn hold(&mut self, batch: Vec<u8>) -> Position {
        let undo = self.rows.as_mut().expect("a primary has rows").apply_with_undo(&batch);
        self.held.push(Record { epoch: EpochNumber::default(), batch, undo });
        Position(self.tip().position.0 + self.held.len() as u64)
    }

    pub fn stamp_held(&mut self, epoch: EpochNumber) {
        for record in self.held.drain(..) {
            self.tail_bytes += record.batch.len();
            self.tail.push_back(Record { epoch, ..record });
        }
    }

    /// Undoes every record after a position, which is at or above the floor, and those held.
    pub fn truncate(&mut self, position: Position) {
        assert!(position >= self.floor, "saved records are never dropped");
        let dropped = self.tail.split_off(self.count_through(position));
        self.tail_bytes -= dropped.iter().map(|record| record.batch.len()).sum::<usize>();
        if let Some(rows) = &mut self.rows {
            dropped.iter().chain(&self.held).rev().for_each(|record| rows.undo(&record.undo));
        }
        self.held.clear();
    }

    /// Appends records that follow `after`, skipping those that it has and dropping any other
    /// branch. Returns the last one's stamp, or None if they do not fit on.
    pub fn extend<'a>(
        &mut self,
        after: Stamp,
        records: impl Iterator<Item = (EpochNumber, &'a [u8])>,
    ) -> Option<Stamp> {
        let mut last = Some(after).filter(|&after| self.contains(after))?;
        for (epoch, batch) in records {
            let stamp = Stamp { epoch, position: Position(last.position.0.checked_add(1)?) };
            if !self.contains(stamp) {
                if last.position < self.floor || epoch < last.epoch {
                    return None;
                }
                if last != self.tip() {
                    self.truncate(last.position);
                }
                let undo = self.rows.as_mut().map(|rows| rows.apply_with_undo(batch));
                let undo = undo.unwrap_or_default();
                self.tail_bytes += batch.len();
                self.tail.push_back(Record { epoch, batch: batch.to_vec(), undo });
            }
            last = stamp;
        }
        Some(last)
    }

    /// A copy without rows keeps its floor, since it must keep its whole tail.
    pub fn raise_floor(&mut self, position: Position) {
        let position = position.min(self.tip().position);
        if self.is_complete() && position > self.floor {
            let passed = self.count_through(self.floor)..self.count_through(position);
            self.tail.range_mut(passed).for_each(|record| record.undo = Undo::default());
            self.floor = position;
        }
    }

    /// Frees the records up to a position, or up to the floor if that is lower.
    pub fn forget_through(&mut self, position: Position) {
        while self.base.position < position.min(self.floor) {
            let record = self.tail.pop_front().expect("the floor is in the tail");
            self.tail_bytes -= record.batch.len();
            self.base = Stamp { epoch: record.epoch, position: Position(self.base.position.0 + 1) };
        }
    }

    /// Pins the rows as of the floor, or as of `wanted` if that is later.
    pub fn pin(&self, wanted: Stamp) -> Option<(Stamp, Rows)> {
        let mut pinned = self.pin_tip()?;
        self.rewind(&mut pinned, wanted, usize::MAX).map(|_| pinned)
    }

    pub fn pin_tip(&self) -> Option<(Stamp, Rows)> {
        let mut rows = self.rows.clone()?;
        self.held.iter().rev().for_each(|record| rows.undo(&record.undo));
        Some((self.tip(), rows))
    }

    /// Takes pinned rows back by about so many bytes of records, towards where `pin` would have them.
    /// Returns whether they are there, or None if this copy no longer has the way.
    pub fn rewind(
        &self,
        (at, rows): &mut (Stamp, Rows),
        wanted: Stamp,
        mut bytes: usize,
    ) -> Option<bool> {
        let goal = if wanted.position < self.floor { self.floor() } else { wanted };
        // A busy partition may meanwhile have saved and forgotten the record that they have reached.
        let is_ours = self.contains(*at) || at.epoch == self.base.epoch && *at < self.base;
        (self.is_complete() && self.contains(goal) && is_ours).then_some(())?;
        while at.position > goal.position && bytes > 0 {
            let record = &self.tail[self.count_through(at.position) - 1];
            rows.undo(&record.undo);
            bytes = bytes.saturating_sub(record.batch.len() + 1);
            *at = self.stamp_at(Position(at.position.0 - 1))?;
        }
        Some(at.position <= goal.position)
    }

    /// Completes the copy with the rows as of one of its records.
    pub fn install(&mut self, stamp: Stamp, rows: Rows) {
        self.catch_up(stamp, &mut (stamp, rows), usize::MAX).expect("it is one of its records");
    }

    /// The same in slices: brings rows that were as of `stamp` on by about so many bytes of records.
    /// Returns whether the copy has taken them, or None if it has dropped a record that they show.
    pub fn catch_up(
        &mut self,
        stamp: Stamp,
        (at, rows): &mut (Stamp, Rows),
        mut bytes: usize,
    ) -> Option<bool> {
        assert!(!self.is_complete());
        self.contains(*at).then_some(())?;
        let done = self.count_through(at.position);
        for record in self.tail.range_mut(done..) {
            if bytes == 0 {
                return Some(false);
            }
            record.undo = rows.apply_with_undo(&record.batch);
            bytes = bytes.saturating_sub(record.batch.len() + 1);
            *at = Stamp { epoch: record.epoch, position: Position(at.position.0 + 1) };
        }
        (self.floor, self.rows) = (stamp.position, Some(std::mem::take(rows)));
        self.forget_through(stamp.position);
        Some(true)
    }
}

#[cfg(test)]
mod tests {
    use shardline_store::{Batch, Space};

    use super::*;

    /// Appends records that each overwrite one row with their position.
    fn write(history: &mut History, epoch: u64, records: u64) {
        for _ in 0..records {
            let mut batch = Batch::new();
            batch.put(Space(0), &[], &[history.tip().position.0 as u8 + 1]);
            history.hold(batch.into_bytes());
            history.stamp_held(EpochNumber(epoch));
        }
    }

    /// Rows that have been rewound from the tenth record to the ninth.
    fn half_rewound() -> (History, (Stamp, Rows)) {
        let mut history = History::new(Stamp::default(), Some(Rows::default()));
        write(&mut history, 1, 10);
        let mut pinned = history.pin_tip().unwrap();
        assert_eq!(history.rewind(&mut pinned, Stamp::default(), 1), Some(false));
        (history, pinned)
    }

    fn save_and_forget(history: &mut History) {
        history.raise_floor(history.tip().position);
        history.forget_through(history.tip().position);
    }

    #[test]
    fn rows_that_the_floor_has_passed_need_no_more_rewinding() {
        let (mut history, mut pinned) = half_rewound();
        save_and_forget(&mut history);
        assert_eq!(history.rewind(&mut pinned, Stamp::default(), 1), Some(true));
        assert_eq!((pinned.0.position, pinned.1.get(Space(0), &[])), (Position(9), Some(&[9][..])));
    }

    #[test]
    fn rows_that_show_a_dropped_record_are_of_no_use() {
        let (mut history, mut pinned) = half_rewound();
        history.truncate(Position(5));
        write(&mut history, 2, 10);
        assert_eq!(history.rewind(&mut pinned, Stamp::default(), 1), None);
        save_and_forget(&mut history);
        assert_eq!(history.rewind(&mut pinned, Stamp::default(), 1), None);
    }

    #[test]
    fn rows_that_have_caught_up_with_a_dropped_record_are_of_no_use() {
        let (base, mut history) = (Stamp::default(), History::new(Stamp::default(), None));
        let records = |epoch| std::iter::repeat_n((EpochNumber(epoch), &[][..]), 10);
        history.extend(base, records(1)).unwrap();
        let mut rows = (base, Rows::default());
        assert_eq!(history.catch_up(base, &mut rows, 1), Some(false));
        history.extend(base, records(2)).unwrap();
        assert_eq!(history.catch_up(base, &mut rows, usize::MAX), None);
        assert!(!history.is_complete());
    }
}
