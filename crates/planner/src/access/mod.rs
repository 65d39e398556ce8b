//! Roles, and what each may do. They are part of the schema, so a change is a transaction like any
//! other, and holds on every node from the moment that it commits.
//!
//! A view, a foreign key's action and a `SECURITY DEFINER` function act with their owner's rights.

mod column;
mod last_rights;
mod lending;
pub mod lockout;
mod owner;
mod verifier;

use std::collections::{BTreeMap, BTreeSet};

pub use column::ColumnUse;
pub use last_rights::LastRights;
pub use lending::Obsolete;
pub use owner::{DefaultGrant, GrantKind};
use serde::{Deserialize, Serialize};
use shardline_value::{Result, SqlError};
pub use verifier::Verifier;

use crate::catalog::{Definer, FIRST_PUBLIC, Oid, Schema, trace};
use crate::error;
use crate::settings::{MAX_SIZE, bytes_in};

/// The database that every cluster starts with.
pub const DATABASE: &str = "shardline";
pub const DATABASE_ID: Oid = Oid(1);
/// `postgres`, which tools connect to in order to make another database, and its `public`.
pub const MAINTENANCE_DATABASE_ID: Oid = Oid(5);
pub const MAINTENANCE_PUBLIC: Oid = Oid(2201);
/// The role that every cluster starts with. It cannot be dropped or demoted.
pub const SUPERUSER: &str = "shardline";
pub const SUPERUSER_ID: Oid = Oid(10);
const MONITOR_ID: Oid = Oid(3373);
const SIGNAL_BACKEND_ID: Oid = Oid(4200);
/// The uses of whatever is granted to a role of this name go in the audit log.
pub const AUDITOR: &str = "shardline_audit";
/// Stands for every role.
pub const PUBLIC: &str = "public";

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Access {
    pub roles: BTreeMap<String, Role>,
    pub databases: BTreeMap<String, Oid>,
    /// What each database's sessions start with.
    pub database_settings: BTreeMap<Oid, Vec<(String, String)>>,
    pub grants: BTreeSet<Grant>,
    /// The role that owns each object, unless that is the built-in superuser.
    pub owners: BTreeMap<Oid, Oid>,
    pub default_grants: BTreeSet<DefaultGrant>,
    /// The tables with row-level security. [`crate::catalog::RowSecurity`] has their policies.
    pub secured: BTreeSet<Oid>,
    /// The roles with the attribute `REPLICATION`, which may use slots and so read all that is published.
    pub replicators: BTreeSet<Oid>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Role {
    pub id: Oid,
    pub superuser: bool,
    pub can_login: bool,
    pub creates_databases: bool,
    /// It may change the roles that are no superusers.
    pub creates_roles: bool,
    pub verifier: Option<Verifier>,
    /// When its password stops working, as a `timestamptz`.
    pub valid_until: Option<i64>,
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
    References,
    Trigger,
    Create,
    Connect,
    Temporary,
    /// Needed but never granted: any of `UPDATE`, `DELETE` and `TRUNCATE`.
    AnyChange,
    /// The same, or `INSERT`.
    AnyWrite,
    /// Never lacking. It only says that the statement uses the object.
    Nothing,
    /// On a role, and held by that role alone. A plan needs it if it was made by the role's policies.
    /// Only a statement's coordinator checks it, so it never travels. Since cluster version 6.
    Identity,
    /// On the column at this position. Since cluster version 6.
    OnColumn(ColumnUse, u16),
    /// Needed but never granted. Since cluster version 6.
    OnAnyColumn(ColumnUse),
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
        let grants = [
            (DATABASE_ID, Privilege::Connect),
            (DATABASE_ID, Privilege::Temporary),
            (FIRST_PUBLIC, Privilege::Usage),
            (MAINTENANCE_DATABASE_ID, Privilege::Connect),
            (MAINTENANCE_DATABASE_ID, Privilege::Temporary),
            (MAINTENANCE_PUBLIC, Privilege::Usage),
        ];
        Access {
            roles: [
                (SUPERUSER.into(), superuser),
                ("pg_monitor".into(), Role::new(MONITOR_ID)),
                ("pg_signal_backend".into(), Role::new(SIGNAL_BACKEND_ID)),
            ]
            .into(),
            databases: [
                (DATABASE.into(), DATABASE_ID),
                ("postgres".into(), MAINTENANCE_DATABASE_ID),
            ]
            .into(),
            database_settings: BTreeMap::new(),
            grants: grants
                .map(|(object, privilege)| Grant { object, privilege, role: PUBLIC.into() })
                .into(),
            owners: BTreeMap::new(),
            default_grants: BTreeSet::new(),
            secured: BTreeSet::new(),
            replicators: BTreeSet::new(),
        }
    }
}

