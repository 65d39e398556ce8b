//! Roles, databases and namespaces, and privileges as the lists that PostgreSQL calls ACLs.

use std::collections::{BTreeMap, BTreeSet};

use shardline_value::Value;

use crate::access::{Access, Grant, GrantKind, PUBLIC, Privilege, Role, SUPERUSER_ID};
use crate::catalog::{Oid, SYSTEM_NAMESPACES, Schema};
use crate::system::table::{Record, record};

pub const DATABASE_DEFAULTS: &str = "encoding=6 datlocprovider=c datallowconn=t \
    dattablespace=1663 datcollate=C datctype=C";

/// Who holds which privilege.
type Holdings<'a> = BTreeSet<(&'a str, Privilege)>;

fn name_of(access: &Access, role: Oid) -> &str {
    access.role(role).map_or("", |(name, _)| name)
}

fn usual_holdings(access: &Access, kind: GrantKind, owner: Oid) -> Holdings<'_> {
    let own = kind.privileges().iter().map(|&privilege| (name_of(access, owner), privilege));
    own.chain(kind.public_privileges().iter().map(|&privilege| (PUBLIC, privilege))).collect()
}

/// Items such as `gate=ar/owner`. An empty name stands for every role.
fn spell(access: &Access, holdings: &Holdings, kind: GrantKind, owner: Oid) -> Vec<String> {
    let quoted = |name: &str| match name {
        PUBLIC => String::new(),
        _ if name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_') => name.into(),
        _ => format!("\"{}\"", name.replace('"', "\"\"")),
    };
    let owner = name_of(access, owner);
    let mut roles: Vec<&str> = holdings.iter().map(|(role, _)| *role).collect();
    roles.dedup();
    let is_open = !kind.public_privileges().is_empty();
    roles.sort_by_key(|&role| (!is_open || role != PUBLIC, role != owner));
    let item = |role| {
        let held = kind.privileges().iter().filter(|&&it| holdings.contains(&(role, it)));
        format!(
            "{}={}/{}",
            quoted(role),
            String::from_iter(held.map(|it| it.letter())),
            quoted(owner)
        )
    };
    roles.into_iter().map(item).collect()
}

/// What an object of this kind starts with.
pub fn default_acl(schema: &Schema, kind: GrantKind, owner: Oid) -> Vec<String> {
    spell(&schema.access, &usual_holdings(&schema.access, kind, owner), kind, owner)
}

/// `None` while it is the default.
pub(super) fn acl(schema: &Schema, object: Oid, kind: GrantKind) -> Option<Vec<String>> {
    let (access, owner) = (&schema.access, schema.access.owner_of(object));
    let first = Grant { object, privilege: Privilege::Select, role: String::new() };
    let grants = access.grants.range(first..).take_while(|grant| grant.object == object);
    let grants = grants.filter(|grant| grant.privilege.column().is_none());
    let mut holdings: Holdings = grants.map(|grant| (&*grant.role, grant.privilege)).collect();
    if schema.extensions.contains_key(&object) && !holdings.remove(&(PUBLIC, Privilege::Nothing)) {
        holdings.insert((PUBLIC, Privilege::Execute));
    }
    if owner == SUPERUSER_ID {
        holdings.extend(kind.privileges().iter().map(|&it| (name_of(access, owner), it)));
    }
    (holdings != usual_holdings(access, kind, owner)).then(|| spell(access, &holdings, kind, owner))
}

/// That of each of a relation's columns that has one, by its position.
pub(super) fn column_acls(schema: &Schema, relation: Oid) -> BTreeMap<usize, Vec<String>> {
    let (access, mut all) = (&schema.access, BTreeMap::<_, Holdings>::new());
    for grant in access.grants_on(relation) {
        if let Some(position) = grant.privilege.column() {
            all.entry(position).or_default().insert((&grant.role, grant.privilege.whole()));
        }
    }
    let owner = access.owner_of(relation);
    all.into_iter().map(|(at, it)| (at, spell(access, &it, GrantKind::Table, owner))).collect()
}

