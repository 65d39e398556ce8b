//! Owners: who may change an object, and handing that to another role.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterOwnerStmt, DropOwnedStmt, ReassignOwnedStmt};
use pg_raw_parse::raw::DropBehavior;
use shardline_value::Result;

use super::Editor;
use crate::access::{GrantKind, Privilege, SUPERUSER_ID};
use crate::bail;
use crate::catalog::{Object, Oid, Subject};

/// Whether a statement checks its caller's rights on each object. Any other needs a superuser.
pub fn checks_own_rights(statement: Node) -> bool {
    use Node::*;
    matches!(
        statement,
        CreateSchemaStmt(_)
            | CreateStmt(_)
            | CreateStatsStmt(_)
            | AlterStatsStmt(_)
            | AlterDatabaseStmt(_)
            | CreateTableAsStmt(_)
            | RefreshMatViewStmt(_)
            | IndexStmt(_)
            | ViewStmt(_)
            | CreateTrigStmt(_)
            | CreatePolicyStmt(_)
            | AlterPolicyStmt(_)
            | CreateSeqStmt(_)
            | CreateFunctionStmt(_)
            | DefineStmt(_)
            | CreateCastStmt(_)
            | CreateEnumStmt(_)
            | CreateExtensionStmt(_)
            | CompositeTypeStmt(_)
            | CreateDomainStmt(_)
            | AlterEnumStmt(_)
            | AlterDomainStmt(_)
            | AlterTableStmt(_)
            | AlterSeqStmt(_)
            | AlterFunctionStmt(_)
            | RenameStmt(_)
            | AlterObjectSchemaStmt(_)
            | AlterOwnerStmt(_)
            | AlterDefaultPrivilegesStmt(_)
            | CommentStmt(_)
            | GrantStmt(_)
            | DropStmt(_)
            | TruncateStmt(_)
            | VacuumStmt(_)
            | ReindexStmt(_)
            | ClusterStmt(_)
            | ReassignOwnedStmt(_)
            | DropOwnedStmt(_)
            | SelectStmt(_)
            | DiscardStmt(_)
            | CreateRoleStmt(_)
            | AlterRoleStmt(_)
            | AlterRoleSetStmt(_)
            | DropRoleStmt(_)
            | GrantRoleStmt(_)
            | CreatePublicationStmt(_)
            | AlterPublicationStmt(_)
            | CreatedbStmt(_)
            | DropdbStmt(_)
            | AlterDatabaseSetStmt(_)
    )
}

