//! Rebuilds partitions as of a clock: each one's last base before it, and then its records.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shardline_replication::{PartitionId, restored_runs};
use shardline_store::{File, Rows, Run, clock_header, clock_of};

use crate::format::files;
use crate::format::manifest::Span;
use crate::format::segment::{self, Part, Segment};
use crate::index::Route;
use crate::{Archive, Bookmark, Index, Records, Source};

const CALLED_OFF: &str = "the restore has been called off";
const SEGMENTS_AT_ONCE: usize = 8;
const FILES_AT_ONCE: usize = 2;
/// A piece of a base counts for as much progress as so many of a partition's parts.
const PIECE_STEPS: u64 = 100;
/// Each new try after [`NoRoom`] holds so many times fewer partitions at once.
const NARROWING: usize = 8;

#[derive(Debug)]
struct NoRoom;

impl std::fmt::Display for NoRoom {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the rows would not fit within the memory limit")
    }
}

impl std::error::Error for NoRoom {}

#[derive(Default)]
pub struct Progress {
    done: AtomicU64,
    total: AtomicU64,
    row_bytes: AtomicI64,
    is_canceled: AtomicBool,
    /// Of the records that are kept: their bytes, and the sum of each byte's clock.
    weights: Mutex<(u128, u128)>,
}

impl Progress {
    /// How many steps are done, and of how many.
    pub fn steps(&self) -> (u64, u64) {
        (self.done.load(Relaxed), self.total.load(Relaxed))
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.row_bytes.load(Relaxed) as u64
    }

    /// The mean over the bytes of the records that are kept.
    pub(crate) fn middle_clock(&self) -> u64 {
        let (bytes, clocks) = *self.weights.lock();
        clocks.checked_div(bytes).unwrap_or(0) as u64
    }

    /// As [`crate::block_on`], but it ends at a cancel, even while a request is being tried again.
    pub fn block_on<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let canceled = async {
            while !self.is_canceled.load(Relaxed) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        crate::block_on(async {
            tokio::select! {
                outcome = work => outcome,
                () = canceled => bail!(CALLED_OFF),
            }
        })
    }

    pub fn cancel(&self) {
        self.is_canceled.store(true, Relaxed);
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Keep {
    /// The pieces are only checked. The rows that are given name their files, and have nothing else.
    Nothing,
    Rows,
    Records,
}

pub struct Reading<'a> {
    pub clock: u64,
    pub keeps: Keep,
    pub memory_limit: u64,
    pub progress: &'a Progress,
}

/// Where the files of cold rows go that are read from an archive.
pub trait FileStore {
    /// If it has the file, or can get it by some cheaper way, that is not fetched.
    fn obtain(&self, _partition: PartitionId, _file: &File) -> bool {
        false
    }

    /// The bytes have been checked.
    fn put(&self, partition: PartitionId, file: &File, bytes: Vec<u8>) -> Result<()>;
}

impl Archive {
    /// It fails with [`crate::Lost`] if one is missing or damaged. `note_done` is called for each.
    pub async fn copy_files(
        &self,
        wanted: impl Iterator<Item = (PartitionId, File)>,
        store: &impl FileStore,
        note_done: impl Fn(),
    ) -> Result<()> {
        let copy = async |(partition, file): (PartitionId, File)| {
            if !store.obtain(partition, &file) {
                store.put(partition, &file, files::read(self, partition, &file).await?)?;
            }
            note_done();
            Ok(())
        };
        stream::iter(wanted).map(copy).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }
}

/// A partition on its way.
pub(crate) struct Replay {
    pub partition: PartitionId,
    rows: Rows,
    counted_bytes: i64,
    pub records: Records,
    pub bookmark: Bookmark,
    /// Those that it has yet to finish, each with its volume. None are left once it has reached the clock.
    spans: VecDeque<(u64, Span)>,
}

fn length((_, span): &(u64, Span)) -> u64 {
    span.segments.end.saturating_sub(span.segments.start)
}

impl Reading<'_> {
    /// Gives each partition's rows to `take`, on one of so many threads.
    ///
    /// The bases may have far more rows than are left at the instant. So if they do not fit together, it
    /// reads fewer at a time.
    pub fn run(
        &self,
        from: (&Source, &Index),
        partitions: &[PartitionId],
        threads: usize,
        take: impl Fn(PartitionId, Rows) -> Result<()> + Sync,
    ) -> Result<BTreeMap<PartitionId, Bookmark>> {
        let row_bytes = &self.progress.row_bytes;
        let (bookmarks, kept) =
            (Mutex::new(BTreeMap::new()), AtomicI64::new(row_bytes.load(Relaxed)));
        let take = |read: Replay| {
            bookmarks.lock().insert(read.partition, read.bookmark);
            kept.fetch_add(read.counted_bytes, Relaxed);
            take(read.partition, read.rows)
        };
        let (mut left, mut at_once) = (partitions.to_vec(), partitions.len());
        while !left.is_empty() {
            at_once = at_once.min(left.len());
            match self.run_together(from, &left[..at_once], threads, &take) {
                Err(error) if error.is::<NoRoom>() && at_once > 1 => {
                    row_bytes.store(kept.load(Relaxed), Relaxed);
                    at_once = at_once.div_ceil(NARROWING);
                }
                outcome => outcome?,
            }
            left.retain(|it| !bookmarks.lock().contains_key(it));
        }
        Ok(bookmarks.into_inner())
    }

