//! Saved replies. A slot holds the key and then the row, and only the row is logged when it changes.

use shardline_replication::ClusterVersion;
use shardline_store::{Batch, ROW_OVERHEAD, Rows, SLOT_OVERHEAD};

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

    /// The row comes in parts. No harm is done if the batch is never appended.
    #[inline]
    pub fn put(
        &mut self,
        batch: &mut Batch,
        (rows, version): (&Rows, ClusterVersion),
        key: &ReplyKey,
        row @ [a, b, c]: [&[u8]; 3],
    ) {
        match self.0.assign(*key, version) {
            Some(slot) if rows.slot(slot).is_some_and(|old| split(old).0 == key) => {
                batch.write_slot(slot, key.len(), row);
            }
            Some(slot) => {
                if rows.get(REPLIES, key).is_some() {
                    batch.delete(REPLIES, key);
                }
                batch.write_slot(slot, 0, [key, a, b, c]);
            }
            None => batch.put(REPLIES, key, &row.concat()),
        }
    }

    pub fn delete(&mut self, batch: &mut Batch, key: &ReplyKey) {
        if let Some(slot) = self.0.release(key) {
            batch.free_slot(slot);
        }
        batch.delete(REPLIES, key);
    }
}
