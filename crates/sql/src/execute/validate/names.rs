//! Whether the names that an open transaction has used still mean the same objects.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shardline_value::Value;

use crate::access::Privilege;
use crate::cache::Database;
use crate::catalog::{DEFAULT_SEARCH_PATH, Definer, Oid, Schema, TypeBody, names_in};
use crate::execute::Row;
use crate::system;

#[derive(Clone, Default)]
pub(crate) struct UsedNames {
    /// It is not known which were named without their namespaces.
    objects: Rc<BTreeSet<Oid>>,
    /// Each search path, with the role that has gone by it.
    paths: Rc<BTreeSet<(Oid, Option<Rc<str>>)>>,
    /// Whether it has gone by the first namespace on a path.
    pub uses_current: bool,
    /// Follows from the objects and the paths, which seldom grow.
    definers: Option<Rc<[u32]>>,
}

/// Objects, each with its namespace and its name.
pub(super) type Named<'a> = BTreeMap<Oid, (Oid, &'a str)>;

/// A name that would hide a used one, in a namespace on a role's path.
struct Rival<'a> {
    role: Oid,
    namespace: String,
    /// `None` for any routine that has the name of a built-in.
    hidden: Option<(Oid, &'a str)>,
}

/// Its namespace and its name. Quicker than asking the schema, which also looks for indexes.
fn named(schema: &Schema, id: Oid) -> Option<(Oid, &str)> {
    let Schema { tables, views, sequences, routines, types, .. } = schema;
    (tables.get(&id).map(|it| (it.namespace, &it.name[..])))
        .or_else(|| views.get(&id).map(|it| (it.namespace, &it.name[..])))
        .or_else(|| sequences.get(&id).map(|it| (it.namespace, &it.name[..])))
        .or_else(|| routines.get(&id).map(|it| (it.namespace, &it.name[..])))
        .or_else(|| types.get(&id).map(|it| (it.namespace, &it.name[..])))
}

fn has_word(text: &str, word: &str) -> bool {
    let is_letter = |it: char| it.is_alphanumeric() || it == '_';
    text.match_indices(word).any(|(at, _)| {
        !text[..at].ends_with(is_letter) && !text[at + word.len()..].starts_with(is_letter)
    })
}

/// Whether a namespace is on the path, or in a text that is in lower case.
fn is_near(schema: &Schema, namespace: Oid, text: &str) -> bool {
    let name = schema.namespace_name(namespace);
    has_word(text, &name.to_lowercase()) || schema.path.0.iter().any(|it| it == name)
}

/// All that has a name which is in a message. With a `text`, it leaves out the namespaces that are
/// neither in that nor on the path.
pub(super) fn bearers_in(schema: &Schema, message: &str, text: Option<&str>) -> Vec<Row> {
    let (text, mut found) = (text.map(str::to_lowercase), Vec::new());
    let is_near = |namespace| text.as_ref().is_none_or(|text| is_near(schema, namespace, text));
    let mut add = |id: Oid, namespace: Option<Oid>, name: &str| {
        if has_word(message, name) && namespace.is_none_or(is_near) {
            found.push(vec![Value::from(i64::from(id.0)), Value::from(name)]);
        }
    };
    let Schema { tables, views, routines, triggers, types, access, .. } = schema;
    schema.relations().for_each(|(id, namespace, name)| add(id, Some(namespace), name));
    routines.values().for_each(|it| add(it.id, Some(it.namespace), &it.name));
    for table in tables.values() {
        let columns = table.visible_columns().map(|(_, it)| (table.id, &it.name[..]));
        let parts = columns.chain(table.constraints());
        parts.for_each(|(id, name)| add(id, Some(table.namespace), name));
    }
    for view in views.values() {
        view.columns.iter().for_each(|it| add(view.id, Some(view.namespace), &it.name));
    }
    for ty in types.values() {
        let mut add = |name: &str| add(ty.id, Some(ty.namespace), name);
        add(&ty.name);
        match &ty.body {
            TypeBody::Enum(labels) => labels.iter().for_each(|it| add(&it.name)),
            TypeBody::Composite(fields) => fields.iter().for_each(|it| add(&it.name)),
            TypeBody::Domain(domain) => domain.checks.iter().for_each(|it| add(&it.name)),
        }
    }
    for trigger in triggers.values() {
        add(trigger.id, named(schema, trigger.relation).map(|it| it.0), &trigger.name);
    }
    schema.all_namespaces().for_each(|(id, name)| add(id, None, name));
    access.roles.iter().for_each(|(name, role)| add(role.id, None, name));
    access.databases.iter().for_each(|(name, &id)| add(id, None, name));
    schema.feed.publications.values().for_each(|it| add(it.id, None, &it.name));
    schema.extensions.keys().for_each(|&id| add(id, None, schema.kind_and_name(id).1));
    found
}

fn names_on(schema: &Schema, role: Oid, path: &Option<Rc<str>>) -> Vec<String> {
    let mut path = names_in(path.as_deref().unwrap_or(DEFAULT_SEARCH_PATH));
    let user = schema.access.role(role).map_or("", |(name, _)| name);
    path.iter_mut().filter(|it| *it == "$user").for_each(|it| *it = user.into());
    path
}

/// A namespace that a role may look into.
fn open_namespace(database: &Database, role: Oid, name: &str) -> Option<Oid> {
    let found = database.schema.find_namespace(name);
    found.filter(|&id| database.rights(role).has((id, Privilege::Usage)))
}

