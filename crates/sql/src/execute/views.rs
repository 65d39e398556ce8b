//! The views that an open transaction has used.
//!
//! Each of its steps goes by the latest schema. A table cannot change meanwhile, since the transaction
//! has locks in it, but a view has nothing to lock. So it is validated at each later step instead.

use std::collections::BTreeSet;
use std::rc::Rc;

use shardline_value::Result;

use super::{Database, Run};
use crate::access::Need;
use crate::catalog::{Definer, Oid};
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

    fn note_view(&self, id: Oid) {
        let database = self.database.borrow().clone();
        let Some(view) = database.schema.views.get(&id) else { return };
        let is_new = self.with_deferred(|deferred| {
            let new = || UsedViews { ids: Rc::default(), database: database.clone() };
            let ids = &mut deferred.views.get_or_insert_with(new).ids;
            !ids.contains(&id) && Rc::make_mut(ids).insert(id)
        });
        if is_new {
            view.query.dependencies.iter().for_each(|it| self.note_view(it.oid()));
        }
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
        for view in ids.iter().filter_map(|id| database.schema.views.get(id)) {
            if job::encode(&Some(view)) != job::encode(&now.schema.views.get(&view.id)) {
                bail!(
                    SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent change of view \"{}\"",
                    view.name
                );
            }
        }
        Ok(())
    }
}
