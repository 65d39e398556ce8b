//! When each of a partition's keys was last written, and last freed.
//!
//! Keys share a fixed number of notes by their hashes, so an answer may be later than the truth.
//! That costs a wait or a retry, and is never wrong.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use shardline_replication::{LogicalTime, Lsn};

use crate::ids::{CATALOG_NAME, Key};
use crate::locks::Target;

const NOTES: usize = 512;
/// A branch with more locks than this is not worth looking through.
const MANY_LOCKS: usize = 32;

pub(crate) struct KeyTimes {
    /// Empty until it is first needed, so that an idle partition costs nothing.
    notes: Vec<Note>,
    /// When any key at all may have been freed: by a range, or under an earlier primary.
    all_freed_at: LogicalTime,
}

#[derive(Clone, Copy, Default)]
struct Note {
    written_at: Lsn,
    /// The last key to be freed is told apart from the others, which makes a mistake far rarer.
    last_freed: u64,
    freed_at: LogicalTime,
    others_freed_at: LogicalTime,
}

fn hash(key: &Key) -> u64 {
    FxBuildHasher.hash_one(key)
}

impl KeyTimes {
    pub fn new(now: LogicalTime) -> KeyTimes {
        KeyTimes { notes: Vec::new(), all_freed_at: now }
    }

    fn get(&self, hash: u64) -> Note {
        self.notes.get(hash as usize % NOTES).copied().unwrap_or_default()
    }

    fn get_mut(&mut self, hash: u64) -> &mut Note {
        self.notes.resize(NOTES, Note::default());
        &mut self.notes[hash as usize % NOTES]
    }

    pub fn write(&mut self, key: &Key, record: Lsn) {
        self.get_mut(hash(key)).written_at = record;
    }

    /// The last record that may have written a key. A read of a quiet row then need not wait for
    /// other rows' syncs.
    pub fn written_at(&self, key: &Key) -> Lsn {
        self.get(hash(key)).written_at
    }

    pub fn free(&mut self, key: &Key, now: LogicalTime) {
        let hash = hash(key);
        let note = self.get_mut(hash);
        if std::mem::replace(&mut note.last_freed, hash) != hash {
            note.others_freed_at = note.freed_at;
        }
        note.freed_at = now;
    }

    pub fn free_all(&mut self, targets: &[Target], now: LogicalTime) {
        for target in targets {
            match target {
                Target::Key(key) if targets.len() <= MANY_LOCKS => self.free(key, now),
                Target::Key(_) | Target::Range(_) => return self.all_freed_at = now,
            }
        }
    }

    /// The last time that anybody may have let go of a lock on any of these.
    pub fn freed_at(&self, targets: &[Target]) -> LogicalTime {
        let freed_at = |target: &Target| match target {
            // A coordinator reads the catalog before it sends anything, and every partition must agree.
            Target::Key(key) if key.space() == CATALOG_NAME => LogicalTime::default(),
            Target::Key(key) => {
                let (hash, note) = (hash(key), self.get(hash(key)));
                if note.last_freed == hash { note.freed_at } else { note.others_freed_at }
            }
            Target::Range(_) => LogicalTime::NEVER,
        };
        match targets.len() {
            ..=MANY_LOCKS => targets.iter().map(freed_at).fold(self.all_freed_at, Ord::max),
            _ => LogicalTime::NEVER,
        }
    }
}
