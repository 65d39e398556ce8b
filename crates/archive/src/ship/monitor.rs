//! What a shipper tells operators.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use super::Setting;
use super::cursor::Cursor;
use crate::Moment;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Report {
    pub setting: Setting,
    /// The archive has all that this node's primaries had made durable so long ago.
    pub lag_seconds: f64,
    /// How many of them may not be restorable to the present until they have a new base.
    pub awaiting_base: usize,
    pub stored_bytes: u64,
    pub errors: BTreeMap<Task, String>,
    /// From one node, for the cluster.
    pub contents: Option<Contents>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Contents {
    /// The latest few, to any instant of which the cluster can be restored.
    pub periods: Vec<[Moment; 2]>,
    pub gaps: usize,
    /// Whether the last reaches past the time when this node began to ship.
    pub is_continued: bool,
    pub flaws: Vec<String>,
}

impl Contents {
    /// That of the latest instant. Unlike the lag, it grows if a piece has been lost. With none it is years.
    pub fn age(&self) -> Duration {
        self.periods.last().map_or(Moment::default(), |it| it[1]).age()
    }
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    Records,
    Bases,
    Upkeep,
    /// Since cluster version 6.
    Files,
}

/// With the instant from which the lag is counted. None while the cluster has no archive.
#[derive(Default)]
pub struct Monitor(Mutex<Option<(Report, Instant)>>);

impl Monitor {
    pub fn report(&self) -> Option<Report> {
        let (report, current_at) = self.0.lock().clone()?;
        Some(Report { lag_seconds: current_at.elapsed().as_secs_f64(), ..report })
    }

    pub(crate) fn reset(&self, setting: Option<&Setting>) {
        *self.0.lock() = setting.cloned().map(|setting| {
            info!(place = %setting.source.place, "archiving");
            let (lag_seconds, awaiting_base, stored_bytes, errors, contents) = Default::default();
            let report =
                Report { setting, lag_seconds, awaiting_base, stored_bytes, errors, contents };
            (report, Instant::now())
        });
    }

    fn update<T>(&self, change: impl FnOnce(&mut Report, &mut Instant) -> T) -> Option<T> {
        self.0.lock().as_mut().map(|(report, current_at)| change(report, current_at))
    }

    /// Logs only when a task begins to fail, and when it recovers.
    pub(super) fn note<T>(&self, task: Task, outcome: Result<T>) -> Option<T> {
        let error = outcome.as_ref().err().map(|error| format!("{error:#}"));
        let earlier = self.update(|report, _| match error.clone() {
            Some(error) => report.errors.insert(task, error),
            None => report.errors.remove(&task),
        });
        match (earlier.flatten(), error) {
            (None, Some(error)) => warn!(?task, error, "the archive cannot be used; trying again"),
            (Some(_), None) => info!(?task, "the archive can be used again"),
            _ => {}
        }
        outcome.ok()
    }

    pub(super) fn note_round<'a>(
        &self,
        began: Instant,
        cursors: impl Iterator<Item = &'a Cursor> + Clone,
    ) {
        self.update(|report, current_at| {
            report.awaiting_base = cursors.clone().filter(|it| it.lacks_base()).count();
            *current_at = cursors.map(|it| it.current_at).min().unwrap_or(began);
        });
    }

    pub(super) fn note_stored(&self, bytes: u64) {
        self.update(|report, _| report.stored_bytes += bytes);
    }

    pub(super) fn note_contents(&self, contents: Option<Contents>) {
        self.update(|report, _| report.contents = contents);
    }
}
