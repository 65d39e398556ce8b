//! What a node has of each partition's files, what it lacks, and what it may delete.
//!
//! It belongs to the node and not to a replica, because files outlast their replica.

use std::collections::{BTreeMap, BTreeSet};

use shardline_store::{File, FileId, JobId, Rows, Run, WeakRun};

use super::archived::restored_runs;
use super::fetch::Fetching;
use super::io::Operation;
use super::{FileTopic, Holding, Inventory, Notice};
use crate::control::Control;
use crate::shard::Local;
use crate::timeouts::EXPIRY;
use crate::{EpochNumber, Lsn, PartitionId, Peer, ShardId, Time, WriteNumber};

#[derive(Default)]
pub(crate) struct Stocks(pub(super) BTreeMap<PartitionId, Stock>);

#[derive(Default)]
pub(crate) struct Stock {
    on_disk: BTreeMap<FileId, OnDisk>,
    /// Every run that the node's rows have had, and that something may still hold.
    watched: BTreeMap<usize, WeakRun>,
    /// What the next two were worked out from.
    surveyed: Option<Survey>,
    /// The files that its rows name, and that it has no sound copy of.
    pub(super) lacking: Vec<File>,
    /// Of the files that its tables name, here or not.
    table_bytes: u64,
    /// The files that its rows have no use for.
    unused: BTreeMap<FileId, Unused>,
    /// On a follower: the new files of the jobs that wait for it.
    pub(super) offers: Vec<Run>,
    pub(super) fetching: Fetching,
    /// What the primary last said: its epoch, and whether that is stocked.
    heard: (EpochNumber, bool),
    ask_at: Time,
    pub(super) owes_answer: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum OnDisk {
    /// With its length.
    Sound(u64),
    /// A read of it has failed, or it has yet to be checked. It stays until it is replaced, since its other blocks may be the only copy.
    Suspect,
    Deleting,
}

/// It may go once the log is committed up to this LSN, and this write is fsynced.
#[derive(Clone, Copy)]
struct Unused(Lsn, WriteNumber);

/// The state by which a node may judge its files.
pub(crate) struct Basis<'a> {
    pub epoch: EpochNumber,
    /// As of the end of a log that reaches into that epoch. None on a node that has no replica.
    pub rows: Option<&'a Rows>,
    pub end: Lsn,
    pub commit_point: Lsn,
}

struct Survey {
    /// LSNs mean something only within an epoch, and write numbers only on one shard.
    scope: (EpochNumber, bool, ShardId),
    runs: Vec<WeakRun>,
    jobs: Vec<JobId>,
    is_disk_unchanged: bool,
}

impl Stocks {
    pub fn new(inventory: Inventory) -> Stocks {
        let mut stocks = Stocks::default();
        for (partition, files) in inventory {
            for (file, bytes) in files {
                stocks.of(partition).set(file, Some(bytes.map_or(OnDisk::Suspect, OnDisk::Sound)));
            }
        }
        stocks
    }

    pub fn of(&mut self, partition: PartitionId) -> &mut Stock {
        self.0.entry(partition).or_default()
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.0.keys().copied()
    }

    pub fn suspect(&mut self, partition: PartitionId, file: FileId) {
        self.of(partition).suspect(file);
    }
}

impl Stock {
    pub fn holds(&self, file: &File) -> bool {
        self.on_disk.get(&file.id) == Some(&OnDisk::Sound(file.bytes))
    }

    /// Sound or not.
    pub(super) fn has_any_copy(&self, file: FileId) -> bool {
        self.on_disk.get(&file).is_some_and(|&it| it != OnDisk::Deleting)
    }

    pub(super) fn is_deleting(&self, file: FileId) -> bool {
        self.on_disk.get(&file) == Some(&OnDisk::Deleting)
    }

    fn set(&mut self, file: FileId, state: Option<OnDisk>) {
        match state {
            Some(state) => self.on_disk.insert(file, state),
            None => self.on_disk.remove(&file),
        };
        self.surveyed.iter_mut().for_each(|it| it.is_disk_unchanged = false);
    }

    pub(super) fn add(&mut self, file: FileId, bytes: u64) {
        self.set(file, Some(OnDisk::Sound(bytes)));
    }

    pub(super) fn suspect(&mut self, file: FileId) {
        if self.has_any_copy(file) {
            self.set(file, Some(OnDisk::Suspect));
        }
    }

