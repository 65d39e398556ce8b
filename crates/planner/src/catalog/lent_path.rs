//! The search path of work that borrows a role's rights, but sets no path of its own.
//!
//! As in PostgreSQL, a `SECURITY DEFINER` routine or a foreign key's action goes by its caller's
//! path. But the caller must not gain by that, so a name that it has steered to a lesser role's
//! object is refused. It is never given another meaning.
//!
//! Only the setting travels with the work. So where this could happen the setting says who chose it,
//! and what the names would mean otherwise: `tenant, public, "$caller 16390", "$user", public`.
//! If one definer calls another, it names each caller, after the entries that this one could choose.

use std::collections::BTreeSet;

use shardline_value::Result;

use super::{DEFAULT_SEARCH_PATH, Oid, PG_CATALOG, PG_TEMP, SYSTEM_NAMESPACES, Schema, names_in};
use crate::access::Privilege;
use crate::error;
use crate::parse::QualifiedName;
use crate::parse::lexer::quote_if_needed;

/// Begins the entry that names the caller.
pub const CALLER: &str = "$caller ";

#[derive(Clone, Debug)]
pub(super) struct LentPath {
    /// Each with the namespaces that it may have chosen.
    callers: Vec<(Oid, Vec<Oid>)>,
    /// The namespaces that the work would search if its caller had no say.
    own: Vec<Oid>,
    /// In a sweep, those of the default path. No client has chosen to go by the stored one there, so
    /// it must not let a lesser role hide what is in them.
    defaults: Vec<Oid>,
}

/// The role that an entry of a path names as its caller, if it is such an entry.
pub(super) fn caller_in(entry: &str) -> Option<Oid> {
    entry.strip_prefix(CALLER)?.parse().ok().map(Oid)
}

impl Schema {
    /// The search path that a role's own sessions start with.
    pub fn search_path_of(&self, role: Oid) -> &str {
        let own = self.access.role(role).map(|(_, it)| &it.settings);
        let mut stored = own.into_iter().chain(self.access.database_settings.get(&self.database));
        let path = stored.find_map(|all| all.iter().find(|(name, _)| name == "search_path"));
        path.map_or(DEFAULT_SEARCH_PATH, |(_, path)| path)
    }

    /// That path, if it is its database's, and so was chosen by an owner that lacks the role's rights.
    fn path_of_lesser_owner(&self, role: Oid) -> Option<Vec<String>> {
        let has_path = |all: &[(String, String)]| all.iter().any(|it| it.0 == "search_path");
        (has_path(self.access.database_settings.get(&self.database)?)
            && !has_path(&self.access.role(role)?.1.settings)
            && !self.access.has_rights_of(self.owner_of(self.database), role))
        .then(|| names_in(self.search_path_of(role)))
    }

    /// The path for work that acts as `owner`, and belongs to the namespace `home`. That and the
    /// owner's own path follow the caller's. Given its own result, it gives the same.
    pub fn lend_path(&self, path: Option<&str>, caller: Oid, owner: Oid, home: Oid) -> String {
        let doubtful = self.path_of_lesser_owner(owner);
        let mut own = names_in(match doubtful {
            Some(_) => DEFAULT_SEARCH_PATH,
            None => self.search_path_of(owner),
        });
        // Whoever may create namespaces could make one with the owner's name.
        let is_squatted = (self.namespace_on_path("$user", owner))
            .is_some_and(|id| !self.access.has_rights_of(self.owner_of(id), owner));
        own.retain(|name| !is_squatted || name != "$user");
        let home = self.namespace_name(home);
        if !own.iter().any(|name| name == home) {
            own.insert(0, home.into());
        }
        let mut names = names_in(path.unwrap_or(DEFAULT_SEARCH_PATH));
        // With the default path, plans are shared and the caller is not known.
        let is_trusted = path.is_some() && self.access.has_rights_of(caller, owner);
        let last = doubtful.iter().flatten().filter(|name| *name != PG_CATALOG);
        let last = last.filter(|name| caller_in(name).is_none() && !own.contains(name));
        let missing = own.iter().chain(last).filter(|name| !names.contains(name));
        let missing = Vec::from_iter(missing.cloned());
        let is_safe = |name: &String| match self.namespace_on_path(name, owner) {
            Some(id) => !self.barred.contains(&id) && self.is_trusted_namespace(id, owner),
            None => name == "$user" || name == PG_TEMP,
        };
        let is_chosen = |name: &&String| !own.contains(name);
        let is_unsteered = is_trusted
            || [&names[..], &missing].concat() == own
            || names.iter().chain(missing.iter().filter(is_chosen)).all(is_safe);
        names.extend(missing);
        if !is_unsteered {
            // Definers that call each other must not make it longer each time.
            let (entry, mut seen) = (format!("{CALLER}{}", caller.0), BTreeSet::new());
            names.retain(|name| *name != entry && seen.insert(name.clone()));
            names.push(entry);
            names.extend(own);
        }
        Vec::from_iter(names.iter().map(|name| quote_if_needed(name))).join(", ")
    }

