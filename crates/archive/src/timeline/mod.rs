//! Converts between the time of day and the hybrid clock, by the samples in the segments.
//!
//! The hybrid clock can be trusted for order, and no one node's time of day can. So the nodes that were
//! shipping at an instant vote on what time it was.

mod commits;
mod cuts;
mod splits;

use std::time::Duration;

use anyhow::Result;
use futures_util::TryFutureExt;
use futures_util::future::join_all;

use crate::format::manifest::Manifest;
use crate::format::segment::{self, Sample, Segment};
use crate::{Archive, Index, Moment};

/// A clock is microseconds, above so many bits that count.
pub(crate) const LOGICAL_BITS: u32 = 12;
const VOTERS: usize = 7;
/// Two nodes whose times are this close agree.
const SKEW: Duration = Duration::from_millis(500);
/// A time is refused if the commits from so long before it might be missing.
pub(crate) const PRECISION: Duration = Duration::from_secs(1);
/// Twice that, as a difference of clocks. A power cut loses about so much of a node's samples.
const NEAR: u64 = (2 * PRECISION.as_micros() as u64) << LOGICAL_BITS;
/// The latest instant is the one most asked for, and is within so many segments of a volume's end.
const RECENT_SEGMENTS: u64 = 4;

/// Two samples with no other of their node's between them.
#[derive(Clone, Copy)]
struct Interval([Sample; 2]);

fn ticks(time: Moment) -> i128 {
    i128::from(time.0) << LOGICAL_BITS
}

fn lead(sample: Sample) -> i128 {
    i128::from(sample.clock) - ticks(sample.wall)
}

impl Interval {
    /// How far the clock was ahead of the time of day at its ends: the less, and the more.
    fn leads(self) -> [i128; 2] {
        let [first, last] = self.0.map(lead);
        [first.min(last), first.max(last)]
    }

    /// A clock that was ahead at both ends may have stood still between them. So this assumes no
    /// lead, and a restore never has a mistake that was made after its time.
    fn clock_at(self, time: Moment) -> u64 {
        let [first, last] = self.0.map(|it| i128::from(it.clock));
        (ticks(time) + self.leads()[0].min(0)).min(last - 1).max(first) as u64
    }

    /// The inverse of that.
    fn time_at(self, clock: u64) -> Moment {
        self.time_with_lead(clock, self.leads()[0].min(0))
    }

    /// A time at which the clock had certainly not passed this reading.
    fn time_before(self, clock: u64) -> Moment {
        self.time_with_lead(clock, self.leads()[1])
    }

    fn time_with_lead(self, clock: u64, lead: i128) -> Moment {
        let micros = (i128::from(clock) - lead) >> LOGICAL_BITS;
        Moment(micros as i64).min(self.0[1].wall).max(self.0[0].wall)
    }

    fn is_precise_at(self, time: Moment) -> bool {
        time <= self.time_before(self.clock_at(time)).plus(PRECISION) && !self.jumps_over(time)
    }

    fn jumps_over(self, time: Moment) -> bool {
        let [first, last] = self.0;
        last.stepped_millis - first.stepped_millis > PRECISION.as_millis() as i64
            && (first.wall.plus(SKEW)..last.wall.minus(SKEW)).contains(&time)
    }

    /// Whether its node was away in it, or its samples are lost.
    fn is_long(self) -> bool {
        let [first, last] = self.0.map(Sample::monotonic_micros);
        Duration::from_micros(first.abs_diff(last)) > 2 * PRECISION
    }

    fn has_been_set(self) -> bool {
        Duration::from_millis(self.0[0].stepped_millis.unsigned_abs()) > SKEW
    }
}

/// What the clock read at some time.
pub(crate) struct Estimate {
    /// It had reached this.
    pub clock: u64,
    /// If not, it may have been far beyond that.
    pub is_precise: bool,
}

pub(crate) struct Timeline<'a> {
    archive: &'a Archive,
    volumes: Vec<&'a Manifest>,
}

