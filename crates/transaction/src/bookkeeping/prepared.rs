//! Logged prepared branches.
//!
//! A slot has the branch's whole rows *staged* in it, as a batch, so that its commit need only name the
//! slot. Then come its attempt, whether the locks of those rows were left out, and the rest of it.
//! If any that was left out is only `Update`, a bit for each row ends the slot and says which. Another
//! branch may have prepared with `Exists` on that key, so it cannot come back as `Exclusive`.

use serde::{Deserialize, Serialize};
use shardline_replication::{ClusterVersion, PartitionId, encode_into};
use shardline_store::{Batch, Rows, split_staged};
use smallvec::SmallVec;

use super::{PREPARED_SLOTS, SlotIndex};
use crate::Claim;
use crate::feed::Timestamp;
use crate::ids::{Age, AttemptId, PREPARED};
use crate::locks::{LockMode, Target};
use crate::message::encode;
use crate::participant::primary::HeldLock;
use crate::participant::writes::Writes;

const AS_WRITTEN: &str = "a prepared branch is as it was written";
const KEPT_BYTES: usize = 2 << 10;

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
    index: SlotIndex<AttemptId>,
    // Only their buffers are kept.
    staged: Batch,
    rest: Vec<u8>,
}

fn decode(value: &[u8]) -> (AttemptId, Prepared<Writes, Target>) {
    let (staged, rest) = split_staged(value);
    let ((attempt, are_implied, mut prepared), updates): ((_, bool, Prepared<Writes, Target>), _) =
        postcard::take_from_bytes(rest).expect(AS_WRITTEN);
    for (at, key) in prepared.writes.restore_staged(staged).enumerate().filter(|_| are_implied) {
        let is_update = updates.get(at / 8).is_some_and(|bits| bits >> (at % 8) & 1 == 1);
        let mode = if is_update { LockMode::Update } else { LockMode::Exclusive };
        prepared.locks.push((Target::Key(key.clone()), mode, Vec::new()));
    }
    (attempt, prepared)
}

impl StoredBranches {
    pub fn load(rows: &Rows) -> StoredBranches {
        let attempt_in =
            |value: &[u8]| postcard::from_bytes(split_staged(value).1).expect(AS_WRITTEN);
        let index = SlotIndex::load(PREPARED_SLOTS, rows, attempt_in);
        StoredBranches { index, staged: Batch::new(), rest: Vec::new() }
    }

    pub fn all(rows: &Rows) -> impl Iterator<Item = (AttemptId, Prepared<Writes, Target>)> {
        let old = rows.tree(PREPARED).range(&[], None).map(|(key, row)| {
            (AttemptId::from_key(key), postcard::from_bytes(row).expect(AS_WRITTEN))
        });
        old.chain(rows.slots(PREPARED_SLOTS).map(|(_, value)| decode(value)))
    }

