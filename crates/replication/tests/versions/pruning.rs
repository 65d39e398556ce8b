//! A model check of which files the archive may delete, on every short history of one space.
//!
//! [`Retention`] goes by bases alone. So for any order of uploads and prunes it is enough to take each state as
//! the oldest base, and to judge each file that exists at any time, even one whose job is yet to begin.

use std::collections::BTreeSet;

use shardline_replication::{EpochNumber, FileList, Lsn, RecordId, Retention};
use shardline_store::{Batch, File, FileId, FileKey, JobId, LayerChange, Rows, Run, Space};

const SPACE: Space = Space(100);
const STEPS: usize = 7;
/// An accepted loss adds this to the epoch.
const LOSS: u64 = 1_000_000;

#[derive(Clone, Default)]
struct State {
    at: RecordId,
    rows: Rows,
    /// The record has taken the log back, so a base of it is taken before any later record counts.
    is_after_loss: bool,
}

fn file_of(job: JobId) -> File {
    let (id, key) = (FileId { job, tag: 0 }, FileKey([0; 32]));
    let first = Box::from([job.epoch, job.number].map(u64::to_be_bytes).concat());
    let (index_at, filter_at, bytes, rows, tombstones) = (1, 2, 3, 1, 0);
    File { id, key, index_at, filter_at, bytes, rows, tombstones, last: Box::clone(&first), first }
}

impl State {
    fn files(&self) -> impl Iterator<Item = FileId> {
        self.rows.runs().flat_map(Run::files).map(|file| file.id)
    }

    fn list(&self) -> FileList {
        FileList::of(self.at, &self.rows)
    }

    /// After one more record, so many epochs later.
    fn then(&self, epochs: u64, change: Option<LayerChange>) -> State {
        let (mut rows, mut batch) = (self.rows.clone(), Batch::new());
        match change {
            Some(change) => batch.change_layers(SPACE, &change),
            None => batch.clear_space(SPACE),
        }
        rows.apply(batch.as_bytes());
        let (epoch, lsn) = (EpochNumber(self.at.epoch.0 + epochs), Lsn(self.at.lsn.0 + 1));
        State { at: RecordId { epoch, lsn }, rows, is_after_loss: false }
    }

    /// `term` is the epoch that a job's id may still have, if its `Begin` was pending at a change of epoch.
    fn successors(&self, term: u64) -> Vec<State> {
        let view = self.rows.view(SPACE);
        let job = JobId { epoch: term, number: self.at.lsn.0 + 1 };
        let mut changes = Vec::from_iter((!view.is_empty()).then_some(None));
        if view.frozen().is_none_or(|it| it.job.is_none()) {
            changes.push(Some(LayerChange::BeginFlush(job)));
        }
        if view.merges().is_empty() && !view.runs().is_empty() {
            changes.push(Some(LayerChange::BeginMerge(job, 0..view.runs().len())));
        }
        for job in view.jobs() {
            let mut files = vec![file_of(job)];
            changes.push(Some(LayerChange::Cancel(job)));
            changes.push(Some(LayerChange::Finish(job, Run::new(files.clone()))));
            if view.merges().iter().any(|it| it.0 == job) {
                files.push(view.runs()[0].files()[0].clone());
                files.sort_by_key(|it| it.first.clone());
                changes.push(Some(LayerChange::Finish(job, Run::new(files))));
            }
        }
        let most_epochs = u64::from(self.at.epoch.0 == 2);
        let with_epochs =
            |it| (0..=most_epochs).map(move |epochs| self.then(epochs, Clone::clone(&it)));
        changes.into_iter().flat_map(with_epochs).collect()
    }
}

/// Returns how many files it has found needless.
fn check(history: &[State], is_restored: bool) -> usize {
    let uploaded = history.iter().flat_map(|it| it.rows.jobs().map(|job| file_of(job).id));
    let files = BTreeSet::from_iter(uploaded.chain(history[0].files()));
    let mut needless = 0;
    for (rank, oldest) in history.iter().enumerate() {
        let (earlier, kept) = history.split_at(rank);
        let retention = Retention {
            earlier: earlier.iter().map(State::list).collect(),
            oldest: oldest.list(),
            later: kept[1..].iter().filter(|it| it.is_after_loss).map(State::list).collect(),
        };
        for &file in &files {
            let is_needed = kept.iter().any(|it| it.files().any(|it| it == file));
            assert!(!is_needed || !retention.is_needless(file), "{file} is deleted at base {rank}");
            let was_known = earlier.iter().any(|it| {
                it.files().any(|it| it == file)
                    || it.rows.jobs().any(|it| it == file.job) && !is_restored && it.at < oldest.at
            });
            let is_dead = was_known && !is_needed && oldest.rows.jobs().all(|it| it != file.job);
            let has_lost = history.iter().any(|it| it.is_after_loss);
            assert!(!is_dead || has_lost || retention.is_needless(file), "{file} is kept for ever");
            needless += usize::from(retention.is_needless(file));
        }
    }
    needless
}

fn explore(history: &mut Vec<State>, is_restored: bool) -> usize {
    if history.len() > STEPS {
        return check(history, is_restored);
    }
    let last = &history[history.len() - 1];
    let mut next = last.successors(last.at.epoch.0);
    match &history[..] {
        [.., before, _] if before.at.epoch.0 + 1 == last.at.epoch.0 => {
            next.extend(last.successors(before.at.epoch.0).into_iter().filter(has_new_job));
        }
        _ => {}
    }
    if last.at.epoch.0 < LOSS {
        for State { at, rows, .. } in &history[..history.len() - 1] {
            // The new primary cancels the jobs that it finds open.
            let at = RecordId { epoch: EpochNumber(LOSS + at.epoch.0), ..*at };
            let state = State { at, rows: rows.clone(), is_after_loss: true };
            let cancel = |state: State, job| state.then(0, Some(LayerChange::Cancel(job)));
            next.push(State { is_after_loss: true, ..rows.jobs().fold(state, cancel) });
        }
    }
    let mut explore_next = |state| {
        history.push(state);
        let needless = explore(history, is_restored);
        history.pop();
        needless
    };
    next.into_iter().map(&mut explore_next).sum()
}

fn has_new_job(state: &State) -> bool {
    state.rows.jobs().any(|job| job.number == state.at.lsn.0)
}

#[test]
fn the_archive_deletes_every_file_that_no_kept_instant_needs_and_no_other() {
    let empty = State { at: RecordId { epoch: EpochNumber(2), lsn: Lsn(1) }, ..State::default() };
    let inherited = Run::new(vec![file_of(JobId { epoch: 9, number: 999 })]);
    let restored = empty.then(0, Some(LayerChange::AddRun(inherited)));
    assert!(explore(&mut vec![empty], false) > 0);
    assert!(explore(&mut vec![restored], true) > 0);
}
