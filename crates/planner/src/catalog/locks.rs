//! What a change of the schema must lock. It follows from the schema before and after, so no
//! statement has locking of its own to get wrong.
//!
//! - Exclusively: the objects that it changes, the rows that it sets even to what they hold already,
//!   and the names that it takes or gives up.
//! - Shared: the objects that it names, and whatever it comes to rely on, however indirectly.
//!
//! A statement is worked out before it is locked. If the schema has changed meanwhile, the locks that
//! this other change needed say whether the statement still stands: it does if the two do not conflict.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shardline_store::Mode;
use shardline_value::Result;

use super::rows::{CLUSTER, Part, RowChange, key_of, split_key};
use super::{Member, Object, Oid, Policy, Schema, TypeBody};
use crate::access::{DefaultGrant, Grant, Role};
use crate::codec;

#[derive(Clone, Eq, Ord, PartialEq, PartialOrd, Serialize)]
enum Lock {
    /// See `ids`.
    IdRange(u32),
    /// Any role's attributes and memberships.
    Roles,
    /// A table stands for its indexes and constraints too.
    Object(Oid),
    /// A name within a namespace, a relation or a database.
    Name(Oid, Names, String),
    /// One row of the catalog.
    Row(Vec<u8>),
    /// Whether the feed captures changes of the schema, which the cluster's first publication begins.
    Publications,
    /// Which tables of a database could be published, and where they are. Since cluster version 3.
    LastingTables(Oid),
    /// What a database publishes. Every change there relies on it. Since cluster version 7.
    PublicationsOf(Oid),
}

/// The kinds of name that cannot clash with each other.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd, Serialize)]
enum Names {
    RelationsAndTypes,
    Routines,
    Triggers,
    Extensions,
    Casts,
    Publications,
}

/// What decides the effect of a statement, and so is locked even if it is left as it is.
pub enum Subject {
    /// One that it names.
    Object(Oid),
    /// All that a role owns or has been granted.
    Holdings(Oid),
    /// Any role's attributes and memberships. This and the rest are what it sets.
    Roles,
    Grant(Grant),
    DefaultGrant(DefaultGrant),
    Comment(Oid, Option<usize>),
    DatabaseSettings(Oid),
    ConnectionLimit(Oid),
}

#[derive(Default)]
pub struct Locks(BTreeMap<Lock, Mode>);

impl Locks {
    pub fn of_id_ranges(ranges: &[u32]) -> Locks {
        Locks(ranges.iter().map(|&number| (Lock::IdRange(number), Mode::Exclusive)).collect())
    }

    pub fn of_object(id: Oid) -> Locks {
        Locks([(Lock::Object(id), Mode::Exclusive)].into())
    }

    /// Those that the changes between two schemas must have held.
    pub fn of_changes_between(old: &Schema, new: &Schema) -> Result<Locks> {
        let rows = old.changes_to(new);
        let changed = Locks::of_change(old, new, &rows, &[])?.0.into_iter();
        // They have named what they have changed.
        let named = changed.filter_map(|it| match it {
            (Lock::Object(id), Mode::Exclusive) => Some(Subject::Object(id)),
            _ => None,
        });
        Locks::of_change(old, new, &rows, &Vec::from_iter(named))
    }

    pub fn of_change(
        old: &Schema,
        new: &Schema,
        rows: &[RowChange],
        subjects: &[Subject],
    ) -> Result<Locks> {
        let wholes = old.wholes().chain(new.wholes()).collect();
        let mut locker = Locker { old, new, wholes, locks: Locks::default() };
        rows.iter().try_for_each(|row| locker.add_row(row))?;
        // Partitions and the two ends of a foreign key are changed together.
        old.tables_altered_by(new).into_iter().for_each(|id| locker.object(id, Mode::Exclusive));
        for (within, kind, name) in
            old.names_beside(new).symmetric_difference(&new.names_beside(old))
        {
            if !name.is_empty() && !old.is_newer(*within) {
                locker.locks.0.insert(Lock::Name(*within, *kind, name.clone()), Mode::Exclusive);
            }
        }
        let mut named = Vec::new();
        subjects.iter().try_for_each(|subject| locker.add_subject(subject, &mut named))?;
        locker.add_dependencies(&named);
        Ok(locker.locks)
    }

    /// Release 0.6 takes `Lock::Publications` for the publications of every database.
    pub fn add_those_of_release_0_6(&mut self) {
        let own =
            self.0.iter().filter(|it| matches!(it.0, Lock::PublicationsOf(_) | Lock::Publications));
        if let Some(mode) = own.map(|it| *it.1).min_by_key(|it| it.is_read()) {
            self.0.insert(Lock::Publications, mode);
        }
    }

    /// Those of these that could not be held along with the others.
    pub fn conflicting_with(mut self, others: &Locks) -> Locks {
        self.0.retain(|lock, own| {
            others.0.get(lock).is_some_and(|it| !(it.is_read() && own.is_read()))
        });
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The key and the mode of each, in the order in which to take them.
    pub fn parts(&self) -> Vec<(Vec<u8>, Mode)> {
        self.0.iter().map(|(lock, &mode)| (codec::encode(lock), mode)).collect()
    }
}

struct Locker<'a> {
    old: &'a Schema,
    new: &'a Schema,
    wholes: BTreeMap<Oid, Oid>,
    locks: Locks,
}

