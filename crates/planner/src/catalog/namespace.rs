//! SQL's schemas, called namespaces here as in `pg_namespace`, and finding things by name.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use serde::{Deserialize, Serialize};
use shardline_value::{Result, SqlError, SqlState, quote_identifier};

use super::{Definer, Index, Oid, PG_TEMP, Routine, Schema, Sequence, Table, trace};
use crate::access::GrantKind;
use crate::parse::QualifiedName;
use crate::{bail, error, refuse};

/// Holds all that is built in. It is searched first, unless the path puts it later.
pub const PG_CATALOG: &str = "pg_catalog";
/// These exist without being stored.
pub const SYSTEM_NAMESPACES: [(Oid, &str); 2] =
    [(Oid(11), PG_CATALOG), (Oid(13000), "information_schema")];

/// The `public` that a cluster starts with.
pub const FIRST_PUBLIC: Oid = Oid(2200);

const SCRATCH_PREFIX: &str = "shardline_restore_";
const SCRATCH_DIGITS: usize = 19;

/// Where a restore keeps its own tables. No publication or default privilege reaches into it.
pub fn scratch_namespace(number: u128) -> String {
    format!("{SCRATCH_PREFIX}{number:0SCRATCH_DIGITS$}")
}

pub fn is_scratch_namespace(name: &str) -> bool {
    name.strip_prefix(SCRATCH_PREFIX)
        .is_some_and(|it| it.len() >= SCRATCH_DIGITS && it.bytes().all(|it| it.is_ascii_digit()))
}

/// The namespaces that users may create in, by name.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Namespaces(pub BTreeMap<String, Oid>);

/// The namespaces in which a bare name is looked for. They need not exist.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct SearchPath(pub Vec<String>);

impl SearchPath {
    /// It finds nothing, but tells that definitions are printed for Shardline and not for PostgreSQL.
    pub fn of_backup() -> SearchPath {
        SearchPath(vec![String::new()])
    }
}

impl Default for Namespaces {
    fn default() -> Namespaces {
        Namespaces([("public".into(), FIRST_PUBLIC)].into())
    }
}

impl Default for SearchPath {
    fn default() -> SearchPath {
        SearchPath(vec!["public".into()])
    }
}

impl Schema {
    pub fn with_path(&self, path: SearchPath) -> Schema {
        Schema { path, ..self.clone() }
    }

    /// Those of the system too.
    pub fn all_namespaces(&self) -> impl Iterator<Item = (Oid, &str)> {
        let own = self.namespaces.0.iter().map(|(name, &id)| (id, name.as_str()));
        own.chain(SYSTEM_NAMESPACES)
    }

    pub fn find_namespace(&self, name: &str) -> Option<Oid> {
        let system = || SYSTEM_NAMESPACES.iter().find(|(_, own)| *own == name).map(|&(id, _)| id);
        self.namespaces
            .0
            .get(name)
            .copied()
            .or_else(system)
            .or(self.temporary.filter(|_| name == PG_TEMP))
    }

