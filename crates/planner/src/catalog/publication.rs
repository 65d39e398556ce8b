//! Publications, and what else the schema says about the change feed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardline_value::{Lsn, Result};

use super::{Definition, Index, Oid, Operation, Schema, Table};
use crate::{codec, error};

#[derive(Clone, Debug, Default)]
pub struct Feed {
    pub publications: BTreeMap<Oid, Publication>,
    /// The publications with `real_time_order = false`. Once all in the cluster have that, commits do
    /// not wait for the oracle: each saves up to a round trip, and goes on while partition 0 fails over.
    /// It is off by default, since two commits that share no row and no gateway may then be fed in the
    /// wrong order, if clocks differ by more than a commit takes. Turn it on where consumers need only
    /// a serial order. See `journal/tickets.md`.
    pub without_tickets: BTreeSet<Oid>,
    pub members: BTreeMap<Oid, Member>,
    /// By table, unless it is the default.
    pub identities: BTreeMap<Oid, ReplicaIdentity>,
    /// Each table that has left a publication, with that one's name and a position after its last
    /// change there. A publication that has been dropped is also listed with its database.
    pub departures: BTreeMap<(Oid, String), Lsn>,
    /// How often the way in which each published table is sent has changed. Since cluster version 6.
    pub versions: BTreeMap<Oid, u64>,
    /// Has one entry once the cluster has had a publication. From then on changes of the schema are
    /// captured too, without a gap, so that a slot can go back to the schema at its position.
    pub history: BTreeSet<()>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Publication {
    pub id: Oid,
    pub name: String,
    pub has_all_tables: bool,
    pub operations: Vec<Operation>,
    /// `publish_via_partition_root`.
    pub is_via_root: bool,
    /// Whether it has the deletions that row expiry makes.
    pub has_expiry: bool,
}

/// A table or a namespace that a publication lists.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Member {
    pub publication: Oid,
    pub object: Oid,
    /// `None` for all.
    pub columns: Option<Vec<usize>>,
    pub filter: Option<Definition>,
}

/// The columns by which a subscriber finds the row of an update or a delete.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub enum ReplicaIdentity {
    #[default]
    PrimaryKey,
    Index(Oid),
    Full,
    Nothing,
}

/// How one publication has the rows of one table.
pub struct Published<'a> {
    pub publication: &'a Publication,
    /// The table that they are sent as: itself, or a partitioned table above it.
    pub shown_as: &'a Table,
    /// The entry for that table, with its column list and its row filter.
    pub member: Option<&'a Member>,
}

impl Table {
    /// As in PostgreSQL 15, generated columns are left for the subscriber to work out.
    pub fn published_columns(&self, member: Option<&Member>) -> Vec<usize> {
        let all = || self.visible_columns().filter(|(_, it)| !it.is_generated()).map(|(at, _)| at);
        member.and_then(|it| it.columns.clone()).unwrap_or_else(|| all().collect())
    }
}

impl ReplicaIdentity {
    /// As `pg_class` and `pgoutput` have it.
    pub fn letter(self) -> &'static str {
        match self {
            ReplicaIdentity::PrimaryKey => "d",
            ReplicaIdentity::Index(_) => "i",
            ReplicaIdentity::Full => "f",
            ReplicaIdentity::Nothing => "n",
        }
    }
}

impl Feed {
    pub fn is_same_as(&self, other: &Feed) -> bool {
        let encoded = |it: &Feed| codec::encode(&(&it.publications, &it.members, &it.identities));
        encoded(self) == encoded(other)
    }

    pub fn forget(&mut self, id: Oid) {
        self.publications.remove(&id);
        self.without_tickets.remove(&id);
        self.members.remove(&id);
        self.identities.remove(&id);
    }
}

impl Schema {
    pub fn find_publication(&self, name: &str) -> Option<&Publication> {
        let found = self.feed.publications.values().find(|it| it.name == name);
        found.inspect(|it| _ = super::trace::found(it.id))
    }

