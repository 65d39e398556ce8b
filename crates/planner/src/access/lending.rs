//! The rights that an old schema has once a later one is in force.

use std::collections::{BTreeMap, BTreeSet};

use shardline_value::SqlError;

use super::{Need, Rights};
use crate::catalog::{Oid, Routine, Schema, View};
use crate::{Column, codec, error};

fn view_differs(old: &View, new: &View) -> bool {
    (&old.query.source, &old.query.bindings, old.is_invoker)
        != (&new.query.source, &new.query.bindings, new.is_invoker)
}

fn routine_differs(old: &Routine, new: &Routine) -> bool {
    let meaning = |it: &Routine| {
        let manner = (it.is_definer, it.is_strict, &it.settings, &it.aggregate);
        codec::encode(&(&it.body, &it.bound_body, &it.parameters, manner))
    };
    meaning(old) != meaning(new)
}

/// The objects of a snapshot's schema that a later schema has done away with.
#[derive(Default)]
pub struct Obsolete {
    /// See [`Schema::is_superseded`].
    pub superseded: BTreeSet<Oid>,
    /// Those of them that have been dropped, and whose last rights are known.
    with_last_rights: BTreeSet<Oid>,
    /// The superseded ones, and any other view or routine that differs. It may have become a mask.
    pub redefined: BTreeSet<Oid>,
    /// Those, and all whose names may now mean others.
    pub replaced: BTreeSet<Oid>,
    /// The tables with other policies by now, and the views that have become or ceased to be barriers.
    pub guarded_otherwise: BTreeSet<Oid>,
    /// The snapshot's schema with its own roles, if row security could bind those otherwise.
    policed: Option<Schema>,
}

impl Obsolete {
    /// Whether the same plan may be right for one role and refused to another.
    pub fn depends_on_role(&self) -> bool {
        self.policed.is_some()
    }

    /// Whether a table has row security by the snapshot's own schema.
    pub fn was_secured(&self, table: Oid) -> bool {
        self.policed.as_ref().is_some_and(|it| it.access.secured.contains(&table))
    }

    /// Whether a role reaches other rows of a table with its latest rights, which `schema` has.
    pub fn changes_rows(&self, schema: &Schema, table: Oid, role: Oid) -> bool {
        self.guarded_otherwise.contains(&table) && schema.is_policed(table, role)
            || self.policed.as_ref().is_some_and(|own| !own.polices_as(schema, table, role))
    }
}

impl Schema {
    /// Whether a later schema's grants say nothing about an object as it is here. It has been dropped,
    /// or it no longer lends its owner's rights in the same way.
    fn is_superseded(&self, id: Oid, later: &Schema) -> bool {
        let views = self.views.get(&id).zip(later.views.get(&id));
        let routines = self.routines.get(&id).zip(later.routines.get(&id));
        let is_given_away = self.access.owner_of(id) != later.access.owner_of(id);
        self.contains(id) && !later.contains(id)
            || views.is_some_and(|(old, new)| {
                !old.is_invoker && (is_given_away || view_differs(old, new))
            })
            || routines.is_some_and(|(old, new)| {
                old.is_definer && (is_given_away || routine_differs(old, new))
            })
    }

    /// Each relation and routine, under its bare name and whether it is a routine, with its namespace.
    fn named(&self) -> impl Iterator<Item = ((&str, bool), (Oid, Oid))> {
        let tables = self.tables.values().map(|it| ((&*it.name, false), (it.id, it.namespace)));
        let views = self.views.values().map(|it| ((&*it.name, false), (it.id, it.namespace)));
        let routines = self.routines.values().map(|it| ((&*it.name, true), (it.id, it.namespace)));
        tables.chain(views).chain(routines)
    }

    /// The objects whose names may mean others in a later schema. A namesake in another namespace counts
    /// if it has the same owner, and that namespace is neither new nor temporary.
    fn displaced_by(&self, later: &Schema) -> BTreeSet<Oid> {
        let mut bearers = BTreeMap::<_, BTreeSet<_>>::new();
        self.named().for_each(|(name, it)| _ = bearers.entry(name).or_default().insert(it));
        let namespaces = later.namespaces.0.iter();
        let former = namespaces.filter_map(|(name, &id)| Some((id, *self.namespaces.0.get(name)?)));
        let (former, mut displaced) = (BTreeMap::from_iter(former), BTreeSet::new());
        for (name, (new, namespace)) in later.named() {
            if let (Some(old), Some(&namespace)) = (bearers.get(&name), former.get(&namespace))
                && !old.contains(&(new, namespace))
                && !later.is_temporary(new)
            {
                let gives_way = |&&(id, its): &&(Oid, Oid)| {
                    id != new && (its == namespace || self.owner_of(id) == later.owner_of(new))
                };
                displaced.extend(old.iter().filter(gives_way).map(|it| it.0));
            }
        }
        displaced
    }

