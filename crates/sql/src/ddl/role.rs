//! Creating, changing and dropping roles. A password is never kept, and never quoted in an error.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{
    AlterRoleSetStmt, AlterRoleStmt, CreateRoleStmt, DefElem, DropRoleStmt, RoleSpec,
};
use pg_raw_parse::raw::{RoleSpecType, RoleStmtType};
use shardline_value::{Result, Type, Value, resolve_function};

use super::Editor;
use super::session::Keeper;
use crate::access::{PUBLIC, Role, SUPERUSER, SUPERUSER_ID, Verifier, is_predefined};
use crate::catalog::{Oid, Subject};
use crate::execute::Run;
use crate::parse::tree;
use crate::{Severity, bail, error, refuse};

impl Editor<'_> {
    pub(super) fn create_role(&mut self, create: &CreateRoleStmt) -> Result<()> {
        let name = create.role().unwrap_or_default();
        self.require_creator_of_roles()?;
        if name.starts_with("pg_") {
            bail!(RESERVED_NAME, "role name \"{name}\" is reserved");
        }
        let can_login = create.stmt_type == RoleStmtType::ROLESTMT_USER;
        let role = Role { can_login, ..Role::new(self.schema.new_oid()) };
        if self.schema.access.roles.insert(name.into(), role).is_some() {
            bail!(DUPLICATE_OBJECT, "role \"{name}\" already exists");
        }
        create.options().iter().try_for_each(|option| self.configure_role(name, option))
    }

    pub(super) fn alter_role(&mut self, alter: &AlterRoleStmt) -> Result<()> {
        let name = self.role_named(alter.role().map_or(Node::None, Node::RoleSpec))?;
        if !sets_own_password(self.run, alter, self.caller) {
            self.administered(&name)?;
        }
        for option in alter.options() {
            // `ALTER GROUP … DROP USER` differs from `ADD USER` only in its action.
            if alter.action < 0 {
                for member in tree::members(option.arg()) {
                    self.remove_member(&name, &self.role_named(member)?)?;
                }
            } else {
                self.configure_role(&name, option)?;
            }
        }
        let Role { superuser, can_login, .. } = self.schema.access.roles[SUPERUSER];
        if !superuser || !can_login {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "role \"{SUPERUSER}\" must stay a superuser that can log in"
            );
        }
        Ok(())
    }

    pub(super) fn set_for_role(&mut self, alter: &AlterRoleSetStmt) -> Result<()> {
        let (Some(role), None) = (alter.role(), alter.database()) else {
            refuse!("a setting for all roles, or for a role in one database")
        };
        let (run, name) = (self.run, self.role_named(Node::RoleSpec(role))?);
        if self.schema.access.roles[&name].id != self.caller {
            self.administered(&name)?;
        }
        let clause = alter.setstmt().map_or(Node::None, Node::VariableSetStmt);
        let (caller, settings) = (self.caller, &mut self.role(&name).settings);
        super::session::edit_stored(run, caller, (Keeper::RoleOrRoutine, settings), clause)
    }

    fn configure_role(&mut self, name: &str, option: &DefElem) -> Result<()> {
        match tree::option_name(option) {
            "canlogin" => self.role(name).can_login = tree::option_is_on(option)?,
            "superuser"
                if tree::option_is_on(option)? && !self.schema.access.is_superuser(self.caller) =>
            {
                bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to make superusers")
            }
            "superuser" => self.role(name).superuser = tree::option_is_on(option)?,
            "isreplication" => {
                let id = self.role(name).id;
                if !tree::option_is_on(option)? {
                    self.schema.access.replicators.remove(&id);
                } else if self.schema.access.is_superuser(self.caller) {
                    self.schema.access.replicators.insert(id);
                } else {
                    bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to make replication roles")
                }
            }
            "bypassrls" => {
                let id = self.role(name).id;
                if !tree::option_is_on(option)? {
                    self.schema.security.bypassers.remove(&id);
                } else if self.schema.access.is_superuser(self.caller) {
                    self.schema.security.bypassers.insert(id);
                } else {
                    bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to change bypassrls attribute")
                }
            }
            "createrole" => self.role(name).creates_roles = tree::option_is_on(option)?,
            "password" => {
                let password = tree::scalar_text(option.arg()).filter(|text| !text.is_empty());
                self.role(name).verifier = password.map(|text| self.verifier(&text)).transpose()?;
            }
            "validUntil" => {
                let text = tree::scalar_text(option.arg()).unwrap_or_default();
                let until = Value::from_text(&text, Type::TIMESTAMPTZ, &self.run.context())?;
                self.role(name).valid_until =
                    if let Value::TimestampTz(at) = until { Some(at) } else { None };
            }
            "createdb" => self.role(name).creates_databases = tree::option_is_on(option)?,
            "inherit" => self.role(name).inherits = tree::option_is_on(option)?,
            "rolemembers" => {
                for member in tree::members(option.arg()) {
                    self.add_member(name, &self.role_named(member)?)?;
                }
            }
            "addroleto" => {
                for group in tree::members(option.arg()) {
                    self.add_member(&self.role_named(group)?, name)?;
                }
            }
            "connectionlimit" => {
                self.limit_connections(self.schema.access.roles[name].id, option)?
            }
            other => refuse!("the role option {other}"),
        }
        Ok(())
    }

    /// For a role or a database. -1 is no limit.
    pub(super) fn limit_connections(&mut self, id: Oid, option: &DefElem) -> Result<()> {
        let text = tree::scalar_text(option.arg()).unwrap_or_else(|| "-1".into());
        self.lock(Subject::ConnectionLimit(id));
        match text.parse() {
            Ok(limit @ 0..=0x7fff_ffff) => self.schema.connection_limits.insert(id, limit),
            _ if text == "-1" => self.schema.connection_limits.remove(&id),
            _ => bail!(INVALID_PARAMETER_VALUE, "invalid connection limit: {text}"),
        };
        Ok(())
    }

    fn verifier(&self, password: &str) -> Result<Verifier> {
        if password.starts_with("md5") && password.len() == 35 {
            refuse!("a password hashed with MD5");
        }
        // A salt must be unique, but need not be secret.
        let random = resolve_function("gen_random_uuid", &[] as &[Type])?.routine;
        let Value::Uuid(salt) = random.call(&[], &self.run.context())? else {
            bail!(INTERNAL_ERROR, "could not make a salt")
        };
        Ok(Verifier::parse(password).unwrap_or_else(|| Verifier::new(password, salt.into())))
    }

    pub(super) fn drop_roles(&mut self, statement: &DropRoleStmt) -> Result<()> {
        self.require_creator_of_roles()?;
        for role in statement.roles() {
            match self.role_named(role) {
                Ok(name) => self.drop_role(&name)?,
                Err(error) => self.object(error, statement.missing_ok)?,
            }
        }
        Ok(())
    }

    fn drop_role(&mut self, name: &str) -> Result<()> {
        self.administered(name)?;
        let in_use = [SUPERUSER_ID, self.caller, self.run.settings().user().id];
        if in_use.contains(&self.role(name).id) {
            bail!(OBJECT_IN_USE, "role \"{name}\" cannot be dropped");
        }
        let id = self.role(name).id;
        if self.schema.access.is_depended_on(name) || self.is_in_policy(id)? {
            return Err(error!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "role \"{name}\" cannot be dropped because some objects depend on it"
            )
            .with_hint("Use REASSIGN OWNED and DROP OWNED first."));
        }
        self.schema.security.bypassers.remove(&id);
        self.schema.connection_limits.remove(&id);
        let access = &mut self.schema.access;
        access.roles.remove(name).into_iter().for_each(|it| _ = access.replicators.remove(&it.id));
        access.roles.values_mut().for_each(|role| _ = role.member_of.remove(name));
        Ok(())
    }

    pub(super) fn add_member(&mut self, group: &str, member: &str) -> Result<()> {
        if is_predefined(member) {
            refuse!("making the predefined role {member} a member");
        }
        self.administered_members(group)?;
        if self.schema.access.groups_of(group).contains(member) {
            bail!(INVALID_GRANT_OPERATION, "role \"{group}\" is a member of role \"{member}\"");
        }
        self.role(member).member_of.insert(group.into());
        Ok(())
    }

    pub(super) fn remove_member(&mut self, group: &str, member: &str) -> Result<()> {
        self.administered_members(group)?;
        if self.role(member).member_of.remove(group) {
            return Ok(());
        }
        let warning = error!(WARNING, "role \"{member}\" is not a member of role \"{group}\"");
        self.run.notify(Severity::Warning, warning)
    }

    fn administered_members(&self, group: &str) -> Result<()> {
        if !is_predefined(group) {
            return self.administered(group);
        } else if !self.schema.access.is_superuser(self.caller) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to grant or revoke {group}");
        }
        Ok(())
    }

    fn require_creator_of_roles(&self) -> Result<()> {
        if !self.schema.access.may_create_roles(self.caller) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to change roles");
        }
        Ok(())
    }

    /// Fails unless the caller may change a role and its members. Whoever may can become that role, so
    /// unlike in PostgreSQL 15 it must not even be a member of a superuser, of a role with
    /// `REPLICATION` or `BYPASSRLS`, or of a predefined one.
    pub(super) fn administered(&self, name: &str) -> Result<()> {
        self.require_creator_of_roles()?;
        let access = &self.schema.access;
        let is_privileged = |group: &&str| {
            is_predefined(group)
                || access.roles.get(*group).is_some_and(|it| {
                    access.may_replicate(it.id) || self.schema.bypasses_policies(it.id)
                })
        };
        if is_predefined(name) {
            bail!(RESERVED_NAME, "role name \"{name}\" is reserved");
        } else if !access.is_superuser(self.caller)
            && access.groups_of(name).iter().any(is_privileged)
        {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "must be superuser to alter superusers, replication roles or roles with BYPASSRLS"
            );
        }
        Ok(())
    }

    pub(super) fn role(&mut self, name: &str) -> &mut Role {
        self.lock(Subject::Roles);
        self.schema.access.roles.get_mut(name).expect("the role was found by its name")
    }

    /// The name of a role that exists.
    pub(super) fn role_named(&self, node: Node) -> Result<String> {
        super::count_item();
        let name = match node {
            Node::RoleSpec(role) => &name_of(self.run, role, self.caller)?,
            Node::AccessPriv(role) => role.priv_name().unwrap_or_default(),
            _ => "",
        };
        self.schema.access.role_named(name).map(|_| name.into())
    }
}

pub fn sets_own_password(run: &Run, alter: &AlterRoleStmt, caller: Oid) -> bool {
    is_caller(run, alter.role(), caller)
        && alter.options().iter().all(|option| tree::option_name(option) == "password")
}

pub fn is_caller(run: &Run, role: Option<&RoleSpec>, caller: Oid) -> bool {
    let name = role.and_then(|role| name_of(run, role, caller).ok());
    name.is_some() && name == run.role_name(caller).ok()
}

fn name_of(run: &Run, role: &RoleSpec, caller: Oid) -> Result<String> {
    match role.roletype {
        RoleSpecType::ROLESPEC_CSTRING => Ok(role.rolename().unwrap_or_default().into()),
        RoleSpecType::ROLESPEC_PUBLIC => Ok(PUBLIC.into()),
        RoleSpecType::ROLESPEC_SESSION_USER => run.role_name(run.settings().user().id),
        _ => run.role_name(caller),
    }
}