impl<'a> Timeline<'a> {
    pub fn of(archive: &'a Archive, index: &'a Index) -> Timeline<'a> {
        Timeline { archive, volumes: index.manifests.iter().filter(|it| it.segments > 0).collect() }
    }

    /// The reading at a time, if the samples place it precisely.
    pub async fn precise_clock_at(&self, time: Moment) -> Result<Option<u64>> {
        let voted = self.clock_at(time).await?.filter(|it| it.is_precise);
        Ok(voted.map(|it| it.clock).or_else(|| self.clock_in_power_cut(time)))
    }

    /// If most nodes saw the clocks keep time on both sides of it, one that was slow does not matter.
    fn clock_in_power_cut(&self, time: Moment) -> Option<u64> {
        let clock = u64::try_from(ticks(time)).ok().filter(|&it| self.witnesses(it).is_empty())?;
        let clocks = || self.ends().map(|it| it.clock);
        let sides =
            [clocks().filter(|&it| it <= clock).max()?, clocks().filter(|&it| it > clock).min()?];
        let kept_time = |side: u64| {
            let near = || self.ends().filter(|it| it.clock.abs_diff(side) <= NEAR);
            let is_level = |it: &Sample| lead(*it).abs() <= ticks(Moment(0).plus(PRECISION));
            2 * near().filter(is_level).count() > near().count()
        };
        sides.into_iter().all(kept_time).then_some(clock)
    }

    /// None if the time is before the archive or after it.
    pub async fn clock_at(&self, time: Moment) -> Result<Option<Estimate>> {
        let is_before = |sample: Sample| sample.wall <= time;
        let votes = self.intervals(&self.spanning(is_before), is_before).await?;
        let is_pair = votes.iter().filter(|it| it.is_precise_at(time)).count() == 2;
        // A node that was paused just then, or whose clock was set, knows less than the others.
        let (precise, vague): (Vec<_>, _) =
            votes.into_iter().partition(|it| it.is_precise_at(time));
        // Either of two nodes passes for a majority, so one whose time has not been set goes first.
        let (set, steady): (_, Vec<_>) =
            precise.into_iter().partition(|it| is_pair && it.has_been_set());
        let (away, steady) = steady.into_iter().partition(|it| it.is_long());
        for mut votes in [steady, away, set, vague] {
            votes.sort_by_key(|it| it.clock_at(time));
            while !votes.is_empty() {
                // A node whose time is wrong may be the only one that has seen this time.
                let vote = votes.remove((votes.len() - 1) / 2);
                let clock = vote.clock_at(time);
                let witnesses = self.intervals_at(clock).await?;
                let earlier = witnesses.iter().filter(|it| it.0[1].wall.plus(SKEW) < time).count();
                let later = witnesses.iter().filter(|it| it.0[0].wall.minus(SKEW) > time).count();
                if 2 * earlier.max(later) <= witnesses.len() {
                    return Ok(Some(Estimate { clock, is_precise: vote.is_precise_at(time) }));
                }
            }
        }
        Ok(None)
    }

    /// A reading at least so long before another, by the shippers' monotonic times. While none ran, no
    /// time is counted. None if the archive is not so old.
    pub async fn clock_before(&self, mut clock: u64, span: Duration) -> Result<Option<u64>> {
        let mut left = i64::try_from(span.as_micros()).unwrap_or(i64::MAX);
        loop {
            let earlier = self.volumes.iter().filter(|it| it.samples[0].clock < clock);
            let nearest = earlier
                .min_by_key(|it| (clock.saturating_sub(it.samples[1].clock), it.samples[0].clock));
            let Some(volume) = nearest else { return Ok(None) };
            let Interval([reached, _]) = self.bisect(volume, |it| it.clock <= clock).await?;
            let (first, goal) =
                (volume.samples[0], reached.monotonic_micros().saturating_sub(left));
            if first.monotonic_micros() <= goal {
                let found = self.bisect(volume, |it| it.monotonic_micros() <= goal).await?;
                return Ok(Some(found.0[0].clock));
            }
            (clock, left) = (first.clock, first.monotonic_micros().saturating_sub(goal));
        }
    }

    pub async fn time_at(&self, clock: u64) -> Moment {
        self.vote(clock, Interval::time_at).await
    }

    /// All that was committed by then is within the reading.
    pub async fn time_before(&self, clock: u64) -> Moment {
        self.vote(clock, Interval::time_before).await
    }

    /// If no segment says, it goes by the nearest sample in a manifest.
    async fn vote(&self, clock: u64, time: fn(Interval, u64) -> Moment) -> Moment {
        let votes = self.intervals_at(clock).await.unwrap_or_default();
        let mut times = Vec::from_iter(votes.iter().map(|&it| time(it, clock)));
        times.sort_unstable();
        let nearest = || self.ends().min_by_key(|it| it.clock.abs_diff(clock)).unwrap_or_default();
        times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_else(|| nearest().wall)
    }

    fn ends(&self) -> impl Iterator<Item = Sample> {
        self.volumes.iter().flat_map(|volume| volume.samples)
    }

    /// The volumes in which `is_before` ceased to hold.
    fn spanning(&self, is_before: impl Fn(Sample) -> bool) -> Vec<&'a Manifest> {
        let spans_it = |it: &&Manifest| is_before(it.samples[0]) && !is_before(it.samples[1]);
        self.volumes.iter().copied().filter(spans_it).collect()
    }

    /// Readings beyond the last record die in a power cut, so a clock that was ahead passes them again.
    /// Only that second time can have records.
    fn witnesses(&self, clock: u64) -> Vec<&'a Manifest> {
        let all = self.spanning(|sample| sample.clock <= clock);
        let stands = |volume: &&Manifest| {
            volume.spans.iter().any(|span| span.closed >= clock)
                || all.iter().all(|it| volume.writer.peers.contains(&it.writer.incarnation))
        };
        let standing = Vec::from_iter(all.iter().copied().filter(stands));
        if standing.is_empty() { all } else { standing }
    }

    async fn intervals_at(&self, clock: u64) -> Result<Vec<Interval>> {
        self.intervals(&self.witnesses(clock), |sample| sample.clock <= clock).await
    }

    /// For a few of the volumes, the interval in which `is_before` ceased to hold.
    async fn intervals(
        &self,
        volumes: &[&Manifest],
        is_before: impl Fn(Sample) -> bool,
    ) -> Result<Vec<Interval>> {
        let voters = volumes.iter().take(VOTERS);
        let mut votes = join_all(voters.map(|it| self.bisect(it, &is_before))).await;
        if votes.is_empty() {
            // No node was shipping just then.
            let first = self.ends().filter(|&it| is_before(it)).max_by_key(|it| it.clock);
            let later = self.ends().filter(|it| first.is_some_and(|first| it.clock > first.clock));
            let ends = first.zip(later.min_by_key(|it| it.clock));
            // The steps of two processes cannot be compared.
            let plain = |sample| Sample { stepped_millis: 0, ..sample };
            return Ok(Vec::from_iter(
                ends.map(|(first, last)| Interval([first, last].map(plain))),
            ));
        } else if 2 * votes.iter().filter(|it| it.is_ok()).count() > votes.len() {
            votes.retain(Result::is_ok);
        }
        votes.into_iter().collect()
    }

    async fn bisect(
        &self,
        volume: &Manifest,
        is_before: impl Fn(Sample) -> bool,
    ) -> Result<Interval> {
        Ok(self.locate(volume, is_before).await?.1)
    }

    /// The interval in which `is_before` ceased to hold, after the number of the segment that ends it.
    async fn locate(
        &self,
        volume: &Manifest,
        is_before: impl Fn(Sample) -> bool,
    ) -> Result<(u64, Interval)> {
        let read = async |number| {
            let name = segment::name(volume.volume, number);
            Segment::read(self.archive, &name, &[]).await.map(|it| (number, it.samples))
        };
        let (mut unread, [mut before, mut after]) = (0..volume.segments, volume.samples);
        let mut next = volume.segments.saturating_sub(RECENT_SEGMENTS);
        while !unread.is_empty() {
            // Damage after the instant must not keep it from being restored.
            let (number, samples) = match read(next).await {
                Ok(found) => found,
                Err(_) => read(unread.start.midpoint(next)).or_else(|_| read(unread.start)).await?,
            };
            let (earlier, later) =
                samples.split_at(samples.iter().take_while(|&&it| is_before(it)).count());
            if let Some(&last) = earlier.last() {
                (before, unread.start) = (last, number + 1);
            }
            if let Some(&first) = later.first() {
                (after, unread.end) = (first, number);
            }
            next = unread.start.midpoint(unread.end);
        }
        Ok((unread.end, Interval([before, after])))
    }
}

#[cfg(test)]
mod tests;
