//! The reads, flushes and merges that the layer above asks of one shard.
//!
//! One that meets a missing or damaged file waits for that to be fetched, and is run again. If nobody supplies
//! the file in time, the error says whether a copy may yet be found: [`FileError::Away`], or else `Unreadable`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shardline_runs::{Cache, Done, FileError, Work};
use shardline_store::{File, FileId, JobId, Run};

use super::FileWork;
use super::io::{Operation, Request};
use super::lost::Finding;
use crate::control::Control;
use crate::log::backlog::is_archived_job;
use crate::shard::Local;
use crate::timeouts::RESTART;
use crate::{EpochNumber, Event, Lsn, PartitionId, Replication, Time};

/// A disk that keeps damaging a file is not repaired for ever.
const MOST_REPAIRS_OF_A_FILE: usize = 3;
/// The archive takes no record after a `Finish` until it has the files. So a merge that has written this much
/// waits for it first, unless it is away or takes too long. A flush cannot wait, since memory would fill.
const LARGE_MERGE_BYTES: u64 = 16 << 20;
const LONGEST_UPLOAD: Duration = Duration::from_mins(10);

/// Names a request on one shard.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct WorkId(u64);

pub(crate) struct Requests {
    pub(super) queue: VecDeque<FileWork>,
    pub(super) cache: Cache,
    /// The partitions that it has asked the cache about.
    cached: BTreeSet<PartitionId>,
    /// The primaries that may have a run which their stock does not know of.
    pub unseen_runs: Vec<PartitionId>,
    open: BTreeMap<WorkId, Open>,
    last_id: u64,
}

struct Open {
    partition: PartitionId,
    /// For a build, the first epoch of the term in which it was asked for.
    term: Option<EpochNumber>,
    /// And where the log then ended.
    asked_at: Lsn,
    request: Arc<Request>,
    stage: Stage,
    repaired: Vec<FileId>,
}

enum Stage {
    Running,
    AwaitsFile {
        file: File,
        error: FileError,
        since: Time,
    },
    /// A build waits for the followers to have its new files.
    Offered {
        job: JobId,
        run: Run,
        new_files: Run,
        since: Time,
        awaits_archive: bool,
    },
    Done(Result<Done, FileError>),
}

impl Requests {
    pub fn new(cache_bytes: usize) -> Requests {
        let (queue, cached, unseen_runs, open, last_id) = Default::default();
        let cache = Cache::new(cache_bytes);
        Requests { queue, cache, cached, unseen_runs, open, last_id }
    }

    pub(super) fn submit(&mut self, partition: PartitionId, operation: Operation) {
        self.queue.push_back(FileWork { partition, operation });
    }

    /// The new files of each of a partition's builds that is yet to be taken, once its `Begin` is committed.
    /// A follower may start again from the commit point, and must not then have files of a later job.
    pub fn offers(&self, partition: PartitionId, commit_point: Lsn) -> impl Iterator<Item = &Run> {
        let begun = self.open.values().filter(move |open| open.asked_at <= commit_point);
        begun.filter_map(move |open| match &open.stage {
            Stage::Offered { new_files, .. } if open.partition == partition => Some(new_files),
            _ => None,
        })
    }
}

impl Local {
    pub(super) fn answer(&mut self, id: WorkId, result: Result<Done, FileError>) {
        if let Some(open) = self.files.open.get_mut(&id) {
            open.stage = Stage::Done(result);
            self.events.push_back(Event::FileWorkDone(id));
        }
    }
}

impl Replication {
    /// Whether rows may be flushed. Files that exist are read and kept whatever this says.
    #[inline]
    pub fn has_cold_rows(&self) -> bool {
        self.local.config.cold_rows.is_some() && self.local.may_have_files()
    }

    /// Whether a file may have a row or a tombstone for this key. `false` is certain. It does no I/O.
    #[inline]
    pub fn may_be_in_files(&self, runs: &[Run], key: &[u8]) -> bool {
        self.local.files.cache.may_be_in(runs, key)
    }

    /// What this shard's indexes and filters take.
    pub fn file_cache_bytes(&self) -> usize {
        self.local.files.cache.bytes()
    }

    /// For a `Begin` in a primary's next record.
    pub fn new_job(&self, partition: PartitionId) -> JobId {
        let (_, epoch) = self.term(partition).expect("only a primary begins a job");
        JobId { epoch: epoch.0, number: self.history(partition).next_lsn().0 }
    }

