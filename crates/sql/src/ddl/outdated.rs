//! Rebuilding the indexes and generated columns that release 0.2 filled from functions which have
//! since been corrected, and the foreign keys that it left out of partitions. `REINDEX` does it, and
//! `cluster finalize` has that run wherever it is needed. It then names what only an operator can mend.

use pg_raw_parse::nodes::ReindexStmt;
use shardline_fiber::guard;
use shardline_transaction::{Catalog, Client, Failure};
use shardline_value::{Result, SqlError, quote_identifier};

use super::constraint::Consequence;
use super::inherit::missing_keys;
use super::{Editor, provenance};
use crate::access::DATABASE_ID;
use crate::cache::Database;
use crate::catalog::{ForeignKey, Index, Oid, Schema, Table};
use crate::execute::Flow;
use crate::parse::tree;
use crate::plan::Expr;
use crate::session::Slots;
use crate::{Query, Reply, Script, Session, Settings, SqlEngine, bind};

impl Editor<'_> {
    /// Says whether there is anything to do.
    pub(super) async fn rebuild_outdated(&mut self, reindex: &ReindexStmt) -> Flow<bool> {
        if reindex.relation().is_none() {
            return Ok(false);
        }
        let database = self.run.database();
        let schema = &database.schema;
        let named = schema.relation_named(tree::relation_name(reindex.relation())?)?;
        let named = schema.index(named).map_or(named, |(table, _)| table.id);
        let mut has_new_keys = false;
        for table in schema.family(named).iter().filter_map(|id| schema.tables.get(id)) {
            if !missing_keys(schema, table).is_empty() {
                self.lock_ids().await?;
                self.copy_missing_keys(table.id)?;
                has_new_keys = true;
            }
            if bind::has_outdated_key(&database, table)? {
                let partitioning = &mut self.table(self.owned(table.id)?).partitioning;
                partitioning
                    .iter_mut()
                    .flat_map(|it| &mut it.key)
                    .for_each(|it| it.mark_corrected());
                self.require(table.id, Consequence::CheckRows);
                schema.leaves(table.id).for_each(|it| self.require(it.id, Consequence::CheckRows));
            }
            if !database.relation(table.id)?.outdated.is_empty() {
                self.require(self.owned(table.id)?, Consequence::Rewrite);
            }
        }
        Ok(has_new_keys || !self.pending.is_empty())
    }

    /// Any rewrite may change an outdated generated column, so its constraints are checked again.
    pub(super) fn recheck_outdated(&mut self, id: Oid) -> Result<()> {
        let (database, mut keys) = (self.run.database(), Vec::new());
        let old = database.schema.tables.get(&id);
        if !old.is_some_and(|it| it.columns.iter().any(|column| column.is_generated())) {
            return Ok(());
        }
        for &column in &database.relation(id)?.outdated {
            let table = &self.schema.tables[&id];
            if !table.columns.get(column).is_some_and(|it| it.is_generated()) {
                continue;
            }
            let own = table.foreign_keys.iter().filter(|key| key.columns.contains(&column));
            let all = own.map(|key| (table, key)).chain(self.schema.references_to(id));
            keys.extend(all.filter(|it| it.1.is_valid).map(|(child, key)| (child.id, key.id)));
            if self.computed(id, column).is_none() {
                self.compute(id, column, Expr::Column(column));
            }
        }
        for (child, key) in keys {
            self.require(child, Consequence::CheckParents(key));
        }
        Ok(())
    }

    /// For a table all of whose rows are about to be worked out anew.
    pub(super) fn mark_derivations(&mut self, id: Oid) -> Result<()> {
        for &column in &Database::draft(&self.schema).relation(id)?.outdated {
            self.table(id).columns[column].derivation.iter_mut().for_each(|it| it.mark_corrected());
        }
        Ok(())
    }
}

/// Says what has failed. Run it on a fiber.
pub async fn rebuild_outdated_tables(engine: SqlEngine, client: Client) -> Vec<String> {
    let mut failures = mend_tables(&engine, &client, &reindexing).await;
    failures.extend(mend_tables(&engine, &client, &validation).await);
    failures
}

/// Names what earlier releases let be made, and no statement of ours can mend. Run it on a fiber.
pub async fn review_old_tables(engine: &SqlEngine, client: &Client) -> Vec<String> {
    let permissions = match engine.sessions() {
        // Without them, it also names the tables that have been resumed.
        Some(sessions) => Slots::new(&sessions, None).permissions().await.unwrap_or_default(),
        None => Default::default(),
    };
    let why_paused = |schema: &Schema, table: &Table| permissions.why_paused(client, schema, table);
    let review = |database: &Database, table: &Table, _: &str| {
        Ok(Some(concerns(database, table, why_paused)))
    };
    match examine_tables(engine, client, &review).await {
        Ok(found) => Vec::from_iter(found.iter().flat_map(|(_, subject, concerns)| {
            concerns.iter().map(move |it| format!("{subject}: {it}"))
        })),
        Err(failure) => vec![failure],
    }
}

