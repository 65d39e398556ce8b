//! Finds what a log holds for nothing: each replica's entries from before its last whole snapshot.
//!
//! Trimming frees only what lies before *every* replica's. Taking out the rest, oldest first, is to each
//! replica as if the log had been trimmed for it alone.

use std::collections::BTreeMap;

use super::replay::Snapshots;
use super::{Entry, RedoPoint};
use crate::{ClusterVersion, PartitionId, Replay};

#[derive(Default)]
pub struct Sieve {
    snapshots: BTreeMap<PartitionId, Snapshots>,
    surveyed: RedoPoint,
    thinned: RedoPoint,
    /// Whether any write is not understood, in which case all stay as they are.
    is_foreign: bool,
}

impl Sieve {
    /// Takes each write that the log holds, in order.
    pub fn survey(&mut self, write: &[u8]) {
        self.is_foreign |= Replay::version_of(write).is_none_or(|it| it > ClusterVersion::LATEST);
        for entry in Entry::all_in(write) {
            let Ok((entry, _)) = entry else { return self.is_foreign = true };
            if let Some(partition) = entry.history_of() {
                self.snapshots.entry(partition).or_default().note(&entry, self.surveyed);
            }
        }
        self.surveyed = self.surveyed.after(write);
    }

    /// Takes them again, and returns what a replay needs of each.
    pub fn thin(&mut self, write: &[u8]) -> Vec<u8> {
        if self.is_foreign {
            return write.to_vec();
        }
        let mut kept = write[..size_of::<ClusterVersion>()].to_vec();
        for (entry, bytes) in Entry::all_in(write).map(|it| it.expect("it has been surveyed")) {
            if entry.history_of().is_none_or(|it| self.thinned >= self.snapshots[&it].whole) {
                kept.extend_from_slice(bytes);
            }
        }
        self.thinned = self.thinned.after(write);
        kept
    }
}
