//! The schema: every table, view, sequence and function, as the cluster's catalog holds them.
//!
//! Objects refer to each other by OID and to columns by position, so names are free to change.

mod bucket;
mod cluster;
mod definers;
mod definition;
mod deparse;
mod dependency;
mod extension;
mod former_names;
pub mod hint;
mod ids;
mod key_ages;
mod key_hash;
mod lent_path;
mod locks;
mod namespace;
mod overview;
mod partition;
mod placement;
mod policy;
mod publication;
mod redefinition;
mod routine;
mod rows;
mod scope;
mod sending;
mod sequence;
mod sequence_columns;
mod table;
mod tables;
pub mod trace;
mod trigger;
mod types;
mod view_names;
mod written_rows;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

pub use bucket::{BucketWidth, Unit, ordinal, with_ordinal};
pub use definers::{Definer, LABEL_FUNCTIONS, LABELS};
pub use definition::*;
pub use dependency::{Dependency, Object};
pub use extension::{Installed, PLPGSQL};
pub use ids::IdRange;
pub use key_hash::{KeyHash, KeyHashes};
pub use lent_path::CALLER;
pub use locks::{Locks, Subject};
pub use namespace::*;
pub use overview::Overview;
pub use partition::*;
pub use placement::Placement;
pub use policy::{Policy, PolicyCommand, RowSecurity};
pub use publication::*;
pub use routine::{FunctionId, Language, Parameter, Returns, Routine, Support, UserAggregate};
pub use rows::{Load, RowChange, SCHEMA_SPACE, SchemaRows};
pub use scope::{DEFAULT_SEARCH_PATH, Scope, Temporary};
pub use sequence::Sequence;
use serde::{Deserialize, Serialize};
use shardline_store::Space;
use shardline_value::{Context, Result, key};
pub use table::*;
pub use tables::Tables;
pub use trace::Trace;
pub use trigger::{Operation, Timing, Trigger, TriggerState};
pub use types::{Domain, TypeBody, UserCast, UserType, named_by};

use crate::access::{Access, LastRights};
pub use crate::parse::{PG_TEMP, names_in};
use crate::{Column, codec};

/// As in PostgreSQL, lower numbers are for what is built in.
const FIRST_OID: u32 = 16384;

/// Names an object of the schema through all its changes.
#[derive(
    Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize,
)]
pub struct Oid(pub u32);

/// A node's own number for one content of the schema. Plans are cached by it, because the catalog's
/// version also changes with every write to a reference table.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Stamp(pub u64);

