//! The one comparison of two schemas: which [definers](Definer) the later one redefines.
//!
//! Work names only the objects that it uses itself, so a change also redefines whatever is made of
//! what it changes.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use rustc_hash::FxHashSet;
use serde::Serialize;

use super::{
    Definer, Definition, Index, LABEL_FUNCTIONS, LABELS, Oid, Presence, Schema, Table, TypeBody,
    UserType, named_by,
};
use crate::access::{Access, Grant, PUBLIC, Privilege, Rights, Role};
use crate::{codec, system};

/// Compares two schemas.
struct Redefinition<'a> {
    old: &'a Schema,
    new: &'a Schema,
    /// What is made of these has yet to be added.
    objects: Vec<Oid>,
    /// The same, but these have another [definition](Definer::Definition) too.
    definitions: Vec<Oid>,
    /// Enums that have only gained labels.
    extended: Vec<Oid>,
    numbers: BTreeSet<u32>,
}

impl Schema {
    /// The numbers of the definitions that could mean something else under a later schema.
    pub fn redefined_by(&self, later: &Schema) -> BTreeSet<u32> {
        let (objects, definitions, extended, numbers) = Default::default();
        let mut redefinition =
            Redefinition { old: self, new: later, objects, definitions, extended, numbers };
        redefinition.add_changed_objects();
        redefinition.add_catalog_entries();
        redefinition.add_to_lists();
        redefinition.add_lost_attributes();
        redefinition.add_new_names();
        redefinition.add_lost_rights();
        redefinition.finish()
    }

    /// The relations, types and routines of some namespaces.
    fn objects_in(&self, is_meant: impl Fn(Oid) -> bool) -> Vec<Oid> {
        let types = self.types.values().map(|it| (it.id, it.namespace));
        let routines = self.routines.values().map(|it| (it.id, it.namespace));
        let all = self.relations().map(|it| (it.0, it.1)).chain(types).chain(routines);
        all.filter(|it| is_meant(it.1)).map(|it| it.0).collect()
    }