impl Locker<'_> {
    /// Nobody else can see an object that is only now being made.
    fn object(&mut self, id: Oid, mode: Mode) {
        let id = self.wholes.get(&id).copied().unwrap_or(id);
        if id != CLUSTER && !self.old.is_newer(id) {
            let held = self.locks.0.entry(Lock::Object(id)).or_insert(mode);
            *held = if mode.is_read() { *held } else { mode };
        }
    }

    fn role(&mut self, name: &str) {
        let role = [self.new, self.old].into_iter().find_map(|it| it.access.roles.get(name));
        role.into_iter().for_each(|role| self.object(role.id, Mode::Shared));
    }

    /// For a row that says something about an object, but may change while that is in use.
    fn attachment(&mut self, row: &RowChange, to: Oid) {
        self.object(to, Mode::Shared);
        if !self.old.is_newer(to) {
            self.locks.0.insert(Lock::Row(row.key.clone()), Mode::Exclusive);
        }
    }

    /// For a publication or a member that is dropped. A table that was made meanwhile would be
    /// missing from its departures.
    fn takes_in_new_tables(&self, id: Oid) -> bool {
        let is_namespace = |object| self.new.namespaces.0.values().any(|&it| it == object);
        self.old.feed.publications.get(&id).is_some_and(|it| it.has_all_tables)
            || self.old.feed.members.get(&id).is_some_and(|it| is_namespace(it.object))
    }

    fn add_subject(&mut self, subject: &Subject, named: &mut Vec<Oid>) -> Result<()> {
        let own = self.new.database;
        let mut row = |key| self.add_row(&RowChange { key, old: None, new: None });
        match *subject {
            Subject::Grant(ref it) => row(key_of(CLUSTER, Part::Grant, it))?,
            Subject::DefaultGrant(ref it) => row(key_of(CLUSTER, Part::DefaultGrant, it))?,
            Subject::Comment(id, column) => row(key_of(own, Part::Comment, (id, column)))?,
            Subject::DatabaseSettings(id) => row(key_of(CLUSTER, Part::DatabaseSettings, id))?,
            Subject::ConnectionLimit(id) => row(key_of(CLUSTER, Part::ConnectionLimit, id))?,
            Subject::Roles => _ = self.locks.0.insert(Lock::Roles, Mode::Exclusive),
            Subject::Holdings(role) => self.object(role, Mode::Exclusive),
            Subject::Object(id) => named.push(id),
        }
        Ok(())
    }

    fn add_row(&mut self, row: &RowChange) -> Result<()> {
        let ((database, part), key) = split_key(&row.key)?;
        self.object(database, Mode::Shared);
        let is_publishing = matches!(part, Part::Publication | Part::PublicationMember);
        if row.bears_on_feed([self.old, self.new]) {
            self.locks.0.entry(Lock::Publications).or_insert(Mode::Shared);
        }
        if database != CLUSTER {
            self.locks.0.entry(Lock::PublicationsOf(database)).or_insert(Mode::Shared);
        }
        if is_publishing && row.new.is_some() {
            self.locks.0.insert(Lock::PublicationsOf(database), Mode::Exclusive);
        } else if is_publishing && self.takes_in_new_tables(codec::decode(key)?) {
            self.locks.0.insert(Lock::LastingTables(database), Mode::Exclusive);
        } else if matches!(part, Part::Table)
            && let Some(table) = self.new.tables.get(&codec::decode(key)?)
            && self.new.is_publishable(table)
        {
            self.locks.0.entry(Lock::LastingTables(database)).or_insert(Mode::Shared);
        }
        match part {
            Part::Table
            | Part::View
            | Part::Sequence
            | Part::Routine
            | Part::Trigger
            | Part::Type
            | Part::Cast
            | Part::Extension
            | Part::Temporary
            | Part::Inherited
            | Part::Rewritten
            | Part::Builder
            | Part::Author
            | Part::EnabledKeys
            | Part::KeyGeneration
            | Part::Publication
            | Part::WithoutTickets
            | Part::ReplicaIdentity
            | Part::Forced
            | Part::Barrier
            | Part::Secured => self.object(codec::decode(key)?, Mode::Exclusive),
            Part::PublicationMember => {
                for member in row.old.iter().chain(&row.new) {
                    self.object(codec::decode::<Member>(member)?.publication, Mode::Exclusive);
                }
            }
            Part::Policy => {
                self.object(codec::decode(key)?, Mode::Exclusive);
                for policy in row.old.iter().chain(&row.new) {
                    let Policy { table, roles, .. } = codec::decode(policy)?;
                    self.object(table, Mode::Exclusive);
                    roles.into_iter().for_each(|role| self.object(role, Mode::Shared));
                }
            }
            Part::Replicator | Part::Bypasser => {
                _ = self.locks.0.insert(Lock::Roles, Mode::Exclusive)
            }
            Part::Owner => {
                self.object(codec::decode(key)?, Mode::Exclusive);
                if let Some(owner) = &row.new {
                    self.object(codec::decode(owner)?, Mode::Shared);
                }
            }
            Part::Namespace | Part::Database => {
                self.locks.0.insert(Lock::Row(row.key.clone()), Mode::Exclusive);
                for id in row.old.iter().chain(&row.new) {
                    self.object(codec::decode(id)?, Mode::Exclusive);
                }
            }
            Part::Role => {
                self.locks.0.insert(Lock::Roles, Mode::Exclusive);
                let [old, new] = [&row.old, &row.new].map(|it| {
                    it.as_ref().map(|role| codec::decode::<Role>(role).map(|it| it.id)).transpose()
                });
                // Another may have been made under its name.
                if let (Some(dropped), kept) = (old?, new?)
                    && kept != Some(dropped)
                {
                    self.object(dropped, Mode::Exclusive);
                }
            }
            Part::Comment => self.attachment(row, codec::decode::<(Oid, Option<usize>)>(key)?.0),
            Part::Departure => self.attachment(row, codec::decode::<(Oid, String)>(key)?.0),
            Part::DatabaseSettings
            | Part::ConnectionLimit
            | Part::Tracked
            | Part::SendingVersion => self.attachment(row, codec::decode(key)?),
            Part::Grant => {
                let grant: Grant = codec::decode(key)?;
                self.attachment(row, grant.object);
                self.role(&grant.role);
                // To revoke a privilege on a table is to revoke it on each column too.
                let whole = Grant { privilege: grant.privilege.whole(), ..grant };
                if !self.old.is_newer(whole.object) {
                    let lock = Lock::Row(key_of(CLUSTER, Part::Grant, whole));
                    self.locks.0.entry(lock).or_insert(Mode::Shared);
                }
            }
            Part::DefaultGrant => {
                let grant: DefaultGrant = codec::decode(key)?;
                self.attachment(row, grant.within);
                self.object(grant.creator, Mode::Shared);
                self.role(&grant.role);
            }
            // Only its object's drop writes it, and any number of changes may delete it.
            Part::LastRights => {}
            // Its range was locked before the statement began.
            Part::Used => {}
            Part::History => _ = self.locks.0.insert(Lock::Publications, Mode::Exclusive),
        }
        Ok(())
    }

    fn add_dependencies(&mut self, subjects: &[Oid]) {
        let edges = |schema: &Schema| {
            BTreeSet::from_iter(schema.dependencies().iter().map(|it| (it.dependent, it.on)))
        };
        let (old, new) = (edges(self.old), edges(self.new));
        let mut needs = BTreeMap::<Oid, Vec<Oid>>::new();
        // To rely on a table is not to rely on its defaults.
        for (dependent, on) in new.iter().filter(|(it, _)| !matches!(it, Object::Default(..))) {
            needs.entry(dependent.oid()).or_default().push(on.oid());
        }
        let mut unseen = Vec::from_iter(new.difference(&old).map(|(_, on)| on.oid()));
        unseen.extend(subjects);
        while let Some(id) = unseen.pop() {
            self.object(id, Mode::Shared);
            unseen.extend(needs.remove(&id).into_iter().flatten());
        }
    }
}