    /// After [`NoRoom`], each partition has been taken whole or not at all.
    fn run_together(
        &self,
        (source, index): (&Source, &Index),
        partitions: &[PartitionId],
        threads: usize,
        take: &(impl Fn(Replay) -> Result<()> + Sync),
    ) -> Result<()> {
        let (mut routes, failure) = (self.routes(index, partitions)?, Mutex::new(None));
        // Those that one node has shipped go to one thread, which then fetches its segments once.
        routes.sort_by_key(|it| it.spans.iter().max_by_key(|span| length(span)).map(|span| span.0));
        let work = |routes| {
            let read = async { self.read(&Archive::open(source).await?, routes).await };
            let all = self.progress.block_on(read);
            let taken = all.and_then(|all| all.into_iter().try_for_each(take));
            if let Err(error) = taken {
                let (is_final, failure) = (!error.is::<NoRoom>(), &mut *failure.lock());
                failure.take_if(|it: &mut Error| it.is::<NoRoom>());
                failure.get_or_insert(error);
                if is_final {
                    self.progress.cancel();
                }
            }
        };
        std::thread::scope(|scope| {
            for share in routes.chunks(routes.len().div_ceil(threads.max(1)).max(1)) {
                std::thread::Builder::new()
                    .name(crate::THREAD.into())
                    .spawn_scoped(scope, || work(share))?;
            }
            anyhow::Ok(())
        })?;
        failure.into_inner().map_or(Ok(()), Err)
    }

    /// Copies the files that some rows name. It blocks, so `take` can call it.
    pub fn copy_files(
        &self,
        source: &Source,
        (partition, rows): (PartitionId, &Rows),
        store: &impl FileStore,
    ) -> Result<()> {
        let files = Vec::from_iter(restored_runs(rows).flat_map(Run::files));
        if files.is_empty() {
            return Ok(());
        }
        self.progress.total.fetch_add(files.len() as u64 * PIECE_STEPS, Relaxed);
        let note_done = || _ = self.progress.done.fetch_add(PIECE_STEPS, Relaxed);
        let wanted = files.into_iter().map(|file| (partition, file.clone()));
        self.progress.block_on(async {
            Archive::open(source).await?.copy_files(wanted, store, note_done).await
        })
    }

    fn routes(&self, index: &Index, partitions: &[PartitionId]) -> Result<Vec<Route>> {
        let find = |&partition: &PartitionId| {
            let route = index.route(partition, self.clock).with_context(|| {
                let lack = format!("the archive lacks partition {partition} as of that instant");
                [&index.flaws[..], &[lack]].concat().join("; ")
            })?;
            let parts: u64 = route.spans.iter().map(length).sum();
            self.progress
                .total
                .fetch_add(u64::from(route.base.pieces) * PIECE_STEPS + parts, Relaxed);
            Ok(route)
        };
        partitions.iter().map(find).collect()
    }

    pub(crate) async fn read(&self, archive: &Archive, routes: &[Route]) -> Result<Vec<Replay>> {
        let mut all = Vec::new();
        for Route { base, spans } in routes {
            let (partition, spans) = (base.partition, spans.clone().into());
            let bookmark = Bookmark { at: base.at, sequel: base.sequel };
            let (rows, counted_bytes, records) = Default::default();
            let mut replay = Replay { partition, rows, counted_bytes, records, bookmark, spans };
            // The restored cluster's clock starts from here.
            replay.rows.apply(&clock_header(self.clock));
            let mut batches = pin!(base.read(archive));
            while let Some(batch) = batches.try_next().await? {
                replay.rows.apply(&batch);
                self.account(&mut replay, PIECE_STEPS)?;
            }
            all.push(replay);
        }
        loop {
            let mut by_volume = BTreeMap::<u64, Vec<&mut Replay>>::new();
            for replay in all.iter_mut().filter(|it| !it.spans.is_empty()) {
                by_volume.entry(replay.spans[0].0).or_default().push(replay);
            }
            match by_volume.into_iter().max_by_key(|(_, replays)| replays.len()) {
                Some((volume, mut replays)) => self.follow(archive, volume, &mut replays).await?,
                None => return Ok(all),
            }
        }
    }

