//! What a node knows of its own memory limit, and of its backups'.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use shardline_replication::{Destination, NodeId, PartitionId, ShardId, Time};

use crate::Txn;
use crate::message::Message;
use crate::state::State;
use crate::timeouts::FAILOVER;

pub(crate) struct Memory {
    is_short: bool,
    /// How far the node is below its limit.
    room: usize,
    /// By how much rows have grown here since it, or a backup, has been at its limit.
    growth_while_short: usize,
    /// When each node last said that it is at its own.
    short_backups: FxHashMap<NodeId, Time>,
}

impl Default for Memory {
    fn default() -> Memory {
        let (is_short, growth_while_short, short_backups) = Default::default();
        Memory { is_short, room: usize::MAX, growth_while_short, short_backups }
    }
}

impl Memory {
    pub fn is_short(&self) -> bool {
        self.is_short
    }

    pub fn room(&self) -> usize {
        self.room
    }

    pub fn set_room(&mut self, bytes: usize) {
        self.room = bytes;
    }
}

impl State {
    /// Zero if this node or the partition's backup is short of memory.
    pub fn memory_room_for(&self, partition: PartitionId) -> usize {
        if self.memory.is_short || self.is_backup_short(partition) { 0 } else { self.memory.room }
    }

    pub fn set_memory_short(&mut self, is_short: bool) {
        self.memory.is_short = is_short;
        self.replication.set_memory_short(is_short);
    }

    pub fn on_memory_short(&mut self, node: NodeId) {
        self.memory.short_backups.insert(node, self.replication.now());
        self.replication.hear_of_full(node);
    }

    /// A backup cannot refuse what its primary sends, so it has the primary refuse for it. The
    /// placement driver is told too, and moves no rows here.
    pub fn report_memory(&mut self) {
        let (now, me) = (self.now(), self.replication.me());
        self.memory.short_backups.retain(|_, said_at| now - *said_at < FAILOVER);
        if !self.memory.is_short && self.memory.short_backups.is_empty() {
            self.memory.growth_while_short = 0;
        }
        if self.memory.is_short && self.replication.shard() == ShardId::FIRST {
            let partitions = (0..self.replication.partition_count()).map(PartitionId);
            let routes = partitions.map(|partition| self.replication.route(partition));
            let primaries = routes.filter(|it| it.backup == Some(me)).map(|it| it.primary.node);
            let driver = self.replication.route(PartitionId::SYSTEM).primary.node;
            for node in BTreeSet::from_iter(primaries.chain([driver])) {
                self.send(Destination::every_shard_of(node), &Message::MemoryShort);
            }
        }
    }

    #[inline]
    pub fn is_backup_short(&self, partition: PartitionId) -> bool {
        let backup = || self.replication.route(partition).backup;
        !self.memory.short_backups.is_empty()
            && backup().is_some_and(|backup| self.memory.short_backups.contains_key(&backup.node))
    }
}

impl Txn {
    /// Whether the node, or this partition's backup, is at its memory limit, so that the job should
    /// not add rows.
    pub fn memory_is_short(&self) -> bool {
        let (here, state) = (self.here(), self.shared.state());
        state.memory.is_short || here.is_some_and(|partition| state.is_backup_short(partition))
    }

    /// Notes that a row grows though memory is short, and says by how much they all have.
    pub fn count_growth(&self, bytes: usize) -> usize {
        let state = &mut *self.shared.state();
        state.memory.growth_while_short += bytes;
        state.memory.growth_while_short
    }

    /// What the big transactions on this node hold until they end, if this is one of them here.
    pub fn bytes_held_by_big_transactions(&self) -> usize {
        let (here, state) = (self.here(), self.shared.state());
        let own = here.and_then(|partition| state.primaries.get(&partition));
        let is_big = |bytes: &usize| *bytes > 64 << 10;
        if !own.is_some_and(|primary| is_big(&primary.bytes_held_by(self.attempt))) {
            return 0;
        }
        let branches = state.primaries.values().flat_map(|primary| {
            primary.branches.keys().map(|&attempt| primary.bytes_held_by(attempt))
        });
        branches.filter(is_big).sum()
    }

    /// How far the node is below its memory limit.
    pub fn memory_room(&self) -> usize {
        self.shared.state().memory.room
    }
}
