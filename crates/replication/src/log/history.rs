//! One replica of a partition: its rows, and the tail of the log that produced them.
//!
//! Records are applied when they are appended, before they are durable, so each keeps undo data
//! until it falls below the *commit point*: the last LSN known to be durable *on two complete
//! replicas*. The commit point stands still while a new backup waits for its snapshot. Every
//! replica therefore has an unbroken log from a point at which two other disks have the rows, and
//! either can complete it.

use std::collections::VecDeque;

use shardline_store::{Rows, Undo};

use crate::{EpochNumber, Lsn, RecordId};

const LONG_TAIL_BYTES: u64 = 4 << 20;

#[derive(Clone)]
pub struct History {
    /// None until a snapshot has arrived. The tail is then kept, but not applied.
    rows: Option<Rows>,
    /// The record before the first of the tail. It is at or below the commit point.
    base: RecordId,
    commit_point: Lsn,
    tail: VecDeque<Record>,
    tail_bytes: usize,
    /// A primary's latest records: applied, but not yet sequenced into an epoch, logged or sent.
    pending: Vec<Record>,
}

#[derive(Clone)]
struct Record {
    epoch: EpochNumber,
    batch: Vec<u8>,
    undo: Undo,
}

impl History {
    /// A replica that starts after a record known to be at or below the commit point.
    pub fn new(base: RecordId, rows: Option<Rows>) -> History {
        let (tail, pending) = Default::default();
        History { rows, base, commit_point: base.lsn, tail, tail_bytes: 0, pending }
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

    pub fn base(&self) -> RecordId {
        self.base
    }

    pub fn commit_point(&self) -> RecordId {
        self.id_at(self.commit_point).expect("the commit point is in the tail")
    }

    pub fn tip(&self) -> RecordId {
        let lsn = Lsn(self.base.lsn.0 + self.tail.len() as u64);
        RecordId { epoch: self.tail.back().map_or(self.base.epoch, |record| record.epoch), lsn }
    }

    pub fn id_at(&self, lsn: Lsn) -> Option<RecordId> {
        let epoch = match lsn.0.checked_sub(self.base.lsn.0)? {
            0 => self.base.epoch,
            count => self.tail.get(count as usize - 1)?.epoch,
        };
        Some(RecordId { epoch, lsn })
    }

    pub fn contains(&self, record_id: RecordId) -> bool {
        self.id_at(record_id.lsn) == Some(record_id)
    }

    /// Whether it has every row and record that a chosen epoch inherited.
    pub fn covers(&self, record_id: RecordId) -> bool {
        self.is_complete() && (self.contains(record_id) || record_id < self.base)
    }

    fn count_through(&self, lsn: Lsn) -> usize {
        (lsn.0 - self.base.lsn.0) as usize
    }

    pub fn records_after(&self, lsn: Lsn) -> impl Iterator<Item = (EpochNumber, &[u8])> + Clone {
        self.tail.range(self.count_through(lsn)..).map(|r| (r.epoch, r.batch.as_slice()))
    }

    /// The base, then the last record id of each epoch in the tail.
    pub fn epoch_history(&self) -> Vec<RecordId> {
        let (mut epoch_history, mut count) = (vec![self.base], 0);
        while let Some(record) = self.tail.get(count) {
            count = self.tail.partition_point(|other| other.epoch <= record.epoch);
            let lsn = Lsn(self.base.lsn.0 + count as u64);
            epoch_history.push(RecordId { epoch: record.epoch, lsn });
        }
        epoch_history
    }

    /// The last record in common with another replica's epoch history, if this one can continue
    /// from there.
    pub fn last_shared(&self, theirs: &[RecordId]) -> Option<RecordId> {
        let start = theirs.first()?.lsn.max(self.commit_point);
        let shared = self.epoch_history().into_iter().rev().find_map(|mine| {
            let same_epoch = theirs.iter().rfind(|record_id| record_id.epoch == mine.epoch)?;
            Some(mine.min(*same_epoch))
        });
        shared.filter(|&record_id| record_id.lsn >= start && self.contains(record_id))
    }

    /// Applies a primary's new record, and returns the LSN that it will have.
    pub fn apply_pending(&mut self, batch: Vec<u8>) -> Lsn {
        let undo = self.rows.as_mut().expect("a primary has rows").apply_with_undo(&batch);
        self.pending.push(Record { epoch: EpochNumber::default(), batch, undo });
        Lsn(self.tip().lsn.0 + self.pending.len() as u64)
    }

    pub fn sequence_pending(&mut self, epoch: EpochNumber) {
        for record in self.pending.drain(..) {
            self.tail_bytes += record.batch.len();
            self.tail.push_back(Record { epoch, ..record });
        }
    }

    /// Undoes every record after an LSN, which is at or above the commit point, and those pending.
    pub fn truncate(&mut self, lsn: Lsn) {
        assert!(lsn >= self.commit_point, "committed records are never dropped");
        let dropped = self.tail.split_off(self.count_through(lsn));
        self.tail_bytes -= dropped.iter().map(|record| record.batch.len()).sum::<usize>();
        if let Some(rows) = &mut self.rows {
            dropped.iter().chain(&self.pending).rev().for_each(|record| rows.undo(&record.undo));
        }
        self.pending.clear();
    }

    /// Appends records that follow `after`, skipping duplicates and truncating a divergent suffix.
    /// Returns the last one's id, or None if there is a gap.
    pub fn extend<'a>(
        &mut self,
        after: RecordId,
        records: impl Iterator<Item = (EpochNumber, &'a [u8])> + Clone,
    ) -> Option<RecordId> {
        let mut last = Some(after).filter(|&after| self.contains(after))?;
        if let Some(rows) = &self.rows {
            rows.prefetch(records.clone().map(|(_, batch)| batch));
        }
        for (epoch, batch) in records {
            let record_id = RecordId { epoch, lsn: Lsn(last.lsn.0.checked_add(1)?) };
            if !self.contains(record_id) {
                if last.lsn < self.commit_point || epoch < last.epoch {
                    return None;
                }
                if last != self.tip() {
                    self.truncate(last.lsn);
                }
                let undo = self.rows.as_mut().map(|rows| rows.apply_with_undo(batch));
                let undo = undo.unwrap_or_default();
                self.tail_bytes += batch.len();
                self.tail.push_back(Record { epoch, batch: batch.to_vec(), undo });
            }
            last = record_id;
        }
        Some(last)
    }

    /// A replica without rows keeps its commit point, since it must keep its whole tail.
    pub fn advance_commit_point(&mut self, lsn: Lsn) {
        let lsn = lsn.min(self.tip().lsn);
        if self.is_complete() && lsn > self.commit_point {
            let passed = self.count_through(self.commit_point)..self.count_through(lsn);
            self.tail.range_mut(passed).for_each(|record| record.undo = Undo::default());
            self.commit_point = lsn;
        }
    }

    /// Frees the records up to an LSN, or up to the commit point if that is lower.
    pub fn forget_through(&mut self, lsn: Lsn) {
        while self.base.lsn < lsn.min(self.commit_point) {
            let record = self.tail.pop_front().expect("the commit point is in the tail");
            self.tail_bytes -= record.batch.len();
            self.base = RecordId { epoch: record.epoch, lsn: Lsn(self.base.lsn.0 + 1) };
        }
    }

    /// Pins the rows as of the commit point, or as of `wanted` if that is later.
    pub fn pin(&self, wanted: RecordId) -> Option<(RecordId, Rows)> {
        let mut pinned = self.pin_tip()?;
        self.rewind(&mut pinned, wanted, usize::MAX).map(|_| pinned)
    }

    pub fn pin_tip(&self) -> Option<(RecordId, Rows)> {
        let mut rows = self.rows.clone()?;
        self.pending.iter().rev().for_each(|record| rows.undo(&record.undo));
        Some((self.tip(), rows))
    }

    /// Rolls pinned rows back by about `bytes` of records, towards where `pin` would have them.
    /// Returns whether they are there, or None if this replica no longer has the undo data.
    pub fn rewind(
        &self,
        (at, rows): &mut (RecordId, Rows),
        wanted: RecordId,
        mut bytes: usize,
    ) -> Option<bool> {
        let goal = if wanted.lsn < self.commit_point { self.commit_point() } else { wanted };
        // A busy partition may meanwhile have committed and forgotten the record that they have
        // reached.
        let is_ours = self.contains(*at) || at.epoch == self.base.epoch && *at < self.base;
        (self.is_complete() && self.contains(goal) && is_ours).then_some(())?;
        while at.lsn > goal.lsn && bytes > 0 {
            let record = &self.tail[self.count_through(at.lsn) - 1];
            rows.undo(&record.undo);
            bytes = bytes.saturating_sub(record.batch.len() + 1);
            *at = self.id_at(Lsn(at.lsn.0 - 1))?;
        }
        Some(at.lsn <= goal.lsn)
    }

    /// Completes the replica with the rows as of one of its records.
    pub fn install(&mut self, record_id: RecordId, rows: Rows) {
        self.catch_up(record_id, &mut (record_id, rows), usize::MAX)
            .expect("it is one of its records");
    }

    /// `install` in slices: rolls the rows forward by about `bytes` of records. Returns whether the
    /// replica is now complete, or None if it has truncated a record that the rows reflect.
    pub fn catch_up(
        &mut self,
        record_id: RecordId,
        (at, rows): &mut (RecordId, Rows),
        mut bytes: usize,
    ) -> Option<bool> {
        assert!(!self.is_complete());
        self.contains(*at).then_some(())?;
        let done = self.count_through(at.lsn);
        for record in self.tail.range_mut(done..) {
            if bytes == 0 {
                return Some(false);
            }
            record.undo = rows.apply_with_undo(&record.batch);
            bytes = bytes.saturating_sub(record.batch.len() + 1);
            *at = RecordId { epoch: record.epoch, lsn: Lsn(at.lsn.0 + 1) };
        }
        (self.commit_point, self.rows) = (record_id.lsn, Some(std::mem::take(rows)));
        self.forget_through(record_id.lsn);
        Some(true)
    }
}

#[cfg(test)]
mod tests {
    use shardline_store::{Batch, Space};

