//! The order in which a dump makes its objects: each after those that it needs.
//!
//! Whatever could close a circle is left out at first and added at the end: defaults, the owners of
//! sequences, the bodies of routines, and a view that is among its own sources.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use shardline_value::{Context, quote_identifier as name, quote_literal as literal};

use super::{
    add_constraint, bare_table, column_list, identity_sequence, routine, sequence_options, subject,
    user_type,
};
use crate::access::{Privilege, SUPERUSER_ID};
use crate::bind;
use crate::cache::Database;
use crate::catalog::{
    Binding, BucketWidth, Check, Definition, Distribution, Index, IndexKind, Language, Object, Oid,
    PartitionBound, Routine, Schema, Strategy, Table, TypeBody, View, named_by,
};
use crate::system::NameOf;
use crate::system::definition::{self, Constraint};

struct Maker<'a> {
    schema: &'a Schema,
    needs: BTreeMap<Oid, Vec<Oid>>,
    begun: BTreeSet<Oid>,
    order: Vec<Oid>,
    /// The routines and views that something else stands in for.
    unfinished: BTreeSet<Oid>,
    sql: Vec<String>,
}

/// Adds to `sql`, and returns it with the objects in the order in which they are made.
pub fn create_all(schema: &Schema, sql: Vec<String>) -> (Vec<String>, Vec<Oid>) {
    let (begun, order, unfinished) = Default::default();
    let mut maker = Maker { schema, needs: needs(schema), begun, order, unfinished, sql };
    // A grant is to all the extensions that a namespace has so far, so those with the most come first.
    let mut extensions = Vec::from_iter(schema.extensions.keys());
    extensions.sort_by_key(|&&id| Reverse(extension_grants(schema, id).len()));
    // A range of OIDs keeps its meaning only if the objects keep their order.
    let mut ordered = BTreeSet::new();
    let is_ranged = |it: &&Table| it.partitioning.iter().any(|it| it.strategy == Strategy::Range);
    if schema.tables.values().filter(is_ranged).any(|it| schema.is_routed_by_oids(it)) {
        ordered.extend(schema.relations().map(|(id, ..)| id));
        ordered.extend(schema.types.keys().chain(schema.routines.keys()));
    }
    let all = (extensions.into_iter().chain(&ordered))
        .chain(schema.types.keys().chain(schema.casts.keys()))
        .chain(schema.tables.keys().chain(schema.sequences.keys()))
        // In the order of their making, so that a view does not meet an overload that came after it.
        .chain(BTreeSet::from_iter(schema.routines.keys().chain(schema.views.keys())));
    all.for_each(|&id| maker.create(id));
    schema.indexes().for_each(|(_, index)| maker.create(index.id));
    maker.sql.extend(links(schema).into_iter().flatten());
    schema.tables.values().for_each(|table| maker.finish_table(table));
    for (table, of) in schema.tables.values().filter_map(|it| Some((it, it.partition_of.as_ref()?)))
    {
        maker.sql.extend(attach(schema, table, of.parent, &of.bound));
    }
    // Sorted, because a restore gives the objects other numbers.
    let Maker { unfinished, mut sql, order, .. } = maker;
    let routines = unfinished.iter().filter_map(|id| schema.routines.get(id));
    let routines = routines.map(|it| {
        let rivals = rivals(schema, definitions_of(it)).into_iter();
        without(schema, rivals.filter(|rival| rival.id != it.id), |schema| routine(schema, it))
    });
    sql.extend(BTreeSet::from_iter(routines).into_iter().flatten());
    let views = unfinished.iter().filter_map(|id| schema.views.get(id));
    let views = views.map(|it| {
        without(schema, rivals(schema, [&it.query]), |schema| view(schema, it, "CREATE OR REPLACE"))
    });
    sql.extend(BTreeSet::from_iter(views).into_iter().flatten());
    (sql, order)
}

