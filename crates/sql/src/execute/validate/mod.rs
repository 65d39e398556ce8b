//! What a transaction relies on in the schema, and the checks that it still holds.

mod catalog_reads;
mod current;
mod names;
pub(super) mod objects;
mod rights;
mod schema;
mod settled;
mod snapshot_guards;
pub(super) mod uses;

use std::cell::{Cell, OnceCell, Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

pub(super) use settled::Basis;
use shardline_value::SqlError;

#[cfg(doc)]
use super::Run;
use crate::cache::Database;
use crate::catalog::Oid;

/// The schema as a job sees it, whose rights the job has, and what it has relied on.
pub struct SchemaView {
    /// The role whose rights it has, while that is not the session's.
    acting: Cell<Option<Oid>>,
    /// See [`Run::restrict_to`].
    is_restricted: Cell<bool>,
    /// See [`Run::check_borrowing`].
    has_used_view: Cell<bool>,
    database: RefCell<Rc<Database>>,
    /// A later schema, whose rights hold. See [`Run::follow_rights`].
    latest: RefCell<Option<Rc<Database>>>,
    schema_changes: Cell<u32>,
    /// The last of those changes to alter each table. `None` stands for any type or routine.
    altered_at: RefCell<BTreeMap<Option<Oid>, u32>>,
    /// What [`Run::rely_on`] has told the transaction of, in order.
    relied_on: RefCell<smallvec::SmallVec<[u32; 16]>>,
    /// More of them: those of the first code that it has run, which most jobs never add to.
    first_definers: OnceCell<Rc<[u32]>>,
    /// See `Run::account_for`.
    accounted_error: RefCell<Option<SqlError>>,
}

impl SchemaView {
    #[inline(always)]
    pub(super) fn new(database: Rc<Database>, acting: Option<Oid>) -> SchemaView {
        SchemaView {
            acting: Cell::new(acting),
            is_restricted: Cell::default(),
            has_used_view: Cell::default(),
            database: RefCell::new(database),
            latest: RefCell::default(),
            schema_changes: Cell::default(),
            altered_at: RefCell::default(),
            relied_on: RefCell::default(),
            first_definers: OnceCell::new(),
            accounted_error: RefCell::default(),
        }
    }

    /// Not for looking up names: see [`Run::database`].
    #[inline]
    pub(super) fn unscoped(&self) -> Ref<'_, Rc<Database>> {
        self.database.borrow()
    }

    #[inline]
    fn relies_on(&self, definer: u32) -> bool {
        self.first_definers.get().is_some_and(|first| first.binary_search(&definer).is_ok())
            || self.relied_on.borrow().binary_search(&definer).is_ok()
    }

    pub(super) fn acting(&self) -> Option<Oid> {
        self.acting.get()
    }

    pub(super) fn is_restricted(&self) -> bool {
        self.is_restricted.get()
    }
}