    use super::*;

    /// Appends records that each overwrite one row with their LSN.
    fn write(history: &mut History, epoch: u64, records: u64) {
        for _ in 0..records {
            let mut batch = Batch::new();
            batch.put(Space(0), &[], &[history.tip().lsn.0 as u8 + 1]);
            history.apply_pending(batch.into_bytes());
            history.sequence_pending(EpochNumber(epoch));
        }
    }

    /// Rows that have been rewound from the tenth record to the ninth.
    fn half_rewound() -> (History, (RecordId, Rows)) {
        let mut history = History::new(RecordId::default(), Some(Rows::default()));
        write(&mut history, 1, 10);
        let mut pinned = history.pin_tip().unwrap();
        assert_eq!(history.rewind(&mut pinned, RecordId::default(), 1), Some(false));
        (history, pinned)
    }

    fn commit_and_forget(history: &mut History) {
        history.advance_commit_point(history.tip().lsn);
        history.forget_through(history.tip().lsn);
    }

    #[test]
    fn rows_behind_the_commit_point_need_no_more_rewinding() {
        let (mut history, mut pinned) = half_rewound();
        commit_and_forget(&mut history);
        assert_eq!(history.rewind(&mut pinned, RecordId::default(), 1), Some(true));
        assert_eq!((pinned.0.lsn, pinned.1.get(Space(0), &[])), (Lsn(9), Some(&[9][..])));
    }

    #[test]
    fn rows_that_show_a_dropped_record_are_of_no_use() {
        let (mut history, mut pinned) = half_rewound();
        history.truncate(Lsn(5));
        write(&mut history, 2, 10);
        assert_eq!(history.rewind(&mut pinned, RecordId::default(), 1), None);
        commit_and_forget(&mut history);
        assert_eq!(history.rewind(&mut pinned, RecordId::default(), 1), None);
    }

    #[test]
    fn rows_that_have_caught_up_with_a_dropped_record_are_of_no_use() {
        let (base, mut history) = (RecordId::default(), History::new(RecordId::default(), None));
        let records = |epoch| std::iter::repeat_n((EpochNumber(epoch), &[][..]), 10);
        history.extend(base, records(1)).unwrap();
        let mut rows = (base, Rows::default());
        assert_eq!(history.catch_up(base, &mut rows, 1), Some(false));
        history.extend(base, records(2)).unwrap();
        assert_eq!(history.catch_up(base, &mut rows, usize::MAX), None);
        assert!(!history.is_complete());
    }
}