/// A parent's index must get its own copy, and not take another that is like it. It may have none.
fn attach(schema: &Schema, table: &Table, parent: Oid, values: &PartitionBound) -> Vec<String> {
    let originals = schema.tables[&parent].all_indexes().filter(|it| it.is_valid);
    let is_same = |(&one, &other): (&usize, &usize)| {
        one == other || table.columns[one].is_derived() && table.columns[other].is_derived()
    };
    let has_rival = |copy: &Index| {
        let mut others = table.all_indexes().filter(|it| it.id != copy.id && it.kind == copy.kind);
        others.any(|it| {
            it.columns.len() == copy.columns.len()
                && it.columns.iter().zip(&copy.columns).all(is_same)
        })
    };
    let mut is_obvious = true;
    let links = Vec::from_iter(originals.map(|original| {
        let is_copy = |it: &&Index| it.is_valid && schema.is_copy_of(it.id, original.id);
        let copy = table.all_indexes().find(is_copy)?;
        is_obvious &= copy.kind == original.kind && !has_rival(copy);
        let [from, to] = [original, copy].map(|it| schema.show(it.id));
        Some(format!("ALTER INDEX {from} ATTACH PARTITION {to}"))
    }));
    let (own, values) = (schema.show(table.id), bound(schema, parent, values));
    let rest = format!("{} ATTACH PARTITION {own} {values}", schema.show(parent));
    if is_obvious && links.iter().all(Option::is_some) {
        return vec![format!("ALTER TABLE {rest}")];
    }
    let links = BTreeSet::from_iter(links.into_iter().flatten());
    [format!("ALTER TABLE ONLY {rest}")].into_iter().chain(links).collect()
}

/// With other OIDs a row may fit none of the partitions that there are. So a restore adds default ones,
/// and keeps those that get rows. These are their names, each with its parent.
pub fn homes_for_strays(schema: &Schema) -> Vec<(String, Oid)> {
    let has_gaps = |table: &&Table| {
        table.partitioning.iter().any(|it| it.strategy != Strategy::Hash)
            && schema.ancestry(table).any(|it| schema.is_routed_by_oids(it))
            && schema.partitions_of(table.id).all(|it| *it.1 != PartitionBound::Default)
    };
    let mut parents = Vec::from_iter(schema.tables.values().filter(has_gaps));
    parents.sort_by_cached_key(|it| schema.show(it.id));
    let mut names = (1..).map(|number| format!("shardline_strays_{number}"));
    let homes = parents.into_iter().filter_map(|parent| {
        let own = names.find(|it| schema.relation_in(parent.namespace, it).is_none())?;
        Some((schema.qualify(parent.namespace, &own), parent.id))
    });
    homes.collect()
}

/// With names in place of such OIDs.
fn bound(schema: &Schema, parent: Oid, bound: &PartitionBound) -> String {
    let (parent, mut bound) = (&schema.tables[&parent], bound.clone());
    if schema.is_routed_by_oids(parent) {
        let database = Database::draft(schema);
        let key = bind::partition_key(&database, parent).unwrap_or_default();
        for (part, value) in bound.values_mut() {
            let names = key.get(part).and_then(|it| NameOf::for_type(it.ty.base()));
            if let Some(Ok(name)) = names.map(|it| it.of(&database, value)) {
                *value = name;
            }
        }
    }
    bound.sql(&Context::default())
}

/// Whether a table is among the things that must be there before it can be made.
pub fn needs_itself(schema: &Schema, table: Oid) -> bool {
    let mut needs = needs(schema);
    let mut unseen = needs.remove(&table).unwrap_or_default();
    unseen.retain(|&it| it != table);
    while let Some(next) = unseen.pop() {
        if next == table {
            return true;
        }
        unseen.extend(needs.remove(&next).unwrap_or_default());
    }
    false
}

/// What each object needs, without the parts that are added later.
fn needs(schema: &Schema) -> BTreeMap<Oid, Vec<Oid>> {
    let mut bare = schema.clone();
    for ty in bare.types.values_mut() {
        if let TypeBody::Domain(domain) = &mut ty.body {
            (domain.default, domain.checks) = (None, Vec::new());
        }
    }
    for sequence in bare.sequences.values_mut() {
        sequence.owner.take_if(|_| !is_identity(schema, sequence.id));
    }
    let mut needs = BTreeMap::<_, Vec<_>>::new();
    for edge in bare.dependencies() {
        if !matches!(edge.dependent, Object::Default(..)) {
            needs.entry(edge.dependent.oid()).or_default().push(edge.on.oid());
        }
    }
    needs
}

/// Whether a sequence is made along with its column. That may own others too.
fn is_identity(schema: &Schema, sequence: Oid) -> bool {
    let column = schema.sequences[&sequence].owner.map(|(id, at)| &schema.tables[&id].columns[at]);
    column.and_then(|it| identity_sequence(schema, it)).is_some_and(|it| it.id == sequence)
}

