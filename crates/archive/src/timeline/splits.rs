//! Finds the times at which no one reading of the clock was the same instant everywhere.
//!
//! A clock that is ahead of the time of day moves only by its packets, so the two sides of a split
//! network count apart. A node on the other side then puts a reading at another time. So does one whose
//! time of day is wrong, but that one's monotonic time has kept step with the cluster's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::Result;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::commits::Commit;
use super::{PRECISION, SKEW, Timeline, VOTERS};
use crate::format::manifest::Manifest;
use crate::format::segment::{self, Sample, Segment};
use crate::{Lost, Moment};

/// A volume's monotonic time is compared with the cluster's time of day at so many places.
const PROBES: u64 = 5;

impl Timeline<'_> {
    /// Whether a side that counted apart has commits which the reading would put on the wrong side of the time.
    pub async fn was_split(&self, time: Moment, clock: u64) -> Result<bool> {
        let apart = self.volumes_apart(time, clock).await?;
        // If the times of day are evenly divided, a reading converts back to the other half's.
        if apart.is_empty()
            || self.volumes_apart(self.time_at(clock).await, clock).await?.is_empty()
        {
            return Ok(false);
        }
        let writers = BTreeSet::from_iter(apart.iter().map(|it| it.0.writer.incarnation));
        for (volume, misplaced) in apart {
            // A node that was alone has committed nothing, and one from a spool has shipped nothing.
            let has_all = writers.len() == 1 && !volume.spans.is_empty();
            let shippers = if has_all { &[volume][..] } else { &self.volumes };
            // Once it is back, it may ship again what others have logged meanwhile.
            let is_own = |commit: Commit| {
                let mut others = self.volumes.iter().filter(|it| it.volume != volume.volume);
                !has_all || !others.any(|it| commit.is_in(it))
            };
            if self.has_commit(shippers, misplaced, is_own).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn volumes_apart(
        &self,
        time: Moment,
        clock: u64,
    ) -> Result<Vec<(&Manifest, RangeInclusive<u64>)>> {
        let volumes = [self.spanning(|sample| sample.wall <= time), self.witnesses(clock)].concat();
        let volumes = BTreeMap::from_iter(volumes.into_iter().map(|it| (it.volume, it)));
        let if_apart = async |volume| match self.misplaced(volume, time, clock).await {
            // The reading of the records names the damage, if it needs those.
            Err(error) if error.is::<Lost>() => Ok(None),
            found => found.map(|it| it.map(|clocks| (volume, clocks))),
        };
        let all = stream::iter(volumes.into_values()).map(if_apart).buffer_unordered(VOTERS);
        Ok(all.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// If its node was running at that time, and passed that reading at another or never: the readings
    /// between that and its own.
    async fn misplaced(
        &self,
        volume: &Manifest,
        time: Moment,
        clock: u64,
    ) -> Result<Option<RangeInclusive<u64>>> {
        let [first, last] = volume.samples;
        let [before, after] = if clock < first.clock {
            [None, Some(first)]
        } else if clock >= last.clock {
            [Some(last), None]
        } else {
            self.bisect(volume, |sample| sample.clock <= clock).await?.0.map(Some)
        };
        let time_of = |sample: Sample, offset: i64| Moment(sample.monotonic_micros() + offset);
        let (earliest, latest) = (time.minus(PRECISION), time.plus(PRECISION));
        let was_behind = |offset| before.is_some_and(|it| time_of(it, offset) > latest);
        let is_apart =
            |offset| was_behind(offset) || after.is_some_and(|it| time_of(it, offset) < earliest);
        let nearest = before.unwrap_or(first);
        let own = nearest.wall.0 - nearest.monotonic_micros();
        if !is_apart(own) {
            return Ok(None);
        }
        let offset = self.offset(volume).await.unwrap_or(own);
        if !is_apart(offset) || !(time_of(first, offset)..time_of(last, offset)).contains(&time) {
            return Ok(None);
        }
        let around = |time| self.bisect(volume, move |it| time_of(it, offset) <= time);
        // Only beyond a sample that is itself astray: a node may commit, and then be paused before its next.
        Ok(Some(match was_behind(offset) {
            true => around(latest).await?.0[1].clock + 1..=clock,
            false => clock + 1..=around(earliest).await?.0[0].clock,
        }))
    }

    /// The cluster's time of day, less a volume's monotonic time. None if its node was seldom in step.
    async fn offset(&self, volume: &Manifest) -> Option<i64> {
        let read = async |rank| {
            let number = volume.segments * (2 * rank + 1) / (2 * PROBES);
            let name = segment::name(volume.volume, number);
            Some(Segment::read(self.archive, &name, &[]).await.ok()?.sample)
        };
        let samples = join_all((0..PROBES).map(read)).await.into_iter().flatten();
        let probe = async |sample: Sample| {
            let time = self.time_at(sample.clock).await;
            (time.0 - sample.monotonic_micros(), time.distance(sample.wall) <= SKEW)
        };
        let probes = join_all(samples.map(probe)).await;
        // In a split each probe gives another offset. A wrong time of day gives the same at all.
        let is_usual = |offset: i64| {
            let alike = probes.iter().filter(|it| Moment(it.0).distance(Moment(offset)) <= SKEW);
            2 * alike.count() > probes.len()
        };
        let confirmed = probes.iter().find(|(_, is_its_own)| *is_its_own);
        confirmed.or_else(|| probes.iter().find(|it| is_usual(it.0))).map(|it| it.0)
    }
}