    pub fn namespace_named(&self, name: &str) -> Result<Oid> {
        self.find_namespace(name)
            .map(trace::found)
            .ok_or_else(|| error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist"))
    }

    fn is_elsewhere(&self, name: QualifiedName) -> bool {
        name.database.is_some_and(|database| database != self.database_name())
    }

    pub fn check_database(&self, name: QualifiedName) -> Result<()> {
        if self.is_elsewhere(name) {
            refuse!("a reference to another database");
        }
        Ok(())
    }

    /// Fails if a name is qualified by a namespace that is missing, or that may not be looked into.
    pub fn check_namespace(&self, name: QualifiedName) -> Result<()> {
        self.check_database(name)?;
        match name.namespace {
            Some(namespace) if self.barred.contains(&self.namespace_named(namespace)?) => {
                bail!(INSUFFICIENT_PRIVILEGE, "permission denied for schema {namespace}")
            }
            _ => Ok(()),
        }
    }

    /// The same for a query, to which a missing namespace is only a missing relation.
    pub fn check_usage(&self, name: QualifiedName) -> Result<()> {
        self.check_database(name)?;
        if self.searched(name).is_empty() { Ok(()) } else { self.check_namespace(name) }
    }

    pub fn namespace_name(&self, id: Oid) -> &str {
        self.all_namespaces().find(|&(own, _)| own == id).map_or("", |(_, name)| name)
    }

    pub fn is_scratch(&self, namespace: Oid) -> bool {
        let from = self.namespaces.0.range::<str, _>((Included(SCRATCH_PREFIX), Unbounded));
        from.take_while(|(name, _)| name.starts_with(SCRATCH_PREFIX))
            .any(|(name, &id)| id == namespace && is_scratch_namespace(name))
    }

    /// Gives a domain's violation the field that names its schema. Such an error is part of a plan,
    /// whose encoding drops that field, so the domain is found by the message.
    pub fn about_domain(&self, mut error: SqlError) -> SqlError {
        let start = match error.code {
            SqlState::CHECK_VIOLATION => "value for domain ",
            SqlState::NOT_NULL_VIOLATION => "domain ",
            _ => return error,
        };
        let Some(rest) = error.message.strip_prefix(start) else { return error };
        let named = self.types.iter().find(|&(&id, ty)| {
            rest.contains(&*quote_identifier(&ty.name))
                && self.show_type(id).is_some_and(|name| rest.starts_with(&(name + " ")))
        });
        error.schema = named.map(|(_, ty)| self.namespace_name(ty.namespace).into());
        error
    }

    /// The namespaces that a name may be in, in the order in which they are tried.
    pub fn searched(&self, name: QualifiedName) -> Vec<Oid> {
        match name.namespace {
            _ if self.is_elsewhere(name) => Vec::new(),
            Some(namespace) => self.find_namespace(namespace).into_iter().collect(),
            None => self.path.0.iter().filter_map(|name| self.find_namespace(name)).collect(),
        }
    }

    /// Where an object with a bare name is created.
    pub fn current_namespace(&self) -> Option<Oid> {
        trace::note(Definer::CurrentNamespace);
        self.searched("".into()).first().copied()
    }

    /// Whether something in `namespace` hides a built-in of the same name.
    pub fn precedes_built_ins(&self, namespace: Oid) -> bool {
        let searched = self.searched("".into());
        let position = |id| searched.iter().position(|&own| own == id);
        position(namespace).zip(position(SYSTEM_NAMESPACES[0].0)).is_some_and(|(a, b)| a < b)
    }

    /// Tables, views, sequences and indexes share one set of names. Gives each one's namespace.
    pub fn relations(&self) -> impl Iterator<Item = (Oid, Oid, &str)> {
        self.relations_with(self.tables.values())
    }

    /// The same, but of the tables and their indexes only these.
    pub(super) fn relations_with<'a>(
        &'a self,
        tables: impl Iterator<Item = &'a super::Table> + Clone,
    ) -> impl Iterator<Item = (Oid, Oid, &'a str)> {
        let indexes =
            tables.clone().flat_map(|table| table.all_indexes().map(move |it| (table, it)));
        (tables.map(|table| (table.id, table.namespace, &table.name)))
            .chain(self.views.values().map(|view| (view.id, view.namespace, &view.name)))
            .chain(self.sequences.values().map(|it| (it.id, it.namespace, &it.name)))
            .chain(indexes.map(|(table, index)| (index.id, table.namespace, &index.name)))
            .map(|(id, namespace, name)| (id, namespace, name.as_str()))
    }

    pub fn relation_in(&self, namespace: Oid, name: &str) -> Option<Oid> {
        let mut all = self.relations();
        all.find(|&(_, its, own)| its == namespace && own == name).map(|(id, ..)| trace::found(id))
    }

    /// The relations or routines of a namespace that have one kind of privileges.
    pub fn contents_of(&self, namespace: Oid, kind: GrantKind) -> Vec<Oid> {
        trace::note(Definer::Contents { namespace: trace::found(namespace), kind });
        let all = self.grantable().filter(|it| (it.1, it.2) == (namespace, kind));
        all.map(|it| trace::found(it.0)).collect()
    }

    /// All that `GRANT` can list by namespace, with that and its kind.
    pub(super) fn grantable(&self) -> impl Iterator<Item = (Oid, Oid, GrantKind)> {
        (self.tables.values().map(|it| (it.id, it.namespace, GrantKind::Table)))
            .chain(self.views.values().map(|it| (it.id, it.namespace, GrantKind::Table)))
            .chain(self.sequences.values().map(|it| (it.id, it.namespace, GrantKind::Sequence)))
            .chain(self.routines.values().map(|it| (it.id, it.namespace, GrantKind::Routine)))
    }

    /// The relations that a name could stand for, in the order in which they are tried.
    fn relations_named(&self, name: QualifiedName) -> impl Iterator<Item = Oid> {
        let mut searched = self.searched(name);
        // Temporary relations come first, unless the path gives them another place.
        searched.splice(
            0..0,
            self.temporary.filter(|it| name.namespace.is_none() && !searched.contains(it)),
        );
        searched.into_iter().filter_map(move |it| self.relation_in(it, name.name))
    }

