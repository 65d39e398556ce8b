//! The rights that an old schema has once a later one is in force.

use std::collections::{BTreeMap, BTreeSet};

use super::{Need, Rights};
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

fn words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.filter(|it| !it.is_empty()).map(str::to_lowercase)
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

    /// The views and definers that may call a routine which has been replaced, however indirectly.
    /// A body is bound only as it runs, so this goes by the words in it.
    fn lenders_through_replaced(&self, later: &Schema) -> BTreeSet<Oid> {
        let is_replaced =
            |old: &&Routine| later.routines.get(&old.id).is_some_and(|new| new.body != old.body);
        let mut queue = Vec::from_iter(self.routines.values().filter(is_replaced));
        if queue.is_empty() {
            return BTreeSet::new();
        }
        let views = self.views.values().map(|it| (it.id, &it.query.source));
        let mut users = BTreeMap::<String, Vec<Oid>>::new();
        for (id, text) in views.chain(self.routines.values().map(|it| (it.id, &it.body))) {
            words(text).for_each(|word| users.entry(word).or_default().push(id));
        }
        let mut reached = BTreeSet::new();
        while let Some(routine) = queue.pop() {
            let callers = words(&routine.name).next().and_then(|word| users.remove(&word));
            for id in callers.into_iter().flatten().filter(|&id| reached.insert(id)) {
                queue.extend(self.routines.get(&id));
            }
        }
        reached.retain(|id| match self.routines.get(id) {
            Some(routine) => routine.is_definer,
            None => !self.views[id].is_invoker,
        });
        reached
    }

    pub fn superseded_by(&self, later: &Schema) -> BTreeSet<Oid> {
        let granted = self.access.grants.iter().map(|it| &it.object);
        let all = self.views.keys().chain(self.routines.keys()).chain(granted);
        let own = all.copied().filter(|&id| self.is_superseded(id, later));
        own.chain(self.lenders_through_replaced(later)).collect()
    }

    /// The same objects with a later schema's roles and grants, unless that makes no difference.
    /// What is superseded keeps its owner. What is dropped keeps its grants too, but only to be shown.
    pub(crate) fn with_rights_of(
        &self,
        later: &Schema,
        superseded: &BTreeSet<Oid>,
    ) -> Option<Schema> {
        let (old, mut access) = (&self.access, later.access.clone());
        let is_dropped = |id| self.contains(id) && !later.contains(id);
        let grants = old.grants.difference(&later.access.grants);
        access.grants.extend(grants.filter(|it| is_dropped(it.object)).cloned());
        access.owners.retain(|id, _| !superseded.contains(id));
        access
            .owners
            .extend(old.owners.iter().filter(|it| superseded.contains(it.0) || is_dropped(*it.0)));
        access.secured.extend(old.secured.iter().filter(|&&id| is_dropped(id)));
        (!superseded.is_empty() || codec::encode(&access) != codec::encode(old)).then(|| {
            let mut schema = self.clone();
            schema.access = access;
            schema
        })
    }

    /// A superseded object is left only to its owner, who could undo any revoke, and to those who
    /// can reach its rows through a table above it.
    pub(crate) fn rights_without(&self, role: Oid, superseded: &BTreeSet<Oid>) -> Rights {
        let mut rights = self.access.rights_of(role);
        if let (Rights::Granted(held), false) = (&mut rights, superseded.is_empty()) {
            let doubtful = Vec::from_iter(held.extract_if(.., |it| superseded.contains(&it.0)));
            let stays = |&(id, privilege): &Need| {
                let mut above = self.tables.get(&id).into_iter().flat_map(|it| self.ancestry(it));
                self.access.has_rights_of(role, self.owner_of(id))
                    || above.any(|it| held.contains(&(it.id, privilege)))
            };
            let kept = Vec::from_iter(doubtful.into_iter().filter(stays));
            held.extend(kept);
        }
        rights
    }
}
