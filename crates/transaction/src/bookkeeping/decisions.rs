//! Logged decisions. A slot holds the attempt, who decided, the participants, any writes, and the timestamp.
//!
//! A decision overwrites one that is finished, if it can. That spares freeing the slot, and logging the
//! attempt's incarnation again.

use shardline_replication::{Incarnation, encode_into};
use shardline_store::{Batch, Rows, Slot, varint};

use super::{DECISION_SLOTS, Date, FreeSlots};
use crate::coordinator::decision::Decision;
use crate::ids::{AttemptId, DECISIONS};

use crate::snapshot::Stamp;

const AS_WRITTEN: &str = "a decision is as it was written";
/// A shard's name differs from its incarnation only from this bit up.
const SHARD_SHIFT: u32 = 16;

/// A decision that is still logged: in this slot, or else in the tree.
pub(crate) type Finished = (AttemptId, Option<Slot>);

pub(crate) struct StoredDecisions {
    free: FreeSlots,
    buffer: Vec<u8>,
}

fn decode((slot, value): (Slot, &[u8])) -> Option<(AttemptId, Decision)> {
    let (value, timestamp) = Date::split_off(value)?;
    let ((attempt, node, awaited), writes): ((AttemptId, u64, _), _) =
        postcard::take_from_bytes(value).ok()?;
    let node = Incarnation(node.rotate_left(SHARD_SHIFT) ^ attempt.incarnation().0);
    let mut decision = Decision::new(awaited, Stamp { node, timestamp });
    decision.slot = Some(slot);
    if !writes.is_empty() {
        decision.writes = postcard::from_bytes(writes).ok()?;
    }
    Some((attempt, decision))
}

impl StoredDecisions {
    pub fn load(rows: &Rows) -> StoredDecisions {
        StoredDecisions { free: FreeSlots::load(DECISION_SLOTS, rows), buffer: Vec::new() }
    }

    pub fn all(rows: &Rows) -> Vec<(AttemptId, Decision)> {
        let old = rows.tree(DECISIONS).range(&[], None);
        let old =
            old.map(|(key, row)| Some((AttemptId::from_key(key), postcard::from_bytes(row).ok()?)));
        let new = rows.slots(DECISION_SLOTS).map(decode);
        old.chain(new).collect::<Option<_>>().expect(AS_WRITTEN)
    }

    /// See [`Date`] for `is_records`.
    pub fn put(
        &mut self,
        batch: &mut Batch,

        attempt: AttemptId,
        decision: &mut Decision,
        is_records: bool,
        finished: Option<Finished>,
    ) {
        let is_alike = finished.is_some_and(|(old, slot)| {
            slot.is_some() && old.incarnation() == attempt.incarnation()
        });
        let kept = if is_alike { size_of::<Incarnation>() } else { 0 };
        let slot = finished.and_then(|(_, slot)| slot).unwrap_or_else(|| {
            finished.into_iter().for_each(|it| self.delete(batch, it));
            self.free.take()
        });
        decision.slot = Some(slot);
        let Decision { awaited, stamp: Stamp { node, timestamp }, writes, .. } = decision;
        let node = (node.0 ^ attempt.incarnation().0).rotate_right(SHARD_SHIFT);
        let value = &mut self.buffer;
        varint::append::<48>(value, |head| attempt.put(head).number(node).length(awaited.len()));
        awaited.iter().for_each(|partition| varint::push(value, partition.index()));
        if !writes.is_empty() {
            encode_into(writes, value);
        }
        let date = Date { timestamp: *timestamp, is_records };
        date.end(value, batch, |batch, value| batch.write_slot(slot, kept, [&value[kept..]]));
    }

    pub fn delete(&mut self, batch: &mut Batch, (attempt, slot): Finished) {
        match slot.inspect(|&slot| self.free.give_back(slot)) {
            Some(slot) => batch.free_slot(slot),
            None => batch.delete(DECISIONS, &attempt.key()),
        }
    }
}

#[cfg(test)]
mod tests {
    use shardline_replication::PartitionId;
    use shardline_store::clock_header;

    use super::*;
    use crate::feed::Timestamp;
    use crate::message::{Bytes, FinalWrites, encode};

    #[test]
    fn a_new_primary_finds_each_decision_as_it_was_made() {
        let (mut dice, mut rows, mut open) =
            (fastrand::Rng::with_seed(0), Rows::default(), Vec::new());
        let mut stored = StoredDecisions::load(&rows);
        for step in 0..1000 {
            let (mut batch, clock) = (Batch::new(), dice.u64(..));
            let finished = (!open.is_empty() && dice.bool())
                .then(|| open.remove(dice.usize(..open.len())))
                .map(|(it, _)| it);
            if let Some(finished) = finished.filter(|_| dice.bool()) {
                stored.delete(&mut batch, finished);
            } else {
                let (attempt, is_records) =
                    (AttemptId::new(Incarnation(dice.u64(..2)), dice.u64(..)), dice.bool());
                let timestamp = Timestamp(if is_records { clock } else { dice.u64(..) });
                let stamp = Stamp { node: Incarnation(dice.u64(..)), timestamp };
                let last = FinalWrites { writes: Bytes(vec![7; 9]), ..FinalWrites::default() };
                let mut decision = match dice.bool() {
                    true => Decision::replacing(vec![(PartitionId(300), last)], stamp),
                    false => Decision::new((0..dice.u32(1..200)).map(PartitionId).collect(), stamp),
                };
                stored.put(&mut batch, attempt, &mut decision, is_records, finished);
                open.push(((attempt, decision.slot), encode(&decision)));
            }
            rows.apply(&[&clock_header(clock), batch.as_bytes()].concat());
            if step % 50 == 49 {
                let mut found = Vec::from_iter(
                    StoredDecisions::all(&rows).iter().map(|(id, it)| ((*id, it.slot), encode(it))),
                );
                found.sort_by_key(|it| it.0.0);
                open.sort_by_key(|it| it.0.0);
                assert_eq!(found, open);
                stored = StoredDecisions::load(&rows);
            }
        }
    }
}
