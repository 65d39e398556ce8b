//! `GRANT` and `REVOKE`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterDefaultPrivilegesStmt, GrantRoleStmt, GrantStmt, RoleSpec};
use pg_raw_parse::raw::{GrantTargetType, ObjectType, RoleSpecType};
use shardline_planner::system::extension_rights::WHOLE_EXTENSION;
use shardline_value::{Extension, PostgresRoutine, Result, SqlError};

use super::object::words;
use super::{Editor, count_item};
use crate::access::{
    ColumnUse, DefaultGrant, Grant, GrantKind, PUBLIC, Privilege, SUPERUSER, no_such_role,
};
use crate::catalog::{Oid, Routine, SYSTEM_NAMESPACES, Subject};
use crate::parse::lexer::Lexer;
use crate::parse::tree::{self, Tree};
use crate::system::is_built_in;
use crate::{Severity, bail, error, refuse};

impl Editor<'_> {
    pub(super) fn grant(&mut self, statement: &GrantStmt) -> Result<&'static str> {
        let (noun, _) = kind_of(statement)?;
        let roles = self.grantees(statement)?;
        let is_from_public = !statement.is_grant && roles.iter().any(|role| role == PUBLIC);
        if statement.targtype == GrantTargetType::ACL_TARGET_ALL_IN_SCHEMA {
            let namespaces = self.listed_namespaces()?;
            if !statement.is_grant && matches!(noun, "table" | "sequence") {
                for name in &roles {
                    let role = self.schema.access.roles.get(name).map(|it| it.id);
                    self.schema.forget_last_rights_of(role);
                }
            }
            if is_from_public
                && namespaces.iter().any(is_system)
                && !matches!(noun, "sequence" | "procedure")
            {
                refuse!("revoking the right to a built-in {noun}");
            } else if matches!(noun, "function" | "routine") {
                let all = self.schema.extensions.iter().filter(|it| it.1.has_functions());
                let meant = all.filter(|it| namespaces.contains(&it.1.namespace)).map(|it| *it.0);
                self.grant_extensions(meant.collect(), &roles, statement.is_grant)?;
            }
        }
        for object in self.granted_objects(statement, noun)? {
            if self.schema.extensions.contains_key(&object) {
                self.privileges(statement, (noun, GrantKind::Routine), None)?;
                self.grant_extensions(vec![object], &roles, statement.is_grant)?;
                continue;
            }
            let kind = self.schema.grant_kind(object);
            let privileges = self.privileges(statement, (noun, kind), Some(object))?;
            if is_from_public && is_system(&object) && privileges.contains(&Privilege::Usage) {
                refuse!("revoking the right to a system schema");
            }
            if self.owned(object).is_err() {
                self.decline_grant(object, kind, statement.is_grant)?;
                continue;
            }
            for (&privilege, role) in
                privileges.iter().flat_map(|p| roles.iter().map(move |r| (p, r)))
            {
                count_item();
                let grant = Grant { object, privilege, role: role.clone() };
                // To revoke a privilege on a table is to revoke it on each column too.
                if !statement.is_grant && self.schema.access.has_column_grants(object) {
                    self.schema.access.grants.retain(|it| {
                        (it.object, it.privilege.whole(), &it.role) != (object, privilege, role)
                    });
                }
                self.set_grant(grant, statement.is_grant);
            }
        }
        Ok(if statement.is_grant { "GRANT" } else { "REVOKE" })
    }

    fn set_grant(&mut self, grant: Grant, is_held: bool) {
        self.lock(Subject::Grant(grant.clone()));
        match is_held {
            true => self.schema.access.grants.insert(grant),
            false => self.schema.access.grants.remove(&grant),
        };
    }

    /// An extension's functions have their privileges together, and as in PostgreSQL are a superuser's.
    fn grant_extensions(
        &mut self,
        extensions: Vec<Oid>,
        roles: &[String],
        is_grant: bool,
    ) -> Result<()> {
        for object in extensions {
            if !self.schema.access.is_superuser(self.caller) {
                self.warn_of_no_effect(object, is_grant)?;
                continue;
            }
            for role in roles {
                let (grant, is_held) = match role.as_str() {
                    PUBLIC => (Grant::closing(object), !is_grant),
                    _ => (
                        Grant { object, privilege: Privilege::Execute, role: role.clone() },
                        is_grant,
                    ),
                };
                self.set_grant(grant, is_held);
            }
        }
        Ok(())
    }

    fn listed_namespaces(&self) -> Result<Vec<Oid>> {
        let names = Lexer::new(self.object_list("schema")).filter_map(|token| token.name());
        names.map(|name| self.schema.namespace_named(&name)).collect()
    }

    /// As in PostgreSQL, one who may use an object but not grant on it gets only a warning.
    fn decline_grant(&self, object: Oid, kind: GrantKind, is_grant: bool) -> Result<()> {
        let attempts = kind.privileges().iter().map(|&it| self.require_privilege(object, it));
        attempts.reduce(Result::or).unwrap_or(Ok(()))?;
        self.warn_of_no_effect(object, is_grant)
    }

    fn warn_of_no_effect(&self, object: Oid, is_grant: bool) -> Result<()> {
        self.run.rely_on_not_owning(self.caller, object);
        let name = self.schema.kind_and_name(object).1;
        self.run.notify(
            Severity::Warning,
            match is_grant {
                true => error!(PRIVILEGE_NOT_GRANTED, "no privileges were granted for \"{name}\""),
                false => {
                    error!(PRIVILEGE_NOT_REVOKED, "no privileges could be revoked for \"{name}\"")
                }
            },
        )
    }

    /// Who has granted a right is not kept, so as in PostgreSQL 15 it can only be the caller.
    fn check_grantor(&self, grantor: Option<&RoleSpec>) -> Result<()> {
        match grantor {
            Some(role) if self.role_id(Node::RoleSpec(role))? != self.caller => {
                refuse!("GRANTED BY another role")
            }
            _ => Ok(()),
        }
    }

    fn grantees(&self, statement: &GrantStmt) -> Result<Vec<String>> {
        if statement.grant_option {
            refuse!("GRANT OPTION");
        }
        self.check_grantor(statement.grantor())?;
        let roles = statement.grantees().iter().map(|role| match role.roletype {
            RoleSpecType::ROLESPEC_PUBLIC => Ok(PUBLIC.to_owned()),
            _ => self.role_named(Node::RoleSpec(role)),
        });
        roles.collect()
    }

    pub(super) fn alter_default_privileges(
        &mut self,
        alter: &AlterDefaultPrivilegesStmt,
    ) -> Result<()> {
        let Some(action) = alter.action() else { bail!(SYNTAX_ERROR, "expected GRANT or REVOKE") };
        let (mut creators, mut places) = (vec![self.caller], vec![self.schema.database]);
        for option in alter.options() {
            if tree::option_name(option) == "schemas" {
                let names = words(option.arg()).into_iter();
                places =
                    names.map(|name| self.schema.namespace_named(name)).collect::<Result<_>>()?;
            } else {
                let roles = tree::members(option.arg()).into_iter();
                creators = roles.map(|role| self.role_id(role)).collect::<Result<_>>()?;
            }
        }
        let ((noun, kind), roles) = (kind_of(action)?, self.grantees(action)?);
        let privileges = self.privileges(action, (noun, kind), None)?;
        for (&creator, &within) in creators.iter().flat_map(|c| places.iter().map(move |p| (c, p)))
        {
            self.require_membership(creator)?;
            for (&privilege, role) in
                privileges.iter().flat_map(|p| roles.iter().map(move |r| (p, r)))
            {
                count_item();
                let is_creator = *role != SUPERUSER
                    && self.schema.access.roles.get(role).is_some_and(|it| it.id == creator);
                let is_usual = within == self.schema.database
                    && (is_creator
                        || role == PUBLIC && kind.public_privileges().contains(&privilege));
                let default = DefaultGrant {
                    creator,
                    within,
                    kind,
                    privilege,
                    role: role.clone(),
                    is_granted: !is_usual,
                };
                self.lock(Subject::DefaultGrant(default.clone()));
                match action.is_grant == is_usual {
                    true => self.schema.access.default_grants.remove(&default),
                    false => self.schema.access.default_grants.insert(default),
                };
            }
        }
        Ok(())
    }

    fn granted_objects(&self, statement: &GrantStmt, kind: &str) -> Result<Vec<Oid>> {
        let schema = &self.schema;
        if statement.targtype == GrantTargetType::ACL_TARGET_ALL_IN_SCHEMA {
            let (namespaces, (_, listed)) = (self.listed_namespaces()?, kind_of(statement)?);
            let mut all =
                Vec::from_iter(namespaces.iter().flat_map(|&it| schema.contents_of(it, listed)));
            let is_meant =
                |it: &Routine| kind == "routine" || it.is_procedure == (kind == "procedure");
            all.retain(|id| schema.routines.get(id).is_none_or(is_meant));
            return Ok(all);
        }
        if matches!(kind, "schema" | "database") {
            let names = Lexer::new(self.object_list(kind)).filter_map(|token| token.name());
            let find = |name: String| {
                if kind == "schema" {
                    schema.namespace_named(&name)
                } else {
                    schema.access.database_named(&name)
                }
            };
            return names.map(find).collect();
        } else if matches!(kind, "table" | "sequence") {
            let relations = statement.objects().iter().map(|relation| {
                let name = tree::relation_name(Some(relation))?;
                let id = schema.relation_named(name)?;
                match kind {
                    "sequence" => schema.sequence(id).map(|_| id),
                    _ if schema.index(id).is_some() => schema.is_not("a table", id),
                    _ => Ok(id),
                }
            });
            return relations.collect();
        }
        // The parser's bindings take every object for a table, so have them read the list as DROP's.
        let tree = Tree::parse(&format!("DROP {kind} {}", self.object_list(kind)))?;
        let Node::DropStmt(list) = tree.root() else { bail!(SYNTAX_ERROR, "expected a {kind}") };
        let mut routines = Vec::new();
        for node in list.objects() {
            let Node::ObjectWithArgs(routine) = node else {
                bail!(SYNTAX_ERROR, "expected a {kind}")
            };
            match self.find_routine(kind, routine) {
                Err(_)
                    if let name = tree::qualified(routine.objname())?.name
                        && self.text.contains(WHOLE_EXTENSION)
                        && let Some(extension) = Extension::with_function(name)
                        && let Some(id) = schema.find_extension(extension.name) =>
                {
                    routines.push(id)
                }
                // Every role may call it already.
                Err(_)
                    if let name = tree::qualified(routine.objname())?.name
                        && is_built_in(name) =>
                {
                    let extension = Extension::with_function(name)
                        .filter(|_| PostgresRoutine::named(name).is_none())
                        .and_then(|it| schema.find_extension(it.name));
                    if !statement.is_grant {
                        refuse!("revoking the right to a built-in function");
                    } else if extension.is_some_and(|it| schema.access.is_closed(it)) {
                        let error = SqlError::unsupported("granting one function of an extension");
                        return Err(error.with_hint("Grant ALL FUNCTIONS IN SCHEMA."));
                    }
                }
                found => routines.push(found?),
            }
        }
        Ok(routines)
    }

    /// The text between a key word and the roles.
    fn object_list(&self, word: &str) -> &str {
        let rest = tree::text_after(tree::text_after(self.text, "on"), word);
        let mut depth = 0;
        let end = Lexer::new(rest).find(|token| {
            depth += token.nesting();
            depth == 0 && token.is_any(&["to", "from"])
        });
        &rest[..end.map_or(rest.len(), |token| token.start)]
    }

    pub(super) fn grant_role(&mut self, statement: &GrantRoleStmt) -> Result<&'static str> {
        if !statement.is_grant && !statement.opt().is_empty() {
            refuse!("revoking an option of the grant of a role");
        }
        for group in statement.granted_roles() {
            let group = self.role_named(group)?;
            for member in statement.grantee_roles() {
                let member = self.role_named(member)?;
                match statement.is_grant {
                    true if self.asks_for_membership(statement, &member)? => {
                        self.add_member(&group, &member)?
                    }
                    true => self.administered(&group)?,
                    false => self.remove_member(&group, &member)?,
                }
            }
        }
        Ok(if statement.is_grant { "GRANT ROLE" } else { "REVOKE ROLE" })
    }

    /// A membership keeps no options, so those of PostgreSQL 16 may only say what holds anyway. False
    /// for what its dump gives the maker of a role: the right to administer that, and nothing else.
    fn asks_for_membership(&self, statement: &GrantRoleStmt, member: &str) -> Result<bool> {
        let role = self.schema.access.roles.get(member).ok_or_else(|| no_such_role(member))?;
        let (mut administers, mut inherits, mut may_set) = (false, role.inherits, true);
        for option in tree::options(statement.opt()) {
            let own = match tree::option_name(option) {
                "admin" => &mut administers,
                "inherit" => &mut inherits,
                "set" => &mut may_set,
                other => bail!(SYNTAX_ERROR, "unrecognized role option \"{other}\""),
            };
            *own = tree::option_is_on(option)?;
        }
        if administers && !(role.creates_roles || role.superuser) {
            refuse!("ADMIN OPTION for a role without CREATEROLE");
        } else if administers && !inherits && !may_set {
            return Ok(false);
        } else if !may_set {
            refuse!("SET FALSE in the grant of a role");
        } else if inherits != role.inherits {
            refuse!("an INHERIT option that differs from the member's own attribute");
        }
        Ok(true)
    }
}

