//! What the node knows of its replicas without asking their shards.
//!
//! A promise is made only under the lock, and is summarized before that is freed. What log shipping
//! changes, such as a durable position, is summarized at each tick.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Local;
use super::relief::Relief;
use super::strain::Strain;
use crate::control::Control;
use crate::message::Loads;
use crate::replica::Replica;
use crate::{EpochState, NodeId, PartitionId, RecordId, ShardId, Time};

pub(crate) struct Summaries {
    pub replicas: BTreeMap<PartitionId, ReplicaSummary>,
    /// Those of each shard's primaries.
    pub(super) loads: Vec<Loads>,
    pub(super) relief: Relief,
    pub(super) strain: Strain,
    pub row_bytes: Vec<u64>,
    pub tail_bytes: Vec<u64>,
    /// What each shard keeps for the archive.
    pub backlog_bytes: Vec<u64>,
    pub backlog_file_bytes: Vec<u64>,
    /// When each shard's timers are next due.
    pub tick_at: Vec<Time>,
    heard_at: FxHashMap<NodeId, Time>,
}

#[derive(Clone)]
pub(crate) struct ReplicaSummary {
    pub epoch_state: EpochState,
    pub known_durable: RecordId,
    pub leads: bool,
    /// None unless it is complete.
    pub row_bytes: Option<u64>,
    /// On a primary: whether either replica lacks a file of cold rows.
    pub lacks_files: bool,
}

impl Summaries {
    pub fn new(shards: usize, now: Time) -> Summaries {
        Summaries {
            replicas: BTreeMap::new(),
            loads: vec![Loads::new(); shards],
            relief: Relief::default(),
            strain: Strain::new(shards),
            row_bytes: vec![0; shards],
            tail_bytes: vec![0; shards],
            backlog_bytes: vec![0; shards],
            backlog_file_bytes: vec![0; shards],
            tick_at: vec![now; shards],
            heard_at: FxHashMap::default(),
        }
    }

    /// When any shard last had a message of the layer above from a node.
    pub fn heard_at(&self, local: &Local, node: NodeId) -> Time {
        let own = local.heard.get(&node).map(|&(.., at)| at);
        own.max(self.heard_at.get(&node).copied()).unwrap_or_default()
    }
}

impl Replica {
    pub fn summary(&self) -> ReplicaSummary {
        ReplicaSummary {
            epoch_state: self.epoch_state.clone(),
            known_durable: self.known_durable(),
            leads: self.leader.is_some(),
            row_bytes: self.history.as_ref().filter(|it| it.is_complete()).map(|it| it.bytes()),
            lacks_files: self.leader.as_ref().is_some_and(|it| !it.is_stocked()),
        }
    }
}

impl Control<'_> {
    /// Of the node's replica, if it has one. That of this shard's own is never stale.
    pub fn summary_of(&self, partition: PartitionId) -> Option<ReplicaSummary> {
        let own = self.replicas.get(&partition).map(Replica::summary);
        own.or_else(|| self.summaries.replicas.get(&partition).cloned())
    }

    pub fn all_summaries(&self) -> impl Iterator<Item = ReplicaSummary> {
        self.summaries.replicas.keys().filter_map(|&partition| self.summary_of(partition))
    }

    pub fn all_loads(&mut self) -> Loads {
        self.summarize_loads();
        self.summaries.loads.iter().flatten().copied().filter(|&(_, rate)| rate > 0).collect()
    }

    pub(super) fn sample_loads(&mut self, elapsed: Duration) {
        self.cx.load = 0;
        for leader in self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut()) {
            leader.load.sample(elapsed);
            self.cx.load = self.cx.load.saturating_add(leader.load.rate);
        }
        self.summarize_loads();
        if self.cx.shard == ShardId::FIRST {
            let Summaries { loads, relief, .. } = &mut *self.summaries;
            relief.review(&loads[..self.cx.shard_count.into()], self.cx.now);
        }
    }

    pub fn summarize_hearing(&mut self) {
        if self.cx.shard_count > 1 {
            for (&node, &(.., at)) in &self.cx.heard {
                let latest = self.summaries.heard_at.entry(node).or_default();
                *latest = at.max(*latest);
            }
        }
    }

    fn summarize_loads(&mut self) {
        let loads = self.replicas.iter().filter_map(|(&partition, replica)| {
            Some((partition, replica.leader.as_ref()?.load.rate))
        });
        self.summaries.loads[self.cx.shard.index()] = loads.collect();
    }
}
