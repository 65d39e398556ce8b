//! All that one part of a run measured, in a form that can be saved and merged with the others.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::Part;
use crate::invariants::Stored;
use crate::tally::Tally;
use crate::workload::Choice;

#[derive(Deserialize, Serialize)]
pub struct Record {
    pub choice: Choice,
    pub part: Part,
    pub rate: u32,
    pub warmup: u32,
    /// From the end of the warm-up until the mix's last transaction ended.
    pub seconds: f64,
    pub interval_ms: u32,
    /// Counted by the first part, before any of them started.
    pub stored_before: Option<Stored>,
    pub audits: u64,
    /// How far behind the variant's slot ended, or why it was not read.
    pub feed_lag: Option<Result<std::time::Duration, String>>,
    pub tally: Tally,
}

impl Record {
    pub fn save(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?)
            .with_context(|| format!("could not write {}", path.display()))
    }

    /// Adds up the parts of one run. All must be there, or the books could not be reconciled.
    pub fn merge(paths: &[PathBuf]) -> Result<Self> {
        let read = |path: &PathBuf| {
            let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
            read().with_context(|| format!("could not read {}", path.display()))
        };
        let mut parts = paths.iter().map(read).collect::<Result<Vec<Self>>>()?;
        parts.sort_by_key(|record| record.part.index);
        let count = parts.len();
        let whole = parts.iter().enumerate().all(|(index, r)| r.part == Part { index, count });
        ensure!(whole, "these {count} files are not each part of one run, once");

        let mut parts = parts.into_iter();
        let mut merged = parts.next().context("no files to merge")?;
        for part in parts {
            let settings = |r: &Self| (r.choice.clone(), r.rate, r.warmup, r.interval_ms);
            ensure!(settings(&part) == settings(&merged), "the parts ran with different settings");
            merged.seconds = merged.seconds.max(part.seconds);
            merged.tally.add(part.tally);
        }
        Ok(merged)
    }
}
