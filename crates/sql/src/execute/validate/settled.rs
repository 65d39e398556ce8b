//! Checking compiled code once as it starts, and telling for how long that holds.

use std::rc::Rc;

use shardline_planner::code::{Code, Definers};
use smallvec::SmallVec;

use crate::Settings;
use crate::cache::Database;
use crate::catalog::{Definer, Oid, Scope};
use crate::execute::validate::rights::definers_of;
use crate::execute::{Frame, Run};

/// For how many roles some code remembers its checks.
const MOST_ROLES: usize = 8;

/// All that a job's rights, and the meanings of its names, depend on.
#[derive(Clone)]
pub struct Basis {
    database: Rc<Database>,
    settings: Rc<Settings>,
    acting: Option<Oid>,
}

impl Basis {
    pub fn scope(&self) -> Scope {
        Scope::new(self.acting, &self.settings)
    }

    #[inline]
    pub fn is_sweep(&self) -> bool {
        self.settings.is_sweep
    }
}

impl Run {
    #[inline]
    pub(crate) fn basis(&self) -> Basis {
        let database = self.view.unscoped().clone();
        Basis { database, settings: self.settings(), acting: self.view.acting() }
    }

    #[inline]
    pub(crate) fn still_has(&self, basis: &Basis, frame: &Frame) -> bool {
        Rc::ptr_eq(&basis.database, &self.view.unscoped())
            && Rc::ptr_eq(&basis.settings, &self.session.assigned().current)
            && basis.acting == self.view.acting()
            && self.is_planned_for(frame)
    }

    /// Whether the schema is still the one that a frame's plans were made for.
    #[inline]
    pub(crate) fn is_planned_for(&self, frame: &Frame) -> bool {
        frame.schema_changes.get() == self.view.schema_changes.get()
    }

    /// Whether a cursor may have to know of each statement that runs.
    #[inline]
    pub(crate) fn is_watched(&self) -> bool {
        self.cursors.are_in_use() || self.session.backend().is_some() && self.has_reads_ahead()
    }

    /// [Requires](Run::require) all of some code's certain needs at once, if the role has them. Not in
    /// a block, which would fail for a change of what it has not really used.
    pub(crate) fn settle(&self, code: &Code) -> bool {
        let Some(definers) = self.definers_if_allowed(code) else { return false };
        if !self.view.first_definers.get().is_some_and(|it| Rc::ptr_eq(it, &definers)) {
            self.rely_on_numbers(&definers);
        }
        true
    }

    /// Tells the transaction what all of a script's statements rely on, and with that what its first does.
    pub(crate) fn settle_script(&self, first: Option<&Code>) {
        let mut numbers = SmallVec::<[u32; 16]>::from_slice(self.settings().definers());
        if let Some(definers) = first.and_then(|code| self.definers_if_allowed(code)) {
            numbers.extend_from_slice(self.view.first_definers.get_or_init(|| definers));
        }
        self.rely_on_numbers(&numbers);
    }

    fn definers_if_allowed(&self, code: &Code) -> Option<Definers> {
        let is_current =
            self.view.unscoped().stamp == code.stamp && self.view.latest.borrow().is_none();
        let role = (is_current && !self.is_in_block()).then(|| self.current_role())?;
        if let Some((_, definers)) = code.definers.borrow().iter().find(|it| it.0 == role) {
            return definers.clone();
        }
        let definers = self.check_in_advance(code, role);
        let mut known = code.definers.borrow_mut();
        known.truncate(MOST_ROLES - 1);
        known.insert(0, (role, definers.clone()));
        definers
    }

    #[cold]
    fn check_in_advance(&self, code: &Code, role: Oid) -> Option<Definers> {
        let (rights, needs) = (self.view.unscoped().rights(role), &code.certain_needs);
        let mut numbers = Vec::from_iter(definers_of(role, needs).map(Definer::number));
        numbers.sort_unstable();
        numbers.dedup();
        needs.iter().all(|&need| rights.has(need)).then(|| numbers.into())
    }
}
