//! Works out from a storm's own blows, and not from the nodes' files, whose disks may need vouching for.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// A node that has lacked a witness for less than this must need no operator.
const UNMARKED_FOR: Duration = Duration::from_millis(700);
/// Nor may one if no node has been away for this long.
const WITNESSED_AFTER: Duration = Duration::from_secs(3);

pub struct StormRecord {
    /// How many faults it takes to leave a partition without a witness.
    faults_needed: usize,
    /// Those since the last long calm.
    faults: Vec<Instant>,
    calm_since: Option<Instant>,
    pub killed_without_witness: BTreeSet<usize>,
}

impl StormRecord {
    pub fn new(nodes: usize) -> StormRecord {
        let (faults, calm_since, killed_without_witness) = Default::default();
        let faults_needed = if nodes > 3 { 2 } else { 1 };
        StormRecord { faults_needed, faults, calm_since, killed_without_witness }
    }

    pub fn on_fault(&mut self, now: Instant) {
        if self.calm_since.take().is_some_and(|since| now - since > WITNESSED_AFTER) {
            self.faults.clear();
        }
        self.faults.push(now);
    }

    pub fn on_kill(&mut self, node: usize, now: Instant) {
        self.on_fault(now);
        if self.faults.get(self.faults_needed - 1).is_some_and(|&at| now - at >= UNMARKED_FOR) {
            self.killed_without_witness.insert(node);
        }
    }

    pub fn on_calm(&mut self, now: Instant) {
        self.calm_since.get_or_insert(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_kill_well_into_an_outage_excuses_a_refusal() {
        let (mut record, began) = (StormRecord::new(5), Instant::now());
        let at = |millis| began + Duration::from_millis(millis);
        for (node, millis) in [(0, 0), (1, 5000), (2, 5500), (3, 6000)] {
            record.on_kill(node, at(millis));
        }
        record.on_calm(at(7000));
        record.on_kill(4, at(11_000));
        assert_eq!(record.killed_without_witness, [3].into());
    }
}
