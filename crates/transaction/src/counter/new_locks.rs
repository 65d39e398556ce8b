//! Finds the rows that a branch has locked for writing since it last went over them.
//!
//! A loop may do that in each round. So a branch with many locks lists its new ones, or it would take
//! quadratic time. Any request lists its key, since it may strengthen a lock that is already held.

use std::collections::BTreeSet;

use shardline_store::Space;

use crate::ids::{AttemptId, Key};
use crate::locks::{LockMode, Target};
use crate::participant::primary::Primary;
use crate::{FIRST_ENGINE_SPACE, Mode};

const FEW_LOCKS: usize = 32;

/// Why a branch goes over its locks.
#[derive(Clone, Copy)]
pub(crate) enum Review {
    Upgrade,
    Turns,
}

/// A branch's part, by [`Review`]. None stands for all its locks.
#[derive(Default)]
pub(crate) struct NewLocks([Option<BTreeSet<Key>>; 2]);

impl NewLocks {
    pub fn note(&mut self, target: &Target, mode: Mode) {
        if let Target::Key(key) = target
            && !mode.is_read()
        {
            self.0.iter_mut().flatten().for_each(|keys| _ = keys.insert(key.clone()));
        }
    }
}

impl Primary {
    /// The rows that are due, each with the mode of its lock. It leaves out the engine's own.
    pub(super) fn rows_to_review(
        &self,
        attempt: AttemptId,
        review: Review,
        schema: Option<Space>,
    ) -> Vec<(Key, LockMode)> {
        let due = |key: &Key, mode: LockMode| {
            let is_row = key.space() >= FIRST_ENGINE_SPACE && Some(key.space()) != schema;
            (is_row && !mode.access().is_read()).then(|| (key.clone(), mode))
        };
        let rare = self.branches[&attempt].rare();
        match rare.and_then(|it| it.new_locks.0[review as usize].as_ref()) {
            Some(new) => {
                new.iter().filter_map(|key| due(key, self.locks.mode_of(attempt, key)?)).collect()
            }
            None => {
                let keys = self.locks.held_by(attempt).filter(|it| matches!(it.0, Target::Key(_)));
                keys.filter_map(|(target, mode)| due(target.start(), mode)).collect()
            }
        }
    }

    /// Once what the last one did may have been undone.
    pub fn reopen_review(&mut self, attempt: AttemptId, review: Review) {
        if let Some(rare) = self.branch(attempt).rare_mut() {
            rare.new_locks.0[review as usize] = None;
        }
    }

    /// Once it has dealt with all of those.
    pub(super) fn end_review(&mut self, attempt: AttemptId, review: Review) {
        let has_many = self.locks.targets_of(attempt).len() > FEW_LOCKS;
        let branch = self.branch(attempt);
        if has_many || branch.rare().is_some() {
            branch.make_rare().new_locks.0[review as usize] = has_many.then(BTreeSet::new);
        }
    }
}