    /// [`Event::FileWorkDone`] follows. A build is for a primary, which must have appended the job's `Begin`.
    /// A read may be of runs that have since been replaced, even of a partition that has left the node.
    pub fn start_file_work(&mut self, partition: PartitionId, work: Work) -> WorkId {
        let term = self.term(partition).map(|(first, _)| first);
        let history = self.replicas.get(&partition).and_then(|it| it.history.as_ref());
        let asked_at = history.map_or(Lsn::default(), |it| it.applied());
        let (sizes, files) = (self.config().file_sizes(), &mut self.local.files);
        let (cache, is_abandoned) = (files.cache.clone(), false.into());
        let request = Arc::new(Request { work, cache, sizes, is_abandoned });
        files.last_id += 1;
        let id = WorkId(files.last_id);
        files.cached.insert(partition);
        files.submit(partition, Operation::Run(id, request.clone()));
        files.open.insert(
            id,
            Open { partition, term, asked_at, request, stage: Stage::Running, repaired: vec![] },
        );
        id
    }

    /// Whether [`Replication::take_file_work`] would give something. For a build, that can change back.
    pub fn is_file_work_done(&mut self, id: WorkId) -> bool {
        match self.local.files.open.get(&id).map(|open| &open.stage) {
            Some(Stage::Done(_)) => true,
            Some(Stage::Offered { .. }) => self.consult(|node| node.judge_offer(id)),
            Some(Stage::Running | Stage::AwaitsFile { .. }) | None => false,
        }
    }

    /// None until it is done. **A build's `Finish` must be appended in the same turn,** because its run is
    /// given only while the current backup has the files.
    pub fn take_file_work(&mut self, id: WorkId) -> Option<Result<Done, FileError>> {
        self.is_file_work_done(id).then_some(())?;
        let Open { partition, stage, .. } = self.local.files.open.remove(&id)?;
        match stage {
            Stage::Done(result) => Some(result),
            Stage::Offered { run, new_files, .. } => {
                self.replicas.get_mut(&partition)?.leader.as_mut()?.note_finish(&new_files);
                self.local.files.unseen_runs.push(partition);
                self.local.tick_soon();
                Some(Ok(Done::Run(run)))
            }
            Stage::Running | Stage::AwaitsFile { .. } => unreachable!("it is done"),
        }
    }

    /// The archive has these files, which a build has offered.
    pub fn note_offer_stored(&mut self, partition: PartitionId, stored: &Run) {
        for open in self.local.files.open.values_mut().filter(|it| it.partition == partition) {
            if let Stage::Offered { new_files, awaits_archive, .. } = &mut open.stage {
                *awaits_archive &= new_files != stored;
            }
        }
    }

    /// Any files that it has made are deleted once its job is no longer open.
    pub fn abandon_file_work(&mut self, id: WorkId) {
        if let Some(open) = self.local.files.open.remove(&id) {
            open.request.is_abandoned.store(true, Relaxed);
        }
    }

    /// Comes before a record is applied. That may remove a run which a snapshot has just pinned, and the stock
    /// must have seen the run to know that it is still held.
    #[cold]
    pub(crate) fn note_unseen_runs(&mut self, partition: PartitionId) {
        if self.local.files.unseen_runs.contains(&partition) {
            self.consult(|node| {
                let runs = node.replicas.get(&partition).into_iter().flat_map(|it| it.runs());
                node.stocks.of(partition).watch(runs);
            });
        }
    }
}