    /// The tables that a later schema alters, but for finishing or giving up the work that was being done
    /// on them in the background. That waits for none of their users, and makes no difference to them.
    fn tables_redefined_by(&self, later: &Schema) -> Vec<Oid> {
        let is_unfinished = |id| {
            self.builders.contains_key(&id) || self.index(id).is_some_and(|(_, it)| !it.is_valid)
        };
        let has_work = |table: &&Table| {
            table.indexes.iter().any(|it| !it.is_valid)
                || table.constraints().any(|(id, _)| !table.is_valid(id))
        };
        let busy = Vec::from_iter(self.tables_apart_from(later).filter(has_work).map(|it| it.id));
        if busy.is_empty() {
            return self.tables_altered_by(later);
        }
        let [old, new] = [self, later].map(|schema| {
            let mut schema = schema.clone();
            for table in schema.tables.edit_where(|it| busy.contains(&it.id)) {
                table.indexes.retain(|it| !is_unfinished(it.id));
                table.foreign_keys.retain(|it| !is_unfinished(it.id));
                table.foreign_keys.iter_mut().for_each(|it| it.is_valid = true);
                table.checks.iter_mut().for_each(|it| it.is_valid = true);
                table.columns.retain(|it| it.presence == Presence::Visible);
            }
            schema
        });
        old.tables_altered_by(&new)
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
        let is_reshaped = |table: &&Table| {
            new.tables.get(&table.id).is_none_or(|it| it.row_type() != table.row_type())
        };
        let given_away =
            changed(&access.owners, &later.owners).chain(changed(&later.owners, &access.owners));
        // Work on these may have their owner's rights, or be spared their policies as their owner.
        let (lenders, others): (Vec<_>, Vec<_>) = given_away.partition(|id| {
            old.tables.contains_key(id)
                || old.views.get(id).is_some_and(|it| !it.is_invoker)
                || old.routines.get(id).is_some_and(|it| it.is_definer)
        });
        let (extended, retyped): (Vec<_>, Vec<_>) =
            changed(&old.types, &new.types).partition(|id| {
                new.types.get(id).is_some_and(|it| only_gains_labels(&old.types[id], it))
            });
        self.add_new_labels(extended);
        let definitions = (old.tables_apart_from(new).filter(is_reshaped).map(|it| it.id))
            .chain(changed(&old.views, &new.views))
            .chain(old.sequences.keys().copied().filter(|id| !new.sequences.contains_key(id)))
            .chain(changed(&old.routines, &new.routines))
            .chain(retyped)
            .chain(changed(&old.extensions, &new.extensions))
            .chain(relations.map(|it| it.relation).filter(|id| old.views.contains_key(id)))
            .chain(casts.flat_map(|cast| [cast.from, cast.to]).filter_map(named_by))
            .chain(old.namespaces.0.iter().filter(has_moved).map(|(_, &id)| id))
            .chain(lenders)
            .chain(old.security.changed_by(&new.security))
            .chain(later.secured.symmetric_difference(&access.secured).copied());
        self.definitions.extend(definitions);
        let altered = old.tables_altered_by(new).into_iter();
        self.objects.extend(altered.chain(changed(&old.sequences, &new.sequences)).chain(others));
        // Any other change of a table waits for those who have reached its rows, by whatever name.
        let mut tables = old.tables_redefined_by(new);
        tables.retain(|id| {
            old.tables.get(id).is_some_and(|it| !old.temporaries.contains_key(&it.namespace))
        });
        let has_gone = |&(name, role): &(&String, &Role)| {
            later.roles.get(name).is_none_or(|it| it.id != role.id)
        };
        let databases =
            access.databases.iter().filter(|it| later.databases.get(it.0) != Some(it.1));
        let alone = (tables.into_iter())
            .chain(access.roles.iter().filter(has_gone).map(|(_, role)| role.id))
            .chain(databases.map(|(_, &id)| id))
            .chain(changed(&old.feed.publications, &new.feed.publications));
        for id in alone {
            self.numbers
                .extend([Definer::Object(id), Definer::Definition(id)].map(Definer::number));
        }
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

    /// They make a difference only to whoever has listed the labels, or has had a value refused and so
    /// relies on the type as an object.
    fn add_new_labels(&mut self, mut enums: Vec<Oid>) {
        let old = self.old;
        enums.retain(|&id| !old.is_temporary(id));
        if enums.is_empty() {
            return;
        }
        self.extended = enums;
        self.add(Definer::Object(LABELS));
        self.add(Definer::Definition(LABELS));
        // What a check or the like reads is not among its statement's needs.
        let listers = old.definitions().into_iter().filter(|(_, it)| may_list_labels(it));
        let listers = BTreeSet::from_iter(listers.map(|(object, _)| object.oid()));
        let has_one = |table: &&Table| table.constraints().any(|(id, _)| listers.contains(&id));
        self.definitions.extend(old.tables.values().filter(has_one).map(|it| it.id));
        self.definitions.extend(listers);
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

    fn add_to_lists(&mut self) {
        let Redefinition { old, new, .. } = *self;
        let known = FxHashSet::from_iter(old.grantable().map(|(id, namespace, _)| (id, namespace)));
        for (id, namespace, kind) in new.grantable() {
            if !known.contains(&(id, namespace)) && !new.temporaries.contains_key(&namespace) {
                self.add(Definer::Contents { namespace, kind });
            }
        }
        for default in old.access.default_grants.symmetric_difference(&new.access.default_grants) {
            self.add(Definer::DefaultGrants { within: default.within, creator: default.creator });
        }
    }

    fn add_lost_attributes(&mut self) {
        let (access, later) = (&self.old.access, &self.new.access);
        let attributes = |access: &Access, role: &Role| {
            let replicates = access.replicators.contains(&role.id);
            let all = [role.superuser, role.creates_databases, role.creates_roles, replicates];
            all.map(|it| it || role.superuser)
        };
        for (name, role) in &access.roles {
            let kept = later.roles.get(name).map(|it| attributes(later, it)).unwrap_or_default();
            if attributes(access, role).into_iter().zip(kept).any(|(had, has)| had && !has) {
                self.add(Definer::Attributes(role.id));
            }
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
                self.definitions.extend((is_new && its == namespace).then_some(other));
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
            if grant.privilege == Privilege::Usage {
                let within = old.objects_in(|namespace| namespace == grant.object);
                within.into_iter().for_each(|id| self.add(Definer::public_right(id)));
            }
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
            }
            let (groups, later_groups) = (access.groups_of(name), later.groups_of(name));
            let (inherited, later_inherited) =
                (access.inherited_by(name), later.inherited_by(name));
            let left =
                groups.difference(&later_groups).chain(inherited.difference(&later_inherited));
            for left in left.filter_map(|it| access.roles.get(*it)) {
                self.add(Definer::Right { object: left.id, role: role.id });
            }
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
        lost.extend(old.objects_in(|namespace| lost.contains(&namespace)));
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
        let (mut objects, mut definitions) = (take(&mut self.objects), take(&mut self.definitions));
        // A temporary object has no other user, and nobody can be using a new one.
        let is_shared = |&id: &Oid| {
            // An index is looked for in every table.
            shardline_fiber::step(16 * old.tables.len());
            old.contains(id) && !old.is_temporary(id)
        };
        objects.retain(is_shared);
        definitions.retain(is_shared);
        objects.extend(&definitions);
        let extended = take(&mut self.extended);
        let users =
            if objects.is_empty() && extended.is_empty() { BTreeMap::new() } else { users(old) };
        let closure = |mut unseen: Vec<Oid>, leads_to: &dyn Fn(Oid, Oid) -> bool| {
            let mut seen = BTreeSet::new();
            while let Some(id) = unseen.pop() {
                if seen.insert(id) {
                    unseen.extend(
                        users.get(&id).into_iter().flatten().filter(|&&it| leads_to(id, it)),
                    );
                }
            }
            seen
        };
        closure(objects, &|_, _| true).into_iter().for_each(|id| self.add(Definer::Object(id)));
        // A routine's statements rely on the types that they read values of.
        for id in
            closure(extended, &|_, _| true).into_iter().filter(|id| !old.routines.contains_key(id))
        {
            self.add(Definer::Object(id));
        }
        // A trigger's function is relied on by those for whom it has fired.
        let is_part = |id, user| old.triggers.get(&user).is_none_or(|it| it.routine != id);
        closure(definitions, &is_part).into_iter().for_each(|id| self.add(Definer::Definition(id)));
        if !self.numbers.is_empty() {
            self.add(Definer::Anything);
        }
        self.numbers
    }
}

fn only_gains_labels(old: &UserType, new: &UserType) -> bool {
    let (TypeBody::Enum(had), TypeBody::Enum(has)) = (&old.body, &new.body) else { return false };
    let has = BTreeSet::from_iter(has.iter().map(codec::encode));
    (&old.name, old.namespace) == (&new.name, new.namespace)
        && had.iter().all(|label| has.contains(&codec::encode(label)))
}

/// A name in Unicode escapes may be any.
fn may_list_labels(definition: &Definition) -> bool {
    let source = definition.source.to_ascii_lowercase();
    shardline_fiber::step(source.len());
    LABEL_FUNCTIONS.iter().chain(&["u&\""]).any(|name| source.contains(name))
        || definition.inlined.values().any(may_list_labels)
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
