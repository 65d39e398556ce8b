//! The limit on events is the node's, so its shards tell each other how many they hold.

use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;

use crate::ids::AttemptId;
use crate::state::State;

/// Between two exchanges, the shards together add at most this part of the limit.
const UNREPORTED_SHARE: usize = 64;

#[derive(Clone, Default)]
pub(crate) struct NodeEvents(Arc<Mutex<Vec<ShardEvents>>>);

#[derive(Default)]
struct ShardEvents {
    held: usize,
    /// Of the open transactions that have many.
    uncommitted: FxHashMap<AttemptId, usize>,
}

/// One shard's view of the others, in bytes.
#[derive(Default)]
pub(crate) struct Siblings {
    pub node: NodeEvents,
    pub held: usize,
    pub(super) unreported: usize,
}

impl State {
    pub(super) fn exchange_event_bytes(&mut self, held: usize) {
        let siblings = &mut self.feed.siblings;
        let mut all = siblings.node.0.lock().expect("counting does not panic");
        all.resize_with(self.replication.shard_count().into(), ShardEvents::default);
        let own = &mut all[self.replication.shard().index()];
        own.held = held;
        own.uncommitted
            .retain(|id, _| self.primaries.values().any(|it| it.branches.contains_key(id)));
        siblings.held = all.iter().map(|it| it.held).sum::<usize>() - held;
        siblings.unreported = 0;
    }

    /// What the node holds, given this shard's part and what it is about to add.
    pub(super) fn events_of_node(&mut self, held: usize, new: usize) -> usize {
        self.feed.siblings.unreported += new;
        if self.feed.siblings.unreported > self.part_of(self.feed.event_limit / UNREPORTED_SHARE) {
            self.exchange_event_bytes(held);
        }
        held + self.feed.siblings.held
    }

    /// What a transaction has published on the node, given its part on this shard.
    pub(super) fn events_of_attempt(&self, attempt: AttemptId, own: usize) -> usize {
        if own <= self.part_of(self.feed.event_limit / UNREPORTED_SHARE) {
            return own;
        }
        let mut all = self.feed.siblings.node.0.lock().expect("counting does not panic");
        all.resize_with(self.replication.shard_count().into(), ShardEvents::default);
        all[self.replication.shard().index()].uncommitted.insert(attempt, own);
        all.iter().filter_map(|it| it.uncommitted.get(&attempt)).sum()
    }
}
