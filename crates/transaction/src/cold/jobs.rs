//! Flushes and merges. Only a primary runs them, and each is two records:
//!
//! 1. `BeginFlush` freezes a space's tree, or `BeginMerge` names some of its runs.
//! 2. Once that is durable, a worker builds the files, and the backup fetches them.
//! 3. `Finish` puts the new run in the place of the inputs.
//!
//! So a row leaves memory only when two disks have its file. A new primary cancels the jobs that it
//! finds open, and begins them again.
//!
//! The archive's backlog goes to files by the same steps, whether or not any rows do.

use std::ops::Range;

use shardline_replication::runs::{Done, Layers, Memory, Work, next_merge};
use shardline_replication::{Barrier, EpochNumber, MARK, PartitionId, Replication};
use shardline_store::{Batch, JobId, LayerChange, Run, Space, View};

use super::keep::Kept;
use super::policy::choose_flushes;
use super::reads::FileWork;
use crate::participant::primary::Primary;
use crate::split::copy::{is_engines, original_of};
use crate::state::{Shared, State};
use crate::timeouts::{GIVE_UP, TICK};

/// One that has been logged, and needs a task.
pub(crate) struct Job {
    partition: PartitionId,
    term: EpochNumber,
    space: Space,
    pub(super) id: JobId,
    is_flush: bool,
    begun: Barrier,
}

impl State {
    pub fn begin_cold_jobs(&mut self) -> Vec<Job> {
        let (spills, moves_rows) =
            (self.replication.spills_due(), self.replication.has_cold_rows());
        let with_files =
            self.primaries.values().filter(|it| it.cold.is_some()).map(|it| it.partition);
        let with_files = Vec::from_iter(with_files.filter(|&it| self.replication.accepts_work(it)));
        if !moves_rows && spills.is_empty() && with_files.is_empty() {
            return Vec::new();
        }
        self.replication.fit_file_cache(self.memory.room(), self.memory.is_short());
        for partition in with_files {
            self.replication.release_files_unless_archived(partition);
            if self.is_disk_short_for(partition) {
                self.replication.free_disk_in_outage(partition);
            }
        }
        let (mut purges, mut due, mut trees) = (Vec::new(), Vec::new(), Vec::new());
        let (replication, spared) = (&mut self.replication, self.engine.schema_space());
        for primary in self.primaries.values_mut() {
            if !primary.may_run_jobs(replication) {
                continue;
            }
            primary.forget_ended_erasure(replication.now());
            primary.cancel_orphans(replication);
            primary.give_up_lost_files(replication);
            purges.extend(primary.advance_purges(replication));
            let (partition, views) = (primary.partition, primary.rows(replication).views());
            let is_mapped = primary.is_mapped(replication);
            let may_be_cold = |space| moves_rows && is_engines(space) && Some(space) != spared;
            let is_spilling = spills.contains(&partition);
            due.extend(is_spilling.then_some((partition, MARK, None)));
            // Spilled records are merged only as more come, and not while they are about to go.
            for (space, view) in
                views.filter(|&(it, _)| may_be_cold(original_of(it)) || it == MARK && is_spilling)
            {
                let busy = view.merges().iter().map(|(_, runs)| runs.end).max().unwrap_or(0);
                // A purge must not wait for one merge after another.
                let is_purged = primary.cold.as_ref().is_some_and(|it| it.purges.has(space));
                due.extend(
                    next_merge(view.runs(), busy)
                        .filter(|_| !is_purged)
                        .map(|it| (partition, space, Some(it))),
                );
                trees.extend((space != MARK).then(|| primary.candidate(space, view, is_mapped)));
            }
        }
        let flushes = choose_flushes(trees, self.hot_bytes_allowed());
        let due = due.into_iter().chain(flushes.map(|it| (it.partition, it.space, None)));
        let begin = |(partition, space, runs)| {
            let primary = self.primaries.get_mut(&partition).expect("it was just seen");
            primary.begin_job(&mut self.replication, space, runs)
        };
        due.map(begin).chain(purges).collect()
    }

    /// None once its term is over, or a `Clear` has taken its inputs away.
    fn primary_of_job(&mut self, job: &Job) -> Option<(&mut Primary, &mut Replication)> {
        let primary = self.primaries.get_mut(&job.partition).filter(|it| it.term == job.term)?;
        let is_open = primary.rows(&self.replication).view(job.space).jobs().any(|it| it == job.id);
        is_open.then_some((primary, &mut self.replication))
    }
}

impl Primary {
    fn may_run_jobs(&self, replication: &Replication) -> bool {
        replication.accepts_work(self.partition) && !self.awaits_repair
    }

    /// As a split commits, and its shadows take the place of the spaces.
    pub fn forget_replaced_layers(&mut self) {
        let Some(cold) = &mut self.cold else { return };
        cold.absent.clear();
        // A paused pin swaps only as it is read, so it would take later warms into the wrong layers.
        self.break_pins();
    }

    /// A merge of these runs, or else a flush.
    pub(super) fn begin_job(
        &mut self,
        node: &mut Replication,
        space: Space,
        runs: Option<Range<usize>>,
    ) -> Job {
        let (id, is_flush) = (node.new_job(self.partition), runs.is_none());
        self.cold.get_or_insert_default().jobs.insert(id);
        let change = runs.map_or(LayerChange::BeginFlush(id), |it| LayerChange::BeginMerge(id, it));
        let begun = self.change_layers(node, space, &change);
        Job { partition: self.partition, term: self.term, space, id, is_flush, begun }
    }

