//! What a node knows of the room in its own memory and on its disk, and of its backups'.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use shardline_replication::{Claim, Destination, NodeId, PartitionId, ShardId, Time};

use crate::footprints::Footprints;
use crate::message::Message;
use crate::state::State;
use crate::timeouts::FAILOVER;
use crate::{Client, Txn};

/// What a node's disk has room for, in bytes.
#[derive(Clone, Copy)]
pub struct DiskRoom {
    pub for_log: u64,
    /// For the writes of those that are still open.
    pub for_transactions: u64,
    /// For all its files of cold rows, if it flushes any.
    pub for_files: Option<u64>,
    /// Whether it can take no more rows.
    pub is_short: bool,
}

impl DiskRoom {
    pub const UNLIMITED: DiskRoom = DiskRoom {
        for_log: u64::MAX,
        for_transactions: u64::MAX,
        for_files: None,
        is_short: false,
    };
}

#[derive(Clone, Copy, PartialEq)]
enum Shortage {
    Memory,
    Disk,
}

pub(crate) struct Memory {
    is_short: bool,
    /// How far the node is below its limit.
    room: usize,
    /// The last part of that, in which the node is full.
    pub reserve: usize,
    /// How many bytes of rows would bring the whole node to its limit.
    pub row_capacity: u64,
    disk: DiskRoom,
    /// By how much rows have grown here since it, or a backup, has been at its limit.
    growth_while_short: usize,
    /// When each node last said that it is at its own.
    short_backups: FxHashMap<NodeId, (Time, Shortage)>,
    pub footprints: Footprints,
    /// What has come since the unread replies were last weighed.
    pub unweighed_replies: usize,
}

impl Default for Memory {
    fn default() -> Memory {
        let (is_short, growth_while_short, short_backups) = Default::default();
        Memory {
            is_short,
            room: usize::MAX,
            reserve: 0,
            row_capacity: u64::MAX,
            disk: DiskRoom::UNLIMITED,
            growth_while_short,
            short_backups,
            footprints: Default::default(),
            unweighed_replies: 0,
        }
    }
}

impl Memory {
    pub fn is_short(&self) -> bool {
        self.is_short
    }

    #[inline]
    fn shortage(&self) -> Option<Shortage> {
        self.is_short.then_some(Shortage::Memory).or(self.disk.is_short.then_some(Shortage::Disk))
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
        if self.is_memory_short_for(partition) { 0 } else { self.memory.room }
    }

    /// On this node, or on the partition's backup.
    pub fn is_memory_short_for(&self, partition: PartitionId) -> bool {
        self.memory.is_short || self.shortage_of_backup(partition) == Some(Shortage::Memory)
    }

    /// On this node, or on the partition's backup.
    pub fn is_disk_short_for(&self, partition: PartitionId) -> bool {
        self.memory.disk.is_short || self.shortage_of_backup(partition) == Some(Shortage::Disk)
    }

    pub fn set_memory_short(&mut self, is_short: bool) {
        let was_short = std::mem::replace(&mut self.memory.is_short, is_short);
        if is_short && !was_short {
            self.report_memory();
        }
        self.replication.set_memory_short(self.memory.shortage().is_some());
    }

    pub fn set_disk_room(&mut self, room: DiskRoom) {
        self.memory.disk = room;
        self.replication.set_log_room(room.for_log);
        self.replication.set_file_capacity(room.for_files);
        self.feed.set_log_room(room.for_log);
        self.set_memory_short(self.memory.is_short);
    }

    pub fn on_memory_short(&mut self, node: NodeId) {
        self.on_shortage(node, Shortage::Memory);
    }

    pub fn on_disk_short(&mut self, node: NodeId) {
        self.on_shortage(node, Shortage::Disk);
    }

    fn on_shortage(&mut self, node: NodeId, shortage: Shortage) {
        self.memory.short_backups.insert(node, (self.replication.now(), shortage));
    }

