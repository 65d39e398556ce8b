//! Logged prepared branches. `branch_slot` has the layout of a slot.
//!
//! Each branch remembers its own slot. One that has prepared and has none is in the tree.

use serde::{Deserialize, Serialize};
use shardline_replication::PartitionId;
use shardline_store::{Batch, Rows, Slot, split_staged};

use super::branch_slot::{self, Lock};
use super::names::Names;
use super::{Date, FreeSlots, KEPT_BYTES, PREPARED_SLOTS};

use crate::feed::Timestamp;
use crate::ids::{Age, AttemptId, PREPARED};
use crate::locks::Target;
use crate::message::encode;
use crate::participant::primary::HeldLock;
use crate::participant::writes::Writes;

const AS_WRITTEN: &str = "a prepared branch is as it was written";

/// A prepared branch, as it is logged.
#[derive(Deserialize, Serialize)]
pub(crate) struct Prepared<W, T> {
    pub decider: PartitionId,
    pub age: Age,
    pub floor: Timestamp,
    pub writes: W,
    pub locks: Vec<HeldLock<T>>,
}

pub(crate) struct StoredBranches {
    free: FreeSlots,
    names: Names,
    /// Whether any may be in the tree.
    has_old: bool,
    // Only their buffers are kept.
    staged: Batch,
    rest: Vec<u8>,
}

fn decode(names: &Names, value: &[u8]) -> (AttemptId, Prepared<Writes, Target>) {
    branch_slot::decode(names, value).expect(AS_WRITTEN)
}

impl StoredBranches {
    pub fn load(rows: &Rows) -> StoredBranches {
        StoredBranches {
            free: FreeSlots::load(PREPARED_SLOTS, rows),
            names: Names::load(rows),
            has_old: !rows.tree(PREPARED).is_empty(),
            staged: Batch::new(),
            rest: Vec::new(),
        }
    }

    pub fn all(
        rows: &Rows,
    ) -> impl Iterator<Item = (AttemptId, Prepared<Writes, Target>, Option<Slot>)> {
        let old = rows.tree(PREPARED).range(&[], None).map(|(key, row)| {
            (AttemptId::from_key(key), postcard::from_bytes(row).expect(AS_WRITTEN), None)
        });
        let names = Names::load(rows);
        old.chain(rows.slots(PREPARED_SLOTS).map(move |(slot, value)| {
            let (attempt, logged) = decode(&names, value);
            (attempt, logged, Some(slot))
        }))
    }