    /// The relations that have lost their name, or one of their columns' names, in a later schema.
    fn renamed_by(&self, later: &Schema) -> impl Iterator<Item = Oid> {
        let has_moved = |old, new| self.namespace_name(old) != later.namespace_name(new);
        let tables = self.tables.values().filter(move |old| {
            later.tables.get(&old.id).is_some_and(|new| {
                let is_kept = |it: &Column| old.find_column(&it.name) == new.find_column(&it.name);
                old.name != new.name
                    || has_moved(old.namespace, new.namespace)
                    || !std::ptr::eq(*old, new) && !old.row_type().iter().all(is_kept)
            })
        });
        let views = self.views.values().filter(move |old| {
            later.views.get(&old.id).is_some_and(|new| {
                old.name != new.name
                    || has_moved(old.namespace, new.namespace)
                    || old.columns.iter().zip(&new.columns).any(|(old, new)| old.name != new.name)
            })
        });
        tables.map(|it| it.id).chain(views.map(|it| it.id))
    }

    pub(crate) fn obsolete_in(&self, later: &Schema) -> Obsolete {
        let granted = self.access.grants.iter().map(|it| &it.object);
        let all = self.views.keys().chain(self.routines.keys()).chain(granted).copied();
        let mut superseded = BTreeSet::from_iter(all);
        superseded.retain(|&id| self.is_superseded(id, later));
        let mut with_last_rights = BTreeSet::from_iter(self.holders_dropped_by(later));
        superseded.extend(&with_last_rights);
        with_last_rights.retain(|id| later.last_rights.contains_key(id));
        let differs =
            |old: &&Routine| later.routines.get(&old.id).is_some_and(|it| routine_differs(old, it));
        let has_changed =
            |old: &&View| later.views.get(&old.id).is_some_and(|it| view_differs(old, it));
        let mut redefined = superseded.clone();
        redefined.extend(self.routines.values().filter(differs).map(|it| it.id));
        redefined.extend(self.views.values().filter(has_changed).map(|it| it.id));
        let mut replaced = &redefined | &self.displaced_by(later);
        replaced.extend(self.renamed_by(later));
        let mut guarded_otherwise = self.security.changed_by(&later.security);
        // Nobody knows which policies a table had when it was dropped.
        guarded_otherwise.extend(superseded.iter().filter(|id| self.tables.contains_key(id)));
        let policed = (self.has_row_security() || later.has_row_security()).then(|| self.clone());
        Obsolete { superseded, with_last_rights, redefined, replaced, guarded_otherwise, policed }
    }

    pub fn obsolete(&self, id: Oid) -> SqlError {
        let (kind, name) = self.kind_and_name(id);
        error!(
            SERIALIZATION_FAILURE,
            "{kind} {name} has been dropped or redefined since the transaction began"
        )
    }

    /// The same objects with a later schema's roles and grants, unless that makes no difference.
    /// What is dropped has its last rights, if they are known. Whatever else is superseded keeps its
    /// owner, and if it is dropped its grants too, but only to be shown.
    pub(crate) fn with_rights_of(
        &self,
        later: &Schema,
        Obsolete { superseded, with_last_rights, replaced, guarded_otherwise, .. }: &Obsolete,
    ) -> Option<Schema> {
        let (old, mut access) = (&self.access, later.access.clone());
        let is_dropped =
            |id| !with_last_rights.contains(&id) && self.contains(id) && !later.contains(id);
        let superseded = superseded - with_last_rights;
        let grants = old.grants.difference(&later.access.grants);
        access.grants.extend(grants.filter(|it| is_dropped(it.object)).cloned());
        access.owners.retain(|id, _| !superseded.contains(id));
        access
            .owners
            .extend(old.owners.iter().filter(|it| superseded.contains(it.0) || is_dropped(*it.0)));
        access.secured.extend(old.secured.iter().filter(|&&id| is_dropped(id)));
        with_last_rights.iter().for_each(|id| access.revive(*id, &later.last_rights[id]));
        let bypassers = &later.security.bypassers;
        let differs = !replaced.is_empty()
            || !guarded_otherwise.is_empty()
            || *bypassers != self.security.bypassers
            || codec::encode(&access) != codec::encode(old);
        differs.then(|| {
            let mut schema = self.clone();
            (schema.access, schema.security.bypassers) = (access, bypassers.clone());
            schema.security.forced.retain(|&id| !later.contains(id));
            schema.security.forced.extend(&later.security.forced);
            schema
        })
    }

    /// A superseded view or routine is left only to its owner, to whom it lends nothing. A table whose
    /// last rights are unknown may have been given away, so it is left only to those who can reach its
    /// rows through a table above it.
    pub(crate) fn rights_without(&self, role: Oid, obsolete: &Obsolete) -> Rights {
        let superseded = &obsolete.superseded - &obsolete.with_last_rights;
        let mut rights = self.access.rights_of(role);
        if let (Rights::Granted(held), false) = (&mut rights, superseded.is_empty()) {
            let doubtful = Vec::from_iter(held.extract_if(.., |it| superseded.contains(&it.0)));
            let stays = |&(id, privilege): &Need| {
                let mut above = self.tables.get(&id).into_iter().flat_map(|it| self.ancestry(it));
                let has_data = self.tables.contains_key(&id) || self.sequences.contains_key(&id);
                !has_data && self.access.has_rights_of(role, self.owner_of(id))
                    || above.any(|it| held.contains(&(it.id, privilege)))
            };
            let kept = Vec::from_iter(doubtful.into_iter().filter(stays));
            held.extend(kept);
        }
        rights
    }
}
