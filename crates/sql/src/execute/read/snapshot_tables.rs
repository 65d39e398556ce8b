//! `SET LOCAL shardline.snapshot_tables`: a transaction that writes reads those tables as its inputs,
//! from a snapshot and without locks. See [`shardline_transaction::Txn::select_inputs`].
//!
//! A table that has been named stays an input, whatever becomes of the setting. Or a transaction could
//! write it by what it had read there, and undo another's update.

use std::collections::BTreeSet;

use shardline_store::Space;
use shardline_transaction::Abort;
use shardline_value::{Result, SqlError};

use crate::access::Privilege;
use crate::catalog::{Oid, Schema};
use crate::execute::{Flow, Run};
use crate::parse::QualifiedName;
use crate::parse::lexer::Lexer;
use crate::settings::SNAPSHOT_TABLES;
use crate::{bail, error, job, refuse};

/// For a parameter that is being set. On a pooled connection, a lasting one would weaken others' transactions.
pub fn check_snapshot_tables((name, value): (&str, Option<&str>), is_local: bool) -> Result<()> {
    if !name.eq_ignore_ascii_case(SNAPSHOT_TABLES) || value.is_none_or(|it| it.trim().is_empty()) {
        Ok(())
    } else if !is_local {
        let message = format!("{SNAPSHOT_TABLES} can be set only for one transaction");
        Err(error!(INVALID_PARAMETER_VALUE, "{message}").with_hint("Use SET LOCAL."))
    } else {
        Ok(())
    }
}

pub fn wrote_snapshot_table() -> SqlError {
    error!(READ_ONLY_SQL_TRANSACTION, "cannot write, lock or alter a table in {SNAPSHOT_TABLES}")
        .with_hint("Do that in a transaction of its own, or take the table out of the setting.")
}

/// Even a new name would let a job put its copy of the old rows in a table's place.
fn check_unchanged(
    mut tables: impl Iterator<Item = Oid>,
    old: &Schema,
    new: &Schema,
) -> Result<()> {
    let definition = |schema: &Schema, id: Oid| {
        let table = schema.tables.get(&id)?;
        let place = (schema.namespace_name(table.namespace), schema.family(id));
        let security = (schema.access.secured.contains(&id), schema.security.forced.contains(&id));
        let rules =
            (Vec::from_iter(schema.policies_on(id)), Vec::from_iter(schema.triggers_on(id)));
        let identity = schema.feed.identities.get(&id);
        Some(job::encode(&(table, place, schema.owner_of(id), security, rules, identity)))
    };
    match tables.all(|id| definition(old, id) == definition(new, id)) {
        true => Ok(()),
        false => Err(wrote_snapshot_table()),
    }
}

/// The names in a list, whose commas may be within quotes.
fn names_in(list: &str) -> impl Iterator<Item = &str> {
    let commas = Lexer::new(list).filter(|it| it.is(",")).map(|it| it.start);
    commas
        .chain([list.len()])
        .scan(0, |from, to| Some(list[std::mem::replace(from, to + 1)..to].trim()))
}

impl Run {
    #[inline(always)]
    pub(crate) fn has_snapshot_tables(&self) -> bool {
        self.session.snapshot_tables().is_some() || self.txn.inputs().is_some()
    }

    /// Comes before each of a client's statements, and after whatever may have changed the setting or the schema.
    pub fn follow_snapshot_tables(&self) -> impl Future<Output = Flow<()>> {
        self.follow_snapshot_tables_within(self.calls.is_in_routine())
    }

    /// With `is_under_way`, a statement has begun that will go on to read.
    pub async fn follow_snapshot_tables_within(&self, is_under_way: bool) -> Flow<()> {
        if !self.has_snapshot_tables() || !self.is_coordinator || self.txn.reads_snapshot() {
            return Ok(());
        }
        self.go_to_session()?;
        let (database, mut tables) = (self.database(), BTreeSet::new());
        let (list, (last_list, known)) =
            (self.session.snapshot_tables(), self.txn.inputs().unwrap_or_default());
        // The names keep their meaning, whatever the search path and the role become.
        for name in list.iter().filter(|it| **it != last_list).flat_map(|it| names_in(it)) {
            tables.extend(self.family_named(&database.schema, name)?);
        }
        let committed =
            self.engine.database(&self.txn.committed_catalog(), database.schema.database)?;
        check_unchanged(tables.iter().copied(), &committed.schema, &database.schema)?;
        let has_named_more = !tables.is_empty();
        let catalog = self.txn.catalog_of_inputs().await?;
        let at_cut = self.engine.database(&catalog, database.schema.database)?;
        let known = at_cut.schema.tables.values().filter(|it| known.contains(&it.space));
        tables.extend(known.map(|it| it.id));
        let layout = |schema: &Schema, id: &Oid| {
            let table = schema.tables.get(id);
            let place = (schema.family(*id), table.map(|it| &it.partition_of));
            let own = table.map(|it| (it.space, &it.columns, &it.indexes, &it.distribution));
            job::encode(&(own, place))
        };
        if tables.iter().any(|id| layout(&at_cut.schema, id) != layout(&database.schema, id)) {
            return Err(Abort::StaleCatalog.into());
        }
        let spaces = tables.iter().flat_map(|id| at_cut.schema.tables[id].spaces());
        self.txn.select_inputs(list.unwrap_or(last_list), spaces.collect())?;
        if has_named_more && is_under_way {
            self.check_guards_in_use()?;
        }
        Ok(())
    }

    /// Every change of the schema passes here before it is saved, and so before it moves any row.
    pub(crate) fn check_keeps_snapshot_tables(&self, old: &Schema, new: &Schema) -> Result<()> {
        let Some((_, spaces)) = self.txn.inputs() else { return Ok(()) };
        let tables = old.tables.values().filter(|it| spaces.contains(&it.space));
        check_unchanged(tables.map(|it| it.id), old, new)
    }

    fn family_named(&self, schema: &Schema, name: &str) -> Result<Vec<Oid>> {
        let Some(id) = QualifiedName::within(name, |it| Ok(schema.find_relation(it)))? else {
            bail!(UNDEFINED_TABLE, "relation \"{name}\" in {SNAPSHOT_TABLES} does not exist");
        };
        if !schema.tables.contains_key(&id) {
            bail!(WRONG_OBJECT_TYPE, "\"{name}\" in {SNAPSHOT_TABLES} is not a table");
        }
        // Or a caller could have a function that runs as its owner go by old rows of any table.
        self.check_rights(self.current_role(), &[(id, Privilege::Select)])?;
        if schema.leaves(id).any(|it| it.is_reference()) {
            refuse!("a reference table in {SNAPSHOT_TABLES}");
        }
        Ok(schema.family(id))
    }

    /// A snapshot's rows refuse a lock for writing, but would take a shared one for a read.
    #[inline]
    pub(crate) fn check_not_snapshot_table(&self, space: Space) -> Result<()> {
        if self.txn.is_input(space) { Err(wrote_snapshot_table()) } else { Ok(()) }
    }
}
