//! Files that nobody can supply. A partition that names one can never be stocked, so it must let go of it.
//!
//! **Invariant: a table lets go of a file only on an operator's order, and only if no copy of it is left.**
//! Every member must have said since the order that it has none, and so must the archive. Silence proves nothing.
//! Until then the file's rows give an error, and the status says why the partition is not whole.
//!
//! A file that is kept only for the archive needs no order, since its loss costs a gap there and no row.

use std::collections::BTreeSet;
use std::time::Duration;

use shardline_store::{Batch, File, FileId, JobId, LayerChange, Rows, Run, Space};

use super::archived::{HELD, restored_runs};
use super::stock::Stock;
use crate::log::backlog::MARK;
use crate::timeouts::RESTART;
use crate::{PartitionId, Replication, Time};

/// An order to accept a loss of data covers the files that are found lost for so long afterwards.
const ORDER_LASTS: Duration = Duration::from_mins(10);
/// For a file that only the archive needs, a silent member is awaited this long.
const LONGEST_SILENCE: Duration = Duration::from_mins(10);

/// What those who were asked in vain for a file have said. The most hopeful answer counts.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Finding {
    #[default]
    NoCopy,
    /// It may be sound but for one block, or be readable again later.
    DamagedCopy,
    Unknown,
}

/// A primary's.
#[derive(Default)]
pub(crate) struct LostFiles {
    /// Neither a member nor the archive has supplied a sound copy.
    unreadable: BTreeSet<FileId>,
    /// Those of them that a table may let go of.
    given_up: BTreeSet<FileId>,
}

impl LostFiles {
    pub fn count(&self) -> usize {
        self.unreadable.len()
    }
}

impl Stock {
    pub(super) fn lost_files(&self, ordered_at: Option<Time>, now: Time) -> LostFiles {
        let mut lost = LostFiles::default();
        for (file, failure) in
            self.lacking.iter().filter_map(|it| Some((it, self.failure_of(it.id)?)))
        {
            let patience =
                if failure.on_nodes == Finding::Unknown { LONGEST_SILENCE } else { RESTART };
            if failure.last - failure.first >= patience {
                lost.unreadable.insert(file.id);
                let is_gone = failure.finding() == Finding::NoCopy;
                // An earlier answer may be a minute old, and a node may have brought the file back since.
                let has_order =
                    ordered_at.is_some_and(|at| at <= failure.asked_at && now - at < ORDER_LASTS);
                lost.given_up.extend((has_order && is_gone).then_some(file.id));
            }
        }
        lost
    }
}

/// Rewrites each of the tables' runs that has any of these files.
fn without_files(rows: &Rows, files: &BTreeSet<FileId>, job: JobId) -> Batch {
    let (mut batch, is_lost) = (Batch::new(), |file: &File| files.contains(&file.id));
    for (space, view) in rows.views().filter(|(space, _)| ![MARK, HELD].contains(space)) {
        let has_lost = |(_, run): &(usize, &Run)| run.files().iter().any(is_lost);
        // Downwards, since a run that is left empty goes.
        for (at, run) in view.runs().iter().enumerate().rev().filter(has_lost) {
            let rest = Run::new(run.files().iter().filter(|it| !is_lost(it)).cloned().collect());
            let merges = view.merges().iter().filter(|it| it.1.contains(&at));
            merges.for_each(|it| batch.change_layers(space, &LayerChange::Cancel(it.0)));
            batch.change_layers(space, &LayerChange::BeginMerge(job, at..at + 1));
            batch.change_layers(space, &LayerChange::Finish(job, rest));
        }
    }
    batch
}

impl Replication {
    /// On the primary, now and then. Returns the record that takes the files which were given up out of the
    /// tables, to be appended next. What those files hid in older ones is then seen again.
    pub fn let_go_of_lost_files(&mut self, partition: PartitionId) -> Option<Batch> {
        let replica = self.replicas.get(&partition).filter(|it| it.lost_files.count() > 0)?;
        let (rows, LostFiles { unreadable, given_up }) = (replica.rows()?, &replica.lost_files);
        let in_tables =
            BTreeSet::from_iter(restored_runs(rows).flat_map(Run::files).map(|it| it.id));
        let has_lost = |space: Space| {
            let mut files = rows.view(space).runs().iter().flat_map(Run::files);
            files.any(|it| unreadable.contains(&it.id) && !in_tables.contains(&it.id))
        };
        if has_lost(MARK) {
            self.drop_spilled(partition, "no node can read them");
        } else if has_lost(HELD) {
            self.release_all_files(partition);
        } else if let files @ 1.. = given_up.intersection(&in_tables).count() {
            let record = without_files(rows, given_up, self.new_job(partition));
            tracing::error!(%partition, files, "going on without the rows of lost files, as ordered");
            self.count("files_given_up");
            return Some(record);
        }
        None
    }
}