    /// Logs a branch, in place of anything that it has logged before.
    pub fn put<'a>(
        &mut self,
        batch: &mut Batch,
        rows: &Rows,
        (attempt, slot): (AttemptId, &mut Option<Slot>),
        (decider, floor): (PartitionId, Date),
        writes: &Writes,
        locks: impl Iterator<Item = Lock<'a>>,
    ) {
        let slot = *slot.get_or_insert_with(|| self.free.take());
        let name = self.names.number_of(attempt.incarnation(), batch);
        branch_slot::encode(
            (attempt, decider),
            name,
            writes,
            locks,
            &mut self.staged,
            &mut self.rest,
        );
        floor.end(&mut self.rest, batch, |batch, rest| {
            batch.stage(slot, self.staged.as_bytes(), rest)
        });
        self.staged.clear(KEPT_BYTES);
        writes.note_staged();

        if self.has_old && rows.get(PREPARED, &attempt.key()).is_some() {
            batch.delete(PREPARED, &attempt.key());
        }
    }

    /// Changes what a branch has logged, if anything. The branch itself may have done more since.
    pub fn amend(
        &mut self,
        batch: &mut Batch,
        rows: &Rows,
        (attempt, slot): (AttemptId, &mut Option<Slot>),
        change: impl FnOnce(&mut Prepared<Writes, Target>),
    ) {
        let value = slot.and_then(|slot| rows.slot(slot));
        let mut logged = match (value, rows.get(PREPARED, &attempt.key())) {
            (Some(value), _) => decode(&self.names, value).1,
            (None, Some(row)) => postcard::from_bytes(row).expect(AS_WRITTEN),
            (None, None) => return,
        };
        change(&mut logged);
        let Prepared { decider, floor, writes, locks, .. } = logged;
        let locks = locks.iter().map(|(target, mode, claims)| (target, *mode, &claims[..]));
        self.put(batch, rows, (attempt, slot), (decider, floor.into()), &writes, locks);
    }

    /// Changes only the floor. Unlike `amend` it decodes no locks, of which a bulk load has many.
    pub fn raise_floor(
        batch: &mut Batch,
        rows: &Rows,
        (attempt, slot): (AttemptId, Option<Slot>),
        floor: Timestamp,
    ) {
        if let Some(slot) = slot {
            let (kept, _) = rows.slot(slot).and_then(Date::split_off).expect("it has prepared");
            return batch.write_slot(slot, kept.len(), [&floor.0.to_le_bytes()]);
        }
        let row = rows.get(PREPARED, &attempt.key()).expect("it has prepared");
        let ((decider, age, _), after): ((PartitionId, Age, Timestamp), _) =
            postcard::take_from_bytes(row).expect(AS_WRITTEN);
        batch.put(PREPARED, &attempt.key(), &[&encode(&(decider, age, floor)), after].concat());
    }

    /// Drops the names of nodes that may be long gone, if nothing refers to them.
    pub fn forget_names(&mut self, batch: &mut Batch, rows: &Rows) {
        if self.free.are_all_free() {
            self.names.clear(batch, rows);
        }
    }

    pub fn delete(&mut self, batch: &mut Batch, (attempt, slot): (AttemptId, Option<Slot>)) {
        match slot.inspect(|&it| self.free.give_back(it)) {
            Some(slot) => batch.free_slot(slot),
            None => batch.delete(PREPARED, &attempt.key()),
        }
    }

    /// Deletes a branch and commits its whole rows: by naming its slot, unless a last agent has
    /// replaced them.
    pub fn commit(
        &mut self,
        batch: &mut Batch,
        rows: &Rows,
        (attempt, slot): (AttemptId, Option<Slot>),
        writes: &Writes,
    ) {
        match slot.inspect(|&it| self.free.give_back(it)) {
            Some(slot) => {
                let staged = || split_staged(rows.slot(slot).expect("it has prepared")).0;
                if writes.stages_just(staged) {
                    return batch.commit_slot(slot);
                }
                batch.free_slot(slot);
            }
            None => batch.delete(PREPARED, &attempt.key()),
        }
        writes.stage_into(batch);
    }
}

#[cfg(test)]
mod tests {
    use shardline_replication::Incarnation;
    use shardline_store::Space;

    use super::*;
    use crate::ids::{Key, Row};
    use crate::locks::LockMode;
    use crate::participant::writes::Change;

    fn key(byte: u8) -> Key {
        Key::new(Space(20), &[byte])
    }

    /// As a new primary would, which knows only the rows.
    fn append(
        rows: &mut Rows,
        build: impl FnOnce(&mut StoredBranches, &mut Batch, &Rows),
    ) -> usize {
        let mut batch = Batch::new();
        build(&mut StoredBranches::load(rows), &mut batch, rows);
        rows.apply(batch.as_bytes());
        batch.as_bytes().len()
    }

    #[test]
    fn attempts_keep_their_names_through_terms_however_many_nodes_there_are() {
        let (mut rows, head) = (Rows::default(), (PartitionId(3), Timestamp(6).into()));
        for first in [0, 50, 20] {
            let attempts =
                Vec::from_iter((0..100).map(|it| AttemptId::new(Incarnation(first + it % 40), it)));
            for &attempt in &attempts {
                append(&mut rows, |it, batch, rows| {
                    it.put(
                        batch,
                        rows,
                        (attempt, &mut None),
                        head,
                        &Writes::default(),
                        [].into_iter(),
                    )
                });
            }
            assert_eq!(Vec::from_iter(StoredBranches::all(&rows).map(|it| it.0)), attempts);
            append(&mut rows, |it, batch, rows| {
                StoredBranches::all(rows)
                    .for_each(|(attempt, _, slot)| it.delete(batch, (attempt, slot)))
            });
        }
    }

