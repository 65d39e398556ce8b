//! Escrow: many transactions add to one counter at once, and each one's bounds still hold exactly.
//!
//! Nobody knows yet which pending claims will commit, or in what order. But the counter can only
//! end up between its value plus all the negative deltas and its value plus all the positive ones.
//! A claim is admitted if, at both extremes, its own bounds hold and so do those of every other.
//! Commits and aborts only narrow the extremes, so what was admitted stays true.

use super::LockTable;
use crate::Claim;
use crate::ids::{AttemptId, Key};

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
        let queue = self.keys.get_mut(key).filter(|queue| queue.mode_of(attempt).is_some());
        let Some(pending) = queue.map(|queue| &mut queue.claims) else { return false };
        let before = pending.len();
        pending.extend(claims.iter().map(|&claim| (attempt, claim)));
        let admitted = claims.iter().all(|new| {
            let on_column =
                pending.iter().map(|(_, claim)| claim).filter(|c| c.column == new.column);
            value_of(new.column).and_then(|value| hold_in_any_order(value, on_column)) == Some(true)
        });
        if !admitted {
            pending.truncate(before);
        }
        admitted
    }

    pub fn claims_of(&self, attempt: AttemptId, key: &Key) -> impl Iterator<Item = Claim> {
        let pending = self.keys.get(key).into_iter().flat_map(|queue| &queue.claims);
        pending.filter(move |(owner, _)| *owner == attempt).map(|&(_, claim)| claim)
    }

    /// Puts back claims that an earlier primary admitted.
    pub fn restore_claims(&mut self, attempt: AttemptId, key: &Key, claims: &[Claim]) {
        if let Some(queue) = self.keys.get_mut(key) {
            queue.claims.extend(claims.iter().map(|&claim| (attempt, claim)));
        }
    }
}

/// None if the sums overflow.
fn hold_in_any_order<'a>(
    value: i128,
    mut claims: impl Iterator<Item = &'a Claim> + Clone,
) -> Option<bool> {
    let (lowest, highest) = claims.clone().try_fold((value, value), |(low, high), claim| {
        Some((low.checked_add(claim.delta.min(0))?, high.checked_add(claim.delta.max(0))?))
    })?;
    // Each extreme has a claim's own delta in it only if the sign suits, so add it where it lacks.
    Some(claims.all(|claim| {
        claim.min <= lowest + claim.delta.max(0) && highest + claim.delta.min(0) <= claim.max
    }))
}