    /// Those of earlier terms, and those that have failed.
    fn cancel_orphans(&mut self, replication: &mut Replication) {
        let Some(cold) = &self.cold else { return };
        let views = self.rows(replication).views();
        let open = views.flat_map(|(space, view)| view.jobs().map(move |id| (space, id)));
        for (space, id) in Vec::from_iter(open.filter(|(_, id)| !cold.jobs.contains(id))) {
            replication.count("cold_job_canceled");
            self.change_layers(replication, space, &LayerChange::Cancel(id));
        }
    }

    fn give_up_lost_files(&mut self, replication: &mut Replication) {
        let Some(cold) = &mut self.cold else { return };
        if let Some(record) = replication.let_go_of_lost_files(self.partition) {
            // A lost tombstone hides its row no longer.
            cold.absent.clear();
            self.append(replication, record, true);
        }
    }

    fn finish_job(&mut self, replication: &mut Replication, job: &Job, run: Run) {
        let frozen = self.rows(replication).view(job.space).frozen().filter(|_| job.is_flush);
        if let Some((frozen, cold)) = frozen.zip(self.cold.as_mut()) {
            cold.absent
                .retain(|it| it.space() != job.space || frozen.rows.get(it.bytes()).is_none());
        }
        self.cold.iter_mut().for_each(|it| it.purges.on_finished(job.space, job.id));
        replication.count(match (job.space, job.is_flush) {
            (MARK, true) => "archive_backlog_spilled",
            (MARK, false) => "archive_backlog_merged",
            (_, true) => "cold_rows_flushed",
            (_, false) => "cold_rows_merged",
        });
        let record = replication.finish_of(self.partition, job.space, job.id, run);
        self.append(replication, record, true);
        self.note_written([]);
    }

    fn change_layers(
        &mut self,
        node: &mut Replication,
        space: Space,
        change: &LayerChange,
    ) -> Barrier {
        let mut batch = Batch::new();
        batch.change_layers(space, change);
        let barrier = self.append(node, batch, true);
        self.note_written([]);
        barrier
    }
}

impl Job {
    /// It must be open in this view.
    fn work(&self, view: &View, replication: &Replication) -> Work {
        let runs = view.runs();
        let merged = view.merges().iter().find(|(id, _)| *id == self.id).map(|(_, it)| it.clone());
        let frozen = view.frozen().filter(|_| self.is_flush);
        let memory = frozen.map(|it| match self.space {
            MARK => replication.records_to_spill(self.partition),
            _ => Memory { rows: it.rows.clone(), tombstones: it.tombstones.clone() },
        });
        let inputs = merged.unwrap_or(runs.len()..runs.len());
        let older = runs[..inputs.start].to_vec();
        let layers = Layers { runs: runs[inputs].to_vec(), memory: Vec::from_iter(memory) };
        Work::Build { job: self.id, layers, older }
    }
}

impl Shared {
    /// A task.
    pub async fn run_cold_job(self, job: Job) {
        self.build_and_finish(&job).await;
        let state = &mut *self.state();
        let cold = state.primaries.get_mut(&job.partition).and_then(|it| it.cold.as_mut());
        cold.map(|cold| cold.jobs.remove(&job.id));
    }

    async fn build_and_finish(&self, job: &Job) -> Option<()> {
        self.passed(job.partition, job.begun).await.ok()?;
        let work = {
            let state = &mut *self.state();
            let (primary, replication) = state.primary_of_job(job)?;
            job.work(primary.rows(replication).view(job.space), replication)
        };
        let (work, mut kept) = (FileWork::start(self, job.partition, work), Kept::default());
        let error = loop {
            let is_built = work.wait().await;
            {
                let state = &mut *self.state();
                let (primary, replication) = state.primary_of_job(job)?;
                // A paused pin takes in warms, so the files must not come to have later rows than it has.
                let is_ready = is_built
                    && primary.may_run_jobs(replication)
                    && (!job.is_flush
                        || job.space == MARK
                        || primary.paused_pins().next().is_none()
                            && (!primary.is_mapped(replication)
                                || primary.keep_locked_rows(replication, job.space, &mut kept)));
                match is_ready.then(|| work.take(state)).flatten() {
                    Some(Ok(Done::Run(run))) => {
                        let (primary, replication) = state.primary_of_job(job)?;
                        primary.finish_job(replication, job, run);
                        return Some(());
                    }
                    Some(Ok(_)) => unreachable!("each work has its own result"),
                    Some(Err(error)) => {
                        let (primary, _) = state.primary_of_job(job)?;
                        let cold = primary.cold.iter_mut().filter(|it| it.purges.has(job.space));
                        cold.for_each(|it| it.purges.failure = Some(error.to_string()));
                        break error;
                    }
                    None => {}
                }
            }
            if is_built {
                self.rest(TICK).await;
            }
        };
        tracing::warn!(partition = job.partition.0, %error, "could not write cold rows, and will try again");
        // It stays open meanwhile, so that no other takes its place at once.
        self.sleep(GIVE_UP).await;
        None
    }
}
