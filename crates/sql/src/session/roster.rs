//! The pids of a node, which all its shards draw from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use shardline_transaction::replication::NodeId;

use super::backend::now;
use crate::catalog::Oid;

/// A pid is a hash of its node's id above this many bits that the node counts. So any node can tell
/// where to look for a session, and a login needs no message.
const LOCAL_BITS: u32 = 17;
const NODE_BITS: u32 = 31 - LOCAL_BITS;
pub const MOST_SESSIONS: usize = 1 << (LOCAL_BITS - 1);

pub struct Roster {
    pub(crate) started_at: i64,
    pids: Mutex<Pids>,
    /// How many sessions each role and each database has.
    counts: Mutex<BTreeMap<Oid, u32>>,
}

struct Pids {
    next: u32,
    taken: BTreeSet<u32>,
}

/// A pid that no other session of the node has, until this is dropped.
pub struct Seat {
    pub pid: u32,
    roster: Arc<Roster>,
    counted_for: Vec<Oid>,
}

fn tag_of(node: NodeId) -> u32 {
    (node.0 % ((1 << NODE_BITS) - 1)) as u32 + 1
}

pub(super) fn may_be_on(pid: u32, node: NodeId) -> bool {
    pid >> LOCAL_BITS == tag_of(node)
}

impl Default for Roster {
    fn default() -> Roster {
        let pids = Pids { next: rand::random_range(0..1 << LOCAL_BITS), taken: BTreeSet::new() };
        Roster { started_at: now(), pids: Mutex::new(pids), counts: Mutex::default() }
    }
}

impl Roster {
    fn pids(&self) -> MutexGuard<'_, Pids> {
        self.pids.lock().expect("counting does not panic")
    }

    /// `None` if `limit` are taken already.
    pub fn take_seat(self: &Arc<Self>, node: NodeId, limit: usize) -> Option<Seat> {
        let Pids { next, taken } = &mut *self.pids();
        while taken.len() < limit.min(MOST_SESSIONS) {
            *next = (*next + 1) % (1 << LOCAL_BITS);
            let pid = tag_of(node) << LOCAL_BITS | *next;
            if taken.insert(pid) {
                return Some(Seat { pid, roster: self.clone(), counted_for: Vec::new() });
            }
        }
        None
    }

    pub fn count(&self) -> usize {
        self.pids().taken.len()
    }
}

impl Seat {
    /// Counts it for a role or a database. False if that has `limit` sessions already.
    pub(crate) fn count_for(&mut self, id: Oid, limit: Option<u32>) -> bool {
        let mut counts = self.roster.counts.lock().expect("counting does not panic");
        let count = counts.get(&id).copied().unwrap_or(0);
        let has_room = limit.is_none_or(|limit| count < limit);
        if has_room {
            counts.insert(id, count + 1);
            self.counted_for.push(id);
        }
        has_room
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut counts = self.roster.counts.lock().expect("counting does not panic");
        for &id in &self.counted_for {
            if let Some(count @ 2..) = counts.remove(&id) {
                counts.insert(id, count - 1);
            }
        }
        drop(counts);
        self.roster.pids().taken.remove(&self.pid);
    }
}
