//! The objects, names and rights that an open transaction has used.
//!
//! An application's blocks run the same few statements in the same orders. So each set is immutable,
//! and a node remembers which one a step leads to from another, as in a lazily built automaton.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use shardline_value::codec::Put;

use super::names::UsedNames;
use crate::access::{Need, SUPERUSER_ID};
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
    /// Views, routines and types.
    pub(super) ids: Rc<BTreeSet<Oid>>,
    /// The relations of the steps that have had a value refused, perhaps with no lock in them.
    pub(super) refusers: Rc<BTreeSet<Oid>>,
    pub(super) names: UsedNames,
    /// Each role whose rights it has gone by, with the objects on which it has needed one.
    pub(super) rights: Rc<BTreeSet<(Oid, Oid)>>,
    /// Those of all that, in order, as of the end of the latest step.
    pub(super) definers: Rc<[u32]>,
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
            let roles = schema.access.roles.values().map(|role| role.id);
            let roles =
                Vec::from_iter(roles.filter(|it| !run.modes.read_only && numbers.contains(&it.0)));
            if numbers.contains(&Definer::Refusal.number()) && !reads_snapshot {
                let Schema { tables, views, sequences, .. } = schema;
                let ids = numbers.iter().map(|&number| Oid(number));
                let relations = ids.filter(|id| {
                    tables.contains_key(id) || views.contains_key(id) || sequences.contains_key(id)
                });
                Rc::make_mut(&mut next.refusers).extend(relations);
            }
            for object in numbers.iter().map(|&number| Oid(number)) {
                next.add_object(run, schema, object);
                let has_needed =
                    |&&role: &&Oid| numbers.contains(&Definer::Right { object, role }.number());
                roles.iter().filter(has_needed).for_each(|&role| next.add_right(role, object));
            }
            if has_new_schema {
                next.names.forget_definers();
            }
            let definers = next.list_definers(schema);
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
        key.extend_from_slice(&[run.modes.read_only.into(), settings.search_path.is_some().into()]);
        settings.search_path.iter().for_each(|path| key.put_bytes(path.as_bytes()));
        inputs.for_each(|input| key.extend_from_slice(&input.to_le_bytes()));
        run.engine.used_objects().get_or_make(&key, || Ok(make())).unwrap_or_else(|_| make())
    }

    fn count(&self) -> usize {
        self.ids.len() + self.refusers.len() + self.rights.len() + self.names.count()
    }

    fn list_definers(&mut self, schema: &Schema) -> Rc<[u32]> {
        let rights = self.rights.iter().flat_map(|&(role, object)| {
            [Definer::Object(role), Definer::Right { object, role }, Definer::public_right(object)]
        });
        let all = self.ids.union(&self.refusers).map(|&id| Definer::Object(id)).chain(rights);
        let names = self.names.definers(schema);
        BTreeSet::from_iter(all.map(Definer::number).chain(names.iter().copied()))
            .into_iter()
            .collect()
    }

    fn add_right(&mut self, role: Oid, object: Oid) {
        if role != SUPERUSER_ID && !self.rights.contains(&(role, object)) {
            Rc::make_mut(&mut self.rights).insert((role, object));
        }
    }

    /// With what a view is made of, and the search path that a routine goes by, wherever it runs.
    fn add_object(&mut self, run: &Run, schema: &Schema, id: Oid) {
        if !self.names.add_object(schema, id)
            || schema.tables.contains_key(&id)
            || schema.sequences.contains_key(&id)
        {
            return;
        }
        Rc::make_mut(&mut self.ids).insert(id);
        let owner = schema.owner_of(id);
        for beneath in schema.views.get(&id).iter().flat_map(|it| &it.query.dependencies) {
            self.add_object(run, schema, beneath.oid());
            if !run.modes.read_only {
                self.add_right(owner, beneath.oid());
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
