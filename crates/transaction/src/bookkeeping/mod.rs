//! Where a partition keeps its prepared branches, decisions and replies.
//!
//! Each is in a numbered slot, with its key. Only the primary knows which slot
//! has which key, and it finds that out when its term begins. Versions before 4 kept them in trees, and
//! what they have left there is read, and deleted when it is finished or written again.

mod branch_slot;
pub(crate) mod decisions;
mod names;
pub(crate) mod prepared;
pub(crate) mod replies;

use std::hash::Hash;

use shardline_store::{Batch, Rows, Slot, SlotSpace};

use crate::feed::Timestamp;
use crate::table::Table;

pub(crate) const PREPARED_SLOTS: SlotSpace = SlotSpace(0);
pub(crate) const DECISION_SLOTS: SlotSpace = SlotSpace(1);
const REPLY_SLOTS: SlotSpace = SlotSpace(2);
const NAME_SLOTS: SlotSpace = SlotSpace(3);
/// Of a buffer, from one use to the next.
const KEPT_BYTES: usize = 2 << 10;

/// Gives out the slots of one space. A freed slot is given out again at once, so the record that
/// frees it must be appended before any that is built later.
struct FreeSlots {
    space: SlotSpace,
    /// A bit for each slot that is in use. The lowest is given first, so that the pages of a burst are freed.
    used: Vec<u64>,
    /// The words before this one are full.
    first_open: usize,
}

impl FreeSlots {
    fn load(space: SlotSpace, rows: &Rows) -> FreeSlots {
        let mut used = Vec::new();
        for (slot, _) in rows.slots(space) {
            let word = (slot.index() / u64::BITS) as usize;
            used.resize(word + 1, 0);
            used[word] |= 1 << (slot.index() % u64::BITS);
        }
        FreeSlots { space, used, first_open: 0 }
    }

    fn are_all_free(&self) -> bool {
        self.used.iter().all(|&word| word == 0)
    }

    #[inline]
    fn take(&mut self) -> Slot {
        loop {
            match self.used.get_mut(self.first_open) {
                None => self.used.push(0),
                Some(&mut u64::MAX) => self.first_open += 1,
                Some(word) => {
                    let bit = word.trailing_ones();
                    *word |= 1 << bit;
                    return Slot::new(self.space, self.first_open as u32 * u64::BITS + bit);
                }
            }
        }
    }

    #[inline]
    fn give_back(&mut self, slot: Slot) {
        let word = (slot.index() / u64::BITS) as usize;
        self.used[word] &= !(1 << (slot.index() % u64::BITS));
        self.first_open = self.first_open.min(word);
    }
}

/// Which key has which slot.
struct SlotIndex<K> {
    slots: Table<K, Slot>,
    free: FreeSlots,
}

impl<K: Copy + Eq + Hash> SlotIndex<K> {
    fn load(space: SlotSpace, rows: &Rows, key_in: impl Fn(&[u8]) -> K) -> SlotIndex<K> {
        let mut slots = Table::default();
        rows.slots(space).for_each(|(slot, value)| _ = slots.insert(key_in(value), slot));
        SlotIndex { slots, free: FreeSlots::load(space, rows) }
    }

    #[inline]
    fn get(&self, key: &K) -> Option<Slot> {
        self.slots.get(key).copied()
    }

    #[inline]
    fn assign(&mut self, key: K) -> Slot {
        *self.slots.get_or_insert_with(key, || self.free.take())
    }

    #[inline]
    fn release(&mut self, key: &K) -> Option<Slot> {
        self.slots.remove(key).inspect(|&slot| self.free.give_back(slot))
    }
}

/// The timestamp that ends the slot of a prepared branch or a decision.
#[derive(Clone, Copy)]
pub(crate) struct Date {
    pub timestamp: Timestamp,
    /// Whether it is the clock of the record that will fill the slot, and so need not be logged again.
    pub is_records: bool,
}

impl From<Timestamp> for Date {
    fn from(timestamp: Timestamp) -> Date {
        Date { timestamp, is_records: false }
    }
}

impl Date {
    /// Has `fill` fill a slot with a value that ends with `bytes`, and then this.
    #[inline(always)]
    fn end(self, bytes: &mut Vec<u8>, batch: &mut Batch, fill: impl Fn(&mut Batch, &[u8])) {
        if self.is_records {
            batch.dated(|batch| fill(batch, bytes));
        } else {
            bytes.extend_from_slice(&self.timestamp.0.to_le_bytes());
            fill(batch, bytes);
        }
        bytes.clear();
        bytes.shrink_to(KEPT_BYTES);
    }

    fn split_off(value: &[u8]) -> Option<(&[u8], Timestamp)> {
        value.split_last_chunk().map(|(rest, date)| (rest, Timestamp(u64::from_le_bytes(*date))))
    }
}
