//! Asking who may do what.

use shardline_value::{Result, Type, Value};

use super::{Call, Lookup, array};
use crate::access::{ColumnUse, GrantKind, PUBLIC, Privilege, Rights, is_predefined};
use crate::catalog::{Oid, SYSTEM_NAMESPACES};
use crate::system::pg_catalog::{column_at, columns_of, default_acl};
use crate::system::table_with_oid;
use crate::{bail, error};

const WITH_GRANT_OPTION: &str = " WITH GRANT OPTION";

pub(super) fn lookups() -> Vec<Lookup> {
    use GrantKind::{Database, Namespace, Routine, Sequence, Table};
    const fn lookup(name: &'static str, body: fn(&Call) -> Result<Value>) -> Lookup {
        Lookup { name, arguments: &[], result: Type::BOOL, body }
    }
    let functions = [
        lookup("has_table_privilege", |call| call.has_privilege(Table, 2)),
        lookup("has_any_column_privilege", |call| call.has_privilege_on(Table, 2, true)),
        lookup("has_column_privilege", |call| call.has_privilege(Table, 3)),
        lookup("has_sequence_privilege", |call| call.has_privilege(Sequence, 2)),
        lookup("has_function_privilege", |call| call.has_privilege(Routine, 2)),
        lookup("has_type_privilege", |call| call.has_privilege(GrantKind::Type, 2)),
        lookup("has_schema_privilege", |call| call.has_privilege(Namespace, 2)),
        lookup("has_database_privilege", |call| call.has_privilege(Database, 2)),
    ];
    let mut all = Vec::new();
    for function in functions {
        let columns: &[&[_]] = match function.name {
            "has_column_privilege" => &[&[Type::TEXT], &[Type::INT2]],
            _ => &[&[]],
        };
        for role in [&[][..], &[Type::NAME], &[Type::OID]] {
            for object in [Type::TEXT, Type::OID] {
                all.extend(columns.iter().map(|column| {
                    let arguments = [role, &[object], column, &[Type::TEXT]].concat().leak();
                    Lookup { arguments, ..function }
                }));
            }
        }
    }
    // `information_schema` names the role by this. So a definer's cursor over it can show what its
    // reader may see, and is not refused as one that asks for its role.
    let body = |call: &Call| Ok(call.role.into());
    all.push(Lookup { name: "_pg_viewer", arguments: &[], result: Type::OID, body });
    let is_active = lookup("row_security_active", |call| {
        Ok(call.schema().is_policed(call.relation(0)?, call.role).into())
    });
    all.extend([&[Type::TEXT], &[Type::OID]].map(|arguments| Lookup { arguments, ..is_active }));
    all
}

