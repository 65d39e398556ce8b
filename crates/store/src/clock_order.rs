//! Where work reads the clock, among the locks that it takes.
//!
//! In PostgreSQL, times that are read under one row's lock follow the order of its holders. That is so
//! here only if the lock is really held by then, and is not an escrow lock, which others share.

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ClockStep {
    /// An escrow update.
    Add,
    Insert,
    /// Any other update, a delete or a locking clause.
    Lock,
    /// A read that is not by a unique key.
    Search,
    Read,
    /// `SKIP LOCKED` or `NOWAIT`.
    Peek,
    /// Work whose own steps are joined on as it runs, and so too late.
    Dynamic,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct ClockOrder {
    pub adds: bool,
    /// Whether it does anything else that may have to wait for another writer.
    pub locks: bool,
    pub reads: bool,
    pub reads_after_lock: bool,
    pub peeks: bool,
    pub peeks_after_lock: bool,
    pub peeks_after_add: bool,
    /// Whether it does anything that puts it before or after another holder of an escrow lock.
    pub takes_turn: bool,
    reads_after_add: bool,
    takes_turn_after_read: bool,
    takes_turn_after_both: bool,
    is_unordered: bool,
}

impl ClockOrder {
    /// Whether it adds, reads the clock, and then takes a turn that could belie its time.
    pub fn must_add_alone(&self) -> bool {
        self.takes_turn_after_both
            || self.is_unordered && self.adds && self.reads && self.takes_turn
    }

    pub fn add_step(&mut self, step: ClockStep) {
        use ClockStep::*;
        self.add_later(&ClockOrder {
            adds: step == Add,
            locks: matches!(step, Insert | Lock | Dynamic),
            reads: step == Read,
            peeks: step == Peek,
            takes_turn: matches!(step, Lock | Search),
            is_unordered: step == Dynamic,
            ..ClockOrder::default()
        });
    }

    #[inline]
    pub fn add_later(&mut self, later: &ClockOrder) {
        self.takes_turn_after_both |= later.takes_turn_after_both
            | self.adds & later.takes_turn_after_read
            | self.reads_after_add & later.takes_turn;
        self.takes_turn_after_read |= later.takes_turn_after_read | self.reads & later.takes_turn;
        self.reads_after_add |= later.reads_after_add | self.adds & later.reads;
        self.reads_after_lock |= later.reads_after_lock | self.locks & later.reads;
        self.peeks_after_lock |= later.peeks_after_lock | self.locks & later.peeks;
        self.peeks_after_add |= later.peeks_after_add | self.adds & later.peeks;
        self.peeks |= later.peeks;
        self.adds |= later.adds;
        self.locks |= later.locks;
        self.reads |= later.reads;
        self.takes_turn |= later.takes_turn;
        self.is_unordered |= later.is_unordered;
    }
}
