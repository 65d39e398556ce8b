//! When each of a partition's keys was last written, and last freed.
//!
//! Keys share a fixed number of buckets by their hashes, so an answer may be later than the truth.
//! That costs a wait or a retry, and is never wrong.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use shardline_replication::{LogicalTime, Lsn};

use crate::ids::Key;
use crate::locks::Target;

const BUCKETS: usize = 512;
/// A branch with more locks than this is not worth looking through.
const MANY_LOCKS: usize = 32;

pub(crate) struct KeyTimes {
    /// Empty until it is first needed, so that an idle partition costs nothing.
    buckets: Vec<Bucket>,
    /// When any key at all may have been freed: by a range, or under an earlier primary.
    all_freed_at: LogicalTime,
}

#[derive(Clone, Copy, Default)]
struct Bucket {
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
        KeyTimes { buckets: Vec::new(), all_freed_at: now }
    }

    fn get(&self, hash: u64) -> Bucket {
        self.buckets.get(hash as usize % BUCKETS).copied().unwrap_or_default()
    }

    fn get_mut(&mut self, hash: u64) -> &mut Bucket {
        self.buckets.resize(BUCKETS, Bucket::default());
        &mut self.buckets[hash as usize % BUCKETS]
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
        let bucket = self.get_mut(hash);
        if std::mem::replace(&mut bucket.last_freed, hash) != hash {
            bucket.others_freed_at = bucket.freed_at;
        }
        bucket.freed_at = now;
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
            Target::Key(key) => {
                let (hash, bucket) = (hash(key), self.get(hash(key)));
                if bucket.last_freed == hash { bucket.freed_at } else { bucket.others_freed_at }
            }
            Target::Range(_) => LogicalTime::NEVER,
        };
        match targets.len() {
            ..=MANY_LOCKS => targets.iter().map(freed_at).fold(self.all_freed_at, Ord::max),
            _ => LogicalTime::NEVER,
        }
    }
}
