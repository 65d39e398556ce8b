//! An instant in a continuous archive, for the commands that read it in their own process.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use shardline_archive::{
    Archive, FileStore, Index, Keep, Moment, Point, Progress, Reading, Source,
};
use shardline_store::{File, Rows};
use shardline_transaction::PartitionId;
use shardline_transaction::replication::{ClusterId, ClusterVersion};

/// Whole partitions, which may have gigabytes each.
const HELD_AT_ONCE: usize = 4;

pub struct Instant {
    pub source: Source,
    pub point: Point,
    pub founded_with: u32,
    /// The cluster that it is of.
    pub origin: ClusterId,
    index: Index,
}

struct Discard;

impl FileStore for Discard {
    fn put(&self, _: PartitionId, _: &File, _: Vec<u8>) -> Result<()> {
        Ok(())
    }
}

impl Instant {
    /// At a time, or else the latest.
    pub fn find(source: Source, time: Option<Moment>) -> Result<Instant> {
        crate::block_on(async {
            let archive = Archive::open(&source).await?;
            let index = Index::read(&archive).await?;
            let point = index.point(&archive, time).await?;
            Ok(Instant {
                source,
                point,
                founded_with: archive.founded_with(),
                origin: archive.cluster(),
                index,
            })
        })
    }

    pub fn version(&self) -> ClusterVersion {
        self.index.version_at(self.point.clock)
    }

    pub fn later_ceilings(&self) -> Vec<shardline_transaction::Ceiling> {
        self.index.ceilings_after(self.point)
    }

    pub fn partition_sizes(&self) -> Vec<u64> {
        self.index.sizes_at(self.point)
    }

    /// Reads all that a restore would, and keeps none of it.
    pub fn check(&self) -> Result<()> {
        self.read("checking", false, |reading, partition, rows| {
            reading.copy_files(&self.source, (partition, &rows), &Discard)
        })
    }

    pub(crate) fn read(
        &self,
        doing: &'static str,
        keeps_rows: bool,
        take: impl Fn(&Reading, PartitionId, Rows) -> Result<()> + Sync,
    ) -> Result<()> {
        let (index, clock, progress) = (&self.index, self.point.clock, &Progress::default());
        let keeps = if keeps_rows { Keep::Rows } else { Keep::Nothing };
        let reading = Reading { clock, keeps, memory_limit: u64::MAX, progress };
        let partitions = Vec::from_iter((0..self.point.partitions).map(PartitionId));
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let at_once = if keeps_rows { HELD_AT_ONCE } else { partitions.len() };
        let (bar, begun) = (crate::progress(doing, 0), AtomicU64::new(0));
        let read = |some: &[PartitionId]| {
            begun.fetch_add(some.len() as u64, Relaxed);
            reading
                .run((&self.source, index), some, threads, |partition, rows| {
                    take(&reading, partition, rows)
                })
                .map(drop)
        };
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| partitions.chunks(at_once).try_for_each(read));
            while !reader.is_finished() {
                let (done, total) = progress.steps();
                bar.set_length(total * partitions.len() as u64 / begun.load(Relaxed).max(1));
                bar.set_position(done);
                std::thread::sleep(Duration::from_millis(20));
            }
            reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}
