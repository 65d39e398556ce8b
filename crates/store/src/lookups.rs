//! Recognizes a ledger that keeps its latest position in a row of its own, and so cannot share an
//! escrow lock.
//!
//! It adds to an account, draws an id, looks up the position by key and stores an entry, in that order.
//! After the draw it also changes the position's table. The planner works this out for a statement, and
//! a transaction joins up its statements.

use crate::{ClockOrder, ClockStep};

/// How far work has come towards the point from which its lookups matter.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
enum Stage {
    #[default]
    Start,
    Added,
    Drawn,
}

/// Tables are given by the engine's ids.
#[derive(Clone, Copy, Debug)]
pub enum LedgerStep {
    Add,
    Draw,
    LookUp(u32),
    /// An update or a delete.
    Change(u32),
    /// A write that may keep a value which has been looked up.
    Store,
    /// `EXECUTE`, which may be the addition or the draw. Its own steps are joined on as it runs, and so
    /// after all those of its function.
    Dynamic,
}

/// What has been done by key since a draw that followed an addition.
#[derive(Clone, Debug, Default)]
pub struct Lookups {
    stage: Stage,
    tables: Vec<TableUse>,
    stores: bool,
    /// Whether a lookup may be joined on after a store that it really precedes.
    is_unordered: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct TableUse {
    table: u32,
    is_read: bool,
    is_read_before_store: bool,
    is_changed: bool,
}

/// The [`Lookups`] of some work, and its readings of the clock, which are joined up along with them.
#[derive(Clone, Debug)]
pub struct PlannedLookups {
    /// For each stage at which it may begin.
    by_stage: [Lookups; 3],
    pub clock: ClockOrder,
}

impl Default for PlannedLookups {
    fn default() -> PlannedLookups {
        let stages = [Stage::Start, Stage::Added, Stage::Drawn];
        let by_stage = stages.map(|stage| Lookups { stage, ..Lookups::default() });
        PlannedLookups { by_stage, clock: ClockOrder::default() }
    }
}

impl PlannedLookups {
    pub fn add_step(&mut self, step: LedgerStep) {
        self.by_stage.iter_mut().for_each(|it| it.add_step(step));
        if matches!(step, LedgerStep::Dynamic) {
            self.clock.add_step(ClockStep::Dynamic);
        }
    }

    pub fn add_later(&mut self, later: &PlannedLookups) {
        self.by_stage.iter_mut().for_each(|it| it.add_later(later));
        self.clock.add_later(&later.clock);
    }

    /// Whether doing it twice could count for more than doing it once.
    pub fn counts_again(&self) -> bool {
        let [start, added, drawn] = &self.by_stage;
        start.stage != Stage::Start
            || added.stage != Stage::Added
            || drawn.stores
            || self.clock.locks
    }

    /// After a loop's first round. Each of a ledger's four steps may come in a round of its own.
    pub fn add_repeats(&mut self, body: &PlannedLookups) {
        (1..4).for_each(|_| self.add_later(body));
    }
}

impl Lookups {
    #[inline]
    pub fn are_of_ledger(&self) -> bool {
        let mut changed = self.tables.iter().filter(|it| it.is_changed);
        changed.any(|it| it.is_read_before_store || it.is_read && self.is_unordered)
    }

    #[inline]
    pub fn add_later(&mut self, later: &PlannedLookups) {
        let later = &later.by_stage[self.stage as usize];
        if later.stores {
            self.note_store();
        }
        self.stage = later.stage;
        self.is_unordered |= later.is_unordered;
        for theirs in &later.tables {
            let own = self.use_of(theirs.table);
            own.is_read |= theirs.is_read;
            own.is_read_before_store |= theirs.is_read_before_store;
            own.is_changed |= theirs.is_changed;
        }
    }

    fn add_step(&mut self, step: LedgerStep) {
        match (self.stage, step) {
            (Stage::Start, LedgerStep::Add | LedgerStep::Dynamic) => self.stage = Stage::Added,
            (Stage::Added, LedgerStep::Draw | LedgerStep::Dynamic) => self.stage = Stage::Drawn,
            (Stage::Drawn, LedgerStep::LookUp(table)) => self.use_of(table).is_read = true,
            (Stage::Drawn, LedgerStep::Change(table)) => self.use_of(table).is_changed = true,
            (Stage::Drawn, LedgerStep::Store) => self.note_store(),
            (Stage::Drawn, LedgerStep::Dynamic) => self.is_unordered = true,
            _ => {}
        }
    }

    fn note_store(&mut self) {
        self.stores = true;
        self.tables.iter_mut().for_each(|it| it.is_read_before_store = it.is_read);
    }

    fn use_of(&mut self, table: u32) -> &mut TableUse {
        let at = self.tables.binary_search_by_key(&table, |it| it.table).unwrap_or_else(|at| {
            self.tables.insert(at, TableUse { table, ..TableUse::default() });
            at
        });
        &mut self.tables[at]
    }
}
