//! Saved replies. A slot holds the key and then the row, which is logged from the first byte that changes.

use shardline_store::{Batch, ROW_OVERHEAD, Rows, SLOT_OVERHEAD, Slot};

use super::{REPLY_SLOTS, SlotIndex};
use crate::ids::REPLIES;

pub(crate) type ReplyKey = [u8; 20];

pub(crate) struct StoredReplies(SlotIndex<ReplyKey>);

fn split(value: &[u8]) -> (&ReplyKey, &[u8]) {
    value.split_first_chunk().expect("a reply has its key")
}

impl StoredReplies {
    pub fn load(rows: &Rows) -> StoredReplies {
        StoredReplies(SlotIndex::load(REPLY_SLOTS, rows, |value| *split(value).0))
    }

    /// Each with the memory that it takes.
    pub fn all(rows: &Rows) -> impl Iterator<Item = (&ReplyKey, &[u8], usize)> {
        let old = rows.tree(REPLIES).range(&[], None);
        let old = old.map(|(key, row)| ((split(key).0, row), ROW_OVERHEAD));
        let new = rows.slots(REPLY_SLOTS).map(|(_, value)| (split(value), SLOT_OVERHEAD));
        old.chain(new).map(|((key, row), overhead)| (key, row, key.len() + row.len() + overhead))
    }

    #[inline]
    pub fn get<'a>(&self, rows: &'a Rows, key: &ReplyKey) -> Option<&'a [u8]> {
        match self.0.get(key).and_then(|slot| rows.slot(slot)) {
            Some(value) => Some(split(value).1),
            None => rows.get(REPLIES, key),
        }
    }

    /// `hint` remembers the key's slot. The row comes in parts. The batch need not be appended,
    /// but must not be after a later one that has this key.
    #[inline]
    pub fn put(
        &mut self,
        batch: &mut Batch,
        rows: &Rows,
        (key, hint): (&ReplyKey, &mut Option<Slot>),
        head: [u8; 8],
        [a, b]: [&[u8]; 2],
    ) {
        let head_in = |slot| rows.slot(slot).map(split).filter(|old| old.0 == key)?.1.first_chunk();
        let (slot, old) = match hint.and_then(|slot| Some((slot, head_in(slot)?))) {
            Some((slot, old)) => (slot, Some(old)),
            None => {
                let slot = *hint.insert(self.0.assign(*key));
                (slot, head_in(slot))
            }
        };
        match old {
            Some(&old) => {
                let same = (u64::from_be_bytes(old) ^ u64::from_be_bytes(head)).leading_zeros()
                    as usize
                    / 8;
                batch.write_slot(slot, key.len() + same, [&head[same..], a, b]);
            }
            None => {
                if rows.get(REPLIES, key).is_some() {
                    batch.delete(REPLIES, key);
                }
                batch.write_slot(slot, 0, [key, &head, a, b]);
            }
        }
    }

    pub fn delete(&mut self, batch: &mut Batch, key: &ReplyKey) {
        if let Some(slot) = self.0.release(key) {
            batch.free_slot(slot);
        }
        batch.delete(REPLIES, key);
    }
}
