//! Stores the files of cold rows, beside the rounds.
//!
//! A partition's records go no further than the first whose files are not stored. The other partitions' go on.
//! A large merge offers its files before it finishes, so that they hold up no record.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use shardline_replication::runs::FileError;
use shardline_replication::{PartitionId, files_added_by};
use shardline_store::{File, FileId, Run};
use shardline_transaction::Shipment;

use tokio::time::{Instant, sleep};

use super::monitor::Task;
use super::{PERIOD, Shards, Shipper};
use crate::format::files;

/// Each file is in memory while it is stored. One that is larger than this goes alone.
const BYTES_AT_ONCE: u64 = 64 << 20;
const FILES_AT_ONCE: usize = 16;
/// For a file this large, it is worth a request to find out whether an earlier primary has stored it.
const LARGE_BYTES: u64 = 1 << 20;
/// If no node could supply a file for so long, the archive goes on without it, after a gap.
const UNREADABLE_FOR: Duration = Duration::from_mins(10);

type Name = (PartitionId, FileId);

/// What the archive has of the files that a record adds. The worst of them counts.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Standing {
    Stored,
    Awaited,
    Lost,
}

/// A run keeps its files on the node's disk.
struct Wanted {
    partition: PartitionId,
    run: Run,
    file: File,
}

#[derive(Default)]
struct Progress {
    is_stored: bool,
    is_under_way: bool,
    has_failed: bool,
    unreadable_since: Option<Instant>,
}

#[derive(Default)]
pub struct Files {
    /// All that the last shipments held or offered.
    known: BTreeMap<Name, Progress>,
    queue: VecDeque<Wanted>,
}

fn files_of(partition: PartitionId, runs: &[Run]) -> impl Iterator<Item = Wanted> {
    runs.iter().flat_map(move |run| {
        run.files().iter().map(move |it| Wanted { partition, run: run.clone(), file: it.clone() })
    })
}

impl Files {
    /// Queues the files that are not yet stored, and forgets any that are no longer wanted.
    fn want(&mut self, shipments: &[Shipment]) {
        let replicas = || shipments.iter().flat_map(|it| &it.partitions);
        let held = replicas().flat_map(|it| files_of(it.partition, &it.held));
        let offered = replicas().flat_map(|it| files_of(it.partition, &it.offered));
        let mut earlier = std::mem::take(&mut self.known);
        self.queue.clear();
        for wanted in held.chain(offered) {
            let name = (wanted.partition, wanted.file.id);
            if !self.known.contains_key(&name) {
                let progress = earlier.remove(&name).unwrap_or_default();
                self.queue
                    .extend((!progress.is_stored && !progress.is_under_way).then_some(wanted));
                self.known.insert(name, progress);
            }
        }
    }

    fn has_stored(&self, partition: PartitionId, run: &Run) -> bool {
        run.files().iter().all(|it| self.standing_of((partition, it.id)) == Standing::Stored)
    }

    /// A file that its replica does not hold is from before the archive began, or from a gap.
    fn standing_of(&self, name: Name) -> Standing {
        let is_overdue = |since: Instant| since.elapsed() > UNREADABLE_FOR;
        match self.known.get(&name) {
            Some(it) if it.is_stored => Standing::Stored,
            Some(it) if !it.unreadable_since.is_some_and(is_overdue) => Standing::Awaited,
            Some(_) | None => Standing::Lost,
        }
    }

    #[inline]
    pub fn standing(&self, partition: PartitionId, record: &[u8]) -> Standing {
        let files = files_added_by(record);
        files.iter().map(|it| self.standing_of((partition, it.id))).fold(Standing::Stored, Ord::max)
    }

    fn take_next(&mut self, bytes_under_way: u64) -> Option<Wanted> {
        let fits = |it: &mut Wanted| {
            bytes_under_way == 0 || bytes_under_way + it.file.bytes <= BYTES_AT_ONCE
        };
        let wanted = self.queue.pop_front_if(fits)?;
        self.known.entry((wanted.partition, wanted.file.id)).or_default().is_under_way = true;
        Some(wanted)
    }