/// The defaults of domains, the owners of sequences, and the types of those unlike their identity columns.
fn links(schema: &Schema) -> BTreeSet<Vec<String>> {
    let defaults = schema.types.values().filter_map(|ty| {
        let TypeBody::Domain(domain) = &ty.body else { return None };
        let (own, default) = (schema.qualify(ty.namespace, &ty.name), domain.default.as_ref()?);
        let set = |schema: &Schema| {
            format!("ALTER DOMAIN {own} SET DEFAULT {}", default.expression(schema))
        };
        Some(without(schema, rivals(schema, [default]), set))
    });
    let owners = schema.sequences.values().filter_map(|sequence| {
        let (table, at) = sequence.owner.filter(|_| !is_identity(schema, sequence.id))?;
        let (own, column) =
            (schema.show(sequence.id), name(&schema.tables[&table].columns[at].name));
        Some(format!("ALTER SEQUENCE {own} OWNED BY {}.{column}", schema.show(table)))
    });
    let columns = schema.tables.values().flat_map(|table| table.visible_columns());
    let types = columns.filter_map(|(_, column)| {
        let sequence = identity_sequence(schema, column).filter(|it| it.ty != column.ty.base())?;
        let (own, options) = (schema.show(sequence.id), sequence_options(sequence));
        Some(format!("ALTER SEQUENCE {own} AS {} {options} RESTART", sequence.ty))
    });
    defaults.chain(owners.chain(types).map(|sql| vec![sql])).collect()
}

/// The overloads that could win a definition's calls, or tie with them, whatever is cast: if the
/// routine that is called is polymorphic, or if one of them has a default. It may call those too.
pub fn rivals<'a, 'd>(
    schema: &'a Schema,
    definitions: impl IntoIterator<Item = &'d Definition>,
) -> Vec<&'a Routine> {
    let definitions = Vec::from_iter(definitions);
    let used = definitions.iter().flat_map(|it| &it.dependencies);
    let used = BTreeSet::from_iter(used.map(|it| it.oid()));
    let called = Vec::from_iter(used.iter().filter_map(|id| schema.routines.get(id)));
    let has_default = |it: &Routine| it.parameters.iter().any(|it| it.default.is_some());
    // A body that is inlined finds its routines by their own names.
    let can_be_renamed = |id| {
        !used.contains(&id)
            || definitions.iter().any(|it| calls(it, id))
                && !definitions.iter().any(|it| inlines_call(it, id))
    };
    let is_rival = |other: &&Routine| {
        let mut namesakes = called.iter().filter(|it| {
            it.id != other.id && (it.namespace, &it.name) == (other.namespace, &other.name)
        });
        // If the overload must keep its name, the polymorphic routine steps aside instead.
        let steps_aside = |it: &Routine| other.is_polymorphic() && !can_be_renamed(it.id);
        namesakes.any(|it| {
            it.is_polymorphic() || steps_aside(it) || has_default(it) || has_default(other)
        }) && can_be_renamed(other.id)
    };
    if called.is_empty() { Vec::new() } else { schema.routines.values().filter(is_rival).collect() }
}

fn calls(definition: &Definition, routine: Oid) -> bool {
    definition.bindings.values().any(|it| *it == Binding::Routine(routine))
}

fn inlines_call(definition: &Definition, routine: Oid) -> bool {
    definition.inlined.values().any(|body| calls(body, routine) || inlines_call(body, routine))
}

fn definitions_of(routine: &Routine) -> impl Iterator<Item = &Definition> {
    routine.parameters.iter().flat_map(|it| &it.default).chain(&routine.bound_body)
}

/// A statement, between those that give some routines another name for the while.
/// It is printed with those names, so that it can still call them.
pub fn without<'a>(
    schema: &Schema,
    routines: impl IntoIterator<Item = &'a Routine>,
    statement: impl FnOnce(&Schema) -> String,
) -> Vec<String> {
    let routines = BTreeMap::from_iter(routines.into_iter().map(|it| (subject(schema, it.id), it)));
    let (mut before, mut after, mut renamed) = (Vec::new(), Vec::new(), Cow::Borrowed(schema));
    let names = (0..).map(|number| format!("set_aside_{number}"));
    let names = names.filter(|it| schema.routines.values().all(|other| other.name != *it));
    for ((own, routine), aside) in routines.into_iter().zip(names) {
        let moved =
            own.replacen(&schema.show(routine.id), &schema.qualify(routine.namespace, &aside), 1);
        before.push(format!("ALTER {own} RENAME TO {aside}"));
        after.push(format!("ALTER {moved} RENAME TO {}", name(&routine.name)));
        renamed.to_mut().routines.insert(routine.id, Routine { name: aside, ..routine.clone() });
    }
    [before, vec![statement(&renamed)], after].concat()
}

pub fn add_check(schema: &Schema, table: &Table, check: &Check) -> Vec<String> {
    let add = |schema: &Schema| add_constraint(schema, table, Constraint::Check(check));
    without(schema, rivals(schema, [&check.condition]), add)
}