/// Gives what a table needs, if anything, from the table's name.
type Remedy<'a, T = String> = &'a dyn Fn(&Database, &Table, &str) -> Result<Option<T>>;

fn concerns(
    database: &Database,
    table: &Table,
    why_paused: impl Fn(&Schema, &Table) -> Option<SqlError>,
) -> Vec<String> {
    let (schema, mut concerns) = (&database.schema, Vec::new());
    if schema.is_routed_by_oids(table) {
        let concern = "its partition key reads OIDs, which a restore changes, so its rows may then \
            fit another partition or none. Move them to a table with another key";
        concerns.push(concern.into());
    }
    if table.partitioning.is_some() && table.indexes.iter().any(Index::excludes) {
        concerns.push("its exclusion constraint holds only within each partition".into());
    }
    if table.expiry.is_some() {
        for trigger in provenance::unattributed_triggers(database, table.id) {
            let subject = provenance::describe(schema, trigger);
            concerns.push(format!(
                "expiry stops at {subject}. {}",
                provenance::remedy(schema, trigger)
            ));
        }
        let reached = schema.cascades_from(table).into_iter();
        concerns.extend(reached.filter_map(|it| Some(why_paused(schema, it)?.message.clone())));
    }
    concerns
}

fn reindexing(database: &Database, table: &Table, name: &str) -> Result<Option<String>> {
    let has_derived = table.derivations().next().is_some();
    let is_due = has_derived && !database.relation(table.id)?.outdated.is_empty()
        || bind::has_outdated_key(database, table)?
        || !missing_keys(&database.schema, table).is_empty();
    Ok(is_due.then(|| format!("REINDEX TABLE {name}")))
}

/// For the copies of valid foreign keys that `REINDEX` has made, now or in an earlier attempt.
fn validation(database: &Database, table: &Table, name: &str) -> Result<Option<String>> {
    let schema = &database.schema;
    let is_due = |key: &&ForeignKey| {
        let original = schema.inherited.get(&key.id).and_then(|&id| schema.foreign_key(id));
        !key.is_valid && original.is_some_and(|(_, it)| it.is_valid)
    };
    let keys = table.foreign_keys.iter().filter(is_due);
    let clauses = keys.map(|key| format!("VALIDATE CONSTRAINT {}", quote_identifier(&key.name)));
    let clauses = Vec::from_iter(clauses).join(", ");
    Ok((!clauses.is_empty()).then(|| format!("ALTER TABLE {name} {clauses}")))
}

/// Each table is a transaction of its own.
async fn mend_tables(engine: &SqlEngine, client: &Client, remedy: Remedy<'_>) -> Vec<String> {
    let repairs = match examine_tables(engine, client, remedy).await {
        Ok(repairs) => repairs,
        Err(failure) => return vec![failure],
    };
    let mut failures = Vec::new();
    for (database, subject, statement) in repairs {
        let mut settings = Settings::default();
        settings.enter(database);
        let mut script = Script::new(Session { settings: settings.into(), ..Session::default() });
        script.commits = true;
        script.push(&Query::new(&statement, &[]));
        let problem = match client.submit(client.nearby(), script.encode()).await {
            Ok(reply) | Err(Failure::Error(reply)) => Reply::decode(&reply).error.map(|error| {
                format!("{}. {}", error.message, error.detail.as_deref().unwrap_or_default())
            }),
            Err(_) => Some("its transaction was interrupted".into()),
        };
        failures.extend(problem.map(|it| format!("{subject}: {}", it.trim())));
    }
    failures
}

async fn examine_tables<T>(
    engine: &SqlEngine,
    client: &Client,
    remedy: Remedy<'_, T>,
) -> std::result::Result<Vec<(Oid, String, T)>, String> {
    let catalog = client.fresh_catalog().await.map_err(|_| "the catalog could not be read")?;
    let found = guard(|| repairs(engine, &catalog, remedy)).unwrap_or_else(|it| Err(it.into()));
    found.map_err(|error| error.message.clone())
}

/// What each table needs, after its database and what to call it.
fn repairs<T>(
    engine: &SqlEngine,
    catalog: &Catalog,
    remedy: Remedy<'_, T>,
) -> Result<Vec<(Oid, String, T)>> {
    let mut repairs = Vec::new();
    for (name, &id) in &engine.database(catalog, DATABASE_ID)?.schema.access.databases {
        let database = engine.database(catalog, id)?;
        let schema = &database.schema;
        for table in schema.tables.values().filter(|it| !schema.is_temporary(it.id)) {
            let own = schema.qualify(table.namespace, &table.name);
            let statement = remedy(&database, table, &own)?;
            repairs.extend(statement.map(|it| (id, format!("{own} in {name}"), it)));
        }
    }
    Ok(repairs)
}
