//! Gets a sound copy of a file from any node that has one, or else from the archive. It also checks the node's own files now and then.
//!
//! Nobody records who has which file, so nodes are asked in turn, the likeliest first. A file comes a part at
//! a time, within the rates that snapshots keep to, and is checked whole before it is stored.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use shardline_runs::FileError;
use shardline_store::{File, FileId, JobId, Rows, Run};

use super::io::{Operation, Recalled};
use super::lost::Finding;
use super::stock::Stock;
use super::{FileTopic, Opaque};
use crate::control::Control;
use crate::log::backlog::is_marked;
use crate::net::throttle::{Direction, TRICKLE};
use crate::replica::transfer::{LEAST_CHUNK_BYTES, meter};
use crate::shard::Local;
use crate::timeouts::{EXPIRY, HEARTBEAT, LONG_HOLD_DOWN, SUSPICION, TICK};
use crate::{NodeId, PartitionId, Time};

/// A part is at most this many chunks.
const MOST_CHUNKS: u64 = 4;
/// Whatever the other node's chunks are.
const MOST_PART_BYTES: u64 = 1 << 20;

/// A node fetches so many at once, since each is kept in memory. Reads may take twice as many.
const MOST_FETCHES: usize = 4;

/// Why a file is wanted. Reads go first. The others take turns, or steady flushes would starve them.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    Read,
    Job(JobId),
    Stock,
}

/// One partition's. It fetches one file at a time.
#[derive(Default)]
pub(super) struct Fetching {
    current: Option<Fetch>,
    /// The files that reads wait for.
    urgent: VecDeque<File>,
    failures: BTreeMap<FileId, Failure>,
    last_source: Option<NodeId>,
    /// When the last fetch began, and whether it was for the stock.
    last_turn: (Time, bool),
    last_job: Option<JobId>,
    /// The file that was scrubbed last, and when. The check may still be under way.
    scrubbed: Option<(FileId, Time)>,
    is_scrubbing: bool,
}

/// When all the nodes were asked in vain.
#[derive(Clone, Copy)]
pub(super) struct Failure {
    pub first: Time,
    pub last: Time,
    /// When the last try began. The findings are no older.
    pub asked_at: Time,
    pub on_nodes: Finding,
    pub in_archive: Finding,
}

impl Failure {
    pub fn finding(&self) -> Finding {
        self.on_nodes.max(self.in_archive)
    }
}

struct Fetch {
    file: File,
    need: Need,
    /// The first is being asked. This node stands for a check of its own copy.
    sources: VecDeque<NodeId>,
    /// Whether the archive is still to be asked, after those.
    may_recall: bool,
    on_nodes: Finding,
    in_archive: Finding,
    bytes: Vec<u8>,
    step: Step,
    part_bytes: u64,
    /// The least that a part has taken. Anything beyond that is spent in a queue.
    fastest: Duration,
    /// When the rate allows the next part to be asked for.
    next_at: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Resting,
    Asked { first: Time, last: Time },
    OnDisk,
}

impl Fetching {
    pub fn is_idle(&self) -> bool {
        self.current.is_none() && self.urgent.is_empty() && !self.is_scrubbing
    }

    /// If so, it is not deleted, or it might be counted as there after it had gone.
    pub fn is_busy_with(&self, file: FileId) -> bool {
        self.current.as_ref().is_some_and(|it| it.file.id == file)
            || self.is_scrubbing && self.scrubbed.is_some_and(|it| it.0 == file)
    }
}

impl Stock {
    /// A read of it has failed.
    pub(super) fn need_at_once(&mut self, file: &File) {
        self.suspect(file.id);
        self.keep_urgent(file);
    }

    pub(super) fn keep_urgent(&mut self, file: &File) {
        let Fetching { urgent, current, .. } = &mut self.fetching;
        match current.as_mut().filter(|it| it.file.id == file.id) {
            Some(fetch) => fetch.need = Need::Read,
            None if urgent.iter().all(|it| it.id != file.id) => urgent.push_back(file.clone()),
            None => {}
        }
    }

