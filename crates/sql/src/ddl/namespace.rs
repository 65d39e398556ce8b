//! `CREATE SCHEMA`, and choosing the namespace of a new object.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::CreateSchemaStmt;
use shardline_value::Result;

use super::Editor;
use crate::access::Privilege;
use crate::catalog::{Oid, SYSTEM_NAMESPACES, is_scratch_namespace};
use crate::parse::QualifiedName;
use crate::{bail, error, refuse};

impl Editor<'_> {
    pub(super) fn create_namespace(&mut self, create: &CreateSchemaStmt) -> Result<()> {
        if !create.schema_elts().is_empty() {
            refuse!("creating objects within CREATE SCHEMA");
        }
        let owner = create.authrole().map(|role| self.role_named(Node::RoleSpec(role)));
        let owner = owner.transpose()?;
        let name = create.schemaname().or(owner.as_deref()).unwrap_or_default();
        let owner = owner.as_ref().map_or(self.caller, |name| self.schema.access.roles[name].id);
        self.require_privilege(self.schema.database, Privilege::Create)?;
        self.require_membership(owner)?;
        if !self.schema.access.is_superuser(self.caller) {
            check_not_scratch(name)?;
        }
        if self.is_free_namespace(name, create.if_not_exists)? {
            let id = self.schema.new_oid();
            self.schema.namespaces.0.insert(name.into(), id);
            self.adopt(id, owner);
        }
        Ok(())
    }

    pub(super) fn rename_namespace(&mut self, id: Oid, name: &str) -> Result<()> {
        check_not_system(self.schema.namespace_name(id))?;
        self.require_privilege(self.schema.database, Privilege::Create)?;
        [self.schema.namespace_name(id), name].into_iter().try_for_each(check_not_scratch)?;
        self.is_free_namespace(name, false)?;
        self.schema.namespaces.0.retain(|_, own| *own != id);
        self.schema.namespaces.0.insert(name.into(), id);
        Ok(())
    }

    fn is_free_namespace(&self, name: &str, is_excused: bool) -> Result<bool> {
        if name.starts_with("pg_") {
            return Err(error!(RESERVED_NAME, "unacceptable schema name \"{name}\"")
                .with_detail("The prefix \"pg_\" is reserved for system schemas."));
        }
        let is_free = self.schema.find_namespace(name).is_none();
        if !is_free {
            self.object(error!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists"), is_excused)?;
        }
        Ok(is_free)
    }

    /// The namespace that a new object of this name goes into.
    pub(super) fn place(&self, name: QualifiedName) -> Result<Oid> {
        self.schema.check_database(name)?;
        let current = || self.schema.current_namespace().map(|id| self.schema.namespace_name(id));
        match name.namespace.or_else(current) {
            Some(namespace) => self.creatable(namespace),
            None => bail!(INVALID_SCHEMA_NAME, "no schema has been selected to create in"),
        }
    }

    /// A namespace in which the caller may create.
    pub(super) fn creatable(&self, name: &str) -> Result<Oid> {
        check_not_system(name)?;
        let id = self.schema.namespace_named(name)?;
        match self.schema.temporary == Some(id) {
            true => self.require_temporary()?,
            false if self.schema.is_temporary(id) => bail!(
                INVALID_TABLE_DEFINITION,
                "cannot create in the temporary schema of another session"
            ),
            false => self.require_privilege(id, Privilege::Create)?,
        }
        Ok(id)
    }
}

fn check_not_scratch(name: &str) -> Result<()> {
    if is_scratch_namespace(name) {
        bail!(RESERVED_NAME, "the schema name \"{name}\" is reserved for restores");
    }
    Ok(())
}

fn check_not_system(name: &str) -> Result<()> {
    if SYSTEM_NAMESPACES.iter().any(|&(_, system)| system == name) {
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied for schema {name}");
    }
    Ok(())
}