    fn note(&mut self, name: Name, outcome: &Result<()>) {
        let Some(progress) = self.known.get_mut(&name) else { return };
        let is_unreadable = outcome.as_ref().is_err_and(|it| it.is::<FileError>());
        let since = progress.unreadable_since.unwrap_or_else(Instant::now);
        *progress = Progress {
            is_stored: outcome.is_ok(),
            is_under_way: false,
            has_failed: outcome.is_err(),
            unreadable_since: is_unreadable.then_some(since),
        };
    }
}

impl<S: Shards> Shipper<'_, S> {
    /// For a round. It waits a moment, since most files are small and their records can then go at once.
    pub(super) async fn want_files(&self, shipments: &[Shipment]) {
        self.files.borrow_mut().want(shipments);
        self.files_wanted.notify_one();
        let replicas = || shipments.iter().flat_map(|it| &it.partitions);
        let has_stored = |partition, run| self.files.borrow().has_stored(partition, run);
        let deadline = Instant::now() + PERIOD / 3;
        while !replicas().all(|it| it.held.iter().all(|run| has_stored(it.partition, run)))
            && Instant::now() < deadline
        {
            sleep(PERIOD / 50).await;
        }
        let offers = replicas().flat_map(|it| it.offered.iter().map(|run| (it.partition, run)));
        let stored = offers.filter(|&(partition, run)| has_stored(partition, run));
        for (partition, run) in Vec::from_iter(stored) {
            self.shards.note_offer_stored(partition, run.clone()).await;
        }
        if !self.files.borrow().known.values().any(|it| it.has_failed) {
            self.monitor.note(Task::Files, Ok(()));
        }
    }

    /// One that fails is queued again by the next round.
    pub(super) async fn ship_files(&self) -> Infallible {
        let (mut uploads, mut bytes) = (FuturesUnordered::new(), 0);
        loop {
            while uploads.len() < FILES_AT_ONCE
                && let Some(wanted) = self.take_next_file(bytes)
            {
                bytes += wanted.file.bytes;
                uploads.push(async move { (self.store_unless_there(&wanted).await, wanted) });
            }
            tokio::select! {
                Some((outcome, Wanted { partition, file, .. })) = uploads.next() => {
                    bytes -= file.bytes;
                    self.files.borrow_mut().note((partition, file.id), &outcome);
                    if outcome.is_err() {
                        self.monitor.note(Task::Files, outcome);
                    }
                }
                () = self.files_wanted.notified() => {}
            }
        }
    }

    fn take_next_file(&self, bytes_under_way: u64) -> Option<Wanted> {
        self.files.borrow_mut().take_next(bytes_under_way)
    }

    async fn store_unless_there(&self, wanted: &Wanted) -> Result<()> {
        let (name, bytes) = (files::name(wanted.partition, wanted.file.id), wanted.file.bytes);
        self.archive.check_presence().await?;
        if bytes < LARGE_BYTES || self.archive.length_of(&name).await? != Some(bytes) {
            self.store_file(wanted).await?;
        }
        self.archive.check_presence().await
    }

    async fn store_file(&self, Wanted { partition, run, file }: &Wanted) -> Result<()> {
        let bytes = self.shards.read_file(*partition, run.clone(), file.id).await?;
        self.archive.put(&files::name(*partition, file.id), bytes).await?;
        self.monitor.note_stored(file.bytes);
        Ok(())
    }

    /// For a base: stores those that the archive lacks, or has cut short.
    pub(super) async fn store_missing_files(
        &self,
        partition: PartitionId,
        runs: &[Run],
    ) -> Result<()> {
        let stored = files::stored(self.archive, partition).await?;
        let is_missing = |it: &Wanted| stored.get(&it.file.id) != Some(&it.file.bytes);
        let missing = Vec::from_iter(files_of(partition, runs).filter(is_missing));
        let largest = missing.iter().map(|it| it.file.bytes).max().unwrap_or(1);
        let at_once = (BYTES_AT_ONCE / 2 / largest).clamp(1, FILES_AT_ONCE as u64 / 4);
        let store = async |wanted: Wanted| {
            self.pace(wanted.file.bytes as usize).await;
            self.store_file(&wanted).await
        };
        stream::iter(missing).map(store).buffer_unordered(at_once as usize).try_collect().await
    }
}