    pub(super) fn watch<'a>(&mut self, runs: impl Iterator<Item = &'a Run>) {
        self.watched.extend(runs.map(Run::downgrade).map(|it| (it.address(), it)));
    }

    /// Works out what is lacking and what is unused, unless nothing has changed.
    fn survey(&mut self, basis: &Basis, cx: &mut Local) {
        let runs = || basis.rows.into_iter().flat_map(Rows::runs);
        let jobs = Vec::from_iter(basis.rows.into_iter().flat_map(Rows::jobs));
        let scope = (basis.epoch, basis.rows.is_some(), cx.shard);
        let last = self.surveyed.as_ref().filter(|it| it.scope == scope);
        if last.is_some_and(|last| {
            let are_runs_unchanged = last.runs.len() == runs().count()
                && last.runs.iter().zip(runs()).all(|(last, run)| last.is(run));
            are_runs_unchanged && last.jobs == jobs && last.is_disk_unchanged
        }) {
            return;
        }
        let earlier =
            if last.is_some() { std::mem::take(&mut self.unused) } else { BTreeMap::new() };
        let named = || runs().flat_map(Run::files);
        // One that is held for the archive may be named twice.
        let mut seen = BTreeSet::new();
        self.lacking =
            named().filter(|it| !self.holds(it) && seen.insert(it.id)).cloned().collect();
        self.table_bytes = basis.rows.into_iter().flat_map(restored_runs).map(Run::bytes).sum();
        let named = BTreeSet::from_iter(named().map(|file| file.id));
        let is_unused = |file: &&FileId| !named.contains(file) && !jobs.contains(&file.job);
        let mut from_now = || {
            cx.log.begin_write();
            Unused(basis.end, cx.log.horizon())
        };
        let unused = self.on_disk.keys().filter(is_unused);
        self.unused = unused
            .map(|&it| (it, earlier.get(&it).copied().unwrap_or_else(&mut from_now)))
            .collect();
        let runs = runs().map(Run::downgrade).collect();
        self.surveyed = Some(Survey { scope, runs, jobs, is_disk_unchanged: true });
    }

    /// Those that may be deleted now.
    fn take_garbage(&mut self, basis: &Basis, synced: WriteNumber) -> Vec<FileId> {
        let ripe = self.unused.iter().filter(|&(&file, &Unused(lsn, write))| {
            lsn <= basis.commit_point
                && write <= synced
                && self.has_any_copy(file)
                && !self.fetching.is_busy_with(file)
        });
        let mut garbage = BTreeSet::from_iter(ripe.map(|it| *it.0));
        if !garbage.is_empty() {
            for run in self.watched.values().filter_map(WeakRun::upgrade) {
                run.files().iter().for_each(|file| _ = garbage.remove(&file.id));
            }
        }
        garbage.iter().for_each(|&file| self.set(file, Some(OnDisk::Deleting)));
        garbage.into_iter().collect()
    }

    fn is_empty(&self) -> bool {
        self.on_disk.is_empty()
            && self.watched.is_empty()
            && self.offers.is_empty()
            && self.fetching.is_idle()
    }
}

