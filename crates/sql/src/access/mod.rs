//! Roles, and what each may do. They are part of the schema, so a change is a transaction like any
//! other, and holds on every node from the moment that it commits.
//!
//! Only superusers may change the schema, so every object is theirs. Hence a view, a column's default
//! and a `SECURITY DEFINER` function all act with a superuser's rights. Anyone else needs a grant.

mod verifier;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardline_value::{Result, SqlError};
pub use verifier::Verifier;

use crate::catalog::{Oid, Schema};
use crate::{bail, error};

pub const DATABASE: &str = "shardline";
/// The role that every cluster starts with. It cannot be dropped or demoted.
pub const SUPERUSER: &str = "shardline";
pub const SUPERUSER_ID: Oid = Oid(10);
/// Stands for every role.
pub const PUBLIC: &str = "public";

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Access {
    pub roles: BTreeMap<String, Role>,
    pub grants: BTreeSet<Grant>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Role {
    pub id: Oid,
    pub superuser: bool,
    pub can_login: bool,
    pub verifier: Option<Verifier>,
    /// It may take on these roles.
    pub member_of: BTreeSet<String>,
    /// Whether it has their privileges without taking them on.
    pub inherits: bool,
    /// What its sessions start with.
    pub settings: Vec<(String, String)>,
}

#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Grant {
    pub object: Oid,
    pub privilege: Privilege,
    pub role: String,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Privilege {
    Select,
    Insert,
    Update,
    Delete,
    Truncate,
    Usage,
    Execute,
    /// Needed but never granted: any of `UPDATE`, `DELETE` and `TRUNCATE`.
    AnyChange,
    /// The same, or `INSERT`.
    AnyWrite,
}

/// A privilege that a statement cannot run without.
pub type Need = (Oid, Privilege);

/// All that one role may do.
pub enum Rights {
    Superuser,
    Granted(BTreeSet<Need>),
}

impl Default for Access {
    fn default() -> Access {
        let superuser = Role { superuser: true, can_login: true, ..Role::new(SUPERUSER_ID) };
        Access { roles: [(SUPERUSER.into(), superuser)].into(), grants: BTreeSet::new() }
    }
}

impl Role {
    pub(crate) fn new(id: Oid) -> Role {
        Role {
            id,
            superuser: false,
            can_login: false,
            verifier: None,
            member_of: BTreeSet::new(),
            inherits: true,
            settings: Vec::new(),
        }
    }
}

impl Privilege {
    pub fn name(self) -> String {
        format!("{self:?}").to_ascii_uppercase()
    }
}

impl Access {
    pub fn role(&self, id: Oid) -> Option<(&str, &Role)> {
        self.roles.iter().find(|(_, role)| role.id == id).map(|(name, role)| (&name[..], role))
    }

    pub fn is_superuser(&self, id: Oid) -> bool {
        self.role(id).is_some_and(|(_, role)| role.superuser)
    }

    /// A role that has been dropped while it was connected has none.
    pub fn rights_of(&self, id: Oid) -> Rights {
        match self.role(id) {
            None => Rights::Granted(BTreeSet::new()),
            Some((_, role)) if role.superuser => Rights::Superuser,
            Some((name, _)) => {
                let groups = self.inherited_by(name);
                let held = self.grants.iter().filter(|grant| groups.contains(&grant.role[..]));
                Rights::Granted(held.map(|grant| (grant.object, grant.privilege)).collect())
            }
        }
    }

    /// Whether a role may take on another.
    pub fn is_member(&self, id: Oid, group: &str) -> bool {
        self.role(id).is_some_and(|(name, it)| it.superuser || self.groups_of(name).contains(group))
    }

    /// The role itself, and all that it belongs to, however indirectly.
    pub fn groups_of<'a>(&'a self, name: &'a str) -> BTreeSet<&'a str> {
        self.groups_through(name, |_| true)
    }

    /// Those of them whose privileges it has.
    pub fn inherited_by<'a>(&'a self, name: &'a str) -> BTreeSet<&'a str> {
        self.groups_through(name, |role| role.inherits)
    }

    fn groups_through<'a>(
        &'a self,
        name: &'a str,
        leads_on: fn(&Role) -> bool,
    ) -> BTreeSet<&'a str> {
        let (mut groups, mut unseen) = (BTreeSet::new(), vec![PUBLIC, name]);
        while let Some(name) = unseen.pop() {
            if groups.insert(name)
                && let Some(role) = self.roles.get(name).filter(|role| leads_on(role))
            {
                unseen.extend(role.member_of.iter().map(String::as_str));
            }
        }
        groups
    }

    /// As in PostgreSQL, anyone may call a new routine until that is revoked.
    pub fn open_routine(&mut self, object: Oid) {
        self.grants.insert(Grant { object, privilege: Privilege::Execute, role: PUBLIC.into() });
    }
}

impl Rights {
    pub fn has(&self, need: Need) -> bool {
        use Privilege::*;
        let has_any =
            |all: &[Privilege]| all.iter().any(|&privilege| self.has((need.0, privilege)));
        match (self, need.1) {
            (Rights::Superuser, _) => true,
            (_, AnyChange) => has_any(&[Update, Delete, Truncate]),
            (_, AnyWrite) => has_any(&[Insert, AnyChange]),
            (Rights::Granted(held), _) => held.contains(&need),
        }
    }

    pub fn require(&self, schema: &Schema, needs: &[Need]) -> Result<()> {
        let Some((object, _)) = needs.iter().find(|&&need| !self.has(need)) else { return Ok(()) };
        let (kind, name) = match schema.routines.get(object) {
            Some(routine) if routine.is_procedure => ("procedure", Some(&routine.name[..])),
            Some(routine) => ("function", Some(&routine.name[..])),
            None if schema.views.contains_key(object) => ("view", schema.relation_name(*object)),
            None if schema.tables.contains_key(object) => ("table", schema.relation_name(*object)),
            None => ("sequence", schema.relation_name(*object)),
        };
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied for {kind} {}", name.unwrap_or_default())
    }
}

pub fn no_such_role(name: &str) -> SqlError {
    const PREDEFINED: &str = "pg_checkpoint pg_database_owner pg_execute_server_program pg_monitor \
        pg_read_all_data pg_read_all_settings pg_read_all_stats pg_read_server_files \
        pg_signal_backend pg_stat_scan_tables pg_write_all_data pg_write_server_files";
    if PREDEFINED.split(' ').any(|predefined| predefined == name) {
        return SqlError::unsupported(format!("the predefined role {name}"));
    }
    error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
}
