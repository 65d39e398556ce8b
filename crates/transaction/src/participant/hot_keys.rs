//! Finds the rows that transactions crowd around, when escrow cannot help.
//!
//! A lock that is held across the network serves about one transaction a round trip, however fast
//! the nodes are. So a transaction that needs a crowded row is moved: it starts again with that row's
//! partition as its coordinator, prepares everything else first, and then locks the row and commits at once.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{Replication, Time};

use crate::ids::Key;

const WINDOW: Duration = Duration::from_millis(100);
const KEYS_WATCHED: usize = 256;

/// A row is crowded once enough have had to queue for it within a window. Moving them ends the
/// queueing, so it then stays crowded for as long as it is merely used as often.
#[derive(Default)]
pub(crate) struct Crowds {
    window_end: Time,
    counts: FxHashMap<Key, u32>,
    crowded: Vec<Key>,
}

impl Crowds {
    /// Counts a transaction that had to queue for a key exclusively.
    pub fn count(&mut self, key: &Key, node: &Replication) {
        self.slide(node);
        if self.counts.len() < KEYS_WATCHED || self.counts.contains_key(key) {
            *self.counts.entry(key.clone()).or_default() += 1;
        }
    }

    /// Says whether a key that is about to be locked is crowded.
    pub fn visit(&mut self, key: &Key, node: &Replication) -> bool {
        let crowded = self.crowded.contains(key);
        if crowded {
            self.count(key, node);
        }
        crowded
    }

    fn slide(&mut self, node: &Replication) {
        if node.now() >= self.window_end {
            let busy = self.counts.drain().filter(|&(_, count)| count >= node.config().crowd);
            self.crowded = busy.map(|(key, _)| key).collect();
            self.window_end = node.now() + WINDOW;
        }
    }
}
