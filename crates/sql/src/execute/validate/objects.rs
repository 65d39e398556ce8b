//! The objects, names and rights that an open transaction has used.
//!
//! An application's blocks run the same few statements in the same orders. So each set is immutable,
//! and a node remembers which one a step leads to from another, as in a lazily built automaton.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shardline_transaction::replication::ClusterVersion;
use shardline_value::codec::Put;

use super::names::UsedNames;
use crate::access::{GrantKind, Need, SUPERUSER_ID};
use crate::catalog::{Definer, Oid, Schema};
use crate::execute::Run;

/// A transaction that has used more, such as a migration, is unlikely to be repeated.
const MOST_REMEMBERED: usize = 128;

thread_local! {
    static NONE: Rc<UsedObjects> = Rc::default();
    static MADE: Cell<u64> = const { Cell::new(0) };
}

#[derive(Clone, Default)]
pub struct UsedObjects {
    /// Sets with the same number are equal.
    number: u64,
    /// The number of each definer that it cannot outlast, with the object that this is about.
    pub(super) facts: Rc<BTreeMap<u32, Oid>>,
    /// The roles whose [attributes](Definer::Attributes) it has used.
    pub(super) empowered: Rc<BTreeSet<Oid>>,
    pub(super) names: UsedNames,
    /// Each role whose rights it has gone by, with the objects on which it has needed one.
    pub(super) rights: Rc<BTreeSet<(Oid, Oid)>>,
    /// Those of all that, in order, as of the end of the latest step.
    pub(super) definers: Rc<[u32]>,
}

/// A report has no commit to refuse, and follows the latest rights by itself.
fn notes_rights(run: &Run) -> bool {
    !(run.modes.read_only && run.txn.reads_snapshot())
}

impl UsedObjects {
    pub(super) fn none() -> Rc<UsedObjects> {
        NONE.with(Rc::clone)
    }

    /// Adds what a statement names.
    pub(super) fn and_named(self: Rc<Self>, run: &Run, needs: &[Need]) -> Rc<Self> {
        self.follow(run, [0; 3], needs.iter().map(|(id, _)| id.0), |next, schema| {
            next.names.add_path(run.current_role(), run.settings().search_path.clone());
            needs.iter().for_each(|&(id, _)| next.add_object(run, schema, id));
            false
        })
    }

    /// Adds all that a step has relied on, in whichever partition.
    pub(super) fn and_relied_on(
        self: Rc<Self>,
        run: &Run,
        numbers: &[u32],
        has_new_schema: bool,
    ) -> Rc<Self> {
        let reads_snapshot = run.txn.reads_snapshot();
        let kind = [1, has_new_schema.into(), reads_snapshot.into()];
        self.follow(run, kind, numbers.iter().copied(), |next, schema| {
            let numbers = BTreeSet::from_iter(numbers.iter().copied());
            let has = |definer: Definer| numbers.contains(&definer.number());
            let roles = schema.access.roles.values().map(|role| role.id);
            let roles =
                Vec::from_iter(roles.filter(|it| notes_rights(run) && has(Definer::Object(*it))));
            // With no lock to show what has refused a value, any change of a relation may matter.
            let is_refused = has(Definer::Refusal) && !reads_snapshot;
            let objects = numbers.iter().map(|&number| Oid(number));
            for object in objects.filter(|&id| id != Oid(0) && !schema.is_newer(id)) {
                next.add_object(run, schema, object);
                let Schema { tables, views, sequences, types, .. } = schema;
                let is_relation = tables.contains_key(&object)
                    || views.contains_key(&object)
                    || sequences.contains_key(&object);
                if is_refused && (is_relation || types.contains_key(&object)) {
                    next.add_fact(Definer::Object(object), object);
                }
                let contents = [GrantKind::Table, GrantKind::Sequence, GrantKind::Routine]
                    .map(|kind| Definer::Contents { namespace: object, kind });
                let defaults =
                    roles.iter().map(|&creator| Definer::DefaultGrants { within: object, creator });
                for list in defaults.chain(contents).filter(|&it| has(it)) {
                    next.add_fact(list, object);
                }
                for &role in roles.iter().filter(|&&role| has(Definer::Right { object, role })) {
                    next.add_right(role, object);
                }
            }
            for &role in roles.iter().filter(|&&role| has(Definer::Attributes(role))) {
                Rc::make_mut(&mut next.empowered).insert(role);
            }
            next.names.uses_current |= has(Definer::CurrentNamespace);
            if has_new_schema {
                next.names.forget_definers();
            }
            let committed = (run.txn.catalog_changes().0 > 0).then(|| {
                run.engine.merged_database(&run.txn.committed_catalog(), schema.database).ok()
            });
            let committed = committed.flatten();
            let is_mixed = run.txn.cluster_version() < ClusterVersion::RELEASE_0_7;
            let definers =
                next.list_definers(schema, committed.as_ref().map(|it| &it.schema), is_mixed);
            std::mem::replace(&mut next.definers, definers) != next.definers || has_new_schema
        })
    }

