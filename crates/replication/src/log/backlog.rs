//! Committed records that a replica has no more use for, but that the archive may still lack.
//!
//! A partition is archived while it has a *mark*: a row in which its primary notes how far the archive
//! has got. Being a row, that reaches the backup, a learner and a replay by no means of its own, so
//! whichever replica leads next has kept the records after it. In an outage they go on from memory to files
//! ([`crate::files::spill`]).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use shardline_store::{JobId, Rows, Space, varint};

use super::run::RecordRun;
use crate::{Lsn, RecordId, Time};

/// Has the mark, under the empty key: the last archived record's id, and then the shipper's own notes.
/// Since cluster version 4.
pub const MARK: Space = Space(14);
/// Since cluster version 6. The key of the last record that is in the space's files, and of the LSN that put it there.
pub(crate) const SPILLED: &[u8] = b"spilled";
/// An archive that has taken nothing of a backlog for so long is away, as seen from that partition's primary.
pub(crate) const STALL: Duration = Duration::from_mins(1);
const RUN_BYTES: usize = 16 << 10;
/// A new partition keeps so much without a mark, since its node may have yet to hear of the archive.
const NEWBORN_BYTES: usize = 4 << 20;

#[inline]
pub(crate) fn is_marked(rows: &Rows) -> bool {
    rows.spaces().find(|&space| space >= MARK) == Some(MARK)
}

pub(crate) fn mark_in(rows: &Rows) -> Option<(RecordId, &[u8])> {
    postcard::take_from_bytes(rows.get(MARK, &[])?).ok()
}

pub(crate) fn spilled_in(rows: &Rows) -> Option<(RecordId, Lsn)> {
    postcard::from_bytes(rows.get(MARK, SPILLED)?).ok()
}

/// Whether the archive will want the files of an open job.
pub(crate) fn is_archived_job(rows: &Rows, job: JobId) -> bool {
    is_marked(rows) && rows.view(MARK).jobs().all(|it| it != job)
}

/// Consecutive records of one epoch, which another thread can be given without a copy.
#[derive(Clone)]
pub struct SharedRun {
    pub after: RecordId,
    pub through: RecordId,
    records: Arc<Vec<u8>>,
}

impl SharedRun {
    pub(crate) fn new(after: RecordId, through: RecordId, records: &[u8]) -> SharedRun {
        SharedRun { after, through, records: Arc::new(records.to_vec()) }
    }

    pub(crate) fn copy(run: RecordRun, through: RecordId) -> SharedRun {
        SharedRun::new(run.after, through, run.records)
    }

    /// Without the records after this one, if that leaves any.
    pub(crate) fn up_to(self, last: RecordId) -> Option<SharedRun> {
        if self.through <= last {
            return Some(self);
        }
        let (mut records, mut through) = (Vec::new(), None);
        for (id, record) in self.records().take_while(|it| it.0 <= last) {
            varint::push_field(&mut records, record);
            through = Some(id);
        }
        Some(SharedRun { after: self.after, through: through?, records: Arc::new(records) })
    }

    /// Without the records up to this one, which must be before its last.
    pub(crate) fn since(self, archived: RecordId) -> SharedRun {
        let Some((after, _)) = self.records().take_while(|it| it.0 <= archived).last() else {
            return self;
        };
        let mut records = Vec::new();
        let later = self.records().filter(|it| it.0 > after);
        later.for_each(|(_, record)| varint::push_field(&mut records, record));
        SharedRun { after, through: self.through, records: Arc::new(records) }
    }

    pub(crate) fn borrowed(&self) -> RecordRun<'_> {
        RecordRun::new(self.after, self.through.epoch, self.through.lsn, &self.records)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.records.len()
    }

    pub fn records(&self) -> impl Iterator<Item = (RecordId, &[u8])> {
        let lsns = (self.after.lsn.0 + 1..).map(Lsn);
        self.borrowed().iter().zip(lsns).map(|((epoch, it), lsn)| (RecordId { epoch, lsn }, it))
    }
}

#[derive(Clone, Default)]
pub(crate) struct Backlog {
    runs: VecDeque<SharedRun>,
    bytes: usize,
    /// The first tick since the archive or a spill last took any of the partition's records.
    pub waits_since: Option<Time>,
    marked: Option<RecordId>,
}

impl Backlog {
    pub fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    /// Dropping records is no sign that the archive or a spill takes them.
    pub fn clear(&mut self) {
        (self.runs, self.bytes) = (VecDeque::new(), 0);
    }

    pub fn has_stalled(&self, now: Time) -> bool {
        self.waits_since.is_some_and(|since| now - since > STALL)
    }

    pub fn runs_after(&self, after: RecordId) -> impl Iterator<Item = &SharedRun> {
        self.runs.range(self.runs.partition_point(|run| run.through <= after)..)
    }

    /// The earliest record after which it has all up to `end`.
    pub fn unbroken_since(&self, end: RecordId) -> RecordId {
        let extend = |at, run: &SharedRun| if run.through >= at { run.after.min(at) } else { at };
        self.runs.iter().rev().fold(end, extend)
    }

    /// It is given the replica's rows and commit point.
    pub fn push(&mut self, run: RecordRun, through: RecordId, state: Option<(&Rows, Lsn)>) {
        self.bytes += run.records.len();
        if let Some(last) = self.runs.back_mut()
            && (last.through, last.through.epoch) == (run.after, run.epoch)
            && last.bytes() + run.records.len() <= RUN_BYTES
            && let Some(records) = Arc::get_mut(&mut last.records)
        {
            records.reserve_exact(RUN_BYTES - records.len());
            records.extend_from_slice(run.records);
            last.through = through;
        } else {
            self.runs.push_back(SharedRun::copy(run, through));
            state.into_iter().for_each(|(rows, commit_point)| self.trim(rows, commit_point));
        }
    }

    /// Adds a run that may overlap others, or come after later ones. Returns whether it was new.
    pub fn insert(&mut self, run: RecordRun, through: RecordId) -> bool {
        let next = self.runs.partition_point(|it| it.through < through);
        if self.runs.get(next).is_some_and(|it| it.after <= run.after) {
            return false;
        }
        let end = self.runs.partition_point(|it| it.through <= through);
        let start = self.runs.partition_point(|it| it.after < run.after).min(end);
        self.bytes -= self.runs.drain(start..end).map(|it| it.bytes()).sum::<usize>();
        self.bytes += run.records.len();
        self.runs.insert(start, SharedRun::copy(run, through));
        true
    }

    /// Frees what the mark in these rows says is archived or in files, or everything if they will have none.
    pub fn trim(&mut self, rows: &Rows, commit_point: Lsn) {
        let archived = mark_in(rows).map(|(archived, _)| archived);
        let is_whole = self.runs.front().is_some_and(|run| run.after == RecordId::default());
        if archived.is_none() && is_whole && self.bytes <= NEWBORN_BYTES {
            return;
        }
        if std::mem::replace(&mut self.marked, archived) != archived {
            self.waits_since = None;
        }
        // A mark stays true if its record is taken back, but a spill's files would be deleted.
        let spilled = spilled_in(rows).filter(|it| it.1 <= commit_point).map(|it| it.0);
        let archived = archived.max(spilled);
        let is_needless = |run: &mut SharedRun| archived.is_none_or(|it| run.through <= it);
        while let Some(run) = self.runs.pop_front_if(is_needless) {
            self.bytes -= run.bytes();
            self.waits_since = None;
        }
    }
}
