//! Creating, changing and dropping roles. A password is never kept, and never quoted in an error.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterRoleStmt, CreateRoleStmt, DefElem, DropRoleStmt, RoleSpec};
use pg_raw_parse::raw::{RoleSpecType, RoleStmtType};
use shardline_value::{Result, Type, Value, resolve_function};

use super::Editor;
use crate::access::{PUBLIC, Role, SUPERUSER, Verifier, no_such_role};
use crate::parse::tree;
use crate::{bail, error, refuse};

impl Editor<'_> {
    pub(super) fn create_role(&mut self, create: &CreateRoleStmt) -> Result<()> {
        let name = create.role().unwrap_or_default();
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
        alter.options().iter().try_for_each(|option| self.configure_role(&name, option))?;
        let Role { superuser, can_login, .. } = self.schema.access.roles[SUPERUSER];
        if !superuser || !can_login {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "role \"{SUPERUSER}\" must stay a superuser that can log in"
            );
        }
        Ok(())
    }

    fn configure_role(&mut self, name: &str, option: &DefElem) -> Result<()> {
        match tree::option_name(option) {
            "canlogin" => self.role(name).can_login = tree::option_is_on(option)?,
            "superuser" => self.role(name).superuser = tree::option_is_on(option)?,
            "password" => {
                let password = tree::scalar_text(option.arg()).filter(|text| !text.is_empty());
                self.role(name).verifier = password.map(|text| self.verifier(&text)).transpose()?;
            }
            "addroleto" => {
                for group in tree::members(option.arg()) {
                    self.add_member(&self.role_named(group)?, name)?;
                }
            }
            // These say what is so anyway.
            "inherit" if tree::option_is_on(option)? => {}
            "createdb" | "createrole" | "isreplication" | "bypassrls"
                if !tree::option_is_on(option)? => {}
            other => refuse!("the role option {other}"),
        }
        Ok(())
    }

    fn verifier(&self, password: &str) -> Result<Verifier> {
        if password.starts_with("md5") && password.len() == 35 {
            refuse!("a password hashed with MD5");
        }
        // A salt must be unique, but need not be secret.
        let random = resolve_function("gen_random_uuid", &[] as &[Type])?.routine;
        let Value::Uuid(salt) = random.call(&[], &self.run.session.context)? else {
            bail!(INTERNAL_ERROR, "could not make a salt")
        };
        Ok(Verifier::parse(password).unwrap_or_else(|| Verifier::new(password, salt.into())))
    }

    pub(super) fn drop_roles(&mut self, statement: &DropRoleStmt) -> Result<()> {
        for role in statement.roles() {
            match self.role_named(role) {
                Ok(name) => self.drop_role(&name)?,
                Err(error) => self.object(error, statement.missing_ok)?,
            }
        }
        Ok(())
    }

    fn drop_role(&mut self, name: &str) -> Result<()> {
        if name == SUPERUSER || name == &*self.run.session.role {
            bail!(OBJECT_IN_USE, "role \"{name}\" cannot be dropped");
        }
        let access = &mut self.schema.access;
        if access.grants.iter().any(|grant| grant.role == name) {
            return Err(error!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "role \"{name}\" cannot be dropped because some objects depend on it"
            )
            .with_hint("Revoke its privileges first."));
        }
        access.roles.remove(name);
        access.roles.values_mut().for_each(|role| _ = role.member_of.remove(name));
        Ok(())
    }

    pub(super) fn add_member(&mut self, group: &str, member: &str) -> Result<()> {
        if self.schema.access.groups_of(group).contains(member) {
            bail!(INVALID_GRANT_OPERATION, "role \"{group}\" is a member of role \"{member}\"");
        }
        self.role(member).member_of.insert(group.into());
        Ok(())
    }

    pub(super) fn role(&mut self, name: &str) -> &mut Role {
        self.schema.access.roles.get_mut(name).expect("the role was found by its name")
    }

    /// The name of a role that exists.
    pub(super) fn role_named(&self, node: Node) -> Result<String> {
        let name = match node {
            Node::RoleSpec(role) => name_of(role, &self.run.session.role),
            Node::AccessPriv(role) => role.priv_name().unwrap_or_default(),
            _ => "",
        };
        match self.schema.access.roles.contains_key(name) {
            true => Ok(name.into()),
            false => Err(no_such_role(name)),
        }
    }
}

pub fn sets_own_password(alter: &AlterRoleStmt, caller: &str) -> bool {
    alter.role().is_some_and(|role| name_of(role, caller) == caller)
        && alter.options().iter().all(|option| tree::option_name(option) == "password")
}

fn name_of<'a>(role: &'a RoleSpec, caller: &'a str) -> &'a str {
    match role.roletype {
        RoleSpecType::ROLESPEC_CSTRING => role.rolename().unwrap_or_default(),
        RoleSpecType::ROLESPEC_PUBLIC => PUBLIC,
        _ => caller,
    }
}
