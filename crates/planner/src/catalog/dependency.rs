//! What needs what, as in PostgreSQL's `pg_depend`.
//!
//! The edges are worked out from the objects whenever they are wanted, so they cannot go stale.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardline_value::Type;

use super::{Definition, Oid, Returns, Schema, Table, TypeBody, UserType, named_by};

/// Anything that can be dropped by itself.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Object {
    Whole(Oid),
    Column(Oid, usize),
    /// The default of a column.
    Default(Oid, usize),
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Dependency {
    pub dependent: Object,
    pub on: Object,
    /// The dependent is dropped along with what it is on. Otherwise that takes `CASCADE`.
    pub is_automatic: bool,
}

impl Object {
    pub fn oid(self) -> Oid {
        match self {
            Object::Whole(id) | Object::Column(id, _) | Object::Default(id, _) => id,
        }
    }

    /// Whether dropping this drops `other` as a part of it.
    pub fn contains(self, other: Object) -> bool {
        self == other || self == Object::Whole(other.oid())
    }
}

struct Edges<'a>(Vec<Dependency>, &'a Schema, Vec<(Object, &'a Definition)>);

impl<'a> Edges<'a> {
    fn uses(&mut self, dependent: Object, on: Object) {
        self.0.push(Dependency { dependent, on, is_automatic: false });
    }

    fn belongs_to(&mut self, dependent: Object, on: Object) {
        self.0.push(Dependency { dependent, on, is_automatic: true });
    }

    fn has_type(&mut self, dependent: Object, ty: Type) {
        named_by(ty)
            .or(self.1.extension_of(ty))
            .into_iter()
            .for_each(|id| self.uses(dependent, Object::Whole(id)));
    }

    fn add_type(&mut self, ty: &'a UserType) {
        let object = Object::Whole(ty.id);
        self.uses(object, Object::Whole(ty.namespace));
        match &ty.body {
            TypeBody::Enum(_) => {}
            TypeBody::Composite(fields) => {
                fields.iter().for_each(|it| self.has_type(object, it.ty))
            }
            TypeBody::Domain(domain) => {
                self.has_type(object, domain.base);
                let conditions = domain.checks.iter().map(|check| &check.condition);
                conditions.chain(&domain.default).for_each(|it| self.is_defined_by(object, it));
            }
        }
    }

    fn is_defined_by(&mut self, dependent: Object, definition: &'a Definition) {
        self.2.push((dependent, definition));
        definition.dependencies.iter().for_each(|&on| self.uses(dependent, on));
    }

    /// A constraint or an index goes with its table, and with any of its columns.
    fn is_on(&mut self, id: Oid, table: Oid, columns: impl IntoIterator<Item = usize>) {
        self.belongs_to(Object::Whole(id), Object::Whole(table));
        for column in columns {
            self.belongs_to(Object::Whole(id), Object::Column(table, column));
        }
    }

    fn add_table(&mut self, table: &'a Table) {
        use Object::{Column, Whole};
        self.uses(Whole(table.id), Whole(table.namespace));
        table.materialized.iter().for_each(|it| self.is_defined_by(Whole(table.id), &it.query));
        for (position, column) in table.visible_columns() {
            self.has_type(Column(table.id, position), column.ty);
            if let Some(expression) = &column.derivation {
                self.is_defined_by(Column(table.id, position), expression);
            }
            if let Some(default) = &column.default {
                let object = Object::Default(table.id, position);
                self.belongs_to(object, Column(table.id, position));
                self.is_defined_by(object, default);
            }
        }
        for part in table.partitioning.iter().flat_map(|partitioning| &partitioning.key) {
            let others = part.dependencies.iter().filter(|on| on.oid() != table.id);
            others.for_each(|&on| self.uses(Whole(table.id), on));
            // A column of the key cannot go without its table.
            (part.columns_of(table.id))
                .for_each(|at| self.has_type(Whole(table.id), table.columns[at].ty));
        }
        if let Some(expiry) = &table.expiry {
            self.belongs_to(Whole(expiry.id), Whole(table.id));
            self.is_defined_by(Whole(expiry.id), &expiry.expression);
        }
        for check in &table.checks {
            self.is_on(check.id, table.id, check.columns.iter().copied());
            self.is_defined_by(Whole(check.id), &check.condition);
        }
        for index in table.all_indexes() {
            for &column in index.columns.iter().chain(&index.included) {
                match table.columns[column].index_expression() {
                    None => self.is_on(index.id, table.id, [column]),
                    Some(expression) => {
                        self.is_on(index.id, table.id, expression.columns_of(table.id));
                        self.is_defined_by(Whole(index.id), expression);
                    }
                }
            }
        }
        for key in &table.foreign_keys {
            self.is_on(key.id, table.id, key.columns.iter().copied());
            self.uses(Whole(key.id), Whole(key.parent_index));
            if self.1.tables.get(&key.parent).is_some_and(|it| it.partitioning.is_some()) {
                let partitions = self.1.family(key.parent).split_off(1);
                partitions.into_iter().for_each(|id| self.uses(Whole(key.id), Whole(id)));
            }
        }
    }
}

impl Schema {
    pub fn dependencies(&self) -> Vec<Dependency> {
        self.edges().0
    }

    /// Every definition, after the object that it belongs to.
    pub fn definitions(&self) -> Vec<(Object, &Definition)> {
        self.edges().2
    }

    /// Each kind of object lists its own here.
    fn edges(&self) -> Edges<'_> {
        use Object::{Column, Whole};
        let mut edges = Edges(Vec::new(), self, Vec::new());
        self.extensions.iter().for_each(|(&id, it)| edges.uses(Whole(id), Whole(it.namespace)));
        for table in self.tables.values() {
            edges.add_table(table);
            if let Some(parent) = self.ancestry(table).nth(1) {
                edges.belongs_to(Whole(table.id), Whole(parent.id));
                for (own, column) in table.visible_columns() {
                    let original = parent.find_column(&column.name).map(|it| Column(parent.id, it));
                    original.into_iter().for_each(|it| edges.belongs_to(Column(table.id, own), it));
                }
            }
        }
        let keys = self.indexes().filter(|(_, it)| it.is_constraint()).map(|(_, it)| it.id);
        let keys = BTreeSet::from_iter(keys);
        for (&copy, &original) in &self.inherited {
            // A partition's constraint is its own, though its index stands for the parent's.
            match keys.contains(&copy) && !keys.contains(&original) {
                true => edges.uses(Whole(copy), Whole(original)),
                false => edges.belongs_to(Whole(copy), Whole(original)),
            }
        }
        self.types.values().for_each(|ty| edges.add_type(ty));
        for (&id, cast) in &self.casts {
            [cast.from, cast.to].into_iter().for_each(|ty| edges.has_type(Whole(id), ty));
        }
        for view in self.views.values() {
            edges.uses(Whole(view.id), Whole(view.namespace));
            edges.is_defined_by(Whole(view.id), &view.query);
        }
        for sequence in self.sequences.values() {
            edges.uses(Whole(sequence.id), Whole(sequence.namespace));
            if let Some((table, column)) = sequence.owner {
                edges.belongs_to(Whole(sequence.id), Column(table, column));
            }
        }
        for routine in self.routines.values() {
            let object = Whole(routine.id);
            edges.uses(object, Whole(routine.namespace));
            routine.returns_rows_of.iter().for_each(|&table| edges.uses(object, Whole(table)));
            routine.parameters.iter().for_each(|it| edges.has_type(object, it.ty));
            if let Some(aggregate) = &routine.aggregate {
                edges.has_type(object, aggregate.state);
                aggregate.routines().for_each(|id| edges.uses(object, Whole(id)));
            }
            if let Returns::Scalar(ty) = routine.returns {
                edges.has_type(object, ty);
            }
            let defaults = routine.parameters.iter().flat_map(|parameter| &parameter.default);
            defaults.chain(&routine.bound_body).for_each(|it| edges.is_defined_by(object, it));
        }
        for trigger in self.triggers.values() {
            let object = Whole(trigger.id);
            edges.belongs_to(object, Whole(trigger.relation));
            edges.uses(object, Whole(trigger.routine));
            trigger.columns.iter().for_each(|&it| edges.uses(object, Column(trigger.relation, it)));
            trigger.condition.iter().for_each(|condition| edges.is_defined_by(object, condition));
        }
        for policy in self.security.policies.values() {
            edges.belongs_to(Whole(policy.id), Whole(policy.table));
            policy.definitions().for_each(|it| edges.is_defined_by(Whole(policy.id), it));
        }
        for (&id, member) in &self.feed.members {
            edges.belongs_to(Whole(id), Whole(member.publication));
            edges.belongs_to(Whole(id), Whole(member.object));
            let columns = member.columns.iter().flatten();
            columns.for_each(|&it| edges.uses(Whole(id), Column(member.object, it)));
            member.filter.iter().for_each(|filter| edges.is_defined_by(Whole(id), filter));
        }
        edges
    }

    /// All that goes if the `targets` do, themselves first. With each that goes only by `CASCADE`
    /// comes what it needs.
    pub fn doomed_by(&self, targets: &[Object]) -> Vec<(Object, Option<Object>)> {
        let mut edges_on = BTreeMap::<Oid, Vec<Dependency>>::new();
        for edge in self.dependencies() {
            edges_on.entry(edge.on.oid()).or_default().push(edge);
        }
        let mut doomed: Vec<_> = targets.iter().map(|&target| (target, None)).collect();
        let mut places: BTreeMap<_, _> = targets.iter().copied().zip(0..).collect();
        let mut next = 0;
        while let Some(&(object, _)) = doomed.get(next) {
            let edges = edges_on.get(&object.oid()).into_iter().flatten();
            for edge in edges.filter(|edge| object.contains(edge.on)) {
                let place = *places.entry(edge.dependent).or_insert_with(|| {
                    doomed.push((edge.dependent, Some(object)));
                    doomed.len() - 1
                });
                if edge.is_automatic {
                    doomed[place].1 = None;
                }
            }
            next += 1;
        }
        let is_part = |object| {
            !matches!(object, Object::Whole(_)) && places.contains_key(&Object::Whole(object.oid()))
        };
        doomed.retain(|&(object, _)| !is_part(object));
        doomed
    }

    /// As PostgreSQL names it in messages: `view v`. `None` if it does not exist.
    pub fn describe(&self, object: Object) -> Option<String> {
        let id = object.oid();
        let (kind, name) = match object {
            Object::Default(_, column) => {
                ("default value for", self.describe(Object::Column(id, column))?)
            }
            Object::Column(_, column) => {
                let name = match self.tables.get(&id) {
                    Some(table) => &table.visible_columns().find(|(at, _)| *at == column)?.1.name,
                    None => &self.views.get(&id)?.columns.get(column)?.name,
                };
                ("column", format!("{name} of {}", self.describe(Object::Whole(id))?))
            }
            Object::Whole(_) if let Some(cast) = self.casts.get(&id) => {
                ("cast", self.name_types(&format!("from {} to {}", cast.from, cast.to)))
            }
            Object::Whole(_) if let Some(member) = self.feed.members.get(&id) => {
                let [object, publication] =
                    [member.object, member.publication].map(|it| self.describe(Object::Whole(it)));
                ("publication of", format!("{} in {}", object?, publication?))
            }
            Object::Whole(_) => match (self.constraint(id), self.kind_and_name(id)) {
                (Some((table, name)), _) => {
                    ("constraint", format!("{name} on table {}", self.show(table.id)))
                }
                (_, ("", _)) => {
                    let is_its =
                        |table: &&Table| table.expiry.as_ref().is_some_and(|it| it.id == id);
                    ("expiry of table", self.show(self.tables.values().find(is_its)?.id))
                }
                _ if self.routines.contains_key(&id) => {
                    ("function", self.name_types(&self.routines[&id].describe()))
                }
                _ if self.types.contains_key(&id) => ("type", self.show_type(id)?),
                _ if let Some(trigger) = self.triggers.get(&id) => {
                    let relation = self.describe(Object::Whole(trigger.relation))?;
                    ("trigger", format!("{} on {relation}", trigger.name))
                }
                _ if let Some(policy) = self.security.policies.get(&id) => {
                    let table = self.describe(Object::Whole(policy.table))?;
                    ("policy", format!("{} on {table}", policy.name))
                }
                (_, (kind, _)) if kind != "extension" && self.namespace_of(id).is_some() => {
                    (kind, self.show(id))
                }
                (_, (kind, name)) => (kind, name.into()),
            },
        };
        Some(format!("{kind} {name}"))
    }

    /// Both are empty if there is no such object.
    pub fn kind_and_name(&self, id: Oid) -> (&'static str, &str) {
        let relation = |kind| (kind, self.relation_name(id).unwrap_or_default());
        let database = self.access.databases.iter().find(|(_, own)| **own == id);
        match (self.routines.get(&id), database) {
            (Some(routine), _) if routine.is_procedure => ("procedure", &routine.name),
            (Some(routine), _) if routine.aggregate.is_some() => ("aggregate", &routine.name),
            (Some(routine), _) => ("function", &routine.name),
            (_, Some((name, _))) => ("database", name),
            _ if let Some((_, name, _)) = self.all_extensions().find(|it| it.0 == id) => {
                ("extension", name)
            }
            _ if let Some(ty) = self.types.get(&id) => ("type", &ty.name),
            _ if let Some(trigger) = self.triggers.get(&id) => ("trigger", &trigger.name),
            _ if let Some(policy) = self.security.policies.get(&id) => ("policy", &policy.name),
            _ if self.casts.contains_key(&id) => ("cast", ""),
            _ if let Some(it) = self.feed.publications.get(&id) => ("publication", &it.name),
            _ if self.is_materialized(id) => relation("materialized view"),
            _ if self.tables.contains_key(&id) => relation("table"),
            _ if self.views.contains_key(&id) => relation("view"),
            _ if self.sequences.contains_key(&id) => relation("sequence"),
            _ if self.index(id).is_some() => relation("index"),
            _ if !self.namespace_name(id).is_empty() => ("schema", self.namespace_name(id)),
            _ => ("", ""),
        }
    }

    /// Whether an object is this database, or in it.
    pub fn contains(&self, id: Oid) -> bool {
        id == self.database || !["", "database"].contains(&self.kind_and_name(id).0)
    }

    /// The relation that a trigger or a policy is on. Any other object stands for itself.
    pub fn holder_of(&self, id: Oid) -> Oid {
        let of_policy = || self.security.policies.get(&id).map(|it| it.table);
        self.triggers.get(&id).map(|it| it.relation).or_else(of_policy).unwrap_or(id)
    }

    /// Whether an object is a temporary namespace, or in one.
    pub fn is_temporary(&self, id: Oid) -> bool {
        let id = self.holder_of(id);
        let namespace = self.namespace_of(id).or_else(|| Some(self.constraint(id)?.0.namespace));
        self.temporaries.contains_key(&namespace.unwrap_or(id))
    }

    fn constraint(&self, id: Oid) -> Option<(&Table, &str)> {
        self.tables.values().find_map(|table| {
            table.constraints().find(|&(own, _)| own == id).map(|(_, name)| (table, name))
        })
    }
}
