//! Which definitions a statement relies on, and which ones a change of the schema redefines.
//!
//! A statement that is under way is run again if the two have one in common. It names only the objects
//! that it uses itself, so a change also redefines whatever is made of what it changes. Each is a
//! number, and two that happen to share one cost only a needless restart.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shardline_value::{Value, key};

use super::{Index, Oid, Schema, named_by};
use crate::access::{Access, Grant, PUBLIC, Privilege, Rights, Role};
use crate::{codec, system};

/// The numbers go between nodes, so they must not change while a cluster has two releases.
#[derive(Clone, Copy)]
pub enum Definer<'a> {
    /// For a role, its attributes and all that it has from its groups.
    Object(Oid),
    /// What a role may do with an object, or its membership of another.
    Right { object: Oid, role: Oid },
    /// That a namespace of this name has nothing which hides what a bare name has meant.
    OnPath(&'a str),
    /// The same for one name. With none, that the namespace stays, and hides no built-in. An open
    /// transaction relies on these instead, since its client would see a needless abort.
    Name { namespace: &'a str, name: Option<&'a str> },
    /// For a statement that has read the catalog, or found that something is missing or forbidden.
    Anything,
    /// Never redefined. It tells an open transaction that a partition has relied on `Anything` for it.
    Unnoted,
    /// Never redefined. It tells an open transaction that its statement has had a value refused.
    Refusal,
}

impl Definer<'_> {
    /// What every role may do with an object, apart from what the object is.
    pub fn public_right(object: Oid) -> Self {
        Definer::Right { object, role: Oid(0) }
    }

    #[inline]
    pub fn number(self) -> u32 {
        const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
        let hash = match self {
            Definer::Object(id) => return id.0,
            Definer::Anything => return 0,
            Definer::Unnoted => return u32::MAX >> 1,
            Definer::Refusal => return (u32::MAX >> 1) - 1,
            Definer::Right { object, role } => u64::from(object.0) << 32 | u64::from(role.0),
            Definer::OnPath(name) => key::distribution_hash(&Value::from(name)),
            Definer::Name { namespace, name } => {
                let hash = |text: &str| key::distribution_hash(&Value::from(text));
                hash(namespace).wrapping_mul(ODD) ^ hash(name.unwrap_or_default())
            }
        };
        ((hash ^ hash >> 29).wrapping_mul(ODD) >> 33) as u32
    }
}

/// Compares two schemas.
struct Redefinition<'a> {
    old: &'a Schema,
    new: &'a Schema,
    /// What is made of these has yet to be added.
    objects: Vec<Oid>,
    numbers: BTreeSet<u32>,
}

impl Schema {
    /// The numbers of the definitions that could mean something else under a later schema.
    pub fn redefined_by(&self, later: &Schema) -> BTreeSet<u32> {
        let (objects, numbers) = Default::default();
        let mut redefinition = Redefinition { old: self, new: later, objects, numbers };
        redefinition.add_changed_objects();
        redefinition.add_catalog_entries();
        redefinition.add_new_names();
        redefinition.add_lost_rights();
        redefinition.finish()
    }

    /// What a bare name can find, by the name of its namespace. Routines have names of their own.
    fn bare_names<'a>(
        &'a self,
        relations: impl Iterator<Item = (Oid, Oid, &'a str)>,
    ) -> BTreeSet<(bool, &'a str, &'a str, Oid)> {
        let namespaces = self.namespaces.0.iter().filter(|it| !self.temporaries.contains_key(it.1));
        let namespaces = BTreeMap::from_iter(namespaces.map(|(name, &id)| (id, name.as_str())));
        let types = self.types.values().map(|it| (it.id, it.namespace, it.name.as_str()));
        let others = relations.chain(types).map(|named| (false, named));
        let routines = self.routines.values().map(|it| (true, (it.id, it.namespace, &*it.name)));
        let all = others.chain(routines).filter_map(|(is_routine, (id, namespace, name))| {
            Some((is_routine, name, *namespaces.get(&namespace)?, id))
        });
        all.collect()
    }
}

