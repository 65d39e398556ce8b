//! Where the samples leave a time in doubt, the records tell whether that matters.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use shardline_replication::{EpochNumber, PartitionId, RecordId};
use shardline_store::clock_of;
use shardline_transaction::may_commit;

use super::{Interval, NEAR, PRECISION, Timeline, VOTERS, ticks};
use crate::format::manifest::{Manifest, Span};
use crate::format::segment::{self, Part, Segment};

/// A record that may change what a restore gives.
pub(super) struct Commit {
    clock: u64,
    partition: PartitionId,
    id: RecordId,
}

impl Commit {
    pub fn is_in(&self, volume: &Manifest) -> bool {
        let mut spans = volume.spans.iter().filter(|it| it.partition == self.partition);
        spans.any(|it| it.after < self.id && self.id <= it.through)
    }
}

impl Timeline<'_> {
    /// If not, the two readings restore the same rows.
    pub async fn has_commit_between(&self, after: u64, through: u64) -> Result<bool> {
        self.has_commit(&self.volumes, after + 1..=through, |_| true).await
    }

    /// Whether a commit above this reading may have been made before its time, unseen by any sample.
    ///
    /// A clock may have run ahead and come right between two distant samples. That spares only the
    /// commits which a process makes as it dies, starts or wakes, within moments of those samples.
    pub async fn has_undated_commit(&self, clock: u64) -> Result<bool> {
        let witnesses = self.intervals_at(clock).await?;
        let end = witnesses.iter().map(|it| it.0[1].clock).min();
        let Some(end) = end.filter(|_| witnesses.iter().copied().all(Interval::is_long)) else {
            return Ok(false);
        };
        let start = witnesses.iter().map(|it| it.0[0].clock).max().unwrap_or(clock);
        let (surviving, later) = (self.epochs_that_outlive(start, end), self.epochs_after(clock));
        let is_undated = |it: Commit| {
            let is_last = it.clock - start <= NEAR && clock - start <= NEAR / 2;
            let is_first = end - it.clock <= NEAR
                && (surviving.contains(&(it.partition, it.id.epoch))
                    || later.get(&it.partition).is_some_and(|&first| first <= it.id.epoch));
            !is_last && !is_first
        };
        self.has_commit(&self.volumes, clock + 1..=end, is_undated).await
    }

    /// Those that a process had shipped by one reading, if it was still running at another.
    fn epochs_that_outlive(&self, start: u64, end: u64) -> BTreeSet<(PartitionId, EpochNumber)> {
        let later = self.volumes.iter().filter(|it| it.samples[1].clock >= end);
        let running = BTreeSet::from_iter(later.map(|it| it.writer.incarnation));
        let theirs = self.volumes.iter().filter(|it| running.contains(&it.writer.incarnation));
        let spans = theirs.filter(|it| it.samples[0].clock <= start).flat_map(|it| &it.spans);
        let marks = spans.flat_map(|span| span.landmarks.0.iter().map(|it| (span.partition, it)));
        let earlier = marks.filter(|(_, (_, clock))| clock.is_some_and(|it| it <= start));
        earlier.map(|(partition, (id, _))| (partition, id.epoch)).collect()
    }

    /// Each partition's first that is known not to have begun before the time of day that a reading stands for.
    fn epochs_after(&self, clock: u64) -> BTreeMap<PartitionId, EpochNumber> {
        let mut firsts = BTreeMap::new();
        for &(partition, epoch, began) in self.volumes.iter().flat_map(|it| &it.annex.terms) {
            if ticks(began.plus(PRECISION)) >= clock.into() {
                let first = firsts.entry(partition).or_insert(epoch);
                *first = epoch.min(*first);
            }
        }
        firsts
    }

    pub(super) async fn has_commit(
        &self,
        volumes: &[&Manifest],
        clocks: RangeInclusive<u64>,
        counts: impl Fn(Commit) -> bool,
    ) -> Result<bool> {
        let scans = stream::iter(volumes).map(|it| self.scan(it, &clocks, &counts));
        scans.buffer_unordered(VOTERS).try_any(std::future::ready).await
    }

    async fn scan(
        &self,
        volume: &Manifest,
        clocks: &RangeInclusive<u64>,
        counts: &impl Fn(Commit) -> bool,
    ) -> Result<bool> {
        let overlaps = |span: &&Span| {
            let all = || span.landmarks.0.iter().filter_map(|it| it.1);
            all().any(|it| it <= *clocks.end()) && all().any(|it| it >= *clocks.start())
        };
        let mut spans = Vec::from_iter(volume.spans.iter().filter(overlaps));
        if spans.is_empty() || clocks.is_empty() {
            return Ok(false);
        }
        // No record is above its segment's last sample.
        let (mut number, _) = self.locate(volume, |it| it.clock < *clocks.start()).await?;
        loop {
            spans.retain(|it| number < it.segments.end);
            let Some(first) = spans.iter().map(|it| it.segments.start).min() else {
                return Ok(false);
            };
            number = number.max(first);
            let wanted = Vec::from_iter(spans.iter().map(|it| it.partition));
            let name = segment::name(volume.volume, number);
            let segment = Segment::read(self.archive, &name, &wanted).await?;
            for partition in wanted {
                let part = segment.part(partition).ok_or_else(|| self.archive.damaged(&name))?;
                let Some((.., newest)) = Part::records(&part).last() else { continue };
                let mut commits = Part::records(&part).filter_map(|(_, id, record)| {
                    let clock = clock_of(record).filter(|it| clocks.contains(it))?;
                    may_commit(record).then_some(Commit { clock, partition, id })
                });
                if commits.any(counts) {
                    return Ok(true);
                } else if clock_of(newest) > Some(*clocks.end()) {
                    spans.retain(|it| it.partition != partition);
                }
            }
            number += 1;
        }
    }
}