impl Call<'_> {
    /// The role that is asked about, which is `None` for `PUBLIC`, and the position of the next
    /// argument. A call that leaves the role out has `count` arguments.
    fn subject(&self, count: usize) -> Result<(Option<Oid>, usize)> {
        Ok(match self.arguments[0].as_str() {
            _ if self.arguments.len() == count => (Some(self.role), 0),
            Some(PUBLIC) => (None, 1),
            Some(name) => (Some(self.role_named(name)?), 1),
            None => (Some(self.oid()), 1),
        })
    }

    /// The words in the last argument. Any one of them will do.
    fn asked(&self) -> impl Iterator<Item = String> {
        self.text(self.arguments.len() - 1).split(',').map(|word| word.trim().to_ascii_uppercase())
    }

    fn has_privilege(&self, kind: GrantKind, count: usize) -> Result<Value> {
        self.has_privilege_on(kind, count, false)
    }

    fn has_privilege_on(&self, kind: GrantKind, count: usize, any_column: bool) -> Result<Value> {
        if self.arguments.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        let (schema, (role, at)) = (self.schema(), self.subject(count)?);
        let object = match kind {
            GrantKind::Table | GrantKind::Sequence => self.relation(at)?,
            GrantKind::Routine => self.routine_by_signature(at)?,
            GrantKind::Type => self.type_oid(at)?,
            GrantKind::Namespace => self.object(at, |name| schema.namespace_named(name))?,
            GrantKind::Database => self.object(at, |name| schema.access.database_named(name))?,
        };
        let number = match (count, self.arguments[at + 1].as_str()) {
            (3, Some(name)) => {
                match columns_of(schema, object).iter().position(|it| it.name == name) {
                    Some(before) => Some(before as i64 + 1),
                    None => bail!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"),
                }
            }
            (3, None) => self.arguments[at + 1].as_int(),
            _ => None,
        };
        let column = number.and_then(|number| column_at(schema, object, number));
        let open = self.open_privilege(kind, object);
        if open.is_none() && !object.is_built_in() && schema.kind_and_name(object).0.is_empty() {
            return Ok(Value::Null);
        }
        let mut has_any = false;
        for word in self.asked() {
            let name = word.strip_suffix(WITH_GRANT_OPTION).unwrap_or(&word);
            let is_meant =
                |it: &&Privilege| it.name() == if name == "TEMP" { "TEMPORARY" } else { name };
            let unknown =
                || error!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{word}\"");
            let privilege = *kind.privileges().iter().find(is_meant).ok_or_else(unknown)?;
            let need = match (ColumnUse::of(privilege), column) {
                (Some(how), Some(position)) => (object, how.on(position)),
                (Some(how), None) if any_column => (object, Privilege::OnAnyColumn(how)),
                _ => (object, privilege),
            };
            has_any |= match role {
                // Only an owner can grant.
                _ if name != word => role
                    .is_some_and(|role| schema.access.has_rights_of(role, schema.owner_of(object))),
                _ if open == Some(privilege) => true,
                Some(role) => self.database.rights(role).has(need),
                None => {
                    let open = schema.access.grants_on(object).filter(|it| it.role == PUBLIC);
                    Rights::Granted(open.map(|it| (object, it.privilege)).collect()).has(need)
                }
            };
        }
        Ok(has_any.into())
    }

    /// What every role may do with something that is built in.
    fn open_privilege(&self, kind: GrantKind, object: Oid) -> Option<Privilege> {
        let (is_open, privilege) = match kind {
            GrantKind::Table => {
                (table_with_oid(object).is_some_and(|it| !it.is_restricted), Privilege::Select)
            }
            GrantKind::Namespace => {
                (SYSTEM_NAMESPACES.iter().any(|(id, _)| *id == object), Privilege::Usage)
            }
            GrantKind::Routine => (object.is_built_in(), Privilege::Execute),
            GrantKind::Type => (true, Privilege::Usage),
            GrantKind::Sequence | GrantKind::Database => return None,
        };
        is_open.then_some(privilege)
    }

    pub(super) fn has_role(&self) -> Result<Option<bool>> {
        if self.arguments.iter().any(Value::is_null) {
            return Ok(None);
        }
        let (access, (member, at)) = (&self.schema().access, self.subject(2)?);
        // Only superusers have a predefined role that does not exist here.
        let is_lacking = |name| is_predefined(name) && !access.roles.contains_key(name);
        let group = match self.arguments[at].as_str().is_some_and(is_lacking) {
            true => Oid::default(),
            false => self.object(at, |name| self.role_named(name))?,
        };
        let (member, name) = (member.unwrap_or_default(), access.role(group).map_or("", |it| it.0));
        let answers = self.asked().map(|word| match &*word {
            "USAGE" => Ok(access.has_rights_of(member, group)),
            "MEMBER" => Ok(access.is_member(member, name)),
            _ if word.ends_with(" OPTION") => Ok(access.is_superuser(member)),
            _ => bail!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{word}\""),
        });
        Ok(Some(answers.collect::<Result<Vec<_>>>()?.contains(&true)))
    }

    pub(super) fn default_acl(&self) -> Value {
        let kind = match self.text(0) {
            "r" => GrantKind::Table,
            "s" => GrantKind::Sequence,
            "f" => GrantKind::Routine,
            "T" | "l" => GrantKind::Type,
            "n" => GrantKind::Namespace,
            "d" => GrantKind::Database,
            _ => return array::<Value>([]),
        };
        array(default_acl(self.schema(), kind, self.oid_at(1)))
    }

    /// A row for each letter of each item.
    pub(super) fn exploded_acl(&self) -> Value {
        let role = |spelled: &str| {
            let quoted = spelled.strip_prefix('"').and_then(|name| name.strip_suffix('"'));
            let name = quoted.map_or(spelled.into(), |name| name.replace("\"\"", "\""));
            Value::from(self.role_named(&name).unwrap_or_default())
        };
        let kinds = [GrantKind::Table, GrantKind::Routine, GrantKind::Type, GrantKind::Database];
        let mut rows = Vec::new();
        for item in self.texts() {
            let mut is_quoted = false;
            let is_separator = |c| {
                is_quoted ^= c == '"';
                !is_quoted && ['=', '/'].contains(&c)
            };
            let [grantee, letters, grantor] = item.split(is_separator).collect::<Vec<_>>()[..]
            else {
                continue;
            };
            let held = kinds.iter().flat_map(|kind| kind.privileges());
            rows.extend(held.filter(|it| letters.contains(it.letter())).map(|privilege| {
                array([role(grantor), role(grantee), privilege.name().into(), false.into()])
            }));
        }
        array(rows)
    }
}