impl Redefinition<'_> {
    fn add(&mut self, definer: Definer) {
        self.numbers.insert(definer.number());
    }

    fn add_changed_objects(&mut self) {
        let Redefinition { old, new, .. } = *self;
        let triggers =
            changed(&old.triggers, &new.triggers).chain(changed(&new.triggers, &old.triggers));
        let relations = triggers.filter_map(|id| old.triggers.get(&id).or(new.triggers.get(&id)));
        let casts = changed(&old.casts, &new.casts).chain(changed(&new.casts, &old.casts));
        let casts = casts.filter_map(|id| old.casts.get(&id).or(new.casts.get(&id)));
        let (access, later) = (&old.access, &new.access);
        let has_moved = |&(name, id): &(&String, &Oid)| new.namespaces.0.get(name) != Some(id);
        let all = (old.tables_altered_by(new).into_iter())
            .chain(changed(&old.views, &new.views))
            .chain(changed(&old.sequences, &new.sequences))
            .chain(changed(&old.routines, &new.routines))
            .chain(changed(&old.types, &new.types))
            .chain(changed(&old.extensions, &new.extensions))
            .chain(relations.map(|trigger| trigger.relation))
            .chain(casts.flat_map(|cast| [cast.from, cast.to]).filter_map(named_by))
            .chain(old.namespaces.0.iter().filter(has_moved).map(|(_, &id)| id))
            .chain(changed(&access.owners, &later.owners))
            .chain(changed(&later.owners, &access.owners))
            .chain(old.security.changed_by(&new.security))
            .chain(later.secured.symmetric_difference(&access.secured).copied());
        self.objects.extend(all);
        for (namespace, &id) in old.namespaces.0.iter().filter(has_moved) {
            if !old.is_temporary(id) {
                self.add(Definer::Name { namespace, name: None });
            }
        }
        // An index is used by way of its table, but can also be named.
        for table in old.tables_apart_from(new) {
            let later = || new.tables.get(&table.id).into_iter().flat_map(|it| it.all_indexes());
            let is_kept = |index: &Index| {
                later().any(|it| it.id == index.id && it.name == index.name)
                    && new.tables[&table.id].namespace == table.namespace
            };
            self.objects.extend(table.all_indexes().filter(|it| !is_kept(it)).map(|it| it.id));
        }
    }

    /// What nothing is made of shows only in the catalog, or by no longer being missing.
    fn add_catalog_entries(&mut self) {
        let Redefinition { old, new, .. } = *self;
        let differs = |key: &&_| old.comments.get(key) != new.comments.get(key);
        let mut comments = old.comments.keys().chain(new.comments.keys()).filter(differs);
        let entries = |it: &Schema| {
            let Access { roles, databases, default_grants, replicators, .. } = &it.access;
            let access = (
                Vec::from_iter(roles.iter().map(|(name, role)| (name, role.can_login))),
                databases,
                default_grants,
                replicators,
            );
            codec::encode(&(access, &it.extensions, &it.casts))
        };
        if comments.any(|&(id, _)| !old.is_temporary(id) && !new.is_temporary(id))
            || entries(old) != entries(new)
            || !old.feed.is_same_as(&new.feed)
        {
            self.add(Definer::Anything);
        }
    }

    fn add_new_names(&mut self) {
        // Even an empty namespace may become the current one of those who have it on their path.
        for (name, id) in &self.new.namespaces.0 {
            if self.old.namespaces.0.get(name) != Some(id) && !self.new.temporaries.contains_key(id)
            {
                self.add(Definer::OnPath(name));
                let user = self.old.access.roles.get(name);
                self.numbers.extend(user.map(|role| Definer::Object(role.id).number()));
            }
        }
        // A namespace that a role may newly look into comes onto its path with all that it holds.
        let granted = self.new.access.grants.difference(&self.old.access.grants);
        let opened = granted.filter(|it| it.privilege == Privilege::Usage);
        let opened = BTreeSet::from_iter(opened.map(|it| self.new.namespace_name(it.object)));
        let new = match opened.is_empty() {
            true => {
                self.new.bare_names(self.new.relations_with(self.new.tables_apart_from(self.old)))
            }
            false => self.new.bare_names(self.new.relations()),
        };
        let names = BTreeSet::from_iter(new.iter().map(|&(_, name, ..)| name));
        let old = self.old.bare_names(self.old.relations().filter(|it| names.contains(it.2)));
        for entry @ &(is_routine, name, namespace, id) in &new {
            let is_new = !old.contains(entry);
            if !is_new && !opened.contains(namespace) {
                continue;
            }
            self.add(Definer::Anything);
            let mut hides = is_new && is_routine && system::is_built_in(name);
            if hides {
                self.add(Definer::Name { namespace, name: None });
            }
            let namesakes = old.range((is_routine, name, "", Oid(0))..);
            for &(.., its, other) in namesakes.take_while(|it| (it.0, it.1) == (is_routine, name)) {
                self.objects.extend((is_new && its == namespace).then_some(other));
                hides |= its != namespace && other != id;
            }
            if hides {
                self.add(Definer::OnPath(namespace));
                self.add(Definer::Name { namespace, name: Some(name) });
                // It is on that role's path as `$user`.
                let user = self.old.access.roles.get(namespace);
                self.numbers.extend(user.map(|role| Definer::Object(role.id).number()));
            }
        }
    }

    fn add_lost_rights(&mut self) {
        let Redefinition { old, new, .. } = *self;
        let (access, later) = (&old.access, &new.access);
        let is_lasting = |id| !old.is_temporary(id) && !new.is_temporary(id);
        if later.grants.difference(&access.grants).any(|it| is_lasting(it.object)) {
            self.add(Definer::Anything);
        }
        let granted = later.grants.difference(&access.grants);
        let closed = granted.filter(|&it| *it == Grant::closing(it.object));
        self.objects.extend(closed.map(|it| it.object));
        let revoked = Vec::from_iter(access.grants.difference(&later.grants));
        for grant in revoked.iter().filter(|it| it.role == PUBLIC && is_lasting(it.object)) {
            self.objects.push(grant.object);
            self.add(Definer::public_right(grant.object));
        }
        for &role in old.security.bypassers.symmetric_difference(&new.security.bypassers) {
            self.add(Definer::Object(role));
        }
        if revoked.is_empty() && codec::encode(&access.roles) == codec::encode(&later.roles) {
            return;
        }
        // Not a password or a setting, which any role may keep changing.
        let powers = |it: &Role| (it.id, it.superuser, it.creates_databases, it.creates_roles);
        for (name, role) in &access.roles {
            if later.roles.get(name).map(powers) != Some(powers(role)) {
                self.add(Definer::Object(role.id));
                continue;
            }
            let (groups, later_groups) = (access.groups_of(name), later.groups_of(name));
            for left in groups.difference(&later_groups).filter_map(|it| access.roles.get(*it)) {
                self.add(Definer::Right { object: left.id, role: role.id });
            }
            let (inherited, later_inherited) =
                (access.inherited_by(name), later.inherited_by(name));
            if !later_groups.is_subset(&groups) || !later_inherited.is_subset(&inherited) {
                self.add(Definer::Anything);
            }
            // Its groups decide which policies apply, and one more may be restrictive.
            if inherited != later_inherited && !access.secured.is_empty() {
                self.add(Definer::Object(role.id));
            }
            let has_left = !inherited.is_subset(&later_inherited);
            let is_concerned =
                revoked.iter().any(|it| it.role != PUBLIC && inherited.contains(&*it.role));
            if (has_left || is_concerned)
                && let [Rights::Granted(had), Rights::Granted(has)] =
                    [access, later].map(|it| it.rights_of(role.id))
            {
                let lost = BTreeSet::from_iter(had.difference(&has).map(|&(object, _)| object));
                // Its groups may have had rights in any database.
                if has_left && !lost.is_empty() {
                    self.add(Definer::Object(role.id));
                }
                self.add_lost_objects(role.id, lost);
            }
        }
    }

    fn add_lost_objects(&mut self, role: Oid, mut lost: BTreeSet<Oid>) {
        let old = self.old;
        let types = old.types.values().map(|it| (it.id, it.namespace));
        let routines = old.routines.values().map(|it| (it.id, it.namespace));
        let all =
            old.relations().map(|(id, namespace, _)| (id, namespace)).chain(types).chain(routines);
        let within = Vec::from_iter(all.filter(|it| lost.contains(&it.1)).map(|it| it.0));
        lost.extend(within);
        // A view's owner has its rights checked when a statement is planned.
        let views = old.views.values().filter(|view| {
            let mut used = view.query.dependencies.iter();
            old.owner_of(view.id) == role && used.any(|it| lost.contains(&it.oid()))
        });
        self.objects.extend(views.map(|view| view.id));
        // So has whatever is read by the policies beneath its views.
        let policies = old.security.policies.values().filter(|policy| {
            policy.definitions().flat_map(|it| &it.dependencies).any(|it| lost.contains(&it.oid()))
        });
        self.objects.extend(policies.map(|policy| policy.id));
        lost.into_iter().for_each(|object| self.add(Definer::Right { object, role }));
    }

    fn finish(mut self) -> BTreeSet<u32> {
        let old = self.old;
        // A temporary object has no other user, and nobody can be using a new one.
        let mut unseen = std::mem::take(&mut self.objects);
        unseen.retain(|&id| {
            // An index is looked for in every table.
            shardline_fiber::step(16 * old.tables.len());
            old.contains(id) && !old.is_temporary(id)
        });
        let users = if unseen.is_empty() { BTreeMap::new() } else { users(old) };
        let mut seen = BTreeSet::new();
        while let Some(id) = unseen.pop() {
            if seen.insert(id) {
                self.add(Definer::Object(id));
                unseen.extend(users.get(&id).into_iter().flatten());
            }
        }
        if !self.numbers.is_empty() {
            self.add(Definer::Anything);
        }
        self.numbers
    }
}

