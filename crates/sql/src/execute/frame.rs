//! The state of one statement, or of one call of a function, while it runs.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Deref;
use std::rc::Rc;

use shardline_value::{Context, Value};

use super::operators::lazy::CommonTables;
use super::setting_watch::SettingUses;
use crate::plan::{Evaluator, Slot};

/// Its variables, and what the operators keep beside them.
pub struct Frame<'a> {
    evaluator: Evaluator<'a>,
    /// How often the job had changed the schema when the plans that use this frame were made.
    pub(super) schema_changes: Cell<u32>,
    /// Whether it is within a read of the catalogs that has been noted as a whole.
    pub(super) is_noted: Cell<bool>,
    /// How many more bytes of rows a report may fetch by an index; see `read::fetch_limit`.
    pub(super) fetch_limit: Cell<Option<u32>>,
    pub(super) common_tables: Option<&'a dyn CommonTables>,
    pub(super) kept: Option<&'a Kept>,
    /// The values of its [`Op::Once`]s, which it shares with its forks.
    once: RefCell<Vec<(Slot, Rc<Once>)>>,
}

/// What lasts for one run of the `Let` that sets a slot to NULL.
#[derive(Default)]
pub(super) struct Once {
    pub value: OnceCell<Value>,
    pub settings: RefCell<SettingUses>,
}

/// The values of a cursor's [`Op::Once`]s, which must outlast the frame of one fetch.
pub(super) type Kept = [(Slot, OnceCell<Value>)];

impl<'a> Deref for Frame<'a> {
    type Target = Evaluator<'a>;

    #[inline]
    fn deref(&self) -> &Evaluator<'a> {
        &self.evaluator
    }
}

impl<'a> Frame<'a> {
    #[inline(always)]
    pub fn new(context: &'a RefCell<Context>, variables: Vec<Value>) -> Frame<'a> {
        Frame {
            evaluator: Evaluator::new(context, variables),
            schema_changes: Cell::new(0),
            is_noted: Cell::new(false),
            fetch_limit: Cell::new(None),
            common_tables: None,
            kept: None,
            once: RefCell::default(),
        }
    }

    #[inline]
    pub(super) fn registers_mut(&mut self) -> &mut Vec<Value> {
        self.evaluator.registers_mut()
    }

    #[inline]
    pub fn into_variables(self) -> Vec<Value> {
        self.evaluator.into_variables()
    }

    /// A copy whose variables go their own way.
    pub(super) fn fork(&self) -> Frame<'a> {
        let (evaluator, schema_changes) = (self.evaluator.clone(), self.schema_changes.clone());
        let (is_noted, once) = (self.is_noted.clone(), self.once.clone());
        Frame { evaluator, schema_changes, is_noted, once, fetch_limit: Cell::new(None), ..*self }
    }

    /// Gives an [`Op::Once`] an empty place for its value.
    pub(super) fn renew_once(&self, slot: Slot) {
        let mut once = self.once.borrow_mut();
        once.retain(|it| it.0 != slot);
        once.push((slot, Rc::default()));
    }

    pub(super) fn once(&self, slot: Slot) -> Rc<Once> {
        let known = self.once.borrow().iter().find(|it| it.0 == slot).map(|it| it.1.clone());
        known.unwrap_or_else(|| {
            self.renew_once(slot);
            self.once(slot)
        })
    }
}
