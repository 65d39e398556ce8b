//! A shard's side of the memory limit: what it reports, and what it is told.

use shardline_fiber::Headroom;
use shardline_transaction::Node;

/// What bounds a shard's statements and caches.
#[derive(Clone, Copy)]
pub struct Budget {
    pub limit: usize,
    /// Absent if resident memory cannot be read.
    pub headroom: Option<Headroom>,
}

impl Budget {
    pub(super) fn apply_to_this_thread(self) {
        shardline_fiber::set_memory_limit(self.limit);
        if let Some(headroom) = self.headroom {
            shardline_fiber::set_headroom(headroom);
        }
    }
}

/// What a shard holds, in bytes.
pub struct Usage {
    pub rows: Option<u64>,
    /// By big statements that are waiting.
    pub parked: u64,
    /// By connections, beyond their allowances.
    pub retained: u64,
}

impl Usage {
    /// Call it on the shard's thread. Counting the rows visits every replica.
    pub fn of(node: &Node, with_rows: bool) -> Usage {
        Usage {
            rows: with_rows.then(|| node.status().copies.iter().map(|copy| copy.bytes).sum()),
            parked: shardline_fiber::parked_bytes() as u64,
            retained: shardline_postgres::retained_excess() as u64,
        }
    }
}

/// How many more bytes a shard may take.
pub struct Room {
    pub for_connections: usize,
    pub for_rows: usize,
    /// How many bytes of rows in all would bring the node to its limit.
    pub row_capacity: u64,
    /// Whether the node is at its limit, if that has changed.
    pub is_now_short: Option<bool>,
}

impl Room {
    /// Call it on the shard's thread.
    pub fn grant_to(self, node: &Node) {
        shardline_postgres::set_room_for_connections(self.for_connections);
        node.set_memory_room(self.for_rows);
        node.set_row_capacity(self.row_capacity);
        if let Some(is_short) = self.is_now_short {
            node.set_memory_short(is_short);
        }
    }
}
