//! A purge takes deleted rows and old values out of a space's files: a flush, and then a merge of all runs.
//! The merge keeps the large files that overlap nothing newer, so old history is not written again.

use rustc_hash::FxHashMap;
use shardline_replication::Replication;
use shardline_store::{JobId, Space, View};

use super::jobs::Job;
use crate::participant::primary::Primary;
use crate::split::copy::{is_engines, original_of};

#[derive(Default)]
pub(super) struct Purges {
    by_space: FxHashMap<Space, Purge>,
    /// Why a job has failed, if none of a purge has finished since.
    pub failure: Option<String>,
}

#[derive(Clone, Copy, Default)]
struct Purge {
    is_flushed: bool,
    /// The last that was begun for it. It may have been canceled since.
    job: Option<JobId>,
}

fn is_cold(view: &View) -> bool {
    view.frozen().is_some() || !view.runs().is_empty()
}

impl Purges {
    pub fn has(&self, space: Space) -> bool {
        self.by_space.contains_key(&space)
    }

    pub fn on_finished(&mut self, space: Space, job: JobId) {
        let Some(purge) = self.by_space.get_mut(&space).filter(|it| it.job == Some(job)) else {
            return;
        };
        self.failure = None;
        if std::mem::replace(&mut purge.is_flushed, true) {
            self.by_space.remove(&space);
        }
    }
}

impl Primary {
    /// The files that are kept for the archive go once it has them.
    pub fn begin_purges(&mut self, replication: &Replication) {
        let views = self
            .rows(replication)
            .views()
            .filter(|&(space, view)| is_engines(original_of(space)) && is_cold(view));
        let purges = FxHashMap::from_iter(views.map(|(space, _)| (space, Purge::default())));
        if !purges.is_empty() {
            self.cold.get_or_insert_default().purges = Purges { by_space: purges, failure: None };
        }
    }

    pub fn is_purging(&self) -> bool {
        self.cold.as_ref().is_some_and(|it| !it.purges.by_space.is_empty())
    }

    pub fn end_purges(&mut self) {
        self.cold.iter_mut().for_each(|it| it.purges = Purges::default());
    }

    /// What may keep them from ever ending.
    pub fn obstacle_to_purges(&self, replication: &Replication) -> Option<String> {
        if !replication.has_cold_rows() {
            Some("has files, but its node runs without cold rows".into())
        } else if self.is_purge_locked_out(replication) {
            Some("has cold rows that a transaction keeps locked".into())
        } else {
            let failure = self.cold.as_ref()?.purges.failure.as_ref()?;
            Some(format!("could not write its cold rows: {failure}"))
        }
    }

    /// Whether a purge's flush waits for a lock on a range, which an idle transaction may keep for ever.
    fn is_purge_locked_out(&self, replication: &Replication) -> bool {
        self.next_purge().is_some_and(|(space, purge)| {
            let view = self.rows(replication).view(space);
            !purge.is_flushed
                && view.frozen().is_none()
                && !self.candidate(space, view, self.is_mapped(replication)).is_ready()
        })
    }

    /// One space at a time, so that its merge needs the least room on the disk.
    fn next_purge(&self) -> Option<(Space, Purge)> {
        let (&space, &purge) = self.cold.as_ref()?.purges.by_space.iter().min_by_key(|it| it.0)?;
        Some((space, purge))
    }

    pub(super) fn advance_purges(&mut self, replication: &mut Replication) -> Option<Job> {
        let (space, purge) = self.next_purge()?;
        let view = self.rows(replication).view(space);
        let runs = view.runs();
        let is_clean = runs.len() <= 1 && runs.iter().all(|it| it.tombstones() == 0);
        let has_news = !view.newest().is_empty() || !view.tombstones().is_empty();
        let next = if !is_cold(view) || purge.is_flushed && is_clean {
            None
        } else if purge.is_flushed {
            let inputs = view.merges().is_empty().then_some(0..runs.len())?;
            Some((true, Some(self.begin_job(replication, space, Some(inputs)))))
        } else if view.frozen().is_none() && !has_news {
            Some((true, None))
        } else {
            self.candidate(space, view, self.is_mapped(replication)).is_ready().then_some(())?;
            Some((false, Some(self.begin_job(replication, space, None))))
        };
        let purges = &mut self.cold.as_mut()?.purges.by_space;
        purges.remove(&space);
        let (is_flushed, job) = next?;
        purges.insert(space, Purge { is_flushed, job: job.as_ref().map(|it| it.id) });
        job
    }
}
