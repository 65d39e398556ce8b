//! Recognizes work that draws a number, and then searches a table that it inserts into.
//!
//! A ledger's trigger does so to find the entry before its own, and relies on the account's lock to
//! have kept out those who draw later. An escrow lock would not.

use crate::catalog::Oid;

/// It is built up in the order in which the work is done.
#[derive(Clone, Debug, Default)]
pub struct LedgerUse {
    draws: bool,
    inserted: Vec<Oid>,
    /// Each with whether that may come after a draw.
    searched: Vec<(Oid, bool)>,
}

impl LedgerUse {
    pub fn reads_after_draw(&self) -> bool {
        self.searched.iter().any(|(table, is_late)| *is_late && self.inserted.contains(table))
    }

    pub(super) fn add_draw(&mut self) {
        self.draws = true;
    }

    pub(super) fn add_insert(&mut self, table: Oid) {
        if !self.inserted.contains(&table) {
            self.inserted.push(table);
        }
    }

    pub(super) fn add_search(&mut self, table: Oid, is_late: bool) {
        let search = (table, is_late || self.draws);
        if !self.searched.contains(&search) {
            self.searched.push(search);
        }
    }

    pub(super) fn add_later(&mut self, later: &LedgerUse) {
        later.inserted.iter().for_each(|&table| self.add_insert(table));
        later.searched.iter().for_each(|&(table, is_late)| self.add_search(table, is_late));
        self.draws |= later.draws;
    }
}