    pub fn find_relation<'n>(&self, name: impl Into<QualifiedName<'n>>) -> Option<Oid> {
        let name = name.into();
        self.relations_named(name).find(|&id| {
            !self.is_untrusted(id) || self.is_plain_staging(id, name.namespace.is_some())
        })
    }

    pub fn relation_named<'n>(&self, name: impl Into<QualifiedName<'n>>) -> Result<Oid> {
        let name = name.into();
        self.check_namespace(name)?;
        self.relation_to_use(name)?.ok_or_else(|| no_such_relation(name))
    }

    /// Fails if work with borrowed rights may not take the relation that a name stands for.
    pub fn relation_to_use(&self, name: QualifiedName) -> Result<Option<Oid>> {
        let found = self.find_relation(name);
        if self.borrowed.is_some() && found.is_some() && found != self.relations_named(name).next()
        {
            return Err(error!(
                INSUFFICIENT_PRIVILEGE,
                "temporary relation \"{name}\" belongs to another role"
            )
            .with_detail("It hides a lasting one from work that has borrowed a role's rights.")
            .with_hint("Drop it, or put pg_temp last in the function's SET search_path clause."));
        }
        found.map(|id| self.check_unsteered(name, id).map(|()| id)).transpose()
    }

    pub fn table_named<'n>(&self, name: impl Into<QualifiedName<'n>>) -> Result<&Table> {
        self.table(self.relation_named(name)?)
    }

    /// A table whose rows are to be read or written.
    pub fn table_to_use(&self, id: Oid) -> Result<&Table> {
        if self.being_rewritten.contains(&id) {
            refuse!("using table {} in the statement that rewrites it", self.show(id));
        }
        self.table(id)
    }

    pub fn table(&self, id: Oid) -> Result<&Table> {
        self.tables.get(&id).map_or_else(|| self.is_not("a table", id), Ok)
    }

    pub fn sequence(&self, id: Oid) -> Result<&Sequence> {
        self.sequences.get(&id).map_or_else(|| self.is_not("a sequence", id), Ok)
    }

    pub fn index(&self, id: Oid) -> Option<(&Table, &Index)> {
        self.indexes().find(|(_, index)| index.id == id)
    }

    pub fn is_not<T>(&self, kind: &str, relation: Oid) -> Result<T> {
        match self.relation_name(relation) {
            Some(name) => bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not {kind}"),
            None => bail!(UNDEFINED_TABLE, "relation with OID {} does not exist", relation.0),
        }
    }

    pub fn relation_name(&self, id: Oid) -> Option<&str> {
        self.relations().find(|&(own, ..)| own == id).map(|(.., name)| name)
    }

    /// The namespace of a relation, a routine or a type.
    pub fn namespace_of(&self, id: Oid) -> Option<Oid> {
        let routine = || self.routines.get(&id).map(|routine| routine.namespace);
        self.relations()
            .find(|&(own, ..)| own == id)
            .map(|(_, namespace, _)| namespace)
            .or_else(routine)
            .or_else(|| self.types.get(&id).map(|ty| ty.namespace))
            .or_else(|| self.all_extensions().find(|it| it.0 == id).map(|it| it.2))
    }

    /// One routine hides another, later on the path, that takes the same types.
    pub fn routines_named<'n>(&self, name: impl Into<QualifiedName<'n>>) -> Vec<&Routine> {
        let (name, mut found) = (name.into(), Vec::<&Routine>::new());
        let is_searched = |&it: &Oid| name.namespace.is_some() || Some(it) != self.temporary;
        for namespace in self.searched(name).into_iter().filter(is_searched) {
            let all = self.routines.values();
            for routine in all.filter(|it| it.namespace == namespace && it.name == name.name) {
                if found.iter().all(|earlier| earlier.signature() != routine.signature())
                    && !self.is_untrusted(routine.id)
                {
                    trace::found(routine.id);
                    found.push(routine);
                }
            }
        }
        found
    }

    /// Whether the bare name of a relation or a routine finds it.
    pub fn is_visible(&self, id: Oid) -> bool {
        match (self.routines.get(&id), self.relation_name(id)) {
            (Some(routine), _) => self.routines_named(&routine.name).iter().any(|it| it.id == id),
            (None, name) => name.is_some_and(|name| {
                self.relation_to_use(name.into()).is_ok_and(|found| found == Some(id))
            }),
        }
    }

    /// A name as it is written in SQL, with its namespace.
    pub fn qualify(&self, namespace: Oid, name: &str) -> String {
        format!("{}.{}", quote_identifier(self.namespace_name(namespace)), quote_identifier(name))
    }

    /// The name of a relation or a routine in SQL, with its namespace only if it needs that.
    pub fn show(&self, id: Oid) -> String {
        let routine = self.routines.get(&id).map(|routine| routine.name.as_str());
        let name = routine.or_else(|| self.relation_name(id)).unwrap_or_default();
        match self.namespace_of(id) {
            Some(namespace) if !self.is_visible(id) => self.qualify(namespace, name),
            _ => quote_identifier(name).into_owned(),
        }
    }
}

pub fn no_such_relation(name: impl std::fmt::Display) -> SqlError {
    error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")
}
