//! The faster ways to apply a [`RowPlan`] to one row, which never wait.
//!
//! The planner chooses one only if all the effects that are due fit it. An insert that meets anything
//! unusual here writes nothing, and is left to `apply`, which has the waits and the errors.

use shardline_store::Space;
use shardline_transaction::{Claim, Keys, PartitionId, RowHandle};
use smallvec::SmallVec;

use super::emit::{Target, emit};
use crate::cache::{Columns, Relation};
use crate::execute::remote::access::Place;
use crate::execute::remote::edits::{Edit, Edits};
use crate::execute::{Flow, Frame, Run};
use crate::plan::{ChangeKind, Credit, RowEffect, RowPlan};
use crate::size_limit::Growth;

/// A new row that has passed its checks.
pub(crate) struct Insertion<'a, Row> {
    pub relation: &'a Relation,
    /// See [`RowPlan::edits_of_insert`].
    pub effects: &'a [RowEffect],
    pub row: &'a Row,
    pub home: PartitionId,
    /// Decides whether the edits of other partitions may be deferred.
    pub credit: &'a Credit,
}

/// An edit that is ready to be made. One in this partition has its lock.
struct Staged {
    edit: Edit,
    /// It keeps its hash only if a share of a counter could make the edit.
    target: Target,
    lock: Option<RowHandle>,
}

impl Run {
    /// Makes this partition's edits and defers the others, or else returns false with nothing written.
    /// `is_held` tells a parent that is known to be present and locked.
    #[inline(always)]
    pub(crate) fn try_to_insert(
        &self,
        Insertion { relation, effects, row, home, credit }: Insertion<impl Columns>,
        is_held: impl Fn(Space, &[u8]) -> bool,
        bytes: &mut Vec<u8>,
    ) -> Flow<bool> {
        let is_usual = {
            let settings = &self.session.assigned().current;
            !settings.is_replica && !settings.is_sweep
        };
        if !is_usual {
            return Ok(false);
        }
        let (home, here) = (Place::Partition(home), self.here.map(Place::Partition));
        let mut staged = SmallVec::<[Staged; 8]>::new();
        let (mut is_published, mut is_scattered) = (false, false);
        bytes.clear();
        for effect in effects {
            let edit = match effect {
                RowEffect::Row | RowEffect::Entry { .. } => Edit::Insert,
                RowEffect::Parent { .. } => Edit::Require,
                RowEffect::Publish => {
                    is_published = true;
                    continue;
                }
                RowEffect::StaleRows
                | RowEffect::Vacate
                | RowEffect::Alone { .. }
                | RowEffect::Terms { .. }
                | RowEffect::Delivery
                | RowEffect::Children(_)
                | RowEffect::Exclusion { .. } => return Ok(false),
            };
            let Some(mut target) = emit(&self.map, (relation, effect), row, Some(home), bytes)
            else {
                continue;
            };
            if let (&RowEffect::Entry { index, .. }, Some(_)) = (effect, target.hash)
                && !relation.table.indexes[index].mirrors_rows()
            {
                target.hash = None;
            }
            if edit == Edit::Insert || !is_held(target.space, &bytes[target.key.clone()]) {
                is_scattered |= Some(target.place) != here && target.place != Place::Catalog;
                staged.push(Staged { edit, target, lock: None });
            }
        }
        let is_allowed = match is_scattered {
            true => Edits::can_hold(staged.len(), bytes.len()) && self.may_defer(credit),
            false => self.check_size(bytes.len()).is_ok(),
        };
        if !is_allowed
            || !self.try_to_lock(&mut staged, bytes)?
            || self.max_size().is_some() && !self.has_room_for(&staged)
        {
            return Ok(false);
        }
        // The first edit is the row's own.
        let Target { key, value, .. } = &staged[0].target;
        let event = match is_published {
            true => {
                Some(self.put_event(relation, &bytes[key.clone()], None, &bytes[value.clone()])?)
            }
            false => None,
        };
        for Staged { edit, target, lock } in &staged {
            if let Some(lock) = lock {
                let (key, value) = (&bytes[target.key.clone()], &bytes[target.value.clone()]);
                edit.make(&self.txn, lock, (target.space, key), value);
            }
        }
        if let Some(event) = event.as_ref().filter(|_| Some(home) == here) {
            self.txn.publish(event);
        }
        if is_scattered {
            self.defer_edits(&staged, bytes, event.as_deref());
            credit.record(true);
        }
        Ok(true)
    }

    #[inline(never)]
    fn has_room_for(&self, staged: &[Staged]) -> bool {
        let inserts = staged.iter().filter(|it| it.edit == Edit::Insert);
        let bytes = inserts.map(|it| it.target.key.len() + it.target.value.len()).sum();
        self.grow_database(bytes, Growth::NewData).is_ok()
    }