impl Maker<'_> {
    fn create(&mut self, id: Oid) {
        let schema = self.schema;
        if !self.begun.insert(id) {
            return;
        }
        let stub = schema.routines.get(&id).filter(|it| !it.is_immutable).map(stub_of);
        for other in self.needs.remove(&id).unwrap_or_default() {
            if !schema.extensions.contains_key(&other)
                && stub.as_ref().is_some_and(|stub| !declares(stub, other))
            {
                continue;
            }
            self.create(other);
            if let Some(view) = schema.views.get(&other)
                && !self.order.contains(&other)
                && self.unfinished.insert(other)
            {
                self.sql.push(stub_of_view(schema, view));
            }
        }
        self.order.push(id);
        if let Some(table) = schema.tables.get(&id) {
            self.create_table(table);
        } else if let Some(sequence) = schema.sequences.get(&id) {
            let (own, options) = (schema.show(id), sequence_options(sequence));
            let create = format!("CREATE SEQUENCE {own} AS {} {options}", sequence.ty);
            self.sql.extend((!is_identity(schema, id)).then_some(create));
        } else if let Some(it) = schema.views.get(&id) {
            if !self.unfinished.contains(&id) {
                self.push_bound([&it.query], |schema| view(schema, it, "CREATE"));
            }
        } else if let Some(function) = schema.routines.get(&id) {
            // A generated column needs the body of what it calls.
            let first = stub.as_ref().unwrap_or(function);
            self.push_bound(definitions_of(first), |schema| routine(schema, first));
            self.unfinished.extend(stub.map(|_| id));
        } else if let Some(extension) = schema.extensions.get(&id) {
            let (own, namespace) =
                (name(&extension.name), schema.namespace_name(extension.namespace));
            let create = format!("CREATE EXTENSION {own} SCHEMA {}", name(namespace));
            // No statement gives an extension another owner.
            let act_as =
                |role| format!("SELECT pg_catalog.set_config('role', {}, true)", literal(role));
            match schema.access.role(schema.owner_of(id)).filter(|it| it.1.id != SUPERUSER_ID) {
                Some((owner, _)) => self.sql.extend([act_as(owner), create, act_as("none")]),
                None => self.sql.push(create),
            }
            self.sql.extend(extension_grants(schema, id));
        } else if let Some(ty) = schema.types.get(&id) {
            self.sql.push(user_type(schema, ty));
        } else if let Some(cast) = schema.casts.get(&id) {
            self.sql.push(format!("CREATE CAST {}", cast.sql(schema)));
        } else if let Some((table, index)) = schema.index(id) {
            self.create_index(table, index);
        }
    }

    fn create_table(&mut self, table: &Table) {
        let generated = table.visible_columns().filter_map(|(_, it)| it.derivation.as_ref());
        let key = table.partitioning.iter().flat_map(|it| &it.key);
        generated.chain(key).for_each(|it| self.lend_bodies(it));
        let generated = table.visible_columns().filter_map(|(_, it)| it.derivation.as_ref());
        let key = table.partitioning.iter().flat_map(|it| &it.key);
        let query = table.materialized.iter().map(|it| &it.query);
        self.push_bound(generated.chain(key).chain(query), |schema| bare_table(schema, table));
        let relation = literal(&self.schema.show(table.id));
        let call = match table.distribution {
            Distribution::Default => return,
            Distribution::By(column, width) => {
                let column = &table.columns[column];
                let mut arguments = vec![relation, literal(&column.name)];
                arguments.extend((width != BucketWidth::ONE).then(|| width.argument(column.ty)));
                format!("create_distributed_table({})", arguments.join(", "))
            }
            Distribution::Reference => format!("create_reference_table({relation})"),
        };
        self.sql.push(format!("SELECT pg_catalog.{call}"));
    }

    fn create_index(&mut self, table: &Table, index: &Index) {
        if !index.is_valid || index.kind == IndexKind::PrimaryKey {
            return;
        }
        let expressions =
            index.columns.iter().filter_map(|&it| table.columns[it].index_expression());
        expressions.for_each(|it| self.lend_bodies(it));
        let create = |schema: &Schema| match index.is_constraint() {
            true => add_constraint(schema, table, Constraint::Key(index)),
            false => definition::of_index(schema, table, index, false),
        };
        let expressions =
            index.columns.iter().filter_map(|&it| table.columns[it].index_expression());
        self.push_bound(expressions, create);
    }

    /// Adds a statement that binds definitions, out of reach of the rivals that have been made so far.
    fn push_bound<'d>(
        &mut self,
        definitions: impl IntoIterator<Item = &'d Definition>,
        sql: impl FnOnce(&Schema) -> String,
    ) {
        // The last is the one that this makes.
        let made = &self.order[..self.order.len() - 1];
        let rivals =
            rivals(self.schema, definitions).into_iter().filter(|it| made.contains(&it.id));
        self.sql.extend(without(self.schema, rivals, sql));
    }

    /// A definition keeps the bodies that it has inlined, as they were then bound. So until it is made
    /// again, those routines have these bodies, with every name in full.
    fn lend_bodies(&mut self, definition: &Definition) {
        for (id, inlined) in &definition.inlined {
            let Some(now) = self.schema.routines.get(id) else { continue };
            self.lend_bodies(inlined);
            let then = Routine {
                language: Language::Sql,
                body: now.with_own_label(inlined.sql(self.schema), self.schema),
                bound_body: None,
                is_immutable: true,
                settings: Vec::new(),
                ..now.clone()
            };
            if now.bound_body.is_none() && then.body != now.body || self.unfinished.contains(id) {
                self.sql.push(routine(self.schema, &then));
                self.unfinished.insert(*id);
            }
        }
    }

    fn finish_table(&mut self, table: &Table) {
        let schema = self.schema;
        let alter = format!("ALTER TABLE {}", schema.show(table.id));
        if schema.access.secured.contains(&table.id) {
            self.sql.push(format!("{alter} ENABLE ROW LEVEL SECURITY"));
        }
        for (_, column) in table.visible_columns() {
            let set = |schema: &Schema| {
                let default = definition::of_default(schema, column).unwrap_or_default();
                format!("{alter} ALTER {} SET DEFAULT {default}", name(&column.name))
            };
            if definition::of_default(schema, column).is_some() {
                self.sql.extend(without(schema, rivals(schema, &column.default), set));
            }
        }
        let checks = table.checks.iter().filter(|check| check.is_valid);
        self.sql.extend(checks.flat_map(|check| add_check(schema, table, check)));
    }
}

