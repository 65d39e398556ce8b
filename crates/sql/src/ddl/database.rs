//! `CREATE`, `ALTER` and `DROP DATABASE`. Unlike in PostgreSQL, each is part of its transaction.

use std::time::Duration;

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{
    AlterDatabaseSetStmt, AlterDatabaseStmt, CreatedbStmt, DefElem, DropdbStmt,
};
use shardline_value::Result;

use super::Editor;
use super::session::Keeper;
use crate::access::{Access, DATABASE_ID, Grant, GrantKind, PUBLIC, Privilege};
use crate::catalog::{Oid, Subject, Table};
use crate::execute::Flow;
use crate::parse::tree;
use crate::{bail, refuse};

/// Five seconds in all, as in PostgreSQL.
const DEPARTURE_CHECKS: u32 = 50;
const DEPARTURE_INTERVAL: Duration = Duration::from_millis(100);

impl Editor<'_> {
    pub(super) fn create_database(&mut self, create: &CreatedbStmt) -> Result<()> {
        let (name, mut owner) = (create.dbname().unwrap_or_default(), self.caller);
        self.check_database_name(name)?;
        let mut limit = None;
        for option in create.options() {
            match (tree::option_name(option), tree::scalar_text(option.arg())) {
                ("owner", Some(name)) => owner = self.schema.access.role_named(&name)?,
                ("connection_limit", _) => limit = Some(option),
                _ => check_is_so_anyway(option)?,
            }
        }
        self.require_membership(owner)?;
        let (id, public) = (self.schema.new_oid(), self.schema.new_oid());
        self.schema.add_database(id, public);
        let access = &mut self.schema.access;
        access.databases.insert(name.into(), id);
        access.add_object(id, GrantKind::Database, &[], owner);
        access.add_object(public, GrantKind::Namespace, &[], owner);
        access.grants.insert(Grant {
            object: public,
            privilege: Privilege::Usage,
            role: PUBLIC.into(),
        });
        limit.map_or(Ok(()), |option| self.limit_connections(id, option))
    }

    pub(super) fn require_creator_of_databases(&self) -> Result<()> {
        if !self.schema.access.may_create_databases(self.caller) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to create database");
        }
        Ok(())
    }

    fn check_database_name(&self, name: &str) -> Result<()> {
        self.require_creator_of_databases()?;
        if self.schema.access.databases.contains_key(name) {
            bail!(DUPLICATE_DATABASE, "database \"{name}\" already exists");
        }
        Ok(())
    }

    fn check_disposable(&self, id: Oid, verb: &str) -> Result<()> {
        if id == self.schema.database {
            bail!(OBJECT_IN_USE, "cannot {verb} the currently open database");
        } else if id == DATABASE_ID {
            bail!(WRONG_OBJECT_TYPE, "cannot {verb} the database that the cluster's tools use");
        }
        Ok(())
    }

    pub(super) async fn drop_database(&mut self, drop: &DropdbStmt) -> Flow<()> {
        let id = match self.schema.access.database_named(drop.dbname().unwrap_or_default()) {
            Ok(id) => self.owned(id)?,
            Err(error) => return Ok(self.object(error, drop.missing_ok)?),
        };
        self.check_disposable(id, "drop")?;
        self.run.check_writable("DROP DATABASE")?;
        self.await_departures(id, !drop.options().is_empty()).await?;
        let doomed = self.schema.in_database(id)?;
        self.dropped.extend(doomed.tables.values().flat_map(Table::spaces));
        self.schema.remove_database(id);
        let access = &mut self.schema.access;
        let objects = (access.grants.iter().map(|grant| grant.object))
            .chain(access.owners.keys().copied())
            .chain(access.default_grants.iter().map(|default| default.within));
        for object in objects.filter(|&object| doomed.contains(object)).collect::<Vec<_>>() {
            access.forget(object);
        }
        access.databases.retain(|_, own| *own != id);
        access.database_settings.remove(&id);
        self.schema.connection_limits.remove(&id);
        Ok(())
    }

    /// Gives a database's sessions time to end, since they may only just have been closed.
    async fn await_departures(&self, database: Oid, is_forced: bool) -> Flow<()> {
        let (sessions, name) = (self.run.sessions()?, self.schema.kind_and_name(database).1);
        for _ in 0..DEPARTURE_CHECKS {
            let (mut others, _) = sessions.list(None).await;
            others.retain(|(_, session)| session.database == database);
            if others.is_empty() {
                return Ok(());
            }
            for (node, session) in others.iter().filter(|_| is_forced) {
                let grounds = |access: &Access| {
                    let roles = [session.role, access.owner_of(database), self.caller];
                    let has =
                        |role| (access.has_rights_of(self.caller, role), access.is_superuser(role));
                    (access.databases.get(name).copied(), roles.map(has))
                };
                self.run.confirm_rights(grounds).await?;
                if !self.acts_for(session.role)
                    || self.schema.access.is_superuser(session.role)
                        && !self.schema.access.is_superuser(self.caller)
                {
                    bail!(
                        INSUFFICIENT_PRIVILEGE,
                        "must be a member of the role whose process is being terminated"
                    );
                }
                sessions.signal(*node, session.pid, true).await;
            }
            self.run.sleep(DEPARTURE_INTERVAL).await?;
        }
        bail!(OBJECT_IN_USE, "database \"{name}\" is being accessed by other users")
    }

    pub(super) fn rename_database(&mut self, id: Oid, name: &str) -> Result<()> {
        self.check_database_name(name)?;
        self.check_disposable(id, "rename")?;
        self.schema.access.databases.retain(|_, own| *own != id);
        self.schema.access.databases.insert(name.into(), id);
        Ok(())
    }

    pub(super) fn alter_database(&mut self, alter: &AlterDatabaseStmt) -> Result<()> {
        let id =
            self.owned(self.schema.access.database_named(alter.dbname().unwrap_or_default())?)?;
        alter.options().iter().try_for_each(|option| match tree::option_name(option) {
            "connection_limit" => self.limit_connections(id, option),
            _ => check_is_so_anyway(option),
        })
    }

    pub(super) fn set_for_database(&mut self, alter: &AlterDatabaseSetStmt) -> Result<()> {
        let id =
            self.owned(self.schema.access.database_named(alter.dbname().unwrap_or_default())?)?;
        let clause = alter.setstmt().map_or(Node::None, Node::VariableSetStmt);
        if super::session::sets_lockout(clause) {
            refuse!("a lockout after failed logins for a whole database");
        }
        self.lock(Subject::DatabaseSettings(id));
        let settings = self.schema.access.database_settings.entry(id).or_default();
        super::session::edit_stored(self.run, self.caller, (Keeper::Database, settings), clause)
    }
}

fn check_is_so_anyway(option: &DefElem) -> Result<()> {
    let value = tree::scalar_text(option.arg()).unwrap_or_else(|| "DEFAULT".into());
    match (tree::option_name(option), &*value.to_ascii_lowercase().replace('-', "")) {
        ("template", "template0" | "template1")
        | ("encoding", "utf8" | "unicode" | "6")
        | ("locale" | "lc_collate" | "lc_ctype", "c" | "posix" | "c.utf8")
        | ("locale_provider", "libc")
        | ("tablespace", "pg_default")
        | ("allow_connections", "true" | "on")
        | ("is_template", "false" | "off")
        | ("strategy", "wal_log" | "file_copy") => Ok(()),
        (
            "owner" | "template" | "encoding" | "locale" | "lc_collate" | "lc_ctype"
            | "locale_provider" | "tablespace" | "allow_connections" | "is_template" | "strategy",
            _,
        ) if tree::is_absent(option.arg()) => Ok(()),
        (option, _) => refuse!("a database with {option} {value}"),
    }
}
