//! How the schema is stored: one row of the catalog for each entry of each of its maps. So the
//! changes of two transactions combine by themselves, if their locks keep them apart (`locks`).
//!
//! Only the differences from a new cluster's schema are stored. An entry of that one which has been
//! removed is an empty row.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardline_fiber as fiber;
use shardline_store::{Batch, FIRST_ENGINE_SPACE, Space, Tree};
use shardline_value::{Result, SqlError, Type};

use super::sequence_columns::SequenceColumns;
use super::{Feed, Oid, Policy, RowSecurity, Schema, Scope, Sequence, Table, Tables};
use crate::access::Access;
use crate::{bail, codec};

pub const SCHEMA_SPACE: Space = FIRST_ENGINE_SPACE;
/// Stands for the database in the keys of what all databases share.
pub(super) const CLUSTER: Oid = Oid(0);

/// Each key is a database, a [`Part`], and the entry's own key.
pub(super) type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub(super) enum Part {
    Namespace,
    Temporary,
    Table,
    View,
    Sequence,
    Routine,
    Trigger,
    Type,
    Cast,
    Extension,
    Comment,
    Inherited,
    Rewritten,
    Role,
    Database,
    DatabaseSettings,
    Grant,
    Owner,
    DefaultGrant,
    Secured,
    Used,
    Publication,
    PublicationMember,
    ReplicaIdentity,
    History,
    Replicator,
    /// Since cluster version 3.
    Builder,
    /// Since cluster version 3.
    Author,
    /// Since cluster version 3.
    EnabledKeys,
    /// Since cluster version 3.
    Departure,
    /// Since cluster version 4.
    WithoutTickets,
    /// Since cluster version 5.
    LastRights,
    /// Since cluster version 5.
    KeyGeneration,
    /// Only 0.5 uses it. Since cluster version 5.
    Tracked,
    /// Since cluster version 6.
    SendingVersion,
    /// Since cluster version 6.
    Policy,
    /// Since cluster version 6.
    Forced,
    /// Since cluster version 6.
    Barrier,
    /// Since cluster version 6.
    Bypasser,
    /// Since cluster version 6.
    ConnectionLimit,
}

/// A row that differs between two schemas.
#[derive(Clone, Deserialize, Serialize)]
pub struct RowChange {
    pub(super) key: Vec<u8>,
    pub(super) old: Option<Vec<u8>>,
    pub(super) new: Option<Vec<u8>>,
}

impl RowChange {
    pub fn is_comment(&self) -> bool {
        matches!(split_key(&self.key), Ok(((_, Part::Comment), _)))
    }

    /// Whether a reader of the change feed may need it: it is about neither rights nor temporary
    /// objects. Takes the schemas before and after.
    pub fn bears_on_feed(&self, schemas: [&Schema; 2]) -> bool {
        let Ok(((database, part), key)) = split_key(&self.key) else { return true };
        let object = match part {
            Part::Grant
            | Part::Owner
            | Part::DefaultGrant
            | Part::Used
            | Part::Author
            | Part::LastRights
            | Part::Tracked
            | Part::SendingVersion
            | Part::Policy
            | Part::Forced
            | Part::Barrier
            | Part::Bypasser
            | Part::ConnectionLimit
            | Part::KeyGeneration => return false,
            // Those of the database itself are its publications' former names.
            Part::Departure => return key.starts_with(&codec::encode(&database)),
            Part::Namespace => self.new.as_deref().or(self.old.as_deref()).unwrap_or_default(),
            Part::Temporary
            | Part::Table
            | Part::View
            | Part::Sequence
            | Part::Routine
            | Part::Trigger
            | Part::EnabledKeys
            | Part::Type => key,
            _ => return true,
        };
        let has = |it: &Schema, id| !it.temporaries.is_empty() && it.is_temporary(id);
        !codec::decode(object).is_ok_and(|id| schemas.iter().any(|it| has(it, id)))
    }

    /// Whether it begins or ends a rewrite of a table.
    pub fn rewrites(&self, table: Oid) -> bool {
        let Ok(((_, Part::Rewritten), key)) = split_key(&self.key) else { return false };
        codec::decode::<Oid>(key).is_ok_and(|id| id == table)
    }

    /// Whether it can change which publications have one of some tables.
    pub fn may_republish(&self, is_among: impl Fn(Oid) -> bool) -> bool {
        match split_key(&self.key) {
            Ok(((_, Part::Table), key)) => codec::decode(key).is_ok_and(is_among),
            other => matches!(other, Ok(((_, Part::Publication | Part::PublicationMember), _))),
        }
    }
}

