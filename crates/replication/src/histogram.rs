//! Durations in buckets that are at most an eighth as wide as their lower bound.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each doubling of microseconds is cut into `1 << PRECISION` buckets.
const PRECISION: u32 = 3;
/// Enough for two minutes. Anything longer falls in the last bucket.
const BUCKETS: usize = 25 << PRECISION;

/// Since cluster version 4.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Histogram {
    /// Up to the last that is not empty.
    counts: Vec<u64>,
    nanos: u64,
}

impl Histogram {
    #[inline]
    pub fn record(&mut self, duration: Duration) {
        let nanos = duration.as_nanos() as u64;
        self.count_in(nanos / 1000, nanos);
    }

    #[inline]
    pub fn record_micros(&mut self, micros: u64) {
        self.count_in(micros, micros.wrapping_mul(1000));
    }

    #[inline]
    fn count_in(&mut self, micros: u64, nanos: u64) {
        let shift = (micros | 1).ilog2().saturating_sub(PRECISION);
        let bucket =
            (((shift as usize) << PRECISION) + (micros >> shift) as usize).min(BUCKETS - 1);
        if self.counts.len() <= bucket {
            self.counts.resize(bucket + 1, 0);
        }
        self.counts[bucket] += 1;
        self.nanos = self.nanos.wrapping_add(nanos);
    }

    pub fn add(&mut self, other: &Histogram) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(&other.counts).for_each(|(own, it)| *own += it);
        self.nanos = self.nanos.wrapping_add(other.nanos);
    }

    /// What a sample stands for.
    pub fn scaled(&self, factor: f64) -> Histogram {
        let scale = |count: u64| (count as f64 * factor).round() as u64;
        Histogram {
            counts: self.counts.iter().copied().map(scale).collect(),
            nanos: scale(self.nanos),
        }
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn sum(&self) -> Duration {
        Duration::from_nanos(self.nanos)
    }

    /// The bound of the bucket that has it.
    pub fn quantile(&self, share: f64) -> Duration {
        let (rank, mut seen) = (((self.count() as f64 * share).ceil() as u64).max(1), 0);
        let found = self.buckets().find(|(_, count)| {
            seen += count;
            seen >= rank
        });
        found.map_or(Duration::ZERO, |(bound, _)| bound)
    }

    pub fn standard_deviation(&self) -> Duration {
        let mean_of = |power| {
            let terms =
                self.buckets().map(|(bound, count)| bound.as_secs_f64().powi(power) * count as f64);
            terms.sum::<f64>() / self.count().max(1) as f64
        };
        Duration::from_secs_f64((mean_of(2) - mean_of(1).powi(2)).max(0.0).sqrt())
    }

    /// Each bucket's upper bound, with how many durations fell in that bucket alone.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        (0..BUCKETS).map(|bucket| {
            let shift = (bucket >> PRECISION).saturating_sub(1);
            let steps = (bucket - (shift << PRECISION) + 1) as u64;
            (Duration::from_micros(steps << shift), self.counts.get(bucket).copied().unwrap_or(0))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_falls_just_under_its_bound() {
        for micros in (0..100).chain([999, 1000, 1024, 65_535, 10_000_000]) {
            let mut histogram = Histogram::default();
            histogram.record(Duration::from_micros(micros));
            let (bound, _) = histogram.buckets().find(|(_, count)| *count == 1).unwrap();
            let bound = bound.as_micros() as u64;
            assert!(micros < bound && bound <= micros + micros / 8 + 1, "{micros} under {bound}");
        }
    }
}