pub fn default_acls(schema: &Schema) -> Vec<Record> {
    let access = &schema.access;
    let mut lists = BTreeMap::<_, Holdings>::new();
    for grant in access.default_grants.iter().filter(|grant| schema.contains(grant.within)) {
        // Those of a namespace add to those of the database, which replace the usual ones.
        let holdings =
            lists.entry((grant.creator, grant.within, grant.kind)).or_insert_with(|| {
                let usual = usual_holdings(access, grant.kind, grant.creator);
                if grant.within == schema.database { usual } else { Holdings::new() }
            });
        match grant.is_granted {
            true => holdings.insert((&grant.role, grant.privilege)),
            false => holdings.remove(&(&*grant.role, grant.privilege)),
        };
    }
    let rows = lists.iter().zip(1u32 << 28..).map(|((&(creator, within, kind), holdings), oid)| {
        record! {
            oid: oid, defaclrole: creator, defaclacl: spell(access, holdings, kind, creator),
            defaclnamespace: if within == schema.database { Oid(0) } else { within },
            defaclobjtype: match kind {
                GrantKind::Table => "r",
                GrantKind::Sequence => "S",
                GrantKind::Routine => "f",
                GrantKind::Type => "T",
                GrantKind::Namespace | GrantKind::Database => "n",
            },
        }
    });
    rows.collect()
}

pub fn namespaces(schema: &Schema) -> Vec<Record> {
    let rows = schema.all_namespaces().map(|(id, name)| {
        let is_system = SYSTEM_NAMESPACES.iter().any(|(own, _)| *own == id);
        record! {
            oid: id, nspname: name, nspowner: schema.access.owner_of(id),
            nspacl: acl(schema, id, GrantKind::Namespace).filter(|_| !is_system),
        }
    });
    rows.collect()
}

pub fn databases(schema: &Schema) -> Vec<Record> {
    let rows = schema.access.databases.iter().map(|(name, &id)| {
        record! {
            oid: id, datname: name, datdba: schema.access.owner_of(id),
            datconnlimit: connection_limit(schema, id),
            datacl: acl(schema, id, GrantKind::Database),
        }
    });
    rows.collect()
}

fn connection_limit(schema: &Schema, id: Oid) -> i64 {
    schema.connection_limits.get(&id).map_or(-1, |&limit| limit.into())
}

fn role_row(schema: &Schema, name: &str, role: &Role) -> Record {
    let access = &schema.access;
    record! {
        oid: role.id, rolname: name, rolsuper: role.superuser, rolcanlogin: role.can_login,
        rolconnlimit: connection_limit(schema, role.id),
        rolvaliduntil: role.valid_until.map(Value::TimestampTz),
        rolinherit: role.inherits, rolreplication: access.may_replicate(role.id), rolbypassrls: schema.bypasses_policies(role.id),
        rolcreaterole: role.superuser || role.creates_roles, rolcreatedb: role.superuser || role.creates_databases,
    }
}

pub(super) fn spell_settings(settings: &[(String, String)]) -> Option<Vec<String>> {
    let spelled = settings.iter().map(|(name, value)| format!("{name}={value}"));
    (!settings.is_empty()).then(|| spelled.collect())
}

pub fn roles(schema: &Schema) -> Vec<Record> {
    let rows = schema.access.roles.iter().map(|(name, role)| {
        let rest = record! { rolpassword: "********", rolconfig: spell_settings(&role.settings) };
        [role_row(schema, name, role), rest].concat()
    });
    rows.collect()
}

pub fn with_passwords(schema: &Schema) -> Vec<Record> {
    let rows = schema.access.roles.iter().map(|(name, role)| {
        let password = role.verifier.as_ref().map(|verifier| verifier.spell());
        [role_row(schema, name, role), record! { rolpassword: password }].concat()
    });
    rows.collect()
}

pub fn settings(schema: &Schema) -> Vec<Record> {
    let of_roles = schema.access.roles.values().map(|role| (Oid(0), role.id, &role.settings));
    let of_databases = schema.access.database_settings.iter().map(|(&id, it)| (id, Oid(0), it));
    let rows = of_roles.chain(of_databases).filter_map(|(database, role, settings)| {
        Some(record! { setdatabase: database, setrole: role, setconfig: spell_settings(settings)? })
    });
    rows.collect()
}

pub fn memberships(schema: &Schema) -> Vec<Record> {
    let roles = &schema.access.roles;
    let rows = roles.values().flat_map(|member| {
        let groups = member.member_of.iter().filter_map(|name| roles.get(name));
        groups.map(|group| record! { roleid: group.id, member: member.id })
    });
    rows.collect()
}