/// Every map of a schema, with the database and the part that it is stored as.
macro_rules! parts {
    ($schema:expr, $entries:ty) => {{
        #[rustfmt::skip]
        let Schema {
            path: _, barred: _, borrowed: _, lent_path: _, is_replica: _, temporary: _,
            is_restoring: _, role: _, refuses_policies: _, locked_range: _, others: _,
            database, namespaces, temporaries, tables, views, sequences, routines, triggers, types,
            casts, extensions, comments, inherited, being_rewritten, builders, authors, enabled_keys,
            last_rights, key_generations, access, security, connection_limits, used, feed,
        } = $schema;
        let Access { roles, databases, database_settings, grants, owners, default_grants, secured, replicators } = access;
        let Feed { publications, members, identities, departures, versions, history, without_tickets } = feed;
        let RowSecurity { policies, forced, barriers, bypassers } = security;
        let (own, super::Namespaces(namespaces)) = (*database, namespaces);
        [
            (own, Part::Namespace, namespaces as $entries),
            (own, Part::Temporary, temporaries),
            (own, Part::Table, tables),
            (own, Part::View, views),
            (own, Part::Sequence, sequences),
            (own, Part::Routine, routines),
            (own, Part::Trigger, triggers),
            (own, Part::Type, types),
            (own, Part::Cast, casts),
            (own, Part::Extension, extensions),
            (own, Part::Comment, comments),
            (own, Part::Inherited, inherited),
            (own, Part::Rewritten, being_rewritten),
            (own, Part::Builder, builders),
            (own, Part::Author, authors),
            (own, Part::EnabledKeys, enabled_keys),
            (own, Part::LastRights, last_rights),
            (own, Part::KeyGeneration, key_generations),
            (own, Part::Publication, publications),
            (own, Part::PublicationMember, members),
            (own, Part::ReplicaIdentity, identities),
            (own, Part::Departure, departures),
            (own, Part::SendingVersion, versions),
            (own, Part::WithoutTickets, without_tickets),
            (own, Part::Policy, policies),
            (own, Part::Forced, forced),
            (own, Part::Barrier, barriers),
            (CLUSTER, Part::Bypasser, bypassers),
            (CLUSTER, Part::ConnectionLimit, connection_limits),
            (CLUSTER, Part::History, history),
            (CLUSTER, Part::Replicator, replicators),
            (CLUSTER, Part::Role, roles),
            (CLUSTER, Part::Database, databases),
            (CLUSTER, Part::DatabaseSettings, database_settings),
            (CLUSTER, Part::Grant, grants),
            (CLUSTER, Part::Owner, owners),
            (CLUSTER, Part::DefaultGrant, default_grants),
            (CLUSTER, Part::Secured, secured),
            (CLUSTER, Part::Used, used),
        ]
    }};
}

trait Entries {
    fn save(&self, prefix: (Oid, Part), rows: &mut Rows);
    fn load(&mut self, key: &[u8], row: &[u8]) -> Result<()>;
    fn clear(&mut self);
}

impl<K: Ord + Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Entries
    for BTreeMap<K, V>
{
    fn save(&self, prefix: (Oid, Part), rows: &mut Rows) {
        rows.extend(
            self.iter().map(|(key, it)| (codec::encode(&(prefix, key)), codec::encode(it))),
        );
    }

    fn load(&mut self, key: &[u8], row: &[u8]) -> Result<()> {
        self.insert(codec::decode(key)?, codec::decode(row)?);
        Ok(())
    }

    fn clear(&mut self) {
        BTreeMap::clear(self);
    }
}

impl Entries for Tables {
    fn save(&self, prefix: (Oid, Part), rows: &mut Rows) {
        save_tables(self.values(), prefix, rows);
    }

    fn load(&mut self, key: &[u8], row: &[u8]) -> Result<()> {
        self.decode(codec::decode(key)?, row)
    }

    fn clear(&mut self) {
        *self = Tables::default();
    }
}

fn save_tables<'a>(tables: impl Iterator<Item = &'a Table>, prefix: (Oid, Part), rows: &mut Rows) {
    rows.extend(tables.map(|it| (codec::encode(&(prefix, it.id)), codec::encode(it))));
}

impl<K: Ord + Serialize + DeserializeOwned> Entries for BTreeSet<K> {
    fn save(&self, prefix: (Oid, Part), rows: &mut Rows) {
        rows.extend(self.iter().map(|key| (codec::encode(&(prefix, key)), vec![1])));
    }

    fn load(&mut self, key: &[u8], _: &[u8]) -> Result<()> {
        self.insert(codec::decode(key)?);
        Ok(())
    }

    fn clear(&mut self) {
        BTreeSet::clear(self);
    }
}

