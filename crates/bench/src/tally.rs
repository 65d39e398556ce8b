//! What a run has seen. Tallies add up exactly, from threads and from other machines alike,
//! because they hold whole histograms; percentiles cannot be averaged.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::workload::Workload;

const PROBLEMS_KEPT: usize = 10;

/// A histogram of latencies in microseconds, true to 1%. It is saved as pairs of latency and count.
#[derive(Clone, Deserialize, Serialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Latencies {
    pub fn record(&mut self, wait: Duration) {
        self.record_micros(wait.as_micros() as u64, 1);
    }

    fn record_micros(&mut self, wait: u64, count: u64) {
        let wait = wait.min(u32::MAX.into());
        self.0.record_n(wait, count).expect("the histogram grows as needed");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        (self.0.value_at_quantile(quantile) as f64 / 10.0).round() / 100.0
    }

    pub fn share_over(&self, limit: Duration) -> f64 {
        let limit = limit.as_micros() as u64;
        let slow = self.0.iter_recorded().filter(|step| step.value_iterated_to() > limit);
        slow.map(|step| step.count_at_value()).sum::<u64>() as f64 / self.count().max(1) as f64
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two significant figures are allowed"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(pairs: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        pairs.into_iter().for_each(|(wait, count)| latencies.record_micros(wait, count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        let steps = latencies.0.iter_recorded();
        steps.map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

/// How the transactions of one script ended.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Outcomes {
    /// Of those acknowledged. Unlike the counts below, it leaves out the warm-up.
    pub latencies: Latencies,
    pub acknowledged: u64,
    /// Of the acknowledged, those found to have committed only by sending them again.
    pub resolved: u64,
    pub refused: u64,
    pub unknown: u64,
    pub retries: u64,
    /// Of the variable that the script `sums`.
    pub sum: i64,
}

/// The transactions that ended in one interval of the run.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Interval {
    /// For each of the workload's groups.
    pub groups: Vec<Latencies>,
    /// The same, of those that had no need of the node that `--apart-from` names.
    pub apart: Vec<Latencies>,
    pub failed: u64,
}

impl Interval {
    pub fn add(&mut self, other: &Self) {
        for (ours, theirs) in [(&mut self.groups, &other.groups), (&mut self.apart, &other.apart)] {
            ours.resize_with(ours.len().max(theirs.len()), Latencies::default);
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.add(theirs));
        }
        self.failed += other.failed;
    }
}

#[derive(Deserialize, Serialize)]
pub struct Tally {
    pub scripts: Vec<Outcomes>,
    /// As in an `Interval`, but for all groups together, and the whole run after its warm-up.
    pub apart: Latencies,
    pub timeline: BTreeMap<u64, Interval>,
    /// Transactions that fell due but were never sent, because the run ended far behind.
    pub unsent: u64,
    pub reconnects: u64,
    /// When the mix's last transaction ended. A script beside it may go on for longer.
    pub mix_ended: Duration,
    /// The first few reasons for a failure.
    pub errors: Vec<String>,
    /// The first few reasons for a retry.
    #[serde(default)]
    pub retried_for: Vec<String>,
    /// The first few wrong answers.
    pub wrong: Vec<String>,
}

impl Tally {
    pub fn new(workload: &Workload) -> Self {
        Self {
            scripts: vec![Outcomes::default(); workload.scripts.len()],
            apart: Latencies::default(),
            timeline: BTreeMap::new(),
            unsent: 0,
            reconnects: 0,
            mix_ended: Duration::ZERO,
            errors: Vec::new(),
            retried_for: Vec::new(),
            wrong: Vec::new(),
        }
    }

    pub fn add(&mut self, other: Self) {
        for (ours, theirs) in self.scripts.iter_mut().zip(&other.scripts) {
            ours.latencies.add(&theirs.latencies);
            ours.acknowledged += theirs.acknowledged;
            ours.resolved += theirs.resolved;
            ours.refused += theirs.refused;
            ours.unknown += theirs.unknown;
            ours.retries += theirs.retries;
            ours.sum += theirs.sum;
        }
        for (index, interval) in &other.timeline {
            self.timeline.entry(*index).or_default().add(interval);
        }
        self.apart.add(&other.apart);
        self.mix_ended = self.mix_ended.max(other.mix_ended);
        self.unsent += other.unsent;
        self.reconnects += other.reconnects;
        other.errors.into_iter().for_each(|error| note(&mut self.errors, error));
        other.retried_for.into_iter().for_each(|why| note(&mut self.retried_for, why));
        other.wrong.into_iter().for_each(|answer| note(&mut self.wrong, answer));
    }

    pub fn total(&self, count: impl Fn(&Outcomes) -> u64) -> u64 {
        self.scripts.iter().map(count).sum()
    }
}

/// Keeps the first few distinct problems; a broken run has millions.
pub fn note(problems: &mut Vec<String>, problem: String) {
    if problems.len() < PROBLEMS_KEPT && !problems.contains(&problem) {
        problems.push(problem);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_histograms_merge_as_if_one_client_had_seen_everything() {
        let [mut fast, mut slow] = [Latencies::default(), Latencies::default()];
        (0..980).for_each(|_| fast.record(Duration::from_millis(1)));
        (0..20).for_each(|_| slow.record(Duration::from_millis(500)));
        fast.add(&serde_json::from_str(&serde_json::to_string(&slow).unwrap()).unwrap());
        assert_eq!(fast.quantile_ms(0.5), 1.0);
        assert!((500.0..505.0).contains(&fast.quantile_ms(0.99)));
        assert_eq!(fast.share_over(Duration::from_millis(200)), 0.02);
    }
}
