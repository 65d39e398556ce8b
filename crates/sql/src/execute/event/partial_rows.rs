//! An addition under an escrow lock gives its triggers only the columns that they read. But a deferred
//! trigger's function may be replaced before it fires. So its event says which columns it has.
//!
//! That mark follows the event's old row: a hash of the function's body, and then the columns'
//! positions. Since cluster version 3.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use shardline_value::{Result, Value};

use super::{Cause, Event};
use crate::bail;
use crate::catalog::{Deferral, Oid, Schema};
use crate::execute::Run;
use crate::plan::Write;

fn body_hash(schema: &Schema, trigger: Oid) -> Value {
    let routine = schema.triggers.get(&trigger).and_then(|it| schema.routines.get(&it.routine));
    Value::Int(FxBuildHasher.hash_one(routine.map(|it| &it.body)) as i64)
}

fn mark(schema: &Schema, event: &mut Event, columns: &[usize]) {
    if let Cause::Trigger { trigger, old: Some(old), .. } = &mut event.cause
        && schema.deferral_of(*trigger) != Deferral::Never
    {
        let columns = columns.iter().map(|&column| Value::Int(column as i64));
        *old = old.iter().cloned().chain([body_hash(schema, *trigger)]).chain(columns).collect();
    }
}

impl Run {
    pub(crate) fn has_deferrable_trigger(&self, write: &Write) -> bool {
        let is_deferrable = |id| self.view.unscoped().schema.deferral_of(id) != Deferral::Never;
        write.triggers.after.iter().any(|&(_, trigger)| is_deferrable(trigger))
    }

    /// Marks an addition's events, which are those from `first` on.
    pub(crate) fn mark_partial_rows(&self, write: &Write, first: usize) {
        for event in &mut self.events.queue.borrow_mut()[first..] {
            mark(&self.view.unscoped().schema, event, &write.triggers.columns_read);
        }
    }

    /// Fails if the trigger's function now reads a column that its event lacks.
    pub(super) fn check_has_columns(&self, cause: &Cause) -> Result<()> {
        let Cause::Trigger { trigger, old: Some(old), new: Some(new), .. } = cause else {
            return Ok(());
        };
        let Some([hash, columns @ ..]) = old.get(new.len()..) else { return Ok(()) };
        let (database, firing) = (self.database(), self.trigger(*trigger)?);
        let (schema, function) = (&database.schema, database.function(*trigger)?);
        let read =
            function.columns_read(&firing, schema.tables[&firing.trigger.relation].columns.len());
        // A statement that cannot be planned counts as reading everything, which a mere change of
        // the search path can bring about.
        if read.iter().all(|&column| columns.contains(&Value::Int(column as i64)))
            || !function.is_all_planned() && *hash == body_hash(schema, *trigger)
        {
            return Ok(());
        }
        let name = &firing.trigger.name;
        if self.txn.catalog_changes().0 == 0 {
            bail!(
                SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent change of the function of trigger \"{name}\""
            );
        }
        bail!(
            OBJECT_IN_USE,
            "the function of trigger \"{name}\" was changed to read more columns while it had pending trigger events"
        )
    }
}