pub(super) fn key_of(database: Oid, part: Part, entry: impl Serialize) -> Vec<u8> {
    codec::encode(&((database, part), entry))
}

pub(super) fn split_key(key: &[u8]) -> Result<((Oid, Part), &[u8])> {
    postcard::take_from_bytes(key).map_err(|_| SqlError::internal("malformed key in the catalog"))
}

/// The whole cluster's schema, in a form that can be taken back and forth through its changes.
pub struct SchemaRows(Rows);

impl SchemaRows {
    pub fn of(catalog: &shardline_store::Rows) -> SchemaRows {
        let mut rows = SchemaRows(Schema::initial().to_rows());
        for (key, row) in Schema::stored_in(catalog).range(&[], None) {
            rows.set(key.to_vec(), (!row.is_empty()).then(|| row.to_vec()));
        }
        rows
    }

    /// False if there are publications, and in no database does one keep real-time order.
    pub fn need_tickets(catalog: &shardline_store::Rows) -> bool {
        let (stored, mut from, mut waived) = (Schema::stored_in(catalog), Vec::new(), 0);
        while let Some((key, _)) = stored.range(&from, None).next() {
            let Ok(((database, _), _)) = split_key(key) else { return true };
            let count = |part: Part| {
                let prefix = codec::encode(&(database, part));
                let rows = stored.range(&prefix, None).take_while(|it| it.0.starts_with(&prefix));
                rows.filter(|(_, row)| !row.is_empty()).count()
            };
            if count(Part::Publication) > count(Part::WithoutTickets) {
                return true;
            }
            from = codec::encode(&(database, u8::MAX));
            waived += count(Part::WithoutTickets);
        }
        waived == 0
    }

    pub fn undo(&mut self, change: RowChange) {
        self.set(change.key, change.old);
    }

    pub fn redo(&mut self, change: RowChange) {
        self.set(change.key, change.new);
    }

    fn set(&mut self, key: Vec<u8>, row: Option<Vec<u8>>) {
        match row {
            Some(row) => self.0.insert(key, row),
            None => self.0.remove(&key),
        };
    }

    /// With an empty search path, as a subscriber has, so that the names it gives are qualified.
    pub fn schema(&self, database: Oid) -> Result<Schema> {
        let scope = Scope { search_path: Some("".into()), ..Scope::default() };
        Ok(Schema::from_rows(self.0.clone(), database)?.in_scope(&scope))
    }
}

/// A schema that is being decoded. All who need it carry on the same load, so none repeats another's
/// work, and none waits for one that has been set aside or canceled.
pub struct Load(RefCell<Progress>);

struct Progress {
    rest: Rows,
    schema: Schema,
    others: Rows,
}

impl Load {
    pub fn new(catalog: &shardline_store::Rows, database: Oid) -> Load {
        Load::of_rows(SchemaRows::of(catalog).0, database)
    }

    fn of_rows(rest: Rows, database: Oid) -> Load {
        let mut schema = Schema { database, ..Schema::default() };
        parts!(&mut schema, &mut dyn Entries).iter_mut().for_each(|(.., entries)| entries.clear());
        Load(RefCell::new(Progress { rest, schema, others: Rows::new() }))
    }

    /// Decodes the rows that are left, and yields only between them.
    pub fn advance(&self) -> Result<()> {
        while let Some(bytes) = fiber::unbroken(|| self.0.borrow_mut().decode_row())? {
            fiber::step(bytes);
        }
        Ok(())
    }

    /// For only one of those who have advanced it.
    pub fn take(&self) -> Schema {
        let Progress { schema, others, .. } = &mut *self.0.borrow_mut();
        let mut schema = std::mem::take(schema);
        assert!(!schema.access.databases.is_empty(), "a load is taken once");
        schema.others = Rc::new(std::mem::take(others));
        schema
    }
}

impl Progress {
    /// Gives the row's size. One that fails is left, so that it fails for everyone.
    fn decode_row(&mut self) -> Result<Option<usize>> {
        let is_last = self.rest.len() == 1;
        let Some(next) = self.rest.first_entry() else { return Ok(None) };
        let (key, row) = (next.key(), next.get());
        let (prefix, own) = split_key(key)?;
        let mut parts = parts!(&mut self.schema, &mut dyn Entries);
        match parts.iter_mut().find(|(database, part, _)| (*database, *part) == prefix) {
            Some((.., entries)) => entries.load(own, row)?,
            None => _ = self.others.insert(key.clone(), row.clone()),
        }
        let Schema { access, database, .. } = &self.schema;
        if is_last && !access.databases.values().any(|id| id == database) {
            bail!(INVALID_CATALOG_NAME, "the database of this session has been dropped")
        }
        let (key, row) = next.remove_entry();
        Ok(Some(key.len() + row.len()))
    }
}