#[derive(Clone, Debug, Default)]
pub struct Schema {
    /// How names are looked up. It is the session's, and is not saved.
    pub path: SearchPath,
    /// The namespaces that the session's role may not look into.
    barred: Vec<Oid>,
    /// See [`Scope::borrowed`].
    borrowed: Option<Oid>,
    lent_path: Option<lent_path::LentPath>,
    /// Whether the session fires the triggers for replicas, and not the ordinary ones.
    pub is_replica: bool,
    /// Whether the session is that of `shardline backup` or `shardline restore`.
    pub is_restoring: bool,
    /// The role whose statements are bound against it, if it [has row security](Self::has_row_security).
    pub role: Oid,
    /// Whether `row_security` is off, so that a statement fails rather than be filtered.
    pub refuses_policies: bool,
    /// Which of the cluster's databases this is.
    pub database: Oid,
    pub namespaces: Namespaces,
    /// The namespaces for temporary objects, each with the pid of its session.
    pub temporaries: BTreeMap<Oid, u32>,
    /// The one that is this session's.
    pub temporary: Option<Oid>,
    pub tables: Tables,
    pub views: BTreeMap<Oid, View>,
    pub sequences: BTreeMap<Oid, Sequence>,
    pub routines: BTreeMap<Oid, Routine>,
    pub triggers: BTreeMap<Oid, Trigger>,
    pub types: BTreeMap<Oid, UserType>,
    pub casts: BTreeMap<Oid, UserCast>,
    /// Besides `plpgsql`, which is always there.
    pub extensions: BTreeMap<Oid, Installed>,
    /// On an object, or on one of a relation's columns.
    pub comments: BTreeMap<(Oid, Option<usize>), String>,
    /// For each index, constraint or trigger that a partition has from its parent, the parent's own.
    pub inherited: BTreeMap<Oid, Oid>,
    pub access: Access,
    pub security: RowSecurity,
    /// The cluster's roles and databases that have a `CONNECTION LIMIT`. Each node counts its own.
    pub connection_limits: BTreeMap<Oid, u32>,
    pub feed: Feed,
    /// The tables whose rows are being copied to a new layout, and so are not all there.
    pub being_rewritten: BTreeSet<Oid>,
    /// What a plain `CREATE INDEX` or an `ADD FOREIGN KEY` has yet to finish, with its session's pid.
    pub builders: BTreeMap<Oid, u32>,
    /// The triggers that no superuser made, each with the role that did.
    pub authors: BTreeMap<Oid, Oid>,
    /// For a table that [ignores foreign keys](Table::ignores_foreign_keys), any that it does not.
    pub enabled_keys: BTreeMap<Oid, BTreeSet<KeyEnd>>,
    /// Those of the objects that were dropped lately.
    pub last_rights: BTreeMap<Oid, LastRights>,
    /// For the foreign keys that are not of the first; see [`Schema::key_age`].
    pub key_generations: BTreeMap<Oid, u32>,
    /// The other databases.
    others: Rc<rows::Rows>,
    /// By range of ids.
    used: BTreeMap<u32, ids::Used>,
    /// Where a schema that is being edited gets new ids.
    pub locked_range: Option<IdRange>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct View {
    pub id: Oid,
    pub name: String,
    pub namespace: Oid,
    pub columns: Vec<Column>,
    pub query: Definition,
    /// What the query itself calls the columns.
    pub query_names: Vec<String>,
    pub check_option: Option<CheckOption>,
    /// `security_invoker`: it is read with its user's rights, and not its owner's.
    pub is_invoker: bool,
}

/// Whose conditions a row that is written through a view must meet: its own, or those beneath too.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum CheckOption {
    Local,
    Cascaded,
}

impl CheckOption {
    pub fn sql(self) -> &'static str {
        if self == CheckOption::Local { "LOCAL" } else { "CASCADED" }
    }
}

impl Oid {
    pub fn is_built_in(self) -> bool {
        self.0 < FIRST_OID
    }
}

impl Schema {
    /// The spaces of the tables that are written differently under a later schema. Whoever is using
    /// one must finish before that commits.
    pub fn spaces_altered_by(&self, later: &Schema) -> Vec<Space> {
        // A statement on a partitioned table has its locks in the partitions.
        let altered = BTreeSet::from_iter(self.tables_altered_by(later));
        let is_partitioned =
            |id: &&Oid| self.tables.get(id).is_some_and(|it| it.partitioning.is_some());
        let families = altered.iter().filter(is_partitioned).flat_map(|&id| self.family(id));
        let altered = BTreeSet::from_iter(families.chain(altered.iter().copied()));
        altered.iter().filter_map(|id| self.tables.get(id)).flat_map(Table::spaces).collect()
    }

