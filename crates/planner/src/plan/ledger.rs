//! Recognizes work that draws a number, and then searches a table that it writes.
//!
//! A ledger's trigger does so to find the entry before its own, and relies on the account's lock to
//! have kept out those who draw later. An escrow lock would not. What is not foreseen here is
//! caught as it runs, at the price of a retry.

use shardline_store::{LedgerStep, PlannedLookups};

use crate::catalog::Oid;

/// It is built up in the order in which the work is done.
#[derive(Clone, Debug, Default)]
pub struct LedgerUse {
    /// Whether it may take an escrow lock.
    pub adds: bool,
    draws: bool,
    /// The tables that it may store a number in.
    pub written: Vec<Oid>,
    /// Each with whether that may come after a draw.
    searched: Vec<(Oid, bool)>,
    pub lookups: PlannedLookups,
    /// Those of the `AFTER` triggers of the statement that is being added, which come at its end.
    pub(super) queued_lookups: PlannedLookups,
    /// The functions that it calls but could not look into, as when they call it in turn.
    pub unseen_calls: Vec<Oid>,
}

impl LedgerUse {
    pub fn reads_after_draw(&self) -> bool {
        self.searched.iter().any(|(table, is_late)| *is_late && self.written.contains(table))
    }

    pub fn searched(&self) -> impl Iterator<Item = Oid> {
        self.searched.iter().map(|&(table, _)| table)
    }

    pub(super) fn add_unseen_call(&mut self, routine: Oid) {
        if !self.unseen_calls.contains(&routine) {
            self.unseen_calls.push(routine);
        }
    }

    pub(super) fn add_draw(&mut self) {
        self.draws = true;
        self.lookups.add_step(LedgerStep::Draw);
    }

    pub(super) fn add_write(&mut self, table: Oid) {
        self.lookups.add_step(LedgerStep::Store);
        if !self.written.contains(&table) {
            self.written.push(table);
        }
    }

    pub(super) fn add_search(&mut self, table: Oid, is_late: bool) {
        let search = (table, is_late || self.draws);
        if !self.searched.contains(&search) {
            self.searched.push(search);
        }
    }

    pub(super) fn add_later(&mut self, later: &LedgerUse) {
        later.written.iter().for_each(|&table| self.add_write(table));
        later.searched.iter().for_each(|&(table, is_late)| self.add_search(table, is_late));
        self.lookups.add_later(&later.lookups);
        later.unseen_calls.iter().for_each(|&it| self.add_unseen_call(it));
        self.draws |= later.draws;
        self.adds |= later.adds;
    }
}
