//! The views, routines, types and rights that an open transaction has used.
//!
//! Each of its steps goes by the latest schema. A table cannot change meanwhile, since the transaction
//! has locks in it, but these have nothing to lock. So they are validated at each later step instead,
//! and as it commits.

use std::collections::BTreeSet;
use std::rc::Rc;

use shardline_value::Result;

use super::{Database, Run};
use crate::access::{Need, Privilege, Rights, SUPERUSER_ID};
use crate::catalog::{Definer, Oid, Routine, Schema};
use crate::{bail, job};

#[derive(Clone)]
pub(super) struct UsedViews {
    ids: Rc<BTreeSet<Oid>>,
    /// Each role of the session, with the objects on which it has needed a right.
    rights: Rc<BTreeSet<(Oid, Oid)>>,
    /// Its statements go on with the rights that are left, but it cannot commit.
    has_lost_right: bool,
    /// As the latest step has left it, with the transaction's own changes.
    pub database: Rc<Database>,
}

impl UsedViews {
    fn definers(&self) -> impl Iterator<Item = Definer<'static>> {
        let rights = self.rights.iter().flat_map(|&(role, object)| {
            [Definer::Object(role), Definer::Right { object, role }, Definer::public_right(object)]
        });
        self.ids.iter().map(|&id| Definer::Object(id)).chain(rights)
    }
}

/// A view's triggers are part of it, and a new overload may take a routine's calls.
fn is_redefined(was: &Schema, is: &Schema, id: Oid) -> bool {
    let definition = |it: &Schema| {
        let triggers = Vec::from_iter(it.triggers_on(id));
        job::encode(&(it.views.get(&id), triggers, it.routines.get(&id), it.types.get(&id)))
    };
    let is_overloaded = was.routines.get(&id).is_some_and(|own| {
        let is_namesake = |it: &Routine| (it.namespace, &it.name) == (own.namespace, &own.name);
        let mut namesakes = is.routines.values().filter(|it| is_namesake(it));
        namesakes.any(|it| !was.routines.get(&it.id).is_some_and(is_namesake))
    });
    is_overloaded || definition(was) != definition(is)
}

impl Run {
    /// Notes the views that a statement names, and those beneath them.
    #[inline]
    pub fn note_views(&self, needs: &[Need]) {
        if self.open_statement.get().is_some() && self.here.is_none() {
            needs.iter().for_each(|&(id, _)| self.note_view(id));
        }
    }

    /// At the end of a step: notes what its functions have used too, wherever they ran.
    pub(super) fn note_relied_on(&self) {
        let numbers = BTreeSet::from_iter(self.txn.relied_on());
        let role = self.session_role();
        let may_lose_rights = role != SUPERUSER_ID && !self.modes.read_only;
        for &number in &numbers {
            let object = Oid(number);
            self.note_view(object);
            if may_lose_rights && numbers.contains(&Definer::Right { object, role }.number()) {
                self.with_used(|used| {
                    !used.rights.contains(&(role, object))
                        && Rc::make_mut(&mut used.rights).insert((role, object))
                });
            }
        }
        let deferred = self.deferred.borrow();
        if let Some(used) = deferred.as_ref().and_then(|it| it.views.as_ref()) {
            self.txn.rely_until_commit(used.definers().map(Definer::number));
        }
    }

    fn with_used<T>(&self, act: impl FnOnce(&mut UsedViews) -> T) -> T {
        let new = || UsedViews {
            ids: Rc::default(),
            rights: Rc::default(),
            has_lost_right: false,
            database: self.database.borrow().clone(),
        };
        self.with_deferred(|deferred| act(deferred.views.get_or_insert_with(new)))
    }

    /// Whether another transaction has revoked a right that an earlier step has used.
    pub(super) fn has_lost_right(&self) -> bool {
        let deferred = self.deferred.borrow();
        deferred.as_ref().and_then(|it| it.views.as_ref()).is_some_and(|it| it.has_lost_right)
    }

    fn note_view(&self, id: Oid) {
        let database = self.database.borrow().clone();
        let view = database.schema.views.get(&id);
        let Schema { routines, types, .. } = &database.schema;
        if view.is_none() && !routines.contains_key(&id) && !types.contains_key(&id) {
            return;
        }
        let is_new = self
            .with_used(|UsedViews { ids, .. }| !ids.contains(&id) && Rc::make_mut(ids).insert(id));
        let beneath = view.filter(|_| is_new).into_iter().flat_map(|it| &it.query.dependencies);
        beneath.for_each(|it| self.note_view(it.oid()));
    }

    /// Fails if another transaction has replaced or dropped one of them since the last step.
    pub(super) fn validate_views(&self) -> Result<()> {
        let (mut deferred, now) = (self.deferred.borrow_mut(), self.database.borrow());
        let Some(used) = deferred.as_mut().and_then(|deferred| deferred.views.as_mut()) else {
            return Ok(());
        };
        // One that is replaced during this step has it run again, and so comes here too.
        self.rely_on(used.definers());
        if used.database.stamp == now.stamp {
            return Ok(());
        }
        used.has_lost_right |= used.rights.iter().any(|&(role, object)| {
            match (&*used.database.rights(role), &*now.rights(role)) {
                (Rights::Granted(had), has) => {
                    let all = (object, Privilege::Select)..=(object, Privilege::Nothing);
                    had.range(all).any(|&need| !has.has(need))
                }
                (Rights::Superuser, has) => !matches!(has, Rights::Superuser),
            }
        });
        let (was, is) = (&used.database.schema, &now.schema);
        if let Some(&id) = used.ids.iter().find(|&&id| is_redefined(was, is, id)) {
            let (kind, name) = was.kind_and_name(id);
            bail!(
                SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent change of {kind} \"{name}\""
            );
        }
        Ok(())
    }
}
