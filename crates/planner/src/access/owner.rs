//! Owners, and the privileges that a new object starts with.
//!
//! As in PostgreSQL, an owner's privileges are ordinary grants, which it can revoke from itself.
//! What it cannot lose is the right to change the object. The built-in superuser needs no grants,
//! and owns whatever has no other owner.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardline_value::Result;

use super::Privilege::{self, *};
use super::{Access, Grant, Need, PUBLIC, Role, SUPERUSER_ID};
use crate::catalog::{Definer, Oid, Schema, trace};

/// The kinds of object that have different privileges.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum GrantKind {
    Table,
    Sequence,
    Routine,
    Type,
    Namespace,
    Database,
}

/// From `ALTER DEFAULT PRIVILEGES`: a grant, or the lack of a usual one, for objects yet to be made.
#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct DefaultGrant {
    pub creator: Oid,
    /// A namespace, or a whole database.
    pub within: Oid,
    pub kind: GrantKind,
    pub privilege: Privilege,
    pub role: String,
    pub is_granted: bool,
}

impl GrantKind {
    pub fn privileges(self) -> &'static [Privilege] {
        match self {
            GrantKind::Table => &[Insert, Select, Update, Delete, Truncate, References, Trigger],
            GrantKind::Sequence => &[Select, Update, Usage],
            GrantKind::Routine => &[Execute],
            GrantKind::Type => &[Usage],
            GrantKind::Namespace => &[Usage, Create],
            GrantKind::Database => &[Create, Temporary, Connect],
        }
    }

    /// What every role may do with a new object.
    pub fn public_privileges(self) -> &'static [Privilege] {
        match self {
            GrantKind::Routine | GrantKind::Type => self.privileges(),
            GrantKind::Database => &[Temporary, Connect],
            GrantKind::Table | GrantKind::Sequence | GrantKind::Namespace => &[],
        }
    }
}

impl Access {
    pub fn owner_of(&self, object: Oid) -> Oid {
        self.owners.get(&object).copied().unwrap_or(SUPERUSER_ID)
    }

    /// Whether one role has all the privileges of another, without taking it on.
    pub fn has_rights_of(&self, role: Oid, other: Oid) -> bool {
        self.is_superuser(role)
            || self.role(other).is_some_and(|it| self.is_among(role, it.0, Access::inherited_by))
    }

    /// `places` are the object's database, and its namespace if it has one.
    pub fn add_object(&mut self, object: Oid, kind: GrantKind, places: &[Oid], owner: Oid) {
        self.transfer(object, kind, owner);
        let grant = |privilege, role: &str| Grant { object, privilege, role: role.into() };
        self.grants.extend(kind.public_privileges().iter().map(|&it| grant(it, PUBLIC)));
        for &within in places {
            trace::note(Definer::DefaultGrants { within, creator: owner });
            for default in &self.default_grants {
                if (default.creator, default.within, default.kind) == (owner, within, kind) {
                    match default.is_granted {
                        true => self.grants.insert(grant(default.privilege, &default.role)),
                        false => self.grants.remove(&grant(default.privilege, &default.role)),
                    };
                }
            }
        }
    }

    /// The new owner gets the old one's privileges.
    pub fn transfer(&mut self, object: Oid, kind: GrantKind, owner: Oid) {
        let name = |role| self.role(role).map(|(name, _)| name.to_owned());
        let old = self.owners.get(&object).copied().and_then(name);
        let new = name(owner).filter(|_| owner != SUPERUSER_ID);
        let privileges = match old {
            Some(old) => {
                let first = Grant { object, privilege: Select, role: String::new() };
                let all = first.clone()..Grant { object: Oid(object.0 + 1), ..first };
                let held = self.grants.extract_if(all, |it| it.role == old);
                held.map(|it| it.privilege).collect()
            }
            None => kind.privileges().to_vec(),
        };
        for privilege in privileges {
            self.grants.extend(new.clone().map(|role| Grant { object, privilege, role }));
        }
        match new {
            Some(_) => self.owners.insert(object, owner),
            None => self.owners.remove(&object),
        };
    }

    pub fn forget(&mut self, object: Oid) {
        self.owners.remove(&object);
        self.grants.retain(|grant| grant.object != object);
        self.secured.remove(&object);
        self.default_grants.retain(|default| default.within != object);
    }

    /// Takes away all that a role has been granted on some objects, or would be within them.
    pub fn revoke_all(&mut self, role: Oid, is_meant: impl Fn(Oid) -> bool) {
        let name = self.role(role).map_or("", |(name, _)| name).to_owned();
        let owns = |object| self.owners.get(&object) == Some(&role);
        self.grants.retain(|it| it.role != name || !is_meant(it.object) || owns(it.object));
        self.default_grants
            .retain(|it| (it.role != name && it.creator != role) || !is_meant(it.within));
    }

    pub fn is_depended_on(&self, name: &str) -> bool {
        let role = self.roles[name].id;
        self.grants.iter().any(|grant| grant.role == name)
            || self.owners.values().any(|&owner| owner == role)
            || self.default_grants.iter().any(|it| it.role == name || it.creator == role)
    }
}

impl Schema {
    pub fn require(&self, role: Oid, need: Need) -> Result<()> {
        trace::note(Definer::Right { object: need.0, role });
        self.access.rights_of(role).require(self, &[need])
    }

    /// Release 0.6 could leave an object to a role that had been dropped. This adds a role with no rights
    /// for each such, so that a backup can name it. Returns their names.
    pub fn add_stand_ins_for_roles(&mut self) -> BTreeSet<String> {
        let Access { owners, default_grants, roles, .. } = &mut self.access;
        let named = self.security.policies.values().flat_map(|it| &it.roles);
        let all = owners.values().chain(default_grants.iter().map(|it| &it.creator)).chain(named);
        let known = BTreeSet::from_iter(roles.values().map(|it| it.id));
        let stand_in = |&id: &Oid| {
            let name = format!("dropped_role_{}", id.0);
            roles.entry(name.clone()).or_insert_with(|| Role::new(id));
            name
        };
        all.filter(|id| !known.contains(id)).map(stand_in).collect()
    }

    /// An index is its table's owner's.
    pub fn owner_of(&self, object: Oid) -> Oid {
        let direct = self.access.owners.get(&object).copied();
        direct
            .or_else(|| Some(self.access.owner_of(self.index(object)?.0.id)))
            .unwrap_or(SUPERUSER_ID)
    }

    pub fn grant_kind(&self, object: Oid) -> GrantKind {
        match self.kind_and_name(object).0 {
            "table" | "view" | "materialized view" => GrantKind::Table,
            "sequence" => GrantKind::Sequence,
            "function" | "procedure" | "aggregate" => GrantKind::Routine,
            "schema" => GrantKind::Namespace,
            "database" => GrantKind::Database,
            _ => GrantKind::Type,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owner_that_has_been_dropped_gets_a_stand_in_with_no_rights() {
        let (mut schema, object, dropped) = (Schema::default(), Oid(20_000), Oid(20_001));
        schema.access.owners.insert(object, dropped);
        schema.add_stand_ins_for_roles();
        let (name, role) = schema.access.role(schema.owner_of(object)).unwrap();
        assert_eq!((name, role.superuser, role.can_login), ("dropped_role_20001", false, false));
    }
}
