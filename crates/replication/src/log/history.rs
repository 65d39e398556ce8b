//! One replica of a partition: its rows, and the tail of the log that produced them.
//!
//! The *commit point* is the last LSN known to be durable *on two complete replicas*. It stands still
//! while a new backup waits for its snapshot. Every replica therefore has an unbroken log from a point
//! at which two other disks have the rows, and either can complete it.
//!
//! A primary applies a record when it appends it, and keeps undo data until the commit point passes.
//! A follower applies only what the commit point has passed, and so needs none, unless it must lead.

use shardline_store::{Rows, clock_of};

use super::backlog::{Backlog, SharedRun, is_marked};
use super::run::RecordRun;
use super::tail::Tail;
use crate::{EpochNumber, Lsn, RecordId};

const LONG_TAIL_BYTES: u64 = 4 << 20;
/// A follower applies records once it has so many, or so many bytes, so that their cache misses overlap.
const GROUP_RECORDS: usize = 16;
const GROUP_BYTES: usize = 4 << 10;
/// The epoch of a pending record, which keeps the tail in order.
const UNSEQUENCED: EpochNumber = EpochNumber(u64::MAX);

#[derive(Clone)]
pub struct History {
    /// None until a snapshot has arrived. The tail is then kept, but not applied.
    rows: Option<Rows>,
    /// The record before the first of the tail. It is at or below the commit point, and applied.
    base: RecordId,
    commit_point: Lsn,
    /// The last record that the rows reflect. Any above the commit point have undo data.
    applied: Lsn,
    /// Any records after it are a primary's pending ones: applied, but not yet sequenced into an
    /// epoch, logged or sent.
    tip: RecordId,
    tail: Tail,
    /// It ends with the base, unless it is empty.
    pub(crate) backlog: Backlog,
    /// The last record that went there, and its clock.
    last_in_backlog: (RecordId, Option<u64>),
}

impl History {
    /// A replica that starts after a record known to be at or below the commit point.
    pub fn new(base: RecordId, rows: Option<Rows>) -> History {
        let ((tail, backlog, last_in_backlog), lsn) = (Default::default(), base.lsn);
        History {
            rows,
            base,
            commit_point: lsn,
            applied: lsn,
            tip: base,
            tail,
            backlog,
            last_in_backlog,
        }
    }