impl Control<'_> {
    pub(super) fn on_ran(
        &mut self,
        partition: PartitionId,
        id: WorkId,
        result: Result<Done, FileError>,
        created: Vec<(FileId, u64)>,
    ) {
        let (stock, now) = (self.stocks.of(partition), self.cx.now);
        created.iter().for_each(|&(file, bytes)| stock.add(file, bytes));
        self.cx.count_by("file_bytes_built", created.iter().map(|it| it.1).sum());
        let Some(open) = self.cx.files.open.get_mut(&id) else { return };
        match (result, &open.request.work) {
            (Ok(Done::Run(run)), work @ &Work::Build { job, .. }) => {
                let is_new = |file: &&File| created.iter().any(|it| it.0 == file.id);
                let new_files = Run::new(run.files().iter().filter(is_new).cloned().collect());
                // The archive may still be reading them when their job is canceled.
                stock.watch([&new_files].into_iter());
                let awaits_archive =
                    !work.runs().is_empty() && new_files.bytes() > LARGE_MERGE_BYTES;
                open.stage = Stage::Offered { job, run, new_files, since: now, awaits_archive };
                let leader = self.replicas.get_mut(&partition).and_then(|it| it.leader.as_mut());
                leader.into_iter().for_each(|it| it.hasten_notices());
            }
            (Err(error @ FileError::Unreadable(bad, _)), work)
                if open.repaired.iter().filter(|&&it| it == bad).count()
                    < MOST_REPAIRS_OF_A_FILE =>
            {
                let file = work.runs().iter().flat_map(Run::files).find(|it| it.id == bad);
                let file = file.expect("it reads only its own runs").clone();
                open.repaired.push(bad);
                // It may have been fetched since the read began. The first try only checks the file here.
                stock.need_at_once(&file);
                // An empty stock is dropped, with the failures that would end this wait.
                stock.watch(work.runs().iter());
                open.stage = Stage::AwaitsFile { file, error, since: now };
                self.cx.count("read_awaited_file");
            }
            (result, _) => self.cx.answer(id, result),
        }
    }

    /// Returns whether the build can be taken. If it never can, its result becomes an error.
    fn judge_offer(&mut self, id: WorkId) -> bool {
        let Some(Open {
            partition,
            term,
            stage: Stage::Offered { job, new_files, since, awaits_archive, .. },
            ..
        }) = self.cx.files.open.get(&id)
        else {
            return false;
        };
        let (replica, stock) = (self.replicas.get(partition), self.stocks.of(*partition));
        let is_open =
            replica.and_then(|it| it.rows()).is_some_and(|it| it.jobs().any(|it| it == *job));
        let leader = replica.and_then(|it| it.leader.as_ref()).filter(|it| Some(it.since) == *term);
        let error = match (
            leader.filter(|_| is_open),
            new_files.files().iter().find(|it| !stock.holds(it)),
        ) {
            (Some(leader), None) => {
                let age = self.cx.now - *since;
                let awaits_archive = *awaits_archive
                    && age < LONGEST_UPLOAD
                    && !self.cx.backlogs.is_outage
                    && replica.and_then(|it| it.rows()).is_some_and(|it| is_archived_job(it, *job));
                return !awaits_archive && leader.may_finish(new_files, age);
            }
            (Some(_), Some(file)) => {
                FileError::Unreadable(file.id, "it was written wrongly".into())
            }
            (None, _) => FileError::Failed("its job has ended".into()),
        };
        self.cx.answer(id, Err(error));
        true
    }

    /// Moves on those that wait for a file or for a follower. Returns whether any waits for a file.
    pub(super) fn tend_requests(&mut self) -> bool {
        let (now, mut is_waiting) = (self.cx.now, false);
        let is_stalled =
            |it: &Open| matches!(it.stage, Stage::Offered { .. } | Stage::AwaitsFile { .. });
        let stalled = self.cx.files.open.iter().filter(|it| is_stalled(it.1)).map(|it| *it.0);
        for id in Vec::from_iter(stalled) {
            let open = self.cx.files.open.get_mut(&id).expect("it was just seen");
            let Stage::AwaitsFile { file, error, since } = &open.stage else {
                if self.judge_offer(id) {
                    self.cx.events.push_back(Event::FileWorkDone(id));
                }
                continue;
            };
            let stock = self.stocks.of(open.partition);
            if stock.holds(file) {
                let (partition, request) = (open.partition, open.request.clone());
                open.stage = Stage::Running;
                self.cx.files.submit(partition, Operation::Run(id, request));
            // Its holder may only be restarting.
            } else if let Some(failure) = stock
                .failure_of(file.id)
                .filter(|it| it.last >= *since && now - it.first >= RESTART)
            {
                let error = if failure.finding() == Finding::Unknown {
                    FileError::Away(file.id)
                } else {
                    tracing::error!(partition = %open.partition, %error, "no node has a sound copy");
                    error.clone()
                };
                self.cx.count("read_lacked_file");
                self.cx.answer(id, Err(error));
            } else {
                stock.keep_urgent(file);
                is_waiting = true;
            }
        }
        let Requests { cached, cache, .. } = &mut self.cx.local.files;
        cached.retain(|partition| {
            let leads = self.replicas.get(partition).is_some_and(|it| it.leader.is_some());
            if !leads {
                let stock = self.stocks.of(*partition);
                cache.retain(|file| !stock.has_any_copy(file));
            }
            leads
        });
        is_waiting
    }
}
