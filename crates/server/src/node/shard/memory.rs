//! A shard's side of the memory limit: what it reports, and what it is told.

use rustix::process::{Resource, getrlimit};
use shardline_fiber::{Headroom, shard_share};
use shardline_replication::MemoryUse;
use shardline_transaction::{DiskRoom, Node};

use crate::tuning::{allocator, huge_pages};

/// What bounds a shard's statements and caches.
#[derive(Clone, Copy)]
pub struct Budget {
    pub limit: usize,
    pub feed_bytes: usize,
    /// With what is left whatever the recent growth. Absent if resident memory cannot be read.
    pub headroom: Option<(Headroom, Headroom)>,
}

impl Budget {
    pub(super) fn apply_to_this_thread(self, shards: usize) {
        shardline_fiber::set_shard_count(shards);
        shardline_fiber::set_memory_limit(self.limit);
        if let Some((headroom, left)) = self.headroom {
            shardline_fiber::set_memory_left(left);
            shardline_fiber::set_headroom(headroom);
        }
    }
}

/// What a shard holds, in bytes.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub rows: u64,
    /// Of records that are kept until new backups have their rows.
    pub log: u64,
    /// Of old rows that snapshots keep.
    pub pinned: u64,
    /// In the whole node's ledger, for rows that have yet to come.
    pub reserved: u64,
    /// Of records that wait for the archive.
    pub backlog: u64,
    /// By big statements that are waiting.
    pub parked: u64,
    /// By all the node's connections, beyond their allowances.
    pub retained: u64,
    /// Whether a statement that is big or long is under way.
    pub is_working: bool,
}

impl Usage {
    /// Call it on the shard's thread. Counting the rows visits every replica.
    pub fn of(node: &Node) -> Usage {
        let MemoryUse { rows, retained: log, reserved } = node.memory_use();
        Usage {
            rows,
            log,
            pinned: node.client().pinned_bytes() as u64,
            reserved,
            backlog: node.client().backlog_bytes(),
            parked: shardline_fiber::parked_bytes() as u64,
            retained: shardline_postgres::retained_excess() as u64,
            is_working: shardline_fiber::parked_bytes() > 0 || shardline_fiber::has_long_jobs(),
        }
    }

    /// Adds that of a later shard.
    pub fn merge(self, other: Usage) -> Usage {
        Usage {
            rows: self.rows + other.rows,
            log: self.log + other.log,
            pinned: self.pinned + other.pinned,
            reserved: self.reserved,
            backlog: self.backlog + other.backlog,
            parked: self.parked + other.parked,
            retained: self.retained,
            is_working: self.is_working || other.is_working,
        }
    }
}

/// How many more bytes the node may take, and what else follows from its size.
#[derive(Clone, Copy)]
pub struct Room {
    pub for_connections: usize,
    pub for_rows: usize,
    /// The last part of that, in which the node is full.
    pub reserve: usize,
    /// How many bytes of rows in all would bring the node to its limit.
    pub row_capacity: u64,
    pub is_short: bool,
    /// Whether it is about to pass its limit.
    pub is_exhausted: bool,
    pub heap: Heap,
    pub disk: DiskRoom,
}

/// The process's verdicts on its heap, of which each thread has a part.
#[derive(Clone, Copy, Default)]
pub struct Heap {
    pub has_grown: bool,
    /// How often the shards have been asked to return their spare memory.
    pub trims: u32,
}

impl Room {
    /// Call it on the shard's thread, with what that was granted before.
    pub fn grant_to(self, node: &Node, before: Option<Room>) {
        shardline_postgres::set_room_for_connections(self.for_connections);
        node.set_memory_room(shard_share(self.for_rows));
        node.client().set_memory_reserve(shard_share(self.reserve));
        node.set_row_capacity(self.row_capacity);
        node.set_memory_short(self.is_short);
        node.set_memory_exhausted(self.is_exhausted);
        node.set_disk_room(self.disk);
        shardline_sql::set_uncommitted_bytes(node.bytes_held_by_big_transactions());
        shardline_sql::set_room_for_commits(self.for_rows, node.written_bytes());
        shardline_sql::renew_reservations(&node.client());
        let before = before.map(|it| it.heap).unwrap_or_default();
        if self.heap.has_grown && !before.has_grown {
            huge_pages::keep_ahead_of_this_thread();
            if is_address_space_free() {
                shardline_fiber::keep_more_stacks();
            }
        } else if self.heap.trims != before.trims {
            allocator::give_back();
        }
    }
}

/// Under `ulimit -v` or strict overcommit, an idle stack's address space is lost to the heap.
fn is_address_space_free() -> bool {
    let overcommit = std::fs::read_to_string("/proc/sys/vm/overcommit_memory");
    getrlimit(Resource::As).current.is_none() && overcommit.is_ok_and(|it| it.trim() != "2")
}
