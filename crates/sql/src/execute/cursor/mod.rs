//! Cursors and portals, whose rows are fetched after the job that opened them has ended.

mod ahead;
pub(super) mod open_cursors;
pub(super) mod pages;
pub(super) mod presumed;
pub(super) mod recheck;
pub(super) mod suspend;
mod unchecked;

use std::cell::{Cell, OnceCell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};

use self::open_cursors::CursorTables;
use self::presumed::Opening;
use self::recheck::Recheck;
#[cfg(doc)]
use super::Run;
use crate::catalog::Oid;
use crate::{Cursor, Cursors};

/// A job's cursors. It takes one word until the job uses one.
#[derive(Default)]
pub struct CursorState(OnceCell<Box<State>>);

#[derive(Default)]
struct State {
    /// Those that its functions have opened.
    open: RefCell<Cursors>,
    /// See [`Run::watch_loop`].
    loops: RefCell<Vec<Weak<RefCell<CursorTables>>>>,
    /// Whether it is working out rows that nobody has asked for yet. See [`Run::draw_ahead`].
    is_ahead: Cell<bool>,
    /// What volatile functions have read meanwhile.
    tables_read_ahead: RefCell<BTreeSet<Oid>>,
    /// Whether no row can have changed since the query at hand read it.
    has_fresh_rows: Cell<bool>,
    /// Present while a function opens a cursor. See [`Run::watch_opening`].
    opening: RefCell<Option<Opening>>,
    /// That of the query whose rows are being worked out.
    recheck: RefCell<Option<Rc<Recheck>>>,
}

impl CursorState {
    fn state(&self) -> &State {
        self.0.get_or_init(Box::default)
    }

    #[inline]
    pub(super) fn are_in_use(&self) -> bool {
        self.0.get().is_some()
    }

    pub fn open(&self) -> RefMut<'_, Cursors> {
        self.state().open.borrow_mut()
    }

    pub(super) fn savepoint(&self) -> usize {
        self.0.get().map_or(0, |it| it.open.borrow().savepoint())
    }

    pub(super) fn roll_back_to(&self, savepoint: usize) {
        if let Some(state) = self.0.get() {
            state.open.borrow_mut().roll_back_to(savepoint);
        }
    }

    pub(super) fn take_all(&self) -> Vec<Cursor> {
        self.0.get().map_or_else(Vec::new, |it| it.open.borrow_mut().take_all())
    }

    #[inline]
    pub(super) fn is_ahead(&self) -> bool {
        self.0.get().is_some_and(|it| it.is_ahead.get())
    }

    #[inline]
    fn opening(&self) -> Option<RefMut<'_, Opening>> {
        RefMut::filter_map(self.0.get()?.opening.borrow_mut(), Option::as_mut).ok()
    }

    pub(super) fn recheck(&self) -> Option<Rc<Recheck>> {
        self.0.get()?.recheck.borrow().clone()
    }

    pub(super) fn swap_recheck(&self, recheck: Option<Rc<Recheck>>) -> Option<Rc<Recheck>> {
        let state = if recheck.is_some() { self.state() } else { self.0.get()? };
        state.recheck.replace(recheck)
    }
}