/// For each object, those that cannot be used without using it. A sequence is relied on when it is
/// drawn from, and the other end of a foreign key when its rows are locked.
fn users(schema: &Schema) -> BTreeMap<Oid, Vec<Oid>> {
    let keys = schema.tables.values().flat_map(|table| &table.foreign_keys);
    let apart =
        BTreeSet::from_iter(keys.map(|key| key.id).chain(schema.feed.members.keys().copied()));
    let mut users = BTreeMap::<_, Vec<_>>::new();
    for edge in schema.dependencies() {
        let (dependent, on) = (edge.dependent.oid(), edge.on.oid());
        let is_relation = schema.tables.contains_key(&on) || schema.views.contains_key(&on);
        if apart.contains(&dependent) || schema.sequences.contains_key(&on) {
            continue;
        } else if edge.is_automatic && is_relation {
            // A part is used by way of its whole.
            let is_used = !schema.sequences.contains_key(&dependent);
            users.entry(dependent).or_default().extend(is_used.then_some(on));
        } else {
            users.entry(on).or_default().push(dependent);
        }
    }
    users
}

/// Those of the first map that the second lacks, or has otherwise.
pub(super) fn changed<'a, T: Serialize>(
    old: &'a BTreeMap<Oid, T>,
    new: &'a BTreeMap<Oid, T>,
) -> impl Iterator<Item = Oid> {
    let differs = |&(id, it): &(&Oid, &T)| codec::encode(&Some(it)) != codec::encode(&new.get(id));
    old.iter().filter(differs).map(|(&id, _)| id)
}
