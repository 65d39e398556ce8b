//! What a branch keeps if its attempt changes the catalog, or locks parts of the schema.

use std::ops::Range;

use shardline_store::Space;

use super::locks::SchemaPriority;
use crate::participant::branch::Branch;

#[derive(Default)]
pub(crate) struct ChangeState {
    /// The spaces that the change alters, unless that may be any.
    pub(super) alters: Option<Vec<Space>>,
    /// Its slices are saved, and only the catalog's part of the commit is still to come; see `bulk`.
    awaits_catalog: bool,
    /// Which of its locks, in their order, are only for that part.
    pub(super) exclusion: Range<usize>,
    priority: SchemaPriority,
    /// It has locked something with [`SchemaPriority::Least`].
    is_demoted: bool,
}

impl ChangeState {
    pub fn is_unused(&self) -> bool {
        self.alters.is_none() && !self.awaits_catalog && self.exclusion.is_empty()
    }

    pub fn await_catalog(&mut self) {
        self.awaits_catalog = true;
    }

    pub fn take_alters(&mut self) -> Option<Vec<Space>> {
        self.alters.take()
    }

    pub fn set_exclusion(&mut self, places: Range<usize>) {
        self.exclusion = places;
    }

    /// The branch keeps only its first so many locks.
    pub fn cut_exclusion(&mut self, count: usize) {
        self.exclusion = self.exclusion.start.min(count)..self.exclusion.end.min(count);
    }

    pub fn take_exclusion(&mut self) -> Range<usize> {
        std::mem::take(&mut self.exclusion)
    }

    pub(super) fn note_request(&mut self, priority: SchemaPriority, locks_any: bool) {
        self.is_demoted |= priority == SchemaPriority::Least && locks_any;
        self.priority =
            if self.is_demoted { SchemaPriority::Least } else { self.priority.max(priority) };
    }
}

impl Branch {
    pub fn alters(&self) -> Option<&[Space]> {
        self.rare()?.change.alters.as_deref()
    }

    pub fn awaits_catalog(&self) -> bool {
        self.rare().is_some_and(|it| it.change.awaits_catalog)
    }

    pub(super) fn schema_priority(&self) -> SchemaPriority {
        self.rare().map(|it| it.change.priority).unwrap_or_default()
    }
}
