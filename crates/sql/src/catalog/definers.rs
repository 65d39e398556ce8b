//! Whose definitions a statement relies on.
//!
//! Redefining a routine, a view, a type or a grant restarts the statements that are under way. If
//! the object is a superuser's, it restarts them all, so that nobody need say what it uses. Any other
//! owner is a *definer*, and restarts only those that use something of its own: or it could starve the rest.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rustc_hash::FxHashMap;
use serde::Serialize;

use super::{Oid, Schema};
use crate::access::Role;
use crate::job;

/// For one version of the schema.
#[derive(Default)]
pub struct Definers {
    /// What using each object also uses.
    uses: OnceCell<FxHashMap<Oid, Vec<Oid>>>,
    known: RefCell<FxHashMap<Oid, Rc<[Oid]>>>,
}

impl Definers {
    /// Those of an object, of its parts, and of all that these depend on.
    pub fn of(&self, schema: &Schema, object: Oid) -> Rc<[Oid]> {
        if let Some(known) = self.known.borrow().get(&object) {
            return known.clone();
        }
        if self.uses.get().is_none() {
            // Another job may have done the same meanwhile.
            _ = self.uses.set(uses(schema));
        }
        let (mut seen, mut unseen) = (BTreeSet::new(), vec![object]);
        while let Some(id) = unseen.pop() {
            if seen.insert(id) {
                unseen.extend(self.uses.get().and_then(|uses| uses.get(&id)).into_iter().flatten());
            }
        }
        let definers = BTreeSet::from_iter(seen.into_iter().filter_map(|id| schema.definer_of(id)));
        self.known.borrow_mut().entry(object).or_insert(definers.into_iter().collect()).clone()
    }
}

fn uses(schema: &Schema) -> FxHashMap<Oid, Vec<Oid>> {
    let mut uses = FxHashMap::<_, Vec<_>>::default();
    for edge in schema.dependencies() {
        let (dependent, on) = (edge.dependent.oid(), edge.on.oid());
        uses.entry(dependent).or_default().push(on);
        if edge.is_automatic && (schema.tables.contains_key(&on) || schema.views.contains_key(&on))
        {
            uses.entry(on).or_default().push(dependent);
        }
    }
    uses
}

impl Schema {
    /// `None` for a superuser.
    fn definer_of(&self, object: Oid) -> Option<Oid> {
        self.access.owners.get(&object).copied().filter(|&owner| !self.access.is_superuser(owner))
    }

    /// Whose objects could mean something else under a later schema, or be refused, other than by a
    /// change to a table. `None` stands for what concerns every statement.
    pub fn redefined_by(&self, later: &Schema) -> BTreeSet<Option<Oid>> {
        // Not a password or a setting, which any role may keep changing to starve long statements.
        let rights = |it: &Role| {
            let powers = (it.superuser, it.creates_databases, it.creates_roles);
            (it.id, powers, it.inherits, it.member_of.clone())
        };
        let (access, later_access) = (&self.access, &later.access);
        let newly_owned = later_access.owners.keys().filter(|id| !access.owners.contains_key(id));
        let disowned = changed(&access.owners, &later_access.owners)
            .chain(newly_owned.copied().filter(|&id| self.contains(id)))
            .chain(later_access.secured.difference(&access.secured).copied())
            .chain(access.grants.difference(&later_access.grants).map(|grant| grant.object));
        let is_dropped = |id| self.contains(id) && !later.contains(id);
        let has_moved = |&(name, id): &(&String, &Oid)| {
            later.namespaces.0.get(name) != Some(id) && !self.temporaries.contains_key(id)
        };
        let objects = changed(&self.routines, &later.routines)
            .chain(changed(&self.views, &later.views))
            .chain(changed(&self.types, &later.types))
            .chain(disowned.filter(|&id| !is_dropped(id)))
            .filter(|&id| !self.is_temporary(id))
            .chain(self.namespaces.0.iter().filter(has_moved).map(|(_, &id)| id));
        let concerns_all = !self.feed.is_same_as(&later.feed)
            || access.roles.iter().any(|(name, role)| {
                later_access.roles.get(name).is_none_or(|later| rights(later) != rights(role))
            });
        objects.map(|id| self.definer_of(id)).chain(concerns_all.then_some(None)).collect()
    }
}

fn changed<'a, T: Serialize>(
    old: &'a BTreeMap<Oid, T>,
    new: &'a BTreeMap<Oid, T>,
) -> impl Iterator<Item = Oid> {
    let differs = |&(id, it): &(&Oid, &T)| job::encode(&Some(it)) != job::encode(&new.get(id));
    old.iter().filter(differs).map(|(&id, _)| id)
}