    #[test]
    fn each_implied_lock_comes_back_in_its_own_mode() {
        let (attempt, mut rows) = (AttemptId::new(Incarnation(1), 2), Rows::default());
        let head = (PartitionId(3), Timestamp(6).into());
        let mut writes = Writes::default();
        (0..20).for_each(|it| writes.set(key(it), Change::Put(Row::from_slice(&[it]))));
        let mode = |it: u8| if it % 3 == 1 { LockMode::Update } else { LockMode::Exclusive };
        let held = Vec::from_iter((0..20).map(|it| (Target::Key(key(it)), mode(it), Vec::new())));
        let locks = held.iter().rev().map(|(target, mode, _)| (target, *mode, &[][..]));
        append(&mut rows, |it, batch, rows| {
            it.put(batch, rows, (attempt, &mut None), head, &writes, locks)
        });
        assert_eq!(StoredBranches::all(&rows).next().unwrap().1.locks, held);
    }

    #[test]
    fn a_branch_of_either_version_is_found_with_its_locks_and_commits() {
        let attempt = AttemptId::new(Incarnation(1), 2);
        let head = (PartitionId(3), Timestamp(6).into());
        let mut writes = Writes::default();
        writes.set(key(1), Change::Put(Row::from_slice(&[7; 100])));
        writes.set(key(2), Change::Delete);
        let slot_in = |rows: &Rows| StoredBranches::all(rows).next().unwrap().2;
        let by_key = [Target::Key(key(1)), Target::Key(key(2))];
        let by_range = [Target::Key(key(1)), Target::range(key(2), key(3))];
        for targets in [by_key, by_range] {
            for (is_old, is_amended) in [(true, false), (true, true), (false, true)] {
                let mut rows = Rows::default();
                let locks = targets.iter().map(|it| (it, LockMode::Exclusive, &[][..]));
                append(&mut rows, |it, batch, rows| {
                    if is_old {
                        let ((decider, Date { timestamp, .. }), age) =
                            (head, Age { micros: 4, tie: 5 });
                        let row =
                            encode(&(decider, age, timestamp, &writes, Vec::from_iter(locks)));
                        return batch.put(PREPARED, &attempt.key(), &row);
                    }
                    it.put(batch, rows, (attempt, &mut None), head, &writes, locks)
                });
                append(&mut rows, |_, batch, rows| {
                    StoredBranches::raise_floor(batch, rows, (attempt, slot_in(rows)), Timestamp(9))
                });
                let dropped = Vec::from_iter(is_amended.then_some(Space(21)));
                if is_amended {
                    append(&mut rows, |it, batch, rows| {
                        it.amend(batch, rows, (attempt, &mut slot_in(rows)), |it| {
                            it.writes.dropped.extend(&dropped)
                        })
                    });
                }

                let [(id, found, slot)] = &Vec::from_iter(StoredBranches::all(&rows))[..] else {
                    panic!("it is logged once");
                };
                assert_eq!(
                    (*id, found.floor, &found.writes.dropped[..]),
                    (attempt, Timestamp(9), &dropped[..])
                );
                assert!(found.locks.iter().map(|it| &it.0).eq(&targets));
                let size = append(&mut rows, |it, batch, rows| {
                    it.commit(batch, rows, (attempt, *slot), &found.writes)
                });
                assert_eq!(size == 2, is_amended);
                assert_eq!(rows.get(Space(20), &[1]), Some(&[7; 100][..]));
                assert_eq!(StoredBranches::all(&rows).count(), 0);
            }
        }
    }
}
