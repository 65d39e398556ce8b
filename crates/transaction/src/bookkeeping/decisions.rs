//! Logged decisions. A slot holds the attempt, and then its decision.

use shardline_replication::{ClusterVersion, encode_into};
use shardline_store::{Batch, Rows};

use super::{DECISION_SLOTS, SlotIndex};
use crate::coordinator::decision::Decision;
use crate::ids::{AttemptId, DECISIONS};
use crate::message::encode;

const AS_WRITTEN: &str = "a decision is as it was written";
const KEPT_BYTES: usize = 256;

pub(crate) struct StoredDecisions {
    index: SlotIndex<AttemptId>,
    buffer: Vec<u8>,
}

impl StoredDecisions {
    pub fn load(rows: &Rows) -> StoredDecisions {
        let attempt_in = |value: &[u8]| postcard::from_bytes(value).expect(AS_WRITTEN);
        StoredDecisions {
            index: SlotIndex::load(DECISION_SLOTS, rows, attempt_in),
            buffer: Vec::new(),
        }
    }

    pub fn all(rows: &Rows) -> Vec<(AttemptId, Decision)> {
        let old = rows.tree(DECISIONS).range(&[], None);
        let old = old.map(|(key, row)| Ok((AttemptId::from_key(key), postcard::from_bytes(row)?)));
        let new = rows.slots(DECISION_SLOTS).map(|(_, value)| postcard::from_bytes(value));
        old.chain(new).collect::<Result<_, _>>().expect(AS_WRITTEN)
    }

    pub fn put(
        &mut self,
        batch: &mut Batch,
        version: ClusterVersion,
        attempt: AttemptId,
        decision: &Decision,
    ) {
        let Some(slot) = self.index.assign(attempt, version) else {
            return batch.put(DECISIONS, &attempt.key(), &encode(decision));
        };
        encode_into(&(attempt, decision), &mut self.buffer);
        batch.write_slot(slot, 0, [&self.buffer]);
        self.buffer.clear();
        self.buffer.shrink_to(KEPT_BYTES);
    }

    pub fn delete(&mut self, batch: &mut Batch, attempt: AttemptId) {
        match self.index.release(&attempt) {
            Some(slot) => batch.free_slot(slot),
            None => batch.delete(DECISIONS, &attempt.key()),
        }
    }
}