    /// The set that `add` makes of this one. That says whether it has done more than add members. It
    /// may depend only on what is in the key here, and on the inputs that its caller gives.
    fn follow(
        self: Rc<Self>,
        run: &Run,
        kind: [u8; 3],
        inputs: impl Iterator<Item = u32>,
        add: impl Fn(&mut UsedObjects, &Schema) -> bool,
    ) -> Rc<Self> {
        let database = run.view.unscoped().clone();
        let make = || {
            let mut next = UsedObjects::clone(&self);
            if !add(&mut next, &database.schema) && next.count() == self.count() {
                return self.clone();
            }
            MADE.set(MADE.get() + 1);
            Rc::new(UsedObjects { number: MADE.get(), ..next })
        };
        if self.count() > MOST_REMEMBERED {
            return make();
        }
        let (mut key, settings) = (Vec::with_capacity(256), run.settings());
        let roles = u64::from(run.current_role().0) << 32 | u64::from(run.session_role().0);
        let words = [self.number, database.number, run.database().number, roles];
        key.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
        key.extend_from_slice(&kind);
        key.extend_from_slice(&[notes_rights(run).into(), settings.search_path.is_some().into()]);
        settings.search_path.iter().for_each(|path| key.put_bytes(path.as_bytes()));
        inputs.for_each(|input| key.extend_from_slice(&input.to_le_bytes()));
        run.engine.used_objects().get_or_make(&key, || Ok(make())).unwrap_or_else(|_| make())
    }

    fn count(&self) -> usize {
        self.facts.len() + self.empowered.len() + self.rights.len() + self.names.count()
    }

    fn list_definers(
        &mut self,
        schema: &Schema,
        committed: Option<&Schema>,
        is_mixed: bool,
    ) -> Rc<[u32]> {
        let rights = self.rights.iter().flat_map(|&(role, object)| {
            [Definer::Object(role), Definer::Right { object, role }, Definer::public_right(object)]
        });
        let attributes = self.empowered.iter().map(|&role| Definer::Attributes(role));
        let mut all = BTreeSet::from_iter(rights.chain(attributes).map(Definer::number));
        let Schema { views, routines, types, .. } = schema;
        for (&number, id) in self.facts.iter() {
            // An object's own number covers its definition, and is all that release 0.6 announces.
            // But a type's is also announced for a new label.
            let is_covered = views.contains_key(id)
                || routines.contains_key(id)
                || is_mixed && types.contains_key(id)
                || all.contains(&id.0) && number == Definer::Definition(*id).number();
            all.insert(if is_covered { id.0 } else { number });
        }
        all.extend(self.names.definers(schema, committed).iter());
        all.into_iter().collect()
    }

    /// Says whether it is new.
    fn add_fact(&mut self, fact: Definer, about: Oid) -> bool {
        !self.facts.contains_key(&fact.number())
            && Rc::make_mut(&mut self.facts).insert(fact.number(), about).is_none()
    }

    fn add_right(&mut self, role: Oid, object: Oid) {
        if role != SUPERUSER_ID && !self.rights.contains(&(role, object)) {
            Rc::make_mut(&mut self.rights).insert((role, object));
        }
    }

    /// With what a view is made of, and the search path that a routine goes by, wherever it runs.
    fn add_object(&mut self, run: &Run, schema: &Schema, id: Oid) {
        if id == SUPERUSER_ID || !self.add_fact(Definer::Definition(id), id) {
            return;
        }
        self.names.add_object(id);
        let owner = schema.access.owner_of(id);
        let mut unseen = Vec::from_iter(schema.views.get(&id).map(|it| &it.query));
        let mut seen = BTreeSet::new();
        while let Some(definition) = unseen.pop() {
            for beneath in definition.dependencies.iter().map(|it| it.oid()) {
                if seen.insert(beneath) {
                    self.add_object(run, schema, beneath);
                    if notes_rights(run) {
                        self.add_right(owner, beneath);
                    }
                    // Its policies are read with the owner's rights too.
                    if schema.is_policed(beneath, owner) {
                        unseen.extend(schema.policies_on(beneath).flat_map(|it| it.definitions()));
                    }
                }
            }
        }
        let Some(routine) = schema.routines.get(&id) else { return };
        let own = routine.settings.iter().find(|it| it.0 == "search_path").map(|it| it.1.clone());
        let lent = || run.database().lend_path(owner, routine.namespace).to_string();
        if let Some(path) = own.or_else(|| routine.is_definer.then(lent)) {
            let role = if routine.is_definer { owner } else { run.session_role() };
            self.names.add_path(role, Some(path.into()));
        }
    }
}
