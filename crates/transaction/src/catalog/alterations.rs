//! What the changes of the schema have altered, as far as a primary has seen them itself.
//!
//! A [`Pointer`] is logged with every change, so it remembers few spaces, and answers for the rest that
//! they may have been altered. By that alone any role could restart every long transaction, just by
//! altering many tables of its own. So a primary remembers more, and the pointer has the last word
//! only on what came before its term.

use rustc_hash::FxHashMap;
use shardline_store::Space;

use super::{Definers, Pointer};
use crate::ids::AttemptId;
use crate::participant::primary::Primary;

const MOST_REMEMBERED: usize = 16 << 10;

pub(crate) struct Alterations {
    /// It knows all that was altered after this sequence number.
    complete_after: u64,
    /// That of the partition's latest split, which alters every space but redefines nothing.
    split_at: u64,
    latest: FxHashMap<Space, u64>,
}

impl Alterations {
    pub fn after(pointer: &Pointer) -> Alterations {
        let complete_after = pointer.version.sequence;
        Alterations { complete_after, split_at: 0, latest: FxHashMap::default() }
    }

    pub fn may_include(&self, spaces: &[Space], since: u64) -> bool {
        since < self.split_at || self.may_include_but_for_splits(spaces, since)
    }

    pub fn may_include_but_for_splits(&self, spaces: &[Space], since: u64) -> bool {
        let is_later = |space| self.latest.get(space).is_some_and(|&at| at > since);
        since < self.complete_after || spaces.iter().any(is_later)
    }

    fn note(&mut self, spaces: &[Space], at: u64) {
        self.latest.extend(spaces.iter().map(|&space| (space, at)));
        if self.latest.len() > MOST_REMEMBERED {
            let mut times = Vec::from_iter(self.latest.values().copied());
            let forgotten = *times.select_nth_unstable(self.latest.len() - MOST_REMEMBERED / 2).1;
            self.complete_after = forgotten;
            self.latest.retain(|_, at| *at > forgotten);
        }
    }
}

impl Primary {
    /// Takes up the pointer that has just been committed. Without `altered`, anything may have been.
    pub fn follow_pointer(&mut self, pointer: Pointer, altered: Option<&[Space]>) {
        self.mark_everything();
        let (old, new) = (self.catalog.version, pointer.version);
        match altered {
            None if new.sequence == old.sequence + 1 && new.splits > old.splits => {
                self.alterations.split_at = new.sequence;
            }
            Some(spaces) if spaces.len() <= MOST_REMEMBERED => {
                self.alterations.note(spaces, pointer.version.sequence)
            }
            Some(_) | None => self.alterations = Alterations::after(&pointer),
        }
        self.catalog = pointer;
    }

    /// For a branch that has only to commit, and is not to if one of these has been redefined.
    pub fn rely_on(&mut self, attempt: AttemptId, definers: Definers, mut since: u64) {
        if !self.alterations.may_include_but_for_splits(&definers, since) {
            since = since.max(self.catalog.version.sequence);
        }
        let branch = self.branch(attempt);
        (branch.plan.definers, branch.plan.sequence) = (definers, since);
    }

    pub fn has_altered(&self, space: Space, since: u64) -> bool {
        self.catalog.has_altered(space, since) && self.alterations.may_include(&[space], since)
    }

    pub fn has_redefined(&self, definers: &[Space], since: u64) -> bool {
        self.catalog.has_redefined(definers, since) && self.alterations.may_include(definers, since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_forgotten_may_have_been_altered() {
        let mut alterations = Alterations::after(&Pointer::default());
        let count = 3 * MOST_REMEMBERED as u32;
        (1..=count).for_each(|at| alterations.note(&[Space(at)], at.into()));
        assert!((1..=count).all(|at| alterations.may_include(&[Space(at)], u64::from(at) - 1)));
        assert!(!alterations.may_include(&[Space(0)], u64::from(count) - 1000));
        assert!(alterations.latest.len() <= MOST_REMEMBERED);
    }
}