    /// Takes each of these through its next span, which is in this volume.
    async fn follow(&self, archive: &Archive, volume: u64, all: &mut [&mut Replay]) -> Result<()> {
        let spans = Vec::from_iter(all.iter().map(|it| it.spans[0].1.clone()));
        let first = spans.iter().map(|it| it.segments.start).min().unwrap_or(0);
        let end = spans.iter().map(|it| it.segments.end).max().unwrap_or(0);
        let fetches = (first..end).filter_map(|number| {
            let within = spans.iter().filter(|span| span.segments.contains(&number));
            let wanted = Vec::from_iter(within.map(|span| span.partition));
            let name = segment::name(volume, number);
            (!wanted.is_empty())
                .then_some(async { (Segment::read(archive, &name, &wanted).await, name, wanted) })
        });
        let mut segments = stream::iter(fetches).buffered(SEGMENTS_AT_ONCE);
        while all.iter().any(|it| !it.spans.is_empty())
            && let Some((segment, name, wanted)) = segments.next().await
        {
            let needs_it = |it: &Replay| !it.spans.is_empty() && wanted.contains(&it.partition);
            if all.iter().any(|it| needs_it(it)) {
                let segment = segment?;
                for replay in all.iter_mut().filter(|it| needs_it(it)) {
                    let steps =
                        segment.part(replay.partition).and_then(|it| replay.apply(&it, self));
                    self.account(replay, steps.ok_or_else(|| archive.damaged(&name))?)?;
                }
            }
        }
        for replay in all {
            let Some((_, span)) = replay.spans.pop_front() else { continue };
            ensure!(
                replay.bookmark.at == span.through && !replay.spans.is_empty(),
                "{}/{} lacks records of partition {} that its manifest lists",
                archive.place,
                segment::folder(volume),
                replay.partition
            );
        }
        Ok(())
    }

    fn account(
        &self,
        Replay { rows, records, counted_bytes, .. }: &mut Replay,
        steps: u64,
    ) -> Result<()> {
        if self.keeps == Keep::Nothing {
            *rows = rows.files_only();
        }
        let Progress { done, row_bytes, is_canceled, .. } = self.progress;
        done.fetch_add(steps, Relaxed);
        let growth = rows.bytes() as i64 + records.0.len() as i64 - *counted_bytes;
        *counted_bytes += growth;
        let held = (row_bytes.fetch_add(growth, Relaxed) + growth) as u64;
        ensure!(held <= self.memory_limit, NoRoom);
        ensure!(!is_canceled.load(Relaxed), CALLED_OFF);
        Ok(())
    }
}

impl Replay {
    /// Returns how many steps that has done or spared, or None if the records do not follow on.
    fn apply(&mut self, part: &[u8], reading: &Reading) -> Option<u64> {
        for (before, id, record) in Part::records(part) {
            if id.lsn <= self.bookmark.at.lsn {
                continue;
            } else if before != self.bookmark.at {
                return None;
            } else if clock_of(record) > Some(reading.clock) {
                self.bookmark.sequel = (self.spans[0].0, self.spans[0].1.segments.start);
                return Some(self.spans.drain(..).map(|span| length(&span)).sum());
            }
            match reading.keeps {
                Keep::Records => {
                    self.records.push(record);
                    if let Some(clock) = clock_of(record) {
                        let (bytes, clocks) = &mut *reading.progress.weights.lock();
                        *bytes += record.len() as u128;
                        *clocks += record.len() as u128 * u128::from(clock);
                    }
                }
                Keep::Rows | Keep::Nothing => self.rows.apply(record),
            }
            self.bookmark.at = id;
        }
        self.spans[0].1.segments.start += 1;
        Some(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancel_ends_a_reading_that_waits_for_its_store() {
        let progress = Progress::default();
        let outcome = progress.block_on(async {
            progress.cancel();
            tokio::time::sleep(Duration::from_mins(1)).await;
            Ok(())
        });
        assert_eq!(outcome.unwrap_err().to_string(), CALLED_OFF);
    }
}