impl Schema {
    /// Each object that has no row of its own, with the one that it is stored in.
    fn wholes(&self) -> impl Iterator<Item = (Oid, Oid)> {
        let of_tables = self.tables.values().flat_map(|table| {
            let constraints = table.constraints().map(|(id, _)| id);
            let parts = table.all_indexes().map(|index| index.id).chain(constraints);
            parts.map(|id| (id, table.id))
        });
        of_tables.chain(self.types.values().flat_map(|ty| {
            let checks = if let TypeBody::Domain(it) = &ty.body { &it.checks[..] } else { &[] };
            checks.iter().map(|check| (check.id, ty.id))
        }))
    }

    /// All but those of the tables that the two share.
    fn names_beside(&self, other: &Schema) -> BTreeSet<(Oid, Names, String)> {
        let types = self.types.values().map(|it| (it.namespace, it.name.clone()));
        let relations = self
            .relations_with(self.tables_apart_from(other))
            .map(|(_, namespace, name)| (namespace, name.into()));
        let mut names = BTreeSet::from_iter(
            relations.chain(types).map(|(within, name)| (within, Names::RelationsAndTypes, name)),
        );
        let (routines, casts) = (self.routines.values(), self.casts.values());
        let signature = |it: &super::Routine| format!("{} {:?}", it.name, it.signature());
        names.extend(routines.map(|it| (it.namespace, Names::Routines, signature(it))));
        names.extend(
            self.triggers.values().map(|it| (it.relation, Names::Triggers, it.name.clone())),
        );
        names.extend(
            self.extensions.values().map(|it| (self.database, Names::Extensions, it.name.clone())),
        );
        names.extend(
            casts.map(|it| (self.database, Names::Casts, format!("{:?}", (it.from, it.to)))),
        );
        let publications = self.feed.publications.values();
        names.extend(publications.map(|it| (self.database, Names::Publications, it.name.clone())));
        names
    }
}
