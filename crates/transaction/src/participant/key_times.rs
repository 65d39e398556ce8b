//! When each of a partition's keys was last written.
//!
//! Keys share a fixed number of buckets by their hashes, so an answer may be later than the truth.
//! That costs a wait or a second run, and is never wrong.

use shardline_replication::Lsn;

use crate::ids::Key;

const BUCKETS: usize = 512;

/// Empty until it is first needed, so that an idle partition costs nothing.
#[derive(Default)]
pub(crate) struct KeyTimes(Vec<Lsn>);

#[inline]
fn bucket(key: &Key) -> usize {
    key.digest() as usize % BUCKETS
}

impl KeyTimes {
    #[inline]
    pub fn write(&mut self, key: &Key, record: Lsn) {
        if self.0.is_empty() {
            self.0 = vec![Lsn::default(); BUCKETS];
        }
        self.0[bucket(key)] = record;
    }

    /// The last record that may have written a key. A read of a quiet row then need not wait for
    /// other rows' syncs.
    #[inline]
    pub fn written_at(&self, key: &Key) -> Lsn {
        self.0.get(bucket(key)).copied().unwrap_or_default()
    }
}