    pub(super) fn read_lent_path(
        &self,
        names: &[String],
        role: Oid,
        is_sweep: bool,
    ) -> Option<LentPath> {
        let entries = names.iter().enumerate().filter_map(|(at, it)| Some((at, caller_in(it)?)));
        let chosen = |at| names[..at].iter().filter_map(|it| self.namespace_on_path(it, role));
        let callers = entries.clone().map(|(at, caller)| (caller, chosen(at).collect())).collect();
        let names = &names[entries.clone().next_back()?.0 + 1..];
        let built_in = names.iter().all(|it| it != PG_CATALOG).then_some(SYSTEM_NAMESPACES[0].0);
        let own = names.iter().filter_map(|name| self.namespace_on_path(name, role));
        let defaults = names_in(DEFAULT_SEARCH_PATH);
        let defaults = defaults.iter().filter_map(|name| self.namespace_on_path(name, role));
        let defaults = defaults.chain([SYSTEM_NAMESPACES[0].0]).filter(|_| is_sweep).collect();
        Some(LentPath { callers, own: built_in.into_iter().chain(own).collect(), defaults })
    }

    fn namespace_on_path(&self, name: &str, role: Oid) -> Option<Oid> {
        match name {
            "$user" => self.find_namespace(self.access.role(role)?.0),
            PG_TEMP => None,
            _ => self.find_namespace(name),
        }
    }

    /// Whether only those with a role's rights have made, or could make, what is in a namespace.
    fn is_trusted_namespace(&self, namespace: Oid, role: Oid) -> bool {
        let objects = (self.tables.values().map(|it| (it.id, it.namespace)))
            .chain(self.views.values().map(|it| (it.id, it.namespace)))
            .chain(self.sequences.values().map(|it| (it.id, it.namespace)))
            .chain(self.routines.values().map(|it| (it.id, it.namespace)))
            .chain(self.types.values().map(|it| (it.id, it.namespace)));
        let objects = objects.filter(|it| it.1 == namespace).map(|it| it.0).chain([namespace]);
        let creators = (self.access.grants.iter())
            .filter(|it| (it.object, it.privilege) == (namespace, Privilege::Create))
            .map(|it| self.access.roles.get(&it.role).map(|it| it.id));
        let makers = objects.map(|id| Some(self.access.owner_of(id))).chain(creators);
        (BTreeSet::from_iter(makers).into_iter())
            .all(|maker| maker.is_some_and(|it| self.access.has_rights_of(it, role)))
            && self.lesser_triggers(role).all(|(on, _)| self.namespace_of(on) != Some(namespace))
    }

    /// The relations whose triggers call what a role that lacks another's rights has made, with that role.
    fn lesser_triggers(&self, role: Oid) -> impl Iterator<Item = (Oid, Oid)> {
        let calls = self.triggers.values().flat_map(|trigger| {
            let used = trigger.condition.iter().flat_map(|it| &it.dependencies).map(|it| it.oid());
            let called = used.chain([trigger.routine]).filter_map(|id| self.routines.get(&id));
            called.filter(|it| !it.is_definer).map(|it| (trigger.relation, self.owner_of(it.id)))
        });
        calls.filter(move |&(_, maker)| !self.access.has_rights_of(maker, role))
    }