impl Grant {
    /// Every role may call an extension's functions, unless this is among the grants.
    pub fn closing(extension: Oid) -> Grant {
        Grant { object: extension, privilege: Privilege::Nothing, role: PUBLIC.into() }
    }
}

impl Role {
    pub fn new(id: Oid) -> Role {
        Role {
            id,
            superuser: false,
            can_login: false,
            valid_until: None,
            creates_databases: false,
            creates_roles: false,
            verifier: None,
            member_of: BTreeSet::new(),
            inherits: true,
            settings: Vec::new(),
        }
    }
}

impl Privilege {
    pub fn is_for_rows(self) -> bool {
        matches!(
            self.whole(),
            Privilege::Select | Privilege::Insert | Privilege::Update | Privilege::Delete
        )
    }

    /// As it is written in an ACL.
    pub fn letter(self) -> char {
        use Privilege::*;
        match self {
            Select => 'r',
            Insert => 'a',
            Update => 'w',
            Delete => 'd',
            Truncate => 'D',
            References => 'x',
            Trigger => 't',
            Usage => 'U',
            Execute => 'X',
            Create => 'C',
            Connect => 'c',
            Temporary => 'T',
            OnColumn(how, _) | OnAnyColumn(how) => how.on_table().letter(),
            AnyChange | AnyWrite | Nothing | Identity => unreachable!("these are never granted"),
        }
    }

    pub fn name(self) -> String {
        format!("{:?}", self.whole()).to_ascii_uppercase()
    }
}

impl Access {
    pub fn role(&self, id: Oid) -> Option<(&str, &Role)> {
        self.roles.iter().find(|(_, role)| role.id == id).map(|(name, role)| (&name[..], role))
    }

    pub fn database_named(&self, name: &str) -> Result<Oid> {
        let missing = || error!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist");
        self.databases.get(name).copied().map(trace::found).ok_or_else(missing)
    }

    pub fn role_named(&self, name: &str) -> Result<Oid> {
        self.roles.get(name).map(|it| trace::found(it.id)).ok_or_else(|| no_such_role(name))
    }

    /// A superuser has every attribute.
    fn has_attribute(&self, id: Oid, has: impl Fn(&Role) -> bool) -> bool {
        let has = self.role(id).is_some_and(|(_, role)| role.superuser || has(role));
        if has && id != SUPERUSER_ID {
            trace::note(Definer::Attributes(id));
        }
        has
    }

    pub fn may_create_databases(&self, id: Oid) -> bool {
        self.has_attribute(id, |role| role.creates_databases)
    }

    pub fn may_create_roles(&self, id: Oid) -> bool {
        self.has_attribute(id, |role| role.creates_roles)
    }

    /// A database's limit, in bytes.
    pub fn max_size(&self, database: Oid) -> Option<u64> {
        let (_, text) =
            self.database_settings.get(&database)?.iter().find(|it| it.0 == MAX_SIZE)?;
        bytes_in(text)
    }

    pub fn is_superuser(&self, id: Oid) -> bool {
        self.has_attribute(id, |_| false)
    }

    /// Whether an extension's functions have been revoked from `PUBLIC`.
    pub fn is_closed(&self, extension: Oid) -> bool {
        self.grants.contains(&Grant::closing(extension))
    }

    pub fn anyone_may(&self, object: Oid, privilege: Privilege) -> bool {
        self.grants.contains(&Grant { object, privilege, role: PUBLIC.into() })
    }