    pub(super) fn failure_of(&self, file: FileId) -> Option<Failure> {
        self.fetching.failures.get(&file).copied()
    }

    fn next_wanted(&self, now: Time) -> Option<(Need, &File)> {
        let is_due = |need: Need, file: &File| {
            let is_rested =
                self.failure_of(file.id).is_none_or(|Failure { first, last, .. }| {
                    let most = if need == Need::Read { HEARTBEAT } else { LONG_HOLD_DOWN };
                    now - last >= ((last - first) / 4).clamp(HEARTBEAT, most)
                });
            is_rested
                && !self.holds(file)
                && !self.is_deleting(file.id)
                && !self.fetching.is_busy_with(file.id)
        };
        // Files that are lost must not keep the others from being tried.
        let first_of = |need, files| {
            let due = || <[File]>::iter(files).filter(|it| is_due(need, it));
            let failed_at = |file: &&File| self.failure_of(file.id).map(|it| it.last);
            let untried = due().find(|it| failed_at(it).is_none());
            Some((need, untried.or_else(|| due().min_by_key(failed_at))?))
        };
        let urgent = self.fetching.urgent.iter().find(|it| is_due(Need::Read, it));
        let for_stock = || first_of(Need::Stock, &self.lacking);
        let for_job = || {
            let of_offer =
                |offer| first_of(Need::Job(Run::files(offer).first()?.id.job), offer.files());
            // Downwards, so that new jobs cannot keep the turn from coming round.
            let turn = |job: JobId| (Some(job) < self.fetching.last_job, job);
            self.offers.iter().filter_map(of_offer).max_by_key(|it| turn(it.1.id.job))
        };
        urgent.map(|file| (Need::Read, file)).or_else(|| match self.fetching.last_turn.1 {
            true => for_job().or_else(for_stock),
            false => for_stock().or_else(for_job),
        })
    }

    /// Checks one file after another, so that all are checked once in the configured period.
    pub(super) fn scrub(&mut self, partition: PartitionId, rows: Option<&Rows>, cx: &mut Local) {
        let runs = || rows.into_iter().flat_map(Rows::runs);
        let count = runs().map(|run| run.files().len()).sum::<usize>();
        if count == 0 || !self.fetching.is_idle() {
            return;
        }
        let files = || runs().flat_map(Run::files);
        // It starts anywhere, or a node that restarts often would check only the first few.
        let start = || (files().nth(cx.rng.usize(..count)).expect("they were counted").id, cx.now);
        let (last, at) = *self.fetching.scrubbed.get_or_insert_with(start);
        if cx.now - at >= cx.config.scrub_period / count as u32
            && let Some(file) = files().min_by_key(|it| (it.id <= last, it.id))
        {
            (self.fetching.scrubbed, self.fetching.is_scrubbing) =
                (Some((file.id, cx.now)), self.holds(file));
            if self.fetching.is_scrubbing {
                cx.files.submit(partition, Operation::Check(file.clone()));
            }
        }
    }
}