    /// Logs a branch, in place of anything that it has logged before. `head` is the first three fields
    /// of a [`Prepared`].
    pub fn put<'a>(
        &mut self,
        batch: &mut Batch,
        (rows, version): (&Rows, ClusterVersion),
        attempt: AttemptId,
        head: (PartitionId, Age, Timestamp),
        writes: &Writes,
        locks: impl Iterator<Item = (&'a Target, LockMode, &'a [Claim])>,
    ) {
        let (mut listed, mut implied) = (SmallVec::<[_; 4]>::new(), SmallVec::<[_; 4]>::new());
        let Some(slot) = self.index.assign(attempt, version) else {
            let row = encode(&(head, writes, Vec::from_iter(locks)));
            return batch.put(PREPARED, &attempt.key(), &row);
        };
        locks.for_each(|lock| {
            if let (Target::Key(key), LockMode::Update | LockMode::Exclusive, []) = lock
                && let Some(at) = writes.staged_at(key)
            {
                implied.push((at, lock))
            } else {
                listed.push(lock)
            }
        });
        // A row may instead be written under a range's lock, or a loan.
        let are_implied = writes.stage_into(&mut self.staged) == implied.len();
        if !are_implied {
            listed.extend(implied.drain(..).map(|(_, lock)| lock));
        }
        encode_into(&(attempt, are_implied, head, writes.unstaged(), &listed[..]), &mut self.rest);
        let is_update = |&(_, (_, mode, _)): &(usize, (_, LockMode, _))| mode == LockMode::Update;
        if implied.iter().any(is_update) {
            implied.sort_unstable_by_key(|&(at, _)| at);
            self.rest.extend(implied.chunks(8).map(|eight| {
                eight.iter().rfold(0, |bits, it| bits << 1 | u8::from(is_update(it)))
            }));
        }
        batch.stage(slot, self.staged.as_bytes(), &self.rest);
        self.staged.clear(KEPT_BYTES);
        self.rest.clear();
        self.rest.shrink_to(KEPT_BYTES);
        if rows.get(PREPARED, &attempt.key()).is_some() {
            batch.delete(PREPARED, &attempt.key());
        }
    }

    /// Changes what a branch has logged, if anything. The branch itself may have done more since.
    pub fn amend(
        &mut self,
        batch: &mut Batch,
        (rows, version): (&Rows, ClusterVersion),
        attempt: AttemptId,
        change: impl FnOnce(&mut Prepared<Writes, Target>),
    ) {
        let value = self.index.get(&attempt).and_then(|slot| rows.slot(slot));
        let mut logged = match (value, rows.get(PREPARED, &attempt.key())) {
            (Some(value), _) => decode(value).1,
            (None, Some(row)) => postcard::from_bytes(row).expect(AS_WRITTEN),
            (None, None) => return,
        };
        change(&mut logged);
        let Prepared { decider, age, floor, writes, locks } = logged;
        let locks = locks.iter().map(|(target, mode, claims)| (target, *mode, &claims[..]));
        self.put(batch, (rows, version), attempt, (decider, age, floor), &writes, locks);
    }

    /// Changes only the floor. Unlike `amend` it decodes no locks, of which a bulk load has many.
    pub fn raise_floor(
        &self,
        batch: &mut Batch,
        rows: &Rows,
        attempt: AttemptId,
        floor: Timestamp,
    ) {
        let raised = |before: &[u8], prepared: &[u8]| {
            let ((decider, age, _), after): ((PartitionId, Age, Timestamp), _) =
                postcard::take_from_bytes(prepared).expect(AS_WRITTEN);
            [before, &encode(&(decider, age, floor)), after].concat()
        };
        if let Some(slot) = self.index.get(&attempt) {
            let (staged, rest) = split_staged(rows.slot(slot).expect("it has prepared"));
            let (before, prepared) =
                postcard::take_from_bytes::<(AttemptId, bool)>(rest).expect(AS_WRITTEN);
            batch.stage(slot, staged, &raised(&encode(&before), prepared));
        } else {
            let row = rows.get(PREPARED, &attempt.key()).expect("it has prepared");
            batch.put(PREPARED, &attempt.key(), &raised(&[], row));
        }
    }

    pub fn delete(&mut self, batch: &mut Batch, attempt: AttemptId) {
        match self.index.release(&attempt) {
            Some(slot) => batch.free_slot(slot),
            None => batch.delete(PREPARED, &attempt.key()),
        }
    }

    /// Deletes a branch and commits its whole rows: by naming its slot, unless a last agent has
    /// replaced them.
    pub fn commit(&mut self, batch: &mut Batch, rows: &Rows, attempt: AttemptId, writes: &Writes) {
        match self.index.release(&attempt) {
            Some(slot) => {
                let (staged, _) = split_staged(rows.slot(slot).expect("it has prepared"));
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
    use crate::participant::writes::Change;

    const VERSIONS: [ClusterVersion; 2] =
        [ClusterVersion::RELEASE_0_3, ClusterVersion::RELEASE_0_4];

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
    fn each_implied_lock_comes_back_in_its_own_mode() {
        let (attempt, mut rows) = (AttemptId::new(Incarnation(1), 2), Rows::default());
        let head = (PartitionId(3), Age { micros: 4, tie: 5 }, Timestamp(6));
        let mut writes = Writes::default();
        (0..20).for_each(|it| writes.set(key(it), Change::Put(Row::from_slice(&[it]))));
        let mode = |it: u8| if it % 3 == 1 { LockMode::Update } else { LockMode::Exclusive };
        let held = Vec::from_iter((0..20).map(|it| (Target::Key(key(it)), mode(it), Vec::new())));
        let locks = held.iter().rev().map(|(target, mode, _)| (target, *mode, &[][..]));
        append(&mut rows, |it, batch, rows| {
            it.put(batch, (rows, ClusterVersion::RELEASE_0_4), attempt, head, &writes, locks)
        });
        assert_eq!(StoredBranches::all(&rows).next().unwrap().1.locks, held);
    }

    #[test]
    fn a_branch_of_either_version_is_found_with_its_locks_and_commits() {
        let attempt = AttemptId::new(Incarnation(1), 2);
        let head = (PartitionId(3), Age { micros: 4, tie: 5 }, Timestamp(6));
        let mut writes = Writes::default();
        writes.set(key(1), Change::Put(Row::from_slice(&[7; 100])));
        writes.set(key(2), Change::Delete);
        let by_key = [Target::Key(key(1)), Target::Key(key(2))];
        let by_range = [Target::range(key(2), key(3)), Target::Key(key(1))];
        for targets in [by_key, by_range] {
            for [first, second] in [[0, 0], [0, 1], [1, 1]].map(|it| it.map(|it| VERSIONS[it])) {
                let mut rows = Rows::default();
                let locks = targets.iter().map(|it| (it, LockMode::Exclusive, &[][..]));
                append(&mut rows, |it, batch, rows| {
                    it.put(batch, (rows, first), attempt, head, &writes, locks)
                });
                append(&mut rows, |it, batch, rows| {
                    it.raise_floor(batch, rows, attempt, Timestamp(9))
                });
                append(&mut rows, |it, batch, rows| {
                    it.amend(batch, (rows, second), attempt, |it| it.writes.dropped.push(Space(21)))
                });

                let [(id, found)] = &Vec::from_iter(StoredBranches::all(&rows))[..] else {
                    panic!("it is logged once");
                };
                assert_eq!(
                    (*id, found.floor, &found.writes.dropped[..]),
                    (attempt, Timestamp(9), &[Space(21)][..])
                );
                assert!(found.locks.iter().map(|it| &it.0).eq(&targets));
                let size = append(&mut rows, |it, batch, rows| {
                    it.commit(batch, rows, attempt, &found.writes)
                });
                assert_eq!(size == 2, second == ClusterVersion::RELEASE_0_4);
                assert_eq!(rows.get(Space(20), &[1]), Some(&[7; 100][..]));
                assert_eq!(StoredBranches::all(&rows).count(), 0);
            }
        }
    }
}
