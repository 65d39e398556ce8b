//! Where a partition keeps its prepared branches, decisions and replies.
//!
//! From cluster version 4 each is in a numbered slot, with its key. Only the primary knows which slot
//! has which key, and it finds that out when its term begins. Earlier versions kept them in trees, and
//! what they have left there is read, and deleted when it is finished or written again.

pub(crate) mod decisions;
pub(crate) mod prepared;
pub(crate) mod replies;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::Hash;

use rustc_hash::FxHashMap;
use shardline_replication::ClusterVersion;
use shardline_store::{Rows, Slot, SlotSpace};

const PREPARED_SLOTS: SlotSpace = SlotSpace(0);
const DECISION_SLOTS: SlotSpace = SlotSpace(1);
const REPLY_SLOTS: SlotSpace = SlotSpace(2);

/// Gives out the slots of one space. A freed slot is given out again at once, so the record that
/// frees it must be appended before any that is built later.
struct SlotIndex<K> {
    space: SlotSpace,
    slots: FxHashMap<K, Slot>,
    /// The lowest goes first, so that the pages of a burst are freed.
    free: BinaryHeap<Reverse<u32>>,
    end: u32,
}

impl<K: Eq + Hash> SlotIndex<K> {
    fn load(space: SlotSpace, rows: &Rows, key_in: impl Fn(&[u8]) -> K) -> SlotIndex<K> {
        let (mut slots, mut free, mut end) = (FxHashMap::default(), BinaryHeap::new(), 0);
        for (slot, value) in rows.slots(space) {
            free.extend((end..slot.index()).map(Reverse));
            slots.insert(key_in(value), slot);
            end = slot.index() + 1;
        }
        SlotIndex { space, slots, free, end }
    }

    #[inline]
    fn get(&self, key: &K) -> Option<Slot> {
        self.slots.get(key).copied()
    }

    /// None while the cluster's version allows only the trees. A slot in use shows that it has risen,
    /// even if this shard has yet to hear.
    #[inline]
    fn assign(&mut self, key: K, version: ClusterVersion) -> Option<Slot> {
        let next = || {
            let index = self.free.pop().map_or(self.end, |Reverse(index)| index);
            Slot::new(self.space, index)
        };
        let is_allowed = version >= ClusterVersion::RELEASE_0_4 || self.end > 0;
        let slot = is_allowed.then(|| *self.slots.entry(key).or_insert_with(next))?;
        self.end = self.end.max(slot.index() + 1);
        Some(slot)
    }

    #[inline]
    fn release(&mut self, key: &K) -> Option<Slot> {
        self.slots.remove(key).inspect(|slot| self.free.push(Reverse(slot.index())))
    }
}
