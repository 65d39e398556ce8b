//! The files that the archive needs: how replicas keep them until it has them, and when it may delete them.
//!
//! A restore replays `Finish` records, so it may need any file that was ever in use. A merge can replace one
//! before the shipper has come, so the `Finish` also adds its new files to the space [`HELD`]. The rows then
//! name them, and the ordinary rules copy them to new replicas and keep them from deletion. The record that
//! moves the mark past a `Finish` lets go of its files.
//!
//! **Invariant: the archive has every file that the rows name at any instant which can be restored.**
//! The shipper stores a file before the record or the base that names it. [`Retention`] keeps it from then on.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardline_store::{
    Batch, Change, File, FileId, JobId, LayerChange, Rows, Run, Space, Tree, changes,
};

use crate::log::backlog::MARK;
use crate::{Lsn, PartitionId, RecordId, Replication};

/// Since cluster version 6. A run for each `Finish` after the mark, and a row for each run, under that record's LSN.
pub const HELD: Space = Space(15);

/// Those that a restore needs. A restored cluster has no use for what its original kept for the archive.
pub fn restored_runs(rows: &Rows) -> impl Iterator<Item = &Run> {
    rows.views().filter(|(space, _)| ![MARK, HELD].contains(space)).flat_map(|it| it.1.runs())
}

/// The files that a record is the first to name. A `Finish` is the first change of its record.
#[inline]
pub fn files_added_by(record: &[u8]) -> Vec<File> {
    match changes(record).next() {
        Some(Change::Layers(space, change)) if ![MARK, HELD].contains(&space) => {
            match LayerChange::decode(change) {
                Some(LayerChange::Finish(job, run)) => built_by(job, &run),
                _ => Vec::new(),
            }
        }
        _ => Vec::new(),
    }
}

/// A merge's run may also have some of its inputs' files.
fn built_by(job: JobId, run: &Run) -> Vec<File> {
    run.files().iter().filter(|file| file.id.job == job).cloned().collect()
}

/// Leaves out the files that a partition keeps only for the archive.
pub(crate) fn drop_held_files(rows: &mut Rows) {
    rows.set_tree(HELD, Tree::new());
}

/// It changes nothing if a merge of any of them is open.
pub(super) fn drop_oldest_runs(batch: &mut Batch, space: Space, job: JobId, count: usize) {
    batch.change_layers(space, &LayerChange::BeginMerge(job, 0..count));
    batch.change_layers(space, &LayerChange::Finish(job, Run::default()));
}

impl Replication {
    /// On the primary: the record that ends a job, which must be the next to be appended. In an outage a full disk
    /// holds no more files, and the archive gets a gap.
    pub fn finish_of(&self, partition: PartitionId, space: Space, job: JobId, run: Run) -> Batch {
        let (history, mut batch) = (self.history(partition), Batch::new());
        let new_files = Run::new(built_by(job, &run));
        batch.change_layers(space, &LayerChange::Finish(job, run.clone()));
        let has_room = self.local.backlogs.has_disk || !self.local.backlogs.is_away;
        if space == MARK {
            self.keep_mark(partition, &run, &mut batch);
        } else if history.keeps_backlog() && has_room && !new_files.is_empty() {
            batch.change_layers(HELD, &LayerChange::AddRun(new_files));
            batch.put(HELD, &history.next_lsn().0.to_be_bytes(), &[]);
        }
        batch
    }

    /// On the primary: adds the changes that let go of the files of all records up to this one.
    pub(crate) fn release_files(&self, partition: PartitionId, through: Lsn, batch: &mut Batch) {
        let Some(held) = self.rows(partition).map(|rows| rows.view(HELD)) else { return };
        let end = through.0.saturating_add(1).to_be_bytes();
        match held.newest().range(&[], Some(&end)).count() {
            0 => {}
            count if count == held.runs().len() => batch.clear_space(HELD),
            count => {
                drop_oldest_runs(batch, HELD, self.new_job(partition), count);
                batch.delete_below(HELD, &end);
            }
        }
    }

    /// On the primary, now and then. A new partition holds files in case there is an archive.
    pub fn release_files_unless_archived(&mut self, partition: PartitionId) {
        if !self.history(partition).keeps_backlog() {
            self.release_all_files(partition);
        }
    }

    pub(super) fn release_all_files(&mut self, partition: PartitionId) {
        let mut batch = Batch::new();
        self.release_files(partition, Lsn(u64::MAX), &mut batch);
        if !batch.is_empty() {
            self.append_lazily(partition, batch);
        }
    }
}

/// Since cluster version 6. The files that a base names, and its open jobs.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct FileList {
    at: RecordId,
    files: BTreeSet<FileId>,
    jobs: BTreeSet<JobId>,
}

impl FileList {
    pub fn of(at: RecordId, rows: &Rows) -> FileList {
        let files = restored_runs(rows).flat_map(Run::files).map(|file| file.id).collect();
        FileList { at, files, jobs: rows.jobs().collect() }
    }
}

/// Which of one partition's files the archive keeps. `tests/versions/pruning.rs` checks it on every short history.
///
/// A log never names a file again once it has let go of it. So a file is needless if its job had ended by the
/// oldest base that is kept, and that base does not name it. No clock is involved, so it does not matter how long
/// an upload takes, or how long before its `Finish` a file is stored.
pub struct Retention {
    /// Those of the bases that are being deleted.
    pub earlier: Vec<FileList>,
    pub oldest: FileList,
    /// Finished or not. An accepted loss of data takes a log back, so these may name what the oldest does not.
    pub later: Vec<FileList>,
}

impl Retention {
    pub fn is_needless(&self, file: FileId) -> bool {
        let (oldest, names_it) = (&self.oldest, |list: &FileList| list.files.contains(&file));
        // A job's `Begin` may be in a later epoch than its id says, and LSNs go back at an accepted loss.
        let had_begun = file.job.epoch <= oldest.at.epoch.0 && file.job.number <= oldest.at.lsn.0;
        // A restored cluster's first files have the jobs of another log.
        let had_ended =
            had_begun && !oldest.jobs.contains(&file.job) || self.earlier.iter().any(names_it);
        had_ended && !names_it(oldest) && !self.later.iter().any(names_it)
    }
}
