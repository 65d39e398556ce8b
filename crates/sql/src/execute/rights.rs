//! Whose rights a job has, and the checks against them.
//!
//! Each statement is checked as it starts, on whichever node runs it. Work that a statement sends
//! on as pieces has been checked already.

use std::cell::Cell;
use std::rc::Rc;

use shardline_value::Result;

use super::Run;
use crate::access::{Need, Privilege, Rights, SUPERUSER};
use crate::bail;

/// Gives the job the built-in superuser's rights for as long as it lives.
pub struct Elevation<'a> {
    is_elevated: &'a Cell<bool>,
    before: bool,
}

impl Drop for Elevation<'_> {
    fn drop(&mut self) {
        self.is_elevated.set(self.before);
    }
}

impl Run {
    pub fn elevate(&self) -> Elevation<'_> {
        Elevation { is_elevated: &self.is_elevated, before: self.is_elevated.replace(true) }
    }

    pub fn current_role(&self) -> Rc<str> {
        match self.is_elevated.get() && *self.session.role != *SUPERUSER {
            true => SUPERUSER.into(),
            false => self.session.role.clone(),
        }
    }

    #[inline]
    pub fn require(&self, needs: &[Need]) -> Result<()> {
        if self.is_elevated.get() || needs.is_empty() {
            return Ok(());
        }
        let database = self.database.borrow();
        database.rights(&self.session.role).require(&database.schema, needs)
    }

    /// `action` completes "permission denied to".
    pub fn require_superuser(&self, action: &str) -> Result<()> {
        match *self.database.borrow().rights(&self.current_role()) {
            Rights::Superuser => Ok(()),
            Rights::Granted(_) => bail!(INSUFFICIENT_PRIVILEGE, "permission denied to {action}"),
        }
    }

    /// Whoever may insert into a table may draw from the sequences of its columns.
    pub fn require_on_sequence(&self, name: &str, privilege: Privilege) -> Result<()> {
        if self.is_elevated.get() {
            return Ok(());
        }
        let database = self.database();
        let sequence = database.schema.sequence_named(name)?;
        let owner = sequence.owner.filter(|_| privilege == Privilege::Usage);
        let inserting = owner.map(|(table, _)| (table, Privilege::Insert));
        let mut enough = inserting.into_iter().chain([(sequence.id, Privilege::Update)]);
        match enough.any(|need| database.rights(&self.session.role).has(need)) {
            true => Ok(()),
            false => self.require(&[(sequence.id, privilege)]),
        }
    }
}