/// They come before any routine is made, which they would cover too.
fn extension_grants(schema: &Schema, id: Oid) -> Vec<String> {
    let namespace = name(schema.namespace_name(schema.extensions[&id].namespace));
    let functions = format!("EXECUTE ON ALL FUNCTIONS IN SCHEMA {namespace}");
    let grants = schema.access.grants.iter().filter(|grant| grant.object == id);
    let statements = grants.map(|grant| match grant.privilege {
        Privilege::Execute => format!("GRANT {functions} TO {}", name(&grant.role)),
        _ => format!("REVOKE {functions} FROM PUBLIC"),
    });
    statements.collect()
}

fn view(schema: &Schema, view: &View, verb: &str) -> String {
    let columns = column_list(view.columns.iter().map(|column| &*column.name));
    let option = view.check_option.map(|it| format!(" WITH {} CHECK OPTION", it.sql()));
    let security = match (view.is_invoker, schema.security.barriers.contains(&view.id)) {
        (false, false) => "",
        (false, true) => " WITH (security_barrier)",
        (true, false) => " WITH (security_invoker)",
        (true, true) => " WITH (security_barrier, security_invoker)",
    };
    let (own, query) = (schema.show(view.id), view.query.sql(schema));
    format!("{verb} VIEW {own}{columns}{security} AS {query}{}", option.unwrap_or_default())
}

fn stub_of_view(schema: &Schema, view: &View) -> String {
    let nulls = view
        .columns
        .iter()
        .map(|it| format!("CAST(NULL AS {}) AS {}", schema.type_name(it.ty), name(&it.name)));
    format!("CREATE VIEW {} AS SELECT {}", schema.show(view.id), Vec::from_iter(nulls).join(", "))
}

/// Stands for a routine until all that its body may name is there, such as a view that calls it.
fn stub_of(routine: &Routine) -> Routine {
    let (language, body) = (Language::PlPgSql, "BEGIN END".into());
    Routine { language, body, bound_body: None, ..routine.clone() }
}

/// Whether a routine's parameters or result use an object.
fn declares(routine: &Routine, object: Oid) -> bool {
    let results = routine.columns().into_iter().map(|column| column.ty);
    let mut types = routine.parameters.iter().map(|it| it.ty).chain(results);
    let mut defaults = routine.parameters.iter().filter_map(|it| it.default.as_ref());
    routine.returns_rows_of == Some(object)
        || types.any(|ty| named_by(ty) == Some(object))
        || defaults.any(|it| it.dependencies.iter().any(|used| used.oid() == object))
}
