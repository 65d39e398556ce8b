//! Escrow: many transactions add to one counter at once, and each one's bounds still hold exactly.
//!
//! Nobody knows yet which pending claims will commit, or in what order. But the counter can only
//! end up between its value plus all the negative deltas and its value plus all the positive ones.
//! A claim is admitted if, at both extremes, its own bounds hold and so do those of every other.
//! Commits and aborts only narrow the extremes, so what was admitted stays true.
//!
//! All that matters of a counter's claims fits in an `Envelope`. A busy counter keeps one, which
//! takes in each new claim and lets none go. It is therefore too wide, and whatever it admits is
//! safe. Only when it refuses are the pending claims gone through, to draw it afresh.

use super::{Held, LockTable, Queue};
use crate::Claim;
use crate::ids::{AttemptId, Key};

/// Some claims on one column, among them all that are pending.
pub(super) struct Envelope {
    column: u16,
    /// The sum of the negative deltas, and that of the positive. None if either overflows.
    reach: Option<(i128, i128)>,
    /// What the two extremes must stay between.
    floor: i128,
    ceiling: i128,
}

impl LockTable {
    /// Admits all the claims or none, on a key that the owner has locked. `value_of` gives a
    /// counter's committed value.
    pub fn claim(
        &mut self,
        attempt: AttemptId,
        key: &Key,
        claims: &[Claim],
        value_of: impl Fn(u16) -> Option<i128>,
    ) -> bool {
        let Some(queue) = self.keys.get_mut(key) else { return false };
        let Some(before) = queue.add_claims(attempt, claims) else { return false };
        let admitted = claims.iter().all(|&Claim { column, .. }| {
            value_of(column).is_some_and(|value| queue.claims_hold(column, value))
        });
        if !admitted {
            queue.holders.get_mut(attempt).expect("just seen").claims.truncate(before);
        }
        admitted
    }

    /// For an owner whose job is to be run again, and has written nothing so far.
    pub fn forget_claims(&mut self, attempt: AttemptId) {
        for held in self.owners.get(&attempt).into_iter().flat_map(|it| &it.held) {
            if let Held::Key(spot) = *held
                && let Some(holder) = self.keys[spot].queue.holders.get_mut(attempt)
            {
                holder.claims.clear();
            }
        }
    }

    /// Whether another has held an escrow lock on the key together with this owner.
    pub fn has_overlapped(&self, attempt: AttemptId, key: &Key) -> bool {
        let holder = self.keys.get(key).and_then(|queue| queue.holders.get(attempt));
        holder.is_some_and(|holder| holder.has_overlapped)
    }

    pub fn set_overlapped(&mut self, attempt: AttemptId, key: &Key, has_overlapped: bool) {
        let queue = self.keys.get_mut(key);
        if let Some(holder) = queue.and_then(|queue| queue.holders.get_mut(attempt)) {
            holder.has_overlapped = has_overlapped;
        }
    }
}

impl Queue {
    /// Returns how many the owner had before, or None if it does not hold the key.
    pub(super) fn add_claims(&mut self, attempt: AttemptId, claims: &[Claim]) -> Option<usize> {
        let own = &mut self.holders.get_mut(attempt)?.claims;
        match own.capacity() {
            0 => *own = claims.to_vec(),
            _ => own.extend_from_slice(claims),
        }
        self.envelopes.iter_mut().for_each(|envelope| envelope.widen(claims));
        Some(own.len() - claims.len())
    }

    fn claims_hold(&mut self, column: u16, value: i128) -> bool {
        if self.envelopes.iter().any(|kept| kept.column == column && kept.holds(value)) {
            return true;
        }
        let mut exact =
            Envelope { column, reach: Some((0, 0)), floor: i128::MIN, ceiling: i128::MAX };
        for holder in self.holders.iter() {
            exact.widen(&holder.claims);
        }
        let holds = exact.holds(value);
        self.envelopes.retain(|kept| kept.column != column);
        self.envelopes.extend(Some(exact).filter(|_| self.holders.count() > 1));
        holds
    }
}

impl Envelope {
    fn widen(&mut self, claims: &[Claim]) {
        for claim in claims.iter().filter(|claim| claim.column == self.column) {
            let (fall, rise) = (claim.delta.min(0), claim.delta.max(0));
            self.reach = (self.reach)
                .and_then(|(low, high)| Some((low.checked_add(fall)?, high.checked_add(rise)?)));
            // An extreme has a claim's own delta in it only if the sign suits, so allow for that.
            self.floor = self.floor.max(claim.min.saturating_sub(rise));
            self.ceiling = self.ceiling.min(claim.max.saturating_sub(fall));
        }
    }

    /// Whether every claim's bounds hold, in whichever order they commit or abort.
    fn holds(&self, value: i128) -> bool {
        self.reach.is_some_and(|(low, high)| {
            value.checked_add(low).is_some_and(|lowest| self.floor <= lowest)
                && value.checked_add(high).is_some_and(|highest| highest <= self.ceiling)
        })
    }
}
