//! Finds the times at which no one reading of the clock was the same instant everywhere.
//!
//! A clock that is ahead of the time of day moves only by its packets, so the two sides of a split
//! network count apart. A node on the other side then puts a reading at another time. So does one whose
//! time of day is wrong, but that one's monotonic time has kept step with the cluster's.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};

use super::{PRECISION, Timeline, VOTERS};
use crate::Moment;
use crate::format::manifest::Manifest;
use crate::format::segment::{self, Sample, Segment};

/// A side with fewer nodes has committed nothing.
const REPLICAS: usize = 2;
/// A volume's monotonic time is compared with the cluster's time of day at so many places.
const PROBES: u64 = 5;

impl Timeline<'_> {
    pub async fn was_split(&self, time: Moment, clock: u64) -> bool {
        // If the times of day are evenly divided, a reading converts back to the other half's.
        self.has_side_apart(time, clock).await
            && self.has_side_apart(self.time_at(clock).await, clock).await
    }

    async fn has_side_apart(&self, time: Moment, clock: u64) -> bool {
        let volumes = [self.spanning(|sample| sample.wall <= time), self.witnesses(clock)].concat();
        let volumes = BTreeMap::from_iter(volumes.into_iter().map(|it| (it.volume, it)));
        let writer_if_apart = async |volume: &Manifest| {
            let is_apart = self.is_apart(volume, time, clock).await.unwrap_or(false);
            is_apart.then_some(volume.writer.incarnation)
        };
        let writers = stream::iter(volumes.into_values()).map(writer_if_apart);
        let writers: BTreeSet<_> = writers.buffer_unordered(VOTERS).collect().await;
        writers.iter().flatten().count() >= REPLICAS
    }

    /// Whether its node was running at that time, and passed that reading at another or never.
    async fn is_apart(&self, volume: &Manifest, time: Moment, clock: u64) -> Result<bool> {
        let [first, last] = volume.samples;
        let [before, after] = if clock < first.clock {
            [None, Some(first)]
        } else if clock >= last.clock {
            [Some(last), None]
        } else {
            self.bisect(volume, |sample| sample.clock <= clock).await?.0.map(Some)
        };
        let is_apart_by = |offset: i64| {
            let time_of = |sample: Sample| Moment(sample.monotonic_micros() + offset);
            before.is_some_and(|it| time_of(it) > time.plus(PRECISION))
                || after.is_some_and(|it| time_of(it) < time.minus(PRECISION))
        };
        let nearest = before.unwrap_or(first);
        if !is_apart_by(nearest.wall.0 - nearest.monotonic_micros()) {
            return Ok(false);
        }
        let running = first.monotonic_micros()..last.monotonic_micros();
        let confirms =
            |&&offset: &&i64| running.contains(&(time.0 - offset)) && is_apart_by(offset);
        let offsets = self.offsets(volume).await;
        Ok(2 * offsets.iter().filter(confirms).count() >= offsets.len())
    }

    /// The cluster's time of day, less a volume's monotonic time.
    async fn offsets(&self, volume: &Manifest) -> Vec<i64> {
        let probe = async |rank| {
            let number = volume.segments * (2 * rank + 1) / (2 * PROBES);
            let name = segment::name(volume.volume, number);
            let sample = Segment::read(self.archive, &name, &[]).await.ok()?.sample;
            Some(self.time_at(sample.clock).await.0 - sample.monotonic_micros())
        };
        join_all((0..PROBES).map(probe)).await.into_iter().flatten().collect()
    }
}
