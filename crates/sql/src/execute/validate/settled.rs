//! Checking compiled code once as it starts, and telling for how long that holds.

use std::rc::Rc;

use shardline_planner::code::{Code, Definers, ScriptDefiners};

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
    pub database: Rc<Database>,
    settings: Rc<Settings>,
    acting: Option<Oid>,
}

impl Basis {
    pub fn scope(&self) -> Scope {
        Scope::new(self.acting, &self.settings)
    }

    #[inline(always)]
    pub fn role_and_database(&self) -> (Oid, Oid) {
        (self.acting.unwrap_or_else(|| self.settings.role().id), self.settings.database)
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

    /// Whether a cursor, or a watch on the settings, may have to know of each statement that runs.
    #[inline]
    pub(crate) fn is_watched(&self) -> bool {
        self.cursors.are_in_use()
            || self.session.watched.is_any()
            || self.session.backend().is_some() && self.has_reads_ahead()
    }

    /// [Requires](Run::require) all of some code's certain needs at once, if the role has them. Not in
    /// a block, which would fail for a change of what it has not really used. Nor with snapshot
    /// tables, for which each statement's guards are checked.
    pub(crate) fn settle(&self, code: &Code) -> bool {
        let Some(definers) = self.definers_if_allowed(code) else { return false };
        self.rely_on_all(definers);
        true
    }

    #[inline]
    pub(super) fn rely_on_all(&self, definers: Definers) {
        match self.view.first_definers.get() {
            _ if definers.is_empty() => {}
            None => self.txn.rely_on(self.view.first_definers.get_or_init(|| definers)),
            Some(first) if Rc::ptr_eq(first, &definers) => {}
            Some(_) => self.rely_on_numbers(&definers),
        }
    }

    /// Tells the transaction what all of a script's statements rely on. Says whether it has also
    /// [settled](Run::settle) the code of the first.
    pub(crate) fn settle_script(&self, first: Option<&Code>) -> bool {
        let settings = self.settings();
        let of_session = settings.definers();
        let Some(all) = first.and_then(|code| self.script_definers(code, of_session)) else {
            self.rely_on_numbers(of_session);
            return false;
        };
        self.rely_on_all(all);
        true
    }

    #[inline]
    fn script_definers(&self, code: &Code, of_session: &[u32]) -> Option<Definers> {
        let role = self.role_to_settle(code)?;
        let is_same = |it: &&ScriptDefiners| it.role == role && *it.of_session == *of_session;
        let known = code.script_definers.borrow().iter().find(is_same).map(|it| it.all.clone());
        known.or_else(|| self.merge_definers(code, role, of_session))
    }

    #[cold]
    fn merge_definers(&self, code: &Code, role: Oid, of_session: &[u32]) -> Option<Definers> {
        let all = in_order([&self.definers_if_allowed(code)?, of_session].concat());
        let mut known = code.script_definers.borrow_mut();
        known.truncate(MOST_ROLES - 1);
        known.insert(0, ScriptDefiners { role, of_session: of_session.into(), all: all.clone() });
        Some(all)
    }

    #[inline(always)]
    fn role_to_settle(&self, code: &Code) -> Option<Oid> {
        let is_current =
            self.view.unscoped().stamp == code.stamp && self.view.latest.borrow().is_none();
        (is_current && !self.is_in_block() && self.txn.inputs().is_none())
            .then(|| self.current_role())
    }

    #[inline]
    fn definers_if_allowed(&self, code: &Code) -> Option<Definers> {
        let role = self.role_to_settle(code)?;
        if let Some((_, definers)) = code.definers.borrow().iter().find(|it| it.0 == role) {
            return definers.clone();
        }
        self.check_in_advance(code, role)
    }

    #[cold]
    fn check_in_advance(&self, code: &Code, role: Oid) -> Option<Definers> {
        let (rights, needs) = (self.view.unscoped().rights(role), &code.certain_needs);
        let numbers = in_order(definers_of(role, needs).map(Definer::number).collect());
        // The audit log is told by each statement's own check.
        let is_audited = |need| crate::audit::is_on() && self.view.unscoped().is_audited(need);
        let definers =
            needs.iter().all(|&need| rights.has(need) && !is_audited(need)).then_some(numbers);
        let mut known = code.definers.borrow_mut();
        known.truncate(MOST_ROLES - 1);
        known.insert(0, (role, definers.clone()));
        definers
    }
}

fn in_order(mut numbers: Vec<u32>) -> Definers {
    numbers.sort_unstable();
    numbers.dedup();
    numbers.into()
}
