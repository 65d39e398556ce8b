//! Row security: the policies of tables, and which roles they bind.
//!
//! `bind::policy` puts them in plans. [`Access::secured`](crate::access::Access) lists the tables
//! that have row security enabled.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardline_value::Result;

use super::{Definition, Oid, Schema};
use crate::{codec, error};

#[derive(Clone, Debug, Default)]
pub struct RowSecurity {
    pub policies: BTreeMap<Oid, Policy>,
    /// The tables whose policies bind their owners too.
    pub forced: BTreeSet<Oid>,
    /// The views with `security_barrier`.
    pub barriers: BTreeSet<Oid>,
    /// The cluster's roles with `BYPASSRLS`.
    pub bypassers: BTreeSet<Oid>,
}

/// Since cluster version 6.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Policy {
    pub id: Oid,
    pub name: String,
    pub table: Oid,
    /// `None` is `ALL`.
    pub command: Option<PolicyCommand>,
    /// A row must pass one permissive policy, and every restrictive one.
    pub is_permissive: bool,
    /// Empty for `PUBLIC`.
    pub roles: Vec<Oid>,
    pub using: Option<Definition>,
    pub with_check: Option<Definition>,
}

/// Since cluster version 6.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum PolicyCommand {
    Select,
    Insert,
    Update,
    Delete,
}

impl PolicyCommand {
    pub const ALL: [PolicyCommand; 4] = [Self::Select, Self::Insert, Self::Update, Self::Delete];

    pub fn sql(self) -> &'static str {
        ["SELECT", "INSERT", "UPDATE", "DELETE"][self as usize]
    }

    /// As in `pg_policy.polcmd`.
    pub fn letter(self) -> &'static str {
        ["r", "a", "w", "d"][self as usize]
    }
}

impl Policy {
    pub fn definitions(&self) -> impl Iterator<Item = &Definition> {
        self.using.iter().chain(&self.with_check)
    }
}

impl RowSecurity {
    /// Drops what it has of an object that has been dropped.
    pub fn forget(&mut self, id: Oid) {
        self.policies.remove(&id);
        self.forced.remove(&id);
        self.barriers.remove(&id);
    }

    /// The tables and views that a later schema guards otherwise.
    pub fn changed_by(&self, later: &RowSecurity) -> BTreeSet<Oid> {
        let mut changed = &(&self.forced ^ &later.forced) | &(&self.barriers ^ &later.barriers);
        for (one, other) in [(self, later), (later, self)] {
            let differs = |it: &&Policy| {
                codec::encode(&Some(it)) != codec::encode(&other.policies.get(&it.id))
            };
            changed.extend(one.policies.values().filter(differs).map(|it| it.table));
        }
        changed
    }
}

impl Schema {
    /// Whether any table of this database has row security enabled.
    pub fn has_row_security(&self) -> bool {
        self.access.secured.iter().any(|id| self.tables.contains_key(id))
    }

    pub fn bypasses_policies(&self, role: Oid) -> bool {
        self.security.bypassers.contains(&role) || self.access.is_superuser(role)
    }

    /// Whether a role reaches a table's rows only through its policies.
    pub fn is_policed(&self, table: Oid, role: Oid) -> bool {
        self.access.secured.contains(&table)
            && !self.bypasses_policies(role)
            && (self.security.forced.contains(&table)
                || !self.access.has_rights_of(role, self.access.owner_of(table)))
    }

    /// The same for any name by which its rows can be reached: its own, or that of a table above it.
    pub fn hides_rows_from(&self, table: Oid, role: Oid) -> bool {
        let mut names = self.tables.get(&table).into_iter().flat_map(|it| self.ancestry(it));
        !self.access.secured.is_empty() && names.any(|it| self.is_policed(it.id, role))
    }

    pub fn policies_on(&self, table: Oid) -> impl Iterator<Item = &Policy> {
        self.security.policies.values().filter(move |it| it.table == table)
    }

    /// Those that apply to a role's command, by name.
    pub fn policies_for(&self, table: Oid, command: PolicyCommand, role: Oid) -> Vec<&Policy> {
        let applies = |it: &&Policy| {
            it.command.is_none_or(|own| own == command)
                && (it.roles.is_empty()
                    || it.roles.iter().any(|&named| self.access.has_rights_of(role, named)))
        };
        let mut policies = Vec::from_iter(self.policies_on(table).filter(applies));
        policies.sort_by_key(|it| &it.name);
        policies
    }

    /// Whether the same policies decide which of a table's rows a role reaches under another schema.
    pub fn polices_as(&self, other: &Schema, table: Oid, role: Oid) -> bool {
        let rules = |schema: &Schema| {
            let all = || PolicyCommand::ALL.map(|it| schema.policies_for(table, it, role));
            schema.is_policed(table, role).then(|| codec::encode(&all()))
        };
        rules(self) == rules(other)
    }

    pub fn policy_named(&self, table: Oid, name: &str) -> Result<&Policy> {
        self.policies_on(table).find(|it| it.name == name).ok_or_else(|| {
            let table = self.relation_name(table).unwrap_or_default();
            error!(UNDEFINED_OBJECT, "policy \"{name}\" for table \"{table}\" does not exist")
        })
    }
}