    pub fn tables_altered_by(&self, later: &Schema) -> Vec<Oid> {
        let (mut altered, is_feed_altered) = (Vec::new(), !self.feed.is_same_as(&later.feed));
        // Each family is listed once, though all its members may name it.
        let mut families = BTreeSet::new();
        let guarded = self.security.changed_by(&later.security).into_iter();
        altered.extend(guarded.filter(|id| self.tables.contains_key(id)));
        let mut touched = self.tables.unshared_with(&later.tables);
        for (one, other) in [(self, later), (later, self)] {
            let triggers = redefinition::changed(&one.triggers, &other.triggers);
            let others = triggers.map(|id| one.triggers[&id].relation);
            let others = others.chain(one.enabled_keys.keys().copied());
            touched.extend(others.filter(|id| one.tables.contains_key(id)));
            touched.extend(one.tables.keys().take_while(|_| is_feed_altered));
        }
        for id in &touched {
            let versions = [self, later].map(|schema| schema.tables.get(id));
            let published = |schema: &Schema| {
                let all =
                    schema.tables.get(id).into_iter().flat_map(|it| schema.publications_of(it));
                let all =
                    Vec::from_iter(all.map(|it| {
                        (&it.publication.operations, it.publication.has_expiry, it.member)
                    }));
                codec::encode(&(all, schema.replica_identity(*id)))
            };
            if is_feed_altered && published(self) != published(later) {
                altered.push(*id);
            }
            if codec::encode(&versions[0]) != codec::encode(&versions[1])
                || self.enabled_keys.get(id) != later.enabled_keys.get(id)
            {
                altered.push(*id);
            }
            let triggers = [self, later].map(|schema| Vec::from_iter(schema.triggers_on(*id)));
            if codec::encode(&triggers[0]) != codec::encode(&triggers[1]) {
                altered.push(*id);
            }
            // Whoever uses a partitioned table relies on having all of its partitions.
            let places = versions.map(|table| table.and_then(|table| table.partition_of.as_ref()));
            if codec::encode(&places[0]) != codec::encode(&places[1]) {
                let parents =
                    places.into_iter().flatten().filter_map(|of| self.tables.get(&of.parent));
                let roots = parents.filter_map(|parent| self.ancestry(parent).last());
                families.extend(roots.map(|root| root.id));
            }
            // A parent's deletes have to check its children.
            let keys = versions.map(|table| table.map_or(&[][..], |table| &table.foreign_keys));
            if codec::encode(&keys[0]) != codec::encode(&keys[1]) {
                families.extend(keys.into_iter().flatten().map(|key| key.parent));
            }
        }
        altered.extend(families.into_iter().flat_map(|id| self.family(id)));
        altered
    }

    /// Whether a later schema has all these types and routines as they are.
    pub fn has_types_and_routines_kept_by(&self, later: &Schema) -> bool {
        fn are_kept<T: Serialize>(old: &BTreeMap<Oid, T>, new: &BTreeMap<Oid, T>) -> bool {
            old.iter().all(|(id, it)| codec::encode(&Some(it)) == codec::encode(&new.get(id)))
        }
        are_kept(&self.types, &later.types) && are_kept(&self.routines, &later.routines)
    }

    /// The spaces that a later schema has no use for, of those that this one uses or has yet to give.
    pub fn spaces_retired_by(&self, later: &Schema) -> Vec<Space> {
        let kept: BTreeSet<Space> = later.tables.values().flat_map(Table::spaces).collect();
        let all = self
            .tables_apart_from(later)
            .flat_map(Table::spaces)
            .chain(self.spaces_drawn_by(later));
        all.filter(|space| !kept.contains(space)).collect()
    }

    /// Its tables, less those that it shares with another schema.
    fn tables_apart_from(&self, other: &Schema) -> impl Iterator<Item = &Table> + Clone {
        let ids = Vec::from_iter(self.tables.unshared_with(&other.tables));
        ids.into_iter().filter_map(|id| self.tables.get(&id))
    }

    /// The columns of a table or a view.
    pub fn row_type(&self, relation: Oid) -> Result<Vec<Column>> {
        match self.views.get(&relation) {
            Some(view) => Ok(view.columns.clone()),
            None => self.table(relation).map(Table::row_type),
        }
    }

    /// Materialized or not.
    pub fn all_views(&self) -> impl Iterator<Item = View> {
        self.views.values().cloned().chain(self.tables.values().filter_map(Table::as_view))
    }

    pub fn is_materialized(&self, relation: Oid) -> bool {
        self.tables.get(&relation).is_some_and(|table| table.materialized.is_some())
    }

    /// The unused ones too.
    pub fn indexes(&self) -> impl Iterator<Item = (&Table, &Index)> {
        self.tables.values().flat_map(|table| table.all_indexes().map(move |index| (table, index)))
    }

    /// The one whose rows, or one of whose indexes, a space holds.
    pub fn table_with_space(&self, space: Space) -> Option<&Table> {
        let has_it = |table: &&Table| {
            table.space == space || table.indexes.iter().any(|it| it.space == Some(space))
        };
        self.tables.values().find(has_it)
    }