    pub fn publication_named(&self, name: &str) -> Result<&Publication> {
        let found = self.find_publication(name);
        found.ok_or_else(|| error!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist"))
    }

    pub fn member_of(&self, publication: Oid, object: Oid) -> Option<(Oid, &Member)> {
        let mut members = self.feed.members.iter().map(|(&id, member)| (id, member));
        members.find(|(_, it)| (it.publication, it.object) == (publication, object))
    }

    pub fn is_publishable(&self, table: &Table) -> bool {
        // The rows that a rewrite is reading are in a table without a name.
        table.materialized.is_none()
            && !table.name.is_empty()
            && !self.temporaries.contains_key(&table.namespace)
            && !self.is_scratch(table.namespace)
    }

    pub fn published_by<'a>(
        &'a self,
        publication: &'a Publication,
        table: &'a Table,
    ) -> Option<Published<'a>> {
        self.published_among(&self.members_with(table), publication, table)
    }

    /// The entries of all publications for a table, for those above it, and for their namespaces.
    fn members_with(&self, table: &Table) -> Vec<&Member> {
        let has = |object| self.ancestry(table).any(|it| [it.id, it.namespace].contains(&object));
        self.feed.members.values().filter(|it| has(it.object)).collect()
    }

    fn published_among<'a>(
        &'a self,
        members: &[&'a Member],
        publication: &'a Publication,
        table: &'a Table,
    ) -> Option<Published<'a>> {
        let own = || members.iter().copied().filter(|it| it.publication == publication.id);
        let member = |object| own().find(|it| it.object == object);
        let is_whole = |it: &Table| publication.has_all_tables || member(it.namespace).is_some();
        let listed = self.ancestry(table).filter(|it| is_whole(it) || member(it.id).is_some());
        let top = listed.last().filter(|_| self.is_publishable(table))?;
        let shown_as = if publication.is_via_root { top } else { table };
        let member = member(shown_as.id).filter(|_| !is_whole(shown_as));
        Some(Published { publication, shown_as, member })
    }

    pub fn publications_of<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = Published<'a>> {
        let (members, all) = (self.members_with(table), self.feed.publications.values());
        all.filter_map(move |it| self.published_among(&members, it, table))
    }

    pub fn is_published(&self, table: &Table) -> bool {
        self.publications_of(table).next().is_some()
    }

    /// The publications that a table has left, as in [`Feed::departures`].
    pub fn departures_of(&self, table: Oid) -> impl Iterator<Item = (&String, Lsn)> {
        let from = self.feed.departures.range((table, String::new())..);
        from.take_while(move |((id, _), _)| *id == table).map(|((_, name), &end)| (name, end))
    }

    pub fn has_been_published(&self, table: &Table) -> bool {
        self.is_published(table) || self.departures_of(table.id).next().is_some()
    }

    /// What has left a publication since `old`. Its slots may have yet to deliver those rows.
    pub fn departures_since(&self, old: &Schema) -> Vec<(Oid, String)> {
        let (is_same_feed, mut left) = (self.feed.is_same_as(&old.feed), Vec::new());
        let place = |schema: &Schema, table: &Table| {
            Vec::from_iter(schema.ancestry(table).map(|it| (it.id, it.namespace)))
        };
        for before in old.tables.values().take_while(|_| !old.feed.publications.is_empty()) {
            let Some(table) = self.tables.get(&before.id) else { continue };
            if !is_same_feed || place(old, before) != place(self, table) {
                let kept =
                    Vec::from_iter(self.publications_of(table).map(|it| &it.publication.name));
                let names = old.publications_of(before).map(|it| &it.publication.name);
                left.extend(names.filter(|it| !kept.contains(it)).map(|it| (table.id, it.clone())));
            }
        }
        let publications = &self.feed.publications;
        let dropped =
            old.feed.publications.values().filter(|it| !publications.contains_key(&it.id));
        left.extend(dropped.map(|it| (self.database, it.name.clone())));
        left
    }

    /// Records those, and forgets the tables that are gone.
    pub fn note_departures(&mut self, left: impl Iterator<Item = ((Oid, String), Lsn)>) {
        let Feed { publications, departures, .. } = &mut self.feed;
        departures.extend(left);
        departures.retain(|(id, name), _| match *id == self.database {
            true => publications.values().all(|it| it.name != *name),
            false => self.tables.contains_key(id),
        });
    }

    /// The writes to a table that are captured. The rows that a rewrite copies are no changes.
    pub fn published_operations(&self, table: &Table) -> Vec<Operation> {
        let all = self.publications_of(table).filter(|_| !self.being_rewritten.contains(&table.id));
        all.flat_map(|it| it.publication.operations.iter().copied()).collect()
    }

    /// Whether any of a table's publications takes the deletes that expiry makes.
    pub fn publishes_expiry(&self, table: &Table) -> bool {
        self.publications_of(table).any(|it| it.publication.has_expiry)
    }

    pub fn replica_identity(&self, table: Oid) -> ReplicaIdentity {
        self.feed.identities.get(&table).copied().unwrap_or_default()
    }

    pub fn identity_index<'a>(&self, table: &'a Table) -> Option<&'a Index> {
        match self.replica_identity(table.id) {
            ReplicaIdentity::PrimaryKey => table.primary_key().filter(|it| it.is_unique()),
            ReplicaIdentity::Index(id) => table.indexes.iter().find(|it| it.id == id),
            ReplicaIdentity::Full | ReplicaIdentity::Nothing => None,
        }
    }

    /// Empty if it has no identity.
    pub fn identity_columns(&self, table: &Table) -> Vec<usize> {
        match self.replica_identity(table.id) {
            ReplicaIdentity::Full => table.published_columns(None),
            _ => self.identity_index(table).map(|it| it.columns.clone()).unwrap_or_default(),
        }
    }

    /// Fails if the change feed could not carry a write to a table.
    pub fn check_publishable_write(&self, table: &Table, operation: Operation) -> Result<()> {
        let name = &table.name;
        if operation == Operation::Insert || table.partitioning.is_some() {
            return Ok(());
        }
        let (verb, what) = match operation {
            Operation::Update => ("update", "updates"),
            _ => ("delete from", "deletes"),
        };
        let all = self.publications_of(table);
        for Published { shown_as, member, .. } in
            all.filter(|it| it.publication.operations.contains(&operation))
        {
            let (identity, sent) =
                (self.identity_columns(table), shown_as.published_columns(member));
            if identity.is_empty() {
                return Err(error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot {verb} table \"{name}\" because it does not have a replica identity and publishes {what}"
                )
                .with_hint("Give it a primary key, or set REPLICA IDENTITY using ALTER TABLE."));
            }
            if identity.iter().any(|&it| table.columns[it].is_generated()) {
                return Err(error!(INVALID_COLUMN_REFERENCE, "cannot {verb} table \"{name}\"")
                    .with_detail(
                        "Its replica identity has a generated column, which is not published.",
                    )
                    .with_hint("Set REPLICA IDENTITY using ALTER TABLE."));
            }
            let sent = shown_as.column_names(&sent);
            let is_listed = member.is_some_and(|it| it.columns.is_some());
            if is_listed && !table.column_names(&identity).iter().all(|it| sent.contains(it)) {
                return Err(error!(INVALID_COLUMN_REFERENCE, "cannot {verb} table \"{name}\"")
                    .with_detail(
                        "A publication's column list does not cover its replica identity.",
                    ));
            }
        }
        Ok(())
    }
}