impl Editor<'_> {
    /// Passes on an object, if the caller has its owner's rights.
    pub(super) fn owned(&self, id: Oid) -> Result<Oid> {
        super::count_item();
        if !self.acts_for(self.schema.owner_of(id)) {
            let (kind, name) = self.schema.kind_and_name(id);
            bail!(INSUFFICIENT_PRIVILEGE, "must be owner of {kind} {name}");
        }
        self.lock(Subject::Object(id));
        Ok(id)
    }

    pub(super) fn acts_for(&self, role: Oid) -> bool {
        self.schema.access.has_rights_of(self.caller, role)
    }

    pub(super) fn require_privilege(&self, object: Oid, privilege: Privilege) -> Result<()> {
        super::count_item();
        self.schema.require(self.caller, (object, privilege))
    }

    /// Gives an object that has just been put in the schema its owner and its first privileges.
    pub(super) fn adopt(&mut self, id: Oid, owner: Oid) {
        let (kind, namespace) = (self.schema.grant_kind(id), self.schema.namespace_of(id));
        let places: Vec<Oid> = match self.schema.is_scratch(namespace.unwrap_or(id)) {
            true => Vec::new(),
            false => [self.schema.database].into_iter().chain(namespace).collect(),
        };
        self.schema.access.add_object(id, kind, &places, owner);
    }

    pub(super) fn role_id(&self, role: Node) -> Result<Oid> {
        Ok(self.schema.access.roles[&self.role_named(role)?].id)
    }

    /// Fails unless the caller could become this role.
    pub(super) fn require_membership(&self, role: Oid) -> Result<()> {
        let name = self.schema.access.role(role).map_or("", |(name, _)| name);
        if !self.schema.access.is_member(self.caller, name) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{name}\"");
        }
        Ok(())
    }

    pub(super) fn alter_owner(&mut self, alter: &AlterOwnerStmt) -> Result<&'static str> {
        let kind = self.kind(alter.object_type)?;
        let id = self.find_to_alter(kind, alter.relation(), alter.object())?;
        self.change_owner(id, self.role_id(alter.newowner().map_or(Node::None, Node::RoleSpec))?)?;
        Ok(kind.alter)
    }

    pub(super) fn change_owner(&mut self, id: Oid, owner: Oid) -> Result<()> {
        let schema = &self.schema;
        if schema.owner_of(id) == owner || schema.index(id).is_some() {
            return Ok(());
        } else if schema.sequences.get(&id).is_some_and(|sequence| sequence.owner.is_some()) {
            let name = schema.relation_name(id).unwrap_or_default();
            bail!(FEATURE_NOT_SUPPORTED, "cannot change owner of sequence \"{name}\"");
        }
        // Nobody gains an object that they could not have made.
        self.require_membership(owner)?;
        if !schema.access.is_superuser(self.caller) {
            match schema.namespace_of(id) {
                Some(place) => schema.require(owner, (place, Privilege::Create))?,
                None if schema.grant_kind(id) == GrantKind::Database => {
                    self.require_creator_of_databases()?
                }
                None => self.require_privilege(schema.database, Privilege::Create)?,
            }
        }
        // As in PostgreSQL, `public` is whoever's the database is.
        if schema.grant_kind(id) == GrantKind::Database
            && let Some(public) = schema.in_database(id)?.find_namespace("public")
            && schema.owner_of(public) == schema.owner_of(id)
        {
            self.schema.access.transfer(public, GrantKind::Namespace, owner);
        }
        self.transfer(id, owner);
        Ok(())
    }

    /// A table takes its sequences along.
    fn transfer(&mut self, id: Oid, owner: Oid) {
        let sequences = self.schema.sequences.values();
        let sequences = sequences.filter(|it| it.owner.is_some_and(|(table, _)| table == id));
        for id in sequences.map(|sequence| sequence.id).chain([id]).collect::<Vec<_>>() {
            let kind = self.schema.grant_kind(id);
            self.schema.access.transfer(id, kind, owner);
        }
    }

    /// The objects in this database that some roles own, if the caller may speak for those.
    fn owned_by<'n>(&self, roles: impl Iterator<Item = Node<'n>>) -> Result<(Vec<Oid>, Vec<Oid>)> {
        let roles = roles.map(|role| self.role_id(role)).collect::<Result<Vec<_>>>()?;
        if roles.contains(&SUPERUSER_ID) {
            bail!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "the built-in superuser's objects are required by the database system"
            );
        } else if !roles.iter().all(|&role| self.acts_for(role)) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to reassign or drop objects");
        }
        roles.iter().for_each(|&role| self.lock(Subject::Holdings(role)));
        let owners = self.schema.access.owners.iter().filter(|(_, owner)| roles.contains(owner));
        let objects = owners.map(|(&id, _)| id).filter(|&id| {
            self.schema.contains(id) || self.schema.grant_kind(id) == GrantKind::Database
        });
        Ok((objects.collect(), roles))
    }

    pub(super) fn reassign_owned(&mut self, statement: &ReassignOwnedStmt) -> Result<()> {
        let owner = self.role_id(statement.newrole().map_or(Node::None, Node::RoleSpec))?;
        self.require_membership(owner)?;
        let (objects, roles) = self.owned_by(statement.roles().iter())?;
        self.schema.authors.values_mut().filter(|it| roles.contains(it)).for_each(|it| *it = owner);
        roles.iter().for_each(|&role| self.schema.forget_last_rights_of(Some(role)));
        for id in objects {
            if self.schema.grant_kind(id) == GrantKind::Namespace {
                self.require_privilege(self.schema.database, Privilege::Create)?;
            } else if self.schema.grant_kind(id) == GrantKind::Database {
                self.require_creator_of_databases()?;
            }
            self.transfer(id, owner);
        }
        Ok(())
    }

    pub(super) fn drop_owned(&mut self, statement: &DropOwnedStmt) -> Result<()> {
        let (mut objects, roles) = self.owned_by(statement.roles().iter())?;
        objects.retain(|&id| self.schema.grant_kind(id) != GrantKind::Database);
        let objects: Vec<_> = objects.into_iter().map(Object::Whole).collect();
        self.drop_all(&objects, statement.behavior == DropBehavior::DROP_CASCADE)?;
        let mut access = self.schema.access.clone();
        for role in roles {
            self.remove_from_policies(role);
            self.schema.forget_last_rights_of(Some(role));
            access.revoke_all(role, |id| {
                self.schema.contains(id) || self.schema.grant_kind(id) == GrantKind::Database
            });
        }
        self.schema.access = access;
        Ok(())
    }
}
