//! What a transaction's `setval`s have done, for those that a rollback must not undo.
//!
//! Each replaces a sequence's counter, and a rollback brings the old one back. That can be moved forward
//! but not back. So a `setval` that went back is made again, while the transaction still has its locks
//! and nobody else can have drawn from the old counter.

use std::collections::{BTreeMap, BTreeSet};

use crate::catalog::{Oid, Schema, Sequence};

#[derive(Default)]
pub struct Setvals {
    /// By the counter that each has replaced: the sequence as it left it, and whether it went back.
    successors: BTreeMap<u64, (Sequence, bool)>,
    set_back: BTreeSet<Oid>,
}

impl Setvals {
    pub fn any_went_back(&self) -> bool {
        !self.set_back.is_empty()
    }

    pub(crate) fn note(&mut self, old: &Sequence, new: &Sequence, goes_back: bool) {
        self.successors.insert(old.counter, (new.clone(), goes_back));
        self.set_back.extend(goes_back.then_some(new.id));
    }

    /// The sequences whose setting back has been undone in `schema`, as they should be.
    pub(crate) fn undone_in(&self, schema: &Schema) -> Vec<Sequence> {
        let latest = |current: &Sequence| {
            let (mut last, mut went_back) = (current, false);
            while let Some((next, goes_back)) = self.successors.get(&last.counter) {
                (last, went_back) = (next, went_back || *goes_back);
            }
            let Sequence { counter, first, is_called, .. } = *last;
            went_back.then(|| Sequence { counter, first, is_called, ..current.clone() })
        };
        self.set_back.iter().filter_map(|id| latest(schema.sequences.get(id)?)).collect()
    }
}
