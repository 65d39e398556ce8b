//! A node with several threads has a [`crate::Node`] on each, called a *shard*.
//!
//! To this crate a shard is a node of its own, with its own clock, attempts, gateway and part in cuts.
//! Comments that say "node" mean that. Shards share their [`shardline_replication::Peer`], so whatever
//! is named by a peer and a number takes a number that no other shard can have.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use rustc_hash::FxHashMap;
use shardline_replication::timeouts::FAILURE;
use shardline_replication::{
    Config, Dealer, Incarnation, LogQueue, PartitionId, Replay, Replication, ShardId, Time,
};

use crate::catalog::siblings::NodeCatalogs;
use crate::feed::siblings::NodeEvents;
use crate::state::State;

/// A shard that has yet to be started, by [`crate::Node::from_seed`]. It can be sent to its thread.
pub struct ShardSeed(pub(crate) Replication, pub(crate) OfNode);

/// What the shards of a node have in common in this layer.
#[derive(Clone, Default)]
pub(crate) struct OfNode {
    catalogs: NodeCatalogs,
    events: NodeEvents,
    last_block_age: Arc<AtomicU64>,
}

impl ShardSeed {
    /// Divides what a log held among so many shards.
    pub fn all(config: Config, replay: Replay, shards: NonZero<u16>, now: Time) -> Vec<ShardSeed> {
        let (all, of_node) = (replay.finish_sharded(config, shards, now), OfNode::default());
        all.into_iter().map(|it| ShardSeed(it, of_node.clone())).collect()
    }

    pub fn dealer(&self) -> Arc<Dealer> {
        self.0.dealer()
    }

    pub fn log_queue(&self) -> Arc<LogQueue> {
        self.0.log_queue()
    }
}

/// When this shard was last handed each primary. A question that it gets soon afterwards may have
/// overtaken the work that it is about, which the last shard is going to return.
#[derive(Default)]
pub(crate) struct Handovers(FxHashMap<PartitionId, Time>);

impl Handovers {
    pub fn note(&mut self, partition: PartitionId, now: Time) {
        self.0.insert(partition, now);
    }

    pub fn is_recent(&self, partition: PartitionId, now: Time) -> bool {
        self.0.get(&partition).is_some_and(|&at| now - at < FAILURE)
    }
}

/// The `nth` of the numbers that are this shard's alone.
#[inline]
pub(crate) fn own_number(replication: &Replication, nth: u64) -> u64 {
    nth * u64::from(replication.shard_count()) + u64::from(replication.shard().0)
}

/// The shard of this incarnation that a number belongs to.
pub(crate) fn owner_of(replication: &Replication, number: u64) -> ShardId {
    ShardId((number % u64::from(replication.shard_count())) as u16)
}

impl State {
    /// Work is sent only to a primary. A backup that takes over must call it lost at once.
    pub fn on_changed_shards(&mut self, partition: PartitionId) {
        if self.replication.route(partition).primary == self.replication.me() {
            self.handovers.note(partition, self.replication.now());
        }
    }

    /// This shard's part of one of the node's limits.
    pub fn part_of(&self, bytes: usize) -> usize {
        bytes / usize::from(self.replication.shard_count())
    }

    pub fn join_node(&mut self, node: OfNode) {
        self.catalogs.of_node = node.catalogs;
        self.feed.siblings.node = node.events;
        self.ages.last_of_blocks = node.last_block_age;
    }

    /// Tells this shard's clock from all others in the cluster, as surely as incarnations differ.
    pub fn shard_name(&self) -> Incarnation {
        Incarnation(
            self.replication.me().incarnation.0 ^ u64::from(self.replication.shard().0) << 16,
        )
    }
}
