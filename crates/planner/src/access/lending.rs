//! The rights that an old schema has once a later one is in force.

use std::collections::BTreeSet;

use crate::catalog::{Oid, Routine, Schema, View};
use crate::codec;

fn view_lends_otherwise(old: &View, new: &View) -> bool {
    let is_same =
        (&old.query.source, &old.query.bindings) == (&new.query.source, &new.query.bindings);
    !old.is_invoker && (new.is_invoker || !is_same)
}

fn routine_lends_otherwise(old: &Routine, new: &Routine) -> bool {
    old.is_definer && (!new.is_definer || (&old.body, &old.settings) != (&new.body, &new.settings))
}

impl Schema {
    /// Whether a later schema's grants say nothing about an object as it is here. It has been dropped,
    /// and its last grants with it, or it no longer lends its owner's rights in the same way.
    pub fn is_superseded(&self, id: Oid, later: &Schema) -> bool {
        let views = self.views.get(&id).zip(later.views.get(&id));
        let routines = self.routines.get(&id).zip(later.routines.get(&id));
        self.contains(id) && !later.contains(id)
            || views.is_some_and(|(old, new)| view_lends_otherwise(old, new))
            || routines.is_some_and(|(old, new)| routine_lends_otherwise(old, new))
    }

    /// The same objects with a later schema's roles and grants, unless that makes no difference.
    /// What it has superseded is granted to nobody, and lends nothing.
    pub(crate) fn with_rights_of(&self, later: &Schema) -> Option<Schema> {
        let lenders = self.views.keys().chain(self.routines.keys()).copied();
        let superseded = BTreeSet::from_iter(lenders.filter(|&id| self.is_superseded(id, later)));
        let (old, mut access) = (&self.access, later.access.clone());
        let is_dropped = |id| self.contains(id) && !later.contains(id);
        access.grants.retain(|it| !superseded.contains(&it.object));
        let owners = old.owners.iter().filter(|it| !later.access.owners.contains_key(it.0));
        access.owners.extend(owners.filter(|it| is_dropped(*it.0)));
        access.secured.extend(old.secured.iter().filter(|&&id| is_dropped(id)));
        if superseded.is_empty() && codec::encode(&access) == codec::encode(old) {
            return None;
        }
        let mut schema = self.clone();
        schema.access = access;
        // They can still be reached through a superuser's own views and routines.
        for id in &superseded {
            schema.views.entry(*id).and_modify(|view| view.is_invoker = true);
            schema.routines.entry(*id).and_modify(|routine| routine.is_definer = false);
        }
        Some(schema)
    }
}