    /// A backup cannot refuse what its primary sends, so it has the primary refuse for it.
    pub fn report_memory(&mut self) {
        let now = self.now();
        self.memory.short_backups.retain(|_, (said_at, _)| now - *said_at < FAILOVER);
        let shortage = self.memory.shortage();
        if shortage.is_none() && self.memory.short_backups.is_empty() {
            self.memory.growth_while_short = 0;
        }
        if shortage.is_some() && self.replication.shard() == ShardId::FIRST {
            let is_of_disk = shortage == Some(Shortage::Disk);
            let notice = if is_of_disk { Message::DiskShort } else { Message::MemoryShort };
            for node in self.primaries_of_backups() {
                self.send(Destination::every_shard_of(node), &notice);
            }
        }
    }

    /// The nodes whose partitions have their backups on this one.
    pub fn primaries_of_backups(&self) -> BTreeSet<NodeId> {
        let partitions = (0..self.replication.partition_count()).map(PartitionId);
        let routes = partitions.map(|partition| self.replication.route(partition));
        let backed_up = routes.filter(|it| it.backup == Some(self.replication.me()));
        backed_up.map(|it| it.primary.node).collect()
    }

    #[inline]
    fn shortage_of_backup(&self, partition: PartitionId) -> Option<Shortage> {
        if self.memory.short_backups.is_empty() {
            return None;
        }
        let backup = self.replication.route(partition).backup?;
        self.memory.short_backups.get(&backup.node).map(|&(_, shortage)| shortage)
    }
}

impl Txn {
    #[inline]
    fn shortage(&self) -> Option<Shortage> {
        let (here, state) = (self.here(), self.shared.state());
        state.memory.shortage().or_else(|| state.shortage_of_backup(here?))
    }

    /// Whether the node, or this partition's backup, has all the rows in memory that its limit or its
    /// disk allows, so that the job should add none.
    pub fn memory_is_short(&self) -> bool {
        self.shortage().is_some()
    }

    /// Whether the job's partition can keep no more log for its backup, which waits for room.
    #[inline]
    pub fn refuses_writes(&self) -> bool {
        let takes_writes = |here| self.shared.state().replication.takes_writes(here);
        let all_take_writes = self.shared.state().replication.all_take_writes();
        !all_take_writes && !self.here().is_none_or(takes_writes)
    }

    /// Whether the job has written in such a partition.
    #[inline]
    pub fn has_written_without_room(&self) -> bool {
        self.refuses_writes() && self.written_here() > 0
    }

    /// Whether it is short of room because of a disk.
    pub fn disk_is_short(&self) -> bool {
        self.shortage() == Some(Shortage::Disk)
    }

    /// How many bytes the open transactions of this node can commit without filling its disk.
    pub fn disk_room(&self) -> usize {
        self.shared.state().memory.disk.for_transactions as usize
    }

    /// Notes that a row grows though memory is short, and says by how much they all have.
    pub fn count_growth(&self, bytes: usize) -> usize {
        let state = &mut *self.shared.state();
        state.memory.growth_while_short += bytes;
        state.memory.growth_while_short
    }

    /// The room that this partition's backup has for commits, if that is much less than this node's.
    pub fn lesser_room_of_backup(&self) -> Option<usize> {
        let here = self.here()?;
        Some(self.shared.state().replication.lesser_room_of_backup(here)? as usize)
    }

    /// This shard's part of what the node can take before it is full.
    pub fn room_before_short(&self) -> usize {
        let memory = &self.shared.state().memory;
        memory.room.saturating_sub(memory.reserve)
    }

    /// How far the node is below its memory limit.
    pub fn memory_room(&self) -> usize {
        self.shared.state().memory.room
    }
}

impl Client {
    /// This shard's part of the memory between being full and the limit.
    pub fn set_memory_reserve(&self, bytes: usize) {
        self.0.state().memory.reserve = bytes;
    }

    /// Of the old rows that this shard keeps for snapshots, if that matters.
    pub fn pinned_bytes(&self) -> usize {
        self.0.state().cuts.member.pinned_bytes
    }

    /// Returns whether a primary's shard may send this node so much, if all of them have `room` together.
    pub fn reserve_for_commits(&self, claim: Claim, bytes: u64, room: u64) -> bool {
        self.0.state().replication.reserve_for_commits(claim, bytes, room)
    }
}