    /// Fails if a relation, a routine or a type is what a name means only by a caller's choice, and
    /// the caller could gain by that.
    pub fn check_unsteered(&self, name: QualifiedName, found: Oid) -> Result<()> {
        let (Some(lent), Some(role), None) = (&self.lent_path, self.borrowed, name.namespace)
        else {
            return Ok(());
        };
        let namespace = self.namespace_of(found).unwrap_or_default();
        let holds = |namespace: Oid| match self.routines.contains_key(&found) {
            true if namespace == SYSTEM_NAMESPACES[0].0 => {
                crate::system::is_built_in(name.name) || shardline_value::is_aggregate(name.name)
            }
            true => {
                self.routines.values().any(|it| it.namespace == namespace && it.name == name.name)
            }
            false if namespace == SYSTEM_NAMESPACES[0].0 => match self.types.get(&found) {
                Some(ty) => self.precedes_built_ins(ty.namespace),
                None => crate::system::find_table(None, name.name).is_some(),
            },
            false => {
                self.relation_in(namespace, name.name).is_some()
                    || self.type_in(namespace, name.name).is_some()
            }
        };
        let meant = lent.own.iter().copied().find(|&it| holds(it));
        // An overload in one of its own namespaces is chosen by its types, whatever the order.
        let is_overload = self.routines.get(&found).is_some_and(|routine| {
            lent.own.contains(&namespace)
                && !self.precedes_built_ins(namespace)
                && self.routines.values().all(|it| {
                    it.id == found
                        || !lent.own.contains(&it.namespace)
                        || (&it.name, it.signature()) != (&routine.name, routine.signature())
                })
        });
        let is_meant = meant == Some(namespace) || is_overload;
        let hides =
            !lent.defaults.contains(&namespace) && lent.defaults.iter().any(|&it| holds(it));
        if is_meant && !hides || self.temporary == Some(namespace) {
            return Ok(());
        }
        let namesakes =
            || self.all_namespaces().map(|it| it.0).filter(|&it| it != namespace && holds(it));
        let is_part = |relation| {
            let table = self.tables.get(&relation);
            relation == found || table.is_some_and(|it| self.ancestry(it).any(|it| it.id == found))
        };
        let owner = Some(self.owner_of(found)).filter(|&it| !self.access.has_rights_of(it, role));
        let mut makers =
            (self.lesser_triggers(role).filter(|it| is_part(it.0)).map(|it| it.1)).chain(owner);
        let callers = || lent.callers.iter().filter(|it| it.1.contains(&namespace)).map(|it| it.0);
        // The one who made it may have taken on the caller's role.
        let is_callers = |maker| {
            let can_become =
                |it| self.access.role(it).is_some_and(|it| self.access.is_member(maker, it.0));
            callers().any(|it| self.access.has_rights_of(it, maker) || can_become(it))
        };
        // A database's owner may give a name its meaning, but not take it from a trusted object.
        let is_databases = (self.path_of_lesser_owner(role).iter().flatten())
            .any(|it| self.namespace_on_path(it, role) == Some(namespace));
        let could_gain = |maker| match is_databases {
            true => meant.is_some() || namesakes().any(|it| self.is_trusted_namespace(it, role)),
            false => is_callers(maker) || namesakes().next().is_some(),
        };
        let is_barred = |it| !self.access.rights_of(it).has((namespace, Privilege::Usage));
        let reason = if makers.any(could_gain) {
            "has an owner or a trigger that lacks the rights with which it would be used"
        } else if !is_meant && meant.is_some() && callers().any(is_barred) {
            "is in a schema that the caller may not use"
        } else {
            return Ok(());
        };
        let found = self.qualify(namespace, name.name);
        Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied to take {found} for \"{name}\"")
            .with_detail(format!("The caller's search_path leads to {found}, which {reason}."))
            .with_hint("Give the function a SET search_path clause, or qualify the name."))
    }
}