    /// Says whether all the edits that need no other partition have their locks, and will succeed.
    fn try_to_lock(&self, staged: &mut [Staged], bytes: &[u8]) -> Flow<bool> {
        for Staged { edit, target: Target { place, space, key, .. }, lock } in staged {
            let (space, key) = (*space, &bytes[key.clone()]);
            let succeeds = match *place {
                Place::Catalog => {
                    !self.has_snapshot()
                        && self.txn.try_lock_reference_row(space, key)?
                        && self.txn.catalog().rows.get(space, key).is_some()
                }
                Place::Partition(partition) if Some(partition) == self.here => {
                    let mode = self.lock_mode(space, key, None, edit.mode());
                    *lock = self.txn.try_lock_row_for(space, key, (mode, *edit == Edit::Insert))?;
                    lock.as_ref().map_or(Ok(false), |lock| edit.can_be_made(&self.txn, lock))?
                }
                Place::Partition(_) => true,
            };
            if !succeeds {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Sends each other partition its edits as one job. The `event` goes with the row.
    fn defer_edits(&self, staged: &[Staged], bytes: &[u8], event: Option<&[u8]>) {
        let mut jobs = SmallVec::<[(PartitionId, Edits, Option<u64>); 4]>::new();
        for Staged { edit, target, lock } in staged {
            let (Place::Partition(partition), None) = (target.place, lock) else { continue };
            let at = jobs.iter().position(|it| it.0 == partition).unwrap_or_else(|| {
                jobs.push((partition, Edits::new(&self.txn), target.hash));
                jobs.len() - 1
            });
            let (key, value) = (&bytes[target.key.clone()], &bytes[target.value.clone()]);
            jobs[at].1.push(*edit, target.space, key, value);
            jobs[at].2.take_if(|hash| Some(*hash) != target.hash);
        }
        if let Some(event) = event.filter(|_| staged[0].lock.is_none()) {
            jobs[0].1.push(Edit::Publish, staged[0].target.space, &[], event);
        }
        for (partition, edits, hash) in jobs {
            self.defer_encoded(partition, hash.map_or(Keys::Any, Keys::Check), edits.into_job());
        }
    }

    /// Updates a row that is locked, in place. Unless it `is_checked`, all its checks are run in order.
    #[inline]
    pub(crate) fn replace_row(
        &self,
        frame: &Frame,
        (plan, kind): (&RowPlan, ChangeKind),
        (old, lock): (&[u8], &RowHandle),
        (key, new): (&[u8], &[u8]),
        is_checked: bool,
    ) -> Flow<()> {
        self.check_size(key.len() + new.len())?;
        if !is_checked {
            self.check_row(frame, plan, kind, &plan.relation.decode_whole(key, new))?;
        }
        self.check_growth(old, new)?;
        self.apply_in_place(plan, (key, lock), InPlace::Replace { old, new }).map(drop)
    }

    /// Adds to a row's counters under an escrow lock. False if the claims are refused.
    #[inline]
    pub(super) fn add_to_row(
        &self,
        plan: &RowPlan,
        row: (&[u8], &RowHandle),
        claims: &[Claim],
    ) -> Flow<bool> {
        self.apply_in_place(plan, row, InPlace::Add(claims))
    }

    #[inline(always)]
    fn apply_in_place(
        &self,
        plan: &RowPlan,
        (key, lock): (&[u8], &RowHandle),
        change: InPlace,
    ) -> Flow<bool> {
        for effect in &*plan.effects_in_place {
            match (effect, change) {
                (RowEffect::Row, InPlace::Replace { new, .. }) => self.txn.put_row(lock, new),
                (RowEffect::Row, InPlace::Add(claims)) => {
                    if !self.txn.claim_row(lock, claims) {
                        return Ok(false);
                    }
                }
                (RowEffect::Publish, InPlace::Replace { old, new }) => {
                    self.txn.publish(&self.put_event(&plan.relation, key, Some(old), new)?)
                }
                (RowEffect::Publish, InPlace::Add(claims)) => {
                    self.publish_addition(&plan.relation, key, claims)?
                }
                (
                    RowEffect::StaleRows
                    | RowEffect::Vacate
                    | RowEffect::Entry { .. }
                    | RowEffect::Alone { .. }
                    | RowEffect::Terms { .. }
                    | RowEffect::Parent { .. }
                    | RowEffect::Delivery
                    | RowEffect::Children(_)
                    | RowEffect::Exclusion { .. },
                    _,
                ) => unreachable!("it needs more than the row"),
            }
        }
        Ok(true)
    }
}

#[derive(Clone, Copy)]
enum InPlace<'a> {
    Replace { old: &'a [u8], new: &'a [u8] },
    Add(&'a [Claim]),
}
