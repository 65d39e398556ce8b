//! Finds what a log holds for nothing: each replica's entries from before its last whole snapshot, the rows
//! of snapshots that were given up, and all of a replica that an unwritten entry drops.
//!
//! Trimming frees only what lies before *every* replica's. Taking out the rest, oldest first, is to each
//! replica as if the log had been trimmed for it alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::replay::Snapshots;
use super::{Entry, RedoPoint};
use crate::{ClusterVersion, PartitionId, Replay};

#[derive(Default)]
pub struct Sieve {
    needed: BTreeMap<PartitionId, Needed>,
    dropped: BTreeSet<PartitionId>,
    /// Each with the number of entries before it.
    surveyed: (RedoPoint, u64),
    thinned: (RedoPoint, u64),
    /// Whether any write is not understood, in which case all stay as they are.
    is_foreign: bool,
    has_backlogs: bool,
    /// Whether the records that checkpoints have logged again for the archive go too, which may leave it a gap.
    drops_backlogs: bool,
}

/// Of one replica.
#[derive(Default)]
struct Needed {
    snapshots: Snapshots,
    /// The numbers of the entries among which the last whole snapshot's chunks are, and of the latest first chunk.
    whole_chunks: Option<RangeInclusive<u64>>,
    first_chunk: u64,
}

impl Needed {
    fn note(&mut self, entry: &Entry, (at, number): (RedoPoint, u64)) {
        self.snapshots.note(entry, at);
        if let Entry::Chunk(_, chunk) = entry {
            if chunk.index == 0 {
                self.first_chunk = number;
            }
            if chunk.last {
                self.whole_chunks = Some(self.first_chunk..=number);
            }
        }
    }

    fn has(&self, entry: &Entry, (at, number): (RedoPoint, u64)) -> bool {
        let is_given_up = matches!(entry, Entry::Chunk(..))
            && number < self.first_chunk
            && !self.whole_chunks.as_ref().is_some_and(|it| it.contains(&number));
        at == self.snapshots.whole || at > self.snapshots.whole && !is_given_up
    }
}

impl Sieve {
    /// The last resort of a log that has been thinned, and still has no room.
    pub fn without_backlogs() -> Sieve {
        Sieve { drops_backlogs: true, ..Sieve::default() }
    }

    /// Whether the surveyed writes have anything that such a sieve would free.
    pub fn has_backlogs(&self) -> bool {
        self.has_backlogs
    }

    /// Takes each write that is to follow the log's, the last first, and returns what is needed of it.
    /// The node has let go of the replicas that these drop, so the log may do so before it has room for them.
    pub fn foresee(&mut self, write: &[u8]) -> Vec<u8> {
        let mut kept = Vec::new();
        let entries = Entry::all_in(write).map(|it| it.expect("this process has made it"));
        for (entry, bytes) in Vec::from_iter(entries).into_iter().rev() {
            if entry.history_of().is_none_or(|it| !self.dropped.contains(&it)) {
                kept.push(bytes);
            }
            if let Entry::Open(partition, _) | Entry::Drop(partition) = entry {
                self.dropped.insert(partition);
            }
        }
        kept.push(&write[..size_of::<ClusterVersion>()]);
        kept.reverse();
        kept.concat()
    }

    /// Whether foreseeing a write could free anything.
    pub fn drops_a_replica(write: &[u8]) -> bool {
        Entry::all_in(write).any(|it| matches!(it, Ok((Entry::Open(..) | Entry::Drop(_), _))))
    }

    /// Takes each write that the log holds, in order.
    pub fn survey(&mut self, write: &[u8]) {
        self.is_foreign |= Replay::version_of(write).is_none_or(|it| it > ClusterVersion::LATEST);
        for entry in Entry::all_in(write) {
            let Ok((entry, _)) = entry else { return self.is_foreign = true };
            if let Some(partition) = entry.history_of() {
                self.needed.entry(partition).or_default().note(&entry, self.surveyed);
            }
            self.has_backlogs |= matches!(entry, Entry::Backlog(..));
            self.surveyed.1 += 1;
        }
        self.surveyed.0 = self.surveyed.0.after(write);
    }

    /// Takes them again, and returns what a replay needs of each.
    pub fn thin(&mut self, write: &[u8]) -> Vec<u8> {
        if self.is_foreign {
            return write.to_vec();
        }
        let mut kept = write[..size_of::<ClusterVersion>()].to_vec();
        for (entry, bytes) in Entry::all_in(write).map(|it| it.expect("it has been surveyed")) {
            let is_needed =
                |it| !self.dropped.contains(&it) && self.needed[&it].has(&entry, self.thinned);
            let is_forgone = self.drops_backlogs && matches!(entry, Entry::Backlog(..));
            if entry.history_of().is_none_or(is_needed) && !is_forgone {
                kept.extend_from_slice(bytes);
            }
            self.thinned.1 += 1;
        }
        self.thinned.0 = self.thinned.0.after(write);
        kept
    }
}