impl Control<'_> {
    /// Brings a partition's stock up to date with its replica, and acts on that. It does nothing on a shard
    /// that the partition is not dealt to.
    pub(super) fn review_files(&mut self, partition: PartitionId) {
        if partition.index() >= self.cx.routes.len()
            || self.dealer.shard_for(crate::Recipient::Partition(partition)) != self.cx.shard
            || self.in_transit.contains_key(&partition)
        {
            return;
        }
        let (stock, route) = (self.stocks.of(partition), self.cx.route(partition));
        let mut replica = self.replicas.get_mut(&partition).filter(|it| it.history.is_some());
        replica.iter_mut().for_each(|it| it.apply_tail());
        stock.watch(replica.iter().flat_map(|it| it.runs()));
        stock.watched.retain(|_, it| it.upgrade().is_some());
        let basis = match &replica {
            Some(replica) => replica.basis(),
            None => {
                let (epoch, is_stocked) = stock.heard;
                let is_superseded =
                    is_stocked && epoch == route.number && !route.has_copy_on(self.cx.me.node);
                let (end, commit_point) = Default::default();
                is_superseded.then_some(Basis { epoch, rows: None, end, commit_point })
            }
        };
        let is_open = |offer: &Run| {
            let mut jobs = basis.iter().flat_map(|it| it.rows).flat_map(Rows::jobs);
            jobs.any(|job| offer.files().iter().all(|file| file.id.job == job))
        };
        stock.offers.retain(is_open);
        let (mut stocked_at, epoch) = (None, basis.as_ref().map_or(route.number, |it| it.epoch));
        let commit_point = basis.as_ref().map(|it| it.commit_point);
        if let Some(basis) = &basis {
            stock.survey(basis, self.cx.local);
            self.cx.ledger.files.hold(partition, stock.table_bytes, self.cx.local.now);
            stocked_at = basis.rows.filter(|_| stock.lacking.is_empty()).map(|_| basis.end);
            let garbage = stock.take_garbage(basis, self.cx.log.synced());
            if !garbage.is_empty() {
                self.cx.files.submit(partition, Operation::Delete(garbage));
            }
            stock.scrub(partition, basis.rows, self.cx.local);
        } else {
            (stock.surveyed, stock.lacking, stock.unused) = Default::default();
        }

        replica.iter_mut().for_each(|it| it.lacks_files = !stock.lacking.is_empty());
        if let Some(replica) = replica.filter(|it| it.leader.is_some()) {
            replica.lost_files = stock.lost_files(self.cx.loss.ordered_at, self.cx.now);
            replica.review_stocking(&mut self.cx, stocked_at);
        } else if stock.owes_answer || self.cx.now >= stock.ask_at && !stock.on_disk.is_empty() {
            let offered = stock.offers.iter().flat_map(Run::files).filter(|it| stock.holds(it));
            let (offered, is_asking) =
                (offered.map(|it| it.id).collect(), self.cx.now >= stock.ask_at);
            stock.owes_answer = false;
            if is_asking {
                stock.ask_at = self.cx.now + EXPIRY;
            }
            let awaits_commit = stock.unused.values().any(|it| Some(it.0) > commit_point);
            let holding = Holding { epoch, stocked_at, offered, is_asking, awaits_commit };
            self.tell_of_files(route.primary.node, partition, FileTopic::ToPrimary(holding));
        }
        if self.stocks.of(partition).is_empty() {
            self.stocks.0.remove(&partition);
        }
    }

    /// Those on the disk, of the partitions that are dealt to this shard.
    pub(crate) fn own_files(&self) -> BTreeMap<PartitionId, BTreeSet<FileId>> {
        let is_own = |it| self.dealer.shard_for(crate::Recipient::Partition(it)) == self.cx.shard;
        let own = self.stocks.0.iter().filter(|(partition, _)| is_own(**partition));
        own.map(|(&partition, stock)| (partition, stock.on_disk.keys().copied().collect()))
            .collect()
    }

    /// Whether any of these is still on the disk, though its rows have no use for it.
    pub(crate) fn has_unused_file(
        &mut self,
        partition: PartitionId,
        files: &BTreeSet<FileId>,
    ) -> bool {
        self.review_files(partition);
        let Some(stock) = self.stocks.0.get(&partition) else { return false };
        let is_unused = |it| stock.surveyed.is_none() || stock.unused.contains_key(it);
        files.iter().any(|it| stock.is_deleting(*it) || stock.has_any_copy(*it) && is_unused(it))
    }

    pub(super) fn on_file_notice(&mut self, from: Peer, partition: PartitionId, notice: Notice) {
        let (Notice { epoch, is_stocked, offers }, route) = (notice, self.cx.route(partition));
        if (from, epoch) != (route.primary, route.number) {
            return;
        }
        let stock = self.stocks.of(partition);
        (stock.heard, stock.ask_at) = ((epoch, is_stocked), self.cx.now + EXPIRY);
        if let Some(offers) = offers {
            stock.offers = offers.iter().filter_map(|it| Run::decode(&it.0)).collect();
            stock.owes_answer = true;
            self.replicas
                .get_mut(&partition)
                .into_iter()
                .for_each(|it| it.note_needed(self.cx.now));
        }
        self.review_files(partition);
        self.start_fetches();
    }

    pub(super) fn on_holding(&mut self, from: Peer, partition: PartitionId, holding: Holding) {
        let Some(replica) = self.replicas.get_mut(&partition) else { return };
        let is_asking = holding.is_asking;
        replica.on_holding(from, holding);
        self.review_files(partition);
        self.tend_requests();
        if let Some(notice) =
            self.replicas.get(&partition).filter(|_| is_asking).and_then(|it| it.file_notice())
        {
            self.tell_of_files(from.node, partition, FileTopic::FromPrimary(notice));
        }
    }

    pub(super) fn on_deleted(&mut self, partition: PartitionId, files: &[(FileId, bool)]) {
        let stock = self.stocks.of(partition);
        for &(file, is_gone) in files {
            stock.set(file, (!is_gone).then_some(OnDisk::Suspect));
            self.cx.count(if is_gone { "file_deleted" } else { "file_not_deleted" });
        }
        self.cx.files.cache.retain(|file| files.binary_search_by_key(&file, |it| it.0).is_err());
    }
}
