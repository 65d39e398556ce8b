//! Portals: prepared statements that have been bound to values.

use std::collections::BTreeSet;
use std::rc::Rc;

use hashbrown::HashMap;
use shardline_sql::Statement;
use shardline_value::{Result, SqlError, SqlState, Value};

use super::statements::Parsed;
use crate::results::Pending;
use crate::retained::{Charge, check_room};
use crate::wire::Formats;

#[derive(Default)]
pub struct Portals {
    /// Nearly every statement goes through this one, so it is spared the map.
    unnamed: Option<Portal>,
    by_name: HashMap<String, Portal>,
    opened: usize,
    /// The names of those that have been bound to a query and not yet executed, if they have one.
    pub unstarted: BTreeSet<String>,
}

pub struct Portal {
    pub parsed: Rc<Parsed>,
    pub formats: Formats,
    pub state: PortalState,
    /// How many were opened before it.
    pub number: usize,
    pub charge: Option<Rc<Charge>>,
}

pub enum PortalState {
    Bound(Vec<Value>),
    /// The parameters whose types were inferred are still text.
    Unread(Vec<Value>),
    Fetching(Pending),
    Finished,
    Failed,
    /// It was run before a write, and has kept its error for its Execute.
    Failing(SqlError),
    /// Rows have changed since it was bound, and it could not be run before, since it has effects.
    Overtaken,
}

impl Portals {
    #[inline(always)]
    pub fn get(&mut self, name: &str) -> Result<&mut Portal> {
        let portal =
            if name.is_empty() { self.unnamed.as_mut() } else { self.by_name.get_mut(name) };
        portal.ok_or_else(|| no_such_portal(name))
    }

    #[inline(always)]
    pub fn add(&mut self, name: &str, portal: Portal) -> Result<()> {
        self.opened += 1;
        if name.is_empty() {
            self.unnamed = Some(portal);
            return Ok(());
        }
        self.add_named(name, portal)
    }

    fn add_named(&mut self, name: &str, portal: Portal) -> Result<()> {
        self.check_name_is_free(name)?;
        check_room(self.by_name.len(), "portals")?;
        if matches!(portal.parsed.statement, Some(Statement::Query(_))) {
            self.unstarted.insert(name.to_owned());
        }
        self.by_name.insert(name.to_owned(), portal);
        Ok(())
    }

    /// Portals and cursors have their names in common.
    pub fn check_name_is_free(&self, name: &str) -> Result<()> {
        if self.has_named(name) { Err(duplicate_cursor(name)) } else { Ok(()) }
    }

    pub fn has_named(&self, name: &str) -> bool {
        self.by_name.contains_key(name)
    }

    pub fn has_unstarted(&self) -> bool {
        !self.unstarted.is_empty() || self.unnamed.as_ref().is_some_and(Portal::is_unstarted)
    }

    pub fn remove(&mut self, name: &str) {
        self.unstarted.remove(name);
        match name {
            "" => self.unnamed = None,
            _ => _ = self.by_name.remove(name),
        }
    }

    pub fn savepoint(&self) -> usize {
        self.opened
    }

    /// Closes those that were opened since.
    pub fn roll_back_to(&mut self, savepoint: usize) {
        self.unnamed.take_if(|portal| portal.number >= savepoint);
        self.by_name.retain(|_, portal| portal.number < savepoint);
        self.unstarted.retain(|name| self.by_name.contains_key(name));
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.unnamed = None;
        if !self.by_name.is_empty() || !self.unstarted.is_empty() {
            self.by_name.clear();
            self.unstarted.clear();
        }
    }
}

impl Portal {
    pub fn is_unstarted(&self) -> bool {
        matches!(self.state, PortalState::Bound(_) | PortalState::Unread(_))
    }
}

#[cold]
fn no_such_portal(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("portal \"{name}\" does not exist"))
}

pub fn duplicate_cursor(name: &str) -> SqlError {
    SqlError::new(SqlState::DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists"))
}

pub fn cannot_run(portal: &str) -> SqlError {
    let message = format!("portal \"{portal}\" cannot be run");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}