    /// The table or index that a key or the start of a range belongs to, and that in words: `id = 7`.
    pub fn describe_key(&self, space: Space, mut key: &[u8]) -> Option<(String, String)> {
        let own = self
            .tables
            .values()
            .map(|table| (table, &table.name, &table.key[..], Some(table.space)));
        let indexed = self.indexes().map(|(table, index)| {
            // An inverted index has only hashes to show.
            let columns = if index.is_inverted() { &[] } else { &index.columns[..] };
            (table, &index.name, columns, index.space)
        });
        let (table, name, columns, _) = own.chain(indexed).find(|(.., its)| *its == Some(space))?;
        let parts = columns.iter().map_while(|&column| {
            let Attribute { name, ty, .. } = &table.columns[column];
            let rest = key;
            if let Some(value) = key::try_decode(&mut key, *ty) {
                return Some(format!("{name} = {}", value.to_text(&Context::default())));
            }
            key = &[];
            let start = str::from_utf8(rest).ok().filter(|it| ty.is_string() && !it.is_empty())?;
            Some(format!("{name} >= {start}"))
        });
        Some((name.clone(), parts.collect::<Vec<_>>().join(", ")))
    }

    /// With the table that it belongs to.
    pub fn foreign_key(&self, id: Oid) -> Option<(&Table, &ForeignKey)> {
        self.tables
            .values()
            .find_map(|table| Some((table, table.foreign_keys.iter().find(|key| key.id == id)?)))
    }

    /// A table's foreign keys, but for one whose statement may yet fail.
    pub fn shown_keys<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = &'a ForeignKey> {
        table.foreign_keys.iter().filter(|key| !self.builders.contains_key(&key.id))
    }

    pub fn deferral_of(&self, constraint: Oid) -> Deferral {
        if let Some(trigger) = self.triggers.get(&constraint) {
            return trigger.deferral.unwrap_or_default();
        }
        let of_key = self.foreign_key(constraint).map(|(_, key)| key.deferral);
        of_key.or_else(|| Some(self.index(constraint)?.1.deferral)).unwrap_or_default()
    }

    /// The foreign keys that point at a table or at one that it is a partition of, each with the
    /// table that it belongs to.
    pub fn references_to(&self, parent: Oid) -> impl Iterator<Item = (&Table, &ForeignKey)> {
        let tables = self.tables.values();
        let keys = tables.flat_map(|table| table.foreign_keys.iter().map(move |key| (table, key)));
        let root = self.tables.get(&parent).and_then(|table| self.ancestry(table).last());
        let root = root.map_or(parent, |root| root.id);
        keys.filter(move |(_, key)| key.parent == parent || key.parent == root)
    }

    /// The tables whose rows change when one of a table's is deleted.
    pub fn cascade_targets(&self, parent: &Table) -> impl Iterator<Item = Oid> {
        let keys = self.references_to(parent.id);
        keys.filter(|(_, it)| !matches!(it.on_delete, Reaction::NoAction | Reaction::Restrict))
            .flat_map(|(child, _)| self.family(child.id))
    }

    /// A table, and those whose rows its deletes can cascade to.
    pub fn cascades_from<'a>(&'a self, table: &'a Table) -> Vec<&'a Table> {
        let (mut reached, mut next) = (vec![table], 0);
        while let Some(&parent) = reached.get(next) {
            for id in self.cascade_targets(parent) {
                if reached.iter().all(|it| it.id != id) {
                    reached.extend(self.tables.get(&id));
                }
            }
            next += 1;
        }
        reached
    }

    pub fn key_ends(&self, table: &Table) -> BTreeSet<KeyEnd> {
        let own = table.foreign_keys.iter().map(|key| KeyEnd::Child(key.id));
        own.chain(self.references_to(table.id).map(|(_, key)| KeyEnd::Parent(key.id))).collect()
    }

    #[inline]
    pub fn enforces(&self, table: &Table, end: KeyEnd) -> bool {
        !table.ignores_foreign_keys
            || self.enabled_keys.get(&table.id).is_some_and(|ends| ends.contains(&end))
    }

    /// Whether two ends are the same, or one is a partition's copy of the other.
    pub fn is_end_from(&self, end: KeyEnd, original: KeyEnd) -> bool {
        match (end, original) {
            (KeyEnd::Child(own), KeyEnd::Child(it)) | (KeyEnd::Parent(own), KeyEnd::Parent(it)) => {
                self.is_copy_of(own, it)
            }
            _ => false,
        }
    }
}