fn is_system(namespace: &Oid) -> bool {
    SYSTEM_NAMESPACES.iter().any(|(id, _)| id == namespace)
}

fn kind_of(statement: &GrantStmt) -> Result<(&'static str, GrantKind)> {
    use ObjectType::*;
    Ok(match statement.objtype {
        OBJECT_TABLE => ("table", GrantKind::Table),
        OBJECT_SEQUENCE => ("sequence", GrantKind::Sequence),
        OBJECT_FUNCTION => ("function", GrantKind::Routine),
        OBJECT_PROCEDURE => ("procedure", GrantKind::Routine),
        OBJECT_ROUTINE => ("routine", GrantKind::Routine),
        OBJECT_SCHEMA => ("schema", GrantKind::Namespace),
        OBJECT_DATABASE => ("database", GrantKind::Database),
        _ => refuse!("a privilege on this kind of object"),
    })
}

impl Editor<'_> {
    /// Those that a statement lists. Without an `object`, none can be on columns.
    fn privileges(
        &self,
        statement: &GrantStmt,
        (noun, kind): (&str, GrantKind),
        object: Option<Oid>,
    ) -> Result<Vec<Privilege>> {
        if statement.privileges().is_empty() {
            return Ok(kind.privileges().to_vec());
        }
        let mut all = Vec::new();
        for named in statement.privileges() {
            // Only `ALL` with a list of columns has no name.
            let name = named.priv_name().map(str::to_ascii_uppercase);
            let name = name.as_deref().map(|it| if it == "TEMP" { "TEMPORARY" } else { it });
            let is_meant = |it: &Privilege| name.is_none_or(|name| it.name() == name);
            let (meant, before) = (kind.privileges().iter().copied().filter(is_meant), all.len());
            if named.cols().is_empty() {
                all.extend(meant);
            } else if let Some(relation) = object.filter(|_| kind == GrantKind::Table) {
                for column in named.cols().iter().filter_map(|it| it.sval()) {
                    let position = self.column_of(relation, column)?;
                    if ColumnUse::Select.on(position).column().is_none() {
                        refuse!("a privilege on a column beyond position {}", u16::MAX);
                    }
                    all.extend(meant.clone().filter_map(ColumnUse::of).map(|it| it.on(position)));
                }
            }
            // The dumps of PostgreSQL 17 list it. Here only a table's owner maintains it.
            let is_ignored =
                name == Some("MAINTAIN") && kind == GrantKind::Table && named.cols().is_empty();
            if all.len() == before && !is_ignored {
                let noun = if named.cols().is_empty() { noun } else { "column" };
                let name = name.unwrap_or("ALL");
                bail!(INVALID_GRANT_OPERATION, "invalid privilege type {name} for {noun}");
            }
        }
        Ok(all)
    }
}
