//! What the connections of one shard have done, for `/metrics` and the console.

use std::time::Duration;

/// Counters only grow; `connections`, `running` and `waiting` are gauges.
#[derive(Clone, Debug, Default)]
pub struct Metrics {
    pub connections: u64,
    /// Transactions that have been admitted and have not ended.
    pub running: u64,
    /// Transactions that wait to be admitted.
    pub waiting: u64,

    pub connections_accepted: u64,
    pub logins_failed: u64,
    pub committed: u64,
    /// Transactions that ended in an error and did not commit, the shed ones included.
    pub refused: u64,
    /// Transactions that were refused at admission, because the node was overloaded.
    pub shed: u64,
    /// Transactions whose client heard 08007.
    pub unknown: u64,
    /// Of committed transactions, from the first statement's arrival to the outcome.
    pub latency: Histogram,
}

impl Metrics {
    /// Adds those of another shard.
    pub fn merge(mut self, other: Metrics) -> Metrics {
        self.connections += other.connections;
        self.running += other.running;
        self.waiting += other.waiting;
        self.connections_accepted += other.connections_accepted;
        self.logins_failed += other.logins_failed;
        self.committed += other.committed;
        self.refused += other.refused;
        self.shed += other.shed;
        self.unknown += other.unknown;
        self.latency.sum += other.latency.sum;
        self.latency.counts.iter_mut().zip(other.latency.counts).for_each(|(own, it)| *own += it);
        self
    }
}

/// Durations in buckets that are at most an eighth as wide as their lower bound.
#[derive(Clone, Debug)]
pub struct Histogram {
    counts: [u64; BUCKETS],
    sum: Duration,
}

/// Each doubling of microseconds is cut into `1 << PRECISION` buckets.
const PRECISION: u32 = 3;
/// Enough for two minutes. Anything longer falls in the last bucket.
const BUCKETS: usize = 25 << PRECISION;

impl Default for Histogram {
    fn default() -> Histogram {
        Histogram { counts: [0; BUCKETS], sum: Duration::ZERO }
    }
}

impl Histogram {
    #[inline]
    pub fn record(&mut self, duration: Duration) {
        let micros = u64::try_from(duration.as_micros()).unwrap_or(u64::MAX);
        let shift = (micros | 1).ilog2().saturating_sub(PRECISION);
        let bucket = ((shift as usize) << PRECISION) + (micros >> shift) as usize;
        self.counts[bucket.min(BUCKETS - 1)] += 1;
        self.sum += duration;
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn sum(&self) -> Duration {
        self.sum
    }

    /// Each bucket's upper bound, with how many durations fell in that bucket alone.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        self.counts.iter().enumerate().map(|(bucket, &count)| {
            let shift = (bucket >> PRECISION).saturating_sub(1);
            let steps = (bucket - (shift << PRECISION) + 1) as u64;
            (Duration::from_micros(steps << shift), count)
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
