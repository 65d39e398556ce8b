//! What the catalog says of a session's role and database, for logins and for the change feed.

use std::collections::BTreeSet;

use shardline_transaction::Catalog;
use shardline_value::Result;

use super::SqlEngine;
use crate::access::{DATABASE_ID, Privilege};
use crate::catalog::Oid;
use crate::{Assignment, Role, Settings};

impl SqlEngine {
    /// Checks a value for a parameter that [depends on roles](Assignment::depends_on_roles).
    pub fn assignment(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        name: &str,
        value: Option<&str>,
    ) -> Result<Assignment> {
        settings.assignment(&self.database(catalog, DATABASE_ID)?.schema.access, name, value)
    }

    /// Puts a session that is logging in into a database, and gives that one's own settings.
    pub fn enter(
        &self,
        catalog: &Catalog,
        settings: &mut Settings,
        database: &str,
    ) -> Result<Vec<(String, String)>> {
        let first = self.database(catalog, DATABASE_ID)?;
        let (schema, id) = (&first.schema, first.schema.access.database_named(database)?);
        first.rights(settings.user().id).require(schema, &[(id, Privilege::Connect)])?;
        settings.enter(id);
        let stored = schema.access.database_settings.get(&id).into_iter().flatten();
        // A limit is read from the catalog, and need not travel with each of the session's jobs.
        Ok(stored.filter(|it| it.0 != crate::settings::MAX_SIZE).cloned().collect())
    }

    /// Counts a new session for its role and its database, unless that would pass a `CONNECTION LIMIT`.
    pub fn count_session(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        seat: &mut crate::Seat,
    ) -> Result<()> {
        let (schema, login) = (&self.database(catalog, DATABASE_ID)?.schema, settings.login());
        let database = schema.kind_and_name(settings.database).1;
        for (kind, name, id) in
            [("role", &*login.name, login.id), ("database", database, settings.database)]
        {
            let limit = schema.connection_limits.get(&id).copied();
            if !seat.count_for(id, limit.filter(|_| !schema.access.is_superuser(login.id))) {
                crate::bail!(TOO_MANY_CONNECTIONS, "too many connections for {kind} \"{name}\"");
            }
        }
        Ok(())
    }

    pub fn role(&self, catalog: &Catalog, name: &str) -> Result<Option<Role>> {
        Ok(self.database(catalog, DATABASE_ID)?.schema.access.roles.get(name).cloned())
    }

    /// A role and all that it belongs to. A superuser too belongs only to those that it was granted.
    pub fn groups_of(&self, catalog: &Catalog, name: &str) -> Result<BTreeSet<String>> {
        let access = &self.database(catalog, DATABASE_ID)?.schema.access;
        let groups = access.groups_of(name).into_iter();
        Ok(groups.filter(|&it| access.roles.contains_key(it)).map(String::from).collect())
    }

    pub fn database_name(&self, catalog: &Catalog, settings: &Settings) -> Result<String> {
        Ok(self.database(catalog, settings.database)?.schema.database_name().into())
    }

    /// Fails unless a session may use slots.
    pub fn require_replication(&self, catalog: &Catalog, settings: &Settings) -> Result<()> {
        self.database(catalog, DATABASE_ID)?.schema.access.require_replication(settings.user().id)
    }

    /// The feed applies no policies. So this fails if any would hide rows of these tables from a
    /// session's user. Each comes with whether it had row security when its rows were changed.
    pub fn require_all_rows(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        tables: impl IntoIterator<Item = (u32, bool)>,
    ) -> Result<()> {
        let (schema, user) = (&self.database(catalog, settings.database)?.schema, settings.user());
        for (id, was_secured) in tables {
            let is_hidden = match schema.tables.contains_key(&Oid(id)) {
                true => schema.hides_rows_from(Oid(id), user.id),
                false => was_secured && !schema.bypasses_policies(user.id),
            };
            if is_hidden {
                let table = schema.describe(crate::catalog::Object::Whole(Oid(id)));
                let table = table.unwrap_or_else(|| "a dropped table".into());
                return Err(crate::error!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied to read the changes of {table}, which has row-level security"
                )
                .with_hint(format!(
                    "The change feed applies no policies. Give role \"{}\" BYPASSRLS.",
                    user.name
                )));
            }
        }
        Ok(())
    }
}
