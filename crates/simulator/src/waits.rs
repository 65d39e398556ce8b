//! How long clients waited in the timed seeds. A limit that is only just kept will be broken by the
//! next change, so a run shows the whole tail and not only the seeds that went over.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// For each kind of trouble, the longest wait in each case of it, with the seed.
#[derive(Default)]
pub struct Waits(BTreeMap<String, Vec<(Duration, u64)>>);

impl Waits {
    pub(crate) fn add(&mut self, trouble: String, longest: Duration, seed: u64) {
        self.0.entry(trouble).or_default().push((longest, seed));
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "| Trouble | Cases | Longest wait in ms: median | p99 | p99.9 | Worst (seed) |"
        )?;
        writeln!(f, "|---|---:|---:|---:|---:|---|")?;
        for (trouble, waits) in &self.0 {
            let mut waits = waits.clone();
            waits.sort_unstable();
            let [median, p99, p999] =
                [500, 990, 999].map(|mille| waits[waits.len() * mille / 1000].0.as_millis());
            let worst = waits.iter().rev().take(3);
            let worst: Vec<_> =
                worst.map(|(wait, seed)| format!("{} ({seed})", wait.as_millis())).collect();
            let (cases, worst) = (waits.len(), worst.join(", "));
            writeln!(f, "| {trouble} | {cases} | {median} | {p99} | {p999} | {worst} |")?;
        }
        Ok(())
    }
}
