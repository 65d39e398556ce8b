//! The queue of one lock: who has it, and who gets it next.

use serde::{Deserialize, Serialize};

use super::lease::Lease;
use crate::catalog::Oid;
use crate::system::LockMode;

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct LockKey {
    pub database: Oid,
    pub number: i64,
    pub kind: KeyKind,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum KeyKind {
    Number,
    /// Two integers, in the halves of the number.
    Pair,
    Relation,
    /// A replication slot, by the hash of its name.
    Slot,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Lock {
    pub key: LockKey,
    pub mode: LockMode,
}

/// One request for a lock.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Entry {
    pub lease: Lease,
    pub pid: u32,
    pub number: u64,
    pub lock: Lock,
}

/// Entries in the order that they came, each with whether it is granted.
pub type Queue = Vec<(Entry, bool)>;

impl Entry {
    pub fn is_of_same_session(&self, other: &Entry) -> bool {
        (self.lease, self.pid) == (other.lease, other.pid)
    }

    /// Who keeps it from being granted: holders, or else the first waiter that it may not pass.
    fn blockers(&self, queue: &Queue) -> Vec<Entry> {
        let conflicts = |other: &Entry| {
            !self.is_of_same_session(other) && self.lock.mode.conflicts_with(other.lock.mode)
        };
        let holders = queue.iter().filter(|(_, is_granted)| *is_granted).map(|(entry, _)| *entry);
        let mut blockers: Vec<Entry> = holders.clone().filter(conflicts).collect();
        // Those who wait may be waiting for this very session.
        if blockers.is_empty() && !holders.clone().any(|it| self.is_of_same_session(&it)) {
            let ahead = queue.iter().map(|(entry, _)| *entry).take_while(|entry| entry != self);
            blockers.extend(ahead.filter(conflicts).take(1));
        }
        blockers
    }
}

/// Returns the entry's blockers, of which there are none once it is granted.
pub fn enqueue(queue: &mut Queue, entry: Entry, may_wait: bool) -> Vec<Entry> {
    let blockers = entry.blockers(queue);
    match queue.iter_mut().find(|(known, _)| *known == entry) {
        Some((_, true)) => return Vec::new(),
        Some((_, is_granted)) => *is_granted = blockers.is_empty(),
        None if may_wait || blockers.is_empty() => queue.push((entry, blockers.is_empty())),
        None => {}
    }
    blockers
}

/// Returns the entries that are granted in its place.
pub fn dequeue(queue: &mut Queue, entry: Entry) -> Vec<Entry> {
    queue.retain(|(known, _)| *known != entry);
    let holders: Vec<Entry> = queue.iter().filter(|it| it.1).map(|it| it.0).collect();
    let (mut granted, mut is_blocked) = (Vec::new(), false);
    for position in 0..queue.len() {
        let (waiter, false) = queue[position] else { continue };
        if is_blocked && !holders.iter().any(|holder| holder.is_of_same_session(&waiter)) {
            continue;
        }
        shardline_fiber::step(queue.len());
        let is_free = waiter.blockers(queue).is_empty();
        (queue[position].1, is_blocked) = (is_free, is_blocked || !is_free);
        granted.extend(is_free.then_some(waiter));
    }
    granted
}