    /// Whether it may see every session's statements, and the keys of rows that are waited for.
    pub fn may_monitor(&self, id: Oid) -> bool {
        self.has_rights_of(id, MONITOR_ID)
    }

    /// Whether it may cancel or end the sessions of another, unless that is a superuser.
    pub fn may_signal(&self, id: Oid, other: Oid) -> bool {
        self.has_rights_of(id, other) || self.has_rights_of(id, SIGNAL_BACKEND_ID)
    }

    pub fn may_replicate(&self, id: Oid) -> bool {
        self.has_attribute(id, |_| self.replicators.contains(&id))
    }

    pub fn require_replication(&self, id: Oid) -> Result<()> {
        let message = "must be superuser or replication role to use replication slots";
        self.may_replicate(id)
            .then_some(())
            .ok_or_else(|| error!(INSUFFICIENT_PRIVILEGE, "{message}"))
    }

    /// A role that has been dropped while it was connected has none.
    pub fn rights_of(&self, id: Oid) -> Rights {
        match self.role(id) {
            None => Rights::Granted(BTreeSet::new()),
            Some((_, role)) if role.superuser => Rights::Superuser,
            Some((name, _)) => {
                let groups = self.inherited_by(name);
                let held = self.grants.iter().filter(|grant| groups.contains(&grant.role[..]));
                let held = held.map(|grant| (grant.object, grant.privilege));
                Rights::Granted(held.chain([(id, Privilege::Identity)]).collect())
            }
        }
    }

    /// Whether a role may take on another.
    pub fn is_member(&self, id: Oid, group: &str) -> bool {
        self.is_superuser(id) || self.is_among(id, group, Access::groups_of)
    }

    /// Whether a role's groups of some kind include one.
    fn is_among<'a>(
        &'a self,
        role: Oid,
        group: &str,
        groups: fn(&'a Access, &'a str) -> BTreeSet<&'a str>,
    ) -> bool {
        let is_among = self.role(role).is_some_and(|(name, _)| groups(self, name).contains(group));
        if is_among && let Some(group) = self.roles.get(group) {
            trace::note(Definer::Right { object: group.id, role });
        }
        is_among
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
}

impl Rights {
    pub fn has(&self, need: Need) -> bool {
        use Privilege::*;
        let has_any =
            |all: &[Privilege]| all.iter().any(|&privilege| self.has((need.0, privilege)));
        match (self, need.1) {
            (Rights::Superuser, _) | (_, Nothing) => true,
            (_, AnyChange) => has_any(&[Update, Delete, Truncate]),
            (_, AnyWrite) => has_any(&[Insert, AnyChange]),
            (Rights::Granted(held), OnColumn(how, _)) => {
                held.contains(&need) || held.contains(&(need.0, how.on_table()))
            }
            (Rights::Granted(held), OnAnyColumn(how)) => {
                let columns = (need.0, OnColumn(how, 0))..=(need.0, OnColumn(how, u16::MAX));
                held.range(columns).next().is_some() || held.contains(&(need.0, how.on_table()))
            }
            (Rights::Granted(held), _) => held.contains(&need),
        }
    }

    pub fn require(&self, schema: &Schema, needs: &[Need]) -> Result<()> {
        match needs.iter().find(|&&need| !self.has(need)) {
            None => Ok(()),
            Some((_, Privilege::Identity)) => Err(SqlError::unsupported(
                "a change of role between planning a statement with row-level security and running it",
            )),
            Some((object, _)) => {
                let (kind, name) = schema.kind_and_name(*object);
                Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied for {kind} {name}"))
            }
        }
    }
}

pub fn is_predefined(name: &str) -> bool {
    const PREDEFINED: &str = "pg_checkpoint pg_database_owner pg_execute_server_program pg_monitor \
        pg_read_all_data pg_read_all_settings pg_read_all_stats pg_read_server_files \
        pg_signal_backend pg_stat_scan_tables pg_write_all_data pg_write_server_files";
    PREDEFINED.split(' ').any(|predefined| predefined == name)
}

pub fn no_such_role(name: &str) -> SqlError {
    if is_predefined(name) {
        return SqlError::unsupported(format!("the predefined role {name}"));
    }
    error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
}