impl Control<'_> {
    /// Starts those whose turn it is on the whole node. Any shard may, and the partition's own goes on.
    pub(super) fn start_fetches(&mut self) {
        loop {
            let stocks = || self.stocks.0.iter().filter(|it| it.0.index() < self.cx.routes.len());
            let under_way = stocks().filter(|it| it.1.fetching.current.is_some()).count();
            let idle = stocks().filter(|it| it.1.fetching.current.is_none());
            let wanted = idle.filter_map(|(&id, it)| Some((id, it.next_wanted(self.cx.now)?)));
            let turn = |id, need| (need != Need::Read, self.stocks.0[&id].fetching.last_turn.0);
            let Some((partition, (need, file))) = wanted.min_by_key(|it| turn(it.0, it.1.0)) else {
                return;
            };
            if under_way >= if need == Need::Read { 2 * MOST_FETCHES } else { MOST_FETCHES } {
                return;
            }
            let (file, me) = (file.clone(), self.cx.me.node);
            let stock = self.stocks.of(partition);
            stock.fetching.urgent.retain(|it| it.id != file.id);
            stock.fetching.last_turn = (self.cx.now, need == Need::Stock);
            if let Need::Job(job) = need {
                stock.fetching.last_job = Some(job);
            }
            let likely =
                stock.fetching.last_source.into_iter().chain(self.cx.route(partition).nodes());
            let mut sources = VecDeque::from_iter(stock.has_any_copy(file.id).then_some(me));
            for node in likely.chain(self.cx.directory.present()) {
                // Only the likely ones can come twice.
                if node != me && !sources.iter().take(5).any(|&it| it == node) {
                    sources.push_back(node);
                }
            }
            let (bytes, part_bytes, next_at) = Default::default();
            let (step, fastest) = (Step::Resting, Duration::MAX);
            // A silent store would hold up the partition's other fetches, and a file that no node has at the
            // first try has usually just been merged away.
            let may_recall =
                need == Need::Read || need == Need::Stock && stock.failure_of(file.id).is_some();
            stock.fetching.current = Some(Fetch {
                file,
                need,
                sources,
                may_recall,
                on_nodes: Finding::NoCopy,
                in_archive: Finding::Unknown,
                bytes,
                step,
                part_bytes,
                fastest,
                next_at,
            });
            self.drive_fetch(partition);
        }
    }

    /// Takes the next step, if one is due. Returns whether it rests until the rate allows one.
    pub(super) fn drive_fetch(&mut self, partition: PartitionId) -> bool {
        let (now, Some(stock)) = (self.cx.now, self.stocks.0.get_mut(&partition)) else {
            return false;
        };
        let mut urgent = std::mem::take(&mut stock.fetching.urgent);
        urgent.retain(|it| !stock.holds(it));
        stock.fetching.urgent = urgent;
        let Some(fetch) = &mut stock.fetching.current else { return false };
        let Some(&source) = fetch.sources.front() else {
            if fetch.step == Step::OnDisk {
                return false;
            } else if std::mem::take(&mut fetch.may_recall) {
                fetch.step = Step::OnDisk;
                let recall = Operation::Recall(fetch.file.clone(), Recalled::NoArchive);
                self.cx.files.submit(partition, recall);
                return false;
            }
            let (file, on_nodes, in_archive) = (fetch.file.id, fetch.on_nodes, fetch.in_archive);
            let failures = &mut stock.fetching.failures;
            failures.retain(|_, it| now - it.last < 2 * LONG_HOLD_DOWN);
            let first = failures.get(&file).map_or(now, |it| it.first);
            let asked_at = stock.fetching.last_turn.0;
            failures.insert(file, Failure { first, last: now, asked_at, on_nodes, in_archive });
            stock.fetching.current = None;
            self.cx.count("file_not_fetched");
            return false;
        };
        let first = match fetch.step {
            Step::OnDisk => return false,
            _ if source == self.cx.me.node => {
                fetch.step = Step::OnDisk;
                self.cx.files.submit(partition, Operation::Check(fetch.file.clone()));
                return false;
            }
            Step::Resting if now < fetch.next_at => return true,
            Step::Resting => {
                // One that is far away, and that nobody watches, would otherwise never have time to answer.
                if stock.fetching.failures.contains_key(&fetch.file.id) {
                    self.cx.detector.watch(source, now);
                }
                now
            }
            // A node that nobody watches seems silent too, so each has time to answer.
            Step::Asked { first, .. }
                if now - first > EXPIRY
                    || now - first > HEARTBEAT && self.cx.detector.is_silent(source, now) =>
            {
                let is_member = self.cx.directory.state_of(source).is_present();
                let finding = if is_member { Finding::Unknown } else { Finding::NoCopy };
                return self.try_next_source(partition, finding);
            }
            Step::Asked { last, .. } if now - last < SUSPICION => return false,
            Step::Asked { first, .. } => {
                self.cx.detector.watch(source, now);
                fetch.part_bytes /= 4;
                first
            }
        };
        let most = MOST_CHUNKS * self.cx.config.chunk_bytes as u64;
        fetch.part_bytes =
            fetch.part_bytes.max(LEAST_CHUNK_BYTES as u64).min(most).min(MOST_PART_BYTES);
        fetch.step = Step::Asked { first, last: now };
        let at = fetch.bytes.len() as u64;
        let (file, bytes) = (fetch.file.id, at..fetch.file.bytes.min(at + fetch.part_bytes));
        self.tell_of_files(source, partition, FileTopic::Want { file, bytes });
        false
    }

    /// Takes what the last one has shown.
    fn try_next_source(&mut self, partition: PartitionId, finding: Finding) -> bool {
        if let Some(fetch) = &mut self.stocks.of(partition).fetching.current {
            match fetch.sources.pop_front() {
                Some(_) => fetch.on_nodes = fetch.on_nodes.max(finding),
                None => fetch.in_archive = finding,
            }
            // The node that supplies a damaged copy is told so, and so all its parts come from one.
            (fetch.bytes, fetch.step, fetch.fastest) = (Vec::new(), Step::Resting, Duration::MAX);
        }
        self.drive_fetch(partition)
    }

    /// The fetch that waits for this node's answer about this file.
    fn asking(&mut self, from: NodeId, partition: PartitionId, file: FileId) -> Option<&mut Fetch> {
        let fetch = self.stocks.0.get_mut(&partition)?.fetching.current.as_mut()?;
        let is_asked =
            matches!(fetch.step, Step::Asked { .. }) && fetch.sources.front() == Some(&from);
        (is_asked && fetch.file.id == file).then_some(fetch)
    }

    pub(super) fn on_no_part(
        &mut self,
        from: NodeId,
        partition: PartitionId,
        file: FileId,
        finding: Finding,
    ) {
        if self.asking(from, partition, file).is_some() {
            self.try_next_source(partition, finding);
            self.start_fetches();
        }
    }

    pub(super) fn on_not_recalled(&mut self, partition: PartitionId, finding: Option<Finding>) {
        let rows = self.replicas.get(&partition).and_then(|it| it.rows());
        let unasked = if rows.is_none_or(is_marked) { Finding::Unknown } else { Finding::NoCopy };
        self.try_next_source(partition, finding.unwrap_or(unasked));
    }

    pub(super) fn on_part(
        &mut self,
        from: NodeId,
        partition: PartitionId,
        (file, at): (FileId, u64),
        bytes: &[u8],
        allowed: u64,
    ) {
        let (now, length) = (self.cx.now, bytes.len() as u64);
        let Some(need) = self.asking(from, partition, file).map(|it| it.need) else { return };
        let own = meter(&mut self.cx, Direction::In, from, file.tag, length, need == Need::Read);
        let fetch = self.asking(from, partition, file).filter(|it| it.bytes.len() as u64 == at);
        let Some(fetch @ &mut Fetch { step: Step::Asked { last, .. }, .. }) = fetch else { return };
        fetch.bytes.extend_from_slice(bytes);
        if fetch.bytes.len() as u64 >= fetch.file.bytes {
            let store = Operation::Store(fetch.file.clone(), std::mem::take(&mut fetch.bytes));
            fetch.step = Step::OnDisk;
            self.cx.monitor.throttle.on_end(file.tag);
            return self.cx.files.submit(partition, store);
        }
        // Pings queue behind a part, so it is no larger than the link carries in a moment.
        let rate = own.min(allowed).max(TRICKLE);
        fetch.fastest = fetch.fastest.min(now - last);
        let is_queued = now - last > fetch.fastest + HEARTBEAT / 4;
        fetch.part_bytes = (if is_queued { length / 2 } else { 4 * length }).min(rate / 50);
        let earliest = Time(now.0.saturating_sub(2 * TICK.as_micros() as u64));
        fetch.next_at =
            fetch.next_at.max(earliest) + Duration::from_secs_f64(length as f64 / rate as f64);
        fetch.step = Step::Resting;
        if self.drive_fetch(partition) {
            self.cx.tick_soon();
        }
    }

    pub(super) fn on_stored(
        &mut self,
        partition: PartitionId,
        file: &File,
        result: Result<(), FileError>,
    ) {
        let fetching = &mut self.stocks.of(partition).fetching;
        let fetch = fetching.current.as_mut().expect("it waits for its disk");
        // None is the archive.
        let source = fetch.sources.front().copied();
        let finding = match result {
            Ok(()) => {
                fetching.last_source = source;
                self.cx.count(if source.is_some() { "file_fetched" } else { "file_recalled" });
                return self.end_fetch(partition, file);
            }
            Err(FileError::Unreadable(..)) => {
                if let Some(source) = source {
                    self.tell_of_files(source, partition, FileTopic::Damaged(file.id));
                }
                Finding::DamagedCopy
            }
            Err(error @ (FileError::DiskFull | FileError::Failed(_) | FileError::Away(_))) => {
                tracing::warn!(%partition, %error, "could not store a file from another node");
                fetch.sources.clear();
                (fetch.may_recall, fetch.on_nodes) = (false, Finding::Unknown);
                Finding::Unknown
            }
        };
        self.try_next_source(partition, finding);
    }

    pub(super) fn on_checked(
        &mut self,
        partition: PartitionId,
        file: &File,
        result: Result<(), Finding>,
    ) {
        let stock = self.stocks.of(partition);
        if result.is_err() {
            tracing::error!(%partition, file = %file.id, "a file of cold rows is damaged or missing");
            self.cx.count("file_damaged");
            stock.suspect(file.id);
        }
        if stock.fetching.current.as_ref().is_none_or(|it| it.file.id != file.id) {
            stock.fetching.is_scrubbing = false;
        } else if let Err(finding) = result {
            self.try_next_source(partition, finding);
        } else {
            self.end_fetch(partition, file);
        }
    }

    fn end_fetch(&mut self, partition: PartitionId, file: &File) {
        let stock = self.stocks.of(partition);
        stock.add(file.id, file.bytes);
        stock.fetching.failures.remove(&file.id);
        stock.fetching.current = None;
        let is_held = |run: &Run| run.files().iter().all(|it| stock.holds(it));
        stock.owes_answer |= stock.offers.iter().any(is_held) || stock.lacking.len() == 1;
    }

    pub(super) fn on_want(
        &mut self,
        from: NodeId,
        partition: PartitionId,
        file: FileId,
        bytes: Range<u64>,
    ) {
        let is_here = self.stocks.0.get(&partition).is_some_and(|it| it.has_any_copy(file));
        if is_here && (1..=MOST_PART_BYTES).contains(&bytes.end.saturating_sub(bytes.start)) {
            self.cx.files.submit(partition, Operation::Serve(from, file, bytes));
        } else {
            self.tell_of_files(from, partition, FileTopic::NoFile(file));
        }
    }

    pub(super) fn on_served(
        &mut self,
        to: NodeId,
        partition: PartitionId,
        (file, at): (FileId, u64),
        bytes: Result<Vec<u8>, Finding>,
    ) {
        let bytes = match bytes {
            Ok(bytes) => bytes,
            Err(finding) => {
                self.stocks.suspect(partition, file);
                let answer = match finding {
                    Finding::NoCopy => FileTopic::NoFile(file),
                    Finding::DamagedCopy | Finding::Unknown => FileTopic::Unreadable(file),
                };
                return self.tell_of_files(to, partition, answer);
            }
        };
        // The sender does not know where a file ends, so all of a partition's count as one flow.
        let flow = to.0 ^ u64::from(partition.0);
        let bytes_per_second =
            meter(&mut self.cx, Direction::Out(to), to, flow, bytes.len() as u64, false);
        self.tell_of_files(
            to,
            partition,
            FileTopic::Part { file, at, bytes: Opaque(bytes), bytes_per_second },
        );
    }
}
