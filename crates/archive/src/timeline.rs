//! Converts between the time of day and the hybrid clock, by the samples in the segments.
//!
//! The hybrid clock can be trusted for order, and no one node's time of day can. So the nodes that were
//! shipping at an instant vote on what time it was.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;

use crate::format::manifest::Manifest;
use crate::format::segment::{self, Sample, Segment};
use crate::{Archive, Index, Moment};

/// A clock is microseconds, above so many bits that count.
pub(crate) const LOGICAL_BITS: u32 = 12;
const VOTERS: usize = 7;
/// Tickets and failovers take the clock this far ahead for a moment, when no node's time is wrong.
const LEAD_MICROS: i128 = 50_000;
/// Two nodes whose times are this close agree.
pub(crate) const SKEW: Duration = Duration::from_secs(2);

/// Two samples with no other of their node's between them.
#[derive(Clone, Copy)]
struct Interval([Sample; 2]);

fn ticks(time: Moment) -> i128 {
    i128::from(time.0) << LOGICAL_BITS
}

impl Interval {
    /// How far the clock was ahead throughout. In doubt it is less, so a restore errs on the early side.
    fn lead(self) -> i128 {
        let [first, last] = self.0.map(|it| i128::from(it.clock) - ticks(it.wall));
        Some(first.min(last))
            .filter(|it| !(0..LEAD_MICROS << LOGICAL_BITS).contains(it))
            .unwrap_or(0)
    }

    fn clock_at(self, time: Moment) -> u64 {
        let [first, last] = self.0.map(|it| i128::from(it.clock));
        (ticks(time) + self.lead()).min(last).max(first) as u64
    }

    fn time_at(self, clock: u64) -> Moment {
        let micros = (i128::from(clock) - self.lead()) >> LOGICAL_BITS;
        Moment(micros as i64).min(self.0[1].wall).max(self.0[0].wall)
    }

    /// A time at which the clock had certainly not passed this reading.
    fn time_before(self, clock: u64) -> Moment {
        let [first, last] = self.0.map(|it| i128::from(it.clock) - ticks(it.wall));
        let micros = (i128::from(clock) - first.max(last)) >> LOGICAL_BITS;
        Moment(micros as i64).min(self.0[1].wall).max(self.0[0].wall)
    }

    fn is_around(self, time: Moment) -> bool {
        (self.0[0].wall.minus(SKEW)..=self.0[1].wall.plus(SKEW)).contains(&time)
    }
}

pub(crate) struct Timeline<'a> {
    archive: &'a Archive,
    volumes: Vec<&'a Manifest>,
}

impl<'a> Timeline<'a> {
    pub fn of(archive: &'a Archive, index: &'a Index) -> Timeline<'a> {
        Timeline { archive, volumes: index.manifests.iter().filter(|it| it.segments > 0).collect() }
    }

    /// None if the time is before the archive or after it.
    pub async fn clock_at(&self, time: Moment) -> Result<Option<u64>> {
        let votes = self.intervals(|sample| sample.wall <= time).await?;
        let mut clocks = Vec::from_iter(votes.iter().map(|it| it.clock_at(time)));
        clocks.sort_unstable();
        while !clocks.is_empty() {
            // A node whose time is wrong may be the only one that has seen this time.
            let clock = clocks.remove((clocks.len() - 1) / 2);
            let witnesses = self.intervals(|sample| sample.clock <= clock).await?;
            if 2 * witnesses.iter().filter(|it| it.is_around(time)).count() >= witnesses.len() {
                return Ok(Some(clock));
            }
        }
        Ok(None)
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
        let votes = self.intervals(|sample| sample.clock <= clock).await.unwrap_or_default();
        let mut times = Vec::from_iter(votes.iter().map(|&it| time(it, clock)));
        times.sort_unstable();
        let nearest = || self.ends().min_by_key(|it| it.clock.abs_diff(clock)).unwrap_or_default();
        times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_else(|| nearest().wall)
    }

    fn ends(&self) -> impl Iterator<Item = Sample> {
        self.volumes.iter().flat_map(|volume| volume.samples)
    }

    /// For a few nodes, the interval in which `is_before` ceased to hold.
    async fn intervals(&self, is_before: impl Fn(Sample) -> bool) -> Result<Vec<Interval>> {
        let spans_it = |it: &&&Manifest| is_before(it.samples[0]) && !is_before(it.samples[1]);
        let voters = self.volumes.iter().filter(spans_it).take(VOTERS);
        let mut votes = join_all(voters.map(|it| self.bisect(it, &is_before))).await;
        if votes.is_empty() {
            // No node was shipping just then.
            let first = self.ends().filter(|&it| is_before(it)).max_by_key(|it| it.clock);
            let later = self.ends().filter(|it| first.is_some_and(|first| it.clock > first.clock));
            let ends = first.zip(later.min_by_key(|it| it.clock));
            return Ok(Vec::from_iter(ends.map(|it| Interval(it.into()))));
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
        let (mut numbers, mut samples) = ([0, volume.segments - 1], volume.samples);
        while numbers[0] + 1 < numbers[1] {
            let read = async |number| {
                let name = segment::name(volume.volume, number);
                Segment::read(self.archive, &name, &[]).await.map(|it| (number, it.sample))
            };
            // Damage after the instant must not keep it from being restored.
            let (number, sample) = match read(numbers[0].midpoint(numbers[1])).await {
                Ok(found) => found,
                Err(_) => read(numbers[0] + 1).await?,
            };
            let side = usize::from(!is_before(sample));
            (numbers[side], samples[side]) = (number, sample);
        }
        Ok(Interval(samples))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No samples are taken while the archive is away, and a clock that was dragged ahead stands still.
    #[test]
    fn a_clock_that_stood_still_vouches_only_for_the_start_of_its_interval() {
        let sample = |seconds: i64, count: u64| Sample {
            wall: Moment(seconds * 1_000_000),
            clock: (1 << 60) + count,
        };
        let outage = Interval([sample(100, 0), sample(700, 1000)]);
        assert_eq!(outage.time_before((1 << 60) + 10), outage.0[0].wall);
    }
}