    /// A follower's lack its latest records.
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
        self.tail.bytes() as u64
    }

    /// Of the records after one of the tail's, with those that are pending.
    pub(crate) fn bytes_after(&self, lsn: Lsn) -> usize {
        (self.count_through(lsn)..self.tail.len()).map(|index| self.tail.batch(index).len()).sum()
    }

    /// Whether the tail has become a burden on memory, and on whoever must go through it.
    pub fn has_long_tail(&self) -> bool {
        self.tail_bytes() > LONG_TAIL_BYTES.max(self.bytes() / 16)
    }

    /// For a replica that awaits its rows. Returns whether the records were new to it.
    pub(crate) fn inherit_backlog(&mut self, run: RecordRun, through: RecordId) -> bool {
        // A run may reach into the tail, if a checkpoint that began earlier was cut short.
        !self.is_complete()
            && SharedRun::copy(run, through)
                .up_to(self.base)
                .is_some_and(|it| self.backlog.insert(it.borrowed(), it.through))
    }

    pub(crate) fn trim_backlog(&mut self) {
        self.rows.iter().for_each(|rows| self.backlog.trim(rows, self.commit_point));
    }

    pub fn base(&self) -> RecordId {
        self.base
    }

    pub fn commit_point(&self) -> RecordId {
        self.id_at(self.commit_point).expect("the commit point is in the tail")
    }

    /// The last record that the rows reflect, which on a primary may be a pending one.
    pub fn applied(&self) -> Lsn {
        self.applied
    }

    /// That of a primary's next record.
    pub(crate) fn next_lsn(&self) -> Lsn {
        Lsn(self.base.lsn.0 + self.tail.len() as u64 + 1)
    }

    pub fn tip(&self) -> RecordId {
        self.tip
    }

    #[inline]
    pub fn id_at(&self, lsn: Lsn) -> Option<RecordId> {
        if lsn >= self.tip.lsn {
            return Some(self.tip).filter(|tip| tip.lsn == lsn);
        }
        let epoch = match lsn.0.checked_sub(self.base.lsn.0)? {
            0 => self.base.epoch,
            count => self.tail.epoch(count as usize - 1),
        };
        Some(RecordId { epoch, lsn })
    }

    #[inline]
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

    pub fn records_after(&self, lsn: Lsn) -> impl Iterator<Item = (EpochNumber, &[u8])> {
        let indexes = self.count_through(lsn)..self.count_through(self.tip.lsn);
        indexes.map(|index| (self.tail.epoch(index), self.tail.batch(index)))
    }

    /// The next run after one of its records, and where that ends. It is empty only at the tip, and
    /// stops once it has passed `room` bytes.
    #[inline(always)]
    pub(crate) fn run_after(&self, after: RecordId, room: usize) -> (RecordRun<'_>, RecordId) {
        self.run_between(after, self.tip.lsn, room)
    }

    /// All the runs from one of its records up to an LSN, each with where it ends.
    pub(crate) fn runs_between(
        &self,
        after: RecordId,
        through: Lsn,
    ) -> impl Iterator<Item = (RecordRun<'_>, RecordId)> {
        let next = move |at: RecordId| {
            (at.lsn < through).then(|| self.run_between(at, through, usize::MAX))
        };
        std::iter::successors(next(after), move |&(_, end)| next(end))
    }

    #[inline(always)]
    fn run_between(&self, after: RecordId, through: Lsn, room: usize) -> (RecordRun<'_>, RecordId) {
        let indexes = self.count_through(after.lsn)..self.count_through(through);
        let (epoch, (count, records)) = match indexes.is_empty() {
            true => (after.epoch, (0, &[][..])),
            false => (self.tail.epoch(indexes.start), self.tail.run(indexes, room)),
        };
        let end = RecordId { epoch, lsn: Lsn(after.lsn.0 + count as u64) };
        (RecordRun::new(after, epoch, self.commit_point, records), end)
    }

    /// The base, then the last record id of each epoch in the tail.
    pub fn epoch_history(&self) -> Vec<RecordId> {
        let (mut epoch_history, mut count) = (vec![self.base], 0);
        while count < self.count_through(self.tip.lsn) {
            let epoch = self.tail.epoch(count);
            count = self.tail.count_through(epoch);
            epoch_history.push(RecordId { epoch, lsn: Lsn(self.base.lsn.0 + count as u64) });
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
    #[inline]
    pub fn apply_pending(&mut self, clock: Option<u64>, batch: &[u8]) -> Lsn {
        if self.count_through(self.applied) < self.tail.len() {
            self.apply_all();
        }
        let rows = self.rows.as_mut().expect("a primary has rows");
        self.tail.push(UNSEQUENCED, clock, batch, Some(rows));
        self.applied.0 += 1;
        self.applied
    }

    /// Brings the rows up to the end of the tail.
    pub(crate) fn apply_all(&mut self) {
        self.apply_committed();
        let first = self.count_through(self.applied);
        let Some(rows) = &mut self.rows else { return };
        (first..self.tail.len()).for_each(|index| self.tail.apply_with_undo(index, rows));
        self.applied = Lsn(self.base.lsn.0 + self.tail.len() as u64);
    }

    #[inline]
    fn apply_committed(&mut self) {
        if self.applied < self.commit_point {
            let indexes = self.count_through(self.applied)..self.count_through(self.commit_point);
            let rows = self.rows.as_mut().expect("without rows, the commit point is the base");
            rows.apply_all(indexes.map(|index| self.tail.batch(index)));
            self.applied = self.commit_point;
        }
    }

    #[inline]
    pub fn sequence_pending(&mut self, epoch: EpochNumber) {
        if self.applied > self.tip.lsn {
            self.tail.set_epochs(self.count_through(self.tip.lsn), epoch);
            self.tip = RecordId { epoch, lsn: self.applied };
        }
    }

    /// Drops every record after an LSN, which is at or above the commit point, and those pending.
    pub fn truncate(&mut self, lsn: Lsn) {
        assert!(lsn >= self.commit_point, "committed records are never dropped");
        self.tip = self.id_at(lsn).expect("it is in the tail");
        let undone = self.count_through(lsn)..self.count_through(self.applied);
        if let Some(rows) = &mut self.rows {
            undone.clone().rev().for_each(|index| self.tail.undo(index, rows));
        }
        self.applied = self.applied.min(lsn);
        self.tail.truncate(undone.start);
    }

    /// Appends records that follow `after`, skipping duplicates and truncating a divergent suffix.
    /// Returns the last one's id, or None if there is a gap.
    pub fn extend<'a>(
        &mut self,
        after: RecordId,
        records: impl Iterator<Item = (EpochNumber, &'a [u8])>,
    ) -> Option<RecordId> {
        let mut last = Some(after).filter(|&after| self.contains(after))?;
        for (epoch, batch) in records {
            let record_id = RecordId { epoch, lsn: Lsn(last.lsn.0.checked_add(1)?) };
            if !self.contains(record_id) {
                if last.lsn < self.commit_point || epoch < last.epoch {
                    return None;
                }
                if self.count_through(last.lsn) < self.tail.len() {
                    self.truncate(last.lsn);
                }
                self.tail.push(epoch, None, batch, None);
                self.tip = record_id;
            }
            last = record_id;
        }
        Some(last)
    }

    /// `extend` for a follower or a replay, which also takes in the commit point.
    pub(crate) fn follow(&mut self, run: RecordRun) -> Option<RecordId> {
        let last = self.extend(run.after, run.iter())?;
        self.advance_commit_point(run.commit_point().min(last.lsn));
        if self.count_through(self.commit_point) >= GROUP_RECORDS
            || self.tail.bytes() >= GROUP_BYTES
        {
            self.forget_through(self.commit_point);
        }
        Some(last)
    }

    /// A replica without rows keeps its commit point, since it must keep its whole tail.
    #[inline]
    pub fn advance_commit_point(&mut self, lsn: Lsn) {
        let lsn = lsn.min(self.tip.lsn);
        if self.is_complete() && lsn > self.commit_point {
            if self.applied > self.commit_point {
                let passed = self.count_through(lsn.min(self.applied));
                self.tail.forget_undo(self.count_through(self.commit_point)..passed);
            }
            self.commit_point = lsn;
        }
    }

    /// Frees the records up to an LSN, or up to the commit point if that is lower.
    #[inline]
    pub fn forget_through(&mut self, lsn: Lsn) {
        let lsn = lsn.min(self.commit_point);
        if lsn > self.base.lsn {
            self.apply_committed();
            let base = self.id_at(lsn).expect("the commit point is in the tail");
            if self.keeps_backlog() {
                self.add_to_backlog(lsn);
            }
            self.tail.drop_front(self.count_through(lsn));
            self.base = base;
        }
    }

    /// Whether it is archived, or is so new that its node may have yet to hear of an archive.
    #[inline]
    pub(crate) fn keeps_backlog(&self) -> bool {
        let is_newborn = self.base == RecordId::default();
        is_newborn || self.backlog.bytes() > 0 || self.rows.as_ref().is_some_and(is_marked)
    }

    #[inline(never)]
    fn add_to_backlog(&mut self, through: Lsn) {
        let mut backlog = std::mem::take(&mut self.backlog);
        for (run, end) in self.runs_between(self.base, through) {
            backlog.push(run, end, self.rows().zip(Some(self.commit_point)));
        }
        self.backlog = backlog;
        self.last_in_backlog = (self.id_at(through).unwrap_or_default(), self.clock_at(through));
    }

    /// That of a record in the tail, or of the base if that is known.
    pub(crate) fn clock_at(&self, lsn: Lsn) -> Option<u64> {
        match self.id_at(lsn)? {
            id if id == self.base => {
                self.last_in_backlog.1.filter(|_| self.last_in_backlog.0 == id)
            }
            _ => clock_of(self.tail.batch(self.count_through(lsn) - 1)),
        }
    }

    /// On an idle primary. A follower keeps a record, and all that it has replaced, until it hears that the
    /// record is committed. Only a later record tells it, so this adds one if that would free much.
    pub(crate) fn announce_commit_point(&mut self, clock: u64) {
        let is_settled = self.commit_point == self.applied;
        if is_settled && std::mem::take(&mut self.tail.has_settled_much) {
            self.apply_pending(Some(clock), &[]);
        }
    }

    /// Frees the buffers that only a busy partition needs.
    pub(crate) fn shrink(&mut self) {
        self.tail.shrink();
    }

    /// Pins the rows as of `wanted`, or of a committed record after it.
    pub fn pin(&self, wanted: RecordId) -> Option<(RecordId, Rows)> {
        let mut pinned = self.pin_applied()?;
        self.rewind(&mut pinned, wanted, usize::MAX).map(|_| pinned)
    }

    /// Pins the rows as they are, but for pending records.
    pub fn pin_applied(&self) -> Option<(RecordId, Rows)> {
        let mut rows = self.rows.clone()?;
        let pending = self.count_through(self.tip.lsn)..self.tail.len();
        pending.rev().for_each(|index| self.tail.undo(index, &mut rows));
        Some((self.id_at(self.applied.min(self.tip.lsn))?, rows))
    }

    /// Rolls pinned rows by about `bytes` of records, towards where `pin` would have them. That is
    /// forwards only for a follower's. Returns whether they are there, or None if this replica no
    /// longer has the records.
    pub fn rewind(
        &self,
        (at, rows): &mut (RecordId, Rows),
        wanted: RecordId,
        mut bytes: usize,
    ) -> Option<bool> {
        let goal = if wanted.lsn < self.commit_point { self.commit_point() } else { wanted };
        // A busy partition may meanwhile have committed and forgotten the record that they have
        // reached.
        let is_ours = self.contains(*at)
            || at.epoch == self.base.epoch && (wanted.lsn..self.base.lsn).contains(&at.lsn);
        (self.is_complete() && self.contains(goal) && is_ours).then_some(())?;
        let is_there = |at: &RecordId| (wanted.lsn..=goal.lsn).contains(&at.lsn);
        while !is_there(at) && bytes > 0 {
            let mut index = self.count_through(at.lsn);
            if at.lsn > goal.lsn {
                index -= 1;
                self.tail.undo(index, rows);
                *at = self.id_at(Lsn(at.lsn.0 - 1))?;
            } else {
                rows.apply(self.tail.batch(index));
                *at = self.id_at(Lsn(at.lsn.0 + 1))?;
            }
            bytes = bytes.saturating_sub(self.tail.batch(index).len() + 1);
        }
        Some(is_there(at))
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
        for index in self.count_through(at.lsn)..self.tail.len() {
            if bytes == 0 {
                return Some(false);
            }
            self.tail.apply_with_undo(index, rows);
            bytes = bytes.saturating_sub(self.tail.batch(index).len() + 1);
            *at = RecordId { epoch: self.tail.epoch(index), lsn: Lsn(at.lsn.0 + 1) };
        }
        (self.commit_point, self.applied) = (record_id.lsn, at.lsn);
        self.rows = Some(std::mem::take(rows));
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
            history.apply_pending(None, batch.as_bytes());
            history.sequence_pending(EpochNumber(epoch));
        }
    }

    /// Rows that have been rewound from the tenth record to the ninth.
    fn half_rewound() -> (History, (RecordId, Rows)) {
        let mut history = History::new(RecordId::default(), Some(Rows::default()));
        write(&mut history, 1, 10);
        let mut pinned = history.pin_applied().unwrap();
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

    /// A follower with the first ten records of a primary, of which five are committed.
    fn following() -> (History, History) {
        let [mut primary, mut follower] =
            [(); 2].map(|()| History::new(RecordId::default(), Some(Rows::default())));
        write(&mut primary, 1, 10);
        primary.advance_commit_point(Lsn(5));
        follower.follow(primary.run_after(RecordId::default(), usize::MAX).0).unwrap();
        (primary, follower)
    }

    #[test]
    fn a_follower_pins_rows_that_it_has_yet_to_apply() {
        let (_, follower) = following();
        assert_eq!(follower.rows(), Some(&Rows::default()));
        for lsn in [5, 7] {
            let (at, rows) = follower.pin(follower.id_at(Lsn(lsn)).unwrap()).unwrap();
            assert_eq!((at.lsn, rows.get(Space(0), &[])), (Lsn(lsn), Some(&[lsn as u8][..])));
        }
    }

    #[test]
    fn a_follower_that_leads_applies_its_tail_and_can_still_take_it_back() {
        let (primary, mut follower) = following();
        assert_eq!(follower.apply_pending(None, &[]), Lsn(11));
        assert_eq!(follower.rows(), primary.rows());
        follower.truncate(Lsn(5));
        assert_eq!(follower.rows().unwrap().get(Space(0), &[]), Some(&[5][..]));
    }

    #[test]
    fn runs_end_with_an_epoch_or_a_segment_and_together_hold_every_record() {
        let (mut primary, mut follower) = following();
        primary.truncate(Lsn(7));
        write(&mut primary, 2, 200);
        for _ in 0..3 {
            primary.apply_pending(None, &[0; 5000]);
        }
        primary.sequence_pending(EpochNumber(3));
        let (mut after, mut runs) = (primary.commit_point(), 0);
        while after != primary.tip() {
            let (run, end) = primary.run_after(after, usize::MAX);
            assert_eq!(follower.follow(run), Some(end));
            (after, runs) = (end, runs + 1);
        }
        assert_eq!(runs, 5);
        assert!(follower.records_after(Lsn(5)).eq(primary.records_after(Lsn(5))));
    }

    #[test]
    fn of_a_backlog_that_passes_the_base_the_earlier_records_are_kept() {
        let (primary, _) = following();
        let mut replayed = History::new(primary.id_at(Lsn(3)).unwrap(), None);
        let (run, through) = primary.run_after(RecordId::default(), usize::MAX);
        assert!(replayed.inherit_backlog(run, through));
        let runs = replayed.backlog.runs_after(RecordId::default());
        assert!(runs.flat_map(|it| it.records()).map(|(id, _)| id.lsn.0).eq(1..=3));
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
