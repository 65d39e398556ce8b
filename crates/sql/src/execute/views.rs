//! The views and routines that an open transaction has used.
//!
//! Each of its steps goes by the latest schema. A table cannot change meanwhile, since the transaction
//! has locks in it, but these have nothing to lock. So they are validated at each later step instead,
//! and as it commits.

use std::collections::BTreeSet;
use std::rc::Rc;

use shardline_value::Result;

use super::{Database, Run};
use crate::access::Need;
use crate::catalog::{Definer, Oid, Schema};
use crate::{bail, job};

#[derive(Clone)]
pub(super) struct UsedViews {
    ids: Rc<BTreeSet<Oid>>,
    /// As the latest step has left it, with the transaction's own changes.
    pub database: Rc<Database>,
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
        self.txn.relied_on().into_iter().for_each(|number| self.note_view(Oid(number)));
        let deferred = self.deferred.borrow();
        if let Some(UsedViews { ids, .. }) = deferred.as_ref().and_then(|it| it.views.as_ref()) {
            self.txn.rely_until_commit(ids.iter().map(|&id| Definer::Object(id).number()));
        }
    }

    fn note_view(&self, id: Oid) {
        let database = self.database.borrow().clone();
        let view = database.schema.views.get(&id);
        if view.is_none() && !database.schema.routines.contains_key(&id) {
            return;
        }
        let is_new = self.with_deferred(|deferred| {
            let new = || UsedViews { ids: Rc::default(), database: database.clone() };
            let ids = &mut deferred.views.get_or_insert_with(new).ids;
            !ids.contains(&id) && Rc::make_mut(ids).insert(id)
        });
        let beneath = view.filter(|_| is_new).into_iter().flat_map(|it| &it.query.dependencies);
        beneath.for_each(|it| self.note_view(it.oid()));
    }

    /// Fails if another transaction has replaced or dropped one of them since the last step.
    pub(super) fn validate_views(&self) -> Result<()> {
        let (deferred, now) = (self.deferred.borrow(), self.database.borrow());
        let used = deferred.as_ref().and_then(|deferred| deferred.views.as_ref());
        // One that is replaced during this step has it run again, and so comes here too.
        self.rely_on(used.iter().flat_map(|it| it.ids.iter()).map(|&id| Definer::Object(id)));
        let Some(UsedViews { ids, database }) = used.filter(|it| it.database.stamp != now.stamp)
        else {
            return Ok(());
        };
        let definition = |it: &Schema, id| job::encode(&(it.views.get(id), it.routines.get(id)));
        let (was, is) = (&database.schema, &now.schema);
        if let Some(&id) = ids.iter().find(|id| definition(was, id) != definition(is, id)) {
            let (kind, name) = was.kind_and_name(id);
            bail!(
                SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent change of {kind} \"{name}\""
            );
        }
        Ok(())
    }
}