impl Rival<'_> {
    /// Those that have this name.
    fn bearers(&self, database: &Database, is_routine: bool) -> BTreeSet<Oid> {
        let schema = &database.schema;
        let Some(namespace) = open_namespace(database, self.role, &self.namespace) else {
            return BTreeSet::new();
        };
        let routines = schema.routines.values().map(|it| (it.id, it.namespace, &it.name[..]));
        let types = schema.types.values().map(|it| (it.id, it.namespace, &it.name[..]));
        let bears = |&(_, its, name): &(Oid, Oid, &str)| {
            its == namespace
                && self.hidden.map_or_else(|| system::is_built_in(name), |(_, own)| own == name)
        };
        match is_routine {
            true => routines.filter(bears).map(|it| it.0).collect(),
            false => schema.relations().chain(types).filter(bears).map(|it| it.0).collect(),
        }
    }
}

impl UsedNames {
    pub fn add_object(&mut self, id: Oid) {
        Rc::make_mut(&mut self.objects).insert(id);
        self.definers = None;
    }

    pub fn count(&self) -> usize {
        self.objects.len() + self.paths.len() + usize::from(self.uses_current)
    }

    /// For when the schema has changed under them.
    pub fn forget_definers(&mut self) {
        self.definers = None;
    }

    pub fn add_path(&mut self, role: Oid, path: Option<Rc<str>>) {
        let entry = (role, path);
        if !self.paths.contains(&entry) {
            Rc::make_mut(&mut self.paths).insert(entry);
            self.definers = None;
        }
    }

    /// Those of its objects that have names, each with its namespace.
    pub fn named_in<'a>(&self, schema: &'a Schema) -> Named<'a> {
        let indexes = schema.indexes().filter(|(_, it)| self.objects.contains(&it.id));
        let indexes = indexes.map(|(table, it)| (it.id, (table.namespace, &it.name[..])));
        self.objects
            .iter()
            .filter_map(|&id| Some((id, named(schema, id)?)))
            .chain(indexes)
            .collect()
    }

    fn rivals<'a>(&self, schema: &Schema, objects: &Named<'a>) -> Vec<Rival<'a>> {
        let (mut rivals, mut contents) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (&id, &(namespace, name)) in objects {
            contents.entry(namespace).or_default().push((id, name));
        }
        for &(role, ref path) in self.paths.iter() {
            let path = names_on(schema, role, path);
            let rival =
                |namespace: &String, hidden| Rival { role, namespace: namespace.clone(), hidden };
            rivals.extend(path.iter().map(|it| rival(it, None)));
            for (at, namespace) in path.iter().enumerate() {
                let own = schema.find_namespace(namespace).and_then(|it| contents.get(&it));
                for &(id, name) in own.into_iter().flatten() {
                    // An overload may take a routine's calls from anywhere on the path.
                    let ahead = if schema.routines.contains_key(&id) { path.len() } else { at };
                    rivals.extend(path[..ahead].iter().map(|it| rival(it, Some((id, name)))));
                }
            }
        }
        rivals
    }

    /// The numbers that a change redefines if [`UsedNames::changed`] would find something. The
    /// transaction may have dropped or renamed an object, so that only the `committed` schema has its name.
    pub fn definers(&mut self, own: &Schema, committed: Option<&Schema>) -> Rc<[u32]> {
        let definers = self.definers.clone().unwrap_or_else(|| {
            let all = [own].into_iter().chain(committed).flat_map(|it| self.definers_in(it));
            BTreeSet::from_iter(all).into_iter().collect()
        });
        self.definers.insert(definers).clone()
    }

    fn definers_in(&self, schema: &Schema) -> Vec<u32> {
        let objects = self.named_in(schema);
        let rivals = self.rivals(schema, &objects);
        let names = rivals.iter().map(|Rival { namespace, hidden, .. }| {
            match schema.find_namespace(namespace) {
                Some(_) => Definer::Name { namespace, name: hidden.map(|(_, name)| name) },
                // Such as the role's own, which most paths have. One number is enough for it.
                None => Definer::OnPath(namespace),
            }
        });
        let homes = BTreeSet::from_iter(objects.values().map(|it| it.0));
        let homes = schema.all_namespaces().filter(|it| homes.contains(&it.0)).map(|it| it.1);
        let all = names.chain(homes.map(|namespace| Definer::Name { namespace, name: None }));
        all.map(Definer::number).collect()
    }

    /// A name that means something else under a later schema.
    pub fn changed(&self, was: &Database, is: &Database) -> Option<String> {
        let (old, new) = (&was.schema, &is.schema);
        let (objects, later) = (self.named_in(old), self.named_in(new));
        let [homes, later_homes] = [old, new].map(|it| BTreeMap::from_iter(it.all_namespaces()));
        let is_renamed = |(id, &(namespace, name)): (&Oid, &(Oid, &str))| {
            let full = later.get(id).map(|&(its, name)| (later_homes.get(&its), name));
            (full != Some((homes.get(&namespace), name))).then(|| name.to_owned())
        };
        let is_hidden = |rival: &Rival| {
            let is_routine = rival.hidden.is_none_or(|(id, _)| old.routines.contains_key(&id));
            let (before, now) = (rival.bearers(was, is_routine), rival.bearers(is, is_routine));
            now.difference(&before).next().map(|&id| new.kind_and_name(id).1)
        };
        let has_new_first = |(role, path): &(Oid, Option<Rc<str>>)| {
            let is_open = |database, name: &String| open_namespace(database, *role, name).is_some();
            names_on(old, *role, path)
                .iter()
                .take_while(|it| !is_open(was, it))
                .any(|it| is_open(is, it))
        };
        if self.uses_current && self.paths.iter().any(has_new_first) {
            return Some("current_schema".into());
        }
        let renamed = objects.iter().find_map(is_renamed);
        renamed.or_else(|| self.rivals(old, &objects).iter().find_map(is_hidden).map(Into::into))
    }
}