impl Schema {
    /// The stored form of the whole cluster's schema.
    pub fn stored_in(catalog: &shardline_store::Rows) -> &Tree {
        catalog.tree(SCHEMA_SPACE)
    }

    pub fn load(catalog: &shardline_store::Rows, database: Oid) -> Result<Schema> {
        Ok(Schema::from_rows(SchemaRows::of(catalog).0, database)?.in_scope(&Scope::default()))
    }

    /// Those of every database.
    pub fn all_tables(catalog: &shardline_store::Rows) -> impl Iterator<Item = Table> {
        Schema::stored_tables(catalog).map(|(_, table)| table)
    }

    /// By database, those that have an expiry.
    pub fn expiring_tables(catalog: &shardline_store::Rows) -> BTreeMap<Oid, BTreeSet<Oid>> {
        let mut all = BTreeMap::<Oid, BTreeSet<Oid>>::new();
        for (database, table) in Schema::stored_tables(catalog).filter(|it| it.1.expiry.is_some()) {
            all.entry(database).or_default().insert(table.id);
        }
        all
    }

    /// The key and the new row of each sequence of every database. `change` is told the narrowest type that holds its numbers.
    pub fn with_sequences_changed(
        catalog: &shardline_store::Rows,
        change: impl Fn(&mut Sequence, Option<Type>),
    ) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut columns = SequenceColumns::default();
        Schema::stored_tables(catalog).for_each(|(database, table)| columns.add(database, &table));
        let changed = Schema::stored_in(catalog).range(&[], None).filter_map(|(key, row)| {
            let Ok(((database, Part::Sequence), _)) = split_key(key) else { return None };
            let mut sequence: Sequence = codec::decode(row).expect("it is as it was written");
            let column = columns.narrowest(database, &sequence);
            change(&mut sequence, column);
            Some((key.to_vec(), codec::encode(&sequence)))
        });
        changed.collect()
    }

    fn stored_tables(catalog: &shardline_store::Rows) -> impl Iterator<Item = (Oid, Table)> {
        Schema::stored_in(catalog).range(&[], None).filter_map(|(key, row)| {
            let Ok(((database, Part::Table), _)) = split_key(key) else { return None };
            Some((database, postcard::from_bytes(row).expect("a table is as it was written")))
        })
    }

    /// Those of every database.
    pub fn all_policies(&self) -> Result<Vec<Policy>> {
        let others = self.others.iter();
        let others = others.filter(|it| matches!(split_key(it.0), Ok(((_, Part::Policy), _))));
        let own = self.security.policies.values().cloned().map(Ok);
        own.chain(others.map(|(_, row)| codec::decode(row))).collect()
    }

    pub(super) fn from_rows(rows: Rows, database: Oid) -> Result<Schema> {
        let load = Load::of_rows(rows, database);
        load.advance()?;
        Ok(load.take())
    }

    pub(super) fn to_rows(&self) -> Rows {
        let mut rows = self.own_rows(None);
        rows.extend(Rows::clone(&self.others));
        rows
    }

    /// Leaves out the tables that it shares with another schema.
    fn own_rows(&self, other: Option<&Schema>) -> Rows {
        let mut rows = Rows::new();
        for (database, part, entries) in parts!(self, &dyn Entries) {
            match other.filter(|_| part == Part::Table) {
                Some(other) => {
                    save_tables(self.tables_apart_from(other), (database, part), &mut rows)
                }
                None => entries.save((database, part), &mut rows),
            }
        }
        rows
    }

    pub fn changes_to(&self, later: &Schema) -> Vec<RowChange> {
        let [mut old, new] = match self.others == later.others {
            true => [self.own_rows(Some(later)), later.own_rows(Some(self))],
            false => [self, later].map(Schema::to_rows),
        };
        let mut changes = Vec::new();
        for (key, new) in new {
            let old = old.remove(&key);
            if old.as_ref() != Some(&new) {
                changes.push(RowChange { key, old, new: Some(new) });
            }
        }
        changes.extend(old.into_iter().map(|(key, old)| RowChange {
            key,
            old: Some(old),
            new: None,
        }));
        changes
    }

    pub fn save(changes: &[RowChange], batch: &mut Batch) {
        let initial = Schema::initial().to_rows();
        for RowChange { key, new, .. } in changes {
            match new {
                Some(row) => batch.put(SCHEMA_SPACE, key, row),
                None if initial.contains_key(key) => batch.put(SCHEMA_SPACE, key, &[]),
                None => batch.delete(SCHEMA_SPACE, key),
            }
        }
    }
}
